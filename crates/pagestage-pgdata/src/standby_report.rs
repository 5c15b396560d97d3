//! What a standby tells the primary through its reader lease (S10), and what follows from it (S11).

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u8 = 1;

/// PostgreSQL compares transaction IDs in 32 bits, so an older one would appear to be in the future.
const MAX_XID_AGE: u64 = (1 << 31) - (1 << 20);

/// The resolution of [`LagTracker`], until it has [`MAX_SAMPLE_COUNT`] samples.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_SAMPLE_COUNT: usize = 1 << 16;

/// The oldest transactions whose deleted rows a standby needs, as 64-bit IDs.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizons {
    pub xmin: Option<u64>,
    /// It applies only to the catalogs.
    pub catalog_xmin: Option<u64>,
}

impl Horizons {
    /// Returns the oldest of `horizons` that a server with `next_xid` can compare with its own IDs.
    pub fn combine(horizons: impl Iterator<Item = Self> + Clone, next_xid: u64) -> Self {
        let find_oldest = |get_xid: fn(Self) -> Option<u64>| {
            (horizons.clone().filter_map(get_xid))
                .filter(|xid| (next_xid.saturating_sub(MAX_XID_AGE)..=next_xid).contains(xid))
                .min()
        };
        Self {
            xmin: find_oldest(|horizons| horizons.xmin),
            catalog_xmin: find_oldest(|horizons| horizons.catalog_xmin),
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyReport {
    pub received_end: u64,
    pub replayed_end: u64,
    /// The result of [`LagTracker::measure_lag`].
    pub lag_ms: u64,
    /// Both are `None` without `hot_standby_feedback`.
    pub horizons: Horizons,
}

impl StandbyReport {
    pub fn encode(&self) -> Vec<u8> {
        pagestage_proto::encode(&(FORMAT_VERSION, self))
    }

    /// Returns `None` for the report of another kind of reader.
    pub fn decode(payload: &[u8]) -> Option<Self> {
        let (version, report): (u8, _) = pagestage_proto::decode(payload).ok()?;
        (version == FORMAT_VERSION).then_some(report)
    }
}

/// Remembers when a standby has received the WAL that it has not replayed.
#[derive(Default)]
pub struct LagTracker {
    /// The received end, and the time at which the WAL after the previous sample's end began to arrive.
    samples: VecDeque<(u64, Instant)>,
}

impl LagTracker {
    /// Returns for how long the oldest received WAL after `replayed_end` has waited.
    pub fn measure_lag(&mut self, received_end: u64, replayed_end: u64, now: Instant) -> Duration {
        let is_full = self.samples.len() >= MAX_SAMPLE_COUNT;
        match self.samples.back_mut() {
            Some((end, time))
                if *end >= received_end || is_full || now - *time < SAMPLE_INTERVAL =>
            {
                *end = received_end
            }
            _ => self.samples.push_back((received_end, now)),
        }
        let replayed_count = (self.samples).partition_point(|&(end, _)| end <= replayed_end);
        self.samples.drain(..replayed_count);
        (self.samples.front()).map_or(Duration::ZERO, |&(_, time)| now - time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn combination_takes_the_oldest_comparable_xid_of_each_kind() {
        let next_xid = (5 << 32) + 10;
        let horizons = [
            (Some(next_xid), None),
            (Some(next_xid - 100), Some(next_xid + 1)),
            (Some(next_xid - (1 << 31)), Some(next_xid - 50)),
            (None, None),
        ]
        .map(|(xmin, catalog_xmin)| Horizons { xmin, catalog_xmin });
        let expected = Horizons {
            xmin: Some(next_xid - 100),
            catalog_xmin: Some(next_xid - 50),
        };
        assert_eq!(Horizons::combine(horizons.into_iter(), next_xid), expected);
        assert_eq!(
            Horizons::combine(horizons.into_iter(), 1000),
            Horizons::default()
        );
    }

    #[test]
    fn largest_report_fits_into_a_lease_and_other_payloads_are_ignored() {
        let report = StandbyReport {
            received_end: u64::MAX,
            replayed_end: u64::MAX,
            lag_ms: u64::MAX,
            horizons: Horizons {
                xmin: Some(u64::MAX),
                catalog_xmin: Some(u64::MAX),
            },
        };
        let mut payload = report.encode();
        assert!(payload.len() <= pagestage_proto::MAX_READER_REPORT_BYTES);
        assert_eq!(StandbyReport::decode(&payload), Some(report));
        assert_eq!(StandbyReport::decode(&payload[..5]), None);
        payload[0] += 1;
        assert_eq!(StandbyReport::decode(&payload), None);
    }

    #[test]
    fn lag_is_the_age_of_the_oldest_unreplayed_wal() {
        let (mut tracker, start_time) = (LagTracker::default(), Instant::now());
        for (seconds, received_end, replayed_end, expected_seconds) in [
            (0, 100, 100, 0),
            (50, 100, 100, 0),
            (60, 200, 100, 0),
            (70, 300, 150, 10),
            (80, 300, 200, 10),
            (90, 300, 200, 20),
            (99, 300, 300, 0),
        ] {
            let now = start_time + Duration::from_secs(seconds);
            let lag = tracker.measure_lag(received_end, replayed_end, now);
            assert_eq!(lag.as_secs(), expected_seconds, "at {seconds} s");
        }
    }
}
