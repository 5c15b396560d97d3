//! Lets a host give a rebuilt relation the page cache space of its predecessor (L7, L8).

use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use pagestage_proto::{BlockNumber, Fork, PAGE_SIZE, Page, RelationId};

use super::{Attachment, Build, StorageManager};
use crate::Result;
use crate::page_cache::{CachedBlock, Fill, ForkId, Origin};
use crate::staging::segment::MAX_RUN_BLOCKS;

/// Reads from the store that are in flight at once.
const PREFETCHED_RUN_COUNT: usize = 32;

/// Groups ascending `blocks` into runs of consecutive ones.
fn iter_runs(blocks: impl IntoIterator<Item = u32>) -> impl Iterator<Item = Range<u32>> {
    let mut blocks = blocks.into_iter().peekable();
    std::iter::from_fn(move || {
        let start = blocks.next()?;
        let mut run = start..start + 1;
        while run.len() < MAX_RUN_BLOCKS && blocks.next_if_eq(&run.end).is_some() {
            run.end += 1;
        }
        Some(run)
    })
}

impl Build {
    /// Makes the page cache adopt all of the build that its size allows, or none of it. Otherwise it
    /// adopts what displaces no protected page. An attachment has this choice for one build at a time.
    pub fn set_adoption(&self, is_adopted: bool) {
        let inner = &self.get_manager().inner;
        let slot_index = inner.process.id().slot_index();
        (inner.node.page_cache).set_adoption_choice(slot_index, self.relation(), is_adopted);
    }
}

/// The blocks of these calls are in the main fork of a permanent relation, in ascending order.
impl StorageManager {
    /// Returns how many pages can enter the page cache without an eviction.
    pub fn count_free_cache_pages(&self) -> u64 {
        self.inner.node.page_cache.count_free_pages()
    }

    /// Returns the blocks that the page cache has.
    pub fn list_cached_blocks(&self, relation: RelationId) -> Result<Vec<CachedBlock>> {
        let fork = Fork::MAIN;
        let block_count = self.get_block_count(relation, fork)?;
        Ok((self.inner.node.page_cache).list_blocks(ForkId { relation, fork }, block_count))
    }

    /// Lets the page cache hold `page_count` more pages until `predecessor` is dropped. The counts of
    /// an attachment add up, and all end with the drop of the first predecessor.
    pub fn begin_cache_handover(&self, predecessor: RelationId, page_count: u64) {
        let (node, slot_index) = (&self.inner.node, self.inner.process.id().slot_index());
        let is_live = |relation| node.find_live(relation).is_ok();
        (node.page_cache).begin_handover(slot_index, predecessor, page_count, is_live);
    }

    /// Ends this attachment's handovers. Call it if their predecessors will stay.
    pub fn cancel_cache_handover(&self) {
        (self.inner.node.page_cache).cancel_handover(self.inner.process.id().slot_index());
    }

    /// Passes each of `blocks` with its page to `visit_page`. No page enters the page cache.
    pub fn scan_blocks(
        &self,
        relation: RelationId,
        blocks: impl IntoIterator<Item = u32>,
        mut visit_page: impl FnMut(u32, &Page),
    ) -> Result<()> {
        self.read_runs(relation, blocks, |run, pages, _| {
            (run.zip(pages)).for_each(|(block, page)| visit_page(block, page))
        })
    }

    /// Reads `blocks` into the page cache, even if that is full.
    pub fn warm_blocks(
        &self,
        relation: RelationId,
        blocks: impl IntoIterator<Item = u32>,
        is_protected: bool,
    ) -> Result<()> {
        let origin = match is_protected {
            true => Origin::Handover,
            false => Origin::Background,
        };
        self.read_runs(relation, blocks, |_, pages, fill| {
            if let Some(fill) = fill {
                self.inner.page_cache.store_pages(&fill, pages, origin);
            }
        })
    }

    fn read_runs(
        &self,
        relation: RelationId,
        blocks: impl IntoIterator<Item = u32>,
        mut visit_run: impl FnMut(Range<u32>, &[&mut Page], Option<Fill>),
    ) -> Result<()> {
        let (inner, fork) = (&*self.inner, Fork::MAIN);
        let (id, mut runs) = (ForkId { relation, fork }, iter_runs(blocks));
        let (index, _) = inner.node.find_live(relation)?;
        let is_retained =
            (inner.node.catalog.get_entry(index).has_retained_files).load(SeqCst) != 0;
        let mut buffer = vec![[0; PAGE_SIZE]; MAX_RUN_BLOCKS];
        loop {
            let batch = Vec::from_iter(runs.by_ref().take(PREFETCHED_RUN_COUNT));
            if batch.is_empty() {
                return Ok(());
            }
            inner.check_wait()?;
            for run in batch.iter().filter(|_| !is_retained) {
                self.prefetch(relation, fork, BlockNumber(run.start), run.len() as u32)?;
            }
            for run in batch {
                let pages = &mut Vec::from_iter(&mut buffer[..run.len()]);
                self.flush_overlay(relation, fork, BlockNumber(run.start), run.len())?;
                // L2: it precedes both reads, so any write that either has missed voids it.
                let fill = inner.node.page_cache.begin_fill(id, run.clone());
                if let Some(missing) = inner.page_cache.read_pages(id, run.start, pages) {
                    let pages = &mut pages[(missing.start - run.start) as usize..][..missing.len()];
                    inner.read_past_cache(id, BlockNumber(missing.start), pages)?;
                }
                visit_run(run, pages, fill);
            }
        }
    }
}

impl Attachment {
    /// Returns whether maintenance reads a fork that the cache cannot hold. A part of that fork would
    /// only take the free space from the pages of queries (L7).
    pub(super) fn is_oversized_scan(&self, ForkId { relation, fork }: ForkId) -> bool {
        let node = &self.node;
        self.page_cache.is_maintenance.load(Relaxed)
            && (node.catalog.find_relation(relation))
                .and_then(|index| node.catalog.get_entry(index).get_size(fork))
                .is_some_and(|block_count| u64::from(block_count) > node.page_cache.get_capacity())
    }
}
