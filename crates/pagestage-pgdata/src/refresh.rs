//! Replaces the local files of a standby whose WAL the store has reclaimed.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use pagestage_client::StoreClient;

use crate::archive::{CONTROL_FILE, TABLESPACE_DIRECTORY, WAL_DIRECTORY, list_accessible};
use crate::restore::{
    VERSION_FILE, complete_directory, get_archives, get_pending_path, list_tablespaces,
    remove_entries, unpack_archive,
};
use crate::tablespace_mapping::{MARKER_NAME, is_incomplete, mark_complete, mark_incomplete};
use crate::{Error, PathContext, Result, Snapshot, TablespaceMapping, state_file};

const DATABASE_DIRECTORY: &str = "base";
const EMPTY_DIRECTORY_MESSAGE: &str = "the directory is empty, but has a PG_VERSION file in the base \
    copy; mount its disk, or create any file in it if it has no other disk";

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
/// disk would later be mounted with the old files. Likewise fails, before any change, if the copy
/// has a database whose local directory is empty.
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
    let empty_directories = list_empty_directories(version_name)?;
    if !empty_directories.is_empty() {
        let input = snapshot.open_archive(client, base_copy.archive);
        unpack_archive(
            directory,
            &mapping,
            input,
            |name| match (empty_directories.iter()).find(|path| name.starts_with(path)) {
                Some(path) if name.ends_with(VERSION_FILE) => {
                    Err(io::Error::other(EMPTY_DIRECTORY_MESSAGE)).with_path("unpack into", path)
                }
                _ => Ok(None),
            },
        )?;
    }
    mark_incomplete(Path::new(state_file::DIRECTORY))?;
    let (mut locations, mut marked_directories) = (Vec::new(), Vec::new());
    for link in list_tablespaces(directory)? {
        if link.join(version_name).exists() || is_incomplete(&link) {
            mark_incomplete(&link)?;
            locations.push(link.canonicalize().with_path("resolve", &link)?);
        }
    }
    for name in REPLAYED_DIRECTORIES {
        if name == TABLESPACE_DIRECTORY {
            // A location can also have the directories of other major versions.
            for location in &locations {
                let mount_points = remove_databases(&location.join(version_name))?;
                if mount_points.is_empty() {
                    remove_entries(location, |name| name == version_name)?;
                }
                marked_directories.extend(mount_points);
            }
            // Power loss must not bring back a version directory whose link is removed below.
            locations.iter().try_for_each(state_file::sync_directory)?;
            continue;
        }
        if name == DATABASE_DIRECTORY {
            marked_directories.extend(remove_databases(Path::new(name))?);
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
        if is_database_directory(name, version_name) && !name.exists() {
            create_marked_directory(name)?;
            marked_directories.push(name.to_owned());
        }
        // The postmaster reads these before a start can repeat the refresh, so none may be partial.
        if (REPLAYED_FILES.iter().chain(&[CONTROL_FILE])).any(|file| name == Path::new(file)) {
            pending_names.push(name.to_owned());
            return Ok(Some(get_pending_path(name)));
        }
        let is_selected = (REPLAYED_DIRECTORIES.iter()).any(|selected| name.starts_with(selected));
        Ok(is_selected.then(|| name.to_owned()))
    })?;
    for path in &marked_directories {
        // Power loss must not leave the directory without both its files and the marker.
        state_file::sync_directory(path)?;
        mark_complete(path)?;
    }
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

/// Returns the directories that have the directories of databases.
fn list_database_parents(version_name: &str) -> Result<Vec<PathBuf>> {
    let links = list_tablespaces(Path::new(""))?;
    let parents = links.iter().map(|link| link.join(version_name));
    Ok(parents.chain([DATABASE_DIRECTORY.into()]).collect())
}

/// Returns the empty directories that may be the mount points of missing databases.
fn list_empty_directories(version_name: &str) -> Result<Vec<PathBuf>> {
    let parents = list_database_parents(version_name)?;
    let mut paths = vec![PathBuf::from(DATABASE_DIRECTORY)];
    for parent in &parents {
        for name in list_accessible(parent)? {
            // A database leaves an empty directory in each other tablespace that it has used.
            if !(parents.iter()).any(|other| other.join(&name).join(VERSION_FILE).exists()) {
                paths.push(parent.join(name));
            }
        }
    }
    paths.retain(|path| fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_none()));
    Ok(paths)
}

/// Returns whether the archive entry `name` is the directory of a database.
fn is_database_directory(name: &Path, version_name: &str) -> bool {
    let is_numeric =
        (name.file_name()).is_some_and(|oid| oid.to_string_lossy().parse::<u32>().is_ok());
    is_numeric
        && name.parent().is_some_and(|parent| {
            parent == Path::new(DATABASE_DIRECTORY)
                || (parent.starts_with(TABLESPACE_DIRECTORY) && parent.ends_with(version_name))
        })
}

/// Creates the directory `path` atomically with a marker file, so that it is never empty.
fn create_marked_directory(path: &Path) -> Result<()> {
    let pending_path = get_pending_path(path);
    fs::create_dir(&pending_path).with_path("create", &pending_path)?;
    mark_incomplete(&pending_path)?;
    fs::rename(&pending_path, path).with_path("create", path)
}

/// Removes the entries of `parent`, and leaves no database's directory empty at any time.
///
/// Returns the mount points, which remain with a marker file.
fn remove_databases(parent: &Path) -> Result<Vec<PathBuf>> {
    remove_entries(parent, |name| {
        get_pending_path(Path::new(name)) == Path::new(name)
    })?;
    let mut mount_points = Vec::new();
    for name in state_file::list_directory(parent)? {
        let path = parent.join(name);
        if path.is_symlink() || !path.is_dir() {
            state_file::remove_file(&path)?;
            continue;
        }
        let pending_path = get_pending_path(&path);
        match fs::rename(&path, &pending_path) {
            // An overlay file system cannot rename a directory of its lower layer.
            Err(error)
                if [ErrorKind::ResourceBusy, ErrorKind::CrossesDevices].contains(&error.kind()) =>
            {
                mark_incomplete(&path)?;
                remove_entries(&path, |name| ![MARKER_NAME, "lost+found"].contains(&name))?;
                state_file::sync_directory(&path)?;
                mount_points.push(path);
            }
            result => {
                result.with_path("remove", &path)?;
                remove_entries(&pending_path, |_| true)?;
                fs::remove_dir(&pending_path).with_path("remove", &pending_path)?;
            }
        }
    }
    if parent.exists() {
        state_file::sync_directory(parent)?;
    }
    Ok(mount_points)
}
