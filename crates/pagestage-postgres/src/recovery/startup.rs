//! Accepts a data directory, completes its WAL from the store, and begins a new run (W5).
//!
//! The startup process does this before the server reads the WAL or changes its control file.

use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pagestage_client::StoreClient;
use pagestage_pgdata::layout::CONTROL_RELATION;
use pagestage_pgdata::state_file::RunState;
use pagestage_pgdata::{
    Attachment, BaseCopy, Control, Fallback, RunId, Snapshot, StoredControl, layout, state_file,
};
use pagestage_proto::{PAGE_SIZE, RelationNumber};
use pgrx::pg_sys::{ControlFileData, DBState};
use pgrx::prelude::*;

use crate::error::{Error, PathContext, Result};
use crate::recovery::{redo, upgrade};
use crate::shared::node::{self};
use crate::shared::store_client::{create_client, retry_on_timeout};
use crate::storage::resolve::{self, Occasion};
use crate::storage::{disks, tablespace, unlogged};
use crate::wal::files::WalFiles;
use crate::wal::scan::WalSummary;
use crate::wal::{self, streams};

pub struct DataDirectory<'a> {
    pub control_file: &'a ControlFileData,
    pub state: RunState,
    pub wal: WalSummary,
    pub client: StoreClient,
}

pub fn open_wal_files(control_file: &ControlFileData) -> WalFiles {
    WalFiles::new(
        control_file.checkPointCopy.ThisTimeLineID,
        control_file.xlog_seg_size.into(),
    )
}

pub fn scan_wal(control_file: &ControlFileData) -> Result<WalSummary> {
    wal::scan::scan_wal(
        open_wal_files(control_file),
        control_file.checkPointCopy.redo,
    )
}

/// The server replays nothing after a clean shutdown, and would overwrite the later records (W9).
pub fn check_shutdown_ends_wal(control_file: &ControlFileData, wal: &WalSummary) -> Result<()> {
    if control_file.state == DBState::DB_SHUTDOWNED
        && wal.last_record.start > control_file.checkPoint
    {
        return Err(Error::ControlFileOutdated(control_file.checkPoint));
    }
    Ok(())
}

impl<'a> DataDirectory<'a> {
    pub fn open(control_file: &'a ControlFileData) -> Result<Self> {
        Ok(Self {
            control_file,
            state: RunState::read(Path::new(""))?,
            wal: scan_wal(control_file)?,
            client: create_client()?,
        })
    }

    pub fn begin_run(mut self) -> Result<()> {
        let config = node::get_node().config;
        let mut client = create_client()?;
        let attachment = self.attach_writer(&mut client)?;
        pagestage_fault::hit("postgres.startup.attached");
        // Only now is the store's state final.
        let snapshot = &attachment.snapshot;
        let store_wal_end = retry_on_timeout(|| self.check_snapshot(&mut client, snapshot))?;
        if store_wal_end > self.wal.end {
            self.fetch_wal(snapshot, store_wal_end)?;
            self.check_local_files()?;
        }
        disks::accept_directories()?;
        if self.state.is_restored {
            tablespace::check_new_locations(&self.wal)?;
        }
        let replays_unstored_wal = self.control_file.state != DBState::DB_SHUTDOWNED
            && self.wal.last_record_end > store_wal_end;
        if self.has_only_stored_wal() || replays_unstored_wal {
            // From here on, the directory must have its checkpoint record and the required WAL.
            wal::files::sync_segments()?;
        }
        wal::required::write_position(match replays_unstored_wal {
            true => self.wal.last_record_end,
            false => 0,
        })?;

        let (control, shipped_end) = self.plan_run(snapshot, store_wal_end);
        self.state.next_run_id = control.run_id;
        if let StoredControl::Current(previous) = snapshot.control {
            self.state.run_id = previous.run_id;
        }
        self.state.is_standby = false;
        // The file is written first, so a crash leaves it with the identity that the store has.
        self.state.write(Path::new(""))?;
        pagestage_fault::hit("postgres.startup.file_written");
        let lost_numbers = self.list_lost_relations(snapshot, store_wal_end);
        let mut write = attachment.submit_control(&self.client, lost_numbers, &control);
        self.state.checkpoint_lsn =
            retry_on_timeout(|| Ok(write.wait_until_durable(Duration::from_secs(2))?))?;
        pagestage_fault::hit("postgres.startup.control_written");
        (self.state.run_id, self.state.is_restored) = (control.run_id, false);
        self.state.write(Path::new(""))?;
        state_file::remove_file(&config.data_directory.join(pagestage::OVERLAY_FILE_NAME))?;
        upgrade::remove_sequence_file()?;

        let header = &node::get_node().header;
        header.run_id.store(control.run_id.0, SeqCst);
        header
            .timeline
            .store(self.control_file.checkPointCopy.ThisTimeLineID, SeqCst);
        header.wal.initialize(shipped_end, self.wal.end);
        redo::prepare_redo(self.wal)
    }

