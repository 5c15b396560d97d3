//! The local page cache (L1-L6).

use std::os::unix::fs::MetadataExt;

use std::time::Duration;

use bytesize::ByteSize;

use crate::support::*;

fn commit_build(node: &TestNode, page_count: u32) -> RelationId {
    let build = node.stage_build(NUMBER, page_count);
    build.finish(|_| Ok(())).unwrap().relation
}

fn wait_for_cache_size(node: &TestNode, page_count: u64) {
    let expected = convert_to_size(page_count).0;
    wait_until(|| {
        let paths = node.list_cache_files().into_iter();
        let file_bytes = paths
            .flat_map(|path| path.metadata())
            .map(|file| file.len());
        let sizes = (
            file_bytes.sum(),
            node.manager.get_statistics().page_cache_bytes,
        );
        (sizes == (expected, expected)).then_some(()).ok_or(sizes)
    });
}

#[test]
fn commit_adopts_the_staged_files_and_frees_those_of_the_old_generation() {
    for mode in BOTH_MODES {
        let node = TestNode::start_cached(1024, |config| {
            config.publish.mode = mode;
            let directories = ["a", "b"].map(|name| config.data_directory.join(name));
            config.staging.directories = directories.into();
        });
        commit_build(&node, 100);
        let build = node.stage_build(NUMBER, 70);
        let relation = build.relation();
        node.manager.zero_extend(relation, MAIN, 71).unwrap();
        let list_inodes = |paths: Vec<std::path::PathBuf>| {
            let files = paths.into_iter().filter(|path| path.is_file());
            let inodes = files.map(|path| path.metadata().unwrap().ino());
            std::collections::BTreeSet::from_iter(inodes)
        };
        let staged_inodes = list_inodes(node.list_staged_files());
        (build.finish(|_| Ok(write_pages(&node.manager, relation, 0..70, 2)?))).unwrap();

        let expected = [vec![2; 70], vec![0]].concat();
        assert_eq!(read_versions(&node.attach(), relation, 0..71), Ok(expected));
        let statistics = node.manager.get_statistics();
        assert_eq!(
            (statistics.page_cache_hits, statistics.remote_page_reads),
            (71, 0)
        );
        assert_eq!(statistics.page_cache_adopted_pages, 171);
        node.assert_cleaned_up(relation);
        wait_for_cache_size(&node, 71);
        assert_eq!(list_inodes(node.list_cache_files()), staged_inodes);
    }
}

#[test]
fn build_larger_than_the_cache_is_adopted_in_part_and_an_aborted_one_never() {
    let node = TestNode::start_cached(16, |_| {});
    let build = node.stage_build(NUMBER, 8);
    let aborted = build.relation();
    build.abort().unwrap();
    node.assert_cleaned_up(aborted);
    assert_eq!(node.list_cache_files().len(), 0);

    let relation = commit_build(&node, 50);
    node.assert_cleaned_up(relation);
    // Three whole segments fit in the 14 pages that eviction leaves.
    wait_for_cache_size(&node, 12);
    assert_eq!(
        read_versions(&node.manager, relation, 0..50),
        Ok(vec![1; 50])
    );
    assert_eq!(node.manager.get_statistics().remote_page_reads, 38);
    let counts = [&node.manager, &node.attach()].map(StorageManager::get_remote_read_count);
    assert_eq!(counts, [38, 0]);
}

#[test]
fn logged_write_is_read_back_without_the_store_but_a_remote_read_is_not() {
    for host_checks_read_lease in [true, false] {
        check_reads_without_the_store(host_checks_read_lease);
    }
}

/// Unless `host_checks_read_lease`, a cached read waits if the store's stop outlasts the read lease.
fn check_reads_without_the_store(host_checks_read_lease: bool) {
    let mut node = TestNode::start_cached(64, |config| {
        config.store.timeout = Duration::from_secs(2);
        config.host_checks_read_lease = host_checks_read_lease;
    });
    let relation = commit_build(&node, 4);
    assert_eq!(node.read_published(NUMBER, MAIN), Some(vec![1; 4]));
    node.manager.wait_for_read_lease().unwrap();
    (0..3).for_each(|index| node.cluster.stop_node(index));
    write_pages(&node.manager, relation, 1..3, 2).unwrap();

    // A read that waits for the store ends at its first poll.
    node.manager.set_interrupt_callback(|| true);
    let lease = ReadLease::attach(&node.region, &node.config).unwrap();
    match read_versions(&node.manager, relation, 0..4) {
        Err(Error::Interrupted) if !host_checks_read_lease && !lease.is_valid() => return,
        result => assert_eq!(result, Ok(vec![1, 2, 2, 1])),
    }
    node.manager.set_interrupt_callback(|| false);

    let (database, pages) = (node.config.database, &mut [&mut [0; PAGE_SIZE]]);
    crate::assert_error!(
        (node.manager).read_remote(
            database,
            relation,
            MAIN,
            BlockNumber(0),
            ReadPoint::Latest,
            pages
        ),
        Error::StoreUnavailable { .. }
    );
    assert_eq!(node.manager.get_statistics().page_cache_hits, 4);
}

