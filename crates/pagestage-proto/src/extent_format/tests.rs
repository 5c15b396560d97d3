use proptest::prelude::*;

use super::*;
use crate::Page;
use crate::hash_page;

const FIRST_BLOCK: u32 = 1024;
const EXTENT_ID: ExtentId = ExtentId {
    build: BuildId {
        database: DatabaseId(3),
        generation: Generation(5),
    },
    sequence: 9,
};

/// Returns a page that starts with `word_count` pseudorandom words and continues with zeros.
fn generate_page(seed: usize, word_count: usize) -> Page {
    let mut page = [0; PAGE_SIZE];
    for (index, word) in page.chunks_mut(8).take(word_count).enumerate() {
        let value = XxHash3_64::oneshot_with_seed(seed as u64, &index.to_le_bytes());
        word.copy_from_slice(&value.to_le_bytes());
    }
    page
}

fn encode_extent(id: ExtentId, codec: Codec, pages: &[Page]) -> Vec<u8> {
    let mut encoder = ExtentEncoder::new(codec);
    let mut writer =
        encoder.begin_extent(id, Fork(1), FIRST_BLOCK..FIRST_BLOCK + pages.len() as u32);
    for page in pages {
        writer.push_page(page, hash_page(page));
    }
    writer.finish().1.to_vec()
}

proptest! {
    #[test]
    fn any_block_range_round_trips(
        codec in prop::sample::select(&[Codec::None, Codec::Lz4, Codec::Zstd, Codec::Layout, Codec::LayoutLz4][..]),
        word_counts in prop::collection::vec(prop_oneof![Just(0), 0..1024usize, Just(1024)], 1..40),
        range_start: prop::sample::Index,
        range_length: prop::sample::Index,
    ) {
        let generate = |(seed, word_count)| generate_page(seed, word_count);
        let pages = Vec::from_iter(word_counts.into_iter().enumerate().map(generate));
        let extent = encode_extent(EXTENT_ID, codec, &pages);
        let index = ExtentIndex::validate(&extent, true)?;
        prop_assert_eq!(&index, &ExtentIndex::parse(&extent[..EXTENT_ALIGNMENT])?);
        let hashes = pages.iter().map(|page| hash_page(page));
        let expected_digest = Digest::from_range(Fork(1), BlockNumber(FIRST_BLOCK), hashes);
        prop_assert_eq!(index.header.digest, expected_digest);

        let start = range_start.index(pages.len());
        let page_count = 1 + range_length.index(pages.len() - start);
        let first_block = BlockNumber(FIRST_BLOCK + start as u32);
        let range = index.locate_blocks(first_block, page_count as u32).unwrap();
        let images = range.to_images(&extent[range.bytes.clone()])?;
        let decoded = Vec::from_iter(images.iter().flat_map(|image| image.decompress().unwrap().data));
        prop_assert!(decoded == pages[start..][..page_count].concat());
    }
}

#[test]
fn incompressible_pages_fill_the_largest_extent() {
    let pages =
        Vec::from_iter((0..MAX_EXTENT_PAGES as usize).map(|seed| generate_page(seed, 1024)));
    for codec in [Codec::None, Codec::Lz4, Codec::Zstd, Codec::Layout] {
        let extent = encode_extent(EXTENT_ID, codec, &pages);
        assert_eq!(extent.len(), MAX_EXTENT_BYTES);
        ExtentIndex::validate(&extent, true).unwrap();
    }
}

#[test]
fn compression_resumes_after_incompressible_pages() {
    let get_word_count = |seed| if seed < 50 { 1024 } else { 1 };
    let pages = Vec::from_iter((0..200).map(|seed| generate_page(seed, get_word_count(seed))));
    assert!(encode_extent(EXTENT_ID, Codec::Zstd, &pages).len() < 60 * PAGE_SIZE);
}

#[test]
fn every_damaged_byte_and_truncation_is_detected() {
    let pages = [0, 20, 40].map(|word_count| generate_page(1, word_count));
    let extent = encode_extent(EXTENT_ID, Codec::Zstd, &pages);
    let padding_offset = ExtentIndex::parse(&extent)
        .unwrap()
        .locate_all_blocks()
        .bytes
        .end;
    for offset in 0..padding_offset {
        assert!(ExtentIndex::validate(&extent[..offset], false).is_err());
        let mut damaged = extent.clone();
        damaged[offset] ^= 1 << (offset % 8);
        let error = ExtentIndex::validate(&damaged, false).unwrap_err();
        assert!(!matches!(error, ExtentFormatError::UnknownVersion(_)));
        merge_copies(&mut damaged, &extent);
        assert!(damaged == extent, "offset {offset}");
    }
}

#[test]
fn extent_of_version_1_is_read_and_repaired_and_a_later_version_is_refused() {
    let create_extent = |version: u32| {
        let mut extent = encode_extent(EXTENT_ID, Codec::Zstd, &[generate_page(1, 20)]);
        extent[8..16].copy_from_slice([version, !version].map(u32::to_le_bytes).as_flattened());
        write_trailing_checksum(&mut extent[..HEADER_BYTES]);
        extent
    };
    let (extent, mut damaged) = (create_extent(1), create_extent(1));
    damaged[8] ^= 3;
    assert_eq!(
        ExtentIndex::parse(&damaged),
        Err(ExtentFormatError::InvalidHeader)
    );
    merge_copies(&mut damaged, &extent);
    assert!(damaged == extent);
    ExtentIndex::validate(&extent, true).unwrap();
    for version in [0, EXTENT_FORMAT_VERSION + 1] {
        let result = ExtentIndex::parse(&create_extent(version));
        assert_eq!(result, Err(ExtentFormatError::UnknownVersion(version)));
    }
}

#[test]
fn page_in_the_layout_encoding_is_readable_alone() {
    let page = crate::compression::tests::create_sequence_page();
    let extent = encode_extent(EXTENT_ID, Codec::Layout, &[generate_page(1, 20), page]);
    let index = ExtentIndex::validate(&extent, true).unwrap();
    let range = index
        .locate_blocks(BlockNumber(FIRST_BLOCK + 1), 1)
        .unwrap();
    let images = range.to_images(&extent[range.bytes.clone()]).unwrap();
    assert_eq!(images[0].data[0], crate::compression::ENCODING_LAYOUT);
    assert!(images[0].decompress().unwrap().data == page[..]);
}

#[test]
fn intact_frame_of_another_block_or_extent_is_rejected() {
    let pages = [generate_page(1, 1024), generate_page(2, 1024)];
    let extent = encode_extent(EXTENT_ID, Codec::None, &pages);
    let other_id = ExtentId {
        sequence: 10,
        ..EXTENT_ID
    };
    let other_extent = encode_extent(other_id, Codec::None, &pages);
    let index = ExtentIndex::parse(&extent).unwrap();
    let [first, second] = [0, 1].map(|n| {
        index
            .locate_blocks(BlockNumber(FIRST_BLOCK + n), 1)
            .unwrap()
    });
    for frame in [&extent[second.bytes], &other_extent[first.bytes.clone()]] {
        let result = first.to_images(frame);
        assert_eq!(
            result,
            Err(ExtentFormatError::DamagedFrame(BlockNumber(FIRST_BLOCK)))
        );
    }
}
