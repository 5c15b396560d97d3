//! A node whose store is full, changes its members or admits another writer.

use std::time::{Duration, Instant};

use bytesize::ByteSize;
use pagestage_client::{Route, StoreClient};
use pagestage_proto::admin::AdminRequest;
use pagestage_proto::{SpaceState, StoreError, StoreNodeId, WaitReason, WriterId};

use crate::assert_error;
use crate::support::*;

#[test]
fn a_running_build_aborts_at_the_timeout_on_a_full_store() {
    for mode in [
        PublishMode::Fenced,
        PublishMode::Streamed,
        PublishMode::Overlapped,
    ] {
        let mut node = TestNode::start_with_cluster(TestCluster::start(1), |config| {
            config.publish.mode = mode;
            config.upload.store_full_timeout = Duration::from_millis(200);
        });
        let build = node.stage_build(NUMBER, 0);
        node.cluster.get_config_mut(0).bulk.min_free_space = ByteSize::pib(1024);
        restart_store_without_space(&mut node);
        // The pages exceed the credit with which a build starts.
        (node.manager.zero_extend(build.relation(), MAIN, 1024)).unwrap();
        write_pages(&node.manager, build.relation(), 0..1024, 1).unwrap();
        finish_on_full_store(&node, build);
    }
}

#[test]
fn an_overlapped_build_waits_for_a_full_store_only_once() {
    let timeout = Duration::from_secs(8);
    let cluster = TestCluster::start_with_config(1, |config| {
        config.bulk.min_free_space = ByteSize::pib(1024);
    });
    let node = TestNode::start_with_cluster(cluster, |config| {
        config.publish.mode = PublishMode::Overlapped;
        config.upload.store_full_timeout = timeout;
    });
    let build = node.stage_build(NUMBER, 512);
    wait_until(
        || match node.manager.list_builds().unwrap()[0].wait_reason {
            Some(WaitReason::StoreFull) => Ok(()),
            other => Err(other),
        },
    );
    let start_time = Instant::now();
    finish_on_full_store(&node, build);
    // Two timeouts would take 16 s.
    assert!(start_time.elapsed() < timeout * 7 / 4);
}

fn finish_on_full_store(node: &TestNode, build: Build) {
    let deadline = Instant::now() + Duration::from_secs(60);
    (node.manager).set_interrupt_callback(move || Instant::now() > deadline);
    let error = build.finish(|_| Ok(())).unwrap_err();
    assert!(format!("{error:?}").contains("StoreFull"), "{error:?}");
}

fn wait_for_space_state(node: &TestNode, expected: SpaceState) {
    wait_until(|| match node.manager.get_space_state() {
        state if state == expected => Ok(()),
        state => Err(state),
    });
}

fn restart_store_without_space(node: &mut TestNode) {
    node.cluster.stop_node(0);
    node.cluster.get_config_mut(0).replication.min_free_space = ByteSize::pib(1024);
    node.cluster.start_node(0);
    wait_for_space_state(node, SpaceState::Full);
}

#[test]
fn a_full_store_refuses_growth_and_logs_writes_drops_and_aborts() {
    const LOG_PAGE_COUNT: u32 = 24;
    let mut node = TestNode::start_with_cluster(TestCluster::start(1), |config| {
        config.log.foreground_capacity = convert_to_size(LOG_PAGE_COUNT.into())
    });
    let [table, small_index, large_index] =
        [(1, 30), (2, 1), (3, 30)].map(|(number, page_count)| {
            let build = node.stage_build(RelationNumber(number), page_count);
            build.finish(|_| Ok(())).unwrap().relation
        });
    let build = node.stage_build(NUMBER, 1);
    restart_store_without_space(&mut node);

    let error = Error::Store(StoreError::StoreFull);
    assert_eq!(
        node.manager.zero_extend(table, MAIN, 31),
        Err(error.clone())
    );
    let result = (node.manager).begin_build(RelationNumber(4), BuildOptions::default());
    assert_eq!(result.err(), Some(error));
    let fill_log = |version| {
        for block in 0..LOG_PAGE_COUNT {
            write_pages(&node.manager, table, block..block + 1, version).unwrap();
        }
    };
    // Each drop becomes visible without `flush_log`.
    for (index, version) in [(small_index, 4), (large_index, 2)] {
        fill_log(version);
        node.manager.drop_relation(index).unwrap();
        wait_until(|| node.read_published(index.number, MAIN).map_or(Ok(()), Err));
    }

    fill_log(3);
    let build_id = build.id();
    drop(build);
    assert!(matches!(
        node.get_outcome(build_id),
        BuildOutcome::Aborted(_)
    ));
    assert_eq!(
        node.read_published(table.number, MAIN).unwrap(),
        [&[3; 24][..], &[1; 6]].concat()
    );
}

