//! The start of a primary: it accepts a data directory, completes its WAL, and begins a run (W5).

use std::ops::Range;

use pagestage_proto::{Lsn, PAGE_SIZE};

use super::{ControlFile, LocalState, LocalWal, Outcome, Refusal, StoreState, legacy};
use crate::layout::align_down;
use crate::state_file::RunState;
use crate::{BaseCopy, Control, Fallback, RunId, StoredControl};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// With the store's latest state. Its steps change nothing, so a refusal takes no epoch.
    Unchecked,
    Checked,
    /// With the store's state at the attach. Only that state is final.
    Attached,
    /// `pg_wal` has all WAL of the store.
    WalComplete,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Step {
    CheckStamps,
    /// Fails unless the local WAL and the store's are equal at these positions.
    CompareWal(Range<u64>),
    /// Fails if the local files depend on WAL after this position.
    CheckRequiredWal(u64),
    /// Fails if a server without the extension has written in the store's tablespace.
    CheckNoLocalPages,
    /// Fails if a tablespace or a database has lost its files.
    CheckLocalFiles,
    /// Takes an epoch, after repeating [`Stage::Unchecked`] for each attempt.
    Attach {
        is_new_writer: bool,
    },
    FetchWal,
    AcceptDirectories,
    /// Fails if redo would create a tablespace in a directory that is in use.
    CheckNewLocations,
    SyncWal,
    /// Records that the local files depend on the WAL up to this position.
    RecordRequiredWal(u64),
    /// Writes the run file with the identifier that the control page is about to get.
    AnnounceRun(RunState),
    /// Also creates the relations whose creation the store has lost.
    WriteControl(Box<Control>),
    /// Writes the run file, with the LSN of the control page's write as `checkpoint_lsn`.
    ConfirmRun(RunState),
    /// Lets the server replay its WAL, and ship it from `shipped_end` on.
    BeginRedo {
        run_id: RunId,
        shipped_end: u64,
    },
}

#[derive(Debug, Clone)]
pub struct PrimaryState {
    pub stage: Stage,
    pub run: RunState,
    pub control_file: ControlFile,
    pub wal: LocalWal,
    /// The number in [`legacy::SEQUENCE_FILE_NAME`]. A store with a current control page ignores it.
    pub legacy_sequence: u64,
    pub has_store_tablespace: bool,
    /// Whether the last server with the extension has ended without a shutdown checkpoint.
    pub has_crashed: bool,
    pub new_run_id: RunId,
}

impl LocalState for PrimaryState {
    type Stage = Stage;
    type Step = Step;

    fn add_steps(&self, store: &StoreState, steps: &mut Vec<Step>) -> Outcome<Stage> {
        let is_behind = store.wal_end > self.wal.end;
        match self.stage {
            Stage::Unchecked => {
                self.add_checks(store, steps)?;
                Ok(Some(Stage::Checked))
            }
            Stage::Checked => {
                // A directory that is behind may be of a machine that was cloned with its memory, and
                // still runs. The store refuses another writer until that server's lease has expired.
                let is_new_writer = is_behind && !self.run.is_restored;
                steps.push(Step::Attach { is_new_writer });
                Ok(Some(Stage::Attached))
            }
            Stage::Attached => {
                self.add_checks(store, steps)?;
                if is_behind {
                    steps.extend([Step::FetchWal, Step::CheckLocalFiles]);
                }
                Ok(Some(Stage::WalComplete))
            }
            Stage::WalComplete => {
                self.add_run_steps(store, steps);
                Ok(None)
            }
        }
    }
}

impl PrimaryState {
    /// Refuses a directory that cannot continue from `store`.
    fn add_checks(&self, store: &StoreState, steps: &mut Vec<Step>) -> Result<(), Refusal> {
        self.check_run(store)?;
        self.check_wal_end(store)?;
        steps.push(Step::CheckStamps);
        self.check_checkpoint()?;
        steps.extend(self.select_compared_wal(store).map(Step::CompareWal));
        // After a shutdown, all files precede the checkpoint, which `pg_resetwal` may have moved.
        if !self.control_file.is_shut_down {
            steps.push(Step::CheckRequiredWal(self.wal.end.max(store.wal_end)));
        }
        let base_copy = (store.get_current_control()).and_then(|control| control.base_copy);
        if self.has_store_tablespace && base_copy.is_some_and(|copy| !self.has_own_checkpoint(copy))
        {
            if self.has_crashed {
                return Err(Refusal::RecoverySkipped);
            }
            steps.push(Step::CheckNoLocalPages);
        }
        // Otherwise the missing WAL may create or drop a tablespace.
        if store.wal_end <= self.wal.end {
            steps.push(Step::CheckLocalFiles);
        }
        Ok(())
    }

    fn check_run(&self, store: &StoreState) -> Result<(), Refusal> {
        let (run, system_id) = (&self.run, self.control_file.system_id);
        let matches_sequence =
            |sequence| legacy::matches_sequence(run, self.legacy_sequence, sequence);
        let (is_same_server, is_same_run) = match store.control {
            StoredControl::Missing => (!store.has_relations, matches_sequence(0)),
            StoredControl::Legacy(control) => (
                control.system_id == system_id,
                matches_sequence(control.sequence),
            ),
            StoredControl::Current(control) => (
                control.system_id == system_id,
                [run.run_id, run.next_run_id].contains(&control.run_id),
            ),
        };
        // Redo can repeat every other change that the store has lost, but not a publication.
        let required_lsn = run.checkpoint_lsn.max(self.wal.required_lsn);
        let is_skipped =
            required_lsn > Lsn(0) && store.history.round_down(required_lsn) != required_lsn;
        if !is_same_server {
            Err(Refusal::ForeignDatabase)
        } else if !is_same_run && run.is_standby {
            Err(Refusal::NotPromoted)
        } else if !is_same_run || store.lsn < required_lsn || is_skipped {
            Err(Refusal::RunMismatch)
        } else {
            Ok(())
        }
    }

