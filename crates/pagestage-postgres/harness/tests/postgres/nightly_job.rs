//! `pagestage postgres rebuild` against running servers.

mod builders;
mod connections;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command};

use nix::sys::signal::Signal;
use pagestage_postgres_harness::{create_command, send_signal};
use serde_json::{Value, json};

use super::*;

/// The build of an index on `gated(id, key)` waits while a session holds the advisory lock `key`.
const CREATE_GATE: &str = "
    CREATE FUNCTION gated(id int, key int) RETURNS int IMMUTABLE LANGUAGE sql
    AS 'SELECT id FROM pg_advisory_xact_lock_shared(key)'";
const GATED_BUILDS: &str = "pg_stat_activity WHERE wait_event = 'advisory' AND query ^@ 'REINDEX'";

/// Creates the table `name` with the index NAME_index, whose build waits for the lock `gate`.
fn create_table(
    session: &mut Session,
    name: &str,
    row_count: u32,
    gate: Option<u32>,
) -> Result<()> {
    let column = gate.map_or("id".to_owned(), |key| format!("gated(id, {key})"));
    session.run_script(&format!(
        "CREATE TABLE {name} AS SELECT generate_series(1, {row_count}) AS id;
         CREATE INDEX {name}_index ON {name} ({column})"
    ))
}

/// Starts a server with the tables `large`, `medium` and `small`. The lock 1 is the gate of `medium`.
fn start_with_tables() -> Result<(Testbed, Session)> {
    let testbed = Testbed::start("autovacuum = off")?;
    let mut session = testbed.connect()?;
    session.run_statement(CREATE_GATE)?;
    create_table(&mut session, "small", 10, None)?;
    create_table(&mut session, "large", 6000, None)?;
    create_table(&mut session, "medium", 2000, Some(1))?;
    Ok((testbed, session))
}

fn list_indexes(session: &mut Session, is_valid: bool) -> Result<BTreeMap<String, u32>> {
    let rows = session.query_rows(&format!(
        "SELECT relname::text, oid FROM pg_index JOIN pg_class ON oid = indexrelid
         WHERE oid >= 16384 AND relnamespace <> 'pg_toast'::regnamespace AND indisvalid = {is_valid}"
    ))?;
    Ok(rows.iter().map(|row| (row.get(0), row.get(1))).collect())
}

fn list_invalid_indexes(session: &mut Session) -> Result<Vec<String>> {
    Ok(list_indexes(session, false)?.into_keys().collect())
}

/// Returns the indexes whose OID differs from that in `previous`, and updates `previous`.
fn list_replaced_indexes(
    session: &mut Session,
    previous: &mut BTreeMap<String, u32>,
) -> Result<Vec<String>> {
    let mut previous = std::mem::replace(previous, list_indexes(session, true)?);
    let current = list_indexes(session, true)?;
    previous.retain(|name, oid| current[name] != *oid);
    Ok(previous.into_keys().collect())
}

fn format_conninfo(servers: &[&Server]) -> String {
    let hosts = Vec::from_iter(
        servers
            .iter()
            .map(|server| server.get_directory().to_string_lossy()),
    );
    format!("host={} user=postgres", hosts.join(","))
}

fn create_job_command(conninfo: &str, arguments: &[&str]) -> Command {
    let mut command = create_command("pagestage");
    command.args(["postgres", "rebuild", "--json", "--server", conninfo]);
    command.args(arguments).env_remove("HOME");
    command
}

/// A running job. Dropping it sends SIGKILL.
struct Job {
    process: Child,
    directory: tempfile::TempDir,
}

struct JobResult {
    exit_code: Option<i32>,
    report: Value,
    progress: String,
}

impl Job {
    fn start(server: &Server, arguments: &[&str]) -> Result<Self> {
        Self::spawn(&mut create_job_command(
            &format_conninfo(&[server]),
            arguments,
        ))
    }

    fn spawn(command: &mut Command) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        command.stdout(File::create(directory.path().join("stdout"))?);
        command.stderr(File::create(directory.path().join("stderr"))?);
        let process = command.spawn()?;
        Ok(Self { process, directory })
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn wait_for_message(&self, text: &str) -> Result<()> {
        retry_until_ok(|| {
            let progress = fs::read_to_string(self.get_path("stderr"))?;
            ensure!(progress.contains(text), "expected {text:?} in:\n{progress}");
            Ok(())
        })
    }

