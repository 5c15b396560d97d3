//! Interleavings and I/O errors forced with fault points. Tests that kill whole nodes are in the
//! `pagestage-cli` crate.

#[path = "faults/page_cache.rs"]
mod page_cache;
#[path = "faults/races.rs"]
mod races;
#[path = "faults/refused_pages.rs"]
mod refused_pages;
#[path = "faults/resources.rs"]
mod resources;
mod support;

use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use pagestage_fault::{Action, ArmedFault, FaultController, Rule};
use pagestage_shmem::testing::ProcessTest;
use rustix::io::Errno;
use support::*;

/// The points at which a writer is inside the fence.
const FENCED_WRITE_POINTS: [&str; 5] = [
    "manager.write.state_rechecked",
    "manager.write.handle_opened",
    "manager.write.page_locked",
    "manager.write.file_written",
    "manager.write.page_unlocked",
];

/// Fault points are process-wide, so the tests take turns.
struct Faults {
    controller: FaultController,
    _turn: MutexGuard<'static, ()>,
}

impl Faults {
    fn acquire() -> Self {
        static TURN: LazyLock<Mutex<()>> = LazyLock::new(|| {
            pagestage_fault::set_directory(tempfile::tempdir().unwrap().keep());
            Mutex::new(())
        });
        let turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
        Self {
            controller: FaultController::new(pagestage_fault::get_directory().unwrap()).unwrap(),
            _turn: turn,
        }
    }

    fn arm_once(&self, name: &str, action: Action) -> ArmedFault {
        let points = [
            PROCESS_FAULT_POINTS,
            SERVICE_FAULT_POINTS,
            LOG_FAULT_POINTS,
            pagestage_client::bulk::FAULT_POINTS,
        ];
        assert!(points.concat().contains(&name));
        self.controller.arm_point(name, Rule::once(action)).unwrap()
    }

    /// Starts `run` on a thread, and returns when any thread has paused at `name`.
    fn run_until<T: Send + 'static>(
        &self,
        name: &str,
        run: impl FnOnce() -> T + Send + 'static,
    ) -> Paused<T> {
        let fault = self.arm_once(name, Action::Pause);
        let thread = thread::spawn(run);
        fault.wait_for_hit(TIMEOUT).unwrap();
        Paused { fault, thread }
    }
}

impl Drop for Faults {
    fn drop(&mut self) {
        std::fs::remove_dir_all(self.controller.directory()).unwrap();
    }
}

struct Paused<T> {
    fault: ArmedFault,
    thread: JoinHandle<T>,
}

impl<T> Paused<T> {
    fn run_to_end(self) -> T {
        drop(self.fault);
        self.thread.join().unwrap()
    }
}

#[test]
fn writer_paused_before_the_fence_goes_through_the_log_after_the_commit() {
    let faults = Faults::acquire();
    let node = TestNode::start(|_| {});
    let (build, evictor) = (node.stage_build(NUMBER, 2), node.attach());
    let relation = build.relation();
    let writer = faults.run_until("manager.write.state_read", move || {
        write_pages(&evictor, relation, 1..2, 2)
    });
    build.finish(|_| Ok(())).unwrap();
    node.assert_cleaned_up(relation);
    writer.run_to_end().unwrap();
    node.manager.flush_log().unwrap();
    assert_eq!(node.read_published(NUMBER, MAIN), Some(vec![1, 2]));
    node.assert_cleaned_up(relation);
}

#[test]
fn writer_paused_inside_the_fence_delays_the_commit_but_no_other_writer() {
    let faults = Faults::acquire();
    for mode in BOTH_MODES {
        let node = TestNode::start(|config| config.publish.mode = mode);
        for point in FENCED_WRITE_POINTS {
            let (build, evictor) = (node.stage_build(NUMBER, 3), node.attach());
            let relation = build.relation();
            let writer = faults.run_until(point, move || write_pages(&evictor, relation, 1..2, 2));
            let Paused {
                fault,
                thread: finisher,
            } = faults.run_until("manager.fence.timed_out", || build.finish(|_| Ok(())));
            drop(fault);
            write_pages(&node.attach(), relation, 2..3, 3).unwrap();
            assert!(!finisher.is_finished(), "{point}");
            writer.run_to_end().unwrap();
            finisher.join().unwrap().unwrap();
            assert_eq!(
                node.read_published(NUMBER, MAIN),
                Some(vec![1, 2, 3]),
                "{point}"
            );
            node.assert_cleaned_up(relation);
        }
    }
}

