//! For each deliberate bug, a schedule under which the checker must detect it.
//!
//! A schedule has two parts. The first causes the violation and records the call that shows it. It
//! waits for each event that it needs, and does not depend on the choices of the load. The second
//! runs under the load, and can only add violations.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use pagestage::Error;
use pagestage_client::Route;
use pagestage_cluster::Node;
use pagestage_fault::{Action, Mutation, Rule};
use pagestage_proto::admin::{AdminRequest, AdminResponse, GroupId, ReplicaStatus};
use pagestage_proto::{BlockNumber, Fork, Lsn, PAGE_SIZE, ReadPoint, RelationNumber, Request};
use rand::RngExt;
use rustix::io::Errno;

use super::RunOptions;
use super::catalog::TARGET_TIMEOUT;
use super::compute::HEARTBEAT_POINT;
use super::overrides::Absence;
use super::process::{Process, read_status_field};
use super::recorded_writer::{FIRST_DATABASE, RecordedWriter};
use super::report::RunReport;
use super::settings::ClusterSettings;
use super::testbed::{Testbed, run_idle_testbed};
use crate::history::{Blocks, Operation, Recorder};
use crate::load::BUILDER_POINT;
use crate::load::reader::StoreReader;

/// How often the second part repeats its interleaving.
const REPEAT_COUNT: usize = 3;
/// Reads of a log's recovery that succeed first. They cover the founding of the cluster.
const READ_SKIP_COUNT: u64 = 60;
/// A log batch with this many incompressible pages exceeds the 16 KiB read buffer of the recovery.
const PADDING_PAGE_COUNT: usize = 3;
/// A build of this size is uploaded as extents.
const UPLOADED_PAGE_COUNT: u32 = 24;
/// The minimum timeout of each wait in the first part. A timeout there would hide the mutation.
const EVENT_TIMEOUT: Duration = Duration::from_mins(2);
/// The timeout of one attempt of a read. A follower waits a second for an LSN beyond its log.
const READ_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a correct store is given the chance to elect a leader that it must not elect.
const ELECTION_DURATION: Duration = Duration::from_secs(2);

const STATE_READ_POINT: &str = "manager.write.state_read";
const STATE_RECHECKED_POINT: &str = "manager.write.state_rechecked";

/// The relation in which the first part finds the violation, and one more. The load uses neither.
const TARGET_NUMBER: RelationNumber = RelationNumber(1);
const OTHER_NUMBER: RelationNumber = RelationNumber(2);

/// Runs the schedule that exposes `mutation`. Without `is_active` the system is unchanged, and the
/// same schedule must pass. The executable needs the `mutations` feature of `pagestage-fault`.
///
/// The detection does not depend on the `timeout` of `options`.
pub fn run_mutation_schedule(
    mutation: Mutation,
    is_active: bool,
    options: &RunOptions,
) -> Result<RunReport> {
    // With a long retention, the final reads reach every build.
    let settings = ClusterSettings {
        has_short_retention: false,
        // A new log file would sync the previous one, and a snapshot would repair a diverged replica.
        keeps_whole_log: true,
        // Nothing is evicted, so a check that read the cache instead of the store would miss a bug.
        page_cache_pages: 4096,
        has_proxy: mutation == Mutation::AcceptReplacedProcess,
        mutation: is_active.then_some(mutation),
        ..ClusterSettings::default()
    };
    run_idle_testbed(mutation.to_string(), 0, settings, options, |testbed| {
        testbed.timeout = options.timeout.max(EVENT_TIMEOUT);
        let result = cause_violation(testbed, mutation, is_active);
        testbed.timeout = options.timeout;
        result?;
        continue_under_load(testbed, mutation, is_active)
    })
}

