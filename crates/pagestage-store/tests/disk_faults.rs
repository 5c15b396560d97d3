//! Failed writes and syncs of the Raft log. Fault points are global to a process, so the cases run
//! one after another in their own test binary.

#[expect(dead_code, reason = "the cluster tests use the rest")]
#[path = "cluster/harness.rs"]
mod harness;

use std::fs;
use std::thread;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use harness::*;
use pagestage_client::ClientError;
use pagestage_fault::{Action, FaultController, PowerLoss, Rule, discard_unsynced_writes};
use pagestage_proto::admin::{AdminRequest, GroupId, ReplicaRole};
use pagestage_proto::*;
use pagestage_store::StoreNode;
use pagestage_store::testing::{TestCluster, wait_until};
use pagestage_transport::{Channel, TransportError};
use rustix::io::Errno;

fn assert_unacknowledged(writer: &mut Writer) {
    let result = writer
        .appender
        .append_records(Vec::new(), Duration::from_millis(300));
    assert!(
        matches!(result, Err(ClientError::Timeout { .. })),
        "{result:?}"
    );
}

fn simulate_power_loss(cluster: &mut TestCluster, faults: &FaultController, node: usize) {
    cluster.stop_node(node);
    discard_unsynced_writes(
        faults.directory(),
        &cluster.get_config_mut(node).data_directory,
        PowerLoss::DiscardAll,
    )
    .unwrap();
}

fn check_acknowledged_pages_survive_power_loss(faults: &FaultController) {
    let mut cluster = TestCluster::start(3);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(50);
    let directory = cluster.get_config_mut(0).data_directory.join("log");
    let read_records =
        || ["batch-marker", "rewrite-end"].map(|name| fs::read(directory.join(name)).unwrap());
    let records = read_records();
    (0..3).for_each(|node| simulate_power_loss(&mut cluster, faults, node));
    assert_eq!(read_records(), records);
    (0..3).for_each(|node| cluster.start_node(node));
    writer.verify_replicas(0..3);
}

fn check_deleted_rewrite_file_is_detected_after_power_loss(faults: &FaultController) {
    let mut cluster = TestCluster::start_with_config(1, use_small_log);
    let mut writer = Writer::attach(&cluster, DATABASE);
    let directory = cluster.get_config_mut(0).data_directory.join("log");
    wait_until(|| {
        writer.append_pages(20);
        let is_purged = !directory.join("0000000000000001.raftlog").exists();
        is_purged.then_some(()).ok_or("the log was not purged")
    });
    simulate_power_loss(&mut cluster, faults, 0);
    let path = find_last_rewrite_file(&directory);
    fs::rename(&path, path.with_extension("saved")).unwrap();
    let error = StoreNode::start(cluster.get_config_mut(0).clone())
        .err()
        .unwrap();
    assert!(error.to_string().contains("rewrite is missing"), "{error}");
    fs::rename(path.with_extension("saved"), path).unwrap();
    cluster.start_node(0);
    writer.verify_replicas([0]);
}

fn check_failed_fsync_stops_the_node(faults: &FaultController) {
    let mut cluster = TestCluster::start(1);
    let mut writer = Writer::attach(&cluster, DATABASE);
    let durable_lsn = writer.append_pages(5);
    let _fault = faults
        .arm_point(
            "store.log.fsync",
            Rule::once(Action::Error(Errno::IO.raw_os_error())),
        )
        .unwrap();
    writer.submit_pages(5);
    assert_unacknowledged(&mut writer);
    let failure = wait_until(|| {
        cluster
            .get_node(0)
            .get_failure()
            .ok_or("the node is running")
    });
    assert!(failure.contains("fsync"), "{failure}");

    simulate_power_loss(&mut cluster, faults, 0);
    cluster.start_node(0);
    assert_eq!(writer.client.get_latest_lsn(DATABASE).unwrap(), durable_lsn);
    writer.append_pages(5);
    writer.verify_replicas([0]);
}

