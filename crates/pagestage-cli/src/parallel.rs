//! Concurrent blocking calls.

use std::panic::resume_unwind;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::Result;

/// Calls `function` on each of `inputs` in its own thread, and returns the outputs in order.
pub fn map_concurrently<I: Send, O: Send>(
    inputs: impl IntoIterator<Item = I>,
    function: impl Fn(I) -> O + Sync,
) -> Vec<O> {
    let function = &function;
    std::thread::scope(|scope| {
        let threads: Vec<_> = inputs
            .into_iter()
            .map(|input| scope.spawn(move || function(input)))
            .collect();
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic)))
            .collect()
    })
}

/// Runs `tasks`, in order of their start, on one thread per element of `workers`.
/// No task starts after the first error, which is returned.
pub fn run_tasks<W: Send, T: Sync>(
    workers: &mut [W],
    tasks: &[T],
    run_task: impl Fn(&mut W, &T) -> Result<()> + Sync,
) -> Result<()> {
    let next_index = AtomicUsize::new(0);
    let first_error = OnceLock::new();
    map_concurrently(workers, |worker| {
        while first_error.get().is_none()
            && let Some(task) = tasks.get(next_index.fetch_add(1, Ordering::Relaxed))
        {
            if let Err(error) = run_task(worker, task) {
                first_error.get_or_init(|| error);
            }
        }
    });
    first_error.into_inner().map_or(Ok(()), Err)
}
