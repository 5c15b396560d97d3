//! Signatures of the public API.
#![allow(unused_variables, dead_code)]

use std::time::Duration;

use pagestage_proto::*;
use pagestage_shmem::Region;

use crate::*;

/// Returns the bytes of shared memory that a node with `config` needs.
pub fn compute_memory_size(config: &NodeConfig) -> Result<usize> { todo!() }

/// Formats zero-filled memory. Call it once, before `Service::start` and any `attach`.
pub fn initialize_memory(region: &Region, config: &NodeConfig) -> Result<()> { todo!() }

/// The node's log writer, publisher and cleanup threads. Dropping it stops them.
pub struct Service {}

impl Service {
    /// Attaches with a new epoch, rebuilds the catalog, empties staging and admits processes.
    pub fn start(region: &Region, config: &NodeConfig) -> Result<Self> { todo!() }
    /// Fails with [`Error::NodeStopped`] once the node must be reset.
    pub fn check_health(&self) -> Result<()> { todo!() }
    pub fn register_metrics(&self, registry: &mut prometheus_client::registry::Registry) { todo!() }
    /// Aborts running builds, flushes the log and stops the threads.
    pub fn shutdown(self) -> Result<()> { todo!() }
}

/// One attachment to a node. Clones share it and take turns; attach once per process or thread.
#[derive(Clone)]
pub struct StorageManager {}

