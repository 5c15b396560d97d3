//! The start of a standby, which continues its own WAL or refreshes its files (W4, W8, W12),
//! and the conversion of a former primary into one (S13).

use super::{ControlFile, LocalState, LocalWal, Outcome, Refusal, StateFile, StoreState};
use crate::state_file::RunState;
use crate::wal_reader::includes_position;
use crate::{Control, FollowedHistory, FollowedRun, RunId};

/// No run continues it, so it marks the files of a former primary until a refresh has replaced them.
const REJOINING_RUN: FollowedRun = FollowedRun {
    run_id: RunId(u64::MAX),
    min_position: u64::MAX,
};

/// What the service has leased as the base of this start.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StartingBase {
    /// The store's latest LSN, because no delay has to continue.
    Latest,
    /// An LSN whose WAL the standby has already replayed.
    Replayed,
    /// The store's latest LSN, although a delay has to continue.
    Expired,
}

/// All stages have the same state of the store.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    Leased,
    /// The files are from the store's history, and `pg_wal` has all reclaimed WAL that it can get.
    HistoryMatched,
    /// [`StandbyState::is_last_record_stored`] is known.
    RecordCompared,
    Refreshed,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    ReportDivergence,
    /// Fails unless each directory is from this server's last checkpoint, and of no other server.
    CheckOwnership,
    WriteFile(StateFile),
    /// Removes what a refresh keeps and only a primary has.
    RemovePrimaryFiles,
    /// Fetches the WAL before this position from the states that the delay's lease keeps.
    FetchReclaimedWal(u64),
    /// Finds out whether the store, whose WAL starts at this position, has the last local record.
    CompareLastRecord(u64),
    /// Waits until the store has a base copy, and resets the server, so that it leases that state.
    ResetAfterBaseCopy,
    /// Marks the directory as incomplete, and replaces its files by the base copy.
    Refresh {
        checks_databases: bool,
    },
    FetchWal,
    MarkComplete,
    /// Fails if a tablespace or a database has lost its files.
    CheckLocalFiles,
    AcceptDirectories,
    /// Fails if redo would create a tablespace in a directory that is in use.
    CheckNewLocations,
    /// Unless `is_delayed`, the server replays at once all WAL that it has fetched.
    BeginReplay {
        is_delayed: bool,
    },
    RemoveSlots,
    RemoveSignalFile,
    Reset,
}

#[derive(Debug, Clone)]
pub struct StandbyState {
    pub stage: Stage,
    pub run: RunState,
    pub followed_run: Option<FollowedRun>,
    pub followed_history: FollowedHistory,
    pub control_file: ControlFile,
    pub wal: LocalWal,
    pub starting_base: StartingBase,
    /// Whether the start has found an interrupted refresh, or a directory from an older disk.
    pub has_mixed_files: bool,
    /// The result of [`Step::CompareLastRecord`].
    pub is_last_record_stored: bool,
}

/// Precedes the lease, without which there is no [`StoreState`].
pub fn check_directory(run: &RunState) -> Result<(), Refusal> {
    let has_run = run.is_standby || run.run_id != RunId::default();
    has_run.then_some(()).ok_or(Refusal::NotStandby)
}

impl LocalState for StandbyState {
    type Stage = Stage;
    type Step = Step;

    fn add_steps(&self, store: &StoreState, steps: &mut Vec<Step>) -> Outcome<Stage> {
        let control = store.control.get_control(self.control_file.system_id)?;
        let has_other_checksums = (control.base_copy)
            .is_some_and(|copy| copy.has_checksums != self.control_file.has_checksums);
        match self.stage {
            Stage::Leased if !self.run.is_standby || self.followed_run == Some(REJOINING_RUN) => {
                self.add_rejoin(store, &control, steps)
            }
            Stage::Leased => self.match_history(store, &control, steps),
            Stage::HistoryMatched if self.wal.end >= control.wal_start => {
                steps.push(Step::CompareLastRecord(control.wal_start));
                Ok(Some(Stage::RecordCompared))
            }
            Stage::RecordCompared if self.is_last_record_stored && !has_other_checksums => {
                self.add_recovery(store, &control, steps)
            }
            Stage::HistoryMatched | Stage::RecordCompared => {
                self.add_refresh(store, &control, steps)
            }
            Stage::Refreshed => self.add_recovery(store, &control, steps),
        }
    }
}

impl StandbyState {
    /// Returns whether a promotion of this standby has written the control page, and then failed.
    fn is_promoted(&self, control: &Control) -> bool {
        control.run_id == self.run.next_run_id
    }

    fn is_delayed(&self, control: &Control) -> bool {
        self.starting_base != StartingBase::Latest && !self.is_promoted(control)
    }

    /// Returns the position up to which the local files can depend on the WAL.
    fn get_required_position(&self) -> u64 {
        // A power loss can remove replayed records from `pg_wal`.
        match self.control_file.min_recovery_position > self.wal.last_record_end {
            true => self.control_file.min_recovery_position,
            false => self.wal.last_record.end,
        }
    }

    /// Returns whether the store has all WAL of this primary, except a shutdown checkpoint.
    fn is_wal_stored(&self, store: &StoreState) -> bool {
        let end = match self.control_file.is_shut_down {
            true => self.control_file.get_end_before_checkpoint(),
            false => self.wal.last_record_end,
        };
        includes_position(store.wal_end, end)
    }

