//! The persistence cache under churn, and reuse of relation numbers (C2-C6).

use std::collections::HashMap;

use pagestage::*;
use pagestage_cluster::Node;
use pagestage_fault::{Action, Rule};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::Value;

use crate::harness::*;

test_in_both_modes!(
    build_survives_40_relations_in_8_entries,
    build_survives_50_000_relations_in_10_000_entries,
    both_nodes_see_a_shorter_relation_under_a_reused_number,
    slow_resolver_does_not_affect_a_newer_generation,
);

const BUILD_PAGE_COUNT: u32 = 200;
const FIRST_BUILD_NUMBER: u64 = 100_000;

/// Relations that four processes resolve and write while a build runs.
struct Churn {
    processes: [DatabaseProcess; 4],
    /// Each relation with its persistence, and whether a sweep writes it.
    relations: Vec<(RelationId, Persistence, bool)>,
}

impl Churn {
    /// Most relations of each kind that a sweep writes.
    const MAX_WRITTEN_COUNT: u64 = 200;

    fn create(cluster: &TestCluster, relation_count: u64) -> Self {
        let mut processes: [DatabaseProcess; 4] = cluster.spawn_processes();
        let local_count = Self::MAX_WRITTEN_COUNT.min(relation_count / 2);
        let mut relations = Vec::new();
        for (numbers, kind, persistence) in [
            (
                0..local_count,
                RelationKind::LocalOnly,
                Persistence::LocalOnly,
            ),
            (
                local_count..relation_count,
                RelationKind::Permanent,
                Persistence::Permanent,
            ),
        ] {
            let created: Vec<RelationId> =
                processes[0].run_query(Command::Create(numbers, kind, 1));
            relations.extend(
                created
                    .into_iter()
                    .map(|id| (id, persistence, id.number.0 < 2 * local_count)),
            );
        }
        rand::seq::SliceRandom::shuffle(&mut relations[..], &mut SmallRng::seed_from_u64(1));
        Self {
            processes,
            relations,
        }
    }

    /// Sweeps all relations while `builder` rewrites its build, so that each evicts the other's pages.
    fn sweep_during_build(
        &mut self,
        builder: &mut DatabaseProcess,
        build: RelationId,
        version: Version,
    ) {
        let shares = self
            .relations
            .chunks(self.relations.len().div_ceil(self.processes.len()));
        for (process, share) in self.processes.iter_mut().zip(shares.clone()) {
            let visits = share
                .iter()
                .map(|(relation, _, is_written)| (*relation, is_written.then_some(version)));
            process.send_command(Command::Sweep(visits.collect()));
        }
        wait_until("the sweep ends", || {
            let result = builder.try_command(Command::Write(build, 0..BUILD_PAGE_COUNT, version));
            assert_eq!(result, Ok(()), "P3 violated");
            self.processes.iter().all(DatabaseProcess::has_reply)
        });
        for (process, share) in self.processes.iter_mut().zip(shares) {
            let resolved: Vec<Persistence> = process.receive_reply().expect("P3 violated");
            assert!(
                resolved
                    .iter()
                    .eq(share.iter().map(|(_, persistence, _)| persistence)),
                "C3 violated"
            );
        }
        let cached: Persistence = builder.run_query(Command::GetCachedPersistence(build));
        assert_eq!(cached, Persistence::Building, "C2 violated");
        builder.run_command(Command::EvictAll);
    }

    /// Checks that the store has the permanent relations and their `sweep_count` writes, and
    /// nothing else.
    fn check_store(&mut self, cluster: &TestCluster, sweep_count: u32) {
        let process = &mut self.processes[0];
        // A page of an unlogged relation would end the epoch (C5), and fail this flush.
        process.run_command(Command::FlushLog);
        let (mut permanent, mut logged_count) = (Vec::new(), 0);
        for &(relation, persistence, is_written) in &self.relations {
            if persistence == Persistence::LocalOnly {
                assert_eq!(
                    process.run_query::<Vec<Version>>(Command::Read(relation)),
                    [sweep_count]
                );
                continue;
            }
            permanent.push(relation);
            if is_written {
                cluster.assert_stored(relation, &[sweep_count]);
                logged_count += u64::from(sweep_count);
            }
        }
        permanent.sort();
        let (_, stored) = cluster
            .get_client()
            .list_relations(DATABASE, ReadPoint::Latest)
            .unwrap();
        assert!(
            stored.iter().map(|info| info.relation).eq(permanent),
            "C6 violated"
        );
        let statistics: Statistics = process.run_query(Command::GetStatistics);
        assert!(
            statistics.cache_misses > self.relations.len() as u64 / 2,
            "the cache did not churn"
        );
        assert_eq!(statistics.logged_page_writes, logged_count, "P3 violated");
        assert_eq!(
            statistics.logged_build_bytes + statistics.uploaded_build_bytes,
            0,
            "P3 violated"
        );
    }
}

