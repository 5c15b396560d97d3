//! Checks of the data directory, the end of startup, and checkpoints.

use std::fs;
use std::path::Path;

use pagestage_pgdata::state_file::RunState;
use pagestage_pgdata::{page_lsns, state_file};
use pgrx::pg_sys::{ControlFileData, DBState};
use pgrx::prelude::*;

use crate::error::{Error, OrRaise, PathContext, Result};
use crate::recovery::base_copy;
use crate::recovery::directory::{DataDirectory, convert_refusal};
use crate::recovery::startup::{self, RUNNING_FILE, recover_relations};
use crate::shared::state::{Flag, Phase};
use crate::shared::{node, read_only};
use crate::storage::resolve::Occasion;
use crate::storage::{
    disks, local_pages, prepared_xids, recovery_guard, replaced_files, resolve, status_pages,
    tablespace, unlogged,
};
use crate::wal::scan::WalSummary;
use crate::wal::{consumers, intent, record};
use crate::{standby, wal};

/// Refuses archive recovery, applies the settings of a restore, and creates the extension's directories.
pub fn prepare_data_directory() -> Result<()> {
    for name in ["recovery.signal", "backup_label"] {
        if Path::new(name).exists() {
            return Err(Error::UnsupportedRecovery(name));
        }
    }
    base_copy::recovery_settings::raise_values()?;
    // The server's umask keeps the directories and files private.
    fs::create_dir_all(intent::DIRECTORY).with_path("create", intent::DIRECTORY)?;
    wal::required::create_file()?;
    // Power loss must not remove a directory whose files have been synced.
    state_file::sync_directory(state_file::DIRECTORY)?;
    Ok(state_file::sync_directory(".")?)
}

/// Refuses data checksums that an unpatched `pg_checksums` has set only in the local files. It runs
/// before the control file changes, because `pg_checksums --disable` needs a clean shutdown.
pub fn check_data_checksums() -> Result<()> {
    const FILE_NAME: &str = "checksums-disabled";
    // SAFETY: the control file is in shared memory.
    let are_disabled = !unsafe { pg_sys::DataChecksumsEnabled() };
    let were_disabled = state_file::read_number(FILE_NAME)? != 0;
    if are_disabled == were_disabled {
        Ok(())
    } else if were_disabled && tablespace::get_link_path().exists() {
        Err(Error::MissingChecksums)
    } else {
        Ok(state_file::write_number(FILE_NAME, are_disabled.into())?)
    }
}

/// Runs in the startup process, after redo and before the server accepts connections.
#[pg_guard]
pub unsafe extern "C-unwind" fn finish_startup() {
    // SAFETY: reads a process-local flag.
    if unsafe { pg_sys::IsUnderPostmaster } {
        complete_startup().or_raise();
    }
}

fn complete_startup() -> Result<()> {
    // The sessions of a promoted standby can write already, so its promotion has done this.
    if node::get_node().read_only.is_none() {
        local_pages::evict_zeroed_buffers();
        recover_relations()?;
        tablespace::placement::check_configured_name()?;
    }
    state_file::replace_file(Path::new(RUNNING_FILE), b"")?;
    // A running standby needs this before a checkpoint or publication gives it pages of this run.
    record::log_data_checksums();
    wal::archive::begin_run()?;
    consumers::log_cost_of_copies();
    node::get_node().enter_phase(Phase::StartupComplete);
    // No commit may be acknowledged before the store can restore it (P6).
    node::wait_for_phase(Phase::BaseCopyStored)
}

/// Runs in the checkpointer, after it has written the buffers and before it logs the checkpoint.
#[pg_guard]
pub unsafe extern "C-unwind" fn complete_checkpoint(flags: i32) {
    sync_store(flags as u32).or_raise();
}

