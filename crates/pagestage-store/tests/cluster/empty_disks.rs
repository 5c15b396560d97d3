//! Empty and old disks that must not found, release or elect anything (R7).

use std::fs;

use pagestage_client::ClientError;
use pagestage_proto::admin::{AdminRequest, AdminResponse, GroupId, ReplicaRole};
use pagestage_proto::{DatabaseId, StoreError, StoreNodeId};
use pagestage_store::testing::{TestCluster, wait_until};

use crate::harness::*;

/// Repeats the bootstrap, as an operator might by mistake.
fn request_bootstrap(cluster: &TestCluster, nodes: &[usize]) {
    (nodes.iter()).for_each(|node| cluster.get_node(*node).request_bootstrap());
}

/// Checks that `nodes` have no replica of `group` that leaves quarantine.
#[track_caller]
fn assert_quarantined(cluster: &TestCluster, nodes: &[usize], group: GroupId) {
    std::thread::sleep(STALL_DURATION);
    for node in nodes {
        for replica in cluster.get_node(*node).get_status().replicas {
            assert!(
                replica.group != group || replica.role == ReplicaRole::Quarantined,
                "node {node}: {replica:?}"
            );
        }
    }
}

#[track_caller]
fn assert_override_refused(cluster: &TestCluster, node: u32) {
    let refusal = get_refusal(send_admin_request(
        cluster,
        node,
        AdminRequest::OverrideQuarantine,
    ));
    assert!(
        matches!(refusal, StoreError::InvalidRequest { .. }),
        "{refusal}"
    );
}

/// Creates `database`, and waits until the metadata records that all its replicas have a log.
fn create_database(cluster: &TestCluster, node_count: usize, database: DatabaseId) -> Writer {
    wait_for_full_replication(cluster, &Vec::from_iter(0..node_count));
    let mut writer = Writer::attach(cluster, database);
    writer.append_pages(10);
    wait_until(|| {
        let is_replicated =
            (0..node_count).all(|node| cluster.is_database_replicated(node, database));
        is_replicated
            .then_some(())
            .ok_or("the placement has founders")
    });
    writer
}

#[test]
fn empty_founders_that_hear_of_no_cluster_found_none() {
    for node_count in [1, 3] {
        let founders = Vec::from_iter(0..node_count);
        let mut cluster = TestCluster::start(node_count);
        let mut writer = Writer::attach(&cluster, DATABASE);
        writer.append_pages(10);
        let disks = restart_with_empty_disks(&mut cluster, &founders);
        assert_quarantined(&cluster, &founders, GroupId::Metadata);
        restart_with_disks(&mut cluster, &founders, &disks);
        writer.verify_replicas(0..node_count as u32);
    }
}

#[test]
fn an_override_founds_no_cluster() {
    const FOUNDERS: [usize; 3] = [0, 1, 2];
    let mut cluster = TestCluster::start(4);
    cluster.stop_node(3);
    restart_with_empty_disks(&mut cluster, &FOUNDERS);
    wait_for_replica(&cluster, 0, GroupId::Metadata, |replica| {
        replica.missing_peers == [StoreNodeId(3)]
    });
    assert_override_refused(&cluster, 0);
}

#[test]
fn a_replica_that_was_never_created_does_not_found_its_database_again_with_two_empty_disks() {
    const DEAD_NODE: usize = 4;
    let mut cluster = TestCluster::start_with_config(5, |config| {
        config.zone = Some((config.node_id.0 / 2).to_string());
    });
    wait_for_full_replication(&cluster, &[0, 1, 2, 3, 4]);
    cluster.stop_node(DEAD_NODE);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(10);
    let placements = writer
        .client
        .fetch_current_cluster_map()
        .unwrap()
        .placements;
    let mut replicas = Vec::from_iter(placements[&DATABASE].iter().map(|node| node.0 as usize));
    replicas.sort();
    assert_eq!(replicas[2], DEAD_NODE);

    let disks = restart_with_empty_disks(&mut cluster, &replicas[..2]);
    cluster.start_node(DEAD_NODE);
    for node in &replicas {
        wait_for_replica(&cluster, *node, GROUP, |_| true);
    }
    assert_quarantined(&cluster, &replicas, GROUP);
    // One of the two disks ends the stall.
    restart_with_disks(&mut cluster, &replicas[..1], &disks);
    writer.verify_replicas(replicas.iter().map(|node| *node as u32));
}

