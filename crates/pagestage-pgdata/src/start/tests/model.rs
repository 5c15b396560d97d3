//! Executes plans on a model of a store and of data directories, with a power loss before any step.
//!
//! Each WAL record is one segment, and a unique number. The model asserts what a step relies on.

use pagestage_proto::{DatabaseHistory, HistoryId, HistoryStart, Lsn, RelationNumber};

use crate::start::primary::{self, PrimaryState};
use crate::start::promotion::{self, PromotionState, TakeoverState, TakeoverStep};
use crate::start::restore::{self, RestoreState};
use crate::start::standby::{self, StandbyState, StartingBase};
use crate::start::{ControlFile, LocalState, LocalWal, Refusal, StateFile, StoreState, plan_start};
use crate::state_file::RunState;
use crate::{Archive, BaseCopy, Control, FollowedHistory, FollowedRun, RunId, StoredControl};

const RECORD_BYTES: u64 = 16 << 20;
const SYSTEM_ID: u64 = 7;

fn get_position(record_count: usize) -> u64 {
    record_count as u64 * RECORD_BYTES
}

fn count_records(position: u64) -> usize {
    (position / RECORD_BYTES) as usize
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Failure {
    PowerLoss,
    Refused(Refusal),
    /// The directory cannot take part in the operation.
    Inapplicable,
}

pub type Result<T = ()> = std::result::Result<T, Failure>;

#[derive(Debug, Clone, PartialEq)]
pub struct Store {
    lsn: Lsn,
    pub epoch: u64,
    pub control: Control,
    /// Includes the reclaimed records.
    pub wal: Vec<u64>,
    /// The LSN of the last commit, which an override can lose.
    commit_lsn: Lsn,
    history: DatabaseHistory,
}

#[derive(Debug, Clone, PartialEq)]
pub struct Directory {
    run: RunState,
    followed_run: Option<FollowedRun>,
    followed_history: FollowedHistory,
    pub has_signal_file: bool,
    /// False until a restore has ended.
    is_complete: bool,
    is_refreshing: bool,
    checkpoint_index: usize,
    /// Includes the records before the checkpoint.
    wal: Vec<u64>,
    synced_count: usize,
    /// The records on which the other files depend.
    applied_wal: Vec<u64>,
}

#[derive(Debug, Clone)]
pub struct World {
    pub store: Store,
    pub directories: Vec<Directory>,
    /// The directory whose server writes to the store.
    pub primary: Option<usize>,
    /// The number of steps that succeed before the power loss.
    pub step_budget: usize,
    pub refresh_count: usize,
    last_id: u64,
}

impl Store {
    fn get_state(&self) -> StoreState {
        StoreState {
            lsn: self.lsn,
            control: StoredControl::Current(self.control),
            has_relations: true,
            wal_end: get_position(self.wal.len()),
            legacy_wal_end: 0,
            history: self.history.clone(),
        }
    }

    fn renew_base_copy(&mut self, checkpoint_index: usize) {
        let redo_position = get_position(checkpoint_index);
        let archive = Archive {
            number: RelationNumber(1),
            compressed_bytes: 0,
            file_bytes: 0,
        };
        self.control.wal_start = redo_position;
        self.control.base_copy = Some(BaseCopy {
            archive,
            redo_position,
            has_checksums: false,
        });
        self.lsn.0 += 1;
    }

    fn write_control(&mut self, control: Control) {
        assert_eq!(
            control.base_copy, self.control.base_copy,
            "the base copy is lost"
        );
        self.control = control;
        self.lsn.0 += 1;
    }

    fn unpack_base_copy(&self) -> Directory {
        let checkpoint_index = count_records(self.control.base_copy.unwrap().redo_position);
        Directory {
            run: RunState::default(),
            followed_run: None,
            followed_history: FollowedHistory {
                id: HistoryId::ORIGINAL,
                last_lsn: None,
            },
            has_signal_file: false,
            is_complete: false,
            is_refreshing: false,
            checkpoint_index,
            wal: self.wal[..checkpoint_index].to_vec(),
            synced_count: checkpoint_index,
            applied_wal: self.wal[..=checkpoint_index].to_vec(),
        }
    }
}

impl Directory {
    fn describe_control_file(&self) -> ControlFile {
        ControlFile {
            system_id: SYSTEM_ID,
            checkpoint_position: get_position(self.checkpoint_index),
            redo_position: get_position(self.checkpoint_index),
            segment_bytes: RECORD_BYTES,
            ..ControlFile::default()
        }
    }

    fn describe_wal(&self) -> LocalWal {
        let end = get_position(self.wal.len());
        LocalWal {
            end,
            last_record_end: end,
            last_record: match self.wal.len() > self.checkpoint_index {
                true => end - RECORD_BYTES..end,
                false => 0..0,
            },
            required_lsn: Lsn(0),
        }
    }

    fn write_file(&mut self, file: StateFile) {
        match file {
            StateFile::Run(run) => self.run = run,
            StateFile::FollowedRun(run) => self.followed_run = Some(run),
            StateFile::FollowedHistory(history) => self.followed_history = history,
        }
    }

    fn confirm_run(&mut self, run: RunState, store: &Store) {
        self.run = RunState {
            checkpoint_lsn: store.lsn,
            ..run
        };
    }

    fn fetch_wal(&mut self, store: &Store) {
        assert!(
            get_position(self.wal.len()) >= store.control.wal_start,
            "the WAL is reclaimed"
        );
        self.wal.extend(&store.wal[self.wal.len()..]);
    }

    fn replay_wal(&mut self, store: &Store) {
        assert!(!self.is_refreshing, "the files are mixed");
        assert!(self.wal.starts_with(&store.wal), "a commit is lost");
        assert!(
            self.wal.starts_with(&self.applied_wal),
            "the files are of another history"
        );
        self.applied_wal.clone_from(&self.wal);
    }
}

impl World {
    /// Directory 0 is that of the running primary.
    pub fn new() -> Self {
        let control = Control {
            system_id: SYSTEM_ID,
            run_id: RunId(1),
            wal_start: 0,
            base_copy: None,
            configuration: None,
            fallback: None,
            is_base_copy_checked: true,
            ended_runs: Default::default(),
        };
        let mut store = Store {
            lsn: Lsn(1),
            epoch: 1,
            control,
            wal: vec![2, 3],
            commit_lsn: Lsn(0),
            history: DatabaseHistory::default(),
        };
        store.renew_base_copy(1);
        let mut directory = store.unpack_base_copy();
        (directory.run.run_id, directory.run.next_run_id) = (control.run_id, control.run_id);
        (directory.wal, directory.synced_count, directory.is_complete) =
            (store.wal.clone(), 2, true);
        Self {
            store,
            directories: vec![directory],
            primary: Some(0),
            step_budget: usize::MAX,
            refresh_count: 0,
            last_id: 3,
        }
    }

    fn generate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// Lets the primary write a record. Unless it `is_shipped`, the primary then crashes.
    pub fn commit(&mut self, is_shipped: bool) {
        let record = self.generate_id();
        if let Some(index) = self.primary {
            let directory = &mut self.directories[index];
            directory.wal.push(record);
            directory.synced_count = directory.wal.len();
            if is_shipped {
                self.store.wal.push(record);
                self.store.lsn.0 += 1;
                self.store.commit_lsn = self.store.lsn;
            } else {
                self.primary = None;
            }
        }
    }

    pub fn checkpoint(&mut self, renews_base_copy: bool) {
        if let Some(index) = self.primary {
            let directory = &mut self.directories[index];
            let checkpoint_index = directory.wal.len();
            directory.checkpoint_index = checkpoint_index;
            directory.run.checkpoint_lsn = self.store.lsn;
            directory.run.checkpoint_wal_end = get_position(checkpoint_index);
            self.commit(true);
            if renews_base_copy {
                self.store.renew_base_copy(checkpoint_index);
            }
        }
    }

    /// Loses the last change of the store if it is a commit.
    pub fn override_quarantine(&mut self) {
        let (id, store) = (HistoryId(self.generate_id()), &mut self.store);
        let fork_lsn = Lsn(store.lsn.0 - u64::from(store.commit_lsn == store.lsn));
        if fork_lsn < store.lsn {
            store.wal.pop();
            self.primary = None;
        }
        store.lsn.0 += 10;
        (store.history.skipped_lsns).push(fork_lsn.next()..store.lsn);
        store.history.starts.push(HistoryStart {
            id,
            fork_lsn,
            has_attach: true,
        });
    }

    fn attach_writer(&mut self) {
        self.store.epoch += 1;
        self.primary = None;
    }

    fn begin_writes(&mut self, index: usize) {
        let directory = &mut self.directories[index];
        assert_eq!(directory.run.run_id, self.store.control.run_id);
        directory.replay_wal(&self.store);
        self.store.wal.clone_from(&directory.wal);
        self.store.lsn.0 += 1;
        self.primary = Some(index);
    }

    fn count_step(&mut self, index: usize) -> Result {
        if self.step_budget == 0 {
            let directory = &mut self.directories[index];
            directory.wal.truncate(directory.synced_count);
            return Err(Failure::PowerLoss);
        }
        self.step_budget -= 1;
        Ok(())
    }

    /// Runs all stages from `stage` on, for the directory `index`.
    fn execute_stages<L: LocalState>(
        &mut self,
        index: usize,
        mut local: L,
        gather_state: impl Fn(&Directory, &L, L::Stage) -> L,
        mut execute_step: impl FnMut(&mut Self, L::Step) -> Result,
    ) -> Result {
        loop {
            let plan = plan_start(&local, &self.store.get_state());
            let execute_step = |step| {
                self.count_step(index)
                    .and_then(|()| execute_step(self, step))
            };
            match plan.execute(execute_step, Failure::Refused)? {
                Some(stage) => local = gather_state(&self.directories[index], &local, stage),
                None => return Ok(()),
            }
        }
    }

    /// Starts the server of the directory `index`, also again after a reset.
    pub fn start_server(&mut self, index: usize, base: StartingBase) -> Result {
        if !self.directories[index].is_complete {
            return Err(Failure::Inapplicable);
        }
        self.primary.take_if(|primary| *primary == index);
        if self.directories[index].has_signal_file {
            self.start_standby(index, base)?;
        }
        match self.directories[index].has_signal_file {
            true => Ok(()),
            false => self.start_primary(index),
        }
    }

    fn start_primary(&mut self, index: usize) -> Result {
        use primary::Step::*;
        let new_run_id = RunId(self.generate_id());
        let gather_state = |directory: &Directory, stage| PrimaryState {
            stage,
            run: directory.run,
            control_file: directory.describe_control_file(),
            wal: directory.describe_wal(),
            legacy_sequence: 0,
            has_store_tablespace: true,
            has_crashed: true,
            new_run_id,
        };
        let execute_step = |world: &mut Self, step| {
            let (directory, store) = (&mut world.directories[index], &mut world.store);
            match step {
                CompareWal(positions) => {
                    let indexes = count_records(positions.start)..count_records(positions.end);
                    assert_eq!(directory.wal[indexes.clone()], store.wal[indexes]);
                }
                Attach { .. } => world.attach_writer(),
                FetchWal => directory.fetch_wal(store),
                SyncWal => directory.synced_count = directory.wal.len(),
                AnnounceRun(run) => directory.run = run,
                WriteControl(control) => store.write_control(*control),
                ConfirmRun(run) => directory.confirm_run(run, store),
                BeginRedo { shipped_end, .. } => {
                    assert_eq!(shipped_end, get_position(store.wal.len()));
                    world.begin_writes(index);
                }
                CheckStamps | CheckRequiredWal(_) | CheckNoLocalPages | CheckLocalFiles
                | AcceptDirectories | CheckNewLocations | RecordRequiredWal(_) => {}
            }
            Ok(())
        };
        let local = gather_state(&self.directories[index], primary::Stage::Unchecked);
        self.execute_stages(
            index,
            local,
            |directory, _, stage| gather_state(directory, stage),
            execute_step,
        )
    }

    fn start_standby(&mut self, index: usize, starting_base: StartingBase) -> Result {
        use standby::Step::*;
        standby::check_directory(&self.directories[index].run).map_err(Failure::Refused)?;
        let has_mixed_files = self.directories[index].is_refreshing;
        let gather_state = |directory: &Directory, stage| StandbyState {
            stage,
            run: directory.run,
            followed_run: directory.followed_run,
            followed_history: directory.followed_history,
            control_file: directory.describe_control_file(),
            wal: directory.describe_wal(),
            starting_base,
            has_mixed_files,
            // Two histories can have equal records.
            is_last_record_stored: true,
        };
        let execute_step = |world: &mut Self, step| {
            let (directory, store) = (&mut world.directories[index], &world.store);
            match step {
                WriteFile(file) => directory.write_file(file),
                FetchReclaimedWal(end) => {
                    (directory.wal).extend(&store.wal[directory.wal.len()..count_records(end)])
                }
                Refresh { .. } => {
                    (directory.is_refreshing, directory.applied_wal) = (true, vec![0]);
                    world.refresh_count += 1;
                    world.count_step(index)?;
                    let (directory, copy) = (
                        &mut world.directories[index],
                        world.store.unpack_base_copy(),
                    );
                    (directory.wal, directory.applied_wal) = (copy.wal, copy.applied_wal);
                    (directory.checkpoint_index, directory.synced_count) =
                        (copy.checkpoint_index, copy.synced_count);
                }
                FetchWal => directory.fetch_wal(store),
                MarkComplete => directory.is_refreshing = false,
                BeginReplay { .. } => {
                    assert_eq!(directory.wal, store.wal);
                    directory.replay_wal(store);
                    // Every other record permits a restartpoint.
                    if directory.wal.last().is_some_and(|record| record % 2 == 0) {
                        directory.checkpoint_index = directory.wal.len() - 1;
                        directory.synced_count = directory.wal.len();
                    }
                }
                RemoveSignalFile => directory.has_signal_file = false,
                ResetAfterBaseCopy => unreachable!("the store has a base copy"),
                ReportDivergence | CheckOwnership | RemovePrimaryFiles | CompareLastRecord(_)
                | CheckLocalFiles | AcceptDirectories | CheckNewLocations | RemoveSlots | Reset => {
                }
            }
            Ok(())
        };
        let local = gather_state(&self.directories[index], standby::Stage::Leased);
        self.execute_stages(
            index,
            local,
            |directory, _, stage| gather_state(directory, stage),
            execute_step,
        )
    }

    /// Stops the server of the directory `index`, and creates its signal file.
    pub fn request_standby(&mut self, index: usize) {
        self.primary.take_if(|primary| *primary == index);
        self.directories[index].has_signal_file = true;
    }

    /// Returns whether the directory `index` is of the store's run, and has records that the store lacks.
    pub fn has_unstored_wal(&self, index: usize) -> bool {
        let Directory { run, wal, .. } = &self.directories[index];
        [run.run_id, run.next_run_id].contains(&self.store.control.run_id)
            && !run.is_standby
            && !self.store.wal.starts_with(wal)
    }

    /// Starts the server, and promotes it if it is a standby.
    pub fn promote_server(&mut self, index: usize) -> Result {
        use promotion::Step::*;
        self.start_server(index, StartingBase::Latest)?;
        if self.primary == Some(index) {
            return Ok(());
        }
        let new_run_id = RunId(self.generate_id());
        let gather_state = |directory: &Directory, stage| PromotionState {
            stage,
            system_id: SYSTEM_ID,
            run: directory.run,
            received_end: get_position(directory.wal.len()),
            followed_run: directory.followed_run,
            latest_received_end: get_position(directory.wal.len()),
            new_run_id,
        };
        let execute_step = |world: &mut Self, step| {
            if step == Attach {
                // The primary writes until its fence.
                world.commit(true);
            }
            let (directory, store) = (&mut world.directories[index], &mut world.store);
            match step {
                AwaitWal(_) => directory.fetch_wal(store),
                AnnounceRun(run) => directory.run = run,
                Attach => world.attach_writer(),
                WriteControl(control) => store.write_control(*control),
                ConfirmRun(run) => directory.confirm_run(run, store),
                CheckRemainingWal | LeaseBase | SaveWriterId => {}
            }
            Ok(())
        };
        let local = gather_state(&self.directories[index], promotion::Stage::Unchecked);
        self.execute_stages(
            index,
            local,
            |directory, _, stage| gather_state(directory, stage),
            execute_step,
        )?;
        self.take_over_database(index)
    }

    fn take_over_database(&mut self, index: usize) -> Result {
        let directory = &self.directories[index];
        let local = TakeoverState {
            run: directory.run,
            replayed_end: get_position(directory.wal.len()),
        };
        let execute_step = |world: &mut Self, step| {
            let directory = &mut world.directories[index];
            match step {
                TakeoverStep::SyncWal => directory.synced_count = directory.wal.len(),
                TakeoverStep::StartService { run_id, .. } => {
                    assert_eq!(run_id, world.store.control.run_id)
                }
                TakeoverStep::RemoveSignalFile => directory.has_signal_file = false,
                TakeoverStep::WriteRun(run) => directory.run = run,
                TakeoverStep::EndReplay => world.begin_writes(index),
            }
            Ok(())
        };
        self.execute_stages(index, local, |_, _, stage| match stage {}, execute_step)
    }

    /// Adds a directory.
    pub fn restore_directory(&mut self, is_standby: bool) -> Result {
        use restore::Step::*;
        let index = self.directories.len();
        self.directories.push(self.store.unpack_base_copy());
        // A running primary renews its base copy before the fence.
        let are_files_outdated = self.primary.is_some();
        let new_run_id = (!is_standby).then(|| RunId(self.generate_id()));
        let local = RestoreState {
            stage: restore::Stage::Unpacked,
            new_run_id,
            are_files_outdated: false,
        };
        let execute_step = |world: &mut Self, step| {
            if step == Attach {
                world.checkpoint(true);
            }
            let (directory, store) = (&mut world.directories[index], &mut world.store);
            match step {
                UnpackAgain => *directory = store.unpack_base_copy(),
                CreateSignalFile => directory.has_signal_file = true,
                WriteFile(file) => directory.write_file(file),
                Attach => world.attach_writer(),
                WriteControl(control) => store.write_control(*control),
                CompleteDirectory => directory.is_complete = true,
                SaveWriterId | PrepareLocations => {}
            }
            Ok(())
        };
        self.execute_stages(
            index,
            local,
            |_, local, stage| RestoreState {
                stage,
                are_files_outdated,
                ..*local
            },
            execute_step,
        )
    }
}
