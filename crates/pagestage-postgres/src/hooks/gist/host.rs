//! Temporary files and index pages of one participant.

use std::collections::HashMap;
use std::ffi::{CStr, CString, c_void};
use std::io;

use pagestage_rtree::{Entry, FileId, FileKind, Host, PageKind};
use pgrx::pg_sys::ForkNumber::MAIN_FORKNUM;
use pgrx::pg_sys::{File, FileSet, Relation, WaitEventIO};
use pgrx::prelude::*;

use super::operator_class::OperatorClass;
use super::page::{DOWNLINK_OFFSET, format_page};
use super::progress::report_progress;
use super::{plan, scheduling};
use crate::ffi;

const ROOT_BLOCK: u32 = 0;

pub struct ServerHost {
    index: Relation,
    operator_class: OperatorClass,
    /// For allocations that end with a call.
    context: pg_sys::MemoryContext,
    participant: u32,
    /// Null in a build without workers, whose files are private.
    file_set: *mut FileSet,
    files: HashMap<FileId, File>,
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
            participant,
            file_set,
            files: HashMap::new(),
            packed_row_count: 0,
        }
    }

    /// Precedes all other reservations.
    pub fn reserve_root(&mut self) {
        let block = self.reserve_blocks(1);
        assert_eq!(block, ROOT_BLOCK, "the index already contains data");
    }

    /// Closes the files of other participants, so that their deletion frees the space.
    pub fn close_foreign_files(&mut self) {
        let participant = self.participant;
        for (_, file) in self.files.extract_if(|id, _| id.participant != participant) {
            // SAFETY: the file is open, and its handle is gone.
            unsafe { pg_sys::FileClose(file) };
        }
    }

    /// Closes all files, and deletes this participant's buckets, which no one may read any more.
    /// After an error, the resource owner and the file set do this.
    pub fn close_files(&mut self) {
        for (id, file) in self.files.drain() {
            // SAFETY: the file is open, and its handle is gone.
            unsafe { pg_sys::FileClose(file) };
            let is_own_bucket_file =
                id.participant == self.participant && id.kind == FileKind::Buckets;
            if is_own_bucket_file && !self.file_set.is_null() {
                // SAFETY: the file set is attached.
                unsafe { pg_sys::FileSetDelete(self.file_set, format_name(id).as_ptr(), true) };
            }
        }
    }

    fn open_file(&mut self, id: FileId) -> File {
        // SAFETY: the file set is attached, and the name is a C string.
        let file = *self.files.entry(id).or_insert_with(|| unsafe {
            if self.file_set.is_null() {
                pg_sys::PrepareTempTablespaces();
                pg_sys::OpenTemporaryFile(false)
            } else if id.participant == self.participant {
                pg_sys::FileSetCreate(self.file_set, format_name(id).as_ptr())
            } else {
                pg_sys::FileSetOpen(self.file_set, format_name(id).as_ptr(), libc::O_RDONLY)
            }
        });
        assert!(file > 0, "temporary file {id:?} does not exist");
        file
    }

    /// Repeats `transfer`, which is `FileReadV` or `FileWriteV`, until it has moved all of `bytes`.
    fn transfer_bytes(
        &mut self,
        operation: &str,
        id: FileId,
        position: u64,
        bytes: *mut [u8],
        transfer: impl Fn(File, &pg_sys::iovec, i64) -> isize,
    ) {
        let (file, mut done_count) = (self.open_file(id), 0);
        while done_count < bytes.len() {
            let vector = pg_sys::iovec {
                iov_base: bytes.cast::<c_void>().wrapping_byte_add(done_count),
                iov_len: bytes.len() - done_count,
            };
            let offset = position as usize * size_of::<Entry>() + done_count;
            match transfer(file, &vector, offset as i64) {
                count @ 1.. => done_count += count as usize,
                0 => raise_file_error(operation, file, io::ErrorKind::UnexpectedEof.into()),
                _ => raise_file_error(operation, file, io::Error::last_os_error()),
            }
        }
    }

    /// Extends the index by `block_count` zero pages that only the caller writes (G2), and returns
    /// the first.
    fn reserve_blocks(&mut self, block_count: usize) -> u32 {
        let lock_mode = pg_sys::ExclusiveLock as pg_sys::LOCKMODE;
        // SAFETY: the index is open. The extension lock also excludes members of the lock group.
        unsafe {
            pg_sys::LockRelationForExtension(self.index, lock_mode);
            let first_block = plan::count_blocks(self.index);
            let count = (i32::try_from(block_count).ok())
                .filter(|&count| first_block.checked_add_signed(count + 1).is_some())
                .expect("the index has at most 2^32 - 2 blocks");
            let storage = pg_sys::smgropen((*self.index).rd_locator, (*self.index).rd_backend);
            pg_sys::smgrzeroextend(storage, MAIN_FORKNUM, first_block, count, true);
            pg_sys::UnlockRelationForExtension(self.index, lock_mode);
            first_block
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
        let bytes = std::ptr::from_ref(bytemuck::cast_slice::<_, u8>(entries)).cast_mut();
        // SAFETY: the file is open, and the vector is a part of `entries`.
        self.transfer_bytes(
            "write to",
            id,
            position,
            bytes,
            |file, vector, offset| unsafe {
                pg_sys::FileWriteV(
                    file,
                    vector,
                    1,
                    offset,
                    WaitEventIO::WAIT_EVENT_BUFFILE_WRITE,
                )
            },
        );
    }

    fn read_entries(&mut self, id: FileId, position: u64, entries: &mut [Entry]) {
        let bytes = bytemuck::cast_slice_mut::<_, u8>(entries);
        // SAFETY: the file is open, and the vector is a part of `entries`, which accept any bytes.
        self.transfer_bytes(
            "read from",
            id,
            position,
            bytes,
            |file, vector, offset| unsafe {
                pg_sys::FileReadV(
                    file,
                    vector,
                    1,
                    offset,
                    WaitEventIO::WAIT_EVENT_BUFFILE_READ,
                )
            },
        );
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

fn format_name(id: FileId) -> CString {
    CString::new(format!("{:?}.{}", id.kind, id.participant)).expect("the name has no zero byte")
}

fn raise_file_error(operation: &str, file: File, error: io::Error) -> ! {
    let code = match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
            PgSqlErrorCode::ERRCODE_DISK_FULL
        }
        _ => PgSqlErrorCode::ERRCODE_IO_ERROR,
    };
    // SAFETY: an open file has a path.
    let path = unsafe { CStr::from_ptr(pg_sys::FilePathName(file)) };
    ereport!(
        ERROR,
        code,
        format!("could not {operation} file {path:?}: {error}")
    );
}
