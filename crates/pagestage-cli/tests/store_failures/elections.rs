//! Failure detection, elections and quorums.

use pagestage_cluster::fetch_metrics;
use pagestage_proto::{BuilderKey, JobId, JobRequest, JobUpdate};

use super::*;

#[test]
fn a_paused_leader_is_replaced_and_serves_no_stale_read() {
    let mut store = Store::start(None);
    let deadline = Instant::now() + 2 * TIMEOUT;
    let address = store.cluster.get_store_address(0).to_string();
    let mut connection = store
        .client
        .connector()
        .connect(StoreNodeId(0), &address, Channel::Foreground, deadline)
        .unwrap();
    store.cluster.pause_node(LEADER).unwrap();
    store.append_records();

    // The old leader resumes without learning of its successor.
    let partitions = [1, 2].map(|peer| {
        store.arm_point(
            LEADER,
            &get_partition_point(Direction::Receive, Some(StoreNodeId(peer))),
            Rule::always(Action::Trigger),
        )
    });
    connection
        .send(&build_list_request(ReadPoint::Latest), deadline)
        .unwrap();
    store.cluster.resume_node(LEADER).unwrap();
    let response: ResponseResult = connection.receive(deadline).unwrap();
    assert!(
        response.as_ref().is_err_and(|error| error.is_retryable()),
        "{response:?}"
    );
    drop(partitions);
    store.verify_replicas();
}

#[test]
fn a_deposed_leader_does_not_refuse_the_job_of_a_newer_build() {
    let mut store = Store::start(None);
    store.client.list_builders(DATABASE).unwrap();
    let deadline = Instant::now() + 3 * TIMEOUT;
    let address = store.cluster.get_store_address(0).to_string();
    let mut connection = (store.client.connector())
        .connect(StoreNodeId(0), &address, Channel::Foreground, deadline)
        .unwrap();
    store.cluster.pause_node(LEADER).unwrap();
    let relation = RelationId {
        number: RelationNumber(1000),
        generation: Generation::new(store.epoch, 1000),
    };
    let records = vec![Record::BeginBuild { relation }];
    store.appender.append_records(records, TIMEOUT).unwrap();

    // The old leader neither learns of its successor nor steps down.
    let _faults = [
        get_partition_point(Direction::Receive, Some(StoreNodeId(1))),
        get_partition_point(Direction::Receive, Some(StoreNodeId(2))),
        "store.election.skip_tick".into(),
    ]
    .map(|point| store.arm_point(LEADER, &point, Rule::always(Action::Trigger)));
    store.cluster.resume_node(LEADER).unwrap();
    let (build, key) = (relation.generation, BuilderKey(1));
    let update = JobRequest::UpdateAsWriter {
        job: JobId {
            build,
            assignment: 0,
        },
        key,
        update: JobUpdate::default(),
    };
    for request in [update, JobRequest::CheckAssignment { build, key }] {
        let request = Request::Job(DATABASE, request);
        connection.send(&request, deadline).unwrap();
        let response: ResponseResult = connection.receive(deadline).unwrap();
        assert!(
            response.as_ref().is_err_and(|error| error.is_retryable()),
            "{request:?}: {response:?}"
        );
    }
}

#[test]
fn a_paused_or_killed_leader_is_replaced_without_the_election_timeout() {
    let mut store = Store::start(None);
    for is_killed in [false, true] {
        // A follower suspects a leader only after its first echo, so an attempt can be too early.
        wait_until(|| {
            store.client.set_timeout(Some(TIMEOUT));
            store.wait_for_preferred_leader();
            let _stopped_timers = NODES.map(|node| {
                store.arm_point(
                    node,
                    "store.election.skip_tick",
                    Rule::always(Action::Trigger),
                )
            });
            match is_killed {
                true => store.cluster.kill_node(LEADER).unwrap(),
                false => store.cluster.pause_node(LEADER).unwrap(),
            }
            store.client.set_timeout(Some(TIMEOUT / 10));
            let request = build_list_request(ReadPoint::Latest);
            let result = store
                .client
                .send_request(Route::Nodes(&[1, 2].map(StoreNodeId)), &request);
            if !is_killed {
                store.cluster.resume_node(LEADER).unwrap();
            }
            result
        });
        store.append_records();
    }
    store.client.set_timeout(Some(TIMEOUT));
    store.wait_for_preferred_leader();
    store.verify_replicas();
}

