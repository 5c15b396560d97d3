//! Compresses pages into an extent.

use std::ops::Range;

use bytes::BufMut;

use super::{
    CHECKSUM_BYTES, EXTENT_ALIGNMENT, ExtentHeader, FRAME_HEADER_BYTES, HEADER_BYTES,
    MAX_EXTENT_BYTES, MAX_EXTENT_PAGES, compute_frame_checksum, get_frames_offset,
    write_trailing_checksum,
};
use crate::{
    BlockNumber, Codec, Digest, ExtentId, Fork, PAGE_SIZE, PageCompressor, PageHash, PageImage,
};

/// The compression state and output buffer that one thread reuses for each extent it encodes.
pub struct ExtentEncoder {
    compressor: PageCompressor,
    output: Vec<u8>,
}

impl ExtentEncoder {
    /// Returns an encoder that compresses pages with `codec`.
    pub fn new(codec: Codec) -> Self {
        Self {
            compressor: PageCompressor::new(codec),
            // The slack holds a codec's worst-case expansion of the last page.
            output: vec![0; MAX_EXTENT_BYTES + PAGE_SIZE],
        }
    }

    /// Changes the codec of the following extents.
    pub fn set_codec(&mut self, codec: Codec) {
        self.compressor.set_codec(codec);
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
        self.compressor.begin_series();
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
        assert!(page.len() == PAGE_SIZE);
        let payload_offset = self.length + FRAME_HEADER_BYTES;
        let payload = &mut self.encoder.output[payload_offset..];
        let (encoding, payload_bytes) = self.encoder.compressor.encode_payload(page, hash, payload);
        self.finish_frame(hash, encoding, payload_bytes);
    }

    /// Appends the next page. A compressed image keeps its payload.
    ///
    /// # Panics
    /// If a compressed image is not intact, or the extent already has all its pages.
    pub fn push_image(&mut self, image: &PageImage) {
        let Some((encoding, payload)) = image.parse_compressed_data() else {
            return self.push_page(&image.data, image.hash);
        };
        self.encoder.output[self.length + FRAME_HEADER_BYTES..][..payload.len()]
            .copy_from_slice(payload);
        self.finish_frame(image.hash, encoding, payload.len());
    }

    /// Completes the frame whose payload is in the output.
    fn finish_frame(&mut self, hash: PageHash, encoding: u8, payload_bytes: usize) {
        assert!(self.page_count < self.header.block_count);
        let block = BlockNumber(self.header.first_block.0 + self.page_count);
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
