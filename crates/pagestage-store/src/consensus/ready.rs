//! Carries out what Raft asks for after an event: writes, messages, applies and reads.

use std::ops::Range;

use pagestage_proto::{StoreNodeId, decode};
use protobuf::Message as _;
use raft::eraftpb::{ConfChange, Entry, EntryType, Message, MessageType};
use raft::{GetEntriesContext, INVALID_ID, ProgressState, ReadState, Ready};
use serde::{Deserialize, Serialize};

use super::log_store::{LogWrite, Removal, StoredReplica};
use super::message::{GroupMessage, PeerMessage};
use super::replica::{Callback, MAX_MESSAGE_BYTES, Replica};
use super::snapshot::start_snapshot_transfer;
use super::storage::{Configuration, DurableState, LogPosition};
use super::{Group, to_node_id};

/// Messages that can wait for one write. More accumulate only while the disk is stalled.
const MAX_DEFERRED_MESSAGES: usize = 1024;

/// The context of a read index request. Raft needs each to be unique in the group.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum ReadPurpose {
    Barrier {
        incarnation: u64,
        sequence: u64,
    },
    Admission {
        peer: StoreNodeId,
        incarnation: u64,
        probe_tick: u64,
        sequence: u64,
    },
}

/// A write that the log store has not yet synced, and what waits for it.
#[derive(Default)]
pub(super) struct PendingWrite {
    /// The last `Ready` that is complete with this write.
    ready_number: u64,
    term: u64,
    /// The state machine has applied at least this index, by a snapshot if not by entries.
    compacted_index: u64,
    pub(super) messages: Vec<(StoreNodeId, GroupMessage)>,
}

impl Replica {
    /// Must follow every event, so that messages are addressed to the incarnations for which Raft
    /// produced them.
    pub(super) fn process_ready(&mut self) {
        self.release_if_caught_up();
        self.announce_commit_index();
        while self.node.has_ready() {
            let mut ready = self.node.ready();
            let ready_number = ready.number();
            let committed_entries = ready.take_committed_entries();
            let has_leader_changed = ready.ss().is_some();
            self.persist_ready(&mut ready);
            self.dispatch_messages(ready.take_messages(), false);
            self.dispatch_messages(ready.take_persisted_messages(), true);
            ready
                .take_read_states()
                .into_iter()
                .for_each(|state| self.complete_read(&state));
            self.node.advance_append_async(ready);
            match self.pending_writes.back_mut() {
                Some(write) => write.ready_number = ready_number,
                None => self.node.on_persist_ready(ready_number),
            }
            self.queue_committed_entries(committed_entries);
            if has_leader_changed {
                self.handle_leader_change();
            }
        }
        for (indexes, context) in
            std::mem::take(&mut self.node.mut_store().fetches.get_mut().requests)
        {
            let group = self.group.clone();
            self.context.log.submit_read(move || {
                if let Some(group) = group.upgrade() {
                    group.fetch_entries(indexes, context);
                }
            });
        }
    }

    /// Broadcasts the commit index once the whole log is committed. Until then it travels with the
    /// appends and heartbeats, which halves the messages of a busy group.
    fn announce_commit_index(&mut self) {
        let log = &self.node.raft.raft_log;
        if self.is_leader()
            && log.committed > self.announced_commit_index
            && log.committed == log.last_index()
        {
            self.announced_commit_index = log.committed;
            self.node.raft.bcast_append();
        }
    }

    fn handle_leader_change(&mut self) {
        self.fail_proposals(u64::MAX);
        self.reads.in_flight = None;
        if self.get_leader().is_some() {
            self.history_progress.is_overridden = false;
            self.history_progress.invitations.clear();
        }
        // A failed pre-vote ends with the same leader in the same term.
        if let Some(leader) = self.get_leader()
            && self.last_leader_term < self.node.raft.term
        {
            tracing::info!(group = %self.id, %leader, term = self.node.raft.term, "the group has a leader");
            self.context.metrics.leader_changes.inc();
            self.last_leader_term = self.node.raft.term;
        }
    }

