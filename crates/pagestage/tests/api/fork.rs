//! What the child of a `fork` inherits from an attached process.

use pagestage_shmem::testing::{ProcessTest, run_in_fork};

use crate::support::*;

/// Runs `run_parent` in a single-threaded process that is attached to the returned node.
fn run_attached_process(run_parent: fn(&dyn Fn() -> StorageManager)) -> TestNode {
    let processes = ProcessTest::start(1 << 30, |region, argument| {
        let config = serde_json::from_str(argument).unwrap();
        run_parent(&|| StorageManager::attach(region, &config).unwrap());
    });
    let mut node = TestNode::start(|_| {});
    node.restart_in_region(&processes.region);
    let parent = processes.spawn_child(&serde_json::to_string(&node.config).unwrap());
    assert!(parent.wait_for_exit().success());
    node
}

#[test]
fn forked_child_drops_the_inherited_build_and_joins_it_as_a_worker() {
    let node = run_attached_process(|attach| {
        let builder = attach();
        let build = builder
            .begin_build(NUMBER, BuildOptions::default())
            .unwrap();
        let (build_id, relation) = (build.id(), build.relation());
        builder.zero_extend(relation, MAIN, 3).unwrap();
        write_pages(&builder, relation, 0..3, 1).unwrap();
        let membership = attach().join_build(build_id).unwrap();

        let (builder, build, membership) = run_in_fork((builder, build, membership), |inherited| {
            drop(inherited);
            let worker = attach();
            crate::assert_error!(
                read_versions(&worker, relation, 0..1),
                Error::RelationBuilding(_)
            );
            let membership = worker.join_build(build_id).unwrap();
            write_pages(&worker, relation, 1..2, 2).unwrap();
            membership.leave().unwrap();
        });
        membership.leave().unwrap();
        write_pages(&builder, relation, 2..3, 3).unwrap();
        build.finish(|_| Ok(())).unwrap();
    });
    assert_eq!(node.read_published(NUMBER, MAIN), Some(vec![1, 2, 3]));
    assert_eq!(node.manager.get_statistics().aborted_builds, 0);
}

#[test]
fn forked_child_reads_the_store_without_disturbing_the_inherited_connections() {
    let node = run_attached_process(|attach| {
        let parent = attach();
        let relation = parent.create(NUMBER, RelationKind::Permanent).unwrap();
        parent.zero_extend(relation, MAIN, 2).unwrap();
        write_pages(&parent, relation, 0..2, 1).unwrap();
        assert_eq!(read_versions(&parent, relation, 0..2), Ok(vec![1, 1]));
        // The response waits in a socket that the child inherits.
        parent.prefetch(relation, MAIN, BlockNumber(0), 1).unwrap();

        let parent = run_in_fork(parent, |inherited| {
            let child = attach();
            write_pages(&child, relation, 1..2, 2).unwrap();
            assert_eq!(read_versions(&child, relation, 0..2), Ok(vec![1, 2]));
            drop(inherited);
        });
        assert_eq!(read_versions(&parent, relation, 0..1), Ok(vec![1]));
        assert_eq!(read_versions(&parent, relation, 1..2), Ok(vec![2]));
    });
    assert_eq!(node.read_published(NUMBER, MAIN), Some(vec![1, 2]));
}
