//! Opening a replica: reconciling its log with its state machine, and replaying the log.

use std::ops::RangeInclusive;

use pagestage_proto::StoreNodeId;
use pagestage_proto::admin::GroupId;
use raft::Storage;
use raft::eraftpb::{Entry, EntryType};

use super::history::History;
use super::log_store::{Removal, StoredReplica};
use super::storage::{Configuration, DurableState, LogPosition, ReplicaStorage};
use super::{Context, StateMachine};
use crate::NodeError;
use crate::database::CommandResult;

/// Every log starts after this position. A replica that joins later starts before it, so it always
/// receives a snapshot, and with that the configuration.
pub(super) const INITIAL_POSITION: LogPosition = LogPosition { term: 1, index: 1 };

const REPLAY_BATCH_BYTES: usize = 4 << 20;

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

/// A replica's state after the replay of its log.
pub(super) struct RecoveredLog {
    pub(super) storage: ReplicaStorage,
    /// The commit index, unless a full disk has ended the replay. The apply thread continues it.
    pub(super) applied_index: u64,
    /// The replica provably has forgotten nothing, so it needs no quarantine.
    pub(super) is_complete: bool,
    /// Entries that the replica's first write must remove.
    pub(super) removal: Option<Removal>,
    /// Replayed configuration changes, which the stored configuration may lack.
    pub(super) configuration_changes: Vec<Entry>,
}

/// Applies `entry`, or returns `None` if the state machine is already past it. That follows a
/// snapshot, which is installed before the log records it.
fn try_apply_entry(
    machine: &dyn StateMachine,
    history: &History,
    entry: &Entry,
) -> Result<Option<CommandResult>, NodeError> {
    if entry.index <= machine.get_applied_index() {
        return Ok(None);
    }
    let position = LogPosition::from_entry(entry);
    if let Some(id) = history.find_start_at(entry.index) {
        return machine.start_history(position, id).map(Some);
    }
    let data = if entry.entry_type == EntryType::EntryNormal {
        &entry.data[..]
    } else {
        &[]
    };
    machine.apply_entry(position, data).map(Some)
}

/// Repeats [`try_apply_entry`] while the disk is full.
pub(super) fn apply_entry(
    context: &Context,
    machine: &dyn StateMachine,
    history: &History,
    entry: &Entry,
) -> Result<Option<CommandResult>, NodeError> {
    let (volume, apply) = (&context.directory.data_volume, || {
        try_apply_entry(machine, history, entry)
    });
    (context.pending_applies)
        .track_write(|| volume.retry_while_full(NodeError::is_disk_full, apply))
}

pub(super) fn recover_log(
    context: &Context,
    group: GroupId,
    machine: &dyn StateMachine,
    history: &History,
    origin: Origin,
) -> Result<RecoveredLog, NodeError> {
    let log = load_log(context, group, machine, history, origin)?;
    let (applied_index, last_index) = (machine.get_applied_index(), log.storage.last_index()?);
    // Only a peer's snapshot takes a state machine past its log. It would ignore the new entries.
    if applied_index > last_index && !context.has_peers() {
        let detail = format!(
            "{group} has applied index {applied_index}, but its log ends at index {last_index}"
        );
        return Err(raft_engine::Error::Corruption(detail).into());
    }
    Ok(log)
}

fn load_log(
    context: &Context,
    group: GroupId,
    machine: &dyn StateMachine,
    history: &History,
    origin: Origin,
) -> Result<RecoveredLog, NodeError> {
    let mut state = DurableState::default();
    let mut is_complete = false;
    // The tombstone of a database whose creation an override has lost is that of another group.
    let stored_replica = context.log.read_state(group)?.filter(|stored| {
        !matches!(stored, StoredReplica::Removed(_, removed) if !removed.is_descendant_of(history))
    });
    match (stored_replica, origin) {
        (Some(StoredReplica::Live(stored)), _) => {
            match replay_log(context, group, machine, stored.clone()) {
                // An empty log is the oldest possible disk, which the quarantine makes safe (R7).
                Err(error)
                    if error.is_corrupt() && stored.configuration.voters != [context.node_id] =>
                {
                    tracing::error!(%group, %error, "discarding the log; the leader will send a snapshot");
                    (state.term, state.vote) = (stored.term, stored.vote);
                }
                result => return result,
            }
        }
        (
            None,
            Origin::Founder {
                mut voters,
                is_new_group,
            },
        ) => {
            is_complete = is_new_group;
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
        }
        (Some(StoredReplica::Removed(..)), _) | (None, Origin::Joiner) => {}
    }
    Ok(RecoveredLog {
        applied_index: state.commit_index,
        storage: ReplicaStorage::new(state),
        is_complete,
        removal: context.log.get_indexes(group).map(|_| Removal::All),
        configuration_changes: Vec::new(),
    })
}

