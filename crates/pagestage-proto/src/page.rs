//! Page images, their hashes, and the digest that proves a build complete.

use std::ops::{AddAssign, SubAssign};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::{BlockNumber, Fork};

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

/// A page with the hash that its writer computed.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageImage {
    pub hash: PageHash,
    pub data: Bytes,
}

impl PageImage {
    /// Hashes `data`.
    pub fn new(data: Bytes) -> Self {
        Self {
            hash: hash_page(&data),
            data,
        }
    }

    /// Returns whether `data` is one whole page that matches `hash`. Decoding does not check this.
    pub fn is_intact(&self) -> bool {
        self.data.len() == PAGE_SIZE && hash_page(&self.data) == self.hash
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

    #[test]
    fn zero_page_has_the_zero_hash() {
        assert_eq!(hash_page(&[0; PAGE_SIZE]), PageHash::ZERO_PAGE);
        assert_ne!(hash_page(&[1; PAGE_SIZE]), PageHash::ZERO_PAGE);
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
