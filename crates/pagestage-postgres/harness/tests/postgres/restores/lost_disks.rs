//! A server does not start on an empty mount point, whose disk would later hide the new files.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use super::base_copies::{create_local_tablespace, wait_for_log_text};
use super::tablespace_links::restore_standby;
use super::*;

/// Replaces `directory` by an empty one while `operation` runs, which must leave that empty.
fn run_while_unmounted(directory: &Path, operation: impl FnOnce() -> Result<()>) -> Result<()> {
    let (unmounted, metadata) = (directory.with_extension("unmounted"), directory.metadata()?);
    fs::rename(directory, &unmounted)?;
    fs::create_dir(directory)?;
    std::os::unix::fs::chown(directory, Some(metadata.uid()), Some(metadata.gid()))?;
    operation()?;
    Ok(fs::rename(unmounted, directory)?)
}

/// Checks that `server` is refused with `message` while `directory` is empty, and starts afterwards.
fn check_refusal(server: &mut Server, directory: &Path, message: &str) -> Result<()> {
    server.clear_log()?;
    run_while_unmounted(directory, || {
        assert_fails_with(server.start(), message);
        Ok(())
    })?;
    server.start()
}

#[test]
fn standby_does_not_unpack_a_base_copy_into_an_empty_mount_point() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let location = testbed.server.get_directory().join("disk");
    create_local_tablespace(&testbed, &mut session, &location)?;
    renew_base_copy(&mut session)?;
    let (mut standby, location) = restore_standby(&testbed)?;
    standby.start()?;
    standby.stop()?;
    session.run_statement("DELETE FROM local WHERE id > 10")?;
    renew_base_copy(&mut session)?;
    check_refusal(&mut standby, &location, "is missing or unreadable")?;
    assert!(standby.read_log().contains("too far behind"));
    assert_eq!(standby.connect()?.count_rows("local")?, 10);
    assert_eq!(fs::read_dir(location)?.count(), 1);
    Ok(())
}

#[test]
fn refresh_fills_linked_directories() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let mut standby = testbed.start_standby("standby", "")?;
    standby.stop()?;
    let links = ["pg_wal", "base", "pg_xact"].map(|name| standby.get_data_directory().join(name));
    for (index, link) in links.iter().enumerate() {
        let target = standby.get_directory().join(format!("target-{index}"));
        fs::rename(link, &target)?;
        std::os::unix::fs::symlink(target, link)?;
    }
    session.run_statement("CREATE TABLE local TABLESPACE pg_default AS TABLE items")?;
    renew_base_copy(&mut session)?;
    standby.start()?;
    assert!(standby.read_log().contains("too far behind"));
    assert_eq!(standby.connect()?.count_rows("local")?, ITEM_COUNT);
    assert!(links.iter().all(|link| link.is_symlink()));
    Ok(())
}

/// Kills `standby` in its refresh, when it has removed its files and unpacked none.
fn interrupt_refresh(standby: &mut Server) -> Result<()> {
    let rule = pagestage_fault::Rule::once(Action::Pause);
    let pause = (standby.enable_faults()?).arm_point("postgres.standby.files_removed", rule)?;
    standby.spawn_postmaster()?;
    pause.wait_for_hit(TIMEOUT)?;
    standby.kill()
}

#[test]
fn standby_repeats_a_refresh_that_has_only_removed_its_files() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let mut standby = testbed.start_standby("standby", "")?;
    standby.stop()?;
    renew_base_copy(&mut session)?;
    interrupt_refresh(&mut standby)?;
    let entries = fs::read_dir(standby.get_data_directory().join("base"))?.flatten();
    let names = entries.map(|entry| entry.file_name());
    let remaining_names = names.filter(|name| !pagestage_pgdata::stamps::is_stamp_name(name));
    assert_eq!(remaining_names.count(), 0);
    standby.start()?;
    assert_eq!(standby.connect()?.count_rows("items")?, ITEM_COUNT);
    Ok(())
}

