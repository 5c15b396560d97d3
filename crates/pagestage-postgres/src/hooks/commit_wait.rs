//! Keeps a commit invisible, and WAL inside the server, until the store has that WAL (W2).

use std::time::Duration;

use pagestage_proto::RelationNumber;
use pgrx::pg_sys::{CommandTag, LockTagType};
use pgrx::prelude::*;

use crate::error::{Error, OrRaise, Result};
use crate::hooks::service;
use crate::shared::interrupt::{self, WaitEvent};
use crate::shared::node::{self};
use crate::shared::state::Flag;
use crate::storage::exposure::get_active_command;
use crate::storage::resolve::{self, Occasion};
use crate::storage::{drop_cascade, transaction};
use crate::wal::{self, admission, streams};

/// After a cancel request or a timeout, a commit still waits this long, and then ends the connection.
const CANCEL_TIMEOUT: Duration = Duration::from_secs(1);

/// The delay after an error of a commit's wait, such as a failed attach.
const RETRY_DELAY: Duration = Duration::from_millis(200);

const WAIT_EVENT: u32 = pg_sys::WaitEventIPC::WAIT_EVENT_SYNC_REP;

/// Their triggers can run before the first relation is dropped.
const DROP_COMMANDS: [CommandTag::Type; 4] = [
    CommandTag::CMDTAG_DROP_TABLE,
    CommandTag::CMDTAG_DROP_INDEX,
    CommandTag::CMDTAG_DROP_MATERIALIZED_VIEW,
    CommandTag::CMDTAG_TRUNCATE_TABLE,
];

/// They may use the reserved transaction IDs on a full store.
const RESERVED_ID_COMMANDS: [CommandTag::Type; 4] = [
    CommandTag::CMDTAG_DROP_TABLE,
    CommandTag::CMDTAG_DROP_INDEX,
    CommandTag::CMDTAG_DROP_MATERIALIZED_VIEW,
    CommandTag::CMDTAG_DROP_SCHEMA,
];

/// Precedes every exit of WAL from the server, and of a result that depends on it. Returns `end`,
/// or less if the service has stopped for a shutdown.
#[pg_guard]
pub unsafe extern "C-unwind" fn wait_for_wal_copy(end: u64) -> u64 {
    streams::record_export(end);
    let stored_end = wait_for_export(end);
    wal::fork::check_export(stored_end).or_raise();
    stored_end
}

fn wait_for_export(end: u64) -> u64 {
    let node = node::get_node();
    // SAFETY: reads process-local state.
    let is_writing = unsafe { pg_sys::GetTopTransactionIdIfAny() } != pg_sys::InvalidTransactionId;
    let is_dropping = is_writing && is_dropping_relation();
    let wait = || match is_writing {
        true => wait_ahead_of_drops(end, is_dropping),
        false => wait_until_stored(end),
    };
    loop {
        match interrupt::run_with_statement_timeout(wait) {
            Ok(()) => return end,
            Err(_) if node.has_flag(Flag::ShutdownCheckpointComplete) => {
                return end.min(node.header.wal.get_stored_end());
            }
            Err(Error::Manager(pagestage::Error::Interrupted)) => {
                pg_sys::check_for_interrupts!();
            }
            Err(error) => error.raise(),
        }
    }
}

/// Precedes the assignment of a transaction ID that a successor would not skip without the WAL up
/// to `end`. The process may be exiting. Returns false to get one of the reserved IDs instead,
/// because the budget of a full store for that WAL may be exhausted.
#[pg_guard]
pub unsafe extern "C-unwind" fn wait_for_xid_copy(end: u64, has_reserve: bool) -> bool {
    // SAFETY: reads process-local state.
    let is_locking = unsafe {
        pg_sys::MyXactFlags as u32 & pg_sys::XACT_FLAGS_ACQUIREDACCESSEXCLUSIVELOCK != 0
            && pg_sys::GetTopTransactionIdIfAny() == pg_sys::InvalidTransactionId
    };
    // A drop needs an ID for its first exclusive lock on a relation.
    let is_dropping = is_locking || is_dropping_relation();
    let timeout = interrupt::is_backend_exiting().then_some(interrupt::CLEANUP_TIMEOUT);
    let can_use_reserve = has_reserve
        && get_active_command().is_some_and(|command| RESERVED_ID_COMMANDS.contains(&command));
    let wait = || match can_use_reserve {
        true => wait_unless_store_full(end),
        false => wait_ahead_of_drops(end, is_dropping).map(|()| true),
    };
    interrupt::run_with_statement_timeout(|| interrupt::run_with_timeout(timeout, wait)).or_raise()
}

fn is_dropping_relation() -> bool {
    get_active_command().is_some_and(|command| DROP_COMMANDS.contains(&command))
        || !transaction::list_pending_drops().is_empty()
}

/// Runs after the commit record has been flushed, so it cannot raise an error. Its return makes the
/// transaction visible, so a cancel request or a timeout ends only the connection.
#[pg_guard]
pub unsafe extern "C-unwind" fn wait_for_wal(end: u64, is_commit: bool) {
    // SAFETY: reads a process-local flag.
    if !unsafe { pg_sys::IsUnderPostmaster } || drop_cascade::is_repeatable_exit() {
        return;
    }
    let dropped = if is_commit {
        transaction::list_pending_drops()
    } else {
        Vec::new()
    };
    let wait = |timeout| interrupt::run_with_timeout(timeout, || retry_wait(end, &dropped));
    if wait(interrupt::get_remaining_statement_time()).is_ok() {
        return;
    }
    interrupt::run_without_cancel(|| {
        if let Err(error) = wait(Some(CANCEL_TIMEOUT)) {
            close_connection(error);
            while wait(None).is_err() {}
        }
    });
    interrupt::discard_pending_cancel();
}

