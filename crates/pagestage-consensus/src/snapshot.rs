//! The steps of a snapshot transfer, which follows [`crate::Effect::SendSnapshot`].
//!
//! 1. The sender calls [`Replica::commit_machine_state`], waits for
//!    [`Replica::has_applied_configuration`], captures its state machine, and calls
//!    [`Replica::build_snapshot_message`].
//! 2. The receiver calls [`Replica::check_snapshot`]. It durably installs the state if
//!    [`LogPosition::needs_snapshot`], and otherwise makes its own state durable.
//! 3. Only then does the receiver handle the message, and the sender calls [`Replica::report_snapshot`].
//!
//! Committed state is valid in any term, so a state machine may be ahead of its log. If a crash before
//! step 3 leaves a log that conflicts with it, recovery discards that log (R7).

use pagestage_proto::StoreNodeId;
use raft::SnapshotStatus;
use raft::eraftpb::{Message, MessageType};

use crate::message::Body;
use crate::recovery::INITIAL_POSITION;
use crate::{Environment, GroupMessage, LogPosition, Replica, to_raft_id};

impl LogPosition {
    /// Returns whether a state machine at this position must install a snapshot at `snapshot_position`.
    pub fn needs_snapshot(self, snapshot_position: Self) -> bool {
        snapshot_position.index > self.index || snapshot_position.conflicts_with(self)
    }
}

impl<E: Environment> Replica<E> {
    /// After a restart the checkpoint can be ahead of the stored commit index. A leader's log has
    /// every committed entry, so it may take the checkpoint's index as committed.
    pub fn commit_machine_state(&mut self) {
        let position = self.environment.get_machine_position();
        if self.is_leader() && self.has_position(position) {
            self.node.raft.raft_log.commit_to(position.index);
        }
    }

    /// The change that added the receiver must be applied, or the snapshot would predate it. This must
    /// not need a quorum, because every follower may be waiting for a snapshot.
    pub fn has_applied_configuration(&self) -> bool {
        self.get_applied_index() >= self.get_configuration().index
    }

    /// Returns the Raft message and the position of a snapshot at `index`, if the replica still leads
    /// and knows the term and the configuration at that index.
    pub fn build_snapshot_message(
        &mut self,
        receiver: StoreNodeId,
        index: u64,
    ) -> Option<(GroupMessage, LogPosition)> {
        let index = index.max(INITIAL_POSITION.index);
        let (raft, configuration) = (&self.node.raft, self.get_configuration());
        let first_index = (configuration.index).max(self.node.store().state.compacted.index);
        // Configuration changes take effect when they are both committed and persisted.
        let last_index = raft.raft_log.committed.min(raft.raft_log.persisted);
        if !self.is_leader() || !(first_index..=last_index).contains(&index) {
            return None;
        }
        let mut message = Message {
            msg_type: MessageType::MsgSnapshot,
            from: raft.id,
            to: to_raft_id(receiver),
            term: raft.term,
            ..Message::default()
        };
        let term = raft.raft_log.term(index).ok()?;
        let metadata = message.mut_snapshot().mut_metadata();
        (metadata.index, metadata.term) = (index, term);
        metadata.set_conf_state(configuration.to_conf_state());
        // Replication resumes after this index when the transfer finishes.
        (self.node.raft.mut_prs().get_mut(message.to)?).become_snapshot(index);
        if let Some(peer) = self.peers.get_mut(&receiver) {
            peer.is_catching_up = true;
        }
        let message = self.build_message(receiver, message.into());
        Some((message, LogPosition { term, index }))
    }

    /// Fails with the reason if this replica must not install the snapshot of `message`.
    pub fn check_snapshot(
        &self,
        sender: StoreNodeId,
        message: &GroupMessage,
    ) -> Result<(), String> {
        let term = self.get_term();
        if !self.is_own_history(message.history) {
            return Err(format!("store node {sender} leads in another history"));
        }
        if !matches!(&message.body, Body::Raft(message) if message.0.term >= term) {
            return Err(format!("store node {sender} leads in a term before {term}"));
        }
        Ok(())
    }

    /// Ends the transfer to `receiver`. After a failure, Raft asks again at the next heartbeat.
    pub fn report_snapshot(&mut self, receiver: StoreNodeId, is_installed: bool) {
        let status = match is_installed {
            true => SnapshotStatus::Finish,
            false => SnapshotStatus::Failure,
        };
        self.node.report_snapshot(to_raft_id(receiver), status);
    }
}
