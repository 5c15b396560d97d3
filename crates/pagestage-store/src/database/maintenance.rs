//! The background thread of a replica: it schedules and paces write-back, checkpoints,
//! reclamation and scrubbing.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use pagestage_proto::{Lsn, PAGE_SIZE};

use super::compaction_policy::FileUsage;
use super::error::{IoContext, StorageError, StorageResult};
use super::images::ImageFile;
use super::repair::ScrubCursor;
use super::shared_space::CopyReservation;
use super::state::split_into_batches;
use super::storage::Storage;

const TICK_INTERVAL: Duration = Duration::from_secs(1);

/// Images that compaction copies while it excludes the apply thread.
const COPY_BATCH_SIZE: usize = 16;

/// Time between two attempts to reserve space for a compaction.
const RESERVATION_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Bytes that one truncation of a deleted file frees.
const DELETION_STEP_BYTES: u64 = 1 << 20;
/// Compacted files that a database keeps for reuse while it is being written.
const MAX_SPARE_FILES: usize = 2;
/// Time for reads in progress to release a compacted file.
const READER_GRACE_PERIOD: Duration = Duration::from_millis(50);
/// Minimum ratio of the time between catalog scans to the duration of one.
const SCAN_IDLE_FACTOR: u32 = 20;
/// The same while writes continue, until they have filled half of a file.
const DEFERRED_SCAN_IDLE_FACTOR: u32 = 200;

/// Limit of that time, because a scan may have waited for a snapshot installation.
const MAX_SCAN_INTERVAL: Duration = Duration::from_mins(5);

/// Owns the thread, and stops it when dropped.
#[derive(Debug)]
pub(super) struct MaintenanceThread {
    /// A message requests write-back; disconnection requests shutdown.
    running: Option<(Sender<()>, JoinHandle<()>)>,
}

impl MaintenanceThread {
    pub fn spawn(storage: &Arc<Storage>) -> StorageResult<Self> {
        let (sender, wakeups) = crossbeam_channel::bounded(1);
        let maintainer = Maintainer::new(Arc::clone(storage), wakeups);
        let thread = std::thread::Builder::new()
            .name(format!("maintain-{}", storage.get_version().state.database))
            .spawn(|| maintainer.run_until_shutdown())
            .with_path("start the maintenance thread of", &storage.directory)?;
        Ok(Self {
            running: Some((sender, thread)),
        })
    }

    pub fn request_write_back(&self) {
        if let Some((sender, _)) = &self.running {
            // A full channel already holds a request.
            let _ = sender.try_send(());
        }
    }
}

impl Drop for MaintenanceThread {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.running.take() {
            drop(sender);
            // The panic hook has reported a panic.
            let _ = thread.join();
        }
    }
}

/// Runs one reclamation on the calling thread. It may overlap with the maintenance thread's.
pub(super) fn reclaim_space(storage: &Arc<Storage>) -> StorageResult<()> {
    match Maintainer::new(Arc::clone(storage), crossbeam_channel::never()).reclaim_space() {
        Err(Interruption::Storage(error)) => Err(error),
        Ok(_) | Err(Interruption::Shutdown) => Ok(()),
    }
}

fn log_failure(error: StorageError) {
    tracing::warn!("database maintenance failed: {error}");
}

/// Why a maintenance task ended early.
#[derive(Debug, thiserror::Error)]
enum Interruption {
    #[error("the replica is closing")]
    Shutdown,
    #[error(transparent)]
    Storage(#[from] StorageError),
}

struct Maintainer {
    storage: Arc<Storage>,
    wakeups: Receiver<()>,
    /// The horizon and the number of ended builds at the last reclamation. Garbage arises when
    /// either changes. The third value is `can_defer`, on which the choice of files depends.
    reclaimed_position: Option<(Lsn, usize, bool)>,
    last_scan: Range<Instant>,
    /// [`Storage::get_appended_bytes`] after the last reclamation.
    reclaimed_appended_bytes: u64,
    /// Whether space may be freed later: an image was written in the last tick, and the disk has room (R5).
    can_defer: bool,
    scrub_cursor: Option<ScrubCursor>,
    scrub_end_time: Instant,
}

impl Maintainer {
    fn new(storage: Arc<Storage>, wakeups: Receiver<()>) -> Self {
        let now = Instant::now();
        Self {
            storage,
            wakeups,
            reclaimed_position: None,
            last_scan: now..now,
            reclaimed_appended_bytes: 0,
            can_defer: false,
            scrub_cursor: None,
            scrub_end_time: now,
        }
    }

