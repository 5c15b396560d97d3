//! The extent format.

use std::ops::Range;

use pagestage_proto::BlockNumber;
use pagestage_proto::extent_format::{Codec, ExtentIndex, merge_copies};
use twox_hash::XxHash3_64;

use crate::Target;
use crate::fixture::{Fixture, PAGE_COUNT};
use crate::input::Input;

const CHECKSUM_BYTES: usize = 8;

/// A checksummed part of an extent.
struct Section {
    body: Range<usize>,
    checksum_offset: usize,
}

/// Parses, decodes and merges damaged extents, with and without matching checksums.
pub fn create_extents_target() -> Target {
    let extents = [Codec::None, Codec::Lz4, Codec::Zstd]
        .map(|codec| Fixture::for_empty_database(codec).extent);
    Box::new(move |data| {
        let input = &mut Input(data);
        let original = input.choose_element(&extents);
        let mut extent = original.clone();
        for section in list_sections(original) {
            if input.take_index(4) == 1 {
                rewrite_section(&mut extent, section, input);
            }
        }
        if input.take_bool() {
            input.damage_bytes(&mut extent);
        }
        check_extent(&extent);
        if extent.len() == original.len() {
            merge_copies(&mut extent, original);
            check_extent(&extent);
        }
    })
}

fn list_sections(extent: &[u8]) -> Vec<Section> {
    let index = ExtentIndex::parse(extent).unwrap();
    let locate_frame = |block| index.locate_blocks(BlockNumber(block), 1).unwrap().bytes;
    let table_end = locate_frame(0).start - CHECKSUM_BYTES;
    let table_start = table_end - PAGE_COUNT as usize * size_of::<u16>();
    let header_and_table =
        [0..table_start - CHECKSUM_BYTES, table_start..table_end].map(|body| Section {
            checksum_offset: body.end,
            body,
        });
    let frames = (0..PAGE_COUNT).map(locate_frame).map(|frame| Section {
        body: frame.start + CHECKSUM_BYTES..frame.end,
        checksum_offset: frame.start,
    });
    header_and_table.into_iter().chain(frames).collect()
}

/// Changes a section and keeps its checksum valid: each is its body's hash XOR a constant.
fn rewrite_section(extent: &mut [u8], section: Section, input: &mut Input<'_>) {
    let body = &mut extent[section.body];
    let old_hash = XxHash3_64::oneshot(body);
    input.overwrite_bytes(body);
    let hash_change = old_hash ^ XxHash3_64::oneshot(body);
    let checksum = extent[section.checksum_offset..].first_chunk_mut().unwrap();
    *checksum = (u64::from_le_bytes(*checksum) ^ hash_change).to_le_bytes();
}

fn check_extent(extent: &[u8]) {
    let is_verified = ExtentIndex::validate(extent, true).is_ok();
    let Ok(index) = ExtentIndex::validate(extent, false) else {
        return assert!(!is_verified);
    };
    let header = index.header;
    let frames = index
        .locate_blocks(header.first_block, header.block_count)
        .unwrap();
    let Ok(images) = frames.to_images(&extent[frames.bytes.clone()]) else {
        return assert!(!is_verified);
    };
    assert_eq!(images.len(), header.block_count as usize);
    let is_decoded = images.iter().all(|image| image.decompress().is_some());
    assert_eq!(is_decoded, is_verified);
}
