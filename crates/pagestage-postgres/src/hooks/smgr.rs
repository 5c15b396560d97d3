//! PostgreSQL's storage manager callbacks.
//!
//! The init fork of an unlogged relation stays a local file under the server's own storage
//! manager, `md`, because crash recovery finds unlogged relations by those files.

use std::ffi::c_void;

use pagestage::RelationKind;
use pagestage_proto::{Fork, Page, RelationNumber};
use pgrx::pg_sys::ForkNumber::{INIT_FORKNUM, InvalidForkNumber, MAIN_FORKNUM, Type as ForkNumber};
use pgrx::pg_sys::{RelFileLocatorBackend, SMgrRelation, WaitEventIO};
use pgrx::prelude::*;

use crate::error::{Error, OrRaise, Result};
use crate::ffi;
use crate::hooks::builder;
use crate::recovery::replay;
use crate::shared::interrupt::{self, WaitEvent};
use crate::shared::state::Flag;
use crate::shared::{memory_reserve, node, read_only, relation, settings};
use crate::standby::forks::StandbyForks;
use crate::storage::forks::{ForkId, ForkStorage, PrimaryForks, SharedPage};
use crate::storage::removal::remove_storage;
use crate::storage::{tablespace, transaction, unlogged};
use crate::wal::admission;
use crate::wal::intent::{self, IntentKind};

pub const CALLBACKS: pg_sys::f_smgr = pg_sys::f_smgr {
    smgr_init: Some(builder::exit_with_postmaster),
    smgr_shutdown: Some(node::detach_manager),
    smgr_open: Some(open_relation),
    smgr_close: Some(close_fork),
    smgr_create: Some(create_fork),
    smgr_exists: Some(has_fork),
    smgr_unlink: Some(unlink_fork),
    smgr_extend: Some(extend_fork),
    smgr_zeroextend: Some(zero_extend_fork),
    smgr_prefetch: Some(prefetch_blocks),
    smgr_readv: Some(read_blocks),
    smgr_writev: Some(write_blocks),
    smgr_writeback: Some(ignore_writeback),
    smgr_nblocks: Some(get_block_count),
    smgr_truncate: Some(truncate_fork),
    smgr_immedsync: Some(sync_fork),
    smgr_registersync: Some(register_sync),
};

/// `handle` must be the argument of a callback.
fn get_number(handle: SMgrRelation) -> RelationNumber {
    // SAFETY: the handle is valid during the callback.
    relation::get_number(unsafe { (*handle).smgr_rlocator.locator })
}

/// `handle` must be the argument of a callback.
fn get_fork_id(handle: SMgrRelation, fork: ForkNumber) -> ForkId {
    ForkId {
        number: get_number(handle),
        fork: Fork(fork as u8),
        // SAFETY: the handle is valid during the callback.
        is_temporary: unsafe { (*handle).smgr_rlocator.backend } != pg_sys::INVALID_PROC_NUMBER,
    }
}

/// Chooses between a standby and a primary, and raises the error of `operation`. If a promotion
/// overtakes it on the standby, it runs again on the primary.
#[inline]
fn run_on_forks<T>(mut operation: impl FnMut(&dyn ForkStorage) -> Result<T>) -> T {
    read_only::run_read_only(|node| operation(&StandbyForks(node)))
        .unwrap_or_else(|| operation(&PrimaryForks).or_raise())
}

#[pg_guard]
unsafe extern "C-unwind" fn open_relation(handle: SMgrRelation) {
    // SAFETY: forwards the server's arguments.
    unsafe { ffi::mdopen(handle) };
}

#[pg_guard]
unsafe extern "C-unwind" fn close_fork(handle: SMgrRelation, fork: ForkNumber) {
    // SAFETY: forwards the server's arguments.
    unsafe { ffi::mdclose(handle, fork) };
}

