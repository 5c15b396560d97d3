//! Assembles the records in consecutive pages of the WAL.

use std::ops::Range;

use pagestage_proto::{PAGE_SIZE, Page};

use super::changes::FileChanges;
use super::entries::EntryChanges;
use super::record::decode_record;
use crate::wal_reader::iterate_records;
use crate::{Error, Result};

/// Collects the changes of the records that start in a range of positions.
pub struct WalScan {
    positions: Range<u64>,
    /// The first part of a record that continues in the next page.
    partial_record: Vec<u8>,
    partial_position: u64,
    pub changes: FileChanges,
}

impl WalScan {
    /// The relations of `ignored_tablespace` are in the store.
    pub fn new(positions: Range<u64>, ignored_tablespace: u32) -> Self {
        Self {
            positions,
            partial_record: Vec::new(),
            partial_position: 0,
            changes: FileChanges::new(ignored_tablespace),
        }
    }

    /// Also collects the commit timestamps from `oldest_xid` on, unless that is 0.
    pub fn with_timestamps(mut self, oldest_xid: u32) -> Self {
        self.changes.entries = EntryChanges::new(oldest_xid);
        self
    }

    /// `page` starts at `page_position`, and follows that of the previous call.
    pub fn add_page(&mut self, page_position: u64, page: &Page) -> Result<()> {
        for (index, range) in iterate_records(page).enumerate() {
            let bytes = &page[range.start..range.end.min(PAGE_SIZE)];
            let (position, is_complete) =
                (page_position + range.start as u64, range.end <= PAGE_SIZE);
            if index == 0 {
                // After a crash, a page without a remainder can follow the first part of a record.
                if range.is_empty() {
                    self.partial_record.clear();
                } else if !self.partial_record.is_empty() {
                    self.partial_record.extend(bytes);
                    if is_complete {
                        add_record(
                            &mut self.changes,
                            &self.partial_record,
                            self.partial_position,
                        )?;
                        self.partial_record.clear();
                    }
                }
            } else if !self.positions.contains(&position) {
                continue;
            } else if is_complete {
                add_record(&mut self.changes, bytes, position)?;
            } else {
                self.partial_record.extend(bytes);
                self.partial_position = position;
            }
        }
        Ok(())
    }
}

fn add_record(changes: &mut FileChanges, record: &[u8], position: u64) -> Result<()> {
    decode_record(record, position, &mut |change| changes.apply_change(change))
        .ok_or_else(|| Error::UnknownFormat(format!("the WAL record at byte position {position}")))
}
