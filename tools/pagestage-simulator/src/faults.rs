//! The faults, and the operator's commands.
//!
//! Any number of nodes can crash, pause or be cut off at once. Only one disk at a time is old or empty:
//! another one may follow once the first has caught up (P5).

use pagestage_consensus::MetadataCommand;
use pagestage_proto::DatabaseId;
use pagestage_proto::admin::{GroupId, ReplicaRole};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::disk::Disk;
use crate::hosting::build_address;
use crate::network::{NodeSet, Partition};
use crate::process::{ELECTION_TIMEOUT_MS, HostedReplica, Replica};
use crate::workload::Proposer;
use crate::world::{Event, Millis, Node, World, to_node_id};

const MAX_BACKUP_COUNT: usize = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fault {
    Crash,
    /// All nodes, or those of one zone, crash together.
    PowerLoss,
    Shutdown,
    Pause,
    StallDisk,
    /// The node handles messages, but its timers stop. A former leader or a candidate then lingers.
    StallTimers,
    EmptyDisk,
    RestoreDisk,
    /// Only the log device or only the data device is old or empty.
    RestoreDevice,
    /// Cuts off one node, in both directions or in one.
    IsolateNode,
    /// Separates two random sets of nodes, in both directions or in one.
    SplitNetwork,
    /// Cuts a random half of the links from each node.
    CutRandomLinks,
    CutLink,
    /// A leader or a candidate reaches only some voters, and one of those then forgets its answer.
    HideAnswer,
    /// A failure detector is wrong.
    SuspectLeader,
    /// A client cannot reach a leader.
    RequestTakeover,
    /// Gives a group another placement, as overlapping decisions of the planner can.
    MoveGroup,
    /// Drains a node or cancels its drain, adds a node, removes one stopped node, or switches the extra voters.
    ChangeMembers,
    Override,
}

pub(crate) const FAULTS: [Fault; 19] = {
    use Fault::*;
    [
        Crash,
        PowerLoss,
        Shutdown,
        Pause,
        StallDisk,
        StallTimers,
        CutRandomLinks,
        EmptyDisk,
        RestoreDisk,
        RestoreDevice,
        IsolateNode,
        SplitNetwork,
        CutLink,
        HideAnswer,
        SuspectLeader,
        RequestTakeover,
        MoveGroup,
        ChangeMembers,
        Override,
    ]
};

/// An event after which a fault on the same node is most likely to find a bug.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Trigger {
    Campaign,
    Vote,
    Election,
    /// A follower has acknowledged entries to its leader.
    Append,
    Acknowledgement,
    ConfigurationChange,
    Snapshot,
    Release,
    Shutdown,
    HistoryChange,
}

pub(crate) const TRIGGERS: [Trigger; 10] = {
    use Trigger::*;
    [
        Campaign,
        Vote,
        Election,
        Append,
        Acknowledgement,
        ConfigurationChange,
        Snapshot,
        Release,
        Shutdown,
        HistoryChange,
    ]
};

impl World {
    /// Returns a duration of at most `max_duration` that is often short.
    pub fn draw_duration(&mut self, max_duration: Millis) -> Millis {
        let shift = self.rng.random_range(0..3) * 2;
        self.draw_delay(max_duration >> shift)
    }

    pub fn fire_trigger(&mut self, node: usize, trigger: Trigger) {
        self.fire_trigger_with_peer(node, None, trigger);
    }

    /// `peer` relies on what `node` has just done.
    pub fn fire_trigger_with_peer(&mut self, node: usize, peer: Option<usize>, trigger: Trigger) {
        let (_, probability) = self.profile.triggers[trigger as usize];
        if self.is_injecting_faults && self.rng.random_bool(probability) {
            let delay = self.draw_delay(2);
            self.schedule_event(delay, Event::TriggeredFault(node, peer, trigger));
        }
    }

    fn choose_group(&mut self) -> GroupId {
        match self.rng.random_range(0..=self.profile.database_count) {
            0 => GroupId::Metadata,
            number => GroupId::Database(DatabaseId(number - 1)),
        }
    }

    /// Returns a voter of `group` according to one of its replicas, or any node.
    pub fn choose_member(&mut self, group: GroupId) -> usize {
        let (node, random_index) = (
            self.rng.random_range(0..self.nodes.len()),
            self.rng.random_range(0..60),
        );
        let hosted =
            (self.find_replica(node, group)).or_else(|| self.iterate_replicas(group).next());
        let voters = hosted.map_or(&[][..], |hosted| &hosted.replica.get_configuration().voters);
        (voters.iter().cycle().nth(random_index)).map_or(node, |voter| voter.0 as usize)
    }

