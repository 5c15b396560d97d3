//! Names and sizes of segment files.

use std::ops::Range;
use std::path::{Path, PathBuf};

use pagestage_proto::{Fork, Generation, PAGE_SIZE, RelationId};

use crate::{MAX_BLOCK_COUNT, NodeConfig};

/// Extension of a segment file. Cleanup deletes no other file.
pub const SEGMENT_EXTENSION: &str = "segment";

/// Most blocks of a [`Run`], and so of one vectored system call.
pub(crate) const MAX_RUN_BLOCKS: usize = 64;

/// Returns the size of `block_count` blocks in bytes.
pub(crate) fn convert_to_bytes(block_count: impl Into<u64>) -> u64 {
    block_count.into() * PAGE_SIZE as u64
}

/// Index of a segment in its fork.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct SegmentNumber(pub u32);

/// Consecutive blocks of one segment.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Run {
    pub fork: Fork,
    pub segment: SegmentNumber,
    pub blocks: Range<u32>,
    /// Position of the first block in the segment file.
    pub file_offset: u64,
}

impl Run {
    pub fn count_bytes(&self) -> u64 {
        convert_to_bytes(self.blocks.end - self.blocks.start)
    }

    /// Returns the run without its first `block_count` blocks.
    pub fn skip_blocks(mut self, block_count: u32) -> Self {
        self.blocks.start += block_count;
        self.file_offset += convert_to_bytes(block_count);
        self
    }

    /// Returns the indexes of this run's blocks in a slice of pages that starts at `first_block`.
    pub fn get_indexes(&self, first_block: u32) -> Range<usize> {
        (self.blocks.start - first_block) as usize..(self.blocks.end - first_block) as usize
    }
}

/// Maps blocks to files. Segments are striped over the directories (S8).
#[derive(Clone)]
pub(crate) struct SegmentLayout {
    pub directories: Vec<PathBuf>,
    pub blocks_per_segment: u32,
}

impl SegmentLayout {
    pub fn new(config: &NodeConfig) -> Self {
        let block_count = config.staging.segment_size.0 / PAGE_SIZE as u64;
        Self {
            directories: config.get_staging_directories(),
            blocks_per_segment: block_count.min(MAX_BLOCK_COUNT.into()) as u32,
        }
    }

    /// Returns `DIRECTORY/NUMBER-GENERATION-FORK-SEGMENT.segment`.
    pub fn get_path(&self, relation: RelationId, run: &Run) -> PathBuf {
        let (RelationId { number, generation }, segment) = (relation, run.segment.0);
        let name = format!(
            "{number}-{generation}-{}-{segment}.{SEGMENT_EXTENSION}",
            run.fork
        );
        self.get_directory(relation, run).join(name)
    }

    pub fn get_directory(&self, relation: RelationId, run: &Run) -> &Path {
        &self.directories[self.get_directory_index(relation.generation, run.segment.0)]
    }

    pub fn get_directory_index(&self, generation: Generation, segment: u32) -> usize {
        ((generation.0 + u64::from(segment)) % self.directories.len() as u64) as usize
    }

    /// Splits `blocks` at segment boundaries and after `max_blocks` blocks.
    pub fn split_blocks(
        &self,
        fork: Fork,
        mut blocks: Range<u32>,
        max_blocks: usize,
    ) -> impl Iterator<Item = Run> + use<> {
        let blocks_per_segment = self.blocks_per_segment;
        std::iter::from_fn(move || {
            let (start, index_in_segment) = (blocks.start, blocks.start % blocks_per_segment);
            blocks.start +=
                (blocks.len().min(max_blocks) as u32).min(blocks_per_segment - index_in_segment);
            (blocks.start > start).then(|| Run {
                fork,
                segment: SegmentNumber(start / blocks_per_segment),
                blocks: start..blocks.start,
                file_offset: convert_to_bytes(index_in_segment),
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_end_at_segment_boundaries_and_at_the_limit() {
        let layout = SegmentLayout {
            directories: Vec::new(),
            blocks_per_segment: 10,
        };
        let runs: Vec<_> = (layout.split_blocks(Fork::MAIN, 8..21, 6))
            .map(|run| {
                (
                    run.segment.0,
                    run.blocks,
                    run.file_offset / PAGE_SIZE as u64,
                )
            })
            .collect();
        assert_eq!(
            runs,
            [
                (0, 8..10, 8),
                (1, 10..16, 0),
                (1, 16..20, 6),
                (2, 20..21, 0)
            ]
        );
    }
}
