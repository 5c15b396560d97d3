//! Decides which builds start next (N1, N2). Nothing here performs I/O.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// Builds of one server that may wait without a job slot. Each holds a connection and a table lock.
const MAX_IDLE_BUILD_COUNT: usize = 16;

/// An index that waits for its build. Those that earlier runs have not reached are first in order, and
/// then the largest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Candidate {
    pub(crate) missed_deadline_count: Reverse<u32>,
    pub(crate) bytes: Reverse<u64>,
    pub(crate) index: u32,
    pub(crate) table: u32,
    pub(crate) can_use_builder: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Location {
    Local,
    Builder,
}

/// What a running build occupies.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Occupancy {
    /// A job slot of its server.
    Local,
    /// A slot of a builder, which the pool still shows as free.
    ReservedBuilder,
    Builder,
    /// Nothing: its builder has finished, or it is complete and waits for the snapshot of another
    /// build. That wait lasts until the other build has scanned its table.
    Idle,
}

/// The slots of the builders that serve a database, by name, and whether each is free.
pub(crate) type Pool = BTreeMap<String, bool>;

/// A reachable database.
#[derive(Debug, Clone)]
pub(crate) struct DatabaseLoad<'a> {
    /// Equal for the databases of one server.
    pub(crate) server: usize,
    pub(crate) queue: &'a BTreeSet<Candidate>,
    pub(crate) running: Vec<Occupancy>,
    /// The tables with a running build, or with a delay before their next attempt.
    pub(crate) blocked_tables: BTreeSet<u32>,
    pub(crate) pool: &'a Pool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Start {
    /// The index of its [`DatabaseLoad`].
    pub(crate) database: usize,
    pub(crate) candidate: Candidate,
    pub(crate) location: Location,
}

/// Returns the builds to start now, in order. `job_limit` is the number of job slots per server.
pub(crate) fn plan_starts(mut databases: Vec<DatabaseLoad>, job_limit: usize) -> Vec<Start> {
    let mut starts = Vec::new();
    while let Some(start) = (0..databases.len())
        .filter_map(|database| find_start(&databases, database, job_limit))
        .min_by_key(|start| (start.candidate.missed_deadline_count, start.candidate.bytes))
    {
        let database = &mut databases[start.database];
        database.blocked_tables.insert(start.candidate.table);
        database.running.push(match start.location {
            Location::Local => Occupancy::Local,
            Location::Builder => Occupancy::ReservedBuilder,
        });
        starts.push(start);
    }
    starts
}

fn find_start(databases: &[DatabaseLoad], index: usize, job_limit: usize) -> Option<Start> {
    let database = &databases[index];
    let count_on_server = |occupancy| {
        let is_on_server = |other: &DatabaseLoad| other.server == database.server;
        count_builds(databases, occupancy, is_on_server)
    };
    let has_job_slot = count_on_server(Occupancy::Local) < job_limit;
    let has_builder = has_free_builder(databases, database.pool);
    if count_on_server(Occupancy::Idle) >= MAX_IDLE_BUILD_COUNT || !(has_job_slot || has_builder) {
        return None;
    }
    (database.queue.iter())
        .filter(|candidate| !database.blocked_tables.contains(&candidate.table))
        .find_map(|candidate| {
            let location = match has_builder && candidate.can_use_builder {
                true => Location::Builder,
                false => has_job_slot.then_some(Location::Local)?,
            };
            Some(Start {
                database: index,
                candidate: *candidate,
                location,
            })
        })
}

fn count_builds(
    databases: &[DatabaseLoad],
    occupancy: Occupancy,
    is_included: impl Fn(&DatabaseLoad) -> bool,
) -> usize {
    let count_in = |database: &DatabaseLoad| {
        let count = (database.running.iter().filter(|other| **other == occupancy)).count();
        match count > 0 && is_included(database) {
            true => count,
            false => 0,
        }
    };
    databases.iter().map(count_in).sum()
}

