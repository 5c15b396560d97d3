//! Keeps a log from using the LSNs, epochs and generations of lost records again (R14).
//!
//! Clients, hosts' logs and the holders of extents keep those numbers without a history. How many the
//! lost records have used is unknown, so the log skips far more than it can use between a backup and
//! its restore. The amount is random, which separates two continuations of one backup.
//!
//! A writer that survives the loss needs no attach, and so skips nothing. Its successor has therefore
//! started beyond all LSNs that the writer's epoch may use.

use std::sync::Arc;

use pagestage_fault::{Mutation, is_mutated};
use pagestage_proto::{Epoch, HistoryId, HistoryStart, Lsn, StoreError};
use serde::{Deserialize, Serialize};

use super::state::State;

/// An epoch may use fewer LSNs than this.
pub const EPOCH_LSN_COUNT: u64 = 1 << 40;

/// No log reaches it, so each LSN fits in a signed 64-bit integer.
pub(super) const END_LSN: Lsn = Lsn(1 << 63);

/// A skip is at least 2 to the power of `min_bits`, plus a number of `random_bits` bits.
struct SkipSize {
    min_bits: u32,
    random_bits: u32,
}

/// The minimum also passes three lost takeovers. It leaves room for about 400,000 skips.
const RESTART_LSN_SKIP: SkipSize = SkipSize {
    min_bits: 42,
    random_bits: 45,
};
/// The minimum also passes three lost skips after a restart.
const OVERRIDE_LSN_SKIP: SkipSize = SkipSize {
    min_bits: 47,
    random_bits: 45,
};
/// These two leave room for about 2,000 overrides of a database.
const EPOCH_SKIP: SkipSize = SkipSize {
    min_bits: 14,
    random_bits: 20,
};
const REWRITE_SKIP: SkipSize = SkipSize {
    min_bits: 16,
    random_bits: 22,
};

impl SkipSize {
    fn compute_count(&self, seed: u64) -> u64 {
        // Fibonacci hashing. The result is part of the log's format.
        let hash = seed.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (1 << self.min_bits) + (hash >> (u64::BITS - self.random_bits))
    }
}

/// What the leader knows at an attach, and the log does not. The default skips nothing in a new log.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttachConditions {
    /// Changes whenever a majority of the voters has restarted, and so may have older disks.
    pub incarnation_digest: u64,
    /// The previous writer is not known to have stopped.
    pub is_takeover: bool,
}

/// What the last attach has recorded. An attach of an earlier release leaves the default.
#[derive(Debug, Default, Clone, Copy, Serialize, Deserialize)]
pub(super) struct LsnGrant {
    incarnation_digest: u64,
    /// The first LSN that the epoch may not use.
    end_lsn: Option<Lsn>,
}

impl LsnGrant {
    pub fn includes_lsn(&self, lsn: Lsn) -> bool {
        self.end_lsn.is_none_or(|end_lsn| lsn < end_lsn)
    }
}

impl State {
    /// The open epoch continues. Its writer finds by the log's digest whether a record is lost (R1).
    pub fn start_history(&mut self, id: HistoryId) {
        Arc::make_mut(&mut self.history).starts.push(HistoryStart {
            id,
            fork_lsn: self.last_lsn,
            has_attach: false,
        });
        (self.rewrites).skip_numbers(REWRITE_SKIP.compute_count(id.0) as u32);
    }

    /// Returns the epoch of a new attach after `epoch`, and moves the log's end to that epoch's start.
    /// Returns `None`, and changes nothing, if no epoch or too few LSNs are left.
    pub fn allocate_epoch(
        &mut self,
        epoch: Epoch,
        token: u64,
        conditions: Option<AttachConditions>,
    ) -> Option<Epoch> {
        let epoch_step = match self.history.awaits_first_attach() {
            true => EPOCH_SKIP.compute_count(self.history.get_id().0) as u32,
            false => 1,
        };
        let epoch = Epoch(epoch.0.checked_add(epoch_step)?);
        let Some(conditions) = conditions else {
            return Some(epoch);
        };
        let start_lsn = Lsn(self.last_lsn.0 + self.count_skipped_lsns(token, conditions));
        let end_lsn = Some(Lsn(start_lsn.0 + EPOCH_LSN_COUNT)).filter(|lsn| *lsn <= END_LSN)?;
        let history = Arc::make_mut(&mut self.history);
        if start_lsn > self.last_lsn {
            history.skipped_lsns.push(self.last_lsn.next()..start_lsn);
        }
        if let Some(start) = history.starts.last_mut() {
            start.has_attach = true;
        }
        self.last_lsn = start_lsn;
        self.lsn_grant = LsnGrant {
            incarnation_digest: conditions.incarnation_digest,
            end_lsn: Some(end_lsn),
        };
        Some(epoch)
    }

