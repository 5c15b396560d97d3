//! Tests of the public API, with real processes where a test involves death or suspension.

use std::io::Write;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::thread;
use std::time::Duration;

use crate::testing::{ChildProcess, ProcessTest, wait_until_killed};
use crate::*;

const PROCESS_CAPACITY: usize = 8;
const FENCE_COUNT: usize = 3;
const REGION_SIZE: usize = 4096;
const SHORT_TIMEOUT: Duration = Duration::from_millis(50);
const LONG_TIMEOUT: Duration = Duration::from_secs(60);

shared_struct! {
    struct TestState {
        lock: RobustLock,
        counters: [AtomicU64; 2],
        ready_count: AtomicU32,
        became_ready: Event,
    }
}

struct Participant {
    process: ProcessHandle,
    fences: FenceTable,
    state: Shared<TestState>,
}

impl Participant {
    fn attach(region: &Region) -> Self {
        let mut layout = Layout::new();
        let processes = layout.add_region(ProcessTable::get_memory_size(PROCESS_CAPACITY));
        let fences = layout.add_region(FenceTable::get_memory_size(FENCE_COUNT, PROCESS_CAPACITY));
        Self {
            process: ProcessTable::attach(&region.view(processes), PROCESS_CAPACITY)
                .register()
                .unwrap(),
            fences: FenceTable::attach(&region.view(fences), FENCE_COUNT, PROCESS_CAPACITY),
            state: region.view(layout.add()),
        }
    }

    fn report_ready(&self) {
        self.state.ready_count.fetch_add(1, SeqCst);
        self.state.became_ready.notify_all();
    }

    fn wait_until_ready(&self, child_count: u32) {
        assert!(
            self.state.became_ready.wait_until(LONG_TIMEOUT, || self
                .state
                .ready_count
                .load(SeqCst)
                == child_count)
        );
    }
}

/// Starts a child that holds the lock, fence 0 shared and fence 1 exclusive.
fn start_holder() -> (Region, Participant, ChildProcess) {
    let test = ProcessTest::start(REGION_SIZE, |region, _| {
        let child = Participant::attach(region);
        let _lock = child.state.lock.lock(&child.process);
        let _shared = child
            .fences
            .acquire_shared(0, &child.process, LONG_TIMEOUT)
            .unwrap();
        let _exclusive = child
            .fences
            .acquire_exclusive(1, &child.process, LONG_TIMEOUT)
            .unwrap();
        child.report_ready();
        wait_until_killed();
    });
    let (parent, child) = (Participant::attach(&test.region), test.spawn_child(""));
    parent.wait_until_ready(1);
    (test.region, parent, child)
}

#[test]
fn stopped_process_keeps_its_lock() {
    let (_, Participant { process, state, .. }, child) = start_holder();
    child.stop();
    let timeout = state
        .lock
        .lock_with_timeout(&process, SHORT_TIMEOUT)
        .unwrap_err();
    assert_eq!(process.table().get_pid(timeout.holder), Some(child.pid()));
    assert!(process.table().find_dead().is_empty());
}

#[test]
fn lock_of_zombie_is_taken_over_and_reported_once() {
    let (_, Participant { process, state, .. }, child) = start_holder();
    let owner = state.lock.get_owner().unwrap();
    child.kill();
    assert_eq!(state.lock.lock(&process).get_dead_owner(), Some(owner));
    assert_eq!(state.lock.lock(&process).get_dead_owner(), None);
}

#[test]
fn new_user_of_a_slot_does_not_inherit_its_lock() {
    let (region, Participant { process, state, .. }, child) = start_holder();
    let owner = state.lock.get_owner().unwrap();
    drop(child);
    process
        .table()
        .release_dead(process.table().find_dead().pop().unwrap());
    let successor = Participant::attach(&region);
    assert_eq!(successor.process.id().slot_index(), owner.slot_index());
    assert_eq!(state.lock.lock(&process).get_dead_owner(), Some(owner));
}

