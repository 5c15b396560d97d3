//! Finds the end of the WAL in the store, and follows it as it grows (W4).

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use pagestage_client::StoreClient;
use pagestage_proto::{DatabaseId, Lsn, PAGE_SIZE, Page, ReadPoint, RelationNumber};

use crate::layout::{self, CONTROL_RELATION, MAX_WAL_BATCH_PAGES, WAL_RELATION_BYTES};
use crate::{Control, Error, Result, Snapshot, StoredControl};

/// From `access/xlog_internal.h`.
const SHORT_HEADER_BYTES: usize = 24;
const LONG_HEADER_BYTES: usize = 40;
const XLP_LONG_HEADER: u16 = 2;
const REMAINING_LENGTH_OFFSET: usize = 16;
pub(crate) const RECORD_ALIGNMENT: usize = 8;
const MIN_SEGMENT_BYTES: u64 = 1 << 20;

const MAX_BATCH_BYTES: u64 = ((MAX_WAL_BATCH_PAGES + 1) * PAGE_SIZE) as u64;

/// From `access/xlogrecord.h`, `access/rmgrlist.h` and `commands/tablespace.h`.
pub(crate) const RECORD_INFO_OFFSET: usize = 16;
pub(crate) const RECORD_HEADER_BYTES: usize = 24;
const XLR_RMGR_INFO_MASK: u8 = 0xF0;
const XLR_BLOCK_ID_DATA_SHORT: u8 = 255;
const XLR_BLOCK_ID_DATA_LONG: u8 = 254;
const RM_TBLSPC_ID: u8 = 5;
const XLOG_TBLSPC_CREATE: u8 = 0x00;
const XLOG_TBLSPC_DROP: u8 = 0x10;

/// A location has at most 1,024 bytes.
const MAX_TABLESPACE_RECORD_BYTES: usize = 2048;

/// The OID of a tablespace, and its location for a creation or `None` for a drop.
pub(crate) type TablespaceChange = (u32, Option<PathBuf>);

/// Returns the offsets of the remainder of an earlier record, which may be empty, and of each record
/// that starts in `page`. The last range can exceed the page. A page of zeros has none.
pub(crate) fn iterate_records(page: &Page) -> impl Iterator<Item = Range<usize>> {
    let read_length =
        |offset: usize| u32::from_ne_bytes(page.as_chunks().0[offset / size_of::<u32>()]) as usize;
    let header_bytes = match [[page[0], page[1]], [page[2], page[3]]].map(u16::from_ne_bytes) {
        [0, _] => None,
        [_, flags] if flags & XLP_LONG_HEADER != 0 => Some(LONG_HEADER_BYTES),
        _ => Some(SHORT_HEADER_BYTES),
    };
    let remainder = header_bytes.map(|start| start..start + read_length(REMAINING_LENGTH_OFFSET));
    std::iter::successors(remainder, move |previous| {
        let start = previous.end.next_multiple_of(RECORD_ALIGNMENT);
        (start < PAGE_SIZE && read_length(start) > 0).then(|| start..start + read_length(start))
    })
}

/// Returns the length of the WAL in `page`. The server ends a write only after a record or a page,
/// and the rest of the stored page is zeros.
pub(crate) fn measure_page(page: &Page) -> usize {
    let end = iterate_records(page).last().map_or(0, |record| record.end);
    end.next_multiple_of(RECORD_ALIGNMENT).min(PAGE_SIZE)
}

/// Ignores a tablespace inside `pg_tblspc`, whose location is empty.
fn decode_tablespace_change(record: &[u8]) -> Option<TablespaceChange> {
    let &[info, RM_TBLSPC_ID] = record.get(RECORD_INFO_OFFSET..)?.first_chunk()? else {
        return None;
    };
    let ([XLR_BLOCK_ID_DATA_SHORT, _, data @ ..] | [XLR_BLOCK_ID_DATA_LONG, _, _, _, _, data @ ..]) =
        record.get(RECORD_HEADER_BYTES..)?
    else {
        return None;
    };
    let (oid, location) = data.split_first_chunk()?;
    let location = match (info & XLR_RMGR_INFO_MASK, location) {
        (XLOG_TBLSPC_CREATE, [path @ .., 0]) if !path.is_empty() => {
            Some(OsStr::from_bytes(path).into())
        }
        (XLOG_TBLSPC_DROP, _) => None,
        _ => return None,
    };
    Some((u32::from_ne_bytes(*oid), location))
}