    /// Fails unless the directory can continue from `snapshot`. Returns the end of the store's WAL.
    fn check_snapshot(&self, client: &mut StoreClient, snapshot: &Snapshot) -> Result<u64> {
        let (database, state) = (snapshot.database, &self.state);
        let (system_id, is_same_run) = match snapshot.control {
            StoredControl::Missing => {
                let is_empty =
                    (snapshot.relations.keys()).all(|&number| number == CONTROL_RELATION);
                (
                    is_empty.then_some(self.control_file.system_identifier),
                    upgrade::matches_sequence(state, 0)?,
                )
            }
            StoredControl::Legacy(control) => (
                Some(control.system_id),
                upgrade::matches_sequence(state, control.sequence)?,
            ),
            StoredControl::Current(control) => (
                Some(control.system_id),
                [state.run_id, state.next_run_id].contains(&control.run_id),
            ),
        };
        if system_id != Some(self.control_file.system_identifier) {
            return Err(Error::ForeignDatabase(database));
        }
        if !is_same_run && state.is_standby {
            return Err(Error::NotPromoted);
        }
        // Redo can repeat every other change that the store has lost, but not a publication.
        let required_lsn = state.checkpoint_lsn.max(self.wal.required_lsn);
        let mut is_skipped = || -> Result<bool> {
            Ok(client.get_history(database)?.round_down(required_lsn) != required_lsn)
        };
        if !is_same_run || snapshot.lsn < required_lsn || (required_lsn.0 > 0 && is_skipped()?) {
            return Err(Error::RunMismatch(database));
        }
        let store_wal_end = snapshot.find_wal_end(client)?;
        let (required_end, can_fetch) = match snapshot.control {
            StoredControl::Current(control) => (
                store_wal_end,
                // The server replays nothing after a clean shutdown.
                self.wal.end >= control.wal_start
                    && self.control_file.state != DBState::DB_SHUTDOWNED,
            ),
            _ => (upgrade::get_wal_position(snapshot), false),
        };
        if self.wal.end < required_end && !can_fetch {
            return Err(self.describe_short_wal(required_end));
        }
        disks::check_stamps()?;
        self.check_checkpoint()?;
        self.compare_wal(client, snapshot, store_wal_end)?;
        // After a shutdown, all files precede the checkpoint, which `pg_resetwal` may have moved.
        if self.control_file.state != DBState::DB_SHUTDOWNED {
            wal::required::check_wal_end(self.wal.end.max(store_wal_end))?;
        }
        if let StoredControl::Current(control) = snapshot.control
            && control
                .base_copy
                .is_some_and(|copy| !self.has_own_checkpoint(copy))
            && tablespace::get_link_path().exists()
        {
            if Path::new(RUNNING_FILE).exists() {
                return Err(Error::RecoverySkipped);
            }
            tablespace::check_no_local_pages()?;
        }
        // Otherwise the missing WAL may create or drop a tablespace.
        if store_wal_end <= self.wal.end {
            self.check_local_files()?;
        }
        Ok(store_wal_end)
    }

    /// Fails if a tablespace or a database has lost its files. `wal` must reach the store's end.
    pub fn check_local_files(&self) -> Result<()> {
        tablespace::check_directories(&self.wal)?;
        tablespace::databases::check_databases(&self.wal)
    }

