//! For each deliberate bug, a schedule under which the checker must detect it.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use pagestage::{Error, RelationKind};
use pagestage_cluster::Node;
use pagestage_fault::{Action, Mutation, Rule};
use pagestage_proto::{DatabaseId, Fork, Lsn, ReadPoint, RelationNumber};
use rustix::io::Errno;

use super::RunOptions;
use super::catalog::TARGET_TIMEOUT;
use super::compute::HEARTBEAT_POINT;
use super::overrides::Absence;
use super::process::read_status_field;
use super::report::RunReport;
use super::settings::ClusterSettings;
use super::testbed::{Testbed, run_testbed};
use crate::history::{Blocks, Operation, Output, Recorder};
use crate::load::BUILDER_POINT;
use crate::load::reader::StoreReader;

/// How often a schedule repeats its interleaving.
const REPEAT_COUNT: usize = 3;
/// Reads of a log's recovery that succeed first. They cover the founding of the cluster.
const READ_SKIP_COUNT: u64 = 60;
const ATTACH_TIMEOUT: Duration = Duration::from_mins(2);
/// How long a correct store is given the chance to elect a leader that it must not elect.
const ELECTION_DURATION: Duration = Duration::from_secs(2);

/// Runs the schedule that exposes `mutation`. Without `is_active` the system is unchanged, and the
/// same schedule must pass. The executable needs the `mutations` feature of `pagestage-fault`.
pub fn run_mutation_schedule(
    mutation: Mutation,
    is_active: bool,
    options: &RunOptions,
) -> Result<RunReport> {
    // With a long retention, the final reads reach every build.
    let settings = ClusterSettings {
        has_short_retention: false,
        // Nothing is evicted, so a check that read the cache instead of the store would miss a bug.
        page_cache_pages: 4096,
        has_proxy: mutation == Mutation::AcceptReplacedProcess,
        mutation: is_active.then_some(mutation),
        ..ClusterSettings::default()
    };
    run_testbed(
        mutation.to_string(),
        0,
        settings,
        options,
        |testbed| match mutation {
            Mutation::SkipStateRecheck => repeat_fault(testbed, |testbed| {
                delay_late_write(testbed, "manager.write.state_read", true)
            }),
            Mutation::SkipFence => repeat_fault(testbed, |testbed| {
                delay_late_write(testbed, "manager.write.state_rechecked", is_active)
            }),
            Mutation::SkipCachePin => repeat_fault(testbed, miss_cache_during_build),
            Mutation::AcknowledgeBeforeFsync => read_after_power_loss(testbed),
            Mutation::CommitBeforeExtentsDurable | Mutation::SkipExtentDirectorySync => {
                testbed.wait_for_commits(12)?;
                testbed.cut_all_power(false).map(drop)
            }
            Mutation::SkipWriterFencing => {
                run_with_attach_timeout(testbed, write_after_replacement)
            }
            Mutation::SkipEpochCheck | Mutation::SkipDigestCheck => bail!(
                "{mutation} has no schedule, because other mechanisms also fence a replaced writer"
            ),
            Mutation::SkipWriteInvalidation
            | Mutation::SkipTruncateInvalidation
            | Mutation::SkipFillCheck => testbed.read_outdated_page(mutation),
            Mutation::VoteFromOldDisk => outvote_with_old_disk(testbed, is_active),
            Mutation::AcceptReplacedProcess => outvote_with_replaced_process(testbed, is_active),
            Mutation::TruncateAfterReadError => read_after_failed_recovery(testbed),
            Mutation::IgnoreHistory => {
                run_with_attach_timeout(testbed, return_after_lossy_override)
            }
            Mutation::ReuseLsnsAfterRestart => run_with_attach_timeout(testbed, |testbed| {
                drop(testbed.lose_commits(None)?);
                testbed.wait_for_commits(16)
            }),
            Mutation::ReuseLsnsAfterTakeover => run_with_attach_timeout(testbed, |testbed| {
                while testbed.lose_successor(None)?.is_none() {}
                testbed.wait_for_commits(2)
            }),
        },
    )
}

/// Runs a `schedule` in which an attach can wait 10 s for a read lease. Its mutation does not stop the
/// cluster, and a timeout would end the run before the checker could detect it.
fn run_with_attach_timeout(
    testbed: &mut Testbed,
    schedule: impl FnOnce(&mut Testbed) -> Result<()>,
) -> Result<()> {
    let timeout = testbed.timeout;
    testbed.timeout = timeout.max(ATTACH_TIMEOUT);
    let result = schedule(testbed);
    testbed.timeout = timeout;
    result
}

/// Calls `attempt` until it has returned true [`REPEAT_COUNT`] times.
fn repeat_fault(
    testbed: &mut Testbed,
    attempt: impl Fn(&mut Testbed) -> Result<bool>,
) -> Result<()> {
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
    let attachment = pagestage_compute::attach(testbed.cluster.get_node_directory(old_node))?;
    let (storage, database) = (attachment.storage(), attachment.database());
    let mut recorder = Recorder::create(&testbed.get_history_directory(), "old-writer", false)?;
    let (number, kind) = (RelationNumber(1), RelationKind::Permanent);
    let relation = storage.create(number, kind)?;
    recorder.epoch = relation.generation.epoch();

    // The store would reject the records of the old clients' builds for other reasons.
    drop(testbed.switch_to_spare_node(database)?);
    let new_node = testbed.get_writer(database).node;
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
    let takeover = testbed.wait_for_point(
        new_node,
        BUILDER_POINT,
        Rule::once(Action::Trigger),
        timeout,
    )?;
    ensure!(
        takeover.is_some(),
        "{new_node} did not take over in {timeout:?}"
    );

    let extension = Operation::Extend(Blocks::new(relation, Fork::MAIN, 0..1));
    let _ = recorder.record_call(
        database,
        extension,
        || storage.zero_extend(relation, Fork::MAIN, 1),
        |()| Output::Done,
    );
    let _ = recorder.record_call(
        database,
        Operation::Flush(relation),
        || storage.flush_log(),
        |lsn| Output::Durable(*lsn),
    );
    testbed.kill_nodes(&[old_node]).map(drop)
}

