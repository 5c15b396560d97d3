//! Relates the times of one database's events to its LSNs and epochs.

use std::collections::BTreeMap;
use std::time::Duration;

use pagestage::Error;
use pagestage_proto::{BuildOutcome, Epoch, Lsn, ReadPoint, StoreError};

use super::{CheckReport, Property};
use crate::history::{Event, Operation, Output, Timestamp};

/// Returns the LSN that the result of `event` proves to be durable.
pub fn get_reported_lsn(event: &Event) -> Option<Lsn> {
    match event.result.as_ref()? {
        Ok(Output::Durable(lsn) | Output::Relation(lsn, _) | Output::Pages(lsn, _))
        | Ok(Output::Outcome(BuildOutcome::Committed {
            commit_lsn: lsn, ..
        }))
        | Err(Error::Store(StoreError::RelationNotFound { lsn, .. })) => Some(*lsn),
        _ => None,
    }
}

pub struct Timeline<'a> {
    clock_skew: Timestamp,
    /// For each host, the events that reported a new highest LSN, by end time.
    reports: BTreeMap<&'a str, Vec<(&'a Event, Lsn)>>,
    first_events: BTreeMap<Epoch, &'a Event>,
}

impl<'a> Timeline<'a> {
    /// `events` are sorted by start time.
    pub fn new(events: &[&'a Event], clock_skew: Duration) -> Self {
        let mut timeline = Self {
            clock_skew: clock_skew.as_micros() as Timestamp,
            reports: BTreeMap::new(),
            first_events: BTreeMap::new(),
        };
        let mut reports = Vec::new();
        for &event in events {
            reports.extend(get_reported_lsn(event).map(|lsn| (event, lsn)));
            // Other operations may come from a process that is attached to another database.
            if matches!(
                event.operation,
                Operation::LookupLocal(_) | Operation::Evict
            ) {
                timeline.first_events.entry(event.epoch).or_insert(event);
            }
        }
        reports.sort_by_key(|(event, _)| event.end_time);
        for (event, lsn) in reports {
            let host_reports = timeline.reports.entry(&event.host).or_default();
            if host_reports
                .last()
                .is_none_or(|(_, highest_lsn)| *highest_lsn < lsn)
            {
                host_reports.push((event, lsn));
            }
        }
        timeline
    }

    /// Returns whether `first` certainly returned before `second` was invoked.
    pub fn is_before(&self, first: &Event, second: &Event) -> bool {
        let clock_skew = if first.host == second.host {
            0
        } else {
            self.clock_skew
        };
        first.end_time.saturating_add(clock_skew) < second.start_time
    }

    /// Returns the highest LSN that any client had been told when `event` was invoked.
    pub fn get_known_lsn(&self, event: &Event) -> Lsn {
        let find_highest = |reports: &Vec<(&Event, Lsn)>| {
            let count = reports.partition_point(|(earlier, _)| self.is_before(earlier, event));
            reports[..count].last().map(|(_, lsn)| *lsn)
        };
        self.reports
            .values()
            .filter_map(find_highest)
            .max()
            .unwrap_or_default()
    }

    /// Returns whether a later epoch had begun when `event` was invoked.
    pub fn is_fenced(&self, event: &Event) -> bool {
        let mut later_epochs = self.first_events.range(Epoch(event.epoch.0 + 1)..);
        later_epochs.any(|(_, first)| self.is_before(first, event))
    }

    /// Checks that no result goes back behind an LSN that was reported before the call.
    pub fn check_lsns(&self, events: &[&Event], report: &mut CheckReport) {
        for event in events {
            let Some(lsn) = get_reported_lsn(event) else {
                continue;
            };
            let known_lsn = self.get_known_lsn(event);
            let (property, expected) = match event.operation {
                Operation::Lookup(_, ReadPoint::At(lsn), _)
                | Operation::Read(_, ReadPoint::At(lsn), _) => (Property::P5, lsn..=lsn),
                Operation::Lookup(..) | Operation::Read(..) => {
                    report.add_count("latest_reads", 1);
                    (Property::Linearizability, known_lsn..=Lsn(u64::MAX))
                }
                Operation::Finish(_) => (Property::P5, known_lsn.next()..=Lsn(u64::MAX)),
                _ => continue,
            };
            if !expected.contains(&lsn) {
                report.add_violation(
                    property,
                    format!(
                        "the result has LSN {lsn}, and the call required LSN {}: {event}",
                        expected.start()
                    ),
                );
            }
        }
    }
}
