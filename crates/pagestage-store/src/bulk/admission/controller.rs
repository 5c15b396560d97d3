//! Finds the highest bulk rate at which one kind of foreground request keeps its p99 (R6).
//!
//! The controller compares short windows with a baseline of windows without bulk traffic. A window's
//! p99 rests on a few samples, so the rate follows its p90, and the p99 only triggers a decrease when
//! it is an outlier by the baseline's standard. The rate falls quickly and rises slowly, because a
//! fraction of a second of overload is enough to determine the p99 of a whole publish.
//!
//! Latency also rises for other reasons, such as cold reads of an index that was just committed. So
//! when the rate has fallen to a third, a probe holds it at the floor. If the latency stays high for
//! longer than clients need to drain a backlog, it becomes the baseline for a while.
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

/// A probe ends after this many slow windows. Its later half is the new baseline.
const PROBE_WINDOW_COUNT: usize = 16;
/// Ticks for which the result of a probe applies.
const PROBE_LIFETIME_TICKS: u32 = 20 * TICKS_PER_SECOND;

/// Rate at the start of the first publish. Later ones start where the last one ended.
const INITIAL_RATE: f64 = (96 << 20) as f64;

/// A window multiplies the rate by (threshold / latency) to this power, within the bounds below.
const GAIN: f64 = 0.4;
const MIN_RATE_FACTOR: f64 = 0.8;
const MAX_RATE_FACTOR: f64 = 1.06;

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

/// The latency of one window, or a limit on it.
#[derive(Debug, Clone, Copy)]
struct Latency {
    p90: Duration,
    p99: Duration,
}

/// Returns the typical p90 of `windows`, and the p99 that few of them exceed.
fn compute_baseline(windows: &[Latency]) -> Option<Latency> {
    let select_percentile = |get_latency: fn(&Latency) -> Duration, percentile: usize| {
        let mut latencies = Vec::from_iter(windows.iter().map(get_latency));
        latencies.sort_unstable();
        latencies.get(latencies.len() * percentile / 100).copied()
    };
    Some(Latency {
        p90: select_percentile(|window| window.p90, 50)?,
        p99: select_percentile(|window| window.p99, 90)?,
    })
}

