//! Reuse of compacted image files.

use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;

use pagestage_proto::*;
use pagestage_store::testing::wait_until;

use crate::replica::*;

/// Images that fill one file of a test replica.
const FILE_IMAGE_COUNT: usize = 7;
const BLOCKS: std::ops::Range<u32> = 0..FILE_IMAGE_COUNT as u32;

/// Overwrites every block, so that all earlier files are garbage, and compacts.
fn replace_images(replica: &mut Replica, relation: RelationId, fill: u8) {
    let lsn = replica.append_records([make_write(relation, 0, &[fill; FILE_IMAGE_COUNT])]);
    replica.advance_horizon(lsn);
    replica.database.reclaim_space().unwrap();
}

/// Writes `fill` to block 0 as the first image of a reused file. The other blocks then hold 2.
fn write_to_reused_file(replica: &mut Replica, relation: RelationId, fill: u8) {
    // The maintenance thread deletes spare files if this thread is delayed for a second.
    wait_until(|| {
        replace_images(replica, relation, 1);
        let open_file = |path| (File::open(&path).ok()).zip(Some(path));
        let old_files =
            Vec::from_iter(replica.list_image_files().into_iter().filter_map(open_file));
        replace_images(replica, relation, 2);
        replica.append_records([make_write(relation, 0, &[fill])]);
        let get_inode = |path: PathBuf| Some(path.metadata().ok()?.ino());
        let inodes = Vec::from_iter(replica.list_image_files().into_iter().filter_map(get_inode));
        (old_files.iter())
            .any(|(file, path)| !path.exists() && inodes.contains(&file.metadata().unwrap().ino()))
            .then_some(())
            .ok_or("no image file was renamed")
    });
}

#[test]
fn reused_file_never_serves_its_old_images_after_a_power_loss() {
    for has_checkpoint in [false, true] {
        let mut replica = Replica::new();
        let relation = replica.create_relation(1, &[1; FILE_IMAGE_COUNT]);
        write_to_reused_file(&mut replica, relation, 3);
        if has_checkpoint {
            replica.database.checkpoint().unwrap();
        }
        replica.append_records([make_write(relation, 1, &[4])]);
        let replica = replica.restart_after_power_loss();
        assert_eq!(
            replica.read_latest(relation, BLOCKS),
            Ok(vec![3, 4, 2, 2, 2, 2, 2])
        );
        assert_eq!(replica.database.list_corrupt_images(), []);
    }
}

#[test]
fn file_that_a_snapshot_references_is_not_reused() {
    let mut replica = Replica::new();
    let relation = replica.create_relation(1, &[9; FILE_IMAGE_COUNT]);
    let snapshot = replica.database.export_snapshot();
    write_to_reused_file(&mut replica, relation, 3);

    let (mut stream, peer) = (Vec::new(), replica.create_peer());
    snapshot.write_to(&mut stream).unwrap();
    peer.database.install_snapshot(stream.as_slice()).unwrap();
    assert_eq!(
        peer.read_latest(relation, BLOCKS),
        Ok(vec![9; FILE_IMAGE_COUNT])
    );
}

#[test]
fn spare_file_that_a_snapshot_installation_deleted_is_not_reused() {
    let mut replica = Replica::new();
    let relation = replica.create_relation(1, &[1; FILE_IMAGE_COUNT]);
    // Zero pages occupy no space, so the installation does not use the spare file itself.
    replace_images(&mut replica, relation, 0);
    let mut stream = Vec::new();
    replica
        .database
        .export_snapshot()
        .write_to(&mut stream)
        .unwrap();
    replica
        .database
        .install_snapshot(stream.as_slice())
        .unwrap();

    replica.append_records([make_write(relation, 0, &[5])]);
    replica.database.checkpoint().unwrap();
    let replica = replica.restart_after_power_loss();
    assert_eq!(replica.read_latest(relation, 0..2), Ok(vec![5, 0]));
}

#[test]
fn idle_database_frees_spare_files_and_the_rest_of_a_reused_one() {
    let mut replica = Replica::new();
    let relation = replica.create_relation(1, &[1; FILE_IMAGE_COUNT]);
    write_to_reused_file(&mut replica, relation, 3);
    wait_until(|| {
        let get_page_count = |path: &PathBuf| Some(path.metadata().ok()?.len() / PAGE_SIZE as u64);
        let mut page_counts =
            Vec::from_iter(replica.list_image_files().iter().filter_map(get_page_count));
        page_counts.sort_unstable();
        // Each file has a header.
        (page_counts == [2, 8])
            .then_some(())
            .ok_or(format!("files of {page_counts:?} pages"))
    });
    assert_eq!(replica.read_latest(relation, 0..2), Ok(vec![3, 2]));
}

#[test]
fn reuse_replaces_a_damaged_header() {
    let mut replica = Replica::new();
    let relation = replica.create_relation(1, &[1; FILE_IMAGE_COUNT]);
    for path in replica.list_image_files() {
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(b"X", 0).unwrap();
    }
    replace_images(&mut replica, relation, 2);
    replica.append_records([make_write(relation, 0, &[3])]);
    replica.database.checkpoint().unwrap();
    let replica = replica.restart_after_power_loss();
    assert_eq!(replica.read_latest(relation, 0..2), Ok(vec![3, 2]));
}
