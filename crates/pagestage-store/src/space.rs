//! Decides which work a database may begin, from free space, reservations and its quota (Q1 to Q5).
//! It performs no I/O.

use pagestage_proto::{SpaceGrant, SpaceState};
use serde::{Deserialize, Serialize};

/// The reservations on a node take at most [`DiskBudget::total_bytes`] divided by this.
const MAX_RESERVED_DIVISOR: u64 = 16;

/// However small the reservations are, half of `min_free_space` is kept, up to this size. The Raft log,
/// checkpoints and the compactions that reclaim a drop need it.
const MAX_NODE_RESERVE_BYTES: u64 = 256 << 20;

/// One round of grants is the unreserved space divided by this. A page is in a host's WAL and in its
/// relation, both are in the Raft log and in an image file, and a measurement is up to four rounds old.
const GRANT_DIVISOR: u64 = 16;

/// Lets work reach a limit and fail there, instead of slowing down without end.
const MIN_GRANT_BYTES: u64 = 1 << 20;

/// The measurements and reservations of one node's file system.
#[derive(Debug, Clone, Copy)]
pub(crate) struct DiskBudget {
    /// The node's pages and extents, and the free space. It omits the files of other programs.
    pub(crate) total_bytes: u64,
    pub(crate) available_bytes: u64,
    pub(crate) min_free_bytes: u64,
    /// The sum of the reservations of the node's replicas.
    pub(crate) requested_bytes: u64,
    pub(crate) replica_count: u64,
}

/// What one node can give to each of its databases.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NodeSpace {
    pub(crate) state: SpaceState,
    granted_bytes: u64,
}

impl DiskBudget {
    /// Returns the free space that only accepted work and drops may use (Q1).
    fn compute_reserved_bytes(&self) -> u64 {
        (self
            .requested_bytes
            .min(self.total_bytes / MAX_RESERVED_DIVISOR))
        .max((self.min_free_bytes / 2).min(MAX_NODE_RESERVE_BYTES))
    }

    /// Returns the free space that the reservations keep from growth, also from that by extents.
    pub(crate) fn compute_protected_bytes(&self) -> u64 {
        2 * self
            .requested_bytes
            .min(self.total_bytes / MAX_RESERVED_DIVISOR)
    }

    /// Returns the free space below which the node is full.
    pub(crate) fn compute_growth_limit(&self) -> u64 {
        self.min_free_bytes.max(self.compute_protected_bytes())
    }

    pub(crate) fn compute_space(&self) -> NodeSpace {
        let unreserved_bytes = (self.available_bytes).saturating_sub(self.compute_reserved_bytes());
        NodeSpace {
            state: match unreserved_bytes {
                0 => SpaceState::Exhausted,
                _ if self.available_bytes < self.compute_growth_limit() => SpaceState::Full,
                _ => SpaceState::Available,
            },
            granted_bytes: unreserved_bytes / GRANT_DIVISOR / self.replica_count.max(1),
        }
    }
}

impl NodeSpace {
    pub(crate) fn is_full(self) -> bool {
        self.state >= SpaceState::Full
    }

    /// Returns the space of a quorum under `leader`. A full leader transfers its leadership to a
    /// replica with space, so it only slows work down until then (Q6).
    pub(crate) fn limit_by_leader(self, leader: Self) -> Self {
        Self {
            state: self.state,
            ..self.intersect_with(leader)
        }
    }

    /// Returns the space of a group that needs both nodes.
    pub(crate) fn intersect_with(self, other: Self) -> Self {
        Self {
            state: self.state.max(other.state),
            granted_bytes: self.granted_bytes.min(other.granted_bytes),
        }
    }
}

/// Returns the space of the best majority of `replica_count` replicas, of which `reachable` have
/// reported. Without a reachable majority all of those count, and `None` means that there is none.
pub(crate) fn compute_quorum_space(
    mut reachable: Vec<NodeSpace>,
    replica_count: usize,
) -> Option<NodeSpace> {
    reachable.sort_by_key(|space| (space.state, std::cmp::Reverse(space.granted_bytes)));
    let majority = reachable.into_iter().take(replica_count / 2 + 1);
    majority.reduce(NodeSpace::intersect_with)
}

/// Returns whether a follower may drop appends to keep free space, given the space of the other reachable
/// replicas. It does so only while it is full, so those that remain never lose their quorum to it (Q7).
pub(crate) fn can_pause_follower(others: &[NodeSpace], replica_count: usize) -> bool {
    others.iter().filter(|space| !space.is_full()).count() > replica_count / 2
}

/// Returns the grant for a group with `space`. `remaining_quota_bytes` is `u64::MAX` without a quota.
pub(crate) fn compute_grant(space: NodeSpace, remaining_quota_bytes: u64) -> SpaceGrant {
    let (state, max_bytes) = match (space.state, remaining_quota_bytes) {
        (SpaceState::Available, 0) => (SpaceState::OverQuota, u64::MAX),
        (SpaceState::Available, remaining_bytes) => (SpaceState::Available, remaining_bytes),
        (state, _) => (state, u64::MAX),
    };
    SpaceGrant {
        state,
        granted_bytes: match state {
            SpaceState::Exhausted => 0,
            _ => space.granted_bytes.min(max_bytes).max(MIN_GRANT_BYTES),
        },
        remaining_quota_bytes,
    }
}

#[cfg(test)]
mod tests {
    use pagestage_proto::SpaceDemand;
    use proptest::prelude::*;

    use super::*;

    /// Covers every order of magnitude.
    fn generate_size() -> impl Strategy<Value = u64> {
        (any::<u64>(), 0..64_u32).prop_map(|(value, shift)| value >> shift)
    }

