//! Unscripted races between attachments.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use crate::support::*;

/// Runs `repeat` with its thread index and iteration, from 1, on each of `thread_count` threads
/// until `run` returns. Returns the last iteration of each.
pub fn run_concurrently(
    node: &TestNode,
    thread_count: u32,
    repeat: impl Fn(&StorageManager, u32, u32) + Sync,
    run: impl FnOnce(),
) -> Vec<u32> {
    let (is_done, repeat) = (&AtomicBool::new(false), &repeat);
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..thread_count).map(|index| {
            let manager = node.attach();
            let run_iteration = move |iteration: &u32| {
                repeat(&manager, index, *iteration);
                is_done.load(SeqCst)
            };
            scope.spawn(|| (1..).find(run_iteration).unwrap())
        }));
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(run));
        is_done.store(true, SeqCst);
        outcome.unwrap();
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap())
            .collect()
    })
}

#[test]
fn store_has_the_last_write_of_writers_that_never_pause() {
    for mode in BOTH_MODES {
        let node = TestNode::start(|config| {
            (config.publish.mode, config.staging.segment_size) = (mode, convert_to_size(64))
        });
        // The late writes fit under the fence, or exceed that limit in every pass.
        for pages_per_writer in [2, 200] {
            let build = node.stage_build(NUMBER, 8 * pages_per_writer);
            let relation = build.relation();
            let write = |manager: &StorageManager, index, version| {
                write_pages(
                    manager,
                    relation,
                    index * pages_per_writer..(index + 1) * pages_per_writer,
                    version,
                )
                .unwrap();
            };
            let last_versions = run_concurrently(&node, 8, write, || {
                build.finish(|_| Ok(())).unwrap();
            });
            node.manager.flush_log().unwrap();
            let expected = last_versions
                .into_iter()
                .flat_map(|version| vec![version; pages_per_writer as usize]);
            assert_eq!(node.read_published(NUMBER, MAIN), Some(expected.collect()));
        }
    }
}

#[test]
fn read_that_overlaps_writes_is_neither_torn_nor_reported_corrupt() {
    let node = TestNode::start(|_| {});
    let build = node.stage_build(NUMBER, 2);
    let relation = build.relation();
    let write = |manager: &StorageManager, _, iteration: u32| {
        write_pages(manager, relation, 0..2, 1 + iteration % 2).unwrap();
        if iteration.is_multiple_of(8) {
            thread::yield_now();
        }
    };
    run_concurrently(&node, 2, write, || {
        for _ in 0..2000 {
            let versions = read_versions(&node.manager, relation, 0..2).unwrap();
            assert!(
                versions.iter().all(|version| (1..=2).contains(version)),
                "{versions:?}"
            );
        }
    });
}

#[test]
fn concurrent_workers_allocate_distinct_blocks() {
    let node = TestNode::start(|config| config.limits.max_open_segments = 4);
    let build = node.stage_build(NUMBER, 0);
    let threads = Vec::from_iter((1..=4).map(|version| {
        let manager = node.attach();
        let worker = manager.join_build(build.id()).unwrap();
        thread::spawn(move || {
            for _ in 0..150 {
                let block = manager
                    .allocate_blocks(worker.relation(), MAIN, 1)
                    .unwrap()
                    .0;
                write_pages(&manager, worker.relation(), block..block + 1, version).unwrap();
            }
            worker.leave().unwrap();
        })
    }));
    build.finish(|_| Ok(())).unwrap();
    threads
        .into_iter()
        .for_each(|thread| thread.join().unwrap());
    let mut versions = node.read_published(NUMBER, MAIN).unwrap();
    versions.sort_unstable();
    assert_eq!(versions, [[1; 150], [2; 150], [3; 150], [4; 150]].concat());
}

#[test]
fn number_always_resolves_while_its_relation_is_replaced() {
    let node = TestNode::start_cached(64, |config| config.limits.max_relations = 64);
    node.stage_build(NUMBER, 3).finish(|_| Ok(())).unwrap();
    let read = |manager: &StorageManager, index, _| {
        let relation = manager
            .lookup_relation(NUMBER)
            .unwrap()
            .expect("the number has a live relation")
            .relation;
        if index == 0 {
            let result = read_versions(manager, relation, 0..3);
            assert!(
                result == Ok(vec![1; 3]) || result == Err(Error::RelationNotFound(relation)),
                "{result:?}"
            );
        }
    };
    run_concurrently(&node, 2, read, || {
        for _ in 0..100 {
            node.stage_build(NUMBER, 3).finish(|_| Ok(())).unwrap();
        }
    });
}
