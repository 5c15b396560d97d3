//! Keeps an outdated page of a local file from being used, and so from entering the WAL (W13).
//!
//! These callbacks wrap the server's own storage manager, `md`. A write records the page's LSN, and
//! a read compares it. A buffer's I/O lock orders the writes of one block. The pages of a visibility
//! map go to [`visibility_pages`] instead.

use std::ffi::{c_int, c_void};
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use pagestage_pgdata::page_lsns::{self, LsnFile, Relation, Segment};
use pagestage_pgdata::state_file;
use pagestage_proto::Page;
use pgrx::pg_sys::ForkNumber::{
    INIT_FORKNUM, MAIN_FORKNUM, Type as ForkNumber, VISIBILITYMAP_FORKNUM,
};
use pgrx::pg_sys::{Oid, RelFileLocator, RelFileLocatorBackend, SMgrRelation};
use pgrx::prelude::*;

use crate::error::{Error, OrRaise, PathContext, Result};
use crate::ffi;
use crate::shared::local_file;
use crate::storage::tablespace::get_version_name;
use crate::storage::{space, visibility_pages};

/// The check of a short file reads this many entries at a time.
const READ_ENTRY_COUNT: usize = 4096;

/// Whether this process has reported that it could not raise an entry.
static IS_FAILURE_REPORTED: AtomicBool = AtomicBool::new(false);

/// Whether this process has given redo a page of zeros in place of an outdated one.
static HAS_ZEROED_BUFFER: AtomicBool = AtomicBool::new(false);

#[pg_guard]
pub unsafe extern "C-unwind" fn wrap_callbacks(callbacks: *mut pg_sys::f_smgr) {
    // SAFETY: the server passes its table, which no process uses yet.
    let callbacks = unsafe { &mut *callbacks };
    callbacks.smgr_create = Some(create_fork);
    callbacks.smgr_unlink = Some(unlink_fork);
    callbacks.smgr_extend = Some(extend_fork);
    callbacks.smgr_zeroextend = Some(zero_extend_fork);
    callbacks.smgr_readv = Some(read_blocks);
    callbacks.smgr_writev = Some(write_blocks);
    callbacks.smgr_nblocks = Some(get_block_count);
    callbacks.smgr_truncate = Some(truncate_fork);
    callbacks.smgr_immedsync = Some(sync_fork);
}

/// Precedes redo. Without the directory, the server neither records nor checks an LSN.
pub fn prepare_directory() {
    page_lsns::create_directory(&get_version_name())
        .or_warn("Until its next start, the server does not notice an outdated local file.");
}

/// Follows a crash recovery, which tolerates the pages of zeros that [`check_read`] has given it.
/// A session then reads such a page again, and fails.
pub fn evict_zeroed_buffers() {
    if HAS_ZEROED_BUFFER.load(Relaxed) {
        // SAFETY: each number is that of a shared buffer. No other process pins a clean one yet.
        unsafe { (1..=pg_sys::NBuffers).for_each(|buffer| _ = pg_sys::EvictUnpinnedBuffer(buffer)) }
    }
}

/// Makes the creations and removals of files durable before a checkpoint, after which no redo repeats them.
pub fn sync_directory() -> Result<()> {
    match std::fs::exists(page_lsns::DIRECTORY).with_path("stat", page_lsns::DIRECTORY)? {
        true => Ok(state_file::sync_directory(page_lsns::DIRECTORY)?),
        false => Ok(()),
    }
}

#[pg_guard]
pub unsafe extern "C-unwind" fn sync_relation(locator: RelFileLocator, fork: ForkNumber) {
    let relation = convert_locator(locator);
    match fork {
        MAIN_FORKNUM => sync_entries(relation).or_raise(),
        // SAFETY: reads a setting.
        VISIBILITYMAP_FORKNUM if unsafe { pg_sys::enableFsync } => {
            visibility_pages::sync_masks(relation).or_raise()
        }
        _ => {}
    }
}

#[pg_guard]
pub unsafe extern "C-unwind" fn forget_database(database: Oid) {
    page_lsns::remove_database(database.to_u32()).or_raise();
}

fn convert_locator(locator: RelFileLocator) -> Relation {
    Relation {
        tablespace: locator.spcOid.to_u32(),
        database: locator.dbOid.to_u32(),
        number: locator.relNumber.to_u32(),
    }
}

/// What protects a fork of a local relation.
#[derive(Clone, Copy)]
enum Protection {
    Lsns(Relation),
    Masks(Relation),
    /// The relation is temporary, or the fork decides no result.
    None,
}

