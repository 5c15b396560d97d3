//! An import commits one version of its input, or aborts.

use std::fs;
use std::io::Seek;

use pagestage_cluster::Node;
use pagestage_fault::{Action, FaultController, Rule};
use pagestage_proto::{PAGE_SIZE, StoreNodeId};
use pagestage_transport::{Direction, get_partition_point};
use rustix::process::Signal;

use crate::harness::{BackgroundCommand, TestCluster, create_command, generate_pages};

#[test]
fn input_that_changes_during_an_import_aborts_it() {
    let cluster = TestCluster::start_with(|options| options.fault_injection = true);
    let faults = FaultController::new(cluster.get_fault_directory(Node::Compute(0))).unwrap();
    let live_pages = generate_pages(1, 5);
    cluster.import_pages(7, &live_pages);
    // The device makes the command read its inputs in order.
    for (inputs, is_renamed) in [
        ("input", true),
        ("input", false),
        ("input /dev/null --page-count 5", true),
        ("-", false),
    ] {
        cluster.write_file("input", generate_pages(2, 5));
        let pause = faults
            .arm_point("manager.begin.registered", Rule::once(Action::Pause))
            .unwrap();
        let arguments = format!("build import --database 0 --relation 7 --replace {inputs}");
        let mut command = create_command(cluster.get_directory(), &arguments);
        command.envs(cluster.get_environment(Node::Compute(0)));
        let stdin = fs::File::open(cluster.get_path("input")).unwrap();
        let import = BackgroundCommand::spawn_with_stdin(&mut command, stdin.into());
        pause
            .wait_for_hit(std::time::Duration::from_secs(60))
            .unwrap();
        if is_renamed {
            cluster.write_file("next", generate_pages(3, 5));
            fs::rename(cluster.get_path("next"), cluster.get_path("input")).unwrap();
        } else {
            cluster.write_file("input", generate_pages(3, 6));
        }
        drop(pause);
        let name = inputs.split(' ').next().unwrap();
        let message = format!("{name} was changed or replaced during the import");
        import.wait_for_exit().assert_error(1, &message);
        cluster.assert_contents(7, &live_pages);
        cluster.wait_for_empty_staging();
    }
}

#[test]
fn import_that_is_interrupted_before_its_build_is_stored_exits_with_130() {
    let cluster = TestCluster::start_with(|options| options.fault_injection = true);
    let faults = FaultController::new(cluster.get_fault_directory(Node::Compute(0))).unwrap();
    let pause = faults
        .arm_point("manager.begin.registered", Rule::once(Action::Pause))
        .unwrap();
    let partitions = [0, 1, 2].map(|node| {
        let point = get_partition_point(Direction::Send, Some(StoreNodeId(node)));
        faults
            .arm_point(&point, Rule::always(Action::Trigger))
            .unwrap()
    });
    let mut command = create_command(
        cluster.get_directory(),
        "build import --database 0 --relation 7 --page-count 1 -",
    );
    let import = BackgroundCommand::spawn(command.envs(cluster.get_environment(Node::Compute(0))));
    pause
        .wait_for_hit(std::time::Duration::from_secs(60))
        .unwrap();
    import.send_signal(Signal::INT);
    drop(pause);
    let output = import.wait_for_exit().assert_error(130, "interrupted");
    assert!(
        !output.stderr.contains("Started build"),
        "{}",
        output.stderr
    );
    drop(partitions);
    cluster.wait_for_empty_staging();
}

#[test]
fn stream_commits_only_with_its_declared_page_count() {
    let cluster = TestCluster::start();
    let (live_pages, new_pages) = (generate_pages(1, 4), generate_pages(2, 5));
    cluster.import_pages(7, &live_pages);
    let run_import = |arguments: &str, page_count: usize| {
        let mut import = cluster.spawn_command(&format!("build import --database 0 {arguments}"));
        import.write_stdin(&new_pages[..page_count * PAGE_SIZE]);
        import.close_stdin();
        import.wait_for_exit()
    };
    for target in ["--relation 7 --replace", "--relation 8"] {
        // The end of a pipe after two pages is all that the import sees of a failed producer.
        for (inputs, page_count, expected_message) in [
            ("-", 2, "pass --page-count"),
            ("/dev/stdin", 2, "pass --page-count"),
            ("input -", 2, "pass --page-count"),
            ("--page-count 4 -", 2, "has 2 pages, but --page-count is 4"),
            ("--page-count 8 input -", 2, "has 6 pages, but --page-count"),
            ("--page-count 4 -", 5, "has more pages than --page-count"),
            ("--page-count 5 input", 0, "has 4 pages, but --page-count"),
        ] {
            run_import(&format!("{target} {inputs}"), page_count).assert_error(1, expected_message);
            cluster.assert_contents(7, &live_pages);
            (cluster.run_command("relation verify --database 0 --relation 8")).assert_exit_code(3);
        }
    }
    cluster.wait_for_empty_staging();
    run_import("--relation 7 --replace --page-count 9 input -", 5).assert_success();
    cluster.assert_contents(7, &[live_pages, new_pages].concat());
}

#[test]
fn redirected_file_is_imported_from_its_offset_without_a_page_count() {
    let cluster = TestCluster::start();
    let pages = generate_pages(1, 5);
    cluster.write_file("input", &pages);
    let mut stdin = fs::File::open(cluster.get_path("input")).unwrap();
    stdin.seek_relative(PAGE_SIZE as i64).unwrap();
    let arguments = "build import --database 0 --relation 7 -";
    let mut command = create_command(cluster.get_directory(), arguments);
    let import = BackgroundCommand::spawn_with_stdin(&mut command, stdin.into());
    import.wait_for_exit().assert_success();
    cluster.assert_contents(7, &pages[PAGE_SIZE..]);
}
