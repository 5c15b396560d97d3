//! Reading and writing pages of this node's database.

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pagestage_fault::hit;
use pagestage_proto::{BlockNumber, Fork, Lsn, Page, RelationId};

use super::{Attachment, Attempt, StorageManager};
use crate::backoff::Backoff;
use crate::fence::SharedFence;
use crate::log::LogClass;
use crate::page_cache::ForkId;
use crate::staging::file::OpenMode;
use crate::staging::file_cache::is_descriptor_limit;
use crate::staging::handles::HandleCache;
use crate::staging::io::{PageStatus, read_run, write_run};
use crate::staging::page_table::PageWord;
use crate::staging::segment::{MAX_RUN_BLOCKS, Run};
use crate::state::State;
use crate::statistics::Statistic;
use crate::{Error, Result};

impl StorageManager {
    /// Overwrites existing blocks from `first_block`. Any process may call it, as an evictor does.
    ///
    /// It never fails because of a build (P3): a local I/O error aborts the build, or fails the
    /// local-only relation, and a write to an aborted or dropped generation is discarded (F4). If a
    /// process is killed inside this call, the host must write those blocks again (F6).
    pub fn write(
        &self,
        relation: RelationId,
        fork: Fork,
        first_block: BlockNumber,
        pages: &[&Page],
    ) -> Result<()> {
        self.flush_overlay(relation, fork, first_block, pages.len())?;
        self.write_without_overlay(relation, fork, first_block, pages)
    }

    #[inline]
    pub(super) fn write_without_overlay(
        &self,
        relation: RelationId,
        fork: Fork,
        first_block: BlockNumber,
        pages: &[&Page],
    ) -> Result<()> {
        let inner = &*self.inner;
        let (mut next_block, mut remaining) = (first_block, pages);
        let after_lookup = || hit("manager.write.state_read");
        let result = inner.run_fenced(relation, fork, after_lookup, |fence, handles| {
            hit("manager.write.state_rechecked");
            let blocks = fence.check_range(fork, next_block, remaining.len())?;
            match fence.state {
                State::Permanent => {
                    return inner.write_logged(fence, fork, &mut next_block, &mut remaining);
                }
                State::LocalFailed { .. } => {
                    inner.add_statistic(Statistic::DiscardedPageWrites, pages.len())
                }
                _ => inner.write_staged(fence, handles, fork, blocks, pages)?,
            }
            Ok(Attempt::Done(()))
        });
        match result {
            Err(Error::RelationNotFound(_) | Error::BuildAborted { .. })
                if inner.was_allocated(relation) =>
            {
                inner.add_statistic(Statistic::DiscardedPageWrites, remaining.len());
                Ok(())
            }
            result => result,
        }
    }

    /// Reads existing blocks from `first_block`. Every page is checked against its hash.
    pub fn read(
        &self,
        relation: RelationId,
        fork: Fork,
        first_block: BlockNumber,
        pages: &mut [&mut Page],
    ) -> Result<()> {
        let inner = &*self.inner;
        let page_count = pages.len();
        self.flush_overlay(relation, fork, first_block, page_count)?;
        let read_staged = |fence: &SharedFence<'_>, handles: &mut HandleCache, run: Run| {
            inner.add_statistic(Statistic::StagedPageReads, run.blocks.len());
            inner.read_staged(
                fence,
                handles,
                &run,
                &mut pages[run.get_indexes(first_block.0)],
            )
        };
        let route = inner.route_read(relation, fork, first_block, page_count, read_staged);
        match inner.confirm_result(route, Option::is_some)? {
            Some(_) => inner.read_through_cache(ForkId { relation, fork }, first_block.0, pages),
            None => Ok(()),
        }
    }

    /// Starts to fetch blocks without waiting. For a permanent relation, this attachment's later
    /// reads that start within these blocks use the result, unless their pages have changed.
    pub fn prefetch(
        &self,
        relation: RelationId,
        fork: Fork,
        first_block: BlockNumber,
        block_count: u32,
    ) -> Result<()> {
        let prefetch_staged = |fence: &SharedFence<'_>, handles: &mut HandleCache, run: Run| {
            // Errors are left for the read to report.
            if let Ok(file) = handles.get_file(&fence.access, &run, OpenMode::Existing) {
                file.prefetch_range(run.file_offset, run.count_bytes());
            }
            Ok(())
        };
        if let Some(min_lsn) = self.inner.route_read(
            relation,
            fork,
            first_block,
            block_count as usize,
            prefetch_staged,
        )? && let Some(missing) = (self.inner.page_cache).prefetch_pages(
            ForkId { relation, fork },
            first_block.0..first_block.0 + block_count,
        ) {
            let (first_block, block_count) = (BlockNumber(missing.start), missing.len() as u32);
            self.inner
                .prefetch_permanent(relation, fork, first_block, block_count, min_lsn);
        }
        Ok(())
    }
}