#[pg_guard]
pub unsafe extern "C-unwind" fn create_storage(
    handle: SMgrRelation,
    persistence: std::ffi::c_char,
) {
    let number = get_number(handle);
    let manager = node::get_manager().or_raise();
    let max_relations = settings::get_max_relations();
    if manager.get_statistics().catalog_entries >= max_relations.into() {
        Error::from(pagestage::Error::CatalogFull { max_relations }).raise();
    }
    // SAFETY: the handle is valid. The server logs DROP DATABASE for a tablespace only if the
    // database has a directory in it.
    let is_own_database = unsafe {
        let locator = (*handle).smgr_rlocator.locator;
        pg_sys::TablespaceCreateDbspace(locator.spcOid, locator.dbOid, false);
        locator.dbOid == pg_sys::MyDatabaseId
    };
    if persistence as u8 != pg_sys::RELPERSISTENCE_TEMP {
        let kind = if is_own_database {
            IntentKind::Create
        } else {
            if !transaction::has_created_relations() {
                tablespace::drop_failed_copy(relation::get_locator(number).dbOid).or_raise();
            }
            IntentKind::Copy
        };
        // The intent is durable first, so that a crash leaves no relation without one.
        transaction::record_creation(kind, number).or_raise();
        pagestage_fault::hit("postgres.create.intent_logged");
    }
    let kind = match persistence as u8 {
        pg_sys::RELPERSISTENCE_PERMANENT => RelationKind::Provisional,
        _ => RelationKind::LocalOnly,
    };
    if kind == RelationKind::Provisional {
        admission::prepare_change(&manager).or_raise();
    }
    manager.create(number, kind).or_raise();
    if persistence as u8 == pg_sys::RELPERSISTENCE_UNLOGGED {
        unlogged::reserve_space(number, Fork::MAIN, None, 0).or_raise();
    }
    pagestage_fault::hit("postgres.create.created");
}

#[pg_guard]
unsafe extern "C-unwind" fn create_fork(handle: SMgrRelation, fork: ForkNumber, is_redo: bool) {
    if fork == INIT_FORKNUM {
        // SAFETY: forwards the server's arguments.
        return unsafe { ffi::mdcreate(handle, fork, is_redo) };
    }
    run_on_forks(|forks| forks.create_fork(get_fork_id(handle, fork)))
}

#[pg_guard]
unsafe extern "C-unwind" fn has_fork(handle: SMgrRelation, fork: ForkNumber) -> bool {
    if fork == INIT_FORKNUM {
        // SAFETY: forwards the server's arguments.
        return unsafe { ffi::mdexists(handle, fork) };
    }
    run_on_forks(|forks| forks.has_fork(get_fork_id(handle, fork)))
}

#[pg_guard]
unsafe extern "C-unwind" fn unlink_fork(
    locator: RelFileLocatorBackend,
    fork: ForkNumber,
    is_redo: bool,
) {
    // The server only ever unlinks all forks of a relation, starting with the main fork.
    if fork > MAIN_FORKNUM {
        return;
    }
    if is_redo {
        // The store may have a later relation with this number, so only an intent drops one.
        // SAFETY: has no preconditions, and tolerates missing files.
        unsafe { ffi::mdunlink(locator, InvalidForkNumber, true) };
        if replay::is_live() {
            replay::forget_relation(relation::get_number(locator.locator)).or_raise();
        }
    } else {
        remove_storage(locator, false, Some(interrupt::CLEANUP_TIMEOUT))
            .or_warn("The next checkpoint drops the relation from the store.");
    }
}

#[pg_guard]
pub unsafe extern "C-unwind" fn is_number_used(locator: pg_sys::RelFileLocator) -> bool {
    let number = relation::get_number(locator);
    let manager = node::get_manager().or_raise();
    manager.lookup_newest_relation(number).or_raise().is_some()
        || node::get_node().has_flag(Flag::ReservationFailed)
            && (intent::list_intents().or_raise().iter()).any(|intent| intent.number == number)
}

#[pg_guard]
pub unsafe extern "C-unwind" fn is_storage_lost(handle: SMgrRelation) -> bool {
    let manager = node::get_manager().or_raise();
    (manager.lookup_relation(get_number(handle)).or_raise()).is_none_or(|descriptor| {
        let result = manager.check_readable(descriptor.relation);
        matches!(result, Err(pagestage::Error::LocalRelationFailed { .. }))
    })
}

#[pg_guard]
unsafe extern "C-unwind" fn extend_fork(
    handle: SMgrRelation,
    fork: ForkNumber,
    block: u32,
    page: *const c_void,
    skip_fsync: bool,
) {
    if fork == INIT_FORKNUM {
        // SAFETY: forwards the server's arguments.
        return unsafe { ffi::mdextend(handle, fork, block, page, skip_fsync) };
    }
    // SAFETY: the server extends from a whole page in private memory.
    let page = unsafe { &*page.cast::<Page>() };
    run_on_forks(|forks| forks.extend_fork(get_fork_id(handle, fork), block, page))
}

#[pg_guard]
unsafe extern "C-unwind" fn zero_extend_fork(
    handle: SMgrRelation,
    fork: ForkNumber,
    first_block: u32,
    block_count: i32,
    skip_fsync: bool,
) {
    if fork == INIT_FORKNUM {
        // SAFETY: forwards the server's arguments.
        return unsafe { ffi::mdzeroextend(handle, fork, first_block, block_count, skip_fsync) };
    }
    let end_block = first_block + block_count as u32;
    run_on_forks(|forks| forks.zero_extend_fork(get_fork_id(handle, fork), end_block))
}

