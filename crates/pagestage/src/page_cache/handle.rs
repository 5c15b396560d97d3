//! One process's reads, fills and writes. None of them can fail: an error is a miss (L1).

use std::io;
use std::num::NonZeroU64;
use std::ops::{Deref, Range};
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::{Duration, Instant};

use arrayvec::ArrayVec;
use pagestage_fault::{Mutation, check_io, hit, is_mutated};
use pagestage_proto::{Page, PageHash, hash_page};
use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};

use super::admission::{Admission, Origin};
use super::files::OpenFiles;
use super::index::{
    CHUNK_PAGES, ChunkKey, EMPTY_WORD, STALE_WORD, Slot, get_page_bit, has_hash, split_into_chunks,
};
use super::update::ChunkWords;
use super::{Fill, ForkId, PageCache};
use crate::staging::file::{OpenMode, read_vectored_at, write_vectored_at};
use crate::staging::segment::{MAX_RUN_BLOCKS, Run};
use crate::statistics::Statistic;

type ChunkPages<'a> = ArrayVec<&'a Page, { CHUNK_PAGES as usize }>;

/// Fills with less than this time per page between them go through the queue. Writing a page that
/// is new to the file takes 2 to 15 microseconds.
const MAX_QUEUED_INTERVAL: Duration = Duration::from_micros(500);

/// The kernel's read-ahead serves longer prefetches, which are parts of a scan.
const MAX_ADVISED_BLOCKS: usize = 3;

pub(crate) struct CacheHandle {
    pub(super) cache: PageCache,
    slot_index: usize,
    files: Mutex<OpenFiles>,
    pub(super) last_fill_time: Mutex<Option<Instant>>,
    /// Its reads say nothing about the pages that queries need (L7).
    pub is_maintenance: AtomicBool,
}

/// An announced write. Dropping it leaves its pages invalidated.
#[must_use]
pub(crate) struct PendingWrite<'a> {
    handle: &'a CacheHandle,
    fill: Option<Fill>,
}

impl PendingWrite<'_> {
    /// Caches `pages`. Every read of the source that begins from now on must return them.
    pub fn complete(self, pages: &[&Page]) {
        hit("manager.page_cache.write_logged");
        if let Some(fill) = &self.fill {
            self.handle.store_pages(fill, pages, Origin::Write);
        }
    }
}

impl Drop for PendingWrite<'_> {
    fn drop(&mut self) {
        (self.handle.cache.versions).end_write(self.handle.slot_index);
    }
}

/// Extends `span` to cover `block`, which follows it.
fn extend_span(span: &mut Option<Range<u32>>, block: u32) {
    span.get_or_insert(block..block).end = block + 1;
}

impl CacheHandle {
    /// `slot_index` is the caller's slot in the process table.
    pub fn new(cache: &PageCache, slot_index: usize, max_open_files: usize) -> Self {
        Self {
            cache: cache.clone(),
            slot_index,
            files: Mutex::new(OpenFiles::new(max_open_files)),
            last_fill_time: Mutex::default(),
            is_maintenance: AtomicBool::new(false),
        }
    }

    /// Reads the cached pages from `first_block`, and returns the blocks from the first miss to the
    /// last. The caller reads those from the source.
    #[inline]
    pub fn read_pages(
        &self,
        fork: ForkId,
        first_block: u32,
        pages: &mut [&mut Page],
    ) -> Option<Range<u32>> {
        let blocks = first_block..first_block + pages.len() as u32;
        if !self.cache.is_enabled_for(fork.relation) {
            return Some(blocks);
        }
        let mut missing = None;
        for run in self.cache.split_blocks(fork.fork, blocks, MAX_RUN_BLOCKS) {
            self.read_cached_pages(
                fork,
                &run,
                &mut pages[run.get_indexes(first_block)],
                &mut missing,
                self.cache.queue.has_writer(),
            );
        }
        let miss_count = missing.as_ref().map_or(0, Range::len);
        self.add_statistic(Statistic::PageCacheHits, pages.len() - miss_count);
        self.add_statistic(Statistic::PageCacheMisses, miss_count);
        missing
    }

