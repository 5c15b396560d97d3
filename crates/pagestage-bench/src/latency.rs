//! Latency samples, their attribution to the intervals of a run, and the foreground bound.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read, Write};
use std::ops::Range;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::clock::Timestamp;

/// An interval's p99 may be this multiple of the control's...
const MAX_P99_RATIO: f64 = 1.5;
/// ...or exceed the control's by this much, whichever is more.
const P99_ALLOWANCE_MS: f64 = 0.5;
/// An interval that is this much faster than the control shows that the control was disturbed.
const MAX_CONTROL_P99_RATIO: f64 = 2.0;
/// No request may exceed the control's maximum by more than this.
const MAX_ALLOWANCE_MS: f64 = 100.0;
/// With fewer samples the p99 equals the maximum, so only the bound on the maximum applies.
const MIN_P99_SAMPLE_COUNT: u64 = 100;

/// The work that a request turned out to need.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::Display,
    strum::FromRepr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[repr(u8)]
pub enum RequestClass {
    /// A single-page read from the store.
    RemoteRead,
    /// A page write, until its log record is durable.
    DurableWrite,
    /// A single-page read from the buffer pool.
    CachedRead,
    RangeRead,
    LocalWrite,
    /// A read of a relation that another process is building.
    BuildingRead,
    /// A linearizable single-page read from the store.
    LatestRead,
    /// A request that returned an error.
    Failed,
}

impl RequestClass {
    /// The classes to which the foreground bound applies.
    pub const BOUNDED: [Self; 2] = [Self::RemoteRead, Self::DurableWrite];
}

/// One request, timed from its scheduled arrival so that queueing behind a stall counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Sample {
    pub class: RequestClass,
    pub arrival: Timestamp,
    pub latency_us: u32,
}

impl Sample {
    pub const ENCODED_SIZE: usize = 13;

    pub fn write_to(self, writer: &mut impl Write) -> io::Result<()> {
        let bits = u128::from(self.class as u8) << 96
            | u128::from(self.latency_us) << 64
            | u128::from(self.arrival.0);
        writer.write_all(&bits.to_le_bytes()[..Self::ENCODED_SIZE])
    }

    /// Returns `None` at the end of the input.
    pub fn read_from(reader: &mut impl Read) -> io::Result<Option<Self>> {
        let mut bytes = [0; size_of::<u128>()];
        match reader.read_exact(&mut bytes[..Self::ENCODED_SIZE]) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(None),
            result => result?,
        }
        let bits = u128::from_le_bytes(bytes);
        Ok(Some(Self {
            class: RequestClass::from_repr((bits >> 96) as u8).ok_or(ErrorKind::InvalidData)?,
            arrival: Timestamp(bits as u64),
            latency_us: (bits >> 64) as u32,
        }))
    }
}

/// What the builds are doing. Where intervals overlap, the later variant applies.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum IntervalKind {
    Control,
    Write,
    Publish,
    PostCommit,
}

/// A time range of a run. It applies to all nodes, because they share the store.
#[derive(Debug, Clone)]
pub struct Interval {
    pub kind: IntervalKind,
    pub cycle: u32,
    pub span: Range<Timestamp>,
}

/// A latency distribution.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

/// A histogram of microseconds with three significant digits.
#[derive(Debug, Clone)]
pub struct LatencyHistogram(Histogram<u32>);

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self(Histogram::new(3).expect("3 significant digits are supported"))
    }
}

impl LatencyHistogram {
    pub fn record(&mut self, latency_us: u32) {
        self.0
            .record(latency_us.into())
            .expect("the histogram resizes to any u32");
    }

    pub fn compute_percentiles(&self) -> Percentiles {
        let get_quantile_ms = |quantile| self.0.value_at_quantile(quantile) as f64 / 1000.0;
        Percentiles {
            count: self.0.len(),
            p50_ms: get_quantile_ms(0.5),
            p99_ms: get_quantile_ms(0.99),
            p999_ms: get_quantile_ms(0.999),
            max_ms: get_quantile_ms(1.0),
        }
    }
}

/// The requests of one class that arrived at one node in one interval.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LatencyKey {
    pub class: RequestClass,
    pub interval: IntervalKind,
    pub cycle: u32,
    pub node: u32,
}

