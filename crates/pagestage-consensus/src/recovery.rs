//! Opening a replica: reconciling its log with its state machine, and replaying the log.

use std::fmt::Display;
use std::ops::{Range, RangeInclusive};

use pagestage_proto::admin::GroupId;
use pagestage_proto::{HistoryId, StoreNodeId};
use raft::Storage;
use raft::eraftpb::{Entry, EntryType};

use crate::ReplicaConfig;
use crate::configuration::Configuration;
use crate::history::History;
use crate::storage::{DurableState, LogPosition, Removal, ReplicaStorage, StoredReplica};

/// Every log starts after this position. A replica that joins later starts before it, so it always
/// receives a snapshot, and with that the configuration.
pub(crate) const INITIAL_POSITION: LogPosition = LogPosition { term: 1, index: 1 };

/// The log and the state machine of a replica that is not open yet.
pub trait ReplicaDisk {
    type Error: Display;

    fn read_state(&self) -> Result<Option<StoredReplica>, Self::Error>;

    /// Returns the indexes of the stored entries, if there are any.
    fn get_indexes(&self) -> Option<RangeInclusive<u64>>;

    /// Reads a non-empty prefix of `indexes`.
    fn read_entries(&self, indexes: Range<u64>) -> Result<Vec<Entry>, Self::Error>;

    fn get_machine_position(&self) -> LogPosition;

    /// Executes [`plan_apply`] for the committed `entry`. Returns false if the disk is full.
    fn replay_entry(&mut self, history: &History, entry: &Entry) -> Result<bool, Self::Error>;

    fn build_corruption_error(detail: String) -> Self::Error;

    fn is_corruption_error(error: &Self::Error) -> bool;
}

/// How a replica starts if the log store has no state for it.
#[derive(Debug)]
pub enum Origin {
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
pub struct RecoveredLog {
    pub storage: ReplicaStorage,
    /// The commit index, unless a full disk has ended the replay. The apply thread continues it.
    pub(crate) applied_index: u64,
    /// The replica provably has forgotten nothing, so it needs no quarantine.
    pub(crate) is_complete: bool,
    /// Entries that the replica's first write must remove.
    pub removal: Option<Removal>,
    /// Replayed configuration changes, which the stored configuration may lack.
    pub(crate) configuration_changes: Vec<Entry>,
}

/// What a committed entry does to a state machine.
#[derive(Debug, PartialEq, Eq)]
pub enum ApplyStep<'a> {
    /// The state machine is past the entry. That follows a snapshot, which is installed before the log
    /// records it.
    Skip,
    /// The state machine has another entry at this index, which the group has lost. The driver must
    /// apply nothing more, and call [`crate::Replica::request_reopening`].
    Conflict,
    /// The entry is the empty one with which this history starts (R13).
    StartHistory(HistoryId),
    /// The entry has this command. An empty one only advances the position.
    Execute(&'a [u8]),
}

/// Returns the step for `entry`, of a log of `history`, on a state machine at `machine_position`.
pub fn plan_apply<'a>(
    machine_position: LogPosition,
    history: &History,
    entry: &'a Entry,
) -> ApplyStep<'a> {
    if machine_position.conflicts_with(LogPosition::from_entry(entry)) {
        ApplyStep::Conflict
    } else if entry.index <= machine_position.index {
        ApplyStep::Skip
    } else if let Some(id) = history.find_start_at(entry.index) {
        ApplyStep::StartHistory(id)
    } else if entry.entry_type == EntryType::EntryNormal {
        ApplyStep::Execute(&entry.data)
    } else {
        ApplyStep::Execute(&[])
    }
}

/// What the files of a state machine need before their replica opens.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FileAction {
    Keep,
    /// Durably stamp them with the replica's history.
    Stamp,
    /// They are no state of the replica's log. Set them aside, and then stamp new ones.
    Replace,
}

/// Returns the history of a replica, and the action for its files, which are at `machine_position`.
///
/// The log and the files can be lost or restored separately, so each records its history (R13). A change
/// of history writes the log's first, and the next open makes the files follow it. `stamp` is `None` if
/// it is damaged, and `first_history` is the one in which the group was created.
pub fn plan_file_action(
    stored: Option<StoredReplica>,
    stamp: Option<&History>,
    first_history: History,
    machine_position: LogPosition,
) -> (History, FileAction) {
    let history = match (stored, stamp) {
        // The group has committed another entry in place of the files' last one (R7).
        (Some(StoredReplica::Live(state)), _)
            if state.has_conflict(machine_position, state.commit_index) =>
        {
            return (state.history, FileAction::Replace);
        }
        (Some(StoredReplica::Live(state)), _) => state.history,
        (_, Some(stamp)) if stamp.is_descendant_of(&first_history) => stamp.clone(),
        _ => first_history,
    };
    let action = match (stamp, machine_position.index) {
        (Some(stamp), _) if *stamp == history => FileAction::Keep,
        (_, 0) => FileAction::Stamp,
        (Some(stamp), index) if history.includes_state(stamp, index) => FileAction::Stamp,
        _ => FileAction::Replace,
    };
    (history, action)
}

