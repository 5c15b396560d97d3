//! A compute node that shares the pages of another node's database, and can take it over (W4).
//!
//! The host replays the writer's changes from a log of its own, whose *positions* only grow. The node
//! reads the store at a *base* LSN that is not ahead of that replay, and keeps the pages that the
//! host writes in a local *overlay*. When the writer has stored all changes before some position, the
//! host advances the base, and the overlay forgets the older pages.

mod drain;
mod local_build;
mod memory;
mod overlay;
mod promotion;
mod replayer;
mod service;
mod stored_relation;
mod warming;

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use pagestage_proto::{
    BlockNumber, Fork, Lsn, PAGE_SIZE, Page, PageRange, RelationId, RelationNumber, StoreError,
};
use pagestage_shmem::{LockGuard, Region, RobustLock};
use serde::Serialize;

pub(super) use self::memory::Memory as ReadOnlyMemory;
pub use self::memory::ReadOnlyConfig;
use self::memory::{Base, Memory};
use self::overlay::{LockedPage, PageKey};
pub use self::replayer::Replayer;
pub use self::service::ReadOnlyService;
pub use self::stored_relation::StoredRelation;
use super::{StorageManager, check_fork};
use crate::catalog::CatalogIndex;
use crate::node::WAIT_SLICE;
use crate::page_cache::{Fill, ForkId};
use crate::{Error, RelationDescriptor, Result};

/// In [`crate::NodeConfig::data_directory`]. No start needs it.
pub const OVERLAY_FILE_NAME: &str = "overlay";

/// One process's attachment to a read-only node. It needs the role `standby-N`.
///
/// The host runs one [`ReadOnlyService`] in place of the [`crate::Service`], and one [`Replayer`].
/// It must not read or write one page in two processes at once, which a buffer pool ensures.
/// Generations in its descriptors are local to the node.
#[derive(Clone)]
pub struct ReadOnlyNode {
    manager: StorageManager,
    memory: Arc<Memory>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct ReadOnlyStatistics {
    /// The LSN that the node's lease holds.
    pub base_lsn: Lsn,
    /// The last argument of [`Replayer::set_position`].
    pub replay_position: u64,
    pub overlay_bytes: u64,
    pub overlay_capacity_bytes: u64,
}

impl ReadOnlyNode {
    /// `manager` is attached to memory in which no [`crate::Service`] has started; it provides the
    /// interrupt callback and the statistics, and becomes usable with the promotion. `region` has
    /// [`ReadOnlyConfig::compute_memory_size`] bytes, and is as fresh as that memory.
    pub fn attach(
        manager: StorageManager,
        region: &Region,
        config: &ReadOnlyConfig,
    ) -> Result<Self> {
        let memory = Arc::new(Memory::attach(region, &manager.inner.node.config, config)?);
        (manager.inner.read_only_memory).get_or_init(|| Arc::clone(&memory));
        Ok(Self { manager, memory })
    }

    pub fn get_manager(&self) -> &StorageManager {
        &self.manager
    }

    /// Makes the calls of all processes fail with [`Error::NodeStopped`] and `detail`.
    pub fn stop_node(&self, detail: &str) {
        self.manager.inner.node.stop(detail);
    }

    pub fn lookup_relation(&self, number: RelationNumber) -> Option<RelationDescriptor> {
        let found = self.memory.catalog.find_number(number, |_| true);
        found.map(|(_, descriptor)| descriptor)
    }

    /// Returns all relations, ordered by number. It is not an atomic snapshot.
    pub fn list_relations(&self) -> Vec<RelationDescriptor> {
        let entries = self.memory.catalog.entries.iter();
        let mut descriptors: Vec<_> = entries.filter_map(|entry| entry.get_descriptor()).collect();
        descriptors.sort_unstable_by_key(|descriptor| descriptor.relation);
        descriptors
    }

    pub fn get_statistics(&self) -> ReadOnlyStatistics {
        let overlay = &self.memory.overlay;
        ReadOnlyStatistics {
            base_lsn: Lsn(self.memory.header.base_lsn.load(SeqCst)),
            replay_position: self.memory.header.replay_position.load(SeqCst),
            overlay_bytes: u64::from(overlay.count_pages()) * PAGE_SIZE as u64,
            overlay_capacity_bytes: (overlay.slots.len() * PAGE_SIZE) as u64,
        }
    }

    /// Returns whether the [`StorageManager`] has taken over.
    #[inline]
    pub fn is_promoted(&self) -> bool {
        self.memory.header.is_promoted.load(SeqCst) != 0
    }

    /// Returns whether the overlay has a version of the page. A further write then needs no space.
    pub fn has_overlay_page(
        &self,
        relation: RelationId,
        fork: Fork,
        block: BlockNumber,
    ) -> Result<bool> {
        let locked = self.lock_page(relation, fork, block)?;
        Ok(locked.get_position().is_some())
    }

