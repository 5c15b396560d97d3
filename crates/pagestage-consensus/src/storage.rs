//! The `raft::Storage` of one replica. It answers from memory only.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;

use raft::eraftpb::{Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};
use serde::{Deserialize, Serialize};

use crate::Configuration;
use crate::history::History;
use crate::message::LogSummary;
use crate::witness::Witness;

/// Memory charged to an entry in addition to its data.
const ENTRY_OVERHEAD_BYTES: u64 = 256;

/// The term and index of an entry. A greater position means a more up-to-date log.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

impl LogPosition {
    pub fn from_entry(entry: &Entry) -> Self {
        Self {
            term: entry.term,
            index: entry.index,
        }
    }

    /// Returns whether both name different entries at one index. Term 0 is unknown, as in the
    /// checkpoints of earlier releases.
    pub(crate) fn conflicts_with(self, other: Self) -> bool {
        self.index == other.index && self.term != other.term && self.term.min(other.term) > 0
    }
}

/// A replica's Raft state. It is part of every write to the replica's log.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DurableState {
    pub term: u64,
    pub vote: u64,
    /// May lag, because a change of it alone causes no write.
    pub commit_index: u64,
    /// `configuration` includes every change up to this index.
    pub applied_index: u64,
    pub configuration: Configuration,
    /// The entry before the log's first one.
    pub compacted: LogPosition,
    /// The first entry of each later term, so that finding an entry's term reads no file.
    term_starts: Vec<LogPosition>,
    /// A removed voter that missed the commit of its removal can campaign with a log up to this
    /// position. It is outside every quorum that a restarted replica asks. The log store keeps it
    /// under its own key, which the logs of earlier releases lack.
    #[serde(skip)]
    pub removal_position: LogPosition,
    /// Set from a clean shutdown until the end of the next isolation. It also has its own key.
    #[serde(skip)]
    pub witness: Option<Witness>,
    /// The position that the replica had to reach when it last started without a log. A log that
    /// ends before it can lack acknowledged entries. It also has its own key.
    #[serde(skip)]
    pub rebuild_position: LogPosition,
    /// The history to which the terms and indexes belong (R13). It also has its own key.
    #[serde(skip)]
    pub history: History,
}

impl DurableState {
    /// Returns the state of an empty log that has seen `term`.
    pub(crate) fn from_term(term: u64) -> Self {
        Self {
            term,
            ..Self::default()
        }
    }

    /// Makes the log empty, to continue after `position`.
    pub(crate) fn reset_log(&mut self, position: LogPosition, configuration: Configuration) {
        self.commit_index = position.index;
        self.applied_index = position.index;
        self.configuration = configuration;
        self.compacted = position;
        self.term_starts.clear();
    }

    /// Returns whether the log, up to `last_index`, has another entry at the index of `position`.
    pub(crate) fn has_conflict(&self, position: LogPosition, last_index: u64) -> bool {
        let (term, index) = (self.get_term(position.index), position.index);
        (self.compacted.index..=last_index).contains(&index)
            && position.conflicts_with(LogPosition { term, index })
    }

    pub(crate) fn get_term(&self, index: u64) -> u64 {
        self.term_starts
            .iter()
            .rfind(|start| start.index <= index)
            .unwrap_or(&self.compacted)
            .term
    }
}

/// The record that the log store keeps beside a group's entries.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum StoredReplica {
    Live(DurableState),
    /// The last state of a replica that left its group. It keeps a peer with an old disk from
    /// mistaking this node for an empty member (R7). The position is that of its last committed entry.
    /// Like the history, it has its own key.
    Removed(
        LogSummary,
        #[serde(skip)] History,
        #[serde(skip)] LogPosition,
    ),
}

impl StoredReplica {
    pub fn get_history_mut(&mut self) -> &mut History {
        match self {
            Self::Live(state) => &mut state.history,
            Self::Removed(_, history, _) => history,
        }
    }
}

/// Entries that a write removes before it appends.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Removal {
    Before(u64),
    All,
}

