//! Keeps the entries of `pg_multixact` and `pg_commit_ts` in a new base copy (W10). Nothing here does I/O.
//!
//! The server writes each entry once, to a page of zeros, and a record has its value. The new copy
//! gets each entry that a restore from the previous copy would have.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use pagestage_proto::{PAGE_SIZE, Page};

use super::files::StatusLog;
use super::record::FileChange;

/// From `access/transam/multixact.c`. A group has one status byte for each member, and then their XIDs.
const XID_BYTES: usize = 4;
const GROUP_MEMBER_COUNT: usize = 4;
const GROUP_BYTES: usize = GROUP_MEMBER_COUNT * (1 + XID_BYTES);
/// From `access/transam/commit_ts.c`. An entry has the time and the replication origin.
const TIME_BYTES: usize = 8;
const ORIGIN_BYTES: usize = 2;

/// The bytes of one entry in its page.
struct EntryLayout {
    /// These are all zero exactly if the entry has not been written.
    value: Range<usize>,
    /// A member's status, or a commit's origin.
    attribute: Range<usize>,
}

fn count_page_entries(log: StatusLog) -> usize {
    match log {
        // A status has two bits, and can change. See `transactions.rs`.
        StatusLog::Commits => 0,
        StatusLog::Offsets => PAGE_SIZE / XID_BYTES,
        StatusLog::Members => PAGE_SIZE / GROUP_BYTES * GROUP_MEMBER_COUNT,
        StatusLog::Timestamps => PAGE_SIZE / (TIME_BYTES + ORIGIN_BYTES),
    }
}

fn locate_entry(log: StatusLog, index: usize) -> EntryLayout {
    let create_layout = |value_start, value_bytes, attribute_start, attribute_bytes| EntryLayout {
        value: value_start..value_start + value_bytes,
        attribute: attribute_start..attribute_start + attribute_bytes,
    };
    match log {
        StatusLog::Commits | StatusLog::Offsets => {
            create_layout(index * XID_BYTES, XID_BYTES, 0, 0)
        }
        StatusLog::Members => {
            let (group_start, member_index) = (
                index / GROUP_MEMBER_COUNT * GROUP_BYTES,
                index % GROUP_MEMBER_COUNT,
            );
            let value_start = group_start + GROUP_MEMBER_COUNT + member_index * XID_BYTES;
            // The status bytes are those of one integer, from its lowest one on.
            let status_index = match cfg!(target_endian = "little") {
                true => member_index,
                false => GROUP_MEMBER_COUNT - 1 - member_index,
            };
            create_layout(value_start, XID_BYTES, group_start + status_index, 1)
        }
        StatusLog::Timestamps => {
            let start = index * (TIME_BYTES + ORIGIN_BYTES);
            create_layout(start, TIME_BYTES, start + TIME_BYTES, ORIGIN_BYTES)
        }
    }
}

impl EntryLayout {
    fn is_written(&self, page: &Page) -> bool {
        page[self.value.clone()].iter().any(|&byte| byte != 0)
    }

    /// Returns whether `target` had another entry.
    fn copy_entry(&self, source: &Page, target: &mut Page) -> bool {
        let mut is_changed = false;
        for range in [&self.value, &self.attribute] {
            is_changed |= target[range.clone()] != source[range.clone()];
            target[range.clone()].copy_from_slice(&source[range.clone()]);
        }
        is_changed
    }
}

/// The entries that a range of the WAL has written.
#[derive(Debug, Default)]
pub struct EntryChanges {
    /// `oldestCommitTsXid` of the new copy's checkpoint; 0 if the server records no timestamps.
    oldest_timestamp_xid: u32,
    /// Pages that have only the entries of these records, by page number.
    pages: BTreeMap<(StatusLog, u64), Box<Page>>,
    /// The earlier contents of these pages are from before a wraparound.
    zeroed_pages: BTreeSet<(StatusLog, u64)>,
}

impl EntryChanges {
    pub fn new(oldest_timestamp_xid: u32) -> Self {
        Self {
            oldest_timestamp_xid,
            ..Self::default()
        }
    }

    pub fn apply_change(&mut self, change: FileChange) {
        match change {
            FileChange::WriteOffset { multixact, offset } => {
                self.write_entry(StatusLog::Offsets, multixact, &offset.to_ne_bytes(), &[]);
            }
            FileChange::WriteMember {
                offset,
                xid,
                status,
            } => self.write_entry(StatusLog::Members, offset, &xid.to_ne_bytes(), &[status]),
            FileChange::WriteTimestamp { xid, time, origin } if self.has_timestamp(xid) => {
                let (time, origin) = (time.to_ne_bytes(), origin.to_ne_bytes());
                self.write_entry(StatusLog::Timestamps, xid, &time, &origin);
            }
            FileChange::ExtendLog(log, page_number) => {
                self.pages.remove(&(log, page_number));
                self.zeroed_pages.insert((log, page_number));
            }
            _ => {}
        }
    }

    /// Each commit record has a time, also while `track_commit_timestamp` is off.
    fn has_timestamp(&self, xid: u32) -> bool {
        self.oldest_timestamp_xid != 0 && xid.wrapping_sub(self.oldest_timestamp_xid) < 1 << 31
    }

