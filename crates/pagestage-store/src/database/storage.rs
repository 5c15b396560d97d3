//! Publishes immutable versions of a replica: one thread changes it at a time, and readers lock only
//! to clone a pointer.
//!
//! Lock order: `checkpoints`, `appender`, then any one of the others.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use imbl::OrdMap;
use pagestage_proto::PAGE_SIZE;
use pagestage_scheduler::Truncation;
use parking_lot::{Condvar, Mutex, RwLock};

use super::checkpoint::CheckpointHistory;
use super::config::DatabaseConfig;
use super::error::{StorageError, StorageResult};
use super::images::{FileId, ImageBatch, ImageFile};
use super::reclaim::RetainedRelations;
use super::repair::ImageKey;
use super::shared_space::SharedSpace;
use super::snapshot::ReceivedImages;
use super::state::State;

/// A catalog with the files that hold its images. It stays readable after they are unlinked.
#[derive(Debug, Clone)]
pub(super) struct Version {
    pub state: State,
    pub files: OrdMap<FileId, Arc<ImageFile>>,
}

/// The position at which new images are written.
#[derive(Debug, Default)]
pub(super) struct Appender {
    /// Every file with a lower identifier is sealed: it gains no image and no reference.
    pub active_id: FileId,
    /// Created by the first append, so that an idle database has no file.
    active_file: Option<Arc<ImageFile>>,
    /// Compacted files that become the next active ones. Freeing their blocks would delay the
    /// log's fsyncs about as much as writing them does (journal/foreground-bound.md).
    pub spare_files: Vec<ImageFile>,
    pub received_images: ReceivedImages,
    batch: ImageBatch,
}

impl Appender {
    /// Frees one step of the space that the active file has kept from an earlier use.
    pub fn shrink_active_file(&mut self) -> StorageResult<Truncation> {
        (self.active_file.as_ref()).map_or(Ok(Truncation::default()), |file| {
            file.shrink_towards(file.get_size_bytes())
        })
    }

    pub fn seal_active_file(&mut self) {
        if self.active_file.take().is_some() {
            self.active_id.0 += 1;
        }
    }
}

/// The part of a replica that its callers and its maintenance thread share.
#[derive(Debug)]
pub(super) struct Storage {
    pub directory: PathBuf,
    pub config: DatabaseConfig,
    pub space: Arc<SharedSpace>,
    /// Serializes syncs, checkpoints, pruning and snapshot installation.
    pub checkpoints: Mutex<CheckpointHistory>,
    /// Serializes changes to `current`. Never held across an fsync while commands are applied.
    pub appender: Mutex<Appender>,
    pub corrupt_images: Mutex<BTreeSet<ImageKey>>,
    /// Reports for which `corrupt_images` had no room, and that no complete scrub has followed.
    pub unlisted_image_count: AtomicU64,
    /// The leader's last answer, until the maintenance thread takes it.
    pub retained_relations: Mutex<Option<RetainedRelations>>,
    /// The applied index of the newest checkpoint.
    pub durable_index: AtomicU64,
    /// The value of `appended_bytes` when the last image sync started.
    pub synced_bytes: AtomicU64,
    pub is_checkpoint_requested: AtomicBool,
    appended_bytes: AtomicU64,
    appended_image_count: AtomicU64,
    /// Not an `ArcSwap`, whose every store visits each thread of the process.
    current: RwLock<Arc<Version>>,
    publication_lock: Mutex<()>,
    published: Condvar,
    sync_failure: OnceLock<String>,
}

impl Storage {
    pub fn new(
        directory: &Path,
        config: &DatabaseConfig,
        space: Arc<SharedSpace>,
        version: Version,
    ) -> Self {
        let active_id = version
            .files
            .get_max()
            .map_or(FileId(0), |(id, _)| FileId(id.0 + 1));
        Self {
            directory: directory.to_owned(),
            config: config.clone(),
            space,
            checkpoints: Mutex::default(),
            appender: Mutex::new(Appender {
                active_id,
                ..Appender::default()
            }),
            corrupt_images: Mutex::default(),
            unlisted_image_count: AtomicU64::default(),
            retained_relations: Mutex::default(),
            durable_index: version.state.applied_index.into(),
            synced_bytes: AtomicU64::default(),
            is_checkpoint_requested: AtomicBool::default(),
            appended_bytes: AtomicU64::default(),
            appended_image_count: AtomicU64::default(),
            current: RwLock::new(Arc::new(version)),
            publication_lock: Mutex::default(),
            published: Condvar::new(),
            sync_failure: OnceLock::new(),
        }
    }

