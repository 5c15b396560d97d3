//! The kinds of fault, and the phases of a build in which they are injected.

use std::time::Duration;

use serde::Serialize;

/// How long an injection waits for a build to reach its phase, or for a process to appear.
pub const TARGET_TIMEOUT: Duration = Duration::from_millis(600);

/// `docs/internals/testing.md` describes each kind. Those from `KillLeader` on target the store.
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
    KillCacheUser,
    PauseCacheUser,
    CacheIoError,
    CacheBitFlip,
    CacheFileLoss,
    ComputeDescriptors,
    KillLeader,
    PauseLeader,
    KillFollower,
    PauseFollower,
    RestartStoreNode,
    RestartBesideDeadNode,
    DrainStoreNode,
    OneWayPartition,
    TwoWayPartition,
    LostCommitReply,
    LostReply,
    PowerLoss,
    TornWrites,
    ClusterPowerLoss,
    StoreIoError,
    TransientReadErrors,
    RecoveryReadErrors,
    StoreFull,
    SlowStoreDisk,
    StoreBitFlip,
    StoreDescriptors,
    OldDisk,
    EmptyDisk,
    DestroyZone,
    ReplacedNodeReturns,
    RemovedNodeReturns,
    Override,
    LossyOverride,
    RestoreAllDisks,
    LostSuccessor,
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
    Adopt,
    Abort,
    Cleanup,
    /// No phase was chosen, or no build reached it in time.
    Unknown,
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
