//! Makes a standby the primary (W5), while its sessions continue.

use std::cell::Cell;
use std::convert::Infallible;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pagestage_client::StoreClient;
use pagestage_pgdata::state_file::{self, RunState};
use pagestage_pgdata::{
    Attachment, Control, FollowedRun, RunId, Snapshot, TablespaceMapping, check_store_space,
    create_private_directory,
};
use pagestage_proto::ReaderLease;
use pgrx::prelude::*;

use crate::error::{Error, OrRaise, PathContext, Result};
use crate::recovery::{redo, replay, startup};
use crate::shared::interrupt::handle_interrupts;
use crate::shared::state::Phase;
use crate::shared::store_client::{create_client, retry_on_timeout};
use crate::shared::{control_file, node, read_only};
use crate::standby::reset;
use crate::standby::startup::get_control;
use crate::storage::{disks, recovery_guard, tablespace};
use crate::wal;
use crate::wal::files::WalFiles;
use crate::wal::scan::WalSummary;

const RECEIVER_CHECK_INTERVAL: Duration = Duration::from_millis(2);
const LEASE_TIMEOUT: Duration = Duration::from_secs(60);
const SLOT_DIRECTORY: &str = "pg_replslot";

thread_local! {
    /// The end of the fenced primary's WAL.
    static FINAL_WAL_END: Cell<Option<u64>> = const { Cell::new(None) };
    /// Keeps the standby's pages readable until the promotion is complete.
    static LEASE: Cell<Option<ReaderLease>> = const { Cell::new(None) };
}

/// An error before the control page's write leaves a standby, which can be promoted later, and a
/// primary that can start again. A later failure resets the server, whose start then continues with
/// [`recover_as_primary`].
#[pg_guard]
pub unsafe extern "C-unwind" fn begin_promotion() -> bool {
    let result = check_replay_settings()
        .and_then(|()| fence_primary())
        .map(|fence| {
            reset::enable_reset_on_failure();
            FINAL_WAL_END.set(Some(begin_run(fence).or_raise()));
        });
    result.or_warn("The promotion is refused, and the server remains a standby.");
    FINAL_WAL_END.get().is_some()
}

/// Fails if a setting would stop replay before the end of the WAL, and leave no primary.
fn check_replay_settings() -> Result<()> {
    // SAFETY: the settings are fixed at server start.
    let (target, is_hot_standby) = unsafe { (pg_sys::recoveryTarget, pg_sys::EnableHotStandby) };
    if target != pg_sys::RecoveryTargetType::RECOVERY_TARGET_UNSET {
        Err(Error::IncompleteReplay)
    } else if is_hot_standby {
        super::check_required_settings(&control_file::read_control_file()?.1)
    } else {
        Ok(())
    }
}

/// A promoted server acknowledges commits at once, so the store must be able to restore them (P6).
fn get_restorable_control(snapshot: &Snapshot, system_id: u64) -> Result<Control> {
    let control = get_control(snapshot, system_id)?;
    (control.base_copy.map(|_| control))
        .ok_or(pagestage_pgdata::Error::NoBaseCopy(snapshot.database).into())
}

/// Fails if the redo of the remaining WAL would also fail in [`recover_as_primary`].
///
/// Reads only the records that follow those of the `previous` result.
fn check_remaining_wal(previous: Option<WalSummary>) -> Result<WalSummary> {
    let control_file = control_file::read_control_file()?.1;
    let checkpoint = control_file.checkPointCopy;
    let files = WalFiles::new(checkpoint.ThisTimeLineID, control_file.xlog_seg_size.into());
    // SAFETY: the timeline is optional. The position is 0 until redo begins.
    let position = unsafe { pg_sys::GetXLogReplayRecPtr(std::ptr::null_mut()) };
    let wal = match previous {
        Some(wal) => wal::scan::continue_scan(files, wal)?,
        None => wal::scan::scan_wal(files, position.max(checkpoint.redo))?,
    };

    // SAFETY: the setting is fixed at server start.
    let value = unsafe { super::max_prepared_xacts };
    let required = (wal.max_prepared_transactions).max(control_file.max_prepared_xacts);
    if value < required {
        return Err(Error::SettingTooLow {
            name: "max_prepared_transactions",
            value,
            required,
        });
    }
    wal.pending.check_lock_tables()?;

    disks::check_stamps()?;
    tablespace::check_directories(&wal)?;
    redo::check_next_locations(&wal.tablespaces, &wal.pending)?;
    // Only its creation shows whether this machine permits a directory.
    let mapping = TablespaceMapping::read(Path::new(""))?.unwrap_or_default();
    for (tablespace, location) in &wal.tablespaces {
        if let Some(location) = location
            && !tablespace::get_directory(*tablespace).is_symlink()
        {
            create_private_directory(mapping.map_location(location))?;
        }
    }
    Ok(wal)
}

