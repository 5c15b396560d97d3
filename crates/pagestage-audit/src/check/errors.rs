//! Which errors a call may return (P3, P4).

use pagestage::Error;
use pagestage_proto::{AbortReason, ReadPoint, StoreError};

use super::builds::Builds;
use super::{CheckReport, Property};
use crate::history::{Event, Operation};

/// Checks the errors of one database's `events`, which are sorted by start time.
pub fn check_errors(events: &[&Event], builds: &Builds<'_>, report: &mut CheckReport) {
    // No process redoes the direct write of a killed one, so that also leaves a damaged page.
    let first_damage = events.iter().find(|event| match event.operation {
        Operation::DamageStaging => true,
        Operation::WriteDirect(..) => event.result.is_none(),
        _ => false,
    });
    for event in events {
        report.add_count("operations_without_reply", event.result.is_none().into());
        let Some(error) = event.get_error() else {
            continue;
        };
        report.add_count("operations_failed", 1);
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
        Error::Store(StoreError::Corrupt { .. } | StoreError::ExtentNotFound(_)) => {
            is_single_replica
        }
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
        // The second is the store's answer to the upload of a replaced writer.
        Error::BuildNotFound(build) | Error::Store(StoreError::BuildEnded(build)) => {
            builds.is_aborted(build.generation)
        }
        Error::BuildAborted { reason, .. } => match reason {
            AbortReason::StagingIo | AbortReason::StagingCorrupt => is_staging_damaged,
            AbortReason::StoreRefused => false,
            _ => true,
        },
        // A publisher without a free descriptor can open neither its TLS files nor a segment.
        Error::InvalidConfig { .. } => is_staging_damaged,
        Error::Io { .. }
        | Error::PageCorrupt { .. }
        | Error::LocalRelationFailed { .. }
        | Error::WriteIncomplete { .. } => is_staging_damaged,
        _ => false,
    }
}
