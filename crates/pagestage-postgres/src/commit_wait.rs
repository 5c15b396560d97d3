//! Makes a commit wait until the store has its WAL (W2).

use std::time::Duration;

use pagestage_proto::RelationNumber;
use pgrx::prelude::*;

use crate::error::{Error, OrRaise, Result};
use crate::interrupt::{self, WaitEvent};
use crate::resolve::{self, Phase};
use crate::{node, transaction};

/// After a cancel request, a commit still waits this long, and then ends the connection.
const CANCEL_TIMEOUT: Duration = Duration::from_secs(1);

/// How often a commit that drops relations checks whether the store is full.
const STORE_FULL_CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// Runs after the commit record has been flushed, so it cannot raise an error.
#[pg_guard]
pub unsafe extern "C-unwind" fn wait_for_wal(end: u64, is_commit: bool) {
    // SAFETY: reads a process-local flag.
    if !unsafe { pg_sys::IsUnderPostmaster } {
        return;
    }
    let _event = WaitEvent::report(pg_sys::WaitEventIPC::WAIT_EVENT_SYNC_REP);
    let dropped = if is_commit {
        transaction::list_pending_drops()
    } else {
        Vec::new()
    };
    let mut result = wait_and_drop(end, &dropped);
    if matches!(result, Err(Error::Manager(pagestage::Error::Interrupted))) {
        interrupt::discard_pending_cancel();
        result = wait_with_timeout(end, Some(CANCEL_TIMEOUT));
    }
    if result.is_err() {
        result.or_warn(
            "The transaction has committed locally, but the store might not have it. The \
             connection ends without an acknowledgement.",
        );
        // SAFETY: writes process-local variables, as the server's wait for a standby does.
        unsafe {
            pg_sys::whereToSendOutput = pg_sys::CommandDest::DestNone;
            (&raw mut pg_sys::ProcDiePending).write_volatile(1);
            (&raw mut pg_sys::InterruptPending).write_volatile(1);
        }
    }
}

/// The server drops relations after this wait, but a full store accepts the WAL only if a drop
/// follows it (R5). The transaction still holds their locks.
fn wait_and_drop(end: u64, dropped: &[RelationNumber]) -> Result<()> {
    if !dropped.is_empty() {
        while !node::get_manager()?.is_store_full() {
            match wait_with_timeout(end, Some(STORE_FULL_CHECK_INTERVAL)) {
                Err(Error::StoreTimeout(_)) => {}
                result => return result,
            }
        }
        for &number in dropped {
            resolve::drop_relation(number, Phase::Running)?;
        }
    }
    wait_with_timeout(end, None)
}

fn wait_with_timeout(end: u64, timeout: Option<Duration>) -> Result<()> {
    let manager = node::get_manager()?;
    interrupt::run_with_timeout(timeout, || {
        node::get_node()
            .header
            .wal
            .wait_until_durable(&manager, end)
    })
}
