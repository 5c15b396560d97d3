//! Commands that change the store's membership (R7, R8).

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytesize::ByteSize;
use pagestage_client::Route;
use pagestage_cluster::{ClusterLayout, LocalCluster, Membership, Node, load_client_config};
use pagestage_proto::admin::{AdminRequest, AdminResponse};
use pagestage_proto::{StoreAddress, StoreNodeId};
use serde_json::json;

use super::status::{fetch_node_status, is_draining};
use crate::cluster_directory::ClusterDirectory;
use crate::output::{Report, create_progress_bar};

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct StoreNodeSelector {
    /// The store node, such as store-3
    #[arg(value_parser = parse_store_node)]
    node: StoreNodeId,
    #[command(flatten)]
    cluster: ClusterDirectory,
}

fn parse_store_node(text: &str) -> Result<StoreNodeId, &'static str> {
    text.strip_prefix("store-")
        .unwrap_or(text)
        .parse()
        .map_err(|_| "expected a store node, such as store-3")
}

impl StoreNodeSelector {
    fn change_membership(&self, request: AdminRequest) -> Result<()> {
        self.cluster
            .create_client()?
            .send_admin_request(Route::AnyNode, request)?;
        Ok(())
    }

    /// Returns the local cluster that runs the node, if there is one.
    fn find_local_node(&self) -> Result<Option<(LocalCluster, Node)>> {
        if !ClusterLayout::exists(&self.cluster.path) {
            return Ok(None);
        }
        let cluster = LocalCluster::open(&self.cluster.path, std::env::current_exe()?)?;
        let (index, (store_node_count, _)) = (self.node.0 as usize, cluster.get_node_counts());
        Ok((index < store_node_count).then_some((cluster, Node::Store(index))))
    }

    fn create_report(&self, state: &str) -> Report {
        Report::new(
            format!("store-{} is {state}", self.node),
            json!({"node_id": self.node, "state": state}),
        )
    }
}

pub fn bootstrap_cluster(cluster: &ClusterDirectory) -> Result<Report> {
    let mut client = cluster.create_client()?;
    // A success would invite scripts that repeat the command at every start.
    for node in load_client_config(&cluster.path)?.store_nodes {
        ensure!(
            fetch_node_status(&mut client, node.id)?.members.is_empty(),
            "the cluster is already founded: store-{} has its metadata",
            node.id
        );
    }
    client.send_admin_request(Route::AnyNode, AdminRequest::BootstrapCluster)?;
    Ok(Report::new("The cluster is founded", json!({})))
}

pub fn set_extra_voters(cluster: &ClusterDirectory, is_enabled: bool) -> Result<Report> {
    (cluster.create_client()?)
        .send_admin_request(Route::AnyNode, AdminRequest::SetExtraVoters(is_enabled))?;
    let state = if is_enabled { "on" } else { "off" };
    Ok(Report::new(
        format!("Extra voters are {state}; the groups convert in the background"),
        json!({"extra_voters": is_enabled}),
    ))
}

pub fn add_node(selector: &StoreNodeSelector, address: String) -> Result<Report> {
    selector.change_membership(AdminRequest::AddNode(StoreAddress {
        id: selector.node,
        address,
    }))?;
    if let Some((cluster, node)) = selector.find_local_node()? {
        cluster.set_membership(node, Membership::Member)?;
    }
    Ok(selector.create_report("added"))
}

pub fn drain_node(selector: &StoreNodeSelector, should_wait: bool) -> Result<Report> {
    let node = selector.node;
    selector.change_membership(AdminRequest::DrainNode(node))?;
    if !should_wait {
        return Ok(selector.create_report("draining"));
    }
    let mut client = selector.cluster.create_client()?;
    let progress_bar = create_progress_bar("draining", ByteSize(0));
    let (mut initial_bytes, mut was_draining) = (0, false);
    loop {
        let status = fetch_node_status(&mut client, node)?;
        if status.is_drained {
            return Ok(selector.create_report("drained"));
        }
        let is_draining = is_draining(&status);
        ensure!(
            is_draining || !was_draining,
            "the drain of store-{node} was cancelled"
        );
        was_draining = is_draining;

        let remaining_bytes = status.extent_bytes + status.page_image_bytes;
        initial_bytes = remaining_bytes.max(initial_bytes);
        progress_bar.set_length(initial_bytes);
        progress_bar.set_position(initial_bytes - remaining_bytes);
        std::thread::sleep(DRAIN_POLL_INTERVAL);
    }
}

pub fn remove_node(selector: &StoreNodeSelector) -> Result<Report> {
    selector.change_membership(AdminRequest::RemoveNode(selector.node))?;
    if let Some((cluster, node)) = selector.find_local_node()?
        && cluster.list_nodes().contains(&node)
    {
        cluster.remove_store_node(node)?;
    }
    Ok(selector.create_report("removed"))
}

pub fn override_quarantine(selector: &StoreNodeSelector) -> Result<Report> {
    let node = selector.node;
    let response = selector
        .cluster
        .create_client()?
        .send_admin_request(Route::Nodes(&[node]), AdminRequest::OverrideQuarantine)?;
    let AdminResponse::Overridden(groups) = response else {
        bail!(pagestage_client::ClientError::UnexpectedResponse);
    };
    let groups: Vec<String> = groups.iter().map(ToString::to_string).collect();
    let text = match groups.as_slice() {
        [] => format!("store-{node} was not waiting for a peer"),
        _ => format!(
            "store-{node} continues without its missing peers in: {}",
            groups.join(", ")
        ),
    };
    Ok(Report::new(
        text,
        json!({"node_id": node, "groups": groups}),
    ))
}