    fn wait_for_exit(mut self, expected_code: i32) -> Result<JobResult> {
        let status = retry_until_ok(|| self.process.try_wait()?.context("the job still runs"));
        let progress = fs::read_to_string(self.get_path("stderr"))?;
        let result = JobResult {
            exit_code: status.with_context(|| progress.clone())?.code(),
            report: serde_json::from_slice(&fs::read(self.get_path("stdout"))?)
                .with_context(|| progress.clone())?,
            progress,
        };
        assert_eq!(
            result.exit_code,
            Some(expected_code),
            "{}{}",
            result.progress,
            result.report
        );
        Ok(result)
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

impl JobResult {
    /// Returns `field` of each index of the first server, largest first.
    fn list_values(&self, field: &str) -> Value {
        let indexes = self.report["servers"][0]["indexes"]
            .as_array()
            .expect("an array");
        indexes.iter().map(|index| index[field].clone()).collect()
    }

    /// Returns the greatest number of builds that the progress lines show as running at once.
    fn count_concurrent_builds(&self) -> i32 {
        let counts = self.progress.lines().scan(0, |count, line| {
            *count += i32::from(line.contains(": rebuilding "))
                - i32::from(line.contains(" is rebuilt "));
            Some(*count)
        });
        counts.max().unwrap_or(0)
    }
}

/// Leaves the invalid index NAME_index_ccnew, as another client's failed statement does.
fn leave_invalid_index(testbed: &Testbed, name: &str) -> Result<()> {
    let mut writer = testbed.connect()?;
    writer.run_statement(&format!("BEGIN; LOCK {name} IN ROW EXCLUSIVE MODE"))?;
    let script =
        BackgroundScript::start(testbed, &format!("REINDEX INDEX CONCURRENTLY {name}_index"))?;
    let mut session = testbed.connect()?;
    wait_until(
        &mut session,
        &format!(
            "count(*) = 1 FROM pg_stat_activity WHERE pid = {} AND wait_event = 'virtualxid'",
            script.pid
        ),
    )?;
    session.run_statement(&format!("SELECT pg_cancel_backend({})", script.pid))?;
    script.join_error().map(drop)
}

#[test]
fn each_run_rebuilds_all_indexes_largest_first() -> Result<()> {
    let (testbed, mut session) = start_with_tables()?;
    leave_invalid_index(&testbed, "small")?;
    session.run_script(
        "CREATE TABLE bookings (period int4range, EXCLUDE USING gist (period WITH &&));
         CREATE TEMPORARY TABLE scratch (id int PRIMARY KEY);
         ALTER ROLE postgres SET default_transaction_isolation = serializable",
    )?;
    let mut indexes = list_indexes(&mut session, true)?;
    for _ in 0..2 {
        let result = Job::start(&testbed.server, &["--all", "--jobs", "1"])?.wait_for_exit(0)?;
        assert_eq!(
            list_replaced_indexes(&mut session, &mut indexes)?,
            ["large_index", "medium_index", "small_index"]
        );
        // OIDs are assigned in order.
        assert!(
            ["large_index", "medium_index", "small_index"]
                .map(|name| indexes[name])
                .is_sorted()
        );
        assert_eq!(
            result.list_values("outcome"),
            json!(["rebuilt", "rebuilt", "rebuilt", "skipped", "skipped"])
        );
        assert_eq!(
            (result.count_concurrent_builds(), &result.report["outcome"]),
            (1, &json!("complete"))
        );
        assert!(
            result.progress.contains("3 of 5 indexes done, 0 running")
                || result.progress.contains("3 of 5 indexes done, 1 running")
        );
    }
    assert_eq!(list_invalid_indexes(&mut session)?, ["small_index_ccnew"]);
    assert_eq!(session.count_rows("pg_largeobject_metadata")?, 0);
    session.run_script("DROP INDEX small_index_ccnew; DROP TABLE scratch")?;
    testbed.check_consistency()
}

#[test]
fn names_select_partitions_and_stay_text() -> Result<()> {
    let (testbed, mut session) = start_with_tables()?;
    session.run_statement(
        r#"CREATE SCHEMA "my maps";
           CREATE TABLE "my maps"."it's ""big""" (id int) PARTITION BY RANGE (id);
           CREATE TABLE low PARTITION OF "my maps"."it's ""big""" DEFAULT PARTITION BY HASH (id);
           CREATE TABLE "Low 0" PARTITION OF low FOR VALUES WITH (MODULUS 1, REMAINDER 0);
           CREATE TABLE "x""; DROP TABLE small; --" PARTITION OF "my maps"."it's ""big""" FOR VALUES FROM (5) TO (9);
           CREATE INDEX "Parent index" ON "my maps"."it's ""big""" (id);
           CREATE TABLE heir () INHERITS (small); CREATE INDEX ON heir (id)"#,
    )?;
    let mut indexes = list_indexes(&mut session, true)?;
    let partitions = ["Low 0_id_idx", "x\"; DROP TABLE small; --_id_idx"];
    for (arguments, expected) in [
        (
            &["--table", r#""my maps"."it's ""big""""#][..],
            &partitions[..],
        ),
        (
            &["--index", r#""my maps"."Parent index""#, "\"Low 0_id_idx\""],
            &partitions,
        ),
        (
            &["--table", "Low 0", "--table", "SMALL"],
            &["Low 0_id_idx", "small_index"],
        ),
    ] {
        Job::start(&testbed.server, arguments)?.wait_for_exit(0)?;
        assert_eq!(list_replaced_indexes(&mut session, &mut indexes)?, expected);
    }
    let arguments = [
        "--table",
        "missing",
        "large_index",
        "pg_class",
        "a.b.c.d",
        "small",
    ];
    let result = Job::start(&testbed.server, &arguments)?.wait_for_exit(1)?;
    assert_eq!(
        result.report["servers"][0]["errors"]
            .as_array()
            .map(Vec::len),
        Some(4)
    );
    assert_eq!(
        list_replaced_indexes(&mut session, &mut indexes)?,
        ["small_index"]
    );
    Ok(())
}

#[test]
fn job_limit_spans_the_databases_of_a_server_and_not_other_servers() -> Result<()> {
    let testbed = Testbed::start("")?;
    let mut stock = Server::initialize(testbed.directory.get_path().join("stock"))?;
    stock.use_unpatched_program();
    stock.start()?;
    testbed.connect()?.run_statement("CREATE DATABASE second")?;
    let mut sessions = [
        testbed.connect()?,
        testbed.server.connect_to("second")?,
        stock.connect()?,
    ];
    for session in &mut sessions {
        session.run_statement(CREATE_GATE)?;
        create_table(session, "first", 10, Some(1))?;
        create_table(session, "second", 10, Some(1))?;
        session.run_script("CREATE INDEX ON first (gated(-id, 1)); SELECT pg_advisory_lock(1)")?;
    }
    let second = format_conninfo(&[&testbed.server]) + " dbname=second";
    let job = Job::start(
        &testbed.server,
        &[&second, &format_conninfo(&[&stock]), "--jobs", "3"],
    )?;
    // The stock server has a third job slot, but only two tables.
    job.wait_for_message("0 of 9 indexes done, 5 running")?;
    for (index, expected) in [(0, 3), (2, 2)] {
        wait_until(
            &mut sessions[index],
            &format!("count(*) = {expected} FROM {GATED_BUILDS}"),
        )?;
    }
    for session in &mut sessions {
        session.run_statement("SELECT pg_advisory_unlock(1)")?;
    }
    let result = job.wait_for_exit(0)?;
    assert_eq!(result.progress.matches(" is rebuilt ").count(), 9);
    assert!(
        !result.progress.contains("another attempt"),
        "{}",
        result.progress
    );
    Ok(())
}

#[test]
fn build_that_waits_for_the_snapshot_of_another_leaves_its_job_slot() -> Result<()> {
    let (testbed, mut session) = start_with_tables()?;
    create_table(&mut session, "tiny", 1, None)?;
    session.run_statement("SELECT pg_advisory_lock(1)")?;
    session.run_statement("ALTER DATABASE postgres SET lock_timeout = 1")?;
    let mut writer = testbed.connect()?;
    writer.run_statement("BEGIN; LOCK large IN ROW EXCLUSIVE MODE")?;
    let job = Job::start(&testbed.server, &["--jobs", "2"])?;
    wait_until(&mut session, &format!("count(*) = 1 FROM {GATED_BUILDS}"))?;
    writer.run_statement("COMMIT")?;
    let waiting = "pg_stat_progress_create_index WHERE phase = 'waiting for old snapshots'";
    wait_until(&mut session, &format!("count(*) = 3 FROM {waiting}"))?;
    session.run_statement("SELECT pg_advisory_unlock(1)")?;
    assert_eq!(
        job.wait_for_exit(0)?.list_values("attempt_count"),
        json!([1, 1, 1, 1])
    );
    Ok(())
}

#[test]
fn stopped_run_leaves_no_invalid_index_and_is_continued() -> Result<()> {
    let (testbed, mut session) = start_with_tables()?;
    let mut indexes = list_indexes(&mut session, true)?;
    session.run_statement("SELECT pg_advisory_lock(1)")?;
    for (signal, first_outcome) in [
        (Signal::SIGINT, "rebuilt"),
        (Signal::SIGTERM, "already_rebuilt"),
    ] {
        let job = Job::start(&testbed.server, &["--jobs", "1"])?;
        wait_until(&mut session, &format!("count(*) = 1 FROM {GATED_BUILDS}"))?;
        send_signal(job.process.id(), signal)?;
        let result = job.wait_for_exit(130)?;
        assert_eq!(
            result.list_values("outcome"),
            json!([first_outcome, "unfinished", "unfinished"])
        );
        assert_eq!(
            result.report["servers"][0]["removed_indexes"],
            json!(["public.medium_index_ccnew"])
        );
    }
    let result =
        Job::start(&testbed.server, &["--jobs", "1", "--deadline", "3s"])?.wait_for_exit(5)?;
    assert_eq!(result.report["outcome"], "deadline");
    assert_eq!(list_invalid_indexes(&mut session)?, [""; 0]);
    assert_eq!(
        list_replaced_indexes(&mut session, &mut indexes)?,
        ["large_index"]
    );

    session.run_statement("SELECT pg_advisory_unlock(1)")?;
    Job::start(&testbed.server, &[])?.wait_for_exit(0)?;
    assert_eq!(
        list_replaced_indexes(&mut session, &mut indexes)?,
        ["medium_index", "small_index"]
    );
    testbed.check_consistency()
}

#[test]
fn index_that_a_deadline_has_left_out_is_first_in_the_next_run() -> Result<()> {
    let (testbed, mut session) = start_with_tables()?;
    let mut indexes = list_indexes(&mut session, true)?;
    session.run_statement("SELECT pg_advisory_lock(1)")?;
    let arguments = [
        "--jobs",
        "1",
        "--resume-window",
        "1ms",
        "--table",
        "medium",
        "small",
    ];
    let result = Job::start(
        &testbed.server,
        &[&arguments[..], &["--deadline", "15s"]].concat(),
    )?
    .wait_for_exit(5)?;
    assert_eq!(result.list_values("attempt_count"), json!([1, 0]));

    let job = Job::start(&testbed.server, &arguments)?;
    wait_until(&mut session, &format!("count(*) = 1 FROM {GATED_BUILDS}"))?;
    assert_eq!(
        list_replaced_indexes(&mut session, &mut indexes)?,
        ["small_index"]
    );
    session.run_statement("SELECT pg_advisory_unlock(1)")?;
    job.wait_for_exit(0)?;
    assert_eq!(session.count_rows("pg_largeobject_metadata")?, 0);
    Ok(())
}

#[test]
fn index_that_is_replaced_before_a_stop_loses_its_predecessor_later() -> Result<()> {
    let (testbed, mut session) = start_with_tables()?;
    let mut reader = testbed.connect()?;
    reader.run_statement("BEGIN; LOCK small IN ACCESS SHARE MODE")?;
    let job = Job::start(
        &testbed.server,
        &["--table", "small", "--cleanup-timeout", "1s"],
    )?;
    wait_until(&mut session, "to_regclass('small_index_ccold') IS NOT NULL")?;
    send_signal(job.process.id(), Signal::SIGTERM)?;
    assert_eq!(
        job.wait_for_exit(130)?.report["servers"][0]["cleanup_pending"],
        true
    );
    session.run_statement(
        "SELECT pg_terminate_backend(pid, 100000) FROM pg_stat_activity WHERE application_name ^@ 'pagestage postgres'",
    )?;
    reader.run_statement("COMMIT")?;
    // A run with another selection also cleans up.
    let result = Job::start(&testbed.server, &["--table", "large"])?.wait_for_exit(0)?;
    assert_eq!(
        result.report["servers"][0]["removed_indexes"],
        json!(["public.small_index_ccold"])
    );
    testbed.check_consistency()
}

#[test]
fn run_after_a_crash_and_a_restore_drops_only_the_own_invalid_index() -> Result<()> {
    let (mut testbed, mut session) = start_with_tables()?;
    leave_invalid_index(&testbed, "medium")?;
    let mut indexes = list_indexes(&mut session, true)?;
    session.run_statement("SELECT pg_advisory_lock(1)")?;
    let job = Job::start(&testbed.server, &["--jobs", "1"])?;
    wait_until(&mut session, &format!("count(*) = 1 FROM {GATED_BUILDS}"))?;
    drop(job);
    testbed.destroy_and_restore()?;
    leave_invalid_index(&testbed, "medium")?;
    let mut session = testbed.connect()?;
    assert_eq!(
        list_replaced_indexes(&mut session, &mut indexes)?,
        ["large_index"]
    );

    let result = Job::start(&testbed.server, &["--jobs", "1"])?.wait_for_exit(0)?;
    assert_eq!(
        result.report["servers"][0]["removed_indexes"],
        json!(["public.medium_index_ccnew1"])
    );
    assert_eq!(
        list_invalid_indexes(&mut session)?,
        ["medium_index_ccnew", "medium_index_ccnew2"]
    );
    assert_eq!(
        list_replaced_indexes(&mut session, &mut indexes)?,
        ["medium_index", "small_index"]
    );
    Ok(())
}

#[test]
fn invalid_indexes_of_users_stay_after_a_killed_run() -> Result<()> {
    let (testbed, mut session) = start_with_tables()?;
    let job_sessions = "pg_stat_activity WHERE application_name ^@ 'pagestage postgres'";
    // The statement on `medium` completes after the kill, and that on `small` never creates an index.
    session.run_statement("SELECT pg_advisory_lock(1)")?;
    let mut holder = testbed.connect()?;
    holder.run_statement("BEGIN; LOCK small IN SHARE UPDATE EXCLUSIVE MODE")?;
    let arguments = ["--table", "medium", "small"];
    let job = Job::start(&testbed.server, &arguments)?;
    let blocked = format!("{job_sessions} AND wait_event = 'relation'");
    wait_until(&mut session, &format!("count(*) = 1 FROM {GATED_BUILDS}"))?;
    wait_until(&mut session, &format!("count(*) = 1 FROM {blocked}"))?;
    // The job's second session must not delay the holder of the lock.
    holder.run_statement("LOCK small")?;
    drop(job);
    session.run_script(&format!(
        "SELECT pg_terminate_backend(pid, 100000) FROM {blocked}; SELECT pg_advisory_unlock(1)"
    ))?;
    holder.run_statement("COMMIT")?;
    wait_until(&mut session, &format!("count(*) = 0 FROM {job_sessions}"))?;
    leave_invalid_index(&testbed, "small")?;
    session.expect_error("CREATE UNIQUE INDEX CONCURRENTLY medium_ccnew ON medium ((id % 2))")?;
    leave_invalid_index(&testbed, "medium")?;

    Job::start(&testbed.server, &arguments)?.wait_for_exit(0)?;
    assert_eq!(
        list_invalid_indexes(&mut session)?,
        ["medium_ccnew", "medium_index_ccnew", "small_index_ccnew"]
    );
    assert_eq!(session.count_rows("pg_largeobject_metadata")?, 0);
    Ok(())
}

#[test]
fn failed_build_on_a_materialized_view_leaves_no_invalid_index() -> Result<()> {
    let (testbed, mut session) = start_with_tables()?;
    session.run_script(
        "CREATE FUNCTION divide(id int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT id';
         CREATE MATERIALIZED VIEW copy AS TABLE small; CREATE INDEX copy_index ON copy (divide(id));
         CREATE OR REPLACE FUNCTION divide(id int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT id / (id - id)'",
    )?;
    let result = Job::start(&testbed.server, &["--table", "copy"])?.wait_for_exit(1)?;
    assert_eq!(
        result.report["servers"][0]["removed_indexes"],
        json!(["public.copy_index_ccnew"])
    );
    Ok(())
}

#[test]
fn unfinished_run_is_not_continued_after_the_resume_window() -> Result<()> {
    let (testbed, mut session) = start_with_tables()?;
    let mut indexes = list_indexes(&mut session, true)?;
    session.run_statement("SELECT pg_advisory_lock(1)")?;
    let job = Job::start(&testbed.server, &["--jobs", "1"])?;
    wait_until(&mut session, &format!("count(*) = 1 FROM {GATED_BUILDS}"))?;
    drop(job);
    assert_eq!(
        list_replaced_indexes(&mut session, &mut indexes)?,
        ["large_index"]
    );
    // The killed job's statement continues, and keeps its table.
    let job = Job::start(&testbed.server, &["--resume-window", "1ms"])?;
    job.wait_for_message("public.medium_index waits for another run")?;
    session.run_statement("SELECT pg_advisory_unlock(1)")?;
    let result = job.wait_for_exit(0)?;
    let outcomes = result.list_values("outcome");
    assert_eq!(
        [&outcomes[0], &outcomes[1], &outcomes[2]],
        ["rebuilt", "already_rebuilt", "rebuilt"]
    );
    assert_eq!(list_replaced_indexes(&mut session, &mut indexes)?.len(), 3);
    assert_eq!(session.count_rows("pg_largeobject_metadata")?, 0);
    testbed.check_consistency()
}

#[test]
fn run_follows_a_failover() -> Result<()> {
    let (mut testbed, mut session) = start_with_tables()?;
    let mut standby = testbed.start_standby("standby", "")?;
    session.run_statement("SELECT pg_advisory_lock(1)")?;
    let conninfo =
        format_conninfo(&[&standby, &testbed.server]) + " target_session_attrs=read-write";
    let job = Job::spawn(&mut create_job_command(&conninfo, &["--jobs", "1"]))?;
    wait_until(&mut session, &format!("count(*) = 1 FROM {GATED_BUILDS}"))?;
    testbed.server.kill()?;
    standby.promote()?;
    let result = job.wait_for_exit(0)?;
    assert_eq!(result.list_values("attempt_count"), json!([1, 2, 1]));
    assert_eq!(list_invalid_indexes(&mut standby.connect()?)?, [""; 0]);
    std::mem::swap(&mut testbed.server, &mut standby);
    testbed.check_consistency()
}

#[test]
fn concurrent_runs_rebuild_each_index_once() -> Result<()> {
    let (testbed, mut session) = start_with_tables()?;
    for number in 0..6 {
        create_table(&mut session, &format!("table_{number}"), 100, Some(1))?;
        session.run_statement(&format!("CREATE INDEX ON table_{number} (id)"))?;
    }
    session.run_statement("SELECT pg_advisory_lock(1)")?;
    let jobs = [
        Job::start(&testbed.server, &[])?,
        Job::start(&testbed.server, &[])?,
    ];
    for job in &jobs {
        job.wait_for_message("of 15 indexes to rebuild")?;
    }
    session.run_statement("SELECT pg_advisory_unlock(1)")?;
    let mut rebuilt = BTreeSet::new();
    for job in jobs {
        let result = job.wait_for_exit(0)?;
        assert!(
            !result.progress.contains("another attempt"),
            "{}",
            result.progress
        );
        for line in result
            .progress
            .lines()
            .filter(|line| line.contains(": rebuilding "))
        {
            assert!(rebuilt.insert(line.to_owned()), "{line}");
        }
    }
    assert_eq!(rebuilt.len(), 15);
    assert_eq!(session.count_rows("pg_largeobject_metadata")?, 0);
    testbed.check_consistency()
}

#[test]
fn only_transient_errors_are_retried() -> Result<()> {
    let (testbed, mut session) = start_with_tables()?;
    session.run_script(
        "CREATE FUNCTION divide(id int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT id';
         CREATE TABLE broken AS SELECT generate_series(1, 1000) AS id; CREATE INDEX ON broken (divide(id));
         CREATE OR REPLACE FUNCTION divide(id int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT id / (id - id)';
         SELECT pg_advisory_lock(1)",
    )?;
    let terminate = format!("count(pg_terminate_backend(pid, 100000)) = 1 FROM {GATED_BUILDS}");
    let job = Job::start(&testbed.server, &["--jobs", "1", "--retries", "1"])?;
    wait_until(&mut session, &terminate)?;
    wait_until(&mut session, &terminate)?;
    let result = job.wait_for_exit(1)?;
    assert_eq!(
        result.list_values("outcome"),
        json!(["rebuilt", "failed", "failed", "rebuilt"])
    );
    assert_eq!(result.list_values("attempt_count"), json!([1, 2, 1, 1]));
    assert_eq!(
        result.list_values("reason")[2],
        "division by zero (SQLSTATE 22012)"
    );
    assert_eq!(list_invalid_indexes(&mut session)?, [""; 0]);

    session.run_script("DROP TABLE broken; SELECT pg_advisory_unlock(1)")?;
    let result = Job::start(&testbed.server, &[])?.wait_for_exit(0)?;
    assert_eq!(result.list_values("attempt_count"), json!([0, 1, 0]));
    testbed.check_consistency()
}