    /// Starts to load cached `blocks` from the disk, and returns those from the first that the
    /// cache lacks to the last.
    pub fn prefetch_pages(&self, fork: ForkId, blocks: Range<u32>) -> Option<Range<u32>> {
        if !self.cache.is_enabled_for(fork.relation) {
            return Some(blocks);
        }
        let mut missing = None;
        for (key, blocks) in split_into_chunks(fork, blocks.clone()) {
            let cached_mask = (self.cache.index.find_chunk(key))
                .map_or(0, |slot| slot.select_pages(blocks.clone(), has_hash));
            blocks
                .filter(|block| cached_mask & get_page_bit(*block) == 0)
                .for_each(|block| extend_span(&mut missing, block));
        }
        if missing.is_none() && blocks.len() <= MAX_ADVISED_BLOCKS {
            let mut files = self.files.lock();
            for run in self.split_blocks(fork, blocks) {
                if let Ok(file) = files.get_file(&self.cache, fork, &run, OpenMode::Existing) {
                    let length = NonZeroU64::new(run.count_bytes());
                    let _ = fadvise(&file, run.file_offset, length, Advice::WillNeed);
                }
            }
        }
        missing
    }

    /// Caches `pages`, which the caller has read since [`PageCache::begin_fill`], unless a write or
    /// an invalidation has overlapped that read.
    pub fn complete_fill(&self, fill: &Fill, pages: &[impl Deref<Target = Page>]) {
        hit("manager.page_cache.fill_fetched");
        let origin = match self.is_maintenance.load(Relaxed) {
            true => Origin::Maintenance,
            false => Origin::Miss,
        };
        self.store_pages(fill, pages, origin);
    }

