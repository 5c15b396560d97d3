//! Replaces the local files of a standby whose WAL the store has reclaimed.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use pagestage_client::StoreClient;

use crate::archive::{CONTROL_FILE, LOST_AND_FOUND, TABLESPACE_DIRECTORY, WAL_DIRECTORY};
use crate::restore::{
    complete_directory, get_archives, get_pending_path, list_tablespaces, remove_entries,
    sync_tree, unpack_archive,
};
use crate::stamps::{self, Stamps};
use crate::tablespace_mapping::{is_incomplete, mark_complete, mark_incomplete};
use crate::wal_reader::TablespaceHistory;
use crate::{Error, PathContext, Result, Snapshot, TablespaceMapping, page_lsns, state_file};

/// The directories that redo changes. Logs, keys and settings stay the standby's own.
const REPLAYED_DIRECTORIES: [&str; 12] = [
    "pg_wal",
    "base",
    "global",
    "pagestage/intents",
    "pg_commit_ts",
    "pg_logical",
    "pg_multixact",
    "pg_replslot",
    "pg_subtrans",
    "pg_tblspc",
    "pg_twophase",
    "pg_xact",
];
const REPLAYED_FILES: [&str; 3] = [
    "pagestage/checksums-disabled",
    "pagestage/tablespace",
    "smgr_tablespace",
];

/// The postmaster needs the control file and the WAL's subdirectories. The file system owns the last.
const KEPT_NAMES: [&str; 4] = ["pg_control", "archive_status", "summaries", LOST_AND_FOUND];

/// Gives the working directory the files of the base copy in `snapshot`. The server has not yet
/// opened any of them, and reads the control file again afterwards.
///
/// Fails if the copy has a tablespace whose link lacks the subdirectory `version_name`, because its
/// disk would later be mounted with the old files. [`Stamps`] covers all other disks.
///
/// Marks the extension's directory as incomplete, for the caller to clear. Until then, each start
/// must repeat the call.
pub fn refresh_data_directory(
    client: &mut StoreClient,
    snapshot: &Snapshot,
    version_name: &str,
) -> Result<()> {
    let (_, base_copy, configuration) = get_archives(snapshot, false)?;
    crate::last_location::check_unshared(version_name)?;
    let directory = Path::new(".");
    Stamps::lock(directory, version_name)?.check_owner()?;
    let mapping = TablespaceMapping::read(directory)?.unwrap_or_default();
    mark_incomplete(Path::new(state_file::DIRECTORY))?;
    page_lsns::remove_directory()?;
    let (links_path, mut tablespaces) = (Path::new(TABLESPACE_DIRECTORY), Vec::new());
    let mut locations = Vec::new();
    for link in list_tablespaces(Path::new(""))? {
        if link.join(version_name).exists() || is_incomplete(&link) {
            mark_incomplete(&link)?;
            locations.push(link.canonicalize().with_path("resolve", &link)?);
            // A location can also have the directories of other major versions.
            let version_path = link.join(version_name);
            // A mount point keeps its stamp, so that a repetition notices the absence of its disk.
            if (version_path.is_symlink() || !stamps::is_mount_point(&version_path))
                && let Some(oid) = link
                    .file_name()
                    .and_then(|name| name.to_str()?.parse().ok())
            {
                Stamps::lock(directory, version_name)?.remove_tablespace(oid)?;
                stamps::remove_stamps(&version_path)?;
            }
            // If it is a link, its target is emptied too.
            clear_directory(&version_path)?;
            if !remove_tree(&version_path)? {
                // Without the link, redo would take the directory for that of another server.
                tablespaces.push(link.clone());
            }
            // Power loss must not bring back a version directory whose link is removed below.
            state_file::sync_directory(&link)?;
        } else if is_created_by_wal(client, snapshot, base_copy.redo_position, &link)? {
            // The start then notices the missing disk. Redo would link to its mount point.
            tablespaces.push(link);
        }
    }
    let names = REPLAYED_DIRECTORIES.iter().map(Path::new);
    let cleared_paths = Vec::from_iter(names.filter(|&path| path != links_path));
    (cleared_paths.iter()).try_for_each(|path| clear_directory(path))?;
    (REPLAYED_FILES.iter()).try_for_each(|name| state_file::remove_file(Path::new(name)))?;
    pagestage_fault::hit("postgres.standby.files_removed");
    // The control file is the last entry of a base copy.
    let mut pending_names = Vec::new();
    let select_name = |name: &Path| {
        if name.iter().any(|component| component == LOST_AND_FOUND) {
            return Ok(None);
        }
        if name.parent() == Some(links_path) {
            if name.is_symlink() && !is_incomplete(name) {
                return Err(Error::DirectoryMissing(name.join(version_name)));
            }
            tablespaces.push(name.to_owned());
        }
        // The postmaster reads these before a start can repeat the refresh, so none may be partial.
        if (REPLAYED_FILES.iter().chain(&[CONTROL_FILE])).any(|file| name == Path::new(file)) {
            pending_names.push(name.to_owned());
            return Ok(Some(get_pending_path(name)));
        }
        let is_selected = (REPLAYED_DIRECTORIES.iter()).any(|selected| name.starts_with(selected));
        // `tar` refuses to unpack a directory's entry onto a link, such as that of `initdb --waldir`.
        let is_linked = name.parent() != Some(links_path) && name.is_symlink() && name.is_dir();
        Ok((is_selected && !is_linked).then(|| name.to_owned()))
    };
    snapshot.read_archive(client, base_copy.archive, |input| {
        unpack_archive(directory, &mapping, input, select_name)
    })?;
    remove_entries(links_path, |name| {
        !tablespaces.contains(&links_path.join(name))
    })?;
    snapshot.read_archive(client, configuration, |input| {
        unpack_archive(directory, &mapping, input, |name| {
            Ok(name.starts_with(WAL_DIRECTORY).then(|| name.to_owned()))
        })
    })?;
    pagestage_fault::hit("postgres.standby.refreshed");
    // `complete_directory` follows only the links of tablespaces.
    (cleared_paths.iter().filter(|path| path.is_symlink())).try_for_each(|path| sync_tree(path))?;
    complete_directory(directory, &pending_names)?;
    Stamps::lock(directory, version_name)?.replace_all()?;
    // These include the locations of dropped tablespaces.
    (locations.iter()).try_for_each(|location| mark_complete(location))
}

