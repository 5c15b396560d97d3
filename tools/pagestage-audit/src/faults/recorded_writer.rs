//! Calls that a schedule makes on a compute node itself, and records like those of the load.

use anyhow::{Context, Result};
use pagestage::{Build, BuildOptions, BuildReport, PublishMode, RelationKind};
use pagestage_buffer::BufferPool;
use pagestage_compute::Attachment;
use pagestage_proto::{BuildOutcome, DatabaseId, Lsn, RelationId, RelationNumber};

use super::testbed::Testbed;
use crate::history::{Blocks, Operation, Output, Recorder};

/// The database whose commits [`Testbed::wait_for_commits`] counts.
pub(super) const FIRST_DATABASE: DatabaseId = DatabaseId(0);

/// An attachment to the writer of [`FIRST_DATABASE`]. No mutation and no fault point applies to the
/// code that runs in the calling process.
pub(super) struct RecordedWriter {
    pub attachment: Attachment,
    recorder: Recorder,
}

impl RecordedWriter {
    /// Waits until the writer's node has attached to the store.
    pub fn attach(testbed: &mut Testbed) -> Result<Self> {
        let (node, timeout) = (testbed.get_writer(FIRST_DATABASE).node, testbed.timeout);
        let mut attachment = None;
        testbed.run_until(timeout, |testbed| {
            attachment = (testbed.cluster.check_readiness(node).ok()).and_then(|_| {
                pagestage_compute::attach(testbed.cluster.get_node_directory(node)).ok()
            });
            attachment.is_some()
        })?;
        let attachment =
            attachment.with_context(|| format!("cannot attach to {node} in {timeout:?}"))?;
        let mut recorder = Recorder::create(&testbed.get_history_directory(), "schedule", false)?;
        recorder.epoch = testbed
            .create_blocking_client()?
            .get_epoch(FIRST_DATABASE)?;
        Ok(Self {
            attachment,
            recorder,
        })
    }

    fn record_call<T>(
        &self,
        operation: Operation,
        call: impl FnOnce(&BufferPool) -> pagestage::Result<T>,
        describe: impl FnOnce(&T) -> Output,
    ) -> pagestage::Result<T> {
        let call = || call(self.attachment.pool());
        (self.recorder).record_call(FIRST_DATABASE, operation, call, describe)
    }

    pub fn lookup_relation(&self, number: RelationNumber) -> pagestage::Result<()> {
        self.record_call(
            Operation::LookupLocal(number),
            |pool| pool.storage().lookup_relation(number),
            |found| Output::LocalRelation(*found),
        )
        .map(drop)
    }

    pub fn create_relation(&self, number: RelationNumber) -> pagestage::Result<RelationId> {
        let kind = RelationKind::Permanent;
        self.record_call(
            Operation::Create(number, kind),
            |pool| pool.storage().create(number, kind),
            |relation| Output::Created(*relation),
        )
    }

    pub fn extend_fork(&self, blocks: &Blocks) -> pagestage::Result<()> {
        self.record_call(
            Operation::Extend(blocks.clone()),
            |pool| (pool.storage()).zero_extend(blocks.relation, blocks.fork, blocks.range.end),
            |()| Output::Done,
        )
    }

    /// Returns an LSN at which the direct changes of `relation` are durable.
    pub fn flush_log(&self, relation: RelationId) -> pagestage::Result<Lsn> {
        self.record_call(
            Operation::Flush(relation),
            |pool| pool.storage().flush_log(),
            |lsn| Output::Durable(*lsn),
        )
    }

    pub fn begin_build(&self, number: RelationNumber) -> pagestage::Result<Build> {
        let options = BuildOptions {
            publish_mode: Some(PublishMode::Streamed),
            ..BuildOptions::default()
        };
        self.record_call(
            Operation::Begin(number, options),
            |pool| pool.storage().begin_build(number, options),
            |build| Output::Created(build.relation()),
        )
    }

    pub fn finish_build(&self, build: Build) -> pagestage::Result<BuildReport> {
        self.record_call(
            Operation::Finish(build.relation()),
            |pool| pool.finish_build(build),
            |report| {
                Output::Outcome(BuildOutcome::Committed {
                    commit_lsn: report.commit_lsn,
                    page_count: report.page_count,
                })
            },
        )
    }
}
