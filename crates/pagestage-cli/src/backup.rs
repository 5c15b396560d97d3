//! `pagestage backup`, and the options that select a point of a backup.

use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use pagestage_backup::{
    Agent, AgentMetrics, AgentOptions, Progress, Repository, Restore, RestoreReport, Target,
    Timestamp, WindowReport, list_windows, prune_repository, verify_repository,
};
use pagestage_cluster::{METRIC_PREFIX, Monitor, load_client_config};
use pagestage_proto::{DatabaseId, HistoryId, MAX_READER_LEASE_TIMEOUT};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use serde_json::json;
use signal_hook::consts::SIGHUP;
use signal_hook::iterator::Signals;

use crate::cluster_directory::ClusterDirectory;
use crate::interrupt::{InterruptFlag, Interrupted};
use crate::node::{MonitoringConfig, initialize_process, load_credentials};
use crate::output::{
    Report, create_progress_bar, format_count, format_optional, format_table, print_message,
};

const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Time between two lines of progress, unless standard error is a terminal.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

const MIN_LEASE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum BackupCommand {
    /// Back a database up continuously, until SIGTERM or SIGINT
    Run(RunArguments),
    /// Show the restorable windows
    List(RepositoryArguments),
    /// Read every object that a window needs, and check each page
    Verify(RepositoryArguments),
    /// Delete what only the points before the retention need; the latest point always stays
    Prune {
        #[command(flatten)]
        arguments: RepositoryArguments,
        /// How far back every point stays restorable
        #[arg(long, value_name = "DURATION", default_value = "14days", value_parser = humantime::parse_duration)]
        retention: Duration,
    },
    /// Load a backup into an empty database; `postgres restore --repository` also creates a server
    #[command(mut_arg("repository", |argument| argument.required(true)))]
    Restore {
        #[command(flatten)]
        cluster: ClusterDirectory,
        /// The empty database
        #[arg(long, value_name = "NUMBER")]
        database: DatabaseId,
        #[command(flatten)]
        point: BackupPoint,
    },
}

#[derive(clap::Args)]
pub struct RunArguments {
    #[command(flatten)]
    cluster: ClusterDirectory,
    /// The database to back up
    #[arg(long, value_name = "NUMBER")]
    database: DatabaseId,
    /// s3://BUCKET/PREFIX, which the AWS_* variables configure, or file:///DIRECTORY
    #[arg(long, value_name = "URL")]
    repository: String,
    /// Exit once the current state is restorable
    #[arg(long)]
    once: bool,
    /// How often the new records are archived
    #[arg(long, value_name = "DURATION", default_value = "3s", value_parser = humantime::parse_duration)]
    interval: Duration,
    /// The age of the newest snapshot at which another begins
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = humantime::parse_duration)]
    snapshot_interval: Duration,
    /// How long the store keeps the unarchived records after this command has ended; at most 1h
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = humantime::parse_duration)]
    lease_timeout: Duration,
    /// Serve /metrics, /health and /ready; beyond loopback, with mutual TLS
    #[arg(long, value_name = "IP:PORT")]
    monitoring_address: Option<SocketAddr>,
}

#[derive(clap::Args)]
pub struct RepositoryArguments {
    /// s3://BUCKET/PREFIX or file:///DIRECTORY
    #[arg(long, value_name = "URL")]
    repository: String,
    /// Only this database [default: all]
    #[arg(long, value_name = "NUMBER")]
    database: Option<DatabaseId>,
}

