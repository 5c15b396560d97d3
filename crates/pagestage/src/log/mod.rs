//! The node's log: records that any process appends in shared memory, and that the service's
//! [`LogWriter`] makes durable in the store.
//!
//! An append allocates chunks, copies the record into them, and takes its LSN with one
//! compare-and-swap. It holds no lock, so a paused writer delays no other, and a killed one leaves
//! either a whole record or none (F6). Chunks are freed when the store acknowledges their record.

mod chunks;
mod config;
mod pacing;
mod reader;
mod sequence;
#[cfg(test)]
mod tests;
mod writer;

use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use bytes::Bytes;
use pagestage_proto::{
    BlockNumber, Fork, Lsn, MAX_APPEND_BYTES, Page, PageImage, Record, RelationId, StoreNodeId,
    hash_page,
};
use pagestage_shmem::{
    CacheAligned, DeadProcess, Event, Layout, Placement, ProcessHandle, ProcessId, Region, Shared,
    shared_struct,
};

use self::chunks::{ChunkLayout, ChunkPool};
pub use self::config::LogConfig;
use self::pacing::PacingState;
pub use self::pacing::WritePacer;
use self::sequence::{Sequence, SequenceLayout};
pub(crate) use self::writer::LogWriter;

/// The fault points of the log.
pub const FAULT_POINTS: &[&str] = &[
    "log.append.after_reserve",
    "log.append.before_publish",
    "log.append.after_publish",
    "log.writer.before_submit",
    "log.writer.before_acknowledge",
];

/// Pages in a record that [`NodeLog::get_max_record_pages`] recommends for a log of default size.
const MAX_RECORD_PAGES: usize = 16;

/// Waiters are spread over this many events by LSN, so an acknowledgement wakes few in vain.
const DURABILITY_EVENT_COUNT: usize = 256;

/// The capacity that a record uses. The classes are separate, so builds cannot exhaust the
/// capacity for foreground writes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum LogClass {
    Foreground,
    Bulk,
    /// For aborts, which do not wait and so would lose every freed chunk to a waiting writer.
    Abort,
}

/// Failure of a log call. A failed append has appended nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub(crate) enum LogError {
    #[error("timed out waiting for the log")]
    TimedOut,
    #[error("the log is closed")]
    Closed,
    #[error("a reservation of {chunk_count} pages exceeds the log's capacity of {capacity} pages")]
    TooLarge { chunk_count: usize, capacity: usize },
}

shared_struct! {
    struct LogState {
        /// The LSN of the record at position 0, minus one.
        base_lsn: AtomicU64,
        is_closed: AtomicU32,
        /// The id of the store node that sent the last acknowledgement plus one, or zero.
        leader: AtomicU64,
        record_appended: CacheAligned<Event>,
        /// The first position that the log writer has not read.
        read_position: AtomicU64,
        durable_lsn: AtomicU64,
        pacing: CacheAligned<PacingState>,
        became_durable: [Event; DURABILITY_EVENT_COUNT],
    }
}

impl LogState {
    fn get_durability_event(&self, lsn: Lsn) -> &Event {
        &self.became_durable[lsn.0 as usize % DURABILITY_EVENT_COUNT]
    }
}

struct LogLayout {
    state: Placement<Shared<LogState>>,
    sequence: SequenceLayout,
    chunks: ChunkLayout,
    size: usize,
}

impl LogLayout {
    fn new(config: &LogConfig) -> Self {
        let mut layout = Layout::new();
        let chunks = ChunkLayout::new(&mut layout, config);
        Self {
            state: layout.add(),
            sequence: SequenceLayout::new(&mut layout, chunks.count_chunks()),
            chunks,
            size: layout.size(),
        }
    }
}

/// A view of the node's log. Capacity is counted in chunks: a record takes one for each of its
/// pages, and at least one.
#[derive(Clone)]
pub(crate) struct NodeLog {
    state: Shared<LogState>,
    sequence: Sequence,
    chunks: ChunkPool,
}

impl NodeLog {
    pub(crate) fn get_memory_size(config: &LogConfig) -> usize {
        LogLayout::new(config).size
    }

    /// Attaches to the log in `region`, which starts zero-filled. Nothing may be appended before
    /// [`LogWriter::start`].
    pub(crate) fn attach(region: &Region, config: &LogConfig) -> Self {
        let layout = LogLayout::new(config);
        Self {
            state: region.view(layout.state),
            sequence: Sequence::attach(region, &layout.sequence),
            chunks: ChunkPool::attach(region, &layout.chunks),
        }
    }

