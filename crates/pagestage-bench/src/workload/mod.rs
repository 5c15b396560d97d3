//! The workload file format. `docs/reference/workloads.md` is its reference.

mod load;
mod validate;

use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

pub use load::Override;

use crate::bound::MIN_PAIR_COUNT;
use crate::content::Content;

/// Everything that determines a benchmark run.
#[derive(Debug, Clone, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Workload {
    /// A workload file, relative to this one, that supplies the keys that this one omits.
    pub extends: Option<PathBuf>,
    /// Title of the report; defaults to the file stem.
    pub name: String,
    /// How builds reach the store; defaults to the compute nodes' publish mode.
    pub mode: Option<Mode>,
    pub run: Schedule,
    pub topology: Topology,
    /// Overrides of each compute node's configuration.
    pub compute: toml::Table,
    /// Overrides of each store node's configuration.
    pub store: toml::Table,
    pub relations: Relations,
    pub foreground: Foreground,
    pub builds: Vec<BuildSpec>,
    pub faults: Vec<FaultSpec>,
    pub roofline: RooflineSpec,
    /// The TOML that the other fields were parsed from. Child processes parse it again.
    #[serde(skip)]
    pub document: toml::Table,
}

impl Workload {
    /// Returns whether the compute node of `database` builds an index. Otherwise it is a bystander.
    pub fn has_builds_on(&self, database: u32) -> bool {
        self.builds.iter().any(|build| build.is_on_node(database))
    }

    /// Returns whether the run has the intervals that the foreground bound requires.
    pub fn measures_bound(&self) -> bool {
        self.topology.query_processes > 0
            && self.run.cycles >= MIN_PAIR_COUNT
            && !self.run.control.is_zero()
    }
}

/// How a build's pages reach the store.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Mode {
    /// Staged locally, then uploaded as extents.
    Streamed,
    /// Staged locally, and uploaded as extents from then on.
    Overlapped,
    /// Staged locally, then logged under the exclusive fence.
    Fenced,
    /// Not staged: an ordinary permanent relation, so that every eviction is logged.
    Logged,
}

/// The intervals of a run: a warm-up, then per cycle a build interval and build-free ones.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Schedule {
    pub seed: u64,
    #[serde(with = "pagestage_proto::duration")]
    pub warm_up: Duration,
    #[serde(with = "pagestage_proto::duration")]
    pub control: Duration,
    #[serde(with = "pagestage_proto::duration")]
    pub post_commit: Duration,
    pub cycles: u32,
    #[serde(with = "pagestage_proto::duration")]
    pub timeout: Duration,
    /// Delays each `finish` until all builds of the cycle have written their last page.
    pub finish_together: bool,
    /// Delays each `finish` until this long after the start of the cycle.
    #[serde(with = "pagestage_proto::duration")]
    pub finish_at: Duration,
    /// Sends SIGKILL to every node and restarts the cluster before the final verification.
    pub kill_before_verification: bool,
    /// The run fails if disk use, memory or descriptors grow by more than this fraction.
    pub max_growth: Option<f64>,
}

impl Default for Schedule {
    fn default() -> Self {
        Self {
            seed: 1,
            warm_up: Duration::from_secs(2),
            control: Duration::from_secs(10),
            post_commit: Duration::from_secs(5),
            cycles: 1,
            timeout: Duration::from_secs(1800),
            finish_together: false,
            finish_at: Duration::ZERO,
            kill_before_verification: false,
            max_growth: None,
        }
    }
}

/// Node and process counts.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Topology {
    pub compute_nodes: u32,
    pub store_nodes: u32,
    /// Per compute node. With 0 the run has no foreground load.
    pub query_processes: u32,
    pub tls: bool,
    /// `RLIMIT_NOFILE` of each query, builder and worker process.
    pub descriptor_limit: Option<u64>,
    /// Gives each group of a temporary cluster its own cores, as if on separate machines.
    pub cores: Option<CoreCounts>,
}

/// The number of cores of each group of nodes.
#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CoreCounts {
    pub store: u32,
    pub builders: u32,
    pub bystanders: u32,
}

impl Default for Topology {
    fn default() -> Self {
        Self {
            compute_nodes: 1,
            store_nodes: 3,
            query_processes: 0,
            tls: false,
            descriptor_limit: None,
            cores: None,
        }
    }
}

