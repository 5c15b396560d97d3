//! Notices a disk that has been mounted, unmounted or replaced below a server's directories.
//!
//! The files on such a disk and those in its mount point hide each other, and redo, a refresh or a
//! session changes only the visible ones. Both can look complete, so each start compares the mounts
//! with those that the server has used.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use serde::{Deserialize, Serialize};

use crate::archive::{TABLESPACE_DIRECTORY, WAL_DIRECTORY, ignore_inaccessible, list_accessible};
use crate::refresh::REPLAYED_DIRECTORIES;
use crate::restore::list_tablespaces;
use crate::{Error, PathContext, Result, is_incomplete, state_file};

const MOUNTS_FILE_NAME: &str = "mount-points";
const TABLESPACE_DISKS_FILE_NAME: &str = "tablespace-disks";
const MOUNTS_VERSION: u8 = 2;
const TABLESPACE_DISKS_VERSION: u8 = 1;

/// The WAL shows its own age, and each start rebuilds `pg_subtrans`, which can be on a tmpfs.
const UNRECORDED_DIRECTORIES: [&str; 2] = [WAL_DIRECTORY, "pg_subtrans"];

/// Identifies a directory across reboots and renames. A device number can change at a reboot, and
/// so can the `f_fsid` of XFS.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct DirectoryId {
    inode: u64,
    /// Distinguishes the roots of two file systems, which can have the same `inode`.
    birth_time: Option<Duration>,
}

impl DirectoryId {
    fn read(path: &Path) -> Result<Self> {
        let metadata = path.metadata().with_path("stat", path)?;
        let birth_time = metadata.created().ok();
        Ok(Self {
            inode: metadata.ino(),
            birth_time: birth_time.and_then(|time| time.duration_since(UNIX_EPOCH).ok()),
        })
    }

    /// Only some kernels report the `birth_time` of a file system.
    fn matches_id(self, other: Self) -> bool {
        let times = self.birth_time.zip(other.birth_time);
        self.inode == other.inode && times.is_none_or(|(time, other)| time == other)
    }

    fn matches_path(self, path: &Path) -> bool {
        Self::read(path).is_ok_and(|other| self.matches_id(other))
    }
}

/// The root directory of the mount at each canonical path, which is relative in the data directory.
///
/// A container's volume is a mount point with and without the host's disk, but its root differs.
type Mounts = BTreeMap<OsString, DirectoryId>;

/// The target of each link to a directory, by the link's path from the data directory.
///
/// The target can be anywhere on a disk, and its path can also exist without that disk.
type LinkTargets = BTreeMap<OsString, DirectoryId>;

/// The contents of `MOUNTS_FILE_NAME`.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct DiskRecord {
    mounts: Mounts,
    link_targets: LinkTargets,
    /// Mounts that were unused and missing at a start. They only show that the server owns a disk.
    former_mounts: Mounts,
}

/// The result of [`scan_directory`].
#[derive(Default)]
struct DirectoryScan {
    /// Each canonical path, with whether it is a mount point.
    directories: BTreeMap<PathBuf, bool>,
    link_targets: LinkTargets,
}

/// The mount points of the working directory's server.
pub struct MountPoints {
    current: Mounts,
    /// `None` before the first start of this release or of a copy, and after the removal of the file.
    saved: Option<DiskRecord>,
    /// Has `current`, and the entries of `saved` that are not visible but may be used again.
    next: DiskRecord,
}

