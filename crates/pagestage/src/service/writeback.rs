//! Steady write-back of segment files (S4).
//!
//! Left alone, the kernel writes a large file's dirty pages all at once, which stalls other I/O
//! on that disk. This thread sweeps the files at a bounded rate shortly before that happens. It gives
//! no durability and evicts nothing, and a build that ends before its first sweep writes no disk block.

use std::fs::{self, File};
use std::time::{Duration, Instant};

use pagestage_proto::RelationId;
use pagestage_shmem::{get_cache_state, start_writeback};

use super::Core;
use crate::Result;
use crate::node::Node;
use crate::staging::segment::Run;
use crate::statistics::Statistic;

const STEP_BLOCKS: usize = 32;
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const DEFAULT_DIRTY_EXPIRE_CENTISECONDS: u64 = 3000;

pub(super) fn write_back_segments(core: &Core) -> Result<()> {
    let node = &core.node;
    let interval =
        (node.config.staging.writeback_interval).unwrap_or_else(compute_default_interval);
    while !node.wait_for_stop(interval.min(MAX_CHECK_INTERVAL)) {
        let candidates = core.registry.lock().space.schedule_writebacks(interval);
        for (files, is_due) in candidates {
            let segments = files.list_runs(node, usize::MAX);
            for segment in segments.take_while(|_| is_due || is_kernel_flush_near()) {
                write_back_segment(node, files.relation, segment);
            }
        }
    }
    Ok(())
}

fn write_back_segment(node: &Node, relation: RelationId, segment: Run) {
    // No fence is needed, as nothing is read or written. A missing file was deleted.
    let Ok(file) = File::open(node.segments.get_path(relation, &segment)) else {
        return;
    };
    let steps = node
        .segments
        .split_blocks(segment.fork, segment.blocks, STEP_BLOCKS);
    for step in steps.take_while(|_| !node.is_stopped()) {
        let (offset, length) = (step.file_offset, step.count_bytes());
        // A kernel that cannot count them is paced as if every page were dirty.
        let dirty_bytes =
            get_cache_state(&file, offset, length).map_or(length, |state| state.dirty_bytes);
        if dirty_bytes > 0 {
            let start_time = Instant::now();
            // A failed write-back surfaces as a hash mismatch when the page is read (S5).
            let _ = start_writeback(&file, offset, length);
            node.statistics
                .add_for_service(Statistic::WritebackBytes, dirty_bytes);
            let step_seconds = dirty_bytes as f64 / node.config.staging.writeback_rate.0 as f64;
            node.wait_for_stop(
                Duration::from_secs_f64(step_seconds).saturating_sub(start_time.elapsed()),
            );
        }
    }
}

/// Returns two thirds of the age at which the kernel flushes a dirty file.
fn compute_default_interval() -> Duration {
    let setting = fs::read_to_string("/proc/sys/vm/dirty_expire_centisecs").unwrap_or_default();
    let centiseconds = setting
        .trim()
        .parse()
        .unwrap_or(DEFAULT_DIRTY_EXPIRE_CENTISECONDS);
    MAX_CHECK_INTERVAL.max(Duration::from_millis(centiseconds * 10) * 2 / 3)
}

/// A kernel that does not tell is assumed to be about to flush.
fn is_kernel_flush_near() -> bool {
    let vmstat = fs::read_to_string("/proc/vmstat").unwrap_or_default();
    is_near_dirty_threshold(&vmstat).unwrap_or(true)
}

/// Returns whether dirty pages exceed three quarters of the kernel's background threshold.
fn is_near_dirty_threshold(vmstat: &str) -> Option<bool> {
    let get_counter = |prefix| {
        let value = vmstat.lines().find_map(|line| line.strip_prefix(prefix));
        value?.parse::<u64>().ok()
    };
    Some(get_counter("nr_dirty ")? > get_counter("nr_dirty_background_threshold ")? / 4 * 3)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn early_sweep_starts_above_three_quarters_of_the_background_threshold() {
        for (dirty_count, expected) in [(300, false), (301, true)] {
            let vmstat = format!(
                "nr_dirty_threshold 800\nnr_dirty_background_threshold 400\nnr_dirty {dirty_count}\n"
            );
            assert_eq!(is_near_dirty_threshold(&vmstat), Some(expected));
        }
        assert_eq!(is_near_dirty_threshold(""), None);
    }
}
