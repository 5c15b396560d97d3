//! `cluster up`, `down` and `status`, and general command-line behaviour.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use pagestage_cluster::Node;
use rustix::process::{Pid, Signal, getpgid, kill_process_group};

use crate::harness::{TestCluster, generate_pages, list_paths, run_command};

fn read_pid_file(cluster: &TestCluster, node: Node) -> Pid {
    let text = fs::read_to_string(cluster.get_path(&format!("{node}/pid"))).unwrap();
    Pid::from_raw(text.trim().parse().unwrap()).unwrap()
}

#[test]
fn up_starts_only_missing_nodes_and_data_survives_restarts() {
    let cluster = TestCluster::create_with(|_| {});
    let first_report = cluster.run_json("cluster up --dir . --store-nodes 3 --compute-nodes 1");
    assert_eq!(cluster.run_json("cluster up"), first_report);
    let pages = generate_pages(1, 500);
    cluster.import_pages(7, &pages);

    for node in cluster.list_nodes() {
        let pid = read_pid_file(&cluster, node);
        assert_eq!(getpgid(Some(pid)).unwrap(), pid);
        kill_process_group(pid, Signal::KILL).unwrap();
    }
    cluster.run_json("cluster up");
    cluster.assert_contents(7, &pages);

    cluster.pause_node(Node::Store(2)).unwrap();
    assert_eq!(
        cluster.run_json("cluster down --dir .")["stopped_nodes"]
            .as_array()
            .unwrap()
            .len(),
        4
    );
    for node in cluster.list_nodes() {
        assert!(cluster.read_log_tail(node).ends_with("node has stopped"));
        assert!(!cluster.get_node_directory(node).join("pid").exists());
    }
    assert!(
        cluster.run_json("cluster down")["stopped_nodes"]
            .as_array()
            .unwrap()
            .is_empty()
    );

    cluster.run_json("cluster up --compute-nodes 2");
    cluster.assert_contents(7, &pages);
    cluster.run_json("build import --database 1 --relation 7 input");
}

#[test]
fn status_names_the_failed_node_and_up_restores_its_lost_disk() {
    let cluster = TestCluster::start();
    let pages = generate_pages(1, 500);
    cluster.import_pages(7, &pages);
    cluster.wait_for_status(|status| status["healthy"] == true);

    cluster.kill_node(Node::Store(1)).unwrap();
    let status = cluster
        .run_command("cluster status --cluster .")
        .assert_exit_code(1);
    assert!(status.get_text().contains("store-1 is not running"));
    cluster.wait_for_status(|status| {
        status["problems"]
            .to_string()
            .contains("database 0 is under-replicated")
    });

    fs::remove_dir_all(cluster.get_node_directory(Node::Store(1))).unwrap();
    cluster.run_json("cluster up");
    cluster.wait_for_status(|status| status["healthy"] == true);
    cluster.run_json("relation verify --database 0 --relation 7 --all-replicas");
    cluster.run_json("cluster down --node store-0");
    cluster.assert_contents(7, &pages);
}

#[test]
fn replacing_each_disk_as_soon_as_status_is_healthy_loses_no_extent() {
    let cluster = TestCluster::start();
    let pages = generate_pages(1, 2000);
    cluster.import_pages(7, &pages);
    for node in (0..3).map(Node::Store) {
        cluster.kill_node(node).unwrap();
        let directory = cluster.get_node_directory(node);
        fs::remove_dir_all(&directory).unwrap();
        cluster.run_json("cluster up");
        cluster.wait_for_status(|status| status["healthy"] == true);
        let is_extent_file = |path: &PathBuf| path.extension() == Some("extents".as_ref());
        assert!(list_paths(&directory).iter().any(is_extent_file), "{node}");
    }
    cluster.assert_contents(7, &pages);
}

#[test]
fn up_restores_a_compute_node_that_lost_its_disk() {
    let cluster = TestCluster::start_with(|options| {
        options.store_overrides = toml::toml! { replication.writer_lease = "3s" }
    });
    cluster.import_pages(7, &generate_pages(1, 5));
    cluster.kill_node(Node::Compute(0)).unwrap();
    fs::remove_dir_all(cluster.get_node_directory(Node::Compute(0))).unwrap();
    cluster.run_json("cluster up");
    cluster.run_json("relation drop --database 0 --relation 7");
}

