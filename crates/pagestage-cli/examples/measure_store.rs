//! Puts a running store under the highest load that its clients can generate, while the operator
//! stops or destroys nodes. It replaces the writer of the database, so use a test cluster.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use clap::Parser;
use pagestage_client::{LogAppender, Route, StoreClient};
use pagestage_cluster::load_client_config;
use pagestage_proto::admin::{AdminRequest, AdminResponse, GroupId};
use pagestage_proto::{
    BlockNumber, DatabaseId, Fork, Generation, Lsn, PAGE_SIZE, PageImage, PageRange, ReadPoint,
    Record, RelationId, RelationNumber, Visibility, WriterId,
};

const TIMEOUT: Duration = Duration::from_secs(60);
const PAGES_PER_MIB: usize = (1 << 20) / PAGE_SIZE;
const MAX_IN_FLIGHT_BATCHES: usize = 8;
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Parser)]
struct Arguments {
    /// The directory with the cluster's client.toml
    #[arg(long)]
    cluster: PathBuf,
    #[arg(long, default_value_t = DatabaseId(0))]
    database: DatabaseId,
    #[arg(long, default_value = "10s", value_parser = pagestage_proto::duration::parse_duration)]
    duration: Duration,
    #[command(subcommand)]
    load: Load,
}

#[derive(Clone, Copy, clap::Subcommand)]
enum Load {
    /// Linearizable reads, each client with one in flight
    Read { client_count: usize },
    /// Reads of 8 logged pages at one LSN, which any replica can answer
    ReadPages { client_count: usize },
    /// One-page reads, one at a time, by each of the clients in turn. All stay connected.
    PointRead {
        client_count: usize,
        /// Pause before each read
        #[arg(long, default_value = "0s", value_parser = pagestage_proto::duration::parse_duration)]
        pause: Duration,
    },
    /// Readers that follow the log and advance a lease
    Follow { client_count: usize },
    /// One-page commits, with one in flight
    Commit,
    /// Incompressible writes to random ranges of one relation; reports the lag and disk use of each replica
    Write { relation_mib: u64 },
}

/// Runs one closure from `create_operation` on each client's thread, and prints their latency.
fn measure_latency<F: FnMut() -> Result<()>>(
    arguments: &Arguments,
    client_count: usize,
    create_operation: impl Fn() -> Result<F> + Sync,
) -> Result<()> {
    // Connections are opened before the measurement starts.
    let start_time = Instant::now() + Duration::from_secs(3);
    let run_client = || {
        let (mut operation, mut latencies) = (create_operation()?, Vec::new());
        operation()?;
        std::thread::sleep(start_time - Instant::now());
        while start_time.elapsed() < arguments.duration {
            let call_time = Instant::now();
            operation()?;
            latencies.push(call_time.elapsed());
        }
        Ok(latencies)
    };
    let latencies: Result<Vec<_>> = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..client_count).map(|_| scope.spawn(run_client)));
        let join =
            |thread: std::thread::ScopedJoinHandle<_>| thread.join().expect("no client panics");
        threads.into_iter().map(join).collect()
    });
    print_latencies(client_count, latencies?.concat(), start_time)
}

fn print_latencies(
    client_count: usize,
    mut latencies: Vec<Duration>,
    start_time: Instant,
) -> Result<()> {
    latencies.sort();
    let last_index = (latencies.len().checked_sub(1)).ok_or(anyhow!("no request completed"))?;
    let [median, p99, maximum] = [50, 99, 100].map(|percent| latencies[last_index * percent / 100]);
    let rate = latencies.len() as f64 / start_time.elapsed().as_secs_f64();
    println!(
        "{client_count} clients: {rate:.0}/s, median {median:.2?}, p99 {p99:.2?}, maximum {maximum:.2?}"
    );
    Ok(())
}

/// Creates a relation. Returns the appender, and a function from a range of blocks to its record.
fn start_writer(
    mut client: StoreClient,
    database: DatabaseId,
) -> Result<(LogAppender, impl Fn(usize, usize) -> Vec<Record>)> {
    let (writer_epoch, last_lsn) = client.attach_writer(database, WriterId(1), true)?;
    let mut appender = LogAppender::new(&client, writer_epoch, last_lsn);
    let generation = Generation::new(writer_epoch.epoch, 1);
    let relation = RelationId {
        number: RelationNumber(generation.0),
        generation,
    };
    let visibility = Visibility::Public;
    appender.append_records(
        vec![Record::CreateRelation {
            relation,
            visibility,
        }],
        TIMEOUT,
    )?;
    let image = PageImage::new(rand::random_iter::<u8>().take(PAGE_SIZE).collect());
    Ok((appender, move |first_block, block_count| {
        vec![Record::WritePages {
            relation,
            fork: Fork::MAIN,
            first_block: BlockNumber(first_block as u32),
            images: vec![image.clone(); block_count],
        }]
    }))
}

/// Creates a relation of `block_count` pages, and returns the arguments of its read.
fn write_range(
    mut client: StoreClient,
    database: DatabaseId,
    block_count: u32,
) -> Result<(PageRange, ReadPoint)> {
    let (mut appender, build_records) = start_writer(client.clone(), database)?;
    let at =
        ReadPoint::At(appender.append_records(build_records(0, block_count as usize), TIMEOUT)?);
    let (_, relations) = client.list_relations(database, at)?;
    let range = PageRange {
        database,
        relation: relations[relations.len() - 1].relation,
        fork: Fork::MAIN,
        first_block: BlockNumber(0),
        block_count,
    };
    Ok((range, at))
}

