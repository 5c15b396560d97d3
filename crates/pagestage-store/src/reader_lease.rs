//! A database's readers as its leader sees them: leases (R12), and waits for the log to grow.
//!
//! The log has each lease and its LSN. Renewals are not replicated, so a new leader starts every
//! timeout again. Advances are logged later and together; until then a lease only keeps too much.
//! Reports (S10) are logged in the same way, so a new leader has one that is only slightly older.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use pagestage_proto::{
    HistoryId, Lsn, MAX_READER_LEASE_TIMEOUT, MAX_READER_NAME_BYTES, MAX_READER_REPORT_BYTES,
    ReadPoint, ReaderLease, ReaderLeaseId, ReaderLeaseTerms, ReaderReport, StoreError,
};
use parking_lot::MutexGuard;

use crate::database::{Command, ReaderLeaseCommand, Reply};
use crate::database_replica::DatabaseReplica;

/// Soft state that is valid for one leader term.
#[derive(Default)]
pub(crate) struct Renewals {
    term: u64,
    by_lease: HashMap<ReaderLeaseId, Renewal>,
}

struct Renewal {
    time: Instant,
    lsn: Lsn,
    /// `None` until a renewal in this term has one.
    report: Option<Bytes>,
    /// The removal may be in the log already, so no renewal may succeed.
    is_expired: bool,
}

impl Renewals {
    fn get_renewal(&mut self, lease: ReaderLease) -> &mut Renewal {
        self.by_lease.entry(lease.id).or_insert_with(|| Renewal {
            time: Instant::now(),
            lsn: lease.lsn,
            report: None,
            is_expired: false,
        })
    }
}

