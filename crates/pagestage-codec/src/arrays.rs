//! Arrays within items: vectors of floats, and lists of tuple identifiers (TIDs).
//!
//! ```text
//! three columns  per item: the kind of its array, and the bytes before and after the array
//! per kind that occurs, for the elements of all its arrays:
//!   floats       each rotated left by one bit, so that the exponent is in the top byte: one plane
//!                for each lower byte, and the top bytes as symbols (symbols.rs)
//!   TIDs         a column of block numbers plus one, and a column of offset numbers
//! ```

use std::ops::{Range, RangeInclusive};

use fearless_simd::{Level, dispatch};

use crate::Page;
use crate::column::{Column, ColumnCoder};
use crate::coverage::Coverage;
use crate::input::Input;
use crate::items::Item;
use crate::symbols::{SymbolDecoder, encode_symbols, plan_symbols};

const TID_BYTES: usize = 6;
/// The test for floats reads this many bytes in the middle of an item.
const FLOAT_SAMPLE_BYTES: usize = 64;
const MIN_FLOAT_ITEM_BYTES: usize = 3 * FLOAT_SAMPLE_BYTES;
/// The biased exponents of magnitudes from 2^-20 to 2^9, and of halves from 2^-12 to 2^3.
const FLOAT32_EXPONENTS: RangeInclusive<u8> = 107..=135;
const FLOAT16_EXPONENTS: RangeInclusive<u8> = 3..=17;

#[derive(Clone, Copy, PartialEq)]
enum ArrayKind {
    None = 0,
    Float32 = 1,
    Float16 = 2,
    Tid = 3,
}

impl ArrayKind {
    const ALL: [Self; 4] = [Self::None, Self::Float32, Self::Float16, Self::Tid];

    fn get_element_bytes(self) -> usize {
        [1, 4, 2, TID_BYTES][self as usize]
    }
}

/// An item's array, which holds a whole number of elements.
#[derive(Clone, Copy)]
struct Array {
    kind: ArrayKind,
    head_bytes: usize,
    tail_bytes: usize,
}

const NO_ARRAY: Array = Array {
    kind: ArrayKind::None,
    head_bytes: 0,
    tail_bytes: 0,
};

/// Finds the TIDs of a B-tree posting list or of an HNSW neighbor list.
#[inline]
fn find_tids(item: &[u8]) -> Option<Array> {
    const HNSW_NEIGHBOR_TYPE: u8 = 2;
    /// `INDEX_ALT_TID_MASK` in `t_info`, and `BT_IS_POSTING` in the offset number.
    const BTREE_POSTING_BIT: usize = 0x2000;
    let header: &[u8; 8] = item.first_chunk()?;
    let [_, second, third, fourth] = [0, 2, 4, 6]
        .map(|index| usize::from(u16::from_le_bytes([header[index], header[index + 1]])));
    let (head_bytes, count) = if third & fourth & BTREE_POSTING_BIT != 0 {
        (second, third & 0xfff)
    } else if header[0] == HNSW_NEIGHBOR_TYPE {
        (4, second)
    } else {
        return None;
    };
    let tail_bytes = item.len().checked_sub(head_bytes + count * TID_BYTES)?;
    (count >= 2 && tail_bytes < 8).then_some(Array {
        kind: ArrayKind::Tid,
        head_bytes,
        tail_bytes,
    })
}

/// Finds aligned floats of `N` bytes around the middle of `item`.
#[inline]
fn find_floats<const N: usize>(item: &[u8], kind: ArrayKind) -> Option<Array> {
    let is_float = |bytes: &[u8; N]| {
        let top_bits = u16::from_le_bytes([bytes[N - 2], bytes[N - 1]]);
        match N {
            4 => FLOAT32_EXPONENTS.contains(&((top_bits >> 7) as u8)),
            _ => FLOAT16_EXPONENTS.contains(&((top_bits >> 10) as u8 & 31)),
        }
    };
    let elements = item.as_chunks::<N>().0;
    let sample = &elements[elements.len() / 2..][..FLOAT_SAMPLE_BYTES / N];
    let outlier_count = sample.iter().filter(|bytes| !is_float(bytes)).count();
    // ASCII text has plausible exponents too, but no sign bits.
    if outlier_count > sample.len() / 8 || sample.iter().all(|bytes| bytes[N - 1] < 128) {
        return None;
    }
    let is_float_run = |run: &[[u8; N]]| run.iter().all(is_float);
    let head_count = elements.windows(4).position(is_float_run)?;
    let end = elements.windows(2).rposition(is_float_run)? + 2;
    Some(Array {
        kind,
        head_bytes: head_count * N,
        tail_bytes: item.len() - end * N,
    })
}

