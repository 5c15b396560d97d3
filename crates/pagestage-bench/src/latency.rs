//! Latency samples, and their attribution to the intervals of a run.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read, Write};
use std::ops::Range;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::clock::Timestamp;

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

/// What the builds are doing.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum IntervalKind {
    /// No builds: the reference of a pair.
    Control,
    /// No builds either. Its ratio to the control is the noise of the measurement.
    Null,
    Write,
    Publish,
    /// From the end of a build until the cycle's deferred work has ended.
    PostCommit,
}

impl IntervalKind {
    pub fn has_builds(self) -> bool {
        !matches!(self, Self::Control | Self::Null)
    }

    /// Where intervals overlap, the one with the highest precedence applies.
    fn get_precedence(self) -> u8 {
        match self {
            Self::Control | Self::Null | Self::PostCommit => 0,
            Self::Write => 1,
            Self::Publish => 2,
        }
    }
}

/// A time range of a run.
#[derive(Debug, Clone)]
pub struct Interval {
    pub kind: IntervalKind,
    pub cycle: u32,
    pub span: Range<Timestamp>,
    /// The node whose build this is. A builder's node has only the intervals of its own builds,
    /// and a bystander those of all builds.
    pub builder_node: Option<u32>,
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
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u32)>", into = "Vec<(u64, u32)>")]
pub struct LatencyHistogram(Histogram<u32>);

impl From<Vec<(u64, u32)>> for LatencyHistogram {
    fn from(buckets: Vec<(u64, u32)>) -> Self {
        let mut histogram = Self::default();
        for (latency_us, count) in buckets {
            (histogram.0.record_n(latency_us, count)).expect("the histogram resizes");
        }
        histogram
    }
}

impl From<LatencyHistogram> for Vec<(u64, u32)> {
    fn from(histogram: LatencyHistogram) -> Self {
        (histogram.0.iter_recorded())
            .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
            .collect()
    }
}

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

    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes");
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
}

/// The highest latency in milliseconds, by class and compute node.
pub type MaxLatencies = BTreeMap<RequestClass, BTreeMap<u32, f64>>;

/// The kind and cycle of the interval that applies to one node from each time until the next key.
type Transitions = BTreeMap<Timestamp, Option<(IntervalKind, u32)>>;

fn compute_transitions(all_intervals: &[Interval], node: u32) -> Transitions {
    let is_builder = (all_intervals.iter()).any(|interval| interval.builder_node == Some(node));
    let intervals = all_intervals.iter().filter(|interval| {
        !is_builder || interval.builder_node.is_none_or(|builder| builder == node)
    });
    let find_interval = |time| {
        (intervals.clone())
            .filter(|interval| interval.span.contains(&time))
            .max_by_key(|interval| interval.kind.get_precedence())
            .map(|interval| (interval.kind, interval.cycle))
    };
    (intervals.clone())
        .flat_map(|interval| [interval.span.start, interval.span.end])
        .map(|time| (time, find_interval(time)))
        .collect()
}

/// Aggregates samples by interval, and those of the bounded classes also by time slot.
pub struct LatencyAggregator {
    transitions: BTreeMap<u32, Transitions>,
    origin: Timestamp,
    slot_duration: Duration,
    by_interval: BTreeMap<LatencyKey, LatencyHistogram>,
    by_slot: BTreeMap<(RequestClass, u32), LatencyHistogram>,
    by_span: Vec<(Range<Timestamp>, MaxLatencies)>,
}

impl LatencyAggregator {
    /// Slot 0 starts at `origin`; earlier samples are ignored.
    pub fn new(
        intervals: &[Interval],
        nodes: impl IntoIterator<Item = u32>,
        origin: Timestamp,
        slot_duration: Duration,
    ) -> Self {
        Self {
            transitions: (nodes.into_iter())
                .map(|node| (node, compute_transitions(intervals, node)))
                .collect(),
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
        if let Some((_, &Some((interval, cycle)))) =
            self.transitions[&node].range(..=arrival).next_back()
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

    /// Returns one row per key that has samples.
    pub fn compute_rows(&self) -> Vec<LatencyRow> {
        (self.by_interval.iter())
            .map(|(&key, histogram)| LatencyRow {
                key,
                percentiles: histogram.compute_percentiles(),
            })
            .collect()
    }

    /// Returns what the foreground bound needs: the distributions of the bounded classes, and only
    /// the maximum of the others.
    pub fn list_histograms(&self) -> Vec<(LatencyKey, LatencyHistogram)> {
        let reduce_histogram =
            |(&key, histogram): (&LatencyKey, &LatencyHistogram)| match RequestClass::BOUNDED
                .contains(&key.class)
            {
                true => (key, histogram.clone()),
                false => (key, vec![(histogram.0.max(), 1)].into()),
            };
        self.by_interval.iter().map(reduce_histogram).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
    fn histogram_round_trips() {
        let mut histogram = LatencyHistogram::default();
        (0..1000).for_each(|index| histogram.record(index * index));
        let text = serde_json::to_string(&histogram).unwrap();
        let copy: LatencyHistogram = serde_json::from_str(&text).unwrap();
        assert_eq!(copy.compute_percentiles(), histogram.compute_percentiles());
    }

    #[test]
    fn builder_follows_its_own_builds_and_bystander_follows_all() {
        use IntervalKind::{Control, PostCommit, Publish, Write};
        let intervals = [
            (Control, None, 0..1),
            (Write, Some(0), 2..3),
            (Publish, Some(0), 3..4),
            (PostCommit, Some(0), 4..7),
            (Write, Some(1), 2..5),
            (Publish, Some(1), 5..6),
            (PostCommit, Some(1), 6..7),
        ]
        .map(|(kind, builder_node, span)| Interval {
            kind,
            cycle: 0,
            span: Timestamp(span.start)..Timestamp(span.end),
            builder_node,
        });
        let list_kinds = |node| {
            let transitions = compute_transitions(&intervals, node);
            Vec::from_iter((0..8).filter_map(|time| {
                let (_, interval) = transitions.range(..=Timestamp(time)).next_back()?;
                interval.map(|(kind, _)| kind)
            }))
        };
        let expected = [
            [Control, Write, Publish, PostCommit, PostCommit, PostCommit],
            [Control, Write, Write, Write, Publish, PostCommit],
            [Control, Write, Publish, Write, Publish, PostCommit],
        ];
        assert_eq!([0, 1, 2].map(list_kinds), expected);
    }
}
