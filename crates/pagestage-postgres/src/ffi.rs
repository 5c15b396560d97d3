//! Server functions whose headers `pgrx` does not bind.

#![allow(non_snake_case)]

use std::ffi::{c_int, c_void};

use pgrx::pg_sys::{BlockNumber, ForkNumber, RelFileLocatorBackend, SMgrRelation, TransactionId};
use pgrx::prelude::*;
// The `pg_guard` expansion below refers to `crate::ffi::pg_guard_ffi_boundary`.
pub use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;

#[pg_guard]
unsafe extern "C-unwind" {
    pub fn HandleStartupProcInterrupts();
    pub fn StandbyTransactionIdIsPrepared(xid: TransactionId) -> bool;
    pub fn PrescanPreparedTransactions(
        xids: *mut *mut TransactionId,
        xid_count: *mut c_int,
    ) -> TransactionId;
    pub fn GetReplicationHorizons(xmin: *mut TransactionId, catalog_xmin: *mut TransactionId);
    pub fn ProcArraySetFeedbackXmin(xmin: TransactionId, catalog_xmin: TransactionId);
    pub fn SendPostmasterSignal(reason: c_int);
    pub fn RequestCheckpoint(flags: c_int);
    pub fn writeTimeLineHistory(
        timeline: u32,
        parent: u32,
        start: u64,
        reason: *mut std::ffi::c_char,
    );
    pub fn XLogArchiveCheckDone(name: *const std::ffi::c_char) -> bool;
    pub fn XLogArchiveForceDone(name: *const std::ffi::c_char);
    pub fn XLogArchiveIsInherited(name: *const std::ffi::c_char) -> bool;
    pub fn TransactionIdGetStatus(xid: TransactionId, lsn: *mut u64) -> c_int;
    pub fn GetAttrDefaultColumnAddress(default: pg_sys::Oid) -> pg_sys::ObjectAddress;
    pub fn RelidByRelfilenumber(
        tablespace: pg_sys::Oid,
        number: pg_sys::RelFileNumber,
    ) -> pg_sys::Oid;
    pub fn RelationMapOidToFilenumberForDatabase(
        directory: *const std::ffi::c_char,
        relation: pg_sys::Oid,
    ) -> pg_sys::RelFileNumber;

    pub fn RegisterTimeout(id: c_int, handler: extern "C-unwind" fn()) -> c_int;
    pub fn enable_timeout_every(id: c_int, first_time: pg_sys::TimestampTz, interval_ms: c_int);

    pub fn _bt_allequalimage(index: pg_sys::Relation, logs_result: bool) -> bool;
    pub fn toast_raw_datum_size(value: pg_sys::Datum) -> usize;

    pub fn BarrierInit(barrier: *mut Barrier, participant_count: c_int);
    pub fn BarrierAttach(barrier: *mut Barrier) -> c_int;
    pub fn smgr_bulk_start_rel(relation: pg_sys::Relation, fork: ForkNumber::Type) -> *mut c_void;
    pub fn smgr_bulk_get_buf(writer: *mut c_void) -> *mut c_void;
    pub fn smgr_bulk_write(
        writer: *mut c_void,
        block: BlockNumber,
        buffer: *mut c_void,
        is_standard_page: bool,
    );
    pub fn smgr_bulk_finish(writer: *mut c_void);

    pub fn DropRelationFiles(locators: *mut pg_sys::RelFileLocator, count: c_int, is_redo: bool);
    pub fn mdopen(handle: SMgrRelation);
    pub fn mdclose(handle: SMgrRelation, fork: ForkNumber::Type);
    pub fn mdcreate(handle: SMgrRelation, fork: ForkNumber::Type, is_redo: bool);
    pub fn mdexists(handle: SMgrRelation, fork: ForkNumber::Type) -> bool;
    pub fn mdunlink(locator: RelFileLocatorBackend, fork: ForkNumber::Type, is_redo: bool);
    pub fn mdextend(
        handle: SMgrRelation,
        fork: ForkNumber::Type,
        block: BlockNumber,
        page: *const c_void,
        skip_fsync: bool,
    );
    pub fn mdzeroextend(
        handle: SMgrRelation,
        fork: ForkNumber::Type,
        block: BlockNumber,
        block_count: c_int,
        skip_fsync: bool,
    );
    pub fn mdreadv(
        handle: SMgrRelation,
        fork: ForkNumber::Type,
        block: BlockNumber,
        pages: *mut *mut c_void,
        block_count: BlockNumber,
    );
    pub fn mdwritev(
        handle: SMgrRelation,
        fork: ForkNumber::Type,
        block: BlockNumber,
        pages: *mut *const c_void,
        block_count: BlockNumber,
        skip_fsync: bool,
    );
    pub fn mdnblocks(handle: SMgrRelation, fork: ForkNumber::Type) -> BlockNumber;
    pub fn mdtruncate(
        handle: SMgrRelation,
        fork: ForkNumber::Type,
        old_block_count: BlockNumber,
        block_count: BlockNumber,
    );
    pub fn mdimmedsync(handle: SMgrRelation, fork: ForkNumber::Type);
    pub fn mdregistersync(handle: SMgrRelation, fork: ForkNumber::Type);
}

/// From `storage/barrier.h`.
#[repr(C)]
pub struct Barrier {
    mutex: pg_sys::slock_t,
    phase: c_int,
    participant_count: c_int,
    arrived_count: c_int,
    elected_phase: c_int,
    is_static: bool,
    condition_variable: pg_sys::ConditionVariable,
}

/// Results of [`TransactionIdGetStatus`], from `access/clog.h`.
pub const TRANSACTION_STATUS_IN_PROGRESS: c_int = 0;
pub const TRANSACTION_STATUS_COMMITTED: c_int = 1;
pub const TRANSACTION_STATUS_ABORTED: c_int = 2;

/// From `utils/timeout.h`.
pub const USER_TIMEOUT: c_int = 13;

/// From `storage/pmsignal.h`.
pub const PMSIGNAL_RECOVERY_STARTED: c_int = 0;

/// Index of `ReplicationSlotAllocationLock` in `MainLWLockArray`, from `storage/lwlocklist.h`.
pub const SLOT_ALLOCATION_LOCK_INDEX: usize = 36;

/// Index of `XactTruncationLock` in `MainLWLockArray`, from `storage/lwlocklist.h`.
pub const XACT_TRUNCATION_LOCK_INDEX: usize = 44;
