//! Compression of single pages, for extents and for logged images.

use std::cell::RefCell;

use pagestage_codec::{PageDecoder, PageEncoder};
use serde::{Deserialize, Serialize};

use crate::{PAGE_SIZE, PageHash, hash_page};

const ENCODING_ZERO: u8 = 0;
const ENCODING_RAW: u8 = 1;
const ENCODING_LZ4: u8 = 2;
const ENCODING_ZSTD: u8 = 3;
pub(crate) const ENCODING_LAYOUT: u8 = 4;

const ZSTD_LEVEL: i32 = 1;
/// A page that compresses to more than this is stored raw, which is cheaper to read.
pub(crate) const MAX_COMPRESSED_BYTES: usize = PAGE_SIZE - PAGE_SIZE / 32;
/// After this many incompressible pages in a row, compression is tried on one page in this many.
const INCOMPRESSIBLE_PROBE_INTERVAL: u32 = 8;
/// After a page on which the layout encoding beats zstd, this many use it without a comparison.
const UNCOMPARED_PAGE_COUNT: u32 = 255;

/// How pages are compressed. journal/extent-codec.md has the measurements.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Codec {
    /// Costs no CPU. Not the default because it stores the most bytes; use it for encrypted pages.
    None,
    /// Costs less CPU than zstd and stores more bytes. Use it when the compute node's CPU, rather
    /// than the network or the store's disks, limits the publish rate.
    Lz4,
    /// zstd at level 1, for every page.
    Zstd,
    /// Uses the layout of PostgreSQL's slotted pages, and zstd for other pages and where that is
    /// smaller (journal/layout-codec.md).
    #[default]
    Layout,
    /// [`Self::Layout`] with lz4 in place of zstd.
    LayoutLz4,
}

impl Codec {
    /// Returns the codec that differs from this one only in using lz4 in place of zstd.
    pub fn replace_zstd(self) -> Self {
        match self {
            Self::Zstd => Self::Lz4,
            Self::Layout => Self::LayoutLz4,
            Self::None | Self::Lz4 | Self::LayoutLz4 => self,
        }
    }
}

/// The compression state that one thread reuses for each page.
pub struct PageCompressor {
    codec: Codec,
    compressor: zstd::bulk::Compressor<'static>,
    /// Number of pages in a row that were stored raw.
    raw_run_length: u32,
    layout_encoder: PageEncoder,
    pages_until_comparison: u32,
}

impl PageCompressor {
    pub fn new(codec: Codec) -> Self {
        Self {
            codec,
            compressor: zstd::bulk::Compressor::new(ZSTD_LEVEL).expect("ZSTD_LEVEL is valid"),
            raw_run_length: 0,
            layout_encoder: PageEncoder::default(),
            pages_until_comparison: 0,
        }
    }

    pub(crate) fn set_codec(&mut self, codec: Codec) {
        self.codec = codec;
    }

    /// Starts a series of pages that is unrelated to the previous one. Within a series, a run of
    /// incompressible pages makes the compressor skip most of the following ones.
    pub fn begin_series(&mut self) {
        self.raw_run_length = 0;
    }

    /// Writes the compressed `page` to `output`, and returns its encoding and length, or `None` if
    /// it is stored raw. `output` should have room for two pages: a codec can expand its input.
    pub(crate) fn try_compress_page(
        &mut self,
        page: &[u8],
        hash: PageHash,
        output: &mut [u8],
    ) -> Option<(u8, usize)> {
        if hash == PageHash::ZERO_PAGE && page == [0; PAGE_SIZE] {
            return Some((ENCODING_ZERO, 0));
        }
        let should_skip = self.raw_run_length > INCOMPRESSIBLE_PROBE_INTERVAL
            && !(self.raw_run_length).is_multiple_of(INCOMPRESSIBLE_PROBE_INTERVAL);
        let (encoding, length) = match if should_skip { Codec::None } else { self.codec } {
            Codec::None => (ENCODING_RAW, None),
            Codec::Lz4 | Codec::Zstd => {
                compress_bytes(self.codec, &mut self.compressor, page, output)
            }
            Codec::Layout | Codec::LayoutLz4 => self.compress_with_layout(page, output),
        };
        if let Some(length @ ..=MAX_COMPRESSED_BYTES) = length {
            self.raw_run_length = 0;
            return Some((encoding, length));
        }
        self.raw_run_length = self.raw_run_length.wrapping_add(1);
        None
    }

    /// Writes the layout encoding of `page` to `output`, or that of [`compress_bytes`] if a
    /// comparison finds it smaller.
    fn compress_with_layout(&mut self, page: &[u8], output: &mut [u8]) -> (u8, Option<usize>) {
        let payload = (page.try_into().ok())
            .and_then(|page| self.layout_encoder.encode_page(page))
            .filter(|payload| payload.len() <= MAX_COMPRESSED_BYTES);
        let mut compress_page = || compress_bytes(self.codec, &mut self.compressor, page, output);
        let Some(payload) = payload else {
            return compress_page();
        };
        if self.pages_until_comparison > 0 {
            self.pages_until_comparison -= 1;
        } else if let (encoding, Some(length)) = compress_page()
            && length < payload.len()
        {
            return (encoding, Some(length));
        } else {
            self.pages_until_comparison = UNCOMPARED_PAGE_COUNT;
        }
        output[..payload.len()].copy_from_slice(payload);
        (ENCODING_LAYOUT, Some(payload.len()))
    }

    /// Like [`Self::try_compress_page`], but copies a raw page to `output`.
    pub(crate) fn encode_payload(
        &mut self,
        page: &[u8],
        hash: PageHash,
        output: &mut [u8],
    ) -> (u8, usize) {
        self.try_compress_page(page, hash, output)
            .unwrap_or_else(|| {
                output[..PAGE_SIZE].copy_from_slice(page);
                (ENCODING_RAW, PAGE_SIZE)
            })
    }
}

