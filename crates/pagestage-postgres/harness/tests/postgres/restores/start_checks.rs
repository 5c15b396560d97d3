//! A start with missing or contradictory files is refused before it changes anything, and no start
//! waits for a service that cannot run.

use std::fs;

use pagestage_fault::{Action, Rule};
use pagestage_postgres_harness::TIMEOUT;

use super::base_copies::create_local_tablespace;
use super::*;
use crate::standbys::assert_same_items;

#[test]
fn unmounted_tablespace_is_refused_after_a_crash_and_after_a_shutdown() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let [location, unmounted] =
        ["disk", "unmounted"].map(|name| testbed.server.get_directory().join(name));
    create_local_tablespace(&testbed, &mut session, &location)?;
    session.run_script("CHECKPOINT; DELETE FROM local WHERE id = 1")?;
    for stop_server in [Server::kill, Server::stop] {
        stop_server(&mut testbed.server)?;
        fs::rename(&location, &unmounted)?;
        fs::create_dir(&location)?;
        testbed.server.clear_log()?;
        assert_fails_with(testbed.server.start(), "is missing or unreadable");
        // This fails if the start has created a file there.
        fs::rename(&unmounted, &location)?;
        testbed.server.start()?;
        assert_eq!(testbed.connect()?.count_rows("local")?, ITEM_COUNT - 1);
    }
    Ok(())
}

#[test]
fn damaged_or_missing_tablespace_file_is_refused() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_script("CHECKPOINT; DELETE FROM items WHERE id > 10")?;
    testbed.server.kill()?;
    let path = testbed
        .server
        .get_data_directory()
        .join("pagestage/tablespace");
    let original = fs::read(&path)?;
    fs::write(&path, "v1 99999\n")?;
    assert_fails_with(testbed.server.start(), "names tablespace 99999");
    fs::remove_file(&path)?;
    assert_fails_with(testbed.server.start(), "names tablespace 0");
    fs::write(&path, original)?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, 10);
    Ok(())
}

#[test]
fn old_disk_invalidates_the_slot_whose_catalog_rows_are_gone_and_a_crash_does_not() -> Result<()> {
    const VALID_SLOTS: &str = "pg_replication_slots WHERE invalidation_reason IS NULL";
    let (mut testbed, mut session) = start_with_items("wal_level = logical")?;
    session.run_script(
        "SELECT pg_create_logical_replication_slot('consumer', 'pgoutput'); CHECKPOINT",
    )?;
    let advance_and_vacuum = |session: &mut Session| {
        session.run_script("CREATE TABLE dropped (); DROP TABLE dropped")?;
        let xid: String = session.query_value("SELECT pg_current_xact_id()::text")?;
        retry_until_ok(|| {
            session.run_script(
                "SELECT pg_log_standby_snapshot(); SELECT pg_logical_emit_message(true, '', '');
                 SELECT pg_replication_slot_advance('consumer', pg_current_wal_flush_lsn())",
            )?;
            let passed = format!("pg_replication_slots WHERE catalog_xmin::text::bigint > {xid}");
            ensure!(
                session.count_rows(&passed)? == 1,
                "expected a row of {passed}"
            );
            Ok(())
        })?;
        session.run_script("VACUUM pg_class; SELECT pg_logical_emit_message(true, '', '')")
    };
    advance_and_vacuum(&mut session)?;
    testbed.server.kill_and_restart()?;
    let mut session = testbed.connect()?;
    assert_eq!(session.count_rows(VALID_SLOTS)?, 1);

    let mut copy = copy_server(&testbed, "copy")?;
    advance_and_vacuum(&mut session)?;
    testbed.server.kill()?;
    std::mem::swap(&mut testbed.server, &mut copy);
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows(VALID_SLOTS)?, 0);
    Ok(())
}

#[test]
fn standby_starts_after_its_refresh_has_lost_the_unsynced_state_files() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let mut standby = testbed.start_standby("standby", "")?;
    standby.stop()?;
    renew_base_copy(&mut session)?;
    let pause = (standby.enable_faults()?)
        .arm_point("postgres.standby.refreshed", Rule::once(Action::Pause))?;
    standby.spawn_postmaster()?;
    pause.wait_for_hit(TIMEOUT)?;
    standby.kill()?;
    // As after a power loss, the unpacked files exist without their contents.
    for entry in fs::read_dir(standby.get_data_directory().join("pagestage"))? {
        let path = entry?.path();
        if path.file_stem() == Some("tablespace".as_ref()) {
            fs::write(path, "")?;
        }
    }
    standby.start()?;
    assert_same_items(&standby, &mut session).map(drop)
}

#[test]
fn start_without_a_worker_slot_for_the_service_fails() -> Result<()> {
    let mut testbed = Testbed::create("max_worker_processes = 1")?;
    assert_fails_with(
        testbed.server.start(),
        "FATAL:  too many background workers",
    );
    Ok(())
}

#[test]
fn clean_start_continues_after_repeated_deaths_of_the_service() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_statement("CREATE UNLOGGED TABLE scratch AS SELECT 1")?;
    testbed.server.stop()?;
    let kill_rule = Rule {
        hit_limit: 2,
        ..Rule::once(Action::Kill)
    };
    let fault = (testbed.server.enable_faults()?).arm_point("manager.start.attached", kill_rule)?;
    testbed.server.start()?;
    assert_eq!((fault.count_hits(), testbed.server.count_resets()), (2, 2));
    assert_eq!(testbed.connect()?.count_rows("scratch")?, 1);
    Ok(())
}

#[test]
fn crash_recovery_by_an_unpatched_server_is_refused_and_a_restore_has_all_commits() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_statement(&format_insert("items", -9, 0))?;
    testbed.server.kill()?;

    let mut unpatched = Server::new(testbed.server.get_directory().to_owned())?;
    unpatched.use_unpatched_program();
    let settings_path = unpatched.get_data_directory().join("postgresql.auto.conf");
    fs::write(
        &settings_path,
        "shared_preload_libraries = ''\nignore_invalid_pages = on",
    )?;
    let guard_name = "pg_replslot/recovery-needs-pagestage";
    assert_fails_with(unpatched.start(), guard_name);
    fs::remove_dir(unpatched.get_data_directory().join(guard_name))?;
    unpatched.start()?;
    unpatched.stop()?;
    fs::write(&settings_path, "")?;
    assert_fails_with(testbed.server.start(), "lacks its last changes");
    testbed.replace_files()?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT + 10);
    Ok(())
}

#[test]
fn table_that_an_unpatched_server_wrote_in_the_tablespace_is_refused_until_it_moves() -> Result<()>
{
    let (mut testbed, _) = start_with_items("")?;
    testbed.server.stop()?;
    let mut unpatched = Server::new(testbed.server.get_directory().to_owned())?;
    unpatched.use_unpatched_program();
    let settings_path = unpatched.get_data_directory().join("postgresql.auto.conf");
    let mut run_unpatched = |script: &str| {
        fs::write(&settings_path, "shared_preload_libraries = ''")?;
        unpatched.start()?;
        unpatched.connect()?.run_script(script)?;
        unpatched.stop()?;
        anyhow::Ok(fs::write(&settings_path, "")?)
    };
    run_unpatched("CREATE TABLE offline AS SELECT 1")?;
    assert_fails_with(testbed.server.start(), "where the extension cannot read it");
    run_unpatched("ALTER TABLE offline SET TABLESPACE pg_default")?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("items, offline")?, ITEM_COUNT);
    Ok(())
}
