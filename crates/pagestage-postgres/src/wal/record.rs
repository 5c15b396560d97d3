//! The extension's WAL records, and what it needs to know about the server's.

use std::ffi::{CStr, OsStr, c_char};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use pagestage_proto::{FORK_COUNT, ForkSizes, Generation, Lsn, Page, RelationId, RelationNumber};
use pgrx::pg_sys::ForkNumber::{INIT_FORKNUM, MAIN_FORKNUM};
use pgrx::pg_sys::{Oid, RelFileLocator, RmgrIds, XLogReaderState};
use pgrx::prelude::*;

use crate::error::Result;
use crate::wal::consumers;
use crate::wal::intent::Intent;

const RESOURCE_MANAGER_ID: u8 = pg_sys::RM_EXPERIMENTAL_ID as u8;
const XLOG_ID: u8 = RmgrIds::RM_XLOG_ID as u8;
const XLOG_NOOP: u8 = pg_sys::XLOG_NOOP as u8;
const XLOG_FPI: u8 = pg_sys::XLOG_FPI as u8;
const TRANSACTION_ID: u8 = RmgrIds::RM_XACT_ID as u8;
const XLOG_XACT_ASSIGNMENT: u8 = pg_sys::XLOG_XACT_ASSIGNMENT as u8;

/// Marks the extension's records that use one of the server's types, so that an unpatched server can
/// redo them (W6). In an `XLOG_NOOP`, the type and text of one of the records below follow it.
const MARKER: &[u8] = b"pagestage";

/// The most that one record holds.
pub const MAX_PAGES_PER_RECORD: u32 = pg_sys::XLR_MAX_BLOCK_ID;

/// One intent per line.
const INTENTS_RECORD: u8 = 0x00;
/// `v1 OID` of the tablespace that is in the store from here on.
const TABLESPACE_RECORD: u8 = 0x10;
/// `v1 NUMBER GENERATION COMMIT_LSN`, and for each fork its block count + 1, or 0 if it is absent.
const PUBLICATION_RECORD: u8 = 0x20;
/// `v1 LSN REDO_POSITION`, and one pending intent per further line.
const CHECKPOINT_RECORD: u8 = 0x30;
/// `v1 OID` of a database.
const DATABASE_DROP_RECORD: u8 = 0x40;
/// `v1 1` if the pages that follow have data checksums, or else `v1 0`.
const CHECKSUMS_RECORD: u8 = 0x50;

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

/// A staged build that has become the storage of its relation.
pub struct Publication {
    pub relation: RelationId,
    pub commit_lsn: Lsn,
    pub fork_sizes: ForkSizes,
}

pub enum Record {
    Publication(Publication),
    /// Only an unpatched server needs it: images of a publication's pages, or skipped transaction IDs.
    UnpatchedRedo,
    /// At `lsn`, the store has every change before `redo_position`, and none after this record.
    StoreCheckpoint {
        lsn: Lsn,
        redo_position: u64,
        pending_intents: Vec<Intent>,
    },
    /// The server's own checkpoint record.
    Checkpoint {
        redo_position: u64,
    },
    Intents(Vec<Intent>),
    StoreTablespace(Oid),
    /// Precedes the drop of a database's relations in the store. The server's own record follows it.
    DatabaseDrop(Oid),
    /// Whether the server that has started writes data checksums.
    DataChecksums(bool),
    /// A tablespace outside the data directory, with its location.
    CreateTablespace(Oid, PathBuf),
    DropTablespace(Oid),
    /// An update of the relation map in a database's directory.
    RelationMap {
        tablespace: Oid,
        database: Oid,
    },
    /// A change of forks other than the init fork. All blocks of a record are of one relation.
    Change {
        locator: RelFileLocator,
        kind: ChangeKind,
    },
    Other,
}

impl Record {
    /// Returns a position before which, according to this record, the store has every change.
    pub fn get_stored_position(&self) -> u64 {
        match self {
            Self::StoreCheckpoint { redo_position, .. } | Self::Checkpoint { redo_position } => {
                *redo_position
            }
            _ => 0,
        }
    }

