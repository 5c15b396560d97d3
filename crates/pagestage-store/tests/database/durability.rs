//! Checkpoints, compaction, snapshots and repair under disk faults (R4, R5, R7).

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use pagestage_fault::{Action, ArmedFault, Rule};
use pagestage_proto::*;
use pagestage_store::database::{Command, Database, StorageError};
use pagestage_store::testing;
use rustix::io::Errno;

use crate::replica::*;

const TIMEOUT: Duration = Duration::from_mins(1);

fn inject_error(replica: &Replica, point: &str, errno: Errno) -> ArmedFault {
    replica
        .environment
        .faults
        .arm_point(point, Rule::always(Action::Error(errno.raw_os_error())))
        .unwrap()
}

fn overwrite_byte(path: &Path, offset: usize) {
    File::options()
        .write(true)
        .open(path)
        .unwrap()
        .write_all_at(&[0xee], offset as u64)
        .unwrap();
}

#[track_caller]
fn wait_until(is_done: impl Fn() -> bool) {
    testing::wait_until(|| is_done().then_some(()).ok_or("the condition is false"));
}

#[test]
fn entry_is_applied_atomically_once_the_disk_has_space() {
    let mut replica = Replica::new();
    let relation = replica.create_relation(1, &[1]);
    let records = [
        Record::TruncateFork {
            relation,
            fork: Fork::MAIN,
            block_count: 0,
        },
        make_write(relation, 1, &[2]),
    ];
    let fault = inject_error(&replica, "database.images.write", Errno::NOSPC);
    let error = replica
        .database
        .apply(1, 9, Command::Append(replica.make_append(records.clone())))
        .unwrap_err();
    assert!(error.is_disk_full());
    assert_eq!(replica.read_latest(relation, 0..1), Ok(vec![1]));
    drop(fault);
    replica.append_records(records);
    assert_eq!(replica.read_latest(relation, 0..2), Ok(vec![0, 2]));
}

#[test]
fn failed_fsync_is_not_retried_into_success() {
    for point in ["database.images.fsync", "database.checkpoint.fsync"] {
        let mut replica = Replica::new();
        let durable_index = replica.database.checkpoint().unwrap();
        let relation = replica.create_relation(1, &[1, 2]);
        let fault = inject_error(&replica, point, Errno::IO);
        replica.database.checkpoint().unwrap_err();
        drop(fault);
        assert!(matches!(
            replica.database.checkpoint(),
            Err(StorageError::SyncFailed { .. })
        ));
        assert!(matches!(
            replica.database.apply(1, 9, Command::Noop),
            Err(StorageError::SyncFailed { .. })
        ));
        assert_eq!(replica.database.get_durable_index(), durable_index);
        assert_eq!(
            replica
                .restart_after_power_loss()
                .read_latest(relation, 0..2),
            Ok(vec![1, 2])
        );
    }
}

#[test]
fn commands_and_reads_continue_during_a_checkpoint() {
    let mut replica = Replica::new();
    let relation = replica.create_relation(1, &[1]);
    let command = Command::Append(replica.make_append([make_write(relation, 0, &[2])]));
    std::thread::scope(|scope| {
        let fault = replica
            .environment
            .faults
            .arm_point("database.images.fsync", Rule::once(Action::Pause))
            .unwrap();
        let checkpoint = scope.spawn(|| replica.database.checkpoint().unwrap());
        fault.wait_for_hit(TIMEOUT).unwrap();
        replica
            .database
            .apply(1, 3, command.clone())
            .unwrap()
            .unwrap();
        assert_eq!(replica.read_latest(relation, 0..1), Ok(vec![2]));
        drop(fault);
        assert_eq!(checkpoint.join().unwrap(), 2);
    });
    replica.log.push(command);
    assert_eq!(
        replica
            .restart_after_power_loss()
            .read_latest(relation, 0..1),
        Ok(vec![2])
    );
}