fn measure_point_reads(
    client: &StoreClient,
    arguments: &Arguments,
    client_count: usize,
    pause: Duration,
) -> Result<()> {
    let (range, at) = write_range(client.clone(), arguments.database, 1)?;
    let (mut clients, mut page) = (vec![client.clone(); client_count], vec![0; PAGE_SIZE]);
    for client in &mut clients {
        client.read_pages(range, at, &mut page)?;
    }
    let (start_time, mut latencies) = (Instant::now(), Vec::new());
    while start_time.elapsed() < arguments.duration {
        std::thread::sleep(pause);
        let call_time = Instant::now();
        clients[latencies.len() % client_count].read_pages(range, at, &mut page)?;
        latencies.push(call_time.elapsed());
    }
    print_latencies(client_count, latencies, start_time)
}

fn write_pages(
    client: StoreClient,
    arguments: &Arguments,
    relation_mib: u64,
    written_mib: &AtomicU64,
) -> Result<()> {
    let (mut appender, build_records) = start_writer(client, arguments.database)?;
    let start_time = Instant::now();
    while start_time.elapsed() < arguments.duration {
        let mut offset_mib = written_mib.fetch_add(1, Relaxed);
        if offset_mib >= relation_mib {
            offset_mib = rand::random_range(0..relation_mib);
        }
        appender.submit_records(build_records(
            offset_mib as usize * PAGES_PER_MIB,
            PAGES_PER_MIB,
        ));
        while appender.count_in_flight_batches() >= MAX_IN_FLIGHT_BATCHES {
            appender.wait_for_progress(TIMEOUT, None)?;
        }
    }
    Ok(())
}

/// Describes each replica's applied index, in entries of 1 MiB, and its node's log and image files.
fn describe_replicas(client: &mut StoreClient, database: DatabaseId) -> Result<String> {
    let mut nodes = (client.get_cluster_map()?.placements.remove(&database)).unwrap_or_default();
    nodes.sort();
    let mut describe_replica = |node| {
        let response =
            client.send_admin_request(Route::Nodes(&[node]), AdminRequest::GetNodeStatus);
        let Ok(AdminResponse::NodeStatus(status)) = response else {
            return None;
        };
        let replica = (status.replicas.iter())
            .find(|replica| replica.group == GroupId::Database(database))?;
        let (log_mib, image_mib) = (status.raft_log_bytes >> 20, status.page_image_bytes >> 20);
        Some(format!(
            "index {}, {log_mib}+{image_mib} MiB",
            replica.applied_index
        ))
    };
    let descriptions = nodes
        .into_iter()
        .map(|node| describe_replica(node).unwrap_or("down".into()));
    Ok(Vec::from_iter(descriptions).join(" | "))
}

fn measure_writes(mut client: StoreClient, arguments: &Arguments, relation_mib: u64) -> Result<()> {
    let (written_mib, writer_client) = (AtomicU64::new(0), client.clone());
    client.set_timeout(Some(Duration::from_millis(500)));
    std::thread::scope(|scope| {
        let writer =
            scope.spawn(|| write_pages(writer_client, arguments, relation_mib, &written_mib));
        let (start_time, mut previous) = (Instant::now(), (0.0, 0));
        while !writer.is_finished() {
            std::thread::sleep(REPORT_INTERVAL);
            let (seconds, total_mib) = (
                start_time.elapsed().as_secs_f64(),
                written_mib.load(Relaxed),
            );
            let rate = (total_mib - previous.1) as f64 / (seconds - previous.0);
            let replicas = describe_replicas(&mut client, arguments.database);
            println!(
                "{seconds:.0} s: {rate:.0} MiB/s | {}",
                replicas.unwrap_or_else(|error| error.to_string())
            );
            previous = (seconds, total_mib);
        }
        writer.join().expect("the writer does not panic")
    })
}

fn main() -> Result<()> {
    let arguments = &Arguments::parse();
    let database = arguments.database;
    let mut client = StoreClient::new(&load_client_config(&arguments.cluster)?)?;
    client.get_cluster_map()?;
    let client = parking_lot::Mutex::new(client);
    let clone_client = || client.lock().clone();
    match arguments.load {
        Load::Read { client_count } => measure_latency(arguments, client_count, || {
            let mut client = clone_client();
            Ok(move || Ok(client.get_latest_lsn(database).map(drop)?))
        }),
        Load::ReadPages { client_count } => {
            let (range, at) = write_range(clone_client(), database, 8)?;
            measure_latency(arguments, client_count, || {
                let (mut client, mut pages) = (clone_client(), vec![0; 8 * PAGE_SIZE]);
                Ok(move || Ok(client.read_pages(range, at, &mut pages).map(drop)?))
            })
        }
        Load::PointRead {
            client_count,
            pause,
        } => measure_point_reads(&clone_client(), arguments, client_count, pause),
        Load::Follow { client_count } => measure_latency(arguments, client_count, || {
            let mut client = clone_client();
            let mut lease = client.acquire_reader_lease(
                database,
                None,
                "measure_store",
                5 * RENEWAL_INTERVAL,
            )?;
            let (mut lsn, mut renewal_time): (Lsn, _) = (lease.lsn, Instant::now());
            Ok(move || {
                lsn = client.wait_for_lsn(database, lsn, RENEWAL_INTERVAL)?;
                if renewal_time.elapsed() >= RENEWAL_INTERVAL {
                    (lease.lsn, renewal_time) = (lsn, Instant::now());
                    client.renew_reader_lease(lease)?;
                }
                Ok(())
            })
        }),
        Load::Commit => measure_latency(arguments, 1, || {
            let (mut appender, build_records) = start_writer(clone_client(), database)?;
            Ok(move || {
                Ok(appender
                    .append_records(build_records(0, 1), TIMEOUT)
                    .map(drop)?)
            })
        }),
        Load::Write { relation_mib } => measure_writes(clone_client(), arguments, relation_mib),
    }
}
