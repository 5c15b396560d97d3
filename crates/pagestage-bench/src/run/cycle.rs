//! One cycle: a build interval and build-free intervals, in random order.

use std::ops::Range;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use pagestage_cluster::print_message;
use pagestage_proto::PAGE_SIZE;
use rand::seq::SliceRandom;

use super::Run;
use super::builds::ObservedAttempt;
use super::load::ForegroundLoad;
use super::reclamation::ReclamationWatcher;
use super::summary::Observations;
use super::tables::DELETION_TIMEOUT;
use super::verify::{Expectation, verify_relations};
use crate::clock::{Timestamp, sleep_until};
use crate::latency::{Interval, IntervalKind};
use crate::model::{IndexStage, Promise};
use crate::parallel::join_thread;
use crate::random::create_rng;
use crate::report::{BuildSummary, CycleSummary, ResourceUsage, TransferredBytes};
use crate::resources::{read_device_written_bytes, read_network_sent_bytes, read_process_usage};

/// Time without a backlog of requests that follows a build interval, unless `run.warm_up` is shorter.
const MAX_DRAIN_TIME: Duration = Duration::from_secs(2);
/// Reclamation has ended after this time without progress, unless `run.post_commit` is shorter.
const MAX_QUIET_TIME: Duration = Duration::from_secs(2);
/// A build-free interval is disturbed if the store frees more than this share of a cycle's indexes,
/// over all copies. Rewrites of cold pages free less.
const MAX_FREED_FRACTION: f64 = 0.25;

