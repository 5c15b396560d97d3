//! Page contents as a function of a seed, a block and a version, so that any process can
//! recompute and check any page.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use pagestage_proto::{BlockNumber, PAGE_SIZE, Page};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::random::derive_seed;

const TUPLE_WORDS: usize = 8;
const TUPLE_SIZE: usize = TUPLE_WORDS * size_of::<u64>();
/// Where a page has its seed, block and version, which identify a misplaced or stale page in an
/// error message. These offsets leave the fields intact that describe a PostgreSQL page's layout.
const KEY_OFFSETS: [usize; 16] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 20, 21, 22, 23];

/// The source of a relation's pages.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(
    untagged,
    expecting = "expected \"spatial\", \"vector\", \"incompressible\", { file } or { fill, repetition, entropy }"
)]
pub enum Content {
    Preset(ContentPreset),
    Custom(ContentParameters),
    File(ContentFile),
}

/// A file of pages, such as a relation of PostgreSQL. It repeats to fill a larger relation.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ContentFile {
    pub file: PathBuf,
}

/// Parameters that reproduce the per-page compression ratios of real PostgreSQL indexes.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ContentPreset {
    /// A sorted GiST build: lz4 1.55, zstd level 1 2.00.
    Spatial,
    /// HNSW: lz4 1.17, zstd level 1 1.26.
    Vector,
    Incompressible,
}

/// A page is a sequence of 64-byte tuples followed by zeros. All parameters are from 0 to 1.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ContentParameters {
    /// Fraction of the page that tuples occupy.
    pub fill: f64,
    /// Fraction of each tuple that is a prefix common to the page. Short matches between literals
    /// make a codec work as it does on real pages; it would skip over purely random bytes.
    #[serde(default)]
    pub repetition: f64,
    /// Fraction of the remaining bits of a tuple that are random.
    pub entropy: f64,
}

impl Default for Content {
    fn default() -> Self {
        Self::Preset(ContentPreset::Spatial)
    }
}

impl ContentPreset {
    fn get_parameters(self) -> ContentParameters {
        let (fill, repetition, entropy) = match self {
            Self::Spatial => (0.89, 0.36, 0.79),
            Self::Vector => (0.92, 0.14, 0.93),
            Self::Incompressible => (1.0, 0.0, 1.0),
        };
        ContentParameters {
            fill,
            repetition,
            entropy,
        }
    }
}

/// Names one version of one page. Version 0 is the unwritten, all-zero page.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PageKey {
    /// Distinguishes runs, databases and relation generations.
    pub seed: u64,
    pub block: BlockNumber,
    pub version: u32,
}

impl PageKey {
    fn write_to(self, page: &mut Page) {
        let position = u64::from(self.block.0) << 32 | u64::from(self.version);
        let bytes = (u128::from(self.seed) << 64 | u128::from(position)).to_le_bytes();
        for (offset, byte) in KEY_OFFSETS.into_iter().zip(bytes) {
            page[offset] = byte;
        }
    }

    /// Returns the key in the header of `page`, without checking the rest of the page.
    pub fn decode(page: &Page) -> Self {
        let header = u128::from_le_bytes(KEY_OFFSETS.map(|offset| page[offset]));
        Self {
            seed: (header >> 64) as u64,
            block: BlockNumber((header >> 32) as u32),
            version: header as u32,
        }
    }
}

/// A page that differs from the expected one. Equal keys mean that its body is corrupt.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("wrong page contents: expected {expected:?}, and the page's header has {actual:?}")]
pub struct PageMismatch {
    pub expected: PageKey,
    pub actual: PageKey,
}

/// Generates and checks pages of one [`Content`].
#[derive(Debug, Clone)]
pub struct PageGenerator(PageSource);

#[derive(Debug, Clone)]
enum PageSource {
    Tuples(TupleGenerator),
    File { file: Arc<File>, page_count: u64 },
}