/// The relations of each compute node, other than its indexes.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Relations {
    /// The lowest relation number that the run uses.
    pub first_number: u64,
    pub permanent: TableSet,
    pub local_only: TableSet,
    pub content: Content,
    /// Relations created and dropped per second.
    pub churn_rate: f64,
    /// Whether a created relation takes the number of the dropped one.
    pub reuse_numbers: bool,
    /// Period of a lookup of every table, which flushes the persistence cache.
    #[serde(with = "pagestage_proto::duration::optional")]
    pub sweep_interval: Option<Duration>,
}

impl Default for Relations {
    fn default() -> Self {
        Self {
            first_number: 10_000_000_000,
            permanent: TableSet::default(),
            local_only: TableSet::default(),
            content: Content::default(),
            churn_rate: 0.0,
            reuse_numbers: true,
            sweep_interval: None,
        }
    }
}

/// The tables of one persistence.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TableSet {
    pub count: u32,
    /// Bytes written before the run. A table whose share is under one page has one zero page.
    pub total_size: ByteSize,
    /// Zipf exponent of the tables' shares of `total_size`.
    pub size_skew: f64,
}

impl Default for TableSet {
    fn default() -> Self {
        Self {
            count: 1,
            total_size: ByteSize::mib(1),
            size_skew: 1.0,
        }
    }
}

/// The open-loop load of the query processes. Each `_skew` is a Zipf exponent; 0 is uniform.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Foreground {
    /// Requests per second over this machine's nodes; defaults to `load_fraction` of the measured capacity.
    pub rate: Option<f64>,
    pub load_fraction: f64,
    /// Length of each step of the capacity measurement.
    #[serde(with = "pagestage_proto::duration")]
    pub calibration: Duration,
    pub burst: Option<Burst>,
    pub mix: Mix,
    /// Pages per range read.
    pub range_pages: u32,
    pub node_skew: f64,
    pub relation_skew: f64,
    pub page_skew: f64,
    /// Period after which other pages of each relation become the most accessed ones.
    #[serde(with = "pagestage_proto::duration::optional")]
    pub hot_set_period: Option<Duration>,
    /// Whether a run whose verdict on the foreground bound is `fail` fails.
    pub enforce_bound: bool,
}

impl Default for Foreground {
    fn default() -> Self {
        Self {
            rate: None,
            load_fraction: 0.5,
            calibration: Duration::from_secs(4),
            burst: None,
            mix: Mix {
                point_read: 72,
                range_read: 2,
                logged_write: 5,
                local_write: 10,
                building_read: 1,
                index_read: 7,
                index_write: 1,
                foreign_index_read: 2,
                latest_read: 0,
            },
            range_pages: 8,
            node_skew: 0.0,
            relation_skew: 0.9,
            page_skew: 0.6,
            hot_set_period: None,
            enforce_bound: true,
        }
    }
}

/// A periodic increase of the request rate.
#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    #[serde(with = "pagestage_proto::duration")]
    pub period: Duration,
    #[serde(with = "pagestage_proto::duration")]
    pub duration: Duration,
    pub rate_factor: f64,
}

/// Relative frequency of each request type. An omitted type has weight 0.
#[derive(Debug, Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Mix {
    pub point_read: u16,
    pub range_read: u16,
    pub logged_write: u16,
    pub local_write: u16,
    pub building_read: u16,
    pub index_read: u16,
    pub index_write: u16,
    pub foreign_index_read: u16,
    pub latest_read: u16,
}

/// Indexes that are built in every cycle.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BuildSpec {
    pub name: String,
    /// Compute nodes that build it; defaults to all.
    pub nodes: Option<Vec<u32>>,
    /// Concurrent indexes per node.
    pub count: u32,
    pub size: ByteSize,
    /// If set, each build's size is uniform from `size` to this.
    pub max_size: Option<ByteSize>,
    /// Delay from the start of the cycle.
    #[serde(with = "pagestage_proto::duration")]
    pub start: Duration,
    /// Processes that write pages in addition to the builder.
    pub workers: u32,
    /// Pages of the largest permanent table scanned per page added to the index.
    pub scan_pages_per_page: f64,
    /// Probability that a build's first attempt is cancelled during its write phase.
    pub cancel_probability: f64,
    /// Whether a second attempt follows a cancelled one.
    pub retry: bool,
    /// Whether a build replaces the previous cycle's index, or takes a new number and leaves it.
    pub replace: bool,
    /// Whether the index requests of the foreground mix select this index once it is committed.
    pub query_after_commit: bool,
    /// Whether the staged files leave the page cache before the publish, as if they exceeded memory.
    pub drop_page_cache: bool,
    pub content: Content,
    pub phases: Vec<Phase>,
}