    prop_compose! {
        fn generate_budget()(
            sizes in [generate_size(), generate_size(), generate_size(), generate_size()],
            replica_count in 0..100_u64,
        ) -> DiskBudget {
            let [used_bytes, available_bytes, min_free_bytes, requested_bytes] = sizes;
            let total_bytes = used_bytes.saturating_add(available_bytes);
            DiskBudget { total_bytes, available_bytes, min_free_bytes, requested_bytes, replica_count }
        }
    }

    proptest! {
        #[test]
        fn paused_followers_leave_a_majority(budgets in prop::collection::vec(generate_budget(), 1..7)) {
            let spaces = Vec::from_iter(budgets.iter().map(DiskBudget::compute_space));
            let is_paused = |index: &usize| {
                let others = [&spaces[..*index], &spaces[index + 1..]].concat();
                spaces[*index].is_full() && can_pause_follower(&others, spaces.len())
            };
            prop_assert!(spaces.len() - (0..spaces.len()).filter(is_paused).count() > spaces.len() / 2);
        }

        #[test]
        fn less_free_space_or_more_reservations_never_admit_more(budget in generate_budget(), change_bytes in generate_size()) {
            let space = budget.compute_space();
            for worse in [
                DiskBudget { available_bytes: budget.available_bytes.saturating_sub(change_bytes), ..budget },
                DiskBudget { requested_bytes: budget.requested_bytes.saturating_add(change_bytes), ..budget },
            ] {
                prop_assert_eq!(space.intersect_with(worse.compute_space()), worse.compute_space());
            }
        }

        #[test]
        fn growth_ends_with_a_margin_for_cleanup_as_large_as_the_reserve(budget in generate_budget()) {
            let reserved_bytes = budget.compute_reserved_bytes();
            prop_assert!(budget.compute_growth_limit() >= 2 * reserved_bytes);
            let state = budget.compute_space().state;
            prop_assert_eq!(state.admits_demand(SpaceDemand::Cleanup), budget.available_bytes > reserved_bytes);
            prop_assert!(!state.admits_demand(SpaceDemand::Growth) || budget.available_bytes >= budget.min_free_bytes);
        }

        /// Every database spends each grant four times over, and the measurement is four rounds old.
        #[test]
        fn stale_grants_take_at_most_a_few_minimal_grants_from_the_reserve(mut budget in generate_budget()) {
            budget.replica_count = budget.replica_count.max(1);
            let (initial_bytes, mut free_bytes) = (budget.available_bytes, i128::from(budget.available_bytes));
            for _ in 0..100 {
                let grant = compute_grant(budget.compute_space(), u64::MAX);
                free_bytes -= i128::from(grant.granted_bytes) * i128::from(4 * 4 * budget.replica_count);
                budget.available_bytes = free_bytes.max(0) as u64;
            }
            let tolerance_bytes = 4 * 4 * budget.replica_count * MIN_GRANT_BYTES;
            let expected_bytes = budget.compute_reserved_bytes().min(initial_bytes);
            prop_assert!(free_bytes + i128::from(tolerance_bytes) >= expected_bytes.into());
        }

        #[test]
        fn quota_refuses_only_growth_and_bounds_its_grant(budget in generate_budget(), remaining_bytes in generate_size()) {
            let space = budget.compute_space();
            let grant = compute_grant(space, remaining_bytes);
            let admits_growth = grant.state.admits_demand(SpaceDemand::Growth);
            prop_assert_eq!(admits_growth, remaining_bytes > 0 && !space.is_full());
            prop_assert!(!admits_growth || grant.granted_bytes <= remaining_bytes.max(MIN_GRANT_BYTES));
            prop_assert_eq!(grant.granted_bytes > 0, space.state.admits_demand(SpaceDemand::Cleanup));
            prop_assert_eq!(grant.granted_bytes > 0, grant.state.admits_demand(SpaceDemand::Cleanup));
        }

        #[test]
        fn group_is_full_exactly_if_each_reachable_majority_has_a_full_node(
            budgets in prop::collection::vec(generate_budget(), 0..7),
            unreachable_count in 0..3_usize,
        ) {
            let spaces = Vec::from_iter(budgets.iter().map(DiskBudget::compute_space));
            let replica_count = spaces.len() + unreachable_count;
            let full_count = spaces.iter().filter(|space| space.is_full()).count();
            let expected = full_count > 0 && spaces.len() - full_count <= replica_count / 2;
            prop_assert_eq!(compute_quorum_space(spaces, replica_count).is_some_and(NodeSpace::is_full), expected);
        }
    }

    #[test]
    fn disk_without_a_free_byte_is_exhausted_without_any_reserve() {
        let budget = DiskBudget {
            total_bytes: 0,
            available_bytes: 0,
            min_free_bytes: 0,
            requested_bytes: 0,
            replica_count: 1,
        };
        assert_eq!(budget.compute_space().state, SpaceState::Exhausted);
    }

    #[test]
    fn twenty_servers_have_their_whole_reservations_on_a_node_of_40_tib() {
        let budget = DiskBudget {
            total_bytes: 40 << 40,
            available_bytes: 4 << 40,
            min_free_bytes: crate::ReplicationConfig::default().min_free_space.0,
            requested_bytes: 20 * (48 << 30),
            replica_count: 20,
        };
        assert_eq!(budget.compute_reserved_bytes(), budget.requested_bytes);
        let space = budget.compute_space();
        assert!(
            !space.is_full() && space.granted_bytes > 8 << 30,
            "{space:?}"
        );
    }
}
