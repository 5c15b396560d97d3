//! Restarts with current, old, empty and damaged disks (R7).

mod histories;
mod overrides;

use std::fs;
use std::time::Duration;

use bytesize::ByteSize;
use pagestage_client::{ClientError, Route};
use pagestage_proto::admin::{AdminRequest, AdminResponse, GroupId, ReplicaRole};
use pagestage_proto::{BlockNumber, DatabaseId, Fork, PAGE_SIZE, PageImage, Record, StoreNodeId};
use pagestage_store::testing::{TestCluster, wait_until};

use crate::harness::*;

#[test]
fn appends_continue_while_each_node_restarts() {
    let mut cluster = TestCluster::start(3);
    let mut writer = Writer::attach(&cluster, DATABASE);
    for node in 0..3 {
        writer.submit_pages(100);
        cluster.stop_node(node);
        writer.append_pages(100);
        cluster.start_node(node);
        cluster.wait_until_ready();
    }
    writer.verify_replicas(0..3);
}

#[test]
fn a_database_is_created_while_a_node_is_down() {
    let mut cluster = TestCluster::start(3);
    for node in 1..3 {
        wait_until(|| {
            let members = cluster.get_node(node).get_status().members;
            members
                .iter()
                .all(|member| member.is_reachable)
                .then_some(())
                .ok_or(members)
        });
    }
    cluster.stop_node(0);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(10);
    cluster.start_node(0);
    writer.verify_replicas(0..3);
}

#[test]
fn an_old_disk_does_not_elect_a_leader_without_acknowledged_entries() {
    let mut cluster = TestCluster::start(3);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(10);
    writer.verify_replicas(0..3);
    let directory = cluster.get_config_mut(1).data_directory.clone();
    let backup_directory = directory.with_extension("backup");
    cluster.stop_node(1);
    copy_directory(&directory, &backup_directory);
    cluster.start_node(1);
    cluster.wait_until_ready();

    // Only nodes 0 and 1 acknowledge these pages, and node 1 then loses them.
    cluster.stop_node(2);
    writer.append_pages(10);
    cluster.stop_node(0);
    cluster.stop_node(1);
    copy_directory(&backup_directory, &directory);
    cluster.start_node(1);
    cluster.start_node(2);
    assert_stalled(&cluster);
    wait_for_replica(&cluster, 1, GROUP, |replica| {
        replica.missing_peers == [StoreNodeId(0)]
    });

    cluster.start_node(0);
    writer.verify_replicas(0..3);
}

#[test]
fn an_operator_ends_the_stall_of_one_dead_node_and_one_crash() {
    let mut cluster = TestCluster::start(3);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(10);
    writer.verify_replicas(0..3);
    cluster.stop_node(2);
    cluster.stop_node(1);
    cluster.start_node(1);
    assert_stalled(&cluster);
    for group in [GroupId::Metadata, GROUP] {
        let status = wait_for_replica(&cluster, 1, group, |replica| {
            replica.missing_peers == [StoreNodeId(2)]
        });
        assert_eq!(status.role, ReplicaRole::Quarantined);
    }
    writer.client.set_timeout(Some(Duration::from_millis(200)));
    assert!(matches!(
        writer.read_page(1, 0),
        Err(ClientError::Timeout { .. })
    ));
    writer.client.set_timeout(Some(TIMEOUT));

    let response = send_admin_request(&cluster, 1, AdminRequest::OverrideQuarantine).unwrap();
    assert_eq!(
        response,
        AdminResponse::Overridden(vec![GroupId::Metadata, GROUP])
    );
    writer.append_pages(10);
    writer.verify_replicas(0..2);
}

#[test]
fn a_restart_of_all_nodes_tolerates_any_one_empty_disk() {
    let mut cluster = TestCluster::start(3);
    let mut writer = Writer::attach(&cluster, DATABASE);
    for emptied_node in 0..3 {
        // The newest pages then have exactly one surviving copy.
        cluster.stop_node((emptied_node + 1) % 3);
        writer.append_pages(10);
        cluster.stop_node((emptied_node + 2) % 3);
        cluster.stop_node(emptied_node);
        fs::remove_dir_all(&cluster.get_config_mut(emptied_node).data_directory).unwrap();
        (0..3).for_each(|node| cluster.start_node(node));
        wait_for_full_replication(&cluster, &[0, 1, 2]);
        writer.verify_replicas(0..3);
    }
}

