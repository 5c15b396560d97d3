//! The node's Raft log: one `raft-engine` instance, so that one fsync serves all groups.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use pagestage_consensus::{LogPosition, LogWrite, Removal, StoredReplica};
use pagestage_fault::{Mutation, is_mutated};
use pagestage_proto::admin::GroupId;
use pagestage_proto::{DatabaseId, PAGE_SIZE, decode, encode};
use parking_lot::Mutex;
use raft::eraftpb::Entry;
use raft_engine::{Command, LogBatch, MessageExt, ReadableSize};

use super::engine_panic::call_engine;
use super::file_system::{LogFileSystem, check_file_headers, sync_and_evict_files};
use super::queue_bounds::QueueBounds;
use super::recovery_guard::{BatchMarker, RecoveryGuard, load_batch_marker};
use super::witness_file::WitnessFile;
use crate::data_directory::{DataDirectory, create_directory, open_or_replace};
use crate::disk::{is_disk_full, sync_directory};
use crate::lifecycle::Lifecycle;
use crate::metrics::Metrics;
use crate::{NodeError, StoreConfig};

const STATE_KEY: &[u8] = b"state";
const REMOVAL_POSITION_KEY: &[u8] = b"removal";
const REBUILD_POSITION_KEY: &[u8] = b"rebuild";
const COMMIT_POSITION_KEY: &[u8] = b"commit";
const WITNESS_KEY: &[u8] = b"witness";
const HISTORY_KEY: &[u8] = b"history";
const BATCH_MARKER_KEY: &[u8] = b"marker";

/// A batch closes at this size, so that a backlog is acknowledged in steps.
const MAX_BATCH_BYTES: usize = 4 << 20;

/// An idle log's last latency says nothing about the disk after this long.
const LATENCY_LIFETIME: Duration = Duration::from_secs(1);

/// Sizes of the entries that a query is likely to wait for. A smaller entry has no page, and a larger
/// one is a batch of a build or a checkpoint.
const FOREGROUND_ENTRY_BYTES: Range<usize> = PAGE_SIZE..16 * PAGE_SIZE;

type Engine = raft_engine::Engine<LogFileSystem>;
type Job = Box<dyn FnOnce() + Send>;

struct EntryCodec;

