//! An import commits one version of its input.

use std::fs;

use pagestage_cluster::Node;
use pagestage_fault::{Action, FaultController, Rule};

use crate::harness::{BackgroundCommand, TestCluster, create_command, generate_pages};

#[test]
fn input_that_changes_during_an_import_aborts_it() {
    let cluster = TestCluster::start_with(|options| options.fault_injection = true);
    let faults = FaultController::new(cluster.get_fault_directory(Node::Compute(0))).unwrap();
    let live_pages = generate_pages(1, 5);
    cluster.import_pages(7, &live_pages);
    // The device makes the command read its inputs in order.
    for (inputs, is_renamed) in [("input", true), ("input", false), ("input /dev/null", true)] {
        cluster.write_file("input", generate_pages(2, 5));
        let pause = faults
            .arm_point("manager.begin.registered", Rule::once(Action::Pause))
            .unwrap();
        let arguments = format!("build import --database 0 --relation 7 --replace {inputs}");
        let mut command = create_command(cluster.get_directory(), &arguments);
        let import =
            BackgroundCommand::spawn(command.envs(cluster.get_environment(Node::Compute(0))));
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
        import
            .wait_for_exit()
            .assert_error(1, "input was changed or replaced during the import");
        cluster.assert_contents(7, &live_pages);
        cluster.wait_for_empty_staging();
    }
}
