//! Detection of sequential reads, for hosts that prefetch from the store.
//!
//! The kernel's read-ahead does not apply to a remote relation. Without a substitute, a scan waits
//! for one round trip per read.

use std::collections::VecDeque;
use std::ops::Range;

use pagestage_proto::{Fork, RelationNumber};

/// This many sequences can interleave, as those of a table and its index do.
const MAX_SEQUENCE_COUNT: usize = 8;

/// Blocks per prefetch, whatever the size of the host's reads.
pub(crate) const MAX_REQUEST_BLOCKS: u32 = 32;

/// Each block that is read adds this much to the distance. A round trip takes as long as the
/// transfer of about 100 pages, so unused pages cost less than a slow start.
const SCORE_PER_BLOCK: u32 = 4;
/// The score from which a sequence is prefetched.
const MIN_SCORE: u32 = 2 * SCORE_PER_BLOCK;
/// Blocks that a sequence may skip beyond those that are prefetched.
const MAX_GAP_BLOCKS: u32 = 8;

/// Prefetches of the host whose reads are awaited; the oldest is forgotten first.
const MAX_ANNOUNCED_READ_COUNT: usize = 320;

/// Chooses the blocks that one process passes to [`crate::StorageManager::prefetch`].
#[derive(Default)]
pub struct ReadAhead {
    /// Ordered from least to most recently used.
    sequences: Vec<Sequence>,
    /// The fork and the first block of each read that [`Self::announce_read`] has recorded.
    announced_reads: VecDeque<((RelationNumber, Fork), u32)>,
}

/// Ascending reads in one fork. They skip the blocks that are in the host's buffers.
struct Sequence {
    fork: (RelationNumber, Fork),
    next_block: u32,
    /// The first block that has been neither read nor prefetched.
    prefetch_block: u32,
    /// In a parallel scan, the first block after this process's chunk.
    chunk_end: Option<u32>,
    /// Rises with blocks read and falls with blocks skipped. It limits the read-ahead distance, so
    /// that a short or mostly buffered sequence wastes few reads.
    score: u32,
}

impl ReadAhead {
    /// Records that the host itself prefetches a read from `first_block`. It should pass that
    /// prefetch to [`Self::plan_prefetches`] in place of the read, so that dense ones are merged.
    pub fn announce_read(&mut self, fork: (RelationNumber, Fork), first_block: u32) {
        if self.announced_reads.len() == MAX_ANNOUNCED_READ_COUNT {
            self.announced_reads.pop_front();
        }
        self.announced_reads.push_back((fork, first_block));
    }

    /// Precedes a read. Returns whether it was announced, and forgets the announcement.
    pub fn take_announcement(&mut self, fork: (RelationNumber, Fork), first_block: u32) -> bool {
        let index = (self.announced_reads.iter()).rposition(|read| *read == (fork, first_block));
        index.is_some_and(|index| self.announced_reads.remove(index).is_some())
    }

    /// Precedes a read of `blocks`. If that read continues a sequence, returns the ranges to
    /// prefetch, which end at most `depth` requests of 32 blocks after it.
    pub fn plan_prefetches(
        &mut self,
        fork: (RelationNumber, Fork),
        blocks: Range<u32>,
        depth: u32,
        get_fork_size: impl FnOnce() -> u32,
    ) -> Vec<Range<u32>> {
        let index = (self.sequences.iter())
            .rposition(|sequence| sequence.fork == fork && sequence.is_continued_by(blocks.start));
        let sequence = match index {
            Some(index) => self.sequences.remove(index),
            None => Sequence::new(fork, blocks.start),
        };
        let sequence = self.insert_sequence(sequence);
        let previous_score = sequence.score;
        sequence.record_read(&blocks, depth.saturating_mul(MAX_REQUEST_BLOCKS));
        // One long read is not yet a sequence.
        let distance = sequence.score.min(previous_score);
        let mut ranges = Vec::new();
        if distance >= MIN_SCORE {
            let fork_size = get_fork_size();
            ranges.extend(std::iter::from_fn(|| {
                sequence.take_prefetch(distance, fork_size)
            }));
        }
        sequence.prefetch_block = sequence.prefetch_block.max(blocks.end);
        ranges
    }

    /// Continues a parallel scan's read-ahead in the next chunk that this process has claimed.
    pub fn begin_chunk(&mut self, fork: (RelationNumber, Fork), blocks: Range<u32>) {
        let score = (self.sequences.iter().rev())
            .filter(|previous| previous.fork == fork)
            .find_map(|previous| {
                let unread_count = previous.chunk_end?.saturating_sub(previous.next_block);
                Some(previous.score.saturating_sub(unread_count))
            });
        self.insert_sequence(Sequence {
            chunk_end: Some(blocks.end),
            score: score.unwrap_or(0),
            ..Sequence::new(fork, blocks.start)
        });
    }

