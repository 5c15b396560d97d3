//! Computes the report from what a run observed.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use pagestage::PublishMode;

use super::Run;
use super::load::ForegroundLoad;
use super::monitor::{SAMPLE_INTERVAL, TrafficSample};
use crate::bound::{BoundSummary, Verdict};
use crate::clock::Timestamp;
use crate::latency::{Interval, LatencyAggregator, LatencyHistogram, Percentiles, RequestClass};
use crate::model::{Model, Promise};
use crate::report::{
    BuildSummary, CycleSummary, FaultSummary, LoadSummary, NodeCounters, Report, TimelinePoint,
    find_growth,
};
use crate::workload::Mode;

const MAX_TIMELINE_POINTS: u32 = 400;

/// Time after a fault in which its node catches up and leads its groups again.
const FAULT_RECOVERY_TIME: Duration = Duration::from_secs(5);

/// What a run accumulates until its load stops.
#[derive(Default)]
pub struct Observations {
    pub load: LoadSummary,
    pub initial_counters: Vec<NodeCounters>,
    pub traffic: Vec<TrafficSample>,
    pub intervals: Vec<Interval>,
    /// Work of builds that ran in a build-free interval.
    pub disturbances: Vec<String>,
    /// Of all machines.
    pub builds: Vec<BuildSummary>,
    pub cycles: Vec<CycleSummary>,
    pub faults: Vec<FaultSummary>,
    pub verified_page_count: u64,
}

