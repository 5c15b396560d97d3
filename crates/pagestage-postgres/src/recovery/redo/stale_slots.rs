//! Invalidates the logical replication slots of an old disk whose catalog rows redo removes.
//!
//! Slots are not in the WAL. The server saves a slot before `VACUUM` may pass it, but a data directory
//! that has fetched WAL from the store can have an earlier state of the slot.

use pgrx::pg_sys::{self, Oid, TransactionId, XLogReaderState};

/// Does in a crash recovery what the server does on a hot standby.
///
/// # Safety
///
/// `reader` must be positioned on a record, in the startup process.
pub unsafe fn invalidate_conflicting_slots(reader: *mut XLogReaderState) {
    let (mut is_catalog, mut locator) = (false, pg_sys::RelFileLocator::default());
    // SAFETY: the reader has a record. No other process uses the slots during a crash recovery.
    unsafe {
        let horizon = pg_sys::GetRecordConflictHorizon(reader, &mut is_catalog, &mut locator);
        if horizon == TransactionId::INVALID || !is_catalog || pg_sys::max_replication_slots == 0 {
            return;
        }
        let slots = std::slice::from_raw_parts(
            (&raw const (*pg_sys::ReplicationSlotCtl).replication_slots)
                .cast::<pg_sys::ReplicationSlot>(),
            pg_sys::max_replication_slots as usize,
        );
        // A slot that was saved after this record is not from an old disk.
        let is_newer = |slot: &pg_sys::ReplicationSlot| {
            slot.in_use
                && slot.data.database != Oid::INVALID
                && slot.data.confirmed_flush > (*reader).ReadRecPtr
        };
        if !slots.iter().any(is_newer) {
            pg_sys::InvalidateObsoleteReplicationSlots(
                pg_sys::ReplicationSlotInvalidationCause::RS_INVAL_HORIZON,
                0,
                locator.dbOid,
                horizon,
            );
        }
    }
}
