//! Loads, scans and probes one large logged relation of database 0 in a running store, without a
//! compute node. Every page that it reads is verified. See docs/reference/benchmarks.md for the arguments.

use std::error::Error;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use pagestage_client::{ClientError, LogAppender, StoreClient};
use pagestage_cluster::load_client_config;
use pagestage_proto::{
    BlockNumber, Codec, DatabaseId, Fork, Generation, MAX_READ_BLOCKS, PAGE_SIZE, PageCompressor,
    PageImage, PageRange, ReadPoint, Record, RelationId, RelationNumber, Visibility, WriterId,
};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const DATABASE: DatabaseId = DatabaseId(0);
const NUMBER: RelationNumber = RelationNumber(1);
const TIMEOUT: Duration = Duration::from_secs(60);
const MAX_IN_FLIGHT_BATCHES: usize = 16;
const ENCODER_COUNT: usize = 6;
/// Blocks that one scan thread reads with one call.
const SCAN_STEP_BLOCKS: u32 = 8 * MAX_READ_BLOCKS;

type Result<T, E = Box<dyn Error + Send + Sync>> = std::result::Result<T, E>;

struct Table {
    client: Mutex<StoreClient>,
    relation: RelationId,
    block_count: u32,
    /// Incompressible bytes at the start of each page. The rest is zeros.
    random_bytes: usize,
    at: ReadPoint,
}

impl Table {
    fn create_page(&self, block: u32) -> Vec<u8> {
        let mut page = vec![0; PAGE_SIZE];
        SmallRng::seed_from_u64(block.into()).fill(&mut page[..self.random_bytes]);
        page
    }

    fn create_write(&self, blocks: Range<u32>, compressor: &mut PageCompressor) -> Record {
        let create_image = |block| {
            let mut image = PageImage::new(self.create_page(block).into());
            image.compress(compressor);
            image
        };
        Record::WritePages {
            relation: self.relation,
            fork: Fork::MAIN,
            first_block: BlockNumber(blocks.start),
            images: blocks.map(create_image).collect(),
        }
    }

    fn read_blocks(
        &self,
        client: &mut StoreClient,
        first_block: u32,
        pages: &mut [u8],
    ) -> Result<(), ClientError> {
        let range = PageRange {
            database: DATABASE,
            relation: self.relation,
            fork: Fork::MAIN,
            first_block: BlockNumber(first_block),
            block_count: (pages.len() / PAGE_SIZE) as u32,
        };
        client.read_pages(range, self.at, pages)?;
        for (block, page) in (first_block..).zip(pages.chunks(PAGE_SIZE)) {
            assert!(page == self.create_page(block), "block {block} differs");
        }
        Ok(())
    }

    /// Writes every page once, roughly in order.
    fn load_pages(&self, appender: &mut LogAppender) -> Result<()> {
        let (start_time, next_block) = (Instant::now(), &AtomicU32::new(0));
        let (sender, records) = std::sync::mpsc::sync_channel(MAX_IN_FLIGHT_BATCHES);
        thread::scope(|scope| {
            for sender in std::iter::repeat_n(sender, ENCODER_COUNT) {
                scope.spawn(move || {
                    let mut compressor = PageCompressor::new(Codec::Zstd);
                    while let block = next_block.fetch_add(MAX_READ_BLOCKS, Relaxed)
                        && block < self.block_count
                        && let record =
                            self.create_write(block..block + MAX_READ_BLOCKS, &mut compressor)
                        && sender.send(record).is_ok()
                    {}
                });
            }
            for record in records {
                appender.submit_records(vec![record]);
                while appender.count_in_flight_batches() >= MAX_IN_FLIGHT_BATCHES {
                    appender.wait_for_progress(TIMEOUT, None)?;
                }
            }
            appender.append_records(Vec::new(), TIMEOUT)
        })?;
        self.print_rate("load", start_time);
        Ok(())
    }

    fn scan_pages(&self, thread_count: usize) -> Result<()> {
        let (start_time, next_block) = (Instant::now(), AtomicU32::new(0));
        self.run_threads(thread_count, |client| {
            let mut pages = vec![0; SCAN_STEP_BLOCKS as usize * PAGE_SIZE];
            while let block = next_block.fetch_add(SCAN_STEP_BLOCKS, Relaxed)
                && block < self.block_count
            {
                self.read_blocks(client, block, &mut pages)?;
            }
            Ok(())
        })?;
        self.print_rate("scan", start_time);
        Ok(())
    }

