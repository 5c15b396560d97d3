//! Compares the last record of a standby's WAL with the store.

use std::ops::Range;

use pagestage_client::StoreClient;
use pagestage_pgdata::Snapshot;
use pagestage_proto::PAGE_SIZE;
use pgrx::pg_sys::{ControlFileData, XLogLongPageHeaderData, XLogRecord};
use pgrx::prelude::*;

use crate::error::{PathContext, Result};
use crate::recovery::directory::open_wal_files;
use crate::wal;
use crate::wal::scan::WalSummary;

/// Returns whether the store has the standby's last record. Two histories can have equal records, so
/// this is only the best check for a standby of an earlier release, which has no `FollowedRun`.
pub fn is_wal_stored(
    client: &mut StoreClient,
    snapshot: &Snapshot,
    stored_positions: &Range<u64>,
    control_file: &ControlFileData,
    wal: &WalSummary,
) -> Result<bool> {
    if wal.last_record.is_empty() {
        return Ok(true);
    }
    let positions = wal.last_record.start.max(stored_positions.start)..wal.last_record.end;
    if positions.is_empty() {
        // The store has reclaimed that record, so only its successor can confirm it.
        return Ok(wal.required_lsn <= snapshot.lsn
            && read_previous_position(client, snapshot, stored_positions.start)?
                == Some(wal.last_record.start));
    }
    let mut is_stored = positions.end <= stored_positions.end && wal.required_lsn <= snapshot.lsn;
    if is_stored {
        let (mut files, mut local_page) = (open_wal_files(control_file), [0; PAGE_SIZE]);
        snapshot.read_wal(client, positions.clone(), |position, bytes| {
            for (start, page) in (position..).step_by(PAGE_SIZE).zip(bytes.chunks(PAGE_SIZE)) {
                (files.read_at(start, &mut local_page))
                    .with_path("read a segment in", wal::files::DIRECTORY)?;
                let offsets = positions.start.saturating_sub(start) as usize
                    ..PAGE_SIZE.min((positions.end - start) as usize);
                is_stored &= page[offsets.clone()] == local_page[offsets];
            }
            Ok(())
        })?;
    }
    if !is_stored {
        log!("pagestage: the store has lost WAL that the standby has received");
    }
    Ok(is_stored)
}

/// Returns the position of the predecessor of a segment's first record, or `None` if the segment
/// continues a record.
fn read_previous_position(
    client: &mut StoreClient,
    snapshot: &Snapshot,
    segment_start: u64,
) -> Result<Option<u64>> {
    let mut previous_position = None;
    snapshot.read_wal(client, segment_start..segment_start + 1, |_, page| {
        let record_bytes = &page[size_of::<XLogLongPageHeaderData>()..];
        // SAFETY: both structures fit into the page, and consist of integers.
        let (header, record) = unsafe {
            (
                (page.as_ptr().cast::<XLogLongPageHeaderData>()).read_unaligned(),
                record_bytes.as_ptr().cast::<XLogRecord>().read_unaligned(),
            )
        };
        previous_position = (header.std.xlp_rem_len == 0).then_some(record.xl_prev);
        Ok(())
    })?;
    Ok(previous_position)
}
