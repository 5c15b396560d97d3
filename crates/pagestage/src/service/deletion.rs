//! Paced deletion of staged files (S7).

use std::collections::VecDeque;
use std::fs::{self, OpenOptions};
use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pagestage_fault::{hit, is_triggered};
use pagestage_proto::RelationId;
use pagestage_scheduler::{TRUNCATION_STEP_BYTES, Truncation, Work, truncate_step};
use parking_lot::MutexGuard;

use super::Core;
use super::registry::Registry;
use super::space::StagedFiles;
use crate::Result;
use crate::node::Node;
use crate::staging::segment::Run;

/// Longest wait of one step that is not deferred. Queries create local-only relations without any
/// limit, so their deletion must not fall behind.
const MAX_DELETION_DELAY: Duration = Duration::from_millis(5);

/// Only the largest builds, up to this many, yield to queries. Otherwise the backlog would grow for as
/// long as builds end faster than the paced deletion frees them.
const MAX_POSTPONED_DELETIONS: usize = 16;

/// Only a backstop: a new deletion and the node's stop both end the wait.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

struct Deletion {
    relation: RelationId,
    can_be_postponed: bool,
    remaining_segments: VecDeque<Run>,
}

impl Deletion {
    fn new(node: &Node, files: StagedFiles) -> Self {
        let remaining_segments = VecDeque::from_iter(files.list_runs(node, usize::MAX));
        Self {
            relation: files.relation,
            can_be_postponed: files.is_build,
            remaining_segments,
        }
    }

    /// Returns the kind of work of the next step, or `None` if it may wait only briefly.
    fn classify_step(&self, registry: &Registry) -> Option<Work> {
        // The space of a build is not needed until a request lacks it.
        if !self.can_be_postponed || registry.space_waiter_count > 0 {
            None
        } else if registry.space.is_cleanup_awaited(self.relation) {
            Some(Work::Deletion)
        } else {
            Some(Work::DeferredDeletion)
        }
    }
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
        let registry = core.registry.lock();
        let work = deletion.classify_step(&registry);
        let is_deferred =
            |other: &Deletion| other.classify_step(&registry) == Some(Work::DeferredDeletion);
        let delays_others =
            work == Some(Work::DeferredDeletion) && !deletions.iter().all(is_deferred);
        drop(registry);
        let timeout = if delays_others {
            Duration::ZERO
        } else {
            MAX_DELETION_DELAY
        };
        let step_bytes = segment.count_bytes().min(TRUNCATION_STEP_BYTES);
        if let Some(work) = work
            && (is_postponed_by_fault(node, timeout)
                || core.scheduler.acquire(work, step_bytes, timeout).is_none())
        {
            deletions.push_back(deletion);
            continue;
        }
        hit("manager.delete.before_truncate");
        let path = node.segments.get_path(deletion.relation, segment);
        // An unlink alone would free nothing while an idle process holds a handle, and everything
        // at once when that process closes it.
        let is_empty = match work {
            Some(_) => truncate_segment(&path, 0).remaining_bytes == 0,
            None => shrink_segment(core, &path, 0),
        };
        if is_empty {
            unlink_segment(&path);
            (core.registry.lock().space).refund_segment(node, deletion.relation, segment);
            core.registry_changed.notify_all();
            deletion.remaining_segments.pop_front();
        }
        deletions.push_back(deletion);
    }
    Ok(())
}

fn is_postponed_by_fault(node: &Node, timeout: Duration) -> bool {
    is_triggered("manager.delete.congested") && !node.wait_for_stop(timeout)
}

/// Waits for work, and returns `None` once the node has stopped.
fn take_next_deletion(core: &Core, deletions: &mut VecDeque<Deletion>) -> Option<Deletion> {
    let mut registry = core.registry.lock();
    while !core.node.is_stopped() {
        while let Some((files, tree_nodes)) = registry.space.take_deletion() {
            // A request that takes the refunded space also needs these.
            MutexGuard::unlocked(&mut registry, || {
                for &index in &tree_nodes {
                    core.node.tree_nodes[index as usize].clear();
                }
            });
            registry.space.recycle_tree_nodes(&tree_nodes);
            deletions.push_back(Deletion::new(&core.node, files));
            limit_postponed_deletions(deletions);
        }
        if let Some(deletion) = deletions.pop_front() {
            return Some(deletion);
        }
        core.registry_changed.wait_for(&mut registry, IDLE_TIMEOUT);
    }
    None
}

/// Restores [`MAX_POSTPONED_DELETIONS`] after one deletion was added.
fn limit_postponed_deletions(deletions: &mut VecDeque<Deletion>) {
    let postponed =
        Vec::from_iter((deletions.iter_mut()).filter(|deletion| deletion.can_be_postponed));
    if postponed.len() > MAX_POSTPONED_DELETIONS
        && let Some(smallest) =
            (postponed.into_iter()).min_by_key(|deletion| sum_bytes(&deletion.remaining_segments))
    {
        smallest.can_be_postponed = false;
    }
}

fn sum_bytes(segments: &VecDeque<Run>) -> u64 {
    segments.iter().map(Run::count_bytes).sum()
}

/// Frees one paced step at the end of the file. Returns whether no further step is possible: the
/// file has reached `target_size`, or it cannot be truncated.
pub(super) fn shrink_segment(core: &Core, path: &Path, target_size: u64) -> bool {
    let step = truncate_segment(path, target_size);
    // The last step does not wait, or small relations could be dropped faster than they are deleted.
    if step.remaining_bytes > 0 {
        (core.scheduler).acquire(Work::Deletion, step.freed_bytes, MAX_DELETION_DELAY);
    }
    step.remaining_bytes == 0
}

pub(crate) fn truncate_segment(path: &Path, target_size: u64) -> Truncation {
    let file = OpenOptions::new().write(true).open(path);
    (file.and_then(|file| truncate_step(&file, target_size))).unwrap_or_default()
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
    core.node.header.deletion_count.fetch_add(1, SeqCst);
    core.registry
        .lock()
        .space
        .close_account(&core.node, deletion.relation);
    core.registry_changed.notify_all();
}
