//! Builds in overlapped mode (F7).

use std::time::Duration;

use pagestage_client::StoreClient;
use pagestage_proto::{SpaceState, WriterId};

use crate::concurrency::run_concurrently;
use crate::support::*;

fn start_node() -> TestNode {
    TestNode::start(|config| {
        config.publish.mode = PublishMode::Overlapped;
        config.publish.min_quiet_time = Duration::ZERO;
        config.staging.segment_size = convert_to_size(64);
    })
}

fn wait_for_early_pages(node: &TestNode, page_count: u64) {
    wait_until(|| match node.manager.get_statistics().early_build_bytes {
        byte_count if byte_count >= convert_to_size(page_count).0 => Ok(()),
        byte_count => Err(byte_count),
    });
}

/// Returns a build of 70 pages, of which four extents of 16 pages are in the store.
fn stage_uploaded_build(node: &TestNode) -> Build {
    let build = node.stage_build(NUMBER, 0);
    let relation = build.relation();
    for first_block in (0..64).step_by(16) {
        // The extent is whole only after its last page, so its upload has at most that one to miss.
        // A second write of the others could follow the upload, and stop further early uploads.
        let last_block = first_block + 15;
        node.manager
            .zero_extend(relation, MAIN, last_block)
            .unwrap();
        write_pages(&node.manager, relation, first_block..last_block, 1).unwrap();
        node.manager
            .zero_extend(relation, MAIN, last_block + 1)
            .unwrap();
        wait_for_early_pages(node, u64::from(first_block) + 16);
    }
    node.manager.zero_extend(relation, MAIN, 70).unwrap();
    build
}

/// The versions that [`stage_uploaded_build`] writes.
fn list_staged_versions() -> Vec<u32> {
    Vec::from_iter((0..70).map(|block| u32::from(block < 64 && block % 16 < 15)))
}

#[test]
fn a_build_above_the_database_quota_uploads_nothing_early() {
    let node = start_node();
    let mut client = StoreClient::new(&node.config.store).unwrap();
    let quota_bytes = convert_to_size(200).0;
    for (quota_bytes, expected) in [
        (0, SpaceState::OverQuota),
        (quota_bytes, SpaceState::Available),
    ] {
        (client.set_quota(node.config.database, Some(quota_bytes))).unwrap();
        wait_until(|| match node.manager.get_space_state() {
            state if state == expected => Ok(()),
            state => Err(state),
        });
    }
    let large_build = node.stage_build(RelationNumber(1), 1024);
    let small_build = stage_uploaded_build(&node);
    let error = large_build.finish(|_| Ok(())).unwrap_err();
    assert_eq!(error, Error::DatabaseQuotaExceeded);
    small_build.finish(|_| Ok(())).unwrap();
    let early_bytes = node.manager.get_statistics().early_build_bytes;
    assert!(early_bytes <= quota_bytes, "{early_bytes} early bytes");
}

