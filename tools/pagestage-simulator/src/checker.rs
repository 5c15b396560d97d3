//! The properties of a schedule. The checker sees every node, and no node sees the checker.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;

use pagestage_consensus::{Configuration, LogPosition};
use pagestage_proto::admin::{GroupId, ReplicaRole};
use pagestage_proto::{HistoryId, StoreNodeId};
use raft::eraftpb::Entry;
use twox_hash::XxHash3_64;

use crate::disk::Machine;
use crate::process::Replica;
use crate::world::{Millis, ReplicaHandle, World, to_node_id};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Property {
    /// Within a history, a node has one vote per term, a term has one leader, and an index has one committed entry and one state.
    OneHistory,
    /// No leader, no half of the voters that is released and no final state lacks a committed entry. Only an
    /// override after the loss of a disk may lose one.
    NoLoss,
    /// A read barrier includes every write that was acknowledged before it.
    Linearizability,
    /// Once the faults end, every group commits, reaches its placement and has equal replicas.
    Progress,
    /// No assertion of a replica or of `raft` fails.
    Assertions,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Violation {
    pub property: Property,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:?} is violated: {}",
            self.property, self.detail
        )
    }
}

pub(crate) fn combine_hashes(left: u64, right: u64) -> u64 {
    let product =
        u128::from(left ^ 0x9e37_79b9_7f4a_7c15) * u128::from(right ^ 0xd1b5_4a32_d192_ed03);
    (product >> 64) as u64 ^ product as u64
}

pub(crate) fn hash_entry(entry: &Entry) -> u64 {
    let position_hash = combine_hashes(entry.term, entry.index);
    combine_hashes(position_hash, XxHash3_64::oneshot(&entry.data))
}

/// What is known of one history of one group.
#[derive(Debug, Default)]
struct HistoryRecord {
    entry_hashes: BTreeMap<u64, u64>,
    state_digests: BTreeMap<u64, u64>,
    /// The incarnation that has led each term.
    leaders: BTreeMap<u64, ReplicaHandle>,
    /// The term and the candidate of each node's last vote.
    votes: BTreeMap<usize, (u64, ReplicaHandle)>,
    commit_position: LogPosition,
    /// The term and the configuration of the first replica that saw `commit_position` as committed.
    commit_term: u64,
    configuration: Configuration,
    acknowledged_index: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Checker {
    /// The first one.
    pub violation: Option<Violation>,
    pub is_loss_allowed: bool,
    records: BTreeMap<(GroupId, HistoryId), HistoryRecord>,
    /// The digest that precedes each digest of a state machine.
    previous_digests: HashMap<u64, u64>,
    /// The history, the index and the state's digest of each acknowledged entry.
    acknowledgements: BTreeMap<GroupId, Vec<(HistoryId, u64, u64)>>,
    /// The time at which the client sent each group's last acknowledged write.
    write_times: BTreeMap<GroupId, Millis>,
    /// Only a write from this time on counts as progress.
    pub progress_start_time: Millis,
}

impl Checker {
    pub fn report_violation(&mut self, property: Property, detail: String) {
        self.violation.get_or_insert(Violation { property, detail });
    }

    fn get_record(&mut self, group: GroupId, history: HistoryId) -> &mut HistoryRecord {
        self.records.entry((group, history)).or_default()
    }

    /// Returns the latest history of `group` that has committed an entry, and its voters.
    pub fn get_latest_voters(&self, group: GroupId) -> Option<(HistoryId, &[StoreNodeId])> {
        let mut records =
            (self.records).range((group, HistoryId::ORIGINAL)..=(group, HistoryId(u64::MAX)));
        let ((_, history), record) =
            records.rfind(|(_, record)| !record.configuration.voters.is_empty())?;
        Some((*history, &record.configuration.voters))
    }

    /// `replica` considers `entry` committed. Returns whether it is the first to do so.
    pub fn check_commit(&mut self, group: GroupId, replica: &Replica, entry: &Entry) -> bool {
        let (record, hash) = (
            self.get_record(group, replica.get_history().get_id()),
            hash_entry(entry),
        );
        if *record.entry_hashes.entry(entry.index).or_insert(hash) != hash {
            let detail = format!("{group} has committed two entries at index {}", entry.index);
            self.report_violation(Property::OneHistory, detail);
            return false;
        }
        let is_new = entry.index > record.commit_position.index;
        if is_new {
            (record.commit_position, record.commit_term) =
                (LogPosition::from_entry(entry), replica.get_term());
            record.configuration.clone_from(replica.get_configuration());
        }
        is_new
    }

    pub fn record_transition(&mut self, previous_digest: u64, digest: u64) {
        self.previous_digests.insert(digest, previous_digest);
    }

    pub fn check_state(&mut self, group: GroupId, history: HistoryId, machine: &Machine) {
        let (digests, index) = (
            &mut self.get_record(group, history).state_digests,
            machine.position.index,
        );
        if *digests.entry(index).or_insert(machine.digest) != machine.digest {
            let detail = format!("{group} has two states at index {index}");
            self.report_violation(Property::OneHistory, detail);
        }
    }

