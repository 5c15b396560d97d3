//! Keeps a snapshot of a standby from using an index that was built after it.
//!
//! The build of a new index omits the rows that no snapshot of the primary can see, and logs no
//! recovery conflict. The server therefore cancels a scan of it with an older snapshot, which this
//! module avoids by planning without the index.

use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{IndexOptInfo, Oid, PlannerInfo, RelOptInfo, Snapshot, SysCacheIdentifier};
use pgrx::prelude::*;

static mut PREVIOUS_HOOK: pg_sys::get_relation_info_hook_type = None;

pub fn install_hook() {
    // SAFETY: hooks are installed while the postmaster loads the library.
    unsafe {
        PREVIOUS_HOOK = pg_sys::get_relation_info_hook;
        pg_sys::get_relation_info_hook = Some(remove_newer_indexes);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn remove_newer_indexes(
    planner: *mut PlannerInfo,
    table: Oid,
    is_parent: bool,
    relation: *mut RelOptInfo,
) {
    // SAFETY: the arguments are the planner's, and the list holds `IndexOptInfo` pointers.
    unsafe {
        if let Some(previous_hook) = PREVIOUS_HOOK {
            pg_guard_ffi_boundary(|| previous_hook(planner, table, is_parent, relation));
        }
        let Some(horizon) = get_horizon().filter(|_| !(*relation).indexlist.is_null()) else {
            return;
        };
        for position in (0..(*(*relation).indexlist).length).rev() {
            let cell = (*(*relation).indexlist).elements.add(position as usize);
            let index = (*(*cell).ptr_value.cast::<IndexOptInfo>()).indexoid;
            if is_index_newer(index, horizon) {
                (*relation).indexlist =
                    pg_sys::list_delete_nth_cell((*relation).indexlist, position);
                (*(*planner).glob).transientPlan = true;
            }
        }
    }
}

/// The oldest snapshot with which a plan can run, also after it has been cached.
#[derive(Clone, Copy)]
enum Horizon {
    Snapshot(Snapshot),
    /// An open cursor has a snapshot of its own, which is no older than `TransactionXmin`.
    Cursor,
}

/// Returns `None` unless the transaction or its imported snapshot began on a standby. A top-level
/// statement of READ COMMITTED has no horizon either, because it takes a new snapshot after planning.
fn get_horizon() -> Option<Horizon> {
    // SAFETY: reads the process's own state.
    unsafe {
        if !pg_sys::ActiveSnapshotSet()
            || !(pg_sys::TransactionStartedDuringRecovery()
                || (*pg_sys::GetActiveSnapshot()).takenDuringRecovery)
        {
            return None;
        }
        let has_one_snapshot = pg_sys::XactIsoLevel >= pg_sys::XACT_REPEATABLE_READ as i32;
        // A cursor that a function fetches is not ready, and is older than the outer statement.
        let is_in_cursor = (pg_sys::ActivePortal.as_ref()).is_some_and(|portal| *portal.name != 0);
        if !has_one_snapshot && (is_in_cursor || !pg_sys::ThereAreNoReadyPortals()) {
            return Some(Horizon::Cursor);
        }
        // Parallel workers and fast-path calls have no portal either, but keep their snapshot.
        let is_top_level = pg_sys::ActivePortal.is_null()
            && pg_sys::ParallelWorkerNumber < 0
            && !pg_sys::debug_query_string.is_null();
        (has_one_snapshot || !is_top_level).then(|| Horizon::Snapshot(pg_sys::GetOldestSnapshot()))
    }
}

/// # Safety
///
/// `horizon` must be current.
unsafe fn is_index_newer(index: Oid, horizon: Horizon) -> bool {
    // SAFETY: the row is valid until its release.
    unsafe {
        let row = pg_sys::SearchSysCache1(SysCacheIdentifier::INDEXRELID as i32, index.into());
        if row.is_null() {
            return false;
        }
        let xid = pg_sys::HeapTupleHeaderGetXmin((*row).t_data);
        pg_sys::ReleaseSysCache(row);
        match horizon {
            Horizon::Snapshot(snapshot) => pg_sys::XidInMVCCSnapshot(xid, snapshot),
            Horizon::Cursor => !pg_sys::TransactionIdPrecedes(xid, pg_sys::TransactionXmin),
        }
    }
}