#[inline]
fn find_array(item: &[u8]) -> Option<Array> {
    find_tids(item).or_else(|| {
        (item.len() >= MIN_FLOAT_ITEM_BYTES).then_some(())?;
        find_floats::<4>(item, ArrayKind::Float32)
            .or_else(|| find_floats::<2>(item, ArrayKind::Float16))
    })
}

/// Returns the page's ranges that hold arrays of `kind`.
#[inline]
fn iterate_ranges(
    arrays: &[Array],
    items: &[Item],
    kind: ArrayKind,
) -> impl Iterator<Item = Range<usize>> {
    (arrays.iter().zip(items))
        .filter(move |(array, _)| array.kind == kind)
        .map(|(array, item)| {
            item.get_offset() + array.head_bytes..item.get_end() - array.tail_bytes
        })
}

pub struct ArrayCoder {
    level: Level,
    /// One for each item, or none if no item has an array.
    arrays: Vec<Array>,
    columns: [Column; 3],
    /// The concatenated arrays of one kind.
    elements: Vec<u8>,
    exponents: Vec<u8>,
    symbols: SymbolDecoder,
}

impl ArrayCoder {
    pub fn new(level: Level) -> Self {
        Self {
            level,
            arrays: Vec::new(),
            columns: Default::default(),
            elements: Vec::new(),
            exponents: Vec::new(),
            symbols: SymbolDecoder::default(),
        }
    }

    /// Returns whether arrays fill enough of `page` for [`Self::encode_arrays`].
    pub fn find_arrays(&mut self, page: &Page, items: &[Item]) -> bool {
        self.arrays.clear();
        let find_item_array = |item: &Item| find_array(&page[item.get_offset()..item.get_end()]);
        // An odd step reaches both kinds of item where two alternate.
        let mut sample = items.iter().step_by((items.len() / 8) | 1);
        if sample.any(|item| find_item_array(item).is_some()) {
            (self.arrays).extend(
                items
                    .iter()
                    .map(|item| find_item_array(item).unwrap_or(NO_ARRAY)),
            );
            let array_bytes: usize = (ArrayKind::ALL[1..].iter())
                .flat_map(|&kind| iterate_ranges(&self.arrays, items, kind))
                .map(|range| range.len())
                .sum();
            if array_bytes < 4 * items.len() {
                self.arrays.clear();
            }
        }
        !self.arrays.is_empty()
    }

    /// Returns the least offset of an array in its item.
    pub fn get_min_head_bytes(&self) -> Option<usize> {
        let arrays = (self.arrays.iter()).filter(|array| array.kind != ArrayKind::None);
        arrays.map(|array| array.head_bytes).min()
    }

    pub fn encode_arrays(
        &mut self,
        page: &Page,
        items: &[Item],
        coder: &mut ColumnCoder,
        coverage: &mut Coverage,
        output: &mut Vec<u8>,
    ) {
        let [kinds, heads, tails] = &mut self.columns;
        kinds.set_values(self.arrays.iter().map(|array| array.kind as u32));
        heads.set_values(self.arrays.iter().map(|array| array.head_bytes as u32));
        tails.set_values(self.arrays.iter().map(|array| array.tail_bytes as u32));
        for column in &self.columns {
            coder.encode_column(column, output);
        }
        for &kind in &ArrayKind::ALL[1..] {
            self.elements.clear();
            for range in iterate_ranges(&self.arrays, items, kind) {
                self.elements.extend_from_slice(&page[range.clone()]);
                coverage.cover_range(range);
            }
            match kind {
                _ if self.elements.is_empty() => {}
                ArrayKind::Float32 => self.encode_floats::<4>(output),
                ArrayKind::Float16 => self.encode_floats::<2>(output),
                _ => self.encode_tids(coder, output),
            }
        }
    }

