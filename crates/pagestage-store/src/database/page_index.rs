//! The index of logged images: a persistent tree whose leaves are packed arrays of entries.
//!
//! Neighbouring entries differ little in everything but their hash, so a leaf stores each field as
//! an offset from its minimum, in as few bytes as the leaf needs. A change repacks one leaf. See
//! journal/database-catalog.md for the measurements.

use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use imbl::OrdMap;
use pagestage_proto::{BlockNumber, Fork, Lsn, PAGE_SIZE, PageHash};
use serde::{Deserialize, Serialize};

use super::images::{FileId, StoredImage};

const MAX_LEAF_ENTRIES: usize = 64;

/// A leaf that a removal makes smaller than this is merged with its successor.
const MIN_LEAF_ENTRIES: usize = MAX_LEAF_ENTRIES * 3 / 8;

/// Twice the largest `image_file_size`.
const MAX_FILE_BYTES: u64 = 1 << 41;

/// A position below this is the index of an aligned raw image after the file's header. Format
/// version 2 has no other kind. A higher one holds an offset and a length.
const FIRST_BYTE_POSITION: u64 = MAX_FILE_BYTES / PAGE_BYTES;

const PAGE_BYTES: u64 = PAGE_SIZE as u64;

/// Fork and block, LSN, file, position and hash.
const FIELD_COUNT: usize = 5;

/// Every field is read and written as a whole word, so the last row is followed by this many bytes.
const WORD_BYTES: usize = size_of::<u64>();

/// Names the image that the record at `lsn` wrote to a block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct PageVersion {
    pub fork: Fork,
    pub block: BlockNumber,
    pub lsn: Lsn,
}

impl PageVersion {
    /// The `lsn` of a build's images. It precedes every record, so a commit rewrites no key.
    pub const BUILD_LSN: Lsn = Lsn(0);

    pub fn is_same_block(&self, other: &Self) -> bool {
        (self.fork, self.block) == (other.fork, other.block)
    }
}

/// One entry of a [`PageIndex`].
pub(super) type PageEntry = (PageVersion, StoredImage);

type Fields = [u64; FIELD_COUNT];

fn encode_position(image: &StoredImage) -> u64 {
    match u64::from(image.length) {
        0 => 0,
        PAGE_BYTES if image.offset.is_multiple_of(PAGE_BYTES) => image.offset / PAGE_BYTES - 1,
        length => FIRST_BYTE_POSITION + image.offset * PAGE_BYTES + length - 1,
    }
}

/// Returns the offset and the length.
fn decode_position(position: u64) -> (u64, u16) {
    match position.checked_sub(FIRST_BYTE_POSITION) {
        None => ((position + 1) * PAGE_BYTES, PAGE_SIZE as u16),
        Some(bytes) => (bytes / PAGE_BYTES, (bytes % PAGE_BYTES) as u16 + 1),
    }
}

fn split_entry((version, image): &PageEntry) -> Fields {
    let page = u64::from(version.fork.0) << u32::BITS | u64::from(version.block.0);
    [
        page,
        version.lsn.0,
        image.file.0.into(),
        encode_position(image),
        image.hash.0,
    ]
}

fn join_fields([page, lsn, file, position, hash]: Fields) -> PageEntry {
    let version = PageVersion {
        fork: Fork((page >> u32::BITS) as u8),
        block: BlockNumber(page as u32),
        lsn: Lsn(lsn),
    };
    let (offset, length) = match PageHash(hash) {
        PageHash::ZERO_PAGE => (0, 0),
        _ => decode_position(position),
    };
    let image = StoredImage {
        hash: PageHash(hash),
        file: FileId(file as u32),
        offset,
        length,
    };
    (version, image)
}

/// Sorted entries as rows of equal size.
#[derive(Debug, Serialize, Deserialize)]
struct Leaf {
    minimums: Fields,
    field_bytes: [u8; FIELD_COUNT],
    row_bytes: u8,
    entry_count: u16,
    #[serde(with = "serde_bytes")]
    rows: Box<[u8]>,
}

