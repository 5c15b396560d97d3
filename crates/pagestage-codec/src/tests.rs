use proptest::prelude::*;
use proptest::sample::Index;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use twox_hash::XxHash3_64;

use super::*;

/// Encoded pages that PostgreSQL 17 built with data checksums, and the XXH3-64 of each page.
/// Stores hold such bytes, so these files never change.
const STORED_PAGES: [(&[u8], u64); 9] = [
    (
        include_bytes!("../tests/data/spgist-split-columns.layout"),
        0x75fe17e094ac2ccf,
    ),
    (
        include_bytes!("../tests/data/gist-points.layout"),
        0x833d565d7485e725,
    ),
    (
        include_bytes!("../tests/data/btree-posting-lists.layout"),
        0xbdc8fc618df1d8d1,
    ),
    (
        include_bytes!("../tests/data/btree-updated.layout"),
        0x63aef10db6ce0227,
    ),
    (
        include_bytes!("../tests/data/spgist.layout"),
        0x07de25113b4ce545,
    ),
    (
        include_bytes!("../tests/data/hnsw.layout"),
        0xefd9790078685303,
    ),
    (
        include_bytes!("../tests/data/hnsw-halfvec.layout"),
        0xc86811ba2dc2a830,
    ),
    (
        include_bytes!("../tests/data/heap-fixed-length.layout"),
        0xe23c1c8516165651,
    ),
    (
        include_bytes!("../tests/data/heap-variable-length.layout"),
        0xe1cd179bdbf649b3,
    ),
];

/// Returns each instruction set that this CPU has.
fn list_levels() -> Vec<Level> {
    let best = Level::new();
    let mut levels = vec![best, Level::baseline()];
    #[cfg(target_arch = "x86_64")]
    {
        levels.extend(best.as_avx2().map(Level::Avx2));
        levels.extend(best.as_sse4_2().map(Level::Sse4_2));
    }
    levels
}

fn decode_stored_page(index: usize) -> Page {
    let mut page = [0; PAGE_SIZE];
    (PageDecoder::default().decode_page(STORED_PAGES[index].0, &mut page)).unwrap();
    page
}

/// Checks that each instruction set yields the same bytes and decodes them, with buffers that
/// held the previous page. Returns the encoded lengths.
fn check_round_trips(pages: &[Page]) -> Vec<Option<usize>> {
    let results = Vec::from_iter(list_levels().into_iter().map(|level| {
        let mut encoder = PageEncoder::with_level(level);
        let mut decoder = PageDecoder::with_level(level);
        Vec::from_iter(pages.iter().map(|page| {
            let encoded = encoder.encode_page(page)?.to_vec();
            let mut decoded = [0xaa; PAGE_SIZE];
            decoder.decode_page(&encoded, &mut decoded).unwrap();
            assert!(decoded == *page, "the page changed with {level:?}");
            Some(encoded)
        }))
    }));
    assert!(results.iter().all(|result| *result == results[0]));
    Vec::from_iter(
        results[0]
            .iter()
            .map(|encoded| encoded.as_ref().map(Vec::len)),
    )
}

/// Returns the contents of an item: words of several distributions, or an array.
fn generate_item(rng: &mut impl rand::Rng, schema: &[u32], row: u32, length: usize) -> Vec<u8> {
    let mut words: Vec<u32> = Vec::new();
    for &field in schema.iter().cycle().take(length.div_ceil(4)) {
        let noise = rng.random::<u32>() >> ((field >> 8) % 32);
        words.push(match field % 8 {
            _ if rng.random_ratio(1, 200) => rng.random(),
            0 => field,
            1 => noise.rotate_left(field >> 16),
            2 => row.wrapping_mul(field).wrapping_add(noise >> 16),
            3 => words.last().map_or(0, |last| last.wrapping_sub(noise)),
            4 => rng.random_range(-1f32..1.0).to_bits(),
            5 => rng.random::<u32>() & 0x8fff_8fff | 0x2000_2000,
            6 => rng.random::<u32>() & 0x0f0f_0f0f | 0x4040_4040,
            _ => [0, u32::MAX, 1 << 31, 1][rng.random_range(..4usize)],
        });
    }
    let mut item = Vec::from_iter(words.into_iter().flat_map(u32::to_le_bytes).take(length));
    if length >= 16 && schema[0].is_multiple_of(5) {
        let [low, high] = ((length as u16 - 4) / 6).to_le_bytes();
        item[..4].copy_from_slice(&[2, 0, low, high]);
    }
    item
}

