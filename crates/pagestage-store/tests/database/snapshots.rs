//! Snapshots that carry only the images that their receiver lacks (R7).

use std::io::{self, Read};
use std::time::Duration;

use pagestage_fault::{Action, Rule};
use pagestage_proto::*;
use pagestage_store::testing::wait_until;

use crate::replica::*;

/// Installs a snapshot of `source`, whose stream ends after `max_bytes`. Returns whether that
/// succeeded, and the number of requested images.
fn transfer_snapshot(source: &Replica, target: &mut Replica, max_bytes: u64) -> (bool, u32) {
    /// Records the requests as the sender reads them.
    struct RequestCounter<'a>(io::PipeReader, &'a mut u32);
    impl Read for RequestCounter<'_> {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            let length = self.0.read(buffer)?;
            *self.1 += (buffer[..length].iter())
                .map(|byte| byte.count_ones())
                .sum::<u32>();
            Ok(length)
        }
    }

    let [(input, output), (requests, request_output)] = [(); 2].map(|()| io::pipe().unwrap());
    let (snapshot, mut image_count) = (source.database.export_snapshot(), 0);
    let requests = RequestCounter(requests, &mut image_count);
    let is_installed = std::thread::scope(|scope| {
        scope.spawn(move || snapshot.write_difference(requests, output, |_| Ok(Vec::new())));
        let database = &target.database;
        (database.install_difference(input.take(max_bytes), request_output)).is_ok()
    });
    target.log = source.log.clone();
    (is_installed, image_count)
}

#[test]
fn snapshot_carries_only_the_images_that_the_replica_lacks() {
    let mut source = Replica::new();
    let relation = source.create_relation(1, &[1; 200]);
    let build = source.begin_build(2);
    source.append_records([
        make_build_page(build, 0, 3, None),
        make_build_page(build, 1, 3, None),
    ]);
    let mut target = source.copy_by_snapshot();
    source.append_records([
        make_write(relation, 150, &[2; 5]),
        // It replaces the earlier image under the same version.
        make_build_page(build, 1, 4, None),
    ]);

    assert_eq!(transfer_snapshot(&source, &mut target, u64::MAX), (true, 6));
    let mut target = target.restart_after_power_loss();
    target.append_records([make_commit(build, &[3, 4], None)]);
    let expected = [&[1; 150][..], &[2; 5], &[1; 45]].concat();
    assert_eq!(target.read_latest(relation, 0..200), Ok(expected));
    assert_eq!(target.read_latest(build, 0..2), Ok(vec![3, 4]));
}

#[test]
fn snapshot_replaces_an_image_that_is_known_to_be_corrupt() {
    let mut source = Replica::new();
    let relation = source.create_relation(1, &[1, 2]);
    let mut target = source.copy_by_snapshot();
    let rule = Rule::once(Action::Error(rustix::io::Errno::IO.raw_os_error()));
    let faults = &source.environment.faults;
    let _fault = faults.arm_point("database.images.read", rule).unwrap();
    target.read_latest(relation, 1..2).unwrap_err();
    assert_eq!(transfer_snapshot(&source, &mut target, u64::MAX), (true, 1));
    assert_eq!(target.database.list_corrupt_images(), []);
}

#[test]
fn interrupted_snapshot_resumes_from_a_newer_one_after_a_compaction() {
    let mut source = Replica::new();
    let old = source.create_relation(1, &[1; 2]);
    let dropped = source.create_relation(2, &[2; 20]);
    let lsn = source.append_records([Record::DropRelation { relation: dropped }]);
    source.advance_horizon(lsn);
    let mut target = source.create_peer();
    target.replay_log();
    source.database.reclaim_space().unwrap();
    let relation = source.create_relation(3, &[3; 256]);
    source.append_records([make_write(relation, 256, &[3; 256])]);

    // Each attempt ends in its second batch of 128 images.
    let max_bytes = source.encode_snapshot().len() as u64 * 4 / 10;
    assert_eq!(
        transfer_snapshot(&source, &mut target, max_bytes),
        (false, 512)
    );
    assert_eq!(
        transfer_snapshot(&source, &mut target, max_bytes),
        (false, 384)
    );
    // This moves the images of `old`, which the attempts have reused.
    target.database.reclaim_space().unwrap();
    source.append_records([make_write(relation, 0, &[4])]);
    assert_eq!(
        transfer_snapshot(&source, &mut target, u64::MAX),
        (true, 257)
    );

    let target = target.restart_after_power_loss();
    assert_eq!(target.read_latest(old, 0..2), Ok(vec![1; 2]));
    assert_eq!(target.read_latest(relation, 0..2), Ok(vec![4, 3]));
    for first_block in [100, 300] {
        let pages = target.read_latest(relation, first_block..first_block + 200);
        assert_eq!(pages, Ok(vec![3; 200]));
    }
}

#[test]
fn replica_reclaims_after_a_long_installation() {
    let mut source = Replica::new();
    let relation = source.create_relation(1, &[1; 20]);
    let lsn = source.append_records([Record::DropRelation { relation }]);
    let stream = source.encode_snapshot();
    let mut target = source.create_peer();
    let (faults, database) = (&source.environment.faults, &target.database);
    let rule = Rule::once(Action::Pause);
    std::thread::scope(|scope| {
        let pause = faults
            .arm_point("database.snapshot.checkpoint", rule)
            .unwrap();
        scope.spawn(|| database.install_snapshot(stream.as_slice()).unwrap());
        pause.wait_for_hit(Duration::from_mins(1)).unwrap();
        // The first scan waits for the installation. Twenty times that wait exceeds the timeout below.
        std::thread::sleep(Duration::from_secs(6));
    });
    // The first scan must not already see the new horizon.
    std::thread::sleep(Duration::from_millis(100));
    target.advance_horizon(lsn);
    wait_until(|| {
        let files = target.list_image_files();
        files.is_empty().then_some(()).ok_or(files)
    });
}
