//! The Raft state of one replica, and the events that change it.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Instant;

use crossbeam_channel::Sender;
use pagestage_proto::admin::{GroupId, ReplicaRole, ReplicaStatus};
use pagestage_proto::{StoreError, StoreNodeId, encode};
use raft::eraftpb::{Entry, Message, MessageType};
use raft::{INVALID_ID, ProgressState, RawNode, StateRole};

use super::catch_up::WriteThrottle;
use super::election::Suspicion;
use super::history_change::HistoryProgress;
use super::log_store::Removal;
use super::membership::{PreferredProgress, Takeover, Target};
use super::message::{Body, GroupMessage, LeaderReport, PeerMessage};
use super::quarantine::{GroupEvidence, PeerState, Quarantine};
use super::ready::{PendingWrite, ReadPurpose};
use super::storage::{Configuration, ReplicaStorage};
use super::witness::Shutdown;
use super::{Context, ELECTION_TICKS, Group, HEARTBEAT_TICKS, to_node_id, to_raft_id};
use crate::NodeError;
use crate::database::CommandResult;
use crate::disk::measure_free_bytes;

/// Unacknowledged appends per follower. Further entries wait and then share a message.
pub(super) const MAX_INFLIGHT_MESSAGES: usize = 32;
pub(super) const MAX_MESSAGE_BYTES: usize = 1 << 20;

/// Committed entries that a replica may have left to apply when it is promoted or made leader.
const MAX_ELIGIBLE_APPLY_LAG: u64 = 128;

/// Ticks after which a follower forgets a proposal that it forwarded without result.
const FORWARDED_PROPOSAL_TICKS: u64 = 4 * ELECTION_TICKS as u64;

/// Receives the result of a proposal. A retryable error means that the outcome is unknown.
pub(super) type Callback = Box<dyn FnOnce(CommandResult) + Send>;

/// Committed entries, each with the callback of its local proposer.
pub(super) type ApplyBatch = Vec<(Entry, Option<Callback>)>;

/// Progress of read index requests. A confirmed request serves all readers that arrived before it.
#[derive(Default)]
pub(super) struct ReadProgress {
    /// The unconfirmed request and when it was issued.
    pub(super) in_flight: Option<(u64, Instant)>,
    pub(super) confirmed_sequence: u64,
    pub(super) confirmed_index: u64,
}

/// Everything behind a group's mutex. No method blocks.
pub(super) struct Replica {
    pub(super) id: GroupId,
    pub(super) context: Arc<Context>,
    pub(super) group: Weak<Group>,
    pub(super) node: RawNode<ReplicaStorage>,
    pub(super) incarnation: u64,
    pub(super) quarantine: Quarantine,
    pub(super) evidence: GroupEvidence,
    pub(super) history_progress: HistoryProgress,
    pub(super) peers: HashMap<StoreNodeId, PeerState>,
    pub(super) target: Target,
    pub(super) throttle: Arc<WriteThrottle>,
    pub(super) start_time: Instant,
    pub(super) tick_count: u64,
    /// Numbers this incarnation's proposals and read index requests.
    pub(super) last_sequence: u64,
    /// Callback and submission tick of each uncommitted proposal, by sequence number.
    pub(super) proposals: HashMap<u64, (Callback, u64)>,
    pub(super) reads: ReadProgress,
    pub(super) pending_writes: VecDeque<PendingWrite>,
    pub(super) durable_term: u64,
    /// The stored commit index at the start of this incarnation.
    recovered_commit_index: u64,
    pub(super) announced_commit_index: u64,
    /// `None` once the replica is closed.
    pub(super) apply_queue: Option<Sender<ApplyBatch>>,
    /// The last term whose leader this incarnation has seen, or zero.
    pub(super) last_leader_term: u64,
    pub(super) suspicion: Option<Suspicion>,
    pub(super) next_transfer_tick: u64,
    pub(super) preferred_progress: PreferredProgress,
    pub(super) takeover: Takeover,
    /// The node is shutting down.
    pub(super) is_resigning: bool,
    pub(super) shutdown: Shutdown,
}