    fn check_wal_end(&self, store: &StoreState) -> Result<(), Refusal> {
        let wal_end = self.wal.end;
        let (store_position, can_fetch) = match store.get_current_control() {
            Some(control) => (
                store.wal_end,
                wal_end >= control.wal_start && !self.control_file.is_shut_down,
            ),
            None => (store.legacy_wal_end, false),
        };
        match wal_end >= store_position || can_fetch {
            true => Ok(()),
            false => Err(Refusal::WalTooShort {
                wal_end,
                store_position,
            }),
        }
    }

    /// Fails unless the local WAL continues the last checkpoint on its timeline.
    fn check_checkpoint(&self) -> Result<(), Refusal> {
        let file = &self.control_file;
        if file.min_recovery_timeline > file.timeline {
            return Err(Refusal::TimelineSwitch(file.min_recovery_timeline));
        }
        // Power loss cannot remove that record. The loss of the WAL's disk can, together with
        // flushed WAL that the store lacks.
        if self.wal.last_record_end <= file.checkpoint_position && !self.has_only_stored_wal() {
            return Err(Refusal::CheckpointMissing(file.checkpoint_position));
        }
        file.check_shutdown_ends_wal(&self.wal)
    }

    /// Returns positions before the end of the shorter WAL. A machine and its clone with memory have
    /// one run identifier, and only one of them has written the store.
    fn select_compared_wal(&self, store: &StoreState) -> Option<Range<u64>> {
        let end = self.wal.last_record_end.min(store.wal_end);
        // Two histories do not converge again. This range has records even if it ends with padding.
        let length = self.control_file.segment_bytes + PAGE_SIZE as u64;
        let start = (end.saturating_sub(length))
            .max(self.control_file.redo_position)
            .max(store.get_current_control()?.wal_start);
        (start < end).then_some(start..end)
    }

    /// Returns whether no local file depends on WAL that the store lacks.
    fn has_only_stored_wal(&self) -> bool {
        self.run.is_restored || self.run.is_standby
    }

    /// Returns whether a server with the store wrote the last checkpoint.
    fn has_own_checkpoint(&self, copy: BaseCopy) -> bool {
        self.control_file.redo_position <= self.run.checkpoint_wal_end.max(copy.redo_position)
    }

    /// Returns false if `pg_resetwal`, `pg_checksums` or a server without the store has made changes
    /// that the WAL in the store will lack.
    fn continues_base_copy(&self, control: &Control) -> bool {
        control.base_copy.is_some_and(|copy| {
            self.has_own_checkpoint(copy)
                && copy.has_checksums == self.control_file.has_checksums
                && !self.control_file.is_wal_level_minimal
        })
    }

    fn add_run_steps(&self, store: &StoreState, steps: &mut Vec<Step>) {
        steps.push(Step::AcceptDirectories);
        if self.run.is_restored {
            steps.push(Step::CheckNewLocations);
        }
        let replays_unstored_wal =
            !self.control_file.is_shut_down && self.wal.last_record_end > store.wal_end;
        if self.has_only_stored_wal() || replays_unstored_wal {
            // From here on, the directory must have its checkpoint record and the required WAL.
            steps.push(Step::SyncWal);
        }
        let required_end = if replays_unstored_wal {
            self.wal.last_record_end
        } else {
            0
        };
        let (run_id, (control, shipped_end)) = (self.new_run_id, self.create_control(store));
        let announced = RunState {
            run_id: (store.get_current_control()).map_or(self.run.run_id, |control| control.run_id),
            next_run_id: run_id,
            is_standby: false,
            ..self.run
        };
        steps.extend([
            Step::RecordRequiredWal(required_end),
            // The file is written first, so a crash leaves it with the identity that the store has.
            Step::AnnounceRun(announced),
            Step::WriteControl(Box::new(control)),
            Step::ConfirmRun(RunState {
                run_id,
                is_restored: false,
                ..announced
            }),
            Step::BeginRedo {
                run_id,
                shipped_end,
            },
        ]);
    }

    /// Returns the control page of the new run, and the position from which it ships the WAL.
    fn create_control(&self, store: &StoreState) -> (Control, u64) {
        let (run_id, file, previous) = (
            self.new_run_id,
            &self.control_file,
            store.get_current_control(),
        );
        let ended_runs = previous.map_or_else(Default::default, |control| {
            control.list_ended_runs(store.wal_end)
        });
        if let Some(control) = previous.filter(|control| self.continues_base_copy(control)) {
            // The store may lack the padding before the checkpoint's page.
            let page_start = align_down(file.redo_position, PAGE_SIZE as u64);
            let control = Control {
                run_id,
                ended_runs,
                ..control
            };
            return (control, store.wal_end.max(page_start));
        }
        let create_fallback = |control: Control| {
            (control.fallback).or(control.base_copy.map(|base_copy| Fallback {
                base_copy,
                wal_start: control.wal_start,
                wal_end: store.wal_end,
            }))
        };
        let wal_start = align_down(file.redo_position, file.segment_bytes)
            .max(previous.map_or(0, |control| control.wal_start));
        let control = Control {
            system_id: file.system_id,
            run_id,
            wal_start,
            base_copy: None,
            configuration: previous.and_then(|control| control.configuration),
            fallback: previous.and_then(create_fallback),
            is_base_copy_checked: false,
            ended_runs,
        };
        (control, store.wal_end.max(wal_start))
    }
}
