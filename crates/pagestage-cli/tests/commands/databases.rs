//! `database list` and `database drop`.

use std::path::PathBuf;
use std::time::Duration;

use pagestage_cluster::Node;
use pagestage_fault::{Action, FaultController, Rule};
use pagestage_proto::{DatabaseId, PAGE_SIZE, StoreError, WriterId};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::harness::{TestCluster, generate_pages, list_paths, wait_until};

/// Enough for extents. Random pages do not compress.
const PAGE_COUNT: usize = 600;
const DROP: &str = "database drop --database 0";

fn start_cluster(store_node_count: usize, compute_node_count: usize) -> TestCluster {
    TestCluster::start_with(|options| {
        options.store_node_count = store_node_count;
        options.compute_node_count = compute_node_count;
        options.fault_injection = true;
        options.store_overrides = toml::toml! { database.extent_page_count = 64 };
    })
}

fn list_databases(cluster: &TestCluster) -> Vec<Value> {
    let output = cluster.run_json("database list");
    output["databases"].as_array().unwrap().clone()
}

/// Returns the files of `node` that have the start of `pages`, in a replica, an extent or data that is set aside.
fn find_copies(cluster: &TestCluster, node: Node, pages: &[u8]) -> Vec<PathBuf> {
    let directory = cluster.get_node_directory(node).join("data");
    let has_pages = |path: &PathBuf| {
        let contents = std::fs::read(path).unwrap_or_default();
        contents.windows(64).any(|window| window == &pages[..64])
    };
    // All groups share the files of the Raft log, which are purged as it grows.
    (list_paths(&directory).into_iter())
        .filter(|path| !path.starts_with(directory.join("log")) && !path.ends_with("reserve"))
        .filter(has_pages)
        .collect()
}

/// Imports one relation as extents and one through the log, and returns their pages and the last LSN.
fn import_relations(cluster: &TestCluster, seed: u64) -> ([Vec<u8>; 2], u64) {
    let pages = [
        generate_pages(seed, PAGE_COUNT),
        generate_pages(seed + 1000, 1),
    ];
    cluster.import_pages(1, &pages[0]);
    let commit_lsn = cluster.import_pages(2, &pages[1])["commit_lsn"].as_u64();
    (pages, commit_lsn.unwrap())
}

fn wait_for_deletion(cluster: &TestCluster, nodes: &[Node], relations: &[Vec<u8>]) {
    for (node, pages) in nodes
        .iter()
        .flat_map(|node| relations.iter().map(move |pages| (node, pages)))
    {
        wait_until(&format!("{node} has no copy"), || {
            find_copies(cluster, *node, pages).is_empty()
        });
    }
}

#[test]
fn quota_is_set_listed_and_removed_for_one_database() {
    let cluster = start_cluster(3, 2);
    let pages = generate_pages(1, PAGE_COUNT);
    cluster.import_pages(1, &pages);
    cluster.run_json("database set-quota --database 0 1MiB");
    let list_states = || {
        let databases = list_databases(&cluster).into_iter();
        Value::from_iter(
            databases.map(|database| json!([database["quota_bytes"], database["space"]])),
        )
    };
    assert_eq!(
        list_states(),
        json!([[1 << 20, "over_quota"], [null, "available"]])
    );
    cluster.assert_contents(1, &pages);

    cluster.run_json("database set-quota --database 0 none");
    assert_eq!(
        list_states(),
        json!([[null, "available"], [null, "available"]])
    );
    (cluster.run_command("database set-quota --database 7 1MiB")).assert_error(1, "does not exist");
}

