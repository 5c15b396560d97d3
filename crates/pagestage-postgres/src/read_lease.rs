//! Keeps a replaced primary from answering statements (P5).
//!
//! A hit in shared buffers or a catalog cache bypasses the storage manager, and many of its calls
//! cannot wait, so each statement checks the node's read lease. Those that monitor or control the
//! server or the session do not, because they must work in an outage.

use std::ffi::{CStr, c_char, c_int, c_void};

use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{
    DestReceiver, List, ListCell, NodeTag, ObjectAccessType, Oid, ParamListInfo, PlannedStmt,
    ProcessUtilityContext, QueryCompletion, QueryDesc, QueryEnvironment, RangeTblEntry,
    WaitEventIO,
};
use pgrx::prelude::*;

use crate::error::OrRaise;
use crate::interrupt::WaitEvent;
use crate::{node, standby};

/// Name prefixes of the views that describe the running server.
const MONITORING_VIEW_PREFIXES: &[&str] = &[
    "pagestage_",
    "pg_buffercache",
    "pg_locks",
    "pg_replication_slots",
    "pg_stat_",
    "pg_statio_",
];

/// Name prefixes of the built-in functions that read sequences, large objects, catalogs or the
/// commit log without a query.
const READING_FUNCTION_PREFIXES: &[&str] = &[
    "enum_first",
    "enum_last",
    "enum_range",
    "has_",
    "lo_",
    "loread",
    "lowrite",
    "nextval",
    "pg_current_snapshot",
    "pg_get_constraintdef",
    "pg_get_function",
    "pg_get_indexdef",
    "pg_get_partkeydef",
    "pg_get_ruledef",
    "pg_get_serial_sequence",
    "pg_get_statisticsobjdef",
    "pg_get_triggerdef",
    "pg_get_viewdef",
    "pg_has_role",
    "pg_last_committed_xact",
    "pg_partition_",
    "pg_replication_origin_progress",
    "pg_sequence_",
    "pg_xact_",
    "regclass",
    "setval",
    "to_reg",
    "txid_current_snapshot",
    "txid_status",
];

// The bindings' wrappers would strip the constraint name and the context from these functions' errors.
unsafe extern "C-unwind" {
    fn standard_ExecutorStart(query: *mut QueryDesc, flags: c_int);
    fn standard_ProcessUtility(
        statement: *mut PlannedStmt,
        text: *const c_char,
        is_tree_read_only: bool,
        context: ProcessUtilityContext::Type,
        parameters: ParamListInfo,
        environment: *mut QueryEnvironment,
        receiver: *mut DestReceiver,
        completion: *mut QueryCompletion,
    );
}

static mut PREVIOUS_EXECUTOR_HOOK: pg_sys::ExecutorStart_hook_type = None;
static mut PREVIOUS_UTILITY_HOOK: pg_sys::ProcessUtility_hook_type = None;
static mut PREVIOUS_ACCESS_HOOK: pg_sys::object_access_hook_type = None;

pub fn install_hook() {
    // SAFETY: hooks are installed while the postmaster loads the library.
    unsafe {
        PREVIOUS_EXECUTOR_HOOK = pg_sys::ExecutorStart_hook;
        pg_sys::ExecutorStart_hook = Some(start_executor);
        PREVIOUS_UTILITY_HOOK = pg_sys::ProcessUtility_hook;
        pg_sys::ProcessUtility_hook = Some(process_utility);
        PREVIOUS_ACCESS_HOOK = pg_sys::object_access_hook;
        pg_sys::object_access_hook = Some(check_function);
    }
}

/// Has no `pg_guard`, and holds no value with a destructor: errors `longjmp` past this frame.
unsafe extern "C-unwind" fn start_executor(query: *mut QueryDesc, flags: c_int) {
    // SAFETY: forwards the server's arguments.
    unsafe {
        check_query((*query).plannedstmt);
        PREVIOUS_EXECUTOR_HOOK.unwrap_or(standard_ExecutorStart)(query, flags);
    }
}

/// Has no `pg_guard`, like [`start_executor`].
unsafe extern "C-unwind" fn process_utility(
    statement: *mut PlannedStmt,
    text: *const c_char,
    is_tree_read_only: bool,
    context: ProcessUtilityContext::Type,
    parameters: ParamListInfo,
    environment: *mut QueryEnvironment,
    receiver: *mut DestReceiver,
    completion: *mut QueryCompletion,
) {
    // SAFETY: forwards the server's arguments.
    unsafe {
        check_utility(statement);
        PREVIOUS_UTILITY_HOOK.unwrap_or(standard_ProcessUtility)(
            statement,
            text,
            is_tree_read_only,
            context,
            parameters,
            environment,
            receiver,
            completion,
        );
    }
}