impl MountPoints {
    /// Fails if a saved mount point has no disk or another one, or a saved link has another target.
    /// `version_name` is the subdirectory of each tablespace.
    ///
    /// Omits `UNRECORDED_DIRECTORIES`, and the tablespaces' locations, which lack
    /// `version_name` without their disk: see [`check_tablespace_disks`].
    pub fn read(version_name: &str) -> Result<Self> {
        let mut scan = DirectoryScan::default();
        for name in REPLAYED_DIRECTORIES {
            if !UNRECORDED_DIRECTORIES.contains(&name) {
                scan_directory(Path::new(name), true, &mut scan)?;
            }
        }
        let mut lacks_tablespace = false;
        for link in list_tablespaces(Path::new(""))? {
            lacks_tablespace |= !link.join(version_name).exists();
            scan_directory(&link.join(version_name), true, &mut scan)?;
        }
        let data_directory = std::env::current_dir().with_path("resolve", ".")?;
        let saved = read_record(&data_directory)?;
        let previous = saved.clone().unwrap_or_default();
        let (directories, mut next) = (scan.directories, DiskRecord::default());
        for (name, root) in previous.former_mounts {
            let path = data_directory.join(&name);
            // A disk that returns to a visible directory is a new one, whose files may be outdated.
            if !directories.contains_key(&path) && root.matches_path(&path) && !has_files(&path)? {
                next.mounts.insert(name, root);
            } else {
                next.former_mounts.insert(name, root);
            }
        }
        for (name, root) in previous.mounts {
            let path = data_directory.join(&name);
            match directories.get(&path) {
                Some(true) if root.matches_path(&path) => {}
                Some(true) => return Err(Error::DiskReplaced(path)),
                Some(false) => return Err(Error::DiskUnmounted(path)),
                // ZFS and the automounter remove a mount point.
                None if (path.parent()).is_some_and(|parent| directories.contains_key(parent)) => {
                    return Err(Error::DiskUnmounted(path));
                }
                // It can be below a location whose own disk is missing, or whose link is dropped.
                None if lacks_tablespace || root.matches_path(&path) => {
                    next.mounts.insert(name, root);
                }
                None => {
                    next.former_mounts.insert(name, root);
                }
            }
        }
        next.link_targets = scan.link_targets;
        for (name, target) in previous.link_targets {
            match next.link_targets.get(&name) {
                Some(&other) if target.matches_id(other) => {}
                Some(_) => return Err(Error::LinkTargetReplaced(name.into())),
                // The disk of the link or of its target is missing.
                None if lacks_tablespace || Path::new(&name).is_symlink() => {
                    next.link_targets.insert(name, target);
                }
                None => {}
            }
        }
        let mut current = Mounts::new();
        for (path, _) in (directories.iter()).filter(|(_, is_mount_point)| **is_mount_point) {
            let name = path.strip_prefix(&data_directory).unwrap_or(path);
            current.insert(name.into(), DirectoryId::read(path)?);
        }
        next.mounts.extend(current.clone());
        (next.former_mounts).retain(|name, _| !next.mounts.contains_key(name));
        Ok(Self {
            current,
            saved,
            next,
        })
    }

    /// Returns a mount point whose disk was missing at the previous start.
    pub fn find_new_disk(&self) -> Option<&Path> {
        let saved = &self.saved.as_ref()?.mounts;
        let mut names = self.current.keys();
        names.find(|name| !saved.contains_key(*name)).map(Path::new)
    }

    /// Fails if [`Self::find_new_disk`] finds one.
    pub fn check_unchanged(&self) -> Result<()> {
        (self.find_new_disk()).map_or(Ok(()), |path| Err(Error::NewDisk(path.to_owned())))
    }

    /// Records durably that the visible files are the current ones.
    pub fn save(&mut self) -> Result<()> {
        if self.saved.as_ref() != Some(&self.next) {
            write_record(Path::new(""), &self.next)?;
            self.saved = Some(self.next.clone());
        }
        Ok(())
    }
}

/// Ignores the file in a copy of a data directory, such as a backup, which has other disks.
fn read_record(data_directory: &Path) -> Result<Option<DiskRecord>> {
    let state = read_state(data_directory, MOUNTS_FILE_NAME, decode_record)?;
    let path = data_directory.join(state_file::DIRECTORY);
    Ok(state.and_then(|(owner, record)| owner.matches_path(&path).then_some(record)))
}

fn write_record(data_directory: &Path, record: &DiskRecord) -> Result<()> {
    let owner = DirectoryId::read(&data_directory.join(state_file::DIRECTORY))?;
    write_state(
        data_directory,
        MOUNTS_FILE_NAME,
        &(MOUNTS_VERSION, owner, record),
    )
}

/// Also returns the identity of the directory in which the file was written.
fn decode_record(bytes: &[u8]) -> Option<(DirectoryId, DiskRecord)> {
    let ((version, owner), body) = postcard::take_from_bytes(bytes).ok()?;
    let record = match version {
        1 => DiskRecord {
            mounts: postcard::from_bytes(body).ok()?,
            ..DiskRecord::default()
        },
        MOUNTS_VERSION => postcard::from_bytes(body).ok()?,
        _ => return None,
    };
    Some((owner, record))
}

/// Returns whether `path` has no files, and is or contains a mount of the server in
/// `data_directory`. The redo of DROP TABLESPACE cannot remove such a directory.
///
/// If so, the caller may fill `path`, so its former mounts durably become mounts that a start requires.
pub(crate) fn claim_own_empty_mount(data_directory: &Path, path: &Path) -> Result<bool> {
    let Ok(path) = path.canonicalize() else {
        return Ok(false);
    };
    let is_below_path = |(name, root): (&OsString, &DirectoryId)| {
        let mount_point = data_directory.join(name).canonicalize();
        mount_point.is_ok_and(|other| other.starts_with(&path) && root.matches_path(&other))
    };
    let mut record = read_record(data_directory)?.unwrap_or_default();
    let (returned_mounts, missing_mounts): (Mounts, Mounts) =
        (record.former_mounts.into_iter()).partition(|(name, root)| is_below_path((name, root)));
    record.former_mounts = missing_mounts;
    record.mounts.extend(returned_mounts.clone());
    if !record.mounts.iter().any(is_below_path) || has_files(&path)? {
        return Ok(false);
    }
    if !returned_mounts.is_empty() {
        write_record(data_directory, &record)?;
    }
    Ok(true)
}