    fn persist_ready(&mut self, ready: &mut Ready) {
        if !ready.must_sync() {
            return;
        }
        let storage = self.node.mut_store();
        let removal = (!ready.snapshot().is_empty()).then(|| {
            // The state machine installed the snapshot before Raft saw its message.
            let metadata = ready.snapshot().get_metadata();
            let configuration =
                Configuration::from_conf_state(metadata.index, metadata.get_conf_state());
            storage.reset_log(
                LogPosition {
                    term: metadata.term,
                    index: metadata.index,
                },
                configuration,
            );
            Removal::All
        });
        storage.append_entries(ready.entries());
        self.submit_write(removal, ready.take_entries());
    }

    /// Copies the current Raft state to the storage.
    pub(super) fn update_durable_state(&mut self) -> &DurableState {
        let hard_state = self.node.raft.hard_state();
        let applied_index = self.get_applied_index();
        let state = &mut self.node.mut_store().state;
        state.applied_index = applied_index;
        (state.term, state.vote, state.commit_index) =
            (hard_state.term, hard_state.vote, hard_state.commit);
        state
    }

    /// Queues a write of `entries` and of the current Raft state.
    pub(super) fn submit_write(&mut self, removal: Option<Removal>, entries: Vec<Entry>) {
        let state = self.update_durable_state().clone();
        self.pending_writes.push_back(PendingWrite {
            term: state.term,
            compacted_index: state.compacted.index,
            ..PendingWrite::default()
        });
        let group = self.group.clone();
        self.context.log.submit_write(LogWrite {
            group: self.id,
            removal,
            entries,
            state: StoredReplica::Live(state),
            on_durable: Box::new(move || {
                if let Some(group) = group.upgrade() {
                    group.update_replica(Self::complete_write);
                }
            }),
        });
    }

    fn complete_write(&mut self) {
        let write = self
            .pending_writes
            .pop_front()
            .expect("each submitted write completes once");
        self.durable_term = write.term;
        self.node.on_persist_ready(write.ready_number);
        self.record_applied_index(write.compacted_index);
        for (receiver, message) in write.messages {
            self.context
                .network
                .send_message(receiver, PeerMessage::Group(message));
        }
    }

    fn dispatch_messages(&mut self, messages: Vec<Message>, awaits_sync: bool) {
        // A sole voter leads before its term is durable, and a crash would let it reuse the term.
        let awaits_sync = awaits_sync || self.durable_term < self.node.raft.term;
        for message in messages {
            let Some(receiver) = to_node_id(message.to) else {
                continue;
            };
            match message.msg_type {
                MessageType::MsgSnapshot => start_snapshot_transfer(self, receiver),
                MessageType::MsgAppend if !self.admit_append(receiver, &message) => {}
                // These claim nothing about the log, so a slow disk causes no election and delays
                // no linearizable read.
                MessageType::MsgHeartbeatResponse
                | MessageType::MsgReadIndex
                | MessageType::MsgPropose => {
                    self.send_body(receiver, message.into());
                }
                _ => {
                    let message = self.build_message(receiver, message.into());
                    match self.pending_writes.back_mut().filter(|_| awaits_sync) {
                        Some(write) if write.messages.len() >= MAX_DEFERRED_MESSAGES => {}
                        Some(write) => write.messages.push((receiver, message)),
                        None => self
                            .context
                            .network
                            .send_message(receiver, PeerMessage::Group(message)),
                    }
                }
            }
        }
    }

    /// Returns false for an append that `receiver` was already sent in this tick. Until Raft knows
    /// a follower's match index, it repeats an append of up to [`MAX_MESSAGE_BYTES`] for each
    /// heartbeat response, and a resumed node answers all its queued heartbeats at once.
    fn admit_append(&mut self, receiver: StoreNodeId, append: &Message) -> bool {
        let progress = self.node.raft.prs().get(append.to);
        let is_probing = progress.is_some_and(|progress| progress.state == ProgressState::Probe);
        let key = (append.index, self.tick_count);
        match self.peers.get_mut(&receiver) {
            Some(peer) if is_probing => peer.last_probing_append.replace(key) != Some(key),
            _ => true,
        }
    }

