//! Replicas and readers that meet a history which an override has started (R13, R14).

use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use pagestage_client::{ClientConfig, ClientError, LogAppender, Route, StoreClient};
use pagestage_proto::admin::ReplicaRole;
use pagestage_proto::{
    DatabaseId, Epoch, Generation, HistoryId, Lsn, READ_LEASE_WAIT, ReadPoint, Record, RelationId,
    RelationNumber, Request, Response, StoreError, StoreNodeId, Visibility, WriterId,
};
use pagestage_store::database::EPOCH_LSN_COUNT;
use pagestage_store::testing::{TestCluster, wait_until};

use crate::harness::*;

const KEPT_NUMBERS: Range<u64> = 1..5;
const LOST_NUMBERS: Range<u64> = 100..120;
/// The new log becomes longer than the lost one.
const NEW_NUMBERS: Range<u64> = 200..240;
const LOST_DATABASE: DatabaseId = DatabaseId(1);
const SIX_NODES: [usize; 6] = [0, 1, 2, 3, 4, 5];

fn build_creation(epoch: Epoch, number: u64) -> Record {
    Record::CreateRelation {
        relation: RelationId {
            number: RelationNumber(number),
            generation: Generation::new(epoch, number as u32),
        },
        visibility: Visibility::Public,
    }
}

/// Creates each relation with its own entry, in a new epoch. Returns that and the last LSN.
fn create_relations(
    cluster: &TestCluster,
    database: DatabaseId,
    numbers: Range<u64>,
) -> (Epoch, Lsn) {
    create_relations_with_client(create_client(cluster), database, numbers)
}

fn create_relations_with_client(
    mut client: StoreClient,
    database: DatabaseId,
    numbers: Range<u64>,
) -> (Epoch, Lsn) {
    let (writer, mut lsn) = client.attach_writer(database, WriterId(1), false).unwrap();
    let mut appender = LogAppender::new(&client, writer, lsn);
    for number in numbers {
        let record = build_creation(writer.epoch, number);
        lsn = appender.append_records(vec![record], TIMEOUT).unwrap();
    }
    (writer.epoch, lsn)
}

/// Checks the relations that each of `nodes` has at the end of the log.
#[track_caller]
fn assert_relations(
    cluster: &TestCluster,
    database: DatabaseId,
    nodes: &[u32],
    numbers: &[Range<u64>],
) {
    let mut client = create_client(cluster);
    let request = Request::ListRelations {
        database,
        after: None,
        at: ReadPoint::At(client.get_latest_lsn(database).unwrap()),
    };
    for node in nodes {
        let response = client.send_request(Route::Nodes(&[StoreNodeId(*node)]), &request);
        let Ok(Response::Relations { relations, .. }) = response else {
            panic!("node {node}: {response:?}");
        };
        assert_eq!(
            Vec::from_iter(relations.iter().map(|info| info.relation.number.0)),
            Vec::from_iter(numbers.iter().cloned().flatten()),
            "node {node}"
        );
    }
}

fn count_saved_replicas(cluster: &mut TestCluster, node: usize) -> usize {
    let entries = fs::read_dir(
        cluster
            .get_config_mut(node)
            .data_directory
            .join("databases"),
    );
    (entries.unwrap().map(Result::unwrap))
        .filter(|entry| entry.file_name().to_string_lossy().contains("corrupt"))
        .count()
}

fn start_with_relations() -> TestCluster {
    let cluster = TestCluster::start_with_config(3, |config| {
        config.database.checkpoint_interval = Duration::from_millis(50);
    });
    create_relations(&cluster, DATABASE, KEPT_NUMBERS);
    wait_for_full_replication(&cluster, &[0, 1, 2]);
    cluster
}

/// Waits until the files of `node` have the whole log of [`DATABASE`].
fn wait_for_checkpoint(cluster: &TestCluster, node: usize, lsn: Lsn) {
    wait_until(|| match cluster.get_checkpoint_lsn(node, DATABASE) {
        checkpoint_lsn if checkpoint_lsn >= lsn => Ok(()),
        checkpoint_lsn => Err(checkpoint_lsn),
    });
}

