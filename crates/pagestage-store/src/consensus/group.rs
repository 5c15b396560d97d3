//! The thread-safe handle of one replica, and its apply thread.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{io, thread};

use crossbeam_channel::{Receiver, Sender};
use pagestage_consensus::{
    ApplyStep, Entrance, GroupMessage, History, LeaderReport, LogWrite, Origin, Target, plan_apply,
    recover_log,
};
use pagestage_proto::admin::{GroupId, ReplicaStatus};
use pagestage_proto::{MAX_APPEND_BYTES, StoreError, StoreNodeId, encode};
use parking_lot::{Condvar, Mutex, MutexGuard};
use raft::eraftpb::Entry;
use serde::Serialize;

use super::apply_delay::ApplyDelay;
use super::catch_up::WriteThrottle;
use super::environment::{Callback, NodeEnvironment, Replica};
use super::peer_link::send_after;
use super::read_batch::ReadBatcher;
use super::recovery::{StoredGroup, apply_entry};
use super::{Context, StateMachine};
use crate::NodeError;
use crate::database::CommandResult;
use crate::error::build_unavailable_error;

/// Raft drops a read index request silently, for example on a follower without a leader.
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// Least factor by which the retention limit rises while a follower is catching up.
const CATCH_UP_RETENTION_FACTOR: u64 = 8;

/// Bounds the time for which a follower that catches up reports no progress.
const MAX_MERGED_BATCHES: usize = 64;

/// Committed entries, each with the callback of its local proposer.
type ApplyBatch = Vec<(Entry, Option<Callback>)>;

/// This node's replica of a Raft group.
pub(crate) struct Group {
    pub(crate) id: GroupId,
    /// A change of it closes the replica (R13).
    pub(crate) history: History,
    pub(crate) context: Arc<Context>,
    pub(super) machine: Arc<dyn StateMachine>,
    pub(super) weak_self: Weak<Self>,
    /// `max_unapplied_log` bounds it. `None` once the replica is closed, which ends the apply thread.
    pub(super) apply_queue: Mutex<Option<Sender<ApplyBatch>>>,
    /// Orders applies, snapshot installation and removal. The value is true once the replica is closed.
    pub(super) apply_lock: Mutex<bool>,
    pub(super) replica: Mutex<Replica>,
    pub(crate) throttle: WriteThrottle,
    /// Signals a change of the applied index, the confirmed read or the leader.
    progress: Condvar,
    read_batcher: ReadBatcher,
    /// Lets reads check the quarantine without the mutex.
    is_serving: AtomicBool,
}

impl Group {
    /// Recovers or creates the replica, from the results of [`super::open_machine`]. It stays
    /// quarantined until it has heard from its peers.
    pub(crate) fn open(
        context: &Arc<Context>,
        id: GroupId,
        machine: Arc<dyn StateMachine>,
        history: History,
        origin: Origin,
        entrance: Entrance,
    ) -> Result<Arc<Self>, NodeError> {
        let config = context.build_replica_config();
        let mut disk = StoredGroup {
            context,
            group: id,
            machine: &*machine,
        };
        let log = recover_log(&mut disk, &config, id, &history, origin)?;
        let environment = NodeEnvironment {
            group: id,
            context: context.clone(),
            machine: machine.clone(),
        };
        let replica = Replica::open(id, config, environment, log, entrance, rand::random())?;
        let (apply_queue, batches) = crossbeam_channel::unbounded();
        let group = Arc::new_cyclic(|weak_self| Self {
            weak_self: weak_self.clone(),
            apply_queue: Mutex::new(Some(apply_queue)),
            id,
            history,
            context: context.clone(),
            machine,
            apply_lock: Mutex::new(false),
            throttle: WriteThrottle::new(context.config.max_unapplied_log.as_u64()),
            replica: Mutex::new(replica),
            progress: Condvar::new(),
            read_batcher: ReadBatcher::default(),
            is_serving: AtomicBool::new(false),
        });
        let applier = group.clone();
        context
            .lifecycle
            .spawn_thread("raft-apply", move || applier.apply_batches(&batches))?;
        group.run_event(&mut group.replica.lock(), |_| {});
        Ok(group)
    }

