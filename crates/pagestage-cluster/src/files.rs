//! Creation of files and directories that only their user can access.

use std::fs::{self, DirBuilder, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use tempfile::NamedTempFile;

use crate::error::{PathContext, Result};

/// Creates `path` and its missing parents with mode 0700.
pub(crate) fn create_private_directory(path: &Path) -> Result<()> {
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(path)
        .with_path("create directory", path)
}

/// Atomically creates or replaces `path` with mode 0600, creating its directory if necessary.
pub(crate) fn write_private_file(path: &Path, contents: &str) -> Result<()> {
    let directory = path.parent().unwrap_or(Path::new("."));
    create_private_directory(directory)?;
    let mut file = NamedTempFile::new_in(directory).with_path("create", path)?;
    file.write_all(contents.as_bytes())
        .with_path("write", path)?;
    // Without the sync, a power loss after the rename could leave an empty file.
    file.as_file().sync_data().with_path("sync", path)?;
    file.persist(path).with_path("create", path)?;
    // Without this one, it could remove an authority whose certificates are already distributed.
    sync_parent(path)
}

/// Durably removes `path`, if it exists.
pub(crate) fn remove_file(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_path("remove", path),
    }?;
    sync_parent(path)
}

fn sync_parent(path: &Path) -> Result<()> {
    let directory = path.with_file_name(".");
    (File::open(&directory).and_then(|directory| directory.sync_all()))
        .with_path("sync", &directory)
}

/// An exclusive lock on a cluster directory.
pub(crate) struct DirectoryLock(File);

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        // Closing the descriptor would leave the lock held by a child that another thread forked.
        let _ = self.0.unlock();
    }
}

pub(crate) fn lock_directory(directory: &Path) -> Result<DirectoryLock> {
    let file = File::open(directory).with_path("open", directory)?;
    file.lock().with_path("lock", directory)?;
    Ok(DirectoryLock(file))
}
