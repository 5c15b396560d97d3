//! The atomic operations of the fence, generic over the word type so that loom runs this code.
//!
//! Each fence has an *exclusive word* (zero or the owner), and each process has an *announcement*
//! (zero or the key of the fence that it holds shared). Either side writes its own word, executes
//! a full barrier and reads the other's, so at least one sees the other. The shared side yields.

use std::sync::atomic::Ordering::{self, Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU32, fence};

use crate::futex::{self, Deadline, WAITER_FLAG};

/// A 32-bit atomic with futex operations.
pub(super) trait FutexWord {
    fn load(&self, ordering: Ordering) -> u32;
    fn store(&self, value: u32, ordering: Ordering);
    fn swap(&self, value: u32, ordering: Ordering) -> u32;
    fn compare_and_set(&self, expected: u32, value: u32, ordering: Ordering) -> bool;
    fn execute_full_barrier();
    fn spin_until_changed(&self, observed: u32) -> bool;
    /// Sleeps while the word equals `expected`. Returns `false` if `deadline` has expired.
    fn wait(&self, expected: u32, deadline: &mut Deadline) -> bool;
    fn wake_all(&self);
}

impl FutexWord for AtomicU32 {
    #[inline]
    fn load(&self, ordering: Ordering) -> u32 {
        self.load(ordering)
    }

    #[inline]
    fn store(&self, value: u32, ordering: Ordering) {
        self.store(value, ordering);
    }

    #[inline]
    fn swap(&self, value: u32, ordering: Ordering) -> u32 {
        self.swap(value, ordering)
    }

    fn compare_and_set(&self, expected: u32, value: u32, ordering: Ordering) -> bool {
        self.compare_exchange(expected, value, ordering, Relaxed)
            .is_ok()
    }

    #[inline]
    fn execute_full_barrier() {
        fence(SeqCst);
    }

    fn spin_until_changed(&self, observed: u32) -> bool {
        futex::spin_until_changed(self, observed)
    }

    fn wait(&self, expected: u32, deadline: &mut Deadline) -> bool {
        deadline
            .get_remaining()
            .map(|remaining| futex::wait(self, expected, remaining))
            .is_some()
    }

    fn wake_all(&self) {
        futex::wake_all(self);
    }
}

/// What prevented an acquisition until the deadline.
#[derive(Debug)]
pub(super) enum Blocker {
    Exclusive { owner: u32 },
    Shared { slot_index: usize },
}

#[inline]
pub(super) fn acquire_shared<W: FutexWord>(
    exclusive_word: &W,
    announcement: &W,
    key: u32,
    deadline: &mut Deadline,
) -> Result<(), Blocker> {
    loop {
        // `Release`: a scan that reads this key, and so misses the zero before it, must still see
        // the writes of this process's previous hold.
        announcement.store(key, Release);
        W::execute_full_barrier();
        let observed = exclusive_word.load(Acquire);
        if observed == 0 {
            return Ok(());
        }
        // F2: yielding to a pending exclusive attempt keeps writers from starving it.
        release_word(announcement);
        wait_for_owner(exclusive_word, observed, deadline)?;
    }
}

pub(super) fn acquire_exclusive<'a, W: FutexWord + 'a>(
    exclusive_word: &W,
    announcements: impl Iterator<Item = &'a W>,
    key: u32,
    owner: u32,
    deadline: &mut Deadline,
) -> Result<(), Blocker> {
    while !exclusive_word.compare_and_set(0, owner, Acquire) {
        match exclusive_word.load(Relaxed) {
            0 => {}
            observed => wait_for_owner(exclusive_word, observed, deadline)?,
        }
    }
    W::execute_full_barrier();
    for (slot_index, announcement) in announcements.enumerate() {
        if !wait_until_withdrawn(announcement, key, deadline) {
            // F2: readmit the other writers, which a paused one would otherwise block.
            release_word(exclusive_word);
            return Err(Blocker::Shared { slot_index });
        }
    }
    Ok(())
}

/// Clears an announcement or an exclusive word, and wakes its waiters.
#[inline]
pub(super) fn release_word<W: FutexWord>(word: &W) {
    if word.swap(0, Release) & WAITER_FLAG != 0 {
        word.wake_all();
    }
}

fn wait_until_withdrawn<W: FutexWord>(announcement: &W, key: u32, deadline: &mut Deadline) -> bool {
    loop {
        let observed = announcement.load(Acquire);
        if observed & !WAITER_FLAG != key {
            return true;
        }
        if !wait_for_change(announcement, observed, deadline) {
            return false;
        }
    }
}

#[cold]
fn wait_for_owner<W: FutexWord>(
    exclusive_word: &W,
    observed: u32,
    deadline: &mut Deadline,
) -> Result<(), Blocker> {
    if wait_for_change(exclusive_word, observed, deadline) {
        Ok(())
    } else {
        Err(Blocker::Exclusive {
            owner: observed & !WAITER_FLAG,
        })
    }
}

/// Returns `true` when `word` may have changed, and `false` if `deadline` has expired.
fn wait_for_change<W: FutexWord>(word: &W, observed: u32, deadline: &mut Deadline) -> bool {
    word.spin_until_changed(observed)
        || !word.compare_and_set(observed, observed | WAITER_FLAG, Relaxed)
        || word.wait(observed | WAITER_FLAG, deadline)
}
