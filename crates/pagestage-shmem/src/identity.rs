//! Operating system process identity, and proof of death (F6).

use std::{fs, io};

use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};

/// Linux limits `pid_max` to 2^22.
const PID_BITS: u32 = 22;

/// A pid together with the process's start time, which tells it from a later user of that pid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProcessIdentity(u64);

impl ProcessIdentity {
    /// Returns the identity of the calling process.
    pub fn get_current() -> io::Result<Self> {
        let pid = std::process::id();
        Ok(Self::new(pid, ProcessStat::read(pid)?.start_ticks))
    }

    fn new(pid: u32, start_ticks: u64) -> Self {
        Self(start_ticks << PID_BITS | u64::from(pid))
    }

    /// Decodes the result of [`ProcessIdentity::to_bits`]. Zero is `None`.
    pub fn from_bits(bits: u64) -> Option<Self> {
        (bits != 0).then_some(Self(bits))
    }

    /// Encodes the identity as a nonzero integer.
    pub fn to_bits(self) -> u64 {
        self.0
    }

    /// The operating system's process id.
    pub fn pid(self) -> u32 {
        (self.0 & ((1 << PID_BITS) - 1)) as u32
    }

    /// Returns `true` only if no thread of the process can run again. A stopped process is alive,
    /// and so is one whose state cannot be read, for example for lack of a file descriptor.
    pub fn is_dead(self) -> bool {
        let pid = self.pid();
        match ProcessStat::read(pid) {
            Ok(stat) => stat.has_exited() || Self::new(pid, stat.start_ticks) != self,
            Err(_) => Pid::from_raw(pid as i32)
                .is_none_or(|pid| test_kill_process(pid) == Err(Errno::SRCH)),
        }
    }
}

/// Fields 3, 20 and 22 of `/proc/<pid>/stat`.
#[derive(Debug, PartialEq, Eq)]
struct ProcessStat {
    state: char,
    thread_count: u32,
    start_ticks: u64,
}

impl ProcessStat {
    fn read(pid: u32) -> io::Result<Self> {
        let path = format!("/proc/{pid}/stat");
        Self::parse(&String::from_utf8_lossy(&fs::read(&path)?)).ok_or_else(|| {
            io::Error::new(io::ErrorKind::InvalidData, format!("{path} is malformed"))
        })
    }

    fn parse(line: &str) -> Option<Self> {
        // Field 2 is the command name in parentheses, and may contain any character.
        let mut fields = line.rsplit_once(')')?.1.split_ascii_whitespace();
        Some(Self {
            state: fields.next()?.parse().ok()?,
            thread_count: fields.nth(16)?.parse().ok()?,
            start_ticks: fields.nth(1)?.parse().ok()?,
        })
    }

    /// The main thread of a killed process can be a zombie while another thread is still inside
    /// `pwrite`, so the state alone proves nothing.
    fn has_exited(&self) -> bool {
        matches!(self.state, 'Z' | 'X') && self.thread_count <= 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_stat(state: char, thread_count: u32) -> ProcessStat {
        let line = format!(
            "7 (a) R (b) {state} 1 7 7 0 -1 0 0 0 0 0 0 0 0 0 20 0 {thread_count} 0 4242 9"
        );
        ProcessStat::parse(&line).unwrap()
    }

    #[test]
    fn parses_command_name_with_parentheses() {
        assert_eq!(
            parse_stat('S', 3),
            ProcessStat {
                state: 'S',
                thread_count: 3,
                start_ticks: 4242
            }
        );
    }

    #[test]
    fn zombie_with_running_threads_has_not_exited() {
        assert!(!parse_stat('Z', 2).has_exited());
        assert!(parse_stat('Z', 1).has_exited());
    }

    #[test]
    fn earlier_user_of_a_pid_is_dead() {
        let current = ProcessIdentity::get_current().unwrap();
        assert!(!current.is_dead());
        assert!(ProcessIdentity(current.0 - (1 << PID_BITS)).is_dead());
    }
}
