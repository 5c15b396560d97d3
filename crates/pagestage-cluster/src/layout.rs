//! The paths and addresses of a local cluster.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use pagestage_client::ClientConfig;
use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, socket_with, sockopt};
use serde::{Deserialize, Serialize};

use crate::error::{ClusterError, PathContext, Result};
use crate::files::write_private_file;
use crate::health::fetch_health;
use crate::process::NodeProcess;
use crate::{Node, load_client_config};

const MANIFEST_FILE_NAME: &str = "cluster.toml";
const FORMAT_VERSION: i64 = 1;
const MAX_NODES_PER_KIND: usize = 100;
/// Below Linux's default ephemeral range, so that no other socket is assigned a stopped node's port.
const BASE_PORTS: std::ops::Range<u16> = 10_000..32_000;
const ADDRESS_ATTEMPT_COUNT: usize = 32;

/// The contents of `cluster.toml`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Manifest {
    format_version: i64,
    pub(crate) store_node_count: usize,
    pub(crate) compute_node_count: usize,
    pub(crate) tls: bool,
    pub(crate) temporary: bool,
    address: Ipv4Addr,
    base_port: u16,
}

/// Whether a store node belongs to the store, as far as the cluster directory records it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Membership {
    /// The next [`up`](crate::LocalCluster::up) adds the node to the store.
    Joining,
    /// The node is an initial or an added member.
    Member,
    /// The node is no longer listed or started.
    Removed,
}

/// The directory of a local cluster: where each node's files are, and where it listens.
#[derive(Clone, Debug)]
pub struct ClusterLayout {
    directory: PathBuf,
    /// Distinguishes the directory from a copy, whose process records describe the original's nodes.
    directory_inode: u64,
    pub(crate) manifest: Manifest,
}

impl ClusterLayout {
    /// Returns whether `directory` holds a local cluster.
    pub fn exists(directory: &Path) -> bool {
        directory.join(MANIFEST_FILE_NAME).exists()
    }

    /// Reads the layout of the local cluster in `directory`.
    pub fn open(directory: &Path) -> Result<Self> {
        if !Self::exists(directory) {
            return Err(ClusterError::Refused(format!(
                "{} is not a local cluster: it has no {MANIFEST_FILE_NAME}",
                directory.display()
            )));
        }
        let path = directory.join(MANIFEST_FILE_NAME);
        let create_error = |message: String| ClusterError::Config {
            location: path.display().to_string(),
            message,
        };
        let text = fs::read_to_string(&path).with_path("read", &path)?;
        let table = text
            .parse::<toml::Table>()
            .map_err(|error| create_error(error.to_string()))?;
        if let Some(version) = table.get("format_version")
            && version.as_integer() != Some(FORMAT_VERSION)
        {
            return Err(create_error(format!(
                "format_version is {version}, but this program supports {FORMAT_VERSION}"
            )));
        }
        let manifest = table
            .try_into::<Manifest>()
            .map_err(|error| create_error(error.to_string()))?;
        validate_node_counts(manifest.store_node_count, manifest.compute_node_count)?;
        Self::new(directory, manifest)
    }

    fn new(directory: &Path, manifest: Manifest) -> Result<Self> {
        Ok(Self {
            directory: fs::canonicalize(directory).with_path("resolve", directory)?,
            directory_inode: fs::metadata(directory)
                .with_path("inspect", directory)?
                .ino(),
            manifest,
        })
    }

