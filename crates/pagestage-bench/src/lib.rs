//! Workload driver and benchmarks for pagestage: the `pagestage bench` subcommands.

use std::path::PathBuf;
use std::process::ExitCode;

/// The subcommands of `pagestage bench`.
#[derive(Debug, clap::Subcommand)]
pub enum BenchCommand {
    /// Run a workload file and report publish times, latencies and promise violations
    Run {
        /// Workload file (TOML)
        workload: PathBuf,
    },
}

/// Runs `command`. With `json_output`, standard output is one JSON object.
///
/// The current executable must dispatch `bench <subcommand>` to this function, because a run
/// starts its child processes through hidden subcommands.
pub fn run_command(command: BenchCommand, json_output: bool) -> anyhow::Result<ExitCode> {
    todo!("{command:?} {json_output}")
}
