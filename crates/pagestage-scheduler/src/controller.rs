//! The feedback loop: it finds the highest rate at which latency stays near its baseline.
//!
//! The baseline is the latency of *quiet* ticks, in which the node has no background work or runs it
//! at the floor. A *probe* goes to the floor to get such ticks: during long work, and when the rate has
//! halved, because latency may have risen for another reason. The controller reads no clock.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use crate::latency::LatencySamples;
use crate::queue::Usage;
use crate::{PacingConfig, RequestKind, TICK_INTERVAL};

const TICKS_PER_SECOND: usize = 1000 / TICK_INTERVAL.as_millis() as usize;

/// A kind of request with fewer arrivals than this in the last second sets no limit.
const MIN_REQUESTS_PER_SECOND: u32 = 10;

/// The load has ended when this many expected requests in a row have not arrived.
const MAX_MISSING_REQUESTS: usize = 8;

/// A window ends when it has both minimums.
const MIN_WINDOW_TICKS: u32 = 4;
const MIN_WINDOW_SAMPLES: u32 = 8;

/// The baseline is the median of this many quiet windows, within the range of the latest few.
const BASELINE_WINDOW_COUNT: usize = 31;
const RISE_WINDOW_COUNT: usize = 2;
const FALL_WINDOW_COUNT: usize = 4;

/// A probe follows this many windows without a quiet one.
const PROBE_PERIOD_WINDOWS: u32 = 100;

/// Work lasts this many ticks beyond its last step. Windows of only the steps themselves would have
/// the same latency at any rate.
const WORK_GAP_TICKS: u32 = 10;

/// Ticks at the floor in which the work in progress ends.
const DRAIN_TICKS: u32 = 6;

/// Rate of the first work under load. Later work starts where the last one ended.
const INITIAL_RATE: f64 = (128 << 20) as f64;

/// A window multiplies the rate by (threshold / latency) to this power, within the bounds below.
const GAIN: f64 = 0.5;
const MIN_RATE_FACTOR: f64 = 0.7;
const MAX_RATE_FACTOR: f64 = 1.4;

/// The power until latency first exceeds the threshold.
const INITIAL_GAIN: f64 = 1.5;

/// Each window also adds this. Nodes that share a resource get the same factors, and would otherwise
/// keep any difference between their rates.
const RATE_INCREMENT: f64 = (1 << 20) as f64;

/// The rate grows only up to this multiple of what is used, so that a decrease has effect.
const MAX_UNUSED_RATE_FACTOR: f64 = 1.5;

/// A write of the log is one part of a commit, and may slow down by this multiple of the allowance.
const LOG_WRITE_ALLOWANCE_FACTOR: f64 = 3.0;

#[derive(Debug, Default, Clone)]
struct Window {
    samples: LatencySamples,
    tick_count: u32,
    cost_bytes: u64,
}

impl Window {
    /// Adds one tick. If that ends the window, returns its latency in seconds and its used rate.
    fn add_tick(&mut self, samples: &LatencySamples, usage: Usage) -> Option<(f64, f64)> {
        self.samples.add_samples(samples);
        self.tick_count += 1;
        self.cost_bytes += usage.cost_bytes;
        if self.tick_count < MIN_WINDOW_TICKS || self.samples.count_samples() < MIN_WINDOW_SAMPLES {
            return None;
        }
        let window = std::mem::take(self);
        let seconds = (TICK_INTERVAL * window.tick_count).as_secs_f64();
        let used_rate = window.cost_bytes as f64 / seconds;
        Some((window.samples.compute_rms_seconds(), used_rate))
    }
}

/// The state of the loop for one kind of request.
#[derive(Debug, Clone)]
struct Signal {
    kind: RequestKind,
    /// The request count of each tick of the last second, newest first.
    request_counts: VecDeque<u32>,
    /// Whether a request has completed during the current work.
    has_concurrent_requests: bool,
    quiet_window: Window,
    work_window: Window,
    /// Newest first.
    quiet_latencies: VecDeque<f64>,
    windows_since_quiet: u32,
    /// The highest rate since the last quiet window.
    peak_rate: f64,
    /// Quiet windows that the current probe still needs.
    probe_window_count: usize,
    gain: f64,
    rate: f64,
    /// The rate at the last window that used most of it. An unused rate returns to this value.
    proven_rate: f64,
}

impl Signal {
    fn new(kind: RequestKind) -> Self {
        Self {
            kind,
            request_counts: VecDeque::new(),
            has_concurrent_requests: false,
            quiet_window: Window::default(),
            work_window: Window::default(),
            quiet_latencies: VecDeque::new(),
            windows_since_quiet: 0,
            peak_rate: INITIAL_RATE,
            probe_window_count: 1,
            gain: INITIAL_GAIN,
            rate: INITIAL_RATE,
            proven_rate: INITIAL_RATE,
        }
    }

