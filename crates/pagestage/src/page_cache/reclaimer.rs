//! Eviction, and deletion of the files of dropped relations (L5). One thread of a node runs it.
//!
//! Eviction is a clock with two classes. A page is protected at its first hit, or its second miss.
//! The hand evicts only unprotected pages, and ages the protected ones only while they exceed their
//! share, so pages that are written or fetched once cannot displace them.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use pagestage_fault::hit;
use pagestage_proto::{PAGE_SIZE, RelationId};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::{Errno, retry_on_intr};

use super::PageCache;
use super::files::OpenFiles;
use super::index::{CHUNK_PAGES, ChunkKey, EMPTY_WORD, PageMask, Slot};
use crate::staging::file::{OpenMode, get_occupied_bytes};
use crate::statistics::Statistic;

/// Most of the resident pages that stay protected under pressure, in percent.
pub(super) const MAX_PROTECTED_PERCENT: i64 = 75;

/// Bounds of one step, after which the caller can check for a stop and change the limit.
const STEP_PAGES: u32 = 256;
const STEP_SLOTS: usize = 1 << 14;

/// A search for dropped relations runs at least this often, for what a slow fill has added since.
const MAX_SEARCH_INTERVAL: Duration = Duration::from_secs(10);
/// The pause after a search, as a multiple of its duration, unless space is needed.
const SEARCH_PAUSE_FACTOR: u32 = 20;

const MAX_OPEN_FILES: usize = 16;

/// What [`Reclaimer::run_step`] has done.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReclaimStep {
    Idle,
    /// More work may be due at once.
    Progress,
}

pub(crate) struct Reclaimer<'a> {
    cache: &'a PageCache,
    files: OpenFiles,
    hand: usize,
    /// Files of dropped relations and of earlier instances, with the pages that each occupies.
    dropped_files: Vec<(PathBuf, i64)>,
    searched_drop_count: Option<u32>,
    last_search_time: Instant,
    search_duration: Duration,
}

/// Frees a range of `file`. Where the file system cannot, it frees the whole file.
pub(super) fn punch_hole(file: &File, offset: u64, length: u64) {
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    if let Err(Errno::OPNOTSUPP | Errno::NOSPC) =
        retry_on_intr(|| fallocate(file, flags, offset, length))
    {
        let _ = file.set_len(0);
    }
}

fn count_occupied_pages(path: &Path) -> i64 {
    let bytes = fs::metadata(path).map_or(0, |metadata| get_occupied_bytes(&metadata));
    bytes.div_ceil(PAGE_SIZE as u64) as i64
}

impl PageCache {
    /// Names the instance. Call it once, before any process uses the cache.
    pub fn start_instance(&self) {
        // A generator in process memory would repeat itself in the children of one `fork` parent.
        let instance = crate::generate_writer_id().0 as u32;
        self.file_state.instance.store(instance, SeqCst);
    }

    /// Bounds the disk space by `max_bytes`, and by the configured size.
    pub fn set_limit(&self, max_bytes: u64) {
        let limit_pages = self.max_pages.min(max_bytes / PAGE_SIZE as u64);
        self.usage.limit_pages.store(limit_pages as i64, SeqCst);
        self.publish_gauges();
    }
}

impl<'a> Reclaimer<'a> {
    pub fn new(cache: &'a PageCache) -> Self {
        Self {
            cache,
            files: OpenFiles::new(MAX_OPEN_FILES),
            hand: 0,
            dropped_files: Vec::new(),
            searched_drop_count: None,
            last_search_time: Instant::now(),
            search_duration: Duration::ZERO,
        }
    }

    /// Waits until the cache lacks room or `is_woken` holds, for at most `timeout`.
    pub fn wait_for_work(&self, timeout: Duration, is_woken: impl Fn() -> bool) {
        let event = &self.cache.usage.reclaim_needed;
        event.wait_until(timeout, || self.lacks_space() || is_woken());
    }

    /// Does a bounded amount of work.
    ///
    /// `shrink_file(path, is_urgent)` frees a part of a dropped file, and returns whether the file is
    /// empty. Unless the space is needed, it may return `None` to postpone that.
    pub fn run_step(
        &mut self,
        is_live: impl Fn(RelationId) -> bool,
        shrink_file: impl FnOnce(&Path, bool) -> Option<bool>,
    ) -> ReclaimStep {
        let handover_pages = &self.cache.usage.handover_pages;
        let previous_count = handover_pages.load(SeqCst);
        let current_count = match previous_count {
            0 => 0,
            _ => self.cache.count_handover_pages(&is_live),
        };
        // The pages of a dropped predecessor leave before the limit falls, or others would be evicted.
        if current_count < previous_count || self.is_search_due() {
            self.search_dropped_relations(is_live);
        }
        let _ = handover_pages.compare_exchange(previous_count, current_count, SeqCst, SeqCst);
        let is_deleting = self.delete_dropped_file(shrink_file);
        // The space of dropped relations is reused before a live page is evicted.
        let is_evicting =
            self.cache.index.is_crowded() || (self.lacks_space() && self.dropped_files.is_empty());
        if is_evicting {
            self.evict_pages();
        }
        self.cache.publish_gauges();
        match is_deleting || is_evicting {
            true => ReclaimStep::Progress,
            false => ReclaimStep::Idle,
        }
    }

    fn lacks_space(&self) -> bool {
        self.cache.usage.count_used_pages() > self.cache.usage.get_target_pages()
    }

