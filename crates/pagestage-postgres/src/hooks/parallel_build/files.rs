//! The temporary files that one participant has open.

use std::collections::HashMap;
use std::ffi::{CStr, CString, c_void};
use std::io;

pub use pagestage_rtree::{FileId, FileKind};
use pgrx::pg_sys::{File, FileSet, WaitEventIO};
use pgrx::prelude::*;

pub struct TemporaryFiles {
    participant: u32,
    /// Null in a build without workers, whose files are private.
    file_set: *mut FileSet,
    files: HashMap<FileId, File>,
}

impl TemporaryFiles {
    /// # Safety
    ///
    /// `file_set` must outlive the value.
    pub unsafe fn new(participant: u32, file_set: *mut FileSet) -> Self {
        Self {
            participant,
            file_set,
            files: HashMap::new(),
        }
    }

    pub fn get_own_id(&self, kind: FileKind) -> FileId {
        FileId {
            participant: self.participant,
            kind,
        }
    }

    pub fn write_bytes(&mut self, id: FileId, position: u64, bytes: &[u8]) {
        let bytes = std::ptr::from_ref(bytes).cast_mut();
        // SAFETY: the file is open, and the vector is a part of `bytes`.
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

    pub fn read_bytes(&mut self, id: FileId, position: u64, bytes: &mut [u8]) {
        // SAFETY: the file is open, and the vector is a part of `bytes`.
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
            let offset = position as usize + done_count;
            match transfer(file, &vector, offset as i64) {
                count @ 1.. => done_count += count as usize,
                0 => raise_file_error(operation, file, io::ErrorKind::UnexpectedEof.into()),
                _ => raise_file_error(operation, file, io::Error::last_os_error()),
            }
        }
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
