//! Assigns entries to buckets of about equal size, by a k-d tree of a sample.

use bytemuck::{Pod, Zeroable};

use crate::Entry;
use crate::entry::Axis;
use crate::extent::Extent;
use crate::split::choose_threshold;

/// This many entries descend together, so that the processor overlaps their dependent loads.
const BATCH_LENGTH: usize = 32;

/// A node of the tree. Entries whose key is at least `center_key` and `address` go right.
#[derive(Debug, Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Splitter {
    center_key: u64,
    address: u64,
    /// Rotates a center key of the x axis to one of the node's axis.
    rotation: u64,
}

/// A complete binary tree in breadth-first order. Its leaves are the buckets.
#[derive(Debug, Clone)]
pub struct Partitioner {
    splitters: Vec<Splitter>,
}

impl Partitioner {
    /// `bucket_count` is a power of two. If it and the length of `sample` are at least 2, the
    /// sample's entries go to several buckets (G5).
    pub fn from_sample(sample: &mut [Entry], bucket_count: usize) -> Self {
        let mut partitioner = Self::from_splitters(&vec![Splitter::zeroed(); bucket_count - 1]);
        partitioner.split_sample(0, sample, bucket_count);
        partitioner
    }

    pub fn from_splitters(splitters: &[Splitter]) -> Self {
        let bucket_count = splitters.len() + 1;
        assert!(
            bucket_count.is_power_of_two(),
            "bucket_count is {bucket_count}, expected a power of two"
        );
        let splitters = splitters.to_vec();
        Self { splitters }
    }

    pub fn get_splitters(&self) -> &[Splitter] {
        &self.splitters
    }

    pub fn get_bucket_count(&self) -> usize {
        self.splitters.len() + 1
    }

    /// Calls `visit` with each entry and its bucket.
    #[inline]
    pub fn classify_entries(&self, entries: &[Entry], mut visit: impl FnMut(&Entry, usize)) {
        for batch in entries.chunks(BATCH_LENGTH) {
            let mut cursors = [(0, 0, 0); BATCH_LENGTH];
            let cursors = &mut cursors[..batch.len()];
            for (cursor, entry) in cursors.iter_mut().zip(batch) {
                *cursor = (entry.get_center_key(Axis::X), entry.get_address(), 0);
            }
            for _ in 0..self.get_bucket_count().ilog2() {
                for (center_key, address, node) in cursors.iter_mut() {
                    let splitter = &self.splitters[*node];
                    let key = join_key(center_key.rotate_left(splitter.rotation as u32), *address);
                    let is_right = key >= join_key(splitter.center_key, splitter.address);
                    *node = 2 * *node + 1 + usize::from(is_right);
                }
            }
            for (entry, (.., node)) in batch.iter().zip(cursors) {
                visit(entry, *node - self.splitters.len());
            }
        }
    }

    fn split_sample(&mut self, node: usize, sample: &mut [Entry], bucket_count: usize) {
        if bucket_count == 1 || sample.is_empty() {
            return;
        }
        // A bucket has about this many pages.
        let axis = Extent::from_entries(sample, bucket_count * 512).choose_axis();
        let mut keys: Vec<_> = sample
            .iter()
            .map(|entry| entry.get_axis_key(axis))
            .collect();
        let threshold = choose_threshold(keys.len() / 2, &mut keys);
        let left_length = keys.iter().filter(|&&key| key < threshold).count();
        // As in a split into pages, entries with one coordinate stay together unless they are many.
        let is_balanced = left_length.min(keys.len() - left_length) * 5 > keys.len() * 2;
        let middle = if is_balanced {
            left_length
        } else {
            keys.len() / 2
        };
        sample.select_nth_unstable_by_key(middle, |entry| entry.get_unique_key(axis));
        let (center_key, address) = match is_balanced {
            true => (u64::from(threshold) << 32, 0),
            false => (
                sample[middle].get_center_key(axis),
                sample[middle].get_address(),
            ),
        };
        self.splitters[node] = Splitter {
            center_key,
            address,
            rotation: axis.get_rotation().into(),
        };
        let (left, right) = sample.split_at_mut(middle);
        self.split_sample(2 * node + 1, left, bucket_count / 2);
        self.split_sample(2 * node + 2, right, bucket_count / 2);
    }
}

#[inline]
fn join_key(center_key: u64, address: u64) -> u128 {
    u128::from(center_key) << 64 | u128::from(address)
}
