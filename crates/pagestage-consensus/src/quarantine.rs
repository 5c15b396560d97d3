//! Restart quarantine (R7).
//!
//! Raft assumes that a replica remembers its term, its vote and what it acknowledged. A replica
//! cannot tell whether its disk still does, so after every start it passes through three states:
//!
//! 1. `Isolated`: it ignores all Raft messages and probes its peers. It learns a term and a log
//!    position that cover whatever it may have forgotten, from a leader that a quorum confirmed
//!    without it, as the maximum over other voters that intersect each majority (R19), or from the
//!    [witness](crate::witness) of its clean shutdown.
//! 2. `CatchingUp`: it follows leaders of that term or later, and behaves in elections as if its
//!    log ended at that position. It neither campaigns nor serves reads.
//! 3. `Released`: its log has reached the position.
//!
//! An empty disk says nothing about what its node acknowledged or where its group has moved. One is
//! within the fault model, but a majority of empty voters releases nobody. Founders with empty disks
//! cannot tell a new cluster from one that they are cut off from, so they wait for an operator.
//!
//! An operator's override releases no replica in its own history. It [forks](crate::fork_plan) the log.

use std::sync::LazyLock;

use pagestage_proto::admin::GroupId;
use pagestage_proto::{HistoryId, StoreNodeId, encode};
use raft::eraftpb::{EntryType, Message, MessageType};
use raft::{GetEntriesContext, INVALID_ID, Progress};
use serde::{Deserialize, Serialize};

use crate::configuration::{Configuration, is_majority, subtract_nodes};
use crate::message::{Body, GroupMessage, LogSummary, NO_INCARNATION, ReplicaSummary};
use crate::ready::ReadPurpose;
use crate::recovery::INITIAL_POSITION;
use crate::replica::{MAX_INFLIGHT_MESSAGES, Replica};
use crate::storage::LogPosition;
use crate::witness::WitnessRecord;
use crate::{Bug, ELECTION_TICKS, Environment, to_raft_id};

/// Ticks after which a peer that stopped answering probes counts as missing again.
pub(crate) const SUMMARY_LIFETIME_TICKS: u64 = 2 * ELECTION_TICKS as u64;

/// Ticks before a founder founds the cluster. The members of an existing cluster that its `members`
/// omits contact it within this time.
const FOUNDING_DELAY_TICKS: u64 = 2 * ELECTION_TICKS as u64;

/// With more voters, a majority without one replica can also exclude a candidate that it voted for.
const MAX_FULLY_CONFIRMING_VOTERS: usize = 4;

/// What peers have shown about the group. Unlike their summaries, it does not expire.
#[derive(Debug, Default)]
pub(crate) struct GroupEvidence {
    /// The group has committed an entry.
    pub(crate) is_established: bool,
    /// An operator has told this process that the cluster is new.
    pub(crate) is_bootstrap_requested: bool,
    newest_configuration: Configuration,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Quarantine {
    #[default]
    Isolated,
    CatchingUp(LogPosition),
    Released,
    /// The replica is shutting down or changing its history, and its term and its log are final.
    Stopped,
}

/// What a replica knows about the current incarnation of a peer.
#[derive(Debug, Default)]
pub(crate) struct PeerState {
    pub(crate) incarnation: u64,
    /// That of the process which has this incarnation.
    start_time: u64,
    pub(crate) is_eligible: bool,
    pub(crate) last_message_tick: u64,
    /// It has sent a Raft message, so an answer from its isolation is outdated.
    has_left_isolation: bool,
    /// It has asked for a witness.
    pub(crate) is_stopping: bool,
    pub(crate) witness_record: Option<WitnessRecord>,
    /// It has fallen so far behind this leader that its progress limits the writer.
    pub(crate) is_catching_up: bool,
    /// The preceding index and the tick of the last append that was sent to find its match index.
    pub(crate) last_probing_append: Option<(u64, u64)>,
    /// Its last answer to a probe of this incarnation, and the tick of its arrival.
    pub(crate) summary: Option<(ReplicaSummary, u64)>,
    /// According to that answer, it ignores this process's predecessors even after a crash.
    pub(crate) has_saved_start_time: bool,
}

impl<E: Environment> Replica<E> {
    pub fn is_released(&self) -> bool {
        self.quarantine == Quarantine::Released
    }