/// Returns the indexes of the stored entries, unless all of them are obsolete.
///
/// `raft-engine` moves old entries to its rewrite queue, but not the later compactions and
/// overwrites that remove them. Once those are purged, a log that was empty recovers with the old
/// entries. They end at or before the compacted index, or belong to a replaced term.
fn find_live_indexes(
    context: &Context,
    group: GroupId,
    state: &DurableState,
) -> Result<Option<RangeInclusive<u64>>, NodeError> {
    let indexes = context.log.get_indexes(group);
    let Some(indexes) = indexes.filter(|indexes| *indexes.end() > state.compacted.index) else {
        return Ok(None);
    };
    let last_index = *indexes.end();
    let entries = (context.log).read_entries(group, last_index..last_index + 1, 0)?;
    Ok((entries[0].term == state.get_term(last_index)).then_some(indexes))
}

/// Returns the log's last index, if the checkpoint and the entries cover everything up to it.
fn check_continuity(
    group: GroupId,
    checkpoint_index: u64,
    indexes: Option<RangeInclusive<u64>>,
    state: &DurableState,
) -> Result<u64, NodeError> {
    let compacted_index = state.compacted.index;
    let indexes = indexes.unwrap_or(compacted_index + 1..=compacted_index);
    if checkpoint_index.max(INITIAL_POSITION.index) >= compacted_index
        && *indexes.start() <= compacted_index + 1
        && *indexes.end() >= state.commit_index
    {
        return Ok(*indexes.end());
    }
    let detail = format!(
        "{group} has a checkpoint at index {checkpoint_index} and entries {indexes:?}, but was \
         compacted to index {compacted_index} and committed to index {}",
        state.commit_index
    );
    Err(raft_engine::Error::Corruption(detail).into())
}

/// Applies the committed entries that fit on the disk, and loads the others into the cache. A wait
/// for space would keep the node from listening, and so from serving its other replicas.
fn replay_log(
    context: &Context,
    group: GroupId,
    machine: &dyn StateMachine,
    state: DurableState,
) -> Result<RecoveredLog, NodeError> {
    let checkpoint_index = machine.get_applied_index();
    let indexes = find_live_indexes(context, group, &state)?;
    // The engine panics on an append that does not adjoin the entries that it has.
    let removal = (indexes != context.log.get_indexes(group)).then_some(Removal::All);
    let last_index = check_continuity(group, checkpoint_index, indexes, &state)?;
    // The checkpoint is committed, so a leader has replaced this log. A crash after the installation of
    // its snapshot leaves such a log, and so does an old log device (R7).
    let checkpoint_position = machine.get_applied_position();
    if state.has_conflict(checkpoint_position, last_index) {
        let detail = format!(
            "{group} has a checkpoint at {checkpoint_position:?}, but its log has term {} at that index",
            state.get_term(checkpoint_index)
        );
        return Err(raft_engine::Error::Corruption(detail).into());
    }
    let mut next_index = checkpoint_index
        .min(state.applied_index)
        .max(state.compacted.index)
        + 1;
    let mut log = RecoveredLog {
        applied_index: state.commit_index,
        storage: ReplicaStorage::new(state),
        is_complete: false,
        removal,
        configuration_changes: Vec::new(),
    };
    while next_index <= last_index {
        for entry in
            context
                .log
                .read_entries(group, next_index..last_index + 1, REPLAY_BATCH_BYTES)?
        {
            next_index += 1;
            if entry.index > log.applied_index {
                log.storage.append_entries(&[entry]);
                continue;
            }
            pagestage_fault::hit("store.recovery.replay");
            match try_apply_entry(machine, &log.storage.state.history, &entry) {
                Err(error) if error.is_disk_full() => {
                    log.applied_index = entry.index - 1;
                    log.storage.append_entries(&[entry]);
                }
                Err(error) => return Err(error),
                Ok(_) if entry.entry_type == EntryType::EntryConfChange => {
                    log.configuration_changes.push(entry);
                }
                Ok(_) => {}
            }
        }
    }
    Ok(log)
}
