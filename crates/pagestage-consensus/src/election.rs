//! Elections that start on the failure detector's suspicion instead of Raft's timeout.
//!
//! Every voter that suspects the leader starts a pre-vote at once. A voter that still hears the
//! leader ignores it, so a minority deposes nobody. This module only starts pre-votes and drops
//! requests for them, which Raft permits at any time.

use pagestage_proto::StoreNodeId;
use raft::StateRole;
use raft::eraftpb::Message;

use crate::ELECTION_TICKS;
use crate::storage::LogPosition;
use crate::{Environment, Replica};

/// A leader that this replica tries to replace.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Suspicion {
    leader: StoreNodeId,
    term: u64,
    start_tick: u64,
}

impl<E: Environment> Replica<E> {
    /// Starts or repeats a pre-vote if `node` is the leader of the current term.
    pub fn suspect_node(&mut self, node: StoreNodeId) {
        if self.get_leader() == Some(node) {
            self.suspicion = Some(Suspicion {
                leader: node,
                term: self.node.raft.term,
                start_tick: self.tick_count,
            });
            // Without a leader, the replica answers the other voters' requests.
            let raft = &mut self.node.raft;
            raft.become_follower(raft.term, raft::INVALID_ID);
        }
        if self.get_suspected_leader() == Some(node) && self.can_campaign() {
            // A campaign that cannot start is repeated at the next call or timeout.
            let _ = self.node.campaign();
        }
    }

    /// A suspicion ends with the term, so that it does not disturb the election that it caused. If
    /// it causes none, Raft's randomized timeouts take over.
    pub(crate) fn get_suspected_leader(&self) -> Option<StoreNodeId> {
        let suspicion = self.suspicion?;
        let is_current = suspicion.term == self.node.raft.term
            && self.get_leader().is_none()
            && self.tick_count - suspicion.start_tick < ELECTION_TICKS as u64;
        is_current.then_some(suspicion.leader)
    }

    /// Returns whether to ignore the pre-vote `request` of `sender`. Two simultaneous candidates
    /// with equal logs would both pass the pre-vote and then split the vote, so the one that is
    /// earlier in the placement has precedence.
    pub(crate) fn has_precedence(&self, sender: StoreNodeId, request: &Message) -> bool {
        let get_rank = |node: StoreNodeId| {
            let index = self.target.voters.iter().position(|voter| *voter == node);
            (index.unwrap_or(usize::MAX), node)
        };
        let sender_position = LogPosition {
            term: request.log_term,
            index: request.index,
        };
        self.node.raft.state == StateRole::PreCandidate
            && self.get_suspected_leader().is_some()
            && sender_position == self.get_last_position()
            && get_rank(self.config.node_id) < get_rank(sender)
    }
}
