//! `pagestage demo`.

use std::fs;
use std::path::Path;

use pagestage_cluster::{ClusterLayout, fetch_health};
use rustix::process::Signal;

use crate::harness::{BackgroundCommand, create_command, list_paths, wait_until};

fn start_demo(temporary_directory: &Path) -> BackgroundCommand {
    BackgroundCommand::spawn(
        create_command(temporary_directory, "demo --query-processes 2 --json")
            .env("TMPDIR", temporary_directory),
    )
}

#[test]
fn demo_passes_and_leaves_no_file() {
    let directory = tempfile::tempdir().unwrap();
    let summary = start_demo(directory.path())
        .wait_for_exit()
        .assert_success()
        .parse_json();
    assert_eq!(summary["eviction_errors"], 0);
    assert!(summary["cross_process_evictions"].as_u64() > Some(0));
    assert!(summary["approximate_recall"].as_f64() > Some(0.8));
    for index in summary["indexes"].as_array().unwrap() {
        assert!(
            index["page_count"].as_u64() > Some(4 * 128),
            "{index} is not several times the pool"
        );
    }
    assert!(list_paths(directory.path()).is_empty());
}

#[test]
fn temporary_cluster_is_removed_after_sigkill_of_its_owner() {
    let directory = tempfile::tempdir().unwrap();
    let mut demo = start_demo(directory.path());
    demo.wait_for_stderr("[2/4]");
    demo.send_signal(Signal::STOP);
    let cluster_directory = fs::read_dir(directory.path())
        .unwrap()
        .next()
        .unwrap()
        .unwrap()
        .path();
    let layout = ClusterLayout::open(&cluster_directory).unwrap();
    let count_running_nodes = || {
        layout
            .list_nodes()
            .into_iter()
            .flat_map(|node| fetch_health(layout.get_monitoring_address(node)))
            .count()
    };
    assert_eq!(count_running_nodes(), 5);

    demo.send_signal(Signal::KILL);
    wait_until("the directory is removed", || !cluster_directory.exists());
    assert_eq!(count_running_nodes(), 0);
}