#[derive(Default)]
struct TablespaceScan {
    /// The first part of a record that continues in the next page.
    record: Vec<u8>,
    changes: Vec<TablespaceChange>,
}

impl TablespaceScan {
    /// Ignores the records that start before `start_offset` in `page`.
    fn add_page(&mut self, page: &Page, start_offset: usize) {
        for (index, range) in iterate_records(page).enumerate() {
            // After a crash, a page without a remainder can follow the first part of a record.
            let is_selected = match index {
                0 => !range.is_empty() && !self.record.is_empty(),
                _ => range.start >= start_offset && range.len() <= MAX_TABLESPACE_RECORD_BYTES,
            };
            if is_selected {
                self.record
                    .extend(&page[range.start..range.end.min(PAGE_SIZE)]);
                if range.end > PAGE_SIZE {
                    return;
                }
                self.changes.extend(decode_tablespace_change(&self.record));
            }
            self.record.clear();
        }
    }
}

/// The creations and drops of tablespaces from `redo_position` on.
pub(crate) struct TablespaceHistory {
    redo_position: u64,
    /// The page in which the WAL ended at the last read.
    last_page_position: u64,
    /// By the position of the page in which their records end.
    changes: BTreeMap<u64, Vec<TablespaceChange>>,
}

impl TablespaceHistory {
    pub fn new(redo_position: u64) -> Self {
        Self {
            redo_position,
            last_page_position: 0,
            changes: BTreeMap::new(),
        }
    }

    /// Returns the start of the next read. A record can begin in the page before the last.
    fn get_start_position(&self) -> u64 {
        (self.last_page_position.saturating_sub(PAGE_SIZE as u64)).max(self.redo_position)
    }

    pub fn iterate_changes(&self) -> impl Iterator<Item = TablespaceChange> {
        self.changes.values().flatten().cloned()
    }
}

impl Snapshot {
    /// Returns the position up to which the store has the WAL, and after which it has only zeros.
    pub fn find_wal_end(&self, client: &mut StoreClient) -> Result<u64> {
        let last_number =
            (self.relations.keys()).rfind(|&&number| layout::get_wal_range(number).is_some());
        let Some(&number) = last_number else {
            return Ok(0);
        };
        let blocks = self.get_wal_blocks(number);
        let end = self.read_to_wal_end(client, get_complete_end(&blocks), blocks, |_, _| Ok(()))?;
        Ok(end.min(self.wal_limit))
    }

    /// Returns the first of `positions` at which the store has other WAL than `read_local` returns.
    /// It skips the padding after a segment switch, which a local segment can lack after a power loss.
    pub fn find_wal_difference(
        &self,
        client: &mut StoreClient,
        positions: Range<u64>,
        mut read_local: impl FnMut(u64, &mut Page) -> Result<()>,
    ) -> Result<Option<u64>> {
        let (mut difference, mut local) = (None, [0; PAGE_SIZE]);
        self.read_wal(client, positions.clone(), |start, bytes| {
            for (position, stored) in (start..).step_by(PAGE_SIZE).zip(bytes.as_chunks().0) {
                let start = positions.start.saturating_sub(position) as usize;
                let end = measure_page(stored).min((positions.end - position) as usize);
                if difference.is_none() && start < end {
                    read_local(position, &mut local)?;
                    let offset = (start..end).find(|&offset| local[offset] != stored[offset]);
                    difference = offset.map(|offset| position + offset as u64);
                }
            }
            Ok(())
        })?;
        Ok(difference)
    }