    fn add_rejoin(
        &self,
        store: &StoreState,
        control: &Control,
        steps: &mut Vec<Step>,
    ) -> Outcome<Stage> {
        if self.starting_base != StartingBase::Latest {
            return Err(Refusal::DelayLost("it has been a primary"));
        }
        if store.lsn < self.run.checkpoint_lsn {
            return Err(Refusal::RunMismatch);
        }
        // Until another server has taken over, a start as the primary would keep these changes.
        if [self.run.run_id, self.run.next_run_id].contains(&control.run_id)
            && (control.base_copy.is_none() || !self.is_wal_stored(store))
        {
            return Err(Refusal::UnstoredChanges);
        }
        // A location with another stamp can be that of the successor. A repetition has fewer stamps.
        if !self.run.is_standby {
            steps.push(Step::CheckOwnership);
        }
        let run = RunState {
            checkpoint_lsn: store.lsn,
            is_standby: true,
            ..RunState::default()
        };
        steps.extend([
            // A primary ignores this file, and can start until the next one is written.
            Step::WriteFile(StateFile::FollowedRun(REJOINING_RUN)),
            Step::WriteFile(StateFile::Run(run)),
            Step::RemovePrimaryFiles,
        ]);
        let standby = Self {
            run,
            ..self.clone()
        };
        standby.add_refresh(store, control, steps)
    }

    fn match_history(
        &self,
        store: &StoreState,
        control: &Control,
        steps: &mut Vec<Step>,
    ) -> Outcome<Stage> {
        if self.is_delayed(control) && self.starting_base == StartingBase::Expired {
            return Err(Refusal::DelayLost("its lease in the store has expired"));
        }
        let has_lost_history = !self.followed_history.is_continued_by(&store.history);
        if store.lsn < self.run.checkpoint_lsn && !has_lost_history {
            return Err(Refusal::RunMismatch);
        }
        let has_diverged = has_lost_history
            || (self.followed_run).is_some_and(|run| {
                !run.is_continued_by(control, store.wal_end, self.get_required_position())
            });
        if has_diverged {
            steps.push(Step::ReportDivergence);
        }
        if has_diverged || self.has_mixed_files {
            return self.add_refresh(store, control, steps);
        }
        if self.is_delayed(control) && self.wal.end < control.wal_start {
            steps.extend([
                create_run_step(store, control),
                create_history_step(store),
                Step::FetchReclaimedWal(control.wal_start),
            ]);
        }
        Ok(Some(Stage::HistoryMatched))
    }

    fn add_refresh(
        &self,
        store: &StoreState,
        control: &Control,
        steps: &mut Vec<Step>,
    ) -> Outcome<Stage> {
        if self.is_delayed(control) {
            return Err(Refusal::DelayLost(
                "it must continue from the store's base copy",
            ));
        }
        if control.base_copy.is_none() {
            steps.push(Step::ResetAfterBaseCopy);
            return Ok(None);
        }
        // The first start with stamps may lack a disk, which the refresh would not fill.
        // A base copy without its WAL is not consistent.
        let checks_databases =
            !self.has_mixed_files && self.wal.end > self.control_file.checkpoint_position;
        let run = RunState {
            checkpoint_lsn: store.lsn,
            ..self.run
        };
        steps.extend([
            Step::Refresh { checks_databases },
            Step::WriteFile(StateFile::Run(run)),
        ]);
        Ok(Some(Stage::Refreshed))
    }

    fn add_recovery(
        &self,
        store: &StoreState,
        control: &Control,
        steps: &mut Vec<Step>,
    ) -> Outcome<Stage> {
        steps.push(create_history_step(store));
        if self.stage == Stage::Refreshed
            || (self.followed_run).is_none_or(|run| run.run_id != control.run_id)
        {
            steps.push(create_run_step(store, control));
        }
        if store.wal_end > self.wal.end {
            steps.push(Step::FetchWal);
        }
        steps.extend([
            Step::MarkComplete,
            Step::CheckLocalFiles,
            Step::AcceptDirectories,
            Step::CheckNewLocations,
        ]);
        if self.is_promoted(control) {
            // The crash recovery of a primary completes the promotion. It needs no overlay and no hot
            // standby settings, but would not invalidate the slots that conflict with the remaining WAL.
            let run = RunState {
                checkpoint_wal_end: store.wal_end,
                ..self.run
            };
            steps.extend([
                Step::RemoveSlots,
                Step::WriteFile(StateFile::Run(run)),
                Step::RemoveSignalFile,
                Step::Reset,
            ]);
        } else {
            let is_delayed = self.is_delayed(control);
            steps.push(Step::BeginReplay { is_delayed });
        }
        Ok(None)
    }
}

fn create_run_step(store: &StoreState, control: &Control) -> Step {
    Step::WriteFile(StateFile::FollowedRun(FollowedRun {
        run_id: control.run_id,
        min_position: store.wal_end,
    }))
}

fn create_history_step(store: &StoreState) -> Step {
    Step::WriteFile(StateFile::FollowedHistory(FollowedHistory {
        id: store.history.get_id(),
        last_lsn: None,
    }))
}
