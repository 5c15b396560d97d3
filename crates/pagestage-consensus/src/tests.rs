//! Single replicas that receive scripted messages.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use pagestage_proto::DatabaseId;
use pagestage_proto::admin::GroupId;
use protobuf::Message as _;
use raft::eraftpb::{ConfChange, ConfChangeType, Entry, EntryType, Message, MessageType};

use crate::message::{Body, LogSummary, ReplicaSummary};
use crate::quarantine::{PeerState, Quarantine, SUMMARY_LIFETIME_TICKS};
use crate::storage::ReplicaStorage;
use crate::*;

const PEERS: [StoreNodeId; 2] = [StoreNodeId(1), StoreNodeId(2)];

#[derive(Default)]
struct FixedEnvironment {
    /// Another node has reported a later process of this one.
    replaced_node: Option<StoreNodeId>,
}

impl Environment for FixedEnvironment {
    type Proposer = ();

    fn get_boot_time(&self) -> Duration {
        Duration::ZERO
    }

    fn get_system_time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH
    }

    fn get_machine_position(&self) -> LogPosition {
        LogPosition::default()
    }

    fn has_saved_start_time(&self, _: StoreNodeId) -> bool {
        false
    }

    fn get_start_time(&self, node: StoreNodeId) -> u64 {
        (self.replaced_node == Some(node)).into()
    }

    fn list_configured_nodes(&self) -> BTreeSet<StoreNodeId> {
        BTreeSet::new()
    }

    fn is_saving_space(&self, _: u64) -> bool {
        false
    }

    fn has_bug(&self, _: Bug) -> bool {
        false
    }
}

type TestReplica = Replica<FixedEnvironment>;

/// Returns a released replica on node 0, whose first write is complete.
fn create_replica(peers: &[StoreNodeId]) -> TestReplica {
    open_replica(peers, true)
}

fn create_isolated_replica(peers: &[StoreNodeId]) -> TestReplica {
    open_replica(peers, false)
}

fn build_config() -> ReplicaConfig {
    ReplicaConfig {
        node_id: StoreNodeId(0),
        configured_nodes: vec![StoreNodeId(0)],
        node_timeout: Duration::from_mins(2),
        max_message_bytes: 1 << 20,
        max_unapplied_bytes: 32 << 20,
        max_retained_bytes: 256 << 20,
    }
}

fn open_replica(peers: &[StoreNodeId], is_complete: bool) -> TestReplica {
    let config = build_config();
    let mut state = DurableState::default();
    state.configuration.voters = [&[config.node_id], peers].concat();
    let log = RecoveredLog {
        storage: ReplicaStorage::new(state),
        applied_index: 0,
        is_complete,
        removal: None,
        configuration_changes: Vec::new(),
    };
    let group = GroupId::Database(DatabaseId(0));
    let mut replica = Replica::open(
        group,
        config,
        FixedEnvironment::default(),
        log,
        Entrance::Isolated,
        0,
    )
    .unwrap();
    complete_writes(&mut replica);
    replica
}

fn complete_writes(replica: &mut TestReplica) {
    replica.finish_event();
    while replica.has_pending_writes() {
        replica.complete_write();
        replica.finish_event();
    }
}

#[test]
fn a_leader_steps_down_after_it_commits_its_own_removal() {
    let mut replica = create_replica(&PEERS);

    // The previous leader replicated the removal, and failed before it committed it.
    let removal = ConfChange {
        change_type: ConfChangeType::RemoveNode,
        node_id: replica.node.raft.id,
        ..ConfChange::default()
    };
    let entry = Entry {
        entry_type: EntryType::EntryConfChange,
        term: 1,
        index: 1,
        data: removal.write_to_bytes().unwrap().into(),
        ..Entry::default()
    };
    let append = Message {
        msg_type: MessageType::MsgAppend,
        from: to_raft_id(PEERS[0]),
        term: 1,
        entries: vec![entry].into(),
        ..Message::default()
    };
    replica.node.step(append).unwrap();
    complete_writes(&mut replica);
    replica.node.raft.become_candidate();
    replica.node.raft.become_leader();
    replica.propose_entry(vec![0], ()).unwrap();
    complete_writes(&mut replica);

    // Index 2 is the first entry of the new term, and index 3 is the proposal.
    for index in [2, 3] {
        for peer in PEERS {
            let response = Message {
                msg_type: MessageType::MsgAppendResponse,
                from: to_raft_id(peer),
                term: replica.node.raft.term,
                index,
                ..Message::default()
            };
            replica.node.step(response).unwrap();
            complete_writes(&mut replica);
        }
    }
    assert_eq!(replica.get_configuration().voters, PEERS);
    assert!(!replica.is_leader());
    assert!((replica.effects.iter()).any(|effect| matches!(effect, Effect::FailProposal(..))));
}

