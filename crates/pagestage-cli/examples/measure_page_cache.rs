//! Measures what a hit of the local page cache costs, and what the cache costs when it never hits.
//!
//! ```sh
//! pagestage cluster up --dir cluster --compute-nodes 0
//! cargo run --release --example measure_page_cache -- --cluster cluster --dir node
//! ```
//!
//! It writes database 0, which must have no other writer. `journal/page-cache.md` has the results.

use std::fs::File;
use std::io::IoSliceMut;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::Parser;
use pagestage::{
    BlockNumber, BuildOptions, DatabaseId, Fork, NodeConfig, PAGE_SIZE, Page, ReadAhead, Region,
    RelationId, RelationNumber, Service, StorageManager,
};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, RngExt, SeedableRng};

/// PostgreSQL's `io_combine_limit`.
const SCAN_PAGES: u32 = 16;
const READ_AHEAD_DEPTH: u32 = 8;
/// A full cache holds this fraction of the table.
const CACHE_DIVISOR: u32 = 4;

#[derive(Parser)]
struct Arguments {
    /// The directory with the cluster's client.toml.
    #[arg(long)]
    cluster: PathBuf,
    /// The compute node's directory.
    #[arg(long)]
    dir: PathBuf,
    /// Size of the table.
    #[arg(long, default_value = "1GiB")]
    size: ByteSize,
    /// Duration of each measurement of single pages.
    #[arg(long, default_value = "2s", value_parser = pagestage_proto::duration::parse_duration)]
    duration: Duration,
    #[arg(long, default_value_t = 3)]
    repeats: u32,
    /// Also measure hit rates, which takes one round trip for each page of the table.
    #[arg(long)]
    hit_rates: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum CacheState {
    Off,
    /// It has room for the table.
    Empty,
    /// It is full of another relation.
    Full,
}

struct Node {
    manager: StorageManager,
    config: NodeConfig,
    _service: Service,
}

struct Benchmark {
    arguments: Arguments,
    page_count: u32,
    rng: StdRng,
    /// Half random and half zeros.
    template: Page,
}

/// Returns microseconds per page of `operation`, which returns its number of pages.
fn measure_time(operation: impl FnOnce() -> Result<u32>) -> Result<f64> {
    let start_time = Instant::now();
    let page_count = operation()?;
    Ok(start_time.elapsed().as_secs_f64() * 1e6 / f64::from(page_count))
}

impl Node {
    fn read_pages(&self, relation: RelationId, first_block: u32, pages: &mut [Page]) -> Result<()> {
        let mut outputs = Vec::from_iter(pages.iter_mut());
        (self.manager).read(relation, Fork::MAIN, BlockNumber(first_block), &mut outputs)?;
        let is_right = |(block, page): (u32, &Page)| page[..4] == block.to_le_bytes();
        ensure!(
            (first_block..).zip(&*pages).all(is_right),
            "a page from {first_block} is wrong"
        );
        Ok(())
    }

    fn scan_relation(&self, relation: RelationId, page_count: u32) -> Result<u32> {
        let (mut read_ahead, fork) = (ReadAhead::default(), (relation.number, Fork::MAIN));
        let mut pages = vec![[0; PAGE_SIZE]; SCAN_PAGES as usize];
        for block in (0..page_count).step_by(SCAN_PAGES as usize) {
            let blocks = block..block + SCAN_PAGES;
            for range in read_ahead.plan_prefetches(fork, blocks, READ_AHEAD_DEPTH, || page_count) {
                let (first_block, block_count) = (BlockNumber(range.start), range.len() as u32);
                (self.manager).prefetch(relation, Fork::MAIN, first_block, block_count)?;
            }
            self.read_pages(relation, block, &mut pages)?;
        }
        Ok(page_count)
    }
}

impl Benchmark {
    fn start_node(&self, state: CacheState) -> Result<Node> {
        let store = pagestage_cluster::load_client_config(&self.arguments.cluster)?;
        let mut config = NodeConfig::new(DatabaseId(0), &self.arguments.dir, store);
        config.page_cache.max_size = match state {
            CacheState::Off => ByteSize(0),
            CacheState::Empty => config.page_cache.max_size,
            CacheState::Full => ByteSize(self.arguments.size.0 / u64::from(CACHE_DIVISOR)),
        };
        let (region, _) = Region::create_memfd("node", pagestage::compute_memory_size(&config)?)?;
        pagestage::initialize_memory(&region, &config)?;
        Ok(Node {
            _service: Service::start(&region, &config)?,
            manager: StorageManager::attach(&region, &config)?,
            config,
        })
    }

