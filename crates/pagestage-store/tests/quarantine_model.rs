//! A model of Raft with the restart quarantine of `pagestage-consensus` (R7, P5).
//!
//! The group has three voters and optionally a learner; its members do not change. Any node can
//! restart, and one of the restarts can be from an empty disk or from a backup of any age.
//!
//! A vote or an acknowledgement is recorded at its receiver at once and counted at any later time,
//! even after its sender has lost it. That stands for a delayed message. A restart forgets the
//! recorded ones, because a replica drops messages for an earlier incarnation.
//!
//! Node 0 can also shut down cleanly and leave its final state with a witness (its `witness.rs`).
//! The nonce of that exchange makes it atomic. A probe stands for any message of a new incarnation.

use stateright::{Checker, HasDiscoveries, Model, Property};

const VOTER_COUNT: usize = 3;
const QUORUM_SIZE: usize = 2;
const SAFETY: &str = "every leader has all acknowledged entries";
const PROGRESS: &str = "a voter is electable once all nodes hear each other";

/// A deliberate departure from the protocol, which the checker must find.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Bug {
    SkipQuarantine,
    HearOnePeer,
    AdmitWithoutQuorum,
    AdmitAtCommitIndex,
    VoteForAnyLog,
    VoteInReportedTerm,
    RequireLearnerPosition,
    ReuseWitnessRecord,
    KeepRecordUnderOtherLeader,
    UseTwoWitnesses,
}

/// The term and the index of a log's last entry.
type Position = (u8, usize);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Entry {
    term: u8,
    leader: u8,
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Hash)]
struct Disk {
    term: u8,
    has_voted: bool,
    log: Vec<Entry>,
}

fn get_position(log: &[Entry]) -> Position {
    (log.last().map_or(0, |entry| entry.term), log.len())
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
enum Role {
    /// Has the term and the position that each voter reported.
    Isolated([Option<(u8, Position)>; VOTER_COUNT]),
    CatchingUp(Position),
    #[default]
    Follower,
    Candidate {
        has_quorum: bool,
    },
    /// Has the log length that each voter, including the leader, has synced.
    Leader([usize; VOTER_COUNT]),
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Hash)]
struct Node {
    disk: Disk,
    role: Role,
    witness_record: Option<WitnessRecord>,
}

/// The final state of an earlier incarnation of node 0.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct WitnessRecord {
    term: u8,
    position: Position,
    /// The `incarnation` of the first later one that the witness saw.
    successor: Option<u8>,
}

impl Node {
    fn get_position(&self) -> Position {
        get_position(&self.disk.log)
    }

    fn accepts_term(&self, term: u8) -> bool {
        !matches!(self.role, Role::Isolated(_)) && term >= self.disk.term
    }

    fn follow_term(&mut self, term: u8) {
        if term > self.disk.term {
            (self.disk.term, self.disk.has_voted) = (term, false);
        }
        if matches!(self.role, Role::Candidate { .. } | Role::Leader(_)) {
            self.role = Role::Follower;
        }
    }

    fn append_log(&mut self, leader: &Disk) -> Option<()> {
        self.accepts_term(leader.term).then_some(())?;
        self.follow_term(leader.term);
        if !self.disk.log.starts_with(&leader.log) {
            self.disk.log.clone_from(&leader.log);
        }
        self.release_if_caught_up();
        Some(())
    }

