//! Executes the plan of [`pagestage_pgdata::start::primary`], which begins a new run (W5).
//!
//! The startup process does this before the server reads the WAL or changes its control file.

use std::ops::Range;
use std::path::Path;
use std::rc::Rc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pagestage_client::StoreClient;
use pagestage_pgdata::start::legacy::SEQUENCE_FILE_NAME;
use pagestage_pgdata::start::primary::{PrimaryState, Stage, Step};
use pagestage_pgdata::start::{StoreState, plan_start};
use pagestage_pgdata::state_file::{self, RunState};
use pagestage_pgdata::{Attachment, Control, RunId, Snapshot, StoredControl, page_lsns};
use pagestage_proto::{DatabaseHistory, Lsn, RelationNumber};
use pgrx::pg_sys::ControlFileData;

use crate::error::{Error, PathContext, Result};
use crate::recovery::directory::{DataDirectory, convert_refusal, open_wal_files};
use crate::recovery::redo;
use crate::shared::node;
use crate::shared::store_client::{create_client, retry_on_timeout};
use crate::storage::resolve::{self, Occasion};
use crate::storage::{disks, prepared_xids, replaced_files, tablespace, unlogged};
use crate::wal;

/// Exists from the end of a start to the shutdown checkpoint, so also after a crash.
pub const RUNNING_FILE: &str = "pagestage/running";

pub fn begin_primary(control_file: &mut ControlFileData) -> Result<()> {
    let mut start = PrimaryStart {
        run: RunState::read(Path::new(""))?,
        directory: DataDirectory::open(control_file)?,
        attachment: None,
        control_lsn: Lsn(0),
    };
    let client = &mut create_client()?;
    let (latest, store) = retry_on_timeout(|| start.check_latest_state(client))?;
    let mut next_stage = start.execute_stage(client, Stage::Checked, &latest, &store)?;
    let attachment = start.attachment.clone().expect("the plan attaches");
    let snapshot = &attachment.snapshot;
    let store = retry_on_timeout(|| read_store_state(client, snapshot))?;
    while let Some(stage) = next_stage {
        // Only a check can time out. The steps that change something outlast an outage themselves.
        next_stage = retry_on_timeout(|| start.execute_stage(client, stage, snapshot, &store))?;
    }
    Ok(())
}

fn read_store_state(client: &mut StoreClient, snapshot: &Snapshot) -> Result<StoreState> {
    let history = match snapshot.lsn {
        // The database may not exist.
        Lsn(0) => DatabaseHistory::default(),
        _ => client.get_history(snapshot.database)?,
    };
    Ok(StoreState::read(client, snapshot, history)?)
}

struct PrimaryStart<'a> {
    directory: DataDirectory<'a>,
    /// The run file before this start.
    run: RunState,
    /// The result of [`Step::Attach`].
    attachment: Option<Rc<Attachment>>,
    /// The result of [`Step::WriteControl`].
    control_lsn: Lsn,
}

