//! Recovery from logs that only a precisely timed power loss leaves.

use pagestage_proto::admin::{GroupId, ReplicaRole};
use protobuf::Message as _;
use raft::eraftpb::{ConfChange, ConfChangeType, Entry, EntryType};

use super::log_store::LogWrite;
use super::*;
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
    context.log.submit_write(LogWrite {
        group: GroupId::Metadata,
        removal: None,
        entries: entries.to_vec(),
        state: StoredReplica::Live(state),
        on_durable: Box::new(move || sender.send(()).unwrap()),
    });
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
