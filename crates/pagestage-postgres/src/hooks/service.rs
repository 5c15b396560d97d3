//! The background worker that is the node's service process.

use std::sync::atomic::Ordering::SeqCst;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use pagestage::{PacingConfig, Service};
use pagestage_client::StoreClient;
use pagestage_pgdata::archive::ServerPaths;
use pagestage_pgdata::standby_report::LagTracker;
use pagestage_pgdata::{Snapshot, StoredControl};
use pgrx::bgworkers::{BackgroundWorkerBuilder, BgWorkerStartTime};
use pgrx::prelude::*;

use crate::error::{Error, Result};
use crate::hooks::monitoring::{ArchiveCollector, Endpoints};
use crate::recovery::base_copy::{self, BaseCopier};
use crate::shared::node::{self, Node};
use crate::shared::settings;
use crate::shared::state::{Flag, Phase, ServiceStatus};
use crate::shared::store_client::retry_start;
use crate::standby;
use crate::standby::receiver::Follower;
use crate::standby::statistics::check_store_contact;
use crate::wal::files::WalFiles;
use crate::wal::standbys::StandbyMonitor;
use crate::wal::{self, streams};

const START_CHECK_INTERVAL: Duration = Duration::from_millis(5);
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);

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
        .with_ansi(false)
        // Reporting a failed log write (EPIPE, ENOSPC) would panic.
        .log_internal_errors(false)
        .init();
    let node = node::get_node();
    // SAFETY: the exit callback has no preconditions, and the segment size is fixed.
    let segment_bytes = unsafe {
        // After exit code 1 the postmaster would restart only this worker, on the old shared memory.
        pg_sys::before_shmem_exit(Some(reset_server_on_failure), 0.into());
        pg_sys::wal_segment_size as u64
    };
    publish_settings();
    let paths = base_copy::get_server_paths();
    // Signals are still blocked. The service's threads inherit that mask from this thread, so the
    // server's signal handlers run only on the main thread.
    let endpoints = Endpoints::start(node);
    let standby_endpoints = endpoints.clone();
    let standbys = StandbyMonitor::new(node);
    let polled_standbys = standbys.clone();
    let starter = thread::spawn(move || {
        let (service, mut threads) = start_service(node, paths, segment_bytes, &standby_endpoints)?;
        threads.push(thread::spawn(move || polled_standbys.poll_reports()));
        Ok((service, threads))
    });
    // SAFETY: the handlers are the server's own, or empty.
    unsafe {
        // Checkpoints need the service until the end, so only the postmaster's SIGUSR2 stops it.
        pg_sys::pqsignal(libc::SIGTERM, Some(ignore_signal));
        pg_sys::pqsignal(libc::SIGHUP, Some(SignalHandlerForConfigReload));
        pg_sys::pqsignal(libc::SIGUSR2, Some(SignalHandlerForShutdownRequest));
        pg_sys::BackgroundWorkerUnblockSignals();
    }
    let mut lag_tracker = LagTracker::default();
    while !starter.is_finished() {
        // A standby's receiver follows `recovery_min_apply_delay`.
        reload_config_if_requested();
        let is_following = node.get_phase() == Phase::Following;
        if is_following {
            // SAFETY: reads shared memory, in the main thread.
            if unsafe { pg_sys::HotStandbyActive() } {
                node.set_flag(Flag::HotStandbyActive);
            }
            standby::feedback::update_report(&mut lag_tracker);
        }
        if wait_for_shutdown(
            node,
            if is_following {
                HEALTH_CHECK_INTERVAL
            } else {
                START_CHECK_INTERVAL
            },
        ) {
            // A standby releases its lease, unless the store is unavailable.
            node.set_service_status(ServiceStatus::Stopping);
            let start_time = Instant::now();
            while is_following && !starter.is_finished() && start_time.elapsed() < RELEASE_TIMEOUT {
                thread::sleep(START_CHECK_INTERVAL);
            }
            return;
        }
    }
    match get_thread_result(starter) {
        Ok((service, threads)) => {
            endpoints.register_service(
                |registry| {
                    service.register_metrics(registry);
                    registry.register_collector(Box::new(ArchiveCollector(node)));
                    registry.register_collector(Box::new(standbys.clone()));
                },
                service.create_readiness_check(),
            );
            supervise_service(node, service, threads, &standbys)
        }
        // A standby starts again from the store's latest state, or completes its promotion.
        Err(error)
            if node.read_only.is_some()
                && node.has_reached(Phase::BaseLeased)
                && !matches!(error, Error::RunMismatch(_)) =>
        {
            FATAL!("pagestage: the standby is reset: {error}");
        }
        Err(error) if node.read_only.is_some() && error.is_disk_full() => {
            thread::sleep(standby::reset::FULL_DISK_DELAY);
            FATAL!("pagestage: the standby is reset: {error}");
        }
        Err(error) => {
            // A reset would repeat the failure, so the startup process stops the server instead.
            log!("pagestage: could not start the service: {error}");
            node.set_service_status(ServiceStatus::Failed);
        }
    }
}

