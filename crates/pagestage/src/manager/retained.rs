//! Reads from the retained segment files of a committed build (S9).

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;

use pagestage_proto::{BlockNumber, Fork, Page};

use super::{Attachment, Attempt};
use crate::Result;
use crate::fence::SharedFence;
use crate::page_cache::ForkId;
use crate::staging::file::OpenMode;
use crate::staging::handles::HandleCache;
use crate::staging::io::{PageStatus, read_run};
use crate::staging::page_table::PageWord;
use crate::staging::segment::{MAX_RUN_BLOCKS, Run};
use crate::state::State;
use crate::statistics::Statistic;

/// Returns the number of blocks for which the retained files and the page table may be used.
fn count_retained_blocks(fence: &SharedFence<'_>, fork: Fork) -> u32 {
    let entry = fence.entry;
    match fence.state == State::Permanent && entry.has_retained_files.load(SeqCst) != 0 {
        true => entry.allocated_block_counts[usize::from(fork.0)].load(SeqCst),
        false => 0,
    }
}

impl Attachment {
    /// Precedes the logging of `blocks`. It leaves their page locks taken, so no image verifies.
    #[inline]
    pub(super) fn invalidate_retained(
        &self,
        fence: &SharedFence<'_>,
        fork: Fork,
        blocks: Range<u32>,
    ) {
        let table = self.node.get_page_table(fence.entry, fork);
        for block in blocks.start..blocks.end.min(count_retained_blocks(fence, fork)) {
            (table.get_word(block)).store(PageWord::from_owner(self.process.id()).0, SeqCst);
        }
    }

    /// Returns false, with undefined `pages`, unless the retained files have all of them.
    pub(super) fn read_retained(
        &self,
        ForkId { relation, fork }: ForkId,
        first_block: BlockNumber,
        pages: &mut [&mut Page],
    ) -> Result<bool> {
        let blocks = first_block.0..first_block.0 + pages.len() as u32;
        let read_blocks = |fence: &SharedFence<'_>, handles: &mut HandleCache| {
            let mut runs = (self.node.segments).split_blocks(fork, blocks.clone(), MAX_RUN_BLOCKS);
            // The page cache may have adopted a file, and any other error is a miss too.
            let is_read = blocks.end <= count_retained_blocks(fence, fork)
                && runs.all(|run| {
                    let pages = &mut pages[run.get_indexes(blocks.start)];
                    (self.read_retained_run(fence, handles, &run, pages)).unwrap_or(false)
                });
            if is_read {
                self.add_statistic(Statistic::StagedPageReads, blocks.len());
            }
            Ok(Attempt::Done(is_read))
        };
        self.run_fenced(relation, fork, || (), read_blocks)
    }

    fn read_retained_run(
        &self,
        fence: &SharedFence<'_>,
        handles: &mut HandleCache,
        run: &Run,
        pages: &mut [&mut Page],
    ) -> io::Result<bool> {
        let table = self.node.get_page_table(fence.entry, run.fork);
        let file = handles.get_file(&fence.access, run, OpenMode::Existing)?;
        let read_images = |pages: &mut [&mut Page]| file.read_pages(pages, run.file_offset);
        let mut is_verified = true;
        read_run(table, &file, run, pages, read_images, |_, status| {
            is_verified &= matches!(status, PageStatus::Verified(_));
        })?;
        Ok(is_verified)
    }
}
