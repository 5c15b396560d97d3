//! The `pagestage fault` commands.

use std::fs::DirBuilder;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use pagestage_client::StoreClient;
use pagestage_cluster::{ClusterLayout, ConfigFile, Node, load_client_config};
use pagestage_proto::duration::parse_duration;
use pagestage_proto::{DatabaseId, ReadPoint};
use serde::{Deserialize, Serialize};

use crate::check::{CheckOptions, CheckReport, Property, check_history};
use crate::faults::RunOptions;
use crate::faults::parallel::run_in_parallel;
use crate::faults::report::RunReport;
use crate::faults::schedule::run_schedule;
use crate::faults::sweep::{crash_at_point, list_points};
use crate::history::{Operation, read_history};
use crate::load::{Load, LoadConfig, list_relation_numbers, run_client};

const SUPERVISION_INTERVAL: Duration = Duration::from_millis(20);

/// The subcommands of `pagestage fault`.
#[derive(Debug, clap::Subcommand)]
pub enum FaultCommand {
    /// Run seeded fault schedules on temporary clusters under load, and check each history
    Run {
        /// One seed, or a range such as 0..1000 that excludes its end
        #[arg(long, default_value = "0..20", value_parser = parse_seeds)]
        seeds: Range<u64>,
        /// The number of faults in each schedule
        #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(..=100_000))]
        faults: u32,
        /// Use six voters in three zones for an even seed, and four voters for an odd one. Each
        /// schedule then starts with a dead zone or node plus further failures
        #[arg(long)]
        extra_voters: bool,
        #[command(flatten)]
        arguments: RunArguments,
    },
    /// Crash at every named fault point under load, and check each history
    Sweep {
        /// Only the points whose names start with this
        #[arg(
            long,
            value_name = "PREFIX",
            default_value = "",
            hide_default_value = true
        )]
        points: String,
        #[command(flatten)]
        arguments: RunArguments,
    },
    /// Run clients that record every call, on a compute node of a running test cluster
    Load(LoadArguments),
    /// Check a recorded history against the promises
    Check(CheckArguments),
    #[command(hide = true)]
    Client { task: String },
}

/// Arguments of `pagestage fault run` and `pagestage fault sweep`.
#[derive(Debug, clap::Args)]
pub struct RunArguments {
    /// The number of clusters that run at once [default: half of the CPU cores]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1024))]
    jobs: Option<u16>,
    /// The parent of the temporary clusters [default: $TMPDIR]
    #[arg(long = "dir", value_name = "DIRECTORY")]
    temporary_parent: Option<PathBuf>,
    /// Keep the logs, history and data of each failed run in a new subdirectory of this
    #[arg(long = "output", value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
    /// How long a cluster without faults may make no progress
    #[arg(long, default_value = "1m", value_parser = parse_duration)]
    timeout: Duration,
}

impl RunArguments {
    fn run_jobs<T>(
        self,
        inputs: impl Iterator<Item = T> + Send,
        json_output: bool,
        run: impl Fn(T, &RunOptions) -> Result<RunReport> + Sync,
    ) -> Result<ExitCode> {
        let job_count = self.jobs.map_or(
            std::thread::available_parallelism()?.get().div_ceil(2),
            usize::from,
        );
        let options = RunOptions {
            executable: std::env::current_exe()?,
            temporary_parent: self.temporary_parent,
            output_directory: self.output_directory,
            timeout: self.timeout,
        };
        let summary = run_in_parallel(inputs, job_count, |input| run(input, &options))?;
        print_report(&summary, summary.failed_runs.is_empty(), json_output)
    }
}

fn parse_seeds(text: &str) -> Result<Range<u64>> {
    let seeds = match text.split_once("..") {
        Some((start, end)) => start.parse()?..end.parse()?,
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1))?,
    };
    ensure!(!seeds.is_empty(), "the range is empty");
    Ok(seeds)
}

