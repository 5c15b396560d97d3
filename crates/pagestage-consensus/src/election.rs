//! Elections that start on the failure detector's suspicion instead of Raft's timeout, and that
//! outlast that timeout on slow disks.
//!
//! Every voter that suspects the leader starts a pre-vote at once. A voter that still hears the
//! leader ignores it, so a minority deposes nobody. This module only starts pre-votes, drops
//! requests for them and pauses the election timer, which Raft permits at any time.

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

/// A candidate's timeout doubles with each election that finds no leader, at most this many times.
const MAX_BACKOFF_EXPONENT: u32 = 4;

const MAX_EXTRA_TICKS: usize = ELECTION_TICKS * ((1 << MAX_BACKOFF_EXPONENT) - 1);

/// A candidate waits this many times as long as the write of its own vote took. A voter's write can
/// queue behind another one.
const VOTE_WRITE_FACTOR: usize = 3;

/// This replica's last election as a candidate.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct Candidacy {
    term: u64,
    /// The number of its elections before this one since it last saw a leader.
    failure_count: u32,
    /// The ticks that remain before the election timer runs.
    extra_ticks: usize,
}

impl<E: Environment> Replica<E> {
    /// Returns whether the election timer skips this tick. An election needs a write by the candidate and
    /// then one by each voter. With a fixed timeout, slow disks would let each election replace the last.
    pub(crate) fn pause_election_timer(&mut self) -> bool {
        let (term, candidacy) = (self.node.raft.term, &mut self.candidacy);
        let is_term_pending = self.durable_term < term;
        if self.node.raft.state != StateRole::Candidate {
            // Its own pre-vote would also wait for that write.
            return is_term_pending && self.get_leader().is_none();
        }
        if candidacy.term != term {
            let failure_count = match self.last_leader_term < candidacy.term {
                true => (candidacy.failure_count + 1).min(MAX_BACKOFF_EXPONENT),
                false => 0,
            };
            let extra_ticks = ELECTION_TICKS * ((1 << failure_count) - 1);
            *candidacy = Candidacy {
                term,
                failure_count,
                extra_ticks,
            };
        }
        let is_paused = is_term_pending || candidacy.extra_ticks > 0;
        candidacy.extra_ticks = match is_term_pending {
            true => (candidacy.extra_ticks + VOTE_WRITE_FACTOR).min(MAX_EXTRA_TICKS),
            false => candidacy.extra_ticks.saturating_sub(1),
        };
        is_paused
    }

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
