//! Attachment to the pool, and page reads and writes.

use std::sync::atomic::AtomicUsize;

use pagestage::{BlockNumber, Error, PAGE_SIZE, Page, ReadAhead, Result, StorageManager};
use pagestage_shmem::{
    Format, FormatHeader, Layout, Placement, ProcessHandle, ProcessTable, Region, RegisterError,
    Shared,
};
use parking_lot::Mutex;

use crate::frame::{FrameLayout, FrameTable, LockedFrame};
use crate::statistics::{Counter, Counters};
use crate::tag::Tag;
use crate::{BufferConfig, PageId, PageStorage, Snapshot};

const FORMAT: Format = Format {
    magic: *b"PGSTGBUF",
    version: 3,
};

/// The most frames that one process locks for one vectored read or write.
pub(crate) const MAX_BATCH_PAGES: usize = 32;

/// Prefetches that a sequential scan keeps in flight.
const READ_AHEAD_DEPTH: u32 = 8;

struct PoolLayout {
    header: Placement<Shared<FormatHeader>>,
    processes: Placement<Region>,
    counters: Placement<Shared<[Counters]>>,
    frames: FrameLayout,
    size: usize,
}

impl PoolLayout {
    fn new(config: &BufferConfig, max_processes: u32) -> Result<Self> {
        config.validate()?;
        let process_capacity = get_process_capacity(max_processes);
        let mut layout = Layout::new();
        Ok(Self {
            header: layout.add(),
            processes: layout.add_region(ProcessTable::get_memory_size(process_capacity)),
            counters: layout.add_slice(process_capacity),
            frames: FrameLayout::new(&mut layout, config.get_frame_count(), process_capacity),
            size: layout.size(),
        })
    }

    fn check_region(self, region: &Region) -> Result<Self> {
        if region.size() < self.size {
            let detail = format!(
                "the buffer pool needs {} bytes, and its region has {}",
                self.size,
                region.size()
            );
            return Err(Error::SharedMemory { detail });
        }
        Ok(self)
    }
}

fn get_process_capacity(max_processes: u32) -> usize {
    (max_processes as usize).min(ProcessTable::MAX_CAPACITY)
}

/// Returns the bytes of shared memory for a pool with at most `max_processes` attachments.
pub fn compute_memory_size(config: &BufferConfig, max_processes: u32) -> Result<usize> {
    Ok(PoolLayout::new(config, max_processes)?.size)
}

/// Formats zero-filled memory. Call it once, before any [`BufferPool::attach`].
pub fn initialize_memory(region: &Region, config: &BufferConfig, max_processes: u32) -> Result<()> {
    let layout = PoolLayout::new(config, max_processes)?.check_region(region)?;
    FrameTable::attach(region, &layout.frames).initialize();
    region.view(layout.header).publish(FORMAT, layout.size);
    Ok(())
}

/// One process's attachment to the shared buffer pool. The child of a `fork` attaches for itself.
///
/// Each call on a page is atomic. A modification is durable after the page has been flushed and
/// [`StorageManager::flush_log`] has returned, or after the next checkpoint.
pub struct BufferPool<S = StorageManager> {
    pub(crate) storage: S,
    pub(crate) process: ProcessHandle,
    pub(crate) frames: FrameTable,
    pub(crate) counters: Shared<[Counters]>,
    /// The next set for [`Self::clean_build_pages`].
    pub(crate) cleaning_cursor: AtomicUsize,
    read_ahead: Mutex<ReadAhead>,
}

impl<S: PageStorage> BufferPool<S> {
    /// Attaches to a pool that [`initialize_memory`] formatted with the same arguments.
    pub fn attach(
        region: &Region,
        config: &BufferConfig,
        max_processes: u32,
        storage: S,
    ) -> Result<Self> {
        let layout = PoolLayout::new(config, max_processes)?.check_region(region)?;
        region
            .view(layout.header)
            .verify(FORMAT, layout.size)
            .map_err(|error| Error::SharedMemory {
                detail: error.to_string(),
            })?;
        let processes = ProcessTable::attach(
            &region.view(layout.processes),
            get_process_capacity(max_processes),
        );
        let process = processes.register().map_err(|error| match error {
            RegisterError::TableFull { .. } => Error::TooManyProcesses { max_processes },
            error => Error::SharedMemory {
                detail: error.to_string(),
            },
        })?;
        Ok(Self {
            storage,
            process,
            frames: FrameTable::attach(region, &layout.frames),
            counters: region.view(layout.counters),
            cleaning_cursor: AtomicUsize::new(0),
            read_ahead: Mutex::default(),
        })
    }

    /// The storage under the pool. Pages written through it bypass the pool's copies.
    pub fn storage(&self) -> &S {
        &self.storage
    }

    /// Copies a page of the node's database into `page`.
    pub fn read_page(&self, page_id: PageId, page: &mut Page) -> Result<()> {
        self.read_pages(page_id, std::slice::from_mut(page))
    }

    /// Copies consecutive pages from `first`. Adjacent misses are fetched with one vectored read,
    /// and sequential misses start a read-ahead.
    pub fn read_pages(&self, first: PageId, pages: &mut [Page]) -> Result<()> {
        self.storage.check_readable(first.relation)?;
        self.read_range(first.into(), pages)
    }

