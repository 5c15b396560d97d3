//! Finds the object that has each page of a restored state (K2), and reads pages from objects.

use std::collections::BTreeMap;
use std::ops::Range;

use pagestage_proto::{
    Change, ChangeKind, FORK_COUNT, Fork, ForkSizes, Lsn, PAGE_SIZE, PageHash, PageImage,
    RelationId, Visibility,
};

use crate::manifest::{
    Pack, PackedImage, RangePages, SegmentManifest, SnapshotManifest, split_relation,
};
use crate::names::{PackName, RANGE_BLOCKS, RangeName, Series};
use crate::{Repository, Result};

/// An image in a pack.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PageLocation {
    pub pack: PackName,
    offset: u32,
    stored_bytes: u16,
    /// The page has this much of the image, and then zeros.
    length: u16,
    hash: PageHash,
}

impl PageLocation {
    /// Yields the location of each whole image.
    pub fn iter_pack(pack: &Pack) -> impl Iterator<Item = (&PackedImage, Self)> {
        pack.images.iter().scan(0u32, |offset, image| {
            let location = Self {
                pack: pack.name,
                offset: *offset,
                stored_bytes: image.stored_bytes,
                length: PAGE_SIZE as u16,
                hash: image.hash,
            };
            *offset = offset.saturating_add(image.stored_bytes.into());
            Some((image, location))
        })
    }

    fn get_bytes(&self) -> Range<u64> {
        u64::from(self.offset)..u64::from(self.offset) + u64::from(self.stored_bytes)
    }
}

/// Returns `image` with zeros from `length` on, or `None` if it is damaged.
pub fn truncate_image(image: &PageImage, length: usize) -> Option<PageImage> {
    let mut page = image.decompress()?.data.to_vec();
    page.get_mut(length..)?.fill(0);
    Some(PageImage::new(page.into()))
}

/// Returns the intact images at `locations`, which are in one pack, with one request.
pub fn read_pack_pages(
    repository: &Repository,
    series: Series,
    locations: &[PageLocation],
) -> Result<Vec<PageImage>> {
    let stored = (locations.iter().map(PageLocation::get_bytes)).filter(|bytes| !bytes.is_empty());
    let Some(span) =
        stored.reduce(|span, bytes| span.start.min(bytes.start)..span.end.max(bytes.end))
    else {
        return Ok(vec![PageImage::ZERO_PAGE; locations.len()]);
    };
    let path = series.format_path(&locations[0].pack);
    let bytes = repository.read_range(&path, span.clone())?;
    if (bytes.len() as u64) < span.end - span.start {
        return Err(repository.create_damage_error(&path, "it is truncated"));
    }
    let extract_image = |location: &PageLocation| {
        if location.stored_bytes == 0 {
            return Some(PageImage::ZERO_PAGE);
        }
        let start = (location.get_bytes().start - span.start) as usize;
        let image = PageImage {
            hash: location.hash,
            data: bytes.slice(start..start + usize::from(location.stored_bytes)),
        };
        match usize::from(location.length) {
            PAGE_SIZE => image.is_intact().then_some(image),
            length => truncate_image(&image, length),
        }
    };
    (locations.iter().map(extract_image).collect::<Option<_>>())
        .ok_or_else(|| repository.create_damage_error(&path, "a page does not match its checksum"))
}

/// Returns the intact images of a range.
pub fn read_range_pages(
    repository: &Repository,
    series: Series,
    name: &RangeName,
) -> Result<Vec<PageImage>> {
    let path = series.format_path(name);
    let RangePages(pages) = repository.read_object(&path)?;
    if pages.len() != name.block_count as usize || !pages.iter().flatten().all(PageImage::is_intact)
    {
        return Err(repository
            .create_damage_error(&path, "a page is missing or does not match its checksum"));
    }
    Ok(Vec::from_iter(
        pages
            .into_iter()
            .map(|image| image.unwrap_or(PageImage::ZERO_PAGE)),
    ))
}

/// A block is in `replaced_pages`, or else in `logged_pages`, or else in `ranges`, or else zeros.
#[derive(Debug, Default, Clone)]
pub struct ForkLayout {
    pub block_count: u32,
    pub ranges: Vec<RangeName>,
    /// A truncation has removed the blocks of `ranges` from this one on.
    range_end: u32,
    pub logged_pages: BTreeMap<u32, PageLocation>,
    pub replaced_pages: BTreeMap<u32, PageImage>,
}

impl ForkLayout {
    pub fn resize(&mut self, block_count: u32) {
        self.block_count = block_count;
        self.range_end = self.range_end.min(block_count);
        self.ranges
            .truncate(self.range_end.div_ceil(RANGE_BLOCKS) as usize);
        self.logged_pages.split_off(&block_count);
    }

    pub fn replace_page(&mut self, block: u32, image: PageImage) {
        self.block_count = self.block_count.max(block + 1);
        self.logged_pages.remove(&block);
        self.replaced_pages.insert(block, image);
    }

    /// Returns the logged pages of `blocks`, with one element for each pack.
    pub fn group_logged_pages(
        &self,
        blocks: Range<u32>,
    ) -> impl Iterator<Item = Vec<(u32, PageLocation)>> + use<> {
        let mut groups: BTreeMap<PackName, Vec<_>> = BTreeMap::new();
        for (&block, &location) in self.logged_pages.range(blocks) {
            groups
                .entry(location.pack)
                .or_default()
                .push((block, location));
        }
        groups.into_values()
    }