    fn complete_read(&mut self, state: &ReadState) {
        match decode(&state.request_ctx) {
            Ok(ReadPurpose::Barrier {
                incarnation,
                sequence,
            }) if incarnation == self.incarnation && sequence > self.reads.confirmed_sequence => {
                self.reads
                    .in_flight
                    .take_if(|(pending_sequence, _)| *pending_sequence <= sequence);
                (self.reads.confirmed_sequence, self.reads.confirmed_index) =
                    (sequence, state.index);
            }
            Ok(ReadPurpose::Admission {
                peer,
                incarnation,
                probe_tick,
                ..
            }) if self
                .peers
                .get(&peer)
                .is_some_and(|peer| peer.incarnation == incarnation) =>
            {
                self.send_admission(peer, probe_tick);
            }
            _ => {}
        }
    }

    fn take_callback(&mut self, entry: &Entry) -> Option<Callback> {
        let (incarnation, sequence): (u64, u64) = decode(&entry.context).ok()?;
        let (callback, _) =
            (incarnation == self.incarnation).then(|| self.proposals.remove(&sequence))??;
        Some(callback)
    }

    fn queue_committed_entries(&mut self, entries: Vec<Entry>) {
        let mut batch = Vec::with_capacity(entries.len());
        for entry in entries {
            if entry.entry_type == EntryType::EntryConfChange
                && let Err(error) = self.apply_configuration_change(&entry)
            {
                return self
                    .context
                    .lifecycle
                    .report_failure(format!("entry {} of {}: {error}", entry.index, self.id));
            }
            let callback = self.take_callback(&entry);
            batch.push((entry, callback));
        }
        if let Some(queue) = self.apply_queue.as_ref().filter(|_| !batch.is_empty()) {
            // The apply thread exits first only when the node is stopping.
            let _ = queue.send(batch);
        }
    }

    pub(super) fn apply_configuration_change(&mut self, entry: &Entry) -> raft::Result<()> {
        if entry.index > self.get_configuration().index {
            let state = self
                .node
                .apply_conf_change(&ConfChange::parse_from_bytes(&entry.data)?)?;
            let configuration = Configuration::from_conf_state(entry.index, &state);
            tracing::info!(group = %self.id, ?configuration, "the group's members changed");
            if configuration.voters.len() < self.get_configuration().voters.len() {
                self.record_removal_position(self.get_last_position());
                // No replica with this entry votes for the removed voter. A leader that refuses it
                // is transferring, and its successor appends one.
                if self.is_leader() && self.node.raft.promotable() {
                    let _ = self.node.propose(Vec::new(), Vec::new());
                }
            }
            self.node.mut_store().state.configuration = configuration;
            // A leader can commit its own removal if its predecessor proposed it. Raft would keep it
            // as the leader, and panic at the next commit.
            if self.is_leader() && !self.node.raft.promotable() {
                let raft = &mut self.node.raft;
                raft.become_follower(raft.term, INVALID_ID);
            }
            self.submit_write(None, Vec::new());
        }
        Ok(())
    }
}

