//! The service of a standby: it holds the lease, and writes the store's WAL to `pg_wal`.
//!
//! It runs outside the main thread, so it calls into the server only to set a latch. The WAL is not
//! synced before a promotion, because a standby's start fetches again what is missing.

use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::{Duration, Instant};

use pagestage::{ReadOnlyNode, ReadOnlyService, StorageManager};
use pagestage_client::{ClientError, StoreClient};
use pagestage_pgdata::layout::WAL_RELATION_BYTES;
use pagestage_pgdata::start::standby::StartingBase;
use pagestage_pgdata::{Control, FollowedHistory, FollowedRun};
use pagestage_proto::{Lsn, StoreError};
use prometheus_client::registry::Registry;

use crate::error::{Error, PathContext, Result};
use crate::shared::node::{self, Node};
use crate::shared::state::{Flag, Phase, ServiceStatus};
use crate::shared::{read_only, store_client};
use crate::standby::delay::{self, DelayLease};
use crate::standby::feedback;
use crate::standby::statistics::StandbyCollector;
use crate::wal;
use crate::wal::files::WalFiles;

/// The longest wait for new WAL, and so the delay of a promotion or shutdown.
const POLL_TIMEOUT: Duration = Duration::from_millis(100);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// Bounds the requests with which each standby follows a busy primary.
const MIN_ROUND_DURATION: Duration = Duration::from_millis(5);

unsafe extern "C-unwind" {
    /// Declared without `pgrx`'s guard, which allows only the main thread.
    fn WakeupRecovery();
}

/// What remains of a standby's service when its promotion begins.
pub struct Follower {
    attachment: ReadOnlyNode,
    service: ReadOnlyService,
    delay_lease: DelayLease,
}

impl Follower {
    /// Leases the state from which the startup process then recovers.
    pub fn start(node: &Node) -> Result<Self> {
        let (_, config) = node.read_only.as_ref().ok_or(Error::NotStandby)?;
        let attachment =
            read_only::attach_node(node, StorageManager::attach(&node.region, node.config)?)?;
        let delay_lease = DelayLease::open(node.config.database, &config.name)?;
        let service = store_client::retry_start(|| -> Result<_> {
            let mut base_lsn = None;
            if delay_lease.is_resumable() {
                base_lsn = delay_lease.find_base_lsn(&mut node.config.create_store_client()?)?;
                let base = base_lsn.map_or(StartingBase::Expired, |_| StartingBase::Replayed);
                delay::store_starting_base(node, base);
            }
            Ok(ReadOnlyService::start_at(
                attachment.clone(),
                config,
                base_lsn,
            )?)
        })?;
        node.header
            .receiver
            .contact_time_ms
            .store(node::get_time_ms(), SeqCst);
        node.enter_phase(Phase::BaseLeased);
        Ok(Self {
            attachment,
            service,
            delay_lease,
        })
    }

    pub fn register_metrics(&self, node: &'static Node, registry: &mut Registry) {
        self.service.register_metrics(registry);
        registry.register_collector(Box::new(StandbyCollector(node, self.attachment.clone())));
    }

    /// Returns when the startup process has replayed the last WAL of a fenced primary, or when
    /// the server stops.
    pub fn receive_wal(&mut self, node: &Node, segment_bytes: u64) -> Result<()> {
        let mut client = self.service.create_client();
        client.set_timeout(Some(REQUEST_TIMEOUT));
        client.set_follower_preference(true);
        let mut lsn = Lsn(0);
        let (mut tracker, mut history) = (RunTracker::default(), None);
        while !node.has_reached(Phase::DirectoryAccepted)
            && node.get_service_status() != ServiceStatus::Stopping
        {
            self.service.check_health()?;
            if let Some(report) = feedback::take_report() {
                self.service.set_report(report.encode());
            }
            let start_time = Instant::now();
            if node.has_reached(Phase::Following) {
                lsn = lsn.max(Lsn(node.header.receiver.fetched_lsn.load(SeqCst)));
                let history = match &mut history {
                    Some(history) => history,
                    None => history.insert(HistoryTracker::read(lsn)?),
                };
                let base_lsn = self.attachment.get_statistics().base_lsn;
                let result = (self.delay_lease.update(&mut client, base_lsn)).and_then(|()| {
                    receive_round(node, &mut client, &mut tracker, history, lsn, segment_bytes)
                });
                match result {
                    Ok(received_lsn) => lsn = received_lsn,
                    Err(Error::DataDirectory(pagestage_pgdata::Error::Client(
                        error @ ClientError::Timeout { .. },
                    ))) => {
                        tracing::warn!(%error, "waiting for the page store")
                    }
                    Err(error) => return Err(error),
                }
            }
            thread::sleep(MIN_ROUND_DURATION.saturating_sub(start_time.elapsed()));
        }
        if node.has_reached(Phase::DirectoryAccepted) {
            self.delay_lease.release(&mut client)?;
        } else if let Some(history) = history {
            history.record_stop()?;
        }
        self.service.prepare_promotion();
        Ok(())
    }

    /// Waits for the promotion, releases the lease, and moves the overlay to the store.
    pub fn drain_overlay(self, node: &Node) -> Result<()> {
        while !node.has_reached(Phase::Promoted) {
            thread::sleep(MIN_ROUND_DURATION);
        }
        drop(self.service);
        self.attachment.drain_overlay()?;
        node.set_flag(Flag::OverlayDrained);
        Ok(())
    }
}

