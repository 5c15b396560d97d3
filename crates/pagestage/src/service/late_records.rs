//! Removes the records that follow the drop or replacement of their relation.
//!
//! A drop does not wait for writers, so one that is paused after its state recheck can append at
//! any later time. The store forgets a dropped generation after the retention period, and would
//! then reject the record and end the epoch (R1).

use std::collections::HashSet;

use pagestage_proto::{Generation, Record, RelationId, RelationInfo};

use crate::catalog::Catalog;

/// Follows the log in LSN order.
pub(super) struct LateRecordFilter {
    catalog: Catalog,
    /// The generations that are live in the store after the records seen so far.
    live_generations: HashSet<Generation>,
}

impl LateRecordFilter {
    /// `relations` are those of the store at the start of the epoch.
    pub fn new(catalog: &Catalog, relations: &[RelationInfo]) -> Self {
        let generations = relations.iter().map(|info| info.relation.generation);
        Self {
            catalog: Catalog {
                entries: catalog.entries.clone(),
                buckets: catalog.buckets.clone(),
            },
            live_generations: generations.collect(),
        }
    }

    /// Replaces `record` with [`Record::Skip`] if it is late.
    pub fn filter_record(&mut self, record: &mut Record) {
        match *record {
            Record::CreateRelation { relation, .. } => {
                self.live_generations.insert(relation.generation);
            }
            Record::CommitBuild {
                relation, replaces, ..
            } => {
                self.live_generations.insert(relation.generation);
                if let Some(generation) = replaces {
                    self.live_generations.remove(&generation);
                }
            }
            Record::DropRelation { relation } => {
                self.live_generations.remove(&relation.generation);
            }
            Record::WritePages { relation, .. }
            | Record::ExtendFork { relation, .. }
            | Record::TruncateFork { relation, .. }
                if self.is_retired(relation) =>
            {
                *record = Record::Skip { relation }
            }
            _ => {}
        }
    }

    fn is_retired(&self, relation: RelationId) -> bool {
        // A record of a staged relation is a defect, which the store must still reject (C5).
        let is_staged = |index| {
            self.catalog
                .get_entry(index)
                .get_state_of(relation)
                .is_staged()
        };
        !self.live_generations.contains(&relation.generation)
            && !self.catalog.find_relation(relation).is_some_and(is_staged)
    }
}
