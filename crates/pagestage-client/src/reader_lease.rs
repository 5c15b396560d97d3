//! Leases on history (R12), and waits for the log to grow. A reader's certificate suffices.

use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use bytes::Bytes;
use pagestage_proto::{
    DatabaseHistory, DatabaseId, HistoryId, Lsn, ReaderLease, ReaderLeaseId, ReaderLeaseTerms,
    ReaderReport, Request, Response, StoreError,
};
use parking_lot::Mutex;

use crate::client::{call_expecting, generate_token};
use crate::{ClientError, Route, StoreClient};

/// The wait of one request. A paused node delays a waiting reader by this much more than a read.
const LSN_WAIT_DURATION: Duration = Duration::from_millis(100);

const KEEPER_LEASE_TIMEOUT: Duration = Duration::from_secs(60);
const KEEPER_RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// The renewal interval of a lease with a report.
const KEEPER_REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds the time that dropping a keeper takes. A lease that is not released expires.
const KEEPER_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// Rounds up, so that a wait does not end just before its timeout.
fn convert_to_milliseconds(duration: Duration) -> u32 {
    (duration.as_micros().div_ceil(1000).try_into()).unwrap_or(u32::MAX)
}

impl StoreClient {
    /// Returns the overrides of the quarantine that the log of `database` has passed through, and the
    /// LSNs that it has skipped (R14). Linearizable.
    pub fn get_history(&mut self, database: DatabaseId) -> Result<DatabaseHistory, ClientError> {
        let request = Request::GetHistory { database };
        call_expecting!(self, Route::Leader(database), request, Response::History { history, .. } => history)
    }

    /// Returns the incarnation of each voter of `database` that its leader knows. The log can lose
    /// acknowledged records only if half of them change. Linearizable.
    pub fn list_incarnations(
        &mut self,
        database: DatabaseId,
    ) -> Result<Vec<Option<u64>>, ClientError> {
        let request = Request::ListIncarnations { database };
        call_expecting!(self, Route::Leader(database), request, Response::Incarnations(incarnations) => incarnations)
    }

    /// Like [`Self::get_history`], and fails unless the log has the record that was reported at `lsn`:
    /// with [`StoreError::LsnInFuture`] or [`StoreError::HistoryChanged`].
    pub fn confirm_lsn(
        &mut self,
        database: DatabaseId,
        lsn: Lsn,
    ) -> Result<DatabaseHistory, ClientError> {
        let request = Request::GetHistory { database };
        let (history, last_lsn) = call_expecting!(self, Route::Leader(database), request, Response::History { history, last_lsn } => (history, last_lsn))?;
        history.check_lsn(database, lsn, last_lsn)?;
        Ok(history)
    }

    /// Returns a replica's applied LSN as soon as it exceeds `after`, or `after` once `timeout` has
    /// passed. While the database has no leader, it waits like any request.
    pub fn wait_for_lsn(
        &mut self,
        database: DatabaseId,
        after: Lsn,
        timeout: Duration,
    ) -> Result<Lsn, ClientError> {
        self.wait_for_lsn_in_history(database, None, after, timeout)
    }

    /// Like [`Self::wait_for_lsn`]. With a `history`, it fails with [`StoreError::HistoryChanged`]
    /// unless the log is in that history, and with [`StoreError::LsnInFuture`] if it ends before `after`.
    pub fn wait_for_lsn_in_history(
        &mut self,
        database: DatabaseId,
        history: Option<HistoryId>,
        after: Lsn,
        timeout: Duration,
    ) -> Result<Lsn, ClientError> {
        let start_time = Instant::now();
        loop {
            let request = Request::WaitForLsn {
                database,
                history,
                after,
                timeout_ms: convert_to_milliseconds(
                    (timeout.saturating_sub(start_time.elapsed())).min(LSN_WAIT_DURATION),
                ),
            };
            let lsn = call_expecting!(self, Route::Replica(database), request, Response::Lsn(lsn) => lsn)?;
            if lsn > after || start_time.elapsed() >= timeout {
                return Ok(lsn.max(after));
            }
        }
    }

    /// Makes the store keep what reads at `lsn` or later need; `None` is the latest LSN. The lease
    /// expires after `timeout` without a renewal. Operators see `name`.
    pub fn acquire_reader_lease(
        &mut self,
        database: DatabaseId,
        lsn: Option<Lsn>,
        name: &str,
        timeout: Duration,
    ) -> Result<ReaderLease, ClientError> {
        let (id, name) = (ReaderLeaseId(generate_token()?), name.to_owned());
        let terms = ReaderLeaseTerms {
            id,
            lsn,
            name,
            timeout_ms: convert_to_milliseconds(timeout),
        };
        let request = Request::AcquireReaderLease { database, terms };
        call_expecting!(self, Route::Leader(database), request, Response::Lsn(lsn) => ReaderLease { database, id, lsn })
    }

