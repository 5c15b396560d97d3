//! Measures how a replica that was stopped catches up while one writer overwrites incompressible pages
//! as fast as it can. Three nodes run in one process. See docs/store.md for the arguments.

use std::error::Error;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use pagestage_client::{ClientConfig, ClientError, LogAppender, StoreClient};
use pagestage_proto::admin::GroupId;
use pagestage_proto::{
    BlockNumber, DatabaseId, Fork, Generation, PAGE_SIZE, PageImage, Record, RelationId,
    RelationNumber, Visibility, WriterId,
};
use pagestage_store::testing::TestCluster;

const DATABASE: DatabaseId = DatabaseId(0);
const TIMEOUT: Duration = Duration::from_secs(60);
const PAGES_PER_MIB: usize = (1 << 20) / PAGE_SIZE;
const MAX_IN_FLIGHT_BATCHES: usize = 8;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// A replica has caught up when it has fewer committed entries, of 1 MiB each, left to apply.
const MAX_CAUGHT_UP_LAG: u64 = 64;

/// Overwrites random ranges of a relation of `relation_mib`, until `is_stopped`.
fn write_pages(
    mut client: StoreClient,
    relation_mib: u64,
    written_mib: &AtomicU64,
    is_stopped: &AtomicBool,
) -> Result<(), ClientError> {
    let (epoch, last_lsn) = client.attach_writer(DATABASE, WriterId(1), false)?;
    let mut appender = LogAppender::new(&client, DATABASE, epoch, last_lsn);
    let relation = RelationId {
        number: RelationNumber(1),
        generation: Generation::new(epoch, 1),
    };
    appender.submit_records(vec![Record::CreateRelation {
        relation,
        visibility: Visibility::Public,
    }]);
    let image = PageImage::new(rand::random_iter::<u8>().take(PAGE_SIZE).collect());
    while !is_stopped.load(Relaxed) {
        let mut offset_mib = written_mib.fetch_add(1, Relaxed);
        if offset_mib >= relation_mib {
            offset_mib = rand::random_range(0..relation_mib);
        }
        appender.submit_records(vec![Record::WritePages {
            relation,
            fork: Fork::MAIN,
            first_block: BlockNumber(offset_mib as u32 * PAGES_PER_MIB as u32),
            images: vec![image.clone(); PAGES_PER_MIB],
        }]);
        while appender.count_in_flight_batches() >= MAX_IN_FLIGHT_BATCHES {
            appender.wait_for_progress(TIMEOUT, None)?;
        }
    }
    Ok(())
}

fn measure_directory_mib(path: &Path) -> u64 {
    let entries = std::fs::read_dir(path).into_iter().flatten().flatten();
    let sizes = entries.filter_map(|entry| Some(entry.metadata().ok()?.blocks() * 512));
    sizes.sum::<u64>() >> 20
}

/// Returns the committed entries that node 2 has not applied.
fn get_lag(cluster: &TestCluster) -> Option<u64> {
    let [leader, follower] = [0, 2].map(|node| {
        let mut replicas = cluster.get_node(node).get_status().replicas.into_iter();
        replicas.find(|replica| replica.group == GroupId::Database(DATABASE))
    });
    Some(leader?.commit_index.saturating_sub(follower?.applied_index))
}

/// Runs until `is_done` or for `duration`, and prints the write rate and the peak disk use of node 0.
fn run_phase(
    name: &str,
    duration: Duration,
    directory: &Path,
    written_mib: &AtomicU64,
    is_done: impl Fn() -> bool,
) {
    let (start_time, start_mib) = (Instant::now(), written_mib.load(Relaxed));
    let (mut log_mib, mut image_mib) = (0, 0);
    while start_time.elapsed() < duration && !is_done() {
        std::thread::sleep(SAMPLE_INTERVAL);
        log_mib = measure_directory_mib(&directory.join("log")).max(log_mib);
        image_mib = measure_directory_mib(&directory.join("databases/0")).max(image_mib);
    }
    let seconds = start_time.elapsed().as_secs_f64();
    let rate = (written_mib.load(Relaxed) - start_mib) as f64 / seconds;
    println!("{name}: {seconds:.1} s, {rate:.0} MiB/s, log {log_mib} MiB, images {image_mib} MiB");
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = std::env::args().skip(1).map(|argument| argument.parse());
    let [
        relation_mib,
        retention_seconds,
        absence_seconds,
        timeout_seconds,
    ] = arguments.collect::<Result<Vec<u64>, _>>()?[..]
    else {
        return Err(
            "expected RELATION_MIB RETENTION_SECONDS ABSENCE_SECONDS TIMEOUT_SECONDS".into(),
        );
    };
    let mut cluster = TestCluster::start_with_config(3, |config| {
        config.database.retention = Duration::from_secs(retention_seconds);
    });
    let config = ClientConfig::new(cluster.cluster_id(), cluster.list_addresses());
    let client = StoreClient::new(&config)?;
    let directory = cluster.get_config_mut(0).data_directory.clone();
    let (written_mib, is_stopped) = (&AtomicU64::new(0), &AtomicBool::new(false));
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| write_pages(client, relation_mib, written_mib, is_stopped));
        let run = |name, seconds, is_done: &dyn Fn() -> bool| {
            run_phase(
                name,
                Duration::from_secs(seconds),
                &directory,
                written_mib,
                is_done,
            )
        };
        run("load", u64::MAX, &|| {
            written_mib.load(Relaxed) >= relation_mib || writer.is_finished()
        });
        cluster.stop_node(2);
        run("absence", absence_seconds, &|| false);
        cluster.start_node(2);
        run("catch-up", timeout_seconds, &|| {
            get_lag(&cluster).is_some_and(|lag| lag < MAX_CAUGHT_UP_LAG)
        });
        println!("remaining lag: {:?} entries", get_lag(&cluster));
        is_stopped.store(true, Relaxed);
        Ok(writer.join().expect("the writer does not panic")?)
    })
}
