//! The bits that each page of a local visibility map lacked at its last write (W15).
//!
//! The server clears a bit without a change of the page's LSN, so an older page cannot be recognized by
//! that. A bit is only a hint, so a mask clears it instead of refusing the page. A missing mask is 0.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use pagestage_proto::{PAGE_SIZE, Page};

use crate::page_lsns::{self, Relation, Segment};
use crate::renewal::{ChecksumFunction, has_wrong_checksum, update_checksum};
use crate::{PathContext, Result};

/// `SizeOfPageHeaderData`. The bitmap follows it.
const HEADER_BYTES: usize = 24;
const FORK_SUFFIX: &str = "_vm";

/// Returns the name of the file of masks that belongs to the file of LSNs `lsn_path`.
pub(crate) fn convert_path(lsn_path: &Path) -> PathBuf {
    lsn_path.with_extension("vm")
}

pub fn get_path(relation: Relation) -> PathBuf {
    convert_path(&page_lsns::get_path(relation))
}

/// Returns `None` unless `path`, from the data directory, is a file of a visibility map.
pub(crate) fn parse_map_path(path: &Path) -> Option<Segment> {
    let (number, index) = path.file_name()?.to_str()?.split_once(FORK_SUFFIX)?;
    Segment::parse_path(&path.with_file_name(format!("{number}{index}")))
}

/// Clears the bits of `mask` in `page`, and returns whether one was set. A page with a wrong checksum
/// stays unchanged, because the server discards all its bits.
fn apply_mask(
    page: &mut Page,
    mask: &Page,
    block: u32,
    compute_checksum: Option<ChecksumFunction>,
) -> bool {
    let mut byte_pairs = page.iter().zip(mask).skip(HEADER_BYTES);
    if byte_pairs.all(|(byte, mask_byte)| byte & mask_byte == 0)
        || compute_checksum.is_some_and(|compute| has_wrong_checksum(page, block, compute))
    {
        return false;
    }
    for (byte, mask_byte) in page.iter_mut().zip(mask).skip(HEADER_BYTES) {
        *byte &= !mask_byte;
    }
    if let Some(compute) = compute_checksum {
        update_checksum(page, block, compute);
    }
    true
}

/// The masks of one visibility map. Each has the size and the offset of its page.
pub struct MaskFile(pub File);

impl MaskFile {
    pub fn record_page(&self, block: u32, page: &Page) -> io::Result<()> {
        let offset = u64::from(block) * PAGE_SIZE as u64;
        self.0.write_all_at(&page.map(|byte| !byte), offset)
    }

    /// An older file can still have truncated `blocks`, whose bits would describe new pages of the table.
    pub fn record_truncation(&self, mut blocks: Range<u32>) -> io::Result<()> {
        blocks.try_for_each(|block| self.record_page(block, &[0; PAGE_SIZE]))
    }

    /// Clears the bits of `page` that its last write lacked, and returns whether there was one.
    pub fn repair_page(
        &self,
        block: u32,
        page: &mut Page,
        compute_checksum: Option<ChecksumFunction>,
    ) -> io::Result<bool> {
        let mut mask = [0; PAGE_SIZE];
        // Only the end of the file makes the read short.
        (self.0).read_at(&mut mask, u64::from(block) * PAGE_SIZE as u64)?;
        Ok(apply_mask(page, &mask, block, compute_checksum))
    }
}

/// Like [`MaskFile::repair_page`], for the `contents` of a whole file.
pub(crate) fn repair_segment(
    segment: Segment,
    contents: &mut [u8],
    compute_checksum: Option<ChecksumFunction>,
) -> Result<()> {
    let path = get_path(segment.relation);
    let file = match File::open(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        result => MaskFile(result.with_path("open", &path)?),
    };
    for (block, page) in (segment.first_block..).zip(contents.as_chunks_mut().0) {
        (file.repair_page(block, page, compute_checksum)).with_path("read", &path)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const BLOCK: u32 = 2;

    fn compute_checksum(page: &Page, block: u32) -> u16 {
        crc32c::crc32c_append(block, &page[HEADER_BYTES..]) as u16
    }

    fn create_page(bits: u64) -> Page {
        let mut page = [0; PAGE_SIZE];
        page[..HEADER_BYTES].fill(7);
        page[HEADER_BYTES..][..8].copy_from_slice(&bits.to_ne_bytes());
        update_checksum(&mut page, BLOCK, compute_checksum);
        page
    }

    proptest! {
        #[test]
        fn page_keeps_exactly_the_bits_of_its_last_write(written_bits: u64, other_bits: u64, is_current: bool) {
            let read_bits = if is_current { written_bits } else { other_bits };
            let (file, mut page) = (MaskFile(tempfile::tempfile()?), create_page(read_bits));
            prop_assert!(!file.repair_page(BLOCK, &mut page, Some(compute_checksum))?);
            file.record_page(BLOCK, &create_page(written_bits))?;
            prop_assert!(!file.repair_page(BLOCK - 1, &mut page, None)?);
            let is_repaired = file.repair_page(BLOCK, &mut page, Some(compute_checksum))?;
            prop_assert_eq!(is_repaired, read_bits & !written_bits != 0);
            prop_assert!(page == create_page(read_bits & written_bits));
            file.record_truncation(BLOCK..BLOCK + 1)?;
            file.repair_page(BLOCK, &mut page, Some(compute_checksum))?;
            prop_assert!(page == create_page(0));
        }
    }

    #[test]
    fn corrupt_page_gets_no_valid_checksum() {
        let mut page = create_page(1);
        page[PAGE_SIZE - 1] = 1;
        let expected = page;
        let mask = [0xff; PAGE_SIZE];
        assert!(!apply_mask(&mut page, &mask, BLOCK, Some(compute_checksum)));
        assert!(page == expected);
    }

    #[test]
    fn only_files_of_a_visibility_map_are_parsed() {
        let parse_name = |name| parse_map_path(&Path::new("base/5").join(name));
        for (name, main_path) in [("7_vm", "base/5/7"), ("7_vm.1", "base/5/7.1")] {
            let expected = Segment::parse_path(Path::new(main_path)).unwrap();
            assert_eq!(parse_name(name), Some(expected));
        }
        for name in ["7", "7_fsm", "t3_7_vm", "7_vm.old"] {
            assert_eq!(parse_name(name), None);
        }
    }
}