fn get_thread_result<T>(thread: JoinHandle<Result<T>>) -> Result<T> {
    thread.join().unwrap_or(Err(Error::ServicePanicked))
}

unsafe extern "C-unwind" {
    /// Declared without `pgrx`'s guard, which is not async-signal-safe.
    fn SignalHandlerForShutdownRequest(signal: i32);
    fn SignalHandlerForConfigReload(signal: i32);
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
fn start_service(
    node: &'static Node,
    paths: ServerPaths,
    segment_bytes: u64,
    endpoints: &Endpoints,
) -> Result<(Service, Vec<JoinHandle<Result<()>>>)> {
    let mut follower = (node.read_only.as_ref())
        .map(|_| Follower::start(node))
        .transpose()?;
    if let Some(follower) = &mut follower {
        endpoints.register_service(
            |registry| follower.register_metrics(node, registry),
            move || check_store_contact(node),
        );
        if let Err(error) = follower.receive_wal(node, segment_bytes) {
            standby::stop_node(node, &error)?;
            return Err(error);
        }
    }
    while !node.has_reached(Phase::DirectoryAccepted) {
        if node.get_service_status() == ServiceStatus::Stopping {
            return Err(pagestage::Error::Interrupted.into());
        }
        thread::sleep(START_CHECK_INTERVAL);
    }
    let service = retry_start(|| {
        Service::start_after_check(&node.region, node.config, |client| check_run(node, client))
    })?;
    let copier = BaseCopier::open(node, paths)?;
    thread::spawn(move || copier.run());
    let files = WalFiles::new(node.header.timeline.load(SeqCst), segment_bytes);
    let mut threads = vec![thread::spawn(move || wal::shipper::ship_wal(node, files))];
    threads.push(thread::spawn(move || wal::fork::follow_history(node)));
    threads.push(thread::spawn(move || streams::store_changes(node)));
    threads.extend(follower.map(|follower| thread::spawn(move || follower.drain_overlay(node))));
    Ok((service, threads))
}

/// Fails if a start, a restore or a promotion has replaced this run, whose epoch must then continue.
fn check_run(node: &Node, client: &mut StoreClient) -> Result<()> {
    match Snapshot::read_latest(client, node.config.database)?.control {
        StoredControl::Current(control) if control.run_id.0 == node.header.run_id.load(SeqCst) => {
            Ok(())
        }
        _ => Err(Error::RunMismatch(node.config.database)),
    }
}

fn supervise_service(
    node: &Node,
    service: Service,
    mut threads: Vec<JoinHandle<Result<()>>>,
    standbys: &StandbyMonitor,
) {
    let mut applied_quota = None;
    apply_staging_quota(node, &service, &mut applied_quota);
    node.enter_phase(Phase::ServiceReady);
    while !wait_for_shutdown(node, HEALTH_CHECK_INTERVAL) {
        reload_config_if_requested();
        apply_staging_quota(node, &service, &mut applied_quota);
        standbys.update_horizons();
        // The node's configuration has the values of the postmaster's start, also after a reset.
        let rate_cap = settings::get_rate_cap();
        let mut finished = threads.extract_if(.., |thread| thread.is_finished());
        let result = service
            .set_rates(PacingConfig::default(), rate_cap)
            .and(service.check_health())
            .map_err(Error::from);
        if let Err(error) = result.and_then(|()| finished.try_for_each(get_thread_result)) {
            FATAL!("pagestage: {error}");
        }
    }
    if let Err(error) = service.shutdown() {
        // The shutdown checkpoint has already made every write durable.
        log!("pagestage: could not stop the service cleanly: {error}");
    }
}

fn apply_staging_quota(node: &Node, service: &Service, applied_quota: &mut Option<ByteSize>) {
    let max_quota = node.config.staging.quota;
    let quota = settings::get_staging_quota().unwrap_or(max_quota);
    if applied_quota.replace(quota) != Some(quota) {
        service.set_staging_quota(quota);
        if quota > max_quota {
            log!("pagestage: pagestage.staging_quota is limited to {max_quota} until a restart");
        }
    }
}

fn reload_config_if_requested() {
    // SAFETY: this is the main thread, and only its signal handler also sets the flag.
    unsafe {
        if (&raw const pg_sys::ConfigReloadPending).read_volatile() != 0 {
            (&raw mut pg_sys::ConfigReloadPending).write_volatile(0);
            pg_sys::ProcessConfigFile(pg_sys::GucContext::PGC_SIGHUP);
            publish_settings();
        }
    }
}

/// Only the main thread can read a setting.
fn publish_settings() {
    let max_bytes = settings::get_max_unarchived_bytes();
    (node::get_node().header.max_unarchived_bytes).store(max_bytes, SeqCst);
}

/// Waits up to `timeout`, and returns whether the service must stop. Exits if the postmaster died,
/// or if the server must be reset.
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
    if node.get_service_status() == ServiceStatus::ResetRequested {
        FATAL!("pagestage: the standby is reset at the request of its startup process");
    }
    // The server discards a SIGUSR2 that arrives before the handler is installed.
    is_signalled || node.has_flag(Flag::ShutdownCheckpointComplete)
}