    pub fn inject_random_fault(&mut self) {
        if !self.is_injecting_faults {
            return;
        }
        let delay = self.draw_delay(self.profile.max_fault_interval_ms);
        self.schedule_event(delay, Event::RandomFault);
        let group = self.choose_group();
        let node = match self.rng.random_range(0..4) {
            0 => self.rng.random_range(0..self.nodes.len()),
            1 if let Some(leader) = self.find_leader(group) => leader.handle.node,
            _ => self.choose_member(group),
        };
        self.inject_fault(node, group);
        let node = self.choose_member(group);
        self.back_up_disk(node);
    }

    pub fn inject_triggered_fault(&mut self, node: usize, peer: Option<usize>, trigger: Trigger) {
        if self.is_injecting_faults {
            self.print_trace(
                1,
                format_args!("{trigger:?} on node {node} triggers a fault"),
            );
            let group = self.choose_group();
            // A forgotten vote or acknowledgement matters only if the node that counted it is cut off.
            if let Some(peer) = peer.filter(|_| self.profile.isolates_peers) {
                let end_time = self.get_time() + self.draw_delay(self.profile.max_outage_ms);
                self.nodes[peer].timer_resume_time = end_time;
                let receivers = !(1 << peer | NodeSet::from(self.rng.random_bool(0.5)) << node);
                self.add_partition(1 << peer, receivers, end_time);
            }
            let has_promised =
                peer.is_some() || matches!(trigger, Trigger::Shutdown | Trigger::Release);
            match has_promised && self.profile.forgets_promises {
                true => self.damage_disk(node, Fault::RestoreDisk),
                false => self.inject_fault(node, group),
            }
        }
    }

    pub fn back_up_disk(&mut self, node: usize) {
        let Node { disk, backups, .. } = &mut self.nodes[node];
        if backups.len() == MAX_BACKUP_COUNT {
            backups.swap_remove(self.rng.random_range(0..MAX_BACKUP_COUNT));
        }
        backups.push(disk.clone());
    }

    fn inject_fault(&mut self, node: usize, group: GroupId) {
        let fault = *self
            .profile
            .faults
            .choose(&mut self.rng)
            .expect("a fault is enabled");
        self.print_trace(1, format_args!("FAULT {fault:?}, node {node}, {group}"));
        self.counts.faults += 1;
        let end_time = self.get_time() + self.draw_duration(self.profile.max_outage_ms);
        match fault {
            Fault::Crash => self.crash_node(node),
            Fault::PowerLoss => {
                let step = *[1, self.profile.zone_count.max(1) as usize]
                    .choose(&mut self.rng)
                    .expect("two steps");
                ((node % step..self.nodes.len()).step_by(step))
                    .for_each(|node| self.crash_node(node));
            }
            Fault::Shutdown => self.start_shutdown(node),
            Fault::Pause => {
                self.nodes[node].resume_time = end_time.max(self.nodes[node].resume_time)
            }
            Fault::StallDisk => self.nodes[node].disk_resume_time = end_time,
            Fault::StallTimers => self.nodes[node].timer_resume_time = end_time,
            Fault::CutRandomLinks => {
                for sender in 0..self.nodes.len() {
                    let receivers = self.rng.random::<NodeSet>();
                    self.push_partition(1 << sender, receivers, end_time);
                }
            }
            Fault::EmptyDisk | Fault::RestoreDisk | Fault::RestoreDevice => {
                self.damage_disk(node, fault)
            }
            Fault::IsolateNode => self.add_partition(1 << node, !(1 << node), end_time),
            Fault::SplitNetwork => {
                let side = self.rng.random::<NodeSet>() | 1 << node;
                self.add_partition(side, !side, end_time);
            }
            Fault::CutLink => {
                let peer = self.choose_member(group);
                self.add_partition(1 << node, 1 << peer, end_time);
            }
            Fault::HideAnswer => self.hide_answer(node, group),
            Fault::SuspectLeader | Fault::RequestTakeover => {
                self.disturb_leader(node, group, fault)
            }
            Fault::MoveGroup => self.move_group(group),
            Fault::ChangeMembers => self.change_members(node),
            Fault::Override => {
                for node in 0..self.nodes.len() {
                    if self.rng.random_bool(0.8) {
                        self.override_quarantine(node);
                    }
                }
            }
        }
    }

