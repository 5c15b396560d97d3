//! Opens and removes a node's replicas as the placements change, and plans those changes. The store
//! does this in its modules `groups` and `maintenance`.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use pagestage_consensus::{
    Bug, ClusterState, DiskUsage, Entrance, FileAction, FoundingId, Health, History, LeaderReport,
    MetadataCommand, Origin, Placement, Planner, ReplicaChange, Target, plan_file_action,
    recover_log,
};
use pagestage_proto::admin::GroupId;
use pagestage_proto::{DatabaseId, StoreAddress, StoreNodeId};
use rand::RngExt;

use crate::disk::{Files, Machine, Recovery};
use crate::driver::Completion;
use crate::network::{Payload, Report};
use crate::process::{ELECTION_TIMEOUT_MS, HostedReplica, Replica, SimulatedEnvironment};
use crate::workload::{Proposer, ReadPurpose};
use crate::world::{Millis, Node, ReplicaHandle, World, to_node_id};

const REPORT_LIFETIME_MS: Millis = 2 * ELECTION_TIMEOUT_MS;

/// A node of a larger cluster reports only to the metadata group's voters and to one other node.
const MAX_FULLY_REPORTING_NODES: usize = 5;

/// The leader of the metadata group waits this long for the outcome of a command.
const PLAN_TIMEOUT_MS: Millis = 1000;

pub(crate) fn build_address(node: usize) -> StoreAddress {
    StoreAddress {
        id: to_node_id(node),
        address: String::new(),
    }
}

impl World {
    /// Opens a replica whose log has a record.
    pub fn reopen_replica(&mut self, node: usize, group: GroupId, entrance: Entrance) {
        self.get_process(node).has_current_metadata &= group != GroupId::Metadata;
        self.open_replica(node, group, History::default(), Origin::Joiner, entrance);
    }

    pub fn open_replica(
        &mut self,
        node: usize,
        group: GroupId,
        first_history: History,
        origin: Origin,
        entrance: Entrance,
    ) {
        let (handle, seed) = (
            ReplicaHandle {
                node,
                group,
                id: self.allocate_id(),
            },
            self.rng.random(),
        );
        let Node { disk, process, .. } = &mut self.nodes[node];
        let process = process.as_mut().expect("the node runs");
        let stored = disk.read_state(group);
        let files = (disk.data.files.entry(group)).or_insert_with(|| Files {
            machine: Machine::new(group),
            history: History::default(),
        });
        let (history, action) = plan_file_action(
            stored,
            Some(&files.history),
            first_history,
            files.machine.position,
        );
        if action == FileAction::Replace && self.options.bug != Some(Bug::IgnoreHistory) {
            files.machine = Machine::new(group);
        }
        files.history = history.clone();

        let mut machine = files.machine.clone();
        let mut recovery = Recovery {
            group,
            log: disk.logs.get(&group),
            machine: &mut machine,
            checker: &mut self.checker,
        };
        let log = recover_log(&mut recovery, &process.config, group, &history, origin)
            .unwrap_or_else(|error| panic!("node {node} cannot recover: {error}"));
        if group == GroupId::Metadata {
            files.machine = machine.clone();
        }
        let machine = Rc::new(RefCell::new(machine));
        let environment = SimulatedEnvironment {
            shared: process.shared.clone(),
            machine: machine.clone(),
        };
        let replica = Replica::open(
            group,
            process.config.clone(),
            environment,
            log,
            entrance,
            seed,
        )
        .unwrap_or_else(|error| panic!("node {node} cannot open {group}: {error}"));
        let hosted = HostedReplica {
            handle,
            replica,
            machine,
            apply_queue: Vec::new(),
            reads: Vec::new(),
            is_founded: false,
            has_conflict: false,
            campaign_term: 0,
            observation: None,
        };
        process.replicas.insert(group, hosted);
        self.run_event(handle, |_| {});
    }

