//! Identifies the tablespace that is in the store, and operates on all of its relations.
//!
//! The tablespace is chosen by name when it is created. From then on its OID, kept in a file,
//! identifies it, because recovery and the checkpointer cannot read catalogs.

use std::ffi::{CStr, OsStr, c_void};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use pagestage::RelationDescriptor;
use pagestage_pgdata::archive::TABLESPACE_DIRECTORY;
use pagestage_pgdata::{TablespaceMapping, layout, state_file};
use pagestage_proto::{PAGE_SIZE, RelationNumber};
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{ObjectAccessType, Oid};
use pgrx::prelude::*;

use crate::error::{Error, OrRaise, PathContext, Result};
use crate::{admission, base_copy, ffi, intent, node, relation, settings, standby, wal};

const FILE_NAME: &str = "tablespace";

static mut PREVIOUS_HOOK: pg_sys::object_access_hook_type = None;

pub fn install_hook() {
    // SAFETY: hooks are installed while the postmaster loads the library.
    unsafe {
        PREVIOUS_HOOK = pg_sys::object_access_hook;
        pg_sys::object_access_hook = Some(handle_object_access);
    }
}

/// Returns the OID of the tablespace, or the invalid OID if it was never created.
pub fn read_oid() -> Result<Oid> {
    Ok(Oid::from(state_file::read_number(FILE_NAME)? as u32))
}

pub extern "C-unwind" fn is_owned(tablespace: Oid) -> bool {
    tablespace != Oid::INVALID && tablespace == node::get_node().get_tablespace()
}

#[pg_guard]
unsafe extern "C-unwind" fn handle_object_access(
    access: ObjectAccessType::Type,
    class: Oid,
    object: Oid,
    sub_id: i32,
    argument: *mut c_void,
) {
    // SAFETY: forwards the server's arguments.
    unsafe {
        if let Some(previous_hook) = PREVIOUS_HOOK {
            pg_guard_ffi_boundary(|| previous_hook(access, class, object, sub_id, argument));
        }
    }
    if access == ObjectAccessType::OAT_POST_CREATE && class == pg_sys::TableSpaceRelationId {
        register_tablespace(object).or_raise();
    }
}

/// Records the OID of a new tablespace if it has the configured name. If its creation then fails,
/// the OID refers to nothing, as it does after DROP TABLESPACE.
fn register_tablespace(tablespace: Oid) -> Result<()> {
    let node = node::get_node();
    let previous = node.get_tablespace();
    // SAFETY: the command counter makes the new catalog row visible, so its name is not null.
    let (name, has_previous) = unsafe {
        pg_sys::CommandCounterIncrement();
        (
            CStr::from_ptr(pg_sys::get_tablespace_name(tablespace)),
            !pg_sys::get_tablespace_name(previous).is_null(),
        )
    };
    if settings::TABLESPACE.get().as_deref() != Some(name) {
        return Ok(());
    }
    if has_previous {
        return Err(Error::SecondTablespace(previous.to_u32()));
    }
    if previous != Oid::INVALID {
        // Redo must not meet records of the previous OID, which it would apply to local files.
        wait_for_checkpoint();
        // SAFETY: reads shared memory.
        base_copy::require_redo_position(unsafe { pg_sys::GetRedoRecPtr() });
    }
    wal::log_tablespace(tablespace, || save_oid(tablespace))
}

/// Makes `tablespace` the one in the store.
pub fn save_oid(tablespace: Oid) -> Result<()> {
    state_file::write_number(FILE_NAME, tablespace.to_u32().into())?;
    node::get_node().set_tablespace(tablespace);
    create_link(tablespace)
}

/// Returns the link by which the server and its tools recognize the tablespace without the extension.
pub fn get_link_path() -> &'static Path {
    Path::new(OsStr::from_bytes(pg_sys::SMGR_TABLESPACE_LINK.to_bytes()))
}

/// Returns the path of any tablespace, which is usually a link to its location.
pub fn get_directory(tablespace: Oid) -> PathBuf {
    Path::new(TABLESPACE_DIRECTORY).join(tablespace.to_u32().to_string())
}

