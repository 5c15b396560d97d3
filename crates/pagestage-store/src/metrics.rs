//! Prometheus metrics of the Raft groups and of request handling.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use pagestage_proto::admin::{NodeStatus, ReplicaRole, ReplicaStatus};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::database_metrics::DatabaseTraffic;

/// Name, help text and value of a gauge that is derived from the node's status.
type StatusGauge = (&'static str, &'static str, fn(&NodeStatus) -> u64);

const STATUS_GAUGES: [StatusGauge; 19] = [
    (
        "connections",
        "Connections that count towards the limit",
        |status| status.connections.open_count,
    ),
    (
        "connection_limit",
        "max_connections, or less if the descriptor limit requires it",
        |status| status.connections.limit,
    ),
    (
        "idle_connections",
        "Connections without a request and without a thread",
        |status| status.connections.idle_count,
    ),
    (
        "queued_requests",
        "Requests that wait for one of max_request_threads",
        |status| status.connections.queued_count,
    ),
    (
        "connection_threads",
        "Threads that serve connections",
        |status| status.connections.thread_count,
    ),
    (
        "connections_full",
        "1 while the node closes or refuses connections at its limit",
        |status| status.connections.is_full.into(),
    ),
    ("replicas", "Raft replicas on this node", |status| {
        status.replicas.len() as u64
    }),
    ("led_groups", "Groups that this node leads", |status| {
        count_replicas(status, |replica| replica.role == ReplicaRole::Leader)
    }),
    (
        "leaderless_replicas",
        "Replicas that know no leader",
        |status| count_replicas(status, |replica| replica.leader.is_none()),
    ),
    (
        "quarantined_replicas",
        "Replicas that neither campaign nor serve after a restart",
        |status| count_replicas(status, |replica| replica.role == ReplicaRole::Quarantined),
    ),
    (
        "under_replicated_groups",
        "Led groups with an unreachable or lagging replica",
        |status| count_replicas(status, |replica| !replica.lagging_peers.is_empty()),
    ),
    (
        "unreachable_members",
        "Members that this node does not hear from",
        |status| {
            status
                .members
                .iter()
                .filter(|member| !member.is_reachable)
                .count() as u64
        },
    ),
    (
        "full",
        "1 while the node refuses page images for lack of space",
        |status| status.is_full.into(),
    ),
    (
        "disk_total_bytes",
        "Size of the data directory's file system",
        |status| status.disk_total_bytes,
    ),
    (
        "disk_available_bytes",
        "Free space of the data directory's file system",
        |status| status.disk_available_bytes,
    ),
    (
        "raft_log_bytes",
        "Size of the Raft log files in use",
        |status| status.raft_log_bytes,
    ),
    (
        "page_image_bytes",
        "Size of the page image files",
        |status| status.page_image_bytes,
    ),
    (
        "reader_leases",
        "Reader leases on the databases that this node leads",
        |status| status.reader_leases.len() as u64,
    ),
    (
        "reader_lease_history_bytes",
        "Pages written, truncated or dropped since the LSN of the largest of those leases",
        |status| {
            (status.reader_leases.iter()).fold(0, |bytes, lease| lease.history_bytes.max(bytes))
        },
    ),
];

fn count_replicas(status: &NodeStatus, predicate: fn(&&ReplicaStatus) -> bool) -> u64 {
    status.replicas.iter().filter(predicate).count() as u64
}

/// Handles to the metrics; clones share their values.
#[derive(Clone)]
pub(crate) struct Metrics {
    pub(crate) read_seconds: Histogram,
    pub(crate) append_seconds: Histogram,
    pub(crate) log_write_seconds: Histogram,
    pub(crate) log_written_bytes: Counter,
    pub(crate) leader_changes: Counter,
    pub(crate) peer_suspicions: Counter,
    pub(crate) snapshots_sent: Counter,
    pub(crate) expired_reader_leases: Counter,
    pub(crate) refused_connections: Counter,
    replaced_connections: Counter,
    pub(crate) rewritten_pages: Counter,
    pub(crate) background_read_pages: Counter,
    pub(crate) corrupt_images: Gauge,
    pub(crate) database_traffic: DatabaseTraffic,
    /// The input of the scheduler, which resets it (R6).
    pub(crate) foreground_request_counter: Arc<AtomicU32>,
    status_gauges: [Gauge; STATUS_GAUGES.len()],
}

impl Default for Metrics {
    fn default() -> Self {
        let create_histogram = || Histogram::new(exponential_buckets(25e-6, 2.0, 18));
        Self {
            read_seconds: create_histogram(),
            append_seconds: create_histogram(),
            log_write_seconds: create_histogram(),
            log_written_bytes: Counter::default(),
            leader_changes: Counter::default(),
            peer_suspicions: Counter::default(),
            snapshots_sent: Counter::default(),
            expired_reader_leases: Counter::default(),
            refused_connections: Counter::default(),
            replaced_connections: Counter::default(),
            rewritten_pages: Counter::default(),
            background_read_pages: Counter::default(),
            corrupt_images: Gauge::default(),
            database_traffic: DatabaseTraffic::default(),
            foreground_request_counter: Arc::default(),
            status_gauges: Default::default(),
        }
    }
}

impl Metrics {
    pub(crate) fn count_foreground_request(&self) {
        self.foreground_request_counter.fetch_add(1, Relaxed);
    }

    pub(crate) fn register_metrics(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("store");
        self.database_traffic.register_metrics(registry);
        let metrics = self.clone();
        registry.register(
            "read_seconds",
            "Time to read the pages of a request",
            metrics.read_seconds,
        );
        registry.register(
            "append_seconds",
            "Time to commit and apply an append",
            metrics.append_seconds,
        );
        registry.register(
            "log_write_seconds",
            "Time to write and fsync a Raft log batch",
            metrics.log_write_seconds,
        );
        registry.register(
            "log_written_bytes",
            "Bytes written to the Raft log",
            metrics.log_written_bytes,
        );
        registry.register(
            "leader_changes",
            "New leaders seen by this node's replicas",
            metrics.leader_changes,
        );
        registry.register(
            "peer_suspicions",
            "Times that a leader's node was silent for longer than the failure timeout",
            metrics.peer_suspicions,
        );
        registry.register(
            "snapshots_sent",
            "Snapshots that peers installed",
            metrics.snapshots_sent,
        );
        registry.register(
            "expired_reader_leases",
            "Reader leases that this node ended for silence or size",
            metrics.expired_reader_leases,
        );
        registry.register(
            "refused_connections",
            "Connections above max_connections whose request was refused",
            metrics.refused_connections,
        );
        registry.register(
            "replaced_connections",
            "Connections that the node closed at its limit to admit another",
            metrics.replaced_connections,
        );
        registry.register(
            "rewritten_pages",
            "Pages in the extents that this node has made of cold pages",
            metrics.rewritten_pages,
        );
        registry.register(
            "background_read_pages",
            "Pages that were read as background work",
            metrics.background_read_pages,
        );
        registry.register(
            "corrupt_images",
            "Page images that wait for repair",
            metrics.corrupt_images,
        );
        for ((name, help, _), gauge) in STATUS_GAUGES.into_iter().zip(metrics.status_gauges) {
            registry.register(name, help, gauge);
        }
    }

    pub(crate) fn update_gauges(&self, status: &NodeStatus) {
        (self.replaced_connections.inner()).fetch_max(status.connections.replaced_count, Relaxed);
        for ((_, _, get_value), gauge) in STATUS_GAUGES.iter().zip(&self.status_gauges) {
            gauge.set(get_value(status) as i64);
        }
    }
}
