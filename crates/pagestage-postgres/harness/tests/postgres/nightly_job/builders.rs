//! The job's use of a pool of builders.

use pagestage_fault::{Action, ArmedFault, Rule};
use pagestage_postgres_harness::Builder;

use super::*;

/// Starts a job with one local slot, and a builder with two slots that pause. Returns when the
/// builder has the two largest indexes that it can build, and the server has built all others.
fn start_paused_run() -> Result<(Testbed, Builder, ArmedFault, Job)> {
    let testbed =
        Testbed::start("pagestage.build_location = auto\npagestage.min_builder_table_size = 16kB")?;
    let mut session = testbed.connect()?;
    for (name, row_count) in [
        ("first", 9000),
        ("second", 6000),
        ("third", 3000),
        ("tiny", 1),
    ] {
        create_table(&mut session, name, row_count, None)?;
    }
    session.run_script("SET default_tablespace = pg_default")?;
    create_table(&mut session, "local", 12000, None)?;
    let builder = testbed.start_builder("first", &["--jobs", "2"])?;
    wait_until(
        &mut session,
        "count(*) = 2 FROM pagestage_builders WHERE is_free",
    )?;
    let pause =
        (builder.get_faults()?).arm_point("builder.job.restored", Rule::always(Action::Pause))?;
    let job = Job::start(&testbed.server, &["--jobs", "1"])?;
    job.wait_for_message("3 of 5 indexes done, 2 running")?;
    wait_until(
        &mut session,
        "count(*) = 2 FROM pagestage_builders WHERE NOT is_free",
    )?;
    Ok((testbed, builder, pause, job))
}

#[test]
fn builders_take_the_largest_indexes_beside_the_local_jobs() -> Result<()> {
    let (testbed, builder, pause, job) = start_paused_run()?;
    drop(pause);
    let result = job.wait_for_exit(0)?;
    assert_eq!(
        result.list_values("location"),
        json!(["local", "builder", "builder", "local", "local"])
    );
    assert_eq!(result.count_concurrent_builds(), 3);
    assert_eq!(builder.count_builds(&testbed.server.read_log()), 2);
    testbed.check_consistency()
}

#[test]
fn server_builds_the_indexes_after_the_last_builder_is_lost() -> Result<()> {
    let (testbed, mut builder, pause, job) = start_paused_run()?;
    send_signal(builder.get_pid()?, Signal::SIGTERM)?;
    drop(pause);
    builder.wait_for_exit()?;
    let result = job.wait_for_exit(0)?;
    assert_eq!(
        result.list_values("location"),
        json!(["local", "local", "local", "local", "local"])
    );
    assert_eq!(result.list_values("attempt_count"), json!([1, 2, 2, 1, 1]));
    testbed.check_consistency()
}

#[test]
fn index_that_the_builders_fail_to_build_waits_for_a_job_slot() -> Result<()> {
    let testbed =
        Testbed::start("pagestage.build_location = auto\npagestage.min_builder_table_size = 16kB")?;
    let mut session = testbed.connect()?;
    session.run_statement(CREATE_GATE)?;
    create_table(&mut session, "large", 9000, None)?;
    create_table(&mut session, "tiny", 1, Some(1))?;
    let builder = testbed.start_builder("first", &[])?;
    let _crash =
        (builder.get_faults()?).arm_point("postgres.job.connected", Rule::always(Action::Kill))?;
    session.run_statement("SELECT pg_advisory_lock(1)")?;
    let job = Job::start(&testbed.server, &["--jobs", "1", "--retries", "0"])?;
    job.wait_for_message("no builder has built the index")?;
    session.run_statement("SELECT pg_advisory_unlock(1)")?;
    let result = job.wait_for_exit(0)?;
    assert_eq!(result.list_values("location"), json!(["local", "local"]));
    assert_eq!(result.list_values("attempt_count"), json!([2, 1]));
    testbed.check_consistency()
}
