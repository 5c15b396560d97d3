//! The rounds of an index that a builder holds. This session selects the rows from its log, and the
//! builder inserts them with its own snapshot (B2).

use std::sync::atomic::Ordering::Relaxed;

use pagestage_catch_up::{Coverage, Record, Round, RowId, RowState, Snapshot};
use pgrx::pg_sys::Oid;
use pgrx::prelude::*;

use super::MAX_CONFLICT_COUNT;
use super::builds::update_build;
pub use super::conversions::convert_snapshot;
pub use super::inserter::RowInserter;
use super::sort::RowSort;
use crate::shared::insertion_logs::get_log_table;

/// Records that the index has the rows of a builder's `snapshot` (V3), or that it is empty again.
pub fn reset_coverage(index_oid: Oid, snapshot: Option<Snapshot>) {
    update_build(index_oid, |build| {
        build.conflicting_rows.clear();
        build.coverage = snapshot.map(|snapshot| Coverage {
            snapshot,
            log_position: 0,
        });
    });
}

fn get_coverage(index_oid: Oid) -> Option<Coverage> {
    update_build(index_oid, |build| build.coverage.clone())?
}

/// Returns `None` if the index has no usable log, so that the server validates it (V5).
fn read_records(index_oid: Oid, position: u64, mut visit_record: impl FnMut(Record)) -> Option<()> {
    let log = update_build(index_oid, |build| {
        Some(build.log.as_ref().ok()?.create_reader())
    })??;
    let result = log.read_records(position, |record| {
        check_for_interrupts!();
        visit_record(record)
    });
    (result.map_err(|error| update_build(index_oid, |build| build.log = Err(error.into())))).ok()
}

/// Returns how many logged rows the index may lack, or `None` without a usable log.
pub fn count_new_rows(index_oid: Oid) -> Option<u64> {
    let (coverage, mut row_count) = (get_coverage(index_oid)?, 0);
    read_records(index_oid, coverage.log_position, |record| {
        let is_new = matches!(record, Record::Row { xid, .. } if !coverage.snapshot.has_ended(xid));
        row_count += u64::from(is_new);
    })?;
    Some(row_count)
}

/// The missing rows of one round, in the table's order.
pub struct RemoteRound {
    index_oid: Oid,
    sort: RowSort,
}

impl RemoteRound {
    /// Advances the coverage to the builder's `snapshot`, which precedes this read of the log (V1).
    /// The caller must have all rows inserted, or call [`reset_coverage`].
    pub fn select_rows(index_oid: Oid, snapshot: Snapshot) -> Option<Self> {
        let coverage = get_coverage(index_oid)?;
        let (position, sort) = (coverage.log_position, RowSort::begin());
        let mut round = Round::new(index_oid.to_u32(), coverage, snapshot);
        let result = read_records(index_oid, position, |record| {
            (round.select_record(record).into_iter()).for_each(|key| sort.add_key(key))
        });
        if result.is_none() {
            sort.end();
            return None;
        }
        update_build(index_oid, |build| build.coverage = Some(round.finish()));
        sort.finish_input();
        Some(Self { index_oid, sort })
    }

    /// Returns `None` after the last row.
    pub fn read_rows(&mut self, max_count: usize) -> Option<Vec<RowId>> {
        let states = std::iter::from_fn(|| self.sort.read_row()).take(max_count);
        let rows = Vec::from_iter(states.map(|state| match state {
            RowState::Missing(row) => row,
            RowState::Present(_) => unreachable!("the sort has no key from a scan of the index"),
        }));
        (!rows.is_empty()).then_some(rows)
    }

    /// Returns false if the build has more conflicts than it can keep (V6).
    pub fn record_insertions(&self, row_count: u64, conflicting_rows: Vec<RowId>) -> bool {
        get_log_table()
            .early_row_count
            .fetch_add(row_count, Relaxed);
        let is_within_limit = update_build(self.index_oid, |build| {
            build.conflicting_rows.extend(conflicting_rows);
            build.conflicting_rows.len() < MAX_CONFLICT_COUNT
        });
        is_within_limit == Some(true)
    }

    pub fn end(self) {
        self.sort.end();
    }
}
