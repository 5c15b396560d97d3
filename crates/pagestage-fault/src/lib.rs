//! Fault injection across processes.
//!
//! A process takes part when [`DIRECTORY_VARIABLE`] names a directory. A test arms a named fault
//! point there with a [`FaultController`], and any process that reaches the point runs the
//! [`Action`].
//!
//! This needs the `injection` feature. Without it, a process never reads the variable, and the
//! compiler removes its fault points.

mod controller;
mod loopback;
mod mutation;
mod point;
mod power_loss;

use std::path::{Path, PathBuf};
use std::sync::OnceLock;

pub use controller::{ArmedFault, FaultController};
pub use loopback::choose_loopback_address;
pub use mutation::{MUTATION_VARIABLE, Mutation, is_mutated};
pub use point::{Action, Rule, check_io, hit, is_triggered};
pub use power_loss::{
    EntryChange, PowerLoss, WriteTracker, discard_unsynced_writes, track_directory_sync,
    track_entry_change,
};

/// Environment variable that names the fault directory of a process.
pub const DIRECTORY_VARIABLE: &str = "PAGESTAGE_FAULT_DIR";

/// Whether this build has the `injection` feature.
pub const HAS_INJECTION: bool = cfg!(feature = "injection");

static DIRECTORY: OnceLock<Option<PathBuf>> = OnceLock::new();

/// Returns this process's fault directory, if fault injection is enabled.
#[inline]
pub fn get_directory() -> Option<&'static Path> {
    if !HAS_INJECTION {
        return None;
    }
    DIRECTORY
        .get_or_init(|| std::env::var_os(DIRECTORY_VARIABLE).map(PathBuf::from))
        .as_deref()
}

/// Sets the fault directory of a test that runs the system in its own process.
///
/// # Panics
/// If the process has already reached a fault point or set a directory.
#[cfg(feature = "injection")]
pub fn set_directory(directory: PathBuf) {
    DIRECTORY
        .set(Some(directory))
        .expect("the fault directory is set before its first use");
}