    fn create_page(&self, block: u32) -> Page {
        let mut page = self.template;
        page[..4].copy_from_slice(&block.to_le_bytes());
        page
    }

    fn build_relation(&self, node: &Node, number: u64) -> Result<RelationId> {
        let options = BuildOptions {
            replace: true,
            ..BuildOptions::default()
        };
        let build = node.manager.begin_build(RelationNumber(number), options)?;
        for block in 0..self.page_count {
            let page = self.create_page(block);
            (node.manager).extend(build.relation(), Fork::MAIN, BlockNumber(block), &[&page])?;
        }
        Ok(build.finish(|_| Ok(()))?.relation)
    }

    /// Calls `access` with distinct random blocks until the duration ends, and returns their number.
    fn access_blocks(
        &self,
        blocks: &[u32],
        mut access: impl FnMut(u32) -> Result<()>,
    ) -> Result<u32> {
        let (start_time, mut block_count) = (Instant::now(), 0);
        for batch in blocks.chunks(64) {
            batch.iter().try_for_each(|block| access(*block))?;
            block_count += batch.len() as u32;
            if start_time.elapsed() >= self.arguments.duration {
                break;
            }
        }
        Ok(block_count)
    }

    fn shuffle_blocks(&mut self) -> Vec<u32> {
        let mut blocks = Vec::from_iter(0..self.page_count);
        blocks.shuffle(&mut self.rng);
        blocks
    }

    /// Compares hits of an adopted build with bare reads of its first file.
    fn measure_hits(&mut self) -> Result<RelationId> {
        let node = self.start_node(CacheState::Empty)?;
        let (relation, mut blocks) = (self.build_relation(&node, 1)?, self.shuffle_blocks());
        let directory = node.config.get_page_cache_directories().remove(0);
        let suffix = format!("-{}-0-0.cache", relation.generation.0);
        let paths = std::fs::read_dir(directory)?
            .flatten()
            .map(|entry| entry.path());
        let mut paths = paths.filter(|path| path.to_string_lossy().ends_with(&suffix));
        let file = File::open(paths.next().expect("the cache has adopted the build"))?;
        let page_count = (file.metadata()?.len() / PAGE_SIZE as u64) as u32;
        blocks.retain(|block| *block < page_count);
        let mut pages = vec![[0; PAGE_SIZE]; SCAN_PAGES as usize];
        let read_bare = |block: u32, pages: &mut [Page]| {
            let mut slices = Vec::from_iter(pages.iter_mut().map(|page| IoSliceMut::new(page)));
            rustix::io::preadv(&file, &mut slices, u64::from(block) * PAGE_SIZE as u64)?;
            Ok(())
        };
        for _ in 0..self.arguments.repeats {
            let mut measure_random = |read: &dyn Fn(u32, &mut [Page]) -> Result<()>| {
                measure_time(|| self.access_blocks(&blocks, |block| read(block, &mut pages[..1])))
            };
            let random_hit =
                measure_random(&|block, pages| node.read_pages(relation, block, pages))?;
            let random_bare = measure_random(&read_bare)?;
            let scan_hit = measure_time(|| node.scan_relation(relation, page_count))?;
            let scan_bare = measure_time(|| {
                let mut starts = (0..page_count).step_by(SCAN_PAGES as usize);
                starts.try_for_each(|block| read_bare(block, &mut pages))?;
                Ok(page_count)
            })?;
            println!(
                "hit: random {random_hit:.3} against {random_bare:.3}, scan {scan_hit:.3} against {scan_bare:.3}"
            );
        }
        ensure!(
            node.manager.get_statistics().page_cache_misses == 0,
            "a read missed the cache"
        );
        Ok(relation)
    }