impl Attachment {
    /// Returns whether the generation of `relation` can have existed.
    pub(super) fn was_allocated(&self, relation: RelationId) -> bool {
        (1..=self.node.header.last_generation.load(SeqCst)).contains(&relation.generation.0)
    }

    /// Reads permanent pages from the page cache, and what it lacks from the store.
    #[inline]
    fn read_through_cache(
        &self,
        id: ForkId,
        first_block: u32,
        pages: &mut [&mut Page],
    ) -> Result<()> {
        let Some(missing) = self.page_cache.read_pages(id, first_block, pages) else {
            return Ok(());
        };
        let pages = &mut pages[(missing.start - first_block) as usize..][..missing.len()];
        let first_block = BlockNumber(missing.start);
        // L2: the size and the LSN bound are read after this, so they cover every write and
        // truncation that does not void the fill.
        let fill = self.node.page_cache.begin_fill(id, missing);
        self.read_past_cache(id, first_block, pages)?;
        if let Some(fill) = fill.filter(|_| !self.is_oversized_scan(id)) {
            self.page_cache.complete_fill(&fill, pages);
        }
        Ok(())
    }

    /// Reads permanent pages from the retained files or the store.
    #[inline]
    pub(super) fn read_past_cache(
        &self,
        id: ForkId,
        first_block: BlockNumber,
        pages: &mut [&mut Page],
    ) -> Result<()> {
        let ForkId { relation, fork } = id;
        let min_lsn =
            self.route_read(relation, fork, first_block, pages.len(), |_, _, _| Ok(()))?;
        let min_lsn = min_lsn.expect("a permanent relation is never staged again");
        if !self.read_retained(id, first_block, pages)? {
            self.read_permanent(relation, fork, first_block, min_lsn, pages)?;
        }
        Ok(())
    }

    /// Logs `pages` for as long as the log has room, and advances `next_block` and `pages`.
    /// The fence orders the records after a commit, and before or after a truncation.
    fn write_logged(
        &self,
        fence: &SharedFence<'_>,
        fork: Fork,
        next_block: &mut BlockNumber,
        pages: &mut &[&Page],
    ) -> Result<Attempt<()>> {
        let (log, relation) = (&self.node.log, fence.access.relation);
        for chunk in pages.chunks(log.get_max_record_pages(LogClass::Foreground)) {
            if !self.try_acquire_write(chunk.len()) {
                return Ok(Attempt::GrantSpent);
            }
            let end = next_block.0 + chunk.len() as u32;
            let cached_write =
                (self.page_cache).begin_write(ForkId { relation, fork }, next_block.0..end);
            self.invalidate_retained(fence, fork, next_block.0..end);
            let appended = log.append_pages(
                &self.process,
                relation,
                fork,
                *next_block,
                chunk,
                Duration::ZERO,
            );
            let Some(lsn) = self.node.convert_log_result(appended)? else {
                return Ok(Attempt::LogFull {
                    page_count: chunk.len(),
                });
            };
            self.node
                .page_lsns
                .raise_bound(fence.entry, relation, fork, next_block.0..end, lsn);
            cached_write.complete(chunk);
            self.add_statistic(Statistic::LoggedPageWrites, chunk.len());
            (*next_block, *pages) = (BlockNumber(end), &pages[chunk.len()..]);
        }
        Ok(Attempt::Done(()))
    }

