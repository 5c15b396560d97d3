//! Decides what pruning keeps (K5).

use pagestage_proto::Lsn;

use crate::Timestamp;
use crate::names::SnapshotName;
use crate::window::Window;

/// What stays of one series.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Retained {
    /// Its first snapshot may be in progress.
    Everything,
    /// This snapshot, the later ones, their ranges, and every object with its LSN or a later one. That
    /// includes all that a running agent has written or may reuse.
    From(SnapshotName),
    Nothing,
}

impl Retained {
    pub fn keeps_lsn(self, lsn: Lsn) -> bool {
        match self {
            Self::From(snapshot) => lsn >= snapshot.point.lsn,
            _ => self == Self::Everything,
        }
    }

    pub fn keeps_sequence(self, sequence: u64) -> bool {
        match self {
            Self::From(snapshot) => sequence >= snapshot.sequence,
            _ => self == Self::Everything,
        }
    }
}

/// Keeps each point from `cutoff` on, and the latest one. `series_windows` has the windows of each
/// series of a database, oldest first, and the result has the same order.
pub fn plan_retention(series_windows: &[Vec<Window>], cutoff: Timestamp) -> Vec<Retained> {
    let last_index = series_windows
        .iter()
        .rposition(|windows| !windows.is_empty());
    let plan_series = |(index, windows): (usize, &Vec<Window>)| {
        if Some(index) > last_index {
            return Retained::Everything;
        }
        let first_kept = (windows.iter().find(|window| window.end_time >= cutoff))
            .or(windows.last().filter(|_| Some(index) == last_index));
        first_kept.map_or(Retained::Nothing, |window| {
            let expired =
                (window.snapshots.iter()).take_while(|snapshot| snapshot.point.get_time() < cutoff);
            Retained::From(*expired.last().unwrap_or(&window.snapshots[0]))
        })
    };
    series_windows.iter().enumerate().map(plan_series).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Target;
    use crate::target::select_target;
    use crate::window::tests::{MAX_LSN, create_listing, generate_listing};

    proptest! {
        #[test]
        fn retained_targets_keep_their_objects_and_older_snapshots_go(
            listing in generate_listing(),
            cutoff in 0..10 * MAX_LSN + 20,
        ) {
            let windows = listing.find_windows();
            let retained = plan_retention(std::slice::from_ref(&windows), Timestamp(cutoff))[0];
            let mut pruned = listing.clone();
            pruned.snapshots.retain(|snapshot| retained.keeps_sequence(snapshot.sequence));
            pruned.segments.retain(|segment| retained.keeps_lsn(segment.point.lsn));
            let pruned_windows = pruned.find_windows();
            let times = (cutoff..10 * MAX_LSN + 20).map(|time| Target::Time(Timestamp(time)));
            for target in times.chain([Target::Latest]) {
                let Ok(selection) = select_target(&windows, &target, &|_, _| Ok(Vec::new())) else {
                    continue;
                };
                // A restore that is running has made its selection before the pruning.
                prop_assert!(pruned.snapshots.contains(&selection.snapshot));
                prop_assert!(selection.segments.iter().all(|segment| pruned.segments.contains(segment)));
                prop_assert!(select_target(&pruned_windows, &target, &|_, _| Ok(Vec::new())).is_ok());
            }
            prop_assert_eq!(pruned.snapshots.last(), listing.snapshots.last());
            let expired = pruned.snapshots.iter().filter(|snapshot| snapshot.point.get_time().0 < cutoff);
            prop_assert!(expired.count() <= 1);
        }
    }

    #[test]
    fn expired_history_goes_only_once_a_later_one_is_restorable() {
        let [old, new] = [3, 20].map(|lsn| create_listing(&[lsn], &[]).find_windows());
        let [from_old, from_new] =
            [&old, &new].map(|windows| Retained::From(windows[0].snapshots[0]));
        let plan = |later: &[Window], cutoff| {
            plan_retention(&[old.clone(), later.to_vec()], Timestamp(cutoff))
        };
        assert_eq!(plan(&[], 1000), [from_old, Retained::Everything]);
        assert_eq!(plan(&new, 35), [from_old, from_new]);
        assert_eq!(plan(&new, 36), [Retained::Nothing, from_new]);
    }
}
