//! Uploads, with failed, full and throttling nodes.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use bytesize::ByteSize;
use pagestage_client::bulk::{
    CreditPacer, PageSource, PublishControl, Replication, SourceError, UploadConfig, UploadError,
};
use pagestage_proto::*;
use pagestage_transport::Role;

use super::cluster::*;

/// On this file system, every file is in the page cache.

#[test]
fn extents_are_spread_over_all_nodes_and_survive_restarts() {
    let mut cluster = TestCluster::start(5);
    let (mut uploader, control) = cluster.create_uploader();
    let ranges = [(Fork::MAIN, 0..403), (Fork(2), 0..3), (Fork(3), 0..0)];
    uploader.upload_pass(&ranges, &GeneratedPages(0)).unwrap();
    let extents = uploader.get_extents();
    assert_eq!(extents.len(), 52);
    assert!(extents.is_sorted_by_key(|extent| (extent.fork, extent.first_block)));
    assert_eq!(control.get_published_bytes(), 406 * PAGE_SIZE as u64);

    (0..5).for_each(|index| cluster.restart_node(index));
    assert!(cluster.has_copies(&extents, 3));
    let node_bytes =
        Vec::from_iter((0..5).map(|index| cluster.get_store(index).get_stored_bytes()));
    let extent_bytes: u32 = extents.iter().map(|extent| extent.stored_bytes).sum();
    assert_eq!(node_bytes.iter().sum::<u64>(), 3 * u64::from(extent_bytes));
    assert!(!node_bytes.contains(&0));
}

#[test]
fn two_of_three_copies_are_relayed_and_the_writer_sends_those_that_cannot_be() {
    // With the writer's role, a store node may not take an extent from another.
    let cases = [
        (Replication::Relay, Role::Local, 2),
        (Replication::Relay, Role::Writer(BUILD.database), 0),
        (Replication::FanOut, Role::Local, 0),
    ];
    for (replication, role, relayed_copy_count) in cases {
        let mut cluster = TestCluster::start(4);
        (cluster.replication, *cluster.role.lock()) = (replication, role);
        let extents = cluster.upload_pages(200).get_extents();
        assert!(cluster.has_copies(&extents, 3));
        let extent_bytes: u32 = extents.iter().map(|extent| extent.stored_bytes).sum();
        let get_relayed_bytes = |index| cluster.get_store(index).node.metrics.relayed_bytes.get();
        let relayed_bytes: u64 = (0..4).map(get_relayed_bytes).sum();
        assert_eq!(relayed_bytes, relayed_copy_count * u64::from(extent_bytes));
    }
}

#[test]
fn crossing_relays_advance_with_one_credit_per_node() {
    let cluster = TestCluster::start_with_config(3, |config| config.max_extents_in_flight = 1);
    assert!(cluster.has_copies(&cluster.upload_pages(800).get_extents(), 3));
}

#[test]
fn read_outside_an_extent_is_refused() {
    let cluster = TestCluster::start(1);
    let extent = cluster.upload_pages(16).get_extents().remove(1);
    let read_pages = |first_block, block_count| {
        (cluster.get_store(0)).read_extent_pages(extent.id, BlockNumber(first_block), block_count)
    };
    assert_eq!(
        read_pages(13, 1).unwrap()[0].decompress().unwrap().data[..],
        GeneratedPages(0).generate_page(13)
    );
    for (first_block, block_count) in [(7, 2), (15, 2), (8, u32::MAX), (u32::MAX, 1)] {
        let result = read_pages(first_block, block_count);
        assert!(matches!(result, Err(StoreError::InvalidRequest { .. })));
    }
}

#[test]
fn upload_waits_for_a_second_node() {
    let mut cluster = TestCluster::start(3);
    cluster.stop_node(1);
    cluster.stop_node(2);
    let (mut uploader, control) = cluster.create_uploader();
    thread::scope(|scope| {
        let upload =
            scope.spawn(|| uploader.upload_pass(&[(Fork::MAIN, 0..64)], &GeneratedPages(0)));
        wait_until(|| control.get_wait_reason() == Some(WaitReason::Store));
        assert_eq!(control.get_published_bytes(), 0);
        cluster.start_node(1).unwrap();
        upload.join().unwrap().unwrap();
    });
    assert!(cluster.has_copies(&uploader.get_extents(), 2));
}

