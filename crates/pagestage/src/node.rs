//! The layout of a node's shared memory, and the node's life cycle.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use pagestage_proto::{
    BuildId, ClusterMap, Epoch, FORK_COUNT, Fork, Generation, PAGE_SIZE, RelationId,
};
use pagestage_shmem::{
    CacheAligned, Event, ExitFlag, FenceTable, Format, FormatError, FormatHeader, Layout,
    ProcessIdentity, ProcessTable, Region, Shared, SharedBytes, shared_struct,
};

use crate::cache::PersistenceCache;
use crate::catalog::{Catalog, CatalogEntry, CatalogIndex};
use crate::log::{LogError, NodeLog};
use crate::mailbox::Mailboxes;
use crate::page_cache::PageCache;
use crate::page_lsn::PageLsnTable;
use crate::service::ForegroundLoad;
use crate::staging::page_table::{FANOUT, PageTable, TreeNode};
use crate::staging::segment::SegmentLayout;
use crate::state::State;
use crate::statistics::{FENCE_HOLD_HISTORY, StatisticsTable};
use crate::store_map::{AddressTable, PublishedValue, STORE_MAP_CAPACITY};
use crate::{Error, NodeConfig, Persistence, Result};

const FORMAT: Format = Format {
    magic: *b"pgstnode",
    version: 14,
};

/// Longest sleep of a wait between two checks for an interrupt or a dead service.
pub(crate) const WAIT_SLICE: Duration = Duration::from_millis(50);

const STOP_DETAIL_CAPACITY: usize = 1024;

/// Returns the bytes of shared memory that a node with `config` needs. Most of it is reserved for
/// page hashes, and is not touched until pages are staged or cached.
pub fn compute_memory_size(config: &NodeConfig) -> Result<usize> {
    Ok(plan_layout(config)?.0)
}

/// Formats zero-filled memory, without a thread or network access. Call it once, before
/// [`crate::Service::start`] and [`crate::StorageManager::attach`]. A reset needs fresh memory.
pub fn initialize_memory(region: &Region, config: &NodeConfig) -> Result<()> {
    let (size, node) = Node::map_region(region, config)?;
    if node.header.format.verify_format(FORMAT) != Err(FormatError::Uninitialized) {
        return Err(Error::SharedMemory {
            detail: "the region is not zero-filled".into(),
        });
    }
    node.header
        .config_checksum
        .store(compute_config_checksum(config), SeqCst);
    node.header.format.publish(FORMAT, size);
    Ok(())
}

/// Covers the settings on which all processes must agree.
fn compute_config_checksum(config: &NodeConfig) -> u32 {
    let NodeConfig {
        database,
        limits,
        staging,
        page_cache,
        log,
        ..
    } = config;
    let settings = (
        (
            database,
            limits.max_processes,
            limits.max_relations,
            limits.cache_entries,
        ),
        (
            limits.max_builds,
            limits.page_lsn_buckets,
            log.foreground_capacity.0,
            log.bulk_capacity.0,
        ),
        (
            staging.segment_size.0,
            staging.quota.0,
            config.get_staging_directories().len(),
            page_cache.max_size.0,
            page_cache.min_relation_number,
        ),
    );
    crc32c::crc32c(&pagestage_proto::encode(&settings))
}

/// A node only moves forward through these.
#[derive(Clone, Copy)]
enum Lifecycle {
    Running = 1,
    /// The stop detail is being written.
    Stopping,
    Stopped,
}

shared_struct! {
    pub(crate) struct Header {
        format: FormatHeader,
        config_checksum: AtomicU32,
        /// A [`Lifecycle`], or zero until the service admits processes.
        lifecycle: AtomicU32,
        stop_detail_size: AtomicU32,
        epoch: AtomicU32,
        service_identity: AtomicU64,
        /// On `CLOCK_BOOTTIME`.
        pub read_lease_end_ms: AtomicU64,
        /// 1 from a promotion until the overlay is in the store.
        pub has_overlay: AtomicU32,
        /// Also notified by each renewal of the read lease.
        pub lifecycle_changed: CacheAligned<Event>,
        /// The newest generation that the service has allocated.
        pub last_generation: AtomicU64,
        /// Relations whose segment files have been deleted.
        pub deletion_count: AtomicU64,
        /// The discriminant of the last [`pagestage_proto::SpaceState`].
        pub space_state: AtomicU32,
        pub remaining_quota_bytes: AtomicU64,
        /// What is left of the last grant (Q4).
        pub granted_page_count: CacheAligned<AtomicU64>,
    }
}

