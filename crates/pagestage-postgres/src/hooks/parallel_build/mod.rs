//! What the parallel builds of GiST indexes and of B-trees have in common.

pub mod files;
pub mod guard;
pub mod scheduling;
pub mod shared;

use std::ffi::c_void;

use pgrx::pg_sys::ForkNumber::MAIN_FORKNUM;
use pgrx::pg_sys::{self, IndexBuildResult, IndexInfo, Relation, TableScanDesc};

const MIN_PARTICIPANT_MEMORY_BYTES: usize = 8 << 20;

pub enum ScanRange {
    Block(u32),
    Table,
    /// This participant's part of a parallel scan.
    Shared(TableScanDesc),
}

#[derive(Clone, Copy, Default)]
pub struct ScanCounts {
    pub live_row_count: f64,
    pub entry_count: u64,
}

/// # Safety
///
/// `relation` must be open.
pub unsafe fn count_blocks(relation: Relation) -> u32 {
    // SAFETY: the caller's guarantee.
    unsafe { pg_sys::RelationGetNumberOfBlocksInFork(relation, MAIN_FORKNUM) }
}

/// The planner decides whether workers are safe and worthwhile, and applies the table's option
/// `parallel_workers`. Its own count assumes a sort, and grows with the logarithm of the size.
pub unsafe fn choose_worker_count(table: Relation, index: Relation, memory_bytes: usize) -> usize {
    // SAFETY: both relations are open, and a heap has the standard options.
    unsafe {
        let planned_count =
            pg_sys::plan_create_index_workers((*table).rd_id, (*index).rd_id) as usize;
        let options = (*table).rd_options.cast::<pg_sys::StdRdOptions>().as_ref();
        if planned_count == 0 || options.is_some_and(|options| options.parallel_workers >= 0) {
            return planned_count;
        }
        (count_blocks(table) as usize / pg_sys::min_parallel_table_scan_size.max(1) as usize)
            .min(memory_bytes / MIN_PARTICIPANT_MEMORY_BYTES - 1)
            .min(pg_sys::max_parallel_maintenance_workers as usize)
            .max(planned_count)
    }
}

/// Passes `callback` each row of `range` that the server would index (G4). Returns the count of
/// live rows.
///
/// # Safety
///
/// `table` must be a heap, and `info` must describe `index`. An error does `longjmp` past the caller.
pub unsafe fn scan_range(
    table: Relation,
    index: Relation,
    info: *mut IndexInfo,
    range: ScanRange,
    callback: pg_sys::IndexBuildCallback,
    argument: *mut c_void,
) -> f64 {
    let (is_whole_table, first_block, block_count, scan) = match range {
        ScanRange::Block(block) => (false, block, 1, std::ptr::null_mut()),
        ScanRange::Table => (true, 0, pg_sys::InvalidBlockNumber, std::ptr::null_mut()),
        ScanRange::Shared(scan) => (true, 0, pg_sys::InvalidBlockNumber, scan),
    };
    let (allows_sync, is_any_visible, reports_progress) = (is_whole_table, false, is_whole_table);
    // SAFETY: the heap has this function, which ends `scan`.
    unsafe {
        ((*(*table).rd_tableam).index_build_range_scan).unwrap_unchecked()(
            table,
            index,
            info,
            allows_sync,
            is_any_visible,
            reports_progress,
            first_block,
            block_count,
            callback,
            argument,
            scan,
        )
    }
}

/// Extends `index` by `block_count` zero pages that only the caller writes (G2), and returns the
/// first. It is at least `min_block`: the blocks below that are added too, if they are missing.
///
/// # Safety
///
/// `index` must be open, and the caller must hold its extension lock, which also excludes members of
/// the lock group.
pub unsafe fn extend_and_unlock(index: Relation, min_block: u32, block_count: usize) -> u32 {
    let lock_mode = pg_sys::ExclusiveLock as pg_sys::LOCKMODE;
    // SAFETY: the caller's guarantee.
    unsafe {
        let old_count = count_blocks(index);
        let first_block = old_count.max(min_block);
        let added_count = (i32::try_from(block_count + (first_block - old_count) as usize).ok())
            .filter(|&count| old_count.checked_add_signed(count + 1).is_some())
            .expect("the index has at most 2^32 - 2 blocks");
        if added_count > 0 {
            let storage = pg_sys::smgropen((*index).rd_locator, (*index).rd_backend);
            pg_sys::smgrzeroextend(storage, MAIN_FORKNUM, old_count, added_count, true);
        }
        pg_sys::UnlockRelationForExtension(index, lock_mode);
        first_block
    }
}

/// Returns the bit fields of an `ItemIdData`. The generated setters write one bit at a time.
pub fn encode_item(offset: usize, size: usize) -> u32 {
    const { assert!(cfg!(target_endian = "little")) };
    offset as u32 | pg_sys::LP_NORMAL << 15 | (size as u32) << 17
}

/// Has no visible effect in a worker.
pub fn report_progress(parameter: u32, value: u64) {
    // SAFETY: `parameter` is one of the server's constants.
    unsafe { pg_sys::pgstat_progress_update_param(parameter as i32, value as i64) };
}

pub fn create_result(counts: impl IntoIterator<Item = ScanCounts>) -> IndexBuildResult {
    (counts.into_iter()).fold(IndexBuildResult::default(), |result, counts| {
        IndexBuildResult {
            heap_tuples: result.heap_tuples + counts.live_row_count,
            index_tuples: result.index_tuples + counts.entry_count as f64,
        }
    })
}
