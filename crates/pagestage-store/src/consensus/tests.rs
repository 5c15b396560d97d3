//! States of the log that only a precisely timed power loss or deletion leaves.

use std::time::Instant;

use pagestage_consensus::{GroupMessage, LogWrite, MetadataCommand, StoredReplica, to_raft_id};
use pagestage_proto::admin::{GroupId, ReplicaRole};
use pagestage_proto::{DatabaseId, encode};
use protobuf::Message as _;
use raft::eraftpb::{ConfChange, ConfChangeType, Entry, EntryType, Message, MessageType};
use raft_engine::env::FileSystem;

use super::file_system::LogFileSystem;
use super::*;
use crate::metadata::Metadata;
use crate::testing::{TestCluster, wait_until};

/// Appends `entries` to the metadata log of a stopped node.
fn append_entries(config: &StoreConfig, entries: &[Entry], commit_index: u64) {
    let lifecycle = Lifecycle::new();
    let context = Context::open(config, lifecycle.clone()).unwrap();
    let Ok(Some(StoredReplica::Live(mut state))) = context.log.read_state(GroupId::Metadata) else {
        panic!("node {} has no metadata replica", config.node_id)
    };
    state.commit_index = commit_index;
    let (sender, receiver) = crossbeam_channel::bounded(1);
    let write = LogWrite {
        removal: None,
        entries: entries.to_vec(),
        state: StoredReplica::Live(state),
    };
    (context.log).submit_write(GroupId::Metadata, write, move || sender.send(()).unwrap());
    receiver.recv().unwrap();
    lifecycle.join_threads();
}

#[test]
fn a_learner_with_the_longest_log_learns_of_its_promotion_without_a_leader() {
    const LEARNER: usize = 3;
    // An election would change the logs between their inspection and the stop.
    let mut cluster = TestCluster::start_with_config(4, |config| {
        config.replication.election_timeout = Duration::from_secs(3);
        config.replication.failure_timeout = Duration::from_secs(3);
    });
    let get_status =
        |cluster: &TestCluster, node| cluster.get_node(node).get_status().replicas.remove(0);
    let leader = wait_until(|| {
        let leader = get_status(&cluster, 0);
        let is_replicated =
            (0..4).all(|node| get_status(&cluster, node).applied_index == leader.last_index);
        (leader.role == ReplicaRole::Leader && is_replicated)
            .then_some(leader)
            .ok_or("the logs differ")
    });
    [1, 2, 0, LEARNER]
        .into_iter()
        .for_each(|node| cluster.stop_node(node));

    let change = ConfChange {
        change_type: ConfChangeType::AddNode,
        node_id: to_raft_id(StoreNodeId(LEARNER as u32)),
        ..ConfChange::default()
    };
    let [mut promotion, later_entry] = [1, 2].map(|offset| Entry {
        term: leader.term,
        index: leader.last_index + offset,
        ..Entry::default()
    });
    promotion.entry_type = EntryType::EntryConfChange;
    promotion.data = change.write_to_bytes().unwrap().into();
    let entries = [promotion, later_entry];
    for node in 0..3 {
        append_entries(
            cluster.get_config_mut(node),
            &entries[..1],
            entries[0].index,
        );
    }
    append_entries(cluster.get_config_mut(LEARNER), &entries, leader.last_index);

    for node in 0..4 {
        cluster.get_config_mut(node).replication.election_timeout =
            ReplicationConfig::default().election_timeout;
        cluster.start_node(node);
    }
    cluster.wait_until_ready();
    assert!(get_status(&cluster, 0).applied_index >= entries[1].index);
}

