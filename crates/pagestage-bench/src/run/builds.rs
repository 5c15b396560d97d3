//! Runs the builder processes of one cycle, and times each publish as another node sees it.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use anyhow::{Context, Result};
use crossbeam_utils::sync::WaitGroup;

use super::Run;
use super::fault::FaultInjector;
use super::verify::{check_abort, check_commit};
use crate::clock::{Timestamp, sleep_until};
use crate::parallel::{join_thread, map_in_threads};
use crate::plan::IndexPlan;
use crate::process::builder::{Attempt, BuilderEvent};
use crate::process::{ChildProcess, Role, Task};
use crate::report::FaultSummary;

/// An [`Attempt`] with what only the coordinator knows.
pub struct ObservedAttempt {
    pub index_id: usize,
    pub cycle: u32,
    pub attempt: Attempt,
    /// For a commit, when a store client had found the relation and read its last page.
    pub ended: Timestamp,
}

impl Run<'_> {
    /// Runs the builds and faults of `cycle` concurrently, until all have ended.
    pub(super) fn run_builds(
        &self,
        cycle: u32,
    ) -> Result<(Vec<ObservedAttempt>, Vec<FaultSummary>)> {
        let plan = &self.model.plan;
        let have_builds_ended = AtomicBool::new(false);
        let injector = FaultInjector::new(self, cycle, &have_builds_ended);
        let start = Timestamp::now();
        let groups = [WaitGroup::new(), WaitGroup::new()];
        let builder_groups = vec![groups.clone(); plan.indexes.len()];
        thread::scope(|scope| {
            let barrier = scope.spawn(|| {
                let [unwritten_builds, _release] = groups;
                if plan.workload.run.finish_together {
                    unwritten_builds.wait();
                    self.peers.synchronize()?;
                }
                anyhow::Ok(())
            });
            let faults = scope.spawn(|| injector.inject_faults());
            let attempts = map_in_threads(
                plan.indexes.iter().zip(builder_groups),
                |(index, groups)| {
                    self.drive_builder(index, cycle, start, groups)
                        .with_context(|| {
                            format!(
                                "build `{}` on node {} failed in cycle {cycle}",
                                index.spec.name, plan.nodes[index.node].database
                            )
                        })
                },
            );
            have_builds_ended.store(true, SeqCst);
            join_thread(barrier)?;
            Ok((
                attempts?.into_iter().flatten().collect(),
                join_thread(faults)?,
            ))
        })
    }

    fn drive_builder(
        &self,
        index: &IndexPlan,
        cycle: u32,
        cycle_start: Timestamp,
        groups: [WaitGroup; 2],
    ) -> Result<Vec<ObservedAttempt>> {
        let schedule = &self.model.plan.workload.run;
        let mut groups = schedule.finish_together.then_some(groups);
        // Another node would already be connected, so the connection is not part of the publish time.
        let mut client = self.target.connect()?;
        client.get_latest_lsn(self.model.plan.nodes[index.node].database)?;

        sleep_until(cycle_start + index.spec.start);
        let task = Task::Workload(
            self.address.clone(),
            Role::Builder {
                index_id: index.id,
                cycle,
            },
        );
        let mut builder = ChildProcess::spawn("the builder process".to_owned(), &task)?;
        let mut attempts = Vec::new();
        while let Some(event) = builder.receive()? {
            match event {
                BuilderEvent::Written => {
                    if let Some([unwritten_builds, release]) = groups.take() {
                        drop(unwritten_builds);
                        release.wait();
                    }
                    sleep_until(cycle_start + schedule.finish_at);
                }
                BuilderEvent::Ended(attempt) => {
                    match attempt.outcome {
                        Ok(_) => check_commit(self.model, &mut client, index)?,
                        Err(_) => check_abort(self.model, &mut client, index, attempt.relation)?,
                    }
                    attempts.push(ObservedAttempt {
                        index_id: index.id,
                        cycle,
                        attempt,
                        ended: Timestamp::now(),
                    });
                }
            }
            builder.send(&())?;
        }
        Ok(attempts)
    }
}
