//! The WAL that the archive may lack, which the store keeps for a successor (W7).

use std::ops::Range;

use pagestage_proto::Page;
use serde::{Deserialize, Serialize};

use crate::layout::align_down;
use crate::{Result, versioned_page};

const FORMAT_VERSION: u64 = 1;

/// A range takes at most 20 bytes of the page.
const MAX_RANGE_COUNT: usize = 256;

/// A set of WAL positions. The default is empty, as on a server that does not archive.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnarchivedWal {
    timeline: u32,
    /// Ascending, disjoint and not empty. The last one has no end.
    ranges: Vec<Range<u64>>,
}

impl UnarchivedWal {
    /// Returns the set of all positions of `timeline` from `start` on.
    pub fn new(timeline: u32, start: u64) -> Self {
        let ranges = std::iter::once(start..u64::MAX).collect();
        Self { timeline, ranges }
    }

    /// Returns 0 for the empty set.
    pub fn get_timeline(&self) -> u32 {
        self.timeline
    }

    /// Returns the lowest position in the set that is at least `position`.
    pub fn find_next(&self, position: u64) -> Option<u64> {
        let range = self.ranges.iter().find(|range| range.end > position)?;
        Some(range.start.max(position))
    }

    pub fn overlaps(&self, positions: &Range<u64>) -> bool {
        (self.find_next(positions.start)).is_some_and(|position| position < positions.end)
    }

    /// Returns the number of positions in the set that precede `end`.
    pub fn count_bytes(&self, end: u64) -> u64 {
        let count_range = |range: &Range<u64>| range.end.min(end).saturating_sub(range.start);
        self.ranges.iter().map(count_range).sum()
    }

    /// Returns whether the store keeps the WAL at `positions` for the archive.
    ///
    /// It keeps the oldest `max_bytes`, which continue the archive without a gap, and each later segment
    /// of which it has the only copy. `is_local` tells whether the segment at a position waits in `pg_wal`.
    pub fn is_kept(
        &self,
        positions: &Range<u64>,
        segment_bytes: u64,
        max_bytes: u64,
        is_local: impl Fn(u64) -> bool,
    ) -> bool {
        let starts = align_down(positions.start, segment_bytes)..positions.end;
        starts.step_by(segment_bytes as usize).any(|start| {
            self.overlaps(&(start..start + segment_bytes))
                && (self.count_bytes(start) < max_bytes || !is_local(start))
        })
    }

    /// Removes `positions`, unless the result would not fit into a page. A position that stays in
    /// the set is only archived again.
    pub fn remove_range(&mut self, positions: &Range<u64>) {
        let split_range = |range: &Range<u64>| {
            [
                range.start..range.end.min(positions.start),
                range.start.max(positions.end)..range.end,
            ]
        };
        let parts = self.ranges.iter().flat_map(split_range);
        let ranges = Vec::from_iter(parts.filter(|range| !range.is_empty()));
        if ranges.len() <= MAX_RANGE_COUNT {
            self.ranges = ranges;
        }
    }

    pub fn encode(&self) -> Page {
        versioned_page::encode_page(FORMAT_VERSION, self)
    }

    /// A page of zeros, which no server has written, is the empty set.
    pub fn decode(page: &Page) -> Result<Self> {
        versioned_page::decode_page(FORMAT_VERSION, page, "the list of unarchived WAL")
            .map(Option::unwrap_or_default)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use pagestage_proto::PAGE_SIZE;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn set_matches_a_model(
            start in 0..64u64,
            removals in prop::collection::vec((0..64u64, 1..8u64), 0..32),
        ) {
            let mut set = UnarchivedWal::new(1, start);
            let mut model = BTreeSet::from_iter(start..128);
            for (first, length) in removals {
                set.remove_range(&(first..first + length));
                model.retain(|position| !(first..first + length).contains(position));
            }
            prop_assert_eq!(&UnarchivedWal::decode(&set.encode()).unwrap(), &set);
            for position in 0..100 {
                prop_assert_eq!(set.find_next(position), model.range(position..).next().copied());
                prop_assert_eq!(set.count_bytes(position), model.range(..position).count() as u64);
                let range = position..position + 3;
                prop_assert_eq!(set.overlaps(&range), model.range(range).next().is_some());
            }
        }
    }

    #[test]
    fn store_keeps_the_oldest_segments_and_those_that_only_it_has() {
        let mut set = UnarchivedWal::new(1, 16);
        set.remove_range(&(32..64));
        // A relation has two segments, or a segment has two relations.
        let list_kept = |relation_bytes: u64| {
            let starts = (0..160).step_by(relation_bytes as usize);
            let is_kept = |&start: &u64| {
                set.is_kept(&(start..start + relation_bytes), 16, 32, |start| {
                    start != 144
                })
            };
            Vec::from_iter(starts.filter(is_kept))
        };
        assert_eq!(list_kept(32), [0, 64, 128]);
        assert_eq!(list_kept(8), [16, 24, 64, 72, 144, 152]);
    }

    #[test]
    fn full_page_keeps_every_unarchived_position() {
        let start = u64::MAX / 2 + 1;
        let mut set = UnarchivedWal::new(u32::MAX, start);
        let unarchived = (start..).step_by(2).take(4 * MAX_RANGE_COUNT);
        for position in unarchived.clone() {
            set.remove_range(&(position + 1..position + 2));
        }
        let set = UnarchivedWal::decode(&set.encode()).unwrap();
        for position in unarchived {
            assert_eq!(set.find_next(position), Some(position));
        }
    }

    #[test]
    fn unwritten_page_is_empty_and_a_later_version_is_refused() {
        let mut page = [0; PAGE_SIZE];
        assert_eq!(UnarchivedWal::decode(&page).unwrap().find_next(0), None);
        page[0] = 2;
        assert!(UnarchivedWal::decode(&page).is_err());
    }
}