const _: () = assert!(size_of::<Header>() == 256);

/// One process's views of the node's shared memory.
pub(crate) struct Node {
    pub config: NodeConfig,
    pub segments: SegmentLayout,
    pub header: Shared<Header>,
    pub service_exit: Shared<ExitFlag>,
    pub processes: ProcessTable,
    pub fences: FenceTable,
    pub catalog: Catalog,
    pub cache: PersistenceCache,
    pub page_cache: PageCache,
    pub page_lsns: PageLsnTable,
    pub mailboxes: Mailboxes,
    pub statistics: StatisticsTable,
    pub load: Shared<ForegroundLoad>,
    pub log: NodeLog,
    pub tree_nodes: Shared<[TreeNode]>,
    pub store_map: PublishedValue<ClusterMap>,
    pub store_addresses: PublishedValue<AddressTable>,
    stop_detail: SharedBytes,
}

/// Returns the size of the layout, and a function that views a region through it.
fn plan_layout(config: &NodeConfig) -> Result<(usize, impl FnOnce(&Region) -> Node)> {
    config.validate()?;
    let limits = &config.limits;
    let slot_count = limits.max_processes as usize + 1; // One is the service's.
    let (relation_count, pin_count) =
        (limits.max_relations as usize, limits.get_pin_cap() as usize);
    let quota_pages = config.staging.quota.0 as usize / PAGE_SIZE;
    // Full trees for the quota, one partly used leaf for each small relation, and the partly used
    // nodes that each build reserves.
    let tree_node_count = quota_pages / (FANOUT - 1)
        + quota_pages.min(relation_count)
        + 4 * FORK_COUNT * (pin_count + 1);

    let mut layout = Layout::new();
    let header = layout.add();
    let service_exit = layout.add();
    let load = layout.add();
    let stop_detail = layout.add_bytes(STOP_DETAIL_CAPACITY);
    let (map_stamp, map_bytes) = (layout.add(), layout.add_bytes(STORE_MAP_CAPACITY));
    let (address_stamp, address_bytes) = (layout.add(), layout.add_bytes(STORE_MAP_CAPACITY));
    let processes = layout.add_region(ProcessTable::get_memory_size(slot_count));
    let fences = layout.add_region(FenceTable::get_memory_size(relation_count, slot_count));
    let (catalog_entries, buckets) = (
        layout.add_slice(relation_count),
        layout.add_slice(relation_count),
    );
    let cache_entries = layout.add_slice(limits.cache_entries as usize - pin_count);
    let (pins, pin_limit) = (layout.add_slice(pin_count), layout.add());
    let page_lsns = layout.add_slice(limits.page_lsn_buckets as usize);
    let (mailbox_headers, handler_needed) = (layout.add_slice(slot_count), layout.add());
    let applying_count = layout.add();
    let messages = layout.add_bytes(slot_count * Mailboxes::compute_message_capacity(pin_count));
    let (rows, fence_holds) = (
        layout.add_slice(slot_count + 1),
        layout.add_slice(FENCE_HOLD_HISTORY),
    );
    let log = layout.add_region(NodeLog::get_memory_size(&config.log));
    let tree_nodes = layout.add_slice(tree_node_count);
    let view_page_cache = PageCache::plan_layout(&mut layout, config, slot_count);
    let view_statistics = move |region: &Region| StatisticsTable {
        rows: region.view(rows),
        fence_hold_nanos: region.view(fence_holds),
    };

    Ok((layout.size(), move |region: &Region| Node {
        config: config.clone(),
        segments: SegmentLayout::new(config),
        header: region.view(header),
        service_exit: region.view(service_exit),
        processes: ProcessTable::attach(&region.view(processes), slot_count),
        fences: FenceTable::attach(&region.view(fences), relation_count, slot_count),
        catalog: Catalog {
            entries: region.view(catalog_entries),
            buckets: region.view(buckets),
        },
        cache: PersistenceCache {
            entries: region.view(cache_entries),
            pins: region.view(pins),
            pin_limit: region.view(pin_limit),
        },
        page_lsns: PageLsnTable {
            buckets: region.view(page_lsns),
        },
        mailboxes: Mailboxes {
            headers: region.view(mailbox_headers),
            messages: region.view(messages),
            handler_needed: region.view(handler_needed),
            applying_count: region.view(applying_count),
        },
        statistics: view_statistics(region),
        page_cache: view_page_cache(region, view_statistics(region)),
        load: region.view(load),
        log: NodeLog::attach(&region.view(log), &config.log),
        tree_nodes: region.view(tree_nodes),
        store_map: PublishedValue::new(region.view(map_stamp), region.view(map_bytes)),
        store_addresses: PublishedValue::new(
            region.view(address_stamp),
            region.view(address_bytes),
        ),
        stop_detail: region.view(stop_detail),
    }))
}

