//! The feedback loop for one kind of foreground request.
//!
//! The controller compares the latency of short windows with a baseline: the median, over recent
//! periods, of the latency without bulk work. The rate falls faster than it rises, because a fraction
//! of a second of overload determines the p99 of a whole publish. See journal/foreground-bound.md.

use std::collections::VecDeque;

use super::presence::ForegroundPresence;
use super::saturation::SaturationDetector;
use super::tick::{Phase, TICKS_PER_SECOND};
use super::{LatencySamples, PacingConfig, Tick};

/// A window ends when it has both minimums.
const MIN_WINDOW_TICKS: u32 = 4;
const MIN_WINDOW_SAMPLES: u32 = 8;

/// Periods that the baseline spans.
const BASELINE_PERIOD_COUNT: usize = 15;

/// When all of this many latest periods were slower, or faster, the baseline follows at once.
const RISE_PERIOD_COUNT: usize = 3;
const FALL_PERIOD_COUNT: usize = 4;

/// Rate at the start of the first bulk work. Later work starts where the last one ended.
pub(super) const INITIAL_RATE: f64 = (96 << 20) as f64;

/// Fraction of the floor that applies in a pause. At the floor itself, the nodes together would do
/// enough work to raise the baseline.
const PAUSE_RATE_FRACTION: f64 = 1.0 / 16.0;

/// A window multiplies the rate by (threshold / latency) to this power, within the bounds below.
const GAIN: f64 = 0.5;
const MIN_RATE_FACTOR: f64 = 0.7;
const MAX_RATE_FACTOR: f64 = 1.15;

/// Bytes per second that each window also adds. Controllers that share a resource get the same
/// factors, and would otherwise keep any difference between their rates.
const RATE_INCREMENT: f64 = (1 << 20) as f64;

/// A rate below its long-term average is also multiplied by their ratio to this power. Without it, a
/// few seconds of slightly higher latency with another cause would take the rate to the floor.
const RECOVERY_GAIN: f64 = 0.04;

/// The average stays within this multiple of the rate: a deeper fall is not noise.
const MAX_RECOVERY_FACTOR: f64 = 4.0;

/// Weight of one window in that average.
const RATE_SMOOTHING: f64 = 0.01;

/// The rate grows only up to this multiple of what is used, so that a decrease has effect.
const MAX_UNUSED_RATE_FACTOR: f64 = 1.4;

/// A rate above that multiple, left by earlier and cheaper work, is multiplied by this in each window,
/// down to [`INITIAL_RATE`]. While the latency is too high, it falls as fast as a rate can.
const UNUSED_RATE_DECAY: f64 = 0.9;

/// Weight of one tick in the moving average of the used rate.
const USAGE_SMOOTHING: f64 = 0.15;

/// The bulk work of one tick.
#[derive(Debug, Clone, Copy)]
pub struct BulkUsage {
    /// Whether the node had any bulk work, including work that another controller limits.
    pub is_active: bool,
    /// The bytes that were admitted at this controller's rate.
    pub byte_count: u64,
}

/// Accumulates the samples of several ticks.
#[derive(Debug, Default)]
struct Window {
    samples: LatencySamples,
    tick_count: u32,
}

impl Window {
    /// Adds one tick, and returns the window's latency in seconds if that ends it.
    fn add_tick(&mut self, samples: &LatencySamples) -> Option<f64> {
        self.samples += samples;
        self.tick_count += 1;
        (self.tick_count >= MIN_WINDOW_TICKS && self.samples.count_samples() >= MIN_WINDOW_SAMPLES)
            .then(|| std::mem::take(self).samples.compute_rms_seconds())
    }
}

/// The windows of the current period.
#[derive(Debug, Default)]
struct Period {
    index: u64,
    has_bulk_work: bool,
    /// Set only if the node had no bulk work until the end of the pause.
    pause_latency: Option<f64>,
    work_latencies: Vec<f64>,
}

fn compute_median(mut values: Vec<f64>) -> Option<f64> {
    values.sort_unstable_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}

/// Adapts a rate in bytes per second to the latency of one kind of request. It reads no clock.
#[derive(Debug)]
pub struct RateController {
    name: &'static str,
    config: PacingConfig,
    initial_rate: f64,
    rate_increment: f64,
    presence: ForegroundPresence,
    pause_window: Window,
    work_window: Window,
    period: Period,
    /// The latency without bulk work in recent periods, newest first.
    baselines: VecDeque<f64>,
    saturation: SaturationDetector,
    used_rate: f64,
    average_rate: f64,
    rate: f64,
}

impl RateController {
    /// Returns a controller that has no baseline yet. `name` identifies it in trace messages.
    pub fn new(name: &'static str, config: PacingConfig) -> Self {
        Self::with_rate_divisor(name, config, 1)
    }

    /// Like [`Self::new`], but the floor, the initial rate and the increment are divided by `divisor`.
    pub fn with_rate_divisor(name: &'static str, mut config: PacingConfig, divisor: u64) -> Self {
        config.min_rate.0 = config.min_rate.0.div_ceil(divisor);
        let initial_rate = INITIAL_RATE / divisor as f64;
        Self {
            name,
            config,
            initial_rate,
            rate_increment: RATE_INCREMENT / divisor as f64,
            presence: ForegroundPresence::default(),
            pause_window: Window::default(),
            work_window: Window::default(),
            period: Period::default(),
            baselines: VecDeque::new(),
            saturation: SaturationDetector::default(),
            used_rate: 0.0,
            average_rate: 0.0,
            rate: initial_rate.max(config.min_rate.0 as f64),
        }
    }

