//! Foreground traffic: pgbench's TPC-B-like transaction.

use std::fs::{self, File};
use std::ops::Range;
use std::process::{Child, Stdio};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use tempfile::TempDir;

use crate::{Server, retry_until_ok, run_command, send_signal};

/// A running pgbench. It exits by itself when its server stops.
pub struct Pgbench {
    process: Child,
    log_directory: TempDir,
}

/// The scheduled start and the latency of each transaction. Latency counts from that start.
pub struct TrafficReport(Vec<(SystemTime, Duration)>);

impl Pgbench {
    pub const CLIENT_COUNT: i64 = 64;

    /// Creates pgbench's tables, with 100,000 accounts per unit of `scale`.
    pub fn create_tables(server: &Server, scale: u32) -> Result<()> {
        run_command(server.create_client_command("pgbench").args([
            "--initialize",
            "--quiet",
            &format!("--scale={scale}"),
        ]))
        .map(drop)
    }

    /// Starts open-loop traffic, and returns when all clients are connected.
    pub fn start(server: &Server, transactions_per_second: u32) -> Result<Self> {
        let log_directory = TempDir::new_in(server.get_directory())?;
        let process = server
            .create_client_command("pgbench")
            .args([
                "--no-vacuum",
                "--protocol=prepared",
                "--jobs=4",
                "--time=1000000",
                "--log",
            ])
            .args([
                format!("--client={}", Self::CLIENT_COUNT),
                format!("--rate={transactions_per_second}"),
            ])
            .current_dir(&log_directory)
            .stdout(Stdio::null())
            .stderr(File::create(log_directory.path().join("errors"))?)
            .spawn()?;
        let mut session = server.connect()?;
        retry_until_ok(|| {
            let client_count =
                session.count_rows("pg_stat_activity WHERE application_name = 'pgbench'")?;
            ensure!(
                client_count >= Self::CLIENT_COUNT,
                "only {client_count} pgbench clients are connected"
            );
            Ok(())
        })?;
        Ok(Self {
            process,
            log_directory,
        })
    }

    /// Ends the traffic. Fails if any transaction failed.
    pub fn stop(mut self) -> Result<TrafficReport> {
        // pgbench implements `--time` with this signal, so it ends normally and flushes its logs.
        send_signal(self.process.id(), Signal::SIGALRM)?;
        let status = self.process.wait()?;
        let errors_path = self.log_directory.path().join("errors");
        ensure!(
            status.success(),
            "pgbench failed ({status}):\n{}",
            fs::read_to_string(&errors_path)?
        );
        fs::remove_file(errors_path)?;
        let mut transactions = Vec::new();
        for entry in fs::read_dir(&self.log_directory)? {
            for line in fs::read_to_string(entry?.path())?.lines() {
                transactions.push(
                    parse_log_line(line)
                        .with_context(|| format!("failed pgbench transaction: {line}"))?,
                );
            }
        }
        Ok(TrafficReport(transactions))
    }
}

fn parse_log_line(line: &str) -> Option<(SystemTime, Duration)> {
    let fields: Vec<u64> = line
        .split(' ')
        .take(6)
        .map(|field| field.parse().ok())
        .collect::<Option<_>>()?;
    let [
        _client,
        _number,
        latency_micros,
        _script,
        end_seconds,
        end_micros,
    ] = fields[..]
    else {
        return None;
    };
    let start_micros = end_seconds * 1_000_000 + end_micros - latency_micros;
    Some((
        SystemTime::UNIX_EPOCH + Duration::from_micros(start_micros),
        Duration::from_micros(latency_micros),
    ))
}

impl TrafficReport {
    pub fn count_transactions(&self) -> usize {
        self.0.len()
    }

    /// Returns the p99 latency of the transactions scheduled in `interval`; NaN if there are none.
    pub fn compute_p99_ms(&self, interval: &Range<SystemTime>) -> f64 {
        let in_interval = self.0.iter().filter(|(start, _)| interval.contains(start));
        let mut latencies: Vec<_> = in_interval.map(|(_, latency)| latency).collect();
        latencies.sort_unstable();
        latencies
            .get(latencies.len() * 99 / 100)
            .map_or(f64::NAN, |latency| latency.as_secs_f64() * 1e3)
    }
}