#[test]
fn finish_sends_only_appended_and_rewritten_pages() {
    let node = start_node();
    let build = stage_uploaded_build(&node);
    assert_eq!(node.read_published(NUMBER, MAIN), None);

    let (relation, manager) = (build.relation(), node.attach());
    let worker = manager.join_build(build.id()).unwrap();
    manager.zero_extend(relation, MAIN, 75).unwrap();
    manager.zero_extend(relation, Fork(1), 2).unwrap();
    let mut expected = list_staged_versions();
    expected.resize(75, 0);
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
fn truncation_discards_uploaded_extents() {
    for (truncated_size, final_size) in [(0, 0), (0, 70), (20, 20), (20, 70), (32, 33)] {
        let node = start_node();
        let build = stage_uploaded_build(&node);
        let (manager, relation) = (&node.manager, build.relation());
        manager.truncate(relation, MAIN, truncated_size).unwrap();
        manager.zero_extend(relation, MAIN, final_size).unwrap();
        build.finish(|_| Ok(())).unwrap();
        let mut expected = list_staged_versions();
        expected.truncate(truncated_size as usize);
        expected.resize(final_size as usize, 0);
        assert_eq!(node.read_published(NUMBER, MAIN), Some(expected));
    }
}

#[test]
fn replaced_and_truncated_extents_leave_room_for_the_rest_of_the_build() {
    const PAGE_COUNT: u32 = 512;
    for kept_count in [PAGE_COUNT, 0] {
        // The store has room for one and a half times the build.
        let cluster = TestCluster::start_with_config(3, |config| {
            config.bulk.quota = Some(convert_to_size(u64::from(PAGE_COUNT) * 3 / 2));
        });
        let node = TestNode::start_with_cluster(cluster, |config| {
            config.publish.mode = PublishMode::Overlapped;
            config.upload.codec = pagestage_proto::extent_format::Codec::None;
            config.upload.store_full_timeout = Duration::from_secs(10);
        });
        let build = node.stage_build(NUMBER, PAGE_COUNT);
        let relation = build.relation();
        wait_for_early_pages(&node, PAGE_COUNT.into());
        node.manager.truncate(relation, MAIN, kept_count).unwrap();
        node.manager
            .zero_extend(relation, MAIN, PAGE_COUNT)
            .unwrap();
        write_pages(&node.manager, relation, 0..PAGE_COUNT, 2).unwrap();
        build.finish(|_| Ok(())).unwrap();
        assert_eq!(
            node.read_published(NUMBER, MAIN),
            Some(vec![2; PAGE_COUNT as usize])
        );
    }
}

#[test]
fn abort_after_an_early_upload_leaves_nothing() {
    let node = start_node();
    let build = stage_uploaded_build(&node);
    let (build_id, relation) = (build.id(), build.relation());
    build.abort().unwrap();
    let expected = BuildOutcome::Aborted(AbortReason::Requested);
    assert_eq!(node.get_outcome(build_id), expected);
    assert_eq!(node.read_published(NUMBER, MAIN), None);
    node.assert_cleaned_up(relation);
}

#[test]
fn store_has_the_last_write_of_writers_and_truncations_that_race_the_upload() {
    let node = start_node();
    let build = node.stage_build(NUMBER, 80);
    let relation = build.relation();
    let write = |manager: &StorageManager, index, version| {
        write_pages(manager, relation, index * 20..(index + 1) * 20, version).unwrap();
    };
    let last_versions = run_concurrently(&node, 4, write, || {
        for first_block in (80..2000).step_by(40) {
            let manager = &node.manager;
            manager
                .zero_extend(relation, MAIN, first_block + 400)
                .unwrap();
            write_pages(
                manager,
                relation,
                first_block..first_block + 400,
                first_block,
            )
            .unwrap();
            manager.truncate(relation, MAIN, first_block + 30).unwrap();
            manager
                .zero_extend(relation, MAIN, first_block + 40)
                .unwrap();
        }
        wait_for_early_pages(&node, 16);
        build.finish(|_| Ok(())).unwrap();
    });
    node.manager.flush_log().unwrap();
    let mut expected = Vec::from_iter(last_versions.into_iter().flat_map(|version| [version; 20]));
    expected.extend((80..2000).map(|block| if block % 40 < 30 { block / 40 * 40 } else { 0 }));
    assert_eq!(node.read_published(NUMBER, MAIN), Some(expected));
}

#[test]
fn builder_of_a_replaced_writer_is_not_told_that_the_store_refused_its_upload() {
    let node = start_node();
    let build = stage_uploaded_build(&node);
    let relation = build.relation();
    let mut client = StoreClient::new(&node.config.store).unwrap();
    (client.attach_writer(node.config.database, WriterId(1), true)).unwrap();
    // The next early upload and the next heartbeat race to find that the epoch has ended.
    let appended = (node.manager.zero_extend(relation, MAIN, 96))
        .and_then(|()| write_pages(&node.manager, relation, 64..96, 1));
    let error = appended.err().unwrap_or_else(|| {
        wait_until(|| {
            node.manager
                .zero_extend(relation, MAIN, 96)
                .err()
                .ok_or("the build is running")
        })
    });
    assert!(
        matches!(
            error,
            Error::NodeStopped { .. }
                | Error::BuildAborted {
                    reason: AbortReason::EpochEnded,
                    ..
                }
        ),
        "{error}"
    );
}