/// Returns whether the WAL from `redo_position` on creates the tablespace of `link`.
fn is_created_by_wal(
    client: &mut StoreClient,
    snapshot: &Snapshot,
    redo_position: u64,
    link: &Path,
) -> Result<bool> {
    let mut history = TablespaceHistory::new(redo_position);
    snapshot.read_tablespace_changes(client, &mut history)?;
    let mut changes = history.iterate_changes();
    Ok(changes.any(|(oid, location)| location.is_some() && link.ends_with(oid.to_string())))
}

/// Removes the contents of the directory `path`, except `KEPT_NAMES`, stamps, and mount points at any
/// depth, which it empties.
pub fn clear_directory(path: &Path) -> Result<()> {
    let entries = match fs::read_dir(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        result => result.with_path("list", path)?,
    };
    // Some file systems skip entries of a directory that changes while it is read.
    for entry in Vec::from_iter(entries) {
        let entry = entry.with_path("list", path)?;
        let name = entry.file_name();
        if !KEPT_NAMES.iter().any(|&kept| name == kept) && !stamps::is_stamp_name(&name) {
            remove_tree(&entry.path())?;
        }
    }
    Ok(())
}

/// Removes `path`, and follows no link. Returns false if [`clear_directory`] has kept a part.
fn remove_tree(path: &Path) -> Result<bool> {
    if path.is_symlink() || !path.is_dir() {
        return state_file::remove_file(path).map(|()| true);
    }
    clear_directory(path)?;
    match fs::remove_dir(path) {
        Err(error)
            if [ErrorKind::ResourceBusy, ErrorKind::DirectoryNotEmpty].contains(&error.kind()) =>
        {
            Ok(false)
        }
        result => result.map(|()| true).with_path("remove", path),
    }
}
