//! Scripted schedules. The seed selects only delays and limits, and no fault.

use pagestage_proto::HistoryId;

use super::*;
use crate::disk::Disk;

const GROUP: GroupId = GroupId::Database(DatabaseId(0));
const NODE_COUNT: usize = 4;

#[track_caller]
fn assert_progress(world: &mut World, phase: &str, check: fn(&World) -> Result<(), String>) {
    let result = world.wait_until(phase, false, check);
    assert!(result.is_some(), "setup: {:?}", world.checker.violation);
}

/// Returns a converged cluster in which `GROUP` has three voters and no node times out.
fn start_cluster(seed: u64, node_count: usize) -> World {
    let options = Options {
        node_count: Some(node_count as u32),
        has_extra_voters: Some(false),
        ..Options::default()
    };
    let mut world = World::new(seed, &options);
    world.profile.zone_count = 0;
    world.profile.node_timeout_ms = 10 * PROGRESS_TIMEOUT_MS;
    world.found_cluster().expect("the bootstrap succeeds");
    assert_progress(&mut world, "the bootstrap", World::check_convergence);
    world
}

/// Starts and overrides the stopped voters in `survivors`. Returns the source of the fork as soon as its
/// disk has the new history, which has not committed an entry yet.
fn start_fork(world: &mut World, survivors: [usize; 2]) -> usize {
    for node in survivors {
        world.start_process(node);
    }
    world.run_for(OPERATOR_INTERVAL_MS);
    for node in survivors {
        let handle = world
            .find_handle(node, GROUP)
            .expect("a voter has a replica");
        let is_overridden = world.run_event(handle, Replica::override_quarantine);
        assert_eq!(is_overridden, Some(true), "node {node}");
    }
    world.has_override = true;
    (0..PROGRESS_TIMEOUT_MS)
        .find_map(|_| {
            world.run_for(1);
            (survivors.into_iter()).find(|node| world.has_abandoned_fork(*node))
        })
        .expect("the override forks the log")
}

/// Overrides two of three voters, and loses the fork before a second node has joined it. Returns the
/// fork's source and its disk. The group continues in its original history.
fn abandon_fork(world: &mut World) -> (usize, Disk) {
    let leader = world.find_leader(GROUP).expect("the group has converged");
    let voters = &leader.replica.get_configuration().voters;
    let survivors = [0, 1].map(|index| voters[index].0 as usize);
    (0..NODE_COUNT).for_each(|node| world.stop_process(node));
    let old_disks = Vec::from_iter(world.nodes.iter().map(|node| node.disk.clone()));
    let source = start_fork(world, survivors);
    (0..NODE_COUNT).for_each(|node| world.stop_process(node));
    let backup = std::mem::replace(&mut world.nodes[source].disk, old_disks[source].clone());
    (0..NODE_COUNT).for_each(|node| world.start_process(node));
    assert_progress(world, "the abandoned fork", World::check_convergence);
    let leader = world.find_leader(GROUP).expect("the group has converged");
    assert_eq!(leader.get_history_id(), HistoryId::ORIGINAL);
    (source, backup)
}

/// Returns a cluster in which one of four voters is dead, and another has a backup of an abandoned fork.
fn restore_abandoned_fork(seed: u64) -> World {
    let mut world = start_cluster(seed, NODE_COUNT);
    let (source, backup) = abandon_fork(&mut world);

    world.profile.has_extra_voters = true;
    assert_progress(&mut world, "the conversion", World::check_idle_planner);
    let leader = world.find_leader(GROUP).expect("the group has converged");
    assert_eq!(leader.replica.get_configuration().voters.len(), NODE_COUNT);

    world.destroy_node((source + 1) % NODE_COUNT);
    world.nodes[source].backups = vec![backup];
    world.damage_disk(source, Fault::RestoreDisk);
    assert!(world.has_abandoned_fork(source));
    world
}

#[test]
#[should_panic(expected = "Progress is violated: after a second failure")]
fn known_issue_a_dead_node_and_a_backup_of_an_abandoned_fork_stop_the_group() {
    let mut world = restore_abandoned_fork(0);
    world.check_second_failure(false);
    if let Some(violation) = world.checker.violation {
        panic!("{violation}");
    }
}

#[test]
fn an_override_ends_the_stall_of_an_abandoned_fork_without_a_loss() {
    for seed in 0..50 {
        let mut world = restore_abandoned_fork(seed);
        let result = world.check_second_failure(true);
        assert_eq!(world.checker.violation, None, "seed {seed}");
        assert!(result.is_some(), "seed {seed}");
        assert!(world.counts.overrides > 0, "seed {seed} did not stall");
    }
}

/// Returns a cluster of three running nodes. Node 2 has missed an override, and another node
/// has lost its disk before the first commit of the new history.
fn empty_disk_during_override(seed: u64) -> World {
    let mut world = start_cluster(seed, 3);
    (0..3).for_each(|node| world.stop_process(node));
    let source = start_fork(&mut world, [0, 1]);
    world.damage_disk(1 - source, Fault::EmptyDisk);
    assert!(world.has_abandoned_fork(source), "setup: seed {seed}");
    (0..3).for_each(|node| world.start_process(node));
    world
}

#[test]
#[should_panic(expected = "Progress is violated: after a second failure")]
fn known_issue_a_missed_override_and_an_empty_disk_stop_the_group() {
    let mut world = empty_disk_during_override(0);
    world.check_second_failure(false);
    if let Some(violation) = world.checker.violation {
        panic!("{violation}");
    }
}

#[test]
fn a_second_override_ends_the_stall_of_a_missed_override_without_a_loss() {
    for seed in 0..50 {
        let mut world = empty_disk_during_override(seed);
        assert!(!world.checker.is_loss_allowed, "seed {seed}");
        let result = world.check_second_failure(true);
        assert_eq!(world.checker.violation, None, "seed {seed}");
        assert!(result.is_some(), "seed {seed}");
        assert!(world.counts.overrides > 0, "seed {seed} did not stall");
    }
}