impl Node {
    pub fn attach(region: &Region, config: &NodeConfig) -> Result<Self> {
        let (size, node) = Self::map_region(region, config)?;
        let verified = node.header.format.verify(FORMAT, size);
        verified.map_err(|error| Error::SharedMemory {
            detail: error.to_string(),
        })?;
        if node.header.config_checksum.load(SeqCst) != compute_config_checksum(config) {
            let detail = "it was initialized with other database, limits, log, staging or page cache settings";
            return Err(Error::SharedMemory {
                detail: detail.into(),
            });
        }
        Ok(node)
    }

    fn map_region(region: &Region, config: &NodeConfig) -> Result<(usize, Self)> {
        let (size, view_region) = plan_layout(config)?;
        if region.size() < size {
            let detail = format!(
                "it has {} bytes, and this configuration needs {size}",
                region.size()
            );
            return Err(Error::SharedMemory { detail });
        }
        Ok((size, view_region(region)))
    }

    pub fn get_epoch(&self) -> Epoch {
        Epoch(self.header.epoch.load(SeqCst))
    }

    pub fn get_build_id(&self, relation: RelationId) -> BuildId {
        BuildId {
            database: self.config.database,
            generation: relation.generation,
        }
    }

    /// Finds a live relation or a running build in the catalog.
    pub fn find_live(&self, relation: RelationId) -> Result<(CatalogIndex, Persistence)> {
        let index = self
            .catalog
            .find_relation(relation)
            .ok_or(Error::RelationNotFound(relation))?;
        let state = self.catalog.get_entry(index).get_state_of(relation);
        Ok((index, self.check_live(relation, state)?))
    }

    #[inline]
    pub fn check_live(&self, relation: RelationId, state: State) -> Result<Persistence> {
        state
            .get_persistence()
            .ok_or_else(|| self.describe_ended(relation, state))
    }

    /// Returns the error for a call on `relation`, whose `state` is aborted or dropped.
    pub fn describe_ended(&self, relation: RelationId, state: State) -> Error {
        match state {
            State::Aborted { reason, errno } => Error::BuildAborted {
                build: self.get_build_id(relation),
                reason,
                errno,
            },
            _ => Error::RelationNotFound(relation),
        }
    }

    #[inline]
    pub fn get_page_table<'a>(&'a self, entry: &'a CatalogEntry, fork: Fork) -> PageTable<'a> {
        PageTable {
            nodes: &self.tree_nodes,
            root: &entry.page_table_roots[usize::from(fork.0)],
        }
    }

    /// Makes the calling process the service. Memory that another service has used is refused,
    /// because its state cannot be shown intact (F6).
    pub fn claim_service_role(&self, identity: ProcessIdentity) -> Result<()> {
        let claim =
            self.header
                .service_identity
                .compare_exchange(0, identity.to_bits(), SeqCst, SeqCst);
        let is_claimed = claim.is_ok() || claim == Err(identity.to_bits());
        if is_claimed && self.header.lifecycle.load(SeqCst) == 0 {
            return Ok(());
        }
        Err(Error::SharedMemory {
            detail:
                "a service has already used it, or its node has stopped; initialize fresh memory"
                    .into(),
        })
    }

    pub fn admit_processes(&self, epoch: Epoch) {
        self.header.epoch.store(epoch.0, SeqCst);
        self.header
            .last_generation
            .store(Generation::new(epoch, 0).0, SeqCst);
        self.advance_lifecycle(Lifecycle::Running);
    }

