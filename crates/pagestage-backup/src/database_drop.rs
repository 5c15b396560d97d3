//! Finds the `DROP DATABASE` that a restore would contain without its commit (K2).

use std::collections::BTreeMap;

use pagestage_pgdata::DropMark;

use crate::manifest::Mark;

#[derive(Debug, PartialEq, Eq)]
pub struct PartialDrop<'a> {
    pub database_oid: u32,
    pub start: &'a Mark,
    pub commit: &'a Mark,
}

/// Returns the first drop that starts in `included` and commits in `excluded`, the later marks. One that
/// never commits has left the source in the same state as the restore.
pub fn find_partial_drop<'a>(
    included: &'a [Mark],
    excluded: &'a [Mark],
) -> Option<PartialDrop<'a>> {
    let parse_mark = |mark: &'a Mark| Some((DropMark::parse_name(mark.name.as_ref()?)?, mark));
    let mut starts = BTreeMap::new();
    for (kind, mark) in included.iter().filter_map(parse_mark) {
        match kind {
            DropMark::Start(database_oid) => starts.insert(database_oid, mark),
            DropMark::Commit(database_oid) => starts.remove(&database_oid),
        };
    }
    let drops = (excluded.iter().filter_map(parse_mark)).filter_map(|(kind, commit)| {
        let (DropMark::Start(database_oid) | DropMark::Commit(database_oid)) = kind;
        // A second start shows that the first statement has failed.
        let start = starts.remove(&database_oid)?;
        (kind == DropMark::Commit(database_oid)).then_some(PartialDrop {
            database_oid,
            start,
            commit,
        })
    });
    drops.min_by_key(|drop| (drop.start.lsn, drop.start.wal_end))
}

#[cfg(test)]
mod tests {
    use pagestage_proto::Lsn;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::Timestamp;

    proptest! {
        #[test]
        fn drop_is_partial_exactly_between_its_last_start_and_its_commit(
            events in vec((0..3u32, any::<bool>()), 0..12),
        ) {
            let create_mark = |(index, &(oid, is_commit)): (usize, &(u32, bool))| {
                let kind = if is_commit { DropMark::Commit(oid) } else { DropMark::Start(oid) };
                let name = Some(kind.format_name().into());
                Mark { lsn: Lsn(1), wal_end: index as u64, time: Timestamp(0), name }
            };
            let marks = Vec::from_iter(events.iter().enumerate().map(create_mark));
            for included_count in 0..=marks.len() {
                let expected = (0..included_count).find_map(|start| {
                    let (oid, is_commit) = events[start];
                    let next = (start + 1..events.len()).find(|&index| events[index].0 == oid)?;
                    (!is_commit && events[next].1 && next >= included_count)
                        .then(|| PartialDrop { database_oid: oid, start: &marks[start], commit: &marks[next] })
                });
                let (included, excluded) = marks.split_at(included_count);
                prop_assert_eq!(find_partial_drop(included, excluded), expected);
            }
        }
    }
}
