//! Per-page hashes, locks and dirty marks of a staged fork (S5, S6): a radix tree in shared memory.
//!
//! A page has one word, which holds its hash or, during a write, the writer's process id. The word
//! is therefore also the page lock, and a write that was cut short by SIGKILL stays recognizable
//! until it is redone. Inner nodes summarize the dirty marks below them, so that finding the dirty
//! pages takes time in proportion to their number and not to the size of the fork.

use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};

use pagestage_proto::PageHash;
use pagestage_shmem::{ProcessId, shared_struct};

const LEVEL_BITS: u32 = 8;

/// Pages of a leaf, and children of an inner node.
pub(crate) const FANOUT: usize = 1 << LEVEL_BITS;

/// A root word is `height << HEIGHT_SHIFT | node index`. Height zero is an empty tree.
const HEIGHT_SHIFT: u32 = 29;

shared_struct! {
    pub(crate) struct TreeNode {
        /// In a leaf, [`PageWord`]s. In an inner node, the index + 1 of each child.
        slots: [AtomicU64; FANOUT],
        dirty_bits: [AtomicU64; FANOUT / 64],
        /// In a leaf, the writes begun on the blocks with each remainder.
        write_counts: [AtomicU32; 8],
    }
}

const _: () = assert!(size_of::<TreeNode>() == 2112);

impl TreeNode {
    /// Prepares a node that no process can reach for reuse.
    pub fn clear(&self) {
        self.slots
            .iter()
            .chain(&self.dirty_bits)
            .for_each(|word| word.store(0, Relaxed));
    }

    fn set_dirty(&self, slot: usize) {
        let (word, mask) = (&self.dirty_bits[slot / 64], 1 << (slot % 64));
        if word.load(SeqCst) & mask == 0 {
            word.fetch_or(mask, SeqCst);
        }
    }

    fn clear_dirty(&self, slot: usize) {
        self.dirty_bits[slot / 64].fetch_and(!(1 << (slot % 64)), SeqCst);
    }

    fn iter_dirty_slots(&self) -> impl Iterator<Item = usize> {
        self.dirty_bits
            .iter()
            .enumerate()
            .flat_map(|(index, word)| {
                std::iter::successors(Some(word.load(SeqCst)), |bits| {
                    Some(bits & bits.wrapping_sub(1))
                })
                .take_while(|bits| *bits != 0)
                .map(move |bits| index * 64 + bits.trailing_zeros() as usize)
            })
    }
}

/// A page's hash, or the owner of its lock.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct PageWord(pub u64);

impl PageWord {
    /// An unwritten or all-zero page. It is never read from the file.
    pub const ZERO_PAGE: Self = Self(PageHash::ZERO_PAGE.0);
    const LOCK_PREFIX: u64 = (u32::MAX as u64) << 32;

    /// The one hash in 2^32 that looks like a lock is stored without its top bit.
    pub fn from_hash(hash: PageHash) -> Self {
        Self(if hash.0 >= Self::LOCK_PREFIX {
            hash.0 ^ 1 << 63
        } else {
            hash.0
        })
    }

    pub fn from_owner(owner: ProcessId) -> Self {
        Self(Self::LOCK_PREFIX | u64::from(owner.to_bits()))
    }

    pub fn get_owner(self) -> Option<ProcessId> {
        ProcessId::from_bits(self.0.checked_sub(Self::LOCK_PREFIX)? as u32)
    }
}

/// The state of consecutive pages at about one time.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct RangeSummary {
    /// The wrapping sum of their [`PageWord`]s.
    pub hash_sum: u64,
    pub zero_count: u32,
    pub dirty_count: u32,
}

/// The tree of one fork. Methods that take a block panic unless [`Self::grow`] has covered it.
#[derive(Clone, Copy)]
pub(crate) struct PageTable<'a> {
    pub nodes: &'a [TreeNode],
    pub root: &'a AtomicU32,
}

/// Returns the slot that leads to `block` in a node of `height`; a leaf has height 1.
fn get_slot_index(block: u32, height: u32) -> usize {
    (block >> ((height - 1) * LEVEL_BITS)) as usize % FANOUT
}

fn compute_height(block_count: u32) -> u32 {
    match block_count {
        0 | 1 => block_count,
        _ => (block_count - 1).ilog2() / LEVEL_BITS + 1,
    }
}

/// Returns the number of nodes in a tree that covers `block_count` blocks.
pub(crate) fn count_tree_nodes(block_count: u32) -> usize {
    let heights = 1..=compute_height(block_count);
    heights
        .map(|height| u64::from(block_count).div_ceil(1 << (height * LEVEL_BITS)) as usize)
        .sum()
}

