//! Makes a commit wait until the store has its WAL (W2).
//!
//! REINDEX and concurrent index statements commit several times. The client learns only of the end
//! of the statement, so only its last commit waits.

use std::cell::Cell;
use std::ffi::c_void;
use std::time::Duration;

use pagestage::StorageManager;
use pagestage_proto::RelationNumber;
use pgrx::pg_sys::{CommandTag, XactEvent};
use pgrx::prelude::*;

use crate::error::{Error, OrRaise, Result};
use crate::interrupt::{self, WaitEvent};
use crate::resolve::{self, Phase};
use crate::{node, transaction};

/// After a cancel request, a commit still waits this long, and then ends the connection.
const CANCEL_TIMEOUT: Duration = Duration::from_secs(1);

/// How often a commit that drops relations checks whether the store is full.
const STORE_FULL_CHECK_INTERVAL: Duration = Duration::from_millis(200);

thread_local! {
    /// The end of the current statement's last commit that has not waited.
    static DEFERRED_END: Cell<Option<u64>> = const { Cell::new(None) };
    /// Whether [`flush_log`] has put off a flush in the current statement.
    static IS_FLUSH_DEFERRED: Cell<bool> = const { Cell::new(false) };
}

pub fn register_callback() {
    // SAFETY: the callback ignores its argument.
    unsafe { pg_sys::RegisterXactCallback(Some(complete_statement), std::ptr::null_mut()) };
}

/// Returns whether the current commit is inside a statement, which will commit again before the
/// client gets its result.
fn is_intermediate_commit() -> bool {
    // SAFETY: a portal exists while it is the active one.
    let portal = unsafe { pg_sys::ActivePortal.as_ref() };
    portal.is_some_and(|portal| {
        matches!(
            portal.commandTag,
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

/// Runs the deferred waits. A statement's last transaction may write no commit record.
#[pg_guard]
unsafe extern "C-unwind" fn complete_statement(event: XactEvent::Type, _argument: *mut c_void) {
    match event {
        XactEvent::XACT_EVENT_COMMIT if !is_intermediate_commit() => {
            if let Some(end) = DEFERRED_END.take() {
                wait_or_disconnect(end, &[]);
            }
            if IS_FLUSH_DEFERRED.take() {
                transaction::finish_exposure(
                    node::get_manager().and_then(|manager| flush_log(&manager)),
                );
            }
        }
        XactEvent::XACT_EVENT_ABORT => {
            DEFERRED_END.take();
            IS_FLUSH_DEFERRED.take();
        }
        _ => {}
    }
}

/// Runs after the commit record has been flushed, so it cannot raise an error.
#[pg_guard]
pub unsafe extern "C-unwind" fn wait_for_wal(end: u64, is_commit: bool) {
    // SAFETY: reads a process-local flag.
    if !unsafe { pg_sys::IsUnderPostmaster } {
        return;
    }
    let dropped = if is_commit {
        transaction::list_pending_drops()
    } else {
        Vec::new()
    };
    let is_deferred = is_intermediate_commit()
        && node::get_manager().is_ok_and(|manager| !manager.is_store_full());
    DEFERRED_END.set(is_deferred.then_some(end));
    if !is_deferred {
        wait_or_disconnect(end, &dropped);
    }
}

fn wait_or_disconnect(end: u64, dropped: &[RelationNumber]) {
    let _event = WaitEvent::report(pg_sys::WaitEventIPC::WAIT_EVENT_SYNC_REP);
    let mut result = wait_and_drop(end, dropped);
    if matches!(result, Err(Error::Manager(pagestage::Error::Interrupted))) {
        interrupt::discard_pending_cancel();
        result = wait_with_timeout(end, Some(CANCEL_TIMEOUT));
    }
    if result.is_err() {
        result.or_warn(
            "The transaction has committed locally, but the store might not have it. The \
             connection ends without an acknowledgement.",
        );
        // SAFETY: writes process-local variables, as the server's wait for a standby does.
        unsafe {
            pg_sys::whereToSendOutput = pg_sys::CommandDest::DestNone;
            (&raw mut pg_sys::ProcDiePending).write_volatile(1);
            (&raw mut pg_sys::InterruptPending).write_volatile(1);
        }
    }
}

/// The server drops relations after this wait, but a full store accepts the WAL only if a drop
/// follows it (R5). The transaction still holds their locks.
fn wait_and_drop(end: u64, dropped: &[RelationNumber]) -> Result<()> {
    if !dropped.is_empty() {
        while !node::get_manager()?.is_store_full() {
            match wait_with_timeout(end, Some(STORE_FULL_CHECK_INTERVAL)) {
                Err(Error::StoreTimeout(_)) => {}
                result => return result,
            }
        }
        for &number in dropped {
            resolve::drop_relation(number, Phase::Running)?;
        }
    }
    wait_with_timeout(end, None)
}

fn wait_with_timeout(end: u64, timeout: Option<Duration>) -> Result<()> {
    let manager = node::get_manager()?;
    interrupt::run_with_timeout(timeout, || {
        node::get_node()
            .header
            .wal
            .wait_until_durable(&manager, end)
    })
}
