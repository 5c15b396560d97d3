//! Identifies the tablespace that is in the store, and operates on all of its relations.
//!
//! The tablespace is chosen by name when it is created. From then on its OID, kept in a file,
//! identifies it, because recovery and the checkpointer cannot read catalogs.

pub mod catalog;
pub mod databases;
pub mod locations;
pub mod placement;

use std::collections::{BTreeSet, HashMap};
use std::ffi::{CStr, OsStr};
use std::fs;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use pagestage::RelationDescriptor;
use pagestage_pgdata::archive::{self, TABLESPACE_DIRECTORY};
use pagestage_pgdata::{TablespaceMapping, layout, state_file};
use pagestage_proto::{PAGE_SIZE, RelationNumber};
use pgrx::pg_sys::Oid;
use pgrx::prelude::*;

use crate::error::{Error, OrRaise, PathContext, Result};
use crate::ffi;
use crate::shared::{interrupt, node, read_only, relation, settings};
use crate::storage::disks;
use crate::wal::scan::WalSummary;
use crate::wal::{admission, intent, record};

const FILE_NAME: &str = "tablespace";

/// Returns the OID of the tablespace, or the invalid OID if it was never created.
pub fn read_oid() -> Result<Oid> {
    Ok(Oid::from(state_file::read_number(FILE_NAME)? as u32))
}

pub extern "C-unwind" fn is_owned(tablespace: Oid) -> bool {
    node::get_node().owns_tablespace(tablespace)
}

/// Records the OID of a new tablespace if it has the configured name. If its creation then fails,
/// the OID refers to nothing, as it does after DROP TABLESPACE.
pub fn register_tablespace(tablespace: Oid) -> Result<()> {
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
        node::require_redo_position(unsafe { pg_sys::GetRedoRecPtr() });
    }
    record::log_tablespace(tablespace, || save_oid(tablespace))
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

/// Fails if `tablespace` has no entry in `pg_tblspc`, which a copy of the files would then omit.
pub fn check_link(tablespace: Oid) -> Result<()> {
    let link = get_directory(tablespace);
    if !link.is_symlink() && !link.exists() {
        Err(pagestage_pgdata::Error::TablespaceLinkMissing(link))?;
    }
    Ok(())
}

/// Returns the tablespaces that are links, with their locations.
fn list_links() -> Result<Vec<(Oid, PathBuf)>> {
    let read_link = |name: &String| {
        let tablespace = Oid::from(name.parse::<u32>().ok()?);
        Some((tablespace, get_directory(tablespace).read_link().ok()?))
    };
    let names = state_file::list_directory(TABLESPACE_DIRECTORY)?;
    Ok(names.iter().filter_map(read_link).collect())
}

/// Returns whether the redo of `wal` creates or drops `tablespace`.
fn is_in_wal(tablespace: Oid, wal: &WalSummary) -> bool {
    (wal.tablespaces.iter()).any(|(other, _)| *other == tablespace)
}

/// Returns whether `wal` creates `tablespace` and does not drop it. A creation without a commit record
/// can still commit, unless `wal` reuses its location.
fn outlasts_redo(tablespace: Oid, wal: &WalSummary) -> bool {
    let records = &wal.tablespaces;
    (records.iter().rposition(|(other, _)| *other == tablespace)).is_some_and(|index| {
        let location = &records[index].1;
        let is_reused = (records[index + 1..].iter()).any(|(_, other)| other == location);
        location.is_some() && !(is_reused && wal.pending.is_uncommitted(tablespace))
    })
}

