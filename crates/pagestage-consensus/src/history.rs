//! The identity of a group's log across overrides of the quarantine (R13). Nothing here performs I/O.
//!
//! Raft takes two entries with an equal term and index for equal. An override can lose entries, whose
//! terms and indexes are then used again, so it forks the log into a new history. Terms and indexes
//! are compared only within one history, or up to the point at which two histories fork.

use pagestage_proto::HistoryId;
use serde::{Deserialize, Serialize};

use crate::recovery::INITIAL_POSITION;
use crate::storage::LogPosition;

/// The start of a history, as a copy of one log of its parent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fork {
    pub(crate) id: HistoryId,
    /// The end of that log. The history's own entries follow it, and have higher terms.
    pub(crate) last_position: LogPosition,
    /// That log has every entry that the parent has committed up to this index.
    pub(crate) commit_index: u64,
}

/// The forks that lead to a history, oldest first. A group that was never overridden has none.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    forks: Vec<Fork>,
}

impl History {
    /// Returns the first history of a database that the metadata history `id` has created. It shares
    /// nothing with a database of the same number whose creation an override has lost.
    pub fn from_creation(id: HistoryId) -> Self {
        let fork = Fork {
            id,
            last_position: INITIAL_POSITION,
            commit_index: 0,
        };
        Self {
            forks: Vec::from_iter((id != HistoryId::ORIGINAL).then_some(fork)),
        }
    }

    pub(crate) fn append_fork(&self, fork: Fork) -> Self {
        Self {
            forks: [&self.forks[..], &[fork]].concat(),
        }
    }

    /// It is greater than the identifier of each ancestor.
    pub fn get_id(&self) -> HistoryId {
        (self.forks.last()).map_or(HistoryId::ORIGINAL, |fork| fork.id)
    }

    /// Returns the position that the log of each leader of this history reaches.
    pub(crate) fn get_fork_position(&self) -> LogPosition {
        (self.forks.last()).map_or_else(LogPosition::default, |fork| fork.last_position)
    }

    /// Returns the index up to which a log that ends at the fork position is known to be committed.
    pub(crate) fn get_fork_commit_index(&self) -> u64 {
        self.forks.last().map_or(0, |fork| fork.commit_index)
    }

    /// Returns whether both histories descend from one creation of their group.
    pub(crate) fn has_same_creation(&self, other: &Self) -> bool {
        let get_creation = |history: &Self| {
            let is_creation = |fork: &&Fork| Self::from_creation(fork.id).forks == [**fork];
            history.forks.first().filter(is_creation).copied()
        };
        get_creation(self) == get_creation(other)
    }

    /// Returns true also for equal histories.
    pub fn is_descendant_of(&self, ancestor: &Self) -> bool {
        self.forks.starts_with(&ancestor.forks)
    }

    /// Returns the history whose leader wrote the entry at `position` of a log of this history.
    pub(crate) fn find_author(&self, position: LogPosition) -> HistoryId {
        (self
            .forks
            .iter()
            .rfind(|fork| fork.last_position < position))
        .map_or(HistoryId::ORIGINAL, |fork| fork.id)
    }

    /// Returns the history whose first own entry has `index`. That is the empty entry of its first
    /// leader.
    pub(crate) fn find_start_at(&self, index: u64) -> Option<HistoryId> {
        let fork = (self.forks.iter()).rfind(|fork| fork.last_position.index < index)?;
        (fork.last_position.index + 1 == index).then_some(fork.id)
    }

    /// Iterates over the forks of both histories that follow their last common ancestor.
    fn iterate_separating_forks<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a Fork> {
        let pairs = self.forks.iter().zip(&other.forks);
        let common_count = pairs.take_while(|(left, right)| left == right).count();
        (self.forks[common_count..].iter()).chain(&other.forks[common_count..])
    }

    /// Returns whether the state that `other` has after `commit_index` is a state of this history.
    pub(crate) fn includes_state(&self, other: &Self, commit_index: u64) -> bool {
        (self.iterate_separating_forks(other)).all(|fork| commit_index <= fork.commit_index)
    }

    /// Returns whether a log of `other` is a valid old disk of this history: what it has committed
    /// is in this history, and each of its other entries is too, or can be told from those that are.
    pub(crate) fn includes_log(
        &self,
        other: &Self,
        last_position: LogPosition,
        commit_index: u64,
    ) -> bool {
        self.includes_state(other, commit_index)
            && (self.iterate_separating_forks(other))
                .all(|fork| last_position <= fork.last_position)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// An entry's term, and a number that no other entry has.
    type ModelEntry = (u64, u32);

    /// One history: every log that one of its leaders has had, and what they have committed.
    #[derive(Debug, Clone)]
    struct ModelHistory {
        history: History,
        logs: Vec<Vec<ModelEntry>>,
        committed: Vec<ModelEntry>,
        term: u64,
    }

    #[derive(Debug, Clone, Copy)]
    struct ModelReplica<'a> {
        history: &'a History,
        log: &'a [ModelEntry],
        commit_index: usize,
    }

