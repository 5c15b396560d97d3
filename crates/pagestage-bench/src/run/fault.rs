//! Applies a workload's `[[faults]]` to the store nodes of a temporary cluster.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::{Context, Result, ensure};
use pagestage_cluster::{LocalCluster, Node, print_message};
use pagestage_fault::{Action, FaultController, Rule};
use pagestage_proto::{PAGE_SIZE, StoreNodeId};
use pagestage_transport::{Direction, get_partition_point};
use rustix::io::Errno;

use super::Run;
use crate::clock::Timestamp;
use crate::model::IndexStage;
use crate::parallel::map_in_threads;
use crate::report::FaultSummary;
use crate::workload::{FaultKind, FaultSpec, FaultTrigger};

const TRIGGER_POLL_INTERVAL: Duration = Duration::from_millis(1);
const EXTENT_WRITE_POINT: &str = "bulk.extent.write";

/// Watches the progress of one cycle.
pub struct FaultInjector<'a> {
    run: &'a Run<'a>,
    cycle: u32,
    cycle_start: Timestamp,
    initial_published_bytes: u64,
    have_builds_ended: &'a AtomicBool,
}

impl<'a> FaultInjector<'a> {
    pub fn new(run: &'a Run<'a>, cycle: u32, have_builds_ended: &'a AtomicBool) -> Self {
        Self {
            run,
            cycle,
            cycle_start: Timestamp::now(),
            initial_published_bytes: run.monitor.read_traffic().published_bytes,
            have_builds_ended,
        }
    }

    /// Returns when every fault of the cycle has ended and its node serves again.
    pub fn inject_faults(&self) -> Result<Vec<FaultSummary>> {
        let faults = self.run.model.plan.workload.faults.iter();
        map_in_threads(faults.filter(|fault| fault.cycle == self.cycle), |fault| {
            let FaultSpec {
                kind, store_node, ..
            } = *fault;
            let cluster = self
                .run
                .target
                .get_local_cluster()
                .context("faults need a local cluster")?;
            self.wait_for_trigger(fault.at)?;
            let start_seconds = self.run.get_run_seconds(Timestamp::now());
            print_message!(
                "fault: {kind} of store-{store_node} for {:?}",
                fault.duration
            );
            apply_fault(cluster, fault)
                .with_context(|| format!("fault `{kind}` of store-{store_node} failed"))?;
            Ok(FaultSummary {
                kind,
                store_node,
                start_seconds,
                end_seconds: self.run.get_run_seconds(Timestamp::now()),
                max_latency_ms: Default::default(),
            })
        })
    }

    fn wait_for_trigger(&self, trigger: FaultTrigger) -> Result<()> {
        let Run { model, monitor, .. } = self.run;
        let indexes = model.plan.indexes.iter();
        let total_pages: f64 = indexes
            .map(|index| f64::from(model.plan.plan_build(index, self.cycle).page_count))
            .sum();
        let mut added_pages = vec![0.0; model.indexes.len()];
        loop {
            let is_reached = match trigger {
                FaultTrigger::Time(delay) => Timestamp::now() >= self.cycle_start + delay,
                FaultTrigger::WriteProgress(fraction) => {
                    for (page_count, index) in added_pages.iter_mut().zip(&model.indexes) {
                        if let Some(generation) = index.pin_generation(&[IndexStage::Building]) {
                            *page_count = generation.state.allocated_pages.load(SeqCst).into();
                        }
                    }
                    added_pages.iter().sum::<f64>() >= fraction * total_pages
                }
                FaultTrigger::PublishProgress(fraction) => {
                    let published_bytes =
                        monitor.read_traffic().published_bytes - self.initial_published_bytes;
                    published_bytes as f64 >= fraction * total_pages * PAGE_SIZE as f64
                }
            };
            // A fault that missed the builds would let the run pass without testing anything.
            ensure!(
                !self.have_builds_ended.load(SeqCst),
                "the builds of cycle {} ended before the fault trigger {trigger:?}",
                self.cycle
            );
            if is_reached {
                return Ok(());
            }
            thread::sleep(TRIGGER_POLL_INTERVAL);
        }
    }
}

fn apply_fault(cluster: &LocalCluster, fault: &FaultSpec) -> Result<()> {
    let node = Node::Store(fault.store_node as usize);
    let hold_points = |names: &[String], action| -> io::Result<()> {
        let controller = FaultController::new(cluster.get_fault_directory(node))?;
        let arm_point = |name: &String| controller.arm_point(name, Rule::always(action));
        let _armed_points = names
            .iter()
            .map(arm_point)
            .collect::<io::Result<Vec<_>>>()?;
        thread::sleep(fault.duration);
        Ok(())
    };
    match fault.kind {
        FaultKind::Kill | FaultKind::DiskLoss => {
            cluster.kill_node(node)?;
            if fault.kind == FaultKind::DiskLoss {
                fs::remove_dir_all(cluster.get_node_directory(node))?;
            }
            thread::sleep(fault.duration);
            cluster.start_node(node)?;
        }
        FaultKind::Pause => {
            cluster.pause_node(node)?;
            thread::sleep(fault.duration);
            cluster.resume_node(node)?;
        }
        FaultKind::Partition => {
            let store_node_count = cluster.list_store_nodes().len() as u32;
            let peers = (0..store_node_count)
                .map(|id| Some(StoreNodeId(id)))
                .chain([None]);
            let list_points = |peer| {
                [Direction::Send, Direction::Receive]
                    .map(|direction| get_partition_point(direction, peer))
            };
            hold_points(
                &peers.flat_map(list_points).collect::<Vec<_>>(),
                Action::Trigger,
            )?;
        }
        FaultKind::FullDisk => hold_points(
            &[EXTENT_WRITE_POINT.to_owned()],
            Action::Error(Errno::NOSPC.raw_os_error()),
        )?,
    }
    Ok(())
}
