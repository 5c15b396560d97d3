//! The transition function: what each command and log record does to the [`State`].
//!
//! Nothing here performs I/O or reads a clock. A record is checked in full before it changes
//! anything, so a rejected record has no partial effect.

use std::sync::Arc;

use pagestage_fault::{Mutation, is_mutated};
use pagestage_proto::{
    AbortReason, AppendRequest, BlockNumber, BuildId, BuildOutcome, BuildPage, DatabaseId, Digest,
    Epoch, Fork, ForkSizes, Generation, Lsn, Manifest, PageImage, Record, RelationId, StoreError,
    Visibility, WriterId,
};

use super::build::{CompletenessError, OpenBuild};
use super::command::{Command, CommandResult, ExtentRelocation, Reply};
use super::history::{AttachConditions, EPOCH_LSN_COUNT};
use super::images::ImageBatch;
use super::page_index::PageVersion;
use super::relation::{Relation, find_extent_index};
use super::state::{EndedBuild, State, WriterInfo};
use crate::error::build_drop_error;

/// Why a log record was rejected.
#[derive(Debug, thiserror::Error)]
enum Rejection {
    #[error("relation {0} is not a logged relation")]
    UnknownRelation(RelationId),
    #[error("relation {0} is not a logged build")]
    UnknownBuild(RelationId),
    #[error("the number of relation {relation} is in use by generation {live_generation}")]
    NumberInUse {
        relation: RelationId,
        live_generation: Generation,
    },
    #[error("the generation of relation {0} was used before or is of another epoch")]
    InvalidGeneration(RelationId),
    #[error("fork {0} is out of range")]
    InvalidFork(Fork),
    #[error("{page_count} pages from block {first_block} exceed the maximum fork size")]
    BlockOverflow {
        first_block: BlockNumber,
        page_count: usize,
    },
    #[error("a page image is not one page that matches its hash")]
    CorruptImage,
    #[error("the build of relation {0} has aborted")]
    BuildAborted(RelationId),
    #[error("the build of relation {0} is incomplete: {1}")]
    BuildIncomplete(RelationId, CompletenessError),
    #[error("the epoch has used its {EPOCH_LSN_COUNT} LSNs; its writer must attach again")]
    LsnsExhausted,
}

type RecordResult = Result<(), Rejection>;

/// Returns whether an image may be stored.
type ImageCheck = fn(&PageImage) -> bool;

impl State {
    /// Applies `command`, and adds the page images that it stores to `batch`.
    pub fn apply_command(&mut self, command: Command, batch: &mut ImageBatch) -> CommandResult {
        match command {
            Command::Noop => {}
            Command::StartHistory(id) => self.start_history(id),
            _ if self.is_sealed() => return Err(build_drop_error(self.database)),
            Command::ContinueNumbers(used) => self.continue_numbers(used),
            Command::ReserveSpace {
                writer,
                reserved_bytes,
            } => {
                self.get_log_end(writer)?;
                self.space_limits.reserved_bytes = reserved_bytes;
            }
            Command::SetQuota(quota_bytes) => self.space_limits.quota_bytes = quota_bytes,
            Command::IdentifyLog(id) => self.identify_log(id),
            Command::SkipLsns { writer, last_lsn } => return self.skip_lsns(writer, last_lsn),
            Command::Attach {
                writer,
                token,
                expected_epoch,
                conditions,
            } => return self.attach_writer(writer, token, expected_epoch, Some(conditions)),
            Command::AttachWithoutSkip {
                writer,
                token,
                expected_epoch,
            } => return self.attach_writer(writer, token, expected_epoch, None),
            Command::Append(request) => return self.append_records(&request, is_decodable, batch),
            Command::VerifiedAppend(request) => {
                return self.append_records(&request, PageImage::is_intact, batch);
            }
            Command::AppendWithoutDigest {
                database,
                epoch,
                first_lsn,
                records,
            } => self.append_without_digest(database, epoch, first_lsn, &records, batch)?,
            Command::Prepare { build, manifest } => self.prepare_build(build, manifest)?,
            Command::RelocateExtents(relocations) => {
                relocations
                    .into_iter()
                    .for_each(|relocation| self.relocate_extent(relocation));
            }
            Command::EndEpoch { epoch } if self.is_epoch_open(epoch) => self.end_epoch(),
            Command::EndEpoch { .. } => {}
            Command::AdvanceHorizon { lsn, outcome_limit } => {
                self.advance_horizon(lsn);
                self.expire_outcomes(outcome_limit as usize);
            }
            Command::RecordBuildHistories(histories) => {
                for (generation, history) in histories {
                    // An abort record may still be on its way, so the build may be open.
                    let is_known = self.ended_builds.contains_key(&generation)
                        || self.open_builds.contains_key(&generation);
                    if is_known && history.is_well_formed() {
                        self.build_histories.insert(generation, Arc::new(history));
                    }
                }
            }
            Command::ReaderLease(command) => return self.apply_lease_command(command),
            Command::BeginRewrite(target) => return self.begin_rewrite(target),
            Command::EndRewrite {
                build,
                extents,
                truncated_ranges,
            } => self.end_rewrite(build, extents, &truncated_ranges)?,
        }
        Ok(Reply::Done)
    }

