//! SIGKILL during the extension of a permanent fork while the node's log is full (F6).

use pagestage::{Persistence, PublishMode, RelationDescriptor, RelationId, RelationKind};
use pagestage_fault::{Action, ArmedFault, Rule};

use crate::harness::*;

const LOG_PAGES: u32 = 4;
const OLD_BLOCK_COUNT: u32 = 2;
const NEW_BLOCK_COUNT: u32 = 10;

/// The steps of an extension, and the size of the fork after a kill at each.
const KILL_POINTS: [(&str, u32); 4] = [
    ("log.append.after_reserve", OLD_BLOCK_COUNT),
    ("log.append.before_publish", OLD_BLOCK_COUNT),
    ("log.append.after_publish", NEW_BLOCK_COUNT),
    ("manager.extend.logged", NEW_BLOCK_COUNT),
];

fn start_cluster() -> TestCluster {
    TestCluster::builder(PublishMode::default())
        .with_log_pages(LOG_PAGES)
        .start()
}

fn create_table(writer: &mut DatabaseProcess, number: u64) -> RelationId {
    let table = writer.create_relation(number, RelationKind::Permanent, OLD_BLOCK_COUNT);
    writer.run_command(Command::FlushLog);
    table
}

/// Kills an extender of `table` at `point`. Recovery is paused until the result is dropped.
fn kill_extender(cluster: &TestCluster, table: RelationId, point: &str) -> ArmedFault {
    let pause = cluster.arm_point("manager.recovery.process_found", Rule::once(Action::Pause));
    let mut extender = cluster.spawn_process();
    let _kill = cluster.arm_point(point, Rule::once(Action::Kill).with_pid(extender.get_pid()));
    extender.send_command(Command::Extend(table, NEW_BLOCK_COUNT));
    assert!(extender.receive_unless_killed::<()>().is_none());
    pause.wait_for_hit(TIMEOUT).unwrap();
    pause
}

fn run_recovery(cluster: &TestCluster, recovery_pause: ArmedFault) {
    let release = cluster.observe_point("manager.recovery.process_released");
    drop(recovery_pause);
    release.wait_for_hit(TIMEOUT).unwrap();
}

fn pause_acknowledgements(cluster: &TestCluster) -> ArmedFault {
    cluster.arm_point("log.writer.before_acknowledge", Rule::once(Action::Pause))
}

/// Waits until the log writer has reached `log_pause`, and fills the log with writes of block 0.
fn fill_log(writer: &mut DatabaseProcess, table: RelationId, log_pause: &ArmedFault) {
    log_pause.wait_for_hit(TIMEOUT).unwrap();
    while writer.run_query(Command::HasLogSpace) {
        writer.run_command(Command::WriteDirect(table, 0, 1));
    }
}

fn get_block_count(process: &mut DatabaseProcess, table: RelationId) -> u32 {
    let (_, block_count): (Persistence, u32) = process.run_query(Command::Describe(table));
    block_count
}

#[track_caller]
fn assert_final_size(
    cluster: &TestCluster,
    writer: &mut DatabaseProcess,
    table: RelationId,
    block_count: u32,
) {
    let mut expected = vec![0; block_count as usize];
    expected[0] = 1;
    let versions: Vec<Version> = writer.run_query(Command::Read(table));
    assert_eq!(versions, expected, "F6 violated");
    writer.run_command(Command::FlushLog);
    cluster.assert_stored(table, &expected);
}

#[test]
fn size_query_agrees_with_the_store_while_the_log_is_full() {
    let cluster = start_cluster();
    let mut writer = cluster.spawn_process();
    let table = create_table(&mut writer, 1);
    let log_pause = pause_acknowledgements(&cluster);
    let recovery_pause = kill_extender(&cluster, table, "manager.extend.logged");
    fill_log(&mut writer, table, &log_pause);
    cluster.assert_stored(table, &[0; NEW_BLOCK_COUNT as usize]);

    drop(recovery_pause);
    let block_count = get_block_count(&mut writer, table);
    assert_eq!(block_count, NEW_BLOCK_COUNT, "F6 violated");
    drop(log_pause);
    assert_final_size(&cluster, &mut writer, table, NEW_BLOCK_COUNT);
}

/// The first operation that encounters the killed process's extension.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Successor {
    Recovery,
    SizeQuery,
    Lookup,
    EmptyAllocation,
    WritePastEnd,
}

/// Returns the size of `table` as `successor` reports it.
fn observe_size(process: &mut DatabaseProcess, table: RelationId, successor: Successor) -> u32 {
    match successor {
        Successor::Recovery | Successor::SizeQuery => get_block_count(process, table),
        Successor::Lookup => {
            let descriptor: RelationDescriptor = process.run_query(Command::Lookup(table.number.0));
            descriptor.fork_sizes[0].unwrap()
        }
        Successor::EmptyAllocation => process.run_query(Command::Allocate(table, 0)),
        Successor::WritePastEnd => {
            match process.try_command::<()>(Command::WriteDirect(table, NEW_BLOCK_COUNT, 1)) {
                Err(pagestage::Error::BlockOutOfRange { block_count, .. }) => block_count,
                result => panic!("a write of block {NEW_BLOCK_COUNT} returned {result:?}"),
            }
        }
    }
}

