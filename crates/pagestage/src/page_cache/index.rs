//! The index of cached pages: a set-associative table of chunks, with one word for each page.
//!
//! Any process inserts a chunk with one compare-and-swap, and only the reclaimer frees one. Two
//! racing insertions can give a key two slots, so an invalidation visits every match.

use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64};

use pagestage_proto::{Fork, Generation, PageHash, RelationId, RelationNumber};
use pagestage_shmem::{CacheAligned, Layout, Region, Shared, shared_struct};

use super::{ForkId, Usage, mix_bits};

/// Larger chunks take less memory for contiguous pages, and more for scattered ones.
pub(super) const CHUNK_PAGES: u32 = PageMask::BITS;
const WAY_COUNT: usize = 16;

/// A full cache needs only one slot in this many if its chunks are full. The others serve
/// scattered hot pages.
const SLOT_SURPLUS_FACTOR: u64 = 6;

/// Slots whose tags fill one page of memory.
const REGION_SLOTS: usize = 512;

const FREE_TAG: u64 = 0;
/// The reclaimer is clearing the slot.
const FREEING_TAG: u64 = 1;

/// The page occupies no disk space.
pub(super) const EMPTY_WORD: u64 = 0;
/// The page may occupy disk space, and is a miss. So is a page with a ticket, which is any greater
/// word without [`HASH_FLAG`].
pub(super) const STALE_WORD: u64 = 1;
/// The other bits are a salted hash of the page's latest write.
const HASH_FLAG: u64 = 1 << 63;

#[inline]
pub(super) fn has_hash(word: u64) -> bool {
    word & HASH_FLAG != 0
}

/// Bit `i` stands for the page with index `i` in its chunk.
pub(super) type PageMask = u8;

/// Returns the bit of `block`.
#[inline]
pub(super) fn get_page_bit(block: u32) -> PageMask {
    1 << (block % CHUNK_PAGES)
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct ChunkKey {
    pub fork: ForkId,
    number: u32,
    fork_hash: u64,
}

impl ChunkKey {
    #[inline]
    fn new(fork: ForkId, number: u32) -> Self {
        Self {
            fork,
            number,
            fork_hash: fork.compute_hash(),
        }
    }

    #[inline]
    fn get_tag(self) -> u64 {
        (self.fork_hash.wrapping_add(self.number.into())).max(FREEING_TAG + 1)
    }

    /// The salt keeps a slow reader from accepting the word of the slot's next key.
    #[inline]
    pub fn encode_hash(self, hash: PageHash) -> u64 {
        (hash.0 ^ self.get_tag()) | HASH_FLAG
    }

    pub fn get_first_block(self) -> u32 {
        self.number * CHUNK_PAGES
    }

    /// Returns the runs of consecutive blocks in `mask`.
    pub fn iter_runs(self, mut mask: PageMask) -> impl Iterator<Item = Range<u32>> {
        std::iter::from_fn(move || {
            let start = (mask != 0).then(|| mask.trailing_zeros())?;
            let length = (mask >> start).trailing_ones();
            mask &= !(PageMask::MAX >> (CHUNK_PAGES - length) << start);
            let first_block = self.get_first_block() + start;
            Some(first_block..first_block + length)
        })
    }
}

/// Splits `blocks` at chunk boundaries.
#[inline]
pub(super) fn split_into_chunks(
    fork: ForkId,
    mut blocks: Range<u32>,
) -> impl Iterator<Item = (ChunkKey, Range<u32>)> {
    std::iter::from_fn(move || {
        let start = blocks.start;
        blocks.start += (blocks.len() as u32).min(CHUNK_PAGES - start % CHUNK_PAGES);
        let key = ChunkKey::new(fork, start / CHUNK_PAGES);
        (blocks.start > start).then_some((key, start..blocks.start))
    })
}

shared_struct! {
    struct Chunk {
        /// The key, for the reclaimer. It counts only if it yields the slot's tag.
        relation_number: AtomicU64,
        generation: AtomicU64,
        number: AtomicU32,
        fork: AtomicU8,
        /// Pages that were stored or read since the reclaimer last aged them.
        referenced: AtomicU8,
        /// Pages that were read twice, or adopted. A scan does not evict them.
        protected: AtomicU8,
        words: [AtomicU64; CHUNK_PAGES as usize],
    }
}

const _: () = assert!(size_of::<Chunk>() == 88);

#[derive(Clone)]
pub(super) struct ChunkIndex {
    /// The ways of a set are adjacent, so a lookup reads two cache lines.
    tags: Shared<[AtomicU64]>,
    /// The sets of a way are adjacent, so a cache that is far from full touches little memory.
    chunks: Shared<[Chunk]>,
    /// Nonzero for each region of tags that was ever used. A sweep leaves the others untouched.
    used_regions: Shared<[AtomicU8]>,
    usage: Shared<CacheAligned<Usage>>,
}

/// A slot that had `expected_tag`. It may have been freed and reused since.
#[derive(Clone, Copy)]
pub(super) struct Slot<'a> {
    tag: &'a AtomicU64,
    expected_tag: u64,
    chunk: &'a Chunk,
    usage: &'a Usage,
}