fn check_full_disks_serve_reads_and_recover(faults: &FaultController) {
    let mut cluster = TestCluster::start(3);
    let mut writer = Writer::attach(&cluster, DATABASE);
    let durable_lsn = writer.append_pages(5);
    let reserve_path = cluster.get_config_mut(0).data_directory.join("reserve");
    wait_until(|| {
        (fs::metadata(&reserve_path).unwrap().len() > 0)
            .then_some(())
            .ok_or("the reserve is not allocated")
    });
    wait_for_replica(&cluster, 0, GROUP, |replica| {
        replica.role == ReplicaRole::Leader
    });
    writer.verify_replicas(0..3);

    let fault = faults
        .arm_point(
            "store.log.write",
            Rule::always(Action::Error(Errno::NOSPC.raw_os_error())),
        )
        .unwrap();
    writer.submit_pages(5);
    assert_unacknowledged(&mut writer);
    assert_eq!(writer.client.get_latest_lsn(DATABASE).unwrap(), durable_lsn);
    drop(fault);
    writer.append_pages(5);
    writer.verify_replicas(0..3);
}

/// A purge waits on a full disk, and the node must still notice that disk's state.
fn check_space_is_measured_while_the_log_compaction_waits(faults: &FaultController) {
    let mut cluster = TestCluster::start(1);
    let reserve_path = cluster.get_config_mut(0).data_directory.join("reserve");
    let rule = Rule::always(Action::Pause);
    let pause = faults
        .arm_point("store.log.after_compaction", rule)
        .unwrap();
    pause.wait_for_hit(TIMEOUT).unwrap();
    // Each measurement allocates a missing reserve.
    fs::write(&reserve_path, []).unwrap();
    wait_until(|| {
        (fs::metadata(&reserve_path).unwrap().len() > 0)
            .then_some(())
            .ok_or("the reserve is not allocated")
    });
}

/// Without the entries after its snapshot, the follower would need another snapshot after each one.
fn check_log_is_kept_during_a_long_snapshot(faults: &FaultController) {
    let mut cluster = TestCluster::start_with_config(3, use_small_log);
    let mut writer = Writer::attach(&cluster, DATABASE);
    // These start no checkpoint, so they keep the oldest log file of node 2 in use.
    for _ in 0..100 {
        let record = Record::ExposeRelation {
            relation: writer.relation,
        };
        writer.appender.submit_records(vec![record]);
    }
    writer.append_pages(1);
    writer.verify_replicas(0..3);
    cluster.stop_node(2);
    writer.append_pages(1000);
    for node in 0..2 {
        wait_for_replica(&cluster, node, GROUP, |replica| replica.first_index > 900);
    }
    let wait_for_leader = |cluster: &TestCluster| {
        wait_until(|| {
            (0..2)
                .map(|node| (node, wait_for_replica(cluster, node, GROUP, |_| true)))
                .find(|(_, replica)| replica.role == ReplicaRole::Leader)
                .ok_or("neither node 0 nor node 1 leads")
        })
    };
    let mut initial_leader = wait_for_leader(&cluster);
    let pause = faults
        .arm_point("database.snapshot.checkpoint", Rule::always(Action::Pause))
        .unwrap();
    cluster.start_node(2);
    pause.wait_for_hit(TIMEOUT).unwrap();

    // A follower keeps nothing for node 2, so it shows when a compaction would have happened. A slow
    // fsync moves the leadership, so the measurement starts again after each change of the term.
    let (initial_status, final_status) = wait_until(|| {
        let (leader_node, initial_status) = initial_leader.clone();
        let mut follower_term = initial_status.term;
        for _ in 0..3 {
            writer.append_pages(100);
            follower_term = wait_for_replica(&cluster, 1 - leader_node, GROUP, |replica| {
                replica.first_index + 50 > writer.count_records()
                    || replica.term > initial_status.term
            })
            .term;
        }
        initial_leader = wait_for_leader(&cluster);
        let final_status = initial_leader.1.clone();
        match [follower_term, final_status.term] == [initial_status.term; 2] {
            true => Ok((initial_status, final_status)),
            false => Err(format!("the term changed: {final_status:?}")),
        }
    });
    assert!(
        final_status.first_index <= initial_status.last_index + 1,
        "{initial_status:?} {final_status:?}"
    );

    // The installation does not keep node 2 from compacting the logs of its other databases.
    let mut other_writer = Writer::attach(&cluster, DatabaseId(1));
    for _ in 0..8 {
        other_writer.append_pages(100);
        wait_for_replica(&cluster, 2, GroupId::Database(DatabaseId(1)), |replica| {
            replica.first_index + 50 > other_writer.count_records()
        });
    }
    drop(pause);
    writer.verify_replicas([2]);
}

