//! The concurrent builds of this session. Each lasts from its first transaction to its validation.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ffi::{CStr, c_void};
use std::mem::ManuallyDrop;
use std::rc::Rc;

use pagestage::RetainedFiles;
use pagestage_catch_up::{Coverage, LogError, RowId};
use pagestage_fault::is_triggered;
use pgrx::pg_sys::{Datum, Oid, Relation, XactEvent};
use pgrx::prelude::*;

use super::check;
use super::conversions::convert_snapshot;
use crate::shared::insertion_logs::OwnedLog;
use crate::shared::settings::{self, Validation};
use crate::storage::tablespace;

/// The access methods whose `ambuild` indexes exactly the rows of its one scan (V3). BRIN summarizes
/// ranges of blocks instead.
const SUPPORTED_HANDLERS: [&CStr; 7] = [
    c"bthandler",
    c"hashhandler",
    c"gisthandler",
    c"spghandler",
    c"ginhandler",
    c"hnswhandler",
    c"ivfflathandler",
];

/// Why the server validates an index with its scans (V5).
#[derive(Debug, thiserror::Error)]
pub enum Fallback {
    #[error("the access method of the table or the index is not supported")]
    AccessMethod,
    #[error("all insertion logs are in use")]
    NoFreeLog,
    #[error("the build has not scanned the table exactly once")]
    ScanCount,
    #[error(transparent)]
    Log(#[from] LogError),
}

pub struct ConcurrentBuild {
    table_oid: Oid,
    pub is_checked: bool,
    /// The indexes of one table share a log.
    pub log: Result<Rc<OwnedLog>, Fallback>,
    /// `None` before the scan.
    pub coverage: Option<Coverage>,
    /// Rows whose unique check is repeated at the validation (V6).
    pub conflicting_rows: Vec<RowId>,
    /// Spares the insertions after the publish a round trip for each index page (S9).
    retained_files: Option<RetainedFiles>,
}

thread_local! {
    /// By the OID of the index. A destructor would run after the detach from shared memory.
    static BUILDS: ManuallyDrop<RefCell<BTreeMap<u32, ConcurrentBuild>>> =
        const { ManuallyDrop::new(RefCell::new(BTreeMap::new())) };
    static HAS_CALLBACKS: Cell<bool> = const { Cell::new(false) };
}

/// Returns `None` if this session keeps no log for the index. `operation` must not raise an error.
pub fn update_build<T>(
    index_oid: Oid,
    operation: impl FnOnce(&mut ConcurrentBuild) -> T,
) -> Option<T> {
    BUILDS.with(|builds| (builds.borrow_mut().get_mut(&index_oid.to_u32())).map(operation))
}

/// Returns whether the index is still to be validated from a log.
pub fn has_log(index_oid: Oid) -> bool {
    update_build(index_oid, |build| build.log.is_ok()) == Some(true)
}

/// Keeps `files` until the validation of the index, or until [`release_files`].
pub fn retain_files(index_oid: Oid, files: RetainedFiles) {
    update_build(index_oid, |build| build.retained_files = Some(files));
}

/// Precedes a staged build, so that a statement needs staging space for one index at a time.
pub fn release_files() {
    BUILDS.with(|builds| {
        for build in builds.borrow_mut().values_mut() {
            build.retained_files = None;
        }
    });
}

pub fn remove_build(index_oid: Oid) -> Option<ConcurrentBuild> {
    BUILDS.with(|builds| builds.borrow_mut().remove(&index_oid.to_u32()))
}

/// Runs before the commit that precedes the build's first wait for writers (V1).
#[pg_guard]
pub unsafe extern "C-unwind" fn register_build(table: Relation, index: Relation) {
    let validation = settings::VALIDATION.get();
    // SAFETY: both relations are open, and the callbacks ignore their arguments.
    unsafe {
        let is_in_store = |relation: Relation| tablespace::is_owned((*relation).rd_locator.spcOid);
        if validation == Validation::Scan || !is_in_store(table) && !is_in_store(index) {
            return;
        }
        if !HAS_CALLBACKS.replace(true) {
            pg_sys::RegisterXactCallback(Some(handle_event), std::ptr::null_mut());
            pg_sys::on_shmem_exit(Some(handle_exit), 0.into());
        }
        let table_oid = (*table).rd_id;
        let build = ConcurrentBuild {
            table_oid,
            is_checked: validation == Validation::Verify,
            log: match is_supported(table, (*(*index).rd_rel).relam) {
                true => find_or_register_log(table_oid),
                false => Err(Fallback::AccessMethod),
            },
            coverage: None,
            conflicting_rows: Vec::new(),
            retained_files: None,
        };
        BUILDS.with(|builds| builds.borrow_mut().insert((*index).rd_id.to_u32(), build));
    }
}

/// # Safety
///
/// `table` must be open.
pub unsafe fn is_supported(table: Relation, access_method_oid: Oid) -> bool {
    // SAFETY: the index depends on the access method, and that on its handler, so both exist.
    unsafe {
        let cache_id = pg_sys::SysCacheIdentifier::AMOID as i32;
        let tuple = pg_sys::SearchSysCache1(cache_id, access_method_oid.into());
        let handler_oid = (*pg_sys::GETSTRUCT(tuple).cast::<pg_sys::FormData_pg_am>()).amhandler;
        pg_sys::ReleaseSysCache(tuple);
        (*table).rd_tableam == pg_sys::GetHeapamTableAmRoutine()
            && SUPPORTED_HANDLERS.contains(&CStr::from_ptr(pg_sys::get_func_name(handler_oid)))
    }
}

fn find_or_register_log(table_oid: Oid) -> Result<Rc<OwnedLog>, Fallback> {
    let existing = BUILDS.with(|builds| {
        (builds.borrow().values())
            .filter(|build| build.table_oid == table_oid)
            .find_map(|build| build.log.as_ref().ok().cloned())
    });
    (existing.or_else(|| OwnedLog::register(table_oid).map(Rc::new))).ok_or(Fallback::NoFreeLog)
}

/// Records the snapshot of the build's scan (V3). The leader of a parallel build scans too.
#[pg_guard]
pub unsafe extern "C-unwind" fn record_scan(index: Relation, snapshot: pg_sys::Snapshot) {
    // SAFETY: `index` is open.
    let index_oid = unsafe { (*index).rd_id };
    if update_build(index_oid, |_| ()).is_none() {
        return;
    }
    pagestage_fault::hit("postgres.catch_up.scan_started");
    if is_triggered("postgres.bug.late_log") {
        update_build(index_oid, |build| {
            build.log =
                (OwnedLog::register(build.table_oid).map(Rc::new)).ok_or(Fallback::NoFreeLog);
        });
    }
    // SAFETY: a concurrent build scans with an MVCC snapshot, and has an active one.
    let snapshot = unsafe {
        convert_snapshot(match is_triggered("postgres.bug.active_snapshot") {
            false => snapshot,
            true => pg_sys::GetActiveSnapshot(),
        })
    };
    let coverage = Coverage {
        snapshot,
        log_position: 0,
    };
    update_build(index_oid, |build| {
        if build.coverage.replace(coverage).is_some() {
            build.log = Err(Fallback::ScanCount);
        }
    });
}

/// A concurrent build cannot run in a subtransaction, and does not survive an abort.
#[pg_guard]
unsafe extern "C-unwind" fn handle_event(event: XactEvent::Type, _argument: *mut c_void) {
    if event == XactEvent::XACT_EVENT_ABORT {
        check::cancel_check();
        BUILDS.with(|builds| builds.take());
    }
}

/// Covers an exit between two transactions of a build.
#[pg_guard]
unsafe extern "C-unwind" fn handle_exit(_code: i32, _argument: Datum) {
    BUILDS.with(|builds| builds.take());
}