    /// Reads existing blocks as the host last wrote them, or else as of the base. Fails with
    /// [`Error::Promoted`] once the [`StorageManager`] has taken over.
    pub fn read(
        &self,
        relation: RelationId,
        fork: Fork,
        first_block: BlockNumber,
        pages: &mut [&mut Page],
    ) -> Result<()> {
        let index = self.check_range(relation, fork, first_block, pages.len())?;
        let (id, cache) = (ForkId { relation, fork }, &self.manager.inner.page_cache);
        let Some(missing) = cache.read_pages(id, first_block.0, pages) else {
            return Ok(());
        };
        let pages = &mut pages[(missing.start - first_block.0) as usize..][..missing.len()];
        if let Some(fill) = self.read_uncached(index, id, BlockNumber(missing.start), pages)? {
            cache.complete_fill(&fill, pages);
        }
        Ok(())
    }

    /// Reads pages without the cache, and returns their fill. A concurrent write voids it (L2).
    fn read_uncached(
        &self,
        index: CatalogIndex,
        id: ForkId,
        first_block: BlockNumber,
        pages: &mut [&mut Page],
    ) -> Result<Option<Fill>> {
        let (inner, ForkId { relation, fork }) = (&self.manager.inner, id);
        let fill = (inner.node.page_cache)
            .begin_fill(id, first_block.0..first_block.0 + pages.len() as u32);
        // The overlay comes first: a page leaves it only after the base has advanced.
        let mut run_start = 0;
        for offset in 0..=pages.len() {
            let block = BlockNumber(first_block.0 + offset as u32);
            if offset == pages.len() || {
                let locked = self.lock_unpromoted_page(relation, fork, block)?;
                self.stop_on_error(locked.read(pages[offset]))?
            } {
                let run_block = BlockNumber(first_block.0 + run_start as u32);
                self.read_base(
                    index,
                    relation,
                    fork,
                    run_block,
                    &mut pages[run_start..offset],
                )?;
                run_start = offset + 1;
            }
        }
        Ok(fill)
    }

    /// Like [`StorageManager::prefetch`].
    pub fn prefetch(
        &self,
        relation: RelationId,
        fork: Fork,
        first_block: BlockNumber,
        block_count: u32,
    ) -> Result<()> {
        let index = self.check_range(relation, fork, first_block, block_count as usize)?;
        let blocks = first_block.0..first_block.0 + block_count;
        let cache = &self.manager.inner.page_cache;
        let Some(missing) = cache.prefetch_pages(ForkId { relation, fork }, blocks) else {
            return Ok(());
        };
        let (first_block, block_count) = (BlockNumber(missing.start), missing.len() as u32);
        if block_count == 1
            && self
                .lock_page(relation, fork, first_block)?
                .get_position()
                .is_some()
        {
            return Ok(());
        }
        let base = self.load_base(index, relation)?;
        let range = self.locate_blocks(base, relation, fork, first_block, block_count);
        if range.block_count > 0 {
            self.manager.inner.prefetch_at_lsn(range, base.lsn);
        }
        Ok(())
    }

    /// Writes existing blocks to the overlay. A write to a dropped relation is discarded. Fails
    /// like [`Self::read`] after the promotion; a full overlay or disk stops the node.
    pub fn write(
        &self,
        relation: RelationId,
        fork: Fork,
        first_block: BlockNumber,
        pages: &[&Page],
    ) -> Result<()> {
        match self.extend_for_write(relation, fork, first_block, pages.len()) {
            Err(Error::RelationNotFound(_)) => return Ok(()),
            result => result?,
        };
        // The lock below checks the service again, so this is not the file of a later node.
        self.stop_on_error(self.memory.overlay.open_file())?;
        let position = match self.is_built_locally(relation) {
            // No base has these pages, so they never expire.
            true => u64::MAX,
            false => self.memory.header.replay_position.load(SeqCst),
        };
        let inner = &self.manager.inner;
        // The cache handle has one write at a time.
        let _handles = inner.handles.lock();
        for (block, page) in (first_block.0..).zip(pages) {
            let cached_write =
                (inner.page_cache).begin_write(ForkId { relation, fork }, block..block + 1);
            let locked = self.lock_unpromoted_page(relation, fork, BlockNumber(block))?;
            self.stop_on_error(locked.write(page, position))?;
            drop(locked);
            cached_write.complete(&[page]);
        }
        Ok(())
    }

    fn read_base(
        &self,
        index: CatalogIndex,
        relation: RelationId,
        fork: Fork,
        first_block: BlockNumber,
        pages: &mut [&mut Page],
    ) -> Result<()> {
        while !pages.is_empty() {
            let base = self.load_base(index, relation)?;
            let range = self.locate_blocks(base, relation, fork, first_block, pages.len() as u32);
            let (stored_pages, zero_pages) = pages.split_at_mut(range.block_count as usize);
            zero_pages.iter_mut().for_each(|page| page.fill(0));
            match self
                .manager
                .inner
                .read_at_lsn(range, base.lsn, stored_pages)
            {
                // The lease has moved on during the read, or has ended with the promotion.
                Err(
                    Error::Store(StoreError::HistoryReclaimed { .. }) | Error::RelationNotFound(_),
                ) if self.load_base(index, relation)? != base => {}
                Err(error @ Error::Store(StoreError::HistoryReclaimed { .. })) => {
                    self.check_not_promoted()?;
                    return self.stop_on_error(Err(error));
                }
                result => return result,
            }
        }
        Ok(())
    }

