//! Requests and responses of the foreground channel.
//!
//! A server answers the requests of one connection in order, each with one [`ResponseResult`].
//! It waits at most about a second for a condition (an LSN, a quorum) and then answers with a
//! retryable error; only [`Request::PrepareBuild`] and admin requests may take longer. Every
//! request is idempotent.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::admin::{AdminRequest, AdminResponse};
use crate::{
    BlockNumber, BuildControl, BuildHistory, BuildId, BuildProgress, BuildStatus, Change,
    ChangeCursor, DatabaseHistory, DatabaseId, DatabaseStatus, Digest, Epoch, ExtentDescriptor,
    ExtentId, Fork, ForkSizes, Generation, HistoryId, JobRequest, JobResponse, LogIdentity,
    LogPosition, Lsn, Manifest, PageImage, ReaderLease, ReaderLeaseTerms, ReaderReport, RelationId,
    RelationNumber, SpaceGrant, StoreError, StoreNodeId, Visibility, WriterEpoch, WriterId,
    WrittenPage,
};

/// Most blocks in one read request.
pub const MAX_READ_BLOCKS: u32 = 256;

/// Time between two [`Response::InProgress`] while a background read waits.
pub const READ_PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// How long after it has sent a confirmed [`Request::Heartbeat`] a compute node may answer from its
/// own state. It is not a setting, because all nodes must agree on it.
pub const READ_LEASE_DURATION: Duration = Duration::from_secs(9);

/// How long after a heartbeat the store lets no other writer start. The margin over
/// [`READ_LEASE_DURATION`] covers clocks whose rates differ by 10%.
pub const READ_LEASE_WAIT: Duration = Duration::from_secs(10);

/// Most relations in one [`Response::Relations`].
pub const MAX_LISTED_RELATIONS: usize = 16_384;

/// Most extents in one [`Response::Extents`].
pub const MAX_LISTED_EXTENTS: usize = 1024;

/// Of all clients, only a database's writer may read a provisional relation with one of these numbers (R9).
pub const PRIVATE_RELATION_NUMBERS: Range<RelationNumber> =
    RelationNumber(0x7fff_ff00)..RelationNumber(0x8000_0000);

/// The state of a database that a read observes (R4).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadPoint {
    /// Linearizable: includes every record acknowledged before the request. Served by the leader.
    Latest,
    /// Exactly this LSN. Served by any replica that has applied it. A replica that has not answers
    /// [`StoreError::Lagging`]; a confirmed leader whose log ends before it answers
    /// [`StoreError::LsnInFuture`]. The LSN of a lost record is [`StoreError::HistoryChanged`] once
    /// the log has passed it.
    At(Lsn),
    /// The writer's own view: the newest state of any replica that has applied the start of
    /// `epoch` and `min_lsn`. Includes provisional relations. Fails with
    /// [`StoreError::EpochEnded`] on a replica that has applied the end of `epoch`.
    Writer { epoch: Epoch, min_lsn: Lsn },
    /// Like [`Self::At`], and includes provisional relations. It is for a node that recovers or
    /// follows the writer's host, and so knows the outcome of its transactions.
    ProvisionalAt(Lsn),
}

/// Consecutive blocks of one fork.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageRange {
    pub database: DatabaseId,
    pub relation: RelationId,
    pub fork: Fork,
    pub first_block: BlockNumber,
    pub block_count: u32,
}

impl PageRange {
    /// Returns the build that created the relation, if a build did.
    pub fn get_build(&self) -> BuildId {
        BuildId {
            database: self.database,
            generation: self.relation.generation,
        }
    }

    /// Returns the part of this range that is in `blocks`, which may be empty.
    pub fn intersect(self, blocks: Range<u32>) -> Self {
        let first_block = blocks.start.max(self.first_block.0);
        let end_block = (blocks.end).min(self.first_block.0.saturating_add(self.block_count));
        Self {
            first_block: BlockNumber(first_block),
            block_count: end_block.saturating_sub(first_block),
            ..self
        }
    }
}

/// A replica's answer for a run of blocks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PageRun {
    /// One block.
    Image(PageImage),
    /// One block that was never written.
    Zero,
    /// The next `block_count` blocks are in an extent of which the replica has no good copy.
    InExtent {
        extent: ExtentDescriptor,
        block_count: u32,
    },
}

/// A live relation at some LSN.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelationInfo {
    pub relation: RelationId,
    pub fork_sizes: ForkSizes,
    pub visibility: Visibility,
    /// LSN of its create or commit record, or of its expose record if it was provisional.
    pub created_lsn: Lsn,
}

/// The latest state of one generation of a relation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenerationInfo {
    pub generation: Generation,
    /// LSN of the last record that changed its pages or sizes.
    pub modified_lsn: Lsn,
    /// LSN of the record that dropped or replaced it.
    pub dropped_lsn: Option<Lsn>,
}

/// A store node and where it listens.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreAddress {
    pub id: StoreNodeId,
    /// `host:port`.
    pub address: String,
}