#[test]
fn drop_deletes_only_its_database_and_only_without_a_writer() {
    let cluster = start_cluster(4, 2);
    let (relations, _) = import_relations(&cluster, 1);
    cluster.write_file("other", generate_pages(2, PAGE_COUNT));
    cluster.run_json("build import --database 1 --relation 1 other");
    let database = &list_databases(&cluster)[0];
    let total_bytes = ((PAGE_COUNT + 1) * PAGE_SIZE) as u64;
    assert_eq!(
        [&database["relation_count"], &database["total_bytes"]],
        [2, total_bytes]
    );
    assert!(
        database["stored_bytes"].as_u64().unwrap() >= total_bytes,
        "{database}"
    );
    assert!(database["writer"].is_string(), "{database}");
    let text = cluster
        .run_command("database list")
        .assert_success()
        .get_text();
    assert!(text.contains("live, epoch 1"), "{text}");

    (cluster.run_command(DROP)).assert_error(4, "database 0 has a running writer");
    cluster.import_pages(3, &relations[1]);
    cluster.kill_node(Node::Compute(0)).unwrap();
    for is_dropped in [true, false] {
        assert_eq!(
            cluster.run_json(DROP),
            json!({"database": 0, "dropped": is_dropped})
        );
    }
    let databases = list_databases(&cluster);
    assert_eq!(
        Vec::from_iter(databases.iter().map(|database| &database["database"])),
        [1]
    );
    (cluster.run_command("relation export --database 0 --relation 1 --output output"))
        .assert_error(3, "database 0 does not exist");
    let nodes = cluster.list_store_nodes();
    wait_for_deletion(&cluster, &nodes, &relations);
    for node in nodes {
        let directory = cluster.get_node_directory(node).join("data/databases/0");
        wait_until("the replica is deleted", || !directory.exists());
    }
    cluster.wait_for_status(|status| {
        status["groups"]
            .as_array()
            .is_some_and(|groups| groups.len() == 2)
    });
    cluster.run_json("relation export --database 1 --relation 1 --output output");
    assert!(cluster.read_file("output") == cluster.read_file("other"));
}

/// How a store node misses a drop.
#[derive(Clone, Copy, PartialEq)]
enum Absence {
    Killed,
    Paused,
}

/// Drops database 0 `drop_count` times, and uses its number again each time. A node misses the last drop.
fn check_reused_number(absence: Absence, drop_count: u64) {
    let cluster = start_cluster(3, 1);
    let (compute_node, absent_node) = (Node::Compute(0), Node::Store(2));
    let mut last_epoch = 0;
    for round in 1..=drop_count {
        let (old_relations, old_lsn) = import_relations(&cluster, round);
        let epoch = list_databases(&cluster)[0]["epoch"].as_u64().unwrap();
        assert!(std::mem::replace(&mut last_epoch, epoch) < epoch);
        cluster.stop_node(compute_node).unwrap();
        if round == drop_count {
            for pages in &old_relations {
                wait_until("the node has a copy", || {
                    !find_copies(&cluster, absent_node, pages).is_empty()
                });
            }
            match absence {
                Absence::Killed => cluster.kill_node(absent_node).unwrap(),
                Absence::Paused => cluster.pause_node(absent_node).unwrap(),
            }
        }
        cluster.run_json(DROP);
        cluster.start_node(compute_node).unwrap();
        assert_eq!(cluster.run_json("relation list")["relations"], json!([]));
        let pages = generate_pages(100 + round, PAGE_COUNT);
        assert!(
            cluster.import_pages(1, &pages)["commit_lsn"]
                .as_u64()
                .unwrap()
                > old_lsn
        );
        if round == drop_count {
            match absence {
                Absence::Killed => cluster.start_node(absent_node).unwrap(),
                Absence::Paused => cluster.resume_node(absent_node).unwrap(),
            }
        }
        cluster.assert_contents(1, &pages);
        wait_for_deletion(&cluster, &cluster.list_store_nodes(), &old_relations);
        cluster.wait_for_status(|status| status["healthy"] == true);
        let verification =
            cluster.run_json("relation verify --database 0 --relation 1 --all-replicas");
        assert_eq!(
            verification["compared_replicas"].as_array().map(Vec::len),
            Some(3)
        );
        let export =
            format!("relation export --database 0 --relation 2 --output output --lsn {old_lsn}");
        cluster.run_command(&export).assert_error(1, "reclaimed");
    }
}

