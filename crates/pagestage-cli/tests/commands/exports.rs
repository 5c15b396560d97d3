//! An export holds the reader lease that it needs.

use std::process::{Child, Stdio};
use std::time::Duration;

use pagestage_client::Route;
use pagestage_cluster::Node;
use pagestage_fault::{Action, FaultController, Rule};
use pagestage_proto::{
    BlockNumber, DatabaseId, Fork, Lsn, PAGE_SIZE, ReadPoint, RelationNumber, Request,
};
use pagestage_transport::{Direction, get_partition_point};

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

#[test]
fn export_behind_the_horizon_fails_if_a_lagging_replica_lacks_a_change() {
    let cluster = TestCluster::start_with(|options| {
        options.fault_injection = true;
        options.store_overrides = toml::toml! { database.retention = "0s" };
    });
    cluster.import_pages(7, &generate_pages(1, 2));
    cluster.import_pages(8, &generate_pages(2, 1));
    let mut client = cluster.create_client().unwrap();
    let number = RelationNumber(7);
    let (lsn, info) = client
        .lookup_relation(DATABASE, number, ReadPoint::Latest)
        .unwrap();
    // A new client asks the first replica first. It must have applied `lsn`.
    let replicas = client.get_cluster_map().unwrap().placements[&DATABASE].clone();
    let request = Request::LookupRelation {
        database: DATABASE,
        number,
        at: ReadPoint::At(lsn),
    };
    client
        .send_request(Route::Nodes(&replicas[..1]), &request)
        .unwrap();
    let faults =
        FaultController::new(cluster.get_fault_directory(Node::Store(replicas[0].0 as usize)))
            .unwrap();
    let _partitions = [Direction::Send, Direction::Receive].map(|direction| {
        [replicas[1], replicas[2]].map(|peer| {
            let point = get_partition_point(direction, Some(peer));
            faults
                .arm_point(&point, Rule::always(Action::Trigger))
                .unwrap()
        })
    });

    let node = pagestage_compute::attach(cluster.get_node_directory(Node::Compute(0))).unwrap();
    let (storage, relation) = (node.storage(), info.unwrap().relation);
    storage
        .write(relation, Fork::MAIN, BlockNumber(0), &[&[9; PAGE_SIZE]])
        .unwrap();
    let previous_lsn = Lsn(storage.flush_log().unwrap().0 - 1);
    wait_until("the horizon has reached the write", || {
        let result = client.acquire_reader_lease(
            DATABASE,
            Some(previous_lsn),
            "test",
            Duration::from_hours(1),
        );
        result
            .map(|lease| client.release_reader_lease(lease).unwrap())
            .is_err()
    });
    for command in ["export --output pages", "verify"] {
        cluster
            .run_command(&format!(
                "relation {command} --database 0 --relation 7 --lsn {lsn}"
            ))
            .assert_error(1, &format!("history at LSN {lsn} was reclaimed"));
    }
}
