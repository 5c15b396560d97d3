//! Keeps a commit invisible, and WAL inside the server, until the store has that WAL (W2).

use std::time::Duration;

use pgrx::prelude::*;

use crate::error::{Error, OrRaise, Result};
use crate::hooks::service;
use crate::shared::interrupt::{self, WaitEvent};
use crate::shared::node::{self};
use crate::shared::state::Flag;
use crate::storage::drop_cascade;
use crate::wal::{self, streams};

/// After a cancel request or a timeout, a commit still waits this long, and then ends the connection.
const CANCEL_TIMEOUT: Duration = Duration::from_secs(1);

/// The delay after an error of a commit's wait, such as a failed attach.
const RETRY_DELAY: Duration = Duration::from_millis(200);

const WAIT_EVENT: u32 = pg_sys::WaitEventIPC::WAIT_EVENT_SYNC_REP;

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
    loop {
        match interrupt::run_with_statement_timeout(|| wait_until_stored(end)) {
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
/// to `end`. The process may be exiting.
#[pg_guard]
pub unsafe extern "C-unwind" fn wait_for_xid_copy(end: u64) {
    let timeout = interrupt::is_backend_exiting().then_some(interrupt::CLEANUP_TIMEOUT);
    let wait = || interrupt::run_with_timeout(timeout, || wait_until_stored(end));
    interrupt::run_with_statement_timeout(wait).or_raise();
}

/// Runs after the commit record has been flushed, so it cannot raise an error. Its return makes the
/// transaction visible, so a cancel request or a timeout ends only the connection.
#[pg_guard]
pub unsafe extern "C-unwind" fn wait_for_wal(end: u64, _is_commit: bool) {
    // SAFETY: reads a process-local flag.
    if !unsafe { pg_sys::IsUnderPostmaster } || drop_cascade::is_repeatable_exit() {
        return;
    }
    let wait = |timeout| interrupt::run_with_timeout(timeout, || retry_wait(end));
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
fn retry_wait(end: u64) -> Result<()> {
    let mut has_warned = false;
    loop {
        match wait_until_stored(end) {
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
