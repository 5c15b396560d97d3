//! The shared state with which a node's builds yield its CPU, disk and network to queries (R6).
//!
//! Query processes record their latencies, the service turns them into rates, and builders and
//! publishers draw on those rates. A killed process leaves nothing to recover.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use pagestage_client::bulk::NodeLimiter;
use pagestage_client::rate_control::{
    BulkUsage, CONGESTION_POLL_INTERVAL, CongestionThresholds, LatencyAccumulator, LatencySamples,
    is_congested, wait_while_congested,
};
use pagestage_shmem::{CacheAligned, Shared, shared_struct};
use rustix::time::{ClockId, clock_gettime};

/// Unused rate accumulates up to this many bytes, so that a tiny build never waits.
const BURST_BYTES: u64 = 2 << 20;

/// A waiter looks again after this long, because the rate may have risen.
const MAX_DELAY: Duration = Duration::from_millis(10);

/// Builders can postpone this much of their rate during congestion, and use it afterwards.
const BUILDER_BURST_NANOS: u64 = 200_000_000;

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
        /// The requests in progress, and those that killed processes did not end.
        request_count: CacheAligned<AtomicU32>,
        pub congestion_thresholds: CacheAligned<CongestionThresholds>,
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

/// A foreground request in progress.
pub(crate) struct RequestTimer<'a> {
    pacing: &'a Pacing,
    start_time: Instant,
}

impl RequestTimer<'_> {
    pub fn record_latency(self, kind: RequestKind) {
        LatencySamples::record(
            &self.pacing.latencies[kind as usize],
            self.start_time.elapsed(),
        );
    }
}

impl Drop for RequestTimer<'_> {
    fn drop(&mut self) {
        self.pacing.request_count.fetch_sub(1, Relaxed);
    }
}

impl Pacing {
    pub fn begin_request(&self) -> RequestTimer<'_> {
        self.request_count.fetch_add(1, Relaxed);
        RequestTimer {
            pacing: self,
            start_time: Instant::now(),
        }
    }

    pub fn count_requests(&self) -> u32 {
        self.request_count.load(Relaxed)
    }

    pub fn is_congested(&self, urgency: f64) -> bool {
        is_congested(&self.congestion_thresholds, self.count_requests(), urgency)
    }

    /// Admits `byte_count` bytes of a builder, or returns the time to wait before the next attempt.
    pub fn try_admit_builder(&self, byte_count: u64) -> Result<(), Duration> {
        self.try_admit_builder_at(byte_count, get_monotonic_nanos())
    }

    /// Congestion never lowers the builders' throughput: they wait for its end only while their
    /// unused rate still accumulates.
    fn try_admit_builder_at(&self, byte_count: u64, now: u64) -> Result<(), Duration> {
        // The balance at the start of a pause is used at once, before the baseline is measured.
        let urgency = self.builders.compute_fill(BUILDER_BURST_NANOS, now);
        if (0.0..1.0).contains(&urgency) && self.is_congested(urgency) {
            return Err(CONGESTION_POLL_INTERVAL);
        }
        self.builders
            .try_admit_at(byte_count, BUILDER_BURST_NANOS, now)
    }

    /// Delays a step of a publish. The caller must hold no lock that a query needs.
    pub fn yield_to_queries(&self) {
        wait_while_congested(&self.congestion_thresholds, None, || self.count_requests());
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
        self.0.publishers.get_rate()
    }

    fn yield_to_queries(&self) {
        self.0.yield_to_queries();
    }
}

fn get_monotonic_nanos() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

fn convert_to_nanos(byte_count: u64, rate: u64) -> u64 {
    (byte_count as f64 * 1e9 / rate as f64) as u64
}

fn compute_burst_nanos(rate: u64, min_burst_nanos: u64) -> u64 {
    convert_to_nanos(BURST_BYTES, rate).max(min_burst_nanos)
}

impl RateLimiter {
    pub fn get_rate(&self) -> Option<f64> {
        let rate = self.rate.load(Relaxed);
        (rate > 0).then_some(rate as f64)
    }