    pub(crate) fn accepts_in_quarantine(&self, message: &Message) -> bool {
        match (self.quarantine, message.msg_type) {
            (Quarantine::Released, _) => true,
            (Quarantine::Isolated | Quarantine::Stopped, _) => false,
            (
                Quarantine::CatchingUp(required),
                MessageType::MsgRequestVote | MessageType::MsgRequestPreVote,
            ) => {
                let (term, index) = (message.log_term, message.index);
                LogPosition { term, index } >= required
                    || self.environment.has_bug(Bug::VoteForAnyLog)
            }
            (Quarantine::CatchingUp(_), _) => true,
        }
    }

    pub(crate) fn summarize_log(&self) -> LogSummary {
        LogSummary {
            term: self.node.raft.term,
            last_position: self.get_last_position(),
            configuration: self.get_configuration().clone(),
        }
    }

    pub(crate) fn summarize_replica(&self) -> ReplicaSummary {
        let log = &self.node.raft.raft_log;
        let applied_position = self.environment.get_machine_position();
        let is_in_log = self.has_position(applied_position);
        // A checkpoint can be ahead of the stored commit index.
        let index = (log.committed).max(if is_in_log { applied_position.index } else { 0 });
        ReplicaSummary {
            log: self.summarize_log(),
            history: self.get_history().clone(),
            incarnation: self.incarnation,
            has_log: !self.is_empty_node(self.config.node_id) && is_in_log,
            applied_position,
            commit_position: LogPosition {
                term: log.term(index).unwrap_or_default(),
                index,
            },
            quarantine: self.quarantine,
            is_overridden: self.history_progress.is_overridden,
            removed_nodes: self.target.removed_nodes.clone(),
            has_single_step_change: self
                .has_unapplied_entry(|entry_type| entry_type == EntryType::EntryConfChange),
        }
    }

    /// Returns whether an entry that the configuration does not reflect yet satisfies `predicate`.
    pub(crate) fn has_unapplied_entry(&self, predicate: impl Fn(EntryType) -> bool) -> bool {
        let log = &self.node.raft.raft_log;
        let first_index = log.applied.max(self.get_configuration().index) + 1;
        let entries = log.entries(first_index, None, GetEntriesContext::empty(false));
        entries.map_or(true, |entries| {
            entries.iter().any(|entry| predicate(entry.entry_type))
        })
    }

    /// Returns whether the log has the entry at `position`, or has been compacted past it.
    pub(crate) fn has_position(&self, position: LogPosition) -> bool {
        let (log, index) = (&self.node.raft.raft_log, position.index);
        let term = log.term(index).unwrap_or_default();
        index <= log.last_index() && !position.conflicts_with(LogPosition { term, index })
    }

    /// Returns false while a snapshot or a lost log has left the state machine outside the log (R7).
    pub(crate) fn is_machine_in_log(&self) -> bool {
        self.has_position(self.environment.get_machine_position())
    }

    pub fn get_last_position(&self) -> LogPosition {
        let log = &self.node.raft.raft_log;
        LogPosition {
            term: log.last_term(),
            index: log.last_index(),
        }
    }

    /// Combines the random incarnations of the voters, as far as this replica has heard from them.
    pub fn compute_incarnation_digest(&self) -> u64 {
        let own_id = self.node.raft.id;
        (self.get_configuration().voters.iter())
            .filter(|voter| to_raft_id(**voter) != own_id)
            .filter_map(|voter| self.peers.get(voter))
            .fold(self.incarnation, |digest, peer| digest ^ peer.incarnation)
    }

    /// Returns the incarnation of each voter, or `None` if this replica does not know that of its latest process.
    pub fn list_incarnations(&self) -> Vec<Option<u64>> {
        let find_incarnation = |voter| match to_raft_id(voter) == self.node.raft.id {
            true => Some(self.incarnation),
            false if self.is_replaced_peer(voter) => None,
            false => self.peers.get(&voter).map(|peer| peer.incarnation),
        };
        (self.get_configuration().voters.iter())
            .map(|&voter| find_incarnation(voter).filter(|&number| number != NO_INCARNATION))
            .collect()
    }

