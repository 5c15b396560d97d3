//! Hands pages to a thread of the service, which writes them to the files.
//!
//! A write to a stalled file system cannot be interrupted, so no other process makes one (L1).
//!
//! - Usually the process runs the protocol itself, and queues only the images. A read that comes
//!   before their write waits for it.
//! - A fill stays valid through any delay, so a process that misses often queues its whole fill.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use pagestage_fault::hit;
use pagestage_proto::{Fork, Generation, PAGE_SIZE, Page, RelationId, RelationNumber};
use pagestage_shmem::{CacheAligned, Event, Layout, Region, Shared, SharedBytes, shared_struct};

use super::index::CHUNK_PAGES;
use super::{CacheHandle, Fill, ForkId};
use crate::backoff::Backoff;

/// Entries of one chunk each: 8 MiB.
const MAX_ENTRY_COUNT: u64 = 128;
const ENTRY_BYTES: usize = CHUNK_PAGES as usize * PAGE_SIZE;

/// After some work, the writer polls for a while, so that a producer needs no system call.
const POLL_INTERVAL: Duration = Duration::from_micros(500);
const POLL_COUNT: u32 = 20;
/// Bounds the time until an idle writer notices a stop.
const IDLE_TIMEOUT: Duration = Duration::from_millis(100);

/// After a wait of this length for the writer, no process waits again until it has made progress.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);

const NO_TICKET: u64 = 0;

const FREE: u32 = 0;
const READY: u32 = 1;
/// An entry that a process is copying to has this state plus the process's slot index.
const FIRST_OWNER: u32 = 2;

shared_struct! {
    struct Header {
        has_writer: AtomicU32,
        is_stalled: AtomicU32,
        next_position: AtomicU32,
        entry_ready: Event,
    }

    struct Entry {
        state: AtomicU32,
        relation_number: AtomicU64,
        generation: AtomicU64,
        fork: AtomicU32,
        /// The start and the end of the fill's blocks, and of the part of them that is here.
        bounds: [AtomicU32; 4],
        version_sum: AtomicU64,
        /// The ticket with which the pages entered the index, so that only their images remain to be
        /// written, or [`NO_TICKET`].
        ticket: AtomicU64,
    }
}

impl Entry {
    fn load_fork(&self) -> ForkId {
        let relation = RelationId {
            number: RelationNumber(self.relation_number.load(Relaxed)),
            generation: Generation(self.generation.load(Relaxed)),
        };
        let fork = Fork(self.fork.load(Relaxed) as u8);
        ForkId { relation, fork }
    }

    /// Returns the blocks whose pages are here.
    fn load_blocks(&self) -> Range<u32> {
        self.bounds[2].load(Relaxed)..self.bounds[3].load(Relaxed)
    }
}

#[derive(Clone)]
pub(super) struct FillQueue {
    header: Shared<Header>,
    entries: Shared<[CacheAligned<Entry>]>,
    pages: SharedBytes,
}

impl FillQueue {
    pub fn plan_layout(
        layout: &mut Layout,
        max_pages: u64,
    ) -> impl FnOnce(&Region) -> Self + use<> {
        let entry_count = (max_pages / u64::from(CHUNK_PAGES)).clamp(1, MAX_ENTRY_COUNT) as usize;
        let (header, entries) = (layout.add(), layout.add_slice(entry_count));
        let pages = layout.add_bytes(entry_count * ENTRY_BYTES);
        move |region| Self {
            header: region.view(header),
            entries: region.view(entries),
            pages: region.view(pages),
        }
    }

    pub fn has_writer(&self) -> bool {
        self.header.has_writer.load(Relaxed) != 0
    }

    /// Queues `pages` from `first_block`, which are in one chunk of `fill`. Returns `false` if the
    /// queue is full.
    pub fn try_push(
        &self,
        slot_index: usize,
        fill: &Fill,
        first_block: u32,
        pages: &[&Page],
    ) -> bool {
        let index = self.take_next_index();
        let is_claimed = self.try_claim_entry(index, slot_index);
        if is_claimed {
            self.publish_entry(index, fill, first_block, pages, NO_TICKET);
        }
        is_claimed
    }

    /// Queues the images of `pages`, which have `ticket` in the index. It waits for a full queue, and
    /// fails if the writer is stalled.
    pub fn push_images(
        &self,
        slot_index: usize,
        fill: &Fill,
        first_block: u32,
        pages: &[&Page],
        ticket: u64,
    ) -> io::Result<()> {
        // An entry of another process is skipped, because that process may be paused.
        for _ in 0..self.entries.len() {
            let index = self.take_next_index();
            if !self.wait_for_writer(|| !self.is_ready(index)) {
                break;
            }
            if self.try_claim_entry(index, slot_index) {
                self.publish_entry(index, fill, first_block, pages, ticket);
                return Ok(());
            }
        }
        Err(io::ErrorKind::WouldBlock.into())
    }

    /// Waits until the queued pages among `blocks` are in their files, unless the writer is stalled.
    pub fn wait_for_pages(&self, fork: ForkId, blocks: &Range<u32>) {
        for (index, entry) in self.entries.iter().enumerate() {
            self.wait_for_writer(|| {
                let queued_blocks = entry.load_blocks();
                !self.is_ready(index)
                    || entry.load_fork() != fork
                    || queued_blocks.end <= blocks.start
                    || blocks.end <= queued_blocks.start
            });
        }
    }

