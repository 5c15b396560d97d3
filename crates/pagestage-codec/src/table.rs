//! The first and last 32-bit words of the items, as columns with one row for each item.
//!
//! ```text
//! u16         the least length of a row. Shorter items are not rows.
//! per column  u8: its position; then the column (column.rs). Position N below 128 is word N from
//!             the item's start, and 128 + N is word N from its end. Positions ascend.
//! u8          255
//! ```

use fearless_simd::{Level, dispatch};

use crate::arrays::ArrayCoder;
use crate::column::{Column, ColumnCoder};
use crate::coverage::Coverage;
use crate::input::Input;
use crate::items::{ITEM_ALIGNMENT, Item};
use crate::transpose::{GROUP_LENGTH, WORD_BYTES, gather_columns, scatter_columns};
use crate::{PAGE_SIZE, Page};

const FIRST_SUFFIX_POSITION: u8 = 128;
const END_POSITION: u8 = 255;
/// With fewer rows, the columns' headers take more space than the columns save.
const MIN_ROW_COUNT: usize = 12;
/// The search for a reference covers this many of the latest columns that are not constant.
const REFERENCE_WINDOW: usize = 12;
/// A column of fewer bits per row is accepted without an estimate of its bytes' entropy.
const MIN_CHECKED_BITS: f32 = 8.0;
/// The shortest tuple header, that of an index. Its fields have the same offset in all rows.
const HEADER_WORD_COUNT: u8 = 2;
/// The noise of the estimate of a column's entropy.
const ENTROPY_MARGIN_BITS: f32 = 3.0;

pub struct TableCoder {
    level: Level,
    min_length: usize,
    /// The offset of each row's first byte, and of the byte after its last one.
    starts: Vec<u16>,
    ends: Vec<u16>,
    /// The encoder's limit for the prefix: no row has an array before it.
    max_prefix_bytes: usize,
    has_arrays: bool,
    has_fixed_length: bool,
    /// Columns that the encoder has read from the page and not yet tried.
    group: [Column; GROUP_LENGTH],
    /// The index and two sampled values of each column that can predict another.
    references: Vec<(u8, [u32; 2])>,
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

/// Returns whether most bytes of a few rows are printable ASCII.
fn is_text(values: &[u32]) -> bool {
    let bytes = values[..MIN_ROW_COUNT]
        .iter()
        .flat_map(|value| value.to_le_bytes());
    bytes.filter(|byte| (b' '..=b'~').contains(byte)).count() > MIN_ROW_COUNT * WORD_BYTES * 2 / 3
}

/// Returns the length for which the rows' common length times their number is greatest, among the
/// least one, the next greater one and that of the middle item. Dead tuples, for example, are short.
#[inline(always)]
fn choose_min_length(items: &[Item]) -> usize {
    let middle = items[items.len() / 2].get_length() as u32;
    let (mut least, mut second_least) = (u32::MAX, u32::MAX);
    for item in items {
        least = least.min(item.get_length() as u32);
    }
    for item in items {
        second_least = second_least.min((item.get_length() as u32).wrapping_sub(least + 1));
    }
    second_least = second_least.saturating_add(least + 1).min(PAGE_SIZE as u32);
    let (mut middle_bytes, mut second_bytes) = (0, 0);
    for item in items {
        middle_bytes += u32::from(item.get_length() as u32 >= middle) * middle;
        second_bytes += u32::from(item.get_length() as u32 >= second_least) * second_least;
    }
    let (bytes, length) = (middle_bytes, middle).max((second_bytes, second_least));
    let least_bytes = items.len() as u32 * least;
    // The other items go to the remainder, so a small gain is none.
    (if bytes > least_bytes + least_bytes / 6 {
        length
    } else {
        least
    }) as usize
}

impl TableCoder {
    pub fn new(level: Level) -> Self {
        Self {
            level,
            min_length: 0,
            starts: Vec::new(),
            ends: Vec::new(),
            max_prefix_bytes: 0,
            has_arrays: false,
            has_fixed_length: false,
            group: Default::default(),
            references: Vec::new(),
            columns: Vec::new(),
            positions: Vec::new(),
        }
    }

    /// Returns whether enough items are rows for [`Self::encode_table`].
    pub fn select_rows(&mut self, items: &[Item], arrays: &ArrayCoder) -> bool {
        self.set_rows(items, dispatch!(self.level, _ => choose_min_length(items)));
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
        let short_count = dispatch!(self.level, _ => {
            let mut short_count = 0;
            for (item, (start, end)) in items.iter().zip(self.starts.iter_mut().zip(&mut self.ends)) {
                (*start, *end) = (item.get_offset() as u16, item.get_end() as u16);
                short_count += u32::from((item.get_length() as u32) < min_length as u32);
            }
            short_count
        });
        if short_count > 0 {
            for offsets in [&mut self.starts, &mut self.ends] {
                let mut items = items.iter();
                offsets.retain(|_| {
                    items
                        .next()
                        .is_some_and(|item| item.get_length() >= min_length)
                });
            }
        }
    }

