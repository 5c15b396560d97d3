//! Unsynced changes of directory entries: creation, rename and removal.
//!
//! Each directory has an undo directory. It holds a log of the changes since the last sync, and
//! keeps alive what they removed. As POSIX allows, the sync of a file does not make its name durable,
//! and changes of different names become durable in any order.

use std::collections::HashSet;
use std::ffi::OsString;
use std::fs::{self, DirBuilder, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use super::{PowerLoss, get_undo_path};

const LOG_FILE_NAME: &str = "log";

/// Gives the records the order of the changes. One process at a time changes a durable directory.
static LOCK: Mutex<()> = Mutex::new(());

/// What an operation does to a directory entry.
#[derive(Debug, Clone, Copy)]
pub enum EntryChange<'a> {
    /// Creates a file or a directory, unless the entry exists.
    Create,
    /// Removes a file or an empty directory.
    Remove,
    /// Renames `source`, which is in the same directory, to the entry.
    Rename { source: &'a Path },
}

#[derive(Serialize, Deserialize)]
struct UndoRecord {
    name: OsString,
    /// Where the entry's new file came from, for a rename.
    source_name: Option<OsString>,
    /// The entry's previous file, or the undo directory of its previous directory.
    saved_name: Option<String>,
}

/// Calls `operation`, which applies `change` to the entry `path`.
pub fn track_entry_change<T>(
    path: &Path,
    change: EntryChange,
    operation: impl FnOnce() -> io::Result<T>,
) -> io::Result<T> {
    let Some(fault_directory) = crate::get_directory() else {
        return operation();
    };
    let _guard = LOCK.lock();
    let absolute_path = std::path::absolute(path)?;
    let (Some(Ok(parent)), Some(name)) =
        (absolute_path.parent().map(fs::metadata), path.file_name())
    else {
        return operation();
    };
    let previous = fs::symlink_metadata(path).ok();
    let source_name = match change {
        EntryChange::Create if previous.is_some() => return operation(),
        EntryChange::Rename { source } => {
            assert_eq!(source.parent(), path.parent(), "rename across directories");
            source.file_name().map(OsString::from)
        }
        _ => None,
    };

    let undo_path = get_undo_directory(fault_directory, &parent);
    let saved_name = format!("saved-{}", rand::random::<u64>());
    let saved_path = undo_path.join(&saved_name);
    let preparation = fs::create_dir_all(&undo_path).and_then(|()| match &previous {
        Some(previous) if !previous.is_dir() => fs::hard_link(path, &saved_path),
        _ => Ok(()),
    });
    let value = operation().inspect_err(|_| drop(fs::remove_file(&saved_path)))?;
    let result = preparation.and_then(|()| {
        if let Some(previous) = previous.as_ref().filter(|previous| previous.is_dir()) {
            let own_undo_path = get_undo_directory(fault_directory, previous);
            fs::create_dir_all(&own_undo_path)?;
            fs::rename(own_undo_path, &saved_path)?;
        }
        let record = UndoRecord {
            name: name.into(),
            source_name,
            saved_name: previous.map(|_| saved_name),
        };
        let encoded = postcard::to_stdvec(&record).map_err(io::Error::other)?;
        let log_path = undo_path.join(LOG_FILE_NAME);
        (File::options().create(true).append(true).open(log_path))?.write_all(&encoded)
    });
    if result.is_err() {
        // A file system may make a change durable at any time. So a test that exhausts the
        // descriptors, or has its fault directory on another disk, sees no additional error.
        delete_undo_directory(&undo_path);
    }
    Ok(value)
}

/// Must precede each sync of `directory`.
pub fn track_directory_sync(directory: &File) -> io::Result<()> {
    if let Some(fault_directory) = crate::get_directory() {
        let _guard = LOCK.lock();
        delete_undo_directory(&get_undo_directory(fault_directory, &directory.metadata()?));
    }
    Ok(())
}

fn delete_undo_directory(undo_path: &Path) {
    // The first step needs no descriptor, and discards all records at once.
    let _ = fs::remove_file(undo_path.join(LOG_FILE_NAME));
    let _ = fs::remove_dir_all(undo_path);
}

/// Reverts the unsynced changes of the entries of `directory`, but not those of its subdirectories.
pub(super) fn revert_entry_changes(
    fault_directory: &Path,
    directory: &Path,
    loss: PowerLoss,
) -> io::Result<()> {
    let undo_path = get_undo_directory(fault_directory, &fs::metadata(directory)?);
    let undo_log = match fs::read(undo_path.join(LOG_FILE_NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    let mut rng = match loss {
        PowerLoss::DiscardAll => None,
        PowerLoss::Tear { seed } => Some(StdRng::seed_from_u64(seed)),
    };
    let mut durable_names = HashSet::new();
    for record in super::decode_records::<UndoRecord>(&undo_log).iter().rev() {
        let names = || record.source_name.iter().chain([&record.name]);
        // A change cannot be durable without the earlier changes of its names.
        if rng.as_mut().is_some_and(|rng| rng.random())
            || names().any(|name| durable_names.contains(name))
        {
            durable_names.extend(names().cloned());
        } else {
            revert_entry_change(fault_directory, directory, &undo_path, record)?;
        }
    }
    fs::remove_dir_all(undo_path)
}

fn get_undo_directory(fault_directory: &Path, directory: &Metadata) -> PathBuf {
    get_undo_path(fault_directory, directory).with_extension("entries")
}

fn revert_entry_change(
    fault_directory: &Path,
    directory: &Path,
    undo_path: &Path,
    record: &UndoRecord,
) -> io::Result<()> {
    let path = directory.join(&record.name);
    // The entry is missing after a removal, which may also be one by the test.
    if path.exists() {
        match &record.source_name {
            Some(source_name) => fs::rename(&path, directory.join(source_name))?,
            None if path.is_dir() => fs::remove_dir_all(&path)?,
            None => fs::remove_file(&path)?,
        }
    }
    match record.saved_name.as_ref().map(|name| undo_path.join(name)) {
        Some(saved_path) if saved_path.is_dir() => {
            DirBuilder::new().mode(0o700).create(&path)?;
            fs::rename(
                saved_path,
                get_undo_directory(fault_directory, &fs::metadata(&path)?),
            )
        }
        Some(saved_path) => fs::rename(saved_path, path),
        None => Ok(()),
    }
}
