//! Decides how a data directory and its store database come to match (W5, W8, W12).
//!
//! A caller gathers a [`LocalState`] and a [`StoreState`], and executes the steps that [`plan_start`]
//! returns. A plan ends where a step changes what there is to observe, as a fence or a fetch does,
//! and names the stage at which the caller gathers both states again. Planning performs no I/O.
//!
//! Each kind of start is one implementation of [`LocalState`], with its own stages and steps.

pub mod legacy;
pub mod primary;
pub mod promotion;
pub mod restore;
pub mod standby;
mod state;
#[cfg(test)]
mod tests;

pub use self::state::{ControlFile, LocalWal, StateFile, StoreState};

/// The data directory at one stage of one kind of start.
pub trait LocalState {
    type Stage;
    type Step;

    /// Appends the steps of the current stage, and returns the [`StartPlan::outcome`].
    fn add_steps(&self, store: &StoreState, steps: &mut Vec<Self::Step>) -> Outcome<Self::Stage>;
}

/// The next stage, or `None` if the start is complete.
pub type Outcome<Stage> = Result<Option<Stage>, Refusal>;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StartPlan<Stage, Step> {
    /// Each is complete before the next begins.
    pub steps: Vec<Step>,
    /// Takes effect after the steps.
    pub outcome: Outcome<Stage>,
}

/// Why a start must fail. The positions are in the WAL.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Refusal {
    /// The store database is that of another server.
    ForeignDatabase,
    NoBaseCopy,
    /// The directory and the store are from different points in time.
    RunMismatch,
    /// The directory has the signal file of a standby, but has never been part of a run.
    NotStandby,
    /// The directory of the current primary has that signal file, and changes that the store lacks.
    UnstoredChanges,
    /// The directory is that of a standby, and lacks its signal file.
    NotPromoted,
    /// The store depends on WAL that the directory lacks and cannot fetch.
    WalTooShort {
        wal_end: u64,
        store_position: u64,
    },
    /// `pg_wal` lacks the checkpoint record at this position.
    CheckpointMissing(u64),
    /// The WAL continues after the shutdown checkpoint at this position.
    ControlFileOutdated(u64),
    /// The last checkpoint precedes the switch to this timeline.
    TimelineSwitch(u32),
    /// A checkpoint without the extension has followed a crash.
    RecoverySkipped,
    /// A standby cannot keep its apply delay, for this reason.
    DelayLost(&'static str),
    /// The store does not continue the WAL that the standby has received.
    HistoryDiverged,
    /// The store has reclaimed the WAL at this position.
    WalReclaimed(u64),
    /// Replay has ended before the WAL of the fenced primary.
    IncompleteReplay,
}

pub fn plan_start<L: LocalState>(local: &L, store: &StoreState) -> StartPlan<L::Stage, L::Step> {
    let mut steps = Vec::new();
    let outcome = local.add_steps(store, &mut steps);
    StartPlan { steps, outcome }
}

impl<Stage, Step> StartPlan<Stage, Step> {
    /// Passes the steps to `execute_step` until it fails, and returns the next stage.
    pub fn execute<E>(
        self,
        execute_step: impl FnMut(Step) -> Result<(), E>,
        create_error: impl FnOnce(Refusal) -> E,
    ) -> Result<Option<Stage>, E> {
        self.steps.into_iter().try_for_each(execute_step)?;
        self.outcome.map_err(create_error)
    }
}
