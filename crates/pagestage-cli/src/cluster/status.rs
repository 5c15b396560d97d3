//! `cluster status`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytesize::ByteSize;
use pagestage_client::{ClientConfig, ClientError, Route, StoreClient};
use pagestage_cluster::{ClusterLayout, Node, load_client_config};
use pagestage_proto::admin::{
    AdminRequest, AdminResponse, ConnectionStatus, GroupId, NodeStatus, ReplicaRole, ReplicaStatus,
};
use pagestage_proto::{ReaderLeaseStatus, StoreAddress, StoreNodeId};
use serde::Serialize;

use super::zones::ZoneReport;
use crate::cluster_directory::ClusterDirectory;
use crate::output::{Report, format_optional, format_table};
use crate::parallel::map_concurrently;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Time that the leaders have to count their extents' copies after a restart or an election.
const AUDIT_TIMEOUT: Duration = Duration::from_secs(5);
const AUDIT_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default, Serialize)]
struct ClusterStatus {
    healthy: bool,
    problems: Vec<String>,
    nodes: Vec<NodeRow>,
    groups: Vec<GroupRow>,
    reader_leases: Vec<ReaderLeaseStatus>,
    #[serde(flatten)]
    zones: ZoneReport,
}

#[derive(Default, Serialize)]
struct NodeRow {
    name: String,
    state: &'static str,
    zone: Option<String>,
    address: Option<String>,
    pid: Option<u32>,
    monitoring_address: Option<SocketAddr>,
    stored_bytes: Option<u64>,
    disk_available_bytes: Option<u64>,
    connections: Option<ConnectionStatus>,
}

#[derive(Default, Serialize)]
struct GroupRow {
    name: String,
    leader: Option<StoreNodeId>,
    replicas: Vec<StoreNodeId>,
    lagging_replicas: Vec<StoreNodeId>,
}

struct StoreProbe {
    member: StoreAddress,
    result: Result<NodeStatus, ClientError>,
}

pub fn get_cluster_status(cluster: &ClusterDirectory) -> Result<Report> {
    let config = load_client_config(&cluster.path)?;
    // Unreadable TLS files are an error of this command, not a problem of every node.
    StoreClient::new(&config)?;
    let layout = ClusterLayout::exists(&cluster.path)
        .then(|| ClusterLayout::open(&cluster.path))
        .transpose()?;
    let mut probes = probe_members(&config);
    let deadline = Instant::now() + AUDIT_TIMEOUT;
    while is_audit_pending(&probes) && Instant::now() < deadline {
        std::thread::sleep(AUDIT_POLL_INTERVAL);
        probes = probe_members(&config);
    }

    let mut status = ClusterStatus::default();
    for probe in &probes {
        status.add_store_node(probe, layout.as_ref());
    }
    if let Some(layout) = &layout {
        status.add_compute_nodes(layout);
    }
    status.add_groups(&probes);
    let members = Vec::from_iter(probes.iter().map(|probe| probe.member.id));
    status.check_voters(&members);
    status.check_member_lists(&probes);
    status.add_zones(&probes);
    status.healthy = status.problems.is_empty();
    Ok(Report {
        is_success: status.healthy,
        ..Report::new(status.format_text(), &status)
    })
}

/// Returns whether all nodes are ready, but some leader has not found its extents complete yet.
fn is_audit_pending(probes: &[StoreProbe]) -> bool {
    let is_ready = |status: &NodeStatus| status.unready_reason.is_none();
    let mut statuses = probes.iter().flat_map(|probe| &probe.result);
    probes
        .iter()
        .all(|probe| probe.result.as_ref().is_ok_and(is_ready))
        && statuses.any(|status| status.under_replicated_extents != Some(0))
}

pub fn fetch_node_status(
    client: &mut StoreClient,
    node: StoreNodeId,
) -> Result<NodeStatus, ClientError> {
    match client.send_admin_request(Route::Nodes(&[node]), AdminRequest::GetNodeStatus)? {
        AdminResponse::NodeStatus(status) => Ok(*status),
        _ => Err(ClientError::UnexpectedResponse),
    }
}

