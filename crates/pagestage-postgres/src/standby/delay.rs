//! Continues `recovery_min_apply_delay`, or the replay to a recovery target, after a restart (W8).
//!
//! A start replays at once the WAL that the store has at its base LSN. A delayed standby therefore
//! keeps a second lease, which outlasts the server, and starts from the last LSN whose WAL it has
//! already replayed. Nothing here calls into the server.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use pagestage_client::{ClientError, StoreClient};
use pagestage_pgdata::start::standby::StartingBase;
use pagestage_pgdata::{Snapshot, state_file};
use pagestage_proto::{
    DatabaseHistory, DatabaseId, Lsn, MAX_READER_LEASE_TIMEOUT, ReaderLease, ReaderLeaseId,
    StoreError,
};
use pgrx::pg_sys;

use crate::error::Result;
use crate::shared::control_file;
use crate::shared::node::Node;

/// Has the ID of the lease. It exists while the standby is delayed.
const LEASE_PATH: &str = "pagestage/delay-lease";

const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);

/// Returns whether a setting keeps replay from WAL that exists. A recovery target counts, because it
/// replaces the delay when an operator recovers data from a delayed standby.
fn is_delay_set() -> bool {
    // SAFETY: reads aligned integers, which only a reload in the main thread changes.
    unsafe {
        (&raw const pg_sys::recovery_min_apply_delay).read_volatile() > 0
            || (&raw const pg_sys::recoveryTarget).read_volatile()
                != pg_sys::RecoveryTargetType::RECOVERY_TARGET_UNSET
    }
}

pub fn load_starting_base(node: &Node) -> StartingBase {
    use StartingBase::*;
    [Latest, Replayed, Expired][node.header.receiver.starting_base.load(SeqCst) as usize]
}

pub fn store_starting_base(node: &Node, base: StartingBase) {
    (node.header.receiver.starting_base).store(base as u64, SeqCst);
}

pub struct DelayLease {
    database: DatabaseId,
    name: String,
    id: Option<ReaderLeaseId>,
    next_renewal_time: Instant,
}

impl DelayLease {
    /// `standby_name` is that of the standby's other lease.
    pub fn open(database: DatabaseId, standby_name: &str) -> Result<Self> {
        let [id] = state_file::read_numbers(Path::new(LEASE_PATH))?;
        Ok(Self {
            database,
            name: format!("delayed {standby_name}"),
            id: (id != 0).then_some(ReaderLeaseId(id)),
            next_renewal_time: Instant::now(),
        })
    }

    /// Returns whether the standby has run with a delay, and still has one.
    pub fn is_resumable(&self) -> bool {
        self.id.is_some() && is_delay_set()
    }

    /// Advances the lease to at least `lsn`, and returns its LSN; `None` if it has expired.
    fn renew(&self, client: &mut StoreClient, lsn: Lsn) -> Result<Option<Lsn>> {
        let (Some(id), database) = (self.id, self.database) else {
            return Ok(None);
        };
        match client.renew_reader_lease(ReaderLease { database, id, lsn }) {
            Err(ClientError::Store(StoreError::ReaderLeaseExpired { .. })) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    /// Returns the base LSN that continues the delay, or `None` if the lease has expired.
    ///
    /// The store had the pages of a checkpoint before it had the checkpoint's record. The result
    /// therefore has every change before the restartpoint, also where no WAL record names such an LSN.
    pub fn find_base_lsn(&self, client: &mut StoreClient) -> Result<Option<Lsn>> {
        let Some(leased_lsn) = self.renew(client, Lsn(0))? else {
            return Ok(None);
        };
        let control_file = control_file::read_control_file()?.1;
        let replayed_end = control_file.minRecoveryPoint.max(control_file.checkPoint);
        let lsns = leased_lsn..=client.get_latest_lsn(self.database)?;
        find_last_lsn(&client.get_history(self.database)?, lsns, |lsn| {
            Ok(read_snapshot(client, self.database, lsn)?.find_wal_end(client)? <= replayed_end)
        })
        .map(Some)
    }

    /// Acquires, renews or releases the lease, according to the current setting.
    pub fn update(&mut self, client: &mut StoreClient, base_lsn: Lsn) -> Result<()> {
        if !is_delay_set() {
            return self.release(client);
        }
        if self.id.is_none() || Instant::now() >= self.next_renewal_time {
            if self.renew(client, base_lsn)?.is_none() {
                let lsn = Some(base_lsn);
                let lease = client.acquire_reader_lease(
                    self.database,
                    lsn,
                    &self.name,
                    MAX_READER_LEASE_TIMEOUT,
                )?;
                state_file::write_numbers(Path::new(LEASE_PATH), &[lease.id.0])?;
                self.id = Some(lease.id);
            }
            self.next_renewal_time = Instant::now() + RENEWAL_INTERVAL;
        }
        Ok(())
    }

    pub fn release(&mut self, client: &mut StoreClient) -> Result<()> {
        if let Some(id) = self.id.take() {
            state_file::remove_file(Path::new(LEASE_PATH))?;
            let (database, lsn) = (self.database, Lsn(0));
            // After an error, the lease expires by itself.
            let _ = client.release_reader_lease(ReaderLease { database, id, lsn });
        }
        Ok(())
    }
}

/// Returns the state at `lsn` as a standby may read it.
pub fn read_snapshot(client: &mut StoreClient, database: DatabaseId, lsn: Lsn) -> Result<Snapshot> {
    let mut snapshot = Snapshot::read(client, database, lsn)?;
    snapshot.hide_unrestorable_wal();
    Ok(snapshot)
}

/// Returns the last of `lsns` that is accepted, or else the first. The accepted ones must come first.
/// It omits the LSNs that `history` has skipped (R14).
pub fn find_last_lsn(
    history: &DatabaseHistory,
    lsns: RangeInclusive<Lsn>,
    mut is_accepted: impl FnMut(Lsn) -> Result<bool>,
) -> Result<Lsn> {
    let (mut low, mut high) = (lsns.start().0, lsns.end().0);
    while low < high {
        let middle = low + (high - low).div_ceil(2);
        match is_accepted(history.round_down(Lsn(middle)))? {
            true => low = middle,
            false => high = middle - 1,
        }
    }
    Ok(history.round_down(Lsn(low)))
}
