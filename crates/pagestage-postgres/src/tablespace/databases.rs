//! Notices the loss of a database's directory, as when it is on a disk that is not mounted.
//!
//! It does not call into the server, so that a thread of the service can use it.

use std::collections::BTreeSet;
use std::mem::offset_of;
use std::path::{Path, PathBuf};

use pagestage_pgdata::archive::TABLESPACE_DIRECTORY;
use pagestage_pgdata::state_file;
use pagestage_proto::PAGE_SIZE;
use pgrx::pg_sys::{self, FormData_pg_database};

use super::{catalog, get_version_name};
use crate::error::{Error, Result};

/// Fails if a database has no `PG_VERSION` file, unless it is one of `changed_databases`, whose files
/// redo creates or removes.
///
/// The server creates that file before the row commits. It removes the last one only after a
/// checkpoint has written the row as invalid.
pub fn check_databases(changed_databases: &BTreeSet<u32>) -> Result<()> {
    let mut databases = &list_databases()? - changed_databases;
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
    match databases.intersection(&list_databases()?).next() {
        Some(&database) => Err(Error::DatabaseMissing(database)),
        None => Ok(()),
    }
}

/// Returns the databases that certainly exist according to the file of `pg_database`. The first
/// connection after a row's commit sets the hint bit.
fn list_databases() -> Result<BTreeSet<u32>> {
    let mapped_files = crate::resolve::read_relation_map(Path::new("global"))?;
    let Some((_, file_number)) =
        (mapped_files.iter()).find(|(relation, _)| *relation == pg_sys::DatabaseRelationId)
    else {
        return Ok(BTreeSet::new());
    };
    let path = Path::new("global").join(file_number.to_u32().to_string());
    let bytes = state_file::read_file(&path)?.unwrap_or_default();
    let rows = bytes.chunks_exact(PAGE_SIZE).flat_map(catalog::list_rows);
    let read_database = |(header, columns): (pg_sys::HeapTupleHeaderData, &[u8])| {
        let read_column = |offset: usize| columns.get(offset..)?.first_chunk().copied();
        let has_flag = |flag: u32| u32::from(header.t_infomask) & flag != 0;
        let connection_limit = read_column(offset_of!(FormData_pg_database, datconnlimit))?;
        // The column count excludes the fragments in a torn page.
        (u32::from(header.t_infomask2) & pg_sys::HEAP_NATTS_MASK == pg_sys::Natts_pg_database
            && has_flag(pg_sys::HEAP_XMIN_COMMITTED)
            && has_flag(pg_sys::HEAP_XMAX_INVALID)
            && i32::from_ne_bytes(connection_limit) != pg_sys::DATCONNLIMIT_INVALID_DB)
            .then_some(u32::from_ne_bytes(read_column(0)?))
    };
    Ok(rows.filter_map(read_database).collect())
}
