//! The child processes of a run, and the JSON lines that they exchange with their parent.

pub mod builder;
mod churn;
mod pattern;
mod query;
mod request;

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use pagestage_proto::BuildId;
use rustix::process::{Resource, Rlimit, Signal};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::micro;
use crate::model::Model;
use crate::plan::{NodePlan, Plan};
use crate::workload::Workload;

/// What a child needs to open the [`Model`] of its run.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ModelAddress {
    pub document: toml::Table,
    pub nodes: Vec<NodePlan>,
    pub memory_path: PathBuf,
}

/// The first message to a child.
#[derive(Debug, Serialize, Deserialize)]
pub enum Task {
    Workload(ModelAddress, Role),
    Micro(micro::WorkerTask),
}

/// The function of a child in a workload.
#[derive(Debug, Serialize, Deserialize)]
pub enum Role {
    Query {
        node: usize,
        process_index: u32,
        sample_path: PathBuf,
    },
    Churn {
        node: usize,
    },
    Builder {
        index_id: usize,
        cycle: u32,
    },
    /// `build` is `None` in logged mode.
    Worker {
        assignment: pattern::Assignment,
        build: Option<BuildId>,
    },
}

/// Returns the path by which the user's other processes can open `file` while this one runs.
pub fn get_descriptor_path(file: &File) -> PathBuf {
    format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd()).into()
}

fn write_message(mut output: impl Write, message: &impl Serialize) -> Result<()> {
    let line = serde_json::to_string(message)? + "\n";
    output.write_all(line.as_bytes())?;
    Ok(output.flush()?)
}

fn read_message<T: DeserializeOwned>(input: impl BufRead) -> Result<Option<T>> {
    let line = input.lines().next().transpose()?;
    Ok(line.as_deref().map(serde_json::from_str).transpose()?)
}

pub fn send_to_parent(message: &impl Serialize) -> Result<()> {
    write_message(io::stdout(), message)
}

pub fn receive_from_parent<T: DeserializeOwned>() -> Result<T> {
    read_message(io::stdin().lock())?.context("the parent process closed standard input")
}

/// A running child. It is killed when this value is dropped or the spawning thread ends.
pub struct ChildProcess {
    name: String,
    child: Child,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
}

impl ChildProcess {
    /// Runs `task` in a new process of the current executable. `name` is for error messages.
    pub fn spawn(name: String, task: &Task) -> Result<Self> {
        let mut child = Command::new(std::env::current_exe()?)
            .args(["bench", "child"])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .with_context(|| format!("cannot start {name}"))?;
        let input = child.stdin.take().expect("stdin is piped");
        let output = BufReader::new(child.stdout.take().expect("stdout is piped"));
        let mut process = Self {
            name,
            child,
            input,
            output,
        };
        process.send(task)?;
        Ok(process)
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    pub fn send(&mut self, message: &impl Serialize) -> Result<()> {
        write_message(&mut self.input, message)
            .with_context(|| format!("cannot write to {}", self.name))
    }

    /// Returns the next message, or `None` once the child has exited successfully.
    pub fn receive<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        let message = read_message(&mut self.output)?;
        if message.is_none() {
            self.wait_for_success()?;
        }
        Ok(message)
    }

    pub fn wait_for_success(&mut self) -> Result<()> {
        self.child.wait()?;
        self.check_not_failed()
    }

    pub fn check_not_failed(&mut self) -> Result<()> {
        match self.child.try_wait()? {
            Some(status) if !status.success() => bail!("{} ended with {status}", self.name),
            _ => Ok(()),
        }
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        // Both calls do nothing for a child that has been reaped.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// The entry point of a child: runs the task on standard input.
pub fn run_child() -> Result<()> {
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    let task = receive_from_parent()?;
    // A parent that died before the death signal was set has closed its end of the pipe.
    let mut input = [rustix::event::PollFd::from_borrowed_fd(
        rustix::stdio::stdin(),
        rustix::event::PollFlags::HUP,
    )];
    ensure!(
        rustix::event::poll(&mut input, Some(&Default::default()))? == 0,
        "the parent process has exited"
    );
    match task {
        Task::Workload(address, role) => run_role(&address, role),
        Task::Micro(task) => micro::run_worker(&task),
    }
}

fn run_role(address: &ModelAddress, role: Role) -> Result<()> {
    let workload = Workload::from_document(address.document.clone())?;
    if let limit @ Some(_) = workload.topology.descriptor_limit {
        rustix::process::setrlimit(
            Resource::Nofile,
            Rlimit {
                current: limit,
                maximum: limit,
            },
        )
        .context("cannot apply topology.descriptor_limit")?;
    }
    let memory = File::options()
        .read(true)
        .write(true)
        .open(&address.memory_path)?;
    let model = Model::open(Plan::new(workload, address.nodes.clone()), &memory)?;
    drop(memory);
    match role {
        Role::Query {
            node,
            process_index,
            sample_path,
        } => query::run_queries(&model, node, process_index, &sample_path),
        Role::Churn { node } => churn::run_churn(&model, node),
        Role::Builder { index_id, cycle } => builder::run_builder(&model, address, index_id, cycle),
        Role::Worker { assignment, build } => builder::run_worker(&model, assignment, build),
    }
}
