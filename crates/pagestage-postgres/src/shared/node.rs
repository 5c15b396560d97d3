//! The compute node in the server's shared memory, and each process's attachment to it.

use std::cell::{Cell, RefCell};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use pagestage::{NodeConfig, ReadOnlyConfig, StorageManager};
use pagestage_shmem::{Region, Shared, shared_struct};
use pgrx::pg_sys;
use pgrx::prelude::*;

use crate::error::{Error, PathContext, Result};
use crate::ffi;
use crate::shared::build_table::BuildTable;
use crate::shared::insertion_logs::LogTable;
use crate::shared::mount_table::MountTable;
use crate::shared::state::{Flag, Phase, ServerState, ServiceStatus};
use crate::shared::wal_progress::WalProgress;
use crate::shared::{interrupt, memory_reserve, read_only};

/// How often the startup process checks for a shutdown request while the service starts.
const SHUTDOWN_CHECK_INTERVAL: Duration = Duration::from_millis(2);

shared_struct! {
    pub struct Header {
        state: ServerState,
        /// OID of the tablespace in the store, or 0.
        tablespace: AtomicU32,
        pub timeline: AtomicU32,
        /// Processes that have begun a base backup.
        pub backup_count: AtomicU32,
        pub run_id: AtomicU64,
        /// The end of the WAL that a physical stream has passed on; 0 for none.
        pub streamed_end: AtomicU64,
        /// A base copy with an earlier redo position is invalid.
        pub min_redo_position: AtomicU64,
        /// The redo position of the base copy in the store.
        pub base_redo_position: AtomicU64,
        /// The end of the WAL, less the bytes that the archive lacks; 0 if the server does not archive.
        pub archived_position: AtomicU64,
        /// The value of `pagestage.max_unarchived_wal_size`, for the service's threads.
        pub max_unarchived_bytes: AtomicU64,
        /// The horizons that the primary keeps for its standbys, as 64-bit IDs; 0 for none.
        pub feedback_xmin: AtomicU64,
        pub feedback_catalog_xmin: AtomicU64,
        pub wal: WalProgress,
        pub export: ExportState,
        pub receiver: ReceiverProgress,
        pub mounts: MountTable,
        pub insertion_logs: LogTable,
        /// One bit for each class of relation numbers; see `storage/unfinished.rs`.
        pub unfinished_read_marks: [AtomicU64; 64],
    }
}

/// Views of the extension's shared memory.
pub struct Node {
    pub header: Shared<Header>,
    pub builds: BuildTable,
    /// The storage manager's memory.
    pub region: Region,
    pub config: &'static NodeConfig,
    /// Exists if the server has started as a standby.
    pub read_only: Option<(Region, &'static ReadOnlyConfig)>,
}

impl Node {
    pub fn get_phase(&self) -> Phase {
        self.header.state.get_phase()
    }

    pub fn has_reached(&self, phase: Phase) -> bool {
        self.get_phase() >= phase
    }

    pub fn enter_phase(&self, phase: Phase) {
        (self.header.state).enter_phase(phase, self.read_only.is_some());
    }

    pub fn get_service_status(&self) -> ServiceStatus {
        self.header.state.get_service_status()
    }

    pub fn set_service_status(&self, status: ServiceStatus) {
        self.header.state.set_service_status(status);
    }

    pub fn set_flag(&self, flag: Flag) {
        self.header.state.set_flag(flag);
    }

    pub fn has_flag(&self, flag: Flag) -> bool {
        self.header.state.has_flag(flag)
    }

    pub fn get_tablespace(&self) -> pg_sys::Oid {
        self.header.tablespace.load(Ordering::Acquire).into()
    }

    pub fn owns_tablespace(&self, tablespace: pg_sys::Oid) -> bool {
        tablespace != pg_sys::Oid::INVALID && tablespace == self.get_tablespace()
    }

    pub fn set_tablespace(&self, tablespace: pg_sys::Oid) {
        self.header
            .tablespace
            .store(tablespace.to_u32(), Ordering::Release);
    }
}

thread_local! {
    /// Set in the postmaster and inherited through `fork`.
    static NODE: Cell<Option<&'static Node>> = const { Cell::new(None) };
    static MANAGER: RefCell<Option<StorageManager>> = const { RefCell::new(None) };
}

pub fn set_node(node: Node) {
    NODE.set(Some(Box::leak(Box::new(node))));
}

pub fn get_node() -> &'static Node {
    NODE.get()
        .expect("shared memory is initialized before any callback runs")
}

/// Returns this process's storage manager, attaching on first use.
pub fn get_manager() -> Result<StorageManager> {
    let node = get_node();
    if !node.has_reached(Phase::ServiceReady) {
        if node.read_only.is_some() && !node.has_reached(Phase::DirectoryAccepted) {
            return Err(Error::ReadOnly);
        }
        wait_for_phase(Phase::ServiceReady)?;
    }
    get_unchecked_manager()
}