    /// `has_passed_barrier` says that a read barrier of the metadata group has just ended.
    pub fn reconcile_replicas(&mut self, node: usize, has_passed_barrier: bool) {
        for handle in self.list_handles(node) {
            let hosted = self.find_replica_mut(handle);
            if let Some((write, entrance)) =
                hosted.and_then(|hosted| hosted.replica.close_for_history_change())
            {
                self.submit_write(handle, write, Completion::Reopen(entrance));
            }
        }
        let Some(hosted) = self.find_replica(node, GroupId::Metadata) else {
            return;
        };
        let (metadata, is_serving) = (hosted.handle, hosted.replica.is_released());
        let process = self.get_process(node);
        process.has_current_metadata |= has_passed_barrier;
        let (state, has_current_metadata) = (process.get_metadata(), process.has_current_metadata);
        let probed_groups = std::mem::take(&mut process.probed_groups);
        let target = state.build_metadata_target(&process.list_founders());
        let zones = target.zones.clone();
        self.set_target(metadata, target);

        for handle in self.list_handles(node) {
            if let GroupId::Database(database) = handle.group
                && let Some(hosted) = self.find_replica_mut(handle)
                && has_current_metadata
                && state.has_lost_creation(database, hosted.replica.get_history())
            {
                self.remove_replica(handle);
            }
        }
        let mut needs_barrier = !has_current_metadata;
        for (database, placement) in state.iterate_databases() {
            let group = GroupId::Database(database);
            let hosted = self.get_process(node).replicas.get(&group);
            let (handle, is_excluded) = hosted
                .map(|hosted| (hosted.handle, hosted.replica.is_excluded()))
                .unzip();
            let change = placement.plan_replica_change(
                to_node_id(node),
                is_excluded,
                probed_groups.contains(&group),
            );
            match (change.filter(|_| is_serving), handle) {
                (Some(ReplicaChange::Create), _) => {
                    needs_barrier |=
                        !self.create_replica(node, &state, database, placement, has_passed_barrier);
                }
                (Some(ReplicaChange::Remove), Some(handle)) => self.remove_replica(handle),
                _ => {}
            }
            if let Some(handle) = self.find_handle(node, group) {
                self.set_target(
                    handle,
                    placement.build_target(&state, &zones, has_current_metadata),
                );
            }
        }
        if needs_barrier && is_serving && !has_passed_barrier {
            self.start_read(metadata, ReadPurpose::Reconcile);
        }
        self.plan_metadata_change(metadata, &state);
    }

    fn set_target(&mut self, handle: ReplicaHandle, mut target: Target) {
        let is_stalled = |node: &&StoreNodeId| {
            self.nodes[node.0 as usize].disk_resume_time > self.get_time() + ELECTION_TIMEOUT_MS
        };
        target.slow_node = target.voters.iter().find(is_stalled).copied();
        self.run_event(handle, |replica| replica.set_target(target));
    }

    /// Returns false if the replica's origin needs a read barrier.
    fn create_replica(
        &mut self,
        node: usize,
        state: &ClusterState,
        database: DatabaseId,
        placement: &Placement,
        has_passed_barrier: bool,
    ) -> bool {
        let read_current_placement = || has_passed_barrier.then(|| placement.clone());
        let origin = placement.choose_origin(
            to_node_id(node),
            self.get_process(node).id,
            read_current_placement,
        );
        let (group, history) = (
            GroupId::Database(database),
            state.get_first_history(database),
        );
        (origin.map(|origin| self.open_replica(node, group, history, origin, Entrance::Isolated)))
            .is_some()
    }

    fn remove_replica(&mut self, handle: ReplicaHandle) {
        if let Some(hosted) = self.find_replica_mut(handle) {
            let write = hosted.replica.close_for_removal();
            self.submit_write(handle, write, Completion::DeleteFiles);
        }
    }