#[test]
fn one_suspicious_follower_does_not_depose_the_leader() {
    let mut store = Store::start_with_options(|options| {
        options.store_overrides =
            "replication = { election_timeout = '3s', failure_timeout = '3s' }"
                .parse()
                .unwrap();
    });
    store.cluster.stop_node(FOLLOWER).unwrap();
    let overrides = "replication.failure_timeout = '10ms'".parse().unwrap();
    store.cluster.override_config(FOLLOWER, &overrides).unwrap();
    store.wait_for_preferred_leader();
    let term = store.wait_for_leader_status(|_| true).term;
    let address = store.cluster.get_monitoring_address(FOLLOWER);
    let count_suspicions = || -> u64 {
        let metrics = fetch_metrics(address).unwrap();
        let value = metrics
            .lines()
            .find_map(|line| line.strip_prefix("pagestage_store_peer_suspicions_total "));
        value.unwrap().parse().unwrap()
    };
    let initial_count = count_suspicions();
    let point = get_partition_point(Direction::Send, Some(StoreNodeId(1)));
    // Nothing is appended, so the follower's log would win an election.
    wait_until(|| {
        std::thread::sleep(Duration::from_millis(1500));
        let _partition = store.arm_point(LEADER, &point, Rule::always(Action::Trigger));
        std::thread::sleep(Duration::from_millis(500));
        (count_suspicions() > initial_count)
            .then_some(())
            .ok_or("the follower has not suspected the leader")
    });
    store.append_records();
    assert_eq!(store.wait_for_leader_status(|_| true).term, term);
    store.verify_replicas();
}

#[test]
fn appends_continue_during_a_one_way_partition_of_the_leader() {
    let mut store = Store::start(None);
    for direction in [Direction::Send, Direction::Receive] {
        store.wait_for_preferred_leader();
        let _partitions = [1, 2].map(|peer| {
            store.arm_point(
                LEADER,
                &get_partition_point(direction, Some(StoreNodeId(peer))),
                Rule::always(Action::Trigger),
            )
        });
        store.append_records();
    }
    store.verify_replicas();
}

#[test]
fn a_group_recovers_from_a_second_failure_during_the_replacement_of_a_dead_voter() {
    let mut store = Store::start_with_options(|options| {
        options.store_node_count = 4;
        options.store_overrides = "replication.node_timeout = '3s'".parse().unwrap();
    });
    let skipped_removals = [0, 1, 3].map(|index| {
        store.arm_point(
            Node::Store(index),
            "store.membership.skip_removal",
            Rule::always(Action::Trigger),
        )
    });
    store.cluster.kill_node(NODES[2]).unwrap();
    store.wait_for_leader_status(|replica| replica.voters.len() == 4);
    store.append_records();

    store.cluster.pause_node(FOLLOWER).unwrap();
    let mut client = store.client.clone();
    client.set_timeout(Some(Duration::from_secs(4)));
    let result = client.get_latest_lsn(DATABASE);
    assert!(
        matches!(result, Err(pagestage_client::ClientError::Timeout { .. })),
        "{result:?}"
    );
    store.cluster.resume_node(FOLLOWER).unwrap();
    store.append_records();

    // After a restart its disk may be old, and only the dead voter could tell (R7).
    store.cluster.kill_node(FOLLOWER).unwrap();
    store.restart_after_power_loss(FOLLOWER, PowerLoss::DiscardAll);
    wait_until(|| match store.cluster.check_readiness(FOLLOWER) {
        Err(reason) if reason.ends_with("from store node 2") => Ok(()),
        readiness => Err(readiness),
    });
    fs::remove_dir_all(store.cluster.get_node_directory(NODES[2])).unwrap();
    store.cluster.spawn_node(NODES[2], &[]).unwrap();
    store.append_records();

    drop(skipped_removals);
    store.wait_for_leader_status(|replica| replica.voters == [0, 1, 3].map(StoreNodeId));
    store.verify_nodes([0, 1, 3]);
}

#[test]
fn leadership_returns_only_after_the_preferred_leader_has_applied_its_backlog() {
    let mut store = Store::start(None);
    store.verify_replicas();
    store.cluster.pause_node(LEADER).unwrap();
    for _ in 0..400 {
        store.append_records();
    }
    let stalled_apply = store.arm_point(LEADER, "store.apply.before", Rule::always(Action::Pause));
    store.cluster.resume_node(LEADER).unwrap();
    stalled_apply.wait_for_hit(TIMEOUT).unwrap();
    // Longer than the stabilization period. As the leader, the node would acknowledge nothing.
    for _ in 0..40 {
        std::thread::sleep(Duration::from_millis(100));
        store.append_records();
    }
    drop(stalled_apply);
    store.wait_for_preferred_leader();
    store.verify_replicas();
}

#[test]
fn leadership_returns_only_after_the_preferred_leader_acknowledges_promptly() {
    let mut store = Store::start(None);
    store.cluster.pause_node(LEADER).unwrap();
    store.append_records();
    // The node stays within a few entries of the leader, and its reported fsync latency stays low.
    let delayed_acknowledgements = store.arm_point(
        LEADER,
        "store.log.after_fsync",
        Rule::always(Action::Delay(Duration::from_millis(200))),
    );
    store.append_records();
    store.cluster.resume_node(LEADER).unwrap();
    for _ in 0..20 {
        std::thread::sleep(Duration::from_millis(200));
        store.append_records();
        assert_ne!(store.client.find_leader(DATABASE).unwrap(), StoreNodeId(0));
    }
    drop(delayed_acknowledgements);
    store.wait_for_preferred_leader();
    store.verify_replicas();
}