/// The latencies of one [`LatencyKey`].
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct LatencyRow {
    #[serde(flatten)]
    pub key: LatencyKey,
    #[serde(flatten)]
    pub percentiles: Percentiles,
    /// The p99 divided by that of the node's control interval, where the bound on p99 applies.
    pub p99_ratio: Option<f64>,
    /// `None` where the bound does not apply. False if the control has too few samples or was disturbed.
    pub within_bound: Option<bool>,
    /// Why `within_bound` is false.
    pub bound_failure: Option<String>,
}

impl LatencyRow {
    fn compare_with_control(&mut self, control: Percentiles) {
        if control.count < MIN_P99_SAMPLE_COUNT {
            self.within_bound = Some(false);
            self.bound_failure = Some(format!("the control has only {} samples", control.count));
            return;
        }
        let Percentiles {
            count,
            p99_ms,
            max_ms,
            ..
        } = self.percentiles;
        let has_p99 = count >= MIN_P99_SAMPLE_COUNT;
        let p99_limit_ms = (control.p99_ms * MAX_P99_RATIO).max(control.p99_ms + P99_ALLOWANCE_MS);
        let is_control_disturbed =
            control.p99_ms > MAX_CONTROL_P99_RATIO * p99_ms + P99_ALLOWANCE_MS;
        self.p99_ratio = has_p99.then(|| p99_ms / control.p99_ms);
        self.bound_failure = if has_p99 && p99_ms > p99_limit_ms {
            Some(format!(
                "the p99 is {p99_ms:.2} ms, and the limit {p99_limit_ms:.2} ms"
            ))
        } else if has_p99 && is_control_disturbed {
            Some(format!(
                "the control was disturbed, with a p99 of {:.2} ms against {p99_ms:.2} ms",
                control.p99_ms
            ))
        } else {
            let limit_ms = control.max_ms + MAX_ALLOWANCE_MS;
            (max_ms > limit_ms)
                .then(|| format!("the maximum is {max_ms:.0} ms, and the limit {limit_ms:.0} ms"))
        };
        self.within_bound = Some(self.bound_failure.is_none());
    }
}

/// Describes the row outside the bound that has the highest p99 ratio, if there is one.
pub fn describe_bound_failure(rows: &[LatencyRow]) -> Option<String> {
    let get_ratio = |row: &LatencyRow| row.p99_ratio.unwrap_or(0.0);
    let row = (rows.iter().filter(|row| row.bound_failure.is_some()))
        .max_by(|first, second| get_ratio(first).total_cmp(&get_ratio(second)))?;
    let LatencyKey {
        class,
        interval,
        cycle,
        node,
    } = row.key;
    Some(format!(
        "{class} on node {node} is outside the foreground bound in the {interval} interval of cycle {cycle}: {}",
        row.bound_failure.as_ref()?
    ))
}

/// Returns, for each kind of interval, the median p99 ratio over the cycles of the worst node and class.
pub fn compute_median_ratios(rows: &[LatencyRow]) -> BTreeMap<IntervalKind, f64> {
    let mut series = BTreeMap::<_, Vec<f64>>::new();
    for row in rows {
        let key = LatencyKey {
            cycle: 0,
            ..row.key
        };
        series.entry(key).or_default().extend(row.p99_ratio);
    }
    let mut worst_medians = BTreeMap::new();
    for (key, mut ratios) in series {
        ratios.sort_unstable_by(f64::total_cmp);
        if let Some(&median) = ratios.get(ratios.len() / 2) {
            let worst_median = worst_medians.entry(key.interval).or_insert(median);
            *worst_median = median.max(*worst_median);
        }
    }
    worst_medians
}

/// The highest latency in milliseconds, by class and compute node.
pub type MaxLatencies = BTreeMap<RequestClass, BTreeMap<u32, f64>>;

/// Aggregates samples by interval, and those of the bounded classes also by time slot.
pub struct LatencyAggregator {
    /// The interval that applies from each time until the next key.
    transitions: BTreeMap<Timestamp, Option<(IntervalKind, u32)>>,
    origin: Timestamp,
    slot_duration: Duration,
    by_interval: BTreeMap<LatencyKey, LatencyHistogram>,
    by_slot: BTreeMap<(RequestClass, u32), LatencyHistogram>,
    by_span: Vec<(Range<Timestamp>, MaxLatencies)>,
}

