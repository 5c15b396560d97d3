//! Messages of the peer channel.

use std::time::Duration;

use pagestage_consensus::{FoundingId, GroupMessage, LeaderReport, LogPosition, StartTimes};
use pagestage_proto::{DatabaseId, HistoryId, StoreAddress, StoreNodeId};
use serde::{Deserialize, Serialize};

use crate::database::ImageKey;
use crate::space::NodeSpace;

/// The first message of a peer connection.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum PeerRequest {
    /// [`PeerMessage`]s follow, and nothing is answered on this connection.
    SendMessages {
        sender: StoreNodeId,
        /// Those of the sender's configuration.
        members: Vec<StoreAddress>,
    },
    /// Answered with the `members` that the node's configuration has now, or the text of an error.
    ReadMembers,
    /// Answered with whether the state is needed. If so, both sides exchange chunks. The sender ends
    /// with an empty one, and `message` is delivered once the state is installed.
    InstallSnapshot {
        sender: StoreNodeId,
        position: LogPosition,
        message: GroupMessage,
    },
    /// Answered with an optional page image per key. A key has the hash, so any history may answer.
    ReadImages {
        database: DatabaseId,
        keys: Vec<ImageKey>,
    },
    /// Answered with an empty message. Only further echo requests follow.
    Echo,
    /// Answered with optional [`crate::database::RetainedRelations`]. There are none unless the
    /// replica has applied more than `applied_index` in `history`.
    ListRetainedRelations {
        database: DatabaseId,
        history: HistoryId,
        applied_index: u64,
    },
}

/// A one-way message. It may be lost, delayed or reordered.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum PeerMessage {
    Group(GroupMessage),
    Report(NodeReport),
    /// Begins each connection, and precedes the first message after each change.
    StartTimes(StartTimes, Option<FoundingId>),
}

/// What each node periodically tells all members.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct NodeReport {
    /// Random number that the process drew at its start.
    pub(crate) process_incarnation: u64,
    /// Lets a node with an empty disk answer members that its configuration does not list.
    pub(crate) address: Option<String>,
    pub(crate) zone: Option<String>,
    pub(crate) log_write_latency: Duration,
    pub(crate) space: NodeSpace,
    /// Free disk space until the node is full.
    pub(crate) spare_bytes: u64,
    /// The size of each replica of a database.
    pub(crate) replica_bytes: Vec<(DatabaseId, u64)>,
    pub(crate) is_drained: bool,
    pub(crate) led_groups: Vec<LeaderReport>,
    /// The peers whose reports the sender does not receive.
    pub(crate) silent_peers: Vec<StoreNodeId>,
}

impl PeerMessage {
    /// Returns the size of the entries if this is a Raft append.
    pub(super) fn count_append_bytes(&self) -> Option<usize> {
        match self {
            Self::Group(message) => message.count_append_bytes(),
            _ => None,
        }
    }
}
