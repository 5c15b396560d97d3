//! A builder process, which builds one index in one cycle, and its worker processes.

use std::fs::File;
use std::path::PathBuf;

use anyhow::Result;
use pagestage::{Build, BuildOptions, BuildReport, Error, PublishMode, RelationKind};
use pagestage_buffer::BufferPool;
use pagestage_proto::{AbortReason, BuildId, Lsn, PAGE_SIZE, RelationId};
use rustix::fs::{Advice, fadvise};
use serde::{Deserialize, Serialize};

use super::pattern::{Assignment, PatternWriter};
use super::{ChildProcess, ModelAddress, Role, Task, receive_from_parent, send_to_parent};
use crate::clock::Timestamp;
use crate::model::{IndexGeneration, IndexStage, Model};
use crate::plan::{BuildPlan, IndexPlan};
use crate::resources::{list_files, read_process_usage};
use crate::workload::Mode;

/// Attempts of one build with `retry`: one may be cancelled, and one aborted by a fault.
const MAX_ATTEMPTS: u32 = 3;

/// A message from a builder to the coordinator.
#[derive(Debug, Serialize, Deserialize)]
pub enum BuilderEvent {
    /// The last page is written. The builder publishes when the coordinator replies.
    Written,
    /// The builder continues when the coordinator replies.
    Ended(Attempt),
}

/// One attempt to build an index.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Attempt {
    pub relation: RelationId,
    pub started: Timestamp,
    pub written: Timestamp,
    pub publish_started: Timestamp,
    pub outcome: Result<Commit, AbortReason>,
    pub private_memory_bytes: u64,
}

/// The result of a successful publish.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Commit {
    pub lsn: Lsn,
    /// `None` in logged mode.
    pub report: Option<BuildReport>,
}

struct Builder<'a> {
    model: &'a Model,
    address: &'a ModelAddress,
    pool: &'a BufferPool,
    staging_directories: Vec<PathBuf>,
    index: &'a IndexPlan,
    cycle: u32,
    plan: BuildPlan,
    /// The generation that an earlier cycle committed.
    previous: Option<&'a IndexGeneration>,
}

/// Builds the index, and reports each attempt to the parent.
pub fn run_builder(
    model: &Model,
    address: &ModelAddress,
    index_id: usize,
    cycle: u32,
) -> Result<()> {
    let index = &model.plan.indexes[index_id];
    let attachment = model.plan.nodes[index.node].attach()?;
    let builder = Builder {
        model,
        address,
        pool: attachment.pool(),
        staging_directories: attachment
            .config()
            .to_node_config()
            .get_staging_directories(),
        index,
        cycle,
        plan: model.plan.plan_build(index, cycle),
        previous: model.indexes[index_id].find_generation(IndexStage::Live),
    };
    let mut cancel_at_block = builder.plan.cancel_at_block;
    for _ in 0..MAX_ATTEMPTS {
        let attempt = builder.run_attempt(cancel_at_block.take())?;
        let is_committed = attempt.outcome.is_ok();
        send_event(&BuilderEvent::Ended(attempt))?;
        if is_committed || !index.spec.retry {
            break;
        }
    }
    Ok(())
}

/// Sends `event` and waits for the coordinator's reply.
fn send_event(event: &BuilderEvent) -> Result<()> {
    send_to_parent(event)?;
    receive_from_parent()
}

