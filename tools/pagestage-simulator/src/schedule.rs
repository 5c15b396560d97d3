//! The phases of one schedule: the founding, the faults, the recovery, and a permanent failure.

use std::panic::{AssertUnwindSafe, catch_unwind};

use pagestage_consensus::{DiskUsage, Health, Planner};
use pagestage_proto::admin::GroupId;
use pagestage_proto::{DatabaseId, StoreNodeId};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::checker::{Property, Violation};
use crate::faults::Fault;
use crate::process::{HostedReplica, Process, Replica};
use crate::profile::Options;
use crate::world::{Event, Millis, World, to_node_id};

const POLL_INTERVAL_MS: Millis = 100;

/// How long a cluster without faults may take to make progress.
const PROGRESS_TIMEOUT_MS: Millis = 120_000;

/// The operator looks at a cluster that has not recovered this often.
const OPERATOR_INTERVAL_MS: Millis = 5000;

/// What schedules have exercised.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct Counts {
    pub simulated_ms: u64,
    pub events: u64,
    pub faults: u64,
    pub damaged_disks: u64,
    pub overrides: u64,
    /// Schedules in which overrides of old disks lost every copy of a log.
    pub lost_groups: u64,
    /// Crashes and damaged disks that followed the permanent failure of a node or a zone.
    pub second_failures: u64,
    pub history_changes: u64,
    pub elections: u64,
    pub configuration_changes: u64,
    pub snapshots: u64,
    pub writes: u64,
    pub reads: u64,
    pub max_node_count: u64,
}

impl Counts {
    pub(crate) fn add_counts(&mut self, other: &Self) {
        self.simulated_ms += other.simulated_ms;
        self.events += other.events;
        self.faults += other.faults;
        self.damaged_disks += other.damaged_disks;
        self.overrides += other.overrides;
        self.lost_groups += other.lost_groups;
        self.second_failures += other.second_failures;
        self.history_changes += other.history_changes;
        self.elections += other.elections;
        self.configuration_changes += other.configuration_changes;
        self.snapshots += other.snapshots;
        self.writes += other.writes;
        self.reads += other.reads;
        self.max_node_count = self.max_node_count.max(other.max_node_count);
    }
}

/// The result of one schedule. Two runs of a seed have equal outcomes.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Outcome {
    pub violation: Option<Violation>,
    pub counts: Counts,
    /// Depends on the time and the order of all events, and on each replica's state after them.
    pub trace_hash: u64,
}

pub fn run_schedule(seed: u64, options: &Options) -> Outcome {
    let mut world = World::new(seed, options);
    world.print_trace(1, format_args!("{:?}", world.profile));
    if let Err(payload) = catch_unwind(AssertUnwindSafe(|| world.run_phases())) {
        let detail = (payload.downcast_ref::<String>().map(String::as_str))
            .or(payload.downcast_ref::<&str>().copied());
        (world.checker)
            .report_violation(Property::Assertions, detail.unwrap_or("a panic").to_owned());
    }
    if options.verbosity > 0 {
        world.print_replicas();
    }
    world.counts.simulated_ms = world.get_time();
    world.counts.max_node_count = world.nodes.len() as u64;
    Outcome {
        violation: world.checker.violation,
        counts: world.counts,
        trace_hash: world.trace_hash,
    }
}

impl World {
    /// Returns `None` after a violation.
    fn run_phases(&mut self) -> Option<()> {
        self.found_cluster()?;
        self.run_faults();
        self.wait_until("the end of the faults", true, Self::check_convergence)?;
        for group in self.list_groups() {
            self.check_final_state(group);
        }
        match self.profile.has_extra_voters {
            true => self.fail_twice(),
            false => self.fail_permanently(),
        }
    }

    fn check_final_state(&mut self, group: GroupId) {
        if let Some(leader) = self.find_leader(group) {
            let (history, machine) = (leader.get_history_id(), leader.machine.clone());
            self.checker
                .check_final_state(group, history, &machine.borrow());
        }
    }