impl LatencyAggregator {
    /// Slot 0 starts at `origin`; earlier samples are ignored.
    pub fn new(intervals: &[Interval], origin: Timestamp, slot_duration: Duration) -> Self {
        let find_interval = |time| {
            let containing = intervals
                .iter()
                .filter(|interval| interval.span.contains(&time));
            containing
                .map(|interval| (interval.kind, interval.cycle))
                .max()
        };
        let boundaries = intervals
            .iter()
            .flat_map(|interval| [interval.span.start, interval.span.end]);
        Self {
            transitions: boundaries.map(|time| (time, find_interval(time))).collect(),
            origin,
            slot_duration,
            by_interval: BTreeMap::new(),
            by_slot: BTreeMap::new(),
            by_span: Vec::new(),
        }
    }

    /// Also records the highest latencies of the requests that overlap `span`.
    pub fn track_span(&mut self, span: Range<Timestamp>) {
        self.by_span.push((span, MaxLatencies::new()));
    }

    /// Returns the result of each call of [`Self::track_span`], in order.
    pub fn take_span_latencies(&mut self) -> impl Iterator<Item = MaxLatencies> {
        self.by_span.drain(..).map(|(_, latencies)| latencies)
    }

    pub fn add_sample(&mut self, node: u32, sample: Sample) {
        let Sample {
            class,
            arrival,
            latency_us,
        } = sample;
        if arrival < self.origin {
            return;
        }
        for (span, latencies) in &mut self.by_span {
            if arrival < span.end
                && arrival + Duration::from_micros(latency_us.into()) >= span.start
            {
                let max_ms = latencies.entry(class).or_default().entry(node).or_default();
                *max_ms = max_ms.max(f64::from(latency_us) / 1000.0);
            }
        }
        if RequestClass::BOUNDED.contains(&class) {
            let slot = (arrival - self.origin).div_duration_f64(self.slot_duration) as u32;
            self.by_slot
                .entry((class, slot))
                .or_default()
                .record(latency_us);
        }
        if let Some((_, &Some((interval, cycle)))) = self.transitions.range(..=arrival).next_back()
        {
            let key = LatencyKey {
                class,
                interval,
                cycle,
                node,
            };
            self.by_interval.entry(key).or_default().record(latency_us);
        }
    }

    /// Returns the p99 of `class` over all nodes in `slot`, if a request arrived in it.
    pub fn get_slot_p99_ms(&self, class: RequestClass, slot: u32) -> Option<f64> {
        Some(
            self.by_slot
                .get(&(class, slot))?
                .compute_percentiles()
                .p99_ms,
        )
    }

    /// Returns the key of the last control interval up to the cycle of `key`.
    fn find_control_key(&self, key: LatencyKey) -> LatencyKey {
        let interval = IntervalKind::Control;
        let cycle = (self.transitions.values().flatten())
            .rfind(|(kind, cycle)| *kind == interval && *cycle <= key.cycle)
            .map_or(0, |(_, cycle)| *cycle);
        LatencyKey {
            interval,
            cycle,
            ..key
        }
    }