    fn run_until_shutdown(mut self) {
        while self.storage.check_health().is_ok() {
            match self.run_tick() {
                Ok(()) => {}
                Err(Interruption::Shutdown) => return,
                Err(Interruption::Storage(error)) => log_failure(error),
            }
        }
    }

    fn run_tick(&mut self) -> Result<(), Interruption> {
        let appended_bytes = self.storage.get_appended_bytes();
        self.serve_write_back(TICK_INTERVAL)?;
        self.can_defer =
            self.storage.get_appended_bytes() != appended_bytes && !self.is_low_on_space();
        match self.free_unused_space() {
            // A failed truncation must not prevent reclamation.
            Err(Interruption::Storage(error)) => log_failure(error),
            result => result?,
        }
        let position = {
            let state = &self.storage.get_version().state;
            Some((state.horizon_lsn, state.ended_builds.len(), self.can_defer))
        };
        if position != self.reclaimed_position && self.is_scan_due() {
            let is_complete = self.reclaim_space()?;
            self.reclaimed_position = position.filter(|_| is_complete);
        }
        self.continue_scrub();
        Ok(self.flush_if_due()?)
    }

    fn measure_free_bytes(&self) -> u64 {
        crate::disk::measure_free_bytes(&self.storage.directory).unwrap_or(0)
    }

    fn is_low_on_space(&self) -> bool {
        self.measure_free_bytes() <= self.storage.space.low_space_bytes
    }

    fn is_scan_due(&self) -> bool {
        let new_bytes = self.storage.get_appended_bytes() - self.reclaimed_appended_bytes;
        let idle_factor =
            match self.can_defer && new_bytes < self.storage.config.image_file_size.as_u64() / 2 {
                true => DEFERRED_SCAN_IDLE_FACTOR,
                false => SCAN_IDLE_FACTOR,
            };
        let Range { start, end } = self.last_scan;
        start.elapsed() >= MAX_SCAN_INTERVAL.min((end - start) * idle_factor)
    }

    /// Serves write-back requests for `duration`. Paced tasks wait here, so they never postpone
    /// write-back, a checkpoint or shutdown.
    fn serve_write_back(&self, duration: Duration) -> Result<(), Interruption> {
        let deadline = Instant::now() + duration;
        loop {
            match self.wakeups.recv_deadline(deadline) {
                // An error must not end a paced deletion, whose files no version lists any more.
                Ok(()) => self.flush_if_due().unwrap_or_else(log_failure),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Err(Interruption::Shutdown),
            }
            if Instant::now() >= deadline {
                return Ok(());
            }
        }
    }

    fn pace_bytes(&self, byte_count: u64, bytes_per_second: ByteSize) -> Result<(), Interruption> {
        self.serve_write_back(Duration::from_secs_f64(
            byte_count as f64 / bytes_per_second.as_u64() as f64,
        ))
    }

    fn flush_if_due(&self) -> StorageResult<()> {
        if self.storage.is_checkpoint_due() {
            self.storage.checkpoint_current_version()?;
        } else if self.storage.is_write_back_due() {
            self.storage.write_back_images()?;
        }
        Ok(())
    }

    /// Compacts, or on a full disk frees the space that the next attempt needs (R5).
    fn reclaim_space(&mut self) -> Result<bool, Interruption> {
        let result = self.compact_files();
        self.reclaimed_appended_bytes = self.storage.get_appended_bytes();
        if matches!(&result, Err(Interruption::Storage(error)) if error.is_disk_full()) {
            self.storage.punch_garbage()?;
        }
        result
    }

    /// Prunes the catalog, then compacts and deletes the image files that are mostly garbage.
    /// Returns false if such files remain.
    fn compact_files(&mut self) -> Result<bool, Interruption> {
        let start_time = Instant::now();
        self.storage.prune_catalog()?;
        let files = self.storage.plan_compaction(self.can_defer);
        self.last_scan = start_time..Instant::now();
        if files.is_empty() {
            return Ok(true);
        }
        let file_count = self.compact_first_files(&files)?;
        if (1..files.len()).contains(&file_count) {
            // Space is scarce, so the next tick continues. It scans again, to skip what was dropped.
            self.last_scan.end = start_time;
        }
        Ok(file_count == files.len())
    }