    fn attach_writer(
        &mut self,
        writer: WriterId,
        token: u64,
        expected_epoch: Epoch,
        conditions: Option<AttachConditions>,
    ) -> CommandResult {
        let mut epoch = self.writer.map_or(Epoch(0), |current| current.epoch);
        if self.writer
            != Some(WriterInfo {
                writer,
                token,
                epoch,
                is_open: true,
            })
        {
            if epoch != expected_epoch {
                return Err(StoreError::EpochChanged {
                    database: self.database,
                    expected_epoch,
                    epoch,
                });
            }
            epoch = self
                .allocate_epoch(epoch, token, conditions)
                .ok_or_else(|| StoreError::InvalidRequest {
                    detail: format!("database {} has used all its epochs or LSNs", self.database),
                })?;
            // The skip of a new history may end among the epochs of a dropped predecessor (R16).
            epoch = epoch.max(Epoch(self.expired_generation.epoch().0.saturating_add(1)));
            self.end_epoch();
            self.rejection = None;
            self.writer = Some(WriterInfo {
                writer,
                token,
                epoch,
                is_open: true,
            });
            self.reset_log_digest();
        }
        Ok(Reply::Attached {
            epoch,
            last_lsn: self.last_lsn,
        })
    }

    fn end_epoch(&mut self) {
        if let Some(writer) = &mut self.writer {
            writer.is_open = false;
        }
        let outcome = BuildOutcome::Aborted(AbortReason::EpochEnded);
        for (generation, build) in std::mem::take(&mut self.open_builds) {
            self.ended_builds.insert(
                generation,
                EndedBuild {
                    number: build.number,
                    outcome,
                },
            );
        }
    }

    /// Applies the records that follow the end of the log, if the request has the log's digest there
    /// (R1). One that ends earlier is left to its writer, which compares the digest in the reply.
    fn append_records(
        &mut self,
        request: &AppendRequest,
        check: ImageCheck,
        batch: &mut ImageBatch,
    ) -> CommandResult {
        let AppendRequest {
            writer,
            start,
            ref records,
        } = *request;
        if let Some(rejection) = &self.rejection
            && (self.writer).is_some_and(|current| current.is_same_attach(writer))
        {
            return Err((**rejection).clone());
        }
        let mut log_end = self.get_log_end(writer)?;
        let expected_lsn = log_end.lsn.next();
        let duplicate_count =
            (log_end.lsn.0.checked_sub(start.lsn.0)).ok_or(StoreError::LogGap { expected_lsn })?;
        if let Some((duplicates, new_records)) = records.split_at_checked(duplicate_count as usize)
        {
            let position = start.add_records(duplicates);
            if position != log_end && !is_mutated(Mutation::SkipDigestCheck) {
                return Err(self.build_divergence_error());
            }
            log_end = position;
            for record in new_records {
                self.append_record(record, check, batch)?;
                log_end = log_end.add_record(record);
                self.log_digest = log_end.digest;
            }
        }
        Ok(Reply::Appended(log_end))
    }