impl Leaf {
    /// `entries` must be sorted and not empty.
    fn pack_entries(entries: &[PageEntry]) -> Self {
        let (mut minimums, mut maximums) = ([u64::MAX; FIELD_COUNT], [0; FIELD_COUNT]);
        for fields in entries.iter().map(split_entry) {
            minimums = std::array::from_fn(|index| fields[index].min(minimums[index]));
            maximums = std::array::from_fn(|index| fields[index].max(maximums[index]));
        }
        let field_bytes = std::array::from_fn(|index| {
            (u64::BITS - (maximums[index] - minimums[index]).leading_zeros()).div_ceil(8) as u8
        });
        let row_bytes = field_bytes.iter().sum();
        let mut rows = vec![0; entries.len() * usize::from(row_bytes) + WORD_BYTES];
        let mut offset = 0;
        for fields in entries.iter().map(split_entry) {
            for (index, field) in fields.into_iter().enumerate() {
                let word = (field - minimums[index]).to_le_bytes();
                rows[offset..offset + WORD_BYTES].copy_from_slice(&word);
                offset += usize::from(field_bytes[index]);
            }
        }
        Self {
            minimums,
            field_bytes,
            row_bytes,
            entry_count: entries.len() as u16,
            rows: rows.into(),
        }
    }

    /// Returns whether every entry can be read, and the entries ascend from `key`.
    fn is_well_formed(&self, key: &PageVersion) -> bool {
        let (entry_count, row_bytes) = (usize::from(self.entry_count), usize::from(self.row_bytes));
        entry_count > 0
            && self.field_bytes.map(usize::from).iter().sum::<usize>() == row_bytes
            && self.rows.len() == entry_count * row_bytes + WORD_BYTES
            && self.get_entry(0).0 == *key
            && self
                .iter_entries()
                .is_sorted_by(|entry, next| entry.0 < next.0)
            && self.iter_entries().all(|(version, image)| {
                version.fork.to_index().is_some()
                    && (image.is_zero() || (PAGE_BYTES..MAX_FILE_BYTES).contains(&image.offset))
            })
    }

    #[inline]
    fn get_entry(&self, entry_index: usize) -> PageEntry {
        let mut offset = entry_index * usize::from(self.row_bytes);
        let mut fields = self.minimums;
        for (field, byte_count) in fields.iter_mut().zip(self.field_bytes) {
            let word = self.rows[offset..].first_chunk().expect("rows are padded");
            let mask = !u64::MAX.unbounded_shl(8 * u32::from(byte_count));
            *field = field.wrapping_add(u64::from_le_bytes(*word) & mask);
            offset += usize::from(byte_count);
        }
        join_fields(fields)
    }

    /// Returns the highest LSN that the width of its field allows.
    fn get_lsn_bound(&self) -> Lsn {
        let mask = !u64::MAX.unbounded_shl(8 * u32::from(self.field_bytes[1]));
        Lsn(self.minimums[1].saturating_add(mask))
    }

    fn iter_entries(&self) -> impl Iterator<Item = PageEntry> {
        (0..self.entry_count.into()).map(|index| self.get_entry(index))
    }

    /// Returns the last entry up to `version`, which must not precede the first entry.
    fn find_floor(&self, version: &PageVersion) -> PageEntry {
        let (mut first_index, mut end_index) = (0, usize::from(self.entry_count));
        while end_index - first_index > 1 {
            let index = usize::midpoint(first_index, end_index);
            if self.get_entry(index).0 <= *version {
                first_index = index;
            } else {
                end_index = index;
            }
        }
        self.get_entry(first_index)
    }
}

/// The logged images of one relation or build. A clone takes constant time.
#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub(super) struct PageIndex {
    /// Each leaf's key is the version of its first entry.
    #[serde(deserialize_with = "super::map_format::deserialize_map")]
    leaves: OrdMap<PageVersion, Arc<Leaf>>,
}

impl PageIndex {
    /// Checks a decoded index. The other methods may panic on one that fails this.
    pub fn is_well_formed(&self) -> bool {
        self.leaves
            .iter()
            .all(|(key, leaf)| leaf.is_well_formed(key))
    }