    /// Records the incarnation of the sender of `message`.
    pub(crate) fn observe_sender(&mut self, sender: StoreNodeId, message: &GroupMessage) {
        self.expire_witness_records(sender, message);
        let is_eligible = message.is_sender_eligible && self.is_own_history(message.history);
        let peer = self.peers.entry(sender).or_default();
        peer.is_eligible = is_eligible;
        peer.last_message_tick = self.tick_count;
        peer.start_time = message.sender_start_time;
        let is_known = peer.incarnation == message.sender_incarnation;
        peer.has_left_isolation =
            (is_known && peer.has_left_isolation) || matches!(message.body, Body::Raft(_));
        if is_known {
            return;
        }
        peer.incarnation = message.sender_incarnation;
        peer.is_stopping = false;
        // The peer may have lost entries that it acknowledged. A heartbeat based on the old match
        // index would make it commit entries that it does not have.
        if !self.environment.has_bug(Bug::KeepMatchIndex) {
            self.reset_progress(sender);
        }
    }

    fn reset_progress(&mut self, peer: StoreNodeId) {
        let next_index = self.node.raft.raft_log.last_index() + 1;
        if let Some(progress) = self.node.raft.mut_prs().get_mut(to_raft_id(peer)) {
            let is_recently_active = progress.recent_active;
            *progress = Progress::new(next_index, MAX_INFLIGHT_MESSAGES);
            progress.recent_active = is_recently_active;
        }
    }

    /// Returns whether any node has reported a later process than the one that `peer` was last heard from.
    pub(crate) fn is_replaced_peer(&self, peer: StoreNodeId) -> bool {
        (self.peers.get(&peer))
            .is_some_and(|state| state.start_time < self.environment.get_start_time(peer))
            && !self.environment.has_bug(Bug::CountReplacedProcess)
    }

    /// Must precede each acknowledgement. Its sender may have told a restarted voter that it lacks the
    /// entry, which must therefore not commit with the acknowledgement of that voter's predecessor (R21).
    pub(crate) fn discard_replaced_progress(&mut self) {
        for index in 0..self.get_configuration().voters.len() {
            let voter = self.get_configuration().voters[index];
            if self.get_match_index(voter) > Some(0) && self.is_replaced_peer(voter) {
                self.reset_progress(voter);
            }
        }
    }

    pub(crate) fn send_probes(&mut self) {
        let mut receivers = self.list_required_peers();
        receivers.extend(&self.target.voters);
        receivers.extend(self.list_missing_peers());
        // An empty replica of the metadata group knows only the nodes that have contacted it.
        receivers.extend(self.peers.keys().filter(|peer| self.is_responsive(**peer)));
        receivers.sort();
        receivers.dedup();
        receivers.retain(|receiver| *receiver != self.config.node_id);
        let needs_admission = self.quarantine == Quarantine::Isolated;
        for receiver in receivers {
            let tick = self.tick_count;
            self.send_body(
                receiver,
                Body::Probe {
                    needs_admission,
                    tick,
                },
            );
        }
    }

    pub(crate) fn send_summary(&mut self, receiver: StoreNodeId) {
        let body = Body::Summary {
            summary: Box::new(self.summarize_replica()),
            is_established: self.is_established(),
            removal_position: self.get_removal_position(),
            has_saved_start_time: self.environment.has_saved_start_time(receiver),
        };
        self.send_body(receiver, body);
    }

    pub fn record_removal_position(&mut self, position: LogPosition) {
        if position > self.get_removal_position() {
            self.node.mut_store().state.removal_position = position;
            self.submit_write(None, Vec::new());
        }
    }

    fn get_removal_position(&self) -> LogPosition {
        self.node.store().state.removal_position
    }

    pub(crate) fn request_admission(
        &mut self,
        sender: StoreNodeId,
        incarnation: u64,
        probe_tick: u64,
    ) {
        if self.is_leader() && self.environment.has_saved_start_time(sender) {
            if self.environment.has_bug(Bug::AdmitWithoutQuorum) {
                return self.send_admission(sender, probe_tick);
            }
            // The sender answers no heartbeat while it is isolated or in another history, so the
            // quorum that confirms this read excludes it.
            let sequence = self.allocate_sequence();
            self.node.read_index(encode(&ReadPurpose::Admission {
                peer: sender,
                incarnation,
                probe_tick,
                sequence,
            }));
        }
    }

