//! Which errors a call may return (P3, P4).

use std::collections::BTreeSet;
use std::time::Duration;

use pagestage::Error;
use pagestage_proto::{AbortReason, ReadPoint, StoreError};

use super::builds::Builds;
use super::timeline::{Timeline, get_reported_lsn};
use super::{CheckReport, Property};
use crate::history::{Event, Operation, Timestamp};

/// Checks the errors of one database's `events`, which are sorted by start time.
pub fn check_errors(events: &[&Event], builds: &Builds<'_>, report: &mut CheckReport) {
    // No process redoes the direct write of a killed one, so that also leaves a damaged page.
    let first_damage = events.iter().find(|event| match &event.operation {
        Operation::DamageStaging => true,
        Operation::WriteDirect(blocks, _) => {
            event.result.is_none() && builds.find_build(blocks.relation.generation).is_some()
        }
        _ => false,
    });
    let reported_lsns = BTreeSet::from_iter(events.iter().copied().filter_map(get_reported_lsn));
    for event in events {
        report.add_count("operations_without_reply", event.result.is_none().into());
        let Some(error) = event.get_error() else {
            continue;
        };
        report.add_count("operations_failed", 1);
        // Clients also read shortly before a reported LSN, and a new history skips LSNs (R14).
        if let Error::Store(StoreError::HistoryChanged { fork_lsn, .. }) = error
            && let Operation::Lookup(_, ReadPoint::At(lsn), _) = &event.operation
            && fork_lsn < lsn
            && !reported_lsns.contains(lsn)
        {
            continue;
        }
        let is_staging_damaged =
            first_damage.is_some_and(|damage| damage.start_time <= event.end_time);
        if let Some(property) =
            find_violated_property(&event.operation, error, builds, is_staging_damaged)
        {
            report.add_violation(
                property,
                format!("the error \"{error}\" is not permitted in {event}"),
            );
        }
    }
}

/// Checks that no LSN is reclaimed within `retention` of a time at which it was still the latest
/// (R5). `events` are sorted by start time.
pub fn check_retention(events: &[&Event], retention: Duration, report: &mut CheckReport) {
    let latest_reads = Vec::from_iter(events.iter().filter_map(|event| match event.operation {
        Operation::Lookup(_, ReadPoint::Latest, _) | Operation::Read(_, ReadPoint::Latest, _) => {
            Some((event, get_reported_lsn(event)?))
        }
        _ => None,
    }));
    for event in events {
        let Some(Error::Store(StoreError::HistoryReclaimed { lsn, .. })) = event.get_error() else {
            continue;
        };
        report.add_count("reads_of_reclaimed_history", 1);
        let horizon_time = event
            .end_time
            .saturating_sub(retention.as_micros() as Timestamp);
        let index = latest_reads.partition_point(|(read, _)| read.start_time <= horizon_time);
        let first_read = latest_reads[index..]
            .iter()
            .find(|(read, _)| read.host == event.host);
        if let Some((read, _)) = first_read.filter(|(_, latest_lsn)| latest_lsn <= lsn) {
            report.add_violation(
                Property::P5,
                format!("{event} is within the retention of {retention:?} after {read}"),
            );
        }
    }
}

/// Checks that no replica had reclaimed the LSN of a lease before a successful renewal of it (R12).
/// `events` are sorted by start time.
pub fn check_leases(events: &[&Event], timeline: &Timeline<'_>, report: &mut CheckReport) {
    let refusals = Vec::from_iter(events.iter().filter_map(|event| match event.get_error()? {
        Error::Store(StoreError::HistoryReclaimed { horizon_lsn, .. }) => {
            Some((event, horizon_lsn))
        }
        _ => None,
    }));
    for event in events.iter().filter(|event| event.get_output().is_some()) {
        let Operation::RenewLease(lsn) = &event.operation else {
            continue;
        };
        report.add_count("lease_renewals", 1);
        if let Some((read, _)) = (refusals.iter())
            .find(|(read, horizon_lsn)| *horizon_lsn > lsn && timeline.is_before(read, event))
        {
            report.add_violation(
                Property::P5,
                format!("{read} lacks history that is leased in {event}"),
            );
        }
    }
}

