//! The catalog of a database at one log index, and queries about its builds.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use pagestage_fault::{Mutation, is_mutated};
use pagestage_proto::{
    AbortReason, BuildHistory, BuildId, BuildOutcome, BuildStatus, DatabaseHistory, DatabaseId,
    Epoch, Generation, LogDigest, LogId, LogPosition, Lsn, Manifest, PageImage, RelationId,
    RelationNumber, SpaceLimits, StoreError, WriterEpoch, WriterId,
};
use serde::{Deserialize, Serialize};

use super::build::{self, OpenBuild};
use super::history::LsnGrant;
use super::images::{ImageBatch, StoredImage};
use super::page_index::{PageEntry, PageIndex};
use super::reader_leases::ReaderLeases;
use super::relation::Relation;
use super::rewrite::Rewrites;

/// The writer of the newest epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterInfo {
    pub writer: WriterId,
    /// Identifies the attach request that started the epoch.
    pub token: u64,
    pub epoch: Epoch,
    /// False after a rejected record or an expired lease.
    pub is_open: bool,
}

impl WriterInfo {
    /// Returns whether `writer` comes from the attach that started this epoch.
    pub fn is_same_attach(&self, writer: WriterEpoch) -> bool {
        (self.epoch, self.token) == (writer.epoch, writer.token)
    }
}

/// What a holder may do with the extents of a build (R5).
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum BuildExtents {
    /// The build is open, or the replica has not seen it yet. Keep every extent.
    Undecided,
    /// No extent will ever be needed. This answer is final, even from a lagging replica.
    Reclaimable,
    /// The build committed with these extents; any other is reclaimable.
    Retained(Arc<Manifest>),
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct EndedBuild {
    pub number: RelationNumber,
    pub outcome: BuildOutcome,
}

/// Everything about a database except the bytes of its pages.
///
/// The maps are persistent trees, so a clone takes constant time and shares all unchanged nodes.
/// Replicas differ in image locations and in how much expired history they have pruned; neither
/// may influence the result of a command or a read.
#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub(super) struct State {
    pub database: DatabaseId,
    pub applied_index: u64,
    pub last_lsn: Lsn,
    /// The oldest LSN at which the whole database is readable.
    pub horizon_lsn: Lsn,
    pub writer: Option<WriterInfo>,
    /// The rejection that ended the newest epoch, repeated to a writer that missed the reply.
    pub rejection: Option<Arc<StoreError>>,
    /// May still hold generations that expired; [`Self::get_relation`] hides them.
    #[serde(deserialize_with = "super::map_format::deserialize_map")]
    pub relations: OrdMap<RelationId, Arc<Relation>>,
    #[serde(deserialize_with = "super::map_format::deserialize_map")]
    pub open_builds: OrdMap<Generation, Arc<OpenBuild>>,
    #[serde(deserialize_with = "super::map_format::deserialize_map")]
    pub ended_builds: OrdMap<Generation, EndedBuild>,
    /// The highest generation that was removed from `ended_builds`.
    pub expired_generation: Generation,
    pub reader_leases: ReaderLeases,
    pub rewrites: Rewrites,
    /// Expires with `ended_builds`.
    #[serde(deserialize_with = "super::map_format::deserialize_map")]
    pub build_histories: OrdMap<Generation, Arc<BuildHistory>>,
    /// That of the newest epoch up to `last_lsn` (R1). [`super::format`] stores it after the catalog.
    #[serde(skip)]
    pub log_digest: LogDigest,
    /// [`super::format`] stores it after the catalog.
    #[serde(skip)]
    pub history: Arc<DatabaseHistory>,
    /// [`super::format`] stores it after the catalog.
    #[serde(skip)]
    pub lsn_grant: LsnGrant,
    /// The Raft term of the entry at `applied_index`. [`super::format`] stores it after the catalog.
    #[serde(skip)]
    pub applied_term: u64,
    /// `None` until a backup asks for it (R15). [`super::format`] stores it after the catalog.
    #[serde(skip)]
    pub log_id: Option<LogId>,
    /// [`super::format`] stores them after the catalog.
    #[serde(skip)]
    pub space_limits: SpaceLimits,
    /// A cache of numbers that have only dropped generations. Without it, each reuse of a number would
    /// scan all the generations that it had during the retention period.
    #[serde(skip)]
    pub unused_numbers: OrdSet<RelationNumber>,
    /// The length of `ended_builds` after this process's last expiry. Only proposals depend on it.
    #[serde(skip)]
    pub scanned_build_count: usize,
}

impl State {
    pub fn new(database: DatabaseId) -> Self {
        Self {
            database,
            ..Self::default()
        }
    }

