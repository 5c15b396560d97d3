//! Maps PostgreSQL's relation identifiers to the storage manager's.

use std::ffi::CStr;
use std::path::PathBuf;

use pagestage::{Persistence, RelationDescriptor, StorageManager};
use pagestage_pgdata::state_file;
use pagestage_proto::{Fork, RelationId, RelationNumber};
use pgrx::pg_sys;
use pgrx::pg_sys::{Oid, RelFileLocator, SMgrRelation};

use crate::error::{Error, Result};
use crate::shared::{node, participant, read_only};

/// Returns the database OID in the high 32 bits and the file number in the low 32 bits.
///
/// The pair is unique: only one tablespace is in the store, and the server's check for file number
/// collisions covers the temporary relations of all sessions.
pub fn get_number(locator: RelFileLocator) -> RelationNumber {
    RelationNumber(u64::from(locator.dbOid.to_u32()) << 32 | u64::from(locator.relNumber.to_u32()))
}

/// The inverse of [`get_number`].
pub fn get_locator(number: RelationNumber) -> RelFileLocator {
    RelFileLocator {
        spcOid: node::get_node().get_tablespace(),
        dbOid: Oid::from((number.0 >> 32) as u32),
        relNumber: Oid::from(number.0 as u32),
    }
}

/// Returns the server's handle of a relation that is not temporary. It stays valid until the end
/// of the transaction or checkpoint.
pub fn open_handle(number: RelationNumber) -> SMgrRelation {
    // SAFETY: only creates an entry in a process-local table.
    unsafe { pg_sys::smgropen(get_locator(number), pg_sys::INVALID_PROC_NUMBER) }
}

/// Discards the relations' shared buffers, after waiting for their writes in progress. Outside
/// redo, each call scans the whole buffer pool.
pub fn discard_buffers(numbers: &[RelationNumber]) {
    if numbers.is_empty() {
        return;
    }
    let mut handles: Vec<_> = numbers.iter().copied().map(open_handle).collect();
    // SAFETY: the array has that many valid handles.
    unsafe { pg_sys::DropRelationsAllBuffers(handles.as_mut_ptr(), handles.len() as i32) };
    pagestage_fault::hit("postgres.buffers.discarded");
}

/// Returns the local directory of `database` in the tablespace.
pub fn get_database_directory(database: Oid) -> PathBuf {
    // SAFETY: the result is a palloc'd C string, which is freed after it has been copied.
    unsafe {
        let text = pg_sys::GetDatabasePath(database, node::get_node().get_tablespace());
        let path = PathBuf::from(&*CStr::from_ptr(text).to_string_lossy());
        pg_sys::pfree(text.cast());
        path
    }
}

/// Returns whether the relation exists, also on a standby.
pub fn exists(number: RelationNumber) -> Result<bool> {
    match read_only::run_read_only(|standby| Ok(standby.lookup_relation(number))) {
        Some(descriptor) => Ok(descriptor.is_some()),
        None => Ok(node::get_manager()?.lookup_relation(number)?.is_some()),
    }
}

/// Returns the generation to which the server's buffers of `number` belong.
pub fn resolve_number(
    manager: &StorageManager,
    number: RelationNumber,
) -> Result<RelationDescriptor> {
    let mut descriptor = manager
        .lookup_newest_relation(number)?
        .ok_or(Error::RelationNotFound(number))?;
    // After an abort, the lookup finds the empty generation that the build was to replace. The
    // build's remaining reads and writes must not reach that generation (F4).
    if descriptor.persistence == Persistence::Permanent
        && descriptor.fork_sizes[0] == Some(0)
        && let Some(build) = node::get_node().builds.find_entry(number)
    {
        descriptor.relation = RelationId {
            number,
            generation: build.generation,
        };
    }
    Ok(descriptor)
}

/// Returns the size of a fork; 0 if the fork does not exist.
pub fn get_block_count(
    manager: &StorageManager,
    number: RelationNumber,
    fork: Fork,
) -> Result<u32> {
    let descriptor = resolve_number(manager, number)?;
    let block_count = descriptor.fork_sizes[usize::from(fork.0)].unwrap_or(0);
    // A participant of an aborted build must fail. With the empty generation's size, it would
    // allocate blocks that it already has in buffers.
    if block_count == 0 && participant::is_participant(number) {
        return Ok(manager.get_block_count(descriptor.relation, fork)?);
    }
    Ok(block_count)
}

