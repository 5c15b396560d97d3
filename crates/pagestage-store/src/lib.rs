//! A node of the pagestage page store.
//!
//! [`StoreNode::start`] runs one node in the calling process. `docs/internals/store.md` describes its
//! behaviour.
//!
//! | Module | Job |
//! |---|---|
//! | `service` | Serves connections: requests, appends, peers and administration |
//! | `consensus` | Raft groups, their shared log, restart quarantine and snapshots (R1, R7) |
//! | `failure_detector`, `peer_activity`, `liveness` | Which peers are silent, slow or full |
//! | [`database`] | The state machine of one database |
//! | `metadata`, `placement` | The state machine of membership and placement, and its policy (R8) |
//! | [`bulk`] | Extents and admission control (R2, R6) |
//! | `rewriter` | Uploads cold logged pages as extents (R10) |
//! | `node`, `groups`, `maintenance` | Startup, shutdown, the set of local replicas and periodic work |

mod authorization;
mod builder_pool;
pub mod bulk;
mod config;
mod consensus;
mod data_directory;
pub mod database;
mod database_drop;
mod database_metrics;
mod database_replica;
mod disk;
mod error;
mod failure_detector;
mod groups;
mod image_repair;
mod lifecycle;
mod liveness;
mod maintenance;
mod metadata;
mod metrics;
mod node;
mod peer_activity;
mod reader_lease;
mod rewriter;
mod service;
mod space;
#[cfg(feature = "testing")]
pub mod testing;
mod versioned_file;
mod writer_lease;

pub use config::{ReplicationConfig, StoreConfig};
pub use consensus::{MemberSource, is_panic_handled};
pub use error::NodeError;
pub use node::StoreNode;
pub use pagestage_scheduler::PacingConfig;

/// The fault points of this crate, except those that [`database`] and [`bulk`] list.
///
/// `store.log.read`, `store.log.write`, `store.log.fsync` and `store.snapshot.send` accept an errno. A
/// triggered `reply` point closes the connection instead of answering, and a triggered `skip` point omits
/// that step.
pub const FAULT_POINTS: &[&str] = &[
    "store.log.read",
    "store.log.write",
    "store.log.fsync",
    "store.log.after_fsync",
    "store.log.after_compaction",
    "store.apply.before",
    "store.apply.after",
    "store.append.reply",
    "store.commit.reply",
    "store.request.reply",
    "store.prepare.verified",
    "store.rewrite.begun",
    "store.rewrite.uploaded",
    "store.rewrite.verified",
    "store.rewrite.committed",
    "store.election.skip_tick",
    "store.membership.skip_removal",
    "store.membership.skip_transfer",
    "store.recovery.open",
    "store.recovery.replay",
    "store.snapshot.send",
    "store.snapshot.sent",
    "store.snapshot.installed",
    "store.replica.unlink",
    "store.history.close",
    "store.history.stamp",
    "store.witness.shutdown",
    "store.witness.final_state",
];
