//! The test's handle on a database process.

use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Stdio};

use pagestage::{BuildReport, RelationId, RelationKind};
use pagestage_cluster::{LocalCluster, Node};
use rustix::process::Signal;
use serde::de::DeserializeOwned;

use super::child::{Command, ENTRY_POINT, NODE_DIRECTORY_VARIABLE};
use super::{TIMEOUT, Version};

/// A child process that is attached to a compute node. Dropping it kills the process.
pub struct DatabaseProcess {
    child: Child,
    socket: BufReader<UnixStream>,
}

impl DatabaseProcess {
    pub fn spawn(cluster: &LocalCluster, node: Node) -> Self {
        let (socket, child_socket) = UnixStream::pair().unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        let child = std::process::Command::new(std::env::current_exe().unwrap())
            .args([ENTRY_POINT, "--exact", "--ignored", "--nocapture"])
            .envs(cluster.get_environment(node))
            .env(NODE_DIRECTORY_VARIABLE, cluster.get_node_directory(node))
            .stdin(OwnedFd::from(child_socket))
            .stdout(Stdio::null())
            .spawn()
            .unwrap();
        Self {
            child,
            socket: BufReader::new(socket),
        }
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    /// Starts `command` without waiting for its reply.
    pub fn send_command(&mut self, command: Command) {
        let line = format!("{}\n", serde_json::json!(command));
        self.socket.get_mut().write_all(line.as_bytes()).unwrap();
    }

    pub fn has_reply(&self) -> bool {
        !self.socket.buffer().is_empty()
            || rustix::io::ioctl_fionread(self.socket.get_ref()).unwrap() > 0
    }

    /// Waits for the next reply, and returns `None` if SIGKILL ended the process instead.
    #[track_caller]
    pub fn receive_unless_killed<T: DeserializeOwned>(&mut self) -> Option<pagestage::Result<T>> {
        let mut line = String::new();
        match self.socket.read_line(&mut line) {
            Ok(1..) => Some(serde_json::from_str(&line).unwrap()),
            Err(error) if error.kind() != ErrorKind::ConnectionReset => {
                panic!("no reply arrived: {error}")
            }
            _ => {
                let status = self.child.wait().unwrap();
                assert_eq!(
                    status.signal(),
                    Some(Signal::KILL.as_raw()),
                    "the process ended with {status}"
                );
                None
            }
        }
    }

    #[track_caller]
    pub fn receive_reply<T: DeserializeOwned>(&mut self) -> pagestage::Result<T> {
        self.receive_unless_killed()
            .expect("the process was killed")
    }

    #[track_caller]
    pub fn try_command<T: DeserializeOwned>(&mut self, command: Command) -> pagestage::Result<T> {
        self.send_command(command);
        self.receive_reply()
    }

    /// Runs a command that must succeed, and returns its reply.
    #[track_caller]
    pub fn run_query<T: DeserializeOwned>(&mut self, command: Command) -> T {
        self.try_command(command).unwrap()
    }

    /// Runs a command that must succeed and replies `()`.
    #[track_caller]
    pub fn run_command(&mut self, command: Command) {
        self.run_query(command)
    }

    #[track_caller]
    pub fn create_relation(
        &mut self,
        number: u64,
        kind: RelationKind,
        block_count: u32,
    ) -> RelationId {
        let [relation] = self.run_query(Command::Create(number..number + 1, kind, block_count));
        relation
    }

    /// Begins a build and stages `page_count` pages, leaving none in the pool.
    #[track_caller]
    pub fn stage_build(&mut self, number: u64, page_count: u32, version: Version) -> RelationId {
        let relation = self.run_query(Command::Begin(number));
        self.run_command(Command::Append(relation, page_count, version));
        self.run_command(Command::EvictAll);
        relation
    }

    #[track_caller]
    pub fn finish_build(&mut self, relation: RelationId) -> BuildReport {
        self.run_query(Command::Finish(relation))
    }

    /// Stages and commits a build.
    #[track_caller]
    pub fn build_relation(&mut self, number: u64, page_count: u32, version: Version) -> RelationId {
        let relation = self.stage_build(number, page_count, version);
        self.finish_build(relation).relation
    }
}

impl Drop for DatabaseProcess {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// Runs a command that must succeed in all `processes` at once.
#[track_caller]
pub fn run_in_parallel(processes: &mut [DatabaseProcess], command: Command) {
    for process in &mut *processes {
        process.send_command(command.clone());
    }
    for process in processes {
        assert_eq!(process.receive_reply(), Ok(()));
    }
}
