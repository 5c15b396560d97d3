//! SIGHUP, certificate renewal and a failing standard error.

use std::fs::{self, File};
use std::process::Stdio;
use std::time::SystemTime;

use pagestage_cluster::{CertificateAuthority, Node, fetch_metrics};
use pagestage_proto::{DatabaseId, StoreNodeId};
use pagestage_transport::Role;
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{TestCluster, create_command, generate_pages, wait_until};

/// Returns the value of the sample `name`, or `None` if the node does not answer or lacks it.
fn get_metric(cluster: &TestCluster, node: Node, name: &str) -> Option<u64> {
    let metrics = fetch_metrics(cluster.get_monitoring_address(node)).ok()?;
    (metrics.lines()).find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
}

/// Sends SIGHUP to every node, and waits until each has logged `expected_message`.
fn reload_nodes(cluster: &TestCluster, expected_message: &str) {
    for node in cluster.list_nodes() {
        let pid = cluster.get_pid(node).unwrap();
        kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::HUP).unwrap();
        wait_until(expected_message, || {
            assert_eq!(cluster.get_pid(node), Some(pid), "{node} has exited");
            let log = fs::read_to_string(cluster.get_log_path(node)).unwrap();
            log.contains(expected_message)
        });
    }
}

#[test]
fn sighup_applies_valid_rate_settings_only() {
    let cluster = TestCluster::start();
    let append_to_configs = |text: &str| {
        for node in cluster.list_nodes() {
            let path = cluster.get_config_path(node);
            fs::write(&path, fs::read_to_string(&path).unwrap() + text).unwrap();
        }
    };
    let has_rate = || {
        let metrics = fetch_metrics(cluster.get_monitoring_address(Node::Store(0))).unwrap();
        metrics.contains("pagestage_bulk_credit_rate_bytes 7000000\n")
    };
    append_to_configs("\n[pacing]\nmax_rate = '7 MB'\n");
    reload_nodes(&cluster, "the rate settings are in use");
    wait_until("the store node has the new rate", has_rate);
    append_to_configs("min_rate = 0\n");
    reload_nodes(&cluster, "the previous rate settings remain");
    assert!(has_rate());
}

#[test]
fn sighup_does_not_end_a_node_without_tls() {
    let cluster = TestCluster::start();
    reload_nodes(&cluster, "no TLS files to reload");
    cluster.import_pages(7, &generate_pages(1, 1));
}

#[test]
fn sighup_reloads_certificates_and_keeps_them_if_the_files_are_invalid() {
    let cluster = TestCluster::start_with(|options| options.tls = true);
    let pages = generate_pages(1, 500);
    let (mut import, _) = cluster.start_import(7, &pages);
    let get_days_to_expiry = |node, file| {
        let name = format!("pagestage_tls_expiry_timestamp_seconds{{file=\"{file}\"}}");
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
        (get_metric(&cluster, node, &name).unwrap() - now).div_ceil(86400)
    };
    for node in cluster.list_nodes() {
        assert_eq!(get_days_to_expiry(node, "certificate"), 5 * 365);
        assert_eq!(get_days_to_expiry(node, "ca_certificate"), 20 * 365);
    }

    // With a new authority, no connection succeeds unless both of its ends have reloaded.
    let cluster_id = cluster.load_client_config().unwrap().cluster_id;
    let authority =
        CertificateAuthority::open_or_create(&cluster.get_path("new-ca"), cluster_id).unwrap();
    let store_roles = [0, 1, 2].map(|index| Role::Store(StoreNodeId(index)));
    let roles = [
        &store_roles[..],
        &[Role::Writer(DatabaseId(0)), Role::Admin],
    ]
    .concat();
    let issue_certificate = |role| authority.issue_certificate(role, None, cluster.get_directory());
    let configs = Vec::from_iter(
        roles
            .into_iter()
            .map(|role| issue_certificate(role).unwrap()),
    );
    reload_nodes(&cluster, "the TLS files are in use");

    for config in &configs[..4] {
        fs::write(&config.private_key, "truncated").unwrap();
    }
    reload_nodes(&cluster, "the TLS files are not usable");
    for node in cluster.list_nodes() {
        assert_eq!(
            get_metric(&cluster, node, "pagestage_tls_files_usable"),
            Some(0)
        );
    }
    import.close_stdin();
    import.wait_for_exit().assert_success();
    cluster.assert_contents(7, &pages);
}

