//! Faults of a compute node and its clients.

use std::time::Duration;

use anyhow::Result;
use pagestage_cluster::Node;
use pagestage_fault::{Action, Rule};
use pagestage_proto::{BuildControl, BuildOutcome, DatabaseId};
use rand::RngExt;
use rustix::io::Errno;
use rustix::process::Signal;

use super::catalog::{Fault, FaultKind, TARGET_TIMEOUT};
use super::process::Process;
use super::testbed::{Testbed, Writer};
use crate::history::{Operation, Output, Recorder};
use crate::load::{LATE_WRITER_POINT, Role, WORKER_POINT};

/// The steps of a staged write under the shared fence.
const FENCED_POINTS: [&str; 4] = [
    "manager.write.handle_opened",
    "manager.write.page_locked",
    "manager.write.file_written",
    "manager.write.page_unlocked",
];
const SEGMENT_POINTS: [&str; 4] = [
    "manager.segment.open",
    "manager.segment.allocate",
    "manager.segment.write",
    "manager.segment.read",
];

/// How far a successor gets before the old writer wakes.
const TAKEOVER_POINTS: [&str; 3] = [
    "manager.start.attached",
    "manager.begin.registered",
    "manager.finish.reported",
];
pub(super) const HEARTBEAT_POINT: &str = "manager.heartbeat.before_send";

/// How long a spare node may take to become the writer, after the paused writer's read lease. A
/// store outage can prevent it.
const TAKEOVER_TIMEOUT: Duration =
    pagestage_proto::READ_LEASE_WAIT.saturating_add(Duration::from_secs(5));
/// How long a replaced writer runs beside its successor.
const OVERLAP_DURATION: Duration = Duration::from_millis(400);

impl Testbed {
    /// `held_build` keeps a build in the targeted phase.
    pub(super) fn inject_compute_fault(
        &mut self,
        kind: FaultKind,
        database: DatabaseId,
        held_build: Fault,
    ) -> Result<Option<Fault>> {
        use FaultKind::*;
        let node = self.get_writer(database).node;
        Ok(match kind {
            KillBuilder => kill_processes(self.list_clients(database, Some(Role::Builder))),
            PauseBuilder => pause_processes(self.list_clients(database, Some(Role::Builder))),
            KillWorker => self.stop_at_point(node, WORKER_POINT, Rule::once(Action::Kill))?,
            PauseWorker => self.stop_at_point(node, WORKER_POINT, Rule::once(Action::Pause))?,
            KillEvictor => self.stop_inside_fence(node, Rule::once(Action::Kill))?,
            PauseEvictor => self.stop_inside_fence(node, Rule::once(Action::Pause))?,
            KillLateWriter | PauseLateWriter => {
                let point = self.choose_item(&FENCED_POINTS);
                let action = if kind == KillLateWriter {
                    Action::Kill
                } else {
                    Action::Pause
                };
                self.stop_late_writer(node, point, action)?
                    .map(|(_, fault)| fault)
            }
            KillClients => kill_processes(self.list_clients(database, None)),
            KillService => Some(self.kill_nodes(&[node])?),
            PauseService => self.find_process(node).map(Process::pause),
            RestartService => self.find_process(node).and_then(Process::terminate),
            KillComputeNode => {
                let _ = kill_processes(self.list_node_processes(database));
                Some(self.kill_nodes(&[node])?)
            }
            PauseComputeNode => pause_processes(self.list_node_processes(database)),
            ReplaceWriter => self.replace_writer(database, held_build)?,
            OperatorAbort => self.abort_builds(database)?.then_some(held_build),
            StagingIoError | StagingFull | StagingBitFlip => self.damage_staging(kind, database)?,
            KillCacheUser | PauseCacheUser | CacheIoError | CacheBitFlip | CacheFileLoss => {
                self.inject_cache_fault(kind, node)?
            }
            ComputeDescriptors => self.exhaust_compute_descriptors(database)?,
            _ => unreachable!("{kind} is a fault of the store"),
        })
    }

    fn list_clients(&mut self, database: DatabaseId, role: Option<Role>) -> Vec<Process> {
        self.get_writer(database)
            .load
            .list_pids(role)
            .into_iter()
            .filter_map(Process::open)
            .collect()
    }

    pub(super) fn list_node_processes(&mut self, database: DatabaseId) -> Vec<Process> {
        let node = self.get_writer(database).node;
        self.find_process(node)
            .into_iter()
            .chain(self.list_clients(database, None))
            .collect()
    }

    pub(super) fn stop_at_point(
        &mut self,
        node: Node,
        point: &str,
        rule: Rule,
    ) -> Result<Option<Fault>> {
        Ok(self
            .wait_for_point(node, point, rule, TARGET_TIMEOUT)?
            .map(Fault::with_guard))
    }

    fn stop_inside_fence(&mut self, node: Node, rule: Rule) -> Result<Option<Fault>> {
        let point = self.choose_item(&FENCED_POINTS);
        self.stop_at_point(node, point, rule)
    }

