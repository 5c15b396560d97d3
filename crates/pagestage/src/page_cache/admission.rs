//! Which pages enter the cache (L5).
//!
//! A cache with room takes every page. A full one takes a page from the store only at its second
//! miss, so a scan of more than the cache holds evicts nothing and writes nothing.

use std::ops::Range;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use pagestage_shmem::{Layout, Region, Shared};

use super::index::{ChunkKey, EMPTY_WORD, PageMask};
use super::{ForkId, PageCache};

/// Where the pages of a fill come from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    Miss,
    /// L3: a miss of these pages would wait for the log.
    Write,
    /// Warming, or a miss that was admitted when it was queued.
    Background,
}

/// The decision about the pages of one chunk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Admission {
    Refused,
    Admitted,
    /// A second miss counts like a hit. Otherwise a new working set would evict its own pages
    /// before their first hit, and the protected pages of the old one would stay.
    Protected,
}

/// Fingerprints of recently refused pages, in a direct-mapped table.
#[derive(Clone)]
pub(super) struct MissHistory {
    fingerprints: Shared<[AtomicU16]>,
}

impl MissHistory {
    pub fn plan_layout(
        layout: &mut Layout,
        max_pages: u64,
    ) -> impl FnOnce(&Region) -> Self + use<> {
        let fingerprints = layout.add_slice(max_pages.max(1) as usize);
        move |region| Self {
            fingerprints: region.view(fingerprints),
        }
    }

    /// Records a miss of `blocks`, and returns whether most of them have missed recently. Consecutive
    /// blocks have consecutive entries, so a scan of a larger fork overwrites its own fingerprints.
    fn record_miss(&self, fork: ForkId, blocks: Range<u32>, limit_pages: u64) -> bool {
        // Rounded, so that the entries keep their positions while the limit follows the free space.
        let entry_count = (1 << limit_pages.max(1).ilog2()).min(self.fingerprints.len() as u64);
        let has_missed = |block: &u32| {
            let position = (fork.compute_hash() >> 1) + u64::from(*block);
            let fingerprint = (position / entry_count % u64::from(u16::MAX)) as u16 + 1;
            self.fingerprints[(position % entry_count) as usize].swap(fingerprint, Relaxed)
                == fingerprint
        };
        2 * blocks.clone().filter(has_missed).count() > blocks.len()
    }
}

impl PageCache {
    /// Returns whether `blocks`, which are not being cached, have missed before.
    pub(super) fn record_miss(&self, fork: ForkId, blocks: Range<u32>) -> bool {
        let limit_pages = self.usage.limit_pages.load(SeqCst);
        (self.miss_history).record_miss(fork, blocks, limit_pages as u64)
    }

    pub(super) fn admit_pages(
        &self,
        key: ChunkKey,
        blocks: Range<u32>,
        origin: Origin,
    ) -> Admission {
        let slot = self.index.find_chunk(key);
        let resident_mask: PageMask = slot.map_or(0, |slot| {
            slot.select_pages(blocks.clone(), |word| word != EMPTY_WORD)
        });
        let added_count = blocks.len() as i64 - i64::from(resident_mask.count_ones());
        if added_count == 0 {
            return Admission::Admitted;
        }
        let (usage, target_pages) = (&self.usage, self.usage.get_target_pages());
        let limit_pages = usage.limit_pages.load(SeqCst);
        let is_full = usage.resident_pages.load(SeqCst) + added_count > target_pages
            || self.index.is_nearly_crowded();
        let needs_second_miss = is_full && origin == Origin::Miss;
        if needs_second_miss && !self.record_miss(key.fork, blocks) {
            return Admission::Refused;
        }
        let used_pages = usage.count_used_pages() + added_count;
        // Below this level, the reclaimer's periodic check is early enough.
        if used_pages > target_pages + (limit_pages - target_pages) / 4 {
            self.wake_reclaimer();
        }
        match (used_pages <= limit_pages, needs_second_miss) {
            (false, _) => Admission::Refused,
            (true, false) => Admission::Admitted,
            (true, true) => Admission::Protected,
        }
    }
}
