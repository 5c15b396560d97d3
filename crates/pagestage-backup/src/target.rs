//! Decides at which record a restore ends (K2).

use std::fmt;
use std::str::FromStr;

use pagestage_proto::Lsn;

use crate::manifest::Mark;
use crate::names::{Point, SegmentName, Series, SnapshotName};
use crate::window::Window;
use crate::{Error, Result, Timestamp};

/// A position in PostgreSQL's WAL.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct WalPosition(pub u64);

impl fmt::Display for WalPosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Target {
    Latest,
    /// The transactions before the first one that has ended or been prepared after this time.
    Time(Timestamp),
    /// The transactions whose records end at or before this position.
    WalPosition(WalPosition),
    /// The state of the store database after this record.
    Lsn(Lsn),
    /// The newest result of `pg_create_restore_point` with this name.
    Name(String),
}

impl Target {
    /// Parses a WAL position, which has a `/`, or a store LSN.
    pub fn parse_lsn(text: &str) -> Result<Self> {
        let parse_half = |half| u32::from_str_radix(half, 16).ok().map(u64::from);
        let target = match text.trim().split_once('/') {
            Some((high, low)) => (parse_half(high).zip(parse_half(low)))
                .map(|(high, low)| Self::WalPosition(WalPosition(high << 32 | low))),
            None => Lsn::from_str(text.trim()).ok().map(Self::Lsn),
        };
        target.ok_or_else(|| Error::InvalidLsn(text.into()))
    }
}

impl fmt::Display for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Latest => write!(formatter, "the latest point"),
            Self::Time(time) => write!(formatter, "time {time}"),
            Self::WalPosition(position) => write!(formatter, "WAL position {position}"),
            Self::Lsn(lsn) => write!(formatter, "store LSN {lsn}"),
            Self::Name(name) => write!(formatter, "restore point {name:?}"),
        }
    }
}

/// The objects of a restore, and its end.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Selection {
    pub series: Series,
    pub snapshot: SnapshotName,
    pub segments: Vec<SegmentName>,
    pub lsn: Lsn,
    /// The record at `lsn` is a write of the WAL, of which the part from this position on is omitted.
    /// That is a state that a crash could have left, because nothing earlier depends on that part (W1).
    pub wal_end: Option<u64>,
}

/// Returns the marks of a segment.
pub type MarkLoader<'a> = &'a dyn Fn(Series, &SegmentName) -> Result<Vec<Mark>>;

/// Selects from `windows`, which are in order and not empty. It loads few manifests.
pub fn select_target(
    windows: &[Window],
    target: &Target,
    load_marks: MarkLoader<'_>,
) -> Result<Selection> {
    for (later_window_count, window) in windows.iter().rev().enumerate() {
        let selection = match *target {
            Target::Latest => select_lsn(window, window.get_end().lsn),
            Target::Lsn(lsn) => select_lsn(window, lsn),
            Target::Time(time) if time <= window.end_time => {
                select_last_mark(window, &TimeLimit(time), load_marks)?
            }
            Target::WalPosition(position)
                if (1..=window.get_end().wal_end).contains(&position.0) =>
            {
                select_last_mark(window, &position, load_marks)?
            }
            Target::Name(ref name) => match find_restore_point(window, name, load_marks)? {
                Some(Mark { time, .. }) if later_window_count > 0 => {
                    let name = name.clone();
                    return Err(Error::RestorePointBeforeGap { name, time });
                }
                mark => mark.and_then(|mark| select_mark(window, &mark)),
            },
            Target::Time(_) | Target::WalPosition(_) => None,
        };
        if let Some(selection) = selection {
            return Ok(selection);
        }
    }
    let describe_window = |window: &Window| {
        let (start, end) = (window.get_start(), window.get_end());
        match target {
            Target::Time(_) => format!("{} to {}", start.get_time(), window.end_time),
            Target::WalPosition(_) => format!(
                "{} to {}",
                WalPosition(start.wal_end),
                WalPosition(end.wal_end)
            ),
            _ => format!("{} to {}", start.lsn, end.lsn),
        }
    };
    Err(match target {
        Target::Name(name) => Error::RestorePointNotFound(name.clone()),
        _ => Error::TargetOutsideWindows {
            target: target.clone(),
            windows: Vec::from_iter(windows.iter().map(describe_window)).join(", "),
        },
    })
}

