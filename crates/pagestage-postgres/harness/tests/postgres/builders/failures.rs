//! A failed job costs a retry, and a failed statement leaves nothing behind (B4, B6, B7).

use nix::sys::signal::Signal;
use pagestage_cluster::Node;
use pagestage_fault::Rule;
use pagestage_postgres_harness::kill_run::{KillOptions, run_kills};
use pagestage_postgres_harness::send_signal;
use pagestage_proto::StoreNodeId;
use pagestage_transport::{Direction, get_partition_point};

use super::*;

/// Only the tests that wait for it have a short timeout. A slow machine then causes more retries.
const SHORT_TIMEOUT: &str = "pagestage.builder_timeout = 4s";

/// Waits until the store has no extent of an aborted build (P2).
fn wait_for_reclamation(testbed: &Testbed, session: &mut Session) -> Result<()> {
    wait_until(session, "NOT EXISTS (SELECT FROM pagestage_builds)")?;
    let query = "SELECT build_id FROM pagestage_build_history WHERE outcome = 'aborted'";
    let aborted_builds = retry_until_ok(|| {
        let builds: Vec<String> = session.query_column(query)?;
        ensure!(!builds.is_empty(), "expected an aborted build");
        Ok(builds)
    })?;
    retry_until_ok(|| {
        for build in &aborted_builds {
            let paths = list_extent_files(testbed, build)?;
            ensure!(paths.is_empty(), "extents remain: {paths}");
        }
        Ok(())
    })
}

fn list_extent_files(testbed: &Testbed, build_id: &str) -> Result<String> {
    let mut command = std::process::Command::new("find");
    command.arg(testbed.cluster.get_directory());
    run_command(command.args([
        "-ignore_readdir_race",
        "-name",
        &format!("{build_id}[!0-9]*"),
    ]))
}

/// Runs `cause_failure` while `first` is paused at `point`, and checks that `second` takes over.
fn check_retry(
    settings: &str,
    point: &str,
    expected_cause: &str,
    cause_failure: impl FnOnce(&mut Builder, u32) -> Result<()>,
) -> Result<Builder> {
    let (testbed, mut session, mut first) = start_with_builder(settings)?;
    let (build, pause) = start_paused_job(&testbed, &first, CREATION, point)?;
    let second = testbed.start_builder("second", &[])?;
    cause_failure(&mut first, pause.wait_for_hit(TIMEOUT)?)?;
    drop(pause);
    build.join()?;
    let log = testbed.server.read_log();
    let expected =
        format!("builder \"first\" has not built index \"items_name\": {expected_cause}");
    assert!(
        log.contains(&expected),
        "{}",
        testbed.server.read_log_tail()
    );
    assert_eq!(
        second.count_builds(&log),
        1,
        "{}",
        testbed.server.read_log_tail()
    );
    check_index(&mut session)?;
    wait_for_reclamation(&testbed, &mut session)?;
    testbed.check_consistency()?;
    if first.get_pid().is_err() {
        first.wait_for_servers_to_exit()?;
        first.spawn()?;
    }
    first.signal_all_processes(Signal::SIGCONT)?;
    first.wait_until_listed(&mut session)?;
    first.wait_for_cleanup().map(|()| first)
}

#[test]
fn killed_builder_is_replaced_and_its_next_start_deletes_its_files() -> Result<()> {
    let point = "upload.extent.stored";
    check_retry(SHORT_TIMEOUT, point, "it has been silent", |builder, _| {
        builder.kill()
    })
    .map(drop)
}

#[test]
fn paused_builder_is_replaced_and_cleans_up_when_it_continues() -> Result<()> {
    let pause = |builder: &mut Builder, _| builder.signal_all_processes(Signal::SIGSTOP);
    check_retry(
        SHORT_TIMEOUT,
        "upload.extent.granted",
        "it has been silent",
        pause,
    )
    .map(drop)
}

