//! One process's reads, fills and writes. None of them can fail: an error is a miss (L1).

use std::io;
use std::num::NonZeroU64;
use std::ops::{Deref, Range};
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::SeqCst;

use arrayvec::ArrayVec;
use pagestage_fault::{Mutation, check_io, hit, is_mutated};
use pagestage_proto::{Page, PageHash, hash_page};
use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};
use rustix::io::Errno;

use super::admission::{Admission, Origin};
use super::files::OpenFiles;
use super::index::{
    CHUNK_PAGES, ChunkKey, EMPTY_WORD, PageMask, STALE_WORD, Slot, get_page_bit, has_hash,
    split_into_chunks,
};
use super::{Fill, ForkId, PageCache};
use crate::staging::file::{OpenMode, read_vectored_at, write_vectored_at};
use crate::staging::segment::Run;
use crate::statistics::Statistic;

/// A word for each page of a chunk, by index in the chunk.
pub(super) type ChunkWords = [u64; CHUNK_PAGES as usize];

/// The kernel's read-ahead serves longer prefetches, which are parts of a scan.
const MAX_ADVISED_BLOCKS: usize = 3;

pub(crate) struct CacheHandle {
    cache: PageCache,
    slot_index: usize,
    files: Mutex<OpenFiles>,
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
        for (key, blocks) in split_into_chunks(fork, blocks) {
            let pages = &mut pages[(blocks.start - first_block) as usize..][..blocks.len()];
            let hit_mask = (self.cache.index.find_chunk(key))
                .map_or(0, |slot| self.read_chunk(slot, key, blocks.clone(), pages));
            blocks
                .filter(|block| hit_mask & get_page_bit(*block) == 0)
                .for_each(|block| extend_span(&mut missing, block));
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
                    let _ = fadvise(file, run.file_offset, length, Advice::WillNeed);
                }
            }
        }
        missing
    }

    /// Caches `pages`, which the caller has read since [`PageCache::begin_fill`], unless a write or
    /// an invalidation has overlapped that read.
    pub fn complete_fill(&self, fill: &Fill, pages: &[impl Deref<Target = Page>]) {
        hit("manager.page_cache.fill_fetched");
        self.store_pages(fill, pages, Origin::Miss);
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

    /// Frees a descriptor for another use, and returns whether it could.
    pub fn close_oldest_file(&self) -> bool {
        (self.files.try_lock()).is_some_and(|mut files| files.close_oldest_file())
    }

    /// Returns the pages that matched their hashes.
    #[inline]
    fn read_chunk(
        &self,
        slot: Slot<'_>,
        key: ChunkKey,
        blocks: Range<u32>,
        pages: &mut [&mut Page],
    ) -> PageMask {
        let zero_word = key.encode_hash(PageHash::ZERO_PAGE);
        let mut words = ArrayVec::<u64, { CHUNK_PAGES as usize }>::new();
        let (mut hit_mask, mut stored_mask) = (0, 0);
        for (block, page) in blocks.clone().zip(pages.iter_mut()) {
            let word = slot.get_word(block).load(SeqCst);
            if word == zero_word {
                page.fill(0);
                hit_mask |= get_page_bit(block);
            } else if has_hash(word) {
                stored_mask |= get_page_bit(block);
            }
            words.push(word);
        }
        for run in (key.iter_runs(stored_mask)).flat_map(|run| self.split_blocks(key.fork, run)) {
            let indexes = run.get_indexes(blocks.start);
            let is_read = self
                .read_run(key.fork, &run, &mut pages[indexes.clone()])
                .is_ok();
            for (block, index) in run.blocks.zip(indexes) {
                if is_read && key.encode_hash(hash_page(pages[index])) == words[index] {
                    hit_mask |= get_page_bit(block);
                } else {
                    self.discard_page(slot, block, words[index]);
                }
            }
        }
        slot.mark_protected(hit_mask);
        hit_mask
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

    fn store_pages(&self, fill: &Fill, pages: &[impl Deref<Target = Page>], origin: Origin) {
        for (key, blocks) in split_into_chunks(fill.fork, fill.blocks.clone()) {
            let admission = self.cache.admit_pages(key, blocks.clone(), origin);
            if admission == Admission::Refused {
                continue;
            }
            let get_page = |block: u32| &*pages[(block - fill.blocks.start) as usize];
            let mut words = ChunkWords::default();
            for block in blocks.clone() {
                words[(block % CHUNK_PAGES) as usize] = key.encode_hash(hash_page(get_page(block)));
            }
            let write_images = |mask| {
                let mut runs = key
                    .iter_runs(mask)
                    .flat_map(|run| self.split_blocks(key.fork, run));
                runs.try_for_each(|run| {
                    let pages: ArrayVec<&Page, { CHUNK_PAGES as usize }> =
                        run.blocks.clone().map(get_page).collect();
                    self.write_run(key.fork, &run, &pages)
                })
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
        let mut files = self.files.lock();
        loop {
            let error = match files.get_file(&self.cache, fork, run, mode) {
                Ok(file) => return access(file),
                Err(error) => error,
            };
            if Errno::from_io_error(&error) != Some(Errno::MFILE) || !files.close_oldest_file() {
                return Err(error);
            }
        }
    }

    #[inline]
    fn split_blocks(&self, fork: ForkId, blocks: Range<u32>) -> impl Iterator<Item = Run> {
        (self.cache.segments).split_blocks(fork.fork, blocks, usize::MAX)
    }

    #[inline]
    fn add_statistic(&self, statistic: Statistic, amount: usize) {
        if amount > 0 {
            (self.cache.statistics).add_for_slot(self.slot_index, statistic, amount);
        }
    }
}

impl PageCache {
    /// Step 3 of the protocol: sets the words of `blocks`, if `fill` is still current. `write_images`
    /// puts the pages of its mask in the file. Returns the pages whose words were set.
    pub(super) fn store_chunk(
        &self,
        fill: &Fill,
        key: ChunkKey,
        blocks: Range<u32>,
        words: &ChunkWords,
        write_images: impl FnOnce(PageMask) -> io::Result<()>,
    ) -> PageMask {
        // Not needed for safety: it keeps a void fill from displacing the hash of a newer write.
        if !self.versions.is_current(fill) {
            return 0;
        }
        let Some(slot) = self.index.find_or_insert_chunk(key) else {
            return 0;
        };
        let get_new_word = |block: u32| words[(block % CHUNK_PAGES) as usize];
        let select_blocks = |is_selected: &dyn Fn(u32) -> bool| {
            let selected = blocks.clone().filter(|block| is_selected(*block));
            selected.fold(0, |mask, block| mask | get_page_bit(block))
        };
        let mask = select_blocks(&|block| slot.get_word(block).load(SeqCst) != get_new_word(block));
        let ticket = self.usage.last_ticket.fetch_add(1, SeqCst) + STALE_WORD + 1;
        slot.mark_referenced(mask);
        let empty_mask = slot.replace_words(mask, ticket);
        hit("manager.page_cache.ticket_stored");
        if !slot.has_tag() || !self.versions.is_current(fill) {
            for block in key.iter_runs(mask).flatten() {
                let was_empty = empty_mask & get_page_bit(block) != 0;
                slot.redeem_ticket(
                    block,
                    ticket,
                    if was_empty { EMPTY_WORD } else { STALE_WORD },
                );
            }
            return 0;
        }
        hit("manager.page_cache.fill_checked");
        let zero_word = key.encode_hash(PageHash::ZERO_PAGE);
        let image_mask = mask & select_blocks(&|block| get_new_word(block) != zero_word);
        let is_written = write_images(image_mask).is_ok();
        hit("manager.page_cache.file_written");
        if !is_written {
            self.record_error();
        }
        let stored_mask = select_blocks(&|block| {
            let word = if is_written {
                get_new_word(block)
            } else {
                STALE_WORD
            };
            slot.redeem_ticket(block, ticket, word) && is_written
        });
        self.restore_residency(key, image_mask & !stored_mask);
        stored_mask
    }

    /// Accounts for images that were written after the reclaimer had evicted their tickets.
    fn restore_residency(&self, key: ChunkKey, mask: PageMask) {
        if mask != 0
            && let Some(slot) = self.index.find_or_insert_chunk(key)
        {
            let empty_mask = slot.select_pages(0..CHUNK_PAGES, |word| word == EMPTY_WORD);
            slot.replace_words(mask & empty_mask, STALE_WORD);
        }
    }
}