#[test]
fn a_replica_behind_the_compacted_log_receives_a_snapshot() {
    let mut cluster = TestCluster::start_with_config(3, use_small_log);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(10);
    writer.verify_replicas(0..3);
    cluster.stop_node(2);
    writer.append_pages(1000);
    for node in 0..2 {
        wait_for_replica(&cluster, node, GROUP, |replica| replica.first_index > 500);
        wait_until(|| {
            let log_bytes = cluster.get_node(node).get_status().raft_log_bytes;
            if log_bytes < 1 << 20 {
                Ok(())
            } else {
                Err(log_bytes)
            }
        });
    }
    cluster.start_node(2);
    writer.append_pages(100);
    writer.verify_replicas(0..3);
}

#[test]
fn a_node_rebuilds_missing_and_corrupt_parts_of_its_directory() {
    let mut cluster = TestCluster::start_with_config(3, use_small_log);
    let mut writer = Writer::attach(&cluster, DATABASE);
    let directory = cluster.get_config_mut(0).data_directory.clone();
    let remove_part = |name: &str| fs::remove_dir_all(directory.join(name)).unwrap();
    let corrupt_part = |name: &str| {
        for entry in fs::read_dir(directory.join(name))
            .unwrap()
            .map(Result::unwrap)
        {
            let mut contents = fs::read(entry.path()).unwrap();
            contents
                .iter_mut()
                .skip(100)
                .step_by(5000)
                .for_each(|byte| *byte ^= 1);
            fs::write(entry.path(), contents).unwrap();
        }
    };
    for damage_part in [&remove_part as &dyn Fn(&str), &corrupt_part] {
        for name in ["log", "databases/0"] {
            writer.append_pages(50);
            let record_count = writer.count_records();
            wait_for_replica(&cluster, 0, GROUP, |replica| {
                replica.first_index + 20 > record_count
            });
            cluster.stop_node(0);
            damage_part(name);
            cluster.start_node(0);
            writer.append_pages(1);
            // A read fails on a corrupt image until a peer's copy has replaced it.
            let read_all_pages = |writer: &mut Writer| {
                (0..record_count as u32)
                    .map(|block| writer.read_page(0, block).map(drop))
                    .collect::<Vec<_>>()
            };
            wait_until(|| {
                read_all_pages(&mut writer)
                    .into_iter()
                    .collect::<Result<(), _>>()
            });
            writer.verify_replicas(0..3);
            wait_for_full_replication(&cluster, &[0, 1, 2]);
        }
    }
}

#[test]
fn a_node_rebuilds_metadata_with_a_damaged_version_field() {
    let mut cluster = TestCluster::start(3);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(10);
    writer.verify_replicas(0..3);
    cluster.stop_node(0);
    let path = cluster.get_config_mut(0).data_directory.join("metadata");
    let mut contents = fs::read(&path).unwrap();
    contents[0] ^= 2;
    fs::write(path, contents).unwrap();
    cluster.start_node(0);
    writer.verify_replicas(0..3);
    wait_for_full_replication(&cluster, &[0, 1, 2]);
}

#[test]
fn an_entry_that_only_a_learner_holds_does_not_stall_the_voters() {
    // The leader accepts a proposal until it misses its quorum, after `election_timeout`.
    let mut cluster = TestCluster::start_with_config(4, |config| {
        config.replication.election_timeout = STALL_DURATION
    });
    wait_for_replica(&cluster, 0, GroupId::Metadata, |replica| {
        replica.role == ReplicaRole::Leader
    });
    cluster.stop_node(1);
    cluster.stop_node(2);
    let mut client = create_client(&cluster);
    client.set_timeout(Some(Duration::from_secs(1)));
    let request = AdminRequest::AddNode(cluster.list_addresses().remove(3));
    client
        .send_admin_request(Route::Nodes(&[StoreNodeId(0)]), request)
        .unwrap_err();
    cluster.stop_node(0);
    fs::remove_dir_all(&cluster.get_config_mut(0).data_directory).unwrap();
    wait_for_replica(&cluster, 3, GroupId::Metadata, |replica| {
        replica.last_index > replica.commit_index && replica.leader.is_none()
    });

    cluster.start_node(1);
    cluster.start_node(2);
    assert_stalled(&cluster);
    cluster.start_node(0);
    cluster.wait_until_ready();
}

