//! A subscriber changes no slot of its publisher while the store lacks the WAL that precedes that.

use nix::sys::signal::Signal;
use pagestage_postgres_harness::send_signal;

use super::outages::wait_for_event;
use super::unstored_wal::{LOCAL_TABLE, expect_wait, start_waiting};
use super::*;

const WORKER: &str = "backend_type = 'logical replication tablesync worker'";

/// Returns a subscriber without a subscription, its publisher, and the statement that subscribes.
fn start_with_publisher() -> Result<(Testbed, Server, String)> {
    let testbed = Testbed::start("autovacuum = off")?;
    let mut publisher = Server::initialize(testbed.directory.get_path().join("publisher"))?;
    publisher.append_settings("wal_level = logical")?;
    publisher.start()?;
    publisher.connect()?.run_script(&format!(
        "{LOCAL_TABLE}; INSERT INTO local VALUES (1); CREATE PUBLICATION changes FOR TABLE local"
    ))?;
    testbed.connect()?.run_statement(LOCAL_TABLE)?;
    let statement = format!(
        "CREATE SUBSCRIPTION changes CONNECTION 'host={} user=postgres' PUBLICATION changes",
        publisher.get_directory().display()
    );
    Ok((testbed, publisher, statement))
}

fn restore_after_outage(testbed: &mut Testbed) -> Result<Session> {
    testbed.server.kill()?;
    testbed.cluster.up()?;
    testbed.replace_files()?;
    testbed.server.start()?;
    testbed.connect()
}

fn wait_for_synchronization(session: &mut Session, publisher: &Server) -> Result<()> {
    let mut source = publisher.connect()?;
    source.run_statement("INSERT INTO local SELECT max(id) + 1 FROM local")?;
    let row_count = source.count_rows("local")?;
    wait_until(session, &format!("count(*) = {row_count} FROM local"))?;
    wait_until(session, "srsubstate = 'r' FROM pg_subscription_rel")?;
    wait_until(&mut source, "count(*) = 1 FROM pg_replication_slots")
}

#[test]
fn table_synchronization_in_an_outage_continues_after_a_restore() -> Result<()> {
    let (mut testbed, publisher, statement) = start_with_publisher()?;
    let (mut session, mut locker) = (testbed.connect()?, testbed.connect()?);
    // The lock stops the worker before its copy. The paused apply worker stops it after the copy.
    locker.run_script("BEGIN; LOCK local IN SHARE MODE")?;
    session.run_statement(&statement)?;
    wait_for_event(&mut session, WORKER, "relation")?;
    let apply_pid = testbed.server.find_process("apply worker")?;
    send_signal(apply_pid, Signal::SIGSTOP)?;
    locker.run_statement("ROLLBACK")?;
    wait_for_event(&mut session, WORKER, "LogicalSyncStateChange")?;
    session.run_statement("SELECT pg_logical_emit_message(true, '', '')")?;

    testbed.begin_outage()?;
    send_signal(apply_pid, Signal::SIGCONT)?;
    let mut source = publisher.connect()?;
    expect_wait(&mut session, WORKER, || {
        source.count_rows("pg_replication_slots").unwrap() < 2
    })?;
    wait_for_synchronization(&mut restore_after_outage(&mut testbed)?, &publisher)
}

#[test]
fn subscription_commands_in_an_outage_can_be_repeated_after_a_restore() -> Result<()> {
    let (mut testbed, publisher, statement) = start_with_publisher()?;
    for statement in [&statement, "DROP SUBSCRIPTION changes"] {
        let mut session = testbed.connect()?;
        testbed.begin_outage()?;
        let command = start_waiting(&testbed, &mut session, statement)?;
        let mut session = restore_after_outage(&mut testbed)?;
        assert!(command.join().is_err());
        session.run_statement(statement)?;
        if statement.starts_with("CREATE") {
            wait_for_synchronization(&mut session, &publisher)?;
        }
    }
    assert_eq!(publisher.connect()?.count_rows("pg_replication_slots")?, 0);
    Ok(())
}

#[test]
fn change_of_failover_waits_for_the_store() -> Result<()> {
    const FAILOVER_SLOTS: &str = "pg_replication_slots WHERE failover";
    let (testbed, publisher, statement) = start_with_publisher()?;
    let (mut session, mut source) = (testbed.connect()?, publisher.connect()?);
    session.run_statement(&format!("{statement} WITH (enabled = off)"))?;
    testbed.begin_outage()?;
    let statement = "ALTER SUBSCRIPTION changes SET (failover = on)";
    let command = start_waiting(&testbed, &mut session, statement)?;
    assert_eq!(source.count_rows(FAILOVER_SLOTS)?, 0);
    testbed.cluster.up()?;
    command.join()?;
    assert_eq!(source.count_rows(FAILOVER_SLOTS)?, 1);
    Ok(())
}

#[test]
fn refresh_drops_the_slot_of_a_synchronization_only_after_the_outage() -> Result<()> {
    const SLOTS: &str = "pg_replication_slots WHERE slot_name LIKE 'pg%sync%'";
    let (testbed, publisher, statement) = start_with_publisher()?;
    let (mut session, mut source) = (testbed.connect()?, publisher.connect()?);
    // The lock stops the worker in its copy, after it has created its slot.
    let mut locker = testbed.connect()?;
    session.run_statement(
        "CREATE FUNCTION wait_for_lock() RETURNS trigger LANGUAGE plpgsql
         AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NEW; END'",
    )?;
    session.run_script(
        "CREATE TRIGGER delay BEFORE INSERT ON local FOR EACH ROW EXECUTE FUNCTION wait_for_lock();
         ALTER TABLE local ENABLE ALWAYS TRIGGER delay",
    )?;
    locker.run_statement("SELECT pg_advisory_lock(1)")?;
    session.run_statement(&statement)?;
    wait_for_event(&mut session, WORKER, "advisory")?;
    source.run_statement("ALTER PUBLICATION changes DROP TABLE local")?;
    testbed.begin_outage()?;
    let statement = "ALTER SUBSCRIPTION changes REFRESH PUBLICATION";
    let command = start_waiting(&testbed, &mut session, statement)?;
    assert_eq!(source.count_rows(SLOTS)?, 1);
    testbed.cluster.up()?;
    command.join()?;
    assert_eq!(source.count_rows(SLOTS)?, 0);
    Ok(())
}

#[test]
fn synchronization_creates_its_slot_only_after_the_outage() -> Result<()> {
    let (mut testbed, publisher, statement) = start_with_publisher()?;
    let (mut session, mut source) = (testbed.connect()?, publisher.connect()?);
    session.run_statement(&format!("{statement} WITH (enabled = off)"))?;
    // The lock stops the worker before it records its state.
    let mut locker = testbed.connect()?;
    locker.run_script("BEGIN; LOCK pg_subscription_rel IN SHARE MODE")?;
    session.run_statement("ALTER SUBSCRIPTION changes ENABLE")?;
    wait_for_event(&mut session, WORKER, "relation")?;
    testbed.begin_outage()?;
    locker.run_statement("ROLLBACK")?;
    expect_wait(&mut session, WORKER, || {
        source.count_rows("pg_replication_slots").unwrap() > 1
    })?;
    wait_for_synchronization(&mut restore_after_outage(&mut testbed)?, &publisher)
}