#[test]
fn abort_deletes_nothing_until_a_paused_writer_has_left_the_fence() {
    let faults = Faults::acquire();
    let node = TestNode::start(|_| {});
    for point in FENCED_WRITE_POINTS {
        let (build, evictor) = (node.stage_build(NUMBER, 3), node.attach());
        let relation = build.relation();
        let writer = faults.run_until(point, move || write_pages(&evictor, relation, 1..2, 2));
        build.abort().unwrap();
        assert_eq!(
            node.manager.wait_for_cleanup(relation, Duration::ZERO),
            Ok(false)
        );
        assert_eq!(node.list_staged_files().len(), 1);
        writer.run_to_end().unwrap();
        node.assert_cleaned_up(relation);
    }
}

#[test]
fn late_writes_override_extents_with_and_without_convergence() {
    let faults = Faults::acquire();
    for max_passes in [1, 8] {
        let node = TestNode::start(|config| {
            (config.publish.mode, config.publish.max_passes) = (PublishMode::Streamed, max_passes)
        });
        for (point, expected_holds) in [
            ("manager.finish.uploaded", 1),
            ("manager.finish.before_fence", 2),
        ] {
            let build = node.stage_build(NUMBER, 100);
            let (relation, earlier_holds) =
                (build.relation(), node.manager.get_statistics().fence_holds);
            let finisher = faults.run_until(point, || build.finish(|_| Ok(())));
            write_pages(&node.attach(), relation, 0..50, 2).unwrap();
            assert_eq!(
                finisher.run_to_end().unwrap().logged_bytes,
                convert_to_size(50).0
            );
            assert_eq!(
                node.manager.get_statistics().fence_holds - earlier_holds,
                expected_holds
            );
            assert_eq!(
                node.read_published(NUMBER, MAIN),
                Some([[2; 50], [1; 50]].concat())
            );
        }
    }
}

#[test]
fn write_error_reaches_the_builder_or_the_reader_and_never_the_evictor() {
    const EIO: i32 = Errno::IO.raw_os_error();
    let faults = Faults::acquire();
    let node = TestNode::start(|_| {});
    let build = node.stage_build(NUMBER, 2);
    let local = node
        .manager
        .create(RelationNumber(8), RelationKind::LocalOnly)
        .unwrap();
    node.manager.zero_extend(local, MAIN, 2).unwrap();
    for relation in [build.relation(), local] {
        let _fault = faults.arm_once("manager.segment.write", Action::Error(EIO));
        assert_eq!(write_pages(&node.attach(), relation, 0..1, 2), Ok(()));
    }
    assert_error!(
        build.finish(|_| Ok(())),
        Error::BuildAborted {
            reason: AbortReason::StagingIo,
            errno: Some(EIO),
            ..
        }
    );
    assert_error!(
        read_versions(&node.manager, local, 1..2),
        Error::LocalRelationFailed {
            errno: Some(EIO),
            ..
        }
    );
    node.manager.truncate(local, MAIN, 1).unwrap();
    assert_eq!(node.manager.get_block_count(local, MAIN), Ok(1));
    assert_error!(
        read_versions(&node.manager, local, 0..1),
        Error::LocalRelationFailed { .. }
    );
    node.manager.drop_relation(local).unwrap();
}

