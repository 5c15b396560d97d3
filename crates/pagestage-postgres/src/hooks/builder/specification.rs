//! Decides whether a builder can build an index, and describes the index for it.

use std::ffi::CStr;

use pagestage_builder::JobSpecification;
use pagestage_proto::{BuildId, PAGE_SIZE};
use pgrx::pg_sys::{self, IndexInfo, Relation};

use super::{session_settings, versions};
use crate::hooks::catch_up;
use crate::shared::relation;
use crate::storage::tablespace;

/// A standby needs the first ones at least as high as its primary has them.
const SERVER_SETTINGS: [&CStr; 8] = [
    c"max_connections",
    c"max_locks_per_transaction",
    c"max_prepared_transactions",
    c"max_wal_senders",
    c"max_replication_slots",
    c"dynamic_shared_memory_type",
    c"pagestage.max_relations",
    c"pagestage.tablespace",
];

/// Only a concurrent build lets a builder choose its snapshot, and only the known access methods are
/// known to write nothing but their index.
///
/// # Safety
///
/// The arguments must be those of `ambuild`.
pub unsafe fn is_eligible(table: Relation, index: Relation, info: *mut IndexInfo) -> bool {
    // SAFETY: the caller's guarantee.
    unsafe {
        let is_logged_in_store = |relation: Relation| {
            (*(*relation).rd_rel).relpersistence as u8 == pg_sys::RELPERSISTENCE_PERMANENT
                && tablespace::is_owned((*relation).rd_locator.spcOid)
        };
        (*info).ii_Concurrent
            && is_logged_in_store(table)
            && is_logged_in_store(index)
            && catch_up::is_supported(table, (*(*index).rd_rel).relam)
    }
}

/// The caller sets `wal_position`.
///
/// # Safety
///
/// Both relations must be open, and a snapshot active.
pub unsafe fn describe_job(table: Relation, index: Relation, build: BuildId) -> JobSpecification {
    // SAFETY: the caller's guarantee. Each setting exists, and names end with a null byte.
    unsafe {
        let read_setting = |name: &CStr| {
            let value = CStr::from_ptr(pg_sys::GetConfigOption(name.as_ptr(), false, false));
            let [name, value] = [name, value].map(|text| text.to_string_lossy().into_owned());
            (name, value)
        };
        let worker_count = pg_sys::max_worker_processes + pg_sys::max_parallel_maintenance_workers;
        JobSpecification {
            build,
            index_name: relation::decode_name(CStr::from_ptr(
                (*(*index).rd_rel).relname.data.as_ptr(),
            )),
            database_oid: (*index).rd_locator.dbOid.to_u32(),
            table_oid: (*table).rd_id.to_u32(),
            toast_table_oid: (*(*table).rd_rel).reltoastrelid.to_u32(),
            index_oid: (*index).rd_id.to_u32(),
            wal_position: 0,
            table_bytes: relation::count_table_blocks(table) * PAGE_SIZE as u64,
            shared_buffer_bytes: pg_sys::NBuffers as u64 * PAGE_SIZE as u64,
            primary_worker_count: worker_count as u32,
            server_settings: SERVER_SETTINGS.map(read_setting).into(),
            session_settings: session_settings::list_session_settings(),
            versions: versions::list_versions((*table).rd_id, (*index).rd_id),
        }
    }
}
