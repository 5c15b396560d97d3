//! Reads of pages and of the catalog at one LSN (R4).

use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use pagestage_proto::{
    BlockNumber, ExtentDescriptor, Fork, Generation, GenerationInfo, Lsn, MAX_LISTED_RELATIONS,
    MAX_READ_BLOCKS, PageImage, PageRange, PageRun, ReadPoint, RelationId, RelationInfo,
    RelationNumber, StoreError, Visibility,
};

use super::relation::{PageSource, Relation};
use super::state::State;
use super::storage::{Storage, Version};

/// A consistent view of a database at one LSN. It takes no lock and blocks no command, but it
/// keeps compacted image files allocated until it is dropped.
#[derive(Debug)]
pub struct View<'a> {
    pub(super) storage: &'a Storage,
    pub(super) version: Arc<Version>,
    lsn: Lsn,
    at: ReadPoint,
}

/// Returns the LSN that a read at `at` observes in `state`.
fn resolve_read_point(state: &State, at: ReadPoint) -> Result<Lsn, StoreError> {
    let required_lsn = match at {
        ReadPoint::Latest => return Ok(state.last_lsn),
        ReadPoint::At(lsn) | ReadPoint::ProvisionalAt(lsn) if lsn <= state.last_lsn => {
            return state.check_lsn(lsn).map(|()| lsn);
        }
        ReadPoint::Writer { epoch, .. } if state.has_epoch_ended(epoch) => {
            return Err(StoreError::EpochEnded {
                database: state.database,
                epoch,
            });
        }
        ReadPoint::Writer { epoch, min_lsn }
            if state.is_epoch_open(epoch) && min_lsn <= state.last_lsn =>
        {
            return Ok(state.last_lsn);
        }
        ReadPoint::At(lsn)
        | ReadPoint::ProvisionalAt(lsn)
        | ReadPoint::Writer { min_lsn: lsn, .. } => lsn,
    };
    Err(StoreError::Lagging {
        applied_lsn: state.last_lsn,
        required_lsn,
    })
}

impl<'a> View<'a> {
    pub(super) fn new(
        storage: &'a Storage,
        at: ReadPoint,
        timeout: Duration,
    ) -> Result<Self, StoreError> {
        let version = storage.wait_for_version(timeout, |state| {
            !matches!(
                resolve_read_point(state, at),
                Err(StoreError::Lagging { .. })
            )
        });
        let lsn = resolve_read_point(&version.state, at)?;
        Ok(Self {
            storage,
            version,
            lsn,
            at,
        })
    }

    /// Returns a view of `version` at [`ReadPoint::ProvisionalAt`] an LSN that it has applied.
    pub(super) fn from_version(storage: &'a Storage, version: Version, lsn: Lsn) -> Self {
        Self {
            storage,
            version: Arc::new(version),
            lsn,
            at: ReadPoint::ProvisionalAt(lsn),
        }
    }

    /// Returns the LSN that this view observes.
    pub fn get_lsn(&self) -> Lsn {
        self.lsn
    }

    /// Returns the generation that has `number`, if any.
    pub fn lookup_relation(
        &self,
        number: RelationNumber,
    ) -> Result<Option<RelationInfo>, StoreError> {
        let found = self
            .version
            .state
            .iter_generations(number)
            .find(|(_, relation)| self.is_visible(relation));
        self.check_history(found.map(|(_, relation)| relation))?;
        Ok(found.map(|(id, relation)| self.describe_relation(id, relation)))
    }

    /// Returns the oldest generation of `first.number` from `first.generation` on that is live or
    /// was dropped after the horizon.
    pub fn find_generation(
        &self,
        first: RelationId,
        includes_provisional: bool,
    ) -> Option<GenerationInfo> {
        let state = &self.version.state;
        (state.relations.range(first..))
            .take_while(|(id, _)| id.number == first.number)
            .filter(|(_, relation)| {
                includes_provisional || relation.visibility == Visibility::Public
            })
            .find(|(_, relation)| !relation.is_dropped_at(state.horizon_lsn))
            .map(|(id, relation)| GenerationInfo {
                generation: id.generation,
                modified_lsn: relation.modified_lsn,
                dropped_lsn: relation.dropped_lsn,
            })
    }

    /// Returns up to [`MAX_LISTED_RELATIONS`] relations with numbers above `after`, in order, and
    /// whether more follow.
    pub fn list_relations(
        &self,
        after: Option<RelationNumber>,
    ) -> Result<(Vec<RelationInfo>, bool), StoreError> {
        self.check_history(None)?;
        let start = after.map_or(Unbounded, |number| {
            Excluded(RelationId {
                number,
                generation: Generation(u64::MAX),
            })
        });
        let mut relations = (self.version.state.relations.range((start, Unbounded)))
            .filter(|(_, relation)| self.is_visible(relation))
            .map(|(id, relation)| self.describe_relation(*id, relation));
        let listed = relations.by_ref().take(MAX_LISTED_RELATIONS).collect();
        Ok((listed, relations.next().is_some()))
    }