    fn print_replicas(&self) {
        for hosted in self
            .list_groups()
            .into_iter()
            .flat_map(|group| self.iterate_replicas(group))
        {
            let (node, history, replica) =
                (hosted.handle.node, hosted.get_history_id(), &hosted.replica);
            let (status, position) = (replica.get_status(), hosted.machine.borrow().position);
            self.print_trace(
                1,
                format_args!(
                    "FINAL node {node}, history {history}, machine at {position:?}: {status:?}"
                ),
            );
        }
    }

    pub fn list_groups(&self) -> Vec<GroupId> {
        let databases =
            (0..self.profile.database_count).map(|number| GroupId::Database(DatabaseId(number)));
        std::iter::once(GroupId::Metadata)
            .chain(databases)
            .collect()
    }

    /// Runs until `check` succeeds. Returns `None` after a violation.
    fn wait_until(
        &mut self,
        phase: &str,
        has_operator: bool,
        check: impl Fn(&Self) -> Result<(), String>,
    ) -> Option<()> {
        self.print_trace(1, format_args!("waiting for progress after {phase}"));
        let start_time = self.get_time();
        self.checker.progress_start_time = start_time;
        while self.checker.violation.is_none() {
            let Err(reason) = check(self) else {
                return Some(());
            };
            if self.get_time() - start_time >= PROGRESS_TIMEOUT_MS {
                if self.has_lost_group() {
                    self.counts.lost_groups += 1;
                    return None;
                }
                (self.checker)
                    .report_violation(Property::Progress, format!("after {phase}, {reason}"));
            }
            self.run_for(POLL_INTERVAL_MS);
            if has_operator && (self.get_time() - start_time).is_multiple_of(OPERATOR_INTERVAL_MS) {
                self.repair_stalls();
            }
        }
        None
    }

    /// Does what the manual asks of an operator. Every other stall must end by itself.
    fn repair_stalls(&mut self) {
        // A removed node that runs again is stopped once no group needs its vote.
        let states =
            (self.nodes.iter().filter_map(|node| node.process.as_ref())).map(Process::get_metadata);
        let state = match self.find_leader(GroupId::Metadata) {
            Some(leader) => leader.machine.borrow().cluster.clone(),
            None => states.max_by_key(|state| state.get_applied_position()),
        };
        let removed_nodes = state
            .map(|state| state.former_members.clone())
            .unwrap_or_default();
        let is_stopping_allowed = !self.profile.keeps_removed_node;
        for node in removed_nodes.iter().filter(|_| is_stopping_allowed) {
            if self
                .list_groups()
                .into_iter()
                .all(|group| self.has_quorum_without(group, *node))
            {
                self.destroy_node(node.0 as usize);
            }
        }
        if self.has_override
            || !removed_nodes.is_empty()
            || self
                .list_groups()
                .into_iter()
                .any(|group| self.has_empty_majority(group))
        {
            (0..self.nodes.len()).for_each(|node| self.override_quarantine(node));
        }
    }

    fn has_quorum_without(&self, group: GroupId, node: StoreNodeId) -> bool {
        self.find_leader(group).is_some_and(|leader| {
            let is_released = |voter: StoreNodeId| {
                voter != node
                    && (self.find_replica(voter.0 as usize, group)).is_some_and(|hosted| {
                        hosted.replica.is_released()
                            && hosted.get_history_id() == leader.get_history_id()
                    })
            };
            leader.replica.get_configuration().is_quorum(is_released)
        })
    }

    /// Returns whether overrides of old disks have left a group without any log, which no repair restores.
    fn has_lost_group(&self) -> bool {
        self.checker.is_loss_allowed
            && self.list_groups().into_iter().any(|group| {
                let mut replicas = self.iterate_replicas(group).peekable();
                replicas.peek().is_some()
                    && replicas.all(|hosted| hosted.replica.get_last_position().index == 0)
            })
    }

    /// A voter that has been absent since the creation of its group is empty too.
    fn has_empty_majority(&self, group: GroupId) -> bool {
        let is_empty = |voter: &&StoreNodeId| {
            (self.find_replica(voter.0 as usize, group))
                .is_none_or(|hosted| hosted.replica.get_last_position().index <= 1)
        };
        (self
            .iterate_replicas(group)
            .flat_map(|hosted| hosted.replica.get_configuration().list_voter_sets()))
        .any(|voters| 2 * voters.iter().filter(is_empty).count() > voters.len())
    }