impl Run<'_> {
    pub(super) fn run_cycle(
        &self,
        cycle: u32,
        load: &mut ForegroundLoad<'_>,
        observations: &mut Observations,
    ) -> Result<()> {
        let workload = &self.model.plan.workload;
        // `None` is the build interval.
        let mut order = vec![None];
        if load.has_queries() && !workload.run.control.is_zero() {
            order.push(Some(IntervalKind::Control));
        }
        if workload.measures_bound() {
            order.push(Some(IntervalKind::Null));
        }
        order.shuffle(&mut create_rng([workload.run.seed, cycle.into()]));
        for (position, kind) in order.iter().enumerate() {
            load.check_processes()?;
            let is_last = cycle + 1 == workload.run.cycles && position + 1 == order.len();
            match *kind {
                Some(kind) => self.run_build_free_interval(kind, cycle, observations)?,
                None => {
                    self.run_build_interval(cycle, load, observations)?;
                    if !is_last {
                        load.wait_for_steady_state(workload.run.warm_up.min(MAX_DRAIN_TIME));
                    }
                }
            }
        }
        Ok(())
    }

    fn watch_reclamation(&self) -> Result<Option<ReclamationWatcher>> {
        (self.model.plan.workload.measures_bound() && self.peers.is_first())
            .then(|| ReclamationWatcher::start(self.target))
            .transpose()
    }

    fn run_build_free_interval(
        &self,
        kind: IntervalKind,
        cycle: u32,
        observations: &mut Observations,
    ) -> Result<()> {
        let start = self.peers.synchronize()?;
        let watcher = self.watch_reclamation()?;
        let span = start..start + self.model.plan.workload.run.control;
        sleep_until(span.end);
        let freed_bytes = watcher.map_or(0, |mut watcher| watcher.measure_freed_bytes());
        if (observations.cycles.last()).is_some_and(|last| {
            last.index_bytes > 0
                && freed_bytes as f64 > MAX_FREED_FRACTION * last.index_bytes as f64
        }) {
            observations.disturbances.push(format!(
                "the store freed {freed_bytes} bytes in the {kind} interval of cycle {cycle}; run.post_commit must exceed the store's database.retention"
            ));
        }
        observations.intervals.push(Interval {
            kind,
            cycle,
            span,
            builder_node: None,
        });
        Ok(())
    }

    /// Runs the builds until their deferred work has ended, and then verifies them.
    fn run_build_interval(
        &self,
        cycle: u32,
        load: &ForegroundLoad<'_>,
        observations: &mut Observations,
    ) -> Result<()> {
        let schedule = &self.model.plan.workload.run;
        self.peers.synchronize()?;
        let (_, initial_bytes) = self.measure_usage(load);
        let (attempts, faults) = self.run_builds(cycle)?;
        let builds: Vec<_> = attempts
            .iter()
            .map(|attempt| self.summarize_attempt(attempt))
            .collect();
        let builds = self.peers.exchange(builds)?.concat();
        let committed_builds = builds.iter().filter(|build| build.is_committed());
        let index_bytes: u64 = committed_builds.map(BuildSummary::get_index_bytes).sum();
        let publish_seconds = self.measure_publish_time(&builds).as_secs_f64();
        print_message!(
            "cycle {cycle}: published {:.0} MB in {publish_seconds:.3} s",
            index_bytes as f64 / 1e6
        );

        let last_end = builds
            .iter()
            .map(|build| self.get_publish_span(build).end)
            .max();
        let last_end = last_end.unwrap_or_else(Timestamp::now);
        let end = self.wait_for_deferred_work(&attempts, last_end + schedule.post_commit)?;
        let (resources, final_bytes) = self.measure_usage(load);
        // The last cycle's indexes are verified after the load has stopped.
        if cycle + 1 < schedule.cycles {
            observations.verified_page_count += self.verify_commits(&attempts)?;
        }

        let bytes = final_bytes.subtract(&initial_bytes);
        // The kernel counts no writes on tmpfs.
        let store_written = bytes
            .store_written
            .filter(|&written| written > 0 && index_bytes > 0);
        observations.cycles.push(CycleSummary {
            cycle,
            index_bytes,
            publish_seconds,
            disk_bytes_per_index_byte: store_written
                .map(|written| (written + bytes.compute_written) as f64 / index_bytes as f64),
            bytes,
            resources,
        });
        for build in &builds {
            let (start, publish_span) = (build.start_seconds, self.get_publish_span(build));
            let spans = [
                (
                    IntervalKind::Write,
                    self.get_timestamp(start)..self.get_timestamp(start + build.write_seconds),
                ),
                (IntervalKind::PostCommit, publish_span.end..end),
                (IntervalKind::Publish, publish_span),
            ];
            observations
                .intervals
                .extend(spans.map(|(kind, span)| Interval {
                    kind,
                    cycle,
                    span,
                    builder_node: Some(build.node),
                }));
        }
        observations.intervals.push(Interval {
            kind: IntervalKind::PostCommit,
            cycle,
            span: last_end..end,
            builder_node: None,
        });
        observations.builds.extend(builds);
        observations.faults.extend(faults);
        Ok(())
    }

    /// Returns when all machines have deleted their staged files and the store has stopped freeing
    /// extents, or `earliest_end` if that is later.
    fn wait_for_deferred_work(
        &self,
        attempts: &[ObservedAttempt],
        earliest_end: Timestamp,
    ) -> Result<Timestamp> {
        let quiet_time = MAX_QUIET_TIME.min(self.model.plan.workload.run.post_commit);
        let watcher = self.watch_reclamation()?;
        let end = thread::scope(|scope| {
            let reclamation = scope.spawn(|| {
                watcher.map_or(earliest_end, |mut watcher| {
                    watcher.wait_until_idle(earliest_end, quiet_time)
                })
            });
            sleep_until(earliest_end);
            self.check_staged_files_deleted(attempts)?;
            anyhow::Ok(Timestamp::now().max(join_thread(reclamation)))
        })?;
        let end_seconds = self.peers.exchange(self.get_run_seconds(end))?;
        Ok(self.get_timestamp(end_seconds.into_iter().fold(0.0, f64::max)))
    }

    fn get_publish_span(&self, build: &BuildSummary) -> Range<Timestamp> {
        let start = build.publish_start_seconds;
        self.get_timestamp(start)..self.get_timestamp(start + build.publish_seconds)
    }

    /// Returns the time during which any committed build was publishing.
    fn measure_publish_time(&self, builds: &[BuildSummary]) -> Duration {
        let spans = builds
            .iter()
            .filter(|build| build.is_committed())
            .map(|build| {
                let span = self.get_publish_span(build);
                // A logged build sends pages from its first eviction on.
                match self.model.plan.is_logged() {
                    true => self.get_timestamp(build.start_seconds)..span.end,
                    false => span,
                }
            });
        measure_union(spans.collect())
    }

    /// Verifies the indexes that `attempts` committed. Returns the number of pages.
    fn verify_commits(&self, attempts: &[ObservedAttempt]) -> Result<u64> {
        let model = self.model;
        let relations: Vec<_> = filter_commits(attempts)
            .filter_map(|observed| {
                model.indexes[observed.index_id].find_generation(IndexStage::Live)
            })
            .map(|live| {
                // Only a build's commit LSN stays readable beyond the retention period.
                let expectation = if model.plan.is_logged() {
                    Expectation::Latest
                } else {
                    Expectation::Committed(live.get_commit_lsn())
                };
                (live.get_relation(model), expectation)
            })
            .collect();
        verify_relations(self.target, &relations, true)
    }

    /// Returns the current resource usage, and the cumulative transferred bytes.
    fn measure_usage(&self, load: &ForegroundLoad<'_>) -> (ResourceUsage, TransferredBytes) {
        let usage = self
            .monitor
            .measure_resources(self.target, load.list_pids());
        // The kernel adds the I/O of reaped children, here the builders and workers, to the parent.
        let builders = read_process_usage([std::process::id()]);
        let bytes = TransferredBytes {
            compute_written: usage.compute.written_bytes
                + usage.queries.written_bytes
                + builders.written_bytes,
            // A restart resets a node's counter.
            store_written: usage
                .store
                .filter(|_| self.model.plan.workload.faults.is_empty())
                .map(|store| store.written_bytes),
            device_written: read_device_written_bytes(&self.target.nodes[0].directory),
            network_sent: read_network_sent_bytes(),
        };
        (usage, bytes)
    }

    fn check_staged_files_deleted(&self, attempts: &[ObservedAttempt]) -> Result<()> {
        for observed in attempts.iter().filter(|_| !self.model.plan.is_logged()) {
            let attachment =
                &self.monitor.attachments[self.model.plan.indexes[observed.index_id].node];
            let relation = observed.attempt.relation;
            if !attachment
                .storage()
                .wait_for_cleanup(relation, DELETION_TIMEOUT)?
            {
                let detail = format!(
                    "the staged files of relation {relation} remain after {DELETION_TIMEOUT:?}"
                );
                self.model.record_violation(Promise::P2, detail);
            }
        }
        Ok(())
    }

    fn summarize_attempt(&self, observed: &ObservedAttempt) -> BuildSummary {
        let ObservedAttempt {
            index_id,
            cycle,
            ref attempt,
            ended,
        } = *observed;
        let plan = &self.model.plan;
        let index = &plan.indexes[index_id];
        let commit = attempt.outcome.ok();
        let report = commit.and_then(|commit| commit.report);
        let page_count = plan.plan_build(index, cycle).page_count;
        let write_seconds = (attempt.written - attempt.started).as_secs_f64();
        let publish_seconds = (ended - attempt.publish_started).as_secs_f64();
        BuildSummary {
            name: index.spec.name.clone(),
            node: plan.nodes[index.node].database.0,
            cycle,
            commit_lsn: commit.map(|commit| commit.lsn),
            abort_reason: attempt.outcome.err(),
            page_count,
            start_seconds: self.get_run_seconds(attempt.started),
            publish_start_seconds: self.get_run_seconds(attempt.publish_started),
            write_seconds,
            publish_seconds,
            total_seconds: write_seconds + publish_seconds,
            publish_rate: report
                .map(|_| f64::from(page_count) * PAGE_SIZE as f64 / publish_seconds),
            fence_hold_ms: report.map(|report| report.fence_hold_time.as_secs_f64() * 1e3),
            pass_count: report.map(|report| report.pass_count),
            uploaded_bytes: report.map(|report| report.uploaded_bytes),
            logged_bytes: report.map(|report| report.logged_bytes),
            builder_memory_bytes: attempt.private_memory_bytes,
        }
    }
}

fn filter_commits(attempts: &[ObservedAttempt]) -> impl Iterator<Item = &ObservedAttempt> {
    attempts
        .iter()
        .filter(|observed| observed.attempt.outcome.is_ok())
}

/// Returns the time that at least one of `spans` covers.
fn measure_union(mut spans: Vec<Range<Timestamp>>) -> Duration {
    spans.sort_by_key(|span| span.start);
    let (mut total, mut covered_until) = (Duration::ZERO, Timestamp(0));
    for span in spans {
        total += span.end - span.start.max(covered_until);
        covered_until = covered_until.max(span.end);
    }
    total
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn union_counts_overlaps_once_and_skips_gaps() {
        let spans = [(50, 60), (10, 30), (12, 15), (20, 35)]
            .map(|(start, end)| Timestamp(start)..Timestamp(end));
        assert_eq!(measure_union(spans.into()), Duration::from_nanos(35));
    }
}
