//! The bulk part of a store node: extents (R2), their reclamation (R5) and repair (R7), and the
//! credits that keep them from delaying foreground requests (R6).

mod balance;
mod buffer;
mod catalog;
mod config;
mod inventory;
mod metrics;
mod pending_builds;
mod prepare;
mod reclaim;
mod relay;
mod repair;
mod repair_copy;
mod repair_plan;
mod scrub;
mod server;
mod storage;
mod surplus;
#[cfg(test)]
mod tests;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use pagestage_client::bulk::{BulkPool, RESPONSE_TIMEOUT};
use pagestage_proto::admin::SingleZoneBuild;
use pagestage_proto::{
    BlockNumber, BuildId, ClusterMap, DatabaseId, Digest, ExtentDescriptor, ExtentId, HistoryId,
    Manifest, PageImage, StoreError, StoreNodeId,
};
use pagestage_scheduler::{Scheduler, TICK_INTERVAL, Work};
use pagestage_transport::{Connection, Connector, Identity};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;

use crate::database::{BuildExtents, ExtentRelocation};
use buffer::BufferPool;
use catalog::CatalogCache;
pub use config::BulkConfig;
use metrics::BulkMetrics;
use relay::RelayState;
use storage::ExtentStorage;
use surplus::SurplusCopies;

/// The fault points of this module.
pub const FAULT_POINTS: &[&str] = &[
    "bulk.credit.granted",
    "bulk.credit.drop_reply",
    "bulk.relay.forward",
    "bulk.extent.create_file",
    "bulk.extent.write",
    "bulk.extent.fsync",
    "bulk.extent.reply",
    "bulk.extent.read",
    "bulk.recovery.scan",
    "bulk.recovery.header",
    "bulk.reclaim.truncate",
    "bulk.reclaim.unlink",
    "bulk.reclaim.moved_copy",
    "bulk.repair.relocate",
];

/// What the bulk store needs from the node's Raft groups. Every answer may be stale.
pub trait ClusterView: Send + Sync {
    /// Returns the node's copy of membership and placement.
    fn get_cluster_map(&self) -> ClusterMap;

    /// Returns what the node's replica of the build's database has applied, and its history. It is
    /// `None` unless the node has a replica that is out of quarantine. Must not block.
    fn get_build_extents(&self, build: BuildId) -> Option<(HistoryId, BuildExtents)>;

    /// Fails unless a quorum confirms the history of the node's replica of `database` (R13).
    fn confirm_history(&self, database: DatabaseId) -> Result<(), StoreError>;

    /// Returns whether the metadata has the drop of the build's database. That is final (R16).
    fn is_dropped(&self, build: BuildId) -> bool;

    /// Returns whether the node lacks the space for more logged pages (Q3).
    fn is_log_full(&self) -> bool;

    /// Returns the history and the applied index of the node's replica, if that is out of quarantine.
    /// [`Self::list_retained_builds`] has the same result for as long as they stay the same.
    fn get_state_version(&self, database: DatabaseId) -> Option<(HistoryId, u64)>;

    /// Returns the retained and the prepared builds of the node's replica of `database`.
    fn list_retained_builds(&self, database: DatabaseId) -> Vec<(BuildId, Arc<Manifest>)>;

    /// Returns the databases that the node leads.
    fn list_led_databases(&self) -> Vec<DatabaseId>;

    /// Returns the manifest of a retained or prepared build, if the node leads its database.
    fn get_led_manifest(&self, build: BuildId) -> Option<Arc<Manifest>>;

    /// Returns a value that changes with a member's restart or zone, and with the node's leaderships.
    fn get_topology_version(&self) -> u64;

    /// Passes the counter of foreground requests to [`Scheduler::advance`], and returns
    /// its result.
    fn advance_scheduler(&self, scheduler: &Scheduler) -> u64;

    /// Proposes `relocations` to the log of `database`, and waits until they are applied.
    fn relocate_extents(
        &self,
        database: DatabaseId,
        relocations: Vec<ExtentRelocation>,
    ) -> Result<(), StoreError>;
}