#[test]
fn builder_whose_worker_alone_is_paused_is_replaced() -> Result<()> {
    let pause = |_: &mut Builder, pid| send_signal(pid, Signal::SIGSTOP);
    check_retry(
        SHORT_TIMEOUT,
        "postgres.job.pages_written",
        "it has been silent",
        pause,
    )
    .map(drop)
}

#[test]
fn crashed_server_and_stopped_builder_are_replaced_without_a_timeout() -> Result<()> {
    let (settings, point) = (
        "pagestage.builder_timeout = 1h",
        "postgres.job.pages_written",
    );
    check_retry(settings, point, "its server has exited", |_, pid| {
        send_signal(pid, Signal::SIGKILL)
    })?;
    check_retry(settings, point, "the builder is stopping", |builder, _| {
        builder.stop()
    })
    .map(drop)
}

#[test]
fn build_runs_locally_after_its_builder_is_cut_off() -> Result<()> {
    let settings = format!("{SHORT_TIMEOUT}\npagestage.build_location = auto");
    let (testbed, mut session, builder) = start_with_builder(&settings)?;
    let (build, pause) = start_paused_job(&testbed, &builder, CREATION, "upload.extent.stored")?;
    let drop_traffic = |node| {
        let point = get_partition_point(Direction::Send, Some(StoreNodeId(node)));
        anyhow::Ok(
            builder
                .get_faults()?
                .arm_point(&point, Rule::always(Action::Trigger))?,
        )
    };
    let partition = [drop_traffic(0)?, drop_traffic(1)?, drop_traffic(2)?];
    drop(pause);
    build.join()?;
    assert_eq!(builder.count_builds(&testbed.server.read_log()), 0);
    assert!(session.get_statistic("staged_page_writes")? > 0);
    drop(partition);
    builder.wait_for_cleanup()?;
    wait_for_reclamation(&testbed, &mut session)?;
    check_index(&mut session)
}

#[test]
fn builder_whose_disk_hangs_fails_its_job_and_leaves_the_pool() -> Result<()> {
    let (testbed, mut session) =
        start_with_items(&format!("{SETTINGS}\npagestage.build_location = auto"))?;
    let builder = testbed.start_builder("first", &["--disk-timeout", "10s"])?;
    let (build, pause) =
        start_paused_job(&testbed, &builder, CREATION, "postgres.job.pages_written")?;
    let hang = builder.arm_point("builder.disk.probe", Action::Pause)?;
    wait_until(&mut session, "count(*) = 0 FROM pagestage_builders")?;
    build.join()?;
    let expected = "its disk has not completed a write within 10s";
    assert!(testbed.server.read_log().contains(expected));
    drop((hang, pause));
    builder.wait_until_listed(&mut session)?;
    builder.wait_for_cleanup()?;
    check_index(&mut session)
}

#[test]
fn build_runs_locally_after_three_builders_lack_space() -> Result<()> {
    let (testbed, mut session) =
        start_with_items(&format!("{SETTINGS}\nmaintenance_work_mem = 1MB"))?;
    session.run_statement("CHECKPOINT")?;
    let builders = [
        testbed.start_builder("overlay", &["--setting", "pagestage.overlay_size=1MB"])?,
        testbed.start_builder("sort", &["--setting", "temp_file_limit=64kB"])?,
    ];
    session.run_statement(CREATION)?;
    let log = testbed.server.read_log();
    assert_eq!(log.matches("has not built").count(), 3, "{log}");
    for (name, cause) in [("overlay", "overlay"), ("sort", "temp_file_limit")] {
        let prefix = format!("builder \"{name}\" has not built");
        let mut causes = log
            .lines()
            .filter_map(|line| Some(line.split_once(&prefix)?.1));
        assert!(causes.any(|text| text.contains(cause)), "{log}");
    }
    builders.iter().try_for_each(Builder::wait_for_cleanup)?;
    check_index(&mut session)?;
    testbed.check_consistency()
}