impl Run<'_> {
    /// Stops the load. The report is complete after the final verification and [`add_failures`].
    pub(super) fn create_report(
        &self,
        load: ForegroundLoad<'_>,
        mut observations: Observations,
    ) -> Result<Report> {
        let workload = &self.model.plan.workload;
        let elapsed = Timestamp::now() - self.origin;
        let slot_duration = (elapsed / MAX_TIMELINE_POINTS).max(SAMPLE_INTERVAL);
        let nodes = self.model.plan.nodes.iter().map(|node| node.database.0);
        let has_queries = load.has_queries();
        let mut aggregator =
            LatencyAggregator::new(&observations.intervals, nodes, self.origin, slot_duration);
        for fault in &observations.faults {
            let [start, end] =
                [fault.start_seconds, fault.end_seconds].map(|seconds| self.get_timestamp(seconds));
            aggregator.track_span(start..end + FAULT_RECOVERY_TIME);
        }
        load.stop(&mut aggregator)?;
        for (fault, latencies) in
            (observations.faults.iter_mut()).zip(aggregator.take_span_latencies())
        {
            fault.max_latency_ms = latencies;
        }
        let message = (aggregator.list_histograms(), observations.disturbances);
        let (histograms, disturbances): (Vec<_>, Vec<_>) =
            self.peers.exchange(message)?.into_iter().unzip();
        let bound = has_queries.then(|| {
            BoundSummary::evaluate(
                &histograms.into_iter().flatten().collect(),
                &observations.builds.iter().map(|build| build.node).collect(),
                disturbances.concat(),
            )
        });
        let slots = 0..elapsed.div_duration_f64(slot_duration).ceil() as u32;
        let timeline = slots.map(|slot| {
            self.compute_timeline_point(slot, slot_duration, &aggregator, &observations.traffic)
        });

        let mut counters = self.monitor.read_counters();
        let fence_hold = take_fence_holds(&observations.initial_counters, &mut counters);
        let count_eviction_errors = |counters: &[NodeCounters]| -> u64 {
            counters
                .iter()
                .map(|node| node.buffer.eviction_errors)
                .sum()
        };
        for _ in
            count_eviction_errors(&observations.initial_counters)..count_eviction_errors(&counters)
        {
            self.model
                .record_violation(Promise::P3, "the write of an eviction failed");
        }

        let index_bytes: u64 = observations
            .cycles
            .iter()
            .map(|cycle| cycle.index_bytes)
            .sum();
        let publish_seconds: f64 = observations
            .cycles
            .iter()
            .map(|cycle| cycle.publish_seconds)
            .sum();
        let publish_rate = if index_bytes == 0 {
            0.0
        } else {
            index_bytes as f64 / publish_seconds
        };
        let steal_fraction =
            find_max_steal_fraction(&observations.traffic, &observations.intervals);
        Ok(Report {
            name: workload.name.clone(),
            mode: workload
                .mode
                .unwrap_or(match self.monitor.get_config().publish.mode {
                    PublishMode::Fenced => Mode::Fenced,
                    PublishMode::Streamed => Mode::Streamed,
                    PublishMode::Overlapped => Mode::Overlapped,
                }),
            passed: false,
            failures: Vec::new(),
            violations: Default::default(),
            verified_page_count: observations.verified_page_count,
            publish_rate,
            roofline_fraction: publish_rate / self.roofline.publish_rate,
            fairness: compute_fairness(&observations.builds),
            within_foreground_bound: (bound.as_ref().map(|bound| bound.verdict))
                .filter(|verdict| *verdict != Verdict::Inconclusive)
                .map(|verdict| verdict == Verdict::Pass),
            worst_p99_ratio: bound.as_ref().and_then(BoundSummary::get_worst_ratio),
            bound,
            max_steal_fraction: (self.peers.exchange(steal_fraction)?.into_iter())
                .fold(0.0, f64::max),
            fence_hold,
            roofline: self.roofline.clone(),
            load: observations.load,
            timeline: timeline.collect(),
            builds: observations.builds,
            cycles: observations.cycles,
            faults: observations.faults,
            latencies: aggregator.compute_rows(),
            counters,
            workload: workload.document.clone(),
        })
    }

    fn compute_timeline_point(
        &self,
        slot: u32,
        slot_duration: Duration,
        aggregator: &LatencyAggregator,
        traffic: &[TrafficSample],
    ) -> TimelinePoint {
        let start = self.origin + slot_duration * slot;
        let span = start..start + slot_duration;
        TimelinePoint {
            seconds: self.get_run_seconds(start + slot_duration / 2),
            remote_read_p99_ms: aggregator.get_slot_p99_ms(RequestClass::RemoteRead, slot),
            durable_write_p99_ms: aggregator.get_slot_p99_ms(RequestClass::DurableWrite, slot),
            publish_rate: compute_rate(traffic, &span, |sample| sample.published_bytes),
            logged_write_rate: compute_rate(traffic, &span, |sample| sample.logged_bytes),
            steal_fraction: compute_steal_fraction(traffic, &span),
        }
    }
}

/// Returns Jain's index of the publish rates.
fn compute_fairness(builds: &[BuildSummary]) -> Option<f64> {
    let rates = Vec::from_iter(builds.iter().filter_map(|build| build.publish_rate));
    let square_sum: f64 = rates.iter().map(|rate| rate * rate).sum();
    (!rates.is_empty())
        .then(|| rates.iter().sum::<f64>().powi(2) / (rates.len() as f64 * square_sum))
}

fn find_max_steal_fraction(samples: &[TrafficSample], intervals: &[Interval]) -> f64 {
    (intervals.iter())
        .map(|interval| compute_steal_fraction(samples, &interval.span))
        .fold(0.0, f64::max)
}

fn compute_steal_fraction(samples: &[TrafficSample], span: &Range<Timestamp>) -> f64 {
    compute_rate(samples, span, |sample| sample.steal_time_us) / 1e6
}

/// Returns a counter's increase per second during `span`.
fn compute_rate(
    samples: &[TrafficSample],
    span: &Range<Timestamp>,
    get_counter: fn(&TrafficSample) -> u64,
) -> f64 {
    let [start_value, end_value] =
        [span.start, span.end].map(|time| interpolate_counter(samples, time, get_counter));
    (end_value - start_value) / (span.end - span.start).as_secs_f64()
}

