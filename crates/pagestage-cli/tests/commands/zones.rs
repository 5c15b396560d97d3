//! Zones (R11).

use std::fs;
use std::sync::atomic::{AtomicU64, Ordering};

use pagestage_cluster::Node;
use serde_json::{Value, json};

use crate::harness::{TestCluster, generate_pages, run_command, wait_until};

const PAGE_COUNT: usize = 200;

fn start_cluster(store_node_count: usize, zones: &str) -> TestCluster {
    TestCluster::start_with(|options| {
        options.store_node_count = store_node_count;
        options.store_zones = zones.chars().map(String::from).collect();
        options.store_overrides = toml::toml! { bulk.maintenance_interval = "100ms" };
        options.compute_overrides = toml::toml! {
            publish.min_upload_size = "1 MiB"
            upload.extent_page_count = 8
        };
    })
}

/// Kills the nodes and deletes their disks.
fn destroy_nodes(cluster: &TestCluster, indexes: &[usize]) {
    let nodes = || indexes.iter().copied().map(Node::Store);
    nodes().for_each(|node| cluster.pause_node(node).unwrap());
    for node in nodes() {
        cluster.kill_node(node).unwrap();
        fs::remove_dir_all(cluster.get_node_directory(node)).unwrap();
    }
}

/// Even relations are published as extents, and odd ones through the log.
fn generate_relation(relation: u64) -> Vec<u8> {
    generate_pages(relation, PAGE_COUNT >> (relation % 2))
}

#[test]
fn destroying_any_zone_during_publishes_loses_nothing() {
    let cluster = start_cluster(9, "aaabbbccc");
    let relation_count = AtomicU64::new(0);
    for zone_nodes in [[0, 1, 2], [3, 4, 5], [6, 7, 8]] {
        let first_relation = relation_count.load(Ordering::SeqCst);
        std::thread::scope(|scope| {
            let destroyer = scope.spawn(|| {
                wait_until("two builds have committed", || {
                    relation_count.load(Ordering::SeqCst) >= first_relation + 2
                });
                destroy_nodes(&cluster, &zone_nodes);
            });
            let mut remaining_count = 2;
            while remaining_count > 0 {
                remaining_count -= u32::from(destroyer.is_finished());
                let relation = relation_count.load(Ordering::SeqCst) + 1;
                cluster.import_pages(relation, &generate_relation(relation));
                relation_count.store(relation, Ordering::SeqCst);
            }
        });
        for relation in 1..=relation_count.load(Ordering::SeqCst) {
            cluster.assert_contents(relation, &generate_relation(relation));
        }
        cluster.up().unwrap();
        cluster.wait_for_status(|status| status["healthy"] == true);
    }
}

#[test]
fn status_names_the_data_of_one_zone_until_it_has_moved_to_added_zones() {
    let cluster = start_cluster(3, "");
    let build = cluster.import_pages(2, &generate_relation(2))["build_id"].clone();
    cluster.import_pages(3, &generate_relation(3));
    cluster.run_json("cluster down");
    cluster.run_json("cluster up --store-zones a");
    let build = build.as_str().unwrap();
    let expected = json!({"a": {"groups": ["metadata", "database 0"], "builds": {build: 25}}});
    let status = cluster.wait_for_status(|status| status["zone_risks"] == expected);
    assert_eq!(status["nodes"][0]["zone"], "a");
    let text = cluster.run_command("cluster status").get_text();
    let expected_line = format!(
        "the loss of zone a would take the log of metadata, the log of database 0, 25 extents of build {build}"
    );
    assert!(text.contains(&expected_line), "{text}");

    cluster.run_json("cluster up --store-nodes 5 --store-zones a,a,a,b,c");
    let has_three_voters = |group: &Value| group["replicas"].as_array().unwrap().len() == 3;
    cluster.wait_for_status(|status| {
        status["healthy"] == true
            && status["zones_enforced"] == true
            && status["groups"]
                .as_array()
                .unwrap()
                .iter()
                .all(has_three_voters)
    });
    destroy_nodes(&cluster, &[0, 1, 2]);
    for relation in [2, 3] {
        cluster.assert_contents(relation, &generate_relation(relation));
    }
}

#[test]
fn init_writes_the_zone_of_each_host_and_refuses_invalid_lists() {
    let directory = tempfile::tempdir().unwrap();
    let run_init = |zones: &str| {
        let arguments = "cluster init --dir out --store-hosts 127.0.0.1,127.0.0.2,127.0.0.3";
        run_command(
            directory.path(),
            &format!("{arguments} --store-zones {zones}"),
        )
    };
    run_init("a,b").assert_error(1, "3 store hosts need one zone each, not 2");
    run_init("a,b,c/d").assert_error(1, "zone \"c/d\" must have");
    for zone in ["b", "rack-2"] {
        run_init(&format!("a,{zone},c")).assert_success();
        let text = fs::read_to_string(directory.path().join("out/store-1/store-1.toml")).unwrap();
        assert_eq!(
            text.parse::<toml::Table>().unwrap()["zone"].as_str(),
            Some(zone)
        );
    }
}
