//! Turns failures of a standby's startup process into resets.
//!
//! The postmaster stops the server if the startup process fails, and resets it if the service does.

use std::cell::Cell;
use std::ffi::CStr;
use std::time::Duration;

use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::prelude::*;

use crate::error;
use crate::shared::interrupt::handle_interrupts;
use crate::shared::node::{self};
use crate::shared::read_only::is_standby;
use crate::shared::state::ServiceStatus;

/// Limits the rate of resets while a disk is full or restartpoints fail.
pub const FULL_DISK_DELAY: Duration = Duration::from_secs(1);
const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(10);

thread_local! {
    /// The delay of the reset that follows a failure; `None` if the server must stop instead.
    static RESET_DELAY: Cell<Option<Duration>> = const { Cell::new(None) };
    static PREVIOUS_LOG_HOOK: Cell<pg_sys::emit_log_hook_type> = const { Cell::new(None) };
}

/// Makes a full disk, a failed restartpoint or a stopped node reset the server. It affects only the
/// calling process.
pub fn install_hooks() {
    error::set_stop_handler(wait_for_reset);
    // SAFETY: the startup process has one thread, and the callbacks have no preconditions.
    unsafe {
        PREVIOUS_LOG_HOOK.set(pg_sys::emit_log_hook);
        pg_sys::emit_log_hook = Some(detect_transient_failure);
        pg_sys::before_shmem_exit(Some(reset_after_failure), 0.into());
    }
}

/// Makes every later failure of the startup process reset the server.
pub fn enable_reset_on_failure() {
    RESET_DELAY.set(Some(Duration::ZERO));
}

/// `RequestCheckpoint` reports the checkpointer's failure without its cause, which can be a full disk
/// or a stopped node.
fn is_transient(error: &pg_sys::ErrorData) -> bool {
    error.sqlerrcode == PgSqlErrorCode::ERRCODE_DISK_FULL as i32
        // SAFETY: a function name that is not null is a C string.
        || (!error.funcname.is_null() && unsafe { CStr::from_ptr(error.funcname) } == c"RequestCheckpoint")
}

#[pg_guard]
unsafe extern "C-unwind" fn detect_transient_failure(error: *mut pg_sys::ErrorData) {
    // SAFETY: the server passes the message that it is about to log.
    unsafe {
        if (*error).elevel == pg_sys::FATAL as i32 && is_transient(&*error) {
            RESET_DELAY.set(Some(FULL_DISK_DELAY));
        }
        if let Some(previous_hook) = PREVIOUS_LOG_HOOK.get() {
            pg_guard_ffi_boundary(|| previous_hook(error));
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn reset_after_failure(exit_code: i32, _argument: pg_sys::Datum) {
    if let Some(delay) = RESET_DELAY.get().filter(|_| exit_code != 0) {
        // A shutdown has the same exit code. This call then continues the exit.
        handle_interrupts();
        std::thread::sleep(delay);
        reset_server();
    }
}

/// Makes the service fail. Returns only if it has already exited without a reset.
pub fn reset_server() {
    let node = node::get_node();
    node.set_service_status(ServiceStatus::ResetRequested);
    while node.get_service_status() != ServiceStatus::Failed {
        handle_interrupts();
        std::thread::sleep(INTERRUPT_CHECK_INTERVAL);
    }
}

/// A failure of the startup process would stop the server. That of the service, which follows
/// every stop of the node, resets it, and the standby then starts from a later base.
fn wait_for_reset() {
    while is_standby() {
        handle_interrupts();
        std::thread::sleep(INTERRUPT_CHECK_INTERVAL);
    }
}
