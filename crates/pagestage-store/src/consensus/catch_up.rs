//! Slows a database's writer so that a replica that is catching up outruns it (R7).
//!
//! Each byte that the replica receives, by snapshot or from the log, lets the writer append half a
//! byte. A backlog therefore ends after twice its size has been sent. See journal/catch-up.md.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// The writer may append the replica's progress divided by this.
const PROGRESS_DIVISOR: u64 = 2;

/// The writer may always append this many bytes per second, so that a slow replica stalls no commit.
const MIN_WRITE_RATE: f64 = (8 << 20) as f64;

/// A replica without progress for this long is stopped or full, and no longer slows the writer.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);

/// A token bucket of bytes that the writer may append.
struct Bucket {
    /// Negative after an append that exceeded it.
    balance_bytes: f64,
    /// Recent refills at [`MIN_WRITE_RATE`]. They are deducted from the replica's progress, so that
    /// the limit is the higher of the two rates and not their sum.
    min_rate_bytes: f64,
    admitted_bytes: u64,
    refill_time: Instant,
    /// The writer is not limited from this time on.
    end_time: Instant,
}

pub(crate) struct WriteThrottle {
    burst_bytes: f64,
    bucket: Mutex<Bucket>,
    refilled: Condvar,
}

impl WriteThrottle {
    pub(super) fn new(burst_bytes: u64) -> Self {
        let now = Instant::now();
        Self {
            burst_bytes: burst_bytes as f64,
            bucket: Mutex::new(Bucket {
                balance_bytes: burst_bytes as f64,
                min_rate_bytes: 0.0,
                admitted_bytes: 0,
                refill_time: now,
                end_time: now,
            }),
            refilled: Condvar::new(),
        }
    }

    fn refill_bucket(&self, bucket: &mut Bucket, byte_count: u64, now: Instant) {
        let elapsed = now.saturating_duration_since(bucket.refill_time);
        bucket.refill_time = now;
        if now >= bucket.end_time {
            (bucket.balance_bytes, bucket.min_rate_bytes) = (self.burst_bytes, 0.0);
            return;
        }
        let free_bytes = self.burst_bytes - bucket.balance_bytes;
        let elapsed_bytes = free_bytes.min(elapsed.as_secs_f64() * MIN_WRITE_RATE);
        let surplus_bytes = byte_count as f64 - bucket.min_rate_bytes - elapsed_bytes;
        bucket.balance_bytes += free_bytes.min(elapsed_bytes + surplus_bytes.max(0.0));
        bucket.min_rate_bytes =
            (-surplus_bytes).clamp(0.0, PROGRESS_TIMEOUT.as_secs_f64() * MIN_WRITE_RATE);
    }

    /// Records that a replica that is catching up has received `byte_count` more bytes.
    pub(super) fn record_progress(&self, byte_count: u64) {
        let (mut bucket, now) = (self.bucket.lock(), Instant::now());
        self.refill_bucket(&mut bucket, byte_count / PROGRESS_DIVISOR, now);
        bucket.end_time = now + PROGRESS_TIMEOUT;
        self.refilled.notify_all();
    }

    /// Ends the limit until the next progress.
    pub(super) fn deactivate(&self) {
        self.bucket.lock().end_time = Instant::now();
        self.refilled.notify_all();
    }

    /// Returns the progress that would have permitted every append so far. A snapshot that keeps up
    /// with the growth of this value does not slow the writer.
    pub(super) fn get_required_progress(&self) -> u64 {
        self.bucket.lock().admitted_bytes * PROGRESS_DIVISOR
    }

    /// Takes `byte_count` from the bucket, or returns how long it remains empty without progress.
    fn try_take_bytes(
        &self,
        bucket: &mut Bucket,
        byte_count: usize,
        now: Instant,
    ) -> Result<(), Duration> {
        self.refill_bucket(bucket, 0, now);
        if bucket.balance_bytes < 0.0 {
            let seconds = -bucket.balance_bytes / MIN_WRITE_RATE;
            return Err(Duration::from_secs_f64(seconds));
        }
        bucket.balance_bytes -= byte_count as f64;
        bucket.admitted_bytes += byte_count as u64;
        Ok(())
    }

    /// Waits until the writer may append `byte_count` bytes. That takes at most the time for its
    /// previous append at [`MIN_WRITE_RATE`].
    pub(crate) fn admit_append(&self, byte_count: usize) {
        let mut bucket = self.bucket.lock();
        while let Err(delay) = self.try_take_bytes(&mut bucket, byte_count, Instant::now()) {
            self.refilled.wait_for(&mut bucket, delay);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    /// Returns how many of 100 appends of 1 MiB pass without waiting at the time that `get_time` gives.
    fn count_admitted_appends(throttle: &WriteThrottle, get_time: fn(&Bucket) -> Instant) -> usize {
        let mut bucket = throttle.bucket.lock();
        let now = get_time(&bucket);
        (0..100)
            .take_while(|_| throttle.try_take_bytes(&mut bucket, MIB, now).is_ok())
            .count()
    }

    #[test]
    fn writer_is_limited_only_while_a_replica_makes_progress() {
        let throttle = WriteThrottle::new(32 * MIB as u64);
        let count_at = |get_time| count_admitted_appends(&throttle, get_time);
        assert_eq!(count_at(|bucket| bucket.refill_time), 100);
        throttle.record_progress(1);
        assert_eq!(count_at(|bucket| bucket.refill_time), 33);
        let after_half_second = |bucket: &Bucket| bucket.refill_time + Duration::from_millis(500);
        assert_eq!(count_at(after_half_second), 4);
        assert_eq!(count_at(|bucket| bucket.end_time), 100);
    }

    #[test]
    fn limit_is_the_higher_of_the_minimum_rate_and_the_progress() {
        for (refill_mib, expected_count) in [(0, 4), (3, 4), (10, 10)] {
            let throttle = WriteThrottle::new(32 * MIB as u64);
            throttle.record_progress(1);
            count_admitted_appends(&throttle, |bucket| bucket.refill_time);
            let mut bucket = throttle.bucket.lock();
            let now = bucket.refill_time + Duration::from_millis(500);
            throttle.refill_bucket(&mut bucket, 0, now);
            throttle.refill_bucket(&mut bucket, refill_mib * MIB as u64, now);
            drop(bucket);
            let append_count = count_admitted_appends(&throttle, |bucket| bucket.refill_time);
            assert_eq!(append_count, expected_count);
        }
    }
}
