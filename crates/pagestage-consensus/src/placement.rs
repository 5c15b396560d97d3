//! Where the replicas of each group belong (R7, R8, R11). These functions only decide; they change
//! nothing.

use std::collections::BTreeMap;

use pagestage_proto::admin::GroupId;
use pagestage_proto::{StoreNodeId, ZoneMap};

use crate::LeaderReport;
use crate::configuration::is_majority;
use crate::metadata::{ClusterState, MetadataCommand, REPLICA_COUNT};

/// Groups that may be moving at once. Each move sends a snapshot.
const MAX_CONCURRENT_MOVES: usize = 4;

/// The number of replicas of a group, and how many of them may share a failure domain.
#[derive(Debug, Clone, Copy)]
struct Shape {
    replica_count: usize,
    max_per_domain: usize,
}

const STANDARD_SHAPE: Shape = Shape::new(REPLICA_COUNT, 1);

/// Returns the shapes that `group` prefers to [`STANDARD_SHAPE`], best first. Each survives the loss of
/// a zone, and a dead node plus a crash. All but five voters with two in a zone also survive a dead zone
/// plus a crash (R22).
fn list_preferred_shapes(state: &ClusterState, group: GroupId) -> &'static [Shape] {
    const FOUR: Shape = Shape::new(4, 1);
    const FIVE: Shape = Shape::new(5, 1);
    const FIVE_IN_PAIRS: Shape = Shape::new(5, 2);
    const SIX_IN_PAIRS: Shape = Shape::new(6, 2);
    match (group, state.has_extra_voters) {
        (GroupId::Database(_), false) => &[],
        (GroupId::Database(_), true) => &[FOUR, SIX_IN_PAIRS, FIVE_IN_PAIRS],
        (GroupId::Metadata, false) => &[FIVE_IN_PAIRS],
        (GroupId::Metadata, true) => &[FIVE, SIX_IN_PAIRS, FOUR, FIVE_IN_PAIRS],
    }
}

/// In order of decreasing fitness to keep a replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Reachable,
    /// Reachable, but slow, full or recently degraded. It receives a replica only as a last resort.
    Suspect,
    Unreachable,
    /// Reachable, but persistently slow or full. Its replicas move if a node can take them.
    Degraded,
    /// Unreachable for `node_timeout`.
    Lost,
}

/// Reported sizes. A missing one prevents no move.
#[derive(Debug, Default)]
pub struct DiskUsage {
    pub spare_bytes: BTreeMap<StoreNodeId, u64>,
    pub replica_bytes: BTreeMap<GroupId, u64>,
}

impl DiskUsage {
    fn has_space(&self, node: StoreNodeId, group: GroupId) -> bool {
        let sizes = self
            .spare_bytes
            .get(&node)
            .zip(self.replica_bytes.get(&group));
        sizes.is_none_or(|(spare_bytes, replica_bytes)| spare_bytes >= replica_bytes)
    }
}

impl Shape {
    const fn new(replica_count: usize, max_per_domain: usize) -> Self {
        Self {
            replica_count,
            max_per_domain,
        }
    }

    /// Returns the first suitable of `nodes`, if there are enough.
    fn select_nodes(self, nodes: &[StoreNodeId], zones: &ZoneMap) -> Option<Vec<StoreNodeId>> {
        let mut replicas = Vec::new();
        self.fill_replicas(&mut replicas, nodes, zones);
        (replicas.len() == self.replica_count).then_some(replicas)
    }

    /// Adds the first suitable of `nodes` to `replicas`, in as many failure domains as possible.
    fn fill_replicas(
        self,
        replicas: &mut Vec<StoreNodeId>,
        nodes: &[StoreNodeId],
        zones: &ZoneMap,
    ) {
        for limit in 1..=self.max_per_domain {
            for &node in nodes {
                if replicas.len() < self.replica_count
                    && !replicas.contains(&node)
                    && zones.count_in_domain(replicas, node) < limit
                {
                    replicas.push(node);
                }
            }
        }
    }
}

fn count_replicas(state: &ClusterState, node: StoreNodeId) -> usize {
    state
        .iterate_databases()
        .filter(|(_, placement)| placement.replicas.contains(&node))
        .count()
}

