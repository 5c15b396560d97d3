//! Rewrites the cold pages of the databases that this node leads as extents (R10).
//!
//! Nothing here is needed for safety except the check of the copies before the end command. A
//! rewrite that a crash or an election interrupts stays open until the next leader aborts it.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::RecvTimeoutError;
use pagestage_client::StoreClient;
use pagestage_client::bulk::{PublishControl, UploadConfig, UploadError, Uploader};
use pagestage_proto::admin::GroupId;
use pagestage_proto::bulk::EXTENT_COPY_COUNT;
use pagestage_proto::extent_format::ExtentEncoder;
use pagestage_proto::{BuildId, DatabaseId, ExtentDescriptor, Lsn, Manifest, StoreError};
use pagestage_scheduler::lower_thread_priority;

use crate::bulk::ClusterView;
use crate::database::{Command, Reply, RewritePlan};
use crate::database_replica::DatabaseReplica;
use crate::error::build_unavailable_error;
use crate::service::Service;

/// After this long, a rewrite commits the extents that are durable and leaves the rest to the next.
const TIME_SLICE: Duration = Duration::from_secs(30);

/// Time to commit a command.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);

/// Time between two checks for a shutdown or a lost leadership.
const CANCELLATION_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Minimum ratio of the time until a database's next scan to the duration of one that found nothing.
const SCAN_IDLE_FACTOR: u32 = 20;

/// Limit of the delay after failures, which doubles with each.
const MAX_RETRY_DELAY: Duration = Duration::from_mins(5);

/// When a database is scanned again.
#[derive(Default)]
struct Schedule {
    /// The horizon at the last scan that found nothing. Only its advance makes pages cold.
    idle_horizon: Option<Lsn>,
    next_scan_time: Option<Instant>,
    retry_delay: Duration,
}

pub(crate) fn run_rewriter(service: &Service) {
    let (groups, interval) = (
        &service.groups,
        service.groups.config.bulk.maintenance_interval,
    );
    let mut schedules = HashMap::<DatabaseId, Schedule>::new();
    let mut has_rewritten = false;
    while (groups.context.lifecycle).sleep(if has_rewritten {
        Duration::ZERO
    } else {
        interval
    }) {
        has_rewritten = false;
        let mut previous_schedules = std::mem::take(&mut schedules);
        for replica in groups.list_databases() {
            if replica.group.check_leadership().is_ok() {
                let mut schedule = previous_schedules.remove(&replica.id).unwrap_or_default();
                has_rewritten |= schedule.run_if_due(service, &replica, interval);
                schedules.insert(replica.id, schedule);
            }
        }
    }
}

impl Schedule {
    /// Returns whether a rewrite has committed, so that more may be due.
    fn run_if_due(
        &mut self,
        service: &Service,
        replica: &DatabaseReplica,
        interval: Duration,
    ) -> bool {
        let (start_time, horizon_lsn) = (Instant::now(), replica.database.get_horizon_lsn());
        let is_idle =
            self.idle_horizon == Some(horizon_lsn) && replica.database.get_open_rewrite().is_none();
        if is_idle || self.next_scan_time > Some(start_time) {
            return false;
        }
        match rewrite_database(service, replica) {
            Ok(has_rewritten) => {
                *self = Self::default();
                if !has_rewritten {
                    self.idle_horizon = Some(horizon_lsn);
                    let idle_time = MAX_RETRY_DELAY.min(start_time.elapsed() * SCAN_IDLE_FACTOR);
                    self.next_scan_time = Some(start_time + idle_time);
                }
                has_rewritten
            }
            Err(error) => {
                tracing::info!(database = %replica.id, %error, "cannot rewrite cold pages");
                self.retry_delay = (self.retry_delay * 2).max(interval).min(MAX_RETRY_DELAY);
                self.next_scan_time = Some(Instant::now() + self.retry_delay);
                false
            }
        }
    }
}

/// Runs the rewrites that one scan finds due. Returns whether one has committed, and fails if
/// all have failed.
fn rewrite_database(service: &Service, replica: &DatabaseReplica) -> Result<bool, StoreError> {
    // This thread runs all rewrites of this leader, so an open one has been abandoned.
    abort_open_rewrite(replica)?;
    let (mut has_rewritten, mut last_error) = (false, None);
    for plan in replica.database.iter_rewrite_plans() {
        match run_rewrite(service, replica, plan) {
            Ok(()) => has_rewritten = true,
            // Damage in one relation must not keep the others logged.
            Err(error) if error.is_bad_copy() || matches!(error, StoreError::ExtentNotFound(_)) => {
                last_error = Some(error)
            }
            Err(error) => {
                last_error = Some(error);
                break;
            }
        }
    }
    abort_open_rewrite(replica)?;
    last_error
        .filter(|_| !has_rewritten)
        .map_or(Ok(has_rewritten), Err)
}

fn execute_command(replica: &DatabaseReplica, command: &Command) -> Result<Reply, StoreError> {
    (replica.group).execute_command(command, Instant::now() + COMMIT_TIMEOUT)
}

/// Lets the holders delete what the open rewrite has uploaded.
fn abort_open_rewrite(replica: &DatabaseReplica) -> Result<(), StoreError> {
    let Some(build) = replica.database.get_open_rewrite() else {
        return Ok(());
    };
    let command = Command::EndRewrite {
        build,
        extents: Vec::new(),
        truncated_ranges: Vec::new(),
    };
    execute_command(replica, &command).map(drop)
}

