//! Clients that create databases, write to them and read from them.

use std::time::Duration;

use pagestage_consensus::{Health, MetadataCommand};
use pagestage_proto::admin::GroupId;
use pagestage_proto::{DatabaseId, encode};
use rand::RngExt;
use rand::seq::IteratorRandom;

use crate::faults::Trigger;
use crate::process::Replica;
use crate::world::{Event, Millis, ReplicaHandle, World, to_node_id};

const READ_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const READ_TIMEOUT_MS: Millis = 1000;

/// The longest interval between requests while no faults are injected.
const MAX_IDLE_INTERVAL_MS: Millis = 100;

/// Who waits for the outcome of an entry.
#[derive(Debug)]
pub(crate) enum Proposer {
    /// It sent its write at this time.
    Writer(Millis),
    /// The first attach of the database that this replica leads.
    Attach(ReplicaHandle),
    Planner,
    Operator,
}

/// What follows a read barrier.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadPurpose {
    Query,
    Reconcile,
    CreateDatabase(DatabaseId),
    RemoveFounders(DatabaseId),
}

#[derive(Debug)]
pub(crate) struct Read {
    purpose: ReadPurpose,
    sequence: u64,
    /// The highest index that was acknowledged when the read started.
    acknowledged_index: u64,
    read_index: Option<u64>,
    deadline: Millis,
}

impl World {
    /// Sends one request to a replica that considers itself the leader of a random database.
    pub fn send_request(&mut self) {
        let max_interval = match self.is_injecting_faults {
            true => self.profile.max_request_interval_ms,
            false => MAX_IDLE_INTERVAL_MS,
        };
        let delay = 1 + self.draw_delay(max_interval / u64::from(self.profile.database_count));
        self.schedule_event(delay, Event::Request);
        let database = DatabaseId(self.rng.random_range(0..self.profile.database_count));
        self.send_request_to(database);
    }

    pub fn send_request_to(&mut self, database: DatabaseId) {
        let group = GroupId::Database(database);
        if !self.is_injecting_faults && self.checker.has_made_progress(group) {
            return;
        }
        let leaders = Vec::from_iter(
            (self.iterate_replicas(group))
                .filter(|hosted| hosted.replica.is_leader() && self.is_running(hosted.handle.node))
                .map(|hosted| hosted.handle),
        );
        let Some(handle) = leaders.into_iter().choose(&mut self.rng) else {
            return self.place_database(database);
        };
        let (state, is_query) = (
            self.get_process(handle.node).get_metadata(),
            self.rng.random_bool(0.3),
        );
        let is_metadata_serving = (self.find_replica(handle.node, GroupId::Metadata))
            .is_some_and(|hosted| hosted.replica.is_released());
        let (data, time) = (self.allocate_id().to_le_bytes().to_vec(), self.get_time());
        let max_unapplied_bytes = self.profile.max_unapplied_bytes;
        let hosted = self.find_replica_mut(handle).expect("the replica is open");
        if is_metadata_serving && state.has_lost_creation(database, hosted.replica.get_history()) {
            // The node refuses the request, and removes the replica shortly.
        } else if !hosted.is_founded && !hosted.machine.borrow().has_command {
            self.start_read(handle, ReadPurpose::RemoveFounders(database));
        } else if is_query {
            self.start_read(handle, ReadPurpose::Query);
        } else if hosted.replica.count_unapplied_bytes() < max_unapplied_bytes {
            self.run_event(handle, |replica| {
                replica.propose_entry(data, Proposer::Writer(time))
            });
        }
    }

    /// Asks a voter of the metadata group to place `database`, unless that node knows its placement.
    fn place_database(&mut self, database: DatabaseId) {
        let node = self.choose_member(GroupId::Metadata);
        if self.is_running(node)
            && let Some(handle) = self.find_handle(node, GroupId::Metadata)
            && let state = self.get_process(node).get_metadata()
            && !state.members.is_empty()
            && !state.placements.contains_key(&GroupId::Database(database))
            && self.collect_unrecorded_zones(&state).is_empty()
        {
            self.start_read(handle, ReadPurpose::CreateDatabase(database));
        }
    }

    /// Proposes `command` to the node's replica of the metadata group, which forwards it to the leader.
    pub fn propose_metadata_change(
        &mut self,
        node: usize,
        command: &MetadataCommand,
        proposer: Proposer,
    ) {
        if let Some(handle) = self.find_handle(node, GroupId::Metadata) {
            self.print_trace(1, format_args!("node {node} proposes {command:?}"));
            self.run_event(handle, |replica| {
                replica.propose_entry(encode(command), proposer)
            });
        }
    }

