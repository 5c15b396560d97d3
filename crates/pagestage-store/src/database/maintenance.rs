//! The background thread of a replica: it schedules and paces write-back, checkpoints,
//! reclamation and scrubbing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use pagestage_proto::{Lsn, PAGE_SIZE};
use pagestage_scheduler::{Truncation, Work};
use rustix::time::{ClockId, clock_gettime};

use super::compaction_pace::{AppendLimit, CompactionPace};
use super::compaction_policy::{FileUsage, Urgency};
use super::error::{IoContext, StorageError, StorageResult};
use super::images::ImageFile;
use super::repair::ScrubCursor;
use super::shared_space::{CopyReservation, SharedSpace};
use super::state::split_into_batches;
use super::storage::Storage;

const TICK_INTERVAL: Duration = Duration::from_secs(1);

/// Images that compaction copies while it excludes the apply thread.
const COPY_BATCH_SIZE: usize = 16;

/// A compaction stops copying when the free space is less than this multiple of its remaining copies.
const MIN_FREE_BYTES_PER_COPIED_BYTE: u64 = 2;

/// Time between two attempts to reserve space for a compaction.
const RESERVATION_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Longest wait for the scheduler between two checks for write-back requests.
const CREDIT_WAIT: Duration = Duration::from_millis(5);
/// Images that a scrub verifies per tick.
const SCRUB_STEP_IMAGES: usize = 512;
/// Bytes that a compaction that is behind its schedule copies or deletes between two write-backs.
const UNPACED_STEP_BYTES: u64 = 8 << 20;
/// Compacted files that a database keeps for reuse while it is being written.
const MAX_SPARE_FILES: usize = 2;
/// Time for reads in progress to release a compacted file.
const READER_GRACE_PERIOD: Duration = Duration::from_millis(50);
/// Minimum ratio of the time between catalog scans to the CPU time of one. Its duration would
/// include the wait for a snapshot installation.
const SCAN_IDLE_FACTOR: u32 = 20;
/// The same while writes continue, until they have filled half of a file.
const DEFERRED_SCAN_IDLE_FACTOR: u32 = 200;

/// Limit of that time.
const MAX_SCAN_INTERVAL: Duration = Duration::from_mins(5);

/// Owns the thread, and stops it when dropped.
#[derive(Debug)]
pub(super) struct MaintenanceThread {
    /// A message requests write-back; disconnection requests shutdown.
    running: Option<(Sender<()>, JoinHandle<()>)>,
    pub append_limit: Arc<AppendLimit>,
}

