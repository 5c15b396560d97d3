//! Page images, their hashes, and the digest that proves a build complete.

use std::ops::{AddAssign, SubAssign};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::compression::{ENCODING_LAYOUT, MAX_COMPRESSED_BYTES, decode_payload};
use crate::{BlockNumber, Fork, PageCompressor};

/// Size of a page in bytes.
pub const PAGE_SIZE: usize = 8192;

/// The contents of one page. Pages are opaque.
pub type Page = [u8; PAGE_SIZE];

/// 64-bit hash of a page, computed when the host writes it and checked end to end (S5, R4).
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PageHash(pub u64);

impl PageHash {
    /// Hash of an all-zero page, so that zero-filled metadata describes unwritten pages.
    pub const ZERO_PAGE: Self = Self(0);
}

/// Returns the XXH3-64 of `page`, XOR the XXH3-64 of an all-zero page.
pub fn hash_page(page: &[u8]) -> PageHash {
    const ZERO_PAGE_XXH3: u64 = 0x620797930ab0991a;
    PageHash(XxHash3_64::oneshot(page) ^ ZERO_PAGE_XXH3)
}

/// Size of the encoding and the checksum of a compressed [`PageImage`].
const IMAGE_OVERHEAD_BYTES: usize = 1 + size_of::<u64>();

// Only its length tells a compressed image from a raw one.
const _: () = assert!(MAX_COMPRESSED_BYTES + IMAGE_OVERHEAD_BYTES < PAGE_SIZE);

/// A page with the hash that its writer computed.
///
/// `data` of [`PAGE_SIZE`] bytes is the page itself. Shorter `data` is compressed:
///
/// ```text
/// encoding u8 | payload | XXH3-64 of both, seeded with the page hash, u64 little-endian
/// ```
///
/// The encodings are those of [`crate::extent_format`]. The checksum lets a store detect a damaged
/// or misplaced image without decompressing it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageImage {
    pub hash: PageHash,
    pub data: Bytes,
}

impl PageImage {
    /// An all-zero page.
    pub const ZERO_PAGE: Self = Self {
        hash: PageHash::ZERO_PAGE,
        data: Bytes::from_static(&[0; PAGE_SIZE]),
    };

    /// Hashes `data`.
    pub fn new(data: Bytes) -> Self {
        Self {
            hash: hash_page(&data),
            data,
        }
    }

    /// Returns the image of the payload of an extent's frame. It decodes only a payload that is too
    /// long for a compressed image, and returns `None` if that fails.
    pub(crate) fn from_payload(hash: PageHash, encoding: u8, payload: &[u8]) -> Option<Self> {
        let mut image = Self {
            hash,
            data: Bytes::new(),
        };
        let mut data = Vec::with_capacity(payload.len() + IMAGE_OVERHEAD_BYTES);
        if payload.len() + IMAGE_OVERHEAD_BYTES < PAGE_SIZE {
            data.push(encoding);
            data.extend_from_slice(payload);
            data.extend(image.compute_checksum(&data));
        } else {
            data.resize(PAGE_SIZE, 0);
            decode_payload(encoding, payload, hash, &mut data).then_some(())?;
        }
        image.data = data.into();
        Some(image)
    }

    /// Compresses the image, unless it is compressed already or would shrink too little.
    pub fn compress(&mut self, compressor: &mut PageCompressor) {
        if self.data.len() != PAGE_SIZE {
            return;
        }
        let mut buffer = [0; 2 * PAGE_SIZE];
        if let Some((encoding, payload_bytes)) =
            compressor.try_compress_page(&self.data, self.hash, &mut buffer[1..])
        {
            // The store rejects an image that does not decode, so a defect of this encoder would
            // stop the log for good. A holder decodes an extent's pages before it acknowledges.
            let payload = &buffer[1..][..payload_bytes];
            if encoding == ENCODING_LAYOUT
                && !decode_payload(encoding, payload, self.hash, &mut [0; PAGE_SIZE])
            {
                return;
            }
            buffer[0] = encoding;
            let body = &buffer[..=payload_bytes];
            self.data = [body, &self.compute_checksum(body)].concat().into();
        }
    }

    /// Returns the raw image, or `None` unless `data` decodes to one page that matches `hash`.
    pub fn decompress(&self) -> Option<Self> {
        if self.data.len() == PAGE_SIZE {
            return self.is_intact().then(|| self.clone());
        }
        let (encoding, payload) = self.parse_compressed_data()?;
        let mut page = vec![0; PAGE_SIZE];
        decode_payload(encoding, payload, self.hash, &mut page).then(|| Self {
            hash: self.hash,
            data: page.into(),
        })
    }

    /// Returns whether a raw image matches its hash, or a compressed one its checksum. Decoding a
    /// message does not check this. Only [`Self::decompress`] detects damage that preceded the
    /// compression.
    pub fn is_intact(&self) -> bool {
        match self.data.len() {
            PAGE_SIZE => hash_page(&self.data) == self.hash,
            _ => self.parse_compressed_data().is_some(),
        }
    }

    /// Returns the encoding and the payload if the checksum matches.
    pub(crate) fn parse_compressed_data(&self) -> Option<(u8, &[u8])> {
        let (body, checksum) = self.data.split_last_chunk()?;
        let (encoding, payload) = body.split_first()?;
        (self.data.len() < PAGE_SIZE && *checksum == self.compute_checksum(body))
            .then_some((*encoding, payload))
    }

    fn compute_checksum(&self, body: &[u8]) -> [u8; 8] {
        XxHash3_64::oneshot_with_seed(self.hash.0, body).to_le_bytes()
    }
}

