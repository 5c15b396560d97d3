//! Detects a tablespace that was moved by its link. The WAL has no record of such a move, so a restore
//! would use the previous location, which a later tablespace may reuse, until the next base copy.
//!
//! A file for each link has the location that a restore would use.

use std::ffi::{CStr, OsStr};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use pagestage_pgdata::state_file::{self, LOCATION_PREFIX};
use pagestage_pgdata::{Snapshot, TablespaceMapping, normalize_path};
use pgrx::pg_sys::{self, Oid};

use crate::error::{Error, Result};
use crate::shared::state::Flag;
use crate::shared::{interrupt, node, read_only};
use crate::storage::tablespace::{get_directory, list_links};

/// Exists from a standby's start, or an upgrade, until the first base copy as a primary. Meanwhile, the
/// store's base copy can have the locations of another server, which the other files may lack.
const FOREIGN_COPY_PATH: &str = "pagestage/foreign-base-copy";

/// Returns whether another server may have written the store's base copy.
pub fn has_foreign_base_copy() -> bool {
    Path::new(FOREIGN_COPY_PATH).exists()
}

/// Makes this server renew the base copy as soon as it is a primary.
pub fn mark_base_copy_foreign() -> Result<()> {
    if !has_foreign_base_copy() {
        state_file::replace_file(Path::new(FOREIGN_COPY_PATH), &[])?;
    }
    Ok(())
}

/// Records that the store's base copy is this server's.
pub fn mark_base_copy_own() -> Result<()> {
    Ok(state_file::remove_file(Path::new(FOREIGN_COPY_PATH))?)
}

fn get_path(tablespace: Oid) -> PathBuf {
    let name = format!("{LOCATION_PREFIX}{}", tablespace.to_u32());
    state_file::get_path(Path::new(""), &name)
}

/// Records that the store's base copy or WAL has `tablespace` at `location`.
pub fn save_location(tablespace: Oid, location: &Path) -> Result<()> {
    let contents = location.as_os_str().as_bytes();
    Ok(state_file::replace_file(&get_path(tablespace), contents)?)
}

/// Records the current location of `tablespace`, unless it is in place and has no link.
pub fn save_link(tablespace: Oid) -> Result<()> {
    (get_directory(tablespace).read_link())
        .map_or(Ok(()), |location| save_location(tablespace, &location))
}

/// Records the links that have no file, as after a restore, and removes the files that have no link.
pub fn reconcile_files() -> Result<()> {
    if read_only::is_standby() {
        mark_base_copy_foreign()?;
    }
    for name in state_file::list_directory(state_file::DIRECTORY)? {
        if let Some(Ok(oid)) = name.strip_prefix(LOCATION_PREFIX).map(str::parse::<u32>)
            && !get_directory(oid.into()).is_symlink()
        {
            state_file::remove_file(&get_path(oid.into()))?;
        }
    }
    (list_links()?.into_iter())
        .filter(|(tablespace, _)| !get_path(*tablespace).exists())
        .try_for_each(|(tablespace, location)| save_location(tablespace, &location))
}

/// Returns the tablespaces whose link differs from the recorded location.
pub fn list_moved_tablespaces() -> Result<Vec<Oid>> {
    let mut tablespaces = Vec::new();
    for (tablespace, location) in list_links()? {
        let recorded = state_file::read_file(&get_path(tablespace))?;
        if recorded.is_some_and(|recorded| recorded != location.as_os_str().as_bytes()) {
            tablespaces.push(tablespace);
        }
    }
    Ok(tablespaces)
}

/// Fails if this start has found a move, and no base copy has succeeded since. A mapping changes the
/// links too, until the base copy that follows a promotion, but excludes only the previous locations.
pub fn check_moves_stored() -> Result<()> {
    let refuse = |tablespace: Oid| Err(Error::TablespaceMoveNotStored(tablespace.to_u32()));
    if node::get_node().has_flag(Flag::TablespaceMoved)
        && let Some(tablespace) = list_moved_tablespaces()?.first()
    {
        return refuse(*tablespace);
    }
    if let Some(mapping) = TablespaceMapping::read(Path::new(""))?
        && let Some(location) = get_statement_location()
    {
        for (tablespace, link) in list_links()? {
            let recorded = state_file::read_file(&get_path(tablespace))?;
            let is_previous = mapping.map_location(&location) == link
                || recorded.is_some_and(|bytes| {
                    is_same_directory(&location, OsStr::from_bytes(&bytes).as_ref())
                });
            if is_previous && !is_same_directory(&location, &link) {
                return refuse(tablespace);
            }
        }
    }
    if has_foreign_base_copy()
        && let Some(location) = get_statement_location()
    {
        let stored_links = read_stored_links()?;
        for (tablespace, link) in list_links()? {
            let is_stored = stored_links.iter().any(|(name, target)| {
                *name == get_directory(tablespace) && is_same_directory(&location, target)
            });
            if is_stored && !is_same_directory(&location, &link) {
                return refuse(tablespace);
            }
        }
    }
    Ok(())
}

/// Returns whether `path` and `other_path` are equal, or resolve to one directory on this machine.
fn is_same_directory(path: &Path, other_path: &Path) -> bool {
    path == other_path
        || matches!((path.canonicalize(), other_path.canonicalize()), (Ok(path), Ok(other_path)) if path == other_path)
}

/// Returns the links of the store's base copy, with their targets.
fn read_stored_links() -> Result<Vec<(PathBuf, PathBuf)>> {
    let config = node::get_node().config;
    let mut client = config
        .create_store_client()
        .map_err(pagestage::Error::from)?;
    client.set_interrupt_check(interrupt::is_interrupted);
    (Snapshot::read_latest(&mut client, config.database))
        .and_then(|snapshot| snapshot.list_tablespace_links(&mut client))
        .map_err(|error| match error {
            // An interrupt then raises the pending cancel.
            pagestage_pgdata::Error::Client(error) => pagestage::Error::from(error).into(),
            error => error.into(),
        })
}

/// Returns the `LOCATION` of the running statement as the WAL will have it, if that is a `CREATE TABLESPACE`.
fn get_statement_location() -> Option<PathBuf> {
    // SAFETY: the active portal owns its statement, whose tag is checked before the cast.
    unsafe {
        let portal = pg_sys::ActivePortal.as_mut()?;
        let statement = pg_sys::PortalGetPrimaryStmt(portal).as_ref()?.utilityStmt;
        pgrx::is_a(statement, pg_sys::NodeTag::T_CreateTableSpaceStmt).then(|| {
            let location = (*statement.cast::<pg_sys::CreateTableSpaceStmt>()).location;
            normalize_path(OsStr::from_bytes(CStr::from_ptr(location).to_bytes()).as_ref())
        })
    }
}
