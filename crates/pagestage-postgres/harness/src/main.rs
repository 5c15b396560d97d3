//! The program behind `postgres/run-demo`, `postgres/run-bench` and the long runs of
//! `postgres/run-tests`.

use clap::Parser;
use pagestage_postgres_harness::{bench, demo, differential, kill_run, rebuild_run, standby_bench};

#[derive(Parser)]
enum Command {
    /// Rebuild a spatial and a vector index under pgbench traffic, and check the results.
    Demo(demo::DemoOptions),
    /// Compare index rebuilds, queries and bulk operations with stock PostgreSQL.
    Bench(bench::BenchOptions),
    /// Measure many servers that rebuild at the same time, on one machine or on several.
    #[command(subcommand)]
    Night(bench::night::NightCommand),
    /// Measure the rebuild of a large table on a pool of builders, on one machine or on several.
    #[command(subcommand)]
    Pool(bench::pool::PoolCommand),
    /// Write indexes and tables to files, whose pages `pagestage bench run` can publish.
    Pages(bench::pages::PagesOptions),
    /// Measure a continuous backup under traffic, and its restore.
    Backup(bench::backup::BackupOptions),
    /// Measure the standbys of a running primary.
    StandbyBench(standby_bench::StandbyBenchOptions),
    /// Kill server processes and store nodes under load, and check the database after each kill.
    Kill(kill_run::KillOptions),
    /// Rebuild indexes concurrently under writes, and compare each with its table.
    Rebuilds(rebuild_run::RebuildOptions),
    /// Compare random schedules of statements and recoveries with a server without the extension.
    Schedules(differential::ScheduleOptions),
    /// Run or reduce the script of a schedule.
    Replay(differential::ReplayOptions),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Demo(options) => demo::run_demo(&options),
        Command::Bench(options) => bench::run_bench(&options),
        Command::Night(command) => command.run(),
        Command::Pool(command) => command.run(),
        Command::Pages(options) => bench::pages::write_pages(&options),
        Command::Backup(options) => bench::backup::run_backup_bench(&options),
        Command::StandbyBench(options) => standby_bench::run_standby_bench(&options),
        Command::Kill(options) => kill_run::run_kills(&options),
        Command::Rebuilds(options) => rebuild_run::run_rebuilds(&options),
        Command::Schedules(options) => differential::run_schedules(&options),
        Command::Replay(options) => differential::replay_file(&options),
    }
}
