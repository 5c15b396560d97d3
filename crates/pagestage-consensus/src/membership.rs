//! A leader's steps towards the members and the leader that the placement names (R7, R8).
//!
//! A new member starts as a learner and votes only once it has caught up, and an old one leaves only
//! after that, so the number of complete copies never drops. The voters change only through a joint
//! configuration (R20). No step before the last one puts more voters into one zone (R11).

use std::collections::BTreeSet;

use pagestage_proto::{StoreNodeId, ZoneMap};
use raft::eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2};

use crate::configuration::{Configuration, is_majority, subtract_nodes};
use crate::{Bug, ELECTION_TICKS, Environment, Replica, to_raft_id};

/// Committed entries that a follower may lack and still count as caught up.
const MAX_CAUGHT_UP_LAG: u64 = 64;

/// Ticks between leadership transfers. Appends are refused while one runs.
const TRANSFER_INTERVAL_TICKS: u64 = 8 * ELECTION_TICKS as u64;

/// Consecutive ticks for which the preferred leader must keep up with the log before leadership
/// returns to it. A node that has caught up in one group can still be busy with the others, and a
/// transfer holds back appends until the successor has synced the log and its vote.
const STABILIZATION_TICKS: u64 = 3 * ELECTION_TICKS as u64;

/// Each time that the preferred leader's disk is slow again, leadership stays away twice as long, up to
/// about two minutes. A follower has less work than a leader, and may only seem to have recovered.
const MAX_SLOW_EPISODE_COUNT: u32 = 6;

/// Those episodes are forgotten after this long without one.
const SLOW_EPISODE_MEMORY_TICKS: u64 = STABILIZATION_TICKS << (MAX_SLOW_EPISODE_COUNT + 2);

/// A replica that took over for a client keeps the leadership for this long, about 30 s. The time
/// doubles whenever a client needs the next takeover soon afterwards, up to about 16 minutes.
const MIN_TAKEOVER_TICKS: u64 = 50 * ELECTION_TICKS as u64;
const MAX_TAKEOVER_TICKS: u64 = 32 * MIN_TAKEOVER_TICKS;

/// The period in which a replica does not return the leadership to the preferred leader.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct Takeover {
    end_tick: u64,
    tick_count: u64,
}

impl Takeover {
    fn record_request(&mut self, tick: u64) {
        self.tick_count = match tick.checked_sub(self.end_tick) {
            None => self.tick_count,
            Some(interval) if interval < self.tick_count => {
                MAX_TAKEOVER_TICKS.min(2 * self.tick_count)
            }
            Some(_) => MIN_TAKEOVER_TICKS,
        };
        self.end_tick = tick + self.tick_count;
    }
}

/// The times at which the preferred leader's disk was slow.
#[derive(Debug, Default, Clone, Copy)]
struct SlowEpisodes {
    last_tick: Option<u64>,
    repeat_count: u32,
}

impl SlowEpisodes {
    fn record_slow_tick(&mut self, tick: u64) {
        self.repeat_count = match self
            .last_tick
            .replace(tick)
            .map(|last_tick| tick - last_tick)
        {
            Some(..=1) => self.repeat_count,
            Some(..SLOW_EPISODE_MEMORY_TICKS) => MAX_SLOW_EPISODE_COUNT.min(self.repeat_count + 1),
            _ => 0,
        };
    }

    fn get_recovery_tick(self) -> u64 {
        (self.last_tick).map_or(0, |tick| tick + (STABILIZATION_TICKS << self.repeat_count))
    }
}

/// A leader's observation of the preferred leader.
#[derive(Debug, Default)]
pub(crate) struct PreferredProgress {
    /// The group's commit index at the previous tick.
    previous_commit_index: u64,
    /// Consecutive ticks at which the node had acknowledged the previous tick's commit index.
    stable_tick_count: u64,
    slow_episodes: SlowEpisodes,
}

