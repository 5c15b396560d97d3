//! Pages that name their own address and version.
//!
//! A page is a pure function of its [`PageLabel`], so a reader compares all of its bytes and relies
//! on none of the system's hashes.
//!
//! ```text
//! tag           magic | seed | label, XOR the seed's random stream
//! plain page    tag | more of that stream | one repeated word
//! slotted page  PostgreSQL's header and line pointers | zeros | rows of one length | tag
//! ```
//!
//! Half of the pages are slotted, so that both encodings of the default codec are in use. Compressed
//! files contain each tag literally: the start of a plain page is incompressible, and the tag is all
//! that the layout encoding of a slotted page does not store in columns.

use std::sync::LazyLock;

use memchr::memmem::Finder;
use pagestage_proto::{DatabaseId, Fork, Generation, PAGE_SIZE, Page, RelationId, RelationNumber};

use super::Blocks;

/// Distinguishes the writes of one page.
pub type Version = u64;
/// The version of an all-zero page.
pub const ZERO_VERSION: Version = 0;
/// The version of a page that was never written to the address from which it was read.
pub const INVALID_VERSION: Version = Version::MAX;

const MAGIC: [u8; 8] = *b"\xf3PgAudt\x9c";
const LABEL_WORD_COUNT: usize = 6;
const RANDOM_WORD_COUNT: usize = 256;
const TAG_BYTES: usize = 8 * (2 + LABEL_WORD_COUNT);
const ROW_BYTES: usize = 32;
/// The tag of a slotted page is its special space.
const SPECIAL_OFFSET: usize = PAGE_SIZE - TAG_BYTES;

/// The address and version of a page.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PageLabel {
    pub database: DatabaseId,
    pub relation: RelationId,
    pub fork: Fork,
    pub block: u32,
    pub version: Version,
}

/// One step of SplitMix64.
fn mix_word(word: u64) -> u64 {
    let word = word.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

fn compute_seed(words: [u64; LABEL_WORD_COUNT]) -> u64 {
    words.iter().fold(0, |seed, word| mix_word(seed ^ word))
}

fn compute_mask(seed: u64, index: usize) -> u64 {
    mix_word(seed ^ index.min(RANDOM_WORD_COUNT) as u64)
}

/// Returns a slotted page with `tag`, whose encoding is about as long as that of a plain page.
fn create_slotted_page(seed: u64, tag: &[u8]) -> Page {
    const POINTERS_OFFSET: usize = 24;
    let mut page = [0; PAGE_SIZE];
    let row_count = 160 + (seed >> 1) as usize % 64;
    let get_row_offset = |row: usize| SPECIAL_OFFSET - ROW_BYTES * (row + 1);
    let bounds = [
        POINTERS_OFFSET + 4 * row_count,
        get_row_offset(row_count - 1),
        SPECIAL_OFFSET,
    ];
    page[12..18].copy_from_slice(
        bounds
            .map(|bound| (bound as u16).to_le_bytes())
            .as_flattened(),
    );
    for row in 0..row_count {
        let (offset, random) = (get_row_offset(row), mix_word(!seed ^ row as u64));
        let pointer = (offset | 1 << 15 | ROW_BYTES << 17) as u32;
        page[POINTERS_OFFSET + 4 * row..][..4].copy_from_slice(&pointer.to_le_bytes());
        let sequence = (seed >> 40) * row as u64;
        let words = [sequence, !seed, random, mix_word(random) >> 48];
        page[offset..][..ROW_BYTES].copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
    }
    page[SPECIAL_OFFSET..].copy_from_slice(tag);
    page
}

impl PageLabel {
    fn new(database: DatabaseId, blocks: &Blocks, block: u32, version: Version) -> Self {
        Self {
            database,
            relation: blocks.relation,
            fork: blocks.fork,
            block,
            version,
        }
    }

    fn to_page(self) -> Page {
        let RelationId { number, generation } = self.relation;
        let label = [
            self.database.0.into(),
            number.0,
            generation.0,
            self.fork.0.into(),
            self.block.into(),
            self.version,
        ];
        let seed = compute_seed(label);
        let mut page = [0; PAGE_SIZE];
        let (words, _) = page.as_chunks_mut();
        (words[0], words[1]) = (MAGIC, seed.to_le_bytes());
        for (index, word) in words[2..].iter_mut().enumerate() {
            *word = (label.get(index).unwrap_or(&0) ^ compute_mask(seed, index)).to_le_bytes();
        }
        match seed % 2 {
            0 => page,
            _ => create_slotted_page(seed, &page[..TAG_BYTES]),
        }
    }

    fn from_page(page: &Page) -> Option<Self> {
        Self::from_bytes(page).or_else(|| Self::from_bytes(&page[SPECIAL_OFFSET..]))
    }

    /// Decodes the label at the start of `bytes`.
    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let words = bytes.as_chunks().0.get(1..2 + LABEL_WORD_COUNT)?;
        let seed = u64::from_le_bytes(words[0]);
        let label = std::array::from_fn(|index| {
            u64::from_le_bytes(words[1 + index]) ^ compute_mask(seed, index)
        });
        let [database, number, generation, fork, block, version] = label;
        (compute_seed(label) == seed).then_some(Self {
            database: DatabaseId(database as u32),
            relation: RelationId {
                number: RelationNumber(number),
                generation: Generation(generation),
            },
            fork: Fork(fork as u8),
            block: block as u32,
            version,
        })
    }
}

