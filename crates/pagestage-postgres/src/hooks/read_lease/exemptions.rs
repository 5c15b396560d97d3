//! What proceeds without the read lease, so that an operator can monitor and control the server in
//! an outage. It describes this server or the session, which a successor does not change.

use std::ffi::{CStr, c_char, c_int, c_void};

use pgrx::pg_sys::{Node, NodeTag, Oid};
use pgrx::prelude::*;

// In these lists, a final `*` matches any rest of a name.

const MONITORING_VIEWS: &[&str] = &[
    "pagestage_*",
    "pg_backend_memory_contexts",
    "pg_buffercache",
    "pg_file_settings",
    "pg_locks",
    "pg_replication_slots",
    "pg_settings",
    "pg_shmem_allocations",
    "pg_stat_activity",
    "pg_stat_archiver",
    "pg_stat_bgwriter",
    "pg_stat_checkpointer",
    "pg_stat_gssapi",
    "pg_stat_io",
    "pg_stat_progress_*",
    "pg_stat_replication*",
    "pg_stat_slru",
    "pg_stat_ssl",
    "pg_stat_statements*",
    "pg_stat_wal*",
    "pg_wait_events",
];

/// Built-in functions that are immutable are exempt too.
const EXEMPT_FUNCTIONS: &[&str] = &[
    // Monitoring and control.
    "current_database",
    "current_setting",
    "inet_client_*",
    "inet_server_*",
    "pg_backend_pid",
    "pg_blocking_pids",
    "pg_cancel_backend",
    "pg_conf_load_time",
    "pg_control_*",
    "pg_current_logfile",
    "pg_current_wal_*",
    "pg_drop_replication_slot",
    "pg_is_in_recovery",
    "pg_last_wal_*",
    "pg_log_backend_memory_contexts",
    "pg_ls_*",
    "pg_postmaster_start_time",
    "pg_reload_conf",
    "pg_rotate_logfile",
    "pg_sleep*",
    "pg_stat_clear_snapshot",
    "pg_terminate_backend",
    "version",
    // These depend only on the clock and on settings.
    "age",
    "anytextcat",
    "array_to_string",
    "clock_timestamp",
    "concat*",
    "date*",
    "extract",
    "format",
    "interval*",
    "json_agg",
    "json_build_*",
    "now",
    "row_to_json",
    "statement_timestamp",
    "textanycat",
    "timestamp*",
    "to_char",
    "to_json*",
    "transaction_timestamp",
];

/// The built-in types whose input and output read catalogs, and their arrays.
const CATALOG_TYPES: &[&str] = &["aclitem*", "reg*"];

/// The settings whose values name rows of catalogs.
const CATALOG_SETTINGS: &[&str] = &[
    "default_table_access_method",
    "default_tablespace",
    "default_text_search_config",
    "role",
    "session_authorization",
    "temp_tablespaces",
];

/// The errors of the connection, the transaction block, resources, locks, cancels and the system.
const LOCAL_SQL_STATES: &[&str] = &["08*", "25*", "53*", "55P03", "57*", "58*", "XX*"];

/// Returns whether the analyzed query or expression `node` has any part that is not exempt.
#[pg_guard]
pub unsafe extern "C-unwind" fn needs_lease(node: *mut Node, context: *mut c_void) -> bool {
    use NodeTag::*;
    // SAFETY: the tag gives the type of the node. Parse analysis runs in a transaction.
    unsafe {
        let is_exempt = match node.as_ref().map(|node| node.type_) {
            None => return false,
            Some(T_Query) => {
                let query = node.cast::<pg_sys::Query>();
                let flags = pg_sys::QTW_EXAMINE_RTES_BEFORE as c_int;
                return (*query).commandType != pg_sys::CmdType::CMD_SELECT
                    || pg_sys::query_tree_walker_impl(query, Some(needs_lease), context, flags);
            }
            Some(T_RangeTblEntry) => {
                let relation = (*node.cast::<pg_sys::RangeTblEntry>()).relid;
                return relation != Oid::INVALID && !is_monitoring_view(relation);
            }
            // The source of a `Var` is checked.
            Some(
                T_CommonTableExpr | T_FromExpr | T_JoinExpr | T_List | T_RangeTblFunction
                | T_RangeTblRef | T_SetOperationStmt | T_TargetEntry | T_Var,
            ) => true,
            Some(T_SQLValueFunction) => {
                (*node.cast::<pg_sys::SQLValueFunction>()).op
                    != pg_sys::SQLValueFunctionOp::SVFOP_CURRENT_SCHEMA
            }
            Some(T_OpExpr | T_DistinctExpr | T_NullIfExpr) => {
                is_built_in((*node.cast::<pg_sys::OpExpr>()).opno) && is_exempt_expression(node)
            }
            Some(T_ScalarArrayOpExpr) => {
                is_built_in((*node.cast::<pg_sys::ScalarArrayOpExpr>()).opno)
                    && is_exempt_expression(node)
            }
            Some(
                T_Aggref | T_ArrayCoerceExpr | T_ArrayExpr | T_BoolExpr | T_BooleanTest
                | T_CaseExpr | T_CaseTestExpr | T_CoalesceExpr | T_CoerceViaIO | T_CollateExpr
                | T_Const | T_FuncExpr | T_MinMaxExpr | T_NamedArgExpr | T_NullTest | T_Param
                | T_RelabelType | T_RowExpr | T_SubLink | T_SubscriptingRef | T_WindowFunc,
            ) => is_exempt_expression(node),
            Some(_) => false,
        };
        !is_exempt || pg_sys::expression_tree_walker_impl(node, Some(needs_lease), context)
    }
}

