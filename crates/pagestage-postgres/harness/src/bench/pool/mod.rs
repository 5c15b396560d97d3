//! One server rebuilds the indexes of a large table under traffic, on a pool of builders or locally.
//!
//! Each step is one command on one machine, and stops its server at its end. The operator starts the
//! store and the builders.

mod check;
mod report;
mod run;
mod table;

use std::path::PathBuf;

use anyhow::{Result, ensure};

use self::run::RunRecord;
use self::table::Table;
use super::machine::MachineRecord;
use super::night::{RunningServer, create_output, read_record, write_record};
use super::run_on_all;
use crate::run_directory::drop_privileges;
use crate::{Server, create_command, run_command};

/// A generic plan would lock every partition.
const SETTINGS: &str = "
    listen_addresses = ''
    max_connections = 200
    max_locks_per_transaction = 256
    plan_cache_mode = force_custom_plan
    max_parallel_workers_per_gather = 0
    autovacuum = off";

#[derive(clap::Subcommand)]
pub enum PoolCommand {
    /// Create the server, and load and index a table. A repeated command continues the load.
    Load(LoadOptions),
    /// Rebuild the table's GiST or HNSW indexes under traffic, and write and print a record.
    Run(RunOptions),
    /// Create a standby, and compare each index with its table there.
    Check(CheckOptions),
    /// Print the record of a run, with those that `night record` wrote on other machines.
    Report {
        run: PathBuf,
        machines: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
struct ServerOptions {
    /// The server's directory. For root, it must be writable for the user nobody.
    #[arg(long, value_parser = |text: &str| std::path::absolute(text))]
    directory: PathBuf,
    /// The name of the table, which needs no quotes. A server can have several.
    #[arg(long, default_value = "points")]
    table: String,
    /// A line for postgresql.conf, which later steps keep. Can be repeated.
    #[arg(long)]
    setting: Vec<String>,
}

#[derive(clap::Args)]
struct StoreOptions {
    /// The directory with the server's client.toml.
    #[arg(long, value_parser = |text: &str| std::path::absolute(text))]
    cluster: PathBuf,
    #[arg(long, default_value_t = 0)]
    database: u32,
}

#[derive(clap::Args)]
struct BuildOptions {
    /// The value of pagestage.build_location.
    #[arg(long, default_value = "builder", value_parser = ["builder", "auto", "local"])]
    location: String,
    /// For `load`, the indexes that are created at once. For `run`, `--jobs` of the nightly job.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..))]
    build_jobs: u16,
}

#[derive(clap::Args)]
pub struct LoadOptions {
    #[command(flatten)]
    server: ServerOptions,
    #[command(flatten)]
    store: StoreOptions,
    #[arg(long, value_parser = clap::value_parser!(i32).range(1000..=2_100_000_000))]
    rows: i32,
    /// With at least --rows, the table is not partitioned.
    #[arg(long, default_value_t = 10_000_000, value_parser = clap::value_parser!(i32).range(1000..))]
    partition_rows: i32,
    /// Load vectors of this size for an HNSW index [default: points for a GiST index].
    #[arg(long, value_parser = clap::value_parser!(i32).range(2..=480))]
    dimensions: Option<i32>,
    /// The partitions that are loaded at once.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    jobs: u16,
    #[command(flatten)]
    build: BuildOptions,
}

#[derive(clap::Args)]
pub struct RunOptions {
    #[command(flatten)]
    server: ServerOptions,
    #[command(flatten)]
    build: BuildOptions,
    /// Wait until the pool has this many free job slots.
    #[arg(long, default_value_t = 0)]
    builder_slots: i64,
    /// Transactions per second; 0 for none.
    #[arg(long, default_value_t = 1000)]
    rate: u32,
    #[arg(long, default_value_t = 30)]
    warm_up_seconds: u64,
    /// The traffic after the warm-up and before the job, which serves as the control.
    #[arg(long, default_value_t = 30)]
    control_seconds: u64,
    /// `--deadline` of the nightly job. The report then counts only the rebuilt partitions.
    #[arg(long)]
    deadline: Option<String>,
    #[arg(long)]
    output: PathBuf,
}

#[derive(clap::Args)]
pub struct CheckOptions {
    #[command(flatten)]
    server: ServerOptions,
    #[command(flatten)]
    store: StoreOptions,
    /// The partitions that are checked at once. They should fit shared_buffers together.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    jobs: u16,
    /// The number of standbys that divide the partitions among them.
    #[arg(long, default_value_t = 1)]
    shard_count: usize,
    /// This standby's number, from 0.
    #[arg(long, default_value_t = 0)]
    shard_index: usize,
}

impl PoolCommand {
    pub fn run(&self) -> Result<()> {
        match self {
            Self::Load(options) => load_table(options),
            Self::Run(options) => {
                let output = create_output(&options.output)?;
                drop_privileges()?;
                let server = options
                    .server
                    .start_server(Server::new(options.server.directory.clone())?)?;
                let table =
                    Table::read_definition(&mut server.0.connect()?, &options.server.table)?;
                let record = run::measure_run(&server.0, table, options)?;
                write_record(output, &record)?;
                report::print_report(&record, &[])?;
                server.0.connect()?.run_statement("CHECKPOINT")?;
                let outcome = &record.job.outcome;
                ensure!(
                    ["complete", "deadline"].contains(&&**outcome),
                    "the job's outcome is {outcome}"
                );
                Ok(())
            }
            Self::Check(options) => check_standby(options),
            Self::Report { run, machines } => {
                let machines = run_on_all(machines, |path| {
                    let record: super::night::Record = read_record(path)?;
                    Ok::<(String, MachineRecord), _>((path.display().to_string(), record.machine))
                })?;
                report::print_report(&read_record::<RunRecord>(run)?, &machines)
            }
        }
    }
}

impl ServerOptions {
    fn start_server(&self, mut server: Server) -> Result<RunningServer> {
        server.append_settings(&self.setting.join("\n"))?;
        server.start()?;
        Ok(RunningServer(server))
    }
}

impl StoreOptions {
    /// Runs `pagestage postgres ARGUMENTS`, unless `server` has a data directory. Returns whether it did.
    fn create_data_directory(&self, server: &Server, arguments: &[&str]) -> Result<bool> {
        let is_new = !server.get_data_directory().exists();
        if is_new {
            run_command(
                create_command("pagestage")
                    .args([
                        "postgres",
                        arguments[0],
                        "--database",
                        &self.database.to_string(),
                    ])
                    .args(["--cluster".as_ref(), self.cluster.as_path()])
                    .args(["--pgdata".into(), server.get_data_directory()])
                    .args(&arguments[1..]),
            )?;
        }
        Ok(is_new)
    }
}

fn load_table(options: &LoadOptions) -> Result<()> {
    drop_privileges()?;
    let server = Server::new(options.server.directory.clone())?;
    let arguments = [
        "init",
        "--username=postgres",
        "--",
        "--no-locale",
        "--encoding=UTF8",
        "--auth=trust",
    ];
    if options.store.create_data_directory(&server, &arguments)? {
        server.append_settings(SETTINGS)?;
    }
    let server = options.server.start_server(server)?;
    let mut session = server.0.connect()?;
    let table = Table {
        name: options.server.table.clone(),
        row_count: options.rows,
        partition_row_count: options.partition_rows,
        dimension_count: options.dimensions.unwrap_or(0),
    };
    table.create(&mut session)?;
    let wal_start = session.get_wal_position()?;
    table.load_rows(&server.0, options.jobs.into())?;
    let wal_bytes = session.get_wal_position()? - wal_start;
    // Each builder would otherwise replay the load's last WAL.
    session.run_statement("CHECKPOINT")?;
    table.create_indexes(
        &server.0,
        options.build.build_jobs.into(),
        &options.build.location,
    )?;
    for (name, bytes) in [
        ("The WAL of this load", wal_bytes),
        ("The table", table.sum_sizes(&mut session, "")?),
        (
            "The index of the ids",
            table.sum_sizes(&mut session, "_id")?,
        ),
        (
            "The index of the keys",
            table.sum_sizes(&mut session, "_key")?,
        ),
    ] {
        println!(
            "{name} has {:.1} bytes per row.",
            bytes as f64 / f64::from(table.row_count)
        );
    }
    session.run_statement("CHECKPOINT")
}

fn check_standby(options: &CheckOptions) -> Result<()> {
    let shard = (options.shard_index, options.shard_count);
    ensure!(
        shard.0 < shard.1,
        "--shard-index {} is not below --shard-count {}",
        shard.0,
        shard.1
    );
    drop_privileges()?;
    let server = Server::new(options.server.directory.clone())?;
    ensure!(
        options
            .store
            .create_data_directory(&server, &["restore", "--standby"])?,
        "{:?} exists, and could be behind the primary",
        server.get_data_directory()
    );
    let server = options.server.start_server(server)?;
    let mut session = server.0.connect()?;
    crate::retry_until_ok(|| {
        let lag_bytes = session.get_statistic("replay_lag_bytes")?;
        ensure!(lag_bytes == 0, "the standby lags by {lag_bytes} bytes");
        Ok(())
    })?;
    let table = Table::read_definition(&mut session, &options.server.table)?;
    check::check_table(&server.0, &table, options.jobs.into(), shard)?;
    let data_directory = server.0.get_data_directory();
    drop(server);
    Ok(std::fs::remove_dir_all(data_directory)?)
}
