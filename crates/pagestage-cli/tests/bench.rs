//! `pagestage bench` with real processes.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::Duration;

use pagestage::{BlockNumber, Fork, PAGE_SIZE};
use pagestage_bench::workload::Workload;
use pagestage_cluster::{ClusterOptions, LocalCluster, Node};
use pagestage_compute::Attachment;
use pagestage_fault::{Action, FaultController, Rule};
use serde_json::{Value, json};
use tempfile::TempDir;

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_pagestage");

fn get_workload_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads")
}

/// Returns a `bench` command whose temporary cluster is in `directory`.
fn create_command(directory: &TempDir, subcommand: &str) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command
        .args(["bench", subcommand, "--json"])
        .current_dir(directory)
        .env("TMPDIR", directory.path());
    command
}

fn create_smoke_command(directory: &TempDir, overrides: &[&str]) -> Command {
    let mut command = create_command(directory, "run");
    command.arg(get_workload_directory().join("smoke.toml"));
    command.args(
        overrides
            .iter()
            .flat_map(|assignment| ["--set", assignment]),
    );
    command
}

fn parse_report(output: &Output, expected_success: bool) -> Value {
    let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert_eq!(
        output.status.success(),
        expected_success,
        "{stderr}{}",
        report["failures"]
    );
    assert!(report.is_object(), "{stderr}");
    report
}

fn run_successfully(command: &mut Command) -> Value {
    parse_report(&command.output().unwrap(), true)
}

fn assert_error_contains(command: &mut Command, expected: &str) {
    let output = command.output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && stderr.contains(expected),
        "{stderr}"
    );
}

fn count_builds_with(report: &Value, field: &str) -> usize {
    report["builds"]
        .as_array()
        .unwrap()
        .iter()
        .filter(|build| !build[field].is_null())
        .count()
}

fn start_cluster() -> (LocalCluster, Attachment) {
    let cluster = LocalCluster::create_temporary(ClusterOptions {
        compute_node_count: 1,
        ..ClusterOptions::new(EXECUTABLE)
    })
    .unwrap();
    cluster.up().unwrap();
    let attachment =
        pagestage_compute::attach(cluster.get_node_directory(Node::Compute(0))).unwrap();
    (cluster, attachment)
}

#[test]
fn workload_files_are_valid() {
    let entries = get_workload_directory().read_dir().unwrap();
    let names: Vec<_> = entries
        .map(|entry| entry.unwrap().path())
        .filter(|path| path.extension() == Some("toml".as_ref()))
        .map(|path| Workload::load(&path, &[]).unwrap().name)
        .collect();
    assert!(names.contains(&"nightly".to_owned()), "{names:?}");
}

#[test]
fn smoke_workload_passes_in_every_mode_and_reports_compare() {
    const MODES: [&str; 4] = ["streamed", "overlapped", "fenced", "logged"];
    let directory = TempDir::new().unwrap();
    for mode in MODES {
        let overrides = [&format!("mode={mode}"), "run.kill_before_verification=true"];
        let report = run_successfully(&mut create_smoke_command(&directory, &overrides));
        assert_eq!(report["passed"], true);
        assert_eq!(count_builds_with(&report, "commit_lsn"), 9);
        assert!(count_builds_with(&report, "abort_reason") > 0);
        assert!(report["verified_page_count"].as_u64().unwrap() > 9 * 512);
        let counters = &report["counters"][0];
        assert_ne!(
            counters["buffer"]["cross_process_evictions"]
                .as_u64()
                .unwrap(),
            0
        );
        assert_eq!(
            counters["storage"]["uploaded_build_bytes"] != 0,
            matches!(mode, "streamed" | "overlapped")
        );
        assert_eq!(
            counters["storage"]["committed_builds"] == 0,
            mode == "logged"
        );
        fs::write(directory.path().join(mode), report.to_string()).unwrap();
    }
    assert_eq!(
        directory.path().read_dir().unwrap().count(),
        MODES.len(),
        "a cluster directory remains"
    );

    let comparison = run_successfully(
        create_command(&directory, "compare")
            .args(MODES)
            .args(["--report", "modes.html"]),
    );
    let page = fs::read_to_string(directory.path().join("modes.html")).unwrap();
    for (index, mode) in MODES.into_iter().enumerate() {
        assert_eq!(comparison["runs"][index]["mode"], mode);
        assert!(page.contains(&format!("smoke: {mode}")) && page.contains("<polyline"));
    }
}

