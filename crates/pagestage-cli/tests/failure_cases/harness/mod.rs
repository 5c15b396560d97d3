//! A cluster, scripted database processes, and recomputable page contents.

mod child;
mod cluster;
mod pages;
mod process;

use std::time::{Duration, Instant};

pub use child::Command;
pub use cluster::{DATABASE, POOL_PAGES, SEGMENT_PAGES, TestCluster, WRITER_NODE};
pub use pages::{Version, make_page};
pub use process::{DatabaseProcess, run_in_parallel};

/// Only ends a test that hangs.
pub const TIMEOUT: Duration = Duration::from_mins(2);

#[track_caller]
pub fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !is_done() {
        assert!(
            start_time.elapsed() < TIMEOUT,
            "timed out waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(2));
    }
}