impl Builder<'_> {
    fn run_attempt(&self, cancel_at_block: Option<u32>) -> Result<Attempt> {
        let generation = self.model.indexes[self.index.id]
            .find_generation(IndexStage::Unused)
            .expect("at most one generation is live");
        generation.clear();

        let started = Timestamp::now();
        let (relation, build) = self.create_relation()?;
        generation.start_build(relation, self.plan.page_count);
        self.write_pages(build.as_ref().map(Build::id), cancel_at_block)?;
        let written = Timestamp::now();

        if self.index.spec.drop_page_cache {
            self.drop_page_cache(relation)?;
        }
        if cancel_at_block.is_none() {
            send_event(&BuilderEvent::Written)?;
        }
        let publish_started = Timestamp::now();
        let outcome = match (cancel_at_block, build) {
            (None, build) => self.publish_relation(relation, build)?,
            (Some(_), Some(build)) => self
                .pool
                .abort_build(build)
                .map(|()| Err(AbortReason::Requested))?,
            (Some(_), None) => self
                .drop_durably(relation)
                .map(|_| Err(AbortReason::Requested))?,
        };
        match outcome {
            Ok(commit) => generation.record_commit(commit.lsn),
            Err(_) => generation.set_stage(IndexStage::Unused),
        }
        if let Some(previous) = self.previous {
            previous.set_stage(if outcome.is_ok() {
                IndexStage::Unused
            } else {
                IndexStage::Live
            });
        }
        let private_memory_bytes = read_process_usage([std::process::id()]).private_memory_bytes;
        Ok(Attempt {
            relation,
            started,
            written,
            publish_started,
            outcome,
            private_memory_bytes,
        })
    }

    fn drop_page_cache(&self, relation: RelationId) -> Result<()> {
        let prefix = format!("{}-{}-", relation.number, relation.generation);
        for (path, _) in self
            .staging_directories
            .iter()
            .flat_map(|directory| list_files(directory))
        {
            if path
                .file_name()
                .is_some_and(|name| name.to_string_lossy().starts_with(&prefix))
            {
                let file = File::open(path)?;
                // The kernel evicts only clean pages.
                file.sync_data()?;
                fadvise(&file, 0, None, Advice::DontNeed)?;
            }
        }
        Ok(())
    }

    fn get_replaced_generation(&self) -> Option<&IndexGeneration> {
        self.previous.filter(|_| self.index.spec.replace)
    }

    /// Begins a build, or in logged mode creates a permanent relation.
    fn create_relation(&self) -> Result<(RelationId, Option<Build>)> {
        let storage = self.pool.storage();
        let publish_mode = match self.model.plan.workload.mode {
            Some(Mode::Logged) => {
                return Ok((
                    storage.create(self.plan.number, RelationKind::Permanent)?,
                    None,
                ));
            }
            Some(Mode::Fenced) => Some(PublishMode::Fenced),
            Some(Mode::Streamed) => Some(PublishMode::Streamed),
            Some(Mode::Overlapped) => Some(PublishMode::Overlapped),
            None => None,
        };
        let options = BuildOptions {
            declared_bytes: u64::from(self.plan.page_count) * PAGE_SIZE as u64,
            replace: self.get_replaced_generation().is_some(),
            publish_mode,
            ..BuildOptions::default()
        };
        let build = storage.begin_build(self.plan.number, options)?;
        Ok((build.relation(), Some(build)))
    }

    fn write_pages(&self, build: Option<BuildId>, cancel_at_block: Option<u32>) -> Result<()> {
        let assignment = Assignment {
            index_id: self.index.id,
            cycle: self.cycle,
            process_index: 0,
            cancel_at_block,
        };
        let spawn_worker = |process_index| {
            let role = Role::Worker {
                assignment: Assignment {
                    process_index,
                    ..assignment
                },
                build,
            };
            ChildProcess::spawn(
                format!("build worker {process_index}"),
                &Task::Workload(self.address.clone(), role),
            )
        };
        let mut workers = (1..=self.index.spec.workers)
            .map(spawn_worker)
            .collect::<Result<Vec<_>>>()?;
        PatternWriter::new(self.model, self.pool, assignment).write_phases(|| {
            workers
                .iter_mut()
                .try_for_each(ChildProcess::check_not_failed)
        })?;
        workers
            .iter_mut()
            .try_for_each(ChildProcess::wait_for_success)
    }

    fn publish_relation(
        &self,
        relation: RelationId,
        build: Option<Build>,
    ) -> Result<Result<Commit, AbortReason>> {
        let replaced = self
            .get_replaced_generation()
            .inspect(|replaced| replaced.set_stage(IndexStage::Retiring));
        let Some(build) = build else {
            self.pool.flush_relation(relation)?;
            let lsn = match replaced {
                Some(replaced) => self.drop_durably(replaced.get_relation(self.model).id)?,
                None => self.pool.storage().flush_log()?,
            };
            return Ok(Ok(Commit { lsn, report: None }));
        };
        match self.pool.finish_build(build) {
            Ok(report) => Ok(Ok(Commit {
                lsn: report.commit_lsn,
                report: Some(report),
            })),
            Err(Error::BuildAborted { reason, .. }) => Ok(Err(reason)),
            Err(error) => Err(error.into()),
        }
    }

    fn drop_durably(&self, relation: RelationId) -> pagestage::Result<Lsn> {
        self.pool.storage().drop_relation(relation)?;
        self.pool.storage().flush_log()
    }
}

/// Joins `build`, if the mode has one, and writes this worker's part of it.
pub fn run_worker(model: &Model, assignment: Assignment, build: Option<BuildId>) -> Result<()> {
    let node = model.plan.indexes[assignment.index_id].node;
    let attachment = model.plan.nodes[node].attach()?;
    let worker = build
        .map(|build| attachment.storage().join_build(build))
        .transpose()?;
    // The builder watches the workers, and its exit kills them.
    PatternWriter::new(model, attachment.pool(), assignment).write_phases(|| Ok(()))?;
    Ok(worker.map_or(Ok(()), |worker| worker.leave())?)
}