    fn release_if_caught_up(&mut self) {
        if matches!(self.role, Role::CatchingUp(required) if self.get_position() >= required) {
            self.role = Role::Follower;
        }
    }
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Hash)]
struct State {
    nodes: Vec<Node>,
    /// What node 0 restores. The voters are symmetric, so no other node needs to.
    backup: Option<Disk>,
    /// The last append of a leader that has since restarted.
    delayed_append: Option<Disk>,
    acknowledged: Vec<Entry>,
    restart_count: u8,
    /// Restarts of node 0 since its first clean shutdown.
    incarnation: u8,
    has_lost_entry: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Action {
    Campaign(usize),
    Vote { voter: usize, candidate: usize },
    TakeLeadership(usize),
    Propose(usize),
    Replicate { leader: usize, follower: usize },
    DeliverDelayedAppend(usize),
    Acknowledge(usize),
    Restart(usize),
    ShutDown { witness: usize },
    ReceiveFinalState { witness: usize },
    TakeBackup,
    RestoreBackup,
    Probe { sender: usize, peer: usize },
    Admit { leader: usize, follower: usize },
}

struct Group {
    node_count: usize,
    max_term: u8,
    max_restarts: u8,
    bug: Option<Bug>,
}

impl Group {
    fn has_bug(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn accepts_candidate(&self, voter: &Node, position: Position) -> bool {
        position >= voter.get_position()
            && (self.has_bug(Bug::VoteForAnyLog)
                || !matches!(voter.role, Role::CatchingUp(required) if position < required))
    }

    fn require_position(&self, node: &mut Node, term: u8, position: Position) {
        match node.role {
            Role::Isolated(_) => {
                node.follow_term(term);
                node.disk.has_voted |= !self.has_bug(Bug::VoteInReportedTerm);
                node.role = Role::CatchingUp(position);
            }
            Role::CatchingUp(required) => node.role = Role::CatchingUp(position.min(required)),
            _ => {}
        }
        node.release_if_caught_up();
    }

    /// An isolated node hears from `peer`. One that is catching up hears from all peers again.
    fn probe_peer(&self, nodes: &mut [Node], sender: usize, peer: usize) -> Option<()> {
        let get_report = |index: usize| {
            (index != sender).then(|| (nodes[index].disk.term, nodes[index].get_position()))
        };
        let mut reports = match nodes[sender].role {
            Role::Isolated(reports) => reports,
            Role::CatchingUp(_) => std::array::from_fn(get_report),
            _ => return None,
        };
        reports[peer] = get_report(peer);
        let required_count = VOTER_COUNT - 1 - usize::from(self.has_bug(Bug::HearOnePeer));
        if reports.iter().flatten().count() < required_count {
            nodes[sender].role = Role::Isolated(reports);
            return Some(());
        }
        let learner = nodes
            .get(VOTER_COUNT)
            .filter(|_| self.has_bug(Bug::RequireLearnerPosition));
        let positions = reports.iter().flatten().map(|report| report.1);
        let position = positions.chain(learner.map(Node::get_position)).max()?;
        let term = reports.iter().flatten().map(|report| report.0).max()?;
        self.require_position(&mut nodes[sender], term, position);
        Some(())
    }

    fn admit_follower(&self, state: &mut State, leader: usize, follower: usize) -> Option<()> {
        let nodes = &mut state.nodes;
        let (Role::Leader(_), Role::Isolated(_)) = (nodes[leader].role, nodes[follower].role)
        else {
            return None;
        };
        let term = nodes[leader].disk.term;
        if !self.has_bug(Bug::AdmitWithoutQuorum) {
            let third = (0..VOTER_COUNT).find(|index| ![leader, follower].contains(index))?;
            nodes[third].accepts_term(term).then_some(())?;
            nodes[third].follow_term(term);
            self.expire_record(nodes, third, leader);
        }
        let position = match self.has_bug(Bug::AdmitAtCommitIndex) {
            true => get_position(&state.acknowledged),
            false => nodes[leader].get_position(),
        };
        self.require_position(&mut nodes[follower], term, position);
        Some(())
    }

    fn restart_node(&self, state: &mut State, index: usize) -> Option<()> {
        (state.restart_count < self.max_restarts).then_some(())?;
        state.restart_count += 1;
        state.incarnation += u8::from(index == 0 && state.incarnation > 0);
        let node = &mut state.nodes[index];
        node.witness_record = None;
        // A leader sends entries while it syncs them.
        if let Role::Leader(synced_lengths) = node.role {
            state.delayed_append = Some(node.disk.clone());
            node.disk.log.truncate(synced_lengths[index]);
        }
        node.role = match self.has_bug(Bug::SkipQuarantine) {
            true => Role::Follower,
            false => Role::Isolated(Default::default()),
        };
        Some(())
    }

    /// Node 0 stops after its writes are durable, and restarts.
    fn shut_down(&self, state: &mut State, witness: usize) -> Option<()> {
        let is_released =
            |node: &Node| !matches!(node.role, Role::Isolated(_) | Role::CatchingUp(_));
        (is_released(&state.nodes[0]) && is_released(&state.nodes[witness])).then_some(())?;
        let record = WitnessRecord {
            term: state.nodes[0].disk.term,
            position: state.nodes[0].get_position(),
            successor: None,
        };
        if let Role::Leader(synced_lengths) = &mut state.nodes[0].role {
            synced_lengths[0] = record.position.1;
        }
        self.restart_node(state, 0)?;
        state.incarnation = state.incarnation.max(1);
        for index in 1..VOTER_COUNT {
            if index == witness || self.has_bug(Bug::UseTwoWitnesses) {
                state.nodes[index].witness_record = Some(record);
            }
        }
        Some(())
    }

    /// `witness` receives a message from the current incarnation of node 0.
    fn observe_incarnation(&self, state: &mut State, witness: usize) {
        let incarnation = state.incarnation;
        state.nodes[witness].witness_record.take_if(|record| {
            *record.successor.get_or_insert(incarnation) != incarnation
                && !self.has_bug(Bug::ReuseWitnessRecord)
        });
    }

    /// `receiver` gets a message from the leader or candidate `sender`.
    fn expire_record(&self, nodes: &mut [Node], receiver: usize, sender: usize) {
        if ![0, receiver].contains(&sender) && !self.has_bug(Bug::KeepRecordUnderOtherLeader) {
            nodes[receiver].witness_record = None;
        }
    }

    fn grant_vote(&self, nodes: &mut [Node], voter: usize, candidate: usize) -> Option<()> {
        let [voter, candidate] = nodes.get_disjoint_mut([voter, candidate]).ok()?;
        let term = candidate.disk.term;
        let is_granted = candidate.role == Role::Candidate { has_quorum: false }
            && voter.accepts_term(term)
            && (term > voter.disk.term || !voter.disk.has_voted)
            && self.accepts_candidate(voter, candidate.get_position());
        is_granted.then(|| {
            voter.follow_term(term);
            voter.disk.has_voted = true;
            candidate.role = Role::Candidate { has_quorum: true };
        })
    }
}

fn acknowledge_entries(state: &mut State, leader: usize) -> Option<()> {
    let Node {
        disk,
        role: Role::Leader(synced_lengths),
        ..
    } = &state.nodes[leader]
    else {
        return None;
    };
    let copy_count = synced_lengths
        .iter()
        .filter(|length| **length == disk.log.len())
        .count();
    (copy_count >= QUORUM_SIZE && disk.log.last()?.term == disk.term).then_some(())?;
    if !state.acknowledged.starts_with(&disk.log) {
        state.has_lost_entry |= !disk.log.starts_with(&state.acknowledged);
        state.acknowledged.clone_from(&disk.log);
    }
    Some(())
}

fn has_electable_voter(group: &Group, state: &State) -> bool {
    let mut nodes = state.nodes.clone();
    // The second round replaces the reports that were already old in the first.
    for (sender, peer) in iter_voter_pairs().chain(iter_voter_pairs()) {
        group.probe_peer(&mut nodes, sender, peer);
    }
    iter_voter_pairs().any(|(candidate, voter)| {
        !matches!(nodes[candidate].role, Role::CatchingUp(_))
            && group.accepts_candidate(&nodes[voter], nodes[candidate].get_position())
    })
}

fn iter_voter_pairs() -> impl Iterator<Item = (usize, usize)> {
    let pairs =
        (0..VOTER_COUNT).flat_map(|first| (0..VOTER_COUNT).map(move |second| (first, second)));
    pairs.filter(|(first, second)| first != second)
}

impl Model for Group {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            nodes: vec![Node::default(); self.node_count],
            backup: Some(Disk::default()),
            ..State::default()
        }]
    }

    fn actions(&self, _state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([TakeBackup, RestoreBackup]);
        for witness in 1..VOTER_COUNT {
            actions.extend([ShutDown { witness }, ReceiveFinalState { witness }]);
        }
        for index in 0..VOTER_COUNT {
            let constructors = [
                Campaign,
                TakeLeadership,
                Propose,
                Acknowledge,
                Restart,
                DeliverDelayedAppend,
            ];
            actions.extend(constructors.map(|construct| construct(index)));
            actions.extend((0..self.node_count).map(|follower| Replicate {
                leader: index,
                follower,
            }));
        }
        for (first, second) in iter_voter_pairs() {
            actions.push(Vote {
                voter: first,
                candidate: second,
            });
            actions.push(Probe {
                sender: first,
                peer: second,
            });
            actions.push(Admit {
                leader: first,
                follower: second,
            });
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        let nodes = &mut state.nodes;
        match action {
            Action::Campaign(index) => {
                let node = &mut nodes[index];
                let can_campaign = matches!(node.role, Role::Follower | Role::Candidate { .. });
                (can_campaign && node.disk.term < self.max_term).then_some(())?;
                (node.disk.term, node.disk.has_voted) = (node.disk.term + 1, true);
                node.role = Role::Candidate { has_quorum: false };
            }
            Action::Vote { voter, candidate } => {
                self.grant_vote(nodes, voter, candidate)?;
                self.expire_record(nodes, voter, candidate);
            }
            Action::TakeLeadership(index) => {
                let Node { disk, role, .. } = &mut nodes[index];
                (*role == Role::Candidate { has_quorum: true }).then_some(())?;
                let mut synced_lengths = [0; VOTER_COUNT];
                synced_lengths[index] = disk.log.len();
                *role = Role::Leader(synced_lengths);
                state.has_lost_entry |= disk.term >= get_position(&state.acknowledged).0
                    && !disk.log.starts_with(&state.acknowledged);
            }
            // Each leader proposes one entry.
            Action::Propose(index) => {
                let Node { disk, role, .. } = &mut nodes[index];
                let entry = Entry {
                    term: disk.term,
                    leader: index as u8,
                };
                (matches!(role, Role::Leader(_)) && !disk.log.contains(&entry)).then_some(())?;
                disk.log.push(entry);
            }
            Action::Replicate { leader, follower } => {
                let Node {
                    disk,
                    role: Role::Leader(mut synced_lengths),
                    ..
                } = nodes[leader].clone()
                else {
                    return None;
                };
                if follower != leader {
                    nodes[follower].append_log(&disk)?;
                    self.expire_record(nodes, follower, leader);
                }
                if let Some(length) = synced_lengths.get_mut(follower) {
                    *length = disk.log.len();
                }
                nodes[leader].role = Role::Leader(synced_lengths);
            }
            Action::DeliverDelayedAppend(index) => {
                nodes[index].append_log(state.delayed_append.as_ref()?)?
            }
            Action::Acknowledge(index) => acknowledge_entries(&mut state, index)?,
            Action::Restart(index) => self.restart_node(&mut state, index)?,
            Action::ShutDown { witness } => self.shut_down(&mut state, witness)?,
            Action::ReceiveFinalState { witness } => {
                matches!(nodes[0].role, Role::Isolated(_)).then_some(())?;
                self.observe_incarnation(&mut state, witness);
                let record = state.nodes[witness].witness_record?;
                self.require_position(&mut state.nodes[0], record.term, record.position);
            }
            Action::TakeBackup => state.backup.as_mut()?.clone_from(&nodes[0].disk),
            Action::RestoreBackup => {
                self.restart_node(&mut state, 0)?;
                state.nodes[0].disk = state.backup.take()?;
            }
            Action::Probe { sender, peer } => {
                self.probe_peer(nodes, sender, peer)?;
                if sender == 0 {
                    self.observe_incarnation(&mut state, peer);
                }
            }
            Action::Admit { leader, follower } => {
                self.admit_follower(&mut state, leader, follower)?;
                if follower == 0 {
                    self.observe_incarnation(&mut state, leader);
                }
            }
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| !state.has_lost_entry),
            Property::always(PROGRESS, has_electable_voter),
        ]
    }
}