    fn count_skipped_lsns(&self, token: u64, conditions: AttachConditions) -> u64 {
        // The token alone can be that of a lost attach, which its writer repeats.
        let seed = token ^ conditions.incarnation_digest;
        let has_restart = conditions.incarnation_digest != self.lsn_grant.incarnation_digest;
        if conditions.is_takeover && is_mutated(Mutation::ReuseLsnsAfterTakeover) {
            0
        } else if self.history.awaits_first_attach() {
            OVERRIDE_LSN_SKIP.compute_count(seed)
        } else if has_restart && !is_mutated(Mutation::ReuseLsnsAfterRestart) {
            RESTART_LSN_SKIP.compute_count(seed)
        } else if conditions.is_takeover {
            EPOCH_LSN_COUNT
        } else {
            0
        }
    }

    /// Makes all LSNs up to `last_lsn` part of the log, whose open epoch has no record.
    pub fn inherit_lsns(&mut self, last_lsn: Lsn) {
        (Arc::make_mut(&mut self.history).skipped_lsns).retain_mut(|lsns| {
            lsns.start = lsns.start.max(last_lsn.next());
            !lsns.is_empty()
        });
        self.last_lsn = self.last_lsn.max(last_lsn);
        self.lsn_grant.end_lsn = Some(Lsn(self.last_lsn.0 + EPOCH_LSN_COUNT));
    }

