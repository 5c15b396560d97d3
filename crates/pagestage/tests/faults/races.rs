//! Pauses, kills and outages that must cost neither the epoch nor the build.

use bytesize::ByteSize;
use pagestage_client::{LogAppender, StoreClient};
use pagestage_proto::{Record, StoreError, WaitReason, WriterId};
use rustix::process::{Resource, Rlimit, setrlimit};

use super::*;

#[test]
fn writer_paused_past_the_retention_of_a_dropped_relation_does_not_end_the_epoch() {
    let faults = Faults::acquire();
    let cluster =
        TestCluster::start_with_config(3, |config| config.database.retention = Duration::ZERO);
    let node = TestNode::start_with_cluster(cluster, |_| {});
    for is_replaced in [true, false] {
        let report = node.stage_build(NUMBER, 2).finish(|_| Ok(())).unwrap();
        let (relation, evictor) = (report.relation, node.attach());
        let writer = faults.run_until("manager.write.state_rechecked", move || {
            write_pages(&evictor, relation, 0..1, 2)
        });
        match is_replaced {
            true => drop(node.stage_build(NUMBER, 3).finish(|_| Ok(())).unwrap()),
            false => node.manager.drop_relation(relation).unwrap(),
        }
        let at = ReadPoint::At(report.commit_lsn);
        wait_until(|| {
            match node
                .manager
                .lookup_remote_relation(node.config.database, NUMBER, at)
            {
                Err(Error::Store(StoreError::HistoryReclaimed { .. })) => Ok(()),
                other => Err(format!("{other:?}")),
            }
        });
        writer.run_to_end().unwrap();
        node.manager.flush_log().unwrap();
        assert_eq!(
            node.read_published(NUMBER, MAIN),
            is_replaced.then(|| vec![1; 3])
        );
    }
}

#[test]
fn lost_extent_is_uploaded_again_while_a_writer_holds_one_of_its_pages() {
    let faults = Faults::acquire();
    let node = TestNode::start(|_| {});
    let (build, evictor) = (node.stage_build(NUMBER, 3), node.attach());
    let relation = build.relation();
    let _loss = faults.arm_once("upload.extent.withhold", Action::Trigger);
    let finisher = faults.run_until("manager.finish.uploaded", || build.finish(|_| Ok(())));
    let writer = faults.run_until("manager.write.page_locked", move || {
        write_pages(&evictor, relation, 1..2, 2)
    });
    let prepared = faults.arm_once("manager.finish.prepared", Action::Pause);
    drop(finisher.fault);
    wait_until(|| {
        (prepared.count_hits() > 0 || finisher.thread.is_finished())
            .then_some(())
            .ok_or("uploading")
    });
    drop(prepared);
    writer.run_to_end().unwrap();
    let report = finisher.thread.join().unwrap().unwrap();
    assert_eq!(report.uploaded_bytes, convert_to_size(6).0);
    assert_eq!(node.read_published(NUMBER, MAIN), Some(vec![1, 2, 1]));
}

#[test]
fn store_outage_during_the_prepare_uploads_nothing_again() {
    let faults = Faults::acquire();
    let mut node = TestNode::start(|_| {});
    let build = node.stage_build(NUMBER, 100);
    let finisher = faults.run_until("manager.finish.uploaded", || build.finish(|_| Ok(())));
    (0..3).for_each(|index| node.cluster.stop_node(index));
    drop(finisher.fault);
    wait_until(
        || match node.manager.list_builds().unwrap()[0].wait_reason {
            Some(WaitReason::Store) => Ok(()),
            other => Err(other),
        },
    );
    (0..3).for_each(|index| node.cluster.start_node(index));
    let report = finisher.thread.join().unwrap().unwrap();
    assert_eq!(report.uploaded_bytes, convert_to_size(100).0);
    assert_eq!(node.read_published(NUMBER, MAIN), Some(vec![1; 100]));
}

