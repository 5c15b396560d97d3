//! Readahead for sequential reads from the store.
//!
//! PostgreSQL prefetches only for random access, and leaves sequential access to the kernel.

use std::cell::RefCell;

use pagestage::{ReadAhead, RelationDescriptor, StorageManager};
use pagestage_proto::{BlockNumber, Fork};
use pgrx::pg_sys::RelFileLocator;
use pgrx::prelude::*;

use crate::{relation, settings};

thread_local! {
    static READ_AHEAD: RefCell<ReadAhead> = RefCell::default();
}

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

/// Precedes a read. If the read continues a sequence, prefetches it and the following blocks.
pub fn prefetch_sequence(
    manager: &StorageManager,
    descriptor: &RelationDescriptor,
    fork: Fork,
    first_block: u32,
    block_count: u32,
) -> pagestage::Result<()> {
    let ranges = READ_AHEAD.with_borrow_mut(|read_ahead| {
        read_ahead.plan_prefetches(
            (descriptor.relation.number, fork),
            first_block..first_block + block_count,
            settings::READAHEAD_DEPTH.get().unsigned_abs(),
            || descriptor.fork_sizes[usize::from(fork.0)].unwrap_or(0),
        )
    });
    ranges.into_iter().try_for_each(|blocks| {
        let (first_block, block_count) = (BlockNumber(blocks.start), blocks.len() as u32);
        manager.prefetch(descriptor.relation, fork, first_block, block_count)
    })
}
