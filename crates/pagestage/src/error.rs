//! Errors of the storage manager.

use std::io;
use std::path::Path;

use bytesize::ByteSize;
use pagestage_client::ClientError;
use pagestage_proto::{AbortReason, BlockNumber, BuildId, Fork, RelationId, StoreError};
use pagestage_shmem::RegisterError;
use serde::{Deserialize, Serialize};

/// Result of a storage manager call.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Error of a callback that the host provides.
pub type HostError = Box<dyn std::error::Error + Send + Sync>;

/// What a caller can do about an [`Error`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ErrorKind {
    /// The operation had no effect, and repeating it will not help until its cause is removed.
    Refused,
    /// The same call can succeed later, or after the node has been reset.
    Retryable,
    /// Data was lost or damaged, and was not returned.
    Corrupt,
    /// The operation may have taken effect; ask the store.
    OutcomeUnknown,
}

/// Failure of a storage manager call. Match on the variant or on [`Error::kind`].
///
/// Errors are plain data, because the service process returns them through shared memory.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    #[error("invalid configuration value for {key}: {detail}")]
    InvalidConfig { key: String, detail: String },
    #[error("cannot use the node's shared memory: {detail}")]
    SharedMemory { detail: String },
    #[error("all {max_processes} process slots are in use; raise limits.max_processes")]
    TooManyProcesses { max_processes: u32 },
    #[error("fork {0} is out of range")]
    InvalidFork(Fork),
    /// The relation was never created, or was dropped, replaced or aborted.
    #[error("relation {0} does not exist")]
    RelationNotFound(RelationId),
    #[error("relation {0} already exists")]
    RelationExists(RelationId),
    /// The call is reserved for the build's participants (P4), or conflicts with the build.
    #[error("relation {0} is being built")]
    RelationBuilding(RelationId),
    #[error("relation {0} is local-only")]
    RelationLocalOnly(RelationId),
    #[error(
        "block {block} is past the end of fork {fork} of relation {relation}, which has {block_count} blocks"
    )]
    BlockOutOfRange {
        relation: RelationId,
        fork: Fork,
        block: BlockNumber,
        block_count: u32,
    },
    #[error("a fork cannot have {block_count} blocks; the limit is {}", u32::MAX)]
    ForkTooLarge { block_count: u64 },
    #[error(
        "the relation catalog's {max_relations} entries are in use; raise limits.max_relations"
    )]
    CatalogFull { max_relations: u32 },
    #[error("{max_builds} builds are running, which is the cap on pinned cache entries")]
    TooManyBuilds { max_builds: u32 },
    #[error(
        "staging needs {requested_bytes} more bytes, and staging.quota leaves {available_bytes}"
    )]
    QuotaExceeded {
        requested_bytes: u64,
        available_bytes: u64,
    },
    #[error(
        "staging needs {requested_bytes} more bytes, and its disks have {available_bytes} above staging.min_free_space"
    )]
    StagingFull {
        requested_bytes: u64,
        available_bytes: u64,
    },
    #[error("the database's quota in the store leaves no space; delete data, or raise the quota")]
    DatabaseQuotaExceeded,
    #[error("build {0} is not running on this node")]
    BuildNotFound(BuildId),
    #[error("build {0} is sealed because it is finishing")]
    BuildSealed(BuildId),
    #[error("build {build} was aborted: {reason}{}", format_errno(*errno))]
    BuildAborted {
        build: BuildId,
        reason: AbortReason,
        errno: Option<i32>,
    },
    #[error(
        "build {build} was aborted: {worker_count} workers did not leave within publish.host_timeout"
    )]
    WorkersActive { build: BuildId, worker_count: u32 },
    #[error("build {build} was aborted: the host could not flush its buffers: {detail}")]
    FlushFailed { build: BuildId, detail: String },
    /// The commit record was appended but not acknowledged; `get_build_status` has the outcome.
    #[error("the outcome of build {build} is unknown: {detail}")]
    CommitOutcomeUnknown { build: BuildId, detail: String },
    #[error("local block {block} of fork {fork} of relation {relation} does not match its hash")]
    PageCorrupt {
        relation: RelationId,
        fork: Fork,
        block: BlockNumber,
    },
    #[error(
        "a process died while writing block {block} of fork {fork} of relation {relation}, and the write was not redone"
    )]
    WriteIncomplete {
        relation: RelationId,
        fork: Fork,
        block: BlockNumber,
    },
    #[error("local-only relation {relation} is unreadable after a failed write{}", format_errno(*errno))]
    LocalRelationFailed {
        relation: RelationId,
        errno: Option<i32>,
    },
    #[error("the read-only node's overlay has reached its limit of {overlay_size}")]
    OverlayFull { overlay_size: ByteSize },
    /// Repeat the call on the storage manager.
    #[error("the read-only node has been promoted")]
    Promoted,
    #[error("cannot {operation} {path}: {detail}")]
    Io {
        operation: String,
        path: String,
        errno: Option<i32>,
        detail: String,
    },
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the page store is unavailable: {detail}")]
    StoreUnavailable { detail: String },
    #[error("the host interrupted the wait")]
    Interrupted,
    /// The service stopped or died, or the writer's epoch ended. The host must reset the node.
    #[error("the compute node has stopped: {detail}")]
    NodeStopped { detail: String },
}

fn format_errno(errno: Option<i32>) -> String {
    errno
        .map(|errno| format!(": {}", io::Error::from_raw_os_error(errno)))
        .unwrap_or_default()
}

impl Error {
    /// Classifies the error.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::CommitOutcomeUnknown { .. } | Self::NodeStopped { .. } => {
                ErrorKind::OutcomeUnknown
            }
            Self::PageCorrupt { .. }
            | Self::LocalRelationFailed { .. }
            | Self::BuildAborted {
                reason: AbortReason::StagingCorrupt,
                ..
            }
            | Self::Store(StoreError::Corrupt { .. }) => ErrorKind::Corrupt,
            Self::StoreUnavailable { .. } | Self::Interrupted | Self::WriteIncomplete { .. } => {
                ErrorKind::Retryable
            }
            Self::Store(error) if error.is_retryable() => ErrorKind::Retryable,
            _ => ErrorKind::Refused,
        }
    }

    pub(crate) fn from_io(operation: &str, path: &Path, error: &io::Error) -> Self {
        Self::Io {
            operation: operation.to_owned(),
            path: path.display().to_string(),
            errno: error.raw_os_error(),
            detail: error.to_string(),
        }
    }
}

impl From<ClientError> for Error {
    fn from(error: ClientError) -> Self {
        match error {
            ClientError::Store(StoreError::RelationNotFound { relation, .. }) => {
                Self::RelationNotFound(relation)
            }
            ClientError::Store(StoreError::BlockOutOfRange {
                relation,
                fork,
                block,
                block_count,
            }) => Self::BlockOutOfRange {
                relation,
                fork,
                block,
                block_count,
            },
            ClientError::Store(error) => Self::Store(error),
            ClientError::Interrupted => Self::Interrupted,
            ClientError::Setup(_) | ClientError::NoStoreNodes => Self::InvalidConfig {
                key: "store".into(),
                detail: error.to_string(),
            },
            error => Self::StoreUnavailable {
                detail: error.to_string(),
            },
        }
    }
}

impl From<RegisterError> for Error {
    fn from(error: RegisterError) -> Self {
        match error {
            // One slot is the service's.
            RegisterError::TableFull { capacity } => Self::TooManyProcesses {
                max_processes: capacity as u32 - 1,
            },
            error => Self::SharedMemory {
                detail: error.to_string(),
            },
        }
    }
}
