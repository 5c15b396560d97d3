//! Makes compaction free space faster than the writer takes it (R5).
//!
//! While a round of compaction runs, the writer should append at most half of the round's garbage.
//! A round that is behind that schedule bypasses the scheduler. If it falls further behind,
//! the writer waits. See journal/catch-up.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use super::storage::Storage;

/// During a round, the writer may append the round's garbage divided by this.
const GARBAGE_DIVISOR: u64 = 2;

/// Image files that the writer may fill ahead of the schedule, for example during a checkpoint.
const SLACK_FILE_COUNT: u64 = 4;

/// Bytes per second that the writer may append in any case, so that no commit stalls.
const MIN_WRITE_RATE: f64 = (8 << 20) as f64;

const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The value of [`Storage::get_appended_bytes`] above which the writer waits.
#[derive(Debug)]
pub(super) struct AppendLimit(AtomicU64);

impl Default for AppendLimit {
    fn default() -> Self {
        Self(u64::MAX.into())
    }
}

impl AppendLimit {
    /// Waits while the limit is exceeded, but no longer than the last append, of `byte_count`
    /// bytes, takes at [`MIN_WRITE_RATE`].
    pub fn wait_for_compaction(&self, storage: &Storage, byte_count: u64) {
        let deadline = Instant::now() + Duration::from_secs_f64(byte_count as f64 / MIN_WRITE_RATE);
        while storage.get_appended_bytes() > self.0.load(Relaxed) && Instant::now() < deadline {
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

/// The schedule of one round. Dropping it removes the limit.
pub(super) struct CompactionPace {
    limit: Arc<AppendLimit>,
    slack_bytes: u64,
    /// What the writer may append per byte that the round copies or deletes.
    share_per_byte: f64,
    /// The value of [`Storage::get_appended_bytes`] that the work so far permits.
    scheduled_bytes: u64,
}

impl CompactionPace {
    /// Starts a round that copies `copy_bytes` and then deletes files of `file_bytes`.
    pub fn start_round(
        storage: &Storage,
        limit: &Arc<AppendLimit>,
        copy_bytes: u64,
        file_bytes: u64,
    ) -> Self {
        let share_bytes = file_bytes.saturating_sub(copy_bytes) / GARBAGE_DIVISOR;
        let mut pace = Self {
            limit: limit.clone(),
            slack_bytes: SLACK_FILE_COUNT * storage.config.image_file_size.as_u64(),
            share_per_byte: share_bytes as f64 / (copy_bytes + file_bytes).max(1) as f64,
            scheduled_bytes: storage.get_appended_bytes(),
        };
        pace.record_work(0);
        pace
    }

    /// Accounts for copies, which are appended like the writer's images.
    pub fn exclude_copies(&mut self, byte_count: u64) {
        self.scheduled_bytes += byte_count;
    }

    /// Records that `byte_count` bytes were copied or deleted.
    pub fn record_work(&mut self, byte_count: u64) {
        self.scheduled_bytes += (byte_count as f64 * self.share_per_byte) as u64;
        (self.limit.0).store(self.scheduled_bytes + self.slack_bytes, Relaxed);
    }

    pub fn is_behind(&self, storage: &Storage) -> bool {
        storage.get_appended_bytes() > self.scheduled_bytes
    }
}

impl Drop for CompactionPace {
    fn drop(&mut self) {
        self.limit.0.store(u64::MAX, Relaxed);
    }
}
