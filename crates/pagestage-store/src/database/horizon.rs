//! Converts the retention period to an LSN (R5).

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use pagestage_proto::Lsn;

/// Samples per retention period. History outlives the period by at most one sampling interval.
const SAMPLE_COUNT: u32 = 16;

/// Remembers when this replica saw each LSN. It uses the monotonic clock and is not persisted, so
/// neither a clock change nor a restart can shorten the retention period.
#[derive(Debug, Default)]
pub(super) struct HorizonTracker {
    samples: VecDeque<(Instant, Lsn)>,
    expired_lsn: Lsn,
}

impl HorizonTracker {
    /// Records that the log ends at `last_lsn`, and returns the newest LSN that is at least
    /// `retention` old.
    pub fn record_sample(&mut self, now: Instant, last_lsn: Lsn, retention: Duration) -> Lsn {
        if self
            .samples
            .back()
            .is_none_or(|(time, _)| now.duration_since(*time) >= retention / SAMPLE_COUNT)
        {
            self.samples.push_back((now, last_lsn));
        }
        while let Some((_, lsn)) = self
            .samples
            .pop_front_if(|(time, _)| now.duration_since(*time) >= retention)
        {
            self.expired_lsn = lsn;
        }
        self.expired_lsn
    }

    /// Returns the last result of [`Self::record_sample`].
    pub fn get_expired_lsn(&self) -> Lsn {
        self.expired_lsn
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn horizon_trails_the_log_by_the_retention_period_in_bounded_memory() {
        let (start_time, mut tracker) = (Instant::now(), HorizonTracker::default());
        for second in 0..1000 {
            let now = start_time + Duration::from_secs(second);
            let horizon = tracker.record_sample(now, Lsn(second), Duration::from_secs(160));
            assert!((second.saturating_sub(170)..=second.saturating_sub(160)).contains(&horizon.0));
            assert!(tracker.samples.len() <= SAMPLE_COUNT as usize);
        }
    }
}
