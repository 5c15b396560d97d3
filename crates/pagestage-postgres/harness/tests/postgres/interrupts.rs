//! Each source of interrupts ends each wait for the store, with the server's own error.

use std::process::Stdio;

use pagestage_fault::Action;
use pagestage_postgres_harness::create_command;
use pagestage_proto::BuildControl;

use super::*;

/// The publish of this index lasts for hours at [`RATE_CAP`].
const SLOW_BUILD: &str = "CREATE INDEX ON items (name, id)";
const RATE_CAP: &str = "pagestage.publish_rate_cap = 1kB";

fn start_with_slow_publish() -> Result<(Testbed, Session)> {
    let (testbed, mut session) = start_with_items(RATE_CAP)?;
    session.run_statement(&format_insert("items", 1, 5 * ITEM_COUNT))?;
    Ok((testbed, session))
}

/// Ends `statement`, which waits once the SQL expression `is_waiting` is true, by each interrupt.
pub fn check_interrupts(
    testbed: &Testbed,
    session: &mut Session,
    statement: &str,
    is_waiting: &str,
) -> Result<()> {
    let wait_for_exit = |session: &mut Session, pid: i32| {
        let condition = format!("NOT EXISTS (SELECT FROM pg_stat_get_activity({pid}))");
        wait_until(session, &condition)
    };
    for (function, expected) in [
        ("pg_cancel_backend", SqlState::QUERY_CANCELED),
        ("pg_terminate_backend", SqlState::ADMIN_SHUTDOWN),
    ] {
        let script = BackgroundScript::start(testbed, statement)?;
        let pid = script.pid;
        wait_until(session, is_waiting)?;
        session.run_statement(&format!("SELECT {function}({pid})"))?;
        assert_eq!(script.join_error()?, expected, "{function}");
        wait_for_exit(session, pid)?;
    }
    for (setting, expected) in [
        ("statement_timeout", "57014"),
        ("transaction_timeout", "25P04"),
    ] {
        let script = format!("SET {setting} = '3s'; {statement}");
        let script = BackgroundScript::start(testbed, &script)?;
        let pid = script.pid;
        assert_eq!(script.join_error()?.code(), expected, "{setting}");
        wait_for_exit(session, pid)?;
    }

    let mut client = create_command("psql")
        .arg("--host")
        .arg(testbed.server.get_directory())
        .args(["--username=postgres", "--command", statement])
        .env("PGOPTIONS", "-c client_connection_check_interval=100ms")
        .env("PGAPPNAME", "killed")
        .stdout(Stdio::null())
        .spawn()?;
    let result = wait_until(session, is_waiting).and_then(|()| {
        session.query_value("SELECT pid FROM pg_stat_activity WHERE application_name = 'killed' AND leader_pid IS NULL")
    });
    client.kill()?;
    client.wait()?;
    wait_for_exit(session, result?)?;
    assert_eq!(testbed.server.count_resets(), 0);
    Ok(())
}

#[test]
fn every_interrupt_ends_a_publish() -> Result<()> {
    let (testbed, mut session) = start_with_slow_publish()?;
    let is_waiting = "EXISTS (SELECT FROM pagestage_builds JOIN pg_stat_activity USING (pid)
                      WHERE wait_reason = 'rate cap' AND wait_event = 'PagestagePublish')";
    check_interrupts(&testbed, &mut session, SLOW_BUILD, is_waiting)?;
    assert_eq!(session.count_rows("pagestage_builds")?, 0);
    testbed.check_consistency()
}

#[test]
fn every_interrupt_ends_a_read_during_an_outage() -> Result<()> {
    let (testbed, mut session) = start_with_items("pagestage.page_cache_size = 0")?;
    session.run_statement("CHECKPOINT")?;
    testbed.begin_outage()?;
    let is_waiting = "EXISTS (SELECT FROM pg_stat_activity
                      WHERE wait_event = 'DataFileRead' AND query = 'SELECT sum(id) FROM items')";
    check_interrupts(
        &testbed,
        &mut session,
        "SELECT sum(id) FROM items",
        is_waiting,
    )
}

/// Each call sleeps for longer than the test may run, and touches no page.
const SLOW_FUNCTION: &str = "
    CREATE FUNCTION compute_slowly(key int) RETURNS int LANGUAGE plpgsql IMMUTABLE
    AS 'BEGIN PERFORM pg_sleep(3600); RETURN key; END'";
const IS_COMPUTING: &str = "EXISTS (SELECT FROM pagestage_builds JOIN pg_stat_activity USING (pid)
                            WHERE wait_event = 'PgSleep' AND build_id IS NOT NULL)";

#[test]
fn abort_ends_a_computing_build_and_no_later_statement() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    session.run_statement(SLOW_FUNCTION)?;
    let mut builder = testbed.connect()?;
    let build = thread::spawn(move || {
        let error = builder.expect_error("CREATE INDEX ON items (compute_slowly(id))")?;
        builder.run_script("SELECT pg_sleep(0.5); CREATE INDEX ON items (id)")?;
        anyhow::Ok(error)
    });
    wait_until(&mut session, IS_COMPUTING)?;
    let build_id: String = session.query_value("SELECT build_id FROM pagestage_builds")?;
    (testbed.cluster.create_client()?).control_build(build_id.parse()?, BuildControl::Abort)?;
    retry_until_ok(|| build.is_finished().then_some(()).context("still running"))?;
    let error = build.join().expect("the thread does not panic")?;
    assert_eq!(*error.code(), SqlState::QUERY_CANCELED);
    let expected = format!("pagestage: build {build_id} was aborted");
    assert!(error.message().starts_with(&expected), "{error}");
    testbed.check_consistency()
}

#[test]
fn failed_eviction_ends_a_computing_build_with_its_cause() -> Result<()> {
    let (testbed, mut session) = start_with_items("bgwriter_lru_maxpages = 0")?;
    session.run_script("CREATE TABLE small AS TABLE items LIMIT 1")?;
    session.run_statement(SLOW_FUNCTION)?;
    let statement = "CREATE INDEX ON small USING hash (compute_slowly(id))";
    let build = BackgroundScript::start(&testbed, statement)?;
    wait_until(&mut session, IS_COMPUTING)?;
    let _failure = testbed.arm_point("manager.segment.write", Action::Error(nix::libc::EIO))?;
    session.run_statement("CHECKPOINT")?;
    assert_eq!(build.join_error()?, SqlState::IO_ERROR);
    testbed.check_consistency()
}
