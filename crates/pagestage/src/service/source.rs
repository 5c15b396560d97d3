//! The publisher's view of a staged relation: verified reads, dirty marks, and the digest (R3).

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrayvec::ArrayVec;
use pagestage_client::bulk::{BlockRange, PageSource, SourceError};
use pagestage_proto::{BlockNumber, Digest, FORK_COUNT, Fork, ForkSizes, Page, PageHash};
use parking_lot::Mutex;

use super::BuildContext;
use crate::Result;
use crate::backoff::Backoff;
use crate::fence::SegmentAccess;
use crate::node::Node;
use crate::staging::direct::try_read_evicted;
use crate::staging::file::OpenMode;
use crate::staging::file_cache::is_descriptor_limit;
use crate::staging::handles::HandleCache;
use crate::staging::io::{PageStatus, read_run};
use crate::staging::page_table::PageTable;
use crate::staging::segment::{MAX_RUN_BLOCKS, Run};
use crate::statistics::Statistic;

pub(crate) struct RelationSource<'a> {
    access: SegmentAccess<'a>,
    build: &'a BuildContext,
    handles: Mutex<HandleCache>,
    /// The blocks that the digest covers.
    pub fork_sizes: ForkSizes,
    /// For each page, the write path's hash of the image that was last sent.
    sent_hashes: [Vec<AtomicU64>; FORK_COUNT],
    /// The digest of `sent_hashes`, kept current so that the exclusive fence needs no scan.
    digest: AtomicU64,
}

impl<'a> RelationSource<'a> {
    /// Returns a source that covers no blocks yet.
    pub fn new(node: &'a Node, build: &'a BuildContext) -> Self {
        Self {
            access: SegmentAccess::for_publisher(node, build.relation, build.index),
            build,
            handles: Mutex::new(HandleCache::new(node)),
            fork_sizes: ForkSizes::default(),
            sent_hashes: Default::default(),
            digest: AtomicU64::new(0),
        }
    }

    /// Covers `size` blocks of `fork`. An added block counts as sent with zeros.
    pub fn resize_fork(&mut self, fork: Fork, size: Option<u32>) {
        self.fork_sizes[usize::from(fork.0)] = size;
        let mut digest = self.get_digest();
        let hashes = &mut self.sent_hashes[usize::from(fork.0)];
        let block_count = size.unwrap_or(0) as usize;
        let kept_count = block_count.min(hashes.len());
        let first_block = BlockNumber(kept_count as u32);
        let removed_hashes = (hashes.drain(kept_count..)).map(|hash| PageHash(hash.into_inner()));
        digest -= Digest::from_range(fork, first_block, removed_hashes);
        let added_hashes = std::iter::repeat_n(PageHash::ZERO_PAGE, block_count - kept_count);
        digest += Digest::from_range(fork, first_block, added_hashes);
        hashes.resize_with(block_count, || PageHash::ZERO_PAGE.0.into());
        self.digest = digest.0.into();
    }

    pub fn count_pages(&self) -> usize {
        self.sent_hashes.iter().map(Vec::len).sum()
    }

    /// Returns the digest of the images that were last sent.
    pub fn get_digest(&self) -> Digest {
        Digest(self.digest.load(Relaxed))
    }

    pub fn list_all_blocks(&self) -> Vec<BlockRange> {
        let ranges = Fork::ALL
            .into_iter()
            .zip(self.fork_sizes.map(|size| 0..size.unwrap_or(0)));
        ranges.filter(|(_, blocks)| !blocks.is_empty()).collect()
    }

    pub fn list_dirty_blocks(&self) -> Vec<BlockRange> {
        let mut ranges = Vec::new();
        for fork in Fork::ALL {
            let blocks = self.get_page_table(fork).list_dirty_blocks();
            let runs = blocks.chunk_by(|block, next_block| block + 1 == *next_block);
            ranges.extend(runs.map(|run| (fork, run[0]..run[0] + run.len() as u32)));
        }
        ranges
    }

