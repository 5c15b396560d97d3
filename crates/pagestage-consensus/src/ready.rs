//! Turns what Raft asks for after an event into effects: writes, messages, applies and reads.

use std::ops::Range;

use pagestage_proto::{StoreNodeId, decode};
use protobuf::Message as _;
use raft::eraftpb::{ConfChange, ConfChangeV2, Entry, EntryType, Message, MessageType};
use raft::{GetEntriesContext, INVALID_ID, ProgressState, ReadState, Ready};
use serde::{Deserialize, Serialize};

use crate::configuration::Configuration;
use crate::message::GroupMessage;
use crate::storage::{DurableState, LogPosition, Removal, StoredReplica};
use crate::{Bug, Effect, Environment, LogWrite, Replica, to_node_id};

/// Messages that can wait for one write. More accumulate only while the disk is stalled.
const MAX_DEFERRED_MESSAGES: usize = 1024;

/// The context of a read index request. Raft needs each to be unique in the group.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ReadPurpose {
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

/// A read of entries that left the cache before a follower received them.
#[derive(Debug)]
pub struct EntryFetch {
    pub indexes: Range<u64>,
    context: GetEntriesContext,
}

/// A write that the log store has not yet synced, and what waits for it.
#[derive(Default)]
pub(crate) struct PendingWrite {
    /// The last `Ready` that is complete with this write.
    ready_number: u64,
    term: u64,
    /// The state machine has applied at least this index, by a snapshot if not by entries.
    compacted_index: u64,
    pub(crate) messages: Vec<(StoreNodeId, GroupMessage)>,
}

impl<E: Environment> Replica<E> {
    /// Must follow every event, so that messages are addressed to the incarnations for which Raft
    /// produced them.
    pub fn finish_event(&mut self) {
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
        let requests = self.node.mut_store().fetches.get_mut().requests.drain(..);
        let fetches = requests.map(|(indexes, context)| EntryFetch { indexes, context });
        self.effects.extend(fetches.map(Effect::FetchEntries));
        self.assert_invariants();
    }

    /// Returns the oldest effect that the driver has not executed.
    pub fn pop_effect(&mut self) -> Option<Effect<E::Proposer>> {
        self.effects.pop_front()
    }

    /// Ends `fetch` with a prefix of its entries. With none, Raft asks again after the next heartbeat,
    /// unless the entries were compacted.
    pub fn complete_fetch(&mut self, fetch: EntryFetch, entries: Vec<Entry>) {
        let fetches = self.node.mut_store().fetches.get_mut();
        (fetches.pending_indexes).retain(|index| *index != fetch.indexes.start);
        if !entries.is_empty() {
            fetches.result = entries;
            self.node.on_entries_fetched(fetch.context);
            self.node.mut_store().fetches.get_mut().result.clear();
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
            self.end_override();
        }
        // A failed pre-vote ends with the same leader in the same term.
        if let Some(leader) = self.get_leader()
            && self.last_leader_term < self.node.raft.term
        {
            tracing::info!(group = %self.id, %leader, term = self.node.raft.term, "the group has a leader");
            self.effects.push_back(Effect::RecordNewLeader);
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
    pub(crate) fn update_durable_state(&mut self) -> &DurableState {
        let hard_state = self.node.raft.hard_state();
        let applied_index = self.get_applied_index();
        let state = &mut self.node.mut_store().state;
        state.applied_index = applied_index;
        (state.term, state.vote, state.commit_index) =
            (hard_state.term, hard_state.vote, hard_state.commit);
        state
    }

    /// Queues a write of `entries` and of the current Raft state.
    pub(crate) fn submit_write(&mut self, removal: Option<Removal>, entries: Vec<Entry>) {
        let state = self.update_durable_state().clone();
        self.pending_writes.push_back(PendingWrite {
            term: state.term,
            compacted_index: state.compacted.index,
            ..PendingWrite::default()
        });
        self.effects.push_back(Effect::Write(LogWrite {
            removal,
            entries,
            state: StoredReplica::Live(state),
        }));
    }

    pub fn has_pending_writes(&self) -> bool {
        !self.pending_writes.is_empty()
    }

    /// Records that the oldest pending write is durable.
    pub fn complete_write(&mut self) {
        let write = self
            .pending_writes
            .pop_front()
            .expect("each submitted write completes once");
        self.durable_term = write.term;
        self.node.on_persist_ready(write.ready_number);
        self.record_applied_index(write.compacted_index);
        for (receiver, message) in write.messages {
            self.effects.push_back(Effect::Send(receiver, message));
        }
    }

    fn dispatch_messages(&mut self, messages: Vec<Message>, awaits_sync: bool) {
        // A sole voter leads before its term is durable, and a crash would let it reuse the term.
        let awaits_sync = (awaits_sync || self.durable_term < self.node.raft.term)
            && !self.environment.has_bug(Bug::AnswerBeforeSync);
        for message in messages {
            let Some(receiver) = to_node_id(message.to) else {
                continue;
            };
            match message.msg_type {
                MessageType::MsgSnapshot => self.effects.push_back(Effect::SendSnapshot(receiver)),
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
                        None => self.effects.push_back(Effect::Send(receiver, message)),
                    }
                }
            }
        }
    }

    /// Returns false for an append that `receiver` was already sent in this tick. Until Raft knows
    /// a follower's match index, it repeats an append of up to `max_message_bytes` for each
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

    fn take_proposer(&mut self, entry: &Entry) -> Option<E::Proposer> {
        let (incarnation, sequence): (u64, u64) = decode(&entry.context).ok()?;
        let (proposer, _) =
            (incarnation == self.incarnation).then(|| self.proposals.remove(&sequence))??;
        Some(proposer)
    }

    fn queue_committed_entries(&mut self, entries: Vec<Entry>) {
        let mut batch = Vec::with_capacity(entries.len());
        for entry in entries {
            if entry.entry_type != EntryType::EntryNormal
                && let Err(error) = self.apply_configuration_change(&entry)
            {
                let reason = format!("entry {} of {}: {error}", entry.index, self.id);
                return self.effects.push_back(Effect::StopNode(reason));
            }
            let proposer = self.take_proposer(&entry);
            batch.push((entry, proposer));
        }
        if !batch.is_empty() {
            self.effects.push_back(Effect::Apply(batch));
        }
    }

    pub(crate) fn apply_configuration_change(&mut self, entry: &Entry) -> raft::Result<()> {
        if entry.index > self.get_configuration().index {
            let (node, data) = (&mut self.node, &entry.data);
            let state = match entry.entry_type {
                // Only the logs of earlier releases have this type.
                EntryType::EntryConfChange => {
                    node.apply_conf_change(&ConfChange::parse_from_bytes(data)?)?
                }
                _ => node.apply_conf_change(&ConfChangeV2::parse_from_bytes(data)?)?,
            };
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
