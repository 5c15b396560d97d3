//! Evaluation of a fault point in the process that reaches it.
//!
//! An armed point is a file named after it: a [`Rule`] padded to [`HEADER_BYTES`], then the pid of
//! each arrival. An `O_APPEND` write orders the arrivals without a lock that a paused process
//! could hold.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::Duration;

use rustix::process::{Signal, getpid, kill_process};
use serde::{Deserialize, Serialize};

pub(crate) const HEADER_BYTES: usize = 64;
pub(crate) const PID_BYTES: u64 = size_of::<u32>() as u64;
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// What happens at an armed fault point.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Blocks the calling thread until the point is disarmed.
    Pause,
    /// Sends SIGKILL to the calling process, so that no destructor runs.
    Kill,
    /// Blocks the calling thread for the duration.
    Delay(Duration),
    /// Makes [`check_io`] return this errno.
    Error(i32),
    /// Makes [`is_triggered`] return true.
    Trigger,
}

/// Selects the arrivals at a fault point that run an action.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rule {
    pub action: Action,
    /// Arrivals of other processes are not counted.
    pub pid: Option<u32>,
    /// Arrivals to let through first.
    pub skip_count: u64,
    /// Arrivals that run the action after those.
    pub hit_limit: u64,
}

impl Rule {
    /// Runs `action` at the first arrival only.
    pub fn once(action: Action) -> Self {
        Self {
            action,
            pid: None,
            skip_count: 0,
            hit_limit: 1,
        }
    }

    /// Runs `action` at every arrival.
    pub fn always(action: Action) -> Self {
        Self {
            hit_limit: u64::MAX,
            ..Self::once(action)
        }
    }

    /// Restricts the rule to one process.
    pub fn with_pid(self, pid: u32) -> Self {
        Self {
            pid: Some(pid),
            ..self
        }
    }

    /// Lets `skip_count` arrivals through first.
    pub fn with_skip_count(self, skip_count: u64) -> Self {
        Self { skip_count, ..self }
    }
}

/// A fault point at which a test can pause, delay or kill the caller.
#[inline]
pub fn hit(name: &str) {
    evaluate_point(name);
}

/// Like [`hit`], and fails with the errno of an [`Action::Error`].
#[inline]
pub fn check_io(name: &str) -> io::Result<()> {
    match evaluate_point(name) {
        Some(Action::Error(errno)) => Err(io::Error::from_raw_os_error(errno)),
        _ => Ok(()),
    }
}

/// Like [`hit`], and returns true for an [`Action::Trigger`].
#[inline]
pub fn is_triggered(name: &str) -> bool {
    evaluate_point(name) == Some(Action::Trigger)
}

#[inline]
fn evaluate_point(name: &str) -> Option<Action> {
    run_rule(crate::get_directory()?, name)
}

#[cold]
fn run_rule(directory: &Path, name: &str) -> Option<Action> {
    let mut file = File::options()
        .read(true)
        .append(true)
        .open(directory.join(name))
        .ok()?;
    let mut header = [0; HEADER_BYTES];
    file.read_exact_at(&mut header, 0).ok()?;
    let rule: Rule = postcard::from_bytes(&header).ok()?;
    let pid = std::process::id();
    if rule.pid.is_some_and(|selected_pid| selected_pid != pid) {
        return None;
    }
    file.write_all(&pid.to_le_bytes()).ok()?;
    let arrival_index = (file.stream_position().ok()? - HEADER_BYTES as u64) / PID_BYTES - 1;
    if arrival_index.checked_sub(rule.skip_count)? >= rule.hit_limit {
        return None;
    }
    match rule.action {
        Action::Pause => {
            while file.metadata().is_ok_and(|metadata| metadata.nlink() > 0) {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        Action::Kill => kill_process(getpid(), Signal::KILL).expect("a process can signal itself"),
        Action::Delay(duration) => std::thread::sleep(duration),
        Action::Error(_) | Action::Trigger => {}
    }
    Some(rule.action)
}