fn step_response(
    replica: &mut TestReplica,
    sender: StoreNodeId,
    msg_type: MessageType,
    index: u64,
) {
    let response = Message {
        msg_type,
        from: to_raft_id(sender),
        term: replica.node.raft.term,
        index,
        ..Message::default()
    };
    deliver_body(replica, sender, response.into());
}

fn deliver_body(replica: &mut TestReplica, sender: StoreNodeId, body: Body) {
    let message = GroupMessage {
        group: replica.id,
        history: replica.get_history().get_id(),
        sender_incarnation: 1,
        sender_start_time: 0,
        receiver_incarnation: replica.incarnation,
        is_sender_eligible: true,
        body,
    };
    replica.handle_message(sender, message);
    complete_writes(replica);
}

#[test]
fn each_change_of_a_move_follows_the_apply_of_the_previous_one() {
    let nodes = [0, 1, 2, 3].map(StoreNodeId);
    let mut replica = create_replica(&nodes[1..3]);
    replica.node.raft.become_candidate();
    replica.node.raft.become_leader();
    let target = Target {
        voters: vec![nodes[0], nodes[1], nodes[3]],
        ..Target::default()
    };
    for round in 0..10 {
        complete_writes(&mut replica);
        let last_index = replica.get_last_position().index;
        for node in [nodes[1], nodes[3], nodes[3]] {
            step_response(
                &mut replica,
                node,
                MessageType::MsgAppendResponse,
                last_index,
            );
        }
        replica.record_applied_index(replica.node.raft.raft_log.committed);
        if round == 0 {
            replica.set_target(target.clone());
        }
    }
    let configuration = replica.get_configuration();
    assert_eq!(configuration.voters, target.voters);
    // The removed voter lacks the last entry.
    assert_eq!(replica.get_last_position().index, configuration.index + 1);
}

#[test]
fn a_leader_that_must_leave_hands_over_to_a_voter_that_leaves_later() {
    let nodes = [0, 1, 2, 3, 4, 5, 6].map(StoreNodeId);
    let mut replica = create_replica(&nodes[1..4]);
    replica.node.raft.become_candidate();
    replica.node.raft.become_leader();
    for _ in 0..10 {
        // The second move starts while the first one, which removes the leader, is in progress.
        let is_first_move =
            !replica.node.raft.has_pending_conf() && !replica.get_configuration().is_joint();
        replica.set_target(Target {
            voters: nodes[if is_first_move { 1..4 } else { 4..7 }].into(),
            ..Target::default()
        });
        complete_writes(&mut replica);
        let last_index = replica.get_last_position().index;
        for node in &nodes[1..4] {
            step_response(
                &mut replica,
                *node,
                MessageType::MsgAppendResponse,
                last_index,
            );
        }
        replica.record_applied_index(replica.node.raft.raft_log.committed);
    }
    assert_eq!(
        replica.node.raft.lead_transferee,
        Some(to_raft_id(nodes[1]))
    );
}