fn count_preferred_leaders(state: &ClusterState, node: StoreNodeId) -> usize {
    state
        .iterate_databases()
        .filter(|(_, placement)| placement.replicas.first() == Some(&node))
        .count()
}

/// Returns the least loaded members for a new database, with its preferred leader first. Every
/// replica of the metadata group calls it when it applies a command, so a change of its result for
/// an existing state needs a new command.
pub(crate) fn choose_replicas(
    state: &ClusterState,
    group: GroupId,
    is_live: impl Fn(StoreNodeId) -> bool,
) -> Vec<StoreNodeId> {
    let mut nodes: Vec<_> = state.iterate_active_nodes().collect();
    nodes.sort_by_cached_key(|node| (!is_live(*node), count_replicas(state, *node)));
    let zones = state.build_zone_map();
    // A group whose first quorum needs a dead node would never start. The planner adds its voters later.
    let mut replicas = (list_preferred_shapes(state, group).iter())
        .filter_map(|shape| shape.select_nodes(&nodes, &zones))
        .find(|replicas| is_majority(replicas, &is_live))
        .unwrap_or_default();
    STANDARD_SHAPE.fill_replicas(&mut replicas, &nodes, &zones);
    replicas.sort_by_cached_key(|node| count_preferred_leaders(state, *node));
    replicas
}

/// Plans changes of placements from one observation of the cluster.
pub struct Planner<'a> {
    state: &'a ClusterState,
    zones: ZoneMap,
    /// The health of each member that is not draining.
    health: BTreeMap<StoreNodeId, Health>,
    disk_usage: DiskUsage,
    /// The nodes that are reachable or suspect, and their replica counts, least loaded first.
    candidates: Vec<(StoreNodeId, usize)>,
}

impl<'a> Planner<'a> {
    pub fn new(
        state: &'a ClusterState,
        get_health: impl Fn(StoreNodeId) -> Health,
        disk_usage: DiskUsage,
    ) -> Self {
        let health: BTreeMap<_, _> = (state.iterate_active_nodes())
            .map(|node| (node, get_health(node)))
            .collect();
        let mut candidates: Vec<_> = (health.iter())
            .filter(|(_, health)| **health <= Health::Suspect)
            .map(|(node, _)| (*node, count_replicas(state, *node)))
            .collect();
        candidates.sort_by_key(|(_, replica_count)| *replica_count);
        Self {
            state,
            zones: state.build_zone_map(),
            health,
            disk_usage,
            candidates,
        }
    }

    /// Returns the next command of the metadata group's leader. `leaders` has the report of each group's
    /// newest reachable leader.
    pub fn plan_command(
        &self,
        mut leaders: BTreeMap<GroupId, LeaderReport>,
    ) -> Option<MetadataCommand> {
        // The leader of a lost creation would end the founding of its successor (R13).
        leaders.retain(|group, leader| match group {
            GroupId::Metadata => true,
            GroupId::Database(database) => {
                !self.state.has_lost_creation(*database, &leader.history)
            }
        });
        (self.plan_move(|group| Some(leaders.get(&group)?.voters.clone()))).or_else(|| {
            // This clears `founders`, so that replicas with empty disks do not found the group again.
            let (group, placement) = self.state.placements.iter().find(|(group, placement)| {
                placement.founders.is_some()
                    && leaders.get(group).is_some_and(LeaderReport::is_replicated)
            })?;
            Some(MetadataCommand::SetReplicas {
                group: *group,
                expected: placement.replicas.clone(),
                replicas: placement.replicas.clone(),
            })
        })
    }