    /// Admits `peer`, after a quorum without it has confirmed this leader.
    pub(crate) fn send_admission(&mut self, peer: StoreNodeId, probe_tick: u64) {
        let configuration = self.get_configuration();
        let voters = &configuration.voters;
        let can_elect_removed_voter = |voter: &StoreNodeId| {
            (self.node.raft.prs().get(to_raft_id(*voter))).is_some_and(|progress| {
                *voter != peer && progress.matched <= self.get_removal_position().index
            })
        };
        // That candidate's term is at most one higher; see `adopt_candidate_term`.
        let can_miss_candidate = voters.contains(&peer)
            && (((voters.len() > MAX_FULLY_CONFIRMING_VOTERS || configuration.is_joint())
                && !self.environment.has_bug(Bug::AdmitInLeaderTerm))
                || (self.has_removed_voter() && voters.iter().any(can_elect_removed_voter)));
        // The commit index would not suffice: a delayed acknowledgement of the peer's previous
        // incarnation can still commit any entry of this log.
        let mut position = self.get_last_position();
        if self.environment.has_bug(Bug::AdmitAtCommitIndex) {
            (position.index, position.term) = self.node.raft.raft_log.commit_info();
        }
        let body = Body::Admission {
            term: self.node.raft.term + u64::from(can_miss_candidate),
            position,
            history: self.get_history().clone(),
            probe_tick,
        };
        self.send_body(peer, body);
    }

    pub(crate) fn handle_admission(&mut self, term: u64, position: LogPosition) {
        // A term above the leader's causes an election, which the answers of all voters avoid.
        let is_deferred = term > position.term && self.tick_count < ELECTION_TICKS as u64;
        // In any other state this replica may have been part of the confirming quorum.
        if self.quarantine == Quarantine::Isolated && !is_deferred {
            self.require_position(term, position);
        }
    }

    /// Moves to the current term of the sender of the pre-vote `request`, and returns false if a
    /// leader prevents that. A campaign then starts only after a majority has reached the preceding
    /// term, so a confirmed leader is at most one term behind every forgotten vote.
    pub(crate) fn adopt_candidate_term(&mut self, request: &Message) -> bool {
        let candidate_term = request.term.saturating_sub(1);
        if candidate_term > self.node.raft.term && self.get_leader().is_none() {
            self.node.raft.become_follower(candidate_term, INVALID_ID);
        }
        candidate_term <= self.node.raft.term
    }

    /// Learns what a peer of this history knows to be committed, without a leader. The replicas that
    /// can be elected may have a change of the voters but not its commit. They would then never campaign,
    /// or wait for the vote of a node that has already removed its replica.
    pub(crate) fn adopt_committed_state(&mut self, summary: &ReplicaSummary) {
        let configuration = &summary.log.configuration;
        if configuration.index > self.evidence.newest_configuration.index
            && !self.environment.has_bug(Bug::AskOnlyOwnVoters)
        {
            self.evidence.newest_configuration = configuration.clone();
        }
        let needs_commit = configuration.index > self.get_configuration().index
            && self.get_leader().is_none()
            && matches!(
                self.quarantine,
                Quarantine::CatchingUp(_) | Quarantine::Released
            );
        // An earlier entry of the same term precedes that position in its leader's log.
        let LogPosition { term, index } = summary.commit_position;
        let raft = &mut self.node.raft;
        let index = index.min(raft.raft_log.last_index());
        if needs_commit && raft.raft_log.maybe_commit(index, term) {
            // The voters of a running campaign must not change.
            raft.become_follower(raft.term, INVALID_ID);
        }
    }

    pub(crate) fn record_answer(&mut self, sender: StoreNodeId, mut summary: ReplicaSummary) {
        let peer = self.peers.entry(sender).or_default();
        // A delayed answer must not fork a group that has had a leader since.
        summary.is_overridden &=
            !(peer.has_left_isolation && summary.quarantine == Quarantine::Isolated);
        peer.summary = Some((summary, self.tick_count));
        self.evaluate_summaries();
    }

