//! SIGKILL at each step of replacing a relation, and of restart cleanup (P1, P2, F3, F5, S7).

use pagestage::{
    AbortReason, Error, PROCESS_FAULT_POINTS, PublishMode, RelationId, RelationKind,
    SERVICE_FAULT_POINTS,
};
use pagestage_fault::{Action, Rule};
use pagestage_proto::BuildOutcome;
use serde_json::Value;

use crate::harness::*;

test_in_both_modes!(
    killed_builder_leaves_the_old_or_the_new_relation,
    killed_service_leaves_the_old_or_the_new_relation,
);

const PAGE_COUNT: u32 = 40;

/// Points that a build without contention or failures does not reach.
const CONDITIONAL_POINTS: &[&str] = &[
    "manager.build.uploaded_early",
    "manager.cache.resolved",
    "manager.drop.marked",
    "manager.extend.logged",
    "manager.fence.blocked",
    "manager.fence.timed_out",
    "manager.finish.pass_logged",
    "manager.finish.write_incomplete",
    "manager.request.admitted",
    "manager.truncate.revoked",
    "manager.heartbeat.before_send",
];
/// The page cache's points that a replacement reaches. `fault sweep` covers the others.
const ADOPTION_POINTS: &[&str] = &[
    "manager.page_cache.adopt",
    "manager.page_cache.file_adopted",
    "manager.page_cache.before_unlink",
];
const FENCED_POINTS: &[&str] = &[
    "manager.finish.withhold_batch",
    "manager.finish.batch_logged",
];
const STREAMED_POINTS: &[&str] = &["manager.finish.uploaded", "manager.finish.prepared"];
const ABORT_POINT: &str = "manager.abort.marked";

fn is_start_point(point: &str) -> bool {
    point.starts_with("manager.start.")
}

fn is_reached_by_commit(point: &str, mode: PublishMode) -> bool {
    let is_of_other_mode = match mode {
        PublishMode::Fenced => STREAMED_POINTS.contains(&point) || point.starts_with("upload."),
        PublishMode::Streamed | PublishMode::Overlapped => FENCED_POINTS.contains(&point),
    };
    !(is_of_other_mode
        || is_start_point(point)
        || point == ABORT_POINT
        || (point.starts_with("manager.page_cache.") && !ADOPTION_POINTS.contains(&point))
        || CONDITIONAL_POINTS.contains(&point))
}

fn restart_killed_service(cluster: &TestCluster) {
    cluster.nodes.wait_for_exit(WRITER_NODE, TIMEOUT).unwrap();
    cluster.nodes.start_node(WRITER_NODE).unwrap();
    assert!(cluster.list_staged_files().is_empty(), "P2 violated");
}

/// Replaces one relation repeatedly, and tracks which generation must be live.
struct Replacements {
    cluster: TestCluster,
    live: (RelationId, Version),
    last_version: Version,
}

/// What a builder knew when it stopped.
struct Attempt {
    relation: Option<RelationId>,
    has_ended: bool,
}

impl Replacements {
    fn start(mode: PublishMode) -> Self {
        // A part of each build is adopted, and the rest is deleted.
        let cluster = (TestCluster::builder(mode).with_page_cache_pages(PAGE_COUNT / 2)).start();
        let live = (cluster.spawn_process().build_relation(1, PAGE_COUNT, 1), 1);
        cluster.wait_for_empty_staging();
        Self {
            cluster,
            live,
            last_version: 1,
        }
    }

    /// Runs a build up to `end_build` or its first failure, with a kill armed at `point`.
    fn run_until_killed(&mut self, point: &str, end_build: fn(RelationId) -> Command) -> Attempt {
        println!("killing at {point}");
        self.last_version += 1;
        let mut builder = self.cluster.spawn_process();
        // The builder must have attached before the service can be killed.
        builder.run_command(Command::FlushLog);
        let kill = self.cluster.arm_point(point, Rule::once(Action::Kill));
        builder.send_command(Command::Begin(1));
        let reply = builder.receive_unless_killed();
        assert!(
            !matches!(reply, Some(Err(Error::RelationBuilding(_)))),
            "a dead builder still holds the number"
        );
        let relation = reply.and_then(Result::ok);
        let has_ended = relation.is_some_and(|relation| {
            let commands = [
                Command::Append(relation, PAGE_COUNT, self.last_version),
                Command::Read(relation),
                end_build(relation),
            ];
            commands.into_iter().all(|command| {
                builder.send_command(command);
                matches!(builder.receive_unless_killed::<Value>(), Some(Ok(_)))
            })
        });
        // Only the builder's death takes the service to the recovery points. It must reach the
        // others while the builder lives and holds its segment handles (S7).
        if point.starts_with("manager.recovery.") {
            drop(builder);
        }
        kill.wait_for_hit(TIMEOUT).unwrap();
        Attempt {
            relation,
            has_ended,
        }
    }