impl MessageExt for EntryCodec {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

struct QueuedWrite {
    group: GroupId,
    write: LogWrite,
    on_durable: Job,
}

#[derive(Default)]
struct WriteLatency {
    average: Duration,
    write_start: Option<Instant>,
    last_completion: Option<Instant>,
}

/// Entries and Raft state of all groups. The replicas bound both queues: writes by
/// `max_unapplied_log`, and reads by one per follower.
pub(crate) struct LogStore {
    engine: Arc<Engine>,
    file_system: LogFileSystem,
    writes: Sender<QueuedWrite>,
    reads: Sender<Job>,
    pub(super) witness_file: Arc<WitnessFile>,
    latency: Arc<Mutex<WriteLatency>>,
}

const METADATA_REGION: u64 = 1;
const FIRST_DATABASE_REGION: u64 = 2;

fn to_region_id(group: GroupId) -> u64 {
    match group {
        GroupId::Metadata => METADATA_REGION,
        GroupId::Database(database) => FIRST_DATABASE_REGION + u64::from(database.0),
    }
}

fn open_engine(
    config: &StoreConfig,
    directory: &Arc<DataDirectory>,
    lifecycle: &Arc<Lifecycle>,
) -> Result<(Engine, LogFileSystem, BatchMarker), NodeError> {
    let path = directory.get_log_path();
    create_directory(&path)?;
    sync_and_evict_files(&path).map_err(NodeError::for_file("sync", &path))?;
    check_file_headers(&path)?;
    let engine_config = raft_engine::Config {
        dir: path.to_string_lossy().into_owned(),
        target_file_size: ReadableSize(config.replication.log_file_size.as_u64()),
        purge_threshold: ReadableSize(config.replication.log_purge_threshold.as_u64()),
        // Compression would run on the one writer thread, ahead of every group's fsync.
        batch_compression_threshold: ReadableSize(0),
        // The engine reports an unknown version as corruption. Changing this therefore requires a
        // new `versioned_file::FORMAT_VERSION`, which an older release refuses untouched.
        format_version: raft_engine::Version::V2,
        ..Default::default()
    };
    let open_records = || {
        let records = (
            load_batch_marker(&path)?,
            QueueBounds::open_all(&path, config.has_peers())?,
        );
        sync_directory(&path).map(|()| records)
    };
    let (batch_marker, queues) = (directory.log_volume)
        .retry_while_full(is_disk_full, open_records)
        .map_err(NodeError::for_file("open the records in", &path))?;
    for queue in &queues {
        if let Some(detail) =
            (queue.find_missing_data()).map_err(NodeError::for_file("list", &path))?
        {
            return Err(raft_engine::Error::Corruption(detail).into());
        }
    }
    let mut file_system = LogFileSystem::new(directory.clone(), lifecycle.clone());
    file_system.queues = queues.into();
    let guard = RecoveryGuard::new(&path, batch_marker);
    *file_system.recovery_guard.lock() = Some(guard.map_err(NodeError::for_file("list", &path))?);
    pagestage_fault::hit("store.recovery.open");
    let result = call_engine(lifecycle, || {
        Engine::open_with_file_system(engine_config, Arc::new(file_system.clone()))
    });
    // What the engine has not read can look like corruption, which would set the log aside.
    if result.as_ref().map_or_else(NodeError::is_corrupt, |_| true) {
        (file_system.recovery_guard.lock().as_ref())
            .map_or(Ok(()), RecoveryGuard::check_reads)
            .map_err(NodeError::for_file("recover", &path))?;
    }
    *file_system.recovery_guard.lock() = None;
    let engine = result?;
    // Only after a successful recovery, so that a corrupt log is set aside whole.
    let adopt_files =
        || (file_system.queues.iter()).try_for_each(QueueBounds::adopt_recovered_files);
    (directory
        .log_volume
        .retry_while_full(is_disk_full, adopt_files))
    .map_err(NodeError::for_file("adopt the files in", &path))?;
    // The engine creates its lock file without the file system trait.
    let lock_path = path.join("LOCK");
    fs::set_permissions(&lock_path, Permissions::from_mode(0o600))
        .map_err(NodeError::for_file("chmod", &lock_path))?;
    Ok((engine, file_system, batch_marker))
}

impl LogStore {
    pub(super) fn open(
        config: &StoreConfig,
        directory: &Arc<DataDirectory>,
        lifecycle: &Arc<Lifecycle>,
        metrics: &Metrics,
    ) -> Result<Self, NodeError> {
        let open = || open_engine(config, directory, lifecycle);
        let (engine, file_system, batch_marker) =
            open_or_replace(&directory.get_log_path(), config.has_peers(), open)?;
        let engine = Arc::new(engine);

        let path = directory.get_log_path();
        let open_witness_file =
            || WitnessFile::open(&path).and_then(|file| sync_directory(&path).map(|()| file));
        let witness_file = (directory
            .log_volume
            .retry_while_full(is_disk_full, open_witness_file))
        .map(Arc::new)
        .map_err(NodeError::for_file("open the witnesses in", &path))?;
        let mut batch = LogBatch::default();
        for (group, witness) in witness_file.get_recovered_witnesses() {
            batch.put(
                to_region_id(group),
                WITNESS_KEY.to_vec(),
                encode(&Some(witness)),
            )?;
        }

        let (writes, write_receiver) = crossbeam_channel::unbounded();
        let writer = LogWriter {
            file_system: file_system.clone(),
            engine: engine.clone(),
            lifecycle: lifecycle.clone(),
            latency: Arc::default(),
            metrics: metrics.clone(),
            writes: write_receiver,
            batch,
            witness_file: witness_file.clone(),
            batch_marker,
            has_foreground_entry: false,
            databases_with_command: BTreeSet::new(),
            has_new_database: false,
        };
        let latency = writer.latency.clone();
        lifecycle.spawn_thread("raft-log-write", || writer.run())?;

        let (reads, read_receiver) = crossbeam_channel::unbounded::<Job>();
        let reader_lifecycle = lifecycle.clone();
        lifecycle.spawn_thread("raft-log-read", move || {
            while let Some(job) = reader_lifecycle.receive_item(&read_receiver) {
                job();
            }
        })?;
        Ok(Self {
            engine,
            file_system,
            writes,
            reads,
            witness_file,
            latency,
        })
    }

    /// Queues `write`. It is dropped if the node is stopping. `on_durable` runs on the log writer's
    /// thread, in submission order.
    pub(super) fn submit_write(
        &self,
        group: GroupId,
        write: LogWrite,
        on_durable: impl FnOnce() + Send + 'static,
    ) {
        let on_durable = Box::new(on_durable);
        let _ = self.writes.send(QueuedWrite {
            group,
            write,
            on_durable,
        });
    }

