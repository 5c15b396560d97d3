//! Divides the sorted tuples of a level, or of a task's part of the leaves, into linked pages.
//!
//! The rules for a full page are those of the server's `_bt_buildadd`. The high key of each written
//! page goes to the output's stream, with the block of that page.

use super::output::Output;
use super::page::{
    HEAP_TID_SIZE, ITEM_ID_SIZE, MAX_PIVOT_SIZE, NO_BLOCK, PAGE_CAPACITY, PAGE_SIZE, Page,
};
use super::server;
use super::tuple::{Tuple, WORD_SIZE, get_first, replace_block};

#[derive(Default)]
pub struct LevelWriter {
    level: u32,
    /// A page is full when it has less free space.
    reserve_bytes: usize,
    /// How many pages are written together.
    batch_length: usize,
    /// The tuples that are on no page yet, the positions of the last two, and their space on a page.
    tuples: Vec<u64>,
    last_positions: [usize; 2],
    tuple_count: usize,
    used_bytes: usize,
    /// Pages that wait for the block of their right sibling. Only the first can have a block.
    pages: Vec<Page>,
    blocks: Vec<u32>,
    /// The left sibling of the first of `pages`.
    previous_block: u32,
}

impl LevelWriter {
    pub fn new(batch_length: usize) -> Self {
        Self {
            batch_length: batch_length.max(2),
            ..Self::default()
        }
    }

    /// Starts a sequence of pages to the right of `previous_block`.
    pub fn begin(&mut self, level: u32, fill_factor: usize, previous_block: u32) {
        assert!(self.pages.is_empty(), "the previous sequence has not ended");
        (self.level, self.previous_block) = (level, previous_block);
        self.reserve_bytes = PAGE_SIZE * (100 - fill_factor) / 100;
        self.tuples.clear();
        (self.tuple_count, self.used_bytes) = (0, 0);
    }

    pub fn add_tuple(&mut self, output: &mut Output, tuple: Tuple) {
        let required_bytes = tuple.get_size() + if self.level == 0 { HEAP_TID_SIZE } else { 0 };
        if required_bytes > MAX_PIVOT_SIZE {
            let mut page = Page::new(self.level, None, &[]);
            // SAFETY: the relations are open. The function raises the error for the tuple's size.
            unsafe {
                server::_bt_check_third_page(
                    output.index,
                    output.table,
                    self.level == 0,
                    page.as_pointer(),
                    tuple.as_pointer(),
                );
            }
        }
        // The high key and the new tuple each need an item identifier.
        let free_bytes = PAGE_CAPACITY.saturating_sub(self.used_bytes + 2 * ITEM_ID_SIZE);
        if free_bytes < required_bytes
            || (free_bytes < self.reserve_bytes
                && self.tuple_count >= 2
                && free_bytes + self.get_last_tuple().get_posting_size() < self.reserve_bytes)
        {
            self.end_page(output);
        }
        self.last_positions = [self.last_positions[1], self.tuples.len()];
        self.tuples.extend_from_slice(tuple.as_words());
        self.count_last_tuple();
    }

    /// Writes all pages but the last, which will be `last_block`, and has room for any high key.
    /// Returns the left sibling and the tuples of that page.
    pub fn finish(&mut self, output: &mut Output, last_block: u32) -> (u32, &[u64]) {
        if self.used_bytes + ITEM_ID_SIZE + MAX_PIVOT_SIZE > PAGE_CAPACITY && self.level == 0 {
            self.end_page(output);
        }
        self.write_pages(output, last_block);
        (self.previous_block, &self.tuples)
    }

    fn get_last_tuple(&self) -> Tuple<'_> {
        get_first(&self.tuples[self.last_positions[1]..])
    }

    fn count_last_tuple(&mut self) {
        self.used_bytes += ITEM_ID_SIZE
            + match self.level > 0 && self.tuple_count == 0 {
                true => WORD_SIZE,
                false => self.get_last_tuple().get_size(),
            };
        self.tuple_count += 1;
    }

    /// The last tuple begins the next page, and leaves its space to the high key.
    fn end_page(&mut self, output: &mut Output) {
        assert!(self.tuple_count >= 2, "a page needs a tuple and a high key");
        server::check_interrupts(self.tuple_count);
        let [left_position, right_position] = self.last_positions;
        let (tuples, first_right) = (&self.tuples[..right_position], self.get_last_tuple());
        self.pages.push(match self.level {
            0 => output.create_leaf(tuples, get_first(&tuples[left_position..]), first_right),
            level => Page::new(level, Some(first_right), tuples),
        });
        self.tuples.drain(..right_position);
        (self.last_positions, self.tuple_count, self.used_bytes) = ([0; 2], 0, 0);
        self.count_last_tuple();
        if self.pages.len() == self.batch_length {
            self.write_pages(output, NO_BLOCK);
        }
    }

    /// Keeps the last page if `next_block`, its right sibling, is `NO_BLOCK`.
    fn write_pages(&mut self, output: &mut Output, next_block: u32) {
        let new_count = self.pages.len() - self.blocks.len();
        if new_count > 0 {
            self.blocks
                .extend((output.reserve_blocks(new_count)..).take(new_count));
        }
        let written_count = self.pages.len() - usize::from(next_block == NO_BLOCK);
        for (position, page) in self.pages[..written_count].iter_mut().enumerate() {
            let (block, right_block) = (self.blocks[position], self.blocks.get(position + 1));
            page.set_siblings(self.previous_block, *right_block.unwrap_or(&next_block));
            self.previous_block = block;
            let high_key = page.get_high_key().as_words();
            (output.downlinks)
                .append_words(&mut output.files, &[replace_block(high_key[0], block)]);
            (output.downlinks).append_words(&mut output.files, &high_key[1..]);
        }
        output.write_pages(&self.blocks, &mut self.pages[..written_count]);
        self.pages.drain(..written_count);
        self.blocks.drain(..written_count);
    }
}
