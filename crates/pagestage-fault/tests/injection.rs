//! Fault points and simulated power loss in one process.

use std::fs::{self, File};
use std::path::Path;
use std::time::Duration;

use pagestage_fault::*;

/// One test, because the fault directory is process-wide.
#[test]
fn faults_are_injected() {
    let directory = tempfile::tempdir().unwrap();
    let controller = FaultController::new(directory.path().join("faults")).unwrap();
    set_directory(controller.directory().to_owned());
    check_rule_selection(&controller);
    check_pause(&controller);
    check_power_loss(&controller, directory.path());
}

fn check_rule_selection(controller: &FaultController) {
    let armed = controller
        .arm_point(
            "test.write",
            Rule::once(Action::Error(5)).with_skip_count(1),
        )
        .unwrap();
    let errors = [(); 3].map(|()| {
        check_io("test.write")
            .err()
            .and_then(|error| error.raw_os_error())
    });
    assert_eq!(errors, [None, Some(5), None]);
    assert_eq!(armed.count_hits(), 1);

    let _armed = controller
        .arm_point("test.other", Rule::always(Action::Trigger).with_pid(0))
        .unwrap();
    assert!(!is_triggered("test.other"));
}

fn check_pause(controller: &FaultController) {
    let armed = controller
        .arm_point("test.pause", Rule::once(Action::Pause))
        .unwrap();
    let thread = std::thread::spawn(|| hit("test.pause"));
    assert_eq!(
        armed.wait_for_hit(Duration::from_secs(60)).unwrap(),
        std::process::id()
    );
    assert!(!thread.is_finished());
    drop(armed);
    thread.join().unwrap();
}

fn check_power_loss(controller: &FaultController, data_directory: &Path) {
    let path = data_directory.join("data");
    let file = DurableFile::open(&path, File::options().write(true).create(true)).unwrap();
    let synced = vec![1; 64 * 4096];
    file.write_all_at(&synced, 0).unwrap();
    file.sync_data().unwrap();
    file.write_all_at(&[2; 10_000], 100).unwrap();
    file.write_all_at(&vec![3; synced.len()], 5000).unwrap();
    discard_unsynced_writes(
        controller.directory(),
        data_directory,
        PowerLoss::DiscardAll,
    )
    .unwrap();
    assert_eq!(fs::read(&path).unwrap(), synced);

    file.write_all_at(&vec![4; synced.len()], 0).unwrap();
    discard_unsynced_writes(
        controller.directory(),
        data_directory,
        PowerLoss::Tear { seed: 1 },
    )
    .unwrap();
    let torn = fs::read(&path).unwrap();
    assert!(torn.contains(&1) && torn.contains(&4));
}
