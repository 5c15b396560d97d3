//! Builds that call `start_upload` before `finish`.

use crate::assert_error;
use crate::concurrency::run_concurrently;
use crate::support::*;

/// Returns a build of 70 pages, of which four extents of 16 pages are in the store.
fn stage_uploaded_build(node: &TestNode) -> Build {
    let build = node.stage_build(NUMBER, 70);
    build.start_upload().unwrap();
    wait_until(
        || match node.manager.list_builds().unwrap()[0].published_bytes {
            byte_count if byte_count == convert_to_size(64).0 => Ok(()),
            byte_count => Err(byte_count),
        },
    );
    build
}

#[test]
fn finish_sends_only_appended_and_rewritten_pages() {
    let node = TestNode::start(|_| {});
    let build = stage_uploaded_build(&node);
    assert_eq!(node.read_published(NUMBER, MAIN), None);
    let (relation, manager) = (build.relation(), node.attach());
    assert_error!(
        node.manager.truncate(relation, MAIN, 1),
        Error::BuildSealed(_)
    );

    let worker = manager.join_build(build.id()).unwrap();
    manager.zero_extend(relation, MAIN, 75).unwrap();
    manager.zero_extend(relation, Fork(1), 2).unwrap();
    let mut expected = vec![1; 75];
    for (blocks, version) in [(0..1, 2), (16..24, 3), (40..41, 0), (70..75, 4)] {
        expected[blocks.start as usize..blocks.end as usize].fill(version);
        write_pages(&manager, relation, blocks, version).unwrap();
    }
    worker.leave().unwrap();
    let report = build.finish(|_| Ok(())).unwrap();
    assert_eq!(report.uploaded_bytes, convert_to_size(75 + 2 + 16).0);
    assert_eq!(report.logged_bytes, convert_to_size(2).0);
    assert_eq!(node.read_published(NUMBER, MAIN), Some(expected));
    assert_eq!(node.read_published(NUMBER, Fork(1)), Some(vec![0; 2]));
    node.assert_cleaned_up(relation);
}

#[test]
fn abort_after_an_early_upload_leaves_nothing() {
    let node = TestNode::start(|_| {});
    let build = stage_uploaded_build(&node);
    let (build_id, relation) = (build.id(), build.relation());
    build.abort().unwrap();
    assert!(matches!(
        node.get_outcome(build_id),
        BuildOutcome::Aborted { .. }
    ));
    assert_eq!(node.read_published(NUMBER, MAIN), None);
    node.assert_cleaned_up(relation);
}

#[test]
fn store_has_the_last_write_of_writers_that_race_the_upload() {
    for mode in BOTH_MODES {
        let node = TestNode::start(|config| {
            (config.publish.mode, config.staging.segment_size) = (mode, convert_to_size(64))
        });
        let build = node.stage_build(NUMBER, 80);
        let relation = build.relation();
        build.start_upload().unwrap();
        let write = |manager: &StorageManager, index, version| {
            write_pages(manager, relation, index * 20..(index + 1) * 20, version).unwrap();
        };
        let last_versions = run_concurrently(&node, 4, write, || {
            for block in 80..2000 {
                let page = create_page(block, 1);
                node.manager
                    .extend(relation, MAIN, BlockNumber(block), &[&page])
                    .unwrap();
            }
            build.finish(|_| Ok(())).unwrap();
        });
        node.manager.flush_log().unwrap();
        let mut expected =
            Vec::from_iter(last_versions.into_iter().flat_map(|version| [version; 20]));
        expected.resize(2000, 1);
        assert_eq!(node.read_published(NUMBER, MAIN), Some(expected));
    }
}
