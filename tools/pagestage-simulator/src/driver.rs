//! Runs the events of a replica and executes its effects, as the store's `consensus` module does.

use pagestage_consensus::{ApplyStep, Effect, Entrance, EntryFetch, LogWrite};
use pagestage_proto::admin::{GroupId, ReplicaRole};
use raft::eraftpb::MessageType;

use crate::checker::combine_hashes;
use crate::faults::Trigger;
use crate::network::Payload;
use crate::process::{Observation, Replica};
use crate::workload::Proposer;
use crate::world::{Event, ProcessEvent, ReplicaEvent, ReplicaHandle, World};

/// What follows once a write is durable.
#[derive(Debug)]
pub(crate) enum Completion {
    NotifyReplica,
    DeleteFiles,
    Reopen(Entrance),
}

pub(crate) struct QueuedWrite {
    pub handle: ReplicaHandle,
    pub write: LogWrite,
    completion: Completion,
}

impl World {
    /// Runs `event` and its effects. Returns `None` if the replica is closed or replaced.
    pub fn run_event<T>(
        &mut self,
        handle: ReplicaHandle,
        event: impl FnOnce(&mut Replica) -> T,
    ) -> Option<T> {
        let result = event(&mut self.find_replica_mut(handle)?.replica);
        self.finish_event(handle);
        Some(result)
    }

    fn finish_event(&mut self, handle: ReplicaHandle) {
        let hosted = self.find_replica_mut(handle).expect("the replica is open");
        hosted.replica.finish_event();
        let mut next_effect = hosted.replica.pop_effect();
        while let Some(effect) = next_effect {
            self.execute_effect(handle, effect);
            next_effect =
                (self.find_replica_mut(handle)).and_then(|hosted| hosted.replica.pop_effect());
        }
        self.observe_replica(handle);
        self.poll_reads(handle);
    }

    fn observe_replica(&mut self, handle: ReplicaHandle) {
        let hosted = self.find_replica_mut(handle).expect("the replica is open");
        let (replica, history) = (&hosted.replica, hosted.get_history_id());
        let new = Observation {
            role: replica.get_role(),
            term: replica.get_term(),
            configuration_index: replica.get_configuration().index,
        };
        let (last_position, old) = (replica.get_last_position(), hosted.observation.replace(new));
        self.trace_hash = combine_hashes(self.trace_hash, new.term << 32 ^ last_position.index);
        if old == Some(new) {
            return;
        }
        let ReplicaHandle { node, group, .. } = handle;
        if self.options.verbosity > 0 {
            let hosted = self.find_replica(node, group).expect("the replica is open");
            let configuration = hosted.replica.get_configuration();
            self.print_trace(1, format_args!("node {node}, {group}, history {history}: {new:?}, {last_position:?}, {configuration:?}"));
        }
        let old_role = old.map(|old| old.role);
        if new.role == ReplicaRole::Leader
            && old.is_none_or(|old| (old.role, old.term) != (new.role, new.term))
        {
            self.counts.elections += 1;
            self.checker
                .check_leader(handle, history, new.term, last_position);
            self.fire_trigger(node, Trigger::Election);
        }
        if old_role == Some(ReplicaRole::Quarantined) && new.role != ReplicaRole::Quarantined {
            self.check_released_voters(group, history);
            self.fire_trigger(node, Trigger::Release);
        }
        if new.role == ReplicaRole::Candidate && old.is_some_and(|old| old.term < new.term) {
            self.fire_trigger(node, Trigger::Campaign);
        }
        if new.role == ReplicaRole::Leader
            && old.is_some_and(|old| old.configuration_index < new.configuration_index)
        {
            self.counts.configuration_changes += 1;
            self.fire_trigger(node, Trigger::ConfigurationChange);
        }
    }

    fn execute_effect(&mut self, handle: ReplicaHandle, effect: Effect<Proposer>) {
        let ReplicaHandle { node, group, .. } = handle;
        match effect {
            Effect::Send(receiver, message) => {
                if let Some(answer) = message.get_raft_message().filter(|message| !message.reject) {
                    if answer.msg_type == MessageType::MsgRequestVote {
                        self.find_replica_mut(handle)
                            .expect("the replica is open")
                            .campaign_term = answer.term;
                    }
                    let is_vote = answer.msg_type == MessageType::MsgRequestVoteResponse;
                    if is_vote || answer.msg_type == MessageType::MsgAppendResponse {
                        self.check_answer(handle, receiver.0 as usize, answer.term, is_vote);
                        let trigger = if is_vote {
                            Trigger::Vote
                        } else {
                            Trigger::Append
                        };
                        self.fire_trigger_with_peer(node, Some(receiver.0 as usize), trigger);
                    }
                }
                self.send_payload(node, receiver.0 as usize, Payload::Group(message));
            }
            Effect::Write(write) => self.submit_write(handle, write, Completion::NotifyReplica),
            Effect::Apply(batch) => {
                let process = self.nodes[node].process.as_mut().expect("the node runs");
                let hosted = process
                    .replicas
                    .get_mut(&group)
                    .expect("the replica is open");
                let (history, was_idle) = (hosted.get_history_id(), hosted.apply_queue.is_empty());
                let mut has_new_commit = false;
                for (entry, _) in &batch {
                    has_new_commit |= self.checker.check_commit(group, &hosted.replica, entry);
                }
                hosted.apply_queue.extend(batch);
                if was_idle {
                    let delay = self.draw_disk_delay(node);
                    self.schedule_event(delay, Event::Replica(handle, ReplicaEvent::Apply));
                }
                if has_new_commit {
                    self.check_released_voters(group, history);
                }
            }
            Effect::FetchEntries(fetch) => {
                let delay = self.draw_disk_delay(node);
                self.schedule_event(delay, Event::Replica(handle, ReplicaEvent::Fetch(fetch)));
            }
            Effect::SendSnapshot(receiver) => self.request_snapshot(handle, receiver.0 as usize),
            Effect::StopNode(reason) => panic!("node {node} stops: {reason}"),
            Effect::FailProposal(..)
            | Effect::RecordCatchUp(_)
            | Effect::EndCatchUp
            | Effect::RecordNewLeader => {}
        }
    }

