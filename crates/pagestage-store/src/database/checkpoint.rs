//! Checkpoints and recovery.
//!
//! The Raft log makes a command durable. A checkpoint only lets that log be compacted: it is the
//! catalog at one index, written after the images that it references are synced. Recovery loads
//! it and deletes everything newer, which the log then recreates.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use pagestage_disk::{Directory, DurableFile};
use pagestage_fault::{check_io, hit};
use pagestage_proto::DatabaseId;

use super::error::{IoContext, StorageError, StorageResult};
use super::format;
use super::images::{FileId, ImageFile};
use super::state::State;
use super::storage::{Storage, Version};
use crate::disk::{free_deleted_file, sync_directory};

const CHECKPOINT_FILE_NAME: &str = "checkpoint";
const TEMPORARY_FILE_NAME: &str = "checkpoint.tmp";

/// Minimum ratio of page bytes to checkpoint bytes. It bounds the write amplification that a
/// large catalog causes.
const PAGE_BYTES_PER_CHECKPOINT_BYTE: u64 = 16;

/// Minimum ratio of the time between timed checkpoints to the duration of one.
const IDLE_TIME_FACTOR: u32 = 50;

/// Most bytes per second that requested checkpoints write. Requests come with the growth of the
/// node's log, which all databases share, and must not rewrite a large catalog each time.
const REQUESTED_CHECKPOINT_RATE: f64 = (2 << 20) as f64;

/// Free memory is released when the catalog has shrunk by half and by this, as it does after a load.
const MIN_RELEASED_BYTES: u64 = 16 << 20;

/// What the last checkpoint covered and cost.
#[derive(Debug)]
pub(super) struct CheckpointHistory {
    end_time: Instant,
    duration: Duration,
    file_bytes: u64,
    /// The highest `file_bytes` since free memory was last released.
    peak_file_bytes: u64,
    appended_page_bytes: u64,
}

impl Default for CheckpointHistory {
    fn default() -> Self {
        Self {
            end_time: Instant::now(),
            duration: Duration::ZERO,
            file_bytes: 0,
            peak_file_bytes: 0,
            appended_page_bytes: 0,
        }
    }
}

fn read_checkpoint(directory: &Path, database: DatabaseId) -> StorageResult<State> {
    let path = directory.join(CHECKPOINT_FILE_NAME);
    match File::open(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(State::new(database)),
        file => format::read_state(&mut file.with_path("open", &path)?, database, &path),
    }
}

/// Returns the last LSN of the checkpoint in `directory`, and changes no file.
#[cfg(feature = "testing")]
pub(crate) fn read_checkpoint_lsn(
    directory: &Path,
    database: DatabaseId,
) -> StorageResult<pagestage_proto::Lsn> {
    Ok(read_checkpoint(directory, database)?.last_lsn)
}

/// Loads the checkpoint in `directory`, or an empty database if there is none.
pub(super) fn recover_version(directory: &Path, database: DatabaseId) -> StorageResult<Version> {
    pagestage_disk::create_directory(directory).with_path("create", directory)?;
    let state = read_checkpoint(directory, database)?;
    let mut file_sizes = BTreeMap::<FileId, u64>::new();
    for image in state.iter_stored_images() {
        let size_bytes = file_sizes.entry(image.file).or_default();
        *size_bytes = image.get_end_offset().max(*size_bytes);
    }
    let open_file = |(id, size_bytes)| match ImageFile::open(directory, id, size_bytes) {
        Err(StorageError::Io { path, source, .. }) if source.kind() == ErrorKind::NotFound => Err(
            StorageError::new_corrupt(&path, "the checkpoint references it, but it is missing"),
        ),
        file => Ok((id, Arc::new(file?))),
    };
    let files = file_sizes
        .into_iter()
        .map(open_file)
        .collect::<StorageResult<_>>()?;
    let version = Version { state, files };
    // The previous process may have died between the checkpoint's rename and the directory sync.
    // A power loss would then bring back an older checkpoint whose files are deleted here.
    sync_directory(directory).with_path("sync", directory)?;
    remove_unreferenced_files(directory, &version)?;
    // The replay writes the later images again, and must fit on a disk that they had filled.
    version
        .files
        .values()
        .try_for_each(|file| file.truncate_unused_space())?;
    Ok(version)
}

/// Deletes the files that `version`, which must be the newest checkpoint, does not reference.
/// An unlink that a crash undoes is repeated by the next recovery.
pub(super) fn remove_unreferenced_files(directory: &Path, version: &Version) -> StorageResult<()> {
    for entry in fs::read_dir(directory).with_path("list", directory)? {
        let name = entry.with_path("list", directory)?.file_name();
        let is_unreferenced =
            FileId::from_file_name(&name).is_some_and(|id| !version.files.contains_key(&id));
        if is_unreferenced || name == TEMPORARY_FILE_NAME {
            hit("database.recovery.unlink");
            let path = directory.join(name);
            pagestage_disk::remove_file(&path).with_path("delete", &path)?;
        }
    }
    Ok(())
}

