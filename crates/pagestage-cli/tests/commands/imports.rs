//! An import commits one version of its input, or aborts.

use std::fs;

use pagestage_cluster::Node;
use pagestage_fault::{Action, FaultController, Rule};
use pagestage_proto::StoreNodeId;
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
        ("input /dev/null", true),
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
        "build import --database 0 --relation 7 -",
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