/// Keeps the [`FollowedHistory`] current.
struct HistoryTracker {
    followed: FollowedHistory,
    /// The greatest LSN whose WAL may be in `pg_wal`, also from a round that has failed.
    last_lsn: Lsn,
    owner_check_time: Instant,
}

impl HistoryTracker {
    /// The startup process has written the file, and has fetched the WAL up to `last_lsn`.
    fn read(last_lsn: Lsn) -> Result<Self> {
        let followed = FollowedHistory::read(Path::new(""))?;
        Ok(Self {
            followed,
            last_lsn,
            owner_check_time: Instant::now(),
        })
    }

    /// Waits for the log to pass `known_lsn`. Fails if the store has lost an LSN that this returned.
    fn wait_for_lsn(
        &mut self,
        node: &Node,
        client: &mut StoreClient,
        known_lsn: Lsn,
    ) -> Result<Lsn> {
        let database = node.config.database;
        match client.wait_for_lsn_in_history(
            database,
            Some(self.followed.id),
            known_lsn,
            POLL_TIMEOUT,
        ) {
            Err(ClientError::Store(StoreError::HistoryChanged {
                history, fork_lsn, ..
            })) if self.last_lsn <= fork_lsn => {
                // The primary may now write other WAL at positions that an archive has (W11).
                node.header.export.is_permitted.store(0, SeqCst);
                self.followed.id = history;
                self.followed.write(Path::new(""))?;
                Ok(known_lsn)
            }
            Err(ClientError::Store(
                StoreError::HistoryChanged { .. } | StoreError::LsnInFuture { .. },
            )) => Err(Error::HistoryDiverged(database)),
            result => {
                let lsn = result?;
                self.last_lsn = self.last_lsn.max(lsn);
                if !wal::fork::is_export_permitted(node)
                    && self.owner_check_time.elapsed() >= wal::fork::HISTORY_CHECK_INTERVAL
                {
                    self.owner_check_time = Instant::now();
                    wal::fork::follow_owner(node, client, self.followed.id, lsn)?;
                }
                Ok(lsn)
            }
        }
    }

    /// Lets the next start prove that an override has lost nothing that the standby has.
    fn record_stop(mut self) -> Result<()> {
        self.followed.last_lsn = Some(self.last_lsn);
        Ok(self.followed.write(Path::new(""))?)
    }
}

/// Keeps the [`FollowedRun`] current.
#[derive(Default)]
struct RunTracker {
    /// The contents of the file, once they have been read.
    run: Option<FollowedRun>,
    /// The control page can name an earlier run before this LSN.
    lsn: Lsn,
}

impl RunTracker {
    /// Fails unless `control`, which is from `lsn`, continues the received WAL. `prepare_run` precedes
    /// the first WAL of another run.
    fn follow_run(
        &mut self,
        node: &Node,
        control: &Control,
        lsn: Lsn,
        prepare_run: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        if self.run.is_none() {
            self.run = FollowedRun::read(Path::new(""))?;
        }
        if let Some(previous) = self.run.filter(|run| run.run_id != control.run_id) {
            let received_end = node.header.receiver.received_end.load(SeqCst);
            if !previous.is_continued_by(control, u64::MAX, received_end) {
                return Err(Error::HistoryDiverged(node.config.database));
            }
            prepare_run()?;
            let run = FollowedRun {
                run_id: control.run_id,
                ..previous
            };
            run.write(Path::new(""))?;
            (self.run, self.lsn) = (Some(run), lsn);
        }
        Ok(())
    }
}

/// Waits for the log to pass `known_lsn`, and returns the LSN whose WAL is then in `pg_wal`.
fn receive_round(
    node: &Node,
    client: &mut StoreClient,
    tracker: &mut RunTracker,
    history: &mut HistoryTracker,
    known_lsn: Lsn,
    segment_bytes: u64,
) -> Result<Lsn> {
    let (database, progress) = (node.config.database, &node.header.receiver);
    let lsn = history.wait_for_lsn(node, client, known_lsn)?;
    progress.contact_time_ms.store(node::get_time_ms(), SeqCst);
    if lsn <= known_lsn || lsn < tracker.lsn {
        return Ok(known_lsn);
    }
    let control = pagestage_pgdata::read_control(client, database, lsn)?;
    if let Some(control) = &control {
        // The new primary may write other WAL at positions that an archive has (W11).
        let follow_owner = || wal::fork::follow_owner(node, client, history.followed.id, lsn);
        tracker.follow_run(node, control, lsn, follow_owner)?;
    }
    let files = WalFiles::new(node.header.timeline.load(SeqCst), segment_bytes);
    let mut has_more = true;
    while has_more {
        let received_end = progress.received_end.load(SeqCst);
        let end = pagestage_pgdata::receive_wal(
            client,
            database,
            lsn,
            control.as_ref(),
            received_end,
            |start, bytes| {
                // After a failed round, `lsn` can be older than the WAL that has been received.
                let known_length = (received_end.saturating_sub(start) as usize).min(bytes.len());
                (files.write_at(start + known_length as u64, &bytes[known_length..]))
                    .with_path("write a segment in", wal::files::DIRECTORY)
            },
        )?;
        progress.received_end.store(end, SeqCst);
        // SAFETY: it sets a latch, which is safe in any thread.
        unsafe { WakeupRecovery() };
        has_more = end > received_end && end.is_multiple_of(WAL_RELATION_BYTES);
    }
    Ok(lsn)
}
