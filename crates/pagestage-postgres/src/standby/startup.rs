//! Executes the plan of [`pagestage_pgdata::start::standby`].
//!
//! A standby starts as a crash recovery from the leased LSN. It admits queries at the end of that.

use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pagestage::Replayer;
use pagestage_client::StoreClient;
use pagestage_pgdata::start::standby::{Stage, StandbyState, StartingBase, Step, check_directory};
use pagestage_pgdata::start::{StoreState, plan_start};
use pagestage_pgdata::state_file::{self, RunState};
use pagestage_pgdata::{FollowedHistory, FollowedRun, Snapshot, last_location, layout};
use pagestage_proto::Lsn;
use pgrx::pg_sys::ControlFileData;
use pgrx::prelude::*;

use crate::error::{Error, PathContext, Result};
use crate::recovery::directory::{DataDirectory, convert_refusal, open_wal_files};
use crate::recovery::startup::RUNNING_FILE;
use crate::recovery::{redo, replay};
use crate::shared::interrupt::handle_interrupts;
use crate::shared::state::Phase;
use crate::shared::store_client::{create_client, retry_on_timeout};
use crate::shared::{control_file, node, read_only};
use crate::standby::{delay, last_record, reset};
use crate::storage::{disks, recovery_guard, tablespace, unlogged};
use crate::{ffi, wal};

const BASE_COPY_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const SLOT_DIRECTORY: &str = "pg_replslot";

pub fn begin_standby(control_file: &mut ControlFileData) -> Result<()> {
    check_directory(&RunState::read(Path::new(""))?).map_err(convert_refusal)?;
    reset::install_hooks();
    // SAFETY: has no preconditions. After a crash, the postmaster starts the service only then.
    unsafe { ffi::SendPostmasterSignal(ffi::PMSIGNAL_RECOVERY_STARTED) };
    node::wait_for_phase(Phase::BaseLeased)?;
    let mut start = StandbyStart::gather_states(control_file)?;
    let mut next_stage = Some(Stage::Leased);
    while let Some(stage) = next_stage {
        let plan = plan_start(&start.read_local_state(stage)?, &start.store);
        next_stage = plan.execute(|step| start.execute_step(step), convert_refusal)?;
    }
    Ok(())
}

struct StandbyStart<'a> {
    directory: DataDirectory<'a>,
    client: StoreClient,
    /// The leased LSN. That of `snapshot` is later if a delay continues.
    base_lsn: Lsn,
    starting_base: StartingBase,
    snapshot: Snapshot,
    store: StoreState,
    has_mixed_files: bool,
    is_last_record_stored: bool,
}

impl<'a> StandbyStart<'a> {
    fn gather_states(control_file: &'a mut ControlFileData) -> Result<Self> {
        let node = node::get_node();
        let base_lsn = read_only::get_attachment()?.get_statistics().base_lsn;
        let (database, starting_base) = (node.config.database, delay::load_starting_base(node));
        let mut client = create_client()?;
        let snapshot = retry_on_timeout(|| {
            let lsn = match starting_base {
                StartingBase::Replayed => client.get_latest_lsn(database)?,
                _ => base_lsn,
            };
            delay::read_snapshot(&mut client, database, lsn)
        })?;
        let store = retry_on_timeout(|| {
            let history = client.confirm_lsn(database, snapshot.lsn)?;
            Ok(StoreState::read(&mut client, &snapshot, history)?)
        })?;
        let outdated_path = disks::find_outdated_directory()?;
        if let Some(path) = &outdated_path {
            log!("pagestage: directory {path:?} is not from the standby's last restartpoint");
        }
        Ok(Self {
            has_mixed_files: pagestage_pgdata::is_incomplete(Path::new(state_file::DIRECTORY))
                || outdated_path.is_some(),
            directory: DataDirectory::open(control_file)?,
            client,
            base_lsn,
            starting_base,
            snapshot,
            store,
            is_last_record_stored: false,
        })
    }

