//! The wait of a build for other builds, and its deadlocks (A4).
//!
//! The end of any of those builds may end the wait, so it cannot be a wait for a lock: the server
//! would report a deadlock as soon as one of them is blocked.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use pgrx::prelude::*;

use crate::shared::interrupt::BuildEvent;

const POLL_INTERVAL_MS: i64 = 50;

pub struct Obstacle {
    pub event: BuildEvent,
    /// The builders that have the slots or the space.
    pub holder_pids: Vec<u32>,
}

pub struct Waiter {
    last_check_time: Instant,
}

impl Waiter {
    pub fn new() -> Self {
        Self {
            last_check_time: Instant::now(),
        }
    }

    /// Raises the error of any interrupt.
    pub fn sleep(&self, obstacle: &Obstacle) {
        let events = pg_sys::WL_LATCH_SET | pg_sys::WL_TIMEOUT | pg_sys::WL_EXIT_ON_PM_DEATH;
        let event = obstacle.event.get_number();
        // SAFETY: `MyLatch` is this process's latch.
        unsafe {
            pg_sys::WaitLatch(pg_sys::MyLatch, events as i32, POLL_INTERVAL_MS, event);
            pg_sys::ResetLatch(pg_sys::MyLatch);
        }
        check_for_interrupts!();
    }

    /// Returns whether every holder depends on a build that waits here, and one of them on this
    /// process. It checks once in each `deadlock_timeout`, because that locks the lock table.
    pub fn is_deadlocked(&mut self, obstacle: &Obstacle) -> bool {
        // SAFETY: reads a setting.
        let timeout = Duration::from_millis(unsafe { pg_sys::DeadlockTimeout } as u64);
        if self.last_check_time.elapsed() < timeout {
            return false;
        }
        self.last_check_time = Instant::now();
        let own_pid = std::process::id();
        let mut blocks_holder = false;
        let are_all_blocked = obstacle.holder_pids.iter().all(|&holder_pid| {
            let pids = list_dependencies(holder_pid);
            blocks_holder |= pids.contains(&own_pid);
            pids.contains(&own_pid) || pids.into_iter().any(is_waiting_for_builds)
        });
        are_all_blocked && blocks_holder
    }
}

/// Returns `pid`, and the processes whose locks it waits for, directly or not.
fn list_dependencies(pid: u32) -> BTreeSet<u32> {
    let (mut found, mut unvisited) = (BTreeSet::new(), vec![pid]);
    while let Some(pid) = unvisited.pop() {
        if found.insert(pid) {
            // SAFETY: the function takes an integer, and returns an array of them.
            let blockers: Option<Vec<i32>> = unsafe {
                pgrx::direct_function_call(pg_sys::pg_blocking_pids, &[(pid as i32).into_datum()])
            };
            unvisited.extend(blockers.into_iter().flatten().map(|pid| pid as u32));
        }
    }
    found
}

/// A process between two of its polls is missed, and found by a later check.
fn is_waiting_for_builds(pid: u32) -> bool {
    // SAFETY: a `PGPROC` is in shared memory, which is never unmapped.
    let event = unsafe {
        let process = pg_sys::BackendPidGetProc(pid as i32);
        (!process.is_null()).then(|| (&raw const (*process).wait_event_info).read_volatile())
    };
    [BuildEvent::Slot, BuildEvent::Space]
        .into_iter()
        .any(|awaited| event == Some(awaited.get_number()))
}
