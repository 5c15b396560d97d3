//! Clean shutdowns, which let a replica leave quarantine while another voter is dead (R7).
//!
//! A replica that shuts down stops taking part in Raft, and leaves its final term and log position
//! with one other voter, its *witness*. The next incarnation gets them back, and they bound what it
//! may have forgotten, whatever its disk holds.
//!
//! That bound is wrong once a later incarnation has taken part. In a group of up to three voters,
//! each way out of isolation needs the witness: it answers a probe, it leads, or it confirms another
//! leader. So the witness gives the record to one incarnation only, and discards it when it hears
//! from another leader or candidate. A second witness would not learn that the first was used.
//!
//! An operator's override is the one way out that does not need the witness. A record therefore
//! expires, the replica writes its witness to its log, and an override waits for one of the two.

use std::time::Duration;

use pagestage_proto::StoreNodeId;
use raft::INVALID_ID;
use raft::eraftpb::{EntryType, MessageType};
use serde::{Deserialize, Serialize};

use crate::message::{Body, GroupMessage, LogSummary, NO_INCARNATION};
use crate::quarantine::Quarantine;
use crate::storage::LogPosition;
use crate::{Bug, Environment, Replica};

/// With more voters, a replica can leave isolation without its witness (R19).
const MAX_WITNESSED_VOTERS: usize = 3;

/// A record is valid for this many times the witness's `node_timeout`.
const RECORD_LIFETIME_TIMEOUTS: u32 = 5;

/// Clocks advance at the same rate within one part in this many.
const CLOCK_RATE_DIVISOR: u32 = 10;

/// A voter that may hold this replica's final state, for at most `lifetime` after its offer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    node: StoreNodeId,
    lifetime: Duration,
}

/// The steps of a clean shutdown, in order.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum WitnessMessage {
    /// Sent to every other voter.
    Request,
    /// The `nonce` ties the final state to this offer, so that a delayed one cannot restore a record
    /// that the witness has discarded.
    Offer { nonce: u64, lifetime: Duration },
    /// Sent to the first voter that made an offer.
    Store { nonce: u64, final_state: LogSummary },
    /// The answer to `Store`, also if the witness has discarded its offer.
    Done,
    /// Sent to the next incarnation when it probes.
    FinalState(LogSummary),
}

/// What a witness keeps about one peer.
#[derive(Debug)]
pub(crate) struct WitnessRecord {
    nonce: u64,
    /// On `CLOCK_BOOTTIME`: an override does not wait longer for a witness that is suspended.
    offer_time: Duration,
    voters: Vec<StoreNodeId>,
    /// The incarnation that is shutting down.
    predecessor: u64,
    /// The first other incarnation that was seen after it.
    successor: Option<u64>,
    final_state: Option<LogSummary>,
}

/// The progress of this replica's own shutdown.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Shutdown {
    #[default]
    NotStarted,
    SeekingWitness,
    Storing {
        witness: StoreNodeId,
        nonce: u64,
        /// The witness is in the witness file, and no pending write will be acknowledged.
        has_abandoned_writes: bool,
    },
    Complete,
}

impl<E: Environment> Replica<E> {
    /// Takes the next step of a clean shutdown, and returns whether it must be called again.
    pub fn advance_shutdown(&mut self) -> bool {
        match self.shutdown {
            Shutdown::NotStarted | Shutdown::SeekingWitness => {
                self.shutdown = Shutdown::SeekingWitness;
                if !self.is_witnessed_voter(self.config.node_id) {
                    return false;
                }
                let mut voters = self.get_configuration().voters.clone();
                voters.retain(|voter| *voter != self.config.node_id);
                for voter in &voters {
                    self.send_body(*voter, Body::Witness(WitnessMessage::Request));
                }
                let is_stopping =
                    |voter| self.peers.get(voter).is_some_and(|peer| peer.is_stopping);
                !voters.iter().all(is_stopping)
            }
            Shutdown::Storing {
                witness,
                nonce,
                has_abandoned_writes,
            } => {
                // A position that is not durable could be beyond every log that remains.
                if (has_abandoned_writes || self.pending_writes.is_empty())
                    && let Some(last_position) = self.get_durable_position()
                {
                    let final_state = LogSummary {
                        last_position,
                        ..self.summarize_log()
                    };
                    self.send_body(
                        witness,
                        Body::Witness(WitnessMessage::Store { nonce, final_state }),
                    );
                }
                !self.peers[&witness].is_stopping
            }
            Shutdown::Complete => false,
        }
    }