    /// Waits up to one tick for the compactions of other replicas.
    fn reserve_copies(
        &self,
        files: &[FileUsage],
    ) -> Result<Option<CopyReservation<'_>>, Interruption> {
        let deadline = Instant::now() + TICK_INTERVAL;
        loop {
            let copy_bytes = files.iter().map(|file| file.live_count * PAGE_SIZE as u64);
            let reservation =
                (self.storage.space).try_reserve_copies(copy_bytes, self.measure_free_bytes());
            if reservation.is_some() || Instant::now() >= deadline {
                return Ok(reservation);
            }
            self.serve_write_back(RESERVATION_RETRY_DELAY)?;
        }
    }

    /// Compacts as many of `files` as the free space permits, and returns their number.
    fn compact_first_files(&self, files: &[FileUsage]) -> Result<usize, Interruption> {
        let Some(reservation) = self.reserve_copies(files)? else {
            return Ok(0);
        };
        let file_ids =
            BTreeSet::from_iter(files[..reservation.file_count].iter().map(|file| file.id));
        let version = self.storage.get_version();
        let config = &self.storage.config;
        let entries = (version.state)
            .iter_stored_entries()
            .filter(|(_, (_, image))| file_ids.contains(&image.file));
        // Batches span relations, most of which may have a single page.
        for entries in split_into_batches(entries, COPY_BATCH_SIZE) {
            self.storage.copy_images(&version, &entries)?;
            self.pace_bytes((entries.len() * PAGE_SIZE) as u64, config.compaction_rate)?;
            self.flush_if_due()?;
        }
        // Its descriptors would defer the freeing of every file's blocks to one moment.
        drop(version);
        // The free space now accounts for the copies.
        drop(reservation);
        for file in self.storage.release_files(&file_ids)? {
            self.retire_file(file)?;
        }
        Ok(file_ids.len())
    }

    /// Keeps a released file for reuse, or deletes it.
    fn retire_file(&self, file: Arc<ImageFile>) -> Result<(), Interruption> {
        pagestage_fault::hit("database.compaction.unlink");
        if Arc::strong_count(&file) > 1 {
            self.serve_write_back(READER_GRACE_PERIOD)?;
        }
        let file = match Arc::try_unwrap(file) {
            Ok(file) => file,
            // A long-lived view, such as a snapshot's, must still be able to read the images.
            Err(file) => return Ok(file.delete()?),
        };
        let is_low_on_space = self.is_low_on_space();
        let mut appender = self.storage.appender.lock();
        if appender.spare_files.len() < MAX_SPARE_FILES && !is_low_on_space {
            appender.spare_files.push(file);
            return Ok(());
        }
        drop(appender);
        self.delete_file(file)
    }

    /// Frees the space that is kept for reuse once writes have stopped or the disk is nearly full.
    fn free_unused_space(&self) -> Result<(), Interruption> {
        if self.can_defer {
            return Ok(());
        }
        std::iter::from_fn(|| self.storage.appender.lock().spare_files.pop())
            .try_for_each(|file| self.delete_file(file))?;
        self.free_in_steps(|byte_count| self.storage.appender.lock().shrink_active_file(byte_count))
    }

    /// Frees the blocks of `file` in paced steps. Its last close would free them all at once.
    fn delete_file(&self, file: ImageFile) -> Result<(), Interruption> {
        file.delete()?;
        self.free_in_steps(|byte_count| file.shrink_by(byte_count, 0))
    }

    /// Calls `free_bytes` at `deletion_rate` while it returns true.
    fn free_in_steps(
        &self,
        free_bytes: impl Fn(u64) -> StorageResult<bool>,
    ) -> Result<(), Interruption> {
        while free_bytes(DELETION_STEP_BYTES)? {
            self.pace_bytes(DELETION_STEP_BYTES, self.storage.config.deletion_rate)?;
        }
        Ok(())
    }

    fn continue_scrub(&mut self) {
        let config = &self.storage.config;
        if self.scrub_cursor.is_some() || self.scrub_end_time.elapsed() >= config.scrub_interval {
            let image_limit =
                config.scrub_rate.as_u64() * TICK_INTERVAL.as_secs() / PAGE_SIZE as u64;
            self.scrub_cursor = self
                .storage
                .scrub_images(self.scrub_cursor, image_limit as usize);
            self.scrub_end_time = Instant::now();
        }
    }
}
