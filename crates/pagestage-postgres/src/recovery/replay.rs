//! What redo does to a standby's catalog, in the startup process.

use std::cell::{Cell, RefCell};

use pagestage::{ReadOnlyNode, RelationId, Replayer};
use pagestage_proto::{BlockNumber, FORK_COUNT, Fork, Lsn, RelationNumber};
use pgrx::pg_sys;

use crate::error::{Error, Result};
use crate::shared::relation;
use crate::wal::record::Publication;

thread_local! {
    static REPLAYER: RefCell<Option<Replayer>> = const { RefCell::new(None) };
    /// The base may have the effects of the records before this position, but of no later one.
    static LIVE_POSITION: Cell<u64> = const { Cell::new(u64::MAX) };
    static IS_LIVE: Cell<bool> = const { Cell::new(false) };
}

pub fn begin_replay(replayer: Replayer, live_position: u64) {
    REPLAYER.set(Some(replayer));
    LIVE_POSITION.set(live_position);
}

/// Ends the replay, and returns the relations whose buffers must be discarded.
pub fn promote_replayer(stored_position: u64) -> Result<Vec<RelationNumber>> {
    IS_LIVE.set(false);
    cancel_old_snapshots();
    let replayer = REPLAYER.take().ok_or(Error::NotStandby)?;
    replayer.promote(stored_position, update_overlay_pages)
}

/// Cancels the snapshots that may not see every replayed commit.
///
/// The store's index pages have the previous primary's `LP_DEAD` hints, which are not in the WAL.
/// After the promotion, insertions delete those entries without a conflict.
fn cancel_old_snapshots() {
    // SAFETY: only the startup process changes the transaction ID during recovery. A locator
    // without a database selects all databases.
    unsafe {
        if pg_sys::standbyState == pg_sys::HotStandbyState::STANDBY_SNAPSHOT_READY {
            let horizon = (*pg_sys::TransamVariables).latestCompletedXid.value as u32;
            pg_sys::ResolveRecoveryConflictWithSnapshot(horizon.into(), false, Default::default());
        }
    }
}

/// Writes each dirty buffer whose page has an older version in the overlay.
///
/// That version could replace a newer one in the store. A standby that started with the newer one
/// has not replayed the changes between them, and would lose them.
fn update_overlay_pages(node: &ReadOnlyNode) -> Result<()> {
    // After redo, a buffer gets another tag only once it has been written, so an inconsistent tag
    // does no harm.
    for (buffer, tag) in relation::iterate_dirty_buffers() {
        let locator = pg_sys::RelFileLocator {
            spcOid: tag.spcOid,
            dbOid: tag.dbOid,
            relNumber: tag.relNumber,
        };
        let Some(descriptor) = node.lookup_relation(relation::get_number(locator)) else {
            continue;
        };
        let (fork, block) = (Fork(tag.forkNum as u8), BlockNumber(tag.blockNum));
        if node.has_overlay_page(descriptor.relation, fork, block)? {
            // SAFETY: the first call pins the buffer if it still has the page.
            unsafe {
                if pg_sys::ReadRecentBuffer(locator, tag.forkNum, tag.blockNum, buffer) {
                    pg_sys::LockBuffer(buffer, pg_sys::BUFFER_LOCK_SHARE as i32);
                    pg_sys::FlushOneBuffer(buffer);
                    pg_sys::UnlockReleaseBuffer(buffer);
                }
            }
        }
    }
    Ok(())
}

fn with_replayer<T>(operation: impl FnOnce(&mut Replayer) -> Result<T>) -> Result<T> {
    REPLAYER.with_borrow_mut(|replayer| operation(replayer.as_mut().ok_or(Error::NotStandby)?))
}

/// Precedes the redo of a record, on any server.
pub fn begin_record(start: u64, end: u64) {
    IS_LIVE.set(start >= LIVE_POSITION.get());
    REPLAYER.with_borrow(|replayer| {
        replayer
            .iter()
            .for_each(|replayer| replayer.set_position(end))
    });
}