/// Calls `write`, and loses its writes by an override of two old disks. Node 0 keeps them, and is down.
fn lose_writes<T>(cluster: &mut TestCluster, write: impl FnOnce(&TestCluster) -> T) -> T {
    let backups = [1, 2].map(|node| back_up_disk(cluster, node));
    let result = write(cluster);
    wait_for_full_replication(cluster, &[0, 1, 2]);
    cluster.stop_node(0);
    restart_with_disks(cluster, &[1, 2], &backups);
    recover_with_overrides(cluster, &[1, 2]);
    result
}

fn create_lost_relations(cluster: &TestCluster) -> (Epoch, Lsn) {
    let (epoch, lsn) = create_relations(cluster, DATABASE, LOST_NUMBERS);
    wait_for_checkpoint(cluster, 0, lsn);
    (epoch, lsn)
}

#[test]
fn a_node_that_returns_with_the_lost_history_is_rebuilt() {
    // Without its log, only the checkpoint shows the node's history.
    for has_log in [true, false] {
        let mut cluster = start_with_relations();
        lose_writes(&mut cluster, create_lost_relations);
        create_relations(&cluster, DATABASE, NEW_NUMBERS);
        if !has_log {
            fs::remove_dir_all(cluster.get_config_mut(0).data_directory.join("log")).unwrap();
        }
        cluster.start_node(0);
        wait_for_replica(&cluster, 0, GROUP, |replica| {
            replica.role == ReplicaRole::Leader
        });
        assert_relations(&cluster, DATABASE, &[0, 1, 2], &[KEPT_NUMBERS, NEW_NUMBERS]);
        assert_eq!(count_saved_replicas(&mut cluster, 0), 1);
    }
}

#[test]
fn a_participant_discards_its_checkpoint_of_the_lost_history() {
    // With an old disk on node 2, only the checkpoint of node 1 shows that entries are lost.
    for is_empty in [true, false] {
        let mut cluster = start_with_relations();
        let backup_path = back_up_disk(&mut cluster, 2);
        assert_relations(&cluster, DATABASE, &[0], &[KEPT_NUMBERS]);
        cluster.stop_node(0);
        let (_, lsn) = create_relations(&cluster, DATABASE, LOST_NUMBERS);
        wait_for_checkpoint(&cluster, 1, lsn);
        (1..3).for_each(|node| cluster.stop_node(node));
        fs::remove_dir_all(cluster.get_config_mut(1).data_directory.join("log")).unwrap();
        let path = &cluster.get_config_mut(2).data_directory;
        match is_empty {
            true => fs::remove_dir_all(path).unwrap(),
            false => copy_directory(&backup_path, path),
        }
        (0..3).for_each(|node| cluster.start_node(node));
        assert_stalled(&cluster);
        recover_with_overrides(&cluster, &[0, 1, 2]);
        create_relations(&cluster, DATABASE, NEW_NUMBERS);
        assert_relations(&cluster, DATABASE, &[0, 1, 2], &[KEPT_NUMBERS, NEW_NUMBERS]);
    }
}

#[test]
fn old_files_under_a_current_log_are_rebuilt() {
    let mut cluster = start_with_relations();
    lose_writes(&mut cluster, create_lost_relations);
    let path = cluster.get_config_mut(0).data_directory.join("databases/0");
    let backup_path = cluster
        .get_config_mut(0)
        .data_directory
        .with_extension("files");
    copy_directory(&path, &backup_path);
    cluster.start_node(0);
    assert_relations(&cluster, DATABASE, &[0], &[KEPT_NUMBERS]);
    cluster.stop_node(0);
    copy_directory(&backup_path, &path);
    create_relations(&cluster, DATABASE, NEW_NUMBERS);
    cluster.start_node(0);
    assert_relations(&cluster, DATABASE, &[0], &[KEPT_NUMBERS, NEW_NUMBERS]);
}

#[test]
fn an_override_without_a_loss_rebuilds_no_replica() {
    let mut cluster = start_with_relations();
    cluster.stop_node(2);
    create_relations(&cluster, DATABASE, 5..10);
    cluster.stop_node(1);
    cluster.start_node(1);
    recover_with_overrides(&cluster, &[0, 1]);
    create_relations(&cluster, DATABASE, NEW_NUMBERS);
    cluster.start_node(2);
    assert_relations(&cluster, DATABASE, &[0, 1, 2], &[1..10, NEW_NUMBERS]);
    for node in 0..3 {
        assert_eq!(count_saved_replicas(&mut cluster, node), 0);
    }
}

