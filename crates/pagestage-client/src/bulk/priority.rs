//! CPU priority of bulk threads (R6).

use rustix::process::{getpriority_process, setpriority_process};

/// Raises the calling thread's nice value to at least `nice`. Without privileges this cannot be
/// undone, so the thread must do only bulk work afterwards.
///
/// `SCHED_IDLE` is not used: on a saturated machine it would stop the build, and would stall a
/// thread while it holds a lock that a query needs.
pub fn lower_thread_priority(nice: i32) {
    let thread = Some(rustix::thread::gettid());
    let result = getpriority_process(thread)
        .and_then(|current_nice| setpriority_process(thread, nice.max(current_nice)));
    if let Err(error) = result {
        tracing::debug!(%error, nice, "cannot lower the priority of a bulk thread");
    }
}
