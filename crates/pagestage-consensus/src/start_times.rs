//! Which process speaks for each store node (R7).
//!
//! A machine that was replaced while it was only frozen would vote beside its replacement. Each node
//! therefore keeps the latest start time that it knows for every node id, and ignores processes that
//! started earlier. Every link sends a changed table before its next message, so a node that acts on
//! a message ignores every process that the sender ignored. A file keeps the table across a restart,
//! and a new process stays quarantined until a peer in its group has saved its start time.

use std::collections::BTreeMap;

use pagestage_proto::StoreNodeId;

/// A process whose clock is behind adds a random number of microseconds, up to this, to its
/// predecessor's start time. Two successors of one process would otherwise be accepted together.
const MAX_START_TIME_INCREMENT: u64 = 1 << 24;

/// Microseconds since the Unix epoch. Only the values of one node id are compared.
pub type StartTimes = BTreeMap<StoreNodeId, u64>;

/// A later process has this node's id.
#[derive(Debug, PartialEq, Eq)]
pub struct NodeReplaced;

/// The start times that one process knows.
#[derive(Debug)]
pub struct StartTimeTable {
    node_id: StoreNodeId,
    /// The entry of `node_id` is always that of this process.
    start_times: StartTimes,
    saved_times: StartTimes,
    increment: u64,
    change_count: u64,
    has_merged: bool,
}

impl StartTimeTable {
    pub fn new(node_id: StoreNodeId, start_time: u64, random_bits: u64) -> Self {
        Self {
            node_id,
            start_times: [(node_id, start_time)].into(),
            saved_times: StartTimes::new(),
            increment: 1 + random_bits % MAX_START_TIME_INCREMENT,
            change_count: 0,
            has_merged: false,
        }
    }

    /// Merges a table that an earlier process has saved. It must precede every peer's table.
    pub fn merge_saved_times(&mut self, saved_times: &StartTimes) {
        (self.merge_start_times(saved_times)).expect("no peer's table has been merged");
        self.has_merged = false;
    }

    /// Records that `start_times`, an earlier result of [`Self::get_start_times`], is durable.
    pub fn record_save(&mut self, start_times: StartTimes) {
        self.saved_times = start_times;
    }

    pub fn get_start_times(&self) -> &StartTimes {
        &self.start_times
    }

    /// Returns the latest known start time of `node`, or zero.
    pub fn get_start_time(&self, node: StoreNodeId) -> u64 {
        self.start_times.get(&node).copied().unwrap_or_default()
    }

    /// Returns a number that rises with each change of [`Self::get_start_times`].
    pub fn get_change_count(&self) -> u64 {
        self.change_count
    }

    /// Returns whether the latest known start time of `node` is durable.
    pub fn has_saved_start_time(&self, node: StoreNodeId) -> bool {
        (self.saved_times.get(&node)).is_some_and(|time| !self.is_replaced(node, *time))
    }

    /// Returns whether a process of `node` has started after `start_time`.
    pub fn is_replaced(&self, node: StoreNodeId, start_time: u64) -> bool {
        (self.start_times.get(&node)).is_some_and(|latest| start_time < *latest)
    }

    /// Merges a peer's table, and returns the nodes whose known process was replaced.
    pub fn merge_start_times(
        &mut self,
        reported_times: &StartTimes,
    ) -> Result<Vec<StoreNodeId>, NodeReplaced> {
        let has_merged = std::mem::replace(&mut self.has_merged, true);
        let mut replaced_nodes = Vec::new();
        for (&node, &reported_time) in reported_times {
            let known_time = self.start_times.get(&node).copied();
            if Some(reported_time) <= known_time {
                continue;
            }
            if node != self.node_id {
                self.start_times.insert(node, reported_time);
                replaced_nodes.extend(known_time.map(|_| node));
            } else if has_merged {
                return Err(NodeReplaced);
            } else {
                // This process has received no message yet, so it may count as starting now. Its
                // clock can be behind that of its predecessor.
                (self.start_times).insert(node, reported_time.saturating_add(self.increment));
            }
            self.change_count += 1;
        }
        Ok(replaced_nodes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: StoreNodeId = StoreNodeId(0);
    const PEER: StoreNodeId = StoreNodeId(1);

    #[test]
    fn the_later_process_of_a_peer_wins_in_any_order() {
        for (start_times, expected) in [([1, 2], vec![PEER]), ([2, 1], Vec::new())] {
            let mut table = StartTimeTable::new(NODE, 1, 0);
            let results = start_times.map(|time| table.merge_start_times(&[(PEER, time)].into()));
            assert_eq!(results, [Ok(Vec::new()), Ok(expected)]);
            assert!(table.is_replaced(PEER, 1) && !table.is_replaced(PEER, 2));
        }
    }

    #[test]
    fn a_new_process_succeeds_a_predecessor_whose_clock_was_ahead() {
        const FUTURE_TIME: u64 = 2;
        for random_bits in [0, u64::MAX] {
            let mut table = StartTimeTable::new(NODE, 1, random_bits);
            let merge_time =
                |table: &mut StartTimeTable, time| table.merge_start_times(&[(NODE, time)].into());
            assert_eq!(merge_time(&mut table, FUTURE_TIME), Ok(Vec::new()));
            let start_time = table.get_start_times()[&NODE];
            assert!((1..=MAX_START_TIME_INCREMENT).contains(&(start_time - FUTURE_TIME)));
            assert_eq!(merge_time(&mut table, start_time), Ok(Vec::new()));
            assert_eq!(merge_time(&mut table, start_time + 1), Err(NodeReplaced));
        }
    }
}
