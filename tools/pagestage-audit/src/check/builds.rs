//! The outcome of each build of one database.

use std::collections::{BTreeMap, BTreeSet};

use pagestage::{Error, RelationKind};
use pagestage_proto::{AbortReason, BuildOutcome, Generation, Lsn, StoreError, Visibility};

use super::timeline::Timeline;
use super::{CheckReport, Property};
use crate::history::{Event, Operation, Output};

/// Everything that the history says about one build.
#[derive(Default)]
pub struct BuildHistory<'a> {
    pub is_provisional: bool,
    pub is_overlapped: bool,
    pub finish: Option<&'a Event>,
    /// Workers that joined and never called `leave`.
    missing_worker_count: u32,
    /// Calls that may have returned an outcome.
    reports: Vec<&'a Event>,
}

fn get_terminal_outcome(event: &Event) -> Option<BuildOutcome> {
    match event.get_output()? {
        Output::Outcome(outcome) if *outcome != BuildOutcome::Running => Some(*outcome),
        _ => None,
    }
}

/// Returns whether `event` failed in a way that rules out any effect.
pub fn is_refused(event: &Event) -> bool {
    event.get_error().is_some_and(|error| {
        !matches!(
            error,
            Error::NodeStopped { .. } | Error::CommitOutcomeUnknown { .. }
        )
    })
}

impl<'a> BuildHistory<'a> {
    fn find_first_outcome(&self) -> Option<(&'a Event, BuildOutcome)> {
        let outcomes = self
            .reports
            .iter()
            .filter_map(|&event| Some((event, get_terminal_outcome(event)?)));
        outcomes.min_by_key(|(event, _)| event.end_time)
    }

    pub fn get_commit_lsn(&self) -> Option<Lsn> {
        match self.find_first_outcome()? {
            (_, BuildOutcome::Committed { commit_lsn, .. }) => Some(commit_lsn),
            _ => None,
        }
    }

    pub fn get_abort_reason(&self) -> Option<AbortReason> {
        match self.find_first_outcome()? {
            (_, BuildOutcome::Aborted(reason)) => Some(reason),
            _ => None,
        }
    }

    /// Returns whether the clients' own calls rule out a commit.
    fn is_abandoned(&self) -> bool {
        self.missing_worker_count > 0 || self.finish.is_none_or(is_refused)
    }

    pub fn is_aborted(&self) -> bool {
        self.is_abandoned()
            || matches!(
                self.find_first_outcome(),
                Some((_, BuildOutcome::Aborted(_)))
            )
    }

    fn check_outcome(&self, timeline: &Timeline<'_>, report: &mut CheckReport) {
        let Some((first, outcome)) = self.find_first_outcome() else {
            return report.add_count("builds_without_status", 1);
        };
        let is_committed = self.get_commit_lsn().is_some();
        report.add_count(
            if is_committed {
                "builds_committed"
            } else {
                "builds_aborted"
            },
            1,
        );
        if is_committed {
            if self.is_abandoned() {
                report.add_violation(Property::P2, format!("a build that failed, lost a worker or never finished has committed: {first}"));
            } else if self.finish.is_some_and(|finish| timeline.is_fenced(finish)) {
                report.add_violation(
                    Property::P5,
                    format!("a replaced writer has committed a build: {first}"),
                );
            } else if self
                .finish
                .is_some_and(|finish| finish.get_output().is_none())
            {
                report.add_count("builds_committed_without_reply", 1);
            }
        }
        for event in &self.reports {
            let is_consistent = match &event.result {
                Some(
                    Ok(Output::Outcome(BuildOutcome::Running))
                    | Err(Error::Store(StoreError::BuildNotFound(_))),
                ) => !timeline.is_before(first, event),
                Some(Ok(Output::Outcome(other))) => *other == outcome,
                _ => true,
            };
            if !is_consistent {
                report.add_violation(
                    Property::BuildStatus,
                    format!("{event} contradicts {first}"),
                );
            }
        }
    }
}

/// The builds and the local-only relations of one database.
#[derive(Default)]
pub struct Builds<'a> {
    histories: BTreeMap<Generation, BuildHistory<'a>>,
    local_only_generations: BTreeSet<Generation>,
}

impl<'a> Builds<'a> {
    /// `events` are sorted by start time.
    pub fn new(events: &[&'a Event]) -> Self {
        let mut builds = Self::default();
        for &event in events {
            let histories = &mut builds.histories;
            match (&event.operation, event.get_output()) {
                (
                    Operation::Create(_, RelationKind::LocalOnly),
                    Some(Output::Created(relation)),
                ) => {
                    builds.local_only_generations.insert(relation.generation);
                }
                (Operation::Begin(_, options), Some(Output::Created(relation))) => {
                    let history = histories.entry(relation.generation).or_default();
                    history.is_provisional = options.visibility == Visibility::Provisional;
                    history.is_overlapped =
                        options.publish_mode == Some(pagestage::PublishMode::Overlapped);
                }
                (Operation::Join(relation), Some(_)) => {
                    histories
                        .entry(relation.generation)
                        .or_default()
                        .missing_worker_count += 1
                }
                (Operation::Leave(relation), _) => {
                    let count = &mut histories
                        .entry(relation.generation)
                        .or_default()
                        .missing_worker_count;
                    *count = count.saturating_sub(1);
                }
                (Operation::Finish(relation), _) => {
                    let history = histories.entry(relation.generation).or_default();
                    history.finish = Some(event);
                    history.reports.push(event);
                }
                (Operation::GetBuildStatus(relation), _) => histories
                    .entry(relation.generation)
                    .or_default()
                    .reports
                    .push(event),
                _ => {}
            }
        }
        builds
    }

    pub fn find_build(&self, generation: Generation) -> Option<&BuildHistory<'a>> {
        self.histories.get(&generation)
    }

    pub fn is_local_only(&self, generation: Generation) -> bool {
        self.local_only_generations.contains(&generation)
    }

    pub fn is_aborted(&self, generation: Generation) -> bool {
        self.find_build(generation)
            .is_some_and(BuildHistory::is_aborted)
    }

    pub fn check_outcomes(&self, timeline: &Timeline<'_>, report: &mut CheckReport) {
        self.histories
            .values()
            .for_each(|history| history.check_outcome(timeline, report));
    }
}