#[pg_guard]
unsafe extern "C-unwind" fn prefetch_blocks(
    handle: SMgrRelation,
    fork: ForkNumber,
    first_block: u32,
    block_count: i32,
) -> bool {
    if fork != INIT_FORKNUM {
        memory_reserve::restore_reserve().or_raise();
        let blocks = first_block..first_block.saturating_add(block_count as u32);
        run_on_forks(|forks| forks.prefetch_blocks(get_fork_id(handle, fork), blocks.clone()));
    }
    true
}

#[pg_guard]
unsafe extern "C-unwind" fn read_blocks(
    handle: SMgrRelation,
    fork: ForkNumber,
    first_block: u32,
    pages: *mut *mut c_void,
    block_count: u32,
) {
    if fork == INIT_FORKNUM {
        // SAFETY: forwards the server's arguments.
        return unsafe { ffi::mdreadv(handle, fork, first_block, pages, block_count) };
    }
    memory_reserve::restore_reserve().or_raise();
    let _event = WaitEvent::report(WaitEventIO::WAIT_EVENT_DATA_FILE_READ);
    // SAFETY: the array has `block_count` pointers to distinct pages, which no other process uses
    // while their input is in progress. A reference has the layout of a pointer.
    let pages =
        unsafe { std::slice::from_raw_parts_mut(pages.cast::<&mut Page>(), block_count as usize) };
    run_on_forks(|forks| forks.read_blocks(get_fork_id(handle, fork), first_block, pages))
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
    if fork == INIT_FORKNUM {
        // SAFETY: forwards the server's arguments.
        return unsafe { ffi::mdwritev(handle, fork, first_block, pages, block_count, skip_fsync) };
    }
    let _event = WaitEvent::report(WaitEventIO::WAIT_EVENT_DATA_FILE_WRITE);
    // SAFETY: the array has `block_count` pointers to whole pages.
    let pages = unsafe { SharedPage::create_slice(pages, block_count) };
    run_on_forks(|forks| forks.write_blocks(get_fork_id(handle, fork), first_block, pages))
}

/// The service paces the write-back of staged files (S4), and the store that of all other pages.
extern "C-unwind" fn ignore_writeback(
    _handle: SMgrRelation,
    _fork: ForkNumber,
    _first_block: u32,
    _block_count: u32,
) {
}

#[pg_guard]
unsafe extern "C-unwind" fn get_block_count(handle: SMgrRelation, fork: ForkNumber) -> u32 {
    if fork == INIT_FORKNUM {
        // SAFETY: forwards the server's arguments.
        return unsafe { ffi::mdnblocks(handle, fork) };
    }
    run_on_forks(|forks| forks.get_block_count(get_fork_id(handle, fork)))
}

/// Replaces a local-only relation that has lost a write (C6) by an empty one, which is usable.
#[pg_guard]
pub unsafe extern "C-unwind" fn prepare_full_truncation(handle: SMgrRelation) {
    let manager = node::get_manager().or_raise();
    let relation = (relation::resolve_number(&manager, get_number(handle)).or_raise()).relation;
    if let Err(pagestage::Error::LocalRelationFailed { .. }) = manager.check_readable(relation) {
        // SAFETY: the array has one valid handle, whose relation the caller has locked exclusively.
        unsafe { pg_sys::DropRelationsAllBuffers([handle].as_mut_ptr(), 1) };
        manager.drop_relation(relation).or_raise();
        manager
            .create(relation.number, RelationKind::LocalOnly)
            .or_raise();
    }
}

/// Runs in a critical section, after [`crate::wal::admission::admit_write`] has waited for log space.
#[pg_guard]
unsafe extern "C-unwind" fn truncate_fork(
    handle: SMgrRelation,
    fork: ForkNumber,
    old_block_count: u32,
    block_count: u32,
) {
    run_on_forks(|forks| {
        forks.truncate_fork(get_fork_id(handle, fork), old_block_count, block_count)
    })
}

#[pg_guard]
unsafe extern "C-unwind" fn sync_fork(handle: SMgrRelation, fork: ForkNumber) {
    if fork == INIT_FORKNUM {
        // SAFETY: forwards the server's arguments.
        return unsafe { ffi::mdimmedsync(handle, fork) };
    }
    let _event = WaitEvent::report(WaitEventIO::WAIT_EVENT_DATA_FILE_IMMEDIATE_SYNC);
    run_on_forks(|forks| forks.sync_forks())
}

/// Forks in the store need no registration, because every checkpoint flushes the node's log.
#[pg_guard]
unsafe extern "C-unwind" fn register_sync(handle: SMgrRelation, fork: ForkNumber) {
    if fork == INIT_FORKNUM {
        // SAFETY: forwards the server's arguments.
        unsafe { ffi::mdregistersync(handle, fork) };
    }
}
