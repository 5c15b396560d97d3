//! Measures one database replica without Raft or a network: `measure_replica DIRECTORY`.
//! journal/database-catalog.md has the results.

use std::error::Error;
use std::time::{Duration, Instant};

use pagestage_proto::*;
use pagestage_store::database::{Command, Database, DatabaseConfig};

const DATABASE: DatabaseId = DatabaseId(0);
const EPOCH: Epoch = Epoch(1);
const WRITER: WriterEpoch = WriterEpoch {
    database: DATABASE,
    epoch: EPOCH,
    token: 1,
};
const PAGE_COUNT: u32 = 1 << 18;
const BATCH_PAGE_COUNT: u32 = 128;
const SAMPLE_COUNT: usize = 20_000;

fn append_record(database: &Database, record: Record) {
    let request = AppendRequest {
        writer: WRITER,
        start: database.get_log_end(WRITER).expect("the epoch is open"),
        records: vec![record],
    };
    let result = database.apply(
        1,
        database.get_applied_index() + 1,
        Command::Append(request),
    );
    result
        .expect("the disk has space")
        .expect("the record is valid");
}

/// Runs `operation` on random blocks while `is_running`, and prints its latency.
fn print_latency(label: &str, is_running: impl Fn() -> bool, operation: impl Fn(BlockNumber)) {
    let mut latencies = Vec::new();
    while latencies.is_empty() || (latencies.len() < SAMPLE_COUNT && is_running()) {
        let (block, start_time) = (
            BlockNumber(rand::random_range(0..PAGE_COUNT)),
            Instant::now(),
        );
        operation(block);
        latencies.push(start_time.elapsed());
    }
    latencies.sort();
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    println!("{label}: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}");
}

fn main() -> Result<(), Box<dyn Error>> {
    let directory = tempfile::tempdir_in(
        std::env::args()
            .nth(1)
            .ok_or("usage: measure_replica DIRECTORY")?,
    )?;
    let database = Database::open(
        directory.path(),
        DATABASE,
        &DatabaseConfig::default(),
        Default::default(),
    )?;
    database.apply(
        1,
        1,
        Command::Attach {
            writer: WriterId(1),
            token: WRITER.token,
            expected_epoch: Epoch(0),
            conditions: Default::default(),
        },
    )??;
    let relation = RelationId {
        number: RelationNumber(1),
        generation: Generation::new(EPOCH, 1),
    };
    let (fork, image) = (Fork::MAIN, PageImage::new(vec![1; PAGE_SIZE].into()));

    append_record(&database, Record::BeginBuild { relation });
    let start_time = Instant::now();
    for first_block in (0..PAGE_COUNT).step_by(BATCH_PAGE_COUNT as usize) {
        let blocks = (first_block..first_block + BATCH_PAGE_COUNT).map(BlockNumber);
        let pages = blocks
            .map(|block| BuildPage {
                fork,
                block,
                image: image.clone(),
                extent_hash: None,
            })
            .collect();
        append_record(&database, Record::BuildPages { relation, pages });
    }
    let megabytes = f64::from(PAGE_COUNT) * PAGE_SIZE as f64 / 1e6;
    println!(
        "build pages: {:.0} MB/s",
        megabytes / start_time.elapsed().as_secs_f64()
    );
    let digest = Digest::from_range(fork, BlockNumber(0), (0..PAGE_COUNT).map(|_| image.hash));
    let (fork_sizes, start_time) = ([Some(PAGE_COUNT), None, None, None], Instant::now());
    append_record(
        &database,
        Record::CommitBuild {
            relation,
            fork_sizes,
            digest,
            replaces: None,
            visibility: Visibility::Public,
        },
    );
    println!("commit of {PAGE_COUNT} pages: {:.1?}", start_time.elapsed());
    let status = std::fs::read_to_string("/proc/self/status")?;
    status
        .lines()
        .filter(|line| line.starts_with("RssAnon"))
        .for_each(|line| println!("{line}"));

    let write_page = |first_block| {
        append_record(
            &database,
            Record::WritePages {
                relation,
                fork,
                first_block,
                images: vec![image.clone()],
            },
        );
    };
    let read_page = |first_block| {
        let range = PageRange {
            database: DATABASE,
            relation,
            fork,
            first_block,
            block_count: 1,
        };
        let runs = database
            .get_view(ReadPoint::Latest, Duration::ZERO)
            .and_then(|view| view.read_pages(&range, |_, _, _| None));
        assert_eq!(runs, Ok(vec![PageRun::Image(image.clone())]));
    };
    print_latency("read", || true, read_page);
    print_latency("write", || true, write_page);
    std::thread::scope(|scope| {
        let checkpoints = scope.spawn(|| {
            let start_time = Instant::now();
            (0..10)
                .try_for_each(|_| database.checkpoint().map(drop))
                .map(|()| start_time.elapsed() / 10)
        });
        print_latency(
            "read during checkpoints",
            || !checkpoints.is_finished(),
            read_page,
        );
        print_latency(
            "write during checkpoints",
            || !checkpoints.is_finished(),
            write_page,
        );
        println!(
            "checkpoint: {:.1?}",
            checkpoints.join().expect("the thread does not panic")?
        );
        Ok(())
    })
}
