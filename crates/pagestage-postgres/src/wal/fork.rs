//! Keeps the WAL of two histories out of one archive (W11).
//!
//! An override of the store's quarantine, or a return of its disks to backups, can lose WAL that has been
//! archived or streamed. A server may then write other WAL at the same positions, so it and its standbys
//! pass on none of that timeline.

use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::{Duration, Instant};

use pagestage::StorageManager;
use pagestage_client::StoreClient;
use pagestage_pgdata::layout::{CONTROL_RELATION, TIMELINE_OWNER_BLOCK};
use pagestage_pgdata::{CONTINUE_TIMELINE_PATH, ForkCause, TimelineOwner, state_file};
use pagestage_proto::{HistoryId, Lsn, PAGE_SIZE, WriterId};
use pgrx::pg_sys::BackendType;
use pgrx::prelude::*;

use crate::error::{Error, OrRaise, Result};
use crate::ffi;
use crate::shared::node::{self, Node};
use crate::shared::state::{Flag, Phase};
use crate::shared::store_client::{create_client, retry_on_timeout};
use crate::wal::{self, consumers, streams};

pub const HISTORY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A running primary does not learn of an override from its writes. It trusts a check for less time
/// than it takes to start a successor, lose that run, and override the quarantine.
const MAX_CHECK_AGE_MS: u64 = 3000;
const CHECK_WAIT_INTERVAL_MS: i64 = 10;
const SHUTDOWN_CHECK_TIMEOUT: Duration = Duration::from_secs(20);

/// Only the startup process has it.
static PREVIOUS_WRITER_ID: OnceLock<WriterId> = OnceLock::new();

/// Precedes the replacement of the data directory's identity by a start that fetches WAL. The owner of
/// a timeline needs such a start after power loss.
pub fn record_previous_writer(writer_id: WriterId) {
    PREVIOUS_WRITER_ID.get_or_init(|| writer_id);
}

/// It does not call into the server.
fn describe_server(node: &Node, client: &mut StoreClient) -> Result<TimelineOwner> {
    Ok(TimelineOwner {
        timeline: node.header.timeline.load(SeqCst),
        history: client.get_history(node.config.database)?.get_id(),
        writer_id: pagestage::load_writer_id(&node.config.data_directory)?,
        incarnations: client.list_incarnations(node.config.database)?,
    })
}

fn read_owner(manager: &StorageManager) -> Result<Option<TimelineOwner>> {
    let mut pages = [[0; PAGE_SIZE]];
    wal::archive::read_pages(manager, CONTROL_RELATION, TIMELINE_OWNER_BLOCK, &mut pages)?;
    Ok(TimelineOwner::decode(&pages[0])?)
}

/// Compares this primary with the owner of its timeline, and makes it the owner unless it may fork
/// that timeline. Returns why it is not the owner. It does not call into the server.
///
/// `owner` has the store's page. `prepare_timeline` precedes the first owner of another timeline.
fn update_owner(
    node: &Node,
    manager: &StorageManager,
    client: &mut StoreClient,
    owner: &mut Option<TimelineOwner>,
    prepare_timeline: impl FnOnce(u32),
) -> Result<Option<ForkCause>> {
    let (start_time_ms, stored_end) = (node::get_time_ms(), node.header.wal.get_stored_end());
    let server = describe_server(node, client)?;
    let (state, path) = (&node.header.export, Path::new(CONTINUE_TIMELINE_PATH));
    let is_confirmed = path.exists();
    let previous_id = PREVIOUS_WRITER_ID.get().map_or(server.writer_id, |id| *id);
    let cause = (owner.as_ref())
        .and_then(|owner| owner.find_fork_cause(&server, previous_id, is_confirmed));
    if cause.is_none() && owner.as_ref() != Some(&server) {
        if (owner.as_ref()).is_some_and(|owner| owner.timeline != server.timeline) {
            prepare_timeline(server.timeline);
        }
        wal::archive::write_page(manager, TIMELINE_OWNER_BLOCK, &server.encode())?;
        *owner = Some(server);
    }
    // An exporter reads these in the opposite order.
    if let Some(cause) = cause {
        (state.has_store_restarted).store((cause == ForkCause::StoreRestart).into(), SeqCst);
    }
    state.is_permitted.store(cause.is_none().into(), SeqCst);
    state.checked_end.store(stored_end, SeqCst);
    state.check_time_ms.store(start_time_ms, SeqCst);
    // The operator's statement does not apply to a later override or restart.
    if is_confirmed {
        state_file::remove_file(path)?;
    }
    Ok(cause)
}