/// The state that connection threads and background threads share.
struct BulkNode {
    id: StoreNodeId,
    config: BulkConfig,
    cluster: Arc<dyn ClusterView>,
    peers: BulkPool,
    storage: ExtentStorage,
    scheduler: Arc<Scheduler>,
    buffers: BufferPool,
    relay: RelayState,
    surplus: SurplusCopies,
    catalogs: CatalogCache,
    metrics: BulkMetrics,
    /// [`ClusterView::get_topology_version`] at the start of the last complete round of repair.
    audited_topology: Mutex<Option<u64>>,
    /// The result of that round.
    single_zone_builds: Mutex<Vec<SingleZoneBuild>>,
    /// Whether the last round of repair found enough members with space for all copies of an extent.
    has_extent_space: AtomicBool,
    /// Disconnects at shutdown.
    stop_receiver: Receiver<()>,
}

/// The node is shutting down.
#[derive(Debug)]
struct Stopped;

impl BulkNode {
    fn sleep(&self, duration: Duration) -> Result<(), Stopped> {
        match self.stop_receiver.recv_timeout(duration) {
            Err(RecvTimeoutError::Timeout) => Ok(()),
            _ => Err(Stopped),
        }
    }

    /// Waits for the credit for one step of the node's own maintenance. After [`RESPONSE_TIMEOUT`]
    /// the step runs without it, so that space is freed at any rate (R5).
    fn wait_for_credit(&self, work: Work, byte_count: u64) -> Result<(), Stopped> {
        let deadline = Instant::now() + RESPONSE_TIMEOUT;
        while (self.scheduler.acquire(work, byte_count, TICK_INTERVAL)).is_none()
            && Instant::now() < deadline
        {
            self.sleep(Duration::ZERO)?;
        }
        self.sleep(Duration::ZERO)
    }

    fn is_draining(&self, map: &ClusterMap) -> bool {
        (map.members.iter()).any(|member| member.id == self.id && member.is_draining)
    }
}

fn run_scheduler(node: &BulkNode) -> Result<(), Stopped> {
    loop {
        node.sleep(TICK_INTERVAL)?;
        let cost_bytes = node.cluster.advance_scheduler(&node.scheduler);
        node.metrics.granted_bytes.inc_by(cost_bytes);
        let rate = node.scheduler.get_rate().unwrap_or(0.0);
        node.metrics.credit_rate_bytes.set(rate as i64);
        node.buffers.free_idle_buffers();
        node.relay.remove_expired_entries();
        node.peers.close_idle_connections();
    }
}

/// A store node's extents, and the threads that maintain them.
pub struct BulkStore {
    node: Arc<BulkNode>,
    stop_sender: Mutex<Option<Sender<()>>>,
    threads: Mutex<Vec<JoinHandle<Result<(), Stopped>>>>,
}

impl BulkStore {
    /// Opens or creates `directory`, and starts the background threads.
    pub fn open(
        directory: &Path,
        id: StoreNodeId,
        config: BulkConfig,
        connector: Connector,
        cluster: Arc<dyn ClusterView>,
        scheduler: Arc<Scheduler>,
    ) -> io::Result<Arc<Self>> {
        type Task = fn(&BulkNode) -> Result<(), Stopped>;
        const TASKS: [(&str, Task); 4] = [
            ("scheduler", run_scheduler),
            ("bulk-reclaim", reclaim::run_reclamation),
            ("bulk-repair", repair::run_repair),
            ("bulk-scrub", scrub::run_scrubber),
        ];
        let (stop_sender, stop_receiver) = crossbeam_channel::bounded(0);
        let metrics = BulkMetrics::default();
        let store = Self {
            node: Arc::new(BulkNode {
                id,
                cluster,
                peers: BulkPool::new(connector),
                storage: ExtentStorage::open(directory, &config, metrics.clone())?,
                scheduler,
                buffers: BufferPool::default(),
                relay: RelayState::new(config.max_extents_in_flight),
                surplus: SurplusCopies::default(),
                catalogs: CatalogCache::default(),
                audited_topology: Mutex::default(),
                single_zone_builds: Mutex::default(),
                has_extent_space: AtomicBool::new(true),
                config,
                metrics,
                stop_receiver,
            }),
            stop_sender: Mutex::new(Some(stop_sender)),
            threads: Mutex::default(),
        };
        for (name, run_task) in TASKS {
            let node = store.node.clone();
            let builder = thread::Builder::new().name(name.into());
            let handle = builder.spawn(move || run_task(&node))?;
            store.threads.lock().push(handle);
        }
        Ok(Arc::new(store))
    }

    /// Serves a connection of the bulk channel until it closes. Lowers the priority of the calling
    /// thread for good.
    pub fn serve_connection(&self, connection: Connection, identity: &Identity) {
        server::serve_connection(&self.node, connection, identity);
    }

