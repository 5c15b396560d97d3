//! The quota and the reservation of a database (Q1, Q5).

use pagestage_proto::{Fork, PAGE_SIZE, SpaceLimits};

use super::Database;
use super::state::State;

impl State {
    /// Counts the pages in all forks of the live relations. It visits each relation.
    pub(super) fn count_live_pages(&self) -> u64 {
        let live_relations =
            (self.relations.values()).filter(|relation| relation.dropped_lsn.is_none());
        let fork_sizes = live_relations.flat_map(|relation| {
            (Fork::ALL.into_iter()).filter_map(|fork| relation.get_fork_size(fork, self.last_lsn))
        });
        fork_sizes.map(u64::from).sum()
    }
}

impl Database {
    pub(crate) fn get_space_limits(&self) -> SpaceLimits {
        self.storage.get_version().state.space_limits
    }

    /// Returns the bytes that the quota leaves, or `u64::MAX` without a quota.
    pub(crate) fn compute_remaining_quota(&self) -> u64 {
        let state = &self.storage.get_version().state;
        (state.space_limits.quota_bytes).map_or(u64::MAX, |quota_bytes| {
            quota_bytes.saturating_sub(state.count_live_pages().saturating_mul(PAGE_SIZE as u64))
        })
    }
}
