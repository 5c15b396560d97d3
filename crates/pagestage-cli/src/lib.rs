//! The `pagestage` command. `docs/reference/commands.md` describes its stable interface.

// `eprintln!` panics if the write fails.
#![warn(clippy::print_stderr)]

mod backup;
mod build;
mod cluster;
mod cluster_directory;
mod database;
mod interrupt;
mod node;
mod output;
mod parallel;
mod postgres;
mod relation;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};
use pagestage_cluster::EXIT_WRITER_ACTIVE;
use pagestage_compute::ComputeError;
use pagestage_proto::StoreError;
use serde_json::json;

use crate::interrupt::Interrupted;
use crate::output::{Report, print_line, print_message};
use crate::relation::RelationNotFound;

const EXIT_FAILURE: u8 = 1;
const EXIT_USAGE: u8 = 2;
const EXIT_RELATION_NOT_FOUND: u8 = 3;
const EXIT_DEADLINE: u8 = 5;
const EXIT_INTERRUPTED: u8 = 130;

/// Invalid arguments that the parser has accepted.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct UsageError(String);

/// Builds database indexes on local disk and publishes them atomically to a replicated page store
#[derive(Parser)]
#[command(name = "pagestage", version, max_term_width = 100)]
#[command(after_help = "To see it work, run `pagestage demo`.")]
struct Arguments {
    /// Print the result as one JSON object
    #[arg(long, global = true, display_order = 100)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Rebuild two indexes under query load on a temporary cluster, and verify them
    Demo(pagestage_demo::DemoArguments),
    /// Start, stop, inspect and administer a cluster
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Import, watch and control builds
    #[command(subcommand)]
    Build(build::BuildCommand),
    /// List and drop the store's databases
    #[command(subcommand)]
    Database(database::DatabaseCommand),
    /// List, export, verify and drop relations
    #[command(subcommand)]
    Relation(relation::RelationCommand),
    /// Create and restore PostgreSQL servers, and rebuild their indexes
    #[command(subcommand)]
    Postgres(postgres::PostgresCommand),
    /// Back a database up continuously, and maintain the backups
    #[command(subcommand)]
    Backup(backup::BackupCommand),
    /// Run one store node in the foreground
    Store(node::NodeArguments),
    /// Run one compute node in the foreground
    Compute(node::NodeArguments),
    /// Run benchmarks
    #[command(subcommand)]
    Bench(pagestage_bench::BenchCommand),
    /// Inject faults under load, and check the recorded history against the promises
    #[cfg(feature = "fault-injection")]
    #[command(subcommand)]
    Fault(pagestage_audit::FaultCommand),
    /// Print a shell completion script
    Completions { shell: clap_complete::Shell },
}

/// Runs the command that the arguments of this process select.
pub fn run_program() -> ExitCode {
    let arguments = match Arguments::try_parse() {
        Ok(arguments) => arguments,
        Err(error) => {
            if error.use_stderr() && std::env::args_os().any(|argument| argument == "--json") {
                print_json_error(
                    error.to_string().trim_start_matches("error: ").trim_end(),
                    EXIT_USAGE,
                );
            }
            error.exit()
        }
    };
    run_command(arguments.command, arguments.json)
        .unwrap_or_else(|error| report_error(&error, arguments.json).into())
}

/// Prints `error`, and returns the exit code.
fn report_error(error: &anyhow::Error, json_output: bool) -> u8 {
    let exit_code = get_exit_code(error);
    print_message(&format!("error: {error:#}"));
    if json_output {
        print_json_error(&format!("{error:#}"), exit_code);
    }
    exit_code
}

/// Ends a node's process without running exit handlers. Its listeners still accept connections, and
/// after the handler of AWS-LC, a TLS handshake aborts the process.
fn exit_node(result: Result<Report>, json_output: bool) -> ! {
    let result = result.and_then(|report| report.print(json_output));
    let exit_code = result.map_or_else(|error| report_error(&error, json_output), |()| 0);
    signal_hook::low_level::exit(exit_code.into())
}

fn run_command(command: Command, json_output: bool) -> Result<ExitCode> {
    let report = match command {
        Command::Demo(arguments) => return pagestage_demo::run_command(arguments, json_output),
        Command::Bench(command) => return pagestage_bench::run_command(command, json_output),
        #[cfg(feature = "fault-injection")]
        Command::Fault(command) => return pagestage_audit::run_command(command, json_output),
        Command::Cluster(command) => cluster::run_command(command)?,
        Command::Build(command) => build::run_command(command, json_output)?,
        Command::Database(command) => database::run_command(command)?,
        Command::Relation(command) => relation::run_command(command, json_output)?,
        Command::Postgres(command) => postgres::run_command(command)?,
        Command::Backup(command @ backup::BackupCommand::Run(_)) => {
            exit_node(backup::run_command(command), json_output)
        }
        Command::Backup(command) => backup::run_command(command)?,
        Command::Store(arguments) => exit_node(
            node::run_store_node(arguments.wait_for_start()?),
            json_output,
        ),
        Command::Compute(arguments) => exit_node(
            node::run_compute_node(arguments.wait_for_start()?),
            json_output,
        ),
        Command::Completions { shell } => generate_completions(shell)?,
    };
    report.print(json_output)?;
    Ok(if report.is_success {
        ExitCode::SUCCESS
    } else {
        report.failure_code.into()
    })
}

fn generate_completions(shell: clap_complete::Shell) -> Result<Report> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "pagestage", &mut script);
    let script = String::from_utf8(script)?;
    Ok(Report::new(script.trim_end(), json!({"script": script})))
}

fn get_exit_code(error: &anyhow::Error) -> u8 {
    if error.is::<RelationNotFound>() {
        EXIT_RELATION_NOT_FOUND
    } else if error.is::<UsageError>() {
        EXIT_USAGE
    } else if error.is::<database::WriterRunning>() {
        EXIT_WRITER_ACTIVE
    } else if error.is::<Interrupted>() {
        EXIT_INTERRUPTED
    } else if let Some(ComputeError::Storage(pagestage::Error::Store(StoreError::WriterActive {
        ..
    }))) = error.downcast_ref()
    {
        EXIT_WRITER_ACTIVE
    } else {
        EXIT_FAILURE
    }
}

fn print_json_error(message: &str, exit_code: u8) {
    let _ = print_line(&json!({"error": message, "exit_code": exit_code}).to_string());
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn argument_definitions_are_consistent() {
        Arguments::command().debug_assert();
    }
}