impl StorageManager {
    /// Takes a process slot. Works before the service has started; the other calls then wait for it.
    pub fn attach(region: &Region, config: &NodeConfig) -> Result<Self> { todo!() }
    /// `is_interrupted` is polled during waits; `true` ends the wait with [`Error::Interrupted`].
    pub fn set_interrupt_callback(&self, is_interrupted: impl Fn() -> bool + Send + Sync + 'static) { todo!() }
    pub fn get_database(&self) -> DatabaseId { todo!() }
    /// Waits until the service admits processes; fails with [`Error::NodeStopped`] if it has stopped.
    pub fn check_health(&self) -> Result<()> { todo!() }

    /// Creates a relation with an empty main fork. Durable after `flush_log`.
    pub fn create(&self, number: RelationNumber, kind: RelationKind) -> Result<RelationId> { todo!() }
    /// Returns the permanent or local-only relation with `number`; never a building one.
    pub fn lookup_relation(&self, number: RelationNumber) -> Result<Option<RelationDescriptor>> { todo!() }
    /// Like `lookup_relation`, but prefers a running build of `number`.
    pub fn lookup_newest_relation(&self, number: RelationNumber) -> Result<Option<RelationDescriptor>> { todo!() }
    /// Returns all relations and running builds, ordered by number.
    pub fn list_relations(&self) -> Result<Vec<RelationDescriptor>> { todo!() }
    /// Consults the persistence cache, and the catalog on a miss.
    pub fn get_persistence(&self, relation: RelationId) -> Result<Persistence> { todo!() }
    /// Returns what the cache holds, without resolving [`Persistence::Unknown`].
    pub fn get_cached_persistence(&self, relation: RelationId) -> Persistence { todo!() }
    /// Returns 0 for a fork that does not exist.
    pub fn get_block_count(&self, relation: RelationId, fork: Fork) -> Result<u32> { todo!() }
    pub fn has_fork(&self, relation: RelationId, fork: Fork) -> Result<bool> { todo!() }
    /// Fails if this process may not dirty a page of `relation`: another's build, or a sealed one.
    pub fn check_modifiable(&self, relation: RelationId) -> Result<()> { todo!() }
    /// Fails if `read` would refuse `relation`: it is gone, or it is another process's build (P4).
    pub fn check_readable(&self, relation: RelationId) -> Result<()> { todo!() }
    /// Writes `pages` from `first_block`, creating and growing the fork as needed.
    pub fn extend(&self, relation: RelationId, fork: Fork, first_block: BlockNumber, pages: &[&Page]) -> Result<()> { todo!() }
    /// Creates the fork if needed and grows it with zero pages to at least `block_count`.
    pub fn zero_extend(&self, relation: RelationId, fork: Fork, block_count: u32) -> Result<()> { todo!() }
    /// Atomically adds `block_count` zero pages at the end of the fork; returns the first.
    pub fn allocate_blocks(&self, relation: RelationId, fork: Fork, block_count: u32) -> Result<BlockNumber> { todo!() }
    pub fn read(&self, relation: RelationId, fork: Fork, first_block: BlockNumber, pages: &mut [&mut Page]) -> Result<()> { todo!() }
    /// Overwrites existing blocks, from any process. A write to a dropped or aborted generation is discarded.
    pub fn write(&self, relation: RelationId, fork: Fork, first_block: BlockNumber, pages: &[&Page]) -> Result<()> { todo!() }
    pub fn prefetch(&self, relation: RelationId, fork: Fork, first_block: BlockNumber, block_count: u32) -> Result<()> { todo!() }
    pub fn truncate(&self, relation: RelationId, fork: Fork, block_count: u32) -> Result<()> { todo!() }
    pub fn drop_relation(&self, relation: RelationId) -> Result<()> { todo!() }
    /// Makes a provisional relation visible to other nodes.
    pub fn expose(&self, relation: RelationId) -> Result<()> { todo!() }
    /// Waits until every record that any process has appended so far is durable.
    pub fn flush_log(&self) -> Result<Lsn> { todo!() }

    /// Looks up a relation of any database in the store; also returns the LSN that it observed.
    pub fn lookup_remote_relation(&self, database: DatabaseId, number: RelationNumber, at: ReadPoint) -> Result<(Lsn, Option<RelationInfo>)> { todo!() }
    /// Reads pages of any database from the store.
    pub fn read_remote(&self, database: DatabaseId, relation: RelationId, fork: Fork, first_block: BlockNumber, at: ReadPoint, pages: &mut [&mut Page]) -> Result<()> { todo!() }

    pub fn begin_build(&self, number: RelationNumber, options: BuildOptions) -> Result<Build> { todo!() }
    pub fn join_build(&self, build_id: BuildId) -> Result<BuildWorker> { todo!() }
    /// Asks the store for the outcome of a build of any database.
    pub fn get_build_status(&self, build_id: BuildId) -> Result<BuildStatus> { todo!() }
    /// Returns the progress of this node's running builds.
    pub fn list_builds(&self) -> Result<Vec<BuildProgress>> { todo!() }
    /// Waits until the staged files of `relation` are deleted; returns `false` on timeout.
    pub fn wait_for_cleanup(&self, relation: RelationId, timeout: Duration) -> Result<bool> { todo!() }
    /// Returns node-wide counters.
    pub fn get_statistics(&self) -> Statistics { todo!() }
}

/// A running build. Dropping it aborts the build.
pub struct Build {}

impl Build {
    pub fn id(&self) -> BuildId { todo!() }
    pub fn relation(&self) -> RelationId { todo!() }
    /// Seals, calls `flush_buffers` (possibly more than once), publishes and commits.
    pub fn finish(self, flush_buffers: impl FnMut(RelationId) -> Result<(), HostError>) -> Result<BuildReport> { todo!() }
    /// Aborts the build. The host discards its buffers afterwards; their writes are ignored.
    pub fn abort(self) -> Result<()> { todo!() }
}

/// A worker's membership in a build. Dropping it without `leave` aborts the build.
pub struct BuildWorker {}

impl BuildWorker {
    pub fn relation(&self) -> RelationId { todo!() }
    pub fn leave(self) -> Result<()> { todo!() }
}

/// Node-wide counters since the node started.
#[derive(Debug, Default, Clone, serde::Serialize, serde::Deserialize)]
pub struct Statistics {
    pub cache_hits: u64,
    pub cache_misses: u64,
    pub staged_page_reads: u64,
    pub staged_page_writes: u64,
    pub remote_page_reads: u64,
    pub logged_page_writes: u64,
    pub discarded_page_writes: u64,
    pub pinned_cache_entries: u64,
    pub catalog_entries: u64,
    pub staging_reserved_bytes: u64,
    pub pending_deletions: u64,
    /// Uncompressed bytes of builds sent as extents.
    pub uploaded_build_bytes: u64,
    /// Uncompressed bytes of builds sent as log records.
    pub logged_build_bytes: u64,
    pub committed_builds: u64,
    pub aborted_builds: u64,
    pub fence_timeouts: u64,
    pub fence_holds: u64,
    pub max_fence_hold_micros: u64,
    /// Durations of the most recent exclusive fence holds of `finish`, up to 1024.
    pub recent_fence_hold_times: Vec<Duration>,
}