    /// Delays the messages from `node`, if it campaigns, or else from the leader, to all but a few voters.
    /// One of those restarts from a backup once it has answered, and cannot reach the sender.
    fn hide_answer(&mut self, node: usize, group: GroupId) {
        let is_candidate =
            |hosted: &&HostedReplica| hosted.replica.get_role() == ReplicaRole::Candidate;
        let hosted =
            (self.find_replica(node, group).filter(is_candidate)).or(self.find_leader(group));
        let Some(sender) = hosted.map(|hosted| hosted.handle.node) else {
            return;
        };
        let voter = self.choose_member(group);
        let mut reached_nodes: NodeSet = 1 << voter;
        for _ in 0..self.rng.random_range(0..3) {
            reached_nodes |= 1 << self.choose_member(group);
        }
        let answer_delay = 2 * (self.profile.max_network_delay_ms + self.profile.max_disk_delay_ms);
        let end_time = self.get_time()
            + answer_delay
            + ELECTION_TIMEOUT_MS
            + self.draw_delay(2 * ELECTION_TIMEOUT_MS);
        self.partitions.push(Partition {
            senders: 1 << sender,
            receivers: !reached_nodes,
            is_buffering: true,
            end_time,
        });
        let has_elections = self.rng.random_bool(0.5);
        for node in 0..self.nodes.len() {
            if node == sender || (node != voter && !has_elections) {
                self.nodes[node].timer_resume_time = end_time + ELECTION_TIMEOUT_MS;
            }
        }
        self.back_up_disk(voter);
        if let GroupId::Database(database) = group {
            self.send_request_to(database);
        }
        let silent_nodes = (reached_nodes | 1 << sender) & !(1 << voter);
        self.schedule_event(
            answer_delay,
            Event::ForgetAnswer(voter, silent_nodes, end_time),
        );
    }

    pub fn forget_answer(&mut self, voter: usize, silent_nodes: NodeSet, end_time: Millis) {
        if self.is_injecting_faults {
            self.push_partition(1 << voter, silent_nodes, end_time + ELECTION_TIMEOUT_MS);
            self.damage_disk(voter, Fault::RestoreDisk);
        }
    }

    pub fn crash_node(&mut self, node: usize) {
        if self.nodes[node].process.is_some() {
            self.stop_process(node);
            self.schedule_start(node);
        }
    }

    fn add_partition(&mut self, left: NodeSet, right: NodeSet, end_time: Millis) {
        let directions = [(left, right), (right, left)];
        let indexes = [0..2, 0..2, 0..1, 1..2]
            .choose(&mut self.rng)
            .expect("four cases")
            .clone();
        for &(senders, receivers) in &directions[indexes] {
            self.push_partition(senders, receivers, end_time);
        }
    }

    fn push_partition(&mut self, senders: NodeSet, receivers: NodeSet, end_time: Millis) {
        let (is_buffering, time) = (self.rng.random_bool(0.5), self.get_time());
        self.print_trace(
            1,
            format_args!("from {senders:x} to {receivers:x} until {end_time} ms"),
        );
        self.partitions
            .retain(|partition| partition.end_time > time);
        self.partitions.push(Partition {
            senders,
            receivers,
            is_buffering,
            end_time,
        });
    }

    /// If another node's disk has not caught up, that one is damaged again instead.
    pub fn damage_disk(&mut self, node: usize, fault: Fault) {
        let node = (self.damaged_node.filter(|node| !self.has_caught_up(*node))).unwrap_or(node);
        self.damaged_node = Some(node);
        self.counts.damaged_disks += 1;
        self.crash_node(node);
        let Node { disk, backups, .. } = &mut self.nodes[node];
        let is_empty = fault == Fault::EmptyDisk
            || (fault == Fault::RestoreDevice && self.rng.random_bool(0.3));
        let backup = (backups.choose(&mut self.rng).filter(|_| !is_empty))
            .map_or_else(Disk::default, Disk::clone);
        let is_log_only = (fault == Fault::RestoreDevice).then(|| self.rng.random_bool(0.5));
        match is_log_only {
            None => *disk = backup,
            Some(true) => disk.logs = backup.logs,
            Some(false) => disk.data = backup.data,
        }
        self.print_trace(
            1,
            format_args!(
                "node {node} loses data: is_empty {is_empty}, is_log_only {is_log_only:?}"
            ),
        );
    }

