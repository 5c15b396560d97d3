//! Changes of the entries of a directory. None is durable until that directory is synced.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use pagestage_fault::{EntryChange, track_directory_sync, track_entry_change};

/// An open directory, whose sync cannot fail for lack of descriptors.
#[derive(Debug)]
pub struct Directory(File);

impl Directory {
    /// Opens the directory `path`.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        File::open(path).map(Self)
    }

    /// Makes all completed creations, renames and removals of its entries durable.
    pub fn sync_all(&self) -> io::Result<()> {
        track_directory_sync(&self.0)?;
        self.0.sync_all()
    }
}

/// Opens and syncs the directory `path`.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    Directory::open(path)?.sync_all()
}

/// Syncs the directory that contains `path`.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    sync_directory(path.parent().unwrap_or(&path))
}

/// Creates the directory `path` with mode 0700, unless it exists. The caller syncs its parent.
/// Missing ancestors are created durably.
pub fn create_directory(path: &Path) -> io::Result<()> {
    if let Some(parent) = std::path::absolute(path)?.parent()
        && !parent.exists()
    {
        create_directory(parent)?;
        // Without this sync, a power loss could detach the whole tree.
        sync_parent(parent)?;
    }
    let create = || DirBuilder::new().recursive(true).mode(0o700).create(path);
    track_entry_change(path, EntryChange::Create, create)
}

/// Renames a file or a directory within its directory.
pub fn rename_entry(source: impl AsRef<Path>, destination: impl AsRef<Path>) -> io::Result<()> {
    let (source, destination) = (source.as_ref(), destination.as_ref());
    let rename = || fs::rename(source, destination);
    track_entry_change(destination, EntryChange::Rename { source }, rename)
}

/// Unlinks the file `path`.
pub fn remove_file(path: impl AsRef<Path>) -> io::Result<()> {
    let path = path.as_ref();
    track_entry_change(path, EntryChange::Remove, || fs::remove_file(path))
}

/// Removes the directory `path` and its contents, without following symbolic links.
pub fn remove_tree(path: &Path) -> io::Result<()> {
    if fs::symlink_metadata(path)?.is_symlink() {
        return remove_file(path);
    }
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        let remove_entry = || match entry.file_type()?.is_dir() {
            true => remove_tree(&entry.path()),
            false => remove_file(entry.path()),
        };
        match remove_entry() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => result?,
        }
    }
    track_entry_change(path, EntryChange::Remove, || fs::remove_dir(path))
}
