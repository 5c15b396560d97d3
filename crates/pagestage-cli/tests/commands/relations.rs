//! Import, export, list, verify and drop.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use pagestage::RelationKind;
use pagestage_buffer::PageId;
use pagestage_cluster::Node;
use pagestage_fault::{Action, FaultController, Rule};
use pagestage_proto::{BlockNumber, Fork, PAGE_SIZE, RelationNumber, WriterId};
use rustix::process::Signal;

use crate::harness::{TestCluster, create_command, generate_pages, list_paths};

#[test]
fn export_returns_the_concatenated_inputs_from_the_store_alone() {
    let cluster = TestCluster::start_with(|options| {
        options.compute_overrides = toml::toml! { staging.segment_size = "3 MiB" }
    });
    let inputs = [
        generate_pages(1, 2100),
        Vec::new(),
        vec![0; 300 * PAGE_SIZE],
        generate_pages(2, 1),
    ];
    for (file_name, pages) in ["a", "b", "c", "d"].into_iter().zip(&inputs) {
        cluster.write_file(file_name, pages);
    }
    let report = cluster.run_json("build import --cluster . --database 0 --relation 7 a b c d");
    assert_eq!(report["page_count"], 2401);
    assert!(
        report["build_id"].is_string()
            && report["commit_lsn"].is_u64()
            && report["publish_seconds"].is_f64()
    );
    cluster.wait_for_empty_staging();

    cluster.kill_node(Node::Compute(0)).unwrap();
    cluster.assert_contents(7, &inputs.concat());
    let piped_output = cluster
        .run_command("relation export --database 0 --relation 7 --output -")
        .assert_success();
    assert!(piped_output.stdout == inputs.concat());
    cluster
        .run_command("relation export --database 0 --relation 7 --output /dev/full")
        .assert_error(1, "No space left");
    cluster
        .run_command("build import --database 0 --relation 8 a")
        .assert_error(1, "no compute node is running");
}

#[test]
fn replace_and_drop_keep_history_readable() {
    let cluster = TestCluster::start();
    let (old_pages, new_pages) = (generate_pages(1, 40), generate_pages(2, 3));
    let old_lsn = cluster.import_pages(7, &old_pages)["commit_lsn"]
        .as_u64()
        .unwrap();
    let old_digest =
        cluster.run_json("relation verify --database 0 --relation 7")["digest"].clone();
    let new_lsn = cluster.import_pages(7, &new_pages)["commit_lsn"]
        .as_u64()
        .unwrap();
    cluster.assert_contents(7, &new_pages);

    let listing = cluster.run_json("relation list");
    assert_eq!(listing["relations"].as_array().unwrap().len(), 1);
    assert_eq!(listing["relations"][0]["page_count"], 3);
    assert_eq!(listing["relations"][0]["created_lsn"], new_lsn);
    assert_ne!(
        cluster.run_json("relation verify --database 0 --relation 7")["digest"],
        old_digest
    );

    cluster.run_json("relation drop --database 0 --relation 7");
    assert_eq!(
        cluster.run_command("relation list --database 0").get_text(),
        "No relations.\n"
    );
    for command in ["drop", "verify", "export --output output"] {
        cluster
            .run_command(&format!("relation {command} --database 0 --relation 7"))
            .assert_error(3, "relation 7 does not exist");
    }

    let export_at = |lsn| {
        cluster.run_command(&format!(
            "relation export --database 0 --relation 7 --lsn {lsn} --output -"
        ))
    };
    export_at(old_lsn - 1).assert_exit_code(3);
    assert!(export_at(new_lsn - 1).assert_success().stdout == old_pages);
    assert!(export_at(new_lsn).assert_success().stdout == new_pages);
    export_at(u64::MAX >> 1).assert_error(1, "past the end of the log");

    let verification = cluster.run_json(&format!(
        "relation verify --database 0 --relation 7 --lsn {old_lsn} --all-replicas"
    ));
    assert_eq!(verification["digest"], old_digest);
    assert_eq!(
        verification["compared_replicas"].as_array().unwrap().len(),
        3
    );
}

