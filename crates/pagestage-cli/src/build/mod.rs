//! `pagestage build`.

mod control;
mod import;
mod input;
mod list;
mod status;

use anyhow::Result;
use bytesize::ByteSize;
use pagestage_proto::{BuildControl, BuildId, DatabaseId};

use crate::cluster_directory::ClusterDirectory;
use crate::output::Report;

#[derive(clap::Subcommand)]
pub enum BuildCommand {
    /// Build a relation from files of 8 KiB pages, and publish it
    Import(import::ImportArguments),
    /// List running and recently ended builds
    List {
        #[command(flatten)]
        cluster: ClusterDirectory,
        /// List only this database's builds
        #[arg(long, value_name = "NUMBER")]
        database: Option<DatabaseId>,
        /// Most ended builds of each database; the store lists 1000 at most
        #[arg(
            long,
            value_name = "COUNT",
            default_value_t = 64,
            conflicts_with = "watch"
        )]
        limit: usize,
        /// Keep the list up to date until Ctrl-C
        #[arg(long)]
        watch: bool,
    },
    /// Show the progress or the outcome of a build
    Status {
        #[command(flatten)]
        selector: BuildSelector,
        /// Wait until the build has ended; exit with 1 if it aborted
        #[arg(long)]
        wait: bool,
    },
    /// Abort a build, and wait until that is final
    Abort(BuildSelector),
    /// Pause a build's publish
    Pause(BuildSelector),
    /// Resume a paused publish
    Resume(BuildSelector),
    /// Set a build's share of the store's bandwidth
    Prioritize {
        #[command(flatten)]
        selector: BuildSelector,
        /// Weight relative to other builds, from 1 (their default) to 255
        #[arg(default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..))]
        weight: u8,
    },
    /// Limit the rate of a build's publish
    Cap {
        #[command(flatten)]
        selector: BuildSelector,
        /// Uncompressed bytes per second, such as 50MiB, or `none`
        #[arg(value_parser = parse_rate_cap)]
        rate: RateCap,
    },
}

#[derive(clap::Args)]
pub struct BuildSelector {
    /// The build, such as 0-1-7
    #[arg(value_name = "ID")]
    build_id: BuildId,
    #[command(flatten)]
    cluster: ClusterDirectory,
}

#[derive(Clone)]
pub struct RateCap(Option<u64>);

fn parse_rate_cap(text: &str) -> Result<RateCap, &'static str> {
    match text.trim_end_matches("/s").parse() {
        _ if text == "none" => Ok(RateCap(None)),
        Ok(ByteSize(0)) => Err("the rate must be positive; `build pause` stops a publish"),
        Ok(ByteSize(bytes_per_second)) => Ok(RateCap(Some(bytes_per_second))),
        Err(_) => Err("expected a size such as 50MiB, or `none`"),
    }
}

pub fn run_command(command: BuildCommand, json_output: bool) -> Result<Report> {
    let (selector, control) = match command {
        BuildCommand::Import(arguments) => return import::import_files(&arguments),
        BuildCommand::List {
            cluster,
            database,
            limit,
            watch: false,
        } => return list::list_builds(&cluster, database, limit),
        BuildCommand::List {
            cluster,
            database,
            watch: true,
            ..
        } => return list::watch_builds(&cluster, database, json_output),
        BuildCommand::Status { selector, wait } => {
            return status::get_build_status(&selector, wait);
        }
        BuildCommand::Abort(selector) => (selector, BuildControl::Abort),
        BuildCommand::Pause(selector) => (selector, BuildControl::SetPaused(true)),
        BuildCommand::Resume(selector) => (selector, BuildControl::SetPaused(false)),
        BuildCommand::Prioritize { selector, weight } => {
            (selector, BuildControl::SetPriority(weight))
        }
        BuildCommand::Cap { selector, rate } => (selector, BuildControl::SetRateCap(rate.0)),
    };
    control::apply_control(&selector, control)
}
