//! Decides from a listing which points are restorable (K1).

use pagestage_proto::Lsn;

use crate::Timestamp;
use crate::names::{Point, SegmentName, Series, SnapshotName};

/// The manifests and heads of one series.
#[derive(Debug, Clone)]
pub struct Listing {
    pub series: Series,
    /// They were read before the manifests were listed, so they depend only on listed ones.
    pub heads: Vec<Point>,
    pub segments: Vec<SegmentName>,
    /// The committed ones, by sequence number. Their LSNs do not fall.
    pub snapshots: Vec<SnapshotName>,
}

/// A range of LSNs that are all restorable.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Window {
    pub series: Series,
    /// At least one. The first is the start of the window.
    pub snapshots: Vec<SnapshotName>,
    /// Each has the record after the previous one's point. Those of two agents can overlap.
    pub segments: Vec<SegmentName>,
    /// The latest target time. Every commit that was acknowledged until then is in the window.
    pub end_time: Timestamp,
}

impl Window {
    pub fn get_start(&self) -> Point {
        self.snapshots[0].point
    }

    pub fn get_end(&self) -> Point {
        (self.segments.last()).map_or(self.get_start(), |segment| segment.point)
    }

    /// Returns the segments with records after `lsn`.
    pub fn get_segments_after(&self, lsn: Lsn) -> &[SegmentName] {
        &self.segments[self
            .segments
            .partition_point(|segment| segment.point.lsn <= lsn)..]
    }

    pub fn contains_lsn(&self, lsn: Lsn) -> bool {
        (self.get_start().lsn..=self.get_end().lsn).contains(&lsn)
    }
}

impl Listing {
    /// Returns the windows in order.
    pub fn find_windows(&self) -> Vec<Window> {
        let mut segments = self.segments.clone();
        segments.sort_unstable_by_key(|segment| segment.after_lsn);
        let mut segments = segments.into_iter().peekable();
        let mut windows: Vec<Window> = Vec::new();
        for &snapshot in &self.snapshots {
            if let Some(window) = windows
                .last_mut()
                .filter(|window| window.contains_lsn(snapshot.point.lsn))
            {
                window.snapshots.push(snapshot);
                continue;
            }
            let (mut chain, mut end_lsn) = (Vec::new(), snapshot.point.lsn);
            while let Some(longest) =
                std::iter::from_fn(|| segments.next_if(|segment| segment.after_lsn <= end_lsn))
                    .max_by_key(|segment| segment.point.lsn)
                    .filter(|segment| segment.point.lsn > end_lsn)
            {
                end_lsn = longest.point.lsn;
                chain.push(longest);
            }
            windows.push(Window {
                series: self.series,
                snapshots: vec![snapshot],
                segments: chain,
                end_time: Timestamp::default(),
            });
        }
        for window in &mut windows {
            let points = (window.snapshots.iter().map(|snapshot| &snapshot.point))
                .chain(window.segments.iter().map(|segment| &segment.point))
                .chain(
                    self.heads
                        .iter()
                        .filter(|head| window.contains_lsn(head.lsn)),
                );
            let times = points.map(|point| point.observed_time);
            window.end_time = times.fold(window.get_end().mark_time, Timestamp::max);
        }
        windows
    }

    /// Returns each head that is evidence of a lost manifest, with the LSN after which a segment is
    /// missing, or with `None` if no snapshot precedes it.
    pub fn find_losses(&self, windows: &[Window]) -> Vec<(Point, Option<Lsn>)> {
        let mut losses = Vec::new();
        // A paused agent can write a head after pruning has deleted its point.
        let first_lsn = windows.first().map(|window| window.get_start().lsn);
        for &head in self.heads.iter().filter(|head| Some(head.lsn) >= first_lsn) {
            let ends = windows.iter().map(Window::get_end);
            let early_ends =
                ends.filter(|end| end.origin_lsn == head.origin_lsn && end.lsn < head.lsn);
            let previous_count = losses.len();
            losses.extend(early_ends.map(|end| (head, Some(end.lsn))));
            if losses.len() == previous_count
                && !windows.iter().any(|window| window.contains_lsn(head.lsn))
            {
                losses.push((head, None));
            }
        }
        losses
    }
}

