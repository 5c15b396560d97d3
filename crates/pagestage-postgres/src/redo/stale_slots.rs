//! Invalidates the logical replication slots of an old disk whose catalog rows redo removes.
//!
//! Slots are not in the WAL. The server saves a slot before `VACUUM` may pass it, but a data directory
//! that has fetched WAL from the store can have an earlier state of the slot.

use pgrx::pg_sys::{self, Oid, RmgrIds, XLogReaderState};

/// From `access/heapam_xlog.h`, which `pgrx` does not bind.
const XLOG_HEAP_OPMASK: u8 = 0x70;
const PRUNE_RECORDS: [u8; 3] = [0x10, 0x20, 0x30];
const XLHP_IS_CATALOG_REL: u8 = 1 << 1;
const XLHP_HAS_CONFLICT_HORIZON: u8 = 1 << 3;

/// Does in a crash recovery what the server does on a hot standby.
///
/// # Safety
///
/// `reader` must be positioned on a record, in the startup process.
pub unsafe fn invalidate_conflicting_slots(reader: *mut XLogReaderState) {
    const CONFLICT_FLAGS: u8 = XLHP_IS_CATALOG_REL | XLHP_HAS_CONFLICT_HORIZON;
    // SAFETY: a prune record has a block. No other process uses the slots during a crash recovery.
    unsafe {
        let record = (*reader).record;
        let header = &(*record).header;
        if header.xl_rmid != RmgrIds::RM_HEAP2_ID as u8
            || !PRUNE_RECORDS.contains(&(header.xl_info & XLOG_HEAP_OPMASK))
            || pg_sys::max_replication_slots == 0
        {
            return;
        }
        // `xl_heap_prune`, and the horizon.
        let [_reason, flags, horizon @ ..] = crate::wal::get_main_data(reader) else {
            return;
        };
        let Some(horizon) = horizon
            .first_chunk()
            .filter(|_| flags & CONFLICT_FLAGS == CONFLICT_FLAGS)
        else {
            return;
        };
        let slots = std::slice::from_raw_parts(
            (&raw const (*pg_sys::ReplicationSlotCtl).replication_slots)
                .cast::<pg_sys::ReplicationSlot>(),
            pg_sys::max_replication_slots as usize,
        );
        // A slot that was saved after this record is not from an old disk.
        let is_newer = |slot: &pg_sys::ReplicationSlot| {
            slot.in_use
                && slot.data.database != Oid::INVALID
                && slot.data.restart_lsn > (*reader).ReadRecPtr
        };
        if !slots.iter().any(is_newer) {
            let block = (&raw const (*record).blocks).cast::<pg_sys::DecodedBkpBlock>();
            pg_sys::InvalidateObsoleteReplicationSlots(
                pg_sys::ReplicationSlotInvalidationCause::RS_INVAL_HORIZON,
                0,
                (*block).rlocator.dbOid,
                u32::from_ne_bytes(*horizon).into(),
            );
        }
    }
}