    fn get_last_position(log: &[ModelEntry]) -> LogPosition {
        LogPosition {
            term: log.last().map_or(0, |(term, _)| *term),
            index: log.len() as u64,
        }
    }

    impl ModelHistory {
        /// Lists every state that a replica can have: a prefix of a log, with any valid commit index.
        fn list_replicas(&self) -> Vec<ModelReplica<'_>> {
            let mut replicas = Vec::new();
            for log in (self.logs.iter()).flat_map(|log| (0..=log.len()).map(|end| &log[..end])) {
                let pairs = log.iter().zip(&self.committed);
                let matched_count = pairs.take_while(|(left, right)| left == right).count();
                replicas.extend((0..=matched_count).map(|commit_index| ModelReplica {
                    history: &self.history,
                    log,
                    commit_index,
                }));
            }
            replicas
        }
    }

    /// Each step is the choice of a history, of a replica in it, and of what happens to that replica.
    fn build_histories(steps: Vec<(usize, usize, u8)>) -> Vec<ModelHistory> {
        let mut histories = vec![ModelHistory {
            history: History::default(),
            logs: vec![Vec::new()],
            committed: Vec::new(),
            term: 0,
        }];
        for (number, (history_choice, replica_choice, action)) in (1..).zip(steps) {
            let index = history_choice % histories.len();
            let model = histories[index].clone();
            let mut replicas = model.list_replicas();
            if action > 0 {
                // Raft elects only such a log, and the quarantine adds the fork position.
                replicas.retain(|replica| {
                    replica.log.starts_with(&model.committed)
                        && get_last_position(replica.log) >= model.history.get_fork_position()
                });
            }
            let replica = replicas[replica_choice % replicas.len()];
            let (last_position, mut log) = (get_last_position(replica.log), replica.log.to_vec());
            if action == 0 {
                histories.push(ModelHistory {
                    history: model.history.append_fork(Fork {
                        id: HistoryId(number.into()),
                        last_position,
                        commit_index: replica.commit_index as u64,
                    }),
                    committed: log[..replica.commit_index].to_vec(),
                    logs: vec![log],
                    term: last_position.term,
                });
                continue;
            }
            let model = &mut histories[index];
            model.term += 1;
            log.extend([(model.term, 2 * number), (model.term, 2 * number + 1)]);
            if action > 1 {
                model.committed = log[..log.len() - usize::from(action == 2)].to_vec();
            }
            model.logs.push(log);
        }
        histories
    }

    fn generate_histories() -> impl Strategy<Value = Vec<ModelHistory>> {
        let step = (any::<usize>(), any::<usize>(), 0..4_u8);
        prop::collection::vec(step, 0..12).prop_map(build_histories)
    }

    proptest! {
        #[test]
        fn a_kept_log_satisfies_the_assumptions_of_raft(histories in generate_histories()) {
            for (source, target) in (histories.iter()).flat_map(|source| histories.iter().map(move |target| (source, target))) {
                for replica in source.list_replicas() {
                    let (position, commit_index) = (get_last_position(replica.log), replica.commit_index as u64);
                    let state = &replica.log[..replica.commit_index];
                    if target.history.includes_state(replica.history, commit_index) {
                        // Every future leader of the target has the state.
                        prop_assert!(target.committed.starts_with(state), "{replica:?} {target:?}");
                    }
                    if target.history.includes_log(replica.history, position, commit_index) {
                        for (kept, other) in (target.logs.iter()).flat_map(|log| replica.log.iter().zip(log)) {
                            prop_assert!(kept.0 != other.0 || kept == other, "{replica:?} {target:?}");
                        }
                    }
                }
            }
        }

        #[test]
        fn the_source_of_a_fork_is_kept(histories in generate_histories()) {
            for replica in histories.iter().flat_map(ModelHistory::list_replicas) {
                let (last_position, commit_index) = (get_last_position(replica.log), replica.commit_index as u64);
                let child = replica.history.append_fork(Fork { id: HistoryId(u64::MAX), last_position, commit_index });
                prop_assert!(child.includes_log(replica.history, last_position, commit_index));
            }
        }

        #[test]
        fn a_history_starts_at_its_first_own_entry(histories in generate_histories()) {
            for model in &histories {
                for log in &model.logs {
                    let mut author = HistoryId::ORIGINAL;
                    for end in 1..=log.len() {
                        author = model.history.find_start_at(end as u64).unwrap_or(author);
                        prop_assert_eq!(author, model.history.find_author(get_last_position(&log[..end])));
                    }
                }
            }
        }
    }

    #[test]
    fn a_database_that_is_created_again_shares_no_log() {
        let (first, second) = (History::default(), History::from_creation(HistoryId(7)));
        assert_eq!(History::from_creation(HistoryId::ORIGINAL), first);
        assert!(!second.includes_log(&first, INITIAL_POSITION, INITIAL_POSITION.index));
        assert!(second.includes_log(&first, LogPosition::default(), 0));
    }
}