/// Probes the nodes in `config`, which may be outdated, and then the other members that they know.
fn probe_members(config: &ClientConfig) -> Vec<StoreProbe> {
    let probe_node = |member: StoreAddress| {
        let config = ClientConfig {
            store_nodes: vec![member.clone()],
            timeout: PROBE_TIMEOUT,
            ..config.clone()
        };
        let result = StoreClient::new(&config)
            .and_then(|mut client| fetch_node_status(&mut client, member.id));
        StoreProbe { member, result }
    };
    let mut probes = map_concurrently(config.store_nodes.clone(), probe_node);
    let mut unprobed_members: BTreeMap<StoreNodeId, String> = probes
        .iter()
        .flat_map(|probe| &probe.result)
        .flat_map(|status| &status.members)
        .map(|status| (status.member.id, status.member.address.clone()))
        .collect();
    if !unprobed_members.is_empty() {
        probes.retain(|probe| {
            let address = unprobed_members.get(&probe.member.id);
            let is_current = address
                .is_some_and(|address| probe.result.is_ok() || *address == probe.member.address);
            is_current && unprobed_members.remove(&probe.member.id).is_some()
        });
    }
    probes.extend(map_concurrently(unprobed_members, |(id, address)| {
        probe_node(StoreAddress { id, address })
    }));
    probes.sort_by_key(|probe| probe.member.id);
    probes
}

impl NodeRow {
    fn new(node: Node, layout: Option<&ClusterLayout>) -> Self {
        let layout = layout.filter(|layout| layout.list_nodes().contains(&node));
        Self {
            name: node.to_string(),
            pid: layout.and_then(|layout| layout.get_pid(node)),
            monitoring_address: layout.map(|layout| layout.get_monitoring_address(node)),
            ..Self::default()
        }
    }

    fn is_stopped(&self) -> bool {
        self.monitoring_address.is_some() && self.pid.is_none()
    }
}

impl ClusterStatus {
    fn add_store_node(&mut self, probe: &StoreProbe, layout: Option<&ClusterLayout>) {
        let mut row = NodeRow::new(Node::Store(probe.member.id.0 as usize), layout);
        row.address = Some(probe.member.address.clone());
        if let Ok(status) = &probe.result {
            row.stored_bytes =
                Some(status.raft_log_bytes + status.page_image_bytes + status.extent_bytes);
            row.disk_available_bytes = Some(status.disk_available_bytes);
            self.reader_leases.extend_from_slice(&status.reader_leases);
            row.connections = Some(status.connections.clone());
            let name = &row.name;
            if let (true, Some((client, count))) = (
                status.connections.is_full,
                &status.connections.largest_client,
            ) {
                self.problems.push(format!(
                    "{name} has reached its limit of {} connections; {client} has {count}",
                    status.connections.limit
                ));
            }
            self.problems.extend(match status.under_replicated_extents {
                Some(0) => None,
                Some(count) => Some(format!(
                    "{name} leads databases with {count} under-replicated extents"
                )),
                None => Some(format!("{name} is still checking or repairing extents")),
            });
            if let count @ 1.. = status.corrupt_image_count {
                (self.problems).push(format!("{name} has {count} page images that await repair"));
            }
        }
        let (state, problem) = match &probe.result {
            Ok(status) => classify_store_node(status),
            Err(_) if row.is_stopped() => ("stopped", Some("is not running".to_owned())),
            Err(ClientError::Timeout {
                last_error: Some(error),
                ..
            }) => ("unreachable", Some(format!("is unreachable: {error}"))),
            Err(error) => ("unreachable", Some(format!("is unreachable: {error}"))),
        };
        self.add_node(NodeRow { state, ..row }, problem);
    }

    /// `add-node` checks this too, but a file can be reverted, and earlier releases did not check it (R7).
    fn check_member_lists(&mut self, probes: &[StoreProbe]) {
        for node in probes.iter().map(|probe| probe.member.id) {
            let omitting_nodes = Vec::from_iter(
                (probes.iter().flat_map(|probe| &probe.result))
                    .filter(|status| status.node != node && !status.listed_nodes.contains(&node))
                    .map(|status| format!("store-{}", status.node)),
            );
            if !omitting_nodes.is_empty() && 2 * omitting_nodes.len() >= probes.len() {
                self.problems.push(format!(
                    "store-{node} is not in the members of {}; repeat `cluster init` and copy their files",
                    omitting_nodes.join(", ")
                ));
            }
        }
    }

