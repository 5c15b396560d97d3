//! The hooks through which every writer appends to the insertion logs (V2).

use pagestage_catch_up::Record;
use pagestage_fault::is_triggered;
use pgrx::pg_sys::{HeapTuple, ItemPointer, Relation};
use pgrx::prelude::*;

use super::check;
use super::conversions::convert_to_row;
use crate::shared::insertion_logs;

#[pg_guard]
pub unsafe extern "C-unwind" fn record_rows(
    table: Relation,
    tuples: *mut HeapTuple,
    tuple_count: i32,
) {
    if !insertion_logs::has_logs() || tuple_count > 1 && is_triggered("postgres.bug.unlogged_copy")
    {
        return;
    }
    // SAFETY: `table` is open, the array has `tuple_count` tuples, and their transaction has an XID.
    unsafe {
        // A snapshot that has overflowed lists no subtransactions.
        let xid = match is_triggered("postgres.bug.subtransaction_xid") {
            false => pg_sys::GetTopTransactionId().into_inner(),
            true => pg_sys::GetCurrentTransactionId().into_inner(),
        };
        let records = (0..tuple_count as usize).map(|tuple_index| Record::Row {
            row: convert_to_row((**tuples.add(tuple_index)).t_self),
            xid,
        });
        insertion_logs::append_records((*table).rd_id, records);
    }
}

/// Whether a writer maintains an index depends on the moment at which its statement has opened the
/// table's indexes, so only the insertion itself tells.
#[pg_guard]
pub unsafe extern "C-unwind" fn record_index_entry(index: Relation, tid: ItemPointer) {
    // SAFETY: `index` is an open index, and `tid` is valid.
    let (catalog_row, row) = unsafe { (&*(*index).rd_index, convert_to_row(*tid)) };
    if catalog_row.indisvalid || is_triggered("postgres.bug.unlogged_index_entry") {
        return;
    }
    check::record_stock_insertion(catalog_row.indexrelid, row);
    let index_oid = catalog_row.indexrelid.to_u32();
    let record = Record::IndexEntry { row, index_oid };
    insertion_logs::append_records(catalog_row.indrelid, std::iter::once(record));
}
