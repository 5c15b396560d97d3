//! One run of the nightly job under traffic.

use std::collections::BTreeMap;
use std::ops::Range;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use procfs::process::Process;
use serde::{Deserialize, Serialize};

use super::RunOptions;
use super::table::Table;
use crate::bench::machine::{MachineRecord, get_cpu_seconds};
use crate::bench::rebuild::format_id_choice;
use crate::{Pgbench, Server, Session, TrafficReport, retry_until_ok};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
const PUBLISH: &str = "publish";

/// The name and the weight of each script of [`create_scripts`].
pub(super) const SCRIPTS: [(&str, u32); 3] = [("read", 8), ("commit", 1), ("search", 1)];

/// A builder reports no progress before it has restored its server and replayed the WAL.
const PHASE_QUERY: &str = "
    SELECT relid::regclass::text, build.pid IS NOT NULL, builder,
           CASE WHEN wait_reason = 'builder' THEN 'waiting for a builder'
                WHEN build.phase <> 'writing' THEN 'publish'
                WHEN builder IS NOT NULL AND blocks_total = 0 AND tuples_done = 0
                     AND progress.phase IN ('building index', 'building index: initializing')
                THEN 'start and replay of the builder'
                ELSE progress.phase END
    FROM pg_stat_progress_create_index AS progress LEFT JOIN pagestage_builds AS build USING (pid)
    WHERE relid <> 0";

