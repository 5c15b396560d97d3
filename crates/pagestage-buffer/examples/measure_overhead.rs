//! Measures the pool's own cost per call, over storage that does nothing.
//!
//! `cargo run --release -p pagestage-buffer --example measure_overhead`

use std::hint::black_box;
use std::thread;
use std::time::{Duration, Instant};

use pagestage::*;
use pagestage_buffer::{BufferConfig, BufferPool, PageId, PageStorage, Snapshot};
use rand::prelude::*;

const MAX_PROCESSES: u32 = 64;
const CALL_COUNT: u32 = 500_000;
const RELATION: RelationId = RelationId {
    number: RelationNumber(1),
    generation: Generation(1),
};

struct NullStorage;

impl PageStorage for NullStorage {
    fn read_pages(&self, _: Option<Snapshot>, _: PageId, _: &mut [&mut Page]) -> Result<()> {
        Ok(())
    }

    fn write_pages(&self, _: PageId, _: &[&Page]) -> Result<()> {
        Ok(())
    }

    fn get_block_count(&self, _: RelationId, _: Fork) -> Result<u32> {
        Ok(u32::MAX)
    }

    fn get_persistence(&self, _: RelationId) -> Result<Persistence> {
        Ok(Persistence::Permanent)
    }

    fn check_readable(&self, _: RelationId) -> Result<()> {
        Ok(())
    }

    fn check_modifiable(&self, _: RelationId) -> Result<()> {
        Ok(())
    }

    fn check_health(&self) -> Result<()> {
        Ok(())
    }

    fn flush_log(&self) -> Result<Lsn> {
        Ok(Lsn(0))
    }
}

type Operation = fn(&BufferPool<NullStorage>, PageId, &mut Page) -> Result<()>;

/// Returns the mean time of `operation` on uniformly random blocks below `block_count`.
fn measure_call(
    operation: Operation,
    block_count: u32,
    thread_count: u32,
) -> Result<Duration, HostError> {
    let config = BufferConfig::default();
    let size = pagestage_buffer::compute_memory_size(&config, MAX_PROCESSES)?;
    let (region, _) = pagestage_shmem::Region::create_memfd("pool", size)?;
    // Excludes the allocation of memory from the measurement.
    region.fill_zero();
    pagestage_buffer::initialize_memory(&region, &config, MAX_PROCESSES)?;
    let run_thread = || {
        let pool = BufferPool::attach(&region, &config, MAX_PROCESSES, NullStorage)?;
        let (mut rng, mut page, start_time) = (rand::rng(), [0; PAGE_SIZE], Instant::now());
        for _ in 0..CALL_COUNT {
            let block = BlockNumber(rng.random_range(0..block_count));
            operation(
                &pool,
                PageId::new(RELATION, Fork::MAIN, block),
                black_box(&mut page),
            )?;
        }
        Ok(start_time.elapsed())
    };
    let total_time: Result<Duration> = thread::scope(|scope| {
        let threads = Vec::from_iter((0..thread_count).map(|_| scope.spawn(run_thread)));
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap())
            .sum()
    });
    Ok(total_time? / (thread_count * CALL_COUNT))
}

fn main() -> Result<(), HostError> {
    let operations: [(&str, Operation); 3] = [
        ("read_page", |pool, page_id, page| {
            pool.read_page(page_id, page)
        }),
        ("write_page", |pool, page_id, page| {
            pool.write_page(page_id, page)
        }),
        ("modify_page", |pool, page_id, _| {
            pool.modify_page(page_id, |page| page[0] ^= 1)
        }),
    ];
    println!("call         blocks  1 thread  8 threads");
    for (name, operation) in operations {
        // One hot page, half of the pool, and 64 times the pool.
        for block_count in [1, 1 << 13, 1 << 20] {
            let [single, parallel] =
                [1, 8].map(|count| measure_call(operation, block_count, count));
            println!(
                "{name:11} {block_count:7} {:>9.2?} {:>10.2?}",
                single?, parallel?
            );
        }
    }
    Ok(())
}