#[test]
fn a_ready_node_deletes_corrupt_copies_after_a_day() {
    let mut cluster = TestCluster::start(3);
    let directory = cluster.get_config_mut(0).data_directory.clone();
    let old_path = directory.join("databases/0.corrupt-1000");
    cluster.stop_node(0);
    fs::write(directory.join("metadata"), []).unwrap();
    fs::create_dir(&old_path).unwrap();
    fs::write(old_path.join("checkpoint"), []).unwrap();
    cluster.start_node(0);
    wait_until(|| {
        (!old_path.exists())
            .then_some(())
            .ok_or("the old copy exists")
    });
    let names = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().file_name());
    let new_copies = names.filter(|name| name.to_str().unwrap().starts_with("metadata.corrupt-"));
    assert_eq!(new_copies.count(), 1);
}

#[test]
fn log_with_a_damaged_alignment_field_is_rebuilt() {
    const ALIGNMENT_OFFSET: usize = 61;
    let mut cluster = TestCluster::start(3);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(5);
    cluster.stop_node(0);
    let directory = &cluster.get_config_mut(0).data_directory;
    let path = directory.join("log/0000000000000001.raftlog");
    let mut contents = fs::read(&path).unwrap();
    contents[ALIGNMENT_OFFSET] ^= 1;
    // The preallocated tail that a killed node leaves.
    contents.extend([0; 4096]);
    fs::write(path, contents).unwrap();
    cluster.start_node(0);
    wait_for_replica(&cluster, 0, GROUP, |replica| {
        replica.applied_index >= writer.count_records()
    });
}

#[test]
fn a_replica_catches_up_with_a_writer_that_exceeds_the_background_rate() {
    let mut cluster = TestCluster::start_with_config(3, |config| {
        use_small_log(config);
        config.pacing.max_rate = Some(ByteSize::mib(1));
        config.database.checkpoint_size = ByteSize::mib(1);
        config.database.retention = Duration::ZERO;
    });
    let mut writer = Writer::attach(&cluster, DATABASE);
    let image = PageImage::new(rand::random_iter::<u8>().take(PAGE_SIZE).collect());
    // These overwrite 96 MiB, which takes longer at `max_rate` than the timeout below.
    let mut first_blocks = (0..96).cycle().map(|index| BlockNumber(index * 128));
    let mut append_batch = || {
        let record = Record::WritePages {
            relation: writer.relation,
            fork: Fork::MAIN,
            first_block: first_blocks.next().unwrap(),
            images: vec![image.clone(); 128],
        };
        writer
            .appender
            .append_records(vec![record], TIMEOUT)
            .unwrap();
    };
    cluster.stop_node(2);
    (0..96).for_each(|_| append_batch());
    wait_for_replica(&cluster, 0, GROUP, |replica| replica.first_index > 80);
    cluster.start_node(2);
    wait_until(|| {
        append_batch();
        let status = wait_for_replica(&cluster, 2, GROUP, |_| true);
        let leader = wait_for_replica(&cluster, 0, GROUP, |_| true);
        let is_caught_up =
            status.role == ReplicaRole::Follower && status.applied_index + 8 > leader.commit_index;
        is_caught_up.then_some(()).ok_or(status.applied_index)
    });
}