impl std::fmt::Debug for PageImage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "PageImage({:016x}, {} bytes)",
            self.hash.0,
            self.data.len()
        )
    }
}

/// Order-independent digest of a set of (fork, block, page hash) triples (R3).
///
/// It is a wrapping sum: digests of disjoint sets add, and a page is replaced by subtracting its
/// old term. It detects accidents; it is not collision-resistant against a hostile writer.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(pub u64);

impl Digest {
    /// Returns the term of one page. An all-zero page has a term like any other.
    pub fn from_page(fork: Fork, block: BlockNumber, hash: PageHash) -> Self {
        let key = u128::from(fork.0) << 96 | u128::from(block.0) << 64 | u128::from(hash.0);
        Self(XxHash3_64::oneshot(&key.to_le_bytes()))
    }

    /// Returns the digest of consecutive pages from `first_block`.
    pub fn from_range(
        fork: Fork,
        first_block: BlockNumber,
        hashes: impl IntoIterator<Item = PageHash>,
    ) -> Self {
        (first_block.0..=u32::MAX)
            .zip(hashes)
            .map(|(block, hash)| Self::from_page(fork, BlockNumber(block), hash))
            .sum()
    }
}

impl AddAssign for Digest {
    fn add_assign(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }
}

impl SubAssign for Digest {
    fn sub_assign(&mut self, other: Self) {
        self.0 = self.0.wrapping_sub(other.0);
    }
}

impl std::iter::Sum for Digest {
    fn sum<I: Iterator<Item = Self>>(digests: I) -> Self {
        Self(digests.fold(0, |total, digest| total.wrapping_add(digest.0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Codec;

    #[test]
    fn zero_page_has_the_zero_hash() {
        assert_eq!(hash_page(&[0; PAGE_SIZE]), PageHash::ZERO_PAGE);
        assert_ne!(hash_page(&[1; PAGE_SIZE]), PageHash::ZERO_PAGE);
    }

    /// Returns a page that starts with `random_bytes` incompressible bytes and ends with zeros.
    fn create_image(random_bytes: usize) -> PageImage {
        let random_words = (0u64..).map(|index| XxHash3_64::oneshot(&index.to_le_bytes()));
        let mut page = Vec::from_iter(random_words.flat_map(u64::to_le_bytes).take(random_bytes));
        page.resize(PAGE_SIZE, 0);
        PageImage::new(page.into())
    }

    fn compress_image(mut image: PageImage, codec: Codec) -> PageImage {
        image.compress(&mut PageCompressor::new(codec));
        image
    }

    #[test]
    fn zero_padding_is_removed_and_an_incompressible_page_stays_raw() {
        for random_bytes in (0..=PAGE_SIZE).step_by(64) {
            let raw = create_image(random_bytes);
            let image = compress_image(raw.clone(), Codec::Zstd);
            assert!(image.data.len() <= random_bytes + 320, "{image:?}");
            assert!(random_bytes < MAX_COMPRESSED_BYTES || image == raw);
            assert!(image.is_intact());
            assert_eq!(compress_image(image.clone(), Codec::Zstd), image);
            assert_eq!(image.decompress(), Some(raw));
        }
    }

    #[test]
    fn every_bit_flip_and_truncation_of_a_compressed_image_is_detected() {
        for codec in [Codec::Lz4, Codec::Zstd] {
            let PageImage { hash, data } = compress_image(create_image(100), codec);
            for bit in 0..data.len() * 8 {
                let mut flipped = data.to_vec();
                flipped[bit / 8] ^= 1 << (bit % 8);
                for (hash, data) in [
                    (hash, flipped.into()),
                    (hash, data.slice(..bit / 8)),
                    (hash, vec![0; bit].into()),
                    (PageHash(hash.0 ^ 1 << (bit % 64)), data.clone()),
                ] {
                    let image = PageImage { hash, data };
                    assert!(!image.is_intact() && image.decompress().is_none());
                }
            }
        }
    }

    #[test]
    fn page_that_changed_before_its_compression_does_not_decompress() {
        for (hashed_bytes, compressed_bytes) in [(100, 101), (0, 100), (100, 0)] {
            let image = PageImage {
                hash: create_image(hashed_bytes).hash,
                data: create_image(compressed_bytes).data,
            };
            assert_eq!(compress_image(image, Codec::Zstd).decompress(), None);
        }
    }

    #[test]
    fn frame_payload_of_any_length_becomes_its_page_or_is_refused() {
        for random_bytes in PAGE_SIZE - 100..=PAGE_SIZE {
            let raw = create_image(random_bytes);
            let payload = lz4_flex::block::compress(&raw.data);
            let image = PageImage::from_payload(raw.hash, 2, &payload).unwrap();
            assert_eq!(image.decompress().as_ref(), Some(&raw));
            let mismatched = PageImage::from_payload(PageHash(1), 2, &payload);
            assert_eq!(mismatched.and_then(|image| image.decompress()), None);
        }
    }

    #[test]
    fn digest_detects_swapped_and_missing_pages() {
        let compute_digest = |hashes: &[u64]| {
            Digest::from_range(
                Fork::MAIN,
                BlockNumber(0),
                hashes.iter().copied().map(PageHash),
            )
        };
        assert_ne!(compute_digest(&[1, 2]), compute_digest(&[2, 1]));
        assert_ne!(compute_digest(&[1, 0]), compute_digest(&[1]));

        let mut digest = compute_digest(&[1, 2]);
        digest -= Digest::from_page(Fork::MAIN, BlockNumber(1), PageHash(2));
        digest += Digest::from_page(Fork::MAIN, BlockNumber(1), PageHash(9));
        assert_eq!(digest, compute_digest(&[1, 9]));
    }
}
