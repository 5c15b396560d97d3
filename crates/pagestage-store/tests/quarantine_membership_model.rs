//! A model of the restart quarantine with five voters, and with changes of the voters (R7, P5).
//!
//! `quarantine_model.rs` has backups of any age, repeated restarts and witnesses, for three fixed
//! voters. Here node 0 restarts once, from a backup of the initial state, in which node 1 leads.
//!
//! A vote or an acknowledgement is recorded at its receiver at once and counted at any later time,
//! even after its sender has lost it. As in `raft`, a node uses a list of voters once it knows that
//! its entry is committed.

use stateright::{Checker, HasDiscoveries, Model, Property};

const NODE_COUNT: usize = 5;
const RESTORED_NODE: usize = 0;
const FIRST_LEADER: usize = 1;
const SAFETY: &str = "every leader has all acknowledged entries";
const RELEASE: &str = "the restored node leaves quarantine after the last change";

/// Bit `index` is set for node `index`.
type NodeSet = u8;

/// The term and the index of a log's last entry.
type Position = (u8, usize);

/// A deliberate departure from the protocol, which the checker must find.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Bug {
    AdmitInLeaderTerm,
    CampaignAheadOfMajority,
    AskOnlyOwnVoters,
    TrustEmptyFormerVoter,
    IgnoreRemovedCandidate,
}

fn iterate_nodes(nodes: NodeSet) -> impl Iterator<Item = usize> + Clone {
    (0..NODE_COUNT).filter(move |index| nodes & 1 << index != 0)
}

fn is_quorum(nodes: NodeSet, voters: NodeSet) -> bool {
    2 * (nodes & voters).count_ones() > voters.count_ones()
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Entry {
    term: u8,
    leader: u8,
    /// The number of changes of the voters up to this entry.
    change_count: u8,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
enum Role {
    Isolated,
    CatchingUp(Position),
    #[default]
    Follower,
    /// Has the nodes that voted for it.
    Candidate(NodeSet),
    /// Has the nodes that acknowledged its last entry.
    Leader(NodeSet),
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Hash)]
struct Node {
    term: u8,
    has_voted: bool,
    log: Vec<Entry>,
    /// The number of changes that it knows to be committed.
    change_count: u8,
    /// Its last position when it applied a removal.
    removal_position: Option<Position>,
    role: Role,
}

impl Node {
    fn get_position(&self) -> Position {
        (
            self.log.last().map_or(0, |entry| entry.term),
            self.log.len(),
        )
    }

    fn accepts_term(&self, term: u8) -> bool {
        self.role != Role::Isolated && term >= self.term
    }

    fn follow_term(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.has_voted) = (term, false);
            if matches!(self.role, Role::Candidate(_) | Role::Leader(_)) {
                self.role = Role::Follower;
            }
        }
    }

    fn require_position(&mut self, term: u8, position: Position) {
        self.follow_term(term);
        (self.has_voted, self.role) = (true, Role::CatchingUp(position));
        self.release_if_caught_up();
    }

    fn release_if_caught_up(&mut self) {
        if matches!(self.role, Role::CatchingUp(required) if self.get_position() >= required) {
            self.role = Role::Follower;
        }
    }
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; NODE_COUNT],
    acknowledged: Vec<Entry>,
    is_restored: bool,
    has_lost_entry: bool,
}

impl State {
    fn select_nodes(&self, predicate: impl Fn(&Node) -> bool) -> NodeSet {
        let indexes = (0..NODE_COUNT).filter(|index| predicate(&self.nodes[*index]));
        indexes.map(|index| 1 << index).sum()
    }

