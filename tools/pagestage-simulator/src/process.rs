//! One run of a store node, from its start to its crash or shutdown.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::{Duration, SystemTime};

use pagestage_consensus::{
    Bug, ClusterState, Entrance, Environment, History, LogPosition, Origin, ReplicaConfig,
    StartTimeTable, StartTimes, StoredReplica, list_founders,
};
use pagestage_proto::admin::{GroupId, ReplicaRole};
use pagestage_proto::{DatabaseId, HistoryId, StoreNodeId};
use raft::eraftpb::Entry;
use rand::RngExt;

use crate::disk::Machine;
use crate::driver::QueuedWrite;
use crate::faults::Trigger;
use crate::network::Report;
use crate::workload::{Proposer, Read};
use crate::world::{Event, Millis, ProcessEvent, ReplicaHandle, World, to_node_id};

pub(crate) const TICK_MS: Millis = 50;
pub(crate) const ELECTION_TIMEOUT_MS: Millis = TICK_MS * pagestage_consensus::ELECTION_TICKS as u64;
const TICKS_PER_REPORT: u64 = 4;
const TICKS_PER_COMPACTION: u64 = 5;

const SHUTDOWN_STEP_MS: Millis = 10;
/// The store waits 10 s, which a stall of the simulated disk does not reach.
const SHUTDOWN_SYNC_TIMEOUT_MS: Millis = ELECTION_TIMEOUT_MS;

pub(crate) type Replica = pagestage_consensus::Replica<SimulatedEnvironment>;

/// What all replicas of a process read.
pub(crate) struct SharedState {
    clock: Rc<Cell<Millis>>,
    bug: Option<Bug>,
    pub table: RefCell<StartTimeTable>,
    /// Each `members` list has the nodes from 0 up to some count. This is the highest known count.
    pub listed_node_count: Cell<usize>,
}

pub(crate) struct SimulatedEnvironment {
    pub shared: Rc<SharedState>,
    pub machine: Rc<RefCell<Machine>>,
}

impl Environment for SimulatedEnvironment {
    type Proposer = Proposer;

    fn get_boot_time(&self) -> Duration {
        Duration::from_millis(self.shared.clock.get())
    }

    fn get_system_time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_hours(500_000) + self.get_boot_time()
    }

    fn get_machine_position(&self) -> LogPosition {
        self.machine.borrow().position
    }

    fn has_saved_start_time(&self, node: StoreNodeId) -> bool {
        self.shared.table.borrow().has_saved_start_time(node)
    }

    fn get_start_time(&self, node: StoreNodeId) -> u64 {
        self.shared.table.borrow().get_start_time(node)
    }

    fn list_configured_nodes(&self) -> BTreeSet<StoreNodeId> {
        (0..self.shared.listed_node_count.get())
            .map(to_node_id)
            .collect()
    }

    fn is_saving_space(&self, _: u64) -> bool {
        false
    }

    fn has_bug(&self, bug: Bug) -> bool {
        self.shared.bug == Some(bug)
    }
}

/// The values of a replica whose changes the simulator reacts to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Observation {
    pub role: ReplicaRole,
    pub term: u64,
    pub configuration_index: u64,
}

pub(crate) struct HostedReplica {
    pub handle: ReplicaHandle,
    pub replica: Replica,
    pub machine: Rc<RefCell<Machine>>,
    pub apply_queue: Vec<(Entry, Option<Proposer>)>,
    pub reads: Vec<Read>,
    /// The metadata group has recorded that a majority of this database's replicas has a log.
    pub is_founded: bool,
    /// The state machine conflicts with the log, and applies nothing more.
    pub has_conflict: bool,
    /// The last term in which this incarnation has requested votes.
    pub campaign_term: u64,
    pub observation: Option<Observation>,
}

impl HostedReplica {
    pub fn get_history_id(&self) -> HistoryId {
        self.replica.get_history().get_id()
    }
}

/// The deadlines of a clean shutdown.
#[derive(Debug)]
pub(crate) struct Shutdown {
    transfer_deadline: Millis,
    /// `None` once the pending writes are abandoned.
    sync_deadline: Option<Millis>,
    deadline: Millis,
    remaining_replicas: Vec<ReplicaHandle>,
}

pub(crate) struct Process {
    pub id: u64,
    pub start_time: Millis,
    pub config: ReplicaConfig,
    pub shared: Rc<SharedState>,
    /// The length of this node's own `members`.
    pub own_listed_count: usize,
    /// A copy of the table, for the next messages.
    pub start_times: Rc<StartTimes>,
    /// The last table that was merged from each peer.
    merged_tables: BTreeMap<usize, Rc<StartTimes>>,
    pub is_saving_start_times: bool,
    pub replicas: BTreeMap<GroupId, HostedReplica>,
    /// The writes that are not durable, oldest first. A sync is scheduled unless it is empty.
    pub writes: VecDeque<QueuedWrite>,
    pub reports: BTreeMap<usize, (Rc<Report>, Millis)>,
    pub probed_groups: BTreeSet<GroupId>,
    pub has_current_metadata: bool,
    /// The leader of the metadata group plans no change before this time.
    pub next_plan_time: Millis,
    pub shutdown: Option<Shutdown>,
    tick_count: u64,
}

