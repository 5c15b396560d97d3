//! One cycle: builds, the post-commit interval, resource accounting and verification.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use pagestage_cluster::print_message;
use pagestage_proto::PAGE_SIZE;

use super::Run;
use super::builds::ObservedAttempt;
use super::load::ForegroundLoad;
use super::summary::Observations;
use super::tables::DELETION_TIMEOUT;
use super::verify::{Expectation, verify_relations};
use crate::clock::{Timestamp, sleep_until};
use crate::latency::{Interval, IntervalKind};
use crate::model::{IndexStage, Promise};
use crate::report::{BuildSummary, CycleSummary, ResourceUsage, TransferredBytes};
use crate::resources::{read_device_written_bytes, read_network_sent_bytes, read_process_usage};

/// Time without a backlog that precedes a cycle that has no control interval.
const MAX_DRAIN_TIME: Duration = Duration::from_secs(3);

impl Run<'_> {
    pub(super) fn run_cycle(
        &self,
        cycle: u32,
        load: &ForegroundLoad<'_>,
        observations: &mut Observations,
    ) -> Result<()> {
        let schedule = &self.model.plan.workload.run;
        let (_, initial_bytes) = self.measure_usage(load);
        let (attempts, faults) = self.run_builds(cycle)?;
        let builds: Vec<_> = attempts
            .iter()
            .map(|attempt| self.summarize_attempt(attempt))
            .collect();
        let committed_builds = builds.iter().filter(|build| build.is_committed());
        let index_bytes: u64 = committed_builds.map(BuildSummary::get_index_bytes).sum();
        let publish_seconds = self.measure_publish_time(&attempts).as_secs_f64();
        print_message!(
            "cycle {cycle}: published {:.0} MB in {publish_seconds:.3} s",
            index_bytes as f64 / 1e6
        );

        let last_end = attempts.iter().map(|observed| observed.ended).max();
        let last_end = last_end.unwrap_or_else(Timestamp::now);
        let span = last_end..last_end + schedule.post_commit;
        sleep_until(span.end);
        self.check_staged_files_deleted(&attempts)?;
        let (resources, final_bytes) = self.measure_usage(load);
        // The last cycle's indexes are verified after the load has stopped.
        if cycle + 1 < schedule.cycles {
            observations.verified_page_count += self.verify_commits(&attempts)?;
            load.wait_for_steady_state(match schedule.control_each_cycle {
                true => schedule.warm_up,
                false => schedule.warm_up.min(MAX_DRAIN_TIME),
            });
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
        let intervals = &mut observations.intervals;
        intervals.extend(attempts.iter().flat_map(ObservedAttempt::list_intervals));
        intervals.push(Interval {
            kind: IntervalKind::PostCommit,
            cycle,
            span,
        });
        observations.builds.extend(builds);
        observations.faults.extend(faults);
        Ok(())
    }

    /// Returns the time during which any committed attempt was sending its pages to the store.
    fn measure_publish_time(&self, attempts: &[ObservedAttempt]) -> Duration {
        let spans = filter_commits(attempts).map(|observed| {
            // A logged build sends pages from its first eviction on.
            if self.model.plan.is_logged() {
                observed.attempt.started..observed.ended
            } else {
                observed.attempt.publish_started..observed.ended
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
