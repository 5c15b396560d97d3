//! Disjoint cores for the store, the builders' nodes and the bystanders of one machine.

use std::thread;

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::parallel::join_thread;
use crate::workload::Workload;

/// A set of processes that share cores.
#[derive(Debug, Clone, Copy)]
pub enum CoreGroup {
    Store,
    /// The compute node of this database, with its queries and builders.
    Compute(u32),
}

/// Runs `task` on the cores that `topology.cores` gives to `group`. Threads and processes that it
/// starts inherit them.
pub fn run_on_cores<T: Send>(
    workload: &Workload,
    group: CoreGroup,
    task: impl FnOnce() -> Result<T> + Send,
) -> Result<T> {
    thread::scope(|scope| {
        join_thread(scope.spawn(|| {
            restrict_thread(workload, group)?;
            task()
        }))
    })
}

/// Restricts the calling thread, which must still have all cores of the run, to those of `group`.
pub fn restrict_thread(workload: &Workload, group: CoreGroup) -> Result<()> {
    let Some(counts) = workload.topology.cores else {
        return Ok(());
    };
    let allowed = sched_getaffinity(None)?;
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)));
    let total_count = counts.store + counts.builders + counts.bystanders;
    ensure!(
        total_count as usize <= cores.len(),
        "topology.cores requires {total_count} cores, and {} are available",
        cores.len()
    );
    let (first_index, count) = match group {
        CoreGroup::Store => (0, counts.store),
        CoreGroup::Compute(node) if workload.has_builds_on(node) => (counts.store, counts.builders),
        CoreGroup::Compute(_) => (counts.store + counts.builders, counts.bystanders),
    };
    let mut selected = CpuSet::new();
    for core in &cores[first_index as usize..][..count as usize] {
        selected.set(*core);
    }
    Ok(sched_setaffinity(None, &selected)?)
}
