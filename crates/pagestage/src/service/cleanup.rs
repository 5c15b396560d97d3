//! What follows the end of a relation or build: logging its abort, and draining its fence.

use pagestage_fault::hit;
use pagestage_proto::{AbortReason, Record, RelationId};

use super::Core;
use crate::catalog::CatalogIndex;
use crate::fence::ExclusiveAttempts;

/// A step that must not block its caller. If it cannot run yet, the recovery thread retries it.
#[derive(Debug, Clone, Copy)]
pub(super) enum CleanupStep {
    LogAbort {
        relation: RelationId,
        reason: AbortReason,
    },
    DeleteFiles {
        relation: RelationId,
        index: CatalogIndex,
    },
    FreeEntry(CatalogIndex),
}

impl Core {
    /// The caller does not hold the registry lock.
    pub(super) fn run_or_defer(&self, steps: impl IntoIterator<Item = CleanupStep>) {
        for step in steps {
            if !self.try_run_step(step) {
                self.registry.lock().deferred_steps.push(step);
            }
        }
    }

    pub(super) fn retry_deferred_steps(&self) {
        let steps = std::mem::take(&mut self.registry.lock().deferred_steps);
        self.run_or_defer(steps);
    }

    fn try_run_step(&self, step: CleanupStep) -> bool {
        // A process that rechecked the state before it changed may still use the files and the entry.
        let drain_fence = |index| {
            ExclusiveAttempts::new(&self.node, &self.process, index)
                .try_acquire()
                .is_ok()
        };
        match step {
            CleanupStep::LogAbort { relation, reason } => {
                hit("manager.abort.marked");
                let record = Record::AbortBuild { relation, reason };
                if self
                    .node
                    .log
                    .reserve_for_abort(&self.process)
                    .map(|mut reservation| reservation.append(&record))
                    .is_err()
                {
                    return false;
                }
                tracing::info!(build = %self.node.get_build_id(relation), %reason, "build aborted");
            }
            CleanupStep::DeleteFiles { relation, index } if drain_fence(index) => {
                self.registry
                    .lock()
                    .space
                    .queue_deletion(&self.node, relation);
                self.registry_changed.notify_all();
            }
            CleanupStep::FreeEntry(index) if drain_fence(index) => {
                self.registry.lock().free_entry(&self.node, index)
            }
            _ => return false,
        }
        true
    }
}