impl Process {
    pub fn get_metadata(&self) -> Rc<ClusterState> {
        let machine = self.replicas[&GroupId::Metadata].machine.borrow();
        machine
            .cluster
            .clone()
            .expect("the metadata group has a cluster state")
    }

    pub fn list_founders(&self) -> Vec<StoreNodeId> {
        list_founders(self.config.configured_nodes.iter().copied())
    }

    /// Returns whether the table has changed.
    pub fn merge_start_times(&mut self, sender: usize, start_times: &Rc<StartTimes>) -> bool {
        let previous_table = self.merged_tables.insert(sender, start_times.clone());
        if previous_table.is_some_and(|table| Rc::ptr_eq(&table, start_times)) {
            return false;
        }
        let mut table = self.shared.table.borrow_mut();
        let change_count = table.get_change_count();
        (table.merge_start_times(start_times)).expect("a node has one process at a time");
        let has_changed = table.get_change_count() != change_count;
        if has_changed {
            self.start_times = Rc::new(table.get_start_times().clone());
        }
        has_changed
    }
}

impl World {
    pub fn start_process(&mut self, node: usize) {
        if self.nodes[node].process.is_some() || self.nodes[node].is_dead {
            return;
        }
        self.print_trace(1, format_args!("node {node} starts"));
        let (id, node_count, node_id) = (self.allocate_id(), self.nodes.len(), to_node_id(node));
        let mut table = StartTimeTable::new(node_id, id, self.rng.random());
        table.merge_saved_times(&self.nodes[node].disk.data.start_times);
        let process = Process {
            id,
            start_time: self.get_time(),
            config: ReplicaConfig {
                node_id,
                configured_nodes: (0..node_count).map(to_node_id).collect(),
                node_timeout: Duration::from_millis(self.profile.node_timeout_ms),
                max_message_bytes: self.profile.max_message_bytes,
                max_unapplied_bytes: self.profile.max_unapplied_bytes,
                max_retained_bytes: self.profile.max_retained_bytes,
            },
            own_listed_count: node_count,
            start_times: Rc::new(table.get_start_times().clone()),
            shared: Rc::new(SharedState {
                clock: self.clock.clone(),
                bug: self.options.bug,
                table: table.into(),
                listed_node_count: node_count.into(),
            }),
            merged_tables: BTreeMap::new(),
            is_saving_start_times: true,
            replicas: BTreeMap::new(),
            writes: VecDeque::new(),
            reports: BTreeMap::new(),
            probed_groups: BTreeSet::new(),
            has_current_metadata: false,
            next_plan_time: 0,
            shutdown: None,
            tick_count: 0,
        };
        let origin = Origin::for_metadata(node_id, process.list_founders());
        self.nodes[node].process = Some(process);
        self.open_replica(
            node,
            GroupId::Metadata,
            History::default(),
            origin,
            Entrance::Isolated,
        );
        let mut groups = Vec::from_iter(self.nodes[node].disk.logs.keys().copied());
        groups.retain(|group| *group != GroupId::Metadata);
        for group in groups {
            match self.nodes[node].disk.logs[&group].state {
                StoredReplica::Live(_) => self.reopen_replica(node, group, Entrance::Isolated),
                // A crash interrupted the removal.
                StoredReplica::Removed(..) => drop(self.nodes[node].disk.data.files.remove(&group)),
            }
        }
        let (tick_delay, disk_delay) = (self.draw_delay(TICK_MS), self.draw_disk_delay(node));
        self.schedule_for_process(tick_delay, node, ProcessEvent::Tick);
        self.schedule_for_process(disk_delay, node, ProcessEvent::SaveStartTimes);
    }

    /// Ends the node's process. A random prefix of its pending writes is durable.
    pub fn stop_process(&mut self, node: usize) {
        let Some(mut process) = self.nodes[node].process.take() else {
            return;
        };
        self.print_trace(1, format_args!("node {node} stops"));
        (
            self.nodes[node].resume_time,
            self.nodes[node].timer_resume_time,
        ) = (0, 0);
        let write_count = self.rng.random_range(0..=process.writes.len());
        for queued in process.writes.drain(..write_count) {
            self.nodes[node]
                .disk
                .write_log(queued.handle.group, queued.write);
        }
    }

    pub fn schedule_start(&mut self, node: usize) {
        let delay = self.draw_duration(self.profile.max_downtime_ms);
        self.schedule_event(delay, Event::Start(node));
    }