    /// Returns the largest `chunk_count` that [`NodeLog::reserve`] accepts.
    pub(crate) fn get_capacity(&self, class: LogClass) -> usize {
        self.chunks.get_capacity(class)
    }

    /// Returns the number of pages per record at which several records of `class` fit in the log.
    pub(crate) fn get_max_record_pages(&self, class: LogClass) -> usize {
        (self.get_capacity(class) / 4).clamp(1, MAX_RECORD_PAGES)
    }

    /// Reserves capacity, not a position, waiting at most `timeout` for it.
    pub(crate) fn reserve(
        &self,
        process: &ProcessHandle,
        class: LogClass,
        chunk_count: usize,
        timeout: Duration,
    ) -> Result<Reservation<'_>, LogError> {
        self.check_capacity(class, chunk_count)?;
        let mut outcome = Err(LogError::TimedOut);
        self.chunks.get_freed_event(class).wait_until(timeout, || {
            if self.is_closed() {
                outcome = Err(LogError::Closed);
            } else if let Some(chunks) = self.chunks.try_allocate(class, process.id(), chunk_count)
            {
                pagestage_fault::hit("log.append.after_reserve");
                outcome = Ok(Reservation { log: self, chunks });
            }
            !matches!(outcome, Err(LogError::TimedOut))
        });
        outcome
    }

    /// Waits until `chunk_count` foreground chunks are free, without reserving them.
    pub(crate) fn wait_for_free_chunks(
        &self,
        chunk_count: usize,
        timeout: Duration,
    ) -> Result<(), LogError> {
        let class = LogClass::Foreground;
        self.check_capacity(class, chunk_count)?;
        let has_ended = (self.chunks.get_freed_event(class)).wait_until(timeout, || {
            self.is_closed() || self.chunks.has_free_chunks(class, chunk_count)
        });
        if self.is_closed() {
            return Err(LogError::Closed);
        }
        has_ended.then_some(()).ok_or(LogError::TimedOut)
    }

    fn check_capacity(&self, class: LogClass, chunk_count: usize) -> Result<(), LogError> {
        let capacity = self.get_capacity(class);
        (chunk_count <= capacity)
            .then_some(())
            .ok_or(LogError::TooLarge {
                chunk_count,
                capacity,
            })
    }

    /// Returns the store node that sent the last acknowledgement.
    pub(crate) fn get_leader(&self) -> Option<StoreNodeId> {
        let id = self.state.leader.load(Acquire).checked_sub(1)?;
        Some(StoreNodeId(id as u32))
    }

    fn set_leader(&self, leader: StoreNodeId) {
        // Every append reads this cache line, so it is written only after a change.
        if self.get_leader() != Some(leader) {
            self.state.leader.store(u64::from(leader.0) + 1, Release);
        }
    }

    /// Reserves one chunk for an abort, without waiting.
    pub(crate) fn reserve_for_abort(
        &self,
        process: &ProcessHandle,
    ) -> Result<Reservation<'_>, LogError> {
        self.reserve(process, LogClass::Abort, 1, Duration::ZERO)
            .or_else(|_| self.reserve(process, LogClass::Foreground, 1, Duration::ZERO))
    }

    /// Reserves capacity for `record` and appends it.
    #[cfg(test)]
    pub(crate) fn append(
        &self,
        process: &ProcessHandle,
        class: LogClass,
        record: &Record,
        timeout: Duration,
    ) -> Result<Lsn, LogError> {
        let chunk_count = record.count_pages().max(1);
        Ok(self
            .reserve(process, class, chunk_count, timeout)?
            .append(record))
    }

    /// Appends a foreground [`Record::WritePages`] without an intermediate copy of `pages`.
    pub(crate) fn append_pages(
        &self,
        process: &ProcessHandle,
        relation: RelationId,
        fork: Fork,
        first_block: BlockNumber,
        pages: &[&Page],
        timeout: Duration,
    ) -> Result<Lsn, LogError> {
        let mut reservation =
            self.reserve(process, LogClass::Foreground, pages.len().max(1), timeout)?;
        let images = pages
            .iter()
            .map(|page| PageImage {
                hash: hash_page(*page),
                data: Bytes::new(),
            })
            .collect();
        Ok(reservation.append_parts(
            &Record::WritePages {
                relation,
                fork,
                first_block,
                images,
            },
            pages,
        ))
    }

    fn convert_to_lsn(&self, record_count: u64) -> Lsn {
        Lsn(self.state.base_lsn.load(Acquire) + record_count)
    }

    /// Returns the LSN of the last appended record.
    pub(crate) fn get_last_lsn(&self) -> Lsn {
        self.convert_to_lsn(self.sequence.get_end_position())
    }

    /// Returns the LSN of the last record that the store has acknowledged.
    pub(crate) fn get_durable_lsn(&self) -> Lsn {
        Lsn(self.state.durable_lsn.load(Acquire))
    }

    /// Waits until the store has acknowledged `lsn`. After [`LogError::Closed`] the outcome is unknown.
    pub(crate) fn wait_until_durable(&self, lsn: Lsn, timeout: Duration) -> Result<(), LogError> {
        let is_durable = || self.get_durable_lsn() >= lsn;
        if !is_durable() {
            self.state.pacing.record_wait();
        }
        if !self
            .state
            .get_durability_event(lsn)
            .wait_until(timeout, || is_durable() || self.is_closed())
        {
            return Err(LogError::TimedOut);
        }
        if is_durable() {
            Ok(())
        } else {
            Err(LogError::Closed)
        }
    }

    /// Stops the log writer, and fails all current and future waits.
    pub(crate) fn close(&self) {
        self.state.is_closed.store(1, Release);
        self.state.record_appended.notify_all();
        self.state.became_durable.iter().for_each(Event::notify_all);
        for class in [LogClass::Foreground, LogClass::Bulk, LogClass::Abort] {
            self.chunks.get_freed_event(class).notify_all();
        }
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.state.is_closed.load(Acquire) != 0
    }

    /// Yields the first chunk of each record that the log writer has not read. The chunks of earlier
    /// records already belong to the log writer.
    fn iter_unread_chunks(&self) -> impl Iterator<Item = u32> {
        let unread_positions =
            self.state.read_position.load(Acquire)..self.sequence.get_end_position();
        unread_positions.filter_map(|position| self.sequence.get(position))
    }

    /// Returns whether `dead_process` appended a record that starts at `chunk_index`, which it had
    /// reserved. The result is valid only before [`NodeLog::release_dead`] of that process.
    pub(crate) fn has_published_chunk(&self, dead_process: ProcessId, chunk_index: u32) -> bool {
        // In this order: the log writer changes the owner before it advances the read position.
        self.iter_unread_chunks().any(|chunk| chunk == chunk_index)
            || !self.chunks.is_owned_by(chunk_index, dead_process)
    }

    /// Frees the capacity that `process` had reserved. The records that it appended remain.
    pub(crate) fn release_dead(&self, process: &DeadProcess) {
        let published_chunks: Vec<u32> = self.iter_unread_chunks().collect();
        self.chunks
            .free_unpublished(process.id(), &published_chunks);
        // `process` may have been killed between an append and its notification.
        self.state.record_appended.notify_all();
    }
}

