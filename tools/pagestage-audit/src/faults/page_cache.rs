//! Faults of the local page cache, and the schedules that expose its deliberate bugs.
//!
//! No fault here is recorded in the history, because none permits an error (L1).

use std::fs::{self, File};

use anyhow::{Context, Result, ensure};
use pagestage_cluster::Node;
use pagestage_fault::{Action, Mutation, Rule};
use pagestage_proto::{DatabaseId, Fork, RelationNumber};
use rand::RngExt;
use rustix::io::Errno;

use super::catalog::{Fault, FaultKind};
use super::recorded_writer::RecordedWriter;
use super::testbed::Testbed;
use crate::files::list_files;
use crate::history::{Blocks, Operation};

const FILL_FETCHED_POINT: &str = "manager.page_cache.fill_fetched";

/// The steps of a fill and of a write through the cache.
const UPDATE_POINTS: [&str; 7] = [
    "manager.page_cache.write_invalidated",
    "manager.page_cache.write_logged",
    FILL_FETCHED_POINT,
    "manager.page_cache.entry_claimed",
    "manager.page_cache.ticket_stored",
    "manager.page_cache.fill_checked",
    "manager.page_cache.file_written",
];
const IO_POINTS: [&str; 4] = [
    "manager.page_cache.open",
    "manager.page_cache.read",
    "manager.page_cache.write",
    "manager.page_cache.adopt",
];

impl Testbed {
    pub(super) fn inject_cache_fault(
        &mut self,
        kind: FaultKind,
        node: Node,
    ) -> Result<Option<Fault>> {
        let directory = self.cluster.get_page_cache_directory(node.get_index());
        match kind {
            FaultKind::KillCacheUser | FaultKind::PauseCacheUser => {
                let action = match kind {
                    FaultKind::KillCacheUser => Action::Kill,
                    _ => Action::Pause,
                };
                let point = self.choose_item(&UPDATE_POINTS);
                self.stop_at_point(node, point, Rule::once(action))
            }
            FaultKind::CacheIoError => {
                let point = self.choose_item(&IO_POINTS);
                let errno = self.choose_item(&[Errno::IO, Errno::NOSPC]);
                let rule = Rule::always(Action::Error(errno.raw_os_error()));
                Ok(self.arm_point(node, point, rule)?.map(Fault::with_guard))
            }
            FaultKind::CacheBitFlip => Ok(self.flip_bits(directory)?.map(|_| Fault::default())),
            _ => {
                let paths = list_files(std::slice::from_ref(&directory))?;
                // The node deletes files too, so any of these calls may find none.
                for path in &paths {
                    let _ = match self.rng.random_range(0..3) {
                        0 => fs::remove_file(path),
                        1 => File::options()
                            .write(true)
                            .truncate(true)
                            .open(path)
                            .map(drop),
                        _ => fs::rename(path, &paths[self.rng.random_range(0..paths.len())]),
                    };
                }
                if self.rng.random_ratio(1, 4) {
                    let _ = fs::remove_dir_all(&directory);
                }
                Ok((!paths.is_empty()).then(Fault::default))
            }
        }
    }

    /// Adds what the caches of the writers have done since their last start to the report.
    pub(super) fn count_cache_activity(&mut self) {
        for writer in &self.writers {
            let directory = self.cluster.get_node_directory(writer.node);
            let Ok(attachment) = pagestage_compute::attach(directory) else {
                continue;
            };
            let statistics = attachment.storage().get_statistics();
            for (name, count) in [
                ("page_cache_hits", statistics.page_cache_hits),
                ("page_cache_misses", statistics.page_cache_misses),
                (
                    "page_cache_adopted_pages",
                    statistics.page_cache_adopted_pages,
                ),
                ("page_cache_evictions", statistics.page_cache_evictions),
                ("page_cache_errors", statistics.page_cache_errors),
            ] {
                self.report.check.add_count(name, count as usize);
            }
        }
    }

    /// Runs `operation` in a new client. If it reaches `point`, runs `interleave` meanwhile.
    pub(super) fn run_call(
        &mut self,
        operation: Operation,
        point: Option<&str>,
        interleave: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let (node, timeout) = (self.get_writer(DatabaseId(0)).node, self.timeout);
        let mut caller = (self.get_writer(DatabaseId(0)).load).spawn_caller(operation)?;
        let rule = Rule::once(Action::Pause).with_pid(caller.id());
        let armed = point.map(|point| self.arm_point(node, point, rule));
        let armed = armed.transpose()?.flatten();
        caller.stdin = None;
        if let Some(armed) = armed {
            let has_arrived = self.run_until(timeout, |_| armed.count_hits() > 0)?;
            ensure!(has_arrived, "{point:?} was not reached in {timeout:?}");
            interleave(self)?;
        }
        let has_exited = self.run_until(timeout, |_| matches!(caller.try_wait(), Ok(Some(_))))?;
        ensure!(has_exited, "a call did not return in {timeout:?}");
        let status = caller.wait().context("cannot wait for a client")?;
        ensure!(status.success(), "a call failed with {status}");
        Ok(())
    }

    /// Runs `operation` in a new client, to which a mutation applies.
    pub(super) fn run_operation(&mut self, operation: &Operation) -> Result<()> {
        self.run_call(operation.clone(), None, |_| Ok(()))
    }

    /// Makes the cache hold an outdated page of the new relation `number`, if `mutation` is active, and
    /// reads that page.
    pub(super) fn read_outdated_page(
        &mut self,
        mutation: Mutation,
        number: RelationNumber,
    ) -> Result<()> {
        let relation = RecordedWriter::attach(self)?.create_relation(number)?;
        let blocks = Blocks::new(relation, Fork::MAIN, 0..1);
        let (extend, write, read) = (
            Operation::Extend(blocks.clone()),
            Operation::WriteDirect(blocks.clone(), 0),
            Operation::ReadDirect(blocks.clone()),
        );
        self.run_operation(&extend)?;
        match mutation {
            Mutation::SkipWriteInvalidation => {
                self.run_operation(&read)?;
                self.run_operation(&write)?;
            }
            Mutation::SkipTruncateInvalidation => {
                self.run_operation(&write)?;
                self.run_operation(&Operation::Truncate(blocks))?;
                self.run_operation(&extend)?;
            }
            _ => self.run_call(read.clone(), Some(FILL_FETCHED_POINT), |testbed| {
                testbed.run_operation(&write)
            })?,
        }
        self.run_operation(&read)
    }
}
