//! What a node concludes from its copy of the metadata: which replicas it hosts, how they start, and
//! which members their groups should have (R7, R8).

use std::collections::BTreeMap;

use pagestage_proto::admin::GroupId;
use pagestage_proto::{DatabaseId, StoreNodeId, ZoneMap};

use crate::recovery::INITIAL_POSITION;
use crate::{
    ClusterState, Environment, MetadataCommand, Origin, Placement, REPLICA_COUNT, Replica, Target,
};

/// Returns the first voters of the metadata group: the configured members with the lowest ids.
pub fn list_founders(configured_nodes: impl IntoIterator<Item = StoreNodeId>) -> Vec<StoreNodeId> {
    let mut nodes = Vec::from_iter(configured_nodes);
    nodes.sort();
    nodes.truncate(REPLICA_COUNT);
    nodes
}

/// A step towards the placement of a database.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReplicaChange {
    Create,
    Remove,
}

impl Placement {
    /// Returns what `node` does with its replica, if its metadata is out of quarantine. `is_excluded` is
    /// `None` without a replica. `is_probed` says that a peer without a leader has recently probed
    /// the node, whose log has no record of the group.
    pub fn plan_replica_change(
        &self,
        node: StoreNodeId,
        is_excluded: Option<bool>,
        is_probed: bool,
    ) -> Option<ReplicaChange> {
        match (is_excluded, self.replicas.contains(&node)) {
            (None, true) => Some(ReplicaChange::Create),
            // The placement is only the target of a move, and the group may still need this vote.
            // Otherwise the replica learns that it is excluded, and is removed.
            (None, false) if is_probed => Some(ReplicaChange::Create),
            (Some(true), false) => Some(ReplicaChange::Remove),
            _ => None,
        }
    }

    /// Returns how a new replica on `node` starts, or `None` if that cannot be decided now.
    /// `read_current_placement` returns the placement after a read barrier of the metadata group.
    pub fn choose_origin(
        &self,
        node: StoreNodeId,
        process_incarnation: u64,
        read_current_placement: impl FnOnce() -> Option<Self>,
    ) -> Option<Origin> {
        let get_incarnation = |placement: &Self| placement.founders.as_ref()?.get(&node).copied();
        let Some(incarnation) = get_incarnation(self) else {
            return Some(Origin::Joiner);
        };
        let is_new_group = incarnation == process_incarnation;
        if !is_new_group {
            // Nodes that the group has since left would otherwise found a second, empty group.
            get_incarnation(&read_current_placement()?)?;
        }
        Some(Origin::Founder {
            voters: self.replicas.clone(),
            is_new_group,
        })
    }

    /// `is_current` says that the metadata has every change from before the start of the process.
    pub fn build_target(&self, state: &ClusterState, zones: &ZoneMap, is_current: bool) -> Target {
        Target {
            voters: self.replicas.clone(),
            zones: zones.clone(),
            informed_nodes: self.replicas.clone(),
            removed_nodes: state.former_members.clone(),
            is_current,
            ..Target::default()
        }
    }
}

impl Origin {
    /// Returns how the replica of the metadata group on `node` starts.
    pub fn for_metadata(node: StoreNodeId, founders: Vec<StoreNodeId>) -> Self {
        match founders.contains(&node) {
            true => Self::Founder {
                voters: founders,
                is_new_group: false,
            },
            false => Self::Joiner,
        }
    }
}

impl ClusterState {
    /// Returns the target of the metadata group, in which every other member is a learner.
    pub fn build_metadata_target(&self, founders: &[StoreNodeId]) -> Target {
        let voters = match self.members.is_empty() {
            true => founders,
            false => self.get_replicas(GroupId::Metadata),
        };
        let members = self.members.keys().copied();
        Target {
            voters: voters.to_vec(),
            learners: (members.clone().filter(|node| !voters.contains(node))).collect(),
            slow_node: None,
            zones: self.build_zone_map(),
            informed_nodes: members.collect(),
            removed_nodes: self.former_members.clone(),
            is_current: true,
        }
    }

    /// Returns the command that places `database`. `incarnations` has the last reported process
    /// incarnation of each node.
    pub fn build_creation(
        &self,
        database: DatabaseId,
        mut incarnations: BTreeMap<StoreNodeId, u64>,
        is_reachable: impl Fn(StoreNodeId) -> bool,
    ) -> MetadataCommand {
        let mut reachable_nodes = Vec::from_iter(incarnations.keys().copied());
        reachable_nodes.retain(|node| is_reachable(*node));
        // A member that has never reported is a founder too, but no process of it skips the quarantine.
        for node in self.members.keys() {
            incarnations.entry(*node).or_default();
        }
        MetadataCommand::CreateDatabase {
            database,
            incarnations,
            reachable_nodes,
        }
    }
}

impl<E: Environment> Replica<E> {
    /// Returns whether the newest known configuration of the group excludes this node.
    pub fn is_excluded(&self) -> bool {
        let configuration = self.find_newest_configuration();
        !configuration.voters.is_empty() && !configuration.contains(self.config.node_id)
    }

    /// Lists the voters that have an entry in their log, if this replica leads and they are a majority.
    pub fn list_majority_with_entries(&self) -> Option<Vec<StoreNodeId>> {
        let configuration = self.get_configuration();
        let mut nodes = configuration.voters.clone();
        nodes.retain(|node| self.get_match_index(*node) > Some(INITIAL_POSITION.index));
        (configuration.is_quorum(|node| nodes.contains(&node))).then_some(nodes)
    }
}
