//! Disk space and page cache use of staged relations.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::Duration;

use bytesize::ByteSize;
use pagestage_shmem::get_cache_state;

use crate::assert_error;
use crate::support::*;

const WRITEBACK_STEP_BYTES: u64 = 256 << 10;

fn measure_staged_bytes(node: &TestNode) -> u64 {
    let paths = node.list_staged_files();
    paths
        .iter()
        .map(|path| path.metadata().unwrap().size())
        .sum()
}

fn create_local_relation(node: &TestNode, number: u64, page_count: u32) -> Result<RelationId> {
    let relation = node
        .manager
        .create(RelationNumber(number), RelationKind::LocalOnly)?;
    node.manager.zero_extend(relation, MAIN, page_count)?;
    Ok(relation)
}

#[test]
fn truncation_frees_files_and_quota_and_cached_handles_stay_valid() {
    let node = TestNode::start(|config| config.staging.quota = convert_to_size(20));
    let (first, evictor) = (create_local_relation(&node, 1, 20).unwrap(), node.attach());
    write_pages(&evictor, first, 0..20, 1).unwrap();
    assert_error!(
        create_local_relation(&node, 2, 14),
        Error::QuotaExceeded { .. }
    );

    node.manager.truncate(first, MAIN, 6).unwrap();
    assert_eq!(measure_staged_bytes(&node), convert_to_size(6).0);
    let second = create_local_relation(&node, 3, 14).unwrap();
    assert_error!(
        node.manager.zero_extend(first, MAIN, 7),
        Error::QuotaExceeded { .. }
    );
    node.manager.drop_relation(second).unwrap();

    node.manager.zero_extend(first, MAIN, 10).unwrap();
    write_pages(&evictor, first, 9..10, 2).unwrap();
    assert_eq!(
        read_versions(&node.attach(), first, 5..10),
        Ok(vec![1, 0, 0, 0, 2])
    );
    node.manager.drop_relation(first).unwrap();
    node.assert_cleaned_up(first);
}

#[test]
fn truncation_recycles_page_table_nodes() {
    const PAGE_COUNT: u32 = 4096;
    let node = TestNode::start(|config| {
        config.staging.segment_size = convert_to_size(PAGE_COUNT.into());
        config.staging.quota = config.staging.segment_size;
        config.limits.max_relations = 8;
    });
    for number in 0..8 {
        let relation = create_local_relation(&node, number, PAGE_COUNT).unwrap();
        assert_eq!(read_versions(&node.manager, relation, 0..1), Ok(vec![0]));
        write_pages(&node.manager, relation, 0..1, 1).unwrap();
        node.manager.truncate(relation, MAIN, 0).unwrap();
    }
}

#[test]
fn truncated_build_keeps_its_reservation_and_publishes_the_remaining_pages() {
    let node = TestNode::start(|_| {});
    let options = BuildOptions {
        declared_bytes: convert_to_size(8).0,
        ..Default::default()
    };
    let build = node.manager.begin_build(NUMBER, options).unwrap();
    let relation = build.relation();
    node.manager.zero_extend(relation, MAIN, 300).unwrap();
    write_pages(&node.manager, relation, 0..300, 1).unwrap();
    node.manager.truncate(relation, MAIN, 2).unwrap();
    assert_eq!(
        node.manager.get_statistics().staging_reserved_bytes,
        options.declared_bytes
    );
    node.manager.zero_extend(relation, MAIN, 3).unwrap();
    build.finish(|_| Ok(())).unwrap();
    assert_eq!(node.read_published(NUMBER, MAIN), Some(vec![1, 1, 0]));
    node.assert_cleaned_up(relation);
}

/// Returns a file with one dirty page, or `None` if the kernel or the file system reports none.
fn create_dirty_file() -> Option<File> {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(&[1]).unwrap();
    let is_dirty = get_cache_state(&file, 0, 1).is_ok_and(|state| state.dirty_bytes > 0);
    is_dirty.then_some(file)
}

