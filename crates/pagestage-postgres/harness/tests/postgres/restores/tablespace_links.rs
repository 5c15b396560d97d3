//! A missing tablespace stops what would hide its loss, and an idle or dropped one stops nothing.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use super::base_copies::{create_local_tablespace, wait_for_log_text};
use super::*;

/// Creates and drops a tablespace at `location`. Returns the path of its link.
fn create_dropped_tablespace(
    testbed: &Testbed,
    session: &mut Session,
    location: &Path,
) -> Result<PathBuf> {
    let link = create_local_tablespace(testbed, session, location)?;
    session.run_script("DROP TABLE local; DROP TABLESPACE disk; CHECKPOINT")?;
    Ok(link)
}

/// Restarts the server between the WAL record of a CREATE TABLESPACE at `location` and its commit,
/// and removes that directory.
fn crash_in_tablespace_creation(testbed: &mut Testbed, location: &Path) -> Result<()> {
    fs::create_dir(location)?;
    let statement = format!("CREATE TABLESPACE disk LOCATION '{}'", location.display());
    let (mut creator, mut session) = (testbed.connect()?, testbed.connect()?);
    let pause = (testbed.server.enable_faults()?).arm_point(
        "postgres.commit.started",
        pagestage_fault::Rule::once(Action::Pause),
    )?;
    let creation = std::thread::spawn(move || creator.run_statement(&statement));
    pause.wait_for_hit(TIMEOUT)?;
    // This commit flushes the record of the creation.
    session.run_statement("SELECT pg_logical_emit_message(true, '', '')")?;
    testbed.server.kill()?;
    drop(pause);
    assert!(
        creation
            .join()
            .expect("the creation does not panic")
            .is_err()
    );
    testbed.server.start()?;
    Ok(fs::remove_dir_all(location)?)
}

pub fn restore_standby(testbed: &Testbed) -> Result<(Server, PathBuf)> {
    let standby = Server::new(testbed.directory.get_path().join("standby"))?;
    let location = standby.get_directory().join("disk");
    let mut command = testbed.create_restore_command(&standby);
    command.arg("--standby");
    for name in ["tablespace", "disk"] {
        command.arg(format!(
            "--tablespace-mapping={}={}",
            testbed.server.get_directory().join(name).display(),
            standby.get_directory().join(name).display()
        ));
    }
    run_command(&mut command)?;
    Ok((standby, location))
}

#[test]
fn inaccessible_idle_tablespaces_fail_no_checkpoint() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let locations = ["disk", "tablespace"].map(|name| testbed.server.get_directory().join(name));
    create_local_tablespace(&testbed, &mut session, &locations[0])?;
    session.run_script(
        "DROP TABLE local; CREATE UNLOGGED TABLE cache TABLESPACE pg_default AS SELECT 1; CHECKPOINT",
    )?;
    let set_mode = |path, mode| fs::set_permissions(path, PermissionsExt::from_mode(mode));
    set_mode(&locations[1], 0)?;
    session.run_statement("CHECKPOINT")?;
    set_mode(&locations[1], 0o700)?;
    set_mode(&locations[0], 0)?;
    session.run_script("CREATE TABLE stored AS SELECT 1; CHECKPOINT")?;
    testbed.server.stop()?;
    set_mode(&locations[0], 0o700)?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("cache")?, 1);
    Ok(())
}

#[test]
fn link_of_a_dropped_tablespace_is_removed_after_a_crash_and_after_a_shutdown() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let location = testbed.server.get_directory().join("disk");
    let link = create_dropped_tablespace(&testbed, &mut session, &location)?;
    for stop_server in [Server::kill, Server::stop] {
        // The row of a tablespace that exists has several versions.
        testbed.connect()?.run_script(
            "VACUUM FULL pg_tablespace; ALTER TABLESPACE pagestage SET (seq_page_cost = 2);
             BEGIN; ALTER TABLESPACE pagestage RESET (seq_page_cost); ROLLBACK",
        )?;
        stop_server(&mut testbed.server)?;
        symlink(&location, &link)?;
        testbed.server.start()?;
        assert!(!link.is_symlink());
        renew_base_copy(&mut testbed.connect()?)?;
    }
    testbed.destroy_and_restore()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT);
    Ok(())
}

