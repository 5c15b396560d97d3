//! `pagestage demo`: rebuilds an R-tree and an IVF index while queries run, and verifies them from
//! another compute node.
//!
//! The crate is also the example of how to embed pagestage; start with `src/storage.rs`.

// `eprintln!` panics if the write fails.
#![warn(clippy::print_stderr)]

mod dataset;
mod index;
mod ivf;
mod page;
mod query_process;
mod rtree;
mod storage;
mod summary;

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::Result;
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use pagestage::DatabaseId;
use pagestage_cluster::{ClusterOptions, LocalCluster, Node, print_message};
use pagestage_compute::{Attachment, attach};

use crate::dataset::Dataset;
use crate::index::{Index, measure_recall};
use crate::query_process::{QueryProcess, run_queries};
use crate::storage::{RemoteRelation, build_relation};
use crate::summary::{IndexSummary, Summary};

const POINTS_PER_SCALE: usize = 200_000;
const VECTORS_PER_SCALE: usize = 30_000;
/// Each index is several times as large, so its pages are evicted while it is built.
const POOL_SIZE: ByteSize = ByteSize::mib(1);
const REMOTE_QUERY_COUNTS: [(Index, u64); 2] = [(Index::Spatial, 500), (Index::Vector, 5)];
const RECALL_QUERY_COUNT: u64 = 20;
const BUILDER_NODE: Node = Node::Compute(0);
const READER_NODE: Node = Node::Compute(1);

/// The options of `pagestage demo`.
#[derive(Debug, clap::Args)]
pub struct DemoArguments {
    /// Size of the data, in units of 200,000 points and 30,000 vectors
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=100))]
    scale: u16,
    /// Number of processes that query the indexes during the rebuilds
    #[arg(long, value_name = "COUNT", default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..=128))]
    query_processes: u16,
    /// Run as a query process of the compute node in this directory
    #[arg(long, hide = true)]
    query_node: Option<PathBuf>,
}

