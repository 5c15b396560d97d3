//! Keeps an outdated relation map, slot file or progress of the replication origins from being used (W17).

use std::ffi::{CStr, c_char};
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

use pagestage_pgdata::file_versions::{self, VersionedFile};
use pagestage_pgdata::page_lsns;
use pgrx::pg_sys::AsPgCStr;
use pgrx::prelude::*;

use crate::error::Result;
use crate::ffi;
use crate::shared::{node, read_only};
use crate::storage::tablespace::get_version_name;

/// Precedes the server's read of the slots and the origins. Redo can repair only a relation map.
pub fn check_before_redo(is_shut_down: bool) -> Result<()> {
    // Patroni copies the files of logical slots from the primary to a standby.
    if read_only::is_standby() {
        file_versions::forget_dropped_slots()?;
    }
    file_versions::check_slots()?;
    file_versions::check_origins()?;
    match is_shut_down {
        true => check_relation_maps(),
        false => Ok(()),
    }
}

/// Runs in a checkpoint, before it syncs the directory of the records.
pub fn record_dropped_slots() -> Result<()> {
    // SAFETY: the lock is valid, and a checkpoint does not hold it here. An error releases it too.
    unsafe {
        let lock = &raw mut (*pg_sys::MainLWLockArray.add(ffi::SLOT_ALLOCATION_LOCK_INDEX)).lock;
        pg_sys::LWLockAcquire(lock, pg_sys::LWLockMode::LW_SHARED);
        let header = &node::get_node().header;
        let position =
            (header.wal.get_written_end()).max(header.receiver.received_end.load(SeqCst));
        let removed_end = pg_sys::XLogGetLastRemovedSegno() * pg_sys::wal_segment_size as u64;
        let result = file_versions::record_dropped_slots(position, removed_end);
        pg_sys::LWLockRelease(lock);
        Ok(result?)
    }
}

/// Runs in the startup process, while no other process can replace a map.
pub fn check_relation_maps() -> Result<()> {
    Ok(file_versions::check_relation_maps(&get_version_name())?)
}

/// # Safety
///
/// `path` must be a C string.
unsafe fn find_file(path: *const c_char) -> Option<VersionedFile> {
    // SAFETY: guaranteed by the caller.
    let path = Path::new(unsafe { CStr::from_ptr(path) }.to_str().ok()?);
    VersionedFile::parse_path(path).filter(|_| Path::new(page_lsns::DIRECTORY).exists())
}

/// Can be called in a critical section.
#[pg_guard]
pub unsafe extern "C-unwind" fn record_version(
    path: *const c_char,
    checksum: u32,
    is_replaced: bool,
) {
    // SAFETY: the server passes a C string.
    let Some(file) = (unsafe { find_file(path) }) else {
        return;
    };
    if is_replaced {
        if let Err(error) = file.finish_replacement(checksum) {
            log!("pagestage: {error}; an outdated version of that file would not be noticed");
        }
    } else if let Err(error) = file.begin_replacement(checksum) {
        PANIC!("pagestage: {error}");
    }
}

/// Returns an error message, or null.
#[pg_guard]
pub unsafe extern "C-unwind" fn check_version(path: *const c_char, checksum: u32) -> *const c_char {
    // SAFETY: the server passes a C string, and the type of this process is fixed.
    let (file, process_type) = unsafe { (find_file(path), pg_sys::MyBackendType) };
    // The startup process reads maps that redo will repair, and calls `check_relation_maps` afterwards.
    let file = file.filter(|_| process_type != pg_sys::BackendType::B_STARTUP);
    match file.map(|file| file.check_checksum(checksum)) {
        Some(Err(error)) => format!("pagestage: {error}").as_pg_cstr(),
        _ => std::ptr::null(),
    }
}