impl DatabaseReplica {
    fn lock_renewals(&self) -> Result<MutexGuard<'_, Renewals>, StoreError> {
        let term = self.group.check_leadership()?;
        let mut renewals = self.reader_renewals.lock();
        if renewals.term < term {
            renewals.term = term;
            renewals.by_lease.clear();
        }
        Ok(renewals)
    }

    /// Logs a lease, and returns its LSN.
    pub(crate) fn acquire_reader_lease(
        &self,
        terms: ReaderLeaseTerms,
        deadline: Instant,
    ) -> Result<Lsn, StoreError> {
        if terms.name.len() > MAX_READER_NAME_BYTES
            || terms.name.contains(char::is_control)
            || terms.timeout_ms == 0
            || Duration::from_millis(terms.timeout_ms.into()) > MAX_READER_LEASE_TIMEOUT
        {
            let detail = format!(
                "a reader lease needs a printable name of at most {MAX_READER_NAME_BYTES} bytes, and a timeout above 0 and of at most {MAX_READER_LEASE_TIMEOUT:?}"
            );
            return Err(StoreError::InvalidRequest { detail });
        }
        let command = Command::ReaderLease(ReaderLeaseCommand::Acquire(terms));
        match self.group.execute_command(&command, deadline)? {
            Reply::Leased(lsn) => Ok(lsn),
            reply => unreachable!("a lease command returned {reply:?}"),
        }
    }

    /// Renews `lease`, advances it to `lease.lsn` if that is later, and returns its LSN. Without a
    /// `report`, the lease keeps its last one.
    pub(crate) fn renew_reader_lease(
        &self,
        lease: ReaderLease,
        report: Option<Bytes>,
        deadline: Instant,
    ) -> Result<Lsn, StoreError> {
        if (report.as_ref()).is_some_and(|report| report.len() > MAX_READER_REPORT_BYTES) {
            let detail = format!("a reader's report has at most {MAX_READER_REPORT_BYTES} bytes");
            return Err(StoreError::InvalidRequest { detail });
        }
        // A new leader may not have applied the lease, or its removal.
        self.group.wait_for_read_barrier(deadline)?;
        let ReaderLease { database, id, lsn } = lease;
        self.database.check_lsn(lsn)?;
        let mut renewals = self.lock_renewals()?;
        let renewal = (self.database.get_leased_lsn(id))
            .map(|lsn| renewals.get_renewal(ReaderLease { lsn, ..lease }))
            .filter(|renewal| !renewal.is_expired)
            .ok_or(StoreError::ReaderLeaseExpired { database, id })?;
        (renewal.time, renewal.lsn) = (Instant::now(), renewal.lsn.max(lsn));
        if let Some(report) = report {
            renewal.report = Some(Bytes::copy_from_slice(&report));
        }
        Ok(renewal.lsn)
    }

    /// Returns the newest report of each lease that has one and has not expired.
    pub(crate) fn list_reader_reports(
        &self,
        deadline: Instant,
    ) -> Result<Vec<ReaderReport>, StoreError> {
        self.group.wait_for_read_barrier(deadline)?;
        let mut renewals = self.lock_renewals()?;
        let leases = self.database.list_reader_leases().into_iter();
        let reports = leases.filter_map(|(status, _)| {
            let renewal = renewals.get_renewal(status.lease);
            let payload = (renewal.report.clone())
                .or_else(|| self.database.get_reader_report(status.lease.id))?;
            (!renewal.is_expired).then(|| ReaderReport {
                name: status.name,
                payload,
                silence_ms: renewal.time.elapsed().as_millis() as u64,
            })
        });
        Ok(reports.collect())
    }

    /// Returns, on the leader, the command that logs the reports that have changed.
    pub(crate) fn poll_reader_reports(&self) -> Option<Command> {
        let reports: Vec<_> = (self.lock_renewals().ok()?.by_lease.iter())
            .filter_map(|(&id, renewal)| Some((id, renewal.report.clone()?)))
            .filter(|(id, report)| self.database.get_reader_report(*id).as_ref() != Some(report))
            .collect();
        (!reports.is_empty()).then_some(Command::ReaderLease(ReaderLeaseCommand::Report(reports)))
    }

    pub(crate) fn release_reader_lease(
        &self,
        id: ReaderLeaseId,
        deadline: Instant,
    ) -> Result<(), StoreError> {
        let command = Command::ReaderLease(ReaderLeaseCommand::Update {
            advanced: Vec::new(),
            removed: vec![id],
        });
        self.group.execute_command(&command, deadline).map(drop)
    }

    /// Returns, on the leader, the command that logs advances and removes expired leases: those of
    /// silent readers, and those that keep more than `limit_bytes` and are older than `expired_lsn`.
    pub(crate) fn poll_reader_leases(&self, expired_lsn: Lsn, limit_bytes: u64) -> Option<Command> {
        let mut renewals = self.lock_renewals().ok()?;
        let (mut advanced, mut removed) = (Vec::new(), Vec::new());
        (renewals.by_lease).retain(|id, _| self.database.get_leased_lsn(*id).is_some());
        for (status, timeout) in self.database.list_reader_leases() {
            let (lease, renewal) = (status.lease, renewals.get_renewal(status.lease));
            let is_silent = renewal.time.elapsed() >= timeout;
            let has_advanced = renewal.lsn > lease.lsn;
            let is_too_large =
                !has_advanced && lease.lsn < expired_lsn && status.history_bytes > limit_bytes;
            if !renewal.is_expired && (is_silent || is_too_large) {
                tracing::warn!(?status, is_silent, limit_bytes, "a reader lease expired");
                self.metrics.expired_reader_leases.inc();
                renewal.is_expired = true;
            }
            if renewal.is_expired {
                removed.push(lease.id);
            } else if has_advanced {
                advanced.push((lease.id, renewal.lsn));
            }
        }
        (!advanced.is_empty() || !removed.is_empty()).then_some(Command::ReaderLease(
            ReaderLeaseCommand::Update { advanced, removed },
        ))
    }

    /// Returns the applied LSN once it exceeds `after`, or after `timeout`. Fails if that LSN is not
    /// of `expected_history`, or if `after` is lost (R14).
    pub(crate) fn wait_for_lsn(
        &self,
        expected_history: Option<HistoryId>,
        after: Lsn,
        timeout: Duration,
        deadline: Instant,
    ) -> Result<Lsn, StoreError> {
        self.check_serving()?;
        let at = ReadPoint::At(Lsn(after.0.saturating_add(1)));
        if let Err(StoreError::Lagging { .. }) = self.database.get_view(at, timeout) {
            // A follower that is cut off or stalled would report an idle log indefinitely.
            self.group.check_leadership()?;
        }
        let check_history = || {
            let (history, last_lsn) = self.database.get_history();
            let required_lsn = match expected_history {
                Some(expected) => history.check_id(self.id, expected).map(|()| after)?,
                // The caller may be waiting for a future LSN.
                None => after.min(last_lsn),
            };
            history
                .check_lsn(self.id, required_lsn, last_lsn)
                .map(|()| last_lsn)
        };
        // It may be this replica that lags, or is in an earlier history.
        check_history().or_else(|_| {
            self.group.wait_for_read_barrier(deadline)?;
            check_history()
        })
    }
}
