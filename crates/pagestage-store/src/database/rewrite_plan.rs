//! Chooses the ranges that a rewrite stores, and encodes their extents (R10).
//! journal/cold-pages.md has the reasons for the thresholds.

use std::collections::BTreeSet;
use std::ops::Range;

use pagestage_proto::extent_format::{ExtentEncoder, ExtentHeader, ExtentIndex};
use pagestage_proto::{
    BlockNumber, BuildId, ExtentDescriptor, ExtentId, Fork, Lsn, MAX_READ_BLOCKS, PageImage,
    PageRange, PageRun, RelationId, StoreError,
};
use pagestage_scheduler::yield_cpu_if_due;

use super::cold::RangeVersion;
use super::command::Command;
use super::page_index::PageVersion;
use super::relation::{NO_END_LSN, Relation};
use super::rewrite::RewriteTarget;
use super::storage::{Storage, Version};
use super::view::View;

/// A range is rewritten once one in this many of its blocks has a cold image. Each logged page
/// therefore causes the rewriting of at most this many.
const MAX_WRITE_AMPLIFICATION: u32 = 8;

/// Most ranges that one rewrite stores.
const MAX_REWRITE_RANGES: usize = 1024;

/// Most ranges that one scan of a relation selects, before other relations get their turn.
const MAX_SCAN_RANGES: usize = 8 * MAX_REWRITE_RANGES;

/// A relation that is being written waits until its extents divided by this are due. Each rewrite
/// has its own files on every holder, so a large relation must not consist of small ones.
const MIN_REWRITE_DIVISOR: usize = 32;

/// The first block of a range.
type RangeStart = (Fork, u32);

/// The images of one range, by what a rewrite at one LSN would do to them.
#[derive(Default)]
struct ImageCounts {
    /// It replaces them, and they would not expire otherwise.
    cold_count: u32,
    /// They are newer, and will need another rewrite.
    hot_count: u32,
}

/// Returns the ranges that are worth a rewrite at `lsn`, or none if together they are too few.
fn select_ranges(
    relation: &Relation,
    lsn: Lsn,
    range_size: u32,
    min_range_count: usize,
) -> Vec<RangeStart> {
    let older_pinned_lsn = relation.get_pinned_lsn().filter(|pinned| *pinned < lsn);
    let is_pinned_target = relation.get_pinned_lsn() == Some(lsn);
    let get_start = |fork, block: BlockNumber| (fork, block.0 - block.0 % range_size);
    let (mut ranges, mut cold_count) = (Vec::new(), 0);
    let mut images = relation.iter_image_lifetimes().peekable();
    while ranges.len() < MAX_SCAN_RANGES
        && let Some((first, _)) = images.peek()
    {
        let start = get_start(first.fork, first.block);
        let mut counts = ImageCounts::default();
        while let Some((version, end_lsn)) =
            images.next_if(|(version, _)| get_start(version.fork, version.block) == start)
        {
            let is_read_at = |lsn| (version.lsn..end_lsn).contains(&lsn);
            if is_pinned_target {
                counts.cold_count += u32::from(is_read_at(lsn));
            } else if end_lsn == NO_END_LSN && !older_pinned_lsn.is_some_and(is_read_at) {
                counts.cold_count += u32::from(version.lsn <= lsn);
                counts.hot_count += u32::from(version.lsn > lsn);
            }
        }
        // A range that a load or a vacuum was passing at `lsn` waits for the rest of that pass.
        if counts.cold_count >= (range_size.div_ceil(MAX_WRITE_AMPLIFICATION)).max(counts.hot_count)
        {
            ranges.push(start);
            cold_count += counts.cold_count;
        }
    }
    if cold_count < range_size || ranges.len() < min_range_count.min(MAX_REWRITE_RANGES) {
        ranges.clear();
    } else if ranges.len() > MAX_REWRITE_RANGES {
        // The next scan decides whether the remainder is worth a rewrite.
        ranges.truncate(ranges.len() - ranges.len() % MAX_REWRITE_RANGES);
    }
    ranges
}

