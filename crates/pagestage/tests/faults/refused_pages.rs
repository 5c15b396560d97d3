//! A full store refuses the pages of a database until its reservation is logged, as after an upgrade (Q2).

use bytesize::ByteSize;
use pagestage_client::StoreClient;
use pagestage_proto::{SpaceState, StoreError};

use super::*;

const LOG_PAGE_COUNT: u32 = 24;

/// The log writer repeats a refused append several times during this many heartbeats.
const HEARTBEAT_COUNT: u64 = 12;

/// A node without a reservation, whose full store has refused version 2 of the first page of `table`.
struct RefusedNode {
    node: TestNode,
    table: RelationId,
    /// The node makes its reservation once this is dropped.
    reservation_delay: ArmedFault,
}

fn start_refused_node(faults: &Faults, configure: impl FnOnce(&mut NodeConfig)) -> RefusedNode {
    let rule = Rule::always(Action::Trigger);
    let reservation_delay = (faults.controller)
        .arm_point("manager.heartbeat.skip_reservation", rule)
        .unwrap();
    let mut node = TestNode::start_with_cluster(TestCluster::start(1), configure);
    let build = node.stage_build(RelationNumber(1), 30);
    let table = build.finish(|_| Ok(())).unwrap().relation;
    node.cluster.stop_node(0);
    let config = node.cluster.get_config_mut(0);
    config.replication.min_free_space = ByteSize::pib(1024);
    config.bulk.min_free_space = ByteSize::pib(1024);
    node.cluster.start_node(0);
    wait_until(|| match node.manager.get_space_state() {
        SpaceState::Full => Ok(()),
        state => Err(state),
    });
    write_pages(&node.manager, table, 0..1, 2).unwrap();
    RefusedNode {
        node,
        table,
        reservation_delay,
    }
}

fn wait_for_heartbeats(reservation_delay: &ArmedFault) {
    let expected_count = reservation_delay.count_hits() + HEARTBEAT_COUNT;
    wait_until(|| match reservation_delay.count_hits() {
        count if count >= expected_count => Ok(()),
        count => Err(count),
    });
}

#[test]
fn pages_stay_refused_until_the_reservation_and_a_drop_behind_them_then_becomes_visible() {
    let faults = Faults::acquire();
    let RefusedNode {
        node,
        table,
        reservation_delay,
    } = start_refused_node(&faults, |config| {
        config.log.foreground_capacity = convert_to_size(LOG_PAGE_COUNT.into())
    });
    let mut client = StoreClient::new(&node.config.store).unwrap();
    let durable_lsn = client.get_latest_lsn(node.config.database).unwrap();
    for block in 1..LOG_PAGE_COUNT {
        write_pages(&node.manager, table, block..block + 1, 2).unwrap();
        // Separate batches also exceed the log writer's limit on those in flight.
        thread::sleep(Duration::from_millis(5));
    }
    let manager = node.attach();
    let removal = thread::spawn(move || manager.drop_relation(table));
    wait_for_heartbeats(&reservation_delay);
    assert_eq!(
        client.get_latest_lsn(node.config.database).unwrap(),
        durable_lsn
    );
    assert_eq!(node.read_published(table.number, MAIN), Some(vec![1; 30]));

    drop(reservation_delay);
    wait_until(|| node.read_published(table.number, MAIN).map_or(Ok(()), Err));
    removal.join().unwrap().unwrap();
}

#[test]
fn build_behind_refused_pages_fails_at_its_start() {
    let faults = Faults::acquire();
    let refused = start_refused_node(&faults, |_| {});
    let result = (refused.node.manager).begin_build(NUMBER, BuildOptions::default());
    assert_error!(result, Error::Store(StoreError::StoreFull));
}

/// A host with its own reservation admits builds itself, so it can begin one on a full store.
#[test]
fn admitted_build_behind_refused_pages_aborts_at_the_timeout() {
    for mode in [
        PublishMode::Fenced,
        PublishMode::Streamed,
        PublishMode::Overlapped,
    ] {
        let faults = Faults::acquire();
        let refused = start_refused_node(&faults, |config| {
            config.host_reservation = Some(ByteSize::mib(1));
            config.publish.mode = mode;
            config.upload.store_full_timeout = Duration::from_millis(200);
        });
        // The pages exceed the credit with which a build starts.
        let build = refused.node.stage_build(NUMBER, 1024);
        let deadline = std::time::Instant::now() + TIMEOUT;
        (refused.node.manager).set_interrupt_callback(move || std::time::Instant::now() > deadline);
        // The reservation arrives while `finish` waits for the build's begin record.
        let finish = thread::spawn(move || build.finish(|_| Ok(())));
        wait_for_heartbeats(&refused.reservation_delay);
        drop(refused.reservation_delay);
        let error = finish.join().unwrap().unwrap_err();
        assert!(
            format!("{error:?}").contains("StoreFull"),
            "{mode:?}: {error:?}"
        );
    }
}

#[test]
fn abort_of_a_build_that_the_store_lacks_admits_no_refused_page() {
    let faults = Faults::acquire();
    let RefusedNode {
        node,
        table,
        reservation_delay,
    } = start_refused_node(&faults, |config| {
        config.host_reservation = Some(ByteSize::mib(1))
    });
    drop(node.stage_build(NUMBER, 30));
    wait_for_heartbeats(&reservation_delay);
    assert_eq!(node.read_published(table.number, MAIN), Some(vec![1; 30]));

    node.manager.drop_relation(table).unwrap();
    drop(reservation_delay);
    node.manager.flush_log().unwrap();
    assert_eq!(node.read_published(table.number, MAIN), None);
}
