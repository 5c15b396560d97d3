//! What follows the end of a relation or build: draining its fence, and paced deletion (S7).

use std::collections::VecDeque;
use std::fs::{self, OpenOptions};
use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use pagestage_client::rate_control::{CONGESTION_POLL_INTERVAL, STEP_URGENCY};
use pagestage_fault::{hit, is_triggered};
use pagestage_proto::{AbortReason, Record, RelationId};

use super::Core;
use crate::Result;
use crate::catalog::CatalogIndex;
use crate::fence::ExclusiveAttempts;
use crate::staging::segment::Run;

/// Bytes that one truncation frees.
const DELETION_STEP_BYTES: u64 = 2 << 20;

/// Longest wait of one step for the adaptive rate. Queries create local-only relations unpaced, so
/// their deletion must not fall behind. A build's step also waits in [`take_next_deletion`].
const MAX_DELETION_DELAY: Duration = Duration::from_millis(10);

/// Only a backstop: a new deletion and the node's stop both end the wait.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// A step that must not block its caller. If it cannot run yet, the recovery thread retries it.
#[derive(Debug, Clone, Copy)]
pub(super) enum CleanupStep {
    LogAbort {
        relation: RelationId,
        reason: AbortReason,
    },
    DeleteFiles {
        relation: RelationId,
        index: CatalogIndex,
    },
    FreeEntry(CatalogIndex),
}

impl Core {
    /// The caller does not hold the registry lock.
    pub(super) fn run_or_defer(&self, steps: impl IntoIterator<Item = CleanupStep>) {
        for step in steps {
            if !self.try_run_step(step) {
                self.registry.lock().deferred_steps.push(step);
            }
        }
    }

    pub(super) fn retry_deferred_steps(&self) {
        let steps = std::mem::take(&mut self.registry.lock().deferred_steps);
        self.run_or_defer(steps);
    }

    fn try_run_step(&self, step: CleanupStep) -> bool {
        // A process that rechecked the state before it changed may still use the files and the entry.
        let drain_fence = |index| {
            ExclusiveAttempts::new(&self.node, &self.process, index)
                .try_acquire()
                .is_ok()
        };
        match step {
            CleanupStep::LogAbort { relation, reason } => {
                hit("manager.abort.marked");
                let record = Record::AbortBuild { relation, reason };
                if self
                    .node
                    .log
                    .reserve_for_removal(&self.process, Duration::ZERO)
                    .map(|mut reservation| reservation.append(&record))
                    .is_err()
                {
                    return false;
                }
                tracing::info!(build = %self.node.get_build_id(relation), %reason, "build aborted");
            }
            CleanupStep::DeleteFiles { relation, index } if drain_fence(index) => {
                self.registry
                    .lock()
                    .space
                    .queue_deletion(&self.node, relation);
                self.registry_changed.notify_all();
            }
            CleanupStep::FreeEntry(index) if drain_fence(index) => {
                self.registry.lock().free_entry(&self.node, index)
            }
            _ => return false,
        }
        true
    }
}

struct Deletion {
    relation: RelationId,
    is_build: bool,
    remaining_segments: VecDeque<Run>,
    tree_nodes: Vec<u32>,
}

/// Deletes relations in turns, so that a small one does not wait for a large one.
pub(super) fn delete_segments(core: &Core) -> Result<()> {
    let node = &core.node;
    let mut deletions = VecDeque::new();
    while let Some(mut deletion) = take_next_deletion(core, &mut deletions) {
        let Some(segment) = deletion.remaining_segments.front() else {
            complete_deletion(core, deletion);
            continue;
        };
        hit("manager.delete.before_truncate");
        let path = node.segments.get_path(deletion.relation, segment);
        // An unlink alone would free nothing while an idle process holds a handle, and everything
        // at once when that process closes it.
        if shrink_segment(core, &path, 0) {
            unlink_segment(&path);
            deletion.remaining_segments.pop_front();
        }
        deletions.push_back(deletion);
    }
    Ok(())
}

/// Waits for work, and returns `None` once the node has stopped.
fn take_next_deletion(core: &Core, deletions: &mut VecDeque<Deletion>) -> Option<Deletion> {
    let mut registry = core.registry.lock();
    while !core.node.is_stopped() {
        while let Some((files, tree_nodes)) = registry.space.take_deletion() {
            let remaining_segments = files.list_runs(&core.node, usize::MAX).collect();
            deletions.push_back(Deletion {
                relation: files.relation,
                is_build: files.is_build,
                remaining_segments,
                tree_nodes,
            });
        }
        // The space of a build is not needed until a request lacks it.
        let delay = (!deletions.is_empty() && registry.space_waiter_count == 0)
            .then(|| get_pacing_delay(core))
            .flatten();
        if let Some(index) = find_next_deletion(deletions, delay.is_some()) {
            return deletions.remove(index);
        }
        (core.registry_changed).wait_for(&mut registry, delay.unwrap_or(IDLE_TIMEOUT));
    }
    None
}

/// Returns how long the deletion of builds should yield to queries.
fn get_pacing_delay(core: &Core) -> Option<Duration> {
    let is_congested =
        core.node.pacing.is_congested(STEP_URGENCY) || is_triggered("manager.delete.congested");
    (core.deletion_limiter.try_admit(0).err()).or(is_congested.then_some(CONGESTION_POLL_INTERVAL))
}

fn find_next_deletion(deletions: &VecDeque<Deletion>, defers_builds: bool) -> Option<usize> {
    deletions.iter().position(|deletion| {
        !(defers_builds && deletion.is_build) || deletion.remaining_segments.is_empty()
    })
}

/// Frees one paced step at the end of the file. Returns whether no further step is possible: the
/// file has reached `target_size`, or it cannot be truncated.
pub(super) fn shrink_segment(core: &Core, path: &Path, target_size: u64) -> bool {
    let node = &core.node;
    let start_time = Instant::now();
    let truncate_file = || {
        let file = OpenOptions::new().write(true).open(path)?;
        let size = file.metadata()?.len();
        let freed_bytes = size.saturating_sub(target_size).min(DELETION_STEP_BYTES);
        file.set_len(size - freed_bytes)?;
        io::Result::Ok((size - freed_bytes, freed_bytes))
    };
    let (new_size, freed_bytes) = truncate_file().unwrap_or_default();
    // The last step does not wait, or small relations could be dropped faster than they are deleted.
    while new_size > target_size
        && let Err(delay) = core.deletion_limiter.try_admit(freed_bytes)
        && start_time.elapsed() < MAX_DELETION_DELAY
        && !node.wait_for_stop(delay)
    {}
    let step_seconds = freed_bytes as f64 / node.config.staging.deletion_rate.0 as f64;
    node.wait_for_stop(Duration::from_secs_f64(step_seconds).saturating_sub(start_time.elapsed()));
    new_size <= target_size
}

fn unlink_segment(path: &Path) {
    hit("manager.delete.before_unlink");
    match fs::remove_file(path) {
        Ok(()) => hit("manager.delete.unlinked"),
        // The segment was granted, but the relation ended before an extend created it.
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        Err(error) => {
            tracing::warn!(path = %path.display(), %error, "a segment file remains until the next start")
        }
    }
}

fn complete_deletion(core: &Core, deletion: Deletion) {
    for &index in &deletion.tree_nodes {
        core.node.tree_nodes[index as usize].clear();
    }
    core.node.header.deletion_count.fetch_add(1, SeqCst);
    core.registry
        .lock()
        .space
        .close_account(&core.node, deletion.relation, deletion.tree_nodes);
    core.registry_changed.notify_all();
}
