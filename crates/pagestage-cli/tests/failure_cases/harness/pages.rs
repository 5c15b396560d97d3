//! Page contents that are a function of relation number, block and version.

use pagestage::{PAGE_SIZE, Page, RelationNumber};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

/// Distinguishes the writes of one block. Version 0 is an unwritten page.
pub type Version = u32;

/// The version of a page that no write of its block produced.
const INVALID_VERSION: Version = Version::MAX;

pub fn make_page(number: RelationNumber, block: u32, version: Version) -> Page {
    let mut page = [0; PAGE_SIZE];
    if version > 0 {
        let seed = number.0 << 44 ^ u64::from(block) << 24 ^ u64::from(version);
        SmallRng::seed_from_u64(seed).fill(&mut page[..]);
        page[..size_of::<Version>()].copy_from_slice(&version.to_le_bytes());
    }
    page
}

/// Returns the version of `page`, after checking every byte.
pub fn identify_page(number: RelationNumber, block: u32, page: &Page) -> Version {
    let version = Version::from_le_bytes(*page.first_chunk().unwrap());
    if *page == make_page(number, block, version) {
        version
    } else {
        INVALID_VERSION
    }
}

/// Returns the versions of consecutive pages from block 0.
pub fn identify_pages(number: RelationNumber, pages: &[Page]) -> Vec<Version> {
    (0..)
        .zip(pages)
        .map(|(block, page)| identify_page(number, block, page))
        .collect()
}
