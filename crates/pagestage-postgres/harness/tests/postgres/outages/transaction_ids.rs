//! No transaction ID is assigned twice, although a crash or failover loses the newest WAL.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use pagestage_fault::Action;
use pagestage_postgres_harness::{TIMEOUT, create_command};

use super::super::unstored_wal::start_waiting;
use super::*;

/// The server's `XID_LOG_INTERVAL`.
const LOG_INTERVAL: i64 = 32_768;

const PAYMENTS_TABLE: &str = "CREATE TABLE payments (id int) TABLESPACE pg_default";

/// Commits `count` transactions that have an ID, and do not wait for the store.
fn consume_ids(session: &mut Session, count: i64) -> Result<()> {
    session.run_statement("SET synchronous_commit = off")?;
    let result = session.run_statement(&format!(
        "DO 'BEGIN FOR i IN 1..{count} LOOP PERFORM txid_current(); COMMIT; END LOOP; END'"
    ));
    session.run_statement("RESET synchronous_commit")?;
    result
}

/// Assigns IDs until the server waits for the store, and returns the last one.
fn exhaust_ids(testbed: &Testbed, session: &mut Session) -> Result<i64> {
    let mut consumer = testbed.connect()?;
    let script = BackgroundScript {
        pid: consumer.query_value("SELECT pg_backend_pid()")?,
        thread: thread::spawn(move || consume_ids(&mut consumer, 3 * LOG_INTERVAL)),
    };
    let get_last_id = "SELECT txid_snapshot_xmax(txid_current_snapshot()) - 1";
    // A wait for a record that the store has ends by itself.
    let mut probe = testbed.connect()?;
    probe.run_script("SET statement_timeout = '1s'; SET synchronous_commit = off")?;
    retry_until_ok(|| {
        ensure!(
            script.thread.is_finished() || probe.run_statement("SELECT txid_current()").is_err()
        );
        Ok(())
    })?;
    wait_for_event(session, &format!("pid = {}", script.pid), "SyncRep")?;
    cancel_script(session, script)?;
    session.query_value(get_last_id)
}

/// Begins a transaction, and reads its ID from a row.
fn begin_payment(session: &mut Session) -> Result<i64> {
    session.run_statement("BEGIN")?;
    session.query_value("INSERT INTO payments VALUES (1) RETURNING xmin::text::bigint")
}

/// Commits other transactions on `primary`, and fails if one of them can have `lost_id`.
fn assert_aborted(primary: &mut Session, lost_id: i64) -> Result<()> {
    let first_id: i64 = primary.query_value("SELECT txid_current()")?;
    assert!(first_id > lost_id, "ID {first_id} follows ID {lost_id}");
    primary.run_statement("INSERT INTO payments VALUES (2)")?;
    assert_eq!(get_status(primary, lost_id)?, "aborted");
    assert_eq!(primary.count_rows("payments WHERE id = 1")?, 0);
    Ok(())
}

fn get_status(session: &mut Session, id: i64) -> Result<String> {
    session.query_value(&format!("SELECT txid_status({id})"))
}

#[test]
fn ids_of_an_outage_are_not_reused_after_a_restore() -> Result<()> {
    let mut testbed = Testbed::start("autovacuum = off\ntrack_commit_timestamp = on")?;
    let (mut session, mut client) = (testbed.connect()?, testbed.connect()?);
    session.run_statement(PAYMENTS_TABLE)?;
    let stored_id: i64 =
        session.query_value("INSERT INTO payments VALUES (0) RETURNING xmin::text::bigint")?;
    testbed.begin_outage()?;
    let lost_id = begin_payment(&mut client)?;
    let last_id = exhaust_ids(&testbed, &mut session)?;
    assert!(last_id > stored_id + LOG_INTERVAL);
    testbed.server.kill()?;
    testbed.cluster.up()?;
    testbed.replace_files()?;
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    assert_aborted(&mut session, last_id)?;
    assert_aborted(&mut session, lost_id)?;
    assert_eq!(
        session.count_rows("payments WHERE pg_xact_commit_timestamp(xmin) IS NOT NULL")?,
        3
    );
    let query = format!("SELECT pg_xact_commit_timestamp('{last_id}') IS NULL");
    assert!(session.query_value::<bool>(&query)?);
    Ok(())
}

