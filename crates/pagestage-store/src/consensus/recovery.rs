//! Applies committed entries to a state machine, during a replay and afterwards.

use std::ops::{Range, RangeInclusive};

use pagestage_consensus::{
    ApplyStep, History, LogPosition, ReplicaDisk, StoredReplica, plan_apply,
};
use pagestage_proto::admin::GroupId;
use raft::eraftpb::Entry;

use super::{Context, StateMachine};
use crate::NodeError;
use crate::database::CommandResult;

const REPLAY_BATCH_BYTES: usize = 4 << 20;

/// Executes `step`, which is that of `entry`. Returns `None` if it changes nothing.
fn try_apply_entry(
    machine: &dyn StateMachine,
    entry: &Entry,
    step: &ApplyStep,
) -> Result<Option<CommandResult>, NodeError> {
    let position = LogPosition::from_entry(entry);
    match *step {
        ApplyStep::Skip | ApplyStep::Conflict => Ok(None),
        ApplyStep::StartHistory(id) => machine.start_history(position, id).map(Some),
        ApplyStep::Execute(data) => machine.apply_entry(position, data).map(Some),
    }
}

/// Repeats [`try_apply_entry`] while the disk is full.
pub(super) fn apply_entry(
    context: &Context,
    machine: &dyn StateMachine,
    entry: &Entry,
    step: &ApplyStep,
) -> Result<Option<CommandResult>, NodeError> {
    let volume = &context.directory.data_volume;
    let apply = || try_apply_entry(machine, entry, step);
    (context.pending_applies)
        .track_write(|| volume.retry_while_full(NodeError::is_disk_full, apply))
}

/// What the node has stored of one replica.
pub(super) struct StoredGroup<'a> {
    pub(super) context: &'a Context,
    pub(super) group: GroupId,
    pub(super) machine: &'a dyn StateMachine,
}

impl ReplicaDisk for StoredGroup<'_> {
    type Error = NodeError;

    fn read_state(&self) -> Result<Option<StoredReplica>, NodeError> {
        self.context.log.read_state(self.group)
    }

    fn get_indexes(&self) -> Option<RangeInclusive<u64>> {
        self.context.log.get_indexes(self.group)
    }

    fn read_entries(&self, indexes: Range<u64>) -> Result<Vec<Entry>, NodeError> {
        (self.context.log).read_entries(self.group, indexes, REPLAY_BATCH_BYTES)
    }

    fn get_machine_position(&self) -> LogPosition {
        self.machine.get_applied_position()
    }

    fn replay_entry(&mut self, history: &History, entry: &Entry) -> Result<bool, NodeError> {
        pagestage_fault::hit("store.recovery.replay");
        let step = plan_apply(self.get_machine_position(), history, entry);
        match try_apply_entry(self.machine, entry, &step) {
            Err(error) if error.is_disk_full() => Ok(false),
            result => result.map(|_| true),
        }
    }

    fn build_corruption_error(detail: String) -> NodeError {
        raft_engine::Error::Corruption(detail).into()
    }

    fn is_corruption_error(error: &NodeError) -> bool {
        error.is_corrupt()
    }
}
