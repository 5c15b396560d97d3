//! Messages of the peer channel.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use pagestage_proto::admin::GroupId;
use pagestage_proto::{DatabaseId, HistoryId, StoreAddress, StoreNodeId};
use protobuf::Message as _;
use raft::eraftpb::{Message, MessageType};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::history::History;
use super::process_registry::{FoundingId, StartTimes};
use super::quarantine::Quarantine;
use super::recovery::INITIAL_POSITION;
use super::storage::{Configuration, LogPosition};
use super::witness::WitnessMessage;
use crate::database::ImageKey;
use crate::service::Admission;

/// The `sender_incarnation` of a node that has no replica of the group.
pub(super) const NO_INCARNATION: u64 = 0;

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

/// A message between two replicas of a group.
///
/// A replica draws a random incarnation whenever it is opened. Its peers use the incarnations to
/// tell what it said before a restart, which its disk may have lost, from what it says now (R7).
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct GroupMessage {
    pub(crate) group: GroupId,
    /// The sender's. Terms and indexes mean nothing in another history (R13).
    pub(super) history: HistoryId,
    /// [`NO_INCARNATION`] if the sender has no replica.
    pub(super) sender_incarnation: u64,
    /// The last one that the sender had seen when it produced the message, or zero.
    pub(super) receiver_incarnation: u64,
    /// The sender may be promoted or made leader: it is not quarantined, lagging or shutting down.
    pub(super) is_sender_eligible: bool,
    pub(super) body: Body,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Body {
    Raft(RaftMessage),
    /// Asks for a `Summary`, and a leader also for an `Admission` if the flag is set or its history
    /// is another.
    Probe {
        needs_admission: bool,
        tick: u64,
    },
    Summary {
        summary: Box<ReplicaSummary>,
        /// The sender knows that the group has committed an entry.
        is_established: bool,
        /// The greatest position that the log of a removed voter may have.
        removal_position: LogPosition,
        /// The start time of the receiver's process is on the sender's disk.
        has_saved_start_time: bool,
    },
    /// Sent after a quorum without the receiver confirmed the sender as leader.
    Admission {
        /// The highest term in which the receiver may have voted.
        term: u64,
        /// The sender's last position.
        position: LogPosition,
        history: History,
        /// That of a probe that preceded the confirmation.
        probe_tick: u64,
    },
    Witness(WitnessMessage),
    /// Asks a participant of a fork to enter `history`, if it still has these values.
    Invitation {
        history: History,
        incarnation: u64,
        last_position: LogPosition,
    },
}

/// What a replica knows. The default value describes an empty disk.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogSummary {
    pub(super) term: u64,
    pub(super) last_position: LogPosition,
    pub(super) configuration: Configuration,
}

/// The answer to a probe.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ReplicaSummary {
    pub(super) log: LogSummary,
    pub(super) history: History,
    pub(super) incarnation: u64,
    /// The log has an entry, and includes the state machine's last one.
    pub(super) has_log: bool,
    /// That of the state machine, whose files can outlast the log.
    pub(super) applied_position: LogPosition,
    /// The last entry of the log that is known to be committed.
    pub(super) commit_position: LogPosition,
    pub(super) quarantine: Quarantine,
    /// An operator has vouched for the replica's disk.
    pub(super) is_overridden: bool,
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
    pub(crate) is_low_on_space: bool,
    /// Free disk space above `min_free_space`.
    pub(crate) spare_bytes: u64,
    /// The size of each replica of a database.
    pub(crate) replica_bytes: Vec<(DatabaseId, u64)>,
    /// What the sender's databases have spent of the budgets of a full store.
    pub(crate) admissions: HashMap<DatabaseId, Admission>,
    pub(crate) is_drained: bool,
    pub(crate) led_groups: Vec<LeaderReport>,
    /// The peers whose reports the sender does not receive.
    pub(crate) silent_peers: Vec<StoreNodeId>,
}

/// A leader's view of its group.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct LeaderReport {
    pub(crate) group: GroupId,
    pub(crate) history: History,
    pub(crate) term: u64,
    /// Sorted.
    pub(crate) voters: Vec<StoreNodeId>,
    /// Every member has the log up to this index.
    pub(crate) replicated_index: u64,
}

impl LeaderReport {
    /// Returns whether every member has an entry in its log.
    pub(crate) fn is_replicated(&self) -> bool {
        self.replicated_index > INITIAL_POSITION.index
    }
}

impl GroupMessage {
    /// Returns the answer to a probe on a node that has no replica of the group.
    pub(crate) fn answer_without_replica(
        &self,
        log: LogSummary,
        history: History,
        has_saved_start_time: bool,
    ) -> Option<PeerMessage> {
        matches!(self.body, Body::Probe { .. }).then(|| {
            PeerMessage::Group(Self {
                group: self.group,
                history: history.get_id(),
                sender_incarnation: NO_INCARNATION,
                receiver_incarnation: self.sender_incarnation,
                is_sender_eligible: false,
                body: Body::Summary {
                    summary: Box::new(ReplicaSummary {
                        log,
                        history,
                        ..ReplicaSummary::default()
                    }),
                    is_established: false,
                    removal_position: LogPosition::default(),
                    has_saved_start_time,
                },
            })
        })
    }
}

impl PeerMessage {
    /// Returns the size of the entries if this is a Raft append.
    pub(super) fn count_append_bytes(&self) -> Option<usize> {
        let Self::Group(GroupMessage {
            body: Body::Raft(RaftMessage(message)),
            ..
        }) = self
        else {
            return None;
        };
        (message.msg_type == MessageType::MsgAppend)
            .then(|| message.entries.iter().map(|entry| entry.data.len()).sum())
    }
}

/// A Raft message, which is encoded as protobuf by the sending thread.
#[derive(Debug)]
pub(super) struct RaftMessage(pub(super) Box<Message>);

impl From<Message> for Body {
    fn from(message: Message) -> Self {
        Self::Raft(RaftMessage(Box::new(message)))
    }
}

impl Serialize for RaftMessage {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0.write_to_bytes().map_err(serde::ser::Error::custom)?)
    }
}

impl<'de> Deserialize<'de> for RaftMessage {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let message = Message::parse_from_carllerche_bytes(&Bytes::deserialize(deserializer)?);
        Ok(Self(Box::new(message.map_err(serde::de::Error::custom)?)))
    }
}

#[cfg(test)]
mod tests {
    use pagestage_proto::{decode, encode};

    use super::*;

    /// `has_saved_start_time` was added within protocol version 3.
    #[test]
    fn a_summary_with_one_field_fewer_or_more_is_not_decoded() {
        for has_saved_start_time in [false, true] {
            let bytes = encode(&PeerMessage::Group(GroupMessage {
                group: GroupId::Metadata,
                history: HistoryId::ORIGINAL,
                sender_incarnation: 1,
                receiver_incarnation: 2,
                is_sender_eligible: true,
                body: Body::Summary {
                    summary: Box::default(),
                    is_established: true,
                    removal_position: INITIAL_POSITION,
                    has_saved_start_time,
                },
            }));
            let (last_byte, earlier_fields) = bytes.split_last().unwrap();
            assert_eq!(*last_byte, u8::from(has_saved_start_time));
            assert!(decode::<PeerMessage>(&bytes).is_ok());
            assert!(decode::<PeerMessage>(earlier_fields).is_err());
            assert!(decode::<PeerMessage>(&[&bytes[..], &[0]].concat()).is_err());
        }
    }
}
