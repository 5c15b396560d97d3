//! Keeps a replaced primary from answering queries (P5).
//!
//! A hit in shared buffers bypasses the storage manager, and many of its calls cannot wait, so each
//! statement checks the node's read lease once. Catalogs stay readable, for monitoring.

use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{List, RTEKind, RangeTblEntry, WaitEventIO};
use pgrx::prelude::*;

use crate::error::OrRaise;
use crate::interrupt::WaitEvent;
use crate::{node, standby};

static mut PREVIOUS_HOOK: pg_sys::ExecutorCheckPerms_hook_type = None;

pub fn install_hook() {
    // SAFETY: hooks are installed while the postmaster loads the library.
    unsafe {
        PREVIOUS_HOOK = pg_sys::ExecutorCheckPerms_hook;
        pg_sys::ExecutorCheckPerms_hook = Some(wait_for_lease);
    }
}

/// Runs at the start of each query and each COPY.
#[pg_guard]
unsafe extern "C-unwind" fn wait_for_lease(
    range_table: *mut List,
    permissions: *mut List,
    should_report_violation: bool,
) -> bool {
    // SAFETY: reads process-local variables, and the server's list.
    unsafe {
        // The leader of a parallel worker has checked the lease.
        if pg_sys::IsUnderPostmaster
            && pg_sys::ParallelWorkerNumber < 0
            && !standby::is_active()
            && has_user_relation(range_table)
        {
            let manager = node::get_manager().or_raise();
            let _event = WaitEvent::report(WaitEventIO::WAIT_EVENT_DATA_FILE_READ);
            manager.wait_for_read_lease().or_raise();
        }
        PREVIOUS_HOOK.is_none_or(|previous_hook| {
            pg_guard_ffi_boundary(|| {
                previous_hook(range_table, permissions, should_report_violation)
            })
        })
    }
}

/// A view counts through the relations that it reads, which have their own entries.
///
/// # Safety
///
/// `range_table` must be null or a list of `RangeTblEntry`.
unsafe fn has_user_relation(range_table: *mut List) -> bool {
    // SAFETY: the index is in bounds.
    unsafe {
        let entry_count = range_table.as_ref().map_or(0, |list| list.length as usize);
        (0..entry_count).any(|index| {
            let entry = &*(*(*range_table).elements.add(index))
                .ptr_value
                .cast::<RangeTblEntry>();
            entry.rtekind == RTEKind::RTE_RELATION
                && entry.relkind as u8 != pg_sys::RELKIND_VIEW
                && entry.relid.to_u32() >= pg_sys::FirstNormalObjectId
        })
    }
}
