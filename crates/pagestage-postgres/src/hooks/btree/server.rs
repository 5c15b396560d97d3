//! Server functions without `pg_guard`, which would strip the constraint's name from a unique
//! violation. Their errors `longjmp`, so no frame of this module holds a value with a destructor.

use std::ffi::{c_int, c_void};

use pgrx::pg_sys::{self, Datum, IndexTuple, ItemPointerData, Relation, TupleDesc, Tuplesortstate};

use super::order::Uniqueness;
use crate::ffi;

const DEFAULT_FILL_FACTOR: usize = 90;

unsafe extern "C-unwind" {
    pub fn ProcessInterrupts();
    pub fn LockRelationForExtension(relation: Relation, mode: pg_sys::LOCKMODE);
    pub fn pfree(pointer: *mut c_void);

    pub fn index_form_tuple(
        layout: TupleDesc,
        values: *const Datum,
        nulls: *const bool,
    ) -> IndexTuple;
    pub fn index_deform_tuple(
        tuple: IndexTuple,
        layout: TupleDesc,
        values: *mut Datum,
        nulls: *mut bool,
    );
    pub fn nocache_index_getattr(tuple: IndexTuple, column: c_int, layout: TupleDesc) -> Datum;

    pub fn tuplesort_putindextuplevalues(
        sort: *mut Tuplesortstate,
        index: Relation,
        tid: *const ItemPointerData,
        values: *const Datum,
        nulls: *const bool,
    );
    pub fn tuplesort_performsort(sort: *mut Tuplesortstate);
    pub fn tuplesort_getindextuple(sort: *mut Tuplesortstate, is_forward: bool) -> IndexTuple;

    pub fn _bt_mkscankey(index: Relation, tuple: IndexTuple) -> *mut InsertionKey;
    pub fn _bt_truncate(
        index: Relation,
        last_left: IndexTuple,
        first_right: IndexTuple,
        key: *mut InsertionKey,
    ) -> IndexTuple;
    pub fn _bt_keep_natts_fast(index: Relation, left: IndexTuple, right: IndexTuple) -> c_int;
    pub fn _bt_form_posting(
        base: IndexTuple,
        tids: *const ItemPointerData,
        tid_count: c_int,
    ) -> IndexTuple;
    pub fn _bt_check_third_page(
        index: Relation,
        table: Relation,
        is_leaf: bool,
        page: pg_sys::Page,
        tuple: IndexTuple,
    );
    pub fn _bt_initmetapage(
        page: pg_sys::Page,
        root_block: u32,
        root_level: u32,
        has_equal_images: bool,
    );
}

/// The start of `BTScanInsertData`, from `access/nbtree.h`.
#[repr(C)]
pub struct InsertionKey {
    has_heap_key_space: bool,
    pub has_equal_images: bool,
}

/// `BTOptions`, from `access/nbtree.h`.
#[repr(C)]
struct BTreeOptions {
    varlena_header: i32,
    fill_factor: i32,
    cleanup_scale_factor: f64,
    deduplicates: bool,
}

#[derive(Clone, Copy)]
pub struct LeafOptions {
    pub fill_factor: usize,
    pub deduplicates: bool,
}

/// # Safety
///
/// `index` must be an open B-tree.
pub unsafe fn get_leaf_options(index: Relation, is_unique: bool) -> LeafOptions {
    // SAFETY: the caller's guarantee.
    unsafe {
        let options = (*index).rd_options.cast::<BTreeOptions>().as_ref();
        LeafOptions {
            fill_factor: options
                .map_or(DEFAULT_FILL_FACTOR, |options| options.fill_factor as usize),
            deduplicates: options.is_none_or(|options| options.deduplicates)
                && !is_unique
                && ffi::_bt_allequalimage(index, false),
        }
    }
}

/// Accounts for the work of `row_count` rows. In the leader, it raises the errors of workers.
pub fn check_interrupts(row_count: usize) {
    crate::hooks::parallel_build::scheduling::yield_if_due(row_count);
    // SAFETY: a signal handler sets the flag, and the callers hold no value with a destructor.
    unsafe {
        if (&raw const pg_sys::InterruptPending).read_volatile() != 0 {
            ProcessInterrupts();
        }
    }
}

/// # Safety
///
/// `index` must be a B-tree, and both relations must outlive the sort.
pub unsafe fn begin_sort(
    table: Relation,
    index: Relation,
    uniqueness: Uniqueness,
    memory_bytes: usize,
) -> *mut Tuplesortstate {
    let Uniqueness {
        is_unique,
        has_equal_nulls,
    } = uniqueness;
    let (memory_kilobytes, coordination) = ((memory_bytes / 1024) as c_int, std::ptr::null_mut());
    // SAFETY: the caller's guarantee.
    unsafe {
        pg_sys::tuplesort_begin_index_btree(
            table,
            index,
            is_unique,
            has_equal_nulls,
            memory_kilobytes,
            coordination,
            pg_sys::TUPLESORT_NONE as c_int,
        )
    }
}
