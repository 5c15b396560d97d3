//! Which process speaks for each store node (R7).
//!
//! A machine that was replaced while it was only frozen would vote beside its replacement. Each node
//! therefore keeps the latest start time that it knows for every node id, and ignores processes that
//! started earlier. Every link sends a changed table before its next message, so a node that acts on
//! a message ignores every process that the sender ignored. A file keeps the table across a restart,
//! and a new process stays quarantined until a peer in its group has saved its start time.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use crossbeam_channel::{Receiver, Sender};
use pagestage_fault::{Mutation, is_mutated};
use pagestage_proto::{StoreNodeId, decode};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use super::start_time_files::StartTimeFiles;
use crate::NodeError;
use crate::disk::{Volume, is_disk_full};
use crate::lifecycle::Lifecycle;
use crate::versioned_file::read_versioned_file;

const SAVE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// A process whose clock is behind adds a random number of microseconds, up to this, to its
/// predecessor's start time. Two successors of one process would otherwise be accepted together.
const MAX_START_TIME_INCREMENT: u64 = 1 << 24;

/// Microseconds since the Unix epoch. Only the values of one node id are compared.
pub(crate) type StartTimes = BTreeMap<StoreNodeId, u64>;

/// Drawn at a bootstrap, and zero in the cluster of an earlier release. A second bootstrap keeps the
/// cluster ID and uses the same terms and indexes, so nodes of different foundings ignore each other.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FoundingId(pub(crate) u64);

/// A later process has this node's id.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct NodeReplaced;

pub(super) struct ProcessRegistry {
    node_id: StoreNodeId,
    /// The entry of `node_id` is always that of this process.
    start_times: RwLock<StartTimes>,
    saved_times: RwLock<StartTimes>,
    founding_id: RwLock<Option<FoundingId>>,
    version: AtomicU64,
    has_merged: AtomicBool,
    /// Holds a signal while the table has a change that is not being saved.
    changes: (Sender<()>, Receiver<()>),
}

impl ProcessRegistry {
    pub(super) fn new(node_id: StoreNodeId) -> Self {
        let start_time = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        Self {
            node_id,
            start_times: RwLock::new([(node_id, start_time)].into()),
            saved_times: RwLock::default(),
            founding_id: RwLock::default(),
            version: AtomicU64::new(1),
            has_merged: AtomicBool::new(false),
            changes: crossbeam_channel::bounded(1),
        }
    }

    /// Merges the tables that earlier processes saved at `path`, before any peer's table.
    pub(super) fn load_files(
        &self,
        path: &Path,
        volume: &Volume,
    ) -> Result<StartTimeFiles, NodeError> {
        let (files, saved_times) = volume
            .retry_while_full(is_disk_full, || StartTimeFiles::open(path))
            .map_err(NodeError::for_file("open", path))?;
        for start_times in [saved_times, read_legacy_file(path)?] {
            self.merge_start_times(&start_times)
                .expect("no peer's table has been merged");
            self.has_merged.store(false, Ordering::Relaxed);
        }
        Ok(files)
    }

    /// Writes the table to `files` after each change, until the node stops. The threads that merge
    /// tables must not wait for a disk: a node with a stalled one still answers its restarted peers.
    pub(super) fn save_changes(
        &self,
        mut files: StartTimeFiles,
        volume: &Volume,
        lifecycle: &Lifecycle,
    ) {
        let mut save_table = || {
            let start_times = self.get_start_times();
            (files.save_table(&start_times)).map(|()| *self.saved_times.write() = start_times)
        };
        let changes = &self.changes.1;
        while lifecycle.receive_item(changes).is_some() || changes.try_recv().is_ok() {
            while let Err(error) = volume.retry_while_full(is_disk_full, &mut save_table) {
                tracing::warn!(%error, "cannot save the start times of the store nodes");
                if !lifecycle.sleep(SAVE_RETRY_DELAY) {
                    return;
                }
            }
        }
    }

    /// Returns a positive number that changes with the table and with the founding ID.
    pub(super) fn get_version(&self) -> u64 {
        self.version.load(Ordering::Acquire)
    }

    pub(super) fn get_founding_id(&self) -> Option<FoundingId> {
        *self.founding_id.read()
    }