    /// Checks the store and the node against the attempt's outcome; returns whether it committed.
    fn check_outcome(&mut self, attempt: &Attempt) -> bool {
        if let Some(relation) = attempt.relation {
            match self.cluster.wait_for_outcome(relation) {
                BuildOutcome::Aborted(reason) => self.cluster.assert_aborted(relation, reason),
                _ => self.live = (relation, self.last_version),
            }
        }
        let mut reader = self.cluster.spawn_process();
        wait_until("no build is pinned", || {
            reader
                .run_query::<pagestage::Statistics>(Command::GetStatistics)
                .pinned_cache_entries
                == 0
        });
        self.cluster.wait_for_empty_staging();
        let (relation, version) = self.live;
        let expected = [version; PAGE_COUNT as usize];
        self.cluster.assert_stored(relation, &expected);
        assert_eq!(
            reader.run_query::<Vec<Version>>(Command::Read(relation)),
            expected,
            "F5 violated"
        );
        attempt.relation == Some(relation)
    }
}

fn killed_builder_leaves_the_old_or_the_new_relation(mode: PublishMode) {
    let mut replacements = Replacements::start(mode);
    for point in PROCESS_FAULT_POINTS
        .iter()
        .filter(|point| is_reached_by_commit(point, mode))
    {
        let attempt = replacements.run_until_killed(point, Command::Finish);
        assert_eq!(
            replacements.check_outcome(&attempt),
            *point == "manager.finish.reported"
        );
    }

    // F3: the flip decides the outcome, even if the builder dies right beside it.
    for (point, is_committed) in [
        ("manager.finish.before_commit", false),
        ("manager.finish.flipped", true),
    ] {
        replacements.last_version += 1;
        let mut builder = replacements.cluster.spawn_process();
        let relation = builder.stage_build(1, PAGE_COUNT, replacements.last_version);
        let pause = replacements
            .cluster
            .arm_point(point, Rule::once(Action::Pause));
        builder.send_command(Command::Finish(relation));
        pause.wait_for_hit(TIMEOUT).unwrap();
        drop(builder);
        drop(pause);
        let attempt = Attempt {
            relation: Some(relation),
            has_ended: false,
        };
        assert_eq!(
            replacements.check_outcome(&attempt),
            is_committed,
            "F3 violated at {point}"
        );
    }
}

fn killed_service_leaves_the_old_or_the_new_relation(mode: PublishMode) {
    let mut replacements = Replacements::start(mode);
    for point in [SERVICE_FAULT_POINTS, pagestage_client::bulk::FAULT_POINTS].concat() {
        if is_reached_by_commit(point, mode) {
            let attempt = replacements.run_until_killed(point, Command::Finish);
            restart_killed_service(&replacements.cluster);
            let is_durable = attempt.has_ended
                || point == "manager.finish.durable"
                || ADOPTION_POINTS[..2].contains(&point);
            assert!(
                replacements.check_outcome(&attempt) || !is_durable,
                "P1 violated"
            );
        }
        if point == ABORT_POINT || point.starts_with("manager.delete.") {
            let attempt = replacements.run_until_killed(point, Command::Abort);
            restart_killed_service(&replacements.cluster);
            assert!(!replacements.check_outcome(&attempt), "P2 violated");
        }
    }
}

