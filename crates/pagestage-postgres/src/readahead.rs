//! Readahead for sequential reads from the store.
//!
//! PostgreSQL prefetches only for random access, and leaves sequential access to the kernel's
//! readahead. Without a substitute, a scan would wait for one round trip per read.

use std::cell::RefCell;

use pagestage::{RelationDescriptor, StorageManager};
use pagestage_proto::{BlockNumber, Fork, RelationId};

use crate::settings;

/// Sequential reads of this many forks can interleave, as those of a table and its index do.
const MAX_SEQUENCE_COUNT: usize = 8;

/// Consecutive reads of the same size in one fork.
struct Sequence {
    fork: (RelationId, Fork),
    read_block_count: u32,
    read_count: u32,
    next_block: u32,
    /// The first block that has been neither read nor prefetched.
    prefetch_block: u32,
}

thread_local! {
    /// Ordered from least to most recently used.
    static SEQUENCES: RefCell<Vec<Sequence>> = const { RefCell::new(Vec::new()) };
}

/// Records a read, and prefetches the reads that would continue its sequence.
pub fn prefetch_following_reads(
    manager: &StorageManager,
    descriptor: &RelationDescriptor,
    fork: Fork,
    first_block: u32,
    block_count: u32,
) -> pagestage::Result<()> {
    SEQUENCES.with_borrow_mut(|sequences| {
        let sequence = record_read(
            sequences,
            (descriptor.relation, fork),
            first_block,
            block_count,
        );
        // The depth grows with the sequence, so that a short one wastes few reads.
        let depth = (sequence.read_count / 2).min(settings::READAHEAD_DEPTH.get().unsigned_abs());
        let fork_size = descriptor.fork_sizes[usize::from(fork.0)].unwrap_or(0);
        let end_block = sequence
            .next_block
            .saturating_add(depth * block_count)
            .min(fork_size);
        while end_block.saturating_sub(sequence.prefetch_block) >= block_count {
            manager.prefetch(
                descriptor.relation,
                fork,
                BlockNumber(sequence.prefetch_block),
                block_count,
            )?;
            sequence.prefetch_block += block_count;
        }
        Ok(())
    })
}

fn record_read(
    sequences: &mut Vec<Sequence>,
    fork: (RelationId, Fork),
    first_block: u32,
    block_count: u32,
) -> &mut Sequence {
    let previous = sequences
        .iter()
        .position(|sequence| sequence.fork == fork)
        .map(|index| sequences.remove(index))
        .filter(|sequence| {
            sequence.next_block == first_block && sequence.read_block_count == block_count
        });
    let (read_count, prefetch_block) = previous.map_or((0, 0), |sequence| {
        (sequence.read_count, sequence.prefetch_block)
    });
    if sequences.len() == MAX_SEQUENCE_COUNT {
        sequences.remove(0);
    }
    let next_block = first_block + block_count;
    sequences.push_mut(Sequence {
        fork,
        read_block_count: block_count,
        read_count: read_count + 1,
        next_block,
        prefetch_block: prefetch_block.max(next_block),
    })
}
