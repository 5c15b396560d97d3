//! A latency histogram that many threads record into without a lock.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

/// Buckets per doubling, for a resolution of 4%.
const BUCKETS_PER_OCTAVE: f32 = 16.0;
/// Covers 1 µs to 16 s.
const BUCKET_COUNT: usize = 24 * BUCKETS_PER_OCTAVE as usize;

fn get_bucket_index(latency: Duration) -> usize {
    let microseconds = latency.as_secs_f32() * 1e6;
    ((microseconds.log2() * BUCKETS_PER_OCTAVE) as usize).min(BUCKET_COUNT - 1)
}

pub(super) struct AtomicHistogram([AtomicU32; BUCKET_COUNT]);

impl Default for AtomicHistogram {
    fn default() -> Self {
        Self([const { AtomicU32::new(0) }; BUCKET_COUNT])
    }
}

impl AtomicHistogram {
    pub fn record(&self, latency: Duration) {
        self.0[get_bucket_index(latency)].fetch_add(1, Ordering::Relaxed);
    }

    /// Removes and returns the samples.
    pub fn take(&self) -> Histogram {
        Histogram((self.0.each_ref()).map(|count| count.swap(0, Ordering::Relaxed)))
    }
}

pub(super) struct Histogram([u32; BUCKET_COUNT]);

impl Default for Histogram {
    fn default() -> Self {
        Self([0; BUCKET_COUNT])
    }
}

impl Histogram {
    pub fn add_samples(&mut self, other: &Self) {
        for (count, other_count) in self.0.iter_mut().zip(other.0) {
            *count += other_count;
        }
    }

    pub fn count_samples(&self) -> u32 {
        self.0.iter().sum()
    }

    /// Returns the lower bound of the bucket that holds `percentile`.
    pub fn compute_percentile(&self, percentile: u32) -> Duration {
        let tail_count = self.count_samples() * (100 - percentile) / 100;
        let mut slower_count = 0;
        let index = self.0.iter().rposition(|count| {
            slower_count += count;
            slower_count > tail_count
        });
        Duration::from_secs_f32((index.unwrap_or(0) as f32 / BUCKETS_PER_OCTAVE).exp2() / 1e6)
    }
}
