//! What the kinds of start have in common: the states that they gather, and the files that they write.

use std::ops::Range;
use std::path::Path;

use pagestage_client::StoreClient;
use pagestage_proto::{DatabaseHistory, Lsn, PAGE_SIZE};

use super::{Refusal, legacy};
use crate::layout::CONTROL_RELATION;
use crate::state_file::RunState;
use crate::{Control, FollowedHistory, FollowedRun, Result, Snapshot, StoredControl};

/// A store database at one LSN.
#[derive(Debug, Clone)]
pub struct StoreState {
    pub lsn: Lsn,
    pub control: StoredControl,
    /// Whether it has a relation other than that of the control page.
    pub has_relations: bool,
    pub wal_end: u64,
    /// The position on which a store without a current control page depends.
    pub legacy_wal_end: u64,
    pub history: DatabaseHistory,
}

impl StoreState {
    /// `history` must be from after `snapshot`. A promotion and the restore of a primary do not use it.
    pub fn read(
        client: &mut StoreClient,
        snapshot: &Snapshot,
        history: DatabaseHistory,
    ) -> Result<Self> {
        Ok(Self {
            lsn: snapshot.lsn,
            control: snapshot.control,
            has_relations: (snapshot.relations.keys()).any(|&number| number != CONTROL_RELATION),
            wal_end: match snapshot.control {
                // Its relations are those of another program.
                StoredControl::Missing => 0,
                _ => snapshot.find_wal_end(client)?,
            },
            legacy_wal_end: legacy::get_wal_position(snapshot),
            history,
        })
    }

    pub(super) fn get_current_control(&self) -> Option<Control> {
        match self.control {
            StoredControl::Current(control) => Some(control),
            _ => None,
        }
    }
}

impl StoredControl {
    /// Fails unless this is the current control page of the server with `system_id`.
    pub fn get_control(&self, system_id: u64) -> Result<Control, Refusal> {
        match self {
            Self::Current(control) if control.system_id == system_id => Ok(*control),
            Self::Current(_) => Err(Refusal::ForeignDatabase),
            _ => Err(Refusal::NoBaseCopy),
        }
    }
}

/// The fields of `pg_control` on which a start depends.
#[derive(Debug, Default, Clone, Copy)]
pub struct ControlFile {
    pub system_id: u64,
    /// The server replays nothing after a clean shutdown.
    pub is_shut_down: bool,
    pub checkpoint_position: u64,
    pub redo_position: u64,
    pub timeline: u32,
    pub min_recovery_position: u64,
    pub min_recovery_timeline: u32,
    pub segment_bytes: u64,
    pub has_checksums: bool,
    pub is_wal_level_minimal: bool,
}

impl ControlFile {
    /// Returns the end of the record before the checkpoint's, from which a page header can separate it.
    pub(super) fn get_end_before_checkpoint(&self) -> u64 {
        const SEGMENT_HEADER_BYTES: u64 = 40;
        const PAGE_HEADER_BYTES: u64 = 24;
        match self.checkpoint_position {
            position if position % self.segment_bytes == SEGMENT_HEADER_BYTES => {
                position - SEGMENT_HEADER_BYTES
            }
            position if position % PAGE_SIZE as u64 == PAGE_HEADER_BYTES => {
                position - PAGE_HEADER_BYTES
            }
            position => position,
        }
    }

    /// Fails if the server would overwrite the records after its shutdown checkpoint (W9).
    pub fn check_shutdown_ends_wal(&self, wal: &LocalWal) -> Result<(), Refusal> {
        match self.is_shut_down && wal.last_record.start > self.checkpoint_position {
            true => Err(Refusal::ControlFileOutdated(self.checkpoint_position)),
            false => Ok(()),
        }
    }
}

/// The WAL in `pg_wal`, from the redo position on.
#[derive(Debug, Default, Clone)]
pub struct LocalWal {
    /// The position at which the server will continue the WAL.
    pub end: u64,
    /// The end of the last complete record.
    pub last_record_end: u64,
    /// The positions of that record, without the padding of a segment switch.
    pub last_record: Range<u64>,
    /// The highest LSN of the store that a record names.
    pub required_lsn: Lsn,
}

/// New contents of a file that ties the data directory to the store.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StateFile {
    Run(RunState),
    FollowedRun(FollowedRun),
    FollowedHistory(FollowedHistory),
}

impl StateFile {
    /// Replaces the file atomically and durably.
    pub fn write(&self, data_directory: &Path) -> Result<()> {
        match self {
            Self::Run(state) => state.write(data_directory),
            Self::FollowedRun(run) => run.write(data_directory),
            Self::FollowedHistory(history) => history.write(data_directory),
        }
    }
}