    /// Returns whether no local file depends on WAL that the store lacks.
    fn has_only_stored_wal(&self) -> bool {
        self.state.is_restored || self.state.is_standby
    }

    /// Fails unless the local WAL and the store's are equal where the shorter one ends (W5). A machine
    /// and its clone with memory have one run identifier, and only one of them has written the store.
    fn compare_wal(
        &self,
        client: &mut StoreClient,
        snapshot: &Snapshot,
        store_wal_end: u64,
    ) -> Result<()> {
        let StoredControl::Current(control) = snapshot.control else {
            return Ok(());
        };
        let end = self.wal.last_record_end.min(store_wal_end);
        // Two histories do not converge again. This range has records even if it ends with padding.
        let length = u64::from(self.control_file.xlog_seg_size) + PAGE_SIZE as u64;
        let start = (end.saturating_sub(length))
            .max(self.control_file.checkPointCopy.redo)
            .max(control.wal_start);
        if start >= end {
            return Ok(());
        }
        let mut files = open_wal_files(self.control_file);
        let difference = snapshot.find_wal_difference(client, start..end, |position, page| {
            (files.read_at(position, page)).with_path("read a segment in", wal::files::DIRECTORY)
        })?;
        let database = snapshot.database;
        difference.map_or(Ok(()), |position| {
            Err(Error::WalDiverged { database, position })
        })
    }

    /// Fails unless the local WAL continues the last checkpoint on its timeline.
    fn check_checkpoint(&self) -> Result<()> {
        let control_file = self.control_file;
        if control_file.minRecoveryPointTLI > control_file.checkPointCopy.ThisTimeLineID {
            return Err(Error::TimelineSwitch(control_file.minRecoveryPointTLI));
        }
        // Power loss cannot remove that record. The loss of the WAL's disk can, together with
        // flushed WAL that the store lacks.
        if self.wal.last_record_end <= control_file.checkPoint && !self.has_only_stored_wal() {
            return Err(Error::CheckpointMissing(control_file.checkPoint));
        }
        check_shutdown_ends_wal(control_file, &self.wal)
    }

    fn describe_short_wal(&self, store_position: u64) -> Error {
        Error::WalTooShort {
            database: node::get_node().config.database,
            wal_end: self.wal.end,
            store_position,
        }
    }

    /// A refusal here has taken no epoch, and has changed nothing.
    fn attach_writer(&self, client: &mut StoreClient) -> Result<Attachment> {
        let config = node::get_node().config;
        let check_latest = |client: &mut StoreClient| {
            let snapshot = Snapshot::read_latest(client, config.database)?;
            self.check_snapshot(client, &snapshot)
        };
        // A directory that is behind may be of a machine that was cloned with its memory, and still
        // runs. The store refuses another writer until that server's lease has expired.
        let is_new_writer =
            retry_on_timeout(|| check_latest(client))? > self.wal.end && !self.state.is_restored;
        let writer_id = if is_new_writer {
            pagestage::generate_writer_id()
        } else {
            pagestage::load_writer_id(&config.data_directory)?
        };
        let (writer, last_lsn) = retry_on_timeout(|| {
            let check = |client: &mut StoreClient| check_latest(client).map(drop);
            client.attach_after_check(config.database, writer_id, |_| true, check)
        })?;
        if is_new_writer {
            pagestage::save_writer_id(&config.data_directory, writer_id)?;
        }
        retry_on_timeout(|| Ok(Attachment::read(client, writer, last_lsn)?))
    }

    fn get_segment_start(&self, position: u64) -> u64 {
        layout::align_down(position, self.control_file.xlog_seg_size.into())
    }

