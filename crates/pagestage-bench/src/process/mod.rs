//! The tasks of child processes, and their entry point.

pub mod builder;
mod child;
mod churn;
pub mod micro_worker;
mod pattern;
mod query;
mod request;

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use pagestage_proto::BuildId;
use rustix::process::{Resource, Rlimit, Signal};
use serde::{Deserialize, Serialize};

pub use self::child::ChildProcess;
use self::child::{receive_from_parent, send_to_parent};
use crate::cores::{CoreGroup, restrict_thread};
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
    Micro(micro_worker::WorkerTask),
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
        Task::Micro(task) => micro_worker::run_worker(&task),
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
    // A worker inherits the cores of its builder.
    let node = match role {
        Role::Query { node, .. } | Role::Churn { node } => Some(node),
        Role::Builder { index_id, .. } => Some(model.plan.indexes[index_id].node),
        Role::Worker { .. } => None,
    };
    if let Some(node) = node {
        let group = CoreGroup::Compute(model.plan.nodes[node].database.0);
        restrict_thread(&model.plan.workload, group)?;
    }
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
