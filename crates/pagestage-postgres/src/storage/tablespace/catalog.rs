//! Reads `pg_tablespace` from its file, because the startup process has no catalog access.

use std::cell::RefCell;
use std::collections::HashSet;
use std::ffi::CStr;
use std::fs::File;
use std::mem::offset_of;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use pagestage_pgdata::state_file;
use pagestage_proto::PAGE_SIZE;
use pgrx::pg_sys::{HeapTupleHeaderData, ItemIdData, Oid, PageHeaderData, TransactionId};
use pgrx::prelude::*;

use crate::error::Result;
use crate::ffi;
use crate::shared::control_file;

/// The commit log has two bits per transaction, and 32 pages per file.
const TRANSACTIONS_PER_SEGMENT: u32 = 4 * PAGE_SIZE as u32 * 32;

/// Returns false if there is certainly no such tablespace before the remaining redo. That can still
/// create it, and the file can be torn, so the result must not decide a removal.
pub fn may_exist_before_redo(tablespace: Oid) -> Result<bool> {
    // The file may lack the rows since the last checkpoint.
    if has_created_tablespace(tablespace) {
        return Ok(true);
    }
    let next_xid = control_file::read_control_file()?.1.checkPointCopy.nextXid;
    let tablespaces = list_tablespaces(get_file_number(), next_xid, None)?;
    // The redo of a rewrite switches the relation map before the new file has its pages.
    Ok(tablespaces.contains(&tablespace) || !tablespaces.contains(&pg_sys::DEFAULTTABLESPACE_OID))
}

/// Returns the tablespaces whose creation has committed, and whose drop has not.
/// With a `name`, it returns only the one of that name.
pub fn list_after_redo(name: Option<&CStr>) -> Result<HashSet<Oid>> {
    let locator = pg_sys::RelFileLocator {
        spcOid: pg_sys::GLOBALTABLESPACE_OID,
        dbOid: Oid::INVALID,
        relNumber: get_file_number(),
    };
    // SAFETY: the array has one valid handle. A promotion has had no checkpoint yet.
    let next_xid = unsafe {
        let mut handle = pg_sys::smgropen(locator, pg_sys::INVALID_PROC_NUMBER);
        pg_sys::FlushRelationsAllBuffers(&mut handle, 1);
        pg_sys::ReadNextFullTransactionId()
    };
    list_tablespaces(locator.relNumber, next_xid, name)
}

fn get_file_number() -> pg_sys::RelFileNumber {
    // SAFETY: only reads the relation map's file in that directory.
    unsafe {
        ffi::RelationMapOidToFilenumberForDatabase(c"global".as_ptr(), pg_sys::TableSpaceRelationId)
    }
}

/// The commit log must cover the transactions before `next_xid`.
fn list_tablespaces(
    file_number: pg_sys::RelFileNumber,
    next_xid: pg_sys::FullTransactionId,
    name: Option<&CStr>,
) -> Result<HashSet<Oid>> {
    let path = Path::new("global").join(file_number.to_u32().to_string());
    let bytes = state_file::read_file(&path)?.unwrap_or_default();
    let next_xid = TransactionId::from(next_xid.value as u32);
    let rows = bytes.chunks_exact(PAGE_SIZE).flat_map(list_rows);
    let has_name = |columns: &[u8]| {
        let column = columns.get(size_of::<Oid>()..).unwrap_or_default();
        name.is_none_or(|name| column.starts_with(name.to_bytes_with_nul()))
    };
    let live_rows = rows.filter(|(header, columns)| has_name(columns) && is_live(header, next_xid));
    let read_oid =
        |(_, columns): (_, &[u8])| Some(u32::from_ne_bytes(*columns.first_chunk()?).into());
    Ok(live_rows.filter_map(read_oid).collect())
}

