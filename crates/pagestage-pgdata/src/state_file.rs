//! The extension's files in a data directory.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use pagestage_proto::Lsn;
use rustix::io::Errno;

use crate::{Error, PathContext, Result, RunId};

/// Relative to the data directory, which is every server process's working directory.
pub const DIRECTORY: &str = "pagestage";

/// PostgreSQL starts as a standby if the data directory has this file.
pub const STANDBY_SIGNAL_FILE: &str = "standby.signal";

/// Starts the contents of every file, which continue with decimal numbers.
const VERSION_PREFIX: &str = "v1 ";

/// The file with the values of the settings that redo from the store's base copy needs.
pub const RECOVERY_SETTINGS_NAME: &str = "recovery-settings";

/// With a tablespace's OID, the name of the file that has its location in the base copy or WAL.
pub const LOCATION_PREFIX: &str = "location-";

const RUN_FILE_NAME: &str = "run";

/// Ties a data directory to one state of its store database.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct RunState {
    pub run_id: RunId,
    /// Differs from `run_id` while a start changes the control page, which then has either.
    pub next_run_id: RunId,
    /// The last checkpoint depends on the store's log up to this LSN.
    pub checkpoint_lsn: Lsn,
    /// The store had the WAL up to this position at the last checkpoint.
    pub checkpoint_wal_end: u64,
    /// Whether the directory is from a restore, and no server has accepted it yet.
    pub is_restored: bool,
    /// Whether all WAL in the directory is from the store.
    pub is_standby: bool,
}

impl RunState {
    /// Returns the default if `data_directory` has no such file.
    pub fn read(data_directory: &Path) -> Result<Self> {
        let [
            run_id,
            next_run_id,
            checkpoint_lsn,
            checkpoint_wal_end,
            is_restored,
            is_standby,
        ] = read_numbers(&get_path(data_directory, RUN_FILE_NAME))?;
        Ok(Self {
            run_id: RunId(run_id),
            next_run_id: RunId(next_run_id),
            checkpoint_lsn: Lsn(checkpoint_lsn),
            checkpoint_wal_end,
            is_restored: is_restored != 0,
            is_standby: is_standby != 0,
        })
    }

    pub fn write(&self, data_directory: &Path) -> Result<()> {
        let numbers = [
            self.run_id.0,
            self.next_run_id.0,
            self.checkpoint_lsn.0,
            self.checkpoint_wal_end,
            self.is_restored.into(),
            self.is_standby.into(),
        ];
        write_numbers(&get_path(data_directory, RUN_FILE_NAME), &numbers)
    }
}

pub fn get_path(data_directory: &Path, name: &str) -> PathBuf {
    data_directory.join(DIRECTORY).join(name)
}

/// Returns the number in the file `name` of the working directory's server, or 0 without the file.
pub fn read_number(name: &str) -> Result<u64> {
    read_numbers(&get_path(Path::new(""), name)).map(|[number]| number)
}

/// The inverse of [`read_number`].
pub fn write_number(name: &str, number: u64) -> Result<()> {
    write_numbers(&get_path(Path::new(""), name), &[number])
}

/// Returns zeros if `path` does not exist.
pub fn read_numbers<const N: usize>(path: &Path) -> Result<[u64; N]> {
    read_number_list(path)?.map_or(Ok([0; N]), |numbers| {
        (numbers.try_into()).map_err(|_| create_format_error(path))
    })
}

/// Returns `None` if `path` does not exist.
pub fn read_number_list(path: &Path) -> Result<Option<Vec<u64>>> {
    let parse_bytes = |bytes: Vec<u8>| {
        let fields = str::from_utf8(&bytes)
            .ok()?
            .strip_prefix(VERSION_PREFIX)?
            .split_whitespace();
        fields.map(|field| field.parse().ok()).collect()
    };
    (read_file(path)?)
        .map(|bytes| Option::ok_or_else(parse_bytes(bytes), || create_format_error(path)))
        .transpose()
}

fn create_format_error(path: &Path) -> Error {
    Error::UnknownFormat(format!("file {path:?}"))
}

/// The inverse of [`read_numbers`].
pub fn write_numbers(path: &Path, numbers: &[u64]) -> Result<()> {
    let fields: Vec<_> = numbers.iter().map(u64::to_string).collect();
    replace_file(
        path,
        format!("{VERSION_PREFIX}{}\n", fields.join(" ")).as_bytes(),
    )
}

/// Like [`write_numbers`], with a fixed length. An update overwrites a part of one sector, and needs
/// no space.
pub fn overwrite_numbers(path: &Path, numbers: &[u64]) -> Result<()> {
    let fields = Vec::from_iter(numbers.iter().map(|number| format!("{number:020}")));
    let text = format!("{VERSION_PREFIX}{}\n", fields.join(" "));
    if read_file(path)?.is_none_or(|bytes| bytes.len() != text.len()) {
        return replace_file(path, text.as_bytes());
    }
    let write_and_sync = || {
        let mut file = File::options().write(true).open(path)?;
        file.write_all(text.as_bytes())?;
        file.sync_data()
    };
    write_and_sync().with_path("write", path)
}

/// Returns the contents of `path`, or `None` if it does not exist.
pub fn read_file(path: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_path("read", path),
    }
}

/// Replaces the file `path` atomically and durably.
pub fn replace_file(path: &Path, contents: &[u8]) -> Result<()> {
    let temporary_path = path.with_extension("tmp");
    let write_and_rename = || {
        let mut file = File::create(&temporary_path)?;
        file.write_all(contents)?;
        // Without this sync, power loss could leave an empty file under the final name.
        file.sync_all()?;
        fs::rename(&temporary_path, path)
    };
    write_and_rename().with_path("write", path)?;
    sync_directory(path.with_file_name("."))
}

/// Removes the file `path`, if it exists.
pub fn remove_file(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_path("remove", path),
    }
}

/// Makes the creation, renaming and removal of the entries of `path` survive power loss.
pub fn sync_directory(path: impl AsRef<Path>) -> Result<()> {
    File::open(&path)
        .and_then(|directory| sync_open_directory(&directory))
        .with_path("fsync", path)
}

/// Like PostgreSQL, ignores the errors of a file system that cannot sync directories.
pub fn sync_open_directory(directory: &File) -> std::io::Result<()> {
    match directory.sync_all() {
        Err(error)
            if matches!(
                Errno::from_io_error(&error),
                Some(Errno::INVAL | Errno::BADF)
            ) =>
        {
            Ok(())
        }
        result => result,
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_system_without_directory_sync_is_accepted() {
        let error = File::open("/proc").unwrap().sync_all().unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidInput);
        sync_directory("/proc").unwrap();
    }
}
