//! The latency without bulk work, and the threshold that follows from it.

use std::collections::VecDeque;

use super::PacingConfig;

/// Periods that the current baseline spans.
const BASELINE_PERIOD_COUNT: usize = 15;

/// When all of this many latest periods were slower, or faster, the baseline follows at once.
const RISE_PERIOD_COUNT: usize = 3;
const FALL_PERIOD_COUNT: usize = 4;

/// The long-term baseline is this percentile of the baselines of this many periods, or ten minutes.
const LONG_TERM_PERCENTILE: usize = 25;
const LONG_TERM_PERIOD_COUNT: usize = 380;

/// Bulk work may always raise the latency to this multiple, unless its configuration permits less.
/// A smaller difference from the baseline cannot be told from noise.
const MIN_LATENCY_RATIO: f64 = 1.06;

pub(super) fn compute_percentile(
    values: impl IntoIterator<Item = f64>,
    percentile: usize,
) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable_by(f64::total_cmp);
    values.get(values.len() * percentile / 100).copied()
}

/// Latencies without bulk work, in seconds.
#[derive(Debug, Clone, Copy)]
pub(super) struct Baseline {
    pub current: f64,
    pub long_term: f64,
}

impl Baseline {
    /// Returns the highest latency that bulk work may cause.
    ///
    /// An increase over the long-term baseline counts against the allowance. It includes the effects
    /// of a build that outlast a pause, such as uncached reads of its index and write-back inside a disk.
    pub fn compute_threshold(self, config: &PacingConfig) -> f64 {
        let add_allowance = |latency: f64| {
            (latency * config.latency_ratio).max(latency + config.latency_slack.as_secs_f64())
        };
        add_allowance(self.long_term)
            .max(self.current * MIN_LATENCY_RATIO)
            .min(add_allowance(self.current))
    }
}

#[derive(Debug, Default)]
pub(super) struct BaselineEstimator {
    /// One per period, newest first.
    latencies: VecDeque<f64>,
    /// [`Baseline::current`] after each period, newest first.
    history: VecDeque<f64>,
    /// `None` before the first period.
    pub baseline: Option<Baseline>,
}

impl BaselineEstimator {
    /// Adds one period's latency without bulk work.
    pub fn record_latency(&mut self, latency: f64) {
        self.latencies.push_front(latency);
        self.latencies.truncate(BASELINE_PERIOD_COUNT);
        let iter_latest = |count| self.latencies.iter().copied().take(count);
        let median = compute_percentile(iter_latest(BASELINE_PERIOD_COUNT), 50);
        let current = median.unwrap_or(latency).clamp(
            iter_latest(RISE_PERIOD_COUNT).fold(latency, f64::min),
            iter_latest(FALL_PERIOD_COUNT).fold(latency, f64::max),
        );
        self.history.push_front(current);
        self.history.truncate(LONG_TERM_PERIOD_COUNT);
        self.baseline = compute_percentile(self.history.iter().copied(), LONG_TERM_PERCENTILE)
            .map(|long_term| Baseline { current, long_term });
    }
}