    fn add_compute_nodes(&mut self, layout: &ClusterLayout) {
        let probe_node = |node| {
            (
                NodeRow::new(node, Some(layout)),
                layout.check_readiness(node),
            )
        };
        for (row, readiness) in map_concurrently(layout.list_compute_nodes(), probe_node) {
            let (state, problem) = match readiness {
                Ok(()) => ("ready", None),
                Err(_) if row.is_stopped() => ("stopped", Some("is not running".to_owned())),
                Err(reason) => ("unready", Some(format!("is not ready: {reason}"))),
            };
            self.add_node(NodeRow { state, ..row }, problem);
        }
    }

    fn add_node(&mut self, row: NodeRow, problem: Option<String>) {
        self.problems
            .extend(problem.map(|problem| format!("{} {problem}", row.name)));
        self.nodes.push(row);
    }

    fn add_groups(&mut self, probes: &[StoreProbe]) {
        let mut replicas_by_group: BTreeMap<GroupId, Vec<(StoreNodeId, &ReplicaStatus)>> =
            BTreeMap::new();
        for status in probes.iter().flat_map(|probe| &probe.result) {
            for database in &status.databases {
                replicas_by_group
                    .entry(GroupId::Database(*database))
                    .or_default();
            }
            for replica in &status.replicas {
                replicas_by_group
                    .entry(replica.group)
                    .or_default()
                    .push((status.node, replica));
            }
        }
        for (group, replicas) in replicas_by_group {
            self.add_group(group, &replicas);
        }
    }

    fn add_group(&mut self, group: GroupId, replicas: &[(StoreNodeId, &ReplicaStatus)]) {
        let is_leader = |replica: &ReplicaStatus| replica.role == ReplicaRole::Leader;
        let Some(&(node, newest)) = replicas
            .iter()
            .max_by_key(|(_, replica)| (is_leader(replica), replica.term))
        else {
            self.problems
                .push(format!("{group} has no reachable replica"));
            return self.groups.push(GroupRow {
                name: group.to_string(),
                ..GroupRow::default()
            });
        };
        // A leader that did not answer this command can still be serving its followers.
        let has_answered = |leader: &StoreNodeId| replicas.iter().any(|(node, _)| node == leader);
        let leader = (is_leader(newest).then_some(node))
            .or(newest.leader.filter(|leader| !has_answered(leader)));
        if leader.is_none() {
            let mut problem = format!("{group} has no leader");
            for (node, replica) in replicas
                .iter()
                .filter(|(_, replica)| !replica.missing_peers.is_empty())
            {
                problem += &format!(
                    "; store-{node} has restarted and waits for {}",
                    format_nodes(&replica.missing_peers)
                );
            }
            self.problems.push(problem);
        } else if !newest.lagging_peers.is_empty() {
            self.problems.push(format!(
                "{group} is under-replicated: no current copy on {}",
                format_nodes(&newest.lagging_peers)
            ));
        }
        let mut voters = newest.voters.clone();
        voters.sort();
        self.groups.push(GroupRow {
            name: group.to_string(),
            leader,
            replicas: voters,
            lagging_replicas: newest.lagging_peers.clone(),
        });
    }

    /// A removed node counts towards a group's quorum until the group has dropped it, even after
    /// its replacement has caught up. One more failure would then leave the old voters without a majority.
    fn check_voters(&mut self, members: &[StoreNodeId]) {
        for group in &self.groups {
            for voter in group.replicas.iter().filter(|node| !members.contains(node)) {
                self.problems.push(format!(
                    "{} still has the removed store-{voter} as a voter",
                    group.name
                ));
            }
        }
    }

    /// The rows of the store nodes must come first, in the order of `probes`.
    fn add_zones(&mut self, probes: &[StoreProbe]) {
        let statuses = Vec::from_iter(probes.iter().flat_map(|probe| &probe.result));
        let groups = (self.groups.iter()).map(|row| (row.name.as_str(), row.replicas.as_slice()));
        self.zones = ZoneReport::new(&statuses, groups);
        self.problems.extend(self.zones.list_problems());
        for (row, probe) in self.nodes.iter_mut().zip(probes) {
            row.zone = self.zones.get_zone(probe.member.id);
        }
    }