    pub fn check_leader(
        &mut self,
        leader: ReplicaHandle,
        history: HistoryId,
        term: u64,
        last_position: LogPosition,
    ) {
        let (record, ReplicaHandle { node, group, .. }) =
            (self.get_record(leader.group, history), leader);
        let (first_leader, commit_position) = (
            *record.leaders.entry(term).or_insert(leader),
            record.commit_position,
        );
        if first_leader != leader {
            let detail = format!(
                "nodes {} and {node} have led {group} in term {term}",
                first_leader.node
            );
            self.report_violation(Property::OneHistory, detail);
        } else if term >= record.commit_term && last_position < commit_position {
            let detail = format!(
                "node {node} leads {group} in term {term} with {last_position:?}, but {commit_position:?} is committed"
            );
            self.report_violation(Property::NoLoss, detail);
        }
    }

    pub fn record_acknowledgement(
        &mut self,
        group: GroupId,
        history: HistoryId,
        machine: &Machine,
    ) {
        let (record, index) = (self.get_record(group, history), machine.position.index);
        record.acknowledged_index = index.max(record.acknowledged_index);
        (self.acknowledgements.entry(group).or_default()).push((history, index, machine.digest));
    }

    pub fn get_acknowledged_index(&mut self, group: GroupId, history: HistoryId) -> u64 {
        self.get_record(group, history).acknowledged_index
    }

    pub fn check_read(&mut self, reader: ReplicaHandle, read_index: u64, acknowledged_index: u64) {
        if read_index < acknowledged_index {
            let ReplicaHandle { node, group, .. } = reader;
            let detail = format!(
                "node {node} read {group} at index {read_index}, after index {acknowledged_index} was acknowledged"
            );
            self.report_violation(Property::Linearizability, detail);
        }
    }

    pub fn record_progress(&mut self, group: GroupId, send_time: Millis) {
        self.write_times.insert(group, send_time);
    }

    pub fn has_made_progress(&self, group: GroupId) -> bool {
        (self.write_times.get(&group)).is_some_and(|time| *time >= self.progress_start_time)
    }

    /// Checks that `machine`, the final state of `group` in `history`, includes its acknowledged entries.
    pub fn check_final_state(&mut self, group: GroupId, history: HistoryId, machine: &Machine) {
        let get_previous = |digest: &u64| self.previous_digests.get(digest).copied();
        let digests =
            HashSet::<_>::from_iter(std::iter::successors(Some(machine.digest), get_previous));
        let mut acknowledgements = self.acknowledgements.get(&group).into_iter().flatten();
        let lost_entry = acknowledgements.find(|(entry_history, _, digest)| {
            !digests.contains(digest) && (*entry_history == history || !self.is_loss_allowed)
        });
        if let Some((entry_history, index, _)) = lost_entry {
            let detail = format!(
                "{group} has lost the acknowledged entry {index} of history {entry_history}"
            );
            self.report_violation(Property::NoLoss, detail);
        }
    }
}

impl World {
    /// `voter` sends a vote or an acknowledgement in `term`. It must not have voted for another voter in
    /// this term or a later one, if that one can still count the vote.
    pub fn check_answer(
        &mut self,
        voter: ReplicaHandle,
        receiver: usize,
        term: u64,
        is_vote: bool,
    ) {
        let ReplicaHandle { node, group, .. } = voter;
        let history = self
            .find_replica(node, group)
            .expect("the voter is open")
            .get_history_id();
        let new_candidate = self.find_handle(receiver, group).filter(|_| is_vote);
        let record = self.checker.get_record(group, history);
        let previous_vote = match new_candidate {
            Some(candidate) => record.votes.insert(node, (term, candidate)),
            None => record.votes.get(&node).copied(),
        };
        if let Some((vote_term, candidate)) = previous_vote
            && (term < vote_term || (is_vote && term == vote_term && receiver != candidate.node))
            && record
                .configuration
                .voters
                .contains(&to_node_id(candidate.node))
            && let Some(hosted) = self.find_replica_mut(candidate)
            && hosted.campaign_term == vote_term
            && hosted.replica.get_term() == vote_term
            && matches!(
                hosted.replica.get_role(),
                ReplicaRole::Candidate | ReplicaRole::Leader
            )
        {
            let detail = format!(
                "node {node} has voted for node {} in term {vote_term} of {group}, and answers node {receiver} in term {term}",
                candidate.node
            );
            self.checker.report_violation(Property::OneHistory, detail);
        }
    }

    /// Released voters trust their logs, so a majority must have each committed entry or be quarantined.
    /// Otherwise an election can lose it, with an even number of voters after the loss of one more disk.
    /// This finds that state without waiting for the election.
    pub fn check_released_voters(&mut self, group: GroupId, history: HistoryId) {
        let Some(record) = self.checker.records.get(&(group, history)) else {
            return;
        };
        let lacks_entry = |voter: StoreNodeId| {
            self.find_replica(voter.0 as usize, group)
                .is_some_and(|hosted| {
                    hosted.replica.is_released()
                        && hosted.get_history_id() == history
                        && hosted.replica.get_last_position() < record.commit_position
                })
        };
        let lacks_majority = |voters: &Vec<StoreNodeId>| {
            2 * voters.iter().filter(|voter| lacks_entry(**voter)).count() >= voters.len().max(1)
        };
        // The old voters alone commit the entry that starts a joint configuration.
        if (record.configuration.list_voter_sets().iter()).all(lacks_majority) {
            let detail = format!(
                "half of the voters of {group} are released without the committed {:?}",
                record.commit_position
            );
            self.checker.report_violation(Property::NoLoss, detail);
        }
    }
}
