//! The benchmark's own shared memory: the expected version of every page, the load level, and
//! the violation counts. It is independent of the nodes and survives their restart.

mod index;
mod relation;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs::File;
use std::io;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64};

use pagestage_cluster::print_message;
use pagestage_proto::{Generation, RelationId};
use pagestage_shmem::{CacheAligned, Event, Layout, Region, Shared, shared_struct};
use serde::{Deserialize, Serialize};
use strum::{EnumCount, IntoEnumIterator};

pub use index::{IndexGeneration, IndexModel, IndexStage};
pub use relation::{PageVersions, TrackedRelation};

use crate::content::PageGenerator;
use crate::plan::Plan;
use crate::random::derive_seed;

/// Violations of one promise that are printed; the rest are only counted.
const MAX_PRINTED_VIOLATIONS: u64 = 10;

/// The promises of `docs/reference/guarantees.md`, as a benchmark run observes them.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::EnumCount,
    strum::EnumIter,
)]
pub enum Promise {
    /// The store returns what the builder wrote.
    P1,
    /// An aborted build leaves no visible relation, and no staged file outlives its relation.
    P2,
    /// No eviction fails.
    P3,
    /// No request fails, other than the permitted refusals.
    P4,
    /// No read returns a wrong or stale page, and no acknowledged write is lost.
    P5,
}

/// What the query processes do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub enum LoadState {
    Waiting,
    /// Each request directly follows the previous one.
    ClosedLoop,
    /// Requests arrive at [`NodeState::rate_bits`], regardless of earlier ones.
    OpenLoop,
    Stopped,
}

shared_struct! {
    /// Coordination of the whole run.
    pub struct RunState {
        load_state: AtomicU8,
        /// Query and churn processes that have attached to their node.
        pub attached_count: AtomicU32,
        /// Signals changes of `load_state`.
        pub load_changed: Event,
        /// The `Timestamp` at which a request last completed with a latency that shows a backlog.
        pub last_backlog_time: AtomicU64,
        violation_counts: [AtomicU64; Promise::COUNT],
    }

    /// The foreground load of one node.
    pub struct NodeState {
        /// Mean requests per second, as the bits of an `f64`.
        pub rate_bits: AtomicU64,
        pub completed_requests: AtomicU64,
        /// The open-loop requests among them that were queued behind a backlog.
        pub late_requests: AtomicU64,
    }
}

struct NodeModel {
    table_generations: Shared<[AtomicU64]>,
    table_versions: Shared<[PageVersions]>,
}

/// One process's view of the plan and the shared memory.
pub struct Model {
    pub plan: Plan,
    pub run: Shared<RunState>,
    pub node_states: Shared<[CacheAligned<NodeState>]>,
    pub indexes: Vec<IndexModel>,
    nodes: Vec<NodeModel>,
    table_generator: PageGenerator,
}

impl Model {
    /// Allocates the shared memory. Other processes pass the returned file to [`Self::open`].
    pub fn create(plan: Plan) -> io::Result<(Self, File)> {
        Self::map(plan, |size| Region::create_memfd("pagestage-bench", size))
    }

    pub fn open(plan: Plan, file: &File) -> io::Result<Self> {
        Ok(Self::map(plan, |size| Ok((Region::map_file(file, size)?, ())))?.0)
    }

    fn map<T>(
        plan: Plan,
        map_region: impl FnOnce(usize) -> io::Result<(Region, T)>,
    ) -> io::Result<(Self, T)> {
        let mut layout = Layout::new();
        let run = layout.add();
        let node_states = layout.add_slice(plan.nodes.len());
        let nodes: Vec<_> = (plan.nodes.iter())
            .map(|_| {
                (
                    layout.add_slice(plan.tables.len()),
                    layout.add_slice(plan.count_table_pages()),
                )
            })
            .collect();
        let indexes: Vec<_> = plan
            .indexes
            .iter()
            .map(|index| IndexModel::add_to_layout(&mut layout, index))
            .collect::<io::Result<_>>()?;

        let (region, backing) = map_region(layout.size())?;
        let nodes = nodes.into_iter().map(|(generations, versions)| NodeModel {
            table_generations: region.view(generations),
            table_versions: region.view(versions),
        });
        let model = Self {
            run: region.view(run),
            node_states: region.view(node_states),
            nodes: nodes.collect(),
            indexes: indexes
                .into_iter()
                .map(|create_view| create_view(&region))
                .collect(),
            table_generator: PageGenerator::new(&plan.workload.relations.content)?,
            plan,
        };
        Ok((model, backing))
    }

    pub fn get_load_state(&self) -> LoadState {
        LoadState::from_repr(self.run.load_state.load(SeqCst)).expect("only a LoadState is stored")
    }

    pub fn set_load_state(&self, state: LoadState) {
        self.run.load_state.store(state as u8, SeqCst);
        self.run.load_changed.notify_all();
    }

    pub fn record_violation(&self, promise: Promise, detail: impl Display) {
        if self.run.violation_counts[promise as usize].fetch_add(1, Relaxed)
            < MAX_PRINTED_VIOLATIONS
        {
            print_message!("violation of {promise:?}: {detail}");
        }
    }

    pub fn get_violation_counts(&self) -> BTreeMap<Promise, u64> {
        Promise::iter()
            .zip(
                self.run
                    .violation_counts
                    .iter()
                    .map(|count| count.load(Relaxed)),
            )
            .collect()
    }

    pub fn register_table(&self, node: usize, table: usize, generation: Generation) {
        self.nodes[node].table_generations[table].store(generation.0, SeqCst);
    }

    pub fn get_table(&self, node: usize, table: usize) -> TrackedRelation<'_> {
        let NodeModel {
            table_generations,
            table_versions,
        } = &self.nodes[node];
        let relation = RelationId {
            number: self.plan.get_table_number(table),
            generation: Generation(table_generations[table].load(SeqCst)),
        };
        let table = self.plan.tables[table];
        self.track_table(
            node,
            relation,
            &table_versions[table.page_offset..][..table.page_count as usize],
        )
    }

    /// Tracks `relation`, which has the content of tables, in `versions`.
    pub fn track_table<'a>(
        &'a self,
        node: usize,
        relation: RelationId,
        versions: &'a [PageVersions],
    ) -> TrackedRelation<'a> {
        let database = self.plan.nodes[node].database;
        TrackedRelation {
            model: self,
            database,
            id: relation,
            seed: derive_seed([
                self.plan.workload.run.seed,
                database.0.into(),
                relation.generation.0,
            ]),
            generator: &self.table_generator,
            versions,
        }
    }
}