fn wait_for_received_wal(wal_end: u64) {
    while super::get_received_wal() < wal_end {
        handle_interrupts();
        std::thread::sleep(RECEIVER_CHECK_INTERVAL);
    }
}

/// The WAL that the receiver has written to `pg_wal`.
struct ReceivedHistory {
    wal_end: u64,
    run: Option<FollowedRun>,
}

impl ReceivedHistory {
    /// The receiver advances both fields, so they are read in this order.
    fn read() -> Result<Self> {
        let wal_end = super::get_received_wal();
        let run = FollowedRun::read(Path::new(""))?;
        Ok(Self { wal_end, run })
    }

    /// Fails unless the store has all of this WAL. `control` and `store_wal_end` must be from after
    /// [`Self::read`], or from a fence.
    fn check_continuation(&self, control: &Control, store_wal_end: u64) -> Result<()> {
        match self.run {
            Some(run) if !run.is_continued_by(control, store_wal_end, self.wal_end) => {
                Err(Error::HistoryDiverged(node::get_node().config.database))
            }
            _ => Ok(()),
        }
    }
}

/// The result of the attach that has ended the primary's epoch.
struct Fence {
    client: StoreClient,
    attachment: Attachment,
    /// The next contents of the control page.
    control: Control,
    /// The end of the fenced primary's WAL, all of which has arrived.
    wal_end: u64,
}

fn fence_primary() -> Result<Fence> {
    let config = node::get_node().config;
    // SAFETY: reads shared memory that never changes.
    let system_id = unsafe { pg_sys::GetSystemIdentifier() };
    let mut client = create_client()?;
    let (writer_id, run_id) = (pagestage::generate_writer_id(), RunId::generate());
    // One request for all attempts, so that none fences a server that has attached since.
    let request =
        retry_on_timeout(|| Ok(client.prepare_attach(config.database, writer_id, true)?))?;
    let history = ReceivedHistory::read()?;
    // A standby that is about to be reset must leave the primary running.
    let latest = retry_on_timeout(|| Ok(Snapshot::read_latest(&mut client, config.database)?))?;
    let (database, position) = (config.database, super::get_received_wal());
    let control = get_restorable_control(&latest, system_id)?;
    let wal_end = retry_on_timeout(|| Ok(latest.find_wal_end(&mut client)?))?;
    history.check_continuation(&control, wal_end)?;
    if position < control.wal_start {
        return Err(pagestage_pgdata::Error::WalReclaimed { database, position }.into());
    }
    wait_for_received_wal(wal_end);
    let wal = check_remaining_wal(None)?;
    pagestage_fault::hit("postgres.promotion.checked");
    retry_on_timeout(|| Ok(check_store_space(&mut client, database)?))?;
    // The service may not have noticed yet that its lease has expired.
    let base_lsn = read_only::get_attachment()?.get_statistics().base_lsn;
    LEASE.set(Some(retry_on_timeout(|| {
        let lease =
            client.acquire_reader_lease(database, Some(base_lsn), "promotion", LEASE_TIMEOUT);
        Ok(lease.map_err(pagestage_pgdata::Error::from)?)
    })?));
    pagestage::save_writer_id(&config.data_directory, writer_id)?;
    // The file is written first, so a start recognizes this run in the control page.
    let mut state = RunState::read(Path::new(""))?;
    state.next_run_id = run_id;
    state.write(Path::new(""))?;
    let (writer, last_lsn) = retry_on_timeout(|| Ok(client.send_attach(&request)?))?;
    let attachment = retry_on_timeout(|| Ok(Attachment::read(&mut client, writer, last_lsn)?))?;
    pagestage_fault::hit("postgres.promotion.attached");
    let control = get_restorable_control(&attachment.snapshot, system_id)?;
    let wal_end = retry_on_timeout(|| Ok(attachment.snapshot.find_wal_end(&mut client)?))?;
    // An override can have lost WAL while a request waited for the store.
    ReceivedHistory::read()?.check_continuation(&control, wal_end)?;
    wait_for_received_wal(wal_end);
    // The primary was still writing during the first check.
    check_remaining_wal(Some(wal))?;
    Ok(Fence {
        client,
        attachment,
        control: Control {
            run_id,
            ended_runs: control.list_ended_runs(wal_end),
            ..control
        },
        wal_end,
    })
}

