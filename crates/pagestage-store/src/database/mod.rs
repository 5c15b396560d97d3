//! The replicated state machine of one database: its catalog, page images and builds (R1, R3-R5).
//!
//! | Module | Job |
//! |---|---|
//! | `command`, `apply` | Log entries and the deterministic transition function |
//! | `changes` | The changes between two LSNs, for backups (R15) |
//! | `history` | The numbers that a log skips after an override (R14) |
//! | `state`, `relation`, `build`, `page_index`, `map_format` | The catalog, as persistent trees |
//! | `cold`, `rewrite`, `rewrite_plan` | Extents of cold pages, the commands that add them, and which are due (R10) |
//! | `storage`, `view` | Publication of immutable versions, and lock-free reads of them |
//! | `header`, `images`, `format`, `checkpoint`, `snapshot` | Files, recovery and transfer to a peer |
//! | `horizon`, `reader_leases`, `reclaim`, `repair`, `maintenance` | Retention, compaction, scrubbing and their pacing |
//! | `compaction_policy`, `shared_space`, `compaction_pace` | Which files to compact, how many at once, and how fast |

mod apply;
mod build;
mod changes;
mod checkpoint;
mod cold;
mod command;
mod compaction_pace;
mod compaction_policy;
mod config;
mod error;
mod format;
mod header;
mod history;
mod horizon;
mod images;
mod maintenance;
mod map_format;
mod page_index;
mod reader_leases;
mod reclaim;
mod relation;
mod repair;
mod rewrite;
mod rewrite_plan;
mod seal;
mod shared_space;
mod snapshot;
mod space_limits;
mod state;
mod storage;
mod view;

use std::io::{Read, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use pagestage_proto::{
    BlockNumber, BuildId, BuildStatus, DatabaseHistory, DatabaseId, ExtentDescriptor, Fork,
    LogIdentity, LogPosition, Lsn, Manifest, PageImage, ReadPoint, ReaderLeaseId,
    ReaderLeaseStatus, RelationId, StoreError, Visibility, WriterEpoch,
};
use parking_lot::Mutex;

pub(crate) use self::apply::is_decodable;
#[cfg(feature = "testing")]
pub(crate) use self::checkpoint::read_checkpoint_lsn;
pub use self::cold::RangeVersion;
pub use self::command::{Command, CommandResult, ExtentRelocation, Reply};
pub use self::config::DatabaseConfig;
pub use self::error::StorageError;
pub use self::history::{AttachConditions, EPOCH_LSN_COUNT};
use self::horizon::HorizonTracker;
use self::maintenance::MaintenanceThread;
pub use self::reader_leases::ReaderLeaseCommand;
pub use self::reclaim::RetainedRelations;
pub use self::repair::ImageKey;
pub use self::rewrite::RewriteTarget;
pub use self::rewrite_plan::RewritePlan;
pub(crate) use self::seal::SEALING_WRITER;
pub use self::shared_space::SharedSpace;
pub use self::snapshot::Snapshot;
pub use self::state::{BuildExtents, WriterInfo};
use self::storage::Storage;
pub use self::view::View;

/// The fault points of this module.
pub const FAULT_POINTS: &[&str] = &[
    "database.images.write",
    "database.images.read",
    "database.images.fsync",
    "database.checkpoint.write",
    "database.checkpoint.fsync",
    "database.checkpoint.rename",
    "database.checkpoint.done",
    "database.compaction.copy",
    "database.compaction.unlink",
    "database.snapshot.checkpoint",
    "database.recovery.unlink",
];

/// Most ended builds that [`Database::list_builds`] returns.
const MAX_LISTED_ENDED_BUILDS: usize = 1000;

/// Gauges of one replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DatabaseStatistics {
    pub last_lsn: Lsn,
    pub horizon_lsn: Lsn,
    /// Includes dropped generations that are not reclaimed yet.
    pub relation_count: u64,
    pub open_build_count: u64,
    pub image_file_bytes: u64,
    /// Images that wait for repair.
    pub corrupt_image_count: u64,
}

/// One replica of a database. Dropping it stops its maintenance thread.
#[derive(Debug)]
pub struct Database {
    storage: Arc<Storage>,
    horizon: Mutex<HorizonTracker>,
    maintenance: MaintenanceThread,
}