    /// Leaves isolation if enough other voters have answered a probe.
    pub(crate) fn evaluate_summaries(&mut self) {
        let is_founding_delayed = self.is_founding_cluster()
            && self.tick_count < FOUNDING_DELAY_TICKS
            && !self.list_required_peers().is_empty();
        if self.is_released()
            || is_founding_delayed
            || self.needs_bootstrap()
            || self.find_newest_configuration().voters.is_empty()
            || self.has_empty_majority()
        {
            return;
        }
        if self.list_unheard_peers().is_empty() {
            self.require_reported_position(false);
        // The higher term causes an election, which an admission or the other answers would avoid.
        } else if self.tick_count >= ELECTION_TICKS as u64 && self.has_intersecting_answers() {
            self.require_reported_position(!self.environment.has_bug(Bug::IgnoreSilentCandidate));
        }
    }

    /// Returns whether each majority that this replica was part of has another member that has answered,
    /// although some voters are silent (R19). With up to three voters, that needs all answers.
    fn has_intersecting_answers(&self) -> bool {
        let (node_id, configuration) = (self.config.node_id, self.find_newest_configuration());
        let is_counted = |node: StoreNodeId| {
            self.get_summary(node).is_some()
                && (self.get_answer(node)).is_some_and(|answer| !answer.has_single_step_change)
                // A peer that restarts and hears only some voters must still ignore this one's predecessor.
                && self.peers[&node].has_saved_start_time
        };
        let counts_itself =
            self.environment.has_bug(Bug::HearTooFewVoters) && configuration.voters.len() > 3;
        if self.is_founding_cluster()
            || configuration.voters.is_empty()
            || !configuration.intersects_each_majority(|node| match node == node_id {
                true => counts_itself,
                false => is_counted(node),
            })
            || self.has_lost_applied_entries(&self.list_required_peers())
        {
            return false;
        }
        let mut empty_voters = configuration.voters.clone();
        empty_voters.retain(|voter| self.is_empty_node(*voter));
        match empty_voters[..] {
            [] => true,
            // It may be a former voter, as in `list_unheard_peers`.
            [empty_voter] if self.target.is_current => {
                let informed_nodes = self.list_informed_nodes();
                let is_silent = |node| node != node_id && self.get_summary(node).is_none();
                let other_nodes = subtract_nodes(&informed_nodes, &configuration.voters);
                match (self.id, informed_nodes.contains(&empty_voter)) {
                    (GroupId::Database(_), true) => {
                        !is_majority(&informed_nodes, |node| node == node_id || is_silent(node))
                    }
                    // Any of those nodes may have replaced it, and would know.
                    (_, is_informed) => {
                        (is_informed || !other_nodes.is_empty())
                            && !other_nodes.into_iter().any(is_silent)
                    }
                }
            }
            _ => false,
        }
    }

    /// Lets this replica take part in a fork without the missing peers, and returns whether it may. The
    /// operator vouches for this replica's log, so one that has none, as after damage, still needs an
    /// answer from every voter and a log from one of them or from a learner.
    /// A partly rebuilt log also needs those answers.
    pub fn override_quarantine(&mut self) -> bool {
        let missing_peers = self.list_missing_peers();
        let has_log = !self.is_empty_node(self.config.node_id) && !self.is_founding_cluster();
        let is_rebuilding = self.get_last_position() < self.node.store().state.rebuild_position;
        let has_all_answers = (self.find_newest_configuration().voters.iter())
            .all(|voter| *voter == self.config.node_id || self.get_answer(*voter).is_some());
        let has_any_log = self.iterate_answers().any(|(_, answer)| answer.has_log);
        let is_overridden = !missing_peers.is_empty()
            && self.get_witness_wait().is_none()
            && !self.needs_bootstrap()
            && (has_all_answers || !is_rebuilding)
            && (has_log || (has_all_answers && has_any_log));
        if is_overridden {
            tracing::warn!(group = %self.id, ?missing_peers, "an operator overrode the quarantine");
            self.history_progress.is_overridden = true;
        }
        is_overridden
    }

