//! Turns the panics of `raft-engine` into errors.
//!
//! The engine opens and syncs its directory outside its file system trait and unwraps the result,
//! so an ordinary I/O error such as `EMFILE` arrives as a panic.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::NodeError;
use crate::lifecycle::Lifecycle;

thread_local! {
    static IS_IN_ENGINE: Cell<bool> = const { Cell::new(false) };
}

/// Returns, in a panic hook, whether the store handles the current thread's panic as a failed log
/// write. A hook that aborts should let such a panic unwind.
pub fn is_panic_handled() -> bool {
    IS_IN_ENGINE.get()
}

/// Runs an engine call that may create a log file. A panic stops the node, because the engine's
/// state is then unknown.
pub(super) fn call_engine<T>(
    lifecycle: &Lifecycle,
    call: impl FnOnce() -> raft_engine::Result<T>,
) -> Result<T, NodeError> {
    IS_IN_ENGINE.set(true);
    let result = catch_unwind(AssertUnwindSafe(call));
    IS_IN_ENGINE.set(false);
    let Ok(result) = result else {
        lifecycle.report_failure(NodeError::LogPanic);
        return Err(NodeError::LogPanic);
    };
    Ok(result?)
}
