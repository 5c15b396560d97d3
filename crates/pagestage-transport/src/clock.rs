//! The clock of everything that must expire before another machine stops waiting for it.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Returns a time that all processes share, and that includes a suspension of the machine.
/// `Instant` uses `CLOCK_MONOTONIC`, which does not.
#[inline]
pub fn get_boot_time() -> Duration {
    let time = clock_gettime(ClockId::Boottime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
