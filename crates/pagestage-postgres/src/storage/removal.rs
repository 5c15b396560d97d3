//! Removes the storage of a relation.

use std::cell::Cell;
use std::fs::File;
use std::time::Duration;

use pagestage::Persistence;
use pgrx::pg_sys::ForkNumber::{INIT_FORKNUM, InvalidForkNumber};
use pgrx::pg_sys::RelFileLocatorBackend;
use pgrx::prelude::*;

use crate::error::{Error, Result};
use crate::ffi;
use crate::shared::state::Flag;
use crate::shared::{interrupt, node, relation};
use crate::wal::admission;

thread_local! {
    /// The start time of the last statement in which a drop timed out. Its other drops do not wait.
    static TIMED_OUT_STATEMENT: Cell<Option<pg_sys::TimestampTz>> = const { Cell::new(None) };
}

/// Creates an empty file, which `mdunlink` keeps until after the next checkpoint. It blocks reuse of
/// the file number while an intent could repeat the drop. Returns whether the file exists.
fn reserve_number(locator: pg_sys::RelFileLocator) -> bool {
    let directory = relation::get_database_directory(locator.dbOid);
    let is_created = File::create(directory.join(locator.relNumber.to_u32().to_string())).is_ok();
    if !is_created && directory.exists() {
        // A drop must free space on a full disk too.
        node::get_node().set_flag(Flag::ReservationFailed);
    }
    is_created
}

/// Removes all forks of a relation, if it exists. Its buffers must have been discarded.
pub fn remove_storage(
    locator: RelFileLocatorBackend,
    is_recovery: bool,
    timeout: Option<Duration>,
) -> Result<()> {
    let is_temporary = locator.backend != pg_sys::INVALID_PROC_NUMBER;
    if !is_temporary {
        if !is_recovery {
            // SAFETY: the position is the end of a record. The drop must follow all WAL about the
            // relation (W1), and an abort record is not flushed by itself.
            unsafe { pg_sys::XLogFlush(pg_sys::GetXLogInsertEndRecPtr()) };
        }
        let is_reserved = !is_recovery && reserve_number(locator.locator);
        // SAFETY: has no preconditions, and tolerates missing files.
        unsafe { ffi::mdunlink(locator, InvalidForkNumber, !is_reserved) };
    }
    pagestage_fault::hit("postgres.unlink.started");
    let manager = node::get_manager()?;
    let Some(descriptor) = manager.lookup_relation(relation::get_number(locator.locator))? else {
        return Ok(());
    };
    // Release d935cb3 could give the number of an orphaned temporary relation to another relation.
    if is_temporary
        && (descriptor.persistence == Persistence::Permanent
            // SAFETY: the handle is valid.
            || unsafe { ffi::mdexists(relation::open_handle(descriptor.relation.number), INIT_FORKNUM) })
    {
        return Ok(());
    }
    // SAFETY: reads a process-local variable.
    let statement = Some(unsafe { pg_sys::GetCurrentStatementStartTimestamp() });
    if let Some(timeout) = timeout
        && descriptor.persistence == Persistence::Permanent
        && TIMED_OUT_STATEMENT.get() == statement
    {
        return Err(Error::StoreTimeout(timeout));
    }
    let drop_relation = || -> Result<()> {
        if descriptor.persistence == Persistence::Permanent {
            admission::prepare_change(&manager)?;
        }
        Ok(manager.drop_relation(descriptor.relation)?)
    };
    let result = if is_temporary {
        // No checkpoint repeats this drop, and it waits only for the service.
        interrupt::run_without_cancel(drop_relation)
    } else {
        interrupt::run_with_timeout(timeout, drop_relation)
    };
    match result {
        // The checkpointer and the transaction's backend can both get here.
        Err(Error::Manager(pagestage::Error::RelationNotFound(_))) => Ok(()),
        result @ Err(Error::StoreTimeout(_)) => {
            TIMED_OUT_STATEMENT.set(statement);
            result
        }
        result => result,
    }
}
