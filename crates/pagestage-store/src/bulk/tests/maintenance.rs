//! Recovery, reclamation, repair, drain and scrubbing.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::Duration;

use pagestage_proto::*;

use super::cluster::*;
use crate::database::BuildExtents;

#[test]
fn reclaimable_build_is_deleted_and_undecided_build_is_kept() {
    let mut cluster = TestCluster::start(3);
    let extents = cluster.upload_pages(64).get_extents();
    cluster.stop_node(2);
    let undecided_path = cluster.get_node_directory(2).join("0-0-2.900.extents");
    fs::write(&undecided_path, [1; 4096]).unwrap();
    assert_eq!(
        cluster.list_files(0)[0].metadata().unwrap().mode() & 0o777,
        0o600
    );

    cluster
        .log
        .lock()
        .builds
        .insert(BUILD, BuildExtents::Reclaimable);
    cluster.start_node(2).unwrap();
    wait_until(|| {
        (0..3)
            .flat_map(|index| cluster.list_files(index))
            .eq([undecided_path.clone()])
    });
    for index in 0..3 {
        let result = cluster.verify_copy(index, &extents[0], 0);
        assert_eq!(result, Err(StoreError::ExtentNotFound(extents[0].id)));
        let store = cluster.get_store(index);
        assert_eq!(store.get_stored_bytes(), 0);
        wait_until(|| store.node.metrics.reclaim_backlog_bytes.get() == 0);
    }
}

#[test]
fn superseded_extents_are_removed_after_the_commit() {
    let mut cluster = TestCluster::start(3);
    let mut uploader = cluster.upload_pages(160);
    uploader
        .upload_pass(&[(Fork::MAIN, 0..80)], &GeneratedPages(1))
        .unwrap();
    cluster.commit_build(&uploader);
    let extents = cluster.get_committed_extents();
    let expected_bytes: u64 = extents
        .iter()
        .map(|extent| u64::from(extent.stored_bytes))
        .sum();
    for index in 0..3 {
        wait_until(|| cluster.get_store(index).get_stored_bytes() == expected_bytes);
        cluster.restart_node(index);
        for extent in &extents {
            let seed = u64::from(extent.first_block.0 < 80);
            cluster.verify_copy(index, extent, seed).unwrap();
        }
    }
}

#[test]
fn recovery_skips_a_damaged_header_and_does_not_list_a_torn_extent() {
    let mut cluster =
        TestCluster::start_with_config(1, |config| config.max_extents_in_flight_per_build = 1);
    let mut extents = cluster.upload_pages(64).get_extents();
    cluster.stop_node(0);
    extents.sort_by_key(|extent| cluster.locate_copy(0, extent.id).1);
    let (torn_extent, headerless_extent) = (extents.remove(7), extents.remove(2));
    cluster.damage_copy(0, torn_extent.id, Some(torn_extent.first_block.0 + 5));
    cluster.damage_copy(0, headerless_extent.id, None);
    cluster.start_node(0).unwrap();

    for lost_extent in [torn_extent, headerless_extent] {
        let result = cluster.prepare_build(vec![lost_extent]);
        assert!(matches!(result, Err(StoreError::BuildIncomplete { .. })));
    }
    assert!(cluster.has_copies(&extents, 1));
}

#[test]
fn damage_that_recovery_finds_is_counted_only_once_a_commit_lists_the_copy() {
    let mut cluster = TestCluster::start(1);
    cluster.commit_build(&cluster.upload_pages(8));
    let extent = cluster.get_committed_extents().remove(0);
    let committed_builds = std::mem::take(&mut cluster.log.lock().builds);
    cluster.stop_node(0);
    cluster.damage_copy(0, extent.id, Some(5));
    cluster.start_node(0).unwrap();

    let damage_count = cluster.get_store(0).node.metrics.damaged_extents.clone();
    assert!(cluster.verify_copy(0, &extent, 0).is_err());
    assert_eq!(damage_count.get(), 0);
    cluster.log.lock().builds = committed_builds;
    wait_until(|| damage_count.get() == 1);
}