fn cause_violation(testbed: &mut Testbed, mutation: Mutation, is_active: bool) -> Result<()> {
    use Mutation::*;
    // The load's writes can keep a page out of the cache, and these mutations can stop the load.
    match mutation {
        SkipStateRecheck => return write_across_commit(testbed, STATE_READ_POINT, true),
        SkipFence => return write_across_commit(testbed, STATE_RECHECKED_POINT, is_active),
        SkipCachePin => return write_after_cache_miss(testbed),
        SkipWriteInvalidation | SkipTruncateInvalidation | SkipFillCheck => {
            return testbed.read_outdated_page(mutation, TARGET_NUMBER);
        }
        SkipEpochCheck | SkipDigestCheck => bail!(
            "{mutation} has no schedule, because other mechanisms also fence a replaced writer"
        ),
        _ => testbed.start_load()?,
    }
    testbed.wait_for_readiness()?;
    match mutation {
        AcknowledgeBeforeFsync => read_after_power_loss(testbed, create_durable_relation),
        CommitBeforeExtentsDurable | SkipExtentDirectorySync => {
            read_after_power_loss(testbed, commit_uploaded_build)
        }
        SkipWriterFencing => write_after_replacement(testbed),
        VoteFromOldDisk => outvote_with_old_disk(testbed, is_active),
        AcceptReplacedProcess => outvote_with_replaced_process(testbed, is_active),
        TruncateAfterReadError => read_after_failed_recovery(testbed),
        IgnoreHistory => return_after_lossy_override(testbed),
        ReuseLsnsAfterRestart => {
            drop(testbed.lose_commits(None)?);
            testbed.wait_for_commits(16)?;
            pass_lost_lsns(testbed, is_active)
        }
        ReuseLsnsAfterTakeover => {
            while testbed.lose_successor(None)?.is_none() {}
            testbed.wait_for_commits(2)?;
            pass_lost_lsns(testbed, is_active)
        }
        _ => unreachable!("the first part of {mutation} has no load"),
    }
}

fn continue_under_load(testbed: &mut Testbed, mutation: Mutation, is_active: bool) -> Result<()> {
    use Mutation::*;
    match mutation {
        SkipStateRecheck => repeat_fault(testbed, |testbed| {
            delay_late_write(testbed, STATE_READ_POINT, true)
        }),
        SkipFence => repeat_fault(testbed, |testbed| {
            delay_late_write(testbed, STATE_RECHECKED_POINT, is_active)
        }),
        SkipCachePin => repeat_fault(testbed, miss_cache_during_build),
        SkipWriteInvalidation | SkipTruncateInvalidation | SkipFillCheck => {
            testbed.start_load()?;
            testbed.read_outdated_page(mutation, OTHER_NUMBER)
        }
        // The final check is skipped if a node does not become ready, which a mutation can cause.
        IgnoreHistory | ReuseLsnsAfterRestart | ReuseLsnsAfterTakeover => testbed.check_lost_lsns(),
        _ => Ok(()),
    }
}

/// Holds a write at `point` until its build has committed, if `can_commit`, and then reads its page
/// from the store.
fn write_across_commit(testbed: &mut Testbed, point: &str, can_commit: bool) -> Result<()> {
    let writer = RecordedWriter::attach(testbed)?;
    let build = writer.begin_build(TARGET_NUMBER)?;
    let blocks = Blocks::new(build.relation(), Fork::MAIN, 0..1);
    writer.extend_fork(&blocks)?;
    let write = Operation::WriteDirect(blocks.clone(), 0);
    testbed.run_operation(&write)?;
    let commit_timeout = match can_commit {
        true => testbed.timeout,
        false => TARGET_TIMEOUT,
    };
    thread::scope(|scope| {
        testbed.run_call(write, Some(point), |testbed| {
            // The checker judges its result.
            let finish = scope.spawn(|| writer.finish_build(build));
            let has_returned = testbed.run_until(commit_timeout, |_| finish.is_finished())?;
            ensure!(
                has_returned || !can_commit,
                "the build did not commit in {commit_timeout:?}"
            );
            Ok(())
        })
    })?;
    let durable_lsn = writer.flush_log(blocks.relation)?;
    read_target_relation(testbed, durable_lsn)
}

/// Writes a page of a build after another relation has entered the persistence cache.
fn write_after_cache_miss(testbed: &mut Testbed) -> Result<()> {
    let writer = RecordedWriter::attach(testbed)?;
    let build = writer.begin_build(TARGET_NUMBER)?;
    let blocks = Blocks::new(build.relation(), Fork::MAIN, 0..1);
    writer.extend_fork(&blocks)?;
    let other_blocks = Blocks::new(writer.create_relation(OTHER_NUMBER)?, Fork::MAIN, 0..1);
    testbed.run_operation(&Operation::Extend(other_blocks.clone()))?;
    testbed.run_operation(&Operation::ReadDirect(other_blocks))?;
    testbed.run_operation(&Operation::WriteDirect(blocks, 0))?;
    writer.finish_build(build)?;
    Ok(())
}