#[test]
fn refresh_needs_the_disk_of_a_tablespace_that_is_newer_than_the_base_copy() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    renew_base_copy(&mut session)?;
    let (mut standby, standby_location) = restore_standby(&testbed)?;
    standby.start()?;
    let location = testbed.server.get_directory().join("disk");
    create_local_tablespace(&testbed, &mut session, &location)?;
    standby.wait_for_replay(&mut session)?;
    standby.stop()?;
    session.run_statement("DELETE FROM local WHERE id > 10")?;
    // As after a kill in a refresh for another disk, this marker makes the start refresh.
    let marker = "pagestage/pagestage-incomplete";
    fs::write(standby.get_data_directory().join(marker), "")?;
    check_refusal(&mut standby, &standby_location, "is missing or unreadable")?;
    assert!(standby.read_log().contains("too far behind"));
    assert_eq!(standby.connect()?.count_rows("local")?, 10);
    Ok(())
}

#[test]
fn tablespace_that_the_pending_wal_creates_needs_its_disk() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let (mut standby, standby_location) = restore_standby(&testbed)?;
    standby.start()?;
    let location = testbed.server.get_directory().join("disk");
    create_local_tablespace(&testbed, &mut session, &location)?;
    standby.wait_for_replay(&mut session)?;
    for (server, location) in [
        (&mut standby, standby_location),
        (&mut testbed.server, location),
    ] {
        server.kill()?;
        check_refusal(server, &location, "is missing or unreadable")?;
        assert_eq!(server.connect()?.count_rows("local")?, ITEM_COUNT);
    }
    Ok(())
}

#[test]
fn standby_starts_after_a_crash_between_a_link_and_its_version_directory() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let (mut standby, standby_location) = restore_standby(&testbed)?;
    let faults = standby.enable_faults()?;
    standby.start()?;
    let rule = pagestage_fault::Rule::once(Action::Pause);
    let pause = faults.arm_point("postgres.redo.tablespace_linked", rule)?;
    let location = testbed.server.get_directory().join("disk");
    create_local_tablespace(&testbed, &mut session, &location)?;
    pause.wait_for_hit(TIMEOUT)?;
    standby.kill()?;
    drop(pause);
    standby.start()?;
    assert_eq!(standby.connect()?.count_rows("local")?, ITEM_COUNT);
    assert_eq!(fs::read_dir(standby_location)?.count(), 1);
    Ok(())
}

#[test]
fn tablespace_whose_row_is_newer_than_the_restartpoint_needs_its_disk() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let location = testbed.server.get_directory().join("disk");
    create_local_tablespace(&testbed, &mut session, &location)?;
    renew_base_copy(&mut session)?;
    let (mut standby, location) = restore_standby(&testbed)?;
    standby.start()?;
    for statement in [
        "CHECKPOINT",
        "GRANT CREATE ON TABLESPACE disk TO PUBLIC",
        "VACUUM pg_tablespace",
    ] {
        session.run_statement(statement)?;
    }
    standby.wait_for_replay(&mut session)?;
    standby.stop()?;
    check_refusal(&mut standby, &location, "is missing or unreadable")?;
    assert_eq!(standby.connect()?.count_rows("local")?, ITEM_COUNT);
    Ok(())
}

#[test]
fn empty_database_directory_refuses_the_start_and_fails_the_base_copy() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_statement("CREATE DATABASE other OID 20000")?;
    (testbed.server.connect_to("other")?).run_script(
        "CREATE TABLE local TABLESPACE pg_default AS SELECT generate_series(1, 100) AS id;
         CHECKPOINT; DELETE FROM local WHERE id > 10",
    )?;
    let directory = testbed.server.get_data_directory().join("base/20000");
    let message = "database 20000 has no file";
    for stop_server in [Server::kill, Server::stop] {
        stop_server(&mut testbed.server)?;
        check_refusal(&mut testbed.server, &directory, message)?;
    }
    testbed.server.clear_log()?;
    run_while_unmounted(&directory, || {
        make_base_copy_due(&mut testbed.connect()?)?;
        wait_for_log_text(&testbed.server, message)?;
        testbed.server.kill()
    })?;
    testbed.replace_files()?;
    testbed.server.start()?;
    assert_eq!(testbed.server.connect_to("other")?.count_rows("local")?, 10);
    Ok(())
}

