//! One generation of a relation, with its history inside the retention period.

use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use imbl::OrdMap;
use pagestage_proto::{
    BlockNumber, ExtentDescriptor, Fork, ForkSizes, Lsn, MAX_LISTED_EXTENTS, Manifest, Visibility,
};
use serde::{Deserialize, Serialize};

use super::images::StoredImage;
use super::page_index::{PageEntry, PageIndex, PageVersion};

/// Where the contents of a block are.
pub(super) enum PageSource<'a> {
    Zero,
    Image(PageVersion, StoredImage),
    Extent(&'a ExtentDescriptor),
}

impl PageSource<'_> {
    pub fn as_image(&self) -> Option<PageEntry> {
        match self {
            Self::Image(version, image) => Some((*version, *image)),
            _ => None,
        }
    }
}

/// A generation from its create or commit record until it is reclaimed.
///
/// Methods that take a fork require it to be in range.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Relation {
    pub visibility: Visibility,
    /// LSN of the create or commit record, and later of the expose record.
    pub created_lsn: Lsn,
    /// LSN of the record that dropped or replaced the generation.
    pub dropped_lsn: Option<Lsn>,
    pub pages: PageIndex,
    pub manifest: Option<Arc<Manifest>>,
    is_built: bool,
    modified_lsn: Lsn,
    fork_sizes: ForkSizes,
    /// The size that a fork had before the record at an LSN changed it.
    #[serde(deserialize_with = "super::map_format::deserialize_map")]
    previous_sizes: OrdMap<(Fork, Lsn), Option<u32>>,
    /// The block count that each truncation left. Removed images stay in `pages` until they are
    /// pruned, so a truncation takes constant time.
    #[serde(deserialize_with = "super::map_format::deserialize_map")]
    truncations: OrdMap<(Fork, Lsn), u32>,
}

impl Relation {
    /// Returns a relation with an empty main fork.
    pub fn new(lsn: Lsn, visibility: Visibility) -> Self {
        Self {
            visibility,
            created_lsn: lsn,
            dropped_lsn: None,
            pages: PageIndex::default(),
            manifest: None,
            is_built: false,
            modified_lsn: lsn,
            fork_sizes: Fork::ALL.map(|fork| (fork == Fork::MAIN).then_some(0)),
            previous_sizes: OrdMap::unit((Fork::MAIN, lsn), None),
            truncations: OrdMap::new(),
        }
    }

    /// Returns the relation that a build's commit record creates.
    pub fn from_build(
        lsn: Lsn,
        visibility: Visibility,
        fork_sizes: ForkSizes,
        pages: PageIndex,
        manifest: Option<Arc<Manifest>>,
    ) -> Self {
        Self {
            pages,
            manifest,
            is_built: true,
            fork_sizes,
            ..Self::new(lsn, visibility)
        }
    }

    /// Returns whether nodes other than the writer see the relation at `lsn`.
    pub fn is_public_at(&self, lsn: Lsn) -> bool {
        self.visibility == Visibility::Public && self.created_lsn <= lsn && !self.is_dropped_at(lsn)
    }

    /// Returns whether the relation is live at `lsn`, public or not. The size history answers,
    /// because an expose record overwrites `created_lsn`.
    pub fn exists_at(&self, lsn: Lsn) -> bool {
        self.get_fork_size(Fork::MAIN, lsn).is_some() && !self.is_dropped_at(lsn)
    }

    pub fn is_dropped_at(&self, lsn: Lsn) -> bool {
        self.dropped_lsn
            .is_some_and(|dropped_lsn| dropped_lsn <= lsn)
    }

    /// Returns whether pruning up to `horizon_lsn` preserves the relation's contents at `lsn` (R5).
    pub fn has_history_at(&self, lsn: Lsn, horizon_lsn: Lsn) -> bool {
        lsn >= horizon_lsn.min(self.modified_lsn) || self.get_pinned_lsn() == Some(lsn)
    }

