//! Tells maintenance, whose reads are background work of the store, from queries (I1).

use pgrx::pg_sys::{self, BackendType, ProgressCommandType};

use crate::shared::settings;

/// Returns whether this process builds an index on a builder's private server.
pub fn is_builder_process() -> bool {
    // SAFETY: reads a process-local variable.
    settings::IS_BUILDER.get() && unsafe { pg_sys::MyBackendType } == BackendType::B_BG_WORKER
}

/// Returns whether this process, or its parallel leader, runs `VACUUM`, `ANALYZE`, `CLUSTER`,
/// `CREATE INDEX` or `REINDEX`. That includes autovacuum and the validation of a concurrent build.
pub fn is_running() -> bool {
    // SAFETY: `MyBEEntry` is element `MyProcNumber` of the server's array of statuses, which has one
    // for each process number. A leader's `PGPROC` and status are not reused while it has workers, and
    // the leader changes its command only while it has none.
    unsafe {
        let (Some(process), false) = (pg_sys::MyProc.as_ref(), pg_sys::MyBEEntry.is_null()) else {
            return false;
        };
        let leader_offset = match process.lockGroupLeader {
            leader if leader.is_null() => 0,
            leader => leader.offset_from(pg_sys::MyProc),
        };
        // The flags do not depend on `track_activities`.
        let flags = pg_sys::PROC_IS_AUTOVACUUM | pg_sys::PROC_IN_VACUUM;
        u32::from(process.statusFlags) & flags != 0
            || is_builder_process()
            || matches!(
                (*pg_sys::MyBEEntry.offset(leader_offset)).st_progress_command,
                ProgressCommandType::PROGRESS_COMMAND_VACUUM
                    | ProgressCommandType::PROGRESS_COMMAND_ANALYZE
                    | ProgressCommandType::PROGRESS_COMMAND_CLUSTER
                    | ProgressCommandType::PROGRESS_COMMAND_CREATE_INDEX
            )
    }
}
