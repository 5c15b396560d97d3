//! The extents on a node's disk, and their index in memory.
//!
//! Each build has its own files, so an extent is written once, served in place, and reclaimed by
//! deleting files (R2, R5). The index takes two bytes per page.

mod file;
mod read;
mod recovery;

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Once};

use pagestage_proto::extent_format::{ExtentHeader, ExtentIndex};
use pagestage_proto::{BuildId, ExtentId, StoreError};
use pagestage_scheduler::Scheduler;
use parking_lot::{Mutex, RwLock};

use super::BulkConfig;
use super::buffer::ExtentBuffer;
use super::metrics::BulkMetrics;
use crate::disk::PendingWrites;
use file::{FileAppender, FileId, describe_error};
use recovery::{BuildListing, UnscannedFile};

/// The node's copy of an extent.
pub(super) struct StoredExtent {
    index: ExtentIndex,
    file: FileId,
    offset: u64,
    is_damaged: AtomicBool,
    /// Recovery found the damage, so a crash may have interrupted the write or the deletion of the copy.
    may_be_torn: AtomicBool,
    is_removed: AtomicBool,
}

impl StoredExtent {
    fn new(index: ExtentIndex, file: FileId, offset: u64) -> Self {
        Self {
            index,
            file,
            offset,
            is_damaged: AtomicBool::new(false),
            may_be_torn: AtomicBool::new(false),
            is_removed: AtomicBool::new(false),
        }
    }

    pub fn header(&self) -> &ExtentHeader {
        &self.index.header
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.index.header.stored_bytes.into()
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::SeqCst)
    }
}

struct StoredBuild {
    /// The files of earlier runs. They are scanned on first use, so that a node starts at once. Those
    /// whose scan fails stay here, and their whole size counts as stored.
    unscanned_files: Mutex<BuildListing>,
    scan: Once,
    /// Durable copies by sequence number. The lock is never held during I/O.
    extents: RwLock<HashMap<u32, Arc<StoredExtent>>>,
    files: Mutex<Vec<FileId>>,
    idle_appenders: Mutex<Vec<FileAppender>>,
    /// Held shared during an append, so that a removal cannot miss a file that is being created.
    is_removed: RwLock<bool>,
}

impl StoredBuild {
    fn new(listing: BuildListing) -> Arc<Self> {
        Arc::new(Self {
            files: Mutex::new(listing.iter().map(|file| file.id).collect()),
            unscanned_files: Mutex::new(listing),
            scan: Once::new(),
            extents: RwLock::default(),
            idle_appenders: Mutex::default(),
            is_removed: RwLock::new(false),
        })
    }
}

pub(super) struct ExtentStorage {
    directory: PathBuf,
    min_free_bytes: u64,
    /// The free space that the databases' reservations keep from extents (Q1).
    pub protected_bytes: AtomicU64,
    quota_bytes: u64,
    /// The size of the extents that are being appended.
    appending_bytes: AtomicU64,
    builds: RwLock<HashMap<BuildId, Arc<StoredBuild>>>,
    /// The result of the next [`Self::take_changed_builds`].
    changed_builds: Mutex<HashSet<BuildId>>,
    open_files: quick_cache::sync::Cache<FileId, Arc<File>>,
    /// The files of removed builds, with their remaining sizes.
    obsolete_files: Mutex<Vec<(PathBuf, u64)>>,
    /// The files of earlier runs have lower numbers.
    first_file_number: u64,
    next_file_number: AtomicU64,
    inventory_version: AtomicU64,
    pub pending_writes: PendingWrites,
    metrics: BulkMetrics,
}

impl ExtentStorage {
    pub fn open(directory: &Path, config: &BulkConfig, metrics: BulkMetrics) -> io::Result<Self> {
        let listings =
            recovery::list_files(directory).map_err(describe_error("open", directory))?;
        let files = listings.values().flatten();
        let next_file_number = (files.clone().map(|file| file.id.number + 1).max()).unwrap_or(0);
        let total_bytes: u64 = files.map(|file| file.size_bytes).sum();
        metrics.stored_bytes.set(total_bytes as i64);
        let changed_builds = Mutex::new(listings.keys().copied().collect());
        let builds = (listings.into_iter()).map(|(id, listing)| (id, StoredBuild::new(listing)));
        Ok(Self {
            directory: directory.to_owned(),
            min_free_bytes: config.min_free_space.0,
            protected_bytes: AtomicU64::new(0),
            quota_bytes: config.quota.map_or(u64::MAX, |quota| quota.0),
            appending_bytes: AtomicU64::new(0),
            builds: RwLock::new(builds.collect()),
            changed_builds,
            open_files: quick_cache::sync::Cache::new(config.max_open_files),
            obsolete_files: Mutex::default(),
            first_file_number: next_file_number,
            next_file_number: AtomicU64::new(next_file_number),
            pending_writes: PendingWrites::default(),
            inventory_version: AtomicU64::new(rand::random()),
            metrics,
        })
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.metrics.stored_bytes.get() as u64
    }