fn create_selection(
    window: &Window,
    snapshot: SnapshotName,
    lsn: Lsn,
    wal_end: Option<u64>,
) -> Selection {
    let segments = window.get_segments_after(snapshot.point.lsn);
    let earlier_count = segments.partition_point(|segment| segment.point.lsn < lsn);
    Selection {
        series: window.series,
        snapshot,
        segments: segments[..earlier_count + usize::from(lsn > snapshot.point.lsn)].to_vec(),
        lsn,
        wal_end,
    }
}

fn find_snapshot(window: &Window, is_usable: impl Fn(&Point) -> bool) -> Option<SnapshotName> {
    (window.snapshots.iter().copied()).rfind(|snapshot| is_usable(&snapshot.point))
}

fn select_lsn(window: &Window, lsn: Lsn) -> Option<Selection> {
    let snapshot =
        find_snapshot(window, |point| point.lsn <= lsn).filter(|_| window.contains_lsn(lsn))?;
    Some(create_selection(window, snapshot, lsn, None))
}

fn select_mark(window: &Window, mark: &Mark) -> Option<Selection> {
    let snapshot = find_snapshot(window, |point| point.lsn < mark.lsn)?;
    Some(create_selection(
        window,
        snapshot,
        mark.lsn,
        Some(mark.wal_end),
    ))
}

fn find_restore_point(
    window: &Window,
    name: &str,
    load_marks: MarkLoader<'_>,
) -> Result<Option<Mark>> {
    for segment in window
        .segments
        .iter()
        .rev()
        .filter(|segment| segment.has_restore_point)
    {
        let marks = load_marks(window.series, segment)?;
        if let Some(mark) = marks
            .into_iter()
            .rfind(|mark| mark.name.as_deref() == Some(name.as_bytes()))
        {
            return Ok(Some(mark));
        }
    }
    Ok(None)
}

/// A target that ends before the first mark that exceeds it.
trait Limit {
    fn admits_mark(&self, mark: &Mark) -> bool;
    /// Returns true only if it admits each mark of the point's segment.
    fn admits_marks(&self, point: &Point) -> bool;
    /// Returns whether the whole state at `point` is known to precede the target.
    fn admits_state(&self, point: &Point) -> bool;
}

struct TimeLimit(Timestamp);

impl Limit for TimeLimit {
    fn admits_mark(&self, mark: &Mark) -> bool {
        mark.time <= self.0
    }

    fn admits_marks(&self, point: &Point) -> bool {
        point.mark_time <= self.0
    }

    fn admits_state(&self, point: &Point) -> bool {
        point.observed_time != Timestamp::default() && point.get_time() <= self.0
    }
}

impl Limit for WalPosition {
    fn admits_mark(&self, mark: &Mark) -> bool {
        mark.wal_end <= self.0
    }

    fn admits_marks(&self, point: &Point) -> bool {
        point.wal_end <= self.0
    }

    fn admits_state(&self, point: &Point) -> bool {
        self.admits_marks(point)
    }
}

