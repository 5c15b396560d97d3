//! The life cycle of a build.

use std::os::unix::fs::{FileExt, MetadataExt};

use pagestage_client::StoreClient;
use pagestage_proto::{BuildControl, BuildPhase};

use crate::assert_error;
use crate::support::*;

#[test]
fn commit_publishes_every_fork_and_deletes_the_files() {
    for mode in BOTH_MODES {
        let node = TestNode::start(|config| {
            config.publish.mode = mode;
            config.log.bulk_capacity = convert_to_size(4);
            config.staging.directories = ["a", "b"]
                .map(|name| config.data_directory.join(name))
                .into();
        });
        let build = node.stage_build(NUMBER, 300);
        let relation = build.relation();
        node.manager
            .extend(relation, Fork(2), BlockNumber(2), &[&create_page(2, 5)])
            .unwrap();
        node.manager.zero_extend(relation, Fork(3), 0).unwrap();
        let paths = node.list_staged_files();
        assert_eq!(paths.len(), 76);
        assert_ne!(paths[0].parent(), paths[75].parent());
        assert_eq!(paths[0].metadata().unwrap().mode() & 0o777, 0o600);
        assert_eq!(node.read_published(NUMBER, MAIN), None);

        let report = build
            .finish(|relation| Ok(write_pages(&node.manager, relation, 0..300, 2)?))
            .unwrap();
        assert_eq!(report.uploaded_bytes > 0, mode == PublishMode::Streamed);
        assert_eq!(report.logged_bytes > 0, mode == PublishMode::Fenced);
        assert_eq!(
            node.get_outcome(report.build_id),
            BuildOutcome::Committed {
                commit_lsn: report.commit_lsn,
                page_count: 303
            }
        );
        let published = Fork::ALL.map(|fork| node.read_published(NUMBER, fork));
        assert_eq!(
            published,
            [Some(vec![2; 300]), None, Some(vec![0, 0, 5]), Some(vec![])]
        );
        assert_eq!(
            node.manager.get_persistence(relation),
            Ok(Persistence::Permanent)
        );
        node.assert_cleaned_up(relation);
    }
}

#[test]
fn tiny_streamed_builds_use_only_the_log() {
    let node = TestNode::start(|config| {
        config.publish = PublishConfig {
            mode: PublishMode::Streamed,
            ..Default::default()
        }
    });
    for page_count in [0, 1, 128] {
        let report = node
            .stage_build(NUMBER, page_count)
            .finish(|_| Ok(()))
            .unwrap();
        assert_eq!(
            (report.uploaded_bytes, report.logged_bytes),
            (0, convert_to_size(page_count.into()).0)
        );
        assert_eq!(
            node.read_published(NUMBER, MAIN),
            Some(vec![1; page_count as usize])
        );
    }
}

#[test]
fn replaced_relation_serves_until_the_commit_and_after_an_abort() {
    let node = TestNode::start(|config| config.limits.max_relations = 2);
    let old_relation = node
        .stage_build(NUMBER, 9)
        .finish(|_| Ok(()))
        .unwrap()
        .relation;
    assert_error!(
        node.manager.begin_build(NUMBER, BuildOptions::default()),
        Error::RelationExists(_)
    );
    node.stage_build(NUMBER, 2).abort().unwrap();

    let build = node.stage_build(NUMBER, 3);
    assert_eq!(
        node.manager
            .lookup_relation(NUMBER)
            .unwrap()
            .unwrap()
            .relation,
        old_relation
    );
    assert_eq!(
        node.manager
            .lookup_newest_relation(NUMBER)
            .unwrap()
            .unwrap()
            .relation,
        build.relation()
    );
    assert_eq!(
        read_versions(&node.manager, old_relation, 0..9),
        Ok(vec![1; 9])
    );
    let relation = build.finish(|_| Ok(())).unwrap().relation;

    assert_eq!(
        node.manager
            .lookup_relation(NUMBER)
            .unwrap()
            .unwrap()
            .relation,
        relation
    );
    assert_error!(
        read_versions(&node.manager, old_relation, 0..1),
        Error::RelationNotFound(_)
    );
    write_pages(&node.manager, old_relation, 0..1, 2).unwrap();
    node.manager.flush_log().unwrap();
    assert_eq!(node.read_published(NUMBER, MAIN), Some(vec![1; 3]));
    assert_eq!(node.manager.get_statistics().catalog_entries, 1);
}

