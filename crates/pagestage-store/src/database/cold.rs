//! The extents that rewrites have made of one relation's cold pages (R10).
//!
//! Each fork is divided into ranges of equal size. A rewrite stores some ranges as they were at one
//! LSN, which no permitted read precedes except the one at the pinned LSN. A range therefore needs
//! at most two extents: its newest one, and its newest one up to the pinned LSN.

use std::ops::RangeInclusive;
use std::sync::Arc;

use imbl::OrdMap;
use pagestage_proto::extent_format::MAX_EXTENT_PAGES;
use pagestage_proto::{BlockNumber, ExtentDescriptor, Fork, Generation, Lsn, Manifest};
use serde::{Deserialize, Serialize};

use super::relation::find_extent_index;

/// Names the extent that holds a range as it was at `lsn`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RangeVersion {
    pub(super) fork: Fork,
    pub(super) first_block: BlockNumber,
    pub(super) lsn: Lsn,
}

impl RangeVersion {
    fn from_extent(extent: &ExtentDescriptor, lsn: Lsn) -> Self {
        Self {
            fork: extent.fork,
            first_block: extent.first_block,
            lsn,
        }
    }

    /// Returns the keys of this range at `lsns`.
    fn to_keys(self, lsns: RangeInclusive<Lsn>) -> RangeInclusive<Self> {
        let [first, last] = [*lsns.start(), *lsns.end()].map(|lsn| Self { lsn, ..self });
        first..=last
    }
}

/// A committed rewrite.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Rewrite {
    pub lsn: Lsn,
    /// Blocks per range. All rewrites of a relation have the same value.
    pub range_size: u32,
    /// The extents that are still needed, in order. The other fields have their defaults.
    pub manifest: Arc<Manifest>,
}

/// A clone takes constant time.
#[derive(Debug, Default, Clone)]
pub(super) struct ColdExtents {
    /// Each has at least one extent.
    rewrites: OrdMap<Generation, Rewrite>,
    /// The rewrite of each extent.
    versions: OrdMap<RangeVersion, Generation>,
    range_size: u32,
}

impl ColdExtents {
    /// Returns the blocks per range, which the first rewrite chooses.
    pub fn get_range_size(&self) -> Option<u32> {
        (!self.rewrites.is_empty()).then_some(self.range_size)
    }

    pub fn count_extents(&self) -> usize {
        self.versions.len()
    }

    pub fn iter_rewrites(&self) -> impl Iterator<Item = (Generation, &Rewrite)> {
        (self.rewrites.iter()).map(|(generation, rewrite)| (*generation, rewrite))
    }

    pub fn iter_versions(&self) -> impl Iterator<Item = RangeVersion> {
        self.versions.keys().copied()
    }

    pub fn get_manifest(&self, generation: Generation) -> Option<&Arc<Manifest>> {
        Some(&self.rewrites.get(&generation)?.manifest)
    }

    /// The caller may change only holders.
    pub fn get_manifest_mut(&mut self, generation: Generation) -> Option<&mut Arc<Manifest>> {
        Some(&mut self.rewrites.get_mut(&generation)?.manifest)
    }

    /// Returns the keys of the range of `block` at `lsns`, or `None` without any extent.
    fn get_keys(
        &self,
        fork: Fork,
        block: BlockNumber,
        lsns: RangeInclusive<Lsn>,
    ) -> Option<RangeInclusive<RangeVersion>> {
        let range = RangeVersion {
            fork,
            first_block: BlockNumber(block.0 - block.0 % self.get_range_size()?),
            lsn: Lsn(0),
        };
        Some(range.to_keys(lsns))
    }