    /// Returns the next change of a placement: first to vacate lost, draining and degraded nodes and
    /// to separate zones, then to even out the load. `get_voters` returns a group's sorted voters, if
    /// it has a leader.
    fn plan_move(
        &self,
        get_voters: impl Fn(GroupId) -> Option<Vec<StoreNodeId>>,
    ) -> Option<MetadataCommand> {
        let is_moving = |group: GroupId| {
            let mut replicas = self.state.get_replicas(group).to_vec();
            replicas.sort();
            get_voters(group).is_some_and(|voters| voters != replicas)
        };
        // A group without a leader cannot change members, and its founders need its original placement.
        let led_groups =
            (self.state.placements.keys().copied()).filter(|group| get_voters(*group).is_some());
        let moving_count = led_groups.clone().filter(|group| is_moving(*group)).count();

        let repair = led_groups
            .clone()
            .filter(|group| moving_count < MAX_CONCURRENT_MOVES || is_moving(*group))
            .find_map(|group| self.plan_repair(group));
        if repair.is_some() || moving_count > 0 {
            return repair;
        }
        self.plan_balancing(led_groups.filter(|group| *group != GroupId::Metadata))
    }

    /// Returns the change that gives `group` its shape on nodes that can keep their replicas.
    pub fn plan_repair(&self, group: GroupId) -> Option<MetadataCommand> {
        for &shape in list_preferred_shapes(self.state, group) {
            // A smaller step can tolerate fewer failures, so the group takes a shape in one change.
            let replicas = self.select_replicas(group, shape);
            // A draining voter does not wait for a lost or degraded member to take its place.
            let worst_health = match replicas.iter().all(|node| self.health.contains_key(node)) {
                true => Health::Lost,
                false => Health::Unreachable,
            };
            if shape.select_nodes(&replicas, &self.zones).is_some()
                && self.has_members_for(shape, worst_health)
            {
                return self.build_change(group, &replicas);
            }
        }
        self.build_change(group, &self.select_replicas(group, STANDARD_SHAPE))
    }

    fn has_members_for(&self, shape: Shape, worst_health: Health) -> bool {
        let members =
            (self.health.keys().copied()).filter(|node| self.get_health(*node) <= worst_health);
        (shape.select_nodes(&Vec::from_iter(members), &self.zones)).is_some()
    }

    /// A draining or removed node ranks with the lost ones.
    fn get_health(&self, node: StoreNodeId) -> Health {
        self.health.get(&node).copied().unwrap_or(Health::Lost)
    }

    /// Keeps as many of the current replicas as `shape` and their health allow.
    fn select_replicas(&self, group: GroupId, shape: Shape) -> Vec<StoreNodeId> {
        let mut current = self.state.get_replicas(group).to_vec();
        current.sort_by_key(|node| self.get_health(*node));
        let mut replicas = Vec::new();
        // A degraded replica moves only to a healthy node, and a lost one also to a suspect node.
        for (worst_kept, worst_added) in [
            (Health::Unreachable, Health::Reachable),
            (Health::Degraded, Health::Suspect),
        ] {
            let kept_nodes =
                (current.iter().copied()).filter(|node| self.get_health(*node) <= worst_kept);
            let added_nodes = (self.candidates.iter().map(|(node, _)| *node)).filter(|node| {
                self.get_health(*node) <= worst_added && self.disk_usage.has_space(*node, group)
            });
            shape.fill_replicas(
                &mut replicas,
                &Vec::from_iter(kept_nodes.chain(added_nodes)),
                &self.zones,
            );
        }
        // A replica stays until a node in an unused zone can take it: with two replicas in one zone,
        // that zone could acknowledge writes by itself (R11).
        shape.fill_replicas(&mut replicas, &current, &self.zones);
        shape.fill_replicas(&mut replicas, &current, &ZoneMap::default());
        replicas
    }

    /// Returns the move between the two nodes whose replica counts differ the most.
    fn plan_balancing(
        &self,
        groups: impl Iterator<Item = GroupId> + Clone,
    ) -> Option<MetadataCommand> {
        let is_candidate = |node: &StoreNodeId| self.get_health(*node) <= Health::Suspect;
        let destinations = (self.candidates.iter())
            .filter(|(node, _)| self.get_health(*node) == Health::Reachable);
        for &(destination, destination_count) in destinations {
            let sources = (self.candidates.iter().rev())
                .take_while(|(_, count)| *count > destination_count + 1);
            for &(source, _) in sources {
                for group in groups.clone() {
                    let mut replicas = self.state.get_replicas(group).to_vec();
                    if replicas.contains(&source) && replicas.iter().all(is_candidate) {
                        let max_per_domain = (replicas.len() - 1) / 2;
                        replicas.retain(|node| *node != source);
                        if !replicas.contains(&destination)
                            && self.zones.count_in_domain(&replicas, destination)
                                < max_per_domain.max(1)
                            && self.disk_usage.has_space(destination, group)
                        {
                            replicas.push(destination);
                            return self.build_change(group, &replicas);
                        }
                    }
                }
            }
        }
        None
    }

