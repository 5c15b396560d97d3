//! Which followers are catching up, and how much of the log is kept for them (R7).

use pagestage_proto::StoreNodeId;
use raft::ProgressState;

use crate::{Effect, Environment, Removal, Replica, to_node_id, to_raft_id};

impl<E: Environment> Replica<E> {
    /// Returns, on a leader, the index up to which `node` has the log.
    pub(crate) fn get_match_index(&self, node: StoreNodeId) -> Option<u64> {
        let progress = self.node.raft.prs().get(to_raft_id(node));
        progress
            .map(|progress| progress.matched)
            .filter(|_| self.is_leader())
    }

    /// Accounts for the entries after `previous_index` that `node` has just acknowledged. It is
    /// catching up from a lag of `max_retained_bytes` until that is below `max_unapplied_bytes`.
    pub(crate) fn observe_acknowledgement(&mut self, node: StoreNodeId, previous_index: u64) {
        let match_index = self.get_match_index(node);
        let (Some(match_index), Some(peer)) = (
            match_index.filter(|index| *index > previous_index),
            self.peers.get_mut(&node),
        ) else {
            return;
        };
        let (config, log) = (&self.config, &self.node.raft.raft_log);
        let entry_bytes = self.node.store().get_mean_entry_bytes();
        let lag_bytes = log.committed.saturating_sub(match_index) * entry_bytes;
        let was_catching_up = peer.is_catching_up;
        peer.is_catching_up = lag_bytes > config.max_unapplied_bytes
            && (was_catching_up || lag_bytes > config.max_retained_bytes);
        if peer.is_catching_up {
            let byte_count = (match_index - previous_index) * entry_bytes;
            self.effects.push_back(Effect::RecordCatchUp(byte_count));
        } else if was_catching_up {
            self.effects.push_back(Effect::EndCatchUp);
        }
    }

    /// Removes the entries up to `durable_index`, but keeps those after `replicated_index` while
    /// the log is within `max_retained_bytes`.
    pub fn compact_log(
        &mut self,
        durable_index: u64,
        replicated_index: u64,
        max_retained_bytes: u64,
    ) {
        let mut index = durable_index.min(self.get_applied_index());
        if self.get_retained_bytes() < max_retained_bytes {
            index = index.min(replicated_index);
        }
        if index > self.node.store().state.compacted.index {
            self.node.mut_store().compact_log(index);
            self.submit_write(Some(Removal::Before(index + 1)), Vec::new());
        }
    }

    /// Returns the estimated size of the entries that are not compacted.
    pub fn get_retained_bytes(&self) -> u64 {
        self.node.store().get_retained_bytes()
    }

    /// Returns whether this replica leads, and a follower that answers it lacks the entry at `index`.
    pub fn has_active_lagging_follower(&self, index: u64) -> bool {
        self.is_leader()
            && self.node.raft.prs().iter().any(|(raft_id, progress)| {
                // A snapshot transfer has its own timeout, and can delay its receiver's heartbeats.
                progress.matched < index
                    && (progress.state == ProgressState::Snapshot
                        || to_node_id(*raft_id).is_some_and(|node| self.is_responsive(node)))
            })
    }
}
