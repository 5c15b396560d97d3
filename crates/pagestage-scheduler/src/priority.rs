//! CPU priority of bulk threads (R6).

use std::cell::Cell;
use std::time::{Duration, Instant};

use rustix::process::{getpriority_process, setpriority_process};

const BULK_NICE: i32 = 5;

/// Time that a bulk thread runs between two yields while the CPU is not contended.
const MIN_RUN_TIME: Duration = Duration::from_micros(100);

/// After a yield, the thread runs for at least the time that the yield took divided by this. That
/// keeps a build moving on a saturated machine.
const MAX_WAIT_TO_RUN_RATIO: u32 = 16;

/// Offers the CPU to other threads if the calling thread has run long enough. A bulk thread calls
/// this every few microseconds of work, while it holds no lock.
///
/// A nice value lowers a thread's share of the CPU, but a query that wakes up can still wait for
/// the rest of its time slice, which is milliseconds (journal/adaptive-credits.md).
pub fn yield_cpu_if_due() {
    thread_local! {
        static NEXT_YIELD_TIME: Cell<Instant> = Cell::new(Instant::now() + MIN_RUN_TIME);
    }
    let start = Instant::now();
    if start >= NEXT_YIELD_TIME.get() {
        std::thread::yield_now();
        let end = Instant::now();
        NEXT_YIELD_TIME.set(end + MIN_RUN_TIME.max((end - start) / MAX_WAIT_TO_RUN_RATIO));
    }
}

/// Raises the calling thread's nice value to at least 5. Without privileges this cannot be
/// undone, so the thread must do only bulk work afterwards.
///
/// `SCHED_IDLE` is not used: on a saturated machine it would stop the build, and would stall a
/// thread while it holds a lock that a query needs.
pub fn lower_thread_priority() {
    let thread = Some(rustix::thread::gettid());
    let result = getpriority_process(thread)
        .and_then(|current_nice| setpriority_process(thread, BULK_NICE.max(current_nice)));
    if let Err(error) = result {
        tracing::debug!(%error, "cannot lower the priority of a bulk thread");
    }
}