#[test]
fn truncation_revokes_an_unused_grant_and_excludes_new_ones_while_it_frees_space() {
    let faults = Faults::acquire();
    let node = TestNode::start(|_| {});
    let relation = node
        .manager
        .create(NUMBER, RelationKind::LocalOnly)
        .unwrap();
    node.manager.zero_extend(relation, MAIN, 4).unwrap();

    let extender = node.attach();
    let extension = faults.run_until("manager.extend.granted", move || {
        extender.zero_extend(relation, MAIN, 600)
    });
    node.manager.truncate(relation, MAIN, 1).unwrap();
    extension.run_to_end().unwrap();
    assert_eq!(
        node.manager.get_statistics().staging_reserved_bytes,
        convert_to_size(600).0
    );
    write_pages(&node.manager, relation, 0..600, 1).unwrap();

    let truncator = node.attach();
    let truncation = faults.run_until("manager.truncate.revoked", move || {
        truncator.truncate(relation, MAIN, 1)
    });
    write_pages(&node.manager, relation, 0..1, 2).unwrap();
    let extender = node.attach();
    extender.set_interrupt_callback(|| true);
    assert_error!(extender.zero_extend(relation, MAIN, 2), Error::Interrupted);
    truncation.run_to_end().unwrap();
    node.manager.zero_extend(relation, MAIN, 2).unwrap();
    assert_eq!(read_versions(&node.manager, relation, 0..2), Ok(vec![2, 0]));

    let truncator = node.attach();
    let truncation = faults.run_until("manager.truncate.revoked", move || {
        truncator.truncate(relation, MAIN, 0)
    });
    node.manager.drop_relation(relation).unwrap();
    node.assert_cleaned_up(relation);
    truncation.run_to_end().unwrap();
    node.assert_cleaned_up(relation);
}

#[test]
fn late_write_that_leaves_the_page_cache_is_published() {
    let faults = Faults::acquire();
    let node = TestNode::start(|config| {
        config.staging.segment_size = convert_to_size(100);
        config.upload.extent_page_count = 128;
        // Pages go through the log outside the fence, in batches of 32 on one thread.
        config.publish.min_upload_size = convert_to_size(1000);
    });
    let build = node.stage_build(NUMBER, 150);
    let relation = build.relation();
    node.evict_staged_files();
    let finisher = faults.run_until("manager.finish.batch_logged", || build.finish(|_| Ok(())));
    write_pages(&node.attach(), relation, 40..150, 2).unwrap();
    node.evict_staged_files();
    finisher.run_to_end().unwrap();
    assert_eq!(
        node.read_published(NUMBER, MAIN),
        Some([vec![1; 40], vec![2; 110]].concat())
    );
}

#[test]
fn eviction_succeeds_at_the_descriptor_limit() {
    let faults = Faults::acquire();
    let node = TestNode::start(|_| {});
    let (build, evictor) = (node.stage_build(NUMBER, 8), node.attach());
    // The first open closes the spare descriptor, and the second a cached handle.
    for blocks in [0..4, 4..8] {
        let fault = faults.arm_once(
            "manager.segment.open",
            Action::Error(Errno::MFILE.raw_os_error()),
        );
        write_pages(&evictor, build.relation(), blocks, 2).unwrap();
        assert_eq!(fault.count_hits(), 1);
    }
    build.finish(|_| Ok(())).unwrap();
    assert_eq!(node.read_published(NUMBER, MAIN), Some(vec![2; 8]));
}

#[test]
fn withheld_batch_is_never_visible_and_stops_the_node() {
    let faults = Faults::acquire();
    let node = TestNode::start(|config| config.publish.mode = PublishMode::Fenced);
    let build = node.stage_build(NUMBER, 100);
    let build_id = build.id();
    let _fault = faults.arm_once("manager.finish.withhold_batch", Action::Trigger);
    assert_error!(build.finish(|_| Ok(())), Error::CommitOutcomeUnknown { .. });
    assert_error!(node.manager.check_health(), Error::NodeStopped { .. });
    assert!(matches!(
        node.get_outcome(build_id),
        BuildOutcome::Aborted(_)
    ));
    assert_eq!(node.read_published(NUMBER, MAIN), None);
}

#[test]
fn finish_flushes_again_until_the_write_of_a_killed_evictor_is_redone() {
    for mode in BOTH_MODES {
        finish_after_killed_evictor(mode, true);
    }
}

#[test]
fn build_aborts_if_the_write_of_a_killed_evictor_is_never_redone() {
    for mode in BOTH_MODES {
        finish_after_killed_evictor(mode, false);
    }
}

