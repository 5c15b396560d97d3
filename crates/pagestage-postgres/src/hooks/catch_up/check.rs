//! Compares a catch-up with stock validation (`pagestage.validation = verify`).
//!
//! Before each round, a scan of the index shows whether the round would insert a duplicate. After
//! the last one, stock validation must find nothing to add.

use std::cell::Cell;

use pagestage_catch_up::{RowId, RowState, SortKey, Source};
use pgrx::PgSqlErrorCode::ERRCODE_INDEX_CORRUPTED;
use pgrx::pg_sys::panic::pgrx_extern_c_guard as run_guarded;
use pgrx::pg_sys::{Oid, Relation};
use pgrx::prelude::*;

use super::conversions::get_index_name;
use super::sort::RowSort;

thread_local! {
    /// The index that stock validation is checking, and the rows that it has inserted.
    static STOCK_INSERTIONS: Cell<Option<(Oid, RowSort)>> = const { Cell::new(None) };
}

// Unlike those in `pg_sys`, this declaration lets an error pass unchanged.
unsafe extern "C-unwind" {
    fn validate_index(table_oid: Oid, index_oid: Oid, snapshot: pg_sys::Snapshot);
}

pub fn record_stock_insertion(index_oid: Oid, row: RowId) {
    if let Some((checked_oid, sort)) = STOCK_INSERTIONS.get()
        && checked_oid == index_oid
    {
        sort.add_key(SortKey::new(row, Source::Table));
    }
}

pub fn cancel_check() {
    STOCK_INSERTIONS.take();
}

/// Runs stock validation, and raises an error if it adds an entry. Errors `longjmp` past this frame.
///
/// # Safety
///
/// The arguments must be those of the validation hook, which must now decline the index.
pub unsafe fn check_omissions(table: Relation, index: Relation, snapshot: pg_sys::Snapshot) {
    // SAFETY: the caller's guarantee.
    unsafe {
        let mut sort = run_guarded(RowSort::begin);
        STOCK_INSERTIONS.set(Some(((*index).rd_id, sort)));
        validate_index((*table).rd_id, (*index).rd_id, snapshot);
        STOCK_INSERTIONS.take();
        run_guarded(|| {
            // Stock validation also inserts rows that the index does not store, such as nulls.
            sort.add_index_entries(table, index);
            sort.finish_input();
            while let Some(state) = sort.read_row() {
                if let RowState::Present(row) = state {
                    raise_mismatch(index, "omitted", row);
                }
            }
            sort.end();
        });
    }
}

/// # Safety
///
/// `index` must be open.
pub unsafe fn raise_mismatch(index: Relation, verb: &str, RowId { block, offset }: RowId) -> ! {
    // SAFETY: the caller's guarantee.
    let name = unsafe { get_index_name(index) };
    ereport!(
        ERROR,
        ERRCODE_INDEX_CORRUPTED,
        format!("pagestage: the catch-up of index {name:?} has {verb} row ({block},{offset})")
    );
}
