//! Reads the local WAL before redo, which would already write to the store.

mod pending;

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::ffi::c_char;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::PathBuf;

use pagestage_proto::{Lsn, RelationNumber};
use pgrx::pg_sys::{Oid, XLOG_BLCKSZ, XLogReaderState};
use pgrx::prelude::*;

use crate::error::{OrRaise, PathContext, Result};
use crate::shared::{node, relation};
use crate::wal::files::WalFiles;
use crate::wal::record::{self, Publication, Record};
use crate::wal::{self};

pub use pending::PendingTransactions;

/// Start positions of the last records about a relation number in the store; 0 for none.
#[derive(Default, Clone, Copy)]
pub struct RelationHistory {
    /// The intent that creates it. Earlier records are about another relation.
    pub creation_position: u64,
    /// A truncation to zero blocks.
    pub truncation_position: u64,
    /// Any record that creates or changes a fork in the store.
    pub change_position: u64,
}

#[derive(Default)]
pub struct WalSummary {
    /// The position at which the server will continue the WAL.
    pub end: u64,
    /// The end of the last complete record.
    pub last_record_end: u64,
    /// The positions of the last complete record, without the padding of a segment switch.
    pub last_record: Range<u64>,
    /// The highest LSN of the store that a record names. The store had acknowledged it.
    pub required_lsn: Lsn,
    /// The store has every change before this position.
    pub stored_position: u64,
    pub relations: HashMap<RelationNumber, RelationHistory>,
    /// The tablespaces that redo creates, with their locations, or drops, in order.
    pub tablespaces: Vec<(Oid, Option<PathBuf>)>,
    /// The databases of which redo creates or removes a directory.
    pub changed_databases: BTreeSet<u32>,
    /// The transactions that forced a synchronous commit, as CREATE DATABASE does.
    pub forced_commits: BTreeSet<u32>,
    /// The prepared transactions that a record commits or aborts.
    pub ended_prepared_xids: BTreeSet<u32>,
    /// Whether redo sets the OID of the store's tablespace.
    pub has_store_tablespace: bool,
    /// The highest value to which a record changes this setting; 0 for none.
    pub max_prepared_transactions: i32,
    /// The state after the last record. It includes the transactions that redo has already met.
    pub pending: PendingTransactions,
}

/// Reads the WAL from `redo_position` to its end.
pub fn scan_wal(files: WalFiles, redo_position: u64) -> Result<WalSummary> {
    scan_range(files, redo_position..u64::MAX)
}

/// Reads the records that are entirely inside `positions`, which starts with one.
pub fn scan_range(files: WalFiles, positions: Range<u64>) -> Result<WalSummary> {
    let summary = WalSummary {
        last_record_end: positions.start,
        pending: get_pending_transactions(),
        ..WalSummary::default()
    };
    scan_records(files, summary, positions.end)
}

/// Adds the records that have arrived since the scan that returned `summary`.
pub fn continue_scan(files: WalFiles, summary: WalSummary) -> Result<WalSummary> {
    scan_records(files, summary, u64::MAX)
}

fn scan_records(mut files: WalFiles, mut summary: WalSummary, limit: u64) -> Result<WalSummary> {
    let mut store_tablespace = node::get_node().get_tablespace();
    let mut routine = pg_sys::XLogReaderRoutine {
        page_read: Some(read_page),
        ..Default::default()
    };
    // SAFETY: `files` outlives the reader, and a record is decoded before the next is read.
    unsafe {
        let reader = pg_sys::XLogReaderAllocate(
            pg_sys::wal_segment_size,
            std::ptr::null(),
            &mut routine,
            (&raw mut files).cast(),
        );
        assert!(!reader.is_null(), "out of memory for a WAL reader");
        pg_sys::XLogBeginRead(reader, summary.last_record_end);
        while !pg_sys::XLogReadRecord(reader, &mut std::ptr::null_mut()).is_null()
            && get_record_positions(reader).end <= limit
        {
            summary.last_record_end = (*reader).EndRecPtr;
            summary.last_record = get_record_positions(reader);
            if let Some(change) = decode_parameter_change(reader) {
                summary.max_prepared_transactions =
                    (summary.max_prepared_transactions).max(change.max_prepared_xacts);
            }
            (summary.changed_databases).extend(decode_changed_database(reader));
            (summary.forced_commits).extend(decode_forced_commit(reader));
            let record = Record::decode(reader)?;
            let ended_xid = summary.pending.add_record(reader, &record);
            (summary.ended_prepared_xids).extend(ended_xid.map(u32::from));
            summary.add_record(record, (*reader).ReadRecPtr, &mut store_tablespace);
        }
        // A write can end at a page boundary inside a record.
        summary.end = summary.last_record_end.max((*reader).missingContrecPtr);
        pg_sys::XLogReaderFree(reader);
    }
    Ok(summary)
}