#[test]
fn prepare_refuses_lost_extents_until_they_are_uploaded_again() {
    let mut cluster = TestCluster::start(5);
    let mut uploader = cluster.upload_pages(400);
    let first_extents = uploader.get_extents();
    let erased_nodes = &first_extents[0].holders[..2];
    for index in erased_nodes.iter().map(|node| node.0 as usize) {
        cluster.stop_node(index);
        std::fs::remove_dir_all(cluster.get_node_directory(index)).unwrap();
        cluster.start_node(index).unwrap();
    }
    let result = cluster.prepare_build(first_extents.clone());
    assert!(matches!(result, Err(StoreError::BuildIncomplete { .. })));

    let expected_ranges: Vec<_> = (first_extents.iter())
        .filter(|extent| {
            erased_nodes
                .iter()
                .all(|node| extent.holders.contains(node))
        })
        .map(|extent| {
            (
                Fork::MAIN,
                extent.first_block.0..extent.first_block.0 + EXTENT_PAGES,
            )
        })
        .collect();
    assert_eq!(uploader.find_lost_ranges(&[]), expected_ranges);
    uploader
        .upload_pass(&expected_ranges, &GeneratedPages(0))
        .unwrap();
    let manifest = cluster.prepare_build(uploader.get_extents()).unwrap();
    for extent in manifest.extents.chunks(1) {
        assert!(cluster.has_copies(extent, 2) || cluster.has_copies(extent, 3));
    }
}

#[test]
fn prepare_does_not_trust_the_manifest() {
    let mut cluster = TestCluster::start(3);
    let extent = cluster.upload_pages(8).get_extents().remove(0);
    let modifications: [fn(&mut ExtentDescriptor); 4] = [
        |extent| extent.holders = vec![StoreNodeId(0); 3],
        |extent| extent.digest.0 ^= 1,
        |extent| extent.first_block.0 += 8,
        |extent| extent.id.sequence += 1,
    ];
    for modify_extent in modifications {
        let mut modified = extent.clone();
        modify_extent(&mut modified);
        let result = cluster.prepare_build(vec![modified]);
        assert!(matches!(result, Err(StoreError::BuildIncomplete { .. })));
    }
    cluster.stop_node(1);
    cluster.stop_node(2);
    let expected_error = StoreError::HoldersUnreachable {
        build: BUILD,
        nodes: vec![StoreNodeId(1), StoreNodeId(2)],
    };
    assert_eq!(cluster.prepare_build(vec![extent]), Err(expected_error));
}

#[test]
fn full_store_fails_the_upload_and_serves_reads() {
    let cluster = TestCluster::start_with_config(3, |config| config.quota = Some(ByteSize(1)));
    let mut uploader = cluster.upload_pages(8);
    let result = uploader.upload_pass(&[(Fork::MAIN, 8..64)], &GeneratedPages(0));
    assert!(matches!(result, Err(UploadError::StoreFull(_))));
    assert!(cluster.has_copies(&uploader.get_extents()[..1], 3));

    let config = UploadConfig {
        store_full_timeout: Duration::ZERO,
        ..UploadConfig::default()
    };
    let mut pacer = CreditPacer::new(cluster.create_client(), &config, BUILD, Arc::default());
    // Logged pages do not count against the quota of extents.
    pacer.acquire(4 << 20).unwrap();
    cluster.log.lock().full_nodes = (0..3).map(StoreNodeId).collect();
    assert!(matches!(
        pacer.acquire(64 << 20),
        Err(UploadError::StoreFull(_))
    ));
}

#[test]
fn logged_pages_need_space_on_a_majority_of_the_replicas() {
    let cluster = TestCluster::start(6);
    let config = UploadConfig {
        store_full_timeout: Duration::ZERO,
        ..UploadConfig::default()
    };
    for (replica_count, max_full_count) in [(3, 1), (4, 1), (5, 2), (6, 2)] {
        for full_count in [max_full_count, max_full_count + 1] {
            let mut log = cluster.log.lock();
            let replicas = (0..replica_count).map(StoreNodeId).collect();
            log.map.placements.insert(BUILD.database, replicas);
            log.full_nodes = (0..full_count).map(StoreNodeId).collect();
            drop(log);
            let mut pacer =
                CreditPacer::new(cluster.create_client(), &config, BUILD, Arc::default());
            let result = pacer.acquire(4 << 20);
            assert_eq!(
                matches!(result, Err(UploadError::StoreFull(_))),
                full_count > max_full_count,
                "replica_count={replica_count}, full_count={full_count}: {result:?}"
            );
        }
    }
}

