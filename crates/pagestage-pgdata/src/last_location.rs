//! Keeps a copy of a data directory from emptying the directories that its links share with the
//! original (S13). The stamps cannot tell the two apart, so each start records its own path.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::archive::WAL_DIRECTORY;
use crate::stamps::StampedDirectory;
use crate::{Error, Result, state_file};

pub(crate) const RECORD_PATH: &str = "pagestage/last-location";

/// Records the path of the working directory. A full disk must not fail a start, so it ignores errors.
pub fn record_location() {
    if let Ok(directory) = std::env::current_dir() {
        let bytes = directory.as_os_str().as_bytes();
        if !fs::read(RECORD_PATH).is_ok_and(|recorded| recorded == bytes) {
            _ = fs::write(RECORD_PATH, bytes);
        }
    }
}

/// Returns the path of the last start, unless it is unknown or that of the working directory.
fn read_other_location() -> Result<Option<PathBuf>> {
    let record = state_file::read_file(Path::new(RECORD_PATH))?.unwrap_or_default();
    let path = PathBuf::from(OsStr::from_bytes(&record));
    Ok((path.is_absolute() && !is_same_directory(Path::new("."), &path)).then_some(path))
}

/// Returns whether the working directory was copied or moved since its last start.
pub fn has_location_changed() -> Result<bool> {
    Ok(read_other_location()?.is_some())
}

fn is_same_directory(first: &Path, second: &Path) -> bool {
    let read_id = |path: &Path| (path.metadata().ok()).map(|data| (data.dev(), data.ino()));
    read_id(first).is_some_and(|id| Some(id) == read_id(second))
}

/// Fails if the working directory is a copy of a data directory that still exists, and shares one of
/// its directories. `version_name` is the subdirectory of each tablespace.
pub fn check_unshared(version_name: &str) -> Result<()> {
    let Some(original) = read_other_location()? else {
        return Ok(());
    };
    let shared_path = (StampedDirectory::list_all(Path::new("."))?.into_iter())
        .map(|stamped| stamped.get_path(version_name))
        .chain([WAL_DIRECTORY.into()])
        .find(|path| is_same_directory(path, &original.join(path)));
    shared_path.map_or(Ok(()), |path| {
        Err(Error::DirectoryShared { path, original })
    })
}