#[test]
fn exclusive_timeout_names_the_holder_and_readmits_writers() {
    let (
        _,
        Participant {
            process, fences, ..
        },
        child,
    ) = start_holder();
    child.stop();
    let timeout = fences
        .acquire_exclusive(0, &process, SHORT_TIMEOUT)
        .unwrap_err();
    assert_eq!(process.table().get_pid(timeout.holder), Some(child.pid()));
    assert!(fences.acquire_shared(0, &process, Duration::ZERO).is_ok());
    assert!(
        fences
            .acquire_exclusive(2, &process, Duration::ZERO)
            .is_ok()
    );
    assert_eq!(
        fences
            .acquire_shared(1, &process, SHORT_TIMEOUT)
            .unwrap_err(),
        timeout
    );
}

#[test]
fn fences_of_dead_process_stay_held_until_recovery() {
    let (
        _,
        Participant {
            process, fences, ..
        },
        child,
    ) = start_holder();
    child.kill();
    assert!(
        fences
            .acquire_exclusive(0, &process, SHORT_TIMEOUT)
            .is_err()
    );
    assert!(fences.acquire_shared(1, &process, SHORT_TIMEOUT).is_err());

    let [dead_process] = process.table().find_dead().try_into().unwrap();
    assert_eq!(dead_process.pid(), child.pid());
    assert_eq!(fences.get_shared_hold(dead_process.id()), Some(0));
    assert_eq!(fences.get_exclusive_owner(1), Some(dead_process.id()));
    fences.release_dead(&dead_process);
    assert!(
        fences
            .acquire_exclusive(0, &process, Duration::ZERO)
            .is_ok()
    );
    assert!(fences.acquire_shared(1, &process, Duration::ZERO).is_ok());
}

#[test]
fn lock_excludes_other_processes() {
    const CHILD_COUNT: u32 = 6;
    const INCREMENT_COUNT: u64 = 200_000;
    let test = ProcessTest::start(REGION_SIZE, |region, _| {
        let child = Participant::attach(region);
        child.report_ready();
        child.wait_until_ready(CHILD_COUNT);
        for _ in 0..INCREMENT_COUNT {
            let _guard = child.state.lock.lock(&child.process);
            let counter = &child.state.counters[0];
            counter.store(counter.load(Relaxed) + 1, Relaxed);
        }
    });
    let children: Vec<_> = (0..CHILD_COUNT).map(|_| test.spawn_child("")).collect();
    assert!(
        children
            .into_iter()
            .all(|child| child.wait_for_exit().success())
    );
    let total = Participant::attach(&test.region).state.counters[0].load(Relaxed);
    assert_eq!(total, u64::from(CHILD_COUNT) * INCREMENT_COUNT);
}

#[test]
fn continuous_shared_holders_neither_starve_nor_overlap_exclusive_holder() {
    const CHILD_COUNT: u32 = 4;
    const HOLD_COUNT: u64 = 500;
    let test = ProcessTest::start(REGION_SIZE, |region, _| {
        let child = Participant::attach(region);
        child.report_ready();
        loop {
            let _guard = child
                .fences
                .acquire_shared(0, &child.process, LONG_TIMEOUT)
                .unwrap();
            let [started_count, ended_count] = child
                .state
                .counters
                .each_ref()
                .map(|counter| counter.load(Relaxed));
            assert_eq!(started_count, ended_count);
            if ended_count == HOLD_COUNT {
                return;
            }
        }
    });
    let parent = Participant::attach(&test.region);
    let children: Vec<_> = (0..CHILD_COUNT).map(|_| test.spawn_child("")).collect();
    parent.wait_until_ready(CHILD_COUNT);
    for _ in 0..HOLD_COUNT {
        let _guard = parent
            .fences
            .acquire_exclusive(0, &parent.process, LONG_TIMEOUT)
            .unwrap();
        parent.state.counters[0].fetch_add(1, Relaxed);
        thread::yield_now();
        parent.state.counters[1].fetch_add(1, Relaxed);
    }
    assert!(
        children
            .into_iter()
            .all(|child| child.wait_for_exit().success())
    );
}

#[test]
fn full_process_table_refuses_until_a_handle_is_dropped() {
    let (region, _) = Region::create_memfd("test", REGION_SIZE).unwrap();
    let table = ProcessTable::attach(&region, 1);
    let handle = table.register().unwrap();
    let old_id = handle.id();
    assert!(matches!(
        table.register(),
        Err(RegisterError::TableFull { capacity: 1 })
    ));
    drop(handle);
    assert_ne!(table.register().unwrap().id(), old_id);
}

