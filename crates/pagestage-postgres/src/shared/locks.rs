//! The extension's lightweight locks.

use std::ffi::CStr;

use pgrx::prelude::*;

/// Runs `operation` under the lock of the tranche `name`. An error releases the lock too.
pub fn run_with_lock<T>(
    name: &CStr,
    mode: pg_sys::LWLockMode::Type,
    operation: impl FnOnce() -> T,
) -> T {
    // SAFETY: the postmaster has requested the tranche.
    let lock = unsafe { &raw mut (*pg_sys::GetNamedLWLockTranche(name.as_ptr())).lock };
    // SAFETY: the lock is valid, and this process does not hold it.
    unsafe { pg_sys::LWLockAcquire(lock, mode) };
    let result = operation();
    // SAFETY: this process holds the lock.
    unsafe { pg_sys::LWLockRelease(lock) };
    result
}
