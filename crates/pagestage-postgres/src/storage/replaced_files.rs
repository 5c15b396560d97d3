//! Keeps an outdated relation map or slot file from being used (W17).

use std::ffi::{CStr, c_char};
use std::path::Path;

use pagestage_pgdata::file_versions::{self, VersionedFile};
use pagestage_pgdata::page_lsns;
use pgrx::pg_sys::AsPgCStr;
use pgrx::prelude::*;

use crate::error::Result;
use crate::storage::tablespace::get_version_name;

/// Precedes the server's read of the slots. Redo can repair a relation map, but not a slot.
pub fn check_before_redo(is_shut_down: bool) -> Result<()> {
    file_versions::check_slots()?;
    match is_shut_down {
        true => check_relation_maps(),
        false => Ok(()),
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
