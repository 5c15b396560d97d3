//! Seeded fault schedules, the crash point sweep, and proof that the checker detects bugs.

use std::process::Command;
use std::time::Duration;

use pagestage_audit::{Property, RunOptions, run_mutation_schedule};
use pagestage_cluster::{ClusterOptions, LocalCluster};
use pagestage_fault::Mutation;
use serde_json::{Value, json};

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_pagestage");

/// Runs `pagestage fault`, and returns its exit code and report.
fn run_fault_command(arguments: &str) -> (i32, Value) {
    let mut command = Command::new(EXECUTABLE);
    let output = command
        .args(["fault", "--json"])
        .args(arguments.split(' '))
        .output()
        .unwrap();
    eprint!("{}", String::from_utf8_lossy(&output.stderr));
    (
        output.status.code().unwrap(),
        serde_json::from_slice(&output.stdout).unwrap(),
    )
}

#[test]
fn seeded_schedules_keep_every_promise() {
    let (exit_code, report) = run_fault_command("run --seeds 0..12 --timeout 2m");
    assert_eq!((exit_code, &report["failed_runs"]), (0, &json!([])));
    assert_eq!(report["run_count"], 12);
    assert_ne!(report["faults"], json!({}));
    for name in [
        "builds_committed",
        "builds_aborted",
        "latest_reads",
        "pages_read",
        "pages_on_store_disks",
        "page_cache_hits",
        "page_cache_adopted_pages",
        "page_cache_evictions",
    ] {
        assert!(
            report["counts"][name].as_u64() > Some(0),
            "{name}: {report}"
        );
    }
}

fn assert_extra_voters_keep_every_promise(seeds: &str, second_failure_count: u64) {
    let (exit_code, report) =
        run_fault_command(&format!("run --extra-voters --seeds {seeds} --timeout 2m"));
    assert_eq!((exit_code, &report["failed_runs"]), (0, &json!([])));
    assert_eq!(report["counts"]["second_failures"], second_failure_count);
}

/// Each of the four live nodes crashes, and one loses its disk. A seeded schedule follows.
#[test]
fn six_voters_survive_a_dead_zone_plus_a_crash_or_a_lost_disk() {
    assert_extra_voters_keep_every_promise("0", 5);
}

#[test]
fn four_voters_survive_a_dead_node_plus_a_crash_or_a_lost_disk() {
    assert_extra_voters_keep_every_promise("1", 4);
}

#[test]
fn crash_at_every_fault_point_keeps_every_promise() {
    let (exit_code, report) = run_fault_command("sweep --timeout 2m");
    assert_eq!((exit_code, &report["failed_runs"]), (0, &json!([])));
    // `manager.finish.write_incomplete` has a second pair of crashes.
    assert_eq!(
        report["counts"]["crashes_at_fault_points"],
        2 * (report["run_count"].as_u64().unwrap() + 1)
    );
}

#[test]
fn load_and_check_work_on_a_running_tls_cluster() {
    let options = ClusterOptions {
        tls: true,
        compute_node_count: 1,
        ..ClusterOptions::new(EXECUTABLE)
    };
    let cluster = LocalCluster::create_temporary(options).unwrap();
    let directory = cluster.get_directory().display();
    let load = format!(
        "load --cluster {directory} --database 0 --duration 300ms --max-build-pages 300 --history {directory}"
    );
    for _ in 0..2 {
        cluster.kill_all_nodes().unwrap();
        cluster.up().unwrap();
        assert_eq!(run_fault_command(&format!("{load}/history")).0, 0);
    }
    let (exit_code, report) = run_fault_command(&format!(
        "check --cluster {directory} --history {directory}/history"
    ));
    assert_eq!((exit_code, &report["violations"]), (0, &json!([])));
    assert!(
        report["counts"]["builds_committed"].as_u64() >= Some(4),
        "{report}"
    );

    let (_, report) = run_fault_command(&format!("{load}/other"));
    assert!(
        report["error"]
            .as_str()
            .unwrap()
            .contains("has no history of it"),
        "{report}"
    );
    let (_, report) = run_fault_command(&format!("check --history {directory}/other"));
    assert!(
        report["error"]
            .as_str()
            .unwrap()
            .contains("holds no history"),
        "{report}"
    );

    std::fs::write(format!("{directory}/other/leftover.segment"), "").unwrap();
    let (exit_code, report) = run_fault_command(&format!(
        "check --history {directory}/history --staging {directory}/other --timeout 0s"
    ));
    assert_eq!(
        (exit_code, &report["violations"][0]["property"]),
        (1, &json!("P2"))
    );
}

