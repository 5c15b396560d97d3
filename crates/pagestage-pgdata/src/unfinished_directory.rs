//! Tells the files of a restore that has not finished from those of a server, and removes them.
//!
//! A data directory is *unfinished* while it has the pending version file, which a restore creates first
//! and renames last. No server starts in it, so all its entries are those of the restore.
//!
//! Another server can take over a tablespace's location after a kill. A version directory is therefore
//! removed only with a proof of ownership: a link to the data directory, or later a listed stamp.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use crate::archive::list_accessible;
use crate::restore::{get_pending_path, list_tablespaces, remove_entries};
use crate::stamps::{is_listed_stamp, is_mount_point};
use crate::state_file::{self, RunState};
use crate::tablespace_mapping::mark_complete;
use crate::{Error, PathContext, Result, RunId};

/// The server refuses a directory without it.
pub(crate) const VERSION_FILE: &str = "PG_VERSION";

const OWNER_LINK: &str = "pagestage-restore";

fn get_marker_path(directory: &Path) -> PathBuf {
    get_pending_path(&directory.join(VERSION_FILE))
}

/// Fails unless `directory` is empty or unfinished.
pub fn check_available(directory: &Path) -> Result<()> {
    let is_unfinished =
        get_marker_path(directory).exists() && !directory.join(VERSION_FILE).exists();
    match is_unfinished || state_file::list_directory(directory)?.is_empty() {
        true => Ok(()),
        false => Err(Error::DirectoryNotEmpty(directory.into())),
    }
}

/// Precedes every other entry of `directory`, also across a power loss.
pub(crate) fn mark_unfinished(directory: &Path) -> Result<()> {
    let path = get_marker_path(directory);
    File::create(&path).with_path("create", &path)?;
    state_file::sync_directory(directory)
}

/// Makes `directory` unfinished again if a restore has completed it with `run_id`, and no server uses it.
pub fn reopen_unused(directory: &Path, run_id: RunId) -> Result<()> {
    let is_unused = || {
        RunState::read(directory).is_ok_and(|run| run.is_restored && run.run_id == run_id)
            && !directory.join("postmaster.pid").exists()
    };
    let (path, marker_path) = (directory.join(VERSION_FILE), get_marker_path(directory));
    if path.exists() && is_unused() {
        fs::rename(&path, &marker_path).with_path("rename", &path)?;
        // A server may have begun to start before the rename.
        if !is_unused() {
            fs::rename(&marker_path, &path).with_path("rename", &marker_path)?;
        }
        state_file::sync_directory(directory)?;
    }
    Ok(())
}

/// Creates a tablespace's version directory `path` as one of `directory`.
pub(crate) fn create_version_directory(directory: &Path, path: &Path) -> Result<()> {
    let owner = directory.canonicalize().with_path("resolve", directory)?;
    (fs::create_dir_all(path))
        .and_then(|()| std::os::unix::fs::symlink(owner, path.join(OWNER_LINK)))
        .with_path("create", path)?;
    state_file::sync_directory(path)
}

/// Follows the creation of the stamps, which then prove the ownership.
pub(crate) fn remove_owner_links(directory: &Path) -> Result<()> {
    for link in list_tablespaces(directory)? {
        (list_version_directories(&link)?.iter())
            .try_for_each(|path| state_file::remove_file(&path.join(OWNER_LINK)))?;
    }
    Ok(())
}

fn list_version_directories(location: &Path) -> Result<Vec<PathBuf>> {
    let names = list_accessible(location)?.into_iter();
    let names = names.filter(|name| name.as_encoded_bytes().starts_with(b"PG_"));
    Ok(names.map(|name| location.join(name)).collect())
}

/// Removes what a restore has created in `directory` and in its tablespaces. Each proof outlasts what it
/// covers, so the removal can be interrupted too.
pub(crate) fn empty_directory(directory: &Path) -> Result<()> {
    let owner = directory.canonicalize().with_path("resolve", directory)?;
    for link in list_tablespaces(directory)? {
        for path in list_version_directories(&link)? {
            let is_proof = |name: &OsStr| match name == OWNER_LINK {
                true => (path.join(name).read_link()).is_ok_and(|target| target == owner),
                false => is_listed_stamp(directory, name),
            };
            let names = list_accessible(&path)?;
            if names.is_empty() || names.iter().any(|name| is_proof(name)) {
                remove_entries(&path, |name| !is_proof(name.as_ref()))?;
                pagestage_fault::hit("postgres.restore.entries_removed");
                remove_entries(&path, |_| true)?;
                if !is_mount_point(&path) {
                    fs::remove_dir(&path).with_path("remove", &path)?;
                }
            }
        }
        if list_version_directories(&link)?
            .iter()
            .all(|path| is_mount_point(path))
        {
            mark_complete(&link)?;
        }
    }
    let marker_path = get_marker_path(directory);
    remove_entries(directory, |name| directory.join(name) != marker_path)?;
    pagestage_fault::hit("postgres.restore.entries_removed");
    state_file::sync_directory(directory)?;
    remove_entries(directory, |_| true)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TablespaceMapping;

    #[test]
    fn only_version_directories_of_the_restore_are_removed() {
        let root = tempfile::tempdir().unwrap();
        let [directory, other] = ["data", "other"].map(|name| root.path().join(name));
        for path in [&directory.join("pg_tblspc"), &other] {
            fs::create_dir_all(path).unwrap();
        }
        assert!(check_available(&directory).is_err());
        mark_unfinished(&directory).unwrap();
        check_available(&directory).unwrap();
        let owners = [Some(&directory), Some(&other), None];
        let files = Vec::from_iter(owners.iter().enumerate().map(|(oid, owner)| {
            let location = root.path().join(oid.to_string());
            let link = directory.join(format!("pg_tblspc/{oid}"));
            TablespaceMapping::default()
                .create_link(&location, &link)
                .unwrap();
            let path = location.join("PG_17");
            match owner {
                Some(owner) => create_version_directory(owner, &path).unwrap(),
                None => fs::create_dir(&path).unwrap(),
            }
            fs::write(path.join("1234"), "rows").unwrap();
            path.join("1234")
        }));
        empty_directory(&directory).unwrap();
        assert_eq!(
            Vec::from_iter(files.iter().map(|path| path.exists())),
            [false, true, true]
        );
        for path in [&directory, &root.path().join("0")] {
            assert_eq!(fs::read_dir(path).unwrap().count(), 0);
        }
    }
}