    /// Fails only at the descriptor limit.
    #[inline]
    fn write_staged(
        &self,
        fence: &SharedFence<'_>,
        handles: &mut HandleCache,
        fork: Fork,
        blocks: Range<u32>,
        pages: &[&Page],
    ) -> Result<()> {
        let table = self.node.get_page_table(fence.entry, fork);
        for run in self
            .node
            .segments
            .split_blocks(fork, blocks.clone(), MAX_RUN_BLOCKS)
        {
            let indexes = run.get_indexes(blocks.start);
            let result = handles
                .get_file(&fence.access, &run, OpenMode::Existing)
                .and_then(|file| {
                    hit("manager.write.handle_opened");
                    write_run(table, &file, &run, &pages[indexes.clone()], &self.process)
                });
            if let Err(error) = result {
                if is_descriptor_limit(error.raw_os_error()) {
                    return Err(fence.access.report_io_error("open", &run, &error));
                }
                // P3: the builder gets the error. The evictor's page may be discarded from here on.
                fence.access.report_write_error(&run, &error);
                self.add_statistic(Statistic::DiscardedPageWrites, pages.len() - indexes.start);
                break;
            }
            self.add_statistic(Statistic::StagedPageWrites, indexes.len());
        }
        Ok(())
    }

    /// Passes each run of a staged relation to `visit_run`. For a permanent relation it returns
    /// the LSN that the store must have applied.
    #[inline]
    fn route_read(
        &self,
        relation: RelationId,
        fork: Fork,
        first_block: BlockNumber,
        page_count: usize,
        mut visit_run: impl FnMut(&SharedFence<'_>, &mut HandleCache, Run) -> Result<()>,
    ) -> Result<Option<Lsn>> {
        let after_lookup = || hit("manager.read.state_read");
        self.run_fenced(relation, fork, after_lookup, |fence, handles| {
            self.check_read_access(relation, fence.state)?;
            let blocks = fence.check_range(fork, first_block, page_count)?;
            if fence.state == State::Permanent && page_count > 0 {
                return Ok(Attempt::Done(Some(self.node.page_lsns.get_bound(
                    fence.entry,
                    relation,
                    fork,
                    blocks,
                ))));
            }
            for run in self
                .node
                .segments
                .split_blocks(fork, blocks, MAX_RUN_BLOCKS)
            {
                visit_run(fence, handles, run)?;
            }
            Ok(Attempt::Done(None))
        })
    }

    /// Reads `run`, and then again from the first page that a write overlapped.
    fn read_staged(
        &self,
        fence: &SharedFence<'_>,
        handles: &mut HandleCache,
        run: &Run,
        mut pages: &mut [&mut Page],
    ) -> Result<()> {
        let (access, fork) = (&fence.access, run.fork);
        let table = self.node.get_page_table(fence.entry, fork);
        let report_error = |error| access.report_io_error("read", run, &error);
        let file = handles
            .get_file(access, run, OpenMode::Existing)
            .map_err(report_error)?;
        file.record_read(run);
        let (mut run, mut backoff) = (run.clone(), Backoff::default());
        loop {
            let mut first_failure = None;
            let record_failure = |index, status| {
                if !matches!(status, PageStatus::Verified(_)) {
                    first_failure.get_or_insert((index, status));
                }
            };
            let read_images = |pages: &mut [&mut Page]| file.read_pages(pages, run.file_offset);
            read_run(table, &file, &run, pages, read_images, record_failure)
                .map_err(report_error)?;
            let Some((index, status)) = first_failure else {
                return Ok(());
            };
            (run, pages) = (run.skip_blocks(index as u32), &mut pages[index..]);
            let block = BlockNumber(run.blocks.start);
            match status {
                PageStatus::Corrupt => return Err(access.report_corrupt_page(fork, block)),
                PageStatus::Contended { owner: Some(owner) } if backoff.is_long() => {
                    // The word is loaded second: the owner may have finished its write and exited.
                    let is_dead = self.node.processes.is_dead(owner);
                    if is_dead
                        && table.get_word(block.0).load(SeqCst) == PageWord::from_owner(owner).0
                    {
                        return Err(Error::WriteIncomplete {
                            relation: access.relation,
                            fork,
                            block,
                        });
                    }
                    self.check_wait()?;
                }
                _ => {}
            }
            backoff.wait();
        }
    }
}
