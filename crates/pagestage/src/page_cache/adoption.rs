//! Adoption of a committed build's segment files (L4).

use std::fs::{self, OpenOptions};
use std::io;
use std::path::Path;

use pagestage_fault::{check_io, hit};
use pagestage_proto::PageHash;

use super::index::{CHUNK_PAGES, STALE_WORD, get_page_bit, split_into_chunks};
use super::reclaimer::punch_hole;
use super::update::ChunkWords;
use super::{ForkId, PageCache};
use crate::staging::segment::{Run, convert_to_bytes};
use crate::statistics::Statistic;

impl PageCache {
    /// Returns the most pages of one build that the cache keeps.
    pub fn get_adoption_limit(&self) -> u64 {
        self.usage.get_target_pages() as u64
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
