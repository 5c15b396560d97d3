//! A Raft log on its own device, which can be absent, old or lost independently of the data.

use std::fs;
use std::path::PathBuf;

use pagestage_proto::StoreNodeId;
use pagestage_proto::admin::AdminRequest;
use pagestage_store::testing::{TestCluster, wait_until};
use pagestage_store::{NodeError, StoreConfig, StoreNode};

use crate::harness::*;

const NODES: [usize; 3] = [0, 1, 2];

fn use_log_directory(config: &mut StoreConfig) {
    use_small_log(config);
    config.log_directory = Some(config.data_directory.with_extension("log"));
}

/// Returns the node's `data_directory` and `log_directory`.
fn get_directories(cluster: &mut TestCluster, node: usize) -> [PathBuf; 2] {
    let config = cluster.get_config_mut(node).clone();
    [config.data_directory, config.log_directory.unwrap()]
}

fn get_start_error(cluster: &mut TestCluster, node: usize) -> NodeError {
    let result = StoreNode::start(cluster.get_config_mut(node).clone());
    result.err().expect("the node must refuse to start")
}

#[test]
fn logs_move_to_another_directory_and_back() {
    let mut cluster = TestCluster::start_with_config(3, use_small_log);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(50);
    NODES.into_iter().for_each(|node| cluster.stop_node(node));
    for node in NODES {
        use_log_directory(cluster.get_config_mut(node));
        let error = get_start_error(&mut cluster, node);
        assert!(matches!(error, NodeError::LogNotMoved { .. }), "{error}");
        let [data_path, log_path] = get_directories(&mut cluster, node);
        fs::create_dir(&log_path).unwrap();
        fs::rename(data_path.join("log"), log_path.join("log")).unwrap();
        cluster.start_node(node);
    }
    writer.append_pages(50);
    NODES.into_iter().for_each(|node| cluster.stop_node(node));
    for node in NODES {
        let [data_path, log_path] = get_directories(&mut cluster, node);
        cluster.get_config_mut(node).log_directory = None;
        let error = get_start_error(&mut cluster, node);
        assert!(matches!(error, NodeError::MissingLog(_)), "{error}");
        fs::rename(log_path.join("log"), data_path.join("log")).unwrap();
        cluster.start_node(node);
    }
    writer.append_pages(1);
    writer.verify_replicas(0..3);
}

#[test]
fn an_unmounted_device_on_every_node_loses_nothing() {
    let mut cluster = TestCluster::start_with_config(3, use_log_directory);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(50);
    NODES.into_iter().for_each(|node| cluster.stop_node(node));
    for node in NODES {
        let errors = get_directories(&mut cluster, node).map(|path| {
            let unmounted_path = path.with_extension("unmounted");
            fs::rename(&path, &unmounted_path).unwrap();
            fs::create_dir(&path).unwrap();
            let error = get_start_error(&mut cluster, node);
            // This fails if the start wrote into the mount point.
            fs::rename(&unmounted_path, &path).unwrap();
            error
        });
        assert!(
            matches!(
                errors,
                [NodeError::LogWithoutData(_), NodeError::MissingLog(_)]
            ),
            "{errors:?}"
        );
        cluster.start_node(node);
    }
    writer.append_pages(1);
    writer.verify_replicas(0..3);
}

#[test]
fn the_log_of_another_node_is_refused() {
    let mut cluster = TestCluster::start_with_config(3, use_log_directory);
    NODES.into_iter().for_each(|node| cluster.stop_node(node));
    cluster.get_config_mut(0).log_directory = cluster.get_config_mut(1).log_directory.clone();
    let error = get_start_error(&mut cluster, 0);
    assert!(matches!(error, NodeError::WrongIdentity { .. }), "{error}");
}

#[test]
fn a_node_recovers_when_one_device_is_old_or_its_log_is_lost() {
    let mut cluster = TestCluster::start_with_config(3, use_log_directory);
    let mut writer = Writer::attach(&cluster, DATABASE);
    let [data_path, log_path] = get_directories(&mut cluster, 0);
    let backup_path = data_path.with_extension("backup");
    let mut restart_after = |change_files: &dyn Fn()| {
        writer.append_pages(50);
        wait_for_replica(&cluster, 0, GROUP, |replica| {
            replica.first_index + 20 > writer.count_records()
        });
        cluster.stop_node(0);
        change_files();
        cluster.start_node(0);
        writer.append_pages(1);
        writer.verify_replicas(0..3);
        wait_for_full_replication(&cluster, &NODES);
    };
    for path in [&data_path, &log_path] {
        restart_after(&|| copy_directory(path, &backup_path));
        restart_after(&|| copy_directory(&backup_path, path));
    }
    restart_after(&|| {
        fs::remove_dir_all(&log_path).unwrap();
        fs::create_dir_all(log_path.join("log")).unwrap();
    });
    for path in [data_path, log_path] {
        wait_until(|| {
            let reserve_bytes = fs::metadata(path.join("reserve")).unwrap().len();
            (reserve_bytes > 0).then_some(()).ok_or(&path)
        });
    }
}

#[test]
fn a_node_without_its_log_deletes_a_replica_that_has_moved_away() {
    let mut cluster = TestCluster::start_with_config(4, use_log_directory);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(100);
    writer.verify_replicas(0..3);
    let [data_path, log_path] = get_directories(&mut cluster, 0);
    cluster.stop_node(0);
    send_admin_request(&cluster, 1, AdminRequest::DrainNode(StoreNodeId(0))).unwrap();
    wait_for_full_replication(&cluster, &[1, 2, 3]);
    fs::remove_dir_all(&log_path).unwrap();
    fs::create_dir_all(log_path.join("log")).unwrap();
    let replica_path = data_path.join(format!("databases/{DATABASE}"));
    assert!(replica_path.exists());

    cluster.start_node(0);
    wait_until(|| (!replica_path.exists()).then_some(()).ok_or(&replica_path));
    writer.verify_replicas(1..4);
}
