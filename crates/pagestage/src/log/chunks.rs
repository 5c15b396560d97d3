//! Fixed-size chunks of shared memory that hold records, and their allocation.
//!
//! A record is a linked list of chunks, one per page and at least one. Each chunk has a page area
//! and a metadata area. The metadata areas together hold the record's encoding without page data,
//! so a page is copied once on its way in and once on its way out.

use std::ops::Range;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use bytes::Bytes;
use pagestage_proto::{DecodeError, PAGE_SIZE, Record};
use pagestage_shmem::{
    CacheAligned, Event, Layout, Placement, ProcessId, Region, Shared, SharedBytes, shared_struct,
};

use super::{LogClass, LogConfig};

/// Suffices by `Record::estimate_size`: 96 bytes per record and 32 per page.
const METADATA_SIZE: usize = 128;
const CHUNK_SIZE: usize = METADATA_SIZE + PAGE_SIZE;

const CLASS_COUNT: usize = 3;
const ABORT_CHUNK_COUNT: u32 = 8;

const FREE: u32 = 0;
/// The owner of a chunk that the log writer has read. A `ProcessId` has only 31 bits.
const LOG_WRITER: u32 = u32::MAX;

shared_struct! {
    struct ChunkHeader {
        /// `FREE`, a `ProcessId` or `LOG_WRITER`.
        owner: AtomicU32,
        /// One more than the index of the record's first chunk; zero while the chunk has no record.
        record_key: AtomicU32,
        next_chunk: AtomicU32,
        /// Set in a record's first chunk only, like `page_count`.
        metadata_size: AtomicU32,
        page_count: AtomicU32,
    }

    struct ClassState {
        /// Where the next search for free chunks starts.
        cursor: AtomicU32,
        chunks_freed: Event,
    }
}

const _: () = assert!(size_of::<ChunkHeader>() == 20);

pub(super) struct ChunkLayout {
    classes: Placement<Shared<[CacheAligned<ClassState>; CLASS_COUNT]>>,
    headers: Placement<Shared<[ChunkHeader]>>,
    contents: Placement<SharedBytes>,
    ranges: [Range<u32>; CLASS_COUNT],
}

impl ChunkLayout {
    pub(super) fn new(layout: &mut Layout, config: &LogConfig) -> Self {
        let [foreground_count, bulk_count] = [config.foreground_capacity, config.bulk_capacity]
            .map(|capacity| (capacity.0 / PAGE_SIZE as u64) as u32);
        let bulk_end = foreground_count + bulk_count;
        let chunk_count = bulk_end + ABORT_CHUNK_COUNT;
        Self {
            classes: layout.add(),
            headers: layout.add_slice(chunk_count as usize),
            contents: layout.add_bytes(chunk_count as usize * CHUNK_SIZE),
            ranges: [
                0..foreground_count,
                foreground_count..bulk_end,
                bulk_end..chunk_count,
            ],
        }
    }

    pub(super) fn count_chunks(&self) -> usize {
        self.ranges.iter().map(Range::len).sum()
    }
}

#[derive(Clone)]
pub(super) struct ChunkPool {
    classes: Shared<[CacheAligned<ClassState>; CLASS_COUNT]>,
    headers: Shared<[ChunkHeader]>,
    contents: SharedBytes,
    /// The chunk indexes of each class.
    ranges: [Range<u32>; CLASS_COUNT],
}

impl ChunkPool {
    pub(super) fn attach(region: &Region, layout: &ChunkLayout) -> Self {
        Self {
            classes: region.view(layout.classes),
            headers: region.view(layout.headers),
            contents: region.view(layout.contents),
            ranges: layout.ranges.clone(),
        }
    }

    fn get_header(&self, chunk: u32) -> &ChunkHeader {
        &self.headers[chunk as usize]
    }

    pub(super) fn is_owned_by(&self, chunk: u32, process: ProcessId) -> bool {
        self.get_header(chunk).owner.load(Acquire) == process.to_bits()
    }

    pub(super) fn get_capacity(&self, class: LogClass) -> usize {
        self.ranges[class as usize].len()
    }

    pub(super) fn get_freed_event(&self, class: LogClass) -> &Event {
        &self.classes[class as usize].chunks_freed
    }

    /// Yields the free chunks of `class`, starting at `cursor`.
    fn iter_free_chunks(&self, class: LogClass, cursor: u32) -> impl Iterator<Item = u32> + Clone {
        let range = &self.ranges[class as usize];
        let start = range.start + cursor % range.len() as u32;
        (start..range.end)
            .chain(range.start..start)
            .filter(|&chunk| self.get_header(chunk).owner.load(Relaxed) == FREE)
    }

    pub(super) fn has_free_chunks(&self, class: LogClass, chunk_count: usize) -> bool {
        let range = &self.ranges[class as usize];
        let cursor = self.classes[class as usize].cursor.load(Relaxed);
        let (before, after) = self.headers[range.start as usize..range.end as usize]
            .split_at(cursor as usize % range.len());
        // A host can ask for thousands before each write, so the inner loop has no branch.
        let mut free_count = 0;
        after.chunks(64).chain(before.chunks(64)).any(|headers| {
            let is_free = |header: &ChunkHeader| usize::from(header.owner.load(Relaxed) == FREE);
            free_count += headers.iter().map(is_free).sum::<usize>();
            free_count >= chunk_count
        })
    }

