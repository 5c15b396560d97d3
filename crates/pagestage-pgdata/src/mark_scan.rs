//! Finds the WAL records that have a time, at which a point-in-time restore can end (K2).
//!
//! The layouts are those of PostgreSQL 17, from `access/xact.h` and `access/xlog_internal.h`.

use pagestage_proto::{PAGE_SIZE, Page};
use serde::{Deserialize, Serialize};

use crate::renewal::record::{
    RM_XACT_ID, RM_XLOG_ID, XLOG_XACT_ABORT, XLOG_XACT_ABORT_PREPARED, XLOG_XACT_COMMIT,
    XLOG_XACT_COMMIT_PREPARED, XLOG_XACT_OPMASK, XLOG_XACT_PREPARE, XLR_BLOCK_ID_DATA_LONG,
    XLR_BLOCK_ID_DATA_SHORT, XLR_BLOCK_ID_ORIGIN, XLR_BLOCK_ID_TOPLEVEL_XID, XLR_RMGR_INFO_MASK,
};
use crate::wal_reader::{
    RECORD_ALIGNMENT, RECORD_HEADER_BYTES, RECORD_INFO_OFFSET, iterate_records, measure_page,
};

const XLOG_RESTORE_POINT: u8 = 0x70;
/// Of `prepared_at` in `xl_xact_prepare`.
const PREPARE_TIME_OFFSET: usize = 16;
/// From 1970 to 2000.
const POSTGRES_EPOCH_MICROSECONDS: i64 = 946_684_800_000_000;

/// The headers, the time and the longest name of a restore point fit in this.
const DECODED_BYTES: usize = 128;

/// Concurrent commits take their times in another order than their positions. A time that is further
/// behind its predecessor shows a correction of the clock.
const MAX_REORDER_MICROSECONDS: u64 = 60_000_000;

/// A commit, an abort, a `PREPARE TRANSACTION` or a restore point.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TimedRecord {
    /// The position after the record.
    pub end: u64,
    pub unix_microseconds: u64,
    /// That of a restore point.
    pub name: Option<Vec<u8>>,
}

/// Follows the writes of the WAL. Backups store it, so its fields are part of their format.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarkScan {
    wal_end: u64,
    /// The start of a record that continues in the next page.
    partial_record: Vec<u8>,
    last_time: u64,
}

impl MarkScan {
    pub fn get_wal_end(&self) -> u64 {
        self.wal_end
    }

    /// Returns the highest time of a record since the clock was last set back, or 0.
    pub fn get_last_time(&self) -> u64 {
        self.last_time
    }

    fn add_time(&mut self, time: u64) {
        if !(time..time.saturating_add(MAX_REORDER_MICROSECONDS)).contains(&self.last_time) {
            self.last_time = time;
        }
    }

    /// Passes the records that the next write of the WAL completes to `consume`. It ignores a page that is
    /// not one of the WAL at `position`, such as the padding after a segment switch.
    pub fn add_page(&mut self, position: u64, page: &Page, mut consume: impl FnMut(TimedRecord)) {
        let (page_address, length) = (
            u64::from_ne_bytes(page.as_chunks().0[1]),
            measure_page(page),
        );
        if page_address != position || length == 0 {
            return;
        }
        let previous_end = std::mem::replace(&mut self.wal_end, position + length as u64);
        // The WAL skips positions after a segment switch, and shrinks in a restore from a fallback.
        if !(position..=self.wal_end).contains(&previous_end) {
            self.partial_record.clear();
        }
        let records = iterate_records(page).enumerate();
        for (index, range) in
            records.filter(|(_, range)| position + range.start as u64 >= previous_end)
        {
            // After a crash, a page without a remainder can follow the first part of a record.
            if index > 0 || range.is_empty() {
                self.partial_record.clear();
            }
            if index == 0 && self.partial_record.is_empty() {
                continue;
            }
            let missing_bytes = DECODED_BYTES.saturating_sub(self.partial_record.len());
            (self.partial_record).extend(
                page[range.start..range.end.min(PAGE_SIZE)]
                    .iter()
                    .take(missing_bytes),
            );
            if range.end <= PAGE_SIZE {
                let end = position + range.end.next_multiple_of(RECORD_ALIGNMENT) as u64;
                if let Some(record) = decode_record(&self.partial_record, end) {
                    self.add_time(record.unix_microseconds);
                    consume(record);
                }
                self.partial_record.clear();
            }
        }
    }
}

