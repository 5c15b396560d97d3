//! Keeps a server without the extension from recovering this data directory (W6).

use std::io::ErrorKind;
use std::path::Path;

use pagestage_pgdata::state_file;

use crate::error::{PathContext, Result};

/// A server without the extension takes this directory for a replication slot, and fails before
/// redo because it has no state file. A base backup omits it.
pub const RECOVERY_GUARD_PATH: &str = "pg_replslot/recovery-needs-pagestage";

/// Precedes redo and the first WAL record of a run.
pub fn create_recovery_guard() -> Result<()> {
    let path = Path::new(RECOVERY_GUARD_PATH);
    std::fs::create_dir_all(path).with_path("create", path)?;
    Ok(state_file::sync_directory(path.with_file_name(""))?)
}

/// Belongs to a shutdown checkpoint, after which no redo is needed.
pub fn remove_recovery_guard() -> Result<()> {
    let path = Path::new(RECOVERY_GUARD_PATH);
    match std::fs::remove_dir(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        result => result.with_path("remove", path)?,
    }
    Ok(state_file::sync_directory(path.with_file_name(""))?)
}
