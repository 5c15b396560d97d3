//! Finds the highest bulk rate at which one kind of foreground request keeps its p99 (R6).
//!
//! The controller learns the p99 while no bulk traffic runs, and derives a latency threshold from
//! it. Under bulk traffic it raises the rate while fewer than 1% of the requests exceed the
//! threshold, and lowers it while more do. It counts ticks and reads no clock.

use std::collections::VecDeque;
use std::time::Duration;

use super::histogram::Histogram;
use super::{BulkConfig, TICK_INTERVAL};

const TICKS_PER_SECOND: u32 = 1000 / TICK_INTERVAL.as_millis() as u32;

/// With fewer requests than this in the last second, the node is idle and bulk is unlimited.
const MIN_REQUESTS_PER_SECOND: u32 = 10;

/// The baseline is the median p99 of this many windows, so that a stall does not raise it.
const BASELINE_WINDOW_COUNT: usize = 31;

/// A window ends when it has this many samples and ticks, or after `MAX_WINDOW_TICKS`.
const MIN_WINDOW_SAMPLES: u32 = 100;
const MIN_BASELINE_WINDOW_TICKS: u32 = TICKS_PER_SECOND / 2;
const MAX_WINDOW_TICKS: u32 = TICKS_PER_SECOND / 2;

/// Rate at the start of the first publish. Later ones start where the last one ended.
const INITIAL_RATE: f64 = (128 << 20) as f64;

const TARGET_SLOW_FRACTION: f64 = 0.01;

/// Change of the rate's logarithm after a window without a slow request.
const GAIN: f64 = 0.05;
/// Bound on one decrease, so that a single stall with another cause costs little.
const MAX_DECREASE: f64 = 0.25;

/// The rate grows only up to this multiple of what the builds use, so that a decrease has effect.
const MAX_UNUSED_RATE_FACTOR: f64 = 1.5;

/// The bulk traffic during a tick.
#[derive(Debug, Clone, Copy)]
pub(super) struct BulkLoad {
    pub is_active: bool,
    /// Moving average of the granted rate.
    pub bytes_per_second: f64,
}

/// Accumulates the samples of consecutive ticks.
#[derive(Default)]
struct Window {
    samples: Histogram,
    tick_count: u32,
}

impl Window {
    /// Adds one tick, and returns the samples if that ends a window that has any.
    fn add_tick(&mut self, samples: &Histogram, min_tick_count: u32) -> Option<Histogram> {
        self.samples.add_samples(samples);
        self.tick_count += 1;
        let min_sample_count = match self.tick_count {
            MAX_WINDOW_TICKS.. => 1,
            _ => MIN_WINDOW_SAMPLES,
        };
        (self.tick_count >= min_tick_count && self.samples.count_samples() >= min_sample_count)
            .then(|| std::mem::take(self).samples)
    }
}

pub(super) struct RateController {
    min_rate: f64,
    latency_ratio: f64,
    latency_slack: Duration,
    /// Request count of each tick of the last second.
    request_counts: VecDeque<u32>,
    baseline_window: Window,
    baseline_p99s: VecDeque<Duration>,
    /// `None` until a baseline window has ended.
    threshold: Option<Duration>,
    control_window: Window,
    rate: f64,
}

impl RateController {
    pub fn new(config: &BulkConfig) -> Self {
        let min_rate = config.min_rate.0 as f64;
        Self {
            min_rate,
            latency_ratio: config.latency_ratio,
            latency_slack: config.latency_slack,
            request_counts: VecDeque::from([0; TICKS_PER_SECOND as usize]),
            baseline_window: Window::default(),
            baseline_p99s: VecDeque::new(),
            threshold: None,
            control_window: Window::default(),
            rate: INITIAL_RATE.max(min_rate),
        }
    }

    /// Processes the latencies of one tick, and returns the rate in bytes per second, or `None` if
    /// there are no foreground requests to protect.
    pub fn advance(&mut self, samples: &Histogram, load: BulkLoad) -> Option<f64> {
        self.request_counts.pop_front();
        self.request_counts.push_back(samples.count_samples());
        if self.request_counts.iter().sum::<u32>() < MIN_REQUESTS_PER_SECOND {
            return None;
        }
        // Near the floor, bulk traffic is not the cause of the latency. Learning there keeps a
        // change of the foreground workload from holding a long publish at the floor.
        if !load.is_active || self.threshold.is_none() || self.rate < 2.0 * self.min_rate {
            self.update_baseline(samples);
        }
        let Some(threshold) = self.threshold else {
            return Some(self.min_rate);
        };
        if load.is_active {
            self.adjust_rate(samples, threshold, load);
        }
        Some(self.rate)
    }

