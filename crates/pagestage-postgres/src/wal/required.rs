//! Records up to which position the local files depend on WAL that the store may lack (W5).
//!
//! `pg_wal` can be on a disk of its own, and an older copy of that disk looks like a power loss.
//! The recorded position never exceeds the flushed WAL, so a power loss does not fail the check.

use std::ffi::CStr;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

use pagestage_pgdata::state_file;
use pgrx::pg_sys::LWLockMode;
use pgrx::prelude::*;

use crate::error::{Error, PathContext, Result};
use crate::shared::{local_file, locks, node};

/// Orders the writes of the file.
pub const LOCK_NAME: &CStr = c"pagestage required WAL";

const PATH: &str = "pagestage/required-wal";

/// The length is fixed, so an update overwrites a part of one sector, and needs no space.
fn format_position(position: u64) -> String {
    format!("v1 {position:020}\n")
}

/// Creates the file if it is missing, as after a restore or an upgrade.
pub fn create_file() -> Result<()> {
    if !Path::new(PATH).try_exists().with_path("stat", PATH)? {
        state_file::replace_file(Path::new(PATH), format_position(0).as_bytes())?;
    }
    Ok(())
}

/// Fails if the local files depend on WAL after `wal_end`.
pub fn check_wal_end(wal_end: u64) -> Result<()> {
    match state_file::read_numbers(Path::new(PATH))? {
        [required_end] if wal_end < required_end => Err(Error::RequiredWalMissing {
            wal_end,
            required_end,
        }),
        _ => Ok(()),
    }
}

/// Replaces the recorded position. `pg_wal` must be durable up to `position`.
pub fn write_position(position: u64) -> Result<()> {
    let write_and_sync = || {
        let file = local_file::open_file(PATH, libc::O_WRONLY)?;
        file.write_all_at(format_position(position).as_bytes(), 0)?;
        // SAFETY: reads a setting.
        match unsafe { pg_sys::enableFsync } {
            true => file.sync_data(),
            false => Ok(()),
        }
    };
    write_and_sync().with_path("write", PATH)?;
    (node::get_node().header.wal.local_files.recorded_end).store(position, SeqCst);
    Ok(())
}

/// Called after a commit, so it cannot panic.
pub extern "C-unwind" fn record_outcome(end: u64) {
    (node::get_node().header.wal.local_files.outcome_end).fetch_max(end, SeqCst);
}

/// Precedes a change of a local file that depends on the WAL up to `end`. It never waits for the
/// store, and writes at most once per flush of the WAL.
#[pg_guard]
pub unsafe extern "C-unwind" fn require_wal(end: u64, flushed_end: u64) {
    let header = &node::get_node().header;
    let positions = &header.wal.local_files;
    // The server sets no hint bit for a commit that is not flushed.
    let end = end.max(positions.outcome_end.load(SeqCst)).min(flushed_end);
    let is_covered =
        || end <= (positions.recorded_end.load(SeqCst)).max(header.wal.get_stored_end());
    if is_covered() {
        return;
    }
    locks::run_with_lock(LOCK_NAME, LWLockMode::LW_EXCLUSIVE, || {
        // As for the control file: the caller may have committed, and a failed sync is not repeatable.
        if !is_covered()
            && let Err(error) = write_position(flushed_end)
        {
            PANIC!("pagestage: {error}");
        }
    });
}
