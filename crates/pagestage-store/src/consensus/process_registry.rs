//! Shares a process's [`StartTimeTable`] and its founding ID among its threads, and saves the table (R7).

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use crossbeam_channel::{Receiver, Sender};
use pagestage_consensus::{FoundingId, NodeReplaced, StartTimeTable, StartTimes};
use pagestage_fault::{Mutation, is_mutated};
use pagestage_proto::{StoreNodeId, decode};
use parking_lot::RwLock;

use super::start_time_files::StartTimeFiles;
use crate::NodeError;
use crate::disk::{Volume, is_disk_full};
use crate::lifecycle::Lifecycle;
use crate::versioned_file::read_versioned_file;

const SAVE_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(super) struct ProcessRegistry {
    table: RwLock<StartTimeTable>,
    founding_id: RwLock<Option<FoundingId>>,
    version: AtomicU64,
    /// Holds a signal while the table has a change that is not being saved.
    changes: (Sender<()>, Receiver<()>),
}

impl ProcessRegistry {
    pub(super) fn new(node_id: StoreNodeId) -> Self {
        let start_time = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        Self {
            table: RwLock::new(StartTimeTable::new(node_id, start_time, rand::random())),
            founding_id: RwLock::default(),
            version: AtomicU64::new(1),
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
            self.update_table(|table| table.merge_saved_times(&start_times));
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
            (files.save_table(&start_times)).map(|()| self.table.write().record_save(start_times))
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
        self.table.read().get_start_times().clone()
    }

    pub(super) fn get_start_time(&self, node: StoreNodeId) -> u64 {
        self.table.read().get_start_time(node)
    }

    pub(super) fn has_saved_start_time(&self, node: StoreNodeId) -> bool {
        self.table.read().has_saved_start_time(node) || is_mutated(Mutation::AcceptReplacedProcess)
    }

    pub(super) fn is_replaced(&self, node: StoreNodeId, start_time: u64) -> bool {
        self.table.read().is_replaced(node, start_time)
    }

    /// Merges a peer's table, and returns the nodes whose known process was replaced.
    pub(super) fn merge_start_times(
        &self,
        reported_times: &StartTimes,
    ) -> Result<Vec<StoreNodeId>, NodeReplaced> {
        if is_mutated(Mutation::AcceptReplacedProcess) {
            return Ok(Vec::new());
        }
        self.update_table(|table| table.merge_start_times(reported_times))
    }

    fn update_table<T>(&self, update: impl FnOnce(&mut StartTimeTable) -> T) -> T {
        let mut table = self.table.write();
        let change_count = table.get_change_count();
        let result = update(&mut table);
        if table.get_change_count() != change_count {
            self.version.fetch_add(1, Ordering::Release);
            let _ = self.changes.0.try_send(());
        }
        result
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
