//! Latency histograms that many threads or processes record into without a lock.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

const BUCKETS_PER_OCTAVE: f64 = 16.0;
const MIN_SECONDS: f64 = 16e-6;
/// Covers up to half a second.
const BUCKET_COUNT: usize = 15 * BUCKETS_PER_OCTAVE as usize;

/// A class of foreground requests whose latencies are comparable.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RequestKind {
    PageRead,
    /// An append to a database's log, until it is durable.
    LogFlush,
    /// One replica's disk write for such appends. A follower without readers observes nothing else.
    LogWrite,
}

impl RequestKind {
    pub(crate) const ALL: [Self; 3] = [Self::PageRead, Self::LogFlush, Self::LogWrite];
}

/// One histogram per [`RequestKind`]. All zeros is empty, so it can be part of shared memory.
pub type LatencyHistograms = [[AtomicU32; BUCKET_COUNT]; RequestKind::ALL.len()];

/// Returns empty histograms.
pub fn create_histograms() -> LatencyHistograms {
    [const { [const { AtomicU32::new(0) }; BUCKET_COUNT] }; _]
}

/// Adds one request to `histograms`.
pub fn record_latency(histograms: &LatencyHistograms, kind: RequestKind, latency: Duration) {
    histograms[kind as usize][get_bucket_index(latency)].fetch_add(1, Relaxed);
}

fn get_bucket_index(latency: Duration) -> usize {
    (((latency.as_secs_f64() / MIN_SECONDS).log2() * BUCKETS_PER_OCTAVE) as usize)
        .min(BUCKET_COUNT - 1)
}

/// The latencies of some requests of one kind.
#[derive(Debug, Clone)]
pub(crate) struct LatencySamples([u32; BUCKET_COUNT]);

impl Default for LatencySamples {
    fn default() -> Self {
        Self([0; BUCKET_COUNT])
    }
}

impl LatencySamples {
    /// Removes and returns the samples of `kind`.
    pub fn take(histograms: &LatencyHistograms, kind: RequestKind) -> Self {
        let histogram = histograms[kind as usize].each_ref();
        Self(histogram.map(|count| count.swap(0, Relaxed)))
    }

    pub fn add_samples(&mut self, other: &Self) {
        (self.0.iter_mut().zip(other.0)).for_each(|(count, other_count)| *count += other_count);
    }

    pub fn count_samples(&self) -> u32 {
        self.0.iter().sum()
    }

    /// Returns the root mean square, in seconds, of the samples up to the p99. It needs two samples.
    ///
    /// A short window has too few samples for the p99 itself. The mean square uses all of them, is
    /// dominated by the slow ones, and is proportional to the time that requests queue behind them.
    pub fn compute_rms_seconds(&self) -> f64 {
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
