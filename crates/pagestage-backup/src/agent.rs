//! Archives a database's log in rounds, and takes snapshots beside it (K1, K4, K7).
//!
//! The agent has no local state. After any error, it continues from what the repository has.

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use pagestage_client::{ClientConfig, ClientError, LeaseKeeper, Route, StoreClient};
use pagestage_proto::{
    DatabaseId, LogIdentity, Lsn, ReaderLease, ReaderLeaseId, ReaderLeaseTerms, Request, StoreError,
};

use crate::manifest::{SegmentManifest, SnapshotManifest, Source};
use crate::names::{
    CommitName, HeadName, Point, RangeName, Series, SnapshotName, format_source_path,
};
use crate::parallel::REQUEST_COUNT;
use crate::segment::Tip;
use crate::window::Listing;
use crate::{AgentMetrics, Error, Repository, Result, Timestamp, WindowReport, postgres};

/// Bounds the memory of a segment, and the work that an interruption repeats.
const MAX_SEGMENT_CHANGES: usize = 1 << 16;

/// A snapshot is due early once the log since the last one has this size, and [`MAX_LOG_RATIO`] times that
/// of the snapshot. It then adds at most a quarter to the uploads, and bounds the time of a restore.
const MIN_EARLY_SNAPSHOT_LOG_BYTES: u64 = 16 << 30;
const MAX_LOG_RATIO: u64 = 4;

/// An observation that takes longer is repeated, because its time says little about its LSN.
const MAX_OBSERVATION_DURATION: Duration = Duration::from_secs(1);

const RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RENEWAL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, Clone)]
pub struct AgentOptions {
    /// Needs the database's writer certificate (K6). The agent never attaches.
    pub store: ClientConfig,
    pub database: DatabaseId,
    /// Time between the starts of two rounds.
    pub interval: Duration,
    /// Age of the newest snapshot at which another is due.
    pub snapshot_interval: Duration,
    /// How long the store keeps the unarchived history after the agent has stopped.
    pub lease_timeout: Duration,
}

pub struct Agent {
    pub repository: Repository,
    pub options: AgentOptions,
    pub metrics: AgentMetrics,
}

/// The series to which an agent writes.
pub(crate) struct Archive<'a> {
    pub repository: &'a Repository,
    pub series: Series,
    source: Source,
    pub copied_ranges: OnceLock<BTreeSet<RangeName>>,
}

impl Archive<'_> {
    /// Fails unless the store still has the log of this series, and so had it for all earlier reads (K7).
    pub fn confirm_log(&self, client: &mut StoreClient) -> Result<LogIdentity> {
        let database = self.series.database;
        let identity = client.identify_log(database)?;
        if identity.id != self.source.log_id {
            let url = self.repository.get_url().into();
            Err(Error::ForeignDatabase { url, database })
        } else if identity.history.get_id() != self.series.history {
            Err(Error::HistoryChanged(database))
        } else {
            Ok(identity)
        }
    }

    /// Returns the end of the log, and a time until which it has every acknowledged record.
    fn observe_log(&self, client: &mut StoreClient) -> Result<(LogIdentity, Timestamp)> {
        let time = Timestamp::now();
        let identity = self.confirm_log(client)?;
        if time.elapsed() <= MAX_OBSERVATION_DURATION {
            return Ok((identity, time));
        }
        let time = Timestamp::now();
        Ok((self.confirm_log(client)?, time))
    }

    /// Returns the last point of `listing`, unless its manifest is damaged.
    fn load_tip(&self, listing: &Listing) -> Result<Option<Tip>> {
        let segment = listing
            .segments
            .iter()
            .max_by_key(|segment| segment.point.lsn);
        let snapshot = (listing.snapshots.last()).filter(|snapshot| {
            segment.is_none_or(|segment| segment.point.lsn <= snapshot.point.lsn)
        });
        let result = match (snapshot, segment) {
            (Some(name), _) => (self.repository.read_object(&self.series.format_path(name)))
                .map(|manifest: SnapshotManifest| (name.point, manifest.scan)),
            (None, Some(name)) => (self.repository.read_object(&self.series.format_path(name)))
                .map(|manifest: SegmentManifest| (name.point, manifest.scan)),
            (None, None) => return Ok(None),
        };
        match result {
            Err(error @ Error::DamagedObject { .. }) => {
                tracing::error!(%error, "the backup continues with a new snapshot");
                Ok(None)
            }
            result => result.map(|(point, scan)| Some(Tip { point, scan })),
        }
    }
}