#[test]
fn a_metadata_log_that_conflicts_with_its_file_does_not_lead() {
    let mut cluster = TestCluster::start(3);
    (0..3).for_each(|node| cluster.stop_node(node));
    // Without peers, node 0 stays isolated and its log does not change.
    cluster.start_node(0);
    let get_group =
        |cluster: &TestCluster, node| cluster.get_node(node).get_groups().get_metadata_group();
    let last_position = get_group(&cluster, 0).replica.lock().get_last_position();
    cluster.stop_node(0);
    let encode_creation = |number| {
        encode(&MetadataCommand::CreateDatabase {
            database: DatabaseId(number),
            incarnations: Default::default(),
            reachable_nodes: Vec::new(),
        })
    };

    // Node 0 has an uncommitted entry, and the snapshot of a later leader that its peers have forgotten.
    let entry = Entry {
        term: last_position.term,
        index: last_position.index + 1,
        data: encode_creation(1).into(),
        ..Entry::default()
    };
    let snapshot_position = LogPosition {
        term: entry.term + 1,
        index: entry.index,
    };
    append_entries(cluster.get_config_mut(0), &[entry], last_position.index);
    let path = cluster.get_config_mut(0).data_directory.join("metadata");
    let metadata = Metadata::open(path, crossbeam_channel::bounded(1).0).unwrap();
    metadata
        .apply_entry(snapshot_position, &encode_creation(2))
        .unwrap()
        .unwrap();

    (0..3).for_each(|node| cluster.start_node(node));
    wait_until(|| {
        (0..3).try_for_each(|node| match get_group(&cluster, node).get_status() {
            status if status.applied_index > snapshot_position.index => Ok(()),
            status => {
                (0..3).for_each(|node| _ = get_group(&cluster, node).override_quarantine());
                Err(status.role)
            }
        })
    });
    for node in 0..3 {
        let state = cluster.get_node(node).get_groups().metadata.get_state();
        assert_eq!(Vec::from_iter(state.iterate_databases()), [], "node {node}");
    }
}

#[test]
fn a_snapshot_of_an_earlier_term_is_refused_before_its_transfer() {
    let mut cluster = TestCluster::start(3);
    cluster.stop_node(2);
    let lifecycle = Lifecycle::new();
    let context = Context::open(cluster.get_config_mut(2), lifecycle.clone()).unwrap();
    let snapshot = Message {
        msg_type: MessageType::MsgSnapshot,
        term: 1,
        ..Message::default()
    };
    let request = PeerRequest::InstallSnapshot {
        sender: context.node_id,
        position: LogPosition {
            term: 1,
            index: 1000,
        },
        message: GroupMessage::from_raft_message(GroupId::Metadata, snapshot),
    };
    let deadline = Instant::now() + Duration::from_secs(60);
    let mut connection = wait_until(|| context.network.connect(StoreNodeId(0)));
    connection.send(&request, deadline).unwrap();
    let is_needed = connection.receive::<bool>(deadline);
    lifecycle.join_threads();
    assert!(is_needed.is_err(), "{is_needed:?}");
}

#[test]
fn a_read_of_a_deleted_log_file_fails_instead_of_ending_early() {
    let mut cluster = TestCluster::start(1);
    cluster.stop_node(0);
    let lifecycle = Lifecycle::new();
    let directory = DataDirectory::open(cluster.get_config_mut(0), lifecycle.clone()).unwrap();
    let path = directory.get_log_path().join("purged");
    let file_system = LogFileSystem::new(Arc::new(directory), lifecycle);
    let handle = Arc::new(file_system.create(&path).unwrap());
    std::fs::write(&path, vec![1; 4 << 20]).unwrap();
    let read_file = || (file_system.new_reader(handle.clone())?).read_to_end(&mut Vec::new());
    assert_eq!(read_file().unwrap(), 4 << 20);
    file_system.delete(&path).unwrap();
    read_file().unwrap_err();
}

#[test]
fn each_write_of_a_rewrite_file_is_synced() {
    let mut cluster = TestCluster::start(1);
    cluster.stop_node(0);
    let lifecycle = Lifecycle::new();
    let directory = DataDirectory::open(cluster.get_config_mut(0), lifecycle.clone()).unwrap();
    let log_path = directory.get_log_path();
    let file_system = LogFileSystem::new(Arc::new(directory), lifecycle);
    for (extension, expects_sync) in [("raftlog", false), ("rewrite", true)] {
        // `/dev/null` accepts writes, and fails a sync with EINVAL.
        let path = log_path.join(format!("0000000000000009.{extension}"));
        std::os::unix::fs::symlink("/dev/null", &path).unwrap();
        let handle = Arc::new(file_system.create(&path).unwrap());
        file_system
            .new_writer(handle)
            .unwrap()
            .write_all(b"batch")
            .unwrap();
        assert_eq!(
            file_system.check_syncs().is_err(),
            expects_sync,
            "{extension}"
        );
    }
}

