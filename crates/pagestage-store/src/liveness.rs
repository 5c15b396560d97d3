//! The latest report of each node. It guides placement and leadership, and never affects safety.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use pagestage_proto::StoreNodeId;
use pagestage_proto::admin::GroupId;
use parking_lot::RwLock;

use crate::ReplicationConfig;
use crate::consensus::{LeaderReport, NodeReport};

/// A node is slow if its log writes take at least this long,
const SLOW_WRITE_LATENCY: Duration = Duration::from_millis(10);
/// and this many times as long as those of every other replica of the group.
const SLOW_WRITE_RATIO: u32 = 8;

/// In order of decreasing fitness to keep a replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    Reachable,
    Unreachable,
    /// Unreachable for `node_timeout`.
    Lost,
}

pub(crate) struct Liveness {
    start_time: Instant,
    report_lifetime: Duration,
    node_timeout: Duration,
    reports: RwLock<HashMap<StoreNodeId, (NodeReport, Instant)>>,
}

impl Liveness {
    pub(crate) fn new(config: &ReplicationConfig) -> Self {
        Self {
            start_time: Instant::now(),
            report_lifetime: 2 * config.election_timeout,
            node_timeout: config.node_timeout,
            reports: RwLock::default(),
        }
    }

    pub(crate) fn record_report(&self, node: StoreNodeId, report: NodeReport) {
        self.reports.write().insert(node, (report, Instant::now()));
    }

    pub(crate) fn get_health(&self, node: StoreNodeId) -> Health {
        let report_age = self
            .reports
            .read()
            .get(&node)
            .map(|(_, arrival_time)| arrival_time.elapsed());
        match report_age {
            Some(age) if age < self.report_lifetime => Health::Reachable,
            _ if report_age.unwrap_or(self.start_time.elapsed()) < self.node_timeout => {
                Health::Unreachable
            }
            _ => Health::Lost,
        }
    }

    pub(crate) fn is_reachable(&self, node: StoreNodeId) -> bool {
        self.get_health(node) == Health::Reachable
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
    pub(crate) fn collect_leader_reports(&self) -> HashMap<GroupId, LeaderReport> {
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

    /// Returns whether every reachable majority of `replicas` includes a node that is low on space.
    pub(crate) fn is_quorum_low_on_space(&self, replicas: &[StoreNodeId]) -> bool {
        let reports = self.reports.read();
        let current_reports = replicas
            .iter()
            .filter_map(|node| reports.get(node))
            .filter(|(_, arrival_time)| arrival_time.elapsed() < self.report_lifetime);
        let low_count = current_reports
            .clone()
            .filter(|(report, _)| report.is_low_on_space)
            .count();
        low_count > 0 && current_reports.count() <= low_count + replicas.len() / 2
    }

    /// Returns the one of `replicas` whose disk is far slower than the others', if any.
    pub(crate) fn find_slow_node(&self, replicas: &[StoreNodeId]) -> Option<StoreNodeId> {
        let all_latencies = self.collect_values(|report| report.log_write_latency);
        let mut latencies: Vec<_> = replicas
            .iter()
            .filter_map(|node| Some((*all_latencies.get(node)?, *node)))
            .collect();
        latencies.sort();
        let &[(second_latency, _), (highest_latency, node)] = latencies.last_chunk()?;
        (highest_latency > SLOW_WRITE_LATENCY.max(second_latency.saturating_mul(SLOW_WRITE_RATIO)))
            .then_some(node)
    }
}
