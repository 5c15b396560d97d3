//! Store nodes that return after they were replaced or removed.

use std::fs;
use std::net::SocketAddr;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Result, ensure};
use pagestage_client::Route;
use pagestage_cluster::Node;
use pagestage_proto::admin::AdminRequest;
use pagestage_proto::{StoreAddress, StoreNodeId};
use rand::RngExt;
use toml::Table;

use super::catalog::Fault;
use super::process::Process;
use super::testbed::Testbed;

/// A node is removed only once the others have stopped hearing from it.
const REMOVAL_TIMEOUT: Duration = Duration::from_millis(1500);

impl Testbed {
    pub(super) fn get_member(&self, node: Node) -> StoreAddress {
        StoreAddress {
            id: StoreNodeId(node.get_index() as u32),
            address: self.cluster.get_store_address(node.get_index()).to_string(),
        }
    }

    /// Starts a second process with the id of `node`, another address and an empty disk, as when a
    /// replaced machine boots. The first process is paused meanwhile in half of the cases.
    pub(super) fn start_duplicate_node(&mut self, node: Node) -> Result<Fault> {
        let directory = tempfile::tempdir_in(self.cluster.get_directory())?;
        let config_path = self.cluster.get_config_path(node);
        let mut config: Table = fs::read_to_string(&config_path)?.parse()?;
        let address = SocketAddr::new(self.cluster.get_store_address(node.get_index()).ip(), 0);
        config.insert("listen_address".into(), address.to_string().into());
        config.insert(
            "data_directory".into(),
            directory.path().display().to_string().into(),
        );
        config.remove("monitoring");
        // The TLS paths are relative to the configuration file.
        let config_file = tempfile::NamedTempFile::new_in(config_path.with_file_name(""))?;
        fs::write(&config_file, config.to_string())?;

        let is_paused = self.rng.random();
        let pause = (self.find_process(node).filter(|_| is_paused)).map(Process::pause);
        let mut child = Command::new(&self.executable)
            .args(["store", "--config"])
            .arg(config_file.path())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()?;
        Ok(Fault::with_undo(move || {
            let _ = child.kill().and_then(|()| child.wait());
            drop((pause, config_file, directory));
        }))
    }

    /// Kills and removes `node`. It starts again at once, with its own disk or an empty one, and
    /// [`Self::add_removed_node`] makes it a member after the last fault.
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

    pub(super) fn add_removed_node(&mut self) -> Result<()> {
        let Some(node) = self.removed_node.take() else {
            return Ok(());
        };
        let request = AdminRequest::AddNode(self.get_member(node));
        let mut client = self.create_client()?;
        let is_added = self.run_until(self.timeout, |_| {
            (client.send_admin_request(Route::AnyNode, request.clone())).is_ok()
        })?;
        ensure!(is_added, "cannot add {node} in {:?}", self.timeout);
        Ok(())
    }
}