/// The state that a group should reach.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct Target {
    /// The preferred leader is first.
    pub voters: Vec<StoreNodeId>,
    pub learners: Vec<StoreNodeId>,
    /// A voter whose writes are far slower than the others'. It should not lead.
    pub slow_node: Option<StoreNodeId>,
    pub zones: ZoneMap,
    /// The nodes that know the current voters, even if this replica's are from an old disk.
    pub informed_nodes: Vec<StoreNodeId>,
    /// The nodes that a `members` list may still have, but that have left the cluster.
    pub removed_nodes: BTreeSet<StoreNodeId>,
    /// `informed_nodes` is no older than the start of this process.
    pub is_current: bool,
}

/// One entry that changes a group's members.
#[derive(Debug, PartialEq, Eq)]
enum MembershipChange {
    AddLearner(StoreNodeId),
    RemoveLearner(StoreNodeId),
    /// Starts a joint configuration with these new voters.
    EnterJoint(Vec<StoreNodeId>),
    LeaveJoint,
}

impl MembershipChange {
    fn to_raft_change(&self, current: &Configuration) -> ConfChangeV2 {
        let mut change = ConfChangeV2::default();
        let mut add_steps = |change_type, nodes: &[StoreNodeId]| {
            for node in nodes {
                change.changes.push(ConfChangeSingle {
                    change_type,
                    node_id: to_raft_id(*node),
                    ..ConfChangeSingle::default()
                });
            }
        };
        match self {
            Self::AddLearner(node) => add_steps(ConfChangeType::AddLearnerNode, &[*node]),
            Self::RemoveLearner(node) => add_steps(ConfChangeType::RemoveNode, &[*node]),
            Self::EnterJoint(voters) => {
                add_steps(
                    ConfChangeType::AddNode,
                    &subtract_nodes(voters, &current.voters),
                );
                add_steps(
                    ConfChangeType::RemoveNode,
                    &subtract_nodes(&current.voters, voters),
                );
                change.transition = ConfChangeTransition::Explicit;
            }
            Self::LeaveJoint => {}
        }
        change
    }
}

fn count_largest_domain(voters: &[StoreNodeId], zones: &ZoneMap) -> usize {
    let counts = (voters.iter()).map(|voter| zones.count_in_domain(voters, *voter));
    counts.max().unwrap_or_default()
}

/// Returns the voters of `target` if all its new ones have caught up. Otherwise it replaces one voter,
/// preferably a lagging one, so that a learner that fails delays no other.
fn choose_next_voters(
    current: &Configuration,
    target: &Target,
    is_caught_up: impl Fn(StoreNodeId) -> bool,
) -> Option<Vec<StoreNodeId>> {
    let new_voters = subtract_nodes(&target.voters, &current.voters);
    let mut excess_voters = subtract_nodes(&current.voters, &target.voters);
    if new_voters.iter().all(|node| is_caught_up(*node)) {
        let has_change = !new_voters.is_empty() || !excess_voters.is_empty();
        return (has_change && is_majority(&target.voters, is_caught_up))
            .then(|| target.voters.clone());
    }
    excess_voters.sort_by_key(|node| is_caught_up(*node));
    let max_domain_count = count_largest_domain(&current.voters, &target.zones);
    let ready_nodes = new_voters.iter().filter(|node| is_caught_up(**node));
    (excess_voters.iter())
        .flat_map(|excess_voter| {
            let other_voters = subtract_nodes(&current.voters, &[*excess_voter]);
            (ready_nodes.clone()).map(move |node| [&other_voters[..], &[*node]].concat())
        })
        .find(|voters| {
            is_majority(voters, &is_caught_up)
                && count_largest_domain(voters, &target.zones) <= max_domain_count
        })
}

fn plan_change(
    current: &Configuration,
    target: &Target,
    is_caught_up: impl Fn(StoreNodeId) -> bool,
) -> Option<MembershipChange> {
    if current.is_joint() {
        return Some(MembershipChange::LeaveJoint);
    }
    let target_members = [&target.voters[..], &target.learners].concat();
    if let Some(node) = target_members.iter().find(|node| !current.contains(**node)) {
        return Some(MembershipChange::AddLearner(*node));
    }
    (choose_next_voters(current, target, is_caught_up).map(MembershipChange::EnterJoint)).or_else(
        || {
            let node = *subtract_nodes(&current.learners, &target_members).first()?;
            Some(MembershipChange::RemoveLearner(node))
        },
    )
}

