//! Arguments and results of the public API.

use std::time::Duration;

use pagestage_proto::{BuildId, BuildPhase, ForkSizes, Lsn, RelationId, Visibility, WaitReason};
use serde::{Deserialize, Serialize};

use crate::PublishMode;

/// Where the pages of a relation go when they are written.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Persistence {
    /// Not in the persistence cache; the catalog has the answer (C3).
    Unknown,
    /// To the store, through the log.
    Permanent,
    /// To local files that do not survive a node restart (C6).
    LocalOnly,
    /// To local files, until the build commits.
    Building,
}

/// The kind of relation that [`crate::StorageManager::create`] makes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelationKind {
    /// Logged, and visible to other nodes.
    Permanent,
    /// Logged, but hidden from other nodes until [`crate::StorageManager::expose`].
    Provisional,
    /// Never logged, and gone after a node restart.
    LocalOnly,
}

/// A catalog entry at the time of a lookup.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelationDescriptor {
    pub relation: RelationId,
    /// Never [`Persistence::Unknown`].
    pub persistence: Persistence,
    pub visibility: Visibility,
    pub fork_sizes: ForkSizes,
}

/// Parameters of [`crate::StorageManager::begin_build`].
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuildOptions {
    /// Staging space to reserve (S3). A build may outgrow it while quota and disk space last.
    pub declared_bytes: u64,
    /// Whether the commit may retire a permanent relation with the same number (F5). Without it,
    /// such a relation makes `begin_build` fail with [`crate::Error::RelationExists`].
    pub replace: bool,
    /// Visibility of the relation after the commit.
    pub visibility: Visibility,
    /// Overrides `publish.mode` for this build.
    pub publish_mode: Option<PublishMode>,
}

/// The result of a committed build.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuildReport {
    pub build_id: BuildId,
    pub relation: RelationId,
    /// LSN of the durable commit record.
    pub commit_lsn: Lsn,
    /// Pages in all forks.
    pub page_count: u64,
    /// Passes over the relation, including the first and the one under the fence.
    pub pass_count: u32,
    /// Uncompressed bytes sent as extents.
    pub uploaded_bytes: u64,
    /// Uncompressed bytes sent as log records.
    pub logged_bytes: u64,
    /// Longest time for which this build held the exclusive fence.
    pub fence_hold_time: Duration,
    /// Duration of [`crate::Build::finish`].
    pub publish_time: Duration,
}

/// The progress of a build on another machine, for [`crate::Build::report_remote_progress`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemoteProgress {
    /// `None` while the build waits for a builder. A name is cut to 64 bytes.
    pub builder: Option<String>,
    pub phase: BuildPhase,
    pub wait_reason: Option<WaitReason>,
    pub total_bytes: u64,
    pub published_bytes: u64,
    /// Whether the builder has applied a pause.
    pub is_paused: bool,
}

/// The current values of a build's [`pagestage_proto::BuildControl`]s.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemoteControls {
    pub is_paused: bool,
    pub priority: u8,
    pub rate_cap: Option<u64>,
}

/// The result of [`crate::StorageManager::measure_staging_space`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct StagingReport {
    /// What `staging.quota` leaves once all builds have ended and all deletions are complete.
    pub max_quota_bytes: u64,
    /// What all disks together then have above `staging.min_free_space`, without a page cache.
    pub max_disk_bytes: u64,
    /// The part of each that builds have, including their retained files (S9).
    pub build_bytes: u64,
    /// The builders of those builds.
    pub builder_pids: Vec<u32>,
    /// The `st_dev` of each staging directory.
    pub devices: Vec<u64>,
}