fn check_protocol(node_count: usize, max_term: u8, max_restarts: u8) {
    let group = Group {
        node_count,
        max_term,
        max_restarts,
        bug: None,
    };
    let checker = group
        .checker()
        .threads(4)
        .finish_when(HasDiscoveries::Any)
        .spawn_dfs()
        .join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn quarantine_loses_no_entry_and_leaves_a_voter_electable() {
    check_protocol(VOTER_COUNT, 2, 1);
    check_protocol(VOTER_COUNT + 1, 1, 3);
}

#[test]
fn quarantine_holds_within_larger_bounds() {
    check_protocol(VOTER_COUNT, 2, 2);
    check_protocol(VOTER_COUNT, 3, 1);
}

#[test]
fn each_rule_of_the_quarantine_is_necessary() {
    for (bug, property, node_count, max_term, max_restarts) in [
        (Bug::SkipQuarantine, SAFETY, 3, 2, 1),
        (Bug::HearOnePeer, SAFETY, 3, 2, 1),
        (Bug::AdmitWithoutQuorum, SAFETY, 3, 2, 1),
        (Bug::AdmitAtCommitIndex, SAFETY, 3, 2, 1),
        (Bug::VoteForAnyLog, SAFETY, 3, 2, 1),
        (Bug::VoteInReportedTerm, SAFETY, 3, 2, 1),
        (Bug::RequireLearnerPosition, PROGRESS, 4, 1, 2),
        (Bug::ReuseWitnessRecord, SAFETY, 3, 2, 2),
        (Bug::KeepRecordUnderOtherLeader, SAFETY, 3, 2, 2),
        (Bug::UseTwoWitnesses, SAFETY, 3, 2, 2),
    ] {
        let group = Group {
            node_count,
            max_term,
            max_restarts,
            bug: Some(bug),
        };
        let checker = group
            .checker()
            .threads(4)
            .finish_when(HasDiscoveries::Any)
            .spawn_dfs()
            .join();
        assert!(
            checker.discovery(property).is_some(),
            "{bug:?} was not found"
        );
    }
}
