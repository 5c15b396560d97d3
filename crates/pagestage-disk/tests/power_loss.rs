//! Simulated power loss of durable files and directories.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use pagestage_disk::{
    DurableFile, create_directory, remove_file, remove_tree, rename_entry, sync_directory,
    sync_parent,
};
use pagestage_fault::{PowerLoss, discard_unsynced_writes, set_directory};
use tempfile::TempDir;

static FAULT_DIRECTORY: LazyLock<PathBuf> = LazyLock::new(|| {
    let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("disk-faults");
    set_directory(directory.clone());
    directory
});

struct Disk(TempDir);

impl Disk {
    /// Creates a directory with durable files, each of which contains its name.
    fn create(names: &[&str]) -> Self {
        LazyLock::force(&FAULT_DIRECTORY);
        let disk = Self(TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
        for name in names {
            disk.write_synced_file(name, name.as_bytes());
        }
        sync_directory(disk.0.path()).unwrap();
        disk
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn write_synced_file(&self, name: &str, contents: &[u8]) -> DurableFile {
        let path = self.get_path(name);
        let file = DurableFile::open(path, File::options().write(true).create(true)).unwrap();
        file.write_all_at(contents, 0).unwrap();
        file.sync_data().unwrap();
        file
    }

    fn cut_power(&self, loss: PowerLoss) {
        discard_unsynced_writes(&FAULT_DIRECTORY, self.0.path(), loss).unwrap();
    }

    /// Returns `NAME=CONTENTS` for each file in the subdirectory `name`, in order.
    fn describe_files(&self, name: &str) -> String {
        let files: BTreeMap<_, _> = (fs::read_dir(self.get_path(name)).unwrap())
            .map(|entry| entry.unwrap())
            .map(|entry| (entry.file_name(), fs::read_to_string(entry.path()).unwrap()))
            .collect();
        let descriptions = (files.iter()).map(|(name, text)| format!("{}={text}", name.display()));
        Vec::from_iter(descriptions).join(" ")
    }
}

#[test]
fn unsynced_writes_are_discarded_or_torn() {
    let disk = Disk::create(&["data"]);
    let synced = vec![1; 64 * 4096];
    let file = disk.write_synced_file("data", &synced);
    file.write_all_at(&[2; 10_000], 100).unwrap();
    file.write_all_at(&vec![3; synced.len()], 5000).unwrap();
    disk.cut_power(PowerLoss::DiscardAll);
    assert_eq!(fs::read(disk.get_path("data")).unwrap(), synced);

    file.write_all_at(&vec![4; synced.len()], 0).unwrap();
    disk.cut_power(PowerLoss::Tear { seed: 1 });
    let torn = fs::read(disk.get_path("data")).unwrap();
    assert!(torn.contains(&1) && torn.contains(&4));
}

#[test]
fn creation_rename_and_unlink_survive_only_after_a_directory_sync() {
    for (is_synced, expected) in [(false, "a=a b=b c=c"), (true, "b=a d=new")] {
        let disk = Disk::create(&["a", "b", "c"]);
        disk.write_synced_file("d", b"new");
        rename_entry(disk.get_path("a"), disk.get_path("b")).unwrap();
        remove_file(disk.get_path("c")).unwrap();
        if is_synced {
            sync_directory(disk.0.path()).unwrap();
        }
        disk.cut_power(PowerLoss::DiscardAll);
        assert_eq!(disk.describe_files(""), expected);
    }
}

#[test]
fn unlinked_file_returns_without_its_unsynced_writes() {
    let disk = Disk::create(&["a"]);
    let file = disk.write_synced_file("a", b"synced");
    file.write_all_at(b"unsynced", 0).unwrap();
    remove_file(disk.get_path("a")).unwrap();
    disk.cut_power(PowerLoss::DiscardAll);
    assert_eq!(disk.describe_files(""), "a=synced");
}

#[test]
fn failed_operation_is_not_reverted() {
    let disk = Disk::create(&["a"]);
    rename_entry(disk.get_path("missing"), disk.get_path("a")).unwrap_err();
    disk.cut_power(PowerLoss::DiscardAll);
    assert_eq!(disk.describe_files(""), "a=a");
}

#[test]
fn torn_directory_reorders_changes_but_keeps_each_rename_atomic() {
    let cut_power = |seed| {
        let disk = Disk::create(&["checkpoint", "old"]);
        disk.write_synced_file("temporary", b"new");
        rename_entry(disk.get_path("temporary"), disk.get_path("checkpoint")).unwrap();
        remove_file(disk.get_path("old")).unwrap();
        disk.cut_power(PowerLoss::Tear { seed });
        disk.describe_files("")
    };
    let expected = [
        "checkpoint=checkpoint old=old",
        "checkpoint=checkpoint old=old temporary=new",
        "checkpoint=checkpoint",
        "checkpoint=checkpoint temporary=new",
        "checkpoint=new old=old",
        "checkpoint=new",
    ];
    assert_eq!(
        BTreeSet::from_iter((0..40).map(cut_power)),
        BTreeSet::from(expected.map(String::from))
    );
}

#[test]
fn directory_is_lost_with_its_synced_files_unless_its_parent_is_synced() {
    for is_synced in [false, true] {
        let disk = Disk::create(&[]);
        let directory = disk.get_path("new/ancestors/directory");
        create_directory(&directory).unwrap();
        disk.write_synced_file("new/ancestors/directory/a", b"a");
        sync_directory(&directory).unwrap();
        if is_synced {
            sync_parent(&directory).unwrap();
        }
        disk.cut_power(PowerLoss::DiscardAll);
        assert_eq!(directory.join("a").exists(), is_synced);
    }
}

#[test]
fn removed_tree_returns_with_its_durable_files() {
    let disk = Disk::create(&[]);
    let directory = disk.get_path("tree");
    create_directory(&directory).unwrap();
    sync_parent(&directory).unwrap();
    disk.write_synced_file("tree/a", b"a");
    sync_directory(&directory).unwrap();
    disk.write_synced_file("tree/b", b"b");
    remove_tree(&directory).unwrap();
    disk.cut_power(PowerLoss::DiscardAll);
    assert_eq!(disk.describe_files("tree"), "a=a");
}
