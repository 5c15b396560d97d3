//! Keeps a replaced primary from answering statements (P5).
//!
//! A hit in shared buffers or a catalog cache bypasses the storage manager, and many of its calls
//! cannot wait, so each login, statement and error checks the node's read lease. One check after a
//! statement's arrival suffices. Only what [`exemptions`] lists proceeds without the lease.

mod exemptions;

use std::cell::{Cell, OnceCell};
use std::ffi::{c_char, c_int};

use pagestage::ReadLease;
use pgrx::pg_sys::{
    DestReceiver, JumbleState, ParamListInfo, ParseState, PlannedStmt, ProcessUtilityContext,
    Query, QueryCompletion, QueryDesc, QueryEnvironment, ScanDirection, WaitEventIO,
};
use pgrx::prelude::*;

use crate::error::OrRaise;
use crate::shared::interrupt::{self, WaitEvent};
use crate::shared::state::Phase;
use crate::shared::{node, read_only};

unsafe extern "C-unwind" {
    // The bindings' wrapper would strip the constraint name and the context from its errors.
    pub(super) fn standard_ProcessUtility(
        statement: *mut PlannedStmt,
        text: *const c_char,
        is_tree_read_only: bool,
        context: ProcessUtilityContext::Type,
        parameters: ParamListInfo,
        environment: *mut QueryEnvironment,
        receiver: *mut DestReceiver,
        completion: *mut QueryCompletion,
    );
    pub(super) fn standard_ExecutorRun(
        query: *mut QueryDesc,
        direction: ScanDirection::Type,
        row_count: u64,
        executes_once: bool,
    );
}

static mut PREVIOUS_ANALYSIS_HOOK: pg_sys::post_parse_analyze_hook_type = None;
static mut PREVIOUS_UTILITY_HOOK: pg_sys::ProcessUtility_hook_type = None;
static mut PREVIOUS_RUN_HOOK: pg_sys::ExecutorRun_hook_type = None;

thread_local! {
    static LEASE: OnceCell<Option<ReadLease>> = const { OnceCell::new() };
    /// The start time of the last statement during which the node had the lease.
    static CONFIRMED_STATEMENT: Cell<Option<pg_sys::TimestampTz>> = const { Cell::new(None) };
}

pub fn install_hook() {
    // SAFETY: hooks are installed while the postmaster loads the library.
    unsafe {
        PREVIOUS_ANALYSIS_HOOK = pg_sys::post_parse_analyze_hook;
        pg_sys::post_parse_analyze_hook = Some(finish_analysis);
        PREVIOUS_UTILITY_HOOK = pg_sys::ProcessUtility_hook;
        pg_sys::ProcessUtility_hook = Some(process_utility);
        PREVIOUS_RUN_HOOK = pg_sys::ExecutorRun_hook;
        pg_sys::ExecutorRun_hook = Some(run_executor);
    }
}

/// Has no `pg_guard`, and holds no value with a destructor: errors `longjmp` past this frame.
/// Without the lease, the server repeats the analysis of a cached query.
unsafe extern "C-unwind" fn finish_analysis(
    state: *mut ParseState,
    query: *mut Query,
    jumble_state: *mut JumbleState,
) {
    // SAFETY: forwards the server's arguments.
    unsafe {
        if (*query).commandType != pg_sys::CmdType::CMD_UTILITY
            && !has_read_lease()
            && exemptions::needs_lease(query.cast(), std::ptr::null_mut())
        {
            wait_for_read_lease();
        }
        if let Some(previous_hook) = PREVIOUS_ANALYSIS_HOOK {
            previous_hook(state, query, jumble_state);
        }
    }
}

/// Has no `pg_guard`, like [`finish_analysis`].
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
        if !has_read_lease() && !exemptions::is_control_statement((*statement).utilityStmt) {
            wait_for_read_lease();
        }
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

/// A suspended portal continues without a new analysis, and its volatile functions take new
/// snapshots. Has no `pg_guard`, like [`finish_analysis`].
unsafe extern "C-unwind" fn run_executor(
    query: *mut QueryDesc,
    direction: ScanDirection::Type,
    row_count: u64,
    executes_once: bool,
) {
    // SAFETY: forwards the server's arguments.
    unsafe {
        if (*query).already_executed {
            wait_for_read_lease();
        }
        PREVIOUS_RUN_HOOK.unwrap_or(standard_ExecutorRun)(
            query,
            direction,
            row_count,
            executes_once,
        );
    }
}