    /// Chooses addresses for a new cluster in the existing `directory`, and writes nothing.
    ///
    /// Each cluster gets a random address in 127.0.0.0/8 as well as random ports. A probe cannot
    /// see the ports of another cluster's stopped nodes, so ports alone would collide.
    pub(crate) fn allocate(
        directory: &Path,
        store_node_count: usize,
        compute_node_count: usize,
    ) -> Result<Self> {
        for attempt in 0..ADDRESS_ATTEMPT_COUNT {
            // Some sandboxes route only 127.0.0.1.
            let address = if attempt < ADDRESS_ATTEMPT_COUNT / 2 {
                Ipv4Addr::new(
                    127,
                    rand::random_range(1..255),
                    rand::random(),
                    rand::random_range(1..255),
                )
            } else {
                Ipv4Addr::LOCALHOST
            };
            let manifest = Manifest {
                format_version: FORMAT_VERSION,
                store_node_count,
                compute_node_count,
                tls: false,
                temporary: false,
                address,
                base_port: rand::random_range(BASE_PORTS),
            };
            let layout = Self::new(directory, manifest)?;
            if layout.are_ports_free() {
                return Ok(layout);
            }
        }
        Err(ClusterError::Refused(format!(
            "found no free loopback ports in {ADDRESS_ATTEMPT_COUNT} attempts"
        )))
    }

    fn are_ports_free(&self) -> bool {
        (0..self.manifest.store_node_count)
            .map(|index| self.get_store_address(index))
            .chain(
                self.list_nodes()
                    .into_iter()
                    .map(|node| self.get_monitoring_address(node)),
            )
            .all(is_address_free)
    }

    pub(crate) fn save_manifest(&self) -> Result<()> {
        let text = toml::to_string(&self.manifest).expect("the manifest is a flat table");
        write_private_file(&self.directory.join(MANIFEST_FILE_NAME), &text)
    }

    /// Returns the absolute path of the cluster directory.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Reads the cluster's client configuration.
    pub fn load_client_config(&self) -> Result<ClientConfig> {
        load_client_config(&self.directory)
    }

    /// Returns the directory of the certificate authority of a cluster with TLS.
    pub fn get_authority_directory(&self) -> PathBuf {
        self.directory.join("ca")
    }

    /// Returns the number of store nodes, including removed ones, and of compute nodes.
    pub fn get_node_counts(&self) -> (usize, usize) {
        (
            self.manifest.store_node_count,
            self.manifest.compute_node_count,
        )
    }

    pub(crate) fn get_membership(&self, node: Node) -> Membership {
        let record = fs::read_to_string(self.get_membership_path(node)).unwrap_or_default();
        match record.trim() {
            "joining" => Membership::Joining,
            "removed" => Membership::Removed,
            _ => Membership::Member,
        }
    }

    /// Records the `membership` of a store node.
    pub fn set_membership(&self, node: Node, membership: Membership) -> Result<()> {
        let record = match membership {
            Membership::Joining => "joining\n",
            Membership::Member => "member\n",
            Membership::Removed => "removed\n",
        };
        write_private_file(&self.get_membership_path(node), record)
    }

    /// Returns the file that exists from the creation of the directory until the store is founded.
    pub(crate) fn get_bootstrap_marker_path(&self) -> PathBuf {
        self.directory.join("run/bootstrap")
    }

    fn get_membership_path(&self, node: Node) -> PathBuf {
        self.directory.join(format!("run/{node}.membership"))
    }

    /// Returns the store nodes, then the compute nodes.
    pub fn list_nodes(&self) -> Vec<Node> {
        [self.list_store_nodes(), self.list_compute_nodes()].concat()
    }

    /// Returns the store nodes in index order.
    pub fn list_store_nodes(&self) -> Vec<Node> {
        (0..self.manifest.store_node_count)
            .map(Node::Store)
            .filter(|&node| self.get_membership(node) != Membership::Removed)
            .collect()
    }

    /// Returns the compute nodes in index order.
    pub fn list_compute_nodes(&self) -> Vec<Node> {
        (0..self.manifest.compute_node_count)
            .map(Node::Compute)
            .collect()
    }

    /// Returns the directory with all data of `node`. Processes attach to a compute node by it.
    pub fn get_node_directory(&self, node: Node) -> PathBuf {
        self.directory.join(node.to_string())
    }

    /// Returns the directory with the staged files of the compute node with `index`.
    pub fn get_staging_directory(&self, index: usize) -> PathBuf {
        self.get_node_directory(Node::Compute(index))
            .join("staging")
    }

    /// Returns the directory with the page cache of the compute node with `index`.
    pub fn get_page_cache_directory(&self, index: usize) -> PathBuf {
        self.get_node_directory(Node::Compute(index))
            .join("page-cache")
    }

