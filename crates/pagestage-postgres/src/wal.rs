//! The extension's WAL records, and what it needs to know about the server's.

use std::ffi::{CStr, OsStr, c_char};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use pgrx::pg_sys::ForkNumber::INIT_FORKNUM;
use pgrx::pg_sys::{Oid, RelFileLocator, RmgrIds, XLogReaderState};
use pgrx::prelude::*;

use crate::error::Result;
use crate::intent::Intent;

const RESOURCE_MANAGER_ID: u8 = pg_sys::RM_EXPERIMENTAL_ID as u8;

/// One intent per line.
const INTENTS_RECORD: u8 = 0x00;
/// `v1 OID` of the tablespace that is in the store from here on.
const TABLESPACE_RECORD: u8 = 0x10;

/// From `catalog/storage_xlog.h`, which `pgrx` does not bind.
const XLOG_SMGR_CREATE: u8 = 0x10;
const XLOG_SMGR_TRUNCATE: u8 = 0x20;
const SMGR_TRUNCATE_HEAP: i32 = 1;

#[repr(C)]
struct StorageCreation {
    locator: RelFileLocator,
    fork: i32,
}

#[repr(C)]
struct StorageTruncation {
    block_count: u32,
    locator: RelFileLocator,
    flags: i32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ChangeKind {
    CreateFork,
    TruncateToZero,
    Other,
}

pub enum Record {
    Intents(Vec<Intent>),
    StoreTablespace(Oid),
    /// A tablespace outside the data directory, with its location.
    CreateTablespace(Oid, PathBuf),
    /// A change of forks other than the init fork. All blocks of a record are of one relation.
    Change {
        locator: RelFileLocator,
        kind: ChangeKind,
    },
    Other,
}

impl Record {
    /// # Safety
    ///
    /// `reader` must be positioned on a record.
    pub unsafe fn decode(reader: *mut XLogReaderState) -> Result<Self> {
        const STORAGE_ID: u8 = RmgrIds::RM_SMGR_ID as u8;
        const TABLESPACE_ID: u8 = RmgrIds::RM_TBLSPC_ID as u8;
        const XLOG_TBLSPC_CREATE: u8 = pg_sys::XLOG_TBLSPC_CREATE as u8;
        let describe_change = |locator, fork, kind| match fork {
            INIT_FORKNUM => Self::Other,
            _ => Self::Change { locator, kind },
        };
        // SAFETY: the type of a record determines that of its main data, which is aligned.
        unsafe {
            let record = (*reader).record;
            let (header, data) = (&(*record).header, (*record).main_data);
            Ok(
                match (
                    header.xl_rmid,
                    header.xl_info & pg_sys::XLR_RMGR_INFO_MASK as u8,
                ) {
                    (RESOURCE_MANAGER_ID, INTENTS_RECORD) => Self::Intents(
                        read_text(reader)
                            .lines()
                            .map(str::parse)
                            .collect::<Result<_>>()?,
                    ),
                    (RESOURCE_MANAGER_ID, record_type) => {
                        let text = read_text(reader);
                        let oid = text
                            .strip_prefix("v1 ")
                            .and_then(|oid| oid.parse::<u32>().ok());
                        let oid = oid.filter(|_| record_type == TABLESPACE_RECORD);
                        let create_error = || {
                            pagestage_pgdata::Error::UnknownFormat(format!("WAL record {text:?}"))
                        };
                        Self::StoreTablespace(oid.ok_or_else(create_error)?.into())
                    }
                    (TABLESPACE_ID, XLOG_TBLSPC_CREATE) => {
                        let creation = data.cast::<pg_sys::xl_tblspc_create_rec>();
                        match CStr::from_ptr((&raw const (*creation).ts_path).cast()).to_bytes() {
                            [] => Self::Other,
                            location => Self::CreateTablespace(
                                (*creation).ts_id,
                                OsStr::from_bytes(location).into(),
                            ),
                        }
                    }
                    (STORAGE_ID, XLOG_SMGR_CREATE) => {
                        let creation = data.cast::<StorageCreation>().read();
                        describe_change(creation.locator, creation.fork, ChangeKind::CreateFork)
                    }
                    (STORAGE_ID, XLOG_SMGR_TRUNCATE) => {
                        let StorageTruncation {
                            block_count,
                            locator,
                            flags,
                        } = data.cast::<StorageTruncation>().read();
                        let is_emptied = block_count == 0 && flags & SMGR_TRUNCATE_HEAP != 0;
                        let kind = if is_emptied {
                            ChangeKind::TruncateToZero
                        } else {
                            ChangeKind::Other
                        };
                        Self::Change { locator, kind }
                    }
                    _ => {
                        let block_count = ((*record).max_block_id + 1) as usize;
                        let blocks = std::slice::from_raw_parts(
                            (&raw const (*record).blocks).cast::<pg_sys::DecodedBkpBlock>(),
                            block_count,
                        );
                        (blocks.iter().find(|block| block.in_use)).map_or(Self::Other, |block| {
                            describe_change(block.rlocator, block.forknum, ChangeKind::Other)
                        })
                    }
                },
            )
        }
    }
}

pub fn register_resource_manager() {
    let resource_manager = pg_sys::RmgrData {
        rm_name: c"pagestage".as_ptr(),
        rm_redo: Some(redo_record),
        rm_desc: Some(describe_record),
        rm_identify: Some(identify_record),
        ..Default::default()
    };
    // SAFETY: the server copies the struct, and the name is static.
    unsafe { pg_sys::RegisterCustomRmgr(RESOURCE_MANAGER_ID, &resource_manager) };
}

/// Makes `intents` durable.
pub fn log_intents(intents: &[Intent]) -> Result<()> {
    // A checkpoint between the record and the files would neither sync nor redo the files.
    let _delay = CheckpointDelay::start();
    // The record comes first, because a transaction ID that is not in the WAL is assigned again
    // after a crash, and another transaction's outcome would then decide.
    let lines: Vec<_> = intents.iter().map(Intent::to_string).collect();
    write_record(INTENTS_RECORD, &lines.join("\n"));
    intents.iter().try_for_each(Intent::create_file)
}

/// Logs an empty list. A server without the extension cannot redo it, and so cannot complete a
/// crash recovery that would write the tablespace's changes to local files.
pub fn log_marker() {
    write_record(INTENTS_RECORD, "");
}

/// Logs that `tablespace` is in the store, and calls `save` before any checkpoint can complete.
pub fn log_tablespace(tablespace: Oid, save: impl FnOnce() -> Result<()>) -> Result<()> {
    let _delay = CheckpointDelay::start();
    write_record(TABLESPACE_RECORD, &format!("v1 {}", tablespace.to_u32()));
    save()
}

fn write_record(record_type: u8, lines: &str) {
    let mut text = format!("{lines}\n");
    // SAFETY: `text` outlives the insertion, which copies it.
    unsafe {
        pg_sys::XLogBeginInsert();
        pg_sys::XLogRegisterData(text.as_mut_ptr().cast(), text.len() as u32);
        if lines.is_empty() {
            // Lets an idle server skip checkpoints.
            pg_sys::XLogSetRecordFlags(pg_sys::XLOG_MARK_UNIMPORTANT as u8);
        }
        pg_sys::XLogFlush(pg_sys::XLogInsert(RESOURCE_MANAGER_ID, record_type));
    }
}

/// Keeps checkpoints from reaching their sync phase until it is dropped.
struct CheckpointDelay;

impl CheckpointDelay {
    fn start() -> Self {
        // SAFETY: only this process writes the field.
        unsafe { (*pg_sys::MyProc).delayChkptFlags |= pg_sys::DELAY_CHKPT_START as i32 };
        Self
    }
}

impl Drop for CheckpointDelay {
    fn drop(&mut self) {
        // SAFETY: as in `start`.
        unsafe { (*pg_sys::MyProc).delayChkptFlags &= !(pg_sys::DELAY_CHKPT_START as i32) };
    }
}

/// # Safety
///
/// `reader` must be positioned on a record of this resource manager.
unsafe fn read_text(reader: *mut XLogReaderState) -> String {
    // SAFETY: such a record has at least one byte of main data.
    let data = unsafe {
        let record = &*(*reader).record;
        std::slice::from_raw_parts(record.main_data.cast(), record.main_data_len as usize)
    };
    String::from_utf8_lossy(data).trim_end().to_owned()
}

/// [`crate::redo`] intercepts these records.
extern "C-unwind" fn redo_record(_reader: *mut XLogReaderState) {}

#[pg_guard]
unsafe extern "C-unwind" fn describe_record(
    output: pg_sys::StringInfo,
    reader: *mut XLogReaderState,
) {
    // SAFETY: the server dispatches by resource manager, and passes a valid buffer.
    unsafe {
        let text = read_text(reader).replace('\n', " ");
        pg_sys::appendBinaryStringInfo(output, text.as_ptr().cast(), text.len() as i32);
    }
}

extern "C-unwind" fn identify_record(info: u8) -> *const c_char {
    match info & pg_sys::XLR_RMGR_INFO_MASK as u8 {
        INTENTS_RECORD => c"INTENTS".as_ptr(),
        TABLESPACE_RECORD => c"TABLESPACE".as_ptr(),
        _ => std::ptr::null(),
    }
}