    /// The replica has just applied the entry of `proposer`.
    pub fn acknowledge_proposal(&mut self, handle: ReplicaHandle, proposer: Proposer) {
        let hosted = self.find_replica_mut(handle).expect("the replica is open");
        let (history, machine) = (hosted.get_history_id(), hosted.machine.clone());
        self.checker
            .record_acknowledgement(handle.group, history, &machine.borrow());
        match proposer {
            Proposer::Writer(send_time) => {
                self.counts.writes += 1;
                self.checker.record_progress(handle.group, send_time);
                self.fire_trigger(handle.node, Trigger::Acknowledgement);
            }
            Proposer::Attach(leader) => {
                if let Some(hosted) = self.find_replica_mut(leader) {
                    hosted.is_founded = true;
                }
            }
            Proposer::Planner => self.get_process(handle.node).next_plan_time = 0,
            Proposer::Operator => {}
        }
    }

    /// Starts a read barrier, unless the node already waits for one with this purpose.
    pub fn start_read(&mut self, handle: ReplicaHandle, purpose: ReadPurpose) {
        let Some(history) = self
            .find_replica_mut(handle)
            .map(|hosted| hosted.get_history_id())
        else {
            return;
        };
        let acknowledged_index = self.checker.get_acknowledged_index(handle.group, history);
        let deadline = self.get_time() + READ_TIMEOUT_MS;
        let hosted = self.find_replica_mut(handle).expect("the replica is open");
        if purpose == ReadPurpose::Query || hosted.reads.iter().all(|read| read.purpose != purpose)
        {
            let sequence = hosted.replica.get_next_read_sequence();
            hosted.reads.push(Read {
                purpose,
                sequence,
                acknowledged_index,
                read_index: None,
                deadline,
            });
            self.poll_reads(handle);
        }
    }

    /// Must follow each event of the replica.
    pub fn poll_reads(&mut self, handle: ReplicaHandle) {
        let time = self.get_time();
        let Some(hosted) = self
            .find_replica_mut(handle)
            .filter(|hosted| !hosted.reads.is_empty())
        else {
            return;
        };
        let (replica, reads) = (&hosted.replica, &mut hosted.reads);
        // Only the metadata group serves requests on followers.
        reads.retain(|read| {
            time < read.deadline && (handle.group == GroupId::Metadata || replica.is_leader())
        });
        if (reads.iter()).any(|read| replica.needs_read_request(read.sequence, READ_RETRY_INTERVAL))
        {
            self.run_event(handle, Replica::request_read_index);
            return;
        }
        let completed_reads = Vec::from_iter(reads.extract_if(.., |read| {
            read.read_index = read.read_index.or(replica.get_read_index(read.sequence));
            read.read_index
                .is_some_and(|index| index <= replica.get_applied_index())
        }));
        let machine_index = hosted.machine.borrow().position.index;
        for read in completed_reads {
            self.counts.reads += 1;
            self.checker
                .check_read(handle, machine_index, read.acknowledged_index);
            self.complete_read(handle, read.purpose);
        }
    }

    fn complete_read(&mut self, handle: ReplicaHandle, purpose: ReadPurpose) {
        let node = handle.node;
        match purpose {
            ReadPurpose::Query => {}
            ReadPurpose::Reconcile => self.reconcile_replicas(node, true),
            ReadPurpose::CreateDatabase(database) => {
                let process = self.get_process(node);
                let incarnations = (process.reports.iter())
                    .map(|(peer, (report, _))| (to_node_id(*peer), report.process_id))
                    .collect();
                let state = process.get_metadata();
                let is_reachable = |peer| self.get_health(node, peer) == Health::Reachable;
                let command = state.build_creation(database, incarnations, is_reachable);
                self.propose_metadata_change(node, &command, Proposer::Operator);
            }
            ReadPurpose::RemoveFounders(database) => {
                let hosted = self.find_replica_mut(handle);
                if let Some(nodes) =
                    hosted.and_then(|hosted| hosted.replica.list_majority_with_entries())
                {
                    let command = MetadataCommand::RemoveFounders { database, nodes };
                    self.propose_metadata_change(node, &command, Proposer::Attach(handle));
                }
            }
        }
    }
}
