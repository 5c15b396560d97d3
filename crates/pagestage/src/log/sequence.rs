//! The lock-free ring that orders records.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire};

use pagestage_shmem::{Layout, Placement, Region, Shared};

pub(super) struct SequenceLayout {
    end_position: Placement<Shared<AtomicU64>>,
    entries: Placement<Shared<[AtomicU64]>>,
}

impl SequenceLayout {
    pub(super) fn new(layout: &mut Layout, capacity: usize) -> Self {
        Self {
            end_position: layout.add(),
            entries: layout.add_slice(capacity),
        }
    }
}

/// Maps positions, from 0, to the first chunk of each record.
///
/// One compare-and-swap both takes a position and fills it, so a writer that is killed or paused
/// leaves no hole and blocks nobody (F6). The ring cannot overflow: it has one entry per chunk, and
/// every unacknowledged record holds a chunk.
#[derive(Clone)]
pub(super) struct Sequence {
    /// The first empty position, or one less until a writer has advanced it.
    end_position: Shared<AtomicU64>,
    /// The lap number in the high half, and the chunk index in the low half.
    entries: Shared<[AtomicU64]>,
}

impl Sequence {
    pub(super) fn attach(region: &Region, layout: &SequenceLayout) -> Self {
        Self {
            end_position: region.view(layout.end_position),
            entries: region.view(layout.entries),
        }
    }

    /// Returns the entry of `position`, and the lap number that it has once it is filled.
    fn locate_entry(&self, position: u64) -> (&AtomicU64, u32) {
        let capacity = self.entries.len() as u64;
        (
            &self.entries[(position % capacity) as usize],
            (position / capacity + 1) as u32,
        )
    }

    /// Appends `first_chunk` and returns its position.
    pub(super) fn push(&self, first_chunk: u32) -> u64 {
        loop {
            let position = self.end_position.load(Acquire);
            let (entry, lap) = self.locate_entry(position);
            let fill_if_empty = |value: u64| {
                ((value >> 32) as u32 == lap.wrapping_sub(1))
                    .then_some(u64::from(lap) << 32 | u64::from(first_chunk))
            };
            if entry.fetch_update(AcqRel, Acquire, fill_if_empty).is_ok() {
                pagestage_fault::hit("log.append.after_publish");
                self.advance_past(position);
                return position;
            }
            // The writer that filled the entry may have been killed before it advanced the end.
            self.advance_past(position);
        }
    }

    /// Records that `position` is filled.
    fn advance_past(&self, position: u64) {
        self.end_position.fetch_max(position + 1, AcqRel);
    }

    /// Returns the first chunk at `position`, or `None` if it is still empty or already reused.
    pub(super) fn get(&self, position: u64) -> Option<u32> {
        let (entry, lap) = self.locate_entry(position);
        let value = entry.load(Acquire);
        ((value >> 32) as u32 == lap).then_some(value as u32)
    }

    /// Returns the number of records ever appended.
    pub(super) fn get_end_position(&self) -> u64 {
        let position = self.end_position.load(Acquire);
        position + u64::from(self.get(position).is_some())
    }
}