/// Ends the client's connection now, and the process after its transaction.
fn close_connection(error: Error) {
    Err::<(), _>(error).or_warn(
        "The transaction has committed locally, and becomes visible once the store has it. The \
         connection ends without an acknowledgement.",
    );
    // SAFETY: writes process-local variables, as the server's wait for a standby does. The socket
    // stays open until the process exits.
    unsafe {
        pg_sys::whereToSendOutput = pg_sys::CommandDest::DestNone;
        (&raw mut pg_sys::ProcDiePending).write_volatile(1);
        (&raw mut pg_sys::InterruptPending).write_volatile(1);
        if let Some(port) = pg_sys::MyProcPort
            .cast::<pg_sys::libpq::be::Port>()
            .as_ref()
        {
            libc::shutdown(port.sock, libc::SHUT_RDWR);
        }
    }
}

/// Fails only if it is interrupted. If the node has stopped, it resets the server, whose recovery
/// decides whether the transaction has committed.
fn retry_wait(end: u64, dropped: &[RelationNumber]) -> Result<()> {
    let mut has_warned = false;
    loop {
        match wait_and_drop(end, dropped) {
            result @ (Ok(()) | Err(Error::Manager(pagestage::Error::Interrupted))) => {
                return result;
            }
            Err(error @ Error::Manager(pagestage::Error::NodeStopped { .. })) => {
                log!("pagestage: the store might not have a commit: {error}");
                service::reset_server_on_failure(1, 0.into());
            }
            result if !std::mem::replace(&mut has_warned, true) => {
                result.or_warn("The commit repeats its wait for the store.");
            }
            Err(_) => {}
        }
        let events = pg_sys::WL_TIMEOUT | pg_sys::WL_POSTMASTER_DEATH;
        let delay_ms = RETRY_DELAY.as_millis() as i64;
        // SAFETY: a wait without `WL_LATCH_SET` needs no latch.
        let event =
            unsafe { pg_sys::WaitLatch(std::ptr::null_mut(), events as i32, delay_ms, WAIT_EVENT) };
        if event as u32 & pg_sys::WL_POSTMASTER_DEATH != 0 {
            service::reset_server_on_failure(1, 0.into());
        }
        if interrupt::is_interrupted() {
            return Err(pagestage::Error::Interrupted.into());
        }
    }
}

/// The server drops relations after this wait, but a full store accepts the WAL only if a drop
/// follows it (R5). The transaction still holds their locks.
fn wait_and_drop(end: u64, dropped: &[RelationNumber]) -> Result<()> {
    if !dropped.is_empty() {
        if wait_unless_store_full(end)? {
            return Ok(());
        }
        let _event = WaitEvent::report(WAIT_EVENT);
        let (manager, progress) = (node::get_manager()?, &node::get_node().header.wal);
        if progress.get_shipped_end() < end {
            admission::prepare_drop(&manager)?;
        }
        // After the drops, the search could find only a batch that the store does not admit.
        progress.find_lsn(&manager, end)?;
        resolve::drop_relations(dropped.iter().copied(), Occasion::Running)?;
    }
    let is_dropping = get_active_command() == Some(CommandTag::CMDTAG_DROP_INDEX);
    wait_ahead_of_drops(end, is_dropping)
}

/// Returns whether the store has the WAL up to `end`; false as soon as the store is full.
fn wait_unless_store_full(end: u64) -> Result<bool> {
    interrupt::repeat_wait(|_| match node::get_manager()?.is_store_full() {
        true => Ok(false),
        false => wait_until_stored(end).map(|()| true),
    })
}

/// Has a full store admit the WAL if the statement that would free space is this one
/// (`is_dropping`), or may be waiting for its locks.
fn wait_ahead_of_drops(end: u64, is_dropping: bool) -> Result<()> {
    interrupt::repeat_wait(|is_repeated| {
        if is_repeated
            && let Some(manager) = node::get_attached_manager()
            && manager.is_store_full()
            && (is_dropping || has_waiting_drop())
        {
            manager.request_log_admission();
        }
        wait_until_stored(end)
    })
}

/// Returns whether a process waits for the lock that `DROP` and `TRUNCATE` take on a relation or
/// another object, or for the end of this transaction, as `DROP INDEX CONCURRENTLY` does.
fn has_waiting_drop() -> bool {
    // SAFETY: the processes and locks are in shared memory, which is never unmapped. Without the
    // lock manager's locks a value can be stale, and the caller repeats the check.
    unsafe {
        let header = pg_sys::ProcGlobal;
        (0..(*header).allProcCount as usize).any(|index| {
            let process = (*header).allProcs.add(index);
            let lock = (&raw const (*process).waitLock).read_volatile();
            if lock.is_null() {
                return false;
            }
            let tag = (&raw const (*lock).tag).read_volatile();
            let mode = (&raw const (*process).waitLockMode).read_volatile();
            match tag.locktag_type.into() {
                LockTagType::LOCKTAG_RELATION | LockTagType::LOCKTAG_OBJECT => {
                    mode == pg_sys::AccessExclusiveLock as pg_sys::LOCKMODE
                }
                LockTagType::LOCKTAG_VIRTUALTRANSACTION => {
                    tag.locktag_field1 == pg_sys::MyProcNumber as u32
                }
                _ => false,
            }
        })
    }
}

/// Needs no storage manager for WAL that is known to be stored, so it works after the service's exit.
fn wait_until_stored(end: u64) -> Result<()> {
    let progress = &node::get_node().header.wal;
    if progress.get_stored_end() < end {
        let manager = node::get_manager()?;
        let _event = WaitEvent::report(WAIT_EVENT);
        progress.wait_until_durable(&manager, end)?;
    }
    Ok(())
}