    /// Runs `event` and what Raft asks for as a result. Returns `None` if the replica is closed.
    pub(super) fn update_replica<T>(&self, event: impl FnOnce(&mut Replica) -> T) -> Option<T> {
        send_after(|| self.run_event(&mut self.replica.lock(), event))
    }

    fn is_closed(&self, replica: &Replica) -> bool {
        replica.is_closed() || self.context.lifecycle.is_stopping()
    }

    fn run_event<T>(
        &self,
        replica: &mut Replica,
        event: impl FnOnce(&mut Replica) -> T,
    ) -> Option<T> {
        if self.is_closed(replica) {
            return None;
        }
        let get_progress = |replica: &Replica| {
            (
                replica.get_applied_index(),
                replica.get_confirmed_read_sequence(),
                replica.get_leader(),
            )
        };
        let old_progress = get_progress(replica);
        let result = self.context.lifecycle.stop_on_panic(|| {
            let result = event(replica);
            replica.finish_event();
            self.execute_effects(replica);
            result
        });
        if replica.is_released() && !self.is_serving() {
            self.is_serving.store(true, Ordering::Release);
        }
        if get_progress(replica) != old_progress {
            self.progress.notify_all();
        }
        Some(result)
    }

    fn apply_batches(&self, batches: &Receiver<ApplyBatch>) {
        let mut delay = ApplyDelay::new(Instant::now());
        while let Some(mut batch) = self.context.lifecycle.receive_item(batches) {
            // Followers of the metadata group serve requests.
            if self.id != GroupId::Metadata
                && batch.iter().all(|(_, callback)| callback.is_none())
                && self.check_leadership().is_err()
            {
                thread::sleep(delay.get_next_batch_time() - Instant::now());
                batch.extend(batches.try_iter().take(MAX_MERGED_BATCHES).flatten());
                delay.record_batch(
                    Instant::now(),
                    batch.iter().map(|(entry, _)| entry.data.len()),
                );
            }
            if let Err(error) = self.apply_batch(batch) {
                self.context
                    .lifecycle
                    .report_failure(format!("cannot apply an entry of {}: {error}", self.id));
            }
        }
    }

    fn apply_batch(&self, batch: ApplyBatch) -> Result<(), NodeError> {
        let mut is_removed = self.apply_lock.lock();
        if *is_removed {
            return Ok(());
        }
        let mut applied_index = 0;
        for (entry, callback) in batch {
            let step = plan_apply(self.machine.get_applied_position(), &self.history, &entry);
            if step == ApplyStep::Conflict {
                *is_removed = true;
                self.update_replica(Replica::request_reopening);
                return Ok(());
            }
            pagestage_fault::hit("store.apply.before");
            let result = apply_entry(&self.context, &*self.machine, &entry, &step)?;
            pagestage_fault::hit("store.apply.after");
            if let Some(callback) = callback {
                callback(result.unwrap_or_else(|| {
                    Err(build_unavailable_error("a snapshot replaced the entry"))
                }));
            }
            applied_index = entry.index;
        }
        self.update_replica(|replica| replica.record_applied_index(applied_index));
        Ok(())
    }

    /// Returns whether the replica is out of quarantine (R7).
    pub(crate) fn is_serving(&self) -> bool {
        self.is_serving.load(Ordering::Acquire)
    }

    /// Returns false while a replay that found the disk full is incomplete.
    pub(crate) fn has_replayed_log(&self) -> bool {
        self.replica.lock().has_replayed_log()
    }

    /// Returns the term if this replica considers itself the leader, and a redirect otherwise.
    pub(crate) fn check_leadership(&self) -> Result<u64, StoreError> {
        let replica = self.replica.lock();
        if replica.is_leader() {
            Ok(replica.get_term())
        } else {
            Err(replica.build_redirect())
        }
    }