fn sync_store(flags: u32) -> Result<()> {
    let node = node::get_node();
    let is_shutdown = flags & pg_sys::CHECKPOINT_IS_SHUTDOWN != 0;
    pagestage_fault::hit("postgres.checkpoint.buffers_written");
    // In single-user mode, no process can have written. The next start stores a new base copy.
    if node.has_reached(Phase::DirectoryAccepted) && !read_only::is_standby() {
        if node.read_only.is_some() {
            node::wait_for_service(|node| node.has_flag(Flag::OverlayDrained))?;
        }
        record_checkpoint()?;
    }
    // Before this phase, the startup process owns the intents.
    if node.has_reached(Phase::StartupComplete) {
        let pending_intents = resolve::resolve_intents(Occasion::Running)?;
        if is_shutdown {
            wal::fork::prepare_shutdown(node);
            unlogged::save_relations()?;
            recovery_guard::remove_recovery_guard()?;
            state_file::remove_file(Path::new(RUNNING_FILE))?;
            state_file::sync_directory(state_file::DIRECTORY)?;
        } else {
            // SAFETY: in the checkpointer, it is the redo position of this checkpoint.
            let redo_position = unsafe { pg_sys::GetRedoRecPtr() };
            record::log_checkpoint(
                node::get_manager()?.flush_log()?,
                redo_position,
                &pending_intents,
            );
        }
    } else {
        if read_only::is_standby() {
            // A start fetches only the WAL after the restartpoint. Slots and the archiver read more.
            wal::files::sync_segments()?;
        }
        // Redo will not recreate the directories and intents that it has created so far.
        tablespace::sync_directories(true)?;
        tablespace::sync_directory(intent::DIRECTORY.as_ref())?;
    }
    replaced_files::record_dropped_slots()?;
    local_pages::sync_directory()?;
    status_pages::save_counts(disks::advance_stamps)?;
    // It follows the stamps, after which no start accepts an earlier copy of `pg_twophase`.
    prepared_xids::save_xids()?;
    // The service, which has the pages of the deferred relations, exits at this flag.
    if is_shutdown && !unlogged::has_deferred_relations() {
        node.set_flag(Flag::ShutdownCheckpointComplete);
    }
    pagestage_fault::hit("postgres.checkpoint.store_synced");
    Ok(())
}

/// Waits until the store has the checkpoint's pages and the WAL that the checkpoint lets the server
/// remove, and records that in the data directory.
fn record_checkpoint() -> Result<()> {
    let manager = node::get_manager()?;
    // SAFETY: the positions are valid while WAL can be inserted. Otherwise this is a restartpoint.
    let wal_end = unsafe {
        if pg_sys::XLogInsertAllowed() {
            let position = pg_sys::GetXLogInsertRecPtr();
            pg_sys::XLogFlush(pg_sys::GetXLogInsertEndRecPtr());
            position
        } else {
            node::get_node().header.wal.get_written_end()
        }
    };
    // After a shutdown checkpoint, WAL senders and the archiver rely on the end of this wait.
    let progress = &node::get_node().header.wal;
    progress.wait_until_durable(&manager, progress.get_written_end())?;
    let state = RunState {
        checkpoint_lsn: count_as_fsync(|| manager.flush_log())?,
        checkpoint_wal_end: wal_end,
        ..RunState::read(Path::new(""))?
    };
    Ok(state.write(Path::new(""))?)
}

/// Reports `flush` in `pg_stat_io`, as `mdsyncfiletag` reports the fsync of a local file.
fn count_as_fsync<T>(flush: impl FnOnce() -> T) -> T {
    // SAFETY: it reads a setting and the clock.
    let start_time = unsafe { pg_sys::pgstat_prepare_io_time(pg_sys::track_io_timing) };
    let result = flush();
    // SAFETY: it changes process-local counters, which each process that can run a checkpoint has.
    unsafe {
        pg_sys::pgstat_count_io_op_time(
            pg_sys::IOObject::IOOBJECT_RELATION,
            pg_sys::IOContext::IOCONTEXT_NORMAL,
            pg_sys::IOOp::IOOP_FSYNC,
            start_time,
            1,
        );
    }
    result
}

#[pg_guard]
pub unsafe extern "C-unwind" fn begin_startup(control_file: *mut ControlFileData) {
    // SAFETY: the control file is in shared memory, and no other process changes it yet.
    let (control_file, is_single_user) =
        unsafe { (&mut *control_file, !pg_sys::IsUnderPostmaster) };
    if read_only::is_standby() && !is_single_user {
        standby::startup::begin_standby(control_file).or_raise();
        local_pages::prepare_directory();
        status_pages::check_files().or_raise();
        replaced_files::check_before_redo(false).or_raise();
    } else if !is_single_user {
        startup::begin_primary(control_file).or_raise();
        local_pages::prepare_directory();
        status_pages::check_files().or_raise();
        replaced_files::check_before_redo(control_file.state == DBState::DB_SHUTDOWNED).or_raise();
        if standby::check_required_settings(control_file).is_err() {
            node::get_node().set_flag(Flag::SettingsLowered);
        }
        node::get_node().enter_phase(Phase::DirectoryAccepted);
        if control_file.state == DBState::DB_SHUTDOWNED {
            // A later failure would count as a crash, and empty all unlogged relations.
            unlogged::load_relations().or_raise();
        }
    } else if control_file.state != DBState::DB_SHUTDOWNED {
        // The store may have WAL that the directory has lost.
        Error::SingleUserMode.raise();
    } else {
        disks::check_stamps().or_raise();
        let directory = DataDirectory::open(control_file).or_raise();
        let result =
            (directory.describe_control_file()).check_shutdown_ends_wal(&directory.describe_wal());
        result.map_err(convert_refusal).or_raise();
        tablespace::check_directories(&WalSummary::default()).or_raise();
        // A server without the extension may have changed the files since.
        page_lsns::remove_directory().or_raise();
    }
}
