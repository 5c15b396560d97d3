//! Reads of an index by other sessions, before its concurrent build has ended or after it has failed (A5).
//!
//! `pg_prewarm` and `ST_EstimatedExtent` read such an index. They get the staged pages, and zeros
//! where the index has no pages yet or has lost them, as from the unwritten parts of a local file.
//!
//! A sorted build writes past the shared buffers, so a page that was read into them becomes stale.
//! The reader therefore leaves a mark, and the builder then discards the buffers.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use pagestage::{Persistence, RelationDescriptor, StorageManager};
use pagestage_proto::{BlockNumber, Fork, Page, RelationNumber, Visibility};
use pgrx::prelude::*;

use crate::error::Result;
use crate::shared::{node, participant, relation};
use crate::storage::tablespace;

fn is_empty(descriptor: &RelationDescriptor) -> bool {
    descriptor.fork_sizes[0] == Some(0)
}

/// Returns whether this process must read the main fork of `descriptor` with [`read_blocks`].
#[inline]
pub fn is_unfinished(descriptor: &RelationDescriptor) -> bool {
    let has_no_stored_pages = match descriptor.persistence {
        Persistence::Building => true,
        Persistence::Permanent => is_empty(descriptor),
        _ => false,
    };
    has_no_stored_pages
        && descriptor.visibility == Visibility::Provisional
        && !participant::is_participant(descriptor.relation.number)
}

/// A mark is never removed, and relations share it. A needless one costs a scan of the buffer pool.
fn locate_mark(number: RelationNumber) -> (&'static AtomicU64, u64) {
    let words = &node::get_node().header.unfinished_read_marks;
    let index = number.0 as usize % (words.len() * 64);
    (&words[index / 64], 1 << (index % 64))
}

pub fn read_blocks(
    manager: &StorageManager,
    number: RelationNumber,
    first_block: u32,
    pages: &mut [&mut Page],
) -> Result<()> {
    // If the builder misses the mark, its last write precedes the lookup below.
    let (word, bit) = locate_mark(number);
    word.fetch_or(bit, SeqCst);
    let mut read_generation = || -> Result<()> {
        let descriptor = relation::resolve_number(manager, number)?;
        // The builder of an aborted generation may still use the buffers, and must not find zeros.
        let is_read_by_builder = descriptor.persistence == Persistence::Permanent
            && (node::get_node().builds.find_entry(number)).is_some_and(|entry| !entry.is_ending);
        if is_empty(&descriptor) && !is_read_by_builder {
            pages.iter_mut().for_each(|page| page.fill(0));
            return Ok(());
        }
        let first_block = BlockNumber(first_block);
        Ok(manager.read(descriptor.relation, Fork::MAIN, first_block, pages)?)
    };
    // The build can end between the lookup and the read.
    read_generation().or_else(|_| read_generation())
}

/// Follows the access method's build of `index`, and precedes any other use of its buffers.
#[pg_guard]
pub unsafe extern "C-unwind" fn discard_stale_buffers(index: pg_sys::Relation) {
    // SAFETY: `index` is open, and no other process modifies it yet.
    unsafe {
        let number = relation::get_number((*index).rd_locator);
        let (word, bit) = locate_mark(number);
        if tablespace::is_owned((*index).rd_locator.spcOid) && word.load(SeqCst) & bit != 0 {
            pg_sys::FlushRelationBuffers(index);
            relation::discard_buffers(&[number]);
        }
    }
}
