//! Requests, leases and refusals of a healthy cluster.

use std::fs;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use pagestage_client::Route;
use pagestage_proto::admin::{GroupId, ReplicaRole};
use pagestage_proto::*;
use pagestage_store::testing::{TestCluster, wait_until};
use pagestage_store::{NodeError, StoreNode};
use pagestage_transport::Channel;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::harness::*;

fn begin_build(writer: &mut Writer) -> BuildId {
    let relation = RelationId {
        number: RelationNumber(2),
        generation: Generation::new(writer.epoch, 2),
    };
    writer
        .appender
        .append_records(vec![Record::BeginBuild { relation }], TIMEOUT)
        .unwrap();
    BuildId {
        database: writer.database,
        generation: relation.generation,
    }
}

/// Sends one message to node 0, without the client's retries.
fn exchange_message<T: DeserializeOwned>(
    cluster: &TestCluster,
    channel: Channel,
    message: &impl Serialize,
) -> T {
    let deadline = Instant::now() + TIMEOUT;
    let StoreAddress { id, address } = &cluster.list_addresses()[0];
    let mut connection = create_client(cluster)
        .connector()
        .connect(*id, address, channel, deadline)
        .unwrap();
    connection.send(message, deadline).unwrap();
    connection.receive(deadline).unwrap()
}

#[test]
fn every_replica_serves_appended_pages_and_leaders_are_spread() {
    for node_count in 1..=3 {
        let cluster = TestCluster::start(node_count as usize);
        for index in 0..node_count {
            let mut writer = Writer::attach(&cluster, DatabaseId(index));
            writer.append_pages(200);
            writer.verify_replicas(0..node_count);
        }
        for index in 0..node_count {
            let group = GroupId::Database(DatabaseId(index));
            wait_for_replica(&cluster, index as usize, group, |replica| {
                replica.role == ReplicaRole::Leader
            });
        }
    }
}

#[test]
fn unknown_databases_future_lsns_and_malformed_requests_are_refused() {
    let cluster = TestCluster::start(3);
    let mut writer = Writer::attach(&cluster, DATABASE);
    let unknown = DatabaseId(7);
    assert_eq!(
        get_refusal(writer.client.get_latest_lsn(unknown)),
        StoreError::DatabaseNotFound(unknown)
    );
    let last_lsn = writer.appender.get_durable_lsn();
    let lsn = Lsn(last_lsn.0 + 8);
    let result = (writer.client).lookup_relation(DATABASE, RelationNumber(1), ReadPoint::At(lsn));
    assert_eq!(
        get_refusal(result),
        StoreError::LsnInFuture { lsn, last_lsn }
    );
    for channel in [Channel::Foreground, Channel::Log] {
        let response: Result<(), StoreError> = exchange_message(&cluster, channel, &u64::MAX);
        assert!(
            matches!(response, Err(StoreError::InvalidRequest { .. })),
            "{response:?}"
        );
    }
    writer.append_pages(1);
}

#[test]
fn a_second_writer_needs_force_and_fences_the_first() {
    let mut cluster = TestCluster::start_with_config(3, |config| {
        config.replication.writer_lease = config.replication.writer_timeout
    });
    let mut writer = Writer::attach(&cluster, DATABASE);
    let (database, epoch) = (DATABASE, writer.epoch);
    let mut client = create_client(&cluster);
    assert_eq!(
        get_refusal(client.attach_writer(database, WriterId(2), false)),
        StoreError::WriterActive {
            database,
            epoch,
            writer: WriterId(1),
            lease_ms: cluster
                .get_config_mut(0)
                .replication
                .writer_lease
                .as_millis() as u64,
        }
    );
    let (successor, last_lsn) = client.attach_writer(database, WriterId(2), true).unwrap();
    assert_eq!(successor.epoch, Epoch(2));
    let history = client.get_history(database).unwrap();
    let kept_lsn = writer.appender.get_durable_lsn();
    assert_eq!(
        history.skipped_lsns.last(),
        Some(&(kept_lsn.next()..last_lsn))
    );

    let expected = StoreError::EpochEnded { database, epoch };
    assert_eq!(
        get_refusal(
            writer
                .client
                .send_heartbeat(writer.writer_epoch, Vec::new())
        ),
        expected
    );
    writer.submit_pages(1);
    assert_eq!(
        get_refusal(writer.appender.append_records(Vec::new(), TIMEOUT)),
        expected
    );
    assert_eq!(client.get_latest_lsn(database).unwrap(), last_lsn);
    let (successor, _) = client.attach_writer(database, WriterId(2), false).unwrap();
    assert_eq!(successor.epoch, Epoch(3));
}