#[test]
fn empty_founders_found_no_second_cluster_beside_a_learner() {
    const FOUNDERS: [usize; 3] = [0, 1, 2];
    let mut cluster = TestCluster::start(4);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(10);
    cluster.stop_node(3);
    let disks = restart_with_empty_disks(&mut cluster, &FOUNDERS);
    request_bootstrap(&cluster, &FOUNDERS);
    assert_quarantined(&cluster, &FOUNDERS, GroupId::Metadata);
    cluster.start_node(3);
    assert_quarantined(&cluster, &FOUNDERS, GroupId::Metadata);

    // The founders remember the learner's log, so not even an override founds a cluster.
    cluster.stop_node(3);
    assert_quarantined(&cluster, &FOUNDERS, GroupId::Metadata);
    assert_override_refused(&cluster, 0);

    restart_with_disks(&mut cluster, &FOUNDERS, &disks);
    writer.verify_replicas(0..3);
}

#[test]
fn retired_founders_that_list_only_each_other_found_no_second_cluster() {
    const FOUNDERS: [usize; 3] = [0, 1, 2];
    let mut cluster = TestCluster::start(3);
    for _ in 0..3 {
        let address = cluster.start_new_node(|_| {});
        send_admin_request(&cluster, 0, AdminRequest::AddNode(address)).unwrap();
    }
    for node in FOUNDERS {
        drain_node(&cluster, node);
        let request = AdminRequest::RemoveNode(StoreNodeId(node as u32));
        send_admin_request(&cluster, 3, request).unwrap();
    }
    wait_for_full_replication(&cluster, &[3, 4, 5]);
    for node in FOUNDERS {
        cluster.get_config_mut(node).members.truncate(3);
    }
    restart_with_empty_disks(&mut cluster, &FOUNDERS);
    request_bootstrap(&cluster, &FOUNDERS);
    assert_quarantined(&cluster, &FOUNDERS, GroupId::Metadata);

    // The cluster still commits, and the retired founders still have none of their own.
    let address = cluster.start_new_node(|_| {});
    send_admin_request(&cluster, 3, AdminRequest::AddNode(address)).unwrap();
    assert_quarantined(&cluster, &FOUNDERS, GroupId::Metadata);
    FOUNDERS
        .into_iter()
        .for_each(|node| cluster.stop_node(node));
    wait_for_full_replication(&cluster, &[3, 4, 5, 6]);
}

#[test]
fn empty_replicas_do_not_found_their_database_again() {
    const REPLICAS: [usize; 3] = [3, 4, 5];
    let mut cluster = TestCluster::start(6);
    create_database(&cluster, 6, DATABASE);
    let mut writer = create_database(&cluster, 6, DatabaseId(1));
    writer.verify_replicas(3..6);
    let disks = restart_with_empty_disks(&mut cluster, &REPLICAS);
    let group = GroupId::Database(writer.database);
    for node in REPLICAS {
        wait_for_replica(&cluster, node, group, |_| true);
    }
    assert_quarantined(&cluster, &REPLICAS, group);
    restart_with_disks(&mut cluster, &REPLICAS, &disks);
    writer.verify_replicas(3..6);
}

#[test]
fn two_empty_disks_do_not_elect_a_replica_that_lacks_acknowledged_entries() {
    let mut cluster = TestCluster::start(3);
    let mut writer = create_database(&cluster, 3, DATABASE);
    cluster.stop_node(2);
    writer.append_pages(10);
    let disks = restart_with_empty_disks(&mut cluster, &[0, 1]);
    cluster.start_node(2);
    assert_stalled(&cluster);
    for group in [GroupId::Metadata, GROUP] {
        wait_for_replica(&cluster, 2, group, |replica| {
            replica.missing_peers == [StoreNodeId(0), StoreNodeId(1)]
        });
    }
    restart_with_disks(&mut cluster, &[0, 1], &disks);
    writer.verify_replicas(0..3);
}