#[test]
fn a_restarted_replica_skips_a_term_while_a_peer_can_elect_a_removed_voter() {
    let to_position = |index| LogPosition { term: 2, index };
    for (lagging_index, expected_term) in [(10, 3), (11, 2)] {
        let mut replica = create_isolated_replica(&PEERS);
        replica.target.is_current = true;
        for (peer, index) in PEERS.into_iter().zip([12, lagging_index]) {
            let body = Body::Summary {
                summary: Box::new(ReplicaSummary {
                    log: LogSummary {
                        term: 2,
                        last_position: to_position(index),
                        ..LogSummary::default()
                    },
                    ..ReplicaSummary::default()
                }),
                is_established: true,
                removal_position: to_position(10),
                has_saved_start_time: true,
            };
            deliver_body(&mut replica, peer, body);
        }
        assert_eq!(replica.node.raft.term, expected_term);
    }
}

#[test]
fn an_override_refuses_a_partly_rebuilt_log() {
    const TERM: u64 = 2;
    const REQUIRED_INDEX: u64 = 5;
    for last_index in [REQUIRED_INDEX - 1, REQUIRED_INDEX] {
        let mut replica = create_isolated_replica(&PEERS);
        let position = LogPosition {
            term: TERM,
            index: REQUIRED_INDEX,
        };
        replica.handle_admission(TERM, position);
        let entries = (1..=last_index).map(|index| Entry {
            term: TERM,
            index,
            ..Entry::default()
        });
        let append = Message {
            msg_type: MessageType::MsgAppend,
            from: to_raft_id(PEERS[0]),
            term: TERM,
            entries: entries.collect(),
            ..Message::default()
        };
        deliver_body(&mut replica, PEERS[0], append.into());
        assert_eq!(replica.get_last_position().index, last_index);
        let last_write = replica
            .effects
            .drain(..)
            .rev()
            .find_map(|effect| match effect {
                Effect::Write(write) => Some(write),
                _ => None,
            });
        let Some(LogWrite {
            state: StoredReplica::Live(state),
            entries,
            ..
        }) = last_write
        else {
            panic!("the replica has written no state");
        };

        // A restart has only the last write, and both peers are silent.
        let mut restarted = create_isolated_replica(&PEERS);
        restarted.node.mut_store().state = state;
        restarted.node.raft.raft_log.append(&entries);
        assert_eq!(restarted.get_last_position().index, last_index);
        let is_overridden = restarted.override_quarantine();
        assert_eq!(is_overridden, last_index == REQUIRED_INDEX, "{last_index}");
    }
}

#[test]
fn a_campaign_starts_only_after_a_majority_has_the_preceding_term() {
    let mut replica = create_replica(&PEERS);
    let request = Message {
        msg_type: MessageType::MsgRequestPreVote,
        from: to_raft_id(PEERS[0]),
        term: 6,
        ..Message::default()
    };
    deliver_body(&mut replica, PEERS[0], request.into());
    let voter_term = replica.node.raft.term;

    // This grant is for the current term, so its sender may still be in the one before.
    replica.node.campaign().unwrap();
    step_response(
        &mut replica,
        PEERS[1],
        MessageType::MsgRequestPreVoteResponse,
        0,
    );
    assert_eq!((voter_term, replica.node.raft.term), (5, 5));
}

#[test]
fn a_burst_of_heartbeat_responses_causes_one_probing_append_per_tick() {
    const FOLLOWER: StoreNodeId = StoreNodeId(1);
    let mut replica = create_replica(&[FOLLOWER]);
    replica.peers.insert(FOLLOWER, PeerState::default());
    replica.node.raft.become_candidate();
    replica.node.raft.become_leader();

    let append_counts = [1, 2].map(|tick_count| {
        replica.tick_count = tick_count;
        for _ in 0..50 {
            let response = Message {
                msg_type: MessageType::MsgHeartbeatResponse,
                from: to_raft_id(FOLLOWER),
                term: replica.node.raft.term,
                ..Message::default()
            };
            replica.node.step(response).unwrap();
            replica.finish_event();
        }
        // The write of the term is not complete, so it holds every message.
        replica.pending_writes[0].messages.len()
    });
    assert_eq!(append_counts, [1, 2]);
}

fn deliver_summary(replica: &mut TestReplica, sender: StoreNodeId, summary: ReplicaSummary) {
    let body = Body::Summary {
        summary: Box::new(summary),
        is_established: true,
        removal_position: LogPosition::default(),
        has_saved_start_time: true,
    };
    deliver_body(replica, sender, body);
}

