//! Many servers rebuild an index at the same time, under traffic.
//!
//! Each machine runs the same steps for its own servers. They share only the start time, and the
//! report combines their records.

mod machine;
mod report;

use std::fs::{self, File};
use std::io::BufWriter;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use self::machine::MachineRecord;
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
    /// Record the counters of a machine that has only store nodes.
    Record(RecordOptions),
    /// Print where the time went, from the records of all machines.
    Report {
        #[arg(required = true)]
        records: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
struct ServerOptions {
    /// The parent of the servers' directories. For root, it must be writable for the user nobody.
    #[arg(long)]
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
    cluster: Option<String>,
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
    /// When the rebuilds start, in Unix seconds. The traffic must run 10 s before that.
    #[arg(long, value_parser = parse_unix_time)]
    start_time: SystemTime,
    /// Continue the traffic until then, in Unix seconds, so that early servers still load the store
    /// while the last ones rebuild [default: until this machine's last rebuild ends].
    #[arg(long, value_parser = parse_unix_time)]
    end_time: Option<SystemTime>,
    #[arg(long)]
    output: PathBuf,
}

#[derive(clap::Args)]
pub struct RecordOptions {
    /// In Unix seconds.
    #[arg(long, value_parser = parse_unix_time)]
    end_time: SystemTime,
    #[arg(long)]
    output: PathBuf,
}

/// All measurements of one machine.
#[derive(Serialize, Deserialize)]
struct Record {
    machine: MachineRecord,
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
            Self::Record(options) => {
                let output = create_output(&options.output)?;
                let machine = MachineRecord::record_until(|| SystemTime::now() > options.end_time)?;
                let servers = Vec::new();
                Ok(serde_json::to_writer(output, &Record { machine, servers })?)
            }
            Self::Report { records } => {
                let read_record = |path: &PathBuf| -> Result<Record> {
                    let contents =
                        fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
                    serde_json::from_slice(&contents)
                        .with_context(|| format!("cannot parse {path:?}"))
                };
                report::print_report(&run_on_all(records, read_record)?)
            }
        }
    }
}

fn parse_unix_time(text: &str) -> Result<SystemTime> {
    Ok(SystemTime::UNIX_EPOCH + Duration::from_secs(text.parse()?))
}

fn create_output(path: &Path) -> Result<BufWriter<File>> {
    let file = File::create(path).with_context(|| format!("cannot create {path:?}"))?;
    Ok(BufWriter::new(file))
}

fn sleep_until(time: SystemTime) {
    std::thread::sleep(time.duration_since(SystemTime::now()).unwrap_or_default());
}

impl ServerOptions {
    fn get_server_directory(&self, database: u32) -> PathBuf {
        self.directory.join(format!("server-{database}"))
    }

    /// Runs `step` on a started server, and stops the server also after a failure.
    fn run_on_server<T>(
        &self,
        database: u32,
        step: impl FnOnce(&Server) -> Result<T>,
    ) -> Result<T> {
        let mut server = Server::new(self.get_server_directory(database))?;
        if self.stock {
            server.use_unpatched_program();
        }
        let result = server.start().and_then(|()| step(&server));
        let stop_result = server.stop();
        (result.and_then(|value| stop_result.map(|()| value)))
            .with_context(|| format!("the server of database={database} failed"))
    }
}

fn load_server(options: &LoadOptions, database: u32) -> Result<()> {
    let server = Server::initialize(options.servers.get_server_directory(database))?;
    server.append_settings("autovacuum = off")?;
    if let Some(cluster) = &options.cluster {
        server.append_settings(&format!(
            "shared_preload_libraries = pagestage\npagestage.database = {database}
             pagestage.cluster = '{}'",
            std::path::absolute(cluster.replace("{database}", &database.to_string()))?.display()
        ))?;
    }
    server.append_settings(&options.setting.join("\n"))?;
    options.servers.run_on_server(database, |server| {
        if options.cluster.is_some() {
            create_store_tablespace(server)?;
        }
        rebuild::create_tables(server, &options.dataset, &options.indexes)?;
        let mut session = server.connect()?;
        (options.indexes.iter()).try_for_each(|index| index.create_index(&mut session).map(drop))
    })
}

fn run_night(options: &RunOptions) -> Result<()> {
    let output = create_output(&options.output)?;
    drop_privileges()?;
    let is_finished = AtomicBool::new(false);
    let rebuilds = Rebuilds::default();
    let record = std::thread::scope(|scope| -> Result<Record> {
        let recorder = scope.spawn(|| MachineRecord::record_until(|| is_finished.load(SeqCst)));
        let servers = run_on_all(&options.servers.databases, |&database| {
            (options.servers).run_on_server(database, |server| {
                measure_server(server, database, options, &rebuilds)
            })
        });
        is_finished.store(true, SeqCst);
        Ok(Record {
            machine: recorder.join().expect("recording does not panic")?,
            servers: servers?,
        })
    })?;
    Ok(serde_json::to_writer(output, &record)?)
}

/// Each running rebuild holds this lock shared. No check starts beside one, since it would compete
/// for the CPUs and the store.
type Rebuilds = std::sync::RwLock<()>;

fn measure_server(
    server: &Server,
    database: u32,
    options: &RunOptions,
    rebuilds: &Rebuilds,
) -> Result<ServerRecord> {
    let (mut session, table) = (server.connect()?, options.index.get_table());
    let initial_update_count = rebuild::count_updates(&mut session, table)?;
    let scripts = rebuild::create_scripts(&mut session, table)?;
    let pgbench =
        Pgbench::start_scripts(server, Pgbench::CLIENT_COUNT, Some(options.rate), &scripts)?;
    let process = procfs::process::Process::new(session.query_value("SELECT pg_backend_pid()")?)?;
    ensure!(
        SystemTime::now() + CONTROL_INTERVAL < options.start_time,
        "the traffic started less than {CONTROL_INTERVAL:?} before --start-time"
    );
    let running_rebuild = rebuilds.read().expect("no holder panics");
    sleep_until(options.start_time);
    let before = process.schedstat()?;
    let (build, timeline) = rebuild_with_timeline(server, &mut session, options.index)?;
    let after = process.schedstat()?;
    drop(running_rebuild);
    drop(rebuilds.write());
    sleep_until(options.end_time.unwrap_or(options.start_time));
    let traffic = pgbench.stop()?;
    let update_count = traffic.select_script(1).count_transactions() as i64;
    rebuild::check_results(
        &mut session,
        options.index,
        initial_update_count + update_count,
    )?;
    Ok(ServerRecord {
        database,
        row_count: session.query_value(&format!("SELECT max(id) FROM {table}"))?,
        table_bytes: session.query_value(&format!("SELECT pg_table_size('{table}')"))?,
        build,
        timeline,
        cpu_seconds: (after.sum_exec_runtime - before.sum_exec_runtime) as f64 / 1e9,
        run_queue_seconds: (after.run_delay - before.run_delay) as f64 / 1e9,
        traffic,
    })
}
