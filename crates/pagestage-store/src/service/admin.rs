//! Status probes and membership changes.

use std::time::Instant;

use pagestage_consensus::{Health, MetadataCommand};
use pagestage_proto::admin::{AdminRequest, AdminResponse, GroupId, MemberStatus, NodeStatus};
use pagestage_proto::{ReaderLeaseId, StoreError, StoreMember, StoreNodeId};
use pagestage_transport::{Identity, Permission};

use super::{REQUEST_TIMEOUT, Service};
use crate::bulk::ClusterView;
use crate::config::validate_address;
use crate::disk::check_write_duration;
use crate::error::build_unavailable_error;

/// Failed connection attempts after which a member without a report counts as stopped.
const REMOVAL_PROBE_COUNT: usize = 2;

impl Service {
    pub(super) fn handle_admin_request(
        &self,
        request: AdminRequest,
        identity: &Identity,
        mut deadline: Instant,
    ) -> Result<AdminResponse, StoreError> {
        let command = match request {
            AdminRequest::GetNodeStatus => {
                let mut status = self.get_status();
                // The id of a lease is the credential that moves or ends it (R9).
                if !identity.has_permission(Permission::Administer) {
                    for lease_status in &mut status.reader_leases {
                        lease_status.lease.id = ReaderLeaseId(0);
                    }
                }
                return Ok(AdminResponse::NodeStatus(Box::new(status)));
            }
            AdminRequest::GetCurrentClusterMap => {
                self.groups.wait_for_current_metadata(deadline)?;
                let mut map = self.groups.get_cluster_map();
                // Commands take the list of all databases from this map.
                (map.placements)
                    .retain(|id, _| identity.has_permission(Permission::ReadPublic(*id)));
                return Ok(AdminResponse::ClusterMap(map));
            }
            AdminRequest::BootstrapCluster => {
                self.groups.get_metadata_group().request_bootstrap();
                if self.groups.metadata.get_state().members.is_empty() {
                    let reason = self.groups.check_readiness().err().unwrap_or_default();
                    return Err(build_unavailable_error(format!(
                        "the cluster is not founded yet: {reason}"
                    )));
                }
                return Ok(AdminResponse::Done);
            }
            AdminRequest::OverrideQuarantine => {
                let (overridden_groups, other_groups): (Vec<_>, _) =
                    (self.groups.list_groups().into_iter())
                        .partition(|group| group.override_quarantine());
                let refused_group = (other_groups.iter())
                    .find(|group| !group.get_status().missing_peers.is_empty());
                if let (Some(group), []) = (refused_group, &overridden_groups[..]) {
                    let (node_id, group_id) = (self.groups.config.node_id, group.id);
                    let detail = match group.get_witness_wait() {
                        Some((witness, duration)) => format!(
                            "store node {witness} may still hold the final state of store node {node_id} in {group_id}; start it, or repeat the override in {} s",
                            duration.as_secs() + 1
                        ),
                        None => format!(
                            "store node {node_id} has no log of {group_id}, or has rebuilt only a part of it; an override needs all other voters to run, and one of them to have the log"
                        ),
                    };
                    return Err(StoreError::InvalidRequest { detail });
                }
                let ids = overridden_groups.iter().map(|group| group.id);
                return Ok(AdminResponse::Overridden(ids.collect()));
            }
            AdminRequest::AddNode(member) => {
                validate_address(&member.address)
                    .map_err(|detail| StoreError::InvalidRequest { detail })?;
                self.check_new_member(member.id, deadline)?;
                // The wait for a silent voter outlasts a request's timeout.
                deadline = Instant::now() + REQUEST_TIMEOUT;
                MetadataCommand::AddNode(member)
            }
            AdminRequest::SetExtraVoters(is_enabled) => MetadataCommand::SetExtraVoters(is_enabled),
            AdminRequest::DrainNode(node) => MetadataCommand::DrainNode(node),
            AdminRequest::RemoveNode(node) => {
                self.check_removal(node, deadline)?;
                // The probes of a silent member outlast a request's timeout.
                deadline = Instant::now() + REQUEST_TIMEOUT;
                MetadataCommand::RemoveNode(node)
            }
        };
        self.groups.change_metadata(&command, deadline)?;
        Ok(AdminResponse::Done)
    }

    /// Refuses to remove a member whose copies could still be moved.
    fn check_removal(&self, node: StoreNodeId, deadline: Instant) -> Result<(), StoreError> {
        self.groups.wait_for_current_metadata(deadline)?;
        let state = self.groups.metadata.get_state();
        match (
            state.members.get(&node),
            self.groups
                .liveness
                .collect_values(|report| report.is_drained)
                .get(&node),
        ) {
            // It sends but does not receive, so it would never learn of a drain.
            (_, Some(_)) if self.groups.liveness.get_health(node) == Health::Lost => Ok(()),
            (Some(member), Some(false)) if member.is_draining => Err(build_unavailable_error(
                format!("store node {node} has not finished draining"),
            )),
            (Some(_), Some(false)) => Err(StoreError::InvalidRequest {
                detail: format!("store node {node} is running; drain it first"),
            }),
            // A node that has just started has no reports, and a broken link can withhold them.
            (Some(member), None) if self.accepts_connection(member) => {
                Err(build_unavailable_error(format!(
                    "store node {node} is running, and has not reported whether it is drained"
                )))
            }
            _ => Ok(()),
        }
    }