/// The server chooses the slot, so a reserved one can be any that two pools share. Each server's view
/// of the pool can also be older than another's claim, which the second condition covers.
fn has_free_builder(databases: &[DatabaseLoad], pool: &Pool) -> bool {
    let overlaps = |other: &DatabaseLoad| other.pool.keys().any(|name| pool.contains_key(name));
    let is_subset = |other: &DatabaseLoad| other.pool.keys().all(|name| pool.contains_key(name));
    let free_count = pool.values().filter(|is_free| **is_free).count();
    free_count > 0 && {
        let reserved_count = count_builds(databases, Occupancy::ReservedBuilder, overlaps);
        let is_inside = |other: &DatabaseLoad| overlaps(other) && is_subset(other);
        let claimed_count = count_builds(databases, Occupancy::Builder, is_inside);
        reserved_count < free_count && reserved_count + claimed_count < pool.len()
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    use super::*;

    #[derive(Debug, Clone)]
    struct ModelDatabase {
        server: usize,
        queue: BTreeSet<Candidate>,
        running: Vec<Occupancy>,
        blocked_tables: BTreeSet<u32>,
        /// Selects one of the disjoint pools.
        pool: usize,
    }

    fn generate_databases() -> impl Strategy<Value = Vec<ModelDatabase>> {
        let occupancy = prop::sample::select(vec![
            Occupancy::Local,
            Occupancy::ReservedBuilder,
            Occupancy::Builder,
            Occupancy::Idle,
        ]);
        let indexes = vec((0..50_u64, 0..6_u32, any::<bool>()), 0..10);
        let tables = btree_set(0..6_u32, 0..3);
        let database = (
            0..3_usize,
            indexes,
            vec(occupancy, 0..3),
            tables,
            0..2_usize,
        )
            .prop_map(
                |(server, indexes, running, blocked_tables, pool)| ModelDatabase {
                    server,
                    queue: ((0..).zip(indexes))
                        .map(|(index, (bytes, table, can_use_builder))| Candidate {
                            missed_deadline_count: Reverse(0),
                            bytes: Reverse(bytes),
                            index,
                            table,
                            can_use_builder,
                        })
                        .collect(),
                    running,
                    blocked_tables,
                    pool,
                },
            );
        vec(database, 1..6)
    }

    fn generate_pools() -> impl Strategy<Value = Vec<Pool>> {
        vec(vec(any::<bool>(), 0..5), 2).prop_map(|pools| {
            let name_slots = |(pool, slots): (usize, Vec<bool>)| {
                (slots.into_iter().enumerate())
                    .map(|(slot, is_free)| (format!("{pool}/{slot}"), is_free))
                    .collect()
            };
            pools.into_iter().enumerate().map(name_slots).collect()
        })
    }

    fn plan_model(databases: &[ModelDatabase], pools: &[Pool], job_limit: usize) -> Vec<Start> {
        let loads = databases.iter().map(|database| DatabaseLoad {
            server: database.server,
            queue: &database.queue,
            running: database.running.clone(),
            blocked_tables: database.blocked_tables.clone(),
            pool: &pools[database.pool],
        });
        plan_starts(loads.collect(), job_limit)
    }

    /// Returns where the rules allow `candidate` of `database` to start.
    fn find_location(
        databases: &[ModelDatabase],
        pools: &[Pool],
        job_limit: usize,
        database: &ModelDatabase,
        candidate: &Candidate,
    ) -> Option<Location> {
        let (mut local_count, mut reserved_count, mut claimed_count) = (0, 0, 0);
        for other in databases {
            for occupancy in &other.running {
                match occupancy {
                    Occupancy::Local if other.server == database.server => local_count += 1,
                    Occupancy::ReservedBuilder if other.pool == database.pool => {
                        reserved_count += 1
                    }
                    Occupancy::Builder if other.pool == database.pool => claimed_count += 1,
                    _ => {}
                }
            }
        }
        let pool = &pools[database.pool];
        let busy_count = pool.values().filter(|is_free| !**is_free).count();
        if database.blocked_tables.contains(&candidate.table) {
            None
        } else if candidate.can_use_builder
            && reserved_count + busy_count.max(claimed_count) < pool.len()
        {
            Some(Location::Builder)
        } else {
            (local_count < job_limit).then_some(Location::Local)
        }
    }

    proptest! {
        #[test]
        fn each_start_is_the_largest_allowed_one_and_no_capacity_is_left(
            mut databases in generate_databases(), pools in generate_pools(), job_limit in 1..4_usize,
        ) {
            let find_largest = |databases: &[ModelDatabase]| {
                (databases.iter())
                    .flat_map(|database| database.queue.iter().map(move |candidate| (database, candidate)))
                    .filter(|(database, candidate)| find_location(databases, &pools, job_limit, database, candidate).is_some())
                    .map(|(_, candidate)| candidate.bytes.0)
                    .max()
            };
            for Start { database, candidate, location } in plan_model(&databases, &pools, job_limit) {
                let expected = find_location(&databases, &pools, job_limit, &databases[database], &candidate);
                prop_assert_eq!(Some(location), expected);
                prop_assert_eq!(Some(candidate.bytes.0), find_largest(&databases));
                let database = &mut databases[database];
                prop_assert!(database.queue.remove(&candidate));
                database.blocked_tables.insert(candidate.table);
                database.running.push(match location {
                    Location::Local => Occupancy::Local,
                    Location::Builder => Occupancy::ReservedBuilder,
                });
            }
            prop_assert_eq!(find_largest(&databases), None);
        }

        #[test]
        fn a_run_builds_each_index_once_in_any_order_of_completion(
            mut databases in generate_databases(), pools in generate_pools(), job_limit in 1..4_usize,
            choices in vec(any::<prop::sample::Index>(), 50),
        ) {
            let mut running: Vec<Start> = Vec::new();
            for choice in choices {
                for (index, database) in databases.iter_mut().enumerate() {
                    let own = running.iter().filter(|start| start.database == index);
                    database.blocked_tables = own.clone().map(|start| start.candidate.table).collect();
                    database.running = (own.map(|start| match start.location {
                        Location::Local => Occupancy::Local,
                        Location::Builder => Occupancy::Builder,
                    })).collect();
                }
                for start in plan_model(&databases, &pools, job_limit) {
                    prop_assert!(databases[start.database].queue.remove(&start.candidate));
                    let get_table = |start: &Start| (start.database, start.candidate.table);
                    prop_assert!(running.iter().all(|other| get_table(other) != get_table(&start)));
                    running.push(start);
                }
                if !running.is_empty() {
                    running.swap_remove(choice.index(running.len()));
                }
            }
            prop_assert!(databases.iter().all(|database| database.queue.is_empty()));
        }
    }

    #[test]
    fn idle_builds_leave_their_job_slots_up_to_a_limit() {
        for (idle_count, expected) in [(MAX_IDLE_BUILD_COUNT - 1, 1), (MAX_IDLE_BUILD_COUNT, 0)] {
            let database = ModelDatabase {
                server: 0,
                queue: BTreeSet::from([Candidate {
                    missed_deadline_count: Reverse(0),
                    bytes: Reverse(1),
                    index: 1,
                    table: 1,
                    can_use_builder: false,
                }]),
                running: vec![Occupancy::Idle; idle_count],
                blocked_tables: BTreeSet::new(),
                pool: 0,
            };
            assert_eq!(plan_model(&[database], &[Pool::new()], 1).len(), expected);
        }
    }
}
