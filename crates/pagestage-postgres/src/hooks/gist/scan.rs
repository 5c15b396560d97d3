//! Turns the rows of the server's table scan into entries. Its errors `longjmp` past these frames.

use std::ffi::c_void;

use bytemuck::Zeroable;
use pagestage_rtree::Entry;
use pgrx::pg_sys::{self, Datum, IndexInfo, ItemPointer, Relation};

use super::operator_class::OperatorClass;
use crate::hooks::parallel_build::guard::run_guarded;
use crate::hooks::parallel_build::{ScanCounts, ScanRange, scan_range, scheduling};

/// The keys of a batch fit into the first block of a memory context.
const BATCH_LENGTH: usize = 32;

#[derive(Clone, Copy)]
pub struct Scanner {
    pub table: Relation,
    pub index: Relation,
    pub operator_class: OperatorClass,
    /// For allocations that end with a row.
    pub context: pg_sys::MemoryContext,
}

struct ScanState<F> {
    scanner: Scanner,
    entry_count: u64,
    batch: [Entry; BATCH_LENGTH],
    batch_length: usize,
    add_entries: F,
}

impl<F: FnMut(&[Entry])> ScanState<F> {
    fn flush_batch(&mut self) {
        run_guarded(|| {
            scheduling::yield_if_due(self.batch_length);
            (self.add_entries)(&self.batch[..self.batch_length]);
            self.entry_count += std::mem::take(&mut self.batch_length) as u64;
            // SAFETY: each key has been copied into its entry.
            unsafe { pg_sys::MemoryContextReset(self.scanner.context) };
        });
    }
}

impl Scanner {
    /// Passes `add_entries` one entry for each row that the server would index (G4).
    ///
    /// # Safety
    ///
    /// `info` must describe the index. No frame up to the server's, and no capture of `add_entries`,
    /// may have a destructor.
    pub unsafe fn scan_table<F: FnMut(&[Entry])>(
        self,
        info: *mut IndexInfo,
        range: ScanRange,
        add_entries: F,
    ) -> ScanCounts {
        let mut state = ScanState {
            scanner: self,
            entry_count: 0,
            batch: Zeroable::zeroed(),
            batch_length: 0,
            add_entries,
        };
        let argument = (&raw mut state).cast();
        // SAFETY: the caller's guarantee, and `state` outlives the call.
        let live_row_count = unsafe {
            scan_range(
                self.table,
                self.index,
                info,
                range,
                Some(add_row::<F>),
                argument,
            )
        };
        state.flush_batch();
        ScanCounts {
            live_row_count,
            entry_count: state.entry_count,
        }
    }
}

unsafe extern "C-unwind" fn add_row<F: FnMut(&[Entry])>(
    _index: Relation,
    tid: ItemPointer,
    values: *mut Datum,
    nulls: *mut bool,
    _is_alive: bool,
    state: *mut c_void,
) {
    // SAFETY: `state` is from `scan_table`, and the arrays have the index's one column.
    unsafe {
        let state = &mut *state.cast::<ScanState<F>>();
        let caller_context = pg_sys::CurrentMemoryContext;
        pg_sys::CurrentMemoryContext = state.scanner.context;
        let key = match *nulls {
            true => None,
            false => state.scanner.operator_class.compress_value(*values),
        };
        pg_sys::CurrentMemoryContext = caller_context;
        let (block, offset) = pgrx::itemptr::item_pointer_get_both(*tid);
        state.batch[state.batch_length] = Entry::new(key, block, offset);
        state.batch_length += 1;
        if state.batch_length == BATCH_LENGTH {
            state.flush_batch();
        }
    }
}