    fn require_reported_position(&mut self, has_silent_voter: bool) {
        let term = self.iterate_summaries().map(|summary| summary.term).max();
        // That candidate's term is at most one higher; see `adopt_candidate_term`.
        let can_miss_candidate = has_silent_voter
            || (self.has_removed_voter()
                && (self.list_required_peers().into_iter())
                    .filter_map(|peer| self.get_summary(peer))
                    .any(|summary| summary.last_position <= self.get_removal_position()));
        let term = term.unwrap_or(0) + u64::from(can_miss_candidate);
        // A learner can hold an uncommitted entry that no voter has. Requiring it would keep every
        // voter from campaigning.
        let mut peers = self.list_required_peers();
        if self.environment.has_bug(Bug::RequireLearnerPosition) {
            peers.extend(self.peers.keys());
        }
        self.require_position(term, self.find_greatest_position(&peers));
    }

    fn has_removed_voter(&self) -> bool {
        self.get_removal_position() != LogPosition::default()
            && !self.environment.has_bug(Bug::IgnoreRemovedCandidate)
    }

    fn find_greatest_position(&self, peers: &[StoreNodeId]) -> LogPosition {
        (peers.iter())
            .filter_map(|peer| Some(self.get_summary(*peer)?.last_position))
            .max()
            .unwrap_or_default()
    }

    pub(crate) fn is_released_learner(&self) -> bool {
        self.is_released() && (self.get_configuration().learners).contains(&self.config.node_id)
    }

    /// Returns whether this learner has the log from which its history forks and no voter does, so
    /// that it must lead. Its own vote does not count.
    pub(crate) fn must_campaign_as_learner(&self) -> bool {
        self.is_released_learner()
            && self.has_applied_snapshot()
            && self.get_history().get_fork_position()
                > self
                    .find_greatest_position(&self.list_required_peers())
                    .max(INITIAL_POSITION)
    }

    pub(crate) fn require_position(&mut self, term: u64, position: LogPosition) {
        // Returning replicas keep their state on the assumption that every leader has this log.
        let fork_position = self.get_history().get_fork_position();
        let (term, position) = (term.max(fork_position.term), position.max(fork_position));
        if self.quarantine == Quarantine::Isolated && self.is_empty_node(self.config.node_id) {
            // It is written with the first entries.
            self.node.mut_store().state.rebuild_position = position;
        }
        let raft = &mut self.node.raft;
        match &mut self.quarantine {
            Quarantine::Isolated => {
                if term > raft.term {
                    raft.become_follower(term, INVALID_ID);
                }
                // It may have voted in this term and forgotten, so it votes only in later ones.
                if raft.vote == INVALID_ID && !self.environment.has_bug(Bug::VoteInReportedTerm) {
                    raft.vote = raft.id;
                }
                self.quarantine = Quarantine::CatchingUp(position);
                // The witness has seen this incarnation, or its record is void.
                if self.node.mut_store().state.witness.take().is_some() {
                    self.submit_write(None, Vec::new());
                }
            }
            // Each position is sufficient by itself. The earlier one may be the end of an
            // uncommitted suffix that no replica has any more.
            Quarantine::CatchingUp(required) => *required = position.min(*required),
            Quarantine::Released | Quarantine::Stopped => {}
        }
    }

    pub(crate) fn release_if_caught_up(&mut self) {
        if matches!(self.quarantine, Quarantine::CatchingUp(required) if self.get_last_position() >= required)
            && self.is_machine_in_log()
        {
            tracing::info!(group = %self.id, "the replica left quarantine");
            self.quarantine = Quarantine::Released;
        }
    }

    /// Lists the peers that a replica without a leader waits for, and that an override can replace.
    pub(crate) fn list_missing_peers(&self) -> Vec<StoreNodeId> {
        if self.get_leader().is_some() {
            return Vec::new();
        }
        if self.is_released() {
            // Concurrent overrides can leave the voters in different histories.
            let mut voters = self.get_configuration().voters.clone();
            voters.retain(|voter| {
                (self.get_answer(*voter))
                    .is_some_and(|answer| !self.is_own_history(answer.history.get_id()))
            });
            return voters;
        }
        let mut positions = self
            .iterate_summaries()
            .map(|summary| summary.last_position);
        let fork_position = self.get_history().get_fork_position();
        match self.list_awaited_peers() {
            // The source of the fork has lost its log before it could replicate it.
            peers
                if peers.is_empty()
                    && self.get_last_position() < fork_position
                    && positions.all(|position| position < fork_position) =>
            {
                self.list_required_peers()
            }
            // This replica may need the log or the vote of a peer that only a fork can give it.
            peers if peers.is_empty() => {
                let mut peers = self.list_required_peers();
                peers.retain(|peer| {
                    (self.get_answer(*peer)).is_some_and(|answer| {
                        (answer.is_overridden && answer.quarantine == Quarantine::Isolated)
                            || !self.is_own_history(answer.history.get_id())
                    })
                });
                peers
            }
            peers => peers,
        }
    }

