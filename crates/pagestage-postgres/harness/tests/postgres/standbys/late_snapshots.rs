//! Replay respects a snapshot that a standby's process gets from an exporter or from a new slot.

use std::process::{Child, Stdio};

use nix::sys::signal::Signal;
use pagestage_postgres_harness::send_signal;

use super::*;
use crate::outages::wait_for_event;

const BEGIN: &str = "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ";

const PRUNE_ENTRIES: &str = "UPDATE entries SET value = 1; VACUUM (TRUNCATE off) entries;
    SELECT pg_logical_emit_message(true, '', '')";

fn start_with_delay(delay: &str) -> Result<(Testbed, Session, Server)> {
    let testbed = Testbed::start("autovacuum = off\nwal_level = logical")?;
    let mut primary = testbed.connect()?;
    // The slot prevents the pruning of catalogs.
    primary.run_script(
        "SELECT pg_create_logical_replication_slot('catalogs', 'pgoutput');
         CREATE TABLE entries AS SELECT id, 0 AS value FROM generate_series(1, 100) AS id",
    )?;
    let settings = format!(
        "max_standby_streaming_delay = {delay}\nlog_recovery_conflict_waits = on\ndeadlock_timeout = 1"
    );
    let standby = testbed.start_standby("standby", &settings)?;
    standby.wait_for_replay(&mut primary)?;
    Ok((testbed, primary, standby))
}

/// Returns a condition that holds on a standby once it has replayed the WAL of `primary`.
fn format_is_replayed(primary: &mut Session) -> Result<String> {
    let position: String = primary.query_value("SELECT pg_current_wal_flush_lsn()::text")?;
    primary.run_statement("SELECT pg_logical_emit_message(true, '', '')")?;
    Ok(format!("pg_last_wal_replay_lsn() >= '{position}'"))
}

fn export_snapshot(session: &mut Session) -> Result<String> {
    session.query_value("SELECT pg_export_snapshot()")
}

fn import_snapshot(standby: &Server, exporter: &mut Session) -> Result<Session> {
    let (mut importer, snapshot) = (standby.connect()?, export_snapshot(exporter)?);
    importer.run_script(&format!("{BEGIN}; SET TRANSACTION SNAPSHOT '{snapshot}'"))?;
    Ok(importer)
}

#[test]
fn replay_waits_only_for_importers_of_a_conflicting_snapshot() -> Result<()> {
    let (testbed, mut primary, standby) = start_with_delay("-1")?;
    // This transaction keeps the xmin of new snapshots before the horizon, but allows the pruning.
    let mut writer = testbed.server.connect_to("template1")?;
    let mut observer = standby.connect()?;
    let mut holder = standby.connect()?;
    holder.run_script(&format!("{BEGIN}; SELECT 1"))?;
    writer.run_script("BEGIN; SELECT pg_current_xact_id()")?;
    primary.run_statement("DELETE FROM entries WHERE id > 50")?;
    // The page does not become all-visible, so the pruning is the only conflicting record.
    let mut inserter = testbed.connect()?;
    inserter.run_script("BEGIN; INSERT INTO entries VALUES (0, 0)")?;
    primary.run_script(
        "VACUUM (TRUNCATE off) entries; SELECT pg_logical_emit_message(true, '', '')",
    )?;
    let is_replayed = format_is_replayed(&mut primary)?;
    wait_for_event(&mut observer, "true", "RecoveryConflictSnapshot")?;

    let mut new_exporter = standby.connect()?;
    new_exporter.run_statement(BEGIN)?;
    let mut new_importer = import_snapshot(&standby, &mut new_exporter)?;
    for _ in 0..2 {
        let mut importer = import_snapshot(&standby, &mut holder)?;
        let pid: i32 = importer.query_value("SELECT pg_backend_pid()")?;
        holder.run_statement("COMMIT")?;
        retry_until_ok(|| {
            let is_waiting = (standby.read_log()).contains(&format!("Conflicting process: {pid}."));
            let has_continued = observer.query_value(&format!("SELECT {is_replayed}"))?;
            ensure!(is_waiting || has_continued, "replay waits for the exporter");
            Ok(())
        })?;
        assert_eq!(importer.count_rows("entries")?, 100);
        holder = importer;
    }
    let mut former_importer = import_snapshot(&standby, &mut holder)?;
    former_importer.run_script(&format!("COMMIT; {BEGIN}; SELECT 1"))?;
    holder.run_statement("COMMIT")?;
    wait_until(&mut observer, &is_replayed)?;
    assert_eq!(former_importer.count_rows("entries")?, 50);
    assert_eq!(new_importer.count_rows("entries")?, 50);
    Ok(())
}