fn find_violated_property(
    operation: &Operation,
    error: &Error,
    builds: &Builds<'_>,
    is_staging_damaged: bool,
) -> Option<Property> {
    let (property, is_permitted) = match operation {
        _ if matches!(error, Error::NodeStopped { .. }) => return None,
        Operation::Evict | Operation::WriteDirect(..) | Operation::Flush(_) => {
            (Property::P3, false)
        }
        Operation::Lookup(_, at, replica) | Operation::Read(_, at, replica) => (
            Property::P5,
            is_permitted_in_store_read(error, *at, replica.is_some()),
        ),
        Operation::RenewLease(_) => (
            Property::P5,
            matches!(
                error,
                Error::StoreUnavailable { .. }
                    | Error::Store(StoreError::ReaderLeaseExpired { .. })
            ),
        ),
        // The owner may have dropped or truncated the relation since the lookup.
        Operation::ReadDirect(_) => (
            Property::L2,
            matches!(
                error,
                Error::RelationNotFound(_)
                    | Error::BlockOutOfRange { .. }
                    | Error::Store(
                        StoreError::RelationNotFound { .. } | StoreError::BlockOutOfRange { .. }
                    )
            ),
        ),
        Operation::GetBuildStatus(_) => (
            Property::BuildStatus,
            matches!(
                error,
                Error::StoreUnavailable { .. } | Error::Store(StoreError::BuildNotFound(_))
            ),
        ),
        _ => (
            Property::P4,
            is_permitted_on_writer(error, builds, is_staging_damaged),
        ),
    };
    (!is_permitted).then_some(property)
}

fn is_permitted_in_store_read(error: &Error, at: ReadPoint, is_single_replica: bool) -> bool {
    match error {
        Error::StoreUnavailable { .. } => true,
        // The model checks these answers.
        Error::RelationNotFound(_) | Error::BlockOutOfRange { .. } => true,
        Error::Store(StoreError::RelationNotFound { .. } | StoreError::BlockOutOfRange { .. }) => {
            true
        }
        Error::Store(StoreError::HistoryReclaimed { .. }) => at != ReadPoint::Latest,
        // Any other read must fail over to a good copy (R4).
        Error::Store(
            StoreError::Corrupt { .. }
            | StoreError::ReadFailed { .. }
            | StoreError::ExtentNotFound(_),
        ) => is_single_replica,
        // That includes `LsnInFuture`, because clients read only at LSNs that were reported.
        _ => false,
    }
}

fn is_permitted_on_writer(error: &Error, builds: &Builds<'_>, is_staging_damaged: bool) -> bool {
    match error {
        Error::CommitOutcomeUnknown { .. }
        | Error::TooManyBuilds { .. }
        | Error::StagingFull { .. }
        | Error::QuotaExceeded { .. } => true,
        // The build of a killed predecessor has not ended yet.
        Error::RelationBuilding(_) => true,
        Error::RelationNotFound(relation) => builds.is_aborted(relation.generation),
        Error::BuildNotFound(build) => builds.is_aborted(build.generation),
        // The store's answer to the upload of a replaced writer. The writer then logs an abort with
        // `StoreRefused`, which becomes the outcome only if the build had not ended.
        Error::Store(StoreError::BuildEnded(build)) => {
            builds.find_build(build.generation).is_some_and(|build| {
                build.is_aborted() && build.get_abort_reason() != Some(AbortReason::StoreRefused)
            })
        }
        Error::BuildAborted { reason, .. } => match reason {
            AbortReason::StagingIo | AbortReason::StagingCorrupt => is_staging_damaged,
            AbortReason::StoreRefused => false,
            _ => true,
        },
        Error::Io { .. }
        | Error::PageCorrupt { .. }
        | Error::LocalRelationFailed { .. }
        | Error::WriteIncomplete { .. } => is_staging_damaged,
        _ => false,
    }
}