#[test]
fn overwritten_pages_and_a_leaked_file_fail_the_run() {
    let (cluster, attachment) = start_cluster();
    let directory = TempDir::new().unwrap();
    let controller = FaultController::new(directory.path().join("faults")).unwrap();
    let paused_builder = controller
        .arm_point("buffer.write_back.after_write", Rule::once(Action::Pause))
        .unwrap();
    let run = create_command(&directory, "run")
        .arg(get_workload_directory().join("tiny-index.toml"))
        .args([
            "--set",
            "run.cycles=1",
            "--set",
            "roofline.probe_size=8MiB",
            "--cluster",
        ])
        .arg(cluster.get_directory())
        .env(pagestage_fault::DIRECTORY_VARIABLE, controller.directory())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();

    // The builder has flushed the first blocks of its index and has not published them.
    paused_builder
        .wait_for_hit(Duration::from_secs(60))
        .unwrap();
    let storage = attachment.storage();
    for descriptor in storage.list_relations().unwrap() {
        storage
            .write(
                descriptor.relation,
                Fork::MAIN,
                BlockNumber(0),
                &[&[1; PAGE_SIZE]],
            )
            .unwrap();
    }
    storage.flush_log().unwrap();
    fs::write(cluster.get_staging_directory(0).join("leaked"), b"").unwrap();
    drop(paused_builder);

    let report = parse_report(&run.wait_with_output().unwrap(), false);
    assert_eq!(report["passed"], false);
    assert_eq!(
        report["violations"],
        json!({"P1": 1, "P2": 1, "P3": 0, "P4": 0, "P5": 1})
    );
}

#[test]
fn run_on_a_running_cluster_preserves_existing_relations() {
    let (cluster, attachment) = start_cluster();
    let directory = TempDir::new().unwrap();
    let create_run = |assignment: &str| {
        let mut command = create_smoke_command(&directory, &["run.cycles=1", assignment]);
        command.arg("--cluster").arg(cluster.get_directory());
        command
    };
    let storage = attachment.storage();
    storage
        .create(
            pagestage::RelationNumber(5),
            pagestage::RelationKind::Permanent,
        )
        .unwrap();
    let expected_relations = storage.list_relations().unwrap();

    assert_error_contains(
        &mut create_run("relations.first_number=1"),
        "has relation 5",
    );
    assert_error_contains(
        &mut create_run("run.kill_before_verification=true"),
        "refused with --cluster",
    );
    assert_error_contains(
        create_run("run.seed=2").arg("--start-at=2001-01-01T00:00:00Z"),
        "after --start-at",
    );
    run_successfully(&mut create_run("run.finish_together=true"));
    assert_eq!(storage.list_relations().unwrap(), expected_relations);

    run_successfully(create_run("relations.first_number=1").arg("--drop-existing"));
    assert_eq!(storage.list_relations().unwrap(), []);
}