    /// Reads the blocks of `range`.
    ///
    /// `read_extent(extent, first_block, block_count)` returns those pages from this node's copy
    /// of an extent, or `None` to refer the client to the holders.
    pub fn read_pages(
        &self,
        range: &PageRange,
        mut read_extent: impl FnMut(&ExtentDescriptor, BlockNumber, u32) -> Option<Vec<PageImage>>,
    ) -> Result<Vec<PageRun>, StoreError> {
        let relation = self.check_range(range, MAX_READ_BLOCKS)?;
        let mut block = range.first_block;
        let sources: Vec<_> = (block.0..block.0 + range.block_count)
            .map(|block| relation.locate_page(range.fork, BlockNumber(block), self.lsn))
            .collect();
        let mut runs = Vec::with_capacity(sources.len());
        for chunk in sources.chunk_by(is_same_read) {
            let block_count = chunk.len() as u32;
            match chunk[0] {
                PageSource::Zero => runs.push(PageRun::Zero),
                PageSource::Image(..) => {
                    let entries: Vec<_> = chunk.iter().filter_map(PageSource::as_image).collect();
                    for image in self
                        .storage
                        .read_images(&self.version, range.relation, &entries)
                    {
                        runs.push(PageRun::Image(image?));
                    }
                }
                PageSource::Extent(extent) => match read_extent(extent, block, block_count) {
                    Some(images) if images.len() == chunk.len() => {
                        runs.extend(images.into_iter().map(PageRun::Image))
                    }
                    _ => runs.push(PageRun::InExtent {
                        extent: extent.clone(),
                        block_count,
                    }),
                },
            }
            block.0 += block_count;
        }
        Ok(runs)
    }

    /// Returns the relation of `range` if every block of the range exists in this view.
    pub(super) fn check_range(
        &self,
        range: &PageRange,
        max_block_count: u32,
    ) -> Result<&Relation, StoreError> {
        let PageRange {
            database,
            relation: id,
            fork,
            first_block,
            block_count,
        } = *range;
        self.version.state.check_database(database)?;
        if fork.to_index().is_none() || block_count > max_block_count {
            let detail = format!(
                "fork {fork} is out of range, or block_count {block_count} exceeds {max_block_count}"
            );
            return Err(StoreError::InvalidRequest { detail });
        }
        let relation = self
            .version
            .state
            .get_relation(id)
            .filter(|relation| self.is_visible(relation));
        self.check_history(relation)?;
        let relation = relation.ok_or(StoreError::RelationNotFound {
            relation: id,
            lsn: self.lsn,
        })?;
        let fork_size = relation.get_fork_size(fork, self.lsn).unwrap_or(0);
        if first_block
            .0
            .checked_add(block_count)
            .is_none_or(|end_block| end_block > fork_size)
        {
            let block = first_block.max(BlockNumber(fork_size));
            return Err(StoreError::BlockOutOfRange {
                relation: id,
                fork,
                block,
                block_count: fork_size,
            });
        }
        Ok(relation)
    }

    fn is_visible(&self, relation: &Relation) -> bool {
        let is_visible = match self.at {
            ReadPoint::Writer { .. } => return relation.dropped_lsn.is_none(),
            ReadPoint::ProvisionalAt(_) => relation.exists_at(self.lsn),
            ReadPoint::Latest | ReadPoint::At(_) => relation.is_public_at(self.lsn),
        };
        is_visible && !relation.is_dropped_at(self.version.state.horizon_lsn)
    }

    /// Fails if the answer depends on reclaimed history (R5). Behind the horizon that includes
    /// every absence: the relation may have been reclaimed.
    fn check_history(&self, relation: Option<&Relation>) -> Result<(), StoreError> {
        let (lsn, horizon_lsn) = (self.lsn, self.version.state.horizon_lsn);
        let has_history = relation.map_or(lsn >= horizon_lsn, |relation| {
            relation.has_history_at(lsn, horizon_lsn)
        });
        has_history
            .then_some(())
            .ok_or(StoreError::HistoryReclaimed { lsn, horizon_lsn })
    }

    fn describe_relation(&self, id: RelationId, relation: &Relation) -> RelationInfo {
        let (visibility, created_lsn) = relation.get_visibility_at(self.lsn);
        RelationInfo {
            relation: id,
            fork_sizes: Fork::ALL.map(|fork| relation.get_fork_size(fork, self.lsn)),
            visibility,
            created_lsn,
        }
    }
}

/// Returns whether one read fetches two consecutive blocks.
fn is_same_read(first: &PageSource<'_>, second: &PageSource<'_>) -> bool {
    match (first, second) {
        (PageSource::Image(..), PageSource::Image(..)) => true,
        (PageSource::Extent(first), PageSource::Extent(second)) => first.id == second.id,
        _ => false,
    }
}
