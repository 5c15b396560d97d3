//! The service's part of the local page cache: adoption, its share of the disk, and its threads.

use std::fs;
use std::path::Path;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pagestage_proto::{Fork, Lsn, PageHash, RelationId};
use pagestage_scheduler::{TRUNCATION_STEP_BYTES, Work};
use pagestage_shmem::DeadProcess;

use super::deletion::truncate_segment;
use super::{BuildContext, Core};
use crate::catalog::CatalogIndex;
use crate::node::Node;
use crate::page_cache::{CacheHandle, ForkId, ReclaimStep, Reclaimer};
use crate::staging::file::get_occupied_bytes;
use crate::staging::page_table::{PageTable, PageWord};
use crate::state::State;
use crate::{Persistence, Result};

/// How often the limit follows the free space while the reclaimer is idle.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_OPEN_FILES: usize = 16;
const DEMAND_POLL_INTERVAL: Duration = Duration::from_millis(10);

fn is_cacheable(node: &Node, relation: RelationId) -> bool {
    matches!(node.find_live(relation), Ok((_, Persistence::Permanent)))
}

pub(super) fn reclaim_pages(core: &Core) -> Result<()> {
    let node = &core.node;
    let mut reclaimer = Reclaimer::new(&node.page_cache);
    let is_live = |relation| is_cacheable(node, relation);
    while !node.is_stopped() {
        core.update_cache_limit();
        let shrink_file = |path: &Path, is_urgent| shrink_dropped_file(core, path, is_urgent);
        if reclaimer.run_step(is_live, shrink_file) == ReclaimStep::Idle {
            reclaimer.wait_for_work(CHECK_INTERVAL, || node.is_stopped());
        }
    }
    Ok(())
}

pub(super) fn write_queued_fills(core: &Core) -> Result<()> {
    let (node, slot_index) = (&core.node, core.process.id().slot_index());
    CacheHandle::new(&node.page_cache, slot_index, MAX_OPEN_FILES)
        .write_queued_fills(|| node.is_stopped());
    Ok(())
}

/// Frees a part of a dropped relation's cache file, and returns whether the file is empty. Returns
/// `None` if the step yields to queries.
fn shrink_dropped_file(core: &Core, path: &Path, is_urgent: bool) -> Option<bool> {
    // A small file does not wait, or relations could be dropped faster than they are deleted.
    let is_large = |metadata| get_occupied_bytes(&metadata) > TRUNCATION_STEP_BYTES;
    if !is_urgent && fs::metadata(path).is_ok_and(is_large) {
        let work = Work::DeferredDeletion;
        (core.scheduler).acquire(work, TRUNCATION_STEP_BYTES, DEMAND_POLL_INTERVAL)?;
    }
    Some(truncate_segment(path, 0).remaining_bytes == 0)
}

/// Keeps the cache from the space that a staging request is waiting for (L5).
pub(super) struct CacheDemand<'a>(&'a Core);

impl<'a> CacheDemand<'a> {
    /// The caller does not hold the registry lock, here or at the drop.
    pub fn new(core: &'a Core) -> Self {
        core.registry.lock().cache_waiter_count += 1;
        Self(core)
    }

    /// Waits briefly for the cache to shrink to `max_bytes`.
    pub fn await_shrink(&self, max_bytes: u64) {
        let mut registry = self.0.registry.lock();
        registry.max_cache_bytes = registry.max_cache_bytes.min(max_bytes);
        drop(registry);
        self.0.update_cache_limit();
        self.0.node.page_cache.wake_reclaimer();
        pagestage_fault::hit("manager.page_cache.space_demanded");
        self.0.node.wait_for_stop(DEMAND_POLL_INTERVAL);
    }
}

impl Drop for CacheDemand<'_> {
    fn drop(&mut self) {
        let mut registry = self.0.registry.lock();
        registry.cache_waiter_count -= 1;
        if registry.cache_waiter_count == 0 {
            registry.max_cache_bytes = u64::MAX;
        }
    }
}

impl Core {
    /// L5: the cache takes at most half of the space that staging could get without it, so the
    /// host's own files have room too.
    pub(super) fn update_cache_limit(&self) {
        let cache = &self.node.page_cache;
        loop {
            // Both precede the free space, which includes whatever is allocated in between.
            let used_bytes = cache.get_used_bytes();
            let mut registry = self.registry.lock();
            let unallocated = registry.space.get_unallocated_usage(&self.node);
            let declaration_count = registry.space.declaration_count;
            drop(registry);
            let mut file_systems = self
                .directories
                .measure_file_systems(false)
                .unwrap_or_default();
            let (mut missing_bytes, mut least_bytes) = (0, u64::MAX);
            for file_system in &mut file_systems {
                let owed_bytes = unallocated.get_max_bytes(file_system);
                missing_bytes += owed_bytes.saturating_sub(file_system.free_bytes);
                file_system.free_bytes = file_system.free_bytes.saturating_sub(owed_bytes);
                least_bytes = least_bytes.min(file_system.free_bytes);
            }
            let available_bytes = (self.directories.count_striped_bytes(&file_systems)
                + used_bytes)
                .saturating_sub(missing_bytes);
            // All of its growth can go to one file system.
            let limit_bytes = (available_bytes / 2).min(used_bytes.saturating_add(least_bytes));
            // Under the lock, so that a stale limit cannot replace that of a later demand or build.
            let registry = self.registry.lock();
            if registry.space.declaration_count == declaration_count {
                return cache.set_limit(registry.max_cache_bytes.min(limit_bytes));
            }
        }
    }