#[test]
fn overwritten_dropped_and_aborted_images_are_deleted() {
    let mut replica = Replica::new();
    let relation = replica.create_relation(1, &[200, 1]);
    let aborted = replica.begin_build(2);
    for fill in 1..=100 {
        replica.append_records([
            make_write(relation, 1, &[fill]),
            make_build_page(aborted, fill.into(), fill, None),
        ]);
    }
    let lsn = replica.append_records([Record::AbortBuild {
        relation: aborted,
        reason: AbortReason::Requested,
    }]);
    let old_snapshot = replica.database.export_snapshot();
    replica.advance_horizon(lsn);
    replica.database.reclaim_space().unwrap();
    wait_until(|| replica.list_image_files().len() <= 2);

    // A version that was captured earlier still reads the deleted files.
    let (mut stream, peer) = (Vec::new(), replica.create_peer());
    old_snapshot.write_to(&mut stream).unwrap();
    peer.database.install_snapshot(stream.as_slice()).unwrap();
    assert_eq!(
        peer.read_fork(ReadPoint::At(Lsn(2)), relation, Fork::MAIN, 0..2),
        Ok(vec![200, 1])
    );

    let mut replica = replica.restart_after_power_loss();
    assert_eq!(replica.read_latest(relation, 0..2), Ok(vec![200, 100]));
    let lsn = replica.append_records([Record::DropRelation { relation }]);
    replica.advance_horizon(lsn);
    // This time the maintenance thread reclaims.
    wait_until(|| replica.list_image_files().is_empty());
    assert_eq!(replica.database.get_statistics().relation_count, 0);
}

#[test]
fn compaction_deletes_no_file_that_the_checkpoint_needs() {
    let mut replica = Replica::new();
    let relation = replica.create_relation(1, &[1; 8]);
    replica.database.checkpoint().unwrap();
    let _fault = inject_error(&replica, "database.checkpoint.write", Errno::NOSPC);
    let lsn = replica.append_records([make_write(relation, 1, &[2; 7])]);
    replica.advance_horizon(lsn);
    assert!(replica.database.reclaim_space().unwrap_err().is_disk_full());
    assert_eq!(
        replica
            .restart_after_power_loss()
            .read_latest(relation, 0..2),
        Ok(vec![1, 2])
    );
}

#[test]
fn replica_recovers_from_a_crash_at_each_step_of_compaction() {
    let is_step = |point: &&&str| point.contains(".checkpoint.") || point.contains(".compaction.");
    for point in pagestage_store::database::FAULT_POINTS
        .iter()
        .filter(is_step)
    {
        let mut replica = Replica::new();
        let relation = replica.create_relation(1, &[1; 8]);
        replica.database.checkpoint().unwrap();
        let lsn = replica.append_records([make_write(relation, 1, &[2; 7])]);
        let pause = replica
            .environment
            .faults
            .arm_point(point, Rule::always(Action::Pause))
            .unwrap();
        replica.advance_horizon(lsn);

        // The maintenance thread is paused, so the copy is what SIGKILL would leave.
        pause.wait_for_hit(TIMEOUT).unwrap();
        let copy = replica.create_peer();
        for entry in fs::read_dir(replica.directory.path())
            .unwrap()
            .map(Result::unwrap)
        {
            fs::copy(entry.path(), copy.directory.path().join(entry.file_name())).unwrap();
        }
        drop(pause);
        assert_eq!(
            copy.restart_after_power_loss().read_latest(relation, 0..2),
            Ok(vec![1, 2]),
            "{point}"
        );
    }
}

#[test]
fn scrub_finds_a_bad_image_and_a_peer_repairs_it() {
    let mut replica = Replica::new();
    let relation = replica.create_relation(1, &[1, 2, 3]);
    let peer = replica.copy_by_snapshot();
    replica.database.checkpoint().unwrap();
    overwrite_byte(&replica.list_image_files()[0], 3 * PAGE_SIZE + 17);
    replica.config.scrub_interval = Duration::ZERO;
    let replica = replica.restart_after_power_loss();
    wait_until(|| !replica.database.list_corrupt_images().is_empty());

    // A snapshot carries the damage as damage.
    for damaged in [replica.copy_by_snapshot(), replica] {
        let [key] = damaged.database.list_corrupt_images()[..] else {
            panic!("expected one bad image")
        };
        assert_eq!(damaged.database.read_image(&key), None);
        assert_eq!(damaged.read_latest(relation, 0..2), Ok(vec![1, 2]));
        damaged.database.repair_image(&key, make_image(9)).unwrap();
        assert!(matches!(
            damaged.read_latest(relation, 0..3),
            Err(StoreError::Corrupt { .. })
        ));
        damaged
            .database
            .repair_image(&key, peer.database.read_image(&key).unwrap())
            .unwrap();
        assert_eq!(damaged.read_latest(relation, 0..3), Ok(vec![1, 2, 3]));
        assert_eq!(damaged.database.list_corrupt_images(), []);
    }
}