#[test]
fn extension_that_another_thread_began_before_the_seal_is_published() {
    let faults = Faults::acquire();
    let node = TestNode::start(|_| {});
    for is_worker in [false, true] {
        let build = node.stage_build(NUMBER, 2);
        let participant = if is_worker {
            node.attach()
        } else {
            node.manager.clone()
        };
        let worker = is_worker.then(|| participant.join_build(build.id()).unwrap());
        let relation = build.relation();
        let extender = faults.run_until("manager.extend.file_created", move || {
            participant.zero_extend(relation, MAIN, 6)
        });
        let before_fence = faults.arm_once("manager.finish.before_fence", Action::Pause);
        let finisher = thread::spawn(|| {
            worker.map_or(Ok(()), BuildWorker::leave)?;
            build.finish(|_| Ok(()))
        });
        let overtaking_pid = before_fence.wait_for_hit(Duration::from_secs(1)).ok();
        drop(before_fence);
        extender.run_to_end().unwrap();
        assert_eq!(finisher.join().unwrap().unwrap().page_count, 6);
        assert_eq!(overtaking_pid, None);
        assert_eq!(
            node.read_published(NUMBER, MAIN),
            Some(vec![1, 1, 0, 0, 0, 0])
        );
    }
}

#[test]
fn store_is_readable_after_segment_handles_took_every_descriptor() {
    let processes = ProcessTest::start(1 << 30, |region, argument| {
        let (config, permanent, building) = serde_json::from_str(argument).unwrap();
        let manager = StorageManager::attach(region, &config).unwrap();
        let limit = Rlimit {
            current: Some(24),
            maximum: Some(24),
        };
        setrlimit(Resource::Nofile, limit).unwrap();
        write_pages(&manager, building, 0..200, 2).unwrap();
        let start_time = std::time::Instant::now();
        manager.set_interrupt_callback(move || start_time.elapsed() > TIMEOUT / 4);
        assert_eq!(read_versions(&manager, permanent, 0..2), Ok(vec![1, 1]));
        write_pages(&manager, building, 0..200, 3).unwrap();
    });
    let _faults = Faults::acquire();
    let mut node = TestNode::start(|_| {});
    node.restart_in_region(&processes.region);
    let permanent = node
        .stage_build(NUMBER, 2)
        .finish(|_| Ok(()))
        .unwrap()
        .relation;
    let build = node.stage_build(NUMBER, 200);
    let argument = serde_json::to_string(&(&node.config, permanent, build.relation())).unwrap();
    assert!(processes.spawn_child(&argument).wait_for_exit().success());
    build.finish(|_| Ok(())).unwrap();
    assert_eq!(node.read_published(NUMBER, MAIN), Some(vec![3; 200]));
}

/// Returns whether the build is shown as paused once its node has the control.
fn set_paused(node: &TestNode, build: BuildId, is_paused: bool) -> bool {
    use pagestage_proto::BuildControl::{SetPaused, SetPriority};
    let mut client = pagestage_client::StoreClient::new(&node.config.store).unwrap();
    client.control_build(build, SetPaused(is_paused)).unwrap();
    // The priority is shown at once, and arrives with or after the pause.
    let mut is_shown_paused = false;
    for priority in [2, 3].into_iter().filter(|_| is_paused) {
        client.control_build(build, SetPriority(priority)).unwrap();
        is_shown_paused = wait_until(|| match node.attach().list_builds().unwrap().remove(0) {
            progress if progress.priority == priority => Ok(progress.is_paused),
            progress => Err(Box::new(progress)),
        });
    }
    is_shown_paused
}

fn wait_until_paused(node: &TestNode) {
    wait_until(|| match node.attach().list_builds().unwrap().remove(0) {
        progress if progress.is_paused => Ok(()),
        progress => Err(Box::new(progress)),
    })
}