/// Fails if the redo of `wal` would create a tablespace in a directory that is in use.
pub fn check_new_locations(wal: &WalSummary) -> Result<()> {
    if wal.tablespaces.is_empty() {
        return Ok(());
    }
    let mapping = TablespaceMapping::read(Path::new(""))?.unwrap_or_default();
    let links = HashMap::<_, _>::from_iter(list_links()?);
    // The tablespaces that exist at each point of redo.
    let mut locations = HashMap::<_, std::borrow::Cow<Path>>::from_iter(
        links.iter().map(|(oid, path)| (*oid, path.into())),
    );
    for &tablespace in links.keys() {
        if !is_in_wal(tablespace, wal) && !catalog::may_exist_before_redo(tablespace)? {
            locations.remove(&tablespace);
        }
    }
    for (tablespace, _) in wal.tablespaces.iter().filter(|(_, path)| path.is_some()) {
        locations.remove(tablespace);
    }
    for (tablespace, location) in &wal.tablespaces {
        let Some(location) = location else {
            locations.remove(tablespace);
            continue;
        };
        // The original server found `location` unused, so an earlier creation there has either failed,
        // or was moved by its link, which this server has not followed.
        for (other, other_location) in &wal.tablespaces {
            if other_location.as_ref() == Some(location) && wal.pending.is_uncommitted(*other) {
                locations.remove(other);
            }
        }
        let new_location =
            (links.get(tablespace)).map_or(mapping.map_location(location), |own| own.into());
        if !links.values().any(|own| *own == new_location) {
            mapping.check_unused(Path::new(""), location)?;
        }
        // A restored primary without a mapping tries the redo, because it may be the only server left.
        let is_exclusive = !mapping.is_empty() || read_only::is_standby();
        if is_exclusive && locations.values().any(|other| *other == new_location) {
            Err(pagestage_pgdata::Error::SharedTablespaceDirectory(
                new_location.to_path_buf(),
            ))?;
        }
        locations.insert(*tablespace, new_location);
    }
    Ok(())
}

/// Fails if the files of a tablespace are missing, or if the store's tablespace is ambiguous, unless
/// the redo of `wal` repairs that. A link without a row in `pg_tablespace` needs no files.
pub fn check_directories(wal: &WalSummary) -> Result<()> {
    for (tablespace, _) in list_links()? {
        let link = get_directory(tablespace);
        if let Err(error) = archive::check_tablespace(&link, &get_version_name())
            && match is_in_wal(tablespace, wal) {
                // Redo would rebuild the files in a mount point, where the disk later hides them.
                true => outlasts_redo(tablespace, wal) && !pagestage_pgdata::is_incomplete(&link),
                false => {
                    !wal.pending.is_uncommitted(tablespace)
                        && catalog::may_exist_before_redo(tablespace)?
                }
            }
        {
            return Err(error.into());
        }
    }
    let tablespace = node::get_node().get_tablespace();
    if !wal.has_store_tablespace
        && get_link_path().exists()
        && let Ok(target) = get_link_path().read_link()
        && target != get_directory(tablespace)
    {
        let tablespace = tablespace.to_u32();
        return Err(Error::TablespaceMismatch { tablespace, target });
    }
    Ok(())
}

/// Creates the missing version directory of each link that the redo of `wal` removes. The server
/// refuses to redo a change below a link without one.
pub fn prepare_drops(wal: &WalSummary) {
    for (tablespace, _) in wal.tablespaces.iter().filter(|(_, path)| path.is_none()) {
        // The directory usually exists, or the link does not. Redo reports it if it needs one.
        let _ = fs::create_dir(get_directory(*tablespace).join(get_version_name()));
    }
}

/// Removes the links that have neither a row in `pg_tablespace` nor files of their own, which an
/// interrupted CREATE TABLESPACE or the redo of an earlier release has left. They would fail base
/// copies. Follows redo, and precedes the first transaction that can write.
pub fn remove_stale_links() -> Result<()> {
    let existing = catalog::list_after_redo(None)?;
    for (tablespace, location) in list_links()? {
        if pagestage_pgdata::is_incomplete(&get_directory(tablespace)) {
            pagestage_pgdata::mark_complete(&get_directory(tablespace))?;
        }
        if !existing.contains(&tablespace)
            && (has_shared_location(tablespace)?
                || list_local_relations(tablespace).is_ok_and(|locators| locators.is_empty()))
        {
            let link = get_directory(tablespace);
            log!("pagestage: removing link {link:?} to {location:?}, which has no tablespace");
            disks::remove_tablespace(tablespace)?;
            state_file::remove_file(&link)?;
        }
    }
    Ok(())
}

/// Returns whether another link selects the directory of `tablespace`.
fn has_shared_location(tablespace: Oid) -> Result<bool> {
    let resolve_link = |tablespace| get_directory(tablespace).canonicalize().ok();
    Ok((list_links()?.iter())
        .any(|(other, _)| *other != tablespace && resolve_link(*other) == resolve_link(tablespace)))
}