    /// Reads `blocks`, which are inside one range. It omits the logged pages of a pack that has fewer than
    /// `min_group_size` of them.
    pub fn read_blocks(
        &self,
        repository: &Repository,
        series: Series,
        blocks: Range<u32>,
        min_group_size: usize,
    ) -> Result<Vec<PageImage>> {
        let mut images = vec![PageImage::ZERO_PAGE; blocks.len()];
        let mut insert_image = |block: u32, image| images[(block - blocks.start) as usize] = image;
        let is_from_range = |block: &u32| {
            blocks.contains(block)
                && *block < self.range_end
                && !self.logged_pages.contains_key(block)
        };
        if let Some(name) = self.ranges.get((blocks.start / RANGE_BLOCKS) as usize)
            && name.get_blocks().any(|block| is_from_range(&block))
        {
            (name
                .get_blocks()
                .zip(read_range_pages(repository, series, name)?))
            .filter(|(block, _)| is_from_range(block))
            .for_each(|(block, image)| insert_image(block, image));
        }
        for group in
            (self.group_logged_pages(blocks.clone())).filter(|group| group.len() >= min_group_size)
        {
            let (group_blocks, locations): (Vec<_>, Vec<_>) = group.into_iter().unzip();
            (group_blocks
                .into_iter()
                .zip(read_pack_pages(repository, series, &locations)?))
            .for_each(|(block, image)| insert_image(block, image));
        }
        (self.replaced_pages.range(blocks.clone()))
            .for_each(|(&block, image)| insert_image(block, image.clone()));
        Ok(images)
    }
}

#[derive(Debug, Clone)]
pub struct RelationLayout {
    pub visibility: Visibility,
    pub forks: [Option<ForkLayout>; FORK_COUNT],
}

impl RelationLayout {
    fn new(
        visibility: Visibility,
        fork_sizes: ForkSizes,
        ranges: impl Iterator<Item = RangeName>,
    ) -> Self {
        let create_fork = |block_count| ForkLayout {
            block_count,
            range_end: block_count,
            ..ForkLayout::default()
        };
        let mut forks = fork_sizes.map(|size| size.map(create_fork));
        for range in ranges {
            (forks[usize::from(range.fork.0)].iter_mut()).for_each(|fork| fork.ranges.push(range));
        }
        Self { visibility, forks }
    }

    pub fn get_fork_sizes(&self) -> ForkSizes {
        (self.forks.each_ref()).map(|fork| fork.as_ref().map(|fork| fork.block_count))
    }

    pub fn iter_forks(&self) -> impl Iterator<Item = (Fork, &ForkLayout)> {
        (Fork::ALL.into_iter().zip(&self.forks))
            .filter_map(|(fork, layout)| Some((fork, layout.as_ref()?)))
    }

    pub fn count_pages(&self) -> u64 {
        self.get_fork_sizes()
            .into_iter()
            .flatten()
            .map(u64::from)
            .sum()
    }
}

/// A database at `lsn`.
#[derive(Debug, Clone)]
pub struct Layout {
    pub lsn: Lsn,
    pub relations: BTreeMap<RelationId, RelationLayout>,
}

impl Layout {
    pub fn from_snapshot(lsn: Lsn, manifest: &SnapshotManifest) -> Self {
        let relations = manifest.relations.iter().map(|relation| {
            let layout = RelationLayout::new(
                relation.visibility,
                relation.fork_sizes,
                relation.iter_ranges(),
            );
            (relation.relation, layout)
        });
        Self {
            lsn,
            relations: relations.collect(),
        }
    }

    /// Applies the changes after `self.lsn` and up to `last_lsn`. Returns `None` if one does not fit.
    pub fn apply_segment(&mut self, manifest: &SegmentManifest, last_lsn: Lsn) -> Option<()> {
        let mut changes = Vec::from_iter(manifest.changes.iter().map(|change| (*change, None)));
        for (image, location) in manifest.packs.iter().flat_map(PageLocation::iter_pack) {
            let (relation, fork, block) = (image.relation, image.fork, image.block);
            changes.extend(image.writes.iter().map(|&(lsn, length)| {
                let kind = ChangeKind::Write { fork, block };
                (
                    Change {
                        lsn,
                        relation,
                        kind,
                    },
                    Some(PageLocation { length, ..location }),
                )
            }));
        }
        changes.retain(|(change, _)| self.lsn < change.lsn && change.lsn <= last_lsn);
        changes.sort_unstable_by_key(|(change, _)| *change);
        self.lsn = last_lsn;
        (changes.into_iter()).try_for_each(|(change, location)| self.apply_change(change, location))
    }

    fn apply_change(&mut self, change: Change, location: Option<PageLocation>) -> Option<()> {
        let id = change.relation;
        match change.kind {
            ChangeKind::Create {
                visibility,
                fork_sizes,
            } => {
                let ranges = split_relation(id, fork_sizes, change.lsn);
                self.relations
                    .insert(id, RelationLayout::new(visibility, fork_sizes, ranges));
            }
            ChangeKind::Resize { fork, block_count } => self
                .get_fork(id, fork)?
                .get_or_insert_default()
                .resize(block_count),
            ChangeKind::Write { fork, block } => {
                let fork = self
                    .get_fork(id, fork)?
                    .as_mut()
                    .filter(|fork| block.0 < fork.block_count)?;
                fork.logged_pages.insert(block.0, location?);
            }
            ChangeKind::Expose => self.relations.get_mut(&id)?.visibility = Visibility::Public,
            ChangeKind::Drop => drop(self.relations.remove(&id)?),
        }
        Some(())
    }

    fn get_fork(&mut self, id: RelationId, fork: Fork) -> Option<&mut Option<ForkLayout>> {
        self.relations
            .get_mut(&id)?
            .forks
            .get_mut(usize::from(fork.0))
    }
}