    pub fn is_epoch_open(&self, epoch: Epoch) -> bool {
        self.writer
            .is_some_and(|writer| writer.epoch == epoch && writer.is_open)
    }

    pub fn has_epoch_ended(&self, epoch: Epoch) -> bool {
        self.writer.is_some_and(|writer| epoch <= writer.epoch) && !self.is_epoch_open(epoch)
    }

    /// Returns the end of the log if `writer` may continue it (R1). The LSNs of a replaced writer
    /// overlap its successor's, and after an override its epoch number can be the same too.
    pub fn get_log_end(&self, writer: WriterEpoch) -> Result<LogPosition, StoreError> {
        self.check_database(writer.database)?;
        let (database, epoch) = (self.database, writer.epoch);
        match self.writer {
            _ if is_mutated(Mutation::SkipEpochCheck) => {}
            Some(current) if current.is_open && current.is_same_attach(writer) => {}
            _ if self.is_epoch_open(epoch) => return Err(self.build_divergence_error()),
            _ => return Err(StoreError::EpochEnded { database, epoch }),
        }
        Ok(LogPosition {
            lsn: self.last_lsn,
            digest: self.log_digest,
        })
    }

    pub fn build_divergence_error(&self) -> StoreError {
        StoreError::LogDiverged {
            database: self.database,
            last_lsn: self.last_lsn,
        }
    }

    /// Sets the digest of an epoch without records. An epoch of an earlier release keeps it for
    /// all its records, so it is the same on every replica, wherever that has its checkpoint.
    pub fn reset_log_digest(&mut self) {
        self.log_digest = LogDigest::from_token(self.writer.map_or(0, |writer| writer.token));
    }

    /// Returns a generation that is live or was dropped after the horizon.
    pub fn get_relation(&self, id: RelationId) -> Option<&Relation> {
        let relation = self.relations.get(&id)?;
        (!relation.is_dropped_at(self.horizon_lsn)).then_some(relation)
    }

    /// Adds a live generation.
    pub fn insert_relation(&mut self, id: RelationId, relation: Relation) {
        self.unused_numbers.remove(&id.number);
        self.relations.insert(id, Arc::new(relation));
    }

    /// Removes an expired generation.
    pub fn remove_relation(&mut self, id: RelationId) {
        if let Some(relation) = self.relations.remove(&id) {
            self.rewrites.remove_relation(&relation);
        }
        if self.iter_generations(id.number).next().is_none() {
            self.unused_numbers.remove(&id.number);
        }
    }

    /// Yields the stored generations of `number`, newest first.
    pub fn iter_generations(
        &self,
        number: RelationNumber,
    ) -> impl Iterator<Item = (RelationId, &Relation)> {
        let [first, last] = [0, u64::MAX].map(|value| RelationId {
            number,
            generation: Generation(value),
        });
        self.relations
            .range(first..=last)
            .rev()
            .map(|(id, relation)| (*id, &**relation))
    }

    /// Yields the page index of every stored generation and open build.
    pub fn iter_page_indexes(&self) -> impl Iterator<Item = (RelationId, &PageIndex)> {
        let builds = self.open_builds.iter().map(|(generation, build)| {
            (
                RelationId {
                    number: build.number,
                    generation: *generation,
                },
                &build.pages,
            )
        });
        self.relations
            .iter()
            .map(|(id, relation)| (*id, &relation.pages))
            .chain(builds)
    }

    /// Yields every image that occupies space in a file.
    pub fn iter_stored_images(&self) -> impl Iterator<Item = StoredImage> {
        self.iter_stored_entries().map(|(_, (_, image))| image)
    }

    /// Returns the page index of a stored generation or an open build.
    pub fn get_page_index(&self, id: RelationId) -> Option<&PageIndex> {
        match self.relations.get(&id) {
            Some(relation) => Some(&relation.pages),
            None => self
                .open_builds
                .get(&id.generation)
                .map(|build| &build.pages),
        }
    }

    /// The mutable form of [`Self::get_page_index`].
    pub fn get_page_index_mut(&mut self, id: RelationId) -> Option<&mut PageIndex> {
        match self.relations.get_mut(&id) {
            Some(relation) => Some(&mut Arc::make_mut(relation).pages),
            None => Some(&mut Arc::make_mut(self.open_builds.get_mut(&id.generation)?).pages),
        }
    }

    /// Yields the entry of every image that occupies space in a file.
    pub fn iter_stored_entries(&self) -> impl Iterator<Item = (RelationId, PageEntry)> {
        (self.iter_page_indexes())
            .flat_map(|(id, pages)| pages.iter_stored_entries().map(move |entry| (id, entry)))
    }

