//! Keeps the settings that redo from the store's base copy needs.
//!
//! A restore replays old WAL with the newest configuration, in which they may be lower. A file, which
//! is stored with the configuration, has their highest values since the base copy.

use std::ffi::{CStr, CString};
use std::path::{Path, PathBuf};

use pagestage_pgdata::{TablespaceMapping, state_file};
use pgrx::prelude::*;

use crate::error::Result;

const NAMES: [&CStr; 2] = [c"max_prepared_transactions", c"max_replication_slots"];

fn get_values() -> [u64; 2] {
    unsafe extern "C" {
        /// From `access/twophase.h`.
        static max_prepared_xacts: i32;
    }
    // SAFETY: the settings are fixed at server start.
    unsafe { [max_prepared_xacts, pg_sys::max_replication_slots] }
        .map(|value| value.unsigned_abs().into())
}

fn get_path() -> PathBuf {
    state_file::get_path(Path::new(""), state_file::RECOVERY_SETTINGS_NAME)
}

/// Adds this run's values to the file. Returns whether an earlier run had a higher one.
pub fn merge_values() -> Result<bool> {
    let (current, previous) = (get_values(), state_file::read_numbers::<2>(&get_path())?);
    let highest = std::array::from_fn(|index| current[index].max(previous[index]));
    if highest != previous {
        state_file::write_numbers(&get_path(), &highest)?;
    }
    Ok(highest != current)
}

/// Follows a base copy, whose redo has only WAL of this run.
pub fn reset_values() -> Result<()> {
    if state_file::read_numbers(&get_path())? != get_values() {
        state_file::write_numbers(&get_path(), &get_values())?;
    }
    Ok(())
}

/// Raises the settings of a restored server for its first run. A standby's are left to its operator.
pub fn raise_values() -> Result<()> {
    if TablespaceMapping::read(Path::new(""))?.is_none()
        || Path::new(state_file::STANDBY_SIGNAL_FILE).exists()
    {
        return Ok(());
    }
    let required_values = state_file::read_numbers::<2>(&get_path())?;
    for ((name, value), required) in NAMES.into_iter().zip(get_values()).zip(required_values) {
        if value < required {
            log!(
                "pagestage: raising {name:?} from {value} to {required}, which the restored WAL needs"
            );
            let text = CString::new(required.to_string()).expect("a number has no NUL");
            // SAFETY: the postmaster has not yet used the setting, and the arguments are C strings.
            unsafe {
                pg_sys::SetConfigOption(
                    name.as_ptr(),
                    text.as_ptr(),
                    pg_sys::GucContext::PGC_POSTMASTER,
                    pg_sys::GucSource::PGC_S_OVERRIDE,
                );
            }
        }
    }
    Ok(())
}