/// Writes the control page, and returns the end of the fenced primary's WAL.
fn begin_run(fence: Fence) -> Result<u64> {
    let (run_id, wal_end) = (fence.control.run_id, fence.wal_end);
    let mut write = (fence.attachment).submit_control(&fence.client, [], &fence.control);
    let checkpoint_lsn =
        retry_on_timeout(|| Ok(write.wait_until_durable(Duration::from_secs(2))?))?;
    let state = RunState {
        run_id,
        next_run_id: run_id,
        checkpoint_lsn,
        checkpoint_wal_end: wal_end,
        is_restored: false,
        is_standby: true,
    };
    state.write(Path::new(""))?;
    pagestage_fault::hit("postgres.promotion.control_written");
    Ok(wal_end)
}

#[pg_guard]
pub unsafe extern "C-unwind" fn complete_promotion(replayed_end: u64) {
    take_over_database(replayed_end).or_raise();
}

fn take_over_database(replayed_end: u64) -> Result<()> {
    let wal_end = (FINAL_WAL_END.get())
        .filter(|&wal_end| wal_end <= replayed_end)
        .ok_or(Error::IncompleteReplay)?;
    // After power loss, a gap would end the recovery of a primary before WAL that the store lacks.
    wal::files::sync_segments()?;
    let (node, directory) = (node::get_node(), Path::new(""));
    let mut state = RunState::read(directory)?;
    node.header.run_id.store(state.run_id.0, SeqCst);
    node.header.wal.initialize(wal_end, replayed_end);
    // The store may have reclaimed the WAL of the last restartpoint.
    node::require_redo_position(replayed_end);
    node.enter_phase(Phase::DirectoryAccepted);
    // The service starts only if no other standby has been promoted since.
    node::get_manager()?;

    // A crash between these two steps leaves a primary, which has not yet written WAL.
    remove_signal_file()?;
    pagestage_fault::hit("postgres.promotion.signal_removed");
    state.is_standby = false;
    state.write(directory)?;

    let dropped = replay::promote_replayer(redo::get_stored_position())?;
    node.enter_phase(Phase::Promoted);
    dropped
        .into_iter()
        .for_each(replay::discard_orphaned_buffers);
    pagestage_fault::hit("postgres.promotion.completed");
    if let Some(lease) = LEASE.take() {
        // After an error, the lease expires by itself.
        let _ = create_client()?.release_reader_lease(lease);
    }
    startup::recover_relations()
}

fn remove_signal_file() -> Result<()> {
    state_file::remove_file(Path::new(state_file::STANDBY_SIGNAL_FILE))?;
    Ok(state_file::sync_directory(".")?)
}

/// Completes a promotion that has written the control page, and then failed. The server resets and
/// performs the crash recovery of a primary, which needs no overlay and no hot standby settings.
///
/// `pg_wal` has the WAL up to `wal_end`, where that of the store ends.
pub(super) fn recover_as_primary(state: RunState, wal_end: u64) -> Result<Infallible> {
    log!("pagestage: the promotion continues as a crash recovery");
    // That recovery would not invalidate the slots that conflict with the remaining WAL.
    for name in state_file::list_directory(SLOT_DIRECTORY)? {
        let path = Path::new(SLOT_DIRECTORY).join(&name);
        if !path.is_dir() || path == Path::new(recovery_guard::RECOVERY_GUARD_PATH) {
            continue;
        }
        log!("pagestage: removing replication slot {name:?}");
        std::fs::remove_dir_all(&path).with_path("remove", &path)?;
    }
    state_file::sync_directory(SLOT_DIRECTORY)?;
    let state = RunState {
        checkpoint_wal_end: wal_end,
        ..state
    };
    state.write(Path::new(""))?;
    remove_signal_file()?;
    reset::reset_server();
    Err(Error::ServiceFailed)
}
