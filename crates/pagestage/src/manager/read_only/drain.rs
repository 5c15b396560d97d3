//! Moves the overlay of a promoted node to the store, while its processes keep running.
//!
//! The overlay can be large. Until it is empty, the storage manager first moves the pages that a
//! read, write or truncation is about.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use pagestage_proto::{BlockNumber, Fork, Generation, PAGE_SIZE, RelationId, RelationNumber};

use super::ReadOnlyNode;
use super::overlay::PageKey;
use crate::node::WAIT_SLICE;
use crate::{Result, StorageManager};

/// The overlay has at most this many pages in the node's log, ahead of a commit.
const DRAIN_BATCH_PAGES: usize = 128;

impl StorageManager {
    /// Returns once the overlay has none of these blocks.
    #[inline]
    pub(in crate::manager) fn flush_overlay(
        &self,
        relation: RelationId,
        fork: Fork,
        first_block: BlockNumber,
        block_count: usize,
    ) -> Result<()> {
        if !self.has_overlay() {
            return Ok(());
        }
        let end_block = (first_block.0).saturating_add(block_count.try_into().unwrap_or(u32::MAX));
        self.flush_overlay_blocks(relation, fork, first_block.0..end_block)
    }

    #[inline]
    fn has_overlay(&self) -> bool {
        self.inner.node.header.has_overlay.load(SeqCst) != 0
    }

    #[cold]
    fn flush_overlay_blocks(
        &self,
        relation: RelationId,
        fork: Fork,
        blocks: Range<u32>,
    ) -> Result<()> {
        let catalog = &self.inner.node.catalog;
        let Some(entry) = (catalog.find_relation(relation))
            .map(|index| catalog.get_entry(index))
            .filter(|entry| entry.has_overlay_pages.load(SeqCst) != 0 && fork.to_index().is_some())
        else {
            return Ok(());
        };
        if let Some(memory) = self.inner.read_only_memory.get() {
            let node = ReadOnlyNode {
                manager: self.clone(),
                memory: Arc::clone(memory),
            };
            let end_block = blocks.end.min(entry.get_size(fork).unwrap_or(0));
            return node.flush_pages(relation.number, fork, blocks.start..end_block);
        }
        // This attachment cannot reach the overlay.
        while self.has_overlay() {
            self.inner.check_wait()?;
            std::thread::sleep(WAIT_SLICE);
        }
        Ok(())
    }
}

impl ReadOnlyNode {
    /// Returns whether [`Self::drain_overlay`] has completed. The host's first checkpoint waits for it.
    #[inline]
    pub fn is_drained(&self) -> bool {
        self.memory.header.is_drained.load(SeqCst) != 0
    }

    /// Moves the overlay's pages among `blocks` to the storage manager.
    fn flush_pages(&self, number: RelationNumber, fork: Fork, blocks: Range<u32>) -> Result<()> {
        let Some(local) = self.lookup_relation(number) else {
            return Ok(());
        };
        let overlay = &self.memory.overlay;
        let blocks: Vec<_> = if blocks.len() <= overlay.count_pages() as usize {
            blocks.collect()
        } else {
            (overlay.iter_pages())
                .filter(|(key, _)| (key.relation, key.fork) == (local.relation, fork))
                .map(|(key, _)| key.block.0)
                .filter(|block| blocks.contains(block))
                .collect()
        };
        blocks.into_iter().try_for_each(|block| {
            self.flush_page(PageKey {
                relation: local.relation,
                fork,
                block: BlockNumber(block),
            })
        })
    }

    /// Moves the whole overlay of a promoted node to the store, and waits until it is durable.
    pub fn drain_overlay(&self) -> Result<()> {
        let overlay = &self.memory.overlay;
        // Waits for the writes that began before the promotion.
        (overlay.iter_locks()).try_for_each(|lock| self.acquire_lock(lock).map(drop))?;
        for (index, (key, _)) in overlay.iter_pages().enumerate() {
            self.flush_page(key)?;
            if (index + 1).is_multiple_of(DRAIN_BATCH_PAGES) {
                self.manager.flush_log()?;
                pagestage_fault::hit("manager.overlay.batch_drained");
            }
        }
        self.manager.flush_log()?;
        self.memory.header.is_drained.store(1, SeqCst);
        (self.manager.inner.node.header.has_overlay).store(0, SeqCst);
        overlay.reset_file()
    }

    fn flush_page(&self, key: PageKey) -> Result<()> {
        let locked = self.lock_key(key)?;
        let memory = &self.memory;
        // An older page would undo changes that no recovery replays.
        let is_needed = locked.get_position() > Some(memory.header.promotion_position.load(SeqCst));
        if is_needed && let Some(index) = memory.catalog.find_relation(key.relation) {
            let generation = memory.bases[index.0 as usize]
                .promoted_generation
                .load(SeqCst);
            let mut page = [0; PAGE_SIZE];
            if generation != 0 && self.stop_on_error(locked.read(&mut page))? {
                let relation = RelationId {
                    generation: Generation(generation),
                    ..key.relation
                };
                // The storage manager discards it if the relation has been dropped or replaced since.
                self.manager
                    .write_without_overlay(relation, key.fork, key.block, &[&page])?;
            }
        }
        locked.remove();
        Ok(())
    }
}
