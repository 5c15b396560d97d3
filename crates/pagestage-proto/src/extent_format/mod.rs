//! The extent format (R2). An extent has the same bytes on the wire and on every holder's disk.
//!
//! ```text
//! header        magic "PSEXTENT", version u32, !version u32, the fields of ExtentHeader, checksum u64
//! length table  one u16 per page: the length of its frame; then checksum u64
//! frames        per page: checksum u64, page hash u64, encoding u8, payload
//! padding       zeros, to a multiple of EXTENT_ALIGNMENT
//! ```
//!
//! The encodings are 0 for a zero page, 1 for raw, 2 for lz4, 3 for zstd and 4 for
//! [`pagestage_codec`].
//!
//! Integers are little-endian and checksums are XXH3-64. Each page is compressed by itself, so a
//! single-page read is one small disk read. A frame's checksum also covers the extent's identifier
//! and the block number, which detects a frame that is intact but at the wrong position.

mod encoder;
#[cfg(test)]
mod tests;

use std::ops::Range;

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

pub use crate::Codec;
use crate::compression::decode_payload;
use crate::{
    BlockNumber, BuildId, DatabaseId, Digest, ExtentDescriptor, ExtentId, Fork, Generation,
    PAGE_SIZE, PageHash, PageImage, StoreNodeId,
};
pub use encoder::{ExtentEncoder, ExtentWriter};

/// Version of the format that this module writes. Version 1, which it reads too, differs only in
/// that no frame has the layout encoding.
pub const EXTENT_FORMAT_VERSION: u32 = 2;
/// An extent's size is a multiple of this, as direct I/O requires.
pub const EXTENT_ALIGNMENT: usize = 4096;
/// Most pages in one extent.
pub const MAX_EXTENT_PAGES: u32 = 512;
/// Size of an extent of [`MAX_EXTENT_PAGES`] incompressible pages.
pub const MAX_EXTENT_BYTES: usize = (get_frames_offset(MAX_EXTENT_PAGES)
    + MAX_EXTENT_PAGES as usize * (FRAME_HEADER_BYTES + PAGE_SIZE))
    .next_multiple_of(EXTENT_ALIGNMENT);

const MAGIC: [u8; 8] = *b"PSEXTENT";
const CHECKSUM_BYTES: usize = 8;
const HEADER_BYTES: usize = 61;
const FRAME_HEADER_BYTES: usize = 17;

// `ExtentIndex::parse` needs only the first aligned block.
const _: () = assert!(get_frames_offset(MAX_EXTENT_PAGES) <= EXTENT_ALIGNMENT);

const fn get_frames_offset(block_count: u32) -> usize {
    HEADER_BYTES + 2 * block_count as usize + CHECKSUM_BYTES
}

/// Bytes that are not a valid extent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ExtentFormatError {
    #[error("the extent header or length table is missing or damaged")]
    InvalidHeader,
    #[error(
        "extent format version {0} is unknown; the known versions are 1 to {EXTENT_FORMAT_VERSION}"
    )]
    UnknownVersion(u32),
    #[error("the extent has {actual} bytes, and its header declares {declared}")]
    SizeMismatch { declared: u32, actual: usize },
    #[error("the frame of block {0} does not match its checksum")]
    DamagedFrame(BlockNumber),
    #[error("the frame of block {0} does not decode to a page with the frame's hash")]
    PageMismatch(BlockNumber),
    #[error("the page hashes do not add up to the digest in the extent header")]
    DigestMismatch,
}

/// The identity, block range and digest of an extent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExtentHeader {
    pub id: ExtentId,
    pub fork: Fork,
    pub first_block: BlockNumber,
    pub block_count: u32,
    pub digest: Digest,
    /// Size of the whole extent, including header and padding.
    pub stored_bytes: u32,
}

impl From<&ExtentDescriptor> for ExtentHeader {
    fn from(descriptor: &ExtentDescriptor) -> Self {
        Self {
            id: descriptor.id,
            fork: descriptor.fork,
            first_block: descriptor.first_block,
            block_count: descriptor.block_count,
            digest: descriptor.digest,
            stored_bytes: descriptor.stored_bytes,
        }
    }
}

impl ExtentHeader {
    /// Returns the manifest entry of this extent.
    pub fn to_descriptor(self, holders: Vec<StoreNodeId>) -> ExtentDescriptor {
        ExtentDescriptor {
            id: self.id,
            fork: self.fork,
            first_block: self.first_block,
            block_count: self.block_count,
            digest: self.digest,
            stored_bytes: self.stored_bytes,
            holders,
        }
    }

    fn write(&self, output: &mut [u8]) {
        let mut fields = &mut output[..HEADER_BYTES];
        fields.put_slice(&MAGIC);
        fields.put_u32_le(EXTENT_FORMAT_VERSION);
        fields.put_u32_le(!EXTENT_FORMAT_VERSION);
        fields.put_u32_le(self.id.build.database.0);
        fields.put_u64_le(self.id.build.generation.0);
        fields.put_u32_le(self.id.sequence);
        fields.put_u8(self.fork.0);
        fields.put_u32_le(self.first_block.0);
        fields.put_u32_le(self.block_count);
        fields.put_u64_le(self.digest.0);
        fields.put_u32_le(self.stored_bytes);
        write_trailing_checksum(&mut output[..HEADER_BYTES]);
    }

