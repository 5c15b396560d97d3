//! The directories that have a stamp, and the mounts of their files (W9).

use std::fs;
use std::os::fd::AsFd;
use std::path::{Component, Path, PathBuf};

use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};

use crate::archive::{TABLESPACE_DIRECTORY, ignore_inaccessible};
use crate::{Error, PathContext, Result, state_file};

/// The directories that redo changes. The WAL shows its own age, and each start rebuilds `pg_subtrans`.
const FIXED_NAMES: [&str; 10] = [
    ".",
    "base",
    "global",
    state_file::DIRECTORY,
    "pg_commit_ts",
    "pg_logical",
    "pg_multixact",
    "pg_replslot",
    "pg_twophase",
    "pg_xact",
];

/// Its files do not outlast a start, so it can be on any disk.
const TEMPORARY_DIRECTORY: &str = "pgsql_tmp";

/// A directory that can be on a disk of its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StampedDirectory {
    /// An index into `FIXED_NAMES`.
    Fixed(usize),
    /// The version directory of the tablespace with this OID.
    Tablespace(u32),
}

impl StampedDirectory {
    /// Returns the fixed directories, and a directory for each entry of `pg_tblspc`.
    pub fn list_all(data_directory: &Path) -> Result<Vec<Self>> {
        let names = state_file::list_directory(data_directory.join(TABLESPACE_DIRECTORY))?;
        let tablespaces = (names.iter()).filter_map(|name| name.parse().ok().map(Self::Tablespace));
        let fixed_directories = (0..FIXED_NAMES.len()).map(Self::Fixed);
        Ok(fixed_directories.chain(tablespaces).collect())
    }

    /// Returns the directory whose mount must have the file `path`, which is relative to the data directory.
    pub fn find_owner(path: &Path) -> Option<Self> {
        let mut names = path.components().map(Component::as_os_str);
        let first_name = names.next()?;
        if names.clone().any(|name| name == TEMPORARY_DIRECTORY) {
            None
        } else if first_name == TABLESPACE_DIRECTORY {
            let oid = names.next()?.to_str()?.parse().ok()?;
            // The location is not a part of the version directory.
            names.nth(1).map(|_| Self::Tablespace(oid))
        } else {
            let index = FIXED_NAMES.iter().position(|&name| first_name == name)?;
            (Self::Fixed(index).get_covered_child().is_none()).then_some(Self::Fixed(index))
        }
    }

    /// Returns a number that differs for all directories, and is not 0.
    pub fn get_key(self) -> u64 {
        match self {
            Self::Fixed(index) => (1 << 32) + index as u64,
            Self::Tablespace(oid) => (2 << 32) + u64::from(oid),
        }
    }

    /// Returns the path from the data directory.
    pub fn get_path(self, version_name: &str) -> PathBuf {
        match self {
            Self::Fixed(index) => FIXED_NAMES[index].into(),
            Self::Tablespace(oid) => format!("{TABLESPACE_DIRECTORY}/{oid}/{version_name}").into(),
        }
    }

    /// A stamp's name has it, so that the disk of one directory does not pass for that of another.
    pub(super) fn get_label(self) -> String {
        match self {
            // `pg_checksums` takes a dot for the start of a segment number.
            Self::Fixed(index) => FIXED_NAMES[index].replace('.', "data"),
            Self::Tablespace(oid) => oid.to_string(),
        }
    }

    /// Returns the only subdirectory that the stamp covers, or `None` if it covers all.
    fn get_covered_child(self) -> Option<&'static str> {
        match self {
            Self::Fixed(index) if FIXED_NAMES[index] == "." => Some(TABLESPACE_DIRECTORY),
            Self::Fixed(index) if FIXED_NAMES[index] == state_file::DIRECTORY => Some("intents"),
            _ => None,
        }
    }

    /// Fails if a mount point or a link puts a part of the directory at `path` elsewhere, because
    /// the stamp would not show the age of that part.
    pub(super) fn check_layout(self, path: &Path) -> Result<()> {
        match (MountId::read_at_path(path), self.get_covered_child()) {
            (None, _) => Ok(()),
            (Some(mount), Some(name)) => check_mount(&path.join(name), mount),
            (Some(mount), None) => check_tree(path, mount),
        }
    }
}

fn check_mount(path: &Path, expected: MountId) -> Result<()> {
    let is_linked_directory = path.is_symlink() && path.is_dir();
    if is_linked_directory || MountId::read_at_path(path).is_some_and(|mount| mount != expected) {
        return Err(Error::UncoveredPath(path.to_owned()));
    }
    Ok(())
}

fn check_tree(directory: &Path, expected: MountId) -> Result<()> {
    let entries = ignore_inaccessible(fs::read_dir(directory)).with_path("list", directory)?;
    for entry in entries.into_iter().flatten() {
        let entry = entry.with_path("list", directory)?;
        let file_type = ignore_inaccessible(entry.file_type()).with_path("list", directory)?;
        if let Some(file_type) = file_type
            && !file_type.is_file()
            && entry.file_name() != TEMPORARY_DIRECTORY
        {
            check_mount(&entry.path(), expected)?;
            if file_type.is_dir() {
                check_tree(&entry.path(), expected)?;
            }
        }
    }
    Ok(())
}

/// Identifies a mount until it is unmounted. It is 0 before Linux 5.8.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct MountId(pub u64);

impl MountId {
    /// `STATX_MNT_ID_UNIQUE`. Since Linux 6.8, it selects an identifier that no later mount reuses.
    const UNIQUE_FLAG: StatxFlags = StatxFlags::from_bits_retain(0x4000);

    fn read(directory: impl AsFd, path: &Path) -> Option<Self> {
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let fields = StatxFlags::TYPE | StatxFlags::MNT_ID | Self::UNIQUE_FLAG;
        let status = statx(directory, path, flags, fields).ok()?;
        let file_type = FileType::from_raw_mode(status.stx_mode.into());
        matches!(file_type, FileType::RegularFile | FileType::Directory)
            .then_some(Self(status.stx_mnt_id))
    }

    /// Follows links. Returns `None` if `path` cannot be reached, or is a special file, which holds no data.
    pub fn read_at_path(path: &Path) -> Option<Self> {
        Self::read(CWD, path)
    }

    pub fn read_from_file(file: impl AsFd) -> Option<Self> {
        Self::read(file, Path::new(""))
    }
}

/// Returns whether the directory `path` is on another mount than its parent.
pub(crate) fn is_mount_point(path: &Path) -> bool {
    MountId::read_at_path(path) != MountId::read_at_path(&path.join(".."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_belongs_to_the_directory_whose_stamp_covers_it() {
        let find_path = |path: &str| {
            StampedDirectory::find_owner(Path::new(path)).map(|owner| owner.get_path("PG_17"))
        };
        assert_eq!(find_path("base/5/1259"), Some("base".into()));
        assert_eq!(find_path("pg_xact/0000"), Some("pg_xact".into()));
        assert_eq!(
            find_path("pg_tblspc/7/PG_17/5/1"),
            Some("pg_tblspc/7/PG_17".into())
        );
        for path in [
            "base/pgsql_tmp/pgsql_tmp1.0",
            "pg_tblspc/7",
            "pg_tblspc/7/PG_17/pgsql_tmp/pgsql_tmp1.0",
            "pg_wal/000000010000000000000001",
            "pagestage/page-cache/1",
            "./log/server.log",
            "/base/5/1259",
        ] {
            assert_eq!(find_path(path), None, "path={path}");
        }
    }
}