/// Returns the header of each row in `page`, which may be torn, and the bytes from its first column on.
pub(super) fn list_rows(page: &[u8]) -> Vec<(HeapTupleHeaderData, &[u8])> {
    // SAFETY: all types that this function reads consist of integers.
    unsafe {
        let item_end = read_value::<u16>(page, offset_of!(PageHeaderData, pd_lower)).unwrap_or(0);
        let read_row = |item_offset| {
            let item: ItemIdData = read_value(page, item_offset)?;
            let offset = (item.lp_flags() == pg_sys::LP_NORMAL).then_some(item.lp_off() as usize)?;
            let header: HeapTupleHeaderData = read_value(page, offset)?;
            let columns = page.get(offset + usize::from(header.t_hoff)..)?;
            Some((header, columns))
        };
        (offset_of!(PageHeaderData, pd_linp)..item_end.into())
            .step_by(size_of::<ItemIdData>())
            .filter_map(read_row)
            .collect()
    }
}

/// # Safety
///
/// Every bit pattern must be a valid `T`.
unsafe fn read_value<T>(page: &[u8], offset: usize) -> Option<T> {
    let bytes = page.get(offset..offset + size_of::<T>())?;
    // SAFETY: `bytes` has the size of `T`.
    Some(unsafe { bytes.as_ptr().cast::<T>().read_unaligned() })
}

fn get_segment_path(xid: TransactionId) -> PathBuf {
    format!("pg_xact/{:04X}", u32::from(xid) / TRANSACTIONS_PER_SEGMENT).into()
}

/// Returns whether the commit log's file has the commit of `xid`, as it does after the next
/// checkpoint, or `None` if the file cannot be read. It does not call into the server.
pub(super) fn read_commit_status(xid: TransactionId) -> Option<bool> {
    let index = u32::from(xid) % TRANSACTIONS_PER_SEGMENT;
    // A read after the end of the file leaves the status "in progress".
    let mut byte = [0];
    let file = File::open(get_segment_path(xid)).ok()?;
    file.read_at(&mut byte, (index / 4).into()).ok()?;
    Some(i32::from((byte[0] >> (index % 4 * 2)) & 3) == ffi::TRANSACTION_STATUS_COMMITTED)
}

/// Returns `None` if only redo will tell: the file can be newer than the checkpoint, and the commit
/// log can have been truncated after a freeze.
fn is_committed(xid: TransactionId, next_xid: TransactionId) -> Option<bool> {
    // SAFETY: the commit log is only asked about a normal transaction ID that it covers.
    unsafe {
        if !pg_sys::TransactionIdIsNormal(xid) {
            return Some(xid != pg_sys::InvalidTransactionId);
        }
        if !pg_sys::TransactionIdPrecedes(xid, next_xid) {
            return None;
        }
        (get_segment_path(xid).exists())
            .then(|| ffi::TransactionIdGetStatus(xid, &mut 0) == ffi::TRANSACTION_STATUS_COMMITTED)
    }
}

/// A row counts as live if its `t_xmax` is a multixact, or if the outcome of a transaction is unknown.
fn is_live(header: &HeapTupleHeaderData, next_xid: TransactionId) -> bool {
    let has_flag = |flags: u32| u32::from(header.t_infomask) & flags != 0;
    // SAFETY: a row on disk has this variant.
    let fields = unsafe { header.t_choice.t_heap };
    // A frozen row has both flags.
    let is_inserted = has_flag(pg_sys::HEAP_XMIN_COMMITTED)
        || (!has_flag(pg_sys::HEAP_XMIN_INVALID)
            && is_committed(fields.t_xmin, next_xid) != Some(false));
    let is_deleted = || {
        !has_flag(
            pg_sys::HEAP_XMAX_INVALID | pg_sys::HEAP_XMAX_LOCK_ONLY | pg_sys::HEAP_XMAX_IS_MULTI,
        ) && (has_flag(pg_sys::HEAP_XMAX_COMMITTED)
            || is_committed(fields.t_xmax, next_xid) == Some(true))
    };
    is_inserted && !is_deleted()
}

thread_local! {
    /// The tablespaces that redo has created and not dropped, with their original locations.
    pub static CREATED_TABLESPACES: RefCell<Vec<(Oid, Option<PathBuf>)>> = RefCell::default();
}

fn has_created_tablespace(tablespace: Oid) -> bool {
    CREATED_TABLESPACES.with_borrow(|created| created.iter().any(|(oid, _)| *oid == tablespace))
}