#[test]
fn cancel_ends_a_paused_capped_or_throttled_upload() {
    let cluster = TestCluster::start_throttled(3);
    let cases = [
        (BuildControl::SetPaused(true), WaitReason::Paused),
        (BuildControl::SetRateCap(Some(1)), WaitReason::RateCap),
        (BuildControl::SetPriority(9), WaitReason::Credits),
    ];
    for (operator_control, expected_reason) in cases {
        let (mut uploader, control) = cluster.create_uploader();
        control.apply_control(operator_control);
        let upload =
            thread::spawn(move || uploader.upload_pass(&[(Fork::MAIN, 0..64)], &GeneratedPages(0)));
        wait_until(|| control.get_wait_reason() == Some(expected_reason));
        control.cancel();
        assert!(matches!(
            upload.join().unwrap(),
            Err(UploadError::Cancelled)
        ));
    }
}

#[test]
fn upload_that_is_shown_as_paused_sends_nothing() {
    let cluster = TestCluster::start_throttled(3);
    let (mut uploader, control) = cluster.create_uploader();
    let upload =
        thread::spawn(move || uploader.upload_pass(&[(Fork::MAIN, 0..64)], &GeneratedPages(0)));
    wait_until(|| control.get_wait_reason() == Some(WaitReason::Credits));
    control.apply_control(BuildControl::SetPaused(true));
    wait_until(|| control.is_paused());

    let count_stored_bytes = || [0, 1, 2].map(|index| cluster.get_store(index).get_stored_bytes());
    let stored_bytes = count_stored_bytes();
    (0..3).for_each(|index| cluster.set_max_rate(index, None));
    thread::sleep(Duration::from_millis(300));
    assert_eq!(count_stored_bytes(), stored_bytes);

    control.apply_control(BuildControl::SetPaused(false));
    upload.join().unwrap().unwrap();
    assert_ne!(count_stored_bytes(), stored_bytes);
}

#[test]
fn log_credits_wait_for_a_throttling_replica_and_not_for_a_dead_one() {
    let mut cluster = TestCluster::start_throttled(2);
    let control = Arc::<PublishControl>::default();
    let mut pacer = CreditPacer::new(
        cluster.create_client(),
        &UploadConfig::default(),
        BUILD,
        control.clone(),
    );
    let publish = thread::spawn(move || pacer.acquire(64 << 20));
    wait_until(|| control.get_wait_reason() == Some(WaitReason::Credits));
    assert_eq!(control.get_published_bytes(), 0);
    cluster.stop_node(0);
    publish.join().unwrap().unwrap();
    assert_eq!(control.get_published_bytes(), 64 << 20);
}

/// Fails, or returns a wrong hash, at block 24.
struct FaultySource {
    returns_error: bool,
}

impl PageSource for FaultySource {
    fn read_pages(
        &self,
        fork: Fork,
        first_block: BlockNumber,
        pages: &mut [u8],
        hashes: &mut [PageHash],
    ) -> Result<(), SourceError> {
        GeneratedPages(0).read_pages(fork, first_block, pages, hashes)?;
        match first_block {
            BlockNumber(24) if self.returns_error => return Err("injected read error".into()),
            BlockNumber(24) => pages[0] ^= 1,
            _ => {}
        }
        Ok(())
    }
}

#[test]
fn source_error_and_page_corrupted_after_verification_end_the_pass() {
    let cluster = TestCluster::start(3);
    let (mut uploader, _) = cluster.create_uploader();
    let mut upload_pages = |returns_error| {
        uploader.upload_pass(&[(Fork::MAIN, 0..64)], &FaultySource { returns_error })
    };
    assert!(matches!(upload_pages(true), Err(UploadError::Source(_))));
    assert!(matches!(upload_pages(false), Err(UploadError::Corrupt(_))));
}

#[test]
fn extents_that_are_written_under_load_survive_a_restart() {
    let mut cluster = TestCluster::start(3);
    let add_load = || {
        cluster.record_reads();
        thread::sleep(Duration::from_millis(1));
    };
    wait_until(|| {
        add_load();
        (0..3).all(|index| {
            cluster
                .get_store(index)
                .node
                .scheduler
                .has_foreground_load()
        })
    });
    let extents = thread::scope(|scope| {
        let upload = scope.spawn(|| cluster.upload_pages(2048).get_extents());
        while !upload.is_finished() {
            add_load();
        }
        upload.join().unwrap()
    });
    cluster.restart_node(0);
    assert!(cluster.has_copies(&extents, 3));
}
