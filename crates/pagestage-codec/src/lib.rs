//! A lossless codec for single 8 KiB pages that have PostgreSQL's slotted layout.
//!
//! Each part of an encoded page covers some of the page's bytes, and the last part holds all
//! others. A wrong guess about a page's meaning therefore costs space, but never a byte.
//!
//! ```text
//! header         the page's first 24 bytes
//! flags          u8
//! line pointers  two columns                                      (items.rs)
//! arrays         floats and tuple identifiers within items        (arrays.rs)
//! table          the first and last words of items, as columns    (table.rs)
//! remainder      the bytes that nothing above covers              (remainder.rs)
//! ```
//!
//! Integers are little-endian. The format does not depend on the CPU. It has no checksum and no
//! version: the container supplies both, and a changed format needs a new encoding number there.
//! journal/layout-codec.md has the measurements.

#![forbid(unsafe_code)]

mod arrays;
mod column;
mod coverage;
mod input;
mod items;
mod packing;
mod remainder;
mod symbols;
mod table;
#[cfg(test)]
mod tests;
mod transpose;

use fearless_simd::Level;

use crate::arrays::ArrayCoder;
use crate::column::ColumnCoder;
use crate::coverage::Coverage;
use crate::input::Input;
use crate::items::{HEADER_BYTES, Items, PageBounds};
use crate::remainder::{RemainderDecoder, RemainderEncoder};
use crate::table::TableCoder;

/// Size of a page in bytes.
pub const PAGE_SIZE: usize = 8192;

/// The contents of one page.
pub type Page = [u8; PAGE_SIZE];

/// The free space between the line pointers and the items is all zeros.
const FLAG_ZERO_FREE_SPACE: u8 = 1;
/// The bytes from the end of each item to the next multiple of 8 are zeros.
const FLAG_ZERO_PADDING: u8 = 2;
const FLAG_ARRAYS: u8 = 4;
const FLAG_TABLE: u8 = 8;
const ALL_FLAGS: u8 = 15;

/// Bytes that are not an encoded page.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the bytes are not a page in the layout encoding")]
pub struct DecodeError;

/// The buffers that both directions use. None carries information from one page to the next.
struct Parts {
    level: Level,
    columns: ColumnCoder,
    items: Items,
    arrays: ArrayCoder,
    table: TableCoder,
}

impl Parts {
    fn new(level: Level) -> Self {
        Self {
            level,
            columns: ColumnCoder::new(level),
            items: Items::default(),
            arrays: ArrayCoder::new(level),
            table: TableCoder::new(level),
        }
    }

    /// Returns the coverage of the header, the line pointers and the zeros that `flags` declare.
    fn create_coverage(&self, bounds: PageBounds, flags: u8) -> Coverage {
        let mut coverage = Coverage::default();
        coverage.cover_range(match flags & FLAG_ZERO_FREE_SPACE {
            0 => 0..bounds.lower,
            _ => 0..bounds.upper,
        });
        if flags & FLAG_ZERO_PADDING != 0 {
            for item in self.items.list_items() {
                coverage.cover_padding(item.get_end());
            }
        }
        coverage
    }
}

/// The state that one thread reuses for each page that it encodes.
pub struct PageEncoder {
    parts: Parts,
    remainder: RemainderEncoder,
    output: Vec<u8>,
}

impl Default for PageEncoder {
    fn default() -> Self {
        Self::with_level(Level::new())
    }
}

impl PageEncoder {
    fn with_level(level: Level) -> Self {
        Self {
            parts: Parts::new(level),
            remainder: RemainderEncoder::default(),
            output: Vec::new(),
        }
    }

    /// Returns the encoded `page`, or `None` if it is not a slotted page with at least one item.
    /// The result can be longer than the page.
    pub fn encode_page(&mut self, page: &Page) -> Option<&[u8]> {
        let (parts, output) = (&mut self.parts, &mut self.output);
        let bounds = PageBounds::parse(page)?;
        parts.items.parse_page(parts.level, page, bounds)?;
        let has_arrays = parts.arrays.find_arrays(page, parts.items.list_items());
        let has_table = (parts.table).select_rows(parts.items.list_items(), &parts.arrays);
        let free_space = &page[bounds.lower..bounds.upper];
        let has_zero_free_space = free_space.iter().fold(0, |bits, byte| bits | byte) == 0;
        let flags = (u8::from(has_zero_free_space) * FLAG_ZERO_FREE_SPACE)
            | (u8::from(parts.items.has_zero_padding(page)) * FLAG_ZERO_PADDING)
            | (u8::from(has_arrays) * FLAG_ARRAYS)
            | (u8::from(has_table) * FLAG_TABLE);
        let mut coverage = parts.create_coverage(bounds, flags);

        output.clear();
        output.extend_from_slice(&page[..HEADER_BYTES]);
        output.push(flags);
        (parts.items).encode_pointers(parts.level, page, bounds, &mut parts.columns, output);
        if has_arrays {
            let items = parts.items.list_items();
            (parts.arrays).encode_arrays(page, items, &mut parts.columns, &mut coverage, output);
        }
        if has_table {
            (parts.table).encode_table(page, &mut parts.columns, &mut coverage, output);
        }
        (self.remainder).encode_remainder(parts.level, page, &coverage, output)?;
        Some(output)
    }
}

/// The state that one thread reuses for each page that it decodes.
pub struct PageDecoder {
    parts: Parts,
    remainder: RemainderDecoder,
}

impl Default for PageDecoder {
    fn default() -> Self {
        Self::with_level(Level::new())
    }
}

impl PageDecoder {
    fn with_level(level: Level) -> Self {
        Self {
            parts: Parts::new(level),
            remainder: RemainderDecoder::default(),
        }
    }

    /// Overwrites `page` with the page that `encoded` holds. For any input, the memory is bounded,
    /// and the time is linear in its length plus [`PAGE_SIZE`]. Damaged input can decode to another
    /// page, so the caller must check a hash of the result.
    pub fn decode_page(&mut self, encoded: &[u8], page: &mut Page) -> Result<(), DecodeError> {
        self.decode_parts(&mut Input::new(encoded), page)
            .ok_or(DecodeError)
    }

    fn decode_parts(&mut self, input: &mut Input, page: &mut Page) -> Option<()> {
        let parts = &mut self.parts;
        page.fill(0);
        page[..HEADER_BYTES].copy_from_slice(input.read_bytes(HEADER_BYTES)?);
        let flags = input.read_u8().filter(|flags| flags & !ALL_FLAGS == 0)?;
        let bounds = PageBounds::parse(page)?;
        (parts.items).decode_pointers(input, bounds, &mut parts.columns, page)?;
        parts.items.parse_page(parts.level, page, bounds)?;
        let items = parts.items.list_items();
        let mut coverage = parts.create_coverage(bounds, flags);
        if flags & FLAG_ARRAYS != 0 {
            (parts.arrays).decode_arrays(input, items, &mut parts.columns, &mut coverage, page)?;
        }
        if flags & FLAG_TABLE != 0 {
            (parts.table).decode_table(input, items, &mut parts.columns, &mut coverage, page)?;
        }
        (self.remainder).decode_remainder(parts.level, input, &coverage, page)?;
        input.is_empty().then_some(())
    }
}
