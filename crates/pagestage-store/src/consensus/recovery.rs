//! Opening a replica: reconciling its log with its state machine, and replaying the log.

use pagestage_fault::{Mutation, is_mutated};
use pagestage_proto::StoreNodeId;
use pagestage_proto::admin::GroupId;
use raft::eraftpb::{Entry, EntryType};

use super::log_store::{Removal, StoredReplica};
use super::message::LogPosition;
use super::quarantine::Quarantine;
use super::storage::{Configuration, DurableState, ReplicaStorage};
use super::{Context, StateMachine};
use crate::NodeError;
use crate::database::CommandResult;

/// Every log starts after this position. A replica that joins later starts before it, so it always
/// receives a snapshot, and with that the configuration.
const INITIAL_POSITION: LogPosition = LogPosition { term: 1, index: 1 };

/// How a replica starts if the log store has no state for it.
#[derive(Debug)]
pub(crate) enum Origin {
    /// With the empty log that all of `voters` started from. This is the oldest possible disk, so
    /// it is quarantined like any other, unless `is_new_group` says that this process has been
    /// running since before the group existed.
    Founder {
        voters: Vec<StoreNodeId>,
        is_new_group: bool,
    },
    /// With nothing, until the leader sends a snapshot.
    Joiner,
}

/// A replica's state after its committed entries were applied.
pub(super) struct RecoveredLog {
    pub(super) storage: ReplicaStorage,
    pub(super) quarantine: Quarantine,
    /// Entries that the replica's first write must remove.
    pub(super) removal: Option<Removal>,
    /// Committed configuration changes, which the stored configuration may lack.
    pub(super) configuration_changes: Vec<Entry>,
}

/// Applies `entry`, or returns `None` if the state machine is already past it. That follows a
/// snapshot, which is installed before the log records it.
pub(super) fn apply_entry(
    context: &Context,
    machine: &dyn StateMachine,
    entry: &Entry,
) -> Result<Option<CommandResult>, NodeError> {
    if entry.index <= machine.get_applied_index() {
        return Ok(None);
    }
    let data = if entry.entry_type == EntryType::EntryNormal {
        &entry.data[..]
    } else {
        &[]
    };
    context
        .directory
        .retry_while_full(NodeError::is_disk_full, || {
            machine.apply_entry(entry.index, data)
        })
        .map(Some)
}

pub(super) fn recover_log(
    context: &Context,
    group: GroupId,
    machine: &dyn StateMachine,
    origin: Origin,
) -> Result<RecoveredLog, NodeError> {
    let mut state = DurableState::default();
    let mut is_trusted = is_mutated(Mutation::VoteFromOldDisk);
    match (context.log.read_state(group)?, origin) {
        (Some(StoredReplica::Live(stored_state)), _) => state = stored_state,
        (
            None,
            Origin::Founder {
                mut voters,
                is_new_group,
            },
        ) => {
            voters.sort();
            state.term = INITIAL_POSITION.term;
            state.reset_log(
                INITIAL_POSITION,
                Configuration {
                    index: INITIAL_POSITION.index,
                    voters,
                    learners: Vec::new(),
                },
            );
            is_trusted |= is_new_group;
        }
        (Some(StoredReplica::Removed(_)), _) | (None, Origin::Joiner) => {}
    }

    let mut last_index = context
        .log
        .get_last_index(group)
        .unwrap_or(0)
        .max(state.compacted.index);
    let mut removal = None;
    if machine.get_applied_index().max(INITIAL_POSITION.index) < state.compacted.index {
        tracing::warn!(%group, "the checkpoint is older than the log's first entry; waiting for a snapshot");
        state.reset_log(LogPosition::default(), Configuration::default());
        (last_index, removal) = (0, Some(Removal::All));
    }
    let quarantine = if is_trusted {
        Quarantine::Released
    } else {
        Quarantine::Isolated
    };
    let (storage, configuration_changes) = replay_log(context, group, machine, state, last_index)?;
    Ok(RecoveredLog {
        storage,
        quarantine,
        removal,
        configuration_changes,
    })
}

/// Applies the committed entries, and loads the others into the cache.
fn replay_log(
    context: &Context,
    group: GroupId,
    machine: &dyn StateMachine,
    mut state: DurableState,
    last_index: u64,
) -> Result<(ReplicaStorage, Vec<Entry>), NodeError> {
    let mut uncommitted_entries = Vec::new();
    let mut configuration_changes = Vec::new();
    let replayed_index = machine
        .get_applied_index()
        .min(state.applied_index)
        .max(state.compacted.index);
    for index in replayed_index + 1..=last_index {
        let entry = match context.log.read_entries(group, index..index + 1, 0) {
            Ok(mut entries) => entries.swap_remove(0),
            // A shorter log is an older disk, which the quarantine makes safe (R7).
            Err(error) if error.is_corrupt() && state.configuration.voters.len() > 1 => {
                tracing::error!(%group, index, %error, "discarding the log from a corrupt entry on");
                state.truncate_log(index - 1);
                break;
            }
            Err(error) => return Err(error),
        };
        if index > state.commit_index {
            uncommitted_entries.push(entry);
            continue;
        }
        pagestage_fault::hit("store.recovery.replay");
        apply_entry(context, machine, &entry)?;
        if entry.entry_type == EntryType::EntryConfChange {
            configuration_changes.push(entry);
        }
    }
    let commit_index = state.commit_index;
    let mut storage = ReplicaStorage::new(state, commit_index);
    storage.append_entries(&uncommitted_entries);
    Ok((storage, configuration_changes))
}