    /// Returns the command that places `group` on `nodes`, unless it is there.
    fn build_change(&self, group: GroupId, nodes: &[StoreNodeId]) -> Option<MetadataCommand> {
        let expected = self.state.get_replicas(group).to_vec();
        let mut replicas = expected.clone();
        replicas.retain(|node| nodes.contains(node));
        replicas.extend(nodes.iter().filter(|node| !expected.contains(node)));
        if replicas == expected {
            return None;
        }
        if group != GroupId::Metadata {
            // The sort is stable, so the preferred leader changes only if that evens out the leaders.
            replicas.sort_by_cached_key(|node| {
                count_preferred_leaders(self.state, *node)
                    - usize::from(expected.first() == Some(node))
            });
        }
        Some(MetadataCommand::SetReplicas {
            group,
            expected,
            replicas,
        })
    }
}

#[cfg(test)]
mod tests {
    use pagestage_proto::{DatabaseId, StoreAddress};

    use super::*;
    use crate::Placement;

    fn build_address(id: u32) -> StoreAddress {
        StoreAddress {
            id: StoreNodeId(id),
            address: format!("store-{id}:7400"),
        }
    }

    fn build_state(node_count: u32, database_count: u32) -> ClusterState {
        let mut state = ClusterState::default();
        let members = (0..node_count).map(build_address).collect();
        state
            .apply_command(MetadataCommand::Initialize {
                members,
                voters: (0..3).map(StoreNodeId).collect(),
            })
            .unwrap();
        for database in (0..database_count).map(DatabaseId) {
            let reachable_nodes = (0..node_count).map(StoreNodeId).collect();
            state
                .apply_command(MetadataCommand::CreateDatabase {
                    database,
                    incarnations: Default::default(),
                    reachable_nodes,
                })
                .unwrap();
        }
        state
    }

    /// Applies moves until none is planned, and returns each member's replica count.
    fn run_moves(
        state: &mut ClusterState,
        get_health: impl Fn(StoreNodeId) -> Health,
    ) -> Vec<usize> {
        for _ in 0..1000 {
            let get_voters = |group| {
                let mut voters = state.get_replicas(group).to_vec();
                voters.sort();
                Some(voters)
            };
            match Planner::new(state, &get_health, DiskUsage::default()).plan_move(get_voters) {
                Some(command) => state.apply_command(command).unwrap(),
                None => {
                    return state
                        .members
                        .keys()
                        .map(|node| count_replicas(state, *node))
                        .collect();
                }
            }
        }
        panic!("the moves do not converge");
    }

    #[test]
    fn replicas_and_leaders_are_spread_evenly() {
        let state = build_state(24, 48);
        for node in state.iterate_active_nodes() {
            assert_eq!(
                (
                    count_replicas(&state, node),
                    count_preferred_leaders(&state, node)
                ),
                (6, 2)
            );
        }
    }

    #[test]
    fn an_added_node_receives_its_share() {
        let mut state = build_state(3, 40);
        state
            .apply_command(MetadataCommand::AddNode(build_address(3)))
            .unwrap();
        assert_eq!(run_moves(&mut state, |_| Health::Reachable), [30; 4]);
        assert_eq!(count_preferred_leaders(&state, StoreNodeId(3)), 10);
    }

    #[test]
    fn only_a_lost_node_is_replaced() {
        let mut state = build_state(4, 8);
        for (health, expected) in [(Health::Unreachable, [6; 4]), (Health::Lost, [0, 8, 8, 8])] {
            let get_health = |node: StoreNodeId| {
                if node.0 == 0 {
                    health
                } else {
                    Health::Reachable
                }
            };
            assert_eq!(run_moves(&mut state, get_health), expected);
        }
        assert!(
            !state
                .get_replicas(GroupId::Metadata)
                .contains(&StoreNodeId(0))
        );
    }

