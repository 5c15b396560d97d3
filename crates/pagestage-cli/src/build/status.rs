//! `build list` and `build status`.

use std::cmp::Reverse;
use std::io::Write;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressDrawTarget, ProgressStyle};
use pagestage_client::StoreClient;
use pagestage_proto::{
    AbortReason, BuildOutcome, BuildPhase, BuildProgress, BuildStatus, DatabaseId, Lsn,
    RelationNumber, WaitReason,
};
use serde::Serialize;
use serde_json::json;

use super::BuildSelector;
use crate::cluster_directory::{ClusterDirectory, list_databases};
use crate::interrupt::InterruptFlag;
use crate::output::{Report, convert_pages_to_bytes, format_optional, format_table, print_message};
use crate::parallel::map_concurrently;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A database without a leader must not freeze the live view of the others for long.
const WATCH_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_WATCHED_ENDED_BUILDS: usize = 10;
const PROGRESS_BAR_WIDTH: usize = 20;

/// The JSON form of a build's status.
#[derive(Default, Serialize)]
struct BuildRow {
    build_id: String,
    database: DatabaseId,
    relation: Option<RelationNumber>,
    outcome: &'static str,
    commit_lsn: Option<Lsn>,
    page_count: Option<u64>,
    abort_reason: Option<AbortReason>,
    #[serde(flatten)]
    progress: Option<ProgressRow>,
}

#[derive(Serialize)]
struct ProgressRow {
    phase: BuildPhase,
    wait_reason: Option<WaitReason>,
    total_bytes: u64,
    published_bytes: u64,
    bytes_per_second: u64,
    elapsed_seconds: f64,
    remaining_seconds: Option<u64>,
    paused: bool,
    priority: u8,
    rate_cap: Option<u64>,
}

impl From<&BuildStatus> for BuildRow {
    fn from(status: &BuildStatus) -> Self {
        let row = Self {
            build_id: status.build.to_string(),
            database: status.build.database,
            relation: status.relation,
            ..Self::default()
        };
        match status.outcome {
            BuildOutcome::Running => Self {
                outcome: "running",
                progress: status.progress.as_ref().map(ProgressRow::from),
                ..row
            },
            BuildOutcome::Committed {
                commit_lsn,
                page_count,
            } => Self {
                outcome: "committed",
                commit_lsn: Some(commit_lsn),
                page_count: Some(page_count),
                ..row
            },
            BuildOutcome::Aborted(reason) => Self {
                outcome: "aborted",
                abort_reason: Some(reason),
                ..row
            },
        }
    }
}

impl From<&BuildProgress> for ProgressRow {
    fn from(progress: &BuildProgress) -> Self {
        // While the builder writes, neither the final size nor the publish rate is known.
        let has_estimate = progress.phase >= BuildPhase::Uploading
            && !progress.is_paused
            && progress.bytes_per_second > 0;
        let remaining_bytes = progress
            .total_bytes
            .saturating_sub(progress.published_bytes);
        Self {
            phase: progress.phase,
            wait_reason: progress.wait_reason,
            total_bytes: progress.total_bytes,
            published_bytes: progress.published_bytes,
            bytes_per_second: progress.bytes_per_second,
            elapsed_seconds: Duration::from_millis(progress.elapsed_ms).as_secs_f64(),
            remaining_seconds: has_estimate
                .then(|| remaining_bytes.div_ceil(progress.bytes_per_second)),
            paused: progress.is_paused,
            priority: progress.priority,
            rate_cap: progress.rate_cap,
        }
    }
}

impl BuildRow {
    fn is_running(&self) -> bool {
        self.commit_lsn.is_none() && self.abort_reason.is_none()
    }