/// Returns a counter's value at `time`, linear between samples and constant outside them.
fn interpolate_counter(
    samples: &[TrafficSample],
    time: Timestamp,
    get_counter: fn(&TrafficSample) -> u64,
) -> f64 {
    let (earlier, later) = samples.split_at(samples.partition_point(|sample| sample.time <= time));
    match (earlier.last(), later.first()) {
        (Some(before), Some(after)) => {
            let fraction = (time - before.time).div_duration_f64(after.time - before.time);
            get_counter(before) as f64
                + fraction * get_counter(after).saturating_sub(get_counter(before)) as f64
        }
        (before, after) => before.or(after).map_or(0, get_counter) as f64,
    }
}

/// Removes the fence hold times from `counters`, and returns the distribution of the run's own.
fn take_fence_holds(
    initial_counters: &[NodeCounters],
    counters: &mut [NodeCounters],
) -> Percentiles {
    let mut histogram = LatencyHistogram::default();
    for (initial, node) in initial_counters.iter().zip(counters) {
        let hold_count = (node.storage.fence_holds - initial.storage.fence_holds) as usize;
        for hold_time in node
            .storage
            .recent_fence_hold_times
            .drain(..)
            .rev()
            .take(hold_count)
        {
            histogram.record(hold_time.as_micros().try_into().unwrap_or(u32::MAX));
        }
    }
    histogram.compute_percentiles()
}

/// Adds the violation counts, and a message for each reason that the run has failed.
pub fn add_failures(report: &mut Report, model: &Model) {
    let plan = &model.plan;
    report.violations = model.get_violation_counts();
    let violations = report.violations.iter().filter(|(_, count)| **count > 0);
    report
        .failures
        .extend(violations.map(|(promise, count)| format!("{count} violations of {promise:?}")));

    let mut expected_commit_count = 0;
    for index in &plan.indexes {
        let must_commit = |&cycle: &u32| {
            index.spec.retry || plan.plan_build(index, cycle).cancel_at_block.is_none()
        };
        expected_commit_count += (0..plan.workload.run.cycles).filter(must_commit).count();
    }
    let commit_count = report
        .builds
        .iter()
        .filter(|build| build.is_committed())
        .filter(|build| plan.nodes.iter().any(|node| node.database.0 == build.node))
        .count();
    if commit_count != expected_commit_count {
        report.failures.push(format!(
            "{commit_count} builds committed, expected {expected_commit_count}"
        ));
    }
    for build in report
        .builds
        .iter()
        .filter(|_| plan.workload.faults.is_empty())
    {
        if let Some(reason) = build
            .abort_reason
            .filter(|reason| *reason != pagestage_proto::AbortReason::Requested)
        {
            report.failures.push(format!(
                "build `{}` on node {} aborted: {reason}",
                build.name, build.node
            ));
        }
    }
    if let Some(max_growth) = plan.workload.run.max_growth {
        let usage: Vec<_> = report.cycles.iter().map(|cycle| cycle.resources).collect();
        report.failures.extend(find_growth(&usage, max_growth));
    }
    if let Some(bound) = &report.bound
        && bound.verdict == Verdict::Fail
        && plan.workload.foreground.enforce_bound
    {
        report.failures.extend_from_slice(&bound.reasons);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::latency::IntervalKind;

    #[test]
    fn steal_fraction_is_that_of_the_worst_interval() {
        let to_time = |seconds| Timestamp(0) + Duration::from_secs(seconds);
        let samples = [(0, 0), (2, 250_000), (4, 1_250_000), (5, 2_250_000)].map(
            |(seconds, steal_time_us)| TrafficSample {
                time: to_time(seconds),
                published_bytes: 0,
                logged_bytes: 0,
                steal_time_us,
            },
        );
        let intervals = [0..2, 2..3, 3..3].map(|seconds| Interval {
            kind: IntervalKind::Write,
            cycle: 0,
            span: to_time(seconds.start)..to_time(seconds.end),
            builder_node: None,
        });
        assert_eq!(find_max_steal_fraction(&samples, &intervals), 0.5);
    }
}
