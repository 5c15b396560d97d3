//! The pool's background threads.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crate::{BufferPool, PageStorage};

/// Bounds how long the slot of a dead process stays in use. Its locks are taken over sooner.
const RECOVERY_INTERVAL: Duration = Duration::from_millis(500);

/// Runs periodic checkpoints and recovers dead processes. Start one per node, in the service
/// process. Dropping it completes a running checkpoint at full speed and stops its threads.
pub struct Checkpointer {
    _threads: [StoppableThread; 2],
}

impl Checkpointer {
    /// Starts a checkpoint every `checkpoint_interval`.
    pub fn start<S>(pool: Arc<BufferPool<S>>, checkpoint_interval: Duration) -> io::Result<Self>
    where
        S: PageStorage + Send + Sync + 'static,
    {
        // A separate thread, because a checkpoint waits for as long as the store is unavailable.
        let recovery_pool = Arc::clone(&pool);
        let recovery_thread = StoppableThread::spawn("buffer-recovery", move |wait_for_stop| {
            while !wait_for_stop(RECOVERY_INTERVAL) {
                recovery_pool.recover_dead_processes();
            }
        })?;
        let checkpoint_thread = StoppableThread::spawn("checkpointer", move |wait_for_stop| {
            run_checkpoints(&pool, checkpoint_interval, wait_for_stop);
        })?;
        Ok(Self {
            _threads: [checkpoint_thread, recovery_thread],
        })
    }
}

/// Waits for at most the given time, and returns whether the thread must stop.
type WaitForStop<'a> = &'a dyn Fn(Duration) -> bool;

fn run_checkpoints<S: PageStorage>(
    pool: &BufferPool<S>,
    interval: Duration,
    wait_for_stop: WaitForStop<'_>,
) {
    let mut start_time = Instant::now();
    while !wait_for_stop(interval.saturating_sub(start_time.elapsed())) {
        start_time = Instant::now();
        let pace = |completed_fraction: f64| {
            wait_for_stop(
                interval
                    .mul_f64(completed_fraction / 2.0)
                    .saturating_sub(start_time.elapsed()),
            );
        };
        match pool.run_paced_checkpoint(pace) {
            Ok(lsn) => tracing::debug!(%lsn, "checkpoint completed"),
            Err(error) => tracing::warn!(%error, "checkpoint failed; its pages stay dirty"),
        }
    }
}

/// A thread that is told to stop, and joined, on drop.
struct StoppableThread(Option<(Sender<Infallible>, JoinHandle<()>)>);

impl StoppableThread {
    fn spawn(name: &str, run: impl FnOnce(WaitForStop<'_>) + Send + 'static) -> io::Result<Self> {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let handle = thread::Builder::new().name(name.into()).spawn(move || {
            run(&|timeout| {
                stop_receiver.recv_timeout(timeout) == Err(RecvTimeoutError::Disconnected)
            })
        })?;
        Ok(Self(Some((stop_sender, handle))))
    }
}

impl Drop for StoppableThread {
    fn drop(&mut self) {
        if let Some((stop_sender, handle)) = self.0.take() {
            drop(stop_sender);
            // The panic hook has already reported a panic of the thread.
            let _ = handle.join();
        }
    }
}
