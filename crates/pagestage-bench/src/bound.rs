//! The foreground bound: paired p99 ratios, the null run and the verdict.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::latency::{IntervalKind, LatencyHistogram, LatencyKey, RequestClass};

/// A figure needs this many pairs.
pub const MIN_PAIR_COUNT: u32 = 8;
/// The median p99 ratio may reach this value...
const MAX_P99_RATIO: f64 = 1.5;
/// ...or any value if the median difference is at most this.
const MAX_P99_DIFFERENCE_MS: f64 = 0.5;
/// The null run's median ratios may differ from 1 by this much.
const MAX_NULL_DEVIATION: f64 = 0.15;
const MAX_REQUEST_MS: f64 = 1000.0;
/// With fewer samples the p99 equals the maximum, so the pair is not counted.
const MIN_SAMPLE_COUNT: u64 = 100;
/// The probability that the true median is outside its interval.
const INTERVAL_ERROR_PROBABILITY: f64 = 0.1;

/// The compute nodes whose samples are pooled.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum NodeGroup {
    /// Nodes that serve queries and build nothing.
    Bystanders,
    Builders,
}

/// The result of a run's latency measurement.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Verdict {
    Pass,
    Fail,
    /// The run has too few pairs or samples, or the machines are too noisy.
    Inconclusive,
}

/// One kind of interval against the control intervals, for one group and request class.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Figure {
    pub group: NodeGroup,
    pub class: RequestClass,
    pub interval: IntervalKind,
    /// False for the null run, and for a builder's node while it writes its index.
    pub is_bounded: bool,
    /// The p99 ratio of each pair that has enough samples, in ascending order.
    pub ratios: Vec<f64>,
    pub median_ratio: Option<f64>,
    /// A distribution-free 90% confidence interval of the median.
    pub ratio_interval: Option<[f64; 2]>,
    pub median_difference_ms: Option<f64>,
    pub median_control_p99_ms: Option<f64>,
    pub worst_node: Option<NodeRatio>,
}

/// One node's p99 ratio, with the samples of all pairs pooled.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct NodeRatio {
    pub node: u32,
    pub ratio: f64,
}

/// The highest latency of a set of intervals, over all request classes.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct SlowestRequest {
    #[serde(flatten)]
    pub key: LatencyKey,
    pub latency_ms: f64,
}

/// The foreground bound of a run, over all of its machines.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct BoundSummary {
    pub verdict: Verdict,
    /// Why the verdict is not [`Verdict::Pass`].
    pub reasons: Vec<String>,
    pub figures: Vec<Figure>,
    pub slowest_with_builds: Option<SlowestRequest>,
    pub slowest_without_builds: Option<SlowestRequest>,
}

type Histograms = BTreeMap<LatencyKey, LatencyHistogram>;

impl BoundSummary {
    /// `disturbances` describe work of builds that ran in a build-free interval.
    pub fn evaluate(
        histograms: &Histograms,
        builder_nodes: &BTreeSet<u32>,
        disturbances: Vec<String>,
    ) -> Self {
        let get_group = |key: &LatencyKey| match builder_nodes.contains(&key.node) {
            true => NodeGroup::Builders,
            false => NodeGroup::Bystanders,
        };
        let series: BTreeSet<_> = (histograms.keys())
            .filter(|key| RequestClass::BOUNDED.contains(&key.class))
            .filter(|key| key.interval != IntervalKind::Control)
            .map(|key| (get_group(key), key.class, key.interval))
            .collect();
        let figures = series.into_iter().map(|(group, class, interval)| {
            let is_selected = |key: &LatencyKey| get_group(key) == group && key.class == class;
            let selected = histograms.iter().filter(|(key, _)| is_selected(key));
            Figure::compute(group, class, interval, &Vec::from_iter(selected))
        });
        let mut summary = Self {
            verdict: Verdict::Pass,
            reasons: Vec::new(),
            figures: figures.collect(),
            slowest_with_builds: find_slowest_request(histograms, true),
            slowest_without_builds: find_slowest_request(histograms, false),
        };
        let mut noise = disturbances;
        noise.extend(summary.list_noise());
        // A noisy run proves no failure, but a figure that lacks samples does not excuse another.
        let findings = [
            (Verdict::Inconclusive, noise),
            (Verdict::Fail, summary.list_failures()),
            (Verdict::Inconclusive, summary.list_missing_samples()),
        ];
        if let Some(finding) = findings.into_iter().find(|(_, list)| !list.is_empty()) {
            (summary.verdict, summary.reasons) = finding;
        }
        summary
    }

