//! Finds the rows in an index page. A predecessor may be corrupt, so any bytes are accepted.

use pagestage_proto::{PAGE_SIZE, Page};

const HEADER_BYTES: usize = 24;
const LOWER_OFFSET: usize = 12;
const SPECIAL_OFFSET: usize = 16;
const LINE_POINTER_BYTES: usize = 4;
const ROW_ID_BYTES: usize = 6;

/// The last two bytes of a page, from each access method's header.
const MAX_BTREE_CYCLE_ID: u16 = 0xff7f;
const HASH_PAGE_ID: u16 = 0xff80;
const GIST_PAGE_ID: u16 = 0xff81;
const SPGIST_PAGE_ID: u16 = 0xff82;
const IVFFLAT_PAGE_ID: u16 = 0xff84;
const HNSW_PAGE_ID: u16 = 0xff90;
const BRIN_PAGE_TYPES: [u16; 3] = [0xf091, 0xf092, 0xf093];
/// GIN ends its pages with flags instead.
const MAX_GIN_FLAGS: u16 = 0xff;

const BTP_LEAF: u16 = 1;
const F_LEAF: u16 = 1;
const LH_OVERFLOW_OR_BUCKET_PAGE: u16 = 3;
const SPGIST_LEAF: u16 = 4;
const GIN_LEAF: u16 = 2;
const INDEX_SIZE_MASK: u16 = 0x1fff;
const INDEX_ALT_TID_MASK: u16 = 0x2000;
const BT_IS_POSTING: u16 = 0x2000;
const HNSW_ELEMENT_TUPLE_TYPE: u8 = 1;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct RowId {
    pub block: u32,
    pub offset: u16,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum PageRole {
    /// A metapage or an inner page, which queries for many keys share.
    Upper,
    /// Also any page of an unknown access method.
    Leaf,
}

#[derive(Clone, Copy)]
enum ItemFormat {
    IndexTuple,
    Btree,
    SpGist,
    Hnsw,
}

fn read_u16(bytes: &[u8], offset: usize) -> Option<u16> {
    Some(u16::from_ne_bytes(*bytes.get(offset..)?.first_chunk()?))
}

fn read_row(bytes: &[u8], offset: usize) -> Option<RowId> {
    let [high, low] = [read_u16(bytes, offset)?, read_u16(bytes, offset + 2)?].map(u32::from);
    Some(RowId {
        block: high << 16 | low,
        offset: read_u16(bytes, offset + 4)?,
    })
}

fn iter_items(page: &Page) -> impl Iterator<Item = &[u8]> {
    let lower = read_u16(page, LOWER_OFFSET).map_or(0, usize::from);
    let pointers = page.get(HEADER_BYTES..lower).unwrap_or_default();
    (pointers.as_chunks::<LINE_POINTER_BYTES>().0.iter()).filter_map(|pointer| {
        let bits = u32::from_le_bytes(*pointer) as usize;
        let (offset, length) = (bits & 0x7fff, bits >> 17);
        page.get(offset..offset + length).filter(|_| length > 0)
    })
}

/// Returns whether the first item is an index tuple, and not the center of a list.
fn has_ivfflat_entries(page: &Page) -> bool {
    iter_items(page).next().is_none_or(|item| {
        read_u16(item, ROW_ID_BYTES).map(|info| usize::from(info & INDEX_SIZE_MASK))
            == Some(item.len())
    })
}

fn visit_item(format: ItemFormat, item: &[u8], visit_row: &mut impl FnMut(RowId)) -> Option<()> {
    match format {
        ItemFormat::Btree if read_u16(item, ROW_ID_BYTES)? & INDEX_ALT_TID_MASK != 0 => {
            // A posting list has its position and its length in place of a row. A high key has none.
            let list = read_row(item, 0).filter(|list| list.offset & BT_IS_POSTING != 0)?;
            let rows = item.get(list.block as usize..)?.chunks_exact(ROW_ID_BYTES);
            (rows.take(usize::from(list.offset & 0xfff)))
                .filter_map(|bytes| read_row(bytes, 0))
                .for_each(visit_row);
        }
        ItemFormat::Btree | ItemFormat::IndexTuple => visit_row(read_row(item, 0)?),
        // The low bits are the state, which is zero for a live tuple.
        ItemFormat::SpGist if item[0] & 3 == 0 => visit_row(read_row(item, 6)?),
        ItemFormat::Hnsw if item[0] == HNSW_ELEMENT_TUPLE_TYPE => visit_row(read_row(item, 4)?),
        ItemFormat::SpGist | ItemFormat::Hnsw => {}
    }
    Some(())
}

/// Returns the role of the page in `block`, and passes the rows of a leaf to `visit_row`. A GIN leaf
/// yields none, because a row is under many keys.
pub(crate) fn inspect_page(block: u32, page: &Page, mut visit_row: impl FnMut(RowId)) -> PageRole {
    let read_field = |offset| read_u16(page, offset).unwrap_or(0);
    let special_bytes = PAGE_SIZE.saturating_sub(read_field(SPECIAL_OFFSET).into());
    let has_flag = |distance: usize, flag: u16| read_field(PAGE_SIZE - distance) & flag != 0;
    let (is_leaf, format) = match (special_bytes, read_field(PAGE_SIZE - 2)) {
        _ if block == 0 => (false, None),
        (16, ..=MAX_BTREE_CYCLE_ID) => (has_flag(4, BTP_LEAF), Some(ItemFormat::Btree)),
        (16, HASH_PAGE_ID) => (
            has_flag(4, LH_OVERFLOW_OR_BUCKET_PAGE),
            Some(ItemFormat::IndexTuple),
        ),
        (16, GIST_PAGE_ID) => (has_flag(4, F_LEAF), Some(ItemFormat::IndexTuple)),
        (8, SPGIST_PAGE_ID) => (has_flag(8, SPGIST_LEAF), Some(ItemFormat::SpGist)),
        (8, IVFFLAT_PAGE_ID) => (has_ivfflat_entries(page), Some(ItemFormat::IndexTuple)),
        (8, HNSW_PAGE_ID) => (true, Some(ItemFormat::Hnsw)),
        (8, ..=MAX_GIN_FLAGS) => (has_flag(2, GIN_LEAF), None),
        // Every scan reads all of a BRIN index.
        (8, page_type) => (!BRIN_PAGE_TYPES.contains(&page_type), None),
        _ => (true, None),
    };
    if !is_leaf {
        return PageRole::Upper;
    }
    if let Some(format) = format {
        iter_items(page).for_each(|item| _ = visit_item(format, item, &mut visit_row));
    }
    PageRole::Leaf
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;

    proptest! {
        #[test]
        fn damaged_page_yields_a_bounded_number_of_rows(
            bytes in vec(any::<u8>(), PAGE_SIZE),
            pointers in vec((0..PAGE_SIZE as u32, 0..64_u32), 0..100),
            special_bytes in select(vec![8, 16]),
            page_id in select(vec![0, HASH_PAGE_ID, GIST_PAGE_ID, SPGIST_PAGE_ID, IVFFLAT_PAGE_ID, HNSW_PAGE_ID]),
        ) {
            let mut page: Page = bytes.try_into().unwrap();
            inspect_page(1, &page, |_| ());
            let lower = HEADER_BYTES + pointers.len() * LINE_POINTER_BYTES;
            let special = (PAGE_SIZE - special_bytes) as u16;
            for (offset, value) in [(LOWER_OFFSET, lower as u16), (SPECIAL_OFFSET, special), (PAGE_SIZE - 2, page_id)] {
                page[offset..][..2].copy_from_slice(&value.to_ne_bytes());
            }
            for (pointer, (offset, length)) in page[HEADER_BYTES..].as_chunks_mut().0.iter_mut().zip(&pointers) {
                *pointer = (length << 17 | offset).to_le_bytes();
            }
            let mut row_count = 0;
            inspect_page(1, &page, |_| row_count += 1);
            prop_assert!(row_count <= pointers.len() * (64 / ROW_ID_BYTES));
        }
    }
}
