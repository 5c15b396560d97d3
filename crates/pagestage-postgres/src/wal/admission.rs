//! Moves the wait for log space ahead of buffer locks and critical sections.
//!
//! Every logged change first waits until [`HEADROOM_PAGE_COUNT`] pages of the node's log are free.
//! The server does that before it locks a buffer for a write and before it starts a truncation. Their
//! records then fit even if the store has become unavailable.

use std::cell::{Cell, RefCell};

use pagestage::{Persistence, SpaceState, StorageManager, WritePacer};
use pgrx::pg_sys::{RelFileLocator, WaitEventIO};
use pgrx::prelude::*;

use crate::error::OrRaise;
use crate::shared::interrupt::WaitEvent;
use crate::shared::wal_progress::HEADROOM_PAGE_COUNT;
use crate::shared::{node, read_only, relation, settings};

/// Unacknowledged records in the node's log beyond which hint bits dirty no page. An evicted page
/// is one record, and commits queue behind it.
const MAX_HINT_BACKLOG_RECORD_COUNT: u64 = 128;

/// Unwritten WAL beyond which a process that writes a page wakes the WAL writer.
const MAX_UNWRITTEN_WAL_BYTES: u64 = 128 << 10;

unsafe extern "C" {
    /// From `storage/bufmgr.h`.
    static mut discard_hint_hook: Option<unsafe extern "C-unwind" fn(pg_sys::Oid) -> bool>;
}

thread_local! {
    /// Whether the server has already obtained admission for this process's next page write.
    static IS_WRITE_ADMITTED: Cell<bool> = const { Cell::new(false) };
    static PACER: RefCell<WritePacer> = RefCell::default();
}

pub fn install_hook() {
    // SAFETY: hooks are installed while the postmaster loads the library.
    unsafe { discard_hint_hook = Some(should_discard_hint) };
}

/// Keeps a scan that sets hint bits from being limited by the log, and from filling a standby's
/// overlay or the reservation of a full store. A later scan sets them again. It is called under a buffer lock, and cannot panic.
unsafe extern "C-unwind" fn should_discard_hint(tablespace: pg_sys::Oid) -> bool {
    node::get_node().owns_tablespace(tablespace)
        && (read_only::is_standby()
            || node::get_attached_manager().is_some_and(|manager| {
                manager.count_pending_records() > MAX_HINT_BACKLOG_RECORD_COUNT
                    || manager.get_space_state() >= SpaceState::Full
            }))
}

#[pg_guard]
pub unsafe extern "C-unwind" fn admit_write(locator: RelFileLocator, should_wait: bool) -> bool {
    if read_only::is_standby() {
        return true;
    }
    let manager = node::get_manager().or_raise();
    // The relation may have been dropped, because a waiting caller holds no pin.
    let is_logged = manager
        .lookup_newest_relation(relation::get_number(locator))
        .or_raise()
        .is_some_and(|descriptor| descriptor.persistence == Persistence::Permanent);
    if !is_logged {
        return true;
    }
    if should_wait {
        let _event = WaitEvent::report(WaitEventIO::WAIT_EVENT_DATA_FILE_WRITE);
        wait_for_headroom(&manager).or_raise();
        // SAFETY: the position is the end of a record. The change would flush this WAL and wait for
        // its shipment, a truncation in its critical section.
        unsafe {
            if pg_sys::XLogInsertAllowed() {
                pg_sys::XLogFlush(pg_sys::GetXLogInsertEndRecPtr());
            }
        }
        // The flush has reported its own wait events.
        let _event = WaitEvent::report(WaitEventIO::WAIT_EVENT_DATA_FILE_WRITE);
        wait_for_wal(&manager).or_raise();
        wait_for_headroom(&manager).or_raise();
    } else {
        request_wal_write();
        if settings::PACE_BULK_WRITES.get() {
            let _event = WaitEvent::report(WaitEventIO::WAIT_EVENT_DATA_FILE_WRITE);
            PACER.with_borrow_mut(|pacer| manager.pace_bulk_write(pacer));
        }
    }
    IS_WRITE_ADMITTED.set(should_wait || manager.has_log_space(HEADROOM_PAGE_COUNT).or_raise());
    IS_WRITE_ADMITTED.get()
}

/// Keeps a load's WAL from collecting in the server's buffers. The next commit would otherwise wait
/// until all of it has been written and shipped.
fn request_wal_write() {
    let written_end = node::get_node().header.wal.get_written_end();
    // SAFETY: the latch is null or in shared memory, and any process may set it.
    unsafe {
        let latch = (&raw const (*pg_sys::ProcGlobal).walwriterLatch).read_volatile();
        if !latch.is_null() && pg_sys::GetXLogInsertRecPtr() > written_end + MAX_UNWRITTEN_WAL_BYTES
        {
            pg_sys::SetLatch(latch);
        }
    }
}

/// Precedes a logged change that is consistent with any earlier state of the WAL.
pub fn wait_for_headroom(manager: &StorageManager) -> pagestage::Result<()> {
    manager.wait_for_log_space(HEADROOM_PAGE_COUNT)
}

/// Precedes a logged change that may depend on the WAL.
pub fn prepare_change(manager: &StorageManager) -> pagestage::Result<()> {
    wait_for_headroom(manager)?;
    wait_for_wal(manager)
}

/// Precedes a logged page write. The page must not change afterwards, because a hint bit depends
/// on a commit record.
pub fn prepare_write(manager: &StorageManager) -> pagestage::Result<()> {
    if !IS_WRITE_ADMITTED.take() {
        wait_for_headroom(manager)?;
    }
    wait_for_wal(manager)
}

/// Orders the caller's next record after the WAL on which it may depend (W1).
pub fn wait_for_wal(manager: &StorageManager) -> pagestage::Result<()> {
    node::get_node().header.wal.wait_until_shipped(manager)
}
