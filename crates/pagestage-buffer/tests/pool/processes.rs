//! Concurrent, paused and killed processes (F6).

use std::os::unix::process::ExitStatusExt;
use std::sync::atomic::Ordering::SeqCst;

use pagestage::{Error, PAGE_SIZE};
use pagestage_fault::{Action, FaultController, Rule};
use pagestage_shmem::testing::{ProcessTest, wait_until_killed};
use rand::prelude::*;
use tempfile::TempDir;

use crate::support::*;

const SIGKILL: i32 = 9;

fn start_test(
    frame_count: usize,
    run_child: impl FnOnce(&TestPool, &str),
) -> (ProcessTest, TestLayout) {
    let layout = TestLayout::new(frame_count);
    let test = ProcessTest::start(layout.size, |region, argument| {
        let pool = layout.attach_pool(region).unwrap();
        pool.storage()
            .state
            .started_child_count
            .fetch_add(1, SeqCst);
        pool.storage().state.changed.notify_all();
        run_child(&pool, argument);
    });
    (test, layout)
}

fn enable_faults(test: &mut ProcessTest) -> (FaultController, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    test.environment
        .push((pagestage_fault::DIRECTORY_VARIABLE, directory.path().into()));
    (FaultController::new(directory.path()).unwrap(), directory)
}

fn wait_for_children(pool: &TestPool, child_count: u32) {
    let state = &pool.storage().state;
    assert!(
        state
            .changed
            .wait_until(TIMEOUT, || state.started_child_count.load(SeqCst)
                >= child_count)
    );
}

/// Checks the pool and the storage against the completed increments, and returns the number of
/// increments that took effect without completing.
fn count_unreported_increments(pool: &TestPool) -> u64 {
    pool.flush_relation(PERMANENT_RELATION).unwrap();
    let count_in_block = |block: u32| {
        let stored_value = pool.storage().read_value(get_page_id(block));
        assert_eq!(read_value(pool, get_page_id(block)), stored_value);
        let increment_count = pool.storage().state.increment_counts[block as usize].load(SeqCst);
        stored_value
            .checked_sub(increment_count)
            .expect("a completed increment was lost")
    };
    (0..BLOCK_COUNT).map(count_in_block).sum()
}

/// Loads, replaces and evicts pages in a pool of two frames.
fn run_fixed_sequence(pool: &TestPool) {
    for block in [0, 1, 0, 1, 1, 2, 3, 0] {
        increment_page(pool, block);
    }
}

#[test]
fn kill_at_every_fault_point_loses_and_tears_nothing() {
    for &point in pagestage_buffer::FAULT_POINTS
        .iter()
        .chain(&["storage.write.half_done"])
    {
        for skip_count in 0.. {
            let (mut test, layout) = start_test(2, |pool, _| run_fixed_sequence(pool));
            let (faults, _directory) = enable_faults(&mut test);
            let pool = layout.initialize_pool(&test.region);
            let _fault = faults
                .arm_point(point, Rule::once(Action::Kill).with_skip_count(skip_count))
                .unwrap();
            let status = test.spawn_child("").wait_for_exit();
            if status.success() {
                assert!(skip_count > 0, "{point} was never reached");
                break;
            }
            assert_eq!(status.signal(), Some(SIGKILL));
            run_fixed_sequence(&pool);
            let expected_count = u64::from(point == "buffer.store.after_switch");
            assert_eq!(
                count_unreported_increments(&pool),
                expected_count,
                "{point}, arrival {skip_count}"
            );
        }
    }
}

#[test]
fn paused_evictor_blocks_flush_but_not_readers_or_other_pages() {
    let (mut test, layout) = start_test(2, |pool, _| increment_page(pool, 2));
    let (faults, _directory) = enable_faults(&mut test);
    let pool = layout.initialize_pool(&test.region);
    (0..2).for_each(|block| increment_page(&pool, block));
    let fault = faults
        .arm_point("storage.write.half_done", Rule::once(Action::Pause))
        .unwrap();
    let evictor = test.spawn_child("");
    fault.wait_for_hit(TIMEOUT).unwrap();

    (3..10).for_each(|block| increment_page(&pool, block));
    assert_eq!(
        [0, 1].map(|block| read_value(&pool, get_page_id(block))),
        [1, 1]
    );
    pool.flush_page(get_page_id(9)).unwrap();
    // Only the evictor's page is dirty, so the error comes from the health check of the wait.
    pool.storage().is_failing.store(true, SeqCst);
    assert_eq!(
        pool.flush_relation(PERMANENT_RELATION),
        Err(Error::Interrupted)
    );
    pool.storage().is_failing.store(false, SeqCst);

    drop(fault);
    assert!(evictor.wait_for_exit().success());
    assert_eq!(count_unreported_increments(&pool), 0);
    assert_eq!(pool.get_statistics().cross_process_evictions, 1);
}

#[test]
fn process_paused_at_any_fault_point_blocks_no_other_page() {
    for &point in pagestage_buffer::FAULT_POINTS {
        let (mut test, layout) = start_test(2, |pool, _| run_fixed_sequence(pool));
        let (faults, _directory) = enable_faults(&mut test);
        let pool = layout.initialize_pool(&test.region);
        let fault = faults.arm_point(point, Rule::once(Action::Pause)).unwrap();
        let child = test.spawn_child("");
        fault.wait_for_hit(TIMEOUT).unwrap();

        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            (10..20).for_each(|block| increment_page(&pool, block));
            let _ = sender.send(pool);
        });
        let pool = receiver.recv_timeout(TIMEOUT).expect(point);

        drop(fault);
        assert!(child.wait_for_exit().success());
        assert_eq!(count_unreported_increments(&pool), 0, "{point}");
    }
}