    /// Returns whether the replica has a witness, and its final state is not durable yet.
    pub fn is_syncing_final_state(&self) -> bool {
        self.quarantine == Quarantine::Stopped && self.has_pending_writes()
    }

    /// Returns whether the replica is sending its final state to its witness, or waits to do so.
    pub fn is_storing_final_state(&self) -> bool {
        matches!(self.shutdown, Shutdown::Storing { .. })
    }

    /// Lets the replica send its final state without its pending writes. The driver must first have
    /// saved the witness of [`Self::get_durable_state`] outside the log.
    pub fn abandon_pending_writes(&mut self) {
        if let Shutdown::Storing {
            has_abandoned_writes,
            ..
        } = &mut self.shutdown
        {
            *has_abandoned_writes = true;
            (self.pending_writes.iter_mut()).for_each(|write| write.messages.clear());
        }
    }

    /// Returns the end of the log's durable prefix, unless the write of a snapshot is pending.
    fn get_durable_position(&self) -> Option<LogPosition> {
        let log = &self.node.raft.raft_log;
        let index = log.persisted;
        let term = log.term(index).ok()?;
        (index + 1 >= log.first_index()).then_some(LogPosition { term, index })
    }

    /// Handles a message that is addressed to this incarnation.
    pub(crate) fn handle_witness_message(&mut self, sender: StoreNodeId, message: WitnessMessage) {
        match message {
            WitnessMessage::Request => self.offer_witness(sender),
            WitnessMessage::Offer { nonce, lifetime } => {
                if self.shutdown == Shutdown::SeekingWitness && self.has_stable_voters(sender) {
                    self.shutdown = Shutdown::Storing {
                        witness: sender,
                        nonce,
                        has_abandoned_writes: false,
                    };
                    self.quarantine = Quarantine::Stopped;
                    let raft = &mut self.node.raft;
                    raft.become_follower(raft.term, INVALID_ID);
                    // The final state is sent only after this write.
                    let node = sender;
                    self.node.mut_store().state.witness = Some(Witness { node, lifetime });
                    self.submit_write(None, Vec::new());
                }
            }
            WitnessMessage::Store { nonce, final_state } => {
                if let Some(record) = &mut self.peers.entry(sender).or_default().witness_record
                    && (record.nonce, &record.voters) == (nonce, &final_state.configuration.voters)
                {
                    record.final_state = Some(final_state);
                }
                self.send_body(sender, Body::Witness(WitnessMessage::Done));
            }
            WitnessMessage::Done => self.shutdown = Shutdown::Complete,
            WitnessMessage::FinalState(state) => {
                if self.quarantine == Quarantine::Isolated {
                    self.environment
                        .hit_fault_point("store.witness.final_state");
                    self.require_position(state.term, state.last_position);
                }
            }
        }
    }

    fn offer_witness(&mut self, peer_id: StoreNodeId) {
        // The next heartbeat of a third node would discard the record.
        let follows_third_node =
            (self.get_leader()).is_some_and(|leader| leader != peer_id && !self.is_leader());
        let can_offer =
            !self.is_resigning && !follows_third_node && self.has_stable_voters(peer_id);
        let (nonce, voters) = (
            self.allocate_sequence(),
            self.get_configuration().voters.clone(),
        );
        let peer = self.peers.entry(peer_id).or_default();
        peer.is_stopping = true;
        if !can_offer {
            return;
        }
        let predecessor = peer.incarnation;
        (peer.witness_record)
            .take_if(|record| record.predecessor != predecessor || record.voters != voters);
        let record = peer.witness_record.get_or_insert(WitnessRecord {
            nonce,
            offer_time: self.environment.get_boot_time(),
            voters,
            predecessor,
            successor: None,
            final_state: None,
        });
        let (nonce, lifetime) = (record.nonce, self.get_record_lifetime());
        self.send_body(
            peer_id,
            Body::Witness(WitnessMessage::Offer { nonce, lifetime }),
        );
    }

