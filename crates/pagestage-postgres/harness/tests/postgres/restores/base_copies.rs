//! The store can restore the server at every instant, from a complete base copy (P6, W3).

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use nix::sys::signal::Signal;
use pagestage_cluster::CertificateAuthority;
use pagestage_fault::Action;
use pagestage_postgres_harness::{DATABASE, TIMEOUT, create_command, send_signal};
use pagestage_transport::Role;

use super::*;
use crate::standbys::assert_same_items;

pub fn wait_for_log_text(server: &Server, text: &str) -> Result<()> {
    retry_until_ok(|| {
        server
            .read_log()
            .find(text)
            .map(drop)
            .context(text.to_owned())
    })
    .with_context(|| server.read_log_tail())
}

pub fn run_single_user(server: &Server, statement: &str) -> Result<()> {
    let script = server.get_directory().join("script");
    fs::write(&script, statement)?;
    let mut command = create_command("postgres");
    command
        .args(["--single", "-D"])
        .arg(server.get_data_directory());
    run_command(command.arg("postgres").stdin(fs::File::open(script)?)).map(drop)
}

/// Starts the server, and kills it at the fault point `name`.
fn interrupt_start(testbed: &mut Testbed, name: &str) -> Result<()> {
    let pause = testbed.arm_point(name, Action::Pause)?;
    testbed.server.spawn_postmaster()?;
    (pause.wait_for_hit(TIMEOUT)).with_context(|| testbed.server.read_log_tail())?;
    testbed.server.kill()
}

/// Creates the tablespace `disk` at `location`, with a copy of `items`. Returns its link.
pub fn create_local_tablespace(
    testbed: &Testbed,
    session: &mut Session,
    location: &Path,
) -> Result<PathBuf> {
    fs::create_dir(location)?;
    session.run_script(&format!(
        "CREATE TABLESPACE disk LOCATION '{}'; CREATE TABLE local TABLESPACE disk AS TABLE items",
        location.display()
    ))?;
    let oid: String =
        session.query_value("SELECT oid::text FROM pg_tablespace WHERE spcname = 'disk'")?;
    Ok(testbed
        .server
        .get_data_directory()
        .join("pg_tblspc")
        .join(oid))
}

#[test]
fn crash_before_the_first_checkpoint_keeps_the_base_copy() -> Result<()> {
    let (mut testbed, _) = start_with_items("checkpoint_timeout = 1d")?;
    testbed.server.kill()?;
    interrupt_start(&mut testbed, "postgres.startup.control_written")?;
    let standby = testbed.start_standby("standby", "")?;
    assert_eq!(standby.connect()?.count_rows("items")?, ITEM_COUNT);
    testbed.replace_files()?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT);
    Ok(())
}

#[test]
fn server_that_is_lost_while_it_stores_offline_changes_is_restored() -> Result<()> {
    let (mut testbed, _) = start_with_items("")?;
    for (round, uses_resetwal) in (1..).zip([false, true]) {
        (testbed.connect()?).run_statement(&format!("DELETE FROM items WHERE id = {round}"))?;
        testbed.server.stop()?;
        if uses_resetwal {
            let mut command = create_command("pg_resetwal");
            command.arg("--next-wal-file=00000001000000030000001F");
            run_command(command.arg(testbed.server.get_data_directory()))?;
        } else {
            run_single_user(&testbed.server, "CREATE ROLE offline")?;
        }
        interrupt_start(&mut testbed, "postgres.base_copy.started")?;
        interrupt_start(&mut testbed, "postgres.base_copy.written")?;
        testbed.server.delete_files()?;
        let output = run_command(&mut testbed.create_restore_command(&testbed.server))?;
        assert!(
            output.contains("The restored server lacks them"),
            "{output}"
        );
        testbed.server.start()?;
        assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT - round);
    }
    testbed
        .connect()?
        .run_statement("DELETE FROM items WHERE id > 10")?;
    testbed.destroy_and_restore()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, 8);
    testbed.check_consistency()
}

#[test]
fn standby_is_not_promoted_without_a_base_copy_and_follows_the_restored_server() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let standby = testbed.start_standby("standby", "")?;
    standby.wait_for_replay(&mut session)?;
    testbed.server.stop()?;
    run_single_user(&testbed.server, "CREATE ROLE offline")?;
    interrupt_start(&mut testbed, "postgres.base_copy.started")?;
    // Its end-of-recovery checkpoint waits until the store has the session's WAL.
    interrupt_start(&mut testbed, "postgres.base_copy.started")?;
    (standby.connect()?).run_statement("SELECT pg_promote(wait => false)")?;
    wait_for_log_text(&standby, "The promotion is refused")?;
    let later_standby = Server::new(testbed.directory.get_path().join("later"))?;
    let mut command = testbed.create_standby_command(&later_standby)?;
    assert_fails_with(run_command(&mut command), "has no base copy");

    testbed.replace_files()?;
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    session.run_statement("DELETE FROM items WHERE id > 10")?;
    let mut follower = assert_same_items(&standby, &mut session)?;
    assert_eq!(
        follower.count_rows("pg_roles WHERE rolname = 'offline'")?,
        0
    );
    Ok(())
}

