//! Makes the redo of this server's WAL by an unpatched server either right or impossible (W6).
//!
//! Such a server skips the extension's records, except the publication of an index whose pages the
//! WAL lacks. It has the tablespace's relations only if it starts from a base backup, so it must not
//! recover this server's own data directory.

use std::time::{Duration, Instant};

use pagestage::RelationDescriptor;
use pagestage_proto::{Fork, PAGE_SIZE};
use pgrx::pg_sys::TransactionId;
use pgrx::prelude::*;

use crate::error::Result;
use crate::shared::{interrupt, node, relation, settings};
use crate::storage::backup;
use crate::wal::record;

/// The copy of an index is at most twice this many records ahead of the store, and so of a commit.
const BATCH_RECORD_COUNT: usize = 4;

const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Logs the main fork of an index that has just been published, and that nothing else uses yet.
pub fn log_published_pages(descriptor: &RelationDescriptor) -> Result<()> {
    let (manager, number) = (node::get_manager()?, descriptor.relation.number);
    let fork_size = descriptor.fork_sizes[0].unwrap_or(0);
    let mut buffer = vec![[0; PAGE_SIZE]; record::MAX_PAGES_PER_RECORD as usize];
    let (mut batch_start_time, mut previous_end) = (Instant::now(), 0);
    for (record_count, first_block) in (1..).zip((0..fork_size).step_by(buffer.len())) {
        let page_count = record::MAX_PAGES_PER_RECORD.min(fork_size - first_block);
        let pages = &mut buffer[..page_count as usize];
        backup::read_existing_pages(&manager, number, Fork::MAIN, first_block, pages)?;
        let end = record::log_published_pages(relation::get_locator(number), first_block, pages);
        pagestage_fault::hit("postgres.backup.pages_logged");
        if record_count % BATCH_RECORD_COUNT == 0 {
            // SAFETY: the position is the end of a record.
            unsafe { pg_sys::XLogFlush(end) };
            let _event = interrupt::WaitEvent::report(pg_sys::WaitEventIPC::WAIT_EVENT_SYNC_REP);
            let progress = &node::get_node().header.wal;
            progress.wait_until_durable(&manager, std::mem::replace(&mut previous_end, end))?;
            wait_for_rate_cap(batch_start_time, BATCH_RECORD_COUNT * size_of_val(pages))?;
            batch_start_time = Instant::now();
        }
    }
    Ok(())
}

/// Waits until `pagestage.publish_rate_cap` permits `byte_count` bytes since `start_time`.
fn wait_for_rate_cap(start_time: Instant, byte_count: usize) -> Result<()> {
    let Some(rate_cap) = settings::get_rate_cap() else {
        return Ok(());
    };
    let deadline = start_time + Duration::from_secs_f64(byte_count as f64 / rate_cap.0 as f64);
    while let Some(remaining) = deadline.checked_duration_since(Instant::now()) {
        if interrupt::is_interrupted() {
            return Err(pagestage::Error::Interrupted.into());
        }
        std::thread::sleep(remaining.min(INTERRUPT_CHECK_INTERVAL));
    }
    Ok(())
}

/// Logs the skipped IDs as subtransactions of the first, which never commits.
///
/// An unpatched hot standby otherwise takes all of them for running transactions when it meets the
/// next ID, and fails with "too many KnownAssignedXids".
#[pg_guard]
pub unsafe extern "C-unwind" fn log_skipped_xids(first: TransactionId, end: TransactionId) {
    let (first, end) = (first.into_inner(), end.into_inner());
    let xids = Vec::from_iter(
        (1..end.wrapping_sub(first))
            .map(|offset| first.wrapping_add(offset))
            .filter(|&xid| xid >= TransactionId::FIRST_NORMAL.into_inner()),
    );
    for chunk in xids.chunks(pg_sys::PGPROC_MAX_CACHED_SUBXIDS as usize) {
        record::log_subtransactions(first, chunk);
    }
}