#[test]
fn invalid_imports_name_the_cause_and_keep_the_live_relation() {
    let cluster = TestCluster::start_with(|options| {
        options.compute_overrides = toml::toml! { staging.quota = "16 MiB" }
    });
    let pages = generate_pages(1, 5);
    cluster.import_pages(7, &pages);
    cluster.write_file("partial", vec![1; PAGE_SIZE + 1]);
    cluster.write_file("empty", []);
    fs::File::create(cluster.get_path("large"))
        .unwrap()
        .set_len(64 << 20)
        .unwrap();

    for (arguments, expected_message) in [
        ("--database 0 input", "pass --replace"),
        (
            "--database 0 --replace input partial",
            "partial has 8193 bytes",
        ),
        (
            "--database 0 --replace input missing",
            "cannot read missing",
        ),
        ("--database 0 --replace logs", "logs is a directory"),
        ("--database 0 --replace empty", "the input is empty"),
        (
            "--database 0 --replace --page-count 0 -",
            "the input is empty",
        ),
        ("--database 0 --replace large", "staging.quota"),
        ("--database 9 input", "compute node of database 9"),
    ] {
        let output = cluster
            .run_command(&format!("build import --json --relation 7 {arguments}"))
            .assert_error(1, expected_message);
        assert!(
            output.parse_json()["error"]
                .as_str()
                .unwrap()
                .contains(expected_message)
        );
    }
    let (mut import, _) = cluster.start_import(7, &[1; PAGE_SIZE + 1]);
    import.close_stdin();
    import.wait_for_exit().assert_error(1, "8193 bytes");

    cluster.assert_contents(7, &pages);
    cluster.wait_for_empty_staging();
}

#[test]
fn failed_export_leaves_the_output_file_untouched() {
    let cluster = TestCluster::start();
    let pages = generate_pages(1, 5);
    cluster.import_pages(7, &pages);
    cluster.write_file("output", "previous");
    for (arguments, expected_exit_code, expected_message) in [
        (
            "--database 0 --relation 8 --output output",
            3,
            "relation 8 does not exist",
        ),
        (
            "--database 9 --relation 7 --output output",
            3,
            "database 9 does not exist",
        ),
        (
            "--database 0 --relation 7 --fork 9 --output output",
            1,
            "no fork 9",
        ),
        (
            "--database 0 --relation 7 --output missing/output",
            1,
            "cannot write missing/output",
        ),
        (
            "--database 0 --relation 7 --output logs",
            1,
            "cannot write logs",
        ),
        (
            "--database 0 --relation 7 --output - --json",
            1,
            "standard output",
        ),
    ] {
        cluster
            .run_command(&format!("relation export {arguments}"))
            .assert_error(expected_exit_code, expected_message);
    }
    assert_eq!(cluster.read_file("output"), b"previous");
    assert!(
        !list_paths(cluster.get_directory())
            .iter()
            .any(|path| path.to_string_lossy().contains(".pagestage-export-"))
    );

    std::os::unix::fs::symlink("output", cluster.get_path("link")).unwrap();
    cluster.run_json("relation export --database 0 --relation 7 --output link");
    assert!(cluster.read_file("output") == pages);
}

#[test]
fn killed_export_leaves_no_file() {
    let cluster = TestCluster::start_with(|options| options.fault_injection = true);
    cluster.import_pages(7, &generate_pages(1, 5));
    fs::create_dir(cluster.get_path("exports")).unwrap();
    let faults = [0, 1, 2].map(|index| {
        FaultController::new(cluster.get_fault_directory(Node::Store(index)))
            .and_then(|faults| {
                faults.arm_point("database.images.read", Rule::always(Action::Pause))
            })
            .unwrap()
    });
    let export =
        cluster.spawn_command("relation export --database 0 --relation 7 --output exports/7");
    crate::harness::wait_until("the export reads pages", || {
        faults.iter().any(|fault| fault.count_hits() > 0)
    });
    export.send_signal(Signal::KILL);
    export.wait_for_exit();
    assert_eq!(
        fs::read_dir(cluster.get_path("exports")).unwrap().count(),
        0
    );
}

#[test]
fn export_outlasts_the_retention_period_of_a_replaced_relation() {
    let cluster = TestCluster::start_with(|options| {
        options.store_overrides = toml::toml! { database.retention = "0s" }
    });
    let pages = generate_pages(1, 2000);
    let commit_lsn = cluster.import_pages(7, &pages)["commit_lsn"]
        .as_u64()
        .unwrap();
    // Nothing reads the pipe yet, so the export stops after its first ranges.
    let export = create_command(
        cluster.get_directory(),
        "relation export --database 0 --relation 7 --output -",
    )
    .stdout(Stdio::piped())
    .spawn()
    .unwrap();
    let status =
        cluster.wait_for_status(|status| status["reader_leases"][0]["name"] == "relation export 7");
    assert_eq!(status["reader_leases"][0]["lease"]["lsn"], commit_lsn);
    cluster.import_pages(7, &generate_pages(2, 1));
    // The leader considers a new horizon twice a second.
    std::thread::sleep(Duration::from_secs(2));
    assert!(
        cluster
            .run_command("cluster status")
            .get_text()
            .contains("relation export 7")
    );

    let output = export.wait_with_output().unwrap();
    assert!(output.status.success() && output.stdout == pages);
    let verify_old_index = format!("relation verify --database 0 --relation 7 --lsn {commit_lsn}");
    crate::harness::wait_until("the history is reclaimed", || {
        (cluster
            .run_command(&format!("{verify_old_index} --json"))
            .get_text())
        .contains("was reclaimed")
    });
}