/// A query needs the lease if it reads a user's table. It also does if it depends on a catalog or on
/// a user's view or function, unless it reads a monitoring view.
#[pg_guard]
unsafe extern "C-unwind" fn check_query(plan: *mut PlannedStmt) {
    let is_user_object = |oid: Oid| oid.to_u32() >= pg_sys::FirstNormalObjectId;
    // SAFETY: the server's lists have these element types, and a query runs in a transaction.
    let needs_lease = unsafe {
        let entries = || {
            (get_cells((*plan).rtable).iter())
                .map(|cell| &*cell.ptr_value.cast::<RangeTblEntry>())
                .filter(|entry| entry.relid != Oid::INVALID)
        };
        let is_view = |entry: &RangeTblEntry| entry.relkind as u8 == pg_sys::RELKIND_VIEW;
        // These lists also have inlined functions, and `regclass` constants.
        let has_dependency = || {
            !get_cells((*plan).invalItems).is_empty()
                || get_cells((*plan).relationOids).iter().any(|cell| {
                    is_user_object(cell.oid_value)
                        || pg_sys::get_rel_relkind(cell.oid_value) as u8 != pg_sys::RELKIND_VIEW
                })
        };
        let is_monitoring_view = |entry: &RangeTblEntry| {
            is_view(entry)
                && has_prefix(pg_sys::get_rel_name(entry.relid), MONITORING_VIEW_PREFIXES)
        };
        entries().any(|entry| !is_view(entry) && is_user_object(entry.relid))
            || (has_dependency() && !entries().any(is_monitoring_view))
    };
    if needs_lease {
        wait_for_lease();
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn check_utility(statement: *mut PlannedStmt) {
    // SAFETY: the tag gives the type of the node.
    let needs_lease = unsafe {
        let utility = (*statement).utilityStmt;
        match (*utility).type_ {
            // These control the server or the session.
            NodeTag::T_AlterSystemStmt
            | NodeTag::T_CheckPointStmt
            | NodeTag::T_ClosePortalStmt
            | NodeTag::T_DeallocateStmt
            | NodeTag::T_DiscardStmt
            | NodeTag::T_ListenStmt
            | NodeTag::T_LoadStmt
            | NodeTag::T_PrepareStmt
            | NodeTag::T_TransactionStmt
            | NodeTag::T_UnlistenStmt
            | NodeTag::T_VariableSetStmt
            | NodeTag::T_VariableShowStmt => false,
            // The queries of these are checked when they start.
            NodeTag::T_DeclareCursorStmt
            | NodeTag::T_DoStmt
            | NodeTag::T_ExecuteStmt
            | NodeTag::T_ExplainStmt
            | NodeTag::T_FetchStmt => false,
            NodeTag::T_CopyStmt => (*utility.cast::<pg_sys::CopyStmt>()).query.is_null(),
            _ => true,
        }
    };
    if needs_lease {
        wait_for_lease();
    }
}

/// Runs once per function in an expression, and for each call of the fast-path interface.
#[pg_guard]
unsafe extern "C-unwind" fn check_function(
    access: ObjectAccessType::Type,
    class: Oid,
    object: Oid,
    sub_id: i32,
    argument: *mut c_void,
) {
    // SAFETY: forwards the server's arguments. A function is executed in a transaction.
    unsafe {
        if let Some(previous_hook) = PREVIOUS_ACCESS_HOOK {
            pg_guard_ffi_boundary(|| previous_hook(access, class, object, sub_id, argument));
        }
        if access == ObjectAccessType::OAT_FUNCTION_EXECUTE
            && has_prefix(pg_sys::get_func_name(object), READING_FUNCTION_PREFIXES)
        {
            wait_for_lease();
        }
    }
}

fn wait_for_lease() {
    // SAFETY: reads process-local variables. The leader of a parallel worker has checked the lease.
    if unsafe { pg_sys::IsUnderPostmaster && pg_sys::ParallelWorkerNumber < 0 }
        && !standby::is_active()
    {
        let manager = node::get_manager().or_raise();
        let _event = WaitEvent::report(WaitEventIO::WAIT_EVENT_DATA_FILE_READ);
        manager.wait_for_read_lease().or_raise();
    }
}

/// # Safety
///
/// `name` must be null or a palloc'd C string, which this function frees.
unsafe fn has_prefix(name: *mut c_char, prefixes: &[&str]) -> bool {
    // SAFETY: guaranteed by the caller.
    !name.is_null()
        && unsafe {
            let bytes = CStr::from_ptr(name).to_bytes();
            let has_prefix = (prefixes.iter()).any(|prefix| bytes.starts_with(prefix.as_bytes()));
            pg_sys::pfree(name.cast());
            has_prefix
        }
}

/// # Safety
///
/// `list` must be null, or a list that outlives the result.
unsafe fn get_cells<'a>(list: *mut List) -> &'a [ListCell] {
    // SAFETY: a list has `length` cells.
    unsafe {
        list.as_ref().map_or(&[], |list| {
            std::slice::from_raw_parts(list.elements, list.length as usize)
        })
    }
}