    pub fn send_reports(&mut self, node: usize) {
        let node_count = self.nodes.len();
        let other_node = self.rng.random_range(0..node_count);
        let process = self.get_process(node);
        let state = process.get_metadata();
        let report = Rc::new(Report {
            process_id: process.id,
            is_member: state.members.contains_key(&to_node_id(node)),
            led_groups: (process.replicas.values())
                .filter(|hosted| !hosted.replica.is_closed())
                .filter_map(|hosted| hosted.replica.build_leader_report())
                .collect(),
        });
        let voters = &process.replicas[&GroupId::Metadata]
            .replica
            .get_configuration()
            .voters;
        let mut receivers = Vec::from_iter(0..process.shared.listed_node_count.get());
        receivers.retain(|receiver| {
            *receiver != node
                && (node_count <= MAX_FULLY_REPORTING_NODES
                    || *receiver == other_node
                    || voters.contains(&to_node_id(*receiver)))
        });
        for receiver in receivers {
            self.send_payload(node, receiver, Payload::Report(report.clone()));
        }
        self.record_report(node, node, report);
    }

    /// Returns the health of `peer` as `node` sees it.
    pub fn get_health(&self, node: usize, peer: StoreNodeId) -> Health {
        let process = self.nodes[node].process.as_ref().expect("the node runs");
        let report_time = (process.reports.get(&(peer.0 as usize))).map(|(_, time)| *time);
        match self.get_time() - report_time.unwrap_or(process.start_time) {
            ..REPORT_LIFETIME_MS if report_time.is_some() => Health::Reachable,
            age if age < self.profile.node_timeout_ms => Health::Unreachable,
            _ => Health::Lost,
        }
    }

    pub fn iterate_leader_reports(&self, node: usize) -> impl Iterator<Item = &LeaderReport> {
        (self.nodes[node]
            .process
            .iter()
            .flat_map(|process| process.reports.values()))
        .filter(|(_, time)| self.get_time() - time < REPORT_LIFETIME_MS)
        .flat_map(|(report, _)| &report.led_groups)
    }

    /// Returns the report of each group's newest leader that `node` hears.
    pub fn collect_leader_reports(&self, node: usize) -> BTreeMap<GroupId, LeaderReport> {
        let mut reports = Vec::from_iter(self.iterate_leader_reports(node));
        reports.sort_by_key(|report| report.term);
        (reports
            .into_iter()
            .map(|report| (report.group, report.clone())))
        .collect()
    }

    /// Returns the zones of the members that `state` does not have yet.
    pub fn collect_unrecorded_zones(
        &self,
        state: &ClusterState,
    ) -> BTreeMap<StoreNodeId, Option<String>> {
        (state.members.values())
            .filter(|member| member.zone.is_none() && self.profile.zone_count > 0)
            .map(|member| (member.id, self.profile.get_zone(member.id.0 as usize)))
            .collect()
    }

    fn plan_metadata_change(&mut self, metadata: ReplicaHandle, state: &ClusterState) {
        let (node, time) = (metadata.node, self.get_time());
        let is_leader = self
            .find_replica_mut(metadata)
            .is_some_and(|hosted| hosted.replica.is_leader());
        if !is_leader || time < self.get_process(node).next_plan_time {
            return;
        }
        let unrecorded_zones = self.collect_unrecorded_zones(state);
        let command = if state.members.is_empty() {
            Some(MetadataCommand::Found {
                members: (0..self.nodes.len()).map(build_address).collect(),
                voters: self.get_process(node).list_founders(),
                founding_id: FoundingId(1),
            })
        } else if !unrecorded_zones.is_empty() {
            Some(MetadataCommand::SetZones(unrecorded_zones))
        } else if state.has_extra_voters != self.profile.has_extra_voters {
            Some(MetadataCommand::SetExtraVoters(
                self.profile.has_extra_voters,
            ))
        } else {
            Planner::new(
                state,
                |peer| self.get_health(node, peer),
                DiskUsage::default(),
            )
            .plan_command(self.collect_leader_reports(node))
        };
        if let Some(command) = command {
            self.get_process(node).next_plan_time = time + PLAN_TIMEOUT_MS;
            self.propose_metadata_change(node, &command, Proposer::Planner);
        }
    }
}
