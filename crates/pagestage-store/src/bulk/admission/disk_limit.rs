//! Measures the throughput at which the node's disk is throttled (R6).
//!
//! A disk with provisioned throughput adds no latency below its limit. Above it, the disk stalls all
//! requests until its token bucket has refilled. The bucket is equally full at the end of every such
//! stall, so the bytes written between two of them give the limit. See journal/scale-out.md.

use std::ops::Range;
use std::time::{Duration, Instant};

/// A paced write that takes this long has stalled.
const MIN_STALL_DURATION: Duration = Duration::from_millis(40);

/// Stalls that end further apart than this are taken to be unrelated to the rate.
const MAX_STALL_INTERVAL: Duration = Duration::from_millis(500);

/// Throughput below this fraction of the paced rate indicates an outage, and not a limit.
const MIN_LIMIT_FRACTION: f64 = 0.125;

/// The ceiling starts at this fraction of the limit, and reaches the limit after the ramp time.
const INITIAL_CEILING_FRACTION: f64 = 0.7;

/// A stall confirms the limit if the ceiling is above this fraction of it.
const CONFIRMING_CEILING_FRACTION: f64 = 0.85;

/// The limit is discarded when the ceiling passes this multiple of it without a stall.
const MAX_CEILING_FRACTION: f64 = 1.25;

/// Each confirmation doubles the ramp time within these bounds. Only time with bulk work counts.
const MIN_RAMP_TIME: Duration = Duration::from_secs(30);
const MAX_RAMP_TIME: Duration = Duration::from_secs(240);

#[derive(Debug, Clone, Copy)]
struct Limit {
    /// Bytes of paced writes per second.
    rate: f64,
    ceiling_fraction: f64,
    ramp_time: Duration,
}

impl Limit {
    fn new(rate: f64, ramp_time: Duration) -> Self {
        Self {
            rate,
            ceiling_fraction: INITIAL_CEILING_FRACTION,
            ramp_time: ramp_time.min(MAX_RAMP_TIME),
        }
    }
}

/// Derives a ceiling of the bulk rate from the durations of paced writes. It reads no clock.
#[derive(Debug, Default)]
pub(super) struct DiskLimitEstimator {
    last_stall_end: Option<Instant>,
    bytes_since_stall: u64,
    limit: Option<Limit>,
}

impl DiskLimitEstimator {
    /// Records a write of `byte_count` bytes that took `span`, while writes were paced at `paced_rate`.
    pub fn record_write(&mut self, span: Range<Instant>, byte_count: usize, paced_rate: f64) {
        self.bytes_since_stall += byte_count as u64;
        let is_same_stall = self.last_stall_end > Some(span.start);
        if span.end - span.start < MIN_STALL_DURATION || is_same_stall {
            return;
        }
        let written_bytes = std::mem::take(&mut self.bytes_since_stall) as f64;
        let measured_rate = (self.last_stall_end.replace(span.end))
            .map(|previous_end| span.end - previous_end)
            .filter(|interval| *interval <= MAX_STALL_INTERVAL)
            .map(|interval| written_bytes / interval.as_secs_f64())
            .filter(|rate| *rate >= MIN_LIMIT_FRACTION * paced_rate);
        if let Some(rate) = measured_rate {
            self.limit = Some(Limit::new(rate, MIN_RAMP_TIME));
        } else if let Some(limit) = &mut self.limit
            && limit.ceiling_fraction > CONFIRMING_CEILING_FRACTION
        {
            *limit = Limit::new(limit.rate, 2 * limit.ramp_time);
        }
        let duration = span.end - span.start;
        tracing::debug!(?duration, paced_rate, ?self.limit, "a paced write stalled");
    }

    /// Raises the ceiling for `duration` of bulk work.
    pub fn raise_ceiling(&mut self, duration: Duration) {
        self.limit.take_if(|limit| {
            limit.ceiling_fraction +=
                (1.0 - INITIAL_CEILING_FRACTION) * duration.div_duration_f64(limit.ramp_time);
            limit.ceiling_fraction > MAX_CEILING_FRACTION
        });
    }

