//! Evictions that race with the end of a build (P3, F2-F4, F6, S7).

use std::os::unix::fs::MetadataExt;

use pagestage::{
    AbortReason, BuildReport, PublishMode, ReadPoint, RelationId, RelationKind, Statistics,
};
use pagestage_fault::{Action, ArmedFault, Rule};

use crate::harness::*;

test_in_both_modes!(
    paused_eviction_reaches_the_store_after_a_commit,
    paused_eviction_is_discarded_after_an_abort,
    write_of_a_killed_evictor_is_redone,
    failed_staged_write_aborts_the_build_but_not_the_eviction,
    eviction_outside_a_build_is_logged,
    idle_handles_neither_hold_space_nor_capture_a_rebuilds_page,
    store_holds_the_last_write_of_64_late_writers,
);

const PAGE_COUNT: u32 = 160 * SEGMENT_PAGES;
const EVICTED_BLOCK: u32 = 150 * SEGMENT_PAGES;

/// The evictor has read `Building`, and does not hold the fence yet.
pub const BEFORE_FENCE_POINT: &str = "manager.write.state_read";

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum EvictionPath {
    /// The evictor holds a buffer lock, so the builder's flush waits for it.
    Pool,
    /// Only the fence orders the evictor against the builder.
    Direct,
}

/// Lists every step of an eviction on `path`.
fn list_eviction_points(path: EvictionPath) -> Vec<&'static str> {
    let is_reached = |point: &&str| {
        point.starts_with("manager.write.")
            || (path == EvictionPath::Pool && point.starts_with("buffer.write_back."))
    };
    let points = [
        pagestage::PROCESS_FAULT_POINTS,
        pagestage_buffer::FAULT_POINTS,
    ]
    .concat();
    assert!(points.contains(&BEFORE_FENCE_POINT));
    points.into_iter().filter(is_reached).collect()
}

/// A build of pages at version 1, whose evictor is paused while it writes version 2 of one.
pub struct PausedEviction<'a> {
    cluster: &'a TestCluster,
    builder: DatabaseProcess,
    evictor: DatabaseProcess,
    relation: RelationId,
    pause: Option<ArmedFault>,
    path: EvictionPath,
    point: &'static str,
}

impl<'a> PausedEviction<'a> {
    pub fn start(cluster: &'a TestCluster, path: EvictionPath, point: &'static str) -> Self {
        println!("pausing a {path:?} eviction at {point}");
        let [mut builder, mut evictor] = cluster.spawn_processes();
        let relation = builder.stage_build(1, PAGE_COUNT, 1);
        let pause = cluster.arm_point(point, Rule::once(Action::Pause).with_pid(evictor.get_pid()));
        if path == EvictionPath::Pool {
            builder.run_command(Command::Write(
                relation,
                EVICTED_BLOCK..EVICTED_BLOCK + 1,
                2,
            ));
            evictor.send_command(Command::EvictAll);
        } else {
            evictor.send_command(Command::WriteDirect(relation, EVICTED_BLOCK, 2));
        }
        pause.wait_for_hit(TIMEOUT).unwrap();
        Self {
            cluster,
            builder,
            evictor,
            relation,
            pause: Some(pause),
            path,
            point,
        }
    }

    /// Lets `finish` run as far as it can, resumes the evictor and checks the store.
    pub fn check_commit(mut self) {
        let mut expected = vec![1; PAGE_COUNT as usize];
        let flush = self.cluster.observe_point("manager.finish.before_flush");
        let fence_timeout = self.cluster.observe_point("manager.fence.timed_out");
        self.builder.send_command(Command::Finish(self.relation));
        if self.path == EvictionPath::Pool {
            flush.wait_for_hit(TIMEOUT).unwrap();
        } else {
            let holds_fence = self.point != BEFORE_FENCE_POINT;
            let is_settled =
                || self.builder.has_reply() || (holds_fence && fence_timeout.count_hits() > 0);
            wait_until("the builder finishes or waits for the evictor", is_settled);
        }

        let has_finished_first = self.builder.has_reply();
        if has_finished_first {
            self.cluster.wait_for_empty_staging();
        } else {
            // F2: the paused evictor delays the builder, but not the writer of another page.
            self.cluster
                .spawn_process()
                .run_command(Command::WriteDirect(self.relation, 0, 3));
            (expected[0], expected[EVICTED_BLOCK as usize]) = (3, 2);
        }
        self.resume_evictor();
        let report: BuildReport = self.builder.receive_reply().unwrap();
        self.cluster
            .assert_stored_at(ReadPoint::At(report.commit_lsn), self.relation, &expected);
        expected[EVICTED_BLOCK as usize] = 2;
        self.cluster.assert_stored(self.relation, &expected);
        self.cluster.wait_for_empty_staging();
    }

