//! Moves of replicas between nodes (R7, R8). These functions only decide; they change nothing.

use pagestage_proto::StoreNodeId;
use pagestage_proto::admin::GroupId;

use crate::liveness::Health;
use crate::metadata::{
    ClusterState, MetadataCommand, REPLICA_COUNT, count_preferred_leaders, count_replicas,
};

/// Groups that may be moving at once. Each move sends a snapshot.
const MAX_CONCURRENT_MOVES: usize = 4;

/// Returns the next change of a placement: first to restore lost copies and to drain nodes, then to
/// even out the load. `get_voters` returns a group's sorted voters, if it has a leader.
pub(crate) fn plan_move(
    state: &ClusterState,
    get_health: impl Fn(StoreNodeId) -> Health,
    get_voters: impl Fn(GroupId) -> Option<Vec<StoreNodeId>>,
) -> Option<MetadataCommand> {
    let mut candidates: Vec<_> = state
        .iterate_active_nodes()
        .filter(|node| get_health(*node) == Health::Reachable)
        .collect();
    candidates.sort_by_cached_key(|node| count_replicas(state, *node));
    let must_leave = |node: &StoreNodeId| {
        get_health(*node) == Health::Lost
            || state
                .members
                .get(node)
                .is_none_or(|member| member.is_draining)
    };
    let is_moving = |group: GroupId| {
        let mut replicas = state.get_replicas(group).to_vec();
        replicas.sort();
        get_voters(group).is_some_and(|voters| voters != replicas)
    };
    // A group without a leader cannot change members, and its founders need its original placement.
    let mut led_groups = state
        .placements
        .keys()
        .copied()
        .filter(|group| get_voters(*group).is_some());
    let moving_count = led_groups.clone().filter(|group| is_moving(*group)).count();

    let repair = led_groups
        .clone()
        .filter(|group| moving_count < MAX_CONCURRENT_MOVES || is_moving(*group))
        .find_map(|group| {
            let replicas = state.get_replicas(group);
            let source = replicas.iter().copied().find(must_leave);
            let destination = candidates.iter().find(|node| !replicas.contains(node))?;
            (source.is_some() || replicas.len() < REPLICA_COUNT)
                .then(|| build_move(state, group, source, *destination))
        });
    if repair.is_some() || moving_count > 0 {
        return repair;
    }

    let (&destination, &source) = (candidates.first()?, candidates.last()?);
    let group = led_groups.find(|group| {
        let replicas = state.get_replicas(*group);
        *group != GroupId::Metadata
            && replicas.contains(&source)
            && replicas
                .iter()
                .all(|node| *node != destination && candidates.contains(node))
    })?;
    (count_replicas(state, source) > count_replicas(state, destination) + 1)
        .then(|| build_move(state, group, Some(source), destination))
}

fn build_move(
    state: &ClusterState,
    group: GroupId,
    source: Option<StoreNodeId>,
    destination: StoreNodeId,
) -> MetadataCommand {
    let expected = state.get_replicas(group).to_vec();
    let mut replicas = expected.clone();
    replicas.retain(|node| Some(*node) != source);
    replicas.push(destination);
    if group != GroupId::Metadata {
        // The sort is stable, so the preferred leader changes only if that evens out the leaders.
        replicas.sort_by_cached_key(|node| {
            count_preferred_leaders(state, *node) - usize::from(expected.first() == Some(node))
        });
    }
    MetadataCommand::SetReplicas {
        group,
        expected,
        replicas,
    }
}

#[cfg(test)]
mod tests {
    use pagestage_proto::{DatabaseId, StoreAddress};

    use super::*;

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
            match plan_move(state, &get_health, get_voters) {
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
}