    /// Returns the configuration file of `node`. It survives the loss of the node's directory.
    pub fn get_config_path(&self, node: Node) -> PathBuf {
        self.directory.join(node.get_config_file_name())
    }

    /// Returns the file that receives the standard output and standard error of `node`.
    pub fn get_log_path(&self, node: Node) -> PathBuf {
        self.directory.join(format!("logs/{node}.log"))
    }

    /// Returns the `PAGESTAGE_FAULT_DIR` of `node` in a cluster with fault injection.
    pub fn get_fault_directory(&self, node: Node) -> PathBuf {
        self.directory.join(format!("faults/{node}"))
    }

    /// Returns the address on which the store node with `index` serves clients and peers.
    pub fn get_store_address(&self, index: usize) -> SocketAddr {
        self.get_address(index)
    }

    /// Returns the address of the metrics and health endpoints of `node`.
    pub fn get_monitoring_address(&self, node: Node) -> SocketAddr {
        self.get_address(match node {
            Node::Store(index) => MAX_NODES_PER_KIND + index,
            Node::Compute(index) => 2 * MAX_NODES_PER_KIND + index,
        })
    }

    fn get_address(&self, port_offset: usize) -> SocketAddr {
        (
            self.manifest.address,
            self.manifest.base_port.saturating_add(port_offset as u16),
        )
            .into()
    }

    /// Returns the pid of `node`, which is also its process group id, if it is running.
    pub fn get_pid(&self, node: Node) -> Option<u32> {
        self.find_process(node).map(|process| process.get_pid())
    }

    /// Asks `node` whether it serves requests, and returns the reason if it does not.
    pub fn check_readiness(&self, node: Node) -> std::result::Result<(), String> {
        let pid = self.get_pid(node).ok_or("not running")?;
        let address = self.get_monitoring_address(node);
        match fetch_health(address) {
            Ok(health) if health.pid != pid => {
                Err(format!("{address} belongs to process {}", health.pid))
            }
            Ok(health) if health.ready => Ok(()),
            Ok(health) => Err(health.reason.unwrap_or_default()),
            Err(error) => Err(format!("no response from {address}: {error}")),
        }
    }

    pub(crate) fn find_process(&self, node: Node) -> Option<NodeProcess> {
        NodeProcess::load(&self.get_process_record_path(node), self.directory_inode)
    }

    pub(crate) fn record_process(&self, node: Node, process: &NodeProcess) -> Result<()> {
        process.save(&self.get_process_record_path(node), self.directory_inode)?;
        write_private_file(
            &self.get_pid_path(node),
            &format!("{}\n", process.get_pid()),
        )
    }

    /// The pid file is for scripts. Only the process record proves that the pid was not reused.
    pub(crate) fn get_pid_path(&self, node: Node) -> PathBuf {
        self.get_node_directory(node).join("pid")
    }

    fn get_process_record_path(&self, node: Node) -> PathBuf {
        self.directory.join(format!("run/{node}"))
    }
}

/// The probe socket never listens: a concurrent `fork` in another thread can keep it open for a
/// moment, and a listening socket would then make the node's own `bind` fail.
fn is_address_free(address: SocketAddr) -> bool {
    socket_with(
        AddressFamily::INET,
        SocketType::STREAM,
        SocketFlags::CLOEXEC,
        None,
    )
    .and_then(|socket| {
        sockopt::set_socket_reuseaddr(&socket, true)?;
        bind(&socket, &address)
    })
    .is_ok()
}

pub(crate) fn validate_node_counts(
    store_node_count: usize,
    compute_node_count: usize,
) -> Result<()> {
    for (kind, count, minimum) in [
        ("store", store_node_count, 3),
        ("compute", compute_node_count, 0),
    ] {
        if !(minimum..=MAX_NODES_PER_KIND).contains(&count) {
            return Err(ClusterError::Refused(format!(
                "a local cluster has {minimum} to {MAX_NODES_PER_KIND} {kind} nodes, not {count}"
            )));
        }
    }
    Ok(())
}