#[test]
fn the_position_of_a_removed_voter_survives_restarts() {
    let mut cluster = TestCluster::start(3);
    let get_group = |cluster: &TestCluster| cluster.get_node(0).get_groups().get_metadata_group();
    let stop_after_writes = |cluster: &mut TestCluster| {
        wait_until(|| {
            let is_durable = !get_group(cluster).replica.lock().has_pending_writes();
            is_durable.then_some(()).ok_or("a write is pending")
        });
        cluster.stop_node(0);
    };
    // Without peers, node 0 stays isolated and its log does not change.
    (0..3).for_each(|node| cluster.stop_node(node));
    cluster.start_node(0);
    let mut position = get_group(&cluster).replica.lock().get_last_position();
    stop_after_writes(&mut cluster);

    let change = ConfChange {
        change_type: ConfChangeType::RemoveNode,
        node_id: to_raft_id(StoreNodeId(2)),
        ..ConfChange::default()
    };
    position.index += 1;
    let removal = Entry {
        entry_type: EntryType::EntryConfChange,
        term: position.term,
        index: position.index,
        data: change.write_to_bytes().unwrap().into(),
        ..Entry::default()
    };
    append_entries(cluster.get_config_mut(0), &[removal], position.index);

    // Only the first start applies the removal.
    let assert_position = |cluster: &mut TestCluster, expected| {
        for _ in 0..3 {
            cluster.start_node(0);
            let state = get_group(cluster)
                .replica
                .lock()
                .get_durable_state()
                .clone();
            assert_eq!(state.configuration.voters, [0, 1].map(StoreNodeId));
            assert_eq!(state.removal_position, expected);
            stop_after_writes(cluster);
        }
    };
    assert_position(&mut cluster, position);

    // A peer had a longer log when it applied the removal.
    position.index += 1;
    cluster.start_node(0);
    get_group(&cluster).update_replica(|replica| replica.record_removal_position(position));
    stop_after_writes(&mut cluster);
    assert_position(&mut cluster, position);
}

#[test]
fn the_position_of_a_drained_voter_survives_restarts() {
    let mut cluster = TestCluster::start(4);
    let groups = cluster.get_node(0).get_groups();
    let group = groups.get_metadata_group();
    let drain_index = group.get_status().last_index + 1;
    let command = MetadataCommand::DrainNode(StoreNodeId(2));
    wait_until(|| groups.change_metadata(&command, Instant::now() + Duration::from_secs(1)));
    wait_until(|| match group.get_status().voters {
        voters if voters == [0, 1, 3].map(StoreNodeId) => Ok(()),
        voters => Err(voters),
    });
    // The drained node returns as a learner, so the latest configuration follows the removal.
    wait_until(|| {
        let replica = group.replica.lock();
        let learners = replica.get_configuration().learners.clone();
        (learners == [StoreNodeId(2)]).then_some(()).ok_or(learners)
    });
    let replica = group.replica.lock();
    let expected = replica.get_durable_state().removal_position;
    drop(replica);
    assert!(expected.index > drain_index, "{expected:?}");
    wait_until(|| {
        let replica = group.replica.lock();
        ((!replica.has_pending_writes()).then_some(())).ok_or("a write is pending")
    });
    drop((groups, group));
    (0..4).for_each(|node| cluster.stop_node(node));
    for _ in 0..2 {
        cluster.start_node(0);
        let group = cluster.get_node(0).get_groups().get_metadata_group();
        let position = group.replica.lock().get_durable_state().removal_position;
        assert!(position >= expected, "{position:?}");
        drop(group);
        cluster.stop_node(0);
    }
}