/// Arguments of `pagestage fault load`.
#[derive(Debug, clap::Args)]
pub struct LoadArguments {
    /// The directory with the cluster's client.toml and the compute node's configuration file
    #[arg(long, value_name = "DIRECTORY")]
    cluster: PathBuf,
    /// The database whose compute node runs on this machine
    #[arg(long)]
    database: DatabaseId,
    /// The directory for the history. Every load on the database must use the same one
    #[arg(long, value_name = "DIRECTORY")]
    history: PathBuf,
    /// How long the load runs
    #[arg(long, default_value = "1m", value_parser = parse_duration)]
    duration: Duration,
    /// How long the clients may then take to complete one more iteration
    #[arg(long, default_value = "2m", value_parser = parse_duration)]
    timeout: Duration,
    /// The size of the largest build, in 8 KiB pages
    #[arg(long, default_value_t = 1024, value_parser = clap::value_parser!(u32).range(1..=1 << 20))]
    max_build_pages: u32,
    /// The mean time between two iterations of a client
    #[arg(long, default_value = "50ms", value_parser = parse_duration)]
    think_time: Duration,
    /// The seed of the clients' choices
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

/// Arguments of `pagestage fault check`.
#[derive(Debug, clap::Args)]
pub struct CheckArguments {
    /// The history of one or more stopped loads. Subdirectories are included
    #[arg(long, value_name = "DIRECTORY")]
    history: PathBuf,
    /// Also read the final state from every replica, and inspect a local cluster's directories
    #[arg(long, value_name = "DIRECTORY")]
    cluster: Option<PathBuf>,
    /// A staging directory that must be empty
    #[arg(long, value_name = "DIRECTORY")]
    staging: Vec<PathBuf>,
    /// A store node's data directory to search for unlogged pages and aborted builds
    #[arg(long, value_name = "DIRECTORY")]
    store_data: Vec<PathBuf>,
    /// A bound on the difference between the clocks of the machines that recorded the history
    #[arg(long, default_value = "1s", value_parser = parse_duration)]
    clock_skew: Duration,
    /// How long one read, or the deletion of files, may take
    #[arg(long, default_value = "2m", value_parser = parse_duration)]
    timeout: Duration,
}

/// Runs `command` and prints its report. The exit code is 1 if it found a violation.
pub fn run_command(command: FaultCommand, json_output: bool) -> Result<ExitCode> {
    let report = match command {
        FaultCommand::Client { task } => return run_client(&serde_json::from_str(&task)?),
        FaultCommand::Run {
            seeds,
            faults,
            extra_voters,
            arguments,
        } => {
            return arguments.run_jobs(seeds, json_output, |seed, options| {
                run_schedule(seed, faults, extra_voters, options)
            });
        }
        FaultCommand::Sweep {
            points: prefix,
            arguments,
        } => {
            let mut points = list_points();
            points.retain(|point| point.starts_with(&prefix));
            ensure!(!points.is_empty(), "no fault point starts with {prefix:?}");
            return arguments.run_jobs(points.into_iter(), json_output, crash_at_point);
        }
        FaultCommand::Load(arguments) => run_load(arguments)?,
        FaultCommand::Check(arguments) => run_check(arguments)?,
    };
    print_report(&report, report.violation_count == 0, json_output)
}

fn print_report(
    report: &(impl Serialize + ToString),
    is_success: bool,
    json_output: bool,
) -> Result<ExitCode> {
    let output = if json_output {
        serde_json::to_string(report)?
    } else {
        report.to_string()
    };
    match writeln!(io::stdout(), "{output}") {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(if is_success {
            ExitCode::SUCCESS
        } else {
            ExitCode::FAILURE
        }),
    }
}

fn create_load_config(arguments: &LoadArguments) -> Result<LoadConfig> {
    #[derive(Deserialize)]
    struct NodeFile {
        node_directory: PathBuf,
    }
    let node = Node::Compute(arguments.database.0 as usize);
    let file = ConfigFile::read(&arguments.cluster.join(node.get_config_file_name()))?;
    let NodeFile { mut node_directory } = file.deserialize()?;
    file.resolve_path(&mut node_directory);
    Ok(LoadConfig {
        cluster_directory: arguments.cluster.clone(),
        node_directory,
        history_directory: arguments.history.clone(),
        database: arguments.database,
        seed: arguments.seed,
        max_build_pages: arguments.max_build_pages,
        think_time: arguments.think_time,
        sync_history: true,
    })
}

/// The load would replace relations that it did not create, and the checker could not explain them.
fn check_relation_ownership(config: &LoadConfig) -> Result<()> {
    let mut client = StoreClient::new(&load_client_config(&config.cluster_directory)?)?;
    let history = read_history(&config.history_directory)?;
    if history.iter().any(|event| {
        event.database == config.database && matches!(event.operation, Operation::LookupLocal(_))
    }) {
        return Ok(());
    }
    for number in list_relation_numbers() {
        ensure!(
            client
                .lookup_relation(config.database, number, ReadPoint::Latest)?
                .1
                .is_none(),
            "database {} already has relation {number}, and {} has no history of it",
            config.database,
            config.history_directory.display()
        );
    }
    Ok(())
}

fn run_load(arguments: LoadArguments) -> Result<CheckReport> {
    let config = create_load_config(&arguments)?;
    let created = DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(&arguments.history);
    created.with_context(|| format!("cannot create {}", arguments.history.display()))?;
    check_relation_ownership(&config)?;
    let mut load = Load::new(&std::env::current_exe()?, &config, Vec::new(), None);
    let (start_time, mut report) = (Instant::now(), CheckReport::default());
    while !load.list_unfinished_clients().is_empty()
        && start_time.elapsed() < arguments.duration.saturating_add(arguments.timeout)
    {
        if start_time.elapsed() >= arguments.duration {
            load.request_stop();
        }
        load.restart_clients()?;
        std::thread::sleep(SUPERVISION_INTERVAL);
    }
    for client in load.list_unfinished_clients() {
        report.add_violation(
            Property::Liveness,
            format!("{client} made no progress in {:?}", arguments.timeout),
        );
    }
    drop(load);
    report.add_count(
        "operations_recorded",
        read_history(&arguments.history)?.len(),
    );
    Ok(report)
}

fn run_check(arguments: CheckArguments) -> Result<CheckReport> {
    let mut options = CheckOptions {
        cluster_directory: arguments.cluster,
        staging_directories: arguments.staging,
        store_directories: arguments.store_data,
        clock_skew: arguments.clock_skew,
        timeout: arguments.timeout,
        ..CheckOptions::default()
    };
    if let Some(directory) = options
        .cluster_directory
        .as_deref()
        .filter(|directory| ClusterLayout::exists(directory))
    {
        options.add_node_directories(&ClusterLayout::open(directory)?);
    }
    let mut report = CheckReport::default();
    check_history(&arguments.history, &options, &mut report)?;
    Ok(report)
}
