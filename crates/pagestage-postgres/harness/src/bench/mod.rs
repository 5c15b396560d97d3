//! Compares index rebuilds, queries and bulk operations in the store with stock PostgreSQL.

pub mod backup;
mod bulk_writes;
mod deployment;
mod machine;
pub mod night;
mod operations;
pub mod pages;
mod partitions;
mod phases;
pub mod pool;
mod rebuild;
mod report;

use std::path::PathBuf;

use anyhow::Result;
use clap::ValueEnum;

use self::deployment::Configuration;
use self::operations::Operation;
use self::report::Report;
use crate::dataset::{self, IndexKind};

#[derive(clap::Args)]
pub struct BenchOptions {
    /// Indexes to rebuild. Without this option and --operations: all of both.
    #[arg(long, value_delimiter = ',')]
    indexes: Vec<IndexKind>,
    /// Other operations to time.
    #[arg(long, value_delimiter = ',')]
    operations: Vec<Operation>,
    /// Configurations to compare. Ratios are to the first.
    #[arg(long, value_delimiter = ',', default_value = "stock,staged")]
    configurations: Vec<Configuration>,
    /// The directory that `pagestage cluster init` wrote for a running store, readable by the
    /// server's user [default: start a store on this machine].
    #[arg(long)]
    cluster: Option<PathBuf>,
    /// With --cluster, the database of the first configuration that uses the store. Each takes the
    /// next one, which must be empty and have its `compute-N` directory.
    #[arg(long, default_value_t = 0, requires = "cluster")]
    first_database: u32,
    /// The network (CIDR) of the two standbys of `standbys`, which you start there. The server
    /// listens on port 5432 and trusts replication connections from it [default: start them on
    /// this machine].
    #[arg(long)]
    standby_network: Option<String>,
    #[command(flatten)]
    dataset: DatasetOptions,
    #[command(flatten)]
    partitions: partitions::PartitionOptions,
    #[arg(long, default_value = "128MB")]
    shared_buffers: String,
    /// A line for postgresql.conf. Can be repeated.
    #[arg(long)]
    setting: Vec<String>,
    /// Transactions per second on the indexed table during a rebuild; 0 for none.
    #[arg(long, default_value_t = 1000)]
    rate: u32,
    /// Runs of each index and operation in each configuration. The configurations alternate.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    repeats: u32,
}

#[derive(Clone, clap::Args)]
struct DatasetOptions {
    /// Rows of the spatial table, and of the tables of `--operations load,scans,parallel-load,updates`.
    #[arg(long, default_value_t = 2_000_000, value_parser = clap::value_parser!(u32).range(1000..))]
    places: u32,
    /// Rows of the vector table.
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(1000..))]
    embeddings: u32,
    /// Dimensions of each vector.
    #[arg(long, default_value_t = dataset::DEFAULT_DIMENSION_COUNT)]
    dimensions: u32,
    /// Seed of the tables' contents, from -1 to 1.
    #[arg(long, default_value_t = dataset::DEFAULT_SEED)]
    seed: f64,
}

/// The name and the value of each figure of one run.
type Figures = Vec<(String, f64)>;

pub fn run_bench(options: &BenchOptions) -> Result<()> {
    let (indexes, operations) = match (&options.indexes[..], &options.operations[..]) {
        ([], []) => (IndexKind::value_variants(), Operation::value_variants()),
        selection => selection,
    };
    let mut deployments = deployment::start_deployments(options)?;
    let mut report = Report::new(options.configurations.iter().copied().map(format_value));
    if !indexes.is_empty() {
        eprintln!("Loading the tables");
        run_on_all(&deployments, |deployment| {
            rebuild::create_tables(&deployment.server, &options.dataset, indexes)
        })?;
    }
    for &index in indexes {
        run_on_all(&deployments, |deployment| {
            let mut session = deployment.server.connect()?;
            index.create_index(&mut session).map(drop)
        })?;
        report.measure_case(&format_value(index), options.repeats, |column| {
            rebuild::measure_rebuild(&deployments[column].server, index, options.rate)
        })?;
        run_on_all(&deployments, |deployment| {
            index.drop_index(&mut deployment.server.connect()?)
        })?;
    }
    for &operation in operations {
        report.measure_case(&format_value(operation), options.repeats, |column| {
            operation.measure(&mut deployments[column], options)
        })?;
    }
    report.print_table();
    Ok(())
}

/// Runs `step` on all `items` at once, and returns its results in their order.
fn run_on_all<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    step: impl Fn(T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = (items.into_iter())
            .map(|item| scope.spawn(|| step(item)))
            .collect();
        (threads.into_iter())
            .map(|thread| thread.join().expect("a step does not panic"))
            .collect()
    })
}

fn format_value(value: impl ValueEnum) -> String {
    value
        .to_possible_value()
        .map(|value| value.get_name().to_owned())
        .unwrap_or_default()
}
