//! Missing, stale, duplicate and late pages never become visible (R1, R3, S5).

use pagestage::{BuildReport, Error, PublishMode};
use pagestage_client::{ClientError, LogAppender, Route};
use pagestage_cluster::Node;
use pagestage_fault::{Action, Rule};
use pagestage_proto::admin::{AdminRequest, AdminResponse};
use pagestage_proto::*;
use serde_json::Value;

use crate::harness::*;

test_in_both_modes!(
    reverted_staged_page_aborts_the_build,
    late_attempt_and_duplicates_leave_exact_contents
);

const PAGE_COUNT: u32 = 160;

/// Commits a build, and returns it with the first, a middle and the last index of its arrivals at `point`.
fn count_batches(cluster: &TestCluster, point: &str) -> (RelationId, [u64; 3]) {
    let batches = cluster.observe_point(point);
    let relation = cluster.spawn_process().build_relation(1, PAGE_COUNT, 1);
    let batch_count = batches.count_hits();
    assert!(batch_count >= 3, "the build has only {batch_count} batches");
    (relation, [0, batch_count / 2, batch_count - 1])
}

#[test]
fn commit_without_one_logged_batch_is_refused() {
    const POINT: &str = "manager.finish.withhold_batch";
    let cluster = TestCluster::start(PublishMode::Fenced);
    let (live, batch_indexes) = count_batches(&cluster, POINT);
    for batch_index in batch_indexes {
        let mut builder = cluster.spawn_process();
        let relation = builder.stage_build(1, PAGE_COUNT, 2);
        let _withhold = cluster.arm_point(
            POINT,
            Rule::once(Action::Trigger).with_skip_count(batch_index),
        );
        builder
            .try_command::<BuildReport>(Command::Finish(relation))
            .expect_err("R3 violated");
        cluster.assert_aborted(relation, AbortReason::EpochEnded);
        cluster.assert_stored(live, &[1; PAGE_COUNT as usize]);
        // The rejected record has ended the epoch.
        cluster.nodes.kill_node(WRITER_NODE).unwrap();
        cluster.nodes.start_node(WRITER_NODE).unwrap();
        cluster.wait_for_empty_staging();
    }
}

#[test]
fn prepare_without_one_extent_is_refused_until_it_is_uploaded() {
    const POINT: &str = "upload.extent.withhold";
    let cluster = TestCluster::start(PublishMode::Streamed);
    let (_, batch_indexes) = count_batches(&cluster, POINT);
    let mut builder = cluster.spawn_process();
    for batch_index in batch_indexes {
        let relation = builder.stage_build(1, PAGE_COUNT, 2);
        let _withhold = cluster.arm_point(
            POINT,
            Rule::once(Action::Trigger).with_skip_count(batch_index),
        );
        let uploads = cluster.observe_point("manager.finish.uploaded");
        builder.finish_build(relation);
        assert!(
            uploads.count_hits() > 1,
            "R3 violated: the first prepare succeeded"
        );
        cluster.assert_stored(relation, &[2; PAGE_COUNT as usize]);
    }

    let relation = builder.stage_build(1, PAGE_COUNT, 3);
    let _withhold = cluster.arm_point(
        POINT,
        Rule::always(Action::Trigger).with_skip_count(batch_indexes[2]),
    );
    builder
        .try_command::<BuildReport>(Command::Finish(relation))
        .expect_err("R3 violated");
    cluster.assert_aborted(relation, AbortReason::StoreRefused);
    cluster.wait_for_empty_staging();
}

fn reverted_staged_page_aborts_the_build(mode: PublishMode) {
    let cluster = TestCluster::start(mode);
    let mut builder = cluster.spawn_process();
    for make_command in [Command::Finish, Command::Read] {
        let relation = builder.stage_build(1, PAGE_COUNT, 1);
        let (path, block) = (cluster.get_segment_path(relation, 50), 50 * SEGMENT_PAGES);
        let old_contents = std::fs::read(&path).unwrap();
        builder.run_command(Command::WriteDirect(relation, block, 2));
        // This is what a read returns after the kernel has failed to write the page back.
        std::fs::write(&path, old_contents).unwrap();

        let error = builder
            .try_command::<Value>(make_command(relation))
            .expect_err("S5 violated");
        assert!(
            matches!(
                error,
                Error::BuildAborted { .. } | Error::PageCorrupt { .. }
            ),
            "{error}"
        );
        cluster.assert_aborted(relation, AbortReason::StagingCorrupt);
        cluster.wait_for_empty_staging();
    }
}

