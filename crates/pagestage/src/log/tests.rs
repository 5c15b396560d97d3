//! Tests of the log's shared memory side. The test takes the place of the log writer.

use std::os::unix::process::ExitStatusExt;

use bytesize::ByteSize;
use pagestage_fault::{Action, FaultController, Rule};
use pagestage_proto::{
    BuildPage, Digest, Generation, PAGE_SIZE, PageHash, RelationNumber, Visibility,
};
use pagestage_shmem::ProcessTable;
use pagestage_shmem::testing::ProcessTest;

use super::reader::LogReader;
use super::*;

const CAPACITY: usize = 8;
const CONFIG: LogConfig = LogConfig {
    foreground_capacity: ByteSize((CAPACITY * PAGE_SIZE) as u64),
    bulk_capacity: ByteSize((CAPACITY * PAGE_SIZE) as u64),
    codec: pagestage_proto::Codec::Zstd,
};
const PROCESS_CAPACITY: usize = 16;
const REGION_SIZE: usize = 1 << 20;
const BASE_LSN: Lsn = Lsn(100);
const TIMEOUT: Duration = Duration::from_secs(60);
const SIGKILL: i32 = 9;

fn attach_log(region: &Region) -> (NodeLog, ProcessHandle) {
    let mut layout = Layout::new();
    let log_region = region.view(layout.add_region(NodeLog::get_memory_size(&CONFIG)));
    let table_region =
        region.view(layout.add_region(ProcessTable::get_memory_size(PROCESS_CAPACITY)));
    let process = ProcessTable::attach(&table_region, PROCESS_CAPACITY)
        .register()
        .unwrap();
    (NodeLog::attach(&log_region, &CONFIG), process)
}

fn open_log(region: &Region) -> (NodeLog, ProcessHandle, LogReader) {
    let (log, process) = attach_log(region);
    (log.clone(), process, LogReader::open(log, BASE_LSN))
}

pub(super) fn create_log() -> (NodeLog, ProcessHandle, LogReader) {
    open_log(&Region::create_memfd("test", REGION_SIZE).unwrap().0)
}

/// Returns record number `index` of `writer`, which has one to three pages.
pub(super) fn create_record(writer: u64, index: u32) -> Record {
    let create_image =
        |offset| PageImage::new(vec![(writer as u32 + index + offset) as u8; PAGE_SIZE].into());
    Record::WritePages {
        relation: RelationId {
            number: RelationNumber(writer),
            generation: Generation(1),
        },
        fork: Fork::MAIN,
        first_block: BlockNumber(index),
        images: (0..=index % 3).map(create_image).collect(),
    }
}

pub(super) fn append_record(log: &NodeLog, process: &ProcessHandle, record: &Record) -> Lsn {
    log.append(process, LogClass::Foreground, record, TIMEOUT)
        .unwrap()
}

fn recover_dead_processes(log: &NodeLog, process: &ProcessHandle) {
    for dead_process in process.table().find_dead() {
        log.release_dead(&dead_process);
        process.table().release_dead(dead_process);
    }
}

fn count_free_chunks(log: &NodeLog, process: &ProcessHandle) -> usize {
    (1..=CAPACITY)
        .filter(|&count| {
            log.reserve(process, LogClass::Foreground, count, Duration::ZERO)
                .is_ok()
        })
        .count()
}

#[test]
fn records_with_the_longest_encodings_round_trip() {
    let relation = RelationId {
        number: RelationNumber(u64::MAX),
        generation: Generation(u64::MAX),
    };
    let page = BuildPage {
        fork: Fork(3),
        block: BlockNumber(u32::MAX),
        image: PageImage {
            hash: PageHash(u64::MAX),
            data: vec![5; PAGE_SIZE].into(),
        },
        extent_hash: Some(PageHash(u64::MAX)),
    };
    let records = [
        Record::BuildPages {
            relation,
            pages: vec![page.clone()],
        },
        Record::BuildPages {
            relation,
            pages: vec![page; CAPACITY - 2],
        },
        Record::CommitBuild {
            relation,
            fork_sizes: [Some(u32::MAX); 4],
            digest: Digest(u64::MAX),
            replaces: Some(Generation(u64::MAX)),
            visibility: Visibility::Provisional,
        },
    ];
    let (log, process, mut reader) = create_log();
    let mut reservation = log
        .reserve(&process, LogClass::Bulk, CAPACITY, Duration::ZERO)
        .unwrap();
    assert_eq!(
        records
            .each_ref()
            .map(|record| reservation.append(record).0),
        [101, 102, 103]
    );
    assert_eq!(reader.read_batch().unwrap(), records);
}

#[test]
fn append_pages_logs_hashed_images() {
    let (log, process, mut reader) = create_log();
    let relation = RelationId {
        number: RelationNumber(4),
        generation: Generation(1),
    };
    log.append_pages(
        &process,
        relation,
        Fork::MAIN,
        BlockNumber(1),
        &[&[5; PAGE_SIZE], &[6; PAGE_SIZE]],
        TIMEOUT,
    )
    .unwrap();
    assert_eq!(reader.read_batch().unwrap(), [create_record(4, 1)]);
}

#[test]
fn full_bulk_class_admits_foreground_and_is_freed_by_acknowledgement() {
    let (log, process, mut reader) = create_log();
    let try_append = |class| log.append(&process, class, &create_record(0, 0), Duration::ZERO);
    assert_eq!(
        std::iter::from_fn(|| try_append(LogClass::Bulk).ok()).count(),
        CAPACITY
    );
    assert_eq!(try_append(LogClass::Foreground), Ok(Lsn(109)));

    assert_eq!(reader.read_batch().unwrap().len(), CAPACITY + 1);
    assert_eq!(try_append(LogClass::Bulk), Err(LogError::TimedOut));
    reader.acknowledge(Lsn(101));
    assert_eq!(log.wait_until_durable(Lsn(101), Duration::ZERO), Ok(()));
    assert_eq!(
        log.wait_until_durable(Lsn(102), Duration::ZERO),
        Err(LogError::TimedOut)
    );
    assert_eq!(try_append(LogClass::Bulk), Ok(Lsn(110)));
    assert_eq!(try_append(LogClass::Bulk), Err(LogError::TimedOut));
}

