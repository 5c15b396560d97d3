//! The kinds of fault, and how one is aimed at a phase of a build.

use std::time::Duration;

use anyhow::Result;
use pagestage_fault::{Action, Rule};
use pagestage_proto::DatabaseId;
use serde::Serialize;

use super::report::InjectedFault;
use super::testbed::Testbed;
use crate::history::get_timestamp;

/// How long an injection waits for a build to reach its phase, or for a process to appear.
pub const TARGET_TIMEOUT: Duration = Duration::from_millis(600);

/// `docs/guarantees.md` describes each kind. Those from `KillLeader` on target the store.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    strum::Display,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum FaultKind {
    KillBuilder,
    PauseBuilder,
    KillWorker,
    PauseWorker,
    KillEvictor,
    PauseEvictor,
    KillLateWriter,
    PauseLateWriter,
    KillClients,
    KillService,
    PauseService,
    RestartService,
    KillComputeNode,
    PauseComputeNode,
    ReplaceWriter,
    OperatorAbort,
    StagingIoError,
    StagingFull,
    StagingBitFlip,
    ComputeDescriptors,
    KillLeader,
    PauseLeader,
    KillFollower,
    PauseFollower,
    RestartStoreNode,
    DrainStoreNode,
    OneWayPartition,
    TwoWayPartition,
    LostCommitReply,
    LostReply,
    PowerLoss,
    TornWrites,
    ClusterPowerLoss,
    StoreIoError,
    StoreFull,
    StoreBitFlip,
    StoreDescriptors,
    OldDisk,
    EmptyDisk,
}

/// Where a build of the targeted database stood when a fault was injected.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    strum::Display,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Phase {
    Begin,
    Write,
    Flush,
    Upload,
    Prepare,
    Fence,
    Commit,
    Abort,
    Cleanup,
    /// No phase was chosen, or no build reached it in time.
    Unknown,
}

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
            Self::Abort => "manager.abort.marked",
            Self::Cleanup => "manager.delete.before_unlink",
            Self::Unknown => return None,
        })
    }
}

/// A fault that lasts until it is dropped.
#[derive(Default)]
#[must_use = "dropping it ends the fault"]
pub struct Fault(Option<Box<dyn FnOnce()>>);

impl Fault {
    pub fn with_undo(undo: impl FnOnce() + 'static) -> Self {
        Self(Some(Box::new(undo)))
    }

    pub fn with_guard<T: 'static>(guard: T) -> Self {
        Self::with_undo(|| drop(guard))
    }
}

impl Drop for Fault {
    fn drop(&mut self) {
        if let Some(undo) = self.0.take() {
            undo();
        }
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
            (_, None) => (Phase::Unknown, None),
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
