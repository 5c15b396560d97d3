//! Messages between the replicas of a group.

use std::collections::BTreeSet;

use bytes::Bytes;
use pagestage_proto::admin::GroupId;
use pagestage_proto::{HistoryId, StoreNodeId};
use protobuf::Message as _;
use raft::eraftpb::{Message, MessageType};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::configuration::Configuration;
use crate::history::History;
use crate::quarantine::Quarantine;
use crate::recovery::INITIAL_POSITION;
use crate::storage::{LogPosition, StoredReplica};
use crate::witness::WitnessMessage;

/// The `sender_incarnation` of a node that has no replica of the group.
pub(crate) const NO_INCARNATION: u64 = 0;

/// A message between two replicas of a group.
///
/// A replica draws a random incarnation whenever it is opened. Its peers use the incarnations to
/// tell what it said before a restart, which its disk may have lost, from what it says now (R7).
#[derive(Debug, Serialize, Deserialize)]
pub struct GroupMessage {
    pub group: GroupId,
    /// The sender's. Terms and indexes mean nothing in another history (R13).
    pub(crate) history: HistoryId,
    /// [`NO_INCARNATION`] if the sender has no replica.
    pub(crate) sender_incarnation: u64,
    /// That of the sender's process, or zero if it has no replica.
    pub(crate) sender_start_time: u64,
    /// The last one that the sender had seen when it produced the message, or zero.
    pub(crate) receiver_incarnation: u64,
    /// The sender may be promoted or made leader: it is not quarantined, lagging or shutting down.
    pub(crate) is_sender_eligible: bool,
    pub(crate) body: Body,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Body {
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
pub struct LogSummary {
    pub(crate) term: u64,
    pub(crate) last_position: LogPosition,
    pub(crate) configuration: Configuration,
}

/// The answer to a probe.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReplicaSummary {
    pub(crate) log: LogSummary,
    pub(crate) history: History,
    pub(crate) incarnation: u64,
    /// The log has an entry, and includes the state machine's last one.
    pub(crate) has_log: bool,
    /// That of the state machine, whose files can outlast the log.
    pub(crate) applied_position: LogPosition,
    /// The last entry of the log that is known to be committed.
    pub(crate) commit_position: LogPosition,
    pub(crate) quarantine: Quarantine,
    /// An operator has vouched for the replica's disk.
    pub(crate) is_overridden: bool,
    /// The log has an unapplied change of an earlier release, which used no joint configuration (R20).
    pub(crate) has_single_step_change: bool,
    /// The nodes that have left the cluster.
    pub(crate) removed_nodes: BTreeSet<StoreNodeId>,
}

/// A leader's view of its group.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LeaderReport {
    pub group: GroupId,
    pub history: History,
    pub term: u64,
    /// Sorted.
    pub voters: Vec<StoreNodeId>,
    /// Every member has the log up to this index.
    pub replicated_index: u64,
}

impl LeaderReport {
    /// Returns whether every member has an entry in its log.
    pub fn is_replicated(&self) -> bool {
        self.replicated_index > INITIAL_POSITION.index
    }
}

impl GroupMessage {
    /// Returns a message from an unknown incarnation that carries `message`, for tests of a driver.
    pub fn from_raft_message(group: GroupId, message: Message) -> Self {
        Self {
            group,
            history: HistoryId::ORIGINAL,
            sender_incarnation: 1,
            sender_start_time: 0,
            receiver_incarnation: NO_INCARNATION,
            is_sender_eligible: true,
            body: message.into(),
        }
    }

    pub fn get_raft_message(&self) -> Option<&Message> {
        match &self.body {
            Body::Raft(RaftMessage(message)) => Some(message),
            _ => None,
        }
    }

    /// Returns the size of the entries if this is a Raft append.
    pub fn count_append_bytes(&self) -> Option<usize> {
        let message = self.get_raft_message()?;
        (message.msg_type == MessageType::MsgAppend)
            .then(|| message.entries.iter().map(|entry| entry.data.len()).sum())
    }

    /// Returns the answer to a probe on a node that has no open replica of the group, and whose log has
    /// the record `stored`.
    ///
    /// Files that have outlasted their log can show that the peers' logs are old, so without a record
    /// the driver sends it only if the group has no files. The replica that opens them answers (R13).
    pub fn answer_without_replica(
        &self,
        stored: Option<StoredReplica>,
        has_saved_start_time: bool,
    ) -> Option<Self> {
        let (log, history, commit_position) = match stored {
            // The replica is being created and will answer the next probe.
            Some(StoredReplica::Live(_)) => return None,
            Some(StoredReplica::Removed(log, history, position)) => (log, history, position),
            None => Default::default(),
        };
        matches!(self.body, Body::Probe { .. }).then(|| Self {
            group: self.group,
            history: history.get_id(),
            sender_incarnation: NO_INCARNATION,
            sender_start_time: 0,
            receiver_incarnation: self.sender_incarnation,
            is_sender_eligible: false,
            body: Body::Summary {
                summary: Box::new(ReplicaSummary {
                    log,
                    history,
                    commit_position,
                    ..ReplicaSummary::default()
                }),
                is_established: false,
                removal_position: LogPosition::default(),
                has_saved_start_time,
            },
        })
    }
}

/// A Raft message, which is encoded as protobuf by the sending thread.
#[derive(Debug)]
pub(crate) struct RaftMessage(pub(crate) Box<Message>);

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
            let bytes = encode(&GroupMessage {
                group: GroupId::Metadata,
                history: HistoryId::ORIGINAL,
                sender_incarnation: 1,
                sender_start_time: 0,
                receiver_incarnation: 2,
                is_sender_eligible: true,
                body: Body::Summary {
                    summary: Box::default(),
                    is_established: true,
                    removal_position: INITIAL_POSITION,
                    has_saved_start_time,
                },
            });
            let (last_byte, earlier_fields) = bytes.split_last().unwrap();
            assert_eq!(*last_byte, u8::from(has_saved_start_time));
            assert!(decode::<GroupMessage>(&bytes).is_ok());
            assert!(decode::<GroupMessage>(earlier_fields).is_err());
            assert!(decode::<GroupMessage>(&[&bytes[..], &[0]].concat()).is_err());
        }
    }
}
