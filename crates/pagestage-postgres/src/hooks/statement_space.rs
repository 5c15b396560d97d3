//! Classifies each statement by the space that it needs in the store (Q3).
//!
//! The hooks have no `pg_guard`, and hold no value with a destructor: errors `longjmp` past them.

use std::ffi::{CStr, c_char};

use pgrx::pg_sys::{
    CmdType, DestReceiver, NodeTag, ParamListInfo, PlannedStmt, ProcessUtilityContext,
    QueryCompletion, QueryDesc, QueryEnvironment, ScanDirection,
};
use pgrx::prelude::*;

use crate::error::OrRaise;
use crate::hooks::read_lease::{standard_ExecutorRun, standard_ProcessUtility};
use crate::storage::space::{self, Demands};

unsafe extern "C-unwind" {
    // The bindings' wrapper would strip the constraint name and the context from its errors.
    fn standard_ExecutorFinish(query: *mut QueryDesc);
}

static mut PREVIOUS_UTILITY_HOOK: pg_sys::ProcessUtility_hook_type = None;
static mut PREVIOUS_RUN_HOOK: pg_sys::ExecutorRun_hook_type = None;
static mut PREVIOUS_FINISH_HOOK: pg_sys::ExecutorFinish_hook_type = None;

pub fn install_hooks() {
    // SAFETY: hooks are installed while the postmaster loads the library.
    unsafe {
        PREVIOUS_UTILITY_HOOK = pg_sys::ProcessUtility_hook;
        pg_sys::ProcessUtility_hook = Some(process_utility);
        PREVIOUS_RUN_HOOK = pg_sys::ExecutorRun_hook;
        pg_sys::ExecutorRun_hook = Some(run_executor);
        PREVIOUS_FINISH_HOOK = pg_sys::ExecutorFinish_hook;
        pg_sys::ExecutorFinish_hook = Some(finish_executor);
    }
    space::register_callbacks();
}

/// `plan` must be valid.
unsafe fn classify_plan(plan: &PlannedStmt) -> Option<Demands> {
    // SAFETY: the server has built the plan. Each result relation is a position in its range table.
    unsafe {
        if plan.commandType == CmdType::CMD_UTILITY {
            let name = pg_sys::GetCommandTagName(pg_sys::CreateCommandTag(plan.utilityStmt));
            return match CStr::from_ptr(name)
                .to_bytes()
                .split(|byte| *byte == b' ')
                .next()
            {
                Some(b"DROP" | b"TRUNCATE") => Some(Demands::DROP),
                Some(b"CREATE") => Some(Demands::CHANGE),
                _ => {
                    ((*plan.utilityStmt).type_ == NodeTag::T_VacuumStmt).then_some(Demands::CHANGE)
                }
            };
        }
        let positions = plan.resultRelations.as_ref()?;
        let is_logged = (0..positions.length as usize).any(|index| {
            let position = (*positions.elements.add(index)).int_value as usize;
            let entry = (*(*plan.rtable).elements.add(position - 1)).ptr_value;
            let entry = &*entry.cast::<pg_sys::RangeTblEntry>();
            entry.relkind as u8 != pg_sys::RELKIND_FOREIGN_TABLE
                && pg_sys::get_rel_persistence(entry.relid) as u8
                    == pg_sys::RELPERSISTENCE_PERMANENT
        });
        is_logged.then_some(match plan.commandType {
            CmdType::CMD_DELETE => Demands::DELETION,
            // Its `WITH` clause modifies rows.
            CmdType::CMD_SELECT => Demands::CHANGE,
            _ => Demands::INSERTION,
        })
    }
}

/// Returns whether [`space::end_statement`] must follow.
#[pg_guard]
unsafe extern "C-unwind" fn begin_statement(plan: *mut PlannedStmt) -> bool {
    // SAFETY: the plan is a hook's argument.
    unsafe { classify_plan(&*plan) }
        .is_some_and(|demands| space::begin_statement(demands).or_raise())
}

/// `plan` must be a hook's argument, and `run` must hold no value with a destructor.
unsafe fn run_statement(plan: *mut PlannedStmt, run: impl FnOnce() + Copy) {
    // SAFETY: the caller's guarantee.
    let is_outermost = unsafe { begin_statement(plan) };
    run();
    if is_outermost {
        space::end_statement();
    }
}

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
        run_statement(statement, || {
            PREVIOUS_UTILITY_HOOK.unwrap_or(standard_ProcessUtility)(
                statement,
                text,
                is_tree_read_only,
                context,
                parameters,
                environment,
                receiver,
                completion,
            )
        })
    }
}

unsafe extern "C-unwind" fn run_executor(
    query: *mut QueryDesc,
    direction: ScanDirection::Type,
    row_count: u64,
    executes_once: bool,
) {
    // SAFETY: forwards the server's arguments.
    unsafe {
        run_statement((*query).plannedstmt, || {
            PREVIOUS_RUN_HOOK.unwrap_or(standard_ExecutorRun)(
                query,
                direction,
                row_count,
                executes_once,
            )
        })
    }
}

/// Runs the `AFTER` triggers, which include the actions of foreign keys.
unsafe extern "C-unwind" fn finish_executor(query: *mut QueryDesc) {
    // SAFETY: forwards the server's argument.
    unsafe {
        run_statement((*query).plannedstmt, || {
            PREVIOUS_FINISH_HOOK.unwrap_or(standard_ExecutorFinish)(query)
        })
    }
}