/// # Safety
///
/// `reader` must be positioned on a record.
unsafe fn get_record_positions(reader: *mut XLogReaderState) -> Range<u64> {
    // SAFETY: the record has been decoded.
    let record = unsafe { &*(*reader).record };
    let is_switch = record.header.xl_rmid == pg_sys::RmgrIds::RM_XLOG_ID as u8
        && u32::from(record.header.xl_info) & pg_sys::XLR_RMGR_INFO_MASK == pg_sys::XLOG_SWITCH;
    match is_switch {
        true => record.lsn..record.lsn + u64::from(record.header.xl_tot_len),
        false => record.lsn..record.next_lsn,
    }
}

/// # Safety
///
/// `reader` must be positioned on a record.
unsafe fn decode_parameter_change(
    reader: *mut XLogReaderState,
) -> Option<pg_sys::xl_parameter_change> {
    // SAFETY: the type of a record determines that of its main data, which is aligned.
    unsafe {
        let record = (*reader).record;
        let header = &(*record).header;
        (header.xl_rmid == pg_sys::RmgrIds::RM_XLOG_ID as u8
            && u32::from(header.xl_info) & pg_sys::XLR_RMGR_INFO_MASK
                == pg_sys::XLOG_PARAMETER_CHANGE)
            .then(|| {
                (*record)
                    .main_data
                    .cast::<pg_sys::xl_parameter_change>()
                    .read()
            })
    }
}

/// # Safety
///
/// `reader` must be positioned on a record.
unsafe fn decode_changed_database(reader: *mut XLogReaderState) -> Option<u32> {
    // SAFETY: the record has been decoded.
    let (header, data) = unsafe { (&(*(*reader).record).header, record::get_main_data(reader)) };
    // Each record of this resource manager starts with the OID.
    (data.first_chunk().copied().map(u32::from_ne_bytes))
        .filter(|_| header.xl_rmid == pg_sys::RmgrIds::RM_DBASE_ID as u8)
}

/// # Safety
///
/// `reader` must be positioned on a record.
unsafe fn decode_forced_commit(reader: *mut XLogReaderState) -> Option<u32> {
    // SAFETY: the record has been decoded.
    let (header, data) = unsafe { (&(*(*reader).record).header, record::get_main_data(reader)) };
    let flags = data.get(size_of::<pg_sys::xl_xact_commit>()..)?;
    (header.xl_rmid == pg_sys::RmgrIds::RM_XACT_ID as u8
        && u32::from(header.xl_info) & pg_sys::XLR_RMGR_INFO_MASK
            == pg_sys::XLOG_XACT_COMMIT | pg_sys::XLOG_XACT_HAS_INFO
        && u32::from_ne_bytes(*flags.first_chunk()?) & pg_sys::XACT_COMPLETION_FORCE_SYNC_COMMIT
            != 0)
        .then_some(header.xl_xid.into())
}

impl WalSummary {
    fn add_record(&mut self, record: Record, position: u64, store_tablespace: &mut Oid) {
        self.stored_position = self.stored_position.max(record.get_stored_position());
        match record {
            Record::Intents(intents) => {
                for intent in intents.iter().filter(|intent| intent.kind.is_creation()) {
                    self.relations
                        .entry(intent.number)
                        .or_default()
                        .creation_position = position;
                }
            }
            Record::Publication(Publication {
                commit_lsn: lsn, ..
            })
            | Record::StoreCheckpoint { lsn, .. } => self.required_lsn = self.required_lsn.max(lsn),
            Record::StoreTablespace(tablespace) => {
                (*store_tablespace, self.has_store_tablespace) = (tablespace, true)
            }
            Record::CreateTablespace(tablespace, location) => {
                self.tablespaces.push((tablespace, Some(location)))
            }
            // The server's own record follows the removal of the files.
            Record::DatabaseDrop(database) => self.changed_databases.extend([database.to_u32()]),
            Record::DropTablespace(tablespace) => self.tablespaces.push((tablespace, None)),
            Record::Change { locator, kind } if locator.spcOid == *store_tablespace => {
                let history = self
                    .relations
                    .entry(relation::get_number(locator))
                    .or_default();
                history.change_position = position;
                if kind == record::ChangeKind::TruncateToZero {
                    history.truncation_position = position;
                }
            }
            _ => {}
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn read_page(
    reader: *mut XLogReaderState,
    page_position: u64,
    _required_bytes: i32,
    _record_position: u64,
    page: *mut c_char,
) -> i32 {
    // SAFETY: `private_data` is from `scan_wal`, and `page` is one WAL page long.
    let result = unsafe {
        (*(*reader).private_data.cast::<WalFiles>()).read_at(
            page_position,
            std::slice::from_raw_parts_mut(page.cast(), XLOG_BLCKSZ as usize),
        )
    };
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => {
            pg_sys::XLogPageReadResult::XLREAD_FAIL
        }
        result => {
            result
                .with_path("read a segment in", wal::files::DIRECTORY)
                .or_raise();
            XLOG_BLCKSZ as i32
        }
    }
}

thread_local! {
    /// The state at the current redo position.
    pub static PENDING_TRANSACTIONS: RefCell<PendingTransactions> = RefCell::default();
}

/// Returns the state at the current redo position.
pub fn get_pending_transactions() -> PendingTransactions {
    PENDING_TRANSACTIONS.with_borrow(Clone::clone)
}
