//! What the starts of a primary and a standby gather from the data directory, and their common steps.

use pagestage_client::StoreClient;
use pagestage_pgdata::start::{ControlFile, LocalWal, Refusal};
use pagestage_pgdata::{Snapshot, StoredControl, layout};
use pgrx::pg_sys::{ControlFileData, DBState};
use pgrx::prelude::*;

use crate::error::{Error, PathContext, Result};
use crate::shared::node;
use crate::shared::store_client::retry_on_timeout;
use crate::storage::tablespace;
use crate::wal;
use crate::wal::files::WalFiles;
use crate::wal::scan::WalSummary;

pub fn convert_refusal(refusal: Refusal) -> Error {
    let database = node::get_node().config.database;
    match refusal {
        Refusal::ForeignDatabase => Error::ForeignDatabase(database),
        Refusal::NoBaseCopy => pagestage_pgdata::Error::NoBaseCopy(database).into(),
        Refusal::RunMismatch => Error::RunMismatch(database),
        Refusal::NotStandby => Error::NotStandby,
        Refusal::UnstoredChanges => Error::UnstoredChanges,
        Refusal::NotPromoted => Error::NotPromoted,
        Refusal::WalTooShort {
            wal_end,
            store_position,
        } => Error::WalTooShort {
            database,
            wal_end,
            store_position,
        },
        Refusal::CheckpointMissing(position) => Error::CheckpointMissing(position),
        Refusal::ControlFileOutdated(position) => Error::ControlFileOutdated(position),
        Refusal::TimelineSwitch(timeline) => Error::TimelineSwitch(timeline),
        Refusal::RecoverySkipped => Error::RecoverySkipped,
        Refusal::DelayLost(reason) => Error::DelayLost(reason),
        Refusal::HistoryDiverged => Error::HistoryDiverged(database),
        Refusal::WalReclaimed(position) => {
            pagestage_pgdata::Error::WalReclaimed { database, position }.into()
        }
        Refusal::IncompleteReplay => Error::IncompleteReplay,
    }
}

pub fn open_wal_files(control_file: &ControlFileData) -> WalFiles {
    WalFiles::new(
        control_file.checkPointCopy.ThisTimeLineID,
        control_file.xlog_seg_size.into(),
    )
}

pub struct DataDirectory<'a> {
    pub control_file: &'a mut ControlFileData,
    pub wal: WalSummary,
}

impl<'a> DataDirectory<'a> {
    pub fn open(control_file: &'a mut ControlFileData) -> Result<Self> {
        let mut directory = Self {
            control_file,
            wal: WalSummary::default(),
        };
        directory.scan_wal()?;
        Ok(directory)
    }

    pub fn scan_wal(&mut self) -> Result<()> {
        let redo_position = self.control_file.checkPointCopy.redo;
        self.wal = wal::scan::scan_wal(open_wal_files(self.control_file), redo_position)?;
        Ok(())
    }

    pub fn describe_control_file(&self) -> ControlFile {
        let file = &*self.control_file;
        ControlFile {
            system_id: file.system_identifier,
            is_shut_down: file.state == DBState::DB_SHUTDOWNED,
            checkpoint_position: file.checkPoint,
            redo_position: file.checkPointCopy.redo,
            timeline: file.checkPointCopy.ThisTimeLineID,
            min_recovery_position: file.minRecoveryPoint,
            min_recovery_timeline: file.minRecoveryPointTLI,
            segment_bytes: file.xlog_seg_size.into(),
            has_checksums: file.data_checksum_version != 0,
            is_wal_level_minimal: file.wal_level == pg_sys::WalLevel::WAL_LEVEL_MINIMAL as i32,
        }
    }

    pub fn describe_wal(&self) -> LocalWal {
        LocalWal {
            end: self.wal.end,
            last_record_end: self.wal.last_record_end,
            last_record: self.wal.last_record.clone(),
            required_lsn: self.wal.required_lsn,
        }
    }

    /// Fails if a tablespace or a database has lost its files. `wal` must reach the store's end.
    pub fn check_local_files(&self) -> Result<()> {
        tablespace::check_directories(&self.wal)?;
        tablespace::databases::check_databases(&self.wal)
    }

    pub fn fetch_wal(
        &mut self,
        client: &mut StoreClient,
        snapshot: &Snapshot,
        store_wal_end: u64,
    ) -> Result<()> {
        // The server also reads the first page of a segment, which may be missing. The record after
        // the last complete one may be torn in any of its pages.
        let stored_start = match snapshot.control {
            StoredControl::Current(control) => control.apply_fallback().wal_start,
            _ => 0,
        };
        let position = (self.wal.last_record_end.max(stored_start)).min(self.wal.end);
        let mut start = layout::align_down(position, self.control_file.xlog_seg_size.into());
        log!(
            "pagestage: fetching {} of WAL from the store",
            bytesize::ByteSize(store_wal_end - start)
        );
        let files = open_wal_files(self.control_file);
        retry_on_timeout(|| {
            Ok(
                snapshot.read_wal(client, start..store_wal_end, |position, bytes| {
                    start = position;
                    (files.write_at(position, bytes))
                        .with_path("write a segment in", wal::files::DIRECTORY)
                })?,
            )
        })?;
        pagestage_fault::hit("postgres.startup.wal_fetched");
        self.scan_wal()?;
        if self.wal.end < store_wal_end {
            return Err(convert_refusal(Refusal::WalTooShort {
                wal_end: self.wal.end,
                store_position: store_wal_end,
            }));
        }
        Ok(())
    }
}
