//! Publishes one-page relations in a local cluster, and measures the CPU time of its idle store nodes.
//! It replaces the writers of its databases, so use a test cluster.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Parser;
use pagestage_client::bulk::{PageSource, SourceError, UploadConfig, Uploader};
use pagestage_client::{LogAppender, StoreClient};
use pagestage_cluster::ClusterLayout;
use pagestage_proto::{
    BlockNumber, BuildId, DatabaseId, Fork, Generation, Manifest, PageHash, Record, RelationId,
    RelationNumber, Visibility, WriterId, hash_page,
};

const TIMEOUT: Duration = Duration::from_secs(60);
/// Builds of one database that run at once.
const BATCH_SIZE: u32 = 8;

#[derive(Parser)]
struct Arguments {
    /// The directory of `cluster up`
    #[arg(long)]
    cluster: PathBuf,
    #[arg(long, default_value_t = 40)]
    databases: u32,
    /// Relations to add to each database first
    #[arg(long)]
    publish: Option<u32>,
    #[arg(long, default_value = "10s", value_parser = pagestage_proto::duration::parse_duration)]
    duration: Duration,
}

struct ConstantPage;

impl PageSource for ConstantPage {
    fn read_pages(
        &self,
        _: Fork,
        _: BlockNumber,
        page: &mut [u8],
        hashes: &mut [PageHash],
    ) -> Result<(), SourceError> {
        page.fill(1);
        hashes.fill(hash_page(page));
        Ok(())
    }
}

/// Uploads and prepares an open build, and returns its commit record.
fn prepare_build(
    mut client: StoreClient,
    database: DatabaseId,
    relation: RelationId,
) -> Result<Record> {
    let build = BuildId {
        database,
        generation: relation.generation,
    };
    let config = UploadConfig {
        worker_count: 1,
        ..UploadConfig::default()
    };
    let mut uploader = Uploader::new(client.clone(), &config, build, Arc::default());
    uploader.upload_pass(&[(Fork::MAIN, 0..1)], &ConstantPage)?;
    let extents = uploader.get_extents();
    let (fork_sizes, digest) = ([Some(1), None, None, None], extents[0].digest);
    client.prepare_build(
        build,
        Manifest {
            fork_sizes,
            extents,
            digest,
        },
    )?;
    Ok(Record::CommitBuild {
        relation,
        fork_sizes,
        digest,
        replaces: None,
        visibility: Visibility::Public,
    })
}

fn publish_relations(mut client: StoreClient, database: DatabaseId, count: u32) -> Result<()> {
    let (writer, last_lsn) = client.attach_writer(database, WriterId(1), true)?;
    let mut appender = LogAppender::new(&client, writer, last_lsn);
    for first_index in (0..count).step_by(BATCH_SIZE as usize) {
        let relations = (first_index..count.min(first_index + BATCH_SIZE)).map(|index| {
            let generation = Generation::new(writer.epoch, index + 1);
            RelationId {
                number: RelationNumber(generation.0),
                generation,
            }
        });
        let begin_records = relations
            .clone()
            .map(|relation| Record::BeginBuild { relation });
        appender.append_records(begin_records.collect(), TIMEOUT)?;
        let commit_records: Result<Vec<_>> = std::thread::scope(|scope| {
            let threads = Vec::from_iter(relations.map(|relation| {
                let client = client.clone();
                scope.spawn(move || prepare_build(client, database, relation))
            }));
            (threads.into_iter())
                .map(|thread| thread.join().expect("no build panics"))
                .collect()
        });
        client.send_heartbeat(writer, Vec::new())?;
        appender.append_records(commit_records?, TIMEOUT)?;
    }
    Ok(())
}

/// Returns the user and system time of each store node.
fn measure_cpu_seconds(layout: &ClusterLayout) -> Result<Vec<f64>> {
    let measure_node = |node| {
        let pid = (layout.get_pid(node)).with_context(|| format!("{node} is not running"))?;
        let status = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
        let (_, fields) = status.rsplit_once(')').context("malformed stat file")?;
        let ticks = fields
            .split_whitespace()
            .skip(11)
            .take(2)
            .map(str::parse::<f64>);
        Ok(ticks.sum::<Result<f64, _>>()? / rustix::param::clock_ticks_per_second() as f64)
    };
    layout
        .list_store_nodes()
        .into_iter()
        .map(measure_node)
        .collect()
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let layout = ClusterLayout::open(&arguments.cluster)?;
    if let Some(count) = arguments.publish {
        let mut client = StoreClient::new(&layout.load_client_config()?)?;
        client.set_timeout(Some(TIMEOUT));
        std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..arguments.databases).map(|database| {
                let client = client.clone();
                scope.spawn(move || publish_relations(client, DatabaseId(database), count))
            }));
            (threads.into_iter()).try_for_each(|thread| thread.join().expect("no writer panics"))
        })?;
        std::thread::sleep(arguments.duration);
    }
    let (start_seconds, start_time) = (measure_cpu_seconds(&layout)?, Instant::now());
    std::thread::sleep(arguments.duration);
    let cores = Vec::from_iter(
        (measure_cpu_seconds(&layout)?.iter().zip(start_seconds))
            .map(|(end, start)| (end - start) / start_time.elapsed().as_secs_f64()),
    );
    let mean = cores.iter().sum::<f64>() / cores.len() as f64;
    println!("{mean:.3} cores per node: {cores:.3?}");
    Ok(())
}
