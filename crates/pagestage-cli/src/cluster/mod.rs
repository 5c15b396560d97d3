//! `pagestage cluster`.

mod certificates;
mod init;
mod local;
mod membership;
mod status;
mod zones;

use std::path::PathBuf;

use anyhow::Result;
use pagestage_cluster::Node;

use self::membership::StoreNodeSelector;
use crate::cluster_directory::ClusterDirectory;
use crate::output::Report;

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Start every node of a cluster on this machine that is not running, and wait until all serve
    Up(local::UpArguments),
    /// Stop the nodes of a cluster on this machine, and keep their data
    Down {
        /// The cluster's directory
        #[arg(long = "dir", alias = "cluster", env = "PAGESTAGE_CLUSTER")]
        directory: PathBuf,
        /// Stop only this node, such as store-1; repeatable
        #[arg(long = "node", value_name = "NODE")]
        nodes: Vec<Node>,
    },
    /// Show the health of nodes and databases; exit with 1 if there is a problem
    Status(ClusterDirectory),
    /// Write configuration files and certificates for a cluster on separate machines
    Init(init::InitArguments),
    /// Issue a certificate with one or more roles, such as a writer that also reads another database
    IssueCertificate(certificates::IssueArguments),
    /// Found a new cluster on its running store nodes; run it once, and never after a loss of disks
    Bootstrap(ClusterDirectory),
    /// Add a store node, change its address, or cancel its drain
    AddNode {
        #[command(flatten)]
        selector: StoreNodeSelector,
        /// Where the other nodes reach it
        #[arg(long, value_name = "HOST:PORT")]
        address: String,
    },
    /// Move a store node's data to the other members, and wait until it holds none
    DrainNode {
        #[command(flatten)]
        selector: StoreNodeSelector,
        /// Return as soon as the drain has started
        #[arg(long)]
        no_wait: bool,
    },
    /// Remove a drained or unreachable store node
    RemoveNode(StoreNodeSelector),
    /// Give each database four to six replicas, so that it survives a dead node or zone plus a crash
    SetExtraVoters {
        /// With off, each database returns to three replicas
        #[arg(value_name = "on|off", action = clap::ArgAction::Set, hide_possible_values = true)]
        #[arg(value_parser = clap::builder::BoolishValueParser::new())]
        is_enabled: bool,
        #[command(flatten)]
        cluster: ClusterDirectory,
    },
    /// Let a restarted store node vote although one of its peers is missing
    OverrideQuarantine {
        #[command(flatten)]
        selector: StoreNodeSelector,
        /// Confirm that the node's disk was not restored from an older copy; if it was,
        /// acknowledged writes can be lost
        #[arg(long, required = true)]
        disk_is_current: bool,
    },
    /// Remove a temporary cluster when standard input closes
    #[command(hide = true)]
    RemoveOnEof {
        #[arg(long = "dir")]
        directory: PathBuf,
    },
}

pub fn run_command(command: ClusterCommand) -> Result<Report> {
    match command {
        ClusterCommand::Up(arguments) => local::start_cluster(arguments),
        ClusterCommand::Down { directory, nodes } => local::stop_cluster(&directory, nodes),
        ClusterCommand::Status(cluster) => status::get_cluster_status(&cluster),
        ClusterCommand::Init(arguments) => init::write_deployment(arguments),
        ClusterCommand::IssueCertificate(arguments) => certificates::issue_certificate(arguments),
        ClusterCommand::Bootstrap(cluster) => membership::bootstrap_cluster(&cluster),
        ClusterCommand::AddNode { selector, address } => membership::add_node(&selector, address),
        ClusterCommand::DrainNode { selector, no_wait } => {
            membership::drain_node(&selector, !no_wait)
        }
        ClusterCommand::RemoveNode(selector) => membership::remove_node(&selector),
        ClusterCommand::SetExtraVoters {
            is_enabled,
            cluster,
        } => membership::set_extra_voters(&cluster, is_enabled),
        ClusterCommand::OverrideQuarantine { selector, .. } => {
            membership::override_quarantine(&selector)
        }
        ClusterCommand::RemoveOnEof { directory } => local::remove_cluster_on_eof(&directory),
    }
}
