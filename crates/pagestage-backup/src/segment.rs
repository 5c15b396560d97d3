//! Archives the changes between two LSNs, with the pages of the builds that commit between them.

use std::collections::BTreeSet;

use pagestage_client::StoreClient;
use pagestage_pgdata::MarkScan;
use pagestage_proto::{
    Change, ChangeKind, Lsn, PAGE_SIZE, PageHash, PageImage, RelationId, StoreError, WrittenPage,
};

use crate::agent::Archive;
use crate::manifest::{Pack, PackedImage, SegmentManifest, split_relation};
use crate::names::{PackName, Point, RangeName, SegmentName};
use crate::parallel::{REQUEST_COUNT, map_with_workers};
use crate::{Error, Result, Timestamp, postgres};

/// A pack has the images of this many writes, which is at most 8 MiB.
const PACK_WRITE_COUNT: usize = 1024;

/// A larger build is not copied again after an interruption.
const MAX_REPEATED_RANGE_COUNT: usize = REQUEST_COUNT;

/// The end of the archived log.
#[derive(Debug, Clone)]
pub struct Tip {
    pub point: Point,
    pub scan: MarkScan,
}

/// Returns the length after which `page` has only zeros.
fn measure_page(page: &[u8]) -> usize {
    page.iter()
        .rposition(|byte| *byte != 0)
        .map_or(0, |index| index + 1)
}

/// Returns the images to store for `pages`, which are sorted. A version of a block that is a prefix of the
/// next one needs none. Returns `None` if an image does not match its hash.
fn share_prefixes(
    pages: &[WrittenPage],
    images: Vec<PageImage>,
) -> Option<Vec<(PackedImage, PageImage)>> {
    let mut packed: Vec<(PackedImage, PageImage)> = Vec::new();
    // The page of the last element of `packed`, once it has been compared.
    let mut newer_page = None;
    for (page, image) in pages.iter().zip(images).rev() {
        let WrittenPage {
            relation,
            fork,
            block,
            lsn,
        } = *page;
        let is_same_block = |newer: &PackedImage| {
            (newer.relation, newer.fork, newer.block) == (relation, fork, block)
        };
        if let Some((newer, newer_image)) =
            packed.last_mut().filter(|(newer, _)| is_same_block(newer))
        {
            let newer_data = newer_page
                .take()
                .or_else(|| Some(newer_image.decompress()?.data))?;
            let data = image.decompress()?.data;
            let length = measure_page(&data);
            if newer_data[..length] == data[..length] {
                newer.writes.push((lsn, length as u16));
                newer_page = Some(newer_data);
                continue;
            }
            newer_page = Some(data);
        } else {
            newer_page = None;
        }
        let entry = PackedImage {
            relation,
            fork,
            block,
            hash: image.hash,
            stored_bytes: if image.hash == PageHash::ZERO_PAGE {
                0
            } else {
                image.data.len() as u16
            },
            writes: vec![(lsn, PAGE_SIZE as u16)],
        };
        packed.push((entry, image));
    }
    packed.reverse();
    Some(packed)
}

