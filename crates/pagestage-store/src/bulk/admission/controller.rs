//! Finds the highest bulk rate at which one kind of foreground request keeps its p99 (R6).
//!
//! The controller works on the p99 of short windows. Their median without bulk traffic is the
//! baseline. Under bulk traffic, each window moves the rate towards the point where the p99 is the
//! allowed multiple of the baseline.
//!
//! Latency also rises for other reasons, such as cold reads of an index that was just committed. So
//! when the rate has halved, a probe holds it at the floor and measures the baseline again. If the
//! latency stays high, bulk traffic was not the cause and gets its rate back.
//!
//! The controller counts ticks and reads no clock.

use std::collections::VecDeque;
use std::time::Duration;

use super::histogram::Histogram;
use super::{BulkConfig, TICK_INTERVAL};

const TICKS_PER_SECOND: u32 = 1000 / TICK_INTERVAL.as_millis() as u32;

/// With fewer requests than this in the last second, the node is idle and bulk is unlimited.
const MIN_REQUESTS_PER_SECOND: u32 = 10;

/// A window ends when it has both minimums, or any sample after `MAX_WINDOW_TICKS`.
const MIN_WINDOW_SAMPLES: u32 = 100;
const MIN_WINDOW_TICKS: u32 = TICKS_PER_SECOND / 10;
const MAX_WINDOW_TICKS: u32 = TICKS_PER_SECOND / 5;

/// Windows that the baseline spans: a minute or more, so that it predates a short build.
const BASELINE_WINDOW_COUNT: usize = 600;

/// Windows that a probe measures, after one in which the granted extents drain.
const PROBE_WINDOW_COUNT: usize = 3;
/// Ticks for which the result of a probe applies.
const PROBE_LIFETIME_TICKS: u32 = 10 * TICKS_PER_SECOND;

/// Rate at the start of the first publish. Later ones start where the last one ended.
const INITIAL_RATE: f64 = (256 << 20) as f64;

/// A window multiplies the rate by (threshold / p99) to this power.
const GAIN: f64 = 0.4;
/// Bound on that factor. It is the same in both directions, so that noise causes no drift.
const MAX_RATE_FACTOR: f64 = 1.15;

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
    has_bulk_traffic: bool,
}

impl Window {
    /// Adds one tick, and returns the window if that ends it.
    fn add_tick(&mut self, samples: &Histogram, load: BulkLoad) -> Option<Self> {
        self.samples.add_samples(samples);
        self.tick_count += 1;
        self.has_bulk_traffic |= load.is_active;
        let is_complete = match self.tick_count {
            ..MIN_WINDOW_TICKS => false,
            MAX_WINDOW_TICKS.. => self.samples.count_samples() > 0,
            _ => self.samples.count_samples() >= MIN_WINDOW_SAMPLES,
        };
        is_complete.then(|| std::mem::take(self))
    }
}

fn compute_median<'a>(latencies: impl IntoIterator<Item = &'a Duration>) -> Option<Duration> {
    let mut latencies = Vec::from_iter(latencies.into_iter().copied());
    latencies.sort_unstable();
    latencies.get(latencies.len() / 2).copied()
}

pub(super) struct RateController {
    min_rate: f64,
    latency_ratio: f64,
    latency_slack: Duration,
    /// Request count of each tick of the last second.
    request_counts: VecDeque<u32>,
    window: Window,
    /// The p99 of recent windows without bulk traffic.
    baseline_p99s: VecDeque<Duration>,
    /// The p99 of each window of the running probe.
    probe_p99s: Option<Vec<Duration>>,
    /// The baseline that the last probe measured, and the ticks until it expires.
    probe_result: Option<(Duration, u32)>,
    rate: f64,
    /// The highest rate since the last probe.
    peak_rate: f64,
}

impl RateController {
    pub fn new(config: &BulkConfig) -> Self {
        let min_rate = config.min_rate.0 as f64;
        let rate = INITIAL_RATE.max(min_rate);
        Self {
            min_rate,
            latency_ratio: config.latency_ratio,
            latency_slack: config.latency_slack,
            request_counts: VecDeque::from([0; TICKS_PER_SECOND as usize]),
            window: Window::default(),
            baseline_p99s: VecDeque::new(),
            probe_p99s: None,
            probe_result: None,
            rate,
            peak_rate: rate,
        }
    }

