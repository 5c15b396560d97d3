//! `postgres builder`.

use std::io::IsTerminal;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use pagestage_builder::{BuilderConfig, run_builder};
use pagestage_cluster::{Role, load_client_config, read_roles};
use pagestage_proto::DatabaseId;
use serde_json::json;

use super::programs::ServerPrograms;
use crate::cluster_directory::ClusterDirectory;
use crate::interrupt::InterruptFlag;
use crate::output::Report;

#[derive(clap::Args)]
pub struct BuilderArguments {
    #[command(flatten)]
    cluster: ClusterDirectory,
    /// A directory on a local disk, for the files of the running jobs
    #[arg(long, value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The databases to serve [default: those of the certificate's builder roles]
    #[arg(long = "database", value_name = "NUMBER", num_args = 1.., value_delimiter = ',')]
    databases: Vec<DatabaseId>,
    /// The name in views and logs [default: the host name]
    #[arg(long)]
    name: Option<String>,
    /// How many indexes to build at once
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    jobs: u32,
    /// How long a write to the directory may take before the jobs fail
    #[arg(long, value_name = "DURATION", default_value = "1m", value_parser = humantime::parse_duration)]
    disk_timeout: std::time::Duration,
    /// A server setting that replaces the primary's, such as maintenance_work_mem=16GB; can be repeated
    #[arg(long = "setting", value_name = "NAME=VALUE", value_parser = parse_setting)]
    settings: Vec<(String, String)>,
    #[command(flatten)]
    programs: ServerPrograms,
}

fn parse_setting(text: &str) -> Result<(String, String), String> {
    let (name, value) =
        (text.split_once('=')).ok_or_else(|| format!("{text:?} is not NAME=VALUE"))?;
    Ok((name.trim().to_owned(), value.trim().to_owned()))
}

pub fn run_command(arguments: BuilderArguments) -> Result<Report> {
    let store = load_client_config(&arguments.cluster.path)?;
    let mut databases = arguments.databases;
    if databases.is_empty() {
        let roles = store
            .tls
            .iter()
            .flat_map(|tls| read_roles(&tls.certificate));
        databases.extend(roles.filter_map(|role| match role {
            Role::Builder(database) => Some(database),
            _ => None,
        }));
    }
    ensure!(
        !databases.is_empty(),
        "client.toml names no certificate with a role builder-N; pass --database"
    );
    databases.sort_unstable();
    databases.dedup();
    let host_name = || {
        rustix::system::uname()
            .nodename()
            .to_string_lossy()
            .into_owned()
    };
    let cluster_directory = std::path::absolute(&arguments.cluster.path)?;
    let config = BuilderConfig {
        name: arguments.name.unwrap_or_else(host_name),
        store,
        cluster_directory: (cluster_directory.to_str().map(str::to_owned))
            .with_context(|| format!("the path {cluster_directory:?} is not UTF-8"))?,
        databases,
        directory: std::path::absolute(arguments.directory)?,
        program_directory: arguments.programs.find_directory()?,
        slot_count: arguments.jobs,
        disk_timeout: arguments.disk_timeout,
        settings: arguments.settings,
    };
    tracing_subscriber::fmt()
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        // Reporting a failed log write would panic.
        .log_internal_errors(false)
        .init();
    let interrupt = InterruptFlag::install()?;
    run_builder(&config, || interrupt.is_set())?;
    Ok(Report::new("The builder has stopped.", json!({})))
}