impl<E: Environment> Replica<E> {
    /// Records `target`; a leader also takes the next step towards it.
    pub fn set_target(&mut self, target: Target) {
        let is_first_target = self.target.voters.is_empty();
        self.target = target;
        if is_first_target && self.get_leader().is_none() {
            self.search_for_leader();
        }
        // A removed node receives no placement, so as the leader it would never start its replacement.
        if let Some(leader) = self.get_followed_leader()
            && self.target.removed_nodes.contains(&leader)
            && self.can_campaign()
            && !self.environment.has_bug(Bug::FollowRemovedLeader)
        {
            self.node.transfer_leader(to_raft_id(self.config.node_id));
        }
        self.advance_membership();
    }

    /// Takes the next step towards the target, if this replica leads.
    pub(crate) fn advance_membership(&mut self) {
        if !self.is_leader() || self.target.voters.is_empty() {
            return;
        }
        let node_id = self.config.node_id;
        // This comes first, because a change stays pending for as long as the disk is stalled.
        if self.target.slow_node == Some(node_id) || !self.has_replayed_log() {
            self.balance_leadership(true);
        }
        if self.node.raft.has_pending_conf() {
            return;
        }
        let current = self.get_configuration();
        match plan_change(current, &self.target, |node| self.is_caught_up(node)) {
            Some(MembershipChange::LeaveJoint) if current.leaving_voters.contains(&node_id) => {
                self.balance_leadership(true)
            }
            Some(MembershipChange::LeaveJoint)
                if self
                    .environment
                    .is_fault_triggered("store.membership.skip_removal") => {}
            Some(change) => {
                let mut change = change.to_raft_change(current);
                if self.environment.has_bug(Bug::SkipJointConfiguration) {
                    change.transition = ConfChangeTransition::Auto;
                    change.changes.truncate(1);
                }
                // A dropped proposal is planned again in the next round.
                let _ = self.node.propose_conf_change(Vec::new(), change);
            }
            None => self.balance_leadership(false),
        }
    }

    /// Must be called at every tick.
    pub(crate) fn observe_preferred_leader(&mut self) {
        if (self.target.slow_node).is_some_and(|node| self.target.voters.first() == Some(&node)) {
            (self.preferred_progress.slow_episodes).record_slow_tick(self.tick_count);
        }
        let (raft, previous) = (&self.node.raft, &self.preferred_progress);
        let is_keeping_up = |node: &StoreNodeId| {
            let progress = raft.prs().get(to_raft_id(*node));
            self.is_caught_up(*node)
                && progress
                    .is_some_and(|progress| progress.matched >= previous.previous_commit_index)
        };
        let is_stable = self.is_leader() && self.target.voters.first().is_some_and(is_keeping_up);
        self.preferred_progress = PreferredProgress {
            previous_commit_index: raft.raft_log.committed,
            slow_episodes: previous.slow_episodes,
            stable_tick_count: if is_stable {
                previous.stable_tick_count + 1
            } else {
                0
            },
        };
    }

    /// Transfers leadership to the preferred leader, or to any suitable voter if `must_resign`.
    fn balance_leadership(&mut self, must_resign: bool) {
        let is_stable = self.preferred_progress.stable_tick_count >= STABILIZATION_TICKS
            && self.tick_count >= self.preferred_progress.slow_episodes.get_recovery_tick()
            && self.tick_count >= self.takeover.end_tick;
        if self.tick_count >= self.next_transfer_tick
            && (must_resign || is_stable)
            && !self
                .environment
                .is_fault_triggered("store.membership.skip_transfer")
        {
            self.transfer_leadership(if must_resign { usize::MAX } else { 1 });
        }
    }

    /// Starts a transfer to one of the first `candidate_count` voters, if one is suitable. Those of the
    /// target come first, but during overlapping moves none of them may vote yet.
    pub(crate) fn transfer_leadership(&mut self, candidate_count: usize) {
        let successor = self
            .target
            .voters
            .iter()
            .chain(&self.get_configuration().voters)
            .copied()
            .take(candidate_count)
            .find(|node| self.is_suitable_successor(*node));
        if let Some(successor) = successor.filter(|_| self.is_leader()) {
            tracing::info!(group = %self.id, %successor, "transferring leadership");
            self.next_transfer_tick = self.tick_count + TRANSFER_INTERVAL_TICKS;
            self.node.transfer_leader(to_raft_id(successor));
        }
    }