impl Replica {
    pub(super) fn new(
        id: GroupId,
        context: Arc<Context>,
        storage: ReplicaStorage,
        applied_index: u64,
        quarantine: Quarantine,
        apply_queue: Sender<ApplyBatch>,
    ) -> Result<Self, NodeError> {
        let config = raft::Config {
            id: to_raft_id(context.node_id),
            applied: applied_index,
            heartbeat_tick: HEARTBEAT_TICKS,
            election_tick: ELECTION_TICKS,
            max_election_tick: ELECTION_TICKS * 3 / 2,
            max_size_per_msg: MAX_MESSAGE_BYTES as u64,
            max_inflight_msgs: MAX_INFLIGHT_MESSAGES,
            check_quorum: true,
            pre_vote: true,
            // See `announce_commit_index`.
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        Ok(Self {
            id,
            throttle: WriteThrottle::new(context.config.max_unapplied_log.as_u64()).into(),
            context,
            group: Weak::new(),
            durable_term: storage.state.term,
            recovered_commit_index: storage.state.commit_index,
            node: RawNode::new(
                &config,
                storage,
                &slog::Logger::root(slog::Discard, slog::o!()),
            )?,
            incarnation: rand::random::<u64>().max(1),
            quarantine,
            evidence: GroupEvidence::default(),
            history_progress: HistoryProgress::default(),
            peers: HashMap::new(),
            target: Target::default(),
            start_time: Instant::now(),
            tick_count: 0,
            last_sequence: 0,
            proposals: HashMap::new(),
            reads: ReadProgress::default(),
            pending_writes: VecDeque::new(),
            apply_queue: Some(apply_queue),
            announced_commit_index: 0,
            last_leader_term: 0,
            suspicion: None,
            next_transfer_tick: 0,
            preferred_progress: PreferredProgress::default(),
            takeover: Takeover::default(),
            is_resigning: false,
            shutdown: Shutdown::default(),
        })
    }

    pub(super) fn is_closed(&self) -> bool {
        self.apply_queue.is_none() || self.context.lifecycle.is_stopping()
    }

    pub(super) fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    pub(super) fn get_leader(&self) -> Option<StoreNodeId> {
        to_node_id(self.node.raft.leader_id)
    }

    pub(super) fn get_applied_index(&self) -> u64 {
        self.node.raft.raft_log.applied
    }

    pub(super) fn get_configuration(&self) -> &Configuration {
        &self.node.store().state.configuration
    }

    pub(super) fn count_unapplied_bytes(&self) -> u64 {
        self.node
            .store()
            .count_bytes_after(self.get_applied_index())
    }

    pub(super) fn allocate_sequence(&mut self) -> u64 {
        self.last_sequence += 1;
        self.last_sequence
    }

    /// Returns the refusal that points a client to the current or the next leader.
    pub(super) fn build_redirect(&self) -> StoreError {
        let leader = self
            .node
            .raft
            .lead_transferee
            .map_or(self.get_leader(), to_node_id);
        StoreError::NotLeader {
            leader: leader.filter(|leader| *leader != self.context.node_id),
        }
    }

    pub(super) fn can_campaign(&self) -> bool {
        self.is_released()
            && self.node.raft.promotable()
            && self.has_applied_snapshot()
            && self.is_machine_in_log()
    }

    /// A replica whose replay waits for space serves nothing as the leader, so it must resign. It
    /// still campaigns, because quarantined peers can need the end of its log.
    pub(super) fn has_replayed_log(&self) -> bool {
        self.get_applied_index() >= self.recovered_commit_index
    }

    /// `raft` reads the entries after the applied index when it campaigns, and they do not exist
    /// while the write that records a snapshot is pending.
    pub(super) fn has_applied_snapshot(&self) -> bool {
        self.get_applied_index() >= self.node.store().state.compacted.index
    }

    pub(super) fn tick(&mut self) {
        self.tick_count += 1;
        self.observe_preferred_leader();
        if self.is_leader() {
            self.history_progress.last_participation_tick = Some(self.tick_count);
        }
        if self.can_campaign() || (self.is_leader() && self.is_released_learner()) {
            if self.is_leader() || !pagestage_fault::is_triggered("store.election.skip_tick") {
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
        }
        if !self.is_leader() {
            self.fail_proposals(self.tick_count.saturating_sub(FORWARDED_PROPOSAL_TICKS));
        }
    }

    /// Probes the peers, which ends a quarantine or reveals a removal. The preferred leader of a
    /// starting group, the source of a fork and a voter that suspects its leader also campaign without
    /// waiting for a timeout; pre-vote makes that harmless.
    pub(super) fn search_for_leader(&mut self) {
        self.send_probes();
        self.evaluate_summaries();
        self.advance_override();
        let is_preferred = self.target.voters.first() == Some(&self.context.node_id)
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

    pub(super) fn handle_message(&mut self, sender: StoreNodeId, message: GroupMessage) {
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
                    true => self.handle_foreign_summary(&summary.history),
                    false => {
                        self.record_removal_position(removal_position);
                        self.compare_configurations(sender, &summary.log);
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
        let is_accepted = self.quarantine.accepts_message(&message)
            && match message.msg_type {
                MessageType::MsgTimeoutNow => self.can_campaign(),
                MessageType::MsgTransferLeader => self.accept_takeover(sender),
                MessageType::MsgRequestPreVote => {
                    self.adopt_candidate_term(&message) && !self.has_precedence(sender, &message)
                }
                // Raft would also count a delayed pre-vote for the current term.
                MessageType::MsgRequestPreVoteResponse => {
                    message.reject || message.term > self.node.raft.term
                }
                MessageType::MsgAppend => !self.is_overloaded() && !self.is_saving_space(),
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

    /// Returns whether a follower must drop appends, so that its log does not take all the space that
    /// an early reclamation has freed. It would lack the space for the checkpoint that frees the log.
    fn is_saving_space(&self) -> bool {
        let directory = &self.context.directory;
        self.id != GroupId::Metadata
            && directory.get_shared_space().has_recent_early_reclamation()
            && measure_free_bytes(&directory.data_volume.path).is_ok_and(|free_bytes| {
                // An entry can still take space in the log and in an image file.
                free_bytes.saturating_sub(2 * self.count_unapplied_bytes())
                    < self.context.config.disk_reserve.as_u64()
            })
    }

    /// Returns whether a follower must drop appends to bound its memory. A backlog that only waits
    /// for its commit does not count, because a new leader needs one more entry to commit it. Nor do
    /// the entries of an incomplete replay: a new leader needs that entry before it serves reads.
    fn is_overloaded(&self) -> bool {
        let log = &self.node.raft.raft_log;
        let index = log.applied.max(self.recovered_commit_index);
        self.node.store().count_bytes_after(index) / 2
            > self.context.config.max_unapplied_log.as_u64()
            && (log.applied < log.committed || log.persisted < log.last_index())
    }

    /// Appends `data` to the log; a follower forwards it to the leader.
    pub(super) fn propose_entry(
        &mut self,
        data: Vec<u8>,
        callback: Callback,
    ) -> Result<(), StoreError> {
        let sequence = self.allocate_sequence();
        self.node
            .propose(encode(&(self.incarnation, sequence)), data)
            .map_err(|_| self.build_redirect())?;
        self.proposals.insert(sequence, (callback, self.tick_count));
        Ok(())
    }

    /// Reports an unknown outcome for the proposals from before `end_tick`.
    pub(super) fn fail_proposals(&mut self, end_tick: u64) {
        let redirect = self.build_redirect();
        for (_, (callback, _)) in self.proposals.extract_if(|_, (_, tick)| *tick < end_tick) {
            callback(Err(redirect.clone()));
        }
    }

    /// Raft drops the read index requests of a leader that has not committed an entry of its term.
    pub(super) fn can_request_read_index(&self) -> bool {
        self.is_released() && (!self.is_leader() || self.node.raft.commit_to_current_term())
    }

    pub(super) fn request_read_index(&mut self) {
        let sequence = self.allocate_sequence();
        self.reads.in_flight = Some((sequence, Instant::now()));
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

    pub(super) fn record_applied_index(&mut self, index: u64) {
        // A snapshot can overtake the apply thread.
        if index <= self.get_applied_index() {
            return;
        }
        let has_applied_change =
            (self.get_applied_index() + 1..=index).contains(&self.get_configuration().index);
        self.node.advance_apply_to(index);
        // A move has four voters between two of its changes, which tolerate no second failure.
        if has_applied_change {
            self.advance_membership();
        }
        // A leader keeps some applied entries, so that a slightly slower follower costs no read.
        let replicated_index = self.get_replicated_index().unwrap_or(index);
        let storage = self.node.mut_store();
        storage.evict_entries(index.min(replicated_index), 0);
        storage.evict_entries(index, self.context.config.max_unapplied_log.as_u64());
    }

    /// Removes the entries up to `durable_index`, but keeps those after `replicated_index` while
    /// the log is within `max_retained_bytes`.
    pub(super) fn compact_log(
        &mut self,
        durable_index: u64,
        replicated_index: u64,
        max_retained_bytes: u64,
    ) {
        let mut index = durable_index.min(self.get_applied_index());
        if self.node.store().get_retained_bytes() < max_retained_bytes {
            index = index.min(replicated_index);
        }
        if index > self.node.store().state.compacted.index {
            self.node.mut_store().compact_log(index);
            self.submit_write(Some(Removal::Before(index + 1)), Vec::new());
        }
    }

    pub(super) fn has_active_lagging_follower(&self, index: u64) -> bool {
        self.is_leader()
            && self.node.raft.prs().iter().any(|(raft_id, progress)| {
                // A snapshot transfer has its own timeout, and can delay its receiver's heartbeats.
                progress.matched < index
                    && (progress.state == ProgressState::Snapshot
                        || to_node_id(*raft_id).is_some_and(|node| self.is_responsive(node)))
            })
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
    pub(super) fn build_message(&self, receiver: StoreNodeId, body: Body) -> GroupMessage {
        GroupMessage {
            group: self.id,
            history: self.get_history().get_id(),
            sender_incarnation: self.incarnation,
            receiver_incarnation: self.peers.get(&receiver).map_or(0, |peer| peer.incarnation),
            is_sender_eligible: self.is_eligible(),
            body,
        }
    }

    pub(super) fn send_body(&self, receiver: StoreNodeId, body: Body) {
        self.context.network.send_message(
            receiver,
            PeerMessage::Group(self.build_message(receiver, body)),
        );
    }

    pub(super) fn build_leader_report(&self) -> Option<LeaderReport> {
        Some(LeaderReport {
            replicated_index: self.get_replicated_index()?,
            group: self.id,
            history: self.get_history().clone(),
            term: self.node.raft.term,
            voters: self.get_configuration().voters.clone(),
        })
    }

    pub(super) fn get_status(&self) -> ReplicaStatus {
        let raft = &self.node.raft;
        let role = match raft.state {
            _ if !self.is_released() => ReplicaRole::Quarantined,
            StateRole::Leader => ReplicaRole::Leader,
            StateRole::Candidate | StateRole::PreCandidate => ReplicaRole::Candidate,
            StateRole::Follower if raft.promotable() => ReplicaRole::Follower,
            StateRole::Follower => ReplicaRole::Learner,
        };
        let voters = self.get_configuration().voters.clone();
        let mut lagging_peers = self.target.voters.clone();
        lagging_peers.retain(|node| {
            self.is_leader() && !(voters.contains(node) && self.is_caught_up(*node))
        });
        ReplicaStatus {
            group: self.id,
            role,
            leader: self.get_leader(),
            term: raft.term,
            first_index: raft.raft_log.first_index(),
            last_index: raft.raft_log.last_index(),
            commit_index: raft.raft_log.committed,
            applied_index: raft.raft_log.applied,
            voters,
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
