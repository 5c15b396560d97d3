//! Postpones bulk work while foreground requests accumulate.
//!
//! The p99 is decided by episodes of congestion that end before a rate can react. Bulk work that
//! continues through them prolongs them. See journal/foreground-bound.md.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// Bulk work that has found congestion checks again after this long.
pub const CONGESTION_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Ticks from which the thresholds are derived.
const HISTORY_TICKS: usize = 80;

/// Percentiles of the recent request counts that bulk work accepts at an urgency of 0 and of 1.
const THRESHOLD_PERCENTILES: [usize; 2] = [25, 95];

/// The urgency of a step of a publish or a deletion. Later steps make up for its delay.
pub const STEP_URGENCY: f64 = 0.25;

/// Longest wait in [`wait_while_congested`].
const MAX_STEP_WAIT: Duration = Duration::from_millis(50);

/// One more than the request count at each of [`THRESHOLD_PERCENTILES`]. All zeros means that there
/// are no thresholds, so it can be part of shared memory.
pub type CongestionThresholds = [AtomicU32; 2];

/// Maintains [`CongestionThresholds`].
///
/// They are relative to recent counts. A lasting overload, a stalled store or the request of a killed
/// process therefore counts as congestion for two seconds at most.
#[derive(Debug, Default)]
pub struct CongestionEstimator {
    /// Newest first.
    request_counts: VecDeque<u32>,
}

impl CongestionEstimator {
    /// Processes the number of requests in progress at the end of a tick, which is `None` if there
    /// are no foreground requests to protect.
    pub fn advance(&mut self, request_count: Option<u32>, thresholds: &CongestionThresholds) {
        match request_count {
            Some(count) => self.request_counts.push_front(count),
            None => self.request_counts.clear(),
        }
        self.request_counts.truncate(HISTORY_TICKS);
        let mut counts = Vec::from(self.request_counts.clone());
        counts.sort_unstable();
        for (threshold, percentile) in thresholds.iter().zip(THRESHOLD_PERCENTILES) {
            let count = counts.get(counts.len() * percentile / 100);
            threshold.store(count.map_or(0, |count| count.saturating_add(1)), Relaxed);
        }
    }
}

/// Returns whether bulk work should wait at `request_count`. `urgency` is from 0 to 1.
pub fn is_congested(thresholds: &CongestionThresholds, request_count: u32, urgency: f64) -> bool {
    let [low, high] = thresholds
        .each_ref()
        .map(|threshold| f64::from(threshold.load(Relaxed)));
    high > 0.0 && request_count >= (low + urgency * (high - low)).round() as u32
}

/// Delays one step of bulk work during congestion, at most until `deadline`.
pub fn wait_while_congested(
    thresholds: &CongestionThresholds,
    deadline: Option<Instant>,
    count_requests: impl Fn() -> u32,
) {
    let latest_time = Instant::now() + MAX_STEP_WAIT;
    let deadline = deadline.map_or(latest_time, |deadline| deadline.min(latest_time));
    while is_congested(thresholds, count_requests(), STEP_URGENCY) && Instant::now() < deadline {
        std::thread::sleep(CONGESTION_POLL_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_thresholds(counts: impl IntoIterator<Item = Option<u32>>) -> CongestionThresholds {
        let (mut estimator, thresholds) = <(CongestionEstimator, CongestionThresholds)>::default();
        (counts.into_iter()).for_each(|count| estimator.advance(count, &thresholds));
        thresholds
    }

    #[test]
    fn urgent_work_accepts_more_requests() {
        let thresholds = compute_thresholds((0..80).map(Some));
        let find_limit =
            |urgency| (0..100).find(|count| is_congested(&thresholds, *count, urgency));
        assert_eq!([0.0, 0.5, 1.0].map(find_limit), [21, 49, 77].map(Some));
    }

    #[test]
    fn lasting_increase_is_no_congestion() {
        let counts = [[Some(1); HISTORY_TICKS], [Some(64); HISTORY_TICKS]].concat();
        let is_congested_after =
            |tick_count| is_congested(&compute_thresholds(counts[..tick_count].to_vec()), 64, 0.0);
        assert!(is_congested_after(HISTORY_TICKS + 10));
        assert!(!is_congested_after(2 * HISTORY_TICKS));
    }

    #[test]
    fn node_without_load_is_never_congested() {
        assert!(!is_congested(&compute_thresholds([Some(0), None]), 64, 0.0));
    }

    #[test]
    fn step_continues_during_lasting_congestion() {
        let start_time = Instant::now();
        wait_while_congested(&compute_thresholds([Some(0)]), None, || 1);
        assert!(start_time.elapsed() >= MAX_STEP_WAIT);
    }
}