#[derive(clap::Args)]
pub struct BackupPoint {
    /// Restore from the backup in s3://BUCKET/PREFIX or file:///DIRECTORY; --database must be empty
    #[arg(long, value_name = "URL", requires = "source_database")]
    repository: Option<String>,
    /// The number that the database has in the backup
    #[arg(long, value_name = "NUMBER", requires = "repository")]
    source_database: Option<DatabaseId>,
    /// Follow this history of `backup list`, which an override has ended [default: the newest]
    #[arg(long, value_name = "NUMBER", requires = "repository")]
    source_history: Option<u64>,
    /// Restore the commits up to this time, such as '2027-01-09 14:02:00+01' [default: the latest point]
    #[arg(long, value_name = "TIME", group = "target", requires = "repository")]
    target_time: Option<Timestamp>,
    /// Restore up to this WAL position, such as 0/16B3748, or this store LSN
    #[arg(long, value_name = "LSN", group = "target", requires = "repository", value_parser = Target::parse_lsn)]
    target_lsn: Option<Target>,
    /// Restore up to the newest pg_create_restore_point with this name
    #[arg(long, value_name = "NAME", group = "target", requires = "repository")]
    target_name: Option<String>,
}

impl BackupPoint {
    pub fn has_repository(&self) -> bool {
        self.repository.is_some()
    }

    /// Plans the restore, and passes it to `execute` with a callback that shows its progress.
    pub fn run_restore<T>(
        self,
        execute: impl FnOnce(&Restore<'_>, Progress<'_>) -> pagestage_backup::Result<T>,
    ) -> Result<T> {
        let (url, source) = (self.repository.zip(self.source_database))
            .expect("the caller has checked for a repository");
        let target = (self.target_time.map(Target::Time))
            .or(self.target_lsn)
            .or(self.target_name.map(Target::Name))
            .unwrap_or(Target::Latest);
        let repository = Repository::open(&url)?;
        let history = self.source_history.map(HistoryId);
        let restore = Restore::plan(&repository, source, history, &target)?;
        let total_size = ByteSize(restore.count_page_bytes());
        print_message(&format!(
            "Restoring {total_size} of database {source} to {target}."
        ));
        let (progress_bar, line_time) = (
            create_progress_bar("restore", total_size),
            Mutex::new(Instant::now()),
        );
        Ok(execute(&restore, &|byte_count| {
            progress_bar.set_position(byte_count);
            let mut line_time = line_time.lock();
            if progress_bar.is_hidden() && line_time.elapsed() >= PROGRESS_INTERVAL {
                *line_time = Instant::now();
                print_message(&format!(
                    "Restored {} of {total_size}.",
                    ByteSize(byte_count)
                ));
            }
        })?)
    }
}

pub fn describe_restore(report: &RestoreReport) -> String {
    format!(
        "Restored {} ({}) up to store LSN {} of the source.",
        format_count(report.relation_count, "relation"),
        ByteSize(report.page_bytes),
        report.source_lsn
    )
}

pub fn run_command(command: BackupCommand) -> Result<Report> {
    match command {
        BackupCommand::Run(arguments) => run_agent(arguments),
        BackupCommand::List(RepositoryArguments {
            repository,
            database,
        }) => {
            let windows = list_windows(&Repository::open(&repository)?, database)?;
            Ok(Report::new(
                format_windows(&windows),
                json!({"windows": windows}),
            ))
        }
        BackupCommand::Verify(RepositoryArguments {
            repository,
            database,
        }) => {
            let report = verify_repository(&Repository::open(&repository)?, database)?;
            ensure!(
                report.window_count > 0 || !report.problems.is_empty(),
                "repository {repository} has no restorable backup"
            );
            let summary = format!(
                "Checked {} of {}, and found {}.",
                format_count(report.object_count, "object"),
                format_count(report.window_count, "window"),
                format_count(report.problems.len() as u64, "problem"),
            );
            let text = [&report.problems[..], &[summary]].concat().join("\n");
            Ok(Report {
                is_success: report.problems.is_empty(),
                ..Report::new(text, &report)
            })
        }
        BackupCommand::Prune {
            arguments,
            retention,
        } => {
            let report = prune_repository(
                &Repository::open(&arguments.repository)?,
                arguments.database,
                retention,
            )?;
            let objects = format_count(report.deleted_object_count, "object");
            Ok(Report::new(
                format!("Deleted {objects} ({}).", ByteSize(report.deleted_bytes)),
                report,
            ))
        }
        BackupCommand::Restore {
            cluster,
            database,
            point,
        } => {
            let store = load_client_config(&cluster.path)?;
            let report = point.run_restore(|restore, progress| {
                restore.restore_database(&store, database, progress)
            })?;
            Ok(Report::new(describe_restore(&report), report))
        }
    }
}

