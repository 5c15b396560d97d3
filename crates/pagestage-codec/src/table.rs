//! The first and last 32-bit words of the items, as columns with one row for each item.
//!
//! ```text
//! u16         the least length of a row. Shorter items are not rows.
//! per column  u8: its position; then the column (column.rs). Position N below 128 is word N from
//!             the item's start, and 128 + N is word N from its end. Positions ascend.
//! u8          255
//! ```

use std::ops::Range;

use crate::arrays::ArrayCoder;
use crate::column::{Column, ColumnCoder};
use crate::coverage::Coverage;
use crate::input::Input;
use crate::items::{ITEM_ALIGNMENT, Item};
use crate::{PAGE_SIZE, Page};

const WORD_BYTES: usize = 4;
const FIRST_SUFFIX_POSITION: u8 = 128;
const END_POSITION: u8 = 255;
/// With fewer rows, the columns' headers take more space than the columns save.
const MIN_ROW_COUNT: usize = 12;
/// The search for a reference covers this many of the latest columns that are not constant.
const REFERENCE_WINDOW: usize = 12;

#[derive(Default)]
pub struct TableCoder {
    min_length: usize,
    /// The offset of each row's first byte, and of the byte after its last one.
    starts: Vec<u16>,
    ends: Vec<u16>,
    /// The encoder's limit for the prefix: no row has an array before it.
    max_prefix_bytes: usize,
    has_arrays: bool,
    /// The columns at `positions`, followed by spare ones.
    columns: Vec<Column>,
    positions: Vec<u8>,
}

/// Returns the offset of the word at `position` from a row's start, or from its end.
#[inline]
fn get_displacement(position: u8) -> isize {
    match position.checked_sub(FIRST_SUFFIX_POSITION) {
        None => isize::from(position) * WORD_BYTES as isize,
        Some(index) => -(isize::from(index) + 1) * WORD_BYTES as isize,
    }
}

/// The minimum has no effect on a word within a row, and replaces a bounds check.
#[inline(always)]
fn locate_word(anchor: u16, displacement: isize) -> Range<usize> {
    let offset =
        (usize::from(anchor).wrapping_add_signed(displacement)).min(PAGE_SIZE - WORD_BYTES);
    offset..offset + WORD_BYTES
}

/// Returns the least of `lengths`, or the next greater one if few have the least.
fn choose_min_length(lengths: impl ExactSizeIterator<Item = u16> + Clone) -> u16 {
    let least = lengths.clone().fold(u16::MAX, u16::min);
    let least_count = lengths
        .clone()
        .map(|length| u16::from(length == least))
        .sum::<u16>();
    if usize::from(least_count) > lengths.len() / 16 {
        return least;
    }
    (lengths.map(|length| if length == least { u16::MAX } else { length })).fold(u16::MAX, u16::min)
}

impl TableCoder {
    /// Returns whether enough items are rows for [`Self::encode_table`].
    pub fn select_rows(&mut self, items: &[Item], arrays: &ArrayCoder) -> bool {
        let lengths = items.iter().map(|item| item.get_length() as u16);
        self.set_rows(items, choose_min_length(lengths).into());
        let first_array_offset = arrays.get_min_head_bytes();
        self.has_arrays = first_array_offset.is_some();
        self.max_prefix_bytes = (self.min_length.next_multiple_of(ITEM_ALIGNMENT))
            .min(first_array_offset.unwrap_or(usize::MAX));
        self.starts.len() >= MIN_ROW_COUNT
    }

    fn set_rows(&mut self, items: &[Item], min_length: usize) {
        self.min_length = min_length;
        self.positions.clear();
        self.starts.resize(items.len(), 0);
        self.ends.resize(items.len(), 0);
        let (starts, ends, mut row_count) = (&mut self.starts[..], &mut self.ends[..], 0);
        for item in items {
            (starts[row_count], ends[row_count]) =
                (item.get_offset() as u16, item.get_end() as u16);
            row_count += usize::from(item.get_length() >= min_length);
        }
        self.starts.truncate(row_count);
        self.ends.truncate(row_count);
    }

    /// Returns the earlier columns, the next one, and the rows' offsets to which `position` refers.
    fn split_columns(&mut self, position: u8) -> (&[Column], &mut Column, &[u16]) {
        if self.columns.len() == self.positions.len() {
            self.columns.push(Column::default());
        }
        let (earlier, later) = self.columns.split_at_mut(self.positions.len());
        let anchors = match position {
            ..FIRST_SUFFIX_POSITION => &self.starts,
            _ => &self.ends,
        };
        (earlier, &mut later[0], anchors)
    }

