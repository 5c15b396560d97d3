//! Checks that the store's log is the one that this writer has submitted (R1).
//!
//! Each acknowledgement and each answer to a heartbeat names the end of the store's log. It counts
//! only if that position is one of this writer's own.

use std::collections::VecDeque;
use std::sync::Arc;

use pagestage_proto::{
    BuildControl, BuildId, BuildProgress, LogPosition, Lsn, Record, SpaceGrant, StoreError,
    WriterEpoch,
};
use parking_lot::Mutex;

use crate::{ClientError, StoreClient};

/// The store's instructions in the answer to a heartbeat.
#[derive(Debug, Clone, PartialEq)]
pub struct LeaseRenewal {
    /// The pending controls of operators.
    pub controls: Vec<(BuildId, BuildControl)>,
    pub space: SpaceGrant,
}

/// The positions of a [`crate::LogAppender`], shared with the thread that sends heartbeats.
#[derive(Clone)]
pub struct SubmittedLog {
    writer: WriterEpoch,
    state: Arc<Mutex<Positions>>,
}

struct Positions {
    durable: LogPosition,
    /// The end of each unacknowledged batch, in order.
    batch_ends: VecDeque<LogPosition>,
    is_lost: bool,
}

impl Positions {
    /// Returns whether `log_end` ends a prefix of this log that reaches `min_lsn`.
    fn is_own_position(&self, log_end: LogPosition, min_lsn: Lsn) -> bool {
        // The acknowledgement of a later position has also verified this one.
        let is_verified = log_end.lsn < self.durable.lsn || log_end == self.durable;
        log_end.lsn >= min_lsn && (is_verified || self.batch_ends.contains(&log_end))
    }
}

impl SubmittedLog {
    pub(crate) fn new(writer: WriterEpoch, last_lsn: Lsn) -> Self {
        let positions = Positions {
            durable: LogPosition::from_attach(writer, last_lsn),
            batch_ends: VecDeque::new(),
            is_lost: false,
        };
        Self {
            writer,
            state: Arc::new(Mutex::new(positions)),
        }
    }

    /// Sends a heartbeat, and returns the store's instructions. Only its success grants the read
    /// lease. It fails with [`ClientError::LogLost`] if the store's log lacks a record that was
    /// acknowledged, or has one that was not submitted.
    pub fn renew_read_lease(
        &self,
        client: &mut StoreClient,
        builds: Vec<BuildProgress>,
    ) -> Result<LeaseRenewal, ClientError> {
        // An acknowledgement that arrives later can be newer than the answer.
        let durable_lsn = self.state.lock().durable.lsn;
        let (log_end, renewal) = match client.send_heartbeat(self.writer, builds) {
            Err(ClientError::Store(error)) => return Err(self.convert_error(error)),
            result => result?,
        };
        self.check_position(log_end, durable_lsn)?;
        Ok(renewal)
    }

    /// Lets the next writer start at once. The node must have stopped answering. After
    /// [`ClientError::LogLost`] it does nothing, because a clone with the same token may hold the lease.
    pub fn release_read_lease(&self, client: &mut StoreClient) -> Result<(), ClientError> {
        if self.state.lock().is_lost {
            return Ok(());
        }
        client.release_read_lease(self.writer)
    }

    /// Returns the epoch whose log this is.
    pub fn get_writer(&self) -> WriterEpoch {
        self.writer
    }

    /// Adds a batch that is about to be sent, and returns the positions before and after it.
    pub(crate) fn add_batch(&self, records: &[Record]) -> (LogPosition, LogPosition) {
        let mut state = self.state.lock();
        let start = *state.batch_ends.back().unwrap_or(&state.durable);
        let end = start.add_records(records);
        state.batch_ends.push_back(end);
        (start, end)
    }

    /// Checks the answer to an append, and makes it the durable position.
    pub(crate) fn acknowledge_position(&self, log_end: LogPosition) -> Result<(), ClientError> {
        // The store applied the append after every one that it has acknowledged.
        let durable_lsn = self.state.lock().durable.lsn;
        self.check_position(log_end, durable_lsn)?;
        let mut state = self.state.lock();
        while let Some(end) = state.batch_ends.pop_front_if(|end| end.lsn <= log_end.lsn) {
            state.durable = end;
        }
        Ok(())
    }

    /// Returns [`ClientError::LogLost`] if `error` shows that the store's log is another one.
    pub(crate) fn convert_error(&self, error: StoreError) -> ClientError {
        let durable_lsn = self.state.lock().durable.lsn;
        match error {
            StoreError::LogDiverged { last_lsn, .. } => self.record_loss(last_lsn),
            StoreError::LogGap { expected_lsn } if expected_lsn <= durable_lsn => {
                self.record_loss(Lsn(expected_lsn.0.saturating_sub(1)))
            }
            error => error.into(),
        }
    }

    fn check_position(&self, log_end: LogPosition, min_lsn: Lsn) -> Result<(), ClientError> {
        if self.state.lock().is_own_position(log_end, min_lsn) {
            return Ok(());
        }
        Err(self.record_loss(log_end.lsn))
    }

    fn record_loss(&self, last_lsn: Lsn) -> ClientError {
        let mut state = self.state.lock();
        state.is_lost = true;
        ClientError::LogLost {
            database: self.writer.database,
            last_lsn,
            durable_lsn: state.durable.lsn,
        }
    }
}

#[cfg(test)]
mod tests {
    use pagestage_proto::{DatabaseId, Epoch, Generation, RelationId, RelationNumber};

    use super::*;

    const WRITER: WriterEpoch = WriterEpoch {
        database: DatabaseId(0),
        epoch: Epoch(1),
        token: 7,
    };

    fn create_record(number: u64) -> Record {
        let relation = RelationId {
            number: RelationNumber(number),
            generation: Generation(1),
        };
        Record::DropRelation { relation }
    }

    /// Checks every order of an acknowledgement, a heartbeat and the records of a second writer.
    #[test]
    fn position_is_accepted_only_if_it_ends_a_prefix_with_all_acknowledged_records() {
        const SUBMITTED_COUNT: u64 = 3;
        let find_position = |common_count: u64, foreign_count: u64| {
            let numbers = (0..common_count).chain(100..100 + foreign_count);
            LogPosition::from_attach(WRITER, Lsn(0))
                .add_records(&Vec::from_iter(numbers.map(create_record)))
        };
        for acknowledged_count in 0..=SUBMITTED_COUNT {
            let log = SubmittedLog::new(WRITER, Lsn(0));
            for number in 0..SUBMITTED_COUNT {
                log.add_batch(&[create_record(number)]);
            }
            (log.acknowledge_position(find_position(acknowledged_count, 0))).unwrap();
            let state = log.state.lock();
            for min_lsn in (0..=acknowledged_count).map(Lsn) {
                for common_count in 0..=SUBMITTED_COUNT + 1 {
                    assert_eq!(
                        state.is_own_position(find_position(common_count, 0), min_lsn),
                        (min_lsn.0..=SUBMITTED_COUNT).contains(&common_count)
                    );
                }
            }
            for common_count in 0..=SUBMITTED_COUNT {
                for foreign_count in 1..=SUBMITTED_COUNT + 1 {
                    let log_end = find_position(common_count, foreign_count);
                    assert!(!state.is_own_position(log_end, state.durable.lsn));
                }
            }
        }
    }
}
