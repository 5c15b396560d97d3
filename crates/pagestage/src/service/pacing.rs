//! Reports the node's queries to its scheduler (R6).

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use pagestage_scheduler::TICK_INTERVAL;
use pagestage_shmem::{CacheAligned, shared_struct};

use super::Core;
use crate::Result;

shared_struct! {
    /// What query processes and the scheduler share. A killed process leaves nothing to recover.
    pub(crate) struct ForegroundLoad {
        pub request_counter: CacheAligned<AtomicU32>,
        /// 1 while the scheduler has queries to protect.
        pub is_present: CacheAligned<AtomicU32>,
    }
}

pub(super) fn run_scheduler(core: &Core) -> Result<()> {
    let load = &core.node.load;
    while !core.node.wait_for_stop(TICK_INTERVAL) {
        core.scheduler.advance(&load.request_counter);
        (load.is_present).store(core.scheduler.has_foreground_load().into(), Relaxed);
    }
    Ok(())
}