/// Returns the size of the main forks of `table` and of its TOAST table.
///
/// # Safety
///
/// `table` must be open. Its lock protects its TOAST table.
pub unsafe fn count_table_blocks(table: pg_sys::Relation) -> u64 {
    // SAFETY: the caller's guarantee.
    unsafe {
        let count_blocks = |relation| {
            let fork = pg_sys::ForkNumber::MAIN_FORKNUM;
            u64::from(pg_sys::RelationGetNumberOfBlocksInFork(relation, fork))
        };
        let mut block_count = count_blocks(table);
        let toast_oid = (*(*table).rd_rel).reltoastrelid;
        if toast_oid != Oid::INVALID {
            let lock_mode = pg_sys::AccessShareLock as pg_sys::LOCKMODE;
            let toast_table = pg_sys::relation_open(toast_oid, lock_mode);
            block_count += count_blocks(toast_table);
            pg_sys::relation_close(toast_table, lock_mode);
        }
        block_count
    }
}

/// Yields the dirty shared buffers of the store's tablespace. It takes no lock, so a tag can be
/// stale or inconsistent.
pub fn iterate_dirty_buffers() -> impl Iterator<Item = (pg_sys::Buffer, pg_sys::BufferTag)> {
    iterate_buffers(|state| state & pg_sys::BM_DIRTY != 0)
}

/// Yields the main fork's blocks whose shared buffers have been used repeatedly, without a lock.
pub fn iterate_reused_blocks(number: RelationNumber) -> impl Iterator<Item = u32> {
    let locator = get_locator(number);
    let is_reused = |state| state & pg_sys::BUF_USAGECOUNT_MASK > pg_sys::BUF_USAGECOUNT_ONE;
    iterate_buffers(is_reused).filter_map(move |(_, tag)| {
        let is_main_fork = tag.forkNum == pg_sys::ForkNumber::MAIN_FORKNUM;
        (is_main_fork && (tag.dbOid, tag.relNumber) == (locator.dbOid, locator.relNumber))
            .then_some(tag.blockNum)
    })
}

fn iterate_buffers(
    is_selected: impl Fn(u32) -> bool,
) -> impl Iterator<Item = (pg_sys::Buffer, pg_sys::BufferTag)> {
    // SAFETY: the number of buffers is fixed at server start.
    (0..unsafe { pg_sys::NBuffers }).filter_map(move |index| {
        // SAFETY: the index is valid.
        let (tag, state) = unsafe {
            let descriptor = &raw const (*pg_sys::BufferDescriptors.add(index as usize)).bufferdesc;
            (
                (&raw const (*descriptor).tag).read_volatile(),
                (&raw const (*descriptor).state.value).read_volatile(),
            )
        };
        (is_selected(state) && node::get_node().owns_tablespace(tag.spcOid))
            .then_some((index + 1, tag))
    })
}

/// Returns the OID and the file number of each catalog in the relation map of `directory`.
pub fn read_relation_map(directory: &std::path::Path) -> Result<Vec<(pg_sys::Oid, pg_sys::Oid)>> {
    let bytes = state_file::read_file(&directory.join("pg_filenode.map"))?.unwrap_or_default();
    // After an 8-byte header come the pairs; unused ones are zero.
    let pairs = bytes.as_chunks().0.as_chunks().0.iter().skip(1);
    let decode = |field| pg_sys::Oid::from(u32::from_ne_bytes(field));
    Ok(Vec::from_iter(pairs.map(|&[oid, file_number]| {
        (decode(oid), decode(file_number))
    })))
}

/// Returns `name` as UTF-8. Other encodings get byte escapes, because a conversion can fail.
pub fn decode_name(name: &CStr) -> String {
    // SAFETY: the backend is connected to a database.
    let encoding = unsafe { pg_sys::GetDatabaseEncoding() } as pg_sys::pg_enc::Type;
    match (encoding, name.to_str()) {
        (pg_sys::pg_enc::PG_UTF8 | pg_sys::pg_enc::PG_SQL_ASCII, Ok(text)) => text.to_owned(),
        _ => (name.to_bytes().iter())
            .map(|&byte| match byte.is_ascii() {
                true => char::from(byte).to_string(),
                false => byte.escape_ascii().to_string(),
            })
            .collect(),
    }
}
