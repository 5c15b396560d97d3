//! Server startup and checkpoints.

use std::fs;
use std::path::Path;

use pgrx::prelude::*;

use crate::error::{Error, OrRaise, PathContext, Result};
use crate::node::{self, Flag};
use crate::resolve::{self, Phase};
use crate::{intent, pairing, state_file, tablespace, unlogged, wal, wal_position};

/// Refuses every kind of recovery but crash recovery, and creates the extension's directories.
pub fn prepare_data_directory() -> Result<()> {
    for name in ["standby.signal", "recovery.signal", "backup_label"] {
        if Path::new(name).exists() {
            return Err(Error::UnsupportedRecovery(name));
        }
    }
    // The server's umask keeps the directories and files private.
    fs::create_dir_all(intent::DIRECTORY).with_path("create", intent::DIRECTORY)?;
    // Power loss must not remove a directory whose files have been synced.
    state_file::sync_directory(state_file::DIRECTORY)?;
    state_file::sync_directory(".")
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
        state_file::write_number(FILE_NAME, are_disabled.into())
    }
}

/// Runs in the startup process, after redo and before the server accepts connections.
#[pg_guard]
pub unsafe extern "C-unwind" fn finish_startup() {
    // SAFETY: reads a process-local flag.
    if unsafe { pg_sys::IsUnderPostmaster } {
        recover_relations().or_raise();
    }
}

fn recover_relations() -> Result<()> {
    advance_sequence()?;
    resolve::resolve_intents(Phase::Startup)?;
    unlogged::restore_relations()?;
    node::get_node().set_flag(Flag::StartupComplete);
    wal::log_marker();
    Ok(())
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
    // Redo will start after the WAL records of these writes. Before the service is ready, no
    // process can have written.
    if node.has_flag(Flag::ServiceReady) {
        node::get_manager()?.flush_log()?;
    }
    // Until this flag is set, the startup process owns the intents and the sequence number.
    if node.has_flag(Flag::StartupComplete) {
        resolve::resolve_intents(Phase::Running)?;
        wal_position::drop_superseded_relations(&node::get_manager()?)?;
        advance_sequence()?;
        if is_shutdown {
            unlogged::save_relations()?;
        } else {
            wal::log_marker();
        }
    }
    if is_shutdown {
        node.set_flag(Flag::ShutdownCheckpointComplete);
    }
    pagestage_fault::hit("postgres.checkpoint.store_synced");
    Ok(())
}

fn advance_sequence() -> Result<()> {
    // SAFETY: the control file is in shared memory.
    pairing::advance_sequence(&node::get_manager()?, unsafe {
        pg_sys::GetSystemIdentifier()
    })
}
