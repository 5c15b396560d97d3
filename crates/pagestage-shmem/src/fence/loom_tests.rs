//! Checks `protocol.rs` under loom, which explores interleavings and weak memory behaviors.
//!
//! Each holder accesses a loom `UnsafeCell`, so an overlap or a missing happens-before edge is a
//! "Causality violation". The futex has no timeout here, so a lost wake-up is a deadlock.

use std::rc::Rc;
use std::sync::atomic::Ordering::{self, Relaxed, SeqCst};
use std::time::Duration;

use loom::cell::UnsafeCell;
use loom::sync::Mutex;
use loom::sync::atomic::{AtomicU32, fence};
use loom::thread::{self, Thread};

use super::protocol::{self, FutexWord};
use crate::futex::Deadline;

const NO_BUG: u8 = 0;
const MISSING_BARRIER: u8 = 1;
const RELAXED_RELEASE: u8 = 2;
const MISSING_WAKE_UP: u8 = 3;

const KEY: u32 = 1;
const OTHER_KEY: u32 = 2;
const OWNER: u32 = 7;

#[derive(Default)]
struct LoomWord<const BUG: u8> {
    value: AtomicU32,
    waiters: Mutex<Vec<Thread>>,
}

impl<const BUG: u8> FutexWord for LoomWord<BUG> {
    fn load(&self, ordering: Ordering) -> u32 {
        self.value.load(ordering)
    }

    fn store(&self, value: u32, ordering: Ordering) {
        self.value.store(value, ordering);
    }

    fn swap(&self, value: u32, ordering: Ordering) -> u32 {
        self.value.swap(
            value,
            if BUG == RELAXED_RELEASE {
                Relaxed
            } else {
                ordering
            },
        )
    }

    fn compare_and_set(&self, expected: u32, value: u32, ordering: Ordering) -> bool {
        self.value
            .compare_exchange(expected, value, ordering, Relaxed)
            .is_ok()
    }

    fn execute_full_barrier() {
        if BUG != MISSING_BARRIER {
            fence(SeqCst);
        }
    }

    fn spin_until_changed(&self, _observed: u32) -> bool {
        false
    }

    fn wait(&self, expected: u32, deadline: &mut Deadline) -> bool {
        if deadline.get_remaining().is_none() {
            return false;
        }
        let mut waiters = self.waiters.lock().unwrap();
        if self.value.load(Relaxed) == expected {
            waiters.push(thread::current());
            drop(waiters);
            thread::park();
        }
        true
    }

    fn wake_all(&self) {
        if BUG != MISSING_WAKE_UP {
            let waiters = std::mem::take(&mut *self.waiters.lock().unwrap());
            waiters.iter().for_each(Thread::unpark);
        }
    }
}

#[derive(Default)]
struct Relation<const BUG: u8> {
    exclusive_word: LoomWord<BUG>,
    other_exclusive_word: LoomWord<BUG>,
    announcements: Vec<LoomWord<BUG>>,
    /// Written under the exclusive fence, and read under the shared fence.
    is_permanent: UnsafeCell<bool>,
    /// One page per writer, written under the shared fence and read under the exclusive fence.
    is_page_staged: [UnsafeCell<bool>; 2],
}

impl<const BUG: u8> Relation<BUG> {
    /// Returns whether the write was staged rather than logged.
    fn write_page(&self, writer_index: usize) -> bool {
        let announcement = &self.announcements[writer_index];
        let mut deadline = Deadline::after(Duration::MAX);
        protocol::acquire_shared(&self.exclusive_word, announcement, KEY, &mut deadline).unwrap();
        let is_staged = !read_cell(&self.is_permanent);
        write_cell(&self.is_page_staged[writer_index], is_staged);
        protocol::release_word(announcement);
        // The scan may see this next hold instead of the release above.
        protocol::acquire_shared(
            &self.other_exclusive_word,
            announcement,
            OTHER_KEY,
            &mut deadline,
        )
        .unwrap();
        is_staged
    }

    /// Returns which pages the commit includes, or `None` after a timeout.
    fn try_commit(&self, timeout: Duration) -> Option<[bool; 2]> {
        let mut deadline = Deadline::after(timeout);
        protocol::acquire_exclusive(
            &self.exclusive_word,
            self.announcements.iter(),
            KEY,
            OWNER,
            &mut deadline,
        )
        .ok()?;
        let committed_pages = self.is_page_staged.each_ref().map(read_cell);
        write_cell(&self.is_permanent, true);
        protocol::release_word(&self.exclusive_word);
        Some(committed_pages)
    }
}

fn read_cell(cell: &UnsafeCell<bool>) -> bool {
    // SAFETY: loom panics instead of calling the closure if the access is a data race.
    cell.with(|pointer| unsafe { *pointer })
}

fn write_cell(cell: &UnsafeCell<bool>, value: bool) {
    // SAFETY: as in `read_cell`.
    cell.with_mut(|pointer| unsafe { *pointer = value });
}

/// Runs writers against a builder that makes one exclusive attempt for each of `timeouts`. One
/// writer is checked with at most five preemptions, and two with at most two.
fn check_fence<const BUG: u8>(writer_count: usize, timeouts: &'static [Duration]) {
    let mut builder = loom::model::Builder::new();
    builder.preemption_bound = Some(if writer_count == 1 { 5 } else { 2 });
    builder.check(move || {
        let announcements = (0..writer_count).map(|_| LoomWord::default()).collect();
        let relation = Rc::new(Relation::<BUG> {
            announcements,
            ..Relation::default()
        });
        let spawn_writer = |writer_index| {
            let relation = Rc::clone(&relation);
            thread::spawn(move || relation.write_page(writer_index))
        };
        let writers: Vec<_> = (0..writer_count).map(spawn_writer).collect();
        let committed_pages = timeouts
            .iter()
            .find_map(|&timeout| relation.try_commit(timeout));
        // Without a commit, every write must have been staged.
        for (writer, is_expected_staged) in writers
            .into_iter()
            .zip(committed_pages.unwrap_or([true; 2]))
        {
            assert_eq!(writer.join().unwrap(), is_expected_staged);
        }
    });
}

#[test]
fn commit_includes_exactly_the_staged_writes() {
    check_fence::<NO_BUG>(1, &[Duration::MAX]);
    check_fence::<NO_BUG>(2, &[Duration::MAX]);
}

#[test]
fn timed_out_attempt_readmits_writers() {
    check_fence::<NO_BUG>(2, &[Duration::ZERO]);
}

#[test]
fn retry_after_timeout_excludes_writers() {
    check_fence::<NO_BUG>(1, &[Duration::ZERO, Duration::MAX]);
}

#[test]
#[should_panic(expected = "Causality violation")]
fn finds_seeded_missing_barrier() {
    check_fence::<MISSING_BARRIER>(1, &[Duration::MAX]);
}

#[test]
#[should_panic(expected = "Causality violation")]
fn finds_seeded_relaxed_release() {
    check_fence::<RELAXED_RELEASE>(1, &[Duration::MAX]);
}

#[test]
#[should_panic(expected = "deadlock")]
fn finds_seeded_missing_wake_up() {
    check_fence::<MISSING_WAKE_UP>(1, &[Duration::MAX]);
}
