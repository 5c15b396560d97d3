//! Adding, draining, removing and losing nodes (R7, R8).

use std::fs;
use std::time::Duration;

use pagestage_proto::admin::AdminRequest;
use pagestage_proto::{DatabaseId, StoreError, StoreNodeId};
use pagestage_store::testing::{TestCluster, wait_until};

use crate::harness::*;

fn add_node(cluster: &mut TestCluster) {
    let address = cluster.start_new_node(|_| {});
    assert!(
        cluster
            .get_node(address.id.0 as usize)
            .check_readiness()
            .is_err()
    );
    send_admin_request(cluster, address.id.0 - 1, AdminRequest::AddNode(address)).unwrap();
}

/// Adds two nodes to a cluster of one.
fn grow_single_node(cluster: &mut TestCluster) {
    let address = cluster.start_new_node(|_| {});
    cluster.stop_node(0);
    cluster.get_config_mut(0).members = cluster.list_addresses();
    cluster.start_node(0);
    send_admin_request(cluster, 0, AdminRequest::AddNode(address)).unwrap();
    add_node(cluster);
    wait_for_full_replication(cluster, &[0, 1, 2]);
}

#[test]
fn every_founding_node_is_replaced_while_appends_continue() {
    let mut cluster = TestCluster::start(3);
    let mut writers: Vec<_> = (0..3)
        .map(|index| Writer::attach(&cluster, DatabaseId(index)))
        .collect();
    for node in 0..3 {
        let node_id = StoreNodeId(node as u32);
        for premature_request in [
            AdminRequest::DrainNode(node_id),
            AdminRequest::RemoveNode(node_id),
        ] {
            let refusal = get_refusal(send_admin_request(
                &cluster,
                node_id.0 + 1,
                premature_request,
            ));
            assert!(
                matches!(refusal, StoreError::InvalidRequest { .. }),
                "{refusal}"
            );
        }
        add_node(&mut cluster);
        send_admin_request(&cluster, node_id.0 + 1, AdminRequest::DrainNode(node_id)).unwrap();
        let databases_directory = cluster
            .get_config_mut(node)
            .data_directory
            .join("databases");
        wait_until(|| {
            for writer in &mut writers {
                writer.append_pages(1);
            }
            let status = cluster.get_node(node).get_status();
            let is_empty = fs::read_dir(&databases_directory).unwrap().count() == 0;
            if status.is_drained && is_empty {
                Ok(())
            } else {
                Err(Box::new(status))
            }
        });
        send_admin_request(&cluster, node_id.0 + 1, AdminRequest::RemoveNode(node_id)).unwrap();
        for writer in &mut writers {
            writer.client.get_cluster_map().unwrap();
        }
        cluster.stop_node(node);
    }
    assert_eq!(
        wait_for_full_replication(&cluster, &[3, 4, 5])
            .placements
            .len(),
        3
    );
    writers
        .iter_mut()
        .for_each(|writer| writer.verify_replicas(3..6));
}

#[test]
fn the_replicas_of_a_lost_node_are_rebuilt_and_it_can_return() {
    let mut cluster = TestCluster::start_with_config(4, |config| {
        config.replication.node_timeout = Duration::from_secs(3)
    });
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(100);
    writer.verify_replicas(0..3);
    cluster.stop_node(0);
    wait_for_full_replication(&cluster, &[1, 2, 3]);
    writer.append_pages(100);

    cluster.start_node(0);
    wait_for_full_replication(&cluster, &[0, 1, 2, 3]);
    writer.verify_replicas(1..4);
}

#[test]
fn a_single_node_grows_to_three_copies() {
    let mut cluster = TestCluster::start(1);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(100);
    grow_single_node(&mut cluster);
    writer.client.get_cluster_map().unwrap();
    cluster.stop_node(0);
    writer.verify_replicas(1..3);
}

#[test]
fn the_first_node_of_a_grown_cluster_does_not_lead_alone_from_an_old_disk() {
    let mut cluster = TestCluster::start(1);
    let mut writer = Writer::attach(&cluster, DATABASE);
    let directory = cluster.get_config_mut(0).data_directory.clone();
    let backup_directory = directory.with_extension("backup");
    cluster.stop_node(0);
    copy_directory(&directory, &backup_directory);
    cluster.start_node(0);
    grow_single_node(&mut cluster);
    writer.append_pages(10);
    writer.client.get_cluster_map().unwrap();

    (0..3).for_each(|node| cluster.stop_node(node));
    copy_directory(&backup_directory, &directory);
    cluster.start_node(0);
    assert_stalled(&cluster);
    (1..3).for_each(|node| cluster.start_node(node));
    writer.verify_replicas(0..3);
}

#[test]
fn a_node_whose_configuration_lists_no_peer_adds_none() {
    let mut cluster = TestCluster::start(1);
    let request = AdminRequest::AddNode(cluster.start_new_node(|_| {}));
    let refusal = get_refusal(send_admin_request(&cluster, 0, request));
    assert!(
        matches!(refusal, StoreError::InvalidRequest { .. }),
        "{refusal}"
    );
}

#[test]
fn the_founders_of_a_lost_zone_do_not_found_a_second_cluster() {
    let mut cluster = TestCluster::start_with_config(5, |config| {
        config.zone = Some(["a", "a", "a", "b", "c"][config.node_id.0 as usize].into())
    });
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(10);
    (0..5).for_each(|node| cluster.stop_node(node));
    for node in 0..3 {
        fs::remove_dir_all(&cluster.get_config_mut(node).data_directory).unwrap();
        cluster.start_node(node);
    }
    assert_stalled(&cluster);
    (3..5).for_each(|node| cluster.start_node(node));
    writer.verify_replicas([0, 3, 4]);
}