    fn is_search_due(&self) -> bool {
        let elapsed = self.last_search_time.elapsed();
        let has_drop = self.searched_drop_count != Some(self.cache.usage.drop_count.load(SeqCst));
        let pause_factor = if self.lacks_space() {
            1
        } else {
            SEARCH_PAUSE_FACTOR
        };
        elapsed >= self.search_duration * pause_factor
            && (has_drop || elapsed >= MAX_SEARCH_INTERVAL)
    }

    fn search_dropped_relations(&mut self, is_live: impl Fn(RelationId) -> bool) {
        let (cache, start_time) = (self.cache, Instant::now());
        self.searched_drop_count = Some(cache.usage.drop_count.load(SeqCst));
        self.dropped_files.clear();
        if cache.max_pages > 0 {
            // An operator may have deleted a whole directory.
            for directory in &cache.segments.directories {
                let _ = DirBuilder::new().mode(0o700).create(directory);
            }
        }
        // The chunks go first, so that the writer notices a file that the listing has missed.
        for slot in cache.index.iter_used_slots() {
            if slot
                .load_key()
                .is_some_and(|key| !is_live(key.fork.relation))
            {
                slot.free_chunk();
            }
        }
        for (path, relation) in cache.list_files() {
            if !relation.is_some_and(&is_live) {
                let page_count = count_occupied_pages(&path);
                self.dropped_files.push((path, page_count));
            }
        }
        // The smallest is deleted first, so that none waits behind a postponed large one.
        (self.dropped_files).sort_unstable_by_key(|(_, page_count)| -page_count);
        let dropped_pages = self.dropped_files.iter().map(|(_, count)| count).sum();
        cache.usage.dropped_pages.store(dropped_pages, SeqCst);
        // Another program may have deleted a file that a process still writes.
        cache.announce_unlink();
        self.last_search_time = Instant::now();
        self.search_duration = start_time
            .elapsed()
            .min(MAX_SEARCH_INTERVAL / SEARCH_PAUSE_FACTOR);
    }

    /// Returns whether it has freed anything.
    fn delete_dropped_file(
        &mut self,
        shrink_file: impl FnOnce(&Path, bool) -> Option<bool>,
    ) -> bool {
        let is_urgent = self.lacks_space();
        let Some((path, page_count)) = self.dropped_files.last_mut() else {
            return false;
        };
        // An unlink alone would free nothing while an idle process holds a handle.
        let Some(is_empty) = shrink_file(path, is_urgent) else {
            return false;
        };
        let remaining_count = if is_empty {
            0
        } else {
            count_occupied_pages(path)
        };
        let freed_count = std::mem::replace(page_count, remaining_count) - remaining_count;
        if is_empty {
            hit("manager.page_cache.before_unlink");
            if let Err(error) = fs::remove_file(&path)
                && error.kind() != io::ErrorKind::NotFound
            {
                tracing::warn!(path = %path.display(), %error, "cannot delete a cache file");
            }
            self.dropped_files.pop();
            if self.dropped_files.is_empty() {
                self.cache.announce_unlink();
            }
        }
        (self.cache.usage.dropped_pages).fetch_sub(freed_count, SeqCst);
        true
    }

    fn evict_pages(&mut self) {
        let (cache, mut evicted_count) = (self.cache, 0);
        for _ in 0..STEP_SLOTS.min(cache.index.count_slots()) {
            if evicted_count >= STEP_PAGES || !(self.lacks_space() || cache.index.is_crowded()) {
                break;
            }
            self.hand = (self.hand + 1) % cache.index.count_slots();
            if let Some(slot) = cache.index.get_used_slot(self.hand) {
                evicted_count += self.age_chunk(slot).count_ones();
            }
        }
        (cache.statistics).add_for_service(Statistic::PageCacheEvictions, evicted_count.into());
    }

    /// Returns the evicted pages.
    fn age_chunk(&mut self, slot: Slot<'_>) -> PageMask {
        let (usage, protected_mask) = (&self.cache.usage, slot.get_protected());
        let resident_mask = slot.select_pages(0..CHUNK_PAGES, |word| word != EMPTY_WORD);
        let mut evicted_mask = slot.age_pages(!protected_mask) & resident_mask;
        let handover_pages = usage.handover_pages.load(SeqCst);
        if 100 * (usage.protected_pages.load(SeqCst) - handover_pages)
            > MAX_PROTECTED_PERCENT * (usage.resident_pages.load(SeqCst) - handover_pages)
        {
            slot.clear_protected(slot.age_pages(protected_mask));
        }
        // The key is missing only if the chunk's first fill has not got that far, or was killed.
        let key = slot.load_key();
        if evicted_mask == resident_mask {
            evicted_mask = slot.free_chunk();
        } else {
            slot.replace_words(evicted_mask, EMPTY_WORD);
        }
        if let Some(key) = key {
            self.free_disk_space(key, evicted_mask);
        }
        evicted_mask
    }

    /// A fill that overtakes this loses its image, and its next read is a miss.
    fn free_disk_space(&mut self, key: ChunkKey, mask: PageMask) {
        let (cache, fork) = (self.cache, key.fork);
        let runs = (key.iter_runs(mask))
            .flat_map(|blocks| cache.split_blocks(fork.fork, blocks, usize::MAX));
        for run in runs {
            hit("manager.page_cache.page_evicted");
            if let Ok(file) = self.files.get_file(cache, fork, &run, OpenMode::Existing) {
                punch_hole(&file, run.file_offset, run.count_bytes());
            }
        }
    }
}
