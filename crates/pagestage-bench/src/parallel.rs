//! Scoped threads for tasks that block on I/O or on each other, and so need one thread each.

use std::panic::resume_unwind;
use std::thread::{self, ScopedJoinHandle};

use anyhow::Result;

/// Returns the thread's result, or resumes its panic.
pub fn join_thread<T>(handle: ScopedJoinHandle<'_, T>) -> T {
    handle
        .join()
        .unwrap_or_else(|payload| resume_unwind(payload))
}

/// Runs `function` on each item concurrently. Returns the results in order, or the first error.
pub fn map_in_threads<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    function: impl Fn(T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    thread::scope(|scope| {
        let handles: Vec<_> = items
            .into_iter()
            .map(|item| scope.spawn(|| function(item)))
            .collect();
        handles.into_iter().map(join_thread).collect()
    })
}

pub fn count_cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}
