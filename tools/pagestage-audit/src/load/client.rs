//! The main loop of a client process.

use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{io, thread};

use anyhow::Result;
use pagestage::{Error, RelationKind};
use pagestage_client::StoreClient;
use pagestage_cluster::load_client_config;
use pagestage_compute::{Attachment, ComputeError};
use pagestage_proto::{Epoch, RelationNumber};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::process::{Signal, set_parent_process_death_signal};

use super::reader::{RandomReader, StoreReader};
use super::session::Session;
use super::{ClientTask, EXIT_NODE_STOPPED, FIRST_RELATION_NUMBER, Role};
use crate::history::{Blocks, Recorder};

const ATTACH_RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// Short, so that a reader tries other requests and replicas during an outage.
const READ_TIMEOUT: Duration = Duration::from_millis(250);

static IS_STOP_REQUESTED: AtomicBool = AtomicBool::new(false);

/// Runs one client until its standard input closes or its compute node stops.
pub fn run_client(task: &ClientTask) -> Result<ExitCode> {
    // A paused or blocked client does not see its standard input close.
    set_parent_process_death_signal(Some(Signal::KILL))?;
    thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        IS_STOP_REQUESTED.store(true, Ordering::Relaxed);
    });
    match run_role(task) {
        Err(error) if matches!(error.downcast_ref(), Some(Error::NodeStopped { .. })) => {
            Ok(EXIT_NODE_STOPPED.into())
        }
        result => result.map(|()| ExitCode::SUCCESS),
    }
}

fn run_role(task: &ClientTask) -> Result<()> {
    let config = &task.config;
    let name = format!("{}-{}", config.database, task.role);
    let recorder = Recorder::create(&config.history_directory, &name, config.sync_history)?;
    let mut client = StoreClient::new(&load_client_config(&config.cluster_directory)?)?;
    client.set_timeout(Some(READ_TIMEOUT));
    let mut store = StoreReader { client, recorder };
    let stream_index = u64::from(config.database.0) << 8 | task.client_index;
    let mut rng = StdRng::seed_from_u64(config.seed ^ stream_index << 48);
    if task.role == Role::Reader {
        let mut reader = RandomReader::default();
        return repeat_iteration(task, |_| reader.read_random_relation(&mut store, &mut rng));
    }

    let (node, epoch) = attach_to_node(task)?;
    store.recorder.epoch = epoch;
    let mut session = Session {
        node,
        store,
        rng,
        task,
    };
    match &task.role {
        // The history has the error of a child, and its parent continues without it.
        Role::Worker(blocks) => drop(session.run_worker(blocks)),
        Role::LateWriter(relation) => drop(session.run_late_writer(*relation)),
        Role::Caller(operation) => {
            while !IS_STOP_REQUESTED.load(Ordering::Relaxed) {
                thread::sleep(ATTACH_RETRY_INTERVAL);
            }
            session.run_operation(operation)?
        }
        role => repeat_iteration(task, |is_last| {
            session.node.storage().check_health()?;
            match role {
                Role::Builder => session.rebuild_index(is_last),
                Role::TableWriter => session.update_table(is_last),
                Role::LocalWriter => session.update_local_relation(is_last),
                Role::CacheReader => session.read_through_cache(),
                _ => session.evict_pages(),
            }
        })?,
    }
    Ok(())
}

/// Calls `run_iteration(is_last)` until it succeeds with `is_last` set, or the node stops.
fn repeat_iteration(
    task: &ClientTask,
    mut run_iteration: impl FnMut(bool) -> pagestage::Result<()>,
) -> Result<()> {
    let mut rng = StdRng::seed_from_u64(task.config.seed ^ task.client_index);
    loop {
        let is_last = IS_STOP_REQUESTED.load(Ordering::Relaxed);
        match run_iteration(is_last) {
            Ok(()) if is_last => return Ok(()),
            Err(error @ Error::NodeStopped { .. }) => return Err(error.into()),
            // The checker decides whether a recorded error was permitted.
            _ => thread::sleep(task.config.think_time.mul_f64(rng.random_range(0.0..2.0))),
        }
    }
}

fn attach_to_node(task: &ClientTask) -> Result<(Attachment, Epoch)> {
    let parent_build = match task.role {
        Role::Worker(Blocks { relation, .. }) | Role::LateWriter(relation) => Some(relation),
        _ => None,
    };
    let create_stop_error = || Error::NodeStopped {
        detail: "it has restarted since the build began".into(),
    };
    let node = loop {
        match pagestage_compute::attach(&task.config.node_directory) {
            Err(
                ComputeError::NotRunning { .. } | ComputeError::Storage(Error::NodeStopped { .. }),
            ) => {
                if parent_build.is_some() {
                    return Err(create_stop_error().into());
                }
                thread::sleep(ATTACH_RETRY_INTERVAL)
            }
            result => break result?,
        }
    };
    let storage = node.storage();
    let relation = match parent_build {
        Some(relation) => {
            let newest = storage.lookup_newest_relation(relation.number)?;
            newest
                .map(|found| found.relation)
                .filter(|found| *found == relation)
                .ok_or_else(create_stop_error)?
        }
        // A new generation reveals the node's epoch.
        None => {
            let number = RelationNumber(FIRST_RELATION_NUMBER - 1 - task.client_index);
            let relation = match storage.create(number, RelationKind::LocalOnly) {
                Err(Error::RelationExists(relation)) => relation,
                result => result?,
            };
            match storage.drop_relation(relation) {
                // The request of a killed predecessor may have dropped it.
                Ok(()) | Err(Error::RelationNotFound(_)) => relation,
                Err(error) => return Err(error.into()),
            }
        }
    };
    Ok((node, relation.generation.epoch()))
}