    fn read_local_state(&self, stage: Stage) -> Result<StandbyState> {
        Ok(StandbyState {
            stage,
            run: RunState::read(Path::new(""))?,
            followed_run: FollowedRun::read(Path::new(""))?,
            followed_history: FollowedHistory::read(Path::new(""))?,
            control_file: self.directory.describe_control_file(),
            wal: self.directory.describe_wal(),
            starting_base: self.starting_base,
            has_mixed_files: self.has_mixed_files,
            is_last_record_stored: self.is_last_record_stored,
        })
    }

    fn execute_step(&mut self, step: Step) -> Result<()> {
        let Self {
            directory,
            client,
            snapshot,
            store,
            ..
        } = self;
        match step {
            Step::ReportDivergence => log!(
                "pagestage: the store has lost WAL that the standby may have received, or no longer lists its run"
            ),
            Step::CheckOwnership => {
                last_location::check_unshared(&tablespace::get_version_name())?;
                disks::check_stamps()?
            }
            Step::WriteFile(file) => file.write(Path::new(""))?,
            Step::RemovePrimaryFiles => remove_primary_files()?,
            Step::FetchReclaimedWal(wal_start) => self.fetch_reclaimed_wal(wal_start)?,
            Step::CompareLastRecord(wal_start) => {
                let (positions, control_file) =
                    (wal_start..store.wal_end, &*directory.control_file);
                self.is_last_record_stored = retry_on_timeout(|| {
                    last_record::is_wal_stored(
                        client,
                        snapshot,
                        &positions,
                        control_file,
                        &directory.wal,
                    )
                })?;
            }
            Step::ResetAfterBaseCopy => {
                self.wait_for_base_copy()?;
                reset_server()?;
            }
            Step::Refresh { checks_databases } => self.refresh_files(checks_databases)?,
            Step::FetchWal => directory.fetch_wal(client, snapshot, store.wal_end)?,
            Step::MarkComplete => {
                pagestage_pgdata::mark_complete(Path::new(state_file::DIRECTORY))?
            }
            Step::CheckLocalFiles => directory.check_local_files()?,
            Step::AcceptDirectories => disks::accept_directories()?,
            Step::CheckNewLocations => tablespace::check_new_locations(&directory.wal)?,
            Step::BeginReplay { is_delayed } => self.begin_replay(is_delayed)?,
            Step::RemoveSlots => {
                log!("pagestage: the promotion continues as a crash recovery");
                remove_slots()?;
            }
            Step::RemoveSignalFile => super::remove_signal_file()?,
            Step::Reset => reset_server()?,
        }
        Ok(())
    }

    /// Fetches the WAL before `wal_start` from the states after the base, which a lease keeps readable.
    fn fetch_reclaimed_wal(&mut self, wal_start: u64) -> Result<()> {
        let (client, directory) = (&mut self.client, &mut self.directory);
        let (database, lsns) = (self.snapshot.database, self.base_lsn..=self.snapshot.lsn);
        while directory.wal.end < wal_start {
            let (snapshot, wal_end) = retry_on_timeout(|| {
                let lsn = delay::find_last_lsn(&self.store.history, lsns.clone(), |lsn| {
                    let control = pagestage_pgdata::read_control(client, database, lsn)?;
                    Ok(control.is_some_and(|control| control.wal_start <= directory.wal.end))
                })?;
                let snapshot = delay::read_snapshot(client, database, lsn)?;
                let wal_end = snapshot.find_wal_end(client)?;
                Ok((snapshot, wal_end))
            })?;
            // After `pg_resetwal`, no state continues the WAL.
            if wal_end <= directory.wal.end {
                break;
            }
            directory.fetch_wal(client, &snapshot, wal_end)?;
        }
        Ok(())
    }

    fn wait_for_base_copy(&mut self) -> Result<()> {
        log!("pagestage: the standby is too far behind, and waits until the store has a base copy");
        let (database, system_id) = (
            self.snapshot.database,
            self.directory.control_file.system_identifier,
        );
        loop {
            let latest =
                retry_on_timeout(|| Ok(Snapshot::read_latest(&mut self.client, database)?))?;
            let control = latest.control.get_control(system_id);
            if control.map_err(convert_refusal)?.base_copy.is_some() {
                return Ok(());
            }
            std::thread::sleep(BASE_COPY_CHECK_INTERVAL);
            handle_interrupts();
        }
    }

