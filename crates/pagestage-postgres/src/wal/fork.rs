//! Keeps the WAL of two histories out of one archive (W11).
//!
//! An override of the store's quarantine can lose WAL that has been archived or streamed. A restored or
//! promoted server then writes other WAL at the same positions, so it passes on none of that timeline.

use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::Duration;

use pagestage::StorageManager;
use pagestage_client::StoreClient;
use pagestage_pgdata::TimelineOwner;
use pagestage_pgdata::layout::{CONTROL_RELATION, TIMELINE_OWNER_BLOCK};
use pagestage_proto::PAGE_SIZE;
use pgrx::pg_sys::BackendType;
use pgrx::prelude::*;

use crate::error::{Error, Result};
use crate::ffi;
use crate::shared::node::{self, Node};
use crate::shared::state::{Flag, Phase};
use crate::shared::store_client::{create_client, retry_on_timeout};
use crate::wal::{self, consumers, streams};

const HISTORY_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// It does not call into the server.
fn describe_server(node: &Node, client: &mut StoreClient) -> Result<TimelineOwner> {
    Ok(TimelineOwner {
        timeline: node.header.timeline.load(SeqCst),
        history: client.get_history(node.config.database)?.get_id(),
        writer_id: pagestage::load_writer_id(&node.config.data_directory)?,
    })
}

fn read_owner(manager: &StorageManager) -> Result<Option<TimelineOwner>> {
    let mut pages = [[0; PAGE_SIZE]];
    wal::archive::read_pages(manager, CONTROL_RELATION, TIMELINE_OWNER_BLOCK, &mut pages)?;
    Ok(TimelineOwner::decode(&pages[0])?)
}

/// Makes this server the owner of its timeline, unless it forks it. Precedes the first WAL that this
/// run can pass on.
pub fn begin_run() -> Result<()> {
    let (node, manager, mut client) = (node::get_node(), node::get_manager()?, create_client()?);
    let server = retry_on_timeout(|| describe_server(node, &mut client))?;
    match read_owner(&manager)? {
        Some(owner) if owner == server => return Ok(()),
        Some(owner) if owner.is_forked_by(&server) => {
            node.set_flag(Flag::TimelineForked);
            warning!("pagestage: {}", Error::TimelineForked(server.timeline));
            return Ok(());
        }
        Some(owner) if owner.timeline != server.timeline => create_history_file(server.timeline),
        _ => {}
    }
    wal::archive::write_page(&manager, TIMELINE_OWNER_BLOCK, &server.encode())
}

/// `pg_resetwal` creates none, and `pg_basebackup` and `pg_receivewal` need it. The file lets the
/// timeline begin before any checkpoint, so the recovery of an earlier backup refuses to follow it.
fn create_history_file(timeline: u32) {
    let path = Path::new(wal::files::DIRECTORY).join(format!("{timeline:08X}.history"));
    if timeline > 1 && !path.exists() {
        // SAFETY: the reason is a C string, which the server only reads.
        unsafe { ffi::writeTimeLineHistory(timeline, 1, 1, c"pg_resetwal".as_ptr().cast_mut()) };
    }
}

/// Records each override that this server has outlasted, so that it does not count against a later
/// successor. Runs in the service until the node stops, and does not call into the server.
pub fn follow_history(node: &Node) -> Result<()> {
    let manager = StorageManager::attach(&node.region, node.config)?;
    let mut client = node.config.create_store_client()?;
    let mut stored_owner = None;
    let mut update_owner = || -> Result<()> {
        let server = describe_server(node, &mut client)?;
        if stored_owner != Some(server) && read_owner(&manager)? != Some(server) {
            // The store refuses the write if the override has lost a part of this server's log.
            wal::archive::write_page(&manager, TIMELINE_OWNER_BLOCK, &server.encode())?;
        }
        stored_owner = Some(server);
        Ok(())
    };
    while manager.check_health().is_ok() {
        thread::sleep(HISTORY_CHECK_INTERVAL);
        // The startup process sets the flag before it enters that phase.
        if node.has_reached(Phase::StartupComplete)
            && !node.has_flag(Flag::TimelineForked)
            && let Err(error) = update_owner()
        {
            tracing::debug!(%error, "cannot check the store's history");
        }
    }
    Ok(())
}

/// Fails if this process would add WAL of a forked timeline to an archive or a physical standby. A
/// base backup starts with this history's pages, so it may have its own WAL.
pub fn check_export() -> Result<()> {
    let node = node::get_node();
    // SAFETY: reads a process-local variable.
    let is_archiver = unsafe { pg_sys::MyBackendType } == BackendType::B_ARCHIVER;
    let is_backup_stream = || consumers::is_backup_running() && streams::has_temporary_slot();
    let is_exporter = || is_archiver || (streams::is_stream_sender() && !is_backup_stream());
    match node.has_flag(Flag::TimelineForked) && is_exporter() {
        true => Err(Error::TimelineForked(node.header.timeline.load(SeqCst))),
        false => Ok(()),
    }
}
