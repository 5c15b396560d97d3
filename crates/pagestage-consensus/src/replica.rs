//! The Raft state of one replica, and the events that change it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use pagestage_proto::admin::{GroupId, ReplicaRole, ReplicaStatus};
use pagestage_proto::{StoreError, StoreNodeId, encode};
use raft::eraftpb::{Message, MessageType};
use raft::{INVALID_ID, RawNode, StateRole};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::configuration::Configuration;
use crate::election::{Candidacy, Suspicion};
use crate::history_change::{Entrance, HistoryProgress};
use crate::invariants::Observation;
use crate::membership::{PreferredProgress, Takeover, Target};
use crate::message::{Body, GroupMessage, LeaderReport};
use crate::quarantine::{GroupEvidence, PeerState, Quarantine};
use crate::ready::{PendingWrite, ReadPurpose};
use crate::storage::{DurableState, Removal, ReplicaStorage, StoredReplica};
use crate::witness::Shutdown;
use crate::{
    Bug, ELECTION_TICKS, Effect, Environment, HEARTBEAT_TICKS, LogWrite, RecoveredLog,
    ReplicaConfig, to_node_id, to_raft_id,
};

/// Unacknowledged appends per follower. Further entries wait and then share a message.
pub(crate) const MAX_INFLIGHT_MESSAGES: usize = 32;

/// Committed entries that a replica may have left to apply when it is promoted or made leader.
const MAX_ELIGIBLE_APPLY_LAG: u64 = 128;

/// Ticks after which a follower forgets a proposal that it forwarded without result.
const FORWARDED_PROPOSAL_TICKS: u64 = 4 * ELECTION_TICKS as u64;

/// A follower campaigns after a random number of ticks from [`ELECTION_TICKS`] up to this.
const MAX_ELECTION_TICKS: usize = ELECTION_TICKS * 3 / 2;

/// Progress of read index requests. A confirmed request serves all readers that arrived before it.
#[derive(Default)]
pub(crate) struct ReadProgress {
    /// The unconfirmed request and when it was issued.
    pub(crate) in_flight: Option<(u64, Duration)>,
    pub(crate) confirmed_sequence: u64,
    pub(crate) confirmed_index: u64,
}

/// One node's part of a Raft group. No method blocks or performs I/O.
pub struct Replica<E: Environment> {
    pub(crate) id: GroupId,
    pub(crate) config: ReplicaConfig,
    pub(crate) environment: E,
    pub(crate) effects: VecDeque<Effect<E::Proposer>>,
    pub(crate) rng: Xoshiro256PlusPlus,
    pub(crate) node: RawNode<ReplicaStorage>,
    pub(crate) incarnation: u64,
    pub(crate) quarantine: Quarantine,
    pub(crate) evidence: GroupEvidence,
    pub(crate) history_progress: HistoryProgress,
    pub(crate) peers: BTreeMap<StoreNodeId, PeerState>,
    pub(crate) target: Target,
    pub(crate) start_time: Duration,
    pub(crate) tick_count: u64,
    /// Numbers this incarnation's proposals and read index requests.
    pub(crate) last_sequence: u64,
    /// Proposer and submission tick of each uncommitted proposal, by sequence number.
    pub(crate) proposals: BTreeMap<u64, (E::Proposer, u64)>,
    pub(crate) reads: ReadProgress,
    pub(crate) pending_writes: VecDeque<PendingWrite>,
    pub(crate) durable_term: u64,
    /// The stored commit index at the start of this incarnation.
    recovered_commit_index: u64,
    pub(crate) announced_commit_index: u64,
    is_closed: bool,
    /// The last term whose leader this incarnation has seen, or zero.
    pub(crate) last_leader_term: u64,
    pub(crate) suspicion: Option<Suspicion>,
    pub(crate) candidacy: Candidacy,
    pub(crate) next_transfer_tick: u64,
    pub(crate) preferred_progress: PreferredProgress,
    pub(crate) takeover: Takeover,
    /// The node is shutting down.
    pub(crate) is_resigning: bool,
    pub(crate) shutdown: Shutdown,
    pub(crate) last_observation: Option<Observation>,
}

