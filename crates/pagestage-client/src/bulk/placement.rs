//! Choice of the store nodes that receive an extent (R2, R11).

use std::time::{Duration, Instant};

use pagestage_proto::bulk::get_min_copy_count;
use pagestage_proto::{StoreMember, StoreNodeId, ZoneMap};
use parking_lot::Mutex;

/// Time after a failure at which a node is tried again, with one extent at a time.
const RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, Copy)]
struct Failure {
    time: Instant,
    is_full: bool,
}

#[derive(Debug)]
struct Node {
    member: StoreMember,
    is_silent: bool,
    /// When the database's leader last reported that it cannot reach the node.
    unreachable_time: Option<Instant>,
    in_flight_count: usize,
    failure: Option<Failure>,
}

impl Node {
    fn is_available(&self) -> bool {
        let is_retry_due =
            |failure: Failure| self.in_flight_count == 0 && failure.time.elapsed() >= RETRY_DELAY;
        !self.member.is_draining && self.failure.is_none_or(is_retry_due)
    }
}

/// The nodes that cannot take another copy of one extent.
#[derive(Debug, Default)]
pub(super) struct Exclusions {
    /// Nodes that hold a copy or are receiving one. Their whole failure domains are excluded.
    pub(super) assigned_nodes: Vec<StoreNodeId>,
    /// Nodes that have failed in the current attempt.
    pub(super) failed_nodes: Vec<StoreNodeId>,
}

impl Exclusions {
    fn permits_node(&self, node: &Node, zones: &ZoneMap) -> bool {
        node.is_available()
            && !self.failed_nodes.contains(&node.member.id)
            && !zones.shares_domain(&self.assigned_nodes, node.member.id)
    }
}

#[derive(Debug)]
struct State {
    nodes: Vec<Node>,
    zones: ZoneMap,
    /// Index from which the next selection searches, so that ties go round-robin.
    cursor: usize,
}

/// Selects the node with the fewest extents in flight, so that a slow node receives fewer. A node
/// whose copy the leader may be unable to confirm is the last resort.
#[derive(Debug)]
pub(super) struct NodeSelector(Mutex<State>);

/// Counts one extent in flight to a node, until it is dropped.
pub(super) struct NodeLease<'a> {
    selector: &'a NodeSelector,
    pub(super) member: StoreMember,
}

impl NodeSelector {
    /// Builds with different values of `first_index` start on different nodes.
    pub(super) fn new(first_index: usize) -> Self {
        Self(Mutex::new(State {
            nodes: Vec::new(),
            zones: ZoneMap::default(),
            cursor: first_index,
        }))
    }

    /// Replaces the membership, and keeps what is known about the remaining nodes.
    pub(super) fn set_members(&self, members: Vec<StoreMember>, silent_nodes: &[StoreNodeId]) {
        let mut state = self.0.lock();
        state.zones = ZoneMap::new(&members);
        let to_node = |member: StoreMember| {
            let known = state.nodes.iter().find(|node| node.member.id == member.id);
            Node {
                is_silent: silent_nodes.contains(&member.id),
                unreachable_time: known.and_then(|node| node.unreachable_time),
                member,
                in_flight_count: known.map_or(0, |node| node.in_flight_count),
                failure: known.and_then(|node| node.failure),
            }
        };
        state.nodes = members.into_iter().map(to_node).collect();
    }

