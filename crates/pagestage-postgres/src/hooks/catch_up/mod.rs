//! Validates a concurrent build from its table's insertion log, instead of scans (V1-V6).
//!
//! Rounds before the publish insert most of the missing rows into the staged index, which needs no
//! WAL and no store. Rounds after it insert those of the publish, and read the index from its
//! retained files. One more round, with the server's reference snapshot, is the validation.
//!
//! `pg_guard` would strip the constraint name and the context from the errors of the access method
//! and of index expressions. The functions that insert rows therefore have none: errors `longjmp`
//! past them, they hold no value with a destructor, and all else runs in [`run_guarded`].
//!
//! The fault points `postgres.bug.*` each break an invariant, for the tests that must notice.

mod builds;
mod check;
mod conversions;
mod inserter;
pub mod remote;
mod sort;
mod writer;

use std::sync::atomic::Ordering::Relaxed;

use pagestage_catch_up::{Round, RowId, RowState, Source, should_run_round};
use pgrx::pg_sys::IndexUniqueCheck::{
    UNIQUE_CHECK_EXISTING, UNIQUE_CHECK_PARTIAL, UNIQUE_CHECK_YES,
};
use pgrx::pg_sys::Relation;
use pgrx::pg_sys::panic::pgrx_extern_c_guard as run_guarded;
use pgrx::prelude::*;

use self::builds::{Fallback, update_build};
pub use self::builds::{has_log, is_supported, release_files, retain_files};
use self::conversions::{convert_snapshot, get_index_name};
use self::inserter::RowInserter;
use self::sort::RowSort;
use crate::shared::insertion_logs::get_log_table;

/// The most rows whose table pages are prefetched together.
const MAX_BATCH_ROWS: usize = 1024;
/// After this many duplicate keys, the next one fails the build at once (V6).
const MAX_CONFLICT_COUNT: usize = 1 << 20;

/// Where the pages of an index are that is not yet ready.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    Staged,
    Published,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// No other process uses the index yet.
    Build {
        stage: Stage,
        previous_row_count: Option<u64>,
    },
    Validation,
}

pub fn install_hooks() {
    // SAFETY: hooks are installed while the postmaster loads the library.
    unsafe {
        pg_sys::concurrent_index_created_hook = Some(builds::register_build);
        pg_sys::index_build_scan_hook = Some(builds::record_scan);
        pg_sys::heap_roots_inserted_hook = Some(writer::record_rows);
        pg_sys::index_insert_hook = Some(writer::record_index_entry);
        pg_sys::validate_index_hook = Some(validate_from_log);
    }
}

/// Inserts the rows that have committed since the last snapshot, until few are left.
///
/// # Safety
///
/// `ambuild` must have returned for the open relations. Errors `longjmp` past the caller.
pub unsafe fn run_rounds(table: Relation, index: Relation, stage: Stage) {
    // SAFETY: the caller's guarantee.
    unsafe {
        if update_build((*index).rd_id, |_| ()).is_none() {
            return;
        }
        let mut previous_row_count = None;
        loop {
            let snapshot = run_guarded(|| {
                pagestage_fault::hit(match stage {
                    Stage::Staged => "postgres.catch_up.round_started",
                    Stage::Published => "postgres.catch_up.published_round_started",
                });
                pg_sys::RegisterSnapshot(pg_sys::GetLatestSnapshot())
            });
            previous_row_count = run_round(
                table,
                index,
                snapshot,
                Phase::Build {
                    stage,
                    previous_row_count,
                },
            );
            run_guarded(|| pg_sys::UnregisterSnapshot(snapshot));
            if previous_row_count.is_none() {
                return;
            }
        }
    }
}

unsafe extern "C-unwind" fn validate_from_log(
    table: Relation,
    index: Relation,
    snapshot: pg_sys::Snapshot,
) -> bool {
    // SAFETY: both relations are open, and `snapshot` is registered.
    unsafe {
        let Some(is_checked) = update_build((*index).rd_id, |build| build.is_checked) else {
            return false;
        };
        run_guarded(|| pagestage_fault::hit("postgres.catch_up.validation_started"));
        recheck_conflicts(table, index, snapshot);
        let is_complete = run_round(table, index, snapshot, Phase::Validation).is_some();
        run_guarded(|| finish_build(index));
        if is_complete && is_checked {
            check::check_omissions(table, index, snapshot);
        }
        is_complete
    }
}

/// Raises the error that stock validation would, for a duplicate key that still exists (V6). A
/// fallback needs this too, because its scans skip a row that the index has.
unsafe fn recheck_conflicts(table: Relation, index: Relation, snapshot: pg_sys::Snapshot) {
    // SAFETY: both relations are open, and `snapshot` is registered.
    unsafe {
        let take_row = || update_build((*index).rd_id, |build| build.conflicting_rows.pop())?;
        while let Some(row) = take_row() {
            let inserter = run_guarded(|| RowInserter::begin(table, index, snapshot));
            inserter.insert_row(row, UNIQUE_CHECK_EXISTING);
            run_guarded(|| inserter.end());
        }
    }
}