    pub fn decode_arrays(
        &mut self,
        input: &mut Input,
        items: &[Item],
        coder: &mut ColumnCoder,
        coverage: &mut Coverage,
        page: &mut Page,
    ) -> Option<()> {
        for column in &mut self.columns {
            coder.decode_column(input, items.len(), &[], column)?;
        }
        let [kinds, heads, tails] = self.columns.each_ref().map(Column::get_values);
        let mut total_bytes = [0; ArrayKind::ALL.len()];
        self.arrays.clear();
        for (index, item) in items.iter().enumerate() {
            let kind = *ArrayKind::ALL.get(kinds[index] as usize)?;
            let (head_bytes, tail_bytes) = (heads[index] as usize, tails[index] as usize);
            let array_bytes =
                (item.get_length().checked_sub(head_bytes)?).checked_sub(tail_bytes)?;
            (array_bytes.is_multiple_of(kind.get_element_bytes())).then_some(())?;
            total_bytes[kind as usize] += array_bytes;
            self.arrays.push(Array {
                kind,
                head_bytes,
                tail_bytes,
            });
        }
        for &kind in &ArrayKind::ALL[1..] {
            if total_bytes[kind as usize] == 0 {
                continue;
            }
            self.elements.resize(total_bytes[kind as usize], 0);
            match kind {
                ArrayKind::Float32 => self.decode_floats::<4>(input)?,
                ArrayKind::Float16 => self.decode_floats::<2>(input)?,
                _ => self.decode_tids(input, coder)?,
            }
            let mut elements = &self.elements[..];
            for range in iterate_ranges(&self.arrays, items, kind) {
                page[range.clone()].copy_from_slice(elements.split_off(..range.len())?);
                coverage.cover_range(range);
            }
        }
        Some(())
    }

    fn encode_floats<const N: usize>(&mut self, output: &mut Vec<u8>) {
        let floats = self.elements.as_chunks::<N>().0;
        let start = output.len();
        output.resize(start + (N - 1) * floats.len(), 0);
        self.exponents.resize(floats.len(), 0);
        let planes = (output[start..].chunks_mut(floats.len())).chain([&mut self.exponents[..]]);
        dispatch!(self.level, _ => {
            for (plane_index, plane) in planes.enumerate() {
                for (byte, float) in plane.iter_mut().zip(floats) {
                    let mut word = [0; 4];
                    word[..N].copy_from_slice(float);
                    let bits = u32::from_le_bytes(word);
                    *byte = ((bits << 1 | bits >> (8 * N - 1)) >> (8 * plane_index)) as u8;
                }
            }
        });
        let plan = plan_symbols(&self.exponents);
        encode_symbols(self.level, &plan, &mut self.exponents, output);
    }

    fn decode_floats<const N: usize>(&mut self, input: &mut Input) -> Option<()> {
        let floats = self.elements.as_chunks_mut::<N>().0;
        let count = floats.len();
        let mut planes = [&[][..]; N];
        for plane in &mut planes[..N - 1] {
            *plane = input.read_bytes(count)?;
        }
        planes[N - 1] = self.symbols.decode_symbols(self.level, input, count)?;
        dispatch!(self.level, _ => join_planes(planes, floats));
        Some(())
    }

    fn encode_tids(&mut self, coder: &mut ColumnCoder, output: &mut Vec<u8>) {
        let tids = self.elements.as_chunks::<TID_BYTES>().0;
        let [blocks, offsets, _] = &mut self.columns;
        // The invalid block number, which fills unused entries, becomes zero.
        blocks.set_values((tids.iter()).map(|tid| {
            u32::from_le_bytes([tid[0], tid[1], tid[2], tid[3]])
                .rotate_left(16)
                .wrapping_add(1)
        }));
        offsets.set_values((tids.iter()).map(|tid| u16::from_le_bytes([tid[4], tid[5]]).into()));
        coder.encode_column(blocks, output);
        coder.encode_column(offsets, output);
    }

    fn decode_tids(&mut self, input: &mut Input, coder: &mut ColumnCoder) -> Option<()> {
        let tids = self.elements.as_chunks_mut::<TID_BYTES>().0;
        let [blocks, offsets, _] = &mut self.columns;
        coder.decode_column(input, tids.len(), &[], blocks)?;
        coder.decode_column(input, tids.len(), &[], offsets)?;
        let fields = blocks.get_values().iter().zip(offsets.get_values());
        for (tid, (block, &offset)) in tids.iter_mut().zip(fields) {
            tid[..4].copy_from_slice(&block.wrapping_sub(1).rotate_left(16).to_le_bytes());
            tid[4..].copy_from_slice(&(offset as u16).to_le_bytes());
        }
        Some(())
    }
}

/// # Panics
/// If a plane is shorter than `floats`.
#[inline(always)]
fn join_planes<const N: usize>(mut planes: [&[u8]; N], floats: &mut [[u8; N]]) {
    let count = floats.len();
    planes.iter_mut().for_each(|plane| *plane = &plane[..count]);
    for index in 0..count {
        let bits = (0..N).fold(0, |bits, plane| {
            bits | u32::from(planes[plane][index]) << (8 * plane)
        });
        let word = (bits >> 1 | bits << (8 * N - 1)).to_le_bytes();
        floats[index].copy_from_slice(&word[..N]);
    }
}
