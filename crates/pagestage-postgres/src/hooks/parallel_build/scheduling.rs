//! Makes workers yield the CPU to queries.
//!
//! A worker with a lower priority could be starved while it holds a lock that queries need. So it
//! keeps its priority, and yields where it holds no lightweight lock
//! (journal/parallel-gist-builds.md). The leader does not yield, so a saturated machine still gives
//! the build the share of one process.

use std::cell::Cell;

/// About 0.25 ms of work.
const ROWS_PER_YIELD: usize = 1024;
/// Splitting or writing a page takes about as long as scanning this many rows.
pub const ROWS_PER_PAGE_STEP: usize = 128;

thread_local! {
    /// `None` in a process that does not yield.
    static ROWS_SINCE_YIELD: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Lasts until the process exits.
pub fn begin_yielding() {
    ROWS_SINCE_YIELD.set(Some(0));
    let parameters = libc::sched_param { sched_priority: 0 };
    // SAFETY: the pointer is valid. With this policy, a worker that wakes up preempts no query. A
    // failure leaves the default policy.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &parameters) };
}

/// Accounts for the work of `row_count` rows. The caller holds no lightweight lock.
pub fn yield_if_due(row_count: usize) {
    if let Some(total) = ROWS_SINCE_YIELD.get().map(|count| count + row_count) {
        ROWS_SINCE_YIELD.set(Some(total % ROWS_PER_YIELD));
        if total >= ROWS_PER_YIELD {
            std::thread::yield_now();
        }
    }
}
