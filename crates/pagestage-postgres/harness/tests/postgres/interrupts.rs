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
    // The Rust client can report the end of a connection instead of its last error.
    let start_client = |options: &str| {
        create_command("psql")
            .arg("--host")
            .arg(testbed.server.get_directory())
            .args(["--username=postgres", "--set=VERBOSITY=sqlstate"])
            .args(["--command", statement])
            .env("PGOPTIONS", options)
            .env("PGAPPNAME", "interrupted")
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
    };
    let backend = "pg_stat_activity WHERE application_name = 'interrupted' AND leader_pid IS NULL";
    let has_exited = format!("NOT EXISTS (SELECT FROM {backend})");
    for (options, function, expected) in [
        ("", Some("pg_cancel_backend"), "ERROR:  57014"),
        ("", Some("pg_terminate_backend"), "FATAL:  57P01"),
        ("-c statement_timeout=3s", None, "ERROR:  57014"),
        ("-c transaction_timeout=3s", None, "FATAL:  25P04"),
    ] {
        let mut client = start_client(options)?;
        if let Some(function) = function {
            wait_until(session, is_waiting)?;
            session.run_statement(&format!("SELECT {function}(pid) FROM {backend}"))?;
        }
        retry_until_ok(|| client.try_wait()?.context("expected the statement to end"))?;
        let errors = String::from_utf8(client.wait_with_output()?.stderr)?;
        let first_error = errors.lines().find(|line| !line.starts_with("WARNING"));
        assert_eq!(first_error, Some(expected), "{options} {function:?}");
        wait_until(session, &has_exited)?;
    }

    let mut client = start_client("-c client_connection_check_interval=100ms")?;
    let result = wait_until(session, is_waiting);
    client.kill()?;
    client.wait()?;
    result.and_then(|()| wait_until(session, &has_exited))?;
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