    /// Returns the LSN at which a built relation stays readable regardless of the horizon (R5).
    fn get_pinned_lsn(&self) -> Option<Lsn> {
        (self.is_built && self.visibility == Visibility::Public).then_some(self.created_lsn)
    }

    /// Returns the block count of `fork` at `lsn`, or `None` if the fork does not exist.
    pub fn get_fork_size(&self, fork: Fork, lsn: Lsn) -> Option<u32> {
        match self.previous_sizes.get_next(&(fork, lsn.next())) {
            Some(((changed_fork, _), previous_size)) if *changed_fork == fork => *previous_size,
            _ => self.fork_sizes[usize::from(fork.0)],
        }
    }

    /// Creates `fork` if needed, and grows it to at least `block_count`.
    pub fn extend_fork(&mut self, lsn: Lsn, fork: Fork, block_count: u32) {
        if self.fork_sizes[usize::from(fork.0)] < Some(block_count) {
            self.set_fork_size(lsn, fork, block_count);
        }
    }

    /// Shrinks `fork` to at most `block_count`.
    pub fn truncate_fork(&mut self, lsn: Lsn, fork: Fork, block_count: u32) {
        if self.fork_sizes[usize::from(fork.0)] > Some(block_count) {
            self.set_fork_size(lsn, fork, block_count);
            self.truncations.insert((fork, lsn), block_count);
        }
    }

    fn set_fork_size(&mut self, lsn: Lsn, fork: Fork, block_count: u32) {
        let previous_size = self.fork_sizes[usize::from(fork.0)].replace(block_count);
        self.previous_sizes.insert((fork, lsn), previous_size);
        self.modified_lsn = lsn;
    }

    /// Adds an image of a block that is inside its fork.
    pub fn write_page(&mut self, version: PageVersion, image: StoredImage) {
        self.pages.insert(version, image);
        self.modified_lsn = version.lsn;
    }

