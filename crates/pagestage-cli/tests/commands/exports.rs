//! An export holds the reader lease that it needs.

use std::process::{Child, Stdio};
use std::time::Duration;

use pagestage_cluster::Node;
use pagestage_proto::{DatabaseId, Lsn};

use crate::harness::{TestCluster, create_command, generate_pages, wait_until};

const DATABASE: DatabaseId = DatabaseId(0);

fn start_cluster_without_retention(store_node_count: usize) -> TestCluster {
    TestCluster::start_with(|options| {
        options.store_node_count = store_node_count;
        options.store_overrides = toml::toml! { database.retention = "0s" };
    })
}

/// Nothing reads the pipe yet, so the export stops after its first ranges.
fn spawn_export(cluster: &TestCluster, options: &str) -> Child {
    let arguments = format!("relation export --database 0 --relation 7 --output - {options}");
    create_command(cluster.get_directory(), &arguments)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap()
}

fn wait_for_export_lease(cluster: &TestCluster) {
    cluster.wait_for_status(|status| {
        let leases = status["reader_leases"].as_array().unwrap();
        leases
            .iter()
            .any(|lease| lease["name"] == "relation export 7")
    });
}

#[track_caller]
fn assert_export_completes(export: Child, expected_pages: &[u8]) {
    // The leader considers a new horizon twice a second.
    std::thread::sleep(Duration::from_secs(2));
    let output = export.wait_with_output().unwrap();
    assert!(output.status.success() && output.stdout == expected_pages);
}

#[test]
fn export_behind_the_horizon_keeps_a_replaced_generation() {
    for lsn_offset in [0, 1] {
        let cluster = start_cluster_without_retention(3);
        let pages = generate_pages(1, 2000);
        let lsn = cluster.import_pages(7, &pages)["commit_lsn"]
            .as_u64()
            .unwrap()
            + lsn_offset;
        cluster.import_pages(8, &generate_pages(2, 1));
        let mut client = cluster.create_client().unwrap();
        let mut acquire_lease =
            |lsn| client.acquire_reader_lease(DATABASE, lsn, "test", Duration::from_hours(1));
        // This lease stands for the retention period.
        let lease = acquire_lease(None).unwrap();
        let mut client = cluster.create_client().unwrap();
        wait_until("the horizon has passed the LSN", || {
            let result = acquire_lease(Some(Lsn(lsn)));
            result
                .map(|lease| client.release_reader_lease(lease).unwrap())
                .is_err()
        });
        cluster.import_pages(7, &generate_pages(3, 1));

        let export = spawn_export(&cluster, &format!("--lsn {lsn}"));
        wait_for_export_lease(&cluster);
        client.release_reader_lease(lease).unwrap();
        assert_export_completes(export, &pages);
    }
}

#[test]
fn export_that_starts_in_an_outage_has_a_lease() {
    let cluster = start_cluster_without_retention(3);
    let pages = generate_pages(1, 2000);
    cluster.import_pages(7, &pages);
    let store_nodes = cluster.list_store_nodes();
    cluster.stop_nodes(&store_nodes).unwrap();
    let export = spawn_export(&cluster, "");
    // This exceeds the timeout of one attempt to acquire the lease.
    std::thread::sleep(Duration::from_secs(6));
    cluster.up().unwrap();
    wait_for_export_lease(&cluster);
    cluster.import_pages(7, &generate_pages(2, 1));
    assert_export_completes(export, &pages);
}

#[test]
fn leader_at_its_quota_keeps_the_leases_of_a_store_with_space() {
    let cluster = start_cluster_without_retention(5);
    let pages = generate_pages(1, 2000);
    cluster.import_pages(7, &pages);
    let map = cluster.create_client().unwrap().get_cluster_map().unwrap();
    let leader = map.placements[&DATABASE][0];
    let node = Node::Store(leader.0 as usize);
    cluster
        .override_config(node, &toml::toml! { bulk.min_free_space = "1PiB" })
        .unwrap();
    cluster.stop_node(node).unwrap();
    cluster.start_node(node).unwrap();
    cluster.wait_for_status(|status| status["groups"][1]["leader"] == leader.0);

    let export = spawn_export(&cluster, "");
    wait_for_export_lease(&cluster);
    cluster.import_pages(7, &generate_pages(2, 1));
    assert_export_completes(export, &pages);
}