impl Archive<'_> {
    /// Archives `changes`, which are all those after `tip` and up to `lsn`, and advances `tip`.
    pub fn write_segment(
        &self,
        clients: &mut [StoreClient],
        tip: &mut Tip,
        mut changes: Vec<Change>,
        (lsn, observed_time): (Lsn, Timestamp),
    ) -> Result<SegmentName> {
        let mut pages = Vec::new();
        changes.retain(
            |&Change {
                 lsn,
                 relation,
                 kind,
             }| {
                let ChangeKind::Write { fork, block } = kind else {
                    return true;
                };
                pages.push(WrittenPage {
                    relation,
                    fork,
                    block,
                    lsn,
                });
                false
            },
        );
        pages.sort_unstable();
        let pack_pages = Vec::from_iter(pages.chunks(PACK_WRITE_COUNT));
        let written = map_with_workers(clients, &pack_pages, |client, pages| {
            self.write_pack(client, pages, lsn)
        })?;
        let ranges = self.list_missing_ranges(&changes)?;
        map_with_workers(clients, &ranges, |client, &(relation, name)| {
            self.copy_range(client, relation, name)
        })?;

        let (packs, wal_images): (Vec<_>, Vec<_>) = written.into_iter().unzip();
        let mut scan = tip.scan.clone();
        let marks = postgres::find_marks(&mut scan, &wal_images.concat())
            .ok_or_else(create_corruption_error)?;
        let images = packs.iter().flat_map(|pack: &Pack| &pack.images);
        let name = SegmentName {
            after_lsn: tip.point.lsn,
            byte_count: images.map(|image| u64::from(image.stored_bytes)).sum(),
            has_restore_point: marks.iter().any(|mark| mark.name.is_some()),
            point: Point {
                lsn,
                origin_lsn: tip.point.origin_lsn,
                observed_time,
                wal_end: scan.get_wal_end(),
                mark_time: (marks.iter().map(|mark| mark.time))
                    .fold(Timestamp(scan.get_last_time()), Timestamp::max),
            },
        };
        let mut skipped_lsns = self.confirm_log(&mut clients[0])?.history.skipped_lsns;
        skipped_lsns.retain(|lsns| lsns.start <= lsn && lsns.end > tip.point.lsn.next());
        let manifest = SegmentManifest {
            changes,
            packs,
            marks,
            skipped_lsns,
            scan,
        };
        self.repository
            .write_object(&self.series.format_path(&name), &manifest)?;
        *tip = Tip {
            point: name.point,
            scan: manifest.scan,
        };
        Ok(name)
    }

    /// Also returns the images that belong to PostgreSQL's WAL.
    fn write_pack(
        &self,
        client: &mut StoreClient,
        pages: &[WrittenPage],
        lsn: Lsn,
    ) -> Result<(Pack, Vec<(PackedImage, PageImage)>)> {
        let images = client.read_written_pages(self.series.database, pages)?;
        let mut packed = share_prefixes(pages, images).ok_or_else(create_corruption_error)?;
        let parts = Vec::from_iter(
            packed
                .iter()
                .map(|(entry, image)| &image.data[..entry.stored_bytes.into()]),
        );
        let name = PackName {
            lsn,
            random_id: rand::random(),
        };
        self.repository
            .write_bytes(&self.series.format_path(&name), parts.concat().into())?;
        let images = packed.iter().map(|(entry, _)| entry.clone()).collect();
        packed.retain(|(entry, _)| postgres::locate_wal_page(entry).is_some());
        Ok((Pack { name, images }, packed))
    }

    /// Returns the ranges from `lsn` on that existed at the first call. Only an earlier session can have
    /// left some, and the LSNs of later calls are higher.
    fn list_copied_ranges(&self, lsn: Lsn) -> Result<&BTreeSet<RangeName>> {
        if let Some(ranges) = self.copied_ranges.get() {
            return Ok(ranges);
        }
        let names = (self
            .repository
            .list_objects::<RangeName>(self.series)?
            .into_iter())
        .map(|(name, _)| name);
        Ok((self.copied_ranges).get_or_init(|| names.filter(|name| name.lsn >= lsn).collect()))
    }

    /// Returns the ranges of the builds in `changes` that the repository may lack.
    fn list_missing_ranges(&self, changes: &[Change]) -> Result<Vec<(RelationId, RangeName)>> {
        let mut missing = Vec::new();
        for &Change {
            lsn,
            relation,
            kind,
        } in changes
        {
            let ChangeKind::Create { fork_sizes, .. } = kind else {
                continue;
            };
            let mut ranges = BTreeSet::from_iter(split_relation(relation, fork_sizes, lsn));
            if ranges.len() > MAX_REPEATED_RANGE_COUNT {
                let copied_ranges = self.list_copied_ranges(lsn)?;
                ranges.retain(|name| !copied_ranges.contains(name));
            }
            missing.extend(ranges.into_iter().map(|name| (relation, name)));
        }
        Ok(missing)
    }
}

fn create_corruption_error() -> Error {
    let detail = "a logged page does not match its hash".into();
    Error::Client(StoreError::Corrupt { detail }.into())
}

#[cfg(test)]
mod tests {
    use pagestage_proto::{BlockNumber, Fork, Generation, RelationNumber};
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::layout::truncate_image;

    fn pack_versions(
        versions: &[(u32, Vec<u8>)],
    ) -> (Vec<PageImage>, Vec<(PackedImage, PageImage)>) {
        let create_page = |(index, (block, bytes)): (usize, &(u32, Vec<u8>))| {
            let page = WrittenPage {
                relation: RelationId {
                    number: RelationNumber(1),
                    generation: Generation(1),
                },
                fork: Fork::MAIN,
                block: BlockNumber(*block),
                lsn: Lsn(index as u64),
            };
            (
                page,
                PageImage::new(
                    [bytes, &vec![0; PAGE_SIZE - bytes.len()][..]]
                        .concat()
                        .into(),
                ),
            )
        };
        let (pages, images): (Vec<_>, Vec<_>) =
            versions.iter().enumerate().map(create_page).unzip();
        (images.clone(), share_prefixes(&pages, images).unwrap())
    }

    proptest! {
        #[test]
        fn each_write_is_restored_from_its_packed_image(mut versions in vec((0..3u32, vec(0..2u8, 0..5)), 0..20)) {
            versions.sort_by_key(|(block, _)| *block);
            let (images, packed) = pack_versions(&versions);
            let mut restored = vec![None; images.len()];
            for (entry, image) in &packed {
                for &(lsn, length) in &entry.writes {
                    prop_assert_eq!(entry.block.0, versions[lsn.0 as usize].0);
                    restored[lsn.0 as usize] = truncate_image(image, length.into());
                }
            }
            prop_assert_eq!(restored, Vec::from_iter(images.into_iter().map(Some)));
        }
    }

    #[test]
    fn appends_to_one_page_take_one_image() {
        let versions = Vec::from_iter((1..100).map(|length| (0, vec![7; length])));
        assert_eq!(pack_versions(&versions).1.len(), 1);
    }
}
