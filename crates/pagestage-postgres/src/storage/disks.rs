//! Keeps the server from using an older copy of one of its disks (W9).
//!
//! A start compares the stamps of the directories, and then records their mounts. The running server
//! stops before it uses a file of another mount, because a page of that file could enter the WAL.

use std::ffi::{CStr, OsStr, c_char, c_int};
use std::os::fd::BorrowedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::sync::atomic::Ordering::SeqCst;

use pagestage_pgdata::stamps::{self, MountId, StampedDirectory, Stamps};
use pagestage_pgdata::{RunId, last_location};
use pgrx::PgXactCallbackEvent;
use pgrx::pg_sys::Oid;
use pgrx::prelude::*;

use crate::error::{Error, OrRaise, Result};
use crate::shared::mount_table::REMOVED_KEY;
use crate::shared::node::{self, Node};
use crate::storage::tablespace::{get_version_name, locations};

/// Only the process that takes the checkpoints evaluates it, so none inherits its value.
static STAMP_WRITER: LazyLock<u64> = LazyLock::new(|| RunId::generate().0);

fn lock_stamps() -> Result<Stamps> {
    Ok(Stamps::lock(Path::new(""), &get_version_name())?)
}

/// Fails if a directory is on another mount than at the start. It does not call into the server.
pub fn check_mounts(node: &Node) -> Result<()> {
    for directory in StampedDirectory::list_all(Path::new(""))? {
        let path = directory.get_path(&get_version_name());
        (node.header.mounts).check(directory, &path, MountId::read_at_path(&path))?;
    }
    Ok(())
}

/// Fails unless each directory is from the last checkpoint, and on the mount of the start, if any.
pub fn check_stamps() -> Result<()> {
    lock_stamps()?.check_current()?;
    check_mounts(node::get_node())
}

/// See [`stamps::find_outdated_directory`].
pub fn find_outdated_directory() -> Result<Option<PathBuf>> {
    Ok(stamps::find_outdated_directory(
        &lock_stamps()?.read_states()?,
    )?)
}

/// Follows the checks of a start, and redo. Stamps the directories that are new, and records all mounts.
pub fn accept_directories() -> Result<()> {
    let mut stamps = lock_stamps()?;
    if stamps.is_list_empty() {
        // The base copy of an earlier release can have key files.
        locations::mark_base_copy_foreign()?;
    }
    match last_location::has_location_changed()? {
        true => stamps.change_owner()?,
        false => stamps.add_unlisted()?,
    }
    last_location::record_location();
    let mounts = &node::get_node().header.mounts;
    (stamps.list_directories()?.into_iter())
        .try_for_each(|directory| mounts.insert(&stamps, directory))
}

fn add_directory(directory: StampedDirectory) -> Result<()> {
    let mut stamps = lock_stamps()?;
    stamps.add(directory)?;
    node::get_node().header.mounts.insert(&stamps, directory)
}

/// Follows the creation of the version directory of `tablespace`.
pub fn add_tablespace(tablespace: Oid) -> Result<()> {
    add_directory(StampedDirectory::Tablespace(tablespace.to_u32()))
}

/// Precedes the removal of the version directory of `tablespace`, and returns the directories that
/// are no longer checked.
pub fn remove_tablespace(tablespace: Oid) -> Result<Vec<StampedDirectory>> {
    let node = node::get_node();
    // Otherwise a failed drop would accept the files of another disk.
    stop_if_replaced(check_mounts(node))?;
    let mut stamps = lock_stamps()?;
    let directories = stamps.remove_tablespace(tablespace.to_u32())?;
    for slot in (directories.iter()).filter_map(|&removed| node.header.mounts.find_slot(removed)) {
        slot.key.store(REMOVED_KEY, SeqCst);
    }
    Ok(directories)
}

/// Called in CREATE TABLESPACE. The link of an uncommitted tablespace needs no disk at a start.
pub fn track_creation(tablespace: Oid) {
    let directory = StampedDirectory::Tablespace(tablespace.to_u32());
    add_at_event(PgXactCallbackEvent::Commit, vec![directory]);
}

/// Called in DROP TABLESPACE, which can remove the stamp and then fail.
pub fn track_drop(tablespace: Oid) -> Result<()> {
    add_at_event(PgXactCallbackEvent::Abort, remove_tablespace(tablespace)?);
    Ok(())
}

fn add_at_event(event: PgXactCallbackEvent, directories: Vec<StampedDirectory>) {
    pgrx::register_xact_callback(event, move || {
        (directories.into_iter().try_for_each(add_directory))
            .or_warn("The next start stamps the tablespace's directory.")
    });
}

/// Follows the syncs of a checkpoint or restartpoint, and precedes its update of the control file.
pub fn advance_stamps() -> Result<()> {
    stop_if_replaced(check_mounts(node::get_node()))?;
    let result = lock_stamps()?.advance(*STAMP_WRITER);
    for error in stop_if_replaced(result.map_err(Error::from))? {
        warning!("pagestage: could not update a stamp: {error}");
    }
    Ok(())
}

/// The next start decides from the stamps whether redo can repair the visible files.
fn stop_if_replaced<T>(result: Result<T>) -> Result<T> {
    if let Err(error @ Error::DataDirectory(pagestage_pgdata::Error::DirectoryReplaced(_))) =
        &result
    {
        PANIC!("pagestage: {error}");
    }
    result
}

/// Can be called in a critical section.
#[pg_guard]
pub unsafe extern "C-unwind" fn check_opened_file(path: *const c_char, descriptor: c_int) {
    // SAFETY: the server passes a C string, and the descriptor that it has just opened.
    let (path, file) = unsafe { (CStr::from_ptr(path), BorrowedFd::borrow_raw(descriptor)) };
    let path = Path::new(OsStr::from_bytes(path.to_bytes()));
    if let Some(directory) = StampedDirectory::find_owner(path) {
        let mounts = &node::get_node().header.mounts;
        stop_if_replaced(mounts.check(directory, path, MountId::read_from_file(file))).or_raise();
    }
}
