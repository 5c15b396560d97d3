//! The one way in which a hash enters the index (L2).

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;

use pagestage_fault::hit;
use pagestage_proto::PageHash;

use super::index::{CHUNK_PAGES, ChunkKey, EMPTY_WORD, PageMask, STALE_WORD, get_page_bit};
use super::{Fill, PageCache};

/// A word for each page of a chunk, by index in the chunk.
pub(super) type ChunkWords = [u64; CHUNK_PAGES as usize];

impl PageCache {
    /// Step 3 of the protocol: sets the words of `blocks`, if `fill` is still current. `write_images`
    /// puts the pages of its mask in the file, or queues them with their ticket. Returns the pages whose
    /// words were set.
    pub(super) fn store_chunk(
        &self,
        fill: &Fill,
        key: ChunkKey,
        blocks: Range<u32>,
        words: &ChunkWords,
        write_images: impl FnOnce(PageMask, u64) -> io::Result<()>,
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
        let is_written = write_images(image_mask, ticket).is_ok();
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
    pub(super) fn restore_residency(&self, key: ChunkKey, mask: PageMask) {
        if mask != 0
            && let Some(slot) = self.index.find_or_insert_chunk(key)
        {
            let empty_mask = slot.select_pages(0..CHUNK_PAGES, |word| word == EMPTY_WORD);
            slot.replace_words(mask & empty_mask, STALE_WORD);
        }
    }
}