    /// Uses the address and the timeout of the replication links, so no link that carries them is too slow.
    fn accepts_connection(&self, member: &StoreMember) -> bool {
        let network = &self.groups.context.network;
        // A node that has just started may not have learned it yet.
        network.set_address(member.id, member.address.clone());
        (0..REMOVAL_PROBE_COUNT).any(|_| network.connect(member.id).is_ok())
    }

    /// Returns whether the node is draining and no group or build depends on it.
    pub(crate) fn is_drained(&self) -> bool {
        let (groups, node_id) = (&self.groups, self.groups.config.node_id);
        let state = groups.metadata.get_state();
        state
            .members
            .get(&node_id)
            .is_some_and(|member| member.is_draining)
            && !state.get_replicas(GroupId::Metadata).contains(&node_id)
            && !groups
                .get_metadata_group()
                .get_status()
                .voters
                .contains(&node_id)
            && groups.list_databases().is_empty()
            && self.bulk.get_stored_bytes() == 0
            && self.has_left_all_groups()
    }

    /// Returns whether each group's leader reports voters without this node. A node that has lost its
    /// log has no replica of the groups that it is still leaving, and does not know which they are.
    fn has_left_all_groups(&self) -> bool {
        let groups = &self.groups;
        let leaders = groups.liveness.collect_leader_reports();
        groups.get_metadata_group().is_serving()
            && (groups.metadata.get_state().placements.keys()).all(|group| {
                (leaders.get(group))
                    .is_some_and(|leader| !leader.voters.contains(&groups.config.node_id))
            })
    }

    /// Adds the state of the disks to [`crate::groups::Groups::check_readiness`].
    pub(crate) fn check_readiness(&self) -> Result<(), String> {
        let context = &self.groups.context;
        // The status names a lack of free space separately.
        if !context.is_low_on_space() {
            let extent_duration = self.bulk.get_longest_write_duration();
            check_write_duration(context.get_write_latency().max(extent_duration))?;
        }
        self.groups.check_readiness()
    }

    pub(crate) fn get_status(&self) -> NodeStatus {
        let groups = &self.groups;
        let space = groups.context.directory.data_volume.get_space();
        let state = groups.metadata.get_state();
        let members = state.members.values().map(|member| MemberStatus {
            member: member.clone(),
            is_reachable: groups.liveness.is_reachable(member.id),
        });
        let statistics = Vec::from_iter(
            (groups.list_databases().iter()).map(|replica| replica.database.get_statistics()),
        );
        let reader_leases = (groups.list_databases().into_iter())
            .filter(|replica| replica.group.check_leadership().is_ok())
            .flat_map(|replica| replica.database.list_reader_leases());
        let member_lists = groups.context.network.get_member_lists();
        let mut listed_members = member_lists.get_own_list();
        if !(state.members.keys()).all(|id| listed_members.iter().any(|member| member.id == *id)) {
            listed_members = member_lists.reload_own_list().unwrap_or(listed_members);
        }
        NodeStatus {
            node: groups.config.node_id,
            unready_reason: self.check_readiness().err(),
            is_drained: self.is_drained(),
            is_full: self.bulk.is_full() || groups.context.is_low_on_space(),
            full_databases: (groups.list_databases().iter())
                .filter(|replica| groups.is_refusing_pages(replica))
                .map(|replica| replica.id)
                .collect(),
            disk_total_bytes: space.total_bytes,
            disk_available_bytes: space.available_bytes,
            raft_log_bytes: groups.context.log.get_used_bytes(),
            page_image_bytes: statistics
                .iter()
                .map(|replica| replica.image_file_bytes)
                .sum(),
            extent_bytes: self.bulk.get_occupied_bytes(),
            under_replicated_extents: (self.bulk.is_audit_current())
                .then(|| self.bulk.count_under_replicated_extents()),
            corrupt_image_count: statistics
                .iter()
                .map(|replica| replica.corrupt_image_count)
                .sum(),
            single_zone_builds: self.bulk.list_single_zone_builds(),
            reader_leases: reader_leases.map(|(status, _)| status).collect(),
            connections: self.connections.get_status(),
            members: members.collect(),
            listed_nodes: listed_members.iter().map(|member| member.id).collect(),
            databases: state.iterate_databases().map(|(id, _)| id).collect(),
            replicas: groups
                .list_groups()
                .iter()
                .map(|group| group.get_status())
                .collect(),
        }
    }
}