/// Reads of entries that left the cache before a follower received them.
#[derive(Default)]
pub(crate) struct Fetches {
    /// Reads that the replica has yet to submit.
    pub(crate) requests: Vec<(Range<u64>, GetEntriesContext)>,
    /// First indexes of the reads that are requested or running.
    pub(crate) pending_indexes: Vec<u64>,
    /// The result that is being delivered to Raft.
    pub(crate) result: Vec<Entry>,
}

struct CachedEntry {
    entry: Entry,
    /// Charged bytes of all earlier entries.
    offset: u64,
}

/// The log's metadata, and a cache that holds at least every entry that is not applied.
#[derive(Default)]
pub struct ReplicaStorage {
    pub state: DurableState,
    pub(crate) fetches: RefCell<Fetches>,
    last_index: u64,
    cache: VecDeque<CachedEntry>,
    end_offset: u64,
    /// Estimated size of the entries that are not compacted.
    retained_bytes: u64,
}

impl ReplicaStorage {
    /// Creates the storage of a log that ends at its commit index and is applied up to there.
    pub(crate) fn new(state: DurableState) -> Self {
        Self {
            last_index: state.commit_index,
            state,
            ..Self::default()
        }
    }

    /// Appends `entries`, replacing any conflicting suffix.
    pub fn append_entries(&mut self, entries: &[Entry]) {
        let Some(first_entry) = entries.first() else {
            return;
        };
        while let Some(replaced) = self
            .cache
            .pop_back_if(|cached| cached.entry.index >= first_entry.index)
        {
            self.end_offset = replaced.offset;
        }
        self.state
            .term_starts
            .retain(|start| start.index < first_entry.index);
        for entry in entries {
            if self.state.get_term(entry.index) != entry.term {
                self.state.term_starts.push(LogPosition {
                    term: entry.term,
                    index: entry.index,
                });
            }
            let entry_bytes = entry.data.len() as u64 + ENTRY_OVERHEAD_BYTES;
            self.cache.push_back(CachedEntry {
                entry: entry.clone(),
                offset: self.end_offset,
            });
            self.end_offset += entry_bytes;
            self.retained_bytes += entry_bytes;
            self.last_index = entry.index;
        }
    }

    /// Empties the log, because a snapshot at `position` replaced it.
    pub(crate) fn reset_log(&mut self, position: LogPosition, configuration: Configuration) {
        self.state.reset_log(position, configuration);
        self.last_index = position.index;
        self.cache.clear();
        self.retained_bytes = 0;
    }

    /// Forgets the applied entries up to `index`.
    pub fn compact_log(&mut self, index: u64) {
        let entry_count = self.last_index - self.state.compacted.index;
        self.retained_bytes = self.retained_bytes / entry_count * (self.last_index - index);
        self.state.compacted = LogPosition {
            term: self.state.get_term(index),
            index,
        };
        self.state.term_starts.retain(|start| start.index > index);
        self.evict_entries(index, 0);
    }

    /// Drops cached entries up to `index` while the cache is larger than `target_bytes`.
    pub(crate) fn evict_entries(&mut self, index: u64, target_bytes: u64) {
        let end_offset = self.end_offset;
        let is_evictable = |cached: &mut CachedEntry| {
            cached.entry.index <= index && end_offset - cached.offset > target_bytes
        };
        while self.cache.pop_front_if(is_evictable).is_some() {}
    }

    /// Returns the size of the cached entries after `index`.
    pub(crate) fn count_bytes_after(&self, index: u64) -> u64 {
        let skipped_count = (index + 1).saturating_sub(self.get_first_cached_index());
        self.cache
            .get(skipped_count as usize)
            .map_or(0, |cached| self.end_offset - cached.offset)
    }

    pub(crate) fn get_retained_bytes(&self) -> u64 {
        self.retained_bytes
    }

    pub(crate) fn get_mean_entry_bytes(&self) -> u64 {
        self.retained_bytes / (self.last_index - self.state.compacted.index).max(1)
    }