    /// Runs `action` at `point` of a late writer's first write, which races with `finish`. Returns
    /// the late writer's pid.
    pub(super) fn stop_late_writer(
        &mut self,
        node: Node,
        point: &str,
        action: Action,
    ) -> Result<Option<(u32, Fault)>> {
        let Some((pid, held_writer)) = self.wait_for_point(
            node,
            LATE_WRITER_POINT,
            Rule::once(Action::Pause),
            TARGET_TIMEOUT,
        )?
        else {
            return Ok(None);
        };
        let _held_builds =
            self.arm_point(node, "manager.finish.flushed", Rule::always(Action::Pause))?;
        let Some(armed) = self.arm_point(node, point, Rule::once(action).with_pid(pid))? else {
            return Ok(None);
        };
        drop(held_writer);
        let has_arrived = self.run_until(TARGET_TIMEOUT, |_| armed.count_hits() > 0)?;
        Ok(has_arrived.then(|| (pid, Fault::with_guard(armed))))
    }

    /// Pauses the writer until the spare node has replaced it, and then lets both run.
    fn replace_writer(&mut self, database: DatabaseId, held_build: Fault) -> Result<Option<Fault>> {
        let old_node = self.get_writer(database).node;
        // A heartbeat would tell the old writer to stop before it has tried to write.
        let Some(_held_heartbeat) =
            self.stop_at_point(old_node, HEARTBEAT_POINT, Rule::always(Action::Pause))?
        else {
            return Ok(None);
        };
        let paused_node = pause_processes(self.list_node_processes(database));
        let old_writer = self.switch_to_spare_node(database)?;
        let (new_node, point) = (
            self.get_writer(database).node,
            self.choose_item(&TAKEOVER_POINTS),
        );
        let takeover = self.wait_for_point(
            new_node,
            point,
            Rule::once(Action::Trigger),
            TAKEOVER_TIMEOUT,
        )?;
        drop((held_build, paused_node));
        self.run_until(OVERLAP_DURATION, |testbed| {
            testbed.cluster.get_pid(old_node).is_none()
        })?;
        drop((old_writer, self.kill_nodes(&[old_node])?));
        Ok(takeover.map(|_| Fault::default()))
    }

    /// Returns the old writer. It is no longer restarted, so it does not compete for the lease.
    pub(super) fn switch_to_spare_node(&mut self, database: DatabaseId) -> Result<Writer> {
        let mut nodes = self.cluster.list_compute_nodes().into_iter();
        let spare_node = nodes
            .find(|node| self.writers.iter().all(|writer| writer.node != *node))
            .expect("one compute node is spare");
        let new_writer = self.create_writer(spare_node, database)?;
        Ok(std::mem::replace(self.get_writer(database), new_writer))
    }

    /// Returns whether the store has accepted an abort.
    fn abort_builds(&self, database: DatabaseId) -> Result<bool> {
        let mut client = self.create_client()?;
        let mut builds = client.list_builds(database).unwrap_or_default();
        builds.retain(|status| {
            status.outcome == BuildOutcome::Running
                && client
                    .control_build(status.build, BuildControl::Abort)
                    .is_ok()
        });
        Ok(!builds.is_empty())
    }

    /// From this record on, the checker permits errors that name the staging directory.
    fn record_staging_damage(&self, database: DatabaseId) -> Result<()> {
        let recorder = Recorder::create(&self.get_history_directory(), "faults", false)?;
        Ok(recorder.record_call(
            database,
            Operation::DamageStaging,
            || Ok(()),
            |()| Output::Done,
        )?)
    }

    fn damage_staging(&mut self, kind: FaultKind, database: DatabaseId) -> Result<Option<Fault>> {
        self.record_staging_damage(database)?;
        let node = self.get_writer(database).node;
        let fail_with = |errno: Errno| Action::Error(errno.raw_os_error());
        let (point, action) = match kind {
            FaultKind::StagingIoError => (self.choose_item(&SEGMENT_POINTS), fail_with(Errno::IO)),
            FaultKind::StagingFull if self.rng.random() => {
                ("manager.staging.disk_full", Action::Trigger)
            }
            FaultKind::StagingFull => ("manager.segment.allocate", fail_with(Errno::NOSPC)),
            _ => {
                return Ok(self
                    .flip_bits(self.cluster.get_staging_directory(node.get_index()))?
                    .map(|_| Fault::default()));
            }
        };
        Ok(self
            .arm_point(node, point, Rule::always(action))?
            .map(Fault::with_guard))
    }

    fn exhaust_compute_descriptors(&mut self, database: DatabaseId) -> Result<Option<Fault>> {
        let node = self.get_writer(database).node;
        if self.rng.random() {
            self.record_staging_damage(database)?;
            return Ok(self
                .find_process(node)
                .and_then(Process::exhaust_descriptors));
        }
        // No damage is recorded here, because an eviction needs no free descriptor (S2).
        let Some(pid) = self
            .get_writer(database)
            .load
            .list_pids(Some(Role::Evictor))
            .pop()
        else {
            return Ok(None);
        };
        let held_evictor = self.stop_at_point(
            node,
            "buffer.write_back.before_write",
            Rule::once(Action::Pause).with_pid(pid),
        )?;
        Ok(held_evictor.and_then(|_held_evictor| Process::open(pid)?.exhaust_descriptors()))
    }
}

fn kill_processes(processes: Vec<Process>) -> Option<Fault> {
    let killed_count = processes
        .iter()
        .filter(|process| process.send_signal(Signal::KILL))
        .count();
    (killed_count > 0).then(Fault::default)
}

fn pause_processes(processes: Vec<Process>) -> Option<Fault> {
    (!processes.is_empty())
        .then(|| Fault::with_guard(Vec::from_iter(processes.into_iter().map(Process::pause))))
}
