//! Where one participant's pages and downlinks go.

use pgrx::pg_sys::ForkNumber::MAIN_FORKNUM;
use pgrx::pg_sys::{self, Relation};

use super::page::{METAPAGE_BLOCK, PAGE_SIZE, Page};
use super::server::{self, InsertionKey};
use super::spill::StreamWriter;
use super::tuple::Tuple;
use crate::ffi;
use crate::hooks::parallel_build::extend_and_unlock;
use crate::hooks::parallel_build::files::TemporaryFiles;

pub struct Output {
    pub table: Relation,
    pub index: Relation,
    insertion_key: *mut InsertionKey,
    /// The blocks below it are the metapage and the last leaf of each task (G9).
    pub first_free_block: u32,
    pub files: TemporaryFiles,
    pub downlinks: StreamWriter,
}

impl Output {
    /// # Safety
    ///
    /// `index` must be a B-tree. Both relations and the current memory context must outlive the value.
    pub unsafe fn new(table: Relation, index: Relation, files: TemporaryFiles) -> Self {
        // SAFETY: the caller's guarantee. Without a tuple, the key does not need the metapage.
        let insertion_key = unsafe {
            let key = server::_bt_mkscankey(index, std::ptr::null_mut());
            (*key).has_equal_images = ffi::_bt_allequalimage(index, false);
            key
        };
        Self {
            table,
            index,
            insertion_key,
            first_free_block: METAPAGE_BLOCK + 1,
            files,
            downlinks: StreamWriter::default(),
        }
    }

    /// Returns a leaf with `tuples`, whose high key separates `last_left` from `first_right` (G9).
    pub fn create_leaf(&self, tuples: &[u64], last_left: Tuple, first_right: Tuple) -> Page {
        // SAFETY: both are leaf tuples of the index, and the page copies the pivot.
        unsafe {
            let (left, right) = (last_left.as_pointer(), first_right.as_pointer());
            let pivot = server::_bt_truncate(self.index, left, right, self.insertion_key);
            let page = Page::new(0, Some(Tuple::from_pointer(pivot)), tuples);
            server::pfree(pivot.cast());
            page
        }
    }

    /// Returns the first of `block_count` blocks that only the caller writes (G2).
    pub fn reserve_blocks(&self, block_count: usize) -> u32 {
        // SAFETY: the index is open.
        let first_block = unsafe {
            server::LockRelationForExtension(self.index, pg_sys::ExclusiveLock as pg_sys::LOCKMODE);
            extend_and_unlock(self.index, self.first_free_block, block_count)
        };
        pagestage_fault::hit("postgres.btree.blocks_reserved");
        first_block
    }

    /// Logs and writes reserved blocks. The bulk writer fills only blocks past the size at its start
    /// with zeros, so it does not touch those of other participants (G2).
    pub fn write_pages(&self, blocks: &[u32], pages: &mut [Page]) {
        // SAFETY: the index is open, and each buffer is a whole page, which the writer frees.
        unsafe {
            let writer = ffi::smgr_bulk_start_rel(self.index, MAIN_FORKNUM);
            for (&block, page) in blocks.iter().zip(pages) {
                let buffer = ffi::smgr_bulk_get_buf(writer);
                buffer.copy_from_nonoverlapping(page.as_pointer().cast(), PAGE_SIZE);
                ffi::smgr_bulk_write(writer, block, buffer, true);
            }
            ffi::smgr_bulk_finish(writer);
            server::pfree(writer);
        }
    }

    pub fn write_metapage(&self, root_block: u32, root_level: u32) {
        let mut page = Page::new(0, None, &[]);
        // SAFETY: the function initializes a whole page.
        unsafe {
            let has_equal_images = (*self.insertion_key).has_equal_images;
            server::_bt_initmetapage(page.as_pointer(), root_block, root_level, has_equal_images);
        }
        self.write_pages(&[METAPAGE_BLOCK], &mut [page]);
    }
}