/// Returns `version` of each of `blocks`.
pub fn generate_pages(database: DatabaseId, blocks: &Blocks, version: Version) -> Vec<Page> {
    let generate_page = |block| PageLabel::new(database, blocks, block, version).to_page();
    blocks.range.clone().map(generate_page).collect()
}

/// Returns the version of each of `pages`, which were read from `blocks`.
pub fn identify_pages(database: DatabaseId, blocks: &Blocks, pages: &[Page]) -> Vec<Version> {
    let identify_page = |(block, page): (u32, &Page)| match PageLabel::from_page(page) {
        Some(PageLabel { version, .. })
            if PageLabel::new(database, blocks, block, version).to_page() == *page =>
        {
            version
        }
        _ if *page == [0; PAGE_SIZE] => ZERO_VERSION,
        _ => INVALID_VERSION,
    };
    blocks.range.clone().zip(pages).map(identify_page).collect()
}

/// Finds the pages in the contents of a file of any format.
pub fn find_labels(contents: &[u8]) -> impl Iterator<Item = PageLabel> {
    static FINDER: LazyLock<Finder<'static>> = LazyLock::new(|| Finder::new(&MAGIC));
    FINDER
        .find_iter(contents)
        .filter_map(|offset| PageLabel::from_bytes(&contents[offset..]))
}

#[cfg(test)]
mod tests {
    use pagestage_proto::{Codec, PageCompressor, PageImage};

    use super::*;

    const RELATION: RelationId = RelationId {
        number: RelationNumber(7),
        generation: Generation(9),
    };

    #[test]
    fn damaged_and_misdirected_pages_are_invalid() {
        let blocks = Blocks::new(RELATION, Fork::MAIN, 4..8);
        let mut pages = generate_pages(DatabaseId(1), &blocks, 55);
        assert_eq!(
            identify_pages(DatabaseId(2), &blocks, &pages),
            [INVALID_VERSION; 4]
        );
        pages[1][PAGE_SIZE - 1] ^= 1;
        pages[2] = pages[0];
        pages[3].fill(0);
        assert_eq!(
            identify_pages(DatabaseId(1), &blocks, &pages),
            [55, INVALID_VERSION, INVALID_VERSION, ZERO_VERSION]
        );
    }

    #[test]
    fn half_of_the_pages_get_the_layout_encoding_and_every_label_stays_literal() {
        const LAYOUT_ENCODING: u8 = 4;
        let blocks = Blocks::new(RELATION, Fork::MAIN, 0..2000);
        let pages = generate_pages(DatabaseId(1), &blocks, 55);
        assert_eq!(identify_pages(DatabaseId(1), &blocks, &pages), [55; 2000]);
        for codec in [Codec::default(), Codec::default().replace_zstd()] {
            let mut layout_count = 0;
            for (block, page) in (0..).zip(&pages) {
                let mut image = PageImage::new(page.to_vec().into());
                image.compress(&mut PageCompressor::new(codec));
                layout_count += usize::from(image.data[0] == LAYOUT_ENCODING);
                assert!((1500..2700).contains(&image.data.len()), "{image:?}");
                assert_eq!(
                    Vec::from_iter(find_labels(&image.data)),
                    [PageLabel::new(DatabaseId(1), &blocks, block, 55)]
                );
            }
            assert!((900..1100).contains(&layout_count), "{layout_count}");
        }
    }

    #[test]
    fn labels_are_found_at_any_offset() {
        let blocks = Blocks::new(RELATION, Fork(1), 4..5);
        let pages = generate_pages(DatabaseId(1), &blocks, 55);
        let contents = [b"odd", pages.as_flattened(), &MAGIC].concat();
        assert_eq!(
            Vec::from_iter(find_labels(&contents)),
            [PageLabel::new(DatabaseId(1), &blocks, 4, 55)]
        );
    }
}
