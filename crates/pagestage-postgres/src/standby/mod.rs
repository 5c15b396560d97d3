//! A hot standby on the primary's pages (W4), as an adapter of [`ReadOnlyNode`].

mod delay;
mod planner;
pub mod promotion;
pub mod receiver;
pub mod reset;
pub mod startup;
pub mod statistics;

use std::cell::RefCell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, SystemTime};

use pagestage::{ReadOnlyNode, RelationDescriptor, StorageManager};
use pagestage_proto::RelationNumber;
use pagestage_shmem::shared_struct;
use pgrx::prelude::*;

pub use self::planner::install_hook;
use crate::error::{Error, OrRaise, Result};
use crate::ffi;
use crate::shared::node::{self, Flag, Node};

shared_struct! {
    pub struct ReceiverProgress {
        /// The end of the WAL in `pg_wal`.
        received_end: AtomicU64,
        /// The LSN up to which the startup process has fetched the WAL.
        fetched_lsn: AtomicU64,
        /// A [`delay::StartingBase`].
        starting_base: AtomicU64,
        /// When the store last answered, in milliseconds since 1970.
        contact_time_ms: AtomicU64,
    }
}

unsafe extern "C" {
    /// From `access/twophase.h`.
    static max_prepared_xacts: i32;
}

thread_local! {
    static READ_ONLY_NODE: RefCell<Option<ReadOnlyNode>> = const { RefCell::new(None) };
}

fn get_time_ms() -> u64 {
    (SystemTime::UNIX_EPOCH.elapsed()).map_or(0, |duration| duration.as_millis() as u64)
}

/// Returns `None` unless the server started as a standby. It does not call into the server.
fn attach_node(node: &Node, manager: StorageManager) -> Result<ReadOnlyNode> {
    let (region, config) = node.read_only.as_ref().ok_or(Error::NotStandby)?;
    Ok(ReadOnlyNode::attach(manager, region, config)?)
}

/// Gives the other processes the cause of the service's end. It does not call into the server.
pub fn stop_node(node: &Node, cause: &Error) -> Result<()> {
    let manager = StorageManager::attach(&node.region, node.config)?;
    attach_node(node, manager).map(|attachment| attachment.stop_node(&cause.to_string()))
}

/// Lets this process's `manager` reach the overlay, if the server started as a standby.
pub fn attach_process(node: &Node, manager: &StorageManager) -> Result<()> {
    if node.read_only.is_some() {
        READ_ONLY_NODE.set(Some(attach_node(node, manager.clone())?));
    }
    Ok(())
}

/// Returns this process's attachment, also after a promotion.
fn get_attachment() -> Result<ReadOnlyNode> {
    if READ_ONLY_NODE.with_borrow(Option::is_none) {
        node::get_unchecked_manager()?;
    }
    (READ_ONLY_NODE.with_borrow(Clone::clone)).ok_or(Error::NotStandby)
}

pub fn detach_node() {
    READ_ONLY_NODE.take();
}

/// Returns whether the server is a standby that has not been promoted.
pub fn is_active() -> bool {
    let node = node::get_node();
    node.read_only.is_some() && !node.has_flag(Flag::Promoted)
}

/// Runs `operation` on a standby. `None` means that the caller must use the storage manager.
#[inline]
pub fn run_read_only<T>(operation: impl FnOnce(&ReadOnlyNode) -> Result<T>) -> Option<T> {
    if !is_active() {
        return None;
    }
    match get_attachment().and_then(|attachment| operation(&attachment)) {
        Err(Error::Manager(pagestage::Error::Promoted)) => None,
        result => Some(result.or_raise()),
    }
}

/// Like [`run_read_only`], on a relation that must exist.
#[inline]
pub fn run_on_relation<T>(
    number: RelationNumber,
    operation: impl FnOnce(&ReadOnlyNode, RelationDescriptor) -> pagestage::Result<T>,
) -> Option<T> {
    run_read_only(|attachment| {
        let descriptor = attachment.lookup_relation(number);
        Ok(operation(
            attachment,
            descriptor.ok_or(Error::RelationNotFound(number))?,
        )?)
    })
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

/// A failure of the startup process would stop the server. That of the service, which follows
/// every stop of the node, resets it, and the standby then starts from a later base.
pub fn wait_for_reset() {
    // SAFETY: reads a process-local variable, and may exit the process.
    unsafe {
        while pg_sys::MyBackendType == pg_sys::BackendType::B_STARTUP && is_active() {
            ffi::HandleStartupProcInterrupts();
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}

pub extern "C-unwind" fn get_received_wal() -> u64 {
    node::get_node().header.receiver.received_end.load(SeqCst)
}
