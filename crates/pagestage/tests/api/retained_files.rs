//! The segment files of a committed build serve reads for as long as they are retained (S9).

use pagestage::RetainedFiles;

use crate::support::*;

const PAGE_COUNT: u32 = 50;

fn commit_build(node: &TestNode) -> (RelationId, RetainedFiles) {
    let build = node.stage_build(NUMBER, PAGE_COUNT);
    let (report, files) = build.finish_and_retain(|_| Ok(())).unwrap();
    (report.relation, files)
}

/// Reads each block alone, and returns the versions and how many of them came from the store.
fn read_blocks(node: &TestNode, relation: RelationId, block_count: u32) -> (Vec<u32>, u64) {
    let (reader, initial) = (node.attach(), node.manager.get_statistics());
    let read_block = |block| read_versions(&reader, relation, block..block + 1).unwrap();
    let versions = (0..block_count).flat_map(read_block).collect();
    let read_count = node.manager.get_statistics().remote_page_reads - initial.remote_page_reads;
    (versions, read_count)
}

#[test]
fn only_changed_pages_are_read_from_the_store_until_the_release() {
    for mode in BOTH_MODES {
        let node = TestNode::start_cached(0, |config| config.publish.mode = mode);
        let (relation, files) = commit_build(&node);
        assert!(node.manager.list_builds().unwrap().is_empty());
        let mut expected = vec![1; PAGE_COUNT as usize];
        assert_eq!(
            read_blocks(&node, relation, PAGE_COUNT),
            (expected.clone(), 0)
        );

        write_pages(&node.attach(), relation, 10..13, 2).unwrap();
        expected[10..13].fill(2);
        assert_eq!(
            read_blocks(&node, relation, PAGE_COUNT),
            (expected.clone(), 3)
        );
        assert_eq!(
            read_versions(&node.manager, relation, 0..PAGE_COUNT).unwrap(),
            expected
        );

        // The files have space for these blocks.
        node.manager
            .zero_extend(relation, MAIN, PAGE_COUNT + 2)
            .unwrap();
        write_pages(&node.manager, relation, PAGE_COUNT..PAGE_COUNT + 1, 3).unwrap();
        expected.extend([3, 0]);
        assert_eq!(read_blocks(&node, relation, PAGE_COUNT + 2).0, expected);

        drop(files);
        node.assert_cleaned_up(relation);
        let read_count = expected.len() as u64;
        assert_eq!(
            read_blocks(&node, relation, PAGE_COUNT + 2),
            (expected, read_count)
        );
    }
}

#[test]
fn files_that_the_cache_does_not_adopt_serve_the_other_pages() {
    let node = TestNode::start_cached(16, |_| {});
    let (relation, _files) = commit_build(&node);
    assert!(node.manager.get_statistics().page_cache_adopted_pages > 0);
    let reader = node.attach();
    // The adopted pages come first, because the fills of the others can evict them.
    let versions = read_versions(&reader, relation, 0..8).unwrap();
    assert_eq!(versions, [1; 8]);
    assert_eq!(
        read_versions(&reader, relation, 16..PAGE_COUNT).unwrap(),
        [1; 34]
    );
    assert_eq!(node.manager.get_statistics().remote_page_reads, 0);
}

#[test]
fn truncated_pages_do_not_return() {
    let node = TestNode::start_cached(0, |_| {});
    let (relation, _files) = commit_build(&node);
    node.manager.truncate(relation, MAIN, 5).unwrap();
    node.manager.zero_extend(relation, MAIN, 8).unwrap();
    assert_eq!(read_blocks(&node, relation, 8).0, [1, 1, 1, 1, 1, 0, 0, 0]);
}

#[test]
fn damaged_and_missing_files_are_bypassed() {
    let node = TestNode::start_cached(0, |_| {});
    let (relation, _files) = commit_build(&node);
    let paths = node.list_staged_files().into_iter();
    for (index, path) in paths.filter(|path| path.is_file()).enumerate() {
        let byte_count = path.metadata().unwrap().len() as usize;
        match index % 3 {
            0 => std::fs::write(path, vec![7; byte_count]).unwrap(),
            1 => std::fs::write(path, []).unwrap(),
            _ => std::fs::remove_file(path).unwrap(),
        }
    }
    let expected = (vec![1; PAGE_COUNT as usize], PAGE_COUNT.into());
    assert_eq!(read_blocks(&node, relation, PAGE_COUNT), expected);
}

#[test]
fn release_after_a_drop_leaves_the_next_build_retained() {
    let node = TestNode::start_cached(0, |_| {});
    let (dropped, old_files) = commit_build(&node);
    node.manager.drop_relation(dropped).unwrap();
    let (relation, files) = commit_build(&node);
    drop(old_files);
    assert_eq!(read_blocks(&node, relation, PAGE_COUNT).1, 0);
    drop(files);
    node.assert_cleaned_up(relation);
}