    /// Returns the part of the blocks that is in the store.
    fn locate_blocks(
        &self,
        base: Base,
        relation: RelationId,
        fork: Fork,
        first_block: BlockNumber,
        block_count: u32,
    ) -> PageRange {
        let range = PageRange {
            database: self.manager.get_database(),
            relation: RelationId {
                generation: base.generation,
                ..relation
            },
            fork,
            first_block,
            block_count,
        };
        range.intersect(0..base.block_counts[usize::from(fork.0)])
    }

    fn load_base(&self, index: CatalogIndex, relation: RelationId) -> Result<Base> {
        let shared = &self.memory.bases[index.0 as usize];
        let _guard = self.acquire_lock(&shared.lock)?;
        // Under the lock: a reuse of the entry stores another base only after the drop.
        let state = self.memory.catalog.get_entry(index).get_state_of(relation);
        self.manager.inner.node.check_live(relation, state)?;
        Ok(shared.load())
    }

    /// Like [`Self::check_range`], and extends the fork over those of the blocks that are only
    /// within [`Base::commit_block_counts`], so that the overlay has no page beyond a fork's size.
    fn extend_for_write(
        &self,
        relation: RelationId,
        fork: Fork,
        first_block: BlockNumber,
        page_count: usize,
    ) -> Result<()> {
        let index = self.check_range(relation, fork, first_block, page_count)?;
        let entry = self.memory.catalog.get_entry(index);
        let end_block = first_block.0 + page_count as u32;
        if end_block > entry.get_size(fork).unwrap_or(0) {
            // The lock keeps the entry from being reused, as in `load_base`.
            let _guard = self.acquire_lock(&self.memory.bases[index.0 as usize].lock)?;
            (self.manager.inner.node).check_live(relation, entry.get_state_of(relation))?;
            entry.raise_size(fork, end_block);
        }
        Ok(())
    }

    fn check_range(
        &self,
        relation: RelationId,
        fork: Fork,
        first_block: BlockNumber,
        page_count: usize,
    ) -> Result<CatalogIndex> {
        check_fork(fork)?;
        self.check_not_stopped()?;
        self.check_not_promoted()?;
        let catalog = &self.memory.catalog;
        let index = (catalog.find_relation(relation)).ok_or(Error::RelationNotFound(relation))?;
        let block_count = catalog.get_entry(index).get_size(fork).unwrap_or(0);
        let end_block = u64::from(first_block.0) + page_count as u64;
        if end_block > block_count.into()
            && end_block
                > self.load_base(index, relation)?.commit_block_counts[usize::from(fork.0)].into()
        {
            return Err(Error::BlockOutOfRange {
                relation,
                fork,
                block: first_block.max(BlockNumber(block_count)),
                block_count,
            });
        }
        Ok(index)
    }

    /// Without its service, the node has no lease, and the host may have reset it (P5).
    fn check_not_stopped(&self) -> Result<()> {
        let node = &self.manager.inner.node;
        if self.memory.service_exit.is_set() && !self.is_promoted() {
            node.stop("its read-only service has ended");
        }
        node.check_not_stopped()
    }

    fn check_not_promoted(&self) -> Result<()> {
        match self.is_promoted() {
            true => Err(Error::Promoted),
            false => Ok(()),
        }
    }

    /// The check under the lock orders the access before the page's move to the store.
    fn lock_unpromoted_page(
        &self,
        relation: RelationId,
        fork: Fork,
        block: BlockNumber,
    ) -> Result<LockedPage<'_>> {
        let locked = self.lock_page(relation, fork, block)?;
        self.check_not_promoted().map(|()| locked)
    }

    fn lock_page(
        &self,
        relation: RelationId,
        fork: Fork,
        block: BlockNumber,
    ) -> Result<LockedPage<'_>> {
        self.lock_key(PageKey {
            relation,
            fork,
            block,
        })
    }

    fn lock_key(&self, key: PageKey) -> Result<LockedPage<'_>> {
        (self.memory.overlay).lock_page(key, |lock| self.acquire_lock(lock))
    }

    fn acquire_lock<'a>(&self, lock: &'a RobustLock) -> Result<LockGuard<'a>> {
        let inner = &self.manager.inner;
        loop {
            if let Ok(guard) = lock.lock_with_timeout(&inner.process, WAIT_SLICE) {
                if guard.get_dead_owner().is_some() {
                    // F6: the overlay cannot be shown intact.
                    inner
                        .node
                        .stop("a process died while it accessed the overlay");
                }
                return self.check_not_stopped().map(|()| guard);
            }
            inner.check_wait()?;
        }
    }

    /// A reset cures these errors: it starts from a later base, with an empty overlay.
    fn stop_on_error<T>(&self, result: Result<T>) -> Result<T> {
        let node = &self.manager.inner.node;
        result.or_else(|error| {
            node.stop(&error.to_string());
            node.check_not_stopped().and(Err(error))
        })
    }
}
