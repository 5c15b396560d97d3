//! The shared state with which a node's builds yield its CPU, disk and network to queries (R6).
//!
//! Query processes record their latencies, the service turns them into rates, and builders and
//! publishers draw on those rates. A killed process leaves nothing to recover.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use pagestage_client::bulk::NodeLimiter;
use pagestage_client::rate_control::{BulkUsage, LatencyAccumulator, LatencySamples};
use pagestage_shmem::{CacheAligned, Shared, shared_struct};
use rustix::time::{ClockId, clock_gettime};

/// Unused rate accumulates up to this many bytes, so that a tiny build never waits.
const BURST_BYTES: u64 = 2 << 20;

/// A waiter looks again after this long, because the rate may have risen.
const MAX_DELAY: Duration = Duration::from_millis(10);

shared_struct! {
    /// A token bucket. An admission needs a balance of at least zero, and may leave a debt.
    #[derive(Default)]
    pub(crate) struct RateLimiter {
        /// Bytes per second; zero is unlimited.
        rate: AtomicU64,
        /// `CLOCK_MONOTONIC` in nanoseconds at which the balance is zero.
        zero_time: AtomicU64,
        admitted_bytes: AtomicU64,
    }

    pub(crate) struct Pacing {
        /// One per [`RequestKind`].
        latencies: CacheAligned<[LatencyAccumulator; REQUEST_KIND_COUNT]>,
        /// Limits the pages that builders add to their relations and read back.
        pub builders: CacheAligned<RateLimiter>,
        /// Limits the pages that are published.
        pub publishers: CacheAligned<RateLimiter>,
    }
}

/// A class of foreground requests whose latencies are comparable.
#[derive(Clone, Copy)]
pub(crate) enum RequestKind {
    PageRead,
    LogFlush,
}

const REQUEST_KIND_COUNT: usize = 2;

impl Pacing {
    pub fn record_latency(&self, kind: RequestKind, start_time: Instant) {
        LatencySamples::record(&self.latencies[kind as usize], start_time.elapsed());
    }

    pub fn take_latencies(&self) -> [LatencySamples; REQUEST_KIND_COUNT] {
        self.latencies.each_ref().map(LatencySamples::take)
    }
}

/// A publish's reference to [`Pacing::publishers`].
pub(crate) struct PublisherLimiter(pub Shared<Pacing>);

impl NodeLimiter for PublisherLimiter {
    fn try_admit(&self, byte_count: u64) -> Result<(), Duration> {
        self.0.publishers.try_admit(byte_count)
    }

    fn get_rate(&self) -> Option<f64> {
        let rate = self.0.publishers.rate.load(Relaxed);
        (rate > 0).then_some(rate as f64)
    }
}

fn get_monotonic_nanos() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

impl RateLimiter {
    /// Admits `byte_count` bytes, or returns the time to wait before the next attempt.
    pub fn try_admit(&self, byte_count: u64) -> Result<(), Duration> {
        self.try_admit_at(byte_count, get_monotonic_nanos())
    }

    fn try_admit_at(&self, byte_count: u64, now: u64) -> Result<(), Duration> {
        let rate = self.rate.load(Relaxed);
        if rate > 0 {
            let convert_to_nanos = |byte_count| (byte_count as f64 * 1e9 / rate as f64) as u64;
            let earliest_time = now.saturating_sub(convert_to_nanos(BURST_BYTES));
            self.zero_time
                .fetch_update(Relaxed, Relaxed, |time| {
                    (time <= now).then(|| time.max(earliest_time) + convert_to_nanos(byte_count))
                })
                .map_err(|time| Duration::from_nanos(time - now).min(MAX_DELAY))?;
        }
        self.admitted_bytes.fetch_add(byte_count, Relaxed);
        Ok(())
    }

    /// Only the service calls it.
    pub fn set_rate(&self, rate: Option<f64>) {
        self.set_rate_at(rate.unwrap_or(0.0) as u64, get_monotonic_nanos());
    }

    /// Keeps the balance in bytes. A limit that is new starts with a full bucket.
    fn set_rate_at(&self, rate: u64, now: u64) {
        let old_rate = self.rate.swap(rate, Relaxed);
        self.zero_time.update(Relaxed, Relaxed, |time| {
            if old_rate == 0 || rate == 0 {
                return 0;
            }
            let debt_nanos = time.wrapping_sub(now) as i64 as f64;
            now.saturating_add_signed((debt_nanos * old_rate as f64 / rate as f64) as i64)
        });
    }

    /// Returns the usage since the last call.
    pub fn take_usage(&self) -> BulkUsage {
        let byte_count = self.admitted_bytes.swap(0, Relaxed);
        BulkUsage {
            is_active: byte_count > 0 || self.zero_time.load(Relaxed) > get_monotonic_nanos(),
            byte_count,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: u64 = 1_000_000;

    #[test]
    fn limiter_admits_a_burst_and_repays_debt_at_the_current_rate() {
        let limiter = RateLimiter::default();
        let now = 60_000 * MILLISECOND;
        assert_eq!(limiter.try_admit_at(1 << 30, now), Ok(()));

        limiter.set_rate_at(1_000_000, now);
        assert_eq!(limiter.try_admit_at(BURST_BYTES, now), Ok(()));
        assert_eq!(limiter.try_admit_at(8000, now), Ok(()));
        assert_eq!(limiter.try_admit_at(1, now), Err(Duration::from_millis(8)));

        limiter.set_rate_at(4_000_000, now);
        assert_eq!(limiter.try_admit_at(1, now), Err(Duration::from_millis(2)));
        assert_eq!(limiter.try_admit_at(1 << 30, now + 2 * MILLISECOND), Ok(()));
        assert_eq!(
            limiter.try_admit_at(1, now + 2 * MILLISECOND),
            Err(MAX_DELAY)
        );

        limiter.set_rate_at(0, now);
        assert_eq!(limiter.try_admit_at(1, now), Ok(()));
        assert_eq!(
            limiter.take_usage().byte_count,
            (2 << 30) + BURST_BYTES + 8001
        );
        assert!(!limiter.take_usage().is_active);
    }
}