#[test]
fn cancel_termination_and_abort_leave_nothing_on_the_builder_or_in_the_store() -> Result<()> {
    let (testbed, mut session, builder) = start_with_builder("")?;
    for (point, function) in [
        ("builder.job.restored", Some("pg_cancel_backend")),
        ("postgres.job.pages_written", Some("pg_terminate_backend")),
        ("upload.extent.stored", Some("pg_cancel_backend")),
        ("upload.extent.stored", None),
    ] {
        let (build, pause) = start_paused_job(&testbed, &builder, CREATION, point)?;
        let build_id: String = session.query_value("SELECT build_id FROM pagestage_builds")?;
        if point.starts_with("upload") {
            assert_ne!(list_extent_files(&testbed, &build_id)?, "");
        }
        match function {
            Some(function) => {
                session.run_statement(&format!("SELECT {function}({})", build.pid))?
            }
            None => drop(run_build_command(&testbed, &["abort", &build_id])?),
        }
        assert!(build.join().is_err());
        drop(pause);
        builder.wait_for_cleanup()?;
        wait_for_reclamation(&testbed, &mut session)?;
        session.run_statement("DROP INDEX items_name")?;
    }
    session.run_statement(CREATION)?;
    assert_eq!(builder.count_builds(&testbed.server.read_log()), 1);
    testbed.check_consistency()
}

#[test]
fn crash_and_failover_of_the_primary_leave_nothing_and_the_successor_uses_the_builder() -> Result<()>
{
    let (mut testbed, _, builder) = start_with_builder("")?;
    for is_failover in [false, true] {
        let standby = (is_failover.then(|| testbed.start_standby("standby", ""))).transpose()?;
        let pause = testbed.arm_point("postgres.job.prepared", Action::Pause)?;
        let build = BackgroundScript::start(&testbed, CREATION)?;
        pause.wait_for_hit(TIMEOUT)?;
        match standby {
            None => testbed.server.kill_and_restart()?,
            Some(standby) => {
                standby.promote()?;
                drop(pause);
                std::mem::replace(&mut testbed.server, standby).wait_for_refusal()?;
            }
        }
        assert!(build.join().is_err());
        builder.wait_for_cleanup()?;
        let mut session = testbed.connect()?;
        wait_for_reclamation(&testbed, &mut session)?;
        session.run_script(&format!("DROP INDEX items_name; {CREATION}"))?;
        assert_eq!(builder.count_builds(&testbed.server.read_log()), 1);
        check_index(&mut session)?;
        session.run_statement("DROP INDEX items_name")?;
    }
    Ok(())
}

#[test]
fn job_outlasts_an_election_and_an_outage_of_the_store() -> Result<()> {
    let (testbed, mut session, builder) = start_with_builder("")?;
    let upload_pause = builder.arm_point("upload.extent.granted", Action::Pause)?;
    let (build, pause) =
        start_paused_job(&testbed, &builder, CREATION, "postgres.job.replay_paused")?;
    testbed.cluster.kill_all_nodes()?;
    drop(pause);
    testbed.cluster.up()?;
    upload_pause.wait_for_hit(TIMEOUT)?;
    let leader = testbed.cluster.create_client()?.find_leader(DATABASE)?;
    testbed.cluster.kill_node(Node::Store(leader.0 as usize))?;
    drop(upload_pause);
    build.join()?;
    let log = testbed.server.read_log();
    assert!(
        !log.contains("has not built"),
        "{}",
        testbed.server.read_log_tail()
    );
    assert_eq!(builder.count_builds(&log), 1);
    check_index(&mut session)
}

