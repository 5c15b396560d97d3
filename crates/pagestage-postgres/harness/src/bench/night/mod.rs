//! Many servers rebuild an index at the same time, under traffic.
//!
//! Each machine runs the same steps for its own servers. They share only the start time, and the
//! report combines their records.

mod plot;
mod report;
mod series;
mod usage;

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{SigSet, Signal};
use serde::{Deserialize, Serialize};

use super::machine::MachineRecord;
use super::phases::{Timeline, rebuild_with_timeline};
use super::{DatasetOptions, rebuild, run_on_all};
use crate::dataset::{BuildMeasurement, IndexKind};
use crate::run_directory::drop_privileges;
use crate::testbed::create_store_tablespace;
use crate::{Pgbench, Server, TrafficReport};

/// The traffic before the start time that serves as the control.
const CONTROL_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub enum NightCommand {
    /// Create servers with their tables and indexes, and stop them.
    Load(LoadOptions),
    /// Start the servers, rebuild an index on each under traffic, check it, and write a record.
    Run(RunOptions),
    /// Record the counters of a machine that has no server.
    Record(RecordOptions),
    /// Print where the time went, from the records of all machines.
    Report {
        #[arg(required = true)]
        records: Vec<PathBuf>,
        /// Also write an SVG of each server's p99 and progress.
        #[arg(long)]
        plot: Option<PathBuf>,
    },
    /// Run several nights on a temporary store on this machine, and report on the servers that do not
    /// rebuild and on the use of disk, memory and descriptors.
    Series(series::SeriesOptions),
}

#[derive(clap::Args)]
struct ServerOptions {
    /// The parent of the servers' directories. For root, it must be writable for the user nobody.
    #[arg(long, value_parser = |text: &str| std::path::absolute(text))]
    directory: PathBuf,
    /// The store database of each server on this machine.
    #[arg(long, value_delimiter = ',', required = true)]
    databases: Vec<u32>,
    /// Use the unpatched server, on local disk.
    #[arg(long)]
    stock: bool,
}

#[derive(clap::Args)]
pub struct LoadOptions {
    #[command(flatten)]
    servers: ServerOptions,
    /// The directory with a server's client.toml. `{database}` stands for its number.
    #[arg(long, required_unless_present = "stock", conflicts_with = "stock")]
    #[arg(value_parser = |text: &str| std::path::absolute(text))]
    cluster: Option<PathBuf>,
    #[arg(long, value_delimiter = ',', default_value = "gist-sorted")]
    indexes: Vec<IndexKind>,
    #[command(flatten)]
    dataset: DatasetOptions,
    /// A line for postgresql.conf. Can be repeated.
    #[arg(long)]
    setting: Vec<String>,
}

#[derive(clap::Args)]
pub struct RunOptions {
    #[command(flatten)]
    servers: ServerOptions,
    #[arg(long, default_value = "gist-sorted")]
    index: IndexKind,
    /// Transactions per second on each server.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// When the rebuilds start, in Unix seconds. The traffic must run 10 s before that [default: as
    /// soon as it has].
    #[arg(long, value_parser = parse_unix_time)]
    start_time: Option<SystemTime>,
    /// Continue the traffic until then, in Unix seconds, so that early servers still load the store
    /// while the last ones rebuild [default: until this machine's last rebuild ends].
    #[arg(long, value_parser = parse_unix_time)]
    end_time: Option<SystemTime>,
    #[arg(long)]
    output: PathBuf,
}

#[derive(clap::Args)]
pub struct RecordOptions {
    /// In Unix seconds [default: at SIGTERM].
    #[arg(long, value_parser = parse_unix_time)]
    end_time: Option<SystemTime>,
    /// A directory on the file system whose used space is recorded.
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    #[arg(long)]
    output: PathBuf,
}

/// All measurements of one machine.
#[derive(Serialize, Deserialize)]
pub(super) struct Record {
    pub machine: MachineRecord,
    servers: Vec<ServerRecord>,
}

