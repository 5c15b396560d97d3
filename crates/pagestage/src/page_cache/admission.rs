//! Which pages enter the cache (L5).
//!
//! A cache with room takes every page. A full one takes a page from the store only at its second
//! miss, so a scan of more than the cache holds evicts nothing and writes nothing.

use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};

use pagestage_shmem::{Layout, Region, Shared};

use super::index::{ChunkKey, EMPTY_WORD, PageMask};
use super::{ForkId, PageCache};

/// Where the pages of a fill come from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    Miss,
    /// L7: a miss of maintenance, which takes only free space and is not remembered.
    Maintenance,
    /// L3: a miss of these pages would wait for the log.
    Write,
    /// Warming, or a miss that was admitted when it was queued.
    Background,
    /// L8: the successor of a protected page.
    Handover,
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

/// The resolution of an entry's age: a tick is this fraction of the entry count.
const TICK_DIVISOR: u64 = 16;

/// Recently refused pages, in a direct-mapped table. Time is measured in misses, and an entry counts
/// for as many misses as the cache has pages.
#[derive(Clone)]
pub(super) struct MissHistory {
    /// A nonzero fingerprint in the high half, and the tick of the miss in the low half.
    entries: Shared<[AtomicU32]>,
    miss_count: Shared<AtomicU64>,
}

impl MissHistory {
    pub fn plan_layout(
        layout: &mut Layout,
        max_pages: u64,
    ) -> impl FnOnce(&Region) -> Self + use<> {
        let (entries, miss_count) = (layout.add_slice(max_pages.max(1) as usize), layout.add());
        move |region| Self {
            entries: region.view(entries),
            miss_count: region.view(miss_count),
        }
    }

    /// Records a miss of `blocks`, and returns whether most of them have missed recently. A recent
    /// entry is not replaced, or two pages that share it and alternate would never be admitted.
    fn record_miss(&self, fork: ForkId, blocks: Range<u32>, limit_pages: u64) -> bool {
        // Rounded, so that the entries keep their positions while the limit follows the free space.
        let entry_count = (1 << limit_pages.max(1).ilog2()).min(self.entries.len() as u64);
        let tick_length = entry_count.div_ceil(TICK_DIVISOR);
        let tick = (self.miss_count.fetch_add(blocks.len() as u64, Relaxed) / tick_length) as u16;
        let locate_entry = |block: u32| {
            let position = (fork.compute_hash() >> 1) + u64::from(block);
            let fingerprint = (position / entry_count % u64::from(u16::MAX)) as u32 + 1;
            (
                &self.entries[(position % entry_count) as usize],
                fingerprint,
            )
        };
        let has_missed = |block: &u32| {
            let (entry, fingerprint) = locate_entry(*block);
            let bits = entry.load(Relaxed);
            let age = u64::from(tick.wrapping_sub(bits as u16));
            let is_recent = bits != 0 && age <= limit_pages / tick_length;
            if !is_recent {
                entry.store(fingerprint << 16 | u32::from(tick), Relaxed);
            }
            is_recent && bits >> 16 == fingerprint
        };
        let is_repeated = 2 * blocks.clone().filter(has_missed).count() > blocks.len();
        if is_repeated {
            for (entry, fingerprint) in blocks.map(locate_entry) {
                let release_entry = |bits| (bits >> 16 == fingerprint).then_some(0);
                let _ = entry.fetch_update(Relaxed, Relaxed, release_entry);
            }
        }
        is_repeated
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
        let limit_pages = usage.limit_pages.load(SeqCst) + usage.handover_pages.load(SeqCst);
        let is_full = added_count > self.count_free_pages() as i64;
        if is_full && origin == Origin::Maintenance {
            return Admission::Refused;
        }
        let needs_second_miss = is_full && origin == Origin::Miss;
        if needs_second_miss && !self.record_miss(key.fork, blocks) {
            return Admission::Refused;
        }
        let used_pages = usage.count_used_pages() + added_count;
        // Below this level, the reclaimer's periodic check is early enough.
        if used_pages > target_pages + (limit_pages - target_pages) / 4 {
            self.wake_reclaimer();
        }
        let is_protected = needs_second_miss || origin == Origin::Handover;
        match (used_pages <= limit_pages, is_protected) {
            (false, _) => Admission::Refused,
            (true, false) => Admission::Admitted,
            (true, true) => Admission::Protected,
        }
    }
}