#[test]
fn a_late_attach_changes_nothing_and_a_repeated_one_returns_its_epoch() {
    let cluster = TestCluster::start(1);
    let mut client = create_client(&cluster);
    for force in [false, true] {
        let expected_epoch = client.get_epoch(DATABASE).unwrap();
        let request = client.prepare_attach(DATABASE, WriterId(1), force).unwrap();
        let attached = client.send_attach(&request).unwrap();
        assert_eq!(client.send_attach(&request).unwrap(), attached);
        let (writer_epoch, _) = client.attach_writer(DATABASE, WriterId(1), false).unwrap();
        assert_eq!(
            get_refusal(client.send_attach(&request)),
            StoreError::EpochChanged {
                database: DATABASE,
                expected_epoch,
                epoch: writer_epoch.epoch
            }
        );
        client.send_heartbeat(writer_epoch, Vec::new()).unwrap();
    }
}

#[test]
fn an_attach_repeats_its_check_if_an_epoch_starts_after_it() {
    let cluster = TestCluster::start(1);
    let mut client = create_client(&cluster);
    let mut other_epoch = None;
    let check = |client: &mut pagestage_client::StoreClient| match other_epoch {
        None => (client.attach_writer(DATABASE, WriterId(1), false))
            .map(|(epoch, _)| other_epoch = Some(epoch)),
        Some(_) => Err(pagestage_client::ClientError::Interrupted),
    };
    let result = client.attach_after_check(DATABASE, WriterId(1), |_| true, check);
    assert!(matches!(
        result,
        Err(pagestage_client::ClientError::Interrupted)
    ));
    (client.send_heartbeat(other_epoch.unwrap(), Vec::new())).unwrap();
}

#[test]
fn a_silent_writer_loses_its_epoch_and_its_builds() {
    let mut cluster = TestCluster::start(1);
    let mut writer = Writer::attach(&cluster, DATABASE);
    let build = begin_build(&mut writer);
    cluster.stop_node(0);
    let config = &mut cluster.get_config_mut(0).replication;
    (config.writer_lease, config.writer_timeout) =
        (Duration::from_millis(100), Duration::from_millis(100));
    cluster.start_node(0);

    let outcome = wait_until(
        || match writer.client.get_build_status(build).unwrap().outcome {
            BuildOutcome::Running => Err("the build is running"),
            outcome => Ok(outcome),
        },
    );
    assert_eq!(outcome, BuildOutcome::Aborted(AbortReason::EpochEnded));
    writer
        .client
        .attach_writer(DATABASE, WriterId(2), false)
        .unwrap();
}

#[test]
fn heartbeats_carry_progress_and_the_latest_controls() {
    let cluster = TestCluster::start(1);
    let mut writer = Writer::attach(&cluster, DATABASE);
    let build = begin_build(&mut writer);
    let controls = [
        BuildControl::SetPaused(true),
        BuildControl::SetPriority(4),
        BuildControl::SetPaused(false),
    ];
    for control in controls {
        writer.client.control_build(build, control).unwrap();
    }
    let progress = BuildProgress {
        build,
        relation: RelationNumber(2),
        phase: BuildPhase::Uploading,
        wait_reason: None,
        total_bytes: 4,
        published_bytes: 3,
        bytes_per_second: 2,
        elapsed_ms: 1,
        is_paused: false,
        priority: 1,
        rate_cap: None,
        name: Some("places_location".into()),
        builder: Some("builder-1".into()),
    };
    let (_, received) = writer
        .client
        .send_heartbeat(writer.writer_epoch, vec![progress.clone()])
        .unwrap();
    assert_eq!(
        received.controls,
        [(build, controls[1]), (build, controls[2])]
    );
    assert_eq!(
        writer.client.list_builds(DATABASE).unwrap()[0].progress,
        Some(progress)
    );
}

