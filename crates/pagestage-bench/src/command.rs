//! Arguments and output of the subcommands.

use std::fmt::Display;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use serde::Serialize;

use crate::micro::{self, MicroArguments};
use crate::process;
use crate::report::{Comparison, PlotFile, Report};
use crate::run::{self, ScheduleArguments, TargetArguments};
use crate::workload::{Override, Workload};

/// The subcommands of `pagestage bench`.
#[derive(Debug, clap::Subcommand)]
pub enum BenchCommand {
    /// Run a workload and report publish times, latencies and promise violations
    Run(RunArguments),
    /// Compare the JSON reports of several runs
    Compare(CompareArguments),
    /// Compare staged reads and writes with bare system calls
    Micro(MicroArguments),
    /// Run the child process task on standard input
    #[command(hide = true)]
    Child,
}

/// Arguments of `bench run`.
#[derive(Debug, clap::Args)]
pub struct RunArguments {
    /// Workload file (TOML)
    workload: PathBuf,
    /// Override a workload key, such as mode=fenced or builds.0.size=1GiB
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<Override>,
    /// Write plots to an .html or .svg file
    #[arg(long, value_name = "FILE")]
    report: Option<PlotFile>,
    #[command(flatten)]
    schedule: ScheduleArguments,
    #[command(flatten)]
    target: TargetArguments,
}

/// Arguments of `bench compare`.
#[derive(Debug, clap::Args)]
pub struct CompareArguments {
    /// Files with the output of `bench run --json`
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Write the plots side by side to an .html or .svg file
    #[arg(long, value_name = "FILE")]
    report: Option<PlotFile>,
}

/// Runs `command`. With `json_output`, standard output is one JSON object.
///
/// The current executable must dispatch `bench <subcommand>` to this function, because a run
/// starts its child processes through a hidden subcommand.
pub fn run_command(command: BenchCommand, json_output: bool) -> Result<ExitCode> {
    match command {
        BenchCommand::Run(arguments) => {
            let workload = Workload::load(&arguments.workload, &arguments.overrides)?;
            let report = run::run_workload(workload, &arguments.target, arguments.schedule)?;
            print_result(&report, json_output)?;
            if let Some(file) = arguments.report {
                file.write(std::slice::from_ref(&report))?;
            }
            if !report.passed {
                return Ok(ExitCode::FAILURE);
            }
        }
        BenchCommand::Compare(arguments) => {
            let reports = arguments
                .files
                .iter()
                .map(|path| read_report(path))
                .collect::<Result<Vec<_>>>()?;
            print_result(&Comparison::new(&reports), json_output)?;
            if let Some(file) = arguments.report {
                file.write(&reports)?;
            }
        }
        BenchCommand::Micro(arguments) => {
            print_result(&micro::run_micro_benchmark(&arguments)?, json_output)?
        }
        BenchCommand::Child => process::run_child()?,
    }
    Ok(ExitCode::SUCCESS)
}

fn read_report(path: &Path) -> Result<Report> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    serde_json::from_str(&text)
        .with_context(|| format!("{} is not the output of `bench run --json`", path.display()))
}

fn print_result(result: &(impl Serialize + Display), json_output: bool) -> Result<()> {
    let text = if json_output {
        serde_json::to_string(result)?
    } else {
        result.to_string()
    };
    Ok(writeln!(io::stdout(), "{text}")?)
}