    pub fn fetch_wal(&mut self, snapshot: &Snapshot, store_wal_end: u64) -> Result<()> {
        // The server also reads the first page of a segment, which may be missing. The record after
        // the last complete one may be torn in any of its pages.
        let stored_start = match snapshot.control {
            StoredControl::Current(control) => control.apply_fallback().wal_start,
            _ => 0,
        };
        let position = (self.wal.last_record_end.max(stored_start)).min(self.wal.end);
        let mut start = self.get_segment_start(position);
        log!(
            "pagestage: fetching {} of WAL from the store",
            bytesize::ByteSize(store_wal_end - start)
        );
        let files = open_wal_files(self.control_file);
        retry_on_timeout(|| {
            Ok(
                snapshot.read_wal(&mut self.client, start..store_wal_end, |position, bytes| {
                    start = position;
                    files
                        .write_at(position, bytes)
                        .with_path("write a segment in", wal::files::DIRECTORY)
                })?,
            )
        })?;
        pagestage_fault::hit("postgres.startup.wal_fetched");
        self.wal = scan_wal(self.control_file)?;
        if self.wal.end < store_wal_end {
            return Err(self.describe_short_wal(store_wal_end));
        }
        Ok(())
    }

    /// Returns the control page of the new run, and the position from which it ships the WAL.
    fn plan_run(&self, snapshot: &Snapshot, store_wal_end: u64) -> (Control, u64) {
        let (run_id, redo_position) = (RunId::generate(), self.control_file.checkPointCopy.redo);
        let previous = match snapshot.control {
            StoredControl::Current(control) => Some(control),
            _ => None,
        };
        let ended_runs = previous.map_or_else(Default::default, |control| {
            control.list_ended_runs(store_wal_end)
        });
        if let Some(control) = previous.filter(|control| self.continues_base_copy(control)) {
            // The store may lack the padding before the checkpoint's page.
            let page_start = layout::align_down(redo_position, PAGE_SIZE as u64);
            return (
                Control {
                    run_id,
                    ended_runs,
                    ..control
                },
                store_wal_end.max(page_start),
            );
        }
        let create_fallback = |control: Control| {
            control
                .fallback
                .or(control.base_copy.map(|base_copy| Fallback {
                    base_copy,
                    wal_start: control.wal_start,
                    wal_end: store_wal_end,
                }))
        };
        let wal_start = (self.get_segment_start(redo_position))
            .max(previous.map_or(0, |control| control.wal_start));
        let control = Control {
            system_id: self.control_file.system_identifier,
            run_id,
            wal_start,
            base_copy: None,
            configuration: previous.and_then(|control| control.configuration),
            fallback: previous.and_then(create_fallback),
            is_base_copy_checked: false,
            ended_runs,
        };
        (control, store_wal_end.max(wal_start))
    }

    /// Returns whether a server with the store wrote the last checkpoint.
    fn has_own_checkpoint(&self, copy: BaseCopy) -> bool {
        self.control_file.checkPointCopy.redo
            <= self.state.checkpoint_wal_end.max(copy.redo_position)
    }

    /// Returns false if `pg_resetwal`, `pg_checksums` or a server without the store has made changes
    /// that the WAL in the store will lack.
    fn continues_base_copy(&self, control: &Control) -> bool {
        let control_file = self.control_file;
        control.base_copy.is_some_and(|copy| {
            self.has_own_checkpoint(copy)
                && copy.has_checksums == (control_file.data_checksum_version != 0)
                && control_file.wal_level != pg_sys::WalLevel::WAL_LEVEL_MINIMAL as i32
        })
    }

    /// Returns the relations whose creation did not reach the store before a crash.
    ///
    /// A creation precedes in the log all WAL that changes the relation, and a drop follows that WAL
    /// (W1). So the store has dropped a missing relation exactly if it has the last such change.
    fn list_lost_relations(&self, snapshot: &Snapshot, store_wal_end: u64) -> Vec<RelationNumber> {
        (self.wal.relations.iter())
            .filter(|(number, history)| {
                history.change_position > history.creation_position
                    && history.change_position >= store_wal_end
                    && !snapshot.relations.contains_key(number)
            })
            .map(|(&number, _)| number)
            .collect()
    }
}

/// Exists from the end of a start to the shutdown checkpoint, so also after a crash.
pub const RUNNING_FILE: &str = "pagestage/running";

/// Follows redo, and precedes the first transaction that can write.
pub fn recover_relations() -> Result<()> {
    wal::fork::begin_run()?;
    streams::begin_run()?;
    tablespace::remove_stale_links()?;
    disks::accept_directories()?;
    resolve::resolve_intents(Occasion::Startup)?;
    unlogged::restore_relations()
}
