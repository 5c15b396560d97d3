//! Reporting and cancellation of waits on the store.

use std::cell::Cell;
use std::time::{Duration, Instant};

use pgrx::pg_sys::WaitEventIO;
use pgrx::prelude::*;

use crate::error::{Error, Result};

thread_local! {
    static DEADLINE: Cell<Option<Instant>> = const { Cell::new(None) };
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
    // SAFETY: reads process-local flags; signal handlers set the volatile ones.
    let is_cancelled = unsafe {
        let flags = [
            &raw const pg_sys::QueryCancelPending,
            &raw const pg_sys::ProcDiePending,
            &raw const pg_sys::TransactionTimeoutPending,
        ];
        pg_sys::CritSectionCount == 0 && flags.iter().any(|flag| flag.read_volatile() != 0)
    };
    is_cancelled
        || DEADLINE
            .get()
            .is_some_and(|deadline| Instant::now() >= deadline)
}

/// Runs `operation`, and interrupts its waits on the store after `timeout`.
pub fn run_with_timeout<T>(
    timeout: Option<Duration>,
    operation: impl FnOnce() -> pagestage::Result<T>,
) -> Result<T> {
    let Some(timeout) = timeout else {
        return Ok(operation()?);
    };
    let deadline = Instant::now() + timeout;
    DEADLINE.set(Some(deadline));
    let result = operation();
    DEADLINE.set(None);
    result.map_err(|error| match error {
        pagestage::Error::Interrupted if Instant::now() >= deadline => Error::StoreTimeout(timeout),
        error => error.into(),
    })
}

/// Discards a cancel request after a commit, as synchronous replication does. Otherwise the client
/// would receive an error for a transaction that has committed.
pub fn discard_pending_cancel() {
    // SAFETY: writes a process-local flag.
    unsafe { (&raw mut pg_sys::QueryCancelPending).write_volatile(0) };
}
