//! Parallel execution of fault runs.

use std::sync::{Mutex, mpsc};
use std::time::Instant;

use anyhow::Result;

use super::report::{RunReport, Summary};

/// Calls `run` for each of `inputs` on `job_count` threads, and stops at the first error.
pub fn run_in_parallel<T>(
    inputs: impl Iterator<Item = T> + Send,
    job_count: usize,
    run: impl Fn(T) -> Result<RunReport> + Sync,
) -> Result<Summary> {
    let (inputs, start_time) = (Mutex::new(inputs), Instant::now());
    let take_input = || {
        inputs
            .lock()
            .expect("no job panics while it takes an input")
            .next()
    };
    std::thread::scope(|scope| {
        let (sender, receiver) = mpsc::sync_channel(0);
        for sender in vec![sender; job_count] {
            let mut results = std::iter::from_fn(take_input).map(&run);
            scope.spawn(move || results.all(|result| sender.send(result).is_ok()));
        }
        let mut summary = Summary::default();
        for result in receiver {
            summary.add_run(result?);
        }
        summary.seconds = start_time.elapsed().as_secs_f64();
        Ok(summary)
    })
}
