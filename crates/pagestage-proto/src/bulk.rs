//! Requests and responses of the bulk channel (R2, R5, R6).
//!
//! A connection carries one request at a time, answered by [`BulkResult`]s. The bytes of an
//! extent follow their message unframed, so that they arrive in a buffer fit for direct I/O; the
//! [extent format](crate::extent_format) has its own checksums.

use std::cmp::Reverse;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::extent_format::ExtentHeader;
use crate::{
    BuildId, BuilderKey, DatabaseId, ExtentDescriptor, ExtentId, Generation, HistoryId, Manifest,
    StoreError, StoreNodeId,
};

/// Number of copies that an extent has when enough nodes are reachable (R2).
pub const EXTENT_COPY_COUNT: usize = 3;

/// Returns the fewest durable copies with which an extent may commit in a store of `member_count`
/// nodes: two, so that the loss of one disk loses nothing (P5), unless the store has one node.
/// Copies in the same failure domain count once (R11).
pub fn get_min_copy_count(member_count: usize) -> usize {
    if member_count == 1 { 1 } else { 2 }
}

/// A request for byte credits (R6).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreditRequest {
    pub build: BuildId,
    /// At most [`crate::extent_format::MAX_EXTENT_BYTES`].
    pub byte_count: u32,
    /// Weight of the build in the fair share; 0 counts as 1.
    pub priority: u8,
}

/// Where one copy of an extent comes from, and how many copies it feeds (R2).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayedPut {
    /// The extent's sequence number in the build of the credit.
    pub sequence: u32,
    /// The node from which to take the extent. With `None`, the extent follows the request.
    pub source: Option<StoreNodeId>,
    /// The node keeps the extent in memory until this many nodes have taken it.
    pub recipient_count: u8,
    /// As in [`BulkRequest::PutExtent`].
    pub verify_pages: bool,
}

/// What a database's log says about the extents of a build (R5).
///
/// The variants are in the order in which a build passes through them, so within one history the
/// answer of a lagging replica is safe and the greatest of several answers is the newest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Disposition {
    /// The build is running, or the node cannot tell. Its extents are kept.
    Undecided,
    /// The build committed and is live or retained. The extents of its manifest are kept.
    Committed {
        /// It falls when later rewrites supersede extents of a rewrite (R10).
        extent_count: Reverse<usize>,
    },
    /// No read can ever need the build's extents again.
    Reclaimable,
}

/// Number of buckets into which a replica divides its retained builds, by generation (R18).
pub const BUILD_BUCKET_COUNT: usize = 256;

/// What a holder asks a replica of one database.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DispositionQuery {
    pub database: DatabaseId,
    /// [`DispositionReport::digest`] of this replica's last report.
    pub known_digest: Option<u64>,
    pub generations: Vec<Generation>,
}

/// The answer to a [`DispositionQuery`]. The digests cover each [`Disposition::Committed`] in it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DispositionReport {
    pub history: HistoryId,
    /// Covers the generation and the extent count of each retained build.
    pub digest: u64,
    /// The same for each bucket. Empty if `digest` is the known one.
    pub bucket_digests: Vec<u64>,
    /// In the order of [`DispositionQuery::generations`].
    pub dispositions: Vec<Disposition>,
}

