//! Keeps the copies of indexes in the WAL while a physical stream can continue (W6).
//!
//! Its client need not have a slot, and a successor has none of its predecessor's. So the server
//! remembers the end of the streamed WAL, and the store remembers that there is such a position.

use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::Duration;

use pagestage::StorageManager;
use pagestage_pgdata::WalStreamState;
use pagestage_pgdata::layout::{CONTROL_RELATION, WAL_STREAM_BLOCK};
use pagestage_proto::PAGE_SIZE;
use pgrx::pg_sys::{self, BackendType, ReplicationSlotPersistency};

use crate::error::Result;
use crate::shared::node::{self, Node};
use crate::shared::state::Phase;
use crate::wal::files::WalFiles;
use crate::wal::{self, consumers};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Returns whether this process streams physical WAL, and has begun no base backup.
pub fn is_stream_sender() -> bool {
    // SAFETY: reads process-local variables.
    (unsafe { pg_sys::MyBackendType == BackendType::B_WAL_SENDER && !pg_sys::am_db_walsender })
        && !consumers::has_begun_backup()
}

/// `pg_basebackup` streams through such a slot, and does not continue afterwards.
pub fn has_temporary_slot() -> bool {
    // SAFETY: reads the slot that this process has acquired.
    unsafe { pg_sys::MyReplicationSlot.as_ref() }
        .is_some_and(|slot| slot.data.persistency == ReplicationSlotPersistency::RS_TEMPORARY)
}

/// Precedes the exit of the WAL up to `end` from this process.
pub fn record_export(end: u64) {
    if is_stream_sender() && !has_temporary_slot() {
        node::get_node().header.streamed_end.fetch_max(end, SeqCst);
    }
}

/// Returns whether `pg_wal` still has the end of the streamed WAL, so that its client can continue.
/// It does not call into the server.
pub fn is_stream_resumable(node: &Node) -> bool {
    let end = node.header.streamed_end.load(SeqCst);
    // SAFETY: the segment size is fixed.
    let segment_bytes = unsafe { pg_sys::wal_segment_size } as u64;
    let files = WalFiles::new(node.header.timeline.load(SeqCst), segment_bytes);
    let has_segment =
        |position| (Path::new(wal::files::DIRECTORY).join(files.format_name(position))).exists();
    // At a segment boundary, the next segment need not exist yet.
    end != 0 && (has_segment(end) || has_segment(end - 1))
}

fn read_state(manager: &StorageManager) -> Result<WalStreamState> {
    let mut pages = [[0; PAGE_SIZE]];
    wal::archive::read_pages(manager, CONTROL_RELATION, WAL_STREAM_BLOCK, &mut pages)?;
    Ok(WalStreamState::decode(&pages[0])?)
}

/// Expects the clients of the previous run to continue. Precedes the first build of this run.
pub fn begin_run() -> Result<()> {
    if read_state(&node::get_manager()?)?.is_resumable {
        let header = &node::get_node().header;
        (header.streamed_end).fetch_max(header.wal.get_written_end(), SeqCst);
    }
    Ok(())
}

/// Keeps the state in the store current. Runs in the service until the node stops, and does not call
/// into the server.
pub fn store_changes(node: &Node) -> Result<()> {
    let manager = StorageManager::attach(&node.region, node.config)?;
    let mut stored_state = None;
    let mut update_state = || -> Result<()> {
        let is_resumable = is_stream_resumable(node);
        let state = WalStreamState { is_resumable };
        if stored_state != Some(state) && read_state(&manager)? != state {
            wal::archive::write_page(&manager, WAL_STREAM_BLOCK, &state.encode())?;
        }
        stored_state = Some(state);
        Ok(())
    };
    while manager.check_health().is_ok() {
        thread::sleep(CHECK_INTERVAL);
        if node.has_reached(Phase::StartupComplete)
            && let Err(error) = update_state()
        {
            tracing::debug!(%error, "cannot store the state of the WAL streams");
        }
    }
    Ok(())
}