fn check_node_starts_while_its_replay_lacks_space(faults: &FaultController) {
    const EMPTY_DATABASE: DatabaseId = DatabaseId(1);
    for node_count in [1, 3] {
        let mut cluster = TestCluster::start(node_count);
        let mut writer = Writer::attach(&cluster, DATABASE);
        let mut other_writer = Writer::attach(&cluster, EMPTY_DATABASE);
        let other_lsn = other_writer.append_records(Vec::new());
        // Each write of the log stores the commit index of the preceding appends.
        for _ in 0..3 {
            writer.append_pages(10);
            writer.verify_replicas(0..node_count as u32);
        }
        let rule = Rule::always(Action::Error(Errno::NOSPC.raw_os_error()));
        let fault = faults.arm_point("database.images.write", rule).unwrap();
        // The second start finds the state that the first has stored.
        for _ in 0..2 {
            (0..node_count).for_each(|node| simulate_power_loss(&mut cluster, faults, node));
            let (sender, receiver) = std::sync::mpsc::channel();
            thread::spawn(move || {
                (0..node_count).for_each(|node| cluster.start_node(node));
                sender.send(cluster).unwrap();
            });
            cluster = receiver.recv_timeout(TIMEOUT).unwrap();
            let lsn = other_writer.client.get_latest_lsn(EMPTY_DATABASE).unwrap();
            assert_eq!(lsn, other_lsn);
            for node in 0..node_count {
                let replica = wait_for_replica(&cluster, node, GROUP, |_| true);
                assert!(
                    replica.applied_index + 30 <= replica.last_index,
                    "{replica:?}"
                );
                // A rolling restart must stop at this node, even once its database has a leader.
                wait_for_replica(&cluster, node, GROUP, |replica| replica.leader.is_some());
                wait_until(|| match cluster.get_node(node).check_readiness() {
                    Ok(()) => panic!("node {node} is ready before the end of its replay"),
                    Err(reason) if reason.contains("to replay its log") => Ok(()),
                    Err(reason) => Err(reason),
                });
            }
            // The state before the replay's end must not answer a linearizable read.
            let mut client = create_client(&cluster);
            client.set_timeout(Some(Duration::from_secs(1)));
            client.get_latest_lsn(DATABASE).unwrap_err();
        }
        drop(fault);
        cluster.wait_until_ready();
        writer.verify_replicas(0..node_count as u32);
        writer.append_pages(1);
        writer.verify_replicas(0..node_count as u32);
    }
}