    /// Records that the database's leader cannot reach `nodes`.
    pub(super) fn mark_unreachable(&self, nodes: &[StoreNodeId]) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        (state.nodes.iter_mut())
            .filter(|node| nodes.contains(&node.member.id))
            .for_each(|node| node.unreachable_time = Some(now));
    }

    pub(super) fn get_members(&self) -> Vec<StoreMember> {
        let state = self.0.lock();
        state.nodes.iter().map(|node| node.member.clone()).collect()
    }

    /// Returns whether an extent with copies on `holders` may commit.
    pub(super) fn are_sufficient(&self, holders: &[StoreNodeId]) -> bool {
        let state = self.0.lock();
        state.zones.count_domains(holders) >= get_min_copy_count(state.nodes.len())
    }

    /// Returns whether the last attempt found a full disk on some node that could add a copy to
    /// those on `holders`. Other nodes are not tried again, so their failures can be outdated.
    pub(super) fn has_full_node(&self, holders: &[StoreNodeId]) -> bool {
        let State { nodes, zones, .. } = &*self.0.lock();
        nodes.iter().any(|node| {
            node.failure.is_some_and(|failure| failure.is_full)
                && !node.member.is_draining
                && !zones.shares_domain(holders, node.member.id)
        })
    }

    /// Returns how many more copies [`Self::select_node`] could place.
    pub(super) fn count_eligible_domains(&self, exclusions: &Exclusions) -> usize {
        let State { nodes, zones, .. } = &*self.0.lock();
        let eligible_nodes = (nodes.iter()).filter(|node| exclusions.permits_node(node, zones));
        zones.count_domains(&Vec::from_iter(eligible_nodes.map(|node| node.member.id)))
    }

    pub(super) fn select_node(&self, exclusions: &Exclusions) -> Option<NodeLease<'_>> {
        let State {
            nodes,
            zones,
            cursor,
        } = &mut *self.0.lock();
        let index = (0..nodes.len())
            .map(|offset| (*cursor + offset) % nodes.len())
            .filter(|index| exclusions.permits_node(&nodes[*index], zones))
            .min_by_key(|index| {
                let node = &nodes[*index];
                (node.unreachable_time, node.is_silent, node.in_flight_count)
            })?;
        *cursor = index + 1;
        nodes[index].in_flight_count += 1;
        Some(NodeLease {
            selector: self,
            member: nodes[index].member.clone(),
        })
    }
}

impl NodeLease<'_> {
    pub(super) fn record_success(&self) {
        self.update_node(|node| node.failure = None);
    }

    pub(super) fn record_failure(&self, is_full: bool) {
        let time = Instant::now();
        self.update_node(|node| node.failure = Some(Failure { time, is_full }));
    }

    /// Returns whether the node's last transfer failed, or it has left the store.
    pub(super) fn has_node_failed(&self) -> bool {
        self.update_node(|node| node.failure.is_some()) != Some(false)
    }

    /// Returns whether the store does not hear from the node.
    pub(super) fn is_node_silent(&self) -> bool {
        self.update_node(|node| node.is_silent) == Some(true)
    }

    fn update_node<T>(&self, update: impl FnOnce(&mut Node) -> T) -> Option<T> {
        let mut state = self.selector.0.lock();
        let mut nodes = state.nodes.iter_mut();
        nodes
            .find(|node| node.member.id == self.member.id)
            .map(update)
    }
}

impl Drop for NodeLease<'_> {
    fn drop(&mut self) {
        // The count restarts at zero if the node left and rejoined during the lease.
        self.update_node(|node| node.in_flight_count = node.in_flight_count.saturating_sub(1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_node_counts_only_while_it_could_add_a_copy() {
        let mut members = Vec::from_iter((0..).zip("aabc".chars()).map(|(id, zone)| StoreMember {
            id: StoreNodeId(id),
            address: String::new(),
            is_draining: false,
            zone: Some(zone.to_string()),
        }));
        let selector = NodeSelector::new(0);
        selector.set_members(members.clone(), &[]);
        let lease = selector.select_node(&Exclusions::default()).unwrap();
        assert_eq!(lease.member.id, StoreNodeId(0));
        lease.record_failure(true);
        assert!(selector.has_full_node(&[]));
        assert!(selector.has_full_node(&[StoreNodeId(2)]));
        assert!(!selector.has_full_node(&[StoreNodeId(1)]));

        members[0].is_draining = true;
        selector.set_members(members, &[]);
        assert!(!selector.has_full_node(&[]));
    }
}
