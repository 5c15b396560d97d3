//! The program behind `postgres/run-demo`, `postgres/run-bench` and `postgres/run-tests --kills`.

use clap::Parser;
use pagestage_postgres_harness::{bench, demo, kill_run};

#[derive(Parser)]
enum Command {
    /// Rebuild a spatial and a vector index under pgbench traffic, and check the results.
    Demo(demo::DemoOptions),
    /// Compare build time and foreground latency with stock PostgreSQL.
    Bench(bench::BenchOptions),
    /// Kill server processes and store nodes under load, and check the database after each kill.
    Kill(kill_run::KillOptions),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Demo(options) => demo::run_demo(&options),
        Command::Bench(options) => bench::run_bench(&options),
        Command::Kill(options) => kill_run::run_kills(&options),
    }
}
