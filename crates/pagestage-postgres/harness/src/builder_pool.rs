//! Two builders with seeded faults, for the kill run and the rebuild run.

use anyhow::{Result, ensure};
use pagestage_fault::{Action, ArmedFault, Rule};
use rand::prelude::*;

use crate::{Builder, Testbed};

/// The first is in the builder's own process, and the others are in the worker of its server.
const CRASH_POINTS: [&str; 7] = [
    "builder.job.restored",
    "postgres.job.connected",
    "postgres.job.pages_written",
    "postgres.job.round_paused",
    "upload.extent.encoded",
    "upload.extent.granted",
    "upload.extent.stored",
];
const STORE_NODE_COUNT: u32 = 3;

pub struct BuilderPool {
    builders: [Builder; 2],
    /// It is separate, so that builders do not change the other draws of a seed.
    rng: StdRng,
    armed_faults: Vec<ArmedFault>,
    fault_count: usize,
    build_count: usize,
    /// The length of each builder's log at the end of the last round.
    log_lengths: [usize; 2],
}

impl BuilderPool {
    /// For the primary. With `auto`, a statement also ends while no builder works.
    pub const SETTINGS: &str = "
        pagestage.build_location = auto
        pagestage.min_builder_table_size = 0
        pagestage.builder_timeout = 3s";

    pub fn start(testbed: &Testbed, seed: u64) -> Result<Self> {
        Ok(Self {
            builders: [
                testbed.start_builder("builder-0", &[])?,
                testbed.start_builder("builder-1", &[])?,
            ],
            rng: StdRng::seed_from_u64(seed),
            armed_faults: Vec::new(),
            fault_count: 0,
            build_count: 0,
            log_lengths: [0; 2],
        })
    }

    /// Makes each builder work, crash at one point, or lose its traffic to the store.
    pub fn begin_round(&mut self) -> Result<()> {
        for builder in &self.builders {
            let point = CRASH_POINTS[self.rng.random_range(0..CRASH_POINTS.len())];
            match self.rng.random_range(0..12) {
                0..3 => (self.armed_faults).push(builder.arm_point(point, Action::Kill)?),
                3 => {
                    // The partition begins at a random request to each node.
                    let rule = Rule {
                        skip_count: self.rng.random_range(0..200),
                        ..Rule::always(Action::Trigger)
                    };
                    for node in 0..STORE_NODE_COUNT {
                        let point = format!("transport.send.store-{node}");
                        (self.armed_faults).push(builder.get_faults()?.arm_point(&point, rule)?);
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Ends the faults, and checks that no job is left (B7). No statement may be running.
    pub fn end_round(&mut self, testbed: &Testbed) -> Result<()> {
        let faults = self.armed_faults.drain(..);
        self.fault_count += usize::from(faults.filter(|fault| fault.count_hits() > 0).count() > 0);
        for (builder, log_length) in self.builders.iter_mut().zip(&mut self.log_lengths) {
            if builder.has_exited() {
                builder.wait_for_servers_to_exit()?;
                builder.spawn()?;
            }
            builder.wait_for_cleanup()?;
            builder.wait_until_listed(&mut testbed.connect()?)?;
            let log = builder.read_log();
            let new_text = log
                .get(std::mem::replace(log_length, log.len())..)
                .unwrap_or_default();
            self.build_count += new_text.matches("the index is uploaded").count();
            ensure!(
                !new_text.contains("PANIC:") && !new_text.contains("panicked"),
                "{new_text}"
            );
        }
        Ok(())
    }

    /// Prints the totals, and fails if no builder has completed a job.
    pub fn report_totals(&self) -> Result<()> {
        let (build_count, fault_count) = (self.build_count, self.fault_count);
        println!(
            "Builders have uploaded {build_count} indexes, with faults in {fault_count} rounds"
        );
        ensure!(build_count > 0, "no builder has been used");
        Ok(())
    }
}