    /// Returns the highest median ratio to which the bound applies.
    pub fn get_worst_ratio(&self) -> Option<f64> {
        (self.figures.iter().filter(|figure| figure.is_bounded))
            .filter_map(|figure| figure.median_ratio)
            .max_by(f64::total_cmp)
    }

    fn list_noise(&self) -> Vec<String> {
        let null_figures = Vec::from_iter(
            (self.figures.iter()).filter(|figure| figure.interval == IntervalKind::Null),
        );
        if null_figures.is_empty() {
            return vec![format!(
                "the run has no null intervals, which require run.cycles of at least {MIN_PAIR_COUNT} and a positive run.control"
            )];
        }
        let describe_noise = |figure: &Figure| {
            figure.describe_missing_pairs().or_else(|| {
                let ratio = figure.median_ratio?;
                ((ratio - 1.0).abs() > MAX_NULL_DEVIATION).then(|| {
                    let name = figure.get_name();
                    format!("{name}: the p99 ratio without builds is {ratio:.2}")
                })
            })
        };
        null_figures
            .into_iter()
            .filter_map(describe_noise)
            .collect()
    }

    fn list_failures(&self) -> Vec<String> {
        let describe_failure = |figure: &Figure| {
            let (ratio, difference_ms) = (figure.median_ratio?, figure.median_difference_ms?);
            let is_exceeded = ratio > MAX_P99_RATIO && difference_ms > MAX_P99_DIFFERENCE_MS;
            (figure.is_bounded && is_exceeded && figure.describe_missing_pairs().is_none()).then(
                || {
                    let name = figure.get_name();
                    format!("{name}: the p99 ratio is {ratio:.2}, and the limit {MAX_P99_RATIO}")
                },
            )
        };
        let mut failures = Vec::from_iter(self.figures.iter().filter_map(describe_failure));
        if describe_stall(self.slowest_without_builds).is_none() {
            failures.extend(describe_stall(self.slowest_with_builds));
        }
        failures
    }

    fn list_missing_samples(&self) -> Vec<String> {
        (self.figures.iter().filter(|figure| figure.is_bounded))
            .filter_map(Figure::describe_missing_pairs)
            // The stall may or may not be the builds' own.
            .chain(describe_stall(self.slowest_without_builds))
            .collect()
    }
}

fn describe_stall(request: Option<SlowestRequest>) -> Option<String> {
    let SlowestRequest { key, latency_ms } = request?;
    (latency_ms > MAX_REQUEST_MS).then(|| {
        format!(
            "a {} on node {} took {latency_ms:.0} ms in the {} interval of cycle {}",
            key.class, key.node, key.interval, key.cycle
        )
    })
}

fn find_slowest_request(histograms: &Histograms, has_builds: bool) -> Option<SlowestRequest> {
    (histograms.iter())
        .filter(|(key, _)| key.interval.has_builds() == has_builds)
        .map(|(&key, histogram)| SlowestRequest {
            key,
            latency_ms: histogram.compute_percentiles().max_ms,
        })
        .max_by(|first, second| first.latency_ms.total_cmp(&second.latency_ms))
}

impl Figure {
    fn compute(
        group: NodeGroup,
        class: RequestClass,
        interval: IntervalKind,
        histograms: &[(&LatencyKey, &LatencyHistogram)],
    ) -> Self {
        let pairs = pool_pairs(histograms, interval, |key| key.cycle);
        let sort_values = |get_value: fn(&[f64; 2]) -> f64| {
            let mut values = Vec::from_iter(pairs.values().map(get_value));
            values.sort_unstable_by(f64::total_cmp);
            values
        };
        let ratios = sort_values(|[control_ms, p99_ms]| p99_ms / control_ms);
        let differences_ms = sort_values(|[control_ms, p99_ms]| p99_ms - control_ms);
        let node_ratios = (pool_pairs(histograms, interval, |key| key.node).into_iter()).map(
            |(node, [control_ms, p99_ms])| NodeRatio {
                node,
                ratio: p99_ms / control_ms,
            },
        );
        Self {
            group,
            class,
            interval,
            is_bounded: interval.has_builds()
                && (group, interval) != (NodeGroup::Builders, IntervalKind::Write),
            median_ratio: compute_median(&ratios),
            ratio_interval: compute_median_interval(&ratios),
            median_difference_ms: compute_median(&differences_ms),
            median_control_p99_ms: compute_median(&sort_values(|[control_ms, _]| *control_ms)),
            worst_node: node_ratios.max_by(|first, second| first.ratio.total_cmp(&second.ratio)),
            ratios,
        }
    }

