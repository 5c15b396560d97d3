//! Changes of the store's membership.

use std::time::{Duration, Instant};

use pagestage_client::StoreClient;
use pagestage_cluster::Node;
use pagestage_proto::DatabaseId;
use pagestage_transport::Channel;

use crate::harness::{TestCluster, generate_pages, wait_until};

#[test]
fn added_node_takes_over_from_a_drained_one() {
    let cluster = TestCluster::start();
    let pages = generate_pages(1, 1024);
    cluster.import_pages(7, &pages);
    cluster
        .run_command("cluster drain-node store-0")
        .assert_exit_code(1);

    cluster.run_json("cluster up --store-nodes 4");
    cluster
        .run_command("cluster remove-node store-0")
        .assert_error(1, "drain");
    cluster
        .run_command("cluster drain-node store-9")
        .assert_exit_code(1);
    assert_eq!(
        cluster.run_json("cluster drain-node store-0")["state"],
        "drained"
    );
    cluster
        .run_command("cluster remove-node store-9")
        .assert_error(1, "store node 9 is not a member");
    for _ in 0..2 {
        cluster.run_json("cluster remove-node store-0");
    }
    cluster.run_json("cluster up");
    assert_eq!(cluster.get_pid(Node::Store(0)), None);
    let status = cluster.wait_for_status(|status| status["healthy"] == true);
    let names: Vec<_> = status["nodes"]
        .as_array()
        .unwrap()
        .iter()
        .map(|node| &node["name"])
        .collect();
    assert_eq!(names, ["store-1", "store-2", "store-3", "compute-0"]);

    cluster.kill_node(Node::Store(1)).unwrap();
    cluster.assert_contents(7, &pages);
}

#[test]
fn reverted_member_lists_refuse_a_new_node_and_fail_the_status() {
    let cluster = TestCluster::start();
    let names = ["store-0.toml", "store-1.toml", "store-2.toml"];
    let original_files = names.map(|name| cluster.read_file(name));
    cluster.run_json("cluster up --store-nodes 4");
    cluster.wait_for_status(|status| status["healthy"] == true);
    (cluster.run_command("cluster add-node store-4 --address localhost:1"))
        .assert_error(1, "store node 0 omits it");

    cluster.down().unwrap();
    (names.iter().zip(original_files))
        .for_each(|(name, contents)| cluster.write_file(name, contents));
    cluster.up().unwrap();
    let problem = "store-3 is not in the members of store-0, store-1, store-2";
    cluster.wait_for_status(|status| status["problems"].to_string().contains(problem));
    // The command rewrites the files, and the running nodes read them again.
    cluster.run_json("cluster up");
    cluster.wait_for_status(|status| status["healthy"] == true);
}

#[test]
fn running_compute_node_publishes_after_all_initial_store_nodes_are_retired() {
    let cluster = TestCluster::start();
    let pages = generate_pages(1, 1024);
    cluster.import_pages(7, &pages);
    cluster.run_json("cluster up --store-nodes 6");
    for index in 0..3 {
        cluster.run_json(&format!("cluster drain-node store-{index}"));
        cluster.run_json(&format!("cluster remove-node store-{index}"));
    }
    cluster.assert_contents(7, &pages);
    cluster.import_pages(8, &pages);

    cluster.run_json("cluster down");
    cluster.run_json("cluster up");
    cluster.assert_contents(8, &pages);
}

#[test]
fn compute_node_restarts_after_all_store_nodes_of_its_configuration_are_retired() {
    let cluster = TestCluster::start_with(|options| options.fault_injection = true);
    let config_path = cluster.get_config_path(Node::Compute(0));
    let original_config = std::fs::read(&config_path).unwrap();
    cluster.run_json("cluster up --store-nodes 6");
    for index in 0..3 {
        cluster.run_json(&format!("cluster drain-node store-{index}"));
        cluster.run_json(&format!("cluster remove-node store-{index}"));
    }
    cluster.import_pages(7, &generate_pages(1, 5));
    cluster.kill_node(Node::Compute(0)).unwrap();
    pagestage_fault::discard_unsynced_writes(
        &cluster.get_fault_directory(Node::Compute(0)),
        &cluster.get_node_directory(Node::Compute(0)),
        pagestage_fault::PowerLoss::DiscardAll,
    )
    .unwrap();
    std::fs::write(config_path, original_config).unwrap();
    cluster.start_node(Node::Compute(0)).unwrap();
}

#[test]
fn status_names_the_missing_peer_and_the_override_restores_service() {
    let cluster = TestCluster::start();
    let pages = generate_pages(1, 5);
    cluster.import_pages(7, &pages);
    cluster.wait_for_status(|status| status["healthy"] == true);
    cluster.kill_node(Node::Store(2)).unwrap();
    cluster.kill_node(Node::Store(1)).unwrap();
    cluster.spawn_node(Node::Store(1), &[]).unwrap();
    let expected_problem = "database 0 has no leader; store-1 has restarted and waits for store-2";
    wait_until(expected_problem, || {
        cluster
            .run_command("cluster status")
            .get_text()
            .contains(expected_problem)
    });

    let report = cluster.run_json("cluster override-quarantine store-1 --disk-is-current");
    assert!(report["groups"].to_string().contains("database 0"));
    cluster.assert_contents(7, &pages);
}

#[test]
fn store_node_restarts_beside_a_dead_one_without_an_operator() {
    let cluster = TestCluster::start();
    let pages = generate_pages(1, 5);
    cluster.import_pages(7, &pages);
    cluster.wait_for_status(|status| status["healthy"] == true);
    cluster.kill_node(Node::Store(0)).unwrap();
    for node in [Node::Store(1), Node::Store(2)] {
        cluster.stop_node(node).unwrap();
        cluster.start_node(node).unwrap();
        cluster.assert_contents(7, &pages);
    }
}

#[test]
fn operators_and_peers_connect_at_max_connections() {
    let cluster = TestCluster::start_with(|options| {
        options.store_overrides = toml::toml! { max_connections = 32 }
    });
    let config = pagestage_cluster::load_client_config(cluster.get_directory()).unwrap();
    let mut client = StoreClient::new(&config).unwrap();
    let map = client.get_cluster_map().unwrap();
    let mut connections = Vec::new();
    for member in map.members.iter().flat_map(|member| [member; 32]) {
        let deadline = Instant::now() + Duration::from_secs(60);
        let connector = client.connector();
        connections.push(
            connector
                .connect(member.id, &member.address, Channel::Log, deadline)
                .unwrap(),
        );
    }
    let mut reader = client.clone();
    reader.set_timeout(Some(Duration::from_millis(200)));
    crate::harness::wait_until("a reader is told of the limit", || {
        let error = reader.get_latest_lsn(DatabaseId(0)).unwrap_err();
        error.to_string().contains("max_connections of 32")
    });

    cluster.stop_node(Node::Store(2)).unwrap();
    cluster.start_node(Node::Store(2)).unwrap();
    // The restarted node has caught up, and only the full nodes are a problem (R17).
    cluster.wait_for_status(|status| {
        let problems = status["problems"].as_array().unwrap();
        problems.len() == 2
            && problems.iter().enumerate().all(|(index, problem)| {
                let expected = format!("store-{index} has reached its limit of 32 connections; ");
                problem.as_str().unwrap().starts_with(&expected)
            })
    });
    cluster.run_json("build list");
    drop(connections);
    cluster.wait_for_status(|status| status["healthy"] == true);
    client.get_latest_lsn(DatabaseId(0)).unwrap();
}
