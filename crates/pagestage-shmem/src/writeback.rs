//! Safe wrappers of the system calls that pace write-back (S4). None gives durability.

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

/// Returns the bytes of dirty page cache in `offset..offset + length`. Fails with `ENOSYS` before
/// Linux 6.5, and may fail with `EPERM` under a seccomp filter.
pub fn count_dirty_bytes(file: impl AsFd, offset: u64, length: u64) -> io::Result<u64> {
    /// `libc` defines this number for only some of the architectures that have it.
    const SYS_CACHESTAT: libc::c_long = 451;
    let range = [offset, length];
    let mut page_counts = [0_u64; 5];
    let descriptor = file.as_fd().as_raw_fd();
    // SAFETY: `range` has the layout of `struct cachestat_range` and `page_counts` that of
    // `struct cachestat`, and both outlive the call.
    if unsafe {
        libc::syscall(
            SYS_CACHESTAT,
            descriptor,
            &raw const range,
            &raw mut page_counts,
            0,
        )
    } != 0
    {
        return Err(io::Error::last_os_error());
    }
    let [_cached_count, dirty_count, ..] = page_counts;
    Ok(dirty_count * rustix::param::page_size() as u64)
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
