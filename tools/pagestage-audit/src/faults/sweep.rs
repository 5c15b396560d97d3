//! Crashes at each named fault point, under load.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use pagestage_cluster::Node;
use pagestage_fault::{Action, ArmedFault, Rule};
use pagestage_proto::DatabaseId;

use super::RunOptions;
use super::catalog::{FaultKind, Phase};
use super::report::RunReport;
use super::settings::ClusterSettings;
use super::testbed::{Testbed, run_testbed};

/// After this many commits, most builds replace a live relation.
const WARM_UP_COMMIT_COUNT: u64 = 8;
/// Commits between two crashes.
const RECOVERY_COMMIT_COUNT: u64 = 3;
/// Longer than the timeout after which the store moves a node's replicas.
const LONG_FAULT_DURATION: Duration = Duration::from_millis(2500);
const SHORT_FAULT_DURATION: Duration = Duration::from_millis(150);
const INITIAL_ARRIVAL_TIMEOUT: Duration = Duration::from_millis(500);

fn list_store_points() -> Vec<&'static str> {
    [
        pagestage_store::FAULT_POINTS,
        pagestage_store::database::FAULT_POINTS,
        pagestage_store::bulk::FAULT_POINTS,
    ]
    .concat()
}

/// Returns the fault points of all crates.
pub fn list_points() -> Vec<&'static str> {
    [
        pagestage::PROCESS_FAULT_POINTS,
        pagestage::SERVICE_FAULT_POINTS,
        pagestage::LOG_FAULT_POINTS,
        pagestage_buffer::FAULT_POINTS,
        pagestage_client::bulk::FAULT_POINTS,
        &list_store_points(),
    ]
    .concat()
}

/// Returns the fault that leads to `point`, if the load alone does not.
fn find_prerequisite(point: &str) -> Option<(FaultKind, Phase, Duration)> {
    let has_prefix = |prefix| point.starts_with(prefix);
    let (kind, phase) = match point {
        "bulk.repair.relocate"
        | "bulk.reclaim.moved_copy"
        | "store.membership.skip_removal"
        | "store.replica.unlink" => {
            return Some((
                FaultKind::PauseFollower,
                Phase::Unknown,
                LONG_FAULT_DURATION,
            ));
        }
        _ if has_prefix("store.history.") => {
            return Some((FaultKind::Override, Phase::Unknown, LONG_FAULT_DURATION));
        }
        "manager.page_cache.space_demanded" => (FaultKind::StagingFull, Phase::Unknown),
        "manager.fence.blocked" => (FaultKind::PauseService, Phase::Fence),
        "manager.fence.timed_out" => (FaultKind::PauseLateWriter, Phase::Unknown),
        _ if has_prefix("manager.start.") => (FaultKind::KillService, Phase::Flush),
        _ if has_prefix("manager.recovery.") => (FaultKind::KillBuilder, Phase::Write),
        _ if has_prefix("store.witness.") => (FaultKind::RestartStoreNode, Phase::Unknown),
        _ if point.contains(".recovery.") || point == "store.log.read" => {
            (FaultKind::KillFollower, Phase::Prepare)
        }
        _ if point.contains(".snapshot.") => (FaultKind::EmptyDisk, Phase::Unknown),
        _ => return None,
    };
    Some((kind, phase, SHORT_FAULT_DURATION))
}

/// Kills the process that reaches `point`. After recovery, holds a process there and cuts the power
/// of all nodes. Reports a violation if the point is not reached.
pub fn crash_at_point(point: &str, options: &RunOptions) -> Result<RunReport> {
    // A replica or a copy is removed only after it has moved to a spare node.
    let store_node_count = if matches!(
        point,
        "bulk.reclaim.moved_copy" | "store.membership.skip_removal" | "store.replica.unlink"
    ) {
        5
    } else {
        3
    };
    let settings = ClusterSettings {
        store_node_count,
        ..ClusterSettings::default()
    };
    let seed = point.bytes().map(u64::from).sum();
    run_testbed(point.to_owned(), seed, settings, options, |testbed| {
        testbed.wait_for_commits(WARM_UP_COMMIT_COUNT)?;
        for (index, writer_step) in list_late_writer_steps(point).into_iter().enumerate() {
            if index > 0 {
                testbed.wait_for_commits(RECOVERY_COMMIT_COUNT)?;
            }
            reach_point(testbed, point, writer_step, Action::Kill)?;
            testbed.wait_for_commits(RECOVERY_COMMIT_COUNT)?;
            let _held_process = reach_point(testbed, point, writer_step, Action::Pause)?;
            drop(testbed.cut_all_power(false)?);
        }
        Ok(())
    })
}

/// Returns one element for each pair of crashes at `point`: the step, if any, at which a late writer
/// must die first.
fn list_late_writer_steps(point: &str) -> Vec<Option<&'static str>> {
    match point {
        // The steps that hold a page lock. The file has the old image in one, and the new in the other.
        "manager.finish.write_incomplete" => vec![
            Some("manager.write.page_locked"),
            Some("manager.write.file_written"),
        ],
        _ => vec![None],
    }
}

fn reach_point(
    testbed: &mut Testbed,
    point: &str,
    writer_step: Option<&str>,
    action: Action,
) -> Result<Vec<ArmedFault>> {
    let nodes = if list_store_points().contains(&point) {
        testbed.cluster.list_store_nodes()
    } else {
        vec![Node::Compute(0)]
    };
    let mut armed_points = Vec::new();
    for node in nodes {
        armed_points.extend(testbed.arm_point(node, point, Rule::once(action))?);
    }
    let is_reached = |_: &Testbed| armed_points.iter().any(|armed| armed.count_hits() > 0);
    let start_time = Instant::now();
    while !is_reached(testbed) {
        ensure!(
            start_time.elapsed() < testbed.timeout,
            "fault point {point} was not reached in {:?}",
            testbed.timeout
        );
        if let Some(step) = writer_step {
            testbed.stop_late_writer(Node::Compute(0), step, Action::Kill)?;
        } else if let Some((kind, phase, duration)) = find_prerequisite(point) {
            let _fault = testbed.inject_fault(kind, DatabaseId(0), phase)?;
            testbed.run_until(duration, is_reached)?;
        }
        // The wait grows, so that repeated faults cannot starve a slow machine's recovery.
        testbed.run_until(
            INITIAL_ARRIVAL_TIMEOUT + start_time.elapsed() / 8,
            is_reached,
        )?;
    }
    testbed.report.check.add_count("crashes_at_fault_points", 1);
    Ok(armed_points)
}