    /// Returns whether the node's disk again has everything on which a group relies.
    fn has_caught_up(&self, node: usize) -> bool {
        self.list_groups().into_iter().all(|group| {
            let Some((history, voters)) = self.checker.get_latest_voters(group) else {
                return self.iterate_replicas(group).next().is_none();
            };
            match self.find_replica(node, group) {
                Some(hosted)
                    if hosted.replica.is_released() && hosted.get_history_id() == history =>
                {
                    !hosted.replica.has_pending_writes()
                }
                _ => {
                    let is_member = |hosted: &HostedReplica| {
                        hosted
                            .replica
                            .get_configuration()
                            .contains(to_node_id(node))
                    };
                    !voters.contains(&to_node_id(node))
                        && self.find_leader(group).is_some()
                        && !self.iterate_replicas(group).any(is_member)
                }
            }
        })
    }

    fn disturb_leader(&mut self, node: usize, group: GroupId, fault: Fault) {
        let hosted = self
            .find_replica(node, group)
            .filter(|_| self.is_running(node));
        if let Some((handle, Some(leader))) =
            hosted.map(|hosted| (hosted.handle, hosted.replica.get_followed_leader()))
        {
            self.run_event(handle, |replica| match fault {
                Fault::SuspectLeader => replica.suspect_node(leader),
                _ => replica.request_leadership(leader),
            });
        }
    }

    fn find_running_metadata_leader(&self) -> Option<usize> {
        Some(self.find_leader(GroupId::Metadata)?.handle.node).filter(|node| self.is_running(*node))
    }

    /// Replaces one replica of `group`. Like the planner, it moves only a group that has a leader.
    fn move_group(&mut self, group: GroupId) {
        let Some(leader) = self.find_running_metadata_leader() else {
            return;
        };
        let state = self.get_process(leader).get_metadata();
        let expected = state.get_replicas(group).to_vec();
        let has_leader = self
            .collect_leader_reports(leader)
            .get(&group)
            .is_some_and(|report| match group {
                GroupId::Metadata => true,
                GroupId::Database(database) => !state.has_lost_creation(database, &report.history),
            });
        let destination = (state
            .iterate_active_nodes()
            .filter(|node| !expected.contains(node)))
        .choose(&mut self.rng);
        if let Some(destination) = destination.filter(|_| has_leader && !expected.is_empty()) {
            let mut replicas = expected.clone();
            replicas[self.rng.random_range(0..expected.len())] = destination;
            let command = MetadataCommand::SetReplicas {
                group,
                expected,
                replicas,
            };
            self.propose_metadata_change(leader, &command, Proposer::Operator);
        }
    }

    fn change_members(&mut self, node: usize) {
        if self.rng.random_bool(0.2) {
            self.profile.has_extra_voters ^= true;
            return;
        }
        let Some(leader) = self.find_running_metadata_leader() else {
            return;
        };
        let (state, node_id) = (self.get_process(leader).get_metadata(), to_node_id(node));
        let command = match state.members.get(&node_id) {
            _ if self.nodes.len() < self.profile.node_count as usize + 2
                && self.rng.random_bool(0.3) =>
            {
                MetadataCommand::AddNode(build_address(self.install_node()))
            }
            Some(_)
                if self.nodes[node].process.is_none()
                    && *self.removed_node.get_or_insert(node) == node =>
            {
                MetadataCommand::RemoveNode(node_id)
            }
            Some(member) if !member.is_draining => MetadataCommand::DrainNode(node_id),
            _ => MetadataCommand::AddNode(build_address(node)),
        };
        self.propose_metadata_change(leader, &command, Proposer::Operator);
    }

    /// Starts a new node, and appends it to the `members` of every node.
    fn install_node(&mut self) -> usize {
        let node = self.nodes.len();
        self.nodes.push(Node::default());
        for process in self
            .nodes
            .iter_mut()
            .filter_map(|node| node.process.as_mut())
        {
            process.own_listed_count = node + 1;
            process.shared.listed_node_count.set(node + 1);
        }
        self.start_process(node);
        node
    }

    pub fn override_quarantine(&mut self, node: usize) {
        for handle in self.list_handles(node) {
            if self.is_running(node)
                && self.run_event(handle, Replica::override_quarantine) == Some(true)
            {
                self.print_trace(
                    1,
                    format_args!("node {node} is overridden in {}", handle.group),
                );
                self.has_override = true;
                self.counts.overrides += 1;
                // The operator has vouched for an old or empty disk, and another node may be silent.
                self.checker.is_loss_allowed |= self.damaged_node == Some(node)
                    && (self.is_injecting_faults
                        || (0..self.nodes.len()).any(|node| !self.is_running(node)));
            }
        }
    }
}