pub fn check_cache_churn(cluster: &TestCluster, relation_count: u64, pin_cap: u32) {
    let mut builder = cluster.spawn_process();
    let build = builder.stage_build(FIRST_BUILD_NUMBER, BUILD_PAGE_COUNT, 9);
    let mut churn = Churn::create(cluster, relation_count);
    churn.sweep_during_build(&mut builder, build, 1);

    let refused_number = FIRST_BUILD_NUMBER + u64::from(pin_cap);
    for number in FIRST_BUILD_NUMBER + 1..refused_number {
        builder.stage_build(number, 1, 1);
    }
    let refusal = builder.try_command::<RelationId>(Command::Begin(refused_number));
    assert_eq!(
        refusal,
        Err(Error::TooManyBuilds {
            max_builds: pin_cap
        }),
        "C2 violated"
    );
    churn.sweep_during_build(&mut builder, build, 2);

    churn.check_store(cluster, 2);
    builder.finish_build(build);
    cluster.assert_stored(build, &[2; BUILD_PAGE_COUNT as usize]);
}

fn build_survives_40_relations_in_8_entries(mode: PublishMode) {
    check_cache_churn(
        &TestCluster::builder(mode).with_cache_entries(8).start(),
        40,
        7,
    );
}

fn build_survives_50_000_relations_in_10_000_entries(mode: PublishMode) {
    let cluster = TestCluster::builder(mode)
        .with_cache_entries(10_000)
        .start();
    check_cache_churn(&cluster, 50_000, LimitsConfig::default().max_builds);
}

fn both_nodes_see_a_shorter_relation_under_a_reused_number(mode: PublishMode) {
    let cluster = TestCluster::builder(mode).with_compute_nodes(2).start();
    let [mut builder, mut local_reader] = cluster.spawn_processes();
    let mut remote_reader = DatabaseProcess::spawn(&cluster.nodes, Node::Compute(1));
    // Each generation fits in the pools, so both nodes cache all of it.
    for (page_count, version) in [(8, 1), (5, 2), (1, 3)] {
        let relation = builder.build_relation(1, page_count, version);
        let expected = vec![version; page_count as usize];
        assert_eq!(
            local_reader
                .run_query::<RelationDescriptor>(Command::Lookup(1))
                .relation,
            relation
        );
        assert_eq!(
            local_reader.run_query::<Vec<Version>>(Command::Read(relation)),
            expected
        );
        assert_eq!(
            remote_reader.run_query::<Vec<Version>>(Command::ReadRemote(1)),
            expected
        );
        builder.run_command(Command::Drop(relation));
        let stale_read = local_reader.try_command::<Value>(Command::Read(relation));
        assert_eq!(stale_read, Err(Error::RelationNotFound(relation)));
    }
}