fn check_leader_resigns_while_its_replay_lacks_space(
    faults: &FaultController,
    full_node_count: usize,
) {
    let mut cluster = TestCluster::start(3);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(10);
    // The stored commit index of each node then covers the pages.
    let relation = writer.relation;
    writer.append_records(vec![Record::ExposeRelation { relation }]);
    // Node 0 must keep the longest log. It is the preferred leader, so it campaigns without ticks.
    let (election_faults, last_lsn) = wait_until(|| {
        let election_faults =
            ["store.election.skip_tick", "store.membership.skip_transfer"].map(|name| {
                faults
                    .arm_point(name, Rule::always(Action::Trigger))
                    .unwrap()
            });
        // An append waits for the end of a transfer that has already started.
        let last_lsn = writer.append_records(Vec::new());
        match wait_for_replica(&cluster, 0, GROUP, |_| true).role {
            ReplicaRole::Leader => Ok((election_faults, last_lsn)),
            role => Err(format!("node 0 has the role {role:?}")),
        }
    });
    writer.verify_replicas(0..3);
    for node in (0..3).rev() {
        cluster.stop_node(node);
        // All nodes are low on space, so none counts as slower than the others.
        cluster.get_config_mut(node).replication.min_free_space = ByteSize::pib(1024);
        // The unreplayed pages exceed twice this limit. With two full nodes, a commit needs one of them.
        cluster.get_config_mut(node).replication.max_unapplied_log = ByteSize::kib(8);
    }
    (full_node_count..3).for_each(|node| cluster.start_node(node));
    let rule = Rule::always(Action::Error(Errno::NOSPC.raw_os_error()));
    let fault = faults.arm_point("database.images.write", rule).unwrap();
    (0..full_node_count).for_each(|node| cluster.start_node(node));
    let leader = wait_for_replica(&cluster, 0, GROUP, |replica| {
        replica.role == ReplicaRole::Leader
    });
    assert!(
        leader.applied_index + 10 <= leader.commit_index,
        "{leader:?}"
    );
    drop(election_faults);
    wait_for_replica(&cluster, 0, GROUP, |replica| {
        replica.leader.is_some_and(|node| node != StoreNodeId(0))
    });
    assert_eq!(writer.client.get_latest_lsn(DATABASE).unwrap(), last_lsn);
    writer.verify_replicas(full_node_count as u32..3);
    drop(fault);
    writer.verify_replicas(0..3);
}

fn check_shutdown_is_witnessed_after_a_slow_fsync(faults: &FaultController) {
    let mut cluster = TestCluster::start(3);
    let mut writer = Writer::attach(&cluster, DATABASE);
    wait_for_full_replication(&cluster, &[0, 1, 2]);
    cluster.stop_node(2);
    writer.append_pages(1);
    let election_timeout = cluster.get_config_mut(1).replication.election_timeout;
    let pause = faults
        .arm_point("store.log.fsync", Rule::always(Action::Pause))
        .unwrap();
    let last_index = wait_for_replica(&cluster, 1, GROUP, |_| true).last_index;
    thread::scope(|scope| {
        scope.spawn(|| writer.append_pages(1));
        wait_for_replica(&cluster, 1, GROUP, |replica| {
            replica.last_index > last_index
        });
        scope.spawn(move || {
            // This exceeds the sum of the shutdown's timeouts for its peers.
            thread::sleep(5 * election_timeout);
            drop(pause);
        });
        cluster.take_node(1).shutdown();
        cluster.start_node(1);
    });
    writer.verify_replicas(0..2);
}

fn check_shutdown_is_witnessed_on_a_full_disk(faults: &FaultController) {
    for is_witness_lost in [false, true] {
        let mut cluster = TestCluster::start(3);
        let mut writer = Writer::attach(&cluster, DATABASE);
        wait_for_full_replication(&cluster, &[0, 1, 2]);
        cluster.stop_node(2);
        writer.append_pages(1);
        let last_index = wait_for_replica(&cluster, 1, GROUP, |_| true).last_index;
        let rule = Rule::always(Action::Error(Errno::NOSPC.raw_os_error()));
        let fault = faults.arm_point("store.log.write", rule).unwrap();
        writer.submit_pages(1);
        assert_unacknowledged(&mut writer);
        wait_for_replica(&cluster, 1, GROUP, |replica| {
            replica.last_index > last_index
        });
        cluster.take_node(1).shutdown();
        drop(fault);
        if is_witness_lost {
            cluster.stop_node(0);
            // The first start moves the witness to the log.
            for _ in 0..2 {
                cluster.start_node(1);
                let result = send_admin_request(&cluster, 1, AdminRequest::OverrideQuarantine);
                let refusal = get_refusal(result).to_string();
                assert!(refusal.contains("store node 0 may still hold"), "{refusal}");
                simulate_power_loss(&mut cluster, faults, 1);
            }
        } else {
            cluster.start_node(1);
            writer.append_pages(1);
            writer.verify_replicas(0..2);
        }
    }
}