    /// Returns the last entry up to `version`.
    pub fn find_floor(&self, version: &PageVersion) -> Option<PageEntry> {
        Some(self.leaves.get_prev(version)?.1.find_floor(version))
    }

    pub fn get(&self, version: &PageVersion) -> Option<StoredImage> {
        let (found, image) = self.find_floor(version)?;
        (found == *version).then_some(image)
    }

    pub fn iter(&self) -> impl Iterator<Item = PageEntry> {
        self.leaves.values().flat_map(|leaf| leaf.iter_entries())
    }

    /// Yields the entries whose images occupy space in a file.
    pub fn iter_stored_entries(&self) -> impl Iterator<Item = PageEntry> {
        self.iter().filter(|(_, image)| !image.is_zero())
    }

    /// Yields the entries after `cursor`, or all without one.
    pub fn iter_after(&self, cursor: Option<PageVersion>) -> impl Iterator<Item = PageEntry> {
        let first_leaf = cursor.and_then(|version| self.leaves.get_prev(&version));
        let later_leaves = self
            .leaves
            .range((cursor.map_or(Unbounded, Excluded), Unbounded));
        (first_leaf.into_iter().chain(later_leaves))
            .flat_map(|(_, leaf)| leaf.iter_entries())
            .filter(move |(version, _)| Some(*version) > cursor)
    }

    /// Yields the versions after `cursor`, without the leaves that cannot have an LSN above `lsn`.
    pub fn iter_recent(
        &self,
        cursor: Option<PageVersion>,
        lsn: Lsn,
    ) -> impl Iterator<Item = PageVersion> {
        let first_leaf = cursor.and_then(|version| self.leaves.get_prev(&version));
        let later_leaves = (self.leaves).range((cursor.map_or(Unbounded, Excluded), Unbounded));
        (first_leaf.into_iter().chain(later_leaves))
            .filter(move |(_, leaf)| leaf.get_lsn_bound() > lsn)
            .flat_map(|(_, leaf)| leaf.iter_entries().map(|(version, _)| version))
            .filter(move |version| Some(*version) > cursor)
    }

    /// Yields the entries from `first` on.
    pub fn iter_from(&self, first: PageVersion) -> impl Iterator<Item = PageEntry> {
        (self.get(&first).map(|image| (first, image)).into_iter())
            .chain(self.iter_after(Some(first)))
    }

    /// Sets the image of `version`, and returns the one that it replaces.
    pub fn insert(&mut self, version: PageVersion, image: StoredImage) -> Option<StoredImage> {
        let mut entries = self.unpack_leaf(&version);
        let key = entries.first().map(|entry| entry.0);
        let replaced = match entries.binary_search_by_key(&version, |entry| entry.0) {
            Ok(index) => Some(std::mem::replace(&mut entries[index].1, image)),
            // Splitting the last leaf would leave every leaf of an ascending load half empty.
            Err(MAX_LEAF_ENTRIES) if self.leaves.get_next(&version).is_none() => {
                self.replace_leaf(None, &[(version, image)]);
                return None;
            }
            Err(index) => {
                entries.insert(index, (version, image));
                None
            }
        };
        self.replace_leaf(key, &entries);
        replaced
    }

    /// Removes `versions`, which must ascend, and repacks each of their leaves once.
    pub fn remove_all(&mut self, mut versions: &[PageVersion]) {
        while let Some(first) = versions.first() {
            let mut entries = self.unpack_leaf(first);
            let (Some(&(key, _)), Some(&(last, _))) = (entries.first(), entries.last()) else {
                return;
            };
            let count = versions.partition_point(|version| *version <= last).max(1);
            let removed = versions.split_off(..count).expect("count is in bounds");
            entries.retain(|entry| removed.binary_search(&entry.0).is_err());
            if (1..MIN_LEAF_ENTRIES).contains(&entries.len())
                && let Some((&next_key, next_leaf)) =
                    self.leaves.range((Excluded(key), Unbounded)).next()
            {
                entries.extend(next_leaf.iter_entries());
                self.leaves.remove(&next_key);
            }
            self.replace_leaf(Some(key), &entries);
        }
    }

