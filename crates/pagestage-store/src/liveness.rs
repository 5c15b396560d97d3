//! The latest report of each node. It guides placement and leadership, and never affects safety.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::{Duration, Instant};

use pagestage_consensus::{DiskUsage, Health, LeaderReport};
use pagestage_proto::StoreNodeId;
use pagestage_proto::admin::GroupId;
use parking_lot::{Mutex, RwLock};

use crate::ReplicationConfig;
use crate::consensus::NodeReport;
use crate::space::NodeSpace;

/// A node is slow if its log writes take at least this long,
const SLOW_WRITE_LATENCY: Duration = Duration::from_millis(10);
/// and this many times as long as those of every other replica of the group.
const SLOW_WRITE_RATIO: u32 = 8;

/// A full disk degrades a node this many times sooner than a slow one.
const FULL_DISK_WEIGHT: u32 = 12;
/// A node stays suspect for this many times `node_timeout` after it was degraded. Without replicas it
/// is neither slow nor full, and would get them back at once.
const SUSPICION_TIMEOUTS: u32 = 30;

/// How long a node's disk has been slow or full.
#[derive(Debug, Default)]
struct Degradation {
    /// Grows while the disk is slow or full, and shrinks at the same rate while it is not.
    duration: Duration,
    last_degraded_time: Option<Instant>,
}

pub(crate) struct Liveness {
    start_time: Instant,
    report_lifetime: Duration,
    node_timeout: Duration,
    reports: RwLock<HashMap<StoreNodeId, (NodeReport, Instant)>>,
    degradations: Mutex<HashMap<StoreNodeId, Degradation>>,
    /// Since when each node has reported that it does not hear most of the reachable nodes.
    inbound_failure_times: Mutex<HashMap<StoreNodeId, Instant>>,
}

impl Liveness {
    pub(crate) fn new(config: &ReplicationConfig) -> Self {
        Self {
            start_time: Instant::now(),
            report_lifetime: 2 * config.election_timeout,
            node_timeout: config.node_timeout,
            reports: RwLock::default(),
            degradations: Mutex::default(),
            inbound_failure_times: Mutex::default(),
        }
    }

    pub(crate) fn record_report(&self, node: StoreNodeId, report: NodeReport) {
        // If only this node's messages were lost, the sender would still hear the others.
        let lacks_round_trips = !report.silent_peers.is_empty() && {
            let mut peers = self.collect_values(|_| ());
            peers.remove(&node);
            let silent_peers = report
                .silent_peers
                .iter()
                .filter(|peer| peers.contains_key(peer));
            2 * silent_peers.count() > peers.len()
        };
        match lacks_round_trips {
            true => {
                _ = (self.inbound_failure_times.lock().entry(node)).or_insert_with(Instant::now)
            }
            false => _ = self.inbound_failure_times.lock().remove(&node),
        }
        self.reports.write().insert(node, (report, Instant::now()));
    }

    /// A node that sends but has not received for `node_timeout` is lost too.
    pub(crate) fn get_health(&self, node: StoreNodeId) -> Health {
        let failure_time = self.inbound_failure_times.lock().get(&node).copied();
        match failure_time.is_some_and(|time| time.elapsed() >= self.node_timeout) {
            true => Health::Lost,
            false => self.get_reported_health(node),
        }
    }

    fn get_reported_health(&self, node: StoreNodeId) -> Health {
        let report_age = self
            .reports
            .read()
            .get(&node)
            .map(|(_, arrival_time)| arrival_time.elapsed());
        match report_age {
            Some(age) if age < self.report_lifetime => self.get_disk_health(node),
            _ if report_age.unwrap_or(self.start_time.elapsed()) < self.node_timeout => {
                Health::Unreachable
            }
            _ => Health::Lost,
        }
    }

    fn get_disk_health(&self, node: StoreNodeId) -> Health {
        let is_recent = |time: Instant| time.elapsed() / SUSPICION_TIMEOUTS < self.node_timeout;
        match self.degradations.lock().get(&node) {
            Some(disk) if disk.duration >= self.node_timeout => Health::Degraded,
            Some(disk)
                if !disk.duration.is_zero() || disk.last_degraded_time.is_some_and(is_recent) =>
            {
                Health::Suspect
            }
            _ => Health::Reachable,
        }
    }

