//! Compression of single pages, for extents and for logged images.

use std::cell::RefCell;

use serde::{Deserialize, Serialize};

use crate::{PAGE_SIZE, PageHash, hash_page};

const ENCODING_ZERO: u8 = 0;
const ENCODING_RAW: u8 = 1;
const ENCODING_LZ4: u8 = 2;
const ENCODING_ZSTD: u8 = 3;

const ZSTD_LEVEL: i32 = 1;
/// A page that compresses to more than this is stored raw, which is cheaper to read.
pub(crate) const MAX_COMPRESSED_BYTES: usize = PAGE_SIZE - PAGE_SIZE / 32;
/// After this many incompressible pages in a row, compression is tried on one page in this many.
const INCOMPRESSIBLE_PROBE_INTERVAL: u32 = 8;

/// How pages are compressed. journal/extent-codec.md has the measurements.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Codec {
    /// Costs no CPU. Not the default because it stores the most bytes; use it for encrypted pages.
    None,
    /// Costs less CPU than zstd and stores more bytes. Use it when the compute node's CPU, rather
    /// than the network or the store's disks, limits the publish rate.
    Lz4,
    /// zstd at level 1.
    #[default]
    Zstd,
}

/// The compression state that one thread reuses for each page.
pub struct PageCompressor {
    codec: Codec,
    compressor: zstd::bulk::Compressor<'static>,
    /// Number of pages in a row that were stored raw.
    raw_run_length: u32,
}

impl PageCompressor {
    pub fn new(codec: Codec) -> Self {
        Self {
            codec,
            compressor: zstd::bulk::Compressor::new(ZSTD_LEVEL).expect("ZSTD_LEVEL is valid"),
            raw_run_length: 0,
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
            Codec::Lz4 => (
                ENCODING_LZ4,
                lz4_flex::block::compress_into(page, output).ok(),
            ),
            Codec::Zstd => (
                ENCODING_ZSTD,
                self.compressor.compress_to_buffer(page, output).ok(),
            ),
        };
        if let Some(length @ ..=MAX_COMPRESSED_BYTES) = length {
            self.raw_run_length = 0;
            return Some((encoding, length));
        }
        self.raw_run_length = self.raw_run_length.wrapping_add(1);
        None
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

/// Decodes `payload` into `page`, and returns whether it is one whole page that matches `hash`.
pub(crate) fn decode_payload(
    encoding: u8,
    payload: &[u8],
    hash: PageHash,
    page: &mut [u8],
) -> bool {
    thread_local! {
        static DECOMPRESSOR: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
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
        _ => None,
    };
    decoded_bytes == Some(PAGE_SIZE) && hash_page(page) == hash
}
