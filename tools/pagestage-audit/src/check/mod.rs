//! The history checker. It uses the system's identifier and error types, and none of its logic.

mod builds;
mod disks;
mod errors;
mod final_reads;
mod model;
mod register;
#[cfg(test)]
mod tests;
mod timeline;

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use pagestage_proto::DatabaseId;
use serde::Serialize;

use self::builds::Builds;
use self::timeline::Timeline;
use crate::history::{Event, Operation, read_history};

/// Violations that a report describes for each property. It counts the others.
const MAX_LISTED_VIOLATIONS: usize = 5;
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// What a violation contradicts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, strum::Display)]
pub enum Property {
    /// A committed build has the pages that were written.
    P1,
    /// An uncommitted build leaves nothing behind.
    P2,
    /// An eviction never fails, is never dropped, and never reaches the store unlogged.
    P3,
    /// Only the documented refusals occur.
    P4,
    /// Acknowledged writes survive, and every answer is right.
    P5,
    /// A read on the writer's node, which its page cache may answer, returns the latest write.
    L2,
    /// A read of the latest state includes everything that was acknowledged or read before it.
    Linearizability,
    /// A build has one outcome, and `get_build_status` reports it.
    BuildStatus,
    /// After an override, no replica serves the lost history (R13, R14).
    History,
    /// Without faults, every operation completes, and no process crashes.
    Liveness,
}

/// One wrong answer, leftover file or hang.
#[derive(Debug, Clone, Serialize)]
pub struct Violation {
    /// The promise that it contradicts.
    pub property: Property,
    /// The events or files that show it.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.property, self.detail)
    }
}

/// What was checked, and what was wrong.
#[derive(Debug, Default, Clone, Serialize)]
pub struct CheckReport {
    pub counts: BTreeMap<&'static str, u64>,
    pub violation_count: u64,
    pub violations: Vec<Violation>,
}

impl fmt::Display for CheckReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, count) in &self.counts {
            writeln!(formatter, "{name:<32}{count}")?;
        }
        write!(formatter, "{:<32}{}", "violations", self.violation_count)?;
        self.violations
            .iter()
            .try_for_each(|violation| write!(formatter, "\n{violation}"))
    }
}

impl CheckReport {
    pub(crate) fn add_violation(&mut self, property: Property, detail: String) {
        self.violation_count += 1;
        let listed = self
            .violations
            .iter()
            .filter(|violation| violation.property == property);
        if listed.count() < MAX_LISTED_VIOLATIONS {
            self.violations.push(Violation { property, detail });
        }
    }

    pub(crate) fn add_count(&mut self, name: &'static str, amount: usize) {
        *self.counts.entry(name).or_default() += amount as u64;
    }
}

/// What to examine besides the history.
#[derive(Debug, Clone, Default)]
pub struct CheckOptions {
    /// If set, the final state is read from every replica of this cluster.
    pub cluster_directory: Option<PathBuf>,
    pub staging_directories: Vec<PathBuf>,
    pub page_cache_directories: Vec<PathBuf>,
    pub store_directories: Vec<PathBuf>,
    /// Bound on the difference between the clocks of two machines.
    pub clock_skew: Duration,
    /// Lower bound on the store's `database.retention`.
    pub retention: Duration,
    /// How long one final read, or the deletion of files, may take.
    pub timeout: Duration,
}

impl CheckOptions {
    /// Adds the directories of the nodes of a local cluster that have run.
    pub fn add_node_directories(&mut self, layout: &pagestage_cluster::ClusterLayout) {
        let store_nodes = layout.list_store_nodes().into_iter();
        self.store_directories
            .extend(store_nodes.map(|node| layout.get_node_directory(node)));
        let compute_nodes = layout.list_compute_nodes().into_iter();
        self.page_cache_directories
            .extend(compute_nodes.map(|node| layout.get_page_cache_directory(node.get_index())));
        let staging_directories = layout
            .list_compute_nodes()
            .into_iter()
            .map(|node| layout.get_staging_directory(node.get_index()));
        self.staging_directories
            .extend(staging_directories.filter(|directory| directory.exists()));
    }
}

/// Checks the history of a load that has stopped, and adds the findings to `report`.
pub fn check_history(
    history_directory: &Path,
    options: &CheckOptions,
    report: &mut CheckReport,
) -> Result<()> {
    let mut events = read_history(history_directory)?;
    ensure!(
        !group_by_database(&events).is_empty(),
        "{} holds no history of a writer",
        history_directory.display()
    );
    if let Some(cluster_directory) = &options.cluster_directory {
        final_reads::read_final_state(
            cluster_directory,
            history_directory,
            &group_by_database(&events),
            options.timeout,
            report,
        )?;
        events = read_history(history_directory)?;
    }
    let builds = check_events(&events, options, report);
    disks::inspect_directories(options, &builds, report)
}

/// Omits the databases whose writes are not in `events`, because their reads cannot be judged.
fn group_by_database(events: &[Event]) -> BTreeMap<DatabaseId, Vec<&Event>> {
    let mut databases = BTreeMap::<_, Vec<_>>::new();
    for event in events {
        databases.entry(event.database).or_default().push(event);
    }
    databases.retain(|_, events| {
        events.iter().any(|event| {
            matches!(
                event.operation,
                Operation::Create(..) | Operation::Begin(..)
            )
        })
    });
    databases
}

fn check_events<'a>(
    events: &'a [Event],
    options: &CheckOptions,
    report: &mut CheckReport,
) -> BTreeMap<DatabaseId, Builds<'a>> {
    let databases = group_by_database(events);
    let checked_count = databases.values().map(Vec::len).sum();
    report.add_count("operations", checked_count);
    report.add_count("operations_skipped", events.len() - checked_count);
    let check_database = |(database, events): (DatabaseId, Vec<&'a Event>)| {
        let timeline = Timeline::new(&events, options.clock_skew);
        timeline.check_lsns(&events, report);
        let builds = Builds::new(&events);
        builds.check_outcomes(&timeline, report);
        model::check_reads(&events, &timeline, &builds, report);
        errors::check_errors(&events, &builds, report);
        errors::check_retention(&events, options.retention, report);
        errors::check_leases(&events, &timeline, report);
        (database, builds)
    };
    databases.into_iter().map(check_database).collect()
}

/// Repeats `attempt` until it succeeds, and returns its last error after `timeout`.
pub fn retry_until_timeout<T, E>(
    timeout: Duration,
    mut attempt: impl FnMut() -> Result<T, E>,
) -> Result<T, E> {
    let start_time = Instant::now();
    loop {
        match attempt() {
            Err(_) if start_time.elapsed() < timeout => std::thread::sleep(RETRY_INTERVAL),
            result => return result,
        }
    }
}