#[test]
fn an_operator_recovers_from_the_last_of_three_disks() {
    let mut cluster = TestCluster::start(3);
    let mut writer = create_database(&cluster, 3, DATABASE);
    writer.verify_replicas(0..3);
    restart_with_empty_disks(&mut cluster, &[0, 1]);
    assert_stalled(&cluster);
    for group in [GroupId::Metadata, GROUP] {
        wait_for_replica(&cluster, 0, group, |replica| {
            replica.missing_peers == [StoreNodeId(1)]
        });
        // The status does not tell node 1's empty answer from its silence, which refuses the override.
        let response = wait_until(|| {
            match send_admin_request(&cluster, 0, AdminRequest::OverrideQuarantine) {
                Err(ClientError::Store(StoreError::InvalidRequest { detail }))
                    if detail.contains(&format!("has no log of {group}")) =>
                {
                    Err(detail)
                }
                result => Ok(result.unwrap()),
            }
        });
        assert_eq!(response, AdminResponse::Overridden(vec![group]));
        wait_for_replica(&cluster, 0, group, |replica| {
            replica.role != ReplicaRole::Quarantined
        });
    }
    writer.verify_replicas(0..3);
}

#[test]
fn an_override_releases_no_replica_without_a_log_while_a_voter_is_silent() {
    let mut cluster = TestCluster::start(3);
    let mut writer = create_database(&cluster, 3, DATABASE);
    cluster.stop_node(2);
    writer.append_pages(10);
    cluster.stop_node(0);
    cluster.stop_node(1);
    fs::remove_dir_all(cluster.get_config_mut(1).data_directory.join("log")).unwrap();
    cluster.start_node(1);
    for has_peer in [false, true] {
        if has_peer {
            cluster.start_node(2);
        }
        assert_quarantined(&cluster, &[1], GroupId::Metadata);
        assert_override_refused(&cluster, 1);
    }
    cluster.start_node(0);
    writer.verify_replicas(0..3);
}

#[test]
fn an_old_disk_is_not_released_by_former_voters() {
    let mut cluster = TestCluster::start(5);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(10);
    writer.verify_replicas(0..3);
    let backups = [0, 1].map(|node| back_up_disk(&mut cluster, node));
    drain_node(&cluster, 1);
    drain_node(&cluster, 2);
    writer.append_pages(10);
    restart_with_empty_disks(&mut cluster, &[2]);
    cluster.wait_until_ready();

    // Node 1 has the replica that it had before it left, as if it had been down since then.
    cluster.stop_node(3);
    cluster.stop_node(4);
    restart_with_disks(&mut cluster, &[0, 1], &backups);
    assert_quarantined(&cluster, &[0, 1], GROUP);
    // Their probes make node 2 create a replica, which must not vote for them either.
    wait_for_replica(&cluster, 2, GROUP, |replica| {
        replica.missing_peers == [StoreNodeId(3), StoreNodeId(4)]
    });
    cluster.start_node(3);
    cluster.start_node(4);
    writer.verify_replicas([0, 3, 4]);
}

#[test]
fn an_old_disk_and_former_voters_do_not_revive_the_metadata_group() {
    let mut cluster = TestCluster::start(3);
    let mut writer = create_database(&cluster, 3, DATABASE);
    // The backup of node 2 stands for a disk that was down while the groups left it.
    let backups = [0, 2].map(|node| back_up_disk(&mut cluster, node));
    for node in [2, 1] {
        let address = cluster.start_new_node(|_| {});
        send_admin_request(&cluster, 0, AdminRequest::AddNode(address)).unwrap();
        drain_node(&cluster, node);
    }
    writer.append_pages(10);
    writer.client.get_cluster_map().unwrap();
    cluster.stop_node(3);
    cluster.stop_node(4);
    restart_with_empty_disks(&mut cluster, &[1]);
    restart_with_disks(&mut cluster, &[0, 2], &backups);
    assert_quarantined(&cluster, &[0, 2], GroupId::Metadata);
    cluster.start_node(3);
    cluster.start_node(4);
    writer.verify_replicas([0, 3, 4]);
}

