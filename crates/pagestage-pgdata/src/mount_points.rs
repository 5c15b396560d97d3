//! Notices a disk that has been mounted or unmounted below a server's directories.
//!
//! The files on such a disk and those in its mount point hide each other, and redo, a refresh or a
//! session changes only the visible ones. Both can look complete, so each start compares the mount
//! points with those that the server has used.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};

use crate::archive::{TABLESPACE_DIRECTORY, WAL_DIRECTORY, ignore_inaccessible};
use crate::refresh::REPLAYED_DIRECTORIES;
use crate::restore::list_tablespaces;
use crate::{Error, PathContext, Result, state_file};

const FILE_PATH: &str = "pagestage/mount-points";
const FORMAT_VERSION: u8 = 1;

/// The mount points of the working directory's server, as canonical paths.
pub struct MountPoints {
    current: BTreeSet<OsString>,
    /// `None` before the first start of this release, and after the removal of the file.
    saved: Option<BTreeSet<OsString>>,
}

impl MountPoints {
    /// Fails if a saved mount point has no disk. `version_name` is the subdirectory of each tablespace.
    ///
    /// Omits the WAL, which shows its own age, and the tablespaces' locations, which lack
    /// `version_name` without their disk.
    pub fn read(version_name: &str) -> Result<Self> {
        let mut directories = BTreeMap::new();
        for name in REPLAYED_DIRECTORIES {
            if name != WAL_DIRECTORY {
                scan_directory(Path::new(name), true, &mut directories)?;
            }
        }
        for link in list_tablespaces(Path::new(""))? {
            scan_directory(&link.join(version_name), true, &mut directories)?;
        }
        let bytes = state_file::read_file(Path::new(FILE_PATH))?;
        let saved: Option<BTreeSet<_>> = match bytes.map(|bytes| postcard::from_bytes(&bytes)) {
            None => None,
            Some(Ok((FORMAT_VERSION, paths))) => Some(paths),
            Some(_) => return Err(Error::UnknownFormat(format!("file {FILE_PATH:?}"))),
        };
        for path in saved.iter().flatten().map(Path::new) {
            let is_unmounted = match directories.get(path) {
                Some(is_mount_point) => !is_mount_point,
                // ZFS and the automounter remove a mount point. Other paths are no longer in use.
                None => (path.parent()).is_some_and(|parent| directories.contains_key(parent)),
            };
            if is_unmounted {
                return Err(Error::DiskUnmounted(path.to_owned()));
            }
        }
        directories.retain(|_, is_mount_point| *is_mount_point);
        let current = directories.into_keys().map(OsString::from).collect();
        Ok(Self { current, saved })
    }

    /// Returns a mount point whose disk was missing at the previous start.
    pub fn find_new_disk(&self) -> Option<&Path> {
        let mut paths = self.current.difference(self.saved.as_ref()?);
        paths.next().map(Path::new)
    }

    /// Fails if [`Self::find_new_disk`] finds one.
    pub fn check_unchanged(&self) -> Result<()> {
        (self.find_new_disk()).map_or(Ok(()), |path| Err(Error::NewDisk(path.to_owned())))
    }

    /// Records durably that the visible files are the current ones.
    pub fn save(&mut self) -> Result<()> {
        if self.saved.is_some() && self.find_new_disk().is_none() {
            return Ok(());
        }
        // A saved mount point can be below a tablespace's location whose own disk is missing.
        let paths = self.saved.get_or_insert_default();
        paths.extend(self.current.iter().cloned());
        let bytes = pagestage_proto::encode(&(FORMAT_VERSION, paths));
        state_file::replace_file(Path::new(FILE_PATH), &bytes)
    }
}

/// Adds the canonical `path` to `directories`, with whether it is a mount point.
fn scan_directory(
    path: &Path,
    is_recursive: bool,
    directories: &mut BTreeMap<PathBuf, bool>,
) -> Result<()> {
    let mut add_directory = || {
        let canonical_path = path.canonicalize()?;
        let is_mount_point = is_mount_point(&canonical_path)?;
        directories.insert(canonical_path, is_mount_point);
        let mut children = Vec::new();
        if is_recursive && path != Path::new(TABLESPACE_DIRECTORY) {
            for entry in fs::read_dir(path)? {
                let entry = entry?;
                let file_type = entry.file_type()?;
                if !file_type.is_file() && entry.file_name() != "pgsql_tmp" && entry.path().is_dir()
                {
                    // A link can form a cycle.
                    children.push((entry.path(), file_type.is_dir()));
                }
            }
        }
        Ok(children)
    };
    if !path.is_dir() {
        return Ok(());
    }
    let children = ignore_inaccessible(add_directory()).with_path("scan", path)?;
    (children.iter().flatten())
        .try_for_each(|(child, is_recursive)| scan_directory(child, *is_recursive, directories))
}

fn is_mount_point(canonical_path: &Path) -> io::Result<bool> {
    let read_status = |path| statx(CWD, path, AtFlags::empty(), StatxFlags::empty());
    let status = read_status(canonical_path)?;
    let parent = read_status(canonical_path.parent().unwrap_or(canonical_path))?;
    // A bind mount can have its parent's device, and Linux before 5.8 lacks the attribute.
    Ok(status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)
        || (status.stx_dev_major, status.stx_dev_minor)
            != (parent.stx_dev_major, parent.stx_dev_minor))
}