/// Stages 16 MiB in one segment, and starts write-back at `max_rate` after the last write.
fn stage_for_writeback(max_rate: ByteSize) -> (Build, TestNode, File) {
    let node = TestNode::start(|config| {
        config.staging.segment_size = ByteSize::gib(1);
        config.staging.writeback_interval = Some(Duration::from_millis(1));
        config.pacing.max_rate = Some(max_rate);
    });
    // A relation below 16 MiB is not swept, and a grant does not exceed the declared size.
    let options = BuildOptions {
        declared_bytes: convert_to_size(2047).0,
        ..Default::default()
    };
    let build = node.manager.begin_build(NUMBER, options).unwrap();
    node.manager
        .zero_extend(build.relation(), MAIN, 2047)
        .unwrap();
    write_pages(&node.manager, build.relation(), 0..2047, 1).unwrap();
    node.manager
        .zero_extend(build.relation(), MAIN, 2048)
        .unwrap();
    let segment = File::open(&node.list_staged_files()[0]).unwrap();
    (build, node, segment)
}

#[test]
fn writeback_cleans_every_page_and_evicts_none() {
    let has_cache_state = create_dirty_file().is_some();
    let (build, node, segment) = stage_for_writeback(ByteSize::gib(1));
    let written_bytes = convert_to_size(2047).0;
    if has_cache_state {
        let state = wait_until(|| {
            let state = get_cache_state(&segment, 0, written_bytes).unwrap();
            (state.dirty_bytes == 0).then_some(state).ok_or(state)
        });
        assert!(state.cached_bytes > 0);
    }
    assert_eq!(
        read_versions(&node.manager, build.relation(), 0..2047),
        Ok(vec![1; 2047])
    );
}

#[test]
fn writeback_waits_after_one_step_at_a_low_rate() {
    let start_time = std::time::Instant::now();
    let older_file = create_dirty_file();
    // The pause after one step is 32 seconds.
    let (_build, node, _) = stage_for_writeback(convert_to_size(1));
    let get_writeback_bytes = || node.manager.get_statistics().writeback_bytes;
    // If the kernel has cleaned the older file, it may have left nothing for the sweep either.
    let is_sweep_needed = || {
        older_file
            .as_ref()
            .is_some_and(|file| get_cache_state(file, 0, 1).unwrap().dirty_bytes > 0)
    };
    wait_until(|| {
        (get_writeback_bytes() > 0 || !is_sweep_needed())
            .then_some(())
            .ok_or("no write-back")
    });
    std::thread::sleep(Duration::from_millis(100));
    assert!(
        get_writeback_bytes()
            <= WRITEBACK_STEP_BYTES + convert_to_size(start_time.elapsed().as_secs()).0,
        "{}",
        get_writeback_bytes()
    );
}

#[test]
fn evicted_pages_are_published_without_the_page_cache_and_still_verified() {
    for mode in BOTH_MODES {
        let node = TestNode::start(|config| config.publish.mode = mode);
        let build = node.stage_build(NUMBER, 10);
        let (relation, is_evicted) = (build.relation(), node.evict_staged_files());
        write_pages(&node.manager, relation, 9..10, 2).unwrap();
        build.finish(|_| Ok(())).unwrap();
        assert_eq!(
            node.manager.get_statistics().direct_read_bytes > 0,
            is_evicted
        );
        assert_eq!(
            node.read_published(NUMBER, MAIN),
            Some([vec![1; 9], vec![2]].concat())
        );
        node.assert_cleaned_up(relation);

        let build = node.stage_build(NUMBER, 4);
        let segment = File::options()
            .write(true)
            .open(&node.list_staged_files()[0])
            .unwrap();
        segment.write_all_at(&create_page(0, 7), 0).unwrap();
        node.evict_staged_files();
        assert_error!(
            build.finish(|_| Ok(())),
            Error::BuildAborted {
                reason: AbortReason::StagingCorrupt,
                ..
            }
        );
    }
}

#[test]
fn local_only_relations_that_are_created_at_their_size_can_fill_the_quota() {
    let node = TestNode::start(|config| config.staging.quota = convert_to_size(15));
    for number in [1, 2, 3].map(RelationNumber) {
        let relation = (node.manager.create(number, RelationKind::LocalOnly)).unwrap();
        node.manager.zero_extend(relation, MAIN, 5).unwrap();
    }
}

