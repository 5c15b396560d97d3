//! Keeps new relations from missing the store unnoticed.

use std::ffi::CStr;

use pgrx::PgRelation;
use pgrx::pg_sys::Oid;
use pgrx::pg_sys::panic::ErrorReport;
use pgrx::prelude::*;

use crate::error::Result;
use crate::shared::settings;
use crate::storage::tablespace::{catalog, is_owned};

type IndexTablespaceHook =
    unsafe extern "C-unwind" fn(pg_sys::Relation, *const pg_sys::IndexStmt, Oid) -> Oid;

unsafe extern "C" {
    /// From `commands/indexcmds.c`.
    static mut index_tablespace_hook: Option<IndexTablespaceHook>;
    /// From `commands/tablespace.c`. It is never null after the settings are loaded.
    static default_tablespace: *const std::ffi::c_char;
}

pub fn install_hook() {
    // SAFETY: hooks are installed while the postmaster loads the library.
    unsafe { index_tablespace_hook = Some(choose_index_tablespace) };
}

/// Puts an index into the store if its table is there, unless the user has named a tablespace. Like a
/// TOAST table, it needs no privilege on that tablespace.
#[pg_guard]
unsafe extern "C-unwind" fn choose_index_tablespace(
    table: pg_sys::Relation,
    statement: *const pg_sys::IndexStmt,
    tablespace: Oid,
) -> Oid {
    // SAFETY: the server passes an open relation and its statement.
    let (class, statement, has_default) =
        unsafe { (&*(*table).rd_rel, &*statement, *default_tablespace != 0) };
    // ALTER TABLE creates an existing index again where it was, and may reuse its files.
    let is_named = !statement.tableSpace.is_null() || has_default || statement.reset_default_tblspc;
    // A partitioned index would pass its tablespace on, but each partition follows its own table.
    let can_follow = class.relkind as u8 != pg_sys::RELKIND_PARTITIONED_TABLE
        && class.relpersistence as u8 != pg_sys::RELPERSISTENCE_TEMP;
    match !is_named && can_follow && is_owned(class.reltablespace) {
        true => class.reltablespace,
        false => tablespace,
    }
}

/// Warns at a start if the name for the store's tablespace belongs to a local one.
pub fn check_configured_name() -> Result<()> {
    if let Some(name) = settings::TABLESPACE.get()
        && (catalog::list_after_redo(Some(&name))?.into_iter()).any(|oid| !is_owned(oid))
    {
        warn_about_local_tablespace(&name);
    }
    Ok(())
}

/// Warns the client if the new relation `oid` is in such a tablespace.
pub fn check_new_relation(oid: Oid) {
    // SAFETY: the creating transaction has the relation in its cache, and holds its lock.
    let tablespace = unsafe { PgRelation::open(oid) }.rd_locator.spcOid;
    if tablespace.to_u32() >= pg_sys::FirstNormalObjectId
        && !is_owned(tablespace)
        && let Some(name) = settings::TABLESPACE.get()
        // SAFETY: runs in a transaction.
        && unsafe { pg_sys::get_tablespace_oid(name.as_ptr(), true) } == tablespace
    {
        warn_about_local_tablespace(&name);
    }
}

fn warn_about_local_tablespace(name: &CStr) {
    ErrorReport::new(
        PgSqlErrorCode::ERRCODE_WARNING,
        format!("tablespace {name:?} is on local disk, and not in the store"),
        function_name!(),
    )
    .set_detail(
        "It was created without the extension, renamed, or restored from a physical backup.",
    )
    .set_hint(
        "Rename it, create the tablespace again, and move the relations that the view \
         pagestage_local_relations lists.",
    )
    .report(PgLogLevel::WARNING);
}
