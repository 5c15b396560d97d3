//! `cluster init`.

use std::path::PathBuf;

use anyhow::Result;
use pagestage_cluster::{Deployment, Host, load_client_config};
use serde_json::json;

use crate::output::{Report, format_table};

#[derive(clap::Args)]
pub struct InitArguments {
    /// The directory to write; a second run adds the hosts that were appended to the lists
    #[arg(long = "dir", value_name = "DIRECTORY")]
    output_directory: PathBuf,
    /// The machines of the store nodes, separated by commas [default port: 7400]
    #[arg(long, value_name = "HOST[:PORT]", value_delimiter = ',', num_args = 1.., required = true)]
    store_hosts: Vec<Host>,
    /// The zone of each store host, in the same order, separated by commas
    #[arg(long, value_name = "ZONE", value_delimiter = ',', num_args = 1..)]
    store_zones: Vec<String>,
    /// The machines of the compute nodes, separated by commas [default monitoring port: 7402]
    #[arg(long, value_name = "HOST[:PORT]", value_delimiter = ',', num_args = 1..)]
    compute_hosts: Vec<Host>,
    /// The parent of each node's data directory on its machine
    #[arg(
        long = "data-dir",
        value_name = "DIRECTORY",
        default_value = "/var/lib/pagestage"
    )]
    data_directory: PathBuf,
    /// Replace every existing key and certificate, except those of the authority
    #[arg(long)]
    renew_certificates: bool,
}

pub fn write_deployment(arguments: InitArguments) -> Result<Report> {
    let InitArguments {
        output_directory,
        store_hosts,
        store_zones,
        compute_hosts,
        data_directory,
        renew_certificates,
    } = arguments;
    let is_new_cluster = load_client_config(output_directory.join("admin")).is_err();
    let nodes = Deployment {
        store_hosts,
        store_zones,
        compute_hosts,
        data_directory,
        renew_certificates,
    }
    .write_files(&output_directory)?;
    let directory = output_directory.display();

    let rows = nodes.iter().map(|deployed| {
        let node = deployed.node;
        let command = format!(
            "pagestage {} --config {node}/{}",
            node.get_kind(),
            node.get_config_file_name()
        );
        [
            format!("{directory}/{node}"),
            deployed.host.clone(),
            command,
        ]
    });
    let mut text = format_table(["COPY", "TO HOST", "AND RUN"], rows) + "\n\n";
    if nodes.iter().any(|deployed| deployed.join_address.is_some()) {
        text += "Also copy store-N.toml to each running store node, which needs no restart.\n";
    }
    text += "Then run:\n";
    if is_new_cluster {
        text += &format!("  pagestage cluster bootstrap --cluster {directory}/admin\n");
    }
    for deployed in &nodes {
        if let Some(address) = &deployed.join_address {
            text += &format!(
                "  pagestage cluster add-node {} --address {address} --cluster {directory}/admin\n",
                deployed.node
            );
        }
    }
    text += &format!("  pagestage cluster status --cluster {directory}/admin\n\n");
    text += &format!("Keep {directory}/ca private: it issues the cluster's certificates.");

    let nodes: Vec<_> = nodes
        .iter()
        .map(|deployed| {
            json!({
                "name": deployed.node.to_string(),
                "host": deployed.host,
                "join_address": deployed.join_address,
            })
        })
        .collect();
    Ok(Report::new(text, json!({"nodes": nodes})))
}