#[test]
fn truncated_snapshot_leaves_the_replica_unchanged() {
    let mut replica = Replica::new();
    let relation = replica.create_relation(1, &[1]);
    let mut peer = replica.copy_by_snapshot();
    replica.append_records([make_write(relation, 0, &[2; 200])]);
    let stream = replica.encode_snapshot();
    for length in [0, 30, stream.len() - 1] {
        peer.database
            .install_snapshot(&stream[..length])
            .unwrap_err();
        assert_eq!(peer.read_latest(relation, 0..1), Ok(vec![1]));
    }
    // The received images are kept for another attempt until the replica continues from the log.
    peer.append_records([make_write(relation, 1, &[3])]);
    wait_until(|| peer.list_image_files().len() == 2);
    assert_eq!(
        peer.restart_after_power_loss().read_latest(relation, 0..2),
        Ok(vec![1, 3])
    );
}

#[test]
fn damaged_checkpoint_is_refused_and_no_file_is_deleted() {
    let mut replica = Replica::new();
    replica.create_relation(1, &[1]);
    replica.database.checkpoint().unwrap();
    let image_path = replica.list_image_files().remove(0);
    drop(replica.database);
    overwrite_byte(&replica.directory.path().join("checkpoint"), 30);
    let result = Database::open(
        replica.directory.path(),
        DATABASE,
        &replica.config,
        Default::default(),
    );
    assert!(matches!(result, Err(StorageError::Corrupt { .. })));
    assert!(fs::exists(image_path).unwrap());
}

/// Returns the pages of disk space that the image files occupy, without their headers.
fn count_allocated_pages(replica: &Replica) -> u64 {
    let count_pages = |path: PathBuf| {
        let allocated_bytes = path.metadata().unwrap().blocks() * 512;
        allocated_bytes.div_ceil(PAGE_SIZE as u64) - 1
    };
    replica
        .list_image_files()
        .into_iter()
        .map(count_pages)
        .sum()
}

#[test]
fn dropped_images_are_freed_on_a_disk_that_accepts_no_write() {
    let mut replica = Replica::new();
    // Both relations are in one file.
    let live = replica.create_relation(1, &[1, 2]);
    let relation = replica.create_relation(2, &[3; 100]);
    replica.database.checkpoint().unwrap();
    let faults = ["database.images.write", "database.checkpoint.write"]
        .map(|point| inject_error(&replica, point, Errno::NOSPC));
    let lsn = replica.append_records([Record::DropRelation { relation }]);
    replica.advance_horizon(lsn);
    assert!(replica.database.reclaim_space().unwrap_err().is_disk_full());
    assert_eq!(count_allocated_pages(&replica), 2);

    // The checkpoint still references the freed images.
    let replica = replica.restart_after_power_loss();
    assert_eq!(replica.read_latest(live, 0..2), Ok(vec![1, 2]));
    drop(faults);
    replica.database.reclaim_space().unwrap();
    assert_eq!(replica.read_latest(live, 0..2), Ok(vec![1, 2]));
    assert_eq!(replica.database.list_corrupt_images(), []);
}

#[test]
fn failed_checkpoint_leaves_no_file() {
    let replica = Replica::new();
    let _fault = inject_error(&replica, "database.checkpoint.write", Errno::NOSPC);
    assert!(replica.database.checkpoint().unwrap_err().is_disk_full());
    assert_eq!(fs::read_dir(replica.directory.path()).unwrap().count(), 0);
}

#[test]
fn replay_needs_no_more_space_than_the_replica_had() {
    let mut replica = Replica::new();
    let relation = replica.create_relation(1, &[1, 2]);
    replica.database.checkpoint().unwrap();
    replica.append_records([make_write(relation, 2, &[3, 4])]);
    drop(replica.database);
    replica.database = Database::open(
        replica.directory.path(),
        DATABASE,
        &replica.config,
        Default::default(),
    )
    .unwrap();
    replica.replay_log();
    assert_eq!(count_allocated_pages(&replica), 4);
    assert_eq!(replica.read_latest(relation, 0..4), Ok(vec![1, 2, 3, 4]));
}

#[test]
fn one_failed_read_during_compaction_destroys_no_image() {
    let mut replica = Replica::new();
    let live = replica.create_relation(1, &[1, 2]);
    let relation = replica.create_relation(2, &[3; 8]);
    let lsn = replica.append_records([Record::DropRelation { relation }]);
    let rule = Rule::once(Action::Error(Errno::IO.raw_os_error()));
    let faults = &replica.environment.faults;
    let fault = faults.arm_point("database.images.read", rule).unwrap();
    replica.advance_horizon(lsn);
    replica.database.reclaim_space().unwrap();
    assert_eq!(fault.count_hits(), 1);
    assert_eq!(replica.read_latest(live, 0..2), Ok(vec![1, 2]));
}

