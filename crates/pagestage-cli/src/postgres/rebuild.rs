//! `pagestage postgres rebuild`.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use pagestage_rebuild::{
    IndexOutcome, JobOptions, JobOutcome, JobReport, Selection, ServerAddress, parse_deadline,
    run_job,
};

use crate::interrupt::InterruptFlag;
use crate::output::{Report, format_optional, format_table, print_message};
use crate::{EXIT_DEADLINE, EXIT_FAILURE, EXIT_INTERRUPTED, UsageError};

#[derive(clap::Args)]
pub struct RebuildArguments {
    /// A database, as a connection string or URI of libpq; of several hosts, the primary is used
    #[arg(long = "server", value_name = "CONNINFO", required = true, num_args = 1..)]
    servers: Vec<String>,
    /// Rebuild the indexes of these tables and of their partitions
    #[arg(long = "table", value_name = "NAME", num_args = 1.., group = "selection")]
    tables: Vec<String>,
    /// Rebuild these indexes, or their partitions
    #[arg(long = "index", value_name = "NAME", num_args = 1.., group = "selection")]
    indexes: Vec<String>,
    /// Rebuild the indexes of all tables that the role owns [default]
    #[arg(long, group = "selection")]
    all: bool,
    /// The builds that each server runs itself at the same time; builders run further ones
    #[arg(long, value_name = "COUNT", default_value = "2")]
    jobs: NonZeroUsize,
    /// Stop after a duration (2h), at a local time of day (06:00), or at a timestamp with an offset
    #[arg(long, value_name = "TIME", value_parser = parse_deadline)]
    deadline: Option<Duration>,
    /// Further attempts after a transient error, of each index and of each first connection
    #[arg(long, value_name = "COUNT", default_value = "3")]
    retries: u32,
    /// How long to wait for a server that is lost during the run, as in a failover
    #[arg(long, value_name = "DURATION", default_value = "5m", value_parser = humantime::parse_duration)]
    reconnect_timeout: Duration,
    /// Continue an unfinished run that started at most this long ago; 0 starts anew
    #[arg(long, value_name = "DURATION", default_value = "12h", value_parser = humantime::parse_duration)]
    resume_window: Duration,
    /// How long to wait at the end for cancelled builds and for the drop of their indexes
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = humantime::parse_duration)]
    cleanup_timeout: Duration,
    /// The parser would quote a misplaced connection string, and so its password.
    #[arg(hide = true)]
    misplaced_values: Vec<String>,
}

pub fn rebuild_indexes(arguments: RebuildArguments) -> Result<Report> {
    if !arguments.misplaced_values.is_empty() {
        Err(UsageError("a value follows no option that takes it".into()))?;
    }
    let parse_server = |(number, text): (usize, &String)| {
        ServerAddress::parse(text)
            .map_err(|error| UsageError(format!("value {number} of --server: {error}")))
    };
    let servers = ((1..).zip(&arguments.servers).map(parse_server)).collect::<Result<_, _>>()?;
    let options = JobOptions {
        selection: match (arguments.tables, arguments.indexes) {
            (tables, _) if !tables.is_empty() => Selection::Tables(tables.into_iter().collect()),
            (_, indexes) if !indexes.is_empty() => {
                Selection::Indexes(indexes.into_iter().collect())
            }
            _ => Selection::All,
        },
        job_limit: arguments.jobs.get(),
        deadline: arguments.deadline,
        retry_count: arguments.retries,
        reconnect_timeout: arguments.reconnect_timeout,
        resume_window: arguments.resume_window,
        cleanup_timeout: arguments.cleanup_timeout,
        print_message,
    };
    let interrupt = InterruptFlag::install()?;
    let report = run_job(servers, options, || interrupt.is_set())?;
    Ok(Report {
        is_success: report.outcome == JobOutcome::Complete,
        failure_code: match report.outcome {
            JobOutcome::Complete | JobOutcome::Failed => EXIT_FAILURE,
            JobOutcome::Deadline => EXIT_DEADLINE,
            JobOutcome::Interrupted => EXIT_INTERRUPTED,
        },
        ..Report::new(format_report(&report), &report)
    })
}

fn format_report(report: &JobReport) -> String {
    let (mut rows, mut lines) = (Vec::new(), Vec::new());
    let mut counts = BTreeMap::from([(IndexOutcome::Rebuilt, 0)]);
    for server in &report.servers {
        let name = &server.server;
        for index in &server.indexes {
            *counts.entry(index.outcome).or_default() += 1;
            let has_run = index.attempt_count > 0;
            rows.push([
                name.clone(),
                index.index.clone(),
                ByteSize(index.bytes).to_string(),
                index.outcome.to_string(),
                format_optional(has_run.then(|| format!("{:.1} s", index.elapsed_seconds))),
                index.reason.clone().unwrap_or_default(),
            ]);
        }
        lines.extend((server.errors.iter()).map(|error| format!("{name}: error: {error}")));
        lines.extend(
            (server.removed_indexes.iter())
                .map(|index| format!("{name}: dropped the invalid index {index}")),
        );
        if server.cleanup_pending {
            lines.push(format!(
                "{name}: an invalid index may remain; the next run drops it"
            ));
        }
    }
    if !rows.is_empty() {
        let header = ["SERVER", "INDEX", "SIZE", "OUTCOME", "TIME", "REASON"];
        lines.insert(0, format_table(header, rows));
    }
    let counts = Vec::from_iter(
        counts
            .iter()
            .map(|(outcome, count)| format!("{count} {outcome}")),
    );
    let summary = match report.outcome {
        JobOutcome::Complete => "Completed",
        JobOutcome::Failed => "Failed",
        JobOutcome::Deadline => "Stopped at the deadline",
        JobOutcome::Interrupted => "Interrupted",
    };
    lines.push(format!(
        "{summary} after {:.1} s: {}",
        report.elapsed_seconds,
        counts.join(", ")
    ));
    lines.join("\n")
}
