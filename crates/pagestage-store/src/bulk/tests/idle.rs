//! Maintenance exchanges only what has changed, and still misses nothing (R18).

use std::fs;
use std::sync::Arc;

use pagestage_client::bulk::{UploadConfig, Uploader};
use pagestage_proto::extent_format::ExtentIndex;
use pagestage_proto::*;

use super::cluster::*;
use crate::database::BuildExtents;

const BUILD_COUNT: u64 = 20;

fn upload_build(cluster: &TestCluster, build: BuildId) -> Manifest {
    let config = UploadConfig::default();
    let mut uploader = Uploader::new(cluster.create_client(), &config, build, Arc::default());
    (uploader.upload_pass(&[(Fork::MAIN, 0..1)], &GeneratedPages(0))).unwrap();
    let mut extents = uploader.get_extents();
    // A slow holder may have been left out, and then receives its copy from a repair.
    extents[0].holders = (0..3).map(StoreNodeId).collect();
    Manifest {
        fork_sizes: [Some(1), None, None, None],
        digest: extents[0].digest,
        extents,
    }
}

/// Returns the one extent of each build, once the store is idle.
fn start_with_builds() -> (TestCluster, Vec<ExtentDescriptor>) {
    let cluster = TestCluster::start(3);
    let mut extents = Vec::new();
    for index in 0..BUILD_COUNT {
        let build = BuildId {
            generation: Generation(BUILD.generation.0 + index),
            ..BUILD
        };
        let manifest = upload_build(&cluster, build);
        extents.push(manifest.extents[0].clone());
        (cluster.log.lock().builds).insert(build, BuildExtents::Retained(manifest.into()));
    }
    wait_until(|| cluster.has_copies(&extents, 3));
    wait_until_idle(&cluster);
    (cluster, extents)
}

/// Waits for 20 rounds without a query about any build.
fn wait_until_idle(cluster: &TestCluster) {
    let count_queries = || {
        let stores = (0..3).map(|index| cluster.get_store(index));
        let counts = stores.map(|store| {
            store.node.metrics.outcome_queries.get() + store.node.metrics.inventory_queries.get()
        });
        (counts.sum::<u64>(), cluster.log.lock().repair_round_count)
    };
    let mut start_counts = count_queries();
    wait_until(|| {
        let counts = count_queries();
        if counts.0 != start_counts.0 {
            start_counts = counts;
        }
        counts.1 >= start_counts.1 + 20
    });
}

#[test]
fn settled_build_is_reclaimed_although_the_replica_was_unreachable_at_its_end() {
    let (mut cluster, extents) = start_with_builds();
    let reclaim_build = |cluster: &TestCluster, extent: &ExtentDescriptor| {
        (cluster.log.lock().builds).insert(extent.id.build, BuildExtents::Reclaimable);
    };
    let is_deleted = |cluster: &TestCluster, extent| {
        (0..3).all(|index| cluster.verify_copy(index, extent, 0).is_err())
    };
    reclaim_build(&cluster, &extents[0]);
    wait_until(|| is_deleted(&cluster, &extents[0]));
    wait_until_idle(&cluster);

    cluster.stop_node(0);
    reclaim_build(&cluster, &extents[1]);
    cluster.start_node(0).unwrap();
    wait_until(|| is_deleted(&cluster, &extents[1]));
    wait_until_idle(&cluster);
    assert!(cluster.has_copies(&extents[2..], 3));
}

#[test]
fn late_extent_of_a_settled_build_is_deleted() {
    let (cluster, extents) = start_with_builds();
    let build = extents[5].id.build;
    let id = ExtentId {
        build,
        sequence: 99,
    };
    let bytes = super::protocol::encode_extent_with_id(id, 0);
    let node = cluster.get_store(1).node.clone();
    let mut buffer = node.buffers.take_buffer(bytes.len() as u32).unwrap();
    buffer.copy_from_slice(&bytes);
    let index = ExtentIndex::parse(&bytes).unwrap();
    node.storage
        .append_extent(index, &buffer, &node.scheduler)
        .unwrap();
    wait_until(|| node.storage.find_extent(id).is_none());
    wait_until_idle(&cluster);
    assert!(cluster.has_copies(&extents, 3));
}

#[test]
fn audit_repairs_each_lost_copy_and_lists_no_copies_that_are_in_order() {
    let (mut cluster, extents) = start_with_builds();
    cluster.damage_copy(1, extents[3].id, Some(0));
    assert!(cluster.verify_copy(1, &extents[3], 0).is_err());
    wait_until(|| cluster.has_copies(&extents, 3));
    wait_until_idle(&cluster);

    cluster.stop_node(2);
    fs::remove_dir_all(cluster.get_node_directory(2)).unwrap();
    cluster.start_node(2).unwrap();
    wait_until(|| cluster.has_copies(&extents, 3));
    wait_until_idle(&cluster);

    // A request that times out on a slow machine causes lists, so the change of zones may be repeated.
    let queries = cluster.get_store(0).node.metrics.inventory_queries.clone();
    let mut zones = ["abc", "def"].into_iter().cycle();
    wait_until(|| {
        let previous_count = queries.get();
        cluster.set_zones(zones.next().unwrap());
        wait_until(|| cluster.get_store(0).is_audit_current());
        queries.get() == previous_count
    });
}