impl PageSource {
    fn open_file(path: &Path) -> io::Result<Self> {
        let file = Arc::new(File::open(path)?);
        let metadata = file.metadata()?;
        let (size, page_count) = (metadata.len(), metadata.len() / PAGE_SIZE as u64);
        if !metadata.is_file() || page_count == 0 || !size.is_multiple_of(PAGE_SIZE as u64) {
            return Err(io::Error::other(format!(
                "it must be a file of one or more pages of {PAGE_SIZE} bytes, and has {size} bytes"
            )));
        }
        Ok(Self::File { file, page_count })
    }
}

#[derive(Debug, Clone)]
struct TupleGenerator {
    tuple_count: usize,
    /// Per tuple word, the bits of the common prefix.
    prefix_masks: [u64; TUPLE_WORDS],
    /// Per tuple word, the random bits.
    random_masks: [u64; TUPLE_WORDS],
}

impl TupleGenerator {
    fn new(parameters: ContentParameters) -> Self {
        let ContentParameters {
            fill,
            repetition,
            entropy,
        } = parameters;
        let prefix_size = (repetition * TUPLE_SIZE as f64).round() as usize;
        let count_random_bits =
            |byte_count: usize| (byte_count as f64 * entropy * 8.0).round() as u32;
        let mut generator = Self {
            tuple_count: (fill * (PAGE_SIZE / TUPLE_SIZE) as f64).round() as usize,
            prefix_masks: [0; TUPLE_WORDS],
            random_masks: [0; TUPLE_WORDS],
        };
        for offset in 0..TUPLE_SIZE {
            let (word, shift) = (offset / 8, offset % 8 * 8);
            if offset < prefix_size {
                generator.prefix_masks[word] |= 0xff << shift;
            } else {
                let bit_count = count_random_bits(offset + 1) - count_random_bits(offset);
                generator.random_masks[word] |= ((1 << bit_count) - 1) << shift;
            }
        }
        generator
    }

    fn fill_page(&self, key: PageKey, page: &mut Page) {
        let seed = derive_seed([key.seed, key.block.0.into(), key.version.into()]);
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let prefix = self.prefix_masks.map(|mask| rng.next_u64() & mask);
        let (tuples, free_space) = page.split_at_mut(self.tuple_count * TUPLE_SIZE);
        for tuple in tuples.as_chunks_mut::<TUPLE_SIZE>().0 {
            for (index, word) in tuple.as_chunks_mut().0.iter_mut().enumerate() {
                *word = (prefix[index] | rng.next_u64() & self.random_masks[index]).to_le_bytes();
            }
        }
        free_space.fill(0);
    }
}

impl PageGenerator {
    /// Fails if the file of `content` is unreadable or does not consist of whole pages.
    pub fn new(content: &Content) -> io::Result<Self> {
        Ok(Self(match content {
            Content::Preset(preset) => {
                PageSource::Tuples(TupleGenerator::new(preset.get_parameters()))
            }
            Content::Custom(parameters) => PageSource::Tuples(TupleGenerator::new(*parameters)),
            Content::File(ContentFile { file }) => {
                PageSource::open_file(file).map_err(|error| {
                    io::Error::other(format!("content.file {}: {error}", file.display()))
                })?
            }
        }))
    }

    /// Overwrites `page` with the contents that `key` names.
    ///
    /// # Panics
    /// If the content's file has become unreadable or shorter.
    pub fn fill_page(&self, key: PageKey, page: &mut Page) {
        if key.version == 0 {
            page.fill(0);
            return;
        }
        match &self.0 {
            PageSource::Tuples(generator) => generator.fill_page(key, page),
            PageSource::File { file, page_count } => {
                let index = (u64::from(key.block.0) + u64::from(key.version)) % page_count;
                (file.read_exact_at(page, index * PAGE_SIZE as u64))
                    .expect("content.file does not change during a run");
            }
        }
        key.write_to(page);
    }

