//! Compares index build time and foreground latency of four server configurations.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use clap::ValueEnum;

use crate::dataset::{self, IndexKind, NeighborQuery};
use crate::{Pgbench, RunDirectory, Server, Testbed, retry_until_ok, run_command};

/// Traffic runs this long before each build, to measure the latency without one.
const CONTROL_INTERVAL: Duration = Duration::from_secs(2);
const WARM_UP_INTERVAL: Duration = Duration::from_secs(1);
const MIN_RECALL: f64 = 0.7;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
enum Configuration {
    /// Without the extension, on local disk.
    Stock,
    /// Like `stock`, with two synchronous standbys.
    Standbys,
    /// In the store, with `pagestage.staging = off`.
    StagingOff,
    /// In the store, with default settings.
    Staged,
}

#[derive(clap::Args)]
pub struct BenchOptions {
    /// Indexes to build [default: all].
    #[arg(long, value_delimiter = ',')]
    indexes: Vec<IndexKind>,
    /// Configurations to compare [default: all].
    #[arg(long, value_delimiter = ',')]
    configurations: Vec<Configuration>,
    /// Rows of the spatial table.
    #[arg(long, default_value_t = 2_000_000)]
    places: u32,
    /// Rows of the vector table.
    #[arg(long, default_value_t = 100_000)]
    embeddings: u32,
    /// Seed of the tables' contents, from -1 to 1.
    #[arg(long, default_value_t = dataset::DEFAULT_SEED)]
    seed: f64,
    /// Measure REINDEX INDEX CONCURRENTLY, which includes dropping the old index.
    #[arg(long)]
    reindex: bool,
    #[arg(long, default_value = "32MB")]
    shared_buffers: String,
    /// A line for postgresql.conf. Can be repeated.
    #[arg(long)]
    setting: Vec<String>,
    /// pgbench transactions per second; 0 for no pgbench. Each rate is measured.
    #[arg(long, default_value = "500", value_delimiter = ',')]
    rate: Vec<u32>,
    /// Builds of each index in each configuration. The configurations alternate.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    repeats: u32,
}

/// The running servers of one configuration.
struct Deployment {
    primary: Server,
    _directory: RunDirectory,
}

struct Sample {
    seconds: f64,
    index_megabytes: f64,
    wal_megabytes: f64,
    control_p99_ms: f64,
    build_p99_ms: f64,
    /// NaN without a publish, like `publish_p99_ms`.
    publish_seconds: f64,
    publish_p99_ms: f64,
}

pub fn run_bench(options: &BenchOptions) -> Result<()> {
    let mut deployments = Vec::new();
    for &configuration in select_values(&options.configurations) {
        eprintln!("Loading the tables of {}", format_value(configuration));
        deployments.push((configuration, start_deployment(configuration, options)?));
    }
    let queries = dataset::prepare_neighbor_queries(&mut deployments[0].1.primary.connect()?)?;
    let mut samples: BTreeMap<_, Vec<Sample>> = BTreeMap::new();
    for &index in select_values(&options.indexes) {
        let rates = (0..options.repeats).flat_map(|_| &options.rate);
        for (&rate, (configuration, deployment)) in
            rates.flat_map(|rate| std::iter::repeat(rate).zip(&deployments))
        {
            let sample =
                measure_build(&deployment.primary, index, &queries, rate, options.reindex)?;
            eprintln!(
                "{} on {}: {:.2} s",
                format_value(index),
                format_value(*configuration),
                sample.seconds
            );
            samples
                .entry((index, rate, *configuration))
                .or_default()
                .push(sample);
        }
    }
    print_report(&samples);
    Ok(())
}

fn select_values<T: ValueEnum>(selection: &[T]) -> &[T] {
    if selection.is_empty() {
        T::value_variants()
    } else {
        selection
    }
}

fn format_value(value: impl ValueEnum) -> String {
    value
        .to_possible_value()
        .map(|value| value.get_name().to_owned())
        .unwrap_or_default()
}

fn start_deployment(configuration: Configuration, options: &BenchOptions) -> Result<Deployment> {
    let settings = format!(
        "shared_buffers = {}\nautovacuum = off\nlog_line_prefix = '%n '\n{}",
        options.shared_buffers,
        options.setting.join("\n")
    );
    let (primary, directory) = match configuration {
        Configuration::Stock | Configuration::Standbys => {
            let directory = RunDirectory::create()?;
            let mut server = Server::initialize(directory.get_path().join("server"))?;
            server.append_settings(&settings)?;
            server.start()?;
            (server, directory)
        }
        Configuration::StagingOff | Configuration::Staged => {
            let is_staged = configuration == Configuration::Staged;
            let mut testbed =
                Testbed::create(&format!("{settings}\npagestage.staging = {is_staged}"))?;
            testbed.start_server()?;
            (testbed.server, testbed.directory)
        }
    };
    dataset::create_tables(
        &mut primary.connect()?,
        options.places,
        options.embeddings,
        options.seed,
    )?;
    Pgbench::create_tables(&primary, 10)?;
    if configuration == Configuration::Standbys {
        add_standbys(&primary, &directory)?;
    }
    Ok(Deployment {
        primary,
        _directory: directory,
    })
}