#[test]
fn drop_and_import_refuse_the_compute_node_of_another_cluster() {
    let (cluster, other_cluster) = (TestCluster::start(), TestCluster::create_with(|_| {}));
    let pages = generate_pages(1, 3);
    cluster.import_pages(7, &pages);
    // Both clusters now name the same node directory.
    let config_name = Node::Compute(0).get_config_file_name();
    let mut config: toml::Table = toml::from_slice(&other_cluster.read_file(&config_name)).unwrap();
    let node_directory = cluster.get_node_directory(Node::Compute(0));
    config["node_directory"] = node_directory.to_str().unwrap().into();
    other_cluster.write_file(&config_name, config.to_string());
    other_cluster.write_file("input", generate_pages(2, 1));
    for command in [
        "relation drop --database 0 --relation 7",
        "build import --database 0 --relation 7 --replace input",
    ] {
        (other_cluster.run_command(command)).assert_error(1, "belongs to cluster");
    }
    cluster.assert_contents(7, &pages);
}

/// Pauses the compute node's thread that next reaches `point`.
fn pause_compute_node(cluster: &TestCluster, point: &str) -> pagestage_fault::ArmedFault {
    FaultController::new(cluster.get_fault_directory(Node::Compute(0)))
        .and_then(|faults| faults.arm_point(point, Rule::always(Action::Pause)))
        .unwrap()
}

#[test]
fn commands_report_nothing_that_the_store_lacks() {
    let cluster = TestCluster::start_with(|options| options.fault_injection = true);
    cluster.import_pages(7, &generate_pages(1, 1));
    let node = pagestage_compute::attach(cluster.get_node_directory(Node::Compute(0))).unwrap();
    let _pause = pause_compute_node(&cluster, "log.writer.before_submit");
    let lookup = |number| {
        node.storage()
            .lookup_newest_relation(RelationNumber(number))
    };
    let dropped = lookup(7).unwrap().unwrap().relation;
    node.storage().drop_relation(dropped).unwrap();
    (node
        .storage()
        .create(RelationNumber(8), RelationKind::Permanent))
    .unwrap();

    let commands = [
        ("relation drop --database 0 --relation 7", "does not exist"),
        (
            "build import --database 0 --relation 8 input",
            "already exists",
        ),
        (
            "build import --database 0 --relation 9 input",
            "Started build",
        ),
    ]
    .map(|(arguments, report)| (cluster.spawn_command(arguments), report));
    crate::harness::wait_until("the build has begun", || lookup(9).unwrap().is_some());
    // A longer delay could only give a faulty command more time for its report.
    std::thread::sleep(Duration::from_secs(1));
    cluster.kill_node(Node::Compute(0)).unwrap();
    for (command, report) in commands {
        let output = command.wait_for_exit().assert_exit_code(1);
        assert!(!output.stderr.contains(report), "{}", output.stderr);
    }
}

#[test]
fn replaced_compute_node_gives_no_answer_from_its_own_state() {
    let cluster = TestCluster::start_with(|options| options.fault_injection = true);
    cluster.import_pages(7, &generate_pages(1, 1));
    let node = pagestage_compute::attach(cluster.get_node_directory(Node::Compute(0))).unwrap();
    let (storage, number) = (node.storage(), RelationNumber(7));
    let relation = storage.lookup_relation(number).unwrap().unwrap().relation;
    let page_id = PageId::new(relation, Fork::MAIN, BlockNumber(0));
    let mut page = [0; PAGE_SIZE];
    node.pool().read_page(page_id, &mut page).unwrap();
    let pause = pause_compute_node(&cluster, "manager.heartbeat.before_send");
    pause.wait_for_hit(Duration::from_secs(120)).unwrap();
    let mut client = cluster.create_client().unwrap();
    (client.attach_writer(node.database(), WriterId(1), true)).unwrap();

    storage.set_interrupt_callback(|| true);
    let results = [
        node.pool().read_page(page_id, &mut page),
        storage.read(relation, Fork::MAIN, BlockNumber(0), &mut [&mut page]),
        storage.get_block_count(relation, Fork::MAIN).map(drop),
        storage.lookup_relation(number).map(drop),
        storage.lookup_relation(RelationNumber(8)).map(drop),
        storage.list_relations().map(drop),
        storage.create(number, RelationKind::Permanent).map(drop),
    ];
    assert_eq!(results, [const { Err(pagestage::Error::Interrupted) }; 7]);
}