    /// Waits for the entries that are queued now, unless the writer is stalled.
    pub fn wait_until_empty(&self) {
        (0..self.entries.len())
            .for_each(|index| _ = self.wait_for_writer(|| !self.is_ready(index)));
    }

    /// Returns whether `condition` holds, after a wait of at most [`STALL_TIMEOUT`].
    fn wait_for_writer(&self, condition: impl Fn() -> bool) -> bool {
        let (mut start_time, mut backoff) = (None, Backoff::default());
        while !condition() {
            if self.header.is_stalled.load(SeqCst) != 0 || !self.has_writer() {
                return false;
            }
            if start_time.get_or_insert_with(Instant::now).elapsed() >= STALL_TIMEOUT {
                self.header.is_stalled.store(1, SeqCst);
            }
            backoff.wait();
        }
        true
    }

    fn take_next_index(&self) -> usize {
        self.header.next_position.fetch_add(1, Relaxed) as usize % self.entries.len()
    }

    fn try_claim_entry(&self, index: usize, slot_index: usize) -> bool {
        let (state, owner) = (&self.entries[index].state, FIRST_OWNER + slot_index as u32);
        state.compare_exchange(FREE, owner, SeqCst, SeqCst).is_ok()
    }

    fn publish_entry(
        &self,
        index: usize,
        fill: &Fill,
        first_block: u32,
        pages: &[&Page],
        ticket: u64,
    ) {
        let entry = &self.entries[index];
        entry.ticket.store(ticket, Relaxed);
        let ForkId { relation, fork } = fill.fork;
        entry.relation_number.store(relation.number.0, Relaxed);
        entry.generation.store(relation.generation.0, Relaxed);
        entry.fork.store(fork.0.into(), Relaxed);
        entry.version_sum.store(fill.version_sum, Relaxed);
        let end_block = first_block + pages.len() as u32;
        let bounds = [fill.blocks.start, fill.blocks.end, first_block, end_block];
        (entry.bounds.iter().zip(bounds)).for_each(|(field, bound)| field.store(bound, Relaxed));
        hit("manager.page_cache.entry_claimed");
        for (offset, page) in (index * ENTRY_BYTES..).step_by(PAGE_SIZE).zip(pages) {
            self.pages.write_at(offset, *page);
        }
        entry.state.store(READY, SeqCst);
        self.header.entry_ready.notify_all();
    }

    /// Frees the entry that a dead process was copying to.
    pub fn release_dead(&self, slot_index: usize) {
        let owner = FIRST_OWNER + slot_index as u32;
        for entry in self.entries.iter() {
            let _ = entry.state.compare_exchange(owner, FREE, SeqCst, SeqCst);
        }
    }

    fn is_ready(&self, index: usize) -> bool {
        self.entries[index].state.load(SeqCst) == READY
    }

    /// Stores the pages of a ready entry, and frees it.
    fn write_entry(&self, handle: &CacheHandle, index: usize, buffer: &mut [Page]) {
        let entry = &self.entries[index];
        let [start, end, first_block, end_block] = entry.bounds.each_ref().map(|b| b.load(Relaxed));
        let fill = Fill {
            fork: entry.load_fork(),
            blocks: start..end,
            version_sum: entry.version_sum.load(Relaxed),
        };
        let pages = &mut buffer[..(end_block - first_block) as usize];
        self.pages
            .read_at(index * ENTRY_BYTES, pages.as_flattened_mut());
        match entry.ticket.load(Relaxed) {
            NO_TICKET => handle.store_queued_pages(&fill, first_block, pages),
            ticket => handle.write_queued_images(fill.fork, first_block, pages, ticket),
        }
        entry.state.store(FREE, SeqCst);
    }
}

impl CacheHandle {
    /// Writes queued fills until `is_stopped`. One thread of a node runs it.
    pub fn write_queued_fills(&self, is_stopped: impl Fn() -> bool) {
        let queue = &self.cache.queue;
        let (entry_count, mut buffer) =
            (queue.entries.len(), [[0; PAGE_SIZE]; CHUNK_PAGES as usize]);
        let find_ready_entry = |start: usize| {
            let mut indexes = (start..start + entry_count).map(|position| position % entry_count);
            indexes.find(|index| queue.is_ready(*index))
        };
        let (mut next_index, mut idle_count) = (0, POLL_COUNT);
        queue.header.has_writer.store(1, SeqCst);
        while !is_stopped() {
            if queue.header.is_stalled.load(SeqCst) != 0 {
                queue.header.is_stalled.store(0, SeqCst);
            }
            if let Some(index) = find_ready_entry(next_index) {
                queue.write_entry(self, index, &mut buffer);
                (next_index, idle_count) = (index + 1, 0);
            } else if idle_count < POLL_COUNT {
                idle_count += 1;
                std::thread::sleep(POLL_INTERVAL);
            } else {
                let has_work = || find_ready_entry(0).is_some() || is_stopped();
                queue.header.entry_ready.wait_until(IDLE_TIMEOUT, has_work);
                // This thread makes no other access that would close them.
                self.close_unlinked_files();
            }
        }
        queue.header.has_writer.store(0, SeqCst);
    }
}

impl super::PageCache {
    /// Makes the reclaimer and the writer check whether the node has stopped.
    pub fn wake_threads(&self) {
        self.wake_reclaimer();
        self.queue.header.entry_ready.notify_all();
    }
}
