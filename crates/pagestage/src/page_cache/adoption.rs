//! Adoption of a committed build's segment files (L4).

use std::fs::{self, OpenOptions};
use std::io;
use std::path::Path;

use pagestage_fault::{check_io, hit};
use pagestage_proto::{PageHash, RelationId};

use super::index::{CHUNK_PAGES, EMPTY_WORD, STALE_WORD, get_page_bit, split_into_chunks};
use super::reclaimer::{MAX_PROTECTED_PERCENT, punch_hole};
use super::update::ChunkWords;
use super::{ForkId, PageCache};
use crate::staging::segment::{Run, convert_to_bytes};
use crate::statistics::Statistic;

/// A build may always take this fraction of the cache, so that a small one needs no count of pages.
const MIN_ADOPTION_DIVISOR: u64 = 32;

impl PageCache {
    /// Returns how many of a build's `page_count` pages can be protected without displacing the
    /// protected pages of live relations (L7).
    pub fn count_adoptable_pages(
        &self,
        page_count: u64,
        is_live: impl Fn(RelationId) -> bool,
    ) -> u64 {
        let capacity = self.get_capacity();
        let min_count = self.count_free_pages().max(capacity / MIN_ADOPTION_DIVISOR);
        if page_count <= min_count {
            return page_count;
        }
        // The reclaimer may not yet have found the relation that the build has replaced.
        let (mut resident_count, mut protected_count) = (0, 0);
        for slot in self.index.iter_used_slots() {
            if slot
                .load_key()
                .is_some_and(|key| is_live(key.fork.relation))
            {
                let resident_mask = slot.select_pages(0..CHUNK_PAGES, |word| word != EMPTY_WORD);
                resident_count += u64::from(resident_mask.count_ones());
                protected_count += u64::from((slot.get_protected() & resident_mask).count_ones());
            }
        }
        let protected_capacity = capacity * MAX_PROTECTED_PERCENT as u64 / 100;
        (min_count.max(capacity.saturating_sub(resident_count)))
            .max(protected_capacity.saturating_sub(protected_count))
            .min(page_count)
    }

    /// Moves the file at `source` into the cache, and keeps the blocks of `segment`, which begins
    /// with the file. After an error, the file is still at `source`.
    ///
    /// `get_hash` returns a block's hash, or `None` if the block may have changed since the commit.
    /// It is the read of a fill, so a write that overlaps the adoption prevails.
    pub fn adopt_segment(
        &self,
        fork: ForkId,
        segment: &Run,
        source: &Path,
        get_hash: impl Fn(u32) -> Option<PageHash>,
    ) -> io::Result<()> {
        check_io("manager.page_cache.adopt")?;
        let file = OpenOptions::new().write(true).open(source)?;
        // Frees the surplus of the last grant.
        file.set_len(segment.count_bytes())?;
        // This replaces any file that a write since the commit has created. Its pages become misses.
        fs::rename(source, self.get_path(fork.relation, segment))?;
        self.announce_unlink();
        hit("manager.page_cache.file_adopted");

        let mut adopted_count = 0;
        for (key, blocks) in split_into_chunks(fork, segment.blocks.clone()) {
            let fill = self.begin_fill(fork, blocks.clone());
            let (mut words, mut mask) = (ChunkWords::default(), 0);
            for block in blocks.clone() {
                let word = get_hash(block).map_or(STALE_WORD, |hash| key.encode_hash(hash));
                words[(block % CHUNK_PAGES) as usize] = word;
                mask |= get_page_bit(block);
            }
            let Some(slot) = self.index.find_or_insert_chunk(key) else {
                let offset = convert_to_bytes(blocks.start - segment.blocks.start);
                punch_hole(&file, offset, convert_to_bytes(blocks.len() as u64));
                continue;
            };
            // The new index replaces one that was in use, so it must outlast a scan.
            slot.mark_protected(mask);
            let stored_mask = match fill {
                Some(fill) => self.store_chunk(&fill, key, blocks, &words, |_, _| Ok(())),
                None => 0,
            };
            if stored_mask != mask {
                slot.replace_words(mask & !stored_mask, STALE_WORD);
            }
            adopted_count += u64::from(stored_mask.count_ones());
        }
        (self.statistics).add_for_service(Statistic::PageCacheAdoptedPages, adopted_count);
        self.publish_gauges();
        self.wake_reclaimer();
        Ok(())
    }
}
