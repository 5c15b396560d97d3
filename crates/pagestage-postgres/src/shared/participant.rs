//! This process's part in staged builds, as their builder or as a parallel worker.

use std::cell::{Cell, RefCell};

use pagestage::{BuildWorker, StorageManager};
use pagestage_proto::{BuildId, RelationNumber};
use pgrx::pg_sys;

use crate::error::Result;
use crate::shared::node;

thread_local! {
    /// An index expression can start another build, so builds nest.
    static BUILD_DEPTH: Cell<u32> = const { Cell::new(0) };
    /// This parallel worker's membership in its leader's build.
    static WORKER: RefCell<Option<BuildWorker>> = const { RefCell::new(None) };
}

/// Marks this process as a builder until it is dropped.
pub struct BuilderGuard(());

impl BuilderGuard {
    pub fn new() -> Self {
        BUILD_DEPTH.set(BUILD_DEPTH.get() + 1);
        Self(())
    }
}

impl Drop for BuilderGuard {
    fn drop(&mut self) {
        BUILD_DEPTH.set(BUILD_DEPTH.get() - 1);
    }
}

/// Returns whether this process, or its parallel leader, is staging the relation.
pub fn is_participant(number: RelationNumber) -> bool {
    // SAFETY: reads a process-local variable.
    let own_pid = (BUILD_DEPTH.get() > 0).then_some(unsafe { pg_sys::MyProcPid } as u32);
    own_pid.or_else(get_leader_pid).is_some_and(|pid| {
        node::get_node()
            .builds
            .find_entry(number)
            .is_some_and(|entry| entry.builder_pid == pid)
    })
}

/// Returns the pid of the leader if this process is a parallel worker.
fn get_leader_pid() -> Option<u32> {
    // SAFETY: a `PGPROC` is in shared memory, and a leader's is not reused while it has workers.
    unsafe {
        let leader = pg_sys::MyProc.as_ref()?.lockGroupLeader;
        (!leader.is_null() && leader != pg_sys::MyProc).then(|| (*leader).pid as u32)
    }
}

/// Joins the leader's build if this process is a parallel worker of a builder. Workers do not run
/// the build hook, so they join at their first read or extension. That includes the table scan,
/// which would otherwise count as a query's (R6).
pub fn join_as_worker(manager: &StorageManager) -> Result<()> {
    if let Some(leader_pid) = get_leader_pid()
        && WORKER.with_borrow(Option::is_none)
        && let Some(generation) = node::get_node().builds.find_innermost_build(leader_pid)
    {
        let build_id = BuildId {
            database: manager.get_database(),
            generation,
        };
        WORKER.set(Some(manager.join_build(build_id)?));
        pagestage_fault::hit("postgres.build.worker_joined");
    }
    Ok(())
}

/// Returns this process's membership in a build. Dropping it without `leave` aborts the build.
pub fn take_worker() -> Option<BuildWorker> {
    WORKER.take()
}
