//! Decides whether a target is a point of the history that a restore follows (K8).

use std::ops::Range;

use pagestage_proto::{DatabaseHistory, Lsn};

use crate::target::{MarkLoader, Selection};
use crate::window::Window;
use crate::{Error, Result, Target};

/// Fails if `lsn` is in a gap of the log. Only a lost record can have such an LSN (R14).
pub fn check_not_skipped(lsn: Lsn, skipped_lsns: &[Range<Lsn>]) -> Result<()> {
    let gap = skipped_lsns.iter().find(|lsns| lsns.contains(&lsn));
    gap.map_or(Ok(()), |lsns| {
        Err(Error::SkippedLsn {
            lsn,
            previous_lsn: Lsn(lsns.start.0.saturating_sub(1)),
            next_lsn: lsns.end,
        })
    })
}

/// Fails unless `selection`, which is of another history, is also the result of `target` in `followed`.
pub fn check_inherited(
    followed: &DatabaseHistory,
    windows: &[Window],
    target: &Target,
    selection: &Selection,
    load_marks: MarkLoader<'_>,
) -> Result<()> {
    let history = selection.series.history;
    let Some(fork_lsn) = followed.find_fork_lsn(history) else {
        return Ok(());
    };
    let is_inherited = match target {
        // The followed history has other records at the later positions, even if the selection has none.
        Target::WalPosition(position) if selection.lsn <= fork_lsn => {
            let window = (windows.iter())
                .find(|window| {
                    window.snapshots.contains(&selection.snapshot)
                        && window.series == selection.series
                })
                .expect("the selection is from a window");
            position.0 <= find_inherited_wal_end(window, fork_lsn, load_marks)?
        }
        _ => selection.lsn <= fork_lsn,
    };
    is_inherited
        .then_some(())
        .ok_or_else(|| Error::TargetInLostHistory {
            target: target.clone(),
            history,
            fork_lsn,
        })
}

/// Returns the highest WAL position that `window` is known to reach at `fork_lsn`.
fn find_inherited_wal_end(
    window: &Window,
    fork_lsn: Lsn,
    load_marks: MarkLoader<'_>,
) -> Result<u64> {
    let points = (window.snapshots.iter().map(|snapshot| snapshot.point))
        .chain(window.segments.iter().map(|segment| segment.point));
    let marks = (window.get_segments_after(fork_lsn).first())
        .map_or(Ok(Vec::new()), |segment| load_marks(window.series, segment))?;
    let ends = (points.map(|point| (point.lsn, point.wal_end)))
        .chain(marks.iter().map(|mark| (mark.lsn, mark.wal_end)));
    let inherited_ends = ends.filter_map(|(lsn, wal_end)| (lsn <= fork_lsn).then_some(wal_end));
    Ok(inherited_ends.max().unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use pagestage_proto::{HistoryId, HistoryStart};
    use proptest::prelude::*;

    use super::*;
    use crate::manifest::Mark;
    use crate::names::SegmentName;
    use crate::target::select_target;
    use crate::window::tests::{MAX_LSN, generate_listing};
    use crate::{Timestamp, WalPosition};

    proptest! {
        /// The record with LSN `n` ends the WAL with a mark at position `10 * n`.
        #[test]
        fn target_is_accepted_exactly_up_to_the_fork(mut listing in generate_listing(), fork_lsn in 0..MAX_LSN) {
            (listing.snapshots.iter_mut().map(|snapshot| &mut snapshot.point))
                .chain(listing.segments.iter_mut().map(|segment| &mut segment.point))
                .for_each(|point| point.wal_end = 10 * point.lsn.0);
            let load_marks = |_, segment: &SegmentName| {
                let create_mark = |lsn| Mark { lsn: Lsn(lsn), wal_end: 10 * lsn, time: Timestamp(0), name: None };
                Ok(Vec::from_iter((segment.after_lsn.0 + 1..=segment.point.lsn.0).map(create_mark)))
            };
            let start = HistoryStart { id: HistoryId(1), fork_lsn: Lsn(fork_lsn), has_attach: true };
            let followed = DatabaseHistory { starts: vec![start], skipped_lsns: Vec::new() };
            let windows = listing.find_windows();
            let lsns = (0..MAX_LSN).map(|lsn| (Target::Lsn(Lsn(lsn)), lsn <= fork_lsn));
            let positions = (0..10 * MAX_LSN).step_by(5)
                .map(|position| (Target::WalPosition(WalPosition(position)), position <= 10 * fork_lsn));
            for (target, expected) in lsns.chain(positions) {
                if let Ok(selection) = select_target(&windows, &target, &load_marks) {
                    let result = check_inherited(&followed, &windows, &target, &selection, &load_marks);
                    prop_assert_eq!(result.is_ok(), expected, "{}", target);
                }
            }
        }
    }
}
