//! Makes the redo of this server's WAL by an unpatched server either right or impossible (W6).
//!
//! Such a server skips the extension's records, except the publication of an index whose pages the
//! WAL lacks. It has the tablespace's relations only if it starts from a base backup, so it must not
//! recover this server's own data directory.

use std::io::ErrorKind;
use std::path::Path;
use std::time::{Duration, Instant};

use pagestage::RelationDescriptor;
use pagestage_pgdata::state_file;
use pagestage_proto::{Fork, PAGE_SIZE};
use pgrx::pg_sys::{Oid, ReplicationSlotInvalidationCause, TransactionId};
use pgrx::prelude::*;

use crate::error::{PathContext, Result};
use crate::shared::{interrupt, node, relation, settings};
use crate::storage::backup;
use crate::wal::{self, record};

/// A server without the extension takes this directory for a replication slot, and fails before
/// redo because it has no state file. A base backup omits it.
pub const RECOVERY_GUARD_PATH: &str = "pg_replslot/recovery-needs-pagestage";

/// The copy of an index is at most twice this many records ahead of the store, and so of a commit.
const BATCH_RECORD_COUNT: usize = 4;

const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Precedes redo and the first WAL record of a run.
pub fn create_recovery_guard() -> Result<()> {
    let path = Path::new(RECOVERY_GUARD_PATH);
    std::fs::create_dir_all(path).with_path("create", path)?;
    Ok(state_file::sync_directory(path.with_file_name(""))?)
}

/// Belongs to a shutdown checkpoint, after which no redo is needed.
pub fn remove_recovery_guard() -> Result<()> {
    let path = Path::new(RECOVERY_GUARD_PATH);
    match std::fs::remove_dir(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        result => result.with_path("remove", path)?,
    }
    Ok(state_file::sync_directory(path.with_file_name(""))?)
}

/// Returns the reason for which the WAL must have the pages of published indexes, if there is one.
pub fn find_wal_consumer() -> Option<&'static str> {
    if wal::archive::is_enabled() {
        Some("archive_mode is enabled")
    } else if has_physical_slot() {
        Some("a physical replication slot exists")
    } else if wal::streams::is_stream_resumable(node::get_node()) {
        Some("a client has streamed WAL that pg_wal still has")
    } else if backup::is_backup_running() {
        Some("a base backup is running")
    } else {
        None
    }
}

/// The extension's standbys use no slot, so such a slot belongs to `pg_receivewal` or an unpatched
/// server. It takes no lock: the consumer of a slot that it misses stops at the publication.
fn has_physical_slot() -> bool {
    // SAFETY: the array has `max_replication_slots` elements in shared memory, or is null.
    unsafe {
        (0..pg_sys::max_replication_slots as usize).any(|index| {
            let slot = (&raw const (*pg_sys::ReplicationSlotCtl).replication_slots)
                .cast::<pg_sys::ReplicationSlot>()
                .add(index);
            (&raw const (*slot).in_use).read_volatile()
                && (&raw const (*slot).data.database).read_volatile() == Oid::INVALID
                && (&raw const (*slot).data.invalidated).read_volatile()
                    == ReplicationSlotInvalidationCause::RS_INVAL_NONE
        })
    }
}

pub fn log_cost_of_copies() {
    if let Some(reason) = find_wal_consumer() {
        log!(
            "pagestage: {reason}, so each index build also copies its index to the WAL; that writes \
             the index's size in WAL, sends the index to the store a second time, and makes the \
             build wait for both"
        );
    }
}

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
    let Some(rate_cap) = settings::get_rates().1 else {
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
