//! Parallel builds through a pool that is far smaller than the index (F6).

use pagestage::{AbortReason, BuildReport, Error, PublishMode, RelationId};
use pagestage_fault::{Action, Rule};

use crate::harness::*;

test_in_both_modes!(
    four_workers_fill_one_index,
    build_with_a_dead_worker_cannot_commit
);

const WORKER_COUNT: usize = 4;
const PAGE_COUNT: u32 = 400;

/// Begins a build whose workers append [`PAGE_COUNT`] pages at version 1, all at once.
fn fill_in_parallel(
    cluster: &TestCluster,
    builder: &mut DatabaseProcess,
) -> (RelationId, [DatabaseProcess; WORKER_COUNT]) {
    let relation = builder.run_query(Command::Begin(1));
    let mut workers: [DatabaseProcess; WORKER_COUNT] = cluster.spawn_processes();
    workers
        .iter_mut()
        .for_each(|worker| worker.run_command(Command::Join(relation)));
    run_in_parallel(
        &mut workers,
        Command::Append(relation, PAGE_COUNT / WORKER_COUNT as u32, 1),
    );
    (relation, workers)
}

fn four_workers_fill_one_index(mode: PublishMode) {
    let cluster = TestCluster::start(mode);
    let [mut builder, mut query_process] = cluster.spawn_processes();
    let (relation, mut workers) = fill_in_parallel(&cluster, &mut builder);
    run_in_parallel(&mut workers, Command::Increment(relation, 0..PAGE_COUNT));
    let refusal = query_process.try_command::<Vec<Version>>(Command::Read(relation));
    assert_eq!(refusal, Err(Error::RelationBuilding(relation)));
    run_in_parallel(&mut workers, Command::Leave);
    // A worker that has left may die.
    drop(workers);
    builder.finish_build(relation);
    cluster.assert_stored(
        relation,
        &[1 + WORKER_COUNT as Version; PAGE_COUNT as usize],
    );
}

fn build_with_a_dead_worker_cannot_commit(mode: PublishMode) {
    let cluster = TestCluster::start(mode);
    let mut builder = cluster.spawn_process();
    for point in [
        "manager.extend.state_read",
        "buffer.store.before_switch",
        "manager.write.page_locked",
    ] {
        println!("killing a worker at {point}");
        let (relation, [mut victim, mut survivors @ ..]) = fill_in_parallel(&cluster, &mut builder);
        run_in_parallel(&mut survivors, Command::Leave);
        let _kill = cluster.arm_point(point, Rule::once(Action::Kill).with_pid(victim.get_pid()));
        victim.send_command(Command::Append(relation, 2 * POOL_PAGES, 1));
        assert_eq!(victim.receive_unless_killed::<()>(), None);

        let result = builder.try_command::<BuildReport>(Command::Finish(relation));
        assert!(
            matches!(result, Err(Error::BuildAborted { .. })),
            "F6 violated: {result:?}"
        );
        cluster.assert_aborted(relation, AbortReason::ProcessDied);
        cluster.wait_for_empty_staging();
    }
}
