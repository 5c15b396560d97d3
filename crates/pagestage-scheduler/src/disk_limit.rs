//! Keeps the rate below the limit of a throttled disk.
//!
//! Such a disk adds no latency below its limit, and above it stalls all requests until its token
//! bucket has refilled. It does so however short its queue is, so no window prevents that.
//! The bucket is equally full at the end of each stall, so the bytes between two give the limit.

use std::ops::Range;
use std::time::{Duration, Instant};

use crate::TICK_INTERVAL;

/// Two writes of this duration that end within the interval measure the limit.
const MIN_STALL_DURATION: Duration = Duration::from_millis(40);
const MAX_STALL_INTERVAL: Duration = Duration::from_millis(500);

/// The ceiling starts at this fraction of the limit, and reaches the limit after this much work.
const INITIAL_CEILING_FRACTION: f64 = 0.7;
const RAMP_TIME: Duration = Duration::from_secs(60);

/// The same until a second measurement agrees within the tolerance. Stalls can have other causes.
const UNCONFIRMED_RAMP_TIME: Duration = Duration::from_secs(8);
const CONFIRMATION_TOLERANCE: f64 = 0.3;

/// It reads no clock.
#[derive(Debug, Default)]
pub(crate) struct DiskLimit {
    /// The end of the last stall, and the bytes written since.
    last_stall: Option<(Instant, u64)>,
    /// The limit in bytes per second, and its ramp time.
    limit: Option<(f64, Duration)>,
    /// Since the limit was measured.
    work_time: Duration,
}

impl DiskLimit {
    /// Records a write of `byte_count` bytes that took `span`. Throughput below `min_rate`
    /// indicates an outage, and not a limit.
    pub fn record_write(&mut self, span: Range<Instant>, byte_count: usize, min_rate: f64) {
        if let Some((_, written_bytes)) = &mut self.last_stall {
            *written_bytes += byte_count as u64;
        }
        // Concurrent writes report the same stall.
        let start = (self.last_stall).map_or(span.start, |(end, _)| end.max(span.start));
        if span.end - start >= MIN_STALL_DURATION
            && let Some((last_end, written_bytes)) = self.last_stall.replace((span.end, 0))
            && span.end - last_end <= MAX_STALL_INTERVAL
            && let limit = written_bytes as f64 / (span.end - last_end).as_secs_f64()
            && limit >= min_rate
        {
            let agrees = |(last, _): (f64, _)| (limit / last - 1.0).abs() < CONFIRMATION_TOLERANCE;
            let ramp_time = match self.limit.is_some_and(agrees) {
                true => RAMP_TIME,
                false => UNCONFIRMED_RAMP_TIME,
            };
            (self.limit, self.work_time) = (Some((limit, ramp_time)), Duration::ZERO);
        }
    }

    /// Processes one tick, and returns the ceiling of the rate. Past the limit it rises ever faster.
    pub fn advance(&mut self, has_work: bool) -> Option<f64> {
        let (limit, ramp_time) = self.limit?;
        self.work_time += TICK_INTERVAL * has_work.into();
        let age = self.work_time.div_duration_f64(ramp_time);
        Some(limit * (INITIAL_CEILING_FRACTION + (1.0 - INITIAL_CEILING_FRACTION) * age.powi(4)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each write has 10 MB, and the least limit is 25 MB/s.
    fn record_writes(spans_millis: &[(u64, u64)]) -> DiskLimit {
        let (mut limit, start) = (DiskLimit::default(), Instant::now());
        let to_time = |millis| start + Duration::from_millis(millis);
        for (start, end) in spans_millis {
            limit.record_write(to_time(*start)..to_time(*end), 10_000_000, 25e6);
        }
        limit
    }

    #[test]
    fn only_separate_stalls_in_quick_succession_set_a_ceiling() {
        for (spans, expected) in [
            (&[(0, 100), (150, 151), (200, 300)][..], Some(70e6)),
            (&[(0, 100), (1, 101)], None),
            (&[(0, 100), (150, 151), (600, 700)], None),
            (&[(0, 100), (110, 590)], None),
        ] {
            assert_eq!(
                record_writes(spans).advance(false).map(f64::round),
                expected
            );
        }
    }

    #[test]
    fn ceiling_reaches_a_confirmed_limit_later() {
        let spans = [(0, 100), (150, 151), (200, 300), (350, 351), (400, 500)];
        for (span_count, ramp_time) in [(3, UNCONFIRMED_RAMP_TIME), (5, RAMP_TIME)] {
            let mut limit = record_writes(&spans[..span_count]);
            let tick_count = ramp_time.div_duration_f64(TICK_INTERVAL) as usize;
            let mut advance_ramp = |has_work| {
                let ceiling = (0..tick_count).flat_map(|_| limit.advance(has_work)).last();
                (ceiling.unwrap() / 1e6).round()
            };
            assert_eq!(
                [false, true, true].map(&mut advance_ramp),
                [70.0, 100.0, 550.0]
            );
        }
    }
}
