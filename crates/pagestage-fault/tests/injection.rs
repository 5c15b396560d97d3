//! Fault points in one process.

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