#[test]
fn a_node_is_added_only_once_a_majority_lists_it() {
    let mut cluster = TestCluster::start(3);
    let address = cluster.start_unlisted_node(|_| {});
    let request = AdminRequest::AddNode(address.clone());
    for node in [0, 2] {
        let error = send_admin_request(&cluster, 0, request.clone()).unwrap_err();
        assert!(
            error.to_string().contains("store node 2 omits it"),
            "{error}"
        );
        cluster.append_member(node, &address);
    }
    send_admin_request(&cluster, 0, request).unwrap();
}

/// Node 3 has the only current disk, and of the others, only node 0 still has it in `members`.
#[test]
fn old_disks_wait_for_a_node_that_only_a_peer_lists() {
    let mut cluster = TestCluster::start(3);
    let mut writer = create_database(&cluster, 3, DATABASE);
    // The backup of node 2 stands for a disk that was down since then.
    let backups = [0, 2].map(|node| back_up_disk(&mut cluster, node));
    let address = cluster.start_new_node(|_| {});
    send_admin_request(&cluster, 0, AdminRequest::AddNode(address)).unwrap();
    drain_node(&cluster, 1);
    writer.append_pages(10);
    writer.client.get_cluster_map().unwrap();
    cluster.stop_node(3);
    for node in [1, 2] {
        cluster.get_config_mut(node).members.truncate(3);
    }
    restart_with_empty_disks(&mut cluster, &[1]);
    restart_with_disks(&mut cluster, &[0, 2], &backups);
    assert_quarantined(&cluster, &[0, 1, 2], GroupId::Metadata);
    cluster.start_node(3);
    writer.verify_replicas([0, 2, 3]);
}

/// A disk from the time between the removal and a second addition would not wait for that node.
#[test]
fn a_removed_node_is_not_added_again() {
    let mut cluster = TestCluster::start(4);
    drain_node(&cluster, 3);
    send_admin_request(&cluster, 0, AdminRequest::RemoveNode(StoreNodeId(3))).unwrap();
    cluster.stop_node(3);
    for node in 0..3 {
        let request = AdminRequest::AddNode(cluster.list_addresses().remove(3));
        let error = send_admin_request(&cluster, node, request).unwrap_err();
        assert!(error.to_string().contains("was removed"), "{error}");
    }
    let address = cluster.start_new_node(|_| {});
    send_admin_request(&cluster, 0, AdminRequest::AddNode(address)).unwrap();
    wait_for_full_replication(&cluster, &[0, 1, 2, 4]);
}

/// Nodes 0 to 2 end up with the logs that they would have if node 3 had never voted, so the wait for a
/// member that seems to be a mere learner cannot be dropped.
#[test]
fn the_only_silent_member_can_hold_the_commits_that_all_known_voters_lack() {
    let mut cluster = TestCluster::start(4);
    wait_for_full_replication(&cluster, &[0, 1, 2, 3]);
    let backups = [0, 2].map(|node| back_up_disk(&mut cluster, node));
    drain_node(&cluster, 1);
    send_admin_request(&cluster, 0, AdminRequest::RemoveNode(StoreNodeId(1))).unwrap();
    restart_with_empty_disks(&mut cluster, &[1]);
    // The backup of node 2 stands for a disk that was down since then.
    cluster.stop_node(3);
    restart_with_disks(&mut cluster, &[0, 2], &backups);
    let status = wait_for_replica(&cluster, 0, GroupId::Metadata, |replica| {
        replica.missing_peers == [StoreNodeId(3)]
    });
    assert_eq!(status.voters, [0, 1, 2].map(StoreNodeId));
    assert_quarantined(&cluster, &[0, 2], GroupId::Metadata);
}

/// The dead voter may be a candidate of the next term, and hold a vote that node 3 has forgotten.
#[test]
fn one_of_five_voters_abstains_from_the_next_term_if_another_is_unreachable() {
    let mut cluster = TestCluster::start(5);
    wait_for_full_replication(&cluster, &[0, 1, 2, 3, 4]);
    cluster.stop_node(4);
    let term = wait_for_replica(&cluster, 3, GroupId::Metadata, |_| true).term;
    restart_with_empty_disks(&mut cluster, &[3]);
    let status = wait_for_replica(&cluster, 3, GroupId::Metadata, |replica| {
        replica.role != ReplicaRole::Quarantined
    });
    assert!(status.term > term, "{status:?} after term {term}");
}