/// Returns the databases that have a directory in `tablespace`, with that directory.
fn list_database_directories(tablespace: Oid) -> Result<Vec<(Oid, PathBuf)>> {
    let directory = get_directory(tablespace).join(get_version_name());
    let parse_name = |name: &String| Some((name.parse::<u32>().ok()?.into(), directory.join(name)));
    let names = state_file::list_directory(&directory)?;
    Ok(names.iter().filter_map(parse_name).collect())
}

/// Returns the relations that have a file in `tablespace`.
fn list_local_relations(tablespace: Oid) -> Result<Vec<pg_sys::RelFileLocator>> {
    let mut locators = Vec::new();
    for (database, directory) in list_database_directories(tablespace)? {
        let parse_name = |name: &String| name.split(['_', '.']).next()?.parse::<u32>().ok();
        let names = state_file::list_directory(directory)?;
        let file_numbers = BTreeSet::from_iter(names.iter().filter_map(parse_name));
        locators.extend(
            file_numbers
                .into_iter()
                .map(|number| pg_sys::RelFileLocator {
                    spcOid: tablespace,
                    dbOid: database,
                    relNumber: number.into(),
                }),
        );
    }
    Ok(locators)
}

/// Fails if a logged relation of the store's tablespace has pages in a local file.
pub fn check_no_local_pages() -> Result<()> {
    for locator in list_local_relations(node::get_node().get_tablespace())? {
        let name = locator.relNumber.to_u32().to_string();
        let path = relation::get_database_directory(locator.dbOid).join(&name);
        if path.metadata().is_ok_and(|metadata| metadata.len() > 0)
            && !path.with_file_name(name + "_init").exists()
        {
            return Err(Error::LocalPages(path));
        }
    }
    Ok(())
}

/// Makes the links durable, and with `includes_store` the directories of the store's tablespace.
/// The server relies on the syncs of relation files for those, and that tablespace has none.
///
/// A local tablespace is synced at its creation, so the failure of an idle disk stops no checkpoint.
pub fn sync_directories(includes_store: bool) -> Result<()> {
    let mut paths = Vec::new();
    if includes_store {
        let tablespace = node::get_node().get_tablespace();
        let databases = list_database_directories(tablespace)?;
        paths.extend(databases.into_iter().map(|(_, path)| path));
        let directory = get_directory(tablespace);
        paths.extend([directory.join(get_version_name()), directory]);
    }
    paths.push(TABLESPACE_DIRECTORY.into());
    paths.iter().try_for_each(|path| sync_directory(path))
}

/// Ignores a directory that has been removed. Like the server, it panics after a failed fsync,
/// because the kernel may have discarded the changes and a retry would succeed.
pub fn sync_directory(path: &Path) -> Result<()> {
    let directory = match fs::File::open(path) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            return Ok(());
        }
        result => result.with_path("open", path)?,
    };
    let result = state_file::sync_open_directory(&directory).with_path("fsync", path);
    // SAFETY: reads a setting that is fixed at server start.
    if let (Err(error), false) = (&result, unsafe { pg_sys::data_sync_retry }) {
        PANIC!("pagestage: {error}");
    }
    Ok(result?)
}

/// Redoes DROP TABLESPACE. The server alone would keep the link of a directory with files, which
/// breaks backups, and which a start later takes for a lost disk.
///
/// # Safety
///
/// `reader` must be positioned on the drop of `tablespace`.
pub unsafe fn redo_drop(reader: *mut pg_sys::XLogReaderState, tablespace: Oid) -> Result<()> {
    let link = get_directory(tablespace);
    disks::remove_tablespace(tablespace)?;
    if has_shared_location(tablespace)? {
        // The other link loses its version directory until redo reaches its creation.
        if link.exists() {
            pagestage_pgdata::mark_incomplete(&link)?;
        }
    } else if TablespaceMapping::read(Path::new(""))?.is_some() {
        // A restore has checked that no other server uses the directory. Its files are then
        // orphans, which the original server removed without WAL.
        discard_relations(list_local_relations(tablespace)?);
        // A failed move or creation of a database also leaves its other files.
        for (_, directory) in list_database_directories(tablespace)? {
            pagestage_pgdata::clear_directory(&directory)?;
        }
    }
    // SAFETY: the record is of this resource manager.
    unsafe { pg_sys::tblspc_redo(reader) };
    if link.is_symlink() {
        // The remaining files are those of a later tablespace. Without the link, they stay.
        let locators = list_local_relations(tablespace)?;
        discard_local_buffers(&locators);
        state_file::remove_file(&link)?;
        discard_relations(locators);
    }
    pagestage_fault::hit("postgres.redo.tablespace_dropped");
    Ok(())
}

