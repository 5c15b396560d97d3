//! Paced deletion of staged files (S7).

use std::collections::VecDeque;
use std::fs::{self, OpenOptions};
use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use pagestage_client::rate_control::{CONGESTION_POLL_INTERVAL, STEP_URGENCY};
use pagestage_fault::{hit, is_triggered};
use pagestage_proto::RelationId;
use parking_lot::MutexGuard;

use super::Core;
use super::registry::Registry;
use super::space::StagedFiles;
use crate::Result;
use crate::node::Node;
use crate::staging::file::get_occupied_bytes;
use crate::staging::segment::Run;

/// Bytes that one truncation frees.
const DELETION_STEP_BYTES: u64 = 2 << 20;

/// Longest wait of one step for the adaptive rate. Queries create local-only relations unpaced, so
/// their deletion must not fall behind. A build's step also waits for [`Deletion::get_delay`].
const MAX_DELETION_DELAY: Duration = Duration::from_millis(10);

/// Under load, the deletion of a build that nothing waits for is spread over this long, or over less
/// at `pacing.min_rate`. The adaptive rate does not suffice: a virtual machine can stall seconds after
/// its page cache was freed (journal/foreground-bound.md).
const BACKGROUND_DELETION_TIME: Duration = Duration::from_hours(1);

/// Only the largest builds, up to this many, yield to queries. Otherwise the backlog would grow for as
/// long as builds end faster than the paced deletion frees them.
const MAX_POSTPONED_DELETIONS: usize = 16;

/// Only a backstop: a new deletion and the node's stop both end the wait.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

struct Deletion {
    relation: RelationId,
    can_be_postponed: bool,
    remaining_segments: VecDeque<Run>,
    /// Bytes per second; see [`BACKGROUND_DELETION_TIME`].
    background_rate: u64,
    next_background_step_time: Instant,
}

impl Deletion {
    fn new(node: &Node, files: StagedFiles) -> Self {
        let remaining_segments = VecDeque::from_iter(files.list_runs(node, usize::MAX));
        let total_bytes = sum_bytes(&remaining_segments);
        Self {
            relation: files.relation,
            can_be_postponed: files.is_build,
            remaining_segments,
            background_rate: (total_bytes / BACKGROUND_DELETION_TIME.as_secs())
                .max(node.config.pacing.min_rate.0),
            next_background_step_time: Instant::now(),
        }
    }

    /// Returns how long the next step should yield to queries.
    fn get_delay(&self, core: &Core, registry: &Registry) -> Option<Duration> {
        // The space of a build is not needed until a request lacks it.
        if !self.can_be_postponed
            || self.remaining_segments.is_empty()
            || registry.space_waiter_count > 0
        {
            return None;
        }
        let is_background = core.deletion_limiter.get_rate().is_some()
            && !registry.space.is_cleanup_awaited(self.relation);
        let is_congested =
            core.node.pacing.is_congested(STEP_URGENCY) || is_triggered("manager.delete.congested");
        (self.next_background_step_time)
            .checked_duration_since(Instant::now())
            .filter(|_| is_background)
            .or_else(|| core.deletion_limiter.try_admit(0).err())
            .or(is_congested.then_some(CONGESTION_POLL_INTERVAL))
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
        let step_bytes = segment.count_bytes().min(DELETION_STEP_BYTES);
        deletion.next_background_step_time = Instant::now()
            + Duration::from_secs_f64(step_bytes as f64 / deletion.background_rate as f64);
        hit("manager.delete.before_truncate");
        let path = node.segments.get_path(deletion.relation, segment);
        // An unlink alone would free nothing while an idle process holds a handle, and everything
        // at once when that process closes it.
        if shrink_segment(core, &path, 0) {
            unlink_segment(&path);
            (core.registry.lock().space).refund_segment(node, deletion.relation, segment);
            core.registry_changed.notify_all();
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
        let mut timeout = IDLE_TIMEOUT;
        for (index, deletion) in deletions.iter().enumerate() {
            match deletion.get_delay(core, &registry) {
                None => return deletions.remove(index),
                // Neither a new waiter nor the end of the load notifies this thread.
                Some(delay) => timeout = timeout.min(delay).min(MAX_DELETION_DELAY),
            }
        }
        core.registry_changed.wait_for(&mut registry, timeout);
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
    let node = &core.node;
    let start_time = Instant::now();
    let truncate_file = || {
        let file = OpenOptions::new().write(true).open(path)?;
        let metadata = file.metadata()?;
        let (size, occupied_bytes) = (metadata.len(), get_occupied_bytes(&metadata));
        // Without `fallocate`, a file with one page has the size of a whole segment.
        let max_removed_bytes = match occupied_bytes {
            ..=DELETION_STEP_BYTES => size,
            _ => DELETION_STEP_BYTES,
        };
        let removed_bytes = size.saturating_sub(target_size).min(max_removed_bytes);
        file.set_len(size - removed_bytes)?;
        io::Result::Ok((size - removed_bytes, removed_bytes.min(occupied_bytes)))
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
    core.node.header.deletion_count.fetch_add(1, SeqCst);
    core.registry
        .lock()
        .space
        .close_account(&core.node, deletion.relation);
    core.registry_changed.notify_all();
}