    fn parse(input: &[u8]) -> Result<Self, ExtentFormatError> {
        let mut fields = (input.get(..HEADER_BYTES))
            .and_then(|fields| fields.strip_prefix(&MAGIC))
            .ok_or(ExtentFormatError::InvalidHeader)?;
        // The complement tells another version, whose layout is unknown, from a damaged field.
        let (version, complement) = (fields.get_u32_le(), fields.get_u32_le());
        if !(1..=EXTENT_FORMAT_VERSION).contains(&version) && version == !complement {
            return Err(ExtentFormatError::UnknownVersion(version));
        }
        strip_trailing_checksum(&input[..HEADER_BYTES]).ok_or(ExtentFormatError::InvalidHeader)?;
        let header = Self {
            id: ExtentId {
                build: BuildId {
                    database: DatabaseId(fields.get_u32_le()),
                    generation: Generation(fields.get_u64_le()),
                },
                sequence: fields.get_u32_le(),
            },
            fork: Fork(fields.get_u8()),
            first_block: BlockNumber(fields.get_u32_le()),
            block_count: fields.get_u32_le(),
            digest: Digest(fields.get_u64_le()),
            stored_bytes: fields.get_u32_le(),
        };
        let is_valid = (1..=MAX_EXTENT_PAGES).contains(&header.block_count)
            && header.first_block.0 <= u32::MAX - header.block_count
            && header.fork.to_index().is_some()
            && header.stored_bytes as usize <= MAX_EXTENT_BYTES;
        is_valid
            .then_some(header)
            .ok_or(ExtentFormatError::InvalidHeader)
    }
}

fn write_trailing_checksum(section: &mut [u8]) {
    let (body, checksum) = section.split_at_mut(section.len() - CHECKSUM_BYTES);
    checksum.copy_from_slice(&XxHash3_64::oneshot(body).to_le_bytes());
}

fn strip_trailing_checksum(section: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = section.split_last_chunk()?;
    (XxHash3_64::oneshot(body) == u64::from_le_bytes(*checksum)).then_some(body)
}

fn compute_frame_checksum(id: ExtentId, block: BlockNumber, frame_body: &[u8]) -> u64 {
    let position = u128::from(id.build.generation.0) << 64
        | u128::from(id.sequence) << 32
        | u128::from(block.0);
    let position_hash =
        XxHash3_64::oneshot_with_seed(id.build.database.0.into(), &position.to_le_bytes());
    XxHash3_64::oneshot(frame_body) ^ position_hash
}

/// An extent's header and length table: what a reader needs to locate any page.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ExtentIndex {
    pub header: ExtentHeader,
    frame_lengths: Box<[u16]>,
}

/// Consecutive frames of an extent, as [`ExtentIndex::locate_blocks`] finds them.
#[derive(Debug, Clone)]
pub struct FrameRange<'a> {
    /// Position of the frames in the extent.
    pub bytes: Range<usize>,
    id: ExtentId,
    first_block: BlockNumber,
    frame_lengths: &'a [u16],
}

impl ExtentIndex {
    /// Parses the start of an extent. The first [`EXTENT_ALIGNMENT`] bytes suffice.
    pub fn parse(input: &[u8]) -> Result<Self, ExtentFormatError> {
        let header = ExtentHeader::parse(input)?;
        let table = input
            .get(HEADER_BYTES..get_frames_offset(header.block_count))
            .and_then(strip_trailing_checksum)
            .ok_or(ExtentFormatError::InvalidHeader)?;
        let lengths = table.as_chunks().0.iter().copied();
        let index = Self {
            header,
            frame_lengths: lengths.map(u16::from_le_bytes).collect(),
        };
        let frames_end = index.locate_all_blocks().bytes.end;
        (frames_end.next_multiple_of(EXTENT_ALIGNMENT) == header.stored_bytes as usize)
            .then_some(index)
            .ok_or(ExtentFormatError::InvalidHeader)
    }

    /// Parses a whole extent, and checks its size, every frame's checksum and the digest. With
    /// `verify_pages`, also decompresses each page and checks its hash.
    pub fn validate(extent: &[u8], verify_pages: bool) -> Result<Self, ExtentFormatError> {
        Self::validate_in_steps(extent, verify_pages, || {})
    }