impl Agent {
    /// Makes the current state restorable, and returns its window. The lease stays until its timeout.
    pub fn run_once(&self) -> Result<WindowReport> {
        let series = self.run_session(true)?;
        let window = self.repository.load_listing(series)?.find_windows().pop();
        window
            .as_ref()
            .map(WindowReport::from)
            .ok_or_else(|| Error::NoBackup {
                url: self.repository.get_url().into(),
                database: series.database,
            })
    }

    /// Returns only with an error that needs an operator.
    pub fn run_continuously(&self) -> Error {
        loop {
            if let Err(error) = self.run_session(false) {
                if error.is_permanent() {
                    return error;
                }
                let mut status = self.metrics.0.lock();
                status.error_count += 1;
                let problem = Some(error.to_string());
                if std::mem::replace(&mut status.problem, problem) != status.problem {
                    tracing::warn!(%error, "the backup is delayed, and tries again");
                }
            }
            thread::sleep(RETRY_DELAY);
        }
    }

    fn open_archive(&self, client: &mut StoreClient) -> Result<Archive<'_>> {
        let (repository, database) = (&self.repository, self.options.database);
        // It precedes the request, so a history that another agent adds meanwhile is not taken for a lost one.
        let newest_history = repository.list_histories(database)?.pop();
        let identity = client.identify_log(database)?;
        let path = format_source_path(database);
        let source = match repository.find_object(&path)? {
            Some(source) => source,
            // Nothing shows whose objects those are.
            None if !repository.load_listings(database)?.is_empty() => {
                repository.read_object(&path)?
            }
            None => {
                let (log_id, lease_id) = (identity.id, ReaderLeaseId(rand::random()));
                repository.create_object(&path, Source { log_id, lease_id })?
            }
        };
        let history = identity.history.get_id();
        let archive = Archive {
            repository,
            series: Series { database, history },
            source,
            copied_ranges: OnceLock::new(),
        };
        let mut overrides = archive.confirm_log(client)?.history;
        // Restores would follow that history, and ignore what this agent writes (K8).
        if newest_history > Some(history) {
            let url = repository.get_url().into();
            return Err(Error::HistoryRewound { url, database });
        }
        if !overrides.starts.is_empty() {
            // Before the first snapshot, so that restores stop following the lost history at once (K8).
            overrides.skipped_lsns.clear();
            repository.write_object(&archive.series.format_overrides_path(), &overrides)?;
        }
        Ok(archive)
    }

    /// Runs rounds until an error, or only one.
    fn run_session(&self, is_single_round: bool) -> Result<Series> {
        let mut client = StoreClient::new(&self.options.store)?;
        client.enable_read_pacing();
        let archive = self.open_archive(&mut client)?;
        let listing = self.repository.load_listing(archive.series)?;
        let previous_tip = self.lease_tip(&archive, &mut client, &listing)?;
        let windows = listing.find_windows();
        if let Some((window, snapshot)) = windows.last().zip(listing.snapshots.last()) {
            let mut status = self.metrics.0.lock();
            (status.restorable_time, status.snapshot_time) =
                (window.end_time, snapshot.point.observed_time);
        }
        let window = (windows.last()).filter(|window| {
            previous_tip
                .as_ref()
                .is_some_and(|tip| window.contains_lsn(tip.point.lsn))
        });
        let tip = previous_tip.map_or_else(|| self.begin_window(&archive, &mut client), Ok)?;
        let snapshot = window.and_then(|window| window.snapshots.last().copied());
        let later_segments = (window.zip(snapshot)).map_or(&[][..], |(window, snapshot)| {
            window.get_segments_after(snapshot.point.lsn)
        });
        let observed_time = (listing.heads.iter())
            .filter(|head| head.origin_lsn == tip.point.origin_lsn && head.lsn <= tip.point.lsn)
            .map(|head| head.observed_time)
            .fold(tip.point.observed_time, Timestamp::max);
        let (leased_lsn, is_cancelled) = (AtomicU64::new(tip.point.lsn.0), AtomicBool::new(false));
        let mut lease_client = client.clone();
        client.set_follower_preference(true);
        let mut session = Session {
            agent: self,
            archive: &archive,
            clients: vec![client; REQUEST_COUNT],
            tip,
            observed_time,
            lsn_step: MAX_SEGMENT_CHANGES as u64,
            snapshot,
            log_bytes: later_segments
                .iter()
                .map(|segment| segment.byte_count)
                .sum(),
            leased_lsn: &leased_lsn,
            is_cancelled: &is_cancelled,
        };
        let renewal_interval = MAX_RENEWAL_INTERVAL.min(self.options.lease_timeout / 4);
        thread::scope(|scope| {
            // The thread ends when the sender is dropped.
            let (_sender, receiver) = mpsc::channel::<()>();
            let (archive, leased_lsn) = (&archive, &leased_lsn);
            scope.spawn(move || {
                while receiver.recv_timeout(renewal_interval) == Err(RecvTimeoutError::Timeout) {
                    lease_client.poll_cluster_map();
                    // The next round notices an expiry.
                    let _ = renew_lease(archive, &mut lease_client, Lsn(leased_lsn.load(Relaxed)));
                    self.metrics.0.lock().written_bytes = self.repository.count_written_bytes();
                }
            });
            let result = session.run_rounds(scope, is_single_round);
            is_cancelled.store(true, Relaxed);
            result.map(|()| archive.series)
        })
    }

    fn acquire_lease(
        &self,
        archive: &Archive<'_>,
        client: &mut StoreClient,
        lsn: Option<Lsn>,
    ) -> Result<(), ClientError> {
        let terms = ReaderLeaseTerms {
            id: archive.source.lease_id,
            lsn,
            name: "backup".into(),
            timeout_ms: self
                .options
                .lease_timeout
                .as_millis()
                .try_into()
                .unwrap_or(u32::MAX),
        };
        let database = self.options.database;
        (client.send_request(
            Route::Leader(database),
            &Request::AcquireReaderLease { database, terms },
        ))
        .map(drop)
    }

    /// Returns the end of the archived log, if the store still has the later records.
    fn lease_tip(
        &self,
        archive: &Archive<'_>,
        client: &mut StoreClient,
        listing: &Listing,
    ) -> Result<Option<Tip>> {
        // The names have this LSN, so the check does not depend on an intact manifest.
        let segment_lsns = listing.segments.iter().map(|name| name.point.lsn);
        let snapshot_lsn = listing.snapshots.last().map(|name| name.point.lsn);
        let Some(backup_lsn) = segment_lsns.chain(snapshot_lsn).max() else {
            return Ok(None);
        };
        let database = self.options.database;
        check_continuation(database, &archive.confirm_log(client)?, backup_lsn)?;
        let Some(tip) = archive.load_tip(listing)? else {
            return Ok(None);
        };
        // An existing lease can be at a later LSN.
        match (self.acquire_lease(archive, client, Some(backup_lsn)))
            .and_then(|()| client.list_changes(database, backup_lsn, backup_lsn))
        {
            Err(ClientError::Store(StoreError::HistoryReclaimed { .. })) => {
                tracing::warn!(%backup_lsn, "the store has reclaimed later records, so the backup has a gap until the next snapshot");
                self.metrics.0.lock().gap_count += 1;
                Ok(None)
            }
            result => Ok(result.map(|_| Some(tip))?),
        }
    }

    /// Leases the end of the log, and returns it.
    fn begin_window(&self, archive: &Archive<'_>, client: &mut StoreClient) -> Result<Tip> {
        let database = self.options.database;
        self.acquire_lease(archive, client, None)?;
        let (identity, observed_time) = archive.observe_log(client)?;
        let lsn = identity.last_lsn;
        renew_lease(archive, client, lsn)?;
        let scan = postgres::scan_stored_wal(client, database, lsn)?;
        let point = Point {
            lsn,
            origin_lsn: lsn,
            observed_time,
            wal_end: scan.get_wal_end(),
            mark_time: Timestamp(scan.get_last_time()),
        };
        Ok(Tip { point, scan })
    }
}