/// Returns the summary of a voter whose log of term 1 ends at `last_index`.
fn build_summary(last_index: u64, quarantine: Quarantine, is_overridden: bool) -> ReplicaSummary {
    let configuration = Configuration {
        voters: [0, 1, 2].map(StoreNodeId).into(),
        ..Configuration::default()
    };
    ReplicaSummary {
        log: LogSummary {
            term: 1,
            last_position: LogPosition {
                term: 1,
                index: last_index,
            },
            configuration,
        },
        has_log: true,
        quarantine,
        is_overridden,
        ..ReplicaSummary::default()
    }
}

#[test]
fn the_first_write_has_every_replayed_change_of_the_members() {
    let changes = [1, 2].map(|index| {
        let change = ConfChange {
            change_type: ConfChangeType::AddLearnerNode,
            node_id: 1 + index,
            ..ConfChange::default()
        };
        Entry {
            entry_type: EntryType::EntryConfChange,
            index,
            data: change.write_to_bytes().unwrap().into(),
            ..Entry::default()
        }
    });
    let mut state = DurableState::default();
    (state.configuration.voters, state.commit_index) = (vec![StoreNodeId(0)], 2);
    let log = RecoveredLog {
        storage: ReplicaStorage::new(state),
        applied_index: 2,
        is_complete: false,
        removal: None,
        configuration_changes: changes.into(),
    };
    let (group, entrance) = (GroupId::Metadata, Entrance::Isolated);
    let mut replica = Replica::open(
        group,
        build_config(),
        FixedEnvironment::default(),
        log,
        entrance,
        0,
    )
    .unwrap();
    let Some(Effect::Write(LogWrite {
        state: StoredReplica::Live(state),
        ..
    })) = replica.pop_effect()
    else {
        panic!("the first effect is no write");
    };
    assert_eq!(
        (state.applied_index, state.configuration.learners),
        (2, PEERS.into())
    );
}

#[test]
fn a_follower_requests_the_leadership_of_a_removed_node() {
    for removed_node in PEERS {
        let mut replica = create_replica(&PEERS);
        append_removal(&mut replica);
        replica.set_target(Target {
            removed_nodes: [removed_node].into(),
            ..Target::default()
        });
        complete_writes(&mut replica);
        let has_request = replica.effects.iter().any(|effect| {
            matches!(effect, Effect::Send(_, message) if message.get_raft_message()
                .is_some_and(|message| message.msg_type == MessageType::MsgTransferLeader))
        });
        assert_eq!(has_request, removed_node == PEERS[0]);
    }
}

#[test]
fn one_of_four_voters_leaves_isolation_with_two_durable_answers() {
    let peers = [1, 2, 3].map(StoreNodeId);
    for (answer_count, has_saved_start_time, has_single_step_change, expected_term) in [
        (1, true, false, 0),
        (2, false, false, 0),
        (2, true, true, 0),
        // The silent voter may have this replica's forgotten vote for term 2.
        (2, true, false, 2),
        (3, true, false, 1),
    ] {
        let mut replica = create_isolated_replica(&peers);
        replica.set_target(Target {
            informed_nodes: replica.get_configuration().voters.clone(),
            is_current: true,
            ..Target::default()
        });
        for peer in &peers[..answer_count] {
            let summary = ReplicaSummary {
                has_single_step_change,
                ..build_summary(5, Quarantine::Released, false)
            };
            let body = Body::Summary {
                summary: Box::new(summary),
                is_established: true,
                removal_position: LogPosition::default(),
                has_saved_start_time,
            };
            deliver_body(&mut replica, *peer, body);
        }
        (0..ELECTION_TICKS).for_each(|_| replica.tick());
        assert_eq!(replica.get_term(), expected_term, "{answer_count} answers");
        assert_eq!(
            replica.quarantine == Quarantine::Isolated,
            expected_term == 0
        );
    }
}

/// The next incarnation could take part without that witness, which would then give the outdated
/// record to a third one.
#[test]
fn one_of_four_voters_seeks_no_witness() {
    let peers = [1, 2, 3].map(StoreNodeId);
    assert!(create_replica(&peers[..2]).advance_shutdown());
    assert!(!create_replica(&peers).advance_shutdown());
}