/// Starts the load, and calls `attempt` until it has returned true [`REPEAT_COUNT`] times.
fn repeat_fault(
    testbed: &mut Testbed,
    attempt: impl Fn(&mut Testbed) -> Result<bool>,
) -> Result<()> {
    testbed.start_load()?;
    for _ in 0..REPEAT_COUNT {
        let start_time = Instant::now();
        while !attempt(testbed)? {
            ensure!(
                start_time.elapsed() < testbed.timeout,
                "the interleaving did not occur in {:?}",
                testbed.timeout
            );
        }
    }
    Ok(())
}

/// Holds a late write at `point` until its build has committed, if that is possible.
fn delay_late_write(testbed: &mut Testbed, point: &str, can_commit: bool) -> Result<bool> {
    let node = Node::Compute(0);
    let Some((pid, _held_write)) = testbed.stop_late_writer(node, point, Action::Pause)? else {
        return Ok(false);
    };
    let builder_pid = read_status_field(pid, "PPid")
        .context("the late writer has exited")?
        .parse()?;
    let commit = testbed.wait_for_point(
        node,
        "manager.finish.reported",
        Rule::once(Action::Trigger).with_pid(builder_pid),
        TARGET_TIMEOUT,
    )?;

    Ok(commit.is_some() || !can_commit)
}

/// Holds a builder while other processes insert entries into the persistence cache.
fn miss_cache_during_build(testbed: &mut Testbed) -> Result<bool> {
    let (node, timeout) = (Node::Compute(0), testbed.timeout);
    let held_builder =
        testbed.wait_for_point(node, BUILDER_POINT, Rule::once(Action::Pause), timeout)?;
    let misses = testbed.wait_for_point(
        node,
        "manager.cache.resolved",
        Rule::once(Action::Trigger).with_skip_count(2),
        timeout,
    )?;
    Ok(held_builder.is_some() && misses.is_some())
}

/// Extends a relation on a node that has not noticed its replacement.
fn write_after_replacement(testbed: &mut Testbed) -> Result<()> {
    let (old_node, timeout) = (Node::Compute(0), testbed.timeout);
    let old_writer = RecordedWriter::attach(testbed)?;
    let storage = old_writer.attachment.storage();
    let relation = old_writer.create_relation(TARGET_NUMBER)?;

    // The store would reject the records of the old clients' builds for other reasons.
    drop(testbed.switch_to_spare_node(FIRST_DATABASE)?);
    let new_node = testbed.get_writer(FIRST_DATABASE).node;
    let stopped_successor = testbed.kill_nodes(&[new_node])?;
    testbed.run_until(timeout, |_| {
        storage.list_builds().is_ok_and(|builds| builds.is_empty())
    })?;
    storage.flush_log()?;
    // While the successor appends nothing, only the epoch tells the two writers apart.
    let _held_log = testbed.arm_point(
        new_node,
        "log.writer.before_submit",
        Rule::always(Action::Pause),
    )?;
    let _held_heartbeat =
        testbed.arm_point(old_node, HEARTBEAT_POINT, Rule::always(Action::Pause))?;
    drop(stopped_successor);
    // This call shows the checker that the successor's epoch has begun.
    RecordedWriter::attach(testbed)?.lookup_relation(TARGET_NUMBER)?;

    let _ = old_writer.extend_fork(&Blocks::new(relation, Fork::MAIN, 0..1));
    let _ = old_writer.flush_log(relation);
    testbed.kill_nodes(&[old_node]).map(drop)
}

/// Cuts the power of all nodes, and then reads the relation that `create_relation` has made durable just
/// before, at the LSN that it returns.
///
/// The load alone may not expose a loss. It can replace a lost relation before it reads that one
/// again, and no writer attaches if the metadata group has lost applied entries.
fn read_after_power_loss(
    testbed: &mut Testbed,
    create_relation: fn(&mut Testbed) -> Result<Lsn>,
) -> Result<()> {
    testbed.wait_for_commits(12)?;
    let durable_lsn = create_relation(testbed)?;
    drop(testbed.cut_all_power(false)?);
    read_target_relation(testbed, durable_lsn)
}

/// Fails a read in the recovery of each store node, and then reads a relation that was created just
/// before.
fn read_after_failed_recovery(testbed: &mut Testbed) -> Result<()> {
    testbed.wait_for_commits(12)?;
    append_padding(testbed, READ_SKIP_COUNT + 1)?;
    let durable_lsn = create_durable_relation(testbed)?;
    let rule = Rule::once(Action::Error(Errno::IO.raw_os_error()));
    let _fault = testbed.fail_recovery_reads(rule.with_skip_count(READ_SKIP_COUNT))?;
    read_target_relation(testbed, durable_lsn)
}