/// Writes `page` to `output` with the general-purpose compressor of `codec`.
fn compress_bytes(
    codec: Codec,
    zstd_compressor: &mut zstd::bulk::Compressor<'static>,
    page: &[u8],
    output: &mut [u8],
) -> (u8, Option<usize>) {
    match codec {
        Codec::Lz4 | Codec::LayoutLz4 => (
            ENCODING_LZ4,
            lz4_flex::block::compress_into(page, output).ok(),
        ),
        _ => (
            ENCODING_ZSTD,
            zstd_compressor.compress_to_buffer(page, output).ok(),
        ),
    }
}

/// Decodes `payload` into `page`, and returns whether it is one whole page that matches `hash`.
pub(crate) fn decode_payload(
    encoding: u8,
    payload: &[u8],
    hash: PageHash,
    page: &mut [u8],
) -> bool {
    thread_local! {
        static DECOMPRESSOR: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
        static LAYOUT_DECODER: RefCell<PageDecoder> = RefCell::default();
    }
    let decoded_bytes = match encoding {
        ENCODING_ZERO => {
            page.fill(0);
            Some(PAGE_SIZE)
        }
        ENCODING_RAW if payload.len() == PAGE_SIZE => {
            page.copy_from_slice(payload);
            Some(PAGE_SIZE)
        }
        ENCODING_LZ4 => lz4_flex::block::decompress_into(payload, page).ok(),
        ENCODING_ZSTD => DECOMPRESSOR
            .with_borrow_mut(|decompressor| decompressor.decompress_to_buffer(payload, page).ok()),
        ENCODING_LAYOUT => LAYOUT_DECODER.with_borrow_mut(|decoder| {
            let result = decoder.decode_page(payload, page.try_into().ok()?);
            result.is_ok().then_some(PAGE_SIZE)
        }),
        _ => None,
    };
    decoded_bytes == Some(PAGE_SIZE) && hash_page(page) == hash
}

#[cfg(test)]
pub(crate) mod tests {
    use twox_hash::XxHash3_64;

    use super::*;
    use crate::{Page, PageImage};

    /// Returns a slotted page of 200 items with 32 bytes each.
    fn create_slotted_page(create_word: impl Fn(u64, u64) -> u64) -> Page {
        let mut page = [0; PAGE_SIZE];
        page[12..18].copy_from_slice([824u16, 1792, 8192].map(u16::to_le_bytes).as_flattened());
        for row in 0..200 {
            let offset = PAGE_SIZE - 32 * (row + 1);
            let pointer = (offset | 1 << 15 | 32 << 17) as u32;
            page[24 + 4 * row..][..4].copy_from_slice(&pointer.to_le_bytes());
            let words = [0, 1, 2, 3].map(|column| create_word(row as u64, column).to_le_bytes());
            page[offset..][..32].copy_from_slice(words.as_flattened());
        }
        page
    }

    /// Returns a page whose columns are arithmetic sequences, which zstd cannot predict.
    pub(crate) fn create_sequence_page() -> Page {
        create_slotted_page(|row, column| row * (12345 + column))
    }

    #[test]
    fn layout_codec_uses_zstd_for_other_pages_and_while_it_is_smaller() {
        // Random rows that repeat at a distance of 50 have no pattern within a column.
        let repeated_page = create_slotted_page(|row, column| {
            XxHash3_64::oneshot_with_seed(column, &(row % 50).to_le_bytes())
        });
        let (mut compressor, mut output) = (PageCompressor::new(Codec::Layout), [0; 2 * PAGE_SIZE]);
        let mut get_encoding = |page: &Page| {
            let (hash, mut decoded) = (hash_page(page), [0; PAGE_SIZE]);
            let (encoding, length) = compressor.encode_payload(page, hash, &mut output);
            assert!(decode_payload(
                encoding,
                &output[..length],
                hash,
                &mut decoded
            ));
            assert!(decoded == *page);
            assert!(!decode_payload(
                encoding,
                &output[..length],
                PageHash(1),
                &mut decoded
            ));
            encoding
        };
        assert_eq!(get_encoding(&[7; PAGE_SIZE]), ENCODING_ZSTD);
        assert_eq!(get_encoding(&repeated_page), ENCODING_ZSTD);
        assert_eq!(get_encoding(&create_sequence_page()), ENCODING_LAYOUT);
        for _ in 0..UNCOMPARED_PAGE_COUNT {
            get_encoding(&repeated_page);
        }
        assert_eq!(get_encoding(&repeated_page), ENCODING_ZSTD);
    }

    #[test]
    fn faster_layout_codec_uses_lz4_only_for_other_pages() {
        let mut compressor = PageCompressor::new(Codec::Layout.replace_zstd());
        let encodings = [[7; PAGE_SIZE], create_sequence_page()].map(|page| {
            (compressor.encode_payload(&page, hash_page(&page), &mut [0; 2 * PAGE_SIZE])).0
        });
        assert_eq!(encodings, [ENCODING_LZ4, ENCODING_LAYOUT]);
    }

    #[test]
    fn image_stays_raw_unless_its_layout_encoding_decodes_to_its_hash() {
        let raw = PageImage::new(create_sequence_page().to_vec().into());
        for (hash, is_compressed) in [(raw.hash, true), (PageHash(1), false)] {
            let mut image = PageImage {
                hash,
                ..raw.clone()
            };
            image.compress(&mut PageCompressor::new(Codec::Layout));
            assert_eq!(image.data.len() < PAGE_SIZE, is_compressed);
            assert_eq!(image.decompress(), is_compressed.then(|| raw.clone()));
        }
    }
}
