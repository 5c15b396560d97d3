//! Signals and limits for one process.

use std::cell::RefCell;
use std::collections::HashSet;
use std::fs;
use std::os::fd::OwnedFd;
use std::path::Path;

use rustix::process::{
    Pid, PidfdFlags, Resource, Rlimit, Signal, getrlimit, pidfd_open, pidfd_send_signal, prlimit,
};

use super::catalog::Fault;

/// A process of the test. A signal never reaches another process that reuses its pid.
pub struct Process {
    pid: Pid,
    descriptor: OwnedFd,
}

impl Process {
    /// Returns `None` if the process has exited.
    pub fn open(pid: u32) -> Option<Self> {
        let pid = Pid::from_raw(pid as i32)?;
        Some(Self {
            pid,
            descriptor: pidfd_open(pid, PidfdFlags::empty()).ok()?,
        })
    }

    /// Returns false if the process has exited.
    pub fn send_signal(&self, signal: Signal) -> bool {
        pidfd_send_signal(&self.descriptor, signal).is_ok()
    }

    pub fn terminate(self) -> Option<Fault> {
        self.send_signal(Signal::TERM).then(Fault::default)
    }

    pub fn pause(self) -> Fault {
        self.send_signal(Signal::STOP);
        Fault::with_undo(move || _ = self.send_signal(Signal::CONT))
    }

    /// Returns whether a thread has neither stopped nor exited. A pause takes effect asynchronously.
    pub fn has_running_thread(&self) -> bool {
        let threads = fs::read_dir(format!("/proc/{}/task", self.pid));
        (threads.into_iter().flatten().flatten())
            .filter_map(|entry| entry.file_name().to_str()?.parse().ok())
            .filter_map(|thread_id| read_status_field(thread_id, "State"))
            .any(|state| !state.starts_with(['T', 'Z', 'X']))
    }

    /// Lowers the descriptor limit to the lowest free descriptor, unless another fault has lowered
    /// it. The later of two undos would otherwise restore the lowered limit for good.
    pub fn exhaust_descriptors(self) -> Option<Fault> {
        thread_local! {
            static LIMITED_PIDS: RefCell<HashSet<Pid>> = RefCell::default();
        }
        if LIMITED_PIDS.with_borrow(|pids| pids.contains(&self.pid)) {
            return None;
        }
        let is_free = |descriptor: &u64| {
            Path::new(&format!("/proc/{}/fd/{descriptor}", self.pid))
                .symlink_metadata()
                .is_err()
        };
        let limit = Rlimit {
            current: (0..u64::MAX).find(is_free),
            ..getrlimit(Resource::Nofile)
        };
        let old_limit = prlimit(Some(self.pid), Resource::Nofile, limit).ok()?;
        LIMITED_PIDS.with_borrow_mut(|pids| pids.insert(self.pid));
        Some(Fault::with_undo(move || {
            LIMITED_PIDS.with_borrow_mut(|pids| pids.remove(&self.pid));
            // The signal has no effect, and shows that the pid still names the process.
            if self.send_signal(Signal::URG) {
                let _ = prlimit(Some(self.pid), Resource::Nofile, old_limit);
            }
        }))
    }
}

/// Returns a field of `/proc/PID/status`.
pub fn read_status_field(pid: u32, name: &str) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    status.lines().find_map(|line| {
        Some(
            line.strip_prefix(name)?
                .strip_prefix(':')?
                .trim()
                .to_owned(),
        )
    })
}