/// Advances the build's coverage to `snapshot`. Returns the number of new rows in the log, or `None`
/// without a change if the log is unusable or the round is not worthwhile.
unsafe fn run_round(
    table: Relation,
    index: Relation,
    snapshot: pg_sys::Snapshot,
    phase: Phase,
) -> Option<u64> {
    // SAFETY: both relations are open, and `snapshot` is registered.
    unsafe {
        let index_oid = (*index).rd_id;
        let (mut sort, row_count) = run_guarded(|| select_rows(table, index, snapshot, phase))?;
        let inserter = run_guarded(|| RowInserter::begin(table, index, snapshot));
        let mut unique_check = match phase {
            Phase::Build { .. } => UNIQUE_CHECK_PARTIAL,
            Phase::Validation => UNIQUE_CHECK_YES,
        };
        let counter = match phase {
            Phase::Build {
                stage: Stage::Staged,
                ..
            } => &get_log_table().early_row_count,
            _ => &get_log_table().late_row_count,
        };
        let mut batch = [RowId {
            block: 0,
            offset: 0,
        }; MAX_BATCH_ROWS];
        while let batch_length @ 1.. =
            run_guarded(|| read_batch(table, index, &mut sort, &mut batch))
        {
            for &row in &batch[..batch_length] {
                let Some(is_unique) = inserter.insert_row(row, unique_check) else {
                    continue;
                };
                counter.fetch_add(1, Relaxed);
                if !is_unique {
                    update_build(index_oid, |build| {
                        build.conflicting_rows.push(row);
                        if build.conflicting_rows.len() >= MAX_CONFLICT_COUNT {
                            unique_check = UNIQUE_CHECK_YES;
                        }
                    });
                }
            }
        }
        run_guarded(|| {
            inserter.end();
            sort.end();
        });
        Some(row_count)
    }
}

/// Reads the log, and returns the sorted keys of the round and the number of its new rows. The
/// coverage advances at once, because an error in the insertions ends the build.
unsafe fn select_rows(
    table: Relation,
    index: Relation,
    snapshot: pg_sys::Snapshot,
    phase: Phase,
) -> Option<(RowSort, u64)> {
    // SAFETY: `index` is open, and `snapshot` is registered.
    let (index_oid, snapshot) = unsafe { ((*index).rd_id, convert_snapshot(snapshot)) };
    let (log, coverage, is_checked) = update_build(index_oid, |build| {
        if build.log.is_ok() && build.coverage.is_none() {
            build.log = Err(Fallback::ScanCount);
        }
        let log = build.log.as_ref().ok()?.create_reader();
        Some((log, build.coverage.clone()?, build.is_checked))
    })??;
    let first_position = coverage.log_position;
    let mut round = Round::new(index_oid.to_u32(), coverage, snapshot);
    let (mut sort, mut row_count) = (RowSort::begin(), 0);
    let result = log.read_records(first_position, |record| {
        check_for_interrupts!();
        if let Some(key) = round.select_record(record) {
            row_count += u64::from(key.has_source(Source::Table));
            sort.add_key(key);
        }
    });
    let should_run = match (result, phase) {
        (Err(error), _) => {
            update_build(index_oid, |build| build.log = Err(error.into()));
            false
        }
        (
            _,
            Phase::Build {
                previous_row_count, ..
            },
        ) => should_run_round(previous_row_count, row_count),
        (_, Phase::Validation) => true,
    };
    if !should_run {
        sort.end();
        return None;
    }
    update_build(index_oid, |build| build.coverage = Some(round.finish()));
    if is_checked {
        // SAFETY: both relations are open.
        unsafe { sort.add_index_entries(table, index) };
    }
    sort.finish_input();
    if phase == Phase::Validation {
        // SAFETY: only updates this process's progress.
        unsafe {
            pg_sys::pgstat_progress_update_param(
                pg_sys::PROGRESS_CREATEIDX_PHASE as i32,
                pg_sys::PROGRESS_CREATEIDX_PHASE_VALIDATE_TABLESCAN.into(),
            );
        }
    }
    Some((sort, row_count))
}

/// Fills `batch` with the next missing rows, prefetches their table pages, and returns their number.
unsafe fn read_batch(
    table: Relation,
    index: Relation,
    sort: &mut RowSort,
    batch: &mut [RowId],
) -> usize {
    // SAFETY: both relations are open. No truncation has removed a logged block (V4).
    unsafe {
        let tablespace_oid = (*(*table).rd_rel).reltablespace;
        let max_block_count = pg_sys::get_tablespace_maintenance_io_concurrency(tablespace_oid);
        let (mut row_count, mut block_count) = (0, 0);
        while row_count < batch.len() && block_count < max_block_count.max(1) {
            let row = match sort.read_row() {
                Some(RowState::Missing(row)) => row,
                Some(RowState::Present(row)) => check::raise_mismatch(index, "duplicated", row),
                None => break,
            };
            if row_count == 0 || batch[row_count - 1].block != row.block {
                pg_sys::PrefetchBuffer(table, pg_sys::ForkNumber::MAIN_FORKNUM, row.block);
                block_count += 1;
            }
            batch[row_count] = row;
            row_count += 1;
        }
        row_count
    }
}

/// Releases the build's log, and reports how the index is validated.
unsafe fn finish_build(index: Relation) {
    // SAFETY: `index` is open.
    let (index_oid, name) = unsafe { ((*index).rd_id, get_index_name(index)) };
    let build = builds::remove_build(index_oid).expect("only an abort removes a running build");
    let counter = match build.log {
        Ok(_) => &get_log_table().validation_count,
        Err(reason) => {
            log!("pagestage: validating index {name:?} with scans, because {reason}");
            &get_log_table().fallback_count
        }
    };
    counter.fetch_add(1, Relaxed);
}