/// Attaches as a new writer and builds relation 1 with the store client, sending each record twice.
fn rebuild_with_duplicates(cluster: &TestCluster, page_count: u32, version: Version) -> RelationId {
    let mut client = cluster.get_client();
    let (writer_epoch, last_lsn) = client.attach_writer(DATABASE, WriterId(1), true).unwrap();
    let relation = RelationId {
        number: RelationNumber(1),
        generation: Generation::new(writer_epoch.epoch, 1),
    };
    let (mut records, mut digest) = (vec![Record::BeginBuild { relation }], Digest::default());
    for block in (0..page_count).map(BlockNumber) {
        let image = PageImage::new(make_page(relation.number, block.0, version).to_vec().into());
        digest += Digest::from_page(Fork::MAIN, block, image.hash);
        let pages = vec![BuildPage {
            fork: Fork::MAIN,
            block,
            image,
            extent_hash: None,
        }];
        records.push(Record::BuildPages { relation, pages });
    }
    let fork_sizes = [Some(page_count), None, None, None];
    records.push(Record::CommitBuild {
        relation,
        fork_sizes,
        digest,
        replaces: None,
        visibility: Visibility::Public,
    });
    // Each connection starts again from the first record, as after a lost acknowledgement.
    for record_count in [records.len() / 2, records.len(), records.len()] {
        let mut appender = LogAppender::new(&client, writer_epoch, last_lsn);
        appender
            .append_records(records[..record_count].to_vec(), TIMEOUT)
            .unwrap();
    }
    relation
}

/// Pauses a publish at `point`, lets another writer build the relation, and resumes the publish.
pub fn check_late_attempt(cluster: &TestCluster, point: &str) {
    let mut builder = cluster.spawn_process();
    let late_relation = builder.stage_build(1, PAGE_COUNT, 1);
    builder.run_command(Command::FlushLog);
    let pause = cluster.arm_point(point, Rule::always(Action::Pause));
    builder.send_command(Command::Finish(late_relation));
    pause.wait_for_hit(TIMEOUT).unwrap();
    // Stopping the whole service keeps its heartbeat from learning of the new epoch.
    cluster.nodes.pause_node(WRITER_NODE).unwrap();

    let relation = rebuild_with_duplicates(cluster, 20, 2);
    drop(pause);
    cluster.nodes.resume_node(WRITER_NODE).unwrap();
    builder
        .receive_reply::<BuildReport>()
        .expect_err("R1 violated");
    cluster.assert_aborted(late_relation, AbortReason::EpochEnded);
    cluster.assert_stored(relation, &[2; 20]);

    // The resumed service may stop before it sends, so the test also delivers late records itself.
    let late_records = vec![
        Record::DropRelation { relation },
        Record::CommitBuild {
            relation: late_relation,
            fork_sizes: [Some(0), None, None, None],
            digest: Digest::default(),
            replaces: None,
            visibility: Visibility::Public,
        },
    ];
    let last_lsn = cluster.get_client().get_latest_lsn(DATABASE).unwrap();
    let late_writer = pagestage_proto::WriterEpoch {
        database: DATABASE,
        epoch: late_relation.generation.epoch(),
        token: 0,
    };
    let mut appender = LogAppender::new(&cluster.get_client(), late_writer, last_lsn);
    // The token is not that of the late writer, which is refused with another error in an open epoch.
    let result = appender.append_records(late_records, TIMEOUT);
    assert!(
        matches!(
            result,
            Err(ClientError::Store(StoreError::EpochEnded { .. }))
        ),
        "R1 violated: {result:?}"
    );
    cluster.assert_stored(relation, &[2; 20]);
}

fn late_attempt_and_duplicates_leave_exact_contents(mode: PublishMode) {
    let batch_point = match mode {
        PublishMode::Fenced => "manager.finish.batch_logged",
        PublishMode::Streamed | PublishMode::Overlapped => "upload.extent.granted",
    };
    for point in [batch_point, "manager.finish.before_commit"] {
        check_late_attempt(&TestCluster::start(mode), point);
    }
}

#[test]
fn prepared_build_survives_the_replacement_of_every_disk() {
    let cluster = TestCluster::start(PublishMode::Streamed);
    let mut builder = cluster.spawn_process();
    let relation = builder.stage_build(1, PAGE_COUNT, 2);
    let pause = cluster.arm_point("manager.finish.prepared", Rule::once(Action::Pause));
    builder.send_command(Command::Finish(relation));
    pause.wait_for_hit(TIMEOUT).unwrap();

    let is_replicated = |index| {
        let route = Route::Nodes(&[StoreNodeId(index)]);
        let response =
            (cluster.get_client()).send_admin_request(route, AdminRequest::GetNodeStatus);
        matches!(response, Ok(AdminResponse::NodeStatus(status))
            if status.unready_reason.is_none()
                && status.under_replicated_extents == Some(0)
                && status.extent_bytes > 0)
    };
    for node in (0..3).map(Node::Store) {
        cluster.nodes.kill_node(node).unwrap();
        std::fs::remove_dir_all(cluster.nodes.get_node_directory(node)).unwrap();
        cluster.nodes.up().unwrap();
        wait_until("the extents are repaired", || (0..3).all(is_replicated));
    }
    drop(pause);
    builder.receive_reply::<BuildReport>().unwrap();
    cluster.assert_stored(relation, &[2; PAGE_COUNT as usize]);
}