/// Fails if another server uses the mapped `location`. Redo keeps the link of a dropped tablespace
/// that has orphaned files, so those are recognized as this server's.
pub fn check_location(mapping: &TablespaceMapping, location: &Path) -> Result<()> {
    let is_own = (state_file::list_directory(TABLESPACE_DIRECTORY)?.iter())
        .filter_map(|name| Path::new(TABLESPACE_DIRECTORY).join(name).read_link().ok())
        .any(|own| own == mapping.map_location(location));
    if !is_own {
        mapping.check_unused(location)?;
    }
    Ok(())
}

/// Returns the name of this server version's subdirectory of a tablespace.
pub fn get_version_name() -> String {
    format!(
        "PG_{}_{}",
        pg_sys::PG_MAJORVERSION_NUM,
        pg_sys::CATALOG_VERSION_NO
    )
}

/// Creates the link if it is missing, as in a data directory of version 0.1.0.
pub fn restore_link(tablespace: Oid) -> Result<()> {
    if get_directory(tablespace).exists() && !get_link_path().exists() {
        create_link(tablespace)?;
    }
    Ok(())
}

fn create_link(tablespace: Oid) -> Result<()> {
    let (path, target) = (get_link_path(), get_directory(tablespace));
    if path.is_symlink() {
        fs::remove_file(path).with_path("remove", path)?;
    }
    std::os::unix::fs::symlink(target, path).with_path("create", path)?;
    Ok(state_file::sync_directory(".")?)
}

fn wait_for_checkpoint() {
    let flags = pg_sys::CHECKPOINT_IMMEDIATE | pg_sys::CHECKPOINT_FORCE | pg_sys::CHECKPOINT_WAIT;
    // SAFETY: the callers are backends that hold no buffer locks.
    unsafe { ffi::RequestCheckpoint(flags as i32) };
}

/// The invalid OID stands for all databases.
fn is_in_database(number: RelationNumber, database: Oid) -> bool {
    !layout::is_hidden(number)
        && (database == Oid::INVALID || relation::get_locator(number).dbOid == database)
}

pub fn list_relations(database: Oid) -> Result<Vec<RelationDescriptor>> {
    let mut descriptors = match standby::run_read_only(|standby| Ok(standby.list_relations())) {
        Some(descriptors) => descriptors,
        None => node::get_manager()?.list_relations()?,
    };
    descriptors.retain(|descriptor| is_in_database(descriptor.relation.number, database));
    Ok(descriptors)
}

#[pg_guard]
pub unsafe extern "C-unwind" fn has_relations(database: Oid) -> bool {
    !list_relations(database).or_raise().is_empty()
}

#[pg_guard]
pub unsafe extern "C-unwind" fn get_total_size(database: Oid) -> i64 {
    list_relations(database)
        .or_raise()
        .iter()
        .map(count_bytes)
        .sum()
}

/// Returns the size of all forks of a relation.
pub fn count_bytes(descriptor: &RelationDescriptor) -> i64 {
    descriptor
        .fork_sizes
        .into_iter()
        .flatten()
        .map(i64::from)
        .sum::<i64>()
        * PAGE_SIZE as i64
}

/// Called by DROP DATABASE and by a failed CREATE DATABASE, but not by their redo.
#[pg_guard]
pub unsafe extern "C-unwind" fn drop_database(database: Oid) {
    drop_relations(database).or_raise();
}

fn drop_relations(database: Oid) -> Result<()> {
    let manager = node::get_manager()?;
    // The drops must follow all WAL about them (W1).
    wal::log_database_drop(database);
    for descriptor in list_relations(database)? {
        admission::prepare_drop(&manager)?;
        manager.drop_relation(descriptor.relation)?;
    }
    // A crash must not lose a drop whose intent is gone.
    manager.flush_log()?;
    pagestage_fault::hit("postgres.drop_database.relations_dropped");
    // The intents of a failed CREATE DATABASE would drop the relations of a second attempt with
    // the same OID. The wait covers a checkpoint that has already listed them.
    let mut intents = intent::list_intents()?;
    intents.retain(|intent| is_in_database(intent.number, database));
    intents.iter().try_for_each(intent::Intent::remove_file)?;
    if !intents.is_empty() {
        wait_for_checkpoint();
    }
    Ok(())
}