    pub fn submit_write(&mut self, handle: ReplicaHandle, write: LogWrite, completion: Completion) {
        let writes = &mut self.get_process(handle.node).writes;
        writes.push_back(QueuedWrite {
            handle,
            write,
            completion,
        });
        if writes.len() == 1 {
            self.schedule_sync(handle.node);
        }
    }

    /// Each sync covers the writes that arrived during the previous one.
    fn schedule_sync(&mut self, node: usize) {
        let (delay, write_count) = (
            self.draw_disk_delay(node),
            self.get_process(node).writes.len(),
        );
        self.schedule_for_process(delay, node, ProcessEvent::SyncLog(write_count));
    }

    pub fn sync_log(&mut self, node: usize, write_count: usize) {
        let mut completions = Vec::with_capacity(write_count);
        for _ in 0..write_count {
            let queued = self
                .get_process(node)
                .writes
                .pop_front()
                .expect("a sync has its writes");
            self.nodes[node]
                .disk
                .write_log(queued.handle.group, queued.write);
            completions.push((queued.handle, queued.completion));
        }
        if !self.get_process(node).writes.is_empty() {
            self.schedule_sync(node);
        }
        for (handle, completion) in completions {
            match completion {
                Completion::NotifyReplica => _ = self.run_event(handle, Replica::complete_write),
                Completion::DeleteFiles => {
                    self.print_trace(1, format_args!("node {node} has removed {}", handle.group));
                    self.get_process(node).replicas.remove(&handle.group);
                    self.nodes[node].disk.data.files.remove(&handle.group);
                }
                Completion::Reopen(entrance) => {
                    self.counts.history_changes += 1;
                    self.reopen_replica(node, handle.group, entrance);
                    self.fire_trigger(node, Trigger::HistoryChange);
                }
            }
        }
    }

    pub fn apply_entries(&mut self, handle: ReplicaHandle) {
        let ReplicaHandle { node, group, .. } = handle;
        let hosted = self.find_replica_mut(handle).expect("the replica is open");
        let batch = std::mem::take(&mut hosted.apply_queue);
        let (history, machine) = (hosted.replica.get_history().clone(), hosted.machine.clone());
        if hosted.has_conflict {
            return;
        }
        let mut applied_index = 0;
        for (entry, proposer) in batch {
            let step =
                (machine.borrow_mut()).apply_entry(group, &history, &entry, &mut self.checker);
            if step == ApplyStep::Conflict {
                self.find_replica_mut(handle)
                    .expect("the replica is open")
                    .has_conflict = true;
                self.run_event(handle, Replica::request_reopening);
                return;
            }
            if group == GroupId::Metadata {
                self.write_checkpoint(handle);
            }
            if let Some(proposer) = proposer.filter(|_| step != ApplyStep::Skip) {
                self.acknowledge_proposal(handle, proposer);
            }
            applied_index = entry.index;
        }
        self.run_event(handle, |replica| {
            replica.record_applied_index(applied_index)
        });
        if group == GroupId::Metadata {
            self.schedule_for_process(0, node, ProcessEvent::Reconcile);
        }
    }

    pub fn fetch_entries(&mut self, handle: ReplicaHandle, fetch: EntryFetch) {
        let log = self.nodes[handle.node].disk.logs.get(&handle.group);
        let mut entries = log.map_or_else(Vec::new, |log| log.read_entries(fetch.indexes.clone()));
        entries.truncate(1 + self.profile.max_message_bytes as usize / 256);
        self.run_event(handle, |replica| replica.complete_fetch(fetch, entries));
    }

    pub fn write_checkpoint(&mut self, handle: ReplicaHandle) {
        if let Some(hosted) = self.find_replica_mut(handle) {
            let machine = hosted.machine.clone();
            (self.nodes[handle.node].disk).write_checkpoint(handle.group, &machine.borrow());
        }
    }

    pub fn compact_log(&mut self, handle: ReplicaHandle) {
        let ReplicaHandle { node, group, .. } = handle;
        let durable_index = self.nodes[node].disk.data.files[&group]
            .machine
            .position
            .index;
        let (replicated_index, max_retained_bytes) = match group {
            GroupId::Metadata => (0, 0),
            GroupId::Database(_) => {
                let leader = (self
                    .iterate_leader_reports(node)
                    .filter(|leader| leader.group == group))
                .max_by_key(|leader| leader.term);
                (
                    leader.map_or(0, |leader| leader.replicated_index),
                    self.profile.max_retained_bytes,
                )
            }
        };
        self.run_event(handle, |replica| {
            replica.compact_log(durable_index, replicated_index, max_retained_bytes)
        });
    }
}
