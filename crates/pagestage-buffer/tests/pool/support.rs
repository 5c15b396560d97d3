//! A pool over storage that all processes of a test share.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::Duration;

use bytesize::ByteSize;
use pagestage::*;
use pagestage_buffer::{BufferConfig, BufferPool, PageId, PageStorage, Snapshot};
use pagestage_shmem::{Event, Layout, Placement, Region, Shared, SharedBytes, shared_struct};

pub const BLOCK_COUNT: u32 = 256;
pub const MAX_PROCESSES: u32 = 80;
pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const PERMANENT_RELATION: RelationId = RelationId {
    number: RelationNumber(7),
    generation: Generation(1),
};
/// A later generation of the same relation number.
pub const BUILDING_RELATION: RelationId = RelationId {
    number: RelationNumber(7),
    generation: Generation(2),
};

pub type TestPool = BufferPool<MemoryStorage>;

shared_struct! {
    pub struct TestState {
        pub read_call_count: AtomicU64,
        pub write_call_count: AtomicU64,
        pub flush_call_count: AtomicU64,
        /// Per block, the number of `increment_page` calls that have returned.
        pub increment_counts: [AtomicU64; BLOCK_COUNT as usize],
        pub is_stop_requested: AtomicU32,
        pub started_child_count: AtomicU32,
        pub changed: Event,
    }
}

/// Two relations of `BLOCK_COUNT` pages. A write is not atomic, so a killed writer tears its page.
/// Every page of a snapshot holds the snapshot's LSN.
pub struct MemoryStorage {
    pub state: Shared<TestState>,
    /// Makes every read and write of this process fail.
    pub is_failing: AtomicBool,
    /// Makes the access checks of this process fail.
    pub is_refusing: AtomicBool,
    pub has_queries: AtomicBool,
    pub is_overlapped: AtomicBool,
    /// The size of both relations for this process.
    pub block_count: AtomicU32,
    pages: SharedBytes,
}

impl MemoryStorage {
    fn locate_range(&self, first: PageId, page_count: usize) -> Result<usize> {
        self.check_health()?;
        let PageId {
            relation,
            fork,
            block,
        } = first;
        let block_count = self.block_count.load(SeqCst);
        if block.0 as usize + page_count > block_count as usize {
            return Err(Error::BlockOutOfRange {
                relation,
                fork,
                block,
                block_count,
            });
        }
        Ok(
            ((relation.generation.0 as usize - 1) * BLOCK_COUNT as usize + block.0 as usize)
                * PAGE_SIZE,
        )
    }

    pub fn read_value(&self, page_id: PageId) -> u64 {
        let mut page = [0; PAGE_SIZE];
        self.read_pages(None, page_id, &mut [&mut page]).unwrap();
        decode_page(&page)
    }
}

impl PageStorage for MemoryStorage {
    fn read_pages(
        &self,
        snapshot: Option<Snapshot>,
        first: PageId,
        pages: &mut [&mut Page],
    ) -> Result<()> {
        let offset = self.locate_range(first, pages.len())?;
        self.state.read_call_count.fetch_add(1, SeqCst);
        for (index, page) in pages.iter_mut().enumerate() {
            match snapshot {
                Some(snapshot) => **page = encode_page(snapshot.lsn.0),
                None => self.pages.read_at(offset + index * PAGE_SIZE, *page),
            }
        }
        Ok(())
    }

    fn write_pages(&self, first: PageId, pages: &[&Page]) -> Result<()> {
        let offset = self.locate_range(first, pages.len())?;
        self.state.write_call_count.fetch_add(1, SeqCst);
        for (index, page) in pages.iter().enumerate() {
            let (offset, (first_half, second_half)) =
                (offset + index * PAGE_SIZE, page.split_at(PAGE_SIZE / 2));
            self.pages.write_at(offset, first_half);
            pagestage_fault::hit("storage.write.half_done");
            self.pages.write_at(offset + first_half.len(), second_half);
        }
        Ok(())
    }