    /// Starts a transfer of leadership to any suitable voter, because the node is shutting down.
    pub fn resign_leadership(&mut self) {
        self.is_resigning = true;
        self.transfer_leadership(usize::MAX);
    }

    pub fn is_transferring_leadership(&self) -> bool {
        self.node.raft.lead_transferee.is_some()
    }

    fn is_suitable_successor(&self, node: StoreNodeId) -> bool {
        let configuration = self.get_configuration();
        node != self.config.node_id
            && configuration.voters.contains(&node)
            && !configuration.leaving_voters.contains(&node)
            && self.target.slow_node != Some(node)
            && self.is_caught_up(node)
    }

    /// Sends `leader` a request for its leadership, if this replica follows it.
    pub fn request_leadership(&mut self, leader: StoreNodeId) {
        if self.get_leader() == Some(leader) && !self.is_leader() && self.can_campaign() {
            self.takeover.record_request(self.tick_count);
            self.node.transfer_leader(to_raft_id(self.config.node_id));
        }
    }

    /// Returns whether Raft should execute the request of `sender` for this replica's leadership.
    pub(crate) fn accept_takeover(&mut self, sender: StoreNodeId) -> bool {
        let is_accepted = self.is_leader()
            && self.tick_count >= self.next_transfer_tick
            && self.is_suitable_successor(sender);
        if is_accepted {
            tracing::warn!(group = %self.id, successor = %sender, "a client cannot reach this node, or it was removed; transferring leadership");
            self.next_transfer_tick = self.tick_count + TRANSFER_INTERVAL_TICKS;
        }
        is_accepted
    }

    /// Returns whether `node` sent a message within the election timeout.
    pub fn is_responsive(&self, node: StoreNodeId) -> bool {
        self.peers
            .get(&node)
            .is_some_and(|peer| self.tick_count - peer.last_message_tick <= ELECTION_TICKS as u64)
    }

    /// Returns, on a leader, whether `node` is out of quarantine and follows the log closely.
    pub(crate) fn is_caught_up(&self, node: StoreNodeId) -> bool {
        let raft = &self.node.raft;
        let is_replicating = raft.prs().get(to_raft_id(node)).is_some_and(|progress| {
            progress.matched > 0 && progress.matched + MAX_CAUGHT_UP_LAG >= raft.raft_log.committed
        });
        let is_eligible = self.peers.get(&node).is_some_and(|peer| peer.is_eligible);
        node == self.config.node_id || (is_replicating && is_eligible && self.is_responsive(node))
    }
}

#[cfg(test)]
mod tests {
    use pagestage_proto::StoreMember;
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn recovery_time_doubles_with_each_slow_episode_until_they_are_forgotten() {
        let mut episodes = SlowEpisodes::default();
        let factors = [10, 11, 100, 200, 300, 400, 500, 600, 700, 100_000].map(|tick| {
            episodes.record_slow_tick(tick);
            (episodes.get_recovery_tick() - tick) / STABILIZATION_TICKS
        });
        assert_eq!(factors, [1, 1, 2, 4, 8, 16, 32, 64, 64, 1]);
    }

    #[test]
    fn takeover_time_doubles_only_for_a_request_soon_after_its_end() {
        let mut takeover = Takeover::default();
        let factors = [0, 0, 1, 2, 4, 100].map(|period_count| {
            takeover.record_request(period_count * MIN_TAKEOVER_TICKS);
            takeover.tick_count / MIN_TAKEOVER_TICKS
        });
        assert_eq!(factors, [1, 1, 2, 2, 4, 1]);
    }

    fn to_nodes(ids: &[u32]) -> Vec<StoreNodeId> {
        ids.iter().copied().map(StoreNodeId).collect()
    }