#[test]
fn the_lost_history_elects_no_leader_with_an_old_or_empty_disk() {
    for is_empty in [false, true] {
        let mut cluster = start_with_relations();
        lose_writes(&mut cluster, create_lost_relations);
        create_relations(&cluster, DATABASE, NEW_NUMBERS);
        let backup_path = cluster
            .get_config_mut(1)
            .data_directory
            .with_extension("backup");
        match is_empty {
            true => drop(restart_with_empty_disks(&mut cluster, &[1])),
            false => restart_with_disks(&mut cluster, &[1], &[backup_path]),
        }
        cluster.start_node(0);
        // The new history includes the log of the backup, which therefore joins it as an old disk.
        if is_empty {
            assert_stalled(&cluster);
            recover_with_overrides(&cluster, &[0, 1, 2]);
        }
        assert_relations(&cluster, DATABASE, &[0, 1, 2], &[KEPT_NUMBERS, NEW_NUMBERS]);
    }
}

#[test]
fn a_new_history_tolerates_an_empty_or_old_disk_without_an_operator() {
    let mut cluster = start_with_relations();
    lose_writes(&mut cluster, create_lost_relations);
    cluster.start_node(0);
    create_relations(&cluster, DATABASE, NEW_NUMBERS);
    for (node, extension) in [(0, None), (1, Some("backup"))] {
        wait_for_full_replication(&cluster, &[0, 1, 2]);
        (0..3).for_each(|node| cluster.stop_node(node));
        let path = cluster.get_config_mut(node).data_directory.clone();
        match extension {
            Some(extension) => copy_directory(&path.with_extension(extension), &path),
            None => fs::remove_dir_all(path).unwrap(),
        }
        (0..3).for_each(|node| cluster.start_node(node));
        assert_relations(&cluster, DATABASE, &[0, 1, 2], &[KEPT_NUMBERS, NEW_NUMBERS]);
    }
}

#[test]
fn a_database_that_is_created_again_does_not_continue_the_lost_one() {
    let mut cluster = start_with_relations();
    let (lost_epoch, _) = lose_writes(&mut cluster, |cluster| {
        create_relations(cluster, LOST_DATABASE, LOST_NUMBERS)
    });
    let (epoch, _) = create_relations(&cluster, LOST_DATABASE, NEW_NUMBERS);
    cluster.start_node(0);
    assert_relations(&cluster, LOST_DATABASE, &[0, 1, 2], &[NEW_NUMBERS]);
    assert!(epoch > lost_epoch);
}

#[test]
fn a_replica_without_a_quorum_gives_no_final_refusal() {
    let mut cluster = TestCluster::start_with_config(3, |config| {
        config.database.retention = Duration::ZERO;
    });
    let (_, lsn) = create_relations(&cluster, DATABASE, KEPT_NUMBERS);
    create_relations(&cluster, DATABASE, LOST_NUMBERS);
    let request = Request::ListRelations {
        database: DATABASE,
        after: None,
        at: ReadPoint::At(lsn),
    };
    let mut client = create_client(&cluster);
    client.set_timeout(Some(STALL_DURATION));
    let mut read_replica = || client.send_request(Route::Nodes(&[StoreNodeId(1)]), &request);
    wait_until(|| match read_replica() {
        Err(ClientError::Store(StoreError::HistoryReclaimed { .. })) => Ok(()),
        result => Err(format!("{result:?}")),
    });
    // The other two could have lost the records that moved the horizon.
    cluster.stop_node(0);
    cluster.stop_node(2);
    let result = read_replica();
    assert!(
        matches!(result, Err(ClientError::Timeout { .. })),
        "{result:?}"
    );
}

