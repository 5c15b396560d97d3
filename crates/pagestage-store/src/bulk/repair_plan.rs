//! Decides where the missing copies of an extent go (R7, R11). It performs no I/O.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use pagestage_proto::bulk::{BulkNodeState, EXTENT_COPY_COUNT};
use pagestage_proto::{ExtentDescriptor, StoreNodeId, ZoneMap};

/// What a leader knows about a member of the store.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum NodeHealth {
    Serving(BulkNodeState),
    Draining(BulkNodeState),
    /// Unreachable for less than `node_loss_timeout`; its copies are expected to return.
    Unreachable,
    Lost,
}

pub(super) type StoreHealth = BTreeMap<StoreNodeId, NodeHealth>;

/// The repair of one extent.
#[derive(Debug)]
pub(super) struct RepairPlan<'a> {
    pub extent: &'a ExtentDescriptor,
    zones: &'a ZoneMap,
    /// The holders whose copies count towards [`EXTENT_COPY_COUNT`], one per failure domain.
    counted_holders: Vec<StoreNodeId>,
    /// The nodes that could take a copy, best last.
    targets: Vec<StoreNodeId>,
}

impl<'a> RepairPlan<'a> {
    /// `confirmed_holders` have reported an intact copy.
    pub fn new(
        extent: &'a ExtentDescriptor,
        confirmed_holders: &[StoreNodeId],
        health: &StoreHealth,
        zones: &'a ZoneMap,
    ) -> Self {
        let is_serving = |node: &_| matches!(health.get(node), Some(NodeHealth::Serving(_)));
        let is_unreachable = |node: &_| health.get(node) == Some(&NodeHealth::Unreachable);
        let mut plan = Self {
            extent,
            zones,
            counted_holders: Vec::new(),
            targets: Vec::new(),
        };
        (confirmed_holders.iter().copied().filter(is_serving))
            .for_each(|node| plan.record_copy(node));
        // A single remaining copy is too few to wait for another node's return.
        if plan.counted_holders.len() > 1 {
            (extent.holders.iter().copied().filter(is_unreachable))
                .for_each(|node| plan.record_copy(node));
        }
        if plan.is_complete() {
            return plan;
        }
        plan.targets = (health.iter())
            .filter(|(_, health)| matches!(health, NodeHealth::Serving(state) if !state.is_full))
            .map(|(node, _)| *node)
            .filter(|node| !zones.shares_domain(&plan.counted_holders, *node))
            .collect();
        // A listed holder is restored first. Rendezvous hashing spreads the other copies, and makes
        // a new leader choose the node to which the last one already sent a copy.
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        plan.targets.sort_by_cached_key(|node| {
            (
                extent.holders.contains(node),
                hasher.hash_one((extent.id, node)),
            )
        });
        plan
    }

    /// Turns a complete plan into the move of the copy on `source` to `destination`.
    pub fn move_copy(&mut self, source: StoreNodeId, destination: StoreNodeId) {
        self.counted_holders.retain(|holder| *holder != source);
        self.targets = vec![destination];
    }

    pub fn is_complete(&self) -> bool {
        self.counted_holders.len() >= EXTENT_COPY_COUNT
    }

    pub fn has_next_target(&self) -> bool {
        !self.is_complete() && !self.targets.is_empty()
    }

    /// Returns the node that should receive the next copy.
    pub fn take_next_target(&mut self) -> Option<StoreNodeId> {
        self.has_next_target().then(|| self.targets.pop())?
    }

    /// Counts the copy on `node`, unless its failure domain already has one.
    pub fn record_copy(&mut self, node: StoreNodeId) {
        if !self.zones.shares_domain(&self.counted_holders, node) {
            self.counted_holders.push(node);
            (self.targets).retain(|target| !self.zones.shares_domain(&[node], *target));
        }
    }

    /// Returns the holders to log, if they differ from the logged ones. No holder is dropped until
    /// the set is complete: a lost or damaged copy may turn out to be the only one of some page.
    pub fn get_changed_holders(&self) -> Option<Vec<StoreNodeId>> {
        let mut holders = self.extent.holders.clone();
        holders.retain(|holder| !self.is_complete() || self.counted_holders.contains(holder));
        let is_new = |holder: &&StoreNodeId| !self.extent.holders.contains(holder);
        holders.extend(self.counted_holders.iter().filter(is_new));
        (holders != self.extent.holders).then_some(holders)
    }
}

#[cfg(test)]
mod tests {
    use pagestage_proto::{BlockNumber, Digest, ExtentId, Fork};

    use super::NodeHealth::{Lost, Unreachable};
    use super::*;

    const STATE: BulkNodeState = BulkNodeState {
        inventory_version: 0,
        is_full: false,
    };
    const SERVING: NodeHealth = NodeHealth::Serving(STATE);
    const DRAINING: NodeHealth = NodeHealth::Draining(STATE);
    const FULL: NodeHealth = NodeHealth::Serving(BulkNodeState {
        is_full: true,
        ..STATE
    });

    /// Repairs an extent of nodes 0, 1 and 2, and returns the sorted targets and final holders.
    fn execute_plan(health: &[NodeHealth], confirmed: &[u32]) -> (Vec<u32>, Vec<u32>) {
        let extent = ExtentDescriptor {
            id: ExtentId {
                build: "0-1-1".parse().unwrap(),
                sequence: 0,
            },
            fork: Fork::MAIN,
            first_block: BlockNumber(0),
            block_count: 1,
            digest: Digest(0),
            stored_bytes: 4096,
            holders: (0..3).map(StoreNodeId).collect(),
        };
        let health = (0..).map(StoreNodeId).zip(health.iter().copied()).collect();
        let confirmed = Vec::from_iter(confirmed.iter().copied().map(StoreNodeId));
        let zones = ZoneMap::default();
        let mut plan = RepairPlan::new(&extent, &confirmed, &health, &zones);
        let mut targets = Vec::new();
        while let Some(target) = plan.take_next_target() {
            plan.record_copy(target);
            targets.push(target);
        }
        let holders = plan.get_changed_holders().unwrap_or(extent.holders.clone());
        let to_sorted_ids = |mut nodes: Vec<StoreNodeId>| {
            nodes.sort();
            nodes.iter().map(|node| node.0).collect()
        };
        (to_sorted_ids(targets), to_sorted_ids(holders))
    }

    #[test]
    fn holder_without_its_copy_is_restored_in_place() {
        assert_eq!(
            execute_plan(&[SERVING; 6], &[0, 2]),
            (vec![1], vec![0, 1, 2])
        );
    }

    #[test]
    fn unreachable_holder_is_awaited_unless_one_copy_remains() {
        let health = [SERVING, SERVING, Unreachable, SERVING, SERVING];
        assert_eq!(execute_plan(&health, &[0, 1]), (vec![], vec![0, 1, 2]));
        let health = [SERVING, Unreachable, Unreachable, SERVING, SERVING];
        assert_eq!(execute_plan(&health, &[0]), (vec![3, 4], vec![0, 3, 4]));
    }

    #[test]
    fn lost_and_draining_holders_are_replaced_by_nodes_with_space() {
        let health = [SERVING, Lost, DRAINING, FULL, SERVING, SERVING];
        assert_eq!(execute_plan(&health, &[0, 2]), (vec![4, 5], vec![0, 4, 5]));
    }

    #[test]
    fn no_holder_is_dropped_from_an_incomplete_set() {
        let health = [SERVING, Lost, DRAINING, SERVING];
        assert_eq!(execute_plan(&health, &[0, 2]), (vec![3], vec![0, 1, 2, 3]));
    }
}