#[test]
fn unknown_format_is_refused() {
    let format = Format {
        magic: *b"EXAMPLE1",
        version: 2,
    };
    let header = FormatHeader::default();
    assert_eq!(header.verify(format, 64), Err(FormatError::Uninitialized));
    header.publish(format, 64);
    assert_eq!(header.verify(format, 64), Ok(()));
    assert_eq!(
        header.verify(format, 128),
        Err(FormatError::SizeMismatch {
            actual: 64,
            expected: 128
        })
    );
    assert_eq!(
        header.verify(
            Format {
                version: 1,
                ..format
            },
            64
        ),
        Err(FormatError::UnsupportedVersion {
            actual: 2,
            expected: 1
        })
    );
    let other_magic = Format {
        magic: *b"EXAMPLE2",
        ..format
    };
    assert!(matches!(
        header.verify(other_magic, 64),
        Err(FormatError::WrongMagic { .. })
    ));
}

#[test]
fn memfd_is_private_sealed_and_shared_between_mappings() {
    use std::os::unix::fs::PermissionsExt;
    let placement = Layout::new().add_bytes(10);
    let (region, memfd) = Region::create_memfd("test", REGION_SIZE).unwrap();
    assert_eq!(
        memfd.metadata().unwrap().permissions().mode() & 0o777,
        0o600
    );
    assert!(memfd.set_len(0).is_err());

    region.view(placement).write_at(6, b"page");
    let mut contents = b"a ".to_vec();
    Region::map_file(&memfd, REGION_SIZE)
        .unwrap()
        .view(placement)
        .append_to_vec(6, 4, &mut contents);
    assert_eq!(contents, b"a page");
}

#[test]
#[should_panic(expected = "4 bytes at offset 7 exceed a region of 10 bytes")]
fn write_past_the_end_of_a_view_panics() {
    let (region, _) = Region::create_memfd("test", REGION_SIZE).unwrap();
    region
        .view(Layout::new().add_bytes(10))
        .write_at(7, b"page");
}

#[test]
fn writeback_reports_invalid_ranges() {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(&[1; 8192]).unwrap();
    start_writeback(&file, 0, 8192).unwrap();
    wait_for_writeback(&file, 0, 8192).unwrap();
    for offset in [i64::MAX as u64, u64::MAX] {
        assert_eq!(
            start_writeback(&file, offset, 8192).unwrap_err().kind(),
            std::io::ErrorKind::InvalidInput
        );
    }
}

#[test]
fn cached_pages_are_not_dirty_after_fsync() {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(&[1; 8192]).unwrap();
    file.sync_all().unwrap();
    match get_cache_state(&file, 0, 8192) {
        Ok(state) => assert_eq!(state.dirty_bytes, 0),
        Err(error) => assert!(
            matches!(error.raw_os_error(), Some(libc::ENOSYS | libc::EPERM)),
            "{error}"
        ),
    }
}

#[test]
fn exit_flag_is_set_by_a_kill_or_a_drop_but_not_by_a_pause() {
    let get_flags = |region: &Region| {
        let mut layout = Layout::new();
        [(); 2].map(|()| region.view(layout.add::<ExitFlag>()))
    };
    let get_state = |region: &Region| {
        let mut layout = Layout::new();
        layout.add_bytes(2 * REGION_ALIGNMENT);
        region.view(layout.add::<TestState>())
    };
    let test = ProcessTest::start(REGION_SIZE, |region, _| {
        let _watch = ExitWatch::start(get_flags(region)[0].clone()).unwrap();
        get_state(region).ready_count.store(1, SeqCst);
        wait_until_killed();
    });
    let ([child_flag, own_flag], state) = (get_flags(&test.region), get_state(&test.region));
    let (child, watch) = (
        test.spawn_child(""),
        ExitWatch::start(own_flag.clone()).unwrap(),
    );
    assert!(
        state
            .became_ready
            .wait_until(LONG_TIMEOUT, || state.ready_count.load(SeqCst) == 1)
    );
    child.stop();
    assert!(!child_flag.is_set() && !own_flag.is_set());
    child.kill();
    drop(watch);
    assert!(child_flag.is_set() && own_flag.is_set());
}