#[test]
fn a_full_store_refuses_pages_and_serves_reads_aborts_and_drops() {
    let mut cluster = TestCluster::start(1);
    let mut writer = Writer::attach(&cluster, DATABASE);
    let build = begin_build(&mut writer);
    writer.append_pages(4);
    let log_end = writer.fetch_log_end();
    restart_without_space(&mut cluster, 0);
    writer.verify_replicas([0]);
    assert_eq!(
        send_page(&cluster, &writer, log_end),
        Err(StoreError::StoreFull)
    );

    let relation = writer.relation;
    let build_relation = RelationId {
        number: RelationNumber(2),
        generation: build.generation,
    };
    let records = vec![
        Record::AbortBuild {
            relation: build_relation,
            reason: AbortReason::StoreFull,
        },
        Record::DropRelation { relation },
    ];
    writer.appender.append_records(records, TIMEOUT).unwrap();
    assert_eq!(
        writer
            .client
            .list_relations(DATABASE, ReadPoint::Latest)
            .unwrap()
            .1,
        []
    );
}

#[test]
fn a_locked_foreign_or_newer_data_directory_is_refused() {
    let mut cluster = TestCluster::start(1);
    let mut config = cluster.get_config_mut(0).clone();
    assert!(matches!(
        StoreNode::start(config.clone()),
        Err(NodeError::DirectoryLocked(_))
    ));
    cluster.stop_node(0);

    config.node_id = StoreNodeId(1);
    assert!(matches!(
        StoreNode::start(config.clone()),
        Err(NodeError::WrongIdentity {
            node: StoreNodeId(0),
            ..
        })
    ));

    let path = config.data_directory.join("identity");
    let mut contents = fs::read(&path).unwrap();
    contents[0] = 99;
    fs::write(&path, &contents).unwrap();
    assert!(matches!(
        StoreNode::start(config),
        Err(NodeError::UnsupportedVersion { found: 99, .. })
    ));
    assert_eq!(fs::read(&path).unwrap(), contents);
}

fn restart_without_space(cluster: &mut TestCluster, node: usize) {
    cluster.stop_node(node);
    cluster.get_config_mut(node).replication.min_free_space = ByteSize::pib(1024);
    cluster.start_node(node);
    cluster.wait_until_ready();
}

/// Sends node 0 a write of block 0 after `start`, until it answers as the leader.
fn send_page(cluster: &TestCluster, writer: &Writer, start: LogPosition) -> AppendResponse {
    let request = AppendRequest {
        writer: writer.writer_epoch,
        start,
        records: vec![Record::WritePages {
            relation: writer.relation,
            fork: Fork::MAIN,
            first_block: BlockNumber(0),
            images: vec![PageImage::new(build_page(DATABASE, 0).into())],
        }],
    };
    wait_until(
        || match exchange_message::<AppendResponse>(cluster, Channel::Log, &request) {
            Err(error) if error.is_retryable() => Err(error),
            response => Ok(response),
        },
    )
}

#[test]
fn a_follower_reports_a_database_as_full_only_if_the_quorum_is() {
    let mut cluster = TestCluster::start(3);
    Writer::attach(&cluster, DATABASE);
    restart_without_space(&mut cluster, 2);
    wait_until(|| {
        let status = cluster.get_node(2).get_status();
        (status.is_full && status.full_databases.is_empty())
            .then_some(())
            .ok_or(status.full_databases)
    });
    restart_without_space(&mut cluster, 1);
    wait_until(|| {
        let status = cluster.get_node(2).get_status();
        (status.full_databases == [DATABASE])
            .then_some(())
            .ok_or(status.full_databases)
    });
}

#[test]
fn a_leader_with_space_does_not_fill_the_followers_that_its_quorum_needs() {
    let mut cluster = TestCluster::start(3);
    let mut writer = Writer::attach(&cluster, DATABASE);
    cluster.wait_until_ready();
    restart_without_space(&mut cluster, 1);
    writer.append_pages(1);
    let log_end = writer.fetch_log_end();
    restart_without_space(&mut cluster, 2);
    assert_eq!(
        send_page(&cluster, &writer, log_end),
        Err(StoreError::StoreFull)
    );
    let record = Record::DropRelation {
        relation: writer.relation,
    };
    writer
        .appender
        .append_records(vec![record], TIMEOUT)
        .unwrap();
}

