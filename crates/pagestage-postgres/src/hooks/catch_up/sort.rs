//! Sorts and merges the keys of a round in the server's external sort, which bounds their memory.

use std::ffi::c_void;
use std::ptr::null_mut;

use pagestage_catch_up::{Merge, RowState, SortKey, Source};
use pgrx::pg_sys::{ItemPointer, Relation};
use pgrx::prelude::*;

use super::conversions::convert_to_row;

/// Has no destructor. After an error, the server releases its memory and files.
#[derive(Clone, Copy)]
pub struct RowSort {
    state: *mut pg_sys::Tuplesortstate,
    merge: Merge,
}

impl RowSort {
    pub fn begin() -> Self {
        // SAFETY: the operator orders the type.
        let state = unsafe {
            pg_sys::tuplesort_begin_datum(
                pg_sys::INT8OID,
                pg_sys::Int8LessOperator.into(),
                pg_sys::Oid::INVALID,
                false,
                pg_sys::maintenance_work_mem,
                null_mut(),
                pg_sys::TUPLESORT_NONE as i32,
            )
        };
        let merge = Merge::default();
        Self { state, merge }
    }

    pub fn add_key(&self, key: SortKey) {
        // SAFETY: the sort has not ended, and `int8` is passed by value.
        unsafe { pg_sys::tuplesort_putdatum(self.state, key.0.into(), false) };
    }

    /// Adds a key for each entry of `index`, with the scan that stock validation uses.
    ///
    /// # Safety
    ///
    /// Both relations must be open.
    pub unsafe fn add_index_entries(&mut self, table: Relation, index: Relation) {
        #[pg_guard]
        unsafe extern "C-unwind" fn add_entry(tid: ItemPointer, sort: *mut c_void) -> bool {
            // SAFETY: `tid` is valid, and `sort` is the argument of the scan below.
            let (row, sort) = unsafe { (convert_to_row(*tid), &*sort.cast::<RowSort>()) };
            sort.add_key(SortKey::new(row, Source::IndexScan));
            false
        }
        // SAFETY: the caller's guarantee. The callback deletes no entry.
        unsafe {
            let mut info = pg_sys::IndexVacuumInfo {
                index,
                heaprel: table,
                estimated_count: true,
                message_level: pg_sys::DEBUG2 as i32,
                num_heap_tuples: (*(*table).rd_rel).reltuples.into(),
                ..Default::default()
            };
            let sort = std::ptr::from_mut(self).cast();
            pg_sys::index_bulk_delete(&mut info, null_mut(), Some(add_entry), sort);
        }
    }

    pub fn finish_input(&self) {
        // SAFETY: the sort has not ended.
        unsafe { pg_sys::tuplesort_performsort(self.state) };
    }

    pub fn read_row(&mut self) -> Option<RowState> {
        let (mut key, mut is_null) = (pg_sys::Datum::null(), false);
        // SAFETY: the sort has not ended.
        while unsafe {
            pg_sys::tuplesort_getdatum(self.state, true, false, &mut key, &mut is_null, null_mut())
        } {
            if let Some(state) = self.merge.add_key(SortKey(key.value() as i64)) {
                return Some(state);
            }
            check_for_interrupts!();
        }
        None
    }

    /// No copy may be used afterwards.
    pub fn end(self) {
        // SAFETY: the sort has not ended.
        unsafe { pg_sys::tuplesort_end(self.state) };
    }
}
