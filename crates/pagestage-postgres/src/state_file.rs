//! The extension's files in the data directory, which is every server process's working directory.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::Path;

use crate::error::{Error, PathContext, Result};

pub const DIRECTORY: &str = "pagestage";

/// Starts the contents of every number file.
const VERSION_PREFIX: &str = "v1 ";

/// Returns the number in the file `name`, or 0 if the file does not exist.
pub fn read_number(name: &str) -> Result<u64> {
    let path = Path::new(DIRECTORY).join(name);
    let text = match fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(0),
        result => result.with_path("read", &path)?,
    };
    text.strip_prefix(VERSION_PREFIX)
        .and_then(|number| number.trim_end().parse().ok())
        .ok_or_else(|| Error::UnknownFormat(format!("file {path:?}")))
}

/// Replaces the file `name` atomically and durably.
pub fn write_number(name: &str, number: u64) -> Result<()> {
    let path = Path::new(DIRECTORY).join(name);
    let temporary_path = path.with_extension("tmp");
    let replace_file = || {
        let mut file = File::create(&temporary_path)?;
        file.write_all(format!("{VERSION_PREFIX}{number}\n").as_bytes())?;
        // Without this sync, power loss could leave an empty file under the final name.
        file.sync_all()?;
        fs::rename(&temporary_path, &path)
    };
    replace_file().with_path("write", &path)?;
    sync_directory(DIRECTORY)
}

/// Makes the creation, renaming and removal of the entries of `path` survive power loss.
pub fn sync_directory(path: &str) -> Result<()> {
    File::open(path)
        .and_then(|directory| directory.sync_all())
        .with_path("fsync", path)
}

/// Returns the names in the directory `path`; none if it does not exist.
pub fn list_directory(path: impl AsRef<Path>) -> Result<Vec<String>> {
    let entries = match fs::read_dir(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        result => result.with_path("list", &path)?,
    };
    entries
        .map(|entry| {
            Ok(entry
                .with_path("list", &path)?
                .file_name()
                .to_string_lossy()
                .into_owned())
        })
        .collect()
}