    pub fn tick_process(&mut self, node: usize) {
        let process = self.get_process(node);
        let tick_count = process.tick_count;
        process.tick_count += 1;
        if tick_count.is_multiple_of(TICKS_PER_REPORT) {
            self.send_reports(node);
            self.reconcile_replicas(node, false);
        }
        for handle in self.list_handles(node) {
            self.run_event(handle, Replica::tick);
            if self.profile.has_failure_detector {
                self.monitor_leader(handle);
            }
            if self.rng.random_bool(self.profile.checkpoint_probability) {
                self.write_checkpoint(handle);
            }
            if tick_count.is_multiple_of(TICKS_PER_COMPACTION) {
                self.compact_log(handle);
            }
        }
        // The clocks of two nodes differ by up to 4%.
        let stall_ms = self.nodes[node]
            .timer_resume_time
            .saturating_sub(self.get_time());
        let delay = stall_ms + TICK_MS - 1 + self.draw_delay(2);
        self.schedule_for_process(delay, node, ProcessEvent::Tick);
    }

    /// Suspects a leader that does not answer this node's echo requests.
    fn monitor_leader(&mut self, handle: ReplicaHandle) {
        let hosted = self.find_replica_mut(handle);
        let Some(leader_id) = hosted.and_then(|hosted| hosted.replica.get_followed_leader()) else {
            return;
        };
        let (node, leader) = (handle.node, leader_id.0 as usize);
        let partition = (self.find_partition(node, leader)).or(self.find_partition(leader, node));
        if !self.is_running(leader) || partition.is_some() {
            self.run_event(handle, |replica| replica.suspect_node(leader_id));
        }
    }

    /// Starts the steps of `StoreNode::shutdown`.
    pub fn start_shutdown(&mut self, node: usize) {
        if !self.is_running(node) || self.get_process(node).shutdown.is_some() {
            return;
        }
        let remaining_replicas = self.list_handles(node);
        for handle in &remaining_replicas {
            self.run_event(*handle, Replica::resign_leadership);
        }
        let transfer_deadline = self.get_time() + ELECTION_TIMEOUT_MS;
        self.get_process(node).shutdown = Some(Shutdown {
            transfer_deadline,
            sync_deadline: Some(transfer_deadline + SHUTDOWN_SYNC_TIMEOUT_MS),
            deadline: transfer_deadline + 3 * ELECTION_TIMEOUT_MS,
            remaining_replicas,
        });
        self.schedule_for_process(0, node, ProcessEvent::AdvanceShutdown);
    }

    pub fn advance_shutdown(&mut self, node: usize) {
        let time = self.get_time();
        let process = self.get_process(node);
        let mut shutdown = process.shutdown.take().expect("the shutdown has started");
        let mut replicas = process.replicas.values().map(|hosted| &hosted.replica);
        if time >= shutdown.transfer_deadline || !replicas.any(Replica::is_transferring_leadership)
        {
            shutdown.transfer_deadline = 0;
            if (shutdown.sync_deadline.take_if(|deadline| time >= *deadline)).is_some() {
                self.abandon_pending_writes(node);
            }
            (shutdown.remaining_replicas)
                .retain(|handle| self.run_event(*handle, Replica::advance_shutdown) == Some(true));
        }
        if shutdown.remaining_replicas.is_empty() || time >= shutdown.deadline {
            self.stop_process(node);
            self.schedule_start(node);
            // The leader is usually the witness.
            let leader = (self.find_leader(GroupId::Database(DatabaseId(0))))
                .map(|hosted| hosted.handle.node);
            return self.fire_trigger_with_peer(node, leader, Trigger::Shutdown);
        }
        self.get_process(node).shutdown = Some(shutdown);
        self.schedule_for_process(SHUTDOWN_STEP_MS, node, ProcessEvent::AdvanceShutdown);
    }

    /// Saves each witness outside the log. The next start reads it with the log's state.
    fn abandon_pending_writes(&mut self, node: usize) {
        for handle in self.list_handles(node) {
            let witness = self.run_event(handle, |replica| {
                replica.abandon_pending_writes();
                replica.get_durable_state().witness
            });
            let Some(witness) = witness.flatten() else {
                continue;
            };
            let node = &mut self.nodes[node];
            let queued_writes = (node
                .process
                .iter_mut()
                .flat_map(|process| &mut process.writes))
            .filter(|queued| queued.handle == handle);
            let stored_state = (node.disk.logs.get_mut(&handle.group)).map(|log| &mut log.state);
            for state in (queued_writes.map(|queued| &mut queued.write.state)).chain(stored_state) {
                if let StoredReplica::Live(state) = state {
                    state.witness = Some(witness);
                }
            }
        }
    }
}
