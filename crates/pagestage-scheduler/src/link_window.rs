//! Sizes the window of background bytes on a node's outgoing link (I3). It reads no clock.
//!
//! The window is what the link delivers in one round trip without a queue, plus the delay that a
//! queue may add. A link that has capacity left delivers such a window early, so the measured rate
//! and the window grow. On a full link the rate is constant, and so is the queue.
//!
//! On a path with jitter, the usual round trip is far above the shortest one even without a queue.
//! The window includes that jitter, because it would otherwise shrink to its base size.

use std::time::Duration;

use crate::TICK_INTERVAL;

/// The queue may add this much, or half of the round trip if that is more.
const MIN_QUEUE_DELAY: Duration = Duration::from_micros(250);

/// The window covers this many mean deviations of the round trip. journal/isolation.md compares others.
const DEVIATION_FACTOR: u32 = 2;

/// The jitter counts up to this many shortest round trips, so that a delayed acknowledgement does not
/// open the window of a short path.
const MAX_JITTER_ROUND_TRIPS: u32 = 8;

/// Each window has these bytes in addition. Nodes that share a link would otherwise keep any
/// difference between their rates.
pub(crate) const BASE_WINDOW_BYTES: u64 = 16 << 10;

/// Each tick can lower the rate to this fraction, so that a short pause does not close the window.
const RATE_DECAY: f64 = 0.9;

/// TCP's measurements of the round trip to a peer.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct RoundTrip {
    pub minimum: Duration,
    pub mean_deviation: Duration,
}

#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct LinkWindow {
    /// In bytes per second.
    rate: f64,
}

impl LinkWindow {
    /// Records that the node has sent `byte_count` bytes in `duration`, which is not zero.
    pub fn record_sample(&mut self, byte_count: u64, duration: Duration) {
        let decay = RATE_DECAY.powf(duration.div_duration_f64(TICK_INTERVAL));
        self.rate = (byte_count as f64 / duration.as_secs_f64()).max(decay * self.rate);
    }

    /// Returns the window in bytes for peers with `round_trip`.
    pub fn compute_size(&self, round_trip: RoundTrip) -> u64 {
        let jitter = (DEVIATION_FACTOR * round_trip.mean_deviation)
            .min(MAX_JITTER_ROUND_TRIPS * round_trip.minimum);
        let delivery_time = round_trip.minimum + jitter + compute_queue_delay(round_trip.minimum);
        BASE_WINDOW_BYTES + (self.rate * delivery_time.as_secs_f64()) as u64
    }
}

fn compute_queue_delay(round_trip: Duration) -> Duration {
    MIN_QUEUE_DELAY.max(round_trip / 2)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn create_round_trip(minimum: Duration, mean_deviation: Duration) -> RoundTrip {
        RoundTrip {
            minimum,
            mean_deviation,
        }
    }

    /// Runs senders that always have data over one link for `tick_count` ticks. Returns their rates in
    /// the last tick, and the delay of its queue in seconds. Without a queue, the round trips are uniformly
    /// distributed from their minimum, so their mean is two mean deviations above it.
    fn simulate_link(
        windows: &mut [LinkWindow],
        capacity: f64,
        round_trip: RoundTrip,
        tick_count: usize,
    ) -> (Vec<f64>, f64) {
        let mean_seconds = (round_trip.minimum + 2 * round_trip.mean_deviation).as_secs_f64();
        let run_tick = |_| {
            let get_size = |window: &LinkWindow| window.compute_size(round_trip) as f64;
            let total_bytes: f64 = windows.iter().map(get_size).sum();
            let delivery_seconds = mean_seconds.max(total_bytes / capacity);
            let rates = windows.iter_mut().map(|window| {
                let rate = get_size(window) / delivery_seconds;
                window.record_sample((rate * TICK_INTERVAL.as_secs_f64()) as u64, TICK_INTERVAL);
                rate
            });
            (rates.collect(), delivery_seconds - mean_seconds)
        };
        (0..tick_count)
            .map(run_tick)
            .reduce(|_, last| last)
            .unwrap()
    }

    #[test]
    fn window_survives_a_short_pause_and_closes_after_a_long_one() {
        let compute_size_after = |pause| {
            let mut window = LinkWindow { rate: 1e9 };
            window.record_sample(0, pause);
            window.compute_size(create_round_trip(Duration::from_millis(2), Duration::ZERO))
                - BASE_WINDOW_BYTES
        };
        assert!(compute_size_after(TICK_INTERVAL) > 2_000_000);
        assert_eq!(compute_size_after(Duration::from_secs(10)), 0);
    }

    #[test]
    fn delayed_acknowledgement_does_not_open_the_window_of_a_short_path() {
        let round_trip = create_round_trip(Duration::from_micros(20), Duration::from_millis(10));
        assert!(LinkWindow { rate: 125e6 }.compute_size(round_trip) < 80_000);
    }

    proptest! {
        #[test]
        fn sender_fills_a_link_with_jitter_and_keeps_the_queue_bounded(
            capacity in 1e7..3e9,
            minimum in (50..5000u64).prop_map(Duration::from_micros),
            deviation_ratio in 0.0..4.0,
        ) {
            let round_trip = create_round_trip(minimum, minimum.mul_f64(deviation_ratio));
            let (rates, queue_seconds) = simulate_link(&mut [LinkWindow::default()], capacity, round_trip, 200);
            prop_assert!(rates[0] >= 0.99 * capacity, "{rates:?}");
            let expected_seconds = compute_queue_delay(minimum).as_secs_f64() + BASE_WINDOW_BYTES as f64 / capacity;
            prop_assert!(queue_seconds <= 1.01 * expected_seconds, "{queue_seconds}");
        }

        #[test]
        fn senders_fill_the_link_fairly_with_a_bounded_queue_from_any_state(
            initial_rates in prop::collection::vec(0.0..1e10, 1..8),
            capacity in 1e7..3e9,
            round_trip in (50..5000u64).prop_map(Duration::from_micros),
        ) {
            let mut windows = Vec::from_iter(initial_rates.into_iter().map(|rate| LinkWindow { rate }));
            let (rates, queue_seconds) = simulate_link(&mut windows, capacity, create_round_trip(round_trip, Duration::ZERO), 8000);
            let base_seconds = windows.len() as f64 * BASE_WINDOW_BYTES as f64 / capacity;
            let expected_seconds = compute_queue_delay(round_trip).as_secs_f64() + base_seconds;
            prop_assert!(queue_seconds <= 1.01 * expected_seconds, "{queue_seconds}");
            let fair_rate = capacity / rates.len() as f64;
            prop_assert!(rates.iter().all(|rate| *rate >= 0.95 * fair_rate), "{rates:?}");
        }

        #[test]
        fn idle_sender_fills_the_link_within_half_a_second(
            capacity in 1e7..3e9,
            round_trip in (50..5000u64).prop_map(Duration::from_micros),
        ) {
            let (rates, _) = simulate_link(&mut [LinkWindow::default()], capacity, create_round_trip(round_trip, Duration::ZERO), 20);
            prop_assert!(rates[0] >= 0.99 * capacity, "{rates:?}");
        }
    }
}