#[test]
fn first_size_after_a_killed_extension_is_final() {
    let cluster = start_cluster();
    let mut writer = cluster.spawn_process();
    let mut number = 0;
    let mut check_case = |(point, expected), successor, is_flushed| {
        println!("killing at {point}; successor: {successor:?}, is_flushed: {is_flushed}");
        number += 1;
        let table = create_table(&mut writer, number);
        let write = Command::WriteDirect(table, 0, 1);
        let (log_pause, recovery_pause);
        if is_flushed {
            // The chunk of an appended record is freed, and another record reuses it.
            recovery_pause = kill_extender(&cluster, table, point);
            writer.run_command(write.clone());
            writer.run_command(Command::FlushLog);
            log_pause = pause_acknowledgements(&cluster);
            writer.run_command(write);
        } else {
            // The log writer does not read an appended record.
            log_pause = pause_acknowledgements(&cluster);
            writer.run_command(write);
            log_pause.wait_for_hit(TIMEOUT).unwrap();
            recovery_pause = kill_extender(&cluster, table, point);
        }
        fill_log(&mut writer, table, &log_pause);

        let block_count;
        if successor == Successor::Recovery {
            run_recovery(&cluster, recovery_pause);
            block_count = observe_size(&mut writer, table, successor);
        } else {
            block_count = observe_size(&mut writer, table, successor);
            run_recovery(&cluster, recovery_pause);
        }
        assert_eq!(block_count, expected, "F6 violated");
        drop(log_pause);
        assert_final_size(&cluster, &mut writer, table, expected);
    };
    for kill_point in KILL_POINTS {
        for successor in [
            Successor::Recovery,
            Successor::SizeQuery,
            Successor::Lookup,
            Successor::EmptyAllocation,
            Successor::WritePastEnd,
        ] {
            check_case(kill_point, successor, false);
            check_case(kill_point, successor, true);
        }
    }
}

#[track_caller]
fn assert_zero_blocks(
    cluster: &TestCluster,
    writer: &mut DatabaseProcess,
    table: RelationId,
    block_count: u32,
) {
    assert_eq!(get_block_count(writer, table), block_count, "F6 violated");
    writer.run_command(Command::FlushLog);
    cluster.assert_stored(table, &vec![0; block_count as usize]);
}

#[test]
fn truncation_follows_the_extensions_of_two_unrecovered_processes() {
    let cluster = start_cluster();
    let [mut writer, mut second_extender] = cluster.spawn_processes();
    let table = create_table(&mut writer, 1);
    let recovery_pause = kill_extender(&cluster, table, "manager.extend.logged");
    let _kill = cluster.arm_point("manager.extend.logged", Rule::once(Action::Kill));
    second_extender.send_command(Command::Extend(table, 20));
    assert!(second_extender.receive_unless_killed::<()>().is_none());

    let fence_timeout = cluster.observe_point("manager.fence.timed_out");
    writer.send_command(Command::Truncate(table, 15));
    fence_timeout.wait_for_hit(TIMEOUT).unwrap();
    let rule = Rule::once(Action::Trigger).with_skip_count(1);
    let second_release = cluster.arm_point("manager.recovery.process_released", rule);
    drop(recovery_pause);
    assert_eq!(writer.receive_reply(), Ok(()));
    assert_zero_blocks(&cluster, &mut writer, table, 15);

    second_release.wait_for_hit(TIMEOUT).unwrap();
    writer.run_command(Command::Extend(table, 30));
    assert_zero_blocks(&cluster, &mut writer, table, 30);
}

#[test]
fn recovery_keeps_the_pending_extension_of_a_live_successor() {
    let cluster = start_cluster();
    let [mut writer, mut successor] = cluster.spawn_processes();
    let table = create_table(&mut writer, 1);
    let recovery_pause = kill_extender(&cluster, table, "manager.extend.logged");
    let rule = Rule::once(Action::Pause).with_pid(successor.get_pid());
    let append_pause = cluster.arm_point("log.append.before_publish", rule);
    successor.send_command(Command::Extend(table, 20));
    append_pause.wait_for_hit(TIMEOUT).unwrap();
    run_recovery(&cluster, recovery_pause);

    let _kill = cluster.arm_point("manager.extend.logged", Rule::once(Action::Kill));
    drop(append_pause);
    assert!(successor.receive_unless_killed::<()>().is_none());
    assert_zero_blocks(&cluster, &mut writer, table, 20);
}
