//! The simulated cluster and its queue of events.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fmt;
use std::rc::Rc;

use pagestage_consensus::{EntryFetch, GroupMessage, LogPosition};
use pagestage_proto::StoreNodeId;
use pagestage_proto::admin::GroupId;
use rand::{RngExt, SeedableRng};

use crate::checker::{Checker, combine_hashes};
use crate::disk::{Disk, Machine};
use crate::faults::Trigger;
use crate::network::{Envelope, NodeSet, Partition};
use crate::process::{HostedReplica, Process};
use crate::profile::{Options, Profile};
use crate::schedule::Counts;

pub(crate) type Rng = rand::rngs::Xoshiro256PlusPlus;

/// Simulated milliseconds.
pub(crate) type Millis = u64;

pub(crate) fn to_node_id(node: usize) -> StoreNodeId {
    StoreNodeId(node as u32)
}

/// One incarnation of a replica. An event for an earlier one is dropped.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct ReplicaHandle {
    pub node: usize,
    pub group: GroupId,
    pub id: u64,
}

pub(crate) enum Event {
    /// For whichever process the node has when the message arrives.
    Deliver(usize, Envelope),
    /// For the process with this id on the node.
    Process(usize, u64, ProcessEvent),
    Replica(ReplicaHandle, ReplicaEvent),
    /// Starts the node, unless it runs.
    Start(usize),
    Request,
    RandomFault,
    TriggeredFault(usize, Option<usize>, Trigger),
    /// The node restarts from a backup, and cannot reach these nodes until after this time.
    ForgetAnswer(usize, NodeSet, Millis),
}

pub(crate) enum ProcessEvent {
    Tick,
    Reconcile,
    /// This many of the queued writes become durable.
    SyncLog(usize),
    SaveStartTimes,
    AdvanceShutdown,
}

pub(crate) enum ReplicaEvent {
    Apply,
    Fetch(EntryFetch),
    StartSnapshot { receiver: usize, deadline: Millis },
    InstallSnapshot(StoreNodeId, LogPosition, Machine, GroupMessage),
    HandleSnapshotMessage(StoreNodeId, GroupMessage),
    ReportSnapshot { receiver: usize, is_installed: bool },
}

#[derive(Default)]
pub(crate) struct Node {
    pub disk: Disk,
    pub backups: Vec<Disk>,
    /// The node never starts again.
    pub is_dead: bool,
    pub process: Option<Process>,
    /// The process handles no event before this time.
    pub resume_time: Millis,
    /// No write completes before this time.
    pub disk_resume_time: Millis,
    pub timer_resume_time: Millis,
}

pub(crate) struct World {
    pub options: Options,
    pub profile: Profile,
    pub rng: Rng,
    pub clock: Rc<Cell<Millis>>,
    /// The `members` of every node's configuration file are all of these.
    pub nodes: Vec<Node>,
    pub partitions: Vec<Partition>,
    pub is_injecting_faults: bool,
    /// The one node whose disk may lack what it has acknowledged.
    pub damaged_node: Option<usize>,
    /// The one node that the operator removes.
    pub removed_node: Option<usize>,
    /// The operator has overridden a quarantine.
    pub has_override: bool,
    pub checker: Checker,
    pub counts: Counts,
    /// Depends on every event and on each replica's state after it.
    pub trace_hash: u64,
    last_id: u64,
    /// The time, the order of submission and the index in `events`.
    queue: BinaryHeap<Reverse<(Millis, u64, usize)>>,
    events: Vec<Option<Event>>,
    free_indexes: Vec<usize>,
}

impl World {
    pub fn new(seed: u64, options: &Options) -> Self {
        let mut rng = Rng::seed_from_u64(seed);
        let profile = Profile::draw(&mut rng, options);
        Self {
            options: options.clone(),
            nodes: (0..profile.node_count).map(|_| Node::default()).collect(),
            profile,
            rng,
            clock: Rc::default(),
            partitions: Vec::new(),
            is_injecting_faults: false,
            damaged_node: None,
            removed_node: None,
            has_override: false,
            checker: Checker::default(),
            counts: Counts::default(),
            trace_hash: 0,
            last_id: 0,
            queue: BinaryHeap::new(),
            events: Vec::new(),
            free_indexes: Vec::new(),
        }
    }

    pub fn get_time(&self) -> Millis {
        self.clock.get()
    }

    /// Returns a number that is greater than every earlier one.
    pub fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn print_trace(&self, verbosity: u8, text: fmt::Arguments) {
        if self.options.verbosity >= verbosity {
            println!("{:>6} ms  {text}", self.get_time());
        }
    }

    pub fn draw_delay(&mut self, max_delay: Millis) -> Millis {
        self.rng.random_range(0..=max_delay)
    }

    pub fn draw_disk_delay(&mut self, node: usize) -> Millis {
        let stall_ms = (self.nodes[node].disk_resume_time).saturating_sub(self.get_time());
        stall_ms + self.draw_delay(self.profile.max_disk_delay_ms)
    }

    pub fn get_process(&mut self, node: usize) -> &mut Process {
        self.nodes[node].process.as_mut().expect("the node runs")
    }

    /// Returns whether the node has a process that is not paused.
    pub fn is_running(&self, node: usize) -> bool {
        self.nodes[node].process.is_some() && self.nodes[node].resume_time <= self.get_time()
    }