    /// Reads and verifies pages of a local extent. A copy that fails is scheduled for repair (R4).
    pub fn read_extent_pages(
        &self,
        extent: ExtentId,
        first_block: BlockNumber,
        block_count: u32,
    ) -> Result<Vec<PageImage>, StoreError> {
        (self.node.storage).read_pages(extent, first_block, block_count)
    }

    /// Returns the digest of the local copy of an extent.
    pub fn get_extent_digest(&self, extent: ExtentId) -> Option<Digest> {
        Some(self.node.storage.find_extent(extent)?.header().digest)
    }

    /// Returns the intact bytes of an extent, from the local copy or its holders.
    pub fn fetch_extent(&self, descriptor: &ExtentDescriptor) -> Result<Vec<u8>, StoreError> {
        repair_copy::fetch_extent(&self.node, descriptor)
    }

    /// Proves that each extent of `manifest` has enough durable copies (R3), and removes the
    /// holders that did not confirm theirs.
    pub fn verify_manifest(
        &self,
        build: BuildId,
        manifest: &mut Manifest,
    ) -> Result<(), StoreError> {
        if pagestage_fault::is_triggered("bulk.prepare.outdated_refusal") {
            return Err(StoreError::BuildEnded(build));
        }
        prepare::verify_manifest(&self.node, build, manifest)
    }

    /// Refuses extents below `protected_bytes` of free space, as below `bulk.min_free_space` (Q1).
    pub fn set_protected_bytes(&self, protected_bytes: u64) {
        (self.node.storage.protected_bytes).store(protected_bytes, Ordering::Relaxed);
    }

    /// Returns whether the node refuses new bulk data for lack of space (R5).
    pub fn is_full(&self) -> bool {
        self.node.storage.is_full()
    }

    /// Returns whether this node is full, and too few members remain for the copies of a new extent.
    pub fn is_store_full(&self) -> bool {
        self.is_full() && !self.node.has_extent_space.load(Ordering::Relaxed)
    }

    /// Returns for how long the oldest unfinished write of an extent has been pending.
    pub fn get_longest_write_duration(&self) -> Duration {
        self.node.storage.pending_writes.get_longest_duration()
    }

    /// Returns the size of the node's extents. On a draining node it reaches zero once other nodes
    /// hold all copies.
    pub fn get_stored_bytes(&self) -> u64 {
        self.node.storage.get_stored_bytes()
    }

    /// Returns the stored bytes, and those of removed extents whose space is not free yet.
    pub fn get_occupied_bytes(&self) -> u64 {
        self.get_stored_bytes() + self.node.metrics.reclaim_backlog_bytes.get() as u64
    }

    /// Returns how many extents of the databases that this node leads lack a good copy.
    pub fn count_under_replicated_extents(&self) -> u64 {
        self.node.metrics.under_replicated_extents.get() as u64
    }

    /// Lists the builds of those databases that the loss of one zone would make unreadable (R11).
    pub fn list_single_zone_builds(&self) -> Vec<SingleZoneBuild> {
        self.node.single_zone_builds.lock().clone()
    }

    /// Returns whether [`Self::count_under_replicated_extents`] reflects every known restart, which
    /// may have been with an empty disk, and every database that this node leads.
    pub fn is_audit_current(&self) -> bool {
        let (cluster, audited_topology) = (&self.node.cluster, *self.node.audited_topology.lock());
        audited_topology == Some(cluster.get_topology_version())
            || (cluster.list_led_databases().into_iter()).all(|database| {
                (catalog::get_catalog(&self.node, database, Duration::ZERO))
                    .is_none_or(|catalog| catalog.builds.is_empty())
            })
    }

    /// Adds the metrics of the bulk store to `registry`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.node.metrics.register(registry);
    }

    /// Stops the background threads and waits for them.
    pub fn shutdown(&self) {
        self.stop_sender.lock().take();
        self.node.peers.close();
        let threads = std::mem::take(&mut *self.threads.lock());
        for handle in threads {
            // A background thread can drop the last reference to the node inside `ClusterView`.
            if handle.thread().id() != thread::current().id() && handle.join().is_err() {
                tracing::error!("a background thread of the bulk store panicked");
            }
        }
    }
}

impl Drop for BulkStore {
    fn drop(&mut self) {
        self.shutdown();
    }
}