    /// Runs `job` on the reader thread. It is dropped if the node is stopping.
    pub(super) fn submit_read(&self, job: impl FnOnce() + Send + 'static) {
        let _ = self.reads.send(Box::new(job));
    }

    /// Lists the databases that have a live or removed replica.
    pub(crate) fn list_databases(&self) -> Vec<DatabaseId> {
        let to_database = |region: u64| region.checked_sub(FIRST_DATABASE_REGION)?.try_into().ok();
        self.engine
            .raft_groups()
            .into_iter()
            .filter_map(to_database)
            .map(DatabaseId)
            .collect()
    }

    pub(crate) fn read_state(&self, group: GroupId) -> Result<Option<StoredReplica>, NodeError> {
        let region = to_region_id(group);
        // The log has these once they are cleared, so they are read first.
        let mut witnesses = self.witness_file.get_recovered_witnesses().into_iter();
        let unlogged_witness = witnesses.find_map(|(id, witness)| (id == group).then_some(witness));
        let encoded = self.engine.get(region, STATE_KEY);
        let mut replica: Option<StoredReplica> =
            encoded.map(|encoded| decode(&encoded)).transpose()?;
        if let Some((replica, encoded)) = replica.as_mut().zip(self.engine.get(region, HISTORY_KEY))
        {
            *replica.get_history_mut() = decode(&encoded)?;
        }
        if let Some(StoredReplica::Removed(_, _, position)) = &mut replica
            && let Some(encoded) = self.engine.get(region, COMMIT_POSITION_KEY)
        {
            *position = decode(&encoded)?;
        }
        if let Some(StoredReplica::Live(state)) = &mut replica {
            if let Some(encoded) = self.engine.get(region, REMOVAL_POSITION_KEY) {
                state.removal_position = decode(&encoded)?;
            }
            if let Some(encoded) = self.engine.get(region, REBUILD_POSITION_KEY) {
                state.rebuild_position = decode(&encoded)?;
            }
            if let Some(encoded) = self.engine.get(region, WITNESS_KEY) {
                state.witness = decode(&encoded)?;
            }
            state.witness = unlogged_witness.or(state.witness);
        }
        Ok(replica)
    }

    /// Returns the indexes of the stored entries, if there are any.
    pub(super) fn get_indexes(&self, group: GroupId) -> Option<RangeInclusive<u64>> {
        let region = to_region_id(group);
        Some(self.engine.first_index(region)?..=self.engine.last_index(region)?)
    }

    /// Reads a non-empty prefix of `indexes`, of about `max_bytes`.
    pub(super) fn read_entries(
        &self,
        group: GroupId,
        indexes: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, NodeError> {
        let mut entries = Vec::new();
        let region = to_region_id(group);
        match self.engine.fetch_entries_to::<EntryCodec>(
            region,
            indexes.start,
            indexes.end,
            Some(max_bytes),
            &mut entries,
        )? {
            0 => Err(raft_engine::Error::EntryNotFound.into()),
            _ => Ok(entries),
        }
    }

    /// Frees the files without live entries, and returns the groups that pin the oldest files.
    pub(crate) fn purge_files(&self, lifecycle: &Lifecycle) -> Result<Vec<DatabaseId>, NodeError> {
        let regions = call_engine(lifecycle, || self.engine.purge_expired_files())?;
        let mut databases = self.list_databases();
        databases.retain(|database| regions.contains(&to_region_id(GroupId::Database(*database))));
        Ok(databases)
    }

    /// Frees the purged files that the engine keeps for reuse. It then creates new ones instead.
    pub(crate) fn delete_recycled_files(&self) -> std::io::Result<()> {
        let (first_sequence, _) = self
            .engine
            .file_span(raft_engine::internals::LogQueue::Append);
        self.file_system.delete_files_before(first_sequence)
    }

    pub(crate) fn get_used_bytes(&self) -> u64 {
        self.engine.get_used_size() as u64
    }

    /// Returns the recent average duration of a durable write, or the current one's if longer.
    pub(crate) fn get_write_latency(&self) -> Duration {
        let latency = self.latency.lock();
        let is_recent = latency
            .last_completion
            .is_some_and(|time| time.elapsed() < LATENCY_LIFETIME);
        let average = if is_recent {
            latency.average
        } else {
            Duration::ZERO
        };
        average.max(
            latency
                .write_start
                .map(|start| start.elapsed())
                .unwrap_or_default(),
        )
    }
}

/// Group commit: each batch holds the writes that arrived during the previous fsync.
struct LogWriter {
    file_system: LogFileSystem,
    engine: Arc<Engine>,
    lifecycle: Arc<Lifecycle>,
    latency: Arc<Mutex<WriteLatency>>,
    metrics: Metrics,
    writes: Receiver<QueuedWrite>,
    batch: LogBatch,
    witness_file: Arc<WitnessFile>,
    batch_marker: BatchMarker,
    has_foreground_entry: bool,
    /// The databases that have logged a command. It stays empty without the mutation, which skips
    /// syncs only after the first command.
    databases_with_command: BTreeSet<GroupId>,
    /// The batch has a write of another database. The mutation syncs it, because a group without
    /// any log would not start.
    has_new_database: bool,
}

impl LogWriter {
    fn run(mut self) {
        while let Some(first_write) = self.lifecycle.receive_item(&self.writes) {
            if let Err(error) = self.write_batch(first_write) {
                self.lifecycle.report_failure(error);
            }
        }
    }

