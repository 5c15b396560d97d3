//! Steady write-back of segment files (S4).
//!
//! Left alone, the kernel writes a large file's dirty pages all at once, which stalls other I/O
//! on that disk. This thread sweeps the files in scheduled steps shortly before that happens. It gives
//! no durability and evicts nothing, and a build that ends before its first sweep writes no disk block.

use std::fs::{self, File};
use std::time::{Duration, Instant};

use pagestage_proto::RelationId;
use pagestage_scheduler::{TICK_INTERVAL, Work};
use pagestage_shmem::{get_cache_state, start_writeback, wait_for_writeback};

use super::Core;
use crate::Result;
use crate::staging::file::is_on_tmpfs;
use crate::staging::segment::Run;
use crate::statistics::Statistic;

const STEP_BLOCKS: usize = 32;
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(200);
const DEFAULT_DIRTY_EXPIRE_CENTISECONDS: u64 = 3000;

/// Fraction of the kernel's background threshold at which sweeps start before they are due.
const START_DIRTY_FRACTION: f64 = 0.75;

/// Age at which the number of dirty pages is read again.
const SAMPLE_LIFETIME: Duration = Duration::from_millis(50);

pub(super) fn write_back_segments(core: &Core) -> Result<()> {
    let node = &core.node;
    let interval =
        (node.config.staging.writeback_interval).unwrap_or_else(compute_default_interval);
    let mut pressure = DirtyPressure::measure();
    while !node.wait_for_stop(interval.min(MAX_CHECK_INTERVAL)) {
        let candidates = core.registry.lock().space.schedule_writebacks(interval);
        for (files, is_due) in candidates {
            let mut is_needed = || is_due || pressure.is_high();
            for segment in files.list_runs(node, usize::MAX) {
                if is_needed() {
                    write_back_segment(core, files.relation, segment, &mut is_needed);
                }
            }
        }
    }
    Ok(())
}

/// Sweeps `segment` for as long as `is_needed` returns true.
fn write_back_segment(
    core: &Core,
    relation: RelationId,
    segment: Run,
    mut is_needed: impl FnMut() -> bool,
) {
    let node = &core.node;
    // No fence is needed, as nothing is read or written. A missing file was deleted.
    let Ok(file) = File::open(node.segments.get_path(relation, &segment)) else {
        return;
    };
    if is_on_tmpfs(&file) {
        return;
    }
    let steps = node
        .segments
        .split_blocks(segment.fork, segment.blocks, STEP_BLOCKS);
    for step in steps {
        if !is_needed() || node.is_stopped() {
            return;
        }
        let (offset, length) = (step.file_offset, step.count_bytes());
        // A kernel that cannot count them is paced as if every page were dirty.
        let dirty_bytes =
            get_cache_state(&file, offset, length).map_or(length, |state| state.dirty_bytes);
        if dirty_bytes > 0 {
            while (core
                .scheduler
                .acquire(Work::Writeback, dirty_bytes, TICK_INTERVAL))
            .is_none()
            {
                if node.is_stopped() {
                    return;
                }
            }
            // Without the wait, steps would queue ahead of other I/O on a disk that is slower than
            // the rate. A failed write-back surfaces as a hash mismatch when the page is read (S5).
            let _ = start_writeback(&file, offset, length)
                .and_then(|()| wait_for_writeback(&file, offset, length));
            node.statistics
                .add_for_service(Statistic::WritebackBytes, dirty_bytes);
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

/// How near the machine's dirty pages are to the kernel's background threshold.
struct DirtyPressure {
    is_high: bool,
    sample_time: Instant,
}

impl DirtyPressure {
    /// A kernel that does not tell is assumed to be about to flush.
    fn measure() -> Self {
        let vmstat = fs::read_to_string("/proc/vmstat").unwrap_or_default();
        Self {
            is_high: is_near_threshold(&vmstat).unwrap_or(true),
            sample_time: Instant::now(),
        }
    }

    fn is_high(&mut self) -> bool {
        if self.sample_time.elapsed() > SAMPLE_LIFETIME {
            *self = Self::measure();
        }
        self.is_high
    }
}

fn is_near_threshold(vmstat: &str) -> Option<bool> {
    let get_counter = |prefix| {
        let value = vmstat.lines().find_map(|line| line.strip_prefix(prefix));
        value?.parse::<f64>().ok()
    };
    let dirty_fraction = get_counter("nr_dirty ")? / get_counter("nr_dirty_background_threshold ")?;
    Some(dirty_fraction > START_DIRTY_FRACTION)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pressure_is_high_from_three_quarters_of_the_background_threshold() {
        for (dirty_count, expected) in [(300, false), (301, true), (700, true)] {
            let vmstat = format!(
                "nr_dirty_threshold 800\nnr_dirty_background_threshold 400\nnr_dirty {dirty_count}\n"
            );
            assert_eq!(is_near_threshold(&vmstat), Some(expected));
        }
        assert_eq!(is_near_threshold(""), None);
    }
}
