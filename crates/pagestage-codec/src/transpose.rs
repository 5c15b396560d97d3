//! Moves 32-bit words between the rows of a page and columns, in tiles of 4 by 4.
//!
//! Column N of a row is the word at `anchor + displacement + 4 * N`, which must be in the page.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x16, u32x4};

use crate::column::Column;
use crate::{PAGE_SIZE, Page};

pub const WORD_BYTES: usize = 4;
pub const GROUP_LENGTH: usize = 4;
const GROUP_BYTES: usize = GROUP_LENGTH * WORD_BYTES;

/// The minimum has no effect on bytes within the page, and replaces a bounds check.
#[inline(always)]
fn locate_bytes<const N: usize>(anchor: u16, displacement: isize) -> Range<usize> {
    let offset = (usize::from(anchor).wrapping_add_signed(displacement)).min(PAGE_SIZE - N);
    offset..offset + N
}

#[inline(always)]
fn transpose_tile<S: Simd>([first, second, third, fourth]: [u32x4<S>; 4]) -> [u32x4<S>; 4] {
    let ((even_low, even_high), (odd_low, odd_high)) =
        (first.interleave(third), second.interleave(fourth));
    let (low, high) = (even_low.interleave(odd_low), even_high.interleave(odd_high));
    [low.0, low.1, high.0, high.1]
}

/// Fills up to [`GROUP_LENGTH`] `columns`. `anchors` is not empty.
pub fn gather_columns(
    level: Level,
    page: &Page,
    anchors: &[u16],
    displacement: isize,
    columns: &mut [Column],
) {
    let [first, second, third, fourth] = columns else {
        for (index, column) in columns.iter_mut().enumerate() {
            let displacement = displacement + (index * WORD_BYTES) as isize;
            column.set_values(anchors.iter().map(|&anchor| {
                let bytes = page[locate_bytes::<WORD_BYTES>(anchor, displacement)].first_chunk();
                u32::from_le_bytes(*bytes.expect("the range has WORD_BYTES bytes"))
            }));
        }
        return;
    };
    let mut tiles = [first, second, third, fourth].map(|column| {
        column.set_row_count(anchors.len());
        column.get_padded_values_mut().as_chunks_mut().0
    });
    let (full_anchors, last_anchors) = anchors.as_chunks::<GROUP_LENGTH>();
    let mut padded_anchors = [anchors[anchors.len() - 1]; 2 * GROUP_LENGTH];
    padded_anchors[..last_anchors.len()].copy_from_slice(last_anchors);
    dispatch!(level, simd => {
        for index in 0..tiles[0].len() {
            let anchors = full_anchors.get(index).unwrap_or_else(|| {
                &padded_anchors.as_chunks().0[usize::from(index > full_anchors.len())]
            });
            let mut rows = [u32x4::splat(simd, 0); GROUP_LENGTH];
            for (row, &anchor) in rows.iter_mut().zip(anchors) {
                *row = u8x16::from_slice(simd, &page[locate_bytes::<GROUP_BYTES>(anchor, displacement)]).bitcast();
            }
            for (column, vector) in tiles.iter_mut().zip(transpose_tile(rows)) {
                column[index] = vector.to_array();
            }
        }
    })
}

/// Writes any number of `columns`, each of which has one value for each of `anchors`.
pub fn scatter_columns(
    level: Level,
    columns: &[Column],
    anchors: &[u16],
    mut displacement: isize,
    page: &mut Page,
) {
    let (groups, last_columns) = columns.as_chunks::<GROUP_LENGTH>();
    let (full_anchors, last_anchors) = anchors.as_chunks::<GROUP_LENGTH>();
    for group in groups {
        dispatch!(level, simd => {
            for (index, anchors) in full_anchors.iter().enumerate() {
                scatter_tile(simd, group, index, anchors, displacement, page);
            }
            if !last_anchors.is_empty() {
                scatter_tile(simd, group, full_anchors.len(), last_anchors, displacement, page);
            }
        });
        displacement += GROUP_BYTES as isize;
    }
    for column in last_columns {
        for (&anchor, value) in anchors.iter().zip(column.get_values()) {
            page[locate_bytes::<WORD_BYTES>(anchor, displacement)]
                .copy_from_slice(&value.to_le_bytes());
        }
        displacement += WORD_BYTES as isize;
    }
}

#[inline(always)]
fn scatter_tile<S: Simd>(
    simd: S,
    group: &[Column; GROUP_LENGTH],
    tile_index: usize,
    anchors: &[u16],
    displacement: isize,
    page: &mut Page,
) {
    let mut vectors = [u32x4::splat(simd, 0); GROUP_LENGTH];
    for (vector, column) in vectors.iter_mut().zip(group) {
        *vector =
            u32x4::load_array_ref(simd, &column.get_padded_values().as_chunks().0[tile_index]);
    }
    for (row, &anchor) in transpose_tile(vectors).into_iter().zip(anchors) {
        (row.bitcast::<u8x16<S>>())
            .store_slice(&mut page[locate_bytes::<GROUP_BYTES>(anchor, displacement)]);
    }
}