/// Returns a page with at least one item, and possibly with unused, reordered or overlapping line
/// pointers, and with garbage between its items.
fn generate_slotted_page(seed: u64) -> Page {
    let rng = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut page = [0; PAGE_SIZE];
    let garbage_length = [24, PAGE_SIZE][usize::from(rng.random_ratio(1, 4))];
    rng.fill(&mut page[..garbage_length]);
    let schema = Vec::from_iter((0..1 << rng.random_range(0..4)).map(|_| rng.random::<u32>()));
    let min_length = 1 + (rng.random_range(..4000usize) >> rng.random_range(0..10));
    let max_length = min_length + [0, 0, 7, 100][rng.random_range(..4usize)];
    let special = PAGE_SIZE - 8 * rng.random_range(..4usize);
    let (mut pointers, mut upper) = (Vec::new(), special);
    for row in 0..[1, 13, 33, 2000, 2000][rng.random_range(..5usize)] {
        let length = rng.random_range(min_length..=max_length);
        if 24 + 4 * (pointers.len() + 2) + length.next_multiple_of(8) > upper {
            break;
        }
        upper -= length.next_multiple_of(8);
        page[upper..][..length].copy_from_slice(&generate_item(rng, &schema, row, length));
        let offset = match rng.random_ratio(1, 100) {
            true => rng.random_range(upper..=special - length.next_multiple_of(8)) & !7,
            false => upper,
        };
        pointers.push((offset | 1 << 15 | length << 17) as u32);
        pointers.extend(rng.random_ratio(1, 30).then(|| rng.random::<u32>() >> 15));
    }
    if rng.random_ratio(1, 4) {
        pointers.shuffle(rng);
    }
    let lower = 24 + 4 * pointers.len();
    let bounds = [lower, upper, special].map(|offset| (offset as u16).to_le_bytes());
    page[12..18].copy_from_slice(bounds.as_flattened());
    page[24..lower].copy_from_slice(&Vec::from_iter(
        pointers.into_iter().flat_map(u32::to_le_bytes),
    ));
    page
}

/// Overwrites bytes, half of them within the first 128, which describe the others.
fn overwrite_bytes(bytes: &mut [u8], changes: &[(bool, Index, u8)]) {
    for (is_near_start, index, byte) in changes {
        let length = bytes
            .len()
            .min(if *is_near_start { 128 } else { usize::MAX });
        bytes[index.index(length)] = *byte;
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn slotted_pages_round_trip(seeds: [u64; 3]) {
        let lengths = check_round_trips(&seeds.map(generate_slotted_page));
        prop_assert!(lengths.iter().all(Option::is_some));
    }

    #[test]
    fn damaged_pages_round_trip_or_are_declined(
        index in 0..STORED_PAGES.len(),
        seed: u64,
        changes in prop::collection::vec(any::<(bool, Index, u8)>(), 1..8),
    ) {
        let mut pages = [decode_stored_page(index), generate_slotted_page(seed)];
        pages.iter_mut().for_each(|page| overwrite_bytes(page, &changes));
        check_round_trips(&pages);
    }

    #[test]
    fn damaged_input_causes_no_panic_and_does_not_affect_the_next_page(
        index in 0..STORED_PAGES.len(),
        seed: u64,
        changes in prop::collection::vec(any::<(bool, Index, u8)>(), 1..4),
    ) {
        let generated = PageEncoder::default().encode_page(&generate_slotted_page(seed)).unwrap().to_vec();
        let (stored, expected_hash) = STORED_PAGES[index];
        let (mut decoder, mut page) = (PageDecoder::default(), [0; PAGE_SIZE]);
        for mut encoded in [generated, stored.to_vec()] {
            overwrite_bytes(&mut encoded, &changes);
            let _ = decoder.decode_page(&encoded, &mut page);
            decoder.decode_page(stored, &mut page)?;
            prop_assert_eq!(XxHash3_64::oneshot(&page), expected_hash);
        }
    }
}

#[test]
fn stored_pages_decode_with_every_instruction_set() {
    for level in list_levels() {
        for (encoded, expected_hash) in STORED_PAGES {
            let mut page = [0; PAGE_SIZE];
            (PageDecoder::with_level(level).decode_page(encoded, &mut page)).unwrap();
            assert_eq!(XxHash3_64::oneshot(&page), expected_hash, "{level:?}");
        }
    }
}

#[test]
fn real_pages_are_smaller_than_with_zstd_and_near_their_stored_size() {
    let pages = Vec::from_iter((0..STORED_PAGES.len()).map(decode_stored_page));
    for (index, length) in check_round_trips(&pages).into_iter().enumerate() {
        let zstd_length = zstd::bulk::compress(&pages[index], 1).unwrap().len();
        let max_length = (zstd_length - 1).min(STORED_PAGES[index].0.len() * 21 / 20);
        assert!(
            length.unwrap() <= max_length,
            "page {index}: {length:?} > {max_length}"
        );
    }
}

#[test]
fn truncated_and_extended_input_is_refused() {
    let (mut decoder, mut page) = (PageDecoder::default(), [0; PAGE_SIZE]);
    for (encoded, _) in STORED_PAGES {
        let extended = [encoded, &[0]].concat();
        for length in (0..=extended.len()).filter(|length| *length != encoded.len()) {
            assert_eq!(
                decoder.decode_page(&extended[..length], &mut page),
                Err(DecodeError)
            );
        }
    }
}

#[test]
fn items_that_together_exceed_a_page_are_declined() {
    let mut page = generate_slotted_page(0);
    page[12..18].copy_from_slice([32u16, 2048, 8192].map(u16::to_le_bytes).as_flattened());
    for (length, is_accepted) in [(4096u32, true), (4097, false)] {
        page[24..32].copy_from_slice([(2048 | length << 17).to_le_bytes(); 2].as_flattened());
        assert_eq!(check_round_trips(&[page])[0].is_some(), is_accepted);
    }
}