    /// Returns the earlier columns and the next one.
    fn split_columns(&mut self) -> (&[Column], &mut Column) {
        if self.columns.len() == self.positions.len() {
            self.columns.push(Column::default());
        }
        let (earlier, later) = self.columns.split_at_mut(self.positions.len());
        (earlier, &mut later[0])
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
        self.has_fixed_length = usize::from(lengths.fold(0, u16::max)) == self.min_length;
        self.references.clear();
        let prefix_count = (self.max_prefix_bytes / WORD_BYTES).min(FIRST_SUFFIX_POSITION.into());
        for position in 0..prefix_count {
            if position.is_multiple_of(GROUP_LENGTH) {
                let group = &mut self.group[..GROUP_LENGTH.min(prefix_count - position)];
                gather_columns(
                    self.level,
                    page,
                    &self.starts,
                    get_displacement(position as u8),
                    group,
                );
            }
            let is_encoded =
                self.try_encode_column(position as u8, position % GROUP_LENGTH, coder, output);
            if !is_encoded && !self.has_fixed_length {
                // The following fields probably have a different offset in each row.
                break;
            }
        }
        if !self.has_fixed_length && !self.has_arrays {
            let prefix_count = self.positions.len();
            let word_count = (self.min_length / WORD_BYTES).saturating_sub(prefix_count);
            for position in (FIRST_SUFFIX_POSITION..END_POSITION).take(word_count) {
                gather_columns(
                    self.level,
                    page,
                    &self.ends,
                    get_displacement(position),
                    &mut self.group[..1],
                );
                if !self.try_encode_column(position, 0, coder, output) {
                    break;
                }
            }
            self.positions[prefix_count..].reverse();
        }
        output.push(END_POSITION);
        self.cover_columns(coverage);
    }

    /// Appends a column of `group`, unless the remainder's coders suit it better, as for text.
    fn try_encode_column(
        &mut self,
        position: u8,
        group_index: usize,
        coder: &mut ColumnCoder,
        output: &mut Vec<u8>,
    ) -> bool {
        let column = &self.group[group_index];
        let values = column.get_values();
        let samples = [values[values.len() / 3], values[values.len() * 2 / 3]];
        // A column that is equal in both samples is probably constant.
        let window = if samples[0] == samples[1] {
            0
        } else {
            REFERENCE_WINDOW
        };
        let reference = (self.references.iter().rev().take(window))
            .map(|&(index, [first, second])| {
                (
                    samples[0].abs_diff(first).max(samples[1].abs_diff(second)),
                    index,
                )
            })
            .min()
            .filter(|(distance, _)| *distance < samples[0] / 16)
            .map(|(_, index)| (index, &self.columns[usize::from(index)]));
        let plan = coder.plan_column(column, reference);
        let byte_entropy = (plan.bits_per_row > MIN_CHECKED_BITS)
            .then(|| coder.estimate_byte_entropy(column))
            .filter(|entropy| plan.bits_per_row > entropy + ENTROPY_MARGIN_BITS);
        let is_header = position < HEADER_WORD_COUNT;
        if byte_entropy.is_some() && !is_header && is_text(values) {
            return false;
        }
        let start = output.len();
        output.push(position);
        coder.write_column(column, plan, output);
        if let Some(entropy) = byte_entropy {
            let whole_bytes = start + 1..output.len();
            coder.encode_halves(column, output);
            match output.len() - whole_bytes.end < whole_bytes.len() {
                true => drop(output.drain(whole_bytes)),
                false => output.truncate(whole_bytes.end),
            }
            // In rows of a fixed length, a binary column would dilute the remainder's text.
            let max_ratio = if self.has_fixed_length { 2.0 } else { 1.25 };
            let bits_per_row = (8 * (output.len() - start)) as f32 / values.len() as f32;
            if !is_header && bits_per_row > max_ratio * entropy + 2.0 * ENTROPY_MARGIN_BITS {
                output.truncate(start);
                return false;
            }
        }
        if !plan.is_constant() {
            self.references.push((self.positions.len() as u8, samples));
        }
        let mut column = std::mem::take(&mut self.group[group_index]);
        std::mem::swap(&mut column, self.split_columns().1);
        self.group[group_index] = column;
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
            let row_count = self.starts.len();
            let (earlier, column) = self.split_columns();
            coder.decode_column(input, row_count, earlier, column)?;
            self.positions.push(position);
        }
        let prefix_count =
            (self.positions).partition_point(|position| *position < FIRST_SUFFIX_POSITION);
        self.columns[prefix_count..self.positions.len()].reverse();
        self.positions[prefix_count..].reverse();
        let mut columns = &self.columns[..];
        for (anchors, displacement, column_count) in self.iterate_runs() {
            scatter_columns(
                self.level,
                columns.split_off(..column_count)?,
                anchors,
                displacement,
                page,
            );
        }
        self.cover_columns(coverage);
        Some(())
    }

    /// Yields the rows' offsets, the displacement and the length of each run of adjacent columns.
    /// The suffix's positions must be in descending order, which is that of their addresses.
    fn iterate_runs(&self) -> impl Iterator<Item = (&[u16], isize, usize)> {
        let is_adjacent = |&left: &u8, &right: &u8| match left {
            ..FIRST_SUFFIX_POSITION => right == left + 1 && right != FIRST_SUFFIX_POSITION,
            _ => right == left - 1,
        };
        self.positions.chunk_by(is_adjacent).map(|run| {
            let anchors = if run[0] < FIRST_SUFFIX_POSITION {
                &self.starts
            } else {
                &self.ends
            };
            (&anchors[..], get_displacement(run[0]), run.len())
        })
    }

    fn cover_columns(&self, coverage: &mut Coverage) {
        for (anchors, displacement, column_count) in self.iterate_runs() {
            coverage.cover_rows(anchors, displacement, column_count * WORD_BYTES);
        }
    }
}
