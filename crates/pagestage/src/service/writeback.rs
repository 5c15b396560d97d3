//! Steady write-back of segment files, and of the page cache that adopts them (S4).
//!
//! Left alone, the kernel writes a large file's dirty pages all at once, which stalls other I/O
//! on that disk. This thread sweeps the files in scheduled steps shortly before that happens. It gives
//! no durability and evicts nothing, and a build that ends before its first sweep writes no disk block.

use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, Instant};

use pagestage_scheduler::{TICK_INTERVAL, Work};
use pagestage_shmem::{get_cache_state, start_writeback, wait_for_writeback};

use super::Core;
use super::space::MIN_WRITEBACK_BYTES;
use crate::Result;
use crate::staging::file::{get_occupied_bytes, is_on_tmpfs};
use crate::statistics::Statistic;

const STEP_BYTES: u64 = 256 << 10;
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(200);
const DEFAULT_DIRTY_EXPIRE_CENTISECONDS: u64 = 3000;

/// Fraction of the kernel's background threshold at which sweeps start before they are due.
const START_DIRTY_FRACTION: f64 = 0.75;

/// Near that threshold, the page cache's files are listed this many times in each interval.
const PRESSURE_DIVISOR: u32 = 20;

/// Age at which the number of dirty pages is read again.
const SAMPLE_LIFETIME: Duration = Duration::from_millis(50);

pub(super) fn write_back_segments(core: &Core) -> Result<()> {
    let node = &core.node;
    let interval =
        (node.config.staging.writeback_interval).unwrap_or_else(compute_default_interval);
    let mut pressure = DirtyPressure::measure();
    let mut cache_sweep_time = Instant::now();
    while !node.wait_for_stop(interval.min(MAX_CHECK_INTERVAL)) {
        let candidates = core.registry.lock().space.schedule_writebacks(interval);
        for (files, is_due) in candidates {
            let mut is_needed = || is_due || pressure.is_high();
            for segment in files.list_runs(node, usize::MAX) {
                if is_needed() {
                    let path = node.segments.get_path(files.relation, &segment);
                    write_back_file(core, &path, &mut is_needed);
                }
            }
        }
        // An adopted file may have been dirty for a whole interval already.
        let divisor = if pressure.is_high() {
            PRESSURE_DIVISOR
        } else {
            2
        };
        if cache_sweep_time.elapsed() >= interval / divisor {
            write_back_page_cache(core);
            cache_sweep_time = Instant::now();
        }
    }
    Ok(())
}

fn write_back_page_cache(core: &Core) {
    let is_large = |metadata| get_occupied_bytes(&metadata) >= MIN_WRITEBACK_BYTES;
    for (path, relation) in core.node.page_cache.list_files() {
        let is_live = || relation.is_some_and(|relation| core.node.find_live(relation).is_ok());
        if fs::metadata(&path).is_ok_and(is_large) {
            write_back_file(core, &path, is_live);
        }
    }
}

/// Sweeps the file for as long as `is_needed` returns true.
fn write_back_file(core: &Core, path: &Path, mut is_needed: impl FnMut() -> bool) {
    let node = &core.node;
    // No fence is needed, as nothing is read or written. A missing file was deleted.
    let Ok(file) = File::open(path) else {
        return;
    };
    if is_on_tmpfs(&file) || get_cache_state(&file, 0, 0).is_ok_and(|state| state.dirty_bytes == 0)
    {
        return;
    }
    let file_bytes = file.metadata().map_or(0, |metadata| metadata.len());
    for offset in (0..file_bytes).step_by(STEP_BYTES as usize) {
        if !is_needed() || node.is_stopped() {
            return;
        }
        let length = STEP_BYTES.min(file_bytes - offset);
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
