//! The shared table of insertion logs, one for each table on which a session builds concurrently.

use std::ffi::CStr;
use std::path::PathBuf;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};

use pagestage_catch_up::{InsertionLog, LogError, Record};
use pagestage_shmem::{CacheAligned, shared_struct};
use pgrx::pg_sys::Oid;
use pgrx::prelude::*;

use crate::shared::node;

const LOG_COUNT: usize = u64::BITS as usize;
const LOCK_NAME: &CStr = c"pagestage insertion log";

shared_struct! {
    pub struct LogTable {
        /// Has a bit for each log that is taken. Every insertion into any table reads it.
        used_mask: CacheAligned<AtomicU64>,
        /// The database and the table of each log, or 0. It changes only under the log's lock.
        table_keys: [AtomicU64; LOG_COUNT],
        owner_pids: [AtomicU32; LOG_COUNT],
        logs: [CacheAligned<InsertionLog>; LOG_COUNT],
        last_log_id: AtomicU64,
        pub early_row_count: AtomicU64,
        pub late_row_count: AtomicU64,
        pub validation_count: AtomicU64,
        pub fallback_count: AtomicU64,
    }
}

impl LogTable {
    pub fn list_statistics(&self) -> [(String, i64); 4] {
        [
            ("catch_up_early_rows", &self.early_row_count),
            ("catch_up_late_rows", &self.late_row_count),
            ("catch_up_validations", &self.validation_count),
            ("catch_up_fallbacks", &self.fallback_count),
        ]
        .map(|(name, counter)| (name.to_owned(), counter.load(Relaxed) as i64))
    }
}

/// Must run in the hook that requests shared memory.
pub fn request_locks() {
    // SAFETY: the name is a C string.
    unsafe { pg_sys::RequestNamedLWLockTranche(LOCK_NAME.as_ptr(), LOG_COUNT as i32) };
}

pub fn get_log_table() -> &'static LogTable {
    &node::get_node().header.insertion_logs
}

/// The lock manager orders a writer's call after the registration of any log that it needs (V1).
pub fn has_logs() -> bool {
    get_log_table().used_mask.load(SeqCst) != 0
}

/// Appends `records` to each log of the table `table_oid` (V2). It raises no error (V5).
pub fn append_records(table_oid: Oid, records: impl Iterator<Item = Record> + Clone) {
    let (table, table_key) = (get_log_table(), get_table_key(table_oid));
    let log_count = u64::BITS - table.used_mask.load(SeqCst).leading_zeros();
    let has_key = |log_index: usize| table.table_keys[log_index].load(SeqCst) == table_key;
    for log_index in (0..log_count as usize).filter(|&log_index| has_key(log_index)) {
        let result = run_with_log(log_index, |log| {
            if !has_key(log_index) {
                return Ok(());
            }
            let is_owner = table.owner_pids[log_index].load(Relaxed) == get_process_id();
            records.clone().try_for_each(|record| {
                match record {
                    _ if !is_owner => return log.append(record, || get_path(log_index)),
                    // An index expression writes to the table. No snapshot of this process tells
                    // whether the scan has seen such a row.
                    Record::Row { .. } => log.mark_incomplete(),
                    Record::IndexEntry { .. } => {}
                }
                Ok(())
            })
        });
        if let Err(error) = result {
            let path = get_path(log_index);
            log!("pagestage: could not write the insertion log {path:?}: {error}");
        }
    }
}

/// A log of this process. Writers append to it until it is dropped.
pub struct OwnedLog {
    log_index: usize,
}

impl OwnedLog {
    /// Returns `None` if all logs are taken.
    pub fn register(table_oid: Oid) -> Option<Self> {
        let table = get_log_table();
        let set_lowest_clear_bit = |mask: u64| Some(mask | mask.checked_add(1)?);
        let mask = (table.used_mask).fetch_update(SeqCst, SeqCst, set_lowest_clear_bit);
        let log_index = mask.ok()?.trailing_ones() as usize;
        run_with_log(log_index, |log| {
            log.reset(table.last_log_id.fetch_add(1, Relaxed) + 1);
            table.owner_pids[log_index].store(get_process_id(), Relaxed);
            table.table_keys[log_index].store(get_table_key(table_oid), SeqCst);
        });
        Some(Self { log_index })
    }

    pub fn create_reader(&self) -> LogReader {
        LogReader {
            log_index: self.log_index,
        }
    }
}

/// Must not outlive its [`OwnedLog`]. It shares no ownership, because a `FATAL` error skips the
/// destructors on the stack, and the log would stay taken.
#[derive(Clone, Copy)]
pub struct LogReader {
    log_index: usize,
}

impl LogReader {
    /// Calls `visit_record` with the records from `first_position` to the current end.
    pub fn read_records(
        self,
        first_position: u64,
        visit_record: impl FnMut(Record),
    ) -> Result<(), LogError> {
        let view = run_with_log(self.log_index, InsertionLog::create_view)?;
        view.read_records(&get_path(self.log_index), first_position, visit_record)
    }
}

impl Drop for OwnedLog {
    fn drop(&mut self) {
        let table = get_log_table();
        run_with_log(self.log_index, |_| {
            table.table_keys[self.log_index].store(0, SeqCst);
        });
        // Before the next owner can create the file again. A short log has none.
        drop(std::fs::remove_file(get_path(self.log_index)));
        table.used_mask.fetch_and(!(1 << self.log_index), SeqCst);
    }
}

fn run_with_log<T>(log_index: usize, operation: impl FnOnce(&InsertionLog) -> T) -> T {
    // SAFETY: the tranche has `LOG_COUNT` locks, and this process holds none of them.
    unsafe {
        let lock =
            &raw mut (*pg_sys::GetNamedLWLockTranche(LOCK_NAME.as_ptr()).add(log_index)).lock;
        pg_sys::LWLockAcquire(lock, pg_sys::LWLockMode::LW_EXCLUSIVE);
        let result = operation(&get_log_table().logs[log_index]);
        pg_sys::LWLockRelease(lock);
        result
    }
}

fn get_table_key(table_oid: Oid) -> u64 {
    // SAFETY: reads a process-local variable.
    let database_oid = unsafe { pg_sys::MyDatabaseId };
    u64::from(database_oid.to_u32()) << 32 | u64::from(table_oid.to_u32())
}

fn get_process_id() -> u32 {
    // SAFETY: reads a process-local variable.
    unsafe { pg_sys::MyProcPid as u32 }
}

/// The server deletes files with this prefix at its start, and omits them from base backups.
fn get_path(log_index: usize) -> PathBuf {
    format!("base/pgsql_tmp/pgsql_tmp.insertions.{log_index}").into()
}