/// Returns whether the current record is one that a standby follows, rather than recovers.
pub fn is_live() -> bool {
    IS_LIVE.get()
}

fn find_relation(replayer: &Replayer, number: RelationNumber) -> Result<RelationId> {
    let descriptor = replayer.get_node().lookup_relation(number);
    Ok(descriptor.ok_or(Error::RelationNotFound(number))?.relation)
}

/// Creates the relation and the fork as needed.
pub fn extend_fork(number: RelationNumber, fork: Fork, block_count: u32) -> Result<()> {
    with_replayer(|replayer| {
        // A creation reaches the store before its WAL (W1).
        let relation = replayer.find_or_insert_by_number(number)?;
        Ok(replayer.zero_extend(relation, fork, block_count)?)
    })
}

pub fn truncate_fork(number: RelationNumber, fork: Fork, block_count: u32) -> Result<()> {
    with_replayer(|replayer| {
        Ok(replayer.truncate(find_relation(replayer, number)?, fork, block_count)?)
    })
}

/// Removes the relation and its buffers, if it exists.
pub fn drop_relation(number: RelationNumber) -> Result<()> {
    if with_replayer(|replayer| Ok(find_relation(replayer, number).is_ok()))? {
        discard_buffers(number);
    }
    forget_relation(number)
}

/// Like [`drop_relation`], after the server has discarded the buffers.
pub fn forget_relation(number: RelationNumber) -> Result<()> {
    with_replayer(|replayer| {
        replayer.drop_relation(number);
        Ok(())
    })
}

pub fn adopt_publication(publication: Publication) -> Result<()> {
    let Publication {
        relation,
        commit_lsn,
        fork_sizes,
    } = publication;
    discard_buffers(relation.number);
    with_replayer(|replayer| {
        Ok(replayer
            .adopt_build(relation, commit_lsn, fork_sizes)
            .map(drop)?)
    })
}

pub fn advance_base(lsn: Lsn, redo_position: u64) -> Result<()> {
    let dropped = with_replayer(|replayer| Ok(replayer.advance_base(lsn, redo_position)?))?;
    dropped.into_iter().for_each(discard_orphaned_buffers);
    Ok(())
}

/// A checkpoint can remove the relations of `database` before the server's record ends its sessions,
/// and would wait forever for their buffer pins. The database is already marked as invalid.
pub fn terminate_sessions(database: pg_sys::Oid) {
    let (class, mode) = (
        pg_sys::DatabaseRelationId,
        pg_sys::AccessExclusiveLock as pg_sys::LOCKMODE,
    );
    // SAFETY: the server's redo of DROP DATABASE makes the same calls, under the same condition.
    unsafe {
        if pg_sys::standbyState >= pg_sys::HotStandbyState::STANDBY_SNAPSHOT_PENDING {
            pg_sys::LockSharedObjectForSession(class, database, 0, mode);
            pg_sys::ResolveRecoveryConflictWithDatabase(database);
            pg_sys::UnlockSharedObjectForSession(class, database, 0, mode);
        }
    }
}

/// Also forgets the sizes, which the startup process caches.
fn discard_buffers(number: RelationNumber) {
    relation::discard_buffers(&[number]);
    // SAFETY: the handle is valid.
    unsafe { pg_sys::smgrrelease(relation::open_handle(number)) };
}

/// For a relation that no longer exists, [`discard_buffers`] would find no fork to search.
pub fn discard_orphaned_buffers(number: RelationNumber) {
    let handle = relation::open_handle(number);
    let mut forks = Fork::ALL.map(|fork| fork.0.into());
    let mut first_blocks = [0; FORK_COUNT];
    // SAFETY: the handle is valid, and both arrays have that length. Without cached sizes, the
    // server scans all buffers.
    unsafe {
        pg_sys::smgrrelease(handle);
        pg_sys::DropRelationBuffers(
            handle,
            forks.as_mut_ptr(),
            FORK_COUNT as i32,
            first_blocks.as_mut_ptr(),
        );
    }
}