#[test]
fn missing_files_fail_the_base_copy_and_the_previous_one_remains() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let location = testbed.server.get_directory().join("disk");
    create_local_tablespace(&testbed, &mut session, &location)?;
    for expected in ["is missing or unreadable", "Permission denied"] {
        let mut session = testbed.connect()?;
        renew_base_copy(&mut session)?;
        let pause = testbed.arm_point("postgres.base_copy.started", Action::Pause)?;
        make_base_copy_due(&mut session)?;
        pause.wait_for_hit(TIMEOUT)?;
        if expected == "Permission denied" {
            let path: String = session.query_value("SELECT pg_relation_filepath('local')")?;
            let path = testbed.server.get_data_directory().join(path);
            fs::set_permissions(path, PermissionsExt::from_mode(0o0))?;
        } else {
            fs::remove_dir_all(&location)?;
            fs::create_dir(&location)?;
        }
        drop(pause);
        wait_for_log_text(&testbed.server, expected)?;
        testbed.destroy_and_restore()?;
        assert_eq!(testbed.connect()?.count_rows("local")?, ITEM_COUNT);
    }
    Ok(())
}

#[test]
fn failed_base_copy_of_a_clean_start_keeps_unlogged_tables() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_script(
        "CREATE UNLOGGED TABLE stored AS SELECT 1; CREATE UNLOGGED TABLE local TABLESPACE pg_default AS SELECT 1",
    )?;
    testbed.server.stop()?;
    // A read of this file fails with EIO. The store can restore the server without a new copy.
    let unreadable_path = testbed.server.get_data_directory().join("unused.conf");
    symlink("/proc/self/mem", &unreadable_path)?;
    testbed.server.start()?;
    wait_for_log_text(&testbed.server, "Input/output error")?;
    testbed.server.stop()?;
    fs::remove_file(unreadable_path)?;

    run_single_user(&testbed.server, "SELECT 1")?;
    let fault = testbed.arm_point("postgres.base_copy.started", Action::Error(nix::libc::EIO))?;
    assert_fails_with(testbed.server.start(), "could not store the base copy");
    drop(fault);
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("stored, local")?, 1);
    Ok(())
}

#[test]
fn damaged_local_wal_does_not_replace_the_wal_in_the_store() -> Result<()> {
    const SEGMENT_BYTES: u64 = 16 << 20;
    let (mut testbed, mut session) = start_with_items("")?;
    // The shutdown checkpoint follows this commit on the first page of a segment.
    session.run_script("SELECT pg_switch_wal()")?;
    let position: i64 = session
        .query_value("SELECT (pg_logical_emit_message(true, '', 'text') - '0/0')::bigint")?;
    let name: String = session.query_value("SELECT pg_walfile_name(pg_current_wal_lsn())")?;
    testbed.server.stop()?;
    let path = testbed
        .server
        .get_data_directory()
        .join("pg_wal")
        .join(name);
    let file = fs::File::options().write(true).open(path)?;
    file.write_all_at(b"damage", position as u64 % SEGMENT_BYTES - 12)?;
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    // The base copy is still the first one, which needs the damaged record.
    assert!(session.get_statistic("restore_wal_bytes")? > 1 << 20);
    session.run_statement("DELETE FROM items WHERE id > 10")?;
    testbed.destroy_and_restore()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, 10);
    Ok(())
}

#[test]
fn crash_with_minimal_wal_and_without_the_extension_leads_to_a_new_base_copy() -> Result<()> {
    let mut testbed =
        Testbed::create("wal_level = minimal\nmax_wal_senders = 0\nwal_skip_threshold = 0")?;
    testbed.server.start()?;
    testbed.server.stop()?;
    let settings_path = testbed
        .server
        .get_data_directory()
        .join("postgresql.auto.conf");
    fs::write(&settings_path, "shared_preload_libraries = ''")?;
    testbed.server.start()?;
    (testbed.connect()?).run_statement("CREATE TABLE items AS SELECT generate_series(1, 1000)")?;
    testbed.server.kill()?;
    fs::write(&settings_path, "")?;
    testbed.server.start()?;
    testbed.destroy_and_restore()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, 1000);
    Ok(())
}

