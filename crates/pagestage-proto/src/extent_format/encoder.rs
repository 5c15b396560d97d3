//! Compresses pages into an extent.

use std::ops::Range;

use bytes::BufMut;
use serde::{Deserialize, Serialize};

use super::{
    CHECKSUM_BYTES, ENCODING_LZ4, ENCODING_RAW, ENCODING_ZERO, ENCODING_ZSTD, EXTENT_ALIGNMENT,
    ExtentHeader, FRAME_HEADER_BYTES, HEADER_BYTES, MAX_EXTENT_BYTES, MAX_EXTENT_PAGES,
    compute_frame_checksum, get_frames_offset, write_trailing_checksum,
};
use crate::{BlockNumber, Digest, ExtentId, Fork, PAGE_SIZE, PageHash};

const ZSTD_LEVEL: i32 = 1;
/// A page that compresses to more than this is stored raw, which is cheaper to read.
const MAX_COMPRESSED_BYTES: usize = PAGE_SIZE - PAGE_SIZE / 32;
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

/// The compression state and output buffer that one thread reuses for each extent it encodes.
pub struct ExtentEncoder {
    codec: Codec,
    compressor: zstd::bulk::Compressor<'static>,
    /// Number of pages in a row that were stored raw.
    raw_run_length: u32,
    output: Vec<u8>,
}

impl ExtentEncoder {
    /// Returns an encoder that compresses pages with `codec`.
    pub fn new(codec: Codec) -> Self {
        Self {
            codec,
            compressor: zstd::bulk::Compressor::new(ZSTD_LEVEL).expect("ZSTD_LEVEL is valid"),
            raw_run_length: 0,
            // The slack holds a codec's worst-case expansion of the last page.
            output: vec![0; MAX_EXTENT_BYTES + PAGE_SIZE],
        }
    }

    /// Starts the extent of `blocks`.
    ///
    /// # Panics
    /// If `blocks` is empty or longer than [`MAX_EXTENT_PAGES`].
    pub fn begin_extent(
        &mut self,
        id: ExtentId,
        fork: Fork,
        blocks: Range<u32>,
    ) -> ExtentWriter<'_> {
        let block_count = blocks.len() as u32;
        assert!((1..=MAX_EXTENT_PAGES).contains(&block_count));
        self.raw_run_length = 0;
        ExtentWriter {
            encoder: self,
            header: ExtentHeader {
                id,
                fork,
                first_block: BlockNumber(blocks.start),
                block_count,
                digest: Digest::default(),
                stored_bytes: 0,
            },
            page_count: 0,
            length: get_frames_offset(block_count),
        }
    }

    /// Writes the payload of `page` at `offset`, and returns its encoding and length.
    fn encode_payload(&mut self, page: &[u8], hash: PageHash, offset: usize) -> (u8, usize) {
        if hash == PageHash::ZERO_PAGE && page == [0; PAGE_SIZE] {
            return (ENCODING_ZERO, 0);
        }
        let output = &mut self.output[offset..];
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
            return (encoding, length);
        }
        self.raw_run_length += 1;
        output[..PAGE_SIZE].copy_from_slice(page);
        (ENCODING_RAW, PAGE_SIZE)
    }
}

/// An extent that is being encoded.
pub struct ExtentWriter<'a> {
    encoder: &'a mut ExtentEncoder,
    header: ExtentHeader,
    page_count: u32,
    length: usize,
}

impl<'a> ExtentWriter<'a> {
    /// Appends the next page. `hash` is the one that the write path computed (S5).
    ///
    /// # Panics
    /// If `page` is not one page, or the extent already has all its pages.
    pub fn push_page(&mut self, page: &[u8], hash: PageHash) {
        assert!(page.len() == PAGE_SIZE && self.page_count < self.header.block_count);
        let block = BlockNumber(self.header.first_block.0 + self.page_count);
        let payload_offset = self.length + FRAME_HEADER_BYTES;
        let (encoding, payload_bytes) = self.encoder.encode_payload(page, hash, payload_offset);

        let frame_bytes = FRAME_HEADER_BYTES + payload_bytes;
        let frame = &mut self.encoder.output[self.length..][..frame_bytes];
        let (mut checksum, body) = frame.split_at_mut(CHECKSUM_BYTES);
        let mut fields = &mut *body;
        fields.put_u64_le(hash.0);
        fields.put_u8(encoding);
        checksum.put_u64_le(compute_frame_checksum(self.header.id, block, body));

        let mut entry = &mut self.encoder.output[HEADER_BYTES + 2 * self.page_count as usize..];
        entry.put_u16_le(frame_bytes as u16);
        self.header.digest += Digest::from_page(self.header.fork, block, hash);
        self.page_count += 1;
        self.length += frame_bytes;
    }

    /// Completes the extent, and returns its header and bytes.
    ///
    /// # Panics
    /// If a page is missing.
    pub fn finish(mut self) -> (ExtentHeader, &'a [u8]) {
        assert_eq!(self.page_count, self.header.block_count);
        let extent = &mut self.encoder.output[..self.length.next_multiple_of(EXTENT_ALIGNMENT)];
        extent[self.length..].fill(0);
        self.header.stored_bytes = extent.len() as u32;
        self.header.write(extent);
        write_trailing_checksum(&mut extent[HEADER_BYTES..get_frames_offset(self.page_count)]);
        (self.header, extent)
    }
}
