//! The sizes of pages, buffers and buckets.

use bytemuck::{Pod, Zeroable};

use crate::Entry;

/// One write or read of a temporary file, if memory permits.
const CHUNK_LENGTH: usize = (64 << 10) / size_of::<Entry>();
/// With little memory, shorter chunks cost less than more passes.
const MIN_FANOUT: usize = 8;
const MAX_FANOUT: usize = 1024;
/// More memory saves no pass below 30 billion entries, and a step over it would delay a cancel.
const MAX_MEMORY_LENGTH: usize = 32 << 20;
/// A bucket of this length stays in the processor's cache while it is packed.
const TARGET_BUCKET_LENGTH: u64 = 256 << 10;
/// A participant that starts its last bucket late delays the build by this fraction at most.
const BUCKETS_PER_PARTICIPANT: u64 = 8;
/// A task ends with a partial page, so smaller buckets are merged.
const MIN_TASK_PAGE_COUNT: usize = 64;

/// All values count entries.
#[derive(Debug, Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Limits {
    page_capacity: usize,
    page_fill: usize,
    memory_length: usize,
}

impl Limits {
    /// A page holds `page_capacity` entries, and gets about `page_fill`. `memory_bytes` is the budget
    /// of each participant.
    pub fn new(page_capacity: usize, page_fill: usize, memory_bytes: usize) -> Self {
        assert!(
            (2..=page_capacity).contains(&page_fill),
            "page_fill is {page_fill}, expected 2 to {page_capacity}"
        );
        // The remaining tenth is for the sample, the downlinks and the list of pages.
        let memory_length = (memory_bytes / size_of::<Entry>() / 10 * 9).min(MAX_MEMORY_LENGTH);
        Self {
            page_capacity,
            page_fill,
            memory_length: memory_length.max(2 * page_capacity).max(4 * MIN_FANOUT),
        }
    }

    pub fn get_page_capacity(&self) -> usize {
        self.page_capacity
    }

    /// Returns the number of pages whose fill is nearest to the target.
    pub(crate) fn count_pages(&self, entry_count: usize) -> usize {
        ((entry_count + self.page_fill / 2) / self.page_fill)
            .max(entry_count.div_ceil(self.page_capacity))
    }

    /// Returns the length of the buffer that holds a task, or the chunks of all buckets.
    pub(crate) fn get_memory_length(&self) -> usize {
        self.memory_length
    }

    pub(crate) fn get_max_pending_downlinks(&self) -> usize {
        self.memory_length / 32
    }

    pub(crate) fn get_merge_length(&self) -> u64 {
        (MIN_TASK_PAGE_COUNT * self.page_fill).min(self.memory_length - 1) as u64
    }

    /// Returns the length of the chunks of `bucket_count` buckets, beside one buffer for reading.
    pub(crate) fn get_chunk_length(&self, bucket_count: usize) -> usize {
        (self.memory_length / (bucket_count + 1)).min(CHUNK_LENGTH)
    }

    /// Returns a power of two. It is 1 if a single participant can keep all entries in memory.
    pub fn choose_bucket_count(&self, entry_count: u64, participant_count: usize) -> usize {
        if participant_count == 1 && entry_count < self.memory_length as u64 {
            return 1;
        }
        let bucket_length = TARGET_BUCKET_LENGTH.min(self.memory_length as u64 / 2);
        let min_count = BUCKETS_PER_PARTICIPANT * (participant_count as u64 - 1);
        let count = entry_count.div_ceil(bucket_length).max(min_count);
        let max_count = (self.memory_length / CHUNK_LENGTH).clamp(MIN_FANOUT, MAX_FANOUT);
        let max_count = 1 << max_count.ilog2();
        count.clamp(2, max_count).next_power_of_two() as usize
    }
}