fn add_standbys(primary: &Server, directory: &RunDirectory) -> Result<()> {
    primary.append_settings("synchronous_standby_names = 'ANY 2 (*)'")?;
    primary
        .connect()?
        .run_statement("SELECT pg_reload_conf()")?;
    for name in ["standby_1", "standby_2"] {
        let mut standby = Server::new(directory.get_path().join(name))?;
        let arguments = [
            "--write-recovery-conf",
            "--checkpoint=fast",
            "--create-slot",
            "--slot",
            name,
            "--pgdata",
        ];
        run_command(
            primary
                .create_client_command("pg_basebackup")
                .args(arguments)
                .arg(standby.get_data_directory()),
        )?;
        standby.start()?;
    }
    retry_until_ok(|| {
        let standby_count = primary
            .connect()?
            .count_rows("pg_stat_replication WHERE sync_state = 'quorum'")?;
        ensure!(
            standby_count == 2,
            "only {standby_count} standbys are synchronous"
        );
        Ok(())
    })
}

fn measure_build(
    server: &Server,
    index: IndexKind,
    queries: &[NeighborQuery],
    rate: u32,
    is_reindex: bool,
) -> Result<Sample> {
    let mut session = server.connect()?;
    if is_reindex {
        index.create_index(&mut session)?;
    }
    session.run_statement("SET log_min_messages = debug1")?;
    session.run_script("VACUUM pgbench_branches, pgbench_tellers; CHECKPOINT")?;
    let pgbench = (rate > 0)
        .then(|| Pgbench::start(server, rate))
        .transpose()?;
    let control_start = SystemTime::now() + WARM_UP_INTERVAL;
    std::thread::sleep(WARM_UP_INTERVAL + CONTROL_INTERVAL);
    let wal_start = session.get_wal_position()?;
    let build = if is_reindex {
        index.rebuild_index(&mut session)?
    } else {
        index.create_index(&mut session)?
    };
    let wal_bytes = session.get_wal_position()? - wal_start;
    let traffic = pgbench.map(Pgbench::stop).transpose()?;
    let compute_p99_ms = |interval: &_| {
        traffic
            .as_ref()
            .map_or(f64::NAN, |traffic| traffic.compute_p99_ms(interval))
    };
    if index.is_approximate() {
        let recall = index.measure_recall(&mut session, queries)?;
        ensure!(
            recall >= MIN_RECALL,
            "recall {recall} of {index:?} is below {MIN_RECALL}"
        );
    } else {
        index.compare_with_table(&mut session)?;
    }
    index.drop_index(&mut session)?;
    let (publish_seconds, publish_p99_ms) = find_last_publish(&server.read_log()).map_or(
        (f64::NAN, f64::NAN),
        |(end_time, duration)| {
            (
                duration.as_secs_f64(),
                compute_p99_ms(&(end_time - duration..end_time)),
            )
        },
    );
    Ok(Sample {
        seconds: build.seconds,
        index_megabytes: build.index_bytes as f64 / 1e6,
        wal_megabytes: wal_bytes as f64 / 1e6,
        control_p99_ms: compute_p99_ms(&(control_start..build.interval.start)),
        build_p99_ms: compute_p99_ms(&build.interval),
        publish_seconds,
        publish_p99_ms,
    })
}

/// Returns the end and the duration of the last publish in a server log.
fn find_last_publish(log: &str) -> Option<(SystemTime, Duration)> {
    let line = log
        .lines()
        .rfind(|line| line.contains("DEBUG:  pagestage: build"))?;
    let end_seconds = line.split_once(' ')?.0.parse().ok()?;
    let duration_text = line.rsplit_once(' ')?.1;
    let seconds = [("µs", 1e-6), ("ms", 1e-3), ("s", 1.0)]
        .into_iter()
        .find_map(|(unit, factor)| {
            Some(duration_text.strip_suffix(unit)?.parse::<f64>().ok()? * factor)
        })?;
    Some((
        SystemTime::UNIX_EPOCH + Duration::from_secs_f64(end_seconds),
        Duration::from_secs_f64(seconds),
    ))
}

/// Prints a Markdown table of medians, with the worst run in parentheses.
fn print_report(samples: &BTreeMap<(IndexKind, u32, Configuration), Vec<Sample>>) {
    println!(
        "| Index | Rate | Configuration | Size, MB | Build, s | Publish, s | p99 before, ms | p99 in build, ms | p99 in publish, ms | WAL, MB |"
    );
    println!("|---|---|---|---|---|---|---|---|---|---|");
    for (&(index, rate, configuration), samples) in samples {
        let summarize_field = |get_field: fn(&Sample) -> f64| {
            let mut values: Vec<_> = samples.iter().map(get_field).collect();
            values.sort_by(f64::total_cmp);
            (values[values.len() / 2], values[values.len() - 1])
        };
        let (seconds, worst_seconds) = summarize_field(|sample| sample.seconds);
        let (p99, worst_p99) = summarize_field(|sample| sample.build_p99_ms);
        let (publish_seconds, _) = summarize_field(|sample| sample.publish_seconds);
        let (publish_p99, worst_publish_p99) = summarize_field(|sample| sample.publish_p99_ms);
        let row = format!(
            "| {} | {rate} | {} | {:.0} | {seconds:.3} ({worst_seconds:.3}) | {publish_seconds:.3} | {:.1} | {p99:.1} ({worst_p99:.1}) | {publish_p99:.1} ({worst_publish_p99:.1}) | {:.0} |",
            format_value(index),
            format_value(configuration),
            summarize_field(|sample| sample.index_megabytes).0,
            summarize_field(|sample| sample.control_p99_ms).0,
            summarize_field(|sample| sample.wal_megabytes).0,
        );
        println!("{}", row.replace(" (NaN)", "").replace("NaN", "-"));
    }
}
