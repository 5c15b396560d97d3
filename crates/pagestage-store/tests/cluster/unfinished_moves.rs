//! A voter that has lost its log, and that the placement of its database no longer names.

use std::fs;
use std::path::{Path, PathBuf};

use bytesize::ByteSize;
use pagestage_proto::admin::{AdminRequest, GroupId, ReplicaRole};
use pagestage_proto::{DatabaseId, StoreNodeId};
use pagestage_store::testing::{TestCluster, wait_until};

use crate::harness::*;

/// Returns the path of `name` in the node's directory of databases.
fn get_database_path(cluster: &mut TestCluster, node: usize, name: &str) -> PathBuf {
    let directory = &cluster.get_config_mut(node).data_directory;
    directory.join("databases").join(name)
}

/// Starts a move of [`DATABASE`] from node 0 to node 3, where a file prevents the creation of the
/// replica. Node 0 is then stopped.
fn start_blocked_move() -> TestCluster {
    let mut cluster = TestCluster::start(4);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(5);
    writer.verify_replicas(0..3);
    fs::write(get_database_path(&mut cluster, 3, "0"), []).unwrap();
    send_admin_request(&cluster, 1, AdminRequest::DrainNode(StoreNodeId(0))).unwrap();
    wait_until(|| {
        let map = writer.client.get_cluster_map().unwrap();
        let has_moved = !map.placements[&DATABASE].contains(&StoreNodeId(0));
        has_moved.then_some(()).ok_or(map)
    });
    wait_for_replica(&cluster, 0, GroupId::Metadata, |replica| {
        replica.role == ReplicaRole::Learner
    });
    cluster.stop_node(0);
    cluster
}

/// Starts node 0 without its log, and with `min_free_space`.
fn start_without_log(cluster: &mut TestCluster, min_free_space: ByteSize) {
    let config = cluster.get_config_mut(0);
    fs::remove_dir_all(config.data_directory.join("log")).unwrap();
    config.replication.min_free_space = min_free_space;
    cluster.start_node(0);
    wait_until(|| cluster.get_node(0).check_readiness());
}

/// Leaves [`DATABASE`] without a leader. Groups on nodes 1 to 3 keep their quorum.
///
/// Node 1 stops first. While it runs, any probe, even one queued in an earlier election, makes
/// node 0 rebuild its replica and complete a quorum.
fn start_without_log_and_leader(cluster: &mut TestCluster, min_free_space: ByteSize) {
    cluster.stop_node(1);
    wait_for_replica(cluster, 2, GROUP, |replica| replica.leader.is_none());
    start_without_log(cluster, min_free_space);
    wait_for_replica(cluster, 0, GROUP, |replica| {
        replica.role == ReplicaRole::Quarantined && replica.missing_peers.contains(&StoreNodeId(1))
    });
    assert_stalled(cluster);
}

/// Creates `path` twice, so that one whole round of deletions has seen every older copy.
fn assert_copy_is_deleted(path: &Path) {
    for _ in 0..2 {
        fs::write(path, []).unwrap();
        wait_until(|| (!path.exists()).then_some(()).ok_or(path));
    }
}

#[test]
fn a_voter_without_its_log_is_drained_only_after_the_move() {
    let mut cluster = start_blocked_move();
    // The probe of a voter without a leader would make node 0 create its replica again.
    for node in [1, 2] {
        wait_for_replica(&cluster, node, GROUP, |replica| {
            replica
                .leader
                .is_some_and(|leader| leader != StoreNodeId(0))
        });
    }
    start_without_log(&mut cluster, ByteSize(0));
    assert!(!cluster.get_node(0).get_status().is_drained);
    fs::remove_file(get_database_path(&mut cluster, 3, "0")).unwrap();
    drain_node(&cluster, 0);
    wait_for_full_replication(&cluster, &[1, 2, 3]);
}

#[test]
fn a_ready_node_keeps_an_old_corrupt_copy_of_a_group_without_a_leader() {
    let mut cluster = start_blocked_move();
    start_without_log_and_leader(&mut cluster, ByteSize(0));
    assert!(!cluster.get_node(0).get_status().is_drained);
    let directory = cluster.get_config_mut(0).data_directory.clone();
    let paths = ["databases/0.corrupt-1000", "log.corrupt-1000"].map(|name| directory.join(name));
    paths.iter().for_each(|path| fs::write(path, []).unwrap());
    assert_copy_is_deleted(&directory.join("metadata.corrupt-1000"));
    paths
        .iter()
        .for_each(|path| assert!(path.exists(), "{path:?}"));
}

#[test]
fn a_full_node_deletes_a_corrupt_copy_although_another_group_has_no_leader() {
    let mut cluster = start_blocked_move();
    let mut writer = Writer::attach(&cluster, DatabaseId(1));
    writer.append_pages(1);
    writer.verify_replicas(1..4);
    start_without_log_and_leader(&mut cluster, ByteSize::pib(1));
    let time = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis();
    let [kept_path, deleted_path] = [0, 1]
        .map(|database| get_database_path(&mut cluster, 0, &format!("{database}.corrupt-{time}")));
    fs::write(&kept_path, []).unwrap();
    assert_copy_is_deleted(&deleted_path);
    assert!(kept_path.exists());
}
