//! The result of a run. Its serialization is the output of `bench run --json`.
//!
//! Rates are bytes per second, and points in time are seconds since the end of the warm-up.

mod growth;
mod html;
mod plot;
mod text;

use std::collections::BTreeMap;

use pagestage::Statistics;
use pagestage_buffer::BufferStatistics;
use pagestage_proto::{AbortReason, Lsn, PAGE_SIZE};
use serde::{Deserialize, Serialize};

pub use growth::{MIN_GROWTH_CYCLES, find_growth};
pub use html::PlotFile;
pub use text::create_table;

use crate::bound::{BoundSummary, Verdict};
use crate::latency::{LatencyRow, MaxLatencies, Percentiles};
use crate::model::Promise;
use crate::resources::ProcessUsage;
use crate::roofline::Roofline;
use crate::workload::{FaultKind, Mode};

/// Everything that a run measured.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Report {
    pub name: String,
    pub mode: Mode,
    /// Whether `failures` is empty.
    pub passed: bool,
    pub failures: Vec<String>,
    pub violations: BTreeMap<Promise, u64>,
    /// Pages read from the store and compared, not counting those of foreground requests.
    pub verified_page_count: u64,
    /// Committed index bytes over the time during which any of those builds was publishing.
    /// In logged mode that is the whole build.
    pub publish_rate: f64,
    pub roofline_fraction: f64,
    /// Jain's index of the builds' publish rates.
    #[serde(default)]
    pub fairness: Option<f64>,
    /// `None` without foreground load, and if the verdict is inconclusive.
    pub within_foreground_bound: Option<bool>,
    /// The highest median ratio to which the bound applies.
    pub worst_p99_ratio: Option<f64>,
    #[serde(default)]
    pub bound: Option<BoundSummary>,
    /// The share of a compute machine's CPU time that its host took, in the worst interval.
    #[serde(default)]
    pub max_steal_fraction: f64,
    pub fence_hold: Percentiles,
    pub roofline: Roofline,
    pub load: LoadSummary,
    pub builds: Vec<BuildSummary>,
    pub cycles: Vec<CycleSummary>,
    pub faults: Vec<FaultSummary>,
    pub latencies: Vec<LatencyRow>,
    pub counters: Vec<NodeCounters>,
    pub timeline: Vec<TimelinePoint>,
    /// The workload's keys, after `extends` and `--set`.
    pub workload: toml::Table,
}

/// The foreground load over all nodes.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct LoadSummary {
    pub requests_per_second: f64,
    /// The highest open-loop rate without builds, if the run measured it.
    pub capacity_requests_per_second: Option<f64>,
}

/// One attempt to build an index.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BuildSummary {
    pub name: String,
    pub node: u32,
    pub cycle: u32,
    pub commit_lsn: Option<Lsn>,
    pub abort_reason: Option<AbortReason>,
    /// Size of the complete index.
    pub page_count: u32,
    pub start_seconds: f64,
    pub publish_start_seconds: f64,
    pub write_seconds: f64,
    /// From the call of `finish` until a separate store client has read the committed index.
    pub publish_seconds: f64,
    /// Excludes the wait for `run.finish_together` and `run.finish_at`.
    pub total_seconds: f64,
    pub publish_rate: Option<f64>,
    pub fence_hold_ms: Option<f64>,
    pub pass_count: Option<u32>,
    /// Uncompressed bytes sent as extents.
    pub uploaded_bytes: Option<u64>,
    /// Uncompressed bytes sent as log records.
    pub logged_bytes: Option<u64>,
    /// The builder's resident anonymous memory at the end of the attempt.
    pub builder_memory_bytes: u64,
}

impl BuildSummary {
    pub fn is_committed(&self) -> bool {
        self.commit_lsn.is_some()
    }

    pub fn get_index_bytes(&self) -> u64 {
        u64::from(self.page_count) * PAGE_SIZE as u64
    }
}

