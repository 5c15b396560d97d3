//! The builder, its workers and its late writer.

use std::io::{self, Read, Write};
use std::process::{Child, Stdio};
use std::time::Duration;

use pagestage::{Build, BuildOptions, Persistence, PublishMode, Result};
use pagestage_proto::{
    BuildId, BuildOutcome, Fork, PAGE_SIZE, ReadPoint, RelationId, RelationNumber, Visibility,
};
use rand::RngExt;

use super::reader::choose_range;
use super::session::{BATCH_PAGES, DIRECT_FORK, Session};
use super::{BUILDER_POINT, ClientTask, EXIT_NODE_STOPPED, LATE_WRITER_POINT, Role, WORKER_POINT};
use crate::history::{Blocks, Operation, Output};

const LATE_FORK_PAGES: u32 = 6;
const MAX_LATE_WRITE_COUNT: u32 = 400;
/// The time between late writes grows by this step, so that they also span a slow publish.
const LATE_WRITE_DELAY_STEP: Duration = Duration::from_micros(100);

/// A worker or late writer. Dropping it waits for its exit, which the end of the build causes.
struct ChildProcess(Child);

impl Drop for ChildProcess {
    fn drop(&mut self) {
        let code = self.0.wait().ok().and_then(|status| status.code());
        assert!(
            code.is_none_or(|code| code == 0 || code == i32::from(EXIT_NODE_STOPPED)),
            "a child process failed with exit code {code:?}"
        );
    }
}

fn report_readiness() {
    let _ = io::stdout().write_all(b"\n");
}

