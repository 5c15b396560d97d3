//! Sizes a process's read-ahead from the bandwidth-delay product.
//!
//! More requests in flight make a scan no faster. They queue on the link, where the reads and
//! commits of other processes wait behind them (journal/postgres-misses.md).

use std::time::{Duration, Instant};

use crate::read_ahead::MAX_REQUEST_BLOCKS;

/// The window holds what the process reads in two round trips and this time, which covers the
/// store's service time and jitter.
const SLACK: Duration = Duration::from_millis(8);
const MIN_DEPTH: u32 = 2;
const INITIAL_DEPTH: u32 = 8;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(40);
/// A longer sample includes a pause of the reader.
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// Estimates the `depth` for [`crate::ReadAhead::plan_prefetches`]. It reads no clock.
///
/// While round trips limit the rate, the rate rises with the window and the window with the rate.
/// Once the link or the reader limits it, the window stays.
pub struct ReadWindow {
    depth: u32,
    /// The start of the current sample, and the blocks read since.
    sample: Option<(Instant, u32)>,
}

impl Default for ReadWindow {
    fn default() -> Self {
        Self {
            depth: INITIAL_DEPTH,
            sample: None,
        }
    }
}

impl ReadWindow {
    /// Records a read of `block_count` blocks, and returns the number of requests to keep in flight.
    pub fn record_read(
        &mut self,
        now: Instant,
        block_count: u32,
        get_round_trip: impl FnOnce() -> Duration,
    ) -> u32 {
        let (start_time, total_count) = self.sample.get_or_insert((now, 0));
        *total_count = total_count.saturating_add(block_count);
        let elapsed = now - *start_time;
        if elapsed >= SAMPLE_INTERVAL {
            let window_time = 2 * get_round_trip() + SLACK;
            let window_blocks = f64::from(*total_count) * window_time.div_duration_f64(elapsed);
            let depth = (window_blocks as u32).div_ceil(MAX_REQUEST_BLOCKS);
            self.depth = match elapsed > MAX_SAMPLE_INTERVAL {
                true => INITIAL_DEPTH,
                // One stall must not empty the window.
                false => depth.max(self.depth * 3 / 4).max(MIN_DEPTH),
            };
            self.sample = Some((now, 0));
        }
        self.depth
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the depth after a scan over a link with this round trip and rate.
    fn simulate_scan(round_trip: Duration, requests_per_second: u32) -> u32 {
        let (mut window, mut now) = (ReadWindow::default(), Instant::now());
        (0..20_000).fold(INITIAL_DEPTH, |depth, _| {
            now += (round_trip / depth).max(Duration::from_secs(1) / requests_per_second);
            window.record_read(now, MAX_REQUEST_BLOCKS, || round_trip)
        })
    }

    #[test]
    fn window_settles_at_the_bandwidth_delay_product_with_slack() {
        for (round_trip_ms, requests_per_second, expected) in [
            (2, 2000, 24),
            (2, 500, 6),
            (2, 10, MIN_DEPTH),
            (46, 1000, 100),
        ] {
            let depth = simulate_scan(Duration::from_millis(round_trip_ms), requests_per_second);
            assert!(
                depth.abs_diff(expected) <= 1,
                "{depth}, expected {expected}"
            );
        }
    }
}