    /// Returns the open replica of `group` on `node`.
    pub fn find_replica(&self, node: usize, group: GroupId) -> Option<&HostedReplica> {
        let hosted = self.nodes[node].process.as_ref()?.replicas.get(&group)?;
        (!hosted.replica.is_closed()).then_some(hosted)
    }

    pub fn find_replica_mut(&mut self, handle: ReplicaHandle) -> Option<&mut HostedReplica> {
        let process = self.nodes[handle.node].process.as_mut()?;
        let hosted = process.replicas.get_mut(&handle.group)?;
        (hosted.handle == handle && !hosted.replica.is_closed()).then_some(hosted)
    }

    pub fn find_handle(&self, node: usize, group: GroupId) -> Option<ReplicaHandle> {
        Some(self.find_replica(node, group)?.handle)
    }

    pub fn list_handles(&self, node: usize) -> Vec<ReplicaHandle> {
        let processes = self.nodes[node].process.iter();
        (processes.flat_map(|process| process.replicas.values()))
            .map(|hosted| hosted.handle)
            .collect()
    }

    pub fn iterate_replicas(&self, group: GroupId) -> impl Iterator<Item = &HostedReplica> {
        (0..self.nodes.len()).filter_map(move |node| self.find_replica(node, group))
    }

    /// Returns the replica that leads in the latest term of the latest history.
    pub fn find_leader(&self, group: GroupId) -> Option<&HostedReplica> {
        (self.iterate_replicas(group))
            .filter(|hosted| hosted.replica.is_leader())
            .max_by_key(|hosted| (hosted.get_history_id(), hosted.replica.get_term()))
    }

    pub fn schedule_event(&mut self, delay: Millis, event: Event) {
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[index] = Some(event);
        let key = (self.get_time() + delay, self.allocate_id(), index);
        self.queue.push(Reverse(key));
    }

    pub fn schedule_for_process(&mut self, delay: Millis, node: usize, event: ProcessEvent) {
        let id = self.get_process(node).id;
        self.schedule_event(delay, Event::Process(node, id, event));
    }

    /// Handles the events of the next `duration`, or those up to a violation.
    pub fn run_for(&mut self, duration: Millis) {
        let end_time = self.get_time() + duration;
        while self.checker.violation.is_none()
            && let Some(&Reverse((time, sequence, index))) = self.queue.peek()
            && time <= end_time
        {
            self.queue.pop();
            self.clock.set(time);
            self.free_indexes.push(index);
            self.counts.events += 1;
            self.trace_hash = combine_hashes(self.trace_hash, time << 32 ^ sequence);
            let event = self.events[index]
                .take()
                .expect("a queued index has an event");
            self.handle_event(event);
        }
        if self.checker.violation.is_none() {
            self.clock.set(end_time);
        }
    }

    fn handle_event(&mut self, event: Event) {
        if let Event::Deliver(node, _)
        | Event::Process(node, ..)
        | Event::Replica(ReplicaHandle { node, .. }, _) = event
            && let pause_ms @ 1.. = self.nodes[node].resume_time.saturating_sub(self.get_time())
        {
            return self.schedule_event(pause_ms, event);
        }
        match event {
            Event::Deliver(node, envelope) => self.deliver_envelope(node, envelope),
            Event::Process(node, id, event) => {
                if (self.nodes[node].process.as_ref()).is_some_and(|process| process.id == id) {
                    self.handle_process_event(node, event);
                }
            }
            Event::Replica(handle, event) => {
                if self.find_replica_mut(handle).is_some() {
                    self.handle_replica_event(handle, event);
                }
            }
            Event::Start(node) => self.start_process(node),
            Event::Request => self.send_request(),
            Event::ForgetAnswer(node, silent_nodes, end_time) => {
                self.forget_answer(node, silent_nodes, end_time)
            }
            Event::RandomFault => self.inject_random_fault(),
            Event::TriggeredFault(node, peer, trigger) => {
                self.inject_triggered_fault(node, peer, trigger)
            }
        }
    }

    fn handle_process_event(&mut self, node: usize, event: ProcessEvent) {
        match event {
            ProcessEvent::Tick => self.tick_process(node),
            ProcessEvent::Reconcile => self.reconcile_replicas(node, false),
            ProcessEvent::SyncLog(write_count) => self.sync_log(node, write_count),
            ProcessEvent::SaveStartTimes => self.save_start_times(node),
            ProcessEvent::AdvanceShutdown => self.advance_shutdown(node),
        }
    }

    fn handle_replica_event(&mut self, handle: ReplicaHandle, event: ReplicaEvent) {
        match event {
            ReplicaEvent::Apply => self.apply_entries(handle),
            ReplicaEvent::Fetch(fetch) => self.fetch_entries(handle, fetch),
            ReplicaEvent::StartSnapshot { receiver, deadline } => {
                self.start_snapshot(handle, receiver, deadline)
            }
            ReplicaEvent::InstallSnapshot(sender, position, machine, message) => {
                self.install_snapshot(handle, sender, position, machine, message)
            }
            ReplicaEvent::HandleSnapshotMessage(sender, message) => {
                _ = self.run_event(handle, |replica| replica.handle_message(sender, message))
            }
            ReplicaEvent::ReportSnapshot {
                receiver,
                is_installed,
            } => {
                let receiver = to_node_id(receiver);
                self.run_event(handle, |replica| {
                    replica.report_snapshot(receiver, is_installed)
                });
            }
        }
    }
}
