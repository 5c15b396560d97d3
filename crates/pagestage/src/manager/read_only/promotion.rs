//! Turns a read-only node into the database's writer, while its processes keep running.
//!
//! The overlay can be large, so it moves to the store afterwards. Until then, the host calls
//! [`ReadOnlyNode::flush_pages`] before it uses the [`crate::StorageManager`] on a page.

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;

use pagestage_proto::{BlockNumber, Fork, Generation, PAGE_SIZE, RelationId, RelationNumber};

use super::overlay::PageKey;
use super::{ReadOnlyNode, Replayer};
use crate::{RelationKind, Result};

/// The overlay has at most this many pages in the node's log, ahead of a commit.
const DRAIN_BATCH_PAGES: usize = 128;

impl Replayer {
    /// Repeats the replayed creations, exposes, drops and size changes that the store lacks, and ends the
    /// node's read-only life.
    ///
    /// The host has fenced the previous writer, replayed all its changes, and started the
    /// [`crate::Service`]. The store has every change that ends at or before `position`. Unless
    /// [`Self::advance_base`] has received the position of the writer's last checkpoint, `position` must
    /// reach it, because no recovery completes an older change that this call repeats. The result is
    /// that of [`Self::advance_base`].
    ///
    /// The host has also written each modified buffer for which [`ReadOnlyNode::has_overlay_page`]
    /// is true. An older version in the overlay could replace a newer one in the store.
    pub fn promote(mut self, position: u64) -> Result<Vec<RelationNumber>> {
        let position = position.max(self.stored_position);
        let node = self.node.clone();
        let (manager, memory) = (&node.manager, &node.memory);
        let find_stored = |number| {
            Ok(manager
                .lookup_relation(number)?
                .map(|stored| stored.relation))
        };
        self.mark_stored_drops(find_stored)?;
        self.forget_stored_drops(position);
        self.forget_stored_truncations(position);
        let builds = self.list_possible_replacements(find_stored)?;
        for (number, replayed) in &self.drops {
            if !self.relations.contains_key(number)
                && let Some(stored) = manager.lookup_relation(*number)?
                && !(replayed.generation).is_replaced_by(stored.relation.generation, &builds)
            {
                manager.drop_relation(stored.relation)?;
            }
        }
        let mut removed_numbers = Vec::new();
        for (&number, replayed) in &self.relations {
            let relation = match manager
                .lookup_relation(number)?
                .map(|stored| stored.relation)
            {
                // A generation is never reused.
                Some(stored) if replayed.has_predecessor(stored.generation) => {
                    manager.drop_relation(stored)?;
                    manager.create(number, RelationKind::Permanent)?
                }
                Some(stored)
                    if !replayed
                        .generation
                        .is_replaced_by(stored.generation, &builds) =>
                {
                    stored
                }
                None if replayed.is_creation_pending() && !replayed.has_stored_drop => {
                    manager.create(number, RelationKind::Permanent)?
                }
                _ => {
                    removed_numbers.push(number);
                    continue;
                }
            };
            // As in a crash recovery, the store may or may not have these truncations. A new
            // relation keeps the pages that other nodes read, unless they may be its predecessor's.
            let is_reused = self.drops.contains_key(&number);
            let truncations = replayed.truncations.iter();
            for truncation in truncations.filter(|truncation| is_reused || !truncation.is_creation)
            {
                let (fork, block_count) = (truncation.fork, truncation.block_count);
                if manager.get_block_count(relation, fork)? > block_count {
                    manager.truncate(relation, fork, block_count)?;
                }
            }
            let sizes = memory.catalog.get_entry(replayed.index).get_fork_sizes();
            for (fork, size) in Fork::ALL.into_iter().zip(sizes) {
                size.map_or(Ok(()), |size| manager.zero_extend(relation, fork, size))?;
            }
            if replayed.is_exposed {
                manager.expose(relation)?;
            }
            let base = &memory.bases[replayed.index.0 as usize];
            (base.promoted_generation).store(relation.generation.0, SeqCst);
        }
        memory.header.promotion_position.store(position, SeqCst);
        memory.header.is_promoted.store(1, SeqCst);
        Ok(removed_numbers)
    }
}

impl ReadOnlyNode {
    /// Returns whether the [`crate::StorageManager`] has taken over.
    #[inline]
    pub fn is_promoted(&self) -> bool {
        self.memory.header.is_promoted.load(SeqCst) != 0
    }

    /// Returns whether [`Self::drain_overlay`] has completed. The host's first checkpoint waits for it.
    #[inline]
    pub fn is_drained(&self) -> bool {
        self.memory.header.is_drained.load(SeqCst) != 0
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

    /// Moves the overlay's pages among `blocks` to the storage manager. On a promoted node, it
    /// precedes each read, write and truncation of those blocks.
    pub fn flush_pages(
        &self,
        number: RelationNumber,
        fork: Fork,
        blocks: Range<u32>,
    ) -> Result<()> {
        let local = match self.is_drained() {
            false => self.lookup_relation(number),
            true => None,
        };
        let Some(local) = local else {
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
                    .write(relation, key.fork, key.block, &[&page])?;
            }
        }
        locked.remove();
        Ok(())
    }
}
