//! The local page cache (L1-L9): clean copies of permanent pages in files on the node's own disk.
//!
//! A page lies at its own offset in a sparse segment file, so a staged file is adopted by renaming
//! it. The files are not trusted. Shared memory holds the hash of each page's latest write, and an
//! image that does not match is a miss. A lost, torn, late or deleted file write therefore needs no
//! protocol, and only the hashes do:
//!
//! 1. A writer announces its blocks, increments their versions, and erases their hashes, all before
//!    the source of the pages changes.
//! 2. A fill loads the versions before it reads the source, and is void if a write is announced.
//! 3. A fill puts a unique ticket in place of the hash, checks the versions again, writes the file,
//!    and replaces its ticket with the hash. A write that the check missed has erased the ticket.
//!
//! No step takes a lock or waits, so a paused or killed process delays no other. The module knows
//! nothing of the log, the store or the catalog. See `journal/page-cache.md`.

mod admission;
mod adoption;
mod files;
mod handle;
mod handover;
mod index;
mod queue;
mod reclaimer;
mod snapshot;
#[cfg(test)]
mod tests;
mod update;
mod versions;

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicU32, AtomicU64};

use pagestage_proto::{Fork, PAGE_SIZE, RelationId};
use pagestage_shmem::{CacheAligned, Event, Layout, Region, Shared, shared_struct};

use self::admission::MissHistory;
pub(crate) use self::admission::Origin;
pub(crate) use self::files::{FILE_EXTENSION, parse_path};
pub(crate) use self::handle::CacheHandle;
use self::handover::Handover;
use self::index::{
    CHUNK_PAGES, ChunkIndex, ChunkKey, EMPTY_WORD, Slot, get_page_bit, split_into_chunks,
};
use self::queue::FillQueue;
pub(crate) use self::reclaimer::{ReclaimStep, Reclaimer};
pub use self::snapshot::SNAPSHOT_FILE_NAME;
pub(crate) use self::versions::Fill;
use self::versions::VersionTable;
use crate::NodeConfig;
use crate::staging::segment::{SegmentLayout, convert_to_bytes};
use crate::statistics::{Statistic, StatisticsTable};

/// One fork of one generation. Generations are never reused, so a drop needs no invalidation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct ForkId {
    pub relation: RelationId,
    pub fork: Fork,
}

impl ForkId {
    /// Returns a well-mixed number that is unique to the fork, and the same in every process.
    #[inline]
    fn compute_hash(self) -> u64 {
        mix_bits(self.relation.generation.0 << 2 | u64::from(self.fork.0))
    }
}

/// A page that occupies space in the page cache.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CachedBlock {
    pub block: u32,
    /// The page was read twice, or adopted, so scans and bulk loads do not evict it.
    pub is_protected: bool,
}

/// The finalizer of SplitMix64, which is a bijection.
#[inline]
fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

shared_struct! {
    /// Read by every hit, and rarely written.
    struct FileState {
        /// A random part of each file name, which tells this cache's files from those of a process
        /// that has outlived an earlier service.
        instance: AtomicU32,
        /// Incremented to make every process close its handles of unlinked files.
        unlink_count: AtomicU32,
    }

    /// A process that is killed between a change and its count leaves an error of at most one chunk.
    struct Usage {
        /// Pages that may occupy disk space, including invalidated ones.
        resident_pages: AtomicI64,
        protected_pages: AtomicI64,
        chunk_count: AtomicI64,
        /// Pages in the files of dropped relations, which await deletion.
        dropped_pages: AtomicI64,
        /// Bound on the sum of resident and dropped pages. Zero until the reclaimer starts.
        limit_pages: AtomicI64,
        /// Raises the limit while rebuilt relations are cached beside their predecessors (L8).
        handover_pages: AtomicI64,
        last_ticket: AtomicU64,
        drop_count: AtomicU32,
        reclaim_needed: Event,
    }
}

/// A view of the cache's shared memory. Page I/O goes through a process's [`CacheHandle`].
#[derive(Clone)]
pub(crate) struct PageCache {
    file_state: Shared<FileState>,
    usage: Shared<CacheAligned<Usage>>,
    index: ChunkIndex,
    versions: VersionTable,
    miss_history: MissHistory,
    queue: FillQueue,
    /// One for each process slot.
    handovers: Shared<[Handover]>,
    segments: SegmentLayout,
    max_pages: u64,
    min_relation_number: u64,
    statistics: StatisticsTable,
}

impl PageCache {
    /// Adds the cache of `slot_count` processes to `layout`, and returns the function that views it.
    pub fn plan_layout(
        layout: &mut Layout,
        config: &NodeConfig,
        slot_count: usize,
    ) -> impl FnOnce(&Region, StatisticsTable) -> Self + use<> {
        let max_pages = config.page_cache.max_size.0 / PAGE_SIZE as u64;
        let min_relation_number = config.page_cache.min_relation_number;
        let segments = SegmentLayout {
            directories: config.get_page_cache_directories(),
            ..SegmentLayout::new(config)
        };
        let (file_state, usage) = (layout.add(), layout.add());
        let view_versions = VersionTable::plan_layout(layout, slot_count);
        let view_index = ChunkIndex::plan_layout(layout, max_pages);
        let view_miss_history = MissHistory::plan_layout(layout, max_pages);
        let view_queue = FillQueue::plan_layout(layout, max_pages);
        let handovers = layout.add_slice(slot_count);
        move |region, statistics| Self {
            file_state: region.view(file_state),
            usage: region.view(usage),
            index: view_index(region, region.view(usage)),
            versions: view_versions(region),
            miss_history: view_miss_history(region),
            queue: view_queue(region),
            handovers: region.view(handovers),
            segments,
            max_pages,
            min_relation_number,
            statistics,
        }
    }

