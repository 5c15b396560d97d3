//! The primary's side of one job: its commands, its catch-up, and its progress (B2, B4, B6).

use std::time::{Duration, Instant};

use pagestage::{Build, RemoteProgress};
use pagestage_builder::{
    BuildResult, Command, Failure, JobSpecification, JobStatus, MAX_ROWS_PER_COMMAND, Reply,
    ReplyMessage, should_run_remote_round,
};
use pagestage_client::{JobChannel, generate_builder_key};
use pagestage_proto::{
    BuildPhase, BuilderStatus, JobId, Manifest, StoreError, WaitReason, decode, encode,
};
use pgrx::prelude::*;

use super::messages::{self, PROGRESS_PARAMETERS};
use crate::error::{Error, Result};
use crate::hooks::catch_up::remote::{self, RemoteRound};
use crate::shared::interrupt::WaitEvent;
use crate::shared::{node, settings};

/// The longest time between two reports of the builder's progress.
const EXCHANGE_INTERVAL: Duration = Duration::from_millis(200);
/// A longer exchange shows an outage of the store, which is not the builder's silence.
const MAX_COUNTED_EXCHANGE_TIME: Duration = Duration::from_millis(500);
/// How long the leader may fail to reach the holders of extents before they are uploaded again.
const HOLDER_TIMEOUT: Duration = Duration::from_secs(10);
/// How often the running transactions are logged again while the builder's server starts.
const MARKER_INTERVAL: Duration = Duration::from_secs(1);
const MAX_UPLOAD_COUNT: u32 = 3;

pub enum JobError {
    /// The builder has not accepted the job.
    Busy,
    Builder(Failure),
    /// It ends the statement.
    Primary(Error),
}

impl<E: Into<Error>> From<E> for JobError {
    fn from(error: E) -> Self {
        Self::Primary(error.into())
    }
}

fn create_failure(cause: impl Into<String>) -> JobError {
    JobError::Builder(Failure::Builder(cause.into()))
}

fn create_protocol_failure() -> JobError {
    create_failure("its reply does not belong to the command")
}

pub struct Job<'a> {
    build: &'a Build,
    channel: JobChannel,
    progress: RemoteProgress,
    heartbeat_count: u64,
    /// `None` once the builder's server has started.
    last_marker_time: Option<Instant>,
    /// Since when this server's snapshots have lacked subtransactions.
    overflow_time: Option<Instant>,
}

impl<'a> Job<'a> {
    pub fn new(build: &'a Build, builder: &BuilderStatus, assignment: u32) -> Self {
        let id = JobId {
            build: build.id().generation,
            assignment,
        };
        Self {
            build,
            channel: JobChannel::for_writer(build.id().database, id, builder.key),
            progress: create_progress(Some(builder.name.clone())),
            heartbeat_count: 0,
            last_marker_time: Some(Instant::now()),
            overflow_time: None,
        }
    }

    /// Returns when the store has verified the index's pages, and the build only needs its commit.
    pub fn run(mut self, specification: &JobSpecification) -> Result<BuildResult, JobError> {
        pagestage_fault::hit("postgres.job.builder_chosen");
        let command = Command::Build(specification.clone().into());
        let Reply::Built { result, snapshot } = self.run_command(command)? else {
            return Err(create_protocol_failure());
        };
        let index_oid = specification.index_oid.into();
        remote::reset_coverage(index_oid, Some(snapshot));
        pagestage_fault::hit("postgres.job.built");
        self.run_rounds(index_oid, specification.wal_position)?;
        for _ in 0..MAX_UPLOAD_COUNT {
            self.progress.phase = BuildPhase::Uploading;
            let max_bytes = node::get_manager()?.get_remaining_quota_bytes();
            let manifest = match self.run_command(Command::Upload { max_bytes })? {
                Reply::Uploaded(manifest) => manifest,
                Reply::TooLarge => return Err(pagestage::Error::DatabaseQuotaExceeded.into()),
                _ => return Err(create_protocol_failure()),
            };
            pagestage_fault::hit("postgres.job.uploaded");
            if self.prepare_upload(manifest)? {
                pagestage_fault::hit("postgres.job.prepared");
                return Ok(result);
            }
        }
        Err(create_failure(format!(
            "the store has not confirmed any of its {MAX_UPLOAD_COUNT} uploads"
        )))
    }