    pub fn get_inventory_version(&self) -> u64 {
        self.inventory_version.load(Ordering::SeqCst)
    }

    pub fn is_full(&self) -> bool {
        self.measure_available_bytes() == 0
    }

    /// Returns the bytes of new extents that the quota and the file system admit.
    pub fn measure_available_bytes(&self) -> u64 {
        let free_bytes = crate::disk::measure_free_bytes(&self.directory).unwrap_or(u64::MAX);
        let min_free_bytes =
            (self.min_free_bytes).max(self.protected_bytes.load(Ordering::Relaxed));
        (free_bytes.saturating_sub(min_free_bytes))
            .min(self.quota_bytes.saturating_sub(self.get_stored_bytes()))
    }

    pub fn list_builds(&self) -> Vec<BuildId> {
        self.builds.read().keys().copied().collect()
    }

    pub fn has_build(&self, build: BuildId) -> bool {
        self.builds.read().contains_key(&build)
    }

    /// Returns the builds that may have gained a copy or a file since the last call. The first call
    /// returns all builds.
    pub fn take_changed_builds(&self) -> HashSet<BuildId> {
        std::mem::take(&mut self.changed_builds.lock())
    }

    pub fn count_extents(&self, build: BuildId) -> usize {
        (self.find_build(build)).map_or(0, |build| build.extents.read().len())
    }

    /// Returns the copies of `build`, including damaged ones.
    pub fn list_extents(&self, build: BuildId) -> Vec<Arc<StoredExtent>> {
        self.find_build(build)
            .map(|build| build.extents.read().values().cloned().collect())
            .unwrap_or_default()
    }

    pub fn find_extent(&self, id: ExtentId) -> Option<Arc<StoredExtent>> {
        let build = self.find_build(id.build)?;
        build.extents.read().get(&id.sequence).cloned()
    }

    /// Makes the validated, aligned `extent` durable. It replaces any earlier copy.
    ///
    /// Fails if the stored extents and the concurrent appends have reached the quota.
    pub fn append_extent(
        &self,
        index: ExtentIndex,
        extent: &[u8],
        scheduler: &Scheduler,
    ) -> io::Result<()> {
        let extent_bytes = extent.len() as u64;
        let concurrent_bytes = (self.appending_bytes).fetch_add(extent_bytes, Ordering::SeqCst);
        let result = if self.get_stored_bytes() + concurrent_bytes < self.quota_bytes {
            let build = index.header.id.build;
            let result =
                (self.pending_writes).track_write(|| self.write_extent(index, extent, scheduler));
            // A failed write can also have created the build.
            self.changed_builds.lock().insert(build);
            result
        } else {
            let detail = format!("the extents have reached bulk.quota={}", self.quota_bytes);
            Err(io::Error::new(io::ErrorKind::QuotaExceeded, detail))
        };
        (self.appending_bytes).fetch_sub(extent_bytes, Ordering::SeqCst);
        result
    }

    fn write_extent(
        &self,
        index: ExtentIndex,
        extent: &[u8],
        scheduler: &Scheduler,
    ) -> io::Result<()> {
        let build_id = index.header.id.build;
        let build = self.find_build(build_id).unwrap_or_else(|| {
            let create_build = || StoredBuild::new(BuildListing::default());
            (self
                .builds
                .write()
                .entry(build_id)
                .or_insert_with(create_build))
            .clone()
        });
        let is_removed = build.is_removed.read();
        if *is_removed {
            return Err(io::Error::other(format!("build {build_id} was reclaimed")));
        }
        let appender = self.take_appender(build_id, &build)?;
        let stored_extent = StoredExtent::new(index, appender.id, appender.length);
        let path = appender.id.to_path(&self.directory);
        let appender = (appender.append(extent, scheduler)).map_err(|error| {
            if stored_extent.offset == 0 {
                self.discard_file(&build, stored_extent.file);
            }
            describe_error("append an extent to", &path)(error)
        })?;
        if !appender.is_full() {
            build.idle_appenders.lock().push(appender);
        }
        self.metrics.written_bytes.inc_by(extent.len() as u64);
        self.insert_extent(&build, stored_extent);
        Ok(())
    }

