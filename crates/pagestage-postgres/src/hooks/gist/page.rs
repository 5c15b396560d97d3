//! The format of a GiST page whose tuples have one key of four floats.

use pagestage_rtree::{Bounds, Entry, PageKind};
use pgrx::pg_sys::{self, GISTPageOpaqueData, IndexTupleData, ItemIdData, PageHeaderData};

use crate::hooks::parallel_build::encode_item;

const PAGE_SIZE: usize = pg_sys::BLCKSZ as usize;
const ITEMS_START: usize = size_of::<PageHeaderData>();
const TUPLES_END: usize = PAGE_SIZE - size_of::<GISTPageOpaqueData>();
const TUPLE_SIZE: usize = size_of::<IndexTupleData>() + size_of::<Bounds>();
/// The header, and a null bitmap of zeros with its padding.
const NULL_TUPLE_SIZE: usize = 16;
/// `GistBuildLSN`.
const BUILD_LSN: u32 = 1;

/// The offset number in a downlink, which the server sets but does not use.
pub const DOWNLINK_OFFSET: u16 = 0xffff;
pub const PAGE_CAPACITY: usize =
    (TUPLES_END - ITEMS_START) / (TUPLE_SIZE + size_of::<ItemIdData>());

const _: () = assert!(ITEMS_START == 24 && TUPLE_SIZE == 24 && TUPLES_END.is_multiple_of(8));

/// Writes the bytes that `gistinitpage` and `PageAddItem` would. The page has no right link, which
/// only a split needs.
///
/// # Safety
///
/// `page` must point to a whole, aligned page.
pub unsafe fn format_page(page: *mut u8, kind: PageKind, entries: &[Entry]) {
    assert!(entries.len() <= PAGE_CAPACITY, "the page overflows");
    // SAFETY: by the assertion, the items end before the tuples start. Tuples are aligned to 8 bytes.
    unsafe {
        pg_sys::PageInit(page.cast(), PAGE_SIZE, size_of::<GISTPageOpaqueData>());
        let opaque = &mut *page.add(TUPLES_END).cast::<GISTPageOpaqueData>();
        opaque.rightlink = pg_sys::InvalidBlockNumber;
        opaque.gist_page_id = pg_sys::GIST_PAGE_ID as u16;
        opaque.flags = match kind {
            PageKind::Leaf => pg_sys::F_LEAF as u16,
            PageKind::Internal => 0,
        };
        let (items, mut tuples_start) = (page.add(ITEMS_START).cast::<u32>(), TUPLES_END);
        for (index, entry) in entries.iter().enumerate() {
            let (size, flags) = match entry.get_bounds() {
                Some(_) => (TUPLE_SIZE, 0),
                None => (NULL_TUPLE_SIZE, pg_sys::INDEX_NULL_MASK as u16),
            };
            tuples_start -= size;
            let tuple = page.add(tuples_start).cast::<IndexTupleData>();
            pgrx::itemptr::item_pointer_set_all(&mut (*tuple).t_tid, entry.block, entry.offset);
            (*tuple).t_info = size as u16 | flags;
            if let Some(bounds) = entry.get_bounds() {
                tuple.add(1).cast::<Bounds>().write(*bounds);
            }
            items.add(index).write(encode_item(tuples_start, size));
        }
        let header = &mut *page.cast::<PageHeaderData>();
        header.pd_lower = (ITEMS_START + entries.len() * size_of::<ItemIdData>()) as u16;
        header.pd_upper = tuples_start as u16;
        header.pd_lsn.xrecoff = BUILD_LSN;
    }
}