    /// Has the builder insert the rows that were written since its snapshot, until few are left.
    fn run_rounds(
        &mut self,
        index_oid: pg_sys::Oid,
        mut wal_position: u64,
    ) -> Result<(), JobError> {
        let mut previous_row_count = None;
        while let Some(row_count) = remote::count_new_rows(index_oid) {
            // SAFETY: reads shared memory under a spinlock.
            let wal_bytes = unsafe { pg_sys::GetXLogInsertRecPtr() } - wal_position;
            if !should_run_remote_round(previous_row_count, row_count, wal_bytes) {
                break;
            }
            (previous_row_count, wal_position) = (Some(row_count), store_wal_marker()?);
            let Reply::Advanced(snapshot) = self.run_command(Command::Advance { wal_position })?
            else {
                return Err(create_protocol_failure());
            };
            let Some(mut round) = RemoteRound::select_rows(index_oid, snapshot) else {
                break;
            };
            let result = self.insert_rows(&mut round);
            round.end();
            result?;
        }
        Ok(())
    }

    fn insert_rows(&mut self, round: &mut RemoteRound) -> Result<(), JobError> {
        while let Some(rows) = round.read_rows(MAX_ROWS_PER_COMMAND) {
            let Reply::Inserted {
                row_count,
                conflicting_rows,
            } = self.run_command(Command::Insert(rows))?
            else {
                return Err(create_protocol_failure());
            };
            if !round.record_insertions(row_count, conflicting_rows) {
                return Err(create_failure("too many new rows have a duplicate key"));
            }
        }
        Ok(())
    }

    /// Returns false if extents lack copies.
    fn prepare_upload(&mut self, manifest: Manifest) -> Result<bool, JobError> {
        use pagestage::Error::{Store, StoreUnavailable};
        (self.progress.phase, self.progress.wait_reason) = (BuildPhase::Preparing, None);
        self.progress.published_bytes = self.progress.total_bytes;
        let mut first_refusal_time = None;
        loop {
            self.build.report_remote_progress(self.progress.clone())?;
            match self.build.prepare_upload(manifest.clone()) {
                Ok(()) => return Ok(true),
                Err(StoreUnavailable { .. }) => {}
                Err(Store(StoreError::HoldersUnreachable { .. }))
                    if first_refusal_time
                        .get_or_insert_with(Instant::now)
                        .elapsed()
                        < HOLDER_TIMEOUT =>
                {
                    sleep(EXCHANGE_INTERVAL)
                }
                Err(Store(
                    StoreError::HoldersUnreachable { .. } | StoreError::BuildIncomplete { .. },
                )) => return Ok(false),
                Err(error) => return Err(error.into()),
            }
            self.progress.wait_reason = Some(WaitReason::Store);
            prepare_wait();
        }
    }

    fn run_command(&mut self, command: Command) -> Result<Reply, JobError> {
        let (manager, timeout) = (node::get_manager()?, settings::get_builder_timeout());
        self.channel.enqueue_message(encode(&command).into());
        let mut silence = Duration::ZERO;
        while silence < timeout {
            self.assist_start(timeout)?;
            prepare_wait();
            let controls = encode(&self.build.report_remote_progress(self.progress.clone())?);
            let (start_time, event) = (Instant::now(), report_wait_event());
            let result =
                manager.exchange_job_messages(&mut self.channel, controls, EXCHANGE_INTERVAL);
            drop(event);
            let exchange = match result {
                Err(pagestage::Error::StoreUnavailable { .. }) => {
                    self.progress.wait_reason = Some(WaitReason::Store);
                    continue;
                }
                // The next report of the progress fails with the cause.
                Err(pagestage::Error::Store(StoreError::BuildEnded(_))) => {
                    sleep(EXCHANGE_INTERVAL);
                    continue;
                }
                result => result?,
            };
            silence += start_time.elapsed().min(MAX_COUNTED_EXCHANGE_TIME);
            if let Ok(status) = decode::<JobStatus>(&exchange.status)
                && status.heartbeat_count > self.heartbeat_count
            {
                silence = Duration::ZERO;
                self.record_status(status);
            }
            if let Some(payload) = exchange.payload {
                let ReplyMessage { notices, reply } = decode(&payload)
                    .map_err(|error| create_failure(format!("cannot decode its reply: {error}")))?;
                notices.iter().for_each(messages::report_notice);
                return match reply {
                    Reply::Busy => Err(JobError::Busy),
                    Reply::Failed(failure) => Err(JobError::Builder(failure)),
                    reply => Ok(reply),
                };
            }
        }
        Err(create_failure(format!(
            "it has been silent for pagestage.builder_timeout, {timeout:?}"
        )))
    }

