//! Finds the permanent objects that the removal of temporary ones drops with them.
//!
//! An exiting backend and autovacuum commit that removal without a wait for the store. It cascades
//! to all dependents, whose drop must stay invisible until the store has it (W2).

use std::cell::Cell;

use pgrx::pg_sys::{AttrNumber, Oid};
use pgrx::prelude::*;

use crate::ffi;
use crate::shared::interrupt;

/// From the headers in `catalog/` that `pgrx` does not bind.
const DEFAULT_CATALOG: Oid = Oid::from_u32(2604);
const CAST_CATALOG: Oid = Oid::from_u32(2605);
const RULE_CATALOG: Oid = Oid::from_u32(2618);
const POLICY_CATALOG: Oid = Oid::from_u32(3256);

/// The catalogs of objects without a schema that belong to a relation, each with that column.
const RELATION_COLUMNS: [(Oid, AttrNumber); 3] = [
    (pg_sys::TriggerRelationId, 2),
    (RULE_CATALOG, 3),
    (POLICY_CATALOG, 3),
];

/// `pg_cast.castsource`.
const CAST_SOURCE_COLUMN: AttrNumber = 2;

thread_local! {
    static HAS_EXIT_DROPPED_PERMANENT_OBJECT: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether the backend is exiting, and has dropped only temporary objects. Autovacuum, or
/// the next user of their schema, repeats that after a failover.
pub fn is_repeatable_exit() -> bool {
    interrupt::is_backend_exiting() && !HAS_EXIT_DROPPED_PERMANENT_OBJECT.get()
}

/// Precedes the drop of `object` in the catalog `class`, or of one of its columns.
pub fn record_drop(class: Oid, object: Oid) {
    // SAFETY: reads a process-local variable.
    let is_autovacuum = unsafe { pg_sys::MyBackendType == pg_sys::BackendType::B_AUTOVAC_WORKER };
    // SAFETY: the object is locked, and still has its catalog row.
    let is_permanent = || !unsafe { pg_sys::isAnyTempNamespace(find_schema(class, object)) };
    if interrupt::is_backend_exiting() && is_permanent() {
        HAS_EXIT_DROPPED_PERMANENT_OBJECT.set(true);
    } else if is_autovacuum && is_permanent() {
        // SAFETY: the strings are static. This undoes the worker's own override for one transaction.
        unsafe {
            pg_sys::set_config_option(
                c"synchronous_commit".as_ptr(),
                c"remote_write".as_ptr(),
                pg_sys::GucContext::PGC_SUSET,
                pg_sys::GucSource::PGC_S_OVERRIDE,
                pg_sys::GucAction::GUC_ACTION_LOCAL,
                true,
                0,
                false,
            );
        }
    }
}

/// Returns the schema of `object`, of its relation or of its source type, or an invalid OID.
unsafe fn find_schema(class: Oid, object: Oid) -> Oid {
    // SAFETY: each column is an OID, and the caller is in a transaction.
    unsafe {
        if class == DEFAULT_CATALOG {
            pg_sys::get_rel_namespace(ffi::GetAttrDefaultColumnAddress(object).objectId)
        } else if class == CAST_CATALOG {
            // A range type has an internal cast to its multirange type.
            find_schema(
                pg_sys::TypeRelationId,
                read_column(class, object, CAST_SOURCE_COLUMN),
            )
        } else if let Some(&(_, column)) = RELATION_COLUMNS.iter().find(|entry| entry.0 == class) {
            pg_sys::get_rel_namespace(read_column(class, object, column))
        } else if pg_sys::is_objectclass_supported(class)
            && let column @ 1.. = pg_sys::get_object_attnum_namespace(class)
        {
            read_column(class, object, column)
        } else {
            Oid::INVALID
        }
    }
}

/// # Safety
///
/// `column` of the catalog `class` must be an OID that is not null.
unsafe fn read_column(class: Oid, object: Oid, column: AttrNumber) -> Oid {
    let lock_mode = pg_sys::AccessShareLock as pg_sys::LOCKMODE;
    // SAFETY: the row is a copy in the transaction's memory.
    unsafe {
        let catalog = pg_sys::table_open(class, lock_mode);
        let oid_column = pg_sys::get_object_attnum_oid(class);
        let row = pg_sys::get_catalog_object_by_oid(catalog, oid_column, object);
        let value = match row.is_null() {
            true => 0,
            false => {
                pg_sys::heap_getattr(row, column.into(), (*catalog).rd_att, &mut false).value()
            }
        };
        pg_sys::table_close(catalog, lock_mode);
        Oid::from_u32(value as u32)
    }
}