#[test]
fn id_without_wal_is_not_reused_after_a_crash() -> Result<()> {
    let mut testbed = Testbed::start("autovacuum = off")?;
    let mut client = testbed.connect()?;
    client.run_statement(PAYMENTS_TABLE)?;
    client.run_script("SET synchronous_commit = off; BEGIN")?;
    let lost_id = client.query_value("SELECT txid_current()")?;
    testbed.server.kill_and_restart()?;
    let mut session = testbed.connect()?;
    assert_aborted(&mut session, lost_id)?;

    // A clean restart skips none.
    let last_id: i64 = session.query_value("SELECT txid_current()")?;
    testbed.server.stop()?;
    testbed.server.start()?;
    let next_id: i64 = testbed.connect()?.query_value("SELECT txid_current()")?;
    assert_eq!(next_id, last_id + 1);
    Ok(())
}

#[test]
fn successive_promotions_skip_ids_on_standbys_and_in_logical_decoding() -> Result<()> {
    let mut testbed =
        Testbed::start("autovacuum = off\ntrack_commit_timestamp = on\nwal_level = logical")?;
    let mut primary = testbed.connect()?;
    primary.run_script(&format!(
        "{PAYMENTS_TABLE}; CREATE PUBLICATION changes FOR TABLE payments"
    ))?;
    let first = testbed.start_standby("first", "")?;
    let second = testbed.start_standby("second", "")?;
    let observer = testbed.start_standby("observer", "")?;
    let slot = BackgroundScript::start_in(
        observer.connect()?,
        "SELECT pg_create_logical_replication_slot('changes', 'pgoutput')",
    )?;
    retry_until_ok(|| {
        primary.run_script(
            "SELECT pg_log_standby_snapshot(); SELECT pg_logical_emit_message(true, '', '')",
        )?;
        ensure!(slot.thread.is_finished(), "the slot is not consistent");
        Ok(())
    })?;
    slot.join()?;
    primary.run_script(
        "BEGIN; SAVEPOINT first; INSERT INTO payments VALUES (3); PREPARE TRANSACTION 'pending'",
    )?;
    let mut lost_ids = Vec::new();
    for successor in [first, second] {
        let pause = testbed.arm_point("postgres.wal.read", Action::Pause)?;
        primary.run_statement("SELECT pg_logical_emit_message(false, '', '', true)")?;
        pause.wait_for_hit(TIMEOUT)?;
        let lost_id = begin_payment(&mut primary)?;
        lost_ids.push(lost_id);
        testbed.server.kill()?;
        successor.promote()?;
        testbed.server = successor;
        primary = testbed.connect()?;
        assert_aborted(&mut primary, lost_id)?;
    }
    let mut session = observer.wait_for_replay(&mut primary)?;
    for lost_id in lost_ids {
        assert_eq!(get_status(&mut session, lost_id)?, "aborted");
    }
    assert_eq!(session.count_rows("payments")?, 2);
    primary.run_statement("COMMIT PREPARED 'pending'")?;
    let mut session = observer.wait_for_replay(&mut primary)?;
    assert_eq!(session.count_rows("payments")?, 3);
    let insertions =
        "pg_logical_slot_get_binary_changes('changes', NULL, NULL, 'proto_version', '1',
                      'publication_names', 'changes') WHERE chr(get_byte(data, 0)) = 'I'";
    assert_eq!(session.count_rows(insertions)?, 3);
    assert_eq!(observer.count_resets(), 0);
    Ok(())
}

#[test]
fn successor_assigns_no_id_until_the_store_has_its_skip() -> Result<()> {
    let mut testbed = Testbed::start("autovacuum = off")?;
    let standby = testbed.start_standby("standby", "")?;
    testbed.server.kill()?;
    testbed.server = standby;
    let pause = testbed.arm_point("postgres.wal.read", Action::Pause)?;
    testbed.server.promote()?;
    let script = "SET synchronous_commit = off; SELECT txid_current()";
    let writer = start_waiting(&testbed, &mut testbed.connect()?, script)?;
    drop(pause);
    writer.join()
}