    /// Returns whether the reports of `node` arrive.
    pub(crate) fn is_reachable(&self, node: StoreNodeId) -> bool {
        !matches!(
            self.get_reported_health(node),
            Health::Unreachable | Health::Lost
        )
    }

    /// Counts `interval` against each node that is full, or slow in one of `placements`.
    pub(crate) fn observe_disks<'a>(
        &self,
        placements: impl Iterator<Item = &'a [StoreNodeId]>,
        interval: Duration,
    ) {
        let slow_nodes = HashSet::<_>::from_iter(
            placements.filter_map(|replicas| self.find_slow_node(replicas)),
        );
        let full_flags = self.collect_values(|report| report.space.is_full());
        let mut degradations = self.degradations.lock();
        for (node, is_full) in full_flags {
            let disk = degradations.entry(node).or_default();
            disk.duration = match (is_full, slow_nodes.contains(&node)) {
                (true, _) => disk.duration + interval * FULL_DISK_WEIGHT,
                (false, true) => disk.duration + interval,
                (false, false) => disk.duration.saturating_sub(interval),
            }
            .min(self.node_timeout.saturating_mul(2));
            if disk.duration >= self.node_timeout {
                disk.last_degraded_time = Some(Instant::now());
            }
        }
    }

    /// Returns the spare disk space of each reachable node, and the size of each database.
    pub(crate) fn collect_disk_usage(&self) -> DiskUsage {
        let reported_sizes = self.collect_values(|report| report.replica_bytes.clone());
        let mut replica_bytes = BTreeMap::new();
        for (database, bytes) in reported_sizes.into_values().flatten() {
            let largest_bytes = replica_bytes
                .entry(GroupId::Database(database))
                .or_default();
            *largest_bytes = bytes.max(*largest_bytes);
        }
        DiskUsage {
            spare_bytes: self.collect_values(|report| report.spare_bytes),
            replica_bytes,
        }
    }

    /// Returns the process incarnation in each node's last report, however old it is.
    pub(crate) fn collect_incarnations(&self) -> BTreeMap<StoreNodeId, u64> {
        self.reports
            .read()
            .iter()
            .map(|(node, (report, _))| (*node, report.process_incarnation))
            .collect()
    }

    /// Returns one value from the report of each reachable node.
    pub(crate) fn collect_values<T>(
        &self,
        get_value: impl Fn(&NodeReport) -> T,
    ) -> BTreeMap<StoreNodeId, T> {
        let reports = self.reports.read();
        let current_reports = reports
            .iter()
            .filter(|(_, (_, arrival_time))| arrival_time.elapsed() < self.report_lifetime);
        current_reports
            .map(|(node, (report, _))| (*node, get_value(report)))
            .collect()
    }

    /// Returns the report of each group's newest reachable leader.
    pub(crate) fn collect_leader_reports(&self) -> BTreeMap<GroupId, LeaderReport> {
        let mut reports: Vec<_> = self
            .collect_values(|report| report.led_groups.clone())
            .into_values()
            .flatten()
            .collect();
        reports.sort_by_key(|report| report.term);
        reports
            .into_iter()
            .map(|report| (report.group, report))
            .collect()
    }

    /// Returns the space that each reachable one of `nodes` has reported.
    pub(crate) fn list_spaces(&self, nodes: &[StoreNodeId]) -> Vec<NodeSpace> {
        let reports = self.reports.read();
        (nodes.iter().filter_map(|node| reports.get(node)))
            .filter(|(_, arrival_time)| arrival_time.elapsed() < self.report_lifetime)
            .map(|(report, _)| report.space)
            .collect()
    }

    /// Returns the one of `replicas` whose disk is far slower than the others', if any.
    pub(crate) fn find_slow_node(&self, replicas: &[StoreNodeId]) -> Option<StoreNodeId> {
        let reports = self.reports.read();
        let mut latencies: Vec<_> = (replicas.iter())
            .filter_map(|node| {
                let (report, arrival_time) = reports.get(node)?;
                (arrival_time.elapsed() < self.report_lifetime)
                    .then_some((report.log_write_latency, *node))
            })
            .collect();
        latencies.sort();
        let &[(second_latency, _), (highest_latency, node)] = latencies.last_chunk()?;
        (highest_latency > SLOW_WRITE_LATENCY.max(second_latency.saturating_mul(SLOW_WRITE_RATIO)))
            .then_some(node)
    }
}