impl Storage {
    pub fn is_checkpoint_due(&self) -> bool {
        let last = self.checkpoints.lock();
        // The time of a replay depends on the number of pages, however well they compress.
        let new_bytes = self.get_appended_page_bytes() - last.appended_page_bytes;
        let has_changed = new_bytes > 0
            || self.get_version().state.applied_index > self.durable_index.load(Ordering::Acquire);
        let size_limit = self
            .config
            .checkpoint_size
            .as_u64()
            .max(last.file_bytes * PAGE_BYTES_PER_CHECKPOINT_BYTE);
        let mut interval = self
            .config
            .checkpoint_interval
            .max(last.duration * IDLE_TIME_FACTOR);
        if self.is_checkpoint_requested.load(Ordering::Relaxed) {
            let seconds = last.file_bytes as f64 / REQUESTED_CHECKPOINT_RATE;
            interval = interval.min(Duration::from_secs_f64(seconds));
        }
        new_bytes >= size_limit || (has_changed && last.end_time.elapsed() >= interval)
    }

    /// Checkpoints the current version and returns its applied index. Commands and reads continue.
    pub fn checkpoint_current_version(&self) -> StorageResult<u64> {
        let mut history = self.checkpoints.lock();
        // The version is loaded under the lock, so that an older one never replaces a newer one.
        let version = self.get_version();
        self.write_checkpoint(&mut history, &version)?;
        Ok(version.state.applied_index)
    }

    pub fn is_write_back_due(&self) -> bool {
        self.get_appended_bytes()
            >= self.synced_bytes.load(Ordering::Relaxed) + self.config.write_back_size.as_u64()
    }

    /// Syncs the images written so far, so that a checkpoint causes no burst of write-back.
    pub fn write_back_images(&self) -> StorageResult<()> {
        let _history = self.checkpoints.lock();
        self.sync_images(&self.get_version())
    }

    /// Syncs the files of `version`. The caller holds `checkpoints`.
    pub fn sync_images(&self, version: &Version) -> StorageResult<()> {
        self.synced_bytes
            .store(self.get_appended_bytes(), Ordering::Relaxed);
        self.run_sync(|| {
            version
                .files
                .values()
                .try_for_each(|file| file.sync_images())
        })
    }

    /// Atomically replaces the checkpoint with `version`.
    pub fn write_checkpoint(
        &self,
        history: &mut CheckpointHistory,
        version: &Version,
    ) -> StorageResult<()> {
        let (start_time, appended_page_bytes) = (Instant::now(), self.get_appended_page_bytes());
        // Both are opened first, so that a lack of descriptors is not taken for a failed fsync.
        let directory = Directory::open(&self.directory).with_path("open", &self.directory)?;
        let parent_path = self.directory.join("..");
        let parent = Directory::open(&parent_path).with_path("open", &parent_path)?;

        // A power loss must not leave a checkpoint whose images, or their directory entries, are lost.
        self.sync_images(version)?;
        let temporary_path = self.directory.join(TEMPORARY_FILE_NAME);
        // A partial file would keep the last free space from the log, which needs it for drops (R5).
        let file_bytes = self
            .write_synced_file(&temporary_path, &version.state)
            .inspect_err(|_| drop(pagestage_disk::remove_file(&temporary_path)))?;
        self.run_sync(|| directory.sync_all().with_path("sync", &self.directory))?;
        if history.file_bytes == 0 {
            // The replica's directory may be new; losing it would lose the compacted log entries.
            self.run_sync(|| parent.sync_all().with_path("sync", &parent_path))?;
        }

        hit("database.checkpoint.rename");
        let path = self.directory.join(CHECKPOINT_FILE_NAME);
        let previous_file = File::options().write(true).open(&path);
        pagestage_disk::rename_entry(&temporary_path, path).with_path("rename", &temporary_path)?;
        // Log entries and image files that this checkpoint replaces are deleted, so a power
        // loss must not bring back the previous one.
        self.run_sync(|| directory.sync_all().with_path("sync", &self.directory))?;
        hit("database.checkpoint.done");

        self.durable_index
            .store(version.state.applied_index, Ordering::Release);
        self.is_checkpoint_requested.store(false, Ordering::Relaxed);
        let end_time = Instant::now();
        let mut peak_file_bytes = history.peak_file_bytes.max(file_bytes);
        if peak_file_bytes > 2 * file_bytes + MIN_RELEASED_BYTES {
            pagestage_shmem::release_free_memory();
            peak_file_bytes = file_bytes;
        }
        *history = CheckpointHistory {
            peak_file_bytes,
            end_time,
            duration: end_time - start_time,
            file_bytes,
            appended_page_bytes,
        };
        if let Ok(file) = previous_file {
            free_deleted_file(file, &self.space.scheduler, || false);
        }
        Ok(())
    }

    /// Syncs after each chunk, so that a large file does not delay the log's fsyncs, and so that
    /// a power loss after the rename cannot expose a partial file. Returns the file's size.
    fn write_synced_file(&self, path: &Path, state: &State) -> StorageResult<u64> {
        let file = DurableFile::open(
            path,
            File::options().write(true).create(true).truncate(true),
        )
        .with_path("create", path)?;
        let chunk_bytes = self.config.write_back_size.as_u64() as usize;
        let mut offset = 0;
        format::write_state(state, chunk_bytes, |chunk| {
            check_io("database.checkpoint.write")
                .and_then(|()| file.write_all_at(chunk, offset))
                .with_path("write", path)?;
            offset += chunk.len() as u64;
            self.run_sync(|| {
                check_io("database.checkpoint.fsync")
                    .and_then(|()| file.sync_data())
                    .with_path("sync", path)
            })
        })?;
        Ok(offset)
    }
}