/// A request on the bulk channel. A database's writer may acquire credits, and put, list and
/// discard extents; only store nodes send the other requests, and put the extents of rewrites.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum BulkRequest {
    /// Asks for credit for build pages that go through the log. Answers
    /// [`BulkResponse::CreditGranted`] or [`BulkResponse::Throttled`].
    AcquireLogCredit(CreditRequest),
    /// Asks for credit for one extent, with the same answers. After a grant, the next request on
    /// the connection must be [`Self::PutExtent`] or [`Self::PutRelayedExtent`]. If none of its
    /// bytes arrive for a while, the credit expires and the node closes the connection.
    AcquireExtentCredit(CreditRequest),
    /// Precedes an extent of exactly the granted size. Answers [`BulkResponse::Done`] when the copy
    /// is durable. With `verify_pages`, the node also decompresses and hashes every page.
    PutExtent { verify_pages: bool },
    /// Answers [`BulkResponse::NodeState`].
    GetNodeState,
    /// Answers [`BulkResponse::Extents`] with the node's durable, undamaged copies.
    ListExtents(BuildId),
    /// Answers [`BulkResponse::ExtentFollows`]. The bytes are sent as stored, even if damaged.
    GetExtent(ExtentId),
    /// Makes the node fetch a copy from the descriptor's holders. Answers [`BulkResponse::Done`]
    /// when the copy is durable, or [`BulkResponse::Throttled`].
    CopyExtent(ExtentDescriptor),
    /// Answers [`BulkResponse::Dispositions`], in the same order.
    GetDispositions(Vec<DispositionQuery>),
    /// A replica that has applied the build's commit in that history answers
    /// [`BulkResponse::Manifest`].
    GetManifest(BuildId, HistoryId),
    /// Like [`Self::PutExtent`], but answers twice: [`BulkResponse::Received`], and then
    /// [`BulkResponse::Done`]. Or answers [`BulkResponse::RelayFailed`].
    PutRelayedExtent(RelayedPut),
    /// Answers [`BulkResponse::ExtentFollows`] with an extent that the node keeps for a relay.
    TakeRetainedExtent(ExtentId),
    /// Tells a node that it holds copies of these extents of one build and is not among their
    /// logged holders. It deletes each once the holders confirm a full set of copies. Answers
    /// [`BulkResponse::Done`] at once.
    ReleaseExtents(BuildId, Vec<ExtentDescriptor>),
    /// Deletes the extents of a running build with these sequence numbers. Its writer must never
    /// have listed them in a manifest, and never do so. Answers [`BulkResponse::Done`].
    DiscardExtents(BuildId, Vec<u32>),
    /// Like [`Self::AcquireExtentCredit`], from the builder to which the build is assigned (B5).
    AcquireBuilderCredit(CreditRequest, BuilderKey),
    /// Answers [`BulkResponse::InventoryDigests`] for the builds in order, or for the first of them
    /// if their files need a long scan.
    GetInventoryDigests(Vec<BuildId>),
}

/// A successful response on the bulk channel.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum BulkResponse {
    Done,
    CreditGranted {
        /// Whether the node serves foreground requests. The sender then bounds its bytes in flight.
        has_foreground_load: bool,
    },
    /// No credit became available within the node's wait. The client may ask again at once.
    Throttled,
    NodeState(BulkNodeState),
    Extents(Vec<ExtentHeader>),
    /// Precedes this many unframed bytes.
    ExtentFollows {
        stored_bytes: u32,
    },
    /// `None` unless the node has a replica that is out of quarantine.
    Dispositions(Vec<Option<DispositionReport>>),
    Manifest(Arc<Manifest>),
    /// The extent has arrived intact, and is not yet durable.
    Received {
        /// Whether other nodes can take it from this node.
        is_retained: bool,
    },
    /// The credit remains. The next request must put the extent without a source.
    RelayFailed,
    /// Bytes of the extent are arriving. Any number of these precede the answer to a put or to
    /// [`BulkRequest::CopyExtent`], so that the client can tell a slow link from a lost node.
    InProgress,
    /// Each covers what [`BulkRequest::ListExtents`] would answer for one build.
    InventoryDigests(Vec<u64>),
}

/// What a database's leader needs to know about a node to plan repairs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BulkNodeState {
    /// Changes whenever the node may have lost a copy: at a restart, and when it finds damage.
    pub inventory_version: u64,
    /// The node refuses new extents.
    pub is_full: bool,
}

/// What a server sends for each [`BulkRequest`].
pub type BulkResult = Result<BulkResponse, StoreError>;
