//! Manifests, progress and outcomes of builds.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use crate::{BlockNumber, BuildId, Digest, Fork, ForkSizes, Lsn, RelationNumber, StoreNodeId};

/// Names one immutable extent. A build never uses a sequence number twice, even across passes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ExtentId {
    pub build: BuildId,
    pub sequence: u32,
}

/// An extent's block range, digest and holders (R2).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExtentDescriptor {
    pub id: ExtentId,
    pub fork: Fork,
    pub first_block: BlockNumber,
    pub block_count: u32,
    pub digest: Digest,
    /// Size of one copy, after compression.
    pub stored_bytes: u32,
    /// Nodes that hold a durable copy.
    pub holders: Vec<StoreNodeId>,
}

/// What a streamed build has uploaded (R3).
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub fork_sizes: ForkSizes,
    /// Sorted by fork and block; tiles `fork_sizes` exactly. Unlisted extents are reclaimed.
    pub extents: Vec<ExtentDescriptor>,
    /// Digest of the write path's hashes of the uploaded images; must equal the sum over
    /// `extents`. Logged build pages are not part of it; the commit record's digest includes them.
    pub digest: Digest,
}

/// Why a build aborted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum AbortReason {
    #[error("the builder aborted it")]
    Requested,
    #[error("an operator aborted it")]
    Operator,
    #[error("the builder or a worker process died")]
    ProcessDied,
    #[error("an I/O error occurred in a staging directory")]
    StagingIo,
    #[error("a staged page does not match its hash")]
    StagingCorrupt,
    #[error("the staging space is exhausted")]
    StagingFull,
    #[error("the store is full")]
    StoreFull,
    #[error("the store refused the upload")]
    StoreRefused,
    #[error("the writer's epoch ended")]
    EpochEnded,
}

/// Step that a running build has reached.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BuildPhase {
    Writing,
    Flushing,
    Uploading,
    Preparing,
    Fencing,
    Committing,
}

impl BuildPhase {
    /// Returns the name that commands and views show.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Writing => "writing",
            Self::Flushing => "flushing",
            Self::Uploading => "uploading",
            Self::Preparing => "preparing",
            Self::Fencing => "fencing",
            Self::Committing => "committing",
        }
    }
}

/// What currently delays a build.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WaitReason {
    Paused,
    RateCap,
    Credits,
    Store,
    StoreFull,
    LogSpace,
    /// A process holds the fence shared or a page lock.
    Fence {
        pid: u32,
    },
    /// The publish yields to the queries of its own compute node.
    Queries,
    /// No builder has a free slot.
    Builder,
}

impl WaitReason {
    /// Returns the name that metrics and histories show.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Paused => "paused",
            Self::RateCap => "rate_cap",
            Self::Credits => "credits",
            Self::Store => "store",
            Self::StoreFull => "store_full",
            Self::LogSpace => "log_space",
            Self::Fence { .. } => "fence",
            Self::Queries => "queries",
            Self::Builder => "builder",
        }
    }
}

/// Longest [`BuildHistory::name`], in bytes.
pub const MAX_BUILD_NAME_BYTES: usize = 255;

/// Where the time of an ended build went, as its compute node measured it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuildHistory {
    /// What the host calls the relation.
    pub name: Option<String>,
    pub start_unix_ms: u64,
    /// Uncompressed size of the relation at the end.
    pub total_bytes: u64,
    /// The phases add up to the duration of the build.
    pub phase_ms: BTreeMap<BuildPhase, u64>,
    /// The part of that time during which each reason was reported. A fence wait has pid 0.
    pub wait_ms: BTreeMap<WaitReason, u64>,
}

impl BuildHistory {
    pub fn get_start_time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_millis(self.start_unix_ms)
    }

    pub fn get_duration(&self) -> Duration {
        self.phase_ms
            .values()
            .copied()
            .map(Duration::from_millis)
            .sum()
    }

    /// Returns whether a store may keep it: its size is bounded, and its times are before the year 6000.
    pub fn is_well_formed(&self) -> bool {
        let mut times =
            (self.phase_ms.values().chain(self.wait_ms.values())).chain([&self.start_unix_ms]);
        self.name.as_ref().map_or(0, String::len) <= MAX_BUILD_NAME_BYTES
            && (self.wait_ms.keys()).all(|reason| !matches!(reason, WaitReason::Fence { pid: 1.. }))
            && times.all(|milliseconds| *milliseconds < 127_000_000_000_000)
    }
}

/// Progress of a running build, as its compute node last reported it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuildProgress {
    pub build: BuildId,
    pub relation: RelationNumber,
    pub phase: BuildPhase,
    pub wait_reason: Option<WaitReason>,
    /// Uncompressed size of the relation so far.
    pub total_bytes: u64,
    /// Uncompressed bytes that the store has acknowledged.
    pub published_bytes: u64,
    /// Recent rate of the current phase.
    pub bytes_per_second: u64,
    pub elapsed_ms: u64,
    /// This and the next two fields show the effect of [`BuildControl`]s.
    pub is_paused: bool,
    pub priority: u8,
    pub rate_cap: Option<u64>,
    /// What the host calls the relation.
    pub name: Option<String>,
    /// The name of the builder, if another machine builds the relation.
    pub builder: Option<String>,
}

/// An operator's instruction to a running build. Each is idempotent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum BuildControl {
    Abort,
    SetPaused(bool),
    /// Weight in the fair share of bulk bandwidth; the default is 1.
    SetPriority(u8),
    /// Limit in uncompressed bytes per second, or none.
    SetRateCap(Option<u64>),
}

/// Outcome of a build, according to the log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum BuildOutcome {
    Running,
    Committed {
        commit_lsn: Lsn,
        page_count: u64,
    },
    /// Also the outcome of any build of an ended epoch that has no record.
    Aborted(AbortReason),
}

/// The store's answer about one build.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuildStatus {
    pub build: BuildId,
    /// `None` if the begin record never reached the store.
    pub relation: Option<RelationNumber>,
    pub outcome: BuildOutcome,
    /// Present while the build runs and its node's heartbeats arrive.
    pub progress: Option<BuildProgress>,
    /// Present shortly after the build has ended, unless its compute node stopped first.
    pub history: Option<BuildHistory>,
}