    /// Returns one row per key that has samples, checked against the foreground bound.
    pub fn compute_rows(&self) -> Vec<LatencyRow> {
        let get_percentiles = |key| {
            self.by_interval
                .get(&key)
                .map(LatencyHistogram::compute_percentiles)
                .unwrap_or_default()
        };
        let compute_row = |&key: &LatencyKey| {
            let mut row = LatencyRow {
                key,
                percentiles: get_percentiles(key),
                p99_ratio: None,
                within_bound: None,
                bound_failure: None,
            };
            if key.interval != IntervalKind::Control && RequestClass::BOUNDED.contains(&key.class) {
                row.compare_with_control(get_percentiles(self.find_control_key(key)));
            }
            row
        };
        self.by_interval.keys().map(compute_row).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CONTROL_TIME: u64 = 15;
    const PUBLISH_TIME: u64 = 35;

    /// Aggregates (node, arrival, sample count, latency in microseconds) groups of remote reads.
    fn compute_rows(groups: &[(u32, u64, usize, u32)]) -> Vec<LatencyRow> {
        let intervals = [
            (IntervalKind::Control, 10, 20),
            (IntervalKind::Publish, 30, 40),
            (IntervalKind::Write, 20, 50),
        ]
        .map(|(kind, start, end)| Interval {
            kind,
            cycle: 0,
            span: Timestamp(start)..Timestamp(end),
        });
        let mut aggregator =
            LatencyAggregator::new(&intervals, Timestamp(0), Duration::from_secs(1));
        for &(node, arrival, count, latency_us) in groups {
            let sample = Sample {
                class: RequestClass::RemoteRead,
                arrival: Timestamp(arrival),
                latency_us,
            };
            (0..count).for_each(|_| aggregator.add_sample(node, sample));
        }
        aggregator.compute_rows()
    }

    fn is_within_bound(groups: &[(u32, u64, usize, u32)]) -> bool {
        compute_rows(groups)
            .iter()
            .all(|row| row.within_bound != Some(false))
    }

    #[test]
    fn control_that_is_much_slower_than_an_interval_fails_the_bound() {
        let is_accepted = |control_us| {
            is_within_bound(&[
                (0, CONTROL_TIME, 100, control_us),
                (0, PUBLISH_TIME, 100, 5000),
            ])
        };
        assert!(is_accepted(10_000));
        assert!(!is_accepted(11_000));
    }

    #[test]
    fn each_cycle_is_compared_with_the_last_control_before_it() {
        use IntervalKind::{Control, Publish};
        let steps = [
            (Control, 0, 100),
            (Publish, 0, 200),
            (Control, 1, 400),
            (Publish, 1, 400),
            (Publish, 2, 1600),
            (Control, 3, 50),
        ];
        let intervals = Vec::from_iter((0..).zip(steps).map(|(time, (kind, cycle, _))| Interval {
            kind,
            cycle,
            span: Timestamp(time)..Timestamp(time + 1),
        }));
        let mut aggregator =
            LatencyAggregator::new(&intervals, Timestamp(0), Duration::from_secs(1));
        for (time, (_, _, latency_us)) in (0..).zip(steps) {
            let sample = Sample {
                class: RequestClass::DurableWrite,
                arrival: Timestamp(time),
                latency_us,
            };
            (0..100).for_each(|_| aggregator.add_sample(0, sample));
        }
        let rows = aggregator.compute_rows();
        let ratios = Vec::from_iter(rows.iter().filter_map(|row| row.p99_ratio));
        assert_eq!(ratios, [2.0, 1.0, 4.0]);
        assert_eq!(compute_median_ratios(&rows), [(Publish, 2.0)].into());
    }

    #[test]
    fn sample_round_trips() {
        let sample = Sample {
            class: RequestClass::Failed,
            arrival: Timestamp(u64::MAX - 1),
            latency_us: u32::MAX - 2,
        };
        let mut bytes = Vec::new();
        sample.write_to(&mut bytes).unwrap();
        let mut reader = bytes.as_slice();
        assert_eq!(Sample::read_from(&mut reader).unwrap(), Some(sample));
        assert_eq!(Sample::read_from(&mut reader).unwrap(), None);
    }

    #[test]
    fn publish_takes_precedence_over_an_overlapping_write_interval() {
        let rows = compute_rows(&[5, 15, 25, 35, 45, 55].map(|arrival| (0, arrival, 1, 100)));
        let counts: Vec<_> = rows
            .iter()
            .map(|row| (row.key.interval, row.percentiles.count))
            .collect();
        assert_eq!(
            counts,
            [
                (IntervalKind::Control, 1),
                (IntervalKind::Write, 2),
                (IntervalKind::Publish, 1)
            ]
        );
    }

    #[test]
    fn p99_limit_is_the_larger_of_the_ratio_and_the_allowance() {
        for (control_us, publish_us, expected) in [
            (200, 690, true),
            (200, 710, false),
            (4000, 5900, true),
            (4000, 6100, false),
        ] {
            let groups = [
                (0, CONTROL_TIME, 100, control_us),
                (0, PUBLISH_TIME, 100, publish_us),
            ];
            assert_eq!(is_within_bound(&groups), expected, "{groups:?}");
        }
    }

    #[test]
    fn one_stalled_request_exceeds_the_bound() {
        for (stall_us, expected) in [(99_000, true), (102_000, false)] {
            let groups = [
                (0, CONTROL_TIME, 100, 1000),
                (0, PUBLISH_TIME, 1000, 1000),
                (0, PUBLISH_TIME, 1, stall_us),
            ];
            assert_eq!(is_within_bound(&groups), expected, "{stall_us}");
        }
    }

    #[test]
    fn each_node_needs_its_own_control_samples() {
        assert!(!is_within_bound(&[
            (0, CONTROL_TIME, 100, 100),
            (1, PUBLISH_TIME, 100, 100)
        ]));
    }
}