fn format_windows(windows: &[WindowReport]) -> String {
    if windows.is_empty() {
        return "The repository has no restorable backup.".into();
    }
    let format_row = |window: &WindowReport| {
        let positions = window
            .start_wal_position
            .as_ref()
            .zip(window.end_wal_position.as_ref());
        [
            window.database.to_string(),
            window.history.to_string(),
            window.start_time.clone(),
            window.end_time.clone(),
            format_optional(positions.map(|(start, end)| format!("{start} to {end}"))),
            format!("{} to {}", window.start_lsn, window.end_lsn),
            window.snapshot_count.to_string(),
            ByteSize(window.snapshot_bytes).to_string(),
            ByteSize(window.log_bytes).to_string(),
        ]
    };
    let header = [
        "DATABASE",
        "HISTORY",
        "FROM",
        "TO",
        "WAL",
        "STORE LSNS",
        "SNAPSHOTS",
        "SNAPSHOT SIZE",
        "LOG SIZE",
    ];
    format_table(header, windows.iter().map(format_row))
}

/// The agent is safe to end at any time, so a signal does not wait for its threads.
fn run_agent(arguments: RunArguments) -> Result<Report> {
    ensure!(
        (MIN_LEASE_TIMEOUT..=MAX_READER_LEASE_TIMEOUT).contains(&arguments.lease_timeout),
        "--lease-timeout must be from 1s to 1h"
    );
    ensure!(
        !arguments.interval.is_zero() && arguments.interval <= MAX_READER_LEASE_TIMEOUT,
        "--interval must be above 0 and at most 1h"
    );
    let (interrupt, reload_signals) = (InterruptFlag::install()?, Signals::new([SIGHUP])?);
    let store = load_client_config(&arguments.cluster.path)?;
    initialize_process(&MonitoringConfig::default())?;
    // The objects have password hashes and keys (K6).
    rustix::process::umask(rustix::fs::Mode::from_raw_mode(0o077));
    let (metrics, mut registry) = (
        AgentMetrics::default(),
        Registry::with_prefix(METRIC_PREFIX),
    );
    metrics.register(&mut registry);
    let credentials = load_credentials(store.tls.as_ref(), reload_signals)?;
    let agent = Arc::new(Agent {
        repository: Repository::open_or_create(&arguments.repository)?,
        options: AgentOptions {
            store,
            database: arguments.database,
            interval: arguments.interval,
            snapshot_interval: arguments.snapshot_interval,
            lease_timeout: arguments.lease_timeout,
        },
        metrics: metrics.clone(),
    });
    let monitor = Monitor::start_for_backup_agent(arguments.monitoring_address, credentials)?;
    monitor.set_node(registry, move || metrics.check_readiness());

    let ((sender, receiver), running_agent) = (mpsc::channel(), agent.clone());
    std::thread::spawn(move || {
        let _ = sender.send(match arguments.once {
            true => running_agent.run_once(),
            false => Err(running_agent.run_continuously()),
        });
    });
    while !interrupt.is_set() {
        if let Ok(result) = receiver.recv_timeout(SIGNAL_CHECK_INTERVAL) {
            let (window, written_bytes) = (result?, agent.repository.count_written_bytes());
            let text = format!(
                "Wrote {}. Database {} is restorable from {} to {}.",
                ByteSize(written_bytes),
                window.database,
                window.start_time,
                window.end_time
            );
            return Ok(Report::new(
                text,
                json!({"written_bytes": written_bytes, "window": window}),
            ));
        }
    }
    ensure!(!arguments.once, Interrupted);
    Ok(Report::new(
        "",
        json!({"written_bytes": agent.repository.count_written_bytes()}),
    ))
}
