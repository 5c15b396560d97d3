//! Writes that fill the log, with the commits beside them and the bytes that the store writes.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use procfs::process::Process;

use super::operations::{EVENT_ROWS, sum_up_to};
use super::phases::get_duration;
use super::{Figures, run_on_all};
use crate::{Pgbench, Server};

const LOAD_SESSION_COUNT: u32 = 4;
const COMMIT_CLIENT_COUNT: i64 = 16;
const COMMITS_PER_SECOND: u32 = 100;
const IDLE_INTERVAL: Duration = Duration::from_secs(2);
const UPDATE_CLIENT_COUNT: i64 = 32;
const UPDATE_INTERVAL: Duration = Duration::from_secs(5);

/// The kernel's counters, summed over the store's processes.
struct StoreUsage {
    written_bytes: f64,
    cpu_seconds: f64,
}

impl StoreUsage {
    fn read_counters(store_pids: &[u32]) -> Result<Self> {
        let (mut written_bytes, mut tick_count) = (0, 0);
        for &pid in store_pids {
            let process = Process::new(pid as i32)?;
            let status = process.stat()?;
            written_bytes += process.io()?.write_bytes;
            tick_count += status.utime + status.stime;
        }
        Ok(Self {
            written_bytes: written_bytes as f64,
            cpu_seconds: tick_count as f64 / procfs::ticks_per_second() as f64,
        })
    }

    /// Returns the usage since `self`, or NaN, which the report omits, without `store_pids`.
    fn measure_increase(&self, store_pids: &[u32]) -> Result<Self> {
        let now = Self::read_counters(store_pids)?;
        let factor = if store_pids.is_empty() { f64::NAN } else { 1.0 };
        Ok(Self {
            written_bytes: factor * (now.written_bytes - self.written_bytes),
            cpu_seconds: factor * (now.cpu_seconds - self.cpu_seconds),
        })
    }
}

/// Loads about `row_count` rows into the new table `events`.
pub fn measure_load(server: &Server, store_pids: &[u32], row_count: u32) -> Result<Figures> {
    let mut session = server.connect()?;
    let session_row_count = row_count / LOAD_SESSION_COUNT;
    let path = server.get_directory().join("parallel-events.copy");
    let rows = format!("{EVENT_ROWS}(1, {session_row_count}) AS id");
    if !path.exists() {
        session.run_statement(&format!("COPY ({rows}) TO '{}'", path.display()))?;
    }
    session.run_script(&format!(
        "CREATE TABLE events AS {rows} LIMIT 0; CREATE TABLE commits (id int); CHECKPOINT"
    ))?;
    let sessions = Result::<Vec<_>>::from_iter((0..LOAD_SESSION_COUNT).map(|_| server.connect()))?;
    let scripts = [("INSERT INTO commits VALUES (:client_id)".into(), 1)];
    let pgbench = Pgbench::start_scripts(
        server,
        COMMIT_CLIENT_COUNT,
        Some(COMMITS_PER_SECOND),
        &scripts,
    )?;
    let idle_start_time = SystemTime::now();
    std::thread::sleep(IDLE_INTERVAL);

    let usage = StoreUsage::read_counters(store_pids)?;
    let start_time = SystemTime::now();
    run_on_all(sessions, |mut session| {
        session.run_statement(&format!("COPY events FROM '{}'", path.display()))
    })?;
    let load_interval = start_time..SystemTime::now();
    let traffic = pgbench.stop()?;
    session.run_statement("CHECKPOINT")?;
    let usage = usage.measure_increase(store_pids)?;

    let table_bytes = session.query_value::<i64>("SELECT pg_table_size('events')")? as f64;
    let load_seconds = get_duration(&load_interval).as_secs_f64();
    let mut figures = vec![("COPY, MB/s".into(), table_bytes / 1e6 / load_seconds)];
    for (name, interval) in [
        ("idle", idle_start_time..start_time),
        ("loading", load_interval),
    ] {
        for percentile in [50, 99] {
            let latency_ms = traffic.compute_percentile_ms(percentile, &interval);
            figures.push((format!("{name} commit p{percentile}, ms"), latency_ms));
        }
    }
    figures.extend([
        (
            "store bytes per byte".into(),
            usage.written_bytes / table_bytes,
        ),
        (
            "store CPU per GB, s".into(),
            usage.cpu_seconds / table_bytes * 1e9,
        ),
    ]);

    let actual: (i64, i64) = (
        session.query_value("SELECT sum(id) FROM events")?,
        session.count_rows("commits")?,
    );
    let id_sum = i64::from(LOAD_SESSION_COUNT) * sum_up_to(session_row_count);
    let expected = (id_sum, traffic.count_transactions() as i64);
    ensure!(
        actual == expected,
        "the sum of IDs and the commit count are {actual:?}, expected {expected:?}"
    );
    session.run_statement("DROP TABLE commits")?;
    Ok(figures)
}

/// Updates random rows of the new table `events`, which has `row_count` rows.
pub fn measure_updates(server: &Server, store_pids: &[u32], row_count: u32) -> Result<Figures> {
    let mut session = server.connect()?;
    session.run_script(&format!(
        "CREATE TABLE events AS {EVENT_ROWS}(1, {row_count}) AS id;
         CREATE INDEX ON events (id); VACUUM ANALYZE events; CHECKPOINT"
    ))?;
    let script = format!(
        "\\set id random(1, {row_count})
         UPDATE events SET update_count = update_count + 1 WHERE id = :id;\n"
    );
    let usage = StoreUsage::read_counters(store_pids)?;
    let start_time = Instant::now();
    let pgbench = Pgbench::start_scripts(server, UPDATE_CLIENT_COUNT, None, &[(script, 1)])?;
    std::thread::sleep(UPDATE_INTERVAL);
    let seconds = start_time.elapsed().as_secs_f64();
    let update_count = pgbench.stop()?.count_transactions() as i64;
    session.run_statement("CHECKPOINT")?;
    let usage = usage.measure_increase(store_pids)?;

    let actual: i64 = session.query_value("SELECT sum(update_count) FROM events")?;
    ensure!(
        actual == update_count,
        "the table has {actual} updates, expected {update_count}"
    );
    Ok(vec![
        ("updates per second".into(), update_count as f64 / seconds),
        (
            "store kB per update".into(),
            usage.written_bytes / 1e3 / update_count as f64,
        ),
    ])
}