    fn write_entry(&mut self, log: StatusLog, number: u32, value: &[u8], attribute: &[u8]) {
        let (number, entry_count) = (number as usize, count_page_entries(log));
        let page = (self.pages.entry((log, (number / entry_count) as u64)))
            .or_insert_with(|| Box::new([0; PAGE_SIZE]));
        let layout = locate_entry(log, number % entry_count);
        page[layout.value].copy_from_slice(value);
        page[layout.attribute].copy_from_slice(attribute);
    }

    /// Writes to `contents`, a file of `log` that starts with `first_page`, each entry that these
    /// records or `previous_contents` have. Returns whether one was missing or different.
    pub fn restore_entries(
        &self,
        log: StatusLog,
        first_page: u64,
        contents: &mut [u8],
        previous_contents: &[u8],
    ) -> bool {
        let mut previous_pages = previous_contents.as_chunks().0.iter();
        let (entry_count, mut is_changed) = (count_page_entries(log), false);
        for (number, page) in (first_page..).zip(contents.as_chunks_mut().0) {
            let previous_page =
                (previous_pages.next()).filter(|_| !self.zeroed_pages.contains(&(log, number)));
            let sources = [
                self.pages.get(&(log, number)).map(Box::as_ref),
                previous_page,
            ];
            for index in 0..entry_count {
                let layout = locate_entry(log, index);
                // With a replication origin, the server can record another time than the record has.
                let is_kept = log == StatusLog::Timestamps
                    && (layout.is_written(page)
                        || !self.has_timestamp((number as usize * entry_count + index) as u32));
                let mut sources = sources.iter().flatten();
                if !is_kept && let Some(source) = sources.find(|page| layout.is_written(page)) {
                    is_changed |= layout.copy_entry(source, page);
                }
            }
        }
        is_changed
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const LOGS: [StatusLog; 3] = [
        StatusLog::Offsets,
        StatusLog::Members,
        StatusLog::Timestamps,
    ];
    const FIRST_PAGE: u64 = 32;

    /// Values by the index of their entry, from the end of the first page on.
    type Entries = BTreeMap<u32, u32>;

    fn write_entries(changes: &mut EntryChanges, log: StatusLog, entries: &Entries) {
        for (&index, &value) in entries {
            let number = (FIRST_PAGE as u32 + 1) * count_page_entries(log) as u32 - 4 + index;
            changes.apply_change(match log {
                StatusLog::Members => FileChange::WriteMember {
                    offset: number,
                    xid: value,
                    status: (value % 6) as u8,
                },
                StatusLog::Timestamps => FileChange::WriteTimestamp {
                    xid: number,
                    time: value.into(),
                    origin: (value % 3) as u16,
                },
                _ => FileChange::WriteOffset {
                    multixact: number,
                    offset: value,
                },
            });
        }
    }

    fn create_file(log: StatusLog, entries: &Entries) -> Vec<u8> {
        let mut changes = EntryChanges::new(1);
        write_entries(&mut changes, log, entries);
        let get_page = |number| changes.pages.get(&(log, number)).map(|page| **page);
        ([FIRST_PAGE, FIRST_PAGE + 1].map(|number| get_page(number).unwrap_or([0; PAGE_SIZE])))
            .concat()
    }

    proptest! {
        #[test]
        fn file_gains_the_entries_of_the_wal_and_the_previous_copy(
            log in prop::sample::select(&LOGS),
            [disk, previous, logged] in prop::array::uniform3(
                prop::collection::btree_map(0..8u32, 1..1000u32, 0..6),
            ),
            is_zeroed: bool,
        ) {
            let mut changes = EntryChanges::new(1);
            let mut kept_previous = previous.clone();
            if is_zeroed {
                write_entries(&mut changes, log, &[(5, 1)].into());
                changes.apply_change(FileChange::ExtendLog(log, FIRST_PAGE + 1));
                kept_previous.split_off(&4);
            }
            write_entries(&mut changes, log, &logged);
            let sources = match log {
                StatusLog::Timestamps => [kept_previous, logged, disk.clone()],
                _ => [disk.clone(), kept_previous, logged],
            };
            let expected = Entries::from_iter(sources.into_iter().flatten());
            let mut contents = create_file(log, &disk);
            let is_changed =
                changes.restore_entries(log, FIRST_PAGE, &mut contents, &create_file(log, &previous));
            prop_assert!(contents == create_file(log, &expected));
            prop_assert_eq!(is_changed, expected != disk);
        }
    }

    #[test]
    fn entries_of_a_page_do_not_overlap() {
        for log in LOGS {
            let layouts = (0..count_page_entries(log)).map(|index| locate_entry(log, index));
            let mut is_used = [false; PAGE_SIZE];
            for offset in layouts.flat_map(|layout| layout.value.chain(layout.attribute)) {
                assert!(!std::mem::replace(&mut is_used[offset], true));
            }
        }
    }

    #[test]
    fn commit_before_the_oldest_timestamp_gets_none() {
        let log = StatusLog::Timestamps;
        let entries = Entries::from([(0, 7)]);
        for oldest_xid in [0, 1 << 20] {
            let (mut changes, mut contents) = (EntryChanges::new(oldest_xid), [0; PAGE_SIZE]);
            write_entries(&mut changes, log, &entries);
            assert!(changes.pages.is_empty());
            let previous_contents = create_file(log, &entries);
            assert!(!changes.restore_entries(log, FIRST_PAGE, &mut contents, &previous_contents));
        }
    }
}