#[test]
fn concurrent_misses_of_one_page_share_one_image() {
    for is_killed in [false, true] {
        let (mut test, layout) = start_test(2, |pool, _| increment_page(pool, 0));
        let (faults, _directory) = enable_faults(&mut test);
        let pool = layout.initialize_pool(&test.region);
        let [before_tag, after_tag] = ["buffer.assign.before_tag", "buffer.assign.after_tag"]
            .map(|point| faults.arm_point(point, Rule::once(Action::Pause)).unwrap());
        let child = test.spawn_child("");
        before_tag.wait_for_hit(TIMEOUT).unwrap();
        increment_page(&pool, 0);
        drop(before_tag);
        after_tag.wait_for_hit(TIMEOUT).unwrap();

        // Both frames now have the tag, and the child's comes first.
        pool.flush_page(get_page_id(0)).unwrap();
        assert_eq!(pool.storage().read_value(get_page_id(0)), 1);
        increment_page(&pool, 0);
        if is_killed {
            child.kill();
        }
        drop(after_tag);
        assert_eq!(child.wait_for_exit().success(), !is_killed);

        pool.evict_pages(|_| true).unwrap();
        assert_eq!(read_value(&pool, get_page_id(0)), 3 - u64::from(is_killed));
    }
}

#[test]
fn next_user_of_a_slot_does_not_overwrite_the_page_of_a_killed_writer() {
    let (mut test, layout) = start_test(2, |pool, block| {
        increment_page(pool, block.parse().unwrap())
    });
    let (faults, _directory) = enable_faults(&mut test);
    let pool = layout.initialize_pool(&test.region);
    let _fault = faults
        .arm_point("buffer.store.after_switch", Rule::once(Action::Kill))
        .unwrap();
    increment_page(&pool, 0);
    assert_eq!(
        test.spawn_child("0").wait_for_exit().signal(),
        Some(SIGKILL)
    );
    pool.recover_dead_processes();
    assert!(test.spawn_child("1").wait_for_exit().success());
    assert_eq!(
        [0, 1].map(|block| read_value(&pool, get_page_id(block))),
        [2, 1]
    );
}

#[test]
fn recovery_frees_the_slot_of_a_dead_process_only() {
    let (test, layout) = start_test(2, |_, _| wait_until_killed());
    let pool = layout.initialize_pool(&test.region);
    let _other_pools =
        Vec::from_iter((2..MAX_PROCESSES).map(|_| layout.attach_pool(&test.region).unwrap()));
    let child = test.spawn_child("");
    wait_for_children(&pool, 1);
    pool.recover_dead_processes();
    assert!(matches!(
        layout.attach_pool(&test.region),
        Err(Error::TooManyProcesses { .. })
    ));
    child.kill();
    pool.recover_dead_processes();
    assert!(layout.attach_pool(&test.region).is_ok());
}

fn run_random_operation(pool: &TestPool, rng: &mut StdRng) {
    // Half of the operations go to four hot pages.
    let block_limit = if rng.random() { 4 } else { 60 };
    let block = rng.random_range(0..block_limit);
    match rng.random_range(0..100) {
        0 => pool.flush_relation(PERMANENT_RELATION).unwrap(),
        1..50 => increment_page(pool, block),
        _ => {
            let increment_counts = &pool.storage().state.increment_counts[block as usize..];
            let minimum_values: [u64; 3] =
                std::array::from_fn(|index| increment_counts[index].load(SeqCst));
            let mut pages = [[0; PAGE_SIZE]; 3];
            pool.read_pages(get_page_id(block), &mut pages).unwrap();
            for (page, minimum_value) in pages.iter().zip(minimum_values) {
                assert!(
                    decode_page(page) >= minimum_value,
                    "stale read in the range at block {block}"
                );
            }
        }
    }
}

fn run_stress_test(child_count: u32, kill_count: u32) {
    let (test, layout) = start_test(16, |pool, seed| {
        let mut rng = StdRng::seed_from_u64(seed.parse().unwrap());
        wait_for_children(pool, child_count);
        loop {
            (0..2_000).for_each(|_| run_random_operation(pool, &mut rng));
            if pool.storage().state.is_stop_requested.load(SeqCst) != 0 {
                break;
            }
        }
    });
    let pool = layout.initialize_pool(&test.region);
    let mut rng = StdRng::seed_from_u64(u64::MAX);
    let mut children =
        Vec::from_iter((0..child_count).map(|seed| test.spawn_child(&seed.to_string())));
    for seed in child_count..child_count + kill_count {
        wait_for_children(&pool, seed);
        (0..50).for_each(|_| run_random_operation(&pool, &mut rng));
        let victim = children.swap_remove(rng.random_range(0..children.len()));
        victim.kill();
        assert_eq!(victim.wait_for_exit().signal(), Some(SIGKILL));
        children.push(test.spawn_child(&seed.to_string()));
        // Between recoveries, waiters take over the locks of the dead.
        if seed % 10 == 0 {
            pool.recover_dead_processes();
        }
    }
    pool.storage().state.is_stop_requested.store(1, SeqCst);
    assert!(
        children
            .into_iter()
            .all(|child| child.wait_for_exit().success())
    );
    assert!(count_unreported_increments(&pool) <= u64::from(kill_count));
    assert!(pool.get_statistics().cross_process_evictions > 0);
}

#[test]
fn sixty_four_processes_share_sixteen_frames() {
    run_stress_test(64, 0);
}

#[test]
fn kills_at_random_instructions_lose_and_tear_nothing() {
    run_stress_test(6, 200);
}