impl PrimaryStart<'_> {
    /// A refusal here has taken no epoch, and has changed nothing.
    fn check_latest_state(&mut self, client: &mut StoreClient) -> Result<(Snapshot, StoreState)> {
        let snapshot = Snapshot::read_latest(client, node::get_node().config.database)?;
        let store = read_store_state(client, &snapshot)?;
        self.execute_stage(client, Stage::Unchecked, &snapshot, &store)?;
        Ok((snapshot, store))
    }

    fn execute_stage(
        &mut self,
        client: &mut StoreClient,
        stage: Stage,
        snapshot: &Snapshot,
        store: &StoreState,
    ) -> Result<Option<Stage>> {
        let local = PrimaryState {
            stage,
            run: self.run,
            control_file: self.directory.describe_control_file(),
            wal: self.directory.describe_wal(),
            legacy_sequence: match store.control {
                StoredControl::Current(_) => 0,
                _ => state_file::read_number(SEQUENCE_FILE_NAME)?,
            },
            has_store_tablespace: tablespace::get_link_path().exists(),
            has_crashed: Path::new(RUNNING_FILE).exists(),
            new_run_id: RunId::generate(),
        };
        let execute_step = |step| self.execute_step(client, step, snapshot, store.wal_end);
        plan_start(&local, store).execute(execute_step, convert_refusal)
    }

    fn execute_step(
        &mut self,
        client: &mut StoreClient,
        step: Step,
        snapshot: &Snapshot,
        store_wal_end: u64,
    ) -> Result<()> {
        match step {
            Step::CheckStamps => disks::check_stamps()?,
            Step::CompareWal(positions) => self.compare_wal(client, snapshot, positions)?,
            Step::CheckRequiredWal(wal_end) => wal::required::check_wal_end(wal_end)?,
            Step::CheckNoLocalPages => tablespace::check_no_local_pages()?,
            Step::CheckLocalFiles => self.directory.check_local_files()?,
            Step::Attach { is_new_writer } => self.attach_writer(client, is_new_writer)?,
            Step::FetchWal => self.directory.fetch_wal(client, snapshot, store_wal_end)?,
            Step::AcceptDirectories => disks::accept_directories()?,
            Step::CheckNewLocations => tablespace::check_new_locations(&self.directory.wal)?,
            Step::SyncWal => wal::files::sync_segments()?,
            Step::RecordRequiredWal(position) => wal::required::write_position(position)?,
            Step::AnnounceRun(run) => {
                run.write(Path::new(""))?;
                pagestage_fault::hit("postgres.startup.file_written");
            }
            Step::WriteControl(control) => {
                // The local files can have changes that neither the WAL nor their recorded LSNs have.
                if control.base_copy.is_none() {
                    page_lsns::remove_directory()?;
                }
                self.write_control(client, snapshot, store_wal_end, &control)?;
                pagestage_fault::hit("postgres.startup.control_written");
            }
            Step::ConfirmRun(run) => {
                let checkpoint_lsn = self.control_lsn;
                RunState {
                    checkpoint_lsn,
                    ..run
                }
                .write(Path::new(""))?
            }
            Step::BeginRedo {
                run_id,
                shipped_end,
            } => self.begin_redo(run_id, shipped_end)?,
        }
        Ok(())
    }

    fn compare_wal(
        &self,
        client: &mut StoreClient,
        snapshot: &Snapshot,
        positions: Range<u64>,
    ) -> Result<()> {
        let mut files = open_wal_files(self.directory.control_file);
        let difference = snapshot.find_wal_difference(client, positions, |position, page| {
            (files.read_at(position, page)).with_path("read a segment in", wal::files::DIRECTORY)
        })?;
        let database = snapshot.database;
        difference.map_or(Ok(()), |position| {
            Err(Error::WalDiverged { database, position })
        })
    }

    fn attach_writer(&mut self, client: &mut StoreClient, is_new_writer: bool) -> Result<()> {
        let config = node::get_node().config;
        let previous_id = pagestage::load_writer_id(&config.data_directory)?;
        wal::fork::record_previous_writer(previous_id);
        let writer_id = match is_new_writer {
            true => pagestage::generate_writer_id(),
            false => previous_id,
        };
        let (writer, last_lsn) = retry_on_timeout(|| {
            let check = |client: &mut StoreClient| self.check_latest_state(client).map(drop);
            client.attach_after_check(config.database, writer_id, |_| true, check)
        })?;
        if is_new_writer {
            pagestage::save_writer_id(&config.data_directory, writer_id)?;
        }
        let attachment = retry_on_timeout(|| Ok(Attachment::read(client, writer, last_lsn)?))?;
        self.attachment = Some(Rc::new(attachment));
        pagestage_fault::hit("postgres.startup.attached");
        Ok(())
    }

    fn write_control(
        &mut self,
        client: &StoreClient,
        snapshot: &Snapshot,
        store_wal_end: u64,
        control: &Control,
    ) -> Result<()> {
        let attachment = self.attachment.as_ref().expect("the plan attaches first");
        let lost_numbers = self.list_lost_relations(snapshot, store_wal_end);
        let mut write = attachment.submit_control(client, lost_numbers, control);
        self.control_lsn =
            retry_on_timeout(|| Ok(write.wait_until_durable(Duration::from_secs(2))?))?;
        Ok(())
    }

    /// Returns the relations whose creation did not reach the store before a crash.
    ///
    /// A creation precedes in the log all WAL that changes the relation, and a drop follows that WAL
    /// (W1). So the store has dropped a missing relation exactly if it has the last such change.
    fn list_lost_relations(&self, snapshot: &Snapshot, store_wal_end: u64) -> Vec<RelationNumber> {
        (self.directory.wal.relations.iter())
            .filter(|(number, history)| {
                history.change_position > history.creation_position
                    && history.change_position >= store_wal_end
                    && !snapshot.relations.contains_key(number)
            })
            .map(|(&number, _)| number)
            .collect()
    }

    fn begin_redo(&mut self, run_id: RunId, shipped_end: u64) -> Result<()> {
        let node = node::get_node();
        for name in [pagestage::OVERLAY_FILE_NAME, SEQUENCE_FILE_NAME] {
            state_file::remove_file(&node.config.data_directory.join(name))?;
        }
        let timeline = self.directory.control_file.checkPointCopy.ThisTimeLineID;
        node.header.run_id.store(run_id.0, SeqCst);
        node.header.timeline.store(timeline, SeqCst);
        node.header
            .wal
            .initialize(shipped_end, self.directory.wal.end);
        redo::prepare_redo(std::mem::take(&mut self.directory.wal))
    }
}

/// Follows redo, and precedes the first transaction that can write.
pub fn recover_relations() -> Result<()> {
    prepared_xids::check_state_files()?;
    replaced_files::check_relation_maps()?;
    wal::fork::begin_run()?;
    wal::streams::begin_run()?;
    wal::standbys::begin_run()?;
    tablespace::remove_stale_links()?;
    disks::accept_directories()?;
    resolve::resolve_intents(Occasion::Startup)?;
    unlogged::restore_relations()
}