/// The result of one scan of a relation.
struct DueRanges {
    relation: RelationId,
    range_size: u32,
    /// Whether `starts` are due at the pinned LSN.
    is_pinned: bool,
    starts: Vec<RangeStart>,
    truncated_ranges: Vec<RangeVersion>,
}

fn find_due_ranges(storage: &Storage, id: RelationId) -> Option<DueRanges> {
    let state = &storage.get_version().state;
    let relation = (state.get_relation(id)).filter(|relation| relation.dropped_lsn.is_none())?;
    let range_size = (relation.cold.get_range_size()).unwrap_or(storage.config.extent_page_count);
    let min_range_count = match relation.is_modified_after(state.horizon_lsn) {
        true => relation.cold.count_extents() / MIN_REWRITE_DIVISOR,
        false => 0,
    };
    let lsns = relation.list_rewrite_lsns(state.horizon_lsn);
    let select_at = |lsn: &Lsn| select_ranges(relation, *lsn, range_size, min_range_count);
    let (is_pinned, starts) = (lsns.iter())
        .map(|lsn| (Some(lsn) != lsns.last(), select_at(lsn)))
        .find(|(_, starts)| !starts.is_empty())
        .unwrap_or_default();
    Some(DueRanges {
        relation: id,
        range_size,
        is_pinned,
        starts,
        truncated_ranges: relation.list_truncated_ranges(*lsns.last()?, MAX_SCAN_RANGES),
    })
}

/// Yields the rewrites that are due. Each is planned when it is requested.
pub(super) fn iter_plans(storage: &Storage) -> impl Iterator<Item = RewritePlan<'_>> {
    let relations = Vec::from_iter(storage.get_version().state.relations.keys().copied());
    (relations.into_iter())
        .filter_map(|id| find_due_ranges(storage, id))
        .flat_map(move |mut due| {
            std::iter::from_fn(move || RewritePlan::take_next(storage, &mut due))
        })
}

/// Returns `version` with only the image files that `ranges` of `relation` use. Compaction can
/// neither reuse a file that a view holds nor pace its deletion.
fn narrow_version(
    version: &Version,
    relation: &Relation,
    ranges: &[(Fork, Range<u32>)],
) -> Version {
    let mut file_ids = BTreeSet::new();
    for (fork, blocks) in ranges {
        let first = PageVersion {
            fork: *fork,
            block: BlockNumber(blocks.start),
            lsn: PageVersion::BUILD_LSN,
        };
        let entries = (relation.pages.iter_from(first))
            .take_while(|(found, _)| found.fork == *fork && found.block.0 < blocks.end);
        file_ids.extend(
            entries
                .filter(|(_, image)| !image.is_zero())
                .map(|(_, image)| image.file),
        );
    }
    Version {
        state: version.state.clone(),
        files: (file_ids
            .into_iter()
            .map(|id| (id, version.files[&id].clone())))
        .collect(),
    }
}

/// A rewrite that is due. It reads the version of the replica in which it was planned, so it stays
/// valid while the horizon advances.
#[derive(Debug)]
pub struct RewritePlan<'a> {
    view: View<'a>,
    target: RewriteTarget,
    ranges: Vec<(Fork, Range<u32>)>,
    truncated_ranges: Vec<RangeVersion>,
}

impl<'a> RewritePlan<'a> {
    /// Plans the next rewrite of `due`, at the current horizon, which the begin command needs.
    fn take_next(storage: &'a Storage, due: &mut DueRanges) -> Option<Self> {
        let (id, range_size) = (due.relation, due.range_size);
        let starts = Vec::from_iter(due.starts.drain(..due.starts.len().min(MAX_REWRITE_RANGES)));
        let truncated_ranges = std::mem::take(&mut due.truncated_ranges);
        if starts.is_empty() && truncated_ranges.is_empty() {
            return None;
        }
        let version = storage.get_version();
        let relation =
            (version.state.get_relation(id)).filter(|found| found.dropped_lsn.is_none())?;
        let lsns = relation.list_rewrite_lsns(version.state.horizon_lsn);
        let lsn = *if due.is_pinned {
            lsns.first()
        } else {
            lsns.last()
        }?;
        let to_range = |(fork, first_block): RangeStart| {
            let fork_size = relation.get_fork_size(fork, lsn)?;
            let end_block = fork_size.min(first_block.saturating_add(range_size));
            (first_block < end_block).then_some((fork, first_block..end_block))
        };
        let ranges = Vec::from_iter(starts.into_iter().filter_map(to_range));
        Some(Self {
            view: View::from_version(storage, narrow_version(&version, relation, &ranges), lsn),
            ranges,
            target: RewriteTarget {
                relation: id,
                lsn,
                range_size,
            },
            truncated_ranges,
        })
    }