    fn get_name(&self) -> String {
        format!("{} of {} in {}", self.class, self.group, self.interval)
    }

    fn describe_missing_pairs(&self) -> Option<String> {
        let pair_count = self.ratios.len();
        (pair_count < MIN_PAIR_COUNT as usize).then(|| {
            format!(
                "{}: {pair_count} pairs have {MIN_SAMPLE_COUNT} samples per interval, and {MIN_PAIR_COUNT} are required",
                self.get_name()
            )
        })
    }
}

/// Pools the samples that have the same `get_pool`. Returns the p99 in milliseconds of the control
/// and of `interval`, for each pool in which both have enough samples.
fn pool_pairs(
    histograms: &[(&LatencyKey, &LatencyHistogram)],
    interval: IntervalKind,
    get_pool: fn(&LatencyKey) -> u32,
) -> BTreeMap<u32, [f64; 2]> {
    let mut pools = BTreeMap::<u32, [LatencyHistogram; 2]>::new();
    for (key, histogram) in histograms {
        let sides = [IntervalKind::Control, interval];
        if let Some(side) = sides.iter().position(|kind| *kind == key.interval) {
            pools.entry(get_pool(key)).or_default()[side].merge(histogram);
        }
    }
    (pools.into_iter())
        .map(|(pool, sides)| (pool, sides.map(|side| side.compute_percentiles())))
        .filter(|(_, sides)| sides.iter().all(|side| side.count >= MIN_SAMPLE_COUNT))
        .map(|(pool, sides)| (pool, sides.map(|side| side.p99_ms)))
        .collect()
}

pub fn compute_median(sorted_values: &[f64]) -> Option<f64> {
    let upper = *sorted_values.get(sorted_values.len() / 2)?;
    Some(upper.midpoint(sorted_values[(sorted_values.len() - 1) / 2]))
}

/// Returns the narrowest pair of order statistics that the sign test permits.
fn compute_median_interval(sorted_values: &[f64]) -> Option<[f64; 2]> {
    let count = sorted_values.len();
    // The binomial probability that exactly `rank` values are below the true median.
    let mut log_probability = -(count as f64) * 2f64.ln();
    let (mut tail_probability, mut interval) = (0.0, None);
    for rank in 0..count / 2 {
        tail_probability += log_probability.exp();
        if 2.0 * tail_probability > INTERVAL_ERROR_PROBABILITY {
            break;
        }
        interval = Some([sorted_values[rank], sorted_values[count - 1 - rank]]);
        log_probability += ((count - rank) as f64 / (rank + 1) as f64).ln();
    }
    interval
}

#[cfg(test)]
mod tests {
    use IntervalKind::{Control, Null, PostCommit, Publish, Write};

    use super::*;

    const BUILDER: u32 = 0;
    const BYSTANDER: u32 = 1;

    /// Eight cycles on a builder's node and two bystanders. `get_latency_us` overrides 1000 us.
    fn create_histograms(get_latency_us: impl Fn(LatencyKey) -> Option<u32>) -> Histograms {
        let mut histograms = Histograms::new();
        for (node, cycle) in (0..3).flat_map(|node| (0..8).map(move |cycle| (node, cycle))) {
            for interval in [Control, Null, Write, Publish, PostCommit] {
                let key = LatencyKey {
                    class: RequestClass::DurableWrite,
                    interval,
                    cycle,
                    node,
                };
                let latency_us = get_latency_us(key).unwrap_or(1000);
                (0..200).for_each(|_| histograms.entry(key).or_default().record(latency_us));
            }
        }
        histograms
    }

    fn evaluate_histograms(histograms: &Histograms) -> BoundSummary {
        BoundSummary::evaluate(histograms, &[BUILDER].into(), Vec::new())
    }

    fn get_verdict(get_latency_us: impl Fn(LatencyKey) -> Option<u32>) -> Verdict {
        evaluate_histograms(&create_histograms(get_latency_us)).verdict
    }