fn slow_resolver_does_not_affect_a_newer_generation(mode: PublishMode) {
    let cluster = TestCluster::builder(mode).with_cache_entries(8).start();
    let [mut builder, mut resolver] = cluster.spawn_processes();
    let relations: Vec<RelationId> =
        builder.run_query(Command::Create(0..40, RelationKind::Permanent, 1));
    let is_uncached = |relation: &RelationId| {
        builder.run_query::<Persistence>(Command::GetCachedPersistence(*relation))
            == Persistence::Unknown
    };
    let dropped = relations.into_iter().find(is_uncached).unwrap();
    let pause = cluster.arm_point(
        "manager.cache.resolved",
        Rule::once(Action::Pause).with_pid(resolver.get_pid()),
    );
    resolver.send_command(Command::WriteDirect(dropped, 0, 9));
    pause.wait_for_hit(TIMEOUT).unwrap();

    builder.run_command(Command::Drop(dropped));
    let rebuilt = builder.stage_build(dropped.number.0, 2, 1);
    drop(pause);
    assert_eq!(resolver.receive_reply(), Ok(()), "P3 violated");
    assert_eq!(
        resolver.try_command(Command::Describe(rebuilt)),
        Ok((Persistence::Building, 2)),
        "C4 violated"
    );
    resolver.run_command(Command::WriteDirect(rebuilt, 1, 2));
    builder.finish_build(rebuilt);
    cluster.assert_stored(rebuilt, &[1, 2]);
}

/// The expected generation, persistence and block count of each relation number.
type Model = HashMap<u64, (RelationId, Persistence, u32)>;

/// Has each process change a different random relation, all at once.
fn change_relations(
    processes: &mut [DatabaseProcess],
    numbers: &[u64],
    model: &mut Model,
    random: &mut SmallRng,
) {
    let mut created_persistences = Vec::new();
    for (process, &number) in processes.iter_mut().zip(numbers) {
        let create = |kind| Command::Create(number..number + 1, kind, 0);
        let (command, created_persistence) = match model.get_mut(&number) {
            None if random.random() => (
                create(RelationKind::Permanent),
                Some(Persistence::Permanent),
            ),
            None => (
                create(RelationKind::LocalOnly),
                Some(Persistence::LocalOnly),
            ),
            Some((relation, _, block_count)) if random.random_ratio(3, 4) => {
                let added_count = random.random_range(1..4);
                *block_count += added_count;
                (Command::Append(*relation, added_count, 1), None)
            }
            Some(_) => (Command::Drop(model.remove(&number).unwrap().0), None),
        };
        process.send_command(command);
        created_persistences.push(created_persistence);
    }
    for (process, created_persistence) in processes.iter_mut().zip(created_persistences) {
        if let Some([relation]) = process.receive_reply::<Option<[RelationId; 1]>>().unwrap() {
            model.insert(
                relation.number.0,
                (relation, created_persistence.unwrap(), 0),
            );
        }
    }
}

#[test]
fn sizes_and_states_match_a_model_with_five_times_more_relations_than_entries() {
    const CACHE_ENTRIES: u32 = 16;
    let cluster = TestCluster::builder(PublishMode::default())
        .with_cache_entries(CACHE_ENTRIES)
        .start();
    let mut processes: [_; 8] = cluster.spawn_processes();
    let (mut model, mut random) = (Model::new(), SmallRng::seed_from_u64(1));
    for _ in 0..150 {
        let indexes =
            rand::seq::index::sample(&mut random, 5 * CACHE_ENTRIES as usize, processes.len());
        let numbers: Vec<u64> = indexes.iter().map(|index| index as u64).collect();
        change_relations(&mut processes, &numbers, &mut model, &mut random);

        // All processes extend one relation at once.
        if let Some((relation, _, block_count)) = model.get_mut(&numbers[0]) {
            run_in_parallel(&mut processes, Command::Append(*relation, 1, 1));
            *block_count += processes.len() as u32;
        }
        for (process, number) in processes.iter_mut().zip(numbers.iter().rev()) {
            let found: Option<RelationDescriptor> = process.run_query(Command::Lookup(*number));
            let actual = found.map(|RelationDescriptor { relation, .. }| {
                let (persistence, block_count) = process.run_query(Command::Describe(relation));
                (relation, persistence, block_count)
            });
            assert_eq!(actual.as_ref(), model.get(number));
        }
    }
    processes[0].run_command(Command::EvictAll);
    processes[0].run_command(Command::FlushLog);
    for (relation, persistence, block_count) in model.into_values() {
        let expected = vec![1; block_count as usize];
        assert_eq!(
            processes[0].run_query::<Vec<Version>>(Command::Read(relation)),
            expected
        );
        if persistence == Persistence::Permanent {
            cluster.assert_stored(relation, &expected);
        }
    }
}