#[test]
fn publish_is_not_shown_as_paused_once_it_will_commit() {
    let faults = Faults::acquire();
    for mode in BOTH_MODES {
        for point in [
            "manager.finish.before_fence",
            "manager.finish.fence_released",
        ] {
            let node = TestNode::start(|config| config.publish.mode = mode);
            let build = node.stage_build(NUMBER, 0);
            let build_id = build.id();
            node.manager.flush_log().unwrap();
            let submission = faults.arm_once("log.writer.before_submit", Action::Pause);
            let finisher = faults.run_until(point, || build.finish(|_| Ok(())));
            assert!(!set_paused(&node, build_id, true), "{mode:?} at {point}");
            drop(submission);
            finisher.run_to_end().unwrap();
        }
    }
}

#[test]
fn publish_is_not_shown_as_paused_while_its_pages_are_in_the_log() {
    let faults = Faults::acquire();
    let node = TestNode::start(|config| config.publish.mode = PublishMode::Fenced);
    let build = node.stage_build(NUMBER, 100);
    let (relation, build_id) = (build.relation(), build.id());
    node.manager.flush_log().unwrap();
    let submission = faults.arm_once("log.writer.before_submit", Action::Pause);
    let finisher = faults.run_until("manager.finish.batch_logged", || build.finish(|_| Ok(())));
    set_paused(&node, build_id, true);
    drop(finisher.fault);
    // The write returns once the publisher has released the fence.
    write_pages(&node.attach(), relation, 0..1, 2).unwrap();
    assert!(!set_paused(&node, build_id, true));
    drop(submission);
    wait_until_paused(&node);
    set_paused(&node, build_id, false);
    finisher.thread.join().unwrap().unwrap();
}

#[test]
fn pause_releases_the_fence_of_a_publish_that_waits_for_credit() {
    let _faults = Faults::acquire();
    let cluster = TestCluster::start_with_config(1, |config| {
        config.pacing.max_rate = Some(convert_to_size(1));
    });
    let node = TestNode::start_with_cluster(cluster, |config| {
        config.publish.mode = PublishMode::Fenced;
        config.staging.segment_size = convert_to_size(4096);
    });
    let (build, evictor) = (node.stage_build(NUMBER, 4096), node.attach());
    let (relation, build_id) = (build.relation(), build.id());
    let finisher = thread::spawn(|| build.finish(|_| Ok(())));
    wait_until(
        || match node.attach().list_builds().unwrap().remove(0).wait_reason {
            Some(pagestage_proto::WaitReason::Credits) => Ok(()),
            reason => Err(reason),
        },
    );
    set_paused(&node, build_id, true);
    wait_until_paused(&node);
    let eviction = thread::spawn(move || write_pages(&evictor, relation, 0..1, 2));
    wait_until(|| {
        eviction
            .is_finished()
            .then_some(())
            .ok_or("the fence is held")
    });
    eviction.join().unwrap().unwrap();
    let mut client = pagestage_client::StoreClient::new(&node.config.store).unwrap();
    (client.control_build(build_id, pagestage_proto::BuildControl::Abort)).unwrap();
    finisher.join().unwrap().unwrap_err();
}

#[test]
fn pause_during_a_fenced_pass_admits_evictions_and_loses_none() {
    let faults = Faults::acquire();
    let node = TestNode::start(|config| config.publish.mode = PublishMode::Fenced);
    let (build, evictor) = (node.stage_build(NUMBER, 100), node.attach());
    let (relation, build_id) = (build.relation(), build.id());
    node.manager.flush_log().unwrap();
    let finisher = faults.run_until("manager.finish.batch_logged", || build.finish(|_| Ok(())));
    assert!(!set_paused(&node, build_id, true), "the fence is held");
    drop(finisher.fault);
    wait_until_paused(&node);

    // Some of these pages are already logged, and the others are not.
    let eviction = thread::spawn(move || write_pages(&evictor, relation, 0..100, 2));
    wait_until(|| {
        eviction
            .is_finished()
            .then_some(())
            .ok_or("the fence is held")
    });
    eviction.join().unwrap().unwrap();
    assert_eq!(node.read_published(NUMBER, MAIN), None);
    set_paused(&node, build_id, false);
    finisher.thread.join().unwrap().unwrap();
    assert_eq!(node.read_published(NUMBER, MAIN).unwrap(), [2; 100]);
}