#[test]
fn unknown_format_version_is_refused_untouched() {
    let mut cluster = TestCluster::start(1);
    let extent = cluster.upload_pages(8).get_extents().remove(0);
    cluster.stop_node(0);
    let (file, ..) = cluster.locate_copy(0, extent.id);
    let version = 2u32;
    file.write_all_at(
        &[version.to_le_bytes(), (!version).to_le_bytes()].concat(),
        8,
    )
    .unwrap();
    let path = cluster.list_files(0).remove(0);
    let content = fs::read(&path).unwrap();

    let error = cluster.start_node(0).unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::InvalidData);
    assert_eq!(fs::read(&path).unwrap(), content);
}

#[test]
fn repair_adds_the_third_copy_and_refills_an_empty_disk() {
    let mut cluster = TestCluster::start(3);
    cluster.stop_node(2);
    cluster.commit_build(&cluster.upload_pages(200));
    assert!(cluster.has_copies(&cluster.get_committed_extents(), 2));
    wait_until(|| cluster.get_store(0).count_under_replicated_extents() == 25);
    cluster.start_node(2).unwrap();
    wait_until(|| cluster.has_copies(&cluster.get_committed_extents(), 3));
    wait_until(|| cluster.get_store(0).count_under_replicated_extents() == 0);

    cluster.stop_node(1);
    fs::remove_dir_all(cluster.get_node_directory(1)).unwrap();
    cluster.start_node(1).unwrap();
    wait_until(|| cluster.has_copies(&cluster.get_committed_extents(), 3));
}

#[test]
fn copies_move_off_lost_and_draining_nodes() {
    let mut cluster = TestCluster::start_with_config(5, |config| {
        config.node_loss_timeout = Duration::from_millis(100);
    });
    cluster.commit_build(&cluster.upload_pages(400));
    assert_ne!(cluster.get_store(3).get_stored_bytes(), 0);
    cluster.stop_node(4);
    cluster.log.lock().map.members[3].is_draining = true;

    wait_until(|| cluster.get_store(3).get_stored_bytes() == 0);
    wait_until(|| {
        let extents = cluster.get_committed_extents();
        extents
            .iter()
            .flat_map(|extent| &extent.holders)
            .all(|holder| holder.0 < 3)
    });
    assert!(cluster.has_copies(&cluster.get_committed_extents(), 3));
}

#[test]
fn copies_that_are_all_damaged_in_different_pages_are_repaired_after_reads() {
    let mut cluster = TestCluster::start(3);
    cluster.commit_build(&cluster.upload_pages(64));
    let extents = cluster.get_committed_extents();
    for index in 0..3 {
        cluster.damage_copy(index, extents[0].id, Some(index as u32));
    }
    let result = cluster.verify_copy(1, &extents[0], 0);
    assert!(matches!(result, Err(StoreError::Corrupt { .. })));
    wait_until(|| cluster.has_copies(&extents, 3));

    cluster.log.lock().builds.clear();
    (0..3).for_each(|index| cluster.restart_node(index));
    assert!(cluster.has_copies(&extents, 3));
}

#[test]
fn scrub_repairs_damage_that_no_read_has_found() {
    let cluster = TestCluster::start_with_config(3, |config| {
        config.scrub_interval = Duration::from_millis(20);
    });
    cluster.commit_build(&cluster.upload_pages(64));
    let extents = cluster.get_committed_extents();
    cluster.damage_copy(1, extents[3].id, Some(29));
    wait_until(|| cluster.get_store(1).node.metrics.repaired_extents.get() > 0);
    assert!(cluster.has_copies(&extents, 3));
}

#[test]
fn repair_skips_a_build_that_was_reclaimed_during_its_round() {
    let cluster = TestCluster::start(3);
    cluster.commit_build(&cluster.upload_pages(64));
    let previous_extents = (cluster.log.lock().builds).insert(BUILD, BuildExtents::Reclaimable);
    let Some(BuildExtents::Retained(manifest)) = previous_extents else {
        panic!("the build was not committed");
    };
    wait_until(|| (0..3).all(|index| cluster.list_files(index).is_empty()));

    cluster.log.lock().expiring_builds.push((BUILD, manifest));
    cluster.log.lock().map.version += 1;
    wait_until(|| cluster.get_store(0).is_audit_current());
    assert_eq!(cluster.get_store(0).count_under_replicated_extents(), 0);
}