#[test]
fn invalid_arguments_are_refused() {
    for (arguments, expected) in [
        ("run --seeds 5..5", "the range is empty"),
        ("run --jobs 0", "--jobs"),
        ("sweep --points x", "no fault point"),
    ] {
        let (exit_code, report) = run_fault_command(arguments);
        assert_ne!(exit_code, 0);
        assert!(
            report["error"].as_str().unwrap().contains(expected),
            "{report}"
        );
    }
}

/// Asserts that the schedule passes without `mutation`, and violates one of `expected` with it.
fn assert_detected(mutation: Mutation, expected: &[Property]) {
    let run_schedule = |is_active, timeout| {
        let options = RunOptions {
            executable: EXECUTABLE.into(),
            temporary_parent: None,
            output_directory: None,
            timeout,
        };
        run_mutation_schedule(mutation, is_active, &options)
            .unwrap()
            .check
            .violations
    };
    let violations = run_schedule(false, Duration::from_mins(2));
    assert!(violations.is_empty(), "{violations:#?}");
    // A cluster that has lost data may never make progress again, and then uses the whole timeout.
    let violations = run_schedule(true, Duration::from_secs(20));
    let violation = violations
        .iter()
        .find(|violation| expected.contains(&violation.property));
    println!(
        "{}",
        violation.unwrap_or_else(|| panic!("{mutation} was not detected: {violations:#?}"))
    );
}

#[test]
fn checker_detects_a_missing_state_recheck() {
    assert_detected(Mutation::SkipStateRecheck, &[Property::P1]);
}

#[test]
fn checker_detects_a_missing_fence() {
    assert_detected(Mutation::SkipFence, &[Property::P1]);
}

#[test]
fn checker_detects_a_missing_cache_pin() {
    assert_detected(Mutation::SkipCachePin, &[Property::P3, Property::P4]);
}

#[test]
fn checker_detects_an_acknowledgement_before_fsync() {
    assert_detected(
        Mutation::AcknowledgeBeforeFsync,
        &[Property::P1, Property::P5],
    );
}

#[test]
fn checker_detects_a_commit_before_extents_are_durable() {
    assert_detected(Mutation::CommitBeforeExtentsDurable, &[Property::P5]);
}

#[test]
fn checker_detects_a_missing_directory_sync() {
    assert_detected(Mutation::SkipExtentDirectorySync, &[Property::P5]);
}

#[test]
fn checker_detects_a_replaced_writer_without_fencing() {
    assert_detected(
        Mutation::SkipWriterFencing,
        &[Property::BuildStatus, Property::P5],
    );
}

#[test]
fn checker_detects_a_write_that_bypasses_the_page_cache() {
    assert_detected(Mutation::SkipWriteInvalidation, &[Property::L2]);
}

#[test]
fn checker_detects_a_truncation_that_bypasses_the_page_cache() {
    assert_detected(Mutation::SkipTruncateInvalidation, &[Property::L2]);
}

#[test]
fn checker_detects_a_stale_fill() {
    assert_detected(Mutation::SkipFillCheck, &[Property::L2]);
}

#[test]
fn checker_detects_a_vote_from_an_old_disk() {
    assert_detected(Mutation::VoteFromOldDisk, &[Property::P1, Property::P5]);
}

#[test]
fn checker_detects_a_vote_from_a_replaced_process() {
    assert_detected(
        Mutation::AcceptReplacedProcess,
        &[Property::P1, Property::P5],
    );
}

#[test]
fn checker_detects_a_replica_of_a_lost_history() {
    assert_detected(Mutation::IgnoreHistory, &[Property::History]);
}

#[test]
fn checker_detects_a_lost_lsn_that_an_attach_uses_again() {
    assert_detected(Mutation::ReuseLsnsAfterRestart, &[Property::History]);
}

#[test]
fn checker_detects_a_lost_lsn_that_a_surviving_writer_uses_again() {
    assert_detected(Mutation::ReuseLsnsAfterTakeover, &[Property::History]);
}

#[test]
fn checker_detects_a_truncation_after_a_failed_read() {
    assert_detected(
        Mutation::TruncateAfterReadError,
        &[Property::P1, Property::P5],
    );
}
