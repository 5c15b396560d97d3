//! Detection of the writes that overlap a fill (L2).
//!
//! Pages share version counters, and consecutive blocks have consecutive counters. A write of
//! another page with the same counter voids a fill needlessly, which costs a miss.

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};

use pagestage_fault::{Mutation, is_mutated};
use pagestage_shmem::{Layout, Region, Shared};

use super::ForkId;

const COUNTER_COUNT: u32 = 1 << 16;

/// Permission to cache `blocks`, for as long as their versions are unchanged.
#[derive(Debug, Clone)]
#[must_use]
pub(crate) struct Fill {
    pub(super) fork: ForkId,
    pub(super) blocks: Range<u32>,
    /// Counters only grow, so the sum changes whenever one of them does.
    pub(super) version_sum: u64,
}

/// Consecutive counters, which wrap around at the end of the table.
#[derive(Clone, Copy)]
struct CounterRange {
    start: u32,
    length: u32,
}

impl CounterRange {
    fn new(fork: ForkId, blocks: &Range<u32>) -> Self {
        Self {
            start: (fork.compute_hash() as u32).wrapping_add(blocks.start) % COUNTER_COUNT,
            length: (blocks.len() as u32).min(COUNTER_COUNT),
        }
    }

    fn from_bits(bits: u64) -> Self {
        Self {
            start: (bits >> 32) as u32,
            length: bits as u32,
        }
    }

    fn to_bits(self) -> u64 {
        u64::from(self.start) << 32 | u64::from(self.length)
    }

    fn overlaps(self, other: Self) -> bool {
        let contains_start = |outer: Self, inner: Self| {
            inner.length > 0 && inner.start.wrapping_sub(outer.start) % COUNTER_COUNT < outer.length
        };
        contains_start(self, other) || contains_start(other, self)
    }
}

#[derive(Clone)]
pub(super) struct VersionTable {
    counters: Shared<[AtomicU64]>,
    /// The [`CounterRange`] that each process slot is writing.
    announcements: Shared<[AtomicU64]>,
    /// Slots from this index on have never announced a write.
    announcement_count: Shared<AtomicU32>,
}

impl VersionTable {
    pub fn plan_layout(
        layout: &mut Layout,
        slot_count: usize,
    ) -> impl FnOnce(&Region) -> Self + use<> {
        let counters = layout.add_slice(COUNTER_COUNT as usize);
        let (announcements, announcement_count) = (layout.add_slice(slot_count), layout.add());
        move |region| Self {
            counters: region.view(counters),
            announcements: region.view(announcements),
            announcement_count: region.view(announcement_count),
        }
    }

    pub fn begin_fill(&self, fork: ForkId, blocks: Range<u32>) -> Option<Fill> {
        // Loaded first: a write that announces itself after the scan increments them later.
        let version_sum = self.sum_versions(CounterRange::new(fork, &blocks));
        self.create_fill(fork, blocks, version_sum, None)
    }

    /// Announces a write until [`Self::end_write`], and returns the fill for its own pages. Of
    /// overlapping writes, whose order in the source is unknown, none gets a valid fill.
    pub fn begin_write(&self, slot_index: usize, fork: ForkId, blocks: Range<u32>) -> Option<Fill> {
        if self.announcement_count.load(SeqCst) <= slot_index as u32 {
            (self.announcement_count).fetch_max(slot_index as u32 + 1, SeqCst);
        }
        self.announcements[slot_index].store(CounterRange::new(fork, &blocks).to_bits(), SeqCst);
        let version_sum = self.increment_versions(fork, blocks.clone());
        self.create_fill(fork, blocks, version_sum, Some(slot_index))
    }

    pub fn is_writing(&self, slot_index: usize) -> bool {
        self.announcements[slot_index].load(SeqCst) != 0
    }

    pub fn end_write(&self, slot_index: usize) {
        self.announcements[slot_index].store(0, SeqCst);
    }

    /// Returns the sum of the new versions.
    pub fn increment_versions(&self, fork: ForkId, blocks: Range<u32>) -> u64 {
        self.iter_counters(CounterRange::new(fork, &blocks))
            .map(|counter| counter.fetch_add(1, SeqCst) + 1)
            .sum()
    }

    pub fn is_current(&self, fill: &Fill) -> bool {
        self.sum_versions(CounterRange::new(fill.fork, &fill.blocks)) == fill.version_sum
            || is_mutated(Mutation::SkipFillCheck)
    }

    fn create_fill(
        &self,
        fork: ForkId,
        blocks: Range<u32>,
        version_sum: u64,
        own_slot_index: Option<usize>,
    ) -> Option<Fill> {
        let range = CounterRange::new(fork, &blocks);
        let announcements = &self.announcements[..self.announcement_count.load(SeqCst) as usize];
        let is_being_written = announcements.iter().enumerate().any(|(slot_index, bits)| {
            CounterRange::from_bits(bits.load(SeqCst)).overlaps(range)
                && Some(slot_index) != own_slot_index
        });
        (!is_being_written).then_some(Fill {
            fork,
            blocks,
            version_sum,
        })
    }

    fn sum_versions(&self, range: CounterRange) -> u64 {
        (self
            .iter_counters(range)
            .map(|counter| counter.load(SeqCst)))
        .sum()
    }

    fn iter_counters(&self, range: CounterRange) -> impl Iterator<Item = &AtomicU64> {
        (range.start..range.start + range.length)
            .map(|index| &self.counters[(index % COUNTER_COUNT) as usize])
    }
}