    /// Each character of `zones` is the zone of one node.
    fn set_zones(state: &mut ClusterState, zones: &str) {
        let zones = zones.chars().map(|zone| Some(zone.to_string()));
        let command = MetadataCommand::SetZones((0..).map(StoreNodeId).zip(zones).collect());
        state.apply_command(command).unwrap();
    }

    #[track_caller]
    fn assert_three_zones_per_group(state: &ClusterState) {
        for (group, placement) in &state.placements {
            let domain_count = state.build_zone_map().count_domains(&placement.replicas);
            assert_eq!(domain_count, 3, "{group}: {placement:?}");
        }
    }

    #[test]
    fn existing_replicas_move_into_distinct_zones_and_are_even_within_each() {
        let mut state = build_state(7, 24);
        set_zones(&mut state, "aaaabbc");
        let replica_counts = run_moves(&mut state, |_| Health::Reachable);
        assert_eq!(replica_counts, [6, 6, 6, 6, 12, 12, 24]);
        assert_three_zones_per_group(&state);
        let new_replicas = choose_replicas(&state, GroupId::Database(DatabaseId(24)), |node| {
            node.0 != 6
        });
        assert_eq!(state.build_zone_map().count_domains(&new_replicas), 3);
    }

    #[test]
    fn a_lost_node_is_replaced_only_from_an_unused_zone() {
        let mut state = build_state(6, 8);
        set_zones(&mut state, "aabbcc");
        run_moves(&mut state, |_| Health::Reachable);
        for (first_lost_node, expected) in [(4, [4; 6]), (5, [4, 4, 4, 4, 8, 0])] {
            let get_health = |node: StoreNodeId| match node.0 >= first_lost_node {
                true => Health::Lost,
                false => Health::Reachable,
            };
            assert_eq!(run_moves(&mut state, get_health), expected);
            assert_three_zones_per_group(&state);
        }
    }

    #[test]
    fn the_replicas_of_a_removed_zone_are_rebuilt_in_the_other_two() {
        let mut state = build_state(5, 8);
        set_zones(&mut state, "aabbc");
        run_moves(&mut state, |_| Health::Reachable);
        let command = MetadataCommand::RemoveNode(StoreNodeId(4));
        state.apply_command(command).unwrap();
        assert_eq!(run_moves(&mut state, |_| Health::Reachable), [6; 4]);
    }

    #[test]
    fn the_metadata_group_has_five_voters_unless_one_zone_would_hold_three() {
        for (zones, expected) in [
            ("aaaa", vec![0, 1, 2]),
            ("aaaaa", vec![0, 1, 2, 3, 4]),
            ("aaabc", vec![0, 3, 4]),
            ("aaabbc", vec![0, 1, 3, 5, 4]),
            ("aaabcde", vec![0, 3, 4, 5, 6]),
        ] {
            let mut state = build_state(zones.len() as u32, 0);
            set_zones(&mut state, zones);
            run_moves(&mut state, |_| Health::Reachable);
            let voters = state
                .get_replicas(GroupId::Metadata)
                .iter()
                .map(|node| node.0);
            assert_eq!(Vec::from_iter(voters), expected, "{zones}");
        }
    }