#[test]
fn copied_directory_does_not_control_the_original_nodes() {
    let cluster = TestCluster::start();
    let copy = tempfile::tempdir().unwrap();
    let mut command = Command::new("cp");
    assert!(
        command
            .args(["-r", "cluster.toml", "run"])
            .arg(copy.path())
            .current_dir(cluster.get_directory())
            .status()
            .unwrap()
            .success()
    );
    run_command(copy.path(), "cluster down").assert_success();
    assert!(
        cluster
            .list_nodes()
            .into_iter()
            .all(|node| cluster.get_pid(node).is_some())
    );
}

#[test]
fn keys_and_data_files_are_private() {
    let cluster = TestCluster::start_with(|options| options.tls = true);
    cluster.import_pages(7, &generate_pages(1, 500));
    fs::remove_file(cluster.get_path("input")).unwrap();
    let _running_import = cluster.start_import(8, &generate_pages(2, 1024));
    for path in list_paths(cluster.get_directory()) {
        if let Ok(metadata) = fs::metadata(&path) {
            assert_eq!(
                metadata.permissions().mode() & 0o077,
                0,
                "{}",
                path.display()
            );
        }
    }
}

#[test]
fn invalid_cluster_requests_change_nothing() {
    let cluster = TestCluster::create_with(|_| {});
    let read_files = || {
        ["cluster.toml", "store-0.toml", "compute-0.toml"]
            .map(|file_name| cluster.read_file(file_name))
    };
    let original_files = read_files();
    for (arguments, expected_message) in [
        ("up --store-nodes 2", "3 to 100 store nodes, not 2"),
        ("up --compute-nodes 0", "cannot shrink to 0"),
        ("up --tls", "created without TLS"),
        (
            "up --set-compute staging.qouta=1GiB",
            "unknown field `qouta`",
        ),
        ("up --set-store max_connections=1", "max_connections is 1"),
        ("down --node store-7", "has no store-7"),
        ("down --dir missing", "missing is not a local cluster"),
        (
            "status --cluster missing",
            "missing is not a cluster directory",
        ),
    ] {
        cluster
            .run_command(&format!("cluster {arguments}"))
            .assert_error(1, expected_message);
        assert_eq!(read_files(), original_files, "{arguments}");
    }
}

#[test]
fn unknown_directory_format_is_refused_untouched() {
    let directory = tempfile::tempdir().unwrap();
    let manifest_path = directory.path().join("cluster.toml");
    fs::write(&manifest_path, "format_version = 2").unwrap();
    run_command(directory.path(), "cluster up").assert_error(1, "format_version is 2");
    assert_eq!(
        fs::read_to_string(&manifest_path).unwrap(),
        "format_version = 2"
    );
    assert_eq!(list_paths(directory.path()), [manifest_path]);
}

#[test]
fn up_shows_the_log_of_a_node_that_cannot_start() {
    let cluster = TestCluster::create_with(|_| {});
    let _listener = std::net::TcpListener::bind(cluster.get_store_address(2)).unwrap();
    let output = cluster
        .run_command("cluster up")
        .assert_error(1, "store-2 exited during startup");
    assert!(
        output.stderr.contains("Address already in use"),
        "{}",
        output.stderr
    );
}

#[test]
fn usage_errors_exit_with_2() {
    for (arguments, expected_message) in [
        ("build status 7", "DATABASE-EPOCH-COUNTER"),
        ("build cap 0-1-1 fast", "expected a size"),
        ("build cap 0-1-1 0", "must be positive"),
        ("build prioritize 0-1-1 0", "1..=255"),
        ("build import --database 0 --relation 1", "<FILE>"),
        ("cluster drain-node compute-0", "expected a store node"),
        ("cluster override-quarantine store-0", "--disk-is-current"),
    ] {
        let output = run_command(Path::new("."), &format!("{arguments} --json"))
            .assert_error(2, expected_message);
        assert_eq!(output.parse_json()["exit_code"], 2);
    }
}

#[test]
fn completions_list_the_subcommands() {
    for shell in ["bash", "zsh", "fish"] {
        let script = run_command(Path::new("."), &format!("completions {shell}")).assert_success();
        assert!(script.get_text().contains("drain-node"), "{shell}");
    }
}
