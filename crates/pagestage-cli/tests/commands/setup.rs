//! `cluster init` and `cluster up` after an operator's mistake or an interruption.

use std::fs;
use std::path::Path;

use pagestage_cluster::CertificateAuthority;
use pagestage_proto::ClusterId;
use rustix::process::Signal;

use crate::harness::{CommandOutput, TestCluster, run_command, wait_until};

fn run_init(directory: &Path, hosts: &str) -> CommandOutput {
    run_command(
        directory,
        &format!("cluster init --dir site --renew-certificates --store-hosts {hosts}"),
    )
}

#[test]
fn init_refuses_to_mix_clusters_or_to_reuse_a_node_id() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    run_init(directory, "s0,s1,s2").assert_success();
    run_init(directory, "s0,s1,s2,s3").assert_success();
    run_init(directory, "s0,s1,s2,s4").assert_error(1, "is s3:7400");

    fs::rename(directory.join("site/admin"), directory.join("admin")).unwrap();
    run_init(directory, "s0,s1,s2,s3").assert_error(1, "site/admin/client.toml is missing");
    fs::rename(directory.join("admin"), directory.join("site/admin")).unwrap();

    CertificateAuthority::open_or_create(&directory.join("other"), ClusterId(1)).unwrap();
    fs::copy(
        directory.join("other/ca.key"),
        directory.join("site/ca/ca.key"),
    )
    .unwrap();
    run_init(directory, "s0,s1,s2,s3").assert_error(1, "has no certificate for the key");
}

#[test]
fn cluster_uses_an_authority_with_another_name_and_byte_order_marks() {
    let workspace = TestCluster::create_with(|_| {});
    CertificateAuthority::open_or_create(&workspace.get_path("site/ca"), ClusterId(1)).unwrap();
    let add_byte_order_mark = |name: &str| {
        let text = String::from_utf8(workspace.read_file(name)).unwrap();
        workspace.write_file(name, format!("\u{feff}{}", text.replace('\n', "\r\n")));
    };
    add_byte_order_mark("site/ca/ca.pem");
    add_byte_order_mark("site/ca/ca.key");
    // Each node also uses the following port.
    let hosts = [0, 2, 4].map(|index| workspace.get_store_address(index).to_string());
    workspace.run_json(&format!(
        "cluster init --dir site --data-dir data --store-hosts {}",
        hosts.join(",")
    ));
    for name in ["ca.pem", "admin.pem", "admin.key"] {
        add_byte_order_mark(&format!("site/admin/tls/{name}"));
    }
    let _nodes = [0, 1, 2].map(|index| {
        workspace.spawn_command(&format!(
            "store --config site/store-{index}/store-{index}.toml"
        ))
    });
    workspace.run_json("cluster bootstrap --cluster site/admin");
    wait_until("the cluster is healthy", || {
        let output = workspace.run_command("cluster status --cluster site/admin --json");
        output.parse_json()["healthy"] == true
    });
}

#[test]
fn killed_up_leaves_no_unrecorded_node() {
    let cluster = TestCluster::create_with(|options| options.compute_node_count = 0);
    let log_path = cluster.get_log_path(cluster.list_store_nodes()[0]);
    for delay_us in (0..2000).step_by(200) {
        let command = cluster.spawn_command("cluster up");
        // The log is created just before the node's process.
        while !log_path.exists() {
            std::thread::yield_now();
        }
        std::thread::sleep(std::time::Duration::from_micros(delay_us));
        command.send_signal(Signal::KILL);
        command.wait_for_exit();
        cluster.run_json("cluster up");
        cluster.run_json("cluster down");
        let address = cluster.get_store_address(0);
        assert!(
            std::net::TcpStream::connect(address).is_err(),
            "a node still listens on {address}"
        );
        fs::remove_file(&log_path).unwrap();
    }
}

#[test]
fn up_founds_no_second_cluster_on_empty_disks() {
    let cluster = TestCluster::create_with(|options| options.compute_node_count = 0);
    cluster.run_json("cluster up");
    cluster.run_json("cluster down");
    let directories = (cluster.list_store_nodes().into_iter())
        .map(|node| cluster.get_node_directory(node).join("data"));
    for directory in directories.clone() {
        fs::rename(&directory, directory.with_extension("unmounted")).unwrap();
    }
    wait_until("the store nodes ask for their disks", || {
        let output = cluster.run_command("cluster up --timeout 4s");
        output.assert_error(1, "store-0");
        let reason = cluster.check_readiness(cluster.list_store_nodes()[0]);
        reason.unwrap_err().contains("has heard of no cluster")
    });
    cluster.run_json("cluster down");
    for directory in directories {
        fs::remove_dir_all(&directory).unwrap();
        fs::rename(directory.with_extension("unmounted"), &directory).unwrap();
    }
    cluster.run_json("cluster up");
}

/// Follows "Replace the authority" in docs/guide/certificates.md.
#[test]
fn cluster_stays_healthy_during_the_replacement_of_its_authority() {
    let workspace = TestCluster::create_with(|_| {});
    let hosts = [0, 2, 4].map(|index| workspace.get_store_address(index).to_string());
    let run_init = |options: &str| {
        workspace.run_json(&format!(
            "cluster init --data-dir data --store-hosts {} {options}",
            hosts.join(",")
        ))
    };
    let write_authorities = |contents: &[u8]| {
        workspace.write_file("site/ca/ca.pem", contents);
        for name in ["store-0", "store-1", "store-2", "admin"] {
            workspace.write_file(&format!("site/{name}/tls/ca.pem"), contents);
        }
    };
    run_init("--dir site");
    let _nodes = [0, 1, 2].map(|index| {
        workspace.spawn_command(&format!(
            "store --config site/store-{index}/store-{index}.toml"
        ))
    });
    workspace.run_json("cluster bootstrap --cluster site/admin");
    let wait_until_healthy = || {
        wait_until("the cluster is healthy", || {
            let output = workspace.run_command("cluster status --cluster site/admin --json");
            output.parse_json()["healthy"] == true
        });
    };
    wait_until_healthy();

    run_init("--dir scratch");
    let new_authority = workspace.read_file("scratch/ca/ca.pem");
    let both_authorities = [workspace.read_file("site/ca/ca.pem"), new_authority.clone()].concat();
    write_authorities(&both_authorities);
    wait_until_healthy();

    workspace.write_file("site/ca/ca.key", workspace.read_file("scratch/ca/ca.key"));
    run_init("--dir site --renew-certificates");
    // A host with a new certificate must still accept those whose files have not been copied yet.
    assert_eq!(
        workspace.read_file("site/store-0/tls/ca.pem"),
        both_authorities
    );
    wait_until_healthy();

    write_authorities(&new_authority);
    wait_until_healthy();
}
