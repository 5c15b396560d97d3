//! The codec for slotted pages.

use pagestage_codec::{PAGE_SIZE, PageDecoder, PageEncoder};

use crate::Target;
use crate::input::Input;

macro_rules! include_pages {
    ($($name:literal),*) => {
        [$(include_bytes!(concat!("../../pagestage-codec/tests/data/", $name, ".layout"))),*]
    };
}

const ENCODED_PAGES: [&[u8]; 9] = include_pages!(
    "btree-posting-lists",
    "spgist-split-columns",
    "btree-updated",
    "gist-points",
    "heap-fixed-length",
    "heap-variable-length",
    "hnsw",
    "hnsw-halfvec",
    "spgist"
);

/// Decodes a damaged encoding of a real page, or the input itself. Then damages what the decoder
/// has left in the page, which must be declined or survive a round trip.
pub fn create_layout_target() -> Target {
    let (mut encoder, mut decoder) = (PageEncoder::default(), PageDecoder::default());
    Box::new(move |data| {
        let (mut page, mut decoded) = ([0; PAGE_SIZE], [0; PAGE_SIZE]);
        let input = &mut Input(data);
        let _ = decoder.decode_page(data, &mut page);
        if input.take_index(8) != 0 {
            let mut encoded = input.choose_element(&ENCODED_PAGES).to_vec();
            for _ in 0..input.take_index(4) {
                input.damage_bytes(&mut encoded);
            }
            let _ = decoder.decode_page(&encoded, &mut page);
        }
        for _ in 0..input.take_index(16) {
            input.overwrite_bytes(&mut page);
        }
        if let Some(encoded) = encoder.encode_page(&page) {
            assert_eq!(decoder.decode_page(encoded, &mut decoded), Ok(()));
            assert!(decoded == page);
        }
    })
}
