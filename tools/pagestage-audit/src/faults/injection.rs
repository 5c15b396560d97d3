//! Injection of one fault in a chosen phase of a build.

use anyhow::Result;
use pagestage_fault::{Action, Rule};
use pagestage_proto::DatabaseId;

use super::catalog::{Fault, FaultKind, Phase, TARGET_TIMEOUT};
use super::report::InjectedFault;
use super::testbed::Testbed;
use crate::history::get_timestamp;

impl Phase {
    /// Returns the fault point at which a build is held during the injection.
    fn get_point(self) -> Option<&'static str> {
        Some(match self {
            Self::Begin => "manager.begin.registered",
            Self::Write => crate::load::BUILDER_POINT,
            Self::Flush => "manager.finish.before_flush",
            Self::Upload => "upload.extent.granted",
            Self::Prepare => "manager.finish.uploaded",
            Self::Fence => "manager.finish.fence_acquired",
            Self::Commit => "manager.finish.before_commit",
            Self::Adopt => "manager.page_cache.file_adopted",
            Self::Abort => "manager.abort.marked",
            Self::Cleanup => "manager.delete.before_unlink",
            Self::Unknown => return None,
        })
    }
}

impl Testbed {
    /// Injects a fault while a build of `database` is in `phase`. Returns `None`, and reports
    /// nothing, if its target does not exist at the moment.
    pub fn inject_fault(
        &mut self,
        kind: FaultKind,
        database: DatabaseId,
        phase: Phase,
    ) -> Result<Option<Fault>> {
        use FaultKind::*;
        let node = self.get_writer(database).node;
        let (phase, held_build) = match (kind, phase.get_point()) {
            // These processes exist only in one part of a build, and are caught there.
            (KillWorker | PauseWorker, _) => (Phase::Write, None),
            (KillLateWriter | PauseLateWriter, _) => (Phase::Flush, None),
            // These wait for commits, or for every node.
            (LossyOverride | RestoreAllDisks | LostSuccessor, _) | (_, None) => {
                (Phase::Unknown, None)
            }
            (_, Some(point)) => {
                match self.wait_for_point(node, point, Rule::once(Action::Pause), TARGET_TIMEOUT)? {
                    Some(held_build) => (phase, Some(held_build)),
                    None => (Phase::Unknown, None),
                }
            }
        };
        let (time, held_build) = (get_timestamp(), Fault::with_guard(held_build));
        let injected = if kind < KillLeader {
            self.inject_compute_fault(kind, database, held_build)?
                .map(|fault| (fault, node.to_string()))
        } else {
            self.inject_store_fault(kind, database)?
        };
        Ok(injected.map(|(fault, target)| {
            self.report.faults.push(InjectedFault {
                time,
                kind,
                database,
                phase,
                target,
            });
            fault
        }))
    }
}
