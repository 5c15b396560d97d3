//! Safe wrappers of `sync_file_range`, which paces write-back (S4) and gives no durability.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

/// Starts write-back of the dirty pages in `offset..offset + length` without waiting for it to
/// complete. A `length` of zero extends to the end of the file.
pub fn start_writeback(file: impl AsFd, offset: u64, length: u64) -> io::Result<()> {
    sync_file_range(file.as_fd(), offset, length, libc::SYNC_FILE_RANGE_WRITE)
}

/// Waits for the write-back that is already in progress in `offset..offset + length`.
pub fn wait_for_writeback(file: impl AsFd, offset: u64, length: u64) -> io::Result<()> {
    sync_file_range(
        file.as_fd(),
        offset,
        length,
        libc::SYNC_FILE_RANGE_WAIT_BEFORE,
    )
}

fn sync_file_range(file: BorrowedFd<'_>, offset: u64, length: u64, flags: u32) -> io::Result<()> {
    let (Ok(offset), Ok(length)) = (offset.try_into(), length.try_into()) else {
        return Err(rustix::io::Errno::INVAL.into());
    };
    // SAFETY: the call takes no pointer, and `file` is open for its duration.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length, flags) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
