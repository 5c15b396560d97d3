//! Ends the statement of an aborted build, also while its access method computes and writes no page.
//!
//! A timer of the builder checks the build, and requests a cancel. A signal from the service could
//! arrive after the statement, and cancel the next one.

use std::ffi::{CString, c_char, c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicPtr};

use pagestage::Build;
use pgrx::prelude::*;

use crate::error::Error;
use crate::ffi;
use crate::shared::interrupt;

const CHECK_INTERVAL_MS: c_int = 100;

/// The outermost build of this process, or null. A nested one notices an abort at its next write.
static WATCHED_BUILD: AtomicPtr<Build> = AtomicPtr::new(std::ptr::null_mut());
static HAS_REQUESTED_CANCEL: AtomicBool = AtomicBool::new(false);
static TIMEOUT_ID: OnceLock<c_int> = OnceLock::new();

unsafe extern "C" {
    // From `utils/elog.h`. They change the error that is being raised.
    fn errcode(sql_state: c_int) -> c_int;
    fn errmsg_internal(format: *const c_char, ...) -> c_int;
}

fn start_watching(build: &Build) {
    let build = std::ptr::from_ref(build).cast_mut();
    if (WATCHED_BUILD.compare_exchange(std::ptr::null_mut(), build, SeqCst, SeqCst)).is_err() {
        return;
    }
    // SAFETY: the handler is async-signal-safe.
    unsafe {
        let id = *TIMEOUT_ID.get_or_init(|| ffi::RegisterTimeout(ffi::USER_TIMEOUT, check_build));
        let first_time = pg_sys::GetCurrentTimestamp() + i64::from(CHECK_INTERVAL_MS) * 1000;
        ffi::enable_timeout_every(id, first_time, CHECK_INTERVAL_MS);
    }
}

/// Also withdraws a cancel request that the server has not handled. The next call on `build` fails.
pub fn stop_watching(build: &Build) {
    let build = std::ptr::from_ref(build).cast_mut();
    if (WATCHED_BUILD.compare_exchange(build, std::ptr::null_mut(), SeqCst, SeqCst)).is_err() {
        return;
    }
    // SAFETY: uses process-local state. The handler no longer writes the flag.
    unsafe {
        if let Some(&id) = TIMEOUT_ID.get() {
            interrupt::disable_timeout(id, false);
        }
        if HAS_REQUESTED_CANCEL.swap(false, SeqCst) {
            (&raw mut pg_sys::QueryCancelPending).write_volatile(0);
        }
    }
}

fn get_abort_error() -> Option<pagestage::Error> {
    // SAFETY: the guarantee of the caller of `run_watched`.
    let build = unsafe { WATCHED_BUILD.load(SeqCst).as_ref() }?;
    build.check_not_aborted().err()
}

/// Runs in the handler of `SIGALRM`, which also sets the latch.
extern "C-unwind" fn check_build() {
    // SAFETY: writes the flags as the handler of `SIGINT` does.
    unsafe {
        if get_abort_error().is_some() && !pg_sys::proc_exit_inprogress {
            HAS_REQUESTED_CANCEL.store(true, SeqCst);
            (&raw mut pg_sys::QueryCancelPending).write_volatile(1);
            (&raw mut pg_sys::InterruptPending).write_volatile(1);
        }
    }
}

/// Runs `operation`, and fails it with the cause of an abort of `build`.
///
/// # Safety
///
/// `build` must stay in place until [`stop_watching`]. Errors `longjmp` past the caller.
pub unsafe fn run_watched<T>(build: &Build, operation: impl FnOnce() -> T) -> T {
    // SAFETY: the callback is on the server's stack only while this frame exists; an error resets it.
    unsafe {
        pg_sys::panic::pgrx_extern_c_guard(|| start_watching(build));
        let mut callback = pg_sys::ErrorContextCallback {
            previous: pg_sys::error_context_stack,
            callback: Some(replace_cancel_error),
            arg: std::ptr::null_mut(),
        };
        pg_sys::error_context_stack = &raw mut callback;
        let result = operation();
        pg_sys::error_context_stack = callback.previous;
        result
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn replace_cancel_error(_argument: *mut c_void) {
    // SAFETY: the server is preparing a report. The format takes one C string, which it copies.
    unsafe {
        if HAS_REQUESTED_CANCEL.load(SeqCst)
            && pg_sys::geterrcode() == PgSqlErrorCode::ERRCODE_QUERY_CANCELED as c_int
            && let Some(error) = get_abort_error().map(Error::from)
            && let Ok(message) = CString::new(error.to_string())
        {
            errcode(error.get_sql_state() as c_int);
            errmsg_internal(c"pagestage: %s".as_ptr(), message.as_ptr());
        }
    }
}