/// Any new connection would set the hint bits in `pg_database`.
#[test]
fn database_whose_row_has_no_hint_bit_needs_its_directory() -> Result<()> {
    let (mut testbed, _) = start_with_items("autovacuum = off")?;
    let directory = testbed.server.get_data_directory().join("base/20000");
    for script in [
        "CREATE DATABASE other OID 20000; CHECKPOINT",
        "ALTER DATABASE other CONNECTION LIMIT 5; CHECKPOINT",
        "BEGIN; ALTER DATABASE other CONNECTION LIMIT 6; CHECKPOINT",
    ] {
        let mut session = testbed.connect()?;
        (script.split(';')).try_for_each(|statement| session.run_statement(statement))?;
        testbed.server.kill()?;
        check_refusal(
            &mut testbed.server,
            &directory,
            "database 20000 has no file",
        )?;
    }
    let mut session = testbed.connect()?;
    session.run_statement("ALTER DATABASE other CONNECTION LIMIT 7")?;
    session.run_statement("DROP DATABASE other")?;
    session.run_statement("CHECKPOINT")?;
    testbed.server.kill()?;
    testbed.server.start()
}

#[test]
fn database_whose_creation_spans_the_last_checkpoint_needs_its_directory() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("autovacuum = off")?;
    (testbed.server.connect_to("template1")?)
        .run_statement("CREATE TABLE copied (id int) TABLESPACE pagestage")?;
    let pause = testbed.arm_point("postgres.create.created", Action::Pause)?;
    let creation = BackgroundScript::start(&testbed, "CREATE DATABASE other OID 20000")?;
    pause.wait_for_hit(TIMEOUT)?;
    session.run_statement("CHECKPOINT")?;
    drop(pause);
    creation.join()?;
    testbed.server.kill()?;
    let directory = testbed.server.get_data_directory().join("base/20000");
    check_refusal(
        &mut testbed.server,
        &directory,
        "database 20000 has no file",
    )
}

#[test]
fn start_continues_a_redo_that_has_emptied_a_reused_location() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    renew_base_copy(&mut session)?;
    let location = testbed.server.get_directory().join("disk");
    fs::create_dir(&location)?;
    let path = location.display();
    session.run_script(&format!(
        "CREATE TABLESPACE first LOCATION '{path}'; DROP TABLESPACE first;
         CREATE TABLESPACE second LOCATION '{path}'"
    ))?;
    testbed.server.kill()?;
    let fault = testbed.arm_point("postgres.redo.tablespace_dropped", Action::Kill)?;
    assert!(testbed.server.start().is_err());
    assert_eq!(fault.count_hits(), 1);
    check_refusal(&mut testbed.server, &location, "is missing or unreadable")?;
    (testbed.connect()?).run_statement("CREATE TABLE local TABLESPACE second AS TABLE items")?;
    assert_eq!(fs::read_dir(location)?.count(), 1);
    Ok(())
}

#[test]
fn missing_link_fails_the_base_copy() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let location = testbed.server.get_directory().join("disk");
    let link = create_local_tablespace(&testbed, &mut session, &location)?;
    renew_base_copy(&mut session)?;
    fs::remove_file(link)?;
    make_base_copy_due(&mut session)?;
    wait_for_log_text(&testbed.server, "of a tablespace is missing; create it")?;
    testbed.server.kill()?;
    fs::remove_dir_all(location)?;
    testbed.replace_files()?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("local")?, ITEM_COUNT);
    Ok(())
}

#[test]
fn missing_link_of_the_store_fails_a_backup() -> Result<()> {
    let (testbed, _) = start_with_items("")?;
    let directory = testbed.server.get_data_directory();
    fs::remove_file(directory.join(directory.join("smgr_tablespace").read_link()?))?;
    let mut command = testbed.server.create_client_command("pg_basebackup");
    command.args(["--checkpoint=fast", "--pgdata"]);
    command.arg(testbed.server.get_directory().join("backup"));
    assert_fails_with(run_command(&mut command), "of a tablespace is missing");
    Ok(())
}