impl Database {
    /// Opens the replica in `directory` at its last checkpoint, or creates an empty one. The
    /// caller then applies the log entries after [`Self::get_applied_index`].
    pub fn open(
        directory: &Path,
        id: DatabaseId,
        config: &DatabaseConfig,
        space: Arc<SharedSpace>,
    ) -> Result<Self, StorageError> {
        let version = checkpoint::recover_version(directory, id)?;
        let storage = Arc::new(Storage::new(directory, config, space, version));
        Ok(Self {
            maintenance: MaintenanceThread::spawn(&storage)?,
            storage,
            horizon: Mutex::default(),
        })
    }

    /// Applies the committed log entry of `term` at `index`, without an fsync. Indexes may have gaps.
    ///
    /// After an outer error nothing has changed. If [`StorageError::is_disk_full`], the same entry
    /// can be applied later.
    pub fn apply(
        &self,
        term: u64,
        index: u64,
        command: Command,
    ) -> Result<CommandResult, StorageError> {
        let appended_bytes = self.storage.get_appended_bytes();
        let result = self.storage.update_version(|version, batch| {
            let applied_index = version.state.applied_index;
            if index <= applied_index {
                return Err(StorageError::IndexOutOfOrder {
                    index,
                    applied_index,
                });
            }
            (version.state.applied_term, version.state.applied_index) = (term, index);
            Ok(version.state.apply_command(command, batch))
        })?;
        if self.storage.is_write_back_due() {
            self.maintenance.request_write_back();
        }
        let new_bytes = self.storage.get_appended_bytes() - appended_bytes;
        (self.maintenance.append_limit).wait_for_compaction(&self.storage, new_bytes);
        result
    }

    /// Returns the index of the last applied entry, or 0.
    pub fn get_applied_index(&self) -> u64 {
        self.storage.get_version().state.applied_index
    }

    /// Returns the term and the index of the last applied entry. An earlier release left term 0.
    pub fn get_applied_term_and_index(&self) -> (u64, u64) {
        let state = &self.storage.get_version().state;
        (state.applied_term, state.applied_index)
    }

    /// Returns the index up to which this replica no longer needs the Raft log.
    pub fn get_durable_index(&self) -> u64 {
        self.storage.durable_index.load(Ordering::Acquire)
    }

    /// Writes a checkpoint now and returns the new durable index. Commands and reads continue.
    pub fn checkpoint(&self) -> Result<u64, StorageError> {
        self.storage.checkpoint_current_version()
    }

    /// Has the maintenance thread write the next checkpoint early. It does not wait: a snapshot
    /// installation excludes checkpoints for its whole duration.
    pub fn request_checkpoint(&self) {
        self.storage
            .is_checkpoint_requested
            .store(true, Ordering::Relaxed);
        self.maintenance.request_write_back();
    }

    /// Frees the history behind the horizon now, at the configured rates, instead of waiting for
    /// the maintenance thread.
    pub fn reclaim_space(&self) -> Result<(), StorageError> {
        maintenance::reclaim_space(&self.storage)
    }

    /// Returns the relations whose images are still needed, for a replica that is at
    /// `applied_index`. Returns `None` unless this replica has applied more.
    pub fn list_retained_relations(&self, applied_index: u64) -> Option<RetainedRelations> {
        let state = &self.storage.get_version().state;
        (state.applied_index > applied_index).then(|| RetainedRelations {
            lagging_index: applied_index,
            ids: (state.iter_page_indexes().map(|(id, _)| id))
                .filter(|id| !state.relations.contains_key(id) || state.get_relation(*id).is_some())
                .collect(),
        })
    }

    /// Has the maintenance thread free the images of all other relations, unless this replica has
    /// applied an entry since it asked for `retained` (R5).
    pub fn request_early_reclamation(&self, retained: RetainedRelations) {
        *self.storage.retained_relations.lock() = Some(retained);
    }

    /// Fails once an fsync has failed.
    pub fn check_health(&self) -> Result<(), StorageError> {
        self.storage.check_health()
    }

    /// Returns the LSN of the last applied record.
    pub fn get_last_lsn(&self) -> Lsn {
        self.storage.get_version().state.last_lsn
    }

    /// Returns the end of the log, or fails unless `writer` is that of the open epoch (R1).
    pub fn get_log_end(&self, writer: WriterEpoch) -> Result<LogPosition, StoreError> {
        self.storage.get_version().state.get_log_end(writer)
    }

