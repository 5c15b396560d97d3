//! Deletion of staged files while the node serves queries.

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
