//! Reporting and cancellation of waits on the store.

use std::cell::Cell;
use std::ffi::c_int;
use std::time::{Duration, Instant};

use pgrx::pg_sys::{CommandTag, WaitEventIO};
use pgrx::prelude::*;

use crate::error::{Error, Result};
use crate::ffi;

thread_local! {
    static DEADLINE: Cell<Option<Instant>> = const { Cell::new(None) };
    static IS_CANCEL_IGNORED: Cell<bool> = const { Cell::new(false) };
    /// When the current wait of an exiting backend was first checked.
    static EXIT_WAIT_START_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// How long the cleanup after a commit, an abort or a session waits for the store.
pub const CLEANUP_TIMEOUT: Duration = Duration::from_secs(2);

/// Values of `TimeoutId`, from `utils/timeout.h`.
const STATEMENT_TIMEOUT: c_int = 3;
const TRANSACTION_TIMEOUT: c_int = 8;

unsafe extern "C" {
    /// From `postmaster/postmaster.h`, in seconds.
    static AuthenticationTimeout: c_int;

    // From `utils/timeout.h`. They raise no error.
    fn get_timeout_active(id: c_int) -> bool;
    fn enable_timeout_after(id: c_int, delay_ms: c_int);
    pub fn disable_timeout(id: c_int, keep_indicator: bool);
    fn get_timeout_finish_time(id: c_int) -> pg_sys::TimestampTz;

    /// From `tcop/tcopprot.h`. It raises no error.
    fn HasPendingRecoveryConflict() -> bool;
}

/// The extension's own wait events.
#[derive(Clone, Copy)]
pub enum BuildEvent {
    Slot,
    Space,
    Publish,
}

impl BuildEvent {
    /// Registers the name at the first call in the server. It can raise an error.
    pub fn get_number(self) -> u32 {
        let name = match self {
            Self::Slot => c"PagestageBuildSlot",
            Self::Space => c"PagestageStagingSpace",
            Self::Publish => c"PagestagePublish",
        };
        // SAFETY: the argument is a C string.
        unsafe { pg_sys::WaitEventExtensionNew(name.as_ptr()) }
    }
}

/// Shows an event in `pg_stat_activity.wait_event` until it is dropped.
pub struct WaitEvent;

impl WaitEvent {
    pub fn report(event: WaitEventIO::Type) -> Self {
        // SAFETY: the pointer is always valid, and only this process writes through it.
        unsafe { pg_sys::my_wait_event_info.write_volatile(event) };
        Self
    }
}

impl Drop for WaitEvent {
    fn drop(&mut self) {
        // SAFETY: as in `report`.
        unsafe { pg_sys::my_wait_event_info.write_volatile(0) };
        EXIT_WAIT_START_TIME.set(None);
    }
}

/// The storage manager's interrupt callback.
///
/// It ignores `InterruptHoldoffCount`, which every buffer lock raises: a storage manager callback
/// may fail under such locks, as it does on a disk error. In a critical section it may not.
///
/// It also absorbs a barrier, for which DROP DATABASE and similar commands wait.
pub fn is_interrupted() -> bool {
    // SAFETY: reads a process-local flag. No call of the storage manager is made from within `md`,
    // and closing the server's files does not call the storage manager.
    unsafe {
        if (&raw const pg_sys::ProcSignalBarrierPending).read_volatile() != 0 {
            pg_sys::smgr_absorb_barrier();
        }
    }
    // SAFETY: reads a process-local variable.
    let can_fail = unsafe { pg_sys::CritSectionCount } == 0 && !IS_CANCEL_IGNORED.get();
    (can_fail && (has_ending_interrupt() || has_exit_timed_out()))
        || DEADLINE
            .get()
            .is_some_and(|deadline| Instant::now() >= deadline)
}

/// Returns whether the server's next interrupt check ends the statement or the session. It has one
/// condition for each error of `ProcessInterrupts` that can occur during a statement.
fn has_ending_interrupt() -> bool {
    // SAFETY: reads process-local variables; signal handlers set the volatile ones.
    unsafe {
        let is_set = |flag: *const c_int| flag.read_volatile() != 0;
        is_set(&raw const pg_sys::QueryCancelPending)
            || is_set(&raw const pg_sys::ProcDiePending)
            || HasPendingRecoveryConflict()
            || is_set(&raw const pg_sys::TransactionTimeoutPending)
            // These flags stay set during the exit that they cause.
            || !pg_sys::proc_exit_inprogress
                && (is_set(&raw const pg_sys::ClientConnectionLost)
                    || is_set(&raw const pg_sys::CheckClientConnectionPending)
                        && pg_sys::client_connection_check_interval > 0
                        && has_client_disconnected())
    }
}

/// Has the result of `pq_check_connection`, which can raise an error and replaces the wait event.
fn has_client_disconnected() -> bool {
    // SAFETY: the port is null, or lives as long as the process. `poll` gets one valid element.
    unsafe {
        let port = pg_sys::MyProcPort.cast::<pg_sys::libpq::be::Port>();
        port.as_ref().is_some_and(|port| {
            let mut descriptor = libc::pollfd {
                fd: port.sock,
                events: libc::POLLRDHUP,
                revents: 0,
            };
            libc::poll(&mut descriptor, 1, 0) > 0
        })
    }
}

/// Returns whether a backend is exiting. Its signal handlers then request no interrupt.
pub fn is_backend_exiting() -> bool {
    // SAFETY: reads process-local variables.
    unsafe {
        pg_sys::proc_exit_inprogress && pg_sys::MyBackendType == pg_sys::BackendType::B_BACKEND
    }
}

/// The removal of temporary tables at an exit reads catalogs. If it fails, autovacuum removes them.
fn has_exit_timed_out() -> bool {
    is_backend_exiting() && {
        let start_time = EXIT_WAIT_START_TIME.get().unwrap_or_else(Instant::now);
        EXIT_WAIT_START_TIME.set(Some(start_time));
        start_time.elapsed() >= CLEANUP_TIMEOUT
    }
}

/// Runs `operation`, whose waits on the store ignore cancel and termination requests. Those stay
/// pending. It must not raise a server error. Calls can be nested.
pub fn run_without_cancel<T>(operation: impl FnOnce() -> T) -> T {
    let was_ignored = IS_CANCEL_IGNORED.replace(true);
    let result = operation();
    IS_CANCEL_IGNORED.set(was_ignored);
    result
}

/// Runs `operation`, and interrupts its waits on the store after `timeout`. Calls can be nested.
pub fn run_with_timeout<T, E: Into<Error>>(
    timeout: Option<Duration>,
    operation: impl FnOnce() -> Result<T, E>,
) -> Result<T> {
    let Some(timeout) = timeout else {
        return operation().map_err(Into::into);
    };
    let (deadline, outer_deadline) = (Instant::now() + timeout, DEADLINE.get());
    DEADLINE.set(Some(deadline.min(outer_deadline.unwrap_or(deadline))));
    let result = operation();
    DEADLINE.set(outer_deadline);
    result.map_err(|error| match error.into() {
        Error::Manager(pagestage::Error::Interrupted) if Instant::now() >= deadline => {
            Error::StoreTimeout(timeout)
        }
        error => error,
    })
}

/// Applies `statement_timeout` to `operation` where a backend does not: in deferred triggers, and to
/// an error that precedes the start of its statement. A login gets `authentication_timeout`.
/// It must not raise a server error.
pub fn run_with_statement_timeout<T>(operation: impl FnOnce() -> T) -> T {
    // SAFETY: uses process-local variables. A backend has registered the timeout by its login.
    unsafe {
        let timeout_ms = match pg_sys::Mode {
            pg_sys::ProcessingMode::NormalProcessing => pg_sys::StatementTimeout,
            _ => AuthenticationTimeout * 1000,
        };
        if timeout_ms <= 0
            || pg_sys::MyBackendType != pg_sys::BackendType::B_BACKEND
            || get_timeout_active(STATEMENT_TIMEOUT)
            // The timeout may have just expired, and must keep its indicator.
            || (&raw const pg_sys::QueryCancelPending).read_volatile() != 0
        {
            return operation();
        }
        enable_timeout_after(STATEMENT_TIMEOUT, timeout_ms);
        let result = operation();
        disable_timeout(STATEMENT_TIMEOUT, true);
        result
    }
}

/// Returns the time until `statement_timeout` or `transaction_timeout` would expire. The server
/// disables both before a commit, but keeps their finish times.
pub fn get_remaining_statement_time() -> Option<Duration> {
    // SAFETY: reads process-local variables and the clock.
    unsafe {
        let finish_time = [
            (pg_sys::StatementTimeout, STATEMENT_TIMEOUT),
            (pg_sys::TransactionTimeout, TRANSACTION_TIMEOUT),
        ]
        .into_iter()
        .filter(|&(setting, _)| setting > 0)
        .map(|(_, id)| get_timeout_finish_time(id))
        // Otherwise it was not enabled for this statement, as in a background worker.
        .filter(|&time| time > pg_sys::GetCurrentStatementStartTimestamp())
        .min()?;
        let remaining_us = (finish_time - pg_sys::GetCurrentTimestamp()).max(0);
        Some(Duration::from_micros(remaining_us as u64))
    }
}

/// Discards a cancel request after a statement's last commit, as synchronous replication does.
/// Otherwise the client would receive an error for a statement that has committed. After a commit
/// inside a statement, the request stays pending, and ends the rest of the statement.
pub fn discard_pending_cancel() {
    // SAFETY: uses process-local variables. A portal exists while it is the active one.
    unsafe {
        let is_last_commit = pg_sys::ActivePortal.as_ref().is_none_or(|portal| {
            matches!(
                portal.commandTag,
                CommandTag::CMDTAG_COMMIT_PREPARED | CommandTag::CMDTAG_ROLLBACK_PREPARED
            )
        });
        if is_last_commit {
            (&raw mut pg_sys::QueryCancelPending).write_volatile(0);
        }
    }
}

pub fn handle_interrupts() {
    // SAFETY: may exit the process, which holds no shared state.
    unsafe { ffi::HandleStartupProcInterrupts() };
}