    pub fn encode_table(
        &mut self,
        page: &Page,
        coder: &mut ColumnCoder,
        coverage: &mut Coverage,
        output: &mut Vec<u8>,
    ) {
        output.extend_from_slice(&(self.min_length as u16).to_le_bytes());
        let lengths = (self.starts.iter().zip(&self.ends)).map(|(start, end)| end - start);
        let has_fixed_length = usize::from(lengths.fold(0, u16::max)) == self.min_length;
        let mut references = Vec::with_capacity(END_POSITION.into());
        let mut prefix_bytes = 0;
        for position in (0..FIRST_SUFFIX_POSITION).take(self.max_prefix_bytes / WORD_BYTES) {
            if self.try_encode_column(page, position, coder, &mut references, output) {
                prefix_bytes = (usize::from(position) + 1) * WORD_BYTES;
            } else if !has_fixed_length {
                // The following fields probably have a different offset in each row.
                break;
            }
        }
        if !has_fixed_length && !self.has_arrays {
            let word_count = self.min_length.saturating_sub(prefix_bytes) / WORD_BYTES;
            for position in (FIRST_SUFFIX_POSITION..END_POSITION).take(word_count) {
                if !self.try_encode_column(page, position, coder, &mut references, output) {
                    break;
                }
            }
        }
        output.push(END_POSITION);
        self.cover_columns(coverage);
    }

    /// Appends the column at `position`, unless a coder of bytes suits it better, as for text.
    /// `references` has the index and two sampled values of each column that can predict another.
    fn try_encode_column(
        &mut self,
        page: &Page,
        position: u8,
        coder: &mut ColumnCoder,
        references: &mut Vec<(u8, [u32; 2])>,
        output: &mut Vec<u8>,
    ) -> bool {
        let (earlier, column, anchors) = self.split_columns(position);
        let displacement = get_displacement(position);
        column.set_values(anchors.iter().map(|&anchor| {
            let bytes = page[locate_word(anchor, displacement)].first_chunk();
            u32::from_le_bytes(*bytes.expect("a word has 4 bytes"))
        }));
        let samples = [1, 2].map(|third| column.get_values()[anchors.len() * third / 3]);
        let measure_distance = |others: &[u32; 2]| {
            let [first, second] = [0, 1].map(|index| samples[index].abs_diff(others[index]));
            first.max(second)
        };
        let reference = (references.iter().rev().take(REFERENCE_WINDOW))
            .map(|(index, others)| (measure_distance(others), *index))
            .min()
            .filter(|(distance, _)| *distance < samples[0] / 16)
            .map(|(_, index)| (index, &earlier[usize::from(index)]));
        let plan = coder.plan_column(column, reference);
        if plan.bits_per_row > 10.0
            && plan.bits_per_row > 1.25 * coder.estimate_byte_entropy(column) + 3.0
        {
            return false;
        }
        output.push(position);
        coder.write_column(column, plan, output);
        if !plan.is_constant() {
            references.push((earlier.len() as u8, samples));
        }
        self.positions.push(position);
        true
    }

    pub fn decode_table(
        &mut self,
        input: &mut Input,
        items: &[Item],
        coder: &mut ColumnCoder,
        coverage: &mut Coverage,
        page: &mut Page,
    ) -> Option<()> {
        self.set_rows(items, input.read_integer(2)? as usize);
        while let position = input.read_u8()?
            && position != END_POSITION
        {
            // Each word lies in its row, so the table has at most two pages of words.
            let displacement = get_displacement(position);
            let is_in_row = match usize::try_from(displacement) {
                Ok(offset) => offset < self.min_length.next_multiple_of(ITEM_ALIGNMENT),
                Err(_) => displacement.unsigned_abs() <= self.min_length,
            };
            (is_in_row && self.positions.last() < Some(&position)).then_some(())?;
            let (earlier, column, anchors) = self.split_columns(position);
            coder.decode_column(input, anchors.len(), earlier, column)?;
            for (&anchor, value) in anchors.iter().zip(column.get_values()) {
                page[locate_word(anchor, displacement)].copy_from_slice(&value.to_le_bytes());
            }
            self.positions.push(position);
        }
        self.cover_columns(coverage);
        Some(())
    }

    fn cover_columns(&self, coverage: &mut Coverage) {
        let is_adjacent =
            |left: &u8, right: &u8| left + 1 == *right && *right != FIRST_SUFFIX_POSITION;
        for run in self.positions.chunk_by(is_adjacent) {
            let (anchors, lowest_position) = match run[0] {
                ..FIRST_SUFFIX_POSITION => (&self.starts, run[0]),
                _ => (&self.ends, run[run.len() - 1]),
            };
            let displacement = get_displacement(lowest_position);
            // Rows are usually adjacent in descending order, and then form a single range.
            let mut pending = 0..0;
            for &anchor in anchors {
                let start = usize::from(anchor).wrapping_add_signed(displacement);
                let end = start + run.len() * WORD_BYTES;
                if end != pending.start {
                    coverage.cover_range(pending.clone());
                    pending.end = end;
                }
                pending.start = start;
            }
            coverage.cover_range(pending);
        }
    }
}
