//! Keeps an outdated page of a status log, such as `pg_xact`, from being used (W14).
//!
//! The server calls the hooks while it holds the page's I/O lock, which orders the writes and reads
//! of one page. It may be in a critical section.

use std::ffi::{CStr, c_char, c_int};
use std::io::{self, ErrorKind};
use std::path::Path;

use pagestage_pgdata::page_lsns::{self, LsnFile};
use pagestage_pgdata::status_counts::{self, CountedLog, SEGMENT_PAGE_COUNT, SegmentCounts};
use pagestage_proto::Page;
use pgrx::prelude::*;

use crate::error::{Error, OrRaise, PathContext, Result};
use crate::shared::local_file;

const UNCHECKED_DETAIL: &str = "The server may not notice an outdated file of a status log.";

fn has_directory() -> bool {
    Path::new(page_lsns::DIRECTORY).exists()
}

fn create_error(log: CountedLog, page_number: u32) -> Error {
    Error::StatusPageOutdated {
        path: log.get_segment_path(page_number),
        page_number,
    }
}

/// Precedes redo, which could add as many entries to an outdated page as it lacks.
pub fn check_files() -> Result<()> {
    if !has_directory() {
        return Ok(());
    }
    let (saved, counts) = (SegmentCounts::read_saved()?, SegmentCounts::count_files()?);
    if let Some((log, page_number)) = counts.find_outdated_page(&saved) {
        return Err(create_error(log, page_number));
    }
    status_counts::remove_current()?;
    // The saved counts can also be of removed files.
    if let result @ Err(_) = saved.write_current().and_then(|()| counts.write_current()) {
        // The disk may be full. Without the counts, a write could not tell that it lowers one.
        status_counts::remove_saved()?;
        result.or_warn(UNCHECKED_DETAIL);
    }
    Ok(())
}

/// Saves the counts for the next start, around the `advance_stamps` of a checkpoint. The earlier
/// counts stay valid, so a full disk fails no checkpoint.
pub fn save_counts(advance_stamps: impl FnOnce() -> Result<()>) -> Result<()> {
    let result = has_directory().then(status_counts::prepare_save);
    advance_stamps()?;
    match result.unwrap_or(Ok(false)).map_err(Error::from) {
        Ok(true) => Ok(status_counts::complete_save()?),
        Err(error) if !error.is_disk_full() => Err(error),
        _ => Ok(()),
    }
}

/// # Safety
///
/// `directory` must be a C string.
unsafe fn find_log(directory: *const c_char) -> Option<CountedLog> {
    // SAFETY: guaranteed by the caller.
    CountedLog::find_for_directory(unsafe { CStr::from_ptr(directory) }.to_str().ok()?)
}

/// Returns the default value if the log has no counts.
fn access_counts<T: Default>(
    log: CountedLog,
    flags: c_int,
    access: impl FnOnce(LsnFile) -> io::Result<T>,
) -> Result<T> {
    let path = log.get_count_path();
    match local_file::open_file(&path, flags) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
        result => Ok((result.map(LsnFile).and_then(access)).with_path("access", path)?),
    }
}

fn read_count(log: CountedLog, page_number: u32) -> Result<u64> {
    access_counts(log, libc::O_RDONLY, |file| {
        Ok(file.read_entries(page_number, 1)?[0])
    })
}

fn write_count(log: CountedLog, page_number: u32, count: u64) -> Result<()> {
    let flags = libc::O_WRONLY | libc::O_CREAT;
    access_counts(log, flags, |file| file.write_entries(page_number, &[count]))
}

/// Precedes the write of a page with `count` entries. Redo and the end of a recovery can lower a count.
fn lower_counts(log: CountedLog, page_number: u32, count: u64) -> Result<()> {
    // After a wraparound, or with `track_commit_timestamp` on again, a new file has the name of a removed one.
    let is_new_file =
        (log.get_segment_path(page_number).metadata()).is_ok_and(|file| file.len() == 0);
    let (first_page, limits) = match is_new_file {
        true => (
            page_number - page_number % SEGMENT_PAGE_COUNT as u32,
            &[0; SEGMENT_PAGE_COUNT][..],
        ),
        false => (page_number, &[count][..]),
    };
    let is_lowered = access_counts(log, libc::O_RDWR, |file| {
        let counts = file.read_entries(first_page, limits.len())?;
        match counts
            .iter()
            .zip(limits)
            .any(|(count, limit)| count > limit)
        {
            true => file.write_entries(first_page, limits).map(|()| true),
            false => Ok(false),
        }
    })?;
    match is_lowered && log.is_durable() {
        true => Ok(status_counts::remove_saved()?),
        false => Ok(()),
    }
}

/// Returns the count of `page`.
#[pg_guard]
pub unsafe extern "C-unwind" fn begin_write(
    directory: *const c_char,
    page_number: i64,
    page: *const c_char,
) -> u64 {
    // SAFETY: the server passes a C string.
    let Some(log) = (unsafe { find_log(directory) }) else {
        return 0;
    };
    let mut copy = [0; pagestage_proto::PAGE_SIZE];
    // SAFETY: it is a whole page. Other processes can add entries meanwhile, so it is not borrowed.
    unsafe {
        page.cast::<u8>()
            .copy_to_nonoverlapping(copy.as_mut_ptr(), copy.len())
    };
    let (page_number, count) = (page_number as u32, log.count_entries(&copy));
    if let Err(error) = lower_counts(log, page_number, count) {
        PANIC!("pagestage: {error}");
    }
    count
}

#[pg_guard]
pub unsafe extern "C-unwind" fn finish_write(
    directory: *const c_char,
    page_number: i64,
    count: u64,
) {
    // SAFETY: the server passes a C string.
    if let Some(log) = unsafe { find_log(directory) }.filter(|_| count > 0)
        && let Err(error) = write_count(log, page_number as u32, count)
    {
        // The earlier count is still a lower bound.
        log!("pagestage: {error}; an outdated version of this page would not be noticed");
    }
}

#[pg_guard]
pub unsafe extern "C-unwind" fn check_read(
    directory: *const c_char,
    page_number: i64,
    page: *const c_char,
) -> bool {
    // SAFETY: the server passes a C string, and a page that no other process uses during its input.
    let (Some(log), page) = (unsafe { (find_log(directory), &*page.cast::<Page>()) }) else {
        return true;
    };
    let error = match read_count(log, page_number as u32) {
        Ok(count) if log.count_entries(page) >= count => return true,
        Ok(_) => create_error(log, page_number as u32),
        Err(error) => error,
    };
    warning!("pagestage: {error}");
    false
}