#[test]
fn dropped_build_aborts_and_frees_the_space_under_open_handles() {
    let node = TestNode::start(|_| {});
    let build = node.stage_build(NUMBER, 4);
    let (build_id, relation) = (build.id(), build.relation());
    let idle_handle = std::fs::File::open(&node.list_staged_files()[0]).unwrap();
    drop(build);
    node.assert_cleaned_up(relation);
    assert_eq!(idle_handle.metadata().unwrap().len(), 0);
    assert_eq!(
        node.get_outcome(build_id),
        BuildOutcome::Aborted(AbortReason::Requested)
    );

    let rebuild = node.stage_build(NUMBER, 4);
    write_pages(&node.attach(), relation, 0..4, 2).unwrap();
    assert_eq!(node.manager.get_statistics().discarded_page_writes, 4);
    rebuild.finish(|_| Ok(())).unwrap();
    assert_eq!(node.read_published(NUMBER, MAIN), Some(vec![1; 4]));
}

#[test]
fn only_participants_read_and_extend_and_only_until_the_seal() {
    let node = TestNode::start(|_| {});
    let (build, other) = (node.stage_build(NUMBER, 2), node.attach());
    let (build_id, relation) = (build.id(), build.relation());
    assert_error!(
        read_versions(&other, relation, 0..1),
        Error::RelationBuilding(_)
    );
    assert_error!(
        other.zero_extend(relation, MAIN, 9),
        Error::RelationBuilding(_)
    );
    assert_error!(other.drop_relation(relation), Error::RelationBuilding(_));
    assert_error!(
        other.create(NUMBER, RelationKind::Permanent),
        Error::RelationBuilding(_)
    );

    let worker = other.join_build(build_id).unwrap();
    other.truncate(relation, MAIN, 1).unwrap();
    other.zero_extend(relation, MAIN, 3).unwrap();
    worker.leave().unwrap();

    let flush_buffers = |relation| {
        assert_error!(other.join_build(build_id), Error::BuildSealed(_));
        assert_error!(
            node.manager.zero_extend(relation, MAIN, 9),
            Error::BuildSealed(_)
        );
        assert_error!(
            node.manager.truncate(relation, MAIN, 0),
            Error::BuildSealed(_)
        );
        Ok(write_pages(&other, relation, 2..3, 2)?)
    };
    build.finish(flush_buffers).unwrap();
    assert_eq!(node.read_published(NUMBER, MAIN), Some(vec![1, 0, 2]));
}

#[test]
fn failure_of_the_host_aborts_the_build() {
    let node =
        TestNode::start(|config| config.publish.host_timeout = std::time::Duration::from_millis(1));
    let build = node.stage_build(NUMBER, 2);
    drop(node.attach().join_build(build.id()).unwrap());
    assert_error!(
        build.finish(|_| Ok(())),
        Error::BuildAborted {
            reason: AbortReason::ProcessDied,
            ..
        }
    );

    let build = node.stage_build(NUMBER, 2);
    let worker = node.attach().join_build(build.id()).unwrap();
    assert_error!(
        build.finish(|_| Ok(())),
        Error::WorkersActive {
            worker_count: 1,
            ..
        }
    );
    assert_error!(worker.leave(), Error::BuildNotFound(_));

    let build = node.stage_build(NUMBER, 2);
    let build_id = build.id();
    assert_error!(
        build.finish(|_| Err("no buffers".into())),
        Error::FlushFailed { .. }
    );
    assert_eq!(
        node.get_outcome(build_id),
        BuildOutcome::Aborted(AbortReason::Requested)
    );
    assert_eq!(node.read_published(NUMBER, MAIN), None);
    wait_until(|| match node.manager.get_statistics() {
        Statistics {
            catalog_entries: 0,
            staging_reserved_bytes: 0,
            aborted_builds: 3,
            ..
        } => Ok(()),
        statistics => Err(Box::new(statistics)),
    });
}

