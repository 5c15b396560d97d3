//! States for which an operator's override of the quarantine cannot vouch (R7).

use std::fs;
use std::path::Path;
use std::time::Duration;

use pagestage_proto::admin::{AdminRequest, GroupId, ReplicaRole};
use pagestage_proto::{StoreError, StoreNodeId};
use pagestage_store::testing::{TestCluster, wait_until};

use crate::harness::*;

const FIRST_APPEND_FILE: &str = "0000000000000001.raftlog";
const NODE_TIMEOUT: Duration = Duration::from_secs(2);
const RECORD_LIFETIME: Duration = NODE_TIMEOUT.saturating_mul(5);

/// Returns a cluster whose node 1 has shut down, with node 0 as its witness. Node 2 is stopped.
fn shut_down_with_witness() -> (TestCluster, Writer) {
    let mut cluster =
        TestCluster::start_with_config(3, |config| config.replication.node_timeout = NODE_TIMEOUT);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(10);
    writer.verify_replicas(0..3);
    cluster.stop_node(2);
    writer.append_pages(1);
    cluster.take_node(1).shutdown();
    (cluster, writer)
}

#[track_caller]
fn assert_override_refused(cluster: &TestCluster, expected_detail: &str) {
    let refusal = get_refusal(send_admin_request(
        cluster,
        1,
        AdminRequest::OverrideQuarantine,
    ));
    assert!(
        matches!(&refusal, StoreError::InvalidRequest { detail } if detail.contains(expected_detail)),
        "{refusal}"
    );
}

#[test]
fn an_override_waits_for_the_record_of_a_silent_witness_to_expire() {
    let (mut cluster, _writer) = shut_down_with_witness();
    cluster.stop_node(0);
    cluster.start_node(1);
    assert_override_refused(&cluster, "store node 0 may still hold");
    wait_until(|| send_admin_request(&cluster, 1, AdminRequest::OverrideQuarantine));
}

#[test]
fn an_expired_record_releases_no_replica() {
    let (mut cluster, mut writer) = shut_down_with_witness();
    std::thread::sleep(RECORD_LIFETIME);
    cluster.start_node(1);
    assert_stalled(&cluster);
    for group in [GroupId::Metadata, GROUP] {
        let status = wait_for_replica(&cluster, 1, group, |replica| {
            replica.missing_peers == [StoreNodeId(2)]
        });
        assert_eq!(status.role, ReplicaRole::Quarantined);
    }
    // The witness has answered, so the override applies at once.
    send_admin_request(&cluster, 1, AdminRequest::OverrideQuarantine).unwrap();
    writer.verify_replicas(0..2);
}

/// Damages the log directory of node 1, which shares the last commits only with the stopped node 0.
fn assert_damage_detected(damage_log: impl FnOnce(&Path)) {
    let mut cluster = TestCluster::start(3);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(1);
    writer.verify_replicas(0..3);
    cluster.stop_node(2);
    for _ in 0..5 {
        writer.append_pages(1);
    }
    cluster.stop_node(0);
    cluster.stop_node(1);
    damage_log(&cluster.get_config_mut(1).data_directory.join("log"));
    assert_rebuilt_from_peers(&mut cluster, &mut writer);
}

/// Like [`assert_damage_detected`], for a log that has rewritten and purged its first file.
fn assert_damage_detected_after_rewrite(damage_log: impl FnOnce(&Path)) {
    let mut cluster = TestCluster::start_with_config(3, use_small_log);
    let mut writer = Writer::attach(&cluster, DATABASE);
    let directory = cluster.get_config_mut(1).data_directory.join("log");
    // The engine purges the first file only after it has synced the rewrite of the idle metadata.
    wait_until(|| {
        writer.append_pages(20);
        let contents = fs::read(find_last_rewrite_file(&directory)).unwrap_or_default();
        (find_batch_footers(&contents).next().is_some()
            && !directory.join(FIRST_APPEND_FILE).exists())
        .then_some(())
        .ok_or("the log was not rewritten")
    });
    (0..3).for_each(|node| cluster.stop_node(node));
    damage_log(&directory);
    assert_rebuilt_from_peers(&mut cluster, &mut writer);
}

fn assert_rebuilt_from_peers(cluster: &mut TestCluster, writer: &mut Writer) {
    cluster.start_node(1);
    assert_override_refused(cluster, "has no log");
    cluster.start_node(0);
    cluster.start_node(2);
    writer.verify_replicas(0..3);
}

/// Returns the offsets of a key that each batch has in its footer.
fn find_batch_footers(contents: &[u8]) -> impl DoubleEndedIterator<Item = usize> {
    (0..contents.len()).filter(|offset| contents[*offset..].starts_with(b"state"))
}

fn flip_bit(path: &Path, find_offset: impl FnOnce(&[u8]) -> Option<usize>) {
    let mut contents = fs::read(path).unwrap();
    let offset = find_offset(&contents).unwrap();
    contents[offset] ^= 1;
    fs::write(path, contents).unwrap();
}

#[test]
fn an_override_refuses_a_log_with_a_damaged_batch_before_its_last() {
    assert_damage_detected(|directory| {
        // A power loss can revert this record to before the damaged batch.
        fs::write(directory.join("append-end"), "").unwrap();
        flip_bit(&directory.join(FIRST_APPEND_FILE), |contents| {
            find_batch_footers(contents).nth_back(4)
        })
    });
}

#[test]
fn an_override_refuses_a_log_with_a_damaged_last_batch() {
    assert_damage_detected(|directory| {
        flip_bit(&directory.join(FIRST_APPEND_FILE), |contents| {
            find_batch_footers(contents).next_back()
        })
    });
}

#[test]
fn an_override_refuses_a_log_with_a_shortened_file() {
    assert_damage_detected(|directory| {
        let path = directory.join(FIRST_APPEND_FILE);
        let contents = fs::read(&path).unwrap();
        let length = find_batch_footers(&contents).nth_back(4).unwrap();
        fs::write(path, &contents[..length]).unwrap();
    });
}

#[test]
fn an_override_refuses_a_log_with_a_damaged_batch_in_its_rewrite_queue() {
    assert_damage_detected_after_rewrite(|directory| {
        flip_bit(&find_last_rewrite_file(directory), |contents| {
            find_batch_footers(contents).next()
        })
    });
}

#[test]
fn old_page_bytes_that_imitate_a_batch_are_no_damage() {
    let mut cluster = TestCluster::start(3);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(5);
    let footer = b"row data";
    let checksum = (crc32fast::hash(footer) ^ 1).to_le_bytes();
    let header = [28 << 8, 16].map(u64::to_be_bytes).concat();
    for node in 0..3 {
        cluster.stop_node(node);
        // A recycled file has old pages after its last batch.
        let path =
            (cluster.get_config_mut(node).data_directory).join("log/0000000000000001.raftlog");
        let contents = fs::read(&path).unwrap();
        fs::write(
            path,
            [&contents[..], &[0xff; 64], &header, footer, &checksum].concat(),
        )
        .unwrap();
    }
    (0..3).for_each(|node| cluster.start_node(node));
    writer.verify_replicas(0..3);
}