    /// Has the effect that the entry had in the release that logged it.
    fn append_without_digest(
        &mut self,
        database: DatabaseId,
        epoch: Epoch,
        first_lsn: Lsn,
        records: &[Record],
        batch: &mut ImageBatch,
    ) -> Result<(), StoreError> {
        self.check_database(database)?;
        if !self.is_epoch_open(epoch) {
            return Err(StoreError::EpochEnded { database, epoch });
        }
        let expected_lsn = self.last_lsn.next();
        let duplicate_count =
            (expected_lsn.0.checked_sub(first_lsn.0)).ok_or(StoreError::LogGap { expected_lsn })?;
        (records.iter().skip(duplicate_count as usize))
            .try_for_each(|record| self.append_record(record, is_decodable, batch))
    }

    /// Gives `record` the next LSN, or rejects it and ends the epoch.
    fn append_record(
        &mut self,
        record: &Record,
        check: ImageCheck,
        batch: &mut ImageBatch,
    ) -> Result<(), StoreError> {
        let lsn = self.last_lsn.next();
        if let Err(rejection) = self.apply_record(lsn, record, check, batch) {
            let error = StoreError::RecordRejected {
                lsn,
                detail: rejection.to_string(),
            };
            self.end_epoch();
            self.rejection = Some(Arc::new(error.clone()));
            return Err(error);
        }
        self.last_lsn = lsn;
        self.count_changed_pages(lsn, record);
        Ok(())
    }

    fn apply_record(
        &mut self,
        lsn: Lsn,
        record: &Record,
        check: ImageCheck,
        batch: &mut ImageBatch,
    ) -> RecordResult {
        // A successor whose attach is lost may have reported this LSN (R14).
        if !self.lsn_grant.includes_lsn(lsn) {
            return Err(Rejection::LsnsExhausted);
        }
        if !record.iter_images().all(check) {
            return Err(Rejection::CorruptImage);
        }
        match *record {
            Record::CreateRelation {
                relation,
                visibility,
            } => {
                self.check_new_generation(relation)?;
                self.check_number_unused(relation, None)?;
                self.insert_relation(relation, Relation::new(lsn, visibility));
                Ok(())
            }
            Record::WritePages {
                relation,
                fork,
                first_block,
                ref images,
            } => self.write_pages(
                relation,
                PageVersion {
                    fork,
                    block: first_block,
                    lsn,
                },
                images,
                batch,
            ),
            Record::ExtendFork {
                relation,
                fork,
                block_count,
            } => {
                check_fork(fork)?;
                self.update_relation(relation, |live| live.extend_fork(lsn, fork, block_count))
            }
            Record::TruncateFork {
                relation,
                fork,
                block_count,
            } => {
                check_fork(fork)?;
                self.update_relation(relation, |live| live.truncate_fork(lsn, fork, block_count))
            }
            Record::DropRelation { relation } => {
                let mut was_live = false;
                self.update_relation(relation, |live| {
                    (live.dropped_lsn, was_live) = (Some(lsn), true)
                })?;
                if was_live {
                    self.unused_numbers.insert(relation.number);
                }
                Ok(())
            }
            Record::ExposeRelation { relation } => self.update_relation(relation, |live| {
                if live.visibility == Visibility::Provisional {
                    (live.visibility, live.created_lsn) = (Visibility::Public, lsn);
                }
            }),
            Record::BeginBuild { relation } => {
                self.check_new_generation(relation)?;
                self.open_builds.insert(
                    relation.generation,
                    Arc::new(OpenBuild::new(relation.number)),
                );
                Ok(())
            }
            Record::BuildPages {
                relation,
                ref pages,
            } => self.add_build_pages(relation, pages, batch),
            Record::CommitBuild {
                relation,
                fork_sizes,
                digest,
                replaces,
                visibility,
            } => self.commit_build(lsn, relation, fork_sizes, digest, replaces, visibility),
            Record::AbortBuild { relation, reason } => self.abort_build(relation, reason),
            Record::Skip { .. } => Ok(()),
        }
    }