    /// Allocates all of `chunk_count` chunks or none: waiting with a part of them could deadlock.
    pub(super) fn try_allocate(
        &self,
        class: LogClass,
        owner: ProcessId,
        chunk_count: usize,
    ) -> Option<Vec<u32>> {
        let cursor = self.classes[class as usize]
            .cursor
            .fetch_add(chunk_count as u32, Relaxed);
        let free_chunks = self.iter_free_chunks(class, cursor);
        // Without this check, waiters on a nearly full log would wake each other with rollbacks.
        if free_chunks.clone().take(chunk_count).count() < chunk_count {
            return None;
        }
        let try_claim = |&chunk: &u32| {
            self.get_header(chunk)
                .owner
                .compare_exchange(FREE, owner.to_bits(), Acquire, Relaxed)
                .is_ok()
        };
        let chunks: Vec<u32> = free_chunks.filter(try_claim).take(chunk_count).collect();
        if chunks.len() < chunk_count {
            self.free_chunks(chunks);
            return None;
        }
        Some(chunks)
    }

    /// Frees chunks that the caller owns.
    pub(super) fn free_chunks(&self, chunks: impl IntoIterator<Item = u32>) {
        let mut has_freed = [false; CLASS_COUNT];
        for chunk in chunks {
            let header = self.get_header(chunk);
            header.record_key.store(0, Relaxed);
            header.owner.store(FREE, Release);
            has_freed[self.ranges.partition_point(|range| range.end <= chunk)] = true;
        }
        for (class, has_freed) in self.classes.iter().zip(has_freed) {
            if has_freed {
                class.chunks_freed.notify_all();
            }
        }
    }

    /// Frees the chunks of `dead_owner`, except those of the records that start at `published_chunks`.
    pub(super) fn free_unpublished(&self, dead_owner: ProcessId, published_chunks: &[u32]) {
        let try_take_over = |&chunk: &u32| {
            let header = self.get_header(chunk);
            let is_published = || {
                let first_chunk = header.record_key.load(Relaxed).checked_sub(1);
                first_chunk.is_some_and(|first_chunk| published_chunks.contains(&first_chunk))
            };
            let take_over =
                |owner| (owner == dead_owner.to_bits() && !is_published()).then_some(LOG_WRITER);
            // The compare-and-swap fails if the log writer freed the chunk after the owner was read.
            header
                .owner
                .fetch_update(Acquire, Acquire, take_over)
                .is_ok()
        };
        self.free_chunks((0..self.headers.len() as u32).filter(try_take_over));
    }

    /// Stores `record`, whose images have no data, and its `pages` in `chunks`.
    pub(super) fn write_record(&self, chunks: &[u32], record: &Record, pages: &[impl AsRef<[u8]>]) {
        let capacity = chunks.len() * METADATA_SIZE;
        let mut metadata = Vec::with_capacity(capacity);
        pagestage_proto::encode_into(record, &mut metadata);
        assert!(
            metadata.len() <= capacity,
            "{record:?} exceeds {capacity} bytes"
        );

        let first_header = self.get_header(chunks[0]);
        first_header
            .metadata_size
            .store(metadata.len() as u32, Relaxed);
        first_header.page_count.store(pages.len() as u32, Relaxed);
        for (index, &chunk) in chunks.iter().enumerate() {
            let header = self.get_header(chunk);
            header.record_key.store(chunks[0] + 1, Relaxed);
            header
                .next_chunk
                .store(*chunks.get(index + 1).unwrap_or(&chunk), Relaxed);
        }
        for (&chunk, fragment) in chunks.iter().zip(metadata.chunks(METADATA_SIZE)) {
            self.contents
                .write_at(chunk as usize * CHUNK_SIZE, fragment);
        }
        for (&chunk, page) in chunks.iter().zip(pages) {
            assert_eq!(
                page.as_ref().len(),
                PAGE_SIZE,
                "a logged image must be one page"
            );
            self.contents
                .write_at(chunk as usize * CHUNK_SIZE + METADATA_SIZE, page.as_ref());
        }
    }

    /// Reads the record at `first_chunk`, and passes its chunks to the log writer's `owned_chunks`.
    pub(super) fn take_record(
        &self,
        first_chunk: u32,
        owned_chunks: &mut impl Extend<u32>,
    ) -> Result<Record, DecodeError> {
        let first_header = self.get_header(first_chunk);
        let page_count = first_header.page_count.load(Relaxed) as usize;
        let chunk_count = page_count.max(1);
        let mut metadata = Vec::with_capacity(chunk_count * METADATA_SIZE);
        let mut pages = Vec::with_capacity(page_count * PAGE_SIZE);
        let mut chunk = first_chunk;
        for _ in 0..chunk_count {
            let (header, offset) = (self.get_header(chunk), chunk as usize * CHUNK_SIZE);
            self.contents
                .append_to_vec(offset, METADATA_SIZE, &mut metadata);
            if page_count > 0 {
                self.contents
                    .append_to_vec(offset + METADATA_SIZE, PAGE_SIZE, &mut pages);
            }
            header.owner.store(LOG_WRITER, Relaxed);
            owned_chunks.extend([chunk]);
            chunk = header.next_chunk.load(Relaxed);
        }
        metadata.truncate(first_header.metadata_size.load(Relaxed) as usize);
        let mut record: Record = pagestage_proto::decode(&metadata)?;
        let mut pages = Bytes::from(pages);
        for image in record.iter_images_mut() {
            image.data = pages.split_to(PAGE_SIZE);
        }
        Ok(record)
    }
}