    /// Admits `byte_count` bytes, or returns the time to wait before the next attempt.
    pub fn try_admit(&self, byte_count: u64) -> Result<(), Duration> {
        self.try_admit_at(byte_count, 0, get_monotonic_nanos())
    }

    /// Returns the balance as a fraction of what the rate adds in `period_nanos`, or 1 without a rate.
    fn compute_fill(&self, period_nanos: u64, now: u64) -> f64 {
        let balance_nanos = now.wrapping_sub(self.zero_time.load(Relaxed)) as i64;
        match self.rate.load(Relaxed) {
            0 => 1.0,
            _ => balance_nanos as f64 / period_nanos as f64,
        }
    }

    fn try_admit_at(
        &self,
        byte_count: u64,
        min_burst_nanos: u64,
        now: u64,
    ) -> Result<(), Duration> {
        let rate = self.rate.load(Relaxed);
        if rate > 0 {
            let earliest_time = now.saturating_sub(compute_burst_nanos(rate, min_burst_nanos));
            self.zero_time
                .fetch_update(Relaxed, Relaxed, |time| {
                    (time <= now)
                        .then(|| time.max(earliest_time) + convert_to_nanos(byte_count, rate))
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
    fn congestion_postpones_builders_only_until_their_bucket_is_full() {
        let pacing = Pacing {
            latencies: CacheAligned(std::array::from_fn(|_| {
                LatencySamples::create_accumulator()
            })),
            request_count: Default::default(),
            congestion_thresholds: CacheAligned([1.into(), 1.into()]),
            builders: Default::default(),
            publishers: Default::default(),
        };
        let start = 60_000 * MILLISECOND;
        pacing.builders.set_rate_at(100_000_000, start);
        let admit_at = |byte_count, elapsed_ms| {
            pacing.try_admit_builder_at(byte_count, start + elapsed_ms * MILLISECOND)
        };
        let timer = pacing.begin_request();
        assert_eq!(admit_at(20_000_000, 0), Ok(()));
        assert_eq!(admit_at(1, 199), Err(CONGESTION_POLL_INTERVAL));
        assert_eq!(admit_at(1_000_000, 200), Ok(()));
        assert_eq!(admit_at(1, 200), Err(CONGESTION_POLL_INTERVAL));

        drop(timer);
        assert_eq!(admit_at(19_000_000, 200), Ok(()));
        assert_eq!(admit_at(500_000, 200), Ok(()));
        assert_eq!(admit_at(1, 200), Err(Duration::from_millis(5)));
    }

    #[test]
    fn limiter_admits_a_burst_and_repays_debt_at_the_current_rate() {
        let limiter = RateLimiter::default();
        let now = 60_000 * MILLISECOND;
        assert_eq!(limiter.try_admit_at(1 << 30, 0, now), Ok(()));

        limiter.set_rate_at(1_000_000, now);
        assert_eq!(limiter.try_admit_at(BURST_BYTES, 0, now), Ok(()));
        assert_eq!(limiter.try_admit_at(8000, 0, now), Ok(()));
        assert_eq!(
            limiter.try_admit_at(1, 0, now),
            Err(Duration::from_millis(8))
        );

        limiter.set_rate_at(4_000_000, now);
        assert_eq!(
            limiter.try_admit_at(1, 0, now),
            Err(Duration::from_millis(2))
        );
        assert_eq!(
            limiter.try_admit_at(1 << 30, 0, now + 2 * MILLISECOND),
            Ok(())
        );
        assert_eq!(
            limiter.try_admit_at(1, 0, now + 2 * MILLISECOND),
            Err(MAX_DELAY)
        );

        limiter.set_rate_at(0, now);
        assert_eq!(limiter.try_admit_at(1, 0, now), Ok(()));
        assert_eq!(
            limiter.take_usage().byte_count,
            (2 << 30) + BURST_BYTES + 8001
        );
        assert!(!limiter.take_usage().is_active);
    }
}