/// Cuts the power of all nodes, and then looks up a relation that was created just before.
fn read_after_power_loss(testbed: &mut Testbed) -> Result<()> {
    read_last_change_after(testbed, |testbed| testbed.cut_all_power(false).map(drop))
}

/// Fails a read in the recovery of each store node, and then looks up a relation that was created
/// just before.
fn read_after_failed_recovery(testbed: &mut Testbed) -> Result<()> {
    let rule = Rule::once(Action::Error(Errno::IO.raw_os_error()));
    read_last_change_after(testbed, |testbed| {
        testbed.fail_recovery_reads(rule.with_skip_count(READ_SKIP_COUNT))
    })
}

/// Creates a relation, calls `inject_fault`, and looks the relation up at its durable LSN while the
/// returned guard is alive.
///
/// The load alone may not expose a loss. It can replace a lost relation before it reads that one
/// again, and no writer attaches if the metadata group has lost applied entries.
fn read_last_change_after<Guard>(
    testbed: &mut Testbed,
    inject_fault: impl FnOnce(&mut Testbed) -> Result<Guard>,
) -> Result<()> {
    testbed.wait_for_commits(12)?;
    let mut store = StoreReader {
        client: testbed.create_client()?,
        recorder: Recorder::create(&testbed.get_history_directory(), "last-change", false)?,
    };
    let number = RelationNumber(1);
    let (database, durable_lsn) = create_durable_relation(testbed, &mut store.recorder, number)?;

    let _fault = inject_fault(testbed)?;
    let has_answer = testbed.run_until(testbed.timeout, |_| {
        let result = store.lookup_relation(database, number, ReadPoint::At(durable_lsn), None);
        !matches!(result, Err(Error::StoreUnavailable { .. }))
    })?;
    ensure!(has_answer, "no lookup at LSN {durable_lsn} was answered");
    testbed.wait_for_readiness()
}

/// Records the creation of relation `number` on the first compute node, and returns its database and
/// the LSN at which it is durable.
fn create_durable_relation(
    testbed: &Testbed,
    recorder: &mut Recorder,
    number: RelationNumber,
) -> Result<(DatabaseId, Lsn)> {
    let directory = testbed.cluster.get_node_directory(Node::Compute(0));
    let attachment = pagestage_compute::attach(directory)?;
    let (storage, database) = (attachment.storage(), attachment.database());
    let kind = RelationKind::Permanent;
    recorder.epoch = testbed.cluster.create_client()?.get_epoch(database)?;
    let relation = recorder.record_call(
        database,
        Operation::Create(number, kind),
        || storage.create(number, kind),
        |relation| Output::Created(*relation),
    )?;
    let durable_lsn = recorder.record_call(
        database,
        Operation::Flush(relation),
        || storage.flush_log(),
        |lsn| Output::Durable(*lsn),
    )?;
    Ok((database, durable_lsn))
}

/// Leaves a majority that lacks acknowledged writes: a node that missed them, and one whose disk
/// went back to before them.
fn outvote_with_old_disk(testbed: &mut Testbed, can_elect: bool) -> Result<()> {
    let mut other_nodes = testbed.cluster.list_store_nodes();
    other_nodes.retain(|node| *node != testbed.faulty_disk_node);
    testbed.wait_for_readiness()?;
    let lagging_node = testbed.kill_nodes(&other_nodes[..1])?;
    testbed.back_up_disk()?;
    testbed.wait_for_commits(6)?;
    let _complete_node = testbed.kill_nodes(&other_nodes[1..])?;
    drop((
        testbed.replace_disk(true)?,
        testbed.kill_nodes(&[Node::Compute(0)])?,
        lagging_node,
    ));
    run_election(testbed, can_elect)
}

/// Leaves a majority that lacks acknowledged writes: a node that missed them, and a process that was
/// paused while its replacement acknowledged them.
fn outvote_with_replaced_process(testbed: &mut Testbed, can_elect: bool) -> Result<()> {
    let mut other_nodes = testbed.cluster.list_store_nodes();
    other_nodes.retain(|node| *node != testbed.faulty_disk_node);
    testbed.wait_for_readiness()?;
    let replacement = testbed.replace_node(true)?;
    testbed.wait_for_replacement()?;
    let lagging_node = testbed.isolate_node(other_nodes[0])?;
    testbed.wait_for_commits(6)?;
    let _complete_node = testbed.kill_nodes(&other_nodes[1..])?;
    drop((
        testbed.kill_nodes(&[Node::Compute(0)])?,
        replacement,
        lagging_node,
    ));
    run_election(testbed, can_elect)
}

/// Lets a paused node continue with lost commits, once the new log is longer than its own.
fn return_after_lossy_override(testbed: &mut Testbed) -> Result<()> {
    let _absence = testbed.lose_commits(Some(Absence::Paused))?;
    testbed.wait_for_commits(8)
}

fn run_election(testbed: &mut Testbed, can_elect: bool) -> Result<()> {
    if can_elect {
        testbed.wait_for_commits(1)
    } else {
        testbed.run_for(ELECTION_DURATION)
    }
}