    fn format_cells(&self) -> [String; 8] {
        let progress = self.progress.as_ref();
        let size = progress
            .map(|progress| ByteSize(progress.total_bytes))
            .or(self.page_count.map(convert_pages_to_bytes));
        let detail = match (self.commit_lsn, self.abort_reason, progress) {
            (Some(commit_lsn), ..) => format!("at LSN {commit_lsn}"),
            (_, Some(reason), _) => reason.to_string(),
            (.., Some(progress)) => progress.format_detail(),
            (None, None, None) => "its compute node has sent no recent report".to_owned(),
        };
        [
            self.build_id.clone(),
            format_optional(self.relation),
            progress
                .map_or(self.outcome, |progress| get_phase_name(progress.phase))
                .to_owned(),
            format_optional(size),
            format_optional(progress.map(ProgressRow::format_bar)),
            format_optional(
                progress.map(|progress| format!("{}/s", ByteSize(progress.bytes_per_second))),
            ),
            format_optional(
                progress
                    .and_then(|progress| progress.remaining_seconds)
                    .map(Duration::from_secs)
                    .map(humantime::format_duration),
            ),
            detail,
        ]
    }
}

impl ProgressRow {
    fn format_bar(&self) -> String {
        let percentage = (self.published_bytes * 100 / self.total_bytes.max(1)).min(100) as usize;
        format!(
            "[{:PROGRESS_BAR_WIDTH$}] {percentage:3}%",
            "=".repeat(percentage * PROGRESS_BAR_WIDTH / 100)
        )
    }

    fn format_detail(&self) -> String {
        let wait_target = self.wait_reason.and_then(|reason| match reason {
            WaitReason::Paused | WaitReason::RateCap => None,
            WaitReason::Credits => Some("credits".to_owned()),
            WaitReason::Store => Some("the store".to_owned()),
            WaitReason::StoreFull => Some("disk space in the store".to_owned()),
            WaitReason::LogSpace => Some("log space".to_owned()),
            WaitReason::Fence { pid } => Some(format!("process {pid} to leave the fence")),
        });
        let details = [
            self.paused.then(|| "paused".to_owned()),
            wait_target.map(|target| format!("waiting for {target}")),
            self.rate_cap
                .map(|rate_cap| format!("capped at {}/s", ByteSize(rate_cap))),
            (self.priority > 1).then(|| format!("priority {}", self.priority)),
        ];
        details.into_iter().flatten().collect::<Vec<_>>().join(", ")
    }
}

pub fn get_phase_name(phase: BuildPhase) -> &'static str {
    match phase {
        BuildPhase::Writing => "writing",
        BuildPhase::Flushing => "flushing",
        BuildPhase::Uploading => "uploading",
        BuildPhase::Preparing => "preparing",
        BuildPhase::Fencing => "fencing",
        BuildPhase::Committing => "committing",
    }
}

fn format_builds(rows: &[BuildRow]) -> String {
    if rows.is_empty() {
        return "No builds.".to_owned();
    }
    format_table(
        [
            "BUILD",
            "RELATION",
            "STATE",
            "SIZE",
            "PUBLISHED",
            "RATE",
            "TIME LEFT",
            "DETAIL",
        ],
        rows.iter().map(BuildRow::format_cells),
    )
}

pub fn create_build_report(status: &BuildStatus) -> Report {
    let row = BuildRow::from(status);
    Report::new(format_builds(std::slice::from_ref(&row)), &row)
}

pub fn get_build_status(selector: &BuildSelector, should_wait: bool) -> Result<Report> {
    let mut client = selector.cluster.create_client()?;
    loop {
        let status = client.get_build_status(selector.build_id)?;
        match status.outcome {
            BuildOutcome::Running if should_wait => std::thread::sleep(POLL_INTERVAL),
            BuildOutcome::Aborted(_) if should_wait => {
                return Ok(Report {
                    is_success: false,
                    ..create_build_report(&status)
                });
            }
            _ => return Ok(create_build_report(&status)),
        }
    }
}

/// The builds of the databases that answered: running ones first, and then the newest first.
struct BuildList {
    rows: Vec<BuildRow>,
    errors: Vec<String>,
}