#[test]
fn peers_report_one_run_with_a_builder_and_a_bystander() {
    let cluster = LocalCluster::create_temporary(ClusterOptions {
        compute_node_count: 2,
        ..ClusterOptions::new(EXECUTABLE)
    })
    .unwrap();
    cluster.up().unwrap();
    let directory = TempDir::new().unwrap();
    let overrides = [
        "run.cycles=1",
        "run.finish_together=true",
        "builds.*.nodes=[1]",
    ];
    let runs = [0, 1].map(|index| {
        create_smoke_command(&directory, &overrides)
            .args(["--peers=0,1", "--run-id=test", "--cluster"])
            .arg(cluster.get_directory())
            .arg("--node-dir")
            .arg(cluster.get_node_directory(Node::Compute(index)))
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap()
    });
    let [bystander, builder] = std::thread::scope(|scope| {
        runs.map(|run| scope.spawn(|| run.wait_with_output().unwrap()))
            .map(|thread| parse_report(&thread.join().unwrap(), true))
    });
    assert_eq!(count_builds_with(&bystander, "commit_lsn"), 2);
    for field in ["bound", "verified_page_count"] {
        assert_eq!(bystander[field], builder[field], "{field}");
    }
    assert_eq!(bystander["bound"]["verdict"], "inconclusive");
    let figures = bystander["bound"]["figures"].as_array().unwrap();
    for group in ["builders", "bystanders"] {
        assert!(figures.iter().any(|figure| figure["group"] == group));
    }
}

#[test]
fn builds_commit_despite_each_kind_of_fault() {
    let directory = TempDir::new().unwrap();
    for (kind, trigger) in [
        ("kill", "publish_progress = 0.1"),
        ("pause", "publish_progress = 0.1"),
        ("partition", "write_progress = 0.5"),
        ("disk_loss", "publish_progress = 0.1"),
        ("full_disk", "time = '0s'"),
    ] {
        let faults = format!(
            "faults=[{{kind = '{kind}', store_node = 1, at.{trigger}, duration = '500ms'}}]"
        );
        // The delayed build keeps the cycle running while the others reach the trigger.
        let overrides = [
            "mode=streamed",
            "run.cycles=1",
            "builds.1.start=1s",
            &faults,
            "foreground.mix={point_read = 72, range_read = 2, logged_write = 5, local_write = 10, building_read = 1, index_read = 7, index_write = 1, foreign_index_read = 2, latest_read = 10}",
        ];
        let report = run_successfully(&mut create_smoke_command(&directory, &overrides));
        assert_eq!(report["faults"][0]["kind"], kind);
        assert!(
            report["faults"][0]["max_latency_ms"]["latest_read"]["0"].is_f64(),
            "{report}"
        );
        assert_eq!(count_builds_with(&report, "commit_lsn"), 3);
    }
}

#[test]
fn errors_name_their_cause() {
    let directory = TempDir::new().unwrap();
    assert_error_contains(
        &mut create_smoke_command(&directory, &["run.cylces=1"]),
        "cylces",
    );
    assert_error_contains(
        &mut create_smoke_command(&directory, &["compute.buffer.szie=1"]),
        "szie",
    );
    assert_error_contains(
        &mut create_smoke_command(&directory, &["run.control=1h", "run.timeout=1s"]),
        "run.timeout",
    );
    assert_error_contains(
        create_smoke_command(&directory, &[]).arg("--report=absent/plot.html"),
        "parent directory",
    );
    assert_error_contains(
        create_command(&directory, "compare").arg("absent.json"),
        "absent.json",
    );
}

#[test]
fn micro_benchmark_measures_every_operation() {
    let directory = TempDir::new().unwrap();
    let arguments = [
        "--processes=2",
        "--relations=100",
        "--size=1MiB",
        "--duration=20ms",
        "--repetitions=2",
        "--sequential",
        "--set=buffer.size=256KiB",
    ];
    let report = run_successfully(create_command(&directory, "micro").args(arguments));
    for pointer in [
        "/write/1/time_ratio",
        "/read/1/time_ratio",
        "/sequential/pool_append/1/time_ratio",
        "/cache_hit/1/operations_per_second",
    ] {
        assert!(
            report.pointer(pointer).and_then(Value::as_f64) > Some(0.0),
            "{pointer}: {report}"
        );
    }
}

#[test]
fn queries_read_the_indexes_of_other_nodes_over_tls() {
    let directory = TempDir::new().unwrap();
    let overrides = [
        "topology.tls=true",
        "foreground.mix={point_read = 50, foreign_index_read = 50}",
    ];
    run_successfully(&mut create_smoke_command(&directory, &overrides));
}