    /// Returns the number of extents to encode.
    pub fn count_ranges(&self) -> usize {
        self.ranges.len()
    }

    /// Returns the command whose reply names the build of the extents.
    pub fn to_begin_command(&self) -> Command {
        Command::BeginRewrite(self.target)
    }

    /// Returns the command that commits `extents`, which may be any subset of the encoded ones.
    pub fn into_end_command(self, build: BuildId, mut extents: Vec<ExtentDescriptor>) -> Command {
        extents.sort_by_key(|extent| (extent.fork, extent.first_block));
        Command::EndRewrite {
            build,
            extents,
            truncated_ranges: self.truncated_ranges,
        }
    }

    /// Encodes range `index` from logged images, and from the earlier extents whose bytes
    /// `fetch_extent` returns. Every page has passed its checksum, and keeps its compression.
    pub fn encode_range<'e>(
        &self,
        build: BuildId,
        index: usize,
        encoder: &'e mut ExtentEncoder,
        mut fetch_extent: impl FnMut(&ExtentDescriptor) -> Result<Vec<u8>, StoreError>,
    ) -> Result<(ExtentHeader, &'e [u8]), StoreError> {
        let (fork, blocks) = self.ranges[index].clone();
        let sequence = index as u32;
        let mut writer = encoder.begin_extent(ExtentId { build, sequence }, fork, blocks.clone());
        let mut source: Option<(ExtentId, Vec<PageImage>)> = None;
        for mut block in blocks.clone().step_by(MAX_READ_BLOCKS as usize) {
            let range = PageRange {
                database: build.database,
                relation: self.target.relation,
                fork,
                first_block: BlockNumber(block),
                block_count: MAX_READ_BLOCKS.min(blocks.end - block),
            };
            for run in self.view.read_pages(&range, |_, _, _| None)? {
                let images = match &run {
                    PageRun::Image(image) => std::slice::from_ref(image),
                    PageRun::Zero => &[PageImage::ZERO_PAGE],
                    PageRun::InExtent {
                        extent,
                        block_count,
                    } => {
                        let images = match source.take() {
                            Some((id, images)) if id == extent.id => images,
                            _ => parse_images(extent, &fetch_extent(extent)?)?,
                        };
                        let first_index = (block - extent.first_block.0) as usize;
                        &source.insert((extent.id, images)).1[first_index..]
                            [..*block_count as usize]
                    }
                };
                images.iter().for_each(|image| writer.push_image(image));
                block += images.len() as u32;
                yield_cpu_if_due();
            }
        }
        Ok(writer.finish())
    }
}

/// Returns the pages of `bytes`, if they are the intact extent that `descriptor` names.
fn parse_images(descriptor: &ExtentDescriptor, bytes: &[u8]) -> Result<Vec<PageImage>, StoreError> {
    let ExtentId { build, sequence } = descriptor.id;
    (ExtentIndex::validate(bytes, false).ok())
        .filter(|index| index.header == descriptor.into())
        .and_then(|index| {
            let frames = index.locate_blocks(descriptor.first_block, descriptor.block_count)?;
            frames.to_images(&bytes[frames.bytes.clone()]).ok()
        })
        .ok_or_else(|| StoreError::Corrupt {
            detail: format!("a copy of extent {sequence} of build {build} is damaged"),
        })
}