/// Precedes the answer to the authentication of the role `name`.
#[pg_guard]
pub unsafe extern "C-unwind" fn confirm_login(name: *const c_char, is_accepted: bool) {
    // SAFETY: authentication runs in a transaction, and `name` is a C string.
    unsafe {
        if has_read_lease() || (is_accepted && exemptions::is_operator(name)) {
            return;
        }
        refuse_wait_in_reserved_slot();
        wait_for_read_lease();
    }
}

/// Ends a login that is about to wait if only reserved slots are free. It would keep its slot after
/// its client's timeout, so retries could keep an operator from connecting.
fn refuse_wait_in_reserved_slot() {
    // SAFETY: reads settings, and counts the free slots under the server's lock.
    let is_reserved = unsafe {
        let reserved_count = pg_sys::SuperuserReservedConnections + pg_sys::ReservedConnections;
        reserved_count > 0 && !pg_sys::HaveNFreeProcs(reserved_count, &mut 0)
    };
    if is_reserved {
        // A login trigger could catch an `ERROR`.
        ereport!(
            FATAL,
            PgSqlErrorCode::ERRCODE_TOO_MANY_CONNECTIONS,
            "pagestage: the store is unavailable, and the remaining connection slots are reserved",
            "A superuser can connect, and can skip login triggers with event_triggers=off."
        );
    }
}

/// Only login event triggers run between a session's initialization and its first report of a state.
fn is_in_login_trigger() -> bool {
    // SAFETY: a backend has filled its status entry before it enters the normal mode.
    unsafe {
        pg_sys::MyBackendType == pg_sys::BackendType::B_BACKEND
            && pg_sys::Mode == pg_sys::ProcessingMode::NormalProcessing
            && (*pg_sys::MyBEEntry).st_state == pg_sys::BackendState::STATE_UNDEFINED
    }
}

/// Precedes the report of a statement's error, which can come from outdated catalogs.
pub unsafe extern "C-unwind" fn confirm_error(sql_state: c_int) {
    if CONFIRMED_STATEMENT.get() != get_statement_start_time()
        && !exemptions::is_local_error(sql_state)
    {
        // SAFETY: this frame holds no value with a destructor.
        unsafe { wait_for_read_lease() };
    }
}

/// Also returns true for a process that needs no lease.
#[pg_guard]
pub unsafe extern "C-unwind" fn has_read_lease() -> bool {
    // SAFETY: reads process-local variables. The leader of a parallel worker has checked the lease.
    if unsafe { !pg_sys::IsUnderPostmaster || pg_sys::ParallelWorkerNumber >= 0 }
        || read_only::is_standby()
    {
        return true;
    }
    let node = node::get_node();
    let attach = || ReadLease::attach(&node.region, node.config).ok();
    let is_valid = node.has_reached(Phase::ServiceReady)
        && LEASE.with(|lease| (lease.get_or_init(attach).as_ref()).is_some_and(ReadLease::is_valid))
        // Lets a test stay in the first seconds of an outage.
        || pagestage_fault::is_triggered("postgres.read_lease.expired");
    if is_valid {
        CONFIRMED_STATEMENT.set(get_statement_start_time());
    }
    is_valid
}

#[pg_guard]
pub unsafe extern "C-unwind" fn wait_for_read_lease() {
    // SAFETY: it raises no error.
    if !unsafe { has_read_lease() } {
        if is_in_login_trigger() {
            refuse_wait_in_reserved_slot();
        }
        let manager = node::get_manager().or_raise();
        let _event = WaitEvent::report(WaitEventIO::WAIT_EVENT_DATA_FILE_READ);
        interrupt::run_with_statement_timeout(|| manager.wait_for_read_lease()).or_raise();
        CONFIRMED_STATEMENT.set(get_statement_start_time());
    }
}

fn get_statement_start_time() -> Option<pg_sys::TimestampTz> {
    // SAFETY: reads a process-local variable.
    Some(unsafe { GetCurrentStatementStartTimestamp() })
}

unsafe extern "C" {
    /// It raises no error, so each statement can do without the bindings' wrapper.
    fn GetCurrentStatementStartTimestamp() -> pg_sys::TimestampTz;
}
