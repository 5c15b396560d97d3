//! Moves the replay of a builder's server forward, and pauses it (B1).

use std::time::{Duration, Instant};

use pagestage_builder::JobSpecification;
use pgrx::pg_sys::{LockTagType, RecoveryPauseState};
use pgrx::prelude::*;

const CHECK_INTERVAL: Duration = Duration::from_millis(2);
/// How long the replay runs before the next attempt to pause it without a lock.
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The primary's session runs, so a longer lock is probably on a catalog that no build reads.
const LOCK_RETRY_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns when the replay is paused at or after `wal_position`, and holds no lock that the build
/// needs. The caller is in no transaction, so the replay has no conflict with it.
pub fn pause_replay_after(wal_position: u64, job: &JobSpecification) {
    // SAFETY: the server is in recovery, which a job's server never ends.
    unsafe {
        let mut first_lock_time = None;
        loop {
            pg_sys::SetRecoveryPause(false);
            wait_until(|| pg_sys::GetXLogReplayRecPtr(std::ptr::null_mut()) >= wal_position);
            pg_sys::SetRecoveryPause(true);
            pg_sys::WakeupRecovery();
            wait_until(|| pg_sys::GetRecoveryPauseState() == RecoveryPauseState::RECOVERY_PAUSED);
            if !is_needed_relation_locked(job)
                || first_lock_time.get_or_insert_with(Instant::now).elapsed() >= LOCK_RETRY_TIMEOUT
            {
                return;
            }
            pagestage_fault::hit("postgres.job.lock_found");
            pg_sys::SetRecoveryPause(false);
            std::thread::sleep(LOCK_RETRY_DELAY);
        }
    }
}

fn wait_until(is_done: impl Fn() -> bool) {
    while !is_done() {
        check_for_interrupts!();
        std::thread::sleep(CHECK_INTERVAL);
    }
}

/// It reads no catalog, which could be locked. A lock on a table that only an index expression reads
/// ends the job with the worker's `lock_timeout`.
fn is_needed_relation_locked(job: &JobSpecification) -> bool {
    let is_needed = |tag: pg_sys::LOCKTAG| {
        let (database_oid, oid) = (tag.locktag_field1, tag.locktag_field2);
        u32::from(tag.locktag_type) == LockTagType::LOCKTAG_RELATION
            && [0, job.database_oid].contains(&database_oid)
            && (oid < pg_sys::FirstNormalObjectId
                || [job.table_oid, job.toast_table_oid, job.index_oid].contains(&oid))
    };
    // SAFETY: the array has that many elements, and both allocations are this function's.
    unsafe {
        let data = pg_sys::GetLockStatusData();
        let locks = std::slice::from_raw_parts((*data).locks, (*data).nelements as usize);
        let is_locked = (locks.iter()).any(|lock| {
            lock.holdMask & (1 << pg_sys::AccessExclusiveLock) != 0 && is_needed(lock.locktag)
        });
        pg_sys::pfree((*data).locks.cast());
        pg_sys::pfree(data.cast());
        is_locked
    }
}