fn check_saturated_leader_proposes_the_horizon(faults: &FaultController) {
    const PAGE_COUNT: u32 = 12;
    let cluster = TestCluster::start_with_config(1, |config| {
        use_small_log(config);
        config.database.retention = Duration::from_secs(3);
    });
    let mut writer = Writer::attach(&cluster, DATABASE);
    let last_index = wait_for_replica(&cluster, 0, GROUP, |_| true).last_index;
    // One append is applied, so the horizon falls due. The others exceed `max_unapplied_log`.
    let rule = Rule::always(Action::Pause).with_skip_count(1);
    let pause = faults.arm_point("store.apply.before", rule).unwrap();
    writer.submit_pages(PAGE_COUNT);
    // The leader repeats the command until it is applied.
    wait_for_replica(&cluster, 0, GROUP, |replica| {
        replica.last_index > last_index + u64::from(PAGE_COUNT) + 1
    });
    drop(pause);
    writer.append_pages(1);
    writer.verify_replicas([0]);
}

fn check_full_store_acknowledges_earlier_appends_before_its_refusal(faults: &FaultController) {
    let cluster = TestCluster::start_with_config(1, |config| {
        config.replication.min_free_space = ByteSize::pib(1024);
    });
    let mut writer = Writer::attach(&cluster, DATABASE);
    let (relation, start) = (writer.relation, writer.fetch_log_end());
    let log_end = start.add_record(&Record::DropRelation { relation });
    let deadline = Instant::now() + TIMEOUT;
    let StoreAddress { id, address } = &cluster.list_addresses()[0];
    let mut connection = (writer.client.connector())
        .connect(*id, address, Channel::Log, deadline)
        .unwrap();
    let refused_record = Record::WritePages {
        relation,
        fork: Fork::MAIN,
        first_block: BlockNumber(0),
        images: vec![PageImage::new(build_page(DATABASE, 0).into())],
    };
    let pause = (faults.arm_point("store.apply.before", Rule::always(Action::Pause))).unwrap();
    for (start, record) in [
        (start, Record::DropRelation { relation }),
        (log_end, refused_record),
        // An append behind the refused one must not be proposed.
        (log_end, Record::DropRelation { relation }),
    ] {
        let request = AppendRequest {
            writer: writer.writer_epoch,
            start,
            records: vec![record],
        };
        connection.send(&request, deadline).unwrap();
    }
    let result = connection.receive::<AppendResponse>(Instant::now() + Duration::from_secs(1));
    drop(pause);
    assert!(matches!(result, Err(TransportError::Timeout)), "{result:?}");
    for expected in [Ok(log_end), Err(StoreError::StoreFull)] {
        let response = connection.receive::<AppendResponse>(deadline).unwrap();
        assert_eq!(response, expected);
    }
}

#[test]
fn disk_faults_lose_no_acknowledged_page() {
    let directory = tempfile::tempdir().unwrap();
    let faults = FaultController::new(directory.path()).unwrap();
    pagestage_fault::set_directory(directory.path().to_owned());
    check_acknowledged_pages_survive_power_loss(&faults);
    check_deleted_rewrite_file_is_detected_after_power_loss(&faults);
    check_failed_fsync_stops_the_node(&faults);
    check_full_disks_serve_reads_and_recover(&faults);
    check_space_is_measured_while_the_log_compaction_waits(&faults);
    check_log_is_kept_during_a_long_snapshot(&faults);
    check_node_starts_while_its_replay_lacks_space(&faults);
    check_leader_resigns_while_its_replay_lacks_space(&faults, 1);
    check_leader_resigns_while_its_replay_lacks_space(&faults, 2);
    check_shutdown_is_witnessed_after_a_slow_fsync(&faults);
    check_shutdown_is_witnessed_on_a_full_disk(&faults);
    check_saturated_leader_proposes_the_horizon(&faults);
    check_full_store_acknowledges_earlier_appends_before_its_refusal(&faults);
}