#[test]
fn lost_extent_is_uploaded_again_without_a_second_build() -> Result<()> {
    let (testbed, mut session, builder) = start_with_builder("")?;
    let loss = builder.arm_point("upload.extent.withhold", Action::Trigger)?;
    session.run_statement(CREATION)?;
    assert_eq!(loss.count_hits(), 1);
    assert_eq!(builder.read_log().matches("a job begins").count(), 1);
    assert_eq!(builder.count_builds(&testbed.server.read_log()), 1);
    check_index(&mut session)
}

#[test]
fn index_outlasts_checkpoints_that_the_builder_replays() -> Result<()> {
    let (testbed, mut session, builder) = start_with_builder("pagestage.validation = log")?;
    let round_pause =
        builder.arm_point("postgres.job.round_paused", Action::Delay(TIMEOUT / 120))?;
    let (build, pause) =
        start_paused_job(&testbed, &builder, CREATION, "postgres.job.pages_written")?;
    // The builder's base then passes the position at which it has written the index's pages.
    session.run_script(
        "UPDATE items SET name = name || 'x' WHERE id % 10 = 0; CHECKPOINT; CHECKPOINT",
    )?;
    drop(pause);
    build.join()?;
    assert_eq!(round_pause.count_hits(), 1);
    assert_eq!(builder.count_builds(&testbed.server.read_log()), 1);
    check_index(&mut session)
}

#[test]
fn transaction_with_many_subtransactions_delays_a_build_only_for_the_timeout() -> Result<()> {
    let settings = format!("{SHORT_TIMEOUT}\npagestage.build_location = auto");
    let (testbed, mut session, _builder) = start_with_builder(&settings)?;
    let mut batch = testbed.connect()?;
    batch.run_script("CREATE TABLE others (id int); BEGIN")?;
    batch.run_statement(&"SAVEPOINT s; INSERT INTO others VALUES (1);".repeat(100))?;
    // The next base copy has no record from before the overflow.
    let query = "SELECT value FROM pagestage_statistics WHERE name = 'restore_wal_bytes'";
    session.run_statement("SELECT pg_logical_emit_message(true, '', repeat('x', 1 << 20)) FROM generate_series(1, 64)")?;
    retry_until_ok(|| {
        session.run_statement("CHECKPOINT")?;
        ensure!(
            session.query_value::<i64>(query)? < 1 << 20,
            "expected a new base copy"
        );
        Ok(())
    })?;
    session.run_statement(CREATION)?;
    let expected = "transactions with more than 64 subtransactions have been running";
    assert!(
        testbed.server.read_log().contains(expected),
        "{}",
        testbed.server.read_log_tail()
    );
    check_index(&mut session)
}

#[test]
fn kill_run_with_builders_finds_no_violation() -> Result<()> {
    run_kills(&KillOptions {
        kills: 8,
        seed: 1,
        builders: true,
    })
}

#[test]
fn index_that_exceeds_the_quota_is_not_uploaded() -> Result<()> {
    let (testbed, mut session, builder) = start_with_builder("")?;
    let upload = builder.arm_point("upload.extent.granted", Action::Trigger)?;
    let (build, pause) =
        start_paused_job(&testbed, &builder, CREATION, "postgres.job.pages_written")?;
    let mut client = testbed.cluster.create_client()?;
    client.set_quota(DATABASE, Some(0))?;
    full_store::wait_for_refusal(&mut session)?;
    drop(pause);
    assert_eq!(build.join_error()?, SqlState::DISK_FULL);
    assert_eq!(upload.count_hits(), 0, "the builder has uploaded extents");
    builder.wait_for_cleanup()?;

    // An index that fits is uploaded.
    session.run_statement("DROP INDEX items_name")?;
    client.set_quota(DATABASE, Some(1 << 30))?;
    retry_until_ok(|| session.run_statement(full_store::EMPTY_INSERTION))?;
    session.run_statement(CREATION)?;
    assert_eq!(
        (
            upload.count_hits(),
            builder.count_builds(&testbed.server.read_log())
        ),
        (1, 1)
    );
    check_index(&mut session)
}
