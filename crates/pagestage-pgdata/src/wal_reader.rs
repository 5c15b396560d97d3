//! Finds the end of the WAL in the store, and follows it as it grows (W4).

use std::ops::Range;

use pagestage_client::StoreClient;
use pagestage_proto::{DatabaseId, Lsn, PAGE_SIZE, Page, ReadPoint, RelationNumber};

use crate::layout::{self, CONTROL_RELATION, MAX_WAL_BATCH_PAGES, WAL_RELATION_BYTES};
use crate::{Error, Result, Snapshot, StoredControl};

/// From `access/xlog_internal.h`.
const SHORT_HEADER_BYTES: usize = 24;
const LONG_HEADER_BYTES: usize = 40;
const XLP_LONG_HEADER: u16 = 2;
const REMAINING_LENGTH_OFFSET: usize = 16;
const RECORD_ALIGNMENT: usize = 8;

/// Returns the length of the WAL in `page`. The server ends a write only after a record or a page,
/// and the rest of the stored page is zeros.
fn measure_page(page: &Page) -> usize {
    let read_length = |offset: usize| {
        let bytes = page.as_chunks().0[offset / size_of::<u32>()];
        (u32::from_ne_bytes(bytes) as usize).next_multiple_of(RECORD_ALIGNMENT)
    };
    let header_bytes = match [[page[0], page[1]], [page[2], page[3]]].map(u16::from_ne_bytes) {
        [0, _] => return 0,
        [_, flags] if flags & XLP_LONG_HEADER != 0 => LONG_HEADER_BYTES,
        _ => SHORT_HEADER_BYTES,
    };
    let mut offset = header_bytes + read_length(REMAINING_LENGTH_OFFSET);
    while offset < PAGE_SIZE && read_length(offset) > 0 {
        offset += read_length(offset);
    }
    offset.min(PAGE_SIZE)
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
    let batch_bytes = ((MAX_WAL_BATCH_PAGES + 1) * PAGE_SIZE) as u64;
    blocks.start.max(blocks.end.saturating_sub(batch_bytes))
}

/// Passes WAL that the store has at `lsn` to `consume`, from the page of `position` to at most the
/// end of its relation. Returns the position to continue from, which is `position` at the end.
pub fn receive_wal(
    client: &mut StoreClient,
    database: DatabaseId,
    lsn: Lsn,
    position: u64,
    consume: impl FnMut(u64, &[u8]) -> Result<()>,
) -> Result<u64> {
    let (number, _) = layout::locate_wal(position);
    let mut snapshot = Snapshot::create_empty(database, lsn);
    let load_relation =
        |client: &mut StoreClient, snapshot: &mut Snapshot, number| -> Result<bool> {
            let (_, info) =
                client.lookup_relation(database, number, ReadPoint::ProvisionalAt(lsn))?;
            snapshot.relations.extend(info.map(|info| (number, info)));
            Ok(info.is_some())
        };
    load_relation(client, &mut snapshot, CONTROL_RELATION)?;
    let control = match snapshot.read_control(client)? {
        StoredControl::Current(control) => Some(control),
        _ => None,
    };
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
}