    /// Accepts only generations of the open epoch, so that the end of an epoch decides the outcome
    /// of all its builds, logged or not.
    fn check_new_generation(&self, relation: RelationId) -> RecordResult {
        let generation = relation.generation;
        let is_new = self.is_epoch_open(generation.epoch())
            && generation > self.expired_generation
            && self.get_relation(relation).is_none()
            && !self.open_builds.contains_key(&generation)
            && !self.ended_builds.contains_key(&generation);
        is_new
            .then_some(())
            .ok_or(Rejection::InvalidGeneration(relation))
    }

    /// Checks that no live generation except `replaces` has the number of `relation`.
    fn check_number_unused(
        &self,
        relation: RelationId,
        replaces: Option<Generation>,
    ) -> RecordResult {
        if self.unused_numbers.contains(&relation.number) {
            return Ok(());
        }
        match self
            .iter_generations(relation.number)
            .find(|(_, found)| found.dropped_lsn.is_none())
        {
            Some((live, _)) if Some(live.generation) != replaces => Err(Rejection::NumberInUse {
                relation,
                live_generation: live.generation,
            }),
            _ => Ok(()),
        }
    }

    /// Calls `update` if the relation is live, and rejects one that was never logged (C5). A
    /// recently dropped one is ignored, because an eviction can race with the drop.
    fn update_relation(
        &mut self,
        id: RelationId,
        update: impl FnOnce(&mut Relation),
    ) -> RecordResult {
        match self.relations.get_mut(&id) {
            Some(relation) if relation.dropped_lsn.is_none() => update(Arc::make_mut(relation)),
            Some(relation) if !relation.is_dropped_at(self.horizon_lsn) => {}
            _ => return Err(Rejection::UnknownRelation(id)),
        }
        Ok(())
    }

    fn write_pages(
        &mut self,
        relation: RelationId,
        first: PageVersion,
        images: &[PageImage],
        batch: &mut ImageBatch,
    ) -> RecordResult {
        check_fork(first.fork)?;
        let end_block =
            u32::try_from(u64::from(first.block.0) + images.len() as u64).map_err(|_| {
                Rejection::BlockOverflow {
                    first_block: first.block,
                    page_count: images.len(),
                }
            })?;
        self.update_relation(relation, |live| {
            live.extend_fork(first.lsn, first.fork, end_block);
            for (block, image) in (first.block.0..end_block).map(BlockNumber).zip(images) {
                live.write_page(PageVersion { block, ..first }, batch.add_image(image));
            }
        })
    }

    /// Returns the open build of `relation`, or `None` if the build has ended.
    fn get_open_build(
        &mut self,
        relation: RelationId,
    ) -> Result<Option<&mut Arc<OpenBuild>>, Rejection> {
        match self.open_builds.get_mut(&relation.generation) {
            Some(build) if build.number == relation.number => Ok(Some(build)),
            None if self.ended_builds.contains_key(&relation.generation) => Ok(None),
            _ => Err(Rejection::UnknownBuild(relation)),
        }
    }

    fn add_build_pages(
        &mut self,
        relation: RelationId,
        pages: &[BuildPage],
        batch: &mut ImageBatch,
    ) -> RecordResult {
        pages.iter().try_for_each(|page| check_fork(page.fork))?;
        if let Some(build) = self.get_open_build(relation)?.map(Arc::make_mut) {
            pages
                .iter()
                .for_each(|page| build.add_page(page, batch.add_image(&page.image)));
        }
        Ok(())
    }