#[test]
fn link_of_an_uncommitted_tablespace_is_removed() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let location = testbed.server.get_directory().join("disk");
    // The state of a CREATE TABLESPACE before its commit.
    session.run_script(
        "BEGIN; INSERT INTO pg_tablespace (oid, spcname, spcowner) VALUES (99999, 'disk', 10)",
    )?;
    let link = testbed.server.get_data_directory().join("pg_tblspc/99999");
    let version_directory = fs::read_dir(location.with_file_name("tablespace"))?.next();
    fs::create_dir_all(location.join(version_directory.context("no directory")??.file_name()))?;
    symlink(&location, &link)?;
    testbed.connect()?.run_statement("CHECKPOINT")?;
    testbed.server.kill_and_restart()?;
    assert!(!link.is_symlink());
    fs::remove_dir_all(&location)?;
    renew_base_copy(&mut testbed.connect()?)?;
    testbed.server.kill_and_restart()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT);
    Ok(())
}

#[test]
fn standby_ignores_the_link_of_a_dropped_tablespace_until_its_promotion() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let location = testbed.server.get_directory().join("disk");
    let link = create_dropped_tablespace(&testbed, &mut session, &location)?;
    renew_base_copy(&mut session)?;
    let (mut standby, standby_location) = restore_standby(&testbed)?;
    let stale_link = (standby.get_data_directory())
        .join(link.strip_prefix(testbed.server.get_data_directory())?);
    fs::create_dir(&standby_location)?;
    symlink(&standby_location, &stale_link)?;
    fs::remove_dir(&location)?;
    create_local_tablespace(&testbed, &mut session, &location)?;
    standby.start()?;
    standby.wait_for_replay(&mut session)?;
    testbed.server.kill()?;
    standby.promote()?;
    assert!(!stale_link.is_symlink());
    for table in ["local", "items"] {
        assert_eq!(standby.connect()?.count_rows(table)?, ITEM_COUNT);
    }
    Ok(())
}

#[test]
fn standby_stops_before_redo_recreates_a_lost_tablespace() -> Result<()> {
    check_redo_in_lost_tablespace("CREATE TABLE copy TABLESPACE disk AS SELECT 1")
}

#[test]
fn standby_stops_before_a_new_database_recreates_a_lost_tablespace() -> Result<()> {
    ["WAL_LOG", "FILE_COPY"].iter().try_for_each(|strategy| {
        check_redo_in_lost_tablespace(&format!(
            "CREATE DATABASE copy TABLESPACE disk STRATEGY {strategy}"
        ))
    })
}

fn check_redo_in_lost_tablespace(statement: &str) -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let location = testbed.server.get_directory().join("disk");
    create_local_tablespace(&testbed, &mut session, &location)?;
    renew_base_copy(&mut session)?;
    let (mut standby, standby_location) = restore_standby(&testbed)?;
    // With this setting, the server's own redo creates missing directories at any time.
    standby.append_settings("allow_in_place_tablespaces = on")?;
    standby.start()?;
    let unmounted = standby_location.with_file_name("unmounted");
    fs::rename(&standby_location, &unmounted)?;
    fs::create_dir(&standby_location)?;
    session.run_statement(statement)?;
    session.run_statement("CREATE TABLE later TABLESPACE disk AS SELECT 1")?;
    wait_for_log_text(&standby, "of a tablespace is missing")?;
    retry_until_ok(|| {
        standby
            .has_exited()
            .then_some(())
            .context("the standby runs")
    })?;
    assert_fails_with(standby.start(), "is missing or unreadable");
    // This fails if redo has created a file there.
    fs::rename(&unmounted, &standby_location)?;
    standby.start()?;
    let mut standby_session = standby.wait_for_replay(&mut session)?;
    assert_eq!(standby_session.count_rows("local, later")?, ITEM_COUNT);
    Ok(())
}

