//! Concurrent blocking calls.

use std::panic::resume_unwind;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::Result;

/// Requests to an object store that are in flight at once. Each takes tens of milliseconds.
pub const REQUEST_COUNT: usize = 16;

/// Runs `tasks` on one thread per element of `workers`, and returns their outputs in order. No task
/// starts after the first error.
pub fn map_with_workers<W: Send, T: Sync, O: Send>(
    workers: &mut [W],
    tasks: &[T],
    run_task: impl Fn(&mut W, &T) -> Result<O> + Sync,
) -> Result<Vec<O>> {
    let next_index = AtomicUsize::new(0);
    let run_worker = |worker: &mut W| -> Result<_> {
        let mut outputs = Vec::new();
        loop {
            let index = next_index.fetch_add(1, Relaxed);
            let Some(task) = tasks.get(index) else {
                return Ok(outputs);
            };
            let result = run_task(worker, task);
            outputs.push((
                index,
                result.inspect_err(|_| next_index.store(tasks.len(), Relaxed))?,
            ));
        }
    };
    let results = std::thread::scope(|scope| {
        let workers = workers.iter_mut().take(tasks.len());
        let threads = Vec::from_iter(workers.map(|worker| scope.spawn(|| run_worker(worker))));
        Vec::from_iter(
            (threads.into_iter())
                .map(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic))),
        )
    });
    let mut outputs = Vec::with_capacity(tasks.len());
    for result in results {
        outputs.extend(result?);
    }
    outputs.sort_unstable_by_key(|(index, _)| *index);
    Ok(outputs.into_iter().map(|(_, output)| output).collect())
}

/// Like [`map_with_workers`], with [`REQUEST_COUNT`] threads.
pub fn map_tasks<T: Sync, O: Send>(
    tasks: &[T],
    run_task: impl Fn(&T) -> Result<O> + Sync,
) -> Result<Vec<O>> {
    map_with_workers(&mut [(); REQUEST_COUNT], tasks, |(), task| run_task(task))
}
