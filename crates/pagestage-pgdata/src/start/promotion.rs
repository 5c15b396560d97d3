//! The promotion of a running standby (W5): its fence, and its takeover after the remaining replay.

use std::convert::Infallible;

use super::{LocalState, Outcome, Refusal, StoreState};
use crate::state_file::RunState;
use crate::{Control, FollowedRun, RunId};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// With the store's latest state. A refusal leaves the primary running.
    Unchecked,
    /// With the store's state at the attach. After a refusal, the primary can start again.
    Attached,
    /// Nothing refuses the promotion any more. After a failure, the standby's start completes it.
    Accepted,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Step {
    /// Waits until `pg_wal` has the WAL up to this position.
    AwaitWal(u64),
    /// Fails if the redo of the remaining WAL would also fail in the crash recovery of a primary.
    CheckRemainingWal,
    /// Keeps the standby's pages readable. The service may not have noticed that its lease has expired.
    LeaseBase,
    SaveWriterId,
    /// Writes the run file with the identifier that the control page is about to get.
    AnnounceRun(RunState),
    /// Ends the primary's epoch.
    Attach,
    WriteControl(Box<Control>),
    /// Writes the run file, with the LSN of the control page's write as `checkpoint_lsn`.
    ConfirmRun(RunState),
}

#[derive(Debug, Clone)]
pub struct PromotionState {
    pub stage: Stage,
    pub system_id: u64,
    pub run: RunState,
    /// The end of the WAL in `pg_wal`. Without a fence, it must be from before the store's state.
    pub received_end: u64,
    /// The receiver advances this too, so it must be read after `received_end`.
    pub followed_run: Option<FollowedRun>,
    /// The end of the WAL in `pg_wal` after the store's state was read.
    pub latest_received_end: u64,
    pub new_run_id: RunId,
}

impl LocalState for PromotionState {
    type Stage = Stage;
    type Step = Step;

    fn add_steps(&self, store: &StoreState, steps: &mut Vec<Step>) -> Outcome<Stage> {
        let (run_id, control) = (self.new_run_id, store.control.get_control(self.system_id)?);
        match self.stage {
            Stage::Unchecked => {
                self.check_store(store, &control)?;
                // A standby that is about to be reset must leave the primary running.
                if self.latest_received_end < control.wal_start {
                    return Err(Refusal::WalReclaimed(self.latest_received_end));
                }
                steps.extend([
                    Step::AwaitWal(store.wal_end),
                    Step::CheckRemainingWal,
                    Step::LeaseBase,
                    Step::SaveWriterId,
                    // The file is written first, so a start recognizes this run in the control page.
                    Step::AnnounceRun(RunState {
                        next_run_id: run_id,
                        ..self.run
                    }),
                    Step::Attach,
                ]);
                Ok(Some(Stage::Attached))
            }
            Stage::Attached => {
                // The primary was still writing during the first checks, and an override can have lost
                // WAL while a request waited for the store.
                self.check_store(store, &control)?;
                steps.extend([Step::AwaitWal(store.wal_end), Step::CheckRemainingWal]);
                Ok(Some(Stage::Accepted))
            }
            Stage::Accepted => {
                let ended_runs = control.list_ended_runs(store.wal_end);
                steps.extend([
                    Step::WriteControl(Box::new(Control {
                        run_id,
                        ended_runs,
                        ..control
                    })),
                    Step::ConfirmRun(RunState {
                        run_id,
                        next_run_id: run_id,
                        checkpoint_wal_end: store.wal_end,
                        is_standby: true,
                        ..RunState::default()
                    }),
                ]);
                Ok(None)
            }
        }
    }
}

impl PromotionState {
    fn check_store(&self, store: &StoreState, control: &Control) -> Result<(), Refusal> {
        // A promoted server acknowledges commits at once, so the store must be able to restore them (P6).
        control.base_copy.ok_or(Refusal::NoBaseCopy)?;
        match self.followed_run {
            Some(run) if !run.is_continued_by(control, store.wal_end, self.received_end) => {
                Err(Refusal::HistoryDiverged)
            }
            _ => Ok(()),
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TakeoverStep {
    SyncWal,
    /// Ships the WAL from `shipped_end` on. Fails if another standby has been promoted since.
    StartService {
        run_id: RunId,
        shipped_end: u64,
    },
    RemoveSignalFile,
    WriteRun(RunState),
    /// Lets the sessions write.
    EndReplay,
}

/// A standby whose replay has ended after a promotion. The store's state is that of the attach.
#[derive(Debug, Clone)]
pub struct TakeoverState {
    pub run: RunState,
    pub replayed_end: u64,
}

impl LocalState for TakeoverState {
    type Stage = Infallible;
    type Step = TakeoverStep;

    fn add_steps(&self, store: &StoreState, steps: &mut Vec<TakeoverStep>) -> Outcome<Infallible> {
        if self.replayed_end < store.wal_end {
            return Err(Refusal::IncompleteReplay);
        }
        steps.extend([
            // After power loss, a gap would end the recovery of a primary before WAL that the store lacks.
            TakeoverStep::SyncWal,
            TakeoverStep::StartService {
                run_id: self.run.run_id,
                shipped_end: store.wal_end,
            },
            // A crash between these two steps leaves a primary, which has not yet written WAL.
            TakeoverStep::RemoveSignalFile,
            TakeoverStep::WriteRun(RunState {
                is_standby: false,
                ..self.run
            }),
            TakeoverStep::EndReplay,
        ]);
        Ok(None)
    }
}