#[test]
fn redo_passes_a_dropped_tablespace_whose_link_has_outlived_its_directory() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("checkpoint_timeout = 1d")?;
    let location = testbed.server.get_directory().join("disk");
    let link = create_local_tablespace(&testbed, &mut session, &location)?;
    session.run_script("DROP TABLE local; CHECKPOINT")?;
    session.run_statement("CREATE TABLE later TABLESPACE disk AS SELECT 1")?;
    let path: String = session.query_value("SELECT pg_relation_filepath('later')")?;
    session.run_statement("DROP TABLE later")?;
    // Without this empty file, the drop of the tablespace takes no checkpoint.
    fs::remove_file(testbed.server.get_data_directory().join(path))?;
    session.run_statement("DROP TABLESPACE disk")?;
    testbed.server.kill()?;
    symlink(&location, &link)?;
    testbed.server.start()?;
    assert!(!link.is_symlink());
    assert_eq!(fs::read_dir(location)?.count(), 0);
    Ok(())
}

#[test]
fn restore_accepts_the_reused_location_of_an_uncommitted_tablespace() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("autovacuum = off")?;
    renew_base_copy(&mut session)?;
    let location = testbed.server.get_directory().join("disk");
    crash_in_tablespace_creation(&mut testbed, &location)?;
    let mut session = testbed.connect()?;
    create_local_tablespace(&testbed, &mut session, &location)?;
    let (mut standby, _) = restore_standby(&testbed)?;
    standby.start()?;
    assert_eq!(standby.connect()?.count_rows("local")?, ITEM_COUNT);
    Ok(())
}

#[test]
fn running_standby_accepts_the_reused_location_of_an_uncommitted_tablespace() -> Result<()> {
    for has_restarted in [false, true] {
        let (mut testbed, _) = start_with_items("autovacuum = off")?;
        let (mut standby, _) = restore_standby(&testbed)?;
        standby.start()?;
        let location = testbed.server.get_directory().join("disk");
        crash_in_tablespace_creation(&mut testbed, &location)?;
        let mut session = testbed.connect()?;
        if has_restarted {
            session.run_statement("CHECKPOINT")?;
            (standby.wait_for_replay(&mut session)?).run_statement("CHECKPOINT")?;
            standby.kill_and_restart()?;
        }
        create_local_tablespace(&testbed, &mut session, &location)?;
        let row_count = standby.wait_for_replay(&mut session)?.count_rows("local")?;
        assert_eq!(row_count, ITEM_COUNT);

        // The drop removes the directory to which the uncommitted tablespace's link points too.
        session.run_script("DROP TABLE local; DROP TABLESPACE disk")?;
        standby.wait_for_replay(&mut session)?;
        testbed.server.stop()?;
        standby.promote()?;
        assert_eq!(standby.connect()?.count_rows("items")?, ITEM_COUNT);
    }
    Ok(())
}

#[test]
fn standby_refuses_the_reused_location_of_a_moved_tablespace() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let (mut standby, standby_location) = restore_standby(&testbed)?;
    standby.start()?;
    let location = testbed.server.get_directory().join("disk");
    let link = create_local_tablespace(&testbed, &mut session, &location)?;
    standby.wait_for_replay(&mut session)?;
    let move_tablespace = |link: &Path, location: &Path| {
        fs::rename(location, location.with_file_name("moved"))?;
        fs::remove_file(link)?;
        symlink(location.with_file_name("moved"), link)
    };
    move_tablespace(&link, &location)?;
    fs::create_dir(&location)?;
    session.run_script(&format!(
        "CREATE TABLESPACE second LOCATION '{}'; CREATE TABLE copy TABLESPACE second AS SELECT 1",
        location.display()
    ))?;
    let message = format!("two tablespaces the directory {standby_location:?}");
    wait_for_log_text(&standby, &message)?;
    retry_until_ok(|| {
        standby
            .has_exited()
            .then_some(())
            .context("the standby runs")
    })?;
    assert_fails_with(standby.start(), &message);

    let standby_link = (standby.get_data_directory())
        .join(link.strip_prefix(testbed.server.get_data_directory())?);
    move_tablespace(&standby_link, &standby_location)?;
    standby.start()?;
    let row_count = standby
        .wait_for_replay(&mut session)?
        .count_rows("local, copy")?;
    assert_eq!(row_count, ITEM_COUNT);
    testbed.server.stop()
}