    /// Processes the latencies of one tick, and returns the rate in bytes per second, or `None` if
    /// there are no foreground requests to protect.
    pub fn advance(&mut self, samples: &Histogram, load: BulkLoad) -> Option<f64> {
        self.probe_result = (self.probe_result)
            .and_then(|(baseline, tick_count)| Some((baseline, tick_count.checked_sub(1)?)));
        self.request_counts.pop_front();
        self.request_counts.push_back(samples.count_samples());
        if self.request_counts.iter().sum::<u32>() < MIN_REQUESTS_PER_SECOND {
            return None;
        }
        if let Some(window) = self.window.add_tick(samples, load) {
            let p99 = window.samples.compute_p99();
            if let Some(probe_p99s) = self.probe_p99s.take() {
                self.advance_probe(probe_p99s, p99);
            } else if window.has_bulk_traffic {
                self.adjust_rate(p99, load);
            } else {
                self.record_baseline(p99);
            }
        }
        Some(match self.probe_p99s {
            Some(_) => self.min_rate,
            None => self.rate,
        })
    }

    /// Returns the highest acceptable p99, once a baseline exists.
    fn compute_threshold(&self) -> Option<Duration> {
        let probe_baseline = self.probe_result.map(|(baseline, _)| baseline);
        let baseline = compute_median(&self.baseline_p99s).max(probe_baseline)?;
        Some((baseline.mul_f64(self.latency_ratio)).max(baseline + self.latency_slack))
    }

    fn record_baseline(&mut self, p99: Duration) {
        self.baseline_p99s.push_front(p99);
        self.baseline_p99s.truncate(BASELINE_WINDOW_COUNT);
    }

    fn adjust_rate(&mut self, p99: Duration, load: BulkLoad) {
        let Some(threshold) = self.compute_threshold() else {
            self.probe_p99s = Some(Vec::new());
            return;
        };
        let factor = (threshold.div_duration_f64(p99).powf(GAIN))
            .clamp(MAX_RATE_FACTOR.recip(), MAX_RATE_FACTOR);
        if factor < 1.0 || self.rate < MAX_UNUSED_RATE_FACTOR * load.bytes_per_second {
            self.rate = (self.rate * factor).max(self.min_rate);
        }
        self.peak_rate = self.peak_rate.max(self.rate);
        // Close to the floor the rate cannot halve, so reaching the floor also starts a probe.
        let is_at_floor = self.rate == self.min_rate && self.probe_result.is_none();
        if self.rate <= self.peak_rate / 2.0 || is_at_floor {
            self.probe_p99s = Some(Vec::new());
        }
        tracing::trace!(
            ?threshold,
            ?p99,
            rate = self.rate,
            "adjusted the credit rate"
        );
    }

    fn advance_probe(&mut self, mut probe_p99s: Vec<Duration>, p99: Duration) {
        probe_p99s.push(p99);
        if probe_p99s.len() <= PROBE_WINDOW_COUNT {
            self.probe_p99s = Some(probe_p99s);
            return;
        }
        let baseline = compute_median(&probe_p99s[1..]).unwrap_or(p99);
        if (self.compute_threshold()).is_some_and(|threshold| baseline > threshold) {
            self.rate = self.peak_rate;
        }
        self.peak_rate = self.rate;
        self.probe_result = Some((baseline, PROBE_LIFETIME_TICKS));
        self.record_baseline(baseline);
        tracing::trace!(?baseline, rate = self.rate, "probed the foreground latency");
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
            let rate = simulate_load(&mut controller, 6, true, create_latency_model(limit_rate));
            assert!((0.7..1.3).contains(&(rate / limit_rate)), "{rate}");
        }
    }

    #[test]
    fn rate_stops_at_the_floor() {
        let config = BulkConfig {
            min_rate: bytesize::ByteSize::mib(200),
            ..BulkConfig::default()
        };
        let mut controller = RateController::new(&config);
        simulate_load(&mut controller, 5, false, |_| Duration::from_millis(2));
        let latency = std::cell::Cell::new(Duration::from_millis(3));
        let get_rising_latency = |_| latency.replace(latency.get().mul_f64(1.05));
        assert_eq!(
            simulate_load(&mut controller, 3, true, get_rising_latency),
            200.0 * MIB
        );
    }

    #[test]
    fn latency_with_another_cause_costs_the_builds_one_probe() {
        let mut controller = RateController::new(&BulkConfig::default());
        simulate_load(&mut controller, 20, false, |_| Duration::from_millis(2));
        let get_new_latency = |_| Duration::from_millis(20);
        assert!(simulate_load(&mut controller, 1, true, get_new_latency) >= INITIAL_RATE);

        // The probe's baseline expires, so it does not hide later interference.
        let rate = simulate_load(&mut controller, 30, true, create_latency_model(400.0 * MIB));
        assert!((280.0 * MIB..520.0 * MIB).contains(&rate), "{rate}");
    }

    #[test]
    fn baseline_is_learned_when_requests_start_during_a_publish() {
        let mut controller = RateController::new(&BulkConfig::default());
        let rate = simulate_load(&mut controller, 5, true, create_latency_model(400.0 * MIB));
        assert!((280.0 * MIB..520.0 * MIB).contains(&rate), "{rate}");
    }
}