#[test]
fn server_on_a_later_timeline_needs_a_checkpoint_there_and_is_then_restored() -> Result<()> {
    let mut testbed = Testbed::create("")?;
    let directory = testbed.server.get_data_directory();
    let settings_path = directory.join("postgresql.auto.conf");
    fs::write(&settings_path, "shared_preload_libraries = ''")?;
    fs::write(directory.join("standby.signal"), "")?;
    testbed.server.start()?;
    send_signal(
        testbed.server.find_process("checkpointer")?,
        Signal::SIGSTOP,
    )?;
    testbed.server.promote()?;
    testbed.server.kill()?;
    fs::write(&settings_path, "")?;
    assert_fails_with(testbed.server.start(), "precedes the switch to timeline 2");

    fs::write(&settings_path, "shared_preload_libraries = ''")?;
    testbed.server.start()?;
    testbed.server.stop()?;
    fs::write(&settings_path, "")?;
    testbed.start_server()?;
    (testbed.connect()?).run_statement("CREATE TABLE items AS SELECT 1")?;
    let history_path = directory.join("pg_wal/00000002.history");
    let history = fs::read(&history_path)?;
    testbed.destroy_and_restore()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, 1);
    assert_eq!(fs::read(&history_path)?, history);
    Ok(())
}

#[test]
fn unusual_layout_of_the_data_directory_is_restored() -> Result<()> {
    let mut testbed = Testbed::create("")?;
    let directory = testbed.server.get_data_directory();
    let staging = directory.join("pagestage");
    (testbed.server).append_settings(&format!(
        "pagestage.staging_directories = '{}'",
        staging.display()
    ))?;
    testbed.start_server()?;
    let mut session = testbed.connect()?;
    session.run_statement("CREATE TABLE items AS SELECT generate_series(1, 1000) AS id")?;
    create_local_tablespace(&testbed, &mut session, &directory.join("inside"))?;
    let table_path: String = session.query_value("SELECT pg_relation_filepath('local')")?;
    let moved_path = testbed.directory.get_path().join("moved");
    fs::rename(directory.join(&table_path), &moved_path)?;
    symlink(&moved_path, directory.join(&table_path))?;
    let binary_path = directory.join(OsStr::from_bytes(b"name\xff"));
    fs::write(&binary_path, "contents")?;
    symlink("..", directory.join("parent"))?;
    renew_base_copy(&mut session)?;
    session.run_statement("DELETE FROM items WHERE id = 1")?;
    fs::remove_file(moved_path)?;
    testbed.destroy_and_restore()?;
    let mut session = testbed.connect()?;
    assert_eq!(session.count_rows("items")?, 999);
    assert_eq!(session.count_rows("local")?, 1000);
    assert_eq!(fs::read_to_string(binary_path)?, "contents");
    assert_eq!(directory.join("parent").read_link()?, Path::new(".."));
    Ok(())
}

#[test]
fn restore_does_not_write_through_a_relative_tablespace_link() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let root = testbed.directory.get_path().canonicalize()?;
    let link = create_local_tablespace(&testbed, &mut session, &root.join("disk"))?;
    fs::remove_file(&link)?;
    symlink("../../../disk", &link)?;
    renew_base_copy(&mut session)?;
    let mut standby = Server::new(root.join("standby"))?;
    let mut command = testbed.create_restore_command(&standby);
    let store_location = testbed.server.get_directory().join("tablespace");
    let format_mapping = |old: &Path| format!("--tablespace-mapping={0}={0}-new", old.display());
    command.args(["--standby", &format_mapping(&store_location)]);
    assert_fails_with(run_command(&mut command), "is in use");
    run_command(command.arg(format_mapping(&root.join("disk"))))?;
    standby.start()?;
    assert_eq!(standby.connect()?.count_rows("local")?, ITEM_COUNT);
    Ok(())
}

#[test]
fn no_version_of_the_writer_key_enters_the_base_copy() -> Result<()> {
    let mut testbed = Testbed::create_with_tls("", true)?;
    let directory = testbed.cluster.get_directory().to_owned();
    let cluster_id = testbed.cluster.load_client_config()?.cluster_id;
    let authority = CertificateAuthority::open_or_create(&directory.join("ca"), cluster_id)?;
    let writer = authority.issue_certificate(Role::Writer(DATABASE), None, &directory)?;
    let keys = testbed.server.get_data_directory().join("keys");
    fs::create_dir(&keys)?;
    fs::write(keys.join("README"), "")?;
    let link_key = |name: &str| {
        fs::copy(&writer.private_key, keys.join(name))?;
        symlink(name, keys.join("new"))?;
        fs::rename(keys.join("new"), keys.join("current"))
    };
    link_key("first")?;
    testbed.server.append_settings(&format!(
        "pagestage.tls_certificate = '{}'\npagestage.tls_private_key = 'keys/current'",
        writer.certificate.display(),
    ))?;
    testbed.start_server()?;
    link_key("second")?;
    renew_base_copy(&mut testbed.connect()?)?;
    let standby = Server::new(testbed.directory.get_path().join("standby"))?;
    run_command(&mut testbed.create_standby_command(&standby)?)?;
    let is_restored = |name| {
        standby
            .get_data_directory()
            .join("keys")
            .join(name)
            .exists()
    };
    assert_eq!(
        ["README", "first", "second"].map(is_restored),
        [true, false, false]
    );
    Ok(())
}

