//! Readahead for sequential reads from the store.
//!
//! PostgreSQL prefetches only for random access, and leaves sequential access to the kernel's
//! readahead. Without a substitute, a scan would wait for one round trip per read.

use std::cell::RefCell;

use pagestage::{RelationDescriptor, StorageManager};
use pagestage_proto::{BlockNumber, Fork, RelationNumber};
use pgrx::pg_sys::RelFileLocator;
use pgrx::prelude::*;

use crate::{relation, settings};

/// This many sequences can interleave, as those of a table and its index do.
const MAX_SEQUENCE_COUNT: usize = 8;

/// Blocks per prefetch, whatever the size of the server's reads.
const MAX_REQUEST_BLOCKS: u32 = 32;
const MIN_REQUEST_BLOCKS: u32 = 4;

/// Ascending reads in one fork. They skip the blocks that are in shared buffers.
struct Sequence {
    fork: (RelationNumber, Fork),
    next_block: u32,
    /// The first block that has been neither read nor prefetched.
    prefetch_block: u32,
    /// In a parallel scan, the first block after this process's chunk.
    chunk_end: Option<u32>,
    /// Blocks read minus blocks skipped. It limits the readahead distance, so that a short or
    /// mostly buffered sequence wastes few reads.
    score: u32,
}

impl Sequence {
    fn new(fork: (RelationNumber, Fork), first_block: u32) -> Self {
        Self {
            fork,
            next_block: first_block,
            prefetch_block: first_block,
            chunk_end: None,
            score: 0,
        }
    }

    fn is_continued_by(&self, block: u32) -> bool {
        (self.next_block..self.chunk_end.unwrap_or(self.prefetch_block + 1)).contains(&block)
    }

    fn record_read(&mut self, first_block: u32, block_count: u32) {
        let max_distance = settings::READAHEAD_DEPTH.get().unsigned_abs() * MAX_REQUEST_BLOCKS;
        let skipped_count = first_block - self.next_block;
        self.score = (self.score + block_count)
            .saturating_sub(skipped_count)
            .min(max_distance);
        self.next_block = first_block + block_count;
    }

    /// Returns the first block and the block count of the next prefetch that is due.
    fn take_prefetch(&mut self, distance: u32, fork_size: u32) -> Option<(BlockNumber, u32)> {
        let first_block = self.prefetch_block;
        let end_block = self.chunk_end.unwrap_or(fork_size).min(fork_size);
        let request_count = distance.min(MAX_REQUEST_BLOCKS);
        let block_count = end_block.saturating_sub(first_block).min(request_count);
        if block_count == 0
            || distance < MIN_REQUEST_BLOCKS
            || first_block + block_count > self.next_block.saturating_add(distance)
        {
            return None;
        }
        self.prefetch_block += block_count;
        Some((BlockNumber(first_block), block_count))
    }
}

thread_local! {
    /// Ordered from least to most recently used.
    static SEQUENCES: RefCell<Vec<Sequence>> = const { RefCell::new(Vec::new()) };
}

fn insert_sequence(sequences: &mut Vec<Sequence>, sequence: Sequence) -> &mut Sequence {
    if sequences.len() == MAX_SEQUENCE_COUNT {
        // Random reads replace each other rather than a scan.
        let index = (sequences[..MAX_SEQUENCE_COUNT / 2].iter())
            .position(|sequence| sequence.score < MIN_REQUEST_BLOCKS);
        sequences.remove(index.unwrap_or(0));
    }
    sequences.push_mut(sequence)
}

/// Continues a parallel scan's readahead in the next chunk that this process has claimed.
#[pg_guard]
pub unsafe extern "C-unwind" fn begin_chunk(
    locator: RelFileLocator,
    first_block: u32,
    block_count: u32,
) {
    let fork = (relation::get_number(locator), Fork::MAIN);
    SEQUENCES.with_borrow_mut(|sequences| {
        let score = (sequences.iter().rev())
            .filter(|previous| previous.fork == fork)
            .find_map(|previous| {
                let unread_count = previous.chunk_end?.saturating_sub(previous.next_block);
                Some(previous.score.saturating_sub(unread_count))
            });
        let sequence = Sequence {
            chunk_end: Some(first_block.saturating_add(block_count)),
            score: score.unwrap_or(0),
            ..Sequence::new(fork, first_block)
        };
        insert_sequence(sequences, sequence);
    });
}

/// Precedes a read. If the read continues a sequence, prefetches it and the following blocks.
pub fn prefetch_sequence(
    manager: &StorageManager,
    descriptor: &RelationDescriptor,
    fork: Fork,
    first_block: u32,
    block_count: u32,
) -> pagestage::Result<()> {
    let key = (descriptor.relation.number, fork);
    let fork_size = descriptor.fork_sizes[usize::from(fork.0)].unwrap_or(0);
    SEQUENCES.with_borrow_mut(|sequences| {
        let sequence = sequences
            .iter()
            .rposition(|sequence| sequence.fork == key && sequence.is_continued_by(first_block))
            .map_or_else(
                || Sequence::new(key, first_block),
                |index| sequences.remove(index),
            );
        let sequence = insert_sequence(sequences, sequence);
        let previous_score = sequence.score;
        sequence.record_read(first_block, block_count);
        // One long read is not yet a sequence.
        let distance = sequence.score.min(previous_score);
        sequence.prefetch_block = sequence.prefetch_block.max(first_block);
        while let Some((first_block, block_count)) = sequence.take_prefetch(distance, fork_size) {
            manager.prefetch(descriptor.relation, fork, first_block, block_count)?;
        }
        sequence.prefetch_block = sequence.prefetch_block.max(sequence.next_block);
        Ok(())
    })
}