/// Loses the creation of `database`, whose three replicas miss the override and then return.
fn lose_database_of_absent_nodes(database: DatabaseId) -> TestCluster {
    let mut cluster = TestCluster::start(6);
    create_relations(&cluster, DATABASE, KEPT_NUMBERS);
    wait_for_full_replication(&cluster, &SIX_NODES);
    let backups = [0, 1, 2].map(|node| back_up_disk(&mut cluster, node));
    wait_for_full_replication(&cluster, &SIX_NODES);
    create_relations(&cluster, database, LOST_NUMBERS);
    let map = wait_for_full_replication(&cluster, &SIX_NODES);
    assert!(map.placements[&database].iter().all(|node| node.0 >= 3));
    (3..6).for_each(|node| cluster.stop_node(node));
    restart_with_disks(&mut cluster, &[0, 1, 2], &backups);
    recover_with_overrides(&cluster, &[0, 1, 2]);
    (3..6).for_each(|node| cluster.start_node(node));
    cluster.wait_until_ready();
    cluster
}

#[test]
fn the_returning_replicas_of_a_lost_database_acknowledge_no_write_that_is_lost_later() {
    let mut cluster = lose_database_of_absent_nodes(LOST_DATABASE);
    for (node, numbers) in [(3, 200..220), (0, 220..240)] {
        let addresses = vec![cluster.list_addresses().swap_remove(node)];
        let mut client =
            StoreClient::new(&ClientConfig::new(cluster.cluster_id(), addresses)).unwrap();
        client.set_timeout(Some(TIMEOUT));
        client.set_leader_hint(LOST_DATABASE, StoreNodeId(node as u32));
        create_relations_with_client(client, LOST_DATABASE, numbers);
    }
    let map = wait_for_full_replication(&cluster, &SIX_NODES);
    let nodes = Vec::from_iter(map.placements[&LOST_DATABASE].iter().map(|node| node.0));
    assert_relations(&cluster, LOST_DATABASE, &nodes, &[NEW_NUMBERS]);
    for node in 3..6 {
        assert_eq!(count_saved_replicas(&mut cluster, node), 1);
    }
}

#[test]
fn a_lost_database_is_created_again_on_the_nodes_of_its_old_replicas() {
    let cluster = lose_database_of_absent_nodes(LOST_DATABASE);
    let mut client = create_client(&cluster);
    client.set_leader_hint(LOST_DATABASE, StoreNodeId(0));
    create_relations_with_client(client, LOST_DATABASE, NEW_NUMBERS);
    assert_relations(&cluster, LOST_DATABASE, &[3, 4, 5], &[NEW_NUMBERS]);
}

#[test]
fn a_replica_of_a_lost_database_does_not_block_a_drain() {
    drain_node(&lose_database_of_absent_nodes(LOST_DATABASE), 5);
}

#[test]
fn an_attach_waits_for_the_read_lease_of_a_writer_whose_attach_is_lost() {
    // Writer 1 is the last one that the new history knows, or the database is new to it.
    for database in [DATABASE, LOST_DATABASE] {
        let mut cluster = start_with_relations();
        let send_time = lose_writes(&mut cluster, |cluster| {
            let mut client = create_client(cluster);
            let (writer, _) = client.attach_writer(database, WriterId(2), true).unwrap();
            let send_time = Instant::now();
            client.send_heartbeat(writer, Vec::new()).unwrap();
            send_time
        });
        create_relations(&cluster, database, NEW_NUMBERS);
        let elapsed = send_time.elapsed();
        assert!(
            elapsed >= READ_LEASE_WAIT,
            "database {database}: {elapsed:?}"
        );
    }
}

/// How the writes after a backup are lost.
#[derive(Debug, Clone, Copy)]
enum Loss {
    Override,
    /// All disks return to their backups, and elect a leader by themselves.
    AllDisks,
}

/// Copies the disks of all nodes, while all of them are down.
fn back_up_all_disks(cluster: &mut TestCluster) -> [PathBuf; 3] {
    (0..3).for_each(|node| cluster.stop_node(node));
    let paths = [0, 1, 2].map(|node| {
        let directory = &cluster.get_config_mut(node).data_directory;
        let path = directory.with_extension("backup");
        copy_directory(directory, &path);
        path
    });
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.wait_until_ready();
    paths
}

fn restore_backups(cluster: &mut TestCluster, backups: &[PathBuf; 3], loss: Loss) {
    match loss {
        Loss::Override => {
            cluster.stop_node(0);
            restart_with_disks(cluster, &[1, 2], &backups[1..]);
            recover_with_overrides(cluster, &[1, 2]);
        }
        Loss::AllDisks => {
            restart_with_disks(cluster, &[0, 1, 2], backups);
            cluster.wait_until_ready();
        }
    }
}

