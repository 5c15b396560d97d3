//! Status and control of running builds.

use pagestage_cluster::Node;
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{TestCluster, generate_pages};

#[test]
fn controls_take_effect_and_the_live_view_shows_them() {
    let cluster = TestCluster::start();
    let pages = generate_pages(1, 1024);
    let (mut import, build_id) = cluster.start_import(7, &pages);
    let mut watch = cluster.spawn_command("build list --watch");
    assert!(watch.wait_for_stdout(&build_id).contains("writing"));
    cluster
        .run_command("relation verify --database 0 --relation 7")
        .assert_exit_code(3);
    cluster
        .run_command("build import --database 0 --relation 7 --replace --page-count 1 -")
        .assert_error(1, &build_id);

    assert_eq!(
        cluster.run_json(&format!("build pause {build_id}"))["paused"],
        true
    );
    import.close_stdin();
    cluster.wait_for_build(&build_id, |status| {
        status["phase"] != "writing" && status["wait_reason"] == "paused"
    });
    assert_eq!(
        cluster.run_json(&format!("build prioritize {build_id} 5"))["priority"],
        5
    );
    assert_eq!(
        cluster.run_json(&format!("build cap {build_id} 2MiB/s"))["rate_cap"],
        2 << 20
    );
    watch.wait_for_stdout("paused, capped at 2.0 MiB/s, priority 5");
    assert_eq!(
        cluster.run_json(&format!("build cap {build_id} none"))["rate_cap"],
        Value::Null
    );
    assert_eq!(
        cluster.run_json("build list")["builds"][0]["outcome"],
        "running"
    );

    cluster.run_json(&format!("build resume {build_id}"));
    let status = cluster.run_json(&format!("build status {build_id} --wait"));
    assert_eq!(
        status["commit_lsn"],
        import.wait_for_exit().assert_success().parse_json()["commit_lsn"]
    );
    watch.wait_for_stdout("committed");
    watch.send_signal(Signal::INT);
    watch.wait_for_exit().assert_success();

    cluster
        .run_command(&format!("build abort {build_id}"))
        .assert_error(1, "already committed");
    cluster
        .run_command(&format!("build cap {build_id} 1MiB"))
        .assert_error(1, "already committed");
    cluster
        .run_command("build status 0-99-1")
        .assert_error(1, "no record of build 0-99-1");
    cluster.assert_contents(7, &pages);
}

#[test]
fn aborted_replacement_leaves_no_file_and_keeps_the_live_relation() {
    let cluster = TestCluster::start();
    let live_pages = generate_pages(1, 5);
    cluster.import_pages(7, &live_pages);
    for is_publishing in [false, true] {
        for (signal, expected_exit_code) in [
            (None, Some(1)),
            (Some(Signal::INT), Some(130)),
            (Some(Signal::KILL), None),
        ] {
            let (mut import, build_id) = cluster.start_import(7, &generate_pages(2, 1024));
            if is_publishing {
                cluster.run_json(&format!("build pause {build_id}"));
                import.close_stdin();
                cluster.wait_for_build(&build_id, |status| status["phase"] != "writing");
            }
            match signal {
                Some(signal) => import.send_signal(signal),
                None => {
                    assert_eq!(
                        cluster.run_json(&format!("build abort {build_id}"))["abort_reason"],
                        "operator"
                    );
                    import.close_stdin();
                }
            }
            let output = import.wait_for_exit();
            assert_eq!(output.exit_code, expected_exit_code, "{}", output.stderr);
            let status = cluster
                .run_command(&format!("build status {build_id} --wait --json"))
                .assert_exit_code(1);
            assert_eq!(status.parse_json()["outcome"], "aborted");
            cluster.run_json(&format!("build abort {build_id}"));
            cluster.wait_for_empty_staging();
            cluster.assert_contents(7, &live_pages);
        }
    }
}

#[test]
fn import_fails_when_its_compute_node_dies() {
    let cluster = TestCluster::start();
    let (mut import, build_id) = cluster.start_import(7, &generate_pages(1, 1024));
    cluster.kill_node(Node::Compute(0)).unwrap();
    import.close_stdin();
    import
        .wait_for_exit()
        .assert_error(1, "compute node has stopped");
    cluster.run_json("cluster up");
    assert_eq!(
        cluster.run_json(&format!("build status {build_id}"))["outcome"],
        "aborted"
    );
    cluster.wait_for_empty_staging();
}

#[test]
fn ended_build_keeps_its_history_across_a_restart_of_all_nodes() {
    let cluster = TestCluster::start();
    let (mut import, build_id) = cluster.start_import(7, &generate_pages(1, 1024));
    cluster.run_json(&format!("build pause {build_id}"));
    import.close_stdin();
    cluster.wait_for_build(&build_id, |status| status["phase"] == "uploading");
    // Each control takes a heartbeat, which samples the wait.
    cluster.run_json(&format!("build prioritize {build_id}"));
    cluster.run_json(&format!("build resume {build_id}"));
    import.wait_for_exit().assert_exit_code(0);
    cluster.down().unwrap();
    cluster.up().unwrap();

    let status = cluster.run_json(&format!("build status {build_id}"));
    let get_seconds = |pointer| status.pointer(pointer).unwrap().as_f64().unwrap();
    assert!(get_seconds("/wait_seconds/paused") > 0.0, "{status}");
    assert!(get_seconds("/phase_seconds/uploading") < get_seconds("/elapsed_seconds"));
    let start_time = status["start_time"].as_str().unwrap();
    assert!(humantime::parse_rfc3339(start_time).unwrap() <= std::time::SystemTime::now());
    assert_eq!(cluster.run_json("build list")["builds"][0], status);
    assert_eq!(
        cluster.run_json("build list --limit 0")["builds"],
        serde_json::json!([])
    );
    let text = cluster
        .run_command(&format!("build status {build_id}"))
        .stdout;
    let text = String::from_utf8(text).unwrap();
    assert!(
        text.contains("waiting: paused") && text.contains(start_time),
        "{text}"
    );
}