/// Returns a node whose children truncate its relation from 4 blocks to 2.
fn start_with_truncating_children() -> (ProcessTest, Faults, TestNode, RelationId, String) {
    let processes = ProcessTest::start(1 << 30, |region, argument| {
        let (config, relation) = serde_json::from_str(argument).unwrap();
        let manager = StorageManager::attach(region, &config).unwrap();
        manager.truncate(relation, MAIN, 2).unwrap();
    });
    let faults = Faults::acquire();
    let mut node = TestNode::start(|_| {});
    node.restart_in_region(&processes.region);
    let report = node.stage_build(NUMBER, 4).finish(|_| Ok(())).unwrap();
    let argument = serde_json::to_string(&(&node.config, report.relation)).unwrap();
    (processes, faults, node, report.relation, argument)
}

#[test]
fn waiting_truncation_of_a_killed_process_is_refused() {
    let (processes, faults, node, relation, argument) = start_with_truncating_children();
    let evictor = node.attach();
    let writer = faults.run_until("manager.write.state_rechecked", move || {
        write_pages(&evictor, relation, 0..1, 1)
    });
    let truncation = faults.arm_once("manager.fence.timed_out", Action::Pause);
    let child = processes.spawn_child(&argument);
    truncation.wait_for_hit(TIMEOUT).unwrap();
    child.kill();
    writer.run_to_end().unwrap();
    write_pages(&node.manager, relation, 3..4, 2).unwrap();
    drop(truncation);
    wait_until(|| {
        (node.manager.get_statistics().recovered_processes == 1)
            .then_some(())
            .ok_or("the request has not ended")
    });
    node.manager.flush_log().unwrap();
    assert_eq!(node.read_published(NUMBER, MAIN), Some(vec![1, 1, 1, 2]));
}

#[test]
fn calls_wait_for_the_admitted_truncation_of_a_killed_process() {
    let (processes, faults, node, relation, argument) = start_with_truncating_children();
    let truncation = faults.arm_once("manager.request.admitted", Action::Pause);
    let child = processes.spawn_child(&argument);
    truncation.wait_for_hit(TIMEOUT).unwrap();
    let interrupted = node.attach();
    interrupted.set_interrupt_callback(|| true);
    assert_eq!(interrupted.get_block_count(relation, MAIN), Ok(4));
    child.kill();
    assert_error!(
        interrupted.get_block_count(relation, MAIN),
        Error::Interrupted
    );
    assert_error!(interrupted.lookup_relation(NUMBER), Error::Interrupted);
    drop(truncation);
    assert_eq!(node.manager.get_block_count(relation, MAIN), Ok(2));
}

#[test]
fn worker_that_outlives_its_service_leaves_no_segment() {
    let faults = Faults::acquire();
    let mut node = TestNode::start(|config| config.staging.segment_size = ByteSize::gib(1));
    let relation = node
        .manager
        .create(NUMBER, RelationKind::LocalOnly)
        .unwrap();
    node.manager.zero_extend(relation, MAIN, 1).unwrap();
    // Its first open is for blocks in the middle of the segment.
    let worker = node.attach();
    let extension = faults.run_until("manager.segment.open", move || {
        worker.zero_extend(relation, MAIN, 10_000)
    });
    node.restart();
    assert_error!(extension.run_to_end(), Error::NodeStopped { .. });
    assert_eq!(node.list_staged_files(), Vec::<std::path::PathBuf>::new());
}

