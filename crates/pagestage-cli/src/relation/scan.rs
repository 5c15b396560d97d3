//! Parallel reads of a whole relation from the store.

use anyhow::Result;
use pagestage_client::{LeaseKeeper, StoreClient};
use pagestage_proto::{
    BlockNumber, DatabaseId, Fork, Lsn, PAGE_SIZE, PageRange, ReadPoint, RelationInfo,
};

use crate::output::{convert_pages_to_bytes, create_progress_bar};
use crate::parallel::run_tasks;

/// Concurrent range reads, each on its own connection.
const READER_COUNT: usize = 12;

/// Each connection allocates several buffers of this size on both ends. With 2 MiB, their page
/// faults took most of the time of a 64 MiB scan (`journal/import-and-export.md`).
const RANGE_BLOCK_COUNT: u32 = 64;

/// A relation at one LSN.
pub struct RelationSnapshot {
    pub database: DatabaseId,
    pub lsn: Lsn,
    /// Where the relation has its contents of `lsn`, and stays readable.
    pub at: ReadPoint,
    pub info: RelationInfo,
    pub lease: Option<LeaseKeeper>,
}

impl RelationSnapshot {
    /// Splits `fork` into ranges that one request can read.
    pub fn list_ranges(&self, fork: Fork) -> Vec<PageRange> {
        let fork_block_count = self.info.fork_sizes[usize::from(fork.0)].unwrap_or(0);
        (0..fork_block_count)
            .step_by(RANGE_BLOCK_COUNT as usize)
            .map(|first_block| PageRange {
                database: self.database,
                relation: self.info.relation,
                fork,
                first_block: BlockNumber(first_block),
                block_count: RANGE_BLOCK_COUNT.min(fork_block_count - first_block),
            })
            .collect()
    }
}

/// Returns the number of pages in all forks.
pub fn count_pages(info: &RelationInfo) -> u64 {
    info.fork_sizes.into_iter().flatten().map(u64::from).sum()
}

/// Calls `process_range` for each of `ranges` on up to `READER_COUNT` threads, and shows progress
/// under `label`. Each call gets its thread's client, and a page-aligned buffer of the range's size.
pub fn scan_ranges(
    client: &StoreClient,
    lease: Option<&LeaseKeeper>,
    ranges: &[PageRange],
    label: &'static str,
    process_range: impl Fn(&mut StoreClient, PageRange, &mut [u8]) -> Result<()> + Sync,
) -> Result<()> {
    let page_count = ranges
        .iter()
        .map(|range| u64::from(range.block_count))
        .sum();
    let progress_bar = create_progress_bar(label, convert_pages_to_bytes(page_count));
    let mut readers: Vec<_> = (0..READER_COUNT.min(ranges.len()))
        .map(|_| {
            (
                client.clone(),
                vec![0u8; (RANGE_BLOCK_COUNT as usize + 1) * PAGE_SIZE],
            )
        })
        .collect();
    run_tasks(&mut readers, ranges, |(client, buffer), range| {
        let (aligned_offset, byte_count) = (
            buffer.as_ptr().align_offset(PAGE_SIZE),
            range.block_count as usize * PAGE_SIZE,
        );
        if let Err(error) =
            process_range(client, *range, &mut buffer[aligned_offset..][..byte_count])
        {
            // An expired lease explains why history is gone.
            lease.map_or(Ok(()), LeaseKeeper::check_status)?;
            return Err(error);
        }
        progress_bar.inc(byte_count as u64);
        Ok(())
    })
}