#[test]
fn compaction_keeps_the_file_of_unreadable_images_until_it_can_copy_them() {
    let mut replica = Replica::new();
    let live = replica.create_relation(1, &[1, 2]);
    let relation = replica.create_relation(2, &[3; 8]);
    let lsn = replica.append_records([Record::DropRelation { relation }]);
    let path = replica.list_image_files().remove(0);
    let fault = inject_error(&replica, "database.images.read", Errno::IO);
    replica.advance_horizon(lsn);
    replica.database.reclaim_space().unwrap();
    assert!(fault.count_hits() > 0);
    drop(fault);
    assert_eq!(replica.read_latest(live, 0..2), Ok(vec![1, 2]));

    wait_until(|| !path.exists());
    let replica = replica.restart_after_power_loss();
    assert_eq!(replica.read_latest(live, 0..2), Ok(vec![1, 2]));
}

#[test]
fn snapshot_fails_while_the_only_copy_of_an_image_may_be_intact() {
    let mut replica = Replica::new();
    replica.create_relation(1, &[1]);
    let write_snapshot = |peer_copy: Result<Option<PageImage>, StoreError>| {
        let (snapshot, requests) = (replica.database.export_snapshot(), std::io::repeat(u8::MAX));
        snapshot.write_difference(requests, std::io::sink(), |_| {
            Ok(vec![vec![peer_copy.clone()]])
        })
    };
    let fault = inject_error(&replica, "database.images.read", Errno::IO);
    write_snapshot(Ok(None)).unwrap_err();
    write_snapshot(Ok(Some(make_image(1)))).unwrap();
    drop(fault);

    overwrite_byte(&replica.list_image_files()[0], PAGE_SIZE + 17);
    let detail = "the peer's read failed".to_owned();
    write_snapshot(Err(StoreError::Corrupt { detail })).unwrap_err();
    write_snapshot(Ok(None)).unwrap();
}

#[test]
fn bad_images_beyond_the_repair_queue_are_counted_and_found_again() {
    const IMAGE_COUNT: u32 = 4200;
    let mut replica = Replica::new();
    let relation = replica.create_relation(1, &[]);
    for block in (0..IMAGE_COUNT).step_by(100) {
        replica.append_records([make_write(relation, block, &[1; 100])]);
    }
    for path in replica.list_image_files() {
        let file = File::options().write(true).open(path).unwrap();
        file.set_len(PAGE_SIZE as u64).unwrap();
    }
    let damaged = replica.copy_by_snapshot();
    wait_until(|| {
        for key in damaged.database.list_corrupt_images() {
            damaged.database.repair_image(&key, make_image(1)).unwrap();
        }
        damaged.database.get_statistics().corrupt_image_count == 0
    });
    for block in (0..IMAGE_COUNT).step_by(100) {
        assert_eq!(
            damaged.read_latest(relation, block..block + 100),
            Ok(vec![1; 100])
        );
    }
}

#[test]
fn compaction_copies_nothing_on_a_nearly_full_disk() {
    // The space runs out before the compaction, or after its first batch of copies.
    for copied_count in [0, 16] {
        let mut replica = Replica::new();
        let [live, dropped] = [1, 2].map(|number| replica.allocate_relation(number));
        let create_relation = |relation| Record::CreateRelation {
            relation,
            visibility: Visibility::Public,
        };
        let lsn = replica.append_records([
            create_relation(live),
            create_relation(dropped),
            make_write(live, 0, &[1; 40]),
            make_write(dropped, 0, &[2; 200]),
            Record::DropRelation { relation: dropped },
        ]);
        let environment = replica.environment.clone();
        let arm_point = |point, action| environment.faults.arm_point(point, Rule::always(action));
        let copies = arm_point("database.compaction.copy", Action::Pause).unwrap();
        if copied_count > 0 {
            replica.advance_horizon(lsn);
            copies.wait_for_hit(TIMEOUT).unwrap();
        }
        let _no_space = arm_point("database.space.exhausted", Action::Trigger).unwrap();
        drop(copies);
        replica.advance_horizon(lsn);
        wait_until(|| count_allocated_pages(&replica) == 40 + copied_count);
        assert!(replica.directory.path().join("0000000000.images").exists());
        assert_eq!(replica.read_latest(live, 0..40), Ok(vec![1; 40]));
    }
}

