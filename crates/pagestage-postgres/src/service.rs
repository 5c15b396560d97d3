//! The background worker that is the node's service process.

use std::thread;
use std::time::{Duration, Instant};

use pagestage::{ErrorKind, Service, StorageManager};
use pgrx::bgworkers::{BackgroundWorkerBuilder, BgWorkerStartTime};
use pgrx::prelude::*;

use crate::error::Result;
use crate::node::{self, Flag, Node};
use crate::{admission, pairing, wal_position};

const START_CHECK_INTERVAL: Duration = Duration::from_millis(5);
const START_RETRY_DELAY: Duration = Duration::from_millis(500);
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Without evictions, a copy of the data directory would match the store but lack later commits.
const WAL_POSITION_INTERVAL: Duration = Duration::from_secs(1);

/// Makes the postmaster reset the server as after a crash (F6).
const RESET_EXIT_CODE: i32 = 2;

pub fn register_worker() {
    let builder = BackgroundWorkerBuilder::new("pagestage service")
        .set_library("pagestage")
        .set_function("pagestage_run_service")
        .enable_shmem_access(None)
        .set_start_time(BgWorkerStartTime::PostmasterStart)
        .set_restart_time(Some(Duration::from_secs(1)));
    let mut worker: pg_sys::BackgroundWorker = (&builder).into();
    worker.bgw_flags |= pg_sys::BGWORKER_STORAGE_SERVICE as i32;
    // SAFETY: the server copies the struct.
    unsafe { pg_sys::RegisterBackgroundWorker(&mut worker) };
}

#[pg_guard]
#[unsafe(no_mangle)]
extern "C-unwind" fn pagestage_run_service(_argument: pg_sys::Datum) {
    pagestage_shmem::limit_retained_heap();
    // Standard error is the server log.
    tracing_subscriber::fmt()
        .with_writer(std::io::stderr)
        // Reporting a failed log write (EPIPE, ENOSPC) would panic.
        .log_internal_errors(false)
        .init();
    let node = node::get_node();
    // SAFETY: the control file is in shared memory, and the exit callback has no preconditions.
    let system_id = unsafe {
        // After exit code 1 the postmaster would restart only this worker, on the old shared memory.
        pg_sys::before_shmem_exit(Some(reset_server_on_failure), 0.into());
        pg_sys::GetSystemIdentifier()
    };
    // Signals are still blocked. The service's threads inherit that mask from this thread, so the
    // server's signal handlers run only on the main thread.
    let starter = thread::spawn(move || start_service(node, system_id));
    // SAFETY: the handlers are the server's own, or empty.
    unsafe {
        // Checkpoints need the service until the end, so only the postmaster's SIGUSR2 stops it.
        pg_sys::pqsignal(libc::SIGTERM, Some(ignore_signal));
        pg_sys::pqsignal(libc::SIGUSR2, Some(SignalHandlerForShutdownRequest));
        pg_sys::BackgroundWorkerUnblockSignals();
    }
    while !starter.is_finished() {
        if wait_for_shutdown(node, START_CHECK_INTERVAL) {
            return;
        }
    }
    match starter.join().expect("the service's start does not panic") {
        Ok(service) => supervise_service(node, service),
        Err(error) => {
            // A reset would repeat the failure, so the startup process stops the server instead.
            log!("pagestage: could not start the service: {error}");
            node.set_flag(Flag::ServiceFailed);
        }
    }
}

unsafe extern "C-unwind" {
    /// Declared without `pgrx`'s guard, which is not async-signal-safe.
    fn SignalHandlerForShutdownRequest(signal: i32);
}

extern "C-unwind" fn ignore_signal(_signal: i32) {}

/// An exit callback that turns a failure into a crash.
pub extern "C-unwind" fn reset_server_on_failure(exit_code: i32, _argument: pg_sys::Datum) {
    if exit_code != 0 {
        // SAFETY: ends the process without running any further code.
        unsafe { libc::_exit(RESET_EXIT_CODE) };
    }
}

/// Runs outside the main thread, so it must not call into the server.
fn start_service(node: &Node, system_id: u64) -> Result<Service> {
    let service = loop {
        match Service::start(&node.region, node.config) {
            Err(error) if error.kind() == ErrorKind::Retryable => {
                tracing::warn!(%error, "waiting for the page store");
                thread::sleep(START_RETRY_DELAY);
            }
            result => break result?,
        }
    };
    let manager = StorageManager::attach(&node.region, node.config)?;
    pairing::check_sequence(&manager, system_id)?;
    // A copy that advanced the sequence number would lock out the current data directory.
    wal_position::check_wal_end(&manager, node.initial_wal_end)?;
    pairing::advance_sequence(&manager, system_id)?;
    Ok(service)
}

fn supervise_service(node: &Node, service: Service) {
    node.set_flag(Flag::ServiceReady);
    let mut record_time = Instant::now();
    while !wait_for_shutdown(node, HEALTH_CHECK_INTERVAL) {
        if record_time.elapsed() >= WAL_POSITION_INTERVAL {
            record_time = Instant::now();
            if let Err(error) = try_record_wal_position() {
                log!("pagestage: could not record the WAL position: {error}");
            }
        }
        if let Err(error) = service.check_health() {
            FATAL!("pagestage: {error}");
        }
    }
    if let Err(error) = service.shutdown() {
        // The shutdown checkpoint has already made every write durable.
        log!("pagestage: could not stop the service cleanly: {error}");
    }
}

/// Does not wait for an unavailable store.
fn try_record_wal_position() -> Result<()> {
    let manager = node::get_manager()?;
    if manager.has_log_space(admission::HEADROOM_PAGE_COUNT)? {
        wal_position::record_flush_position(&manager)?;
    }
    Ok(())
}

/// Waits up to `timeout`, and returns whether the service must stop. Exits if the postmaster died.
fn wait_for_shutdown(node: &Node, timeout: Duration) -> bool {
    let events = pg_sys::WL_LATCH_SET | pg_sys::WL_TIMEOUT | pg_sys::WL_EXIT_ON_PM_DEATH;
    // SAFETY: `MyLatch` is this process's latch.
    let is_signalled = unsafe {
        pg_sys::WaitLatch(
            pg_sys::MyLatch,
            events as i32,
            timeout.as_millis() as i64,
            pg_sys::PG_WAIT_EXTENSION,
        );
        pg_sys::ResetLatch(pg_sys::MyLatch);
        (&raw const pg_sys::ShutdownRequestPending).read_volatile() != 0
    };
    // The server discards a SIGUSR2 that arrives before the handler is installed.
    is_signalled || node.has_flag(Flag::ShutdownCheckpointComplete)
}