    /// Closes the files of a build that is not expected to receive more extents.
    pub fn close_appenders(&self, build: BuildId) {
        if let Some(build) = self.find_build(build) {
            build.idle_appenders.lock().clear();
        }
    }

    /// Removes a copy that a leader's manifest may still list, and frees its space.
    pub fn remove_moved_copy(&self, id: ExtentId) {
        self.remove_extent(id);
        self.inventory_version.fetch_add(1, Ordering::SeqCst);
    }

    /// Removes a copy that no read needs, and frees its space. It causes no audit.
    pub fn remove_extent(&self, id: ExtentId) {
        let build = self.find_build(id.build);
        if let Some(extent) = build.and_then(|build| build.extents.write().remove(&id.sequence)) {
            self.free_extent(&extent);
        }
    }

    /// Removes all copies of a build, and queues its files for [`Self::shrink_obsolete_files`].
    /// Does nothing while an append to the build is in progress.
    pub fn try_remove_build(&self, id: BuildId) {
        let Some(build) = self.find_build(id) else {
            return;
        };
        let Some(mut is_removed) = build.is_removed.try_write() else {
            return;
        };
        *is_removed = true;
        self.builds.write().remove(&id);
        let extents = std::mem::take(&mut *build.extents.write());
        extents
            .values()
            .for_each(|extent| self.mark_removed(extent));
        for file in build.unscanned_files.lock().drain(..) {
            self.metrics.stored_bytes.dec_by(file.size_bytes as i64);
        }
        let files = build.files.lock().clone();
        (files.into_iter()).for_each(|file| self.discard_file(&build, file));
    }

    /// Frees one step of one obsolete file, and returns the freed bytes, or `None` if no
    /// such file remains. After an error the file is retried after the others.
    pub fn shrink_obsolete_files(&self) -> Option<io::Result<u64>> {
        let (path, file_bytes) = self.obsolete_files.lock().pop()?;
        let result = file::shrink_file(&path).map_err(describe_error("delete", &path));
        let remaining_bytes = match result {
            Ok(None) => 0,
            Ok(Some(step)) => {
                let remaining_bytes = file_bytes.min(step.remaining_bytes);
                self.obsolete_files.lock().push((path, remaining_bytes));
                remaining_bytes
            }
            Err(_) => {
                self.obsolete_files.lock().insert(0, (path, file_bytes));
                file_bytes
            }
        };
        (self.metrics.reclaim_backlog_bytes).dec_by((file_bytes - remaining_bytes) as i64);
        Some(result.map(|step| step.unwrap_or_default().freed_bytes))
    }

    /// Scans the files of a build again whose earlier scan failed. Such a build counts as changed.
    pub fn retry_scans(&self, id: BuildId) {
        let Some(build) = self.find_build(id) else {
            return;
        };
        if build.unscanned_files.lock().is_empty() {
            return;
        }
        self.changed_builds.lock().insert(id);
        // An append must not come between the check for a duplicate and the insertion.
        let _no_appends = build.is_removed.write();
        let count_loaded = || {
            let files = build.unscanned_files.lock();
            (
                files.len(),
                files
                    .iter()
                    .map(|file| file.loaded_offsets.len())
                    .sum::<usize>(),
            )
        };
        let previous_counts = count_loaded();
        self.scan_files(
            &build,
            |error| tracing::debug!(%error, "cannot scan an extent file"),
        );
        if count_loaded() != previous_counts {
            self.inventory_version.fetch_add(1, Ordering::SeqCst);
        }
    }

    fn find_build(&self, id: BuildId) -> Option<Arc<StoredBuild>> {
        let build = self.builds.read().get(&id)?.clone();
        build.scan.call_once(|| {
            self.scan_files(
                &build,
                |error| tracing::error!(%error, "cannot scan an extent file"),
            );
        });
        Some(build)
    }