/// The server searches for the buffers of only those forks whose files it can reach.
fn discard_local_buffers(locators: &[pg_sys::RelFileLocator]) {
    // SAFETY: `smgropen` only creates an entry in a process-local table, and the array has that many handles.
    unsafe {
        let mut handles: Vec<_> = (locators.iter())
            .filter(|locator| !is_owned(locator.spcOid))
            .map(|locator| pg_sys::smgropen(*locator, pg_sys::INVALID_PROC_NUMBER))
            .collect();
        pg_sys::DropRelationsAllBuffers(handles.as_mut_ptr(), handles.len() as i32);
    }
}

/// Discards the buffers, the pending syncs and the local files of `locators` during redo.
fn discard_relations(mut locators: Vec<pg_sys::RelFileLocator>) {
    // Redo never drops a relation in the store, and has written its init fork at once.
    for locator in locators.extract_if(.., |locator| is_owned(locator.spcOid)) {
        let locator = pg_sys::RelFileLocatorBackend {
            locator,
            backend: pg_sys::INVALID_PROC_NUMBER,
        };
        // SAFETY: has no preconditions, and tolerates missing files.
        unsafe { ffi::mdunlink(locator, pg_sys::ForkNumber::InvalidForkNumber, true) };
    }
    // SAFETY: the array has that length.
    unsafe { ffi::DropRelationFiles(locators.as_mut_ptr(), locators.len() as i32, true) };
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
    let mut descriptors = match read_only::run_read_only(|standby| Ok(standby.list_relations())) {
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
    // SAFETY: a portal exists while it is the active one.
    let portal = unsafe { pg_sys::ActivePortal.as_ref() };
    if portal.is_none_or(|portal| portal.commandTag != pg_sys::CommandTag::CMDTAG_CREATE_DATABASE) {
        drop_relations(database)
            .and_then(|()| remove_intents(database))
            .or_raise();
    } else if !list_relations(database).or_raise().is_empty() {
        // The error of the failed statement may have consumed its only cancel request.
        interrupt::run_with_timeout(Some(interrupt::CLEANUP_TIMEOUT), || {
            drop_relations(database)
        })
        .or_warn("The next checkpoint drops the database's relations from the store.");
    }
}

/// Precedes the first relation of a new database. The intents of a failed CREATE DATABASE would drop
/// the relations of a second attempt with the same OID.
pub fn drop_failed_copy(database: Oid) -> Result<()> {
    let intents = intent::list_intents()?;
    if (intents.iter()).any(|intent| is_in_database(intent.number, database)) {
        drop_relations(database)?;
        remove_intents(database)?;
    }
    Ok(())
}

fn drop_relations(database: Oid) -> Result<()> {
    let manager = node::get_manager()?;
    // The drops must follow all WAL about them (W1).
    record::log_database_drop(database);
    for descriptor in list_relations(database)? {
        admission::prepare_change(&manager)?;
        manager.drop_relation(descriptor.relation)?;
    }
    // A crash must not lose a drop whose intent is gone.
    manager.flush_log()?;
    pagestage_fault::hit("postgres.drop_database.relations_dropped");
    Ok(())
}

/// Also waits for a checkpoint that has already listed the intents.
fn remove_intents(database: Oid) -> Result<()> {
    let mut intents = intent::list_intents()?;
    intents.retain(|intent| is_in_database(intent.number, database));
    intents.iter().try_for_each(intent::Intent::remove_file)?;
    if !intents.is_empty() {
        wait_for_checkpoint();
    }
    Ok(())
}
