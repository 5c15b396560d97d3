//! File system operations that the log, the databases and the extents share.

mod pending_writes;
mod truncation;
mod volume;

use std::io;
use std::path::Path;

use pagestage_disk::DurableFile;
pub(crate) use pagestage_disk::{sync_directory, sync_parent};

pub(crate) use self::pending_writes::{PendingWrites, check_write_duration};
pub(crate) use self::truncation::free_deleted_file;
pub(crate) use self::volume::{IDENTITY_FILE_NAME, Volume};

pub(crate) fn is_disk_full(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
    )
}

/// Returns the bytes that an unprivileged process can allocate on the file system of `path`.
pub(crate) fn measure_free_bytes(path: &Path) -> io::Result<u64> {
    let space = rustix::fs::statvfs(path)?;
    Ok(space.f_bavail * space.f_frsize)
}

/// Writes to a file that will be reused for small writes. One large write would leave a folio of up to
/// 2 MiB in the page cache, and ext4 visits all its blocks in each later write and sync
/// (journal/commit-path.md).
pub(crate) fn write_in_small_folios(
    file: &DurableFile,
    data: &[u8],
    offset: u64,
) -> io::Result<()> {
    const MAX_FOLIO_BYTES: usize = 128 << 10;
    (data
        .chunks(MAX_FOLIO_BYTES)
        .zip((offset..).step_by(MAX_FOLIO_BYTES)))
    .try_for_each(|(chunk, offset)| file.write_all_at(chunk, offset))
}