/// Checks the expression `node` without its arguments.
unsafe fn is_exempt_expression(node: *mut Node) -> bool {
    // SAFETY: `node` is an expression, and a built-in type has a name.
    unsafe {
        let result_type = pg_sys::exprType(node);
        is_built_in(result_type)
            && is_built_in(pg_sys::exprCollation(node))
            && !is_listed(pg_sys::format_type_be(result_type), CATALOG_TYPES)
            && !pg_sys::check_functions_in_node(node, Some(needs_lease_for_call), node.cast())
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn needs_lease_for_call(function: Oid, _context: *mut c_void) -> bool {
    // SAFETY: a built-in function exists.
    !is_built_in(function)
        || unsafe {
            pg_sys::func_volatile(function) as u8 != pg_sys::PROVOLATILE_IMMUTABLE
                && !is_listed(pg_sys::get_func_name(function), EXEMPT_FUNCTIONS)
        }
}

unsafe fn is_monitoring_view(relation: Oid) -> bool {
    // SAFETY: the caller is in a transaction.
    unsafe {
        pg_sys::get_rel_relkind(relation) as u8 == pg_sys::RELKIND_VIEW
            && is_listed(pg_sys::get_rel_name(relation), MONITORING_VIEWS)
            && (is_built_in(relation)
                || pg_sys::getExtensionOfObject(pg_sys::RelationRelationId, relation)
                    != Oid::INVALID)
    }
}

/// Returns whether the utility statement `node` controls only the server or the session.
///
/// # Safety
///
/// `node` must be a valid node.
pub unsafe fn is_control_statement(node: *mut Node) -> bool {
    use NodeTag::*;
    // SAFETY: the tag gives the type of the node.
    unsafe {
        match (*node).type_ {
            T_AlterSystemStmt | T_CheckPointStmt | T_ClosePortalStmt | T_DeallocateStmt
            | T_DiscardStmt | T_ListenStmt | T_LoadStmt | T_TransactionStmt | T_UnlistenStmt
            | T_VariableShowStmt => true,
            T_VariableSetStmt => {
                let statement = &*node.cast::<pg_sys::VariableSetStmt>();
                statement.kind != pg_sys::VariableSetKind::VAR_SET_VALUE
                    || !is_listed(statement.name, CATALOG_SETTINGS)
            }
            _ => false,
        }
    }
}

/// Returns whether the role `name` is a superuser, or has the privileges of `pg_monitor`.
///
/// # Safety
///
/// `name` must be a C string, and the caller must be in a transaction.
pub unsafe fn is_operator(name: *const c_char) -> bool {
    // SAFETY: the shared catalogs are accessible during authentication.
    unsafe {
        let role = pg_sys::get_role_oid(name, true);
        role != Oid::INVALID && pg_sys::has_privs_of_role(role, pg_sys::ROLE_PG_MONITOR.into())
    }
}

/// Returns whether an error with `sql_state` says nothing about data or catalogs.
pub fn is_local_error(sql_state: c_int) -> bool {
    // The server packs each character into six bits.
    let characters: [u8; 5] =
        std::array::from_fn(|index| b'0' + (sql_state >> (6 * index) & 0x3f) as u8);
    matches_any(&characters, LOCAL_SQL_STATES)
}

fn is_built_in(object: Oid) -> bool {
    object.to_u32() < pg_sys::FirstNormalObjectId
}

/// # Safety
///
/// `name` must be null or a C string.
unsafe fn is_listed(name: *const c_char, patterns: &[&str]) -> bool {
    // SAFETY: guaranteed by the caller.
    !name.is_null() && matches_any(unsafe { CStr::from_ptr(name) }.to_bytes(), patterns)
}

fn matches_any(name: &[u8], patterns: &[&str]) -> bool {
    patterns
        .iter()
        .any(|pattern| match pattern.strip_suffix('*') {
            Some(prefix) => name.starts_with(prefix.as_bytes()),
            None => name.eq_ignore_ascii_case(pattern.as_bytes()),
        })
}