/// A full store accepts the WAL that releases further IDs (Q2), so only an outage exhausts them.
#[test]
fn store_that_returns_full_gives_a_drop_an_id() -> Result<()> {
    let testbed = Testbed::start("autovacuum = off\nshared_buffers = 64MB")?;
    let mut session = testbed.connect()?;
    session.run_script(
        "CREATE TABLE items (id int, name text);
         CREATE SCHEMA old; CREATE TABLE old.events (id int); CREATE TABLE events AS SELECT 1 id;
         CREATE TABLE audited (id int); CREATE TABLE audit (id int) TABLESPACE pg_default",
    )?;
    session.run_statement(
        "CREATE FUNCTION audit_ddl() RETURNS event_trigger LANGUAGE plpgsql
         AS 'BEGIN INSERT INTO audit VALUES (1); END'",
    )?;
    session.run_script(
        "CREATE EVENT TRIGGER audit ON ddl_command_start WHEN TAG IN ('DROP TABLE')
         EXECUTE FUNCTION audit_ddl(); TABLE events; CHECKPOINT",
    )?;
    full_store::fill_store(&testbed, &mut session)?;
    for statement in ["DROP SCHEMA old CASCADE", "DROP TABLE audited"] {
        testbed.begin_outage()?;
        exhaust_ids(&testbed, &mut session)?;
        let removal = start_waiting(&testbed, &mut session, statement)?;
        testbed.cluster.up()?;
        removal.join()?;
    }
    assert_eq!(session.count_rows("audit")?, 1);

    // The drop has its ID, and waits for the lock of a writer that has none.
    let mut dropper = testbed.connect()?;
    dropper.run_script("SET event_triggers = off; BEGIN; SELECT txid_current()")?;
    testbed.begin_outage()?;
    exhaust_ids(&testbed, &mut session)?;
    let writer = start_waiting(&testbed, &mut session, "DELETE FROM events")?;
    let removal = BackgroundScript::start_in(dropper, "DROP TABLE events; COMMIT")?;
    wait_for_event(&mut session, &format!("pid = {}", removal.pid), "relation")?;
    testbed.cluster.up()?;
    removal.join()?;
    writer.join()?;
    full_store::wait_for_refusal(&mut session)
}

#[test]
fn wait_for_an_id_ends_at_a_cancel_a_timeout_and_an_exit() -> Result<()> {
    let testbed = Testbed::start("autovacuum = off")?;
    let [mut session, mut deferred, mut owner] = [(); 3].map(|()| testbed.connect().unwrap());
    session.run_statement(
        "CREATE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql
         AS 'BEGIN INSERT INTO payments VALUES (1); RETURN NULL;
             EXCEPTION WHEN unique_violation THEN RETURN NULL; END'",
    )?;
    session.run_script(&format!(
        "{PAYMENTS_TABLE}; CREATE SEQUENCE numbers CACHE 10; SELECT setval('numbers', 1);
         CREATE TABLE events (id int) TABLESPACE pg_default;
         CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON events INITIALLY DEFERRED
         FOR EACH ROW EXECUTE FUNCTION audit_row()"
    ))?;
    deferred.run_script("BEGIN; INSERT INTO events VALUES (1); SET statement_timeout = '1s'")?;
    owner.run_statement("CREATE TEMPORARY TABLE scratch (id int)")?;
    let owner_pid: i32 = owner.query_value("SELECT pg_backend_pid()")?;
    testbed.begin_outage()?;
    exhaust_ids(&testbed, &mut session)?;

    let script = start_waiting(&testbed, &mut session, "SELECT nextval('numbers')")?;
    cancel_script(&mut session, script)?;
    session.run_statement("SET statement_timeout = '1s'")?;
    session.expect_error("SELECT nextval('numbers')")?;
    session.run_statement("RESET statement_timeout")?;
    let commit = BackgroundScript {
        pid: 0,
        thread: thread::spawn(move || deferred.run_statement("COMMIT")),
    };
    retry_until_ok(|| {
        ensure!(commit.thread.is_finished(), "COMMIT is still waiting");
        Ok(())
    })?;
    assert_eq!(commit.join_error()?, SqlState::QUERY_CANCELED);
    drop(owner);
    wait_until(
        &mut session,
        &format!("NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = {owner_pid})"),
    )?;

    testbed.cluster.up()?;
    // The cancelled call has cached no values that the sequence gives to another session.
    let query = "SELECT nextval('numbers')";
    assert_eq!(session.query_value::<i64>(query)?, 2);
    assert_eq!(testbed.connect()?.query_value::<i64>(query)?, 12);
    consume_ids(&mut session, 3 * LOG_INTERVAL)?;
    assert_eq!(testbed.server.count_resets(), 0);
    Ok(())
}

