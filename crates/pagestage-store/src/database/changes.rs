//! Derives the changes between two LSNs from the retained history, for backups (R15).
//!
//! The Raft log is compacted within seconds, and its entries lack the extents of builds. The catalog has
//! every version after the horizon, so a reader lease is all that a backup needs.

use std::ops::Bound::{Excluded, Included, Unbounded};

use pagestage_proto::extent_format::MAX_EXTENT_PAGES;
use pagestage_proto::{
    BlockNumber, Change, ChangeCursor, ChangeKind, LogDigest, LogId, Lsn, MAX_DATED_BLOCKS,
    MAX_READ_BLOCKS, PageRange, PageRun, StoreError, WriterEpoch, WrittenPage,
};

use super::command::{CommandResult, Reply};
use super::page_index::PageVersion;
use super::state::State;
use super::view::View;

/// A response ends after this many changes, or this many examined images.
const MAX_LISTED_CHANGES: usize = 1 << 15;
const MAX_EXAMINED_IMAGES: usize = 1 << 20;

/// Leaves room for records and for the skips of overrides below the limit of a checkpoint.
const MAX_SKIPPED_LSN: Lsn = Lsn(1 << 62);

impl State {
    pub fn identify_log(&mut self, id: LogId) {
        self.log_id.get_or_insert(id);
    }

    /// Moves the end of the log to `last_lsn`, unless it is there or beyond.
    pub fn skip_lsns(&mut self, writer: WriterEpoch, last_lsn: Lsn) -> CommandResult {
        self.get_log_end(writer)?;
        let has_records = self.log_digest != LogDigest::from_token(writer.token);
        if last_lsn > self.last_lsn || !has_records {
            if has_records || last_lsn > MAX_SKIPPED_LSN {
                let detail = format!(
                    "epoch {} has records, or last_lsn {last_lsn} exceeds {MAX_SKIPPED_LSN}",
                    writer.epoch
                );
                return Err(StoreError::InvalidRequest { detail });
            }
            self.inherit_lsns(last_lsn);
        }
        Ok(Reply::Done)
    }

    /// Fails unless every version after `lsn` is retained.
    fn check_retained_after(&self, lsn: Lsn) -> Result<(), StoreError> {
        let horizon_lsn = self.horizon_lsn;
        ((lsn >= horizon_lsn).then_some(()))
            .ok_or(StoreError::HistoryReclaimed { lsn, horizon_lsn })
    }
}

impl View<'_> {
    /// Lists the changes after `after` and up to this view, by relation. Returns a cursor unless the
    /// list is complete.
    pub fn list_changes(
        &self,
        after: Lsn,
        cursor: Option<ChangeCursor>,
    ) -> Result<(Vec<Change>, Option<ChangeCursor>), StoreError> {
        let (state, last) = (&self.version.state, self.get_lsn());
        state.check_retained_after(after)?;
        let (start, mut last_page) = match cursor {
            None => (Unbounded, None),
            Some(ChangeCursor::AfterRelation(id)) => (Excluded(id), None),
            Some(ChangeCursor::AfterPage(page)) => (Included(page.relation), Some(page)),
        };
        let (mut changes, mut examined_count) = (Vec::new(), 0);
        for (&id, relation) in state.relations.range((start, Unbounded)) {
            let last_page = last_page.take().filter(|page| page.relation == id);
            if after >= last || !relation.has_change_after(after) {
                continue;
            }
            let create_change = |(lsn, kind)| Change {
                lsn,
                relation: id,
                kind,
            };
            if last_page.is_none() {
                let catalog_changes = relation.list_catalog_changes(after, last);
                changes.extend(catalog_changes.into_iter().map(create_change));
            }
            for version in (relation.pages).iter_recent(last_page.map(get_version), after) {
                let PageVersion { fork, block, lsn } = version;
                if after < lsn && lsn <= last {
                    changes.push(create_change((lsn, ChangeKind::Write { fork, block })));
                }
                examined_count += 1;
                if changes.len() >= MAX_LISTED_CHANGES || examined_count >= MAX_EXAMINED_IMAGES {
                    let page = WrittenPage {
                        relation: id,
                        fork,
                        block,
                        lsn,
                    };
                    return Ok((changes, Some(ChangeCursor::AfterPage(page))));
                }
            }
            if changes.len() >= MAX_LISTED_CHANGES {
                return Ok((changes, Some(ChangeCursor::AfterRelation(id))));
            }
        }
        Ok((changes, None))
    }

    /// Reads images that [`Self::list_changes`] has listed.
    pub fn read_written_pages(&self, pages: &[WrittenPage]) -> Result<Vec<PageRun>, StoreError> {
        let state = &self.version.state;
        if pages.len() > MAX_READ_BLOCKS as usize {
            let detail = format!("{} pages exceed {MAX_READ_BLOCKS}", pages.len());
            return Err(StoreError::InvalidRequest { detail });
        }
        let mut runs = Vec::with_capacity(pages.len());
        for pages in pages.chunk_by(|first, second| first.relation == second.relation) {
            let id = pages[0].relation;
            let find_entry = |page: &WrittenPage| {
                state.check_retained_after(Lsn(page.lsn.0.saturating_sub(1)))?;
                let version = get_version(*page);
                let image = (state.get_relation(id)).and_then(|found| found.pages.get(&version));
                let detail = || format!("the log has no write of {page:?}");
                (image.map(|image| (version, image)))
                    .ok_or_else(|| StoreError::InvalidRequest { detail: detail() })
            };
            let entries = (pages.iter().map(find_entry)).collect::<Result<Vec<_>, _>>()?;
            for entries in entries.chunk_by(|first, second| first.1.is_zero() == second.1.is_zero())
            {
                if entries[0].1.is_zero() {
                    runs.extend(entries.iter().map(|_| PageRun::Zero));
                    continue;
                }
                for image in self.storage.read_images(&self.version, id, entries) {
                    runs.push(PageRun::Image(image?));
                }
            }
        }
        Ok(runs)
    }

    /// Returns, for each [`MAX_EXTENT_PAGES`] blocks of `range`, an LSN since which they have had their
    /// contents in this view.
    pub fn list_last_changes(&self, range: &PageRange) -> Result<Vec<Lsn>, StoreError> {
        let relation = self.check_range(range, MAX_DATED_BLOCKS)?;
        let end_block = range.first_block.0 + range.block_count;
        let date_block = |block| relation.date_page(range.fork, BlockNumber(block), self.get_lsn());
        let starts = (range.first_block.0..end_block).step_by(MAX_EXTENT_PAGES as usize);
        let parts =
            starts.map(|start| start..end_block.min(start.saturating_add(MAX_EXTENT_PAGES)));
        Ok(Vec::from_iter(
            parts.filter_map(|blocks| blocks.map(date_block).max()),
        ))
    }
}

fn get_version(page: WrittenPage) -> PageVersion {
    let WrittenPage {
        fork, block, lsn, ..
    } = page;
    PageVersion { fork, block, lsn }
}