/// Checks that reads fail at the LSNs of the records for [`LOST_NUMBERS`], which end at `last_lsn`.
#[track_caller]
fn assert_lost_lsns_refused(cluster: &TestCluster, database: DatabaseId, last_lsn: Lsn) {
    let mut client = create_client(cluster);
    let first_lsn = Lsn(last_lsn.0 + 1 - LOST_NUMBERS.count() as u64);
    for lsn in [first_lsn, last_lsn] {
        let result = client.list_relations(database, ReadPoint::At(lsn));
        assert!(
            matches!(
                result,
                Err(ClientError::Store(
                    StoreError::LsnInFuture { .. } | StoreError::HistoryChanged { .. }
                ))
            ),
            "a read at the lost LSN {lsn} returned {result:?}"
        );
    }
}

fn check_surviving_writer(loss: Loss) {
    let mut cluster = start_with_relations();
    let mut client = create_client(&cluster);
    let (writer, last_lsn) = client.attach_writer(DATABASE, WriterId(1), false).unwrap();
    wait_for_full_replication(&cluster, &[0, 1, 2]);
    let backups = back_up_all_disks(&mut cluster);
    let (_, lost_lsn) = create_lost_relations(&cluster);
    restore_backups(&mut cluster, &backups, loss);
    let records = Vec::from_iter(NEW_NUMBERS.map(|number| build_creation(writer.epoch, number)));
    (LogAppender::new(&client, writer, last_lsn).append_records(records, TIMEOUT)).unwrap();
    assert_relations(&cluster, DATABASE, &[1, 2], &[KEPT_NUMBERS, NEW_NUMBERS]);
    assert_lost_lsns_refused(&cluster, DATABASE, lost_lsn);
}

#[test]
fn a_writer_that_survives_an_override_does_not_use_the_lsns_of_its_lost_successor() {
    check_surviving_writer(Loss::Override);
}

#[test]
fn a_writer_that_survives_a_restore_of_all_disks_does_not_use_the_lsns_of_its_lost_successor() {
    check_surviving_writer(Loss::AllDisks);
}

#[test]
fn an_attach_after_a_restore_of_all_disks_uses_no_lost_lsn() {
    // The backups have the database, or precede its creation.
    for database in [DATABASE, LOST_DATABASE] {
        let mut cluster = start_with_relations();
        let backups = back_up_all_disks(&mut cluster);
        let (_, lost_lsn) = create_relations(&cluster, database, LOST_NUMBERS);
        restore_backups(&mut cluster, &backups, Loss::AllDisks);
        create_relations(&cluster, database, NEW_NUMBERS);
        let history = create_client(&cluster).get_history(database).unwrap();
        assert_eq!(history.get_id(), HistoryId::ORIGINAL);
        assert_lost_lsns_refused(&cluster, database, lost_lsn);
    }
}

#[test]
fn an_attach_skips_the_lsns_of_a_writer_only_if_that_may_be_running() {
    // With one node, no election can make the leader forget a release.
    let cluster = TestCluster::start(1);
    let mut client = create_client(&cluster);
    let (_, first_lsn) = client.attach_writer(DATABASE, WriterId(1), false).unwrap();
    let (writer, lsn) = client.attach_writer(DATABASE, WriterId(1), false).unwrap();
    assert_eq!(lsn, first_lsn);
    client.release_read_lease(writer).unwrap();
    let (_, lsn) = client.attach_writer(DATABASE, WriterId(2), true).unwrap();
    assert_eq!(lsn, first_lsn);
    let (_, lsn) = client.attach_writer(DATABASE, WriterId(3), true).unwrap();
    assert_eq!(lsn, Lsn(first_lsn.0 + EPOCH_LSN_COUNT));
}

