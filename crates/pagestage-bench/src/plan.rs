//! The nodes, tables and indexes of a run. Every process derives the same plan from the workload.

use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use pagestage_compute::Attachment;
use pagestage_proto::{DatabaseId, PAGE_SIZE, RelationNumber};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::random::{compute_zipf_shares, create_rng};
use crate::workload::{BuildSpec, Mode, Workload};

/// Numbers through which relation churn cycles when it does not reuse one.
const CHURN_NUMBER_COUNT: u64 = 1_000_000;

/// Returns the whole pages in `size`.
pub fn count_pages(size: ByteSize) -> u32 {
    (size.0 / PAGE_SIZE as u64) as u32
}

/// A compute node on this machine.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NodePlan {
    pub database: DatabaseId,
    pub directory: PathBuf,
}

impl NodePlan {
    /// Attaches the calling thread to the node.
    pub fn attach(&self) -> Result<Attachment> {
        pagestage_compute::attach(&self.directory)
            .with_context(|| format!("cannot attach to compute node {}", self.database))
    }
}

/// A table that every node has.
#[derive(Debug, Clone, Copy)]
pub struct TablePlan {
    /// Total pages of the preceding tables.
    pub page_offset: usize,
    pub page_count: u32,
    /// Whether the setup writes its pages; otherwise they are zeros.
    pub is_populated: bool,
}

/// An index that one node builds in every cycle.
#[derive(Debug, Clone)]
pub struct IndexPlan {
    /// Position in [`Plan::indexes`].
    pub id: usize,
    /// Position in [`Plan::nodes`].
    pub node: usize,
    pub spec: BuildSpec,
}

impl IndexPlan {
    pub fn get_max_page_count(&self) -> u32 {
        count_pages(self.spec.max_size.unwrap_or(self.spec.size))
    }
}

/// The random choices for one index in one cycle.
#[derive(Debug, Clone, Copy)]
pub struct BuildPlan {
    pub number: RelationNumber,
    pub page_count: u32,
    /// The block whose allocation cancels the first attempt.
    pub cancel_at_block: Option<u32>,
}

/// A workload, expanded for the nodes of this machine.
#[derive(Debug)]
pub struct Plan {
    pub workload: Workload,
    pub nodes: Vec<NodePlan>,
    /// The permanent tables, largest first, then the local-only ones.
    pub tables: Vec<TablePlan>,
    pub indexes: Vec<IndexPlan>,
}

impl Plan {
    pub fn new(workload: Workload, nodes: Vec<NodePlan>) -> Self {
        let mut tables = Vec::new();
        let mut page_offset = 0;
        for table_set in [
            &workload.relations.permanent,
            &workload.relations.local_only,
        ] {
            for share in compute_zipf_shares(table_set.count, table_set.size_skew) {
                let populated_pages = (share * f64::from(count_pages(table_set.total_size))) as u32;
                let page_count = populated_pages.max(1);
                tables.push(TablePlan {
                    page_offset,
                    page_count,
                    is_populated: populated_pages > 0,
                });
                page_offset += page_count as usize;
            }
        }

        let mut indexes = Vec::new();
        for (node, NodePlan { database, .. }) in nodes.iter().enumerate() {
            let is_on_node = |spec: &&BuildSpec| spec.is_on_node(database.0);
            for spec in workload.builds.iter().filter(is_on_node) {
                for _ in 0..spec.count {
                    indexes.push(IndexPlan {
                        id: indexes.len(),
                        node,
                        spec: spec.clone(),
                    });
                }
            }
        }
        Self {
            workload,
            nodes,
            tables,
            indexes,
        }
    }

    /// Returns the positions of the permanent tables in [`Self::tables`].
    pub fn get_permanent_tables(&self) -> Range<usize> {
        0..self.workload.relations.permanent.count as usize
    }

    /// Returns the positions of the local-only tables in [`Self::tables`].
    pub fn get_local_only_tables(&self) -> Range<usize> {
        self.get_permanent_tables().end..self.tables.len()
    }

    /// Returns the total pages of one node's tables.
    pub fn count_table_pages(&self) -> usize {
        self.tables
            .last()
            .map_or(0, |table| table.page_offset + table.page_count as usize)
    }

    /// Returns all relation numbers of the run: those of tables, messages, indexes and churn.
    pub fn get_number_range(&self) -> Range<RelationNumber> {
        self.get_table_number(0)..RelationNumber(self.get_churn_number(0).0 + CHURN_NUMBER_COUNT)
    }

    pub fn get_table_number(&self, table: usize) -> RelationNumber {
        RelationNumber(self.workload.relations.first_number + table as u64)
    }

    /// Returns the number of the relation that holds this machine's messages to the others.
    pub fn get_exchange_number(&self) -> RelationNumber {
        self.get_table_number(self.tables.len())
    }

    fn get_index_number(&self, index_id: usize, cycle: u32) -> RelationNumber {
        let cycle_count = self.workload.run.cycles as usize;
        self.get_table_number(self.tables.len() + 1 + index_id * cycle_count + cycle as usize)
    }

    /// Returns the number of the `sequence`-th short-lived relation.
    pub fn get_churn_number(&self, sequence: u64) -> RelationNumber {
        let number_count = if self.workload.relations.reuse_numbers {
            1
        } else {
            CHURN_NUMBER_COUNT
        };
        RelationNumber(self.get_index_number(self.indexes.len(), 0).0 + sequence % number_count)
    }

    pub fn is_logged(&self) -> bool {
        self.workload.mode == Some(Mode::Logged)
    }

    pub fn plan_build(&self, index: &IndexPlan, cycle: u32) -> BuildPlan {
        let database = self.nodes[index.node].database;
        let mut rng = create_rng([
            self.workload.run.seed,
            database.0.into(),
            index.id as u64,
            cycle.into(),
        ]);
        let page_count =
            rng.random_range(count_pages(index.spec.size)..=index.get_max_page_count());
        // Only a staged build can share a number with the relation that it replaces.
        let keeps_number = index.spec.replace && !self.is_logged();
        BuildPlan {
            number: self.get_index_number(index.id, if keeps_number { 0 } else { cycle }),
            page_count,
            cancel_at_block: rng
                .random_bool(index.spec.cancel_probability)
                .then(|| rng.random_range(0..page_count)),
        }
    }
}
