//! PostgreSQL extension that keeps one tablespace in a pagestage page store.
//!
//! It adapts the hooks of `postgres/patches` to the [`pagestage`] storage manager.
//! `docs/guide/postgres.md` describes its use, and `docs/internals/recovery.md` its recovery rules.
//!
//! A module imports only from its own layer and from those before it:
//!
//! | Layer | Job |
//! |---|---|
//! | `ffi`, `error` | declarations of server functions, and errors |
//! | `shared` | the shared memory, settings, identifiers and cancellable waits |
//! | `wal` | the WAL: its records, its files, and its copy in the store |
//! | `storage` | relations, tablespaces and disks, and what a transaction does to them |
//! | `recovery` | the start of a primary, redo, and the base copy |
//! | `standby` | a hot standby on the primary's pages, and its promotion |
//! | `hooks` | the entry points that combine the other layers: the storage manager callbacks, index builds, checkpoints and the service |
//!
//! # Safety
//!
//! The server calls every `extern` function here on its only thread, with pointers that are valid
//! for the call. The service's other threads never call into the server.

mod error;
mod ffi;
mod hooks;
mod recovery;
mod shared;
mod standby;
mod storage;
mod wal;

use pgrx::prelude::*;

use crate::error::Error;
use crate::hooks::{
    build, commit_wait, lifecycle, object_access, read_lease, service, shared_memory, smgr,
};
use crate::recovery::{base_copy, redo};
use crate::shared::{memory_reserve, settings};
use crate::storage::{
    backup, disks, exposure, local_pages, readahead, tablespace, transaction, unpatched_redo,
};
use crate::wal::{admission, consumers, record};

pgrx::pg_module_magic!();

static SMGR_EXTENSION: pg_sys::SMgrExtension = pg_sys::SMgrExtension {
    smgr: smgr::CALLBACKS,
    owns_tablespace: Some(tablespace::is_owned),
    is_number_used: Some(smgr::is_number_used),
    is_storage_lost: Some(smgr::is_storage_lost),
    create_storage: Some(smgr::create_storage),
    prepare_full_truncation: Some(smgr::prepare_full_truncation),
    begin_index_copy: Some(build::begin_index_copy),
    finish_index_copy: Some(build::finish_index_copy),
    has_relations: Some(tablespace::has_relations),
    get_total_size: Some(tablespace::get_total_size),
    drop_database: Some(tablespace::drop_database),
    begin_backup: Some(backup::begin_backup),
    is_backup_running: Some(consumers::is_backup_running),
    is_private_path: Some(backup::is_private_path),
    read_backup_settings: Some(backup::read_settings),
    list_backup_forks: Some(backup::list_forks),
    read_backup_blocks: Some(backup::read_blocks),
    prepare_commit: Some(transaction::prepare_commit),
    commit_prepared: Some(transaction::commit_prepared),
    begin_concurrent_index: Some(transaction::begin_concurrent_index),
    validate_concurrent_index: Some(transaction::validate_concurrent_index),
    checkpoint: Some(lifecycle::complete_checkpoint),
    finish_startup: Some(lifecycle::finish_startup),
    admit_write: Some(admission::admit_write),
    begin_chunk: Some(readahead::begin_chunk),
    begin_startup: Some(lifecycle::begin_startup),
    intercept_redo: Some(redo::intercept_redo),
    wal_written: Some(wal::shipper::record_wal_write),
    wait_for_wal: Some(commit_wait::wait_for_wal),
    wait_for_wal_copy: Some(commit_wait::wait_for_wal_copy),
    wait_for_xid_copy: Some(commit_wait::wait_for_xid_copy),
    skip_xids: Some(unpatched_redo::log_skipped_xids),
    prepare_archiving: Some(wal::archive::prepare_archiving),
    file_archived: Some(wal::archive::record_archived_file),
    outcome_logged: Some(wal::required::record_outcome),
    require_wal: Some(wal::required::require_wal),
    has_read_lease: Some(read_lease::has_read_lease),
    wait_for_read_lease: Some(read_lease::wait_for_read_lease),
    confirm_error: Some(read_lease::confirm_error),
    confirm_login: Some(read_lease::confirm_login),
    file_copy_logged: Some(base_copy::record_file_copy),
    file_opened: Some(disks::check_opened_file),
    wrap_local_smgr: Some(local_pages::wrap_callbacks),
    begin_slru_write: Some(storage::status_pages::begin_write),
    finish_slru_write: Some(storage::status_pages::finish_write),
    check_slru_read: Some(storage::status_pages::check_read),
    record_file_version: Some(storage::replaced_files::record_version),
    check_file_version: Some(storage::replaced_files::check_version),
    sync_local_relation: Some(local_pages::sync_relation),
    forget_local_database: Some(local_pages::forget_database),
    check_standby_export: Some(wal::fork::check_standby_export),
    get_received_wal: Some(standby::get_received_wal),
    begin_promotion: Some(standby::promotion::begin_promotion),
    complete_promotion: Some(standby::promotion::complete_promotion),
};

/// Entry point of the library.
#[pg_guard]
pub extern "C-unwind" fn _PG_init() {
    // SAFETY: reads a process-local flag.
    if !unsafe { pg_sys::process_shared_preload_libraries_in_progress } {
        Error::NotPreloaded.raise();
    }
    memory_reserve::disable_error_backtraces();
    settings::define_settings();
    settings::raise_wal_level();
    settings::raise_io_concurrency();
    admission::install_hook();
    hooks::statement_space::install_hooks();
    read_lease::install_hook();
    shared_memory::install_hooks();
    build::install_hooks();
    hooks::gist::install_hook();
    standby::install_hook();
    object_access::install_hook();
    tablespace::placement::install_hook();
    transaction::register_callback();
    exposure::register_callback();
    record::register_resource_manager();
    service::register_worker();
    hooks::builder::worker::register_worker();
    // SAFETY: the server keeps the pointer, and the value is static.
    unsafe { pg_sys::smgr_register_extension(&SMGR_EXTENSION) };
}