impl<E: Environment> Replica<E> {
    /// Starts a replica from its recovered `log`. This is an event. `seed` must differ for each call.
    pub fn open(
        id: GroupId,
        config: ReplicaConfig,
        environment: E,
        log: RecoveredLog,
        entrance: Entrance,
        seed: u64,
    ) -> raft::Result<Self> {
        let raft_config = raft::Config {
            id: to_raft_id(config.node_id),
            applied: log.applied_index,
            heartbeat_tick: HEARTBEAT_TICKS,
            election_tick: ELECTION_TICKS,
            max_election_tick: MAX_ELECTION_TICKS,
            max_size_per_msg: config.max_message_bytes,
            max_inflight_msgs: MAX_INFLIGHT_MESSAGES,
            check_quorum: true,
            pre_vote: true,
            // See `announce_commit_index`.
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        let is_complete = log.is_complete || environment.has_bug(Bug::SkipQuarantine);
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut replica = Self {
            id,
            config,
            start_time: environment.get_boot_time(),
            environment,
            effects: VecDeque::new(),
            durable_term: log.storage.state.term,
            recovered_commit_index: log.storage.state.commit_index,
            node: RawNode::new(
                &raft_config,
                log.storage,
                &slog::Logger::root(slog::Discard, slog::o!()),
            )?,
            incarnation: rng.random::<u64>().max(1),
            rng,
            quarantine: match is_complete {
                true => Quarantine::Released,
                false => Quarantine::Isolated,
            },
            evidence: GroupEvidence::default(),
            history_progress: HistoryProgress::default(),
            peers: BTreeMap::new(),
            target: Target::default(),
            tick_count: 0,
            last_sequence: 0,
            proposals: BTreeMap::new(),
            reads: ReadProgress::default(),
            pending_writes: VecDeque::new(),
            is_closed: false,
            announced_commit_index: 0,
            last_leader_term: 0,
            suspicion: None,
            candidacy: Candidacy::default(),
            next_transfer_tick: 0,
            preferred_progress: PreferredProgress::default(),
            takeover: Takeover::default(),
            is_resigning: false,
            shutdown: Shutdown::default(),
            last_observation: None,
        };
        for entry in &log.configuration_changes {
            replica.apply_configuration_change(entry)?;
        }
        // Each write has the applied index of the whole replay. After a crash that kept only an earlier
        // one, the next replay would skip the remaining changes.
        replica.effects.clear();
        replica.pending_writes.clear();
        replica.submit_write(log.removal, Vec::new());
        replica.enter_history(entrance);
        Ok(replica)
    }

    /// Returns whether the replica takes no more events. Its remaining effects must still be executed.
    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    pub(crate) fn close(&mut self) {
        self.is_closed = true;
        self.fail_proposals(u64::MAX);
    }

    /// Closes the replica, and returns the write that replaces its log with a tombstone.
    pub fn close_for_removal(&mut self) -> LogWrite {
        self.close();
        let mut summary = self.summarize_log();
        summary.configuration = self.find_newest_configuration().clone();
        LogWrite {
            removal: Some(Removal::All),
            entries: Vec::new(),
            state: StoredReplica::Removed(
                summary,
                self.get_history().clone(),
                self.summarize_replica().commit_position,
            ),
        }
    }

    pub fn get_term(&self) -> u64 {
        self.node.raft.term
    }

    /// Returns the state of the last write, which may be pending.
    pub fn get_durable_state(&self) -> &DurableState {
        &self.node.store().state
    }

    /// Returns the leader if that is another node and this replica votes.
    pub fn get_followed_leader(&self) -> Option<StoreNodeId> {
        let is_voting_follower = self.node.raft.promotable() && !self.is_leader();
        self.get_leader().filter(|_| is_voting_follower)
    }

    pub fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    pub fn get_leader(&self) -> Option<StoreNodeId> {
        to_node_id(self.node.raft.leader_id)
    }

    pub fn get_applied_index(&self) -> u64 {
        self.node.raft.raft_log.applied
    }

    pub fn get_configuration(&self) -> &Configuration {
        &self.node.store().state.configuration
    }

    pub fn count_unapplied_bytes(&self) -> u64 {
        self.node
            .store()
            .count_bytes_after(self.get_applied_index())
    }

    pub(crate) fn allocate_sequence(&mut self) -> u64 {
        self.last_sequence += 1;
        self.last_sequence
    }

    /// Returns the refusal that points a client to the current or the next leader.
    pub fn build_redirect(&self) -> StoreError {
        let leader = self
            .node
            .raft
            .lead_transferee
            .map_or(self.get_leader(), to_node_id);
        StoreError::NotLeader {
            leader: leader.filter(|leader| *leader != self.config.node_id),
        }
    }

    pub(crate) fn can_campaign(&self) -> bool {
        self.is_released()
            && self.node.raft.promotable()
            && self.has_applied_snapshot()
            && self.is_machine_in_log()
    }

    /// A replica whose replay waits for space serves nothing as the leader, so it must resign. It
    /// still campaigns, because quarantined peers can need the end of its log.
    pub fn has_replayed_log(&self) -> bool {
        self.get_applied_index() >= self.recovered_commit_index
    }

    /// `raft` reads the entries after the applied index when it campaigns, and they do not exist
    /// while the write that records a snapshot is pending.
    pub(crate) fn has_applied_snapshot(&self) -> bool {
        self.get_applied_index() >= self.node.store().state.compacted.index
    }

    pub fn tick(&mut self) {
        self.tick_count += 1;
        // `raft` draws this timeout from a generator that cannot be seeded, whenever it resets its timer.
        if self.node.raft.election_elapsed == 0 {
            let timeout_ticks = self.rng.random_range(ELECTION_TICKS..MAX_ELECTION_TICKS);
            (self.node.raft).set_randomized_election_timeout(timeout_ticks);
        }
        self.observe_preferred_leader();
        if self.is_leader() {
            self.history_progress.last_participation_tick = Some(self.tick_count);
        }
        if self.can_campaign() || (self.is_leader() && self.is_released_learner()) {
            if self.is_leader()
                || !(self.pause_election_timer()
                    || (self.environment).is_fault_triggered("store.election.skip_tick"))
            {
                self.node.tick();
            }
        } else {
            // A silent leader must be forgotten, or its lease would block other candidates.
            let raft = &mut self.node.raft;
            raft.election_elapsed += 1;
            if raft.election_elapsed > ELECTION_TICKS {
                raft.become_follower(raft.term, INVALID_ID);
            }
        }
        if self.get_leader().is_none() {
            self.search_for_leader();
        } else {
            self.end_override();
        }
        if !self.is_leader() {
            self.fail_proposals(self.tick_count.saturating_sub(FORWARDED_PROPOSAL_TICKS));
        }
    }

    /// Probes the peers, which ends a quarantine or reveals a removal. The preferred leader of a
    /// starting group, the source of a fork and a voter that suspects its leader also campaign without
    /// waiting for a timeout; pre-vote makes that harmless.
    pub(crate) fn search_for_leader(&mut self) {
        self.send_probes();
        self.evaluate_summaries();
        self.advance_override();
        let is_preferred = self.target.voters.first() == Some(&self.config.node_id)
            || !self.history_progress.invitations.is_empty();
        let is_first_candidate = is_preferred && self.last_leader_term == 0;
        let is_early_candidate =
            (is_first_candidate || self.get_suspected_leader().is_some()) && self.can_campaign();
        if (is_early_candidate || self.must_campaign_as_learner())
            && self.node.raft.state != StateRole::Candidate
        {
            // A campaign that cannot start is repeated at the next tick.
            let _ = self.node.campaign();
        }
    }

    pub fn handle_message(&mut self, sender: StoreNodeId, message: GroupMessage) {
        self.observe_sender(sender, &message);
        let is_current = message.receiver_incarnation == self.incarnation;
        let is_foreign = !self.is_own_history(message.history);
        match message.body {
            Body::Probe {
                needs_admission,
                tick,
            } => {
                self.send_summary(sender);
                if needs_admission && !is_foreign {
                    self.send_final_state(sender);
                }
                if needs_admission || is_foreign {
                    self.request_admission(sender, message.sender_incarnation, tick);
                }
            }
            Body::Invitation {
                history,
                incarnation,
                last_position,
            } => self.handle_invitation(history, incarnation, last_position),
            Body::Admission {
                history,
                probe_tick,
                ..
            } if is_current && is_foreign => self.handle_foreign_admission(history, probe_tick),
            Body::Raft(_) | Body::Witness(_) if is_foreign => {}
            // A vote request assumes nothing about its receiver.
            Body::Raft(message) if is_current || is_vote_request(&message.0) => {
                self.step_message(sender, *message.0)
            }
            Body::Summary {
                summary,
                is_established,
                removal_position,
                has_saved_start_time,
            } if is_current => {
                self.peers.entry(sender).or_default().has_saved_start_time = has_saved_start_time;
                self.evidence.is_established |= is_established;
                match is_foreign {
                    true => self.handle_foreign_summary(&summary),
                    false => {
                        self.record_removal_position(removal_position);
                        self.adopt_committed_state(&summary);
                    }
                }
                self.record_answer(sender, *summary)
            }
            Body::Admission { term, position, .. } if is_current => {
                self.handle_admission(term, position)
            }
            Body::Witness(message) if is_current => self.handle_witness_message(sender, message),
            // Any message tells the sender this replica's incarnation.
            Body::Raft(_) | Body::Witness(_) => self.send_summary(sender),
            Body::Summary { .. } | Body::Admission { .. } => {}
        }
    }

    fn step_message(&mut self, sender: StoreNodeId, message: Message) {
        let is_accepted = self.accepts_in_quarantine(&message)
            && match message.msg_type {
                MessageType::MsgTimeoutNow => self.can_campaign(),
                MessageType::MsgTransferLeader => self.accept_takeover(sender),
                MessageType::MsgRequestPreVote => {
                    (self.environment.has_bug(Bug::CampaignAheadOfMajority)
                        || self.adopt_candidate_term(&message))
                        && !self.has_precedence(sender, &message)
                }
                // Raft would also count a delayed pre-vote for the current term.
                MessageType::MsgRequestPreVoteResponse => {
                    message.reject || message.term > self.node.raft.term
                }
                MessageType::MsgAppendResponse => {
                    self.discard_replaced_progress();
                    !self.is_replaced_peer(sender)
                }
                MessageType::MsgAppend => {
                    !self.is_overloaded()
                        && !self
                            .environment
                            .is_saving_space(self.count_unapplied_bytes())
                }
                _ => true,
            };
        let match_index = self.get_match_index(sender);
        if is_accepted {
            self.history_progress.last_participation_tick = Some(self.tick_count);
        }
        if is_accepted && let Err(error) = self.node.step(message) {
            tracing::debug!(group = %self.id, %error, "dropped a Raft message");
        }
        if let Some(previous_index) = match_index {
            self.observe_acknowledgement(sender, previous_index);
        }
    }

    /// Returns whether a follower must drop appends to bound its memory. A backlog that only waits
    /// for its commit does not count, because a new leader needs one more entry to commit it. Nor do
    /// the entries of an incomplete replay: a new leader needs that entry before it serves reads.
    fn is_overloaded(&self) -> bool {
        let log = &self.node.raft.raft_log;
        let index = log.applied.max(self.recovered_commit_index);
        self.node.store().count_bytes_after(index) / 2 > self.config.max_unapplied_bytes
            && (log.applied < log.committed || log.persisted < log.last_index())
    }

    /// Appends `data` to the log; a follower forwards it to the leader.
    pub fn propose_entry(
        &mut self,
        data: Vec<u8>,
        proposer: E::Proposer,
    ) -> Result<(), StoreError> {
        let sequence = self.allocate_sequence();
        self.node
            .propose(encode(&(self.incarnation, sequence)), data)
            .map_err(|_| self.build_redirect())?;
        self.proposals.insert(sequence, (proposer, self.tick_count));
        Ok(())
    }

    /// Reports an unknown outcome for the proposals from before `end_tick`.
    pub(crate) fn fail_proposals(&mut self, end_tick: u64) {
        let redirect = self.build_redirect();
        for (_, (proposer, _)) in self
            .proposals
            .extract_if(.., |_, (_, tick)| *tick < end_tick)
        {
            (self.effects).push_back(Effect::FailProposal(proposer, redirect.clone()));
        }
    }

    /// Returns the number of a read that starts now.
    pub fn get_next_read_sequence(&self) -> u64 {
        self.last_sequence + 1
    }

    /// Returns the number of the last read that a quorum has confirmed.
    pub fn get_confirmed_read_sequence(&self) -> u64 {
        self.reads.confirmed_sequence
    }

    /// Returns the index that the read `sequence` must wait for, once a quorum has confirmed it (R4).
    pub fn get_read_index(&self, sequence: u64) -> Option<u64> {
        (self.reads.confirmed_sequence >= sequence).then_some(self.reads.confirmed_index)
    }

    /// Returns whether the read `sequence` needs a call of [`Self::request_read_index`]. Raft drops a
    /// request silently, as on a follower without a leader, so one is repeated after `retry_interval`.
    pub fn needs_read_request(&self, sequence: u64, retry_interval: Duration) -> bool {
        let is_overdue =
            |start_time| self.environment.get_boot_time() - start_time >= retry_interval;
        self.get_read_index(sequence).is_none()
            && (self.reads.in_flight).is_none_or(|(_, start_time)| is_overdue(start_time))
            && self.is_released()
            // Raft drops the requests of a leader that has not committed an entry of its term.
            && (!self.is_leader() || self.node.raft.commit_to_current_term())
    }

    pub fn request_read_index(&mut self) {
        let sequence = self.allocate_sequence();
        self.reads.in_flight = Some((sequence, self.environment.get_boot_time()));
        self.node.read_index(encode(&ReadPurpose::Barrier {
            incarnation: self.incarnation,
            sequence,
        }));
    }

    /// Returns the index up to which every member has the log, if this replica leads.
    fn get_replicated_index(&self) -> Option<u64> {
        let match_indexes = self
            .node
            .raft
            .prs()
            .iter()
            .map(|(_, progress)| progress.matched);
        match_indexes.min().filter(|_| self.is_leader())
    }

    pub fn record_applied_index(&mut self, index: u64) {
        // A snapshot can overtake the apply thread.
        if index <= self.get_applied_index() {
            return;
        }
        let has_applied_change =
            (self.get_applied_index() + 1..=index).contains(&self.get_configuration().index);
        self.node.advance_apply_to(index);
        // A joint configuration tolerates only the failures that the old and the new voters both do.
        if has_applied_change {
            self.advance_membership();
        }
        // A leader keeps some applied entries, so that a slightly slower follower costs no read.
        let replicated_index = self.get_replicated_index().unwrap_or(index);
        let storage = self.node.mut_store();
        storage.evict_entries(index.min(replicated_index), 0);
        storage.evict_entries(index, self.config.max_unapplied_bytes);
    }

    /// A new leader acknowledges nothing until it has applied its log, so a replica that has
    /// received a backlog and not yet applied it must not be made leader.
    fn is_eligible(&self) -> bool {
        let log = &self.node.raft.raft_log;
        self.is_released()
            && !self.is_resigning
            && self.has_replayed_log()
            && log.committed <= log.applied + MAX_ELIGIBLE_APPLY_LAG
    }

    /// Addresses `body` to the incarnation of `receiver` that this replica currently knows.
    pub(crate) fn build_message(&self, receiver: StoreNodeId, body: Body) -> GroupMessage {
        GroupMessage {
            group: self.id,
            history: self.get_history().get_id(),
            sender_incarnation: self.incarnation,
            sender_start_time: self.environment.get_start_time(self.config.node_id),
            receiver_incarnation: self.peers.get(&receiver).map_or(0, |peer| peer.incarnation),
            is_sender_eligible: self.is_eligible(),
            body,
        }
    }

    pub(crate) fn send_body(&mut self, receiver: StoreNodeId, body: Body) {
        let message = self.build_message(receiver, body);
        self.effects.push_back(Effect::Send(receiver, message));
    }

    pub fn build_leader_report(&self) -> Option<LeaderReport> {
        Some(LeaderReport {
            replicated_index: self.get_replicated_index()?,
            group: self.id,
            history: self.get_history().clone(),
            term: self.node.raft.term,
            voters: self.get_configuration().voters.clone(),
        })
    }

    pub fn get_role(&self) -> ReplicaRole {
        let raft = &self.node.raft;
        match raft.state {
            _ if !self.is_released() => ReplicaRole::Quarantined,
            StateRole::Leader => ReplicaRole::Leader,
            StateRole::Candidate | StateRole::PreCandidate => ReplicaRole::Candidate,
            StateRole::Follower if raft.promotable() => ReplicaRole::Follower,
            StateRole::Follower => ReplicaRole::Learner,
        }
    }

    pub fn get_status(&self) -> ReplicaStatus {
        let raft = &self.node.raft;
        let voters = self.get_configuration().voters.clone();
        let [old_voters, _] = self.get_configuration().list_voter_sets();
        let mut lagging_peers = self.target.voters.clone();
        lagging_peers.retain(|node| {
            self.is_leader() && !(old_voters.contains(node) && self.is_caught_up(*node))
        });
        ReplicaStatus {
            group: self.id,
            role: self.get_role(),
            leader: self.get_leader(),
            term: raft.term,
            first_index: raft.raft_log.first_index(),
            last_index: raft.raft_log.last_index(),
            commit_index: raft.raft_log.committed,
            applied_index: raft.raft_log.applied,
            voters,
            is_joint: self.get_configuration().is_joint(),
            missing_peers: self.list_missing_peers(),
            lagging_peers,
        }
    }
}

fn is_vote_request(message: &Message) -> bool {
    matches!(
        message.msg_type,
        MessageType::MsgRequestVote | MessageType::MsgRequestPreVote
    )
}
