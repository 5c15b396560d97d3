//! Keeps the commits and the prepared transactions in a new base copy (W10). Nothing here does I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use pagestage_proto::{PAGE_SIZE, Page};

use super::files::StatusLog;
use super::record::FileChange;

/// From `access/clog.c`: a transaction's status has two bits.
const XIDS_PER_BYTE: u32 = 4;
const XIDS_PER_PAGE: u32 = XIDS_PER_BYTE * PAGE_SIZE as u32;
const STATUS_MASK: u8 = 3;
const STATUS_IN_PROGRESS: u8 = 0;
const STATUS_COMMITTED: u8 = 1;
/// A byte in which all four transactions have committed.
const ALL_COMMITTED: u8 = 0x55;

/// What a range of the WAL says about transactions.
#[derive(Debug, Default)]
pub struct TransactionChanges {
    /// Pages of `pg_xact` that have only the commits of these records, by page number.
    commit_pages: BTreeMap<u64, Box<Page>>,
    /// The earlier contents of these pages are from before a wraparound.
    zeroed_pages: BTreeSet<u64>,
    prepared_xids: BTreeSet<u32>,
    /// The prepared transactions that have ended, whenever they were prepared.
    finished_xids: BTreeSet<u32>,
}

impl TransactionChanges {
    pub fn apply_change(&mut self, change: FileChange) {
        match change {
            FileChange::CommitTransaction(xid) => {
                let (page_number, index, shift) = locate_status(xid);
                let page = (self.commit_pages.entry(page_number))
                    .or_insert_with(|| Box::new([0; PAGE_SIZE]));
                page[index] |= STATUS_COMMITTED << shift;
            }
            FileChange::ExtendLog(StatusLog::Commits, page_number) => {
                self.commit_pages.remove(&page_number);
                self.zeroed_pages.insert(page_number);
            }
            FileChange::PrepareTransaction(xid) => _ = self.prepared_xids.insert(xid),
            FileChange::FinishPrepared(xid) => {
                self.prepared_xids.remove(&xid);
                self.finished_xids.insert(xid);
            }
            _ => {}
        }
    }

    pub fn is_finished(&self, xid: u32) -> bool {
        self.finished_xids.contains(&xid)
    }

    /// Returns the prepared transactions that these records leave, if `earlier_xids` precede them.
    pub fn list_prepared(&self, earlier_xids: &BTreeSet<u32>) -> BTreeSet<u32> {
        let xids = earlier_xids.union(&self.prepared_xids).copied();
        xids.filter(|&xid| !self.is_finished(xid)).collect()
    }

    /// Marks in `segment` each commit that `previous_contents` or these records have. Returns whether
    /// one was missing.
    pub fn restore_commits(&self, segment: &mut CommitSegment, previous_contents: &[u8]) -> bool {
        let mut previous_pages = previous_contents.chunks(PAGE_SIZE);
        let mut is_changed = false;
        for (number, page) in (segment.first_page..).zip(segment.contents.chunks_mut(PAGE_SIZE)) {
            let previous_page =
                (previous_pages.next()).filter(|_| !self.zeroed_pages.contains(&number));
            let logged_page = self.commit_pages.get(&number).map(|page| &page[..]);
            for source in previous_page.into_iter().chain(logged_page) {
                for (byte, &source_byte) in page.iter_mut().zip(source) {
                    let commits = source_byte & !(source_byte >> 1) & ALL_COMMITTED;
                    let restored_byte = *byte & !(commits << 1) | commits;
                    is_changed |= std::mem::replace(byte, restored_byte) != restored_byte;
                }
            }
        }
        is_changed
    }
}

/// One file of `pg_xact`.
pub struct CommitSegment {
    pub first_page: u64,
    pub contents: Vec<u8>,
}

impl CommitSegment {
    /// Returns whether this file has the status of `xid`, and shows no outcome.
    pub fn is_in_progress(&self, xid: u32) -> bool {
        let (page_number, index, shift) = locate_status(xid);
        (page_number.checked_sub(self.first_page))
            .and_then(|page_index| self.contents.get(page_index as usize * PAGE_SIZE + index))
            .is_some_and(|byte| byte >> shift & STATUS_MASK == STATUS_IN_PROGRESS)
    }
}

/// Returns the page number, the index of the byte in the page, and the lowest bit in that byte.
fn locate_status(xid: u32) -> (u64, usize, u32) {
    let index = xid % XIDS_PER_PAGE / XIDS_PER_BYTE;
    (
        (xid / XIDS_PER_PAGE).into(),
        index as usize,
        xid % XIDS_PER_BYTE * 2,
    )
}

/// Returns the transaction ID, if `path` is the state file of a prepared transaction.
pub fn parse_state_path(path: &Path) -> Option<u32> {
    let name = path.strip_prefix("pg_twophase").ok()?.to_str()?;
    // The upper half is the epoch.
    u64::from_str_radix(name, 16)
        .ok()
        .map(|full_xid| full_xid as u32)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::files::LOG_SEGMENT_PAGE_COUNT;
    use super::*;

    const FIRST_PAGE: u64 = LOG_SEGMENT_PAGE_COUNT;
    const FIRST_XID: u32 = FIRST_PAGE as u32 * XIDS_PER_PAGE;

    fn get_status(contents: &[u8], index: u32) -> u8 {
        (contents.get(index as usize / 4)).map_or(0, |byte| byte >> (index % 4 * 2) & 3)
    }

    proptest! {
        #[test]
        fn segment_gains_exactly_the_commits_of_the_previous_copy_and_the_wal(
            disk_contents in prop::collection::vec(any::<u8>(), 8),
            previous_contents in prop::collection::vec(any::<u8>(), 0..8),
            logged_indexes in prop::collection::btree_set(0..32u32, 0..4),
            is_zeroed: bool,
        ) {
            let mut changes = TransactionChanges::default();
            if is_zeroed {
                changes.apply_change(FileChange::CommitTransaction(FIRST_XID));
                changes.apply_change(FileChange::ExtendLog(StatusLog::Commits, FIRST_PAGE));
            }
            for index in &logged_indexes {
                changes.apply_change(FileChange::CommitTransaction(FIRST_XID + index));
            }
            let mut segment = CommitSegment { first_page: FIRST_PAGE, contents: disk_contents.clone() };
            let is_changed = changes.restore_commits(&mut segment, &previous_contents);
            prop_assert_eq!(is_changed, segment.contents != disk_contents);
            for index in 0..32 {
                let is_committed = logged_indexes.contains(&index)
                    || (!is_zeroed && get_status(&previous_contents, index) == STATUS_COMMITTED);
                let expected = if is_committed { STATUS_COMMITTED } else { get_status(&disk_contents, index) };
                prop_assert_eq!(get_status(&segment.contents, index), expected);
                prop_assert_eq!(segment.is_in_progress(FIRST_XID + index), expected == 0);
            }
            prop_assert!(!segment.is_in_progress(FIRST_XID - 1));
        }
    }
}
