//! The names of objects. They have all that windows and pruning depend on, so a listing suffices for both.
//!
//! A name is decimal numbers with `-` between them. The first is padded, so that listings are in order.
//! No kind has subdirectories: SeaweedFS ends a listing early at those that pruning has emptied.

use std::ops::Range;

use pagestage_proto::extent_format::MAX_EXTENT_PAGES;
use pagestage_proto::{DatabaseId, Fork, Generation, HistoryId, Lsn};
use serde::{Deserialize, Serialize};

use crate::Timestamp;

/// Blocks per range object. A restore makes one extent of each.
pub const RANGE_BLOCKS: u32 = MAX_EXTENT_PAGES;

/// A kind of object, with the fields of its name.
pub trait ObjectName: Sized {
    const DIRECTORY: &str;

    fn to_numbers(&self) -> Vec<u64>;

    fn from_numbers(numbers: &[u64]) -> Option<Self>;

    /// Returns the name inside [`Self::DIRECTORY`].
    fn format_name(&self) -> String {
        let numbers = self.to_numbers();
        let others = numbers[1..].iter().map(|number| format!("-{number}"));
        format!("{:020}{}", numbers[0], String::from_iter(others))
    }

    /// Returns `None` for any text that [`Self::format_name`] does not return.
    fn parse_name(name: &str) -> Option<Self> {
        let numbers = name.split('-').map(|field| field.parse().ok());
        Self::from_numbers(&numbers.collect::<Option<Vec<_>>>()?)
            .filter(|parsed| parsed.format_name() == name)
    }
}

pub fn format_database_path(database: DatabaseId) -> String {
    format!("database-{database}")
}

pub fn format_source_path(database: DatabaseId) -> String {
    format!("{}/source", format_database_path(database))
}

/// The objects of one history of a database. No object refers to those of another (K7).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Series {
    pub database: DatabaseId,
    pub history: HistoryId,
}

impl Series {
    pub fn format_overrides_path(self) -> String {
        format!(
            "{}/history-{}/overrides",
            format_database_path(self.database),
            self.history
        )
    }

    pub fn format_directory<N: ObjectName>(self) -> String {
        let database_path = format_database_path(self.database);
        format!("{database_path}/history-{}/{}", self.history, N::DIRECTORY)
    }

    pub fn format_path<N: ObjectName>(self, name: &N) -> String {
        format!("{}/{}", self.format_directory::<N>(), name.format_name())
    }
}

/// The state of a database at the end of a segment, or in a snapshot.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    pub lsn: Lsn,
    /// The LSN from which the agents have archived every record up to this point.
    pub origin_lsn: Lsn,
    /// When the agent saw the log end here, or the default if it was catching up.
    pub observed_time: Timestamp,
    /// The end of PostgreSQL's WAL, or 0.
    pub wal_end: u64,
    /// The highest time of a mark up to here, without those of earlier segments from before a correction of
    /// the server's clock.
    pub mark_time: Timestamp,
}

impl Point {
    /// Returns the earliest target time for which this point is not too late.
    pub fn get_time(&self) -> Timestamp {
        self.observed_time.max(self.mark_time)
    }

    fn to_numbers(self) -> [u64; 5] {
        let (observed_time, mark_time) = (self.observed_time.0, self.mark_time.0);
        [
            self.lsn.0,
            self.origin_lsn.0,
            observed_time,
            self.wal_end,
            mark_time,
        ]
    }

    fn from_numbers(numbers: &[u64]) -> Option<Self> {
        let &[lsn, origin_lsn, observed_time, wal_end, mark_time] = numbers else {
            return None;
        };
        Some(Self {
            lsn: Lsn(lsn),
            origin_lsn: Lsn(origin_lsn),
            observed_time: Timestamp(observed_time),
            wal_end,
            mark_time: Timestamp(mark_time),
        })
    }
}

/// The manifest of the records after `after_lsn` and up to `point`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SegmentName {
    pub after_lsn: Lsn,
    /// The size of its packs.
    pub byte_count: u64,
    pub has_restore_point: bool,
    pub point: Point,
}

impl ObjectName for SegmentName {
    const DIRECTORY: &str = "log";

    fn to_numbers(&self) -> Vec<u64> {
        let numbers = [
            self.after_lsn.0,
            self.byte_count,
            self.has_restore_point.into(),
        ];
        [&numbers[..], &self.point.to_numbers()].concat()
    }

    fn from_numbers(numbers: &[u64]) -> Option<Self> {
        let (&[after_lsn, byte_count, has_restore_point], point) = numbers.split_first_chunk()?;
        Some(Self {
            after_lsn: Lsn(after_lsn),
            byte_count,
            has_restore_point: has_restore_point != 0,
            point: Point::from_numbers(point)?,
        })
    }
}

