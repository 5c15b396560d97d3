//! How a replica moves to another history of its group (R13).
//!
//! A replica ignores the Raft messages of every other history. It leaves its own in three ways:
//!
//! 1. It takes part in the fork of an override, as the [source](crate::fork_plan) or on the source's
//!    invitation. It has forgotten nothing of a history that is new, so it needs no isolation.
//! 2. A quorum has confirmed a leader of another history since the replica last took part in its
//!    own. That quorum intersects each quorum of the replica's history, which therefore has ended.
//! 3. It is isolated and has no log, and a peer has a later history.
//! 4. It is isolated, and a later history has committed an entry. That history includes the replica's log,
//!    or has a voter in each majority. The group may need this replica to elect a leader (R19).
//!
//! The replica stops at once. Its node then closes it, and opens it again in the new history: as an old
//! disk if the new history includes its log, and otherwise as an empty one.

use pagestage_proto::{HistoryId, StoreNodeId};
use raft::INVALID_ID;
use rand::RngExt;

use crate::fork_plan::{Summaries, plan_fork};
use crate::history::{Fork, History};
use crate::message::{Body, ReplicaSummary};
use crate::quarantine::{Quarantine, SUMMARY_LIFETIME_TICKS};
use crate::storage::{DurableState, LogPosition};
use crate::{Bug, ELECTION_TICKS, Environment, LogWrite, Removal, Replica, StoredReplica};

/// A participant of a fork, as the source saw it. It joins only if it has not changed since.
#[derive(Debug, Clone, Copy)]
pub struct Invitation {
    node: StoreNodeId,
    incarnation: u64,
    last_position: LogPosition,
}

/// How a replica starts in its history.
#[derive(Debug, Default, Clone)]
pub enum Entrance {
    /// With a disk that may be old (R7).
    #[default]
    Isolated,
    /// As a participant of the history's fork. The source has the others' invitations.
    Participant(Vec<Invitation>),
}

/// A replica's part in changes of history. It is not on disk.
#[derive(Debug, Default)]
pub(crate) struct HistoryProgress {
    /// An operator has vouched for this replica's disk, and the group has had no leader since.
    pub(crate) is_overridden: bool,
    /// The last tick at which the replica led, or received a Raft message of its history.
    pub(crate) last_participation_tick: Option<u64>,
    /// The last tick at which the replica knew a leader, or zero.
    last_leader_tick: u64,
    /// Repeated until the group has a leader.
    pub(crate) invitations: Vec<Invitation>,
    /// What the node has yet to carry out.
    pub(crate) change: Option<(History, Entrance)>,
}

impl<E: Environment> Replica<E> {
    pub fn get_history(&self) -> &History {
        &self.node.store().state.history
    }

    /// Returns whether a message of `history` is one of this replica's Raft group.
    pub(crate) fn is_own_history(&self, history: HistoryId) -> bool {
        history == self.get_history().get_id() || self.environment.has_bug(Bug::IgnoreHistory)
    }

    pub(crate) fn enter_history(&mut self, entrance: Entrance) {
        if let Entrance::Participant(invitations) = entrance {
            self.history_progress.invitations = invitations;
            self.require_position(self.node.raft.term, LogPosition::default());
        }
    }

    /// Has the node open this replica again, which compares its files with its log (R7).
    pub fn request_reopening(&mut self) {
        self.request_history_change(self.get_history().clone(), Entrance::Isolated);
    }

    fn request_history_change(&mut self, history: History, entrance: Entrance) {
        if self.quarantine != Quarantine::Stopped {
            self.quarantine = Quarantine::Stopped;
            let raft = &mut self.node.raft;
            raft.become_follower(raft.term, INVALID_ID);
            self.history_progress.change = Some((history, entrance));
        }
    }

    /// Must be called while the group has a leader.
    pub(crate) fn end_override(&mut self) {
        self.history_progress.is_overridden = false;
        self.history_progress.invitations.clear();
        self.history_progress.last_leader_tick = self.tick_count;
    }

    /// Takes the next step of an override, while the group has no leader.
    pub(crate) fn advance_override(&mut self) {
        let mut has_pending_invitation = false;
        for invitation in self.history_progress.invitations.clone() {
            let is_unchanged = self.get_answer(invitation.node).is_some_and(|answer| {
                (answer.incarnation, answer.log.last_position)
                    == (invitation.incarnation, invitation.last_position)
            });
            if is_unchanged {
                has_pending_invitation = true;
                let body = Body::Invitation {
                    history: self.get_history().clone(),
                    incarnation: invitation.incarnation,
                    last_position: invitation.last_position,
                };
                self.send_body(invitation.node, body);
            }
        }
        // Before this, a running peer with a newer log may not have answered, such as the source of the
        // fork that has just reopened this replica. An answer may also have an override that has ended.
        let has_current_answers =
            self.tick_count - self.history_progress.last_leader_tick > SUMMARY_LIFETIME_TICKS;
        let random_bits = self.rng.random();
        if !has_pending_invitation
            && has_current_answers
            && let Some((history, invitations)) = self.plan_own_fork(random_bits)
        {
            tracing::warn!(group = %self.id, ?history, ?invitations, "an override forks this replica's log");
            self.request_history_change(history, Entrance::Participant(invitations));
        }
    }

