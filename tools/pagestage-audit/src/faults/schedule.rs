//! Seeded schedules of overlapping faults.

use std::time::{Duration, Instant};

use anyhow::Result;
use pagestage_proto::DatabaseId;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use strum::VariantArray;

use super::RunOptions;
use super::catalog::{FaultKind, Phase};
use super::report::RunReport;
use super::settings::{ClusterSettings, DATABASE_COUNT};
use super::testbed::{Testbed, run_testbed};

/// One fault of a schedule.
#[derive(Debug, PartialEq, Eq)]
struct Step {
    kind: FaultKind,
    database: DatabaseId,
    phase: Phase,
    duration: Duration,
    /// Time from this injection to the next. The faults overlap if it is less than `duration`.
    interval: Duration,
    /// Selects the node and the fault point, whatever earlier steps have done.
    seed: u64,
}

impl Step {
    fn generate(rng: &mut StdRng) -> Self {
        // The long faults exceed the timeout after which the store moves a node's replicas.
        let duration_ms = if rng.random_ratio(1, 8) {
            rng.random_range(1200..2000)
        } else {
            rng.random_range(20..600)
        };
        Self {
            kind: *FaultKind::VARIANTS
                .choose(rng)
                .expect("there are fault kinds"),
            database: DatabaseId(rng.random_range(0..DATABASE_COUNT as u32)),
            phase: *Phase::VARIANTS.choose(rng).expect("there are phases"),
            duration: Duration::from_millis(duration_ms),
            interval: Duration::from_millis(rng.random_range(0..500)),
            seed: rng.random(),
        }
    }
}

/// Runs the schedule of `seed`. The seed fixes the settings, the faults and the clients' choices;
/// the operating system still decides the interleaving.
pub fn run_schedule(
    seed: u64,
    fault_count: u32,
    has_extra_voters: bool,
    options: &RunOptions,
) -> Result<RunReport> {
    let mut rng = StdRng::seed_from_u64(seed);
    let (mut settings, testbed_seed) = (ClusterSettings::generate(&mut rng), rng.random());
    let steps = Vec::from_iter((0..fault_count).map(|_| Step::generate(&mut rng)));
    settings.has_proxy = (steps.iter()).any(|step| step.kind == FaultKind::ReplacedNodeReturns);
    if has_extra_voters {
        (settings.store_node_count, settings.has_zones) =
            [(6, true), (4, false)][seed as usize % 2];
    }
    run_testbed(
        format!("seed-{seed}"),
        testbed_seed,
        settings,
        options,
        |testbed| {
            if has_extra_voters {
                testbed.add_extra_voters()?;
                testbed.fail_beside_dead_zone()?;
                testbed.wait_for_readiness()?;
            }
            run_steps(testbed, &steps)
        },
    )
}

fn run_steps(testbed: &mut Testbed, steps: &[Step]) -> Result<()> {
    if steps.iter().any(|step| step.kind == FaultKind::OldDisk) {
        testbed.back_up_disk()?;
        testbed.wait_for_commits(1)?;
    }
    for step in steps {
        testbed.rng = StdRng::seed_from_u64(step.seed);
        if let Some(fault) = testbed.inject_fault(step.kind, step.database, step.phase)? {
            testbed
                .timed_faults
                .push((Instant::now() + step.duration, fault));
            testbed.run_for(step.interval)?;
        }
    }
    testbed
        .run_until(Duration::MAX, |testbed| testbed.timed_faults.is_empty())
        .map(drop)
}