fn select_protection(locator: RelFileLocatorBackend, fork: ForkNumber) -> Protection {
    let relation = convert_locator(locator.locator);
    match (locator.backend, fork) {
        (pg_sys::INVALID_PROC_NUMBER, MAIN_FORKNUM) => Protection::Lsns(relation),
        (pg_sys::INVALID_PROC_NUMBER, VISIBILITYMAP_FORKNUM) => Protection::Masks(relation),
        _ => Protection::None,
    }
}

/// `handle` must be the argument of a callback.
fn get_protection(handle: SMgrRelation, fork: ForkNumber) -> Protection {
    // SAFETY: the handle is valid during the callback.
    select_protection(unsafe { (*handle).smgr_rlocator }, fork)
}

/// Returns `None` if the relation has no entry. No descriptor is kept, so none can be of a removed file.
fn open_entries(relation: Relation, flags: c_int) -> Result<Option<LsnFile>> {
    let path = page_lsns::get_path(relation);
    match local_file::open_file(&path, flags) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => Ok(Some(LsnFile(result.with_path("open", path)?))),
    }
}

/// Returns the default value if there is no `file`.
fn access_entries<T: Default>(
    relation: Relation,
    file: &Option<LsnFile>,
    operation: &'static str,
    access: impl FnOnce(&LsnFile) -> std::io::Result<T>,
) -> Result<T> {
    (file.as_ref().map_or(Ok(T::default()), access))
        .or_else(|error| Err(error).with_path(operation, page_lsns::get_path(relation)))
        .map_err(Error::from)
}

/// The result is empty if the relation has no entry.
fn read_entries(relation: Relation, first_block: u32, block_count: usize) -> Result<Vec<u64>> {
    let file = open_entries(relation, libc::O_RDONLY)?;
    access_entries(relation, &file, "read", |file| {
        file.read_entries(first_block, block_count)
    })
}

fn sync_entries(relation: Relation) -> Result<()> {
    // SAFETY: reads a setting.
    if !unsafe { pg_sys::enableFsync } {
        return Ok(());
    }
    let file = open_entries(relation, libc::O_RDWR)?;
    access_entries(relation, &file, "sync", |file| file.0.sync_data())
}

fn remove_entries(relation: Relation) -> Result<()> {
    Ok(state_file::remove_file(&page_lsns::get_path(relation))?)
}

/// Returns `None` after recovery.
fn get_replay_position() -> Option<u64> {
    // SAFETY: both functions only read shared memory, and the pointer may be null.
    unsafe {
        pg_sys::RecoveryInProgress().then(|| pg_sys::GetXLogReplayRecPtr(std::ptr::null_mut()))
    }
}

fn is_redo() -> bool {
    // SAFETY: reads a process-local flag.
    unsafe { pg_sys::InRecovery }
}

/// Follows a mismatch. A crash resets an unlogged relation, and its LSNs need not be those of records.
fn forget_if_unlogged(handle: SMgrRelation, relation: Relation) -> Result<bool> {
    // SAFETY: the handle is valid during the callback.
    match unsafe { ffi::mdexists(handle, INIT_FORKNUM) } {
        true => remove_entries(relation).map(|()| true),
        false => Ok(false),
    }
}

fn create_error(relation: Relation, block: u32, page_lsn: Option<u64>, recorded_lsn: u64) -> Error {
    let path: PathBuf = Segment::find_for_block(relation, block).get_path(&get_version_name());
    Error::PageOutdated {
        path,
        block,
        page_lsn,
        recorded_lsn,
        lsn_path: page_lsns::get_path(relation),
    }
}

/// Calls `write`, and records the LSNs of `pages`. No entry exceeds its page's LSN at any moment.
fn record_write(
    relation: Relation,
    first_block: u32,
    pages: &[*const c_void],
    write: impl FnOnce(),
) -> Result<()> {
    let lsns = Vec::from_iter(pages.iter().map(|page| {
        // SAFETY: each pointer is to an aligned page. A hint can raise the LSN meanwhile, so the page
        // is not borrowed, and its LSN is read once, before the write.
        page_lsns::decode_lsn(unsafe { page.cast::<u64>().read_volatile() }.to_ne_bytes())
    }));
    let mut recorded_lsns = read_entries(relation, first_block, lsns.len())?;
    recorded_lsns.resize(lsns.len(), 0);
    let write_entries = |flags, entries: &[u64]| {
        let file = open_entries(relation, flags)?;
        access_entries(relation, &file, "write", |file| {
            file.write_entries(first_block, entries)
        })
    };
    // Redo restores earlier images, and an index can initialize a free page without logging that.
    let lower_bounds = Vec::from_iter(lsns.iter().zip(&recorded_lsns).map(|(&a, &b)| a.min(b)));
    if lower_bounds != recorded_lsns {
        write_entries(libc::O_WRONLY, &lower_bounds)?;
        // Power loss must not keep the page without its lower entry, unless redo writes both again.
        if get_replay_position().is_none() {
            sync_entries(relation)?;
        }
    }
    write();
    // The earlier entry is still a lower bound, so a full disk fails no checkpoint.
    if lsns != lower_bounds
        && let Err(error) = write_entries(libc::O_WRONLY | libc::O_CREAT, &lsns)
        && !IS_FAILURE_REPORTED.swap(true, Relaxed)
    {
        log!("pagestage: {error}; an outdated version of this page would not be noticed");
    }
    Ok(())
}