/// Appends `batch_count` batches to the log of each store node. Its recovery needs a read for each.
fn append_padding(testbed: &mut Testbed, batch_count: u64) -> Result<()> {
    let writer = RecordedWriter::attach(testbed)?;
    let (storage, relation) = (
        writer.attachment.storage(),
        writer.create_relation(OTHER_NUMBER)?,
    );
    let blocks = Blocks::new(relation, Fork::MAIN, 0..PADDING_PAGE_COUNT as u32);
    writer.extend_fork(&blocks)?;
    let mut pages = [[0; PAGE_SIZE]; PADDING_PAGE_COUNT];
    for _ in 0..batch_count {
        testbed.rng.fill(pages.as_flattened_mut());
        storage.write(relation, Fork::MAIN, BlockNumber(0), &pages.each_ref())?;
        // A lagging follower would write several entries in one batch.
        wait_for_all_replicas(testbed, storage.flush_log()?)?;
    }
    Ok(())
}

/// Waits until each store node answers a read at `lsn`.
fn wait_for_all_replicas(testbed: &Testbed, lsn: Lsn) -> Result<()> {
    let mut client = testbed.create_blocking_client()?;
    let request = Request::LookupRelation {
        database: FIRST_DATABASE,
        number: TARGET_NUMBER,
        at: ReadPoint::At(lsn),
    };
    for node in testbed.cluster.list_store_nodes() {
        let route = Route::Nodes(&[testbed.get_member(node).id]);
        (client.send_request(route, &request))
            .with_context(|| format!("{node} does not answer at LSN {lsn}"))?;
    }
    Ok(())
}

/// Records reads of [`TARGET_NUMBER`] at `lsn` until the store answers. Returns false after `timeout`.
fn try_read_target_relation(testbed: &mut Testbed, lsn: Lsn, timeout: Duration) -> Result<bool> {
    let mut store = StoreReader {
        client: testbed.create_client()?,
        recorder: Recorder::create(&testbed.get_history_directory(), "target-reader", false)?,
    };
    (store.client).set_timeout(Some(READ_ATTEMPT_TIMEOUT.min(timeout)));
    // A read blocks the supervision, so the nodes of a fault that has just ended must start before it.
    testbed.restart_processes()?;
    testbed.run_until(timeout, |_| {
        let result = store.read_relation(FIRST_DATABASE, TARGET_NUMBER, ReadPoint::At(lsn), None);
        !matches!(result, Err(Error::StoreUnavailable { .. }))
    })
}

fn read_target_relation(testbed: &mut Testbed, lsn: Lsn) -> Result<()> {
    let has_answer = try_read_target_relation(testbed, lsn, testbed.timeout)?;
    ensure!(has_answer, "no read at LSN {lsn} was answered");
    Ok(())
}

/// Creates [`TARGET_NUMBER`], and returns the LSN at which it is durable.
fn create_durable_relation(testbed: &mut Testbed) -> Result<Lsn> {
    let writer = RecordedWriter::attach(testbed)?;
    Ok(writer.flush_log(writer.create_relation(TARGET_NUMBER)?)?)
}

/// Builds [`TARGET_NUMBER`] as extents, and returns its commit LSN.
fn commit_uploaded_build(testbed: &mut Testbed) -> Result<Lsn> {
    let writer = RecordedWriter::attach(testbed)?;
    let mut result = writer.begin_build(TARGET_NUMBER);
    // The load's builds count until their files are deleted.
    testbed.run_until(testbed.timeout, |_| {
        if matches!(result, Err(Error::TooManyBuilds { .. })) {
            result = writer.begin_build(TARGET_NUMBER);
        }
        !matches!(result, Err(Error::TooManyBuilds { .. }))
    })?;
    let build = result?;
    let blocks = Blocks::new(build.relation(), Fork::MAIN, 0..UPLOADED_PAGE_COUNT);
    writer.extend_fork(&blocks)?;
    testbed.run_operation(&Operation::WriteDirect(blocks, 0))?;
    let report = writer.finish_build(build)?;
    ensure!(report.uploaded_bytes > 0, "no extent in {report:?}");
    Ok(report.commit_lsn)
}

