//! Fault injection into temporary clusters under the recording load.

mod catalog;
mod compute;
mod injection;
mod membership;
pub mod mutations;
mod overrides;
mod page_cache;
pub mod parallel;
mod process;
mod proxy;
mod recorded_writer;
pub mod report;
pub mod schedule;
mod second_failure;
mod settings;
mod store;
pub mod sweep;
mod testbed;

use std::path::PathBuf;
use std::time::Duration;

/// Settings that all runs of one command share.
#[derive(Debug, Clone)]
pub struct RunOptions {
    /// The `pagestage` executable.
    pub executable: PathBuf,
    /// The parent of the temporary clusters. The default is `$TMPDIR`.
    pub temporary_parent: Option<PathBuf>,
    /// Receives a copy of the cluster directory of each failed run, with its logs and history.
    pub output_directory: Option<PathBuf>,
    /// How long a cluster without faults may take to make progress.
    pub timeout: Duration,
}
