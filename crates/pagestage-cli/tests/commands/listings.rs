//! Listings and `cluster status` omit no database and no damage.

use std::fs;

use pagestage_cluster::Node;
use pagestage_proto::{DatabaseId, PAGE_SIZE};

use crate::harness::{TestCluster, generate_pages, wait_until};
use crate::log_recovery::start_cluster_without_peers;

#[track_caller]
fn assert_problem(cluster: &TestCluster, problem: &str) {
    let text = cluster
        .run_command("cluster status")
        .assert_exit_code(1)
        .get_text();
    assert!(text.contains(problem), "{text}");
}

#[test]
fn listings_include_a_database_that_the_first_store_node_has_missed() {
    let cluster = TestCluster::create_with(|options| options.compute_node_count = 2);
    let store_nodes = cluster.list_store_nodes();
    cluster.start_nodes(&store_nodes).unwrap();
    cluster.start_node(Node::Compute(0)).unwrap();
    cluster.stop_node(Node::Store(0)).unwrap();
    cluster.start_node(Node::Compute(1)).unwrap();
    cluster.write_file("input", generate_pages(1, 5));
    cluster.run_json("build import --database 1 --relation 7 input");
    cluster.down().unwrap();

    cluster.spawn_node(Node::Store(0), &[]).unwrap();
    let outdated_map = cluster.create_client().unwrap().get_cluster_map().unwrap();
    assert!(!outdated_map.placements.contains_key(&DatabaseId(1)));
    let commands = [("relation list", "relations"), ("build list", "builds")]
        .map(|(command, key)| (cluster.spawn_command(&format!("{command} --json")), key));
    // Meanwhile the commands can reach only the outdated node.
    cluster.run_command("cluster status").assert_exit_code(1);
    cluster.start_nodes(&store_nodes[1..]).unwrap();
    for (command, key) in commands {
        let listing = command.wait_for_exit().assert_success().parse_json();
        assert_eq!(listing[key].as_array().unwrap().len(), 1, "{listing}");
    }
}

#[test]
fn status_names_a_database_whose_replicas_were_all_removed() {
    let cluster = TestCluster::start_with(|options| {
        (options.store_node_count, options.compute_node_count) = (6, 2);
    });
    cluster.wait_for_status(|status| status["healthy"] == true);
    let map = cluster.create_client().unwrap().get_cluster_map().unwrap();
    // The last node is no voter of the metadata group, which therefore keeps its quorum.
    let (database, replicas) = (map.placements.iter())
        .find(|(_, replicas)| replicas.iter().any(|node| node.0 == 5))
        .unwrap();
    let nodes = Vec::from_iter(replicas.iter().map(|node| Node::Store(node.0 as usize)));
    cluster.stop_nodes(&cluster.list_compute_nodes()).unwrap();
    nodes
        .iter()
        .for_each(|node| cluster.kill_node(*node).unwrap());
    for node in nodes {
        wait_until("the node is removed", || {
            let output = cluster.run_command(&format!("cluster remove-node {node} --json"));
            output.parse_json().get("error").is_none()
        });
    }
    let problem = format!("database {database} has no reachable replica");
    assert_problem(&cluster, &problem);
}

#[test]
fn status_fails_until_a_bad_page_image_is_readable_again() {
    let cluster = start_cluster_without_peers(|_| {});
    let pages = generate_pages(1, 5);
    cluster.import_pages(7, &pages);
    let path = cluster.get_path("store-0/data/databases/0/0000000000.images");
    let original = fs::read(&path).unwrap();
    let mut damaged = original.clone();
    damaged[PAGE_SIZE + 100] ^= 1;
    fs::write(&path, damaged).unwrap();
    let verify_command = "relation verify --database 0 --relation 7";
    cluster
        .run_command(verify_command)
        .assert_error(1, "corrupt");
    let problem = "store-0 has 1 page images that await repair";
    assert_problem(&cluster, problem);

    fs::write(&path, original).unwrap();
    cluster.wait_for_status(|status| status["healthy"] == true);
    cluster.assert_contents(7, &pages);
}
