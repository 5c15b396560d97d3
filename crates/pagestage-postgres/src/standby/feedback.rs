//! A standby's report to the primary: its positions, and its `hot_standby_feedback` (S10).

use std::sync::Mutex;
use std::time::Instant;

use pagestage_pgdata::standby_report::{Horizons, LagTracker, StandbyReport};
use pgrx::pg_sys::{self, TransactionId};

use crate::ffi;
use crate::shared::settings;

unsafe extern "C" {
    /// From `replication/walreceiver.h`.
    static hot_standby_feedback: bool;
}

/// Passes the report from the service's main thread to its receiver.
static NEW_REPORT: Mutex<Option<StandbyReport>> = Mutex::new(None);

/// Returns the report that [`update_report`] has made since the last call.
pub fn take_report() -> Option<StandbyReport> {
    NEW_REPORT.lock().ok()?.take()
}

/// Runs in the service's main thread. A builder's server makes no report (S12).
pub fn update_report(tracker: &mut LagTracker) {
    // SAFETY: the timeline is optional. The position is 0 until redo begins.
    let replayed_end = unsafe { pg_sys::GetXLogReplayRecPtr(std::ptr::null_mut()) };
    if replayed_end == 0 || settings::IS_BUILDER.get() {
        return;
    }
    let received_end = super::get_received_wal().max(replayed_end);
    let lag = tracker.measure_lag(received_end, replayed_end, Instant::now());
    let report = StandbyReport {
        received_end,
        replayed_end,
        lag_ms: lag.as_millis() as u64,
        horizons: read_horizons(),
    };
    if let Ok(mut new_report) = NEW_REPORT.lock() {
        *new_report = Some(report);
    }
}

/// No later snapshot is older than the result, which therefore also covers the queries that begin
/// before the next report arrives.
fn read_horizons() -> Horizons {
    let (mut xmin, mut catalog_xmin) = (TransactionId::INVALID, TransactionId::INVALID);
    // SAFETY: the service has a `PGPROC`, and only this thread's reload changes the setting.
    let next_xid = unsafe {
        if !(&raw const hot_standby_feedback).read_volatile() || !pg_sys::HotStandbyActive() {
            return Horizons::default();
        }
        ffi::GetReplicationHorizons(&mut xmin, &mut catalog_xmin);
        pg_sys::ReadNextFullTransactionId().value
    };
    let add_epoch = |xid: TransactionId| {
        let age = (next_xid as u32).wrapping_sub(xid.into_inner());
        (xid != TransactionId::INVALID).then(|| next_xid.saturating_sub(age.into()))
    };
    Horizons {
        xmin: add_epoch(xmin),
        catalog_xmin: add_epoch(catalog_xmin),
    }
}