#[test]
fn an_override_from_before_a_peer_took_part_forks_nothing() {
    for has_taken_part in [false, true] {
        let mut replica = create_replica(&PEERS);
        append_removal(&mut replica);
        if has_taken_part {
            step_response(&mut replica, PEERS[1], MessageType::MsgHeartbeatResponse, 0);
        }
        replica.suspect_node(PEERS[0]);
        (0..2 * ELECTION_TICKS).for_each(|_| replica.tick());
        deliver_summary(
            &mut replica,
            PEERS[1],
            build_summary(2, Quarantine::Isolated, true),
        );
        replica.tick();
        assert_eq!(replica.has_history_change(), !has_taken_part);
    }
}

/// Delivers two uncommitted entries of term 1. The second removes the voter `PEERS[1]`.
fn append_removal(replica: &mut TestReplica) {
    let removal = ConfChange {
        change_type: ConfChangeType::RemoveNode,
        node_id: to_raft_id(PEERS[1]),
        ..ConfChange::default()
    };
    let mut entries = [1, 2].map(|index| Entry {
        term: 1,
        index,
        ..Entry::default()
    });
    entries[1].entry_type = EntryType::EntryConfChange;
    entries[1].data = removal.write_to_bytes().unwrap().into();
    let append = Message {
        msg_type: MessageType::MsgAppend,
        from: to_raft_id(PEERS[0]),
        term: 1,
        entries: entries.into_iter().collect(),
        ..Message::default()
    };
    deliver_body(replica, PEERS[0], append.into());
}

#[test]
fn a_voter_learns_a_committed_removal_from_the_tombstone_of_the_removed_one() {
    // A commit position of another term says nothing about this log.
    for (commit_term, expected_count) in [(1, 2), (2, 3)] {
        let mut replica = create_replica(&PEERS);
        append_removal(&mut replica);
        replica.suspect_node(PEERS[0]);
        let mut log = build_summary(5, Quarantine::Released, false).log;
        log.configuration.index = 2;
        let commit_position = LogPosition {
            term: commit_term,
            index: 4,
        };
        let tombstone = StoredReplica::Removed(log, History::default(), commit_position);
        let probe = replica.build_message(
            PEERS[1],
            Body::Probe {
                needs_admission: false,
                tick: 0,
            },
        );
        replica.handle_message(
            PEERS[1],
            probe.answer_without_replica(Some(tombstone), true).unwrap(),
        );
        complete_writes(&mut replica);
        assert_eq!(replica.get_configuration().voters.len(), expected_count);
    }
}

/// Ticks until the next tick can fork. `PEERS[1]` answers each probe with `summary`, if there is one.
fn tick_before_fork(replica: &mut TestReplica, summary: Option<&ReplicaSummary>) {
    for _ in 0..SUMMARY_LIFETIME_TICKS {
        if let Some(summary) = summary {
            deliver_summary(replica, PEERS[1], summary.clone());
        }
        replica.tick();
        complete_writes(replica);
        assert!(!replica.has_history_change());
    }
}

/// A replica has no answers after its start, after a change of its history, and after a leader.
#[test]
fn a_fork_waits_for_the_answer_of_a_peer_with_a_newer_log() {
    for (has_seen_leader, has_late_answer) in [(false, true), (true, true), (true, false)] {
        let mut replica = create_replica(&PEERS);
        if has_seen_leader {
            tick_before_fork(&mut replica, None);
        }
        append_removal(&mut replica);
        if has_seen_leader {
            replica.tick();
        }
        replica.suspect_node(PEERS[0]);
        let summary = build_summary(1, Quarantine::Isolated, true);
        tick_before_fork(&mut replica, Some(&summary));
        if has_late_answer {
            let summary = build_summary(3, Quarantine::Isolated, false);
            deliver_summary(&mut replica, PEERS[0], summary);
        }
        replica.tick();
        assert_eq!(replica.has_history_change(), !has_late_answer);
    }
}