#[test]
fn restore_leaves_the_directory_of_a_running_restore_alone() -> Result<()> {
    let (mut testbed, _) = start_with_items("")?;
    testbed.server.kill()?;
    testbed.server.delete_files()?;
    let directory = testbed.server.get_data_directory();
    fs::create_dir(&directory)?;
    let lock_file = fs::File::open(&directory)?;
    lock_file.lock()?;
    let mut command = testbed.create_restore_command(&testbed.server);
    assert_fails_with(run_command(&mut command), "another restore is writing");
    lock_file.unlock()?;
    run_command(&mut command)?;
    testbed.server.start()
}

#[test]
fn restore_keeps_no_link_of_a_dropped_tablespace() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_statement("DROP TABLE items")?;
    renew_base_copy(&mut session)?;
    session.run_script("BEGIN; CREATE UNLOGGED TABLE scratch (id int)")?;
    (testbed.connect()?).run_statement("CREATE ROLE flushed")?;
    testbed.server.kill_and_restart()?;
    testbed.connect()?.run_script(&format!(
        "DROP TABLESPACE pagestage; CREATE TABLESPACE pagestage LOCATION '{}'",
        testbed.server.get_directory().join("tablespace").display()
    ))?;
    testbed.destroy_and_restore()?;
    let links = fs::read_dir(testbed.server.get_data_directory().join("pg_tblspc"))?;
    let links = Vec::from_iter(links.flatten().map(|link| (link.path(), link.file_type())));
    assert_eq!(links.len(), 1, "{links:?}");
    assert_eq!(testbed.server.count_resets(), 0);
    Ok(())
}

#[test]
fn deletion_of_the_running_data_directory_leaves_the_copies_in_the_store() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let pause = testbed.arm_point("postgres.base_copy.started", Action::Pause)?;
    make_base_copy_due(&mut session)?;
    pause.wait_for_hit(TIMEOUT)?;
    let directory = testbed.server.get_data_directory();
    fs::remove_file(directory.join("pg_hba.conf"))?;
    wait_for_log_text(&testbed.server, "could not store the configuration")?;
    fs::remove_dir_all(directory.join("pg_xact"))?;
    drop(pause);
    wait_for_log_text(&testbed.server, "could not renew the base copy")?;
    testbed.destroy_and_restore()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT);
    Ok(())
}

#[test]
fn restore_redoes_the_drop_of_a_local_tablespace_that_had_orphaned_files() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let location = testbed.server.get_directory().join("disk");
    let link = create_local_tablespace(&testbed, &mut session, &location)?;
    session.run_statement("DROP TABLE local")?;
    renew_base_copy(&mut session)?;
    session.run_script("BEGIN; CREATE TABLE orphan TABLESPACE disk AS SELECT 1")?;
    let path: String = session.query_value("SELECT pg_relation_filepath('orphan')")?;
    (testbed.connect()?).run_statement("CREATE ROLE flushed")?;
    testbed.server.kill_and_restart()?;
    fs::remove_file(testbed.server.get_data_directory().join(path))?;
    (testbed.connect()?).run_statement("DROP TABLESPACE disk")?;
    testbed.destroy_and_restore()?;
    assert!(link.symlink_metadata().is_err());
    assert_eq!(fs::read_dir(location)?.count(), 0);
    assert_eq!(testbed.server.count_resets(), 0);
    Ok(())
}

#[test]
fn standby_that_needs_a_base_copy_waits_until_the_store_has_one() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let mut standby = testbed.start_standby("standby", "")?;
    standby.stop()?;
    renew_base_copy(&mut session)?;
    testbed.server.stop()?;
    run_single_user(&testbed.server, "CREATE ROLE offline")?;
    interrupt_start(&mut testbed, "postgres.base_copy.started")?;
    standby.spawn_postmaster()?;
    wait_for_log_text(&standby, "waits until the store has a base copy")?;
    standby.stop()?;
    standby.clear_log()?;
    standby.spawn_postmaster()?;
    wait_for_log_text(&standby, "waits until the store has a base copy")?;

    testbed.server.start()?;
    let mut follower = assert_same_items(&standby, &mut testbed.connect()?)?;
    assert_eq!(
        follower.count_rows("pg_roles WHERE rolname = 'offline'")?,
        1
    );
    Ok(())
}