    /// Like [`BufferPool::read_page`], for any database at an LSN.
    pub fn read_remote_page(
        &self,
        snapshot: Snapshot,
        page_id: PageId,
        page: &mut Page,
    ) -> Result<()> {
        self.read_remote_pages(snapshot, page_id, std::slice::from_mut(page))
    }

    /// Like [`BufferPool::read_pages`], for any database at an LSN.
    pub fn read_remote_pages(
        &self,
        snapshot: Snapshot,
        first: PageId,
        pages: &mut [Page],
    ) -> Result<()> {
        self.read_range(
            Tag {
                snapshot: Some(snapshot),
                page: first,
            },
            pages,
        )
    }

    /// Calls `modify` on a private copy of the page, and installs the result. Other writers of the
    /// page wait meanwhile, and readers see the old image. If `modify` panics or the process is
    /// killed, the page is unchanged.
    ///
    /// `modify` must not call the pool, which could deadlock.
    pub fn modify_page<T>(
        &self,
        page_id: PageId,
        modify: impl FnOnce(&mut Page) -> T,
    ) -> Result<T> {
        self.storage.check_modifiable(page_id.relation)?;
        let frame = self.lock_page_for_write(page_id)?;
        let mut page = [0; PAGE_SIZE];
        self.read_locked(
            page_id.into(),
            std::slice::from_ref(&frame),
            std::slice::from_mut(&mut page),
        )?;
        let output = modify(&mut page);
        frame.store_dirty_image(&page);
        Ok(output)
    }

    /// Overwrites an existing page without reading it.
    pub fn write_page(&self, page_id: PageId, page: &Page) -> Result<()> {
        let PageId {
            relation,
            fork,
            block,
        } = page_id;
        self.storage.check_modifiable(relation)?;
        // Checked now, because the error would otherwise reach whichever process evicts the page.
        let block_count = self.storage.get_block_count(relation, fork)?;
        if block.0 >= block_count {
            return Err(Error::BlockOutOfRange {
                relation,
                fork,
                block,
                block_count,
            });
        }
        self.lock_page_for_write(page_id)?.store_dirty_image(page);
        Ok(())
    }

    fn read_range(&self, first: Tag, pages: &mut [Page]) -> Result<()> {
        let mut index = 0;
        while let Some(page) = pages.get_mut(index) {
            let tag = first.add_blocks(index);
            if self
                .frames
                .find_set(tag)
                .find_frame(tag)
                .is_some_and(|frame| frame.try_read(tag, page))
            {
                self.add_to_counter(Counter::Hits, 1);
                index += 1;
            } else {
                index += self.read_missing(tag, &mut pages[index..])?;
            }
        }
        Ok(())
    }

    /// Reads `first` and the uncached pages that directly follow it. Returns the number of pages read.
    fn read_missing(&self, first: Tag, pages: &mut [Page]) -> Result<usize> {
        let mut frames = vec![self.lock_page(first)?];
        while !frames[0].is_valid()
            && frames.len() < pages.len().min(MAX_BATCH_PAGES)
            && let Some(frame) = self.try_lock_uncached_page(first.add_blocks(frames.len()))?
        {
            frames.push(frame);
        }
        self.read_locked(first, &frames, &mut pages[..frames.len()])?;
        Ok(frames.len())
    }

    /// Fills `pages` from one valid frame, or loads invalid `frames` of consecutive blocks.
    fn read_locked(
        &self,
        first: Tag,
        frames: &[LockedFrame<'_>],
        pages: &mut [Page],
    ) -> Result<()> {
        if frames[0].is_valid() {
            frames[0].read_image(&mut pages[0]);
            self.add_to_counter(Counter::Hits, 1);
            return Ok(());
        }
        self.add_to_counter(Counter::Misses, frames.len());
        if first.snapshot.is_none() {
            self.prefetch_sequence(first.page, pages.len() as u32);
        }
        self.storage.read_pages(
            first.snapshot,
            first.page,
            &mut Vec::from_iter(pages.iter_mut()),
        )?;
        pagestage_fault::hit("buffer.load.after_read");
        for (frame, page) in frames.iter().zip(pages) {
            frame.store_clean_image(page);
        }
        Ok(())
    }

    /// Precedes a miss. If the miss continues a sequence, prefetches it and the following blocks.
    fn prefetch_sequence(&self, first: PageId, page_count: u32) {
        let PageId { relation, fork, .. } = first;
        let ranges = self.read_ahead.lock().plan_prefetches(
            (relation.number, fork),
            first.block.0..first.block.0.saturating_add(page_count),
            READ_AHEAD_DEPTH,
            || self.storage.get_block_count(relation, fork).unwrap_or(0),
        );
        for range in ranges {
            let block = BlockNumber(range.start);
            (self.storage).prefetch_pages(PageId { block, ..first }, range.len() as u32);
        }
    }

    /// Frees the process slots and locks of dead processes. Only one thread of a node may call it;
    /// the [`Checkpointer`](crate::Checkpointer) does. No other call waits for it.
    pub fn recover_dead_processes(&self) {
        let table = self.process.table();
        for dead_process in table.find_dead() {
            self.frames.release_dead(&self.process, dead_process.id());
            table.release_dead(dead_process);
        }
    }
}