    /// Waits for progress. Only the metadata group serves requests on followers, by forwarding.
    pub(super) fn wait_until(
        &self,
        deadline: Instant,
        condition_name: &str,
        condition: impl FnMut(&mut Replica) -> bool,
    ) -> Result<MutexGuard<'_, Replica>, StoreError> {
        let needs_leadership = self.id != GroupId::Metadata;
        self.wait_for_progress(needs_leadership, deadline, condition_name, condition)
    }

    fn wait_for_progress(
        &self,
        needs_leadership: bool,
        deadline: Instant,
        condition_name: &str,
        mut condition: impl FnMut(&mut Replica) -> bool,
    ) -> Result<MutexGuard<'_, Replica>, StoreError> {
        let mut replica = self.replica.lock();
        loop {
            if self.is_closed(&replica) || (needs_leadership && !replica.is_leader()) {
                return Err(replica.build_redirect());
            }
            if condition(&mut replica) {
                return Ok(replica);
            }
            let now = Instant::now();
            if now >= deadline {
                return Err(build_unavailable_error(format!(
                    "{} timed out waiting for {condition_name}",
                    self.id
                )));
            }
            self.progress
                .wait_until(&mut replica, deadline.min(now + READ_RETRY_INTERVAL));
        }
    }

    /// Proposes an encoded command once there is memory for it. Unless this fails, `callback` gets
    /// the result or is dropped at shutdown. It must not block or call the group.
    pub(crate) fn submit_proposal(
        &self,
        data: Vec<u8>,
        deadline: Instant,
        callback: impl FnOnce(CommandResult) + Send + 'static,
    ) -> Result<(), StoreError> {
        self.propose_within_limit(data, 0, deadline, callback)
    }

    /// Proposes a small periodic command without waiting. Appends cannot starve it: they exceed
    /// `max_unapplied_log` by at most one append, and this may exceed it by two.
    pub(crate) fn submit_maintenance_command(
        &self,
        command: &impl Serialize,
    ) -> Result<(), StoreError> {
        let extra_bytes = 2 * MAX_APPEND_BYTES as u64;
        self.propose_within_limit(encode(command), extra_bytes, Instant::now(), drop)
    }

    fn propose_within_limit(
        &self,
        data: Vec<u8>,
        extra_bytes: u64,
        deadline: Instant,
        callback: impl FnOnce(CommandResult) + Send + 'static,
    ) -> Result<(), StoreError> {
        let max_unapplied_bytes =
            (self.context.config.max_unapplied_log.as_u64()).saturating_add(extra_bytes);
        let mut replica = self.wait_until(deadline, "a leader with log capacity", |replica| {
            // During a transfer the successor would only redirect the client back here.
            replica.get_leader().is_some()
                && !replica.is_transferring_leadership()
                && replica.count_unapplied_bytes() < max_unapplied_bytes
        })?;
        send_after(move || {
            self.run_event(&mut replica, |replica| {
                replica.propose_entry(data, Box::new(callback))
            })
            .unwrap_or_else(|| Err(replica.build_redirect()))
        })
    }

    /// Proposes `command` and waits until this replica has applied it.
    pub(crate) fn execute_command(
        &self,
        command: &impl Serialize,
        deadline: Instant,
    ) -> CommandResult {
        let (sender, receiver) = crossbeam_channel::bounded(1);
        // The receiver is gone after a timeout.
        self.submit_proposal(encode(command), deadline, move |result| {
            drop(sender.send(result))
        })?;
        let timeout_error =
            |_| build_unavailable_error(format!("{} did not commit the command in time", self.id));
        receiver.recv_deadline(deadline).map_err(timeout_error)?
    }

    /// Waits until the state machine includes every command that was committed before this call
    /// (R4). A quorum confirms the leader, so the result does not depend on clocks.
    pub(crate) fn wait_for_read_barrier(&self, deadline: Instant) -> Result<(), StoreError> {
        (self.read_batcher).join_batch(|| self.confirm_read_index(deadline))
    }

    fn confirm_read_index(&self, deadline: Instant) -> Result<(), StoreError> {
        let (mut sequence, mut read_index) = (None, None);
        let replica = self.wait_until(deadline, "a quorum", |replica| {
            read_index = read_index.or_else(|| self.poll_read_index(replica, &mut sequence));
            read_index.is_some_and(|index| replica.get_applied_index() >= index)
        });
        replica.map(drop)
    }

    /// Waits until a quorum has confirmed a leader of this replica's history (R13), also on a follower.
    pub(crate) fn confirm_history(&self, deadline: Instant) -> Result<(), StoreError> {
        let mut sequence = None;
        let is_confirmed =
            |replica: &mut Replica| self.poll_read_index(replica, &mut sequence).is_some();
        (self.wait_for_progress(false, deadline, "a quorum", is_confirmed)).map(drop)
    }

    /// Returns the read index once a request since the first call with `sequence` is confirmed.
    fn poll_read_index(&self, replica: &mut Replica, sequence: &mut Option<u64>) -> Option<u64> {
        let sequence = *sequence.get_or_insert(replica.get_next_read_sequence());
        if replica.needs_read_request(sequence, READ_RETRY_INTERVAL) {
            self.run_event(replica, Replica::request_read_index);
        }
        replica.get_read_index(sequence)
    }

    pub(crate) fn handle_message(&self, sender: StoreNodeId, message: GroupMessage) {
        self.update_replica(|replica| replica.handle_message(sender, message));
    }

    pub(crate) fn tick(&self) {
        self.update_replica(Replica::tick);
    }

    /// Returns the leader if that is another node and this replica votes.
    pub(crate) fn get_followed_leader(&self) -> Option<StoreNodeId> {
        self.replica.lock().get_followed_leader()
    }

    /// Starts a pre-vote if `node`, which is silent or closed its connection, is the leader.
    pub(crate) fn suspect_node(&self, node: StoreNodeId) {
        self.update_replica(|replica| replica.suspect_node(node));
    }

    /// Records the placement; a leader also takes one step towards it.
    pub(crate) fn set_target(&self, target: Target) {
        self.update_replica(|replica| replica.set_target(target));
    }

    /// Asks `leader`, which a client cannot reach, to transfer its leadership to this replica.
    pub(crate) fn request_leadership(&self, leader: StoreNodeId) {
        self.update_replica(|replica| replica.request_leadership(leader));
    }

    /// Starts a transfer of leadership to any suitable voter.
    pub(crate) fn resign_leadership(&self) {
        self.update_replica(Replica::resign_leadership);
    }

    /// Waits until a transfer of leadership has produced another leader or has failed.
    pub(crate) fn wait_for_successor(&self, deadline: Instant) {
        let is_transferring = |replica: &mut Replica| {
            !self.is_closed(replica) && replica.is_transferring_leadership()
        };
        self.progress
            .wait_while_until(&mut self.replica.lock(), is_transferring, deadline);
    }

    /// Takes the next step towards leaving the replica's final state with a witness (R7), and returns
    /// whether it must be called again.
    pub(crate) fn advance_shutdown(&self) -> bool {
        self.update_replica(Replica::advance_shutdown)
            .unwrap_or(false)
    }

    /// Returns whether the replica has a witness, and its final state is not durable yet.
    pub(crate) fn is_syncing_final_state(&self) -> bool {
        self.replica.lock().is_syncing_final_state()
    }

    /// Removes checkpointed entries. `replicated_index` is the leader's last report. Returns the
    /// bytes of log that are kept for a follower that is catching up.
    pub(crate) fn compact_log(&self, replicated_index: u64) -> u64 {
        let max_retained_bytes = match self.id {
            // Its snapshot is small, and also corrects a node whose `members` differ from the
            // founders.
            GroupId::Metadata => 0,
            GroupId::Database(_) if self.context.is_low_on_space() => 0,
            GroupId::Database(_) => self.context.config.max_retained_log.as_u64(),
        };
        let durable_index = self.machine.get_durable_index();
        // A follower needs every entry that is appended while it receives a snapshot, or it would
        // need one snapshot after another. `WriteThrottle` keeps them below half of its size.
        let catch_up_bytes = match max_retained_bytes {
            0 => 0,
            bytes => self
                .machine
                .estimate_snapshot_bytes()
                .max(bytes.saturating_mul(CATCH_UP_RETENTION_FACTOR)),
        };
        self.update_replica(|replica| {
            if !replica.has_active_lagging_follower(durable_index) {
                replica.compact_log(durable_index, replicated_index, max_retained_bytes);
                return 0;
            }
            replica.compact_log(durable_index, replicated_index, catch_up_bytes);
            replica.get_retained_bytes()
        })
        .unwrap_or(0)
    }

    /// Records that the group has committed an entry, so that empty replicas never found it again.
    pub(crate) fn mark_established(&self) {
        self.update_replica(Replica::mark_established);
    }

    /// Lets this replica found the cluster, unless it learns of an existing one.
    pub(crate) fn request_bootstrap(&self) {
        self.update_replica(Replica::request_bootstrap);
    }

    pub(crate) fn needs_bootstrap(&self) -> bool {
        self.replica.lock().needs_bootstrap()
    }

    /// Lists the voters that have an entry in their log, if this replica leads and they are a majority.
    pub(crate) fn list_majority_with_entries(&self) -> Option<Vec<StoreNodeId>> {
        self.replica.lock().list_majority_with_entries()
    }

    /// Vouches for the replica's disk. Returns whether it waits for peers, and may do without them.
    pub(crate) fn override_quarantine(&self) -> bool {
        self.update_replica(Replica::override_quarantine)
            .unwrap_or(false)
    }

    /// Returns the silent witness that keeps an override from applying, and for how long.
    pub(crate) fn get_witness_wait(&self) -> Option<(StoreNodeId, Duration)> {
        self.replica.lock().get_witness_wait()
    }

    pub(crate) fn get_status(&self) -> ReplicaStatus {
        self.replica.lock().get_status()
    }

    /// Lists the other voters that sent a message within the election timeout.
    pub(crate) fn list_responsive_voters(&self) -> Vec<StoreNodeId> {
        let replica = self.replica.lock();
        let voters = replica.get_configuration().voters.iter().copied();
        voters.filter(|node| replica.is_responsive(*node)).collect()
    }

    pub(crate) fn compute_incarnation_digest(&self) -> u64 {
        self.replica.lock().compute_incarnation_digest()
    }

    pub(crate) fn list_incarnations(&self) -> Vec<Option<u64>> {
        self.replica.lock().list_incarnations()
    }

    pub(crate) fn build_leader_report(&self) -> Option<LeaderReport> {
        self.replica.lock().build_leader_report()
    }

    /// Returns whether the newest known configuration of the group excludes this node.
    pub(crate) fn is_excluded(&self) -> bool {
        self.replica.lock().is_excluded()
    }

    /// Closes the replica and replaces its log with a tombstone. Returns whether that is durable,
    /// after which the state machine's files may be deleted.
    pub(crate) fn remove_replica(&self) -> bool {
        let write = self.close_replica(Replica::close_for_removal);
        self.sync_last_write(write)
    }

    /// If the replica has stopped for a change of history, closes it and makes its log durable in that
    /// history. The caller must then open it again, with the result.
    pub(crate) fn close_for_history_change(&self) -> Option<Entrance> {
        self.replica.lock().has_history_change().then_some(())?;
        pagestage_fault::hit("store.history.close");
        let (write, entrance) = self.close_replica(Replica::close_for_history_change)?;
        self.sync_last_write(write).then_some(entrance)
    }

    /// Calls `close`, and waits until the replica applies nothing more.
    fn close_replica<T>(&self, close: impl FnOnce(&mut Replica) -> T) -> T {
        let mut replica = self.replica.lock();
        self.is_serving.store(false, Ordering::Release);
        let result = close(&mut replica);
        self.execute_effects(&mut replica);
        *self.apply_queue.lock() = None;
        drop(replica);
        *self.apply_lock.lock() = true;
        result
    }

    /// Returns whether the last write of a closed replica is durable.
    fn sync_last_write(&self, write: LogWrite) -> bool {
        let (sender, receiver) = crossbeam_channel::bounded(1);
        (self.context.log).submit_write(self.id, write, move || _ = sender.send(()));
        self.context.lifecycle.receive_item(&receiver).is_some()
    }
}

/// Lets the replicas that have a witness send their final state without their pending writes.
pub(crate) fn abandon_pending_writes(context: &Context, groups: &[Arc<Group>]) -> io::Result<()> {
    let (mut witnesses, mut storing_groups) = (Vec::new(), Vec::new());
    for group in groups {
        let replica = group.replica.lock();
        witnesses.extend((replica.get_durable_state().witness).map(|witness| (group.id, witness)));
        if replica.is_storing_final_state() {
            storing_groups.push(group);
        }
    }
    context.log.witness_file.save_witnesses(&witnesses)?;
    for group in storing_groups {
        group.replica.lock().abandon_pending_writes();
    }
    Ok(())
}