    #[test]
    fn extra_voters_follow_the_zones_and_return_to_three() {
        let group = GroupId::Database(DatabaseId(0));
        for (zones, database_count, metadata_count) in [
            ("aaa", 3, 3),
            ("aaaa", 4, 4),
            ("aaaaaa", 4, 5),
            ("aabc", 3, 3),
            ("aabbc", 5, 5),
            ("aabbcc", 6, 6),
            ("aaabbbccc", 6, 6),
            ("abcd", 4, 4),
            ("aabbcd", 4, 6),
        ] {
            let mut state = build_state(zones.len() as u32, 5);
            set_zones(&mut state, zones);
            let mut count_voters = |is_enabled| {
                (state.apply_command(MetadataCommand::SetExtraVoters(is_enabled))).unwrap();
                run_moves(&mut state, |_| Health::Reachable);
                let zone_map = state.build_zone_map();
                for Placement { replicas, .. } in state.placements.values() {
                    let is_minority = |node: &StoreNodeId| {
                        2 * zone_map.count_in_domain(replicas, *node) < replicas.len()
                    };
                    assert!(replicas.iter().all(is_minority), "{zones}: {replicas:?}");
                }
                let voter_count = state.get_replicas(group).len();
                assert_eq!(choose_replicas(&state, group, |_| true).len(), voter_count);
                (voter_count, state.get_replicas(GroupId::Metadata).len())
            };
            assert_eq!(
                count_voters(true),
                (database_count, metadata_count),
                "{zones}"
            );
            assert_eq!(count_voters(false).0, 3, "{zones}");
        }
    }

    #[test]
    fn six_voters_stay_while_their_zone_is_lost() {
        let mut state = build_state(6, 2);
        set_zones(&mut state, "aabbcc");
        (state.apply_command(MetadataCommand::SetExtraVoters(true))).unwrap();
        run_moves(&mut state, |_| Health::Reachable);
        let placements = state.placements.clone();
        run_moves(&mut state, |node| {
            [Health::Lost, Health::Reachable][usize::from(node.0 > 1)]
        });
        assert_eq!(state.placements, placements);
    }

    #[test]
    fn the_metadata_group_keeps_a_lost_voter_and_shrinks_when_it_is_removed() {
        let mut state = build_state(5, 0);
        run_moves(&mut state, |_| Health::Reachable);
        let get_health = |node: StoreNodeId| {
            if node.0 == 0 {
                Health::Lost
            } else {
                Health::Reachable
            }
        };
        run_moves(&mut state, get_health);
        assert_eq!(state.get_replicas(GroupId::Metadata).len(), 5);
        state
            .apply_command(MetadataCommand::RemoveNode(StoreNodeId(0)))
            .unwrap();
        run_moves(&mut state, get_health);
        assert_eq!(
            state.get_replicas(GroupId::Metadata),
            [1, 2, 3].map(StoreNodeId)
        );
    }

    #[test]
    fn a_metadata_voter_is_drained_although_its_only_replacement_is_lost() {
        let mut state = build_state(6, 0);
        run_moves(&mut state, |_| Health::Reachable);
        assert!(
            !state
                .get_replicas(GroupId::Metadata)
                .contains(&StoreNodeId(5))
        );
        state
            .apply_command(MetadataCommand::DrainNode(StoreNodeId(1)))
            .unwrap();
        run_moves(&mut state, |node| match node.0 {
            5 => Health::Lost,
            _ => Health::Reachable,
        });
        assert_eq!(
            state.get_replicas(GroupId::Metadata),
            [0, 2, 3].map(StoreNodeId)
        );
        run_moves(&mut state, |_| Health::Reachable);
        assert_eq!(state.get_replicas(GroupId::Metadata).len(), 5);
    }

    #[test]
    fn a_degraded_replica_moves_only_to_a_healthy_node_with_space() {
        use Health::{Degraded, Lost, Reachable, Suspect};
        let (state, group) = (build_state(4, 1), GroupId::Database(DatabaseId(0)));
        for (source, destination, spare_bytes, expects_move) in [
            (Degraded, Reachable, 100, true),
            (Degraded, Reachable, 99, false),
            (Degraded, Suspect, 100, false),
            (Suspect, Reachable, 100, false),
            (Lost, Suspect, 100, true),
            (Lost, Degraded, 100, false),
        ] {
            let get_health =
                |node: StoreNodeId| [Reachable, Reachable, source, destination][node.0 as usize];
            let disk_usage = DiskUsage {
                spare_bytes: [(StoreNodeId(3), spare_bytes)].into(),
                replica_bytes: [(group, 100)].into(),
            };
            let command = Planner::new(&state, get_health, disk_usage).plan_repair(group);
            assert_eq!(
                command.is_some(),
                expects_move,
                "{source:?} to {destination:?}"
            );
        }
    }
}