fn begin_declared_build(node: &TestNode, number: u64, size: ByteSize) -> Result<Build> {
    let options = BuildOptions {
        declared_bytes: size.0,
        ..Default::default()
    };
    node.manager.begin_build(RelationNumber(number), options)
}

#[test]
fn build_with_several_forks_reaches_its_declared_size_within_the_quota() {
    let quota = convert_to_size(400);
    let node = TestNode::start(|config| {
        (config.staging.quota, config.staging.segment_size) = (quota, quota)
    });
    let build = begin_declared_build(&node, 7, quota).unwrap();
    let relation = build.relation();
    node.manager.zero_extend(relation, MAIN, 50).unwrap();
    write_pages(&node.manager, relation, 0..50, 1).unwrap();
    for block_count in [60, 100] {
        for fork in Fork::ALL.into_iter().rev() {
            node.manager
                .zero_extend(relation, fork, block_count)
                .unwrap();
            assert!(measure_staged_bytes(&node) <= quota.0);
            assert_eq!(
                node.manager.get_statistics().staging_reserved_bytes,
                quota.0
            );
        }
    }
    assert_error!(
        node.manager.zero_extend(relation, MAIN, 101),
        Error::QuotaExceeded { .. }
    );
    assert_eq!(build.finish(|_| Ok(())).unwrap().page_count, 400);
    assert_eq!(
        node.read_published(NUMBER, MAIN),
        Some([[1; 50], [0; 50]].concat())
    );
    node.assert_cleaned_up(relation);
}

#[test]
fn small_forks_leave_the_page_table_nodes_of_a_declared_size() {
    let node = TestNode::start(|config| {
        config.staging.quota = convert_to_size(2048 + 31 * 4);
        config.staging.segment_size = ByteSize::gib(1);
        (config.limits.max_relations, config.limits.max_builds) = (32, 1);
    });
    let build = begin_declared_build(&node, 100, convert_to_size(2048)).unwrap();
    for number in (0..31).map(RelationNumber) {
        let relation = node
            .manager
            .create(number, RelationKind::LocalOnly)
            .unwrap();
        for fork in Fork::ALL {
            let result = node.manager.zero_extend(relation, fork, 1);
            assert!(matches!(result, Ok(()) | Err(Error::QuotaExceeded { .. })));
        }
    }
    node.manager
        .zero_extend(build.relation(), MAIN, 2048)
        .unwrap();
}

#[test]
fn build_is_admitted_only_to_a_file_system_that_has_its_declared_size() {
    let mut directories = ["/dev/shm", env!("CARGO_TARGET_TMPDIR")].map(|parent| {
        let usage = rustix::fs::statvfs(parent).unwrap();
        (
            usage.f_bavail * usage.f_frsize,
            tempfile::tempdir_in(parent).unwrap(),
        )
    });
    directories.sort_by_key(|(free_bytes, _)| *free_bytes);
    let (least_free_bytes, small_directory) = (directories[0].0, directories[0].1.path());
    // The build has one segment, which does not fit on the smaller file system. Large sizes tolerate
    // other programs that use it.
    let declared_size = convert_to_size(least_free_bytes / 2 * 3 / PAGE_SIZE as u64);
    let node = TestNode::start(|config| {
        config.staging.directories = Vec::from_iter(
            directories
                .iter()
                .map(|(_, directory)| directory.path().into()),
        );
        (config.staging.quota, config.staging.segment_size) = (declared_size, declared_size);
    });
    for _ in &directories {
        match begin_declared_build(&node, 7, declared_size) {
            Ok(build) => {
                let relation = build.relation();
                node.manager.zero_extend(relation, MAIN, 1).unwrap();
                assert!(!node.list_staged_files()[0].starts_with(small_directory));
                build.abort().unwrap();
                node.assert_cleaned_up(relation);
            }
            Err(Error::StagingFull { .. }) => assert!(directories[1].0 < 2 * least_free_bytes),
            Err(error) => panic!("{error}"),
        }
    }
}