/// Lists the builds of all databases concurrently, over connections that persist between calls.
struct BuildLister {
    selected_database: Option<DatabaseId>,
    /// Never empty.
    clients: Vec<StoreClient>,
}

impl BuildLister {
    fn fetch_builds(&mut self) -> Result<BuildList> {
        let databases = list_databases(&mut self.clients[0], self.selected_database)?;
        self.clients
            .resize(databases.len().max(1), self.clients[0].clone());
        let results = map_concurrently(
            self.clients.iter_mut().zip(databases),
            |(client, database)| {
                client.list_builds(database).map_err(|error| {
                    format!("cannot list the builds of database {database}: {error}")
                })
            },
        );
        let mut builds: Vec<&BuildStatus> = results.iter().flatten().flatten().collect();
        builds.sort_by_key(|status| {
            (
                status.outcome != BuildOutcome::Running,
                status.build.database,
                Reverse(status.build.generation),
            )
        });
        Ok(BuildList {
            rows: builds.into_iter().map(BuildRow::from).collect(),
            errors: results
                .iter()
                .filter_map(|result| result.as_ref().err().cloned())
                .collect(),
        })
    }
}

pub fn list_builds(
    cluster: &ClusterDirectory,
    selected_database: Option<DatabaseId>,
) -> Result<Report> {
    let BuildList { rows, errors } = BuildLister {
        selected_database,
        clients: vec![cluster.create_client()?],
    }
    .fetch_builds()?;
    ensure!(errors.is_empty() || !rows.is_empty(), errors.join("\n"));
    for error in &errors {
        print_message(&format!("error: {error}"));
    }
    Ok(Report {
        is_success: errors.is_empty(),
        ..Report::new(
            format_builds(&rows),
            json!({"builds": rows, "errors": errors}),
        )
    })
}

/// Redraws the list on a terminal, and otherwise prints it after each change.
pub fn watch_builds(
    cluster: &ClusterDirectory,
    selected_database: Option<DatabaseId>,
    json_output: bool,
) -> Result<Report> {
    ensure!(
        !json_output,
        "--watch cannot be combined with --json, which prints one object"
    );
    let interrupt = InterruptFlag::install()?;
    let mut client = cluster.create_client()?;
    client.set_timeout(Some(WATCH_REQUEST_TIMEOUT));
    let mut lister = BuildLister {
        selected_database,
        clients: vec![client],
    };
    let display = ProgressBar::with_draw_target(None, ProgressDrawTarget::stdout())
        .with_style(ProgressStyle::with_template("{msg}")?);
    let mut history = WatchHistory::default();
    let mut previous_text = String::new();
    while !interrupt.is_set() {
        let text = match lister.fetch_builds() {
            Ok(list) => [
                vec![format_builds(&history.select_rows(list.rows))],
                list.errors,
            ]
            .concat()
            .join("\n"),
            Err(error) => format!("{error:#}"),
        };
        if !display.is_hidden() {
            display.set_message(text.clone());
        } else if text != previous_text && writeln!(std::io::stdout(), "{text}\n").is_err() {
            break;
        }
        previous_text = text;
        std::thread::sleep(POLL_INTERVAL);
    }
    display.abandon();
    Ok(Report::new("", json!({})))
}

/// The builds that the live view has seen running, most recently seen first.
#[derive(Default)]
struct WatchHistory(Vec<String>);

impl WatchHistory {
    /// Keeps the running builds, and the last few that ended while the view was open.
    fn select_rows(&mut self, mut rows: Vec<BuildRow>) -> Vec<BuildRow> {
        let running_ids: Vec<String> = rows
            .iter()
            .filter(|row| row.is_running())
            .map(|row| row.build_id.clone())
            .collect();
        self.0.retain(|build_id| !running_ids.contains(build_id));
        self.0.truncate(MAX_WATCHED_ENDED_BUILDS);
        self.0.splice(..0, running_ids);
        rows.retain(|row| self.0.contains(&row.build_id));
        rows
    }
}