#[test]
fn quota_and_pin_cap_refuse_new_work_and_spare_reservations() {
    let node = TestNode::start(|config| {
        (config.staging.quota, config.limits.max_builds) = (convert_to_size(10), 2)
    });
    let begin_build = |number, page_count| {
        let options = BuildOptions {
            declared_bytes: convert_to_size(page_count).0,
            ..Default::default()
        };
        node.manager.begin_build(RelationNumber(number), options)
    };
    let declared = begin_build(1, 6).unwrap();
    assert_error!(begin_build(2, 5), Error::QuotaExceeded { .. });
    let undeclared = begin_build(2, 0).unwrap();
    assert_error!(begin_build(3, 0), Error::TooManyBuilds { max_builds: 2 });

    node.manager
        .zero_extend(undeclared.relation(), MAIN, 4)
        .unwrap();
    assert_error!(
        node.manager.zero_extend(undeclared.relation(), MAIN, 5),
        Error::QuotaExceeded { .. }
    );
    node.manager
        .zero_extend(declared.relation(), MAIN, 1)
        .unwrap();
    node.manager
        .zero_extend(declared.relation(), Fork(1), 5)
        .unwrap();

    assert_eq!(undeclared.finish(|_| Ok(())).unwrap().page_count, 4);
    declared.abort().unwrap();
    begin_build(3, 10).unwrap().abort().unwrap();
}

#[test]
fn free_space_floor_refuses_a_build() {
    let node =
        TestNode::start(|config| config.staging.min_free_space = bytesize::ByteSize(u64::MAX));
    assert_error!(
        node.manager.begin_build(NUMBER, BuildOptions::default()),
        Error::StagingFull { .. }
    );
}

#[test]
fn stale_staged_page_aborts_the_build() {
    for mode in BOTH_MODES {
        let node = TestNode::start(|config| config.publish.mode = mode);
        let build = node.stage_build(NUMBER, 4);
        let relation = build.relation();
        write_pages(&node.manager, relation, 0..1, 2).unwrap();
        let file = std::fs::File::options()
            .write(true)
            .open(&node.list_staged_files()[0])
            .unwrap();
        file.write_all_at(&create_page(0, 1), 0).unwrap();

        assert_error!(
            build.finish(|_| Ok(())),
            Error::BuildAborted {
                reason: AbortReason::StagingCorrupt,
                ..
            }
        );
        assert_eq!(node.read_published(NUMBER, MAIN), None);
        node.assert_cleaned_up(relation);
    }
}

#[test]
fn operator_resumes_or_aborts_a_paused_publish() {
    for mode in BOTH_MODES {
        let node = TestNode::start(|config| config.publish.mode = mode);
        let mut client = StoreClient::new(&node.config.store).unwrap();
        for control in [BuildControl::Abort, BuildControl::SetPaused(false)] {
            let build = node.stage_build(NUMBER, 40);
            let build_id = build.id();
            let get_progress = || node.attach().list_builds().unwrap().remove(0);
            node.manager.flush_log().unwrap();
            wait_until(|| {
                client
                    .control_build(build_id, BuildControl::SetPaused(true))
                    .unwrap();
                get_progress().is_paused.then_some(()).ok_or("not paused")
            });
            let finisher = std::thread::spawn(|| build.finish(|_| Ok(())));
            wait_until(|| {
                (get_progress().phase > BuildPhase::Writing)
                    .then_some(())
                    .ok_or("not finishing")
            });
            assert_eq!(node.read_published(NUMBER, MAIN), None);
            wait_until(|| {
                finisher
                    .is_finished()
                    .then_some(())
                    .ok_or_else(|| client.control_build(build_id, control))
            });
            let result = finisher.join().unwrap();
            match control {
                BuildControl::Abort => assert_error!(
                    result,
                    Error::BuildAborted {
                        reason: AbortReason::Operator,
                        ..
                    }
                ),
                _ => assert_eq!(result.unwrap().page_count, 40),
            }
        }
    }
}
