//! Runs the store's consensus code on simulated nodes, disks, clocks and networks, in one thread. A
//! seed determines the cluster, the faults and every interleaving.
//!
//! | Module | Job |
//! |---|---|
//! | `profile`, `schedule` | What a seed selects, and the phases of a run |
//! | `world`, `network`, `disk`, `process` | The event queue and the simulated machines |
//! | `driver`, `snapshot`, `hosting` | The store node's part: effects, transfers, and replicas that follow placements |
//! | `workload`, `faults` | Clients, failures and the operator |
//! | `checker` | The properties |

mod checker;
mod disk;
mod driver;
mod faults;
mod hosting;
mod network;
mod process;
mod profile;
mod schedule;
mod snapshot;
mod workload;
mod world;

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Instant;

pub use checker::{Property, Violation};
pub use pagestage_consensus::Bug;
pub use profile::Options;
pub use schedule::{Counts, Outcome, run_schedule};

/// The results of many schedules.
#[derive(Debug, Default)]
pub struct Summary {
    pub schedule_count: u64,
    pub counts: Counts,
    /// Sorted by seed.
    pub violations: Vec<(u64, Violation)>,
}

/// When [`run_schedules`] ends before its last seed.
#[derive(Debug, Clone, Copy)]
pub struct Limits {
    pub deadline: Option<Instant>,
    pub max_violation_count: usize,
}

/// Runs the schedules of `seeds`, in their order, on `thread_count` threads.
pub fn run_schedules(
    seeds: Range<u64>,
    options: &Options,
    limits: Limits,
    thread_count: usize,
) -> Summary {
    let (next_seed, is_stopped) = (AtomicU64::new(seeds.start), AtomicBool::new(false));
    let summary = Mutex::new(Summary::default());
    let run_thread = || {
        while !is_stopped.load(Relaxed)
            && limits
                .deadline
                .is_none_or(|deadline| Instant::now() < deadline)
            && let seed = next_seed.fetch_add(1, Relaxed)
            && seed < seeds.end
        {
            let outcome = run_schedule(seed, options);
            let mut summary = summary.lock().expect("a schedule catches its panics");
            summary.schedule_count += 1;
            summary.counts.add_counts(&outcome.counts);
            (summary.violations).extend(outcome.violation.map(|violation| (seed, violation)));
            is_stopped.store(
                summary.violations.len() >= limits.max_violation_count,
                Relaxed,
            );
        }
    };
    std::thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_thread))));
    let mut summary = summary.into_inner().expect("a schedule catches its panics");
    summary.violations.sort_by_key(|(seed, _)| *seed);
    summary
}