/// Runs the demo and prints its summary, as one JSON object with `json_output`.
///
/// The current executable must be `pagestage`, because it also runs the nodes and query processes.
pub fn run_command(arguments: DemoArguments, json_output: bool) -> Result<ExitCode> {
    let scale = usize::from(arguments.scale);
    let dataset = Dataset::generate(scale * POINTS_PER_SCALE, scale * VECTORS_PER_SCALE);
    if let Some(node_directory) = &arguments.query_node {
        return run_queries(node_directory, &dataset).map(|()| ExitCode::SUCCESS);
    }
    let summary = run_demo(&arguments, &dataset)?;
    let output = if json_output {
        serde_json::to_string(&summary)?
    } else {
        format!("\n{summary}")
    };
    writeln!(std::io::stdout(), "{output}")?;
    Ok(if summary.passed {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

fn run_demo(arguments: &DemoArguments, dataset: &Dataset) -> Result<Summary> {
    let start_time = Instant::now();
    print_message!("[1/4] Starting a temporary cluster of 3 store nodes and 2 compute nodes");
    let cluster = start_cluster()?;
    let builder = attach(cluster.get_node_directory(BUILDER_NODE))?;

    print_message!(
        "[2/4] Indexing a tenth of the points (R-tree) and vectors (IVF) on {BUILDER_NODE}"
    );
    for index in Index::ALL {
        build_index(
            &builder,
            index,
            dataset,
            index.get_initial_row_count(dataset),
        )?;
    }

    print_message!(
        "[3/4] Rebuilding both over all rows while {} processes query them through a {POOL_SIZE} pool",
        arguments.query_processes
    );
    let initial_write_count = builder.storage().get_statistics().staged_page_writes;
    let (indexes, concurrent_query_count) = rebuild_under_load(&builder, arguments, dataset)?;
    let staged_page_writes =
        builder.storage().get_statistics().staged_page_writes - initial_write_count;
    let pool_statistics = builder.pool().get_statistics();

    print_message!("[4/4] Killing {BUILDER_NODE}, and querying the new indexes from {READER_NODE}");
    cluster.kill_node(BUILDER_NODE)?;
    let reader = attach(cluster.get_node_directory(READER_NODE))?;
    let (remote_query_count, approximate_recall) =
        verify_indexes(&reader, builder.database(), dataset)?;

    Ok(Summary {
        passed: pool_statistics.eviction_errors == 0,
        indexes,
        staged_page_writes,
        cross_process_evictions: pool_statistics.cross_process_evictions,
        eviction_errors: pool_statistics.eviction_errors,
        concurrent_query_count,
        remote_query_count,
        approximate_recall,
        total_seconds: start_time.elapsed().as_secs_f64(),
    })
}

fn start_cluster() -> Result<LocalCluster> {
    let pool_size = POOL_SIZE.to_string();
    let cluster = LocalCluster::create_temporary(ClusterOptions {
        compute_overrides: toml::toml! { buffer.size = pool_size },
        ..ClusterOptions::new(std::env::current_exe()?)
    })?;
    cluster.up()?;
    Ok(cluster)
}

/// Returns the summaries of the builds, and the number of queries that ran meanwhile.
fn rebuild_under_load(
    builder: &Attachment,
    arguments: &DemoArguments,
    dataset: &Dataset,
) -> Result<(Vec<IndexSummary>, u64)> {
    let mut query_processes = (0..arguments.query_processes)
        .map(|_| QueryProcess::spawn(&builder.config().node_directory, arguments.scale))
        .collect::<Result<Vec<_>>>()?;
    query_processes
        .iter_mut()
        .try_for_each(QueryProcess::wait_until_running)?;
    let indexes = Index::ALL
        .into_iter()
        .map(|index| build_index(builder, index, dataset, index.get_row_count(dataset)))
        .collect::<Result<_>>()?;
    let query_count = query_processes
        .into_iter()
        .map(QueryProcess::stop)
        .sum::<Result<u64>>()?;
    Ok((indexes, query_count))
}

fn build_index(
    node: &Attachment,
    index: Index,
    dataset: &Dataset,
    row_count: usize,
) -> Result<IndexSummary> {
    let start_time = Instant::now();
    let progress_bar = create_progress_bar(index, row_count as u64, "rows")?;
    let report = build_relation(
        node.pool(),
        index.get_relation_number(),
        index.estimate_bytes(row_count),
        |pages| index.insert_rows(pages, dataset, row_count, &progress_bar),
    )?;
    Ok(IndexSummary {
        name: index.get_name(),
        row_count: row_count as u64,
        page_count: report.page_count,
        build_seconds: start_time
            .elapsed()
            .saturating_sub(report.publish_time)
            .as_secs_f64(),
        publish_seconds: report.publish_time.as_secs_f64(),
        fence_hold_seconds: report.fence_hold_time.as_secs_f64(),
        commit_lsn: report.commit_lsn,
    })
}

/// Returns the number of exact queries that were checked, and the recall of approximate ones.
fn verify_indexes(
    reader: &Attachment,
    database: DatabaseId,
    dataset: &Dataset,
) -> Result<(u64, f64)> {
    let open_index =
        |index: Index| RemoteRelation::open(reader.pool(), database, index.get_relation_number());
    let mut checked_query_count = 0;
    for (index, query_count) in REMOTE_QUERY_COUNTS {
        let pages = open_index(index)?;
        for seed in create_progress_bar(index, query_count, "queries")?.wrap_iter(0..query_count) {
            index.check_query(&pages, dataset, index.get_row_count(dataset), seed)?;
            checked_query_count += 1;
        }
    }
    Ok((
        checked_query_count,
        measure_recall(&open_index(Index::Vector)?, dataset, RECALL_QUERY_COUNT)?,
    ))
}

fn create_progress_bar(index: Index, length: u64, unit: &'static str) -> Result<ProgressBar> {
    let style =
        ProgressStyle::with_template("      {prefix:<6} [{bar:30}] {human_pos}/{human_len} {msg}")?;
    Ok(ProgressBar::new(length)
        .with_style(style.progress_chars("=> "))
        .with_prefix(index.get_name())
        .with_message(unit)
        .with_finish(ProgressFinish::AndClear))
}
