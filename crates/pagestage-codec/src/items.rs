//! The page header and the line pointers, which locate the items.
//!
//! The line pointers are two columns: the upper 17 bits (flags and length), and the difference
//! between the offset and the one that follows from the previous item. That difference is zero
//! throughout a page that was filled in order.

use fearless_simd::{Level, dispatch};

use crate::column::{Column, ColumnCoder};
use crate::input::Input;
use crate::{PAGE_SIZE, Page};

pub const HEADER_BYTES: usize = 24;
/// Items start at multiples of this.
pub const ITEM_ALIGNMENT: usize = 8;
const OFFSET_BITS: u32 = 15;
const OFFSET_MASK: u32 = (1 << OFFSET_BITS) - 1;
const LENGTH_SHIFT: u32 = 17;

/// `pd_lower`, `pd_upper` and `pd_special`, in ascending order within the page.
#[derive(Clone, Copy)]
pub struct PageBounds {
    pub lower: usize,
    pub upper: usize,
    special: usize,
}

impl PageBounds {
    pub fn parse(page: &Page) -> Option<Self> {
        let [lower, upper, special]: [usize; 3] =
            [12, 14, 16].map(|offset| u16::from_le_bytes([page[offset], page[offset + 1]]).into());
        let is_valid = [HEADER_BYTES + 4, lower, upper, special, PAGE_SIZE].is_sorted()
            && lower.is_multiple_of(4)
            && special.is_multiple_of(ITEM_ALIGNMENT);
        is_valid.then_some(Self {
            lower,
            upper,
            special,
        })
    }
}

/// The line pointer of an aligned, non-empty range between `pd_upper` and `pd_special`. Items can overlap.
#[derive(Clone, Copy)]
pub struct Item(u32);

impl Item {
    #[inline]
    pub fn get_offset(self) -> usize {
        (self.0 & OFFSET_MASK) as usize
    }

    #[inline]
    pub fn get_length(self) -> usize {
        (self.0 >> LENGTH_SHIFT) as usize
    }

    #[inline]
    pub fn get_end(self) -> usize {
        self.get_offset() + self.get_length()
    }
}

#[derive(Default)]
pub struct Items {
    items: Vec<Item>,
    upper_bits: Column,
    offset_errors: Column,
}

#[inline]
fn get_padded_length(pointer: u32) -> u32 {
    ((pointer >> LENGTH_SHIFT) + ITEM_ALIGNMENT as u32 - 1) & !(ITEM_ALIGNMENT as u32 - 1)
}

impl Items {
    /// Returns the items in the order of their line pointers.
    pub fn list_items(&self) -> &[Item] {
        &self.items
    }

    /// Returns `None` if there is no item, one is out of bounds, or together they exceed a page.
    /// The last condition bounds the work of all other parts.
    pub fn parse_page(&mut self, level: Level, page: &Page, bounds: PageBounds) -> Option<()> {
        let pointers = page[HEADER_BYTES..bounds.lower].as_chunks().0;
        self.items.resize(pointers.len(), Item(0));
        let (invalid_count, unused_count, total_bytes) = dispatch!(level, _ => {
            let (mut invalid_count, mut unused_count, mut total_bytes) = (0, 0, 0);
            for (item, bytes) in self.items.iter_mut().zip(pointers) {
                *item = Item(u32::from_le_bytes(*bytes));
                let (offset, length) = (item.0 & OFFSET_MASK, get_padded_length(item.0));
                let is_valid = (offset >= bounds.upper as u32)
                    & (offset + length <= bounds.special as u32)
                    & offset.is_multiple_of(ITEM_ALIGNMENT as u32);
                invalid_count += u32::from((length != 0) & !is_valid);
                unused_count += u32::from(length == 0);
                total_bytes += length;
            }
            (invalid_count, unused_count, total_bytes)
        });
        if unused_count > 0 {
            self.items.retain(|item| item.get_length() != 0);
        }
        (invalid_count == 0 && (1..=PAGE_SIZE as u32).contains(&total_bytes)).then_some(())
    }

    /// Returns whether some item has padding, and all padding is zeros.
    pub fn has_zero_padding(&self, page: &Page) -> bool {
        let length_bits = (self.items.iter()).fold(0, |bits, item| bits | item.0) >> LENGTH_SHIFT;
        let words = page.as_chunks::<ITEM_ALIGNMENT>().0;
        let get_padding = |item: &Item| {
            let last_offset = item.get_end() - 1;
            let word = u64::from_le_bytes(words[last_offset / ITEM_ALIGNMENT]);
            word >> 8 >> (8 * (last_offset % ITEM_ALIGNMENT))
        };
        !(length_bits as usize).is_multiple_of(ITEM_ALIGNMENT)
            && self.items.iter().all(|item| get_padding(item) == 0)
    }

    pub fn encode_pointers(
        &mut self,
        level: Level,
        page: &Page,
        bounds: PageBounds,
        columns: &mut ColumnCoder,
        output: &mut Vec<u8>,
    ) {
        // All three terms are aligned, so the shift drops only zeros.
        let compute_error = |pointer: u32, previous: u32| {
            let end = (pointer & OFFSET_MASK) + get_padded_length(pointer);
            (end.wrapping_sub(previous & OFFSET_MASK) as i32 >> 3) as u32
        };
        let pointers = page[HEADER_BYTES..bounds.lower].as_chunks().0;
        let values = pointers.iter().map(|bytes| u32::from_le_bytes(*bytes));
        let mut previous = bounds.special as u32;
        dispatch!(level, _ => {
            self.upper_bits.set_values(values.clone().map(|pointer| pointer >> OFFSET_BITS));
            if self.items.len() == pointers.len() {
                // Without unused pointers, no row depends on the result of another.
                self.offset_errors.set_row_count(pointers.len());
                let errors = self.offset_errors.get_padded_values_mut();
                errors[0] = compute_error(self.items[0].0, previous);
                let pairs = self.items[1..].iter().zip(&self.items);
                for (error, (item, previous)) in errors[1..].iter_mut().zip(pairs) {
                    *error = compute_error(item.0, previous.0);
                }
                self.offset_errors.repeat_last_value();
            } else {
                self.offset_errors.set_values(values.map(|pointer| match get_padded_length(pointer) {
                    0 => pointer & OFFSET_MASK,
                    _ => compute_error(pointer, std::mem::replace(&mut previous, pointer)),
                }));
            }
        });
        columns.encode_column(&self.upper_bits, output);
        columns.encode_column(&self.offset_errors, output);
    }

    pub fn decode_pointers(
        &mut self,
        input: &mut Input,
        bounds: PageBounds,
        columns: &mut ColumnCoder,
        page: &mut Page,
    ) -> Option<()> {
        let pointers = page[HEADER_BYTES..bounds.lower].as_chunks_mut().0;
        columns.decode_column(input, pointers.len(), &[], &mut self.upper_bits)?;
        columns.decode_column(input, pointers.len(), &[], &mut self.offset_errors)?;
        let fields = (self.upper_bits.get_values().iter()).zip(self.offset_errors.get_values());
        let mut previous_offset = bounds.special as u32;
        for (bytes, (upper_bits, &error)) in pointers.iter_mut().zip(fields) {
            let pointer = upper_bits << OFFSET_BITS;
            let offset = match get_padded_length(pointer) {
                0 => error,
                length => {
                    previous_offset =
                        previous_offset.wrapping_add((error << 3).wrapping_sub(length));
                    previous_offset
                }
            };
            *bytes = (pointer | offset & OFFSET_MASK).to_le_bytes();
        }
        Some(())
    }
}