    /// Finds the contents at `lsn` of a block that is inside its fork.
    pub fn locate_page(&self, fork: Fork, block: BlockNumber, lsn: Lsn) -> PageSource<'_> {
        let target = PageVersion { fork, block, lsn };
        let newest = self
            .pages
            .find_floor(&target)
            .filter(|(found, _)| found.is_same_block(&target));
        let version = newest.map_or(
            PageVersion {
                lsn: PageVersion::BUILD_LSN,
                ..target
            },
            |(found, _)| found,
        );
        if self.find_truncation(version, lsn).is_some() {
            return PageSource::Zero;
        }
        match newest {
            Some((_, image)) if image.is_zero() => PageSource::Zero,
            Some((_, image)) => PageSource::Image(version, image),
            None => self
                .find_extent(fork, block)
                .map_or(PageSource::Zero, PageSource::Extent),
        }
    }

    /// Returns the LSN of the first truncation up to `last_lsn` that removed `version`.
    fn find_truncation(&self, version: PageVersion, last_lsn: Lsn) -> Option<Lsn> {
        if self.truncations.is_empty() {
            return None;
        }
        self.truncations
            .range((version.fork, version.lsn)..=(version.fork, last_lsn))
            .find(|(_, block_count)| **block_count <= version.block.0)
            .map(|((_, lsn), _)| *lsn)
    }

    fn find_extent(&self, fork: Fork, block: BlockNumber) -> Option<&ExtentDescriptor> {
        let manifest = self.manifest.as_deref()?;
        find_extent_index(manifest, fork, block).map(|index| &manifest.extents[index])
    }

    /// Yields the logged images that no read permitted at `horizon_lsn` can return.
    pub fn iter_expired_images(&self, horizon_lsn: Lsn) -> impl Iterator<Item = PageVersion> {
        let mut versions = self.pages.iter().map(|(version, _)| version).peekable();
        std::iter::from_fn(move || Some((versions.next()?, versions.peek().copied()))).filter_map(
            move |(version, successor)| {
                let overwritten_lsn = successor
                    .filter(|successor| successor.is_same_block(&version))
                    .map_or(Lsn(u64::MAX), |successor| successor.lsn);
                let end_lsn = self
                    .find_truncation(version, overwritten_lsn)
                    .unwrap_or(overwritten_lsn);
                let is_pinned = self
                    .get_pinned_lsn()
                    .is_some_and(|lsn| (version.lsn..end_lsn).contains(&lsn));
                (end_lsn <= horizon_lsn && !is_pinned).then_some(version)
            },
        )
    }

    /// Lists the size changes and truncations up to `horizon_lsn` that no permitted read depends
    /// on, once the images of [`Self::iter_expired_images`] for that horizon are removed.
    pub fn list_expired_changes(&self, horizon_lsn: Lsn) -> Vec<ExpiredChange> {
        let mut expired = Vec::new();
        if self.previous_sizes.is_empty() && self.truncations.is_empty() {
            return expired;
        }
        let pinned_lsn = self.get_pinned_lsn();
        for fork in Fork::ALL {
            let pinned_size_key = pinned_lsn
                .and_then(|lsn| self.previous_sizes.get_next(&(fork, lsn.next())))
                .map(|(key, _)| key);
            let sizes = self
                .previous_sizes
                .range((fork, Lsn(0))..=(fork, horizon_lsn));
            expired.extend(
                sizes
                    .filter(|(key, _)| Some(*key) != pinned_size_key)
                    .map(|((_, lsn), _)| ExpiredChange::Size(fork, *lsn)),
            );

            // Extents and pinned images outlive the horizon, so the deepest truncation on each
            // side of the pinned LSN must stay to mask them.
            let split_lsn = pinned_lsn.unwrap_or_default().min(horizon_lsn);
            for (after_lsn, last_lsn) in [(Lsn(0), split_lsn), (split_lsn, horizon_lsn)] {
                let range = (Excluded((fork, after_lsn)), Included((fork, last_lsn)));
                let deepest = self
                    .truncations
                    .range(range)
                    .min_by_key(|(_, count)| **count);
                expired.extend(
                    self.truncations
                        .range(range)
                        .filter(|truncation| Some(*truncation) != deepest)
                        .map(|((_, lsn), _)| ExpiredChange::Truncation(fork, *lsn)),
                );
            }
        }
        expired
    }

    pub fn remove_change(&mut self, change: ExpiredChange) {
        match change {
            ExpiredChange::Size(fork, lsn) => drop(self.previous_sizes.remove(&(fork, lsn))),
            ExpiredChange::Truncation(fork, lsn) => drop(self.truncations.remove(&(fork, lsn))),
        }
    }
}

/// An entry of a relation's size history that is behind the horizon.
#[derive(Debug, Clone, Copy)]
pub(super) enum ExpiredChange {
    Size(Fork, Lsn),
    Truncation(Fork, Lsn),
}

/// Divides the extents of `fork` into parts of [`MAX_LISTED_EXTENTS`], and returns the part that
/// covers `block`. The boundaries are fixed, so a client's cached parts never overlap.
pub(super) fn find_listing(
    manifest: &Manifest,
    fork: Fork,
    block: BlockNumber,
) -> &[ExtentDescriptor] {
    let Some(index) = find_extent_index(manifest, fork, block) else {
        return &[];
    };
    let extents = &manifest.extents;
    let fork_start = extents.partition_point(|extent| extent.fork < fork);
    let fork_end = extents.partition_point(|extent| extent.fork <= fork);
    let start = index - (index - fork_start) % MAX_LISTED_EXTENTS;
    &extents[start..fork_end.min(start + MAX_LISTED_EXTENTS)]
}

/// Returns the index in `manifest.extents` of the extent that covers a block.
pub(super) fn find_extent_index(
    manifest: &Manifest,
    fork: Fork,
    block: BlockNumber,
) -> Option<usize> {
    let index = manifest
        .extents
        .partition_point(|extent| (extent.fork, extent.first_block) <= (fork, block))
        .checked_sub(1)?;
    let extent = &manifest.extents[index];
    (extent.fork == fork && block.0 - extent.first_block.0 < extent.block_count).then_some(index)
}
