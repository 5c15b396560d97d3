//! What a replica reads from its driver, and what it asks its driver to do.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use pagestage_proto::{StoreError, StoreNodeId};
use raft::eraftpb::Entry;

use crate::{EntryFetch, GroupMessage, LogPosition, Removal, StoredReplica};

/// The settings of a node that its replicas use.
#[derive(Debug, Clone)]
pub struct ReplicaConfig {
    pub node_id: StoreNodeId,
    /// The `members` of the node's configuration.
    pub configured_nodes: Vec<StoreNodeId>,
    pub node_timeout: Duration,
    /// An append has one entry more than fits in this size.
    pub max_message_bytes: u64,
    pub max_unapplied_bytes: u64,
    pub max_retained_bytes: u64,
}

/// The state outside a replica. Outside tests, no method blocks or changes anything.
pub trait Environment {
    /// Identifies the local proposer of an entry in the [`Effect`] with its outcome.
    type Proposer;

    /// Returns a monotonic time that includes suspensions of the machine.
    fn get_boot_time(&self) -> Duration;

    fn get_system_time(&self) -> SystemTime;

    /// Returns the position of the last entry that the state machine has applied.
    fn get_machine_position(&self) -> LogPosition;

    /// Returns whether the latest known start time of `node` is on this node's disk.
    fn has_saved_start_time(&self, node: StoreNodeId) -> bool;

    /// Returns the latest known start time of a process of `node`, or zero.
    fn get_start_time(&self, node: StoreNodeId) -> u64;

    /// Returns the nodes in the `members` of this node or of any peer.
    fn list_configured_nodes(&self) -> BTreeSet<StoreNodeId>;

    /// Returns whether a follower with `unapplied_bytes` must drop appends to keep free space.
    fn is_saving_space(&self, unapplied_bytes: u64) -> bool;

    /// Lets a test crash or pause the process at the fault point `name`.
    fn hit_fault_point(&self, _name: &'static str) {}

    /// Returns whether a test has armed the fault point `name`.
    fn is_fault_triggered(&self, _name: &'static str) -> bool {
        false
    }

    /// Returns true only in a test that must detect `bug`.
    fn has_bug(&self, bug: Bug) -> bool;
}

/// A deliberate departure from the protocol.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Deserialize)]
pub enum Bug {
    /// A restarted replica trusts its disk.
    SkipQuarantine,
    /// Replicas of different histories form one Raft group.
    IgnoreHistory,
    /// Votes and acknowledgements do not wait for their write.
    AnswerBeforeSync,
    /// A leader keeps the match index of a follower that has restarted.
    KeepMatchIndex,
    /// One voter's answer ends an isolation.
    HearOnePeer,
    /// A leader admits a replica without a quorum's confirmation.
    AdmitWithoutQuorum,
    /// An admission requires only the committed part of the leader's log.
    AdmitAtCommitIndex,
    /// An admission among five voters omits the term that an unreachable candidate may have.
    AdmitInLeaderTerm,
    /// A replica that is catching up votes for a log that ends before its required position.
    VoteForAnyLog,
    /// A restarted replica votes in the term that its peers have reported.
    VoteInReportedTerm,
    /// A voter grants a pre-vote without moving to the candidate's term.
    CampaignAheadOfMajority,
    /// A restarted replica ignores that a removed voter can still campaign.
    IgnoreRemovedCandidate,
    /// A restarted replica also requires the end of a learner's log.
    RequireLearnerPosition,
    /// A restarted replica asks only the voters that its own disk names.
    AskOnlyOwnVoters,
    /// The answer of an empty disk needs no confirmation by the placement.
    TrustEmptyFormerVoter,
    /// A witness gives its record to every later incarnation.
    ReuseWitnessRecord,
    /// A witness keeps its record when it hears from another leader or candidate.
    KeepRecordUnderOtherLeader,
    /// An isolation ends with one answer fewer than intersects each majority.
    HearTooFewVoters,
    /// A leader counts the acknowledgements of a replaced process until its successor sends a message.
    CountReplacedProcess,
    /// The answers of some voters omit the term that an unreachable candidate may have.
    IgnoreSilentCandidate,
    /// One voter joins or leaves without a joint configuration.
    SkipJointConfiguration,
    /// A follower does not take the leadership from a node that has left the cluster.
    FollowRemovedLeader,
}

/// One atomic change to a group's log.
#[derive(Debug)]
pub struct LogWrite {
    pub removal: Option<Removal>,
    pub entries: Vec<Entry>,
    pub state: StoredReplica,
}

/// A request to the driver. Each call that it names must be a later event, unless the process ends.
#[derive(Debug)]
pub enum Effect<Proposer> {
    /// The message may be lost, delayed or reordered.
    Send(StoreNodeId, GroupMessage),
    /// Make this durable after all earlier writes, and call [`crate::Replica::complete_write`].
    Write(LogWrite),
    /// Apply these committed entries, and call [`crate::Replica::record_applied_index`].
    Apply(Vec<(Entry, Option<Proposer>)>),
    /// The outcome of a proposal is unknown.
    FailProposal(Proposer, StoreError),
    /// Read old entries, and call [`crate::Replica::complete_fetch`].
    FetchEntries(EntryFetch),
    /// Transfer the state machine, and call [`crate::Replica::report_snapshot`].
    SendSnapshot(StoreNodeId),
    /// A follower that is catching up has received this many more bytes.
    RecordCatchUp(u64),
    EndCatchUp,
    /// The replica has seen the leader of a new term.
    RecordNewLeader,
    /// The replica's state can no longer be trusted, for this reason.
    StopNode(String),
}
