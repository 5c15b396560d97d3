//! A hot standby on the primary's pages (W4), as an adapter of [`pagestage::ReadOnlyNode`].

mod delay;
pub mod feedback;
pub mod forks;
mod last_record;
mod planner;
pub mod promotion;
pub mod receiver;
pub mod reset;
pub mod startup;
pub mod statistics;

use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

use pagestage::StorageManager;
use pagestage_pgdata::state_file;
use pgrx::prelude::*;

pub use self::planner::install_hook;
use crate::error::{Error, Result};
use crate::shared::node::{self, Node};
use crate::shared::read_only::attach_node;

unsafe extern "C" {
    /// From `access/twophase.h`.
    static max_prepared_xacts: i32;
}

/// Gives the other processes the cause of the service's end. It does not call into the server.
pub fn stop_node(node: &Node, cause: &Error) -> Result<()> {
    let manager = StorageManager::attach(&node.region, node.config)?;
    attach_node(node, manager).map(|attachment| attachment.stop_node(&cause.to_string()))
}

/// Fails if a hot standby with this server's settings cannot replay the WAL of `control_file`.
pub fn check_required_settings(control_file: &pg_sys::ControlFileData) -> Result<()> {
    // SAFETY: the settings are fixed at server start.
    #[rustfmt::skip]
    let settings = unsafe { [
        ("max_connections", pg_sys::MaxConnections, control_file.MaxConnections),
        ("max_worker_processes", pg_sys::max_worker_processes, control_file.max_worker_processes),
        ("max_wal_senders", pg_sys::max_wal_senders, control_file.max_wal_senders),
        ("max_prepared_transactions", max_prepared_xacts, control_file.max_prepared_xacts),
        ("max_locks_per_transaction", pg_sys::max_locks_per_xact, control_file.max_locks_per_xact),
    ] };
    match (settings.into_iter()).find(|(_, value, required)| value < required) {
        Some((name, value, required)) => Err(Error::SettingTooLow {
            name,
            value,
            required,
        }),
        None => Ok(()),
    }
}

pub extern "C-unwind" fn get_received_wal() -> u64 {
    node::get_node().header.receiver.received_end.load(SeqCst)
}

fn remove_signal_file() -> Result<()> {
    state_file::remove_file(Path::new(state_file::STANDBY_SIGNAL_FILE))?;
    Ok(state_file::sync_directory(".")?)
}
