//! Detection of a device that has stopped completing writes, or keeps refusing them.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A write that takes this long counts as stalled. It is shorter than an uploader's wait for an
/// acknowledgement, so that a publish waits for a stalled node only once.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// The start times of the writes in progress, oldest first.
#[derive(Debug, Default)]
pub(crate) struct PendingWrites(Mutex<Vec<Instant>>);

impl PendingWrites {
    /// Runs `write`, which counts as pending meanwhile.
    pub(crate) fn track_write<T>(&self, write: impl FnOnce() -> T) -> T {
        let start_time = *self.0.lock().push_mut(Instant::now());
        let result = write();
        let mut start_times = self.0.lock();
        let index = start_times.iter().position(|time| *time == start_time);
        start_times.remove(index.expect("the start time was added above"));
        result
    }

    /// Returns the age of the oldest pending write, or zero.
    pub(crate) fn get_longest_duration(&self) -> Duration {
        (self.0.lock().first()).map_or(Duration::ZERO, Instant::elapsed)
    }
}

/// Fails if a write that has been pending for `duration` counts as stalled.
pub(crate) fn check_write_duration(duration: Duration) -> Result<(), String> {
    if duration < STALL_TIMEOUT {
        return Ok(());
    }
    Err(format!(
        "a write has been pending for {} s: the disk is stalled, or has no inodes or quota left",
        duration.as_secs()
    ))
}