    /// Renews `lease`, and advances it if `lease.lsn` was raised. Returns the LSN that it holds, which
    /// is later than `lease.lsn` if an earlier call advanced it further.
    pub fn renew_reader_lease(&mut self, lease: ReaderLease) -> Result<Lsn, ClientError> {
        let request = Request::RenewReaderLease(lease);
        call_expecting!(self, Route::Leader(lease.database), request, Response::Lsn(lsn) => lsn)
    }

    /// Like [`Self::renew_reader_lease`], and makes `payload` the lease's report (S10). It needs a
    /// role that reads provisional relations.
    pub fn renew_with_report(
        &mut self,
        lease: ReaderLease,
        payload: Bytes,
    ) -> Result<Lsn, ClientError> {
        let request = Request::RenewWithReport { lease, payload };
        call_expecting!(self, Route::Leader(lease.database), request, Response::Lsn(lsn) => lsn)
    }

    /// Returns the report of each lease that has one. Linearizable.
    pub fn list_reader_reports(
        &mut self,
        database: DatabaseId,
    ) -> Result<Vec<ReaderReport>, ClientError> {
        let request = Request::ListReaderReports { database };
        call_expecting!(self, Route::Leader(database), request, Response::ReaderReports(reports) => reports)
    }

    /// Ends `lease`. It succeeds also if the lease has expired.
    pub fn release_reader_lease(&mut self, lease: ReaderLease) -> Result<(), ClientError> {
        let request = Request::ReleaseReaderLease(lease);
        call_expecting!(self, Route::Leader(lease.database), request, Response::Done => ())
    }
}

#[derive(Clone)]
struct KeptLease {
    lease: ReaderLease,
    report: Option<Bytes>,
    /// The answer to the last renewal that had one.
    status: Result<(), StoreError>,
}

/// A lease that a thread renews. Dropping it releases the lease.
pub struct LeaseKeeper {
    kept: Arc<Mutex<KeptLease>>,
    /// The thread ends when the sender is dropped.
    thread: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl LeaseKeeper {
    /// See [`StoreClient::acquire_reader_lease`]. The lease outlives a killed process by a minute.
    pub fn acquire(
        client: &StoreClient,
        database: DatabaseId,
        lsn: Option<Lsn>,
        name: &str,
    ) -> Result<Self, ClientError> {
        let mut client = client.clone();
        let lease = client.acquire_reader_lease(database, lsn, name, KEEPER_LEASE_TIMEOUT)?;
        client.set_timeout(Some(KEEPER_REQUEST_TIMEOUT));
        let kept = Arc::new(Mutex::new(KeptLease {
            lease,
            report: None,
            status: Ok(()),
        }));
        let ((sender, receiver), shared) = (mpsc::channel(), kept.clone());
        let keep_lease = move || {
            let mut renewal_time = Instant::now();
            while receiver.recv_timeout(KEEPER_REPORT_INTERVAL)
                == Err(mpsc::RecvTimeoutError::Timeout)
            {
                let KeptLease { lease, report, .. } = shared.lock().clone();
                if report.is_none() && renewal_time.elapsed() < KEEPER_RENEWAL_INTERVAL {
                    continue;
                }
                // The renewal then fetches the members, for all clones of the client.
                client.poll_cluster_map();
                let result = match report {
                    Some(payload) => client.renew_with_report(lease, payload),
                    None => client.renew_reader_lease(lease),
                };
                renewal_time = Instant::now();
                match result {
                    Ok(_) => shared.lock().status = Ok(()),
                    Err(ClientError::Store(error)) => shared.lock().status = Err(error),
                    Err(error) => tracing::debug!(%error, "cannot renew a reader lease"),
                }
            }
            if let Err(error) = client.release_reader_lease(lease) {
                tracing::debug!(%error, "cannot release a reader lease");
            }
        };
        let thread = (std::thread::Builder::new().name("reader-lease".into()))
            .spawn(keep_lease)
            .map_err(|error| ClientError::Setup(error.into()))?;
        Ok(Self {
            kept,
            thread: Some((sender, thread)),
        })
    }

    /// Returns the oldest LSN that the lease keeps readable.
    pub fn get_lsn(&self) -> Lsn {
        self.kept.lock().lease.lsn
    }

    /// Gives up the history before `lsn`, with the next renewal.
    pub fn advance_to(&self, lsn: Lsn) {
        let lease = &mut self.kept.lock().lease;
        lease.lsn = lease.lsn.max(lsn);
    }

    /// Makes the next renewals send `report`, as [`StoreClient::renew_with_report`] does.
    pub fn set_report(&self, report: Option<Bytes>) {
        self.kept.lock().report = report;
    }

    /// Fails if the store refused the last renewal, as with [`StoreError::ReaderLeaseExpired`].
    pub fn check_status(&self) -> Result<(), StoreError> {
        self.kept.lock().status.clone()
    }
}

impl Drop for LeaseKeeper {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.thread.take() {
            drop(sender);
            // The panic hook has reported a panic.
            let _ = thread.join();
        }
    }
}
