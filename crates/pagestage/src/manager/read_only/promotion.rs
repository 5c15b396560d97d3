//! Turns a read-only node into the database's writer, while its processes keep running.

use std::sync::atomic::Ordering::SeqCst;

use pagestage_proto::{Fork, RelationNumber};

use super::{ReadOnlyNode, Replayer};
use crate::{Error, Result};

impl Replayer {
    /// Repeats the replayed exposes, drops and size changes that the store lacks, and ends the node's
    /// read-only life. It creates nothing: a relation that the store lacks has been dropped (W4).
    ///
    /// The host has fenced the previous writer, replayed all its changes, and started the
    /// [`crate::Service`]. The store has every change that ends at or before `position`. Unless
    /// [`Self::advance_base`] has received the position of the writer's last checkpoint, `position` must
    /// reach it, because no recovery completes an older change that this call repeats. The result is
    /// that of [`Self::advance_base`].
    ///
    /// `flush_buffers` writes each modified buffer for which [`ReadOnlyNode::has_overlay_page`] is
    /// true. An older version in the overlay could replace a newer one in the store.
    pub fn promote<E: From<Error>>(
        self,
        position: u64,
        flush_buffers: impl FnOnce(&ReadOnlyNode) -> Result<(), E>,
    ) -> Result<Vec<RelationNumber>, E> {
        flush_buffers(&self.node)?;
        Ok(self.take_over_relations(position)?)
    }

    fn take_over_relations(mut self, position: u64) -> Result<Vec<RelationNumber>> {
        let position = position.max(self.stored_position);
        let node = self.node.clone();
        let (manager, memory) = (&node.manager, &node.memory);
        let find_stored = |number| {
            Ok(manager
                .lookup_relation(number)?
                .map(|stored| stored.relation))
        };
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
            let Some(relation) = find_stored(number)?
                .filter(|stored| !(replayed.generation).is_replaced_by(stored.generation, &builds))
            else {
                removed_numbers.push(number);
                continue;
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
            let catalog = &manager.inner.node.catalog;
            if let Some(index) = catalog.find_relation(relation) {
                catalog.get_entry(index).has_overlay_pages.store(1, SeqCst);
            }
        }
        memory.header.promotion_position.store(position, SeqCst);
        // Before the next store, after which processes turn to the storage manager.
        manager.inner.node.header.has_overlay.store(1, SeqCst);
        memory.header.is_promoted.store(1, SeqCst);
        Ok(removed_numbers)
    }
}