#[derive(Serialize, Deserialize)]
struct ServerRecord {
    database: u32,
    row_count: i32,
    table_bytes: i64,
    build: BuildMeasurement,
    timeline: Timeline,
    /// The time for which the rebuilding process ran, and waited for a CPU.
    cpu_seconds: f64,
    run_queue_seconds: f64,
    traffic: TrafficReport,
}

impl NightCommand {
    pub fn run(&self) -> Result<()> {
        match self {
            Self::Load(options) => {
                drop_privileges()?;
                let databases = &options.servers.databases;
                run_on_all(databases, |&database| load_server(options, database)).map(drop)
            }
            Self::Run(options) => run_night(options),
            Self::Record(options) => record_machine(options),
            Self::Report { records, plot } => report::print_report(
                &run_on_all(records, |path| read_record(path))?,
                plot.as_deref(),
            ),
            Self::Series(options) => series::run_series(options),
        }
    }
}

fn parse_unix_time(text: &str) -> Result<SystemTime> {
    Ok(SystemTime::UNIX_EPOCH + Duration::from_secs(text.parse()?))
}

pub(super) fn create_output(path: &Path) -> Result<BufWriter<File>> {
    let file = File::create(path).with_context(|| format!("cannot create {path:?}"))?;
    Ok(BufWriter::new(file))
}

pub(super) fn write_record(mut output: BufWriter<File>, record: &impl Serialize) -> Result<()> {
    serde_json::to_writer(&mut output, record)?;
    Ok(output.flush()?)
}

pub(super) fn read_record<T: serde::de::DeserializeOwned>(path: &Path) -> Result<T> {
    let contents = fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
    serde_json::from_slice(&contents).with_context(|| format!("cannot parse {path:?}"))
}

fn record_machine(options: &RecordOptions) -> Result<()> {
    let signals = SigSet::from(Signal::SIGTERM);
    signals.thread_block()?;
    let signal_waiter = std::thread::spawn(move || signals.wait());
    let output = create_output(&options.output)?;
    let machine = MachineRecord::record_until(&options.directory, || {
        signal_waiter.is_finished()
            || options
                .end_time
                .is_some_and(|time| SystemTime::now() > time)
    })?;
    let servers = Vec::new();
    write_record(output, &Record { machine, servers })
}

fn sleep_until(time: SystemTime) {
    std::thread::sleep(time.duration_since(SystemTime::now()).unwrap_or_default());
}

impl ServerOptions {
    fn get_server_directory(&self, database: u32) -> PathBuf {
        self.directory.join(format!("server-{database}"))
    }

    fn start_server(&self, database: u32) -> Result<RunningServer> {
        let mut server = RunningServer(Server::new(self.get_server_directory(database))?);
        if self.stock {
            server.0.use_unpatched_program();
        }
        (server.0.start())
            .with_context(|| format!("cannot start the server of database={database}"))?;
        Ok(server)
    }
}

/// Stops its server when it is dropped, so also after a failure.
pub(super) struct RunningServer(pub Server);

impl Drop for RunningServer {
    fn drop(&mut self) {
        if let Err(error) = self.0.stop() {
            eprintln!(
                "cannot stop the server in {:?}: {error:#}",
                self.0.get_directory()
            );
        }
    }
}

fn load_server(options: &LoadOptions, database: u32) -> Result<()> {
    let server = Server::initialize_with_checksums(options.servers.get_server_directory(database))?;
    server.append_settings("autovacuum = off")?;
    if let Some(cluster) = &options.cluster {
        server.append_settings(&format!(
            "shared_preload_libraries = pagestage\npagestage.database = {database}
             pagestage.cluster = '{}'",
            (cluster.to_string_lossy()).replace("{database}", &database.to_string())
        ))?;
    }
    server.append_settings(&options.setting.join("\n"))?;
    let server = options.servers.start_server(database)?;
    if options.cluster.is_some() {
        create_store_tablespace(&server.0)?;
    }
    rebuild::create_tables(&server.0, &options.dataset, &options.indexes)?;
    let mut session = server.0.connect()?;
    (options.indexes.iter()).try_for_each(|index| index.create_index(&mut session).map(drop))
}

