//! Lets a follower apply several entries per wake-up. No commit waits for that, and reads go to the
//! leader first. See journal/commit-path.md.

use std::time::{Duration, Instant};

use pagestage_proto::PAGE_SIZE;

const MAX_INTERVAL: Duration = Duration::from_millis(10);

/// The interval is shorter if a batch would exceed this size, so that a follower of a fast writer stays
/// eligible as a leader. Each entry counts as at least one page.
const TARGET_BATCH_PAGES: u32 = 32;

/// When a follower applies its next batch. It reads no clock.
pub(super) struct ApplyDelay {
    last_batch_time: Instant,
    interval: Duration,
}

impl ApplyDelay {
    pub fn new(now: Instant) -> Self {
        Self {
            last_batch_time: now,
            interval: Duration::ZERO,
        }
    }

    pub fn get_next_batch_time(&self) -> Instant {
        self.last_batch_time + self.interval
    }

    pub fn record_batch(&mut self, now: Instant, entry_sizes: impl IntoIterator<Item = usize>) {
        let count_pages = |entry_bytes: usize| (entry_bytes / PAGE_SIZE).max(1) as u32;
        let page_count: u32 = entry_sizes.into_iter().map(count_pages).sum();
        let time_per_page = (now - self.last_batch_time).min(MAX_INTERVAL) / page_count.max(1);
        self.interval = (time_per_page * TARGET_BATCH_PAGES).min(MAX_INTERVAL);
        self.last_batch_time = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_interval(elapsed: Duration, entry_sizes: &[usize]) -> Duration {
        let start_time = Instant::now();
        let mut delay = ApplyDelay::new(start_time);
        delay.record_batch(start_time + elapsed, entry_sizes.iter().copied());
        delay.get_next_batch_time() - (start_time + elapsed)
    }

    #[test]
    fn interval_shrinks_with_many_or_large_entries() {
        assert_eq!(
            compute_interval(MAX_INTERVAL, &[PAGE_SIZE; 20]),
            MAX_INTERVAL
        );
        assert_eq!(compute_interval(MAX_INTERVAL, &[0; 320]), MAX_INTERVAL / 10);
        assert_eq!(
            compute_interval(Duration::from_hours(1), &[128 * PAGE_SIZE]),
            MAX_INTERVAL / 4
        );
    }
}
