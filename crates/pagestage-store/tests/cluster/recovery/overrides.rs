//! States for which an operator's override of the quarantine cannot vouch (R7).

use std::fs;
use std::time::Duration;

use pagestage_proto::admin::{AdminRequest, GroupId, ReplicaRole};
use pagestage_proto::{StoreError, StoreNodeId};
use pagestage_store::testing::{TestCluster, wait_until};

use crate::harness::*;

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

#[test]
fn an_override_refuses_a_log_with_a_damaged_batch_before_its_last() {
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

    // Each batch has this key in its footer.
    let path = (cluster.get_config_mut(1).data_directory).join("log/0000000000000001.raftlog");
    let mut contents = fs::read(&path).unwrap();
    let offsets = (0..contents.len()).filter(|offset| contents[*offset..].starts_with(b"state"));
    let offset = offsets.rev().nth(4).unwrap();
    contents[offset] ^= 1;
    fs::write(path, contents).unwrap();

    cluster.start_node(1);
    assert_override_refused(&cluster, "has no log");
    cluster.start_node(0);
    cluster.start_node(2);
    writer.verify_replicas(0..3);
}

#[test]
fn an_override_refuses_a_log_with_a_damaged_batch_in_its_rewrite_queue() {
    let mut cluster = TestCluster::start_with_config(3, use_small_log);
    let mut writer = Writer::attach(&cluster, DATABASE);
    let directory = cluster.get_config_mut(1).data_directory.join("log");
    let path = directory.join("0000000000000001.rewrite");
    let find_key = |contents: &[u8]| contents.windows(5).position(|bytes| bytes == b"state");
    // The engine purges the first file only after it has synced the rewrite of the idle metadata.
    wait_until(|| {
        writer.append_pages(20);
        (find_key(&fs::read(&path).unwrap()).is_some()
            && !directory.join("0000000000000001.raftlog").exists())
        .then_some(())
        .ok_or("the log was not rewritten")
    });
    (0..3).for_each(|node| cluster.stop_node(node));
    let mut contents = fs::read(&path).unwrap();
    let offset = find_key(&contents).unwrap();
    contents[offset] ^= 1;
    fs::write(path, contents).unwrap();

    cluster.start_node(1);
    assert_override_refused(&cluster, "has no log");
    cluster.start_node(0);
    cluster.start_node(2);
    writer.verify_replicas(0..3);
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