impl ChunkIndex {
    pub fn plan_layout(
        layout: &mut Layout,
        max_pages: u64,
    ) -> impl FnOnce(&Region, Shared<CacheAligned<Usage>>) -> Self + use<> {
        let slot_count = (max_pages * SLOT_SURPLUS_FACTOR / u64::from(CHUNK_PAGES)) as usize;
        let slot_count = slot_count.max(1).next_multiple_of(WAY_COUNT);
        let (tags, chunks) = (layout.add_slice(slot_count), layout.add_slice(slot_count));
        let used_regions = layout.add_slice(slot_count.div_ceil(REGION_SLOTS));
        move |region, usage| Self {
            used_regions: region.view(used_regions),
            tags: region.view(tags),
            chunks: region.view(chunks),
            usage,
        }
    }

    pub fn count_slots(&self) -> usize {
        self.tags.len()
    }

    /// Returns whether the table is so full that insertions begin to find their set full.
    pub fn is_crowded(&self) -> bool {
        self.usage.chunk_count.load(SeqCst) > (self.count_slots() / 4 * 3) as i64
    }

    /// It stays true while the reclaimer keeps the table just short of crowded.
    pub fn is_nearly_crowded(&self) -> bool {
        self.usage.chunk_count.load(SeqCst) > (self.count_slots() / 16 * 11) as i64
    }

    #[inline]
    pub fn find_chunk(&self, key: ChunkKey) -> Option<Slot<'_>> {
        self.iter_matches(key).next()
    }

    /// Returns `None` if the key's set is full.
    pub fn find_or_insert_chunk(&self, key: ChunkKey) -> Option<Slot<'_>> {
        let tag = key.get_tag();
        let claim_slot = |index: &usize| {
            if self.tags[*index].load(SeqCst) == FREE_TAG
                && (self.tags[*index].compare_exchange(FREE_TAG, tag, SeqCst, SeqCst)).is_ok()
            {
                self.usage.chunk_count.fetch_add(1, SeqCst);
            }
            self.tags[*index].load(SeqCst) == tag
        };
        let insert_chunk = || {
            let mut set = self.get_set(key);
            self.used_regions[set.start / REGION_SLOTS].store(1, Relaxed);
            Some(self.get_slot(set.find(claim_slot)?, tag))
        };
        let slot = self.find_chunk(key).or_else(insert_chunk)?;
        // Also for an existing chunk: the process that inserted it may have been killed here.
        if slot.load_key() != Some(key) {
            slot.store_key(key);
        }
        Some(slot)
    }

    /// Replaces the hashes and the tickets of `blocks`.
    pub fn invalidate_pages(&self, key: ChunkKey, blocks: Range<u32>) {
        for slot in self.iter_matches(key) {
            for block in blocks.clone() {
                let invalidate = |word| (word > STALE_WORD).then_some(STALE_WORD);
                let _ = slot
                    .get_word(block)
                    .fetch_update(SeqCst, SeqCst, invalidate);
            }
        }
    }

    pub fn get_used_slot(&self, index: usize) -> Option<Slot<'_>> {
        let tag = self
            .is_in_used_region(index)
            .then(|| self.tags[index].load(SeqCst))?;
        (tag != FREE_TAG).then(|| self.get_slot(index, tag))
    }

    pub fn iter_used_slots(&self) -> impl Iterator<Item = Slot<'_>> {
        let region_starts = (0..self.count_slots()).step_by(REGION_SLOTS);
        (region_starts.filter(|start| self.is_in_used_region(*start)))
            .flat_map(|start| start..self.count_slots().min(start + REGION_SLOTS))
            .filter_map(|index| self.get_used_slot(index))
    }

    fn is_in_used_region(&self, index: usize) -> bool {
        self.used_regions[index / REGION_SLOTS].load(Relaxed) != 0
    }

    #[inline]
    fn iter_matches(&self, key: ChunkKey) -> impl Iterator<Item = Slot<'_>> {
        let tag = key.get_tag();
        (self.get_set(key))
            .filter(move |index| self.tags[*index].load(SeqCst) == tag)
            .map(move |index| self.get_slot(index, tag))
    }

    /// Consecutive chunks have consecutive sets, which spreads a large fork evenly.
    #[inline]
    fn get_set(&self, key: ChunkKey) -> Range<usize> {
        let position = (mix_bits(key.fork_hash) >> 33) as u32 + key.number;
        let set_index = (position % (self.count_slots() / WAY_COUNT) as u32) as usize;
        set_index * WAY_COUNT..(set_index + 1) * WAY_COUNT
    }

    #[inline]
    fn get_slot(&self, index: usize, expected_tag: u64) -> Slot<'_> {
        let set_count = self.count_slots() / WAY_COUNT;
        Slot {
            tag: &self.tags[index],
            expected_tag,
            chunk: &self.chunks[index % WAY_COUNT * set_count + index / WAY_COUNT],
            usage: &self.usage,
        }
    }
}