/// Calls `read`, and fails if one of `pages` is outdated then.
fn check_read(
    handle: SMgrRelation,
    relation: Relation,
    first_block: u32,
    pages: &[*mut c_void],
    read: impl FnOnce(),
) -> Result<()> {
    // A read that bypasses the buffers can overlap a write, which raises the entry after the page.
    let earlier_lsns = read_entries(relation, first_block, pages.len())?;
    read();
    for ((block, &page), earlier_lsn) in (first_block..).zip(pages).zip(earlier_lsns) {
        // SAFETY: no other process uses the page while its input is in progress.
        let page = unsafe { &mut *page.cast::<Page>() };
        let page_lsn = page_lsns::get_page_lsn(page);
        if page_lsn >= earlier_lsn {
            continue;
        }
        // Such a write lowers the entry before the page.
        let later_lsn = read_entries(relation, block, 1)?.pop().unwrap_or(0);
        let recorded_lsn = earlier_lsn.min(later_lsn);
        if !page_lsns::is_outdated(page_lsn, recorded_lsn, get_replay_position())
            || forget_if_unlogged(handle, relation)?
        {
            continue;
        }
        let error = create_error(relation, block, Some(page_lsn), recorded_lsn);
        if !is_redo() {
            return Err(error);
        }
        // The entries can be from before a truncation or drop that the files already have. Redo
        // skips a page of zeros. A standby then stops, unless a later record removes that page.
        warning!("pagestage: {error}");
        HAS_ZEROED_BUFFER.store(true, Relaxed);
        page.fill(0);
    }
    Ok(())
}

/// Returns the length of the main fork. Fails if it lacks a block, which an extension would replace.
fn check_block_count(handle: SMgrRelation, relation: Relation) -> Result<u32> {
    // An extension adds the block before its entry, and a truncation removes the entry first.
    let entry_count = page_lsns::count_entries(relation)?;
    // SAFETY: the handle is valid during the callback.
    let block_count = unsafe { ffi::mdnblocks(handle, MAIN_FORKNUM) };
    if block_count >= entry_count || forget_if_unlogged(handle, relation)? {
        return Ok(block_count);
    }
    if is_redo() {
        // Redo would otherwise add pages of zeros to the buffers, where no read checks them.
        // SAFETY: the handle is valid, and only redo extends a relation during recovery.
        unsafe { ffi::mdzeroextend(handle, MAIN_FORKNUM, entry_count - 1, 1, false) };
        return Ok(entry_count);
    }
    let replay_position = get_replay_position();
    for first_block in (block_count..entry_count).step_by(READ_ENTRY_COUNT) {
        let lsns = read_entries(relation, first_block, READ_ENTRY_COUNT)?;
        if let Some((block, lsn)) = ((first_block..entry_count).zip(lsns))
            .find(|&(_, lsn)| page_lsns::is_outdated(0, lsn, replay_position))
        {
            return Err(create_error(relation, block, None, lsn));
        }
    }
    Ok(block_count)
}