/// Like [`get_manager`], also while the service has not started.
pub fn get_unchecked_manager() -> Result<StorageManager> {
    get_attached_manager().map_or_else(attach_manager, Ok)
}

/// Returns `None` if this process has not used the storage manager.
pub fn get_attached_manager() -> Option<StorageManager> {
    MANAGER.with_borrow(Clone::clone)
}

#[cold]
fn attach_manager() -> Result<StorageManager> {
    let node = get_node();
    pagestage_fault::check_io("postgres.attach.started")
        .with_path("attach to", &node.config.data_directory)?;
    memory_reserve::restore_reserve()?;
    let manager = StorageManager::attach(&node.region, node.config)?;
    manager.set_interrupt_callback(interrupt::is_interrupted);
    manager.allow_reads_of_builds();
    read_only::attach_process(node, &manager)?;
    reserve_descriptors(node);
    raise_heap_trim_threshold();
    MANAGER.set(Some(manager.clone()));
    Ok(manager)
}

/// Keeps glibc from returning the memory of each readahead response to the kernel. Its threshold
/// rises to twice the largest freed allocation; `mallopt` would end that adaptation for the server.
fn raise_heap_trim_threshold() {
    // SAFETY: `free` accepts the result of `malloc`, also if that is null.
    unsafe { libc::free(std::hint::black_box(libc::malloc(2 << 20))) };
}

/// Makes the server close its own files early enough for the cached files, the store connections
/// and the overlay (S2). `ReserveExternalFD` would use up the third that other modules share.
fn reserve_descriptors(node: &Node) {
    let client_count = 1 + usize::from(node.read_only.is_some());
    let descriptor_count = node.config.limits.max_open_segments as usize
        + client_count * (node.config.store.store_nodes.len() + 1);
    // SAFETY: only updates the process's descriptor accounting.
    unsafe {
        pg_sys::max_safe_fds -= (descriptor_count as i32).min(pg_sys::max_safe_fds / 2);
        // The reservation closes the server's files beyond the new limit.
        pg_sys::ReserveExternalFD();
    }
}

/// Releases this process's slot in the storage manager.
#[pg_guard]
pub unsafe extern "C-unwind" fn detach_manager() {
    read_only::detach_node();
    if let Some(manager) = MANAGER.take() {
        manager.cancel_cache_handover();
    }
}

pub fn wait_for_phase(phase: Phase) -> Result<()> {
    wait_for_service(|node| node.has_reached(phase))
}

/// Waits for the service to make `is_done` true. Only startup, and a checkpoint of it, can have to wait.
pub fn wait_for_service(is_done: impl Fn(&Node) -> bool) -> Result<()> {
    let node = get_node();
    // SAFETY: reads a process-local flag.
    if !unsafe { pg_sys::IsUnderPostmaster } {
        return Err(Error::SingleUserMode);
    }
    while !is_done(node) {
        if node.get_service_status() == ServiceStatus::Failed {
            return Err(Error::ServiceFailed);
        }
        // SAFETY: may exit the process, which is in no call of the storage manager.
        unsafe { ffi::HandleStartupProcInterrupts() };
        std::thread::sleep(SHUTDOWN_CHECK_INTERVAL);
    }
    Ok(())
}

shared_struct! {
    /// Whether WAL may leave for an archive or a physical stream (W11).
    pub struct ExportState {
        /// 1 if no archive can have other WAL at the positions of this server's, and otherwise 0.
        pub is_permitted: AtomicU32,
        /// 1 if the cause of a primary's refusal is a restart of the store, and otherwise 0.
        pub has_store_restarted: AtomicU32,
        /// When a primary's last check of the store's history began, in milliseconds since 1970.
        pub check_time_ms: AtomicU64,
        /// The end of the store's WAL at that time.
        pub checked_end: AtomicU64,
    }
}

shared_struct! {
    pub struct ReceiverProgress {
        /// The end of the WAL in `pg_wal`.
        pub received_end: AtomicU64,
        /// The LSN up to which the startup process has fetched the WAL.
        pub fetched_lsn: AtomicU64,
        /// A `StartingBase`.
        pub starting_base: AtomicU64,
        /// When the store last answered, in milliseconds since 1970.
        pub contact_time_ms: AtomicU64,
    }
}

/// Discards the base copies in progress or to come whose redo would start before `position`.
pub fn require_redo_position(position: u64) {
    (get_node().header.min_redo_position).fetch_max(position, SeqCst);
}

/// Returns the milliseconds since 1970.
pub fn get_time_ms() -> u64 {
    (std::time::SystemTime::UNIX_EPOCH.elapsed()).map_or(0, |duration| duration.as_millis() as u64)
}