#[test]
fn a_removed_voter_that_no_configuration_lists_ends_a_stall_with_an_empty_disk() {
    let mut cluster = TestCluster::start(3);
    let mut writer = create_database(&cluster, 3, DATABASE);
    let address = cluster.start_new_node(|_| {});
    send_admin_request(&cluster, 0, AdminRequest::AddNode(address)).unwrap();
    drain_node(&cluster, 2);
    cluster.stop_node(2);
    // Node 3 stays in the placement only if no reachable node can replace it.
    for node in [0, 1] {
        wait_until(|| {
            let member = cluster.get_node(node).get_status().members.remove(2);
            (!member.is_reachable).then_some(()).ok_or(member)
        });
    }
    cluster.stop_node(3);
    let request = AdminRequest::AddNode(cluster.list_addresses().remove(2));
    send_admin_request(&cluster, 0, request).unwrap();
    wait_until(|| send_admin_request(&cluster, 0, AdminRequest::RemoveNode(StoreNodeId(3))));
    wait_until(|| {
        let members = cluster.get_node(1).get_status().members;
        (members.len() == 3).then_some(()).ok_or(members)
    });

    cluster.stop_node(1);
    cluster.get_config_mut(1).members.truncate(3);
    cluster.start_node(1);
    wait_for_replica(&cluster, 1, GROUP, |replica| {
        replica.missing_peers == [StoreNodeId(3)]
    });
    unmount_disk(&mut cluster, 3);
    // Node 3 answers without the help of node 2. After an empty answer, every member must answer too.
    cluster.start_node(3);
    wait_for_replica(&cluster, 1, GroupId::Metadata, |replica| {
        replica.missing_peers == [StoreNodeId(2)]
    });
    cluster.start_node(2);
    writer.append_pages(10);
    writer.verify_replicas(0..2);
}

#[test]
fn an_override_keeps_the_database_that_only_a_metadata_learner_knows() {
    const NODES: [usize; 4] = [0, 1, 2, 3];
    for is_learner_restarted in [false, true] {
        let mut cluster = TestCluster::start(4);
        wait_for_full_replication(&cluster, &NODES);
        cluster.stop_node(2);
        for node in [0, 1, 3] {
            wait_until(|| {
                let member = cluster.get_node(node).get_status().members.remove(2);
                (!member.is_reachable).then_some(()).ok_or(member)
            });
        }
        let mut writer = Writer::attach(&cluster, DATABASE);
        writer.append_pages(10);
        writer.verify_replicas([0, 1, 3]);
        let status = wait_for_replica(&cluster, 3, GroupId::Metadata, |_| true);
        assert_eq!(status.voters, [0, 1, 2].map(StoreNodeId));

        restart_with_empty_disks(&mut cluster, &[0, 1]);
        if is_learner_restarted {
            cluster.stop_node(3);
            cluster.start_node(3);
        }
        cluster.start_node(2);
        assert_quarantined(&cluster, &[0, 1, 2], GroupId::Metadata);
        recover_with_overrides(&cluster, &NODES);
        writer.append_pages(10);
        writer.verify_replicas([3]);
    }
}

#[test]
fn an_appender_fails_after_an_override_has_lost_its_records() {
    let mut cluster = TestCluster::start(3);
    let mut writer = create_database(&cluster, 3, DATABASE);
    writer.verify_replicas(0..3);
    let expected_last_lsn = writer.appender.get_durable_lsn();
    cluster.stop_node(2);
    let expected_durable_lsn = writer.append_pages(1);
    restart_with_empty_disks(&mut cluster, &[0, 1]);
    cluster.start_node(2);
    assert_stalled(&cluster);
    recover_with_overrides(&cluster, &[0, 1, 2]);

    writer.submit_pages(1);
    let result = writer.appender.append_records(Vec::new(), TIMEOUT);
    assert!(
        matches!(result, Err(ClientError::LogLost { last_lsn, durable_lsn, .. })
            if (last_lsn, durable_lsn) == (expected_last_lsn, expected_durable_lsn)),
        "{result:?}"
    );
}