#[test]
fn a_log_that_conflicts_with_its_checkpoint_is_not_the_source_of_a_fork() {
    let mut cluster = start_with_relations();
    let backups = [0, 1, 2].map(|node| back_up_disk(&mut cluster, node));
    let leader_status = wait_for_replica(&cluster, 0, GROUP, |replica| {
        replica.role == ReplicaRole::Leader
    });
    let mut client = create_client(&cluster);
    let (writer, last_lsn) = client.attach_writer(DATABASE, WriterId(1), false).unwrap();
    let mut appender = LogAppender::new(&client, writer, last_lsn);
    (appender.append_records(vec![build_creation(writer.epoch, 99)], TIMEOUT)).unwrap();
    let log_path = cluster.get_config_mut(0).data_directory.join("log");
    let saved_log_path = backups[0].with_extension("log");
    // Node 0 gets a long uncommitted suffix, which a later leader replaces.
    std::thread::scope(|scope| {
        for node in [1, 2].map(|node| cluster.take_node(node)) {
            scope.spawn(move || drop(node));
        }
    });
    for number in LOST_NUMBERS {
        appender.submit_records(vec![build_creation(writer.epoch, number)]);
    }
    wait_for_replica(&cluster, 0, GROUP, |replica| {
        replica.last_index >= leader_status.last_index + LOST_NUMBERS.count() as u64
    });
    std::thread::sleep(Duration::from_millis(500));
    cluster.stop_node(0);
    copy_directory(&log_path, &saved_log_path);
    // These backups adjoin that suffix, so their nodes need no snapshot from node 0.
    for node in [1, 2] {
        copy_directory(&cluster.get_config_mut(node).data_directory, &backups[node]);
    }
    copy_directory(&backups[0], &cluster.get_config_mut(0).data_directory);
    (0..3).for_each(|node| cluster.start_node(node));
    let (_, lsn) = create_relations(&cluster, DATABASE, 200..203);
    wait_for_checkpoint(&cluster, 0, lsn);

    // This is the disk of node 0 after a crash between a snapshot's installation and its log write.
    cluster.stop_node(0);
    copy_directory(&saved_log_path, &log_path);
    restart_with_disks(&mut cluster, &[1, 2], &backups[1..]);
    cluster.start_node(0);
    recover_with_overrides(&cluster, &[0, 1, 2]);
    wait_for_full_replication(&cluster, &[0, 1, 2]);
    assert_relations(&cluster, DATABASE, &[0, 1, 2], &[KEPT_NUMBERS, 99..100]);
    let result = client.list_relations(DATABASE, ReadPoint::At(lsn));
    assert!(result.is_err(), "a read at a lost LSN returned {result:?}");
}

#[test]
fn files_with_an_entry_that_the_log_has_replaced_are_rebuilt() {
    // The files are either ahead of the log when the node starts, or within its committed part.
    for is_ahead in [true, false] {
        let mut cluster = start_with_relations();
        let get_term = |cluster: &TestCluster| wait_for_replica(cluster, 1, GROUP, |_| true).term;
        let backups = [0, 1, 2].map(|node| back_up_disk(&mut cluster, node));
        create_lost_relations(&cluster);
        let lost_term = get_term(&cluster);
        cluster.stop_node(0);
        let path = cluster.get_config_mut(0).data_directory.join("databases/0");
        let lost_path = backups[0].with_extension("files");
        copy_directory(&path, &lost_path);
        cluster.start_node(0);

        // All disks return to their backups, so the group needs no override and keeps its history.
        for node in 0..3 {
            cluster.get_config_mut(node).database.checkpoint_interval = TIMEOUT;
        }
        restart_with_disks(&mut cluster, &[0, 1, 2], &backups);
        while get_term(&cluster) <= lost_term {
            cluster.wait_until_ready();
            (0..3).for_each(|node| cluster.stop_node(node));
            (0..3).for_each(|node| cluster.start_node(node));
        }
        wait_for_full_replication(&cluster, &[0, 1, 2]);
        if !is_ahead {
            create_relations(&cluster, DATABASE, NEW_NUMBERS);
            wait_for_full_replication(&cluster, &[0, 1, 2]);
        }
        cluster.stop_node(0);
        copy_directory(&lost_path, &path);
        cluster.start_node(0);
        if is_ahead {
            wait_for_replica(&cluster, 0, GROUP, |replica| replica.leader.is_some());
            create_relations(&cluster, DATABASE, NEW_NUMBERS);
        }
        assert_relations(&cluster, DATABASE, &[0, 1, 2], &[KEPT_NUMBERS, NEW_NUMBERS]);
        assert_eq!(count_saved_replicas(&mut cluster, 0), 1);
    }
}

