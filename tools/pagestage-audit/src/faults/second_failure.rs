//! A dead node or zone plus one more failure, which a cluster with extra voters survives (R22).

use anyhow::{Result, bail, ensure};
use pagestage_client::Route;
use pagestage_cluster::Node;
use pagestage_proto::admin::{AdminRequest, AdminResponse};
use pagestage_proto::{DatabaseId, StoreNodeId};

use super::settings::DATABASE_COUNT;
use super::testbed::Testbed;
use crate::check::retry_until_timeout;

impl Testbed {
    /// Converts the running databases, and waits until every node votes in every group.
    pub(super) fn add_extra_voters(&mut self) -> Result<()> {
        let mut client = self.cluster.create_client()?;
        client.set_timeout(Some(self.timeout));
        client.send_admin_request(Route::AnyNode, AdminRequest::SetExtraVoters(true))?;
        let node_count = self.report.settings.store_node_count;
        for node in (0..node_count as u32).map(StoreNodeId) {
            retry_until_timeout(self.timeout, || {
                let AdminResponse::NodeStatus(status) = client
                    .send_admin_request(Route::Nodes(&[node]), AdminRequest::GetNodeStatus)?
                else {
                    bail!("store node {node} has not answered with its status");
                };
                let replicas = status.replicas.iter();
                let converted_replicas = replicas
                    .filter(|replica| replica.voters.len() == node_count && !replica.is_joint);
                ensure!(
                    converted_replicas.count() == DATABASE_COUNT + 1,
                    "store node {node} has the replicas {:?}",
                    status.replicas
                );
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Kills a zone, or one node if there are no zones. While it is dead, each other node loses power,
    /// and the node with the faulty disk then loses that disk. Commits and reads must resume each time.
    pub(super) fn fail_beside_dead_zone(&mut self) -> Result<()> {
        let (settings, faulty_node) = (self.report.settings.clone(), self.faulty_disk_node);
        let shares_domain = |left: Node, right: Node| {
            left == right
                || (settings.has_zones && settings.get_zone(left) == settings.get_zone(right))
        };
        let nodes = self.cluster.list_store_nodes();
        let other_nodes = nodes
            .iter()
            .filter(|node| !shares_domain(**node, faulty_node));
        let first_node = self.choose_item(&Vec::from_iter(other_nodes.copied()));
        let (dead_nodes, live_nodes): (Vec<_>, Vec<_>) =
            (nodes.into_iter()).partition(|node| shares_domain(*node, first_node));
        let _death = self.kill_nodes(&dead_nodes)?;
        self.require_commits_and_reads()?;
        for node in live_nodes {
            drop(self.cut_power(&[node], true)?);
            self.require_recovery(node)?;
        }
        drop(self.replace_disk(false)?);
        self.require_recovery(faulty_node)
    }

    fn require_recovery(&mut self, node: Node) -> Result<()> {
        self.run_until(self.timeout, |testbed| {
            testbed.cluster.get_pid(node).is_some()
        })?;
        self.report.check.add_count("second_failures", 1);
        self.require_commits_and_reads()
    }

    fn require_commits_and_reads(&mut self) -> Result<()> {
        // The store can have committed the first build before the failure.
        self.wait_for_commits(3)?;
        let mut client = self.cluster.create_client()?;
        client.set_timeout(Some(self.timeout));
        for database in (0..DATABASE_COUNT as u32).map(DatabaseId) {
            client.get_latest_lsn(database)?;
        }
        Ok(())
    }
}
