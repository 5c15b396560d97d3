//! PostgreSQL's storage manager callbacks.
//!
//! The init fork of an unlogged relation stays a local file under the server's own storage
//! manager, `md`, because crash recovery finds unlogged relations by those files.

use std::ffi::c_void;

use pagestage::{Persistence, RelationDescriptor, RelationKind, StorageManager};
use pagestage_proto::{BlockNumber, Fork, Page, RelationNumber};
use pgrx::pg_sys::ForkNumber::{INIT_FORKNUM, InvalidForkNumber, MAIN_FORKNUM, Type as ForkNumber};
use pgrx::pg_sys::{RelFileLocatorBackend, SMgrRelation, WaitEventIO};
use pgrx::prelude::*;

use crate::error::{Error, OrRaise, Result};
use crate::ffi;
use crate::recovery::replay;
use crate::shared::interrupt::{self, WaitEvent};
use crate::shared::state::Flag;
use crate::shared::{memory_reserve, node, participant, read_only, relation, settings};
use crate::storage::removal::remove_storage;
use crate::storage::{readahead, tablespace, transaction, unlogged};
use crate::wal::admission;
use crate::wal::intent::{self, IntentKind};

pub const CALLBACKS: pg_sys::f_smgr = pg_sys::f_smgr {
    smgr_init: None,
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

/// Resolves `handle` for an operation that any process may perform on a building relation.
fn resolve_handle(handle: SMgrRelation) -> (StorageManager, RelationDescriptor) {
    let manager = node::get_manager().or_raise();
    let descriptor = relation::resolve_number(&manager, get_number(handle)).or_raise();
    (manager, descriptor)
}

/// Resolves `handle` for an operation that is reserved for the participants of a build (P4, S1).
fn resolve_and_join(handle: SMgrRelation) -> (StorageManager, RelationDescriptor) {
    let (manager, descriptor) = resolve_handle(handle);
    participant::join_as_worker(&manager).or_raise();
    (manager, descriptor)
}

/// Precedes the creation of a fork, or its growth to `block_count`.
fn reserve_if_unlogged(
    handle: SMgrRelation,
    descriptor: &RelationDescriptor,
    fork: ForkNumber,
    block_count: u32,
) {
    // SAFETY: the handle is valid during the callback.
    let is_temporary = unsafe { (*handle).smgr_rlocator.backend } != pg_sys::INVALID_PROC_NUMBER;
    if descriptor.persistence == Persistence::LocalOnly && !is_temporary {
        let (number, old_block_count) = (get_number(handle), descriptor.fork_sizes[fork as usize]);
        unlogged::reserve_space(number, Fork(fork as u8), old_block_count, block_count).or_raise();
    }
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
    if read_only::is_standby() {
        return replay::extend_fork(get_number(handle), Fork(fork as u8), 0).or_raise();
    }
    let (manager, descriptor @ RelationDescriptor { relation, .. }) = resolve_and_join(handle);
    if !manager.has_fork(relation, Fork(fork as u8)).or_raise() {
        reserve_if_unlogged(handle, &descriptor, fork, 0);
        manager
            .zero_extend(relation, Fork(fork as u8), 0)
            .or_raise();
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn has_fork(handle: SMgrRelation, fork: ForkNumber) -> bool {
    if fork == INIT_FORKNUM {
        // SAFETY: forwards the server's arguments.
        return unsafe { ffi::mdexists(handle, fork) };
    }
    let number = get_number(handle);
    match read_only::run_read_only(|standby| Ok(standby.lookup_relation(number))).map_or_else(
        || Ok(node::get_manager()?.lookup_newest_relation(number)?),
        Result::<_>::Ok,
    ) {
        // A commit or abort, also of a prepared transaction, asks before it discards buffers, and
        // cannot handle an error. `true` only makes it scan all buffers.
        // SAFETY: reads the process's own state.
        Err(_) if unsafe { pg_sys::InterruptHoldoffCount > 0 || !pg_sys::IsTransactionState() } => {
            true
        }
        result => result
            .or_raise()
            .is_some_and(|descriptor| descriptor.fork_sizes[fork as usize].is_some()),
    }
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
    if read_only::is_standby() {
        replay::extend_fork(get_number(handle), Fork(fork as u8), block + 1).or_raise();
        // SAFETY: the array has one pointer to a whole page.
        return unsafe { write_blocks(handle, fork, block, [page].as_mut_ptr(), 1, skip_fsync) };
    }
    let _event = WaitEvent::report(WaitEventIO::WAIT_EVENT_DATA_FILE_EXTEND);
    let (manager, descriptor) = resolve_and_join(handle);
    if descriptor.persistence == Persistence::Permanent {
        admission::prepare_change(&manager).or_raise();
    }
    reserve_if_unlogged(handle, &descriptor, fork, block + 1);
    // SAFETY: the server extends from a whole page in private memory.
    let page = unsafe { &*page.cast::<Page>() };
    manager
        .extend(
            descriptor.relation,
            Fork(fork as u8),
            BlockNumber(block),
            &[page],
        )
        .or_raise();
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
    if read_only::is_standby() {
        let end_block = first_block + block_count as u32;
        return replay::extend_fork(get_number(handle), Fork(fork as u8), end_block).or_raise();
    }
    let _event = WaitEvent::report(WaitEventIO::WAIT_EVENT_DATA_FILE_EXTEND);
    let (manager, descriptor) = resolve_and_join(handle);
    if descriptor.persistence == Persistence::Permanent {
        admission::wait_for_headroom(&manager).or_raise();
    }
    let end_block = first_block + block_count as u32;
    reserve_if_unlogged(handle, &descriptor, fork, end_block);
    manager
        .zero_extend(descriptor.relation, Fork(fork as u8), end_block)
        .or_raise();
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
        let (fork, blocks) = (
            Fork(fork as u8),
            first_block..first_block.saturating_add(block_count as u32),
        );
        read_only::run_on_relation(get_number(handle), |standby, descriptor| {
            readahead::prefetch_blocks(standby, &descriptor, fork, blocks.clone())
        })
        .unwrap_or_else(|| {
            let (manager, descriptor) = resolve_and_join(handle);
            readahead::prefetch_blocks(&manager, &descriptor, fork, blocks).or_raise()
        });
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
    let (number, fork) = (get_number(handle), Fork(fork as u8));
    if let Some(()) = read_only::run_on_relation(number, |standby, descriptor| {
        readahead::read_blocks(standby, &descriptor, fork, first_block, pages)
    }) {
        return;
    }
    let (manager, descriptor) = resolve_and_join(handle);
    if descriptor.persistence == Persistence::Permanent {
        return readahead::read_blocks(&manager, &descriptor, fork, first_block, pages).or_raise();
    }
    manager
        .read(descriptor.relation, fork, BlockNumber(first_block), pages)
        .or_raise();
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
    let sources = unsafe { std::slice::from_raw_parts(pages, block_count as usize) };
    let number = get_number(handle);
    if let Some(()) = read_only::run_read_only(|standby| {
        // A relation that the primary has dropped without a record loses its buffers afterwards.
        let Some(descriptor) = standby.lookup_relation(number) else {
            return Ok(());
        };
        (first_block..)
            .zip(sources)
            .try_for_each(|(block, &source)| {
                // SAFETY: as above.
                let page = unsafe { copy_page(source) };
                Ok(standby.write(
                    descriptor.relation,
                    Fork(fork as u8),
                    BlockNumber(block),
                    &[&page],
                )?)
            })
    }) {
        return;
    }
    let (
        manager,
        RelationDescriptor {
            relation,
            persistence,
            ..
        },
    ) = resolve_handle(handle);
    // Readers set hint bits while a page is being written, except in an index that is being built.
    if persistence == Persistence::Building && fork == MAIN_FORKNUM {
        // SAFETY: the array has `block_count` pointers to whole pages that do not change. A
        // reference has the layout of a pointer.
        let pages =
            unsafe { std::slice::from_raw_parts(pages.cast::<&Page>(), block_count as usize) };
        return manager
            .write(relation, Fork::MAIN, BlockNumber(first_block), pages)
            .or_raise();
    }
    for (block, &source) in (first_block..).zip(sources) {
        // SAFETY: the pointer is to a whole page.
        let page = unsafe { copy_page(source) };
        if persistence == Persistence::Permanent {
            admission::prepare_write(&manager).or_raise();
        }
        manager
            .write(relation, Fork(fork as u8), BlockNumber(block), &[&page])
            .or_raise();
    }
}

/// Returns a copy that, unlike a shared buffer, keeps matching its hash.
///
/// # Safety
///
/// `source` must point to a whole page.
#[inline(always)]
unsafe fn copy_page(source: *const c_void) -> Page {
    // SAFETY: the caller's guarantee. Without `black_box`, the compiler could elide the copy.
    std::hint::black_box(unsafe { source.cast::<Page>().read() })
}

/// The service paces the write-back of staged files (S4), and the store that of all other pages.
extern "C-unwind" fn ignore_writeback(
    _handle: SMgrRelation,
    _fork: ForkNumber,
    _first_block: u32,
    _block_count: u32,
) {
}

/// Answers from the node's catalog (C3), so an unavailable store never looks like zero blocks.
#[pg_guard]
unsafe extern "C-unwind" fn get_block_count(handle: SMgrRelation, fork: ForkNumber) -> u32 {
    if fork == INIT_FORKNUM {
        // SAFETY: forwards the server's arguments.
        return unsafe { ffi::mdnblocks(handle, fork) };
    }
    let number = get_number(handle);
    read_only::run_on_relation(number, |_, descriptor| {
        Ok(descriptor.fork_sizes[fork as usize].unwrap_or(0))
    })
    .unwrap_or_else(|| {
        let manager = node::get_manager().or_raise();
        relation::get_block_count(&manager, number, Fork(fork as u8)).or_raise()
    })
}

/// Replaces a local-only relation that has lost a write (C6) by an empty one, which is usable.
#[pg_guard]
pub unsafe extern "C-unwind" fn prepare_full_truncation(handle: SMgrRelation) {
    let (manager, RelationDescriptor { relation, .. }) = resolve_handle(handle);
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
    if read_only::is_standby() {
        return replay::truncate_fork(get_number(handle), Fork(fork as u8), block_count).or_raise();
    }
    let _event = WaitEvent::report(WaitEventIO::WAIT_EVENT_DATA_FILE_TRUNCATE);
    let (manager, descriptor) = resolve_handle(handle);
    let relation = descriptor.relation;
    pagestage_fault::hit("postgres.truncate.started");
    if block_count == 0 {
        transaction::record_truncation(relation.number);
    }
    // Redo can request a larger size, if the store already has a later truncation.
    if block_count < old_block_count {
        if descriptor.persistence == Persistence::Permanent {
            let progress = &node::get_node().header.wal;
            // SAFETY: reads process-local state. Outside redo, the truncation's record is this
            // process's last one. Later WAL of other sessions may not fit into the node's log.
            let record_end =
                unsafe { (!pg_sys::RecoveryInProgress()).then_some(pg_sys::XactLastRecEnd) };
            let end = progress
                .get_written_end()
                .min(record_end.unwrap_or(u64::MAX));
            progress.wait_for_position(&manager, end).or_raise();
        }
        manager
            .truncate(relation, Fork(fork as u8), block_count)
            .or_raise();
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn sync_fork(handle: SMgrRelation, fork: ForkNumber) {
    if fork == INIT_FORKNUM {
        // SAFETY: forwards the server's arguments.
        return unsafe { ffi::mdimmedsync(handle, fork) };
    }
    let _event = WaitEvent::report(WaitEventIO::WAIT_EVENT_DATA_FILE_IMMEDIATE_SYNC);
    if !read_only::is_standby() {
        node::get_manager().or_raise().flush_log().or_raise();
    }
}

/// Forks in the store need no registration, because every checkpoint flushes the node's log.
#[pg_guard]
unsafe extern "C-unwind" fn register_sync(handle: SMgrRelation, fork: ForkNumber) {
    if fork == INIT_FORKNUM {
        // SAFETY: forwards the server's arguments.
        unsafe { ffi::mdregistersync(handle, fork) };
    }
}
