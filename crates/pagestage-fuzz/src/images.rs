//! Compressed page images.

use pagestage_proto::{Codec, PAGE_SIZE, PageCompressor, PageImage, hash_page};
use twox_hash::XxHash3_64;

use crate::Target;
use crate::input::Input;

/// Compresses a page, and decompresses it intact and damaged, with and without a matching checksum.
pub fn create_images_target() -> Target {
    Box::new(|data| {
        let input = &mut Input(data);
        let mut page = data.repeat(1 + input.take_index(64));
        page.resize(PAGE_SIZE, 0);
        let raw = PageImage::new(page.into());
        let mut image = raw.clone();
        let codec = *input.choose_element(&[Codec::Zstd, Codec::Lz4]);
        image.compress(&mut PageCompressor::new(codec));
        assert_eq!(image.decompress(), Some(raw));

        let mut damaged = image.data.to_vec();
        input.damage_bytes(&mut damaged);
        if input.take_bool()
            && let Some((body, checksum)) = damaged.split_last_chunk_mut()
        {
            *checksum = XxHash3_64::oneshot_with_seed(image.hash.0, body).to_le_bytes();
        }
        image.data = damaged.into();
        if let Some(decoded) = image.decompress() {
            assert!(image.is_intact() && hash_page(&decoded.data) == image.hash);
        }
    })
}