fn finish_after_killed_evictor(mode: PublishMode, is_redone: bool) {
    let mut processes = ProcessTest::start(1 << 30, |region, argument| {
        let (config, relation) = serde_json::from_str(argument).unwrap();
        write_pages(
            &StorageManager::attach(region, &config).unwrap(),
            relation,
            1..2,
            2,
        )
        .unwrap();
    });
    let faults = Faults::acquire();
    processes.environment.push((
        pagestage_fault::DIRECTORY_VARIABLE,
        faults.controller.directory().into(),
    ));

    let host_timeout = if is_redone {
        TIMEOUT
    } else {
        Duration::from_millis(1)
    };
    let mut node = TestNode::start(|config| {
        (config.publish.mode, config.publish.host_timeout) = (mode, host_timeout)
    });
    node.restart_in_region(&processes.region);
    let build = node.stage_build(NUMBER, 3);
    let relation = build.relation();
    let _fault = faults.arm_once("manager.write.file_written", Action::Kill);
    let evictor = processes.spawn_child(&serde_json::to_string(&(&node.config, relation)).unwrap());
    assert!(!evictor.wait_for_exit().success());
    assert_error!(
        read_versions(&node.manager, relation, 0..3),
        Error::WriteIncomplete {
            block: BlockNumber(1),
            ..
        }
    );

    let mut flush_count = 0;
    let result = build.finish(|relation| {
        flush_count += 1;
        if is_redone && flush_count == 2 {
            write_pages(&node.manager, relation, 1..2, 2)?;
        }
        Ok(())
    });
    match is_redone {
        true => assert_eq!(result.unwrap().page_count, 3),
        false => assert_error!(
            result,
            Error::BuildAborted {
                reason: AbortReason::ProcessDied,
                ..
            }
        ),
    }
    assert_eq!(
        node.read_published(NUMBER, MAIN),
        is_redone.then(|| vec![1, 2, 1])
    );
    node.assert_cleaned_up(relation);
}

#[test]
fn postponed_deletion_continues_when_a_build_needs_the_space() {
    let faults = Faults::acquire();
    let node = TestNode::start(|config| config.staging.quota = convert_to_size(20));
    let congestion = (faults.controller)
        .arm_point("manager.delete.congested", Rule::always(Action::Trigger))
        .unwrap();
    node.stage_build(NUMBER, 16).finish(|_| Ok(())).unwrap();
    wait_until(|| {
        (congestion.count_hits() > 10)
            .then_some(())
            .ok_or("no deletion is waiting")
    });
    assert_eq!(node.list_staged_files().len(), 4);

    node.stage_build(NUMBER, 12).finish(|_| Ok(())).unwrap();
    assert_eq!(node.read_published(NUMBER, MAIN), Some(vec![1; 12]));
}

#[test]
fn build_takes_the_space_of_a_deleted_segment_before_the_deletion_ends() {
    let faults = Faults::acquire();
    let node = TestNode::start(|config| config.staging.quota = convert_to_size(16));
    let arm_pause = |point| {
        (faults
            .controller
            .arm_point(point, Rule::always(Action::Pause)))
        .unwrap()
    };
    let unlink_pause = arm_pause("manager.delete.unlinked");
    node.stage_build(NUMBER, 16).finish(|_| Ok(())).unwrap();
    unlink_pause.wait_for_hit(TIMEOUT).unwrap();
    let truncate_pause = arm_pause("manager.delete.before_truncate");
    drop(unlink_pause);
    truncate_pause.wait_for_hit(TIMEOUT).unwrap();

    let get_reserved_bytes = || node.manager.get_statistics().staging_reserved_bytes;
    assert_eq!(get_reserved_bytes(), convert_to_size(12).0);
    node.stage_build(NUMBER, 4).finish(|_| Ok(())).unwrap();
    assert_eq!(node.read_published(NUMBER, MAIN), Some(vec![1; 4]));
    drop(truncate_pause);
    wait_until(|| {
        (get_reserved_bytes() == 0)
            .then_some(())
            .ok_or("space is still reserved")
    });
}