    /// Returns the applied part of the log's history, and the LSN of the last record in it.
    pub fn get_history(&self) -> (Arc<DatabaseHistory>, Lsn) {
        let state = &self.storage.get_version().state;
        (state.history.clone(), state.last_lsn)
    }

    /// Returns `None` until a command has given the log an identifier (R15).
    pub fn get_log_identity(&self) -> Option<LogIdentity> {
        let state = &self.storage.get_version().state;
        state.log_id.map(|id| LogIdentity {
            id,
            history: DatabaseHistory::clone(&state.history),
            last_lsn: state.last_lsn,
        })
    }

    /// Fails unless the applied log has `lsn` (R14).
    pub fn check_lsn(&self, lsn: Lsn) -> Result<(), StoreError> {
        self.storage.get_version().state.check_lsn(lsn)
    }

    /// Returns the oldest LSN at which the whole database is readable.
    pub fn get_horizon_lsn(&self) -> Lsn {
        self.storage.get_version().state.horizon_lsn
    }

    /// Returns the writer of the newest epoch, or `None` before the first attach.
    pub fn get_writer(&self) -> Option<WriterInfo> {
        self.storage.get_version().state.writer
    }

    /// Returns the command that releases expired history, if there is any. Every replica calls
    /// this periodically, so that a new leader knows the age of each LSN; the leader proposes it.
    pub fn poll_horizon(&self, now: Instant) -> Option<Command> {
        let (state, config) = (&self.storage.get_version().state, &self.storage.config);
        let lsn = self
            .horizon
            .lock()
            .record_sample(now, state.last_lsn, config.retention)
            .min(state.get_horizon_limit());
        let new_build_count = (state.ended_builds.len()).saturating_sub(state.scanned_build_count);
        let outcome_limit = match new_build_count >= config.build_outcome_limit as usize {
            true => config.build_outcome_limit,
            false => u32::MAX,
        };
        (lsn > state.horizon_lsn).then_some(Command::AdvanceHorizon { lsn, outcome_limit })
    }

    /// Returns the LSN that the horizon would have without reader leases, as of the last poll.
    pub fn get_expired_lsn(&self) -> Lsn {
        self.horizon.lock().get_expired_lsn()
    }

    /// Returns the logged LSN of a reader lease.
    pub fn get_leased_lsn(&self, id: ReaderLeaseId) -> Option<Lsn> {
        self.storage.get_version().state.get_leased_lsn(id)
    }

    /// Returns the logged report of a reader lease.
    pub fn get_reader_report(&self, id: ReaderLeaseId) -> Option<bytes::Bytes> {
        self.storage.get_version().state.get_reader_report(id)
    }

    /// Returns each reader lease with its timeout.
    pub fn list_reader_leases(&self) -> Vec<(ReaderLeaseStatus, Duration)> {
        self.storage.get_version().state.list_reader_leases()
    }

