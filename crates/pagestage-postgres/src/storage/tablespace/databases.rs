//! Notices the loss of a tablespace's link, or of a database's directory, as on an unmounted disk.
//!
//! It does not call into the server, so that a thread of the service can use it.

use std::collections::BTreeSet;
use std::mem::offset_of;
use std::path::{Path, PathBuf};

use pagestage_pgdata::archive::TABLESPACE_DIRECTORY;
use pagestage_pgdata::state_file;
use pagestage_proto::PAGE_SIZE;
use pgrx::pg_sys::{self, FormData_pg_database};

use crate::error::{Error, Result};
use crate::shared::relation;
use crate::storage::tablespace::{catalog, get_version_name};
use crate::wal::scan::WalSummary;

/// Fails if a database has no `PG_VERSION` file, unless the redo of `wal` creates or removes its files.
///
/// The server creates that file before the row commits. It removes the last one only after a
/// checkpoint has written the row as invalid.
pub fn check_databases(wal: &WalSummary) -> Result<()> {
    let mut databases = &list_databases(wal)? - &wal.changed_databases;
    let mut parents = vec![PathBuf::from("base")];
    for name in state_file::list_directory(TABLESPACE_DIRECTORY)? {
        let tablespace_path = Path::new(TABLESPACE_DIRECTORY).join(name);
        parents.push(tablespace_path.join(get_version_name()));
    }
    // During a move, the row's tablespace can be the wrong one.
    databases.retain(|database| {
        !(parents.iter()).any(|parent| parent.join(format!("{database}/PG_VERSION")).exists())
    });
    // The second read omits the databases that were dropped meanwhile.
    match databases.intersection(&list_databases(wal)?).next() {
        Some(&database) => Err(Error::DatabaseMissing(database)),
        None => Ok(()),
    }
}

/// Returns the databases that certainly exist according to the file of `pg_database`.
///
/// The checkpoint of a drop also writes the commits that have replaced the row's earlier versions.
fn list_databases(wal: &WalSummary) -> Result<BTreeSet<u32>> {
    let offset = offset_of!(FormData_pg_database, datconnlimit);
    let is_valid = |columns: &[u8]| {
        (columns.get(offset..).and_then(|bytes| bytes.first_chunk()))
            .is_some_and(|&limit| i32::from_ne_bytes(limit) != pg_sys::DATCONNLIMIT_INVALID_DB)
    };
    list_live_oids(
        pg_sys::DatabaseRelationId,
        pg_sys::Natts_pg_database,
        wal,
        is_valid,
    )
}

/// Fails if a tablespace has no entry in `pg_tblspc`. A dropped one counts until the next checkpoint.
pub fn check_tablespace_links() -> Result<()> {
    let (catalog, column_count) = (pg_sys::TableSpaceRelationId, pg_sys::Natts_pg_tablespace);
    (list_live_oids(catalog, column_count, &WalSummary::default(), |_| true)?
        .range(pg_sys::FirstNormalObjectId..))
    .try_for_each(|&tablespace| super::check_link(tablespace.into()))
}

/// Returns the OIDs in the file of the shared `catalog`, of the rows whose columns pass `is_valid`.
fn list_live_oids(
    catalog: pg_sys::Oid,
    column_count: u32,
    wal: &WalSummary,
    is_valid: impl Fn(&[u8]) -> bool,
) -> Result<BTreeSet<u32>> {
    let mapped_files = relation::read_relation_map(Path::new("global"))?;
    let Some((_, file_number)) = (mapped_files.iter()).find(|(relation, _)| *relation == catalog)
    else {
        return Ok(BTreeSet::new());
    };
    let path = Path::new("global").join(file_number.to_u32().to_string());
    let bytes = state_file::read_file(&path)?.unwrap_or_default();
    let rows = bytes.chunks_exact(PAGE_SIZE).flat_map(catalog::list_rows);
    let read_oid = |(header, columns): (pg_sys::HeapTupleHeaderData, &[u8])| {
        // The column count excludes the fragments in a torn page.
        (u32::from(header.t_infomask2) & pg_sys::HEAP_NATTS_MASK == column_count
            && is_live(&header, wal)
            && is_valid(columns))
        .then_some(u32::from_ne_bytes(*columns.first_chunk()?))
    };
    Ok(rows.filter_map(read_oid).collect())
}

/// Unlike in [`catalog`], a row counts as dead if the commit log no longer has its transaction.
fn is_live(header: &pg_sys::HeapTupleHeaderData, wal: &WalSummary) -> bool {
    let has_flag = |flags: u32| u32::from(header.t_infomask) & flags != 0;
    // SAFETY: a row on disk has this variant.
    let fields = unsafe { header.t_choice.t_heap };
    let is_inserted = has_flag(pg_sys::HEAP_XMIN_COMMITTED)
        || wal.forced_commits.contains(&fields.t_xmin.into())
        || catalog::read_commit_status(fields.t_xmin) == Some(true);
    is_inserted
        && (has_flag(pg_sys::HEAP_XMAX_INVALID | pg_sys::HEAP_XMAX_LOCK_ONLY)
            || (!has_flag(pg_sys::HEAP_XMAX_COMMITTED | pg_sys::HEAP_XMAX_IS_MULTI)
                && catalog::read_commit_status(fields.t_xmax) == Some(false)))
}