/// Precedes the first WAL that this run can pass on.
pub fn begin_run() -> Result<()> {
    let (node, manager, mut client) = (node::get_node(), node::get_manager()?, create_client()?);
    let mut owner = read_owner(&manager)?;
    let update = || update_owner(node, &manager, &mut client, &mut owner, create_history_file);
    match retry_on_timeout(update)? {
        None => {}
        // A restart of the store is common, so only a server that archives warns of it. The refusal
        // of a standby refers to this log.
        Some(ForkCause::StoreRestart) if !wal::archive::is_enabled() => {
            log!("pagestage: {}", create_error(node))
        }
        Some(_) => warning!("pagestage: {}", create_error(node)),
    }
    Ok(())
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

/// Notices each override and each restart of a voter that this primary outlasts, and an operator's
/// confirmation. Runs in the service until the node stops, and does not call into the server.
pub fn follow_history(node: &Node) -> Result<()> {
    let manager = StorageManager::attach(&node.region, node.config)?;
    let mut client = node.config.create_store_client()?;
    let mut owner = None;
    let mut check_history = || -> Result<()> {
        if owner.is_none() {
            owner = read_owner(&manager)?;
        }
        let was_permitted = is_export_permitted(node);
        if update_owner(node, &manager, &mut client, &mut owner, drop)?.is_some() && was_permitted {
            tracing::warn!("{}", create_error(node));
        }
        Ok(())
    };
    while manager.check_health().is_ok() {
        thread::sleep(HISTORY_CHECK_INTERVAL);
        // Until that phase, the startup process does this.
        if node.has_reached(Phase::StartupComplete)
            && let Err(error) = check_history()
        {
            tracing::debug!(%error, "cannot check the store's history");
        }
    }
    Ok(())
}

/// Decides whether a standby may pass on its WAL, from the state at `lsn`, which is of `history`. It
/// does not call into the server.
pub fn follow_owner(
    node: &Node,
    client: &mut StoreClient,
    history: HistoryId,
    lsn: Lsn,
) -> Result<()> {
    let owner = pagestage_pgdata::read_timeline_owner(client, node.config.database, lsn)?;
    let timeline = node.header.timeline.load(SeqCst);
    let incarnations = client.list_incarnations(node.config.database)?;
    let is_permitted =
        owner.is_none_or(|owner| owner.permits_standby(timeline, history, &incarnations));
    (node.header.export.is_permitted).store(is_permitted.into(), SeqCst);
    Ok(())
}

pub fn is_export_permitted(node: &Node) -> bool {
    node.header.export.is_permitted.load(SeqCst) != 0
}

/// Returns whether a primary can assume that no override has happened since its last check.
fn is_check_recent(node: &Node) -> bool {
    let check_time_ms = node.header.export.check_time_ms.load(SeqCst);
    node::get_time_ms().abs_diff(check_time_ms) < MAX_CHECK_AGE_MS
}

/// Waits for a last check, because the archiver and the WAL senders outlast the service. Without one,
/// they pass on the remaining WAL after the next start.
pub fn prepare_shutdown(node: &Node) {
    let deadline = Instant::now() + SHUTDOWN_CHECK_TIMEOUT;
    while !is_check_recent(node) {
        if Instant::now() >= deadline {
            return node.header.export.is_permitted.store(0, SeqCst);
        }
        thread::sleep(Duration::from_millis(CHECK_WAIT_INTERVAL_MS as u64));
    }
}

fn create_error(node: &Node) -> Error {
    let timeline = node.header.timeline.load(SeqCst);
    match node.header.export.has_store_restarted.load(SeqCst) {
        0 => Error::TimelineForked(timeline),
        _ => Error::TimelineAfterStoreRestart(timeline),
    }
}

/// Returns whether this process adds WAL to an archive or a physical standby. A base backup starts
/// with this history's pages, so it may have its own WAL.
fn is_exporter() -> bool {
    // SAFETY: reads a process-local variable.
    let is_archiver = unsafe { pg_sys::MyBackendType } == BackendType::B_ARCHIVER;
    let is_backup_stream = || consumers::is_backup_running() && streams::has_temporary_slot();
    is_archiver || (streams::is_stream_sender() && !is_backup_stream())
}

/// Fails if this process of a primary would pass on WAL of a forked timeline. The store has the WAL
/// up to `end`.
pub fn check_export(end: u64) -> Result<()> {
    if !is_exporter() {
        return Ok(());
    }
    let node = node::get_node();
    // After that flag, the result of `prepare_shutdown` is final.
    while end > node.header.export.checked_end.load(SeqCst)
        && !is_check_recent(node)
        && !node.has_flag(Flag::ShutdownCheckpointComplete)
    {
        let events = pg_sys::WL_TIMEOUT | pg_sys::WL_EXIT_ON_PM_DEATH;
        // SAFETY: the latch is not used without `WL_LATCH_SET`.
        unsafe {
            let event = pg_sys::PG_WAIT_EXTENSION;
            pg_sys::WaitLatch(
                pg_sys::MyLatch,
                events as i32,
                CHECK_WAIT_INTERVAL_MS,
                event,
            );
        }
        pg_sys::check_for_interrupts!();
    }
    match is_export_permitted(node) {
        true => Ok(()),
        false => Err(create_error(node)),
    }
}

/// Precedes the exit of WAL that a standby has received.
#[pg_guard]
pub unsafe extern "C-unwind" fn check_standby_export() {
    let node = node::get_node();
    if is_exporter() && !is_export_permitted(node) {
        Err(Error::TimelineUnconfirmed(
            node.header.timeline.load(SeqCst),
        ))
        .or_raise()
    }
}