pub(super) struct RateController {
    min_rate: f64,
    latency_ratio: f64,
    latency_slack: Duration,
    /// Request count of each tick of the last second.
    request_counts: VecDeque<u32>,
    window: Window,
    /// Recent windows without bulk traffic.
    baseline_windows: VecDeque<Latency>,
    /// The windows of the running probe.
    probe_windows: Option<Vec<Latency>>,
    /// The baseline that the last probe measured, and the ticks until it expires.
    probe_result: Option<(Latency, u32)>,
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
            baseline_windows: VecDeque::new(),
            probe_windows: None,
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
            let latency = Latency {
                p90: window.samples.compute_percentile(90),
                p99: window.samples.compute_percentile(99),
            };
            if let Some(probe_windows) = self.probe_windows.take() {
                self.advance_probe(probe_windows, latency);
            } else if window.has_bulk_traffic {
                self.adjust_rate(latency, load);
            } else {
                self.record_baseline(latency);
            }
        }
        Some(match self.probe_windows {
            Some(_) => self.min_rate,
            None => self.rate,
        })
    }

    /// Returns the factor by which `latency` could grow, which is below 1 if it is too high, or
    /// `None` without a baseline.
    fn compute_headroom(&mut self, latency: Latency) -> Option<f64> {
        let baseline = compute_baseline(self.baseline_windows.make_contiguous())?;
        let probed = self.probe_result.map_or(baseline, |(probed, _)| probed);
        let compute_threshold = |baseline: Duration| {
            (baseline.mul_f64(self.latency_ratio)).max(baseline + self.latency_slack)
        };
        let p90_headroom =
            compute_threshold(baseline.p90.max(probed.p90)).div_duration_f64(latency.p90);
        let p99_headroom =
            compute_threshold(baseline.p99.max(probed.p99)).div_duration_f64(latency.p99);
        tracing::trace!(
            ?baseline,
            ?probed,
            ?latency,
            rate = self.rate,
            "measured a window"
        );
        Some(p90_headroom.min(p99_headroom))
    }

    fn record_baseline(&mut self, latency: Latency) {
        self.baseline_windows.push_front(latency);
        self.baseline_windows.truncate(BASELINE_WINDOW_COUNT);
    }

    fn adjust_rate(&mut self, latency: Latency, load: BulkLoad) {
        let Some(headroom) = self.compute_headroom(latency) else {
            self.probe_windows = Some(Vec::new());
            return;
        };
        let factor = headroom.powf(GAIN).clamp(MIN_RATE_FACTOR, MAX_RATE_FACTOR);
        if factor < 1.0 || self.rate < MAX_UNUSED_RATE_FACTOR * load.bytes_per_second {
            self.rate = (self.rate * factor).max(self.min_rate);
        }
        self.peak_rate = self.peak_rate.max(self.rate);
        if factor < 1.0 && self.rate <= self.min_rate.max(self.peak_rate / 3.0) {
            self.probe_windows = Some(Vec::new());
        }
    }

    fn advance_probe(&mut self, mut windows: Vec<Latency>, latency: Latency) {
        if self
            .compute_headroom(latency)
            .is_some_and(|headroom| headroom >= 1.0)
        {
            // Bulk traffic was the cause, so the lower rate stays.
            self.peak_rate = self.rate;
            return;
        }
        windows.push(latency);
        if windows.len() < PROBE_WINDOW_COUNT {
            self.probe_windows = Some(windows);
            return;
        }
        let settled_windows = &windows[PROBE_WINDOW_COUNT / 2..];
        self.probe_result = compute_baseline(settled_windows).zip(Some(PROBE_LIFETIME_TICKS));
        settled_windows
            .iter()
            .for_each(|window| self.record_baseline(*window));
        self.rate = self.peak_rate;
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
            let rate = simulate_load(&mut controller, 10, true, create_latency_model(limit_rate));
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
        let lowest_rate = std::cell::Cell::new(f64::MAX);
        let mut simulate_second = |latency_ms| {
            simulate_load(&mut controller, 1, true, |rate| {
                lowest_rate.set(rate.min(lowest_rate.get()));
                Duration::from_millis(latency_ms)
            })
        };
        assert!(simulate_second(2) > 300.0 * MIB);
        assert_eq!(simulate_second(200), 200.0 * MIB);
        assert!(simulate_second(2) > 200.0 * MIB);
        assert_eq!(lowest_rate.get(), 200.0 * MIB);
    }

    #[test]
    fn latency_with_another_cause_costs_the_builds_one_probe() {
        let mut controller = RateController::new(&BulkConfig::default());
        simulate_load(&mut controller, 20, false, |_| Duration::from_millis(2));
        let get_new_latency = |_| Duration::from_millis(20);
        assert!(simulate_load(&mut controller, 3, true, get_new_latency) >= INITIAL_RATE);

        // The probe's baseline expires, so it does not hide later interference.
        let rate = simulate_load(&mut controller, 30, true, create_latency_model(400.0 * MIB));
        assert!((280.0 * MIB..520.0 * MIB).contains(&rate), "{rate}");
    }

    #[test]
    fn backlog_after_an_overload_does_not_become_the_baseline() {
        let mut controller = RateController::new(&BulkConfig::default());
        simulate_load(&mut controller, 20, false, |_| Duration::from_millis(2));
        simulate_load(&mut controller, 1, true, |_| Duration::from_millis(200));
        let rate = simulate_load(&mut controller, 10, true, create_latency_model(40.0 * MIB));
        assert!(rate < 52.0 * MIB, "{rate}");
    }

    #[test]
    fn baseline_is_learned_when_requests_start_during_a_publish() {
        let mut controller = RateController::new(&BulkConfig::default());
        let rate = simulate_load(&mut controller, 10, true, create_latency_model(400.0 * MIB));
        assert!((280.0 * MIB..520.0 * MIB).contains(&rate), "{rate}");
    }
}