#[test]
fn a_node_that_missed_an_override_helps_after_the_loss_of_a_disk() {
    let mut cluster = start_with_relations();
    (1..3).for_each(|node| cluster.stop_node(node));
    cluster.start_node(1);
    recover_with_overrides(&cluster, &[0, 1]);
    // A node is ready once it knows a leader. Node 2 joins only a history that has committed an entry.
    wait_until(|| {
        let replicas = cluster.get_node(0).get_status().replicas;
        let mut client = create_client(&cluster);
        client.get_latest_lsn(DATABASE).unwrap();
        client.fetch_current_cluster_map().unwrap();
        let has_committed = (replicas
            .iter()
            .zip(cluster.get_node(1).get_status().replicas))
        .all(|(replica, other)| replica.commit_index >= other.last_index);
        has_committed.then_some(()).ok_or(replicas)
    });
    restart_with_empty_disks(&mut cluster, &[1]);
    cluster.start_node(2);
    assert_relations(&cluster, DATABASE, &[0, 1, 2], &[KEPT_NUMBERS]);
}

#[test]
fn a_disk_of_an_earlier_founding_does_not_replace_the_writes_of_the_second_one() {
    let mut cluster = start_with_relations();
    create_lost_relations(&cluster);
    let paths = restart_with_empty_disks(&mut cluster, &[0, 1, 2]);
    (0..3).for_each(|node| cluster.get_node(node).request_bootstrap());
    cluster.wait_until_ready();
    create_relations(&cluster, DATABASE, NEW_NUMBERS);
    wait_for_full_replication(&cluster, &[0, 1, 2]);
    restart_with_disks(&mut cluster, &[0], &paths);
    std::thread::sleep(STALL_DURATION);
    assert_relations(&cluster, DATABASE, &[1, 2], &[NEW_NUMBERS]);
    wait_until(|| match cluster.get_node(0).check_readiness() {
        Err(reason) if reason.contains("founded separately") => Ok(()),
        readiness => Err(readiness),
    });

    cluster.stop_node(0);
    fs::remove_dir_all(&cluster.get_config_mut(0).data_directory).unwrap();
    cluster.start_node(0);
    wait_for_full_replication(&cluster, &[0, 1, 2]);
    assert_relations(&cluster, DATABASE, &[0, 1, 2], &[NEW_NUMBERS]);
}

#[test]
fn a_lost_lsn_or_epoch_is_not_used_again() {
    let mut cluster = start_with_relations();
    let mut client = create_client(&cluster);
    let fork_lsn = client.get_latest_lsn(DATABASE).unwrap();
    let mut lease = (client.acquire_reader_lease(DATABASE, None, "reader", TIMEOUT)).unwrap();
    let (lost_epoch, lost_lsn) = lose_writes(&mut cluster, create_lost_relations);
    let (epoch, _) = create_relations(&cluster, DATABASE, NEW_NUMBERS);
    assert!(epoch > lost_epoch);

    let expected_error = StoreError::HistoryChanged {
        database: DATABASE,
        history: client.get_history(DATABASE).unwrap().get_id(),
        fork_lsn,
    };
    lease.lsn = lost_lsn;
    let original_history = Some(HistoryId::ORIGINAL);
    for result in [
        (client.list_relations(DATABASE, ReadPoint::At(lost_lsn))).map(drop),
        (client.acquire_reader_lease(DATABASE, Some(lost_lsn), "reader", TIMEOUT)).map(drop),
        client.renew_reader_lease(lease).map(drop),
        client.wait_for_lsn(DATABASE, lost_lsn, TIMEOUT).map(drop),
        (client.wait_for_lsn_in_history(DATABASE, original_history, fork_lsn, TIMEOUT)).map(drop),
    ] {
        assert_eq!(get_refusal(result), expected_error);
    }
    let (_, relations) = (client.list_relations(DATABASE, ReadPoint::At(fork_lsn))).unwrap();
    assert_eq!(relations.len(), KEPT_NUMBERS.count());
}