fn has_files(directory: &Path) -> Result<bool> {
    for name in list_accessible(directory)? {
        let path = directory.join(name);
        if path.is_symlink() || !path.is_dir() || has_files(&path)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The mount point and the root of the disk that has the location of each link in `pg_tblspc`.
type TablespaceDisks = BTreeMap<OsString, (OsString, DirectoryId)>;

/// A location that does not exist counts as being on the disk of its nearest ancestor.
fn read_tablespace_disks(data_directory: &Path) -> Result<TablespaceDisks> {
    let mut disks = TablespaceDisks::new();
    for link in list_tablespaces(data_directory)? {
        let (Some(name), Ok(target)) = (link.file_name(), link.read_link()) else {
            continue;
        };
        let location = link.with_file_name("").join(target);
        let ancestor = (location.ancestors()).find_map(|path| path.canonicalize().ok());
        let mut path = ancestor.unwrap_or_else(|| "/".into());
        while !is_mount_point(&path).with_path("stat", &path)? && path.pop() {}
        let root = DirectoryId::read(&path)?;
        disks.insert(name.into(), (path.into(), root));
    }
    Ok(disks)
}

/// Records the disk of each tablespace for [`check_tablespace_disks`].
pub fn save_tablespace_disks(data_directory: &Path) -> Result<()> {
    let current = read_tablespace_disks(data_directory)?;
    let saved = read_saved_tablespace_disks(data_directory)?;
    // A start on a full disk must not need a write because of a dropped tablespace.
    if (current.iter()).all(|(name, disk)| saved.get(name) == Some(disk)) {
        return Ok(());
    }
    write_state(
        data_directory,
        TABLESPACE_DISKS_FILE_NAME,
        &(TABLESPACE_DISKS_VERSION, current),
    )
}

/// Fails if a tablespace lacks both its subdirectory `version_name` and its recorded disk, even if
/// redo or a refresh drops it. That disk keeps the subdirectory, which would pass for that of a
/// later tablespace at the same location.
pub fn check_tablespace_disks(version_name: &str) -> Result<()> {
    let data_directory = Path::new("");
    let saved = read_saved_tablespace_disks(data_directory)?;
    for (name, (mount_point, root)) in read_tablespace_disks(data_directory)? {
        let link = Path::new(TABLESPACE_DIRECTORY).join(&name);
        if let Some((saved_mount_point, saved_root)) = saved.get(&name)
            && (mount_point != *saved_mount_point || !root.matches_id(*saved_root))
            && !link.join(version_name).exists()
            && !is_incomplete(&link)
        {
            return Err(Error::TablespaceMissing(link.join(version_name)));
        }
    }
    Ok(())
}

fn read_saved_tablespace_disks(data_directory: &Path) -> Result<TablespaceDisks> {
    let decode = |bytes: &[u8]| match postcard::from_bytes(bytes) {
        Ok((TABLESPACE_DISKS_VERSION, disks)) => Some(disks),
        _ => None,
    };
    Ok(read_state(data_directory, TABLESPACE_DISKS_FILE_NAME, decode)?.unwrap_or_default())
}

fn read_state<T>(
    data_directory: &Path,
    name: &str,
    decode: fn(&[u8]) -> Option<T>,
) -> Result<Option<T>> {
    let path = state_file::get_path(data_directory, name);
    (state_file::read_file(&path)?)
        .map(|bytes| decode(&bytes).ok_or_else(|| Error::UnknownFormat(format!("file {path:?}"))))
        .transpose()
}

fn write_state(data_directory: &Path, name: &str, state: &impl Serialize) -> Result<()> {
    let bytes = pagestage_proto::encode(state);
    state_file::replace_file(&state_file::get_path(data_directory, name), &bytes)
}

/// Adds the directory `path` to `scan`.
fn scan_directory(path: &Path, is_recursive: bool, scan: &mut DirectoryScan) -> Result<()> {
    let mut add_directory = || {
        let canonical_path = path.canonicalize()?;
        let is_mount_point = is_mount_point(&canonical_path)?;
        scan.directories.insert(canonical_path, is_mount_point);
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
    if path.is_symlink() {
        (scan.link_targets).insert(path.into(), DirectoryId::read(path)?);
    }
    (children.iter().flatten())
        .try_for_each(|(child, is_recursive)| scan_directory(child, *is_recursive, scan))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_of_version_1_keeps_its_mounts() {
        // The owner has inode 7, and the root of the mount at `base` has inode 2.
        let mut bytes = *b"\x01\x07\x00\x01\x00\x04base\x02\x00";
        let (owner, record) = decode_record(&bytes).unwrap();
        assert_eq!((owner.inode, record.mounts.len()), (7, 1));
        assert_eq!(record.mounts[&OsString::from("base")].inode, 2);
        bytes[0] = MOUNTS_VERSION + 1;
        assert!(decode_record(&bytes).is_none());
    }
}
