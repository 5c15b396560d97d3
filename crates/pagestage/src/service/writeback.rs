//! Steady write-back of segment files (S4).
//!
//! Left alone, the kernel writes a large file's dirty pages all at once, which stalls other I/O
//! on that disk. This thread sweeps the files at a bounded rate before that happens. It gives no
//! durability and evicts nothing, and a build that ends before its first sweep writes no disk block.

use std::fs::File;
use std::time::Duration;

use super::Core;
use crate::Result;
use crate::statistics::Statistic;

const STEP_BLOCKS: usize = 256;
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(super) fn write_back_segments(core: &Core) -> Result<()> {
    let (node, config) = (&core.node, &core.node.config.staging);
    while !node.wait_for_stop(config.writeback_interval.min(MAX_CHECK_INTERVAL)) {
        let due_relations = core.registry.lock().space.take_due_writebacks(node);
        for files in due_relations {
            for run in files
                .list_runs(node, STEP_BLOCKS)
                .take_while(|_| !node.is_stopped())
            {
                // No fence is needed, as nothing is read or written. A missing file was deleted.
                let Ok(file) = File::open(node.segments.get_path(files.relation, &run)) else {
                    break;
                };
                let state =
                    pagestage_shmem::get_cache_state(&file, run.file_offset, run.count_bytes());
                // A kernel that cannot count them is paced as if every page were dirty.
                let dirty_bytes = state.map_or(run.count_bytes(), |state| state.dirty_bytes);
                if dirty_bytes > 0 {
                    // A failed write-back surfaces as a hash mismatch when the page is read (S5).
                    let _ =
                        pagestage_shmem::start_writeback(&file, run.file_offset, run.count_bytes());
                    node.statistics
                        .add_for_service(Statistic::WritebackBytes, dirty_bytes);
                    node.wait_for_stop(Duration::from_secs_f64(
                        dirty_bytes as f64 / config.writeback_rate.0 as f64,
                    ));
                }
            }
        }
    }
    Ok(())
}
