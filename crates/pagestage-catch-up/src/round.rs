//! Decides which rows a round of the catch-up inserts.

use serde::{Deserialize, Serialize};

use crate::{Record, RowId, Snapshot};

/// What an index under construction is known to contain (V3).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// The index has each live row of the transactions that this snapshot shows as ended.
    pub snapshot: Snapshot,
    /// The log has no record of another transaction before this position.
    pub log_position: u64,
}

/// Advances a [`Coverage`] to a newer snapshot, which must be taken before the log is read (V1).
pub struct Round {
    index_oid: u32,
    previous: Coverage,
    next: Coverage,
    has_pending_record: bool,
}

impl Round {
    pub fn new(index_oid: u32, previous: Coverage, snapshot: Snapshot) -> Self {
        let log_position = previous.log_position;
        // A builder can have seen a commit that the primary's snapshots do not show yet (B2).
        let snapshot = snapshot.merge(&previous.snapshot);
        Self {
            index_oid,
            previous,
            next: Coverage {
                snapshot,
                log_position,
            },
            has_pending_record: false,
        }
    }

    /// Takes each record from the previous coverage's position on, in order.
    pub fn select_record(&mut self, record: Record) -> Option<SortKey> {
        let (row, source, is_selected) = match record {
            Record::Row { row, xid } => {
                let has_ended = self.next.snapshot.has_ended(xid);
                // A row's index entries follow it in the log, so they are read again with it.
                self.has_pending_record |= !has_ended;
                let is_new = has_ended && !self.previous.snapshot.has_ended(xid);
                (row, Source::Table, is_new)
            }
            Record::IndexEntry { row, index_oid } => {
                (row, Source::Writer, index_oid == self.index_oid)
            }
        };
        self.next.log_position += u64::from(!self.has_pending_record);
        is_selected.then(|| SortKey::new(row, source))
    }

    /// Returns the coverage after the insertion of the missing rows.
    pub fn finish(self) -> Coverage {
        self.next
    }
}

/// Returns whether a round of `row_count` rows should run before the index becomes ready.
///
/// Writers add rows during each round. If they are nearly as fast as the catch-up, further rounds
/// would only delay the moment from which they maintain the index themselves.
pub fn should_run_round(previous_row_count: Option<u64>, row_count: u64) -> bool {
    row_count > 0 && previous_row_count.is_none_or(|previous| row_count <= previous / 2)
}

/// Where a row was found. The keys of one row sort in this order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// A writer has inserted the row into the index.
    Writer = 0,
    /// A scan of the index has returned the row. Only the check against stock validation scans.
    IndexScan = 1,
    /// The row is new in the table.
    Table = 2,
}

/// A row and its [`Source`] as an integer, which the server's external sort can order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct SortKey(pub i64);

impl SortKey {
    pub fn new(row: RowId, source: Source) -> Self {
        Self(i64::from(row.block) << 18 | i64::from(row.offset) << 2 | source as i64)
    }

    fn get_row(self) -> RowId {
        RowId {
            block: (self.0 >> 18) as u32,
            offset: (self.0 >> 2) as u16,
        }
    }

    pub fn has_source(self, source: Source) -> bool {
        self.0 & 3 == source as i64
    }
}

/// The state of a new row that no writer has inserted into the index.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RowState {
    Missing(RowId),
    /// The index has the row nevertheless.
    Present(RowId),
}

/// Joins the sorted keys of each row.
#[derive(Debug, Clone, Copy, Default)]
pub struct Merge {
    /// The first key of the current row.
    first_key: Option<SortKey>,
    previous_key: Option<SortKey>,
}

