//! The format of a B-tree page, from `access/nbtree.h`.

use pgrx::pg_sys::{self, ItemIdData, PageHeaderData};

use super::tuple::{Tuple, WORD_SIZE, create_minus_infinity, get_first, iterate_tuples};
use crate::hooks::parallel_build::encode_item;

pub const PAGE_SIZE: usize = pg_sys::BLCKSZ as usize;
pub const ITEM_ID_SIZE: usize = size_of::<ItemIdData>();
const ITEMS_START: usize = size_of::<PageHeaderData>();
const TUPLES_END: usize = PAGE_SIZE - size_of::<Trailer>();
/// For tuples and their item identifiers.
pub const PAGE_CAPACITY: usize = TUPLES_END - ITEMS_START;
/// `BTMaxItemSizeNoHeapTid`.
pub const MAX_PIVOT_SIZE: usize =
    (TUPLES_END - (ITEMS_START + 3 * ITEM_ID_SIZE).next_multiple_of(WORD_SIZE)) / 3 / WORD_SIZE
        * WORD_SIZE;
/// A high key can be this much larger than the leaf tuple from which it derives.
pub const HEAP_TID_SIZE: usize = WORD_SIZE;
/// `P_NONE`.
pub const NO_BLOCK: u32 = 0;
pub const METAPAGE_BLOCK: u32 = 0;
const LEAF_FLAG: u16 = 1;
const ROOT_FLAG: u16 = 2;

const _: () = assert!(PAGE_SIZE != 8192 || MAX_PIVOT_SIZE == 2712);

/// `BTPageOpaqueData`.
#[repr(C)]
struct Trailer {
    previous_block: u32,
    next_block: u32,
    level: u32,
    flags: u16,
    vacuum_cycle: u16,
}

#[derive(Clone)]
pub struct Page([u64; PAGE_SIZE / WORD_SIZE]);

impl Page {
    /// Only the rightmost page of a level has no `high_key`. The first of the `tuples` of an internal
    /// page loses its key.
    pub fn new(level: u32, high_key: Option<Tuple>, tuples: &[u64]) -> Self {
        let mut page = Self([0; _]);
        // SAFETY: the array is a whole, aligned page.
        unsafe { pg_sys::PageInit(page.as_pointer(), PAGE_SIZE, size_of::<Trailer>()) };
        let trailer = page.get_trailer();
        (trailer.level, trailer.flags) = (level, if level == 0 { LEAF_FLAG } else { 0 });
        if let Some(high_key) = high_key {
            page.add_item(high_key.as_words());
        }
        for (position, tuple) in iterate_tuples(tuples).enumerate() {
            match level > 0 && position == 0 {
                true => page.add_item(&[create_minus_infinity(tuple.get_address().0)]),
                false => page.add_item(tuple.as_words()),
            }
        }
        page
    }

    pub fn as_pointer(&mut self) -> pg_sys::Page {
        self.0.as_mut_ptr().cast()
    }

    /// A page without siblings is the root.
    pub fn set_siblings(&mut self, previous_block: u32, next_block: u32) {
        let trailer = self.get_trailer();
        (trailer.previous_block, trailer.next_block) = (previous_block, next_block);
        if previous_block == NO_BLOCK && next_block == NO_BLOCK {
            trailer.flags |= ROOT_FLAG;
        }
    }

    /// The page must not be the rightmost.
    pub fn get_high_key(&self) -> Tuple<'_> {
        let item = bytemuck::cast_slice::<_, u32>(&self.0)[ITEMS_START / ITEM_ID_SIZE];
        get_first(&self.0[(item & 0x7fff) as usize / WORD_SIZE..])
    }

    fn add_item(&mut self, words: &[u64]) {
        // SAFETY: the page begins with its header.
        let header = unsafe { &mut *self.as_pointer().cast::<PageHeaderData>() };
        let (lower, upper, size) = (
            header.pd_lower as usize,
            header.pd_upper as usize,
            size_of_val(words),
        );
        assert!(lower + ITEM_ID_SIZE + size <= upper, "the page overflows");
        (header.pd_lower, header.pd_upper) = ((lower + ITEM_ID_SIZE) as u16, (upper - size) as u16);
        self.0[(upper - size) / WORD_SIZE..upper / WORD_SIZE].copy_from_slice(words);
        bytemuck::cast_slice_mut(&mut self.0)[lower / ITEM_ID_SIZE] =
            encode_item(upper - size, size);
    }

    fn get_trailer(&mut self) -> &mut Trailer {
        // SAFETY: the trailer is aligned, and any bytes are a value of it.
        unsafe { &mut *self.as_pointer().add(TUPLES_END).cast() }
    }
}