/// Returns a client that counts `entries` with a new slot's snapshot, and its WAL sender's ID.
///
/// Replay is paused, and the WAL sender waits for it.
fn start_slot_client(standby: &Server, observer: &mut Session) -> Result<(Child, u32)> {
    observer.run_statement("SELECT pg_wal_replay_pause()")?;
    wait_until(observer, "pg_get_wal_replay_pause_state() = 'paused'")?;
    let client = (standby.create_client_command("psql"))
        .args(["-XAtq", "dbname=postgres replication=database", "-c", BEGIN])
        .args([
            "-c",
            "CREATE_REPLICATION_SLOT changes LOGICAL pgoutput (SNAPSHOT 'use')",
            "-c",
            "SELECT 'row_count=' || count(*) FROM entries",
        ])
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()?;
    wait_for_event(observer, "true", "WalSenderWaitForWal")?;
    let pid: i32 = observer.query_value("SELECT active_pid FROM pg_replication_slots")?;
    Ok((client, pid as u32))
}

fn read_client_output(mut client: Child) -> Result<String> {
    retry_until_ok(|| client.try_wait()?.context("the client is running"))?;
    let output = client.wait_with_output()?;
    Ok(String::from_utf8([output.stdout, output.stderr].concat())?)
}

/// Runs `change` after a slot's consistent point and before the WAL sender has decoded that point.
///
/// Returns the client's output.
fn run_before_slot_snapshot(
    delay: &str,
    change: impl FnOnce(&mut Session, &Server) -> Result<()>,
) -> Result<String> {
    let (_testbed, mut primary, standby) = start_with_delay(delay)?;
    let mut observer = standby.connect()?;
    let (client, pid) = start_slot_client(&standby, &mut observer)?;
    send_signal(pid, Signal::SIGSTOP)?;
    observer.run_statement("SELECT pg_wal_replay_resume()")?;
    primary.run_statement("SELECT pg_log_standby_snapshot()")?;
    let result = change(&mut primary, &standby);
    send_signal(pid, Signal::SIGCONT)?;
    result?;
    read_client_output(client)
}

#[test]
fn replay_waits_for_the_snapshot_of_a_new_slot() -> Result<()> {
    let output = run_before_slot_snapshot("-1", |primary, standby| {
        primary.run_script(PRUNE_ENTRIES)?;
        let condition = format!(
            "{} OR EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'RecoveryConflictSnapshot')",
            format_is_replayed(primary)?
        );
        wait_until(&mut standby.connect()?, &condition)
    })?;
    assert!(output.contains("row_count=100\n"), "{output}");
    Ok(())
}

#[test]
fn snapshot_of_a_new_slot_conflicts_only_if_replay_has_passed_it() -> Result<()> {
    for (script, expected) in [
        (PRUNE_ENTRIES, "due to conflict with recovery"),
        // The horizon of this record precedes the snapshot.
        ("VACUUM (FREEZE) entries", "row_count=100\n"),
    ] {
        let output = run_before_slot_snapshot("0", |primary, standby| {
            primary.run_script(script)?;
            primary.run_statement("SELECT pg_logical_emit_message(true, '', '')")?;
            standby.wait_for_replay(primary).map(drop)
        })?;
        assert!(output.contains(expected), "{output}");
    }
    Ok(())
}

#[test]
fn promotion_cancels_the_outdated_snapshot_of_a_new_slot() -> Result<()> {
    let output = run_before_slot_snapshot("-1", |primary, standby| {
        primary.run_statement("DELETE FROM entries")?;
        standby.wait_for_replay(primary)?;
        standby.promote()
    })?;
    assert!(output.contains("due to conflict with recovery"), "{output}");
    Ok(())
}

#[test]
fn replay_does_not_wait_for_a_slot_that_needs_later_records() -> Result<()> {
    let (testbed, mut primary, standby) = start_with_delay("-1")?;
    let mut writer = testbed.server.connect_to("template1")?;
    primary.run_statement("DELETE FROM entries WHERE id > 50")?;
    writer.run_script("BEGIN; SELECT pg_current_xact_id()")?;
    primary.run_statement("SELECT pg_logical_emit_message(true, '', '')")?;
    let mut observer = standby.wait_for_replay(&mut primary)?;
    let (mut client, _) = start_slot_client(&standby, &mut observer)?;
    observer.run_statement("SELECT pg_wal_replay_resume()")?;
    primary.run_script("SELECT pg_log_standby_snapshot(); VACUUM (TRUNCATE off) entries")?;
    writer.run_statement("COMMIT")?;
    retry_until_ok(|| {
        primary.run_statement("SELECT pg_log_standby_snapshot()")?;
        client.try_wait()?.context("the client is running")
    })?;
    let output = read_client_output(client)?;
    assert!(output.contains("row_count=50\n"), "{output}");
    Ok(())
}
