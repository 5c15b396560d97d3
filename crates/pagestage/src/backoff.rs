//! Polling for a change in shared memory that has no event.

use std::time::Duration;

/// Yields the CPU at first, and then sleeps for exponentially longer, up to about 5 ms.
#[derive(Default)]
pub(crate) struct Backoff {
    attempt_count: u32,
}

impl Backoff {
    const YIELD_ATTEMPTS: u32 = 16;

    pub fn wait(&mut self) {
        self.attempt_count = self.attempt_count.saturating_add(1);
        match self.attempt_count.checked_sub(Self::YIELD_ATTEMPTS) {
            None => std::thread::yield_now(),
            Some(sleep_count) => {
                std::thread::sleep(Duration::from_micros(20 << sleep_count.min(8)))
            }
        }
    }

    /// Returns whether the wait is long enough to justify a check of the owner in `/proc`.
    pub fn is_long(&self) -> bool {
        self.attempt_count >= Self::YIELD_ATTEMPTS
    }
}
