//! The phases of a concurrent rebuild, and what its process waits for in each, by sampling.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::dataset::{BuildMeasurement, IndexKind};
use crate::{Server, Session};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Phase {
    Sampling,
    TableScan,
    Sort,
    /// All of the access method's work for which it reports no step.
    Build,
    Publish,
    ValidationIndexScan,
    ValidationSort,
    ValidationTableScan,
    WaitsAndCommits,
}

/// Each phase with its name, and the texts of the progress views that belong to it. The first match
/// counts.
const PHASES: [(Phase, &str, &[&str]); 9] = [
    (
        Phase::TableScan,
        "table scan",
        &["index: scanning table", "assigning tuples"],
    ),
    (
        Phase::Sampling,
        "sampling",
        &["index: initializing", "k-means"],
    ),
    (Phase::Sort, "sort", &["sorting live", "sorting dead"]),
    (Phase::Build, "build", &["building index"]),
    (Phase::Publish, "publish", &["publish"]),
    (
        Phase::ValidationIndexScan,
        "validation: index scan",
        &["validation: scanning index"],
    ),
    (
        Phase::ValidationSort,
        "validation: sort",
        &["validation: sorting"],
    ),
    (
        Phase::ValidationTableScan,
        "validation: table scan",
        &["validation: scanning table"],
    ),
    (Phase::WaitsAndCommits, "waits and commits", &[""]),
];

impl Phase {
    fn classify(text: &str) -> Self {
        let is_match = |patterns: &[&str]| patterns.iter().any(|pattern| text.contains(pattern));
        let entry = PHASES.iter().find(|(_, _, patterns)| is_match(patterns));
        entry.expect("the last pattern matches any text").0
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let entry = PHASES.iter().find(|(phase, ..)| phase == self);
        formatter.write_str(entry.expect("PHASES has every phase").1)
    }
}

/// An interval in which all samples of the rebuilding process were equal.
#[derive(Serialize, Deserialize)]
pub(super) struct Span {
    pub interval: Range<SystemTime>,
    pub phase: Phase,
    /// `None` while the process runs, or waits for a CPU.
    pub wait_event: Option<String>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Timeline(pub Vec<Span>);

impl Timeline {
    fn add_sample(&mut self, phase: Phase, wait_event: Option<String>) {
        let now = SystemTime::now();
        if let Some(last) = self.0.last_mut() {
            last.interval.end = now;
            if last.phase == phase && last.wait_event == wait_event {
                return;
            }
        }
        self.0.push(Span {
            interval: now..now,
            phase,
            wait_event,
        });
    }

    /// Returns the interval from the first sample of `phase` to its last.
    pub fn find_interval(&self, phase: Phase) -> Option<Range<SystemTime>> {
        let is_match = |span: &&Span| span.phase == phase;
        let (first, last) = (
            self.0.iter().find(is_match)?,
            self.0.iter().rfind(is_match)?,
        );
        Some(first.interval.start..last.interval.end)
    }

    /// Returns the total time of each phase that was seen.
    pub fn sum_phases(&self) -> BTreeMap<Phase, Duration> {
        let mut totals = BTreeMap::new();
        for span in &self.0 {
            *totals.entry(span.phase).or_default() += get_duration(&span.interval);
        }
        totals
    }
}

/// Returns zero for an empty or reversed `interval`.
pub(super) fn get_duration(interval: &Range<SystemTime>) -> Duration {
    (interval.end.duration_since(interval.start)).unwrap_or_default()
}

/// Rebuilds `index` while another session samples the progress views.
pub(super) fn rebuild_with_timeline(
    server: &Server,
    session: &mut Session,
    index: IndexKind,
) -> Result<(BuildMeasurement, Timeline)> {
    let mut monitor = server.connect()?;
    let is_publishing = match monitor.count_rows("pg_extension WHERE extname = 'pagestage'")? {
        0 => "false",
        _ => "EXISTS (SELECT FROM pagestage_builds WHERE phase <> 'writing')",
    };
    // A sorted GiST build reports no steps, but writes no page before the end of its scan.
    let is_sorted_gist = index == IndexKind::GistSorted;
    let pid: i32 = session.query_value("SELECT pg_backend_pid()")?;
    let query = format!(
        "SELECT CASE WHEN {is_publishing} THEN 'publish'
                     WHEN {is_sorted_gist} AND phase = 'building index' AND blocks_done < blocks_total
                     THEN 'building index: scanning table'
                     ELSE coalesce(phase, '') END,
                wait_event
         FROM pg_stat_get_activity({pid}) LEFT JOIN pg_stat_progress_create_index USING (pid)"
    );
    let is_finished = AtomicBool::new(false);
    let sample_phases = || -> Result<Timeline> {
        let mut timeline = Timeline::default();
        while !is_finished.load(SeqCst) {
            for row in monitor.query_rows(&query)? {
                timeline.add_sample(Phase::classify(row.get(0)), row.get(1));
            }
            std::thread::sleep(SAMPLE_INTERVAL);
        }
        Ok(timeline)
    };
    std::thread::scope(|scope| {
        let sampler = scope.spawn(sample_phases);
        let build = index.rebuild_index(session);
        is_finished.store(true, SeqCst);
        Ok((build?, sampler.join().expect("sampling does not panic")?))
    })
}
