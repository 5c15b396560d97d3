//! The commands that replace cold logged pages with extents (R10).
//!
//! A rewrite is like a build of the database's leader. Its begin command assigns the identifier of
//! its extents, which holders keep while it is open. Its end command makes them the contents of
//! their ranges, in one step. Neither takes an LSN or changes the result of any read.

use std::sync::Arc;

use imbl::OrdMap;
use pagestage_proto::{
    BuildId, Epoch, ExtentDescriptor, Generation, Lsn, Manifest, RelationId, StoreError,
};
use serde::{Deserialize, Serialize};

use super::cold::{RangeVersion, Rewrite};
use super::command::{CommandResult, Reply};
use super::relation::Relation;
use super::state::{BuildExtents, State};

/// What a rewrite stores: ranges of `range_size` blocks of `relation`, as they were at `lsn`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RewriteTarget {
    pub relation: RelationId,
    pub lsn: Lsn,
    pub range_size: u32,
}

/// The rewrites of a database. At most one is open.
#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub(super) struct Rewrites {
    /// The counter in the generation of the newest rewrite.
    last_number: u32,
    /// The target of that rewrite, until it ends.
    pub open_target: Option<RewriteTarget>,
    /// The relation of each rewrite that has extents.
    #[serde(skip)]
    relations: OrdMap<Generation, RelationId>,
}

impl Rewrites {
    pub fn get_last_generation(&self) -> Generation {
        Generation::new(Epoch(0), self.last_number)
    }

    pub fn get_open_generation(&self) -> Option<Generation> {
        self.open_target.map(|_| self.get_last_generation())
    }

    /// Aborts the open rewrite, and leaves `count` generations unused.
    pub fn skip_numbers(&mut self, count: u32) {
        (self.last_number, self.open_target) = (self.last_number.saturating_add(count), None);
    }

    /// Returns how many rewrites have committed, aborted or been skipped.
    pub fn count_ended(&self) -> u32 {
        (self.last_number).saturating_sub(self.open_target.is_some().into())
    }

    pub fn iter_committed_generations(&self) -> impl Iterator<Item = &Generation> {
        self.relations.keys()
    }

    pub fn get_relation_id(&self, generation: Generation) -> Option<RelationId> {
        self.relations.get(&generation).copied()
    }

    /// Forgets the rewrites of an expired relation.
    pub fn remove_relation(&mut self, relation: &Relation) {
        for (generation, _) in relation.cold.iter_rewrites() {
            self.relations.remove(&generation);
        }
    }
}

/// The form in which checkpoints and snapshots hold the committed rewrites.
pub(super) type RewriteList = Vec<(RelationId, Generation, Rewrite)>;

impl State {
    /// Opens a rewrite, and aborts the open one. It is refused once the horizon has passed the
    /// target's LSN, because a replica may have pruned truncations that its extents would need.
    pub fn begin_rewrite(&mut self, target: RewriteTarget) -> CommandResult {
        let is_current = (self.get_relation(target.relation)).is_some_and(|relation| {
            (relation.list_rewrite_lsns(self.horizon_lsn)).contains(&target.lsn)
        });
        let next_number = self.rewrites.last_number.checked_add(1);
        let Some(number) = next_number.filter(|_| is_current) else {
            let RewriteTarget { relation, lsn, .. } = target;
            let detail = format!("relation {relation} cannot be rewritten at LSN {lsn}");
            return Err(StoreError::Unavailable { detail });
        };
        (self.rewrites.last_number, self.rewrites.open_target) = (number, Some(target));
        Ok(Reply::RewriteBegun(BuildId {
            database: self.database,
            generation: self.rewrites.get_last_generation(),
        }))
    }

    /// Ends the open rewrite `build`. Adds `extents`, and removes the extents that they supersede
    /// and `truncated_ranges`.
    pub fn end_rewrite(
        &mut self,
        build: BuildId,
        extents: Vec<ExtentDescriptor>,
        truncated_ranges: &[RangeVersion],
    ) -> Result<(), StoreError> {
        self.check_database(build.database)?;
        let generation = build.generation;
        let is_newest = generation == self.rewrites.get_last_generation();
        let target = (self.rewrites.open_target.take_if(|_| is_newest))
            .ok_or(StoreError::BuildEnded(build))?;
        if self.get_relation(target.relation).is_none() {
            return Ok(());
        }
        let rewrite = Rewrite {
            lsn: target.lsn,
            range_size: target.range_size,
            manifest: Arc::new(Manifest {
                extents,
                ..Manifest::default()
            }),
        };
        if !self.insert_rewrite(target.relation, generation, rewrite) {
            let detail = "an extent is out of order, has no holder or is not one range".to_owned();
            return Err(StoreError::BuildIncomplete { build, detail });
        }
        let relation = Arc::make_mut(&mut self.relations[&target.relation]);
        let mut removals =
            (relation.cold).list_superseded_versions(generation, relation.get_pinned_lsn());
        let is_truncated = |range: &&_| relation.is_range_truncated(range, target.lsn);
        removals.extend(truncated_ranges.iter().filter(is_truncated));
        for version in removals {
            if let Some(emptied_rewrite) = relation.cold.remove_version(&version) {
                self.rewrites.relations.remove(&emptied_rewrite);
            }
        }
        Ok(())
    }

    /// Returns false, and changes nothing, if the relation is missing or `rewrite` is malformed.
    fn insert_rewrite(&mut self, id: RelationId, generation: Generation, rewrite: Rewrite) -> bool {
        let Some(relation) = (self.relations.get_mut(&id))
            .filter(|relation| relation.cold.accepts_rewrite(generation, &rewrite))
        else {
            return false;
        };
        if !rewrite.manifest.extents.is_empty() {
            self.rewrites.relations.insert(generation, id);
        }
        for emptied_rewrite in (Arc::make_mut(relation).cold).insert_rewrite(generation, rewrite) {
            self.rewrites.relations.remove(&emptied_rewrite);
        }
        true
    }

    /// Returns what a holder may do with the extents of a rewrite. Extents only ever leave its
    /// manifest, so the answer of a lagging replica is safe.
    pub fn get_rewrite_extents(&self, generation: Generation) -> BuildExtents {
        if generation > self.rewrites.get_last_generation()
            || self.rewrites.get_open_generation() == Some(generation)
        {
            return BuildExtents::Undecided;
        }
        (self.rewrites.get_relation_id(generation))
            .and_then(|id| {
                self.get_relation(id)?
                    .cold
                    .get_manifest(generation)
                    .cloned()
            })
            .map_or(BuildExtents::Reclaimable, BuildExtents::Retained)
    }

    pub fn list_rewrites(&self) -> RewriteList {
        let mut rewrites = Vec::new();
        for (id, relation) in &self.relations {
            for (generation, rewrite) in relation.cold.iter_rewrites() {
                rewrites.push((*id, generation, rewrite.clone()));
            }
        }
        rewrites
    }

    /// Adds the result of [`Self::list_rewrites`] to a decoded catalog. Returns false if it is
    /// malformed.
    pub fn restore_rewrites(&mut self, rewrites: RewriteList) -> bool {
        rewrites.into_iter().all(|(id, generation, rewrite)| {
            rewrite.lsn <= self.horizon_lsn
                && generation <= self.rewrites.get_last_generation()
                && Some(generation) != self.rewrites.get_open_generation()
                && self.insert_rewrite(id, generation, rewrite)
        })
    }
}