    pub(super) fn set_founding_id(&self, founding_id: Option<FoundingId>) {
        if std::mem::replace(&mut *self.founding_id.write(), founding_id) != founding_id {
            self.version.fetch_add(1, Ordering::Release);
        }
    }

    pub(super) fn get_start_times(&self) -> StartTimes {
        self.start_times.read().clone()
    }

    pub(super) fn has_saved_start_time(&self, node: StoreNodeId) -> bool {
        let saved_time = self.saved_times.read().get(&node).copied();
        saved_time.is_some_and(|time| !self.is_replaced(node, time))
            || is_mutated(Mutation::AcceptReplacedProcess)
    }

    pub(super) fn is_replaced(&self, node: StoreNodeId, start_time: u64) -> bool {
        (self.start_times.read().get(&node)).is_some_and(|latest| start_time < *latest)
    }

    /// Merges a peer's table, and returns the nodes whose known process was replaced.
    pub(super) fn merge_start_times(
        &self,
        reported_times: &StartTimes,
    ) -> Result<Vec<StoreNodeId>, NodeReplaced> {
        if is_mutated(Mutation::AcceptReplacedProcess) {
            return Ok(Vec::new());
        }
        let mut start_times = self.start_times.write();
        let has_merged = self.has_merged.swap(true, Ordering::Relaxed);
        let mut replaced_nodes = Vec::new();
        for (&node, &reported_time) in reported_times {
            let known_time = start_times.get(&node).copied();
            if Some(reported_time) <= known_time {
                continue;
            }
            if node != self.node_id {
                start_times.insert(node, reported_time);
                replaced_nodes.extend(known_time.map(|_| node));
            } else if has_merged {
                return Err(NodeReplaced);
            } else {
                // This process has received no message yet, so it may count as starting now. Its
                // clock can be behind that of its predecessor.
                let increment = rand::random_range(1..=MAX_START_TIME_INCREMENT);
                start_times.insert(node, reported_time.saturating_add(increment));
            }
            self.version.fetch_add(1, Ordering::Release);
            let _ = self.changes.0.try_send(());
        }
        Ok(replaced_nodes)
    }
}

/// Returns the table that versions before [`StartTimeFiles`] wrote to `path`.
fn read_legacy_file(path: &Path) -> Result<StartTimes, NodeError> {
    match read_versioned_file(path) {
        Ok(Some((_, body))) => Ok(decode(&body)?),
        Ok(None) => Ok(StartTimes::new()),
        Err(error @ (NodeError::CorruptFile(_) | NodeError::UnsupportedVersion { .. })) => {
            tracing::warn!(%error, "ignoring the damaged file; the peers have its start times");
            Ok(StartTimes::new())
        }
        Err(error) => Err(error),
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
            let registry = ProcessRegistry::new(NODE);
            let results =
                start_times.map(|time| registry.merge_start_times(&[(PEER, time)].into()));
            assert_eq!(results, [Ok(Vec::new()), Ok(expected)]);
            assert!(registry.is_replaced(PEER, 1) && !registry.is_replaced(PEER, 2));
        }
    }

    #[test]
    fn a_new_process_succeeds_a_predecessor_whose_clock_was_ahead() {
        let registry = ProcessRegistry::new(NODE);
        let future_time = 2 * registry.get_start_times()[&NODE];
        let merge_time = |time| registry.merge_start_times(&[(NODE, time)].into());
        assert_eq!(merge_time(future_time), Ok(Vec::new()));
        let start_time = registry.get_start_times()[&NODE];
        assert!(start_time > future_time);
        assert!(start_time <= future_time + MAX_START_TIME_INCREMENT);
        assert_eq!(merge_time(start_time), Ok(Vec::new()));
        assert_eq!(merge_time(start_time + 1), Err(NodeReplaced));
    }

    #[test]
    fn two_successors_of_one_process_have_different_start_times() {
        let start_times = [(); 2].map(|()| {
            let registry = ProcessRegistry::new(NODE);
            registry
                .merge_start_times(&[(NODE, u64::MAX / 2)].into())
                .unwrap();
            registry.get_start_times()[&NODE]
        });
        assert_ne!(start_times[0], start_times[1]);
    }
}
