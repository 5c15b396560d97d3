//! Finds out whether a server without the extension may replay this server's WAL (W6).

use std::cell::Cell;
use std::ffi::CStr;
use std::sync::atomic::Ordering::SeqCst;

use pgrx::pg_sys::{LWLockMode, Oid, ReplicationSlotInvalidationCause};
use pgrx::prelude::*;

use crate::shared::{locks, node};
use crate::wal::{self, streams};

/// Orders the start of a backup against the WAL record of a publication.
pub const LOCK_NAME: &CStr = c"pagestage backup";

thread_local! {
    static HAS_BEGUN_BACKUP: Cell<bool> = const { Cell::new(false) };
}

/// Counts this process as a base backup until it exits.
pub fn register_backup() {
    if !HAS_BEGUN_BACKUP.get() {
        // SAFETY: the callback ignores its arguments.
        unsafe { pg_sys::on_shmem_exit(Some(end_backup), 0.into()) };
        locks::run_with_lock(LOCK_NAME, LWLockMode::LW_EXCLUSIVE, || {
            node::get_node().header.backup_count.fetch_add(1, SeqCst);
            HAS_BEGUN_BACKUP.set(true);
        });
    }
}

extern "C-unwind" fn end_backup(_exit_code: i32, _argument: pg_sys::Datum) {
    if HAS_BEGUN_BACKUP.take() {
        node::get_node().header.backup_count.fetch_sub(1, SeqCst);
    }
}

/// Returns whether this process has begun a backup.
pub fn has_begun_backup() -> bool {
    HAS_BEGUN_BACKUP.get()
}

pub extern "C-unwind" fn is_backup_running() -> bool {
    node::get_node().header.backup_count.load(SeqCst) > 0
}

/// No backup begins until `operation` returns.
pub fn run_without_new_backup<T>(operation: impl FnOnce() -> T) -> T {
    locks::run_with_lock(LOCK_NAME, LWLockMode::LW_SHARED, operation)
}

/// Returns the reason for which the WAL must have the pages of published indexes, if there is one.
pub fn find_wal_consumer() -> Option<&'static str> {
    if wal::archive::is_enabled() {
        Some("archive_mode is enabled")
    } else if has_physical_slot() {
        Some("a physical replication slot exists")
    } else if streams::is_stream_resumable(node::get_node()) {
        Some("a client has streamed WAL that pg_wal still has")
    } else if is_backup_running() {
        Some("a base backup is running")
    } else {
        None
    }
}

/// The extension's standbys use no slot, so such a slot belongs to `pg_receivewal` or an unpatched
/// server. It takes no lock: the consumer of a slot that it misses stops at the publication.
fn has_physical_slot() -> bool {
    // SAFETY: the array has `max_replication_slots` elements in shared memory, or is null.
    unsafe {
        (0..pg_sys::max_replication_slots as usize).any(|index| {
            let slot = (&raw const (*pg_sys::ReplicationSlotCtl).replication_slots)
                .cast::<pg_sys::ReplicationSlot>()
                .add(index);
            (&raw const (*slot).in_use).read_volatile()
                && (&raw const (*slot).data.database).read_volatile() == Oid::INVALID
                && (&raw const (*slot).data.invalidated).read_volatile()
                    == ReplicationSlotInvalidationCause::RS_INVAL_NONE
        })
    }
}

pub fn log_cost_of_copies() {
    if let Some(reason) = find_wal_consumer() {
        log!(
            "pagestage: {reason}, so each index build also copies its index to the WAL; that writes \
             the index's size in WAL, sends the index to the store a second time, and makes the \
             build wait for both"
        );
    }
}
