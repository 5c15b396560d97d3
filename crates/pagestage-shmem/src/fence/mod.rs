//! Reader-writer locks whose shared side writes only to the caller's own cache line.

#[cfg(test)]
mod loom_tests;
mod protocol;

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use self::protocol::Blocker;
use crate::futex::{Deadline, WAITER_FLAG};
use crate::lock::decode_owner;
use crate::{
    CacheAligned, DeadProcess, Layout, LockTimeout, Placement, ProcessHandle, ProcessId, Region,
    Shared,
};

struct TableLayout {
    exclusive_words: Placement<Shared<[AtomicU32]>>,
    announcements: Placement<Shared<[CacheAligned<AtomicU32>]>>,
    size: usize,
}

impl TableLayout {
    fn new(fence_count: usize, process_capacity: usize) -> Self {
        let mut layout = Layout::new();
        Self {
            exclusive_words: layout.add_slice(fence_count),
            announcements: layout.add_slice(process_capacity),
            size: layout.size(),
        }
    }
}

/// An array of independent fences, at four bytes each.
///
/// A [`ProcessHandle`] holds at most one fence shared at a time, so each thread needs its own. A
/// pending exclusive attempt blocks new shared holders until it succeeds or times out (F2).
///
/// The holds of a dead process remain until [`FenceTable::release_dead`], so that recovery can
/// first repair what the process left unfinished (F6).
#[derive(Clone, Debug)]
pub struct FenceTable {
    exclusive_words: Shared<[AtomicU32]>,
    announcements: Shared<[CacheAligned<AtomicU32>]>,
}

impl FenceTable {
    /// Returns the size of the region. `process_capacity` is that of the process table.
    pub fn get_memory_size(fence_count: usize, process_capacity: usize) -> usize {
        TableLayout::new(fence_count, process_capacity).size
    }

    /// Attaches to the table in `region`. In a zero-filled region no fence is held.
    pub fn attach(region: &Region, fence_count: usize, process_capacity: usize) -> Self {
        assert!(
            fence_count < WAITER_FLAG as usize,
            "fence_count {fence_count} exceeds 31 bits"
        );
        let layout = TableLayout::new(fence_count, process_capacity);
        Self {
            exclusive_words: region.view(layout.exclusive_words),
            announcements: region.view(layout.announcements),
        }
    }

    /// Acquires a fence shared, waiting at most `timeout` for an exclusive holder.
    ///
    /// # Panics
    ///
    /// If `process` already holds a fence of this table shared.
    #[inline]
    pub fn acquire_shared<'a>(
        &'a self,
        fence_index: usize,
        process: &'a ProcessHandle,
        timeout: Duration,
    ) -> Result<SharedFenceGuard<'a>, LockTimeout> {
        let announcement = &self.announcements[process.id().slot_index()].0;
        assert!(
            announcement.load(Ordering::Relaxed) == 0,
            "{} already holds a fence shared",
            process.id()
        );
        protocol::acquire_shared(
            &self.exclusive_words[fence_index],
            announcement,
            encode_key(fence_index),
            &mut Deadline::after(timeout),
        )
        .map_err(|blocker| describe_blocker(blocker, process))?;
        Ok(SharedFenceGuard { announcement })
    }

    /// Acquires a fence exclusive. After `timeout` it readmits shared holders and fails.
    pub fn acquire_exclusive<'a>(
        &'a self,
        fence_index: usize,
        process: &'a ProcessHandle,
        timeout: Duration,
    ) -> Result<ExclusiveFenceGuard<'a>, LockTimeout> {
        let exclusive_word = &self.exclusive_words[fence_index];
        protocol::acquire_exclusive(
            exclusive_word,
            self.announcements
                .iter()
                .map(|announcement| &announcement.0),
            encode_key(fence_index),
            process.id().to_bits(),
            &mut Deadline::after(timeout),
        )
        .map_err(|blocker| describe_blocker(blocker, process))?;
        Ok(ExclusiveFenceGuard { exclusive_word })
    }

    /// Returns the process that holds the fence exclusive, or is draining its shared holders.
    pub fn get_exclusive_owner(&self, fence_index: usize) -> Option<ProcessId> {
        decode_owner(self.exclusive_words[fence_index].load(Ordering::Acquire))
    }

    /// Returns the index of the fence that `process` holds shared, or is about to.
    pub fn get_shared_hold(&self, process: ProcessId) -> Option<usize> {
        let key = self.announcements[process.slot_index()].load(Ordering::Acquire) & !WAITER_FLAG;
        (key as usize).checked_sub(1)
    }

    /// Releases the shared and exclusive holds of `process`.
    pub fn release_dead(&self, process: &DeadProcess) {
        protocol::release_word(&self.announcements[process.id().slot_index()].0);
        for word in self.exclusive_words.iter() {
            if decode_owner(word.load(Ordering::Acquire)) == Some(process.id()) {
                protocol::release_word(word);
            }
        }
    }
}

#[inline]
fn encode_key(fence_index: usize) -> u32 {
    fence_index as u32 + 1
}

#[cold]
fn describe_blocker(blocker: Blocker, process: &ProcessHandle) -> LockTimeout {
    let holder = match blocker {
        Blocker::Exclusive { owner } => decode_owner(owner).expect("a held fence has an owner"),
        Blocker::Shared { slot_index } => process.table().get_current_id(slot_index),
    };
    LockTimeout { holder }
}

/// A shared hold of a fence. Dropping it releases the fence.
#[derive(Debug)]
#[must_use = "dropping the guard releases the fence"]
pub struct SharedFenceGuard<'a> {
    announcement: &'a AtomicU32,
}

impl Drop for SharedFenceGuard<'_> {
    #[inline]
    fn drop(&mut self) {
        protocol::release_word(self.announcement);
    }
}

/// An exclusive hold of a fence. Dropping it releases the fence.
#[derive(Debug)]
#[must_use = "dropping the guard releases the fence"]
pub struct ExclusiveFenceGuard<'a> {
    exclusive_word: &'a AtomicU32,
}

impl Drop for ExclusiveFenceGuard<'_> {
    fn drop(&mut self) {
        protocol::release_word(self.exclusive_word);
    }
}