#[test]
fn location_of_a_moved_tablespace_is_reused_only_after_a_base_copy() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let [location, moved] = ["disk", "moved"].map(|name| testbed.server.get_directory().join(name));
    let link = create_local_tablespace(&testbed, &mut session, &location)?;
    testbed.server.stop()?;
    fs::rename(&location, &moved)?;
    fs::remove_file(&link)?;
    symlink(&moved, &link)?;
    fs::create_dir(&location)?;
    // The base copy of the next start fails to read this file.
    let unreadable_path = testbed
        .server
        .get_data_directory()
        .join("global/unreadable");
    fs::write(&unreadable_path, "contents")?;
    fs::set_permissions(&unreadable_path, PermissionsExt::from_mode(0o0))?;
    testbed.server.start()?;
    let statement = format!("CREATE TABLESPACE second LOCATION '{}'", location.display());
    let result = testbed.connect()?.run_statement(&statement);
    assert_fails_with(result, "until a base copy has the new location");

    testbed.server.stop()?;
    fs::remove_file(&unreadable_path)?;
    testbed.server.start()?;
    testbed.connect()?.run_statement(&statement)?;
    testbed.destroy_and_restore()?;
    assert_eq!(link.read_link()?, moved);
    assert_eq!(testbed.connect()?.count_rows("local")?, ITEM_COUNT);
    Ok(())
}

#[test]
fn promoted_standby_refuses_only_a_mapped_location_until_its_base_copy() -> Result<()> {
    for is_in_base_copy in [false, true] {
        let (mut testbed, mut session) = start_with_items("")?;
        let location = testbed.server.get_directory().join("disk");
        create_local_tablespace(&testbed, &mut session, &location)?;
        if is_in_base_copy {
            renew_base_copy(&mut session)?;
        }
        let (mut standby, _) = restore_standby(&testbed)?;
        let pause = (standby.enable_faults()?).arm_point(
            "postgres.base_copy.written",
            pagestage_fault::Rule::once(Action::Pause),
        )?;
        standby.start()?;
        testbed.server.kill()?;
        fs::remove_dir_all(&location)?;
        standby.promote()?;
        let mut session = standby.connect()?;
        session.run_statement("CHECKPOINT")?;
        pause.wait_for_hit(TIMEOUT)?;

        let mut create_tablespace = |name: &str, location: &Path| {
            fs::create_dir_all(location)?;
            let location = location.display();
            session.run_script(&format!("CREATE TABLESPACE {name} LOCATION '{location}/'"))
        };
        // A restore would give `disk` and `reused` the same directory.
        assert_fails_with(create_tablespace("reused", &location), "until a base copy");
        create_tablespace("other", &standby.get_directory().join("other"))?;
        drop(pause);
        retry_until_ok(|| create_tablespace("reused", &location))?;
    }
    Ok(())
}

#[test]
fn promoted_standby_refuses_a_location_that_only_the_base_copy_has() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let [location, moved] = ["disk", "moved"].map(|name| testbed.server.get_directory().join(name));
    let link = create_local_tablespace(&testbed, &mut session, &location)?;
    renew_base_copy(&mut session)?;
    let (mut standby, _) = restore_standby(&testbed)?;
    let pause = (standby.enable_faults()?).arm_point(
        "postgres.base_copy.written",
        pagestage_fault::Rule::once(Action::Pause),
    )?;
    standby.start()?;
    // The next start stores a base copy with `moved`, which the standby's mapping lacks.
    testbed.server.stop()?;
    fs::rename(&location, &moved)?;
    fs::remove_file(&link)?;
    symlink(&moved, &link)?;
    testbed.server.start()?;
    testbed.server.kill()?;
    fs::remove_dir_all(&moved)?;
    fs::create_dir(&moved)?;
    standby.promote()?;
    let mut session = standby.connect()?;
    session.run_statement("CHECKPOINT")?;
    pause.wait_for_hit(TIMEOUT)?;

    let statement = format!("CREATE TABLESPACE reused LOCATION '{}'", moved.display());
    assert_fails_with(session.run_script(&statement), "until a base copy");
    drop(pause);
    retry_until_ok(|| session.run_script(&statement))?;
    Ok(())
}