#[test]
fn a_snapshot_from_a_former_leader_does_not_block_the_current_leader() {
    let mut cluster = TestCluster::start_with_config(3, |config| {
        use_small_log(config);
        config.database.checkpoint_size = ByteSize::mib(1);
        config.replication.max_unapplied_log = ByteSize::mib(8);
        config.pacing.max_rate = (config.node_id.0 == 1).then_some(ByteSize::mib(1));
    });
    let mut writer = Writer::attach(&cluster, DATABASE);
    wait_for_full_replication(&cluster, &[0, 1, 2]);
    cluster.stop_node(2);
    // At the `max_rate` of node 1, a snapshot of these 80 MiB takes longer than the timeout below.
    writer.append_pages(10_240);
    // Node 1 then leads until the preferred leader, node 0, has kept up for a few election timeouts.
    wait_until(|| {
        cluster.take_node(0).shutdown();
        cluster.start_node(0);
        cluster.wait_until_ready();
        let status = wait_for_replica(&cluster, 1, GROUP, |replica| replica.first_index > 100);
        (status.role == ReplicaRole::Leader)
            .then_some(())
            .ok_or(status.leader)
    });
    cluster.start_node(2);
    wait_for_replica(&cluster, 2, GROUP, |replica| {
        replica.applied_index >= writer.count_records()
    });
}

#[test]
fn one_dead_node_and_clean_restarts_of_the_others_need_no_operator() {
    for (node_count, dead_node) in [(3, 0), (3, 2), (6, 0)] {
        let mut cluster = TestCluster::start(node_count);
        let mut writers =
            Vec::from_iter((0..4).map(|index| Writer::attach(&cluster, DatabaseId(index))));
        wait_for_full_replication(&cluster, &Vec::from_iter(0..node_count));
        cluster.stop_node(dead_node);
        for node in (0..node_count).filter(|node| *node != dead_node) {
            writers
                .iter_mut()
                .for_each(|writer| writer.submit_pages(20));
            cluster.take_node(node).shutdown();
            cluster.start_node(node);
            writers
                .iter_mut()
                .for_each(|writer| _ = writer.append_pages(1));
            cluster.wait_until_ready();
        }
        for writer in &mut writers {
            let replicas = &writer.client.get_cluster_map().unwrap().placements[&writer.database];
            writer.verify_replicas(
                replicas
                    .iter()
                    .map(|node| node.0)
                    .filter(|node| *node != dead_node as u32),
            );
        }
    }
}

#[test]
fn a_witnessed_replica_with_an_empty_disk_catches_up_from_its_witness() {
    let mut cluster = TestCluster::start(3);
    let mut writer = Writer::attach(&cluster, DATABASE);
    wait_for_full_replication(&cluster, &[0, 1, 2]);
    cluster.stop_node(2);
    writer.append_pages(10);
    cluster.take_node(1).shutdown();
    fs::remove_dir_all(&cluster.get_config_mut(1).data_directory).unwrap();
    cluster.start_node(1);
    writer.append_pages(10);
    writer.verify_replicas(0..2);
}

/// A witness without a leader sends probes, which the restarted node answers before it has a replica.
#[test]
fn a_witness_keeps_its_record_until_an_empty_node_has_created_its_replica() {
    let mut cluster = TestCluster::start(3);
    let mut writer = Writer::attach(&cluster, DATABASE);
    wait_for_full_replication(&cluster, &[0, 1, 2]);
    cluster.stop_node(2);
    writer.append_pages(10);
    cluster.take_node(1).shutdown();
    fs::remove_dir_all(&cluster.get_config_mut(1).data_directory).unwrap();
    for group in [GroupId::Metadata, GROUP] {
        wait_for_replica(&cluster, 0, group, |replica| replica.leader.is_none());
    }
    cluster.start_node(1);
    writer.append_pages(10);
    writer.verify_replicas(0..2);
}

#[test]
fn a_witness_vouches_for_one_restart_only() {
    let mut cluster = TestCluster::start(3);
    let mut writer = Writer::attach(&cluster, DATABASE);
    wait_for_full_replication(&cluster, &[0, 1, 2]);
    cluster.stop_node(2);
    cluster.take_node(1).shutdown();
    cluster.start_node(1);
    writer.append_pages(10);

    // As far as node 0 knows, node 1 could have acknowledged writes of node 2 since its restart.
    cluster.stop_node(1);
    cluster.start_node(1);
    assert_stalled(&cluster);
    cluster.start_node(2);
    writer.verify_replicas(0..3);
}
