//! Errors that a store node returns.

use serde::{Deserialize, Serialize};

use crate::{
    BlockNumber, BuildId, DatabaseId, Epoch, ExtentId, Fork, HistoryId, Lsn, ReaderLeaseId,
    RelationId, StoreNodeId, WriterId,
};

/// A store node's refusal or failure. Match on the variant; `detail` fields are for people.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StoreError {
    /// Also the answer of a node that holds no replica of the group.
    #[error("the store node is not the group's leader")]
    NotLeader { leader: Option<StoreNodeId> },
    #[error("the store node is unavailable: {detail}")]
    Unavailable { detail: String },
    #[error("the replica has applied LSN {applied_lsn}, and the read needs {required_lsn}")]
    Lagging { applied_lsn: Lsn, required_lsn: Lsn },
    #[error("the append starts after LSN {expected_lsn}, the next one in the log")]
    LogGap { expected_lsn: Lsn },
    /// Returned only after a linearizable check of the metadata group.
    #[error("database {0} does not exist")]
    DatabaseNotFound(DatabaseId),
    #[error("relation {relation} does not exist at LSN {lsn}")]
    RelationNotFound { relation: RelationId, lsn: Lsn },
    #[error(
        "block {block} is past the end of fork {fork} of relation {relation}, which has {block_count} blocks"
    )]
    BlockOutOfRange {
        relation: RelationId,
        fork: Fork,
        block: BlockNumber,
        block_count: u32,
    },
    #[error("LSN {lsn} is past the end of the log, LSN {last_lsn}")]
    LsnInFuture { lsn: Lsn, last_lsn: Lsn },
    #[error("history at LSN {lsn} was reclaimed; the retained history starts at LSN {horizon_lsn}")]
    HistoryReclaimed { lsn: Lsn, horizon_lsn: Lsn },
    #[error("the store has no record of build {0}")]
    BuildNotFound(BuildId),
    #[error("build {0} has already committed or aborted")]
    BuildEnded(BuildId),
    #[error("build {build} is incomplete: {detail}")]
    BuildIncomplete { build: BuildId, detail: String },
    #[error("the store node has no copy of extent {} of build {}", .0.sequence, .0.build)]
    ExtentNotFound(ExtentId),
    #[error("database {database} already has a writer with a live lease, in epoch {epoch}")]
    WriterActive {
        database: DatabaseId,
        epoch: Epoch,
        writer: WriterId,
        /// The store's `replication.writer_lease`.
        lease_ms: u64,
    },
    #[error("writer epoch {epoch} of database {database} has ended")]
    EpochEnded { database: DatabaseId, epoch: Epoch },
    /// The records before `lsn` were accepted, and the epoch has ended.
    #[error("the record at LSN {lsn} was rejected: {detail}")]
    RecordRejected { lsn: Lsn, detail: String },
    #[error("the store node's disk is full")]
    StoreFull,
    #[error("stored data is corrupt: {detail}")]
    Corrupt { detail: String },
    #[error("permission denied: {detail}")]
    PermissionDenied { detail: String },
    #[error("invalid request: {detail}")]
    InvalidRequest { detail: String },
    #[error(
        "reader lease {id} on database {database} has expired: it was not renewed in time, exceeded database.reader_lease_limit, or kept history on a full store"
    )]
    ReaderLeaseExpired {
        database: DatabaseId,
        id: ReaderLeaseId,
    },
    /// The attach has changed nothing.
    #[error(
        "another writer attached to database {database} during this attach: its epoch is {epoch}, not {expected_epoch}"
    )]
    EpochChanged {
        database: DatabaseId,
        expected_epoch: Epoch,
        epoch: Epoch,
    },
    /// The attach must be repeated. With `force`, it has already fenced the previous writer.
    #[error("the previous writer of database {0} can still answer reads")]
    ReadLeaseLive(DatabaseId),
    /// An extent of `build` has enough copies only with those on `nodes`.
    #[error("the leader cannot confirm the extents of build {build} on store nodes {nodes:?}")]
    HoldersUnreachable {
        build: BuildId,
        nodes: Vec<StoreNodeId>,
    },
    /// The request has changed nothing, and the epoch stays open for the writer whose log it is.
    #[error("the log of database {database}, which ends at LSN {last_lsn}, is not this writer's")]
    LogDiverged { database: DatabaseId, last_lsn: Lsn },
    /// The request names an LSN or a history that the log no longer continues (R14).
    #[error(
        "the log of database {database}, now in history {history}, has a gap after LSN {fork_lsn}; an override of the quarantine or a restore of the store's disks may have lost writes there"
    )]
    HistoryChanged {
        database: DatabaseId,
        history: HistoryId,
        fork_lsn: Lsn,
    },
    /// The disk has returned an I/O error. Unlike `Corrupt`, it does not show that the copy is damaged.
    #[error("the store node cannot read its copy: {detail}")]
    ReadFailed { detail: String },
}

impl StoreError {
    /// Returns whether a node's copy of some of the requested pages is damaged or unreadable (R4).
    pub fn is_bad_copy(&self) -> bool {
        matches!(self, Self::Corrupt { .. } | Self::ReadFailed { .. })
    }

    /// Converts `Corrupt`, which a node has reported after an I/O error, to `ReadFailed`.
    pub fn into_read_failure(self) -> Self {
        match self {
            Self::Corrupt { detail } => Self::ReadFailed { detail },
            error => error,
        }
    }

    /// Returns whether the same request can succeed later or on another node.
    pub fn is_retryable(&self) -> bool {
        matches!(
            self,
            Self::NotLeader { .. }
                | Self::Unavailable { .. }
                | Self::Lagging { .. }
                | Self::LogGap { .. }
                | Self::ReadFailed { .. }
        )
    }
}
