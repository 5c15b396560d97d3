//! Identification of a node's process through its pid file.

use std::fs;
use std::io;
use std::path::Path;

use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process_group};

use crate::error::Result;
use crate::files::write_private_file;

/// Indexes of fields in `/proc/PID/stat`, counted from the one after the command name.
const STATE_INDEX: usize = 0;
const THREAD_COUNT_INDEX: usize = 17;
const START_TIME_INDEX: usize = 19;

fn split_stat_fields(stat: &str) -> Option<Vec<&str>> {
    Some(stat.rsplit_once(')')?.1.split_whitespace().collect())
}

/// A process that leads its process group. A later process with the same pid does not match it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct NodeProcess {
    pid: u32,
    /// The pid, start time and boot id.
    identity: String,
}

impl NodeProcess {
    /// Returns the process that has `pid` now, unless it has exited.
    pub(crate) fn from_pid(pid: u32) -> Option<Self> {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        let fields = split_stat_fields(&stat)?;
        let start_time = fields.get(START_TIME_INDEX)?;
        // A zombie main thread is not enough: until the last thread exits, the process holds its
        // listeners and file locks, and a replacement would fail to start.
        if matches!(fields[STATE_INDEX], "Z" | "X")
            && matches!(fields[THREAD_COUNT_INDEX], "0" | "1")
        {
            return None;
        }
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        Some(Self {
            pid,
            identity: format!("{pid} {start_time} {}", boot_id.trim()),
        })
    }

    /// Returns the process that [`save`](Self::save) recorded with the same `scope`, if it runs.
    pub(crate) fn load(path: &Path, scope: u64) -> Option<Self> {
        let record = fs::read_to_string(path).ok()?;
        let process = Self::from_pid(record.split(' ').next()?.parse().ok()?)?;
        (record == process.format_record(scope)).then_some(process)
    }

    /// Records the identity of the process in `path`.
    pub(crate) fn save(&self, path: &Path, scope: u64) -> Result<()> {
        write_private_file(path, &self.format_record(scope))
    }

    fn format_record(&self, scope: u64) -> String {
        format!("{} {scope}\n", self.identity)
    }

    pub(crate) fn get_pid(&self) -> u32 {
        self.pid
    }

    pub(crate) fn is_running(&self) -> bool {
        Self::from_pid(self.pid).as_ref() == Some(self)
    }

    /// Returns whether any thread has neither stopped nor exited.
    pub(crate) fn has_active_thread(&self) -> bool {
        let tasks = fs::read_dir(format!("/proc/{}/task", self.pid));
        tasks.into_iter().flatten().flatten().any(|task| {
            let stat = fs::read_to_string(task.path().join("stat")).unwrap_or_default();
            split_stat_fields(&stat)
                .is_some_and(|fields| !matches!(fields[STATE_INDEX], "T" | "t" | "Z" | "X"))
        })
    }

    /// Sends `signal` to the process group. A group that has exited is not an error.
    pub(crate) fn signal_group(&self, signal: Signal) -> io::Result<()> {
        let pid = i32::try_from(self.pid)
            .ok()
            .and_then(Pid::from_raw)
            .ok_or(Errno::INVAL)?;
        match kill_process_group(pid, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(errno) => Err(errno.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_matches_only_the_same_process_and_scope() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("process");
        let process = NodeProcess::from_pid(std::process::id()).unwrap();
        process.save(&path, 1).unwrap();
        assert_eq!(NodeProcess::load(&path, 1).as_ref(), Some(&process));
        assert_eq!(NodeProcess::load(&path, 2), None);

        let earlier_process = NodeProcess {
            identity: format!("{} 1 boot", process.pid),
            ..process
        };
        earlier_process.save(&path, 1).unwrap();
        assert_eq!(NodeProcess::load(&path, 1), None);
    }
}
