//! Feeds the latency of the node's queries to its scheduler (R6).

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use pagestage_scheduler::{LatencyHistograms, TICK_INTERVAL};
use pagestage_shmem::{CacheAligned, shared_struct};

use super::Core;
use crate::Result;

shared_struct! {
    /// What query processes and the scheduler share. A killed process leaves nothing to recover.
    pub(crate) struct ForegroundLoad {
        pub latencies: CacheAligned<LatencyHistograms>,
        /// 1 while the scheduler has queries to protect.
        pub is_present: CacheAligned<AtomicU32>,
    }
}

pub(super) fn run_scheduler(core: &Core) -> Result<()> {
    let load = &core.node.load;
    while !core.node.wait_for_stop(TICK_INTERVAL) {
        core.scheduler.set_disturbed(core.has_writing_build());
        core.scheduler.advance(&load.latencies);
        (load.is_present).store(core.scheduler.has_foreground_load().into(), Relaxed);
    }
    Ok(())
}