    #[test]
    fn a_voter_leaves_only_after_its_replacement_votes() {
        use MembershipChange::*;
        let target = Target {
            voters: to_nodes(&[0, 1, 3]),
            ..Target::default()
        };
        let mut current = Configuration {
            voters: to_nodes(&[0, 1, 2]),
            ..Configuration::default()
        };
        for (is_caught_up, expected) in [
            (false, Some(AddLearner(StoreNodeId(3)))),
            (false, None),
            (true, Some(EnterJoint(target.voters.clone()))),
            (true, Some(LeaveJoint)),
            (true, None),
        ] {
            let change = plan_change(&current, &target, |node| is_caught_up || node.0 != 3);
            assert_eq!(change, expected);
            apply_change(&mut current, change);
        }
        assert_eq!(current.voters, target.voters);
    }

    /// Node `index` is in zone `index % 3`.
    fn create_zone_map(node_count: u32) -> ZoneMap {
        let members = (0..node_count).map(|index| StoreMember {
            id: StoreNodeId(index),
            address: String::new(),
            is_draining: false,
            zone: Some((index % 3).to_string()),
        });
        ZoneMap::new(&Vec::from_iter(members))
    }

    fn apply_change(current: &mut Configuration, change: Option<MembershipChange>) {
        match change {
            Some(MembershipChange::AddLearner(node)) => current.learners.push(node),
            Some(MembershipChange::RemoveLearner(node)) => {
                current.learners.retain(|learner| *learner != node)
            }
            Some(MembershipChange::EnterJoint(voters)) => {
                current.joining_voters = subtract_nodes(&voters, &current.voters);
                current.leaving_voters = subtract_nodes(&current.voters, &voters);
                current.learners = subtract_nodes(&current.learners, &voters);
                current.voters.extend(&current.joining_voters);
            }
            Some(MembershipChange::LeaveJoint) => {
                [_, current.voters] = current.list_voter_sets();
                (current.joining_voters, current.leaving_voters) = Default::default();
            }
            None => {}
        }
    }

    #[test]
    fn overlapping_moves_keep_a_quorum_without_any_zone_and_reach_the_last_target() {
        let zones = create_zone_map(9);
        let mut rng = SmallRng::seed_from_u64(0);
        for _ in 0..2000 {
            let mut current = Configuration {
                voters: [0, 1, 2].map(StoreNodeId).into(),
                ..Configuration::default()
            };
            let mut target = Target {
                zones: zones.clone(),
                ..Target::default()
            };
            for step in 0..100 {
                let is_settling = step >= 60;
                if step == 0 || (!is_settling && rng.random_bool(0.15)) {
                    let (first_index, count) =
                        (rng.random_range(0..9), [3, 5, 6][rng.random_range(0..3)]);
                    target.voters = Vec::from_iter(
                        (first_index..first_index + count).map(|index| StoreNodeId(index % 9)),
                    );
                }
                let caught_up_flags = [(); 9].map(|()| is_settling || rng.random_bool(0.7));
                let change =
                    plan_change(&current, &target, |node| caught_up_flags[node.0 as usize]);
                apply_change(&mut current, change);
                for zone in 0..3 {
                    assert!(
                        current.is_quorum(|node| node.0 % 3 != zone),
                        "{current:?} towards {:?}",
                        target.voters
                    );
                }
            }
            current.voters.sort();
            target.voters.sort();
            assert_eq!(current.voters, target.voters);
        }
    }

    #[test]
    fn a_change_leaves_a_majority_of_caught_up_voters() {
        let current = Configuration {
            voters: to_nodes(&[0, 1, 2, 3, 9]),
            learners: to_nodes(&[4, 5]),
            ..Configuration::default()
        };
        for (target_ids, lagging_ids, expected) in [
            (&[0, 1, 2][..], &[1, 2][..], None),
            (&[0, 1, 2], &[1], Some(&[0, 1, 2][..])),
            // Node 5 does not delay the replacement of the lagging node 2.
            (&[0, 4, 5], &[2, 5], Some(&[0, 1, 3, 9, 4])),
        ] {
            let target = Target {
                voters: to_nodes(target_ids),
                ..Target::default()
            };
            let voters =
                choose_next_voters(&current, &target, |node| !lagging_ids.contains(&node.0));
            assert_eq!(voters, expected.map(to_nodes));
        }
    }
}