    /// Hands the segment files of `build`, whose commit at `commit_lsn` is durable, to the cache (L4).
    /// The caller is the publisher, so the files and the page tables are not deleted meanwhile.
    pub fn adopt_build(&self, build: &BuildContext, commit_lsn: Lsn) {
        let (node, relation) = (&self.node, build.relation);
        let entry = node.catalog.get_entry(build.index);
        let load_fork = |fork: Fork| {
            let index = usize::from(fork.0);
            let root = AtomicU32::new(entry.page_table_roots[index].load(SeqCst));
            let allocated_count = entry.allocated_block_counts[index].load(SeqCst);
            (
                fork,
                root,
                entry.get_size(fork).unwrap_or(0),
                allocated_count,
            )
        };
        let forks = Fork::ALL.map(load_fork);
        // Checked last: after a drop, the entry may describe another relation.
        if entry.get_state_of(relation) != State::Permanent
            || !node.page_cache.is_enabled_for(relation)
        {
            return;
        }
        self.update_cache_limit();
        let page_count = (forks.iter().map(|(_, _, size, _)| u64::from(*size))).sum();
        let cache = &node.page_cache;
        let mut remaining_count =
            match cache.get_adoption_choice(build.builder.slot_index(), relation) {
                Some(true) => cache.get_capacity(),
                Some(false) => 0,
                None => cache.count_adoptable_pages(page_count, |other| is_cacheable(node, other)),
            };
        let mut has_staged_files = false;
        for (fork, root, size, allocated_count) in &forks {
            let table = PageTable {
                nodes: &node.tree_nodes,
                root,
            };
            let mut kept_count = *size.min(allocated_count);
            if u64::from(kept_count) > remaining_count {
                // The rest of a partly kept file would be freed at once, which stalls queries.
                kept_count = remaining_count as u32;
                kept_count -= kept_count % node.segments.blocks_per_segment;
            }
            remaining_count -= u64::from(kept_count);
            let get_hash = |block: u32| {
                let word = PageWord(table.get_word(block).load(SeqCst));
                let bound = (node.page_lsns).get_bound(entry, relation, *fork, block..block + 1);
                (bound == commit_lsn && word.get_owner().is_none()).then_some(PageHash(word.0))
            };
            for segment in node.segments.split_blocks(*fork, 0..kept_count, usize::MAX) {
                let path = node.segments.get_path(relation, &segment);
                let id = ForkId {
                    relation,
                    fork: *fork,
                };
                if let Err(error) = node.page_cache.adopt_segment(id, &segment, &path, get_hash) {
                    tracing::warn!(path = %path.display(), %error, "the page cache cannot adopt a file");
                    return;
                }
            }
            let adopted_end =
                u64::from(kept_count).next_multiple_of(node.segments.blocks_per_segment.into());
            has_staged_files |= self.has_files_from(relation, *fork, adopted_end);
        }
        if !has_staged_files {
            self.registry.lock().space.forget_files(relation);
        }
        // The search that followed a drop during the adoption may have missed some files.
        if entry.get_state_of(relation) != State::Permanent {
            node.page_cache.record_drop();
        }
    }

    fn has_files_from(&self, relation: RelationId, fork: Fork, block: u64) -> bool {
        u64::from(self.registry.lock().space.get_peak_count(relation, fork)) > block
    }

    /// Lets the pages that dead `process` was writing be cached again. It precedes the release of
    /// the process's fence hold, which names the relation and keeps its entry in use.
    pub(super) fn recover_cached_write(&self, process: &DeadProcess) {
        let node = &self.node;
        let slot_index = process.id().slot_index();
        if node.page_cache.is_writing(slot_index)
            && let Some(index) = node.fences.get_shared_hold(process.id())
        {
            // The process may have logged its pages without raising their LSN bound. A fill from a
            // replica that lacks the record would then keep the older pages.
            let lsn_bound = node.log.get_last_lsn().max(node.log.get_durable_lsn());
            let entry = node.catalog.get_entry(CatalogIndex(index as u32));
            entry.base_lsn.fetch_max(lsn_bound.0, SeqCst);
        }
        node.page_cache.release_dead(slot_index);
    }
}
