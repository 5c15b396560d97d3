//! The state machine of the metadata group, and its file (R8).

use std::io::{Read, Write};
use std::path::PathBuf;
use std::sync::Arc;

use arc_swap::ArcSwap;
use crossbeam_channel::Sender;
use pagestage_consensus::{ClusterState, LogPosition};
use pagestage_proto::{HistoryId, decode, encode};

use crate::NodeError;
use crate::consensus::{SnapshotWriter, StateMachine};
use crate::database::{CommandResult, Reply};
use crate::versioned_file::{read_versioned_file, write_versioned_file};

const MAX_SNAPSHOT_BYTES: u64 = 64 << 20;

/// This node's copy of the state. It is small and rarely changes, so each entry rewrites its file.
pub(crate) struct Metadata {
    path: PathBuf,
    state: ArcSwap<ClusterState>,
    changes: Sender<()>,
}

impl Metadata {
    /// Loads the state. `changes` is signalled after every later change.
    pub(crate) fn open(path: PathBuf, changes: Sender<()>) -> Result<Self, NodeError> {
        let stored_file = read_versioned_file(&path).map_err(|error| match error {
            // The identity file has the directory's version, so another one here is a damaged field.
            NodeError::UnsupportedVersion { path, .. } => NodeError::CorruptFile(path),
            error => error,
        })?;
        let stored_state = match stored_file {
            None => Ok(ClusterState::default()),
            Some((version, body)) => ClusterState::decode_version(version, &body),
        };
        // The checksum covers the body, so it is the version field that is damaged.
        let stored_state = stored_state.map_err(|_| NodeError::CorruptFile(path.clone()))?;
        let state = ArcSwap::from_pointee(stored_state);
        Ok(Self {
            path,
            state,
            changes,
        })
    }

    /// Returns the local, possibly stale, state.
    pub(crate) fn get_state(&self) -> Arc<ClusterState> {
        self.state.load_full()
    }

    /// Takes the state of `reopened`, which has loaded the same file.
    pub(crate) fn reload_state(&self, reopened: Self) {
        self.state.store(reopened.get_state());
    }

    pub(crate) fn clone_change_sender(&self) -> Sender<()> {
        self.changes.clone()
    }

    fn replace_state(&self, state: ClusterState) -> Result<(), NodeError> {
        write_versioned_file(&self.path, &state)?;
        self.state.store(Arc::new(state));
        // A full channel already holds a signal.
        let _ = self.changes.try_send(());
        Ok(())
    }
}

impl StateMachine for Metadata {
    fn get_applied_position(&self) -> LogPosition {
        self.state.load().get_applied_position()
    }

    fn get_durable_index(&self) -> u64 {
        self.get_applied_index()
    }

    fn apply_entry(&self, position: LogPosition, data: &[u8]) -> Result<CommandResult, NodeError> {
        let mut state = ClusterState::clone(&self.get_state());
        let command = (!data.is_empty()).then(|| decode(data)).transpose()?;
        let result = state.apply_entry(position, command);
        self.replace_state(state)?;
        Ok(result.map(|()| Reply::Done))
    }

    fn start_history(
        &self,
        position: LogPosition,
        history: HistoryId,
    ) -> Result<CommandResult, NodeError> {
        let mut state = ClusterState::clone(&self.get_state());
        state.start_history(position, history);
        self.replace_state(state)?;
        Ok(Ok(Reply::Done))
    }

    fn write_checkpoint(&self) -> Result<(), NodeError> {
        Ok(())
    }

    fn estimate_snapshot_bytes(&self) -> u64 {
        0
    }

    fn take_snapshot(&self) -> (u64, SnapshotWriter) {
        let state = self.get_state();
        (
            state.applied_index,
            Box::new(move |_, _, output| Ok(output.write_all(&encode(&*state))?)),
        )
    }

    fn restore_snapshot(&self, input: &mut dyn Read, _: &mut dyn Write) -> Result<(), NodeError> {
        let mut encoded = Vec::new();
        input.take(MAX_SNAPSHOT_BYTES).read_to_end(&mut encoded)?;
        self.replace_state(decode(&encoded)?)
    }
}