#[test]
fn id_beyond_the_stop_limit_of_the_last_checkpoint_is_not_reused() -> Result<()> {
    let mut testbed = Testbed::start("autovacuum_naptime = 1s\nlog_min_messages = error")?;
    let mut session = testbed.connect()?;
    session.run_statement(PAYMENTS_TABLE)?;
    let stop_limit: i64 = session.query_value(
        "SELECT min(datfrozenxid::text::bigint) + 2147483647 - 3000000 FROM pg_database",
    )?;
    testbed.server.stop()?;
    let directory = testbed.server.get_data_directory();
    let next_id = stop_limit - 1000;
    let mut reset = create_command("pg_resetwal");
    run_command(reset.args(["-x", &next_id.to_string()]).arg(&directory))?;
    let segment = directory.join(format!("pg_xact/{:04X}", next_id >> 20));
    fs::write(&segment, vec![0; 1 << 18])?;
    fs::set_permissions(&segment, Permissions::from_mode(0o666))?;
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    wait_until(
        &mut session,
        "(SELECT max(age(datfrozenxid)) < 1e9 FROM pg_database)",
    )?;
    // This also passes the ID at which a skip ends with the old stop limit.
    retry_until_ok(|| consume_ids(&mut session, 9 * LOG_INTERVAL))?;
    let lost_id = begin_payment(&mut session)?;
    testbed.server.kill_and_restart()?;
    assert_aborted(&mut testbed.connect()?, lost_id)
}

#[test]
fn standby_skips_no_subtransaction_of_a_prepared_transaction() -> Result<()> {
    let mut testbed = Testbed::start("autovacuum = off")?;
    let mut primary = testbed.connect()?;
    primary.run_script(&format!(
        "{PAYMENTS_TABLE}; CREATE UNLOGGED TABLE scratch (id int)"
    ))?;
    let standby = testbed.start_standby("standby", "")?;
    primary.run_script("BEGIN; INSERT INTO payments VALUES (1); SAVEPOINT first")?;
    let id = primary.query_value("INSERT INTO scratch VALUES (1) RETURNING xmin::text::bigint")?;
    primary.run_statement("PREPARE TRANSACTION 'pending'")?;
    testbed.server.kill_and_restart()?;
    let mut primary = testbed.connect()?;
    for (statement, expected) in [
        ("INSERT INTO payments VALUES (2)", "in progress"),
        ("COMMIT PREPARED 'pending'", "committed"),
    ] {
        primary.run_statement(statement)?;
        let mut session = standby.wait_for_replay(&mut primary)?;
        assert_eq!(get_status(&mut session, id)?, expected);
    }
    Ok(())
}

#[test]
fn failed_recoveries_skip_ids_once() -> Result<()> {
    let mut testbed = Testbed::start("autovacuum = off")?;
    let mut client = testbed.connect()?;
    client.run_statement(PAYMENTS_TABLE)?;
    let lost_id = begin_payment(&mut client)?;
    // Each checkpoint ends with a PANIC, also at the end of a recovery.
    let directory = testbed.server.get_data_directory().join("pg_logical");
    fs::set_permissions(&directory, Permissions::from_mode(0o500))?;
    assert!(testbed.connect()?.run_statement("CHECKPOINT").is_err());
    retry_until_ok(|| {
        ensure!(testbed.server.count_resets() > 3, "too few resets");
        Ok(())
    })?;
    fs::set_permissions(&directory, Permissions::from_mode(0o700))?;
    testbed.server.wait_until_ready()?;
    let mut session = testbed.connect()?;
    let first_id: i64 = session.query_value("SELECT txid_current()")?;
    assert!(first_id <= lost_id + 1 + 2 * LOG_INTERVAL, "ID {first_id}");
    assert_aborted(&mut session, lost_id)?;

    // A run that has accepted writes is skipped again.
    let lost_id = begin_payment(&mut session)?;
    testbed.server.kill_and_restart()?;
    assert_aborted(&mut testbed.connect()?, lost_id)
}