    fn count_committed_changes(&self) -> u8 {
        self.acknowledged
            .last()
            .map_or(0, |entry| entry.change_count)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Action {
    GrantPreVote { voter: usize, candidate: usize },
    Campaign(usize),
    Vote { voter: usize, candidate: usize },
    TakeLeadership(usize),
    StepDown(usize),
    ProposeWrite(usize),
    ProposeChange(usize),
    Replicate { leader: usize, follower: usize },
    Acknowledge(usize),
    EraseFormerVoter(usize),
    RestoreBackup,
    Admit(usize),
    ProbeAllPeers,
}

#[derive(Clone)]
struct Group {
    /// The voters after each number of changes.
    voter_lists: &'static [NodeSet],
    /// The nodes that may campaign.
    candidates: NodeSet,
    max_term: u8,
    bug: Option<Bug>,
}

impl Group {
    fn has_bug(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn get_voters(&self, change_count: u8) -> NodeSet {
        self.voter_lists[change_count as usize]
    }

    fn create_initial_node(&self, index: usize) -> Node {
        let entry = Entry {
            term: 1,
            leader: FIRST_LEADER as u8,
            change_count: 0,
        };
        Node {
            term: 1,
            has_voted: true,
            log: Vec::from_iter((self.get_voters(0) & 1 << index != 0).then_some(entry)),
            ..Node::default()
        }
    }

    /// Returns whether one of `peers` can vote for a removed voter, as far as they know.
    fn can_elect_removed_voter(&self, state: &State, peers: NodeSet) -> bool {
        let nodes = iterate_nodes(peers & !(1 << RESTORED_NODE)).map(|index| &state.nodes[index]);
        let removal_position = nodes.clone().filter_map(|node| node.removal_position).max();
        nodes
            .clone()
            .any(|node| Some(node.get_position()) <= removal_position)
            && !self.has_bug(Bug::IgnoreRemovedCandidate)
    }

    fn apply_changes(&self, node: &mut Node, change_count: u8) {
        let removes_voter = |count| self.get_voters(count) & !self.get_voters(count + 1) != 0;
        if (node.change_count..change_count).any(removes_voter) {
            node.removal_position = Some(node.get_position());
        }
        node.change_count = node.change_count.max(change_count);
    }

    fn admit_follower(&self, state: &mut State, leader: usize) -> Option<()> {
        let node = state.nodes[leader].clone();
        let voters = self.get_voters(node.change_count);
        let confirming_nodes =
            state.select_nodes(|peer| peer.role != Role::Isolated && peer.term == node.term);
        let has_committed = (state.acknowledged.iter()).any(|entry| entry.term == node.term);
        (matches!(node.role, Role::Leader(_)) && has_committed).then_some(())?;
        is_quorum(confirming_nodes, voters).then_some(())?;
        let can_miss_candidate = (voters.count_ones() > 4 && !self.has_bug(Bug::AdmitInLeaderTerm))
            || self.can_elect_removed_voter(state, voters);
        let term = node.term + u8::from(can_miss_candidate);
        state.nodes[RESTORED_NODE].require_position(term, node.get_position());
        Some(())
    }

    fn probe_all_peers(&self, state: &mut State) -> Option<()> {
        let list_peers = |nodes: NodeSet| iterate_nodes(nodes & !(1 << RESTORED_NODE));
        let empty_nodes = state.select_nodes(|node| node.log.is_empty());
        let (mut change_count, mut asked_nodes) = (state.nodes[RESTORED_NODE].change_count, 0);
        while self.get_voters(change_count) & !asked_nodes != 0 {
            let voters = self.get_voters(change_count);
            asked_nodes |= voters;
            if voters & empty_nodes != 0 && !self.has_bug(Bug::TrustEmptyFormerVoter) {
                // The current placement.
                asked_nodes |= self.get_voters(state.count_committed_changes());
            }
            if !self.has_bug(Bug::AskOnlyOwnVoters) {
                let counts = list_peers(asked_nodes).map(|peer| state.nodes[peer].change_count);
                change_count = counts.max()?;
            }
        }
        let voters = self.get_voters(change_count);
        (!is_quorum(empty_nodes, voters)).then_some(())?;
        let term = list_peers(asked_nodes)
            .map(|peer| state.nodes[peer].term)
            .max()?;
        let position = list_peers(voters)
            .map(|peer| state.nodes[peer].get_position())
            .max()?;
        let term = term + u8::from(self.can_elect_removed_voter(state, voters));
        state.nodes[RESTORED_NODE].require_position(term, position);
        Some(())
    }

    fn has_pre_votes(&self, state: &State, candidate: usize) -> bool {
        let node = &state.nodes[candidate];
        let granting_nodes = state.select_nodes(|peer| peer.term >= node.term);
        is_quorum(granting_nodes, self.get_voters(node.change_count))
            || self.has_bug(Bug::CampaignAheadOfMajority)
    }

    fn grant_vote(&self, state: &mut State, voter_index: usize, candidate: usize) -> Option<()> {
        let [voter, candidate] = state
            .nodes
            .get_disjoint_mut([voter_index, candidate])
            .ok()?;
        let position = candidate.get_position();
        let Role::Candidate(votes) = &mut candidate.role else {
            return None;
        };
        let is_granted = self.get_voters(candidate.change_count) & 1 << voter_index != 0
            && !is_quorum(*votes, self.get_voters(candidate.change_count))
            && voter.accepts_term(candidate.term)
            && (candidate.term > voter.term || !voter.has_voted)
            && position >= voter.get_position()
            && !matches!(voter.role, Role::CatchingUp(required) if position < required);
        is_granted.then(|| {
            voter.follow_term(candidate.term);
            voter.has_voted = true;
            *votes |= 1 << voter_index;
        })
    }

    fn append_entry(&self, node: &mut Node, leader: usize, change_count: u8) {
        node.log.push(Entry {
            term: node.term,
            leader: leader as u8,
            change_count,
        });
        node.role = Role::Leader(1 << leader);
    }

    fn replicate_log(&self, state: &mut State, leader: usize, index: usize) -> Option<()> {
        let [leader, follower] = state.nodes.get_disjoint_mut([leader, index]).ok()?;
        let Role::Leader(acknowledgements) = &mut leader.role else {
            return None;
        };
        let is_member = self.get_voters(leader.change_count) & 1 << index != 0;
        (is_member && follower.accepts_term(leader.term)).then_some(())?;
        follower.follow_term(leader.term);
        if matches!(follower.role, Role::Candidate(_) | Role::Leader(_)) {
            follower.role = Role::Follower;
        }
        follower.log.clone_from(&leader.log);
        self.apply_changes(follower, leader.change_count);
        follower.release_if_caught_up();
        if !is_quorum(*acknowledgements, self.get_voters(leader.change_count)) {
            *acknowledgements |= 1 << index;
        }
        Some(())
    }

    fn acknowledge_entries(&self, state: &mut State, leader: usize) -> Option<()> {
        let node = &mut state.nodes[leader];
        let voters = self.get_voters(node.change_count);
        matches!(node.role, Role::Leader(nodes) if is_quorum(nodes, voters)).then_some(())?;
        self.apply_changes(node, node.log.last()?.change_count);
        if self.get_voters(node.change_count) & 1 << leader == 0 {
            node.role = Role::Follower;
        }
        if !state.acknowledged.starts_with(&node.log) {
            state.has_lost_entry |= !node.log.starts_with(&state.acknowledged);
            state.acknowledged.clone_from(&node.log);
        }
        Some(())
    }
}

impl Model for Group {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut nodes = std::array::from_fn(|index| self.create_initial_node(index));
        nodes[FIRST_LEADER].role = Role::Leader(self.get_voters(0));
        vec![State {
            acknowledged: nodes[FIRST_LEADER].log.clone(),
            nodes,
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        let is_isolated = state.nodes[RESTORED_NODE].role == Role::Isolated;
        actions.extend((!state.is_restored).then_some(RestoreBackup));
        actions.extend(is_isolated.then_some(ProbeAllPeers));
        for (index, node) in state.nodes.iter().enumerate() {
            actions.push(EraseFormerVoter(index));
            if matches!(node.role, Role::Leader(_)) {
                actions.extend(
                    [ProposeWrite, ProposeChange, Acknowledge].map(|construct| construct(index)),
                );
                actions.extend(is_isolated.then_some(Admit(index)));
                // Any other leader is deposed by a message of a later term.
                let is_restored = state.is_restored && !is_isolated;
                actions.extend((is_restored && node.term == 1).then_some(StepDown(index)));
                actions.extend((0..NODE_COUNT).map(|follower| Replicate {
                    leader: index,
                    follower,
                }));
            } else if self.candidates & 1 << index != 0 {
                actions.extend([Campaign(index), TakeLeadership(index)]);
                for voter in 0..NODE_COUNT {
                    let candidate = index;
                    actions.extend([GrantPreVote { voter, candidate }, Vote { voter, candidate }]);
                }
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::GrantPreVote { voter, candidate } => {
                let term = state.nodes[candidate].term;
                (!self.has_pre_votes(previous, candidate)).then_some(())?;
                let voter = &mut state.nodes[voter];
                (term < self.max_term && voter.accepts_term(term)).then_some(())?;
                voter.follow_term(term);
            }
            Action::Campaign(index) => {
                let node = &mut state.nodes[index];
                let voters = self.get_voters(node.change_count);
                let has_pre_votes = self.has_pre_votes(previous, index);
                let can_campaign = matches!(node.role, Role::Follower | Role::Candidate(_))
                    && voters & 1 << index != 0
                    && !node.log.is_empty();
                (can_campaign && has_pre_votes && node.term < self.max_term).then_some(())?;
                node.follow_term(node.term + 1);
                (node.has_voted, node.role) = (true, Role::Candidate(1 << index));
            }
            Action::Vote { voter, candidate } => self.grant_vote(&mut state, voter, candidate)?,
            Action::TakeLeadership(index) => {
                let node = &mut state.nodes[index];
                let voters = self.get_voters(node.change_count);
                matches!(node.role, Role::Candidate(votes) if is_quorum(votes, voters))
                    .then_some(())?;
                state.has_lost_entry |= node.term >= state.acknowledged.last()?.term
                    && !node.log.starts_with(&state.acknowledged);
                self.append_entry(node, index, node.log.last()?.change_count);
            }
            Action::StepDown(index) => state.nodes[index].role = Role::Follower,
            // One write follows the last change.
            Action::ProposeWrite(index) => {
                let node = &mut state.nodes[index];
                let is_final =
                    |entry: &&Entry| entry.change_count as usize + 1 == self.voter_lists.len();
                let is_next = node.log.iter().filter(is_final).count() == 1;
                (is_next && node.log == state.acknowledged).then_some(())?;
                self.append_entry(node, index, node.change_count);
            }
            Action::ProposeChange(index) => {
                let node = &mut state.nodes[index];
                let voters = self.voter_lists.get(node.change_count as usize + 1)?;
                (voters & 1 << index != 0 && node.log == state.acknowledged).then_some(())?;
                self.append_entry(node, index, node.change_count + 1);
            }
            Action::Replicate { leader, follower } => {
                self.replicate_log(&mut state, leader, follower)?
            }
            Action::Acknowledge(index) => self.acknowledge_entries(&mut state, index)?,
            // One disk fails at a time, so the group has left the node and is fully replicated.
            Action::EraseFormerVoter(index) => {
                let change_count = state.count_committed_changes();
                let voters = self.get_voters(change_count);
                let current_nodes = state.select_nodes(|node| node.change_count == change_count);
                let is_former_voter = self.get_voters(0) & !voters & 1 << index != 0;
                (is_former_voter && voters & !current_nodes == 0 && !state.is_restored)
                    .then_some(())?;
                state.nodes[index] = Node {
                    role: Role::Isolated,
                    ..Node::default()
                };
            }
            Action::RestoreBackup => {
                state.is_restored = true;
                state.nodes[RESTORED_NODE] = Node {
                    role: Role::Isolated,
                    ..self.create_initial_node(RESTORED_NODE)
                };
            }
            Action::Admit(leader) => self.admit_follower(&mut state, leader)?,
            Action::ProbeAllPeers => self.probe_all_peers(&mut state)?,
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| !state.has_lost_entry),
            Property::sometimes(RELEASE, |group: &Self, state: &State| {
                let node = &state.nodes[RESTORED_NODE];
                state.is_restored
                    && node.role == Role::Follower
                    && node.change_count as usize + 1 == group.voter_lists.len()
            }),
        ]
    }
}

const FIVE_VOTERS: Group = Group {
    voter_lists: &[0b11111],
    candidates: 0b00110,
    max_term: 3,
    bug: None,
};

/// Node 3 replaces node 2.
const ONE_MOVE: Group = Group {
    voter_lists: &[0b00111, 0b01111, 0b01011],
    candidates: 0b01111,
    max_term: 2,
    bug: None,
};

/// Node 3 replaces node 2, and node 4 then replaces node 1.
const TWO_MOVES: Group = Group {
    voter_lists: &[0b00111, 0b01111, 0b01011, 0b11011, 0b11001],
    candidates: 0b11000,
    max_term: 3,
    bug: None,
};

fn run_checker(group: Group) -> impl Checker<Group> {
    let checker = group.checker().threads(4);
    let checker = checker
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join();
    println!("{} states", checker.unique_state_count());
    checker
}

#[test]
fn five_voters_lose_no_entry() {
    run_checker(FIVE_VOTERS).assert_properties();
}

#[test]
fn one_move_loses_no_entry() {
    run_checker(ONE_MOVE).assert_properties();
}

#[test]
fn two_moves_lose_no_entry() {
    run_checker(TWO_MOVES).assert_properties();
}

#[test]
fn each_rule_for_five_voters_and_for_moves_is_necessary() {
    for (bug, group) in [
        (Bug::AdmitInLeaderTerm, FIVE_VOTERS),
        (Bug::CampaignAheadOfMajority, FIVE_VOTERS),
        (Bug::IgnoreRemovedCandidate, ONE_MOVE),
        (Bug::AskOnlyOwnVoters, TWO_MOVES),
        (Bug::TrustEmptyFormerVoter, TWO_MOVES),
    ] {
        let checker = run_checker(Group {
            bug: Some(bug),
            ..group
        });
        assert!(checker.discovery(SAFETY).is_some(), "{bug:?} was not found");
    }
}
