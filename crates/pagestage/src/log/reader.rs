//! The consuming end of the log.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::{Acquire, Release};

use pagestage_proto::{DecodeError, Lsn, PAGE_SIZE, Record};

use super::{DURABILITY_EVENT_COUNT, NodeLog};

/// A batch passes through about ten threads, each of which copies it. A burst is therefore sent as
/// small batches, whose stages overlap. See `journal/small-builds.md`.
const MIN_BATCH_BYTES: usize = 128 << 10;
const MAX_BATCH_BYTES: usize = 1 << 20;

/// Batches grow to this fraction of the unacknowledged bytes, read or not. Otherwise the limit on
/// batches in flight would limit sustained throughput, as would the one thread that compresses a
/// small batch.
const BATCHES_PER_BACKLOG: usize = 8;

/// Reads records in LSN order and frees them once they are durable. A log has one reader.
pub(super) struct LogReader {
    log: NodeLog,
    /// The chunks of all records that were read but not acknowledged, in LSN order.
    owned_chunks: VecDeque<u32>,
    /// The number of chunks of each of those records.
    chunk_counts: VecDeque<usize>,
}

impl NodeLog {
    pub(super) fn has_unread_record(&self) -> bool {
        self.sequence
            .get(self.state.read_position.load(Acquire))
            .is_some()
    }
}

impl LogReader {
    /// Opens an empty log, whose first record follows `last_lsn`.
    pub(super) fn open(log: NodeLog, last_lsn: Lsn) -> Self {
        log.state.base_lsn.store(last_lsn.0, Release);
        log.state.durable_lsn.store(last_lsn.0, Release);
        Self {
            log,
            owned_chunks: VecDeque::new(),
            chunk_counts: VecDeque::new(),
        }
    }

    /// Returns the next records; none if all have been read.
    pub(super) fn read_batch(&mut self) -> Result<Vec<Record>, DecodeError> {
        let mut batch = Vec::new();
        let mut batch_size = 0;
        let read_position = self.log.state.read_position.load(Acquire);
        let unread_count = self.log.sequence.get_end_position() - read_position;
        // An unread record counts as one page.
        let backlog_bytes = (self.owned_chunks.len() + unread_count as usize) * PAGE_SIZE;
        let target_size =
            (backlog_bytes / BATCHES_PER_BACKLOG).clamp(MIN_BATCH_BYTES, MAX_BATCH_BYTES);
        while batch_size < target_size
            && let Some(record) = self.read_record()?
        {
            batch_size += record.estimate_size();
            batch.push(record);
        }
        Ok(batch)
    }

    fn read_record(&mut self) -> Result<Option<Record>, DecodeError> {
        let position = self.log.state.read_position.load(Acquire);
        let Some(first_chunk) = self.log.sequence.get(position) else {
            return Ok(None);
        };
        let previous_count = self.owned_chunks.len();
        let record = self
            .log
            .chunks
            .take_record(first_chunk, &mut self.owned_chunks)?;
        self.chunk_counts
            .push_back(self.owned_chunks.len() - previous_count);
        // After `take_record`, or `release_dead` would free these chunks if their writer is dead.
        self.log.state.read_position.store(position + 1, Release);
        Ok(Some(record))
    }

    /// Returns whether a record has been read but not acknowledged.
    pub(super) fn has_unacknowledged_record(&self) -> bool {
        !self.chunk_counts.is_empty()
    }

    /// Publishes `durable_lsn`, wakes its waiters and frees the records up to it.
    pub(super) fn acknowledge(&mut self, durable_lsn: Lsn) {
        let state = &self.log.state;
        let previous_lsn = state.durable_lsn.fetch_max(durable_lsn.0, Release);
        let new_lsns = previous_lsn + 1..=durable_lsn.0;
        for lsn in new_lsns.clone().take(DURABILITY_EVENT_COUNT) {
            state.get_durability_event(Lsn(lsn)).notify_all();
        }
        let chunk_count: usize = self.chunk_counts.drain(..new_lsns.count()).sum();
        self.log
            .chunks
            .free_chunks(self.owned_chunks.drain(..chunk_count));
    }
}