/// A member of the store.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreMember {
    pub id: StoreNodeId,
    /// `host:port`.
    pub address: String,
    /// A draining node serves what it has and receives no new replica or extent.
    pub is_draining: bool,
    /// The `zone` in the node's configuration, as it last reported it (R11).
    pub zone: Option<String>,
}

/// Membership and placement (R8). Any node answers from its own, possibly stale, copy.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Increases with every change.
    pub version: u64,
    pub members: Vec<StoreMember>,
    /// The log replicas of each database, preferred leader first.
    pub placements: std::collections::BTreeMap<DatabaseId, Vec<StoreNodeId>>,
    /// The members that the answering node does not hear from, if it hears from most. It is a hint
    /// to wait only briefly for them, and changes without a new version.
    pub silent_nodes: Vec<StoreNodeId>,
}

/// A request on the foreground channel. Unless noted, the database's leader answers.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Any node answers [`Response::ClusterMap`].
    GetClusterMap,
    /// Starts a new epoch and aborts all open builds; answers [`Response::Attached`].
    ///
    /// A node that knows no placement for `database` has the metadata group create one, and
    /// answers with a retryable error meanwhile. A repeat of the current epoch's `token` returns
    /// that epoch. Another `writer` is refused while the lease is live, unless `force` is set.
    /// If the last epoch is not `expected_epoch`, the answer is [`StoreError::EpochChanged`].
    /// While an earlier writer can still answer reads, it is [`StoreError::ReadLeaseLive`].
    Attach {
        database: DatabaseId,
        writer: WriterId,
        token: u64,
        force: bool,
        expected_epoch: Epoch,
    },
    /// Renews the lease and reports running builds; answers [`Response::LeaseRenewed`].
    Heartbeat {
        writer: WriterEpoch,
        builds: Vec<BuildProgress>,
    },
    /// Verifies the manifest with its holders and logs it (R3); answers [`Response::Done`]. A later
    /// manifest replaces an earlier one. A refusal does not end the epoch.
    PrepareBuild { build: BuildId, manifest: Manifest },
    /// A replica chosen by `at` answers [`Response::Pages`].
    ReadPages { range: PageRange, at: ReadPoint },
    /// A holder of the extent answers [`Response::ExtentPages`].
    ReadExtent {
        extent: ExtentId,
        /// That of the [`ExtentDescriptor`], which a replica gives only to roles that may read the
        /// relation (R9). The holder does not know the relation.
        digest: Digest,
        first_block: BlockNumber,
        block_count: u32,
    },
    /// A replica chosen by `at` answers [`Response::Relation`].
    LookupRelation {
        database: DatabaseId,
        number: RelationNumber,
        at: ReadPoint,
    },
    /// A replica chosen by `at` answers [`Response::Relations`] with numbers above `after`, in order.
    ListRelations {
        database: DatabaseId,
        after: Option<RelationNumber>,
        at: ReadPoint,
    },
    /// Linearizable; answers [`Response::Build`].
    GetBuildStatus { build: BuildId },
    /// Answers [`Response::Builds`] with the running and the most recently ended builds.
    ListBuilds { database: DatabaseId },
    /// Queues `control` for the writer's next heartbeats; answers [`Response::Done`].
    ControlBuild {
        build: BuildId,
        control: BuildControl,
    },
    /// Answers [`Response::Admin`].
    Admin(AdminRequest),
    /// Any replica answers [`Response::Extents`] with the newest extents of a part of the fork that
    /// contains `block`, in order. Logged pages can override them.
    ListExtents {
        database: DatabaseId,
        relation: RelationId,
        fork: Fork,
        block: BlockNumber,
    },
    /// Replaces the database's reservation, which outlasts the epoch (Q1); answers [`Response::Done`].
    ReserveSpace {
        writer: WriterEpoch,
        reserved_bytes: u64,
    },
    /// Sets or removes the database's quota (Q5); answers [`Response::Done`].
    SetQuota {
        database: DatabaseId,
        quota_bytes: Option<u64>,
    },
    /// Sets whether the later reads of this connection are background work (R6); answers
    /// [`Response::Done`]. Their responses can follow any number of [`Response::InProgress`].
    SetReadPacing(bool),
    /// Any replica answers [`Response::Lsn`] with its applied LSN once that exceeds `after`. After
    /// `timeout_ms` the leader answers all the same, and a follower with [`StoreError::NotLeader`].
    /// If the log is not in `history`, a confirmed leader answers [`StoreError::HistoryChanged`].
    WaitForLsn {
        database: DatabaseId,
        history: Option<HistoryId>,
        after: Lsn,
        timeout_ms: u32,
    },
    /// Logs a lease (R12); answers [`Response::Lsn`] with its LSN.
    AcquireReaderLease {
        database: DatabaseId,
        terms: ReaderLeaseTerms,
    },
    /// Renews a lease and advances it, without a log write; answers [`Response::Lsn`] with its LSN.
    RenewReaderLease(ReaderLease),
    /// Ends a lease, if it exists; answers [`Response::Done`].
    ReleaseReaderLease(ReaderLease),
    /// Logs the histories of ended builds, ignoring unknown builds; answers [`Response::Done`].
    RecordBuildHistories {
        database: DatabaseId,
        histories: Vec<(Generation, BuildHistory)>,
    },
    /// Linearizable; answers [`Response::Epoch`] with the last epoch, or `Epoch(0)` before the first.
    GetEpoch { database: DatabaseId },
    /// Confirms that the writer's node has stopped, so that its successor need not wait for
    /// [`READ_LEASE_DURATION`]; answers [`Response::Done`].
    ReleaseReadLease(WriterEpoch),
    /// Tells a follower that the client cannot connect to `unreachable_leader`. If that node still
    /// leads `database`, the follower asks it for the leadership. Answers [`Response::Done`] at once.
    TakeOverLeadership {
        database: DatabaseId,
        unreachable_leader: StoreNodeId,
    },
    /// Linearizable; answers [`Response::Generation`] with the oldest generation of `relation.number`
    /// from `relation.generation` on that is live or was dropped after the horizon.
    FindGeneration {
        database: DatabaseId,
        relation: RelationId,
    },
    /// Linearizable; answers [`Response::History`].
    GetHistory { database: DatabaseId },
    /// Linearizable; answers [`Response::LogIdentity`]. The first one logs a random identifier (R15).
    IdentifyLog { database: DatabaseId },
    /// A replica that has applied `last` answers [`Response::Changes`] with effects of the records after
    /// `after`, which must not precede the horizon. `cursor` is that of the previous response.
    ListChanges {
        database: DatabaseId,
        after: Lsn,
        last: Lsn,
        cursor: Option<ChangeCursor>,
    },
    /// A replica answers [`Response::Pages`] with the images of up to [`MAX_READ_BLOCKS`] listed writes.
    ReadWrittenPages {
        database: DatabaseId,
        pages: Vec<WrittenPage>,
    },
    /// A replica that has applied `lsn` answers [`Response::Lsns`]. For each extent's worth of blocks, it
    /// has an LSN since which they have had the contents that they have at `lsn`.
    ListLastChanges { range: PageRange, lsn: Lsn },
    /// Lets an epoch without records continue after `last_lsn`, so that a restored host can keep the
    /// LSNs of its source. Answers [`Response::Done`].
    SkipLsns { writer: WriterEpoch, last_lsn: Lsn },
    /// Answers [`Response::Job`].
    Job(DatabaseId, JobRequest),
    /// Linearizable; answers [`Response::DatabaseStatus`].
    GetDatabaseStatus { database: DatabaseId },
    /// Deletes the database, unless it has a live writer or an epoch after `expected_epoch` (R16).
    /// Answers [`Response::Done`] once the metadata has the drop.
    DropDatabase {
        database: DatabaseId,
        expected_epoch: Epoch,
    },
    /// Like [`Request::RenewReaderLease`], and replaces the lease's report (S10).
    RenewWithReport { lease: ReaderLease, payload: Bytes },
    /// Linearizable; answers [`Response::ReaderReports`] for the leases that have a report.
    ListReaderReports { database: DatabaseId },
    /// Linearizable; answers [`Response::Incarnations`].
    ListIncarnations { database: DatabaseId },
}