fn run_night(options: &RunOptions) -> Result<()> {
    let output = create_output(&options.output)?;
    drop_privileges()?;
    let databases = &options.servers.databases;
    let servers = run_on_all(databases, |&database| {
        options.servers.start_server(database)
    })?;
    let mut loads = run_on_all(&servers, |server| {
        Traffic::start(&server.0, options.index, options.rate)
    })?;
    let min_start_time = SystemTime::now() + CONTROL_INTERVAL;
    let start_time = options.start_time.unwrap_or(min_start_time);
    ensure!(
        start_time >= min_start_time,
        "the traffic started less than {CONTROL_INTERVAL:?} before --start-time"
    );

    let is_finished = AtomicBool::new(false);
    let mut record = std::thread::scope(|scope| -> Result<Record> {
        let recorder = scope.spawn(|| {
            MachineRecord::record_until(&options.servers.directory, || is_finished.load(SeqCst))
        });
        let servers = run_on_all(servers.iter().zip(databases), |(server, &database)| {
            measure_server(&server.0, database, options.index, start_time)
        });
        sleep_until(options.end_time.unwrap_or(start_time));
        is_finished.store(true, SeqCst);
        Ok(Record {
            machine: recorder.join().expect("recording does not panic")?,
            servers: servers?,
        })
    })?;
    for (server, traffic) in (record.servers.iter_mut()).zip(run_on_all(&mut loads, Traffic::stop)?)
    {
        server.traffic = traffic;
    }
    // The checks can take longer than the night, and a record helps to explain their failure.
    write_record(output, &record)?;

    run_on_all(loads.iter().zip(&record.servers), |(load, record)| {
        load.check_results(&record.traffic)
    })
    .map(drop)
}

/// The traffic of one server on the table of `index`.
struct Traffic<'a> {
    server: &'a Server,
    index: IndexKind,
    initial_update_count: i64,
    pgbench: Option<Pgbench>,
}

impl<'a> Traffic<'a> {
    fn start(server: &'a Server, index: IndexKind, rate: u32) -> Result<Self> {
        let (mut session, table) = (server.connect()?, index.get_table());
        let initial_update_count = rebuild::count_updates(&mut session, table)?;
        let scripts = rebuild::create_scripts(&mut session, table)?;
        let pgbench = Pgbench::start_scripts(server, Pgbench::CLIENT_COUNT, Some(rate), &scripts)?;
        Ok(Self {
            server,
            index,
            initial_update_count,
            pgbench: Some(pgbench),
        })
    }

    fn stop(&mut self) -> Result<TrafficReport> {
        self.pgbench
            .take()
            .context("the traffic is stopped")?
            .stop()
    }

    /// `report` is the result of [`Self::stop`].
    fn check_results(&self, report: &TrafficReport) -> Result<()> {
        let update_count = report.select_script(1).count_transactions() as i64;
        let expected_update_count = self.initial_update_count + update_count;
        rebuild::check_results(
            &mut self.server.connect()?,
            self.index,
            expected_update_count,
        )
        .with_context(|| format!("the check of {:?} failed", self.server.get_directory()))
    }
}

/// Rebuilds `index` at `start_time`. The record has no traffic yet.
fn measure_server(
    server: &Server,
    database: u32,
    index: IndexKind,
    start_time: SystemTime,
) -> Result<ServerRecord> {
    let (mut session, table) = (server.connect()?, index.get_table());
    let process = procfs::process::Process::new(session.query_value("SELECT pg_backend_pid()")?)?;
    sleep_until(start_time);
    let before = process.schedstat()?;
    let (build, timeline) = rebuild_with_timeline(server, &mut session, index)?;
    let after = process.schedstat()?;
    Ok(ServerRecord {
        database,
        row_count: session.query_value(&format!("SELECT max(id) FROM {table}"))?,
        table_bytes: session.query_value(&format!("SELECT pg_table_size('{table}')"))?,
        build,
        timeline,
        cpu_seconds: (after.sum_exec_runtime - before.sum_exec_runtime) as f64 / 1e9,
        run_queue_seconds: (after.run_delay - before.run_delay) as f64 / 1e9,
        traffic: TrafficReport::default(),
    })
}