    fn destroy_node(&mut self, node: usize) {
        self.stop_process(node);
        self.nodes[node].is_dead = true;
    }

    /// In half of the schedules, the faults start before the databases exist.
    fn found_cluster(&mut self) -> Option<()> {
        for node in 0..self.nodes.len() {
            self.start_process(node);
            let handle = self.find_handle(node, GroupId::Metadata)?;
            self.run_event(handle, Replica::request_bootstrap);
        }
        self.schedule_event(0, Event::Request);
        if self.rng.random_bool(0.5) {
            return self.wait_until("the bootstrap", false, Self::check_convergence);
        }
        self.wait_until("the bootstrap", false, |world| {
            world.check_group(GroupId::Metadata)
        })
    }

    fn run_faults(&mut self) {
        (0..self.nodes.len()).for_each(|node| self.back_up_disk(node));
        self.is_injecting_faults = true;
        self.schedule_event(0, Event::RandomFault);
        self.run_for(self.profile.fault_phase_ms);
        self.is_injecting_faults = false;
        self.partitions.clear();
        (0..self.nodes.len()).for_each(|node| self.start_process(node));
    }

    /// A node fails and never returns. The databases must accept writes without it.
    fn fail_permanently(&mut self) -> Option<()> {
        let node = self.rng.random_range(0..self.nodes.len());
        self.destroy_node(node);
        self.wait_until("a permanent failure", false, Self::check_writes)
    }

    /// A node or its zone fails and never returns, and another node then crashes or loses its disk. The
    /// databases must accept writes once that one has restarted, if their placements promise it (R22).
    fn fail_twice(&mut self) -> Option<()> {
        self.wait_until("the last move", true, Self::check_idle_planner)?;
        let metadata_node = self.find_leader(GroupId::Metadata)?.handle.node;
        let state = self.get_process(metadata_node).get_metadata();
        let (zones, node_count) = (state.build_zone_map(), self.nodes.len());
        let mut placements = (state.placements.values()).map(|placement| &placement.replicas);
        if placements.clone().any(|replicas| replicas.len() < 4) {
            return self.fail_permanently();
        }
        let survives_zone = placements
            .all(|replicas| replicas.len() == 6 || zones.count_domains(replicas) == replicas.len());
        let first_node = to_node_id(self.rng.random_range(0..node_count));
        let mut dead_nodes = Vec::from_iter((0..node_count).map(to_node_id));
        dead_nodes.retain(|node| {
            *node == first_node || (survives_zone && zones.shares_domain(&[first_node], *node))
        });
        (dead_nodes.iter()).for_each(|node| self.destroy_node(node.0 as usize));
        let delay = self.draw_duration(2000);
        self.run_for(delay);

        let node = (0..node_count)
            .filter(|node| !self.nodes[*node].is_dead)
            .choose(&mut self.rng)?;
        // After an empty disk, a metadata group without a leader waits for the nodes that do not vote.
        let voters = state.get_replicas(GroupId::Metadata);
        let is_live =
            |voter: &&StoreNodeId| !dead_nodes.contains(voter) && voter.0 as usize != node;
        let survives_disk = 2 * voters.iter().filter(is_live).count() > voters.len()
            || dead_nodes.iter().all(|node| voters.contains(node));
        self.damaged_node = None;
        let mut has_operator = false;
        match [Fault::Crash, Fault::EmptyDisk, Fault::RestoreDisk].choose(&mut self.rng) {
            Some(&fault) if fault != Fault::Crash && survives_disk => {
                self.damage_disk(node, fault);
                // A known issue: a backup from an abandoned fork can need an override.
                has_operator = self.has_abandoned_fork(node);
            }
            _ => self.crash_node(node),
        }
        self.counts.second_failures += 1;
        self.check_second_failure(has_operator)
    }

    /// Returns whether the disk of `node` has a history that is later than each one that has committed.
    fn has_abandoned_fork(&self, node: usize) -> bool {
        self.nodes[node].disk.logs.iter().any(|(group, log)| {
            let history = log.state.clone().get_history_mut().get_id();
            (self.checker.get_latest_voters(*group)).is_some_and(|(latest, _)| history > latest)
        })
    }

