//! Freeing the disk space, quota and page table nodes of a truncated staged fork (S7, S8).

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;

use pagestage_proto::{Fork, RelationId};
use pagestage_shmem::ExclusiveFenceGuard;

use super::Core;
use super::caller::Caller;
use super::deletion::shrink_segment;
use crate::Result;
use crate::catalog::CatalogEntry;
use crate::node::WAIT_SLICE;

/// One truncation of a staged relation. Grants and other truncations of the relation wait until
/// it is dropped, so nothing can allocate the blocks that it frees outside the fence.
pub(super) struct ForkShrink<'a> {
    core: &'a Core,
    relation: RelationId,
    fork: Fork,
    revoked_blocks: Range<u32>,
    tree_nodes: Vec<u32>,
}

impl<'a> ForkShrink<'a> {
    pub fn begin(
        core: &'a Core,
        caller: Caller<'_>,
        relation: RelationId,
        fork: Fork,
    ) -> Result<Self> {
        let mut registry = core.registry.lock();
        while !registry.space.try_begin_shrink(relation) {
            core.registry_changed.wait_for(&mut registry, WAIT_SLICE);
            caller.check_wait()?;
        }
        Ok(Self {
            core,
            relation,
            fork,
            revoked_blocks: 0..0,
            tree_nodes: Vec::new(),
        })
    }

    /// Makes the blocks from `block_count` unreachable. The relation in `entry` is staged.
    pub fn revoke_blocks(
        &mut self,
        entry: &CatalogEntry,
        block_count: u32,
        _fence: &ExclusiveFenceGuard<'_>,
    ) {
        let fork_index = usize::from(self.fork.0);
        entry.allocated_block_counts[fork_index].store(block_count, SeqCst);
        let granted_count = entry.granted_block_counts[fork_index].swap(block_count, SeqCst);
        self.revoked_blocks = block_count..granted_count;
        self.tree_nodes = self
            .core
            .node
            .get_page_table(entry, self.fork)
            .shrink(block_count);
        // Under the fence: a deletion, which first drains it, would recycle these nodes again.
        let space = &mut self.core.registry.lock().space;
        space.detach_tree_nodes(self.relation, &self.tree_nodes);
    }

    /// Shortens the segment files. The caller has released the fence.
    ///
    /// An empty file is not unlinked: after the next extend, a process with a cached handle would
    /// write to the unlinked file.
    pub fn free_disk_space(self) {
        let node = &self.core.node;
        pagestage_fault::hit("manager.truncate.revoked");
        for run in node
            .segments
            .split_blocks(self.fork, self.revoked_blocks.clone(), usize::MAX)
        {
            let path = node.segments.get_path(self.relation, &run);
            while !shrink_segment(self.core, &path, run.file_offset) && !node.is_stopped() {}
        }
    }
}

impl Drop for ForkShrink<'_> {
    fn drop(&mut self) {
        let node = &self.core.node;
        for &index in &self.tree_nodes {
            node.tree_nodes[index as usize].clear();
        }
        self.core.registry.lock().space.end_shrink(
            node,
            self.relation,
            self.fork,
            self.revoked_blocks.len() as u32,
            &self.tree_nodes,
        );
        self.core.registry_changed.notify_all();
    }
}
