//! Replaces the local files of a standby whose WAL the store has reclaimed.

use std::io::ErrorKind;
use std::path::Path;

use pagestage_client::StoreClient;

use crate::archive::{CONTROL_FILE, TABLESPACE_DIRECTORY, WAL_DIRECTORY};
use crate::restore::{
    complete_directory, get_archives, get_pending_path, list_tablespaces, remove_entries,
    unpack_archive,
};
use crate::tablespace_mapping::{is_incomplete, mark_complete, mark_incomplete};
use crate::{Error, PathContext, Result, Snapshot, TablespaceMapping, state_file};

const DATABASE_DIRECTORY: &str = "base";

/// The directories that redo changes. Without the WAL, an interrupted refresh is still due, so that
/// comes first. Logs, keys and settings stay the standby's own.
const REPLAYED_DIRECTORIES: [&str; 12] = [
    "pg_wal",
    DATABASE_DIRECTORY,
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

/// Gives the working directory the files of the base copy in `snapshot`. The server has not yet
/// opened any of them, and reads the control file again afterwards.
///
/// Fails if the copy has a tablespace whose link lacks the subdirectory `version_name`, because its
/// disk would later be mounted with the old files.
///
/// Marks the extension's directory as incomplete, for the caller to clear.
pub fn refresh_data_directory(
    client: &mut StoreClient,
    snapshot: &Snapshot,
    version_name: &str,
) -> Result<()> {
    let (_, base_copy, configuration) = get_archives(snapshot, false)?;
    let directory = Path::new(".");
    let mapping = TablespaceMapping::read(directory)?.unwrap_or_default();
    mark_incomplete(Path::new(state_file::DIRECTORY))?;
    let mut locations = Vec::new();
    for link in list_tablespaces(directory)? {
        if link.join(version_name).exists() || is_incomplete(&link) {
            mark_incomplete(&link)?;
            locations.push(link.canonicalize().with_path("resolve", &link)?);
        }
    }
    for name in REPLAYED_DIRECTORIES {
        if name == TABLESPACE_DIRECTORY {
            // A location can also have the directories of other major versions.
            (locations.iter())
                .try_for_each(|location| remove_entries(location, |name| name == version_name))?;
            // Power loss must not bring back a version directory whose link is removed below.
            locations.iter().try_for_each(state_file::sync_directory)?;
            continue;
        }
        if name == DATABASE_DIRECTORY {
            remove_databases()?;
            continue;
        }
        // The postmaster cannot start without the control file, and needs the WAL's subdirectories.
        let is_kept = |entry: &str| ["pg_control", "archive_status", "summaries"].contains(&entry);
        remove_entries(Path::new(name), |entry| !is_kept(entry))?;
        state_file::sync_directory(name)?;
    }
    (REPLAYED_FILES.iter()).try_for_each(|name| state_file::remove_file(Path::new(name)))?;
    let input = snapshot.open_archive(client, base_copy.archive);
    let (links_path, mut tablespaces) = (Path::new(TABLESPACE_DIRECTORY), Vec::new());
    // The control file is the last entry of a base copy.
    let mut pending_names = Vec::new();
    unpack_archive(directory, &mapping, input, |name| {
        if name.parent() == Some(links_path) {
            if name.is_symlink() && !is_incomplete(name) {
                return Err(Error::TablespaceMissing(name.join(version_name)));
            }
            tablespaces.push(name.to_owned());
        }
        // The postmaster reads these before a start can repeat the refresh, so none may be partial.
        if (REPLAYED_FILES.iter().chain(&[CONTROL_FILE])).any(|file| name == Path::new(file)) {
            pending_names.push(name.to_owned());
            return Ok(Some(get_pending_path(name)));
        }
        let is_selected = (REPLAYED_DIRECTORIES.iter()).any(|selected| name.starts_with(selected));
        Ok(is_selected.then(|| name.to_owned()))
    })?;
    remove_entries(links_path, |name| {
        !tablespaces.contains(&links_path.join(name))
    })?;
    let input = snapshot.open_archive(client, configuration);
    unpack_archive(directory, &mapping, input, |name| {
        Ok(name.starts_with(WAL_DIRECTORY).then(|| name.to_owned()))
    })?;
    pagestage_fault::hit("postgres.standby.refreshed");
    complete_directory(directory, &pending_names)?;
    // These include the locations of dropped tablespaces.
    (locations.iter()).try_for_each(|location| mark_complete(location))
}

/// Only empties a database's directory that is a mount point.
fn remove_databases() -> Result<()> {
    for name in state_file::list_directory(DATABASE_DIRECTORY)? {
        let path = Path::new(DATABASE_DIRECTORY).join(name);
        if path.is_symlink() || !path.is_dir() {
            state_file::remove_file(&path)?;
            continue;
        }
        remove_entries(&path, |_| true)?;
        match std::fs::remove_dir(&path) {
            Err(error) if error.kind() == ErrorKind::ResourceBusy => {
                state_file::sync_directory(&path)?
            }
            result => result.with_path("remove", &path)?,
        }
    }
    state_file::sync_directory(DATABASE_DIRECTORY)
}
