//! Cold pages become extents on all nodes (R10).

use std::time::Duration;

use bytesize::ByteSize;
use pagestage_proto::*;
use pagestage_store::StoreConfig;
use pagestage_store::testing::{TestCluster, wait_until};

use crate::harness::*;

const PAGE_COUNT: u32 = 240;

fn configure_node(config: &mut StoreConfig) {
    config.database.retention = Duration::ZERO;
    config.database.extent_page_count = 8;
    config.bulk.maintenance_interval = Duration::from_millis(50);
    config.bulk.node_loss_timeout = Duration::from_millis(200);
}

/// Waits until no node has logged images, and the extents have `copy_count` copies of
/// `page_count` pages. Returns the extent bytes of each node.
#[track_caller]
fn wait_for_copies(
    cluster: &TestCluster,
    nodes: &[usize],
    page_count: u32,
    copy_count: u64,
) -> Vec<u64> {
    // The harness's pages shrink by a sixteenth, and the padding of each extent takes that back.
    let expected_bytes = u64::from(page_count) * PAGE_SIZE as u64 * copy_count;
    wait_until(|| {
        let statuses = nodes
            .iter()
            .map(|node| cluster.get_node(*node).get_status());
        let (image_sizes, extent_sizes): (Vec<_>, Vec<_>) =
            (statuses.map(|status| (status.page_image_bytes, status.extent_bytes))).unzip();
        (image_sizes.iter().sum::<u64>() == 0 && extent_sizes.iter().sum::<u64>() == expected_bytes)
            .then(|| extent_sizes.clone())
            .ok_or((image_sizes, extent_sizes, expected_bytes))
    })
}

fn verify_pages(writer: &mut Writer) {
    let replicas = writer.client.get_cluster_map().unwrap().placements[&DATABASE].clone();
    writer.verify_replicas(replicas.iter().map(|node| node.0));
}

#[test]
fn cold_pages_spread_over_all_nodes_and_are_repaired_and_reclaimed() {
    let mut cluster = TestCluster::start_with_config(5, configure_node);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(PAGE_COUNT);
    let extent_sizes = wait_for_copies(&cluster, &[0, 1, 2, 3, 4], PAGE_COUNT, 3);
    assert!(!extent_sizes.contains(&0), "{extent_sizes:?}");
    verify_pages(&mut writer);

    let replicas = writer.client.get_cluster_map().unwrap().placements[&DATABASE].clone();
    let mut nodes = Vec::from_iter(0..5);
    let lost_index = nodes
        .iter()
        .position(|node| !replicas.contains(&StoreNodeId(*node as u32)));
    cluster.stop_node(nodes.remove(lost_index.unwrap()));
    wait_for_copies(&cluster, &nodes, PAGE_COUNT, 3);
    verify_pages(&mut writer);

    // Each rewrite reads extents that the leader does not hold, and supersedes them.
    let relation = writer.relation;
    let write_block = |block| Record::WritePages {
        relation,
        fork: Fork::MAIN,
        first_block: BlockNumber(block),
        images: vec![PageImage::new(build_page(DATABASE, block).into())],
    };
    writer.append_records((0..PAGE_COUNT / 2).step_by(2).map(write_block).collect());
    wait_for_copies(&cluster, &nodes, PAGE_COUNT, 3);
    verify_pages(&mut writer);

    writer.append_records(vec![Record::TruncateFork {
        relation,
        fork: Fork::MAIN,
        block_count: 16,
    }]);
    wait_for_copies(&cluster, &nodes, 16, 3);
    writer.append_records(vec![Record::DropRelation { relation }]);
    wait_for_copies(&cluster, &nodes, 0, 3);
}

#[test]
fn pages_stay_logged_until_three_nodes_have_space_for_extents() {
    let mut cluster = TestCluster::start_with_config(3, |config| {
        configure_node(config);
        config.bulk.quota = (config.node_id.0 == 1).then_some(ByteSize(0));
    });
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(PAGE_COUNT);
    // The nodes with space receive copies, and delete them after the abort.
    let directory = cluster.get_config_mut(0).data_directory.join("extents");
    for expects_files in [true, false] {
        wait_until(|| {
            let has_files = std::fs::read_dir(&directory).unwrap().next().is_some();
            (has_files == expects_files).then_some(()).ok_or(has_files)
        });
    }
    let image_bytes = cluster.get_node(0).get_status().page_image_bytes;
    assert!(image_bytes > u64::from(PAGE_COUNT) * 7000, "{image_bytes}");
    verify_pages(&mut writer);

    cluster.stop_node(1);
    cluster.get_config_mut(1).bulk.quota = None;
    cluster.start_node(1);
    wait_for_copies(&cluster, &[0, 1, 2], PAGE_COUNT, 3);
    verify_pages(&mut writer);

    // While a replica is down, two copies are as many as the log has.
    cluster.stop_node(2);
    writer.append_pages(PAGE_COUNT);
    wait_for_copies(&cluster, &[0, 1], 2 * PAGE_COUNT, 2);
    cluster.start_node(2);
    wait_for_copies(&cluster, &[0, 1, 2], 2 * PAGE_COUNT, 3);
    verify_pages(&mut writer);
}