impl<'a> PageTable<'a> {
    /// Returns the [`PageWord`] of `block`.
    #[inline]
    pub fn get_word(self, block: u32) -> &'a AtomicU64 {
        &self.find_leaf(block).slots[get_slot_index(block, 1)]
    }

    /// Returns a counter that every write of `block` increments before it touches the file.
    #[inline]
    pub fn get_write_count(self, block: u32) -> &'a AtomicU32 {
        let write_counts = &self.find_leaf(block).write_counts;
        &write_counts[block as usize % write_counts.len()]
    }

    pub fn mark_dirty(self, block: u32) {
        let (root, height) = self.load_root();
        self.mark_subtree_dirty(root, height, block);
    }

    pub fn clear_dirty(self, block: u32) {
        self.find_leaf(block).clear_dirty(get_slot_index(block, 1));
    }

    /// Returns a wrapping count of the writes begun on `blocks` and on the rest of their leaves.
    pub fn count_writes(self, blocks: Range<u32>) -> u32 {
        (blocks.start & !(FANOUT as u32 - 1)..blocks.end)
            .step_by(FANOUT)
            .flat_map(|block| &self.find_leaf(block).write_counts)
            .fold(0, |sum, count| sum.wrapping_add(count.load(Relaxed)))
    }

    pub fn summarize_range(self, blocks: Range<u32>) -> RangeSummary {
        let mut summary = RangeSummary::default();
        for block in blocks {
            let (leaf, slot) = (self.find_leaf(block), get_slot_index(block, 1));
            let word = PageWord(leaf.slots[slot].load(Relaxed));
            summary.hash_sum = summary.hash_sum.wrapping_add(word.0);
            summary.zero_count += u32::from(word == PageWord::ZERO_PAGE);
            summary.dirty_count +=
                (leaf.dirty_bits[slot / 64].load(Relaxed) >> (slot % 64)) as u32 & 1;
        }
        summary
    }

    /// Returns the dirty blocks in ascending order. They stay dirty.
    pub fn list_dirty_blocks(self) -> Vec<u32> {
        let mut blocks = Vec::new();
        if let (root, height @ 1..) = self.load_root() {
            self.collect_dirty_blocks(root, height, 0, &mut blocks);
        }
        blocks
    }

    /// Adds nodes for `blocks`, which follow the covered ones. Only the service calls it, and each
    /// step is one store, so processes use the tree meanwhile. `allocate_node` returns a cleared node.
    pub fn grow(self, blocks: Range<u32>, mut allocate_node: impl FnMut() -> u32) {
        for height in self.load_root().1 + 1..=compute_height(blocks.end) {
            let index = allocate_node();
            if height > 1 {
                let old_index = self.root.load(SeqCst) % (1 << HEIGHT_SHIFT);
                self.nodes[index as usize].slots[0].store(u64::from(old_index) + 1, SeqCst);
                self.nodes[index as usize].set_dirty(0);
            }
            self.root.store(height << HEIGHT_SHIFT | index, SeqCst);
        }
        let (root, root_height) = self.load_root();
        for block in (blocks.start & !(FANOUT as u32 - 1)..blocks.end).step_by(FANOUT) {
            (2..=root_height).rev().fold(root, |node, height| {
                let slot = get_slot_index(block, height);
                if node.slots[slot].load(SeqCst) == 0 {
                    node.slots[slot].store(u64::from(allocate_node()) + 1, SeqCst);
                }
                self.get_child(node, slot)
            });
        }
    }

    /// Removes the entries from `block_count`, and returns the nodes that are no longer in the tree.
    /// The caller holds the exclusive fence.
    pub fn shrink(self, block_count: u32) -> Vec<u32> {
        let mut removed_nodes = Vec::new();
        let (root, old_height @ 1..) = self.load_root() else {
            return removed_nodes;
        };
        self.prune_subtree(root, old_height, block_count, &mut removed_nodes);
        for height in (compute_height(block_count)..old_height).rev() {
            let old_index = *removed_nodes.push_mut(self.root.load(SeqCst) % (1 << HEIGHT_SHIFT));
            let first_slot = self.nodes[old_index as usize].slots[0].load(SeqCst) as u32;
            if block_count == 0 {
                self.root.store(0, SeqCst);
                break;
            }
            self.root
                .store(height << HEIGHT_SHIFT | (first_slot - 1), SeqCst);
        }
        removed_nodes
    }

    /// Keeps the first `block_count` blocks below `node`.
    fn prune_subtree(
        self,
        node: &TreeNode,
        height: u32,
        block_count: u32,
        removed_nodes: &mut Vec<u32>,
    ) {
        let blocks_per_slot = 1 << ((height - 1) * LEVEL_BITS);
        for slot in (block_count / blocks_per_slot) as usize..FANOUT {
            let kept_count = block_count.saturating_sub(slot as u32 * blocks_per_slot);
            let has_child = height > 1 && node.slots[slot].load(SeqCst) != 0;
            // A removed leaf is cleared later, outside the fence.
            if has_child && (height > 2 || kept_count > 0) {
                self.prune_subtree(
                    self.get_child(node, slot),
                    height - 1,
                    kept_count,
                    removed_nodes,
                );
            }
            if kept_count == 0 {
                let word = node.slots[slot].swap(0, SeqCst);
                node.clear_dirty(slot);
                removed_nodes.extend(has_child.then(|| word as u32 - 1));
            }
        }
    }

    #[inline]
    fn load_root(self) -> (&'a TreeNode, u32) {
        let word = self.root.load(SeqCst);
        (
            &self.nodes[(word % (1 << HEIGHT_SHIFT)) as usize],
            word >> HEIGHT_SHIFT,
        )
    }

    #[inline]
    fn get_child(self, node: &TreeNode, slot: usize) -> &'a TreeNode {
        &self.nodes[node.slots[slot].load(SeqCst) as usize - 1]
    }

    #[inline]
    fn find_leaf(self, block: u32) -> &'a TreeNode {
        let (root, root_height) = self.load_root();
        assert!(
            root_height >= compute_height(block + 1),
            "block {block} has no page table entry"
        );
        let heights = (2..root_height + 1).rev();
        heights.fold(root, |node, height| {
            self.get_child(node, get_slot_index(block, height))
        })
    }

    /// Marks bottom-up while `collect_dirty_blocks` clears top-down, so no summary bit is lost.
    fn mark_subtree_dirty(self, node: &TreeNode, height: u32, block: u32) {
        let slot = get_slot_index(block, height);
        if height > 1 {
            self.mark_subtree_dirty(self.get_child(node, slot), height - 1, block);
        }
        node.set_dirty(slot);
    }

    fn collect_dirty_blocks(
        self,
        node: &TreeNode,
        height: u32,
        prefix: u32,
        blocks: &mut Vec<u32>,
    ) {
        for slot in node.iter_dirty_slots() {
            let prefix = prefix << LEVEL_BITS | slot as u32;
            if height == 1 {
                blocks.push(prefix);
                continue;
            }
            node.clear_dirty(slot);
            let previous_count = blocks.len();
            self.collect_dirty_blocks(self.get_child(node, slot), height - 1, prefix, blocks);
            if blocks.len() > previous_count {
                node.set_dirty(slot);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use pagestage_shmem::{Layout, Region};

    use super::*;

    #[test]
    fn growth_keeps_words_and_dirty_marks_and_uses_the_predicted_nodes() {
        let sizes = [0, 1, 256, 257, 1000, 65_536, 65_537, (1 << 24) + 1];
        let mut layout = Layout::new();
        let placement = layout.add_slice::<TreeNode>(count_tree_nodes(sizes[7]));
        let nodes = Region::create_memfd("page-table", layout.size())
            .unwrap()
            .0
            .view(placement);
        let table = PageTable {
            nodes: &nodes,
            root: &AtomicU32::new(0),
        };
        let mut node_indexes = 0..;
        for step in sizes.windows(2) {
            table.grow(step[0]..step[1], || node_indexes.next().unwrap());
            assert_eq!(node_indexes.start as usize, count_tree_nodes(step[1]));
            table.get_word(step[1] - 1).store(step[1].into(), SeqCst);
            table.mark_dirty(step[1] - 1);
        }

        let mut expected: Vec<u32> = sizes[1..].iter().map(|size| size - 1).collect();
        while !expected.is_empty() {
            assert_eq!(table.list_dirty_blocks(), expected);
            let block = expected.remove(expected.len() / 2);
            assert_eq!(table.get_word(block).load(SeqCst), u64::from(block) + 1);
            table.clear_dirty(block);
        }
        assert!(table.list_dirty_blocks().is_empty());
    }

    #[test]
    fn shrinking_returns_the_unneeded_nodes_and_clears_only_the_removed_blocks() {
        const SIZES: [u32; 9] = [0, 1, 255, 256, 257, 65_535, 65_536, 65_537, 140_000];
        const FULL_SIZE: u32 = SIZES[8];
        for size in SIZES {
            let mut layout = Layout::new();
            let placement = layout.add_slice::<TreeNode>(count_tree_nodes(FULL_SIZE));
            let (region, _) = Region::create_memfd("page-table", layout.size()).unwrap();
            let table = PageTable {
                nodes: &region.view(placement),
                root: &AtomicU32::new(0),
            };
            let mut free_nodes = Vec::from_iter(0..table.nodes.len() as u32);
            table.grow(0..FULL_SIZE, || free_nodes.pop().unwrap());
            for block in 0..FULL_SIZE {
                table.get_word(block).store(1, SeqCst);
                table.mark_dirty(block);
            }

            free_nodes = table.shrink(size);
            assert_eq!(free_nodes.len(), table.nodes.len() - count_tree_nodes(size));
            free_nodes
                .iter()
                .for_each(|&index| table.nodes[index as usize].clear());
            table.grow(size..FULL_SIZE, || free_nodes.pop().unwrap());
            assert_eq!(free_nodes, [], "size {size}");
            assert!(
                table.list_dirty_blocks().into_iter().eq(0..size),
                "size {size}"
            );
            let written_blocks =
                (0..FULL_SIZE).filter(|&block| table.get_word(block).load(SeqCst) != 0);
            assert!(written_blocks.eq(0..size), "size {size}");
        }
    }

    #[test]
    fn no_hash_is_mistaken_for_a_lock() {
        let owner = ProcessId::from_bits(7).unwrap();
        let locked = PageWord::from_owner(owner);
        assert_eq!(locked.get_owner(), Some(owner));
        assert_eq!(PageWord::from_hash(PageHash(locked.0)).get_owner(), None);
    }
}