impl Group {
    /// Reads entries for a lagging follower, outside the group's mutex.
    fn fetch_entries(&self, indexes: Range<u64>, context: GetEntriesContext) {
        let result = self
            .context
            .log
            .read_entries(self.id, indexes.clone(), MAX_MESSAGE_BYTES);
        let durable_index = self.machine.get_durable_index();
        self.update_replica(|replica| {
            let fetches = replica.node.mut_store().fetches.get_mut();
            fetches.pending_indexes.retain(|index| *index != indexes.start);
            match result {
                Ok(entries) => {
                    fetches.result = entries;
                    replica.node.on_entries_fetched(context);
                    replica.node.mut_store().fetches.get_mut().result.clear();
                }
                Err(error) if error.is_corrupt() => {
                    tracing::warn!(group = %self.id, %error, "the log is corrupt; the follower will receive a snapshot");
                    replica.compact_log(durable_index, 0, 0);
                }
                // Raft asks again after the next heartbeat, unless the entries were compacted.
                Err(error) => tracing::debug!(group = %self.id, %error, "cannot read entries"),
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use pagestage_proto::DatabaseId;
    use pagestage_proto::admin::GroupId;
    use raft::eraftpb::ConfChangeType;

    use super::*;
    use crate::consensus::message::{Body, LogSummary, ReplicaSummary};
    use crate::consensus::quarantine::{PeerState, Quarantine};
    use crate::consensus::storage::ReplicaStorage;
    use crate::consensus::{Context, Target, to_raft_id};
    use crate::lifecycle::Lifecycle;
    use crate::testing::{TestCluster, wait_until};

    /// Returns a replica on the stopped node 0. Without a `Group`, its writes remain pending.
    fn create_replica(
        cluster: &mut TestCluster,
        lifecycle: &Arc<Lifecycle>,
        peers: &[StoreNodeId],
    ) -> Replica {
        cluster.stop_node(0);
        let context = Context::open(cluster.get_config_mut(0), lifecycle.clone()).unwrap();
        let mut storage = ReplicaStorage::default();
        storage.state.configuration.voters = [&[context.node_id], peers].concat();
        let (apply_queue, _batches) = crossbeam_channel::unbounded();
        Replica::new(
            GroupId::Database(DatabaseId(0)),
            context,
            storage,
            0,
            Quarantine::Released,
            apply_queue,
        )
        .unwrap()
    }

    fn complete_writes(replica: &mut Replica) {
        replica.process_ready();
        while !replica.pending_writes.is_empty() {
            replica.complete_write();
            replica.process_ready();
        }
    }

    #[test]
    fn a_leader_steps_down_after_it_commits_its_own_removal() {
        const PEERS: [StoreNodeId; 2] = [StoreNodeId(1), StoreNodeId(2)];
        let (mut cluster, lifecycle) = (TestCluster::start(1), Lifecycle::new());
        let mut replica = create_replica(&mut cluster, &lifecycle, &PEERS);

        // The previous leader replicated the removal, and failed before it committed it.
        let removal = ConfChange {
            change_type: ConfChangeType::RemoveNode,
            node_id: replica.node.raft.id,
            ..ConfChange::default()
        };
        let entry = Entry {
            entry_type: EntryType::EntryConfChange,
            term: 1,
            index: 1,
            data: removal.write_to_bytes().unwrap().into(),
            ..Entry::default()
        };
        let append = Message {
            msg_type: MessageType::MsgAppend,
            from: to_raft_id(PEERS[0]),
            term: 1,
            entries: vec![entry].into(),
            ..Message::default()
        };
        replica.node.step(append).unwrap();
        complete_writes(&mut replica);
        replica.node.raft.become_candidate();
        replica.node.raft.become_leader();
        let (sender, outcomes) = crossbeam_channel::unbounded();
        let callback: Callback = Box::new(move |outcome| sender.send(outcome.is_ok()).unwrap());
        replica.propose_entry(vec![0], callback).unwrap();
        complete_writes(&mut replica);

        // Index 2 is the first entry of the new term, and index 3 is the proposal.
        for index in [2, 3] {
            for peer in PEERS {
                let response = Message {
                    msg_type: MessageType::MsgAppendResponse,
                    from: to_raft_id(peer),
                    term: replica.node.raft.term,
                    index,
                    ..Message::default()
                };
                replica.node.step(response).unwrap();
                complete_writes(&mut replica);
            }
        }
        lifecycle.join_threads();
        assert_eq!(replica.get_configuration().voters, PEERS);
        assert!(!replica.is_leader());
        assert_eq!(outcomes.try_recv(), Ok(false));
    }

    fn step_response(
        replica: &mut Replica,
        sender: StoreNodeId,
        msg_type: MessageType,
        index: u64,
    ) {
        let response = Message {
            msg_type,
            from: to_raft_id(sender),
            term: replica.node.raft.term,
            index,
            ..Message::default()
        };
        deliver_body(replica, sender, response.into());
    }

    fn deliver_body(replica: &mut Replica, sender: StoreNodeId, body: Body) {
        let message = GroupMessage {
            group: replica.id,
            history: replica.get_history().get_id(),
            sender_incarnation: 1,
            receiver_incarnation: replica.incarnation,
            is_sender_eligible: true,
            body,
        };
        replica.handle_message(sender, message);
        complete_writes(replica);
    }

    #[test]
    fn each_change_of_a_move_follows_the_apply_of_the_previous_one() {
        let nodes = [0, 1, 2, 3].map(StoreNodeId);
        let (mut cluster, lifecycle) = (TestCluster::start(1), Lifecycle::new());
        let mut replica = create_replica(&mut cluster, &lifecycle, &nodes[1..3]);
        replica.node.raft.become_candidate();
        replica.node.raft.become_leader();
        let target = Target {
            voters: vec![nodes[0], nodes[1], nodes[3]],
            ..Target::default()
        };
        for round in 0..10 {
            complete_writes(&mut replica);
            let last_index = replica.get_last_position().index;
            for node in [nodes[1], nodes[3], nodes[3]] {
                step_response(
                    &mut replica,
                    node,
                    MessageType::MsgAppendResponse,
                    last_index,
                );
            }
            replica.record_applied_index(replica.node.raft.raft_log.committed);
            if round == 0 {
                replica.set_target(target.clone());
            }
        }
        lifecycle.join_threads();
        let configuration = replica.get_configuration();
        assert_eq!(configuration.voters, target.voters);
        // The removed voter lacks the last entry.
        assert_eq!(replica.get_last_position().index, configuration.index + 1);
    }

    #[test]
    fn a_leader_that_must_leave_hands_over_to_a_voter_that_leaves_later() {
        let nodes = [0, 1, 2, 3, 4, 5, 6].map(StoreNodeId);
        let (mut cluster, lifecycle) = (TestCluster::start(1), Lifecycle::new());
        let mut replica = create_replica(&mut cluster, &lifecycle, &nodes[1..4]);
        replica.node.raft.become_candidate();
        replica.node.raft.become_leader();
        let target = Target {
            voters: nodes[4..].into(),
            ..Target::default()
        };
        for _ in 0..10 {
            complete_writes(&mut replica);
            let last_index = replica.get_last_position().index;
            for node in &nodes[1..4] {
                step_response(
                    &mut replica,
                    *node,
                    MessageType::MsgAppendResponse,
                    last_index,
                );
            }
            replica.record_applied_index(replica.node.raft.raft_log.committed);
            replica.set_target(target.clone());
        }
        lifecycle.join_threads();
        assert_eq!(
            replica.node.raft.lead_transferee,
            Some(to_raft_id(nodes[1]))
        );
    }

    #[test]
    fn a_restarted_replica_skips_a_term_while_a_peer_can_elect_a_removed_voter() {
        const PEERS: [StoreNodeId; 2] = [StoreNodeId(1), StoreNodeId(2)];
        let to_position = |index| LogPosition { term: 2, index };
        for (lagging_index, expected_term) in [(10, 3), (11, 2)] {
            let (mut cluster, lifecycle) = (TestCluster::start(1), Lifecycle::new());
            let mut replica = create_replica(&mut cluster, &lifecycle, &PEERS);
            replica.quarantine = Quarantine::Isolated;
            replica.target.is_current = true;
            for (peer, index) in PEERS.into_iter().zip([12, lagging_index]) {
                let body = Body::Summary {
                    summary: Box::new(ReplicaSummary {
                        log: LogSummary {
                            term: 2,
                            last_position: to_position(index),
                            ..LogSummary::default()
                        },
                        ..ReplicaSummary::default()
                    }),
                    is_established: true,
                    removal_position: to_position(10),
                    has_saved_start_time: true,
                };
                deliver_body(&mut replica, peer, body);
            }
            lifecycle.join_threads();
            assert_eq!(replica.node.raft.term, expected_term);
        }
    }

    #[test]
    fn an_override_refuses_a_partly_rebuilt_log() {
        const PEERS: [StoreNodeId; 2] = [StoreNodeId(1), StoreNodeId(2)];
        const TERM: u64 = 2;
        const REQUIRED_INDEX: u64 = 5;
        for last_index in [REQUIRED_INDEX - 1, REQUIRED_INDEX] {
            let (mut cluster, lifecycle) = (TestCluster::start(1), Lifecycle::new());
            let mut replica = create_replica(&mut cluster, &lifecycle, &PEERS);
            replica.quarantine = Quarantine::Isolated;
            let position = LogPosition {
                term: TERM,
                index: REQUIRED_INDEX,
            };
            replica.handle_admission(TERM, position);
            let entries = (1..=last_index).map(|index| Entry {
                term: TERM,
                index,
                ..Entry::default()
            });
            let append = Message {
                msg_type: MessageType::MsgAppend,
                from: to_raft_id(PEERS[0]),
                term: TERM,
                entries: entries.collect(),
                ..Message::default()
            };
            deliver_body(&mut replica, PEERS[0], append.into());
            assert_eq!(replica.get_last_position().index, last_index);
            let log = &replica.context.log;
            wait_until(|| match log.get_indexes(replica.id) {
                Some(indexes) if *indexes.end() == last_index => Ok(()),
                indexes => Err(indexes),
            });
            let Some(StoredReplica::Live(state)) = log.read_state(replica.id).unwrap() else {
                panic!("the log has no state of the replica");
            };

            // A restart has only the stored state, and both peers are silent.
            replica.node.mut_store().state = state;
            replica.node.raft.become_follower(TERM, raft::INVALID_ID);
            replica.quarantine = Quarantine::Isolated;
            let is_overridden = replica.override_quarantine();
            lifecycle.join_threads();
            assert_eq!(is_overridden, last_index == REQUIRED_INDEX, "{last_index}");
        }
    }

    #[test]
    fn a_campaign_starts_only_after_a_majority_has_the_preceding_term() {
        const PEERS: [StoreNodeId; 2] = [StoreNodeId(1), StoreNodeId(2)];
        let (mut cluster, lifecycle) = (TestCluster::start(1), Lifecycle::new());
        let mut replica = create_replica(&mut cluster, &lifecycle, &PEERS);
        let request = Message {
            msg_type: MessageType::MsgRequestPreVote,
            from: to_raft_id(PEERS[0]),
            term: 6,
            ..Message::default()
        };
        deliver_body(&mut replica, PEERS[0], request.into());
        let voter_term = replica.node.raft.term;

        // This grant is for the current term, so its sender may still be in the one before.
        replica.node.campaign().unwrap();
        step_response(
            &mut replica,
            PEERS[1],
            MessageType::MsgRequestPreVoteResponse,
            0,
        );
        lifecycle.join_threads();
        assert_eq!((voter_term, replica.node.raft.term), (5, 5));
    }

    #[test]
    fn a_burst_of_heartbeat_responses_causes_one_probing_append_per_tick() {
        const FOLLOWER: StoreNodeId = StoreNodeId(1);
        let (mut cluster, lifecycle) = (TestCluster::start(1), Lifecycle::new());
        let mut replica = create_replica(&mut cluster, &lifecycle, &[FOLLOWER]);
        replica.peers.insert(FOLLOWER, PeerState::default());
        replica.node.raft.become_candidate();
        replica.node.raft.become_leader();

        let append_counts = [1, 2].map(|tick_count| {
            replica.tick_count = tick_count;
            for _ in 0..50 {
                let response = Message {
                    msg_type: MessageType::MsgHeartbeatResponse,
                    from: to_raft_id(FOLLOWER),
                    term: replica.node.raft.term,
                    ..Message::default()
                };
                replica.node.step(response).unwrap();
                replica.process_ready();
            }
            // Without a `Group`, the write of the term never completes, so it holds every message.
            replica.pending_writes[0].messages.len()
        });
        lifecycle.join_threads();
        assert_eq!(append_counts, [1, 2]);
    }
}