/// Leaves a majority that lacks acknowledged writes: a node that missed them, and one whose disk
/// went back to before them.
fn outvote_with_old_disk(testbed: &mut Testbed, can_elect: bool) -> Result<()> {
    let (old_node, other_nodes) = (testbed.faulty_disk_node, testbed.list_reliable_nodes());
    let lagging_node = testbed.kill_nodes(&other_nodes[..1])?;
    // The copy of a changing log can be corrupt, and the node would then start without a log.
    let pause = testbed.find_process(old_node).map(Process::pause);
    testbed.wait_for_pause(old_node)?;
    testbed.back_up_disk()?;
    drop(pause);
    testbed.wait_for_commits(6)?;
    let durable_lsn = create_durable_relation(testbed)?;
    let _complete_node = testbed.kill_nodes(&other_nodes[1..])?;
    drop((
        testbed.replace_disk(true)?,
        testbed.kill_nodes(&[Node::Compute(0)])?,
        lagging_node,
    ));
    read_after_election(testbed, durable_lsn, can_elect)
}

/// Leaves a majority that lacks acknowledged writes: a node that missed them, and a process that was
/// paused while its replacement acknowledged them.
fn outvote_with_replaced_process(testbed: &mut Testbed, can_elect: bool) -> Result<()> {
    let other_nodes = testbed.list_reliable_nodes();
    let replacement = testbed.replace_node(true)?;
    testbed.wait_for_replacement()?;
    let lagging_node = testbed.isolate_node(other_nodes[0])?;
    testbed.wait_for_commits(6)?;
    let durable_lsn = create_durable_relation(testbed)?;
    let _complete_node = testbed.kill_nodes(&other_nodes[1..])?;
    drop((
        testbed.kill_nodes(&[Node::Compute(0)])?,
        replacement,
        lagging_node,
    ));
    read_after_election(testbed, durable_lsn, can_elect)
}

/// Reads at `durable_lsn`, which no running node has.
fn read_after_election(testbed: &mut Testbed, durable_lsn: Lsn, can_elect: bool) -> Result<()> {
    if can_elect {
        return read_target_relation(testbed, durable_lsn);
    }
    testbed.run_for(ELECTION_DURATION)?;
    try_read_target_relation(testbed, durable_lsn, TARGET_TIMEOUT).map(drop)
}

/// Returns the status of the replica of [`FIRST_DATABASE`] on `node`, if it answers.
fn fetch_replica_status(testbed: &Testbed, node: Node) -> Option<ReplicaStatus> {
    let route = Route::Nodes(&[testbed.get_member(node).id]);
    let mut client = testbed.create_blocking_client().ok()?;
    match client.send_admin_request(route, AdminRequest::GetNodeStatus) {
        Ok(AdminResponse::NodeStatus(status)) => (status.replicas.into_iter())
            .find(|replica| replica.group == GroupId::Database(FIRST_DATABASE)),
        _ => None,
    }
}

/// Lets a paused node continue with lost commits, once the new log is longer than its own.
fn return_after_lossy_override(testbed: &mut Testbed) -> Result<()> {
    let mut last_lost_index = 0;
    let _absence = testbed.lose_commits_after(Some(Absence::Paused), |testbed, lost_lsn| {
        // A node that has not applied `lost_lsn` refuses it in any case.
        wait_for_all_replicas(testbed, lost_lsn)?;
        let nodes = testbed.cluster.list_store_nodes().into_iter();
        let statuses = nodes.filter_map(|node| fetch_replica_status(testbed, node));
        last_lost_index = statuses.fold(0, |index, status| index.max(status.last_index));
        Ok(())
    })?;
    let has_longer_log = testbed.run_until(testbed.timeout, |testbed| {
        testbed.list_reliable_nodes().into_iter().all(|node| {
            fetch_replica_status(testbed, node)
                .is_some_and(|status| status.commit_index > last_lost_index)
        })
    })?;
    ensure!(
        has_longer_log,
        "the new log did not pass index {last_lost_index}"
    );
    testbed.wait_for_commits(8)
}

/// If `are_reused`, waits until each replica is past the lost LSNs, so that none refuses them as future
/// ones. A correct log may never reach them.
fn pass_lost_lsns(testbed: &mut Testbed, are_reused: bool) -> Result<()> {
    let Some(&lost_lsn) = testbed.lost_lsns.iter().max().filter(|_| are_reused) else {
        return Ok(());
    };
    let (mut client, mut latest_lsn) = (testbed.create_blocking_client()?, Lsn(0));
    let has_passed = testbed.run_until(testbed.timeout, |_| {
        latest_lsn = client.get_latest_lsn(FIRST_DATABASE).unwrap_or(latest_lsn);
        latest_lsn >= lost_lsn
    })?;
    ensure!(has_passed, "the log ends before the lost LSN {lost_lsn}");
    wait_for_all_replicas(testbed, latest_lsn)
}
