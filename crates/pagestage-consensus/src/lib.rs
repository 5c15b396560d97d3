//! The decisions of the store's Raft groups, as state machines without I/O, threads or clocks.
//!
//! A *driver* owns each [`Replica`]. It calls one method for an event (a message, a tick, a proposal,
//! a completed write), then [`Replica::finish_event`], and then executes each [`Effect`] in order. The
//! replica reads everything else from its [`Environment`], so equal inputs give equal effects. The
//! store node is one driver, and the simulator is another.
//!
//! | Module | Job |
//! |---|---|
//! | `environment` | The inputs and outputs of a replica |
//! | `replica`, `ready`, `storage`, `message`, `invariants` | Raft's state, its effects and its assertions |
//! | `recovery`, `snapshot`, `catch_up` | Opening a replica, and bringing it up to date |
//! | `quarantine`, `witness`, `start_times` | Restarts with a disk that may be old (R7) |
//! | `history`, `history_change`, `fork_plan` | Overrides (R13) |
//! | `election`, `configuration`, `membership` | Who leads and who votes |
//! | `metadata`, `placement`, `hosting` | Which nodes have replicas of each group (R8, R11) |

mod catch_up;
mod configuration;
mod election;
mod environment;
mod fork_plan;
mod history;
mod history_change;
mod hosting;
mod invariants;
mod membership;
mod message;
mod metadata;
mod placement;
mod quarantine;
mod ready;
mod recovery;
mod replica;
mod snapshot;
mod start_times;
mod storage;
#[cfg(test)]
mod tests;
mod witness;

use pagestage_proto::StoreNodeId;

pub use configuration::Configuration;
pub use environment::{Bug, Effect, Environment, LogWrite, ReplicaConfig};
pub use history::History;
pub use history_change::Entrance;
pub use hosting::{ReplicaChange, list_founders};
pub use membership::Target;
pub use message::{GroupMessage, LeaderReport};
pub use metadata::{
    ClusterState, DropRecord, FoundingId, MetadataCommand, Placement, REPLICA_COUNT,
};
pub use placement::{DiskUsage, Health, Planner};
pub use ready::EntryFetch;
pub use recovery::{
    ApplyStep, FileAction, Origin, RecoveredLog, ReplicaDisk, plan_apply, plan_file_action,
    recover_log,
};
pub use replica::Replica;
pub use start_times::{NodeReplaced, StartTimeTable, StartTimes};
pub use storage::{DurableState, LogPosition, Removal, ReplicaStorage, StoredReplica};
pub use witness::Witness;

const HEARTBEAT_TICKS: usize = 2;
/// Calls of [`Replica::tick`] per election timeout.
pub const ELECTION_TICKS: usize = 12;

/// Raft reserves identifier 0, and node identifiers start at 0.
pub fn to_raft_id(node: StoreNodeId) -> u64 {
    u64::from(node.0) + 1
}

fn to_node_id(raft_id: u64) -> Option<StoreNodeId> {
    Some(StoreNodeId(raft_id.checked_sub(1)?.try_into().ok()?))
}