    fn update_baseline(&mut self, samples: &Histogram) {
        let Some(window) = (self.baseline_window).add_tick(samples, MIN_BASELINE_WINDOW_TICKS)
        else {
            return;
        };
        self.baseline_p99s.push_front(window.compute_p99());
        self.baseline_p99s.truncate(BASELINE_WINDOW_COUNT);
        let mut p99s = Vec::from(self.baseline_p99s.clone());
        let baseline = *p99s.select_nth_unstable(self.baseline_p99s.len() / 2).1;
        self.threshold =
            Some((baseline.mul_f64(self.latency_ratio)).max(baseline + self.latency_slack));
    }

    fn adjust_rate(&mut self, samples: &Histogram, threshold: Duration, load: BulkLoad) {
        let Some(window) = self.control_window.add_tick(samples, 1) else {
            return;
        };
        let slow_fraction =
            f64::from(window.count_samples_above(threshold)) / f64::from(window.count_samples());
        let step = (GAIN * (1.0 - slow_fraction / TARGET_SLOW_FRACTION)).max(-MAX_DECREASE);
        if step < 0.0 || self.rate < MAX_UNUSED_RATE_FACTOR * load.bytes_per_second {
            self.rate = (self.rate * step.exp()).max(self.min_rate);
        }
        tracing::trace!(
            ?threshold,
            slow_fraction,
            rate = self.rate,
            "adjusted the credit rate"
        );
    }
}

#[cfg(test)]
mod tests {
    use super::super::histogram::AtomicHistogram;
    use super::*;

    const MIB: f64 = (1 << 20) as f64;

    /// Simulates `seconds` of 8,000 requests per second. Builds, if active, use the whole rate.
    /// `get_tail_latency` maps the bulk rate to the latency of the slowest 2% of requests.
    fn simulate_load(
        controller: &mut RateController,
        seconds: u32,
        is_active: bool,
        get_tail_latency: impl Fn(f64) -> Duration,
    ) -> f64 {
        let mut rate = controller.rate;
        for _ in 0..seconds * TICKS_PER_SECOND {
            let bytes_per_second = if is_active { rate } else { 0.0 };
            let samples = AtomicHistogram::default();
            (0..196).for_each(|_| samples.record(Duration::from_micros(100)));
            (0..4).for_each(|_| samples.record(get_tail_latency(bytes_per_second)));
            let load = BulkLoad {
                is_active,
                bytes_per_second,
            };
            rate = controller.advance(&samples.take(), load).unwrap();
        }
        rate
    }

    /// 2 ms without bulk traffic; reaches the default ratio of 1.3 at `limit_rate`.
    fn create_latency_model(limit_rate: f64) -> impl Fn(f64) -> Duration {
        move |rate| Duration::from_millis(2).mul_f64(1.0 + 0.3 * rate / limit_rate)
    }

    #[test]
    fn idle_node_has_no_limit() {
        let mut controller = RateController::new(&BulkConfig::default());
        simulate_load(&mut controller, 2, true, create_latency_model(MIB));
        let load = BulkLoad {
            is_active: true,
            bytes_per_second: MIB,
        };
        let rates = (0..TICKS_PER_SECOND).map(|_| controller.advance(&Histogram::default(), load));
        assert_eq!(rates.last(), Some(None));
    }

    #[test]
    fn rate_converges_to_the_latency_bound_from_both_sides() {
        for limit_rate in [40.0 * MIB, 900.0 * MIB] {
            let mut controller = RateController::new(&BulkConfig::default());
            simulate_load(&mut controller, 5, false, create_latency_model(limit_rate));
            let rate = simulate_load(&mut controller, 3, true, create_latency_model(limit_rate));
            assert!((0.7..1.3).contains(&(rate / limit_rate)), "{rate}");
        }
    }

    #[test]
    fn rate_stops_at_the_floor_and_recovers_after_a_workload_change() {
        let mut controller = RateController::new(&BulkConfig::default());
        simulate_load(&mut controller, 20, false, |_| Duration::from_millis(2));
        let get_new_latency = |_| Duration::from_millis(20);
        assert_eq!(
            simulate_load(&mut controller, 3, true, get_new_latency),
            8.0 * MIB
        );
        assert!(simulate_load(&mut controller, 12, true, get_new_latency) > 500.0 * MIB);
    }

    #[test]
    fn baseline_is_learned_when_requests_start_during_a_publish() {
        let mut controller = RateController::new(&BulkConfig::default());
        let rate = simulate_load(&mut controller, 5, true, create_latency_model(400.0 * MIB));
        assert!((280.0 * MIB..520.0 * MIB).contains(&rate), "{rate}");
    }
}
