//! Background work: scans of builders, and deletion of staged files while the node serves queries.

use std::sync::mpsc::{self, TryRecvError};
use std::thread;
use std::time::Duration;

use bytesize::ByteSize;

use crate::support::*;

const TABLE_NUMBER: RelationNumber = RelationNumber(NUMBER.0 + 1);

/// Aborts a build of four segments beside queries, checks that its deletion is postponed, and calls
/// `check_node` with a sender whose drop ends the queries.
fn abort_build_under_load(check_node: impl FnOnce(&TestNode, RelationId, mpsc::Sender<()>)) {
    let node = TestNode::start(|config| {
        config.pacing.min_rate = ByteSize(256);
        config.staging.quota = convert_to_size(20);
    });
    let table_build = node.stage_build(TABLE_NUMBER, 1);
    let table = table_build.relation();
    table_build.finish(|_| Ok(())).unwrap();
    node.assert_cleaned_up(table);

    let (build, reader) = (node.stage_build(NUMBER, 16), node.attach());
    let relation = build.relation();
    thread::scope(|scope| {
        let (load, receiver) = mpsc::channel();
        scope.spawn(move || {
            while receiver.try_recv() == Err(TryRecvError::Empty) {
                read_versions(&reader, table, 0..1).unwrap();
                thread::sleep(Duration::from_millis(20));
            }
        });
        wait_until(|| {
            let has_load = node.manager.is_building_beside_queries(relation);
            has_load.then_some(()).ok_or("the node has no load")
        });
        drop(build);
        wait_for_file_count(&node, 3);
        thread::sleep(Duration::from_millis(300));
        assert_eq!(node.list_staged_files().len(), 3);
        check_node(&node, relation, load);
    });
}

fn wait_for_file_count(node: &TestNode, expected_count: usize) {
    wait_until(|| match node.list_staged_files().len() {
        count if count == expected_count => Ok(()),
        count => Err(format!("{count} staged files instead of {expected_count}")),
    });
}

#[test]
fn only_the_reads_of_a_builder_take_credits() {
    const PAGE_COUNT: usize = 256;
    let node = TestNode::start_with_cluster(TestCluster::start(1), |_| {});
    let mut registry = prometheus_client::registry::Registry::default();
    node.cluster.get_node(0).register_metrics(&mut registry);
    let has_granted_credit = || {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        !text.contains("\nbulk_granted_bytes_total 0\n")
    };
    let table = (node.manager.create(TABLE_NUMBER, RelationKind::Permanent)).unwrap();
    (node.manager.zero_extend(table, MAIN, PAGE_COUNT as u32)).unwrap();
    node.manager.flush_log().unwrap();
    let scan_table = || {
        let mut pages = vec![[0; PAGE_SIZE]; PAGE_COUNT];
        let (database, mut pages) = (DatabaseId(0), Vec::from_iter(&mut pages));
        (node.manager.read_remote(
            database,
            table,
            MAIN,
            BlockNumber(0),
            ReadPoint::Latest,
            &mut pages,
        ))
        .unwrap();
    };
    (0..20).for_each(|_| scan_table());
    thread::sleep(Duration::from_millis(100));
    assert!(!has_granted_credit());

    let _build = node.stage_build(NUMBER, 1);
    // A read pays for its predecessor.
    (0..2).for_each(|_| scan_table());
    wait_until(|| has_granted_credit().then_some(()).ok_or("no credit"));
}

#[test]
fn background_deletion_speeds_up_for_a_cleanup_waiter() {
    abort_build_under_load(|node, relation, _load| node.assert_cleaned_up(relation));
}

#[test]
fn background_deletion_speeds_up_for_a_build_that_lacks_space() {
    abort_build_under_load(|node, _, _load| {
        node.stage_build(NUMBER, 12).finish(|_| Ok(())).unwrap();
        assert_eq!(node.read_published(NUMBER, MAIN), Some(vec![1; 12]));
    });
}

#[test]
fn background_deletion_speeds_up_when_the_load_ends() {
    abort_build_under_load(|node, _, load| {
        drop(load);
        wait_for_file_count(node, 0);
    });
}