    /// Reads `blocks` into `pages` and marks them clean; the caller must send them.
    ///
    /// `report_page` receives each block, in order, with its new and its previously sent hash. A
    /// page that is being written is not reported and stays dirty, so a paused writer blocks nothing.
    pub fn take_pages(
        &self,
        fork: Fork,
        blocks: Range<u32>,
        pages: &mut [Page],
        mut report_page: impl FnMut(BlockNumber, PageHash, PageHash),
    ) -> Result<()> {
        let mut digest_change = Digest::default();
        for run in self
            .access
            .node
            .segments
            .split_blocks(fork, blocks.clone(), MAX_RUN_BLOCKS)
        {
            let statuses = self.clear_and_read(&run, &mut pages[run.get_indexes(blocks.start)])?;
            for (block, status) in run.blocks.map(BlockNumber).zip(statuses) {
                match status {
                    PageStatus::Corrupt => {
                        return Err(self.access.report_corrupt_page(fork, block));
                    }
                    PageStatus::Contended { .. } => self.get_page_table(fork).mark_dirty(block.0),
                    PageStatus::Verified(hash) => {
                        let sent_hash = &self.sent_hashes[usize::from(fork.0)][block.0 as usize];
                        let previous_hash = PageHash(sent_hash.swap(hash.0, Relaxed));
                        digest_change += Digest::from_page(fork, block, hash);
                        digest_change -= Digest::from_page(fork, block, previous_hash);
                        report_page(block, hash, previous_hash);
                    }
                }
            }
        }
        self.digest.fetch_add(digest_change.0, Relaxed);
        Ok(())
    }

    fn clear_and_read(
        &self,
        run: &Run,
        pages: &mut [Page],
    ) -> Result<ArrayVec<PageStatus, MAX_RUN_BLOCKS>> {
        let report_error = |error| self.access.report_io_error("read", run, &error);
        let mut backoff = Backoff::default();
        let file = loop {
            let result = (self.handles.lock()).get_file(&self.access, run, OpenMode::Existing);
            match result {
                Err(error) if is_descriptor_limit(error.raw_os_error()) => {
                    self.build.check_running(self.access.node)?;
                    backoff.wait();
                }
                result => break result.map_err(report_error)?,
            }
        };
        let table = self.get_page_table(run.fork);
        // Cleared before the read: a write that the read misses marks the page afterwards.
        run.blocks
            .clone()
            .for_each(|block| table.clear_dirty(block));
        let mut pages: ArrayVec<&mut Page, MAX_RUN_BLOCKS> = pages.iter_mut().collect();
        let mut statuses = ArrayVec::new();
        read_run(
            table,
            &file,
            run,
            &mut pages,
            |pages| match try_read_evicted(&self.access, &file, run, pages) {
                true => Ok(()),
                false => file.read_pages(pages, run.file_offset),
            },
            |_, status| statuses.push(status),
        )
        .map_err(report_error)?;
        Ok(statuses)
    }

    pub fn get_page_table(&self, fork: Fork) -> PageTable<'a> {
        let node = self.access.node;
        node.get_page_table(node.catalog.get_entry(self.access.index), fork)
    }
}

impl PageSource for RelationSource<'_> {
    /// An extent has no gaps, so a page that is being written goes as zeros. It stays dirty, and a
    /// logged image overrides it before the commit.
    fn read_pages(
        &self,
        fork: Fork,
        first_block: BlockNumber,
        pages: &mut [u8],
        hashes: &mut [PageHash],
    ) -> Result<(), SourceError> {
        self.access
            .node
            .statistics
            .add_for_service(Statistic::UploadedBuildBytes, pages.len() as u64);
        let pages = pages.as_chunks_mut().0;
        let blocks = first_block.0..first_block.0 + pages.len() as u32;
        let mut taken_hashes = vec![None; hashes.len()];
        let truncated_size = self.build.truncated_size.read();
        // After a truncation below its end, the publisher discards this extent.
        if truncated_size.is_none_or(|size| size >= blocks.end) {
            self.take_pages(fork, blocks.clone(), pages, |block, hash, _| {
                taken_hashes[(block.0 - first_block.0) as usize] = Some(hash)
            })?;
        }
        drop(truncated_size);
        for (index, block) in blocks.map(BlockNumber).enumerate() {
            hashes[index] = taken_hashes[index].unwrap_or(PageHash::ZERO_PAGE);
            if taken_hashes[index].is_none() {
                pages[index].fill(0);
                // If this extent replaces a lost one, the digest still counts that one's image.
                let sent_hash = &self.sent_hashes[usize::from(fork.0)][block.0 as usize];
                let previous_hash = PageHash(sent_hash.swap(PageHash::ZERO_PAGE.0, Relaxed));
                let mut digest_change = Digest::from_page(fork, block, PageHash::ZERO_PAGE);
                digest_change -= Digest::from_page(fork, block, previous_hash);
                self.digest.fetch_add(digest_change.0, Relaxed);
            }
        }
        Ok(())
    }
}