    /// Reads random pages on `thread_count` threads, while one more commits random pages unchanged.
    fn probe_latency(&self, appender: &mut LogAppender, thread_count: usize) -> Result<()> {
        let mut compressor = PageCompressor::new(Codec::Zstd);
        thread::scope(|scope| {
            let readers = scope.spawn(|| {
                self.run_threads(thread_count, |client| {
                    self.sample_latency(|block| {
                        self.read_blocks(client, block, &mut [0; PAGE_SIZE])
                    })
                })
            });
            let commits = self.sample_latency(|block| {
                let record = self.create_write(block..block + 1, &mut compressor);
                appender.append_records(vec![record], TIMEOUT).map(drop)
            })?;
            print_percentiles("read", readers.join().expect("no reader panics")?.concat());
            print_percentiles("commit", commits);
            Ok(())
        })
    }

    /// Times `operation` on random blocks for 10 s, after 5 s of warm-up.
    fn sample_latency(
        &self,
        mut operation: impl FnMut(u32) -> Result<(), ClientError>,
    ) -> Result<Vec<Duration>> {
        let (start_time, mut latencies) = (Instant::now(), Vec::new());
        while let time @ ..15 = start_time.elapsed().as_secs() {
            let request_time = Instant::now();
            operation(rand::random_range(0..self.block_count))?;
            latencies.extend((time >= 5).then(|| request_time.elapsed()));
        }
        Ok(latencies)
    }

    fn run_threads<T: Send>(
        &self,
        thread_count: usize,
        run: impl Fn(&mut StoreClient) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        thread::scope(|scope| {
            let spawn_thread = |mut client| {
                scope.spawn({
                    let run = &run;
                    move || run(&mut client)
                })
            };
            let threads = Vec::from_iter(
                std::iter::repeat_n(self.client.lock().unwrap().clone(), thread_count)
                    .map(spawn_thread),
            );
            (threads.into_iter())
                .map(|thread| thread.join().expect("no reader panics"))
                .collect()
        })
    }

    fn print_rate(&self, name: &str, start_time: Instant) {
        let seconds = start_time.elapsed().as_secs_f64();
        let megabytes = f64::from(self.block_count) * PAGE_SIZE as f64 / 1e6;
        println!("{name}: {seconds:.1} s, {:.0} MB/s", megabytes / seconds);
    }
}

fn print_percentiles(name: &str, mut latencies: Vec<Duration>) {
    latencies.sort();
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    println!(
        "{name}: {} requests, p50 {p50:.2?}, p99 {p99:.2?}",
        latencies.len()
    );
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [
        directory,
        size_gib,
        random_bytes,
        command,
        thread_count @ ..,
    ] = &arguments[..]
    else {
        return Err("expected CLUSTER SIZE_GIB RANDOM_BYTES load|scan|probe [THREADS]".into());
    };
    let thread_count = thread_count.first().map_or(Ok(4), |count| count.parse())?;
    let mut client = StoreClient::new(&load_client_config(directory)?)?;
    let (writer_epoch, last_lsn) = client.attach_writer(DATABASE, WriterId(1), true)?;
    let mut appender = LogAppender::new(&client, writer_epoch, last_lsn);
    let relation = match client
        .lookup_relation(DATABASE, NUMBER, ReadPoint::Latest)?
        .1
    {
        Some(info) => info.relation,
        None => {
            let relation = RelationId {
                number: NUMBER,
                generation: Generation::new(writer_epoch.epoch, 1),
            };
            let visibility = Visibility::Public;
            appender.submit_records(vec![Record::CreateRelation {
                relation,
                visibility,
            }]);
            relation
        }
    };
    let mut heartbeat_client = client.clone();
    thread::spawn(move || {
        while heartbeat_client
            .send_heartbeat(writer_epoch, Vec::new())
            .is_ok()
        {
            thread::sleep(Duration::from_secs(1));
        }
    });
    let table = Table {
        client: Mutex::new(client),
        relation,
        block_count: size_gib.parse::<u32>()? * ((1 << 30) / PAGE_SIZE as u32),
        random_bytes: random_bytes.parse::<usize>()?.min(PAGE_SIZE),
        at: ReadPoint::Writer {
            epoch: writer_epoch.epoch,
            min_lsn: last_lsn,
        },
    };
    match command.as_str() {
        "load" => table.load_pages(&mut appender),
        "scan" => table.scan_pages(thread_count),
        "probe" => table.probe_latency(&mut appender, thread_count),
        _ => Err(format!("command {command:?} is not load, scan or probe").into()),
    }
}