    /// Yields those entries in batches of at most `batch_size`, each of one relation.
    pub fn iter_image_batches(
        &self,
        batch_size: usize,
    ) -> impl Iterator<Item = (RelationId, Vec<PageEntry>)> {
        self.iter_page_indexes().flat_map(move |(id, pages)| {
            split_into_batches(pages.iter_stored_entries(), batch_size)
                .map(move |batch| (id, batch))
        })
    }

    /// Points each of `entries` at a new copy of its image, unless it has changed meanwhile.
    pub fn relocate_images(
        &mut self,
        id: RelationId,
        entries: &[PageEntry],
        images: &[PageImage],
        batch: &mut ImageBatch,
    ) {
        let Some(pages) = self.get_page_index_mut(id) else {
            return;
        };
        for ((version, expected), image) in entries.iter().zip(images) {
            if pages.get(version) == Some(*expected) {
                pages.insert(*version, batch.add_image(image));
            }
        }
    }

    /// Returns the manifest of a prepared build, of a stored generation or of a rewrite.
    pub fn get_manifest_mut(&mut self, generation: Generation) -> Option<&mut Arc<Manifest>> {
        if let Some(id) = self.rewrites.get_relation_id(generation) {
            let relation = Arc::make_mut(self.relations.get_mut(&id)?);
            return relation.cold.get_manifest_mut(generation);
        }
        if let Some(build) = self.open_builds.get_mut(&generation) {
            return Arc::make_mut(build).manifest.as_mut();
        }
        let number = self.ended_builds.get(&generation)?.number;
        let relation = self.relations.get_mut(&RelationId { number, generation })?;
        Arc::make_mut(relation).manifest.as_mut()
    }

    pub fn get_build_status(&self, generation: Generation) -> Result<BuildStatus, StoreError> {
        let build = BuildId {
            database: self.database,
            generation,
        };
        let (relation, outcome) = if let Some(open) = self.open_builds.get(&generation) {
            (Some(open.number), BuildOutcome::Running)
        } else if let Some(ended) = self.ended_builds.get(&generation) {
            (Some(ended.number), ended.outcome)
        } else if generation > self.expired_generation
            && !generation.is_rewrite()
            && self.has_epoch_ended(generation.epoch())
        {
            (None, BuildOutcome::Aborted(AbortReason::EpochEnded))
        } else {
            return Err(StoreError::BuildNotFound(build));
        };
        Ok(BuildStatus {
            build,
            relation,
            outcome,
            progress: None,
            history: (self.build_histories.get(&generation))
                .filter(|_| outcome != BuildOutcome::Running)
                .map(|history| BuildHistory::clone(history)),
        })
    }

    pub fn get_retained_manifest(&self, generation: Generation) -> Option<Arc<Manifest>> {
        match self.get_build_extents(generation) {
            BuildExtents::Retained(manifest) => Some(manifest),
            _ => self.open_builds.get(&generation)?.manifest.clone(),
        }
    }

    pub fn get_build_extents(&self, generation: Generation) -> BuildExtents {
        if generation.is_rewrite() {
            return self.get_rewrite_extents(generation);
        }
        if let Some(ended) = self.ended_builds.get(&generation) {
            return self
                .get_relation(RelationId {
                    number: ended.number,
                    generation,
                })
                .and_then(|relation| relation.manifest.clone())
                .map_or(BuildExtents::Reclaimable, BuildExtents::Retained);
        }
        let can_begin =
            generation > self.expired_generation && !self.has_epoch_ended(generation.epoch());
        if can_begin || self.open_builds.contains_key(&generation) {
            BuildExtents::Undecided
        } else {
            BuildExtents::Reclaimable
        }
    }

    /// Checks that `build` is open and that `manifest` is complete (R3).
    pub fn check_manifest(&self, build: BuildId, manifest: &Manifest) -> Result<(), StoreError> {
        self.check_database(build.database)?;
        if self.get_build_status(build.generation)?.outcome != BuildOutcome::Running {
            return Err(StoreError::BuildEnded(build));
        }
        build::check_manifest(build, manifest).map_err(|error| StoreError::BuildIncomplete {
            build,
            detail: error.to_string(),
        })
    }

    pub fn check_database(&self, database: DatabaseId) -> Result<(), StoreError> {
        if database != self.database {
            let detail = format!(
                "a request for database {database} reached database {}",
                self.database
            );
            return Err(StoreError::InvalidRequest { detail });
        }
        Ok(())
    }
}

/// Groups `items` into non-empty vectors of at most `batch_size`.
pub(super) fn split_into_batches<T>(
    mut items: impl Iterator<Item = T>,
    batch_size: usize,
) -> impl Iterator<Item = Vec<T>> {
    std::iter::repeat_with(move || items.by_ref().take(batch_size).collect::<Vec<_>>())
        .take_while(|batch| !batch.is_empty())
}
