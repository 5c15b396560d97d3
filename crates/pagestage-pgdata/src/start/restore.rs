//! The restore of a primary or a standby into an empty directory (W3, W5).

use super::{LocalState, Outcome, Refusal, StateFile, StoreState};
use crate::state_file::RunState;
use crate::{Control, FollowedHistory, FollowedRun, RunId};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// The directory has the archives of the store's latest state, and the server still runs.
    Unpacked,
    /// With the store's state at the attach. Until the control page changes, the server can attach
    /// again, so the caller holds the writer's lease.
    Attached,
    /// With the same state of the store, which the directory matches.
    Prepared,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Step {
    /// Empties the directory, and unpacks the archives of the current state.
    UnpackAgain,
    SaveWriterId,
    CreateSignalFile,
    WriteFile(StateFile),
    /// Creates the directories of the tablespaces that only the WAL has, and fails if one is in use.
    PrepareLocations,
    /// Ends the server's epoch.
    Attach,
    /// Also deletes the WAL that does not continue the fallback.
    WriteControl(Box<Control>),
    /// Until then, no server starts in the directory.
    CompleteDirectory,
}

#[derive(Debug, Clone)]
pub struct RestoreState {
    pub stage: Stage,
    /// `None` for a standby, which leaves the database's server running.
    pub new_run_id: Option<RunId>,
    /// Whether the server has replaced an archive since it was unpacked, and so may have reclaimed its WAL.
    pub are_files_outdated: bool,
}

impl LocalState for RestoreState {
    type Stage = Stage;
    type Step = Step;

    fn add_steps(&self, store: &StoreState, steps: &mut Vec<Step>) -> Outcome<Stage> {
        let control = store.get_current_control().ok_or(Refusal::NoBaseCopy)?;
        let Some(run_id) = self.new_run_id else {
            return add_standby_steps(store, &control, steps);
        };
        let control = control.apply_fallback();
        let run = RunState {
            run_id,
            next_run_id: run_id,
            checkpoint_lsn: store.lsn,
            checkpoint_wal_end: control.base_copy.ok_or(Refusal::NoBaseCopy)?.redo_position,
            is_restored: true,
            is_standby: false,
        };
        let identity_steps = [Step::SaveWriterId, Step::WriteFile(StateFile::Run(run))];
        match self.stage {
            Stage::Unpacked => {
                // Before the fence, so that a full disk or an occupied tablespace leaves the server running.
                steps.extend(identity_steps);
                steps.extend([Step::PrepareLocations, Step::Attach]);
                Ok(Some(Stage::Attached))
            }
            Stage::Attached => {
                if self.are_files_outdated {
                    steps.push(Step::UnpackAgain);
                    steps.extend(identity_steps);
                }
                steps.push(Step::PrepareLocations);
                Ok(Some(Stage::Prepared))
            }
            Stage::Prepared => {
                let ended_runs = control.list_ended_runs(store.wal_end);
                let control = Control {
                    run_id,
                    ended_runs,
                    ..control
                };
                steps.extend([
                    Step::WriteControl(Box::new(control)),
                    Step::CompleteDirectory,
                ]);
                Ok(None)
            }
        }
    }
}

fn add_standby_steps(
    store: &StoreState,
    control: &Control,
    steps: &mut Vec<Step>,
) -> Outcome<Stage> {
    control.base_copy.ok_or(Refusal::NoBaseCopy)?;
    let files = [
        StateFile::FollowedRun(FollowedRun {
            run_id: control.run_id,
            min_position: store.wal_end,
        }),
        StateFile::FollowedHistory(FollowedHistory {
            id: store.history.get_id(),
            last_lsn: Some(store.lsn),
        }),
        StateFile::Run(RunState {
            checkpoint_lsn: store.lsn,
            is_standby: true,
            ..RunState::default()
        }),
    ];
    steps.push(Step::CreateSignalFile);
    steps.extend(files.map(Step::WriteFile));
    steps.push(Step::CompleteDirectory);
    Ok(None)
}
