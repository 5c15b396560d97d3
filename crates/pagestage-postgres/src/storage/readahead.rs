//! Readahead and prefetches for reads from the store.
//!
//! PostgreSQL prefetches only for random access, and leaves sequential access to the kernel.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::time::Instant;

use pagestage::{
    Persistence, ReadAhead, ReadOnlyNode, ReadWindow, RelationDescriptor, StorageManager,
};
use pagestage_proto::{BlockNumber, Fork, Page, RelationId};
use pgrx::pg_sys::RelFileLocator;
use pgrx::prelude::*;

use crate::shared::{relation, settings};

/// Readahead stops after this many reads in a row that the local page cache has served.
const MAX_CACHED_READ_COUNT: u32 = 1024;

thread_local! {
    static CACHED_READ_COUNT: Cell<u32> = const { Cell::new(MAX_CACHED_READ_COUNT) };
    static READ_WINDOW: RefCell<ReadWindow> = RefCell::default();
    static READ_AHEAD: RefCell<ReadAhead> = RefCell::default();
}

unsafe extern "C" {
    /// From `storage/prefetch.h`. Index scans prefetch table pages after it is set.
    static mut smgr_read_stalled: bool;
}

/// The reads that a primary and a standby have in common.
pub trait PageSource {
    fn get_manager(&self) -> &StorageManager;
    fn prefetch(
        &self,
        relation: RelationId,
        fork: Fork,
        first_block: BlockNumber,
        block_count: u32,
    ) -> pagestage::Result<()>;
    fn read(
        &self,
        relation: RelationId,
        fork: Fork,
        first_block: BlockNumber,
        pages: &mut [&mut Page],
    ) -> pagestage::Result<()>;
}

macro_rules! implement_page_source {
    ($source:ty, $get_manager:expr) => {
        impl PageSource for $source {
            fn get_manager(&self) -> &StorageManager {
                $get_manager(self)
            }

            fn prefetch(
                &self,
                relation: RelationId,
                fork: Fork,
                first_block: BlockNumber,
                block_count: u32,
            ) -> pagestage::Result<()> {
                <$source>::prefetch(self, relation, fork, first_block, block_count)
            }

            fn read(
                &self,
                relation: RelationId,
                fork: Fork,
                first_block: BlockNumber,
                pages: &mut [&mut Page],
            ) -> pagestage::Result<()> {
                <$source>::read(self, relation, fork, first_block, pages)
            }
        }
    };
}

implement_page_source!(StorageManager, std::convert::identity);
implement_page_source!(ReadOnlyNode, ReadOnlyNode::get_manager);

#[pg_guard]
pub unsafe extern "C-unwind" fn begin_chunk(
    locator: RelFileLocator,
    first_block: u32,
    block_count: u32,
) {
    let fork = (relation::get_number(locator), Fork::MAIN);
    let blocks = first_block..first_block.saturating_add(block_count);
    READ_AHEAD.with_borrow_mut(|read_ahead| read_ahead.begin_chunk(fork, blocks));
}

/// Serves a prefetch of the server. Dense ones continue a sequence, like reads.
pub fn prefetch_blocks(
    source: &impl PageSource,
    descriptor: &RelationDescriptor,
    fork: Fork,
    blocks: Range<u32>,
) -> pagestage::Result<()> {
    let key = (descriptor.relation.number, fork);
    if descriptor.persistence == Persistence::Permanent {
        READ_AHEAD.with_borrow_mut(|read_ahead| read_ahead.announce_read(key, blocks.start));
        prefetch_sequence(source, descriptor, fork, blocks.clone())?;
    }
    prefetch_range(source, descriptor, fork, blocks)
}

/// Reads pages of a logged relation, with readahead unless the server has prefetched them.
pub fn read_blocks(
    source: &impl PageSource,
    descriptor: &RelationDescriptor,
    fork: Fork,
    first_block: u32,
    pages: &mut [&mut Page],
) -> pagestage::Result<()> {
    let key = (descriptor.relation.number, fork);
    let is_announced =
        READ_AHEAD.with_borrow_mut(|read_ahead| read_ahead.take_announcement(key, first_block));
    if !is_announced {
        let blocks = first_block..first_block + pages.len() as u32;
        prefetch_sequence(source, descriptor, fork, blocks)?;
    }
    let store_read_count = source.get_manager().get_remote_read_count();
    source.read(descriptor.relation, fork, BlockNumber(first_block), pages)?;
    let is_cached = source.get_manager().get_remote_read_count() == store_read_count;
    CACHED_READ_COUNT.set(match is_cached {
        true => CACHED_READ_COUNT.get().saturating_add(1),
        false => 0,
    });
    // SAFETY: writes a process-local flag.
    unsafe { smgr_read_stalled = !is_announced && !is_cached };
    Ok(())
}

/// If `blocks` continue a sequence, prefetches them and the following blocks.
fn prefetch_sequence(
    source: &impl PageSource,
    descriptor: &RelationDescriptor,
    fork: Fork,
    blocks: Range<u32>,
) -> pagestage::Result<()> {
    if CACHED_READ_COUNT.get() >= MAX_CACHED_READ_COUNT {
        return Ok(());
    }
    let depth = READ_WINDOW.with_borrow_mut(|window| {
        let get_round_trip = || source.get_manager().get_round_trip_time();
        window.record_read(Instant::now(), blocks.len() as u32, get_round_trip)
    });
    let ranges = READ_AHEAD.with_borrow_mut(|read_ahead| {
        read_ahead.plan_prefetches(
            (descriptor.relation.number, fork),
            blocks,
            depth.min(settings::READAHEAD_DEPTH.get().unsigned_abs()),
            || descriptor.fork_sizes[usize::from(fork.0)].unwrap_or(0),
        )
    });
    (ranges.into_iter()).try_for_each(|blocks| prefetch_range(source, descriptor, fork, blocks))
}

fn prefetch_range(
    source: &impl PageSource,
    descriptor: &RelationDescriptor,
    fork: Fork,
    blocks: Range<u32>,
) -> pagestage::Result<()> {
    let (first_block, block_count) = (BlockNumber(blocks.start), blocks.len() as u32);
    match source.prefetch(descriptor.relation, fork, first_block, block_count) {
        // A bitmap scan may prefetch blocks past the end of the table, but does not read them.
        Err(pagestage::Error::BlockOutOfRange { .. }) => Ok(()),
        result => result,
    }
}