#[pg_guard]
unsafe extern "C-unwind" fn create_fork(handle: SMgrRelation, fork: ForkNumber, is_redo: bool) {
    // SAFETY: forwards the server's arguments.
    unsafe { ffi::mdcreate(handle, fork, is_redo) };
    // An operator can have deleted the file of a crashed transaction. Redo calls this for each record.
    if !is_redo && let Protection::Lsns(relation) = get_protection(handle, fork) {
        remove_entries(relation).or_raise();
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn unlink_fork(
    locator: RelFileLocatorBackend,
    fork: ForkNumber,
    is_redo: bool,
) {
    let result = match select_protection(locator, fork) {
        Protection::Lsns(relation) => remove_entries(relation),
        Protection::Masks(relation) => visibility_pages::remove_masks(relation),
        Protection::None => Ok(()),
    };
    result.or_warn("The file is no longer used.");
    // SAFETY: forwards the server's arguments.
    unsafe { ffi::mdunlink(locator, fork, is_redo) };
}

/// The store has the WAL and the base copy of a local relation, so its growth needs space there (Q3).
fn admit_extension(handle: SMgrRelation, fork: ForkNumber, block_count: u32) {
    if matches!(get_protection(handle, fork), Protection::Lsns(_)) {
        space::admit_extension(block_count).or_raise();
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn zero_extend_fork(
    handle: SMgrRelation,
    fork: ForkNumber,
    first_block: u32,
    block_count: i32,
    skip_fsync: bool,
) {
    admit_extension(handle, fork, block_count as u32);
    // SAFETY: forwards the server's arguments.
    unsafe { ffi::mdzeroextend(handle, fork, first_block, block_count, skip_fsync) }
}

#[pg_guard]
unsafe extern "C-unwind" fn extend_fork(
    handle: SMgrRelation,
    fork: ForkNumber,
    block: u32,
    page: *const c_void,
    skip_fsync: bool,
) {
    admit_extension(handle, fork, 1);
    // SAFETY: forwards the server's arguments.
    let extend = || unsafe { ffi::mdextend(handle, fork, block, page, skip_fsync) };
    match get_protection(handle, fork) {
        // Only a bulk write skips the sync. A hash index adds an unused page before it flushes that
        // page's record, so power loss could keep an entry for which redo writes no page.
        Protection::Lsns(relation) if skip_fsync => {
            record_write(relation, block, &[page], extend).or_raise()
        }
        Protection::Masks(relation) => {
            extend();
            visibility_pages::record_write(relation, block, &[page]);
        }
        _ => extend(),
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn write_blocks(
    handle: SMgrRelation,
    fork: ForkNumber,
    first_block: u32,
    pages: *mut *const c_void,
    block_count: u32,
    skip_fsync: bool,
) {
    // SAFETY: forwards the server's arguments.
    let write =
        || unsafe { ffi::mdwritev(handle, fork, first_block, pages, block_count, skip_fsync) };
    // SAFETY: the array has `block_count` pointers.
    let pages = unsafe { std::slice::from_raw_parts(pages, block_count as usize) };
    match get_protection(handle, fork) {
        Protection::Lsns(relation) => record_write(relation, first_block, pages, write).or_raise(),
        Protection::Masks(relation) => {
            write();
            visibility_pages::record_write(relation, first_block, pages);
        }
        Protection::None => write(),
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn read_blocks(
    handle: SMgrRelation,
    fork: ForkNumber,
    first_block: u32,
    pages: *mut *mut c_void,
    block_count: u32,
) {
    // SAFETY: forwards the server's arguments.
    let read = || unsafe { ffi::mdreadv(handle, fork, first_block, pages, block_count) };
    // SAFETY: the array has `block_count` pointers.
    let pages = unsafe { std::slice::from_raw_parts(pages, block_count as usize) };
    match get_protection(handle, fork) {
        Protection::Lsns(relation) => {
            space::admit_read(block_count).or_raise();
            check_read(handle, relation, first_block, pages, read).or_raise()
        }
        Protection::Masks(relation) => {
            read();
            visibility_pages::repair_pages(handle, relation, first_block, pages).or_raise();
        }
        Protection::None => read(),
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn get_block_count(handle: SMgrRelation, fork: ForkNumber) -> u32 {
    match get_protection(handle, fork) {
        Protection::Lsns(relation) => check_block_count(handle, relation).or_raise(),
        // SAFETY: forwards the server's arguments.
        _ => unsafe { ffi::mdnblocks(handle, fork) },
    }
}

/// Runs in a critical section. After a crash, redo repeats both truncations.
#[pg_guard]
unsafe extern "C-unwind" fn truncate_fork(
    handle: SMgrRelation,
    fork: ForkNumber,
    old_block_count: u32,
    block_count: u32,
) {
    match get_protection(handle, fork) {
        Protection::Lsns(relation) => {
            let file = open_entries(relation, libc::O_WRONLY).or_raise();
            access_entries(relation, &file, "truncate", |file| {
                file.truncate_entries(block_count)
            })
            .or_raise();
        }
        Protection::Masks(relation) => {
            visibility_pages::record_truncation(relation, block_count..old_block_count)
        }
        Protection::None => {}
    }
    // SAFETY: forwards the server's arguments.
    unsafe { ffi::mdtruncate(handle, fork, old_block_count, block_count) };
}

#[pg_guard]
unsafe extern "C-unwind" fn sync_fork(handle: SMgrRelation, fork: ForkNumber) {
    // SAFETY: forwards the server's arguments.
    unsafe { ffi::mdimmedsync(handle, fork) };
    // SAFETY: the handle is valid during the callback.
    unsafe { sync_relation((*handle).smgr_rlocator.locator, fork) };
}
