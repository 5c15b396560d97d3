//! One generation of a relation, with its history inside the retention period.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use imbl::OrdMap;
use pagestage_proto::{
    BlockNumber, ChangeKind, ExtentDescriptor, Fork, ForkSizes, Lsn, MAX_LISTED_EXTENTS, Manifest,
    Visibility,
};
use serde::{Deserialize, Serialize};

use super::cold::{ColdExtents, RangeVersion};
use super::images::StoredImage;
use super::page_index::{PageEntry, PageIndex, PageVersion};

/// The end of the lifetime of an image that is the current contents of its block.
pub(super) const NO_END_LSN: Lsn = Lsn(u64::MAX);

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
    /// It is encoded after the catalog.
    #[serde(skip)]
    pub cold: ColdExtents,
    is_built: bool,
    pub modified_lsn: Lsn,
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
            cold: ColdExtents::default(),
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

    /// Returns the values that `visibility` and `created_lsn` had at `lsn`, at which the relation exists.
    pub fn get_visibility_at(&self, lsn: Lsn) -> (Visibility, Lsn) {
        if lsn >= self.created_lsn {
            return (self.visibility, self.created_lsn);
        }
        // Earlier releases pruned the creation from the size history, which leaves an upper bound.
        let creation_lsn = self
            .find_creation_lsn()
            .unwrap_or(lsn.min(self.modified_lsn));
        (Visibility::Provisional, creation_lsn)
    }

    /// Returns the LSN of the create or commit record, if the size history still has it.
    fn find_creation_lsn(&self) -> Option<Lsn> {
        match self.previous_sizes.get_next(&(Fork::MAIN, Lsn(0)))? {
            ((Fork::MAIN, lsn), None) => Some(*lsn),
            _ => None,
        }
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
    pub fn get_pinned_lsn(&self) -> Option<Lsn> {
        (self.is_built && self.visibility == Visibility::Public).then_some(self.created_lsn)
    }

    pub fn is_modified_after(&self, lsn: Lsn) -> bool {
        self.modified_lsn > lsn
    }

    /// Like [`Self::is_modified_after`], and includes the exposure and the drop.
    pub fn has_change_after(&self, lsn: Lsn) -> bool {
        self.modified_lsn.max(self.created_lsn) > lsn || self.dropped_lsn > Some(lsn)
    }

    /// Lists the changes other than writes after `after`, which is retained and precedes `last`.
    pub fn list_catalog_changes(&self, after: Lsn, last: Lsn) -> Vec<(Lsn, ChangeKind)> {
        let mut changes = Vec::new();
        let creation_lsn = self.find_creation_lsn();
        for fork in Fork::ALL {
            let keys = (Excluded((fork, after)), Included((fork, last)));
            for (&(_, lsn), _) in self.previous_sizes.range(keys) {
                let fork_sizes = Fork::ALL.map(|fork| self.get_fork_size(fork, lsn));
                let kind = if Some(lsn) == creation_lsn {
                    let (visibility, _) = self.get_visibility_at(lsn);
                    ChangeKind::Create {
                        visibility,
                        fork_sizes,
                    }
                } else {
                    let block_count = fork_sizes[usize::from(fork.0)].unwrap_or(0);
                    ChangeKind::Resize { fork, block_count }
                };
                changes.push((lsn, kind));
            }
        }
        if self.visibility == Visibility::Public && Some(self.created_lsn) != creation_lsn {
            changes.push((self.created_lsn, ChangeKind::Expose));
        }
        changes.extend(self.dropped_lsn.map(|lsn| (lsn, ChangeKind::Drop)));
        changes.retain(|(lsn, _)| after < *lsn && *lsn <= last);
        changes
    }

    /// Returns an LSN since which a block has had its contents at `lsn`, or has been part of a build.
    pub fn date_page(&self, fork: Fork, block: BlockNumber, lsn: Lsn) -> Lsn {
        match self.locate_page(fork, block, lsn) {
            // The truncation that has removed the block may be pruned.
            PageSource::Zero => self.modified_lsn.min(lsn),
            PageSource::Image(version, _) => version.lsn,
            PageSource::Extent(_) => (self.cold.find_extent(fork, block, lsn))
                .map_or(PageVersion::BUILD_LSN, |(extent_lsn, _)| extent_lsn),
        }
    }

    /// Returns the LSNs at which the relation may be rewritten, in order: an older pinned LSN, and
    /// the one from which every LSN is readable. No permitted read is between or before them (R10).
    pub fn list_rewrite_lsns(&self, horizon_lsn: Lsn) -> Vec<Lsn> {
        let history_lsn = horizon_lsn.min(self.modified_lsn);
        let older_lsn = self.get_pinned_lsn().filter(|lsn| *lsn < history_lsn);
        let lsns = older_lsn.into_iter().chain([history_lsn]);
        lsns.filter(|lsn| self.exists_at(*lsn)).collect()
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
        let rewritten = self.cold.find_extent(fork, block, lsn);
        let (source_lsn, source) = match (newest, rewritten) {
            // The extent includes the records up to its LSN, whether their images are pruned or not.
            (_, Some((extent_lsn, extent)))
                if newest.is_none_or(|(version, _)| version.lsn <= extent_lsn) =>
            {
                match block.0 - extent.first_block.0 < extent.block_count {
                    true => (extent_lsn, PageSource::Extent(extent)),
                    false => return PageSource::Zero,
                }
            }
            (Some((_, image)), _) if image.is_zero() => return PageSource::Zero,
            (Some((version, image)), _) => (version.lsn, PageSource::Image(version, image)),
            (None, _) => match self.find_built_extent(fork, block) {
                Some(extent) => (PageVersion::BUILD_LSN, PageSource::Extent(extent)),
                None => return PageSource::Zero,
            },
        };
        let version = PageVersion {
            lsn: source_lsn,
            ..target
        };
        match self.find_truncation(version, lsn) {
            Some(_) => PageSource::Zero,
            None => source,
        }
    }

    /// Returns the LSN of the first truncation up to `last_lsn` that removed `version`.
    fn find_truncation(&self, version: PageVersion, last_lsn: Lsn) -> Option<Lsn> {
        if self.truncations.is_empty() || last_lsn <= version.lsn {
            return None;
        }
        let keys = (
            Excluded((version.fork, version.lsn)),
            Included((version.fork, last_lsn)),
        );
        (self.truncations.range(keys))
            .find(|(_, block_count)| **block_count <= version.block.0)
            .map(|((_, lsn), _)| *lsn)
    }

    /// Returns whether a truncation up to `last_lsn`, which is a result of
    /// [`Self::list_rewrite_lsns`], hides a whole rewritten extent from every permitted read.
    pub fn is_range_truncated(&self, range: &RangeVersion, last_lsn: Lsn) -> bool {
        let version = PageVersion {
            fork: range.fork,
            block: range.first_block,
            lsn: range.lsn,
        };
        let pinned_lsn = self.get_pinned_lsn().filter(|lsn| *lsn >= range.lsn);
        (self.find_truncation(version, last_lsn.min(pinned_lsn.unwrap_or(last_lsn)))).is_some()
    }

    /// Lists up to `limit` extents that satisfy [`Self::is_range_truncated`].
    pub fn list_truncated_ranges(&self, last_lsn: Lsn, limit: usize) -> Vec<RangeVersion> {
        if self.truncations.is_empty() {
            return Vec::new();
        }
        (self.cold.iter_versions())
            .filter(|range| self.is_range_truncated(range, last_lsn))
            .take(limit)
            .collect()
    }

    fn find_built_extent(&self, fork: Fork, block: BlockNumber) -> Option<&ExtentDescriptor> {
        let manifest = self.manifest.as_deref()?;
        find_extent_index(manifest, fork, block).map(|index| &manifest.extents[index])
    }

    /// Returns the newest extents of the part of `fork` that contains `block`. A part is as long as
    /// [`MAX_LISTED_EXTENTS`] of the relation's first extent, or of its ranges if they are shorter.
    pub fn list_extents(&self, fork: Fork, block: BlockNumber) -> Vec<ExtentDescriptor> {
        let built_size =
            (self.find_built_extent(fork, BlockNumber(0))).map(|first| first.block_count);
        let range_size = self.cold.get_range_size();
        let Some(unit_size) = built_size.into_iter().chain(range_size).min() else {
            return Vec::new();
        };
        let part_size = unit_size.saturating_mul(MAX_LISTED_EXTENTS as u32);
        let mut next_block = block.0 - block.0 % part_size;
        let end_block = next_block.saturating_add(part_size);
        let mut extents = Vec::new();
        while next_block < end_block && extents.len() < MAX_LISTED_EXTENTS {
            let block = BlockNumber(next_block);
            let rewritten = self.cold.find_extent(fork, block, NO_END_LSN);
            let extent = (rewritten.map(|(_, extent)| extent))
                .or_else(|| self.find_built_extent(fork, block))
                .filter(|extent| block.0 - extent.first_block.0 < extent.block_count);
            next_block = match (extent, range_size) {
                (Some(extent), _) => extent.first_block.0.saturating_add(extent.block_count),
                (None, Some(size)) => (block.0 - block.0 % size).saturating_add(size),
                (None, None) => break,
            };
            extents.extend(extent.cloned());
        }
        extents
    }

    /// Yields each logged image with the LSN from which a later image, a truncation or a rewritten
    /// extent replaces it, or with [`NO_END_LSN`].
    pub fn iter_image_lifetimes(&self) -> impl Iterator<Item = (PageVersion, Lsn)> {
        let mut versions = self.pages.iter().map(|(version, _)| version).peekable();
        let range_size = self.cold.get_range_size();
        let (mut current_range, mut extent_lsns) = (None, Vec::new());
        std::iter::from_fn(move || {
            let version = versions.next()?;
            let range = range_size.map(|size| (version.fork, version.block.0 / size));
            if range != current_range {
                current_range = range;
                extent_lsns = self.cold.list_lsns(version.fork, version.block);
            }
            let rewritten_lsn = extent_lsns.iter().find(|lsn| **lsn >= version.lsn);
            let replaced_lsn = (versions.peek())
                .filter(|successor| successor.is_same_block(&version))
                .map_or(NO_END_LSN, |successor| successor.lsn)
                .min(*rewritten_lsn.unwrap_or(&NO_END_LSN));
            let truncated_lsn = self.find_truncation(version, replaced_lsn);
            Some((version, truncated_lsn.unwrap_or(replaced_lsn)))
        })
    }

    /// Yields the logged images that no read permitted at `horizon_lsn` can return.
    pub fn iter_expired_images(&self, horizon_lsn: Lsn) -> impl Iterator<Item = PageVersion> {
        let pinned_lsn = self.get_pinned_lsn();
        (self.iter_image_lifetimes()).filter_map(move |(version, end_lsn)| {
            let is_pinned = pinned_lsn.is_some_and(|lsn| (version.lsn..end_lsn).contains(&lsn));
            (end_lsn <= horizon_lsn && !is_pinned).then_some(version)
        })
    }

    /// Lists the size changes and truncations up to `horizon_lsn` that no permitted read depends
    /// on, once the images of [`Self::iter_expired_images`] for that horizon are removed.
    /// `rewrite_lsn` is the LSN of the database's open rewrite.
    pub fn list_expired_changes(
        &self,
        horizon_lsn: Lsn,
        rewrite_lsn: Option<Lsn>,
    ) -> Vec<ExpiredChange> {
        let mut expired = Vec::new();
        if self.previous_sizes.is_empty() && self.truncations.is_empty() {
            return expired;
        }
        let pinned_lsn = self.get_pinned_lsn();
        // Extents and pinned images outlive the horizon. Between any two of their LSNs, the deepest
        // truncation must therefore stay to mask the older ones.
        let split_lsns: BTreeSet<Lsn> = (self.cold.iter_rewrites())
            .map(|(_, rewrite)| rewrite.lsn)
            .chain([rewrite_lsn, pinned_lsn].into_iter().flatten())
            .filter(|lsn| *lsn < horizon_lsn)
            .chain([Lsn(0), horizon_lsn])
            .collect();
        // A lookup before the expose record reports the LSN of the creation.
        let creation_key = (self.find_creation_lsn())
            .filter(|lsn| self.visibility == Visibility::Provisional || *lsn < self.created_lsn)
            .map(|lsn| (Fork::MAIN, lsn));
        for fork in Fork::ALL {
            let pinned_size_key = pinned_lsn
                .and_then(|lsn| self.previous_sizes.get_next(&(fork, lsn.next())))
                .map(|(key, _)| key);
            let sizes = self
                .previous_sizes
                .range((fork, Lsn(0))..=(fork, horizon_lsn));
            expired.extend(
                sizes
                    .filter(|(key, _)| Some(*key) != pinned_size_key && Some(**key) != creation_key)
                    .map(|((_, lsn), _)| ExpiredChange::Size(fork, *lsn)),
            );

            for (&after_lsn, &last_lsn) in split_lsns.iter().zip(split_lsns.iter().skip(1)) {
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
