//! Finds the end of the WAL before redo, which would already write to the store.

use std::ffi::c_char;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;

use pgrx::pg_sys::{XLOG_BLCKSZ, XLogReaderState};
use pgrx::prelude::*;

use crate::error::{OrRaise, PathContext};

const DIRECTORY: &str = "pg_wal";

struct SegmentReader {
    /// Only archive recovery, which is refused, changes the timeline.
    timeline: u32,
    segment_bytes: u64,
    open_segment: Option<(u64, File)>,
}

impl SegmentReader {
    fn read_at(&mut self, position: u64, buffer: &mut [u8]) -> io::Result<()> {
        let number = position / self.segment_bytes;
        let (_, file) = match &self.open_segment {
            Some(segment) if segment.0 == number => segment,
            _ => {
                let path = format!(
                    "{DIRECTORY}/{:08X}{:08X}{:08X}",
                    self.timeline,
                    position >> 32,
                    u64::from(position as u32) / self.segment_bytes
                );
                self.open_segment.insert((number, File::open(path)?))
            }
        };
        file.read_exact_at(buffer, position % self.segment_bytes)
    }
}

/// Returns a position at or after every flush position that this data directory has had. It reads
/// the WAL from the last checkpoint, and runs in the postmaster while that has no child.
pub fn find_wal_end() -> u64 {
    // SAFETY: the control file is in shared memory, and `segments` outlives the reader.
    unsafe {
        let (mut wal_end, mut timeline) = (0, 0);
        pg_sys::GetOldestRestartPoint(&mut wal_end, &mut timeline);
        let mut segments = SegmentReader {
            timeline,
            segment_bytes: pg_sys::wal_segment_size as u64,
            open_segment: None,
        };
        let mut routine = pg_sys::XLogReaderRoutine {
            page_read: Some(read_page),
            ..Default::default()
        };
        let reader = pg_sys::XLogReaderAllocate(
            pg_sys::wal_segment_size,
            std::ptr::null(),
            &mut routine,
            (&raw mut segments).cast(),
        );
        assert!(!reader.is_null(), "out of memory for a WAL reader");
        pg_sys::XLogBeginRead(reader, wal_end);
        while !pg_sys::XLogReadRecord(reader, &mut std::ptr::null_mut()).is_null() {
            wal_end = (*reader).EndRecPtr;
        }
        // A flush can end at a page boundary inside a record.
        wal_end = wal_end.max((*reader).missingContrecPtr);
        pg_sys::XLogReaderFree(reader);
        wal_end
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn read_page(
    reader: *mut XLogReaderState,
    page_position: u64,
    _required_bytes: i32,
    _record_position: u64,
    page: *mut c_char,
) -> i32 {
    // SAFETY: `private_data` is from `find_wal_end`, and `page` is one WAL page long.
    let result = unsafe {
        (*(*reader).private_data.cast::<SegmentReader>()).read_at(
            page_position,
            std::slice::from_raw_parts_mut(page.cast(), XLOG_BLCKSZ as usize),
        )
    };
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => {
            pg_sys::XLogPageReadResult::XLREAD_FAIL
        }
        result => {
            result.with_path("read a segment in", DIRECTORY).or_raise();
            XLOG_BLCKSZ as i32
        }
    }
}