    /// Returns whether the settings let pages of `relation` enter the cache.
    #[inline]
    pub fn is_enabled_for(&self, relation: RelationId) -> bool {
        self.max_pages > 0 && relation.number.0 >= self.min_relation_number
    }

    /// Precedes the read of `blocks` from their source, and also the choice of that read's LSN.
    /// Returns `None` while another process writes them.
    pub fn begin_fill(&self, fork: ForkId, blocks: Range<u32>) -> Option<Fill> {
        (self.is_enabled_for(fork.relation)).then(|| self.versions.begin_fill(fork, blocks))?
    }

    /// Erases `blocks`, and voids their fills in progress. A fill that begins later must find the
    /// source changed: change it first, or hold a lock that such a fill needs for its read.
    pub fn invalidate_blocks(&self, fork: ForkId, blocks: Range<u32>) {
        if self.is_enabled_for(fork.relation) {
            self.versions.increment_versions(fork, blocks.clone());
            self.erase_hashes(fork, blocks);
        }
    }

    fn erase_hashes(&self, fork: ForkId, blocks: Range<u32>) {
        for (key, blocks) in split_into_chunks(fork, blocks) {
            self.index.invalidate_pages(key, blocks);
        }
    }

    /// Returns how many pages can enter without an eviction, now or after the handovers.
    pub fn count_free_pages(&self) -> u64 {
        let free_count = self.usage.get_steady_pages() - self.usage.resident_pages.load(SeqCst);
        match self.index.is_nearly_crowded() {
            true => 0,
            false => free_count.max(0) as u64,
        }
    }

    /// Returns the most pages that the cache keeps.
    pub fn get_capacity(&self) -> u64 {
        self.usage.get_steady_pages() as u64
    }

    /// Returns the resident pages among the first `block_count` of `fork`, in ascending order.
    pub fn list_blocks(&self, fork: ForkId, block_count: u32) -> Vec<CachedBlock> {
        let mut blocks = Vec::new();
        let mut add_chunk = |key: ChunkKey, slot: Slot<'_>| {
            let resident_mask = slot.select_pages(0..CHUNK_PAGES, |word| word != EMPTY_WORD);
            blocks.extend(
                key.iter_runs(resident_mask)
                    .flatten()
                    .map(|block| CachedBlock {
                        block,
                        is_protected: slot.get_protected() & get_page_bit(block) != 0,
                    }),
            );
        };
        if (block_count / CHUNK_PAGES) as usize <= self.index.count_slots() / 16 {
            for (key, _) in split_into_chunks(fork, 0..block_count) {
                (self.index.find_chunk(key).into_iter()).for_each(|slot| add_chunk(key, slot));
            }
        } else {
            for slot in self.index.iter_used_slots() {
                let key = slot.load_key().filter(|key| key.fork == fork);
                key.into_iter().for_each(|key| add_chunk(key, slot));
            }
        }
        blocks.retain(|cached| cached.block < block_count);
        blocks.sort_unstable_by_key(|cached| cached.block);
        blocks.dedup_by_key(|cached| cached.block);
        blocks
    }

    /// Makes the reclaimer look for the pages of relations that no longer exist.
    pub fn record_drop(&self) {
        self.usage.drop_count.fetch_add(1, SeqCst);
    }

    /// Returns whether the process in a slot is inside a write.
    pub fn is_writing(&self, slot_index: usize) -> bool {
        self.versions.is_writing(slot_index)
    }

    /// Ends the announcement of a dead process's write. If that write may have changed the source,
    /// later fills must first be made to see the change.
    pub fn release_dead(&self, slot_index: usize) {
        self.versions.end_write(slot_index);
        self.queue.release_dead(slot_index);
        self.cancel_handover(slot_index);
    }

    /// Returns the disk space of the cached pages and of the files that await deletion.
    pub fn get_used_bytes(&self) -> u64 {
        convert_to_bytes(self.usage.count_used_pages().max(0) as u64)
    }

    /// Ends the reclaimer's [`Reclaimer::wait_for_work`].
    pub fn wake_reclaimer(&self) {
        self.usage.reclaim_needed.notify_all();
    }

    fn publish_gauges(&self) {
        let limit_bytes = convert_to_bytes(self.usage.limit_pages.load(SeqCst) as u64);
        (self.statistics).set_gauge(Statistic::PageCacheBytes, self.get_used_bytes());
        (self.statistics).set_gauge(Statistic::PageCacheLimitBytes, limit_bytes);
    }

    #[cold]
    fn record_error(&self) {
        (self.statistics).add_for_service(Statistic::PageCacheErrors, 1);
    }
}

impl Usage {
    fn count_used_pages(&self) -> i64 {
        // Without chunks, a count of resident pages is the error of a killed process.
        let has_chunks = self.chunk_count.load(SeqCst) > 0;
        i64::from(has_chunks) * self.resident_pages.load(SeqCst) + self.dropped_pages.load(SeqCst)
    }

    /// Returns the size to which the reclaimer evicts. The rest of the limit absorbs bursts of writes.
    fn get_target_pages(&self) -> i64 {
        self.get_steady_pages() + self.handover_pages.load(SeqCst)
    }

    /// Returns the target without handovers.
    fn get_steady_pages(&self) -> i64 {
        let limit_pages = self.limit_pages.load(SeqCst);
        limit_pages - (limit_pages + 7) / 8
    }
}