/// The manifest of a snapshot. It counts only if the commit with its `sequence` has its point (K1).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SnapshotName {
    pub sequence: u64,
    /// The size of its ranges.
    pub byte_count: u64,
    pub point: Point,
}

impl ObjectName for SnapshotName {
    const DIRECTORY: &str = "snapshots";

    fn to_numbers(&self) -> Vec<u64> {
        [
            &[self.sequence, self.byte_count][..],
            &self.point.to_numbers(),
        ]
        .concat()
    }

    fn from_numbers(numbers: &[u64]) -> Option<Self> {
        let (&[sequence, byte_count], point) = numbers.split_first_chunk()?;
        Some(Self {
            sequence,
            byte_count,
            point: Point::from_numbers(point)?,
        })
    }
}

/// Holds the [`Point`] of the snapshot with this sequence number. It is created only if it is absent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct CommitName(pub u64);

impl ObjectName for CommitName {
    const DIRECTORY: &str = "commits";

    fn to_numbers(&self) -> Vec<u64> {
        vec![self.0]
    }

    fn from_numbers(numbers: &[u64]) -> Option<Self> {
        Some(Self(*numbers.first()?))
    }
}

/// Holds the last restorable [`Point`] with this origin. It is the only object that changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct HeadName(pub Lsn);

impl ObjectName for HeadName {
    const DIRECTORY: &str = "heads";

    fn to_numbers(&self) -> Vec<u64> {
        vec![self.0.0]
    }

    fn from_numbers(numbers: &[u64]) -> Option<Self> {
        Some(Self(Lsn(*numbers.first()?)))
    }
}

/// Page images of the segment that ends at `lsn`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PackName {
    pub lsn: Lsn,
    pub random_id: u64,
}

impl ObjectName for PackName {
    const DIRECTORY: &str = "packs";

    fn to_numbers(&self) -> Vec<u64> {
        vec![self.lsn.0, self.random_id]
    }

    fn from_numbers(numbers: &[u64]) -> Option<Self> {
        let &[lsn, random_id] = numbers.first_chunk()?;
        let lsn = Lsn(lsn);
        Some(Self { lsn, random_id })
    }
}

/// Consecutive pages as they were at `lsn`. The name determines them, so any agent may write the object.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct RangeName {
    pub generation: Generation,
    pub fork: Fork,
    pub first_block: u32,
    pub block_count: u32,
    pub lsn: Lsn,
}

impl RangeName {
    /// Yields the ranges of a fork of `block_count` blocks.
    pub fn split_fork(
        generation: Generation,
        fork: Fork,
        block_count: u32,
        lsn: Lsn,
    ) -> impl Iterator<Item = Self> {
        (0..block_count)
            .step_by(RANGE_BLOCKS as usize)
            .map(move |first_block| Self {
                generation,
                fork,
                first_block,
                block_count: RANGE_BLOCKS.min(block_count - first_block),
                lsn,
            })
    }

    pub fn get_blocks(&self) -> Range<u32> {
        self.first_block..self.first_block + self.block_count
    }
}

impl ObjectName for RangeName {
    const DIRECTORY: &str = "ranges";

    fn to_numbers(&self) -> Vec<u64> {
        let [first_block, block_count] = [self.first_block, self.block_count].map(u64::from);
        vec![
            self.generation.0,
            first_block,
            block_count,
            self.fork.0.into(),
            self.lsn.0,
        ]
    }

    fn from_numbers(numbers: &[u64]) -> Option<Self> {
        let &[generation, first_block, block_count, fork, lsn] = numbers.first_chunk()?;
        Some(Self {
            generation: Generation(generation),
            fork: Fork(fork as u8),
            first_block: first_block as u32,
            block_count: block_count as u32,
            lsn: Lsn(lsn),
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn check_round_trip<N: ObjectName + PartialEq + std::fmt::Debug>(numbers: &[u64]) {
        let name = N::from_numbers(numbers).unwrap();
        let text = name.format_name();
        assert_eq!(N::parse_name(&text), Some(name));
        for other in [
            format!("{text}-1"),
            format!("{text}#1"),
            format!("0{text}"),
            String::new(),
        ] {
            assert_eq!(N::parse_name(&other), None, "{other}");
        }
    }

    proptest! {
        #[test]
        fn only_formatted_names_are_parsed(numbers: [u64; 8]) {
            check_round_trip::<SegmentName>(&numbers);
            check_round_trip::<SnapshotName>(&numbers[..7]);
            check_round_trip::<CommitName>(&numbers);
            check_round_trip::<HeadName>(&numbers);
            check_round_trip::<PackName>(&numbers);
            check_round_trip::<RangeName>(&numbers);
        }
    }
}
