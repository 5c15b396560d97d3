//! Shows the relations of a committed transaction to other nodes (P2).

use std::cell::Cell;
use std::ffi::c_void;

use pagestage::{Persistence, StorageManager};
use pagestage_proto::{RelationId, RelationNumber, Visibility};
use pgrx::pg_sys::{CommandTag, XactEvent};
use pgrx::prelude::*;

use crate::error::{OrRaise, Result};
use crate::shared::{interrupt, node};
use crate::wal::admission;

/// Waits until other nodes see the relations. A cancel request ends the wait, not the commit.
pub fn expose_committed(numbers: &[RelationNumber]) {
    if numbers.is_empty() {
        return;
    }
    pagestage_fault::hit("postgres.commit.recorded");
    let expose_all = || -> Result<()> {
        let manager = node::get_manager()?;
        let mut relations = Vec::new();
        for &number in numbers {
            relations.extend(lookup_provisional(&manager, number)?);
        }
        if relations.is_empty() {
            return Ok(());
        }
        expose_relations(&manager, &relations)
    };
    finish_exposure(expose_all());
    pagestage_fault::hit("postgres.commit.exposed");
}

/// Reports the `result` of a wait for an exposure, which cannot fail the committed transaction.
pub fn finish_exposure(result: Result<()>) {
    interrupt::discard_pending_cancel();
    result.or_warn("The transaction has committed. Other nodes see its relations after the next checkpoint at the latest.");
}

pub fn lookup_provisional(
    manager: &StorageManager,
    number: RelationNumber,
) -> Result<Option<RelationId>> {
    Ok(manager
        .lookup_relation(number)?
        .filter(|descriptor| {
            descriptor.persistence == Persistence::Permanent
                && descriptor.visibility == Visibility::Provisional
        })
        .map(|descriptor| descriptor.relation))
}

/// Exposes `relations`, and waits until the node's log is durable.
pub fn expose_relations(manager: &StorageManager, relations: &[RelationId]) -> Result<()> {
    for &relation in relations {
        admission::prepare_change(manager)?;
        match manager.expose(relation) {
            // A later transaction has dropped or replaced it.
            Ok(()) | Err(pagestage::Error::RelationNotFound(_)) => {}
            Err(error) => return Err(error.into()),
        }
    }
    flush_log(manager)
}

thread_local! {
    /// Whether [`flush_log`] has put off a flush in the current statement.
    static IS_FLUSH_DEFERRED: Cell<bool> = const { Cell::new(false) };
}

pub fn register_callback() {
    // SAFETY: the callback ignores its argument.
    unsafe { pg_sys::RegisterXactCallback(Some(complete_statement), std::ptr::null_mut()) };
}

/// Returns the statement inside which the current commit runs, if it is not a statement's last one.
pub fn get_active_command() -> Option<CommandTag::Type> {
    // SAFETY: a portal exists while it is the active one.
    unsafe { pg_sys::ActivePortal.as_ref() }.map(|portal| portal.commandTag)
}

/// Returns whether the current commit is inside an index statement, which will commit again before
/// the client gets its result.
fn is_intermediate_commit() -> bool {
    get_active_command().is_some_and(|command| {
        matches!(
            command,
            CommandTag::CMDTAG_REINDEX
                | CommandTag::CMDTAG_CREATE_INDEX
                | CommandTag::CMDTAG_DROP_INDEX
        )
    })
}

/// Waits until the node's log is durable; in an intermediate commit, at the end of the statement.
pub fn flush_log(manager: &StorageManager) -> Result<()> {
    IS_FLUSH_DEFERRED.set(is_intermediate_commit());
    if !IS_FLUSH_DEFERRED.get() {
        manager.flush_log()?;
    }
    Ok(())
}

/// Runs the deferred flush.
#[pg_guard]
unsafe extern "C-unwind" fn complete_statement(event: XactEvent::Type, _argument: *mut c_void) {
    match event {
        XactEvent::XACT_EVENT_COMMIT if !is_intermediate_commit() && IS_FLUSH_DEFERRED.take() => {
            finish_exposure(node::get_manager().and_then(|manager| flush_log(&manager)));
        }
        XactEvent::XACT_EVENT_ABORT => IS_FLUSH_DEFERRED.set(false),
        _ => {}
    }
}
