//! Many Raft groups on one log store and one set of peer connections. This module is the threaded
//! driver of `pagestage-consensus`, which makes the decisions.
//!
//! There is no Raft thread. Each [`Group`] keeps its replica behind a mutex, and the thread
//! that has an event (a proposal, a peer's message, a completed fsync, a tick) advances the group
//! itself. Nothing under that mutex blocks: writes go to the log writer, messages to the peer links,
//! committed entries to the group's apply thread and reads of old entries to the log reader.

mod apply_delay;
mod catch_up;
mod effects;
mod engine_panic;
mod environment;
mod file_system;
mod group;
mod history_stamp;
mod log_store;
#[cfg(test)]
mod log_tests;
mod member_lists;
mod message;
mod network;
mod peer_link;
mod process_registry;
mod queue_bounds;
mod read_batch;
mod record_file;
mod recovery;
mod recovery_guard;
mod snapshot;
mod start_time_files;
#[cfg(test)]
mod tests;
mod witness_file;

use std::io::{Read, Write};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use pagestage_consensus::{ELECTION_TICKS, LogPosition, ReplicaConfig};
use pagestage_proto::{HistoryId, StoreNodeId};

pub use engine_panic::is_panic_handled;
pub(crate) use group::{Group, abandon_pending_writes};
pub(crate) use history_stamp::open_machine;
pub use member_lists::MemberSource;
pub(crate) use message::{NodeReport, PeerMessage, PeerRequest};
pub(crate) use snapshot::receive_snapshot;

use crate::data_directory::DataDirectory;
use crate::database::CommandResult;
use crate::disk::PendingWrites;
use crate::lifecycle::Lifecycle;
use crate::metrics::Metrics;
use crate::{NodeError, ReplicationConfig, StoreConfig};
use log_store::LogStore;
use network::Network;

const MAX_MESSAGE_BYTES: usize = 1 << 20;

/// An apply that is pending for less than this may only be waiting for a core or a lock.
const MIN_SLOW_APPLY_DURATION: Duration = Duration::from_millis(100);

/// Writes the state that a state machine had when its snapshot was taken. It may read the
/// requests that [`StateMachine::restore_snapshot`] writes.
pub(crate) type SnapshotWriter =
    Box<dyn FnOnce(&Group, &mut dyn Read, &mut dyn Write) -> Result<(), NodeError>>;

/// The deterministic state that a group replicates.
pub(crate) trait StateMachine: Send + Sync {
    /// Returns the position of the last applied entry, which checkpoints and snapshots keep (R7).
    fn get_applied_position(&self) -> LogPosition;

    fn get_applied_index(&self) -> u64 {
        self.get_applied_position().index
    }

    /// Returns the index up to which the state survives a crash without the log.
    fn get_durable_index(&self) -> u64;

    /// Applies one entry; empty `data` only advances the position. Changes nothing if it fails with a
    /// full disk.
    fn apply_entry(&self, position: LogPosition, data: &[u8]) -> Result<CommandResult, NodeError>;

    /// Applies the empty entry with which `history` starts (R13), like [`Self::apply_entry`].
    fn start_history(
        &self,
        position: LogPosition,
        history: HistoryId,
    ) -> Result<CommandResult, NodeError>;

    /// Makes the applied state durable.
    fn write_checkpoint(&self) -> Result<(), NodeError>;

    /// Returns about how many bytes a snapshot has.
    fn estimate_snapshot_bytes(&self) -> u64;
    /// Returns the applied index and the state at that index.
    fn take_snapshot(&self) -> (u64, SnapshotWriter);

    /// Atomically and durably replaces the state.
    fn restore_snapshot(
        &self,
        input: &mut dyn Read,
        requests: &mut dyn Write,
    ) -> Result<(), NodeError>;
}

/// What all groups of a node share.
pub(crate) struct Context {
    pub(crate) node_id: StoreNodeId,
    pub(crate) config: ReplicationConfig,
    pub(crate) lifecycle: Arc<Lifecycle>,
    pub(crate) metrics: Metrics,
    pub(crate) log: LogStore,
    pub(crate) network: Network,
    pub(crate) directory: Arc<DataDirectory>,
    /// The entries that are being applied, which writes to the data directory.
    pending_applies: PendingWrites,
    /// The `members` of the configuration.
    configured_nodes: Vec<StoreNodeId>,
    is_sending_snapshot: AtomicBool,
    /// The databases that have a quorum with space without this node (Q7).
    pub(crate) pausable_databases:
        parking_lot::RwLock<std::collections::HashSet<pagestage_proto::DatabaseId>>,
}

impl Context {
    /// Opens the data directory and the log store, and starts the log's threads.
    pub(crate) fn open(
        config: &StoreConfig,
        lifecycle: Arc<Lifecycle>,
    ) -> Result<Arc<Self>, NodeError> {
        let network = Network::new(config, lifecycle.clone())?;
        let directory = Arc::new(DataDirectory::open(config, lifecycle.clone())?);
        network.persist_start_times(&directory)?;
        let metrics = Metrics::default();
        Ok(Arc::new(Self {
            node_id: config.node_id,
            config: config.replication.clone(),
            log: LogStore::open(config, &directory, &lifecycle, &metrics)?,
            lifecycle,
            metrics,
            network,
            directory,
            pending_applies: PendingWrites::default(),
            configured_nodes: config.members.iter().map(|member| member.id).collect(),
            is_sending_snapshot: AtomicBool::new(false),
            pausable_databases: Default::default(),
        }))
    }

    fn build_replica_config(&self) -> ReplicaConfig {
        ReplicaConfig {
            node_id: self.node_id,
            configured_nodes: self.configured_nodes.clone(),
            node_timeout: self.config.node_timeout,
            max_message_bytes: MAX_MESSAGE_BYTES as u64,
            max_unapplied_bytes: self.config.max_unapplied_log.as_u64(),
            max_retained_bytes: self.config.max_retained_log.as_u64(),
        }
    }

    /// Returns whether the configuration's `members` list another node.
    fn has_peers(&self) -> bool {
        self.configured_nodes
            .iter()
            .any(|node| *node != self.node_id)
    }

    /// Returns whether the node refuses growth (Q3).
    pub(crate) fn is_low_on_space(&self) -> bool {
        self.directory.get_node_space().is_full()
    }

    /// Returns how long the node's disks delay an acknowledgement, which follows a log write and
    /// an apply.
    pub(crate) fn get_write_latency(&self) -> Duration {
        let apply_duration = Some(self.pending_applies.get_longest_duration())
            .filter(|duration| *duration >= MIN_SLOW_APPLY_DURATION);
        (self.log.get_write_latency()).max(apply_duration.unwrap_or_default())
    }

    /// Returns the interval at which [`Group::tick`] must be called.
    pub(crate) fn get_tick_interval(&self) -> Duration {
        self.config.election_timeout / ELECTION_TICKS as u32
    }
}