#[test]
fn a_quota_refuses_growth_and_a_larger_build_until_a_drop() {
    let node = TestNode::start_with_cluster(TestCluster::start(1), |_| {});
    let mut client = StoreClient::new(&node.config.store).unwrap();
    let [table, index] = [1, 2].map(|number| {
        let build = node.stage_build(RelationNumber(number), 30);
        build.finish(|_| Ok(())).unwrap().relation
    });
    let quota_bytes = convert_to_size(60).0;
    (client.set_quota(node.config.database, Some(quota_bytes))).unwrap();
    wait_for_space_state(&node, SpaceState::OverQuota);
    let result = node.manager.zero_extend(table, MAIN, 31);
    assert_eq!(result, Err(Error::DatabaseQuotaExceeded));

    node.manager.drop_relation(index).unwrap();
    wait_for_space_state(&node, SpaceState::Available);
    let error = node.stage_build(NUMBER, 31).finish(|_| Ok(())).unwrap_err();
    assert_eq!(error, Error::DatabaseQuotaExceeded);
    node.stage_build(NUMBER, 20).finish(|_| Ok(())).unwrap();
    node.manager.zero_extend(table, MAIN, 31).unwrap();
}

#[test]
fn processes_reach_the_store_after_all_configured_nodes_are_retired() {
    let mut node = TestNode::start(|_| {});
    let relation = node
        .stage_build(NUMBER, 5)
        .finish(|_| Ok(()))
        .unwrap()
        .relation;
    assert_eq!(node.read_published(NUMBER, MAIN).unwrap(), [1; 5]);
    let mut client = StoreClient::new(&node.config.store).unwrap();
    for _ in 0..3 {
        let request = AdminRequest::AddNode(node.cluster.start_new_node(|_| {}));
        client.send_admin_request(Route::AnyNode, request).unwrap();
    }
    for id in 0..3 {
        client
            .send_admin_request(Route::AnyNode, AdminRequest::DrainNode(StoreNodeId(id)))
            .unwrap();
    }
    for index in 0..3 {
        wait_until(|| {
            node.cluster
                .get_node(index)
                .get_status()
                .is_drained
                .then_some(())
                .ok_or(index)
        });
    }
    // The service finds the new members while the old ones can still name them.
    write_pages(&node.manager, relation, 0..5, 2).unwrap();
    node.manager.flush_log().unwrap();
    (0..3).for_each(|index| node.cluster.stop_node(index));

    assert_eq!(node.read_published(NUMBER, MAIN).unwrap(), [2; 5]);
    assert_eq!(
        read_versions(&node.attach(), relation, 0..5).unwrap(),
        [2; 5]
    );
}

#[test]
fn an_idle_node_stops_after_another_writer_has_replaced_it() {
    let node = TestNode::start(|_| {});
    let relation = node
        .stage_build(NUMBER, 5)
        .finish(|_| Ok(()))
        .unwrap()
        .relation;
    let mut client = StoreClient::new(&node.config.store).unwrap();
    client
        .attach_writer(node.config.database, WriterId(1), true)
        .unwrap();
    // This call reads only shared memory, like a hit in the buffer pool.
    let get_size = || node.manager.get_block_count(relation, MAIN);
    wait_until(|| get_size().map_or(Ok(()), Err));
    assert_error!(get_size(), Error::NodeStopped { .. });
}

#[test]
fn successor_does_not_wait_for_the_read_lease_of_a_node_that_stops() {
    let node = TestNode::start(|_| {});
    node.manager.wait_for_read_lease().unwrap();
    let mut client = StoreClient::new(&node.config.store).unwrap();
    let start_time = std::time::Instant::now();
    (client.attach_writer(node.config.database, WriterId(1), true)).unwrap();
    assert!(start_time.elapsed() < pagestage_proto::READ_LEASE_DURATION);
    assert_error!(
        node.manager.wait_for_read_lease(),
        Error::NodeStopped { .. }
    );
}

#[test]
fn reads_go_to_the_leader_that_acknowledged_the_log() {
    // The preferred leader serves reads, and gives up its leadership because it is low on space.
    let mut cluster = TestCluster::start(3);
    cluster.stop_node(0);
    cluster.get_config_mut(0).replication.min_free_space = ByteSize::pib(1024);
    cluster.start_node(0);
    cluster.wait_until_ready();
    let node = TestNode::start_with_cluster(cluster, |_| {});
    let mut client = StoreClient::new(&node.config.store).unwrap();
    wait_until(|| match client.find_leader(node.config.database) {
        Ok(leader) if leader.0 != 0 => Ok(()),
        other => Err(other),
    });
    let report = node.stage_build(NUMBER, 1).finish(|_| Ok(())).unwrap();
    read_versions(&node.attach(), report.relation, 0..1).unwrap();

    let mut registry = prometheus_client::registry::Registry::default();
    let leader = client.find_leader(node.config.database).unwrap();
    node.cluster
        .get_node(leader.0 as usize)
        .register_metrics(&mut registry);
    wait_until(|| {
        let mut metrics = String::new();
        prometheus_client::encoding::text::encode(&mut metrics, &registry).unwrap();
        metrics
            .contains("store_read_seconds_count 1\n")
            .then_some(())
            .ok_or(metrics)
    });
}