#[test]
fn paused_node_stops_if_its_successor_has_its_epoch_number_and_a_longer_log() {
    let faults = Faults::acquire();
    let mut node = TestNode::start_with_cluster(TestCluster::start(1), |_| {});
    let relation = (node.manager.create(NUMBER, RelationKind::Permanent)).unwrap();
    let durable_lsn = node.manager.flush_log().unwrap();
    let pause = faults.arm_once("manager.heartbeat.before_send", Action::Pause);
    pause.wait_for_hit(TIMEOUT).unwrap();

    // The store loses the node's attach.
    node.cluster.stop_node(0);
    std::fs::remove_dir_all(&node.cluster.get_config_mut(0).data_directory).unwrap();
    node.cluster.start_node(0);
    node.cluster.get_node(0).request_bootstrap();
    let mut client = StoreClient::new(&node.config.store).unwrap();
    let (successor, last_lsn) =
        wait_until(|| client.attach_writer(node.config.database, WriterId(2), false));
    assert_eq!(successor.epoch, relation.generation.epoch());
    // Each attach has skipped a random number of LSNs. The length of the log must not reveal the loss.
    client.skip_lsns(successor, durable_lsn).unwrap();
    let records = vec![Record::Skip { relation }; 2];
    let mut appender = LogAppender::new(&client, successor, last_lsn.max(durable_lsn));
    assert!(appender.append_records(records, TIMEOUT).unwrap() > durable_lsn);

    drop(pause);
    let error = wait_until(|| node.manager.lookup_relation(NUMBER).map_or_else(Ok, Err));
    assert!(
        matches!(&error, Error::NodeStopped { detail } if detail.contains("lost acknowledged writes")),
        "{error}"
    );
}

/// Such a refusal arrives if the store's disks return to a backup while the response is in flight.
#[test]
fn refusal_that_the_log_does_not_confirm_does_not_abort_the_build() {
    let faults = Faults::acquire();
    let node = TestNode::start(|_| {});
    for point in [
        "bulk.prepare.outdated_refusal",
        "bulk.extent.outdated_refusal",
    ] {
        let rule = Rule::once(Action::Trigger);
        let fault = faults.controller.arm_point(point, rule).unwrap();
        let result = node.stage_build(NUMBER, 40).finish(|_| Ok(()));
        assert!(result.is_ok(), "{point}: {result:?}");
        assert_eq!(fault.count_hits(), 1, "{point}");
        assert_eq!(node.read_published(NUMBER, MAIN), Some(vec![1; 40]));
    }
}

/// Fails each read at `point` on all store nodes, for more reads than a failover to each copy takes.
fn assert_read_outlasts_io_errors(min_upload_size: ByteSize, point: &str) {
    const FAILED_READ_COUNT: u64 = 40;
    let faults = Faults::acquire();
    let node = TestNode::start(|config| config.publish.min_upload_size = min_upload_size);
    let report = node.stage_build(NUMBER, 3).finish(|_| Ok(())).unwrap();
    let (relation, database) = (report.relation, node.config.database);
    for at in [ReadPoint::Latest, ReadPoint::At(report.commit_lsn)] {
        let rule = Rule::always(Action::Error(Errno::IO.raw_os_error()));
        let fault = faults.controller.arm_point(point, rule).unwrap();
        let manager = node.attach();
        let reader = thread::spawn(move || {
            decode_pages(0..3, |pages| {
                manager.read_remote(database, relation, MAIN, BlockNumber(0), at, pages)
            })
        });
        wait_until(|| match fault.count_hits() {
            hit_count if hit_count < FAILED_READ_COUNT && !reader.is_finished() => Err(hit_count),
            _ => Ok(()),
        });
        drop(fault);
        assert_eq!(reader.join().unwrap(), Ok(vec![1; 3]), "{at:?}");
    }
}

#[test]
fn read_of_logged_pages_outlasts_io_errors_on_all_replicas() {
    assert_read_outlasts_io_errors(ByteSize::mib(1), "database.images.read");
}

#[test]
fn read_of_an_extent_outlasts_io_errors_on_all_holders() {
    assert_read_outlasts_io_errors(ByteSize(0), "bulk.extent.read");
}