#[test]
fn truncation_and_number_reuse_leave_no_old_page() {
    let node = TestNode::start_cached(64, |_| {});
    let relation = commit_build(&node, 10);
    node.manager.truncate(relation, MAIN, 7).unwrap();
    node.manager.zero_extend(relation, MAIN, 9).unwrap();
    for _ in 0..2 {
        assert_eq!(
            read_versions(&node.manager, relation, 6..9),
            Ok(vec![1, 0, 0])
        );
    }
    assert_eq!(node.manager.get_statistics().remote_page_reads, 2);

    node.manager.drop_relation(relation).unwrap();
    let successor = node
        .manager
        .create(NUMBER, RelationKind::Permanent)
        .unwrap();
    node.manager.zero_extend(successor, MAIN, 2).unwrap();
    assert_eq!(
        read_versions(&node.manager, successor, 0..2),
        Ok(vec![0, 0])
    );
    crate::assert_error!(
        read_versions(&node.manager, relation, 0..1),
        Error::RelationNotFound(_)
    );
}

#[test]
fn restart_forgets_the_cached_pages_that_were_never_durable() {
    let mut node = TestNode::start_cached(64, |_| {});
    let relation = commit_build(&node, 4);
    (0..3).for_each(|index| node.cluster.stop_node(index));
    write_pages(&node.manager, relation, 0..4, 2).unwrap();
    // A killed service would have left its files.
    let path = node.list_cache_files().remove(0);
    let contents = std::fs::read(&path).unwrap();
    node.service = None;
    assert!(!path.exists());
    std::fs::write(&path, &contents).unwrap();
    let aborted_generation = relation.generation.0 + 1;
    let aborted_path = path.with_file_name(format!("1-{NUMBER}-{aborted_generation}-0-0.cache"));
    std::fs::write(&aborted_path, contents).unwrap();

    (0..3).for_each(|index| node.cluster.start_node(index));
    node.restart();
    assert!(!aborted_path.exists());
    assert_eq!(read_versions(&node.manager, relation, 0..4), Ok(vec![1; 4]));
    wait_until(|| (!path.exists()).then_some(()).ok_or("the old file exists"));
}

#[test]
fn relations_below_the_minimum_number_bypass_the_cache() {
    let node = TestNode::start_cached(64, |config| {
        config.page_cache.min_relation_number = NUMBER.0 + 1;
    });
    let relation = commit_build(&node, 4);
    write_pages(&node.manager, relation, 0..1, 2).unwrap();
    assert_eq!(read_versions(&node.manager, relation, 0..2), Ok(vec![2, 1]));
    node.assert_cleaned_up(relation);
    assert_eq!(node.list_cache_files().len(), 0);
    assert_eq!(node.manager.get_statistics().page_cache_misses, 0);
}

#[test]
fn limit_leaves_half_of_the_free_space_and_what_builds_have_declared() {
    let usage = rustix::fs::statvfs(std::env::temp_dir()).unwrap();
    let free_bytes = usage.f_bavail * usage.f_frsize;
    let node = TestNode::start(|config| {
        config.page_cache.max_size = ByteSize(free_bytes);
        config.staging.quota = ByteSize(free_bytes);
    });
    // The margins tolerate other programs that use the same disk.
    let get_limit_percent =
        || node.manager.get_statistics().page_cache_limit_bytes / (free_bytes / 100);
    assert!((35..65).contains(&get_limit_percent()));
    let options = BuildOptions {
        declared_bytes: free_bytes / 4 * 3,
        ..BuildOptions::default()
    };
    let _build = node.manager.begin_build(NUMBER, options).unwrap();
    assert!(get_limit_percent() < 25);
}

#[test]
fn writeback_continues_after_the_adoption() {
    let node = TestNode::start_cached(8192, |config| {
        config.staging.segment_size = ByteSize::gib(1);
        config.staging.writeback_interval = Some(Duration::from_millis(20));
    });
    let relation = commit_build(&node, 2048);
    node.assert_cleaned_up(relation);
    let file = std::fs::File::open(node.list_cache_files().remove(0)).unwrap();
    let initial_bytes = node.manager.get_statistics().writeback_bytes;
    // The kernel may clean the page first, and tmpfs has no dirty pages.
    let is_dirty =
        || pagestage_shmem::get_cache_state(&file, 0, 0).map(|state| state.dirty_bytes > 0);
    wait_until(|| {
        write_pages(
            &node.manager,
            relation,
            0..64,
            rand::random_range(2..u32::MAX),
        )
        .unwrap();
        let has_swept = node.manager.get_statistics().writeback_bytes > initial_bytes;
        (has_swept || is_dirty().is_ok_and(|is_dirty| !is_dirty))
            .then_some(())
            .ok_or("no sweep")
    });
}
