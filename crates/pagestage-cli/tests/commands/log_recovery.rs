//! A store node without peers recovers its Raft log after read errors and damage.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use pagestage_cluster::{ClusterOptions, Node};
use pagestage_fault::{
    Action, ArmedFault, FaultController, PowerLoss, Rule, discard_unsynced_writes,
};
use pagestage_proto::PAGE_SIZE;
use rustix::io::Errno;

use crate::harness::{BackgroundCommand, TestCluster, create_command, generate_pages, list_paths};

const STORE: Node = Node::Store(0);
const RELATION_COUNT: u64 = 8;
const PAGE_COUNT: usize = 5;
const TEST_TIMEOUT: Duration = Duration::from_secs(60);
/// The offset of the first batch of a log file.
const FILE_HEADER_BYTES: usize = 69;

/// Starts a compute node, and a store node whose `members` list only itself.
pub fn start_cluster_without_peers(configure: impl FnOnce(&mut ClusterOptions)) -> TestCluster {
    let cluster = TestCluster::create_with(configure);
    let mut config: toml::Table = toml::from_slice(&cluster.read_file("store-0.toml")).unwrap();
    config["members"].as_array_mut().unwrap().truncate(1);
    cluster.write_file("store-0.toml", config.to_string());
    cluster.start_node(STORE).unwrap();
    cluster.start_node(Node::Compute(0)).unwrap();
    cluster
}

/// Returns a killed cluster whose relations exist only in the log.
fn create_killed_cluster(log_file_size: &str) -> TestCluster {
    let cluster = start_cluster_without_peers(|options| {
        options.fault_injection = true;
        options.store_overrides = toml::toml! {
            database.checkpoint_interval = "1h"
            replication.log_file_size = log_file_size
        };
    });
    for relation in 0..RELATION_COUNT {
        cluster.import_pages(relation, &generate_pages(relation, PAGE_COUNT));
    }
    cluster.kill_all_nodes().unwrap();
    cluster
}

fn list_log_files(cluster: &TestCluster) -> Vec<PathBuf> {
    let mut paths = list_paths(&cluster.get_node_directory(STORE).join("data/log"));
    paths.retain(|path| path.extension() == Some("raftlog".as_ref()));
    paths.sort();
    paths
}

fn arm_point(cluster: &TestCluster, name: &str, rule: Rule) -> ArmedFault {
    let controller = FaultController::new(cluster.get_fault_directory(STORE)).unwrap();
    controller.arm_point(name, rule).unwrap()
}

fn spawn_store(cluster: &TestCluster) -> BackgroundCommand {
    let mut command = create_command(cluster.get_directory(), "store --config store-0.toml");
    BackgroundCommand::spawn(command.envs(cluster.get_environment(STORE)))
}

#[track_caller]
fn assert_recovers_all_relations(cluster: &TestCluster) {
    cluster.start_node(STORE).unwrap();
    for relation in 0..RELATION_COUNT {
        cluster.assert_contents(relation, &generate_pages(relation, PAGE_COUNT));
    }
}

#[test]
fn failed_read_during_recovery_truncates_nothing() {
    let cluster = create_killed_cluster("32MiB");
    for skip_count in 0..8 {
        let rule = Rule::once(Action::Error(Errno::IO.raw_os_error())).with_skip_count(skip_count);
        let _fault = arm_point(&cluster, "store.log.read", rule);
        (spawn_store(&cluster).wait_for_exit()).assert_error(1, "Input/output error");
    }
    assert_recovers_all_relations(&cluster);
}

#[test]
fn log_file_that_recovery_skips_causes_no_deletion() {
    let cluster = create_killed_cluster("64KiB");
    let paths = list_log_files(&cluster);
    assert!(paths.len() > 2, "{paths:?}");
    for skipped_path in &paths[paths.len() - 2..] {
        let pause = arm_point(&cluster, "store.recovery.open", Rule::once(Action::Pause));
        let store = spawn_store(&cluster);
        pause.wait_for_hit(TEST_TIMEOUT).unwrap();
        // The engine treats a file whose `stat` fails like an absent one.
        fs::rename(skipped_path, cluster.get_path("skipped")).unwrap();
        drop(pause);
        (store.wait_for_exit()).assert_error(1, "recovery has skipped");
        fs::rename(cluster.get_path("skipped"), skipped_path).unwrap();
    }
    assert_recovers_all_relations(&cluster);
}

#[test]
fn damage_before_an_intact_batch_is_refused_with_the_log_unchanged() {
    let cluster = create_killed_cluster("32MiB");
    let path = list_log_files(&cluster).pop().unwrap();
    let original = fs::read(&path).unwrap();
    for offset in [0, FILE_HEADER_BYTES] {
        let mut damaged = original.clone();
        damaged[offset] ^= 1;
        fs::write(&path, &damaged).unwrap();
        (spawn_store(&cluster).wait_for_exit()).assert_error(1, "has an intact batch at offset");
        assert!(fs::read(&path).unwrap() == damaged);
    }
    fs::write(&path, original).unwrap();
    assert_recovers_all_relations(&cluster);
}

#[test]
fn damage_to_the_last_batch_is_refused_after_a_power_loss() {
    let cluster = create_killed_cluster("32MiB");
    let path = list_log_files(&cluster).pop().unwrap();
    let directory = cluster.get_node_directory(STORE).join("data");
    discard_unsynced_writes(
        &cluster.get_fault_directory(STORE),
        &directory,
        PowerLoss::DiscardAll,
    )
    .unwrap();
    let original = fs::read(&path).unwrap();
    // The kill can have interrupted a later batch, which was never acknowledged.
    let last_page =
        generate_pages(RELATION_COUNT - 1, PAGE_COUNT).split_off((PAGE_COUNT - 1) * PAGE_SIZE);
    let offset = (original.windows(64))
        .rposition(|window| window == &last_page[..64])
        .unwrap();
    let mut damaged = original.clone();
    damaged[offset..].fill(0);
    fs::write(&path, &damaged).unwrap();
    (spawn_store(&cluster).wait_for_exit()).assert_error(1, "was synced up to offset");
    assert!(fs::read(&path).unwrap() == damaged);
    fs::write(&path, original).unwrap();
    assert_recovers_all_relations(&cluster);
}

#[test]
fn log_that_ends_before_the_stored_state_is_refused() {
    let cluster = create_killed_cluster("32MiB");
    cluster.start_node(STORE).unwrap();
    cluster.down().unwrap();
    let log_path = cluster.get_node_directory(STORE).join("data/log");
    fs::rename(&log_path, cluster.get_path("saved-log")).unwrap();
    (spawn_store(&cluster).wait_for_exit()).assert_error(1, "but its log ends at index");

    fs::remove_dir_all(&log_path).unwrap();
    fs::rename(cluster.get_path("saved-log"), log_path).unwrap();
    assert_recovers_all_relations(&cluster);
}
