//! `build status`, and the text and JSON forms of a build.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use pagestage_proto::{
    AbortReason, BuildHistory, BuildOutcome, BuildPhase, BuildProgress, BuildStatus, DatabaseId,
    Lsn, RelationNumber, WaitReason,
};
use serde::Serialize;

use super::BuildSelector;
use crate::output::{Report, convert_pages_to_bytes, format_optional, format_table};

pub const POLL_INTERVAL: Duration = Duration::from_millis(250);
const PROGRESS_BAR_WIDTH: usize = 10;

/// The JSON form of a build's status.
#[derive(Default, Serialize)]
pub struct BuildRow {
    pub build_id: String,
    database: DatabaseId,
    relation: Option<RelationNumber>,
    outcome: &'static str,
    commit_lsn: Option<Lsn>,
    page_count: Option<u64>,
    abort_reason: Option<AbortReason>,
    #[serde(flatten)]
    progress: Option<ProgressRow>,
    #[serde(flatten)]
    history: Option<HistoryRow>,
}

#[derive(Serialize)]
struct HistoryRow {
    name: Option<String>,
    start_time: String,
    total_bytes: u64,
    elapsed_seconds: f64,
    phase_seconds: BTreeMap<BuildPhase, f64>,
    wait_seconds: BTreeMap<&'static str, f64>,
}

impl From<&BuildHistory> for HistoryRow {
    fn from(history: &BuildHistory) -> Self {
        let convert_to_seconds = |milliseconds: &u64| *milliseconds as f64 / 1000.0;
        Self {
            name: history.name.clone(),
            start_time: humantime::format_rfc3339_seconds(history.get_start_time()).to_string(),
            total_bytes: history.total_bytes,
            elapsed_seconds: history.get_duration().as_secs_f64(),
            phase_seconds: (history.phase_ms.iter())
                .map(|(phase, time)| (*phase, convert_to_seconds(time)))
                .collect(),
            wait_seconds: (history.wait_ms.iter())
                .map(|(reason, time)| (reason.get_name(), convert_to_seconds(time)))
                .collect(),
        }
    }
}

impl HistoryRow {
    /// The name comes from another machine, so its control characters are escaped.
    fn format_summary(&self) -> String {
        let name = (self.name.as_ref()).map(|name| format!("{}, ", name.escape_debug()));
        let longest_wait = (self.wait_seconds.iter())
            .max_by(|first, second| first.1.total_cmp(second.1))
            .filter(|(_, seconds)| **seconds >= 0.05)
            .map(|(reason, seconds)| format!(", {seconds:.1} s of it waiting ({reason})"));
        format!(
            "{}started {}, took {:.1} s{}",
            name.unwrap_or_default(),
            self.start_time,
            self.elapsed_seconds,
            longest_wait.unwrap_or_default()
        )
    }

    fn format_times(&self) -> String {
        let phases = (self.phase_seconds.iter())
            .map(|(phase, seconds)| [phase.get_name().to_owned(), format!("{seconds:.3}")]);
        let waits = (self.wait_seconds.iter())
            .map(|(reason, seconds)| [format!("waiting: {reason}"), format!("{seconds:.3}")]);
        format_table(["PHASE OR WAIT", "SECONDS"], phases.chain(waits))
    }
}

#[derive(Serialize)]
struct ProgressRow {
    name: Option<String>,
    builder: Option<String>,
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
            history: status.history.as_ref().map(HistoryRow::from),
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
            name: progress.name.clone(),
            builder: progress.builder.clone(),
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
    pub fn is_running(&self) -> bool {
        self.commit_lsn.is_none() && self.abort_reason.is_none()
    }

    fn format_cells(&self) -> [String; 8] {
        let progress = self.progress.as_ref();
        let size = progress
            .map(|progress| ByteSize(progress.total_bytes))
            .or(self.page_count.map(convert_pages_to_bytes))
            .or((self.history.as_ref()).map(|history| ByteSize(history.total_bytes)));
        let detail = match (self.commit_lsn, self.abort_reason, progress) {
            (Some(commit_lsn), ..) => format!("at LSN {commit_lsn}"),
            (_, Some(reason), _) => reason.to_string(),
            (.., Some(progress)) => progress.format_summary(),
            (None, None, None) => "its compute node has sent no recent report".to_owned(),
        };
        [
            self.build_id.clone(),
            format_optional(self.relation),
            progress
                .map_or(self.outcome, |progress| progress.phase.get_name())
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
            match &self.history {
                Some(history) => format!("{detail}; {}", history.format_summary()),
                None => detail,
            },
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

    /// The names come from other machines, so their control characters are escaped.
    fn format_summary(&self) -> String {
        let parts = [
            (self.name.as_ref()).map(|name| name.escape_debug().to_string()),
            (self.builder.as_ref()).map(|name| format!("on builder {}", name.escape_debug())),
            Some(self.format_detail()).filter(|detail| !detail.is_empty()),
        ];
        Vec::from_iter(parts.into_iter().flatten()).join(", ")
    }

    fn format_detail(&self) -> String {
        let wait_target = self.wait_reason.and_then(|reason| match reason {
            WaitReason::Paused | WaitReason::RateCap => None,
            WaitReason::Queries => Some("the queries of its node".to_owned()),
            WaitReason::Builder => Some("a free builder".to_owned()),
            WaitReason::Credits => Some("credits".to_owned()),
            WaitReason::Store => Some("the store".to_owned()),
            WaitReason::StoreFull => Some("disk space in the store".to_owned()),
            WaitReason::LogSpace => Some("log space".to_owned()),
            WaitReason::Fence { pid } => Some(format!("process {pid} to leave the fence")),
        });
        let details = [
            self.paused.then(|| match self.phase {
                BuildPhase::Writing => "will pause before its publish".to_owned(),
                _ => "paused".to_owned(),
            }),
            wait_target.map(|target| format!("waiting for {target}")),
            self.rate_cap
                .map(|rate_cap| format!("capped at {}/s", ByteSize(rate_cap))),
            (self.priority > 1).then(|| format!("priority {}", self.priority)),
        ];
        details.into_iter().flatten().collect::<Vec<_>>().join(", ")
    }
}

/// Describes what delays a build, and the controls that apply to it.
pub fn format_detail(progress: &BuildProgress) -> String {
    ProgressRow::from(progress).format_detail()
}

pub fn format_builds(rows: &[BuildRow]) -> String {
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
    let mut text = format_builds(std::slice::from_ref(&row));
    if let Some(history) = &row.history {
        text = format!("{text}\n\n{}", history.format_times());
    }
    Report::new(text, &row)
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
