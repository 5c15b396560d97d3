//! Store nodes that return after they were replaced or removed.

use std::fs;
use std::net::TcpListener;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pagestage_client::{ClientError, Route};
use pagestage_cluster::{Membership, Node};
use pagestage_proto::admin::{AdminRequest, AdminResponse};
use pagestage_proto::{StoreAddress, StoreError, StoreNodeId};
use rand::RngExt;
use toml::{Table, Value};

use super::catalog::Fault;
use super::process::Process;
use super::proxy::Proxy;
use super::testbed::Testbed;

/// A node is removed only once the others have stopped hearing from it.
const REMOVAL_TIMEOUT: Duration = Duration::from_millis(1500);
/// An addition takes several fsyncs. Attempts that time out sooner queue up behind each other on the
/// client's connections, and none of them is ever answered in time.
const ADDITION_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);

impl Testbed {
    pub(super) fn get_member(&self, node: Node) -> StoreAddress {
        StoreAddress {
            id: StoreNodeId(node.get_index() as u32),
            address: self.cluster.get_store_address(node.get_index()).to_string(),
        }
    }

    /// Gives the store nodes the address of a proxy for the node with the faulty disk.
    pub(super) fn start_proxy(&mut self) -> Result<()> {
        let index = self.faulty_disk_node.get_index();
        let proxy = Proxy::start(self.cluster.get_store_address(index))?;
        let nodes = self.cluster.list_store_nodes();
        let mut members = Vec::from_iter(nodes.iter().map(|node| self.get_member(*node)));
        members[index].address = proxy.address.to_string();
        let overrides = Table::from_iter([("members".into(), Value::try_from(members)?)]);
        for node in nodes {
            self.cluster.override_config(node, &overrides)?;
        }
        self.proxy = Some(proxy);
        Ok(())
    }

    /// Starts a second process with the id of the node with the faulty disk and an empty disk, and
    /// moves the node's address to it. At the end of the fault it is killed, and the address returns
    /// to the first process, which was paused meanwhile if `is_paused`.
    pub(super) fn replace_node(&mut self, is_paused: bool) -> Result<Fault> {
        let node = self.faulty_disk_node;
        let proxy = self.proxy.as_ref().context("has_proxy is not set")?;
        let directory = tempfile::tempdir_in(self.cluster.get_directory())?;
        let config_path = self.cluster.get_config_path(node);
        let mut config: Table = fs::read_to_string(&config_path)?.parse()?;
        let address = TcpListener::bind((proxy.address.ip(), 0))?.local_addr()?;
        config.insert("listen_address".into(), address.to_string().into());
        config.insert(
            "data_directory".into(),
            directory.path().display().to_string().into(),
        );
        config.remove("monitoring");
        // The TLS paths are relative to the configuration file.
        let config_file = tempfile::NamedTempFile::new_in(config_path.with_file_name(""))?;
        fs::write(&config_file, config.to_string())?;

        let pause = (self.find_process(node).filter(|_| is_paused)).map(Process::pause);
        let redirection = proxy.redirect_connections(address);
        let mut child = Command::new(&self.executable)
            .args(["store", "--config"])
            .arg(config_file.path())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()?;
        Ok(Fault::with_undo(move || {
            let _ = child.kill().and_then(|()| child.wait());
            drop((redirection, pause, config_file, directory));
        }))
    }

    /// Waits until the process that has the address of the node with the faulty disk is ready.
    pub(super) fn wait_for_replacement(&mut self) -> Result<()> {
        let nodes = [self.get_member(self.faulty_disk_node).id];
        let is_ready = self.run_until(self.timeout, |testbed| {
            let fetch_status = || {
                let mut client = testbed.create_client().ok()?;
                // The map has the proxy's address, which an open connection would not use.
                let map = testbed.create_client().ok()?.get_cluster_map().ok()?;
                client.update_cluster_map(&map);
                (client.send_admin_request(Route::Nodes(&nodes), AdminRequest::GetNodeStatus)).ok()
            };
            matches!(fetch_status(), Some(AdminResponse::NodeStatus(status)) if status.unready_reason.is_none())
        })?;
        ensure!(
            is_ready,
            "the replacement is not ready in {:?}",
            self.timeout
        );
        Ok(())
    }

    /// Kills and removes `node`. It starts again at once, with its own disk or an empty one, and
    /// [`Self::replace_removed_node`] replaces it after the last fault.
    pub(super) fn remove_node(&mut self, node: Node) -> Result<Option<Fault>> {
        let settings = &self.report.settings;
        // The other node of this zone can be draining, and a zone without members suspends R11.
        if settings.store_node_count <= 3 || (settings.has_zones && node.get_index() % 2 == 1) {
            return Ok(None);
        }
        let death = match self.rng.random() {
            true => self.replace_disk(false)?,
            false => self.kill_nodes(&[node])?,
        };
        // A request that timed out can still take effect.
        self.removed_node = Some(node);
        let request = AdminRequest::RemoveNode(self.get_member(node).id);
        let mut client = self.create_client()?;
        let is_removed = self.run_until(REMOVAL_TIMEOUT, |_| {
            (client.send_admin_request(Route::AnyNode, request.clone())).is_ok()
        })?;
        drop(death);
        Ok(is_removed.then(Fault::default))
    }

    /// Adds a node with a new id, because the store refuses the removed one.
    pub(super) fn replace_removed_node(&mut self) -> Result<()> {
        let Some(old_node) = self.removed_node.take() else {
            return Ok(());
        };
        // It is still a member if no removal has taken effect.
        if self.try_add_node(old_node)? {
            return Ok(());
        }
        let new_node = (self.cluster).create_store_node(self.report.settings.get_zone(old_node))?;
        ensure!(self.try_add_node(new_node)?, "the store refuses {new_node}");
        self.cluster.set_membership(new_node, Membership::Member)?;
        // A group can wait for the removed node for as long as that is one of its voters.
        let (old_id, mut client) = (self.get_member(old_node).id, self.create_client()?);
        let has_left = self.run_until(self.timeout, |testbed| {
            let nodes = testbed.cluster.list_store_nodes().into_iter();
            nodes.filter(|node| *node != old_node).all(|node| {
                let route = Route::Nodes(&[testbed.get_member(node).id]);
                matches!(client.send_admin_request(route, AdminRequest::GetNodeStatus),
                    Ok(AdminResponse::NodeStatus(status)) if status.unready_reason.is_none()
                        && status.replicas.iter().all(|replica| !replica.voters.contains(&old_id)))
            })
        })?;
        ensure!(has_left, "{old_node} is not replaced in {:?}", self.timeout);
        Ok(self.cluster.remove_store_node(old_node)?)
    }

    /// Returns false if the store refuses `node`.
    fn try_add_node(&mut self, node: Node) -> Result<bool> {
        let request = AdminRequest::AddNode(self.get_member(node));
        let (mut client, mut is_added) = (self.create_client()?, false);
        client.set_timeout(Some(ADDITION_ATTEMPT_TIMEOUT));
        let has_answer = self.run_until(self.timeout, |_| {
            let result = client.send_admin_request(Route::AnyNode, request.clone());
            is_added = result.is_ok();
            is_added
                || matches!(
                    result,
                    Err(ClientError::Store(StoreError::InvalidRequest { .. }))
                )
        })?;
        ensure!(has_answer, "cannot add {node} in {:?}", self.timeout);
        Ok(is_added)
    }
}
