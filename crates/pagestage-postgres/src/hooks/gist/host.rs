//! Temporary files and index pages of one participant.

use pagestage_rtree::{Entry, FileId, Host, PageKind};
use pgrx::pg_sys::ForkNumber::MAIN_FORKNUM;
use pgrx::pg_sys::{FileSet, Relation};
use pgrx::prelude::*;

use super::operator_class::OperatorClass;
use super::page::{DOWNLINK_OFFSET, format_page};
use crate::ffi;
use crate::hooks::parallel_build::files::TemporaryFiles;
use crate::hooks::parallel_build::{extend_and_unlock, report_progress, scheduling};

const ROOT_BLOCK: u32 = 0;

pub struct ServerHost {
    index: Relation,
    operator_class: OperatorClass,
    /// For allocations that end with a call.
    context: pg_sys::MemoryContext,
    pub files: TemporaryFiles,
    packed_row_count: u64,
}

impl ServerHost {
    /// # Safety
    ///
    /// `index` must be supported. It, `context` and `file_set` must outlive the value.
    pub unsafe fn new(
        index: Relation,
        context: pg_sys::MemoryContext,
        participant: u32,
        file_set: *mut FileSet,
    ) -> Self {
        Self {
            index,
            // SAFETY: the caller's guarantee.
            operator_class: unsafe { OperatorClass::new(index) },
            context,
            // SAFETY: the caller's guarantee.
            files: unsafe { TemporaryFiles::new(participant, file_set) },
            packed_row_count: 0,
        }
    }

    /// Precedes all other reservations.
    pub fn reserve_root(&mut self) {
        let block = self.reserve_blocks(1);
        assert_eq!(block, ROOT_BLOCK, "the index already contains data");
    }

    fn reserve_blocks(&mut self, block_count: usize) -> u32 {
        // SAFETY: the index is open.
        unsafe {
            pg_sys::LockRelationForExtension(self.index, pg_sys::ExclusiveLock as pg_sys::LOCKMODE);
            extend_and_unlock(self.index, ROOT_BLOCK, block_count)
        }
    }

    /// Logs and writes reserved blocks. The bulk writer fills only blocks past the size at its start
    /// with zeros, so it does not touch those of other participants (G2).
    fn write_blocks(&mut self, first_block: u32, kind: PageKind, pages: &[&[Entry]]) -> Vec<Entry> {
        let mut downlinks = Vec::with_capacity(pages.len());
        // SAFETY: the index is open, each buffer is a whole page, and nothing outlives the reset.
        unsafe {
            let caller_context = pg_sys::MemoryContextSwitchTo(self.context);
            let writer = ffi::smgr_bulk_start_rel(self.index, MAIN_FORKNUM);
            for (block, entries) in (first_block..).zip(pages) {
                self.check_interrupts();
                let buffer = ffi::smgr_bulk_get_buf(writer);
                format_page(buffer.cast(), kind, entries);
                ffi::smgr_bulk_write(writer, block, buffer, true);
                let key = self.operator_class.compute_union(entries);
                downlinks.push(Entry::new(key, block, DOWNLINK_OFFSET));
            }
            ffi::smgr_bulk_finish(writer);
            pg_sys::MemoryContextSwitchTo(caller_context);
            pg_sys::MemoryContextReset(self.context);
        }
        if kind == PageKind::Leaf {
            self.packed_row_count += pages.iter().map(|page| page.len() as u64).sum::<u64>();
            report_progress(
                pg_sys::PROGRESS_CREATEIDX_TUPLES_DONE,
                self.packed_row_count,
            );
        }
        downlinks
    }

    /// Sets the count that the progress view shows, to include the rows of other participants.
    pub fn set_packed_row_count(&mut self, row_count: u64) {
        self.packed_row_count = row_count;
        report_progress(pg_sys::PROGRESS_CREATEIDX_TUPLES_DONE, row_count);
    }
}

impl Host for ServerHost {
    fn write_entries(&mut self, id: FileId, position: u64, entries: &[Entry]) {
        let offset = position * size_of::<Entry>() as u64;
        self.files
            .write_bytes(id, offset, bytemuck::cast_slice(entries));
    }

    fn read_entries(&mut self, id: FileId, position: u64, entries: &mut [Entry]) {
        let offset = position * size_of::<Entry>() as u64;
        self.files
            .read_bytes(id, offset, bytemuck::cast_slice_mut(entries));
    }

    fn write_pages(&mut self, kind: PageKind, pages: &[&[Entry]], downlinks: &mut Vec<Entry>) {
        let first_block = self.reserve_blocks(pages.len());
        pagestage_fault::hit("postgres.gist.blocks_reserved");
        downlinks.extend(self.write_blocks(first_block, kind, pages));
    }

    fn write_root(&mut self, kind: PageKind, entries: &[Entry]) {
        self.write_blocks(ROOT_BLOCK, kind, &[entries]);
    }

    fn check_interrupts(&mut self) {
        scheduling::yield_if_due(scheduling::ROWS_PER_PAGE_STEP);
        pgrx::check_for_interrupts!();
    }
}
