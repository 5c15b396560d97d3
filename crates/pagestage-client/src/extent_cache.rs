//! Locations of extents, which let a read ask a holder and a replica at the same time.
//!
//! They are hints. The replica's answer alone decides which pages are visible, so a stale location
//! costs a round trip and never a wrong page (journal/extent-reads.md).

use std::collections::BTreeMap;

use pagestage_proto::bulk::EXTENT_COPY_COUNT;
use pagestage_proto::{
    BlockNumber, BuildId, Digest, ExtentDescriptor, ExtentId, Fork, Generation, PageRange, Request,
    StoreNodeId,
};

/// A full listing takes 40 KiB and covers 4 GiB of pages, so this is 20 MiB for 2 TiB.
const MAX_LISTING_COUNT: usize = 512;

/// The part of an [`ExtentDescriptor`] that a read needs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct ExtentLocation {
    /// That of the relation's build, or of a rewrite (R10).
    generation: Generation,
    sequence: u32,
    digest: Digest,
    first_block: u32,
    end_block: u32,
    /// A shorter list of holders is repeated to fill the array.
    pub(crate) holders: [StoreNodeId; EXTENT_COPY_COUNT],
}

impl ExtentLocation {
    /// Returns `None` if `extent` has no holder.
    fn from_descriptor(extent: &ExtentDescriptor) -> Option<Self> {
        let holders = &extent.holders;
        (!holders.is_empty()).then(|| Self {
            generation: extent.id.build.generation,
            sequence: extent.id.sequence,
            digest: extent.digest,
            first_block: extent.first_block.0,
            end_block: extent.first_block.0.saturating_add(extent.block_count),
            holders: std::array::from_fn(|index| holders[index % holders.len()]),
        })
    }

    /// Returns the request for the blocks of `range` that the extent contains.
    pub(crate) fn to_request(self, range: PageRange) -> Request {
        let extent = ExtentId {
            build: BuildId {
                database: range.database,
                generation: self.generation,
            },
            sequence: self.sequence,
        };
        create_read_request(
            extent,
            self.digest,
            range.intersect(self.first_block..self.end_block),
        )
    }
}

pub(crate) fn create_read_request(extent: ExtentId, digest: Digest, range: PageRange) -> Request {
    Request::ReadExtent {
        extent,
        digest,
        first_block: range.first_block,
        block_count: range.block_count,
    }
}

/// Extents of a part of one fork, from one [`Request::ListExtents`].
struct Listing {
    locations: Box<[ExtentLocation]>,
    /// The value of [`ExtentCache::use_count`] at the last use.
    last_use: u64,
}

/// The most recently used listings, by their relation's generation and their first block.
#[derive(Default)]
pub(crate) struct ExtentCache {
    listings: BTreeMap<(BuildId, Fork, BlockNumber), Listing>,
    use_count: u64,
    /// The last [`Request::ListExtents`], until its response is inserted. No read waits for it.
    pub(crate) pending_request: Option<Request>,
}

impl ExtentCache {
    /// `relation` is [`PageRange::get_build`] of the relation that has `extents`.
    pub(crate) fn insert_listing(&mut self, relation: BuildId, extents: &[ExtentDescriptor]) {
        let (Some(first), Some(last)) = (extents.first(), extents.last()) else {
            return;
        };
        // An earlier listing of the same part starts later if rewrites have added extents since.
        let [first_key, last_key] =
            [first, last].map(|extent| (relation, extent.fork, extent.first_block));
        (self.listings).retain(|key, _| !(first_key..=last_key).contains(key));
        self.use_count += 1;
        let listing = Listing {
            locations: (extents.iter().filter_map(ExtentLocation::from_descriptor)).collect(),
            last_use: self.use_count,
        };
        (self.listings).insert(first_key, listing);
        if self.listings.len() > MAX_LISTING_COUNT {
            let oldest_use = self.listings.values().map(|listing| listing.last_use).min();
            (self.listings).retain(|_, listing| Some(listing.last_use) != oldest_use);
        }
    }