impl Session<'_> {
    /// Uses one of the client's indexes, and then rebuilds it. With `must_commit`, success means
    /// that a build has committed.
    pub fn rebuild_index(&mut self, must_commit: bool) -> Result<()> {
        let number = self.choose_owned_number();
        let replace = self.use_index(number)?;
        let page_count = self.rng.random_range(1..=self.task.config.max_build_pages);
        let is_provisional = !replace && self.rng.random();
        let options = BuildOptions {
            declared_bytes: u64::from(self.rng.random_range(0..=page_count)) * PAGE_SIZE as u64,
            replace,
            visibility: if is_provisional {
                Visibility::Provisional
            } else {
                Visibility::default()
            },
            publish_mode: Some(match self.rng.random_range(0..3) {
                0 => PublishMode::Fenced,
                1 => PublishMode::Streamed,
                _ => PublishMode::Overlapped,
            }),
        };
        // Declared before the build, so that an early return aborts the build before it waits.
        let mut children = Vec::new();
        let build = self.record_call(
            Operation::Begin(number, options),
            |pool| pool.storage().begin_build(number, options),
            |build| Output::Created(build.relation()),
        )?;
        let (database, relation) = (self.node.database(), build.relation());
        self.fill_index(relation, page_count, &mut children)?;
        if !must_commit && self.rng.random_ratio(1, 5) {
            self.record_action(Operation::Abort(relation), |pool| pool.abort_build(build))?;
            self.store.probe_build(database, relation)?;
            return self.store.get_build_outcome(database, relation).map(drop);
        }
        self.commit_build(build)
    }

    /// Exposes, modifies or drops the live generation. Returns whether one remains.
    fn use_index(&mut self, number: RelationNumber) -> Result<bool> {
        let Some(found) = self.lookup_relation(number)? else {
            return Ok(false);
        };
        let relation = found.relation;
        if self.rng.random_ratio(1, 6) {
            self.drop_relation(relation)?;
            return self.flush_relation(relation).map(|()| false);
        }
        if found.visibility == Visibility::Provisional {
            self.record_action(Operation::Expose(relation), |pool| {
                pool.storage().expose(relation)
            })?;
        }
        if self.rng.random() {
            self.modify_fork(relation, Fork::MAIN, found.fork_sizes[0].unwrap_or(0))?;
        }
        self.flush_relation(relation)?;
        // The last chance to detect a lost write before the replacement hides it.
        let _ = self
            .store
            .read_relation(self.node.database(), number, ReadPoint::Latest, None);
        Ok(true)
    }

    fn fill_index(
        &mut self,
        relation: RelationId,
        page_count: u32,
        children: &mut Vec<ChildProcess>,
    ) -> Result<()> {
        let worker_count = self
            .rng
            .random_range(0..=4u32)
            .saturating_sub(2)
            .min(page_count - 1);
        let part_pages = page_count / (worker_count + 1);
        for index in 0..worker_count {
            let blocks = Blocks::new(
                relation,
                Fork::MAIN,
                index * part_pages..(index + 1) * part_pages,
            );
            self.extend_fork(&blocks)?;
            children.push(self.spawn_child(Role::Worker(blocks)));
        }
        let blocks = Blocks::new(relation, Fork::MAIN, worker_count * part_pages..page_count);
        self.extend_fork(&blocks)?;
        pagestage_fault::hit(BUILDER_POINT);
        self.fill_blocks(&blocks)?;
        children.clear();
        // In overlapped mode, this lets some uploads precede the modifications below.
        std::thread::sleep(Duration::from_millis(self.rng.random_range(0..10)));
        self.modify_fork(relation, Fork::MAIN, page_count)?;
        if self.rng.random_ratio(1, 4) {
            // A build must be able to start its publish during a store outage.
            let _ = self.store.probe_build(self.node.database(), relation);
        }
        if self.rng.random() {
            let blocks = Blocks::new(relation, DIRECT_FORK, 0..LATE_FORK_PAGES);
            self.extend_fork(&blocks)?;
            self.write_pages_directly(&blocks)?;
            children.push(self.spawn_child(Role::LateWriter(relation)));
        }
        Ok(())
    }

    /// Writes most of `blocks`, and reads some back. The others stay zero.
    fn fill_blocks(&mut self, blocks: &Blocks) -> Result<()> {
        let batch_pages = BATCH_PAGES.max(blocks.range.len() as u32 / 16);
        for start in blocks.range.clone().step_by(batch_pages as usize) {
            let batch = Blocks::new(
                blocks.relation,
                blocks.fork,
                start..blocks.range.end.min(start + batch_pages),
            );
            if self.rng.random_ratio(9, 10) {
                self.write_pages(&batch)?;
            }
            if self.rng.random_ratio(1, 5) {
                self.read_pages(&batch)?;
            }
        }
        Ok(())
    }

    fn commit_build(&mut self, build: Build) -> Result<()> {
        let (database, relation) = (self.node.database(), build.relation());
        let result = self.record_call(
            Operation::Finish(relation),
            |pool| pool.finish_build(build),
            |report| {
                Output::Outcome(BuildOutcome::Committed {
                    commit_lsn: report.commit_lsn,
                    page_count: report.page_count,
                })
            },
        );
        let _ = self.store.get_build_outcome(database, relation);
        self.store
            .read_relation(
                database,
                relation.number,
                ReadPoint::At(result?.commit_lsn),
                None,
            )
            .map(drop)
    }

    /// Returns when the child has started its work or has exited.
    fn spawn_child(&mut self, role: Role) -> ChildProcess {
        let mut task = ClientTask {
            role,
            ..self.task.clone()
        };
        task.config.seed = self.rng.random();
        // Unlike the executable's path, this one stays valid if the file is replaced.
        let mut child = task
            .to_command("/proc/self/exe".as_ref())
            .and_then(|mut command| command.stdin(Stdio::null()).stdout(Stdio::piped()).spawn())
            .expect("cannot start a child process");
        let _ = child.stdout.take().expect("stdout is piped").read(&mut [0]);
        ChildProcess(child)
    }

    pub fn run_worker(&mut self, blocks: &Blocks) -> Result<()> {
        let relation = blocks.relation;
        let build = BuildId {
            database: self.node.database(),
            generation: relation.generation,
        };
        let worker = self.record_action(Operation::Join(relation), |pool| {
            pool.storage().join_build(build)
        })?;
        report_readiness();
        self.fill_blocks(blocks)?;
        pagestage_fault::hit(WORKER_POINT);
        self.record_action(Operation::Leave(relation), |_| worker.leave())
    }

    pub fn run_late_writer(&mut self, relation: RelationId) -> Result<()> {
        pagestage_fault::hit(LATE_WRITER_POINT);
        report_readiness();
        for write_count in 0..MAX_LATE_WRITE_COUNT {
            let range = choose_range(&mut self.rng, LATE_FORK_PAGES, 2);
            self.write_pages_directly(&Blocks::new(relation, DIRECT_FORK, range))?;
            // It stops at once, because later logged writes would hide a lost late write.
            if self.node.storage().get_persistence(relation)? == Persistence::Permanent {
                return self.flush_relation(relation);
            }
            self.node.storage().check_health()?;
            std::thread::sleep(LATE_WRITE_DELAY_STEP * write_count);
        }
        Ok(())
    }
}