/// Fails if the log has lost the record at `backup_lsn` without beginning another history (K7).
fn check_continuation(database: DatabaseId, identity: &LogIdentity, backup_lsn: Lsn) -> Result<()> {
    (identity
        .history
        .check_lsn(database, backup_lsn, identity.last_lsn))
    .map_err(|_| Error::LogRewound {
        database,
        backup_lsn,
    })
}

fn renew_lease(archive: &Archive<'_>, client: &mut StoreClient, lsn: Lsn) -> Result<()> {
    let (database, id) = (archive.series.database, archive.source.lease_id);
    Ok(client
        .renew_reader_lease(ReaderLease { database, id, lsn })
        .map(drop)?)
}

struct Session<'a> {
    agent: &'a Agent,
    archive: &'a Archive<'a>,
    clients: Vec<StoreClient>,
    tip: Tip,
    /// The time of the last complete round, until which `tip` has every acknowledged record.
    observed_time: Timestamp,
    /// The most LSNs of the next segment.
    lsn_step: u64,
    /// The newest one from which the segments lead to `tip`.
    snapshot: Option<SnapshotName>,
    /// The size of the segments since the start of the last snapshot.
    log_bytes: u64,
    leased_lsn: &'a AtomicU64,
    /// Ends the snapshot in progress.
    is_cancelled: &'a AtomicBool,
}