/// Reconciles the log of `group` with its state machine, and replays it. It must follow
/// [`plan_file_action`], which returns `history`.
pub fn recover_log<D: ReplicaDisk>(
    disk: &mut D,
    config: &ReplicaConfig,
    group: GroupId,
    history: &History,
    origin: Origin,
) -> Result<RecoveredLog, D::Error> {
    let mut log = load_log(disk, config.node_id, group, history, origin)?;
    log.storage.state.history = history.clone();
    let applied_index = disk.get_machine_position().index;
    let last_index = (log.storage.last_index()).expect("the storage answers from memory");
    let has_peers = (config.configured_nodes.iter()).any(|node| *node != config.node_id);
    // Only a peer's snapshot takes a state machine past its log. It would ignore the new entries.
    if applied_index > last_index && !has_peers {
        let detail = format!(
            "{group} has applied index {applied_index}, but its log ends at index {last_index}"
        );
        return Err(D::build_corruption_error(detail));
    }
    Ok(log)
}

fn load_log<D: ReplicaDisk>(
    disk: &mut D,
    node_id: StoreNodeId,
    group: GroupId,
    history: &History,
    origin: Origin,
) -> Result<RecoveredLog, D::Error> {
    let mut state = DurableState::default();
    let mut is_complete = false;
    // The tombstone of a database whose creation an override has lost is that of another group.
    let stored_replica = disk.read_state()?.filter(|stored| {
        !matches!(stored, StoredReplica::Removed(_, removed, _) if !removed.is_descendant_of(history))
    });
    match (stored_replica, origin) {
        (Some(StoredReplica::Live(stored)), _) => {
            match replay_log(disk, group, stored.clone()) {
                // An empty log is the oldest possible disk, which the quarantine makes safe (R7).
                Err(error)
                    if D::is_corruption_error(&error)
                        && stored.configuration.voters != [node_id] =>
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
                    ..Configuration::default()
                },
            );
        }
        (Some(StoredReplica::Removed(..)), _) | (None, Origin::Joiner) => {}
    }
    Ok(RecoveredLog {
        applied_index: state.commit_index,
        storage: ReplicaStorage::new(state),
        is_complete,
        removal: disk.get_indexes().map(|_| Removal::All),
        configuration_changes: Vec::new(),
    })
}

/// Returns the indexes of the stored entries, unless all of them are obsolete.
///
/// `raft-engine` moves old entries to its rewrite queue, but not the later compactions and
/// overwrites that remove them. Once those are purged, a log that was empty recovers with the old
/// entries. They end at or before the compacted index, or belong to a replaced term.
fn find_live_indexes<D: ReplicaDisk>(
    disk: &D,
    state: &DurableState,
) -> Result<Option<RangeInclusive<u64>>, D::Error> {
    let indexes = disk.get_indexes();
    let Some(indexes) = indexes.filter(|indexes| *indexes.end() > state.compacted.index) else {
        return Ok(None);
    };
    let last_index = *indexes.end();
    let entries = disk.read_entries(last_index..last_index + 1)?;
    Ok((entries[0].term == state.get_term(last_index)).then_some(indexes))
}

/// Returns the log's last index, if the checkpoint and the entries cover everything up to it.
fn check_continuity<D: ReplicaDisk>(
    group: GroupId,
    checkpoint_index: u64,
    indexes: Option<RangeInclusive<u64>>,
    state: &DurableState,
) -> Result<u64, D::Error> {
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
    Err(D::build_corruption_error(detail))
}

/// Applies the committed entries that fit on the disk, and loads the others into the cache. A wait
/// for space would keep the node from listening, and so from serving its other replicas.
fn replay_log<D: ReplicaDisk>(
    disk: &mut D,
    group: GroupId,
    state: DurableState,
) -> Result<RecoveredLog, D::Error> {
    let checkpoint_position = disk.get_machine_position();
    let checkpoint_index = checkpoint_position.index;
    let indexes = find_live_indexes(disk, &state)?;
    // The engine panics on an append that does not adjoin the entries that it has.
    let removal = (indexes != disk.get_indexes()).then_some(Removal::All);
    let last_index = check_continuity::<D>(group, checkpoint_index, indexes, &state)?;
    // The checkpoint is committed, so a leader has replaced this log. A crash after the installation of
    // its snapshot leaves such a log, and so does an old log device (R7).
    if state.has_conflict(checkpoint_position, last_index) {
        let detail = format!(
            "{group} has a checkpoint at {checkpoint_position:?}, but its log has term {} at that index",
            state.get_term(checkpoint_index)
        );
        return Err(D::build_corruption_error(detail));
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
        for entry in disk.read_entries(next_index..last_index + 1)? {
            next_index += 1;
            if entry.index > log.applied_index {
                log.storage.append_entries(&[entry]);
                continue;
            }
            if !disk.replay_entry(&log.storage.state.history, &entry)? {
                log.applied_index = entry.index - 1;
                log.storage.append_entries(&[entry]);
            } else if entry.entry_type != EntryType::EntryNormal {
                log.configuration_changes.push(entry);
            }
        }
    }
    Ok(log)
}