    /// A standby admits queries only after a record that lists every running subtransaction.
    fn assist_start(&mut self, timeout: Duration) -> Result<(), JobError> {
        if (self.last_marker_time).is_none_or(|time| time.elapsed() < MARKER_INTERVAL) {
            return Ok(());
        }
        // SAFETY: the session is in a transaction. The pop releases the snapshot's horizon.
        let has_overflowed = unsafe {
            pg_sys::PushActiveSnapshot(pg_sys::GetLatestSnapshot());
            let has_overflowed = (*pg_sys::GetActiveSnapshot()).suboverflowed;
            pg_sys::PopActiveSnapshot();
            has_overflowed
        };
        self.overflow_time =
            has_overflowed.then(|| self.overflow_time.unwrap_or_else(Instant::now));
        if (self.overflow_time).is_some_and(|time| time.elapsed() >= timeout) {
            return Err(create_failure(format!(
                "its server cannot start, because transactions with more than {} subtransactions \
                 have been running for pagestage.builder_timeout, {timeout:?}",
                pg_sys::PGPROC_MAX_CACHED_SUBXIDS
            )));
        }
        store_wal_marker()?;
        self.last_marker_time = Some(Instant::now());
        Ok(())
    }

    fn record_status(&mut self, status: JobStatus) {
        self.last_marker_time.take_if(|_| status.has_started);
        self.heartbeat_count = status.heartbeat_count;
        let progress = &mut self.progress;
        (progress.total_bytes, progress.published_bytes) =
            (status.total_bytes, status.published_bytes);
        (progress.is_paused, progress.wait_reason) = (status.is_paused, status.wait_reason);
        for (parameter, value) in PROGRESS_PARAMETERS.into_iter().zip(status.progress_values) {
            // SAFETY: `parameter` is one of the server's constants.
            unsafe { pg_sys::pgstat_progress_update_param(parameter as i32, value) };
        }
    }
}

fn create_progress(builder: Option<String>) -> RemoteProgress {
    RemoteProgress {
        wait_reason: builder.is_none().then_some(WaitReason::Builder),
        builder,
        phase: BuildPhase::Writing,
        total_bytes: 0,
        published_bytes: 0,
        is_paused: false,
    }
}

/// Replaces the offer that a builder has refused with an `assignment` to a key that no builder has.
/// The leader counts each offer as a taken slot, so the refused one would block that builder (B6).
pub fn withdraw_offer(build: &Build, assignment: u32) -> Result<()> {
    let id = JobId {
        build: build.id().generation,
        assignment,
    };
    let mut channel = JobChannel::for_writer(build.id().database, id, generate_builder_key()?);
    loop {
        prepare_wait();
        match node::get_manager()?.exchange_job_messages(&mut channel, Vec::new(), Duration::ZERO) {
            Err(pagestage::Error::StoreUnavailable { .. }) => {}
            // The next report of the progress fails with the cause.
            Ok(_) | Err(pagestage::Error::Store(StoreError::BuildEnded(_))) => return Ok(()),
            Err(error) => return Err(error.into()),
        }
    }
}

/// Sleeps for `duration` while no builder is free. Fails if an operator has aborted `build`.
pub fn wait_for_builder(build: &Build, duration: Duration) -> Result<()> {
    build.report_remote_progress(create_progress(None))?;
    sleep(duration);
    Ok(())
}

/// Logs the running transactions, with which a new standby can admit queries at once. Returns the
/// end of that record, once the store has it (B1).
pub fn store_wal_marker() -> Result<u64> {
    // SAFETY: the server is a primary, and the position is the end of a record.
    let position = unsafe {
        let position = pg_sys::LogStandbySnapshot();
        pg_sys::XLogFlush(position);
        position
    };
    prepare_wait();
    let _event = WaitEvent::report(pg_sys::WaitEventIPC::WAIT_EVENT_SYNC_REP);
    (node::get_node().header.wal).wait_until_durable(&node::get_manager()?, position)?;
    Ok(position)
}

/// Handles interrupts, and releases the snapshot that a catalog lookup has left (B3).
pub fn prepare_wait() {
    check_for_interrupts!();
    // SAFETY: no catalog scan is in progress.
    unsafe { pg_sys::InvalidateCatalogSnapshot() };
}

fn report_wait_event() -> WaitEvent {
    // SAFETY: the name is a C string. Each call with it returns the same event.
    WaitEvent::report(unsafe { pg_sys::WaitEventExtensionNew(c"PagestageBuilder".as_ptr()) })
}

fn sleep(duration: Duration) {
    prepare_wait();
    let _event = report_wait_event();
    std::thread::sleep(duration);
}