    /// Like [`Self::validate`], and calls `after_page` after each page, so that a caller can yield.
    pub fn validate_in_steps(
        extent: &[u8],
        verify_pages: bool,
        mut after_page: impl FnMut(),
    ) -> Result<Self, ExtentFormatError> {
        let index = Self::parse(extent)?;
        if extent.len() != index.header.stored_bytes as usize {
            return Err(ExtentFormatError::SizeMismatch {
                declared: index.header.stored_bytes,
                actual: extent.len(),
            });
        }
        let mut digest = Digest::default();
        let mut page = [0; PAGE_SIZE];
        for (block, bytes) in index.locate_all_blocks().iter() {
            let frame = Frame::parse(index.header.id, block, &extent[bytes])?;
            if verify_pages {
                frame.decode(&mut page)?;
            }
            digest += Digest::from_page(index.header.fork, block, frame.hash);
            after_page();
        }
        (digest == index.header.digest)
            .then_some(index)
            .ok_or(ExtentFormatError::DigestMismatch)
    }

    /// Returns the frames of the given blocks, or `None` if the extent does not contain them all.
    pub fn locate_blocks(
        &self,
        first_block: BlockNumber,
        block_count: u32,
    ) -> Option<FrameRange<'_>> {
        let sum_lengths = |lengths: &[u16]| lengths.iter().copied().map(usize::from).sum::<usize>();
        let first_index = first_block.0.checked_sub(self.header.first_block.0)?;
        let (skipped, remaining) = self.frame_lengths.split_at_checked(first_index as usize)?;
        let frame_lengths = remaining.get(..block_count as usize)?;
        let start = get_frames_offset(self.header.block_count) + sum_lengths(skipped);
        Some(FrameRange {
            bytes: start..start + sum_lengths(frame_lengths),
            id: self.header.id,
            first_block,
            frame_lengths,
        })
    }

    fn locate_all_blocks(&self) -> FrameRange<'_> {
        self.locate_blocks(self.header.first_block, self.header.block_count)
            .expect("the length table has block_count entries")
    }
}

impl FrameRange<'_> {
    /// Returns the pages of `frames`, the extent's bytes at [`Self::bytes`], without decompressing
    /// them. Checks the checksum of each frame.
    ///
    /// # Panics
    /// If `frames` does not have the size of this range.
    pub fn to_images(&self, frames: &[u8]) -> Result<Vec<PageImage>, ExtentFormatError> {
        assert_eq!(frames.len(), self.bytes.len());
        self.iter()
            .map(|(block, bytes)| {
                let input = &frames[bytes.start - self.bytes.start..][..bytes.len()];
                let frame = Frame::parse(self.id, block, input)?;
                PageImage::from_payload(frame.hash, frame.encoding, frame.payload)
                    .ok_or(ExtentFormatError::PageMismatch(block))
            })
            .collect()
    }

    /// Yields each block with the position of its frame in the extent.
    fn iter(&self) -> impl Iterator<Item = (BlockNumber, Range<usize>)> {
        let mut end = self.bytes.start;
        let blocks = (self.first_block.0..u32::MAX).map(BlockNumber);
        blocks.zip(self.frame_lengths).map(move |(block, length)| {
            let start = end;
            end += usize::from(*length);
            (block, start..end)
        })
    }
}

/// Replaces the damaged parts of `extent` with those of `other`, another copy of the same extent.
/// Copies that are damaged in different pages thus combine into an intact one.
///
/// # Panics
/// If the copies differ in length.
pub fn merge_copies(extent: &mut [u8], other: &[u8]) {
    assert_eq!(extent.len(), other.len());
    let parse_index = |copy: &[u8]| {
        let index = ExtentIndex::parse(copy).ok()?;
        (index.header.stored_bytes as usize == copy.len()).then_some(index)
    };
    let index = match (parse_index(extent), parse_index(other)) {
        (Some(index), _) => index,
        (None, Some(index)) => {
            let frames_offset = get_frames_offset(index.header.block_count);
            extent[..frames_offset].copy_from_slice(&other[..frames_offset]);
            index
        }
        (None, None) => return,
    };
    for (block, bytes) in index.locate_all_blocks().iter() {
        if Frame::parse(index.header.id, block, &extent[bytes.clone()]).is_err() {
            extent[bytes.clone()].copy_from_slice(&other[bytes]);
        }
    }
}

/// One encoded page whose checksum has been verified.
struct Frame<'a> {
    block: BlockNumber,
    hash: PageHash,
    encoding: u8,
    payload: &'a [u8],
}

impl<'a> Frame<'a> {
    fn parse(
        id: ExtentId,
        block: BlockNumber,
        mut input: &'a [u8],
    ) -> Result<Self, ExtentFormatError> {
        if input.len() < FRAME_HEADER_BYTES
            || input.get_u64_le() != compute_frame_checksum(id, block, input)
        {
            return Err(ExtentFormatError::DamagedFrame(block));
        }
        Ok(Self {
            block,
            hash: PageHash(input.get_u64_le()),
            encoding: input.get_u8(),
            payload: input,
        })
    }

    fn decode(&self, page: &mut [u8]) -> Result<(), ExtentFormatError> {
        decode_payload(self.encoding, self.payload, self.hash, page)
            .then_some(())
            .ok_or(ExtentFormatError::PageMismatch(self.block))
    }
}