#[test]
fn interrupted_restart_cleanup_leaves_no_file() {
    let cluster = TestCluster::start(PublishMode::default());
    for point in SERVICE_FAULT_POINTS
        .iter()
        .filter(|point| is_start_point(point))
    {
        for is_first_segment_deleted in [false, true] {
            println!("killing at {point}");
            // The builder outlives the service, with its segment handles open.
            let mut builder = cluster.spawn_process();
            let relation = builder.stage_build(1, PAGE_COUNT, 1);
            cluster.nodes.kill_node(WRITER_NODE).unwrap();
            assert!(cluster.list_staged_files().len() as u32 >= PAGE_COUNT / SEGMENT_PAGES);
            if is_first_segment_deleted {
                std::fs::remove_file(cluster.get_segment_path(relation, 0)).unwrap();
            }

            let kill = cluster.arm_point(point, Rule::once(Action::Kill));
            assert!(cluster.nodes.spawn_node(WRITER_NODE, &[]).unwrap());
            kill.wait_for_hit(TIMEOUT).unwrap();
            restart_killed_service(&cluster);
            cluster.assert_aborted(relation, AbortReason::EpochEnded);
        }
    }
}

#[test]
fn number_of_a_killed_builder_is_free_before_recovery_runs() {
    let cluster = TestCluster::start(PublishMode::default());
    let [mut killed_builder, mut builder] = cluster.spawn_processes();
    let aborted = killed_builder.stage_build(1, PAGE_COUNT, 1);
    let pause = cluster.arm_point("manager.recovery.process_found", Rule::once(Action::Pause));
    drop(killed_builder);
    pause.wait_for_hit(TIMEOUT).unwrap();

    let rebuilt = builder.stage_build(1, PAGE_COUNT, 2);
    drop(pause);
    builder.finish_build(rebuilt);
    cluster.assert_aborted(aborted, AbortReason::ProcessDied);
    cluster.assert_stored(rebuilt, &[2; PAGE_COUNT as usize]);
}

#[test]
fn logged_extension_of_a_killed_process_is_completed() {
    let cluster = TestCluster::start(PublishMode::default());
    let mut writer = cluster.spawn_process();
    let table = writer.create_relation(1, RelationKind::Permanent, 0);
    let kill_extender = |block_count| {
        let _kill = cluster.arm_point("manager.extend.logged", Rule::once(Action::Kill));
        let mut extender = cluster.spawn_process();
        extender.send_command(Command::Extend(table, block_count));
        assert!(extender.receive_unless_killed::<()>().is_none());
    };

    let assert_local_size = |writer: &mut DatabaseProcess, block_count: u32| {
        writer.send_command(Command::Describe(table));
        assert_eq!(
            writer.receive_reply(),
            Ok((pagestage::Persistence::Permanent, block_count))
        );
    };
    let assert_size = |writer: &mut DatabaseProcess, block_count| {
        writer.run_command(Command::FlushLog);
        cluster.assert_stored(table, &vec![0; block_count]);
    };

    let pause_recovery =
        || cluster.arm_point("manager.recovery.process_found", Rule::once(Action::Pause));
    let finish_recovery = |pause| {
        let release = cluster.observe_point("manager.recovery.process_released");
        drop(pause);
        release.wait_for_hit(TIMEOUT).unwrap();
    };

    // By the next extension. Other nodes never see the fork shrink.
    let pause = pause_recovery();
    kill_extender(10);
    assert_size(&mut writer, 10);
    writer.run_command(Command::Extend(table, 2));
    assert_size(&mut writer, 10);
    assert_local_size(&mut writer, 10);
    finish_recovery(pause);

    // By recovery, before it admits a truncation, which would otherwise find nothing to remove.
    let pause = pause_recovery();
    kill_extender(20);
    let fence_timeout = cluster.observe_point("manager.fence.timed_out");
    writer.send_command(Command::Truncate(table, 15));
    fence_timeout.wait_for_hit(TIMEOUT).unwrap();
    assert!(!writer.has_reply());
    let release_pause = cluster.arm_point(
        "manager.recovery.fences_released",
        Rule::once(Action::Pause),
    );
    drop(pause);
    assert_eq!(writer.receive_reply(), Ok(()));
    finish_recovery(release_pause);
    assert_size(&mut writer, 15);
    assert_local_size(&mut writer, 15);

    // By a size query that precedes recovery.
    let pause = pause_recovery();
    kill_extender(30);
    assert_local_size(&mut writer, 30);
    finish_recovery(pause);
    assert_size(&mut writer, 30);
    assert_local_size(&mut writer, 30);
}