impl Merge {
    /// Takes each key in ascending order, and reports each row at most once.
    pub fn add_key(&mut self, key: SortKey) -> Option<RowState> {
        let row = key.get_row();
        self.first_key.take_if(|first| first.get_row() != row);
        let first_key = *self.first_key.get_or_insert(key);
        let is_repeated = self.previous_key.replace(key) == Some(key);
        if is_repeated || !key.has_source(Source::Table) || first_key.has_source(Source::Writer) {
            None
        } else if first_key.has_source(Source::IndexScan) {
            Some(RowState::Present(row))
        } else {
            Some(RowState::Missing(row))
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    const INDEX_OID: u32 = 7;
    const WRITER_COUNT: usize = 4;

    #[derive(Debug, Clone, Copy)]
    enum Step {
        Insert { writer: usize, sees_ready: bool },
        End { writer: usize, commits: bool },
        TakeSnapshot,
        RunRound,
    }

    /// A table with concurrent writers, and an index that keeps duplicates.
    #[derive(Default)]
    struct Model {
        next_xid: u32,
        running_xids: [Option<u32>; WRITER_COUNT],
        committed_xids: BTreeSet<u32>,
        rows: Vec<(RowId, u32)>,
        log: Vec<Record>,
        index: Vec<RowId>,
        coverage: Option<Coverage>,
        /// Taken some steps before the round that uses it.
        round_snapshot: Option<Snapshot>,
        is_ready: bool,
    }

    impl Model {
        fn take_snapshot(&self) -> Snapshot {
            Snapshot::new(self.next_xid, self.running_xids.into_iter().flatten())
        }

        fn list_visible_rows(&self, snapshot: &Snapshot) -> Vec<RowId> {
            (self.rows.iter())
                .filter(|(_, xid)| snapshot.has_ended(*xid) && self.committed_xids.contains(xid))
                .map(|&(row, _)| row)
                .collect()
        }

        fn run_step(&mut self, step: Step) {
            match step {
                Step::Insert { writer, sees_ready } => {
                    let xid = *self.running_xids[writer].get_or_insert_with(|| {
                        self.next_xid = self.next_xid.wrapping_add(1);
                        self.next_xid.wrapping_sub(1)
                    });
                    let number = (self.rows.len() as u32).wrapping_mul(0x9e37_79b9);
                    let row = RowId {
                        block: number & 0x8000_0001,
                        offset: self.rows.len() as u16 ^ (number as u16 & 0x8000),
                    };
                    self.rows.push((row, xid));
                    self.log.push(Record::Row { row, xid });
                    let index_oid = INDEX_OID + u32::from(!(self.is_ready && sees_ready));
                    self.log.push(Record::IndexEntry { row, index_oid });
                    self.index.extend((index_oid == INDEX_OID).then_some(row));
                }
                Step::End { writer, commits } => {
                    let xid = self.running_xids[writer].take();
                    self.committed_xids.extend(xid.filter(|_| commits));
                }
                Step::TakeSnapshot => self.round_snapshot = Some(self.take_snapshot()),
                Step::RunRound => {
                    if let Some(snapshot) = self.round_snapshot.take() {
                        self.run_round(snapshot);
                    }
                }
            }
        }

        /// The first round is the build's scan.
        fn run_round(&mut self, snapshot: Snapshot) {
            let visible_rows = self.list_visible_rows(&snapshot);
            let Some(coverage) = self.coverage.take() else {
                self.index = visible_rows;
                self.coverage = Some(Coverage {
                    snapshot,
                    log_position: 0,
                });
                return;
            };
            let records = &self.log[coverage.log_position as usize..];
            let mut round = Round::new(INDEX_OID, coverage, snapshot);
            let mut keys =
                Vec::from_iter((records.iter()).filter_map(|&record| round.select_record(record)));
            keys.extend((self.index.iter()).map(|&row| SortKey::new(row, Source::IndexScan)));
            keys.sort_unstable();
            let mut merge = Merge::default();
            for state in keys.into_iter().filter_map(|key| merge.add_key(key)) {
                let RowState::Missing(row) = state else {
                    panic!("expected only missing rows, found {state:?}");
                };
                self.index
                    .extend(visible_rows.contains(&row).then_some(row));
            }
            self.coverage = Some(round.finish());
        }
    }

    fn generate_steps() -> impl Strategy<Value = Vec<Step>> {
        let generate_writer = || (0..WRITER_COUNT, prop::bool::weighted(0.7));
        let step = prop_oneof![
            4 => generate_writer().prop_map(|(writer, sees_ready)| Step::Insert { writer, sees_ready }),
            3 => generate_writer().prop_map(|(writer, commits)| Step::End { writer, commits }),
            1 => Just(Step::TakeSnapshot),
            1 => Just(Step::RunRound),
        ];
        prop::collection::vec(step, 0..80)
    }

    proptest! {
        #[test]
        fn index_has_each_visible_row_exactly_once(
            first_xid in prop_oneof![Just(3), u32::MAX - 20.., Just((1 << 31) - 10)],
            steps_before_ready in generate_steps(),
            steps_after_ready in generate_steps(),
        ) {
            let mut model = Model { next_xid: first_xid, ..Model::default() };
            for steps in [steps_before_ready, steps_after_ready] {
                for step in steps.into_iter().chain([Step::TakeSnapshot, Step::RunRound]) {
                    model.run_step(step);
                }
                model.is_ready = true;
            }
            for row in model.list_visible_rows(&model.take_snapshot()) {
                prop_assert_eq!(model.index.iter().filter(|&&entry| entry == row).count(), 1);
            }
            if model.running_xids == [None; WRITER_COUNT] {
                prop_assert_eq!(model.coverage.unwrap().log_position, model.log.len() as u64);
            }
        }

        #[test]
        fn early_rounds_insert_at_most_twice_the_first(row_counts: Vec<u32>) {
            let (mut previous, mut total) = (None, 0);
            for row_count in row_counts.iter().map(|&count| u64::from(count)) {
                if !should_run_round(previous, row_count) {
                    break;
                }
                (previous, total) = (Some(row_count), total + row_count);
            }
            let first = row_counts.first().map_or(0, |&count| u64::from(count));
            prop_assert!((first..=2 * first).contains(&total));
        }
    }

    #[test]
    fn merge_reports_a_scanned_row_as_present_once() {
        let row = RowId {
            block: u32::MAX,
            offset: u16::MAX,
        };
        let mut merge = Merge::default();
        let states = [Source::IndexScan, Source::Table, Source::Table]
            .map(|source| merge.add_key(SortKey::new(row, source)));
        assert_eq!(states, [None, Some(RowState::Present(row)), None]);
    }
}