#[test]
fn oversized_reservation_and_closed_log_are_refused() {
    let (log, process, _reader) = create_log();
    let get_error = |chunk_count| {
        log.reserve(&process, LogClass::Bulk, chunk_count, TIMEOUT)
            .err()
    };
    assert_eq!(
        get_error(9),
        Some(LogError::TooLarge {
            chunk_count: 9,
            capacity: CAPACITY
        })
    );
    let lsn = append_record(&log, &process, &create_record(0, 0));
    log.close();
    assert_eq!(get_error(1), Some(LogError::Closed));
    assert_eq!(log.wait_until_durable(lsn, TIMEOUT), Err(LogError::Closed));
    assert_eq!(log.wait_until_durable(BASE_LSN, TIMEOUT), Ok(()));
}

#[test]
fn paused_writer_blocks_nobody_and_its_death_leaves_a_whole_record_or_none() {
    let mut test = ProcessTest::start(REGION_SIZE, |region, _| {
        let (log, process) = attach_log(region);
        log.reserve(&process, LogClass::Foreground, 5, TIMEOUT)
            .unwrap()
            .append(&create_record(1, 2));
    });
    let directory = tempfile::tempdir().unwrap();
    let faults = FaultController::new(directory.path()).unwrap();
    test.environment
        .push((pagestage_fault::DIRECTORY_VARIABLE, directory.path().into()));
    for point in FAULT_POINTS
        .iter()
        .filter(|point| point.starts_with("log.append."))
    {
        test.region.fill_zero();
        let (log, process, mut reader) = open_log(&test.region);
        let fault = faults.arm_point(point, Rule::once(Action::Pause)).unwrap();
        let child = test.spawn_child("");
        fault.wait_for_hit(TIMEOUT).unwrap();

        let mut expected = Vec::from_iter(
            point
                .ends_with("after_publish")
                .then(|| create_record(1, 2)),
        );
        assert_eq!(log.get_last_lsn().0, BASE_LSN.0 + expected.len() as u64);
        expected.push(create_record(0, 0));
        let lsn = append_record(&log, &process, &create_record(0, 0));
        assert_eq!(lsn.0, BASE_LSN.0 + expected.len() as u64);

        child.kill();
        recover_dead_processes(&log, &process);
        let used_count: usize = expected.iter().map(Record::count_pages).sum();
        assert_eq!(
            count_free_chunks(&log, &process),
            CAPACITY - used_count,
            "{point}"
        );
        assert_eq!(reader.read_batch().unwrap(), expected);
        reader.acknowledge(lsn);
        assert_eq!(count_free_chunks(&log, &process), CAPACITY);
    }
}

#[test]
fn kills_at_random_instructions_leave_no_hole_and_leak_no_capacity() {
    const WRITER_COUNT: usize = 4;
    const KILL_COUNT: usize = 200;
    let test = ProcessTest::start(REGION_SIZE, |region, writer| {
        let (log, process) = attach_log(region);
        for index in 0..u32::MAX {
            append_record(
                &log,
                &process,
                &create_record(writer.parse().unwrap(), index),
            );
        }
    });
    let (log, process, mut reader) = open_log(&test.region);
    let mut record_counts = [0; KILL_COUNT];
    let mut verify_batch = |record_counts: &mut [u32]| {
        let batch = reader.read_batch().unwrap();
        for record in &batch {
            let Record::WritePages { relation, .. } = record else {
                panic!("unexpected {record:?}")
            };
            let record_count = &mut record_counts[relation.number.0 as usize];
            assert_eq!(*record, create_record(relation.number.0, *record_count));
            *record_count += 1;
        }
        reader.acknowledge(Lsn(log.get_durable_lsn().0 + batch.len() as u64));
    };

    let mut children = std::collections::VecDeque::new();
    for writer in 0..KILL_COUNT {
        children.push_back(test.spawn_child(&writer.to_string()));
        std::thread::scope(|scope| {
            // As in the service, recovery runs concurrently with the reader.
            scope.spawn(|| recover_dead_processes(&log, &process));
            while record_counts[writer] < 3 {
                assert!(
                    log.state
                        .record_appended
                        .wait_until(TIMEOUT, || log.has_unread_record())
                );
                verify_batch(&mut record_counts);
            }
        });
        if children.len() == WRITER_COUNT {
            let child = children.pop_front().unwrap();
            child.kill();
            assert_eq!(child.wait_for_exit().signal(), Some(SIGKILL));
        }
    }
    drop(children);
    recover_dead_processes(&log, &process);
    verify_batch(&mut record_counts);
    assert_eq!(log.get_durable_lsn(), log.get_last_lsn());
    assert_eq!(count_free_chunks(&log, &process), CAPACITY);
}

#[test]
fn abort_finds_capacity_while_writers_and_builds_hold_all_of_theirs() {
    let (log, process, _reader) = create_log();
    let _reservations = [LogClass::Foreground, LogClass::Bulk]
        .map(|class| log.reserve(&process, class, CAPACITY, TIMEOUT).unwrap());
    // Each reservation is freed again, so this exceeds the capacity of the class.
    for _ in 0..2 * log.get_capacity(LogClass::Abort) {
        log.reserve_for_abort(&process).unwrap();
    }
}