    /// Makes a complete build visible and retires `replaces`, in time independent of their sizes.
    fn commit_build(
        &mut self,
        lsn: Lsn,
        relation: RelationId,
        fork_sizes: ForkSizes,
        digest: Digest,
        replaces: Option<Generation>,
        visibility: Visibility,
    ) -> RecordResult {
        let Some(build) = self.get_open_build(relation)?.cloned() else {
            // The first terminal record wins (R1).
            return match self.ended_builds[&relation.generation].outcome {
                BuildOutcome::Committed { .. } => Ok(()),
                _ => Err(Rejection::BuildAborted(relation)),
            };
        };
        build
            .check_complete(&fork_sizes, digest)
            .map_err(|error| Rejection::BuildIncomplete(relation, error))?;
        self.check_number_unused(relation, replaces)?;

        if let Some(generation) = replaces
            && let Some(replaced) = self.relations.get_mut(&RelationId {
                generation,
                ..relation
            })
        {
            Arc::make_mut(replaced).dropped_lsn.get_or_insert(lsn);
        }
        let (pages, manifest) = (build.pages.clone(), build.manifest.clone());
        let built = Relation::from_build(lsn, visibility, fork_sizes, pages, manifest);
        self.insert_relation(relation, built);
        let page_count = fork_sizes.into_iter().flatten().map(u64::from).sum();
        self.end_build(
            relation,
            BuildOutcome::Committed {
                commit_lsn: lsn,
                page_count,
            },
        );
        Ok(())
    }

    fn abort_build(&mut self, relation: RelationId, reason: AbortReason) -> RecordResult {
        // A builder can die before it appends its begin record; the abort is then the only record.
        if self.check_new_generation(relation).is_ok() || self.get_open_build(relation)?.is_some() {
            self.end_build(relation, BuildOutcome::Aborted(reason));
        }
        Ok(())
    }

    fn end_build(&mut self, relation: RelationId, outcome: BuildOutcome) {
        self.open_builds.remove(&relation.generation);
        self.ended_builds.insert(
            relation.generation,
            EndedBuild {
                number: relation.number,
                outcome,
            },
        );
    }

    fn prepare_build(&mut self, build: BuildId, manifest: Manifest) -> Result<(), StoreError> {
        self.check_manifest(build, &manifest)?;
        let get_last_sequence = |manifest: &Manifest| {
            manifest
                .extents
                .iter()
                .map(|extent| extent.id.sequence)
                .max()
        };
        let open = Arc::make_mut(&mut self.open_builds[&build.generation]);
        // The latest pass wins, not the latest arrival: a delayed duplicate of an earlier prepare
        // request must not displace the manifest that the commit record relies on.
        if open.manifest.as_deref().and_then(get_last_sequence) > get_last_sequence(&manifest) {
            let detail = "the store has a manifest with later extents".to_owned();
            return Err(StoreError::BuildIncomplete { build, detail });
        }
        open.manifest = Some(Arc::new(manifest));
        Ok(())
    }

    fn relocate_extent(&mut self, ExtentRelocation { expected, holders }: ExtentRelocation) {
        if !holders.is_empty()
            && let Some(manifest) = self.get_manifest_mut(expected.id.build.generation)
            && let Some(index) = find_extent_index(manifest, expected.fork, expected.first_block)
            && manifest.extents[index] == expected
        {
            Arc::make_mut(manifest).extents[index].holders = holders;
        }
    }

    /// Keeps the newest `outcome_limit` outcomes of builds that have no retained relation. It
    /// scans all builds, so the leader passes its limit only after that many new ones.
    fn expire_outcomes(&mut self, outcome_limit: usize) {
        if self.ended_builds.len() <= 2 * outcome_limit {
            return;
        }
        let expired: Vec<RelationId> = self
            .ended_builds
            .iter()
            .rev()
            .map(|(generation, ended)| RelationId {
                number: ended.number,
                generation: *generation,
            })
            .filter(|relation| self.get_relation(*relation).is_none())
            .skip(outcome_limit)
            .collect();
        for RelationId { generation, .. } in expired {
            self.ended_builds.remove(&generation);
            self.build_histories.remove(&generation);
            self.expired_generation = self.expired_generation.max(generation);
        }
        self.scanned_build_count = self.ended_builds.len();
    }
}

fn check_fork(fork: Fork) -> RecordResult {
    fork.to_index()
        .map(drop)
        .ok_or(Rejection::InvalidFork(fork))
}

/// Decompresses the image, so that a page that was damaged before its compression is not stored
/// under a valid checksum. Later checks of a stored image rely on that checksum.
pub(crate) fn is_decodable(image: &PageImage) -> bool {
    image.decompress().is_some()
}