    fn refresh_files(&mut self, checks_databases: bool) -> Result<()> {
        log!("pagestage: the standby is too far behind, and continues from the store's base copy");
        if checks_databases {
            tablespace::databases::check_databases(&self.directory.wal)?;
        }
        let version_name = tablespace::get_version_name();
        retry_on_timeout(|| {
            Ok(pagestage_pgdata::refresh_data_directory(
                &mut self.client,
                &self.snapshot,
                &version_name,
            )?)
        })?;
        *self.directory.control_file = control_file::read_control_file()?.1;
        node::get_node().set_tablespace(tablespace::read_oid()?);
        self.directory.scan_wal()
    }

    fn begin_replay(&mut self, is_delayed: bool) -> Result<()> {
        let (control_file, mut wal) = (
            &mut *self.directory.control_file,
            std::mem::take(&mut self.directory.wal),
        );
        let timeline = control_file.checkPointCopy.ThisTimeLineID;
        // The pages at the base can depend on all WAL that the store had there.
        let (mut live_position, mut replayed_end) = (wal.last_record_end, 0);
        if is_delayed {
            let (client, database) = (&mut self.client, self.snapshot.database);
            let base_wal_end = retry_on_timeout(|| {
                Ok(delay::read_snapshot(client, database, self.base_lsn)?.find_wal_end(client)?)
            })?;
            let positions = control_file.checkPointCopy.redo..base_wal_end;
            let base_wal = wal::scan::scan_range(open_wal_files(control_file), positions)?;
            // The later records are replayed like those that have yet to arrive.
            (wal.relations, wal.stored_position) = (base_wal.relations, base_wal.stored_position);
            (live_position, replayed_end) =
                (base_wal.last_record_end, control_file.minRecoveryPoint);
        }
        control_file.minRecoveryPoint = live_position.max(replayed_end);
        control_file.minRecoveryPointTLI = timeline;
        let replayer = Replayer::start(read_only::get_attachment()?, |number| {
            !layout::is_hidden(number)
        })?;
        replay::begin_replay(replayer, live_position);
        let node = node::get_node();
        let progress = &node.header.receiver;
        progress.fetched_lsn.store(self.store.lsn.0, SeqCst);
        progress.received_end.store(self.store.wal_end, SeqCst);
        node.header.timeline.store(timeline, SeqCst);
        let (history, lsn) = (self.store.history.get_id(), self.store.lsn);
        retry_on_timeout(|| wal::fork::follow_owner(node, &mut self.client, history, lsn))?;
        node.enter_phase(Phase::Following);
        redo::prepare_redo(wal)
    }
}

/// Returns only an error, if the service has exited without a reset.
fn reset_server() -> Result<()> {
    reset::reset_server();
    Err(Error::ServiceFailed)
}

fn remove_primary_files() -> Result<()> {
    log!("pagestage: the former primary becomes a standby");
    pagestage_fault::hit("postgres.standby.rejoin_started");
    for path in [RUNNING_FILE, pagestage_pgdata::CONTINUE_TIMELINE_PATH] {
        state_file::remove_file(Path::new(path))?;
    }
    wal::required::write_position(0)?;
    // The first two describe WAL that the successor may have written differently.
    for path in [
        "pg_wal/archive_status",
        "pg_wal/summaries",
        unlogged::FALLBACK_DIRECTORY,
    ] {
        if Path::new(path).exists() {
            pagestage_pgdata::clear_directory(Path::new(path))?;
            state_file::sync_directory(path)?;
        }
    }
    Ok(state_file::sync_directory(state_file::DIRECTORY)?)
}

fn remove_slots() -> Result<()> {
    for name in state_file::list_directory(SLOT_DIRECTORY)? {
        let path = Path::new(SLOT_DIRECTORY).join(&name);
        if !path.is_dir() || path == Path::new(recovery_guard::RECOVERY_GUARD_PATH) {
            continue;
        }
        log!("pagestage: removing replication slot {name:?}");
        std::fs::remove_dir_all(&path).with_path("remove", &path)?;
    }
    Ok(state_file::sync_directory(SLOT_DIRECTORY)?)
}