    /// Precedes a change of `blocks` in their source. A handle has one write at a time.
    pub fn begin_write(&self, fork: ForkId, blocks: Range<u32>) -> PendingWrite<'_> {
        let (cache, mut fill) = (&self.cache, None);
        if cache.is_enabled_for(fork.relation) && !is_mutated(Mutation::SkipWriteInvalidation) {
            fill = (cache.versions).begin_write(self.slot_index, fork, blocks.clone());
            cache.erase_hashes(fork, blocks);
            hit("manager.page_cache.write_invalidated");
        }
        PendingWrite { handle: self, fill }
    }

    pub(super) fn close_unlinked_files(&self) {
        self.files.lock().close_unlinked_files(&self.cache);
    }

    /// Reads the cached pages of `run` with one system call, and adds the others to `missing`.
    /// With `may_be_queued`, an image that does not match is read again after its queued write.
    #[inline]
    fn read_cached_pages(
        &self,
        fork: ForkId,
        run: &Run,
        pages: &mut [&mut Page],
        missing: &mut Option<Range<u32>>,
        may_be_queued: bool,
    ) {
        let previously_missing = missing.clone();
        let mut words = ArrayVec::<u64, MAX_RUN_BLOCKS>::new();
        let mut slots = ArrayVec::<_, { MAX_RUN_BLOCKS / CHUNK_PAGES as usize + 1 }>::new();
        let mut stored_blocks = None;
        for (key, blocks) in split_into_chunks(fork, run.blocks.clone()) {
            let slot = self.cache.index.find_chunk(key);
            for block in blocks {
                let word = slot.map_or(EMPTY_WORD, |slot| slot.get_word(block).load(SeqCst));
                if has_hash(word) && word != key.encode_hash(PageHash::ZERO_PAGE) {
                    extend_span(&mut stored_blocks, block);
                }
                words.push(word);
            }
            slots.push(slot);
        }
        let is_read = stored_blocks.is_some_and(|blocks| {
            let mut stored = run.clone().skip_blocks(blocks.start - run.blocks.start);
            stored.blocks.end = blocks.end;
            let pages = &mut pages[stored.get_indexes(run.blocks.start)];
            self.read_run(fork, &stored, pages).is_ok()
        });
        for ((key, blocks), slot) in split_into_chunks(fork, run.blocks.clone()).zip(slots) {
            let mut hit_mask = 0;
            for block in blocks {
                let index = (block - run.blocks.start) as usize;
                let (word, page) = (words[index], &mut *pages[index]);
                if word == key.encode_hash(PageHash::ZERO_PAGE) {
                    page.fill(0);
                } else if !(has_hash(word) && is_read && key.encode_hash(hash_page(page)) == word) {
                    if let Some(slot) = slot.filter(|_| has_hash(word)) {
                        if may_be_queued {
                            self.cache.queue.wait_for_pages(fork, &run.blocks);
                            *missing = previously_missing;
                            return self.read_cached_pages(fork, run, pages, missing, false);
                        }
                        self.discard_page(slot, block, word);
                    }
                    extend_span(missing, block);
                    continue;
                }
                hit_mask |= get_page_bit(block);
            }
            if let Some(slot) = slot.filter(|_| !self.is_maintenance.load(Relaxed)) {
                slot.mark_protected(hit_mask);
            }
        }
    }

    #[inline]
    fn read_run(&self, fork: ForkId, run: &Run, pages: &mut [&mut Page]) -> io::Result<()> {
        self.access_file(fork, run, OpenMode::Existing, |file| {
            check_io("manager.page_cache.read")?;
            match pages {
                [page] => file.read_exact_at(*page, run.file_offset),
                _ => read_vectored_at(file, pages, run.file_offset),
            }
        })
    }

    /// Lets the next fill replace an image that does not match `word`.
    #[cold]
    fn discard_page(&self, slot: Slot<'_>, block: u32, word: u64) {
        // If the word has changed, a write or an eviction overlapped the read, which is no error.
        if slot.redeem_ticket(block, word, STALE_WORD) {
            self.cache.record_error();
            // The file may have been deleted under the writer or under this process.
            self.cache.announce_unlink();
        }
    }

    /// Like [`Self::complete_fill`], for pages of any origin.
    pub fn store_pages(&self, fill: &Fill, pages: &[impl Deref<Target = Page>], origin: Origin) {
        let (queue, has_writer) = (&self.cache.queue, self.cache.queue.has_writer());
        let is_miss = matches!(origin, Origin::Miss | Origin::Maintenance);
        let is_queued = is_miss && has_writer && self.is_missing_often(pages.len());
        for (key, blocks) in split_into_chunks(fill.fork, fill.blocks.clone()) {
            let admission = self.cache.admit_pages(key, blocks.clone(), origin);
            let pages = &pages[(blocks.start - fill.blocks.start) as usize..][..blocks.len()];
            let pages = ChunkPages::from_iter(pages.iter().map(|page| &**page));
            if admission == Admission::Admitted && is_queued {
                // Behind a full queue, a first miss is not worth a wait for the disk.
                if queue.try_push(self.slot_index, fill, blocks.start, &pages)
                    || !self.cache.record_miss(key.fork, blocks.clone())
                {
                    continue;
                }
            }
            if admission != Admission::Refused {
                let write_run = |run: &Run, pages: &[&Page], ticket| match has_writer {
                    true => {
                        queue.push_images(self.slot_index, fill, run.blocks.start, pages, ticket)
                    }
                    false => self.write_run(fill.fork, run, pages),
                };
                self.store_images(fill, key, blocks, &pages, admission, write_run);
            }
        }
    }

    /// Records a fill, and returns whether the previous one was so recent that indexing the pages in
    /// this process would slow it noticeably.
    fn is_missing_often(&self, page_count: usize) -> bool {
        let now = Instant::now();
        let previous_time = self.last_fill_time.lock().replace(now);
        previous_time.is_some_and(|time| now - time < MAX_QUEUED_INTERVAL * page_count as u32)
    }

    /// `pages` are in one chunk of `fill`.
    pub(super) fn store_queued_pages(&self, fill: &Fill, first_block: u32, pages: &[Page]) {
        let blocks = first_block..first_block + pages.len() as u32;
        for (key, blocks) in split_into_chunks(fill.fork, blocks) {
            // The pages ahead of these in the queue may have reached the limit.
            let admission = self
                .cache
                .admit_pages(key, blocks.clone(), Origin::Background);
            if admission != Admission::Refused {
                let pages = ChunkPages::from_iter(pages);
                let write_run =
                    |run: &Run, pages: &[&Page], _| self.write_run(fill.fork, run, pages);
                self.store_images(fill, key, blocks, &pages, admission, write_run);
            }
        }
    }

    /// `pages` are in one chunk, and entered the index with `ticket` when they were queued.
    pub(super) fn write_queued_images(
        &self,
        fork: ForkId,
        first_block: u32,
        pages: &[Page],
        ticket: u64,
    ) {
        let (cache, pages) = (&self.cache, ChunkPages::from_iter(pages));
        for (key, blocks) in split_into_chunks(fork, first_block..first_block + pages.len() as u32)
        {
            // Entries are not written in order, so the file may have a newer image already.
            let mask = cache.index.find_chunk(key).map_or(0, |slot| {
                let is_current = |block: &u32| {
                    let word = slot.get_word(*block).load(SeqCst);
                    let page = pages[(block - first_block) as usize];
                    word == ticket || word == key.encode_hash(hash_page(page))
                };
                (blocks.clone().filter(is_current))
                    .fold(0, |mask, block| mask | get_page_bit(block))
            });
            let mut runs = (key.iter_runs(mask)).flat_map(|run| self.split_blocks(fork, run));
            let write_run =
                |run: Run| self.write_run(fork, &run, &pages[run.get_indexes(first_block)]);
            if runs.try_for_each(write_run).is_err() {
                cache.record_error();
            }
            let resident_mask = (cache.index.find_chunk(key))
                .map(|slot| slot.select_pages(blocks, |word| word != EMPTY_WORD));
            cache.restore_residency(key, mask & !resident_mask.unwrap_or(0));
            // The search that followed a drop may have preceded the creation of the file.
            if mask != 0 && resident_mask.is_none() {
                cache.record_drop();
            }
        }
    }

    fn store_images(
        &self,
        fill: &Fill,
        key: ChunkKey,
        blocks: Range<u32>,
        pages: &[&Page],
        admission: Admission,
        write_run: impl Fn(&Run, &[&Page], u64) -> io::Result<()>,
    ) {
        let (mut words, first_block) = (ChunkWords::default(), blocks.start);
        for (block, page) in blocks.clone().zip(pages) {
            words[(block % CHUNK_PAGES) as usize] = key.encode_hash(hash_page(*page));
        }
        let write_images = |mask, ticket| {
            let mut runs = (key.iter_runs(mask)).flat_map(|run| self.split_blocks(key.fork, run));
            runs.try_for_each(|run| write_run(&run, &pages[run.get_indexes(first_block)], ticket))
        };
        let stored_mask = (self.cache).store_chunk(fill, key, blocks, &words, write_images);
        if admission == Admission::Protected
            && let Some(slot) = self.cache.index.find_chunk(key)
        {
            slot.mark_protected(stored_mask);
        }
        self.add_statistic(
            Statistic::PageCacheWrites,
            stored_mask.count_ones() as usize,
        );
    }

    fn write_run(&self, fork: ForkId, run: &Run, pages: &[&Page]) -> io::Result<()> {
        self.access_file(fork, run, OpenMode::Create, |file| {
            check_io("manager.page_cache.write")?;
            write_vectored_at(file, pages, run.file_offset)
        })
    }

    #[inline]
    fn access_file(
        &self,
        fork: ForkId,
        run: &Run,
        mode: OpenMode,
        access: impl FnOnce(&std::fs::File) -> io::Result<()>,
    ) -> io::Result<()> {
        let file = self.files.lock().get_file(&self.cache, fork, run, mode)?;
        access(&file)
    }

    #[inline]
    fn split_blocks(&self, fork: ForkId, blocks: Range<u32>) -> impl Iterator<Item = Run> {
        self.cache.split_blocks(fork.fork, blocks, usize::MAX)
    }

    #[inline]
    fn add_statistic(&self, statistic: Statistic, amount: usize) {
        if amount > 0 {
            (self.cache.statistics).add_for_slot(self.slot_index, statistic, amount);
        }
    }
}