    fn list_awaited_peers(&self) -> Vec<StoreNodeId> {
        match self.has_intersecting_answers() {
            true => Vec::new(),
            false => self.list_unheard_peers(),
        }
    }

    /// Lists the peers that have not answered, or whose answers are not sufficient.
    fn list_unheard_peers(&self) -> Vec<StoreNodeId> {
        let mut peers = self.list_required_peers();
        // A former voter, which this node may be, loses its record of the group's move with its disk.
        let has_empty_peer = peers.iter().any(|peer| self.is_empty_node(*peer));
        let is_empty_voter = self.is_empty_node(self.config.node_id)
            && (self.find_newest_configuration().voters).contains(&self.config.node_id);
        if (has_empty_peer || is_empty_voter)
            && !self.environment.has_bug(Bug::TrustEmptyFormerVoter)
        {
            peers.extend(self.list_informed_nodes());
            peers.sort();
            peers.dedup();
        }
        let accepts_empty_peers =
            !self.has_empty_majority() && (self.target.is_current || !has_empty_peer);
        peers.retain(|peer| {
            *peer != self.config.node_id
                && (self.get_summary(*peer).is_none()
                    || (!accepts_empty_peers && self.is_empty_node(*peer)))
        });
        if peers.len() == 1 && !has_empty_peer && self.environment.has_bug(Bug::HearOnePeer) {
            return Vec::new();
        }
        if peers.is_empty() {
            // One durable copy suffices: a peer that restarts hears it, or a quorum that still runs.
            let required_peers = self.list_required_peers();
            if !required_peers
                .iter()
                .any(|peer| self.peers[peer].has_saved_start_time)
                || self.has_lost_applied_entries(&required_peers)
            {
                return required_peers;
            }
        }
        peers
    }

    /// Returns whether this replica or one of `peers` has applied an entry that the newest of their logs
    /// lacks. More than one disk is then old or empty, and the group may continue only in a new history.
    fn has_lost_applied_entries(&self, peers: &[StoreNodeId]) -> bool {
        let position = self
            .find_greatest_position(peers)
            .max(self.get_last_position());
        (peers.iter().filter_map(|peer| self.get_answer(*peer)))
            .filter(|answer| self.is_own_history(answer.history.get_id()))
            .map(|answer| answer.applied_position)
            .chain([self.environment.get_machine_position()])
            .any(|applied| applied.index > position.index || applied.term > position.term)
    }

    /// Returns whether the voters with empty disks can have committed an entry by themselves.
    fn has_empty_majority(&self) -> bool {
        let is_empty = |voter| self.is_empty_node(voter);
        match self.find_newest_configuration() {
            newest if newest.voters.is_empty() => is_majority(&self.target.voters, is_empty),
            newest => (newest.list_voter_sets().iter()).any(|voters| is_majority(voters, is_empty)),
        }
    }

    pub(crate) fn is_empty_node(&self, node: StoreNodeId) -> bool {
        match node == self.config.node_id {
            true => self.is_empty_log(self.get_last_position()),
            false => (self.get_summary(node))
                .is_some_and(|summary| self.is_empty_log(summary.last_position)),
        }
    }

    /// A database's replica starts at [`INITIAL_POSITION`] only while the database is new, but a
    /// founder's replica of the metadata group does so on every empty disk.
    fn is_empty_log(&self, last_position: LogPosition) -> bool {
        last_position < INITIAL_POSITION
            || (last_position == INITIAL_POSITION
                && self.id == GroupId::Metadata
                && self.is_established())
    }

