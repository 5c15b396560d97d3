//! The entries of a database's Raft log, and their results.

use pagestage_proto::{
    AppendRequest, BuildHistory, BuildId, DatabaseId, Epoch, ExtentDescriptor, Generation,
    HistoryId, LogId, LogPosition, Lsn, Manifest, Record, StoreError, StoreNodeId, UsedNumbers,
    WriterEpoch, WriterId,
};
use serde::{Deserialize, Serialize};

use super::cold::RangeVersion;
use super::history::AttachConditions;
use super::reader_leases::ReaderLeaseCommand;
use super::rewrite::RewriteTarget;

/// One entry of a database's Raft log. Every command is deterministic and idempotent.
///
/// Entries are persisted by variant position, so new variants go at the end.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Only advances the applied index: an empty entry or a configuration change.
    Noop,
    /// An attach in a Raft log of directory version 3 or earlier. Nothing proposes it.
    AttachWithoutSkip {
        writer: WriterId,
        token: u64,
        expected_epoch: Epoch,
    },
    /// An append in a Raft log of directory version 3 or earlier. Nothing proposes it.
    AppendWithoutDigest {
        database: DatabaseId,
        epoch: Epoch,
        first_lsn: Lsn,
        records: Vec<Record>,
    },
    /// Records the manifest of an open build, after the leader has verified it with the holders.
    Prepare { build: BuildId, manifest: Manifest },
    /// Changes the holders of extents of prepared or committed builds (R7).
    RelocateExtents(Vec<ExtentRelocation>),
    /// Ends `epoch`, if it is the open one, and aborts its builds.
    EndEpoch { epoch: Epoch },
    /// Releases the history before `lsn`, and the oldest outcomes of builds without a retained
    /// relation in excess of `outcome_limit` (R5).
    AdvanceHorizon { lsn: Lsn, outcome_limit: u32 },
    /// Changes the leases that hold the horizon back (R12).
    ReaderLease(ReaderLeaseCommand),
    /// Opens a rewrite of cold pages, and aborts the open one (R10). A repeat opens another.
    BeginRewrite(RewriteTarget),
    /// Ends the open rewrite, after the leader has verified `extents` with their holders. Without
    /// extents it is an abort. It also removes the earlier extents `truncated_ranges`.
    EndRewrite {
        build: BuildId,
        extents: Vec<ExtentDescriptor>,
        truncated_ranges: Vec<RangeVersion>,
    },
    /// Attaches each well-formed history to its build, if that is known.
    RecordBuildHistories(Vec<(Generation, BuildHistory)>),
    /// Appends log records.
    Append(AppendRequest),
    /// Stands for the empty entry with which a history starts (R14). It is not in the log itself.
    StartHistory(HistoryId),
    /// Gives the log this identifier, unless it has one (R15).
    IdentifyLog(LogId),
    /// Moves the end of the log forward to `last_lsn`, before the first record of the open epoch.
    SkipLsns { writer: WriterEpoch, last_lsn: Lsn },
    /// Starts a new epoch and aborts every open build (R1), unless `writer` and `token` are those
    /// of the open epoch. `expected_epoch` is the last epoch that the writer has read, or
    /// `Epoch(0)` before the first; if another has started since, the command fails.
    Attach {
        writer: WriterId,
        token: u64,
        expected_epoch: Epoch,
        /// They decide how many LSNs the epoch skips (R14).
        conditions: AttachConditions,
    },
    /// Precedes the first attach of a database whose number was dropped before (R16).
    ContinueNumbers(UsedNumbers),
    /// Replaces the reservation, if the epoch of `writer` is open (Q1).
    ReserveSpace {
        writer: WriterEpoch,
        reserved_bytes: u64,
    },
    /// Sets or removes the quota, in bytes (Q5).
    SetQuota(Option<u64>),
    /// [`Self::Append`] whose images the leader has decoded, so that no replica repeats that (W20).
    VerifiedAppend(AppendRequest),
}

/// A compare-and-set of one extent's holders.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExtentRelocation {
    /// The relocation has no effect unless the stored descriptor equals this one.
    pub expected: ExtentDescriptor,
    /// The new holders. An empty list has no effect.
    pub holders: Vec<StoreNodeId>,
}

/// The result of an accepted [`Command`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Reply {
    Done,
    /// The epoch's first record takes the LSN after `last_lsn`.
    Attached {
        epoch: Epoch,
        last_lsn: Lsn,
    },
    /// The end of the log.
    Appended(LogPosition),
    /// The reader lease holds this LSN.
    Leased(Lsn),
    /// The rewrite's extents belong to this build.
    RewriteBegun(BuildId),
}

/// What the proposer of a [`Command`] is told. It is the same on every replica.
pub type CommandResult = Result<Reply, StoreError>;