    /// Waits until each database accepts writes, and checks that it has its acknowledged entries.
    fn check_second_failure(&mut self, has_operator: bool) -> Option<()> {
        let is_loss_allowed = self.checker.is_loss_allowed;
        self.wait_until("a second failure", has_operator, |world| {
            let is_applied = |leader: &HostedReplica| {
                leader.machine.borrow().position == leader.replica.get_last_position()
            };
            let mut groups = world.list_groups().into_iter().skip(1);
            world.check_writes()?;
            match groups.find(|group| !world.find_leader(*group).is_some_and(is_applied)) {
                Some(group) => Err(format!("{group} has no leader that has applied its log")),
                None => Ok(()),
            }
        })?;
        // An undamaged voter has each committed entry, so an override in this phase may lose none.
        self.checker.is_loss_allowed = is_loss_allowed;
        (self.list_groups().into_iter().skip(1)).for_each(|group| self.check_final_state(group));
        Some(())
    }

    fn check_idle_planner(&self) -> Result<(), String> {
        self.check_convergence()?;
        let node = (self
            .find_leader(GroupId::Metadata)
            .map(|leader| leader.handle.node))
        .expect("the group has converged");
        let state = (self.nodes[node].process.as_ref())
            .expect("a leader runs")
            .get_metadata();
        let leaders = (self.list_groups().into_iter()).filter_map(|group| {
            Some((
                group,
                self.find_leader(group)?.replica.build_leader_report()?,
            ))
        });
        let planner = Planner::new(&state, |_| Health::Reachable, DiskUsage::default());
        match planner.plan_command(leaders.collect()) {
            None if state.has_extra_voters && self.collect_unrecorded_zones(&state).is_empty() => {
                Ok(())
            }
            command => Err(format!("the planner still has {command:?}")),
        }
    }

    fn check_writes(&self) -> Result<(), String> {
        let mut groups = self.list_groups().into_iter().skip(1);
        match groups.find(|group| !self.checker.has_made_progress(*group)) {
            Some(group) => Err(format!("{group} has acknowledged no write")),
            None => Ok(()),
        }
    }

    fn check_convergence(&self) -> Result<(), String> {
        let is_stable = |node: usize| {
            self.is_running(node)
                && self.nodes[node]
                    .process
                    .iter()
                    .all(|process| process.shutdown.is_none())
        };
        if let Some(node) =
            (0..self.nodes.len()).find(|node| !is_stable(*node) && !self.nodes[*node].is_dead)
        {
            return Err(format!("node {node} does not run"));
        }
        (self.list_groups().into_iter()).try_for_each(|group| self.check_group(group))?;
        self.check_writes()
    }

    /// Succeeds if the voters of `group` are its placement, and all its members have the leader's state.
    fn check_group(&self, group: GroupId) -> Result<(), String> {
        let find_leader = |group| {
            self.find_leader(group)
                .ok_or_else(|| format!("{group} has no leader"))
        };
        let (metadata_node, leader) = (
            find_leader(GroupId::Metadata)?.handle.node,
            find_leader(group)?,
        );
        let state = (self.nodes[metadata_node].process.as_ref())
            .expect("a leader runs")
            .get_metadata();
        let mut replicas = state.get_replicas(group).to_vec();
        replicas.sort();
        let (configuration, machine) =
            (leader.replica.get_configuration(), leader.machine.borrow());
        if configuration.voters != replicas
            || configuration.is_joint()
            || machine.position != leader.replica.get_last_position()
        {
            return Err(format!(
                "{group} has {configuration:?} at {:?}, and the placement {replicas:?}",
                machine.position
            ));
        }
        if group == GroupId::Metadata {
            replicas.extend(state.members.keys());
        }
        for node in replicas {
            let is_equal = self
                .find_replica(node.0 as usize, group)
                .is_some_and(|hosted| {
                    hosted.replica.is_released()
                        && hosted.get_history_id() == leader.get_history_id()
                        && hosted.machine.borrow().digest == machine.digest
                });
            if !is_equal {
                return Err(format!("node {node} lacks the leader's state of {group}"));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
