//! The staging space that relations occupy and reserve, per directory and per file system (S3, S8).

use pagestage_proto::{FORK_COUNT, Generation, PAGE_SIZE};

use super::page_table::{FANOUT, count_tree_nodes};
use super::segment::{SegmentLayout, convert_to_bytes};

/// A measurement of one file system with staging directories.
pub(crate) struct FileSystem {
    /// Indexes into [`SegmentLayout::directories`].
    pub directory_indexes: Vec<usize>,
    /// Free space above `staging.min_free_space`.
    pub free_bytes: u64,
    /// Disk space of its segment files, or 0 if that was not measured.
    pub occupied_bytes: u64,
}

impl FileSystem {
    /// Adds up the elements of `bytes_by_directory` that are on this file system.
    pub fn sum_bytes(&self, bytes_by_directory: &[u64]) -> u64 {
        (self
            .directory_indexes
            .iter()
            .map(|&index| bytes_by_directory[index]))
        .sum()
    }
}

/// The space of one relation or of several. The vectors have one element per directory.
#[derive(Clone)]
pub(crate) struct Usage {
    pub granted_bytes: Vec<u64>,
    /// Declared and not yet granted.
    pub ungranted_bytes: u64,
    /// The most of `ungranted_bytes` that can go to each directory.
    max_ungranted_bytes: Vec<u64>,
    /// The page table nodes of the grants, or of the declared size if that can need more.
    pub tree_node_count: usize,
}

impl Usage {
    /// Returns the usage of a relation with forks of `granted_counts` blocks.
    pub fn compute(
        segments: &SegmentLayout,
        generation: Generation,
        declared_bytes: u64,
        granted_counts: [u32; FORK_COUNT],
        deleted_bytes: &[u64],
    ) -> Self {
        let directory_count = segments.directories.len();
        let stripe = Stripe {
            segment_bytes: convert_to_bytes(segments.blocks_per_segment),
            directory_count: directory_count as u64,
        };
        let mut usage = Self::new(directory_count);
        for segment in 0..directory_count as u32 {
            let index = segments.get_directory_index(generation, segment);
            let count_bytes = |count| stripe.count_bytes(convert_to_bytes(count), segment);
            let granted_bytes: u64 = granted_counts.into_iter().map(count_bytes).sum();
            usage.granted_bytes[index] = granted_bytes - deleted_bytes.get(index).unwrap_or(&0);
            usage.max_ungranted_bytes[index] =
                (stripe.count_max_bytes(declared_bytes, segment)).saturating_sub(granted_bytes);
        }
        usage.ungranted_bytes = declared_bytes.saturating_sub(usage.granted_bytes.iter().sum());
        for bytes in &mut usage.max_ungranted_bytes {
            *bytes = usage.ungranted_bytes.min(*bytes);
        }
        // A deletion recycles the nodes before the first file.
        if deleted_bytes.iter().all(|bytes| *bytes == 0) {
            let granted_count = granted_counts.into_iter().map(count_tree_nodes).sum();
            usage.tree_node_count = count_max_tree_nodes(declared_bytes).max(granted_count);
        }
        usage
    }

    pub fn new(directory_count: usize) -> Self {
        Self {
            granted_bytes: vec![0; directory_count],
            ungranted_bytes: 0,
            max_ungranted_bytes: vec![0; directory_count],
            tree_node_count: 0,
        }
    }

    /// Returns the total after its part `old` has changed to `new`.
    pub fn replace_part(&self, old: &Self, new: &Self) -> Self {
        let replace_elements = |get_vector: fn(&Self) -> &Vec<u64>| {
            let [total, old, new] = [self, old, new].map(get_vector);
            Vec::from_iter((0..total.len()).map(|index| total[index] - old[index] + new[index]))
        };
        Self {
            granted_bytes: replace_elements(|usage| &usage.granted_bytes),
            ungranted_bytes: self.ungranted_bytes - old.ungranted_bytes + new.ungranted_bytes,
            max_ungranted_bytes: replace_elements(|usage| &usage.max_ungranted_bytes),
            tree_node_count: self.tree_node_count - old.tree_node_count + new.tree_node_count,
        }
    }

    /// Returns what counts against `staging.quota`.
    pub fn get_charged_bytes(&self) -> u64 {
        self.granted_bytes.iter().sum::<u64>() + self.ungranted_bytes
    }

    /// Returns the most of the declared space that can still be granted on `file_system`.
    pub fn get_max_ungranted_bytes(&self, file_system: &FileSystem) -> u64 {
        (file_system.sum_bytes(&self.max_ungranted_bytes)).min(self.ungranted_bytes)
    }

    /// Returns the most that the files can occupy on `file_system` within their declared sizes.
    pub fn get_max_bytes(&self, file_system: &FileSystem) -> u64 {
        file_system.sum_bytes(&self.granted_bytes) + self.get_max_ungranted_bytes(file_system)
    }
}

/// Returns the most page table nodes that forks of `total_bytes` need together.
fn count_max_tree_nodes(total_bytes: u64) -> usize {
    // Each level has its full nodes, and a partly used one for each fork that reaches it.
    let page_count = total_bytes as usize / PAGE_SIZE;
    let child_counts = std::iter::successors(Some(page_count), |count| Some(count / FANOUT));
    (child_counts.take_while(|count| *count > 0))
        .map(|count| count / FANOUT + count.min(FORK_COUNT))
        .sum()
}

/// Consecutive segments of a fork, one in each directory.
struct Stripe {
    segment_bytes: u64,
    directory_count: u64,
}

impl Stripe {
    /// Returns how much of a fork of `fork_bytes` is in the directory of `segment`, which is below
    /// `directory_count`.
    fn count_bytes(&self, fork_bytes: u64, segment: u32) -> u64 {
        let stripe_bytes = self.segment_bytes * self.directory_count;
        let preceding_bytes = u64::from(segment) * self.segment_bytes;
        let last_bytes = (fork_bytes % stripe_bytes).saturating_sub(preceding_bytes);
        fork_bytes / stripe_bytes * self.segment_bytes + last_bytes.min(self.segment_bytes)
    }

    /// Like [`Self::count_bytes`], for the worst division of `total_bytes` into forks. In it, all
    /// used forks but one end with `segment`.
    fn count_max_bytes(&self, total_bytes: u64, segment: u32) -> u64 {
        let short_fork_bytes = (u64::from(segment) + 1) * self.segment_bytes;
        let count_bytes = |short_count| {
            let remaining_bytes = total_bytes.checked_sub(short_count * short_fork_bytes)?;
            Some(short_count * self.segment_bytes + self.count_bytes(remaining_bytes, segment))
        };
        (0..FORK_COUNT as u64)
            .filter_map(count_bytes)
            .fold(0, u64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn maximum_is_that_of_all_divisions_into_forks() {
        for directory_count in 1..=3 {
            let stripe = Stripe {
                segment_bytes: 2,
                directory_count,
            };
            for segment in 0..directory_count as u32 {
                // Element `total` is the maximum for `total` bytes in the forks so far.
                let mut expected = [0; 40];
                for _ in 0..FORK_COUNT {
                    expected = std::array::from_fn(|total| {
                        let count_bytes = |size| {
                            expected[total - size] + stripe.count_bytes(size as u64, segment)
                        };
                        (0..=total).map(count_bytes).max().unwrap()
                    });
                }
                let actual =
                    std::array::from_fn(|total| stripe.count_max_bytes(total as u64, segment));
                assert_eq!(actual, expected, "segment {segment} of {directory_count}");
            }
        }
    }
}