    /// Runs `operation` on a new node in each state, for as many rounds as requested.
    fn compare_states(
        &mut self,
        name: &str,
        filler: RelationId,
        operation: impl Fn(&Self, &Node, &[u32]) -> Result<u32>,
    ) -> Result<()> {
        for _ in 0..self.arguments.repeats {
            let mut states = [CacheState::Off, CacheState::Empty, CacheState::Full];
            states.shuffle(&mut self.rng);
            let mut times = [0.0; 3];
            for state in states {
                let (node, blocks) = (self.start_node(state)?, self.shuffle_blocks());
                // It also opens the connections to the store.
                node.scan_relation(filler, self.page_count / CACHE_DIVISOR)?;
                times[state as usize] = measure_time(|| operation(self, &node, &blocks))?;
                ensure!(
                    node.manager.get_statistics().page_cache_hits == 0,
                    "a read hit the cache"
                );
            }
            let [off, empty, full] = times;
            println!("{name}: off {off:.2}, empty {empty:.2}, full {full:.2}");
        }
        Ok(())
    }

    /// Prints the hit rate of skewed reads of scattered pages, before and after a scan and a bulk load.
    fn measure_hit_rates(&mut self, table: RelationId, other: RelationId) -> Result<()> {
        let (node, blocks) = (self.start_node(CacheState::Full)?, self.shuffle_blocks());
        let read_skewed = |seed: u32, read_count: u32| {
            let (mut rng, page) = (StdRng::seed_from_u64(seed.into()), &mut [[0; PAGE_SIZE]]);
            (0..read_count).try_for_each(|_| {
                // Zipf's law with exponent 1.
                let rank = f64::from(self.page_count).powf(rng.random()) as usize - 1;
                node.read_pages(table, blocks[rank], page)
            })
        };
        let measure_hit_rate = |seed, read_count: u32| -> Result<f64> {
            let hit_count = node.manager.get_statistics().page_cache_hits;
            read_skewed(seed, read_count)?;
            let hit_count = node.manager.get_statistics().page_cache_hits - hit_count;
            Ok(hit_count as f64 / f64::from(read_count))
        };
        read_skewed(0, 4 * self.page_count)?;
        let steady = measure_hit_rate(1, self.page_count / 8)?;
        node.scan_relation(other, self.page_count)?;
        let after_scan = measure_hit_rate(2, self.page_count / 8)?;
        for block in 0..self.page_count {
            (node.manager).write(
                other,
                Fork::MAIN,
                BlockNumber(block),
                &[&self.create_page(block)],
            )?;
        }
        let after_load = measure_hit_rate(3, self.page_count / 8)?;
        println!(
            "hit rate: {steady:.3}, after a scan {after_scan:.3}, after a load {after_load:.3}"
        );
        Ok(())
    }
}

fn main() -> Result<()> {
    let (arguments, mut rng) = (Arguments::parse(), StdRng::seed_from_u64(1));
    let mut template = [0; PAGE_SIZE];
    rng.fill_bytes(&mut template[..PAGE_SIZE / 2]);
    let page_count = (arguments.size.0 / PAGE_SIZE as u64) as u32;
    let page_count = page_count.next_multiple_of(SCAN_PAGES * CACHE_DIVISOR);
    let mut benchmark = Benchmark {
        arguments,
        page_count,
        rng,
        template,
    };
    println!("Times are in microseconds per page.");
    let table = benchmark.measure_hits()?;
    let filler = benchmark.build_relation(&benchmark.start_node(CacheState::Off)?, 2)?;
    benchmark.compare_states("scan", filler, |_, node, _| {
        node.scan_relation(table, page_count)
    })?;
    benchmark.compare_states("random read", filler, |benchmark, node, blocks| {
        let page = &mut [[0; PAGE_SIZE]];
        benchmark.access_blocks(blocks, |block| node.read_pages(table, block, page))
    })?;
    if benchmark.arguments.hit_rates {
        benchmark.measure_hit_rates(table, filler)?;
    }
    benchmark.compare_states("random write", filler, |benchmark, node, blocks| {
        let write_page = |block| {
            let page = benchmark.create_page(block);
            Ok((node.manager).write(table, Fork::MAIN, BlockNumber(block), &[&page])?)
        };
        let block_count = benchmark.access_blocks(blocks, write_page)?;
        node.manager.flush_log()?;
        Ok(block_count)
    })
}
