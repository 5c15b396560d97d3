//! Clears the outdated bits in the pages of a local visibility map (W15).
//!
//! [`super::local_pages`] calls these functions. A failure to record a mask is no error: without the
//! mask nothing is cleared, and an earlier one clears only hints.

use std::ffi::{c_int, c_void};
use std::io::{self, ErrorKind};
use std::ops::Range;

use pagestage_pgdata::page_lsns::Relation;
use pagestage_pgdata::renewal::ChecksumFunction;
use pagestage_pgdata::state_file;
use pagestage_pgdata::visibility_masks::{self, MaskFile};
use pagestage_proto::Page;
use pgrx::pg_sys::ForkNumber::VISIBILITYMAP_FORKNUM;
use pgrx::pg_sys::SMgrRelation;
use pgrx::prelude::*;

use crate::error::{PathContext, Result};
use crate::ffi;
use crate::shared::local_file;
use crate::shared::page_checksum::compute_checksum;

/// Returns the default value if the relation has no masks.
fn access_masks<T: Default>(
    relation: Relation,
    flags: c_int,
    access: impl FnOnce(MaskFile) -> io::Result<T>,
) -> Result<T> {
    let path = visibility_masks::get_path(relation);
    match local_file::open_file(&path, flags) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
        result => Ok((result.map(MaskFile).and_then(access)).with_path("access", path)?),
    }
}

fn update_masks(relation: Relation, update: impl FnOnce(MaskFile) -> io::Result<()>) {
    if let Err(error) = access_masks(relation, libc::O_WRONLY | libc::O_CREAT, update) {
        log!("pagestage: {error}; an outdated version of this visibility map would not be noticed");
        let _ = remove_masks(relation);
    }
}

pub fn remove_masks(relation: Relation) -> Result<()> {
    Ok(state_file::remove_file(&visibility_masks::get_path(
        relation,
    ))?)
}

/// After power loss, an earlier mask would clear bits that no redo sets again.
pub fn sync_masks(relation: Relation) -> Result<()> {
    access_masks(relation, libc::O_RDWR, |file| file.0.sync_data())
}

/// Follows the write of `pages`.
pub fn record_write(relation: Relation, first_block: u32, pages: &[*const c_void]) {
    update_masks(relation, |file| {
        (first_block..).zip(pages).try_for_each(|(block, page)| {
            // SAFETY: each pointer is to a page. Its writer's lock excludes changes of a visibility map.
            file.record_page(block, unsafe { &*page.cast::<Page>() })
        })
    });
}

pub fn record_truncation(relation: Relation, removed_blocks: Range<u32>) {
    update_masks(relation, |file| file.record_truncation(removed_blocks));
}

/// Follows the read of `pages`.
pub fn repair_pages(
    handle: SMgrRelation,
    relation: Relation,
    first_block: u32,
    pages: &[*mut c_void],
) -> Result<()> {
    // SAFETY: both functions only read shared memory.
    let (has_checksums, is_in_recovery) =
        unsafe { (pg_sys::DataChecksumsEnabled(), pg_sys::RecoveryInProgress()) };
    let compute_checksum = has_checksums.then_some(compute_checksum as ChecksumFunction);
    for (block, &page) in (first_block..).zip(pages) {
        let is_repaired = access_masks(relation, libc::O_RDONLY, |file| {
            // SAFETY: no other process uses the page while its input is in progress.
            file.repair_page(block, unsafe { &mut *page.cast() }, compute_checksum)
        })?;
        if is_repaired && is_in_recovery {
            // Power loss can keep a mask without its page. Redo then finds the bit cleared, and
            // writes nothing, so the file would stay outdated.
            // SAFETY: the handle and the page are valid during the callback.
            unsafe {
                let mut page = page.cast_const();
                ffi::mdwritev(handle, VISIBILITYMAP_FORKNUM, block, &mut page, 1, false);
            }
        } else if is_repaired {
            let Relation {
                database, number, ..
            } = relation;
            log!(
                "pagestage: block {block} of the visibility map {number}_vm in database {database} \
                 is outdated; the server ignores the bits that it has cleared since"
            );
        }
    }
    Ok(())
}
