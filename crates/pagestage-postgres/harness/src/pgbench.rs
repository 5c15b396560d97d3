//! Foreground traffic from pgbench.

use std::fs::{self, File};
use std::ops::Range;
use std::process::{Child, Stdio};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use crate::{Server, retry_until_ok, run_command, send_signal};

/// A running pgbench. It exits by itself when its server stops.
pub struct Pgbench {
    process: Child,
    log_directory: TempDir,
}

#[derive(Default, Serialize, Deserialize)]
pub struct TrafficReport(Vec<Transaction>);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Transaction {
    script_index: usize,
    /// The scheduled start, from which `latency` counts.
    start_time: SystemTime,
    latency: Duration,
}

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

    /// Starts open-loop TPC-B-like traffic, and returns when all clients are connected.
    pub fn start(server: &Server, transactions_per_second: u32) -> Result<Self> {
        Self::start_scripts(
            server,
            Self::CLIENT_COUNT,
            Some(transactions_per_second),
            &[],
        )
    }

    /// Like [`Self::start`], with `scripts` and their weights. Without a rate, the loop is closed.
    pub fn start_scripts(
        server: &Server,
        expected_client_count: i64,
        transactions_per_second: Option<u32>,
        scripts: &[(String, u32)],
    ) -> Result<Self> {
        let log_directory = TempDir::new_in(server.get_directory())?;
        let mut command = server.create_client_command("pgbench");
        for (index, (script, weight)) in scripts.iter().enumerate() {
            fs::write(log_directory.path().join(format!("script_{index}")), script)?;
            command.arg(format!("--file=script_{index}@{weight}"));
        }
        let process = command
            .args(["--no-vacuum", "--protocol=prepared", "--jobs=4"])
            .args(["--time=1000000", "--log"])
            .arg(format!("--client={expected_client_count}"))
            .args(transactions_per_second.map(|rate| format!("--rate={rate}")))
            .current_dir(&log_directory)
            .stdout(Stdio::null())
            .stderr(File::create(log_directory.path().join("errors"))?)
            .spawn()?;
        let mut session = server.connect()?;
        retry_until_ok(|| {
            let client_count =
                session.count_rows("pg_stat_activity WHERE application_name = 'pgbench'")?;
            ensure!(
                client_count >= expected_client_count,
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
        let mut transactions = Vec::new();
        for entry in fs::read_dir(&self.log_directory)? {
            let entry = entry?;
            if !entry
                .file_name()
                .as_encoded_bytes()
                .starts_with(b"pgbench_log")
            {
                continue;
            }
            for line in fs::read_to_string(entry.path())?.lines() {
                transactions.push(
                    parse_log_line(line)
                        .with_context(|| format!("failed pgbench transaction: {line}"))?,
                );
            }
        }
        Ok(TrafficReport(transactions))
    }
}

fn parse_log_line(line: &str) -> Option<Transaction> {
    let fields: Vec<u64> = line
        .split(' ')
        .take(6)
        .map(|field| field.parse().ok())
        .collect::<Option<_>>()?;
    let [
        _client,
        _number,
        latency_micros,
        script_index,
        end_seconds,
        end_micros,
    ] = fields[..]
    else {
        return None;
    };
    let start_micros = end_seconds * 1_000_000 + end_micros - latency_micros;
    Some(Transaction {
        script_index: script_index as usize,
        start_time: SystemTime::UNIX_EPOCH + Duration::from_micros(start_micros),
        latency: Duration::from_micros(latency_micros),
    })
}

impl TrafficReport {
    pub fn count_transactions(&self) -> usize {
        self.0.len()
    }

    pub fn extend(&mut self, other: &Self) {
        self.0.extend(&other.0);
    }

    /// Returns the transactions of one script.
    pub fn select_script(&self, script_index: usize) -> Self {
        let mut transactions = self.0.clone();
        transactions.retain(|transaction| transaction.script_index == script_index);
        Self(transactions)
    }

    pub fn compute_p99_ms(&self, interval: &Range<SystemTime>) -> f64 {
        self.compute_percentile_ms(99, interval)
    }

    /// Counts the transactions scheduled in `interval` that took longer than `min_latency`.
    pub fn count_slower(&self, min_latency: Duration, interval: &Range<SystemTime>) -> usize {
        (self.0.iter())
            .filter(|transaction| {
                interval.contains(&transaction.start_time) && transaction.latency > min_latency
            })
            .count()
    }

    /// Returns a latency of the transactions scheduled in `interval`; NaN if there are none.
    pub fn compute_percentile_ms(&self, percentile: usize, interval: &Range<SystemTime>) -> f64 {
        let mut latencies: Vec<_> = (self.0.iter())
            .filter(|transaction| interval.contains(&transaction.start_time))
            .map(|transaction| transaction.latency)
            .collect();
        latencies.sort_unstable();
        latencies
            .get((latencies.len() * percentile / 100).min(latencies.len().saturating_sub(1)))
            .map_or(f64::NAN, |latency| latency.as_secs_f64() * 1e3)
    }
}