type SnapshotThread<'scope> = ScopedJoinHandle<'scope, Result<Option<SnapshotName>>>;

impl<'a> Session<'a> {
    fn run_rounds<'scope>(
        &mut self,
        scope: &'scope Scope<'scope, '_>,
        is_single_round: bool,
    ) -> Result<()>
    where
        'a: 'scope,
    {
        let mut snapshot_thread: Option<SnapshotThread<'scope>> = None;
        loop {
            let start_time = Instant::now();
            self.archive_log()?;
            if snapshot_thread.is_none() && self.is_snapshot_due() {
                snapshot_thread = Some(self.start_snapshot(scope)?);
            }
            // The first snapshot of a small database is restorable without a second round.
            let deadline = start_time + self.agent.options.interval;
            while self.snapshot.is_none()
                && Instant::now() < deadline
                && snapshot_thread
                    .as_ref()
                    .is_some_and(|thread| !thread.is_finished())
            {
                thread::sleep(Duration::from_millis(10));
            }
            if let Some(thread) =
                snapshot_thread.take_if(|thread| is_single_round || thread.is_finished())
            {
                let newest = thread
                    .join()
                    .unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
                let lsns = self.tip.point.origin_lsn..=self.tip.point.lsn;
                // That of another agent can be outside this agent's log.
                self.snapshot = newest
                    .filter(|snapshot| lsns.contains(&snapshot.point.lsn))
                    .or(self.snapshot);
            }
            self.write_head()?;
            if is_single_round {
                return Ok(());
            }
            thread::sleep(deadline.saturating_duration_since(Instant::now()));
        }
    }

    /// Archives the records that the log has now.
    fn archive_log(&mut self) -> Result<()> {
        let (archive, database) = (self.archive, self.archive.series.database);
        let (identity, observed_time) = archive.observe_log(&mut self.clients[0])?;
        check_continuation(database, &identity, self.tip.point.lsn)?;
        let last_lsn = identity.last_lsn;
        while self.tip.point.lsn < last_lsn {
            let after_lsn = self.tip.point.lsn;
            let mut lsn = (identity.history)
                .round_down(last_lsn.min(Lsn(after_lsn.0.saturating_add(self.lsn_step))));
            let mut changes = self.clients[0].list_changes(database, after_lsn, lsn)?;
            if let Some(last) = changes.get(MAX_SEGMENT_CHANGES) {
                lsn = last.lsn;
                changes.retain(|change| change.lsn <= lsn);
                self.lsn_step = 2 * (lsn.0 - after_lsn.0);
            } else if lsn < last_lsn {
                // This also crosses skipped LSNs.
                self.lsn_step = self.lsn_step.saturating_mul(2);
                if changes.is_empty() {
                    continue;
                }
            }
            let time = if lsn == last_lsn {
                observed_time
            } else {
                Timestamp::default()
            };
            self.log_bytes += archive
                .write_segment(&mut self.clients, &mut self.tip, changes, (lsn, time))?
                .byte_count;
            self.leased_lsn.store(lsn.0, Relaxed);
            self.lsn_step = self.lsn_step.min(2 * MAX_SEGMENT_CHANGES as u64);
            if lsn < last_lsn {
                self.write_head()?;
            }
        }
        (self.tip.point.observed_time, self.observed_time) = (observed_time, observed_time);
        renew_lease(archive, &mut self.clients[0], last_lsn)
    }

    fn is_snapshot_due(&self) -> bool {
        self.snapshot.is_none_or(|snapshot| {
            snapshot.point.observed_time.elapsed() >= self.agent.options.snapshot_interval
                || self.log_bytes
                    >= MIN_EARLY_SNAPSHOT_LOG_BYTES.max(MAX_LOG_RATIO * snapshot.byte_count)
        })
    }

    fn start_snapshot<'scope>(
        &mut self,
        scope: &'scope Scope<'scope, '_>,
    ) -> Result<SnapshotThread<'scope>>
    where
        'a: 'scope,
    {
        let (archive, is_cancelled, client) =
            (self.archive, self.is_cancelled, self.clients[0].clone());
        let Tip { point, scan } = self.tip.clone();
        // The agent's own lease moves on with the log.
        let lease = LeaseKeeper::acquire(
            &client,
            archive.series.database,
            Some(point.lsn),
            "backup snapshot",
        )?;
        self.log_bytes = 0;
        Ok(scope.spawn(move || {
            let _lease = lease;
            tracing::info!(lsn = %point.lsn, "a snapshot begins");
            let result = archive.take_snapshot(&client, point, scan, is_cancelled);
            result.inspect(|_| tracing::info!(lsn = %point.lsn, "the snapshot is complete"))
        }))
    }

    /// Records that `tip` is restorable, if it is.
    fn write_head(&self) -> Result<()> {
        let (archive, mut point) = (self.archive, self.tip.point);
        // After an idle period only the head has this time, and an incomplete round must keep it (P8).
        point.observed_time = self.observed_time;
        if let Some(snapshot) = self.snapshot {
            // Pruning keeps it. A repository that was emptied or unmounted would still accept the head.
            let commit_path = archive.series.format_path(&CommitName(snapshot.sequence));
            archive.repository.read_object::<Point>(&commit_path)?;
            (archive.repository).write_object(
                &archive.series.format_path(&HeadName(point.origin_lsn)),
                &point,
            )?;
            let mut status = self.agent.metrics.0.lock();
            status.restorable_time = status.restorable_time.max(point.get_time());
            status.snapshot_time = snapshot.point.observed_time;
            status.problem = None;
        }
        Ok(())
    }
}
