//! Status probes and membership changes. Any store node answers them.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{
    BuildId, ClusterMap, DatabaseId, ReaderLeaseStatus, StoreAddress, StoreMember, StoreNodeId,
};

/// A Raft group of the store.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupId {
    /// Membership and placement (R8).
    Metadata,
    /// The log of one database (R1).
    Database(DatabaseId),
}

impl fmt::Display for GroupId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Metadata => formatter.pad("metadata"),
            Self::Database(database) => formatter.pad(&format!("database {database}")),
        }
    }
}

/// A request about the store itself. Those that change it need the admin role.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum AdminRequest {
    /// Answers [`AdminResponse::NodeStatus`] for the receiving node, also in quarantine (R7).
    GetNodeStatus,
    /// Adds a member, or changes a member's address and cancels its drain. A new member must be in
    /// the `members` of a majority of the metadata group's voters, and not have been removed (R7).
    AddNode(StoreAddress),
    /// Starts moving the node's replicas and extents to other members. The drain is complete when
    /// [`NodeStatus::is_drained`] is set.
    DrainNode(StoreNodeId),
    /// Removes a member that is drained or unreachable. Its copies are rebuilt on other members.
    RemoveNode(StoreNodeId),
    /// Lets the receiving node's waiting replicas start a new history without their missing peers
    /// (R13), once a majority of the voters may. Acknowledged writes can be lost if this node's disk
    /// is older than it was when the node stopped. Answers [`AdminResponse::Overridden`].
    OverrideQuarantine,
    /// Linearizable, unlike [`crate::Request::GetClusterMap`]; answers [`AdminResponse::ClusterMap`]
    /// with the databases that the requester may read.
    GetCurrentClusterMap,
    /// Lets the receiving process found a new cluster, unless it knows of an existing one (R7). A
    /// majority of the founders must receive it. It fails retryably until the cluster has members.
    BootstrapCluster,
    /// Gives each group four to six voters where the members allow it, or returns to three (R22). The
    /// groups convert in the background.
    SetExtraVoters(bool),
}

/// The answer to an [`AdminRequest`].
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum AdminResponse {
    Done,
    NodeStatus(Box<NodeStatus>),
    /// The groups that were waiting for a peer.
    Overridden(Vec<GroupId>),
    ClusterMap(ClusterMap),
}

/// One node's view of itself and of the other members.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub node: StoreNodeId,
    /// `None` if the node is a member, and each of its replicas has caught up and has a leader.
    pub unready_reason: Option<String>,
    /// The node is draining and holds no log replica and no extent.
    pub is_drained: bool,
    /// The node refuses page images for lack of disk space.
    pub is_full: bool,
    /// The databases of its replicas whose log refuses pages: they are full and have no reservation.
    pub full_databases: Vec<DatabaseId>,
    pub disk_total_bytes: u64,
    pub disk_available_bytes: u64,
    pub raft_log_bytes: u64,
    pub page_image_bytes: u64,
    /// Includes removed extents whose space is not free yet.
    pub extent_bytes: u64,
    /// Extents of the databases that the node leads with too few good copies. `None` until it has
    /// counted them since the last restart of a member and its last change of leadership.
    pub under_replicated_extents: Option<u64>,
    /// Logged page images on this node that failed a read, and wait for a peer's copy.
    pub corrupt_image_count: u64,
    /// The builds of the led databases that the loss of one zone would make unreadable (R11).
    pub single_zone_builds: Vec<SingleZoneBuild>,
    /// The leases on those databases (R12).
    pub reader_leases: Vec<ReaderLeaseStatus>,
    pub connections: ConnectionStatus,
    pub members: Vec<MemberStatus>,
    /// The `members` of the node's configuration.
    pub listed_nodes: Vec<StoreNodeId>,
    /// Every database in this node's copy of the metadata, with or without a local replica.
    pub databases: Vec<DatabaseId>,
    pub replicas: Vec<ReplicaStatus>,
}

/// The accepted connections of a node (R17).
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectionStatus {
    /// `max_connections`, or less if the descriptor limit requires it.
    pub limit: u64,
    /// Connections that count towards `limit`.
    pub open_count: u64,
    /// Those that have no request and no thread.
    pub idle_count: u64,
    /// Connections whose request waits for one of `max_request_threads`.
    pub queued_count: u64,
    pub thread_count: u64,
    /// Connections that the node has closed for a new one since its start.
    pub replaced_count: u64,
    /// The node is at `limit`, or has recently closed or refused a connection for that reason.
    pub is_full: bool,
    /// The role and the address with the most connections, and their number.
    pub largest_client: Option<(String, u64)>,
}

/// A build with extents whose reachable copies are all in one zone.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SingleZoneBuild {
    pub build: BuildId,
    pub zone: String,
    pub extent_count: u64,
}

/// A member, and whether the reporting node currently hears from it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    pub member: StoreMember,
    pub is_reachable: bool,
}

/// What a replica currently does in its group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaRole {
    Leader,
    Follower,
    Candidate,
    /// Receives the log and does not vote.
    Learner,
    /// Has restarted and is not yet known to hold everything that it acknowledged (R7).
    Quarantined,
}

/// One replica on the reporting node.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub group: GroupId,
    pub role: ReplicaRole,
    pub leader: Option<StoreNodeId>,
    pub term: u64,
    /// Index of the oldest entry that compaction has not removed.
    pub first_index: u64,
    pub last_index: u64,
    pub commit_index: u64,
    pub applied_index: u64,
    pub voters: Vec<StoreNodeId>,
    /// The voters are changing, and `voters` has the old and the new ones (R20).
    pub is_joint: bool,
    /// The peers that a quarantined replica is waiting to hear from.
    pub missing_peers: Vec<StoreNodeId>,
    /// On a leader, the nodes of the placement that are unreachable or still catching up. The
    /// group is under-replicated while this is not empty.
    pub lagging_peers: Vec<StoreNodeId>,
}
