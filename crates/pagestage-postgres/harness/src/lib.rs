//! Runs the patched PostgreSQL server on a local store cluster, for tests, the demo and benchmarks.
//!
//! The `postgres/run-*` scripts build the programs that this crate starts.

pub mod backup;
pub mod bench;
mod builder;
mod builder_pool;
pub mod dataset;
pub mod demo;
pub mod differential;
pub mod kill_run;
mod pgbench;
pub mod rebuild_run;
mod run_directory;
mod server;
mod session;
mod standby;
pub mod standby_bench;
mod testbed;

use std::time::{Duration, Instant};

use anyhow::Result;

pub use builder::Builder;
pub use pgbench::{Pgbench, TrafficReport};
pub use run_directory::{RunDirectory, create_command, get_build_directory, run_command};
pub use server::{Server, send_signal};
pub use session::Session;
use session::is_crash_error;
pub use testbed::{DATABASE, TEST_SETTINGS, Testbed};

/// Bounds every wait for an event that must occur. It is not a performance limit.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// Repeats `attempt` until it succeeds. After [`TIMEOUT`], returns its last error.
pub fn retry_until_ok<T>(mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match attempt() {
            Err(_) if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(20)),
            result => return result,
        }
    }
}
