//! Exempts `SELECT pg_promote()` from recovery conflicts.
//!
//! The statement holds a snapshot that it never uses. Replay of the last WAL would cancel it, so the
//! caller would get an error for a promotion that succeeds. Replay detects a conflicting transaction
//! by the lock on its virtual transaction ID, so that lock is released during the call.

use pgrx::is_a;
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{CommandDest, NodeTag, QueryDesc, ScanDirection};
use pgrx::prelude::*;

static mut PREVIOUS_HOOK: pg_sys::ExecutorRun_hook_type = None;

pub fn install_hook() {
    // SAFETY: hooks are installed while the postmaster loads the library.
    unsafe {
        PREVIOUS_HOOK = pg_sys::ExecutorRun_hook;
        pg_sys::ExecutorRun_hook = Some(run_query);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn run_query(
    query: *mut QueryDesc,
    direction: ScanDirection::Type,
    row_count: u64,
    runs_once: bool,
) {
    // SAFETY: the arguments are the executor's. After an error, the abort finds the lock released,
    // which `VirtualXactLockTableCleanup` permits.
    unsafe {
        let is_exempt = pg_sys::TransactionStartedDuringRecovery()
            && is_promote_call(query)
            && has_no_other_snapshot();
        if is_exempt {
            pg_sys::VirtualXactLockTableCleanup();
        }
        match PREVIOUS_HOOK {
            Some(hook) => pg_guard_ffi_boundary(|| hook(query, direction, row_count, runs_once)),
            None => pg_sys::standard_ExecutorRun(query, direction, row_count, runs_once),
        }
        if is_exempt {
            // A pipeline can run further statements in this transaction.
            pg_sys::InvalidateCatalogSnapshot();
            pg_sys::VirtualXactLockTableInsert(pg_sys::VirtualTransactionId {
                procNumber: (*pg_sys::MyProc).vxid.procNumber,
                localTransactionId: (*pg_sys::MyProc).vxid.lxid,
            });
        }
    }
}

/// Returns whether `query` comes from the client, and only calls `pg_promote` with constants.
///
/// # Safety
///
/// `query` must have been started by the executor.
unsafe fn is_promote_call(query: *mut QueryDesc) -> bool {
    // SAFETY: each node's tag is checked before its cast.
    unsafe {
        let plan = (*(*query).plannedstmt).planTree;
        if !is_a(plan.cast(), NodeTag::T_Result)
            || !(*plan).lefttree.is_null()
            || !(*plan.cast::<pg_sys::Result>()).resconstantqual.is_null()
            || ![CommandDest::DestRemote, CommandDest::DestRemoteExecute]
                .contains(&(*(*query).dest).mydest)
        {
            return false;
        }
        let [target] = get_cells((*plan).targetlist) else {
            return false;
        };
        let target = target.ptr_value.cast::<pg_sys::TargetEntry>();
        let call = (*target).expr.cast::<pg_sys::FuncExpr>();
        is_a(call.cast(), NodeTag::T_FuncExpr)
            && (*call).funcid.to_u32() == pg_sys::F_PG_PROMOTE
            && (get_cells((*call).args).iter())
                .all(|argument| is_a(argument.ptr_value.cast(), NodeTag::T_Const))
    }
}

/// # Safety
///
/// `list` must be null or outlive the result.
unsafe fn get_cells<'a>(list: *mut pg_sys::List) -> &'a [pg_sys::ListCell] {
    // SAFETY: a list has `length` cells.
    unsafe {
        (list.as_ref()).map_or(&[], |list| {
            std::slice::from_raw_parts(list.elements, list.length as usize)
        })
    }
}

/// Returns whether the transaction can read nothing with a snapshot that is older than the call's end.
fn has_no_other_snapshot() -> bool {
    // SAFETY: reads the process's own state. A catalog snapshot is taken again when it is needed.
    unsafe {
        pg_sys::InvalidateCatalogSnapshot();
        // Earlier statements of a block or a pipeline can hold locks, for which replay would wait.
        !pg_sys::IsTransactionBlock()
            && pg_sys::MyXactFlags & pg_sys::XACT_FLAGS_PIPELINING as i32 == 0
            && pg_sys::XactIsoLevel < pg_sys::XACT_REPEATABLE_READ as i32
            && pg_sys::ThereAreNoPriorRegisteredSnapshots()
    }
}