    /// Lists the peers whose logs together hold whatever this replica may have forgotten.
    fn list_required_peers(&self) -> Vec<StoreNodeId> {
        let node_id = self.config.node_id;
        let voters = &self.find_newest_configuration().voters;
        let nodes = match voters[..] {
            [] => &self.target.voters,
            // The disk of a sole voter may date from before the group had other members.
            [voter] if voter == node_id => &self.config.configured_nodes,
            // All founders may have lost their disks together, as in one zone (R11).
            _ if self.is_founding_cluster() => &self.config.configured_nodes,
            _ => voters,
        };
        nodes
            .iter()
            .copied()
            .filter(|node| *node != node_id)
            .collect()
    }

    /// Lists the nodes that know the group's current voters, even if this replica's are from an old disk.
    fn list_informed_nodes(&self) -> Vec<StoreNodeId> {
        let mut nodes = self.target.informed_nodes.clone();
        // No other group has this one's placement.
        if self.id == GroupId::Metadata {
            let mut listed_nodes = self.environment.list_configured_nodes();
            // An empty disk has no record of the removals.
            for (_, answer) in self.iterate_answers() {
                if self.is_own_history(answer.history.get_id()) {
                    listed_nodes.retain(|node| !answer.removed_nodes.contains(node));
                }
            }
            nodes.extend(listed_nodes.difference(&self.target.removed_nodes));
        }
        nodes
    }

    /// Records that the group has committed an entry, so that empty replicas never found it again.
    pub fn mark_established(&mut self) {
        self.evidence.is_established = true;
    }

    /// Lets this replica found the cluster, unless it learns of an existing one.
    pub fn request_bootstrap(&mut self) {
        self.evidence.is_bootstrap_requested = true;
    }

    /// Returns whether the group is known to have committed an entry.
    fn is_established(&self) -> bool {
        self.evidence.is_established
            || self.node.raft.raft_log.committed > INITIAL_POSITION.index
            || self.get_history().get_id() != HistoryId::ORIGINAL
    }

    fn is_founding_cluster(&self) -> bool {
        self.id == GroupId::Metadata && !self.is_established()
    }

    /// Returns whether this is a founder with an empty log that may not found the cluster. A log with
    /// an entry shows that a majority of the founders was allowed to.
    pub fn needs_bootstrap(&self) -> bool {
        self.quarantine == Quarantine::Isolated
            && self.is_founding_cluster()
            && self.get_last_position() == INITIAL_POSITION
            && !self.evidence.is_bootstrap_requested
    }

    /// Returns the newest configuration among this replica's and its peers'. An old disk's own
    /// configuration may name nodes that left the group long ago.
    pub(crate) fn find_newest_configuration(&self) -> &Configuration {
        std::cmp::max_by_key(
            &self.evidence.newest_configuration,
            self.get_configuration(),
            |configuration| configuration.index,
        )
    }

    /// Returns what `peer` has of this replica's history (R13). A peer in an earlier history has
    /// nothing, like an empty disk. One in a later history may have had anything.
    fn get_summary(&self, peer: StoreNodeId) -> Option<&LogSummary> {
        static EMPTY_SUMMARY: LazyLock<LogSummary> = LazyLock::new(LogSummary::default);
        let answer = self.get_answer(peer)?;
        match answer.history.get_id() {
            history if self.is_own_history(history) => Some(&answer.log),
            history => (history < self.get_history().get_id()).then(|| &*EMPTY_SUMMARY),
        }
    }

    pub(crate) fn iterate_answers(&self) -> impl Iterator<Item = (StoreNodeId, &ReplicaSummary)> {
        (self.peers.keys()).filter_map(|peer| Some((*peer, self.get_answer(*peer)?)))
    }

    /// Returns the recent answer of `peer` to a probe, in any history.
    pub(crate) fn get_answer(&self, peer: StoreNodeId) -> Option<&ReplicaSummary> {
        let (summary, arrival_tick) = self.peers.get(&peer)?.summary.as_ref()?;
        (self.tick_count - arrival_tick <= SUMMARY_LIFETIME_TICKS).then_some(summary)
    }

    fn iterate_summaries(&self) -> impl Iterator<Item = &LogSummary> {
        self.peers.keys().filter_map(|peer| self.get_summary(*peer))
    }
}