    /// Processes `tick`, which has just ended. Returns the rate for the next tick, or `None` if
    /// there are no foreground requests to protect.
    pub fn advance(
        &mut self,
        tick: Tick,
        samples: &LatencySamples,
        usage: BulkUsage,
    ) -> Option<f64> {
        if !self
            .presence
            .advance(samples.count_samples(), usage.is_active)
            || !self.config.adaptive_rate
        {
            return None;
        }
        if self.period.index != tick.get_period() {
            self.begin_period(tick.get_period());
        }
        self.period.has_bulk_work |= usage.is_active;
        match tick.get_phase() {
            Phase::Drain => {}
            Phase::Baseline => match self.pause_window.add_tick(samples) {
                Some(latency) if self.period.has_bulk_work => self.record_baseline(latency),
                Some(latency) => self.period.pause_latency = Some(latency),
                None => {}
            },
            Phase::Work => {
                let tick_rate = usage.byte_count as f64 * TICKS_PER_SECOND as f64;
                self.used_rate += USAGE_SMOOTHING * (tick_rate - self.used_rate);
                if let Some(latency) = self.work_window.add_tick(samples) {
                    self.period.work_latencies.push(latency);
                    self.adjust_rate(latency);
                }
            }
        }
        Some(match tick.get_next().get_phase() {
            Phase::Work => self.rate,
            Phase::Drain | Phase::Baseline => (PAUSE_RATE_FRACTION * self.get_min_rate()).max(1.0),
        })
    }

    fn get_min_rate(&self) -> f64 {
        self.config.min_rate.0 as f64
    }

    fn begin_period(&mut self, index: u64) {
        let ended = std::mem::take(&mut self.period);
        self.period.index = index;
        // The whole period is more precise than its pause, but includes other nodes' bulk work.
        let idle_latency = compute_median(ended.work_latencies).filter(|_| !ended.has_bulk_work);
        if let Some(latency) = idle_latency
            .into_iter()
            .chain(ended.pause_latency)
            .reduce(f64::min)
        {
            self.record_baseline(latency);
        }
    }

    fn record_baseline(&mut self, latency: f64) {
        tracing::trace!(self.name, latency, "measured a baseline");
        self.baselines.push_front(latency);
        self.baselines.truncate(BASELINE_PERIOD_COUNT);
    }

    fn compute_median_baseline(&self) -> Option<f64> {
        compute_median(self.baselines.iter().copied().collect())
    }

    fn compute_threshold(&self, baseline: f64) -> f64 {
        (baseline * self.config.latency_ratio)
            .max(baseline + self.config.latency_slack.as_secs_f64())
    }

    fn compute_baseline(&self) -> Option<f64> {
        let iter_latest = |count| self.baselines.iter().copied().take(count);
        Some(self.compute_median_baseline()?.clamp(
            iter_latest(RISE_PERIOD_COUNT).reduce(f64::min)?,
            iter_latest(FALL_PERIOD_COUNT).reduce(f64::max)?,
        ))
    }

    fn adjust_rate(&mut self, latency: f64) {
        // Work below the floor is not the cause of any latency, and a lower rate would not slow it.
        if self.used_rate < self.get_min_rate() / 2.0 {
            return;
        }
        let Some(baseline) = self.compute_baseline() else {
            return;
        };
        let threshold = self.compute_threshold(baseline);
        let factor = (threshold / latency)
            .powf(GAIN)
            .clamp(MIN_RATE_FACTOR, MAX_RATE_FACTOR);
        let factor = factor * (self.average_rate / self.rate).max(1.0).powf(RECOVERY_GAIN);
        let decayed_rate = match latency > threshold {
            true => self.rate * MIN_RATE_FACTOR,
            false => self
                .rate
                .min(self.initial_rate.max(self.rate * UNUSED_RATE_DECAY)),
        };
        let mut max_rate = decayed_rate.max(MAX_UNUSED_RATE_FACTOR * self.used_rate);
        // Effects of the work itself can outlast a pause. A higher rate would then raise the baseline again.
        if (self.compute_median_baseline())
            .is_some_and(|median| latency > self.compute_threshold(median))
        {
            max_rate = max_rate.min(self.rate.max(self.initial_rate).max(self.average_rate));
        }
        // Near the floor a stall cannot lower the rate, so stalls of any cause have similar rates.
        let ceiling = (self.saturation.advance(latency / threshold, self.used_rate))
            .filter(|ceiling| ceiling * MIN_RATE_FACTOR > self.get_min_rate());
        self.rate = (self.rate * factor + self.rate_increment)
            .min(max_rate)
            .min(ceiling.unwrap_or(f64::MAX))
            .max(self.get_min_rate());
        self.average_rate += RATE_SMOOTHING * (self.rate - self.average_rate);
        self.average_rate = self.average_rate.min(MAX_RECOVERY_FACTOR * self.rate);
        tracing::trace!(
            self.name,
            baseline,
            latency,
            self.used_rate,
            self.rate,
            "measured a window"
        );
    }
}
