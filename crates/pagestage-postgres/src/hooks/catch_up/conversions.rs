//! Converts the server's values.

use std::ffi::CStr;

use pagestage_catch_up::{RowId, Snapshot};
use pgrx::itemptr::item_pointer_get_both;
use pgrx::pg_sys::{self, Relation};

use crate::shared::relation;

/// `index` must be open.
pub unsafe fn get_index_name(index: Relation) -> String {
    // SAFETY: `index` is open, and a name ends with a null byte.
    let name = unsafe { CStr::from_ptr((*(*index).rd_rel).relname.data.as_ptr()) };
    relation::decode_name(name)
}

pub fn convert_to_row(tid: pg_sys::ItemPointerData) -> RowId {
    let (block, offset) = item_pointer_get_both(tid);
    RowId { block, offset }
}

/// `snapshot` must be an MVCC snapshot.
pub unsafe fn convert_snapshot(snapshot: pg_sys::Snapshot) -> Snapshot {
    // SAFETY: each array has the stated number of elements.
    unsafe {
        let snapshot = &*snapshot;
        let top_xids = (0..snapshot.xcnt as usize).map(|index| *snapshot.xip.add(index));
        // Only a standby's snapshot has top-level XIDs in this array.
        let recovery_xids = (0..snapshot.subxcnt as usize)
            .filter(|_| snapshot.takenDuringRecovery)
            .map(|index| *snapshot.subxip.add(index));
        let running_xids = top_xids.chain(recovery_xids).map(|xid| xid.into_inner());
        Snapshot::new(snapshot.xmax.into_inner(), running_xids)
    }
}
