//! The state of a server, from the creation of its shared memory to a shutdown or reset.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{AcqRel, Acquire};

use pagestage_shmem::shared_struct;

/// How far the start has come. Each phase implies those before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    Starting,
    /// The service of a standby holds its lease.
    BaseLeased,
    /// The startup process of a standby has fetched the WAL up to the leased LSN, and the service
    /// receives the rest.
    Following,
    /// The startup process has begun a run, so the service may attach.
    DirectoryAccepted,
    /// The service runs, and the store matches the data directory.
    ServiceReady,
    /// The sessions of a former standby use the storage manager.
    Promoted,
    /// Recovery has resolved the intents and restored the unlogged relations.
    StartupComplete,
    /// The store has all that a restore needs.
    BaseCopyStored,
}

impl Phase {
    const ALL: [Self; 8] = [
        Self::Starting,
        Self::BaseLeased,
        Self::Following,
        Self::DirectoryAccepted,
        Self::ServiceReady,
        Self::Promoted,
        Self::StartupComplete,
        Self::BaseCopyStored,
    ];

    /// A server that has started as a primary skips the phases of a standby.
    fn get_next(self, has_started_as_standby: bool) -> Option<Self> {
        Self::ALL.into_iter().find(|&phase| {
            let is_standby_phase =
                matches!(phase, Self::BaseLeased | Self::Following | Self::Promoted);
            phase > self && (has_started_as_standby || !is_standby_phase)
        })
    }
}

/// Why the service ends before the node runs. A status never replaces one that is listed after it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ServiceStatus {
    Active,
    /// The startup process of a standby waits for the service to reset the server.
    ResetRequested,
    /// The server shuts down.
    Stopping,
    /// The service has exited without a reset.
    Failed,
}

impl ServiceStatus {
    const ALL: [Self; 4] = [
        Self::Active,
        Self::ResetRequested,
        Self::Stopping,
        Self::Failed,
    ];
}

/// Facts that are not ordered with the phases. None is ever cleared.
#[derive(Clone, Copy)]
pub enum Flag {
    ShutdownCheckpointComplete,
    /// The store has the pages that the server replayed as a standby.
    OverlayDrained,
    /// With the current settings, a standby could not start from the previous run's base copy.
    SettingsLowered,
    /// This start has found a tablespace that was moved by its link.
    TablespaceMoved,
    /// A drop could not create the file that reserves its file number.
    ReservationFailed,
    /// The standby has begun to accept queries.
    HotStandbyActive,
}

shared_struct! {
    pub struct ServerState {
        phase: AtomicU32,
        service_status: AtomicU32,
        flags: AtomicU32,
    }
}

impl ServerState {
    pub fn get_phase(&self) -> Phase {
        Phase::ALL[self.phase.load(Acquire) as usize]
    }

    /// Panics unless `phase` is the next one.
    pub fn enter_phase(&self, phase: Phase, has_started_as_standby: bool) {
        let previous = Phase::ALL[self.phase.fetch_max(phase as u32, AcqRel) as usize];
        assert_eq!(
            previous.get_next(has_started_as_standby),
            Some(phase),
            "after {previous:?}"
        );
    }

    pub fn get_service_status(&self) -> ServiceStatus {
        ServiceStatus::ALL[self.service_status.load(Acquire) as usize]
    }

    pub fn set_service_status(&self, status: ServiceStatus) {
        self.service_status.fetch_max(status as u32, AcqRel);
    }

    pub fn set_flag(&self, flag: Flag) {
        self.flags.fetch_or(1 << flag as u32, AcqRel);
    }

    pub fn has_flag(&self, flag: Flag) -> bool {
        self.flags.load(Acquire) & (1 << flag as u32) != 0
    }
}
