//! Simulated power loss of durable files and directories.

use std::fs::{self, File};
use std::path::Path;

use pagestage_disk::DurableFile;
use pagestage_fault::{FaultController, PowerLoss, discard_unsynced_writes, set_directory};

/// One test, because the fault directory is process-wide.
#[test]
fn power_loss_discards_unsynced_changes() {
    let directory = tempfile::tempdir().unwrap();
    let controller = FaultController::new(directory.path().join("faults")).unwrap();
    set_directory(controller.directory().to_owned());
    check_power_loss(&controller, directory.path());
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