#[test]
fn compaction_outruns_a_writer_that_exceeds_its_rate() {
    let mut replica = Replica::new();
    replica.pacing.max_rate = Some(bytesize::ByteSize(PAGE_SIZE as u64));
    let mut replica = replica.restart_after_power_loss();
    let relation = replica.create_relation(1, &[1]);
    let mut block_count = 1;
    // One image in eight stays live, so every file needs a copy.
    let mut fill_file = |replica: &mut Replica| {
        block_count += 1;
        let writes = [0, 0, 0, 0, 0, 0, 0, block_count - 1];
        replica.append_records(writes.map(|block| make_write(relation, block, &[1])))
    };
    let lsn = (0..200).map(|_| fill_file(&mut replica)).max().unwrap();
    let old_files = replica.list_image_files();
    replica.advance_horizon(lsn);
    testing::wait_until(|| {
        fill_file(&mut replica);
        let remaining_count = old_files.iter().filter(|path| path.exists()).count();
        // Two files are kept for reuse.
        (remaining_count <= 2).then_some(()).ok_or(remaining_count)
    });
    assert_eq!(replica.read_latest(relation, 0..200), Ok(vec![1; 200]));
}

#[test]
fn full_disk_frees_a_drop_that_leaves_its_file_mostly_live() {
    // Compaction selects the first file and lacks space for its copies. It skips the second.
    for dropped_count in [80, 8] {
        let mut replica = Replica::new();
        let [live, dropped] = [1, 2].map(|number| replica.allocate_relation(number));
        let create_relation = |relation| Record::CreateRelation {
            relation,
            visibility: Visibility::Public,
        };
        let lsn = replica.append_records([
            create_relation(live),
            create_relation(dropped),
            make_write(live, 0, &[1; 120]),
            make_write(dropped, 0, &vec![2; dropped_count]),
            Record::DropRelation { relation: dropped },
        ]);
        replica.advance_horizon(lsn);
        let _no_space = (replica.environment.faults)
            .arm_point("database.space.exhausted", Rule::always(Action::Trigger))
            .unwrap();
        wait_until(|| count_allocated_pages(&replica) == 120);
        assert_eq!(replica.read_latest(live, 0..120), Ok(vec![1; 120]));
    }
}

#[test]
fn lagging_replica_frees_only_the_relations_that_its_leader_has_released() {
    let mut leader = Replica::new();
    let live = leader.create_relation(1, &[1; 10]);
    let expired = leader.create_relation(2, &[2; 20]);
    let retained = leader.create_relation(3, &[3; 30]);
    let build = leader.begin_build(4);
    leader.append_records([make_build_page(build, 0, 4, None)]);
    let follower = leader.copy_by_snapshot();
    let lagging_index = follower.database.get_applied_index();
    assert!((leader.database.list_retained_relations(lagging_index)).is_none());

    let lsn = leader.append_records([Record::DropRelation { relation: expired }]);
    leader.append_records([Record::DropRelation { relation: retained }]);
    leader.advance_horizon(lsn);
    let answer = (leader.database.list_retained_relations(lagging_index)).unwrap();

    // The answer does not list this relation, and must not apply to a replica that has it.
    let newer = leader.create_relation(5, &[5; 5]);
    let current_follower = leader.copy_by_snapshot();
    (current_follower.database).request_early_reclamation(answer.clone());

    follower.database.request_early_reclamation(answer);
    wait_until(|| count_allocated_pages(&follower) == 10 + 30 + 1);
    assert_eq!(follower.read_latest(live, 0..10), Ok(vec![1; 10]));
    assert_eq!(follower.read_latest(retained, 0..30), Ok(vec![3; 30]));
    assert!(matches!(
        follower.read_latest(expired, 0..20),
        Err(StoreError::Corrupt { .. })
    ));
    // The maintenance thread takes the answer at its next tick, within one second.
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert_eq!(current_follower.read_latest(newer, 0..5), Ok(vec![5; 5]));
}

#[test]
fn failed_checkpoint_does_not_end_the_deletion_of_compacted_files() {
    let mut replica = Replica::new();
    let relations = [1, 2, 3].map(|number| replica.create_relation(number, &[3; 8]));
    let paths = replica.list_image_files();
    assert!(paths.len() > 1);
    // The deletion waits for this reader of the files, and serves checkpoint requests meanwhile.
    let _snapshot = replica.database.export_snapshot();
    let lsn = replica.append_records(relations.map(|relation| Record::DropRelation { relation }));
    let faults = &replica.environment.faults;
    let pause =
        (faults.arm_point("database.compaction.unlink", Rule::once(Action::Pause))).unwrap();
    replica.advance_horizon(lsn);
    pause.wait_for_hit(TIMEOUT).unwrap();

    let fault = inject_error(&replica, "database.checkpoint.write", Errno::NOSPC);
    replica.create_relation(4, &[]);
    replica.database.request_checkpoint();
    drop(pause);
    wait_until(|| fault.count_hits() > 0 && !paths.iter().any(|path| path.exists()));
}