#[derive(Serialize, Deserialize)]
pub(super) struct RunRecord {
    pub table: Table,
    pub table_bytes: i64,
    pub index_bytes: i64,
    /// The free job slots of the pool at the start.
    pub slot_count: i64,
    /// The WAL that a builder would replay, at the start and at the end.
    pub replay_bytes: [i64; 2],
    pub before: Interval,
    pub during: Interval,
    pub job: JobReport,
    pub failed_job_count: usize,
    /// By partition.
    pub builds: BTreeMap<String, BuildRecord>,
    pub traffic: TrafficReport,
    pub machine: MachineRecord,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Interval {
    pub time: Range<SystemTime>,
    /// The CPU time of the traffic's sessions, and of all other processes of the server.
    pub cpu_seconds: [f64; 2],
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct BuildRecord {
    /// That of the last attempt.
    pub builder: Option<String>,
    /// The seconds of each phase, in the order of their first samples.
    pub phases: Vec<(String, f64)>,
}

/// A part of the output of `pagestage postgres rebuild --json`.
#[derive(Serialize, Deserialize)]
pub(super) struct JobReport {
    pub outcome: String,
    pub servers: [JobServer; 1],
}

#[derive(Serialize, Deserialize)]
pub(super) struct JobServer {
    pub indexes: Vec<JobIndex>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct JobIndex {
    pub outcome: String,
    pub attempt_count: u32,
}

pub(super) fn measure_run(
    server: &Server,
    table: Table,
    options: &RunOptions,
) -> Result<RunRecord> {
    let mut session = server.connect()?;
    let slot_count = retry_until_ok(|| {
        let (count, expected) = (
            session.count_rows("pagestage_builders WHERE is_free")?,
            options.builder_slots,
        );
        ensure!(
            count >= expected,
            "the pool has {count} free slots, expected {expected}"
        );
        Ok(count)
    })?;
    let start_traffic = || {
        Pgbench::start_scripts(
            server,
            Pgbench::CLIENT_COUNT,
            Some(options.rate),
            &create_scripts(&table),
        )
    };
    let pgbench = (options.rate > 0).then(start_traffic).transpose()?;
    std::thread::sleep(Duration::from_secs(options.warm_up_seconds));

    let (mut monitor, log_offset) = (server.connect()?, server.read_log().len());
    let clock = CpuClock {
        server,
        traffic_pids: session
            .query_column("SELECT pid FROM pg_stat_activity WHERE application_name = 'pgbench'")?,
        monitor_pid: monitor.query_value("SELECT pg_backend_pid()")?,
    };
    let is_finished = AtomicBool::new(false);
    let has_finished = || is_finished.load(SeqCst);
    let mut record = std::thread::scope(|scope| -> Result<RunRecord> {
        let recorder =
            scope.spawn(|| MachineRecord::record_until(server.get_directory(), has_finished));
        let sampler = scope.spawn(|| sample_builds(&mut monitor, has_finished));
        let mut run_intervals = || -> Result<_> {
            let (before, ()) = clock.measure_interval(|| {
                std::thread::sleep(Duration::from_secs(options.control_seconds));
                Ok(())
            })?;
            let replay_bytes = session.get_statistic("restore_wal_bytes")?;
            Ok((
                before,
                replay_bytes,
                clock.measure_interval(|| run_job(server, &table, options))?,
            ))
        };
        let result = run_intervals();
        is_finished.store(true, SeqCst);
        let (before, replay_bytes, (during, job)) = result?;
        Ok(RunRecord {
            replay_bytes: [replay_bytes, session.get_statistic("restore_wal_bytes")?],
            table_bytes: table.sum_sizes(&mut session, "")?,
            index_bytes: table.sum_sizes(&mut session, "_key")?,
            table: table.clone(),
            slot_count,
            before,
            during,
            job,
            failed_job_count: server.read_log()[log_offset..]
                .matches("has not built index")
                .count(),
            builds: sampler.join().expect("sampling does not panic")?,
            traffic: TrafficReport::default(),
            machine: recorder.join().expect("recording does not panic")?,
        })
    })?;
    record.traffic = pgbench.map(Pgbench::stop).transpose()?.unwrap_or_default();
    session.run_statement(&format!(
        "UPDATE definitions SET update_count = update_count + {} WHERE name = '{}'",
        record.traffic.select_script(1).count_transactions(),
        table.name
    ))?;
    Ok(record)
}

/// Returns pgbench scripts that read a row, move it, and search its partition for its nearest
/// neighbor through the rebuilt index. Each fails unless it finds exactly one row.
fn create_scripts(table: &Table) -> Vec<(String, u32)> {
    let (name, partition_row_count) = (&table.name, table.partition_row_count);
    let new_key = match table.dimension_count {
        0 => "ST_Translate(key, 1e-6, 0)",
        _ => "(((key::real[])[1] + 1e-3::real) || (key::real[])[2:])::vector",
    };
    let statements = [
        format!("SELECT update_count FROM {name} WHERE id = :id"),
        format!(
            "UPDATE {name} SET update_count = update_count + 1, key = {new_key} WHERE id = :id RETURNING update_count"
        ),
        format!(
            "\\set first (:id - 1) / {partition_row_count} * {partition_row_count} + 1
             \\set last least(:first + {partition_row_count} - 1, {})
             SELECT id AS neighbor FROM {name} WHERE id BETWEEN :first AND :last
             ORDER BY key <-> (SELECT key FROM {name} WHERE id = :id) LIMIT 1",
            table.row_count
        ),
    ];
    let choose_id = format_id_choice(table.row_count);
    let scripts = statements.map(|statement| format!("{choose_id}\n{statement} \\gset\n"));
    (scripts.into_iter().zip(SCRIPTS.map(|(_, weight)| weight))).collect()
}

fn run_job(server: &Server, table: &Table, options: &RunOptions) -> Result<JobReport> {
    let output = (server.create_client_command("pagestage"))
        .args(["postgres", "rebuild", "--json", "--resume-window=0"])
        .arg(format!(
            "--server=dbname=postgres options='-c pagestage.build_location={}'",
            options.build.location
        ))
        .arg(format!("--index={}_key", table.name))
        .arg(format!("--jobs={}", options.build.build_jobs))
        .args((options.deadline.iter()).map(|deadline| format!("--deadline={deadline}")))
        .stderr(Stdio::inherit())
        .output()?;
    serde_json::from_slice(&output.stdout)
        .with_context(|| format!("the nightly job has printed no report ({})", output.status))
}

fn sample_builds(
    monitor: &mut Session,
    has_finished: impl Fn() -> bool,
) -> Result<BTreeMap<String, BuildRecord>> {
    let (mut builds, mut sample_time) = (BTreeMap::<String, BuildRecord>::new(), Instant::now());
    while !has_finished() {
        std::thread::sleep(SAMPLE_INTERVAL);
        let rows = monitor.query_rows(PHASE_QUERY)?;
        let seconds = std::mem::replace(&mut sample_time, Instant::now())
            .elapsed()
            .as_secs_f64();
        for row in rows {
            let (build, is_staged) = (builds.entry(row.get(0)).or_default(), row.get::<_, bool>(1));
            let mut phase: &str = row.get(3);
            if is_staged {
                build.builder = row.get(2);
            } else if phase.starts_with("building")
                && build.phases.iter().any(|(name, _)| name == PUBLISH)
            {
                phase = "catch-up after the publish";
            }
            match build.phases.iter_mut().find(|(name, _)| name == phase) {
                Some((_, total)) => *total += seconds,
                None => build.phases.push((phase.into(), seconds)),
            }
        }
    }
    Ok(builds)
}

struct CpuClock<'a> {
    server: &'a Server,
    traffic_pids: Vec<i32>,
    /// Its time does not count.
    monitor_pid: i32,
}

impl CpuClock<'_> {
    /// Returns the value for [`Interval::cpu_seconds`] since the server's start.
    fn read_seconds(&self) -> Result<[f64; 2]> {
        let mut seconds = [0.0; 2];
        for pid in self
            .server
            .list_children()?
            .into_iter()
            .chain([self.server.get_pid()?])
        {
            if pid as i32 != self.monitor_pid
                && let Ok(stat) = Process::new(pid as i32).and_then(|process| process.stat())
            {
                seconds[usize::from(!self.traffic_pids.contains(&stat.pid))] +=
                    get_cpu_seconds(&stat);
            }
        }
        Ok(seconds)
    }

    fn measure_interval<T>(&self, step: impl FnOnce() -> Result<T>) -> Result<(Interval, T)> {
        let (start_seconds, start_time) = (self.read_seconds()?, SystemTime::now());
        let result = step()?;
        let (time, end_seconds) = (start_time..SystemTime::now(), self.read_seconds()?);
        let cpu_seconds = [0, 1].map(|index| end_seconds[index] - start_seconds[index]);
        Ok((Interval { time, cpu_seconds }, result))
    }
}