    /// Makes every current and future call on the node fail. The first `detail` is kept.
    pub fn stop(&self, detail: &str) {
        if self.advance_lifecycle(Lifecycle::Stopping) {
            let detail = &detail.as_bytes()[..detail.len().min(STOP_DETAIL_CAPACITY)];
            self.stop_detail.write_at(0, detail);
            self.header
                .stop_detail_size
                .store(detail.len() as u32, SeqCst);
            self.advance_lifecycle(Lifecycle::Stopped);
        }
        self.log.close();
        self.mailboxes.wake_all();
        self.page_cache.wake_threads();
    }

    pub fn is_stopped(&self) -> bool {
        self.has_reached(Lifecycle::Stopping)
    }

    /// Sleeps for `duration` unless the node stops; returns whether it has stopped.
    pub fn wait_for_stop(&self, duration: Duration) -> bool {
        self.wait_for_lifecycle(Lifecycle::Stopping, duration)
    }

    /// Every call checks this. Without `service_exit`, a process that outlived a killed service
    /// would keep serving pages and sizes that the node's next life has changed (P5).
    #[inline]
    pub fn is_running(&self) -> bool {
        self.header.lifecycle.load(SeqCst) == Lifecycle::Running as u32
            && !self.service_exit.is_set()
    }

    pub fn wait_for_admission(&self, timeout: Duration) -> bool {
        self.wait_for_lifecycle(Lifecycle::Running, timeout) && self.is_running()
    }

    pub fn check_not_stopped(&self) -> Result<()> {
        if self.is_stopped() {
            Err(self.get_stop_error())
        } else {
            Ok(())
        }
    }

    /// Like [`Self::check_not_stopped`], and also detects a dead service. It reads `/proc`.
    pub fn check_service(&self) -> Result<()> {
        let identity = ProcessIdentity::from_bits(self.header.service_identity.load(SeqCst));
        if self.service_exit.is_set() || identity.is_some_and(ProcessIdentity::is_dead) {
            self.stop("its service process died");
        }
        self.check_not_stopped()
    }

    /// Converts the result of a log call; `None` means that it timed out.
    pub fn convert_log_result<T>(&self, result: Result<T, LogError>) -> Result<Option<T>> {
        match result {
            Ok(value) => Ok(Some(value)),
            Err(LogError::TimedOut) => Ok(None),
            Err(LogError::Closed) => Err(self.get_stop_error()),
            Err(error @ LogError::TooLarge { .. }) => Err(Error::InvalidConfig {
                key: "log".into(),
                detail: error.to_string(),
            }),
        }
    }

    /// Repeats a log call, which receives its timeout, for as long as `check_wait` allows.
    pub fn wait_for_log<T>(
        &self,
        check_wait: impl Fn() -> Result<()>,
        call: impl Fn(Duration) -> Result<T, LogError>,
    ) -> Result<T> {
        loop {
            if let Some(value) = self.convert_log_result(call(WAIT_SLICE))? {
                return Ok(value);
            }
            check_wait()?;
        }
    }

    fn get_stop_error(&self) -> Error {
        // The log writer closes the log a moment before the service records why.
        self.wait_for_lifecycle(Lifecycle::Stopped, Duration::from_secs(1));
        let mut detail = Vec::new();
        self.stop_detail.append_to_vec(
            0,
            self.header.stop_detail_size.load(SeqCst) as usize,
            &mut detail,
        );
        if detail.is_empty() {
            detail.extend(b"its log is closed");
        }
        Error::NodeStopped {
            detail: String::from_utf8_lossy(&detail).into_owned(),
        }
    }

    fn has_reached(&self, lifecycle: Lifecycle) -> bool {
        self.header.lifecycle.load(SeqCst) >= lifecycle as u32
    }

    fn wait_for_lifecycle(&self, lifecycle: Lifecycle, timeout: Duration) -> bool {
        self.header
            .lifecycle_changed
            .wait_until(timeout, || self.has_reached(lifecycle))
    }

    fn advance_lifecycle(&self, lifecycle: Lifecycle) -> bool {
        let previous = self.header.lifecycle.fetch_max(lifecycle as u32, SeqCst);
        self.header.lifecycle_changed.notify_all();
        previous < lifecycle as u32
    }
}