    /// Processes one tick, and returns the limit for the next.
    fn advance(
        &mut self,
        config: &PacingConfig,
        samples: &LatencySamples,
        usage: Usage,
        is_quiet: bool,
    ) -> Option<f64> {
        if !self.update_presence(samples.count_samples(), usage.is_active) {
            return None;
        }
        if is_quiet {
            if let Some((latency, _)) = self.quiet_window.add_tick(samples, usage) {
                self.quiet_latencies.truncate(BASELINE_WINDOW_COUNT - 1);
                self.quiet_latencies.push_front(latency);
                (self.windows_since_quiet, self.peak_rate) = (0, self.rate);
                self.probe_window_count = self.probe_window_count.saturating_sub(1);
            }
        } else {
            self.quiet_window = Window::default();
        }
        if usage.is_active && self.probe_window_count > 0 {
            return Some(0.0);
        }
        if usage.is_active
            && let Some((latency, used_rate)) = self.work_window.add_tick(samples, usage)
        {
            self.windows_since_quiet += 1;
            self.adjust_rate(config, latency, used_rate);
            self.peak_rate = self.peak_rate.max(self.rate);
            if self.windows_since_quiet >= PROBE_PERIOD_WINDOWS || self.rate < self.peak_rate / 2.0
            {
                self.probe_window_count = RISE_WINDOW_COUNT;
            }
        }
        Some(self.rate)
    }

    /// Returns whether there are requests to protect. A load that ended before the work began stops
    /// counting at once. During the work the same silence may be a stall, so it takes a second.
    fn update_presence(&mut self, request_count: u32, has_work: bool) -> bool {
        self.request_counts.truncate(TICKS_PER_SECOND - 1);
        self.request_counts.push_front(request_count);
        self.has_concurrent_requests =
            has_work && (self.has_concurrent_requests || request_count > 0);
        let total_count: u32 = self.request_counts.iter().sum();
        let silent_ticks = self.request_counts.iter().take_while(|count| **count == 0);
        let missing_count = total_count as usize * silent_ticks.count() / TICKS_PER_SECOND;
        total_count >= MIN_REQUESTS_PER_SECOND
            && (self.has_concurrent_requests || missing_count < MAX_MISSING_REQUESTS)
    }

    fn compute_baseline(&self) -> f64 {
        let mut latencies = Vec::from(self.quiet_latencies.clone());
        let iter_latest = |count| self.quiet_latencies.iter().copied().take(count);
        latencies.sort_unstable_by(f64::total_cmp);
        latencies[latencies.len() / 2].clamp(
            iter_latest(RISE_WINDOW_COUNT).fold(f64::MAX, f64::min),
            iter_latest(FALL_WINDOW_COUNT).fold(0.0, f64::max),
        )
    }

    fn adjust_rate(&mut self, config: &PacingConfig, latency: f64, used_rate: f64) {
        let baseline = self.compute_baseline();
        let mut allowance =
            (baseline * (config.latency_ratio - 1.0)).max(config.latency_slack.as_secs_f64());
        if self.kind == RequestKind::LogWrite {
            allowance *= LOG_WRITE_ALLOWANCE_FACTOR;
        }
        if latency > baseline + allowance {
            self.gain = GAIN;
        }
        let factor = ((baseline + allowance) / latency).powf(self.gain);
        let is_used = MAX_UNUSED_RATE_FACTOR * used_rate >= self.rate;
        let max_rate = (MAX_UNUSED_RATE_FACTOR * used_rate).max(self.proven_rate);
        self.rate = (self.rate * factor.clamp(MIN_RATE_FACTOR, MAX_RATE_FACTOR) + RATE_INCREMENT)
            .min(max_rate)
            .max(config.min_rate.0 as f64);
        if is_used {
            self.proven_rate = self.rate;
        }
        tracing::trace!(kind = ?self.kind, baseline, latency, used_rate, self.rate, "measured a window");
    }
}

/// Turns foreground latencies into the rate of all background work.
#[derive(Debug)]
pub(crate) struct Controller {
    signals: [Signal; RequestKind::ALL.len()],
    /// `signals` at the start of the current disturbance.
    saved_signals: Option<[Signal; RequestKind::ALL.len()]>,
    floor_tick_count: u32,
    /// Ticks for which the last step still counts as work.
    work_tick_count: u32,
}

impl Default for Controller {
    fn default() -> Self {
        Self {
            signals: RequestKind::ALL.map(Signal::new),
            saved_signals: None,
            floor_tick_count: 0,
            work_tick_count: 0,
        }
    }
}

impl Controller {
    /// See [`crate::Scheduler::set_disturbed`].
    pub fn set_disturbed(&mut self, is_disturbed: bool) {
        if is_disturbed {
            self.saved_signals
                .get_or_insert_with(|| self.signals.clone());
        } else if let Some(saved_signals) = self.saved_signals.take() {
            for (signal, saved) in self.signals.iter_mut().zip(saved_signals) {
                *signal = Signal {
                    request_counts: std::mem::take(&mut signal.request_counts),
                    ..saved
                };
            }
        }
    }

    /// Processes the tick that has just ended. Returns the rate for the next one, or `None` if there
    /// are no foreground requests to protect.
    pub fn advance(
        &mut self,
        config: &PacingConfig,
        take_samples: impl Fn(RequestKind) -> LatencySamples,
        mut usage: Usage,
    ) -> Option<f64> {
        self.work_tick_count = match usage.is_active {
            true => WORK_GAP_TICKS,
            false => self.work_tick_count.saturating_sub(1),
        };
        usage.is_active = self.work_tick_count > 0;
        let min_rate = config.min_rate.0 as f64;
        let is_quiet = !usage.is_active || self.floor_tick_count > DRAIN_TICKS;
        let rate = (self.signals.iter_mut())
            .filter_map(|signal| {
                signal.advance(config, &take_samples(signal.kind), usage, is_quiet)
            })
            .reduce(f64::min)
            .map(|rate| rate.max(min_rate));
        self.floor_tick_count = match rate == Some(min_rate) {
            true => self.floor_tick_count.saturating_add(1),
            false => 0,
        };
        rate
    }
}