    #[test]
    fn bound_applies_to_every_phase_except_a_builders_own_write() {
        for node in [BUILDER, BYSTANDER] {
            for interval in [Write, Publish, PostCommit] {
                let is_slow = |key: LatencyKey| (key.node, key.interval) == (node, interval);
                let expected = match (node, interval) {
                    (BUILDER, Write) => Verdict::Pass,
                    _ => Verdict::Fail,
                };
                assert_eq!(get_verdict(|key| is_slow(key).then_some(1600)), expected);
                assert_eq!(
                    get_verdict(|key| is_slow(key).then_some(1500)),
                    Verdict::Pass
                );
            }
        }
    }

    #[test]
    fn small_difference_passes_at_any_ratio() {
        for (publish_us, expected) in [(690, Verdict::Pass), (710, Verdict::Fail)] {
            let get_latency_us = |key: LatencyKey| match key.interval {
                Publish => Some(publish_us),
                _ => Some(200),
            };
            assert_eq!(get_verdict(get_latency_us), expected);
        }
    }

    #[test]
    fn figure_is_the_median_of_ratios_within_each_pair() {
        // The machine's speed drifts by a factor of 8, and the ratio is 1 + cycle / 10.
        let histograms = create_histograms(|key| {
            let percent = 100 + u32::from(key.interval == Publish) * key.cycle * 10;
            Some((8 - key.cycle) * 2 * percent + u32::from(key.node == 2 && percent > 100))
        });
        let summary = evaluate_histograms(&histograms);
        let figure = (summary.figures.iter())
            .find(|figure| (figure.group, figure.interval) == (NodeGroup::Bystanders, Publish))
            .unwrap();
        let [low, high] = figure.ratio_interval.unwrap();
        let percents = [low, figure.median_ratio.unwrap(), high].map(|ratio| ratio * 100.0);
        assert_eq!(percents.map(f64::round), [110.0, 135.0, 160.0]);
        assert_eq!(summary.verdict, Verdict::Pass);
    }

    #[test]
    fn worst_node_is_named() {
        let is_slow = |key: LatencyKey| (key.node, key.interval) == (2, Write);
        let summary = evaluate_histograms(&create_histograms(|key| is_slow(key).then_some(2000)));
        let worst_nodes = summary.figures.iter().flat_map(|figure| figure.worst_node);
        let slow_nodes = Vec::from_iter(worst_nodes.filter(|worst| worst.ratio > 1.0));
        assert_eq!(
            slow_nodes,
            [NodeRatio {
                node: 2,
                ratio: 2.0
            }]
        );
    }

    #[test]
    fn noisy_null_run_makes_any_result_inconclusive() {
        for (null_us, publish_us) in [(840, 1000), (1160, 1000), (1160, 2000)] {
            let verdict = get_verdict(|key| match key.interval {
                Null => Some(null_us),
                Publish => Some(publish_us),
                _ => None,
            });
            assert_eq!(verdict, Verdict::Inconclusive);
        }
    }

    #[test]
    fn missing_pair_or_disturbance_is_inconclusive() {
        for interval in [Control, Null, Publish] {
            let mut histograms = create_histograms(|_| None);
            histograms.retain(|key, _| (key.interval, key.cycle) != (interval, 3));
            let verdict = evaluate_histograms(&histograms).verdict;
            assert_eq!(verdict, Verdict::Inconclusive, "{interval}");
        }
        let (histograms, disturbances) = (create_histograms(|_| None), vec!["text".to_owned()]);
        let summary = BoundSummary::evaluate(&histograms, &[BUILDER].into(), disturbances);
        assert_eq!(summary.verdict, Verdict::Inconclusive);
    }

    #[test]
    fn one_stall_fails_unless_a_build_free_interval_also_has_one() {
        let mut histograms = create_histograms(|_| None);
        for (interval, expected) in [(Write, Verdict::Fail), (Null, Verdict::Inconclusive)] {
            let key = LatencyKey {
                class: RequestClass::CachedRead,
                interval,
                cycle: 5,
                node: BUILDER,
            };
            histograms.entry(key).or_default().record(1_100_000);
            assert_eq!(evaluate_histograms(&histograms).verdict, expected);
        }
    }

    #[test]
    fn median_interval_has_the_ranks_of_the_sign_test() {
        for (count, expected) in [
            (4, None),
            (5, Some([1.0, 5.0])),
            (8, Some([2.0, 7.0])),
            (20, Some([6.0, 15.0])),
        ] {
            let values = Vec::from_iter((1..=count).map(f64::from));
            assert_eq!(compute_median_interval(&values), expected, "{count}");
        }
    }
}