    pub fn get_version(&self) -> Arc<Version> {
        Arc::clone(&self.current.read())
    }

    /// Returns the first version that satisfies `is_ready`, or the current one after `timeout`.
    pub fn wait_for_version(
        &self,
        timeout: Duration,
        is_ready: impl Fn(&State) -> bool,
    ) -> Arc<Version> {
        let mut version = self.get_version();
        if !is_ready(&version.state) {
            let is_pending = |_: &mut ()| {
                version = self.get_version();
                !is_ready(&version.state)
            };
            self.published
                .wait_while_for(&mut self.publication_lock.lock(), is_pending, timeout);
        }
        version
    }

    /// Runs `change` on a copy of the current version, writes the images that it adds, and
    /// publishes the copy. After an error nothing has changed.
    pub fn update_version<T>(
        &self,
        change: impl FnOnce(&mut Version, &mut ImageBatch) -> T,
    ) -> StorageResult<T> {
        self.check_health()?;
        let mut appender = self.appender.lock();
        let previous = self.get_version();
        let mut version = Version::clone(&previous);
        let output = self.update_draft(&mut appender, &mut version, change)?;
        self.publish_version(version);
        // A fair unlock keeps a loop of maintenance batches from starving the apply thread.
        parking_lot::MutexGuard::unlock_fair(appender);
        Ok(output)
    }

    /// Runs `change` on an unpublished version and writes the images that it adds.
    pub fn update_draft<T>(
        &self,
        appender: &mut Appender,
        draft: &mut Version,
        change: impl FnOnce(&mut Version, &mut ImageBatch) -> T,
    ) -> StorageResult<T> {
        (appender.batch).reset_position(appender.active_id, appender.active_file.as_deref());
        let output = change(draft, &mut appender.batch);
        let batch_bytes = appender.batch.count_bytes();
        if batch_bytes == 0 {
            return Ok(output);
        }
        let file = match &mut appender.active_file {
            Some(file) => file,
            empty => empty.insert(Arc::new(match appender.spare_files.pop() {
                Some(file) => file.reuse(&self.directory, appender.active_id)?,
                None => ImageFile::create(&self.directory, appender.active_id)?,
            })),
        };
        file.append_batch(&mut appender.batch)?;
        self.appended_image_count
            .fetch_add(appender.batch.count_images(), Ordering::Relaxed);
        self.appended_bytes
            .fetch_add(batch_bytes, Ordering::Relaxed);
        if !draft.files.contains_key(&file.id) {
            draft.files.insert(file.id, Arc::clone(file));
        }
        if file.get_size_bytes() >= self.config.image_file_size.as_u64() {
            appender.seal_active_file();
        }
        Ok(output)
    }

    /// Makes `version` current. The caller holds `appender`.
    pub fn publish_version(&self, version: Version) {
        let _previous = std::mem::replace(&mut *self.current.write(), Arc::new(version));
        // Without the lock, a waiter could miss a notification between its check and its wait.
        drop(self.publication_lock.lock());
        self.published.notify_all();
    }

    /// Returns the image bytes written since the replica was opened.
    pub fn get_appended_bytes(&self) -> u64 {
        self.appended_bytes.load(Ordering::Relaxed)
    }

    /// Returns the size of those images before compression.
    pub fn get_appended_page_bytes(&self) -> u64 {
        self.appended_image_count.load(Ordering::Relaxed) * PAGE_SIZE as u64
    }

    pub fn check_health(&self) -> StorageResult<()> {
        match self.sync_failure.get() {
            Some(detail) => Err(StorageError::SyncFailed {
                detail: detail.clone(),
            }),
            None => Ok(()),
        }
    }

    /// Runs `sync` unless one has failed. A later fsync could report success for data that the
    /// kernel has discarded, so a failure is permanent (R7).
    pub fn run_sync(&self, sync: impl FnOnce() -> StorageResult<()>) -> StorageResult<()> {
        self.check_health()?;
        if let Err(error) = sync() {
            self.sync_failure.get_or_init(|| error.to_string());
        }
        self.check_health()
    }
}