#[test]
fn node_that_was_down_deletes_its_data_after_the_number_is_used_again() {
    check_reused_number(Absence::Killed, 3);
}

#[test]
fn node_that_was_paused_deletes_its_data_after_the_number_is_used_again() {
    check_reused_number(Absence::Paused, 1);
}

#[test]
fn drop_that_has_sealed_the_log_outlasts_the_command_and_all_nodes() {
    let cluster = start_cluster(3, 1);
    let (relations, _) = import_relations(&cluster, 1);
    cluster.stop_node(Node::Compute(0)).unwrap();
    let nodes = cluster.list_store_nodes();
    let pauses = Vec::from_iter(nodes.iter().map(|node| {
        let faults = FaultController::new(cluster.get_fault_directory(*node)).unwrap();
        (faults.arm_point("store.drop.sealed", Rule::always(Action::Pause))).unwrap()
    }));
    let command = cluster.spawn_command(DROP);
    wait_until("the log is sealed", || {
        (pauses.iter()).any(|pause| pause.wait_for_hit(Duration::ZERO).is_ok())
    });
    drop(command);
    assert_eq!(list_databases(&cluster)[0]["dropping"], true);
    let mut client = cluster.create_client().unwrap();
    client.set_timeout(Some(Duration::from_secs(1)));
    let error = client
        .attach_writer(DatabaseId(0), WriterId(1), true)
        .unwrap_err();
    assert!(format!("{error:?}").contains("Timeout"), "{error:?}");
    cluster.kill_all_nodes().unwrap();
    drop(pauses);

    cluster.start_nodes(&nodes[..]).unwrap();
    wait_until("the database is gone", || {
        cluster.run_command("database list --json").parse_json()["databases"] == json!([])
    });
    wait_for_deletion(&cluster, &nodes, &relations);
    let result =
        (cluster.create_client().unwrap()).attach_writer(DatabaseId(0), WriterId(u64::MAX), true);
    assert!(matches!(
        result,
        Err(pagestage_client::ClientError::Store(
            StoreError::InvalidRequest { .. }
        ))
    ));
}

#[test]
fn node_that_was_down_deletes_a_database_that_no_longer_exists() {
    let cluster = start_cluster(3, 1);
    let (relations, _) = import_relations(&cluster, 1);
    let node = Node::Store(1);
    wait_until("the node has a copy", || {
        !find_copies(&cluster, node, &relations[0]).is_empty()
    });
    cluster.stop_nodes(&[Node::Compute(0), node]).unwrap();
    cluster.run_json(DROP);
    cluster.start_node(node).unwrap();
    wait_for_deletion(&cluster, &[node], &relations);
    assert_eq!(list_databases(&cluster), [Value::Null; 0]);
}

/// Each also kills the command.
#[derive(Debug, Clone, Copy, PartialEq)]
enum DropFault {
    KillCommand,
    KillNode,
    PauseNode,
    KillAllNodes,
}

impl DropFault {
    const ALL: [Self; 4] = [
        Self::KillCommand,
        Self::KillNode,
        Self::PauseNode,
        Self::KillAllNodes,
    ];
}

