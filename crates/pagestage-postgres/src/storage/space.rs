//! Fails a statement for which the store has no space, while it can still fail (Q3).
//!
//! A statement is checked at its start, and whenever it reads or adds blocks. Whatever has passed,
//! and so each commit, eviction, checkpoint and recovery, is covered by the server's reservation (Q1).

use std::cell::Cell;
use std::ffi::c_void;

use pagestage::SpaceDemand::{self, Cleanup, Growth};
use pgrx::pg_sys::{BackendType, SubTransactionId, SubXactEvent, XactEvent};
use pgrx::prelude::*;

use crate::error::Result;
use crate::shared::node;

/// What a statement needs. `None` is covered by the reservation.
#[derive(Clone, Copy)]
pub struct Demands {
    /// For changes of existing blocks.
    change: Option<SpaceDemand>,
    /// For new blocks.
    extension: Option<SpaceDemand>,
}

impl Demands {
    pub const DROP: Self = Self::new(None, None);
    pub const DELETION: Self = Self::new(Some(Cleanup), Some(Cleanup));
    /// For a statement that adds data only if it extends a relation.
    pub const CHANGE: Self = Self::new(Some(Cleanup), Some(Growth));
    pub const INSERTION: Self = Self::new(Some(Growth), Some(Growth));
    const QUERY: Self = Self::new(None, Some(Growth));

    const fn new(change: Option<SpaceDemand>, extension: Option<SpaceDemand>) -> Self {
        Self { change, extension }
    }
}

thread_local! {
    /// Those of the outermost statement that has any, and its transaction nesting level. The triggers
    /// of a drop or a deletion thus do not make it fail on a full store.
    static STATEMENT: Cell<Option<(Demands, i32)>> = const { Cell::new(None) };
}

pub fn register_callbacks() {
    // SAFETY: the callbacks ignore their argument.
    unsafe {
        pg_sys::RegisterXactCallback(Some(handle_transaction_event), std::ptr::null_mut());
        pg_sys::RegisterSubXactCallback(Some(handle_subtransaction_event), std::ptr::null_mut());
    }
}

extern "C-unwind" fn handle_transaction_event(event: XactEvent::Type, _argument: *mut c_void) {
    if event == XactEvent::XACT_EVENT_ABORT {
        end_statement();
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn handle_subtransaction_event(
    event: SubXactEvent::Type,
    _id: SubTransactionId,
    _parent: SubTransactionId,
    _argument: *mut c_void,
) {
    // SAFETY: reads process-local state.
    let is_inside = |(_, level)| level >= unsafe { pg_sys::GetCurrentTransactionNestLevel() };
    if event == SubXactEvent::SUBXACT_EVENT_ABORT_SUB && STATEMENT.get().is_some_and(is_inside) {
        end_statement();
    }
}

/// Returns whether this is the outermost statement with demands. [`end_statement`] must then follow
/// its success.
pub fn begin_statement(demands: Demands) -> Result<bool> {
    if STATEMENT.get().is_some() {
        return Ok(false);
    }
    acquire_space(demands.change, 0)?;
    // SAFETY: reads process-local state.
    STATEMENT.set(Some((demands, unsafe {
        pg_sys::GetCurrentTransactionNestLevel()
    })));
    Ok(true)
}

pub fn end_statement() {
    STATEMENT.set(None);
}

fn get_demands() -> Demands {
    // SAFETY: reads a process-local variable.
    match (STATEMENT.get(), unsafe { pg_sys::MyBackendType }) {
        (Some((demands, _)), _) => demands,
        (None, BackendType::B_AUTOVAC_WORKER) => Demands::CHANGE,
        (None, _) => Demands::QUERY,
    }
}

/// Precedes a read of blocks that the statement may then change.
pub fn admit_read(block_count: u32) -> Result<()> {
    acquire_space(get_demands().change, block_count)
}

/// Precedes the growth of a main fork that is not temporary, and the start of a staged build.
pub fn admit_extension(block_count: u32) -> Result<()> {
    let demand = get_demands().extension;
    // A deletion itself adds no block. Its triggers can add any number, so the quota applies to them (Q5).
    if demand == Some(Cleanup)
        && block_count > 0
        && can_fail()
        && node::get_manager()?.get_remaining_quota_bytes() == 0
        && !is_foreign_key_action()
    {
        return Err(pagestage::Error::DatabaseQuotaExceeded.into());
    }
    acquire_space(demand, block_count)
}

/// Returns whether the running query is an action such as `ON DELETE SET NULL`, and not a user's
/// trigger inside one. Such an action writes one version of each referencing row.
fn is_foreign_key_action() -> bool {
    // SAFETY: both read process-local variables, and `pg_trigger_depth` ignores its argument.
    unsafe {
        pg_sys::InNoForceRLSOperation()
            && pg_sys::pg_trigger_depth(std::ptr::null_mut()).value() == 1
    }
}

/// Redo, a commit and an abort cannot handle an error.
fn can_fail() -> bool {
    // SAFETY: reads process-local state.
    unsafe {
        pg_sys::IsUnderPostmaster
            && pg_sys::CritSectionCount == 0
            && pg_sys::IsTransactionState()
            && !pg_sys::RecoveryInProgress()
    }
}

fn acquire_space(demand: Option<SpaceDemand>, block_count: u32) -> Result<()> {
    match demand {
        Some(demand) if can_fail() => {
            Ok(node::get_manager()?.acquire_space(demand, block_count.into())?)
        }
        _ => Ok(()),
    }
}
