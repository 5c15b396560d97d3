//! A harness for tests in which real processes share a region. Its functions panic on failure.

use std::ffi::OsString;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::{env, process, thread};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, WaitOptions};

use crate::Region;

const MEMFD_VARIABLE: &str = "PAGESTAGE_TEST_MEMFD";
const ARGUMENT_VARIABLE: &str = "PAGESTAGE_TEST_ARGUMENT";

/// A region, and child processes that map it. A child is the test executable running the same test.
pub struct ProcessTest {
    /// The shared region, initially zero-filled.
    pub region: Region,
    /// Additional environment variables of children.
    pub environment: Vec<(&'static str, OsString)>,
    memfd: File,
}

impl ProcessTest {
    /// Creates a region of `size` bytes. Call it first in a test: in a child it does not return,
    /// but calls `run_child` with the region and the argument of `spawn_child`, and exits.
    pub fn start(size: usize, run_child: impl FnOnce(&Region, &str)) -> Self {
        if let (Ok(memfd_path), Ok(argument)) =
            (env::var(MEMFD_VARIABLE), env::var(ARGUMENT_VARIABLE))
        {
            rustix::process::set_parent_process_death_signal(Some(Signal::KILL)).unwrap();
            let memfd = File::options()
                .read(true)
                .write(true)
                .open(memfd_path)
                .unwrap();
            run_child(&Region::map_file(&memfd, size).unwrap(), &argument);
            process::exit(0);
        }
        let (region, memfd) = Region::create_memfd("pagestage-test", size).unwrap();
        Self {
            region,
            environment: Vec::new(),
            memfd,
        }
    }

    /// Starts a child. Call it on the test's own thread, whose name is that of the test.
    pub fn spawn_child(&self, argument: &str) -> ChildProcess {
        let child = Command::new(env::current_exe().unwrap())
            .args([
                thread::current().name().unwrap(),
                "--exact",
                "--include-ignored",
                "--nocapture",
            ])
            .env(
                MEMFD_VARIABLE,
                format!("/proc/{}/fd/{}", process::id(), self.memfd.as_raw_fd()),
            )
            .env(ARGUMENT_VARIABLE, argument)
            .envs(self.environment.iter().cloned())
            .stdout(Stdio::null())
            .spawn();
        ChildProcess(child.unwrap())
    }
}

/// A child of a [`ProcessTest`]. Dropping it kills and reaps the process.
pub struct ChildProcess(Child);

impl ChildProcess {
    /// The operating system's process id.
    pub fn pid(&self) -> u32 {
        self.0.id()
    }

    /// Sends SIGSTOP and waits until the process has stopped.
    pub fn stop(&self) {
        self.signal_and_wait(Signal::STOP, WaitIdOptions::STOPPED);
    }

    /// Sends SIGKILL and waits until the process is a zombie.
    pub fn kill(&self) {
        self.signal_and_wait(Signal::KILL, WaitIdOptions::empty());
    }

    /// Waits until the process exits, and reaps it.
    pub fn wait_for_exit(mut self) -> ExitStatus {
        self.0.wait().unwrap()
    }

    fn signal_and_wait(&self, signal: Signal, options: WaitIdOptions) {
        let pid = Pid::from_child(&self.0);
        rustix::process::kill_process(pid, signal).unwrap();
        rustix::process::waitid(
            WaitId::Pid(pid),
            options | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT,
        )
        .unwrap();
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        // Neither call does anything once the process has been reaped.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Blocks the calling thread until its process is killed.
pub fn wait_until_killed() -> ! {
    loop {
        thread::park();
    }
}

/// Runs `run_child` in a child that `fork` creates, with a copy of `state`. Returns the parent's
/// `state` after the child has exited, and panics if the child failed.
///
/// No other thread may be running, as is the case in the child of a [`ProcessTest`].
pub fn run_in_fork<T>(state: T, run_child: impl FnOnce(T)) -> T {
    // SAFETY: the child has a copy of this thread's memory, and never returns from this function.
    // A lock that another thread held would block it, but not corrupt it.
    let pid = unsafe { libc::fork() };
    assert!(pid >= 0, "fork failed: {}", std::io::Error::last_os_error());
    let Some(pid) = Pid::from_raw(pid) else {
        let result = catch_unwind(AssertUnwindSafe(|| {
            rustix::process::set_parent_process_death_signal(Some(Signal::KILL)).unwrap();
            run_child(state)
        }));
        // SAFETY: `_exit` has no precondition.
        unsafe { libc::_exit(result.is_err().into()) }
    };
    let (_, status) = rustix::process::waitpid(Some(pid), WaitOptions::empty())
        .unwrap()
        .unwrap();
    assert_eq!(status.exit_status(), Some(0), "the forked child failed");
    state
}