impl BuildSpec {
    pub fn is_on_node(&self, database: u32) -> bool {
        (self.nodes.as_ref()).is_none_or(|nodes| nodes.contains(&database))
    }
}

impl Default for BuildSpec {
    fn default() -> Self {
        Self {
            name: "index".to_owned(),
            nodes: None,
            count: 1,
            size: ByteSize::mib(64),
            max_size: None,
            start: Duration::ZERO,
            workers: 0,
            scan_pages_per_page: 0.0,
            cancel_probability: 0.0,
            retry: true,
            replace: true,
            query_after_commit: true,
            drop_page_cache: false,
            content: Content::default(),
            phases: vec![Phase::Append {
                fraction: 1.0,
                bulk: false,
            }],
        }
    }
}

/// One phase of a build's write pattern. `fraction` is the share of the index that it adds.
#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Phase {
    /// Extends by one zero page at a time and fills it in the buffer pool. With `bulk`, writes
    /// batches of pages to the storage manager directly, as a sorted build does.
    Append {
        #[serde(default = "get_default_fraction")]
        fraction: f64,
        #[serde(default)]
        bulk: bool,
    },
    /// Reads and rewrites every page in order.
    Rewrite { passes: u32 },
    /// Per added page, modifies `updates_per_page` existing pages, drawn with Zipf exponent
    /// `skew`, and reads `reads_per_page` more.
    Insert {
        #[serde(default = "get_default_fraction")]
        fraction: f64,
        updates_per_page: f64,
        #[serde(default)]
        reads_per_page: f64,
        #[serde(default)]
        skew: f64,
    },
    /// Extends by zero pages, and writes each with probability `density`.
    SparseFill {
        #[serde(default = "get_default_fraction")]
        fraction: f64,
        density: f64,
    },
    Idle {
        #[serde(with = "pagestage_proto::duration")]
        duration: Duration,
    },
}

fn get_default_fraction() -> f64 {
    1.0
}

impl Phase {
    /// Returns the share of the index's pages that this phase adds.
    pub fn get_fraction(&self) -> f64 {
        match *self {
            Self::Append { fraction, .. }
            | Self::Insert { fraction, .. }
            | Self::SparseFill { fraction, .. } => fraction,
            Self::Rewrite { .. } | Self::Idle { .. } => 0.0,
        }
    }
}

/// A failure of one store node while the builds of a cycle run.
#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultSpec {
    pub kind: FaultKind,
    pub store_node: u32,
    #[serde(default)]
    pub cycle: u32,
    pub at: FaultTrigger,
    #[serde(with = "pagestage_proto::duration")]
    pub duration: Duration,
}

/// What happens to the node for the duration of a fault.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum FaultKind {
    /// SIGKILL, then a restart.
    Kill,
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// The node drops all traffic.
    Partition,
    /// SIGKILL, then a restart with an empty directory.
    DiskLoss,
    /// The node's extent writes fail with `ENOSPC`.
    FullDisk,
}

/// When a fault starts.
#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultTrigger {
    /// This long after the start of the cycle.
    Time(#[serde(with = "pagestage_proto::duration")] Duration),
    /// When the cycle's builds have added this fraction of their pages.
    WriteProgress(f64),
    /// When the cycle's builds have published this fraction of their pages.
    PublishProgress(f64),
}

/// Settings of the hardware probe. Rates are bytes per second.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RooflineSpec {
    /// Bytes that each probe transfers.
    pub probe_size: ByteSize,
    /// Replaces the loopback probe, for a store on other machines.
    pub network_rate: Option<ByteSize>,
    /// Replaces the disk write probe with the sum over all store disks.
    pub store_disk_rate: Option<ByteSize>,
    /// The cores of all store nodes, if they are not those of the compute nodes.
    pub store_core_count: Option<NonZero<u32>>,
}

impl Default for RooflineSpec {
    fn default() -> Self {
        Self {
            probe_size: ByteSize::gib(2),
            network_rate: None,
            store_disk_rate: None,
            store_core_count: None,
        }
    }
}
