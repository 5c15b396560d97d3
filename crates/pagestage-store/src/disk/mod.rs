//! File system operations that the log, the databases and the extents share.

mod truncation;

use std::fs::File;
use std::io;
use std::path::Path;

pub(crate) use self::truncation::free_deleted_file;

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

pub(crate) fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

pub(crate) fn sync_parent(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    sync_directory(path.parent().unwrap_or(&path))
}
