//! Follows the creation and the drop of tablespaces and other objects.

use std::ffi::{CString, c_void};

use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{ObjectAccessType, Oid};
use pgrx::prelude::*;

use crate::error::OrRaise;
use crate::storage::tablespace::{locations, placement, register_tablespace};
use crate::storage::{disks, drop_cascade};

static mut PREVIOUS_HOOK: pg_sys::object_access_hook_type = None;

pub fn install_hook() {
    // SAFETY: hooks are installed while the postmaster loads the library.
    unsafe {
        PREVIOUS_HOOK = pg_sys::object_access_hook;
        pg_sys::object_access_hook = Some(handle_object_access);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn handle_object_access(
    access: ObjectAccessType::Type,
    class: Oid,
    object: Oid,
    sub_id: i32,
    argument: *mut c_void,
) {
    // SAFETY: forwards the server's arguments.
    unsafe {
        if let Some(previous_hook) = PREVIOUS_HOOK {
            pg_guard_ffi_boundary(|| previous_hook(access, class, object, sub_id, argument));
        }
    }
    if access == ObjectAccessType::OAT_POST_CREATE && class == pg_sys::TableSpaceRelationId {
        locations::check_moves_stored().or_raise();
        register_tablespace(object).or_raise();
        // The link does not exist yet.
        pgrx::register_xact_callback(pgrx::PgXactCallbackEvent::PreCommit, move || {
            locations::save_link(object).or_raise()
        });
        disks::track_creation(object);
    } else if access == ObjectAccessType::OAT_POST_CREATE && class == pg_sys::RelationRelationId {
        // SAFETY: the argument of this access has that type.
        let creation = unsafe { &*argument.cast::<pg_sys::ObjectAccessPostCreate>() };
        if sub_id == 0 && !creation.is_internal {
            placement::check_new_relation(object);
        }
    } else if access == ObjectAccessType::OAT_DROP {
        if class == pg_sys::TableSpaceRelationId {
            disks::track_drop(object).or_raise();
        } else if class == pg_sys::DatabaseRelationId {
            log_drop_start(object);
        }
        drop_cascade::record_drop(class, object);
    }
}

/// Logs a restore point at which `database` is whole. `DROP DATABASE` invalidates it before its commit.
fn log_drop_start(database: Oid) {
    let name = CString::new(format!(
        "pagestage: dropping database {}",
        database.to_u32()
    ));
    let name = name.expect("the name has no NUL");
    // SAFETY: the server copies the name. It refuses `DROP DATABASE` during recovery.
    unsafe { pg_sys::XLogRestorePoint(name.as_ptr()) };
}