    fn format_text(&self) -> String {
        let node_rows = self.nodes.iter().map(|row| {
            [
                row.name.clone(),
                row.state.to_owned(),
                format_optional(row.pid),
                format_optional(row.address.as_ref()),
                format_optional(row.monitoring_address),
                format_optional(row.stored_bytes.map(ByteSize)),
                format_optional(row.disk_available_bytes.map(ByteSize)),
                format_optional(row.zone.as_ref()),
            ]
        });
        let mut sections = vec![format_table(
            [
                "NODE",
                "STATE",
                "PID",
                "ADDRESS",
                "MONITORING",
                "STORED",
                "DISK FREE",
                "ZONE",
            ],
            node_rows,
        )];
        if !self.groups.is_empty() {
            let group_rows = self.groups.iter().map(|row| {
                [
                    row.name.clone(),
                    format_optional(row.leader.map(|leader| format_nodes(&[leader]))),
                    format_nodes(&row.replicas),
                ]
            });
            sections.push(format_table(["GROUP", "LEADER", "REPLICAS"], group_rows));
        }
        if !self.reader_leases.is_empty() {
            let lease_rows = self.reader_leases.iter().map(|status| {
                [
                    status.name.clone(),
                    status.lease.database.to_string(),
                    status.lease.lsn.to_string(),
                    ByteSize(status.history_bytes).to_string(),
                ]
            });
            sections.push(format_table(
                ["READER LEASE", "DATABASE", "LSN", "HISTORY"],
                lease_rows,
            ));
        }
        sections.extend(self.zones.format_warning());
        sections.push(match self.problems.as_slice() {
            [] => "The cluster is healthy.".to_owned(),
            problems => format!("Problems:\n  {}", problems.join("\n  ")),
        });
        sections.join("\n\n")
    }
}

/// Returns the state of a node that answered, and its problem.
fn classify_store_node(status: &NodeStatus) -> (&'static str, Option<String>) {
    match &status.unready_reason {
        Some(reason) => ("unready", Some(format!("is not ready: {reason}"))),
        None if status.is_full => ("full", Some("has a full disk".to_owned())),
        None if status.is_drained => ("drained", None),
        None if is_draining(status) => ("draining", None),
        None => ("ready", None),
    }
}

pub fn is_draining(status: &NodeStatus) -> bool {
    status
        .members
        .iter()
        .any(|peer| peer.member.id == status.node && peer.member.is_draining)
}

fn format_nodes(nodes: &[StoreNodeId]) -> String {
    nodes
        .iter()
        .map(|node| format!("store-{node}"))
        .collect::<Vec<_>>()
        .join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leader_that_only_its_followers_reach_is_reported() {
        for (leader, problem_count) in [(Some(StoreNodeId(0)), 0), (None, 1)] {
            let follower = ReplicaStatus {
                group: GroupId::Metadata,
                role: ReplicaRole::Follower,
                leader,
                term: 1,
                first_index: 1,
                last_index: 1,
                commit_index: 1,
                applied_index: 1,
                voters: [0, 1, 2].map(StoreNodeId).to_vec(),
                is_joint: false,
                missing_peers: Vec::new(),
                lagging_peers: Vec::new(),
            };
            let mut status = ClusterStatus::default();
            status.add_group(GroupId::Metadata, &[(StoreNodeId(1), &follower)]);
            assert_eq!(
                (status.groups[0].leader, status.problems.len()),
                (leader, problem_count)
            );
        }
    }

    #[test]
    fn removed_voter_is_a_problem() {
        let mut status = ClusterStatus::default();
        let voters = [0, 1, 2, 3].map(StoreNodeId);
        status.groups.push(GroupRow {
            name: "database 0".into(),
            leader: Some(voters[0]),
            replicas: voters.to_vec(),
            lagging_replicas: Vec::new(),
        });
        status.check_voters(&voters);
        assert!(status.problems.is_empty());
        status.check_voters(&voters[..3]);
        assert_eq!(
            status.problems,
            ["database 0 still has the removed store-3 as a voter"]
        );
    }
}