    /// Waits up to `timeout` until this replica can serve `at`, or fails with
    /// [`StoreError::Lagging`]. For [`ReadPoint::Latest`] the caller first confirms that the
    /// replica has applied every committed entry.
    pub fn get_view(&self, at: ReadPoint, timeout: Duration) -> Result<View<'_>, StoreError> {
        View::new(&self.storage, at, timeout)
    }

    /// Returns the logged outcome of `build`, without progress.
    pub fn get_build_status(&self, build: BuildId) -> Result<BuildStatus, StoreError> {
        self.storage
            .get_version()
            .state
            .get_build_status(build.generation)
    }

    /// Returns the running builds and then the newest ended ones, without progress.
    pub fn list_builds(&self) -> Vec<BuildStatus> {
        let state = &self.storage.get_version().state;
        let ended = state
            .ended_builds
            .keys()
            .rev()
            .take(MAX_LISTED_ENDED_BUILDS);
        let generations = state.open_builds.keys().chain(ended);
        generations
            .filter_map(|generation| state.get_build_status(*generation).ok())
            .collect()
    }

    /// Checks that `build` is open, and that the extents of `manifest` tile its forks and match
    /// its digest (R3). It does not ask the holders.
    pub fn check_manifest(&self, build: BuildId, manifest: &Manifest) -> Result<(), StoreError> {
        self.storage
            .get_version()
            .state
            .check_manifest(build, manifest)
    }

    /// Returns what a holder may do with the extents of `build`.
    pub fn get_build_extents(&self, build: BuildId) -> BuildExtents {
        self.storage
            .get_version()
            .state
            .get_build_extents(build.generation)
    }

    /// Returns whether `relation` is retained and not provisional.
    pub fn is_public(&self, relation: RelationId) -> bool {
        (self.storage.get_version().state.get_relation(relation))
            .is_some_and(|relation| relation.visibility == Visibility::Public)
    }

    /// Returns the newest extents of the part of a fork that contains `block`.
    pub fn list_extents(
        &self,
        relation: RelationId,
        fork: Fork,
        block: BlockNumber,
    ) -> Vec<ExtentDescriptor> {
        (self.storage.get_version().state.get_relation(relation))
            .map_or_else(Vec::new, |relation| relation.list_extents(fork, block))
    }

    /// Returns the manifest of every committed build and rewrite that is live or inside the retention
    /// period, and of every prepared build: its commit can come at any time and asks no holder
    /// again (P1).
    pub fn list_retained_builds(&self) -> Vec<(BuildId, Arc<Manifest>)> {
        let state = &self.storage.get_version().state;
        let get_manifest = |&generation| {
            let manifest = state.get_retained_manifest(generation)?;
            let database = state.database;
            Some((
                BuildId {
                    database,
                    generation,
                },
                manifest,
            ))
        };
        let generations = (state.ended_builds.keys())
            .chain(state.open_builds.keys())
            .chain(state.rewrites.iter_committed_generations());
        generations.filter_map(get_manifest).collect()
    }

    /// Returns the manifest that [`Self::list_retained_builds`] would list for `build`.
    pub fn get_retained_manifest(&self, build: BuildId) -> Option<Arc<Manifest>> {
        (self.storage.get_version().state).get_retained_manifest(build.generation)
    }

    /// Yields the rewrites of cold pages that are due (R10). It scans all logged images.
    pub fn iter_rewrite_plans(&self) -> impl Iterator<Item = RewritePlan<'_>> {
        rewrite_plan::iter_plans(&self.storage)
    }

    /// Returns the rewrite that has begun and not ended.
    pub fn get_open_rewrite(&self) -> Option<BuildId> {
        let state = &self.storage.get_version().state;
        Some(BuildId {
            database: state.database,
            generation: state.rewrites.get_open_generation()?,
        })
    }

    /// Captures the replica at its applied index, in constant time.
    pub fn export_snapshot(&self) -> Snapshot {
        Snapshot::new(Arc::clone(&self.storage))
    }

    /// Atomically and durably replaces the replica with the stream of a [`Snapshot`], and returns
    /// its index. It reads exactly the snapshot's bytes.
    pub fn install_snapshot(&self, input: impl Read) -> Result<u64, StorageError> {
        self.storage.install_snapshot(input, None)
    }

    /// Like [`Self::install_snapshot`], for [`Snapshot::write_difference`]. It requests only the
    /// images that are neither in the replica nor left from a failed installation.
    pub fn install_difference(
        &self,
        input: impl Read,
        mut requests: impl Write,
    ) -> Result<u64, StorageError> {
        self.storage.install_snapshot(input, Some(&mut requests))
    }

    /// Returns the images that a read or a scrub found bad, for a peer's [`Self::read_image`].
    pub fn list_corrupt_images(&self) -> Vec<ImageKey> {
        self.storage.list_corrupt_images()
    }

    /// Returns an image for a peer's [`Self::repair_image`], if this replica has a good copy. That
    /// copy then needs no repair.
    pub fn read_image(&self, key: &ImageKey) -> Option<PageImage> {
        self.storage.read_image(key)
    }

    /// Replaces a bad image with a peer's copy. A copy that is not needed, or that does not match
    /// the logged hash, is ignored.
    pub fn repair_image(&self, key: &ImageKey, image: PageImage) -> Result<(), StorageError> {
        self.storage.repair_image(key, &image)
    }

    /// Returns the replica's gauges.
    pub fn get_statistics(&self) -> DatabaseStatistics {
        let version = self.storage.get_version();
        DatabaseStatistics {
            last_lsn: version.state.last_lsn,
            horizon_lsn: version.state.horizon_lsn,
            relation_count: version.state.relations.len() as u64,
            open_build_count: version.state.open_builds.len() as u64,
            image_file_bytes: version
                .files
                .values()
                .map(|file| file.get_size_bytes())
                .sum(),
            corrupt_image_count: self.storage.count_corrupt_images(),
        }
    }
}
