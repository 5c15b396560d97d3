//! Inserts rows into an index as stock validation does, but fetches each by its TID.

use std::ptr::null_mut;

use pagestage_catch_up::RowId;
use pgrx::itemptr::item_pointer_set_all;
use pgrx::pg_sys::{
    Datum, EState, ExprContext, ExprState, IndexFetchTableData, IndexInfo, IndexUniqueCheck,
    ItemPointer, ItemPointerData, Relation, TupleTableSlot,
};
use pgrx::prelude::*;

// Unlike those in `pg_sys`, these declarations let an error pass unchanged.
unsafe extern "C-unwind" {
    fn ProcessInterrupts();
    fn MemoryContextReset(context: pg_sys::MemoryContext);
    fn FormIndexDatum(
        info: *mut IndexInfo,
        slot: *mut TupleTableSlot,
        state: *mut EState,
        values: *mut Datum,
        nulls: *mut bool,
    );
    fn index_insert(
        index: Relation,
        values: *mut Datum,
        nulls: *mut bool,
        tid: ItemPointer,
        table: Relation,
        unique_check: IndexUniqueCheck::Type,
        is_unchanged: bool,
        info: *mut IndexInfo,
    ) -> bool;
}

/// Has no destructor. After an error, the server releases what it holds.
#[derive(Clone, Copy)]
pub struct RowInserter {
    table: Relation,
    index: Relation,
    snapshot: pg_sys::Snapshot,
    info: *mut IndexInfo,
    state: *mut EState,
    context: *mut ExprContext,
    predicate: *mut ExprState,
    fetch: *mut IndexFetchTableData,
}

impl RowInserter {
    /// # Safety
    ///
    /// Both relations must stay open, and `snapshot` registered, until [`Self::end`].
    pub unsafe fn begin(table: Relation, index: Relation, snapshot: pg_sys::Snapshot) -> Self {
        // SAFETY: the caller's guarantee. The table is a heap, which has every callback.
        unsafe {
            let info = pg_sys::BuildIndexInfo(index);
            (*info).ii_Concurrent = true;
            let state = pg_sys::CreateExecutorState();
            let context = pg_sys::MakePerTupleExprContext(state);
            (*context).ecxt_scantuple = pg_sys::table_slot_create(table, null_mut());
            let begin_fetch = (*(*table).rd_tableam).index_fetch_begin.unwrap_unchecked();
            Self {
                table,
                index,
                snapshot,
                info,
                state,
                context,
                predicate: pg_sys::ExecPrepareQual((*info).ii_Predicate, state),
                fetch: pg_sys::ffi::pg_guard_ffi_boundary(|| begin_fetch(table)),
            }
        }
    }

    /// Inserts the version of `row` that the snapshot sees, if there is one and it satisfies the
    /// predicate. Returns `None` otherwise, or whether `unique_check` has found no conflict.
    ///
    /// # Safety
    ///
    /// Errors `longjmp` past the callers, which must hold no value with a destructor.
    pub unsafe fn insert_row(
        &self,
        row: RowId,
        unique_check: IndexUniqueCheck::Type,
    ) -> Option<bool> {
        let mut root_tid = ItemPointerData::default();
        item_pointer_set_all(&mut root_tid, row.block, row.offset);
        let mut version_tid = root_tid;
        let mut values = [Datum::null(); pg_sys::INDEX_MAX_KEYS as usize];
        let mut nulls = [false; pg_sys::INDEX_MAX_KEYS as usize];
        // SAFETY: `begin` has initialized the pointers, and the arrays fit any index.
        unsafe {
            if (&raw const pg_sys::InterruptPending).read_volatile() != 0 {
                ProcessInterrupts();
            }
            MemoryContextReset((*self.context).ecxt_per_tuple_memory);
            let slot = (*self.context).ecxt_scantuple;
            let fetch_row = (*(*self.table).rd_tableam).index_fetch_tuple;
            let is_visible = fetch_row.unwrap_unchecked()(
                self.fetch,
                &mut version_tid,
                self.snapshot,
                slot,
                &mut false,
                null_mut(),
            );
            if !is_visible || !self.evaluate_predicate() {
                return None;
            }
            if version_tid.ip_posid != row.offset
                && pagestage_fault::is_triggered("postgres.bug.version_tid")
            {
                root_tid = version_tid;
            }
            let (values, nulls) = (values.as_mut_ptr(), nulls.as_mut_ptr());
            FormIndexDatum(self.info, slot, self.state, values, nulls);
            let unique_check = match (*self.info).ii_Unique {
                true => unique_check,
                false => IndexUniqueCheck::UNIQUE_CHECK_NO,
            };
            let is_unique = index_insert(
                self.index,
                values,
                nulls,
                &mut root_tid,
                self.table,
                unique_check,
                false,
                self.info,
            );
            Some(is_unique || unique_check != IndexUniqueCheck::UNIQUE_CHECK_PARTIAL)
        }
    }

    /// Does what the server's inline function `ExecQual` does.
    unsafe fn evaluate_predicate(&self) -> bool {
        // SAFETY: a prepared expression has an evaluation function.
        unsafe {
            let Some(predicate) = self.predicate.as_ref() else {
                return true;
            };
            let previous_context = pg_sys::CurrentMemoryContext;
            pg_sys::CurrentMemoryContext = (*self.context).ecxt_per_tuple_memory;
            let evaluate = predicate.evalfunc.unwrap_unchecked();
            let result = evaluate(self.predicate, self.context, &mut false);
            pg_sys::CurrentMemoryContext = previous_context;
            result.value() != 0
        }
    }

    /// No copy may be used afterwards.
    pub fn end(self) {
        // SAFETY: `begin` has initialized the pointers.
        unsafe {
            let end_fetch = (*(*self.table).rd_tableam).index_fetch_end;
            pg_sys::ffi::pg_guard_ffi_boundary(|| end_fetch.unwrap_unchecked()(self.fetch));
            pg_sys::ExecDropSingleTupleTableSlot((*self.context).ecxt_scantuple);
            pg_sys::index_insert_cleanup(self.index, self.info);
            pg_sys::FreeExecutorState(self.state);
        }
    }
}
