//! Waiting for a condition on shared state.

use std::sync::atomic::{AtomicU32, Ordering, fence};
use std::time::Duration;

use crate::futex::{self, Deadline, WAITER_FLAG};

crate::shared_struct! {
    /// An event count: a condition variable without a mutex. A killed waiter needs no recovery.
    #[derive(Debug, Default)]
    pub struct Event {
        /// A notification counter, and `WAITER_FLAG`.
        word: AtomicU32,
    }
}

impl Event {
    /// Waits until `condition` holds. Returns `false` if `timeout` expires first.
    pub fn wait_until(&self, timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
        let mut deadline = Deadline::after(timeout);
        while !condition() {
            let Some(remaining) = deadline.get_remaining() else {
                return false;
            };
            let expected = self.word.fetch_or(WAITER_FLAG, Ordering::Relaxed) | WAITER_FLAG;
            // Pairs with the fence in `notify_all` to prevent a lost wake-up: either the notifier
            // sees the flag, or the recheck sees the notifier's change.
            fence(Ordering::SeqCst);
            if condition() {
                break;
            }
            futex::wait(&self.word, expected, remaining);
        }
        true
    }

    /// Wakes all waiters. Call it after changing the state that their conditions read. Without
    /// waiters it makes no system call and writes nothing.
    #[inline]
    pub fn notify_all(&self) {
        fence(Ordering::SeqCst);
        let advance =
            |word: u32| (word & WAITER_FLAG != 0).then(|| word.wrapping_add(1) & !WAITER_FLAG);
        if self
            .word
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, advance)
            .is_ok()
        {
            futex::wake_all(&self.word);
        }
    }
}