    /// Returns the entries of the leaf to which `version` belongs.
    fn unpack_leaf(&self, version: &PageVersion) -> Vec<PageEntry> {
        let mut entries = Vec::with_capacity(MAX_LEAF_ENTRIES + 1);
        if let Some((_, leaf)) =
            (self.leaves.get_prev(version)).or_else(|| self.leaves.get_next(version))
        {
            entries.extend(leaf.iter_entries());
        }
        entries
    }

    /// Replaces the leaf at `key` with as few leaves of equal size as hold `entries`.
    fn replace_leaf(&mut self, key: Option<PageVersion>, entries: &[PageEntry]) {
        if let Some(key) = key
            && entries.first().is_none_or(|entry| entry.0 != key)
        {
            self.leaves.remove(&key);
        }
        if entries.is_empty() {
            return;
        }
        let leaf_count = entries.len().div_ceil(MAX_LEAF_ENTRIES);
        for chunk in entries.chunks(entries.len().div_ceil(leaf_count)) {
            self.leaves
                .insert(chunk[0].0, Arc::new(Leaf::pack_entries(chunk)));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::time::Instant;

    use pagestage_proto::{decode, encode};
    use rand::rngs::SmallRng;
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const SLOTS_PER_FILE: u32 = 16_384;

    /// Returns the entry of the `sequence`th image that a replica stores.
    fn make_entry(block: u32, lsn: u64, sequence: u32) -> PageEntry {
        let (file, slot) = (sequence / SLOTS_PER_FILE, sequence % SLOTS_PER_FILE);
        let hash = u64::from(sequence + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        join_fields([block.into(), lsn, file.into(), slot.into(), hash])
    }

    #[test]
    fn index_matches_a_sorted_map() {
        for seed in 0..16 {
            let mut random = SmallRng::seed_from_u64(seed);
            // Each seed gives every field another width, from none to eight bytes.
            let scales: Fields = std::array::from_fn(|index| {
                (u64::MAX >> 5).unbounded_shr(random.random_range(0..8 + u32::from(index > 1)) * 8)
            });
            let (mut index, mut model) = (PageIndex::default(), BTreeMap::new());
            for insert_ratio in [0.9, 0.5, 0.0, 0.0, 0.7] {
                let (snapshot, snapshot_model) = (index.clone(), model.clone());
                for _ in 0..2000 {
                    let mut fields = scales.map(|scale| scale * random.random_range(0..32));
                    if fields[3] >= FIRST_BYTE_POSITION {
                        // No image starts in the header.
                        fields[3] += PAGE_BYTES * PAGE_BYTES;
                    }
                    let (version, image) = join_fields(fields);
                    if random.random_bool(insert_ratio) {
                        assert_eq!(index.insert(version, image), model.insert(version, image));
                    } else {
                        let count = random.random_range(0..100) / 99 * 100;
                        let successors = model.range((Excluded(version), Unbounded)).take(count);
                        let mut removed = vec![version];
                        removed.extend(successors.map(|(key, _)| *key));
                        index.remove_all(&removed);
                        model.retain(|key, _| removed.binary_search(key).is_err());
                    }
                    let copy_entry = |(version, image): (&_, &_)| (*version, *image);
                    assert_eq!(index.get(&version), model.get(&version).copied());
                    let floor = model.range(..=version).next_back();
                    assert_eq!(index.find_floor(&version), floor.map(copy_entry));
                    let successor = model.range((Excluded(version), Unbounded)).next();
                    assert_eq!(
                        index.iter_after(Some(version)).next(),
                        successor.map(copy_entry)
                    );
                }
                assert!(snapshot.iter().eq(snapshot_model));
                index = decode(&encode(&index)).unwrap();
                assert!(index.iter_after(None).eq(model.clone()));
            }
        }
    }

    #[test]
    fn position_keeps_every_offset_and_length() {
        let last_offset = MAX_FILE_BYTES - PAGE_BYTES;
        for offset in [PAGE_BYTES, PAGE_BYTES + 1, last_offset, last_offset + 1] {
            for length in 1..=PAGE_SIZE as u16 {
                let image = StoredImage {
                    offset,
                    length,
                    ..StoredImage::default()
                };
                assert_eq!(decode_position(encode_position(&image)), (offset, length));
            }
        }
    }

    #[test]
    fn compressed_versions_of_one_block_take_few_bytes_each() {
        let (mut index, mut offset) = (PageIndex::default(), PAGE_BYTES);
        for sequence in 0..64_000 {
            let (version, image) = make_entry(sequence / 16, sequence.into(), sequence);
            let length = 60 * (1 + sequence as u16 % 16);
            index.insert(
                version,
                StoredImage {
                    offset,
                    length,
                    ..image
                },
            );
            offset += u64::from(length);
        }
        assert!(encode(&index).len() < 15 * 64_000);
    }

    #[test]
    fn leaves_stay_full_after_an_ascending_load_and_merge_after_removals() {
        let entries = Vec::from_iter((0..64_000).map(|block| make_entry(block, 0, block)));
        let mut index = PageIndex::default();
        for (version, image) in &entries {
            index.insert(*version, *image);
        }
        assert_eq!(index.leaves.len(), entries.len() / MAX_LEAF_ENTRIES);
        assert!(encode(&index).len() < 11 * entries.len());
        for (version, _) in entries.iter().filter(|entry| entry.0.block.0 % 50 != 0) {
            index.remove_all(&[*version]);
        }
        assert!(index.iter().eq(entries.iter().copied().step_by(50)));
        assert!(index.leaves.len() <= entries.len() / 50 / MIN_LEAF_ENTRIES + 1);
    }

    fn get_resident_bytes() -> u64 {
        let statistics = std::fs::read_to_string("/proc/self/statm").unwrap();
        statistics
            .split(' ')
            .nth(1)
            .unwrap()
            .parse::<u64>()
            .unwrap()
            * 4096
    }

    #[test]
    #[ignore = "a measurement for journal/database-catalog.md"]
    fn measure_ten_million_pages() {
        const PAGE_COUNT: u32 = 10_000_000;
        let ascending_blocks = Vec::from_iter(0..PAGE_COUNT);
        let mut random_blocks = ascending_blocks.clone();
        random_blocks.shuffle(&mut SmallRng::seed_from_u64(0));
        // Nothing is freed, or the next index would reuse memory that is already resident.
        let mut indexes = Vec::new();
        for (label, blocks, lsn_step) in [
            ("build", &ascending_blocks, 0),
            ("random writes", &random_blocks, 1),
        ] {
            let (start_bytes, start_time) = (get_resident_bytes(), Instant::now());
            let mut index = PageIndex::default();
            for (sequence, block) in (0..).zip(blocks) {
                let (version, image) = make_entry(*block, u64::from(sequence) * lsn_step, sequence);
                index.insert(version, image);
            }
            let insert_time = start_time.elapsed() / PAGE_COUNT;
            let memory_megabytes = (get_resident_bytes() - start_bytes) / 1_000_000;

            let start_time = Instant::now();
            for block in &random_blocks {
                let floor = index.find_floor(&make_entry(*block, u64::MAX, 0).0);
                assert_eq!(floor.unwrap().0.block.0, *block);
            }
            let (lookup_time, start_time) = (start_time.elapsed() / PAGE_COUNT, Instant::now());
            let encoded = encode(&index);
            let (encode_time, start_time) = (start_time.elapsed(), Instant::now());
            indexes.extend([decode(&encoded).unwrap(), index]);
            println!(
                "{label}: memory {memory_megabytes} MB, insert {insert_time:?}, lookup \
                 {lookup_time:?}, checkpoint {} MB, encode {encode_time:.2?}, decode {:.2?}",
                encoded.len() / 1_000_000,
                start_time.elapsed()
            );
        }
    }
}
