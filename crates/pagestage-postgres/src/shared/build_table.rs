//! The shared table of staged index builds.
//!
//! PostgreSQL's buffers carry no generation. An entry lasts until its build has committed or its
//! buffers are discarded, so it outlives an aborted build in the storage manager.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use pagestage_proto::{Generation, Lsn, RelationNumber};
use pagestage_shmem::{Shared, shared_struct};
use pgrx::pg_sys::Oid;

shared_struct! {
    pub struct BuildSlot {
        /// Nonzero while the other fields are valid.
        number: AtomicU64,
        generation: AtomicU64,
        begin_lsn: AtomicU64,
        /// The disk space that the build has reserved for the server's sort files (A2).
        sort_bytes: AtomicU64,
        /// Nonzero while the slot is taken.
        builder_pid: AtomicU32,
        index_oid: AtomicU32,
        is_ending: AtomicU32,
    }
}

#[derive(Clone, Copy)]
pub struct BuildEntry {
    pub generation: Generation,
    /// The store knows the build once the node's log is durable up to this LSN.
    pub begin_lsn: Lsn,
    pub builder_pid: u32,
    pub index_oid: Oid,
    /// Whether the builder has stopped reading the index, in order to publish it or to abort.
    pub is_ending: bool,
}

pub struct BuildTable {
    slots: Shared<[BuildSlot]>,
}

/// Frees its slot when dropped.
pub struct SlotGuard<'table>(&'table BuildSlot);

impl BuildTable {
    pub fn new(slots: Shared<[BuildSlot]>) -> Self {
        Self { slots }
    }

    /// Returns `None` if all slots are taken.
    pub fn claim_slot(&self, builder_pid: u32, sort_bytes: u64) -> Option<SlotGuard<'_>> {
        let slot = self.slots.iter().find(|slot| {
            (slot.builder_pid)
                .compare_exchange(0, builder_pid, Ordering::SeqCst, Ordering::SeqCst)
                .is_ok()
        })?;
        slot.sort_bytes.store(sort_bytes, Ordering::SeqCst);
        Some(SlotGuard(slot))
    }

    /// Returns the pid of each taken slot.
    pub fn list_builders(&self) -> Vec<u32> {
        let pids = (self.slots.iter()).map(|slot| slot.builder_pid.load(Ordering::SeqCst));
        pids.filter(|&pid| pid != 0).collect()
    }

    /// Returns the builder and the size of each reservation for sort files.
    pub fn list_sort_reservations(&self) -> Vec<(u32, u64)> {
        let reservations = self.slots.iter().map(|slot| {
            let pid = slot.builder_pid.load(Ordering::SeqCst);
            (pid, slot.sort_bytes.load(Ordering::SeqCst))
        });
        reservations.filter(|&(_, bytes)| bytes > 0).collect()
    }

    /// Returns the generation of the newest build of the process `builder_pid`.
    pub fn find_innermost_build(&self, builder_pid: u32) -> Option<Generation> {
        (self.slots.iter())
            .filter(|slot| slot.builder_pid.load(Ordering::SeqCst) == builder_pid)
            .filter(|slot| slot.number.load(Ordering::SeqCst) != 0)
            .map(|slot| Generation(slot.generation.load(Ordering::SeqCst)))
            .max()
    }

    pub fn find_entry(&self, number: RelationNumber) -> Option<BuildEntry> {
        let has_number = |slot: &BuildSlot| slot.number.load(Ordering::SeqCst) == number.0;
        let slot = self.slots.iter().find(|slot| has_number(slot))?;
        let entry = BuildEntry {
            generation: Generation(slot.generation.load(Ordering::SeqCst)),
            begin_lsn: Lsn(slot.begin_lsn.load(Ordering::SeqCst)),
            builder_pid: slot.builder_pid.load(Ordering::SeqCst),
            index_oid: slot.index_oid.load(Ordering::SeqCst).into(),
            is_ending: slot.is_ending.load(Ordering::SeqCst) != 0,
        };
        // Another relation's build may have taken the slot while the fields were read.
        has_number(slot).then_some(entry)
    }
}

impl SlotGuard<'_> {
    /// Lets other processes find the build of `number`.
    pub fn set_build(
        &self,
        number: RelationNumber,
        generation: Generation,
        begin_lsn: Lsn,
        index_oid: Oid,
    ) {
        let slot = self.0;
        slot.generation.store(generation.0, Ordering::SeqCst);
        slot.begin_lsn.store(begin_lsn.0, Ordering::SeqCst);
        slot.index_oid.store(index_oid.to_u32(), Ordering::SeqCst);
        slot.is_ending.store(0, Ordering::SeqCst);
        slot.number.store(number.0, Ordering::SeqCst);
    }

    /// The access method has returned or failed, so it needs no more sort files either.
    pub fn mark_ending(&self) {
        self.0.is_ending.store(1, Ordering::SeqCst);
        self.0.sort_bytes.store(0, Ordering::SeqCst);
    }
}

impl Drop for SlotGuard<'_> {
    fn drop(&mut self) {
        self.0.number.store(0, Ordering::SeqCst);
        self.0.sort_bytes.store(0, Ordering::SeqCst);
        self.0.builder_pid.store(0, Ordering::SeqCst);
    }
}