/// One cycle, from the start of its builds to the end of its post-commit interval.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CycleSummary {
    pub cycle: u32,
    pub index_bytes: u64,
    /// Time during which any committed build was publishing.
    pub publish_seconds: f64,
    /// Includes the writes of the foreground load.
    pub disk_bytes_per_index_byte: Option<f64>,
    pub bytes: TransferredBytes,
    /// At the end of the cycle.
    pub resources: ResourceUsage,
}

/// Disk and network traffic, as the kernel counts it. `None` where it cannot be measured.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct TransferredBytes {
    /// By service, query, builder and worker processes, including pages deleted before write-back.
    pub compute_written: u64,
    pub store_written: Option<u64>,
    /// To the first compute node's block device, by all processes of the machine.
    pub device_written: Option<u64>,
    /// On all interfaces, by all processes of the machine.
    pub network_sent: Option<u64>,
}

impl TransferredBytes {
    pub fn subtract(&self, earlier: &Self) -> Self {
        let subtract_counter =
            |later: Option<u64>, earlier: Option<u64>| later?.checked_sub(earlier?);
        Self {
            compute_written: self.compute_written.saturating_sub(earlier.compute_written),
            store_written: subtract_counter(self.store_written, earlier.store_written),
            device_written: subtract_counter(self.device_written, earlier.device_written),
            network_sent: subtract_counter(self.network_sent, earlier.network_sent),
        }
    }
}

/// Sums over nodes. The store's fields are `None` if it runs on other machines.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ResourceUsage {
    pub store: Option<ProcessUsage>,
    /// The service processes.
    pub compute: ProcessUsage,
    /// The query and churn processes.
    pub queries: ProcessUsage,
    pub store_disk_bytes: Option<u64>,
    pub staging_disk_bytes: u64,
}

/// An injected fault.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FaultSummary {
    pub kind: FaultKind,
    pub store_node: u32,
    pub start_seconds: f64,
    pub end_seconds: f64,
    /// The stalls during the fault and the node's return.
    #[serde(default)]
    pub max_latency_ms: MaxLatencies,
}

/// A compute node's counters since it started.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NodeCounters {
    pub node: u32,
    pub storage: Statistics,
    pub buffer: BufferStatistics,
}

/// One time slot, over all nodes.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct TimelinePoint {
    pub seconds: f64,
    pub remote_read_p99_ms: Option<f64>,
    pub durable_write_p99_ms: Option<f64>,
    pub publish_rate: f64,
    pub logged_write_rate: f64,
    #[serde(default)]
    pub steal_fraction: f64,
}

/// The output of `bench compare`.
#[derive(Debug, Serialize)]
pub struct Comparison {
    pub runs: Vec<RunSummary>,
}

/// The headline figures of one [`Report`].
#[derive(Debug, Serialize)]
pub struct RunSummary {
    pub name: String,
    pub mode: Mode,
    pub passed: bool,
    pub publish_rate: f64,
    pub roofline_fraction: f64,
    pub mean_publish_seconds: Option<f64>,
    pub mean_total_seconds: Option<f64>,
    pub worst_p99_ratio: Option<f64>,
    pub verdict: Option<Verdict>,
    pub max_fence_hold_ms: f64,
}

impl Comparison {
    pub fn new(reports: &[Report]) -> Self {
        Self {
            runs: reports.iter().map(RunSummary::new).collect(),
        }
    }
}

impl RunSummary {
    fn new(report: &Report) -> Self {
        let commits: Vec<_> = report
            .builds
            .iter()
            .filter(|build| build.is_committed())
            .collect();
        let compute_mean = |get_seconds: fn(&&BuildSummary) -> f64| {
            (!commits.is_empty())
                .then(|| commits.iter().map(get_seconds).sum::<f64>() / commits.len() as f64)
        };
        Self {
            name: report.name.clone(),
            mode: report.mode,
            passed: report.passed,
            publish_rate: report.publish_rate,
            roofline_fraction: report.roofline_fraction,
            mean_publish_seconds: compute_mean(|build| build.publish_seconds),
            mean_total_seconds: compute_mean(|build| build.total_seconds),
            worst_p99_ratio: report.worst_p99_ratio,
            verdict: report.bound.as_ref().map(|bound| bound.verdict),
            max_fence_hold_ms: report.fence_hold.max_ms,
        }
    }
}