    /// Returns the newest extent up to `lsn` of the range of `block`, and the LSN of its contents.
    /// The extent ends before `block` if its fork did at that LSN.
    pub fn find_extent(
        &self,
        fork: Fork,
        block: BlockNumber,
        lsn: Lsn,
    ) -> Option<(Lsn, &ExtentDescriptor)> {
        let keys = self.get_keys(fork, block, Lsn(0)..=lsn)?;
        let (version, generation) =
            (self.versions.get_prev(keys.end())).filter(|(version, _)| keys.contains(version))?;
        let manifest = &self.rewrites[generation].manifest;
        let index = find_extent_index(manifest, fork, version.first_block)
            .expect("each version is in the manifest of its rewrite");
        Some((version.lsn, &manifest.extents[index]))
    }

    /// Returns the LSNs of the extents of the range of `block`, in order.
    pub fn list_lsns(&self, fork: Fork, block: BlockNumber) -> Vec<Lsn> {
        (self
            .get_keys(fork, block, Lsn(0)..=Lsn(u64::MAX))
            .into_iter())
        .flat_map(|keys| self.versions.range(keys))
        .map(|(version, _)| version.lsn)
        .collect()
    }

    /// Returns whether the extents of `rewrite` ascend, and each starts a range and stays in it.
    pub fn accepts_rewrite(&self, generation: Generation, rewrite: &Rewrite) -> bool {
        let (extents, range_size) = (&rewrite.manifest.extents, rewrite.range_size);
        let get_version = |extent| RangeVersion::from_extent(extent, rewrite.lsn);
        (1..=MAX_EXTENT_PAGES).contains(&range_size)
            && self.get_range_size().is_none_or(|size| size == range_size)
            && !self.rewrites.contains_key(&generation)
            && (extents.iter().map(get_version)).is_sorted_by(|first, second| first < second)
            && extents.iter().all(|extent| {
                extent.id.build.generation == generation
                    && extent.fork.to_index().is_some()
                    && extent.first_block.0.is_multiple_of(range_size)
                    && (1..=range_size).contains(&extent.block_count)
                    && extent.first_block.0 <= u32::MAX - extent.block_count
                    && !extent.holders.is_empty()
            })
    }

    /// Adds an accepted rewrite. Its extents replace those of the same range and LSN. Returns the
    /// rewrites that this leaves without extents.
    pub fn insert_rewrite(&mut self, generation: Generation, rewrite: Rewrite) -> Vec<Generation> {
        let mut emptied_rewrites = Vec::new();
        for extent in &rewrite.manifest.extents {
            let version = RangeVersion::from_extent(extent, rewrite.lsn);
            emptied_rewrites.extend(self.remove_version(&version));
            self.versions.insert(version, generation);
        }
        if !rewrite.manifest.extents.is_empty() {
            self.range_size = rewrite.range_size;
            self.rewrites.insert(generation, rewrite);
        }
        emptied_rewrites
    }

    /// Lists the extents of the ranges of a rewrite that no permitted read can return.
    pub fn list_superseded_versions(
        &self,
        generation: Generation,
        pinned_lsn: Option<Lsn>,
    ) -> Vec<RangeVersion> {
        let manifest = self.get_manifest(generation);
        let mut superseded = Vec::new();
        for extent in manifest.into_iter().flat_map(|manifest| &manifest.extents) {
            for pair in self.list_lsns(extent.fork, extent.first_block).windows(2) {
                if !pinned_lsn.is_some_and(|lsn| (pair[0]..pair[1]).contains(&lsn)) {
                    superseded.push(RangeVersion::from_extent(extent, pair[0]));
                }
            }
        }
        superseded
    }

    /// Removes an extent if it exists. Returns its rewrite if that has no other.
    pub fn remove_version(&mut self, version: &RangeVersion) -> Option<Generation> {
        let generation = self.versions.remove(version)?;
        let manifest = Arc::make_mut(&mut self.rewrites[&generation].manifest);
        let index = find_extent_index(manifest, version.fork, version.first_block)
            .expect("each version is in the manifest of its rewrite");
        manifest.extents.remove(index);
        if !manifest.extents.is_empty() {
            return None;
        }
        self.rewrites.remove(&generation);
        Some(generation)
    }
}
