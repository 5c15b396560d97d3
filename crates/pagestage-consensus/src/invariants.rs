//! Assertions that hold after every event, whatever the peers send and whatever the disk had.

use raft::{INVALID_ID, StateRole};

use crate::quarantine::Quarantine;
use crate::{Environment, LogPosition, Replica};

/// The values that the assertions compare between two events of one incarnation.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct Observation {
    term: u64,
    vote: u64,
    is_leader: bool,
    last_position: LogPosition,
    commit_index: u64,
    applied_index: u64,
    configuration_index: u64,
    quarantine: Quarantine,
}

fn get_stage(quarantine: Quarantine) -> u8 {
    match quarantine {
        Quarantine::Isolated => 0,
        Quarantine::CatchingUp(_) => 1,
        Quarantine::Released => 2,
        Quarantine::Stopped => 3,
    }
}

impl<E: Environment> Replica<E> {
    pub(crate) fn assert_invariants(&mut self) {
        let raft = &self.node.raft;
        let new = Observation {
            term: raft.term,
            vote: raft.vote,
            is_leader: self.is_leader(),
            last_position: self.get_last_position(),
            commit_index: raft.raft_log.committed,
            applied_index: raft.raft_log.applied,
            configuration_index: self.get_configuration().index,
            quarantine: self.quarantine,
        };
        let old = self.last_observation.replace(new).unwrap_or(new);
        let require = |condition: bool, invariant: &str| {
            assert!(
                condition,
                "{}: {invariant}: {old:?} became {new:?}",
                self.id
            );
        };
        let is_same_term = new.term == old.term;

        require(new.term >= old.term, "the term never decreases");
        require(
            !is_same_term || old.vote == INVALID_ID || new.vote == old.vote,
            "a vote is final within its term",
        );
        require(
            new.applied_index <= new.commit_index && new.commit_index <= new.last_position.index,
            "applied entries are committed, and committed entries are in the log",
        );
        require(
            new.commit_index >= old.commit_index && new.applied_index >= old.applied_index,
            "the commit index and the applied index never decrease",
        );
        require(
            new.configuration_index >= old.configuration_index,
            "the configuration never returns to an earlier one",
        );
        require(
            !(is_same_term && old.is_leader) || new.last_position >= old.last_position,
            "a leader removes no entry",
        );
        require(
            get_stage(new.quarantine) >= get_stage(old.quarantine),
            "the quarantine never returns to an earlier state",
        );
        require(
            raft.state == StateRole::Follower || self.is_released(),
            "only a released replica campaigns or leads (R7)",
        );
        require(
            new.quarantine != Quarantine::Isolated
                || (is_same_term && new.last_position == old.last_position),
            "an isolated replica changes neither its term nor its log (R7)",
        );
        require(
            old.quarantine != Quarantine::Stopped
                || (is_same_term && new.last_position == old.last_position),
            "the term and the log of a stopped replica are final (R7, R13)",
        );
    }
}
