//! What one row adds to an index and to its sort files.

use crate::Estimate;

const PAGE_BYTES: u64 = 8192;
/// A page without its header and the smallest special space.
const PAGE_CAPACITY: u64 = PAGE_BYTES - 32;
const TUPLE_HEADER_BYTES: u64 = 8;
const LINE_POINTER_BYTES: u64 = 4;
const TID_BYTES: u64 = 6;
/// The length that precedes a tuple in a sort file.
const SORT_HEADER_BYTES: u64 = 4;
/// A hash entry, or an SP-GiST leaf tuple without a value.
const MIN_TUPLE_BYTES: u64 = 16;
/// GiST and SP-GiST store a bounding box, a signature or a suffix of a long value.
const MAX_SUMMARY_BYTES: u64 = 128;
/// The rows with equal vectors that share an HNSW element.
const HNSW_ROWS_PER_ELEMENT: u64 = 10;
/// An HNSW element without its vector, and its neighbors for `m = 32`.
const HNSW_ELEMENT_OVERHEAD_BYTES: u64 = 500;

/// An access method, with the options that determine the size.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum IndexKind {
    BTree {
        fill_factor: u64,
        deduplicates: bool,
    },
    Gist {
        is_sorted: bool,
    },
    Hash,
    SpGist,
    Gin,
    Brin,
    /// With `normalizes`, different vectors can share an element.
    Hnsw {
        normalizes: bool,
    },
    IvfFlat,
    Other,
}

/// The sizes of a row's indexed values.
#[derive(Debug, Default, Clone, Copy)]
pub struct RowValues {
    /// The values whose size in the index is known: all those of a B-tree, and those of a fixed length.
    pub stored_bytes: u64,
    /// The other values, uncompressed, before the operator class has converted them.
    pub input_bytes: u64,
    /// Whether the first column is null.
    pub is_null: bool,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct RowCost {
    /// In the index, for each row.
    pub row: Estimate,
    /// In the index, once for all rows with the same values.
    pub key: Estimate,
    pub sort: Estimate,
}

impl IndexKind {
    pub fn compute_cost(self, values: RowValues) -> RowCost {
        let tuple_bytes = (TUPLE_HEADER_BYTES + values.stored_bytes).next_multiple_of(8);
        let item_bytes = tuple_bytes + LINE_POINTER_BYTES;
        let summary_bytes = values.input_bytes.min(MAX_SUMMARY_BYTES);
        let value_bytes = values.stored_bytes + values.input_bytes;
        let min_item_bytes = MIN_TUPLE_BYTES + LINE_POINTER_BYTES;
        let mut cost = RowCost::default();
        match self {
            Self::Hash | Self::Hnsw { .. } | Self::IvfFlat if values.is_null => {}
            Self::BTree {
                fill_factor,
                deduplicates,
            } => {
                let filled_bytes = item_bytes * 100 / fill_factor;
                cost.sort = Estimate::exact(tuple_bytes + SORT_HEADER_BYTES);
                cost.row = Estimate::new(filled_bytes, filled_bytes + 1);
                if deduplicates {
                    // A posting list can exceed the fill factor by a tenth of the page.
                    let min_bytes = item_bytes * 100 / (fill_factor + 10).min(100);
                    cost.row = Estimate::new(TID_BYTES, (TID_BYTES * 100).div_ceil(fill_factor));
                    cost.key = Estimate::new(min_bytes - TID_BYTES, filled_bytes - TID_BYTES + 1);
                }
            }
            Self::Gist { is_sorted } => {
                cost.row = Estimate::new(item_bytes, (item_bytes + summary_bytes) * 5 / 3);
                if is_sorted {
                    cost.sort = Estimate::new(tuple_bytes, item_bytes + summary_bytes);
                }
            }
            Self::Hash => {
                cost.row = Estimate::new(min_item_bytes, min_item_bytes * 5 / 2);
                cost.sort = Estimate::new(0, MIN_TUPLE_BYTES + SORT_HEADER_BYTES);
            }
            Self::SpGist => {
                let expected_bytes = (min_item_bytes + values.stored_bytes + summary_bytes) * 2;
                cost.row = Estimate::new(min_item_bytes, expected_bytes);
            }
            Self::Gin => cost.row = Estimate::new(0, 2 * value_bytes + TID_BYTES),
            Self::Brin => {}
            Self::Hnsw { normalizes } => {
                let min_bytes = count_page_share(value_bytes);
                let expected_bytes = count_page_share(value_bytes + HNSW_ELEMENT_OVERHEAD_BYTES);
                cost.row = Estimate::new(0, expected_bytes / HNSW_ROWS_PER_ELEMENT);
                cost.key = match normalizes {
                    true => Estimate::new(min_bytes / HNSW_ROWS_PER_ELEMENT, expected_bytes),
                    false => Estimate::new(min_bytes, expected_bytes),
                };
            }
            Self::IvfFlat => {
                // The zero vector has no cosine distance, and no entry.
                let min_bytes = count_page_share(value_bytes);
                cost.key = Estimate::exact(min_bytes);
                cost.row = Estimate::new(0, count_page_share(value_bytes + min_item_bytes));
                cost.sort = Estimate::new(0, value_bytes + 2 * min_item_bytes);
            }
            Self::Other => cost.row = Estimate::new(0, value_bytes + min_item_bytes),
        }
        cost
    }
}

/// Returns the part of a page that each of many items of `item_bytes` takes. No item spans pages.
fn count_page_share(item_bytes: u64) -> u64 {
    PAGE_BYTES / (PAGE_CAPACITY / item_bytes.max(1)).max(1)
}
