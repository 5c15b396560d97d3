//! The recording load: client processes on one compute node, and their supervisor.
//!
//! Each relation number has one owner at a time, and each page one writer, so the history alone
//! gives the order of the writes.

mod builder;
mod client;
pub mod reader;
mod session;

use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use pagestage_proto::{DatabaseId, RelationId, RelationNumber};
use serde::{Deserialize, Serialize};

pub use self::client::run_client;
use crate::history::{Blocks, Operation};

/// Fault point in a worker that has joined a build.
pub const WORKER_POINT: &str = "load.worker.joined";

/// Fault point in a builder that has extended its relation and not yet filled it.
pub const BUILDER_POINT: &str = "load.builder.extended";
/// Fault point before a late writer's first write. Its builder waits meanwhile.
pub const LATE_WRITER_POINT: &str = "load.late_writer.started";

/// Exit code of a client whose compute node has stopped.
const EXIT_NODE_STOPPED: u8 = 75;

const FIRST_RELATION_NUMBER: u64 = 9_000_000_000;
const RELATIONS_PER_CLIENT: u64 = 3;

/// The long-running clients of a node. The first [`OWNER_COUNT`] own relations.
const ROLES: [Role; 7] = [
    Role::Builder,
    Role::Builder,
    Role::TableWriter,
    Role::LocalWriter,
    Role::Evictor,
    Role::Reader,
    Role::CacheReader,
];
const OWNER_COUNT: u64 = 4;

/// Returns the relation numbers that the load writes.
pub fn list_relation_numbers() -> Vec<RelationNumber> {
    (0..OWNER_COUNT).flat_map(list_owned_numbers).collect()
}

fn list_owned_numbers(client_index: u64) -> Vec<RelationNumber> {
    let first_number = FIRST_RELATION_NUMBER + client_index * RELATIONS_PER_CLIENT;
    (first_number..first_number + RELATIONS_PER_CLIENT)
        .map(RelationNumber)
        .collect()
}

/// What a client process does.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub enum Role {
    /// Builds, replaces, aborts, modifies and drops indexes.
    Builder,
    /// Creates, modifies and drops logged relations.
    TableWriter,
    /// Does the same with local-only relations.
    LocalWriter,
    /// Evicts other processes' pages, and reads other databases through the pool.
    Evictor,
    /// Reads every database from the store.
    Reader,
    /// Reads other processes' relations past the pool, so that its fills race with their changes.
    CacheReader,
    /// Makes one call on a permanent relation when its standard input closes.
    Caller(Operation),
    /// Fills these blocks of its parent's build.
    Worker(Blocks),
    /// Rewrites one fork of its parent's build for as long as the build runs.
    LateWriter(RelationId),
}

/// Settings of the load on one compute node.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LoadConfig {
    pub cluster_directory: PathBuf,
    pub node_directory: PathBuf,
    pub history_directory: PathBuf,
    pub database: DatabaseId,
    pub seed: u64,
    pub max_build_pages: u32,
    /// Mean time between two iterations of a client.
    pub think_time: Duration,
    /// Whether the history must survive a power loss of this machine.
    pub sync_history: bool,
}

/// The argument of a client process.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ClientTask {
    config: LoadConfig,
    role: Role,
    client_index: u64,
}

impl ClientTask {
    fn to_command(&self, executable: &Path) -> io::Result<Command> {
        let mut command = Command::new(executable);
        command.args(["fault", "client", &serde_json::to_string(self)?]);
        Ok(command)
    }
}

struct Client {
    task: ClientTask,
    process: Option<Child>,
}

/// Keeps the clients of one compute node running. Dropping it kills them.
pub struct Load {
    executable: PathBuf,
    environment: Vec<(OsString, OsString)>,
    /// Receives the clients' standard error instead of this process's.
    log: Option<File>,
    /// Those that have not completed their last iteration.
    clients: Vec<Client>,
    is_stopping: bool,
}

impl Load {
    /// Starts nothing before the first [`Self::restart_clients`].
    pub fn new(
        executable: &Path,
        config: &LoadConfig,
        environment: Vec<(OsString, OsString)>,
        log: Option<File>,
    ) -> Self {
        let create_client = |(client_index, role)| Client {
            task: ClientTask {
                config: config.clone(),
                role,
                client_index,
            },
            process: None,
        };
        Self {
            executable: executable.to_owned(),
            environment,
            log,
            clients: (0..).zip(ROLES).map(create_client).collect(),
            is_stopping: false,
        }
    }

    /// Starts each client that was killed or has lost its node. Fails if one has crashed. A client
    /// dies with the calling thread.
    pub fn restart_clients(&mut self) -> Result<()> {
        for index in (0..self.clients.len()).rev() {
            let client = &mut self.clients[index];
            if let Some(process) = &mut client.process {
                let Some(status) = process.try_wait()? else {
                    continue;
                };
                client.process = None;
                if status.success() {
                    self.clients.remove(index);
                    continue;
                }
                let is_killed = status.signal() == Some(rustix::process::Signal::KILL.as_raw());
                if !is_killed && status.code() != Some(EXIT_NODE_STOPPED.into()) {
                    bail!(
                        "the {} of database {} failed with {status}",
                        client.task.role,
                        client.task.config.database
                    );
                }
            }
            client.task.config.seed = client.task.config.seed.wrapping_add(1 << 32);
            let mut command = client.task.to_command(&self.executable)?;
            command
                .envs(self.environment.iter().cloned())
                .stdout(Stdio::null());
            command.stdin(if self.is_stopping {
                Stdio::null()
            } else {
                Stdio::piped()
            });
            // The kernel sends SIGHUP to a group with a paused member when its shell exits.
            command.process_group(0);
            if let Some(log) = &self.log {
                command.stderr(log.try_clone()?);
            }
            client.process = Some(command.spawn().context("cannot start a client process")?);
        }
        Ok(())
    }

    /// Starts a [`Role::Caller`].
    pub fn spawn_caller(&self, operation: Operation) -> Result<Child> {
        let client = self.clients.last().context("the load has stopped")?;
        let task = ClientTask {
            role: Role::Caller(operation),
            client_index: ROLES.len() as u64,
            ..client.task.clone()
        };
        let mut command = task.to_command(&self.executable)?;
        command.envs(self.environment.iter().cloned());
        let spawned = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn();
        spawned.context("cannot start a client process")
    }

    /// Tells each client to exit after one more successful iteration, which shows that the cluster
    /// makes progress.
    pub fn request_stop(&mut self) {
        self.is_stopping = true;
        for process in self
            .clients
            .iter_mut()
            .filter_map(|client| client.process.as_mut())
        {
            process.stdin = None;
        }
    }

    /// Describes the clients that have not exited since [`Self::request_stop`].
    pub fn list_unfinished_clients(&self) -> Vec<String> {
        let describe = |Client { task, .. }: &Client| {
            format!("the {} of database {}", task.role, task.config.database)
        };
        self.clients.iter().map(describe).collect()
    }

    /// Returns the pids of the running clients, or of those with `role`.
    pub fn list_pids(&self, role: Option<Role>) -> Vec<u32> {
        let clients = self
            .clients
            .iter()
            .filter(|client| role.as_ref().is_none_or(|role| *role == client.task.role));
        clients
            .filter_map(|client| client.process.as_ref().map(Child::id))
            .collect()
    }

    /// Kills all clients. The next [`Self::restart_clients`] starts them again.
    pub fn kill_clients(&mut self) {
        for mut process in self
            .clients
            .iter_mut()
            .filter_map(|client| client.process.take())
        {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.kill_clients();
    }
}