    /// Adds the records that have arrived since the last call with `history`.
    pub(crate) fn read_tablespace_changes(
        &self,
        client: &mut StoreClient,
        history: &mut TablespaceHistory,
    ) -> Result<()> {
        let (start_position, wal_end) = (history.get_start_position(), self.find_wal_end(client)?);
        let mut scan = TablespaceScan::default();
        self.read_wal(client, start_position..wal_end, |start, bytes| {
            for (position, page) in (start..).step_by(PAGE_SIZE).zip(bytes.as_chunks().0) {
                scan.add_page(page, start_position.saturating_sub(position) as usize);
                let changes = std::mem::take(&mut scan.changes);
                if position >= history.last_page_position && !changes.is_empty() {
                    history.changes.insert(position, changes);
                }
            }
            Ok(())
        })?;
        history.last_page_position = layout::align_down(wal_end, PAGE_SIZE as u64);
        Ok(())
    }

    /// Returns the positions of the blocks of a WAL relation.
    fn get_wal_blocks(&self, number: RelationNumber) -> Range<u64> {
        let start = layout::get_wal_range(number).map_or(0, |range| range.start);
        start..start + u64::from(self.count_blocks(number)) * PAGE_SIZE as u64
    }

    /// Passes the WAL from the page of `position` to the end of `blocks` to `consume`, and returns
    /// its end.
    fn read_to_wal_end(
        &self,
        client: &mut StoreClient,
        position: u64,
        blocks: Range<u64>,
        mut consume: impl FnMut(u64, &[u8]) -> Result<()>,
    ) -> Result<u64> {
        let mut wal_end = position.max(get_complete_end(&blocks));
        self.read_wal(client, position..blocks.end, |start, bytes| {
            let mut lengths = bytes.as_chunks().0.iter().map(measure_page).enumerate();
            if let Some((index, length)) = lengths.rfind(|&(_, length)| length > 0) {
                wal_end = wal_end.max(start + (index * PAGE_SIZE + length) as u64);
            }
            consume(start, bytes)
        })?;
        Ok(wal_end)
    }
}

/// The blocks of the last batch may exist without their contents. Earlier zeros are padding.
fn get_complete_end(blocks: &Range<u64>) -> u64 {
    blocks.start.max(blocks.end.saturating_sub(MAX_BATCH_BYTES))
}

/// Returns whether WAL that ends at `wal_end` has the record that ends at `position`. A segment
/// switch ends after its padding, whose last batch [`Snapshot::find_wal_end`] does not count.
pub(crate) fn includes_position(wal_end: u64, position: u64) -> bool {
    position <= wal_end
        || (position - wal_end == MAX_BATCH_BYTES && position.is_multiple_of(MIN_SEGMENT_BYTES))
}

/// Adds the relation `number` to `snapshot`, and returns whether it exists.
fn load_relation(
    client: &mut StoreClient,
    snapshot: &mut Snapshot,
    number: RelationNumber,
) -> Result<bool> {
    let point = ReadPoint::ProvisionalAt(snapshot.lsn);
    let (_, info) = client.lookup_relation(snapshot.database, number, point)?;
    snapshot.relations.extend(info.map(|info| (number, info)));
    Ok(info.is_some())
}

/// Returns the control page at `lsn`, unless it is missing or of format version 1.
pub fn read_control(
    client: &mut StoreClient,
    database: DatabaseId,
    lsn: Lsn,
) -> Result<Option<Control>> {
    let mut snapshot = Snapshot::create_empty(database, lsn);
    load_relation(client, &mut snapshot, CONTROL_RELATION)?;
    Ok(match snapshot.read_control(client)? {
        StoredControl::Current(control) => Some(control),
        _ => None,
    })
}

/// Returns `None` unless the store has an owner of the timeline at `lsn`.
pub fn read_timeline_owner(
    client: &mut StoreClient,
    database: DatabaseId,
    lsn: Lsn,
) -> Result<Option<crate::TimelineOwner>> {
    let (mut snapshot, block) = (
        Snapshot::create_empty(database, lsn),
        layout::TIMELINE_OWNER_BLOCK,
    );
    load_relation(client, &mut snapshot, CONTROL_RELATION)?;
    let mut page = [0; PAGE_SIZE];
    if snapshot.count_blocks(CONTROL_RELATION) > block.0 {
        snapshot.read_pages(client, CONTROL_RELATION, block, &mut page)?;
    }
    crate::TimelineOwner::decode(&page)
}