    fn insert_sequence(&mut self, sequence: Sequence) -> &mut Sequence {
        if self.sequences.len() == MAX_SEQUENCE_COUNT {
            // Random reads replace each other rather than a scan.
            let index = (self.sequences[..MAX_SEQUENCE_COUNT / 2].iter())
                .position(|sequence| sequence.score < MIN_SCORE);
            self.sequences.remove(index.unwrap_or(0));
        }
        self.sequences.push_mut(sequence)
    }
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
        let end_block =
            (self.chunk_end).unwrap_or(self.prefetch_block.saturating_add(MAX_GAP_BLOCKS + 1));
        (self.next_block..end_block).contains(&block)
    }

    fn record_read(&mut self, blocks: &Range<u32>, max_distance: u32) {
        let skipped_count = blocks.start - self.next_block;
        self.score = (self
            .score
            .saturating_add((blocks.len() as u32).saturating_mul(SCORE_PER_BLOCK)))
        .saturating_sub(skipped_count)
        .min(max_distance);
        self.next_block = blocks.end;
        self.prefetch_block = self.prefetch_block.max(blocks.start);
    }

    /// Returns the next prefetch that is due.
    fn take_prefetch(&mut self, distance: u32, fork_size: u32) -> Option<Range<u32>> {
        let end_block = (self.prefetch_block)
            .saturating_add(distance.min(MAX_REQUEST_BLOCKS))
            .min(self.chunk_end.unwrap_or(fork_size).min(fork_size));
        let is_due = self.prefetch_block < end_block
            && end_block <= self.next_block.saturating_add(distance);
        is_due.then(|| std::mem::replace(&mut self.prefetch_block, end_block)..end_block)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FORK: (RelationNumber, Fork) = (RelationNumber(1), Fork::MAIN);
    const FORK_SIZE: u32 = 1000;
    const DEPTH: u32 = 4;

    fn plan_read(read_ahead: &mut ReadAhead, blocks: Range<u32>) -> Vec<Range<u32>> {
        read_ahead.plan_prefetches(FORK, blocks, DEPTH, || FORK_SIZE)
    }

    #[test]
    fn scan_among_random_reads_prefetches_each_block_once_within_the_depth() {
        for read_length in [1, 8, 40] {
            let (mut read_ahead, mut prefetched_blocks) = (ReadAhead::default(), Vec::new());
            for block in (0..FORK_SIZE).step_by(read_length as usize) {
                let end_block = block + read_length;
                for range in plan_read(&mut read_ahead, block..end_block) {
                    assert!(range.end <= end_block + DEPTH * MAX_REQUEST_BLOCKS);
                    prefetched_blocks.extend(range);
                }
                let (other_fork, random_block) = ((RelationNumber(2), Fork::MAIN), block * 397);
                let blocks = random_block..random_block + 1;
                let ranges = read_ahead.plan_prefetches(other_fork, blocks, DEPTH, || u32::MAX);
                assert_eq!(ranges, []);
            }
            let first_block = read_length.max(MIN_SCORE / SCORE_PER_BLOCK);
            assert_eq!(prefetched_blocks, Vec::from_iter(first_block..FORK_SIZE));
        }
    }

    #[test]
    fn sequence_with_gaps_is_prefetched_unless_it_is_sparse() {
        for (stride, is_expected) in [(2, true), (4, true), (6, false), (50, false)] {
            let mut read_ahead = ReadAhead::default();
            let prefetched_count: usize = (0..FORK_SIZE)
                .step_by(stride)
                .flat_map(|block| plan_read(&mut read_ahead, block..block + 1))
                .map(|range| range.len())
                .sum();
            let expected_counts = if is_expected { 950..1000 } else { 0..1 };
            assert!(expected_counts.contains(&prefetched_count), "{stride}");
        }
    }

    #[test]
    fn announcement_matches_one_read_and_the_oldest_is_forgotten() {
        let mut read_ahead = ReadAhead::default();
        for block in 0..=MAX_ANNOUNCED_READ_COUNT as u32 {
            read_ahead.announce_read(FORK, block);
        }
        let results = [0, 1, 1].map(|block| read_ahead.take_announcement(FORK, block));
        assert_eq!(results, [false, true, false]);
    }

    #[test]
    fn next_chunk_is_prefetched_from_its_first_read_and_only_to_its_end() {
        let mut read_ahead = ReadAhead::default();
        read_ahead.begin_chunk(FORK, 0..64);
        for block in 0..64 {
            let ranges = plan_read(&mut read_ahead, block..block + 1);
            assert!(ranges.iter().all(|range| range.end <= 64));
        }
        read_ahead.begin_chunk(FORK, 500..540);
        assert_eq!(plan_read(&mut read_ahead, 500..501), [500..532, 532..540]);
    }
}