#[test]
fn wait_for_an_id_blocks_no_read() -> Result<()> {
    let testbed = Testbed::start("autovacuum = off")?;
    let mut session = testbed.connect()?;
    session.run_script(
        "CREATE TABLE accounts AS SELECT generate_series(1, 10) id; CREATE SEQUENCE numbers; CHECKPOINT",
    )?;
    testbed.begin_outage()?;
    exhaust_ids(&testbed, &mut session)?;
    session.run_statement("SET statement_timeout = '60s'")?;
    for statement in [
        "SELECT FROM accounts WHERE id = 1 FOR UPDATE",
        "SELECT nextval('numbers')",
        "SELECT setval('numbers', 5)",
    ] {
        let writer = start_waiting(&testbed, &mut session, statement)?;
        assert_eq!(session.count_rows("accounts, numbers")?, 10);
        cancel_script(&mut session, writer)?;
    }
    Ok(())
}

#[test]
fn snapshot_of_a_standby_slot_omits_skipped_ids() -> Result<()> {
    let mut testbed = Testbed::start("autovacuum = off\nwal_level = logical")?;
    let [mut primary, mut first, mut second] = [(); 3].map(|()| testbed.connect().unwrap());
    primary.run_statement(PAYMENTS_TABLE)?;
    let standby = testbed.start_standby("standby", "")?;
    begin_payment(&mut second)?;
    let mut observer = standby.wait_for_replay(&mut primary)?;
    let creation = (standby.create_client_command("psql"))
        .args(["-XAt", "dbname=postgres replication=database", "-c"])
        .arg("CREATE_REPLICATION_SLOT changes LOGICAL pgoutput (SNAPSHOT 'export')")
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()?;
    wait_until(
        &mut observer,
        "EXISTS (SELECT FROM pg_replication_slots WHERE catalog_xmin IS NOT NULL)",
    )?;
    // The slot needs three snapshots whose transactions began after its creation, and do not overlap.
    begin_payment(&mut first)?;
    second.run_statement("COMMIT")?;
    let log_snapshot =
        "SELECT pg_log_standby_snapshot(); SELECT pg_logical_emit_message(true, '', '')";
    primary.run_script(log_snapshot)?;
    begin_payment(&mut second)?;
    first.run_statement("COMMIT")?;
    primary.run_script(log_snapshot)?;
    begin_payment(&mut primary)?;
    primary.run_statement("PREPARE TRANSACTION 'pending'")?;
    testbed.server.kill_and_restart()?;
    let mut primary = testbed.connect()?;
    primary.run_statement("INSERT INTO payments VALUES (2)")?;
    primary.run_script(log_snapshot)?;
    wait_until(
        &mut observer,
        "NOT EXISTS (SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn IS NULL)",
    )?;
    let output = creation.wait_with_output()?;
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{error}");
    Ok(())
}

/// A page of `pg_commit_ts` can be written before a commit record that a crash then loses.
#[test]
fn aborted_transaction_has_no_commit_timestamp() -> Result<()> {
    const ENTRY_BYTES: usize = 10;
    const ENTRIES_PER_PAGE: usize = 8192 / ENTRY_BYTES;
    let get_offset = |id: i64| {
        id as usize / ENTRIES_PER_PAGE * 8192 + id as usize % ENTRIES_PER_PAGE * ENTRY_BYTES
    };
    let mut testbed = Testbed::start("autovacuum = off\ntrack_commit_timestamp = on")?;
    let mut session = testbed.connect()?;
    session.run_statement("BEGIN")?;
    let aborted_id: i64 = session.query_value("SELECT txid_current()")?;
    session.run_statement("ROLLBACK")?;
    let committed_id: i64 = session.query_value("SELECT txid_current()")?;
    testbed.server.stop()?;
    let path = (testbed.server.get_data_directory()).join("pg_commit_ts/0000");
    let (mut bytes, offset) = (fs::read(&path)?, get_offset(committed_id));
    bytes.copy_within(offset..offset + ENTRY_BYTES, get_offset(aborted_id));
    fs::write(&path, bytes)?;
    testbed.server.start()?;

    let mut session = testbed.connect()?;
    for (id, expected_count) in [(committed_id, 2), (aborted_id, 0)] {
        let count: i32 = session.query_value(&format!(
            "SELECT num_nonnulls(pg_xact_commit_timestamp('{id}'), (pg_xact_commit_timestamp_origin('{id}')).timestamp)"
        ))?;
        assert_eq!(count, expected_count, "transaction {id}");
    }
    Ok(())
}