impl MaintenanceThread {
    pub fn spawn(storage: &Arc<Storage>) -> StorageResult<Self> {
        let (sender, wakeups) = crossbeam_channel::bounded(1);
        let maintainer = Maintainer::new(Arc::clone(storage), wakeups);
        let append_limit = maintainer.append_limit.clone();
        let thread = std::thread::Builder::new()
            .name(format!("maintain-{}", storage.get_version().state.database))
            .spawn(|| maintainer.run_until_shutdown())
            .with_path("start the maintenance thread of", &storage.directory)?;
        Ok(Self {
            running: Some((sender, thread)),
            append_limit,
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
        _ => Ok(()),
    }
}

fn log_failure(error: impl std::fmt::Display) {
    tracing::warn!("database maintenance failed: {error}");
}

fn get_thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

/// Why a maintenance task ended early.
#[derive(Debug, thiserror::Error)]
enum Interruption {
    #[error("the replica is closing")]
    Shutdown,
    #[error("the disk has too little free space for the copies of a compaction")]
    NoSpaceForCopies,
    #[error(transparent)]
    Storage(#[from] StorageError),
}

struct Maintainer {
    storage: Arc<Storage>,
    wakeups: Receiver<()>,
    /// The horizon and the numbers of ended builds and rewrites at the last reclamation. Garbage
    /// arises when one changes. The choice of files depends on the last value.
    reclaimed_position: Option<(Lsn, usize, u32, Urgency)>,
    scan_start_time: Instant,
    scan_cpu_time: Duration,
    append_limit: Arc<AppendLimit>,
    /// The schedule of the running compaction.
    pace: Option<CompactionPace>,
    unpaced_bytes: u64,
    /// [`Storage::get_appended_bytes`] after the last reclamation.
    reclaimed_appended_bytes: u64,
    /// Whether space may be freed later: an image was written in the last tick, and the disk has room (R5).
    can_defer: bool,
    /// Whether the disk has been low on space ever since it was full. Reclamation that stopped at
    /// the limit would let the next writes fill it again.
    was_disk_full: bool,
    /// The applied index and the number of released relations at the last early reclamation.
    early_reclaimed_position: (u64, usize),
    scrub_cursor: Option<ScrubCursor>,
    scrub_end_time: Instant,
    /// [`Storage::unlisted_image_count`] at the start of the running scrub.
    scrubbed_report_count: u64,
}

impl Maintainer {
    fn new(storage: Arc<Storage>, wakeups: Receiver<()>) -> Self {
        let now = Instant::now();
        Self {
            storage,
            wakeups,
            reclaimed_position: None,
            scan_start_time: now,
            scan_cpu_time: Duration::ZERO,
            append_limit: Arc::default(),
            pace: None,
            unpaced_bytes: 0,
            reclaimed_appended_bytes: 0,
            can_defer: false,
            was_disk_full: false,
            early_reclaimed_position: (0, 0),
            scrub_cursor: None,
            scrub_end_time: now,
            scrubbed_report_count: 0,
        }
    }

    fn run_until_shutdown(mut self) {
        while self.storage.check_health().is_ok() {
            match self.run_tick() {
                Ok(()) => {}
                Err(Interruption::Shutdown) => return,
                Err(error) => log_failure(error),
            }
        }
    }

    fn run_tick(&mut self) -> Result<(), Interruption> {
        let appended_bytes = self.storage.get_appended_bytes();
        self.serve_write_back(TICK_INTERVAL)?;
        self.can_defer =
            self.storage.get_appended_bytes() != appended_bytes && !self.is_low_on_space();
        let needs_space = self.is_low_on_space();
        self.was_disk_full = needs_space && (self.was_disk_full || self.is_disk_full());
        (self.storage).discard_received_images(&mut self.storage.appender.lock(), needs_space);
        self.reclaim_released_relations()
            .unwrap_or_else(log_failure);
        match self.free_unused_space() {
            // A failed truncation must not prevent reclamation.
            Err(Interruption::Storage(error)) => log_failure(error),
            result => result?,
        }
        let position = {
            let state = &self.storage.get_version().state;
            Some((
                state.horizon_lsn,
                state.ended_builds.len(),
                state.rewrites.count_ended(),
                self.get_urgency(),
            ))
        };
        if position != self.reclaimed_position && self.is_scan_due() {
            let is_complete = self.reclaim_space()?;
            self.reclaimed_position = position.filter(|_| is_complete);
        }
        self.continue_scrub()?;
        Ok(self.flush_if_due()?)
    }

    /// Frees the relations that the leader has released, because a full disk can keep this replica
    /// from applying their drops (R5).
    fn reclaim_released_relations(&mut self) -> StorageResult<()> {
        let Some(retained) = self.storage.retained_relations.lock().take() else {
            return Ok(());
        };
        let released_ids = retained.list_released_relations(&self.storage.get_version().state);
        let position = (retained.lagging_index, released_ids.len());
        if !released_ids.is_empty() && position != self.early_reclaimed_position {
            self.storage.punch_garbage(Some(&retained))?;
            // Only a checkpoint lets the Raft log shrink.
            (self.storage.is_checkpoint_requested).store(true, Ordering::Relaxed);
            self.early_reclaimed_position = position;
        }
        Ok(())
    }

    fn measure_free_bytes(&self) -> u64 {
        if pagestage_fault::is_triggered("database.space.exhausted") {
            return 0;
        }
        crate::disk::measure_free_bytes(&self.storage.directory).unwrap_or(0)
    }

    /// Returns whether the replica must keep no space for later reuse or compaction.
    fn is_low_on_space(&self) -> bool {
        self.measure_free_bytes() <= self.storage.space.get_min_free_bytes().saturating_mul(2)
    }

    fn is_disk_full(&self) -> bool {
        self.measure_free_bytes() <= self.storage.space.get_min_free_bytes()
    }

    fn get_urgency(&self) -> Urgency {
        if self.was_disk_full {
            Urgency::DiskFull
        } else if self.can_defer {
            Urgency::Deferrable
        } else {
            Urgency::Normal
        }
    }

    fn is_scan_due(&self) -> bool {
        let new_bytes = self.storage.get_appended_bytes() - self.reclaimed_appended_bytes;
        let idle_factor =
            match self.can_defer && new_bytes < self.storage.config.image_file_size.as_u64() / 2 {
                true => DEFERRED_SCAN_IDLE_FACTOR,
                false => SCAN_IDLE_FACTOR,
            };
        self.scan_start_time.elapsed() >= MAX_SCAN_INTERVAL.min(self.scan_cpu_time * idle_factor)
    }

    /// Serves write-back requests for `duration`. Paced tasks wait here, so they never postpone
    /// write-back, a checkpoint or shutdown. The wait ends early if a compaction falls behind.
    fn serve_write_back(&self, duration: Duration) -> Result<(), Interruption> {
        let deadline = Instant::now() + duration;
        loop {
            match self.wakeups.recv_deadline(deadline) {
                // An error must not end a paced deletion, whose files no version lists any more.
                Ok(()) => self.flush_if_due().unwrap_or_else(log_failure),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Err(Interruption::Shutdown),
            }
            if Instant::now() >= deadline || self.is_compaction_behind() {
                return Ok(());
            }
        }
    }

    fn is_compaction_behind(&self) -> bool {
        (self.pace.as_ref()).is_some_and(|pace| pace.is_behind(&self.storage))
    }

    /// Waits for the credit for `byte_count` bytes of `work`, unless the compaction is behind its
    /// schedule.
    fn pace_bytes(&mut self, work: Work, byte_count: u64) -> Result<(), Interruption> {
        if let Some(pace) = &mut self.pace {
            pace.record_work(byte_count);
        }
        if self.is_compaction_behind() {
            // A write-back after each small step would leave most of the disk to the writer.
            self.unpaced_bytes += byte_count;
            if self.unpaced_bytes < UNPACED_STEP_BYTES {
                return Ok(());
            }
            self.unpaced_bytes = 0;
        }
        // Only the apply thread requests write-back, and copies need it too.
        self.flush_if_due().unwrap_or_else(log_failure);
        let scheduler = &self.storage.space.scheduler;
        loop {
            self.serve_write_back(Duration::ZERO)?;
            if self.is_compaction_behind()
                || scheduler.acquire(work, byte_count, CREDIT_WAIT).is_some()
            {
                return Ok(());
            }
        }
    }

    fn flush_if_due(&self) -> StorageResult<()> {
        if self.storage.is_checkpoint_due() {
            self.storage.checkpoint_current_version()?;
        } else if self.storage.is_write_back_due() {
            self.storage.write_back_images()?;
        }
        Ok(())
    }

    /// Compacts, and frees the garbage where it is if the copies do not fit or the disk stays full
    /// (R5). Returns false if files that are mostly garbage remain.
    fn reclaim_space(&mut self) -> Result<bool, Interruption> {
        let result = self.compact_files();
        self.pace = None;
        self.reclaimed_appended_bytes = self.storage.get_appended_bytes();
        match &result {
            Err(Interruption::NoSpaceForCopies) => {
                self.storage.punch_garbage(None)?;
                return Ok(true);
            }
            Err(Interruption::Storage(error)) if error.is_disk_full() => {
                self.storage.punch_garbage(None)?;
            }
            Ok(true) if self.is_disk_full() => {
                self.storage.punch_garbage(None)?;
            }
            _ => {}
        }
        result
    }

    /// Prunes the catalog, then compacts and deletes the image files that are mostly garbage.
    /// Returns false if such files remain.
    fn compact_files(&mut self) -> Result<bool, Interruption> {
        let (start_time, start_cpu_time) = (Instant::now(), get_thread_cpu_time());
        self.storage.prune_catalog()?;
        let files = self.storage.plan_compaction(self.get_urgency());
        self.scan_start_time = start_time;
        self.scan_cpu_time = get_thread_cpu_time() - start_cpu_time;
        if files.is_empty() {
            return Ok(true);
        }
        let file_count = self.compact_first_files(&files)?;
        if (1..files.len()).contains(&file_count) {
            // Space is scarce, so the next tick continues. It scans again, to skip what was dropped.
            self.scan_cpu_time = Duration::ZERO;
        }
        Ok(file_count == files.len())
    }

    /// Waits up to one tick for the compactions of other replicas.
    fn reserve_copies<'a>(
        &self,
        space: &'a SharedSpace,
        files: &[FileUsage],
    ) -> Result<Option<CopyReservation<'a>>, Interruption> {
        let deadline = Instant::now() + TICK_INTERVAL;
        let get_copy_bytes = |file: &FileUsage| file.live_bytes;
        loop {
            let free_bytes = self.measure_free_bytes();
            if !SharedSpace::can_copy(get_copy_bytes(&files[0]), free_bytes) {
                return Err(Interruption::NoSpaceForCopies);
            }
            let reservation =
                space.try_reserve_copies(files.iter().map(get_copy_bytes), free_bytes);
            if reservation.is_some() || Instant::now() >= deadline {
                return Ok(reservation);
            }
            self.serve_write_back(RESERVATION_RETRY_DELAY)?;
        }
    }

    /// Compacts as many of `files` as the free space permits, and returns the number of those released.
    fn compact_first_files(&mut self, files: &[FileUsage]) -> Result<usize, Interruption> {
        let storage = self.storage.clone();
        let Some(reservation) = self.reserve_copies(&storage.space, files)? else {
            return Ok(0);
        };
        let file_ids =
            BTreeSet::from_iter(files[..reservation.file_count].iter().map(|file| file.id));
        let version = storage.get_version();
        let file_sizes =
            (file_ids.iter()).filter_map(|id| Some(version.files.get(id)?.get_size_bytes()));
        let mut remaining_bytes = reservation.byte_count;
        self.pace = Some(CompactionPace::start_round(
            &storage,
            &self.append_limit,
            remaining_bytes,
            file_sizes.sum(),
        ));
        let entries = (version.state)
            .iter_stored_entries()
            .filter(|(_, (_, image))| file_ids.contains(&image.file));
        let mut released_ids = file_ids.clone();
        // Batches span relations, most of which may have a single page.
        for entries in split_into_batches(entries, COPY_BATCH_SIZE) {
            // Writes may have taken the space since the reservation.
            if self.measure_free_bytes() < remaining_bytes * MIN_FREE_BYTES_PER_COPIED_BYTE {
                return Err(Interruption::NoSpaceForCopies);
            }
            let kept_ids = storage.copy_images(&version, &entries)?;
            released_ids.retain(|id| !kept_ids.contains(id));
            let byte_count = (entries.iter())
                .map(|(_, (_, image))| u64::from(image.length))
                .sum();
            remaining_bytes = remaining_bytes.saturating_sub(byte_count);
            if let Some(pace) = &mut self.pace {
                pace.exclude_copies(byte_count);
            }
            self.pace_bytes(Work::Compaction(version.state.database), byte_count)?;
        }
        // Its descriptors would defer the freeing of every file's blocks to one moment.
        drop(version);
        // The free space now accounts for the copies.
        drop(reservation);
        if !released_ids.is_empty() {
            for file in storage.release_files(&released_ids)? {
                self.retire_file(file)?;
            }
        }
        Ok(released_ids.len())
    }

    /// Keeps a released file for reuse, or deletes it.
    fn retire_file(&mut self, file: Arc<ImageFile>) -> Result<(), Interruption> {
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
    fn free_unused_space(&mut self) -> Result<(), Interruption> {
        if self.can_defer {
            return Ok(());
        }
        let storage = self.storage.clone();
        std::iter::from_fn(|| storage.appender.lock().spare_files.pop())
            .try_for_each(|file| self.delete_file(file))?;
        self.free_in_steps(|| storage.appender.lock().shrink_active_file())
    }

    /// Frees the blocks of `file` in paced steps. Its last close would free them all at once.
    fn delete_file(&mut self, file: ImageFile) -> Result<(), Interruption> {
        file.delete()?;
        self.free_in_steps(|| file.shrink_towards(0))
    }

    /// Calls `free_step` until nothing remains.
    fn free_in_steps(
        &mut self,
        free_step: impl Fn() -> StorageResult<Truncation>,
    ) -> Result<(), Interruption> {
        while let step = free_step()?
            && step.remaining_bytes > 0
        {
            let work = match self.is_low_on_space() {
                true => Work::Deletion,
                false => Work::Reclamation,
            };
            self.pace_bytes(work, step.freed_bytes)?;
        }
        Ok(())
    }

    fn continue_scrub(&mut self) -> Result<(), Interruption> {
        if self.scrub_cursor.is_none() {
            self.scrubbed_report_count = self.storage.unlisted_image_count.load(Ordering::Relaxed);
        }
        if self.scrub_cursor.is_some()
            || self.scrubbed_report_count > 0
            || self.scrub_end_time.elapsed() >= self.storage.config.scrub_interval
        {
            let work = Work::Scrub(Some(self.storage.get_version().state.database));
            self.pace_bytes(work, (SCRUB_STEP_IMAGES * PAGE_SIZE) as u64)?;
            self.scrub_cursor = (self.storage).scrub_images(self.scrub_cursor, SCRUB_STEP_IMAGES);
            self.scrub_end_time = Instant::now();
            if self.scrub_cursor.is_none() {
                (self.storage.unlisted_image_count)
                    .fetch_sub(self.scrubbed_report_count, Ordering::Relaxed);
            }
        }
        Ok(())
    }
}
