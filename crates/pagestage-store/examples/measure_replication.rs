//! Measures a three-node store in one process: start time, commit latency, log throughput, disk
//! use, read latency and failover time.
//!
//! Run it with `cargo run --release --example measure_replication [FILE]`, where
//! `FILE` has the pages to log, such as a PostgreSQL heap segment. The default is a random page.
//! With `VOTER_COUNT=4` or `6`, the store has that many nodes and extra voters.

use std::error::Error;
use std::time::{Duration, Instant};

use pagestage_client::{ClientConfig, LogAppender, Route, StoreClient};
use pagestage_proto::admin::{AdminRequest, GroupId, ReplicaRole};
use pagestage_proto::{
    BlockNumber, DatabaseId, Fork, Generation, PAGE_SIZE, PageImage, PageRange, ReadPoint, Record,
    RelationId, RelationNumber, Visibility, WriterId,
};
use pagestage_store::testing::{TestCluster, wait_until};

const DATABASE: DatabaseId = DatabaseId(0);
const TIMEOUT: Duration = Duration::from_secs(30);
const SAMPLE_COUNT: usize = 2000;
const STREAM_MIB: usize = 512;
const PAGES_PER_MIB: usize = (1 << 20) / PAGE_SIZE;
const MAX_IN_FLIGHT_BATCHES: usize = 8;

fn measure_latency<T, E>(name: &str, mut operation: impl FnMut() -> Result<T, E>) -> Result<(), E> {
    let mut samples = Vec::new();
    for _ in 0..SAMPLE_COUNT {
        let start = Instant::now();
        operation()?;
        samples.push(start.elapsed());
    }
    samples.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| samples[(SAMPLE_COUNT - 1) * percent / 100]);
    println!("{name}: p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}");
    Ok(())
}

/// Waits until all nodes are ready and node 0, the preferred leader, leads the database.
fn wait_for_preferred_leader(cluster: &TestCluster) {
    cluster.wait_until_ready();
    wait_until(|| {
        let replicas = cluster.get_node(0).get_status().replicas;
        let expected = (GroupId::Database(DATABASE), ReplicaRole::Leader);
        replicas
            .iter()
            .any(|replica| {
                (replica.group, replica.role) == expected && replica.lagging_peers.is_empty()
            })
            .then_some(())
            .ok_or(replicas)
    });
}

fn main() -> Result<(), Box<dyn Error>> {
    let start = Instant::now();
    let voter_count = std::env::var("VOTER_COUNT").map_or(Ok(3), |text| text.parse())?;
    let mut cluster = TestCluster::start_with_config(voter_count, |config| {
        config.zone = (voter_count == 6).then(|| (config.node_id.0 % 3).to_string());
    });
    let mut client = StoreClient::new(&ClientConfig::new(
        cluster.cluster_id(),
        cluster.list_addresses(),
    ))?;
    if voter_count > 3 {
        cluster.wait_until_ready();
        client.send_admin_request(Route::AnyNode, AdminRequest::SetExtraVoters(true))?;
    }
    let (writer_epoch, last_lsn) = client.attach_writer(DATABASE, WriterId(1), false)?;
    println!("first start and attach: {:.0?}", start.elapsed());
    println!(
        "replicas: {}",
        client.fetch_current_cluster_map()?.placements[&DATABASE].len()
    );

    let mut appender = LogAppender::new(&client, writer_epoch, last_lsn);
    let relation = RelationId {
        number: RelationNumber(1),
        generation: Generation::new(writer_epoch.epoch, 1),
    };
    appender.append_records(
        vec![Record::CreateRelation {
            relation,
            visibility: Visibility::Public,
        }],
        TIMEOUT,
    )?;
    let contents = match std::env::args_os().nth(1) {
        Some(path) => std::fs::read(path)?,
        None => rand::random_iter().take(PAGE_SIZE).collect(),
    };
    let create_image = |page: &[u8]| PageImage::new(page.to_vec().into());
    let images = Vec::from_iter(contents.chunks_exact(PAGE_SIZE).map(create_image));
    if images.is_empty() {
        return Err(format!("FILE is shorter than one page of {PAGE_SIZE} bytes").into());
    }
    let mut images = images.into_iter().cycle();
    let mut build_records = |page_count| {
        vec![Record::WritePages {
            relation,
            fork: Fork::MAIN,
            first_block: BlockNumber(0),
            images: images.by_ref().take(page_count).collect(),
        }]
    };

    measure_latency("linearizable read", || client.get_latest_lsn(DATABASE))?;
    measure_latency("one-page commit, new log file", || {
        appender.append_records(build_records(1), TIMEOUT)
    })?;

    let start = Instant::now();
    for _ in 0..STREAM_MIB {
        appender.submit_records(build_records(PAGES_PER_MIB));
        while appender.count_in_flight_batches() >= MAX_IN_FLIGHT_BATCHES {
            appender.wait_for_progress(TIMEOUT, None)?;
        }
    }
    appender.append_records(Vec::new(), TIMEOUT)?;
    println!(
        "log throughput: {:.0} MiB/s",
        STREAM_MIB as f64 / start.elapsed().as_secs_f64()
    );

    let logged_bytes = (SAMPLE_COUNT + STREAM_MIB * PAGES_PER_MIB) * PAGE_SIZE;
    let directory = &cluster.get_config_mut(0).data_directory;
    let mut stored_bytes = 0;
    for entry in std::fs::read_dir(directory.join(format!("databases/{DATABASE}")))? {
        // A checkpoint can rename its temporary file meanwhile.
        stored_bytes += entry?.metadata().map_or(0, |metadata| metadata.len());
    }
    println!(
        "bytes of one replica per logged byte: {:.3}",
        stored_bytes as f64 / logged_bytes as f64
    );

    let at = ReadPoint::At(appender.get_durable_lsn());
    for (name, page_count) in [("one-page read", 1), ("1 MiB read", PAGES_PER_MIB)] {
        let range = PageRange {
            database: DATABASE,
            relation,
            fork: Fork::MAIN,
            first_block: BlockNumber(0),
            block_count: page_count as u32,
        };
        let mut output = vec![0; page_count * PAGE_SIZE];
        measure_latency(name, || client.read_pages(range, at, &mut output))?;
    }

    // After a purge, these appends move the log into a reused file.
    std::thread::sleep(Duration::from_secs(2));
    for _ in 0..33 {
        appender.append_records(build_records(PAGES_PER_MIB), TIMEOUT)?;
    }
    measure_latency("one-page commit, reused log file", || {
        appender.append_records(build_records(1), TIMEOUT)
    })?;

    for is_graceful in [false, true] {
        wait_for_preferred_leader(&cluster);
        let (start, leader) = (Instant::now(), cluster.take_node(0));
        if is_graceful {
            leader.shutdown()
        } else {
            drop(leader)
        }
        appender.append_records(build_records(1), TIMEOUT)?;
        println!(
            "failover, is_graceful={is_graceful}: {:.0?}",
            start.elapsed()
        );
        cluster.start_node(0);
    }
    Ok(())
}