    fn get_first_cached_index(&self) -> u64 {
        self.last_index + 1 - self.cache.len() as u64
    }

    fn fetch_entries(
        &self,
        first_index: u64,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let mut fetches = self.fetches.borrow_mut();
        if fetches
            .result
            .first()
            .is_some_and(|entry| entry.index == first_index)
        {
            return Ok(std::mem::take(&mut fetches.result));
        }
        if !context.can_async() {
            return Err(StorageError::Unavailable.into());
        }
        if !fetches.pending_indexes.contains(&first_index) {
            fetches.pending_indexes.push(first_index);
            fetches
                .requests
                .push((first_index..self.get_first_cached_index(), context));
        }
        Err(StorageError::LogTemporarilyUnavailable.into())
    }
}

impl Storage for ReplicaStorage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let DurableState {
            term,
            vote,
            commit_index,
            ..
        } = self.state;
        let hard_state = HardState {
            term,
            vote,
            commit: commit_index,
            ..HardState::default()
        };
        Ok(RaftState::new(
            hard_state,
            self.state.configuration.to_conf_state(),
        ))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.state.compacted.index {
            return Err(StorageError::Compacted.into());
        }
        let Some(skipped_count) = low.checked_sub(self.get_first_cached_index()) else {
            return self.fetch_entries(low, context);
        };
        let start_offset = self.end_offset - self.count_bytes_after(low - 1);
        let max_bytes = max_size.into().unwrap_or(u64::MAX);
        let entries = self
            .cache
            .range(skipped_count as usize..)
            .take((high - low) as usize);
        Ok(entries
            .take_while(|cached| cached.offset - start_offset <= max_bytes)
            .map(|cached| cached.entry.clone())
            .collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index < self.state.compacted.index {
            Err(StorageError::Compacted.into())
        } else if index > self.last_index {
            Err(StorageError::Unavailable.into())
        } else {
            Ok(self.state.get_term(index))
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.state.compacted.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last_index)
    }

    /// Returns only a lower bound of the index. The sending thread takes the actual snapshot.
    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        snapshot.mut_metadata().index = self.state.compacted.index;
        Ok(snapshot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_entries(indexes: Range<u64>, term: u64) -> Vec<Entry> {
        indexes
            .map(|index| Entry {
                index,
                term,
                ..Entry::default()
            })
            .collect()
    }

    #[test]
    fn terms_and_sizes_follow_conflicts_and_compaction() {
        let mut storage = ReplicaStorage::default();
        storage.append_entries(&build_entries(1..4, 1));
        storage.append_entries(&build_entries(4..9, 2));
        storage.append_entries(&build_entries(3..6, 3));
        let terms: Vec<_> = (1..=6).map(|index| storage.term(index).ok()).collect();
        assert_eq!(terms, [Some(1), Some(1), Some(3), Some(3), Some(3), None]);
        assert_eq!(storage.count_bytes_after(2), 3 * ENTRY_OVERHEAD_BYTES);

        storage.compact_log(4);
        assert_eq!(storage.term(3), Err(StorageError::Compacted.into()));
        assert_eq!((storage.term(4), storage.term(5)), (Ok(3), Ok(3)));
        assert_eq!(
            storage.entries(5, 6, None, GetEntriesContext::empty(false)),
            Ok(build_entries(5..6, 3))
        );
    }

    #[test]
    fn evicted_entries_are_requested_once() {
        let mut storage = ReplicaStorage::default();
        storage.append_entries(&build_entries(1..6, 1));
        storage.evict_entries(3, 0);
        for _ in 0..2 {
            let result = storage.entries(2, 6, None, GetEntriesContext::empty(true));
            assert_eq!(result, Err(StorageError::LogTemporarilyUnavailable.into()));
        }
        assert!(
            matches!(&storage.fetches.get_mut().requests[..], [(indexes, _)] if *indexes == (2..4))
        );
    }
}
