//! Process-shared futex operations.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use rustix::thread::futex::{self, Flags, Timespec};

/// Set in a futex word while a process may be sleeping on it. Without it, the process that changes
/// the word skips the wake-up system call.
pub(crate) const WAITER_FLAG: u32 = 1 << 31;

/// The longest single sleep. A process that is killed between changing a word and waking its
/// waiters delays them by at most this long.
const MAX_SLEEP: Duration = Duration::from_millis(100);

/// The number of polls before a sleep: a few microseconds, the duration of a typical hold.
const SPIN_COUNT: u32 = 128;

/// A timeout that starts at its first use, so that a fast path never reads the clock.
pub(crate) struct Deadline {
    timeout: Duration,
    start: Option<Instant>,
}

impl Deadline {
    #[inline]
    pub(crate) fn after(timeout: Duration) -> Self {
        Self {
            timeout,
            start: None,
        }
    }

    /// Returns `None` once the timeout has expired.
    pub(crate) fn get_remaining(&mut self) -> Option<Duration> {
        let elapsed = self.start.get_or_insert_with(Instant::now).elapsed();
        (elapsed < self.timeout).then(|| self.timeout - elapsed)
    }
}

/// Polls briefly, and returns whether `word` changed from `observed`.
pub(crate) fn spin_until_changed(word: &AtomicU32, observed: u32) -> bool {
    (0..SPIN_COUNT).any(|_| {
        std::hint::spin_loop();
        word.load(Ordering::Relaxed) != observed
    })
}

/// Sleeps while `word` equals `expected`, and returns whether the sleep timed out. May return early.
pub(crate) fn wait(word: &AtomicU32, expected: u32, timeout: Duration) -> bool {
    let timeout = Timespec::try_from(timeout.min(MAX_SLEEP)).expect("MAX_SLEEP fits a timespec");
    // The other errors are EAGAIN and EINTR; after either, the caller rechecks its condition.
    futex::wait(word, Flags::empty(), expected, Some(&timeout)) == Err(rustix::io::Errno::TIMEDOUT)
}

pub(crate) fn wake_one(word: &AtomicU32) {
    wake(word, 1);
}

pub(crate) fn wake_all(word: &AtomicU32) {
    wake(word, i32::MAX as u32);
}

fn wake(word: &AtomicU32, waiter_count: u32) {
    // Fails only if the word's file was truncated; its waiters then wake after `MAX_SLEEP`.
    let _ = futex::wake(word, Flags::empty(), waiter_count);
}