#[test]
fn the_source_of_a_fork_takes_the_commit_index_of_its_peers() {
    let mut replica = create_replica(&PEERS);
    append_removal(&mut replica);
    replica.suspect_node(PEERS[0]);
    let summary = ReplicaSummary {
        commit_position: LogPosition { term: 1, index: 2 },
        ..build_summary(2, Quarantine::Isolated, true)
    };
    tick_before_fork(&mut replica, Some(&summary));
    replica.tick();
    let (write, _) = replica.close_for_history_change().unwrap();
    assert!(matches!(write.state, StoredReplica::Live(state) if state.commit_index == 2));
}

#[test]
fn an_override_that_a_leader_has_ended_forks_no_log() {
    for is_answer_repeated in [false, true] {
        let mut replica = create_replica(&PEERS);
        tick_before_fork(&mut replica, None);
        append_removal(&mut replica);
        let summary = build_summary(1, Quarantine::Isolated, true);
        deliver_summary(&mut replica, PEERS[1], summary.clone());
        replica.tick();
        replica.suspect_node(PEERS[0]);
        tick_before_fork(&mut replica, is_answer_repeated.then_some(&summary));
        replica.tick();
        assert_eq!(replica.has_history_change(), is_answer_repeated);
    }
}

#[test]
fn a_replica_that_needs_the_log_of_an_overridden_peer_accepts_an_override() {
    for is_peer_overridden in [false, true] {
        let mut replica = create_isolated_replica(&PEERS);
        replica.handle_admission(1, LogPosition { term: 1, index: 3 });
        append_removal(&mut replica);
        replica.suspect_node(PEERS[0]);
        // The leader has restarted, so its next message has another incarnation.
        replica.peers.remove(&PEERS[0]);
        deliver_summary(
            &mut replica,
            PEERS[0],
            build_summary(3, Quarantine::Isolated, is_peer_overridden),
        );
        deliver_summary(
            &mut replica,
            PEERS[1],
            build_summary(2, Quarantine::Released, false),
        );
        assert_eq!(replica.override_quarantine(), is_peer_overridden);
    }
}

/// Starts an election whose write takes `write_ticks`, and returns the later ticks until it times out.
fn measure_election_ticks(replica: &mut TestReplica, write_ticks: usize) -> usize {
    replica.node.raft.become_candidate();
    replica.finish_event();
    (0..write_ticks).for_each(|_| replica.tick());
    complete_writes(replica);
    let mut tick_count = 0;
    while replica.node.raft.state == raft::StateRole::Candidate {
        replica.tick();
        tick_count += 1;
    }
    tick_count
}

#[test]
fn a_candidate_waits_longer_for_votes_after_a_slow_write_of_its_own() {
    for (write_timeouts, expected_timeouts) in [(0, 1), (3, 10), (100, 16)] {
        let tick_count =
            measure_election_ticks(&mut create_replica(&PEERS), write_timeouts * ELECTION_TICKS);
        assert_eq!(tick_count / ELECTION_TICKS, expected_timeouts);
    }
}

#[test]
fn a_candidate_doubles_its_timeout_until_it_sees_a_leader() {
    let mut replica = create_replica(&PEERS);
    for expected_timeouts in [1, 2, 4, 8, 16, 16] {
        assert_eq!(
            measure_election_ticks(&mut replica, 0) / ELECTION_TICKS,
            expected_timeouts
        );
    }
    let term = replica.get_term();
    (replica.node.raft).become_follower(term, to_raft_id(PEERS[0]));
    complete_writes(&mut replica);
    assert_eq!(measure_election_ticks(&mut replica, 0) / ELECTION_TICKS, 1);
}

#[test]
fn a_replaced_process_is_not_listed_as_running() {
    let mut replica = create_replica(&PEERS);
    for peer in PEERS {
        step_response(&mut replica, peer, MessageType::MsgHeartbeatResponse, 0);
    }
    assert_eq!(replica.list_incarnations()[1..], [Some(1), Some(1)]);
    replica.environment.replaced_node = Some(PEERS[1]);
    assert_eq!(replica.list_incarnations()[1..], [Some(1), None]);
}