    fn parse_text(record_type: u8, text: &str) -> Result<Self> {
        let parse_intents = |text: &str| text.lines().map(str::parse).collect::<Result<_>>();
        if record_type == INTENTS_RECORD {
            return parse_intents(text).map(Self::Intents);
        }
        let (first_line, other_lines) = text.split_once('\n').unwrap_or((text, ""));
        let numbers: Option<Vec<u64>> = (first_line.strip_prefix("v1 "))
            .and_then(|fields| fields.split(' ').map(|field| field.parse().ok()).collect());
        Ok(match (record_type, &numbers.unwrap_or_default()[..]) {
            (TABLESPACE_RECORD, &[oid]) => Self::StoreTablespace((oid as u32).into()),
            (CHECKSUMS_RECORD, &[flag]) => Self::DataChecksums(flag != 0),
            (DATABASE_DROP_RECORD, &[oid]) => Self::DatabaseDrop((oid as u32).into()),
            (PUBLICATION_RECORD, &[number, generation, commit_lsn, ref sizes @ ..])
                if sizes.len() == FORK_COUNT =>
            {
                Self::Publication(Publication {
                    relation: RelationId {
                        number: RelationNumber(number),
                        generation: Generation(generation),
                    },
                    commit_lsn: Lsn(commit_lsn),
                    fork_sizes: std::array::from_fn(|index| (sizes[index] as u32).checked_sub(1)),
                })
            }
            (CHECKPOINT_RECORD, &[lsn, redo_position]) => Self::StoreCheckpoint {
                lsn: Lsn(lsn),
                redo_position,
                pending_intents: parse_intents(other_lines)?,
            },
            _ => Err(pagestage_pgdata::Error::UnknownFormat(format!(
                "WAL record {text:?}"
            )))?,
        })
    }

