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

/// How much of a file range is in the page cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CacheState {
    /// Clean and dirty bytes.
    pub cached_bytes: u64,
    /// Bytes whose write-back has not started.
    pub dirty_bytes: u64,
}

/// Returns the state of `offset..offset + length`. Fails with `ENOSYS` before Linux 6.5, and may
/// fail with `EPERM` under a seccomp filter.
pub fn get_cache_state(file: impl AsFd, offset: u64, length: u64) -> io::Result<CacheState> {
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
    let [cached_bytes, dirty_bytes, ..] =
        page_counts.map(|page_count| page_count * rustix::param::page_size() as u64);
    Ok(CacheState {
        cached_bytes,
        dirty_bytes,
    })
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
