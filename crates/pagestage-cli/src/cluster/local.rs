//! `cluster up` and `cluster down`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use pagestage_cluster::{
    ClusterLayout, ClusterOptions, LocalCluster, Node, merge_tables, remove_temporary_cluster,
};
use serde_json::json;
use toml::{Table, Value};

use crate::node::validate_node_config;
use crate::output::{Report, format_count};

#[derive(clap::Args)]
pub struct UpArguments {
    /// The directory for the cluster's configuration, data and logs
    #[arg(long = "dir", alias = "cluster", env = "PAGESTAGE_CLUSTER")]
    directory: PathBuf,
    /// Number of store nodes [default: as before, or 3]
    #[arg(long, value_name = "COUNT")]
    store_nodes: Option<usize>,
    /// Number of compute nodes; node i writes database i [default: as before, or 2]
    #[arg(long, value_name = "COUNT")]
    compute_nodes: Option<usize>,
    /// Zones for the store nodes in order, separated by commas; the list repeats for further nodes
    #[arg(long, value_name = "ZONE", value_delimiter = ',', num_args = 1..)]
    store_zones: Vec<String>,
    /// Create the cluster with mutual TLS
    #[arg(long)]
    tls: bool,
    /// Set a key in every store node's configuration file; repeatable
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_override)]
    set_store: Vec<Table>,
    /// Set a key in every compute node's configuration file, such as staging.quota=10GiB; repeatable
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_override)]
    set_compute: Vec<Table>,
    /// How long to wait for the nodes
    #[arg(long, value_name = "DURATION", default_value = "2m", value_parser = pagestage_proto::duration::parse_duration)]
    timeout: Duration,
}

/// Parses `a.b=value`. A value that is not valid TOML is a string, so `1GiB` needs no quotes.
fn parse_override(text: &str) -> Result<Table, String> {
    let (key, value) = text.split_once('=').ok_or("expected KEY=VALUE")?;
    let value = value
        .trim()
        .parse()
        .unwrap_or_else(|_| Value::from(value.trim()));
    format!("{key} = {value}")
        .parse()
        .map_err(|_| format!("{key:?} is not a valid key"))
}

pub fn start_cluster(arguments: UpArguments) -> Result<Report> {
    let mut options = ClusterOptions::new(std::env::current_exe()?);
    if ClusterLayout::exists(&arguments.directory) {
        (options.store_node_count, options.compute_node_count) =
            ClusterLayout::open(&arguments.directory)?.get_node_counts();
    }
    options.store_node_count = arguments.store_nodes.unwrap_or(options.store_node_count);
    options.compute_node_count = arguments
        .compute_nodes
        .unwrap_or(options.compute_node_count);
    options.store_zones = arguments.store_zones;
    options.tls = arguments.tls;
    options.startup_timeout = arguments.timeout;
    for table in &arguments.set_store {
        merge_tables(&mut options.store_overrides, table);
    }
    for table in &arguments.set_compute {
        merge_tables(&mut options.compute_overrides, table);
    }
    options.validate_config = validate_node_config;

    let cluster = LocalCluster::create(&arguments.directory, options)?;
    cluster.up()?;
    let text = format!(
        "{} and {} are serving in {}",
        format_count(cluster.list_store_nodes().len() as u64, "store node"),
        format_count(cluster.list_compute_nodes().len() as u64, "compute node"),
        arguments.directory.display()
    );
    let nodes: Vec<_> = cluster
        .list_nodes()
        .into_iter()
        .map(|node| {
            json!({
                "name": node.to_string(),
                "pid": cluster.get_pid(node),
                "monitoring_address": cluster.get_monitoring_address(node),
            })
        })
        .collect();
    Ok(Report::new(text, json!({"nodes": nodes})))
}

/// Stops `nodes`, or all nodes if the list is empty.
pub fn stop_cluster(directory: &Path, mut nodes: Vec<Node>) -> Result<Report> {
    let cluster = LocalCluster::open(directory, std::env::current_exe()?)?;
    if nodes.is_empty() {
        nodes = cluster.list_nodes();
    }
    let running_nodes: Vec<String> = nodes
        .iter()
        .filter(|&&node| cluster.get_pid(node).is_some())
        .map(Node::to_string)
        .collect();
    cluster.stop_nodes(&nodes)?;
    let text = format!(
        "Stopped {}; the data remains in {}",
        format_count(running_nodes.len() as u64, "node"),
        directory.display()
    );
    Ok(Report::new(text, json!({"stopped_nodes": running_nodes})))
}

pub fn remove_cluster_on_eof(directory: &Path) -> Result<Report> {
    std::io::copy(&mut std::io::stdin(), &mut std::io::sink())?;
    remove_temporary_cluster(directory)?;
    Ok(Report::new("", json!({})))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn override_values_need_no_quotes() {
        assert_eq!(
            parse_override("a.b=1 GiB").unwrap(),
            toml::toml! { a.b = "1 GiB" }
        );
        assert_eq!(parse_override("a = 7").unwrap(), toml::toml! { a = 7 });
        assert_eq!(
            parse_override("a=['x']").unwrap(),
            toml::toml! { a = ["x"] }
        );
        assert!(parse_override("a").is_err());
        assert!(parse_override("=1").is_err());
    }
}