/// A successful response on the foreground channel. `lsn` is the LSN that the read observed.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Response {
    Done,
    ClusterMap(ClusterMap),
    /// The epoch's first record takes the LSN after `last_lsn`.
    Attached {
        writer: WriterEpoch,
        last_lsn: Lsn,
    },
    /// The writer has the read lease only if `log_end` is a position of its own log.
    LeaseRenewed {
        log_end: LogPosition,
        controls: Vec<(BuildId, BuildControl)>,
        space: SpaceGrant,
    },
    Pages {
        lsn: Lsn,
        runs: Vec<PageRun>,
    },
    ExtentPages(Vec<PageImage>),
    Relation {
        lsn: Lsn,
        info: Option<RelationInfo>,
    },
    Relations {
        lsn: Lsn,
        relations: Vec<RelationInfo>,
        has_more: bool,
    },
    Build(BuildStatus),
    Builds(Vec<BuildStatus>),
    Admin(AdminResponse),
    Extents(Vec<ExtentDescriptor>),
    Lsn(Lsn),
    Epoch(Epoch),
    Generation(Option<GenerationInfo>),
    History {
        history: DatabaseHistory,
        last_lsn: Lsn,
    },
    LogIdentity(LogIdentity),
    /// More changes follow if there is a `cursor`.
    Changes {
        changes: Vec<Change>,
        cursor: Option<ChangeCursor>,
    },
    Lsns(Vec<Lsn>),
    Job(JobResponse),
    DatabaseStatus(DatabaseStatus),
    /// Answers no request: the node is alive, and a background read waits for its turn (R6).
    InProgress,
    ReaderReports(Vec<ReaderReport>),
    /// The random number that each voter has drawn at its last start, or `None` if the leader has not
    /// heard from its replica.
    Incarnations(Vec<Option<u64>>),
}

/// What a server sends for each [`Request`].
pub type ResponseResult = Result<Response, StoreError>;
