//! Adding, draining, removing and losing nodes (R7, R8).

use std::fs;
use std::time::Duration;

use bytesize::ByteSize;
use pagestage_client::{ClientConfig, LeaseKeeper, Route, StoreClient};
use pagestage_proto::admin::AdminRequest;
use pagestage_proto::{DatabaseId, StoreError, StoreNodeId};
use pagestage_store::StoreConfig;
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
    let request = AdminRequest::AddNode(cluster.start_unlisted_node(|_| {}));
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

#[test]
fn the_map_names_silent_nodes_only_while_they_are_a_minority() {
    let mut cluster = TestCluster::start(3);
    let mut client = create_client(&cluster);
    for (stopped_node, expected) in [(2, vec![StoreNodeId(2)]), (1, Vec::new())] {
        cluster.stop_node(stopped_node);
        wait_until(|| {
            let silent_nodes = client.get_cluster_map().unwrap().silent_nodes;
            (silent_nodes == expected).then_some(()).ok_or(silent_nodes)
        });
    }
}

#[test]
fn the_metadata_group_of_five_nodes_survives_any_two_failures() {
    let mut cluster = TestCluster::start(5);
    for first_node in 0..5 {
        for second_node in first_node + 1..5 {
            cluster.stop_node(first_node);
            cluster.stop_node(second_node);
            let request = AdminRequest::AddNode(cluster.list_addresses().remove(0));
            (create_client(&cluster).send_admin_request(Route::AnyNode, request)).unwrap();
            cluster.start_node(first_node);
            cluster.start_node(second_node);
            cluster.wait_until_ready();
        }
    }
}

#[test]
fn the_replicas_of_a_full_node_move_and_do_not_return_at_once() {
    let configure =
        |config: &mut StoreConfig| config.replication.node_timeout = Duration::from_secs(20);
    let mut cluster = TestCluster::start_with_config(4, configure);
    let mut writers =
        Vec::from_iter((0..4).map(|index| Writer::attach(&cluster, DatabaseId(index))));
    let restart_node = |cluster: &mut TestCluster, min_free_space| {
        cluster.take_node(2).shutdown();
        cluster.get_config_mut(2).replication.min_free_space = min_free_space;
        cluster.start_node(2);
    };
    restart_node(&mut cluster, ByteSize::pib(1024));
    wait_until(|| {
        writers
            .iter_mut()
            .for_each(|writer| _ = writer.append_pages(1));
        let replicas = cluster.get_node(2).get_status().replicas;
        (replicas.len() == 1).then_some(()).ok_or(replicas)
    });
    restart_node(&mut cluster, ByteSize(0));
    std::thread::sleep(STALL_DURATION);
    let map = wait_for_full_replication(&cluster, &[0, 1, 2, 3]);
    assert!(
        !map.placements.values().flatten().any(|node| node.0 == 2),
        "{map:?}"
    );
    (writers.iter_mut()).for_each(|writer| writer.verify_replicas([0, 1, 3]));
}

#[test]
fn a_client_reaches_a_member_that_its_configuration_omits() {
    let cluster = TestCluster::start(4);
    let config = ClientConfig::new(cluster.cluster_id(), cluster.list_addresses()[..3].to_vec());
    let mut client = StoreClient::new(&config).unwrap();
    let route = Route::Nodes(&[StoreNodeId(3)]);
    client
        .send_admin_request(route, AdminRequest::GetNodeStatus)
        .unwrap();
}

#[test]
fn a_lease_keeper_follows_the_members_for_all_clones_of_its_client() {
    let mut cluster = TestCluster::start(3);
    Writer::attach(&cluster, DATABASE);
    let mut client = create_client(&cluster);
    let _keeper = LeaseKeeper::acquire(&client, DATABASE, None, "test").unwrap();
    add_node(&mut cluster);
    wait_until(|| {
        let members = &client.poll_cluster_map().members;
        (members.len() == 4).then_some(()).ok_or(members.clone())
    });
}

#[test]
fn the_map_of_a_removed_node_does_not_hide_the_configured_members() {
    let mut cluster = TestCluster::start(3);
    let mut writer = Writer::attach(&cluster, DATABASE);
    let last_lsn = writer.append_pages(1);
    let old_map = writer.client.get_cluster_map().unwrap();
    (0..3).for_each(|_| add_node(&mut cluster));
    for node in 0..3 {
        send_admin_request(&cluster, 3, AdminRequest::DrainNode(StoreNodeId(node))).unwrap();
        send_admin_request(&cluster, 3, AdminRequest::RemoveNode(StoreNodeId(node))).unwrap();
        cluster.stop_node(node as usize);
    }
    let mut client = create_client(&cluster);
    client.update_cluster_map(&old_map);
    assert_eq!(client.get_latest_lsn(DATABASE).unwrap(), last_lsn);
}