    /// Returns the new history and its other participants, if this replica is the source of a fork.
    fn plan_own_fork(&self, random_bits: u64) -> Option<(History, Vec<Invitation>)> {
        let (node_id, own_summary) = (self.config.node_id, self.summarize_replica());
        let mut summaries = Summaries::from_iter(self.iterate_answers());
        summaries.insert(node_id, &own_summary);
        let plan = plan_fork(&summaries).filter(|plan| plan.source == node_id)?;
        let is_in_own_log = |summary: &&&ReplicaSummary| {
            let LogPosition { term, index } = summary.commit_position;
            summary.history == own_summary.history
                && self.node.raft.raft_log.match_term(index, term)
        };
        let greatest_id = (summaries.values().map(|summary| summary.history.get_id())).max()?;
        let fork = Fork {
            id: greatest_id.derive_successor(self.environment.get_system_time(), random_bits),
            last_position: self.get_last_position(),
            commit_index: (summaries.values().filter(is_in_own_log))
                .map(|summary| summary.commit_position.index)
                .max()?,
        };
        let invitations = (plan.participants.into_iter())
            .filter(|node| *node != node_id)
            .map(|node| Invitation {
                node,
                incarnation: summaries[&node].incarnation,
                last_position: summaries[&node].log.last_position,
            });
        Some((own_summary.history.append_fork(fork), invitations.collect()))
    }

    pub(crate) fn handle_invitation(
        &mut self,
        history: History,
        incarnation: u64,
        last_position: LogPosition,
    ) {
        // Entries that this replica has acknowledged since its summary would not be in the fork.
        if (incarnation, last_position) == (self.incarnation, self.get_last_position()) {
            self.request_history_change(history, Entrance::Participant(Vec::new()));
        }
    }

    /// Handles the admission by a leader of `history`, which answers the probe of `probe_tick`.
    pub(crate) fn handle_foreign_admission(&mut self, history: History, probe_tick: u64) {
        // Only the metadata tells whether the files of another creation are deleted or set aside (R16).
        if self.history_progress.last_participation_tick < Some(probe_tick)
            && (history.has_same_creation(self.get_history())
                || self.is_empty_node(self.config.node_id))
        {
            self.request_history_change(history, Entrance::Isolated);
        }
    }

    pub(crate) fn handle_foreign_summary(&mut self, summary: &ReplicaSummary) {
        let history = &summary.history;
        let has_committed = |answer: &ReplicaSummary| {
            answer.history == *history && answer.commit_position > history.get_fork_position()
        };
        let is_superseded = || {
            let commit_index = self.node.raft.raft_log.committed;
            self.tick_count >= ELECTION_TICKS as u64
                && history.has_same_creation(self.get_history())
                && has_committed(summary)
                && (history.includes_log(
                    self.get_history(),
                    self.get_last_position(),
                    commit_index,
                ) || (summary.log.configuration).intersects_each_majority(|voter| {
                    self.get_answer(voter).is_some_and(has_committed)
                }))
        };
        // An overridden replica waits for its invitation, which the next incarnation could not accept.
        if self.quarantine == Quarantine::Isolated
            && !self.history_progress.is_overridden
            && (self.is_empty_node(self.config.node_id) || is_superseded())
            && history.get_id() > self.get_history().get_id()
        {
            self.request_history_change(history.clone(), Entrance::Isolated);
        }
    }

    /// Returns whether the replica has stopped for [`Self::close_for_history_change`].
    pub fn has_history_change(&self) -> bool {
        self.history_progress.change.is_some()
    }

    /// If the replica has stopped for a change of history, closes it and returns its last write. Once
    /// that is durable, the driver must open the replica again with the entrance.
    pub fn close_for_history_change(&mut self) -> Option<(LogWrite, Entrance)> {
        let (history, entrance) = self.history_progress.change.take()?;
        tracing::warn!(group = %self.id, from = %self.get_history().get_id(), to = %history.get_id(), "the replica changes its history");
        self.close();
        let (state, is_kept) = self.convert_state(history);
        let write = LogWrite {
            removal: (!is_kept).then_some(Removal::All),
            entries: Vec::new(),
            state: StoredReplica::Live(state),
        };
        Some((write, entrance))
    }

    /// Returns the replica's stored state in `history`, and whether it keeps its entries.
    fn convert_state(&mut self, history: History) -> (DurableState, bool) {
        let mut state = self.update_durable_state().clone();
        let is_kept = self.environment.has_bug(Bug::IgnoreHistory)
            || history.includes_log(&state.history, self.get_last_position(), state.commit_index);
        let fork_position = history.get_fork_position();
        if !is_kept {
            tracing::warn!(group = %self.id, history = %history.get_id(), "discarding a log that has passed the fork of its group's history");
            state = DurableState::from_term(state.term);
        }
        // The fork has the majority of the newest configuration that any replica has committed. A replica
        // that knew only the previous one would wait for votes that the new history lacks.
        if is_kept && self.get_last_position() == fork_position {
            state.commit_index = state.commit_index.max(history.get_fork_commit_index());
        }
        // The entries of the new history must differ in their terms from those that it has inherited.
        if state.term < fork_position.term {
            (state.term, state.vote) = (fork_position.term, INVALID_ID);
        }
        state.rebuild_position = state.rebuild_position.min(fork_position);
        state.removal_position = state.removal_position.min(fork_position);
        state.history = history;
        (state, is_kept)
    }
}