fn run_rewrite(
    service: &Service,
    replica: &DatabaseReplica,
    plan: RewritePlan<'_>,
) -> Result<(), StoreError> {
    let build = match execute_command(replica, &plan.to_begin_command())? {
        Reply::RewriteBegun(build) => build,
        reply => unreachable!("a begin command returned {reply:?}"),
    };
    pagestage_fault::hit("store.rewrite.begun");
    let mut manifest = Manifest {
        extents: upload_ranges(service, replica, &plan, build)?,
        ..Manifest::default()
    };
    // The end command releases the logged images, so a copy that was lost since its upload must
    // not count (P5).
    service.bulk.verify_manifest(build, &mut manifest)?;
    (manifest.extents.iter()).try_for_each(|extent| check_copy_count(service, extent))?;
    pagestage_fault::hit("store.rewrite.verified");
    let page_count = (manifest.extents.iter()).map(|extent| u64::from(extent.block_count));
    let page_count = page_count.sum();
    execute_command(replica, &plan.into_end_command(build, manifest.extents))?;
    pagestage_fault::hit("store.rewrite.committed");
    (service.groups.context.metrics.rewritten_pages).inc_by(page_count);
    Ok(())
}

/// Fails if `extent` has fewer copies than the logged images that it replaces have on reachable
/// nodes. Unlike a build, a rewrite can wait for a node that is full or slow.
fn check_copy_count(service: &Service, extent: &ExtentDescriptor) -> Result<(), StoreError> {
    let (groups, state) = (&service.groups, service.groups.metadata.get_state());
    let replicas = state.get_replicas(GroupId::Database(extent.id.build.database));
    let reachable_replicas = (replicas.iter()).filter(|node| groups.liveness.is_reachable(**node));
    let required_count = reachable_replicas.count().min(EXTENT_COPY_COUNT);
    match extent.holders.len() {
        copy_count if copy_count < required_count => Err(build_unavailable_error(format!(
            "an extent has {copy_count} of {required_count} required copies"
        ))),
        _ => Ok(()),
    }
}

/// Returns the extents that became durable. Fails if there are ranges and none did.
fn upload_ranges(
    service: &Service,
    replica: &DatabaseReplica,
    plan: &RewritePlan<'_>,
    build: BuildId,
) -> Result<Vec<ExtentDescriptor>, StoreError> {
    let context = &service.groups.context;
    let config = UploadConfig {
        // Logged pages are durable, so nothing is gained by waiting for space.
        store_full_timeout: Duration::ZERO,
        ..UploadConfig::default()
    };
    let client = StoreClient::from_cluster_map(
        context.network.connector().clone(),
        &service.groups.get_cluster_map(),
    );
    let scheduler = service.groups.context.directory.get_scheduler();
    let control = Arc::new(PublishControl::new(scheduler.clone()));
    let uploader = Uploader::new(client, &config, build, control.clone());
    let (next_index, start_time) = (AtomicUsize::new(0), Instant::now());
    let (sender, results) = crossbeam_channel::unbounded();
    let run_worker = |sender: crossbeam_channel::Sender<_>| {
        lower_thread_priority();
        let mut encoder = ExtentEncoder::new(config.codec);
        while let index = next_index.fetch_add(1, Ordering::Relaxed)
            && index < plan.count_ranges()
            && start_time.elapsed() < TIME_SLICE
            && control.check_not_cancelled().is_ok()
        {
            let fetch_extent = |extent: &_| service.bulk.fetch_extent(extent);
            let encoded = plan.encode_range(build, index, &mut encoder, fetch_extent);
            let result = encoded.and_then(|(header, bytes)| {
                let extent = match uploader.store_extent(header.id, bytes) {
                    Err(error @ UploadError::Corrupt(_)) => {
                        let detail = error.to_string();
                        return Err(StoreError::Corrupt { detail });
                    }
                    result => result.map(|holders| header.to_descriptor(holders)),
                };
                // The other ranges would fail in the same way.
                (extent.map_err(build_unavailable_error))
                    .and_then(|extent| check_copy_count(service, &extent).map(|()| extent))
                    .inspect_err(|_| control.cancel())
            });
            pagestage_fault::hit("store.rewrite.uploaded");
            sender
                .send(result)
                .expect("the receiver outlives the workers");
        }
    };
    let (mut extents, mut first_error) = (Vec::new(), None);
    thread::scope(|scope| {
        for sender in std::iter::repeat_n(sender, config.worker_count.min(plan.count_ranges())) {
            let builder = thread::Builder::new().name("rewrite".into());
            if let Err(error) = builder.spawn_scoped(scope, || run_worker(sender)) {
                first_error.get_or_insert(build_unavailable_error(error));
            }
        }
        loop {
            match results.recv_timeout(CANCELLATION_CHECK_INTERVAL) {
                Ok(Ok(extent)) => extents.push(extent),
                Ok(Err(error)) => drop(first_error.get_or_insert(error)),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => break,
            }
            if context.lifecycle.is_stopping()
                || replica.group.check_leadership().is_err()
                || start_time.elapsed() > 2 * TIME_SLICE
            {
                control.cancel();
            }
        }
    });
    match first_error {
        Some(error) if extents.is_empty() => Err(error),
        _ => Ok(extents),
    }
}
