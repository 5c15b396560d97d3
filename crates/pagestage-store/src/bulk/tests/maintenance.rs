//! Recovery, reclamation, repair, drain and scrubbing.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::Duration;

use pagestage_client::bulk::BulkPool;
use pagestage_proto::bulk::{BulkRequest, BulkResponse};
use pagestage_proto::*;

use super::cluster::*;
use crate::bulk::surplus::remove_moved_copies;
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
fn only_the_history_of_a_majority_reclaims_a_build() {
    let mut cluster = TestCluster::start(3);
    let nodes = [0, 1, 2].map(StoreNodeId);
    (cluster.log.lock().map.placements).insert(BUILD.database, nodes.into());
    // A round that began with the earlier placement would take node 0 alone for a majority.
    (0..3).for_each(|index| cluster.restart_node(index));
    let extents = cluster.upload_pages(64).get_extents();
    let set_answers = |answers: [(u64, BuildExtents); 3]| {
        let mut log = cluster.log.lock();
        let answers = answers.map(|(history, extents)| (HistoryId(history), extents));
        log.replica_answers = nodes.into_iter().zip(answers).collect();
    };
    // Node 0 has missed the override that lost the end of the build.
    use BuildExtents::{Reclaimable, Undecided};
    set_answers([(0, Reclaimable), (1, Undecided), (1, Undecided)]);
    std::thread::sleep(50 * cluster.config.maintenance_interval);
    for index in 0..3 {
        cluster.verify_copy(index, &extents[0], 0).unwrap();
    }
    set_answers([(0, Undecided), (1, Undecided), (1, Reclaimable)]);
    wait_until(|| (0..3).all(|index| cluster.list_files(index).is_empty()));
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
    let version = pagestage_proto::extent_format::EXTENT_FORMAT_VERSION + 1;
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

#[test]
fn extents_that_are_superseded_during_a_round_are_not_under_replicated() {
    let cluster = TestCluster::start(3);
    cluster.commit_build(&cluster.upload_pages(64));
    let BuildExtents::Retained(listed_manifest) = cluster.log.lock().builds[&BUILD].clone() else {
        panic!("the build was not committed");
    };
    let mut current_manifest = Manifest::clone(&listed_manifest);
    current_manifest.extents.truncate(1);
    let stored_bytes = u64::from(current_manifest.extents[0].stored_bytes);
    (cluster.log.lock().builds).insert(BUILD, BuildExtents::Retained(current_manifest.into()));
    wait_until(|| list_stored_bytes(&cluster, 3) == [stored_bytes; 3]);

    (cluster.log.lock().expiring_builds).push((BUILD, listed_manifest));
    cluster.log.lock().map.version += 1;
    wait_until(|| cluster.get_store(0).is_audit_current());
    assert_eq!(cluster.get_store(0).count_under_replicated_extents(), 0);
}

/// Returns whether each extent has one intact copy in each zone of `zones`, and no node has more.
fn has_one_copy_per_zone(cluster: &TestCluster, zones: &str) -> bool {
    let extents = cluster.get_committed_extents();
    let is_spread = |extent: &ExtentDescriptor| {
        let holder_zones = (extent.holders.iter()).map(|node| zones.as_bytes()[node.0 as usize]);
        holder_zones.collect::<BTreeSet<_>>().len() == 3
    };
    let extent_bytes: u64 = extents
        .iter()
        .map(|extent| u64::from(extent.stored_bytes))
        .sum();
    extents.iter().all(is_spread)
        && cluster.has_copies(&extents, 3)
        && list_stored_bytes(cluster, zones.len()).iter().sum::<u64>() == 3 * extent_bytes
}

fn list_stored_bytes(cluster: &TestCluster, node_count: usize) -> Vec<u64> {
    Vec::from_iter((0..node_count).map(|index| cluster.get_store(index).get_stored_bytes()))
}

#[test]
fn upload_puts_one_copy_in_each_zone_and_commits_with_two_zones_but_not_one() {
    const ZONES: &str = "aaabbc";
    let mut cluster = TestCluster::start(6);
    cluster.set_zones(ZONES);
    let zones = ZoneMap::new(&cluster.log.lock().map.members);
    let mut extents = cluster.upload_pages(200).get_extents();
    assert!((extents.iter()).all(|extent| zones.count_domains(&extent.holders) == 3));

    let mut extent = extents.remove(0);
    extent.holders.retain(|holder| holder.0 != 5);
    cluster.prepare_build(vec![extent.clone()]).unwrap();
    cluster.set_zones("aaaaab");
    cluster.add_node();
    cluster.set_zones("aaaaabc");
    let result = cluster.prepare_build(vec![extent]);
    assert!(
        matches!(result, Err(StoreError::BuildIncomplete { .. })),
        "{result:?}"
    );
}

#[test]
fn existing_copies_are_reported_and_then_move_into_distinct_zones() {
    let mut cluster = TestCluster::start(3);
    cluster.commit_build(&cluster.upload_pages(200));
    cluster.set_zones("aaa");
    let expected = [admin::SingleZoneBuild {
        build: BUILD,
        zone: "a".into(),
        extent_count: 25,
    }];
    wait_until(|| cluster.get_store(0).list_single_zone_builds() == expected);

    (0..2).for_each(|_| cluster.add_node());
    cluster.set_zones("aaabc");
    wait_until(|| has_one_copy_per_zone(&cluster, "aaabc"));
    wait_until(|| cluster.get_store(0).list_single_zone_builds().is_empty());
}

#[test]
fn added_nodes_receive_their_share_of_existing_copies() {
    let mut cluster = TestCluster::start(3);
    cluster.set_zones("abc");
    cluster.commit_build(&cluster.upload_pages(800));
    (0..3).for_each(|_| cluster.add_node());
    cluster.set_zones("abcabc");
    wait_until(|| {
        let stored_bytes = list_stored_bytes(&cluster, 6);
        let total_bytes: u64 = stored_bytes.iter().sum();
        has_one_copy_per_zone(&cluster, "abcabc")
            && (stored_bytes.iter()).all(|bytes| 6 * bytes * 10 > total_bytes * 9)
    });
}

#[test]
fn releases_with_contradictory_holders_leave_a_full_set_of_copies() {
    let cluster = TestCluster::start(6);
    let mut extents = cluster.upload_pages(80).get_extents();
    let pool = BulkPool::new(cluster.create_client().connector().clone());
    let members = cluster.log.lock().map.members.clone();
    let send_request = |index: usize, request| {
        wait_until(|| {
            pool.call(&members[index], &request, TEST_TIMEOUT).unwrap() == BulkResponse::Done
        })
    };
    for (index, extent) in
        (0..6).flat_map(|index| extents.iter().map(move |extent| (index, extent)))
    {
        send_request(index, BulkRequest::CopyExtent(extent.clone()));
    }
    // Nodes 0 to 2 are told that nodes 3 to 5 hold the extents, and the reverse.
    let barrier = std::sync::Barrier::new(6);
    std::thread::scope(|scope| {
        for index in 0..6 {
            let holders = (0..6)
                .filter(|node| node / 3 != index as u32 / 3)
                .map(StoreNodeId);
            (extents.iter_mut()).for_each(|extent| extent.holders = holders.clone().collect());
            let (store, extents, barrier) = (cluster.get_store(index), extents.clone(), &barrier);
            let map = cluster.log.lock().map.clone();
            scope.spawn(move || {
                barrier.wait();
                remove_moved_copies(&store.node, &map, BUILD, extents).unwrap();
            });
        }
    });
    for extent in &extents {
        let holders = (0..6).filter(|index| cluster.verify_copy(*index, extent, 0).is_ok());
        assert!(holders.count() >= 3, "{extent:?}");
    }
}