impl<'a> Slot<'a> {
    #[inline]
    pub fn get_word(self, block: u32) -> &'a AtomicU64 {
        &self.chunk.words[(block % CHUNK_PAGES) as usize]
    }

    /// Returns whether an invalidation of the key still finds this slot.
    pub fn has_tag(self) -> bool {
        self.tag.load(SeqCst) == self.expected_tag
    }

    pub fn load_key(self) -> Option<ChunkKey> {
        let relation = RelationId {
            number: RelationNumber(self.chunk.relation_number.load(SeqCst)),
            generation: Generation(self.chunk.generation.load(SeqCst)),
        };
        let fork = Fork(self.chunk.fork.load(SeqCst));
        let key = ChunkKey::new(ForkId { relation, fork }, self.chunk.number.load(SeqCst));
        (key.get_tag() == self.expected_tag).then_some(key)
    }

    fn store_key(self, key: ChunkKey) {
        let ForkId { relation, fork } = key.fork;
        self.chunk.relation_number.store(relation.number.0, SeqCst);
        self.chunk.generation.store(relation.generation.0, SeqCst);
        self.chunk.fork.store(fork.0, SeqCst);
        self.chunk.number.store(key.number, SeqCst);
    }

    /// Returns the pages of `blocks` whose word satisfies `is_selected`.
    pub fn select_pages(self, blocks: Range<u32>, is_selected: impl Fn(u64) -> bool) -> PageMask {
        blocks
            .filter(|block| is_selected(self.get_word(*block).load(SeqCst)))
            .fold(0, |mask, block| mask | get_page_bit(block))
    }

    /// Stores `word` for the pages in `mask`, and returns those that were empty.
    pub fn replace_words(self, mask: PageMask, word: u64) -> PageMask {
        let empty_mask = (0..CHUNK_PAGES)
            .filter(|index| mask & get_page_bit(*index) != 0)
            .filter(|index| self.get_word(*index).swap(word, SeqCst) == EMPTY_WORD)
            .fold(0, |mask, index| mask | get_page_bit(index));
        let added_count = match word {
            EMPTY_WORD => -i64::from((mask & !empty_mask).count_ones()),
            _ => empty_mask.count_ones().into(),
        };
        if added_count != 0 {
            self.usage.resident_pages.fetch_add(added_count, SeqCst);
        }
        empty_mask
    }

    /// Replaces `ticket` with `word`, and returns whether the ticket was still in place.
    pub fn redeem_ticket(self, block: u32, ticket: u64, word: u64) -> bool {
        let result = (self.get_word(block)).compare_exchange(ticket, word, SeqCst, SeqCst);
        if result.is_ok() && word == EMPTY_WORD {
            self.usage.resident_pages.fetch_sub(1, SeqCst);
        }
        result.is_ok()
    }

    /// It writes nothing if the marks are set, so the hits of a hot page share its cache line.
    #[inline]
    pub fn mark_referenced(self, mask: PageMask) {
        if self.chunk.referenced.load(Relaxed) & mask != mask {
            self.chunk.referenced.fetch_or(mask, Relaxed);
        }
    }

    #[inline]
    pub fn mark_protected(self, mask: PageMask) {
        self.mark_referenced(mask);
        if self.get_protected() & mask != mask {
            let added_mask = mask & !self.chunk.protected.fetch_or(mask, Relaxed);
            (self.usage.protected_pages).fetch_add(added_mask.count_ones().into(), Relaxed);
        }
    }

    #[inline]
    pub fn get_protected(self) -> PageMask {
        self.chunk.protected.load(Relaxed)
    }

    pub fn clear_protected(self, mask: PageMask) {
        let removed_mask = mask & self.chunk.protected.fetch_and(!mask, Relaxed);
        (self.usage.protected_pages).fetch_sub(removed_mask.count_ones().into(), Relaxed);
    }

    /// Clears the reference marks in `mask`, and returns the pages of `mask` that had none.
    pub fn age_pages(self, mask: PageMask) -> PageMask {
        mask & !self.chunk.referenced.fetch_and(!mask, Relaxed)
    }

    /// Frees the slot, and returns the pages that may still occupy disk space.
    pub fn free_chunk(self) -> PageMask {
        // The tag changes first. A fill whose ticket the clearing misses then fails `has_tag`, and
        // leaves no hash in a slot that invalidations cannot find.
        self.tag.store(FREEING_TAG, SeqCst);
        let empty_mask = self.replace_words(PageMask::MAX, EMPTY_WORD);
        self.clear_protected(PageMask::MAX);
        self.tag.store(FREE_TAG, SeqCst);
        self.usage.chunk_count.fetch_sub(1, SeqCst);
        !empty_mask
    }
}
