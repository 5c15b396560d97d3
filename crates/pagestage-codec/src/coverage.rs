//! The set of a page's bytes that the parts before the remainder hold.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, mask8x64, u8x64};

use crate::input::append_prefix;
use crate::items::ITEM_ALIGNMENT;
use crate::{PAGE_SIZE, Page};

/// Bytes that one word of the bitmap describes.
pub const CHUNK_BYTES: usize = 64;
const WORD_COUNT: usize = PAGE_SIZE / CHUNK_BYTES;

/// One bit for each byte of the page.
pub struct Coverage([u64; WORD_COUNT]);

impl Default for Coverage {
    fn default() -> Self {
        Self([0; _])
    }
}

impl Coverage {
    /// # Panics
    /// If `range` exceeds the page.
    #[inline]
    pub fn cover_range(&mut self, range: Range<usize>) {
        if range.is_empty() {
            return;
        }
        let (first, last) = (range.start, range.end - 1);
        let first_mask = u64::MAX << (first % CHUNK_BYTES);
        let last_mask = u64::MAX >> (CHUNK_BYTES - 1 - last % CHUNK_BYTES);
        match &mut self.0[first / CHUNK_BYTES..=last / CHUNK_BYTES] {
            [only] => *only |= first_mask & last_mask,
            [first, middle @ .., last] => {
                *first |= first_mask;
                middle.fill(u64::MAX);
                *last |= last_mask;
            }
            [] => {}
        }
    }

    /// Covers `length` bytes at `displacement` from each of `anchors`.
    pub fn cover_rows(&mut self, anchors: &[u16], displacement: isize, length: usize) {
        let get_start = |anchor: u16| usize::from(anchor).wrapping_add_signed(displacement);
        let Some((&highest, lower_anchors)) = anchors.split_first() else {
            return;
        };
        let are_adjacent = (anchors.iter().zip(lower_anchors))
            .fold(true, |all, (higher, lower)| {
                all & (higher.wrapping_sub(*lower) == length as u16)
            });
        if are_adjacent {
            return self
                .cover_range(get_start(anchors[anchors.len() - 1])..get_start(highest) + length);
        }
        for offset in (0..length).step_by(CHUNK_BYTES) {
            let mask = u64::MAX >> (CHUNK_BYTES - CHUNK_BYTES.min(length - offset));
            for &anchor in anchors {
                let start = get_start(anchor) + offset;
                let (index, shift) = (start / CHUNK_BYTES, start % CHUNK_BYTES);
                // The second index wraps only if no bit reaches it.
                self.0[index % WORD_COUNT] |= mask << shift;
                self.0[(index + 1) % WORD_COUNT] |= mask >> 1 >> (CHUNK_BYTES - 1 - shift);
            }
        }
    }

    /// Covers the bytes from `item_end`, which is not zero, to the next aligned offset.
    #[inline]
    pub fn cover_padding(&mut self, item_end: usize) {
        let last = item_end - 1;
        let bits = u64::from(0xfe_u8 << (last % ITEM_ALIGNMENT));
        self.0[last / CHUNK_BYTES] |=
            bits << (last % CHUNK_BYTES / ITEM_ALIGNMENT * ITEM_ALIGNMENT);
    }

    pub fn count_uncovered_bytes(&self) -> usize {
        self.0.iter().map(|word| word.count_zeros() as usize).sum()
    }

    /// Appends the bytes of `page` that are not covered.
    pub fn gather_uncovered_bytes(&self, level: Level, page: &Page, output: &mut Vec<u8>) {
        dispatch!(level, simd => {
            for (&word, chunk) in self.0.iter().zip(page.as_chunks().0) {
                if word != u64::MAX {
                    let bytes = u8x64::load_array_ref(simd, chunk)
                        .compress(mask8x64::from_bitmask(simd, !word));
                    append_prefix(output, &bytes.to_array(), word.count_zeros() as usize);
                }
            }
        })
    }

    /// The inverse of [`Self::gather_uncovered_bytes`].
    ///
    /// # Panics
    /// Unless `bytes` has [`CHUNK_BYTES`] of padding after the uncovered bytes.
    pub fn scatter_uncovered_bytes(&self, level: Level, bytes: &[u8], page: &mut Page) {
        dispatch!(level, simd => {
            let mut offset = 0;
            for (&word, chunk) in self.0.iter().zip(page.as_chunks_mut().0) {
                if word != u64::MAX {
                    let mask = mask8x64::from_bitmask(simd, !word);
                    *chunk = u8x64::from_slice(simd, &bytes[offset..][..CHUNK_BYTES])
                        .expand_merge(mask, u8x64::load_array_ref(simd, chunk))
                        .to_array();
                    offset += word.count_zeros() as usize;
                }
            }
        })
    }
}
