//! What clients sent and got back.

mod file;
pub mod page;

use std::ops::Range;
use std::time::{SystemTime, UNIX_EPOCH};

use pagestage::{BuildOptions, Error, RelationDescriptor, RelationKind};
use pagestage_proto::{
    BuildOutcome, DatabaseId, Epoch, Fork, Lsn, ReadPoint, RelationId, RelationInfo,
    RelationNumber, StoreNodeId,
};
use serde::{Deserialize, Serialize};

pub use self::file::{Recorder, read_history};
use self::page::Version;

/// Microseconds since 1970, on the clock of the machine that recorded the event.
pub type Timestamp = u64;

pub fn get_timestamp() -> Timestamp {
    let elapsed = SystemTime::now().duration_since(UNIX_EPOCH);
    elapsed.unwrap_or_default().as_micros() as Timestamp
}

/// Consecutive blocks of one fork.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blocks {
    pub relation: RelationId,
    pub fork: Fork,
    pub range: Range<u32>,
}

impl Blocks {
    pub fn new(relation: RelationId, fork: Fork, range: Range<u32>) -> Self {
        Self {
            relation,
            fork,
            range,
        }
    }
}

/// A call and its arguments.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    Create(RelationNumber, RelationKind),
    Drop(RelationId),
    Expose(RelationId),
    /// Adds the blocks at the end of the fork.
    Extend(Blocks),
    /// Removes the blocks at the end of the fork.
    Truncate(Blocks),
    /// Dirties pages in the buffer pool.
    Write(Blocks, Version),
    /// Writes past the pool, like an eviction that the host's flush does not wait for.
    WriteDirect(Blocks, Version),
    /// Writes back and removes pages of any relation.
    Evict,
    /// Writes back the relation's pages and waits until the log is durable.
    Flush(RelationId),
    Begin(RelationNumber, BuildOptions),
    Join(RelationId),
    Leave(RelationId),
    Finish(RelationId),
    Abort(RelationId),
    /// A lookup in the writer's own catalog.
    LookupLocal(RelationNumber),
    /// A read of the writer's own view, by the process that writes the pages.
    ReadLocal(Blocks),
    /// A lookup in the store, optionally on one given replica.
    Lookup(RelationNumber, ReadPoint, Option<StoreNodeId>),
    /// A read from the store, optionally on one given replica.
    Read(Blocks, ReadPoint, Option<StoreNodeId>),
    GetBuildStatus(RelationId),
    /// Renews a reader lease, and advances it to this LSN.
    RenewLease(Lsn),
    /// An injected fault after which staged data may be unwritable or damaged.
    DamageStaging,
    /// A read of the writer's own view past the pool, which may overlap any change.
    ReadDirect(Blocks),
}

impl Operation {
    /// Returns whether the checker could report a false violation if the record were lost.
    fn must_be_durable(&self) -> bool {
        !matches!(
            self,
            Self::Evict
                | Self::LookupLocal(_)
                | Self::ReadLocal(_)
                | Self::ReadDirect(_)
                | Self::Lookup(..)
                | Self::Read(..)
                | Self::GetBuildStatus(_)
                | Self::RenewLease(_)
        )
    }
}

/// The result of a successful call.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Output {
    Done,
    Created(RelationId),
    Durable(Lsn),
    Outcome(BuildOutcome),
    LocalRelation(Option<RelationDescriptor>),
    LocalPages(Vec<Version>),
    Relation(Lsn, Option<RelationInfo>),
    Pages(Lsn, Vec<Version>),
}

/// One call from invocation to return.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Event {
    /// The name of the history file.
    pub process: std::sync::Arc<str>,
    /// Events with the same value have timestamps from the same clock.
    #[serde(skip)]
    pub host: std::sync::Arc<str>,
    pub database: DatabaseId,
    /// The epoch of the compute node that the process was attached to, or 0.
    pub epoch: Epoch,
    pub operation: Operation,
    pub start_time: Timestamp,
    /// [`Timestamp::MAX`] if the call never returned.
    pub end_time: Timestamp,
    /// `None` if the call never returned.
    pub result: Option<Result<Output, Error>>,
}

impl Event {
    pub fn get_output(&self) -> Option<&Output> {
        self.result.as_ref()?.as_ref().ok()
    }

    pub fn get_error(&self) -> Option<&Error> {
        self.result.as_ref()?.as_ref().err()
    }
}

impl std::fmt::Display for Event {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "{:.600}",
            serde_json::to_string(self).map_err(|_| std::fmt::Error)?
        )
    }
}