    /// Until a scan finds them, extents count as lost, and are repaired from other holders.
    fn scan_files(&self, build: &StoredBuild, log_error: impl Fn(io::Error)) {
        build.unscanned_files.lock().retain_mut(|file| {
            if let Err(error) = self.load_file(build, file) {
                let is_missing = error.kind() == io::ErrorKind::NotFound;
                log_error(describe_error("read", &file.id.to_path(&self.directory))(
                    error,
                ));
                if !is_missing {
                    return true;
                }
            }
            self.metrics.stored_bytes.dec_by(file.size_bytes as i64);
            false
        });
    }

    fn load_file(&self, build: &StoredBuild, file: &mut UnscannedFile) -> io::Result<()> {
        let mut buffer = ExtentBuffer::allocate()?;
        let mut extents = Vec::new();
        let mut result = recovery::scan_file(&self.directory, file, &mut extents);
        for (index_from_end, extent) in extents.into_iter().rev().enumerate() {
            if file.loaded_offsets.contains(&extent.offset) {
                continue;
            }
            // A crash can tear the last extent. It can also leave both a damaged copy and its
            // replacement, and the damaged one must not win.
            let duplicate = (build.extents.read().get(&extent.header().id.sequence)).cloned();
            let copy = &mut buffer[..extent.get_stored_bytes() as usize];
            if index_from_end == 0 || duplicate.is_some() {
                extent.may_be_torn.store(true, Ordering::SeqCst);
                if let Err(error @ StoreError::Unavailable { .. }) = self.verify_copy(&extent, copy)
                {
                    result = Err(io::Error::other(error));
                    continue;
                }
                if index_from_end == 0 && file.has_failed_sync {
                    self.report_damage(&extent, "the fsync of its file failed");
                }
                extent
                    .may_be_torn
                    .store(extent.is_damaged(), Ordering::SeqCst);
            }
            file.loaded_offsets.insert(extent.offset);
            match duplicate {
                Some(_) if extent.is_damaged() => {}
                // A manifest may already list the copy that this run has received.
                Some(newer)
                    if newer.file.number >= self.first_file_number && !newer.is_damaged() => {}
                _ => self.insert_extent(build, extent),
            }
        }
        result
    }

    /// Returns an idle appender or a new one. Credits bound how many a build has at once.
    fn take_appender(&self, id: BuildId, build: &StoredBuild) -> io::Result<FileAppender> {
        if let Some(appender) = build.idle_appenders.lock().pop() {
            return Ok(appender);
        }
        let file = FileId {
            build: id,
            number: self.next_file_number.fetch_add(1, Ordering::Relaxed),
        };
        build.files.lock().push(file);
        FileAppender::create(&self.directory, file)
            .inspect_err(|_| self.discard_file(build, file))
            .map_err(describe_error("create", &file.to_path(&self.directory)))
    }

    fn discard_file(&self, build: &StoredBuild, file: FileId) {
        build.files.lock().retain(|other| *other != file);
        self.open_files.remove(&file);
        let path = file.to_path(&self.directory);
        let file_bytes = path.metadata().map_or(0, |metadata| metadata.len());
        self.metrics.reclaim_backlog_bytes.inc_by(file_bytes as i64);
        self.obsolete_files.lock().push((path, file_bytes));
    }

    fn insert_extent(&self, build: &StoredBuild, extent: StoredExtent) {
        (self.metrics.stored_bytes).inc_by(extent.get_stored_bytes() as i64);
        let (sequence, extent) = (extent.header().id.sequence, Arc::new(extent));
        let replaced = build.extents.write().insert(sequence, extent);
        // The new copy is already durable, so a crash here cannot lose both.
        if let Some(replaced) = replaced {
            self.free_extent(&replaced);
        }
    }

    fn mark_removed(&self, extent: &StoredExtent) {
        extent.is_removed.store(true, Ordering::SeqCst);
        (self.metrics.stored_bytes).dec_by(extent.get_stored_bytes() as i64);
    }

    fn free_extent(&self, extent: &StoredExtent) {
        self.mark_removed(extent);
        let path = extent.file.to_path(&self.directory);
        // After a failure the space is freed with the rest of the build.
        if let Err(error) = file::punch_hole(&path, extent.offset, extent.get_stored_bytes()) {
            tracing::debug!(path = %path.display(), %error, "cannot punch a hole");
        }
    }
}