#[cfg(test)]
pub mod tests {
    use pagestage_proto::{DatabaseId, HistoryId};
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    pub const SERIES: Series = Series {
        database: DatabaseId(0),
        history: HistoryId::ORIGINAL,
    };
    pub const MAX_LSN: u64 = 50;

    /// The log gets one record in each 10 microseconds.
    pub fn create_point(lsn: u64) -> Point {
        Point {
            lsn: Lsn(lsn),
            observed_time: Timestamp(10 * lsn + 5),
            ..Point::default()
        }
    }

    pub fn create_listing(snapshot_lsns: &[u64], segment_lsns: &[(u64, u64)]) -> Listing {
        let create_snapshot = |(sequence, &lsn)| SnapshotName {
            sequence,
            byte_count: 0,
            point: create_point(lsn),
        };
        let create_segment = |&(after, last)| SegmentName {
            after_lsn: Lsn(after),
            byte_count: 0,
            has_restore_point: false,
            point: create_point(last),
        };
        Listing {
            series: SERIES,
            heads: Vec::new(),
            segments: segment_lsns.iter().map(create_segment).collect(),
            snapshots: (1..).zip(snapshot_lsns).map(create_snapshot).collect(),
        }
    }

    /// The segments have gaps and overlaps, as after expired leases and with two agents.
    pub fn generate_listing() -> impl Strategy<Value = Listing> {
        let segment = (0..MAX_LSN - 8, 1..8u64).prop_map(|(after, length)| (after, after + length));
        (vec(0..MAX_LSN, 0..6), vec(segment, 0..20)).prop_map(|(mut snapshots, segments)| {
            snapshots.sort_unstable();
            create_listing(&snapshots, &segments)
        })
    }

    proptest! {
        #[test]
        fn lsn_is_in_a_window_exactly_if_segments_lead_to_it_from_a_snapshot(listing in generate_listing()) {
            let has_record = |segments: &[SegmentName], lsn| {
                (segments.iter()).any(|segment| segment.after_lsn.0 < lsn && lsn <= segment.point.lsn.0)
            };
            let (windows, mut is_restorable) = (listing.find_windows(), false);
            for lsn in 0..=MAX_LSN {
                is_restorable = (is_restorable && has_record(&listing.segments, lsn))
                    || listing.snapshots.iter().any(|snapshot| snapshot.point.lsn.0 == lsn);
                let containing = Vec::from_iter(windows.iter().filter(|window| window.contains_lsn(Lsn(lsn))));
                prop_assert_eq!(containing.len(), usize::from(is_restorable));
                for window in containing.iter().filter(|window| window.get_start().lsn.0 < lsn) {
                    prop_assert!(has_record(&window.get_segments_after(Lsn(lsn - 1))[..1], lsn));
                }
            }
        }

        #[test]
        fn loss_of_any_segment_is_noticed(snapshot_lsn in 0..10u64, lost_index in 0..10usize) {
            let segments = Vec::from_iter((0..10).map(|lsn| (lsn, lsn + 1)));
            let mut listing = create_listing(&[0, snapshot_lsn], &segments);
            listing.heads.push(create_point(10));
            prop_assert_eq!(listing.find_losses(&listing.find_windows()), []);
            let lost = listing.segments.remove(lost_index);
            let expected = [(create_point(10), Some(lost.after_lsn))];
            prop_assert_eq!(listing.find_losses(&listing.find_windows()), expected);
            listing.snapshots.clear();
            prop_assert_eq!(listing.find_losses(&[]), [(create_point(10), None)]);
        }
    }

    #[test]
    fn head_extends_the_window_of_an_idle_database() {
        let mut listing = create_listing(&[3, 20], &[(3, 5)]);
        let observed_time = Timestamp(99);
        listing.heads.push(Point {
            observed_time,
            ..create_point(5)
        });
        let end_times = Vec::from_iter(
            listing
                .find_windows()
                .iter()
                .map(|window| window.end_time.0),
        );
        assert_eq!(end_times, [99, 205]);
    }
}