    /// Aborts, rebuilds under the same number, and resumes the evictor before that build commits.
    fn check_abort(mut self) {
        self.builder.run_command(Command::Abort(self.relation));
        if self.point == BEFORE_FENCE_POINT {
            self.cluster.wait_for_empty_staging();
        }
        let rebuilt = self.builder.run_query(Command::Begin(1));
        self.builder
            .run_command(Command::Append(rebuilt, PAGE_COUNT, 5));
        self.resume_evictor();
        self.builder.finish_build(rebuilt);
        self.cluster
            .assert_aborted(self.relation, AbortReason::Requested);
        self.cluster
            .assert_stored(rebuilt, &[5; PAGE_COUNT as usize]);
        self.cluster.wait_for_empty_staging();
    }

    fn resume_evictor(&mut self) {
        self.pause = None;
        assert_eq!(self.evictor.receive_reply(), Ok(()), "P3 violated");
        self.evictor.run_command(Command::FlushLog);
    }
}

fn pause_at_every_point(mode: PublishMode, check: fn(PausedEviction<'_>)) {
    let cluster = TestCluster::start(mode);
    for path in [EvictionPath::Direct, EvictionPath::Pool] {
        for point in list_eviction_points(path) {
            check(PausedEviction::start(&cluster, path, point));
        }
    }
}

fn paused_eviction_reaches_the_store_after_a_commit(mode: PublishMode) {
    pause_at_every_point(mode, |eviction| eviction.check_commit());
}

fn paused_eviction_is_discarded_after_an_abort(mode: PublishMode) {
    pause_at_every_point(mode, |eviction| eviction.check_abort());
}

fn write_of_a_killed_evictor_is_redone(mode: PublishMode) {
    let cluster = TestCluster::start(mode);
    let mut builder = cluster.spawn_process();
    for point in list_eviction_points(EvictionPath::Pool) {
        println!("killing the evictor at {point}");
        let relation = builder.stage_build(1, 3, 1);
        builder.run_command(Command::Write(relation, 2..3, 2));
        let mut evictor = cluster.spawn_process();
        let _kill = cluster.arm_point(point, Rule::once(Action::Kill).with_pid(evictor.get_pid()));
        evictor.send_command(Command::EvictAll);
        assert_eq!(evictor.receive_unless_killed::<()>(), None);
        let report = builder.finish_build(relation);
        cluster.assert_stored_at(ReadPoint::At(report.commit_lsn), relation, &[1, 1, 2]);
        cluster.wait_for_empty_staging();
    }
}

fn failed_staged_write_aborts_the_build_but_not_the_eviction(mode: PublishMode) {
    let cluster = TestCluster::start(mode);
    let [mut builder, mut evictor] = cluster.spawn_processes();
    let relation = builder.stage_build(1, 3, 1);
    builder.run_command(Command::Write(relation, 0..3, 2));
    let expected_errno = rustix::io::Errno::IO.raw_os_error();
    let _error = cluster.arm_point(
        "manager.segment.write",
        Rule::once(Action::Error(expected_errno)),
    );
    assert_eq!(
        evictor.try_command(Command::EvictAll),
        Ok(()),
        "P3 violated"
    );
    let error = builder
        .try_command::<BuildReport>(Command::Finish(relation))
        .unwrap_err();
    assert!(
        matches!(error, pagestage::Error::BuildAborted { errno, .. } if errno == Some(expected_errno)),
        "{error}"
    );
    cluster.assert_aborted(relation, AbortReason::StagingIo);
    cluster.wait_for_empty_staging();
}

/// The host fills a permanent relation as if it were a build, but declares none and never flushes.
fn eviction_outside_a_build_is_logged(mode: PublishMode) {
    let cluster = TestCluster::start(mode);
    let [mut host, mut evictor] = cluster.spawn_processes();
    let relation = host.create_relation(1, RelationKind::Permanent, 0);
    host.run_command(Command::Append(relation, 4, 1));
    let unrelated_build = evictor.run_query(Command::Begin(2));
    evictor.run_command(Command::Append(unrelated_build, 8 * POOL_PAGES, 1));
    assert_eq!(
        evictor
            .run_query::<Statistics>(Command::GetStatistics)
            .logged_page_writes,
        4
    );
    evictor.run_command(Command::FlushLog);
    cluster.nodes.kill_node(WRITER_NODE).unwrap();
    cluster.assert_stored(relation, &[1; 4]);
}

/// Returns the allocated disk blocks of each segment file that `process` has open.
fn list_open_segment_blocks(process: &DatabaseProcess) -> Vec<u64> {
    let descriptors = std::fs::read_dir(format!("/proc/{}/fd", process.get_pid())).unwrap();
    descriptors
        .map(|entry| entry.unwrap().path())
        .filter(|path| {
            path.read_link()
                .unwrap()
                .to_string_lossy()
                .contains(".segment")
        })
        .map(|path| path.metadata().unwrap().blocks())
        .collect()
}

fn idle_handles_neither_hold_space_nor_capture_a_rebuilds_page(mode: PublishMode) {
    const SEGMENT_COUNT: u32 = 4;
    let page_count = SEGMENT_COUNT * SEGMENT_PAGES;
    let cluster = TestCluster::start(mode);
    let [mut builder, mut idle_process] = cluster.spawn_processes();
    let aborted = builder.stage_build(1, page_count, 1);
    builder.run_command(Command::Write(aborted, 0..page_count, 2));
    idle_process.run_command(Command::EvictAll);
    builder.run_command(Command::Abort(aborted));
    cluster.wait_for_empty_staging();
    assert_eq!(
        list_open_segment_blocks(&idle_process),
        [0; SEGMENT_COUNT as usize],
        "S7 violated"
    );

    let rebuilt = builder.stage_build(1, page_count, 3);
    builder.run_command(Command::Write(rebuilt, 0..page_count, 4));
    idle_process.run_command(Command::EvictAll);
    builder.finish_build(rebuilt);
    cluster.assert_stored(rebuilt, &vec![4; page_count as usize]);
}

fn store_holds_the_last_write_of_64_late_writers(mode: PublishMode) {
    const WRITER_COUNT: usize = 64;
    const PAGES_PER_WRITER: u32 = 24;
    let cluster = TestCluster::start(mode);
    let mut builder = cluster.spawn_process();
    let relation = builder.stage_build(1, WRITER_COUNT as u32 * PAGES_PER_WRITER, 1);

    let barrier = cluster.arm_point(BEFORE_FENCE_POINT, Rule::always(Action::Pause));
    let mut writers: [_; WRITER_COUNT] = cluster.spawn_processes();
    for (index, writer) in (0..).zip(&mut writers) {
        let blocks = index * PAGES_PER_WRITER..(index + 1) * PAGES_PER_WRITER;
        writer.send_command(Command::WriteWhileBuilding(relation, blocks));
    }
    wait_until("every writer has started", || {
        barrier.count_hits() == WRITER_COUNT as u64
    });
    drop(barrier);

    builder.finish_build(relation);
    let receive_versions =
        |writer: &mut DatabaseProcess| writer.receive_reply::<Vec<Version>>().expect("P3 violated");
    let expected: Vec<Version> = writers.iter_mut().flat_map(receive_versions).collect();
    builder.run_command(Command::FlushLog);
    cluster.assert_stored(relation, &expected);
    cluster.wait_for_empty_staging();
}