    /// # Safety
    ///
    /// `reader` must be positioned on a record.
    pub unsafe fn decode(reader: *mut XLogReaderState) -> Result<Self> {
        const STORAGE_ID: u8 = RmgrIds::RM_SMGR_ID as u8;
        const ONLINE_CHECKPOINT: u8 = pg_sys::XLOG_CHECKPOINT_ONLINE as u8;
        const SHUTDOWN_CHECKPOINT: u8 = pg_sys::XLOG_CHECKPOINT_SHUTDOWN as u8;
        const TABLESPACE_ID: u8 = RmgrIds::RM_TBLSPC_ID as u8;
        const RELATION_MAP_ID: u8 = RmgrIds::RM_RELMAP_ID as u8;
        const XLOG_TBLSPC_CREATE: u8 = pg_sys::XLOG_TBLSPC_CREATE as u8;
        const XLOG_TBLSPC_DROP: u8 = pg_sys::XLOG_TBLSPC_DROP as u8;
        let describe_change = |locator, fork, kind| match fork {
            INIT_FORKNUM => Self::Other,
            _ => Self::Change { locator, kind },
        };
        // SAFETY: the type of a record determines that of its main data, which is aligned.
        unsafe {
            let record = (*reader).record;
            let (header, data) = (&(*record).header, (*record).main_data);
            let marked_data = get_main_data(reader).strip_prefix(MARKER);
            Ok(
                match (
                    header.xl_rmid,
                    header.xl_info & pg_sys::XLR_RMGR_INFO_MASK as u8,
                ) {
                    (RESOURCE_MANAGER_ID, record_type) => {
                        Self::parse_text(record_type, &decode_text(get_main_data(reader)))?
                    }
                    (XLOG_ID, XLOG_NOOP) => match marked_data {
                        Some([record_type, text @ ..]) => {
                            Self::parse_text(*record_type, &decode_text(text))?
                        }
                        _ => Self::Other,
                    },
                    (XLOG_ID, XLOG_FPI) if marked_data.is_some() => Self::UnpatchedRedo,
                    // The server's own records consist of whole words, so they never match.
                    (TRANSACTION_ID, XLOG_XACT_ASSIGNMENT)
                        if (get_main_data(reader).strip_suffix(MARKER))
                            .is_some_and(|words| words.len() % size_of::<u32>() == 0) =>
                    {
                        Self::UnpatchedRedo
                    }
                    (XLOG_ID, ONLINE_CHECKPOINT | SHUTDOWN_CHECKPOINT) => Self::Checkpoint {
                        redo_position: (*data.cast::<pg_sys::CheckPoint>()).redo,
                    },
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
                    (TABLESPACE_ID, XLOG_TBLSPC_DROP) => {
                        Self::DropTablespace((*data.cast::<pg_sys::xl_tblspc_drop_rec>()).ts_id)
                    }
                    (RELATION_MAP_ID, _) => {
                        // The first fields of `xl_relmap_update`.
                        let [database, tablespace] = data.cast::<[Oid; 2]>().read();
                        Self::RelationMap {
                            tablespace,
                            database,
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

/// Makes `intents` durable: that of a creation now, and others with their transaction's commit.
pub fn log_intents(intents: &[Intent]) -> Result<()> {
    // A checkpoint between the record and the files would neither sync nor redo the files.
    let _delay = CheckpointDelay::start();
    let lines: Vec<_> = intents.iter().map(Intent::to_string).collect();
    let end = insert_record(INTENTS_RECORD, &lines.join("\n"), true);
    // The store gets a new relation at once, so it must get the intent first (W1). Other intents
    // take effect only after the commit, which flushes them. A start removes one without a commit.
    if intents.iter().any(|intent| intent.kind.is_creation()) {
        // SAFETY: the position is the end of a record.
        unsafe { pg_sys::XLogFlush(end) };
    }
    intents.iter().try_for_each(Intent::create_file)
}

/// Logs a [`Record::StoreCheckpoint`].
pub fn log_checkpoint(lsn: Lsn, redo_position: u64, pending_intents: &[Intent]) {
    let lines = pending_intents.iter().map(|intent| format!("\n{intent}"));
    let text = format!("v1 {} {redo_position}{}", lsn.0, String::from_iter(lines));
    write_record(CHECKPOINT_RECORD, &text);
}

/// Returns whether an unpatched server will skip the record, and so needs [`log_published_pages`].
/// Otherwise that server stops at it.
pub fn log_publication(publication: Publication) -> bool {
    let Publication {
        relation,
        commit_lsn,
        fork_sizes,
    } = publication;
    let sizes = fork_sizes.map(|size| size.map_or(0, |block_count| block_count + 1).to_string());
    let (number, generation) = (relation.number.0, relation.generation.0);
    let text = format!(
        "v1 {number} {generation} {} {}",
        commit_lsn.0,
        sizes.join(" ")
    );
    // Nothing outside the WAL depends on this record, so it is not flushed.
    consumers::run_without_new_backup(|| {
        let is_skippable = consumers::find_wal_consumer().is_some();
        insert_record(PUBLICATION_RECORD, &text, is_skippable);
        is_skippable
    })
}

/// Logs at most [`MAX_PAGES_PER_RECORD`] pages of a main fork, which may have any layout.
/// Returns the end of the record.
pub fn log_published_pages(mut locator: RelFileLocator, first_block: u32, pages: &[Page]) -> u64 {
    // SAFETY: the insertion only reads its arguments, which outlive it.
    unsafe {
        pg_sys::XLogEnsureRecordSpace(MAX_PAGES_PER_RECORD as i32 - 1, 0);
        pg_sys::XLogBeginInsert();
        register_data(MARKER);
        for (index, page) in (0..).zip(pages) {
            pg_sys::XLogRegisterBlock(
                index,
                &mut locator,
                MAIN_FORKNUM,
                first_block + u32::from(index),
                page.as_ptr().cast_mut().cast(),
                pg_sys::REGBUF_FORCE_IMAGE as u8,
            );
        }
        pg_sys::XLogInsert(XLOG_ID, XLOG_FPI)
    }
}

/// Logs an `xl_xact_assignment` for an unpatched server.
pub fn log_subtransactions(top_xid: u32, xids: &[u32]) {
    let words = [&[top_xid, xids.len() as u32], xids].concat();
    let bytes = Vec::from_iter(words.into_iter().flat_map(u32::to_ne_bytes));
    // SAFETY: `bytes` outlives the insertion, which copies it.
    unsafe {
        pg_sys::XLogBeginInsert();
        register_data(&bytes);
        register_data(MARKER);
        pg_sys::XLogInsert(TRANSACTION_ID, XLOG_XACT_ASSIGNMENT);
    }
}

/// Logs that `tablespace` is in the store, and calls `save` before any checkpoint can complete.
pub fn log_tablespace(tablespace: Oid, save: impl FnOnce() -> Result<()>) -> Result<()> {
    let _delay = CheckpointDelay::start();
    write_record(TABLESPACE_RECORD, &format!("v1 {}", tablespace.to_u32()));
    save()
}

/// Logs a [`Record::DataChecksums`].
pub fn log_data_checksums() {
    // SAFETY: the control file is in shared memory.
    let are_enabled = unsafe { pg_sys::DataChecksumsEnabled() };
    write_record(CHECKSUMS_RECORD, &format!("v1 {}", u8::from(are_enabled)));
}

/// Logs a [`Record::DatabaseDrop`], and flushes the WAL.
pub fn log_database_drop(database: Oid) {
    write_record(DATABASE_DROP_RECORD, &format!("v1 {}", database.to_u32()));
}

/// Logs and flushes a record that an unpatched server skips.
fn write_record(record_type: u8, lines: &str) {
    let end = insert_record(record_type, lines, true);
    // SAFETY: the position is the end of a record.
    unsafe { pg_sys::XLogFlush(end) };
}

/// Returns the end of the record. Unless it `is_skippable`, an unpatched server stops at it.
fn insert_record(record_type: u8, lines: &str, is_skippable: bool) -> u64 {
    let text = format!("{lines}\n");
    let prefix = [MARKER, &[record_type]].concat();
    // SAFETY: `prefix` and `text` outlive the insertion, which copies them.
    unsafe {
        pg_sys::XLogBeginInsert();
        let (resource_manager, info) = if is_skippable {
            register_data(&prefix);
            (XLOG_ID, XLOG_NOOP)
        } else {
            (RESOURCE_MANAGER_ID, record_type)
        };
        register_data(text.as_bytes());
        if lines.is_empty() || matches!(record_type, CHECKPOINT_RECORD | CHECKSUMS_RECORD) {
            // Lets an idle server skip checkpoints.
            pg_sys::XLogSetRecordFlags(pg_sys::XLOG_MARK_UNIMPORTANT as u8);
        }
        pg_sys::XLogInsert(resource_manager, info)
    }
}

/// # Safety
///
/// An insertion must have begun, and `bytes` must outlive it.
unsafe fn register_data(bytes: &[u8]) {
    // SAFETY: the server only reads the bytes.
    unsafe { pg_sys::XLogRegisterData(bytes.as_ptr().cast_mut().cast(), bytes.len() as u32) };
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
/// `reader` must stay positioned on one record while the result is in use.
pub unsafe fn get_main_data<'a>(reader: *mut XLogReaderState) -> &'a [u8] {
    // SAFETY: the pointer is valid unless the length is 0.
    unsafe {
        let record = &*(*reader).record;
        match record.main_data_len {
            0 => &[],
            length => std::slice::from_raw_parts(record.main_data.cast(), length as usize),
        }
    }
}

fn decode_text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).trim_end().to_owned()
}

/// [`crate::recovery::redo`] intercepts these records.
extern "C-unwind" fn redo_record(_reader: *mut XLogReaderState) {}

#[pg_guard]
unsafe extern "C-unwind" fn describe_record(
    output: pg_sys::StringInfo,
    reader: *mut XLogReaderState,
) {
    // SAFETY: the server dispatches by resource manager, and passes a valid buffer.
    unsafe {
        let text = decode_text(get_main_data(reader)).replace('\n', " ");
        pg_sys::appendBinaryStringInfo(output, text.as_ptr().cast(), text.len() as i32);
    }
}

extern "C-unwind" fn identify_record(info: u8) -> *const c_char {
    match info & pg_sys::XLR_RMGR_INFO_MASK as u8 {
        INTENTS_RECORD => c"INTENTS".as_ptr(),
        TABLESPACE_RECORD => c"TABLESPACE".as_ptr(),
        PUBLICATION_RECORD => c"PUBLICATION".as_ptr(),
        CHECKPOINT_RECORD => c"CHECKPOINT".as_ptr(),
        DATABASE_DROP_RECORD => c"DATABASE_DROP".as_ptr(),
        CHECKSUMS_RECORD => c"CHECKSUMS".as_ptr(),
        _ => std::ptr::null(),
    }
}