    /// Fails unless the log has `lsn`.
    pub fn check_lsn(&self, lsn: Lsn) -> Result<(), StoreError> {
        self.history.check_lsn(self.database, lsn, self.last_lsn)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use pagestage_proto::{
        AppendRequest, DatabaseId, Generation, LogPosition, Record, RelationId, RelationNumber,
        WriterEpoch, WriterId,
    };
    use proptest::prelude::*;

    use super::*;
    use crate::database::images::ImageBatch;
    use crate::database::{Command, CommandResult};

    const DATABASE: DatabaseId = DatabaseId(0);

    fn attach_writer(state: &mut State, token: u64, conditions: AttachConditions) -> CommandResult {
        let command = Command::Attach {
            writer: WriterId(1),
            token,
            expected_epoch: state.writer.map_or(Epoch(0), |writer| writer.epoch),
            conditions,
        };
        state.apply_command(command, &mut ImageBatch::default())
    }

    fn append_record(state: &mut State) -> CommandResult {
        let current = state.writer.unwrap();
        let relation = RelationId {
            number: RelationNumber(1),
            generation: Generation(1),
        };
        let request = AppendRequest {
            writer: WriterEpoch {
                database: DATABASE,
                epoch: current.epoch,
                token: current.token,
            },
            start: LogPosition {
                lsn: state.last_lsn,
                digest: state.log_digest,
            },
            records: vec![Record::Skip { relation }],
        };
        state.apply_command(Command::Append(request), &mut ImageBatch::default())
    }

    /// Attaches once for each step, which has a token, whether a voter has restarted, whether it is a
    /// takeover, and a record count. Returns the LSNs that each epoch has added.
    fn run_epochs(state: &mut State, steps: &[(u64, bool, bool, u64)]) -> Vec<Range<Lsn>> {
        let run_epoch = |&(token, has_restart, is_takeover, record_count): &(u64, _, _, u64)| {
            let conditions = AttachConditions {
                incarnation_digest: state.lsn_grant.incarnation_digest + u64::from(has_restart),
                is_takeover,
            };
            let previous_lsn = state.last_lsn;
            attach_writer(state, token, conditions).unwrap();
            let first_lsn = state.last_lsn.max(previous_lsn.next());
            state.last_lsn.0 += record_count;
            first_lsn..state.last_lsn.next()
        };
        Vec::from_iter(steps.iter().map(run_epoch))
    }

    fn create_steps(lengths: Range<usize>) -> impl Strategy<Value = Vec<(u64, bool, bool, u64)>> {
        let step = (any::<u64>(), any::<bool>(), any::<bool>(), 0..1u64 << 32);
        prop::collection::vec(step, lengths)
    }

    proptest! {
        #[test]
        fn a_surviving_writer_cannot_reach_the_lsns_of_its_successors(
            kept_steps in create_steps(1..4),
            mut lost_steps in create_steps(1..6),
        ) {
            let mut backup = State::new(DATABASE);
            run_epochs(&mut backup, &kept_steps);
            lost_steps[0].2 = true;
            for lsns in run_epochs(&mut backup.clone(), &lost_steps) {
                prop_assert!(!backup.lsn_grant.includes_lsn(lsns.start));
            }
        }

        #[test]
        fn an_attach_after_a_loss_skips_the_lsns_of_three_lost_attaches(
            kept_steps in create_steps(0..4),
            mut lost_steps in create_steps(1..4),
            token: u64,
            is_override: bool,
        ) {
            let mut backup = State::new(DATABASE);
            run_epochs(&mut backup, &kept_steps);
            // Without an override, only chance separates two attaches after restarts.
            lost_steps.iter_mut().for_each(|step| step.1 &= is_override);
            let lost_lsns = run_epochs(&mut backup.clone(), &lost_steps);
            if is_override {
                backup.start_history(HistoryId(1));
            }
            run_epochs(&mut backup, &[(token, true, false, 0)]);
            for lsns in lost_lsns.into_iter().filter(|lsns| !lsns.is_empty()) {
                for lsn in [lsns.start, Lsn(lsns.end.0 - 1)] {
                    let result = backup.check_lsn(lsn);
                    let is_skipped = matches!(result, Err(StoreError::HistoryChanged { .. }));
                    prop_assert!(is_skipped, "{lsn}: {result:?}");
                }
            }
        }
    }

    #[test]
    fn continuations_of_one_backup_start_far_apart_even_with_one_token() {
        let mut start_lsns = Vec::from_iter((1..=100).map(|incarnation_digest| {
            let mut state = State::new(DATABASE);
            let conditions = AttachConditions {
                incarnation_digest,
                is_takeover: false,
            };
            attach_writer(&mut state, 7, conditions).unwrap();
            state.last_lsn.0
        }));
        start_lsns.sort();
        assert!(
            start_lsns
                .windows(2)
                .all(|lsns| lsns[1] - lsns[0] > 1 << 32)
        );
    }

    #[test]
    fn a_record_beyond_the_lsns_of_its_epoch_ends_that_epoch() {
        let mut state = State::new(DATABASE);
        attach_writer(&mut state, 1, AttachConditions::default()).unwrap();
        state.last_lsn = Lsn(EPOCH_LSN_COUNT - 2);
        append_record(&mut state).unwrap();
        let result = append_record(&mut state);
        assert!(
            matches!(result, Err(StoreError::RecordRejected { lsn, .. }) if lsn.0 == EPOCH_LSN_COUNT),
            "{result:?}"
        );
        assert!(!state.is_epoch_open(Epoch(1)));
        attach_writer(&mut state, 2, AttachConditions::default()).unwrap();
        append_record(&mut state).unwrap();
    }

    #[test]
    fn inherited_lsns_are_readable_whether_the_first_gap_ends_before_or_after_them() {
        for last_lsn in [Lsn(1000), Lsn(1 << 50)] {
            let mut state = State::new(DATABASE);
            let conditions = AttachConditions {
                incarnation_digest: 1,
                is_takeover: false,
            };
            attach_writer(&mut state, 1, conditions).unwrap();
            state.inherit_lsns(last_lsn);
            append_record(&mut state).unwrap();
            assert_eq!(
                [Lsn(1), last_lsn].map(|lsn| state.check_lsn(lsn)),
                [Ok(()), Ok(())]
            );
            assert_eq!(
                state.check_lsn(last_lsn.next()).is_ok(),
                state.last_lsn == last_lsn.next()
            );
        }
    }

    #[test]
    fn an_attach_without_enough_lsns_changes_nothing() {
        let mut state = State::new(DATABASE);
        let last_lsn = Lsn(END_LSN.0 - EPOCH_LSN_COUNT);
        state.last_lsn = last_lsn;
        let mut conditions = AttachConditions::default();
        attach_writer(&mut state, 1, conditions).unwrap();
        conditions.is_takeover = true;
        let result = attach_writer(&mut state, 2, conditions);
        assert!(matches!(result, Err(StoreError::InvalidRequest { .. })));
        assert!(state.is_epoch_open(Epoch(1)) && state.last_lsn == last_lsn);
    }
}