    fn get_block_count(&self, _: RelationId, _: Fork) -> Result<u32> {
        Ok(self.block_count.load(SeqCst))
    }

    fn get_persistence(&self, relation: RelationId) -> Result<Persistence> {
        Ok(if relation == BUILDING_RELATION {
            Persistence::Building
        } else {
            Persistence::Permanent
        })
    }

    fn is_building_beside_queries(&self, relation: RelationId) -> bool {
        relation == BUILDING_RELATION && self.has_queries.load(SeqCst)
    }

    fn is_uploading_early(&self, _: RelationId) -> bool {
        self.is_overlapped.load(SeqCst)
    }

    fn check_readable(&self, relation: RelationId) -> Result<()> {
        if self.is_refusing.load(SeqCst) {
            Err(Error::RelationBuilding(relation))
        } else {
            Ok(())
        }
    }

    fn check_modifiable(&self, relation: RelationId) -> Result<()> {
        self.check_readable(relation)
    }

    fn check_health(&self) -> Result<()> {
        if self.is_failing.load(SeqCst) {
            Err(Error::Interrupted)
        } else {
            Ok(())
        }
    }

    fn flush_log(&self) -> Result<Lsn> {
        let flush_call_count = self.state.flush_call_count.fetch_add(1, SeqCst) + 1;
        self.state.changed.notify_all();
        Ok(Lsn(flush_call_count))
    }
}

pub struct TestLayout {
    pub size: usize,
    pub config: BufferConfig,
    state: Placement<Shared<TestState>>,
    pages: Placement<SharedBytes>,
    pool: Placement<Region>,
}

impl TestLayout {
    pub fn new(frame_count: usize) -> Self {
        let config = BufferConfig {
            size: ByteSize((frame_count * PAGE_SIZE) as u64),
            ..BufferConfig::default()
        };
        let mut layout = Layout::new();
        Self {
            state: layout.add(),
            pages: layout.add_bytes(2 * BLOCK_COUNT as usize * PAGE_SIZE),
            pool: layout
                .add_region(pagestage_buffer::compute_memory_size(&config, MAX_PROCESSES).unwrap()),
            size: layout.size(),
            config,
        }
    }

    pub fn initialize_pool(&self, region: &Region) -> TestPool {
        pagestage_buffer::initialize_memory(&region.view(self.pool), &self.config, MAX_PROCESSES)
            .unwrap();
        self.attach_pool(region).unwrap()
    }

    pub fn attach_pool(&self, region: &Region) -> Result<TestPool> {
        let storage = MemoryStorage {
            state: region.view(self.state),
            is_failing: false.into(),
            is_refusing: false.into(),
            has_queries: false.into(),
            is_overlapped: false.into(),
            block_count: BLOCK_COUNT.into(),
            pages: region.view(self.pages),
        };
        BufferPool::attach(
            &region.view(self.pool),
            &self.config,
            MAX_PROCESSES,
            storage,
        )
    }
}

pub fn get_page_id(block: u32) -> PageId {
    PageId::new(PERMANENT_RELATION, Fork::MAIN, BlockNumber(block))
}

/// Repeats `value` through a page, so that a torn page is detectable.
pub fn encode_page(value: u64) -> Page {
    [value.to_le_bytes(); PAGE_SIZE / 8]
        .as_flattened()
        .try_into()
        .unwrap()
}

pub fn decode_page(page: &Page) -> u64 {
    assert!(page[8..] == page[..PAGE_SIZE - 8], "the page is torn");
    u64::from_le_bytes(*page.first_chunk().unwrap())
}

pub fn read_value(pool: &TestPool, page_id: PageId) -> u64 {
    let mut page = [0; PAGE_SIZE];
    pool.read_page(page_id, &mut page).unwrap();
    decode_page(&page)
}

pub fn increment_page(pool: &TestPool, block: u32) {
    pool.modify_page(get_page_id(block), |page| {
        *page = encode_page(decode_page(page) + 1)
    })
    .unwrap();
    pool.storage().state.increment_counts[block as usize].fetch_add(1, SeqCst);
}