/// Reserved log capacity. Dropping it frees what is unused.
pub(crate) struct Reservation<'a> {
    log: &'a NodeLog,
    chunks: Vec<u32>,
}

impl Reservation<'_> {
    /// Returns the index of the chunk that the next record takes, if it takes only one.
    pub(crate) fn get_next_chunk(&self) -> u32 {
        *self.chunks.last().expect("the log reservation is empty")
    }

    /// Appends `record` without waiting (F1).
    ///
    /// # Panics
    ///
    /// If `record` exceeds the remaining reservation or [`MAX_APPEND_BYTES`].
    pub(crate) fn append(&mut self, record: &Record) -> Lsn {
        let mut record = record.clone();
        let pages = (record.iter_images_mut()).map(|image| std::mem::take(&mut image.data));
        let pages = Vec::from_iter(pages);
        self.append_parts(&record, &pages)
    }

    fn append_parts(&mut self, record: &Record, pages: &[impl AsRef<[u8]>]) -> Lsn {
        assert!(
            record.estimate_size() <= MAX_APPEND_BYTES,
            "a record of {} pages exceeds MAX_APPEND_BYTES",
            pages.len()
        );
        let unused_count = self
            .chunks
            .len()
            .checked_sub(pages.len().max(1))
            .expect("the record exceeds its log reservation");
        let chunks = &self.chunks[unused_count..];
        self.log.chunks.write_record(chunks, record, pages);
        pagestage_fault::hit("log.append.before_publish");
        let position = self.log.sequence.push(chunks[0]);
        self.chunks.truncate(unused_count);
        self.log.state.record_appended.notify_all();
        self.log.convert_to_lsn(position + 1)
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.log.chunks.free_chunks(self.chunks.drain(..));
    }
}