/// Interrupts drops of database 0 with the faults of `seed`, and checks R16 after each. The seed fixes the
/// faults and their delays, and no assertion depends on the interleaving.
fn run_drop_schedule(seed: u64) {
    const FAULT_COUNT: usize = 3;
    let mut random = SmallRng::seed_from_u64(seed);
    let cluster = TestCluster::start_with(|options| {
        options.store_node_count = 3 + seed as usize % 2;
        options.compute_node_count = 2;
        options.fault_injection = true;
        options.store_overrides = toml::toml! {
            database.extent_page_count = 64
            replication.writer_lease = "1s"
        };
    });
    let nodes = cluster.list_store_nodes();
    cluster.write_file("other", generate_pages(seed + 2000, PAGE_COUNT));
    cluster.run_json("build import --database 1 --relation 1 other");
    cluster.stop_node(Node::Compute(1)).unwrap();
    let mut client = cluster.create_client().unwrap();
    let mut last_lsn = 0;
    for round in 0..2 {
        let (relations, lsn) = import_relations(&cluster, 2 * seed + round);
        assert!(std::mem::replace(&mut last_lsn, lsn) < lsn);
        assert_eq!(list_databases(&cluster)[0]["relation_count"], 2);
        cluster.stop_node(Node::Compute(0)).unwrap();
        for index in 1..=FAULT_COUNT {
            let node = nodes[random.random_range(0..nodes.len())];
            // A seal leads to the end of the drop, so only the last fault waits for it.
            let is_after_seal = index == FAULT_COUNT;
            let kind = match is_after_seal {
                // Any two consecutive seeds have each kind.
                true => DropFault::ALL[(2 * seed + round) as usize % DropFault::ALL.len()],
                false => *DropFault::ALL.choose(&mut random).unwrap(),
            };
            let delay = Duration::from_millis(random.random_range(0..300));
            eprintln!(
                "round {round}: {kind:?} on {node}, is_after_seal={is_after_seal}, {delay:?}"
            );
            let exists = client.get_database_status(DatabaseId(0)).unwrap().is_some();
            let pauses = Vec::from_iter(nodes.iter().filter(|_| exists && is_after_seal).map(
                |node| {
                    let faults = FaultController::new(cluster.get_fault_directory(*node)).unwrap();
                    (faults.arm_point("store.drop.sealed", Rule::always(Action::Pause))).unwrap()
                },
            ));
            let command = cluster.spawn_command(DROP);
            if pauses.is_empty() {
                std::thread::sleep(delay);
            } else {
                wait_until("the log is sealed, or an earlier drop has ended", || {
                    (pauses.iter()).any(|pause| pause.wait_for_hit(Duration::ZERO).is_ok())
                        || client.get_database_status(DatabaseId(0)).unwrap().is_none()
                });
            }
            let is_sealed = !exists || is_after_seal;
            match kind {
                DropFault::KillCommand => {}
                DropFault::KillNode => cluster.kill_node(node).unwrap(),
                DropFault::PauseNode => cluster.pause_node(node).unwrap(),
                DropFault::KillAllNodes => cluster.kill_all_nodes().unwrap(),
            }
            drop((command, pauses));
            std::thread::sleep(delay);
            if kind == DropFault::PauseNode {
                cluster.resume_node(node).unwrap();
            }
            cluster.start_nodes(&nodes).unwrap();
            // A database is whole until its seal, and a seal is final.
            let export =
                cluster.run_command("relation export --database 0 --relation 1 --output -");
            match export.exit_code {
                Some(0) => assert!(!is_sealed && export.stdout == relations[0]),
                _ => wait_until("the drop is complete", || {
                    client.get_database_status(DatabaseId(0)).unwrap().is_none()
                }),
            }
        }
        cluster.run_json(DROP);
        assert!(client.get_database_status(DatabaseId(0)).unwrap().is_none());
        wait_for_deletion(&cluster, &nodes, &relations);
        if round == 0 {
            cluster.start_node(Node::Compute(0)).unwrap();
            assert_eq!(
                cluster.run_json("relation list --database 0")["relations"],
                json!([])
            );
        }
    }
    cluster.run_json("relation export --database 1 --relation 1 --output output");
    assert!(cluster.read_file("output") == cluster.read_file("other"));
}

#[test]
fn drop_is_atomic_under_the_faults_of_seed_1() {
    run_drop_schedule(1);
}

#[test]
fn drop_is_atomic_under_the_faults_of_seed_2() {
    run_drop_schedule(2);
}

#[test]
fn drop_is_atomic_under_the_faults_of_seed_3() {
    run_drop_schedule(3);
}