    /// Returns the highest bulk rate in bytes per second, if the disk has a known limit.
    pub fn get_ceiling(&self) -> Option<f64> {
        self.limit.map(|limit| limit.rate * limit.ceiling_fraction)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNK_BYTES: usize = 128 << 10;
    const OFFERED_RATE: f64 = 100e6;
    const REFILL_TIME: Duration = Duration::from_millis(50);

    /// A writer that obeys the ceiling, and a disk with a token bucket.
    struct Simulation {
        estimator: DiskLimitEstimator,
        now: Instant,
        token_bytes: f64,
    }

    impl Simulation {
        fn new() -> Self {
            Self {
                estimator: DiskLimitEstimator::default(),
                now: Instant::now(),
                token_bytes: 0.0,
            }
        }

        fn get_rate(&self) -> f64 {
            self.estimator.get_ceiling().unwrap_or(OFFERED_RATE)
        }

        fn write_chunk(&mut self, duration: Duration) {
            let span = self.now..self.now + duration;
            self.now = span.end;
            (self.estimator).record_write(span, CHUNK_BYTES, self.get_rate());
        }

        /// Returns the stall count and the mean rate of `seconds` of writes.
        fn run_writes(&mut self, seconds: f64, disk_rate: f64) -> (usize, f64) {
            let end = self.now + Duration::from_secs_f64(seconds);
            let bucket_bytes = disk_rate * REFILL_TIME.as_secs_f64();
            let (mut stall_count, mut written_bytes) = (0, 0.0);
            while self.now < end {
                let interval = Duration::from_secs_f64(CHUNK_BYTES as f64 / self.get_rate());
                self.now += interval;
                self.estimator.raise_ceiling(interval);
                self.token_bytes += disk_rate * interval.as_secs_f64();
                self.token_bytes = self.token_bytes.min(bucket_bytes) - CHUNK_BYTES as f64;
                written_bytes += CHUNK_BYTES as f64;
                if self.token_bytes < 0.0 {
                    stall_count += 1;
                    self.token_bytes += bucket_bytes;
                    self.write_chunk(REFILL_TIME);
                } else {
                    self.write_chunk(Duration::ZERO);
                }
            }
            (stall_count, written_bytes / seconds)
        }
    }

    #[test]
    fn throttled_disk_rarely_stalls_and_most_of_its_rate_is_used() {
        for disk_rate in [20e6, 60e6, 85e6] {
            let mut simulation = Simulation::new();
            assert_eq!(simulation.run_writes(20.0, disk_rate).0, 2);
            let (stall_count, rate) = simulation.run_writes(1000.0, disk_rate);
            assert!((1..=8).contains(&stall_count), "{stall_count} stalls");
            assert!(rate > 0.8 * disk_rate, "{rate} of {disk_rate} bytes/s");
        }
    }

    #[test]
    fn ceiling_follows_a_lower_limit_and_ends_after_the_limit_is_removed() {
        let mut simulation = Simulation::new();
        simulation.run_writes(5.0, 60e6);
        assert_eq!(simulation.run_writes(5.0, 20e6).0, 2);
        assert!(simulation.get_rate() < 20e6);
        simulation.run_writes(60.0, 1e9);
        assert_eq!(simulation.estimator.get_ceiling(), None);
    }

    #[test]
    fn isolated_stalls_and_outages_set_no_ceiling() {
        for seconds_between_stalls in [0.002, 2.0] {
            let mut simulation = Simulation::new();
            for _ in 0..10 {
                simulation.run_writes(seconds_between_stalls, 1e9);
                simulation.write_chunk(Duration::from_millis(150));
                assert_eq!(simulation.estimator.get_ceiling(), None);
            }
        }
    }

    #[test]
    fn concurrent_writes_count_as_one_stall() {
        let (mut estimator, start) = (DiskLimitEstimator::default(), Instant::now());
        for milliseconds in [100, 101] {
            let end = start + Duration::from_millis(milliseconds);
            estimator.record_write(start..end, CHUNK_BYTES, OFFERED_RATE);
        }
        assert_eq!(estimator.get_ceiling(), None);
    }
}