    /// Replaces the location of the first block of `extent`. Returns false if no listing has one.
    pub(crate) fn update_extent(&mut self, relation: BuildId, extent: &ExtentDescriptor) -> bool {
        let cached = self.find_location(relation, extent.fork, extent.first_block);
        (cached.zip(ExtentLocation::from_descriptor(extent)))
            .map(|(cached, current)| *cached = current)
            .is_some()
    }

    /// Returns the extents of `range` in order, up to the first block whose extent is not cached.
    pub(crate) fn locate_range(&mut self, range: PageRange) -> Vec<ExtentLocation> {
        let mut locations = Vec::new();
        let mut block = range.first_block;
        while block.0 - range.first_block.0 < range.block_count
            && let Some(location) = self.find_location(range.get_build(), range.fork, block)
        {
            block = BlockNumber(location.end_block);
            locations.push(*location);
        }
        locations
    }

    fn find_location(
        &mut self,
        build: BuildId,
        fork: Fork,
        block: BlockNumber,
    ) -> Option<&mut ExtentLocation> {
        let keys = (build, fork, BlockNumber(0))..=(build, fork, block);
        let (_, listing) = self.listings.range_mut(keys).next_back()?;
        let locations = &mut listing.locations;
        let index = locations.partition_point(|location| location.end_block <= block.0);
        let location = (locations.get_mut(index))
            .filter(|location| (location.first_block..location.end_block).contains(&block.0))?;
        self.use_count += 1;
        listing.last_use = self.use_count;
        Some(location)
    }
}

#[cfg(test)]
mod tests {
    use pagestage_proto::{DatabaseId, Generation, RelationId, RelationNumber};

    use super::*;

    fn create_range(first_block: u32, block_count: u32) -> PageRange {
        PageRange {
            database: DatabaseId(0),
            relation: RelationId {
                number: RelationNumber(1),
                generation: Generation(1),
            },
            fork: Fork::MAIN,
            first_block: BlockNumber(first_block),
            block_count,
        }
    }

    /// Returns the extent of the ten blocks from `10 * sequence`.
    fn create_extent(sequence: u32) -> ExtentDescriptor {
        let build = create_range(0, 0).get_build();
        ExtentDescriptor {
            id: ExtentId { build, sequence },
            fork: Fork::MAIN,
            first_block: BlockNumber(10 * sequence),
            block_count: 10,
            digest: Digest(0),
            stored_bytes: 0,
            holders: vec![StoreNodeId(0)],
        }
    }

    fn list_sequences(cache: &mut ExtentCache, first_block: u32, block_count: u32) -> Vec<u32> {
        let locations = cache.locate_range(create_range(first_block, block_count));
        locations.iter().map(|location| location.sequence).collect()
    }

    #[test]
    fn range_is_located_across_listings_up_to_a_gap() {
        let mut cache = ExtentCache::default();
        for sequences in [[1, 2], [3, 4], [6, 7]] {
            cache.insert_listing(
                create_range(0, 0).get_build(),
                &sequences.map(create_extent),
            );
        }
        assert_eq!(list_sequences(&mut cache, 10, 10), [1]);
        assert_eq!(list_sequences(&mut cache, 29, u32::MAX), [2, 3, 4]);
        assert!(list_sequences(&mut cache, 9, 1).is_empty());
        assert!(!cache.update_extent(create_range(0, 0).get_build(), &create_extent(5)));
    }

    #[test]
    fn least_recently_used_listing_is_evicted() {
        let mut cache = ExtentCache::default();
        for sequence in 0..=MAX_LISTING_COUNT as u32 {
            cache.insert_listing(create_range(0, 0).get_build(), &[create_extent(sequence)]);
            assert_eq!(list_sequences(&mut cache, 0, 1), [0]);
        }
        assert_eq!(cache.listings.len(), MAX_LISTING_COUNT);
        assert!(list_sequences(&mut cache, 10, 1).is_empty());
    }
}
