//! PostgreSQL's checks and WAL clients work on a standby.

use std::process::Stdio;

use super::*;

const CHECK_INDEX: &str = "SELECT bt_index_check('entries_id', heapallindexed => true)";

/// Returns a standby, and a session of it whose snapshot precedes `change`.
fn start_with_old_snapshot(setup: &str, change: &str) -> Result<(Testbed, Server, Session)> {
    let testbed = Testbed::start("autovacuum = off")?;
    let mut primary = testbed.connect()?;
    // The free space keeps the primary from pruning, which logs a conflict.
    primary.run_script(&format!(
        "CREATE TABLE entries (id int) WITH (fillfactor = 20);
         INSERT INTO entries SELECT generate_series(1, 100);
         ALTER TABLE entries SET (fillfactor = 100); {setup}"
    ))?;
    let standby = testbed.start_standby("standby", "max_standby_streaming_delay = 0")?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    session.run_script("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;
    primary.run_script(&format!("DELETE FROM entries WHERE id <= 50; {change}"))?;
    standby.wait_for_replay(&mut primary)?;
    Ok((testbed, standby, session))
}

#[test]
fn amcheck_refuses_an_index_that_is_newer_than_its_snapshot() -> Result<()> {
    let (_testbed, _standby, mut session) =
        start_with_old_snapshot("SELECT 1", "CREATE INDEX entries_id ON entries (id)")?;
    let error = session.expect_error(CHECK_INDEX)?;
    assert_eq!(*error.code(), SqlState::T_R_SERIALIZATION_FAILURE);
    Ok(())
}

#[test]
fn amcheck_ignores_the_dead_entry_hints_of_the_primary() -> Result<()> {
    // The scan sets the hints, and the insertion logs an image of their page.
    let (_testbed, _standby, mut session) = start_with_old_snapshot(
        "CREATE INDEX entries_id ON entries (id)",
        "SET enable_seqscan = off; SET enable_bitmapscan = off;
         SELECT count(*) FROM entries WHERE id > 0; CHECKPOINT; INSERT INTO entries VALUES (101)",
    )?;
    session.run_statement(CHECK_INDEX)
}

#[test]
fn redo_passes_a_page_that_was_truncated_and_extended_again() -> Result<()> {
    for managers in ["", "all"] {
        let (mut testbed, mut primary) = start_with_items(&format!(
            "full_page_writes = off\nwal_consistency_checking = '{managers}'\n\
             bgwriter_lru_maxpages = 0\ncheckpoint_timeout = 1d"
        ))?;
        // The new last pages stay in shared buffers, so the store has zeros in their place.
        let last_kept_id = ITEM_COUNT - 6000;
        primary.run_script(&format!(
            "CHECKPOINT; DELETE FROM items WHERE id > {last_kept_id}; VACUUM items; {}",
            format_insert("items", last_kept_id + 1, ITEM_COUNT)
        ))?;
        let expected = primary.query_text(CHECKSUM)?;
        assert_same_items(&testbed.start_standby("standby", "")?, &mut primary)?;
        testbed.server.kill_and_restart()?;
        assert_eq!(testbed.connect()?.query_text(CHECKSUM)?, expected);
    }
    Ok(())
}

#[test]
fn wal_stream_of_a_standby_continues_after_its_promotion() -> Result<()> {
    let testbed = Testbed::start("")?;
    let standby = testbed.start_standby("standby", "")?;
    let archive = standby.get_directory().join("archive");
    fs::create_dir(&archive)?;
    let mut command = standby.create_client_command("pg_receivewal");
    command.args(["--no-loop", "--synchronous", "--directory"]);
    let mut client = command.arg(archive).stdin(Stdio::null()).spawn()?;
    let mut session = standby.connect()?;
    let wait_for_stream = |position: String| {
        let condition =
            format!("EXISTS (SELECT FROM pg_stat_replication WHERE flush_lsn >= '{position}')");
        wait_until(&mut standby.connect()?, &condition)
    };
    let result = (|| {
        wait_for_stream(session.query_value("SELECT pg_last_wal_replay_lsn()::text")?)?;
        standby.promote()?;
        let mut session = standby.connect()?;
        session.run_statement("CREATE TABLE later AS SELECT 1")?;
        wait_for_stream(session.query_value("SELECT pg_current_wal_flush_lsn()::text")?)
    })();
    client.kill()?;
    client.wait()?;
    result
}