    fn write_batch(&mut self, first_write: QueuedWrite) -> Result<(), NodeError> {
        let mut callbacks = vec![self.add_write(first_write)?];
        while self.batch.approximate_size() < MAX_BATCH_BYTES
            && let Ok(write) = self.writes.try_recv()
        {
            callbacks.push(self.add_write(write)?);
        }
        let marker = self.batch_marker.to_vec();
        (self.batch).put(METADATA_REGION, BATCH_MARKER_KEY.to_vec(), marker)?;

        let start = Instant::now();
        self.latency.lock().write_start = Some(start);
        // This fsync precedes every acknowledgement and vote, so that they survive power loss (P5).
        let must_sync =
            std::mem::take(&mut self.has_new_database) || self.databases_with_command.is_empty();
        let written_bytes = call_engine(&self.lifecycle, || {
            self.engine.write(&mut self.batch, must_sync)
        })?;
        self.file_system.check_syncs()?;
        (self.file_system.directory.log_volume).retry_while_full(is_disk_full, || {
            self.witness_file.clear_recovered_witnesses()
        })?;
        self.record_write(written_bytes, start.elapsed());

        pagestage_fault::hit("store.log.after_fsync");
        callbacks.into_iter().for_each(|on_durable| on_durable());
        Ok(())
    }

    fn add_write(&mut self, queued: QueuedWrite) -> Result<Job, NodeError> {
        let QueuedWrite {
            group,
            mut write,
            on_durable,
        } = queued;
        let region = to_region_id(group);
        if is_mutated(Mutation::AcknowledgeBeforeFsync) && group != GroupId::Metadata {
            if (write.entries.iter()).any(|entry| !entry.data.is_empty()) {
                self.databases_with_command.insert(group);
            }
            self.has_new_database |= !self.databases_with_command.contains(&group);
        }
        self.has_foreground_entry |=
            (write.entries.iter()).any(|entry| FOREGROUND_ENTRY_BYTES.contains(&entry.data.len()));
        match write.removal {
            Some(Removal::Before(index)) => {
                self.batch.add_command(region, Command::Compact { index })
            }
            Some(Removal::All) => self.batch.add_command(region, Command::Clean),
            None => {}
        }
        self.batch
            .add_entries::<EntryCodec>(region, &write.entries)?;
        self.batch
            .put(region, STATE_KEY.to_vec(), encode(&write.state))?;
        let history = encode(write.state.get_history_mut());
        self.batch.put(region, HISTORY_KEY.to_vec(), history)?;
        if let StoredReplica::Removed(_, _, position) = &write.state {
            (self.batch).put(region, COMMIT_POSITION_KEY.to_vec(), encode(position))?;
        }
        if let StoredReplica::Live(state) = &write.state {
            for (key, position) in [
                (REMOVAL_POSITION_KEY, state.removal_position),
                (REBUILD_POSITION_KEY, state.rebuild_position),
            ] {
                if position != LogPosition::default() {
                    (self.batch).put(region, key.to_vec(), encode(&position))?;
                }
            }
            (self.batch).put(region, WITNESS_KEY.to_vec(), encode(&state.witness))?;
        }
        Ok(on_durable)
    }

    fn record_write(&mut self, written_bytes: usize, duration: Duration) {
        self.metrics.log_written_bytes.inc_by(written_bytes as u64);
        self.metrics
            .log_write_seconds
            .observe(duration.as_secs_f64());
        let mut latency = self.latency.lock();
        latency.average = (latency.average * 7 + duration) / 8;
        latency.write_start = None;
        latency.last_completion = Some(Instant::now());
        if std::mem::take(&mut self.has_foreground_entry) {
            self.metrics.count_foreground_request();
        }
    }
}