/// Passes WAL that the store has at `lsn` to `consume`, from the page of `position` to at most the
/// end of its relation. Returns the position to continue from, which is `position` at the end.
///
/// `control` is the result of [`read_control`] at `lsn`.
pub fn receive_wal(
    client: &mut StoreClient,
    database: DatabaseId,
    lsn: Lsn,
    control: Option<&Control>,
    position: u64,
    consume: impl FnMut(u64, &[u8]) -> Result<()>,
) -> Result<u64> {
    let (number, _) = layout::locate_wal(position);
    let mut snapshot = Snapshot::create_empty(database, lsn);
    // A restore would replace the newest WAL.
    if control.is_some_and(|control| control.fallback.is_some()) {
        return Ok(position);
    }
    // After `pg_resetwal`, the relation can have later WAL that does not continue this position.
    if control.is_none_or(|control| position < control.wal_start) {
        return Err(Error::WalReclaimed { database, position });
    }
    if !load_relation(client, &mut snapshot, number)? {
        return Ok(position);
    }
    let blocks = snapshot.get_wal_blocks(number);
    let is_full = blocks.end - blocks.start == WAL_RELATION_BYTES;
    // Padding after a segment switch looks like a batch without contents, until more WAL follows.
    let is_complete =
        is_full && load_relation(client, &mut snapshot, layout::locate_wal(blocks.end).0)?;
    let end = snapshot.read_to_wal_end(client, position, blocks.clone(), consume)?;
    Ok(if is_complete { blocks.end } else { end })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_page(flags: u16, lengths: &[(usize, u32)]) -> Page {
        let mut page = [0; PAGE_SIZE];
        page[0] = 1;
        page[2..4].copy_from_slice(&flags.to_ne_bytes());
        for (offset, length) in lengths {
            page[*offset..][..4].copy_from_slice(&length.to_ne_bytes());
        }
        page
    }

    #[test]
    fn page_length_includes_trailing_zeros_of_the_last_record() {
        assert_eq!(measure_page(&[0; PAGE_SIZE]), 0);
        assert_eq!(measure_page(&create_page(0, &[(24, 34)])), 64);
        assert_eq!(measure_page(&create_page(3, &[(16, 9), (56, 100)])), 160);
        assert_eq!(measure_page(&create_page(1, &[(16, 20_000)])), PAGE_SIZE);
        assert_eq!(
            measure_page(&create_page(0, &[(24, 8160), (8184, 50)])),
            PAGE_SIZE
        );
    }

    #[test]
    fn tablespace_record_can_span_two_pages_unless_a_crash_has_cut_it() {
        let location = "/disk".repeat(60);
        let mut record = vec![0; RECORD_HEADER_BYTES];
        record[RECORD_INFO_OFFSET + 1] = RM_TBLSPC_ID;
        record.extend([XLR_BLOCK_ID_DATA_LONG, 0, 0, 0, 0]);
        record.extend([&7u32.to_ne_bytes(), location.as_bytes(), &[0]].concat());
        let record_length = record.len() as u32;
        record[..4].copy_from_slice(&record_length.to_ne_bytes());
        for split in [8, 16, 24, 200] {
            let start = PAGE_SIZE - split;
            let mut first = create_page(1, &[(16, (start - SHORT_HEADER_BYTES) as u32)]);
            first[start..].copy_from_slice(&record[..split]);
            let mut second = create_page(1, &[(16, record_length - split as u32)]);
            second[SHORT_HEADER_BYTES..][..record.len() - split].copy_from_slice(&record[split..]);
            let list_changes = |second: &Page, start_offset| {
                let mut scan = TablespaceScan::default();
                scan.add_page(&first, start_offset);
                scan.add_page(second, 0);
                scan.changes
            };
            assert_eq!(
                list_changes(&second, start),
                [(7, Some(location.clone().into()))]
            );
            assert_eq!(list_changes(&second, start + 1), []);
            assert_eq!(list_changes(&create_page(8, &[(24, 42)]), start), []);
        }
    }
}