    /// Compares every byte of `page` with the contents that `key` names.
    pub fn check_page(&self, key: PageKey, page: &Page) -> Result<(), PageMismatch> {
        let mut expected_page = [0; PAGE_SIZE];
        self.fill_page(key, &mut expected_page);
        if *page == expected_page {
            return Ok(());
        }
        Err(PageMismatch {
            expected: key,
            actual: PageKey::decode(page),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: PageKey = PageKey {
        seed: 9,
        block: BlockNumber(4),
        version: 2,
    };

    fn generate_page(preset: ContentPreset, key: PageKey) -> Page {
        let mut page = [0xaa; PAGE_SIZE];
        PageGenerator::new(&Content::Preset(preset))
            .unwrap()
            .fill_page(key, &mut page);
        page
    }

    #[test]
    fn check_detects_stale_misplaced_and_corrupt_pages() {
        let generator = PageGenerator::new(&Content::default()).unwrap();
        let page = generate_page(ContentPreset::Spatial, KEY);
        assert_eq!(generator.check_page(KEY, &page), Ok(()));
        for expected in [
            PageKey { seed: 10, ..KEY },
            PageKey {
                block: BlockNumber(5),
                ..KEY
            },
            PageKey { version: 3, ..KEY },
            PageKey { version: 0, ..KEY },
        ] {
            assert_eq!(
                generator.check_page(expected, &page),
                Err(PageMismatch {
                    expected,
                    actual: KEY
                })
            );
        }
        for offset in [0, 100, PAGE_SIZE - 1] {
            let mut corrupt_page = page;
            corrupt_page[offset] ^= 1;
            assert!(generator.check_page(KEY, &corrupt_page).is_err());
        }
    }

    #[test]
    fn file_content_repeats_its_pages_and_keeps_their_layout_fields() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let content = Content::File(ContentFile {
            file: file.path().into(),
        });
        for invalid_size in [0, PAGE_SIZE + 1] {
            std::fs::write(&file, vec![0; invalid_size]).unwrap();
            let message = PageGenerator::new(&content).unwrap_err().to_string();
            assert!(message.contains(&format!("has {invalid_size} bytes")));
        }
        std::fs::write(&file, [[7; PAGE_SIZE], [8; PAGE_SIZE]].concat()).unwrap();
        let generator = PageGenerator::new(&content).unwrap();
        for (block, expected_byte) in [(0, 7), (1, 8), (2, 7)] {
            let key = PageKey {
                block: BlockNumber(block),
                ..KEY
            };
            let mut page = [0; PAGE_SIZE];
            generator.fill_page(key, &mut page);
            assert_eq!(page[12..20], [expected_byte; 8]);
            assert_eq!(page[24..], [expected_byte; PAGE_SIZE - 24]);
            assert_eq!(generator.check_page(KEY, &page).unwrap_err().actual, key);
        }
    }

    #[test]
    fn version_zero_is_the_zero_page() {
        let page = generate_page(ContentPreset::Vector, PageKey { version: 0, ..KEY });
        assert_eq!(page, [0; PAGE_SIZE]);
    }

    #[test]
    fn presets_have_the_documented_compression_ratios() {
        const PAGE_COUNT: u32 = 64;
        for (preset, expected_ratios) in [
            (ContentPreset::Spatial, [1.55, 2.00]),
            (ContentPreset::Vector, [1.17, 1.26]),
            (ContentPreset::Incompressible, [1.0, 1.0]),
        ] {
            let mut compressed_sizes = [0, 0];
            for version in 1..=PAGE_COUNT {
                let page = generate_page(preset, PageKey { version, ..KEY });
                compressed_sizes[0] += lz4_flex::block::compress(&page).len();
                compressed_sizes[1] += zstd::bulk::compress(&page, 1).unwrap().len();
            }
            let ratios =
                compressed_sizes.map(|size| f64::from(PAGE_COUNT) * PAGE_SIZE as f64 / size as f64);
            for (ratio, expected_ratio) in ratios.into_iter().zip(expected_ratios) {
                assert!(
                    (ratio / expected_ratio - 1.0).abs() < 0.02,
                    "{preset:?}: {ratios:?}"
                );
            }
        }
    }
}