#[test]
fn compute_node_reports_that_it_is_not_attached() {
    let cluster = TestCluster::create_with(|_| {});
    let wait_for_value = |expected_value| {
        wait_until("the metric has the expected value", || {
            get_metric(&cluster, Node::Compute(0), "pagestage_compute_attached")
                == Some(expected_value)
        })
    };
    cluster.spawn_node(Node::Compute(0), &[]).unwrap();
    wait_for_value(0);
    cluster.up().unwrap();
    wait_for_value(1);
}

/// Returns outputs whose writes fail with ENOSPC and with EPIPE.
fn create_failing_outputs() -> [Stdio; 2] {
    let full_device = File::options().write(true).open("/dev/full").unwrap();
    let (_, closed_pipe) = std::io::pipe().unwrap();
    [full_device.into(), closed_pipe.into()]
}

#[test]
fn commands_succeed_although_standard_error_fails() {
    for stderr in create_failing_outputs() {
        let directory = tempfile::tempdir().unwrap();
        let output = create_command(directory.path(), "demo --query-processes 1 --json")
            .env("TMPDIR", directory.path())
            .stderr(stderr)
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

#[test]
fn nodes_serve_although_standard_error_fails() {
    let cluster = TestCluster::create_with(|_| {});
    for node in cluster.list_nodes() {
        let log_path = cluster.get_log_path(node);
        fs::create_dir_all(log_path.parent().unwrap()).unwrap();
        std::os::unix::fs::symlink("/dev/full", &log_path).unwrap();
        cluster.spawn_node(node, &[]).unwrap();
        // A failed test prints the log, and reading the device would never end.
        fs::remove_file(log_path).unwrap();
    }
    cluster.run_json("cluster bootstrap");
    wait_until("all nodes are ready", || {
        (cluster.list_nodes().into_iter()).all(|node| cluster.check_readiness(node).is_ok())
    });
    let pages = generate_pages(1, 500);
    cluster.import_pages(7, &pages);
    cluster.assert_contents(7, &pages);
}

#[test]
fn interrupt_withdraws_a_request_to_a_paused_service() {
    let cluster = TestCluster::start_with(|_| {});
    let (node, number) = (Node::Compute(0), pagestage_proto::RelationNumber(1));
    let attachment = pagestage_compute::attach(cluster.get_node_directory(node)).unwrap();
    let manager = attachment.storage();
    assert_eq!(manager.lookup_relation(number), Ok(None));
    cluster.pause_node(node).unwrap();
    let task_directory = format!("/proc/{}/task", cluster.get_pid(node).unwrap());
    wait_until("every thread of the service has stopped", || {
        std::fs::read_dir(&task_directory).unwrap().all(|task| {
            std::fs::read_to_string(task.unwrap().path().join("stat"))
                .is_ok_and(|status| status.contains(") T "))
        })
    });
    manager.set_interrupt_callback(|| true);
    let caller = manager.clone();
    let call =
        std::thread::spawn(move || caller.create(number, pagestage::RelationKind::Permanent));
    wait_until("the call returns", || call.is_finished());
    assert_eq!(call.join().unwrap(), Err(pagestage::Error::Interrupted));

    cluster.resume_node(node).unwrap();
    manager.set_interrupt_callback(|| false);
    manager
        .create(number, pagestage::RelationKind::Permanent)
        .unwrap();
}