fn decode_record(record: &[u8], end: u64) -> Option<TimedRecord> {
    let &[info, resource_manager] = record.get(RECORD_INFO_OFFSET..)?.first_chunk()?;
    let time_offset = match (resource_manager, info & XLOG_XACT_OPMASK) {
        (
            RM_XACT_ID,
            XLOG_XACT_COMMIT
            | XLOG_XACT_COMMIT_PREPARED
            | XLOG_XACT_ABORT
            | XLOG_XACT_ABORT_PREPARED,
        ) => 0,
        (RM_XACT_ID, XLOG_XACT_PREPARE) => PREPARE_TIME_OFFSET,
        (RM_XLOG_ID, _) if info & XLR_RMGR_INFO_MASK == XLOG_RESTORE_POINT => 0,
        _ => return None,
    };
    // These records name no block, and the header of the main data is the last one.
    let mut headers = record.get(RECORD_HEADER_BYTES..)?;
    let data = loop {
        headers = match headers {
            [XLR_BLOCK_ID_ORIGIN, _, _, rest @ ..]
            | [XLR_BLOCK_ID_TOPLEVEL_XID, _, _, _, _, rest @ ..] => rest,
            [XLR_BLOCK_ID_DATA_SHORT, _, data @ ..]
            | [XLR_BLOCK_ID_DATA_LONG, _, _, _, _, data @ ..] => break data,
            _ => return None,
        };
    };
    let (time, rest) = data.get(time_offset..)?.split_first_chunk()?;
    let read_name = || Vec::from_iter(rest.iter().copied().take_while(|byte| *byte != 0));
    Some(TimedRecord {
        end,
        unix_microseconds: (i64::from_ne_bytes(*time).saturating_add(POSTGRES_EPOCH_MICROSECONDS))
            .max(0) as u64,
        name: (resource_manager == RM_XLOG_ID).then(read_name),
    })
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const FIRST_POSITION: u64 = 1 << 24;

    /// A write ends after a record or a page.
    #[derive(Default)]
    struct Wal {
        bytes: Vec<u8>,
        write_ends: Vec<usize>,
        expected: Vec<TimedRecord>,
    }

    impl Wal {
        fn add_header(&mut self, remaining_bytes: usize) {
            let position = FIRST_POSITION + self.bytes.len() as u64;
            self.write_ends.push(self.bytes.len());
            self.bytes.extend([1, 0, 0, 0, 0, 0, 0, 0]);
            self.bytes.extend(
                [position, remaining_bytes as u64]
                    .map(u64::to_ne_bytes)
                    .concat(),
            );
        }

        /// A crash can cut the record at its first page boundary.
        fn add_record(&mut self, kind: u8, padding_bytes: usize, is_cut: bool) {
            let time = self.bytes.len() as i64;
            let (resource_manager, info, prefix, name): (_, _, &[u8], _) = match kind {
                0 => (
                    RM_XACT_ID,
                    XLOG_XACT_COMMIT | 0x80,
                    &[XLR_BLOCK_ID_ORIGIN, 1, 0, 255, 0],
                    None,
                ),
                1 => (
                    RM_XACT_ID,
                    XLOG_XACT_PREPARE,
                    &[254; 5 + PREPARE_TIME_OFFSET],
                    None,
                ),
                2 => (
                    RM_XLOG_ID,
                    XLOG_RESTORE_POINT,
                    &[255, 0],
                    Some(vec![b'a'; 63]),
                ),
                _ => (10, XLOG_XACT_COMMIT, &[255, 0], None),
            };
            let mut record = vec![0; RECORD_HEADER_BYTES];
            record[RECORD_INFO_OFFSET..][..2].copy_from_slice(&[info, resource_manager]);
            record.extend(
                [
                    prefix,
                    &time.to_ne_bytes(),
                    name.as_deref().unwrap_or_default(),
                ]
                .concat(),
            );
            record.resize(record.len() + 1 + padding_bytes, 0);
            let length = record.len();
            record[..4].copy_from_slice(&(length as u32).to_ne_bytes());
            for (offset, byte) in record.into_iter().enumerate() {
                if self.bytes.len().is_multiple_of(PAGE_SIZE) {
                    if is_cut && offset > 0 {
                        return;
                    }
                    self.add_header(if offset == 0 { 0 } else { length - offset });
                }
                self.bytes.push(byte);
            }
            self.bytes
                .resize(self.bytes.len().next_multiple_of(RECORD_ALIGNMENT), 0);
            self.write_ends.push(self.bytes.len());
            let (end, unix_microseconds) = (
                FIRST_POSITION + self.bytes.len() as u64,
                (time + POSTGRES_EPOCH_MICROSECONDS) as u64,
            );
            self.expected.extend((kind < 3).then_some(TimedRecord {
                end,
                unix_microseconds,
                name,
            }));
        }

        /// Returns the last page of the WAL that ends at `end`, and its position.
        fn get_last_page(&self, end: usize) -> (u64, Page) {
            let (start, mut page) = ((end - 1) / PAGE_SIZE * PAGE_SIZE, [0; PAGE_SIZE]);
            page[..end - start].copy_from_slice(&self.bytes[start..end]);
            (FIRST_POSITION + start as u64, page)
        }
    }

    #[test]
    fn last_time_outlasts_reordered_commits_but_not_a_correction_of_the_clock() {
        let mut scan = MarkScan::default();
        let last_times = [20, 10, 30, 40 + MAX_REORDER_MICROSECONDS, 40].map(|time| {
            scan.add_time(time);
            scan.get_last_time()
        });
        assert_eq!(last_times, [20, 20, 30, 40 + MAX_REORDER_MICROSECONDS, 40]);
    }

    proptest! {
        #[test]
        fn each_record_is_reported_once_by_the_write_that_completes_it(
            records in vec((0..4u8, prop_oneof![0..64usize, 7900..8200usize, 0..20_000usize], prop::bool::weighted(0.1)), 1..30),
            repetitions in vec(0..3usize, 200),
        ) {
            let mut wal = Wal::default();
            records.into_iter().for_each(|(kind, padding_bytes, is_cut)| wal.add_record(kind, padding_bytes, is_cut));
            let (mut scan, mut actual) = (MarkScan::default(), Vec::new());
            let ends = wal.write_ends[1..].iter().copied().chain([wal.bytes.len()]);
            for (end, repetition_count) in ends.zip(repetitions) {
                let is_required = end.is_multiple_of(PAGE_SIZE) || end == wal.bytes.len();
                let (position, page) = wal.get_last_page(end);
                for _ in 0..repetition_count.max(is_required.into()) {
                    scan.add_page(position, &page, |record| actual.push(record));
                    scan.add_page(position + PAGE_SIZE as u64, &[0; PAGE_SIZE], |record| actual.push(record));
                    prop_assert_eq!(scan.get_wal_end(), FIRST_POSITION + end as u64);
                    prop_assert_eq!(actual.len(), wal.expected.partition_point(|record| record.end <= scan.get_wal_end()));
                }
            }
            prop_assert_eq!(&actual, &wal.expected);
            // A restore from a fallback writes an earlier page again.
            let (position, page) = wal.get_last_page(wal.write_ends.get(1).copied().unwrap_or(wal.bytes.len()));
            scan.add_page(position, &page, |record| actual.push(record));
            prop_assert_eq!(actual, wal.expected);
        }

        #[test]
        fn page_of_another_host_causes_no_panic(bytes in vec(prop_oneof![Just(0u8), Just(1), any::<u8>()], PAGE_SIZE)) {
            let page: Page = bytes.try_into().unwrap();
            let (mut scan, position) = (MarkScan::default(), FIRST_POSITION);
            let page = [&page[..8], &position.to_ne_bytes(), &page[16..]].concat();
            scan.add_page(position, &page.try_into().unwrap(), drop);
            prop_assert!(scan.get_wal_end() <= position + PAGE_SIZE as u64);
        }
    }
}