    fn get_record_lifetime(&self) -> Duration {
        self.config
            .node_timeout
            .saturating_mul(RECORD_LIFETIME_TIMEOUTS)
    }

    /// Returns the witness of the last shutdown and the time until its record has expired, if it has
    /// not seen this incarnation. It would give that record to the next one.
    pub fn get_witness_wait(&self) -> Option<(StoreNodeId, Duration)> {
        let Witness { node, lifetime } = self.node.store().state.witness?;
        let duration = (lifetime.saturating_add(lifetime / CLOCK_RATE_DIVISOR))
            .checked_sub(self.environment.get_boot_time() - self.start_time)?;
        self.get_answer(node).is_none().then_some((node, duration))
    }

    /// Discards the records that `message` may have outdated. Must precede its handling.
    pub(crate) fn expire_witness_records(&mut self, sender: StoreNodeId, message: &GroupMessage) {
        use MessageType::{MsgAppend, MsgHeartbeat, MsgRequestVote, MsgSnapshot};
        let seeks_quorum = matches!(&message.body, Body::Raft(message)
            if matches!(message.0.msg_type, MsgAppend | MsgHeartbeat | MsgRequestVote | MsgSnapshot));
        // A replica of an earlier history takes no more part than a node without a replica.
        let incarnation = match message.history < self.get_history().get_id() {
            true => NO_INCARNATION,
            false => message.sender_incarnation,
        };
        for (peer_id, peer) in &mut self.peers {
            peer.witness_record
                .take_if(|record| match *peer_id == sender {
                    true if incarnation == record.predecessor => false,
                    // A node with an empty disk answers probes before it creates its replica. It
                    // cannot vote or acknowledge until then, so it is not the successor.
                    true if incarnation == NO_INCARNATION => false,
                    true => {
                        *record.successor.get_or_insert(incarnation) != incarnation
                            && !self.environment.has_bug(Bug::ReuseWitnessRecord)
                    }
                    false => {
                        seeks_quorum && !self.environment.has_bug(Bug::KeepRecordUnderOtherLeader)
                    }
                });
        }
    }

    /// Sends `peer_id` the final state of its previous incarnation, if this replica has it.
    pub(crate) fn send_final_state(&mut self, peer_id: StoreNodeId) {
        let peer = &self.peers[&peer_id];
        if let Some(record) = &peer.witness_record
            && let Some(final_state) = &record.final_state
            && (record.successor == Some(peer.incarnation)
                || self.environment.has_bug(Bug::ReuseWitnessRecord))
            && self
                .environment
                .get_boot_time()
                .saturating_sub(record.offer_time)
                < self.get_record_lifetime()
            && record.voters == self.get_configuration().voters
        {
            self.send_body(
                peer_id,
                Body::Witness(WitnessMessage::FinalState(final_state.clone())),
            );
        }
    }

    fn is_witnessed_voter(&self, node: StoreNodeId) -> bool {
        let configuration = self.get_configuration();
        self.is_released()
            && !configuration.is_joint()
            && configuration.voters.len() <= MAX_WITNESSED_VOTERS
            && configuration.voters.contains(&node)
    }

    /// Returns whether this replica and `peer` are voters, and this log has no change of that ahead.
    /// Every majority includes one of the two, so if both check it, no change is committed elsewhere.
    fn has_stable_voters(&self, peer: StoreNodeId) -> bool {
        self.is_witnessed_voter(self.config.node_id)
            && self.is_witnessed_voter(peer)
            && !self.has_unapplied_entry(|entry_type| entry_type != EntryType::EntryNormal)
    }
}
