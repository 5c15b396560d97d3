//! The space that a rebuilt relation takes over from its predecessor (L8).
//!
//! Queries use the predecessor until the host drops it, so both are cached for a while. The limit is
//! higher by the inherited pages until then.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicU32, AtomicU64};

use pagestage_proto::{Generation, RelationId, RelationNumber};
use pagestage_shmem::shared_struct;

use super::PageCache;

shared_struct! {
    /// Only the process in the slot writes it, or the service after that process's death.
    pub(super) struct Handover {
        page_count: AtomicI64,
        /// The first predecessor. A host drops those of one statement together.
        relation_number: AtomicU64,
        generation: AtomicU64,
        /// The build to which `is_adopted` applies.
        build_generation: AtomicU64,
        is_adopted: AtomicU32,
    }
}

impl Handover {
    fn count_pages(&self, is_live: impl Fn(RelationId) -> bool) -> i64 {
        let page_count = self.page_count.load(SeqCst);
        let load_predecessor = || RelationId {
            number: RelationNumber(self.relation_number.load(SeqCst)),
            generation: Generation(self.generation.load(SeqCst)),
        };
        page_count * i64::from(page_count > 0 && is_live(load_predecessor()))
    }
}

impl PageCache {
    /// Raises the limit by `page_count` until `predecessor` is dropped.
    pub fn begin_handover(
        &self,
        slot_index: usize,
        predecessor: RelationId,
        page_count: u64,
        is_live: impl Fn(RelationId) -> bool,
    ) {
        let handover = &self.handovers[slot_index];
        if handover.count_pages(is_live) == 0 {
            handover.page_count.store(0, SeqCst);
            (handover.relation_number).store(predecessor.number.0, SeqCst);
            handover.generation.store(predecessor.generation.0, SeqCst);
        }
        // In this order, a racing sum of the reclaimer can only be too high, until its next step.
        handover.page_count.fetch_add(page_count as i64, SeqCst);
        (self.usage.handover_pages).fetch_add(page_count as i64, SeqCst);
    }

    pub fn cancel_handover(&self, slot_index: usize) {
        self.handovers[slot_index].page_count.store(0, SeqCst);
    }

    pub(super) fn count_handover_pages(&self, is_live: impl Fn(RelationId) -> bool) -> i64 {
        let handovers = self.handovers.iter();
        (handovers.map(|handover| handover.count_pages(&is_live))).sum()
    }

    pub fn set_adoption_choice(&self, slot_index: usize, build: RelationId, is_adopted: bool) {
        let handover = &self.handovers[slot_index];
        handover.is_adopted.store(is_adopted.into(), SeqCst);
        handover.build_generation.store(build.generation.0, SeqCst);
    }

    /// Returns `None` if the builder in the slot has left the choice to the cache.
    pub fn get_adoption_choice(&self, slot_index: usize, build: RelationId) -> Option<bool> {
        let handover = &self.handovers[slot_index];
        (handover.build_generation.load(SeqCst) == build.generation.0)
            .then(|| handover.is_adopted.load(SeqCst) != 0)
    }
}
