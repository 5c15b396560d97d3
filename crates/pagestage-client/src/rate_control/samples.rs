//! A latency histogram that many threads or processes record into without a lock.

use std::ops::AddAssign;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

const BUCKETS_PER_OCTAVE: f64 = 16.0;
const MIN_SECONDS: f64 = 16e-6;
/// Covers up to half a second.
const BUCKET_COUNT: usize = 15 * BUCKETS_PER_OCTAVE as usize;

/// Collects [`LatencySamples`]. All zeros is empty, so it can be part of shared memory.
pub type LatencyAccumulator = [AtomicU32; BUCKET_COUNT];

/// The latencies of some requests.
#[derive(Debug, Clone)]
pub struct LatencySamples([u32; BUCKET_COUNT]);

impl Default for LatencySamples {
    fn default() -> Self {
        Self([0; BUCKET_COUNT])
    }
}

impl LatencySamples {
    /// Returns an empty accumulator.
    pub fn create_accumulator() -> LatencyAccumulator {
        [const { AtomicU32::new(0) }; BUCKET_COUNT]
    }

    /// Adds one sample to `accumulator`.
    pub fn record(accumulator: &LatencyAccumulator, latency: Duration) {
        accumulator[get_bucket_index(latency)].fetch_add(1, Relaxed);
    }

    /// Removes and returns the samples of `accumulator`.
    pub fn take(accumulator: &LatencyAccumulator) -> Self {
        Self(accumulator.each_ref().map(|count| count.swap(0, Relaxed)))
    }

    /// Adds one sample.
    pub fn add_sample(&mut self, latency: Duration) {
        self.0[get_bucket_index(latency)] += 1;
    }

    /// Returns the number of requests.
    pub fn count_samples(&self) -> u32 {
        self.0.iter().sum()
    }

    /// Returns the root mean square, in seconds, of the samples up to the p99. It needs two samples.
    ///
    /// A short window has too few samples for the p99 itself. The mean square uses all of them, is
    /// dominated by the slow ones, and is proportional to the time that requests queue behind them.
    pub(super) fn compute_rms_seconds(&self) -> f64 {
        let included_count = self.count_samples() - self.count_samples().div_ceil(100);
        let (mut remaining_count, mut squared_sum) = (included_count, 0.0);
        for (index, count) in self.0.into_iter().enumerate() {
            let seconds = MIN_SECONDS * ((index as f64 + 0.5) / BUCKETS_PER_OCTAVE).exp2();
            squared_sum += f64::from(count.min(remaining_count)) * seconds * seconds;
            remaining_count = remaining_count.saturating_sub(count);
        }
        (squared_sum / f64::from(included_count)).sqrt()
    }
}

fn get_bucket_index(latency: Duration) -> usize {
    (((latency.as_secs_f64() / MIN_SECONDS).log2() * BUCKETS_PER_OCTAVE) as usize)
        .min(BUCKET_COUNT - 1)
}

impl AddAssign<&Self> for LatencySamples {
    fn add_assign(&mut self, other: &Self) {
        for (count, other_count) in self.0.iter_mut().zip(other.0) {
            *count += other_count;
        }
    }
}