#[test]
fn a_reservation_and_a_quota_outlast_epochs_and_restarts() {
    let mut cluster = TestCluster::start(3);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(4);
    let mut client = create_client(&cluster);
    client.reserve_space(writer.writer_epoch, 1 << 20).unwrap();
    client.set_quota(DATABASE, Some(PAGE_SIZE as u64)).unwrap();
    let mut fetch_state = |writer_epoch| {
        let (_, renewal) = client.send_heartbeat(writer_epoch, Vec::new()).unwrap();
        renewal.space.state
    };
    assert_eq!(fetch_state(writer.writer_epoch), SpaceState::OverQuota);

    (0..3).for_each(|node| restart_without_space(&mut cluster, node));
    assert_eq!(fetch_state(writer.writer_epoch), SpaceState::Full);
    writer.append_pages(4);
    writer.verify_replicas(0..3);

    client.release_read_lease(writer.writer_epoch).unwrap();
    client.attach_writer(DATABASE, WriterId(99), true).unwrap();
    assert!(matches!(
        get_refusal(client.reserve_space(writer.writer_epoch, 0)),
        StoreError::EpochEnded { .. }
    ));
    let status = client.get_database_status(DATABASE).unwrap().unwrap();
    let expected = SpaceLimits {
        quota_bytes: Some(PAGE_SIZE as u64),
        reserved_bytes: 1 << 20,
    };
    assert_eq!(status.space_limits, expected);
    assert!((0..3).all(|node| {
        cluster
            .get_node(node)
            .get_status()
            .full_databases
            .is_empty()
    }));
}

#[test]
fn a_full_store_acknowledges_resent_pages_that_it_has_logged() {
    let mut cluster = TestCluster::start(1);
    let mut writer = Writer::attach(&cluster, DATABASE);
    let start = writer.fetch_log_end();
    writer.append_pages(1);
    let log_end = writer.fetch_log_end();
    restart_without_space(&mut cluster, 0);
    writer.verify_replicas([0]);
    assert_eq!(send_page(&cluster, &writer, start), Ok(log_end));
}

#[test]
fn an_operator_aborts_the_build_of_a_dead_writer() {
    let cluster = TestCluster::start_with_config(1, |config| {
        config.replication.writer_lease = Duration::from_millis(100)
    });
    let build = begin_build(&mut Writer::attach(&cluster, DATABASE));
    let mut client = create_client(&cluster);
    let outcome = wait_until(|| {
        client.control_build(build, BuildControl::Abort).unwrap();
        match client.get_build_status(build).unwrap().outcome {
            BuildOutcome::Running => Err("the build is running"),
            outcome => Ok(outcome),
        }
    });
    assert_eq!(outcome, BuildOutcome::Aborted(AbortReason::EpochEnded));
}

#[test]
fn attach_waits_for_the_read_lease_also_after_an_election() {
    let mut cluster = TestCluster::start_with_config(3, |config| {
        config.replication.writer_lease = Duration::from_millis(100)
    });
    let mut client = create_client(&cluster);
    let mut writer_epoch = Writer::attach(&cluster, DATABASE).writer_epoch;
    for (writer, force) in [(WriterId(2), true), (WriterId(3), false)] {
        let send_time = Instant::now();
        client.send_heartbeat(writer_epoch, Vec::new()).unwrap();
        // Only the holder can release the lease.
        let (epoch, token) = (Epoch(writer_epoch.epoch.0 - 1), writer_epoch.token ^ 1);
        for other in [
            WriterEpoch {
                epoch,
                ..writer_epoch
            },
            WriterEpoch {
                token,
                ..writer_epoch
            },
        ] {
            client.release_read_lease(other).unwrap();
        }
        if force {
            (0..3).for_each(|index| cluster.stop_node(index));
            (0..3).for_each(|index| cluster.start_node(index));
        }
        writer_epoch = wait_until(|| client.attach_writer(DATABASE, writer, force)).0;
        assert!(send_time.elapsed() >= READ_LEASE_WAIT, "force = {force}");
    }
}

#[test]
fn attach_after_an_interrupted_forced_attach_and_an_election_waits_for_the_read_lease() {
    let mut cluster = TestCluster::start(3);
    let mut client = create_client(&cluster);
    let Writer {
        epoch,
        writer_epoch,
        ..
    } = Writer::attach(&cluster, DATABASE);
    let send_time = Instant::now();
    client.send_heartbeat(writer_epoch, Vec::new()).unwrap();
    let request = Request::Attach {
        database: DATABASE,
        writer: WriterId(2),
        token: 1,
        force: true,
        expected_epoch: epoch,
    };
    // The answer is `ReadLeaseLive`, unless the machine has stalled for the whole lease.
    let _ = client.send_request(Route::Leader(DATABASE), &request);
    assert_eq!(client.get_epoch(DATABASE).unwrap(), Epoch(epoch.0 + 1));
    (0..3).for_each(|index| cluster.stop_node(index));
    (0..3).for_each(|index| cluster.start_node(index));
    wait_until(|| client.attach_writer(DATABASE, WriterId(2), false));
    assert!(send_time.elapsed() >= READ_LEASE_WAIT);
}