/// Ends after the last admitted mark, or at a later admitted point. It does not continue to the first
/// excluded mark, because `DROP DATABASE` removes its relations before its commit.
fn select_last_mark(
    window: &Window,
    limit: &impl Limit,
    load_marks: MarkLoader<'_>,
) -> Result<Option<Selection>> {
    let Some(snapshot) = find_snapshot(window, |point| limit.admits_state(point)) else {
        return Ok(None);
    };
    let select = |lsn, wal_end| Ok(Some(create_selection(window, snapshot, lsn, wal_end)));
    let segments = window.get_segments_after(snapshot.point.lsn);
    let exceeding_index = segments
        .iter()
        .position(|segment| !limit.admits_marks(&segment.point));
    for (index, segment) in segments[..exceeding_index.map_or(segments.len(), |index| index + 1)]
        .iter()
        .enumerate()
        .rev()
    {
        if limit.admits_state(&segment.point) {
            return select(segment.point.lsn, None);
        }
        let previous = index
            .checked_sub(1)
            .map_or(snapshot.point, |index| segments[index].point);
        let marks = load_marks(window.series, segment)?;
        let new_marks = marks.iter().filter(|mark| mark.lsn > previous.lsn);
        if let Some(mark) = new_marks.take_while(|mark| limit.admits_mark(mark)).last() {
            return select(mark.lsn, Some(mark.wal_end));
        }
    }
    select(snapshot.point.lsn, None)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::window::tests::{MAX_LSN, generate_listing};

    /// Each record is a write of the WAL, with up to two marks of the time of that record.
    fn create_marks(mark_counts: &[u64]) -> Vec<Mark> {
        let create_mark = |lsn, index| Mark {
            lsn: Lsn(lsn),
            wal_end: 100 * lsn + 8 * index,
            time: Timestamp(10 * lsn + index),
            name: (index == 1).then(|| (lsn % 7).to_string().into()),
        };
        ((1..).zip(mark_counts))
            .flat_map(|(lsn, &count)| (0..count).map(move |index| create_mark(lsn, index)))
            .collect()
    }

    proptest! {
        #[test]
        fn selection_has_exactly_the_marks_up_to_its_target(
            mut listing in generate_listing(),
            mark_counts in vec(prop_oneof![3 => Just(0u64), 1 => 1..3u64], MAX_LSN as usize),
            unobserved_mask: u32,
        ) {
            let marks = create_marks(&mark_counts);
            let complete_point = |point: &mut Point| {
                point.wal_end = 100 * point.lsn.0 + 50;
                point.mark_time = marks.iter().rfind(|mark| mark.lsn <= point.lsn).map(|mark| mark.time).unwrap_or_default();
            };
            listing.snapshots.iter_mut().for_each(|snapshot| complete_point(&mut snapshot.point));
            for (index, segment) in listing.segments.iter_mut().enumerate() {
                complete_point(&mut segment.point);
                segment.has_restore_point = true;
                if unobserved_mask >> index & 1 == 1 {
                    segment.point.observed_time = Timestamp::default();
                }
            }
            let windows = listing.find_windows();
            let load_marks = |_, segment: &SegmentName| {
                let lsns = segment.after_lsn.next()..=segment.point.lsn;
                Ok(Vec::from_iter(marks.iter().filter(|mark| lsns.contains(&mark.lsn)).cloned()))
            };
            // Returns the number of marks in the restored state.
            let count_marks = |target: Target| {
                let selection = select_target(&windows, &target, &load_marks).ok()?;
                let mut end_lsn = selection.snapshot.point.lsn;
                for segment in &selection.segments {
                    assert!(segment.after_lsn <= end_lsn && end_lsn < selection.lsn);
                    end_lsn = segment.point.lsn;
                }
                assert!((selection.snapshot.point.lsn..=end_lsn).contains(&selection.lsn));
                let wal_end = selection.wal_end.unwrap_or(u64::MAX);
                Some(marks.iter().filter(|mark| mark.lsn <= selection.lsn && mark.wal_end <= wal_end).count())
            };
            for number in 0..10 * MAX_LSN + 10 {
                let (time, position) = (Timestamp(number), 10 * number);
                let has_time = |window: &Window| (window.get_start().get_time()..=window.end_time).contains(&time);
                let expected = (windows.iter().any(has_time)).then(|| marks.partition_point(|mark| mark.time <= time));
                prop_assert_eq!(count_marks(Target::Time(time)), expected, "time {}", number);
                let has_position = |window: &Window| (window.get_start().wal_end..=window.get_end().wal_end).contains(&position);
                let expected = (windows.iter().any(has_position)).then(|| marks.partition_point(|mark| mark.wal_end <= position));
                prop_assert_eq!(count_marks(Target::WalPosition(WalPosition(position))), expected);
            }
            for name in (0..8).map(|number| number.to_string()) {
                let end_lsn = windows.last().map(|window| window.get_end().lsn);
                // It is the newest with that name, also of those in gaps.
                let expected = (marks.iter())
                    .rposition(|mark| mark.name.as_deref() == Some(name.as_bytes()) && Some(mark.lsn) <= end_lsn)
                    .filter(|&index| windows.last().is_some_and(|window| window.get_start().lsn < marks[index].lsn));
                prop_assert_eq!(count_marks(Target::Name(name)), expected.map(|index| index + 1));
            }
        }
    }

    #[test]
    fn slash_tells_a_wal_position_from_a_store_lsn() {
        let position = WalPosition(0x1_016b_3748);
        assert_eq!(position.to_string(), "1/16B3748");
        assert_eq!(
            Target::parse_lsn("1/16b3748").unwrap(),
            Target::WalPosition(position)
        );
        assert_eq!(Target::parse_lsn("5120").unwrap(), Target::Lsn(Lsn(5120)));
        for text in ["", "/", "1/", "A", "1/2/3", "-1", "1/100000000"] {
            assert!(Target::parse_lsn(text).is_err(), "{text}");
        }
    }
}
